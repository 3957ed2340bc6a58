//! Plays rounds of statements whose rows are counted, on several clusters side by side.

use std::sync::Mutex;

use anyhow::Result;
use weir_fuzzer::cost::{self, Costs};

use crate::Flags;

/// Says whether all answers were right, and few statements were costly.
pub fn run(flags: &Flags) -> Result<bool> {
    let costs = Mutex::new(Costs::default());
    let failures = flags.play_rounds(flags.cost, |pair, seed| {
        let round = cost::play(pair, seed)?;
        costs.lock().expect("no thread has panicked").add(&round);
        Ok(round.failures)
    })?;
    let costs = costs.into_inner().expect("no thread has panicked");
    println!("{costs}\nanswers that differ  {failures}");
    Ok(failures == 0 && costs.are_low())
}

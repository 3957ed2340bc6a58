//! Plays rounds of queries at two sizes, on several clusters side by side.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use weir_fuzzer::growth;

use crate::Flags;

/// Says whether every query was linear.
pub fn run(flags: &Flags) -> Result<bool> {
    let compared = AtomicUsize::new(0);
    let failures = flags.play_rounds(flags.growth, |pair, seed| {
        let round = growth::play(pair, seed)?;
        compared.fetch_add(round.compared, Relaxed);
        Ok(round.failures)
    })?;
    println!(
        "queries that are linear in PostgreSQL  {compared:?}\nand not in Weir, or differ  {failures}"
    );
    Ok(failures == 0)
}

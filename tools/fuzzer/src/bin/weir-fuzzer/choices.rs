//! Plays rounds of statements that have several right answers, on several clusters side by side.

use anyhow::Result;
use weir_fuzzer::choices;

use crate::Flags;

/// Says whether every law was kept.
pub fn run(flags: &Flags) -> Result<bool> {
    let broken = flags.play_rounds(flags.choices, choices::play)?;
    println!("laws broken  {broken}");
    Ok(broken == 0)
}

//! Plays rounds of statements that have several right answers, on several clusters side by side.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use anyhow::Result;
use weir_fuzzer::{Pair, choices};

use crate::Flags;

/// Says whether every law was kept.
pub fn run(flags: &Flags) -> Result<bool> {
    let (rounds, broken) = (AtomicU64::new(0), AtomicUsize::new(0));
    flags.on_each_cluster(|view_memory| {
        let mut pair = Pair::start(&flags.weir, view_memory)?;
        while let round = rounds.fetch_add(1, Relaxed)
            && round < flags.choices
            && broken.load(Relaxed) < flags.max_differences
        {
            let scripts = choices::play(&mut pair, flags.seed + round)?;
            scripts.iter().for_each(|script| println!("{script}\n"));
            broken.fetch_add(scripts.len(), Relaxed);
        }
        Ok(())
    })?;
    println!("laws broken  {broken:?}");
    Ok(broken.into_inner() == 0)
}

//! Plays rounds of transactions that are sent in every way, on several clusters side by side.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use weir_fuzzer::ways::{Server, Tally};

use crate::Flags;

/// Says whether every round kept the rules.
pub fn run(flags: &Flags) -> Result<bool> {
    let (started, next, total) =
        (Instant::now(), AtomicU64::new(flags.seed), Mutex::new(Tally::default()));
    let total = || total.lock().expect("no thread panics while it counts");
    flags.on_each_cluster(|view_memory| {
        let server = Server::weir(&flags.weir, view_memory)?;
        while flags.goes_on(started, total().failures.len()) {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            let tally =
                server.play(seed, flags.level_of(seed)).with_context(|| format!("seed {seed}"))?;
            tally.failures.iter().for_each(|failure| println!("{failure}"));
            total().add(tally);
        }
        Ok(())
    })?;
    println!("seeds     {}..{}\n{}\n", flags.seed, next.into_inner(), total());
    Ok(total().failures.is_empty())
}

//! Plays rounds of random views on several clusters side by side.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::Result;
use weir_fuzzer::{Pair, Tally, play};

use crate::Flags;

const PROGRESS_EVERY_ROUNDS: u64 = 50;

struct Run<'a> {
    flags: &'a Flags,
    next_seed: AtomicU64,
    tally: Mutex<Tally>,
    started: Instant,
}

impl Run<'_> {
    fn tally(&self) -> std::sync::MutexGuard<'_, Tally> {
        self.tally.lock().expect("no thread panics while it counts")
    }

    fn is_over(&self) -> bool {
        let tally = self.tally();
        tally.views >= self.flags.views || tally.differences.len() >= self.flags.max_differences
    }

    fn drive(&self, view_memory: &str) -> Result<()> {
        let mut pair = Pair::start(&self.flags.weir, view_memory)?;
        while !self.is_over() {
            let seed = self.next_seed.fetch_add(1, Ordering::Relaxed);
            let round = play(&mut pair, seed).or_else(|error| {
                pair.cluster().print_logs();
                pair = Pair::start(&self.flags.weir, view_memory)?;
                let differences = vec![format!("-- Seed {seed} did not finish: {error:#}")];
                anyhow::Ok(Tally { differences, ..Tally::default() })
            })?;
            for difference in &round.differences {
                println!("{difference}\n-- That was with --view-memory {view_memory}.\n");
            }
            let mut tally = self.tally();
            tally.add(round);
            if seed.is_multiple_of(PROGRESS_EVERY_ROUNDS) {
                eprintln!("{} views in {:.0?}", tally.views, self.started.elapsed());
            }
        }
        let metrics = pair.cluster().metrics()?;
        let count = |name| metrics.get(&format!("weir_view_{name}_total"));
        let (hits, misses, evictions) = (count("hits")?, count("misses")?, count("evictions")?);
        println!("at {view_memory}: {hits} hits, {misses} misses, {evictions} evictions");
        Ok(())
    }
}

/// Says whether every answer was the same.
pub fn run(flags: &Flags) -> Result<bool> {
    let next_seed = AtomicU64::new(flags.seed);
    let run = Run { flags, next_seed, tally: Mutex::default(), started: Instant::now() };
    flags.on_each_cluster(|view_memory| run.drive(view_memory))?;
    let tally = run.tally();
    println!("{tally}\ntime         {:.0?}", run.started.elapsed());
    Ok(tally.differences.is_empty())
}

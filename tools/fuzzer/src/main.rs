//! Plays rounds on several clusters side by side, and fails if any answer differs.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use weir_fuzzer::{Pair, Tally, play};

/// Compares random views on real Weir clusters with PostgreSQL.
#[derive(Parser)]
struct Flags {
    /// Stop once this many views have been compared.
    #[arg(long, default_value_t = 100_000)]
    views: usize,
    /// The first round's seed. To play one round again, add `--views 1 --clusters 1`.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many clusters to run. Each keeps about one core busy.
    #[arg(long, default_value_t = 4)]
    clusters: usize,
    /// Each cluster's `--view-memory`, in turn.
    #[arg(long, value_delimiter = ',', default_value = "32KiB,16MiB,4KiB")]
    view_memory: Vec<String>,
    /// Stop after this many differences.
    #[arg(long, default_value_t = 10)]
    max_differences: usize,
    /// The binary to test.
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
}

const PROGRESS_EVERY_ROUNDS: u64 = 50;

struct Run {
    flags: Flags,
    next_seed: AtomicU64,
    tally: Mutex<Tally>,
    started: Instant,
}

impl Run {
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
        let spilled = metrics.get("weir_whole_view_rows_spilled_total")?;
        println!(
            "at {view_memory}: {hits} hits, {misses} misses, {evictions} evictions, {spilled} rows spilled"
        );
        Ok(())
    }
}

fn main() -> Result<ExitCode> {
    let flags = Flags::parse();
    let next_seed = AtomicU64::new(flags.seed);
    let run = Run { flags, next_seed, tally: Mutex::default(), started: Instant::now() };
    std::thread::scope(|scope| {
        let sizes = run.flags.view_memory.iter().cycle().take(run.flags.clusters);
        let threads: Vec<_> = sizes.map(|size| scope.spawn(|| run.drive(size))).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().ok().context("a thread panicked")?)
    })?;
    let tally = run.tally();
    println!("{tally}\ntime         {:.0?}", run.started.elapsed());
    Ok(if tally.differences.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

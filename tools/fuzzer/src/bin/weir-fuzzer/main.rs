//! Runs the tests of histories, of ways to send a transaction, of views, of choices, of growth and of cost, and fails if Weir ever differs from PostgreSQL.

mod choices;
mod cost;
mod growth;
mod histories;
mod views;
mod ways;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use weir_fuzzer::Pair;
use weir_fuzzer::history::Level;

/// Compares random histories and random views on real Weir clusters with PostgreSQL.
#[derive(Parser)]
struct Flags {
    /// Run only this test. Those of growth and of cost, which still find slow plans, run only if they are named.
    test: Option<Test>,
    /// Start no history, and no round of ways, after this many minutes of that test.
    #[arg(long, default_value_t = 10.0)]
    minutes: f64,
    /// Stop after this many histories, if that comes first.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    histories: u64,
    /// The level of isolation of each history or round of ways, in turn by its seed.
    #[arg(long, value_delimiter = ',', default_value = "serializable,read-committed")]
    level: Vec<Level>,
    /// Stop once this many views have been compared.
    #[arg(long, default_value_t = 100_000)]
    views: usize,
    /// Stop after this many rounds of choices.
    #[arg(long, default_value_t = 400)]
    choices: u64,
    /// Stop after this many rounds of queries at two sizes.
    #[arg(long, default_value_t = 40)]
    growth: u64,
    /// Stop after this many rounds of 50 statements whose rows are counted.
    #[arg(long, default_value_t = 100)]
    cost: u64,
    /// The first seed. To play only that one, add `--clusters 1 --histories 1 --views 1`.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Play the history in this file, as a failure prints it, and nothing else.
    #[arg(long)]
    replay: Option<PathBuf>,
    /// How many clusters to run. Each keeps about one core busy.
    #[arg(long, default_value_t = 4)]
    clusters: usize,
    /// Each cluster's `--view-memory`, in turn.
    /// A way of keeping keys may follow a size. For the test of views, `16MiB/learning` has every read learned.
    #[arg(long, value_delimiter = ',', default_value = "32KiB,16MiB,4KiB,16MiB/churned")]
    view_memory: Vec<String>,
    /// Stop a test after this many failures.
    #[arg(long, default_value_t = 10)]
    max_differences: usize,
    /// How many seconds to spend on shortening each history that fails.
    #[arg(long, default_value_t = 60)]
    shrink_s: u64,
    /// Leave out the failures of histories whose kind contains this text, such as `40001`.
    #[arg(long)]
    ignore: Vec<String>,
    /// Leave these kinds of statement and features out of histories, such as `truncate,alter domain,gin`.
    #[arg(long, value_delimiter = ',')]
    without: Vec<String>,
    /// Audit after only one in so many steps. That is faster, and leaves more keys cold.
    #[arg(long, default_value = "1")]
    audit_odds: NonZeroUsize,
    /// The binary to test.
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Test {
    Histories,
    Ways,
    Views,
    Choices,
    Growth,
    Cost,
}

impl Flags {
    /// Whether a test that was `started` then, and has had so many `failures`, is to go on.
    fn goes_on(&self, started: Instant, failures: usize) -> bool {
        started.elapsed().as_secs_f64() < self.minutes * 60.0 && failures < self.max_differences
    }

    fn level_of(&self, seed: u64) -> Level {
        self.level[seed as usize % self.level.len()]
    }

    /// Plays so many `rounds`, prints the script of each failure, and says how many those were.
    fn play_rounds(
        &self,
        rounds: u64,
        play: impl Fn(&mut Pair, u64) -> Result<Vec<String>> + Sync,
    ) -> Result<usize> {
        let (begun, failures) = (AtomicU64::new(0), AtomicUsize::new(0));
        self.on_each_cluster(|view_memory| {
            let mut pair = Pair::start(&self.weir, view_memory)?;
            while let round = begun.fetch_add(1, Relaxed)
                && round < rounds
                && failures.load(Relaxed) < self.max_differences
            {
                let scripts = play(&mut pair, self.seed + round)?;
                scripts.iter().for_each(|script| println!("{script}\n"));
                failures.fetch_add(scripts.len(), Relaxed);
            }
            Ok(())
        })?;
        Ok(failures.into_inner())
    }

    /// Runs `work` on a thread for each cluster, and gives it that cluster's `--view-memory`.
    fn on_each_cluster(&self, work: impl Fn(&str) -> Result<()> + Sync) -> Result<()> {
        std::thread::scope(|scope| {
            let sizes = self.view_memory.iter().cycle().take(self.clusters);
            let threads: Vec<_> = sizes.map(|size| scope.spawn(|| work(size))).collect();
            threads.into_iter().try_for_each(|it| it.join().ok().context("a thread panicked")?)
        })
    }
}

fn main() -> Result<ExitCode> {
    let flags = Flags::parse();
    let has_passed = match &flags.replay {
        Some(file) => histories::replay(&flags, file)?,
        None => {
            let skips = |test| flags.test.is_some_and(|only| only != test);
            let histories = skips(Test::Histories) || histories::run(&flags)?;
            let ways = skips(Test::Ways) || ways::run(&flags)?;
            let views = skips(Test::Views) || views::run(&flags)?;
            let choices = skips(Test::Choices) || choices::run(&flags)?;
            let growth = flags.test != Some(Test::Growth) || growth::run(&flags)?;
            let cost = flags.test != Some(Test::Cost) || cost::run(&flags)?;
            histories && ways && views && choices && growth && cost
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

//! A deterministic simulator: a whole cluster of real nodes, and its clients, on one thread.
//!
//! A seed decides the cluster, the clients' statements, every delay and every fault, and so a run
//! of one binary replays exactly. A seed passes if no node panics, the checker finds every promise
//! kept, and the cluster converges once the faults are over.

mod ailments;
mod convergence;
mod drill;
mod editions;
mod entropy;
mod faults;
mod network;
mod node;
mod process;
mod rollback;
mod run;
mod scene;
mod shape;
mod size;
mod sql;
mod sweep;
mod world;

use std::backtrace::Backtrace;
use std::fmt;
use std::num::{NonZero, ParseIntError};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, ValueEnum, value_parser};
use tracing_subscriber::fmt::format::Writer;
use weir_worker::Keeping;

use crate::faults::Fault;
use crate::network::Name;
use crate::process::{PANICKED, RUNNING};
use crate::scene::Scene;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Weir under simulated faults, and checks its promises.
#[derive(Parser)]
struct Flags {
    /// One seed, to run with logs; or several, such as 7 100..200, to run in parallel processes.
    #[arg(required = true, value_parser = parse_seeds)]
    seeds: Vec<Range<u64>>,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long, short)]
    jobs: Option<NonZero<usize>>,
    /// What one seed logs, such as "info,weir_views=debug".
    #[arg(long, default_value = "info,openraft=off")]
    log: String,
    /// Does only these faults, rather than a mix drawn from the seed.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Also has nodes be half alive, with disks that are slow, hung or full, or connections that fail in one
    /// direction: first one at a time, while the others must serve, and then among the other faults.
    #[arg(long, conflicts_with_all = ["drill", "workers", "scene"])]
    half_alive: bool,
    /// Ends with a crash of every node, after which the voters have their first disks again. No write may be lost.
    #[arg(long, conflicts_with_all = ["drill", "workers", "scene"])]
    lose_the_log: bool,
    /// Forces one way of keeping keys on all of them: streamed, fetched, coarse, costly, churned, forwarded, mirrored or filed.
    #[arg(long, default_value = "usual", conflicts_with_all = ["drill", "workers"])]
    keeping: Keeping,
    /// Kills nodes at one step of one migration instead. 275 seeds in a row try each combination.
    #[arg(long, conflicts_with = "faults")]
    drill: bool,
    /// Instead has a cluster of this size form, serve, migrate and lose a zone, and counts its traffic.
    #[arg(long, conflicts_with_all = ["faults", "drill"], value_parser = value_parser!(u16).range(6..))]
    workers: Option<u16>,
    /// How many zones those workers are in.
    #[arg(long, default_value_t = 3, requires = "workers", value_parser = value_parser!(u16).range(3..))]
    zones: u16,
    /// Plays this fixed order of events instead, on one seed's cluster.
    #[arg(long, conflicts_with_all = ["faults", "drill"])]
    scene: Option<Scene>,
    /// Leaves the verdict to the checker: restarts a node that panics, and compares no editions.
    #[arg(long)]
    checker_only: bool,
    /// Has the clients only contend for locks, which takes a fraction of the time.
    #[arg(long, conflicts_with_all = ["drill", "workers", "scene"])]
    only_contests: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((from, to)) => Ok(from.parse()?..to.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn main() -> ExitCode {
    let flags = Flags::parse();
    let seeds: Vec<u64> = flags.seeds.iter().cloned().flatten().collect();
    let outcome = match seeds[..] {
        [seed] => flags.run(seed),
        _ => flags.sweep(&seeds),
    };
    outcome
        .inspect_err(|error| eprintln!("{error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

impl Flags {
    fn run(&self, seed: u64) -> Result<()> {
        let clock: fn(&mut Writer) -> fmt::Result = |line| line.write_str(&whereabouts());
        let logs = tracing_subscriber::fmt().with_env_filter(&self.log).with_ansi(false);
        logs.with_timer(clock).init();
        let forgive = self.checker_only;
        // Tokio would catch a task's panic, and let the rest of its node go on.
        std::panic::set_hook(Box::new(move |panic| {
            if forgive && RUNNING.get().1 != Name::Outside {
                return PANICKED.set(true);
            }
            let (panic, trace) = (panic.to_string().replacen('\n', " ", 1), Backtrace::capture());
            eprintln!("{} {panic}\n{trace}", whereabouts().trim());
            std::process::exit(1);
        }));
        let summary = if let Some(workers) = self.workers {
            size::run(seed, workers.into(), self.zones.into())
        } else if let Some(scene) = self.scene {
            scene.run(seed, self.keeping)
        } else if self.drill {
            drill::run(seed)
        } else {
            let Self {
                ref faults,
                half_alive,
                lose_the_log,
                keeping,
                checker_only,
                only_contests,
                ..
            } = *self;
            run::run(
                seed,
                &run::Options {
                    faults,
                    half_alive,
                    lose_the_log,
                    keeping,
                    checker_only,
                    only_contests,
                },
            )
        }?;
        println!("seed {seed}: {summary}");
        Ok(())
    }

    fn sweep(&self, seeds: &[u64]) -> Result<()> {
        let jobs = self.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
        let faults = self.faults.iter().filter_map(Fault::to_possible_value);
        let flags = faults.map(|fault| format!("--faults={}", fault.get_name()));
        let flags = flags.chain(self.checker_only.then(|| "--checker-only".into()));
        let flags = flags.chain(self.only_contests.then(|| "--only-contests".into()));
        let flags = flags.chain(self.half_alive.then(|| "--half-alive".into()));
        let flags = flags.chain(self.lose_the_log.then(|| "--lose-the-log".into()));
        let flags = flags.chain(self.drill.then(|| "--drill".into()));
        let forced = Keeping::ALL[1..].iter().filter(|(_, way)| *way == self.keeping);
        let flags = flags.chain(forced.map(|(name, _)| format!("--keeping={name}")));
        let size = |workers| [format!("--workers={workers}"), format!("--zones={}", self.zones)];
        let flags = flags.chain(self.workers.into_iter().flat_map(size));
        let scene = self.scene.as_ref().and_then(Scene::to_possible_value);
        let flags = flags.chain(scene.map(|scene| format!("--scene={}", scene.get_name())));
        sweep::sweep(seeds, jobs.get(), &Vec::from_iter(flags))
    }
}

fn whereabouts() -> String {
    let (now, name) = RUNNING.get();
    format!("{:>3}.{:03} s {:<8}", now / 1000, now % 1000, name.to_string())
}

//! `bench`: Weir and PostgreSQL in turn on the same cores, with the load on the others.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use lanternpost::{
    Busiest, Clients, Crash, Hooks, Load, Part, Report, Site, System, Target, Trial,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use weir_harness::{Cluster, Options, Postgres};

use crate::{conclude, create_site, print_report};

const PEAK_S: usize = 10;
const VERIFIED_KEYS: usize = 50;

/// Commits stay durable, as Weir's are. All else is set for speed on data that fits in memory.
const POSTGRES_SETTINGS: [&str; 7] = [
    "shared_buffers=2GB",
    "effective_cache_size=6GB",
    "work_mem=64MB",
    "max_wal_size=8GB",
    "random_page_cost=1.1",
    "jit=off",
    "max_parallel_workers_per_gather=0",
];

#[derive(clap::Args)]
pub struct Bench {
    /// The weir binary.
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
    /// The systems to measure.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "weir,postgres")]
    systems: Vec<System>,
    /// Cores for the system under load, voters included. By default half of them, up to 4.
    #[arg(long)]
    cores: Option<usize>,
    /// Weir's workers.
    #[arg(long, default_value_t = 3)]
    workers: usize,
    /// Each Weir node's --threads.
    #[arg(long, default_value_t = 1)]
    node_threads: usize,
    /// Each Weir node's --memory.
    #[arg(long, default_value = "1GiB")]
    memory: String,
    /// Each Weir node's --view-memory. Keep it below what the keys in use would take.
    #[arg(long, default_value = "128MiB")]
    view_memory: String,
    /// Scale 1 has 10,000 accounts and about 230,000 rows.
    #[arg(long, default_value_t = 5.0)]
    scale: f64,
    /// Decides all the data.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Trials in the search for the held rate. With 0, only the peaks are measured.
    #[arg(long, default_value_t = 4)]
    trials: usize,
    /// Where the search starts. By default at 40% of the peak.
    #[arg(long)]
    rate: Option<f64>,
    /// Measured seconds in each trial of the search.
    #[arg(long, default_value_t = 30)]
    seconds: usize,
    /// Leaves the whole views unread in the search. PostgreSQL recomputes them on every read.
    #[arg(long)]
    keyed_only: bool,
    #[command(flatten)]
    clients: Clients,
    /// Also writes every trial's report to this file.
    #[arg(long)]
    json: Option<PathBuf>,
}

impl Bench {
    pub fn run(self) -> Result<()> {
        let (cores, count) = self.divide_cores()?;
        let (mut reports, mut lines) = (Vec::new(), Vec::new());
        for system in &self.systems {
            let on_cores = |target: Target| Target {
                label: format!("{} on {count} cores", target.label),
                ..target
            };
            lines.push(match system {
                System::Weir => {
                    let mut cluster = Cluster::start(self.cluster_options(&cores))?;
                    let target = on_cores(Target::weir(&cluster));
                    self.measure(target, Some(&mut Busiest::of(&mut cluster)), &mut reports)
                        .inspect_err(|_| cluster.print_logs())?
                }
                System::Postgres => {
                    let connections = self.clients.readers + self.clients.writers;
                    let connections = format!("max_connections={}", 2 * connections + 20);
                    let settings = [&POSTGRES_SETTINGS[..], &[&connections]].concat();
                    let postgres = Postgres::start_with(&settings, Some(&cores))?;
                    self.measure(on_cores(Target::postgres(&postgres)), None, &mut reports)?
                }
            });
        }
        let held = if self.keyed_only { "held, keyed" } else { "held" };
        println!("\n{:<32} {:>12} {:>12} {held:>12}", "reads/s", "peak, keyed", "peak");
        lines.iter().for_each(|line| println!("{line}"));
        conclude(&reports, self.json.as_deref())
    }

    /// Moves this process off the cores that the systems get, and lists and counts those.
    fn divide_cores(&self) -> Result<(String, usize)> {
        let allowed = sched_getaffinity(None)?;
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let count = self.cores.unwrap_or(4.min(all.len() / 2));
        ensure!((1..all.len()).contains(&count), "the system and the load each need a core");
        let mut ours = allowed;
        all[..count].iter().for_each(|&core| ours.unset(core));
        sched_setaffinity(None, &ours)?;
        Ok((all[..count].iter().map(usize::to_string).collect::<Vec<_>>().join(","), count))
    }

    fn cluster_options(&self, cores: &str) -> Options {
        Options {
            workers: self.workers,
            threads: self.node_threads,
            memory: self.memory.clone(),
            view_memory: Some(self.view_memory.clone()),
            cores: Some(cores.to_owned()),
            ..Options::new(&self.weir)
        }
    }

    /// Runs all the trials on one system, and gives its line of the summary.
    fn measure(
        &self,
        target: Target,
        crash: Option<&mut dyn Crash>,
        reports: &mut Vec<Report>,
    ) -> Result<String> {
        let (site, label) = (Site::new(self.seed, self.scale)?, target.label.clone());
        create_site(&target, &site)?;
        let mut load = Load::new(site, Part::WHOLE, target)?;
        let mut trial = Trial {
            rate: None,
            warm_up_s: 5,
            seconds: PEAK_S,
            migrate: false,
            keyed_only: true,
            clients: self.clients,
        };
        let mut peak = |keyed_only| -> Result<f64> {
            let report =
                reports.push_mut(load.run(&Trial { keyed_only, ..trial }, Hooks::default())?);
            print_report(report);
            load.recover(None)?;
            Ok(report.read_rate())
        };
        let (keyed_peak, full_peak) = (peak(true)?, peak(false)?);

        let peak = if self.keyed_only { keyed_peak } else { full_peak };
        trial.rate = Some(self.rate.unwrap_or((0.4 * peak).ceil().max(1.0)));
        let (seconds, keyed_only) = (self.seconds, self.keyed_only);
        let trial = Trial { seconds, keyed_only, migrate: true, ..trial };
        let reported = |report| print_report(reports.push_mut(report));
        let held = load.search(trial, self.trials, crash, reported)?;
        println!("\n{} answers equal their recomputation\n", load.verify(VERIFIED_KEYS)?);

        let [keyed_peak, full_peak, held] = [Some(keyed_peak), Some(full_peak), held]
            .map(|rate| rate.map_or("none".to_owned(), |rate| HumanCount(rate as u64).to_string()));
        Ok(format!("{label:<32} {keyed_peak:>12} {full_peak:>12} {held:>12}"))
    }
}

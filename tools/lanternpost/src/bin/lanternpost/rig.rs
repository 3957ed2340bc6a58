//! What every local benchmark shares: the system on cores of its own, the site, and the clients.

use std::path::PathBuf;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use lanternpost::{
    Clients, Hooks, Load, Mix, Part, Record, Report, Scene, Span, System, Target, Trial,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use weir_harness::{Cluster, Options, Postgres, Redis};

use crate::{Shape, conclude, create_site, print_report};

const PEAK_S: usize = 10;
const FIRST_WARM_UP_S: u64 = 20;
/// A load whose threads are busy for this share of the time may be what limits a rate.
const LOAD_IS_BUSY: f64 = 0.8;
/// The share of its peak that a cluster is offered while something is done to it.
const BUSY: f64 = 0.7;
/// How long a scene may last.
const SCENE_S: usize = 300;

/// Commits stay durable, as Weir's are. All else is set for speed on data that fits in memory.
pub const POSTGRES_SETTINGS: [&str; 7] = [
    "shared_buffers=2GB",
    "effective_cache_size=6GB",
    "work_mem=64MB",
    "max_wal_size=8GB",
    "random_page_cost=1.1",
    "jit=off",
    "max_parallel_workers_per_gather=0",
];

/// The cores that this process was given.
pub static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).expect("a process can ask for its own cores");
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
});

/// Lists the first `count` cores, which are for the system. Moves this thread, and those that it
/// starts, to at most `for_load` of the others.
pub fn divide_cores(count: usize, for_load: usize) -> Result<String> {
    let is_fair = (1..CORES.len()).contains(&count) && for_load > 0;
    ensure!(is_fair, "the system and the load each need a core");
    let mut ours = CpuSet::new();
    CORES[count..].iter().take(for_load).for_each(|&core| ours.set(core));
    sched_setaffinity(None, &ours)?;
    Ok(CORES[..count].iter().map(usize::to_string).collect::<Vec<_>>().join(","))
}

/// A figure in few characters, with at least two digits.
pub fn brief(number: f64) -> String {
    match number {
        ..1.0 => format!("{number:.2}"),
        ..10.0 => format!("{number:.1}"),
        _ => format!("{number:.0}"),
    }
}

/// The cores that making the load took, with a `!` if its threads were nearly always busy.
pub fn load_cores(cores: f64, threads: usize) -> String {
    format!("{cores:.1}{}", if cores >= LOAD_IS_BUSY * threads as f64 { "!" } else { "" })
}

/// One point of a `curve` line, as `scripts/plot-latency` reads it.
pub fn curve_point(reads_per_s: f64, p50_ms: f64, p99_ms: f64) -> String {
    format!(" {reads_per_s:.0}:{}:{}", brief(p50_ms), brief(p99_ms))
}

#[derive(Clone, clap::Args)]
pub struct Rig {
    /// The weir binary.
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
    /// Cores for the system under load, voters included. By default half of them, up to 4.
    #[arg(long)]
    pub cores: Option<usize>,
    /// Weir's workers.
    #[arg(long, default_value_t = 3)]
    pub workers: usize,
    /// Each Weir node's --threads.
    #[arg(long, default_value_t = 1)]
    pub node_threads: usize,
    /// Each Weir node's --memory.
    #[arg(long, default_value = "1GiB")]
    memory: String,
    /// Each Weir node's --view-memory. Keep it below what the keys in use would take.
    #[arg(long, default_value = "128MiB")]
    view_memory: String,
    #[command(flatten)]
    pub shape: Shape,
    #[command(flatten)]
    pub mix: Mix,
    #[command(flatten)]
    pub clients: Clients,
    /// Seconds of traffic before each trial is measured.
    #[arg(long, default_value_t = 5)]
    warm_up: u64,
    /// Seconds for which the load goes on after each fault, storm or change, to show the way back to normal.
    #[arg(long, default_value_t = 0)]
    pub aftermath: usize,
    /// Reads per second to offer, in place of a share of the measured peak.
    #[arg(long)]
    pub rate: Option<f64>,
    /// How many of Weir's views are created at once.
    #[arg(long, default_value_t = 1)]
    creators: usize,
    /// How many keys of each view are compared with its query at the end.
    #[arg(long, default_value_t = 20)]
    verified_keys: usize,
    /// Also writes every trial's report, with its timeline, to this file.
    #[arg(long)]
    json: Option<PathBuf>,
    #[arg(skip)]
    pub reports: Vec<Report>,
}

impl Rig {
    /// How many cores the system under load gets.
    pub fn core_count(&self) -> usize {
        self.cores.unwrap_or(4.min(CORES.len() / 2))
    }

    /// Moves this thread, and those that it starts, off the system's cores, and lists those.
    pub fn divide_cores(&self) -> Result<String> {
        divide_cores(self.core_count(), usize::MAX)
    }

    pub fn start_weir(&self) -> Result<Cluster> {
        Cluster::start(Options {
            workers: self.workers,
            threads: self.node_threads,
            memory: self.memory.clone(),
            view_memory: Some(self.view_memory.clone()),
            cores: Some(self.divide_cores()?),
            ..Options::new(&self.weir)
        })
    }

    pub fn start_postgres(&self) -> Result<Postgres> {
        let connections = self.clients.readers + self.clients.writers;
        let connections = format!("max_connections={}", 2 * connections + 20);
        let settings = [&POSTGRES_SETTINGS[..], &[&connections]].concat();
        Postgres::start_with(&settings, Some(&self.divide_cores()?))
    }

    /// Starts Redis servers on the system's cores. Each uses one core at most.
    pub fn start_redis(&self, servers: usize) -> Result<Vec<Redis>> {
        let cores = self.divide_cores()?;
        (0..servers).map(|_| Redis::start(Some(&cores))).collect()
    }

    /// Creates the site in `target`.
    pub fn load(&self, mut target: Target) -> Result<Load> {
        target.label = format!("{} on {} cores", target.label, self.core_count());
        // In PostgreSQL two concurrent builds of indexes on one table can deadlock.
        target.loading.creators = if target.system == System::Weir { self.creators } else { 1 };
        let site = self.shape.site()?;
        create_site(&target, &site, Part::WHOLE)?;
        let mut load = Load::new(site, Part::WHOLE, target)?;
        load.mix = self.mix;
        Ok(load)
    }

    /// A short trial in closed loop, to make others from.
    pub fn trial(&self) -> Trial {
        Trial {
            rate: None,
            warm_up_s: self.warm_up,
            seconds: PEAK_S,
            migrate: false,
            keyed_only: false,
            clients: self.clients,
        }
    }

    /// Runs a trial in which nothing is done to the system.
    pub fn run(&mut self, load: &mut Load, trial: Trial) -> Result<&Report> {
        let report = load.run(&trial, Hooks::default())?;
        load.settle()?;
        Ok(self.keep(report))
    }

    /// The reads per second in closed loop, once the views of a new site have had time to fill.
    pub fn peak(&mut self, load: &mut Load) -> Result<f64> {
        Ok(self.run(load, Trial { warm_up_s: FIRST_WARM_UP_S, ..self.trial() })?.read_rate())
    }

    /// The trial for [`Load::play`]: at 70% of the peak, which this measures, or else at --rate.
    pub fn busy_trial(&mut self, load: &mut Load) -> Result<Trial> {
        let rate = match self.rate {
            Some(rate) => rate,
            None => (BUSY * self.peak(load)?).ceil(),
        };
        Ok(Trial { rate: Some(rate), seconds: SCENE_S, ..self.trial() })
    }

    /// Plays a scene and its aftermath, and keeps the report.
    pub fn play<T: Send>(
        &mut self,
        load: &mut Load,
        trial: &Trial,
        script: impl FnOnce(&Scene) -> Result<T> + Send,
    ) -> Result<(&Record, T)> {
        let aftermath = self.aftermath;
        let trial = Trial { seconds: trial.seconds + aftermath, ..*trial };
        let (report, outcome) =
            load.play(&trial, |scene| script(scene).inspect(|_| _ = scene.wait(aftermath as f64)))?;
        Ok((&self.keep(report).record, outcome))
    }

    /// The first line of a summary.
    pub fn describe(&self, trial: &Trial) -> String {
        let (workers, cores, Shape { views, scale, .. }) =
            (self.workers, self.core_count(), &self.shape);
        let rate = trial.rate.unwrap_or_default();
        format!(
            "{workers} workers, {cores} cores, {views} views, scale {scale}, {rate} reads/s [goals]"
        )
    }

    /// Prints a report, and keeps it for [`Rig::conclude`].
    pub fn keep(&mut self, report: Report) -> &Report {
        print_report(&report);
        self.reports.push_mut(report)
    }

    /// The last comparison, as a line for the summary. A difference is a failure.
    pub fn verify(&self, load: &Load) -> Result<String> {
        Ok(format!("{} answers equal their recomputation", load.verify(self.verified_keys)?))
    }

    /// Prints the summary, and fails if any trial had a flaw.
    pub fn conclude(&self, summary: &[String]) -> Result<()> {
        let sum = |count: fn(&Report) -> u64| self.reports.iter().map(count).sum::<u64>();
        println!("\n{}", summary.join("\n"));
        println!(
            "{} answers checked, {} audited: {} wrong, {} stale; {} errors",
            sum(|report| report.total().answers + report.record.warm_up.answers),
            sum(|report| report.record.audits),
            sum(|report| report.record.flaws.wrong),
            sum(|report| report.record.flaws.stale),
            sum(|report| report.record.flaws.errors),
        );
        // The clients repeat what is refused, so a write that failed at first is none of those errors.
        let mut all = Span::default();
        for report in &self.reports {
            all += &report.total();
            all += &report.record.warm_up;
        }
        println!(
            "{} writes: {} attempts refused or cut off, {} given up; of reads {} and {}",
            all.writes.count(),
            all.retries - all.read_retries,
            all.failed_writes,
            all.read_retries,
            all.failed - all.failed_writes,
        );
        let examples = self.reports.iter().flat_map(|report| &report.record.flaws.examples);
        examples.take(2).for_each(|example| println!("  {example:.150}"));
        conclude(&self.reports, self.json.as_deref())
    }
}

//! `bench`: Weir and its peers in turn on the same cores, with the load on the others.

use std::time::Instant;

use anyhow::Result;
use lanternpost::shapes::cpu_time;
use lanternpost::{Busiest, Cache, Crash, Target, Trial};
use weir_harness::{Node, Redis};

use crate::Shape;
use crate::rig::{Rig, brief, curve_point, load_cores};

/// A Redis server uses one core, so the cache has one for so many of the cores.
const CORES_PER_REDIS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Contender {
    /// Materialized views.
    Weir,
    /// PostgreSQL, computing the views on each read.
    Postgres,
    /// PostgreSQL behind Redis, whose entries expire within a second.
    Cached,
    /// The same, with the counters, indexes and rewrites of `sql/tuned.sql`. For the hard site.
    Tuned,
}

#[derive(clap::Args)]
pub struct Bench {
    /// The systems to measure.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "weir,postgres,cached")]
    #[arg(action = clap::ArgAction::Set)]
    systems: Vec<Contender>,
    /// Trials in the search for the held rate. With 0, only the peaks are measured.
    #[arg(long, default_value_t = 4)]
    trials: usize,
    /// Measured seconds in each trial of the search.
    #[arg(long, default_value_t = 30)]
    seconds: usize,
    /// Leaves the whole views unread in the search. PostgreSQL recomputes them on every read.
    #[arg(long)]
    keyed_only: bool,
    #[command(flatten)]
    rig: Rig,
}

impl Bench {
    pub fn run(mut self) -> Result<()> {
        let (Shape { views, scale, .. }, cores) = (&self.rig.shape, self.rig.core_count());
        let searched = if self.keyed_only { ", held on keyed views only" } else { "" };
        let mut lines = vec![format!("{views} views, scale {scale}, {cores} cores{searched}")];
        for system in self.systems.clone() {
            if system == Contender::Weir {
                let mut cluster = self.rig.start_weir()?;
                let nodes = cluster.voters.iter().chain(&cluster.workers);
                let (target, nodes) =
                    (Target::weir(&cluster), nodes.filter_map(Node::pid).collect());
                let line =
                    self.measure(system, target, nodes, Some(&mut Busiest::of(&mut cluster)));
                lines.push(line.inspect_err(|_| cluster.print_logs())?);
                continue;
            }
            let (postgres, mut redis) = (self.rig.start_postgres()?, Vec::new());
            let mut target = Target::postgres(&postgres);
            if system != Contender::Postgres {
                redis = self.rig.start_redis(cores.div_ceil(CORES_PER_REDIS))?;
                let servers = redis.iter().map(Redis::address).collect();
                target.cache = Some(Cache { servers, expires: true });
                target.label = "PostgreSQL + Redis".to_owned();
            }
            let processes = redis.iter().map(Redis::pid).chain([postgres.pid()]).collect();
            lines.push(self.measure(system, target, processes, None)?);
        }
        self.rig.conclude(&lines)
    }

    /// Runs all the trials on one system, and gives its lines of the summary.
    fn measure(
        &mut self,
        system: Contender,
        target: Target,
        processes: Vec<u32>,
        crash: Option<&mut dyn Crash>,
    ) -> Result<String> {
        let (rig, seconds, keyed_only) = (&mut self.rig, self.seconds, self.keyed_only);
        let (name, began) = (format!("{system:?}").to_lowercase(), Instant::now());
        let (mut load, trial) = (rig.load(target)?, rig.trial());
        if system == Contender::Tuned {
            load.tune()?;
        }
        let loaded_s = began.elapsed().as_secs();
        let keyed_peak = rig.run(&mut load, Trial { keyed_only: true, ..trial })?.read_rate();
        let cpu_before = cpu_time(&processes, true);
        let full = rig.run(&mut load, trial)?;
        let (full_peak, total) = (full.read_rate(), full.total());
        let cpu = cpu_time(&processes, true).saturating_sub(cpu_before);
        let peaks = format!(
            "{name}: loaded in {loaded_s} s; peak {keyed_peak:.0} reads/s keyed, {full_peak:.0} all, \
             cpu {} us a read, write p99 {} ms, gen {}",
            brief(cpu.as_secs_f64() * 1e6 / (total.answers + full.record.warm_up.answers) as f64),
            brief(total.writes.p99_ms()),
            load_cores(full.load_cores, trial.clients.threads),
        );
        println!("{peaks}");

        let peak = if keyed_only { keyed_peak } else { full_peak };
        let rate = Some(rig.rate.unwrap_or((0.4 * peak).ceil().max(1.0)));
        let trial = Trial { rate, seconds, keyed_only, migrate: true, ..trial };
        let (mut curve, mut lost) = (String::new(), String::new());
        let held = load.search(trial, self.trials, crash, |report| {
            let (rate, total) = (report.rate.unwrap_or_default(), report.total());
            curve += &curve_point(rate, total.reads.quantile_ms(0.5), total.reads.p99_ms());
            // Each rate that is lost is lower than the last.
            if let Some(breach) = report.breaches().first() {
                let [p999, write] =
                    [total.reads.quantile_ms(0.999), total.writes.p99_ms()].map(brief);
                lost =
                    format!("; lost {rate} by {breach:.60} (p99.9 {p999}, write p99 {write} ms)");
            }
            rig.keep(report);
        })?;
        let per_core = |rate: f64| format!("{rate}, {:.0} a core", rate / rig.core_count() as f64);
        let held = held.map_or("none".to_owned(), per_core);
        let search = format!("\n{name}: held {held}{lost}\ncurve site {name}{curve}");
        let search = if self.trials == 0 { "" } else { &search };
        println!("{search}\n{}\n", rig.verify(&load)?);
        Ok(peaks + search)
    }
}

//! `bench`: Weir and its peers in turn on the same cores, with the load on the others.

use anyhow::Result;
use indicatif::HumanCount;
use lanternpost::{Busiest, Cache, Crash, Target, Trial};
use weir_harness::Redis;

use crate::rig::Rig;

/// A Redis server uses one core, so the cache has one for so many of the cores.
const CORES_PER_REDIS: usize = 4;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Contender {
    /// Materialized views.
    Weir,
    /// PostgreSQL, computing the views on each read.
    Postgres,
    /// PostgreSQL behind Redis, whose entries expire within a second.
    Cached,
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
        let held = if self.keyed_only { "held, keyed" } else { "held" };
        let mut lines =
            vec![format!("{:<32} {:>12} {:>12} {held:>12}", "reads/s", "peak, keyed", "peak")];
        for system in self.systems.clone() {
            lines.push(match system {
                Contender::Weir => {
                    let mut cluster = self.rig.start_weir()?;
                    self.measure(Target::weir(&cluster), Some(&mut Busiest::of(&mut cluster)))
                        .inspect_err(|_| cluster.print_logs())?
                }
                Contender::Cached => {
                    let postgres = self.rig.start_postgres()?;
                    let redis =
                        self.rig.start_redis(self.rig.core_count().div_ceil(CORES_PER_REDIS))?;
                    let servers = redis.iter().map(Redis::address).collect();
                    let (cache, label) =
                        (Some(Cache { servers, expires: true }), "PostgreSQL + Redis".to_owned());
                    self.measure(Target { cache, label, ..Target::postgres(&postgres) }, None)?
                }
                Contender::Postgres => {
                    let postgres = self.rig.start_postgres()?;
                    self.measure(Target::postgres(&postgres), None)?
                }
            });
        }
        self.rig.conclude(&lines)
    }

    /// Runs all the trials on one system, and gives its line of the summary.
    fn measure(&mut self, target: Target, crash: Option<&mut dyn Crash>) -> Result<String> {
        let (rig, seconds, keyed_only) = (&mut self.rig, self.seconds, self.keyed_only);
        let (mut load, trial) = (rig.load(target)?, rig.trial());
        let keyed_peak = rig.run(&mut load, Trial { keyed_only: true, ..trial })?.read_rate();
        let full = rig.run(&mut load, trial)?;
        let (label, full_peak) = (full.system.clone(), full.read_rate());

        let peak = if keyed_only { keyed_peak } else { full_peak };
        let rate = Some(rig.rate.unwrap_or((0.4 * peak).ceil().max(1.0)));
        let trial = Trial { rate, seconds, keyed_only, migrate: true, ..trial };
        let held = load.search(trial, self.trials, crash, |report| _ = rig.keep(report))?;
        println!("\n{}\n", rig.verify(&load)?);

        let [keyed_peak, full_peak, held] = [Some(keyed_peak), Some(full_peak), held]
            .map(|rate| rate.map_or("none".to_owned(), |rate| HumanCount(rate as u64).to_string()));
        Ok(format!("{label:<32} {keyed_peak:>12} {full_peak:>12} {held:>12}"))
    }
}

//! Checks Weir's promises on real processes. It exits with 0 only if every answer was right, no node
//! stopped by itself, the cluster healed after every fault, and enough was done to mean something.

mod clients;
mod disk;
mod isolation;
mod schedule;
mod stage;

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_checker::Config;
use weir_harness::{Cluster, LoadWatch, Options};

use crate::clients::{Clients, Workers};
use crate::schedule::{Kind, Schedule};
use crate::stage::Stage;

/// How long faults go on between two rests.
const STORM: Duration = Duration::from_secs(60);
/// How long a rest lasts, once the cluster has healed.
const REST: Duration = Duration::from_secs(8);

/// Checks Weir's promises while its nodes fail
#[derive(Parser)]
enum Command {
    /// Starts a cluster on this machine, and injects faults into it under a checked load
    Run(Run),
    /// Runs only the checked load, against a fresh cluster whose faults come from elsewhere
    Check(Check),
}

#[derive(Args)]
struct Load {
    /// Decides the faults and the statements [default: from the clock]
    #[arg(long)]
    seed: Option<u64>,
    /// How long the load runs
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// Rounds a second. Each is about 100 writes and 330 reads, and brings 48 connections
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// MB of wide rows that are rewritten all the while
    #[arg(long, default_value_t = 10)]
    ballast: usize,
    /// How many further queries are drawn, beside the eight that every run has
    #[arg(long, default_value = "12")]
    recipes: NonZero<usize>,
}

#[derive(Args)]
struct Run {
    #[command(flatten)]
    load: Load,
    /// The `weir` binary [default: the one beside this program]
    #[arg(long)]
    weir: Option<PathBuf>,
    /// How many voters
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..))]
    voters: u8,
    /// How many workers. With more than eight, some get the stream from others
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..))]
    workers: u8,
    /// Each node's --threads
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Each node's --memory
    #[arg(long, default_value = "256MiB")]
    memory: String,
    /// Each worker's --view-memory
    #[arg(long, default_value = "64KiB")]
    view_memory: String,
    /// How long the load runs before the first fault. Nothing may be refused in that time
    #[arg(long, default_value_t = 15)]
    calm_seconds: u64,
    /// Injects only these kinds of fault
    #[arg(long, value_delimiter = ',')]
    only: Vec<Kind>,
    /// Also injects the kinds that leave a node half alive, under each of which all the others must serve
    #[arg(long, conflicts_with = "only")]
    half_alive: bool,
    /// Fails a run with fewer faults than this
    #[arg(long, default_value_t = 1)]
    min_faults: usize,
    /// Where the nodes' logs are saved if the run fails
    #[arg(long, default_value = "target/faults")]
    logs: PathBuf,
}

#[derive(Args)]
struct Check {
    #[command(flatten)]
    load: Load,
    /// The workers' SQL addresses. All must serve again within two minutes of the end
    #[arg(long, required = true, value_delimiter = ',', value_parser = resolve)]
    sql: Vec<SocketAddr>,
}

fn resolve(address: &str) -> Result<SocketAddr> {
    address.to_socket_addrs()?.next().context("it has no address")
}

impl Load {
    fn config(&self) -> Result<Config> {
        let seed = self.seed.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
        println!("seed {seed}");
        Ok(Config {
            // A healthy round takes 2 s, so three groups in four are spare.
            groups: self.rate as usize * 8,
            round_interval: Duration::from_secs(1) / self.rate,
            // Longer than a worker's own patience, or its verdict on a write would never be seen.
            timeout: Duration::from_secs(15),
            kept_rounds: 8,
            ballast: self.ballast * 10,
            recipes: self.recipes.get(),
            ..Config::new(seed)
        })
    }

    /// Faults may cost three quarters of the pace.
    fn min_rounds(&self) -> u64 {
        (self.seconds * u64::from(self.rate) / 4).max(1)
    }
}

fn main() -> Result<()> {
    // At the end every group has a connection to every worker, which soon passes the usual 1,024.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    match Command::parse() {
        Command::Run(run) => inject_faults(&run),
        Command::Check(Check { load, sql }) => {
            let clients = Clients::start(Workers::new(sql), load.config()?)?;
            while clients.is_running() && clients.elapsed().as_secs() < load.seconds {
                std::thread::sleep(Duration::from_secs(1));
                println!("{}", clients.progress());
            }
            clients.finish(load.min_rounds())
        }
    }
}

fn inject_faults(run: &Run) -> Result<()> {
    let namespaces = isolation::enter()?;
    let config = run.load.config()?;
    let seed = config.seed;
    let beside = std::env::current_exe()?.with_file_name("weir");
    let schedule = Schedule::new(seed, (&run.only, run.half_alive), namespaces)?;
    let (mut weir, scripts) = (run.weir.clone().unwrap_or(beside), tempfile::tempdir()?);
    if schedule.harms_disks() {
        weir = disk::wrap(&weir, scripts.path())?;
    }
    let cluster = Cluster::start(Options {
        voters: run.voters.into(),
        workers: run.workers.into(),
        memory: run.memory.clone(),
        view_memory: Some(run.view_memory.clone()),
        threads: run.threads,
        zones: 3,
        namespaces,
        ..Options::new(weir)
    })?;
    let mut stage = Stage::new(cluster)?;
    play(run, config, schedule, &mut stage).inspect_err(|_| {
        let logs = run.logs.join(seed.to_string());
        match stage.save_logs(&logs) {
            Ok(()) => eprintln!("the nodes' logs are in {}", logs.display()),
            Err(error) => eprintln!("cannot save the nodes' logs: {error}"),
        }
    })
}

fn play(run: &Run, config: Config, mut schedule: Schedule, stage: &mut Stage) -> Result<()> {
    let clients = Clients::start(stage.workers(), config)?;
    let mut calm = keep_calm(stage, &clients, Duration::from_secs(run.calm_seconds));
    if let Some(refusal) = clients.first_refusal() {
        bail!("a healthy cluster refused: {}; first {refusal}", clients.progress());
    }
    let mut left = Duration::from_secs(run.load.seconds);
    while clients.is_running() && !left.is_zero() {
        let began = Instant::now();
        while clients.is_running() && began.elapsed() < left.min(STORM) {
            schedule.episode(stage, &|what| println!("{}  {what}", clients.progress()))?;
        }
        left = left.saturating_sub(began.elapsed());
        stage.wait_until_whole()?;
        // That answer may have rested on reports from before a short fault.
        std::thread::sleep(Duration::from_secs(3));
        stage.wait_until_whole()?;
        calm += keep_calm(stage, &clients, REST);
    }
    println!("for {calm:.0?} there was no fault and the machine kept up, so nothing was excused");
    let verdict = clients.finish(run.load.min_rounds());
    stage.check_alive()?;
    let total: usize = schedule.injected().values().sum();
    println!("{total} faults: {:?}", schedule.injected());
    verdict?;
    ensure!(total >= run.min_faults, "{total} faults are fewer than {}", run.min_faults);
    Ok(())
}

/// Does no harm for `time`, and then until every statement has had its reply. Gives how much of that
/// counted: on a machine that cannot keep up, a cluster is right to refuse.
fn keep_calm(stage: &Stage, clients: &Clients, time: Duration) -> Duration {
    let (pids, watch) =
        (stage.nodes().into_iter().filter_map(|id| stage.node(id).pid()), stage.workers().1);
    *watch.lock() = Some(LoadWatch::start(pids));
    std::thread::sleep(time);
    let calm = || watch.lock().as_ref().and_then(LoadWatch::calm);
    while clients.is_running() && clients.unanswered() > 0 && calm().is_some() {
        std::thread::sleep(Duration::from_millis(100));
    }
    let counted = calm().map_or(Duration::ZERO, |calm| calm.end - calm.start);
    *watch.lock() = None;
    counted
}

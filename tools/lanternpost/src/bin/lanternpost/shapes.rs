//! `shapes`: each hard shape of view alone, on Weir and on PostgreSQL in turn, on the same cores.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::ArgAction::Set;
use lanternpost::shapes::{Outcome, Round, Session, Shape, Videos};
use lanternpost::{Flaws, System, Target};
use serde::Serialize;
use weir_harness::{Cluster, Node, Options, Postgres};

use crate::rig::{CORES, POSTGRES_SETTINGS, brief, curve_point, divide_cores, load_cores};

/// Traffic before each measured round, in which new connections prepare their statements.
const SETTLING: Duration = Duration::from_millis(500);
/// A round of writes has a few reads, because it is reads that call for writes.
const MOSTLY_WRITES: f64 = 0.01;
const HEADING: &str = "shape        on    reads/s  xpg   p50   p99 write bystd  cold make  cpu   MB \
                       disk0 disk1 wcpu  log gen";

#[derive(Clone, clap::Args)]
pub struct Shapes {
    /// The shapes, in order. A view that two in a row have is created only once.
    #[arg(long, value_enum, value_delimiter = ',', action = Set)]
    #[arg(default_value = "count,hot-partner,ranked,first-page,charts,merge,ranked-merge")]
    shapes: Vec<Shape>,
    /// The systems, in order. PostgreSQL is denormalized by hand.
    #[arg(long, value_enum, value_delimiter = ',', action = Set, default_value = "postgres,weir")]
    systems: Vec<System>,
    /// The weir binaries. Each is measured in turn, on a cluster of its own.
    #[arg(long, value_delimiter = ',', action = Set, default_value = "target/release/weir")]
    weir: Vec<PathBuf>,
    /// Scale 1, the default, has 100,000 viewers and about 8.4 million rows.
    #[arg(long)]
    scale: Option<f64>,
    /// Decides all the data.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A quick look: scale 0.1, rounds of 2 s and 64 readers, unless those are given.
    #[arg(long)]
    short: bool,
    /// The system gets the first so many cores, voters included. By default half of them, up to 8.
    #[arg(long)]
    cores: Option<usize>,
    /// The load gets the next so many. By default all the rest.
    #[arg(long)]
    load_cores: Option<usize>,
    /// Weir's workers.
    #[arg(long, default_value_t = 4)]
    workers: usize,
    /// Each Weir node's --threads.
    #[arg(long, default_value_t = 2)]
    node_threads: usize,
    /// Each Weir node's --memory.
    #[arg(long, default_value = "4GiB")]
    memory: String,
    /// PostgreSQL's shared_buffers.
    #[arg(long, default_value = "8GB")]
    buffers: String,
    /// The ratio of reads to writes. With `inf`, nothing is written.
    #[arg(long, default_value_t = 40.0)]
    reads_per_write: f64,
    /// Reads per second to offer in open loop, a round for each, in place of the search for the peak.
    #[arg(long, value_delimiter = ',', action = Set)]
    rate: Vec<f64>,
    /// Shares of the peak to offer in open loop once it is found, a round for each.
    #[arg(long, value_delimiter = ',', action = Set, conflicts_with = "rate")]
    shares: Vec<f64>,
    /// Connections that carry reads, by default 64,256. The peak is the best of a round in closed
    /// loop with each. A --rate uses the last, and --shares the best.
    #[arg(long, value_delimiter = ',', action = Set)]
    readers: Vec<usize>,
    /// The most reads in flight on one connection. 1 is no pipelining.
    #[arg(long, default_value_t = 1)]
    depth: usize,
    /// Connections that carry writes.
    #[arg(long, default_value_t = 64)]
    writers: usize,
    /// Threads that make the load. By default one fewer than its cores, up to 8.
    #[arg(long)]
    threads: Option<usize>,
    /// Seconds to wait before each shape, so that the size on disk has settled when it is taken.
    #[arg(long, default_value_t = 0)]
    rest: u64,
    /// Seconds of the cold round, which begins as soon as the views are created. By default 10.
    #[arg(long)]
    warm_up: Option<f64>,
    /// Seconds of each measured round. By default 8.
    #[arg(long)]
    seconds: Option<f64>,
    /// Seconds of the last round, which measures what a write costs. With 0 there is none.
    #[arg(long, default_value_t = 2.0)]
    write_seconds: f64,
    /// Seconds after the end of a round at which its requests are given up.
    #[arg(long, default_value_t = 30)]
    drain: u64,
    /// After this many seconds a system is stopped, and the run fails with what it has measured.
    #[arg(long, default_value_t = 86_400)]
    time_limit: u64,
    /// Also writes every round's figures to this file.
    #[arg(long)]
    json: Option<PathBuf>,
}

/// The figures of one measured round, with those of its shape's creation.
#[derive(Clone, Serialize)]
struct Row {
    shape: String,
    system: String,
    offered: Option<f64>,
    readers: usize,
    reads_per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    write_p99_ms: f64,
    bystander_p99_ms: f64,
    slowest_cold_ms: f64,
    create_s: f64,
    cpu_us_per_read: f64,
    view_mb: Option<f64>,
    disk_mb_before_create: Option<f64>,
    disk_mb_after_create: Option<f64>,
    cpu_us_per_write: Option<f64>,
    log_bytes_per_write: Option<f64>,
    load_cores: f64,
    load_threads: usize,
}

/// The processes of the system that is being measured, and the folders that hold its tables.
struct Servers {
    processes: Vec<u32>,
    folders: Vec<PathBuf>,
}

/// What has been found so far.
#[derive(Default)]
struct Findings {
    rows: Vec<Row>,
    under_load: usize,
    at_rest: usize,
    retries: u64,
    unanswered: u64,
    flaws: Flaws,
    failures: Vec<String>,
}

impl Shapes {
    pub fn run(mut self) -> Result<()> {
        ensure!(self.reads_per_write > 0.0 && self.depth > 0, "there must be reads");
        let mut rates = self.rate.iter().chain(&self.shares);
        ensure!(rates.all(|&rate| rate > 0.0), "a rate must be above 0");
        if self.readers.is_empty() {
            self.readers = if self.short { vec![64] } else { vec![64, 256] };
        }
        let cores = divide_cores(self.core_count(), self.load_core_count())?;
        let mut found = Findings::default();
        let contenders = self.systems.iter().flat_map(|system| match system {
            System::Postgres => vec![None],
            System::Weir => (1..).zip(&self.weir).map(Some).collect(),
        });
        for weir in contenders {
            let deadline = Instant::now() + Duration::from_secs(self.time_limit);
            let outcome = match weir {
                None => self.on_postgres(&cores, deadline, &mut found),
                Some((nth, binary)) => self.on_weir(nth, binary, &cores, deadline, &mut found),
            };
            found.failures.extend(outcome.err().map(|error| format!("{error:#}")));
        }
        if let Some(path) = &self.json {
            std::fs::write(path, serde_json::to_string(&found.rows)?)?;
        }
        self.print(&found);
        ensure!(found.flaws.is_empty() && found.failures.is_empty(), "the run was not clean");
        Ok(())
    }

    fn core_count(&self) -> usize {
        self.cores.unwrap_or(8.min(CORES.len() / 2))
    }

    fn load_core_count(&self) -> usize {
        CORES.len().saturating_sub(self.core_count()).min(self.load_cores.unwrap_or(usize::MAX))
    }

    fn scale(&self) -> f64 {
        self.scale.unwrap_or(if self.short { 0.1 } else { 1.0 })
    }

    fn on_postgres(&self, cores: &str, deadline: Instant, found: &mut Findings) -> Result<()> {
        let connections = self.readers.iter().max().unwrap_or(&0) + self.writers;
        let connections = format!("max_connections={}", 2 * connections + 50);
        let buffers = format!("shared_buffers={}", self.buffers);
        let more = [
            &connections,
            &buffers,
            "maintenance_work_mem=1GB",
            "max_parallel_maintenance_workers=7",
        ];
        let postgres =
            Postgres::start_with(&[&POSTGRES_SETTINGS[..], &more].concat(), Some(cores))?;
        let target = Target { label: "pg".to_owned(), ..Target::postgres(&postgres) };
        let data: String = postgres.connect()?.query_one("SHOW data_directory", &[])?.get(0);
        let servers = Servers {
            processes: vec![postgres.pid()],
            folders: vec![Path::new(&data).join("base")],
        };
        self.supervise(target, servers, deadline, found)
    }

    fn on_weir(
        &self,
        nth: usize,
        binary: &Path,
        cores: &str,
        deadline: Instant,
        found: &mut Findings,
    ) -> Result<()> {
        let mut cluster = Cluster::start(Options {
            workers: self.workers,
            threads: self.node_threads,
            memory: self.memory.clone(),
            cores: Some(cores.to_owned()),
            ..Options::new(binary)
        })?;
        let label = if self.weir.len() == 1 { "weir".to_owned() } else { format!("weir{nth}") };
        let servers = Servers {
            processes: cluster
                .voters
                .iter()
                .chain(&cluster.workers)
                .filter_map(Node::pid)
                .collect(),
            folders: cluster.workers.iter().map(|worker| worker.dir().to_owned()).collect(),
        };
        let outcome =
            self.supervise(Target { label, ..Target::weir(&cluster) }, servers, deadline, found);
        cluster.check_alive().and(outcome).inspect_err(|_| cluster.print_logs())
    }

    /// Measures every shape on another thread, so that this one can stop the servers at the deadline.
    fn supervise(
        &self,
        target: Target,
        Servers { processes, folders }: Servers,
        deadline: Instant,
        found: &mut Findings,
    ) -> Result<()> {
        let (plan, (sender, receiver)) = (self.clone(), mpsc::channel());
        let label = target.label.clone();
        let measuring = std::thread::spawn(move || -> Result<()> {
            let (label, began) = (target.label.clone(), Instant::now());
            let mut session =
                Session::load(Videos::new(plan.seed, plan.scale())?, target, processes)?;
            println!("\nLoaded {label} in {:.1?}\n{HEADING}", began.elapsed());
            for &shape in &plan.shapes {
                let mut found = Findings::default();
                let place = format!("{} on {label}", shape.name());
                session.clear_for(shape)?;
                if let Err(error) = plan.measure(&mut session, shape, &label, &folders, &mut found)
                {
                    found.failures.push(format!("{place}: {error:#}"));
                }
                found.flaws.examples.iter_mut().for_each(|text| *text = format!("{place}: {text}"));
                found
                    .failures
                    .iter()
                    .chain(&found.flaws.examples)
                    .for_each(|text| println!("{text}"));
                sender.send(found)?;
            }
            Ok(())
        });
        loop {
            match receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(more) => found.add(more),
                Err(RecvTimeoutError::Timeout) => bail!("the time limit came while {label} ran"),
                Err(RecvTimeoutError::Disconnected) => {
                    return measuring.join().unwrap_or_else(|_| bail!("the load panicked"));
                }
            }
        }
    }

    /// The cold round, and then the measured ones.
    fn rounds(&self) -> (Round, Vec<Round>) {
        let seconds = |given: Option<f64>, usual| {
            Duration::from_secs_f64(given.unwrap_or(if self.short { 2.0 } else { usual }))
        };
        // The bystander's thread is left a core.
        let threads = self.threads.unwrap_or((self.load_core_count() - 1).clamp(1, 8));
        let round = |rate, readers: usize| Round {
            rate,
            reads_per_write: self.reads_per_write,
            warm_up: SETTLING,
            measured: seconds(self.seconds, 8.0),
            drain: Duration::from_secs(self.drain),
            threads: threads.min(readers).min(self.writers),
            readers,
            depth: self.depth,
            writers: self.writers,
        };
        let rounds: Vec<Round> = match self.readers.last().filter(|_| !self.rate.is_empty()) {
            Some(&readers) => self.rate.iter().map(|&rate| round(Some(rate), readers)).collect(),
            None => self.readers.iter().map(|&readers| round(None, readers)).collect(),
        };
        let measured = seconds(self.warm_up, 10.0);
        (Round { warm_up: Duration::ZERO, measured, ..rounds[0] }, rounds)
    }

    fn measure(
        &self,
        session: &mut Session,
        shape: Shape,
        system: &str,
        folders: &[PathBuf],
        found: &mut Findings,
    ) -> Result<()> {
        let (cold, rounds) = self.rounds();
        std::thread::sleep(Duration::from_secs(self.rest));
        let disk_mb_before_create = disk_mb(folders);
        let created = session.create(shape)?;
        let cold = session.run(shape, &cold)?;
        found.count(&cold);
        let mut measure = |round: Round| {
            let (outcome, seconds) = (session.run(shape, &round)?, round.measured.as_secs_f64());
            found.count(&outcome);
            let row = Row {
                shape: shape.name(),
                system: system.to_owned(),
                offered: round.rate,
                readers: round.readers,
                reads_per_s: outcome.answers as f64 / seconds,
                p50_ms: outcome.reads.quantile_ms(0.5),
                p99_ms: outcome.reads.p99_ms(),
                write_p99_ms: outcome.writes.p99_ms(),
                bystander_p99_ms: outcome.bystander.p99_ms(),
                slowest_cold_ms: cold.slowest_read.as_secs_f64() * 1e3,
                create_s: created.as_secs_f64(),
                cpu_us_per_read: outcome.server_cpu.as_secs_f64() * 1e6 / outcome.answers as f64,
                view_mb: session.view_bytes().map(|bytes| bytes / 1e6),
                disk_mb_before_create,
                // Not at once after `CREATE`, when much of what it wrote has not been flushed.
                disk_mb_after_create: disk_mb(folders),
                cpu_us_per_write: None,
                log_bytes_per_write: None,
                load_threads: round.threads,
                load_cores: outcome.load_cpu.as_secs_f64() / seconds,
            };
            println!("{}  {} readers, {} retries", row.line(None), row.readers, outcome.retries);
            anyhow::Ok((found.rows.push_mut(row).reads_per_s, round))
        };
        let rates = rounds.into_iter().map(&mut measure).collect::<Result<Vec<_>>>()?;
        let (peak, best) =
            rates.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a round");
        for share in &self.shares {
            measure(Round { rate: Some((share * peak).max(1.0)), ..best })?;
        }
        if self.write_seconds > 0.0 {
            self.measure_writes(session, shape, best, found)?;
        }
        let checked = session.check(shape)?;
        (found.under_load, found.at_rest) = (checked.under_load, checked.at_rest);
        found.flaws += &checked.flaws;
        Ok(())
    }

    /// Runs a round of little but writes, and adds what each cost to the shape's rows.
    fn measure_writes(
        &self,
        session: &mut Session,
        shape: Shape,
        like: Round,
        found: &mut Findings,
    ) -> Result<()> {
        let round = Round {
            rate: None,
            reads_per_write: MOSTLY_WRITES,
            warm_up: Duration::ZERO,
            measured: Duration::from_secs_f64(self.write_seconds),
            readers: like.threads,
            depth: 1,
            ..like
        };
        let before = session.log_bytes();
        let outcome = session.run(shape, &round)?;
        found.count(&outcome);
        let logged = session.log_bytes().zip(before).map(|(after, before)| after - before);
        let writes = outcome.writes.count() as f64;
        for row in &mut found.rows {
            row.cpu_us_per_write = Some(outcome.server_cpu.as_secs_f64() * 1e6 / writes);
            row.log_bytes_per_write = logged.map(|bytes| bytes / writes);
        }
        Ok(())
    }

    /// Prints the summary, which for one Weir and PostgreSQL is well within 2,000 characters.
    fn print(&self, found: &Findings) {
        // Of the rounds in closed loop, only the best is shown. Those in open loop make a curve.
        let series = found.rows.chunk_by(|a, b| (&a.shape, &a.system) == (&b.shape, &b.system));
        let best = series.clone().filter_map(|rounds| {
            let closed = rounds.iter().filter(|row| row.offered.is_none());
            closed.max_by(|a, b| a.reads_per_s.total_cmp(&b.reads_per_s))
        });
        let mut rows: Vec<&Row> = best.collect();
        rows.sort_by_key(|row| self.shapes.iter().position(|shape| shape.name() == row.shape));
        println!(
            "\nscale {}, {} cores, {} workers of {}, depth {}, {} reads a write\n{HEADING}",
            self.scale(),
            self.core_count(),
            self.workers,
            self.memory,
            self.depth,
            self.reads_per_write,
        );
        for row in &rows {
            let is_peer = |peer: &&&Row| peer.system == "pg" && peer.shape == row.shape;
            let peer = rows.iter().find(is_peer).filter(|_| row.system != "pg");
            println!("{}", row.line(peer.map(|peer| row.reads_per_s / peer.reads_per_s)));
        }
        for rounds in series {
            let point = |row: &Row| Some(curve_point(row.offered?, row.p50_ms, row.p99_ms));
            let points: String = rounds.iter().filter_map(point).collect();
            if !points.is_empty() {
                println!("curve {} {}{points}", rounds[0].shape, rounds[0].system);
            }
        }
        let Findings { under_load, at_rest, retries, unanswered, flaws, failures, .. } = found;
        println!(
            "checked {under_load} under load, {at_rest} at rest: {flaws}; {retries} retries, {unanswered} unanswered"
        );
        failures.iter().take(2).for_each(|failure| println!("FAILED: {failure:.200}"));
    }
}

impl Findings {
    fn count(&mut self, outcome: &Outcome) {
        self.retries += outcome.retries;
        self.unanswered += outcome.unanswered;
        self.flaws += &outcome.flaws;
    }

    fn add(&mut self, more: Findings) {
        self.rows.extend(more.rows);
        self.under_load += more.under_load;
        self.at_rest += more.at_rest;
        self.retries += more.retries;
        self.unanswered += more.unanswered;
        self.flaws += &more.flaws;
        self.failures.extend(more.failures);
    }
}

impl Row {
    /// Its line under [`HEADING`], with how many times PostgreSQL's rate it has.
    fn line(&self, ratio: Option<f64>) -> String {
        let known = |number: Option<f64>| number.map_or("-".to_owned(), brief);
        format!(
            "{:<12} {:<5} {:>7.0} {:>4} {:>5} {:>5} {:>5} {:>5} {:>5} {:>4} {:>4} {:>4} {:>5} {:>5} {:>4} {:>4} {}",
            self.shape,
            self.system,
            self.reads_per_s,
            known(ratio),
            brief(self.p50_ms),
            brief(self.p99_ms),
            brief(self.write_p99_ms),
            brief(self.bystander_p99_ms),
            brief(self.slowest_cold_ms),
            brief(self.create_s),
            brief(self.cpu_us_per_read),
            known(self.view_mb),
            known(self.disk_mb_before_create),
            known(self.disk_mb_after_create),
            known(self.cpu_us_per_write),
            known(self.log_bytes_per_write),
            load_cores(self.load_cores, self.load_threads),
        )
    }
}

/// The size of the files in some folders.
fn disk_mb(folders: &[PathBuf]) -> Option<f64> {
    // `du` fails if a file goes while it is counting, but still gives the total last.
    let output = Command::new("du").arg("-bcs").args(folders).output().ok()?.stdout;
    let total = str::from_utf8(&output).ok()?.lines().last()?.split('\t').next()?;
    Some(total.parse::<f64>().ok()? / 1e6)
}

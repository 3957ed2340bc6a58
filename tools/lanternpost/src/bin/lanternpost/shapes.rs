//! `shapes`: each hard shape of view alone, on Weir and on PostgreSQL in turn, on the same cores.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::ArgAction::Set;
use lanternpost::shapes::{Outcome, Round, Session, Shape, Videos};
use lanternpost::{Flaws, System, Target};
use serde::Serialize;
use weir_harness::{Cluster, Node, Options, Postgres};

use crate::rig::{CORES, POSTGRES_SETTINGS, divide_cores};

/// Traffic before each measured round, in which new connections prepare their statements.
const SETTLING: Duration = Duration::from_millis(500);
const HEADING: &str =
    "shape        on    reads/s x pg   p50   p99 write bystd  cold make  cpu   MB gen";

#[derive(Clone, clap::Args)]
pub struct Shapes {
    /// The shapes, in order.
    #[arg(long, value_enum, value_delimiter = ',', action = Set)]
    #[arg(default_value = "count,hot-partner,first-page,ranked,charts,merge,ranked-merge")]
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
    /// Connections that carry reads, by default 64,256. The peak is the best of a round in closed
    /// loop with each. A --rate uses the last.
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
    /// Seconds of the cold round, which begins as soon as the views are created. By default 10.
    #[arg(long)]
    warm_up: Option<f64>,
    /// Seconds of each measured round. By default 8.
    #[arg(long)]
    seconds: Option<f64>,
    /// After this many seconds in all, prints what has been measured and fails.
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
    view_mb: Option<u64>,
    load_cores: f64,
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
        let deadline = Instant::now() + Duration::from_secs(self.time_limit);
        ensure!(self.reads_per_write > 0.0 && self.depth > 0, "there must be reads");
        ensure!(self.rate.iter().all(|&rate| rate > 0.0), "a rate must be above 0");
        if self.readers.is_empty() {
            self.readers = if self.short { vec![64] } else { vec![64, 256] };
        }
        let cores = divide_cores(self.core_count(), self.load_core_count())?;
        let mut found = Findings::default();
        let contenders = self.systems.iter().flat_map(|system| match system {
            System::Postgres => vec![None],
            System::Weir => (1..).zip(&self.weir).map(Some).collect(),
        });
        for weir in contenders.take_while(|_| Instant::now() < deadline) {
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
        let more = [&connections, &buffers, "maintenance_work_mem=1GB"];
        let postgres =
            Postgres::start_with(&[&POSTGRES_SETTINGS[..], &more].concat(), Some(cores))?;
        let target = Target { label: "pg".to_owned(), ..Target::postgres(&postgres) };
        self.supervise(target, vec![postgres.pid()], deadline, found)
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
        let nodes = cluster.voters.iter().chain(&cluster.workers).filter_map(Node::pid).collect();
        let outcome =
            self.supervise(Target { label, ..Target::weir(&cluster) }, nodes, deadline, found);
        cluster.check_alive().and(outcome).inspect_err(|_| cluster.print_logs())
    }

    /// Measures every shape on another thread, so that this one can stop the servers at the deadline.
    fn supervise(
        &self,
        target: Target,
        processes: Vec<u32>,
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
                if let Err(error) = plan.measure(&mut session, shape, &label, &mut found) {
                    found.failures.push(format!("{place}: {error:#}"));
                }
                found.flaws.examples.iter_mut().for_each(|text| *text = format!("{place}: {text}"));
                found
                    .failures
                    .iter()
                    .chain(&found.flaws.examples)
                    .for_each(|text| println!("{text}"));
                sender.send(found)?;
                session.remove(shape)?;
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
        found: &mut Findings,
    ) -> Result<()> {
        let (cold, rounds) = self.rounds();
        let created = session.create(shape)?;
        let cold = session.run(shape, &cold)?;
        found.count(&cold);
        for round in rounds {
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
                view_mb: session.view_bytes().map(|bytes| bytes / 1_000_000),
                load_cores: outcome.load_cpu.as_secs_f64() / seconds,
            };
            println!("{}  {} readers, {} retries", row.line(None), row.readers, outcome.retries);
            found.rows.push(row);
        }
        let checked = session.check(shape)?;
        (found.under_load, found.at_rest) = (checked.under_load, checked.at_rest);
        found.flaws += &checked.flaws;
        Ok(())
    }

    /// Prints the summary, which for one Weir and PostgreSQL is well within 2,000 characters.
    fn print(&self, found: &Findings) {
        // Of a search, only the best round is shown.
        let series =
            |a: &Row, b: &Row| (&a.shape, &a.system, a.offered) == (&b.shape, &b.system, b.offered);
        let best = found.rows.chunk_by(series).filter_map(|rounds| {
            rounds.iter().max_by(|a, b| a.reads_per_s.total_cmp(&b.reads_per_s))
        });
        let mut rows: Vec<&Row> = best.collect();
        rows.sort_by_key(|row| self.shapes.iter().position(|shape| shape.name() == row.shape));
        println!(
            "\nscale {}, {} cores, {} workers of {}, depth {}, {} reads a write; times in ms, make in s, cpu in us\n{HEADING}",
            self.scale(),
            self.core_count(),
            self.workers,
            self.memory,
            self.depth,
            self.reads_per_write,
        );
        for row in &rows {
            let is_peer = |peer: &&&Row| peer.system == "pg" && peer.shape == row.shape;
            let peer =
                rows.iter().find(is_peer).filter(|_| row.system != "pg" && row.offered.is_none());
            println!("{}", row.line(peer.map(|peer| row.reads_per_s / peer.reads_per_s)));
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
        let brief = |number: f64| match number {
            ..1.0 => format!("{number:.2}"),
            ..10.0 => format!("{number:.1}"),
            _ => format!("{number:.0}"),
        };
        format!(
            "{:<12} {:<5} {:>7.0} {:>4} {:>5} {:>5} {:>5} {:>5} {:>5} {:>4} {:>4} {:>4} {:>3.1}",
            self.shape,
            self.system,
            self.reads_per_s,
            ratio.map_or("-".to_owned(), brief),
            brief(self.p50_ms),
            brief(self.p99_ms),
            brief(self.write_p99_ms),
            brief(self.bystander_p99_ms),
            brief(self.slowest_cold_ms),
            brief(self.create_s),
            brief(self.cpu_us_per_read),
            self.view_mb.map_or("-".to_owned(), |mb| mb.to_string()),
            self.load_cores,
        )
    }
}

//! A round of traffic: threads that read one shape and write to it, and one that reads the bystander.
//!
//! The threads share only a counter. They look at a reply just for an error, and keep a sample of the
//! replies, which is checked when nothing is being timed. So a read costs little but its system calls.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mio::{Events, Poll};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::data::Insert;
use super::queries::bystander_read;
use super::{Session, Shape};
use crate::driver::{RETRY_DELAY, TICK, gap};
use crate::pool::Pool;
use crate::record::{Flaws, Latencies};
use crate::request::NO_SUCH_STATEMENT;
use crate::target::is_retryable;
use crate::trial::join;
use crate::wire::{Protocol, Statement, refusal};

const CONNECT_LIMIT: Duration = Duration::from_secs(60);
/// A thread keeps at most one answer in this time.
const SAMPLE_GAP: Duration = Duration::from_millis(2);
/// The most writes in flight on a connection. When all are full, a closed loop stops reading.
const WRITE_DEPTH: usize = 8;
const BYSTANDER_RATE: f64 = 400.0;
const BYSTANDER_CONNECTIONS: usize = 8;

/// What a round of traffic asks for.
#[derive(Clone, Copy, Debug)]
pub struct Round {
    /// Reads per second, in open loop. `None` goes as fast as the answers come.
    pub rate: Option<f64>,
    /// The ratio of reads to writes. If it is infinite, nothing is written.
    pub reads_per_write: f64,
    /// Traffic before the measured time.
    pub warm_up: Duration,
    /// The measured time.
    pub measured: Duration,
    /// How long after that the last requests are waited for.
    pub drain: Duration,
    /// Threads that make the load.
    pub threads: usize,
    /// Connections that carry reads.
    pub readers: usize,
    /// The most reads in flight on one of those.
    pub depth: usize,
    /// Connections that carry writes.
    pub writers: usize,
}

impl Round {
    /// The reads whose answers are compared exactly.
    pub(super) const AT_REST: Round = Round {
        rate: None,
        reads_per_write: f64::INFINITY,
        warm_up: Duration::ZERO,
        measured: Duration::from_secs(1),
        drain: Duration::from_secs(10),
        threads: 4,
        readers: 16,
        depth: 1,
        writers: 4,
    };
}

/// What a round measured. A request is timed from when it was due, with all its retries.
#[derive(Debug, Default)]
pub struct Outcome {
    /// How many answers arrived in the measured time.
    pub answers: u64,
    /// The reads that ended after the warm-up.
    pub reads: Latencies,
    /// Likewise, the writes.
    pub writes: Latencies,
    /// Likewise, the bystander's reads.
    pub bystander: Latencies,
    /// The longest that any read of the shape took, warm-up included.
    pub slowest_read: Duration,
    /// Attempts that were refused or lost their connection, and were made again.
    pub retries: u64,
    /// Requests that were given up unanswered. Each counts with the time that it had waited.
    pub unanswered: u64,
    /// The system's processor time in the measured time.
    pub server_cpu: Duration,
    /// The load's own.
    pub load_cpu: Duration,
    /// The errors. Wrong answers are found later, by [`Session::check`].
    pub flaws: Flaws,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Read {
    Shape { key: Option<u64>, language: u64 },
    Bystander { viewer: u64 },
}

/// A reply that is kept to be checked.
pub(super) struct Answer {
    pub read: Read,
    pub sent: Instant,
    pub arrived: Instant,
    pub reply: Box<[u8]>,
}

/// A write that took effect.
pub(super) struct Written {
    pub insert: Insert,
    pub id: u64,
    /// No later than it was first sent.
    pub sent: Instant,
    /// No earlier than it was acknowledged.
    pub acknowledged: Instant,
}

#[derive(Clone, Copy)]
enum Operation {
    Read(Read),
    Write(u64),
}

#[derive(Clone, Copy)]
struct Request {
    operation: Operation,
    due: Instant,
    /// Of the latest attempt.
    sent: Instant,
}

/// What one thread has seen.
struct Log {
    shape: Shape,
    measured: Range<Instant>,
    outcome: Outcome,
    answers: Vec<Answer>,
    writes: Vec<Written>,
    /// The writes that were never acknowledged, and when each was due.
    in_doubt: Vec<(u64, Instant)>,
}

impl Session {
    /// Runs a round of traffic on a shape whose views exist. Every write has taken effect at the end.
    pub fn run(&mut self, shape: Shape, round: &Round) -> Result<Outcome> {
        let connections = round.readers.min(round.writers);
        ensure!((1..=connections).contains(&round.threads), "each thread needs its connections");
        self.rounds += 1;
        let (session, mut sum) = (&*self, Outcome::default());
        // A saturated server is slow to accept connections, so all are open before the first read.
        let drivers = (0..=round.threads).map(|nth| Driver::connect(session, shape, round, nth));
        let drivers = drivers.collect::<Result<Vec<_>>>()?;
        let start = Instant::now();
        let measured = start + round.warm_up..start + round.warm_up + round.measured;
        let logs = thread::scope(|scope| {
            let drivers = drivers.into_iter().zip(std::iter::repeat(measured.clone()));
            let drivers =
                drivers.map(|(driver, time)| scope.spawn(move || driver.run(start, time)));
            let drivers: Vec<_> = drivers.collect();
            let [before, after] = [measured.start, measured.end].map(|time| {
                thread::sleep(time.saturating_duration_since(Instant::now()));
                (cpu_time(&session.processes, true), cpu_time(&[std::process::id()], false))
            });
            sum.server_cpu = after.0.saturating_sub(before.0);
            sum.load_cpu = after.1.saturating_sub(before.1);
            drivers.into_iter().map(join).collect::<Result<Vec<Log>>>()
        })?;
        for Log { outcome, answers, writes, in_doubt, .. } in logs {
            sum.answers += outcome.answers;
            sum.reads += &outcome.reads;
            sum.writes += &outcome.writes;
            sum.bystander += &outcome.bystander;
            sum.slowest_read = sum.slowest_read.max(outcome.slowest_read);
            sum.retries += outcome.retries;
            sum.unanswered += outcome.unanswered;
            sum.flaws += &outcome.flaws;
            self.answers.extend(answers);
            self.writes.extend(writes);
            in_doubt
                .into_iter()
                .try_for_each(|(id, sent)| self.settle(shape.write(id), id, sent))?;
        }
        Ok(sum)
    }

    /// Sends a write of unknown outcome until it is acknowledged.
    fn settle(&mut self, insert: Insert, id: u64, sent: Instant) -> Result<()> {
        let fields = (1..).zip(self.videos.row(insert, id));
        let sql = fields.fold(insert.sql().to_owned(), |sql, (nth, field): (u8, _)| {
            sql.replace(&format!("${nth}"), &format!("'{field}'"))
        });
        self.target.execute_all(&[sql])?;
        self.writes.push(Written { insert, id, sent, acknowledged: Instant::now() });
        Ok(())
    }
}

const READS: usize = 0;
const WRITES: usize = 1;

/// One thread of clients.
struct Driver<'a> {
    session: &'a Session,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    is_bystander: bool,
    drain: Duration,
    statements: Vec<String>,
    /// For the reads and for the writes: the connections, and what waits to be sent again.
    pools: [Pool<'a, Request>; 2],
    retries: [VecDeque<(Instant, Request)>; 2],
    /// In open loop, this thread's reads per second, and when the next is due.
    schedule: Option<(f64, Instant)>,
    writes_per_read: f64,
    /// The writes that the reads so far call for, and that have not been sent.
    writes_owed: f64,
    rng: SmallRng,
    log: Log,
}

impl<'a> Driver<'a> {
    /// Opens a thread's connections. The thread after the round's last is the bystander's.
    fn connect(
        session: &'a Session,
        shape: Shape,
        round: &Round,
        thread: usize,
    ) -> Result<Driver<'a>> {
        let (system, start) = (session.target.system, Instant::now());
        let is_bystander = thread == round.threads;
        let share = |all| all * thread / round.threads..all * (thread + 1) / round.threads;
        let pool = |homes: Range<usize>, first_token, depth| {
            let mut pool = Pool::new(
                &session.target.sql,
                Protocol::Postgres(&session.target.login, None),
                homes,
                first_token,
                depth,
            );
            // A slow answer is what is being measured, so no connection is given up for one.
            pool.silence_limit = round.warm_up + round.measured + round.drain;
            pool
        };
        let (pools, statements, schedule, writes_per_read) = if is_bystander {
            let pools = [pool(0..BYSTANDER_CONNECTIONS, 0, 1), pool(0..0, 0, 0)];
            let schedule = Some((BYSTANDER_RATE, start));
            (pools, vec![bystander_read(system).to_owned()], schedule, 0.0)
        } else {
            let readers = pool(share(round.readers), 0, round.depth);
            let pools = [readers, pool(share(round.writers), round.readers, WRITE_DEPTH)];
            let schedule = round.rate.map(|rate| (rate / round.threads as f64, start));
            (pools, shape.reads(system), schedule, 1.0 / round.reads_per_write)
        };
        let seed = session.videos.seed ^ session.rounds << 32 ^ (thread as u64) << 16;
        let mut rng = SmallRng::seed_from_u64(seed);
        let (outcome, answers, writes, in_doubt) = Default::default();
        let mut driver = Driver {
            session,
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            buffer: vec![0; 64 << 10],
            is_bystander,
            drain: round.drain,
            statements,
            pools,
            retries: Default::default(),
            schedule,
            writes_per_read,
            // From a random fraction, or a slow round would have too few writes.
            writes_owed: rng.random(),
            rng,
            log: Log { shape, measured: start..start, outcome, answers, writes, in_doubt },
        };
        while !driver.pools.iter().all(Pool::is_ready) {
            ensure!(start.elapsed() < CONNECT_LIMIT, "the servers do not take all the connections");
            driver.flush(Instant::now());
            driver.receive(TICK)?;
        }
        Ok(driver)
    }

    /// Runs until every request has been answered or given up.
    fn run(mut self, start: Instant, measured: Range<Instant>) -> Result<Log> {
        let end = measured.end;
        self.log.measured = measured;
        self.schedule = self.schedule.map(|(rate, _)| (rate, start));
        loop {
            let now = Instant::now();
            self.resend(now);
            self.send_new(now);
            self.flush(now);
            let is_idle = self.pools.iter().all(|pool| pool.in_flight() + pool.orphans.len() == 0)
                && self.retries.iter().all(VecDeque::is_empty);
            let next_due = self.schedule.map(|(_, due)| due).filter(|&due| due < end);
            if now >= end && (is_idle && next_due.is_none() || now >= end + self.drain) {
                return Ok(self.give_up(now));
            }
            let mut timeout = TICK;
            if let Some(due) = next_due.filter(|&due| is_idle && now < due) {
                // Polling cannot wait less than a millisecond, which would count as latency.
                thread::sleep((due - now).min(TICK));
                timeout = Duration::ZERO;
            }
            self.receive(timeout)?;
        }
    }

    fn flush(&mut self, now: Instant) {
        self.pools.iter_mut().for_each(|pool| pool.flush(self.poll.registry(), now));
    }

    /// Waits for replies for at most `timeout`, and records them.
    fn receive(&mut self, timeout: Duration) -> Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => return Ok(()),
            polled => polled?,
        }
        for event in self.events.iter().filter(|event| event.is_readable()) {
            for (pool, retries) in self.pools.iter_mut().zip(&mut self.retries) {
                pool.receive(event, &mut self.buffer, |request, reply, now| {
                    if !self.log.answered(&request, reply, now) {
                        retries.push_back((now + RETRY_DELAY, request));
                    }
                });
            }
        }
        Ok(())
    }

    fn resend(&mut self, now: Instant) {
        for lane in [READS, WRITES] {
            for request in self.pools[lane].orphans.drain(..) {
                self.log.outcome.retries += 1;
                self.retries[lane].push_front((now, request));
            }
            while let Some(&(at, request)) = self.retries[lane].front()
                && at <= now
                && self.send(request.operation, request.due, now)
            {
                self.retries[lane].pop_front();
            }
        }
    }

    fn send_new(&mut self, now: Instant) {
        let end = self.log.measured.end;
        // A read that waits to be sent again keeps its place, or refusals would add to the load.
        let taken = self.pools[READS].in_flight() + self.retries[READS].len();
        for _ in taken..self.pools[READS].capacity() {
            self.send_writes(now);
            let due = match self.schedule {
                Some((_, due)) => due,
                // In closed loop the reads wait for the writes, which keeps the ratio.
                None if self.writes_owed >= 1.0 => break,
                None => now,
            };
            if due > now || due >= end {
                break;
            }
            let read = self.draw_read();
            if !self.send(read, due, now) {
                break;
            }
            self.writes_owed += self.writes_per_read;
            if let Some((rate, due)) = &mut self.schedule {
                *due += gap(*rate, &mut self.rng);
            }
        }
        self.send_writes(now);
    }

    fn send_writes(&mut self, now: Instant) {
        while self.writes_owed >= 1.0 && self.retries[WRITES].is_empty() {
            // An id that finds no connection is never used.
            let write = Operation::Write(self.session.next_id.fetch_add(1, Ordering::Relaxed));
            if !self.send(write, now, now) {
                break;
            }
            self.writes_owed -= 1.0;
        }
    }

    fn draw_read(&mut self) -> Operation {
        let (videos, chance) = (&self.session.videos, self.rng.random());
        Operation::Read(if self.is_bystander {
            Read::Bystander { viewer: videos.active_viewer(chance) }
        } else {
            let language = self.rng.random_range(0..self.statements.len() as u64);
            Read::Shape { key: videos.key(self.log.shape, chance), language }
        })
    }

    /// Queues a request, if a connection has room for it.
    fn send(&mut self, operation: Operation, due: Instant, now: Instant) -> bool {
        let lane = if matches!(operation, Operation::Read(_)) { READS } else { WRITES };
        let Some((connection, _)) = self.pools[lane].least_busy(None) else { return false };
        let (session, shape) = (self.session, self.log.shape);
        match operation {
            Operation::Read(read) => {
                let (id, key) = match read {
                    Read::Shape { key, language } => (language as usize, key),
                    Read::Bystander { viewer } => (0, Some(viewer)),
                };
                let mut digits = itoa::Buffer::new();
                let key = key.map(|key| Some(digits.format(key)));
                connection.execute(Statement { id, sql: &self.statements[id] }, key.into_iter());
            }
            Operation::Write(id) => {
                let insert = shape.write(id);
                let row = session.videos.row(insert, id);
                let statement = Statement { id: insert as usize, sql: insert.sql() };
                connection.execute(statement, row.iter().map(|field| Some(field.as_str())));
            }
        }
        connection.finish(Request { operation, due, sent: now }, now);
        true
    }

    fn give_up(mut self, now: Instant) -> Log {
        // In open loop, reads that never found a connection have been waiting too.
        while let Some((rate, due)) = self.schedule.filter(|(_, due)| *due < self.log.measured.end)
        {
            let request = Request { operation: self.draw_read(), due, sent: due };
            self.log.outcome.unanswered += 1;
            self.log.failed(&request, now);
            self.schedule = Some((rate, due + gap(rate, &mut self.rng)));
        }
        let waiting = self.retries.into_iter().flatten().map(|(_, request)| request);
        for request in self.pools.into_iter().flat_map(Pool::abandon).chain(waiting) {
            self.log.outcome.unanswered += 1;
            self.log.failed(&request, now);
        }
        self.log
    }
}

impl Log {
    /// Records a reply. Gives `false` if it says to try again.
    fn answered(&mut self, request: &Request, reply: &[u8], now: Instant) -> bool {
        if let Some(error) = refusal(reply) {
            if is_retryable(&error.code) || error.code == NO_SUCH_STATEMENT {
                self.outcome.retries += 1;
                return false;
            }
            self.outcome.flaws.errors += 1;
            self.outcome.flaws.describe(format!("{} {}", error.code, error.message));
            self.failed(request, now);
            return true;
        }
        self.time(request, now);
        match request.operation {
            Operation::Write(id) => {
                let insert = self.shape.write(id);
                self.writes.push(Written { insert, id, sent: request.due, acknowledged: now });
            }
            Operation::Read(read) => {
                let counts = matches!(read, Read::Shape { .. }) && self.measured.contains(&now);
                self.outcome.answers += u64::from(counts);
                if self.answers.last().is_none_or(|last| last.arrived + SAMPLE_GAP <= now) {
                    let (sent, reply) = (request.sent, reply.into());
                    self.answers.push(Answer { read, sent, arrived: now, reply });
                }
            }
        }
        true
    }

    fn failed(&mut self, request: &Request, now: Instant) {
        self.time(request, now);
        if let Operation::Write(id) = request.operation {
            self.in_doubt.push((id, request.due));
        }
    }

    fn time(&mut self, request: &Request, now: Instant) {
        let (outcome, latency) = (&mut self.outcome, now - request.due);
        let latencies = match request.operation {
            Operation::Write(_) => &mut outcome.writes,
            Operation::Read(Read::Bystander { .. }) => &mut outcome.bystander,
            Operation::Read(Read::Shape { .. }) => {
                outcome.slowest_read = outcome.slowest_read.max(latency);
                &mut outcome.reads
            }
        };
        // What was due in the warm-up counts if it was still waiting, or a stall would go unseen.
        if now >= self.measured.start {
            latencies.record(latency);
        }
    }
}

/// The processor time that some processes have used, and if asked their children, ended or not.
pub fn cpu_time(processes: &[u32], with_children: bool) -> Duration {
    let ticks = |pid: u32| -> Option<u64> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // After the name come the state and the parent, and from the twelfth field the times.
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let is_ours = processes.contains(&pid) || processes.contains(&fields[1].parse().ok()?);
        let times = &fields[11..if with_children { 15 } else { 13 }];
        is_ours.then(|| times.iter().filter_map(|ticks| ticks.parse::<u64>().ok()).sum())
    };
    let all = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let all = all.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let ticks = all.filter(|pid| with_children || processes.contains(pid)).filter_map(ticks);
    // The kernel counts in hundredths of a second.
    Duration::from_millis(10 * ticks.sum::<u64>())
}

//! One thread of clients: sends requests when they are due, retries them, and checks every answer.
//!
//! In open loop the times at which requests are due never depend on the server. A request that has to
//! wait for a connection, or is refused and sent again, is still timed from when it was due, and one
//! that never succeeds is counted at [`PATIENCE`]. Reads and writes have connections of their own, so
//! that a read does not queue behind a commit.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Poll};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::check::{Cell, Checker, Flaw};
use crate::event::{Event, STATEMENTS};
use crate::keys::Domain;
use crate::pool::Pool;
use crate::record::{Record, Span};
use crate::target::is_retryable;
use crate::trial::Stage;
use crate::wire::{Connection, Reply, Statement};

const READS_PER_WRITE: u64 = 40;
/// How long after it was due a request is given up.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(5);
/// The finest timeout that polling offers. Waiting it out counts toward a request's latency.
const TICK: Duration = Duration::from_millis(1);
/// The least time between two polls. Waking for every single reply costs more than all else.
const ROUND: Duration = Duration::from_micros(200);
/// What the requests get that were pipelined behind a Parse that was refused.
const NO_SUCH_STATEMENT: &str = "26000";

#[derive(Clone, Copy)]
enum Operation {
    Read { view: usize, key: u64 },
    Write(Event),
}

#[derive(Clone, Copy)]
struct Request {
    operation: Operation,
    due: Instant,
    /// Of the latest attempt, as are `depth` and `server`.
    sent: Instant,
    depth: usize,
    server: usize,
    /// Whether an earlier attempt went to an afflicted worker.
    afflicted: bool,
}

impl Request {
    fn new(operation: Operation, due: Instant) -> Request {
        Request { operation, due, sent: due, depth: 0, server: 0, afflicted: false }
    }
}

/// The reads, or the writes.
struct Lane<'a> {
    pool: Pool<'a, Request>,
    retries: VecDeque<(Instant, Request)>,
    /// In open loop, when the next one is due.
    next_due: Instant,
    /// How many have been drawn, other parts' writes included.
    drawn: u64,
}

const READS: usize = 0;
const WRITES: usize = 1;

pub(crate) struct Driver<'a> {
    stage: &'a Stage<'a>,
    lanes: [Lane<'a>; 2],
    rng: SmallRng,
}

impl<'a> Driver<'a> {
    pub(crate) fn new(stage: &'a Stage<'a>, thread: usize) -> Driver<'a> {
        let (load, clients) = (stage.load, &stage.trial.clients);
        let lane = |connections: usize, first_token| {
            let share = |thread| connections * thread / clients.threads;
            let skip = connections * load.part.index as usize;
            let homes = skip + share(thread)..skip + share(thread + 1);
            let pool = Pool::new(&load.target.sql, homes, first_token, clients.depth);
            Lane { pool, retries: VecDeque::new(), next_due: stage.start, drawn: 0 }
        };
        let lanes = [lane(clients.readers, 0), lane(clients.writers, clients.readers)];
        let stream = [load.age.as_secs(), load.part.index, thread as u64];
        let seed = stream.iter().fold(load.site.seed, |seed, n| seed.rotate_left(20) ^ n);
        Driver { stage, lanes, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Runs until every request that was due has been answered or given up.
    pub(crate) fn run(mut self, record: &Mutex<Record>) -> Result<()> {
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
        let (stage, mut buffer) = (self.stage, vec![0; 64 << 10]);
        let mut round = Instant::now();
        while !self.is_done(Instant::now()) {
            std::thread::sleep(ROUND.saturating_sub(round.elapsed()));
            round = Instant::now();
            match poll.poll(&mut events, Some(TICK)) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            let record = &mut *record.lock();
            for Lane { pool, retries, .. } in &mut self.lanes {
                for event in events.iter().filter(|event| event.is_readable()) {
                    pool.receive(event, &mut buffer, |request, reply, now| {
                        let refused = stage.answered(request, reply, now, record);
                        retries.extend(refused.map(|request| (now + RETRY_DELAY, request)));
                    });
                }
            }
            for lane in [WRITES, READS] {
                let now = Instant::now();
                self.resend(lane, now, record);
                self.send_new(lane, now, record);
                self.lanes[lane].pool.flush(poll.registry(), now);
            }
        }
        let record = &mut *record.lock();
        for Lane { pool, retries, .. } in self.lanes {
            let unanswered = pool.abandon().chain(retries.into_iter().map(|(_, request)| request));
            unanswered.for_each(|request| stage.give_up(&request, record));
        }
        Ok(())
    }

    fn is_done(&self, now: Instant) -> bool {
        let (end, trial) = (self.stage.end(), self.stage.trial);
        let all_drawn = |lane: &Lane| trial.rate.is_none() || lane.next_due >= end;
        let idle = |lane: &Lane| {
            lane.pool.in_flight() == 0 && lane.retries.is_empty() && lane.pool.orphans.is_empty()
        };
        let finished = |lane| all_drawn(lane) && (idle(lane) || now > end + PATIENCE);
        self.stage.is_interrupted() || (now >= end && self.lanes.iter().all(finished))
    }

    fn resend(&mut self, lane: usize, now: Instant, record: &mut Record) {
        let Lane { pool, retries, .. } = &mut self.lanes[lane];
        for request in pool.orphans.drain(..) {
            retries.push_front((now, self.stage.refused(request, "disconnected", record)));
        }
        while let Some((at, request)) = retries.front() {
            if request.due + PATIENCE < now {
                self.stage.give_up(request, record);
            } else if let Some((connection, depth)) = pool.least_busy().filter(|_| *at <= now) {
                self.stage.send(*request, connection, depth, now);
            } else {
                break;
            }
            retries.pop_front();
        }
    }

    fn send_new(&mut self, lane: usize, now: Instant, record: &mut Record) {
        let stage = self.stage;
        let Lane { pool, retries, .. } = &self.lanes[lane];
        let mut room = pool.capacity().saturating_sub(pool.in_flight() + retries.len());
        while let Some(due) = self.due(lane, now) {
            if due + PATIENCE < now {
                let span = record.at(stage.measured(due), false);
                // Each part draws the writes of all, and answers for its share of those never made.
                if lane == READS || self.lanes[lane].drawn.is_multiple_of(stage.load.part.count) {
                    span.failed += 1;
                    [&mut span.reads, &mut span.writes][lane].record(PATIENCE);
                }
            } else if let Some((connection, depth)) = self.lanes[lane].pool.least_busy()
                && room > 0
            {
                let operation = match lane {
                    READS => Some(stage.draw_read(due, &mut self.rng)),
                    _ => stage.draw_write(due, &mut self.rng),
                };
                if let Some(operation) = operation {
                    stage.send(Request::new(operation, due), connection, depth, now);
                    room -= 1;
                }
            } else {
                break;
            }
            self.advance(lane);
        }
    }

    /// When the lane's next request was due, if that time has come.
    fn due(&self, lane: usize, now: Instant) -> Option<Instant> {
        let Stage { start, trial, load, .. } = *self.stage;
        let due = match trial.rate {
            Some(_) => self.lanes[lane].next_due,
            // In closed loop each lane waits for the other, which keeps the ratio.
            None => {
                let owed = self.lanes[READS].drawn * load.part.count / READS_PER_WRITE;
                let behind = owed.saturating_sub(self.lanes[WRITES].drawn);
                let slack = trial.clients.depth as u64 * load.part.count;
                (if lane == WRITES { behind > 0 } else { behind <= slack }).then_some(now)?
            }
        };
        (start <= due && due <= now && due < self.stage.end()).then_some(due)
    }

    fn advance(&mut self, lane: usize) {
        let Stage { trial, load, .. } = self.stage;
        self.lanes[lane].drawn += 1;
        if let Some(rate) = trial.rate {
            let divisor = if lane == READS { load.part.count } else { READS_PER_WRITE };
            let mean_gap_s = (divisor * trial.clients.threads as u64) as f64 / rate;
            // Exponential gaps: requests come as those of many independent users would.
            let gap_s = -(1.0 - self.rng.random::<f64>()).ln() * mean_gap_s;
            self.lanes[lane].next_due += Duration::from_secs_f64(gap_s);
        }
    }
}

impl Stage<'_> {
    fn draw_read(&self, due: Instant, rng: &mut SmallRng) -> Operation {
        // The migration's view is the last.
        let views = self.views.len() - usize::from(!self.migrated.load(Ordering::Relaxed));
        let pick = rng.random_range(0..self.weights[views - 1]);
        let view = self.weights.partition_point(|&sum| sum <= pick);
        let draw = |domain: Domain| domain.draw(&self.load.site, self.age(due), rng);
        Operation::Read { view, key: self.views[view].key.map_or(0, draw) }
    }

    fn draw_write(&self, due: Instant, rng: &mut SmallRng) -> Option<Operation> {
        let event = self.load.writes.lock().draw(self.age(due), rng)?;
        self.load.ledger.sending(event);
        Some(Operation::Write(event))
    }

    fn age(&self, at: Instant) -> Duration {
        self.load.age + (at - self.start)
    }

    fn send(
        &self,
        request: Request,
        connection: &mut Connection<Request>,
        depth: usize,
        now: Instant,
    ) {
        let request = Request { sent: now, depth: depth + 1, server: connection.server, ..request };
        match request.operation {
            Operation::Read { view: id, key } => {
                let (view, mut digits) = (self.views[id], itoa::Buffer::new());
                let key = view.key.map(|_| Some(digits.format(key)));
                connection.send(request, Statement { id, sql: view.read }, key.into_iter(), now);
            }
            Operation::Write(event) => {
                let statement = Statement { id: event.kind(), sql: STATEMENTS[event.kind()] };
                let fields = event.fields(&self.load.site);
                connection.send(request, statement, fields.iter().map(Option::as_deref), now);
            }
        }
    }

    /// Records a reply. Gives the request back if it is to be sent again.
    fn answered(
        &self,
        request: Request,
        reply: Reply,
        now: Instant,
        record: &mut Record,
    ) -> Option<Request> {
        match (reply, request.operation) {
            (Ok(cells), Operation::Read { view, key }) => {
                let rows = self.check(view, key, request.sent, cells, record);
                let span = self.span(&request, record);
                span.reads.record(now - request.due);
                span.answers += 1;
                span.rows += rows as u64;
                span.depth += request.depth as u64;
            }
            (Ok(_), Operation::Write(event)) => {
                self.load.ledger.acknowledged(event, now);
                self.load.writes.lock().acknowledged(event);
                self.span(&request, record).writes.record(now - request.due);
                self.measured(now).into_iter().for_each(|time| record.acknowledged(time));
            }
            (Err(error), _) if is_retryable(&error.code) || error.code == NO_SUCH_STATEMENT => {
                return Some(self.refused(request, &error.code, record));
            }
            (Err(error), operation) => {
                let sql = match operation {
                    Operation::Read { view, .. } => self.views[view].read,
                    Operation::Write(event) => STATEMENTS[event.kind()],
                };
                record.flaws.errors += 1;
                record.flaws.describe(format!("{} {}: {sql}", error.code, error.message));
                self.give_up(&request, record);
            }
        }
        None
    }

    /// Records what is the matter with an answer, if anything, and otherwise counts its rows.
    fn check(
        &self,
        view: usize,
        key: u64,
        sent: Instant,
        cells: &[Cell],
        to: &mut Record,
    ) -> usize {
        let (view, load) = (self.views[view], self.load);
        let checker = Checker { site: &load.site, ledger: &load.ledger, key, sent };
        checker.check(&view.rules, cells).unwrap_or_else(|flaw| {
            match flaw {
                Flaw::Wrong(_) => to.flaws.wrong += 1,
                Flaw::Stale(_) => to.flaws.stale += 1,
            }
            let at = sent - self.start;
            to.flaws.describe(format!("{} of {key}, {at:.2?} into the load: {flaw}", view.name));
            0
        })
    }

    fn give_up(&self, request: &Request, record: &mut Record) {
        let span = self.span(request, record);
        span.failed += 1;
        match request.operation {
            Operation::Read { .. } => span.reads.record(PATIENCE),
            Operation::Write(event) => {
                span.writes.record(PATIENCE);
                self.load.writes.lock().in_doubt.push(event);
            }
        }
    }

    /// Counts a failed attempt against the worker that it was sent to.
    fn refused(&self, request: Request, why: &str, record: &mut Record) -> Request {
        let afflicted = self.is_afflicted(request.server);
        let is_read = matches!(request.operation, Operation::Read { .. });
        let time = self.measured(request.due);
        let span = record.at(time, afflicted);
        span.retries += 1;
        span.read_retries += u64::from(is_read);
        if !afflicted && time.is_some() {
            let kind = if is_read { "read" } else { "write" };
            *record.refusals.entry(format!("{kind} {why}")).or_default() += 1;
        }
        Request { afflicted: afflicted || request.afflicted, ..request }
    }

    fn span<'r>(&self, request: &Request, record: &'r mut Record) -> &'r mut Span {
        let subject = request.afflicted || self.is_afflicted(request.server);
        record.at(self.measured(request.due), subject)
    }

    fn measured(&self, at: Instant) -> Option<Duration> {
        at.checked_duration_since(self.measured_from)
    }
}

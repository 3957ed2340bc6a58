//! One request's life: how it is drawn and put on the wire, and how its outcome is checked and counted.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;

use crate::check::{Checker, Flaw, Rules};
use crate::event::Event;
use crate::keys::Domain;
use crate::pool::SILENCE;
use crate::record::{Record, Span};
use crate::report::READ_P99_MS;
use crate::site::SHUFFLE;
use crate::target::is_retryable;
use crate::trial::Stage;
use crate::wire::{Cells, Connection, Refusal, Statement, decode};

/// How long after it was due a request is given up.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// What the requests get that were pipelined behind a Parse that was refused.
pub(crate) const NO_SUCH_STATEMENT: &str = "26000";
/// The share of a storm that goes to the keys that are being written most.
const STORM_HOT_SHARE: f64 = 0.05;

#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Read {
        view: usize,
        key: u64,
    },
    Write(Event),
    /// Leaves an answer in the cache. Nobody waits for it.
    Store,
}

#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub operation: Operation,
    pub due: Instant,
    /// Of the latest attempt, as are `depth` and `server`.
    pub sent: Instant,
    depth: usize,
    server: usize,
    /// How many rows of the latest attempt's reply have been checked and let go.
    earlier_rows: usize,
    /// Whether it is part of a surge, or an earlier attempt went to an afflicted worker.
    pub subject: bool,
}

impl Request {
    pub(crate) fn new(operation: Operation, due: Instant) -> Request {
        Request { operation, due, sent: due, depth: 0, server: 0, earlier_rows: 0, subject: false }
    }

    /// Ends its statements or its command on `connection`, which had `depth` requests before it.
    pub(crate) fn finish(self, connection: &mut Connection<Request>, depth: usize, now: Instant) {
        let (server, depth) = (connection.server, depth + 1);
        connection.finish(Request { sent: now, depth, server, earlier_rows: 0, ..self }, now);
    }
}

impl Stage<'_> {
    pub(crate) fn draw_read(&self, due: Instant, rng: &mut SmallRng) -> Operation {
        if let Some(keys) = self.load.mix.held_keys {
            return Operation::Read { view: 0, key: rng.random_range(1..=keys) };
        }
        // The migration's view is the last that has a weight.
        let views = self.weights.len() - usize::from(!self.migrated.load(Ordering::Relaxed));
        let pick = rng.random_range(0..self.weights[views - 1]);
        let view = self.weights.partition_point(|&sum| sum <= pick);
        let key = self.views[view].draw_key(&self.load.site, self.age(due), rng);
        Operation::Read { view, key: key.unwrap_or(0) }
    }

    /// Mostly a key of the cold view that has not been read yet, until all have been.
    pub(crate) fn draw_cold_read(&self, due: Instant, rng: &mut SmallRng) -> Operation {
        let (site, part) = (&self.load.site, self.load.part);
        let key = if rng.random_bool(STORM_HOT_SHARE) {
            Domain::Story.draw(site, self.age(due), rng)
        } else {
            let nth = self.swept.fetch_add(1, Ordering::Relaxed) * part.count + part.index;
            nth % site.stories * SHUFFLE % site.stories + 1
        };
        Operation::Read { view: self.views.len() - 1, key }
    }

    pub(crate) fn draw_write(&self, due: Instant, rng: &mut SmallRng) -> Option<Operation> {
        let event = match self.load.mix.hot_votes {
            true => self.load.writes.lock().hot_vote()?,
            false => self.load.writes.lock().draw(self.age(due), rng)?,
        };
        self.load.ledger.sending(event);
        Some(Operation::Write(event))
    }

    pub(crate) fn age(&self, at: Instant) -> Duration {
        self.load.age + (at - self.start)
    }

    /// Queues an operation's statements on a connection to the database.
    pub(crate) fn execute(&self, operation: Operation, connection: &mut Connection<Request>) {
        match operation {
            Operation::Read { view: id, key } => {
                let (view, mut digits) = (self.views[id], itoa::Buffer::new());
                let key = view.is_keyed().then(|| Some(digits.format(key)));
                connection.execute(Statement { id, sql: &view.read }, key.into_iter());
            }
            Operation::Write(event) => {
                for step in event.steps(&self.load.site) {
                    connection.execute(step.statement, step.fields.iter().map(Option::as_deref));
                }
            }
            Operation::Store => unreachable!("only a cache is asked to store"),
        }
    }

    /// Records the database's reply, or gives its SQLSTATE if that says to try again.
    pub(crate) fn answered(
        &self,
        request: &Request,
        reply: &[u8],
        now: Instant,
        record: &mut Record,
    ) -> Result<(), String> {
        let mut cells = Cells::new();
        match (decode(reply, &mut cells), request.operation) {
            (_, Operation::Store) => {}
            (Ok(()), Operation::Read { view, .. }) => {
                let rows = self.check(request, record, |checker, rules| {
                    let rows = request.earlier_rows + checker.check_rows(rules, &cells)?;
                    checker.check_count(rules, rows)
                });
                let ms = (now - request.sent).as_millis() as u64;
                if ms as f64 > READ_P99_MS
                    && request.depth == 1
                    && request.due >= self.measured_from
                {
                    *record.slow_ms.entry(self.views[view].name.to_owned()).or_default() += ms;
                }
                let span = self.span(request, record);
                span.reads.record(now - request.due);
                span.answers += 1;
                span.rows += rows as u64;
                span.depth += request.depth as u64;
            }
            (Ok(()), Operation::Write(event)) => {
                self.load.ledger.acknowledged(event, now);
                self.load.writes.lock().acknowledged(event);
                self.span(request, record).writes.record(now - request.due);
                self.measured(now).into_iter().for_each(|time| record.acknowledged(time));
            }
            (Err(error), _) if is_retryable(&error.code) || error.code == NO_SUCH_STATEMENT => {
                return Err(error.code);
            }
            (Err(error), Operation::Read { view, .. }) => {
                self.failed(request, &error, &self.views[view].read, record)
            }
            (Err(error), Operation::Write(event)) => {
                self.failed(request, &error, &event.sql(&self.load.site), record)
            }
        }
        Ok(())
    }

    /// Checks the next rows of a reply that has not ended. The last of them comes again with those that follow.
    pub(crate) fn partly_answered(&self, request: &mut Request, rows: &[u8], record: &mut Record) {
        let rows = self.check(request, record, |checker, rules| {
            let mut cells = Cells::new();
            decode(rows, &mut cells).map_err(|refusal| Flaw::Wrong(refusal.message))?;
            checker.check_rows(rules, &cells)
        });
        request.earlier_rows += rows.saturating_sub(1);
    }

    fn failed(&self, request: &Request, error: &Refusal, sql: &str, record: &mut Record) {
        record.flaws.errors += 1;
        record.flaws.describe(format!("{} {}: {sql}", error.code, error.message));
        self.give_up(request, record);
    }

    /// Records what `judge` finds the matter with a read's answer, if anything, and otherwise gives its count of rows.
    fn check(
        &self,
        request: &Request,
        to: &mut Record,
        judge: impl FnOnce(&Checker, &Rules) -> Result<usize, Flaw>,
    ) -> usize {
        let Request { operation: Operation::Read { view, key }, sent, .. } = *request else {
            return 0;
        };
        let (view, load) = (self.views[view], self.load);
        let checker = Checker { site: &load.site, ledger: &load.ledger, key, sent };
        judge(&checker, &view.rules).unwrap_or_else(|flaw| {
            match flaw {
                Flaw::Wrong(_) => to.flaws.wrong += 1,
                Flaw::Stale(_) => to.flaws.stale += 1,
            }
            let at = sent - self.start;
            to.flaws.describe(format!("{} of {key}, {at:.2?} into the load: {flaw}", view.name));
            0
        })
    }

    pub(crate) fn give_up(&self, request: &Request, record: &mut Record) {
        let span = self.span(request, record);
        span.failed += u64::from(!matches!(request.operation, Operation::Store));
        match request.operation {
            Operation::Store => {}
            Operation::Read { .. } => span.reads.record(PATIENCE),
            Operation::Write(event) => {
                span.writes.record(PATIENCE);
                span.failed_writes += 1;
                self.load.writes.lock().in_doubt.push(event);
            }
        }
    }

    /// Counts a failed attempt against the worker that it was sent to.
    pub(crate) fn refused(&self, request: Request, why: &str, record: &mut Record) -> Request {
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
        if let Operation::Read { view, .. } = request.operation
            && request.depth == 1
            && request.sent.elapsed() >= SILENCE
        {
            *record.stalls.entry(self.views[view].name.to_owned()).or_default() += 1;
        }
        Request { subject: afflicted || request.subject, ..request }
    }

    pub(crate) fn span<'r>(&self, request: &Request, record: &'r mut Record) -> &'r mut Span {
        let subject = request.subject || self.is_afflicted(request.server);
        record.at(self.measured(request.due), subject)
    }

    pub(crate) fn measured(&self, at: Instant) -> Option<Duration> {
        at.checked_duration_since(self.measured_from)
    }
}

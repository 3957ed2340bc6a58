//! A client: it sends statements over one connection after another, and records what came of them.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::causes::{Mishaps, Rivals};
use crate::connection::{Connect, Connection, DEFAULT_STALENESS, Failure, Outcome};
use crate::history::{Consistency, Event, Session};
use crate::migrations::Views;
use crate::model::{Part, Query, Reply, Rows, Shape, Source, Statement};
use crate::report::{Counts, Kind, Report, Violation};
use crate::script::Transaction;
use crate::sql::Sql;

const RAISED_STALENESS: Duration = Duration::from_secs(4);

/// What all the clients of a run share.
pub struct Run<C> {
    pub cluster: C,
    pub started: Instant,
    pub rng: RefCell<StdRng>,
    pub report: RefCell<Report>,
    pub views: RefCell<Views>,
    pub sessions: Cell<u64>,
    pub mishaps: Mishaps,
    pub rivals: Rivals,
    /// The transactions of the rounds, from their beginnings, whether they commit or not.
    pub lockers: Rivals,
}

impl<C: Connect> Run<C> {
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn fork_rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.rng.borrow_mut())
    }

    pub fn count(&self, counter: fn(&mut Counts) -> &mut u64) {
        *counter(&mut self.report.borrow_mut().counts) += 1;
    }

    pub fn violated(&self, kind: Kind, detail: String) {
        let detail = format!("at {:.3?}: {detail}", self.now());
        self.report.borrow_mut().add(Violation { kind, detail });
    }

    /// Reports the mishaps that are now known to have had no cause.
    pub fn judge_mishaps(&self) {
        for (kind, detail) in self.mishaps.judge(&self.cluster) {
            self.violated(kind, detail);
        }
        let (mut report, now) = (self.report.borrow_mut(), self.now());
        report.unanswered = self.mishaps.left_over(&self.cluster);
        if let Some(refusal) = self.mishaps.take_refusal() {
            report.first_refusal.get_or_insert(format!("at {now:.1?}: {refusal}"));
        }
    }

    /// Connects with random settings, to the given worker or to any.
    pub async fn connect(&self, worker: Option<usize>, timeout: Duration) -> Option<Connection> {
        use Consistency::{Auto, Bounded, Session as Own, Strict};
        let mut rng = self.fork_rng();
        let session = Session {
            id: self.sessions.replace(self.sessions.get() + 1),
            worker: worker.or_else(|| self.cluster.workers().choose(&mut rng).copied())?,
            consistency: *[Auto, Own, Bounded, Strict].choose(&mut rng)?,
            max_staleness: if rng.random_ratio(1, 5) {
                RAISED_STALENESS
            } else {
                DEFAULT_STALENESS
            },
        };
        Connection::open(&self.cluster, session, timeout, self.mishaps.clone()).await
    }

    /// Connects to any worker, and sets nothing.
    pub async fn connect_by_default(&self, timeout: Duration) -> Option<Connection> {
        let session = Session {
            id: self.sessions.replace(self.sessions.get() + 1),
            worker: *self.cluster.workers().choose(&mut self.fork_rng())?,
            consistency: Consistency::Auto,
            max_staleness: DEFAULT_STALENESS,
        };
        Connection::open(&self.cluster, session, timeout, self.mishaps.clone()).await
    }
}

pub struct Client<'a, C> {
    run: &'a Run<C>,
    /// The only worker that it may use, if it has one.
    worker: Option<usize>,
    timeout: Duration,
    connection: Option<Connection>,
    rng: StdRng,
    /// What it has recorded, and nobody has taken yet.
    pub events: Vec<Event>,
}

impl<'a, C: Connect> Client<'a, C> {
    pub fn new(run: &'a Run<C>, worker: Option<usize>, timeout: Duration) -> Self {
        Client { run, worker, timeout, connection: None, rng: run.fork_rng(), events: Vec::new() }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.events.iter().any(|event| event.answered.is_none())
    }

    async fn take_connection(&mut self) -> Option<Connection> {
        match self.connection.take() {
            Some(connection) if self.rng.random_ratio(199, 200) => Some(connection),
            _ => {
                // Some hang up early, in the middle of whatever the worker is doing.
                let share = if self.rng.random_ratio(1, 4) { 5 } else { 1 };
                self.run.connect(self.worker, self.timeout / share).await
            }
        }
    }

    /// Sends lone statements without waiting for replies between them. Tells whether all had one.
    pub async fn pipeline(&mut self, round: i64, statements: Vec<Statement>) -> bool {
        let Some(mut connection) = self.take_connection().await else { return false };
        let (run, session) = (self.run, connection.session);
        let texts = statements.iter().map(|statement| Sql::of(round, statement)).collect_vec();
        // Half of the connections prepare. A failure here will show again when the text is sent.
        for sql in texts.iter().filter(|_| session.id % 2 == 0) {
            if connection.prepare(sql).await == Err(Failure::Unknown) {
                return false;
            }
        }
        let sent = run.now();
        let views = run.views.borrow().clone();
        let send = async |sql| (connection.send(sql).await, run.now());
        run.rivals.begin(round, session.id);
        let outcomes = join_all(texts.iter().map(send)).await;
        let has_write = |is_such: fn(&Outcome) -> bool| {
            statements.iter().zip(&outcomes).any(|(it, (end, _))| it.writes() && is_such(end))
        };
        run.rivals.end(session.id, has_write(may_have_effect), has_write(is_in_doubt));
        let (mut complete, mut keep) = (true, true);
        for (statement, (mut outcome, answered)) in statements.into_iter().zip(outcomes) {
            if let Statement::Select(query) = &statement
                && let Source::Migrated(number) = query.source
            {
                if let Err(detail) = views.judge(&run.views.borrow(), number, &mut outcome) {
                    run.violated(Kind::Migration, format!("{session:?}: {detail}"));
                }
                if outcome == Err(Failure::NoSuchView) {
                    continue;
                }
            }
            let answered = outcome.is_ok().then_some(answered);
            match &outcome {
                Ok(_) if statement.writes() => run.count(|counts| &mut counts.writes),
                Ok(_) => run.count(|counts| &mut counts.reads),
                Err(failure) => keep &= self.survives(failure, session, &statement),
            }
            complete &= outcome.is_ok();
            if outcome.is_ok() || statement.writes() && outcome == Err(Failure::Unknown) {
                self.record(Event {
                    session,
                    sent,
                    answered,
                    steps: vec![(statement, outcome.ok())],
                });
            }
        }
        self.connection = keep.then_some(connection);
        complete
    }

    pub async fn transact(&mut self, round: i64, transaction: Transaction) {
        let Some(connection) = self.take_connection().await else { return };
        let (run, session) = (self.run, connection.session);
        let mut event = Event { session, sent: run.now(), answered: None, steps: Vec::new() };
        let (commits, began) = (transaction.commits, Instant::now());
        run.lockers.begin(round, session.id);
        let body = Self::run_body(&connection, round, transaction, &mut event).await;
        let commits = commits && body == Ok(true);
        let tried = event.steps.iter().map(|(statement, _)| statement.clone()).collect_vec();
        event.steps.pop_if(|(_, reply)| reply.is_none());
        let end = match body {
            Err(Failure::Unknown) => Err(Failure::Unknown),
            _ if commits && event.writes() => {
                run.rivals.begin(round, session.id);
                let end = connection.command("COMMIT").await;
                run.rivals.end(session.id, may_have_effect(&end), is_in_doubt(&end));
                end
            }
            _ => connection.command(if commits { "COMMIT" } else { "ROLLBACK" }).await,
        };
        let has_locked = tried.iter().any(Statement::writes);
        run.lockers.end(session.id, has_locked, is_in_doubt(&end));
        let mut keep = true;
        for failure in body.as_ref().err().into_iter().chain(end.as_ref().err()) {
            match failure {
                Failure::Conflict(_) => {
                    run.count(|counts| &mut counts.conflicts);
                    if !has_rival(&run.rivals, round, session, &tried, began.elapsed()) {
                        let detail = format!("40001 and no rival for {session:?}: {tried:?}");
                        run.mishaps.note(began, Kind::NoCause, detail);
                    }
                }
                Failure::Deadlock => {
                    run.count(|counts| &mut counts.conflicts);
                    let has_other =
                        |all: &Rivals| all.has_other(round, session.id, began.elapsed());
                    if !(has_locked && (has_other(&run.lockers) || has_other(&run.rivals))) {
                        let detail = format!("40P01 and no rival for {session:?}: {tried:?}");
                        run.mishaps.note(began, Kind::NoCause, detail);
                    }
                }
                failure => keep &= self.survives(failure, session, &event.steps),
            }
        }
        let committed = commits && event.writes();
        if committed && matches!(end, Ok(Reply::Rows(_))) {
            run.count(|counts| &mut counts.transactions);
            event.answered = Some(run.now());
        } else if !(committed && end == Err(Failure::Unknown)) {
            // It had no effect, but what it read before it wrote must still be one prefix.
            let reads = event.steps.iter().take_while(|(statement, _)| !statement.writes()).count();
            event.steps.truncate(reads);
            event.answered = Some(run.now());
        }
        if !event.steps.is_empty() {
            self.record(event);
        }
        self.connection = keep.then_some(connection);
    }

    /// Runs all but the end of a transaction. Tells whether it kept to the constraints.
    async fn run_body(
        connection: &Connection,
        round: i64,
        transaction: Transaction,
        event: &mut Event,
    ) -> Result<bool, Failure> {
        let mut step = async |statement: Statement| -> Outcome {
            let sql = Sql::of(round, &statement);
            let (_, reply) = event.steps.push_mut((statement, None));
            Ok(reply.insert(connection.send(&sql).await?).clone())
        };
        connection.command("BEGIN").await?;
        let mut last_read = Rows::new();
        for query in transaction.reads {
            if let Reply::Rows(rows) = step(Statement::Select(query)).await? {
                last_read = rows;
            }
        }
        for statement in (transaction.then)(&last_read) {
            if !matches!(step(statement).await?, Reply::Rows(_)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn record(&mut self, event: Event) {
        if event.answered.is_none() {
            self.run.count(|counts| &mut counts.unknown);
        }
        self.events.push(event);
    }

    /// Takes note of a failure, and tells whether to stay on the connection. A client that is
    /// refused mostly stays, since a worker that is cut off is the likeliest to answer wrongly.
    fn survives(&mut self, failure: &Failure, session: Session, of: &impl std::fmt::Debug) -> bool {
        match failure {
            Failure::Refused(_) => {
                self.run.count(|counts| &mut counts.refusals);
                self.rng.random_ratio(3, 4)
            }
            Failure::Unknown => false,
            _ => {
                let detail = format!("{failure:?} on worker {} for {of:?}", session.worker);
                self.run.violated(Kind::UnexpectedError, detail);
                false
            }
        }
    }
}

fn is_in_doubt(outcome: &Outcome) -> bool {
    *outcome == Err(Failure::Unknown)
}

fn may_have_effect(outcome: &Outcome) -> bool {
    matches!(outcome, Ok(Reply::Rows(_))) || is_in_doubt(outcome)
}

/// Whether another write may have defeated a block of this `age`, which has `tried` these statements.
fn has_rival(
    rivals: &Rivals,
    round: i64,
    session: Session,
    tried: &[Statement],
    age: Duration,
) -> bool {
    // Other reads may scan a table, and then any round's write is a rival.
    let keeps_to_its_round = |statement: &Statement| match statement {
        Statement::Select(Query { shape, source, part }) => {
            matches!((shape, source, part), (Shape::Accounts, Source::OneOff, Part::Ids(_)))
        }
        _ => true,
    };
    let is_fresh =
        session.consistency == Consistency::Strict || tried.first().is_some_and(Statement::writes);
    let staleness = if is_fresh { Duration::ZERO } else { session.max_staleness };
    let round = tried.iter().all(keeps_to_its_round).then_some(round);
    tried.iter().any(Statement::writes) && rivals.has_any(round, age + staleness)
}

//! Getting a schema change into the log, along with the reads and writes of its transaction.
//!
//! A lone statement is bound to the latest catalog, and bound again if another change gets there
//! first. A transaction's statements were bound when they ran: what they made of the catalog is merged
//! with what others have made of it since, and the transaction fails if the two meet. Its writes are
//! [carried over](weir_txn::carry) like any others.
//!
//! A change takes effect where it is published, so that is where its transaction's reads must hold
//! and its rows are written. The gateway *holds* such a migration, and publishes it itself.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};
use weir_cluster::{Command, Migration, MigrationId, Submission, Waiting, WaitingStatement};
use weir_log::{Refusal, Step};
use weir_sql::ddl::check_size;
use weir_txn::carry::{Committing, REFRESH_INTERVAL, Readiness};
use weir_txn::follow::{MAX_ATTEMPTS, harmless};
use weir_txn::follow::{concurrent_change, cut_off, in_doubt};
use weir_txn::interrupt::Guard;
use weir_txn::losses::{Losses, Retry};
use weir_txn::schema::draft::published;
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::Phases;
use weir_txn::schema::writers::Change;
use weir_txn::schema::writers::Writer;
use weir_types::{Error, Notice, Position, Result, SqlState, fuel};

use crate::Migrations;
use crate::wait::{Wait, awaits_load, waiting};

/// How an attempt to declare a change ended, unless it failed.
enum Attempt {
    /// It is complete at this position.
    Done(Position),
    /// It became a migration at this position, which the cluster will see through.
    Declared(Position),
    /// It became a migration at this position, which is to be published along with its transaction.
    Held(Position, Hold),
    /// It must wait for this migration.
    Blocked(MigrationId),
    /// It must wait for the open transactions that this would fail.
    Early(Box<Change>),
    /// Another change got there first.
    Overtaken,
}

impl Attempt {
    /// Where it got into the log.
    fn position(&self) -> Option<Position> {
        match self {
            Attempt::Done(at) | Attempt::Declared(at) | Attempt::Held(at, _) => Some(*at),
            Attempt::Blocked(_) | Attempt::Early(_) | Attempt::Overtaken => None,
        }
    }
}

/// One try in the race for the catalog, by a change that takes precedence if it keeps losing.
pub(crate) struct Race<'a> {
    began: Instant,
    losses: &'a mut Losses,
    guard: &'a Guard,
}

impl<'a> Race<'a> {
    pub fn new(losses: &'a mut Losses, guard: &'a Guard) -> Self {
        Race { began: Instant::now(), losses, guard }
    }

    /// Submits `command` ahead of all else in `submission`. Gives the position where they took effect,
    /// or `None` if they lost and had none.
    pub async fn run(
        &mut self,
        migrations: &Migrations,
        command: Command,
        mut submission: Submission,
    ) -> Result<Option<Position>> {
        // This is the last point at which a statement that is stopped is sure to have no effect.
        self.guard.check()?;
        submission.commands.insert(0, command);
        let (stream, run) = (&migrations.0.stream, (self.began.elapsed(), Retry::Ours));
        let submit = |submission| stream.submit_until(submission, self.guard.stopped());
        match self.losses.contend(submission, run, stream, submit).await {
            Ok(position) => Ok(Some(position)),
            Err(Refusal::Conflict { .. }) => Ok(None),
            Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                Ok(None)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }
}

impl Migrations {
    /// Waits for this worker's other changes, unless those may be waiting for the one that has had `losses`.
    pub(crate) async fn take_turn(
        &self,
        losses: &Losses,
        guard: &Guard,
    ) -> Result<Option<MutexGuard<'_, ()>>> {
        match losses.has_asked() {
            true => guard.check().map(|()| None),
            false => guard.run(async { Ok(Some(self.0.turn.lock().await)) }).await,
        }
    }

    /// Runs a lone statement. Returns once every connection sees the change. If it has to wait, the cluster
    /// takes it over as `statement`, so that it does not end with this worker.
    pub(crate) async fn run_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        statement: Option<&WaitingStatement>,
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let mut wait = Wait::new(self, self.0.stream.next_id());
        let declared = self.declare_alone(stage, statement, &mut wait, guard).await;
        wait.end(declared.as_ref().ok().and_then(|(attempt, ..)| attempt.position())).await;
        let (attempt, draft, notices) = declared?;
        let position = match attempt {
            Attempt::Done(position) => position,
            Attempt::Declared(at) => self.outcome(draft.migration_id(), at, guard).await?,
            _ => unreachable!("only a transaction holds its migration"),
        };
        self.announce(&draft, position, guard).await?;
        Ok((position, notices))
    }

    /// Runs the statement that is waiting as the migration `id`, which ends with it or goes on as its migration.
    pub(crate) async fn run_waiting(&self, id: MigrationId) -> Result<()> {
        let statement_at = |step: &Step| {
            step.state.migrations.get(&id)?.migration.waits.as_ref()?.statement.clone()
        };
        let stage = |draft: &mut Draft, step: &Step| {
            // Whoever had this job before may have done it. If not by `step`, the log refuses one of the two.
            let statement = statement_at(step).ok_or_else(concurrent_change)?;
            let request = Request::of(&statement, &step.state.catalog)?;
            request.authorize(&step.state.catalog)?;
            // Its client's timeout or cancel request ends the migration.
            let stream = self.0.stream.clone();
            let is_wanted = move || {
                stream.head().state.migrations.get(&id).map(drop).ok_or_else(concurrent_change)
            };
            fuel::until(is_wanted, || draft.stage(&request.ddl, self.0.stream.now()))
        };
        let mut wait = Wait::new(self, self.0.stream.next_id()).in_place_of(id);
        let declared = self.declare_alone(stage, None, &mut wait, &Guard::default()).await;
        wait.end(declared.as_ref().ok().and_then(|(attempt, ..)| attempt.position())).await;
        let passing = [
            SqlState::CANNOT_CONNECT_NOW,
            SqlState::SERIALIZATION_FAILURE,
            SqlState::STATEMENT_COMPLETION_UNKNOWN,
        ];
        match declared {
            Err(error) if !passing.contains(&error.code) => self.abort(id, error).await.map(drop),
            declared => declared.map(drop),
        }
    }

    /// Makes attempts until one gets into the log.
    async fn declare_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        statement: Option<&WaitingStatement>,
        wait: &mut Wait,
        guard: &Guard,
    ) -> Result<(Attempt, Draft, Vec<Notice>)> {
        let (losses, mut attempts) = (&mut Losses::default(), 0..MAX_ATTEMPTS);
        while !attempts.is_empty() {
            let turn = self.take_turn(losses, guard).await?;
            let race = Race::new(losses, guard);
            let step = self.latest().await?;
            let mut draft = Draft::new(&step);
            // Finding what a view needs takes many plans.
            let notices = guard.run_aside(|| stage(&mut draft, &step)).await?;
            let mut attempt = self.attempt(&draft, None, wait, race).await?;
            let awaits_load = matches!(attempt, Attempt::Blocked(_)) && awaits_load(&draft);
            if statement.is_some() && (awaits_load || matches!(attempt, Attempt::Early(_))) {
                let waits = Waiting {
                    statement: statement.cloned().map(Box::new),
                    ..waiting(&draft, awaits_load)
                };
                let migration = Some(Migration { waits: Some(waits), ..Migration::default() });
                let notice = Phases { edits: Vec::new(), migration }.declaration(&draft);
                let mut race = Race::new(losses, guard);
                let declared = race.run(self, notice, self.empty_submission(step.position)).await?;
                attempt = declared.map_or(Attempt::Overtaken, Attempt::Declared);
            }
            drop(turn);
            match attempt {
                Attempt::Blocked(id) => {
                    losses.release(&self.0.stream);
                    wait.for_migration(&draft, self.outlast(id), guard).await?;
                }
                Attempt::Early(change) => {
                    losses.release(&self.0.stream);
                    wait.for_writers((&draft, &change), REFRESH_INTERVAL, guard).await?;
                }
                Attempt::Overtaken => _ = attempts.next(),
                attempt => return Ok((attempt, draft, notices)),
            }
        }
        Err(concurrent_change())
    }

    /// Commits a transaction that has made `staged` of the catalog. Returns once every connection sees it.
    pub(crate) async fn run_transaction(
        &self,
        staged: &Draft,
        transaction: &mut Committing,
        (run, losses): (Duration, &mut Losses),
        guard: &Guard,
    ) -> Result<Position> {
        transaction.will_publish(staged, guard);
        let session = transaction.writer.as_ref().map(Writer::session);
        let mut wait = Wait::new(self, session.unwrap_or_else(|| self.0.stream.next_id()));
        let ended = async {
            let (attempt, draft) =
                self.declare_transaction(staged, transaction, (&mut wait, losses), guard).await?;
            let Attempt::Held(at, hold) = attempt else { return Ok((attempt, draft)) };
            let published =
                self.publish(transaction, (&draft, at, hold), (&mut wait, losses), guard);
            Ok::<_, Error>((Attempt::Done(published.await?), draft))
        };
        let ended = ended.await;
        match &ended {
            Err(error) if error.code == SqlState::SERIALIZATION_FAILURE => {
                wait.end_until_rerun(transaction.time_for_rerun(run)).await;
            }
            ended => wait.end(ended.as_ref().ok().and_then(|(it, _)| it.position())).await,
        }
        let (attempt, draft) = ended?;
        transaction.writer = None;
        let position = match attempt {
            Attempt::Done(position) => position,
            Attempt::Declared(at) => self.outcome(draft.migration_id(), at, guard).await?,
            _ => unreachable!("it has got into the log"),
        };
        self.announce(&draft, position, guard).await?;
        Ok(position)
    }

    /// Makes attempts until one gets into the log.
    async fn declare_transaction(
        &self,
        staged: &Draft,
        transaction: &mut Committing,
        (wait, losses): (&mut Wait, &mut Losses),
        guard: &Guard,
    ) -> Result<(Attempt, Draft)> {
        let mut attempts = 0..MAX_ATTEMPTS;
        while !attempts.is_empty() {
            let turn = self.take_turn(losses, guard).await?;
            let race = Race::new(losses, guard);
            let step = self.latest().await?;
            let draft = staged.merged_into(&step)?;
            transaction.move_to(&step, draft.catalog().clone()).await?;
            let attempt = self.attempt(&draft, Some(transaction), wait, race).await?;
            drop(turn);
            match attempt {
                Attempt::Blocked(id) => {
                    wait.for_migration(&draft, transaction.wait_for(id, losses), guard).await?;
                }
                Attempt::Early(change) => {
                    // The commits that it waits for may be held back by its precedence.
                    losses.release(&self.0.stream);
                    transaction.writer.iter().for_each(Writer::may_wait);
                    wait.for_writers((&draft, &change), REFRESH_INTERVAL, guard).await?;
                }
                Attempt::Overtaken => _ = attempts.next(),
                attempt => return Ok((attempt, draft)),
            }
        }
        Err(concurrent_change())
    }

    /// Tries to declare `draft`. Its `transaction`, if it has one, has been moved to its origin.
    async fn attempt(
        &self,
        draft: &Draft,
        transaction: Option<&mut Committing>,
        wait: &mut Wait,
        mut race: Race<'_>,
    ) -> Result<Attempt> {
        let running = draft.origin().state.migrations.values();
        let pending = running.flat_map(|running| &running.migration.publish);
        check_size(draft.base(), draft.catalog(), pending, self.0.parsing_bytes)?;
        let mut phases = Phases::of(draft)?;
        if let Some(id) = Footprint::blocker(draft, &phases) {
            return Ok(Attempt::Blocked(id));
        }
        let origin = draft.origin().position;
        let mut submission = self.empty_submission(origin);
        let has_premises = transaction.as_ref().is_some_and(|it| it.has_premises());
        let change = match &transaction {
            Some(transaction) => transaction.change(draft),
            None => Change::of(draft),
        };
        if let Some(transaction) = transaction {
            submission = match submission_of(transaction, None).await? {
                Readiness::Ready(submission) => submission,
                Readiness::Awaits(id) => return Ok(Attempt::Blocked(id)),
            };
        }
        match (wait.predecessor(), &mut phases.migration) {
            (Some(id), None) => submission.commands.push(Command::Publish(id)),
            (id, Some(migration)) => migration.succeeds = id,
            (None, None) => {}
        }
        let has_effects = !submission.changes.is_empty() || !submission.commands.is_empty();
        let is_held = phases.migration.is_some()
            && (has_effects || has_premises || !submission.reads.is_empty());
        // One that has work to do waits for writers when that is done.
        let change = if phases.migration.is_some() { change.at_declaration() } else { change };
        if !wait.is_clear(&change).await {
            return Ok(Attempt::Early(Box::new(change)));
        }
        let attempt = match &mut phases.migration {
            None if phases.edits.is_empty() && !has_effects => Some(Attempt::Done(origin)),
            Some(migration) if is_held => {
                migration.holder = Some(self.0.endpoint.address().clone());
                let hold = Hold::new(self, draft.migration_id());
                let declared =
                    race.run(self, phases.declaration(draft), self.empty_submission(origin));
                declared.await.map_err(harmless)?.map(|position| Attempt::Held(position, hold))
            }
            migration => {
                let ending = if migration.is_some() { Attempt::Declared } else { Attempt::Done };
                race.run(self, phases.declaration(draft), submission).await?.map(ending)
            }
        };
        Ok(attempt.unwrap_or(Attempt::Overtaken))
    }

    /// Does the work of a migration that was `declared`, and commits `transaction` with its publication.
    async fn publish(
        &self,
        transaction: &mut Committing,
        (draft, declared, hold): (&Draft, Position, Hold),
        (wait, losses): (&mut Wait, &mut Losses),
        guard: &Guard,
    ) -> Result<Position> {
        self.reach(declared).await.map_err(harmless)?;
        wait.before_publishing(hold.id);
        let (change, writer) = (transaction.change(draft), transaction.writer.take());
        let prepared = async {
            let is_backfilled =
                |step: &Step| step.state.migrations.get(&hold.id).is_none_or(|m| m.is_backfilled());
            self.until(is_backfilled).await?;
            self.prepare(hold.id).await?;
            while !wait.is_clear(&change).await {
                hold.check(&self.0.stream.head())?;
                losses.release(&self.0.stream);
                writer.iter().for_each(Writer::may_wait);
                wait.for_writers((draft, &change), REFRESH_INTERVAL, guard).await?;
            }
            Ok(())
        };
        // A conflict ends the work early, and a long wait makes none of its own.
        let keep_up = async {
            loop {
                sleep(REFRESH_INTERVAL).await;
                match hold.carry(transaction, &self.0.stream.head()).await {
                    Err(error) if error.code != SqlState::CANNOT_CONNECT_NOW => return error,
                    _ => {}
                }
            }
        };
        let work = async {
            tokio::select! {
                biased;
                outcome = prepared => outcome,
                error = keep_up => Err(error),
            }
        };
        if let Err(error) = guard.run(work).await.map_err(harmless) {
            // If this fails, the migration is abandoned a moment later.
            let _ = self.abort(hold.id, error.clone()).await;
            return Err(error);
        }
        for _ in 0..MAX_ATTEMPTS {
            guard.check()?;
            let mut race = Race::new(losses, guard);
            let step = self.latest().await?;
            hold.carry(transaction, &step).await?;
            let Readiness::Ready(mut submission) =
                submission_of(transaction, Some(hold.id)).await?
            else {
                // It can be run again, and wait then.
                break;
            };
            // An empty declaration has it refused unless the catalog is still the one that was checked.
            let base = step.state.catalog.version();
            submission.commands.insert(0, Command::Publish(hold.id));
            let unchanged = Command::Declare { base, edits: Vec::new(), migration: None };
            if let Some(position) = race.run(self, unchanged, submission).await? {
                return Ok(position);
            }
        }
        Err(concurrent_change())
    }

    /// A single try in a [`Race`].
    pub(crate) async fn race(
        &self,
        command: Command,
        submission: Submission,
    ) -> Result<Option<Position>> {
        Race::new(&mut Losses::default(), &Guard::default()).run(self, command, submission).await
    }

    pub(crate) fn empty_submission(&self, snapshot: Position) -> Submission {
        Submission::new(self.0.stream.next_id(), snapshot)
    }

    /// A position at which the migration declared at `declared` has been published.
    async fn outcome(
        &self,
        id: MigrationId,
        declared: Position,
        guard: &Guard,
    ) -> Result<Position> {
        self.await_outcome(id, declared, guard).await.unwrap_or_else(|| Err(in_doubt()))
    }

    /// The same, or `None` if the log has not said how it ended. The cluster sees a declared migration
    /// through by itself, so no failure here says anything about it, and none can be passed on.
    async fn await_outcome(
        &self,
        id: MigrationId,
        declared: Position,
        guard: &Guard,
    ) -> Option<Result<Position>> {
        self.reach(declared).await.ok()?;
        let ended = async {
            let is_over = |step: &Step| !step.state.migrations.contains_key(&id);
            loop {
                let step =
                    guard.run(self.until(|it| is_over(it) || it.state.is_waiting(id))).await?;
                if is_over(&step) {
                    return Ok::<_, Error>(step);
                }
                let waited = self.until(|it| is_over(it) || !it.state.is_waiting(id));
                guard.wait(Instant::now(), waited).await?;
            }
        };
        let step = match ended.await {
            // If the publication wins the race with this, the statement has succeeded after all.
            Err(stop)
                if matches!(stop.code, SqlState::QUERY_CANCELED | SqlState::LOCK_NOT_AVAILABLE) =>
            {
                self.abort(id, stop).await.ok()?;
                self.end_of(id).await.ok()?
            }
            step => step.ok()?,
        };
        Some(step.state.outcome(id)?.map(|()| step.position).map_err(Error::clone))
    }

    /// Waits for what has been committed at `position` to be readable everywhere. Without its wait
    /// for stored tables it is only slow to read at first, so `guard` may cut that short. It can fail only with `40003`.
    pub(crate) async fn announce(
        &self,
        draft: &Draft,
        position: Position,
        guard: &Guard,
    ) -> Result<()> {
        self.0.stream.everywhere(position).await?;
        let unbuilt = draft.unbuilt();
        if !unbuilt.is_empty() {
            let built = async { self.0.stream.everywhere(self.built(&unbuilt).await?).await };
            let _ = guard.run(built).await;
        }
        Ok(())
    }
}

/// The reads and writes of a transaction that changes the schema, with its draws from the sequences
/// that it made.
async fn submission_of(
    transaction: &mut Committing,
    own: Option<MigrationId>,
) -> Result<Readiness> {
    let mut readiness = transaction.prepare(own).await?;
    if let Readiness::Ready(submission) = &mut readiness {
        let draws = transaction.transaction().private_draws().into_iter();
        submission.commands.extend(draws.map(|(sequence, to)| Command::Reserve {
            sequence,
            from: 0,
            to,
        }));
    }
    Ok(readiness)
}

/// Keeps a migration from being taken for abandoned.
pub(crate) struct Hold {
    pub migrations: Migrations,
    pub id: MigrationId,
}

impl Hold {
    pub fn new(migrations: &Migrations, id: MigrationId) -> Hold {
        migrations.0.held.lock().push(id);
        Hold { migrations: migrations.clone(), id }
    }

    /// Fails if the migration has been aborted by `step`.
    pub fn check(&self, step: &Step) -> Result<()> {
        if step.state.migrations.contains_key(&self.id) {
            return Ok(());
        }
        Err(step.state.abort_reason(self.id).cloned().unwrap_or_else(cut_off))
    }

    /// Carries `transaction` over to `step`, as if the migration were published there.
    async fn carry(&self, transaction: &mut Committing, step: &Arc<Step>) -> Result<()> {
        self.check(step)?;
        let mut catalog = published(&step.state);
        Arc::make_mut(&mut catalog).apply(&step.state.migrations[&self.id].migration.publish);
        transaction.move_to(step, catalog).await
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut held = self.migrations.0.held.lock();
        let at = held.iter().position(|id| *id == self.id).expect("it was pushed");
        held.swap_remove(at);
    }
}

//! Getting a schema change into the log, along with the reads and writes of its transaction.
//!
//! A lone statement is bound to the latest catalog, and bound again if another change gets there
//! first. A transaction's statements were bound when they ran: what they made of the catalog is merged
//! with what others have made of it since, and the transaction fails if the two meet. Its writes are
//! [prepared](weir_txn::commit) like any others.
//!
//! A change takes effect where it is published, so that is where its transaction's reads must hold
//! and its rows are written. The gateway *holds* such a migration, and publishes it itself.

use std::sync::Arc;

use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};
use weir_cluster::{Command, CommitRequest, Migration, MigrationId, Waiting, WaitingStatement};
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, LockMode, Relations};
use weir_sql::ddl::check_size;
use weir_txn::commit::{Committing, REFRESH_INTERVAL};
use weir_txn::contention::{Contention, Retry};
use weir_txn::follow::{MAX_ATTEMPTS, harmless};
use weir_txn::follow::{concurrent_change, cut_off, in_doubt};
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::{Patience, RelationLocks};
use weir_txn::schema::draft::published;
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::Phases;
use weir_types::{Error, Notice, Position, Result, SqlState, fuel};

use crate::Migrations;
use crate::wait::{Wait, awaits_load, unless, waiting};

/// The time that a migration which has stepped back leaves to the transaction that it gave way to.
pub(crate) const HEAD_START: std::time::Duration = std::time::Duration::from_millis(500);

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
    /// It must take these locks first.
    Unlocked(Relations),
    /// It must wait while the shards get their chance to [split](crate::split).
    HeldBack,
    /// Another change got there first.
    Overtaken,
    /// It must [fill](crate::fill) a table first.
    Unfilled,
}

/// One try in the race for the catalog, by a change that locks the catalog if it keeps losing.
pub(crate) struct Race<'a> {
    began: Instant,
    contention: &'a mut Contention,
    guard: &'a Guard,
}

impl<'a> Race<'a> {
    pub fn new(contention: &'a mut Contention, guard: &'a Guard) -> Self {
        Race { began: Instant::now(), contention, guard }
    }

    /// Submits `command` ahead of all else in `commit_request`. Gives the position where they took effect,
    /// or `None` if they lost and had none.
    pub async fn run(
        &mut self,
        migrations: &Migrations,
        command: Command,
        mut commit_request: CommitRequest,
    ) -> Result<Option<Position>> {
        // This is the last point at which a statement that is stopped is sure to have no effect.
        self.guard.check()?;
        commit_request.commands.insert(0, command);
        let (stream, run) = (&migrations.0.stream, (self.began.elapsed(), Retry::Ours));
        let submit = |commit_request| stream.submit_until(commit_request, self.guard.stopped());
        match self.contention.contend(commit_request, run, (stream, self.guard), submit).await {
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
    /// Waits for this worker's other changes, unless those may be waiting for the one that keeps losing.
    pub(crate) async fn take_turn(
        &self,
        contention: &Contention,
        guard: &Guard,
    ) -> Result<Option<MutexGuard<'_, ()>>> {
        match contention.has_read_locks() {
            true => guard.check().map(|()| None),
            false => guard.run(async { Ok(Some(self.0.turn.lock().await)) }).await,
        }
    }

    /// Waits while new migrations are held back for an overdue split.
    pub(crate) async fn make_way_for_split(&self, guard: &Guard) -> Result<()> {
        guard
            .run(async {
                self.0.due_split.outlast_round().await;
                Ok(())
            })
            .await
    }

    /// Runs a lone statement. Returns once every connection sees the change. If it has to wait, the cluster
    /// takes it over as `statement`, so that it does not end with this worker.
    pub(crate) async fn run_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        statement: Option<&WaitingStatement>,
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        loop {
            let (attempt, draft, notices) =
                self.declare_alone(&stage, (statement, None), guard).await?;
            let position = match attempt {
                Attempt::Done(position) => position,
                Attempt::Declared(at) => {
                    match self.outcome(draft.migration_id(), at, guard).await {
                        // It has stepped back for a transaction that was waiting for it, and now comes after that.
                        Err(error) if error.code == SqlState::DEADLOCK_DETECTED => {
                            sleep(HEAD_START).await;
                            continue;
                        }
                        outcome => outcome?,
                    }
                }
                Attempt::Unfilled => {
                    return Err(Error::unsupported("so long a statement that rewrites a table"));
                }
                _ => unreachable!("only a transaction holds its migration"),
            };
            self.announce(position).await?;
            return Ok((position, notices));
        }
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
        let declared = async {
            let (attempt, draft, _) =
                self.declare_alone(stage, (None, Some(id)), &Guard::default()).await?;
            let Attempt::Unfilled = attempt else { return Ok(()) };
            let statement = statement_at(draft.origin()).ok_or_else(concurrent_change)?;
            Box::pin(self.run_filling(Request::of(&statement, &draft.origin().state.catalog)?, id))
                .await
        };
        let passing = [
            SqlState::CANNOT_CONNECT_NOW,
            SqlState::SERIALIZATION_FAILURE,
            SqlState::STATEMENT_COMPLETION_UNKNOWN,
        ];
        match declared.await {
            Err(error) if !passing.contains(&error.code) => self.abort(id, error).await.map(drop),
            declared => declared,
        }
    }

    /// Gets a lone statement into the log, as itself or as its `statement`. It may have a `predecessor` there already.
    async fn declare_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        (statement, predecessor): (Option<&WaitingStatement>, Option<MigrationId>),
        guard: &Guard,
    ) -> Result<(Attempt, Draft, Vec<Notice>)> {
        let mut locks = match predecessor {
            Some(id) => self.locks_for(id),
            None => RelationLocks::new(&self.0.gateway, guard.activity.pid()),
        };
        let mut wait = Wait::new(self, &mut locks).in_place_of(predecessor);
        let declared = self.attempt_alone(stage, statement, &mut wait, guard).await;
        wait.locks.release();
        wait.end().await;
        declared
    }

    /// Makes attempts until one gets into the log.
    async fn attempt_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        statement: Option<&WaitingStatement>,
        wait: &mut Wait<'_>,
        guard: &Guard,
    ) -> Result<(Attempt, Draft, Vec<Notice>)> {
        let (contention, mut attempts) = (&mut Contention::default(), 0..MAX_ATTEMPTS);
        while !attempts.is_empty() {
            let turn = self.take_turn(contention, guard).await?;
            let race = Race::new(contention, guard);
            let step = self.latest().await?;
            let mut draft = Draft::new(&step);
            // Finding what a view needs takes many plans.
            let notices = guard.run_blocking(|| stage(&mut draft, &step)).await?;
            let attempt = self.attempt(&draft, None, wait, race).await?;
            drop(turn);
            let mut is_left_to_cluster = matches!(attempt, Attempt::Blocked(_))
                && awaits_load(&draft)
                || draft.fill().is_some();
            if let Attempt::Blocked(_) | Attempt::Unlocked(_) | Attempt::HeldBack = attempt {
                // It holds nothing while it waits, so it is in no deadlock.
                contention.release();
                wait.locks.release();
            }
            if let (Attempt::Unlocked(wanted), Some(_)) = (&attempt, statement) {
                let locked = wait.locks.lock(wanted, false, Patience::OneRound);
                match guard.wait(Instant::now(), async { Ok(locked.await) }).await? {
                    Err(error) if error.code == SqlState::LOCK_NOT_AVAILABLE => {
                        wait.locks.release();
                        is_left_to_cluster = true;
                    }
                    outcome => outcome?,
                }
            }
            if let Some(statement) = statement.filter(|_| is_left_to_cluster) {
                let statement = Some(Box::new(statement.clone()));
                let waits = Waiting { statement, ..waiting(&draft, awaits_load(&draft)) };
                let migration = Some(Migration {
                    waits: Some(waits),
                    pid: wait.locks.pid(),
                    ..Migration::default()
                });
                // The round of its locks has given other changes time to overtake it. It has no edits, so any base will do.
                for _ in 0..MAX_ATTEMPTS {
                    let step = self.latest().await?;
                    let (base, migration) = (Draft::new(&step), migration.clone());
                    let notice = Phases { edits: Vec::new(), migration }.declaration(&base);
                    let (mut race, empty) =
                        (Race::new(contention, guard), self.empty_commit_request(step.position));
                    if let Some(at) = race.run(self, notice, empty).await? {
                        return Ok((Attempt::Declared(at), base, notices));
                    }
                }
            }
            match attempt {
                Attempt::Blocked(id) => wait.for_migration(&draft, id, guard).await?,
                Attempt::Unlocked(wanted) => wait.for_locks(&draft, &wanted, guard).await?,
                Attempt::HeldBack => self.make_way_for_split(guard).await?,
                Attempt::Overtaken => _ = attempts.next(),
                Attempt::Unfilled if statement.is_some() => _ = attempts.next(),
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
        (locks, contention): (&mut RelationLocks, &mut Contention),
        guard: &Guard,
    ) -> Result<Position> {
        transaction.will_publish(staged, guard);
        let mut wait = Wait::new(self, locks);
        let ended = async {
            let (attempt, draft) = self
                .declare_transaction(staged, transaction, (&mut wait, contention), guard)
                .await?;
            let Attempt::Held(at, hold) = attempt else { return Ok((attempt, draft)) };
            let published =
                self.publish(transaction, (&draft, at, hold), (&mut wait, contention), guard);
            Ok::<_, Error>((Attempt::Done(published.await?), draft))
        };
        let ended = ended.await;
        // After a deadlock it may be staged again.
        if !ended.as_ref().is_err_and(|error| error.code == SqlState::DEADLOCK_DETECTED) {
            wait.locks.release();
        }
        wait.end().await;
        let (attempt, draft) = ended?;
        let position = match attempt {
            Attempt::Done(position) => position,
            Attempt::Declared(at) => self.outcome(draft.migration_id(), at, guard).await?,
            _ => unreachable!("it has got into the log"),
        };
        self.announce(position).await?;
        Ok(position)
    }

    /// Makes attempts until one gets into the log.
    async fn declare_transaction(
        &self,
        staged: &Draft,
        transaction: &mut Committing,
        (wait, contention): (&mut Wait<'_>, &mut Contention),
        guard: &Guard,
    ) -> Result<(Attempt, Draft)> {
        let mut attempts = 0..MAX_ATTEMPTS;
        while !attempts.is_empty() {
            let turn = self.take_turn(contention, guard).await?;
            let race = Race::new(contention, guard);
            let step = self.latest().await?;
            let draft = staged.merged_into(&step)?;
            transaction.refresh(&step, draft.catalog().clone()).await?;
            let attempt = self.attempt(&draft, Some(transaction), wait, race).await?;
            drop(turn);
            if let Attempt::Blocked(_) | Attempt::Unlocked(_) | Attempt::HeldBack = attempt {
                // The commits that it waits for may be held back by its read locks.
                contention.release();
            }
            let conflict = self
                .keep_fresh(transaction, |step| Ok(staged.merged_into(step)?.catalog().clone()));
            match attempt {
                Attempt::Blocked(id) => {
                    unless(wait.for_migration(&draft, id, guard), conflict).await?
                }
                Attempt::HeldBack => unless(self.make_way_for_split(guard), conflict).await?,
                Attempt::Unlocked(wanted) => {
                    unless(wait.for_locks(&draft, &wanted, guard), conflict).await?;
                }
                Attempt::Overtaken => _ = attempts.next(),
                attempt => return Ok((attempt, draft)),
            }
        }
        Err(concurrent_change())
    }

    /// Refreshes a transaction that is waiting, so that a conflict ends the wait early and a long wait makes none of its
    /// own. `catalog_at` gives what it would make of a step's catalog. Ends only with an error.
    async fn keep_fresh(
        &self,
        transaction: &mut Committing,
        catalog_at: impl Fn(&Arc<Step>) -> Result<Arc<Catalog>>,
    ) -> Error {
        loop {
            sleep(REFRESH_INTERVAL).await;
            let step = self.0.stream.head();
            match async { transaction.refresh(&step, catalog_at(&step)?).await }.await {
                Err(error) if error.code != SqlState::CANNOT_CONNECT_NOW => return error,
                _ => {}
            }
        }
    }

    /// Tries to declare `draft`. Its `transaction`, if it has one, has been moved to its origin.
    async fn attempt(
        &self,
        draft: &Draft,
        transaction: Option<&mut Committing>,
        wait: &mut Wait<'_>,
        mut race: Race<'_>,
    ) -> Result<Attempt> {
        let running = draft.origin().state.migrations.values();
        let pending = running.flat_map(|running| &running.migration.publish);
        check_size(draft.base(), draft.catalog(), pending, self.0.parsing_bytes)?;
        if draft.fill().is_some() {
            return Ok(Attempt::Unfilled);
        }
        let mut phases = Phases::of(draft)?;
        if let Some(id) = Footprint::blocker(draft, &phases) {
            return Ok(Attempt::Blocked(id));
        }
        if phases.migration.is_some() && self.0.due_split.holds_back() {
            return Ok(Attempt::HeldBack);
        }
        // One that has work to do takes its locks when that is done.
        let mut wanted = match phases.migration {
            Some(_) => Relations::default(),
            None => draft.locks_to_publish(),
        };
        if transaction.is_none() && !draft.is_learned() {
            // It comes after any open transaction that has changed its relations, which it could otherwise fail.
            let used = Footprint::of(phases.result(), draft.base()).locks(draft.base());
            for request in draft.origin().state.locks.others(wait.locks.id()) {
                let contested = used.ids().filter(|&id| request.held.names(id));
                wanted.extend(contested.map(|id| (id, LockMode::ShareUpdateExclusive)));
            }
        }
        if !wait.holds(&wanted)? {
            return Ok(Attempt::Unlocked(wanted));
        }
        let origin = draft.origin().position;
        let has_used_schema = transaction.as_ref().is_some_and(|it| it.has_used_schema());
        let mut commit_request = match transaction {
            Some(transaction) => commit_request_of(transaction, None).await?,
            None => self.empty_commit_request(origin),
        };
        match (wait.predecessor(), &mut phases.migration) {
            (Some(id), None) => commit_request.commands.push(Command::Publish(id)),
            (id, Some(migration)) => (migration.succeeds, migration.pid) = (id, wait.locks.pid()),
            (None, None) => {}
        }
        let has_effects = !commit_request.changes.is_empty()
            || !commit_request.commands.is_empty()
            || !commit_request.notifications.is_empty();
        let is_held = phases.migration.is_some()
            && (has_effects || has_used_schema || !commit_request.reads.is_empty());
        commit_request.commands.extend(wait.locks.unlock());
        let attempt = match &mut phases.migration {
            None if phases.edits.is_empty() && !has_effects => Some(Attempt::Done(origin)),
            Some(migration) if is_held => {
                migration.holder = Some(self.0.endpoint.address().clone());
                let hold = Hold::new(self, draft.migration_id());
                let declared =
                    race.run(self, phases.declaration(draft), self.empty_commit_request(origin));
                declared.await.map_err(harmless)?.map(|position| Attempt::Held(position, hold))
            }
            migration => {
                let ending = if migration.is_some() { Attempt::Declared } else { Attempt::Done };
                race.run(self, phases.declaration(draft), commit_request).await?.map(ending)
            }
        };
        Ok(attempt.unwrap_or(Attempt::Overtaken))
    }

    /// Does the work of a migration that was `declared`, and commits `transaction` with its publication.
    async fn publish(
        &self,
        transaction: &mut Committing,
        (draft, declared, hold): (&Draft, Position, Hold),
        (wait, contention): (&mut Wait<'_>, &mut Contention),
        guard: &Guard,
    ) -> Result<Position> {
        self.reach(declared).await.map_err(harmless)?;
        wait.before_publishing(hold.id);
        let wanted = draft.locks_to_publish();
        let prepared = async {
            let is_backfilled =
                |step: &Step| step.state.migrations.get(&hold.id).is_none_or(|m| m.is_backfilled());
            self.until(is_backfilled).await?;
            self.prepare(hold.id).await?;
            if !wait.holds(&wanted)? {
                hold.check(&self.0.stream.head())?;
                contention.release();
            }
            wait.for_locks(draft, &wanted, guard).await
        };
        let work = unless(prepared, self.keep_fresh(transaction, |step| hold.catalog_at(step)));
        if let Err(error) = guard.run(work).await.map_err(harmless) {
            // If this fails, the migration is abandoned a moment later.
            let _ = self.abort(hold.id, error.clone()).await;
            return Err(error);
        }
        for _ in 0..MAX_ATTEMPTS {
            guard.check()?;
            let mut race = Race::new(contention, guard);
            let step = self.latest().await?;
            if !wait.holds(&wanted)? {
                hold.check(&step)?;
                wait.for_locks(draft, &wanted, guard).await?;
                continue;
            }
            transaction.refresh(&step, hold.catalog_at(&step)?).await?;
            let mut commit_request = commit_request_of(transaction, Some(hold.id)).await?;
            commit_request.commands.extend(wait.locks.unlock());
            // An empty declaration has it refused unless the catalog is still the one that was checked.
            let base = step.state.catalog.version();
            commit_request.commands.insert(0, Command::Publish(hold.id));
            let unchanged = Command::Declare { base, edits: Vec::new(), migration: None };
            if let Some(position) = race.run(self, unchanged, commit_request).await? {
                return Ok(position);
            }
        }
        Err(concurrent_change())
    }

    /// A single try in a [`Race`].
    pub(crate) async fn race(
        &self,
        command: Command,
        commit_request: CommitRequest,
    ) -> Result<Option<Position>> {
        Race::new(&mut Contention::default(), &Guard::default())
            .run(self, command, commit_request)
            .await
    }

    pub(crate) fn empty_commit_request(&self, snapshot: Position) -> CommitRequest {
        CommitRequest::new(self.0.stream.next_id(), snapshot)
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
                // The workers that have the log may all be unable to change the schema until others return.
                let left_out = async {
                    self.0.stream.until_left_out().await;
                    in_doubt()
                };
                unless(guard.wait(Instant::now(), waited), left_out).await?;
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

    /// Waits for what has been committed at `position` to be readable everywhere. It can fail only with `40003`.
    pub(crate) async fn announce(&self, position: Position) -> Result<()> {
        self.0.stream.everywhere(position).await
    }
}

/// The reads and writes of a transaction that changes the schema, with its draws from the sequences
/// that it made.
async fn commit_request_of(
    transaction: &mut Committing,
    own: Option<MigrationId>,
) -> Result<CommitRequest> {
    let mut commit_request = transaction.prepare(own).await?;
    let draws = transaction.transaction().private_draws().into_iter();
    let restart = |(sequence, state)| Command::Restart { sequence, state };
    commit_request.commands.extend(draws.map(restart));
    commit_request
        .commands
        .extend(transaction.draft().into_iter().flat_map(Draft::fills).map(Command::Publish));
    Ok(commit_request)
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

    /// The catalog that there would be if the migration were published at `step`.
    fn catalog_at(&self, step: &Step) -> Result<Arc<Catalog>> {
        self.check(step)?;
        let mut catalog = published(&step.state);
        Arc::make_mut(&mut catalog).apply(&step.state.migrations[&self.id].migration.publish);
        Ok(catalog)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut held = self.migrations.0.held.lock();
        let at = held.iter().position(|id| *id == self.id).expect("it was pushed");
        held.swap_remove(at);
    }
}

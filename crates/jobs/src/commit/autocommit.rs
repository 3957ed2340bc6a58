//! An autocommit statement of DDL. It is bound to the latest catalog, and bound again if another change gets there first.
//!
//! One that has to wait is put in the log as text, and the cluster runs it. So it does not end with its worker,
//! unless its session has advisory locks: the next holder of those must not find it still to come.

use tokio::time::{Instant, sleep};
use weir_cluster::{Migration, MigrationId, Waiting, WaitingStatement};
use weir_log::Step;
use weir_txn::contention::Contention;
use weir_txn::follow::{MAX_ATTEMPTS, concurrent_change};
use weir_txn::interrupt::Guard;
use weir_txn::locks::Locker;
use weir_txn::relation_locks::{Patience, RelationLocks};
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::schema::phases::Phases;
use weir_types::{Error, Notice, Position, Result, SqlState, fuel};

use super::{Attempt, HEAD_START, Race};
use crate::Migrations;
use crate::wait::{Wait, awaits_load, waiting};

/// What a session sends along with its statement. Weir's own changes have none of it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sender<'a> {
    /// As what the cluster takes the statement over, if that has to wait.
    pub statement: Option<&'a WaitingStatement>,
    /// The session's advisory locks, if it has any.
    pub locker: Option<&'a Locker>,
}

impl Migrations {
    /// Runs a lone statement. Returns once every connection sees the change.
    pub(crate) async fn run_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        sender: Option<Sender<'_>>,
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let mut steps_back = 0;
        loop {
            let (attempt, draft, notices) =
                self.declare_alone(&stage, (sender.unwrap_or_default(), None), guard).await?;
            let position = match attempt {
                Attempt::Done(position) => position,
                Attempt::Declared(at) => {
                    match self.outcome(draft.migration_id(), at, guard).await {
                        // It has given way to a transaction, and the log did not have its statement.
                        Err(error)
                            if error.code == SqlState::DEADLOCK_DETECTED
                                && steps_back < self.max_steps_back(guard.activity.pid()).await =>
                        {
                            steps_back += 1;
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

    /// How often a statement of the session `pid` may step back in a deadlock. That frees none of the session's advisory
    /// locks, so if somebody waits for those, the same cycle may close each time.
    async fn max_steps_back(&self, pid: i32) -> usize {
        let waits = weir_txn::locks::waits(&self.0.stream).await.unwrap_or_default();
        if waits.iter().any(|&(_, blocker)| blocker == pid) { 2 } else { MAX_ATTEMPTS }
    }

    /// Runs the statements that are waiting as the migration `id`, which ends with them or goes on as their migration.
    pub(crate) async fn run_waiting(&self, id: MigrationId) -> Result<()> {
        let head = self.0.stream.head();
        if head.state.migrations.get(&id).is_some_and(|it| !it.migration.statements.is_empty()) {
            sleep(HEAD_START).await;
        }
        let stage = |draft: &mut Draft, step: &Step| {
            // Whoever had this job before may have done it. If not by `step`, the log refuses one of the two.
            let statements = statements_to_run(step, id).ok_or_else(concurrent_change)?;
            for statement in statements {
                let request = Request::of(statement, draft.catalog())?;
                request.authorize(draft.catalog())?;
                // Its client's timeout or cancel request ends the migration.
                let stream = self.0.stream.clone();
                let is_wanted = move || {
                    let state = &stream.head().state;
                    state.migrations.get(&id).map(drop).ok_or_else(concurrent_change)
                };
                fuel::until(is_wanted, || draft.stage(&request.ddl, self.0.stream.now()))?;
                if draft.fill().is_some() && statements.len() > 1 {
                    let message =
                        "a table that the transaction changes was altered while it waited";
                    return Err(Error::new(SqlState::OBJECT_IN_USE, message));
                }
            }
            Ok(Vec::new())
        };
        let declared = async {
            let (attempt, draft, _) =
                self.declare_alone(stage, (Sender::default(), Some(id)), &Guard::default()).await?;
            let Attempt::Unfilled = attempt else { return Ok(()) };
            let statements = statements_to_run(draft.origin(), id).ok_or_else(concurrent_change)?;
            let request = Request::of(&statements[0], draft.base())?;
            Box::pin(self.run_filling(request, Some(id))).await
        };
        let is_final = |error: &Error| match error.code {
            SqlState::CANNOT_CONNECT_NOW
            | SqlState::SERIALIZATION_FAILURE
            | SqlState::STATEMENT_COMPLETION_UNKNOWN => false,
            SqlState::DEADLOCK_DETECTED => self.has_session_locks(id),
            _ => true,
        };
        match declared.await {
            Err(error) if is_final(&error) => self.abort(id, error).await.map(drop),
            declared => declared,
        }
    }

    /// Gets a lone statement into the log, as itself or as its `statement`. It may have a `predecessor` there already.
    async fn declare_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        (sender, predecessor): (Sender<'_>, Option<MigrationId>),
        guard: &Guard,
    ) -> Result<(Attempt, Draft, Vec<Notice>)> {
        let mut locks = match predecessor {
            Some(id) => self.locks_for(id),
            None => RelationLocks::new(&self.0.gateway, guard.activity.pid()),
        };
        let mut wait = Wait::new(self, &mut locks).in_place_of(predecessor);
        let declared = self.attempt_alone(stage, sender, &mut wait, guard).await;
        wait.locks.release();
        wait.end().await;
        declared
    }

    /// Makes attempts until one gets into the log.
    async fn attempt_alone(
        &self,
        stage: impl Fn(&mut Draft, &Step) -> Result<Vec<Notice>>,
        Sender { statement, locker }: Sender<'_>,
        wait: &mut Wait<'_>,
        guard: &Guard,
    ) -> Result<(Attempt, Draft, Vec<Notice>)> {
        let contention = &mut locker.cloned().map_or_else(Contention::default, Contention::new);
        let mut attempts = 0..MAX_ATTEMPTS;
        while !attempts.is_empty() {
            let race = Race::in_turn(self, contention, guard).await?;
            let step = self.latest().await?;
            let mut draft = Draft::new(&step);
            // Finding what a view needs takes many plans.
            let notices = guard.run_blocking(|| stage(&mut draft, &step)).await?;
            let own = statement.map(std::slice::from_ref);
            let statements = own.or_else(|| statements_to_run(&step, wait.predecessor()?));
            let attempt =
                self.attempt((&draft, statements.unwrap_or_default()), None, wait, race).await?;
            let mut is_left_to_cluster = matches!(attempt, Attempt::Blocked(_) | Attempt::Unfilled);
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
                let (at, base) = self.hand_over((statement, &draft), contention, guard).await?;
                return Ok((Attempt::Declared(at), base, notices));
            }
            match attempt {
                Attempt::Blocked(id) => wait.for_migration(&draft, id, guard).await?,
                Attempt::Unlocked(wanted) => wait.for_locks(&draft, &wanted, guard).await?,
                Attempt::HeldBack => self.make_way_for_split(guard).await?,
                Attempt::Overtaken => _ = attempts.next(),
                attempt => return Ok((attempt, draft, notices)),
            }
        }
        Err(concurrent_change())
    }

    /// Leaves the `statement` that made `draft` to the cluster. Gives the position, and an empty draft of the catalog before that.
    async fn hand_over(
        &self,
        (statement, draft): (&WaitingStatement, &Draft),
        contention: &mut Contention,
        guard: &Guard,
    ) -> Result<(Position, Draft)> {
        let statement = Some(Box::new(statement.clone()));
        let waits = Some(Waiting { statement, ..waiting(draft, awaits_load(draft)) });
        let migration = Migration { waits, pid: guard.activity.pid(), ..Migration::default() };
        // It has no edits, so any version of the catalog will do.
        for _ in 0..MAX_ATTEMPTS {
            let step = self.latest().await?;
            let (base, race) = (Draft::new(&step), Race::new(contention, guard));
            let session_locks = race.locks();
            let migration = Some(Migration { session_locks, ..migration.clone() });
            let notice = Phases { edits: Vec::new(), migration }.declaration(&base);
            let empty = self.empty_commit_request(step.position);
            if let Some(at) = race.run(self, notice, empty).await? {
                return Ok((at, base));
            }
        }
        Err(concurrent_change())
    }
}

fn statements_to_run(step: &Step, id: MigrationId) -> Option<&[WaitingStatement]> {
    step.state.migrations.get(&id)?.migration.statements_to_run()
}

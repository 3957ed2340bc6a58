//! Getting a schema change into the log, as an [autocommit] statement or with the reads and writes of its [transaction].
//!
//! Both make one [`Attempt`] after another. Between two they wait for whatever was in the way.

mod autocommit;
mod hold;
mod outcome;
mod race;
mod transaction;

use weir_cluster::{Command, CommitRequest, MigrationId, WaitingStatement};
use weir_plan::{LockMode, Relations};
use weir_sql::ddl::check_size;
use weir_txn::commit::Committing;
use weir_txn::follow::harmless;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::Phases;
use weir_types::{Position, Result};

pub(crate) use self::autocommit::Sender;
pub(crate) use self::hold::Hold;
pub(crate) use self::race::Race;
use crate::Migrations;
use crate::wait::Wait;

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

impl Migrations {
    /// Waits while new migrations are held back for an overdue split.
    pub(crate) async fn make_way_for_split(&self, guard: &Guard) -> Result<()> {
        guard
            .run(async {
                self.0.due_split.outlast_round().await;
                Ok(())
            })
            .await
    }

    /// Whether a running migration was begun under advisory locks.
    fn has_session_locks(&self, id: MigrationId) -> bool {
        let head = self.0.stream.head();
        head.state.migrations.get(&id).is_some_and(|it| it.migration.session_locks.is_some())
    }

    /// Tries to declare `draft`, which any `statements` have made. Its `transaction`, if it has one, has been moved to its origin.
    async fn attempt(
        &self,
        (draft, statements): (&Draft, &[WaitingStatement]),
        transaction: Option<&mut Committing>,
        wait: &mut Wait<'_>,
        race: Race<'_>,
    ) -> Result<Attempt> {
        let running = draft.origin().state.migrations.values();
        let pending = running.flat_map(|running| &running.migration.publish);
        if !draft.is_mend() {
            check_size(draft.base(), draft.catalog(), pending, self.0.parsing_bytes)?;
        }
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
        self.0.gateway.check_bounds_of(draft).await?;
        let origin = draft.origin().position;
        let has_used_schema = transaction.as_ref().is_some_and(|it| it.has_used_schema());
        // Its client's locks must last until the change takes effect.
        let has_locks = transaction.is_some() && (wait.locks.is_explicit || race.locks().is_some());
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
            && (has_effects || has_used_schema || has_locks || !commit_request.reads.is_empty());
        wait.locks.end_with(&mut commit_request)?;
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
                let session_locks = race.locks();
                if let Some(migration) = migration {
                    migration.session_locks = session_locks;
                    // One with advisory locks ends with its worker anyway, and those may be what closes a cycle.
                    let predecessor = wait.predecessor();
                    if draft.origin().state.can_resume_migrations()
                        && session_locks.is_none()
                        && !predecessor.is_some_and(|id| self.has_session_locks(id))
                    {
                        migration.statements = statements.to_vec();
                    }
                }
                let ending = if migration.is_some() { Attempt::Declared } else { Attempt::Done };
                race.run(self, phases.declaration(draft), commit_request).await?.map(ending)
            }
        };
        Ok(attempt.unwrap_or(Attempt::Overtaken))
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

//! DDL inside a transaction.
//!
//! At first it locks out only other DDL, so reads, writes and backfills go on, and its exclusive locks are taken at
//! the commit. But once the transaction has touched the rows of a table that it changes, any other write would
//! defeat it. So it then takes them at once, as it does when it restarts or narrows a sequence, and for a table that one of its writes scans.
//! At `READ COMMITTED` nothing validates what it has read there, so it cannot commit if those locks have lapsed.

use std::sync::Arc;
use std::time::Duration;

use weir_expr::Context;
use weir_jobs::{Copied, Filled, Filling};
use weir_plan::{Catalog, LockMode, ObjectId, Relations};
use weir_sql::Isolation;
use weir_txn::commit::Committing;
use weir_txn::follow::concurrent_change;
use weir_txn::outcome::Outcome;
use weir_txn::relation_locks::Patience;
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::statement::{Binding, Prepared};
use weir_types::{Error, Notice, Position, Result, SqlState, Value};

use super::expired;
use crate::{Input, Session};

/// The locks that `draft` needs before its commit, if its transaction uses `used`.
fn early_locks(draft: &Draft, used: &Relations, isolation: Isolation) -> Relations {
    let mut wanted = draft.locks_to_publish();
    // The few keys that a foreign key looks up are unlikely to change, so it is enough if they are validated. A row lock
    // would not do, since others do not know of the transaction's new keys.
    let is_validated = |mode| mode == LockMode::RowShare && isolation != Isolation::ReadCommitted;
    let used = Relations::from_iter(used.iter().filter(|&(_, mode)| !is_validated(mode)));
    let is_touched = |id: &ObjectId| matches!(id, ObjectId::Table(_)) && used.names(*id);
    let touched = Vec::from_iter(wanted.ids().filter(is_touched));
    // What others drew from a restarted sequence before the commit, or beyond its new bounds, would be drawn again.
    if touched.is_empty() && !draft.stops_draws() {
        return Relations::default();
    }
    // A weaker lock would let readers in, who could then deadlock with its next statement.
    let edited = draft.locks_to_stage().strong();
    let altered = touched.into_iter().filter(|&id| edited.names(id));
    wanted.extend(altered.map(|id| (id, LockMode::AccessExclusive)));
    wanted
}

impl Session {
    /// Adds a DDL statement to the transaction, and says how many rows it has put in a new table. Its query, if it has
    /// one, `reads` some relations with `params`. It `is_alone` if nothing else will be in the transaction.
    pub(crate) async fn stage(
        &mut self,
        request: Request,
        (reads, params): (&Relations, &[Value]),
        is_alone: bool,
    ) -> Result<Option<u64>> {
        self.ensure_snapshot().await?;
        Box::pin(self.lock_parents(weir_exec::Due::AtCommit)).await?;
        self.follow_schema().await?;
        let (guard, context) = (&self.guard.clone(), &Context::new(params, self.now()));
        let migrations = self.worker.migrations().clone();
        guard.run(self.data().account_for_view_reads(context.now)).await.map_err(expired)?;
        // As for any other write of a migration, what the query reads must not change.
        let sources = reads.ids().filter(|id| matches!(id, ObjectId::Table(_)) && !is_alone);
        let mut first = Relations::from_iter(sources.map(|id| (id, LockMode::ShareRowExclusive)));
        let mut losses = 0;
        loop {
            let (next, notices) = self.extend_draft(&request, &first).await?;
            self.data().replay.give_up();
            let data = self
                .transaction
                .as_mut()
                .and_then(|it| it.data.as_mut())
                .expect("it has a snapshot");
            let (draft, transaction) =
                (data.draft.as_mut().expect("it has a draft"), &mut data.workspace.transaction);
            let staged = if next.fill().is_none() {
                let staged = migrations.stage(
                    (next, &[]),
                    (draft, transaction),
                    &mut data.provisional,
                    context.now,
                );
                guard.run(staged).await.map(|()| None)
            } else {
                let (before, after) = (&draft.clone(), &next);
                let filling =
                    Filling { before, after, context, guard, statement: None, is_alone, losses };
                match migrations.fill(&filling, transaction, &mut self.relation_locks).await {
                    Ok(Copied::Whole(filled)) => self.adopt(*filled, &filling).await.map(Some),
                    Ok(Copied::Lost(wanted)) => {
                        (first, losses) = (wanted, losses + 1);
                        self.refresh(guard.run(self.worker.latest()).await?).await?;
                        continue;
                    }
                    Err(error) => Err(self.migration_lost(&next.locks_to_publish(), error)),
                }
            };
            let rows = self.confirm(staged).await?;
            self.notices.extend(notices);
            return Ok(rows);
        }
    }

    /// The transaction's draft with one more statement, once it has the locks for that, and those that come `first`.
    async fn extend_draft(
        &mut self,
        request: &Request,
        first: &Relations,
    ) -> Result<(Draft, Vec<Notice>)> {
        let (guard, now, migrations) =
            (self.guard.clone(), self.now(), self.worker.migrations().clone());
        loop {
            let data = self.data();
            let draft = data.draft.get_or_insert_with(|| Draft::new(data.workspace.step()));
            draft.has_checked_bounds = true;
            let own = draft.catalog().clone();
            let extended = guard.run(migrations.extend(draft, request, now, &guard)).await;
            let (next, notices) = self.confirm(extended).await?;
            if self.secure_draft(&next, first).await? {
                self.authorize_ddl(&request.ddl, &own, now).await?;
                Box::pin(self.carry_sequences_over(&own, next.catalog())).await?;
                return Ok((next, notices));
            }
            let step = guard.run(self.worker.latest()).await?;
            let refreshed = self.refresh_or_replay(step).await;
            refreshed.map_err(|error| self.migration_lost(&next.locks_to_publish(), error))?;
        }
    }

    /// Fails unless each sequence that a statement alters, from `before` to `after`, can go on from its present value.
    async fn carry_sequences_over(&mut self, before: &Catalog, after: &Catalog) -> Result<()> {
        let own = self.data().workspace.transaction.own_sequences();
        for new in after.sequences() {
            let Some(old) = before.sequence(new.id).filter(|old| old.restart == new.restart) else {
                continue;
            };
            match own.iter().find(|(id, _)| *id == new.id) {
                Some(&(_, state)) => {
                    new.check_within("RESTART", state.last_value)?;
                    // A new `START` is only for a later `RESTART`.
                    if new.first_state() != old.first_state() {
                        self.data().workspace.transaction.restart_private(old, state);
                    }
                }
                None if new.narrows(old) => self.guard.run(self.worker.check_bounds(new)).await?,
                None => {}
            }
        }
        Ok(())
    }

    /// Moves to where the table of a statement has been `filled`, and adds the statement there. Gives the count of rows.
    async fn adopt(&mut self, filled: Filled, filling: &Filling<'_>) -> Result<u64> {
        let refreshed = self.refresh(filled.step.clone()).await;
        refreshed.map_err(|error| self.migration_lost(&filling.after.locks_to_publish(), error))?;
        let (data, rows) = (self.data(), filled.rows());
        let own = (data.draft.as_mut().expect("it has a draft"), &mut data.workspace.transaction);
        filling
            .guard
            .run(filled.adopt(filling.context, own, &mut data.provisional))
            .await
            .map(|()| rows)
    }

    /// Takes the locks that `draft` needs. Says whether it is still good, and need not be made again at a newer snapshot.
    async fn secure_draft(&mut self, draft: &Draft, first: &Relations) -> Result<bool> {
        let staged = draft.locks_to_stage();
        let mut has_waited = self.retake_lost_locks(&staged).await?;
        let mut strong = early_locks(draft, &self.data().workspace.relations(), self.isolation());
        strong.extend(staged.strong().iter().chain(first.iter()));
        // No migration will check again what has been checked of a table that is then replaced.
        let is_replaced = |table| draft.fill().is_some() && draft.catalog().table(table).is_none();
        if self.data().provisional.tables().any(is_replaced) {
            strong.extend(draft.locks_to_publish().iter());
        }
        has_waited |= self.make_way(draft, &strong).await?;
        if !has_waited && !self.relation_locks.try_share(&staged.weak()) {
            self.wait_to_share(&staged.weak()).await?;
        }
        Ok(!has_waited && !self.data().changed_relations().conflicts_with(&staged))
    }

    /// Takes the locks that the transaction's DDL needs before a statement that uses `used`. Says whether there were any.
    pub(super) async fn lock_for_draft(&mut self, used: &Relations) -> Result<bool> {
        let isolation = self.isolation();
        let wanted =
            early_locks(self.data().draft.as_ref().expect("it has a draft"), used, isolation);
        self.lock_for_migration(&wanted).await
    }

    async fn lock_for_migration(&mut self, wanted: &Relations) -> Result<bool> {
        if self.relation_locks.strong().covers(wanted) {
            return Ok(false);
        }
        let draft = self.data().draft.clone().expect("it has a draft");
        while self.make_way(&draft, wanted).await? {}
        Ok(true)
    }

    async fn make_way(&mut self, draft: &Draft, wanted: &Relations) -> Result<bool> {
        // The commits that it waits for may be held back by its read locks.
        let drains = wanted.iter().any(|(_, mode)| mode > LockMode::ShareUpdateExclusive);
        if drains && !self.relation_locks.strong().covers(wanted) {
            self.locks.contention.release();
        }
        self.relation_locks.rely_on_locks(self.is_read_committed() || draft.stops_draws());
        let locks = &mut self.relation_locks;
        let outcome = self.worker.migrations().make_way((draft, wanted), locks, &self.guard).await;
        outcome.map_err(|error| self.migration_lost(wanted, error))
    }

    /// Runs a write of a transaction that has changed the schema. The tools that send migrations do not try again, so it
    /// locks the tables that it scans, which it is likely to change next. If a writer was faster, the write is undone and run again.
    pub(super) async fn write_in_migration(
        &mut self,
        statement: &Prepared,
        binding: Arc<Binding>,
        input: &Input,
    ) -> Result<Outcome> {
        let (saved, may_lock) = (self.last_values.save(), self.may_lock_any_table());
        let transaction = &self.data().workspace.transaction;
        let (start, used_before) = (transaction.savepoint(), transaction.tables());
        let outcome = self.run_bound_write((statement, binding), input, false).await?;
        let scanned = self.data().workspace.transaction.tables_scanned();
        let held = self.relation_locks.strong();
        let is_exposed = |&id: &ObjectId| {
            !held.conflicts_with(&Relations::from_iter([(id, LockMode::RowExclusive)]))
        };
        let exposed = scanned.iter().copied().map(ObjectId::Table).filter(is_exposed);
        let wanted = Relations::from_iter(exposed.map(|id| (id, LockMode::AccessExclusive)));
        if !may_lock || wanted.is_empty() {
            return Ok(outcome);
        }
        // The commits that it waits for may be held back by its read locks.
        self.locks.contention.release();
        // Only a table that is being written is worth a long wait.
        let locked = self.relation_locks.lock(&wanted, false, Patience::OneRound);
        match self.guard.run(locked).await {
            Err(error) if error.code != SqlState::LOCK_NOT_AVAILABLE => return Err(error),
            _ => {}
        }
        let step = self.guard.run(self.worker.latest()).await?;
        if self.try_refresh(step).await? {
            return Ok(outcome);
        }
        drop(outcome);
        self.last_values.restore(&saved);
        let transaction = &mut self.data().workspace.transaction;
        let used = transaction.tables();
        transaction.roll_back(&start);
        transaction.forget_reads(&(&used - &used_before));
        self.lock_for_migration(&wanted).await?;
        let step = self.guard.run(self.worker.latest()).await?;
        let refreshed = self.refresh(step).await;
        refreshed.map_err(|error| self.migration_lost(&wanted, error))?;
        let binding = self.admit(statement, Some(input)).await?;
        self.run_bound_write((statement, binding), input, true).await
    }

    /// Any role may change the catalog, if only by setting its own password.
    fn may_lock_any_table(&self) -> bool {
        self.catalog().roles().get(self.role()).is_some_and(|role| role.superuser)
    }

    pub(super) async fn commit_migration(
        &mut self,
        draft: Draft,
        transaction: Committing,
        run: Duration,
    ) -> Result<Position> {
        let (mut wanted, locks) = (draft.locks_to_publish(), self.relation_locks.take());
        wanted.extend(locks.strong().iter());
        let (own, may_lock) = (transaction.transaction(), self.may_lock_any_table());
        // A batch that changes no relation locks its reads for its next run, like any other that loses. A backfill
        // outlasts those locks, so that is tried only once.
        let may_lock_reads = !self.in_block() && !self.locks.contention.has_read_locks();
        let reads = (wanted.is_empty() && may_lock_reads).then(|| own.reads_to_validate());
        if reads.is_none() {
            // If it loses to a write of a table that it has used, its next try keeps the writers out.
            let used = if may_lock { own.tables() } else { own.tables_written().collect() };
            wanted.extend(used.into_iter().map(|id| (ObjectId::Table(id), LockMode::Exclusive)));
        }
        let committed =
            self.worker.migrations().commit(draft, transaction, locks, self.guard.clone());
        let outcome = committed.await;
        let has_lost = outcome.as_ref().is_err_and(|it| it.code == SqlState::SERIALIZATION_FAILURE);
        let (contention, to_log) =
            (&mut self.locks.contention, (self.worker.stream(), &self.guard));
        match reads.filter(|_| has_lost) {
            Some(reads) => contention.lock_reads((&reads, false), run, to_log).await?,
            None => contention.release(),
        }
        let position = outcome.map_err(|error| self.migration_lost(&wanted, error))?;
        self.prepare_views(position).await;
        Ok(position)
    }

    /// Notes the locks that would have spared a migration its `error`, and gives that as it is to be reported.
    fn migration_lost(&mut self, wanted: &Relations, error: Error) -> Error {
        let is_deadlock = error.code == SqlState::DEADLOCK_DETECTED;
        if is_deadlock || error.code == SqlState::SERIALIZATION_FAILURE {
            self.lost_locks = wanted.iter().chain(self.relation_locks.strong().iter()).collect();
        }
        // A batch is run again.
        if is_deadlock && !self.in_block() { concurrent_change() } else { error }
    }

    /// If a statement that uses `used` looks like the next try of a migration that has lost, takes all the
    /// locks of that one together. Says whether it has.
    pub(super) async fn retake_lost_locks(&mut self, used: &Relations) -> Result<bool> {
        // It may begin with the read that it lost by.
        let may_follow = self.transaction.as_ref().is_some_and(|it| it.explicit || it.is_rerun);
        let least = if may_follow { LockMode::AccessShare } else { LockMode::RowExclusive };
        let is_next_try = |(id, mode)| mode >= least && self.lost_locks.names(id);
        if self.transaction.is_none() || !used.iter().any(is_next_try) {
            return Ok(false);
        }
        let head = self.worker.stream().head();
        let wanted = std::mem::take(&mut self.lost_locks).existing_in(&head.state.catalog);
        match self.make_way(&Draft::new(&head), &wanted).await {
            // It may be no migration at all, and must not fail for that guess.
            Err(error) if error.code == SqlState::DEADLOCK_DETECTED => {
                self.lost_locks = Relations::default();
                Ok(true)
            }
            outcome => outcome,
        }
    }
}

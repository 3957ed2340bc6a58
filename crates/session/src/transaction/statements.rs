//! Queries and writes inside a transaction.
//!
//! Until it writes, it takes a view's answer whenever that is true at the snapshot. Such an answer
//! does not say which rows it rests on, so the first write [finds out](crate::view_reads).
//! A view with a window of time answers by the log's clock, so a transaction computes it by its own.

use tokio::time::Instant;
use weir_exec::{Due, Transaction};
use weir_expr::Context;
use weir_txn::contention::Retry;
use weir_txn::grant::Turn;
use weir_txn::locks::RowsLocked;
use weir_txn::outcome::{Outcome, Rows};
use weir_txn::statement::Prepared;
use weir_types::{Result, Value};

use super::{depends_on_rows, expired};
use crate::{Input, Session};

/// Checks the deferred constraints that are `due`, and waits for the memory for that.
async fn check_in_turn(transaction: &Transaction, due: Due, turn: &mut Turn) -> Result<()> {
    while let Err(error) = transaction.check_references(due).await {
        turn.wait_after(error).await?;
    }
    Ok(())
}

impl Session {
    pub(crate) async fn query_in_transaction(
        &mut self,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Rows> {
        if let Some(share) = self.backup_share()? {
            return Box::pin(self.query_for_backup(share, statement, params)).await;
        }
        let is_first = self.pinned_catalog().is_none();
        match statement.is_locking() {
            true => self.ensure_snapshot().await?,
            false => self.ensure_snapshot_to_read().await?,
        }
        let binding = self.admit(statement, None).await?;
        self.check_only_reads(&binding)?;
        let binding = binding.form(false).clone();
        let context = Context::new(params, self.now());
        let data = self.data();
        data.replay.note_query(&binding);
        let snapshot = data.workspace.step().position;
        if !data.has_written()
            && !data.view_reads.is_full()
            && let Some(read) = &binding.view_read
            && !read.goes_by_log()
            && !read.is_cheap()
            && let Some((answer, room)) = self.read_view(read, params, snapshot).await?
            && (answer.since <= snapshot
                || (is_first && self.move_snapshot(answer.since, &binding).await?))
        {
            match self.is_read_committed() {
                true => self.data().workspace.uses(&binding.relations),
                false => self.data().view_reads.push(&binding, params),
            }
            return answer.rows.map(|rows| Rows::cached(rows, room));
        }
        self.worker.metrics().one_off_reads.inc();
        self.begin_statement(false).query(&binding, &context).await.map(Rows::streamed)
    }

    pub(crate) async fn write_in_transaction(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Outcome> {
        let is_fresh = self.pinned_catalog().is_none() || self.is_read_committed();
        match statement.last_binding().whole().is_some_and(|it| self.may_go_by_locks(it)) {
            true => self.ensure_unproved_snapshot().await?,
            false => self.ensure_snapshot().await?,
        }
        let binding = self.admit(statement, Some(input)).await?;
        self.check_read_in_parts(&binding, input.params())?;
        let outcome = match self.has_changed_catalog() {
            true => Box::pin(self.write_in_migration(statement, binding, input)).await,
            false => self.write_for_replay((statement, binding), input, is_fresh).await,
        };
        if self.locks_its_writes() {
            self.relation_locks.end_statement();
        }
        outcome
    }

    pub(crate) async fn set_constraints(
        &mut self,
        names: &[(weir_plan::NamespaceId, String)],
        deferred: bool,
    ) -> Result<()> {
        if self.transaction.is_none() {
            self.warn_outside_block("SET CONSTRAINTS");
            return Ok(());
        }
        self.ensure_snapshot().await?;
        Box::pin(self.follow_schema()).await?;
        self.data().workspace.transaction.set_constraints(names, deferred)?;
        Box::pin(self.check_references(Due::Now)).await
    }

    /// Locks the parents of the deferred foreign keys that are `due`.
    pub(super) async fn lock_parents(&mut self, due: Due) -> Result<()> {
        let (guard, is_serializable) = (self.guard.clone(), !self.is_read_committed());
        // Each turn but the last takes a lock that the next one has.
        while self.data().workspace.transaction.has_unlocked_parents() {
            let mut turn = self.grant.turn_to_write();
            let transaction = &mut self.data().workspace.transaction;
            let (start, trial) = (transaction.savepoint(), transaction.begin_trial());
            let find = async {
                while let Err(error) = transaction.want_parents(due).await {
                    turn.wait_after(error).await?;
                }
                Ok(())
            };
            let found = guard.run(find).await;
            let (wanted, reads) =
                (transaction.take_wanted_locks(&start).await, transaction.reads());
            transaction.keep(trial, false);
            found.map_err(expired)?;
            let RowsLocked { changed, reads: of_locks } =
                self.lock_wanted(&wanted, &reads, false).await?;
            match changed {
                Some(changed) => self.refresh_to(changed).await?,
                None if is_serializable => break,
                None => return self.data().workspace.rely_on_locks(of_locks, &reads),
            }
        }
        Ok(())
    }

    /// Checks the deferred foreign keys that are `due`.
    pub(super) async fn check_references(&mut self, due: Due) -> Result<()> {
        Box::pin(self.lock_parents(due)).await?;
        let (guard, began) = (self.guard.clone(), Instant::now());
        let mut turn = self.grant.turn_to_write();
        if self.is_read_committed() {
            // Its locks keep true whatever the check finds.
            self.renew_snapshot().await?;
            let transaction = &mut self.data().workspace.transaction;
            let trial = transaction.begin_trial();
            let result = guard.run(check_in_turn(transaction, due, &mut turn)).await;
            let looked_up = transaction.reads();
            transaction.keep(trial, false);
            self.data().workspace.rely_on_locks(Vec::new(), &looked_up)?;
            return result.map_err(expired);
        }
        let transaction = &self.data().workspace.transaction;
        let result = guard.run(check_in_turn(transaction, due, &mut turn)).await;
        self.note_work(began);
        self.confirm(result).await
    }

    /// `result`, unless it is an error that a newer snapshot might not have given.
    pub(super) async fn confirm<T>(&mut self, result: Result<T>) -> Result<T> {
        match result {
            // A constraint may have been broken only by rows that are gone by now.
            Err(error) if depends_on_rows(&error) => {
                let data = self.data();
                // One that has only read takes its place in the order at its snapshot, where the error was true.
                if !data.has_written() {
                    return Err(error);
                }
                let (mut validation, run) = (data.workspace.validation(), data.run());
                if data.has_unlocked_writes {
                    validation.unchanged = data.workspace.transaction.locks_without_changes();
                }
                // A batch is run again until this holds, which on a busy table takes read locks.
                let refusal = match self.in_block() {
                    true => self.worker.submit(validation).await,
                    false => {
                        let (contention, guard) = (&mut self.locks.contention, &self.guard);
                        self.worker.contend(validation, (run, Retry::Ours), contention, guard).await
                    }
                }
                .err();
                Err(self.refused(refusal.ok_or_else(|| error.clone())?).await)
            }
            result => result.map_err(expired),
        }
    }
}

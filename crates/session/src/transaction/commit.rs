//! The end of a transaction.

use std::time::Duration;

use weir_cluster::{CommitRequest, Notification};
use weir_exec::Due;
use weir_log::Refusal;
use weir_txn::commit::Committing;
use weir_txn::contention::Retry;
use weir_txn::follow::concurrent_change;
use weir_txn::pace;
use weir_txn::workspace::Observed;
use weir_types::{Error, Position, Result};

use super::expired;
use super::snapshot::Data;
use crate::Session;

impl Session {
    /// Commits the transaction that a batch has opened.
    pub async fn commit_implicit(&mut self) -> Result<()> {
        if !self.in_implicit_transaction() {
            return Ok(());
        }
        // The client may have taken its time since the last statement.
        self.start_clock();
        self.portals.close_unheld();
        self.commit().await
    }

    /// About what it costs to pack the transaction's writes, or to undo and free them.
    pub(crate) fn fuel_to_end(&self) -> u64 {
        // That is about two units for each byte that they take.
        2 * self.executor().map_or(0, weir_exec::Transaction::bytes_copied_on_write) as u64
    }

    pub(crate) async fn commit(&mut self) -> Result<()> {
        self.try_commit().await.inspect_err(|_| {
            self.has_lost_block = self.in_block();
            self.roll_back();
        })
    }

    async fn try_commit(&mut self) -> Result<()> {
        pace(self.fuel_to_end()).await;
        if self.executor().is_some() && self.data().is_torn {
            return Err(concurrent_change());
        }
        if self
            .transaction
            .as_ref()
            .and_then(|open| open.data.as_ref())
            .is_some_and(Data::has_written)
        {
            self.confirm_role().await?;
        }
        self.confirm_schema_reads().await?;
        if self.executor().is_some_and(weir_exec::Transaction::has_deferred) {
            Box::pin(self.check_references(Due::AtCommit)).await?;
        }
        if self.path().temporary.is_some() && self.has_written() {
            Box::pin(self.delete_rows_at_commit()).await?;
        }
        if self.path().temporary.is_some() && self.has_changed_catalog() {
            Box::pin(self.drop_tables_at_commit()).await?;
        }
        let data = self.transaction.as_mut().and_then(|open| open.data.take());
        if let Some(Data { provisional, draft, workspace, .. }) = &data {
            provisional.account(
                draft.as_ref(),
                &workspace.transaction,
                self.is_read_committed(),
            )?;
        }
        let notifications = self.transaction.as_ref().map(|open| open.actions.notifications());
        let (notifications, mut position) = (notifications.unwrap_or_default(), None);
        if let Some(data) = data.filter(Data::has_written) {
            position = Some(Box::pin(self.commit_data(data, notifications)).await?);
        } else if !notifications.is_empty() {
            position = Some(Box::pin(self.commit_without_data(notifications)).await?);
        } else if self.locks.locker.is_in_transaction() || self.relation_locks.is_explicit {
            Box::pin(self.commit_without_data(notifications)).await?;
        }
        self.floor = self.floor.max(position.unwrap_or_default());
        let actions = self.transaction.take().map(|open| open.actions);
        self.floor = self.floor.max(self.locks.locker.floor());
        self.locks.locker.end_transaction();
        self.release_unlocked().await;
        (self.locks.is_batch_locking, self.locks.is_batch_final) = (false, false);
        self.relation_locks.release();
        self.lost_locks = Default::default();
        self.note_present();
        self.settings.end_transaction();
        if let Some(actions) = actions.filter(|actions| !actions.is_empty()) {
            Box::pin(self.carry_out(actions, position)).await;
        }
        Ok(())
    }

    /// Deletes every row of `tables`, whatever the role may do.
    pub(crate) async fn delete_all_rows(&mut self, tables: &[weir_types::TableId]) -> Result<()> {
        let guard = self.guard.clone();
        guard
            .run(self.data().workspace.transaction.truncate(tables))
            .await
            .map(drop)
            .map_err(expired)
    }

    /// Ends a transaction that has only taken locks or notified. Its client may have acted on those locks, and must learn if they were lost.
    async fn commit_without_data(&mut self, notifications: Vec<Notification>) -> Result<Position> {
        let (stream, run) = (self.worker.stream(), (Duration::ZERO, Retry::Clients));
        let mut empty = CommitRequest::new(stream.next_id(), stream.head().position);
        empty.notifications = notifications;
        self.relation_locks.check_held()?;
        self.relation_locks.end_with(&mut empty)?;
        Ok(self.worker.contend(empty, run, &mut self.locks.contention, &self.guard).await?)
    }

    async fn commit_data(
        &mut self,
        data: Data,
        notifications: Vec<Notification>,
    ) -> Result<Position> {
        let (guard, run) = (self.guard.clone(), data.run());
        let retry = if self.in_block() { Retry::Clients } else { Retry::Ours };
        let position = if let Some(load) = data.load {
            let observed = Observed { notifications, ..data.workspace.observed() };
            Box::pin(load.commit(guard, observed, self.relation_locks.take())).await?
        } else if let Some(draft) = data.draft {
            // Boxed, or every statement's future would have room for a migration's.
            let transaction =
                Committing::new(data.workspace, self.now(), retry).notifying(notifications);
            Box::pin(self.commit_migration(draft, transaction, run)).await.map_err(expired)?
        } else {
            let transaction =
                Committing::new(data.workspace, self.now(), retry).notifying(notifications);
            let locks = &mut self.relation_locks;
            transaction
                .commit((run, &mut self.locks.contention), locks, &guard)
                .await
                .map_err(expired)?
        };
        self.worker.metrics().writes.inc_by(data.writes);
        Ok(position)
    }

    pub(super) async fn refused(&mut self, refusal: Refusal) -> Error {
        if let Refusal::Conflict { at } = refusal {
            // A client that tried again at once could get a snapshot from before its rival.
            self.worker.catch_up(at).await;
        }
        expired(refusal.into())
    }

    pub(crate) fn roll_back(&mut self) {
        self.locks.locker.end_transaction();
        self.undo();
    }

    /// Like [`roll_back`](Self::roll_back), but keeps the transaction's row locks for another run.
    pub(super) fn undo(&mut self) {
        self.end_reads();
        self.locks.has_lost_in_queue = false;
        if let Some(open) = self.transaction.take() {
            // Only after a commit that has lost may its client run it again.
            if open.explicit && open.data.is_some() {
                self.locks.locker.release_brief();
            }
            // A batch may be run again, and keeps its weak locks so that its statements then mean the same.
            let locks = &self.relation_locks;
            if open.explicit || locks.unlock().is_some() || locks.has_lapsed() {
                self.relation_locks.release();
            }
            self.note_present();
            self.lost_time = Some(open.began);
            self.settings = open.settings;
        }
    }
}

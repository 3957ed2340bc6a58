//! A statement locks its relations, and is bound to their latest definitions.
//!
//! If one has changed since the transaction's snapshot, or the statement had to wait for it, the transaction is
//! [refreshed](super::refresh) first. Should that fail, one that has only read stays at its snapshot and goes on reading
//! there, and one that writes gets `40001`.
//!
//! A transaction that cannot write takes no lock and never waits. Nor does a batch until its first write or its first
//! replies: it can be run again if a relation changes under it.

use std::sync::Arc;

use tokio::time::Instant;
use weir_plan::{ObjectId, Relations};
use weir_sql::Statement;
use weir_txn::activity::LockWait;
use weir_txn::follow::concurrent_change;
use weir_txn::outcome::Outcome;
use weir_txn::relation_locks::Patience;
use weir_txn::schema::phases::difference;
use weir_txn::statement::{Binding, Prepared};
use weir_types::{Error, Result};

use super::snapshot::Data;
use crate::control::outside_block;
use crate::settings::RESTORE_RUN;
use crate::{Input, Session};

impl Session {
    /// Binds a statement of a transaction that has a snapshot, and locks its relations. A write has its `input`.
    pub(crate) async fn admit(
        &mut self,
        statement: &Prepared,
        input: Option<&Input>,
    ) -> Result<Arc<Binding>> {
        loop {
            let binding = match input {
                Some(input) => self.binding_of_write(statement, input).await,
                None => self.current_binding(statement).await,
            };
            match binding {
                Ok(binding) if self.secure(&binding).await? => match &binding.followed {
                    Some(tables) if !Box::pin(self.meet_upstream((&binding, tables))).await? => {}
                    _ => {
                        if binding.reads_catalog {
                            self.note_schema_read(None);
                        }
                        return Ok(binding);
                    }
                },
                Ok(_) => {}
                Err(error) => Box::pin(self.follow_schema_after(error)).await?,
            }
        }
    }

    /// Locks the relations of `binding`, and says whether it is still good. Otherwise its statement must be bound again.
    pub(crate) async fn secure(&mut self, binding: &Binding) -> Result<bool> {
        let only_reads = matches!(
            binding.statement,
            Statement::Query { locking: false, .. } | Statement::CopyOut { .. }
        );
        let is_exempt = only_reads && !self.locks_what_it_reads() || self.is_restoring();
        let is_lock = matches!(binding.statement, Statement::Lock { .. });
        if self.is_read_only() && !is_lock && !self.locks_what_it_reads() {
            return self.relation_locks.check_held().map(|()| true);
        }
        let mut is_due = !is_exempt && self.lock_relations(binding).await?;
        let keeps_snapshot = self.is_read_only() && !self.is_read_committed();
        let Some(data) = self.transaction.as_mut().and_then(|open| open.data.as_mut()) else {
            return Ok(Arc::ptr_eq(&binding.catalog, &self.catalog())
                || !Relations::changed(&binding.catalog, &self.catalog())
                    .conflicts_with(&binding.relations));
        };
        // The system tables would go on showing the old schema, beside rows that a migration has moved since.
        if is_lock && keeps_snapshot && !data.has_written() {
            return Ok(true);
        }
        if data.draft.is_some() {
            is_due |= Box::pin(self.lock_for_draft(&binding.relations)).await?;
        }
        let is_outdated = self.data().changed_relations().conflicts_with(&binding.relations);
        if !is_due && !is_outdated {
            return Ok(true);
        }
        let step = Box::pin(self.guard.run(self.worker.latest())).await?;
        if is_outdated && (!only_reads || self.data().has_written()) {
            return self.refresh(step).await.map(|()| false);
        }
        self.try_refresh(step).await.map(|has_moved| !has_moved)
    }

    /// A restore takes no locks, so that one which has stalled does not hold up its next run.
    pub(crate) fn is_restoring(&self) -> bool {
        self.settings.current.get(RESTORE_RUN).is_some_and(|run| !run.is_empty())
    }

    fn locks_what_it_reads(&self) -> bool {
        let Some(open) = &self.transaction else { return false };
        let may_write = || !open.read_only && self.catalog().may_write(self.role());
        open.data.as_ref().is_some_and(|data| data.has_written())
            || (open.explicit || open.is_rerun || self.whole_block.is_some()) && may_write()
    }

    /// Locks the relations that a batch has read, if they are free, since its client is about to see the rows.
    /// Fails with `40001` if a migration has changed one meanwhile.
    pub(super) fn lock_relations_read(&mut self) -> Result<()> {
        if self.is_read_only() || self.is_restoring() || !self.catalog().may_write(self.role()) {
            return Ok(());
        }
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        let of_data = data.filter(|data| !data.has_written()).map(Data::relations_read);
        let Some(read) = of_data.or_else(|| self.batch_relations()) else { return Ok(()) };
        // It may be a lone read, which never waits for a migration.
        if !self.relation_locks.try_share(&read) {
            return Ok(());
        }
        let known = self.batch.as_ref().map(|batch| batch.catalog()).or(self.snapshot_catalog());
        let (known, head) = (known.expect("it has read"), self.worker.stream().head());
        let latest = &head.state.catalog;
        let has_changed = known.version() != latest.version()
            && Relations::changed(known, latest).conflicts_with(&read);
        if has_changed && self.may_start_over() { Err(concurrent_change()) } else { Ok(()) }
    }

    /// Says whether others may have changed the relations' rows while it took the locks.
    async fn lock_relations(&mut self, binding: &Binding) -> Result<bool> {
        self.relation_locks.check_held()?;
        let (mut weak, strong) = (binding.relations.weak(), binding.relations.strong());
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        // What it has read as a batch is not locked yet.
        if let Some(data) = data.filter(|data| !data.has_written()) {
            weak.extend(data.relations_read().iter());
        }
        let nowait = matches!(binding.statement, Statement::Lock { nowait: true, .. });
        // A `COPY` by itself is no migration, and could not be run again after a deadlock.
        let may_migrate = self.in_block() || !matches!(binding.statement, Statement::CopyIn(_));
        let mut is_due = may_migrate
            && !self.lost_locks.is_empty()
            && Box::pin(self.retake_lost_locks(&weak)).await?;
        let new = weak.without(self.relation_locks.weak());
        if !self.relation_locks.try_share(&weak) {
            if nowait {
                return Err(self.relation_locks.not_available(&weak));
            }
            Box::pin(self.wait_to_share(&weak)).await?;
            is_due = true;
        } else if !new.is_empty() && self.is_read_committed() && self.executor().is_some() {
            // Their last holder may have committed since the statement took its snapshot, and nothing will validate that.
            let snapshot = self.data().workspace.step().clone();
            is_due |= self.relation_locks.were_excluded_since(&new, &snapshot.state);
        }
        if !strong.is_empty() {
            is_due |= !self.relation_locks.strong().covers(&strong);
            let patience = if nowait { Patience::NoWait } else { Patience::Unlimited };
            let _waiting = self.guard.activity.waiting(LockWait::Relation);
            let locked = self.relation_locks.lock(&strong, true, patience);
            Box::pin(self.guard.wait(Instant::now(), locked)).await?;
        }
        Ok(is_due)
    }

    /// Takes the weak locks `wanted`, which are not free.
    pub(crate) async fn wait_to_share(&mut self, wanted: &Relations) -> Result<()> {
        // Their holder may need the rows that this session's read locks keep.
        self.locks.contention.release();
        let _waiting = self.guard.activity.waiting(LockWait::Relation);
        self.guard.wait(Instant::now(), self.relation_locks.share(wanted)).await
    }

    /// Waits for any transaction that has restarted or narrowed a sequence among `used`. Their locks last until the transaction or
    /// the batch ends, so that no draw comes between the check of new bounds and its commit.
    pub(crate) async fn lock_sequences(&mut self, used: &Relations) -> Result<()> {
        let wanted = used.iter().filter(|(id, _)| matches!(id, ObjectId::Sequence(_))).collect();
        match self.relation_locks.try_share(&wanted) {
            true => Ok(()),
            false => self.wait_to_share(&wanted).await,
        }
    }

    /// `LOCK`. It takes no snapshot, so a transaction that begins with it sees all that the last holder wrote.
    pub(crate) async fn lock_explicitly(&mut self, statement: &Prepared) -> Result<Outcome> {
        if self.transaction.is_none() {
            return Err(outside_block("LOCK TABLE"));
        } else if self.pinned_catalog().is_some() {
            self.ensure_snapshot().await?;
        }
        self.guard.run(self.worker.latest()).await?;
        self.admit(statement, None).await?;
        self.relation_locks.is_explicit = true;
        self.relation_locks.end_statement();
        Ok(Outcome::done("LOCK TABLE"))
    }

    /// Whether the session is in a transaction that follows the schema, and that has changed since its snapshot.
    pub(crate) fn is_behind(&self) -> bool {
        let open = self
            .transaction
            .as_ref()
            .filter(|open| !open.failed && (!open.read_only || self.is_read_committed()));
        let known = open.and_then(|_| self.snapshot_catalog());
        known.is_some_and(|it| it.version() < self.worker.stream().head().state.catalog.version())
    }

    /// Refreshes the transaction if it can, and the schema has changed since its snapshot. Says whether it has.
    pub(super) async fn follow_schema(&mut self) -> Result<bool> {
        if !self.is_behind() {
            return Ok(false);
        }
        let step = self.guard.run(self.worker.latest()).await?;
        let known = &self.data().workspace.step().state.catalog;
        Ok(!difference(known, &step.state.catalog).is_empty() && self.try_refresh(step).await?)
    }

    /// Returns if a statement that failed to bind with `error` should be tried again, under a newer schema.
    pub(crate) async fn follow_schema_after(&mut self, error: Error) -> Result<()> {
        let is_retried = super::depends_on_rows(&error) && self.follow_schema().await?;
        if is_retried { Ok(()) } else { Err(error) }
    }
}

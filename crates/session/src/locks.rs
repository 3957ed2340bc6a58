//! A session's row locks and advisory locks, and when they end.
//!
//! What is run again must have had no effect yet. So a batch that has read or written keeps an advisory lock that it
//! unlocks until it has committed. But it must not wait for anything meanwhile, since that might wait for the lock. So
//! before the unlock it locks the rows that it has written. If it then has to wait, for a lock, a sleep or its
//! client, it releases the advisory lock, and is not run again.

use weir_expr::Expr;
use weir_sql::Statement;
use weir_txn::Gateway;
use weir_txn::contention::Contention;
use weir_txn::locks::{Locker, SessionLocks, StatementLocks};
use weir_txn::outcome::Outcome;
use weir_txn::statement::Outline;
use weir_types::{Position, Result};

use super::Session;

pub(super) struct Locking {
    pub locker: Locker,
    /// That of its latest transactions, which are taken for runs of one.
    pub contention: Contention,
    /// Whether the present batch has run anything but hits, which never touch the rest of this.
    pub is_used: bool,
    /// Whether that batch locks the rows that it writes.
    pub is_batch_locking: bool,
    /// Whether its client has waited for replies before its end, and so has made a transaction of it.
    pub is_interactive: bool,
    /// The advisory locks that the session had before it.
    pub before_batch: SessionLocks,
    /// Whether it has done something with those that another run could not take back.
    pub is_batch_final: bool,
    /// Whether its earlier reads have changed while it waited for a row, which it now has.
    pub has_lost_in_queue: bool,
    /// Whether they have changed since its snapshot, which lacks what the last holder of one of its locks wrote.
    pub is_behind_its_locks: bool,
    /// Whether it may hold a lock for which others take turns: an advisory one, or that of a row which is not its own.
    pub is_in_turn: bool,
    /// Whether it has drawn from a sequence meanwhile.
    pub has_drawn_in_turn: bool,
    /// See [`Session::note_unseen`].
    pub is_unseen: bool,
}

impl Locking {
    pub fn new(gateway: &Gateway) -> Locking {
        let locker = Locker::of_session(gateway);
        let (is_used, is_batch_locking, is_interactive, before_batch) = Default::default();
        let contention = Contention::new(locker.clone());
        Locking {
            locker,
            contention,
            is_used,
            is_batch_locking,
            is_interactive,
            before_batch,
            is_batch_final: false,
            has_lost_in_queue: false,
            is_behind_its_locks: false,
            is_in_turn: false,
            has_drawn_in_turn: false,
            is_unseen: false,
        }
    }

    /// To be called when a batch has ended, and left no transaction open.
    pub fn end_batch(&mut self) {
        if std::mem::take(&mut self.is_used) {
            self.locker.end_batch();
            if self.is_interactive {
                self.contention.release();
            }
        }
        (self.is_batch_locking, self.is_interactive, self.is_batch_final) = Default::default();
        (self.is_behind_its_locks, self.has_drawn_in_turn, self.is_unseen) = Default::default();
        self.is_in_turn = false;
    }
}

/// Whether `expr` calls `pg_advisory_unlock` or the like.
fn has_unlock(expr: &Expr) -> bool {
    expr.contains(&|it| matches!(it, Expr::Call(function, _) if function.name().starts_with("pg_advisory_unlock")))
}

/// Whether each unlock of a write could come before it locks any row in PostgreSQL. Any row of an `UPDATE` or a `DELETE`
/// may be its first. But an unlock in `RETURNING`, or in a later row of an `INSERT`, may be meant to follow a write.
pub(super) fn unlocks_before_its_rows(binding: &Outline, result: &Result<Outcome>) -> bool {
    let (returning, may_be_first) = match (&binding.statement, result) {
        (Statement::Update(it), Ok(_)) => (&it.returning, true),
        (Statement::Delete(it), Ok(_)) => (&it.returning, true),
        (Statement::Insert(it), Ok(Outcome::Done(tag))) => (&it.returning, tag.count == Some(1)),
        _ => return false,
    };
    may_be_first
        && binding.effects.unlocks
        && !returning.iter().flat_map(|it| &it.exprs).any(has_unlock)
}

/// Whether `binding` only reads and writes the rows of tables. It does not sleep, migrate or list locks.
pub(super) fn waits_only_for_locks(binding: &Outline) -> bool {
    use Statement::{Chain, CopyOut, Delete, Insert, Query, Update};
    let uses_rows = matches!(
        binding.statement,
        Query { .. } | CopyOut { .. } | Insert(_) | Update(_) | Delete(_) | Chain { .. }
    );
    uses_rows && !binding.effects.reads_system_table
}

impl Session {
    /// The means by which the running statement, which reads at `snapshot`, takes locks.
    pub(super) fn statement_locks(&self, snapshot: Position) -> Box<StatementLocks> {
        let (locker, guard) = (self.locks.locker.clone(), self.guard.clone());
        let (gateway, database) = ((*self.worker).clone(), self.path().database);
        let defers_unlocks = self.has_repeatable_work();
        Box::new(StatementLocks {
            locker,
            gateway,
            guard,
            database,
            snapshot,
            defers_unlocks,
            is_write: false,
        })
    }

    /// Whether it is in a batch that has used data.
    pub(super) fn has_repeatable_work(&self) -> bool {
        self.in_reads() || self.in_implicit_transaction() && self.executor().is_some()
    }

    /// Whether nothing that the session has done keeps its batch from being run again.
    pub fn can_run_again(&self) -> bool {
        let Locking { locker, before_batch, is_batch_final, .. } = &self.locks;
        self.has_run_in_order() && !is_batch_final && !locker.has_yielded(before_batch)
    }

    /// Says whether the client has yet to see any reply of its batch, all of which another run could replace.
    pub fn note_unseen(&mut self, is_unseen: bool) {
        self.locks.is_unseen = is_unseen;
    }

    /// Whether a conflict now would only have the batch run again.
    pub(super) fn may_start_over(&self) -> bool {
        self.locks.is_unseen && self.in_batch() && self.can_run_again()
    }

    /// Whether a batch that is the victim of a deadlock could be run again, and would first have freed all that others wait for.
    pub fn can_outlive_deadlock(&self) -> bool {
        self.in_implicit_transaction()
            && self.locks.before_batch.is_empty()
            && !self.has_changed_catalog()
            && self.relation_locks.strong().is_empty()
    }

    /// Frees the locks that such a batch would otherwise keep for its next run.
    pub fn leave_deadlock(&mut self) {
        (self.locks.has_lost_in_queue, self.locks.is_behind_its_locks) = (false, false);
        self.locks.contention.release();
        self.relation_locks.release();
    }

    /// Sees that nobody can tell the batch's locks from those that it would have in PostgreSQL by the `next` statement.
    pub(super) async fn lock_batch(&mut self, next: &Outline) -> Result<()> {
        self.promote_batch();
        self.locks.is_batch_locking = true;
        self.lock_earlier_writes().await?;
        match waits_only_for_locks(next) {
            true => self.locks.locker.offer_unlocked(),
            false => self.release_unlocked().await,
        }
        Ok(())
    }

    /// Releases the advisory locks that statements have unlocked.
    pub async fn release_unlocked(&mut self) {
        let locks = &mut self.locks;
        let released = locks.locker.release_unlocked();
        if released.is_empty() {
            return;
        }
        // One that the batch itself has taken would be taken again.
        if self.transaction.as_ref().is_some_and(|open| !open.explicit) {
            locks.is_batch_final |= released.iter().any(|lock| locks.before_batch.has(lock));
            locks.is_batch_locking |= locks.is_batch_final;
        }
        Box::pin(locks.locker.flush()).await;
    }

    /// Takes in what the running statement has learned from advisory locks. If it `has_ended`, and was a transaction
    /// of its own, so have the locks of that.
    pub(super) async fn note_locks(&mut self, has_ended: bool) {
        if self.locks.locker.has_unlocked() {
            match self.has_repeatable_work() {
                true => self.promote_batch(),
                false => self.release_unlocked().await,
            }
        }
        let locker = &self.locks.locker;
        self.notices.append(&mut locker.take_notices());
        if self.transaction.is_none() {
            self.floor = self.floor.max(locker.floor());
            if has_ended && self.batch.is_none() {
                locker.end_transaction();
                locker.flush().await;
            }
        }
    }
}

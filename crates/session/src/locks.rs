//! A session's row locks and advisory locks, and when they end.
//!
//! What is run again must have had no effect yet. So a batch that has read or written keeps an advisory lock that it
//! unlocks until it has committed. If anything else comes first, such as another statement, that might wait for the lock's next
//! holder. So the batch then locks the rows that it has written, releases the lock, and is not run again.

use weir_sql::Statement;
use weir_txn::Gateway;
use weir_txn::contention::Contention;
use weir_txn::locks::{Locker, SessionLocks, StatementLocks};
use weir_txn::statement::Prepared;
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
    }
}

impl Session {
    /// The means by which the running statement, which reads at `snapshot`, takes locks.
    pub(super) fn statement_locks(&self, snapshot: Position) -> Box<StatementLocks> {
        let (locker, guard) = (self.locks.locker.clone(), self.guard.clone());
        let (gateway, database) = ((*self.worker).clone(), self.path().database);
        let defers_unlocks = self.has_repeatable_work();
        Box::new(StatementLocks { locker, gateway, guard, database, snapshot, defers_unlocks })
    }

    /// Whether it is in a batch that has used data.
    fn has_repeatable_work(&self) -> bool {
        self.in_reads() || self.in_implicit_transaction() && self.executor().is_some()
    }

    /// Whether nothing that the session has done keeps its batch from being run again.
    pub fn can_run_again(&self) -> bool {
        self.has_run_in_order() && !self.locks.is_batch_final
    }

    /// Whether [`lock_batch`](Self::lock_batch) must come before the `next` statement.
    pub fn must_lock_batch(&self, next: &Prepared) -> bool {
        self.has_repeatable_work()
            && match next.binding.lock().statement {
                Statement::Begin(_) | Statement::StartTransaction(_) => true,
                Statement::Commit { .. } => false,
                _ => self.locks.locker.has_unlocked(),
            }
    }

    /// Makes the batch's locks what they would be in PostgreSQL by now.
    pub async fn lock_batch(&mut self) -> Result<()> {
        self.start_clock();
        self.promote_batch();
        self.locks.is_batch_locking = true;
        self.lock_earlier_writes().await?;
        self.release_unlocked().await;
        Ok(())
    }

    /// Releases the advisory locks that statements have unlocked.
    pub(super) async fn release_unlocked(&mut self) {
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

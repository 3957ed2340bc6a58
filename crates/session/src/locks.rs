//! A session's row locks and advisory locks, and when they end.

use weir_exec::Locks;
use weir_txn::Gateway;
use weir_txn::contention::Contention;
use weir_txn::locks::{Locker, SessionLocks, StatementLocks};
use weir_types::Position;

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
}

impl Locking {
    pub fn new(gateway: &Gateway) -> Locking {
        let locker = Locker::of_session(gateway);
        let (is_used, is_batch_locking, is_interactive, before_batch) = Default::default();
        let contention = Contention::new(locker.clone());
        Locking { locker, contention, is_used, is_batch_locking, is_interactive, before_batch }
    }

    /// To be called when a batch has ended, and left no transaction open.
    pub fn end_batch(&mut self) {
        if std::mem::take(&mut self.is_used) {
            self.locker.end_batch();
            if self.is_interactive {
                self.contention.release();
            }
        }
        (self.is_batch_locking, self.is_interactive) = (false, false);
    }
}

impl Session {
    /// The means by which the running statement, which reads at `snapshot`, takes locks.
    pub(super) fn statement_locks(&self, snapshot: Position) -> Box<dyn Locks> {
        let (locker, guard) = (self.locks.locker.clone(), self.guard.clone());
        let (gateway, database) = ((*self.worker).clone(), self.path().database);
        Box::new(StatementLocks { locker, gateway, guard, database, snapshot })
    }

    /// Takes in what the running statement has learned from advisory locks. If it `has_ended`, and was a transaction
    /// of its own, so have the locks of that.
    pub(super) async fn note_locks(&mut self, has_ended: bool) {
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

//! Transactions of several statements, explicit or implicit. They are serializable, unless they ask for
//! less [isolation].
//!
//! A transaction reads at one [snapshot]. If it only reads, that is its place in the order. If it writes, the log
//! [commits](commit) it only if nothing that it read has changed since. It locks the [relations] that it uses, so that
//! migrations wait for it, and it can [refresh] its snapshot to follow those that did not have to.

mod backup;
mod commit;
mod ddl;
mod isolation;
pub(crate) mod large_write;
mod refresh;
mod relations;
mod replay;
mod row_locks;
mod savepoints;
mod schema_reads;
mod skipping_cursor;
mod snapshot;
mod statements;
mod upstream;
pub(crate) mod whole_block;

use std::time::Duration;

use weir_exec::Recording;
use weir_sql::Isolation;
use weir_txn::statement::Source;
use weir_txn::writes::is_transient;
use weir_types::{Error, Result, SqlState};

use self::savepoints::Savepoint;
use self::snapshot::Data;
use super::control::outside_block;
use super::{Session, TransactionStatus};
use crate::settings::Settings;

/// The unit of the pause before a batch is run again, and how many of them it can grow to.
const PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSES: u32 = 50;
/// A batch that has lost so often locks the rows that it writes.
const LOSSES_BEFORE_LOCKS: u32 = 3;

pub(super) struct Transaction {
    /// Whether the client said BEGIN.
    pub explicit: bool,
    pub failed: bool,
    pub read_only: bool,
    pub isolation: Isolation,
    /// Whether it has run a query that needed no snapshot.
    pub has_queried: bool,
    schema_reads: schema_reads::SchemaReads,
    /// Whether it is a batch that has lost a conflict, and is being run again.
    is_rerun: bool,
    /// The value of `now()`.
    pub began: i64,
    /// What a rollback restores.
    settings: Settings,
    savepoints: Vec<Savepoint>,
    /// The subscriptions for which its snapshot has been made fresh.
    fresh_for: Vec<weir_plan::SubscriptionId>,
    data: Option<Data>,
    /// Whether it is a batch that [lags](crate::lag).
    pub lags: bool,
    pub actions: crate::listen::Actions,
}

/// To a transaction's client, a snapshot that is gone means the same as a conflict: run it again.
pub(super) fn expired(mut error: Error) -> Error {
    if error.code == SqlState::SNAPSHOT_TOO_OLD {
        error.code = SqlState::SERIALIZATION_FAILURE;
    }
    error
}

pub(super) fn depends_on_rows(error: &Error) -> bool {
    let stops =
        [SqlState::QUERY_CANCELED, SqlState::LOCK_NOT_AVAILABLE, SqlState::DEADLOCK_DETECTED];
    !is_transient(error) && !stops.contains(&error.code)
}

impl Session {
    /// Where the session stands.
    pub fn status(&self) -> TransactionStatus {
        match &self.transaction {
            None => TransactionStatus::Idle,
            Some(open) if open.failed => TransactionStatus::Failed,
            Some(_) => TransactionStatus::Open,
        }
    }

    /// Whether the client has said BEGIN, and not yet COMMIT or ROLLBACK.
    pub fn in_block(&self) -> bool {
        self.transaction.as_ref().is_some_and(|open| open.explicit)
    }

    /// Whether a batch has made reads, and nothing else so far.
    pub fn in_reads(&self) -> bool {
        self.batch.is_some()
    }

    /// Whether there is a transaction for [`commit_implicit`](Self::commit_implicit) to end.
    pub fn in_implicit_transaction(&self) -> bool {
        self.transaction.as_ref().is_some_and(|open| !open.explicit)
    }

    /// Whether the open transaction has changed anything.
    pub fn has_written(&self) -> bool {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.is_some_and(|data| data.has_written())
    }

    /// Whether it is a batch that has written rows without locking them.
    pub(crate) fn has_unlocked_writes(&self) -> bool {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.is_some_and(|data| data.has_unlocked_writes)
    }

    /// Whether a batch is open, of either kind.
    pub fn in_batch(&self) -> bool {
        self.in_reads() || self.in_implicit_transaction()
    }

    /// Starts a batch afresh after its `conflicts`-th conflict, once its rivals have had a turn.
    /// If its client `has_seen` any of its replies, it has the same time, draws and random numbers as before. But a value
    /// that it drew under a lock would no longer be in order with those of the lock's later holders.
    pub async fn give_way(
        &mut self,
        conflicts: u32,
        recording: &Recording,
        has_seen: bool,
    ) -> Result<()> {
        // From the back of the row's queue it would lose in the same way each time. But it must not keep a row while it
        // waits again for an advisory lock that it took before that.
        let has_missed_floor = std::mem::take(&mut self.locks.is_behind_its_locks);
        let (locks, has_ddl) = (&self.locks, self.has_changed_catalog());
        let has_waited =
            locks.has_lost_in_queue && !locks.locker.has_more_than(&locks.before_batch);
        match (has_waited || has_missed_floor)
            && !has_ddl
            && self.relation_locks.strong().is_empty()
        {
            true => self.undo(),
            false => self.roll_back(),
        }
        let replays = !std::mem::take(&mut self.locks.has_drawn_in_turn) && has_seen;
        self.locks.is_in_turn = false;
        self.last_values.rewind(recording, replays);
        match has_missed_floor {
            true => self.locks.locker.rewind_holding(&self.locks.before_batch),
            false => self.locks.locker.rewind(&self.locks.before_batch),
        }
        self.locks.is_batch_locking |= has_missed_floor;
        self.locks.is_unseen = !has_seen;
        self.locks.locker.check_held().and(self.locks.contention.check_hope())?;
        // Read locks are enough for one that reads much.
        let keeps_losing = self.locks.contention.count() >= LOSSES_BEFORE_LOCKS
            && !self.locks.contention.has_read_locks();
        self.locks.is_batch_locking |= keeps_losing || self.locks.contention.needs_row_locks();
        // Each run starts the clock anew, so a batch that does not get on is held to the deadline of its first.
        if conflicts == 1 {
            self.first_deadline = self.guard.deadline;
        } else if self.locks.contention.is_overdue() || conflicts > MAX_PAUSES {
            self.guard.deadline = self.first_deadline;
            self.guard.check()?;
        }
        if !self.locks.contention.has_read_locks() && !self.locks.is_batch_locking {
            tokio::time::sleep(self.worker.jitter(PAUSE * conflicts.min(MAX_PAUSES))).await;
        }
        let time = self.lost_time.take().filter(|_| has_seen);
        let open = self.open_implicit();
        open.began = time.unwrap_or(open.began);
        open.is_rerun = true;
        self.guard.interrupt.check()
    }

    /// The open transaction, after opening an implicit one if there is none.
    pub(crate) fn open_implicit(&mut self) -> &mut Transaction {
        let isolation = self.isolation();
        self.transaction.get_or_insert_with(|| {
            Box::new(Transaction {
                explicit: false,
                failed: false,
                read_only: self.settings.current.default_read_only(),
                isolation,
                has_queried: false,
                schema_reads: Default::default(),
                is_rerun: false,
                began: self.worker.now(),
                settings: self.settings.clone(),
                savepoints: Vec::new(),
                fresh_for: Vec::new(),
                data: None,
                lags: false,
                actions: Default::default(),
            })
        })
    }

    pub(crate) fn block(&mut self, what: &str) -> Result<&mut Transaction> {
        self.transaction
            .as_deref_mut()
            .filter(|open| open.explicit)
            .ok_or_else(|| outside_block(what))
    }

    pub(crate) fn check_not_failed(&self, source: &Source) -> Result<()> {
        if self.status() == TransactionStatus::Failed && !source.parsed.ends_failed_transaction() {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(SqlState::IN_FAILED_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    pub(crate) fn is_read_only(&self) -> bool {
        let default = || self.settings.current.default_read_only();
        self.transaction.as_ref().map_or_else(default, |open| open.read_only)
            || self.past().is_some()
    }

    pub(crate) fn check_writable(&self, verb: &str) -> Result<()> {
        if self.is_read_only() {
            let message = format!(
                "cannot execute {} in a read-only transaction",
                verb.trim_end_matches(" 0")
            );
            return Err(Error::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }
}

impl Transaction {
    /// As in PostgreSQL, one that has begun its work as read-only stays so. It has not locked what it has used.
    pub(crate) fn set_read_only(&mut self, read_only: bool) -> Result<()> {
        let refuse = |message| Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        if self.read_only && !read_only {
            if !self.savepoints.is_empty() {
                return refuse(
                    "cannot set transaction read-write mode inside a read-only transaction",
                );
            } else if self.data.is_some() || self.has_queried {
                return refuse("transaction read-write mode must be set before any query");
            }
        }
        self.read_only = read_only;
        Ok(())
    }
}

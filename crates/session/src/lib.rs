//! One client's state, and the way each kind of statement is run.
//!
//! The caller drives a session one statement at a time, and must [`abort`](Session::abort) it after
//! any error. A statement that is [alone](Company::Alone) outside a block is a transaction of its
//! own, and never fails for a conflict.
//!
//! A session chooses each read's `floor`, in position and in time. `listen` has `LISTEN`, `NOTIFY` and watches:
//! notifications ride in their commit's entry, and all watchers of one answer share a *topic*.

mod activity;
mod admission;
mod ahead;
mod batch;
mod configure;
mod control;
mod costs;
mod cursor;
mod effect;
mod execute;
mod explain;
mod floor;
mod formats;
mod identity;
mod lag;
mod listen;
mod literals;
mod load;
mod locks;
mod migrate;
mod orphans;
mod parts;
mod past;
mod prepare;
mod read;
mod recall;
mod sending;
pub mod settings;
mod shortcut;
mod slow_log;
mod standby;
mod temporary;
mod time;
mod transaction;
mod upstream;
mod upstream_schema;
mod upstream_settings;
mod view_reads;
mod worker;
mod write;

use std::sync::{Arc, Weak};

pub use formats::{Format, Formats};
use smol_str::SmolStr;
use tokio::time::Instant;
use weir_exec::LastValues;
pub use weir_exec::{Budget, Lease, Recording};
pub use weir_jobs::Load;
use weir_plan::Relations;
use weir_txn::grant::MemoryGrant;
pub use weir_txn::input::{Copying, Input};
use weir_txn::interrupt::Guard;
pub use weir_txn::interrupt::{Ending, Interrupt};
pub use weir_txn::memory::{Admission, AdmissionQueue};
pub use weir_txn::outcome::{
    CopyOut, Outcome, QUEUED_ROW_BYTES, Rows, Tag, UNCOUNTED_REPLY_BYTES, encoded_bytes,
};
pub use weir_txn::pace;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::running::RunningStatement;
pub use weir_txn::sessions::Registration;
pub use weir_txn::statement::{Prepared, Repetition, Script, Source};
use weir_types::{Error, HashMap, Notice, Position, Result, SqlState};
use weir_views::Sampler;
pub use worker::Worker;

use self::ahead::ReadsAhead;
use self::batch::ReadBatch;
use self::cursor::Portals;
pub use self::cursor::{Params, Portal};
pub use self::listen::Delivery;
pub use self::load::Gathered;
pub(crate) use self::recall::Recalled;
pub use self::sending::AnswerRoom;
use self::transaction::Transaction;
use crate::settings::{Reported, Settings};

/// Whether a statement shares an implicit transaction with others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Company {
    /// Nothing follows it in its batch. It joins a transaction that is open, but opens none.
    Alone,
    /// It opens one if need be, which lasts until [`Session::commit_implicit`].
    Batch,
    /// Like `Batch`, but for as long as the batch only reads, it is served as cheaply as lone reads
    /// are, and is only as fresh as they are. Such a batch is ended by [`Session::end_batch`].
    Pipeline,
}

/// Where a session stands between statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// In no transaction.
    Idle,
    /// In a transaction.
    Open,
    /// In a block that has failed, and takes only its own end.
    Failed,
}

/// One client's connection to a worker.
pub struct Session {
    worker: Worker,
    settings: Settings,
    custom_settings: settings::Custom,
    reported: Reported,
    /// A short name lies in the table itself, which spares each read a miss of the processor's cache.
    statements: HashMap<SmolStr, Arc<Prepared>>,
    unnamed: prepare::Unnamed,
    portals: Portals,
    transaction: Option<Box<Transaction>>,
    /// A transaction that has only made [pipelined](Company::Pipeline) reads. It stands in place of `transaction`.
    batch: Option<Box<ReadBatch>>,
    /// The latest position that the client has written at or been shown.
    floor: Position,
    /// Likewise the latest time.
    time_seen: i64,
    proofs: floor::Proofs,
    ahead: ReadsAhead,
    /// Reads that are not yet in the worker's counter, which every thread shares.
    uncounted_reads: u64,
    sampler: Sampler,
    statement_sampler: Sampler,
    /// How long the statement that is next has waited already, having been started ahead.
    waited: std::time::Duration,
    known_threshold: slow_log::KnownThreshold,
    batching: write::Batching,
    locks: locks::Locking,
    /// Those of its transaction, or of the autocommit write that it is running.
    relation_locks: RelationLocks,
    /// Those that its last migration lacked, if that lost a conflict.
    lost_locks: Relations,
    /// When the statement of a batch that was the first to lose would have timed out.
    first_deadline: Option<Instant>,
    /// The `now()` of the batch that has just been rolled back.
    lost_time: Option<i64>,
    last_values: LastValues,
    guard: Guard,
    grant: MemoryGrant,
    /// Whether the error that is about to be reported has ended a block.
    has_lost_block: bool,
    whole_block: Option<transaction::whole_block::WholeBlock>,
    /// Whether its batch is a simple query of several statements.
    is_in_script: bool,
    /// How many rows are first asked for of a query that starts now, if it may be [left before its end](parts).
    first_part: Option<usize>,
    /// Room for the last long text that was parsed, until the session rests.
    parsing: Option<Arc<Admission>>,
    /// Its place among the running statements, likewise.
    running: Option<RunningStatement>,
    answer_room: AnswerRoom,
    notices: Vec<Notice>,
    listening: Option<Box<listen::Listening>>,
    /// How many sessions its worker takes.
    max_connections: u32,
}

impl Session {
    /// A session with the default settings, which has seen nothing.
    pub fn new(worker: Worker) -> Session {
        Session {
            grant: worker.shares().statements.grant(),
            has_lost_block: false,
            whole_block: None,
            is_in_script: false,
            first_part: None,
            locks: locks::Locking::new(&worker),
            relation_locks: RelationLocks::new(&worker, 0),
            worker,
            settings: Settings::default(),
            custom_settings: Default::default(),
            reported: Reported::default(),
            statements: HashMap::default(),
            unnamed: prepare::Unnamed::Free,
            portals: Portals::default(),
            transaction: None,
            batch: None,
            floor: Position::default(),
            time_seen: i64::MIN,
            proofs: Default::default(),
            ahead: ReadsAhead::default(),
            uncounted_reads: 0,
            sampler: Sampler::default(),
            statement_sampler: Sampler::default(),
            waited: Default::default(),
            known_threshold: Default::default(),
            batching: write::Batching::default(),
            lost_locks: Relations::default(),
            first_deadline: None,
            lost_time: None,
            last_values: LastValues::default(),
            guard: Guard::default(),
            parsing: None,
            running: None,
            answer_room: AnswerRoom::default(),
            notices: Vec::new(),
            listening: None,
            max_connections: 0,
        }
    }

    /// The means to cancel this session's statements.
    pub fn interrupt(&self) -> &Interrupt {
        &self.guard.interrupt
    }

    /// What is worth prefetching for any statement, apart from the session itself.
    #[inline]
    pub fn addresses(&self) -> [usize; 3] {
        self.guard.addresses()
    }

    /// Fails if the running statement has been cancelled, or has timed out.
    pub fn check_guard(&self) -> Result<()> {
        self.guard.check()
    }

    /// Must be called whenever more arrives from the client, before any of it is run. One proof of
    /// freshness serves every read that had been sent when it was taken, and no other.
    pub fn input_arrived(&mut self) {
        self.proofs.end_turn();
        self.ahead.clear();
    }

    /// Lets go of what only a busy session needs. To be called before waiting for the client.
    pub fn rest(&mut self) {
        (self.parsing, self.running) = (None, None);
        self.ahead.clear();
        self.proofs.end_turn();
        self.count_unnamed();
        self.count_unnamed_portal();
        // The client may take its time over the rest of a batch.
        self.fix_batch_snapshot();
        self.count_reads();
    }

    fn count_reads(&mut self) {
        if self.uncounted_reads > 0 {
            self.worker.metrics().reads.inc_by(std::mem::take(&mut self.uncounted_reads));
        }
    }

    /// Memory for the rows that a statement brings, out of what all statements share.
    pub fn lease(&self) -> Lease {
        self.grant.budget().lease()
    }

    /// What the session's statements, cursors and portals are charged to.
    pub fn budget(&self) -> &weir_types::Budget {
        self.grant.budget()
    }

    /// A lease of its budget for the running read, which waits its turn for that.
    pub async fn charge_in_turn(&mut self, bytes: usize) -> Result<Lease> {
        self.guard.run(self.grant.charge_in_turn(bytes)).await
    }

    /// The room that it holds for the last long text that was parsed, until it [rests](Self::rest).
    pub fn parsing_room(&self) -> Weak<Admission> {
        self.parsing.as_ref().map_or_else(Weak::new, Arc::downgrade)
    }

    /// What a large message must pass before it is read from the client.
    pub fn admission_queue(&self) -> &AdmissionQueue {
        &self.worker.shares().messages
    }

    /// Notes that the batch is a simple query of several statements. As in PostgreSQL, no other may declare a cursor.
    pub fn begin_script(&mut self) {
        self.is_in_script = true;
    }

    /// Ends a batch, once any implicit transaction of it is over.
    pub fn end_batch(&mut self) {
        self.is_in_script = false;
        self.end_reads();
        if self.transaction.is_none() {
            self.portals.end_transaction();
            self.locks.end_batch();
            self.relation_locks.release();
        }
    }

    /// The start of a batch, for [`give_way`](Self::give_way) to go back to.
    pub fn record_batch(&mut self) -> Recording {
        self.lost_time = None;
        self.locks.before_batch = self.locks.locker.session_locks();
        self.last_values.record()
    }

    /// Gets the next batch of a result that streams.
    pub async fn fetch(&mut self, rows: &mut Rows) -> Result<()> {
        let began = Instant::now();
        let result = self.guard.run(rows.fetch()).await;
        self.note_work(began);
        self.note_locks(rows.is_finished()).await;
        let can_retry = self.transaction.is_some() && self.past().is_none();
        if can_retry { result.map_err(transaction::expired) } else { result }
    }

    /// Takes note of an error, which fails any transaction, and gives it as it is to be reported.
    pub fn abort(&mut self, error: Error) -> Error {
        let mut error = self.grant.excuse(error);
        self.conceal_values(&mut error);
        self.leave_batch();
        let was_in_block = std::mem::take(&mut self.has_lost_block) || self.in_block();
        // Only a client that has made a transaction expects 40001. All else that can be run again has been.
        if error.code == SqlState::SERIALIZATION_FAILURE
            && !was_in_block
            && !self.locks.is_interactive
        {
            error.code = SqlState::CANNOT_CONNECT_NOW;
        }
        // A lone statement loses its snapshot when this worker is behind replicas that restarted.
        if error.code == SqlState::SNAPSHOT_TOO_OLD {
            error.code = SqlState::CANNOT_CONNECT_NOW;
            error = self.past().map_or(error, |past| past.lost());
        }
        self.worker.metrics().count_error(&error);
        self.ahead.after_error();
        match &mut self.transaction {
            Some(transaction) if transaction.explicit => {
                transaction.failed = true;
                if error.code.as_str().starts_with("42") || crate::prepare::may_be_news(&error) {
                    self.note_schema_read(None);
                }
                self.release_since_savepoint();
            }
            _ => {
                self.portals.give_up_holding();
                self.roll_back();
            }
        }
        if self.transaction.as_ref().is_none_or(|open| open.depth() == 0) {
            self.relation_locks.release();
        }
        // A batch is not run again after this, so its rivals need wait no longer.
        if !was_in_block {
            self.locks.contention.release();
        }
        error
    }

    fn start_clock(&mut self) {
        let timeout = self.settings.current.statement_timeout;
        self.guard.deadline = timeout.map(|timeout| Instant::now() + timeout);
        self.guard.lock_timeout = self.settings.current.lock_timeout;
    }

    /// The value of `now()`.
    fn now(&self) -> i64 {
        let began = || self.transaction.as_ref().map(|transaction| transaction.began);
        self.past().map(|past| past.time).or_else(began).unwrap_or_else(|| self.worker.now())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.end_reads();
        self.rest();
    }
}

//! What a worker and the leader say to each other about locks.
//!
//! A worker's *lease* carries two numbered sequences: its operations, and the leader's outcomes. Each side repeats
//! whatever the other has not acknowledged, so any call may be lost or sent twice. Every call renews the lease.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_net::Address;
use weir_plan::Read;
use weir_types::Position;

use super::Lock;

/// No lock is given away until its worker has been silent for this long. A new leader counts from its own start.
pub const LEASE: Duration = Duration::from_secs(10);
/// About what a lock takes at the leader.
pub const LOCK_BYTES: usize = 192;

/// A worker's call. One with no operations waits a little for outcomes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockCall {
    /// Who calls.
    pub worker: Address,
    /// Names its lease.
    pub lease: CommitRequestId,
    /// Whether it begins that lease, and so gives up any earlier one.
    pub opens: bool,
    /// How many operations of the lease came before these.
    pub sent: u64,
    /// What to do, in order.
    pub operations: Vec<Operation>,
    /// How many outcomes of the lease the worker has had.
    pub received: u64,
    /// Whether claims of the lease are yet to be sent, or to be answered, besides those of a call that `opens` it.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub is_reclaiming: bool,
}

/// The leader's reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockReply {
    /// The leader's term, and its last committed position.
    pub stamp: Stamp,
    /// Absent if the leader does not have the lease.
    pub renewal: Option<Renewal>,
}

/// All that has happened to a worker's locks and that it may not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    /// Where the lease was opened. A late copy of its first call can open it again, with none of its locks.
    pub opened: Stamp,
    /// How many outcomes of the lease came before these.
    pub first: u64,
    /// Each with its owner, and the serial number of its request.
    pub outcomes: Vec<(LockOwner, u64, Outcome)>,
}

/// Something that one owner does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// Who does it.
    pub owner: LockOwner,
    /// The number of the owner's current transaction. A late commit of an earlier one must not use its locks.
    pub transaction: u64,
    /// What it does.
    pub action: Action,
}

impl Operation {
    /// About how many locks' worth of memory and work it takes.
    pub fn weight(&self) -> usize {
        1 + match &self.action {
            Action::Ask(_, Request::Acquire(Acquire { locks, reads, .. })) => {
                locks.len() + reads.iter().map(weight_of_read).sum::<usize>()
            }
            Action::Reclaim(_, locks) => locks.len(),
            Action::Ask(..) | Action::Release(_) => 0,
        }
    }
}

/// Likewise.
pub(super) fn weight_of_read(read: &Read) -> usize {
    let key_bytes = match read {
        Read::Key(_, key) | Read::Presence(_, key) => key.heap_size(),
        Read::Range(_, key, range) => {
            key.heap_size() + range.start.heap_size() + range.end.heap_size()
        }
        Read::Table(_) | Read::Schema(_) => 0,
    };
    1 + key_bytes / LOCK_BYTES
}

/// What an owner can do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// Makes a request with this serial number, which gets one [`Outcome`]. An owner has one at a time.
    Ask(u64, Request),
    /// Gives up locks.
    Release(Release),
    /// Asks a new leader for the locks that an earlier one confirmed as of a stamp. If that fails, they are
    /// [lost](Outcome::Lost). From format 5 on, they may come in several parts, and in [several calls](LockCall::is_reclaiming).
    Reclaim(Stamp, Vec<Held>),
}

/// What an owner can ask for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Locks.
    Acquire(Acquire),
    /// All locks, held and awaited.
    List,
    /// The waits-for graph.
    Waits,
    /// Those for whom the session with this pid waits. It needs format 5.
    WaitsOf(i32),
}

/// A request for locks, which are taken in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Acquire {
    /// What is wanted.
    pub locks: Vec<Lock>,
    /// What to do about one that is taken.
    pub on_conflict: OnConflict,
    /// The position at which the statement ran.
    pub snapshot: Position,
    /// What it read there. The grant says whether any of this has changed.
    pub reads: Vec<Read>,
    /// How long the locks last, if they are [brief](super::Purpose::is_brief).
    pub term: Duration,
}

/// What to do about a lock that is taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnConflict {
    /// Join its queue.
    #[default]
    Wait,
    /// Take none, and answer [`Outcome::Busy`].
    Fail,
    /// The locks are those of some candidates, each lock with one read. Take those of the first candidates
    /// that are neither locked nor changed.
    Skip {
        /// How many locks each candidate has.
        width: usize,
        /// The most candidates to take.
        count: usize,
    },
}

/// A lock that has been granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The lock.
    pub lock: Lock,
    /// The serial number of the request that took it.
    pub serial: u64,
    /// In a claim, the position after which its grant showed that its rows had not changed.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub since: Option<Position>,
}

/// Which of its locks an owner gives up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// Those of the request with this serial number, which is withdrawn if it still waits.
    Request(u64),
    /// Its transaction's, of the requests after this one.
    After(u64),
    /// This one.
    Lock(Lock),
    /// The brief ones.
    Brief,
    /// All but its session's.
    Committed,
    /// All, and any request.
    All,
    /// Its session's. It needs format 5.
    Session,
}

impl Release {
    /// Whether it ends the request with this `serial` number.
    pub fn withdraws(self, serial: u64) -> bool {
        [Release::All, Release::Request(serial)].contains(&self)
    }
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has its locks.
    Granted(Grant),
    /// It would have had to wait for this one.
    Busy(Lock),
    /// It would have waited for ever. These are the pids of the cycle, from its own on.
    Deadlock(Vec<i32>),
    /// The leader has no memory for so many locks.
    Full,
    /// The owner's earlier locks could not be reclaimed. This belongs to no request.
    Lost,
    /// The answer to [`Request::List`].
    Listed(Vec<LockStatus>),
    /// The answer to [`Request::Waits`]: the pid of each that waits, with that of one for whom it does. A negative
    /// number stands for a [group](super::Node::Group). The answer to [`Request::WaitsOf`] has none.
    Waits(Vec<(i32, i32)>),
}

/// What an owner learns with its locks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// If any of the request's reads has changed, a position from which a snapshot has that change.
    pub changed: Option<Position>,
    /// A snapshot from here on has the commits of those who held the locks before.
    pub floor: Position,
    /// One from here on has every write that the locks came too late for, those that took no lock included.
    pub position: Position,
    /// For [`OnConflict::Skip`], the numbers of the candidates that were taken.
    pub taken: Vec<usize>,
    /// The last time that a transaction gave up one of the locks with no commit.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub last_release: LockTime,
    /// Every later release comes after this.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub now: LockTime,
}

/// A moment at the lock table: where its leader's term began, and how many locks it had seen given up with no commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockTime(pub(super) Position, pub(super) u64);

/// A row of `pg_locks`. One stands for all the keys of a table that an owner holds at one strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockStatus {
    /// Who holds it or waits.
    pub owner: LockOwner,
    /// The lock, with its table in place of a key.
    pub lock: Lock,
    /// Whether it is on keys, and not on the whole table.
    pub is_on_keys: bool,
    /// Whether it is held.
    pub is_granted: bool,
}

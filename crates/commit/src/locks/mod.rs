//! Row locks and advisory locks. They live in the leader's memory, and are granted without an entry in the log.
//!
//! - [`index`] has the holders and the queues, and [`table`] grants and releases. Neither costs more in a longer queue.
//! - [`deadlock`] breaks the cycles that [`graph`] finds among those who wait.
//! - [`service`] speaks the [`protocol`] with the workers, a little at a time: it keeps their [`leases`], and lets them reclaim their
//!   locks from a new leader. [`holders`] tells that whom to wait for, and in which tables.
//! - The [checker](crate::Checker) holds back a commit that would change what another has locked, and releases a
//!   transaction's locks as soon as it has proposed its commit. The next holder is told once that is committed.
//!
//! A lock can be lost, with a lease or a leader. Two things keep that safe. A commit lists what it read, and is
//! checked as if there were no locks. And a commit that relies on locks is refused unless this leader has them.
//! A leader gives a lock back only if it cannot have lapsed: before any lock may be ignored, an entry
//! *revokes* those of its worker that the leader does not have.
//!
//! The transcripts in `tests/locks/` show each of these at work.

mod deadlock;
mod graph;
mod groups;
mod handovers;
mod held;
mod holders;
mod index;
mod leases;
mod lock;
mod postponed;
mod protocol;
mod revocations;
mod service;
mod table;
#[cfg(test)]
mod tests;

pub use graph::{Node, WaitGraph};
pub use held::HeldLocks;
pub use holders::LockNote;
pub(crate) use holders::{Area, Areas, Holders};
pub use lock::{AdvisoryKey, Lock, Purpose, Resource};
pub use protocol::{
    Acquire, Action, Grant, Held, LEASE, LOCK_BYTES, LockCall, LockReply, LockStatus, LockTime,
    OnConflict, Operation, Outcome, Release, Renewal, Request,
};
pub(crate) use revocations::Revocations;
pub(crate) use service::{LockService, LogView};
pub(crate) use table::Obstacle;

//! The one log that orders everything, and the stream that carries it to every worker.
//!
//! A few [`Voter`]s keep the log with Raft. Their leader checks each commit request for conflicts
//! before it proposes it, so the log holds only transactions that took effect. Each worker has a
//! [`Stream`]: committed entries and proofs of freshness come down a tree of workers, and
//! commit requests and reports are merged on their way up it.
//!
//! This crate knows rows only as keys that may conflict. It knows no SQL, shard or view.
//!
//! After every start a voter catches up before it takes part: with the other voters, and with the workers if
//! most voters have restarted too, unless a receipt in its machine's memory shows that it has lost nothing.
//! A few workers keep a [`LogCopy`] for that. The log itself says who holds each voter's seat. A leader that has no
//! majority, cannot be reached or cannot write gives up.
//!
//! The leader keeps the cluster's clock, hands out the values of sequences, and checks the room on the
//! workers' disks. It admits writes at the pace of most workers and of every shard's majority. A commit
//! request is applied at most once.

mod admin;
mod clock;
mod disk;
mod draws;
mod encoded;
mod enrolment;
mod fan_out;
mod folder_mark;
mod freshness;
mod log_copy;
mod pace;
mod protocol;
mod reach;
mod size;
mod stream;
mod voter;

pub use admin::{
    LogStatus, VoterRole, VoterStatus, drain, force_recovery, forget, forget_moved, init,
    replace_voter, shrink, status,
};
pub use disk::{
    FileDisk, LogDisk, PARTED_PREFIX, SimulatedDisk, create_durable_directory, parted_name,
};
pub use draws::{BlockSize, Drawn};
pub use enrolment::enrol;
pub use folder_mark::{FolderMark, MarkFiles};
pub use log_copy::LogCopy;
pub use log_copy::stopped::read_stopped_copy;
pub use protocol::{AskLoadedShards, Parting, Refusal};
pub use size::{
    CommitRequestSize, MAX_COMMIT_REQUEST_BYTES, check_decoded_row_size, check_row_size,
    is_too_large,
};
pub use stream::{Follower, Gap, LoadTest, LockLease, OnLoss, Step, Stream, StreamConfig};
pub use voter::{ReceiptFile, Voter};
pub use weir_commit::locks;

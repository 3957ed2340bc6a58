//! Transactions at a worker: from a bound statement to the log's verdict on its commit.
//!
//! A [`Workspace`](workspace::Workspace) runs statements on one snapshot, and a [`Gateway`] takes what they
//! read and wrote to the log. Once something that can take effect has been sent there, the answer is its real
//! outcome or `40003`. This crate knows nothing of sessions, or of how a migration is carried out.
//!
//! `relation_locks` has the worker's weak locks and the drain, and `locks` is the client of the leader's
//! table. Statements that do not fit in memory together take turns, both to start (`running.rs`) and to hold
//! rows (`grant.rs`).

pub mod activity;
pub mod commit;
pub mod contention;
mod draws;
pub mod follow;
pub mod followed;
pub mod footprint;
mod gateway;
pub mod grant;
pub mod input;
pub mod interrupt;
pub mod latency;
pub mod locks;
pub mod memory;
pub mod metrics;
pub mod outcome;
pub mod pins;
mod prefetch;
pub mod queries;
mod recent;
pub mod refresh;
pub mod relation_locks;
mod reread;
pub mod running;
pub mod schema;
mod sequences;
pub mod sessions;
pub mod size;
pub mod statement;
#[doc(hidden)]
pub mod testing;
pub mod whereabouts;
pub mod workspace;
pub mod writes;

pub use gateway::{Config, Gateway, SystemTables};
use weir_types::{blocking, fuel};

/// Counts `fuel` for work that is about to be done, and first lets others run if the task has spent a slice.
/// If that makes its statement [long](blocking::once_long), the work is done on the blocking pool.
pub async fn pace(fuel: u64) {
    fuel::count(fuel);
    if blocking::is_slice_spent() {
        tokio::task::yield_now().await;
    }
}

//! Runs plans once, over a snapshot: one-off queries, writes and transactions.
//!
//! A [`Transaction`] sees one [`Snapshot`] with its own writes laid over it, and records what it
//! read, absence included. If none of that has changed when its changes reach the log, it is as if
//! it had run there. Nothing here knows of sockets, the log or SQL text.

mod chain;
mod constraint;
mod deferral;
mod effects;
mod memory;
mod overlay;
mod planned;
mod planner;
mod reads;
mod recheck;
mod run;
mod scope;
mod slices;
mod snapshot;
mod step;
mod transaction;
mod violation;
mod write;

pub use chain::Chain;
pub use deferral::Due;
pub use effects::{LastValues, SavedValues};
pub use memory::MemorySnapshot;
pub use planned::Planned;
pub use recheck::Recheck;
pub use snapshot::{Page, Snapshot};
pub use transaction::{RowStream, Savepoint, Transaction, Written};
pub use violation::{duplicate, orphan};
pub use weir_types::{Budget, Lease};

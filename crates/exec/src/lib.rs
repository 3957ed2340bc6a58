//! Plans queries and runs them over a snapshot: reads of views, one-off queries, writes and transactions.
//!
//! A [`Transaction`] sees one [`Snapshot`] with its own writes laid over it, and records what it
//! read, absence included. If none of that has changed when its changes reach the log, it is as if
//! it had run there. Nothing here knows of sockets, the log or SQL text.
//!
//! The planner carries tests and the wanted order down to indexes, and reads materializations where it can.
//! It keeps no statistics, but a query that joins whole tables samples them first. A query of tables is
//! planned as if it were a view, and so finds what was made for any. Cursors run the planner's steps in
//! batches no longer than a limit needs, and leave the filters and sums of a scan to the store. Whatever
//! holds rows draws on a `Budget`, and whatever computes them pauses when it has spent a slice of fuel.

mod basis;
mod calls;
mod caveat;
mod chain;
mod constraint;
mod cursor;
mod deferral;
mod effects;
mod explain;
mod limits;
mod lock_calls;
mod locked_rows;
mod locking;
mod materializations;
mod memory;
mod names;
mod open_queries;
mod overlay;
mod plan_cache;
mod planned;
mod planner;
mod program;
mod reads;
mod recheck;
mod sample;
mod scope;
mod skip_locked;
mod skipping_cursor;
mod slices;
mod snapshot;
mod step;
mod subplans;
mod transaction;
mod violation;
mod whereabouts;
mod write;

pub use crate::planner::query::{QueryPlan, Wanted};
pub use chain::Chain;
pub use cursor::groups::has_one_spelling;
pub use deferral::Due;
pub use effects::{LastValues, Recording, SavedValues};
pub use explain::{Explanation, Vertex, describe_index, describe_stored, diagram};
pub use lock_calls::{Locks, needs_locks};
pub use locked_rows::LockedRows;
pub use locking::{Trial, WantedLocks};
pub use materializations::{Materializations, Sources, Uncommitted};
pub use memory::MemorySnapshot;
pub use plan_cache::PlanCache;
pub use planned::Planned;
pub use planner::{KeysRead, advise, keys_read, pattern_of};
pub use program::Program;
pub use recheck::Recheck;
pub use skipping_cursor::SkippingCursor;
pub use snapshot::{Page, Snapshot};
pub use transaction::{RowStream, Savepoint, Transaction, Written, arrays_of};
pub use violation::{duplicate, orphan};
pub use weir_types::{Budget, Lease};
pub use whereabouts::Whereabouts;
pub use write::parts::{Part, Parts, is_too_many_rows};

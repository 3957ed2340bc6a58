//! The partially stateful dataflow: the operators of materializations, their holes and their upqueries.
//!
//! A materialization has no rows in the store and no changes in the log. A worker keeps those of its keys
//! that pay for themselves, and every other key is a hole, which a read fills by an upquery.
//!
//! `upquery` computes a batch of keys at one position, with a round trip for each level. `operators` work out
//! how the held keys change, with no I/O. Both fail by key. `Cells` is the cache of the rows of tables and of
//! materializations, which the follower brings from one position to the next. `keeper` has a costly key
//! computed once for the whole cluster.

mod amend;
mod asker;
mod backlog;
mod blocking;
mod bridge;
mod cache;
mod cell;
mod cells;
mod filter;
mod follower;
mod head;
mod hints;
mod hole;
mod keeper;
mod lanes;
mod limits;
mod live;
mod metrics;
mod miss;
mod operators;
mod patcher;
mod patience;
mod pins;
mod planted;
mod quantum;
mod read;
mod rent;
mod run;
mod shape;
mod tested;
mod toll;
mod upcoming;
mod upquery;
mod version;

pub use crate::asker::Asker;
pub use crate::blocking::{BlockingPool, Movable};
pub use crate::cache::{Cache, Weigh};
pub use crate::cells::{Cells, Tuning};
pub use crate::head::Version;
pub use crate::hole::Hole;
pub use crate::limits::{ENTRY_BYTES, MAX_HEAD_BYTES};
pub use crate::pins::Pin;
pub use crate::upquery::{Outcome, Upquerier, Upqueries};
pub use crate::version::{Current, Dependency, Versions};

//! The partially stateful dataflow: the operators of materializations, their holes and their upqueries.
//!
//! A materialization has no rows in the store and no changes in the log. A worker keeps those of its keys
//! that pay for themselves, and every other key is a hole, which a read fills by an upquery.
//!
//! `upquery` computes a batch of keys at one position, with a round trip for each level. `operators` work out
//! how the held keys change, with no I/O. Both fail by key. `Cells` is the cache of the rows of tables and of
//! materializations, which the follower brings from one position to the next. `keeper` has a costly key
//! computed once for the whole cluster.

mod admission;
mod asker;
mod cache;
mod cells;
mod dataflow;
mod fill;
mod flows;
mod follow;
mod hints;
mod keys;
mod limits;
mod operators;
mod owners;
mod peers;
mod planted;
mod serve;
mod tasks;
mod tuning;
mod upquery;

pub use crate::asker::Asker;
pub use crate::cache::{Cache, Weigh};
pub use crate::cells::{Cells, Current, Dependency, Pin, Version, Versions};
pub use crate::dataflow::{Config, Dataflow};
pub use crate::fill::Filler;
pub use crate::flows::{amend_head, hints_for};
pub use crate::follow::Follower;
pub use crate::limits::{ENTRY_BYTES, MAX_HEAD_BYTES};
pub use crate::serve::Warmer;
pub use crate::tasks::{BlockingPool, Movable};
pub use crate::tuning::Tuning;
pub use crate::upquery::{Outcome, Upquerier, Upqueries};

//! The partially stateful dataflow: the operators of materializations, their holes and their upqueries.
//!
//! A materialization has no rows in the store and no changes in the log. A worker keeps those of its keys
//! that pay for themselves, and every other key is a hole, which a read fills by an upquery.
//!
//! [`Cells`] is the cache of the rows of tables and of materializations. The [`Filler`] gets what it lacks, and the
//! [`Follower`] brings it from one position to the next. [`Dataflow`] puts them together.
//!
//! Each folder imports only those above it in this table. A test fails on any cycle.
//!
//! | Folder | Has | Must not know |
//! |---|---|---|
//! | `tasks`, `cache` | The blocking pool and ways to yield; a map of bounded size | Rows |
//! | `keys` | The shapes in which an index is read, patches, and the filter that drops changes to holes | Cells |
//! | `far` | The keys that a change can reach through other tables, as its write has noted them | Operators |
//! | `operators` | How held keys change, worked out with no I/O. A failure affects only its keys | Where rows come from |
//! | `upquery` | How a batch of keys is computed at one position, with a round trip for each level | Cells, workers' addresses |
//! | `cells` | The cache: heads, their versions, open holes, and the position reached | Who fills or patches it |
//! | `at_hand` | Cells and the store's resident rows, read as one | How a miss is filled |
//! | `funds`, `asker` | What the lookups of a flow may cost, and who wants a key | How the work is done |
//! | `admission` | Which keys become cells | How they are computed |
//! | `flows` | Runs of the operators: for the follower, to replay one key's changes, and for a transaction's own writes | Who answers their lookups |
//! | `owners` | Which worker holds a key, and the requests for it | How a key is computed |
//! | `fill` | The way of a miss: to the store, an owner or an upquery, and then into the cache | The follower |
//! | `follow`, `serve`, `scout` | Applying the stream; answering other workers; looking up a write's far keys | Each other |

mod admission;
mod asker;
mod at_hand;
mod cache;
mod cells;
mod dataflow;
mod far;
mod fill;
mod flows;
mod follow;
mod funds;
mod keys;
#[cfg(test)]
mod layers;
mod limits;
mod operators;
mod owners;
mod peers;
mod planted;
mod scout;
mod serve;
mod tasks;
mod tuning;
mod upquery;

pub use crate::asker::Asker;
pub use crate::at_hand::{AtHand, Ground};
pub use crate::cache::{Cache, Weigh};
pub use crate::cells::{
    Cells, Current, Dependency, Ledger, Pin, Version, Versions, bytes_by_index,
};
pub use crate::dataflow::{Config, Dataflow};
pub use crate::fill::Filler;
pub use crate::flows::amend_head;
pub use crate::follow::Follower;
pub use crate::limits::{ENTRY_BYTES, MAX_HEAD_BYTES};
pub use crate::scout::hints_for;
pub use crate::serve::{Preparation, Warmer};
pub use crate::tasks::{BlockingPool, Movable};
pub use crate::tuning::Tuning;
pub use crate::upquery::{Outcome, Upquerier, Upqueries};

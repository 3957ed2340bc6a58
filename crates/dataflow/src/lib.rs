//! Partially stateful dataflow: views that hold only the keys that are read, and keep those exact.
//!
//! An operator is a function from a key to a bag of rows, and keeps a *cell* of state for each key
//! that is held. Three rules make the whole thing right:
//!
//! 1. **A cell holds the cells that it consulted,** empty ones included, and lets go of them only
//!    when it goes itself. Only a reader's cell is ever evicted. So a change that meets a hole can
//!    be dropped: nothing that is held depends on it.
//! 2. **A cell equals its operator over what its inputs have delivered.** A fill is not special: it
//!    is a delta from nothing, and takes the path of any other.
//! 3. **What is missing is data.** An unanswered upquery travels down as a retractable count, beside
//!    the rows and the failed expressions. A cell whose count is zero is complete, and equals its
//!    query at the graph's position.
//!
//! A key that is not being changed needs no cells at all. It is *frozen*: only its answer is kept,
//! until a change reaches something that it consulted. A small key starts so, from a [`Computation`].
//!
//! Only a leaf ever sees two positions, when it rolls a reply forward. The graph does no I/O, reads
//! no clock and never waits.

mod cell;
mod compile;
mod computation;
mod delta;
mod diagram;
mod eviction;
mod explain;
mod frozen;
mod fuse;
mod graph;
mod interest;
mod map;
mod network;
mod operators;
mod output;
mod roots;
mod routes;
mod share;
mod sieve;
mod summary;
mod tripwires;
mod upquery;

pub use compile::{Compiled, compile};
pub use computation::{AtHand, Computation, Progress};
pub use delta::Delta;
pub use diagram::{Diagrams, Vertex};
pub use explain::explain;
pub use graph::{Graph, Stats};
pub use interest::Interest;
pub use operators::Leaders;
pub use output::{Answer, Holding, OutputId};
pub use share::{share, shared_roots};
pub use summary::{Links, Moment, Scan, Slicing, Summary};
pub use upquery::{MAX_UPQUERIES_OUTSTANDING, Upquery, UpqueryId};

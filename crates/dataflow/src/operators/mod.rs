//! The operators of materializations, and the graph that they form.
//!
//! An operator holds no rows. Its state is its [cells](crate::cells::Cell), and every key without one is a hole. A
//! [`Flow`] takes the changes of some entries through the graph, and gives the patches for the keys that are
//! kept. It does no I/O: what it must look up it asks as a [`Question`], and the answers may come in any order.
//!
//! Each operator can do two things, and its consumers need no more:
//! - *gather* the primary keys of its rows that may have changed, each with the position of the change;
//! - give one *row* as it is at any of the flow's positions, from what it was before them all.
//!
//! So rows are worked out only on demand, and a change to a hole is dropped at a [gate], before it has cost a lookup.

mod accounts;
mod arena;
mod boundary;
mod columns;
mod flow;
mod gate;
mod graph;
mod groups;
mod join;
mod lookups;
mod nodes;
mod output;
mod pairs;
mod paths;
mod payers;
mod referrers;
mod sides;
mod sieve;
mod stand_in;
mod state;
mod summed;
mod table;
#[cfg(test)]
pub mod tests;
mod visible;
mod window;
mod work;

pub use self::boundary::{Allowance, Fact, Finished, Kept, NextExtreme, Patches, Question};
pub use self::flow::Flow;
pub use self::graph::{Graph, Output};
pub use self::nodes::Nodes;
pub use self::table::patches_of;

//! Hints: a write carries the lookups that following it will take, so that they are made once and not by each worker.
//!
//! The gateway [rehearses](rehearsal) the write through its own operators, which are much like any other worker's.
//! What it has to look up goes through the log beside the changes, with the position at which it was true. Each worker
//! keeps the recent hints in a [table], and uses one only where its rows are sure not to have changed since.
//!
//! The leader checks no hint. One that is missing, stale or forgotten costs a lookup, and nothing else.

mod marks;
mod rehearsal;
mod table;

pub use self::rehearsal::{Rehearsal, can_be_hinted};
pub use self::table::{Hint, Hints};

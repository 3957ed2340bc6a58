//! The conflict check: a plain state machine, with no I/O and no clock.
//!
//! A transaction is accepted only if nothing that it read was written after its snapshot, so it
//! could as well have run alone at its position. When the check cannot be sure, it refuses. An update
//! of a row that has changed is redone on the [`latest`] one, if its client could not tell. And a queue's consumer may be
//! ordered before the producers of jobs that it has missed (`checker/searches.rs`).
//!
//! Every voter keeps a [`History`] of the committed entries, so a new leader has it ready. The
//! leader's [`Checker`] adds the entries that it has proposed since, and is thrown away with them.
//!
//! `locks` has the table of row locks and advisory locks, with its queues, its deadlocks and the workers'
//! leases.

mod checker;
mod encoded;
mod history;
mod latest;
pub mod locks;
mod marks;
mod ranges;
mod space;
mod span;
#[cfg(test)]
mod tests;
mod verdict;

pub use checker::{Checker, Proposal};
pub use encoded::Encoded;
pub use history::History;
pub use space::Rooms;
pub use span::Token;
pub use verdict::{Envelope, Refusal, Verdict};

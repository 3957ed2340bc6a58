//! Far keys: a change names the keys that it can reach through other tables, so that only their holders work on it.
//!
//! A vote changes the ranking of its story's topic, which the vote's row does not have. A [`Hop`] leads from one column of a
//! table to another, here from a story's id to its topic, and a [`Path`] is a chain of hops from a changed row to the first column
//! of a key. Workers [ask](wanted) for the paths that their gates have. A gateway follows those for each write, and the write
//! carries a [note](notes) of each hop: *at position q, the rows with this value have these values.* The leader checks nothing.
//!
//! # Why a change may be dropped
//!
//! A gate drops a change in a flow from `start` to `end` only if no key that its path names may have a cell. That is safe because
//! the path names every key whose rows the change can bear on, at any position of the flow:
//!
//! 1. **A path is a superset.** If a row of a table bears on a row of a materialization at some position, then that row's key
//!    is NULL, or the hops lead to it there. Hops go through tables and ignore filters, so nothing that they depend on is
//!    derived, or can be wrong behind a gate. `operators/paths.rs` keeps this, and every path also names NULL.
//! 2. **A note is about a value, and not about a change.** It is true at its position whatever became of the write: one that is
//!    refreshed, or redone by the leader on another row, finds no note for a value that is new. Values are compared whole.
//! 3. **Notes are widened.** At any position from the earlier of `q` and `start` up to `end`, a hop gives only values that
//!    the note has, or that a row which changed in that span had before or after. [`Recent`] has those rows. The span
//!    reaches the flow's end, and not only the change, since groups that have missed a change stay wrong until then.
//!    A value that is added in this way needs a note of its own for the next hop.
//! 4. **Anything else is unknown, and passes the gate:** a value with no note, too many values, and a span of which
//!    [`Recent`] lacks any part. That is so before a hop was wanted, after a restart or a gap, and across any change of the catalog,
//!    which is how rows come that no entry has.
//!
//! Far keys only choose the changes to work on. Rows are still worked out from all the changes to their tables, once for each
//! entry. A dropped change leaves the same trace for a new cell as any other, since it is tested in the same way.

mod links;
mod notes;
mod path;
mod recent;
mod scouting;
mod wanted;

use std::sync::Arc;

use weir_log::Step;
use weir_types::TableId;

pub use self::links::{Ends, Links};
pub use self::notes::{FORMAT, note_of_wants};
use self::notes::{Note, notes_in};
pub use self::path::{Hop, Hops, Path};
use self::recent::Recent;
pub use self::scouting::Scouting;
use self::wanted::Wanted;

/// What one worker has learned of far keys from the stream.
pub struct FarKeys {
    wanted: Wanted,
    recent: Recent,
}

impl FarKeys {
    /// One that widens notes by up to so many recent `changes`.
    pub fn new(changes: usize) -> FarKeys {
        FarKeys { wanted: Wanted::default(), recent: Recent::new(changes) }
    }

    /// Takes in the next `step`. It `is_renewed` if rows may have changed there without an entry.
    pub fn take_in(&mut self, step: &Step, is_renewed: bool) {
        self.recent.take_in(step, is_renewed);
        let mut is_changed = self.wanted.expire(step.entry.time);
        for note in notes_in(step) {
            if let Note::Wants(paths) = note {
                is_changed |= self.wanted.renew(paths, step.entry.time);
            }
        }
        if is_changed {
            self.recent.watch(self.wanted.hops());
        }
    }

    /// The paths that some worker wants followed from the rows of a `table`.
    pub fn paths_from(&self, table: TableId) -> Option<&Arc<[Path]>> {
        self.wanted.paths_from(table)
    }

    /// Whether a worker that wants a `path` should say so, at this `time` of the log.
    pub fn is_due(&self, path: &Path, time: i64) -> bool {
        self.wanted.is_due(path, time)
    }

    /// What a flow of all `steps` but the first may rely on, of some `hops` that are in order.
    pub fn links(&self, steps: &[Arc<Step>], hops: &[Hop]) -> Links {
        Links::of(steps, hops, &self.recent)
    }
}

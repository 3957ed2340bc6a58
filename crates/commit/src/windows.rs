//! The leader's part in moving windows of time.
//!
//! A move lists the rows that cross an edge, as its snapshot has them. Writes go on meanwhile, and neither
//! waits for the other: whichever comes second is derived again. A move is given the changes that it missed,
//! and a write is given the new time. Neither is needed unless a row that was written crosses an edge.

use std::collections::VecDeque;

use weir_cluster::{ClusterState, Submission};
use weir_derive::crossing;
use weir_plan::{Catalog, Derived, WindowTime};
use weir_types::{Change, PackedRow, Position};

use super::stored::suspended_by;

/// A move is refused if more than this is written to the sources of windows while it is on its way.
const MAX_BYTES: usize = 8 << 20;

/// The latest changes to the sources of windows.
pub struct Recent {
    /// All those after this position are here, unless the catalog has changed since.
    known_after: Position,
    /// Oldest first.
    changes: VecDeque<(Position, Change)>,
    bytes: usize,
}

impl Recent {
    pub fn new(known_after: Position) -> Recent {
        Recent { known_after, changes: VecDeque::new(), bytes: 0 }
    }

    /// Takes note of changes that were accepted `at` a position.
    pub fn record(&mut self, changes: &[Change], at: Position, catalog: &Catalog) {
        let sources = Vec::from_iter(catalog.windows().map(|(_, source, _)| source));
        for change in changes.iter().filter(|change| sources.contains(&change.table)) {
            // Copies, since the rows may share the memory of their whole submission.
            let [before, after] = [&change.before, &change.after]
                .map(|row| Some(PackedRow::from_bytes(row.as_ref()?.as_bytes().to_vec())));
            self.changes.push_back((at, Change { table: change.table, before, after }));
            self.bytes += size(change);
            while self.bytes > MAX_BYTES {
                let (at, oldest) = self.changes.pop_front().expect("the bytes are theirs");
                (self.known_after, self.bytes) = (at, self.bytes - size(&oldest));
            }
        }
    }

    /// Brings what `submission` says of the window time up to the end of the log, where the cluster has `state`.
    /// Says whether it must then be derived again. Gives `None` for a move that cannot be brought up to date.
    pub fn catch_up(&self, submission: &mut Submission, state: &ClusterState) -> Option<bool> {
        let Submission { snapshot, changes, commands, derived, .. } = submission;
        let (Derived { time, changes: derived, .. }, skip) = (derived, suspended_by(commands));
        if time.is_move() {
            (time.from == state.window_time && *snapshot >= self.known_after).then_some(())?;
            let crosses = crossing(&state.catalog, (time.from, time.to), &skip);
            let missed = self.changes.iter().rev().take_while(|(at, _)| at > snapshot);
            let listed = time.crossing.len();
            time.crossing.extend(missed.map(|(_, change)| change).filter(|c| crosses(c)).cloned());
            return Some(time.crossing.len() > listed);
        }
        let then = std::mem::replace(time, WindowTime::at(state.window_time)).from;
        let mut all = changes.iter().chain(&*derived);
        Some(then != time.to && all.any(crossing(&state.catalog, (then, time.to), &skip)))
    }
}

fn size(change: &Change) -> usize {
    let rows = change.before.iter().chain(&change.after).map(|row| row.as_bytes().len());
    size_of::<(Position, Change)>() + rows.sum::<usize>()
}

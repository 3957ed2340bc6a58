//! How much of the committed log may leave the voters. It does no I/O.

use std::collections::VecDeque;

use weir_cluster::{ClusterState, Entry};
use weir_types::Position;

/// Keeps back each write until a worker [holds](super) it, and with it all later entries.
///
/// To keep one back too long costs time. To let one through too soon can lose it.
pub struct Gate {
    applied: Position,
    /// Every write up to here is held.
    held: Position,
    /// The positions of the writes after that, in order.
    unheld: VecDeque<Position>,
    /// The last entry that has changed the cluster's state.
    last_command: Position,
}

impl Gate {
    /// For a log that starts at `base`. Stores have saved that much, so it has been through a gate.
    pub fn new(base: Position) -> Self {
        Self { applied: base, held: Position(0), unheld: VecDeque::new(), last_command: base }
    }

    /// Takes in the next `entry`, with the `state` after it.
    pub fn apply(&mut self, entry: &Entry, state: &ClusterState) {
        self.applied = self.applied.next();
        if state.requires_copies && entry.is_write() && self.applied > self.held {
            self.unheld.push_back(self.applied);
        }
        if entry.alters_state() {
            self.last_command = self.applied;
        }
    }

    /// Takes in that all up to `position` is held. Tells whether that is news.
    pub fn hold(&mut self, position: Position) -> bool {
        while self.unheld.pop_front_if(|write| *write <= position).is_some() {}
        let is_news = position > self.held;
        self.held = self.held.max(position);
        is_news
    }

    pub fn held(&self) -> Position {
        self.held
    }

    /// The last position that workers may be sent.
    pub fn shown(&self) -> Position {
        self.unheld.front().map_or(self.applied, |write| Position(write.0 - 1))
    }

    /// Whether some write is kept back.
    pub fn is_shut(&self) -> bool {
        !self.unheld.is_empty()
    }

    /// The last write that is kept back, of those up to `position`.
    pub fn last_kept_by(&self, position: Position) -> Option<Position> {
        self.unheld.iter().rev().find(|write| **write <= position).copied()
    }

    /// Where a proof of freshness may stop short, at a leader that has `applied` so much of its own term. Nobody has seen
    /// the rest, so no read need wait for that.
    ///
    /// A proof leaves out no command, since leases run from when the leader has applied one. A term begins with a command, so
    /// it also leaves out nothing that an earlier leader may have shown.
    pub fn end_of_proofs(&self, applied: Position) -> Option<Position> {
        let has_only_rows_left = self.applied == applied && self.last_command <= self.shown();
        (self.is_shut() && has_only_rows_left).then(|| self.shown())
    }
}

#[cfg(test)]
pub mod tests {
    use weir_cluster::Command;
    use weir_types::{Change, TableId};

    use super::*;

    /// A gate at position 10, after entries that are idle (`.`), have rows (`w`), or are about nodes (`n`).
    pub fn after(entries: &str, requires_copies: bool) -> Gate {
        let (mut gate, mut state) = (Gate::new(Position(10)), ClusterState::default());
        state.requires_copies = requires_copies;
        for kind in entries.chars() {
            let change = Change { table: TableId(1), before: None, after: None };
            let changes = (kind == 'w').then_some(change).into_iter().collect();
            let commands = Vec::from_iter((kind == 'n').then(|| Command::Drain("w:1".into())));
            gate.apply(&Entry { changes, commands, ..Entry::default() }, &state);
        }
        gate
    }

    #[test]
    fn only_a_write_that_no_worker_holds_keeps_entries_back() {
        assert_eq!(after(".wn.", false).shown(), Position(14));
        assert_eq!(after(".nn.", true).shown(), Position(14));
        let mut gate = after(".wn.w.", true);
        assert_eq!(
            [11, 14, 15].map(|it| Some(gate.last_kept_by(Position(it))?.0)),
            [None, Some(12), Some(15)]
        );
        let shown = [11, 12, 11, 14, 15].map(|held| {
            gate.hold(Position(held));
            gate.shown().0
        });
        assert_eq!(shown, [11, 14, 14, 14, 16]);
    }

    #[test]
    fn a_proof_leaves_out_only_rows() {
        let ends = ["n.w.", "n.wn", "n..."].map(|it| after(it, true).end_of_proofs(Position(14)));
        assert_eq!(ends, [Some(Position(12)), None, None]);
        assert_eq!(after("n.w.", true).end_of_proofs(Position(15)), None);
    }
}

//! Which entries of which history a node has.

use serde::{Deserialize, Serialize};
use weir_cluster::{Stamp, Term};
use weir_types::Position;

/// Consecutive entries of one history. Its holder also has the cluster's state at its start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The entry before its first.
    start: Stamp,
    /// The first entry of each later term, oldest first.
    terms: Vec<Stamp>,
    end: Position,
}

impl Extent {
    /// The entries after `start` and up to `end`. `term_at` is asked about a few of the positions from one to the other.
    pub fn new(start: Position, end: Position, term_at: impl Fn(Position) -> Term) -> Self {
        let stamp_at = |position| Stamp { term: term_at(position), position };
        let (start, mut terms) = (stamp_at(start), Vec::new());
        let mut known = start;
        while known.term != term_at(end) {
            let (mut same, mut later) = (known.position.0, end.0);
            while later - same > 1 {
                let middle = same.midpoint(later);
                *if term_at(Position(middle)) == known.term { &mut same } else { &mut later } =
                    middle;
            }
            known = stamp_at(Position(later));
            terms.push(known);
        }
        Self { start, terms, end }
    }

    pub fn start(&self) -> Stamp {
        self.start
    }

    pub fn end(&self) -> Stamp {
        Stamp { term: self.terms.last().unwrap_or(&self.start).term, position: self.end }
    }

    fn stamp_at(&self, position: Position) -> Option<Stamp> {
        let mut firsts = self.terms.iter().rev().chain([&self.start]);
        let first = firsts.find(|first| first.position <= position && position <= self.end)?;
        Some(Stamp { term: first.term, position })
    }

    /// Whether `stamp` is its start, or one of its entries.
    pub fn has(&self, stamp: Stamp) -> bool {
        self.stamp_at(stamp.position) == Some(stamp)
    }

    /// The last stamp that both have. Up to there they are of one history.
    pub fn last_common(&self, other: &Extent) -> Option<Stamp> {
        let term_ends = self.terms.iter().chain(&other.terms);
        let term_ends = term_ends.map(|first| Position(first.position.0.saturating_sub(1)));
        let candidates = term_ends.chain([self.end, other.end]).filter_map(|it| self.stamp_at(it));
        candidates.filter(|&stamp| other.has(stamp)).max()
    }

    /// The part of it between two stamps that it has.
    pub fn between(&self, start: Stamp, end: Stamp) -> Extent {
        let within = |it: &&Stamp| start.position < it.position && it.position <= end.position;
        Self {
            start,
            terms: self.terms.iter().filter(within).copied().collect(),
            end: end.position,
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn stamp(number: u64, position: u64) -> Stamp {
        Stamp { term: Term { number, seat: 0 }, position: Position(position) }
    }

    /// Each of `terms` is a number, and the position at which it begins. Before the first there is term 0.
    pub fn extent(start: u64, end: u64, terms: &[(u64, u64)]) -> Extent {
        Extent::new(Position(start), Position(end), |position| {
            let begun = terms.iter().rev().find(|(_, first)| *first <= position.0);
            stamp(begun.map_or(0, |&(number, _)| number), 0).term
        })
    }

    #[test]
    fn an_extent_has_only_the_entries_of_its_own_history() {
        let extent = extent(10, 100, &[(1, 5), (2, 11), (3, 12), (7, 100)]);
        assert_eq!((extent.start(), extent.end()), (stamp(1, 10), stamp(7, 100)));
        let [ours, others] = [
            [stamp(1, 10), stamp(2, 11), stamp(3, 12), stamp(3, 99), stamp(7, 100)],
            [stamp(1, 9), stamp(1, 11), stamp(2, 12), stamp(3, 100), stamp(7, 101)],
        ];
        assert!(ours.iter().all(|&it| extent.has(it)) && !others.iter().any(|&it| extent.has(it)));
        assert_eq!(
            extent.between(stamp(2, 11), stamp(3, 50)),
            self::extent(11, 50, &[(2, 11), (3, 12)])
        );
    }

    #[test]
    fn two_extents_agree_up_to_where_one_ends_or_they_fork() {
        let common = |a: &Extent, b: &Extent| {
            assert_eq!(a.last_common(b), b.last_common(a));
            a.last_common(b)
        };
        let long = extent(10, 100, &[(1, 1)]);
        assert_eq!(common(&long, &extent(50, 200, &[(1, 1)])), Some(stamp(1, 100)));
        assert_eq!(common(&long, &extent(100, 200, &[(1, 1)])), Some(stamp(1, 100)));
        assert_eq!(common(&long, &extent(101, 200, &[(1, 1)])), None);
        assert_eq!(common(&long, &extent(0, 60, &[(1, 1), (2, 40)])), Some(stamp(1, 39)));
        assert_eq!(common(&long, &extent(40, 60, &[(1, 1), (2, 40)])), None);
    }
}

//! The latest changes to the rows that hops go through, by which notes are widened.
//!
//! They are in a ring, and those whose values share a hash are chained, newest first. A value too many costs a needless test. A value
//! too few is a wrong answer, so it says from where on it has them all.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::ChangedRows;
use weir_planted::Bug;
use weir_types::{Digest, FixedState, HashMap, Key, Position, TableId};

use super::path::Hop;
use crate::limits::{LINK_CHAINS, MAX_HOP_VALUE_BYTES, MAX_WIDENING_CHANGES};
use crate::planted;

#[derive(Default)]
pub struct Recent {
    /// The hops of each table that it watches, each with the position after which it does.
    watched: HashMap<TableId, SmallVec<[(Hop, Position); 2]>>,
    /// It has all their changes after the one and up to the other.
    floor: Position,
    through: Position,
    /// The latest. They are numbered from 1, and the last has the number `count`.
    changes: VecDeque<Change>,
    room: usize,
    count: u64,
    /// The position and the number of the latest change in each chain. Most notes are younger than that, and read no more.
    heads: Box<[(Position, u64)]>,
}

/// A row that has come or gone.
struct Change {
    at: Position,
    /// A hash of the hop, and of the value that it starts from.
    spot: u64,
    /// The value that it leads to, unless that is too long.
    value: Option<Key>,
    previous: u64,
}

fn spot_of(hop: Hop, from: Digest) -> u64 {
    FixedState::default().hash_one((hop.table.0, hop.from, hop.to, from.0))
}

impl Recent {
    /// One with `room` for so many changes.
    pub fn new(room: usize) -> Recent {
        Recent { room, ..Recent::default() }
    }

    /// Watches just these `hops` from now on.
    pub fn watch(&mut self, hops: BTreeSet<Hop>) {
        let mut watched = HashMap::<_, SmallVec<_>>::default();
        for hop in hops {
            let since = self.watched_since(hop).unwrap_or(self.through);
            watched.entry(hop.table).or_default().push((hop, since));
        }
        self.watched = watched;
        if self.heads.is_empty() {
            self.heads = vec![Default::default(); LINK_CHAINS].into();
        }
    }

    fn watched_since(&self, hop: Hop) -> Option<Position> {
        let (_, since) = self.watched.get(&hop.table)?.iter().find(|(it, _)| *it == hop)?;
        Some(if planted::has(Bug::TrustNoteOlderThanWatch) { Position(0) } else { *since })
    }

    /// Takes in a `step`. It `is_renewed` if rows may have changed there without an entry.
    pub fn take_in(&mut self, step: &Step, is_renewed: bool) {
        let is_next = step.position == self.through.next() || planted::has(Bug::TrustNoteOverGap);
        if !is_next || is_renewed && !planted::has(Bug::TrustNoteOverLoad) {
            self.floor = step.position;
        }
        self.through = step.position;
        let watched = std::mem::take(&mut self.watched);
        for rows in step.entry.changes.by_table(&step.state.catalog, |it| watched.contains_key(&it))
        {
            let hops = &watched[&rows.table.id];
            if rows.numbers().len() * hops.len() > self.room {
                self.forget(step.position);
                continue;
            }
            let fits = |hop: &Hop| usize::from(hop.from.max(hop.to)) < rows.table.columns.len();
            for (hop, _) in hops.iter().filter(|(hop, _)| fits(hop)) {
                self.add_rows(*hop, rows, step.position);
            }
        }
        self.watched = watched;
    }

    fn forget(&mut self, upto: Position) {
        if !planted::has(Bug::TrustNoteOlderThanRing) {
            self.floor = self.floor.max(upto);
        }
    }

    fn add_rows(&mut self, hop: Hop, rows: ChangedRows, at: Position) {
        let ends = |row| [hop.from, hop.to].map(|column| rows.key(row, column.into()));
        let mut numbers = rows.numbers().peekable();
        while let Some(row) = numbers.next() {
            let ours = ends(row);
            // An update of other columns changes nothing here.
            let is_undone = |&next: &usize| rows.sign(next) != rows.sign(row) && ends(next) == ours;
            if numbers.next_if(is_undone).is_some() || ours.iter().any(Key::has_null) {
                continue;
            }
            let [from, to] = ours;
            if self.changes.len() == self.room {
                let oldest = self.changes.pop_front().expect("it is full");
                self.forget(oldest.at);
            }
            let spot = spot_of(hop, from.digest());
            self.count += 1;
            let head = &mut self.heads[spot as usize % LINK_CHAINS];
            let (_, previous) = std::mem::replace(head, (at, self.count));
            let value = Some(to).filter(|it| it.as_bytes().len() <= MAX_HOP_VALUE_BYTES);
            self.changes.push_back(Change { at, spot, value, previous });
        }
    }

    /// Whether the stream has told it all that has changed after one position and up to another.
    pub fn covers(&self, start: Position, end: Position) -> bool {
        self.floor <= start && end <= self.through
    }

    /// Shows `add` what a `hop` has led to from a value in the rows that have changed after a position, unless it cannot tell.
    #[inline]
    pub fn widen(
        &self,
        hop: Hop,
        from: Digest,
        after: Position,
        mut add: impl FnMut(Position, &Key),
    ) -> Option<()> {
        (self.watched_since(hop)?.max(self.floor) <= after).then_some(())?;
        let (spot, forgotten) = (spot_of(hop, from), self.count - self.changes.len() as u64);
        let (latest, mut number) = self.heads[spot as usize % LINK_CHAINS];
        if latest <= after {
            return Some(());
        }
        for _ in 0..MAX_WIDENING_CHANGES {
            let change = number.checked_sub(forgotten + 1).map(|nth| &self.changes[nth as usize]);
            let Some(change) = change.filter(|it| it.at > after) else { return Some(()) };
            if change.spot == spot {
                add(change.at, change.value.as_ref()?);
            }
            number = change.previous;
        }
        None
    }
}

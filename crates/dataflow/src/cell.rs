//! One cell: the first rows of one key of an index, kept exact as changes come.
//!
//! A cell's rows are always a true prefix of its key's. A change within them is patched in, and one beyond
//! them is ignored. So deletes shorten a cell, and the next row is never guessed: a cell that has become too
//! short for a read is fetched again.
//!
//! Each state of a cell is a [version](crate::version). An answer holds a [`Dependency`] on each version that it
//! was computed from, and the cell knows nothing of its answers. That is why a change costs the same however
//! many answers it affects.

use weir_plan::{Prefix, RowOrder};
use weir_types::{Packer, Position};

use crate::cache::Weigh;
use crate::limits::MAX_HEAD_BYTES;
use crate::version::{Current, Dependency};

/// What a cell has of its key's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    First,
    Last,
    /// None. It ends when any of them changes, for the sake of reads that no head could serve.
    Any,
}

/// A row that was taken away, and one that was added, either of them packed and with the cell's key.
pub type Delta<'a> = (Option<&'a [u8]>, Option<&'a [u8]>);

/// Some rows, and the positions at which they are true.
pub struct Version {
    /// The rows.
    pub prefix: Prefix,
    /// The first such position.
    pub since: Position,
    /// Absent if it has ended already.
    pub dependency: Option<Dependency>,
}

pub struct Cell {
    prefix: Prefix,
    since: Position,
    version: Current,
    /// The version before, and where that began. It is for fills that started before the last change.
    prior: Option<Box<(Prefix, Position)>>,
    /// The changes up to here were in it when it was put in the cache.
    pub through: Position,
    /// How many rows were asked for, and how many came.
    wanted: u32,
    fetched: u32,
    /// The patches since it was last read.
    unread: std::cell::Cell<u16>,
}

impl Cell {
    /// A cell of what was fetched `at` a position, when so many rows were `wanted`.
    pub fn new(version: Current, prefix: Prefix, at: Position, wanted: usize) -> Cell {
        let (wanted, fetched) = (wanted as u32, prefix.rows.len() as u32);
        Cell {
            prefix,
            since: at,
            version,
            prior: None,
            through: at,
            wanted,
            fetched,
            unread: 0.into(),
        }
    }

    /// What it was `at` a position that the cache has reached, if that is known and will do for `rows` rows.
    pub fn read(&self, at: Position, rows: usize) -> Option<Version> {
        let (prefix, since, dependency) = match self.prior.as_deref() {
            _ if self.since <= at => (&self.prefix, self.since, Some(self.version.dependency)),
            Some((prefix, since)) if *since <= at => (prefix, *since, None),
            _ => return None,
        };
        // A reader asks for some rows to spare, so it is given a head that has lost a few.
        let is_long =
            self.wanted as usize >= rows && prefix.rows.len() > rows.min(self.fetched as usize) / 2;
        if !(prefix.is_complete || is_long) {
            return None;
        }
        self.unread.set(0);
        Some(Version { prefix: prefix.clone(), since, dependency })
    }

    /// Whether it is worth replacing `other`, a cell of the same key.
    pub fn improves_on(&self, other: &Cell) -> bool {
        !other.prefix.is_complete
            && (self.prefix.is_complete || self.prefix.rows.len() >= other.prefix.rows.len())
    }

    /// Applies a change that was made `at` a position. Says whether the cell is still worth keeping, which
    /// it is not after `most_unread` patches.
    pub fn apply(
        &mut self,
        (part, order): (Part, &RowOrder),
        delta: Delta,
        at: Position,
        most_unread: u16,
    ) -> bool {
        assert!(at >= self.since, "changes come in order");
        let most = self.wanted.max(self.fetched) as usize;
        let patched = match part {
            Part::Any => Some(Prefix::default()),
            _ => patched(&self.prefix, (order, part == Part::Last), delta, most),
        };
        let Some(prefix) = patched else { return true };
        let old = std::mem::replace(&mut self.prefix, prefix);
        // Nobody can have read a version that began at the position which is still being applied.
        if self.since < at {
            self.version.advance();
            self.prior = Some(Box::new((old, std::mem::replace(&mut self.since, at))));
        }
        *self.unread.get_mut() += 1;
        let Prefix { rows, is_complete } = &self.prefix;
        (*is_complete || !rows.is_empty())
            && rows.heap_size() <= MAX_HEAD_BYTES
            && self.unread.get() <= most_unread
    }
}

impl Weigh for Cell {
    fn heap_size(&self) -> usize {
        let prior =
            self.prior.as_ref().map_or(0, |prior| size_of_val(&**prior) + prior.0.rows.heap_size());
        self.prefix.rows.heap_size() + prior
    }

    fn take_use(&self) -> bool {
        self.version.take_use()
    }
}

/// `head` after a change, cut to `most` rows, unless the change lies beyond it.
fn patched(
    head: &Prefix,
    (order, reverse): (&RowOrder, bool),
    (before, after): Delta,
    most: usize,
) -> Option<Prefix> {
    let compare = |a: &[u8], b: &weir_types::Key| {
        if reverse { b.cmp(&order.key(a)) } else { order.key(a).cmp(b) }
    };
    let last = if head.is_complete { None } else { head.rows.iter().last() };
    let within = |row| {
        Some((order.key(row), row))
            .filter(|(key, _)| last.is_none_or(|last| compare(last, key).is_ge()))
    };
    let (removed, added) = (before.and_then(within), after.and_then(within));
    if removed.is_none() && added.is_none() {
        return None;
    }
    let mut rows = Vec::from_iter(head.rows.iter());
    if let Some(Ok(at)) = removed.map(|(key, _)| rows.binary_search_by(|row| compare(row, &key))) {
        rows.remove(at);
    }
    if let Some((key, row)) = added {
        match rows.binary_search_by(|row| compare(row, &key)) {
            Ok(at) => rows[at] = row,
            Err(at) => rows.insert(at, row),
        }
    }
    let mut packer =
        Packer::with_capacity(head.rows.heap_size() + 2 * after.map_or(0, <[u8]>::len));
    rows.iter().take(most).for_each(|row| packer.push(row));
    Some(Prefix { rows: packer.finish(), is_complete: head.is_complete && rows.len() <= most })
}

#[cfg(test)]
mod tests;

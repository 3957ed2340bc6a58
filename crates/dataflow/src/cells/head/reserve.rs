//! The rows that follow those which a head shows its readers.
//!
//! When a row leaves the top of a ranking, the next is here, so the ranking need not be computed again. The
//! reserve has every row up to its *floor*, which is a whole sort key. A change in it ends no version.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use weir_plan::{Prefix, RowOrder};
use weir_types::{HashMap, Key, PackedRow, Packer, Position};

use super::edits::Edit;
use crate::limits::MAX_HEAD_BYTES;

/// What a row takes in the tree, apart from its bytes.
const NODE_BYTES: usize = 80;

pub(super) struct Reserve {
    rows: BTreeMap<Key, Box<[u8]>>,
    /// The length of the rows' primary keys and the place of each, once a row has been looked for by one.
    places: Option<(usize, HashMap<Key, Key>)>,
    /// Absent if it has all the rest.
    floor: Option<Key>,
    /// The position of its last change.
    pub since: Position,
    /// How many rows it began with. It grows to twice that.
    pub depth: usize,
    /// For each of some buckets of groups, the most that one beyond its floor counts, once such a group has had a difference.
    pub bounds: Option<Box<[i64]>>,
    bytes: usize,
    is_short: bool,
}

impl Reserve {
    /// The rows of `prefix`, but for the first that are `shown`.
    pub fn new(prefix: &Prefix, shown: usize, rank: &RowOrder, since: Position) -> Reserve {
        let floor = prefix.rows.iter().last().filter(|_| !prefix.is_complete);
        let mut reserve = Reserve {
            rows: BTreeMap::new(),
            places: None,
            floor: floor.map(|row| rank.key(row)),
            since,
            depth: prefix.rows.len(),
            bounds: None,
            bytes: 0,
            is_short: false,
        };
        prefix.rows.iter().skip(shown).for_each(|row| reserve.put(rank.key(row), Some(row)));
        reserve.trim();
        reserve
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn size(&self) -> usize {
        let bounds = self.bounds.as_deref().map_or(0, size_of_val);
        size_of::<Reserve>() + bounds + self.bytes * (1 + usize::from(self.places.is_some()))
    }

    pub fn is_complete(&self) -> bool {
        self.floor.is_none()
    }

    pub fn rows(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.rows.values().map(|row| &**row)
    }

    pub fn floor(&self) -> Option<&Key> {
        self.floor.as_ref()
    }

    pub fn ends_before(&self, place: &Key) -> bool {
        self.floor.as_ref().is_some_and(|floor| floor < place)
    }

    /// The row at a `place`, or that there is none, unless that is below the floor.
    pub fn row_at(&self, place: &Key) -> Option<Option<&[u8]>> {
        (!self.ends_before(place)).then(|| self.rows.get(place).map(|row| &**row))
    }

    /// The row that starts with a `primary` key of this `length`.
    pub fn find(&mut self, primary: &Key, length: usize) -> Option<&[u8]> {
        let all = self.rows.iter().map(|(place, row)| (leading_key(row, length), place.clone()));
        let (_, places) = self.places.get_or_insert_with(|| (length, all.collect()));
        Some(&self.rows[places.get(primary)?])
    }

    /// Whether it has just become so short that it should be computed again, before readers find it empty.
    pub fn take_shortage(&mut self) -> bool {
        let is_short = self.floor.is_some()
            && self.rows.len() < self.depth / 8
            && self.bytes < MAX_HEAD_BYTES / 8;
        is_short && !std::mem::replace(&mut self.is_short, true)
    }

    /// Takes in the changes that come after the rows which are shown.
    pub fn edit(&mut self, edits: impl Iterator<Item = Edit>, at: Position) {
        for (place, row) in edits {
            if !self.ends_before(&place) {
                self.put(place, row.as_ref().map(|row| row.as_bytes()));
                self.since = at;
            }
        }
        self.trim();
    }

    /// Raises its floor above a `place`, and gives the rows that it loses by that, unless it would have none left.
    pub fn cut_from(&mut self, place: &Key, at: Position) -> Option<Vec<Box<[u8]>>> {
        if self.ends_before(place) {
            return Some(Vec::new());
        }
        let cut = self.rows.split_off(place);
        cut.iter().for_each(|(place, row)| self.forget(place, row));
        (self.floor, self.since) = (Some(self.rows.last_key_value()?.0.clone()), at);
        Some(cut.into_values().collect())
    }

    /// The `most` rows that are to be shown, of those that come `before` it and its own. It keeps the others.
    /// There can be too many before it only after a `change`.
    pub fn settle(
        &mut self,
        before: Vec<&[u8]>,
        most: usize,
        change: Option<(&RowOrder, Position)>,
    ) -> Prefix {
        let (shown, extra) = before.split_at(most.min(before.len()));
        if let Some((rank, at)) = change {
            extra.iter().for_each(|row| self.put(rank.key(row), Some(row)));
            self.since = at;
        }
        let mut packer = pack(shown);
        for _ in shown.len()..most {
            let Some((place, row)) = self.rows.pop_first() else { break };
            self.forget(&place, &row);
            packer.push(&row);
        }
        self.trim();
        Prefix { rows: packer.finish(), is_complete: self.is_complete() && self.rows.is_empty() }
    }

    fn put(&mut self, place: Key, row: Option<&[u8]>) {
        let old = match row {
            Some(row) => self.rows.insert(place.clone(), row.into()),
            None => self.rows.remove(&place),
        };
        old.inspect(|old| self.forget(&place, old));
        self.bytes += row.map_or(0, |row| bytes_of(&place, row));
        if let Some(((length, places), row)) = self.places.as_mut().zip(row) {
            places.insert(leading_key(row, *length), place);
        }
    }

    /// Takes note that a `row` has left a `place`. It may have come to its next already.
    fn forget(&mut self, place: &Key, row: &[u8]) {
        self.bytes -= bytes_of(place, row);
        if let Some((length, places)) = &mut self.places
            && let Entry::Occupied(known) = places.entry(leading_key(row, *length))
            && known.get() == place
        {
            known.remove();
        }
    }

    /// Raises the floor until it is within its bounds.
    fn trim(&mut self) {
        while self.rows.len() > 1
            && (self.rows.len() > 2 * self.depth || self.bytes > MAX_HEAD_BYTES)
        {
            let (place, row) = self.rows.pop_last().expect("there are two");
            self.forget(&place, &row);
            self.bounds = None;
            self.floor = self.rows.last_key_value().map(|(last, _)| last.clone());
        }
    }
}

fn bytes_of(place: &Key, row: &[u8]) -> usize {
    NODE_BYTES + place.as_bytes().len() + row.len()
}

/// The key of so many of a row's first columns.
pub(super) fn leading_key(row: &[u8], length: usize) -> Key {
    let mut key = Key::EMPTY;
    (0..length).filter_map(|nth| PackedRow::column_of(row, nth)).for_each(|it| key.push_packed(it));
    key
}

pub(super) fn pack(rows: &[&[u8]]) -> Packer {
    let mut packer = Packer::with_capacity(rows.iter().map(|row| row.len() + 2).sum());
    rows.iter().for_each(|row| packer.push(row));
    packer
}

//! The rows that changed last, which tell whether a write fell into a range that a transaction read.
//!
//! A write pays nothing for this: its entry's encoded changes are only kept a little longer. A range is first checked as
//! a read of its whole key or table, and comes here only if that has been written. An entry's rows are then put in the
//! order of the index, once for all who ask. Where the rows are gone, or the search is too long, the coarser answer stands.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use weir_plan::{Catalog, Changes, Index, KeyRange, RowOrder};
use weir_types::{Change, HashMap, IndexId, Key, Position};

/// How many entries may be searched, and rows sorted, for one commit request. Each takes about 0.1 µs.
const MAX_STEPS: usize = 1 << 15;
/// About what an entry takes besides its rows, and what a key takes in a tree.
const ENTRY_BYTES: usize = 512;
const KEY_BYTES: usize = 2 * size_of::<Key>();

/// The work that one commit request's ranges may still take.
pub struct Steps(usize);

impl Default for Steps {
    fn default() -> Self {
        Steps(MAX_STEPS)
    }
}

impl Steps {
    fn take(&mut self, count: usize) -> Option<()> {
        self.0.checked_sub(count).map(|left| self.0 = left)
    }
}

/// The sort keys that some changed rows have in one index, before and after.
#[derive(Default)]
struct Sorted {
    keys: BTreeSet<Key>,
    bytes: usize,
}

impl Sorted {
    fn extend<'a>(&mut self, rows: impl Iterator<Item = &'a [u8]>, order: &RowOrder) {
        for key in rows.map(|row| order.key(row)) {
            self.bytes += KEY_BYTES + key.heap_size();
            self.keys.insert(key);
        }
    }

    fn meets(&self, range: &KeyRange) -> bool {
        self.keys.range::<Key, _>(&range.start..).next().is_some_and(|key| *key < range.end)
    }
}

struct Written {
    position: Position,
    changes: Changes,
    sorted: HashMap<IndexId, Sorted>,
}

impl Written {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.changes.size() + self.sorted.values().map(|it| it.bytes).sum::<usize>()
    }
}

/// The changes of the latest entries. A search changes nothing but how fast the next one is.
pub struct RecentWrites(RefCell<Entries>);

struct Entries {
    /// All entries after this position are here, if they changed a row.
    known_after: Position,
    /// Oldest first.
    closed: VecDeque<Written>,
    bytes: usize,
    /// For the entry that is being filled, with how many of its changes they cover.
    open: HashMap<IndexId, (usize, Sorted)>,
}

/// A range of an index, as it was read at a position.
pub struct Search<'a> {
    pub catalog: &'a Catalog,
    pub index: &'a Index,
    pub range: &'a KeyRange,
    pub since: Position,
}

impl RecentWrites {
    pub fn new(known_after: Position) -> RecentWrites {
        let (closed, bytes, open) = Default::default();
        RecentWrites(RefCell::new(Entries { known_after, closed, bytes, open }))
    }

    /// Takes note of an entry that is complete, and forgets the oldest beyond `max_bytes`.
    pub fn close(&mut self, position: Position, changes: &Changes, max_bytes: usize) {
        let entries = self.0.get_mut();
        entries.open.clear();
        if !changes.is_empty() {
            let written =
                Written { position, changes: changes.clone(), sorted: HashMap::default() };
            entries.bytes += written.bytes();
            entries.closed.push_back(written);
        }
        while entries.bytes > max_bytes {
            let oldest = entries.closed.pop_front().expect("the bytes are theirs");
            (entries.known_after, entries.bytes) =
                (oldest.position, entries.bytes - oldest.bytes());
        }
    }

    /// Whether a row in the range may be among `changes`, which are those of the entry that is being filled.
    pub fn is_being_written(&self, search: &Search, changes: &[Change], steps: &mut Steps) -> bool {
        let Search { catalog, index, range, .. } = *search;
        let mut entries = self.0.borrow_mut();
        let (covered, sorted) = entries.open.entry(index.id).or_default();
        let new = &changes[*covered..];
        if steps.take(new.len()).is_none() {
            return true;
        } else if !new.is_empty() {
            let own = new.iter().filter(|change| change.table == index.table);
            let rows = own.flat_map(|change| change.before.iter().chain(&change.after));
            sorted.extend(rows.map(|row| row.as_bytes()), &RowOrder::of(index, catalog));
            *covered = changes.len();
        }
        sorted.meets(range)
    }

    /// The last complete entry that may have changed a row in the range, of those that follow the read.
    pub fn last_write(&self, search: &Search, steps: &mut Steps) -> Option<Position> {
        let Search { catalog, index, range, since } = *search;
        let Entries { known_after, closed, bytes, .. } = &mut *self.0.borrow_mut();
        let mut meets = |Written { changes, sorted, .. }: &mut Written| {
            steps.take(1)?;
            if let Some(sorted) = sorted.get(&index.id) {
                return Some(sorted.meets(range));
            }
            let Some(rows) = changes.by_table(catalog, |id| id == index.table).next() else {
                return Some(false);
            };
            steps.take(rows.numbers().len())?;
            let sorted = sorted.entry(index.id).or_default();
            sorted.extend(rows.numbers().map(|nth| rows.bytes(nth)), &RowOrder::of(index, catalog));
            *bytes += sorted.bytes;
            Some(sorted.meets(range))
        };
        let mut later = closed.iter_mut().rev().take_while(|entry| entry.position > since);
        let found = later.find_map(|entry| meets(entry).unwrap_or(true).then_some(entry.position));
        found.or((*known_after > since).then_some(*known_after))
    }
}

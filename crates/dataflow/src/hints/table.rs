//! The hints that the stream has brought lately, each with the positions at which it is known to be true.
//!
//! Every worker takes in the same hints in the same order, so their tables are nearly the same. A gateway therefore
//! sends no hint that its own table has, and a row that many writes refer to goes through the log only now and then.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Catalog, Range};
use weir_planted::Bug;
use weir_types::{HashMap, HashSet, IndexId, Key, PackedRows, Position, TableId};

use super::marks::{Marks, Scope, Spot};
use crate::limits::{
    DERIVED_HINT_BYTES, HINT_SHARE, LEAST_HINT_TABLE_BYTES, MAX_HINT_TABLE_BYTES,
    MAX_HINT_VERSIONS, MAX_MARKED_ROWS,
};

/// All the rows that an index had for a key at a position. An entry's hints are these, one after another.
pub type Hint<'a> = (Position, IndexId, &'a [u8], PackedRows);

#[derive(Default)]
pub struct Hints {
    /// The one under which all were taken in. There is none while the stream's hints are being ignored.
    catalog: Option<Arc<Catalog>>,
    /// The last position whose changes have been marked.
    through: Position,
    /// By index and length of key, each with the position after which its changes are marked.
    scopes: HashMap<(IndexId, usize), Option<(Scope, Position)>>,
    /// The same by table, less those that are alike.
    marked: HashMap<TableId, Vec<(Scope, Position)>>,
    marks: Marks,
    /// Those that the stream has brought.
    brought: Generations,
    /// The groups that operators here have worked out from those. The next write's hint for a busy group is nearly always
    /// stale, so these take its place.
    derived: Generations,
    generation_bytes: usize,
}

#[derive(Default)]
struct Generations {
    /// The newer and the older. When the newer is full, the older is dropped.
    maps: [HashMap<(IndexId, Key), Hinted>; 2],
    /// All that it has taken in, and what that was when the newer began.
    bytes: usize,
    bytes_before: usize,
}

impl Generations {
    /// Adds some `rows` that are true at some `positions`. A generation has so much `room`.
    fn insert(
        &mut self,
        (name, spot): ((IndexId, Key), Spot),
        (positions, rows): ([Position; 2], PackedRows),
        oldest: Position,
        room: usize,
    ) {
        if self.bytes - self.bytes_before > room {
            self.maps.swap(0, 1);
            self.maps[0].clear();
            self.bytes_before = self.bytes;
        }
        let born = self.bytes;
        self.bytes += size_of::<(IndexId, Key, Hinted)>() + name.1.heap_size() + rows.heap_size();
        let hinted =
            self.maps[0].entry(name).or_insert(Hinted { spot, born, versions: SmallVec::new() });
        hinted.versions.retain(|([first, last], _)| *first < positions[0] && *last >= oldest);
        hinted.versions.truncate(MAX_HINT_VERSIONS - 1);
        hinted.versions.push((positions, rows));
        hinted.born = born;
    }
}

struct Hinted {
    spot: Spot,
    /// What had been taken in before the latest.
    born: usize,
    /// The rows, and the positions at which they were known to be true when they came. The latest is last.
    versions: SmallVec<[([Position; 2], PackedRows); 1]>,
}

impl Hints {
    /// A table to go with a cache of so many `bytes`.
    pub fn new(bytes: usize) -> Hints {
        let generation_bytes =
            (bytes / HINT_SHARE).clamp(LEAST_HINT_TABLE_BYTES, MAX_HINT_TABLE_BYTES) / 4;
        Hints { generation_bytes, ..Hints::default() }
    }

    /// Forgets everything.
    pub fn clear(&mut self) {
        if self.catalog.is_some() {
            *self = Hints { generation_bytes: self.generation_bytes, ..Hints::default() };
        }
    }

    /// Takes in the hints of `step` unless they are to be `dropped`, and then its changes. No flow starts before `oldest`.
    pub fn take_in(&mut self, step: &Step, oldest: Position, are_dropped: bool) {
        let catalog = &step.state.catalog;
        if !self.is_of(catalog) || step.position != self.through.next() {
            self.clear();
            (self.catalog, self.through) = (Some(catalog.clone()), step.position);
            return;
        }
        let mut rest = if are_dropped { &[] } else { &step.entry.hints[..] };
        while let Ok((hint, later)) = postcard::take_from_bytes(rest) {
            self.insert(hint, catalog, oldest);
            rest = later;
        }
        for rows in step.entry.changes.by_table(catalog, |table| self.marked.contains_key(&table)) {
            if rows.numbers().len() > MAX_MARKED_ROWS {
                self.marks.mark_all(step.position);
                break;
            }
            for (scope, _) in &self.marked[&rows.table.id] {
                rows.numbers()
                    .for_each(|it| self.marks.mark(scope.spot_of_row(rows, it), step.position));
            }
        }
        self.through = step.position;
    }

    fn is_of(&self, catalog: &Arc<Catalog>) -> bool {
        self.catalog.as_ref().is_some_and(|ours| Arc::ptr_eq(ours, catalog))
    }

    fn insert(
        &mut self,
        (at, index, key, rows): Hint,
        catalog: &Catalog,
        oldest: Position,
    ) -> Option<()> {
        let (length, key) = (length_of(key)?, Key::from_bytes(key));
        let (scope, marked_after) = self
            .scopes
            .entry((index, length))
            .or_insert_with(|| {
                let scope = Scope::of(index, length, catalog)?;
                if self.marked.is_empty() {
                    self.marks = Marks::new(self.generation_bytes);
                }
                let others = self.marked.entry(scope.table).or_default();
                let known =
                    others.iter().find(|(other, _)| other.is_like(&scope)).map(|(_, since)| *since);
                others.extend(known.is_none().then(|| (scope.clone(), self.through)));
                Some((scope, known.unwrap_or(self.through)))
            })
            .as_ref()?;
        let spot = scope.spot_of_key(&key);
        let since = self.marks.last(spot).max(*marked_after);
        ((since <= at || Bug::TrustStaleHint.is_planted()) && at <= self.through).then_some(())?;
        let version = ([since, self.through], rows);
        self.brought.insert(((index, key), spot), version, oldest, self.generation_bytes);
        Some(())
    }

    pub fn is_empty(&self) -> bool {
        self.scopes.is_empty()
    }

    /// Whether writes carry hints for keys of this length of `index`.
    pub fn are_sent_for(&self, index: IndexId, length: usize) -> bool {
        matches!(self.scopes.get(&(index, length)), Some(Some(_)))
    }

    /// Keeps the `rows` that an operator has worked out for a key `at` a position, if there are hints for its like.
    pub fn derive(
        &mut self,
        (at, index, key, rows): (Position, IndexId, Key, PackedRows),
        oldest: Position,
    ) {
        if let Some(Some((scope, marked_after))) = self.scopes.get(&(index, key.columns().count()))
            && (*marked_after..=self.through).contains(&at)
        {
            let spot = scope.spot_of_key(&key);
            let room = self.generation_bytes.min(DERIVED_HINT_BYTES);
            self.derived.insert(((index, key), spot), ([at; 2], rows), oldest, room);
        }
    }

    /// All the rows of `range` `at` a position, with the columns that operators read, if a hint tells them.
    #[inline]
    pub fn get(&self, range: &Range, at: Position) -> Option<PackedRows> {
        let found =
            [&self.brought, &self.derived].into_iter().find_map(|it| self.find(it, range, at));
        Some(found?.1.clone())
    }

    fn find<'h>(
        &self,
        among: &'h Generations,
        range: &Range,
        at: Position,
    ) -> Option<(&'h Hinted, &'h PackedRows)> {
        (among.bytes > 0 && range.bounds.is_none() && !range.reverse && at <= self.through)
            .then_some(())?;
        let name = (range.index, range.key.clone());
        among.maps.iter().find_map(|generation| {
            let hinted = generation.get(&name)?;
            let ([_, last], rows) = hinted.versions.iter().rfind(|([first, _], _)| *first <= at)?;
            let is_true = at <= *last || self.marks.last(hinted.spot) <= *last;
            (is_true || Bug::KeepOutdatedHint.is_planted()).then_some((hinted, rows))
        })
    }

    /// Gives a test of whether the write in `next` should carry a hint for a range that it has looked up.
    pub fn is_wanted(&self, next: &Step) -> impl Fn(&Range) -> bool {
        let (catalog, mut written) = (&next.state.catalog, HashSet::default());
        let is_marked = |table| self.is_of(catalog) && self.marked.contains_key(&table);
        for rows in next.entry.changes.by_table(catalog, is_marked) {
            for (scope, _) in &self.marked[&rows.table.id] {
                written.extend(rows.numbers().map(|number| scope.spot_of_row(rows, number)));
            }
        }
        // One that is about to be forgotten will not do, nor one that the write's own mark will put in doubt.
        move |range| match self.find(&self.brought, range, self.through) {
            Some((it, _)) => {
                self.brought.bytes - it.born > self.generation_bytes * 3 / 4
                    || written.contains(&it.spot)
            }
            None => true,
        }
    }
}

/// How many columns an encoded key has, unless it is damaged.
fn length_of(mut key: &[u8]) -> Option<usize> {
    let mut length = 0;
    while !key.is_empty() {
        (key, length) = (&key[Key::column_length(key)?..], length + 1);
    }
    Some(length)
}

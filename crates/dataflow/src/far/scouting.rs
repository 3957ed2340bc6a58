//! Makes the notes of one write, with a round of lookups for each hop. It does no I/O.

use std::sync::Arc;

use bytes::Bytes;
use weir_plan::{Catalog, Prefix, Range};
use weir_planted::Bug;
use weir_types::{Change, Key, Position};

use super::notes::LinkNotes;
use super::path::{Hop, Path};
use crate::limits::{
    HINT_BYTES_PER_ROW, MAX_HINT_BYTES, MAX_HOP_ROWS, MAX_HOP_VALUE_BYTES, SCOUTED_VALUES_PER_ROW,
};
use crate::planted;

pub struct Scouting<'a> {
    catalog: &'a Catalog,
    /// Each value that has been reached, with the hops that are left from it, in order.
    open: Vec<(Key, &'a [Hop])>,
    /// How many more values may be looked up, and the most bytes that the notes may take.
    values_left: usize,
    max_bytes: usize,
    notes: LinkNotes,
    count: usize,
}

impl<'a> Scouting<'a> {
    /// That for some `changes`, by the `paths` of each of their tables.
    pub fn new(catalog: &'a Catalog, paths: &'a [Arc<[Path]>], changes: &[Change]) -> Self {
        let mut open = Vec::new();
        for paths in paths {
            let Some(table) = catalog.table(paths[0].table) else { continue };
            let changes = changes.iter().filter(|change| change.table == table.id);
            for row in changes.flat_map(|change| change.before.iter().chain(&change.after)) {
                let paths = paths.iter().filter(|it| usize::from(it.column) < table.columns.len());
                let start = |path: &'a Path| {
                    (table.key_of_column(row.as_bytes(), path.column.into()), &path.hops[..])
                };
                open.extend(paths.map(start));
            }
        }
        Scouting {
            catalog,
            open,
            values_left: MAX_HOP_ROWS + SCOUTED_VALUES_PER_ROW * changes.len(),
            max_bytes: MAX_HINT_BYTES + HINT_BYTES_PER_ROW * changes.len(),
            notes: LinkNotes::default(),
            count: 0,
        }
    }

    fn range_of(&self, hop: Hop, key: &Key) -> Option<Range> {
        let index = hop.index(self.catalog)?;
        let rows = if index.unique && index.columns.len() == 1 { 1 } else { MAX_HOP_ROWS };
        Some(Range::head(index.id, key.clone(), rows))
    }

    /// What the next round is to look up, in order. It is done if that is nothing.
    pub fn ranges(&mut self) -> Vec<Range> {
        let is_short = |key: &Key| key.as_bytes().len() <= MAX_HOP_VALUE_BYTES;
        self.open.retain(|(key, hops)| !hops.is_empty() && !key.has_null() && is_short(key));
        self.open.sort_unstable();
        self.open.dedup();
        let ranges = self.open.iter().filter_map(|(key, hops)| self.range_of(hops[0], key));
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable_by(|a, b| (&a.key, a.index).cmp(&(&b.key, b.index)));
        ranges.dedup();
        ranges.truncate(self.values_left);
        self.values_left -= ranges.len();
        ranges
    }

    /// Takes the first rows of those of the round's `ranges` that could be read.
    pub fn take(&mut self, ranges: &[Range], prefixes: &[Option<Prefix>]) {
        let open = std::mem::take(&mut self.open);
        for alike in open.chunk_by(|a, b| (&a.0, a.1[0]) == (&b.0, b.1[0])) {
            let (key, hop) = (&alike[0].0, alike[0].1[0]);
            let prefix = || {
                let ours = (key, hop.index(self.catalog)?.id);
                prefixes[ranges.binary_search_by(|it| (&it.key, it.index).cmp(&ours)).ok()?]
                    .as_ref()
            };
            let Some(values) = prefix().and_then(|prefix| self.values_in(prefix, hop)) else {
                continue;
            };
            let mut all = Key::EMPTY;
            values.iter().for_each(|value| all.extend(value));
            if self.notes.size() + all.as_bytes().len() <= self.max_bytes {
                self.notes.add(hop, key, &all);
                self.count += 1;
                for (_, hops) in alike.iter().filter(|(_, hops)| hops.len() > 1) {
                    self.open.extend(values.iter().map(|value| (value.clone(), &hops[1..])));
                }
            }
        }
    }

    /// The values that a `hop` leads to, unless `prefix` lacks some of its rows, or any is too long.
    fn values_in(&self, prefix: &Prefix, hop: Hop) -> Option<Vec<Key>> {
        (prefix.is_complete || planted::has(Bug::NotePartOfList)).then_some(())?;
        (prefix.rows.len() <= MAX_HOP_ROWS).then_some(())?;
        let table = self.catalog.table(hop.table)?;
        let values = prefix.rows.iter().map(|row| table.key_of_column(row, hop.to.into()));
        let mut values = Vec::from_iter(values.filter(|value| !value.has_null()));
        values.sort_unstable();
        values.dedup();
        values.iter().all(|it| it.as_bytes().len() <= MAX_HOP_VALUE_BYTES).then_some(values)
    }

    /// How many hops it has noted.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The write's hints. All its lookups were made `at` a position.
    pub fn finish(self, at: Position) -> Bytes {
        self.notes.finish(at)
    }
}

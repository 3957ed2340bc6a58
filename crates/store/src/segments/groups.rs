//! The segments of a [`Grouping`]: how they are patched, and how a group that is in none is computed on the spot.
//!
//! Such a segment is under the id of the materialization's primary key, and has the layout of the index beneath it. So whatever drops
//! the segments of that index drops it too. Its edits are differences, which count twice if they are applied twice. So it matters
//! that it is [copied](super::load) at a known position, and takes exactly those after it.

use std::borrow::Cow;
use std::sync::atomic::Ordering::Relaxed;

use weir_plan::{Heads, Lookup, Target};
use weir_types::{Key, PackedRow, Packer, Position, Row, fuel};

use super::grouping::{CHANGE_FUEL, Grouping};
use super::lists::{Entries, Lists, Name, block_with};
use super::{Index, Resident, Segments};
use crate::layout::Entry;
use crate::read::Budget;
use crate::{chunks, keys};

/// What may be read for a group that is computed on the spot. A count of a whole list reads one row.
const SPOT: Budget = Budget::new(128, 16 << 10, fuel::SLICE / 16).for_whole_lists();
/// The same for some of a list's groups. All its rows are read for those, where an upquery may have an index for just their own.
const SPOT_IN_LIST: Budget = Budget::new(16, 16 << 10, fuel::SLICE / 16).for_whole_lists();

impl Index {
    /// Gives `write` the key and the value of each edit that a change of a row makes. Says whether it could work them out.
    #[inline]
    pub(super) fn edits(
        &self,
        sides: [Option<&[u8]>; 2],
        entries: &mut [Entry; 2],
        mut write: impl FnMut(&[u8], Option<&[u8]>),
    ) -> bool {
        let (layout, count) = (&self.layout, self.segments.len() as u16);
        let Some(grouping) = &self.grouping else {
            layout.edit(sides, count, entries, |Entry { key, value, .. }, is_put| {
                write(&key[keys::HEADER..], is_put.then_some(value));
            });
            return true;
        };
        let [before, after] = sides
            .map(|row| row.map_or(Some(None), |it| self.project(grouping, it, &mut entries[0])));
        let (Some(before), Some(after)) = (before, after) else { return false };
        for (is_added, row) in [(false, &before), (true, &after)] {
            let Some(row) = row.as_ref().filter(|_| before != after) else { continue };
            let Entry { key, value, .. } = &mut entries[1];
            stored_key(&grouping.key_of(row), key);
            value.clear();
            value.push(is_added.into());
            PackedRow::append(row, value);
            write(key, Some(value));
        }
        true
    }

    /// What the selection of its `grouping` makes of a `row` of the table, which may be nothing, unless that fails or is too costly.
    fn project(&self, grouping: &Grouping, row: &[u8], entry: &mut Entry) -> Option<Option<Row>> {
        let (layout, mut buffer) = (&self.layout, Vec::new());
        let row = match layout.computation {
            None => row,
            Some(_) if !layout.locate(row, self.segments.len() as u16, entry) => return Some(None),
            Some(_) => {
                layout.encode(row, entry);
                layout.row(&entry.key, &entry.value, &mut buffer)
            }
        };
        fuel::within(CHANGE_FUEL, || grouping.selection.select(&layout.table.unpack(row)))?.ok()
    }

    /// The value that an entry of `lists` is to have after one of those edits.
    #[inline]
    pub(super) fn value_after<'a>(
        &self,
        lists: &Lists,
        (name, rest): (Name, &[u8]),
        edit: Option<&'a [u8]>,
    ) -> Option<Cow<'a, [u8]>> {
        let Some(grouping) = &self.grouping else { return edit.map(Cow::Borrowed) };
        let (&is_added, row) = edit.and_then(<[u8]>::split_first).expect("it is a difference");
        let chunk = match lists.get(name).entries {
            Entries::Short(chunk) => chunk,
            Entries::Long(blocks) => &blocks[block_with(blocks, rest, false)],
        };
        let old = chunks::entries(chunk).find(|(key, _)| *key == rest).map(|(_, value)| value);
        let (key, row) = ([name.column, rest].concat(), Vec::from_iter(PackedRow::values_of(row)));
        grouping.updated((&key, old), &row, if is_added == 1 { 1 } else { -1 }).map(Cow::Owned)
    }

    /// The packed row of an entry whose key has these `columns`, unless it is an unknown group.
    #[inline]
    pub(super) fn row<'a>(
        &self,
        columns: &[u8],
        value: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        match &self.grouping {
            None => Some(self.layout.row_of_columns(columns, value, buffer)),
            Some(grouping) => grouping.row(columns, value, buffer),
        }
    }
}

/// Makes `stored` what the key of an entry would be, from after its index and its bucket.
pub(super) fn stored_key(key: &Key, stored: &mut Vec<u8>) {
    let (length, columns) = keys::stored_form(key);
    stored.clear();
    stored.push(length);
    stored.extend_from_slice(&columns);
}

impl Segments {
    /// Like [`lend`](Self::lend), for `heads` that are wanted and that nothing here holds. It shows `take` those that are groups of a
    /// short resident list, with how many rows it has read for each. It counts all as uses of the segments that would have had them.
    pub fn compute(
        &self,
        heads: Heads,
        at: Position,
        mut take: impl FnMut(usize, Resident<'_>, u64),
    ) {
        let directory = self.directory.load();
        let Some(index) = directory.get(&heads.index) else { return self.ask_for(heads.index) };
        let Some(grouping) = &index.grouping else { return };
        if heads.keys.len() > 1 {
            self.prefetch(Heads { index: grouping.source, ..heads });
        }
        let mut rows = Packer::default();
        for (nth, key) in heads.keys.iter().enumerate().filter(|(_, key)| !key.is_empty()) {
            let segment = index.segment(key.digest());
            // One that is resident has not had it, and gets no credit.
            if !self.has(heads.index, key) {
                segment.uses.fetch_add(1, Relaxed);
            }
            let mut list = key.prefix(1);
            list.extend(&grouping.literals);
            let (target, selection) = (Target::Key(list), grouping.selection.clone());
            let lookup = Lookup { index: grouping.source, target, selection };
            let budget = if key.columns().count() > 1 { SPOT_IN_LIST } else { SPOT };
            let Some((page, hash)) = self.select_within(budget, &lookup, at) else { continue };
            rows.clear();
            if page.resume.is_none()
                && page.found.errors.is_empty()
                && grouping.pack(page.found.groups, (key, heads.reverse), &mut rows).is_ok()
            {
                let (len, rows) = (rows.size().0, rows.as_bytes());
                take(
                    nth,
                    Resident { rows, len, is_complete: true, total: Some(len), key: hash },
                    page.scanned,
                );
            }
        }
    }
}

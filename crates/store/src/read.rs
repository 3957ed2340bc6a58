//! Reads one page of one shard from a [`Version`].
//!
//! A page ends when its budget does, however few rows matched and however many are deleted, so no read runs for long. Its
//! cursor is a key of the engine's at or before the next row, which means the same on every replica.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_plan::{Collector, Found, Lookup, Prefix, Selection, Target};
use weir_types::fuel::{self, Meter};
use weir_types::{IndexId, ShardId};

use crate::engine::{EngineError, PAGE_SKIP_BYTES, Snapshot};
use crate::history::Version;
use crate::layout::Layout;
use crate::range::Range;
use crate::{Bucket, keys};

/// Finding where to start costs about as much as stepping over this many rows.
const SEEK_ROWS: usize = 16;
/// A row that has grown by more than this was computed, and counts for what it has become.
const UNPACKING_BYTES: usize = 2 << 10;
/// The packed row of no columns.
const NO_COLUMNS: &[u8] = &[0];

/// What is read on a thread that serves clients.
pub const INLINE: Budget = Budget::new(1024, 128 << 10, fuel::SLICE);

/// Part of the answer to a lookup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// What the selection made of the rows of this page.
    pub found: Found,
    /// Where the next page starts, if there may be one. It is good on any replica, and at any
    /// later position, though that of a whole shard or of a [spread](crate::spread) NULL only until a split. An empty one is the start.
    pub resume: Option<Bytes>,
    /// How many rows were read for it.
    pub scanned: u64,
    /// The answer to a [`Target::Range`], which has no other.
    pub(crate) prefix: Option<Prefix>,
}

impl Page {
    /// The memory that its rows take.
    pub(crate) fn heap_size(&self) -> usize {
        self.found.heap_size() + self.prefix.as_ref().map_or(0, |prefix| prefix.rows.heap_size())
    }
}

/// How much more a request may read.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    rows: usize,
    /// Counts only the rows that the answer keeps.
    bytes: usize,
    /// What the selections' expressions may still spend.
    fuel: u64,
    /// How much more of the disk it may step over, where most keys are deleted.
    pub skip_bytes: u64,
    /// How many rows have been read.
    pub scanned: u64,
    /// The largest of those that were kept.
    pub largest_bytes: usize,
    /// Whether a part of a list is of no use.
    is_for_whole_lists: bool,
}

impl Budget {
    pub const fn new(rows: usize, bytes: usize, fuel: u64) -> Self {
        Self {
            rows,
            bytes,
            fuel,
            skip_bytes: PAGE_SKIP_BYTES,
            scanned: 0,
            largest_bytes: 0,
            is_for_whole_lists: false,
        }
    }

    /// One for a reader that has no use for a part of a list.
    pub const fn for_whole_lists(self) -> Self {
        Self { is_for_whole_lists: true, ..self }
    }

    /// Takes note that the next list has `len` rows. If it must be read whole and cannot be, one row is left, which will do for a count.
    pub fn expect_list(&mut self, len: usize) {
        if self.is_for_whole_lists && len > self.rows {
            self.rows = self.rows.min(1);
        }
    }

    pub fn is_spent(&self) -> bool {
        self.rows == 0 || self.bytes == 0 || self.fuel == 0 || self.skip_bytes == 0
    }

    /// Whether there is enough to start on this many lookups.
    pub fn covers(&self, lookups: usize) -> bool {
        lookups * SEEK_ROWS <= self.rows
    }

    pub fn charge_row(&mut self, kept_bytes: usize) {
        self.scanned += 1;
        self.largest_bytes = self.largest_bytes.max(kept_bytes);
        self.rows = self.rows.saturating_sub(1);
        self.bytes = self.bytes.saturating_sub(kept_bytes);
    }

    /// Charges for the expressions that `work` evaluates.
    pub fn metered<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let meter = Meter::start();
        let result = work();
        self.fuel = self.fuel.saturating_sub(meter.spent());
        result
    }

    pub fn charge_seek(&mut self) {
        self.rows = self.rows.saturating_sub(SEEK_ROWS);
    }
}

/// Applies a selection to the engine's entries.
pub struct Selector<'a> {
    collector: Collector<'a>,
    layout: &'a Layout,
    /// The columns that all the rows of a list share.
    key: &'a [usize],
    /// Whether the selection reads no others, once that is known. The rest of a list is then only counted.
    is_counting: Option<bool>,
    buffer: Vec<u8>,
}

impl<'a> Selector<'a> {
    /// For lists whose keys have so many `columns`.
    pub fn new(selection: &'a Selection, layout: &'a Layout, columns: usize) -> Self {
        let (collector, key) = (selection.collector(), &layout.columns[..columns]);
        Selector { collector, layout, key, is_counting: None, buffer: Vec::new() }
    }

    /// Takes in an entry, and charges for that. Gives its row, if that was needed, and how many are held.
    #[inline]
    pub fn push<'r>(
        &'r mut self,
        (key, value): (&[u8], &'r [u8]),
        budget: &mut Budget,
    ) -> (&'r [u8], usize) {
        let Selector { collector, layout, .. } = self;
        let held = collector.held();
        if self.is_counting == Some(true) {
            collector.repeat(1);
            budget.charge_row(0);
            return (NO_COLUMNS, held);
        }
        let needs_columns = collector.needs_columns();
        let row = if needs_columns { layout.row(key, value, &mut self.buffer) } else { NO_COLUMNS };
        let made = budget.metered(|| collector.push_packed(row, &layout.order.missing));
        let kept = if collector.held() > held { row.len() } else { 0 };
        budget.charge_row(if made > row.len() + UNPACKING_BYTES { made } else { kept });
        self.is_counting.get_or_insert_with(|| collector.is_decided_by(self.key));
        (row, collector.held())
    }

    /// Takes in the rest of a list of so many entries, after its first, if those need only be counted. Says whether it did.
    fn count_rest(&mut self, len: usize) -> bool {
        let is_counting = self.is_counting == Some(true);
        if is_counting {
            self.collector.repeat(len - 1);
        }
        is_counting
    }

    /// What it has made of a list. It is then ready for the next.
    pub fn take(&mut self) -> Found {
        self.is_counting = None;
        self.collector.take()
    }
}

/// Why a version has no page for a lookup.
#[derive(Debug)]
pub enum ReadError {
    NotHeld,
    Incomplete(IndexId, ShardId),
    NoSuchIndex(IndexId),
    /// A range has only deleted keys so far. The next read of it from this version goes on from there.
    AmongDeleted,
    Engine(EngineError),
}

impl From<EngineError> for ReadError {
    fn from(error: EngineError) -> Self {
        Self::Engine(error)
    }
}

impl Version {
    pub fn page(
        &self,
        lookup: &Lookup,
        resume: Option<&[u8]>,
        budget: &mut Budget,
    ) -> Result<Page, ReadError> {
        // A worker that has joined no cluster answers the nodes of any, so it must not trust the key to be whole.
        if self.shards.is_empty() {
            return Err(ReadError::NotHeld);
        }
        let shard = lookup.target.shard(self.shard_count);
        if !self.holds(shard) {
            return Err(ReadError::NotHeld);
        }
        let layout = self.schema.index(lookup.index).ok_or(ReadError::NoSuchIndex(lookup.index))?;
        // A part of a spread NULL must never pass for all of it.
        if matches!(&lookup.target, Target::Key(key) if layout.spreads_nulls && key.starts_with_null())
        {
            return Err(ReadError::NotHeld);
        }
        if self.falls_short(layout.index, shard) && !self.has_row(layout, &lookup.target)? {
            return Err(ReadError::Incomplete(layout.index, shard));
        }
        let bucket = self.bucket(shard);
        let is_of_parent = |cursor: &[u8]| !cursor.is_empty() && keys::part_of(cursor).1 != bucket;
        if matches!(lookup.target, Target::Shard(_) | Target::Within(..))
            && resume.is_some_and(is_of_parent)
        {
            return Err(ReadError::Incomplete(layout.index, shard));
        }
        self.reader(layout, shard).page(lookup, resume, budget)
    }

    pub fn reader<'a>(&'a self, layout: &'a Layout, shard: ShardId) -> Reader<'a> {
        Reader { rows: &*self.rows, layout, bucket: self.bucket(shard) }
    }
}

/// One shard of one index, in an engine or in a [segment](crate::segments).
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub rows: &'a dyn Snapshot,
    pub layout: &'a Layout,
    pub bucket: Bucket,
}

impl Reader<'_> {
    pub fn page(
        self,
        lookup: &Lookup,
        resume: Option<&[u8]>,
        budget: &mut Budget,
    ) -> Result<Page, ReadError> {
        let (Reader { layout, bucket, .. }, no_key) = (self, weir_types::Key::EMPTY);
        let key = lookup.target.key().unwrap_or(&no_key);
        if let Some(error) = layout.failure(self.rows, bucket, key)? {
            let found = Found { errors: vec![(error, 1)], ..Found::default() };
            return Ok(Page { found, ..Page::default() });
        }
        let (prefix, is_whole_key) = match &lookup.target {
            Target::Shard(_) => (keys::shard_prefix(layout.index, bucket).to_vec(), false),
            Target::Range(_, range) => {
                let prefix = Some(self.first_rows(range, budget)?);
                return Ok(Page { prefix, ..Page::default() });
            }
            Target::Key(key) | Target::Within(_, key) => {
                let is_whole = key.columns().count() == layout.columns.len();
                (keys::key_prefix(layout.index, bucket, key), is_whole)
            }
        };

        let mut selector = Selector::new(&lookup.selection, layout, key.columns().count());
        let scanned = budget.scanned;
        let (mut next, mut room) = (None, self.rows.rows_per_page());
        let mut range = (!is_whole_key).then(|| Range::of(lookup, layout, bucket));
        let resume = resume.filter(|cursor| !cursor.is_empty());
        let is_all = resume.is_none() && range.as_ref().is_some_and(Range::is_whole);
        let mut len = if is_all { self.rows.count(&prefix) } else { None };
        let start = range.as_mut().and_then(|range| range.start.take());
        let (skip, mut skip_bytes, mut stop) =
            (std::cell::Cell::new(None), budget.skip_bytes, None);
        let mut visit = |key: &[u8], value: &[u8]| {
            if range.as_ref().is_some_and(|range| range.ends_before(key)) {
                return ControlFlow::Break(());
            }
            if let Some(later) = range.as_ref().and_then(|range| range.skip_from(key)) {
                // There are at most two of these for each length, so a page may overspend by that much.
                skip.set(Some(later));
                return ControlFlow::Break(());
            }
            if budget.is_spent() || room == 0 {
                next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            room -= 1;
            let (row, held) = selector.push((key, value), budget);
            range.iter_mut().for_each(|range| range.reach(row, held));
            match len.take().is_some_and(|len| selector.count_rest(len)) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        if !is_whole_key {
            let from = resume.map(|cursor| keys::stored_under(&prefix, cursor)).or(start);
            let mut scan =
                |from: &[u8]| self.rows.scan_page(&prefix, from, &mut skip_bytes, &mut visit);
            stop = scan(from.as_ref().unwrap_or(&prefix))?;
            while let Some(later) = skip.take() {
                stop = scan(&later)?;
            }
        } else if let Some(row) = self.rows.get(&prefix)? {
            let _ = visit(&prefix, &row);
        }
        stop.take_if(|key| range.is_some_and(|range| range.ends_before(key)));
        budget.skip_bytes = skip_bytes;
        budget.charge_seek();
        Ok(Page {
            found: selector.take(),
            resume: next.or(stop.map(Bytes::from)),
            scanned: budget.scanned - scanned,
            prefix: None,
        })
    }
}

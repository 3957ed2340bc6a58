//! Reads one page of one shard from a [`Version`].
//!
//! A page ends when its budget does, however few rows matched, so no read runs for long. Its
//! cursor is the engine's key of the next row, which means the same on every replica.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_plan::{Found, Lookup, Prefix, Target};
use weir_types::fuel::Meter;
use weir_types::{IndexId, ShardId};

use crate::engine::EngineError;
use crate::history::Version;
use crate::keys;
use crate::range::Range;

/// Finding where to start costs about as much as stepping over this many rows.
const SEEK_ROWS: usize = 16;
/// A row that has grown by more than this was computed, and counts for what it has become.
const UNPACKING_BYTES: usize = 2 << 10;
/// The packed row of no columns.
const NO_COLUMNS: &[u8] = &[0];

/// Part of the answer to a lookup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// What the selection made of the rows of this page.
    pub found: Found,
    /// Where the next page starts, if there may be one. It is good on any replica, and at any
    /// later position, though that of a whole shard only until a split. An empty one is the start.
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
    /// How many rows have been read.
    pub scanned: u64,
    /// The largest of those that were kept.
    pub largest_bytes: usize,
}

impl Budget {
    pub const fn new(rows: usize, bytes: usize, fuel: u64) -> Self {
        Self { rows, bytes, fuel, scanned: 0, largest_bytes: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.rows == 0 || self.bytes == 0 || self.fuel == 0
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

/// Why a version has no page for a lookup.
#[derive(Debug)]
pub enum ReadError {
    NotHeld,
    Incomplete(IndexId, ShardId),
    NoSuchIndex(IndexId),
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
        if self.falls_short(layout.index, shard) {
            return Err(ReadError::Incomplete(layout.index, shard));
        }
        let bucket = self.bucket(shard);
        let is_of_parent = |cursor: &[u8]| !cursor.is_empty() && keys::part_of(cursor).1 != bucket;
        if matches!(lookup.target, Target::Shard(_)) && resume.is_some_and(is_of_parent) {
            return Err(ReadError::Incomplete(layout.index, shard));
        }
        let key = match &lookup.target {
            Target::Key(key) => key,
            Target::Range(_, range) => &range.key,
            Target::Shard(_) => &weir_types::Key::EMPTY,
        };
        if let Some(error) = layout.failure(&*self.rows, bucket, key)? {
            let found = Found { errors: vec![(error, 1)], ..Found::default() };
            return Ok(Page { found, ..Page::default() });
        }
        let (prefix, is_whole_key) = match &lookup.target {
            Target::Shard(_) => (keys::shard_prefix(layout.index, bucket).to_vec(), false),
            Target::Range(_, range) => {
                let prefix = Some(self.first_rows(range, layout, shard, budget)?);
                return Ok(Page { prefix, ..Page::default() });
            }
            Target::Key(key) => {
                let is_whole = key.columns().count() == layout.columns.len();
                (keys::key_prefix(layout.index, bucket, key), is_whole)
            }
        };

        let (mut collector, scanned) = (lookup.selection.collector(), budget.scanned);
        let (needs_columns, mut buffer) = (collector.needs_columns(), Vec::new());
        let (mut next, mut room) = (None, self.rows.rows_per_page());
        let mut range = (!is_whole_key).then(|| Range::of(lookup, layout, bucket));
        let start = range.as_mut().and_then(|range| range.start.take());
        let skip = std::cell::Cell::new(None);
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
            let held = collector.held();
            let row = if needs_columns { layout.row(key, value, &mut buffer) } else { NO_COLUMNS };
            let made = budget.metered(|| collector.push_packed(row, &layout.order.missing));
            range.iter_mut().for_each(|range| range.reach(row, collector.held()));
            let kept = if collector.held() > held { row.len() } else { 0 };
            budget.charge_row(if made > row.len() + UNPACKING_BYTES { made } else { kept });
            ControlFlow::Continue(())
        };
        if !is_whole_key {
            let resume = resume.filter(|cursor| !cursor.is_empty());
            let from = resume.map(|cursor| keys::stored_under(&prefix, cursor)).or(start);
            self.rows.scan(&prefix, from.as_ref().unwrap_or(&prefix), &mut visit)?;
            while let Some(later) = skip.take() {
                self.rows.scan(&prefix, &later, &mut visit)?;
            }
        } else if let Some(row) = self.rows.get(&prefix)? {
            let _ = visit(&prefix, &row);
        }
        budget.charge_seek();
        Ok(Page {
            found: collector.finish(),
            resume: next,
            scanned: budget.scanned - scanned,
            prefix: None,
        })
    }
}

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

use crate::engine::{EngineError, Snapshot};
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
    /// later position. An empty one is the start.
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

/// Keys and rows as they are stored, for a new replica.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RawPage {
    #[serde(with = "weir_types::shared::seconds")]
    pub rows: Vec<(Bytes, Bytes)>,
    /// The indexes that were passed over, because they lack rows here.
    pub lacking: Vec<IndexId>,
    pub resume: Option<Bytes>,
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
        let key = match &lookup.target {
            Target::Key(key) => key,
            Target::Range(_, range) => &range.key,
            Target::Shard(_) => &weir_types::Key::EMPTY,
        };
        if let Some(error) = layout.failure(&*self.rows, shard, key)? {
            let found = Found { errors: vec![(error, 1)], ..Found::default() };
            return Ok(Page { found, ..Page::default() });
        }
        let (prefix, is_whole_key) = match &lookup.target {
            Target::Shard(_) => (keys::shard_prefix(layout.index, shard).to_vec(), false),
            Target::Range(_, range) => {
                let prefix = Some(self.first_rows(range, layout, shard, budget)?);
                return Ok(Page { prefix, ..Page::default() });
            }
            Target::Key(key) => {
                let is_whole = key.columns().count() == layout.columns.len();
                (keys::key_prefix(layout.index, shard, key), is_whole)
            }
        };

        let (mut collector, scanned) = (lookup.selection.collector(), budget.scanned);
        let (needs_columns, mut buffer) = (collector.needs_columns(), Vec::new());
        let (mut next, mut room) = (None, self.rows.rows_per_page());
        let mut range = (!is_whole_key).then(|| Range::of(lookup, layout, shard));
        let start = range.as_mut().and_then(|range| range.start.take());
        let mut visit = |key: &[u8], value: &[u8]| {
            if range.as_ref().is_some_and(|range| range.ends_before(key)) {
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
            let from = resume.map(|cursor| keys::stored_under(layout.index, cursor)).or(start);
            self.rows.scan(&prefix, from.as_ref().unwrap_or(&prefix), &mut visit)?;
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

    /// The rows of every index of a shard, from the key `from` on.
    pub fn raw_page(
        &self,
        shard: ShardId,
        from: &[u8],
        budget: &mut Budget,
    ) -> Result<RawPage, ReadError> {
        if !self.holds(shard) {
            return Err(ReadError::NotHeld);
        }
        let mut page = RawPage::default();
        for &index in self.schema.ids() {
            let prefix = &keys::shard_prefix(index, shard)[..];
            if from > prefix && !from.starts_with(prefix) {
                continue;
            }
            if self.debts.lacks(index, shard) {
                page.lacking.push(index);
                continue;
            }
            let start = from.max(prefix);
            match page.read(&*self.rows, prefix, start, budget) {
                // What comes before the damage may be wanted, and be on no other disk.
                Err(_) if start > from => page.resume = Some(Bytes::copy_from_slice(start)),
                read => read?,
            }
            if page.resume.is_some() {
                break;
            }
        }
        Ok(page)
    }
}

impl RawPage {
    /// Adds the rows under `prefix`, from the key `from` on, until the budget is spent or one cannot be
    /// read. It fails only if that is the first.
    pub fn read(
        &mut self,
        disk: &dyn Snapshot,
        prefix: &[u8],
        from: &[u8],
        budget: &mut Budget,
    ) -> Result<(), EngineError> {
        let before = self.rows.len();
        let scanned = disk.scan(prefix, from, &mut |key, row| {
            if budget.is_spent() || self.rows.len() == disk.rows_per_page() {
                self.resume = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            budget.charge_row(key.len() + row.len());
            self.rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(row)));
            ControlFlow::Continue(())
        });
        scanned.or_else(|error| {
            let (last, _) = self.rows[before..].last().ok_or(error)?;
            self.resume = Some([&last[..], &[0]].concat().into());
            Ok(())
        })
    }

    /// The page up to the key `end`, where the next one is then to start.
    pub fn until(mut self, shard: ShardId, end: &[u8]) -> Self {
        if self.resume.as_deref().is_none_or(|resume| resume > end) {
            self.rows.retain(|(key, _)| &key[..] < end);
            self.lacking.retain(|&index| &keys::shard_prefix(index, shard)[..] < end);
            self.resume = Some(Bytes::copy_from_slice(end));
        }
        self
    }

    pub fn bytes(&self) -> usize {
        self.rows.iter().map(|(key, row)| key.len() + row.len()).sum()
    }
}

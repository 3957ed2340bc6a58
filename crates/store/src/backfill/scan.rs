//! Reads a page of one shard of a table, as entries of some indexes.
//!
//! Those are made here, once for all the replicas that will store them. But one long row can have gigabytes of entries in
//! many indexes. A page then ends partway through those, and carries the row, from which each replica makes the rest.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_net::{Address, Request};
use weir_types::fuel::{self, Meter};
use weir_types::{IndexId, Position, ShardId};

use crate::chunks::{self, Chunks};
use crate::engine::PAGE_SKIP_BYTES;
use crate::history::Version;
use crate::inflow::{Cursor, Page};
use crate::keys;
use crate::layout::{Entry, Layout};
use crate::messages::Declined;
use crate::read::ReadError;

/// A page ends here, however few rows it has, unless very many workers share it.
pub const PAGE_BYTES: usize = 1 << 20;

/// A page may pass its size by this and one entry, to finish a row. Likewise for its fuel.
const ROW_BYTES: usize = 4 << 20;
const ROW_FUEL: u64 = 4 * fuel::PAGE;

/// In place of where a shard's chunks start among those of a page.
const UNSEEN: u32 = u32::MAX;
const UNWANTED: u32 = u32::MAX - 1;

/// Asks for the next page of `source`, a shard of the table, for some shards of `indexes`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pull {
    pub asker: Address,
    /// At least one, all of the same table.
    pub indexes: Vec<IndexId>,
    /// In order.
    pub shards: Vec<ShardId>,
    pub source: ShardId,
    pub from: Bytes,
    /// When the pass began.
    pub since: Position,
    pub not_before: Position,
    pub max_rows: u64,
}

impl Request for Pull {
    const METHOD: &'static str = "store.pull";
    type Reply = Result<Rows, Declined>;
}

/// A page of a table as it was at one position.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rows {
    pub at: Position,
    /// It may lack rows that were added after this [baseline](crate::history::History::baseline).
    pub baseline: Position,
    /// The rows that the page covers, for these shards and for others.
    pub scanned: u64,
    pub resume: Option<Bytes>,
    pub chunks: Chunks<IndexId>,
    #[serde(default, with = "weir_format::Since::<5>")]
    pub unfinished: Option<UnfinishedRow>,
}

/// The last row of a page, and the indexes for which the page lacks its entries.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct UnfinishedRow {
    pub row: Bytes,
    pub indexes: Vec<IndexId>,
}

impl UnfinishedRow {
    /// Its entries for one index, in these `shards` of `count`.
    pub fn entries(&self, layout: &Layout, (shards, count): (&[ShardId], u16)) -> Chunks<IndexId> {
        let (mut entry, mut chunk) = (Entry::default(), Vec::new());
        if !layout.locate(&self.row, count, &mut entry) {
            return Chunks::default();
        }
        layout.encode(&self.row, &mut entry);
        chunks::push(&mut chunk, &entry.key[keys::HEADER..], &entry.value);
        let wanted = entry.shards().filter(|shard| shards.contains(shard));
        wanted.map(|shard| (shard, layout.index, chunk.clone())).collect()
    }
}

impl Rows {
    /// The part of the page that is for `shards`.
    pub fn only(&self, shards: &[ShardId]) -> Self {
        let (resume, unfinished) = (self.resume.clone(), self.unfinished.clone());
        Self { chunks: self.chunks.only(shards), resume, unfinished, ..*self }
    }

    pub fn heap_size(&self) -> usize {
        self.chunks.heap_size() + self.unfinished.as_ref().map_or(0, |it| it.row.len())
    }

    /// It as the page of the source `shard` that was wanted `from` a key on.
    pub fn into_page(self, shard: ShardId, from: Bytes) -> Page {
        let Rows { at, baseline, scanned, resume, chunks, unfinished } = self;
        Page {
            at,
            baseline,
            shard,
            from,
            chunks,
            unfinished,
            end: Cursor { resume, scanned, lacking: Vec::new() },
        }
    }
}

impl Version {
    /// The page that `pull` asks for, with the entries of the shards that are `wanted`.
    pub fn rows_for(
        &self,
        at: Position,
        pull: &Pull,
        max_bytes: usize,
        wanted: impl Fn(ShardId) -> bool,
    ) -> Result<Rows, ReadError> {
        let layout = |&index| self.schema.stored(index).ok_or(ReadError::NoSuchIndex(index));
        let layouts = pull.indexes.iter().map(layout).collect::<Result<Vec<_>, _>>()?;
        let primary = layout(&layouts.first().ok_or(ReadError::NotHeld)?.primary)?;
        if !self.holds(pull.source) || self.debts.lacks(primary.index, pull.source) {
            return Err(ReadError::NotHeld);
        }
        let (prefix, count) =
            (&keys::shard_prefix(primary.index, self.bucket(pull.source))[..], self.shard_count);
        let (resume, chunks, unfinished) = Default::default();
        let mut page = Rows { at, baseline: at, scanned: 0, resume, chunks, unfinished };
        // Among thousands of shards, a short page has entries for few.
        let (mut piles, mut places) = (Vec::new(), vec![UNSEEN; count.into()]);
        let (mut entry, mut buffer, mut bytes) = (Entry::default(), Vec::new(), 0);
        let (max_rows, meter) =
            (pull.max_rows.min(self.rows.rows_per_page() as u64), Meter::start());
        let (from, mut skip_bytes) = (prefix.max(&pull.from), PAGE_SKIP_BYTES);
        let stop = self.rows.scan_page(prefix, from, &mut skip_bytes, &mut |key, value| {
            let is_spent = page.scanned > 0 && meter.spent() >= fuel::PAGE;
            if page.scanned >= max_rows || bytes >= max_bytes || is_spent {
                page.resume = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            page.scanned += 1;
            let row = primary.row(key, value, &mut buffer);
            for (nth, layout) in layouts.iter().enumerate() {
                if nth > 0 && (bytes >= max_bytes + ROW_BYTES || meter.spent() >= ROW_FUEL) {
                    let (row, indexes) = (Bytes::copy_from_slice(row), pull.indexes[nth..].into());
                    page.unfinished = Some(UnfinishedRow { row, indexes });
                    break;
                }
                let shards = layout.locate(row, count, &mut entry).then(|| entry.shards());
                for shard in shards.into_iter().flatten() {
                    let place = &mut places[usize::from(shard.0)];
                    if *place == UNSEEN {
                        *place = if wanted(shard) { piles.len() as u32 } else { UNWANTED };
                        let indexes = pull.indexes.iter().filter(|_| *place != UNWANTED);
                        piles.extend(indexes.map(|&index| (shard, index, Vec::new())));
                    }
                    if *place != UNWANTED {
                        layout.encode(row, &mut entry);
                        let key = &entry.key[keys::HEADER..];
                        chunks::push(&mut piles[*place as usize + nth].2, key, &entry.value);
                        bytes += key.len() + entry.value.len();
                    }
                }
            }
            ControlFlow::Continue(())
        })?;
        page.resume = page.resume.or(stop.map(Bytes::from));
        page.chunks = piles.into_iter().collect();
        Ok(page)
    }
}

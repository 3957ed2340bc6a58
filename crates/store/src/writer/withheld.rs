//! Keeps the stream's rows off the disk where a copy or a backfill is yet to deliver anything.
//!
//! The engine must put a parcel above every key that it has in the parcel's range, and then rewrites it at each level on its way
//! down. A parcel for an empty range goes to the bottom at once. See `journal/parcels-at-the-bottom.md`.
//!
//! A row is withheld only where the disk is empty and nobody reads it. So a crash that loses the row leaves the range
//! empty, and the pages that are read after the restart have it. It is written before any cursor passes it.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use bytes::Bytes;
use weir_cluster::ClusterState;
use weir_plan::ForeignKey;
use weir_types::{IndexId, ShardId};

use super::{Condition, Writer};
use crate::engine::{Batch, Engine, Write};
use crate::inflow::{Cursors, Purpose};
use crate::keys;

/// About what a part or a row takes in memory, besides its key and its value.
const OVERHEAD_BYTES: usize = 96;
/// So much is written at once, which holds up the stream for about a millisecond.
const RELEASED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Withheld {
    /// By the start of their keys.
    parts: BTreeMap<[u8; keys::HEADER], Part>,
    bytes: usize,
    max_bytes: usize,
}

struct Part {
    /// The disk has no key of the part from this one on, and no delivery of any has begun.
    empty_from: Option<Bytes>,
    /// Each is current, and the disk has no other version of it. Those before `empty_from` are due to be written.
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Part {
    fn is_empty_at(&self, key: &[u8]) -> bool {
        self.empty_from.as_ref().is_some_and(|from| from <= key)
    }
}

fn cost(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + OVERHEAD_BYTES
}

impl Withheld {
    /// Takes a put, or a delete if there is no `value`, and says whether it did. Otherwise the disk must be given it.
    #[inline]
    pub fn take(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        let Some(part) = self.parts.get_mut(&key[..keys::HEADER]) else { return false };
        self.bytes -= part.rows.remove(key).map_or(0, |old| cost(key, &old));
        let bytes = self.bytes + value.map_or(0, |value| cost(key, value));
        if !part.is_empty_at(key) || bytes > self.max_bytes {
            return false;
        }
        part.rows.extend(value.map(|value| (key.to_vec(), value.to_vec())));
        self.bytes = bytes;
        true
    }

    /// Takes note that the disk is about to be given a write of `key`.
    #[inline]
    pub fn pass(&mut self, key: &[u8]) {
        if let Some(part) = self.parts.get_mut(&key[..keys::HEADER]) {
            self.bytes -= part.rows.remove(key).map_or(0, |old| cost(key, &old));
            part.empty_from.take_if(|from| *from <= *key);
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        Some(self.parts.get(&key[..keys::HEADER])?.rows.get(key)?)
    }

    /// Whether the rest of a part is still kept empty.
    pub fn keeps_empty(&self, (index, bucket): crate::sorter::Part) -> bool {
        self.parts.get(&keys::shard_prefix(index, bucket)).is_some_and(|it| it.empty_from.is_some())
    }

    /// The memory that it takes, which is at most half of that for sorting.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn parts(&self) -> impl Iterator<Item = crate::sorter::Part> {
        self.parts.keys().map(|header| keys::part_of(header))
    }

    /// Takes no more rows, and makes all those due that it has.
    pub fn stop(&mut self) {
        self.parts.values_mut().for_each(|part| part.empty_from = None);
    }

    /// Forgets the parts that `batch` deletes.
    pub fn follow_deletions(&mut self, batch: &Batch) {
        for write in batch.iter() {
            let Write::DeletePrefix(prefix) = write else { continue };
            let later = self.parts.range::<[u8], _>((Included(prefix), Unbounded));
            let deleted = later.map(|(&header, _)| header).take_while(|it| it.starts_with(prefix));
            for header in Vec::from_iter(deleted) {
                let rows = self.parts.remove(&header).into_iter().flat_map(|part| part.rows);
                self.bytes -= OVERHEAD_BYTES + rows.map(|it| cost(&it.0, &it.1)).sum::<usize>();
            }
        }
    }

    /// Gives up some of the rows that are due.
    fn release(&mut self) -> Batch {
        let (mut batch, before) = (Batch::default(), self.bytes);
        self.parts.retain(|_, part| {
            while before - self.bytes < RELEASED_BYTES || batch.is_empty() {
                let Some((key, _)) = part.rows.first_key_value() else { break };
                if part.is_empty_at(key) {
                    break;
                }
                let (key, value) = part.rows.pop_first().expect("it has a first");
                batch.push(Write::Put(&key, &value));
                self.bytes -= cost(&key, &value);
            }
            let is_kept = part.empty_from.is_some() || !part.rows.is_empty();
            self.bytes -= if is_kept { 0 } else { OVERHEAD_BYTES };
            is_kept
        });
        batch
    }
}

impl Writer {
    pub fn withheld(&self) -> &Withheld {
        &self.withheld
    }

    /// Begins to withhold the rows of a part of which the disk has nothing. Another store may be written beside a damaged one.
    pub(super) fn withhold(&mut self, index: IndexId, shard: ShardId) {
        let header = keys::shard_prefix(index, self.bucket(shard));
        let withheld = &mut self.withheld;
        withheld.max_bytes = self.engine.bulk_limits().memory_bytes / 2;
        if self.condition == Condition::Sound && withheld.bytes < withheld.max_bytes / 2 {
            let part = Part { empty_from: Some(Bytes::new()), rows: BTreeMap::new() };
            let earlier = withheld.parts.insert(header, part);
            assert!(earlier.is_none(), "a part that is new has no rows");
            withheld.bytes += OVERHEAD_BYTES;
        }
    }

    /// Likewise for all the shards of an index that has just been declared, unless it is read before it is complete.
    pub(super) fn withhold_index(&mut self, index: IndexId) {
        if !may_be_read(index, &self.state) {
            let shards = Vec::from_iter(self.holdings.all().keys().copied());
            shards.into_iter().for_each(|shard| self.withhold(index, shard));
        }
    }

    /// Writes all the rows of the indexes that writers may read from now on, and says whether there were any.
    pub(super) fn release_what_is_read(&mut self) -> bool {
        let (state, mut is_any) = (&self.state, false);
        for (header, part) in &mut self.withheld.parts {
            let (index, _) = keys::part_of(header);
            if state.is_backfilling(index) && may_be_read(index, state) {
                (part.empty_from, is_any) = (None, true);
            }
        }
        while is_any && self.release_some() {}
        is_any
    }

    /// Stops withholding rows where an inflow is about to write those that bring it to `cursors`.
    pub fn expect_delivery(&mut self, purpose: &Purpose, cursors: &Cursors) {
        for (header, part) in &mut self.withheld.parts {
            let (index, bucket) = keys::part_of(header);
            let empty_from = match purpose {
                Purpose::Backfill(passes) if passes.iter().any(|it| it.index == index) => None,
                Purpose::Copy if let Some(it) = cursors.get(&bucket.shard()) => it.resume.clone(),
                _ => continue,
            };
            part.empty_from = part.empty_from.take().zip(empty_from).map(|(a, b)| a.max(b));
        }
    }

    /// Writes some of the withheld rows that are due, and says whether it did.
    pub fn release_some(&mut self) -> bool {
        let batch = self.withheld.release();
        // It goes without the records, so that it may be written in the middle of an entry.
        !batch.is_empty()
            && self.condition != Condition::Stale
            && self.engine.write(&batch).inspect_err(|it| self.suffer(it, Condition::Stale)).is_ok()
    }

    /// Writes all the withheld rows that `cursors` are about to pass.
    pub(super) fn release_up_to(&mut self, purpose: &Purpose, cursors: &Cursors) {
        self.expect_delivery(purpose, cursors);
        while self.release_some() {}
    }
}

/// Writers look in an unfinished index for a duplicate, and for the rows that refer by a key which has no other.
/// The constraint may be in the catalog, or still in any migration.
fn may_be_read(index: IndexId, ClusterState { catalog, migrations, .. }: &ClusterState) -> bool {
    let Some(index) = catalog.index(index) else { return true };
    let relies_on_it = |key: &ForeignKey| {
        index.leads_with(&key.columns)
            && !catalog.index_for_key(index.table, key).is_some_and(|it| it.ready)
    };
    let mut pending = migrations.values().flat_map(|it| &it.migration.constraints);
    index.is_exclusive()
        || pending.any(|it| it.tables(catalog).any(|table| table == index.table))
        || catalog.table(index.table).is_some_and(|it| it.foreign_keys.iter().any(relies_on_it))
}

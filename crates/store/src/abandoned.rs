//! Computed indexes that a replica has given up, because one entry would have kept its writer computing for too long.
//!
//! A replica cannot refuse an entry, and all tables wait for it. So it stops partway, and puts a *mark* in each of its shards of
//! the index. A mark is a [failure](crate::computed) that every read meets and no change takes away. It is split with the shard's
//! rows. Statements then compute from the table, until a migration has replaced the index.
//!
//! Replicas need not agree on that, and a copy takes its pages from any of them. So none is read from a shard with a mark: it could
//! follow a first page from a replica that has none.

use weir_plan::Changes;
use weir_types::IndexId;
use weir_types::fuel::Meter;

use crate::engine::Snapshot;
use crate::history::Version;
use crate::layout::{Layout, Schema};
use crate::sorter::Part;
use crate::{Backfills, Bucket, computed};

/// What one index may spend on an entry: about a quarter of a second, and a few times what it takes to store the rows.
const ENTRY_FUEL: u64 = 1 << 28;
const FUEL_PER_CHANGE: u64 = 1 << 13;
const FUEL_PER_BYTE: u64 = 32;

/// A few times what it takes to store `changes`.
pub fn usual_fuel(changes: &Changes) -> u64 {
    FUEL_PER_CHANGE * changes.len() as u64 + FUEL_PER_BYTE * changes.size() as u64
}

/// Measures the work on one index for one entry.
pub struct Allowance {
    meter: Meter,
    fuel: Option<u64>,
}

impl Allowance {
    pub fn start(layout: &Layout, changes: &Changes) -> Allowance {
        let fuel = || ENTRY_FUEL + usual_fuel(changes);
        Allowance { meter: Meter::start(), fuel: layout.can_fail().then(fuel) }
    }

    pub fn is_spent(&self) -> bool {
        self.fuel.is_some_and(|fuel| self.meter.spent() > fuel)
    }
}

/// The key of the mark.
pub fn mark(index: IndexId, bucket: Bucket) -> Vec<u8> {
    computed::Failure::of_any_row().key(index, bucket)
}

impl Schema {
    /// Whether a `part` of `disk` has a mark, or cannot be read where that would be.
    pub fn may_be_abandoned(&self, disk: &dyn Snapshot, (index, bucket): Part) -> bool {
        self.stored(index).is_some_and(Layout::can_fail)
            && !matches!(disk.get(&mark(index, bucket)), Ok(None))
    }
}

impl Version {
    fn has_abandoned(&self, index: IndexId) -> bool {
        let is_marked =
            |&shard| matches!(self.rows.get(&mark(index, self.bucket(shard))), Ok(Some(_)));
        self.shards.iter().any(is_marked)
    }
}

impl Backfills {
    /// The storage of each index that has a mark in this worker's store.
    pub async fn abandoned(&self) -> Vec<IndexId> {
        let (_, version) = self.replica().history.latest();
        let mut indexes = version.schema.ids().to_vec();
        indexes.retain(|&it| version.schema.stored(it).is_some_and(Layout::can_fail));
        if indexes.is_empty() {
            return indexes;
        }
        let search = move || indexes.into_iter().filter(|&it| version.has_abandoned(it)).collect();
        self.replica().host.blocking(search).await
    }
}

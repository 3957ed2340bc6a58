//! What one store, or one checkpoint of a store, has of a table.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use weir_cluster::ClusterState;
use weir_types::{IndexId, Position, ShardId};

use crate::engine::{EngineError, Snapshot, Visitor};
use crate::holdings::Holding;
use crate::layout::Schema;
use crate::records::Records;
use crate::staging::{Manifest, REMOVAL, chunk_prefix, decompress};
use crate::{Bucket, chunks, keys};

/// The records of an edit in one shard, by their keys from after the index and the bucket.
pub type Edits = BTreeMap<Vec<u8>, Vec<u8>>;

/// A store or a checkpoint that no worker is using.
pub struct Disk {
    rows: Box<dyn Snapshot>,
    records: Records,
    pub(super) schema: Arc<Schema>,
}

impl Disk {
    /// Finds out what is on the disk.
    pub fn open(disk: Box<dyn Snapshot>) -> Result<Self, EngineError> {
        let records = Records::read(&*disk)?.unwrap_or_default();
        let schema = Arc::new(Schema::of(&records.state));
        Ok(Self { rows: records.inheritance.view(disk, &schema), records, schema })
    }

    /// The last entry that it has applied.
    pub fn position(&self) -> Position {
        self.records.reached.position
    }

    /// The cluster's state there.
    pub fn state(&self) -> &ClusterState {
        &self.records.state
    }

    pub(super) fn worker(&self) -> Option<&str> {
        self.records.worker.as_deref()
    }

    /// The bucket that the rows of `shard` are in here. That is a parent's, if shards have split since.
    fn bucket(&self, shard: Bucket) -> Bucket {
        let count = self.state().placement.shard_count().max(1);
        Bucket::of(ShardId(shard.shard().0 % count), count)
    }

    /// How much it has of `shard`, if it has that and knows the `index`.
    pub(super) fn holding(&self, index: IndexId, shard: Bucket) -> Option<&Holding> {
        self.records.holdings.get(&self.bucket(shard).shard()).filter(|_| self.schema.has(index))
    }

    pub(super) fn has_all(&self, index: IndexId, shard: Bucket) -> bool {
        self.holding(index, shard).is_some_and(|it| it.covers(index))
            && !self.records.debts.lacks(index, self.bucket(shard).shard())
    }

    /// Whether it has a row whose key, from after the index and the bucket, is this.
    pub(super) fn has(
        &self,
        index: IndexId,
        shard: Bucket,
        key: &[u8],
    ) -> Result<bool, EngineError> {
        let key = [&keys::shard_prefix(index, self.bucket(shard))[..], key].concat();
        Ok(self.rows.get(&key)?.is_some())
    }

    /// Visits the rows of its bucket for `shard`, with such keys.
    pub(super) fn scan(
        &self,
        index: IndexId,
        shard: Bucket,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        let prefix = keys::shard_prefix(index, self.bucket(shard));
        self.rows.scan_once(&prefix, &prefix, &mut |key, value| visit(&key[keys::HEADER..], value))
    }

    /// The edits that are being staged, of any table.
    pub(super) fn running_edits(&self) -> Vec<Manifest> {
        let manifest = |(load, _)| Manifest::of(self.state(), &self.schema, load);
        self.state().loads().filter_map(manifest).filter(|it| it.is_edit).collect()
    }

    /// Adds to `edits` what it has of `edit` in its bucket for `shard`.
    pub(super) fn gather(
        &self,
        edit: &Manifest,
        shard: Bucket,
        edits: &mut Edits,
    ) -> Result<(), EngineError> {
        let slot = edit.slots.iter().find(|it| it.has_rows()).expect("a table has a primary key");
        let (prefix, mut outcome) =
            (chunk_prefix(edit.load, self.bucket(shard), slot.number), Ok(()));
        let read = self.rows.scan_once(&prefix, &prefix, &mut |_, chunk| {
            outcome = decompress(chunk).map(|chunk| {
                edits
                    .extend(chunks::entries(&chunk).map(|(key, value)| (key.into(), value.into())));
            });
            if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        match read.and(outcome) {
            // A chunk that cannot be read is what the checkpoint was made for.
            Err(EngineError::Corrupt(_)) => Ok(()),
            read => read,
        }
    }

    /// Whether what it has of `edit` removes any row, and whether it puts any.
    pub(super) fn effects(&self, edit: &Manifest) -> Result<[bool; 2], EngineError> {
        let mut effects = [false; 2];
        for &shard in self.records.holdings.keys() {
            let mut edits = Edits::new();
            self.gather(edit, edit.bucket(shard), &mut edits)?;
            edits.values().for_each(|value| effects[usize::from(value != REMOVAL)] = true);
        }
        Ok(effects)
    }
}

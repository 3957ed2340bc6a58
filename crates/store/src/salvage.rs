//! Reads what one disk has of a table, for an operator, if no replica has all its rows and so no scan is answered.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use weir_cluster::ClusterState;
use weir_plan::Table;
use weir_types::{Row, ShardId};

use crate::engine::{Engine, EngineError, Snapshot};
use crate::layout::Schema;
use crate::records::Records;
use crate::staging::{Manifest, REMOVAL, chunk_prefix, decompress};
use crate::{Bucket, chunks, keys};

/// A store that no worker is using.
pub struct Salvage {
    disk: Box<dyn Snapshot>,
    records: Records,
    schema: Schema,
}

impl Salvage {
    /// Finds out what is on the disk.
    pub fn open(engine: &dyn Engine) -> Result<Self, EngineError> {
        let records = Records::read(&*engine.snapshot())?.unwrap_or_default();
        let (disk, schema) =
            (records.inheritance.view(engine.snapshot()), Schema::of(&records.state));
        Ok(Self { disk, records, schema })
    }

    /// The cluster's state at the disk's position.
    pub fn state(&self) -> &Arc<ClusterState> {
        &self.records.state
    }

    /// Its shards, each with whether it has every row of `table`.
    pub fn shards(&self, table: &Table) -> impl Iterator<Item = (ShardId, bool)> {
        let Records { state, holdings, debts, .. } = &self.records;
        let index = state.catalog.primary_key(table).storage();
        holdings.iter().map(move |(&it, held)| (it, held.covers(index) && !debts.lacks(index, it)))
    }

    /// Visits the rows of one shard. If they are to be `edited`, it first applies what it has of the last edit that was staged for them.
    pub fn read(
        &self,
        (table, shard): (&Table, ShardId),
        edited: bool,
        mut visit: impl FnMut(Row) -> ControlFlow<()>,
    ) -> Result<(), EngineError> {
        let layout = self.schema.index(table.primary).expect("the schema is the catalog's");
        let bucket = Bucket::of(shard, self.state().placement.shard_count());
        let edits = if edited { self.edits(table, bucket)? } else { BTreeMap::new() };
        let (prefix, mut buffer) = (keys::shard_prefix(layout.index, bucket), Vec::new());
        let mut visit =
            |key: &[u8], value: &[u8]| visit(table.unpack(layout.row(key, value, &mut buffer)));
        for (key, value) in edits.iter().filter(|(_, value)| *value != REMOVAL) {
            if visit(&[&prefix[..], key].concat(), value).is_break() {
                return Ok(());
            }
        }
        self.disk.scan_once(&prefix, &prefix, &mut |key, value| {
            let is_edited = edits.contains_key(&key[keys::HEADER..]);
            if is_edited { ControlFlow::Continue(()) } else { visit(key, value) }
        })
    }

    /// Its values by their keys, from after the index and the shard.
    fn edits(
        &self,
        table: &Table,
        bucket: Bucket,
    ) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, EngineError> {
        let loads = self.state().loads().filter(|(_, loaded)| *loaded == table.id);
        let loads = loads.filter_map(|(load, _)| Manifest::of(self.state(), &self.schema, load));
        let Some(edit) = loads.filter(|it| it.is_edit).last() else { return Ok(BTreeMap::new()) };
        let slot = edit.slots.iter().find(|it| it.has_rows()).expect("a table has a primary key");
        let (prefix, mut stored) = (chunk_prefix(edit.load, bucket, slot.number), Vec::new());
        self.disk.scan_once(&prefix, &prefix, &mut |_, chunk| {
            stored.push(chunk.to_vec());
            ControlFlow::Continue(())
        })?;
        let mut edits = BTreeMap::new();
        for chunk in stored {
            let chunk = decompress(&chunk)?;
            edits.extend(chunks::entries(&chunk).map(|(key, value)| (key.into(), value.into())));
        }
        Ok(edits)
    }
}

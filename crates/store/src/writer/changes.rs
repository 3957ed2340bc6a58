//! Turns an entry's changes into writes of keys, one for each row and index.
//!
//! Every index holds whole rows, so an entry can take many times its size to apply. If that is more than a
//! batch may hold, the rows go to the disk as a parcel, a shard of an index at a time, and only the keys
//! of that are ever in memory. Either way the entry takes effect whole or not at all.

use weir_plan::{ChangedRows, Changes};
use weir_types::{Change, PackedRow, ShardId};

use super::{Condition, Writer};
use crate::engine::{Batch, EngineError, Parcel, Write};
use crate::keys::Layout;

/// About what a write takes in a batch and a memtable, besides its row.
const WRITE_BYTES: usize = 64;

impl Writer {
    /// The rows of which `layout` has a shard here, by their numbers.
    fn rows_here<'a>(
        &'a self,
        rows: &ChangedRows<'a>,
        layout: &Layout,
    ) -> impl Iterator<Item = (ShardId, usize)> + use<'a> {
        let shard_count = self.state.placement.shard_count();
        let digests = rows.digests(layout.columns[0]).iter();
        let shards = digests.map(move |digest| digest.shard(shard_count));
        shards.zip(0..).filter(|&(shard, _)| self.holdings.has(shard))
    }

    /// Whether the writes that `changes` take here are too large for one batch.
    pub(super) fn outgrow_a_batch(&self, changes: &Changes) -> bool {
        let mut bytes = 0;
        for rows in changes.by_table(&self.state.catalog, |_| true) {
            for layout in self.schema.indexes_of(rows.table.id) {
                let sizes = self.rows_here(&rows, layout).map(|(_, row)| rows.bytes(row).len());
                bytes += sizes.map(|size| size + WRITE_BYTES).sum::<usize>();
            }
        }
        bytes > self.engine.max_batch_bytes()
    }

    /// The writes of `changes` as a parcel, unless the disk has failed.
    pub(super) fn pack_changes(&mut self, changes: &Changes) -> Option<Box<dyn Parcel>> {
        let packed = self.until_packed(|writer| writer.try_to_pack(changes));
        packed.inspect_err(|error| self.suffer(error, Condition::Stale)).ok()
    }

    fn try_to_pack(&mut self, changes: &Changes) -> Result<Box<dyn Parcel>, EngineError> {
        let (schema, state, mut parcel) =
            (self.schema.clone(), self.state.clone(), self.engine.parcel());
        let mut indexes = Vec::new();
        for rows in changes.by_table(&state.catalog, |_| true) {
            indexes.extend(schema.indexes_of(rows.table.id).iter().map(|layout| (layout, rows)));
        }
        // A parcel takes its keys in order, and they start with the index and the shard.
        indexes.sort_by_key(|(layout, _)| layout.index);
        for (layout, rows) in indexes {
            let mut here = Vec::from_iter(self.rows_here(&rows, layout));
            here.sort_unstable();
            for of_shard in here.chunk_by(|a, b| a.0 == b.0) {
                let mut writes = Vec::with_capacity(of_shard.len());
                for &(_, number) in of_shard {
                    let key = self.claim_key(layout, &rows.row(number).0).expect("it is here");
                    writes.push((key, number));
                }
                writes.sort_unstable();
                // Rows are numbered in the order of their changes, so a key's last says what it has.
                for of_key in writes.chunk_by(|a, b| a.0 == b.0) {
                    let (key, number) = &of_key[of_key.len() - 1];
                    match rows.row(*number) {
                        (row, 1) => parcel.put(key, row.as_bytes())?,
                        _ => parcel.delete(key)?,
                    }
                }
            }
        }
        parcel.seal().map(|()| parcel)
    }

    /// Adds the writes of `changes` to `batch`.
    pub(super) fn apply_changes(&mut self, changes: &Changes, batch: &mut Batch) {
        let (schema, state) = (self.schema.clone(), self.state.clone());
        for rows in changes.by_table(&state.catalog, |_| true) {
            for layout in schema.indexes_of(rows.table.id) {
                let here = Vec::from_iter(self.rows_here(&rows, layout).map(|(_, row)| row));
                rows.changes(here.into_iter())
                    .for_each(|change| self.apply_change(layout, &change, batch));
            }
        }
    }

    fn apply_change(&mut self, layout: &Layout, change: &Change, batch: &mut Batch) {
        let old = change.before.as_ref().and_then(|row| self.claim_key(layout, row));
        let new = change.after.as_ref().and_then(|row| Some((self.claim_key(layout, row)?, row)));
        if let Some(old) = old.filter(|old| new.as_ref().is_none_or(|(new, _)| old != new)) {
            batch.push(Write::Delete(&old));
        }
        if let Some((key, row)) = new {
            batch.push(Write::Put(&key, row.as_bytes()));
        }
    }

    /// The key of a row that the stream is about to write, if its shard is here.
    fn claim_key(&mut self, layout: &Layout, row: &PackedRow) -> Option<Vec<u8>> {
        let shard = layout.shard(row, self.state.placement.shard_count());
        let key = self.holdings.has(shard).then(|| layout.key(shard, row))?;
        if let Some(overtaken) = self.overtaken.get_mut(&shard) {
            overtaken.insert(key.clone());
        }
        self.intake.note(layout.index, &key, self.position);
        Some(key)
    }
}

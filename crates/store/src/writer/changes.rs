//! Turns an entry's changes into writes of keys, one for each row and index.
//!
//! An entry can so take many times its size to apply. If that is more than a batch may hold, the rows go to the disk
//! as a parcel, a shard of an index at a time, and only the keys of that are ever in memory. Either way the entry
//! takes effect whole or not at all.

use weir_plan::{ChangedRows, Changes};
use weir_planted::Bug;
use weir_types::{Digest, IndexId};

use super::{Condition, Writer};
use crate::abandoned::{self, Allowance};
use crate::computed::Limit;
use crate::engine::{Batch, Engine, EngineError, Parcel, Write};
use crate::keys;
use crate::layout::{Entry, Layout};

/// About what a write takes in a batch and a memtable, besides its row.
const WRITE_BYTES: usize = 64;

impl Writer {
    /// The numbers of the rows for which `layout` may have an entry here.
    fn rows_here<'a>(
        &'a self,
        rows: &ChangedRows<'a>,
        layout: &'a Layout,
    ) -> impl Iterator<Item = usize> + use<'a> {
        let count = self.state.placement.shard_count();
        let has_all = self.holdings.all().len() == usize::from(count);
        let digests = layout.shard_column.filter(|_| !has_all).map(|column| rows.digests(column));
        let may_be_here = move |digest: Digest| {
            layout.is_spread(digest) && !Bug::WriteNullsToOneShard.is_planted()
                || self.holdings.has(digest.shard(count))
        };
        rows.numbers().filter(move |&row| digests.is_none_or(|it| may_be_here(it[row])))
    }

    /// Adds the writes of `changes` to `batch`, or gives them as a parcel if they are too large for that.
    pub(super) fn write_changes(
        &mut self,
        changes: &Changes,
        batch: &mut Batch,
    ) -> Option<Box<dyn Parcel>> {
        let (before, most) = (batch.len(), self.engine.max_batch_bytes());
        if !self.outgrow_a_batch(changes) && self.apply_changes(changes, batch, most) {
            return None;
        }
        batch.truncate(before);
        self.pack_changes(changes)
    }

    /// Whether the writes that `changes` take here would be too large for one batch, if each were as large as its row.
    /// One of a computed index can be far larger.
    fn outgrow_a_batch(&self, changes: &Changes) -> bool {
        let most = self.engine.max_batch_bytes();
        let at_most = changes.size() + 2 * WRITE_BYTES * changes.len();
        if at_most.saturating_mul(self.schema.ids().len()) <= most {
            return false;
        }
        let mut bytes = 0;
        for rows in changes.by_table(&self.state.catalog, |_| true) {
            for layout in self.schema.indexes_of(rows.table.id) {
                let sizes = self.rows_here(&rows, layout).map(|row| rows.bytes(row).len());
                bytes += sizes.map(|size| size + WRITE_BYTES).sum::<usize>();
            }
        }
        bytes > most
    }

    /// What to call for each row of an index, with any bytes that it adds, so that reads wait for a long computation.
    fn heartbeat(&self, layout: &Layout) -> impl Fn(usize) + use<> {
        let history = layout.can_fail().then(|| self.history.clone());
        move |bytes| history.iter().for_each(|it| it.go_on_applying(bytes))
    }

    /// The writes of `changes` as a parcel, unless the disk has failed.
    fn pack_changes(&mut self, changes: &Changes) -> Option<Box<dyn Parcel>> {
        let packed = self.until_packed(|writer| writer.try_to_pack(changes));
        packed.inspect_err(|error| self.suffer(error, Condition::Stale)).ok()
    }

    fn try_to_pack(&mut self, changes: &Changes) -> Result<Box<dyn Parcel>, EngineError> {
        let (schema, state, mut parcel) =
            (self.schema.clone(), self.state.clone(), self.engine.parcel());
        let (count, entry) = (state.placement.shard_count(), &mut Entry::default());
        let (mut indexes, mut of_parents) = (Vec::new(), self.engine.parcel());
        for rows in changes.by_table(&state.catalog, |_| true) {
            indexes.extend(schema.indexes_of(rows.table.id).iter().map(|layout| (layout, rows)));
        }
        // A parcel takes its keys in order, and they start with the index and the shard.
        indexes.sort_by_key(|(layout, _)| layout.index);
        for (layout, rows) in indexes {
            let (mut here, allowance) = (Vec::new(), Allowance::start(layout, changes));
            let go_on = self.heartbeat(layout);
            for number in self.rows_here(&rows, layout).take_while(|_| !allowance.is_spent()) {
                go_on(0);
                let (row, sign) = rows.row(number);
                let removed = (sign < 0).then(|| layout.limits_to_remove(row.as_bytes(), entry));
                for &limit in removed.unwrap_or(&[Limit::Usual]) {
                    if layout.locate_within(limit, row.as_bytes(), count, entry) {
                        let shards = entry.shards().filter(|&shard| self.holdings.has(shard));
                        here.extend(shards.map(|shard| (shard, limit, number)));
                    }
                }
            }
            if allowance.is_spent() {
                for (own, inherited) in self.abandon(layout.index) {
                    parcel.put(&own, &[])?;
                    if let Some(key) = inherited {
                        of_parents.put(&key, &[]).and_then(|()| of_parents.seal())?;
                    }
                }
                continue;
            }
            here.sort_unstable();
            for of_shard in here.chunk_by(|a, b| a.0 == b.0) {
                let mut writes = Vec::with_capacity(of_shard.len());
                for &(shard, limit, number) in of_shard {
                    layout.locate_within(limit, rows.bytes(number), count, entry);
                    go_on(0);
                    entry.move_to(shard);
                    self.note_written(layout.index, shard, &entry.key);
                    writes.push((entry.key.clone(), number));
                }
                writes.sort_unstable();
                let mut pack = |writes: &[(Vec<u8>, usize)], parcel: &mut dyn Parcel| {
                    // Rows are numbered in the order of their changes, so a key's last says what it has.
                    writes.chunk_by(|a, b| a.0 == b.0).try_for_each(|of_key| {
                        let (key, number) = &of_key[of_key.len() - 1];
                        let (row, 1) = rows.row(*number) else { return parcel.delete(key) };
                        layout.locate(row.as_bytes(), count, entry);
                        layout.encode(row.as_bytes(), entry);
                        go_on(entry.value.len());
                        parcel.put(key, &entry.value)
                    })
                };
                pack(&writes, &mut *parcel)?;
                if let Some(parent) = self.inheritance.parent(layout.index, of_shard[0].0) {
                    writes.iter_mut().for_each(|(key, _)| keys::set_bucket(key, parent));
                    pack(&writes, &mut *of_parents).and_then(|()| of_parents.seal())?;
                }
            }
        }
        parcel.append(of_parents).map(|()| parcel)
    }

    /// Adds the writes of `changes` to `batch`, and says whether it added all. It stops once they pass `most` bytes.
    fn apply_changes(&mut self, changes: &Changes, batch: &mut Batch, most: usize) -> bool {
        if changes.is_empty() {
            return true;
        }
        let full = batch.bytes().saturating_add(most);
        let (schema, state) = (self.schema.clone(), self.state.clone());
        let (mut here, mut entries) = (Vec::new(), <[Entry; 2]>::default());
        for rows in changes.by_table(&state.catalog, |_| true) {
            for layout in schema.indexes_of(rows.table.id) {
                here.extend(self.rows_here(&rows, layout));
                let allowance = Allowance::start(layout, changes);
                let go_on = self.heartbeat(layout);
                for change in rows.changes(here.drain(..)) {
                    go_on(0);
                    let sides = [&change.before, &change.after];
                    let sides = sides.map(|row| row.as_ref().map(|row| row.as_bytes()));
                    layout.edit(
                        sides,
                        state.placement.shard_count(),
                        &mut entries,
                        |entry, is_put| {
                            self.write_entry(layout.index, entry, is_put, batch);
                        },
                    );
                    if batch.bytes() > full {
                        return false;
                    } else if allowance.is_spent() {
                        for (own, inherited) in self.abandon(layout.index) {
                            inherited
                                .iter()
                                .chain([&own])
                                .for_each(|key| batch.push(Write::Put(key, &[])));
                        }
                        break;
                    }
                }
            }
        }
        true
    }

    /// The keys that must now be put to [abandon](abandoned) an index, in order: each shard's own, and that in any parent of it.
    fn abandon(&mut self, index: IndexId) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        let shards = Vec::from_iter(self.holdings.all().keys().copied());
        let marks = |shard| {
            let own = abandoned::mark(index, self.bucket(shard));
            self.note_written(index, shard, &own);
            (own, self.inheritance.parent(index, shard).map(|it| abandoned::mark(index, it)))
        };
        shards.into_iter().map(marks).collect()
    }

    /// Puts or deletes an entry, in those of its shards that are here.
    fn write_entry(&mut self, index: IndexId, entry: &mut Entry, is_put: bool, batch: &mut Batch) {
        for shard in entry.shards() {
            if self.holdings.has(shard) {
                entry.move_to(shard);
                let Entry { key, value, .. } = entry;
                if self.withheld.take(key, is_put.then_some(value)) {
                    self.note_changed(index, shard, key);
                    continue;
                }
                self.note_written(index, shard, key);
                batch.push(if is_put { Write::Put(key, value) } else { Write::Delete(key) });
                if let Some(parent) = self.inheritance.parent(index, shard)
                    && !Bug::NeglectParentBucket.is_planted()
                {
                    let key = &keys::in_bucket(key, parent);
                    batch.push(if is_put { Write::Put(key, value) } else { Write::Delete(key) });
                }
            }
        }
    }
}

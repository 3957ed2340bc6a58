//! The writer's part in bulk loads: storing what is staged, and adding it to its table.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use weir_cluster::{Absorption, ClusterState, Command, Entry, MigrationId};
use weir_types::{IndexId, Position, ShardId};

use super::{Condition, Writer};
use crate::engine::{Batch, Engine, EngineError, Parcel, Write};
use crate::holdings::Holding;
use crate::inflow::Cursor;
use crate::sorter::Part;
use crate::staging::{
    Inspection, Inspections, Manifest, Packed, Records, Slot, Unstaged, chunk_key, chunk_label,
};
use crate::{Bucket, keys};

/// The load of the next entry, some of whose staged chunks this store cannot read.
pub struct UnreadableLoad {
    /// The store's position.
    at: Position,
    manifest: Manifest,
    /// How many chunks there are in each shard.
    chunks: Vec<u64>,
    shards: Vec<ShardId>,
}

impl UnreadableLoad {
    /// If `part` has its chunks: the store's position, and the next key after `from` that one could have, or else an empty key.
    pub fn after(&self, (index, bucket): Part, from: &[u8]) -> Option<(Position, Bytes)> {
        let (load, shard) = (self.manifest.load, bucket.shard());
        (index == keys::staging(load) && bucket == self.manifest.bucket(shard)).then_some(())?;
        // A page ends at a chunk's key, or one byte past it.
        let label = from.get(..chunk_key(load, bucket, (0, 0)).len()).map(chunk_label);
        let next = match label {
            None => (0, 0),
            Some((slot, number)) if number + 1 < self.chunks[usize::from(shard.0)] => {
                (slot, number + 1)
            }
            Some((slot, _)) => (slot + 1, 0),
        };
        let has_next = usize::from(next.0) < self.manifest.slots.len();
        Some((self.at, if has_next { chunk_key(load, bucket, next).into() } else { Bytes::new() }))
    }
}

impl Writer {
    /// Stores a batch of a load's records.
    pub fn stage(&mut self, load: MigrationId, records: &Records) -> Result<(), Unstaged> {
        // A worker that has joined no cluster yet hears any, and must not trust what they send.
        if !self.schema.has(keys::staging(load)) {
            return Err(Unstaged::Unwanted);
        }
        // A write that waited for space would keep out the very entry that frees it, the load's abort.
        // And all that is staged must fit once more, as it is to be stored.
        if !self.has_room_for(self.state.loads().map(|(load, _)| keys::staging(load))) {
            return Err(Unstaged::NoRoom);
        }
        let (mut batch, mut wanted) = (Batch::default(), true);
        for (shard, label, chunk) in records.iter() {
            wanted &= self.holdings.has(shard);
            batch.push(Write::Put(&chunk_key(load, self.bucket(shard), label), chunk));
        }
        if wanted && self.commit(batch) { Ok(()) } else { Err(Unstaged::Unwanted) }
    }

    /// That of a running load, unless the store is stale, and its schema with it.
    pub fn manifest(&self, load: MigrationId) -> Option<Manifest> {
        (self.condition != Condition::Stale).then_some(())?;
        Manifest::of(&self.state, &self.schema, load)
    }

    /// The inspections, and the position up to which they have seen every write.
    pub fn inspections(&self) -> (&Inspections, Position) {
        (&self.inspections, self.position)
    }

    /// Takes what a pass has found, unless it was voided or failed.
    pub fn end_inspection(
        &mut self,
        number: u64,
        outcome: Result<Option<Inspection>, EngineError>,
    ) {
        match &outcome {
            Err(error @ EngineError::Corrupt(_)) => self.suffer(error, Condition::Damaged),
            Err(error) => tracing::error!(%error, "could not inspect a load"),
            Ok(_) => {}
        }
        self.inspections.end(number, outcome.ok().flatten());
    }

    /// Begins to inspect a load as it is now, unless it is over, this disk is not to be trusted, or a shard is undivided.
    pub fn inspect(
        &mut self,
        load: MigrationId,
        chunks: &[u64],
        attempt: u32,
    ) -> Option<Inspection> {
        if self.unsound_since().is_some() {
            return None;
        }
        let manifest =
            Arc::new(self.manifest(load).filter(|it| self.undivided(it).next().is_none())?);
        let has_all = |&shard: &ShardId| {
            manifest.indexes().all(|index| !self.intake.debts().lacks(index, shard))
        };
        let checked: BTreeSet<ShardId> = self.holdings.whole().filter(has_all).collect();
        let mut pass = self.pass_over(manifest, chunks, checked);
        self.inspections.begin(&mut pass, attempt);
        Some(pass)
    }

    /// Whether all the staged records that the next `entry` needs can be read. If not, the store is damaged, and to
    /// apply the entry now would give up the [`unreadable`](Self::unreadable) shards.
    pub fn check_staged(&mut self, entry: &Entry) -> bool {
        self.unreadable = None;
        for command in &entry.commands {
            let Command::Absorb(Absorption { id, chunks, .. }) = command else { continue };
            if self.condition == Condition::Stale || self.inspections.is_ready(*id) {
                continue;
            }
            let (disk, held) = (self.engine.snapshot(), self.holdings.all().keys().copied());
            let mut shards = Vec::new();
            for shard in Vec::from_iter(held.filter(|it| chunks[usize::from(it.0)] > 0)) {
                let prefix = keys::shard_prefix(keys::staging(*id), self.bucket(shard));
                let read = disk.scan_once(&prefix, &prefix, &mut |_, _| ControlFlow::Continue(()));
                if let Err(damage @ EngineError::Corrupt(_)) = read {
                    self.suffer(&damage, Condition::Damaged);
                    shards.push(shard);
                }
            }
            if !shards.is_empty() {
                let (at, manifest) = (self.position, self.manifest(*id).expect("it is running"));
                self.unreadable =
                    Some(UnreadableLoad { at, manifest, chunks: chunks.clone(), shards });
            }
        }
        self.unreadable.is_none()
    }

    /// The shards that would stay whole if the next entry absorbed `load`, with so many `chunks` in each.
    pub fn fully_staged(&self, load: MigrationId, chunks: &[u64]) -> Vec<ShardId> {
        let Some(manifest) = self.manifest(load) else { return Vec::new() };
        let (disk, undivided) = (self.engine.snapshot(), Vec::from_iter(self.undivided(&manifest)));
        let has_all = |&shard: &ShardId| {
            let (prefix, mut found) =
                (keys::shard_prefix(keys::staging(load), self.bucket(shard)), 0);
            let read = disk.scan_once(&prefix, &prefix, &mut |_, _| {
                found += 1;
                ControlFlow::Continue(())
            });
            read.is_ok() && chunks.get(usize::from(shard.0)) == Some(&found)
        };
        self.holdings.whole().filter(|shard| !undivided.contains(shard)).filter(has_all).collect()
    }

    pub fn unreadable(&self) -> &[ShardId] {
        self.unreadable.as_ref().map_or(&[], |load| &load.shards)
    }

    pub fn unreadable_load(&self) -> Option<&UnreadableLoad> {
        self.unreadable.as_ref().filter(|load| load.at == self.position)
    }

    /// What a load writes here. A shard that lacks any of that is no longer whole, and is copied over. What it has of the
    /// table is right, and so is kept, unless the load is an edit of which it lacks rows. Then only a [checkpoint](super::checkpoints) keeps it.
    pub(super) fn absorb(
        &mut self,
        absorption: &Absorption,
        before: &ClusterState,
        batch: &mut Batch,
    ) -> Option<Box<dyn Parcel>> {
        if self.condition == Condition::Stale {
            return None;
        }
        let manifest = Manifest::of(before, &self.schema, absorption.id).expect("it was running");
        let inspected = self.inspections.conclude(&manifest);
        let manifest = Arc::new(manifest);
        let unreadable = self.unreadable.take().map(|load| load.shards).unwrap_or_default();
        let mut chunks = absorption.chunks.clone();
        unreadable.iter().for_each(|shard| chunks[usize::from(shard.0)] = 0);
        let pack = |writer: &mut Self| writer.pack(manifest.clone(), &chunks);
        let packed = inspected.map_or_else(|| self.until_packed(pack), Ok);
        let Packed { parcel, short, table_chunks } =
            packed.inspect_err(|error| self.suffer(error, Condition::Stale)).ok()?;
        let undivided =
            self.undivided(&manifest).filter(|it| absorption.chunks[usize::from(it.0)] > 0);
        let undivided = BTreeSet::from_iter(undivided);
        let missed = &undivided | &short.into_iter().chain(unreadable).collect();
        let lacks_rows = |shard: &ShardId| {
            let found = table_chunks.get(shard).unwrap_or(&0);
            undivided.contains(shard)
                || absorption.table_chunks.get(usize::from(shard.0)) != Some(found)
        };
        if manifest.is_edit {
            self.checkpoint_for(&missed.iter().copied().filter(lacks_rows).collect());
            (self.condition != Condition::Stale).then_some(())?;
        }
        for shard in missed {
            tracing::warn!(%shard, "a shard missed some of a load, and will be copied again");
            let is_short =
                |it: &&Slot| !it.is_reference() && (lacks_rows(&shard) || !it.has_rows());
            let short =
                Vec::from_iter(manifest.slots.iter().filter(is_short).map(|it| it.layout.index));
            self.copy_again(shard, self.left_without(&short, shard), batch);
            for &index in short.iter().filter(|_| manifest.is_edit) {
                batch.push(Write::DeletePrefix(&keys::shard_prefix(index, self.bucket(shard))));
            }
        }
        // No page that was read before an edit can be told from one that is current.
        if manifest.is_edit {
            self.written_keys.begin_era(self.position);
        }
        Some(parcel)
    }

    /// What is left of a shard that has missed entries of some `indexes`, once it has given up its backfills.
    fn left_without(&self, indexes: &[IndexId], shard: ShardId) -> Holding {
        let mut short = match self.holdings.all().get(&shard) {
            Some(Holding::Whole) => BTreeSet::new(),
            Some(Holding::Short(_, indexes)) => indexes.clone(),
            _ => return Holding::Copying(Bytes::new()),
        };
        short.extend(indexes);
        short.extend(self.schema.ids().iter().filter(|&&it| self.intake.debts().lacks(it, shard)));
        Holding::Short(Bytes::new(), short)
    }

    /// Serves each shard again that was short only of tables which have now been dropped or truncated, and of indexes that
    /// a backfill can fill. There may be no peer left to copy it from.
    pub(super) fn end_needless_copies(&mut self) {
        for (shard, holding) in self.holdings.all().clone() {
            let Holding::Short(_, short) = holding else { continue };
            if short.iter().all(|&index| self.source_of(index) != Some(index)) {
                self.owe_instead_of_copying(shard, short);
            }
        }
    }

    /// Serves a shard, if it is still short, without the rows that [no replica has](crate::repair).
    pub fn serve_short(&mut self, bucket: Bucket) {
        let shard = bucket.shard();
        if let Some(Holding::Short(_, short)) = self.holdings.all().get(&shard).cloned()
            && bucket == self.bucket(shard)
            && self.condition != Condition::Stale
        {
            let layouts = short.iter().filter_map(|&index| self.schema.stored(index));
            let tables = layouts.filter(|it| it.index == it.primary).map(|it| &it.table.name);
            let tables = Vec::from_iter(tables);
            tracing::error!(%shard, ?tables, "no replica has all the rows of a load; serving the rest");
            self.owe_instead_of_copying(shard, short);
            self.commit(Batch::default());
            self.publish();
        }
    }

    fn owe_instead_of_copying(&mut self, shard: ShardId, short: BTreeSet<IndexId>) {
        // A page that is still on its way would take it back to its cursor.
        self.written_keys.begin_era(self.position);
        self.settle_copy(shard, &Cursor { lacking: Vec::from_iter(short), ..Cursor::default() });
    }

    /// Makes a parcel that the stream cannot do without, again and again while the disk refuses it.
    /// To go on without it would not do, since the other replicas' disks may be just as full.
    pub(super) fn until_packed<T>(
        &mut self,
        mut pack: impl FnMut(&mut Self) -> Result<T, EngineError>,
    ) -> Result<T, EngineError> {
        loop {
            match pack(self) {
                Err(error @ (EngineError::Full(_) | EngineError::Failed(_))) => {
                    self.engine.pause_after(error)?;
                }
                packed => return packed,
            }
        }
    }

    /// For a worker that was not asked to inspect the load, or has restarted since. It holds up the
    /// stream here, and meanwhile the other replicas serve.
    fn pack(&self, manifest: Arc<Manifest>, chunks: &[u64]) -> Result<Packed, EngineError> {
        let mut pass = self.pass_over(manifest, chunks, BTreeSet::new());
        while pass.advance()? {}
        Ok(pass.packed())
    }

    fn pass_over(
        &self,
        manifest: Arc<Manifest>,
        chunks: &[u64],
        checked: BTreeSet<ShardId>,
    ) -> Inspection {
        let expected =
            self.holdings.all().keys().map(|&shard| (shard, chunks[usize::from(shard.0)]));
        let engine: Arc<dyn Engine> = self.engine.clone();
        Inspection::new(manifest, (&engine, &self.sorters), expected.collect(), checked)
    }
}

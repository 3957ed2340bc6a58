//! The one writer of a worker's disk.
//!
//! After every call, each whole shard equals the log up to the writer's position, and one batch
//! has taken the rows and the records there together. A shard is deleted only when the log says
//! that it has moved, or by [`Writer::start_over`] or [`Writer::finish_rewrite`], whose caller must know of other copies.

mod bulk;
mod changes;
mod checkpoints;
mod loads;
mod rewrite;
mod split;
#[cfg(test)]
mod tests;
mod withheld;
mod written;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use weir_cluster::{ClusterState, Command, Entry, Progress};
use weir_net::Address;
use weir_types::{IndexId, Position, ShardId};

use self::withheld::Withheld;
pub use self::written::WrittenKeys;
use crate::Bucket;
use crate::backfill::Intake;
use crate::engine::{Batch, DeferringEngine, Engine, EngineError, Parcel, Write};
use crate::history::{History, Version};
use crate::holdings::{Holding, Holdings};
use crate::keys;
use crate::layout::Schema;
use crate::records::{Reached, Records};
use crate::segments::Forecast;
use crate::sorter::Sorters;
use crate::split::Inheritance;
use crate::staging::Inspections;

/// Whether the disk can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Sound,
    /// Some of it cannot be read. The rest is kept current and served, while it is rewritten.
    Damaged,
    /// It has missed entries. It is left untouched, until it has been replaced or may be emptied.
    Stale,
}

pub struct Writer {
    engine: Arc<DeferringEngine>,
    history: Arc<History>,
    address: Address,
    position: Position,
    /// The log's clock there.
    time: i64,
    state: Arc<ClusterState>,
    schema: Arc<Schema>,
    holdings: Holdings,
    intake: Intake,
    inheritance: Arc<Inheritance>,
    /// How far the heirs that are being given their rows have come.
    divided: BTreeMap<(IndexId, ShardId), Bytes>,
    /// How many shards there were when the last rewrite began.
    rewritten_shard_count: u16,
    inspections: Inspections,
    unreadable: Option<loads::UnreadableLoad>,
    checkpoints: BTreeSet<Position>,
    sorters: Sorters,
    written_keys: WrittenKeys,
    withheld: Withheld,
    written: Option<Records>,
    /// Has what to save of how the indexes are used.
    pub forecast: Arc<Forecast>,
    durable: Position,
    condition: Condition,
    /// Where the condition last got worse.
    unsound_since: Position,
    is_left_behind: bool,
    /// Whether it is about to give up shards on its peers' word, so that none may rely on it.
    is_giving_up: bool,
    /// The shards of the stale store beside which this one is being filled, if it is provisional. A crash
    /// would return to that, so this one has saved nothing.
    predecessor: Option<Vec<ShardId>>,
}

impl Writer {
    pub fn new(
        engine: Arc<DeferringEngine>,
        history: Arc<History>,
        address: Address,
        written: Option<Records>,
    ) -> Self {
        let Records { reached, state, holdings, debts, inheritance, cursors, .. } =
            written.clone().unwrap_or_default();
        let Reached { position, time, .. } = reached;
        let writer = Self {
            checkpoints: engine.checkpoints().into_iter().flatten().map(Position).collect(),
            sorters: Sorters::new(engine.clone()),
            engine,
            history,
            address,
            position,
            time,
            schema: Arc::new(Schema::of(&state)),
            state,
            holdings: Holdings::recovered(holdings, position),
            intake: Intake::recovered(debts, cursors, position),
            inheritance,
            divided: BTreeMap::new(),
            rewritten_shard_count: 0,
            inspections: Inspections::default(),
            unreadable: None,
            written_keys: WrittenKeys::after(position),
            withheld: Withheld::default(),
            written,
            forecast: Arc::default(),
            durable: position,
            condition: Condition::Sound,
            unsound_since: position,
            is_left_behind: false,
            is_giving_up: false,
            predecessor: None,
        };
        writer.publish();
        writer
    }

    /// The position at which the disk was found stale or damaged, if it has been.
    pub fn unsound_since(&self) -> Option<Position> {
        (self.condition != Condition::Sound || self.is_provisional()).then_some(self.unsound_since)
    }

    pub fn shard_count(&self) -> u16 {
        self.state.placement.shard_count()
    }

    pub fn bucket(&self, shard: ShardId) -> Bucket {
        Bucket::of(shard, self.shard_count())
    }

    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    pub fn intake(&self) -> &Intake {
        &self.intake
    }

    pub fn progress(&self) -> Progress {
        let sound = self.unsound_since().is_none();
        Progress {
            applied: self.position,
            durable: self.durable,
            placement: self.state.placement.version,
            serving: self.serving().collect(),
            saved: self.holdings.saved().filter(|_| sound).collect(),
            lacking: self.lacking().into_iter().collect(),
            unsound: !sound,
            shard_count: self.shard_count(),
            is_dividing: !self.inheritance.is_empty(),
            ..Progress::default()
        }
    }

    /// Applies the entry at the next position. `state` is the state after it.
    pub fn apply(&mut self, position: Position, entry: &Entry, state: &Arc<ClusterState>) {
        assert_eq!(position, self.position.next(), "the stream skipped or repeated an entry");
        // A load's parcel may have any key.
        if entry.commands.iter().any(|command| matches!(command, Command::Absorb(_))) {
            self.withheld.stop();
            while self.release_some() {}
        }
        (self.position, self.time) = (position, entry.time);
        if !self.awaits_older_rows() {
            self.written_keys.forget(position);
        }
        let old = std::mem::replace(&mut self.state, state.clone());
        let mut batch = Batch::default();
        self.follow_split(old.placement.shard_count(), &mut batch);
        let parcel = entry.commands.iter().find_map(|command| match command {
            Command::Absorb(absorption) => self.absorb(absorption, &old, &mut batch),
            _ => None,
        });
        if self.condition == Condition::Stale {
            return self.history.extend(position);
        }
        let catalog_changed = old.catalog.version() != state.catalog.version();
        if catalog_changed {
            self.follow_catalog(&mut batch);
            self.end_needless_copies();
        }
        let moved = old.placement.version != state.placement.version
            && self.follow_placement(&old, &mut batch);
        let has_released = !entry.commands.is_empty() && self.release_what_is_read();

        let parcel = match parcel {
            None => self.write_changes(&entry.changes, &mut batch),
            Some(mut staged) => {
                let changes = self.write_changes(&entry.changes, &mut batch);
                if let Some(Err(error)) = changes.map(|changes| staged.append(changes)) {
                    self.suffer(&error, Condition::Stale);
                }
                Some(staged)
            }
        };
        let is_now_done = |index| old.is_backfilling(index) && !state.is_backfilling(index);
        let now_relied_on = self.intake.debts().indexes().any(is_now_done);
        let placement_changed = old.placement.version != state.placement.version;
        // A new replica is to be given what has been staged so far.
        let may_be_copied = placement_changed && state.loads().next().is_some();
        let may_have_withheld = self.withheld.bytes() > 0 && !entry.changes.is_empty();
        let has_writes = !batch.is_empty() || parcel.is_some() || may_have_withheld || has_released;
        if !has_writes && !catalog_changed && !moved && !now_relied_on && !may_be_copied {
            return if placement_changed { self.publish() } else { self.history.extend(position) };
        }
        self.commit_with(batch, parcel);
        match self.inspections.follow(&entry.changes, &*self.engine) {
            Err(damage @ EngineError::Corrupt(_)) => self.suffer(&damage, Condition::Damaged),
            Err(_) => self.inspections.void_all(),
            Ok(()) => {}
        }
        self.publish();
    }

    /// Goes on from a later position, without the entries in between.
    pub fn skip_to(&mut self, position: Position, time: i64, state: &Arc<ClusterState>) {
        assert!(position > self.position, "a gap leads forward");
        (self.condition, self.unsound_since) = (Condition::Stale, position);
        self.is_left_behind = true;
        self.inspections.void_all();
        self.position = self.position.next();
        self.publish();
        let count = self.shard_count();
        (self.position, self.time, self.state) = (position, time, state.clone());
        // Nothing is written to a stale store, but peers are told what it has by the present shards.
        self.follow_split(count, &mut Batch::default());
        self.history.extend(position);
    }

    /// Takes note of an error from the engine.
    pub fn suffer(&mut self, error: &EngineError, condition: Condition) {
        self.inspections.void_all();
        self.withheld.stop();
        if condition > self.condition {
            tracing::error!(%error, ?condition, "this store is to be replaced");
            (self.condition, self.unsound_since) = (condition, self.position);
            self.publish();
        }
    }

    /// Empties the disk, and begins to copy every shard afresh.
    pub fn start_over(&mut self) -> Result<(), EngineError> {
        self.engine.wipe()?;
        (self.durable, self.predecessor) = (Position(0), None);
        self.begin_empty();
        Ok(())
    }

    fn begin_empty(&mut self) {
        self.schema = Arc::new(Schema::of(&self.state));
        (self.holdings, self.inheritance, self.written, self.withheld) = Default::default();
        self.written_keys.begin_era(self.position);
        self.intake.debts().clone().indexes().for_each(|index| self.intake.drop_index(index));
        self.inspections.void_all();
        (self.condition, self.is_left_behind) = (Condition::Sound, false);
        let mut batch = Batch::default();
        self.follow_placement(&ClusterState::default(), &mut batch);
        self.commit(batch);
        self.publish();
        self.history.forget();
    }

    /// Stops serving a shard, if it is here, until it has been copied over what is `left` of it.
    fn copy_again(&mut self, shard: ShardId, left: Holding, batch: &mut Batch) {
        if self.holdings.has(shard) {
            self.inspections.void_all();
            self.written_keys.begin_era(self.position);
            self.intake.drop_shard(shard, self.position);
            self.holdings.remove(shard);
            self.holdings.set(shard, left, self.position);
            self.disinherit(shard, batch);
        }
    }

    /// Records the present position for a flush to make durable, unless there is no need.
    pub fn begin_flush(&mut self) -> Option<Position> {
        let lacks_id = self.written.as_ref().is_some_and(|it| it.worker.is_none());
        let needed = self.durable < self.position || self.holdings.has_unsaved() || lacks_id;
        let mut batch = Batch::default();
        Records::note(self.intake.cursors(), &mut batch);
        let uses = self.forecast.latest.lock().clone();
        uses.inspect(|uses| Records::note_uses(uses, &mut batch));
        (needed && !self.is_provisional() && self.commit(batch)).then(|| {
            self.holdings.begin_flush();
            self.position
        })
    }

    pub fn finish_flush(&mut self, position: Position) {
        self.durable = position;
        self.holdings.finish_flush();
    }

    fn follow_catalog(&mut self, batch: &mut Batch) {
        let schema = self.schema.updated(&self.state);
        for &dropped in self.schema.ids().iter().filter(|&&index| !schema.has(index)) {
            batch.push(Write::DeletePrefix(&keys::index_prefix(dropped)));
            self.intake.drop_index(dropped);
            if !self.inheritance.is_empty() {
                Arc::make_mut(&mut self.inheritance).release(
                    dropped,
                    |_| true,
                    &mut Batch::default(),
                );
            }
        }
        let declared = schema.ids().iter().filter(|&&index| !self.schema.has(index));
        for index in Vec::from_iter(declared.copied().filter(|&it| self.state.is_backfilling(it))) {
            let layout = schema.stored(index).expect("the schema lists it");
            let shards = self.holdings.all().keys().copied().collect();
            self.intake.owe(layout, shards, self.state.placement.shard_count(), self.position);
            self.withhold_index(index);
        }
        self.inspections.forget_ended(&self.state);
        self.schema = Arc::new(schema);
    }

    fn assigned(&self, state: &ClusterState) -> BTreeSet<ShardId> {
        let me = state.placement.worker_with_id(self.address.id());
        me.into_iter().flat_map(|me| state.placement.shards_of(me)).collect()
    }

    /// Takes on the shards that have come here, drops those that have gone, and tells if any did.
    fn follow_placement(&mut self, old: &ClusterState, batch: &mut Batch) -> bool {
        let (before, after) = (self.assigned(old), self.assigned(&self.state));
        // Only an entry that takes a shard from this store's id drops it, and only once other stores have saved it.
        for &shard in before.difference(&after) {
            self.holdings.remove(shard);
            self.written_keys.begin_era(self.position);
            self.disinherit(shard, batch);
            self.intake.drop_shard(shard, self.position);
            for &index in self.schema.ids() {
                batch.push(Write::DeletePrefix(&keys::shard_prefix(index, self.bucket(shard))));
            }
        }
        // While there is no table there is nothing to copy. That is how shards begin.
        let start = if self.schema.ids().is_empty() {
            Holding::Whole
        } else {
            Holding::Copying(Bytes::new())
        };
        for &shard in &after {
            if !self.holdings.has(shard) {
                self.holdings.set(shard, start.clone(), self.position);
                self.schema.clone().ids().iter().for_each(|&index| self.withhold(index, shard));
            }
        }
        if before != after {
            self.inspections.void_all();
        }
        before != after
    }

    /// Writes `batch` with the records, and tells whether the disk took it.
    fn commit(&mut self, batch: Batch) -> bool {
        self.commit_with(batch, None)
    }

    fn commit_with(&mut self, mut batch: Batch, parcel: Option<Box<dyn Parcel>>) -> bool {
        if self.condition != Condition::Stale {
            self.withheld.follow_deletions(&batch);
            Records::update(
                &mut self.written,
                self.address.id(),
                Reached { position: self.position, time: self.time, ..Reached::default() },
                &self.state,
                self.holdings.all(),
                (&self.intake, &self.inheritance),
                &mut batch,
            );
            let written = match parcel {
                Some(parcel) => self.engine.catch_up().and_then(|()| parcel.deliver(&batch)),
                None => self.engine.write(&batch),
            };
            if let Err(error) = written {
                self.suffer(&error, Condition::Stale);
            }
        }
        self.condition != Condition::Stale
    }

    fn serving(&self) -> impl Iterator<Item = ShardId> {
        self.holdings.whole().filter(|_| self.condition != Condition::Stale)
    }

    /// The shards that are served without some rows of an index that the log calls complete.
    fn lacking(&self) -> BTreeSet<ShardId> {
        let debts = self.intake.debts();
        let relied_on = debts.indexes().filter(|&index| !self.state.is_backfilling(index));
        let lacking = |index| self.serving().filter(move |&shard| debts.lacks(index, shard));
        relied_on.flat_map(lacking).collect()
    }

    fn publish(&self) {
        let debts = self.intake.debts();
        let version = Version {
            backfilling: debts
                .indexes()
                .filter(|&index| self.state.is_backfilling(index))
                .collect(),
            debts: debts.clone(),
            rows: self.inheritance.view(self.engine.snapshot(), &self.schema),
            is_dividing: !self.inheritance.is_empty(),
            schema: self.schema.clone(),
            shard_count: self.state.placement.shard_count(),
            placement: self.state.placement.clone(),
            shards: self.serving().collect(),
        };
        debug_assert!(!self.withheld.parts().any(|part| version.is_complete(part)));
        self.history.publish(self.position, version);
    }
}

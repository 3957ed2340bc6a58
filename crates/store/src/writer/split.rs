//! The writer's part in [splits](crate::split) of the shards.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use weir_types::{IndexId, ShardId};

use super::{Condition, Writer};
use crate::engine::{Batch, Write};
use crate::holdings::Holding;
use crate::inflow::Cursors;
use crate::split::Inheritance;
use crate::staging::Manifest;
use crate::{Bucket, keys};

impl Writer {
    /// Puts heirs in the place of every shard, if there were only `count` before this position.
    pub(super) fn follow_split(&mut self, count: u16, batch: &mut Batch) {
        let counts = (count, self.shard_count());
        if counts.0 == counts.1 {
            return;
        }
        let (mut inheritance, mut given_up) = (Inheritance::default(), BTreeSet::new());
        for &index in self.schema.ids() {
            for (&shard, holding) in self.holdings.all() {
                let (own, earlier) =
                    (Bucket::of(shard, count), self.inheritance.parent(index, shard));
                let is_complete = holding.covers(index) && !self.intake.debts().lacks(index, shard);
                for heir in shard.heirs(counts.0, counts.1).filter(|_| is_complete) {
                    inheritance.insert(index, heir, earlier.unwrap_or(own));
                }
                // Nobody has counted on a bucket that is only partly filled, unless that is all that a load has left.
                let is_copy = matches!(holding, Holding::Copying(_));
                if !is_complete && !is_copy && self.source_of(index) == Some(index) {
                    given_up.insert(shard);
                }
                if !is_complete || earlier.is_some() {
                    batch.push(Write::DeletePrefix(&keys::shard_prefix(index, own)));
                }
            }
        }
        (self.inheritance, self.divided) = (Arc::new(inheritance), Default::default());
        self.holdings.split(counts, self.position);
        self.intake.split(counts, self.position);
        self.checkpoint_for(&given_up);
        if let Some(stale) = &mut self.predecessor {
            *stale = stale.iter().flat_map(|shard| shard.heirs(counts.0, counts.1)).collect();
        }
        self.written_keys.begin_era(self.position);
    }

    /// Ends the inheritances of a shard that has gone, or is no longer whole, but for the indexes that it still covers.
    pub(super) fn disinherit(&mut self, shard: ShardId, batch: &mut Batch) {
        let left = self.holdings.all().get(&shard);
        let is_lost = |&index: &IndexId| !left.is_some_and(|it| it.covers(index));
        for index in self.inheritance.clone().indexes().filter(is_lost) {
            Arc::make_mut(&mut self.inheritance).release(index, |heir| heir == shard, batch);
        }
    }

    /// The shards whose own buckets lack rows of an index that a load writes or reads.
    pub fn undivided(&self, load: &Manifest) -> impl Iterator<Item = ShardId> {
        load.indexes().flat_map(|index| self.inheritance.heirs(index))
    }

    /// An index that is to be divided, with its heirs. One that a load is waiting for comes first.
    pub fn next_to_divide(&self) -> Option<(IndexId, Vec<ShardId>)> {
        let loads = self.state.loads().filter_map(|(load, _)| self.manifest(load));
        let awaited = loads.flat_map(|load| Vec::from_iter(load.indexes()));
        let all = awaited
            .chain(self.inheritance.indexes())
            .filter(|_| self.condition != Condition::Stale);
        all.map(|index| (index, Vec::from_iter(self.inheritance.heirs(index))))
            .find(|(_, heirs)| !heirs.is_empty())
    }

    /// Where the rows that an heir has been given end, if it still inherits. After a restart they are given again.
    pub(super) fn division_cursor(&self, index: IndexId, heir: ShardId) -> Option<Bytes> {
        self.inheritance.parent(index, heir)?;
        Some(self.divided.get(&(index, heir)).cloned().unwrap_or_default())
    }

    /// Says whether some heir now has all its rows.
    pub(super) fn settle_division(
        &mut self,
        index: IndexId,
        cursors: &Cursors,
        batch: &mut Batch,
    ) -> bool {
        for (&heir, cursor) in cursors {
            match &cursor.resume {
                Some(resume) => self.divided.insert((index, heir), resume.clone()),
                None => self.divided.remove(&(index, heir)),
            };
        }
        let is_done = |heir| cursors.get(&heir).is_some_and(|cursor| cursor.resume.is_none());
        let has_ended = cursors.keys().copied().any(is_done);
        if has_ended {
            Arc::make_mut(&mut self.inheritance).release(index, is_done, batch);
        }
        has_ended
    }
}

//! The writer's part in [inflows](crate::inflow): the rows of backfills, and of shards that are copied.

use std::sync::Arc;

use bytes::Bytes;
use weir_types::{IndexId, Position, ShardId};

use super::{Condition, Writer, WrittenKeys};
use crate::backfill::Pass;
use crate::engine::{Batch, DeferringEngine};
use crate::holdings::Holding;
use crate::inflow::{Cursor, Cursors, Purpose};
use crate::layout::Layout;
use crate::sorter::Sorter;

impl Writer {
    /// Whether any rows are yet to come that will have been read at earlier positions.
    pub(super) fn awaits_older_rows(&self) -> bool {
        self.condition == Condition::Damaged
            || self.intake.debts().indexes().next().is_some()
            || !self.is_whole()
            || !self.inheritance.is_empty()
    }

    /// Takes note that the stream is about to write `key` to the disk.
    #[inline]
    pub(super) fn note_written(&mut self, index: IndexId, shard: ShardId, key: &[u8]) {
        self.withheld.pass(key);
        self.note_changed(index, shard, key);
    }

    /// Takes note that the stream has changed `key`, even if that is [withheld](super::withheld).
    #[inline]
    pub(super) fn note_changed(&mut self, index: IndexId, shard: ShardId, key: &[u8]) {
        let is_awaited = || {
            self.condition == Condition::Damaged
                || self.intake.debts().lacks(index, shard)
                || self.holdings.all().get(&shard) != Some(&Holding::Whole)
                || self.inheritance.parent(index, shard).is_some()
        };
        if self.written_keys.since() < self.position && is_awaited() {
            self.written_keys.note(self.position, key);
        }
    }

    /// The position, and the keys that have been written up to it, unless the disk no longer follows the stream.
    pub fn written_keys(&self) -> Option<(Position, &WrittenKeys)> {
        (self.condition != Condition::Stale).then_some((self.position, &self.written_keys))
    }

    pub fn sorter(&self) -> Sorter {
        self.sorters.sorter()
    }

    pub fn has_index(&self, storage: IndexId) -> bool {
        self.schema.has(storage)
    }

    pub fn layout_of(&self, storage: IndexId) -> Option<&Layout> {
        self.schema.stored(storage)
    }

    /// The storage of the primary key that the rows of an index are made from.
    pub fn source_of(&self, storage: IndexId) -> Option<IndexId> {
        self.schema.stored(storage).map(|layout| layout.primary)
    }

    /// Where in `shard` the rows that have been stored end, if more are wanted.
    pub fn cursor(&self, purpose: &Purpose, shard: ShardId) -> Option<Bytes> {
        match (purpose, self.holdings.all().get(&shard)) {
            _ if self.condition == Condition::Stale => None,
            (Purpose::Backfill(passes), _) => {
                passes.iter().find_map(|&pass| self.intake.cursor(pass, shard))
            }
            (Purpose::Copy, holding) => holding?.cursor(),
            (Purpose::Division(index), _) => self.division_cursor(*index, shard),
        }
    }

    /// A position after which the stream has stored all that it has written of the rows that are wanted from `shard`.
    pub fn followed_since(&self, purpose: &Purpose, shard: ShardId) -> Option<Position> {
        match purpose {
            Purpose::Backfill(passes) => {
                passes.iter().filter_map(|&it| self.intake.since(it)).max()
            }
            Purpose::Copy | Purpose::Division(_) => self.holdings.since(shard),
        }
    }

    /// Takes note of how far `passes` have been gathered.
    pub fn expect(&mut self, passes: &[Pass], cursors: &Cursors) {
        passes.iter().for_each(|&pass| self.intake.expect(pass, cursors));
    }

    /// Takes note of the `part` of those that has been packed.
    pub fn note_packed(&mut self, passes: &[Pass], part: f64) {
        passes.iter().for_each(|&pass| self.intake.note_packed(pass, part));
    }

    /// Writes some rows of an inflow, and tells whether the disk took them.
    pub fn store(&mut self, batch: Batch) -> bool {
        self.commit(batch)
    }

    /// The engine, for a parcel that is to be delivered while the stream goes on.
    pub fn engine(&self) -> &Arc<DeferringEngine> {
        &self.engine
    }

    /// Writes the last rows of an inflow, which bring it to `cursors`, and tells whether the disk took them.
    pub fn settle(&mut self, purpose: &Purpose, cursors: &Cursors, mut batch: Batch) -> bool {
        let mut has_ended = false;
        match purpose {
            Purpose::Backfill(passes) => {
                self.release_up_to(purpose, cursors);
                for &pass in passes.iter() {
                    has_ended |= self.intake.settle(pass, cursors, self.position);
                }
            }
            Purpose::Division(index) => {
                has_ended = self.settle_division(*index, cursors, &mut batch)
            }
            Purpose::Copy => {
                for (&shard, cursor) in cursors {
                    has_ended |= self.settle_copy(shard, cursor);
                }
            }
        }
        let is_stored = self.commit(batch);
        if is_stored && has_ended {
            self.publish();
        }
        is_stored
    }

    /// Says whether the shard is now whole.
    pub(super) fn settle_copy(
        &mut self,
        shard: ShardId,
        cursor @ Cursor { resume, lacking, .. }: &Cursor,
    ) -> bool {
        self.release_up_to(&Purpose::Copy, &[(shard, cursor.clone())].into());
        let count = self.state.placement.shard_count();
        for layout in lacking.iter().filter_map(|&index| self.schema.stored(index)) {
            self.intake.owe(layout, [shard].into(), count, self.position);
        }
        let holding = self.holdings.all()[&shard].copied_to(resume.clone());
        self.holdings.set(shard, holding, self.position);
        if resume.is_none() {
            tracing::info!(%shard, "copied a shard");
        }
        resume.is_none()
    }
}

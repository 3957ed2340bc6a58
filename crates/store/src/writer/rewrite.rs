//! The writer's part in [rewriting](crate::repair) a damaged store, and in replacing a stale one.
//!
//! The engine gives its successor every write from the beginning of the rewrite on. The pages here
//! add the older rows, but for those that the stream has written since the page was read. So the
//! successor holds only rows that are right, and in the end at least all that the old store has.

use bytes::Bytes;
use weir_types::{HashSet, IndexId, Position, ShardId};

use super::{Condition, Writer};
use crate::Bucket;
use crate::engine::{Batch, Engine, EngineError, Snapshot, Write};
use crate::holdings::Holding;
use crate::messages::Stock;
use crate::raw_page::RawPage;
use crate::{chunks, keys};

impl Writer {
    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Whether the disk has missed entries that the log no longer has, so that no restart would help.
    pub fn is_left_behind(&self) -> bool {
        self.is_left_behind
    }

    /// Whether a stale store is still kept beside this one.
    pub fn is_provisional(&self) -> bool {
        self.predecessor.is_some()
    }

    /// Whether it is damaged, and stands beside no stale store.
    pub fn is_only_damaged(&self) -> bool {
        self.condition == Condition::Damaged && !self.is_provisional()
    }

    /// Whether no shard is still being copied.
    pub fn is_whole(&self) -> bool {
        self.holdings.whole().count() == self.holdings.all().len()
    }

    /// Whether it is whole, and lacks no rows of any table. A peer that lacks some of those gives none, and a stale store may have them.
    pub fn is_filled(&self) -> bool {
        let mut owed = self.intake.debts().indexes();
        self.is_whole()
            && !owed.any(|it| self.source_of(it) == Some(it) && !self.state.is_backfilling(it))
    }

    /// Sets whether a damaged store leaves its shards out of its [stock](Self::stock).
    pub fn set_giving_up(&mut self, is_giving_up: bool) {
        self.is_giving_up = is_giving_up;
    }

    pub fn stock(&self) -> Stock {
        let stale = match (&self.predecessor, self.condition) {
            _ if self.is_left_behind => Vec::new(),
            (Some(shards), _) => shards.clone(),
            (None, Condition::Stale) => self.holdings.saved().collect(),
            (None, _) => Vec::new(),
        };
        let missing = self.holdings.all().keys().copied().filter(|shard| !stale.contains(shard));
        let stays = self.is_only_damaged() && !self.is_giving_up;
        let damaged = self.holdings.saved().filter(|_| stays).collect();
        Stock { progress: self.progress(), missing: missing.collect(), stale, damaged }
    }

    /// Begins to copy every shard into an empty store beside the stale one, and tells whether it did.
    /// That takes room for both, and the copy must be meant to have all that the stale one has.
    /// If this one is provisional itself it is given up, and its predecessor stays.
    pub fn start_over_provisionally(&mut self) -> Result<bool, EngineError> {
        assert!(self.condition == Condition::Stale);
        let assigned = self.assigned(&self.state);
        if !self.holdings.whole().all(|shard| assigned.contains(&shard))
            || !self.has_room_for(self.schema.ids().iter().copied())
        {
            return Ok(false);
        }
        self.engine.wipe_provisionally()?;
        self.predecessor.get_or_insert_with(|| self.holdings.saved().collect());
        self.begin_empty();
        Ok(true)
    }

    /// Removes the stale store, if this one has all its rows.
    pub fn confirm_if_whole(&mut self) -> Result<(), EngineError> {
        if self.is_provisional() && self.condition == Condition::Sound && self.is_filled() {
            // Only a flush waits for space, and tells of a store that will never write again.
            self.engine.flush().inspect_err(|error| self.suffer(error, Condition::Stale))?;
            self.engine.confirm_wipe()?;
            self.predecessor = None;
            tracing::warn!("the stale store has been replaced");
        }
        Ok(())
    }

    /// Gives what is to be rewritten, which is all but the shards `without`, unless the disk has no room for a second
    /// copy of it. What is stored under another index or shard from now on reaches the successor by itself.
    pub fn begin_rewrite(
        &mut self,
        without: &[ShardId],
    ) -> Result<Option<Vec<(IndexId, Bucket)>>, EngineError> {
        self.rewritten_shard_count = self.shard_count();
        let kept = || self.holdings.all().keys().filter(|shard| !without.contains(shard));
        let of_index = |&index| kept().map(|&shard| self.bucket(shard)).map(move |it| (index, it));
        let parts = Vec::from_iter(self.schema.ids().iter().flat_map(of_index));
        let has_room = if without.is_empty() {
            self.has_room_for(self.schema.ids().iter().copied())
        } else {
            let prefixes = Vec::from_iter(parts.iter().map(|it| keys::shard_prefix(it.0, it.1)));
            self.engine.has_room_for(&Vec::from_iter(prefixes.iter().map(|prefix| &prefix[..])))
        };
        has_room.then(|| self.engine.begin_successor().map(|()| parts)).transpose()
    }

    /// Gives the position at which to read the next page of a part, and the store there, unless the
    /// part has been dropped.
    pub fn begin_rewritten_page(
        &mut self,
        (index, bucket): (IndexId, Bucket),
    ) -> Option<(Position, Box<dyn Snapshot>)> {
        let is_here = self.schema.has(index) && self.holdings.has(bucket.shard());
        is_here
            .then(|| (self.position, self.inheritance.view(self.engine.snapshot(), &self.schema)))
    }

    /// Ends what that began `at` a position, and says whether a page came and was still of use. A row that the
    /// stream has written since is right already, be it present or absent.
    pub fn finish_rewritten_page(
        &mut self,
        at: Position,
        page: Option<&RawPage>,
    ) -> Result<bool, EngineError> {
        self.check_rewrite()?;
        let Some((page, overtaken)) = page.zip(self.written_keys.between(at, self.position)) else {
            return Ok(false);
        };
        let (overtaken, mut batch) = (HashSet::from_iter(overtaken), Batch::default());
        for (shard, index, chunk) in page.chunks.iter().filter(|it| self.schema.has(it.1)) {
            for (rest, value) in chunks::entries(chunk) {
                let key = [&keys::shard_prefix(index, self.bucket(shard)), rest].concat();
                if !overtaken.contains(&key[..]) {
                    batch.push(Write::Put(&key, value));
                    if let Some(parent) = self.inheritance.parent(index, shard) {
                        batch.push(Write::Put(&keys::in_bucket(&key, parent), value));
                    }
                }
            }
        }
        self.engine.write_successor(&batch).map(|()| true)
    }

    /// Puts the successor, which has been given every part, in the place of the damaged store, and of
    /// its predecessor if it has one. Of the shards `without` it has only what has been written since it began,
    /// so those are copied again, and the caller must know of other copies.
    pub fn finish_rewrite(&mut self, without: &[ShardId]) -> Result<(), EngineError> {
        let mut batch = Batch::default();
        if !without.is_empty() {
            self.check_rewrite()?;
            for &shard in without {
                self.copy_again(shard, Holding::Copying(Bytes::new()), &mut batch);
            }
            self.publish();
        }
        // It has only the records that have changed since it began.
        self.written = None;
        self.commit(batch);
        self.check_rewrite()?;
        self.engine.promote_successor()?;
        (self.condition, self.predecessor) = (Condition::Sound, None);
        self.publish();
        self.history.forget();
        Ok(())
    }

    pub(super) fn has_room_for(&self, indexes: impl Iterator<Item = IndexId>) -> bool {
        let prefixes = Vec::from_iter(indexes.map(keys::index_prefix));
        self.engine.has_room_for(&Vec::from_iter(prefixes.iter().map(|prefix| &prefix[..])))
    }

    fn check_rewrite(&self) -> Result<(), EngineError> {
        if self.condition != Condition::Damaged {
            return Err(EngineError::Failed("it no longer follows the log".into()));
        }
        // The parts that it set out to rewrite are no longer all.
        if self.rewritten_shard_count != self.shard_count() {
            return Err(EngineError::Failed("its shards have split".into()));
        }
        match self.engine.has_room_for(&[]) {
            true => Ok(()),
            false => Err(EngineError::Full("no room is left for a second copy".into())),
        }
    }
}

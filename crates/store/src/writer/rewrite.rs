//! The writer's part in [rewriting](crate::repair) a damaged store.
//!
//! The engine gives its successor every write from the beginning of the rewrite on. The pages here
//! add the older rows, but for those that the stream has written since the page was read. So the
//! successor holds only rows that are right, and in the end at least all that the old store has.

use weir_types::{HashSet, IndexId, Position, ShardId};

use super::{Condition, Writer};
use crate::engine::{Batch, EngineError, Snapshot};
use crate::keys;
use crate::read::RawPage;

impl Writer {
    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Whether the disk has missed entries that the log no longer has, so that no restart would help.
    pub fn is_left_behind(&self) -> bool {
        self.is_left_behind
    }

    /// Gives what is to be rewritten, unless the disk has no room for a second copy of it. What is
    /// stored under another index or shard from now on reaches the successor by itself.
    pub fn begin_rewrite(&mut self) -> Result<Option<Vec<(IndexId, ShardId)>>, EngineError> {
        if !self.has_room_for(self.schema.ids().iter().copied()) {
            return Ok(None);
        }
        self.engine.begin_successor()?;
        let of_index = |&index| self.holdings.all().keys().map(move |&shard| (index, shard));
        Ok(Some(self.schema.ids().iter().flat_map(of_index).collect()))
    }

    /// Gives the position at which to read the next page of a part, and the store there, unless the
    /// part has been dropped.
    pub fn begin_rewritten_page(
        &mut self,
        (index, shard): (IndexId, ShardId),
    ) -> Option<(Position, Box<dyn Snapshot>)> {
        (self.schema.has(index) && self.holdings.has(shard)).then(|| {
            self.overtaken.insert(shard, HashSet::default());
            (self.position, self.engine.snapshot())
        })
    }

    /// Ends what that began, and says whether a page came and was still of use.
    pub fn finish_rewritten_page(
        &mut self,
        shard: ShardId,
        page: Option<&RawPage>,
    ) -> Result<bool, EngineError> {
        let batch = self.current_rows(shard, page);
        self.check_rewrite()?;
        batch.map_or(Ok(false), |batch| self.engine.write_successor(&batch).map(|()| true))
    }

    /// Puts the successor, which has been given every part, in the place of the damaged store.
    pub fn finish_rewrite(&mut self) -> Result<(), EngineError> {
        // It has only the records that have changed since it began.
        self.written = None;
        self.commit(Batch::default());
        self.check_rewrite()?;
        self.engine.promote_successor()?;
        self.condition = Condition::Sound;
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
        match self.engine.has_room_for(&[]) {
            true => Ok(()),
            false => Err(EngineError::Full("no room is left for a second copy".into())),
        }
    }
}

//! Which shards are on this disk, and how completely.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use weir_types::{IndexId, Position, ShardId};

/// How much of a shard is here. In each case, the stream is applied to all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// Every row.
    Whole,
    /// Every row below this key, and above it those written since the copy began.
    Copying(Bytes),
    /// Likewise, and every row of each index that is not in the set.
    Short(Bytes, BTreeSet<IndexId>),
}

impl Holding {
    /// Where its copy goes on, unless it is whole.
    pub fn cursor(&self) -> Option<Bytes> {
        match self {
            Self::Whole => None,
            Self::Copying(from) | Self::Short(from, _) => Some(from.clone()),
        }
    }

    /// Whether it has every row of `index`, unless a backfill owes some.
    pub fn covers(&self, index: IndexId) -> bool {
        match self {
            Self::Whole => true,
            Self::Copying(_) => false,
            Self::Short(_, indexes) => !indexes.contains(&index),
        }
    }

    /// What it is once its copy has come to `cursor`.
    pub fn copied_to(&self, cursor: Option<Bytes>) -> Self {
        match (cursor, self) {
            (None, _) => Self::Whole,
            (Some(from), Self::Short(_, indexes)) => Self::Short(from, indexes.clone()),
            (Some(from), _) => Self::Copying(from),
        }
    }
}

/// The shards that are here, and those of them that a power loss would leave whole.
#[derive(Debug, Default)]
pub struct Holdings {
    shards: BTreeMap<ShardId, Holding>,
    /// The same shards, for asking about each row of the stream.
    present: FixedBitSet,
    /// Each has had every write after this position.
    since: BTreeMap<ShardId, Position>,
    saved: BTreeSet<ShardId>,
    /// Those that were whole when the flush in progress began, and have been ever since.
    saving: BTreeSet<ShardId>,
}

impl Holdings {
    /// What was found on the disk, and so is durable.
    pub fn recovered(shards: BTreeMap<ShardId, Holding>, position: Position) -> Self {
        let since = shards.keys().map(|&shard| (shard, position)).collect();
        let present = shards.keys().map(|shard| usize::from(shard.0)).collect();
        let mut holdings = Self { shards, present, since, ..Self::default() };
        holdings.saved = holdings.whole().collect();
        holdings
    }

    pub fn all(&self) -> &BTreeMap<ShardId, Holding> {
        &self.shards
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.present.contains(shard.0.into())
    }

    pub fn whole(&self) -> impl Iterator<Item = ShardId> {
        self.shards
            .iter()
            .filter(|(_, holding)| **holding == Holding::Whole)
            .map(|(&shard, _)| shard)
    }

    pub fn saved(&self) -> impl Iterator<Item = ShardId> {
        self.saved.iter().copied()
    }

    pub fn has_unsaved(&self) -> bool {
        self.whole().any(|shard| !self.saved.contains(&shard))
    }

    pub fn since(&self, shard: ShardId) -> Option<Position> {
        self.since.get(&shard).copied()
    }

    pub fn set(&mut self, shard: ShardId, holding: Holding, position: Position) {
        self.since.entry(shard).or_insert(position);
        self.shards.insert(shard, holding);
        self.present.grow_and_insert(shard.0.into());
    }

    pub fn remove(&mut self, shard: ShardId) {
        if self.shards.remove(&shard).is_some() {
            self.present.remove(shard.0.into());
        }
        self.since.remove(&shard);
        self.saved.remove(&shard);
        self.saving.remove(&shard);
    }

    /// Puts the heirs of each shard of `count` in its place. Those of one that is being copied begin again.
    pub fn split(&mut self, (count, later_count): (u16, u16), position: Position) {
        let old = std::mem::take(self);
        let heirs = |shard: ShardId| shard.heirs(count, later_count);
        for (shard, holding) in old.shards {
            let start = holding.copied_to(holding.cursor().map(|_| Bytes::new()));
            heirs(shard).for_each(|heir| self.set(heir, start.clone(), position));
        }
        [self.saved, self.saving] =
            [old.saved, old.saving].map(|it| it.into_iter().flat_map(heirs).collect());
    }

    pub fn begin_flush(&mut self) {
        self.saving = self.whole().collect();
    }

    pub fn finish_flush(&mut self) {
        self.saved = std::mem::take(&mut self.saving);
    }
}

//! Keeps the rows that the writer gives up, for as long as they may be the last.
//!
//! A shard that lacks some of a table's rows gives up the others at an edit that it has missed, since any may be out of date, and
//! at a split. Most often a peer has them all. In case none has, the store is first kept as it is, for an operator to [salvage](crate::salvage).

use std::collections::BTreeSet;

use weir_types::{Position, ShardId};

use super::{Condition, Writer};
use crate::engine::Engine;

impl Writer {
    /// Keeps the store as it is before the present entry, which gives up rows of `shards`, if there are any.
    /// If that fails it is stale, and so is left untouched.
    pub(super) fn checkpoint_for(&mut self, shards: &BTreeSet<ShardId>) {
        if shards.is_empty() || self.condition == Condition::Stale {
            return;
        }
        let position = self.position;
        tracing::warn!(
            ?shards,
            checkpoint = position.0,
            "keeping old rows until a replica has the new"
        );
        self.checkpoints.insert(position);
        if let Err(error) = self.engine.checkpoint(position.0) {
            self.suffer(&error, Condition::Stale);
        }
    }

    pub fn oldest_checkpoint(&self) -> Option<Position> {
        self.checkpoints.first().copied()
    }

    /// The caller must know of whole copies. If it fails, the next start tries again.
    pub fn remove_checkpoint(&mut self, position: Position) {
        self.checkpoints.remove(&position);
        if let Err(error) = self.engine.remove_checkpoint(position.0) {
            tracing::warn!(%error, checkpoint = position.0, "could not remove a checkpoint");
        }
    }
}

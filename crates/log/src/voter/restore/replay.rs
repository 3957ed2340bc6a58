//! How far the stores could follow a [`Chain`], without losing a shard. It does no I/O.
//!
//! With intact disks that is to its end. But a store may be an old copy, and no store can go back. So the entries are looked at
//! before the log takes any. A store cannot bring a shard past:
//!
//! - the start of the log, if it was last saved before that;
//! - an entry that moves the shard to other workers, whose disks may be lost;
//! - a staged write whose rows it lacks, since those are not in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_cluster::{Absorption, Adjustment, Command, Placement};
use weir_net::Address;
use weir_planted::Bug;
use weir_types::{Position, ShardId};

use super::chain::Chain;
use crate::protocol::{AskLoadedShards, CompareHead};
use crate::voter::ledger::proposal_of;
use crate::voter::types::{Checkpoint, RaftEntry, stamp};

/// An entry that can take shards from a store.
struct Hazard {
    /// What the log adds up to just before it.
    before: Checkpoint,
    /// The placement after it.
    placement: Arc<Placement>,
    load: Option<Absorption>,
    /// The shards in which each worker has the rows of that, and the position of its store when it said so.
    loaded: BTreeMap<Address, (Position, Vec<ShardId>)>,
}

impl Hazard {
    fn position(&self) -> Position {
        self.before.position().next()
    }

    fn loaded_by(&self, worker: &CompareHead) -> Option<&[ShardId]> {
        let (applied, shards) = self.loaded.get(&worker.address)?;
        (*applied == worker.progress.applied).then_some(shards)
    }

    /// `shard` may be one of a later split.
    fn takes(&self, shard: ShardId, worker: &CompareHead) -> bool {
        let own = ShardId(shard.0 % self.placement.shard_count());
        let is_loaded = self.load.as_ref().is_some_and(|it| it.chunks[usize::from(own.0)] > 0);
        !holds(&self.placement, &worker.address, shard)
            || (is_loaded && !self.loaded_by(worker).is_some_and(|shards| shards.contains(&own)))
    }
}

fn holds(placement: &Placement, worker: &Address, shard: ShardId) -> bool {
    let replicas = placement.replicas(ShardId(shard.0 % placement.shard_count()));
    placement
        .worker_with_id(worker.id())
        .is_some_and(|id| replicas.iter().any(|it| it.worker == id))
}

/// What the entries of a chain do.
pub struct Replay {
    pub chain: Chain,
    /// What the log adds up to at the chain's start.
    pub start: Checkpoint,
    /// Likewise after the last entry that has been added.
    pub end: Checkpoint,
    hazards: Vec<Hazard>,
}

impl Replay {
    pub fn new(chain: Chain, start: Checkpoint) -> Self {
        Self { chain, end: start.clone(), start, hazards: Vec::new() }
    }

    /// Takes in the chain's next entry, unless that is damaged.
    pub fn add(&mut self, entry: RaftEntry) -> Option<()> {
        let before = self.end.clone();
        let entry = self.end.advance(entry.log_id, proposal_of(entry).as_ref())?;
        let (mut moves, mut load) = (false, None);
        for command in entry.commands {
            match command {
                Command::Absorb(absorption) => load = Some(absorption),
                Command::Adjust { adjustments, .. } => {
                    moves |= adjustments.iter().any(|it| matches!(it, Adjustment::Assign(..)));
                }
                _ => {}
            }
        }
        if moves || load.is_some() {
            let placement = self.end.state.placement.clone();
            self.hazards.push(Hazard { before, placement, load, loaded: BTreeMap::new() });
        }
        Some(())
    }

    /// What `worker` has yet to be asked about the loads that it has not applied.
    pub fn questions_for(&self, worker: &CompareHead) -> Vec<AskLoadedShards> {
        let is_open = |it: &&Hazard| {
            it.position() > worker.progress.applied && it.loaded_by(worker).is_none()
        };
        let question = |hazard: &Hazard| {
            let Absorption { id, chunks, .. } = hazard.load.clone()?;
            Some(AskLoadedShards { position: hazard.position(), load: id, chunks })
        };
        self.hazards.iter().filter(is_open).filter_map(question).collect()
    }

    /// Takes in its answer about the load at `position`.
    pub fn note_loaded(&mut self, worker: &CompareHead, position: Position, shards: Vec<ShardId>) {
        if let Some(hazard) = self.hazards.iter_mut().find(|it| it.position() == position) {
            hazard.loaded.insert(worker.address.clone(), (worker.progress.applied, shards));
        }
    }

    /// The checkpoints that the log could end at, furthest first.
    pub fn stops(&self) -> impl Iterator<Item = &Checkpoint> {
        [&self.end].into_iter().chain(self.hazards.iter().rev().map(|hazard| &hazard.before))
    }

    /// The furthest of those to which `workers` can bring every shard. If the voter's own log is kept, that excepts the shards
    /// which none of them has: their workers can replay it when they return, as if it had never been short.
    pub fn furthest_whole(&self, workers: &[&CompareHead]) -> Option<&Checkpoint> {
        let counts = workers.iter().map(|it| it.shards as u16);
        let count = counts.fold(self.end.state.placement.shard_count(), u16::max);
        let cut = self.chain.cut().position;
        let needed: BTreeSet<ShardId> = match self.chain.own {
            None => (0..count).map(ShardId).collect(),
            Some(_) => (workers.iter().filter(|it| it.head.position >= cut))
                .flat_map(|it| it.progress.heirs(&it.progress.serving, count))
                .collect(),
        };
        let is_reached = |it: &&&CompareHead| {
            (self.chain.has(it.head) && it.progress.durable >= cut)
                || Bug::OverlookGapInCopies.is_planted()
        };
        // Each replica, and the first entry that takes it.
        let mut replicas = Vec::new();
        for worker @ CompareHead { progress, .. } in workers.iter().filter(is_reached) {
            for shard in progress.heirs(&progress.saved, count) {
                let mut ahead = self.hazards.iter().filter(|it| it.position() > progress.applied);
                let taken_at = ahead.find(|it| it.takes(shard, worker)).map(Hazard::position);
                replicas.push((worker, shard, taken_at));
            }
        }
        self.stops().find(|stop| {
            let held = replicas.iter().filter(|(worker, shard, taken_at)| {
                worker.head <= stamp(stop.id)
                    && taken_at.is_none_or(|it| it > stop.position())
                    && holds(&stop.state.placement, &worker.address, *shard)
            });
            needed.is_subset(&held.map(|(_, shard, _)| *shard).collect())
        })
    }
}

#[cfg(test)]
mod tests;

//! The strong locks that were granted without a worker's answer. Its weak locks that were in their way have *lapsed*.
//!
//! The worker may not know that it was silent, so the log tells it. A commit says how many lapses its worker has looked
//! at, and the leader refuses it if there have been more.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::Relations;

use crate::{ClusterState, CommitRequestId, LockRequest, Placement, WorkerId};

/// Any earlier lapse of a worker is taken to be of all its locks.
const LAPSES_REMEMBERED: usize = 16;

/// Those of each member.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lapses(BTreeMap<WorkerId, Arc<OfWorker>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OfWorker {
    count: u64,
    /// The owners and their locks, newest first.
    last: VecDeque<(CommitRequestId, Relations)>,
}

/// How many lapses a worker had had at some point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LapseCount {
    worker: WorkerId,
    count: u64,
}

impl Lapses {
    pub fn add(&mut self, request: &LockRequest, placement: &Placement) {
        for &worker in &request.passed {
            let OfWorker { count, last } = Arc::make_mut(self.0.entry(worker).or_default());
            *count += 1;
            last.push_front((request.owner, request.held.clone()));
            last.truncate(LAPSES_REMEMBERED);
        }
        self.0.retain(|worker, _| placement.workers.contains_key(worker));
    }
}

impl ClusterState {
    /// That of `worker`, if it is a member.
    pub fn lapse_count(&self, worker: WorkerId) -> Option<LapseCount> {
        let count = self.lapses.0.get(&worker).map_or(0, |lapses| lapses.count);
        self.placement.workers.contains_key(&worker).then_some(LapseCount { worker, count })
    }

    /// Whether a worker has had no lapse since it had `seen` so many.
    pub fn has_no_lapse_since(&self, seen: LapseCount) -> bool {
        self.lapse_count(seen.worker) == Some(seen)
    }

    /// Whether the transaction `owner` still has all the `weak` locks that it had when it had `seen` so many lapses.
    pub fn has_spared(&self, owner: CommitRequestId, weak: &Relations, seen: LapseCount) -> bool {
        // Nobody asks a worker that has been removed.
        let new = self.lapse_count(seen.worker).and_then(|now| now.count.checked_sub(seen.count));
        let last = self.lapses.0.get(&seen.worker).into_iter().flat_map(|lapses| &lapses.last);
        let harmless =
            last.take_while(|(other, held)| *other == owner || !weak.conflicts_with(held));
        new.is_some_and(|new| new <= harmless.count() as u64)
    }
}

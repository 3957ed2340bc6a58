//! Which workers are given up on although they still report, as one does that is too slow, cut off or full.
//!
//! Such a worker serves nothing, so its shards are a replica short just as if it were dead. But copying them adds load, and load
//! may be why it is behind. So none is given up on while it gains on the log or the whole cluster is overloaded, and only one at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_types::Position;

use crate::report::{Reports, SILENCE};
use crate::{ClusterState, Connectivity, Placement, Replica, WorkerId};

/// Gains and overloads count for this long, or for half of the patience if that is less.
const RECENT: Duration = Duration::from_secs(10);

/// A member that is down, and has reported since.
#[derive(Debug)]
struct Patient {
    since: Duration,
    /// How many entries it was behind at each recent tick, oldest first.
    lags: VecDeque<(Duration, u64)>,
}

#[derive(Debug, Default)]
pub(crate) struct Ailing {
    patients: BTreeMap<WorkerId, Patient>,
    last_overload: Option<Duration>,
}

impl Ailing {
    /// Takes note of who is down, and gives those to give up on. The shards of at most one are yet to be copied.
    pub(crate) fn review(
        &mut self,
        state: &ClusterState,
        reports: &Reports,
        (committed, are_writers_slowed): (Position, bool),
        now: Duration,
    ) -> BTreeSet<WorkerId> {
        let (placement, patience) = (&state.placement, state.settings.give_up_after.max(SILENCE));
        let recent = RECENT.min(patience / 2);
        let mut earlier = std::mem::take(&mut self.patients);
        for worker in placement.down_workers() {
            // Silence goes by another rule. A worker that returns from it has the whole time to catch up.
            let address = placement.address(worker);
            let known =
                earlier.remove(&worker).filter(|_| reports.silence(address, now) < patience);
            let runs = reports.recent(address, now).is_some_and(|it| !it.stopping);
            let new = || runs.then(|| Patient { since: now, lags: VecDeque::new() });
            let Some(mut patient) = known.or_else(new) else { continue };
            while patient.lags.pop_front_if(|(at, _)| *at + recent < now).is_some() {}
            let applied = reports.last(address).map(|it| it.applied);
            patient
                .lags
                .push_back((now, committed.0.saturating_sub(applied.unwrap_or_default().0)));
            self.patients.insert(worker, patient);
        }
        if are_writers_slowed || self.patients.len() >= placement.up_workers().len() {
            self.last_overload = Some(now);
        }
        if self.last_overload.is_some_and(|at| now <= at + recent) {
            return BTreeSet::new();
        }
        // One that is cut off stays down however well it follows the log.
        let is_cut_off = |worker| {
            let report = reports.recent(placement.address(worker), now);
            report.is_some_and(|it| it.connectivity == Connectivity::CutOff)
        };
        let due = self.patients.iter().filter(|&(&worker, it)| {
            now >= it.since + patience && (is_cut_off(worker) || !it.gains())
        });
        // The placement shows whose turn has begun, also to the next leader.
        let (mut given_up, waiting): (BTreeSet<_>, BTreeSet<_>) =
            due.map(|(&worker, _)| worker).partition(|&it| placement.has_only_leaving_replicas(it));
        if given_up.iter().all(|&worker| is_replaced(placement, worker)) {
            given_up.extend(waiting.first());
        }
        given_up
    }
}

/// Whether each shard of `worker` has been copied to the workers that are to keep it.
fn is_replaced(placement: &Placement, worker: WorkerId) -> bool {
    placement.shards_of(worker).all(|shard| {
        let stays = |it: &&Replica| it.serving && !it.leaving;
        placement.replicas(shard).iter().filter(stays).count() >= placement.replication()
    })
}

impl Patient {
    /// A slow worker applies its entries in bursts. So its least lag of late is compared with its least lag before that.
    fn gains(&self) -> bool {
        let (lags, half) = (self.lags.iter().map(|&(_, lag)| lag), self.lags.len() / 2);
        let (before, lately) = (lags.clone().take(half).min(), lags.skip(half).min());
        before.zip(lately).is_some_and(|(before, lately)| lately < before)
    }
}

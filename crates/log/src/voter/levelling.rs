//! Brings restarted workers to one position, for a log that has [gone back](super::rollback) to go on from.
//!
//! Workers stop and flush at different positions. With over three of them,
//! no one position may then have every shard. But a store knows how many of its last entries were [quiet](weir_cluster::Progress::quiet_entries).
//! A worker that lacks only such entries has the rows of the later position already, and *leaps* there.
//!
//! One that lacks a write cannot. The voter then waits, until an operator gives up the later position for one that has every shard.
//! If there is no such position, it has the workers share their [tails](crate::Tail).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use weir_cluster::Stamp;
use weir_net::Address;
use weir_types::{Position, ShardId};

use super::Shared;
use super::types::log_id;
use crate::protocol::{CompareHead, Leap, ShareTail};

const LEAP_TIMEOUT: Duration = Duration::from_secs(2);

/// A head, and the workers that are there or can leap there.
pub(super) struct Leaps {
    source: Address,
    to: Stamp,
    quiet_since: Position,
    shards: usize,
    workers: Vec<CompareHead>,
}

impl Leaps {
    /// Finds them among `heads`, if they have every shard between them.
    pub(super) fn to<'a>(
        target: &CompareHead,
        heads: impl Iterator<Item = &'a CompareHead>,
    ) -> Option<Self> {
        let CompareHead { address, head: to, progress, shards, .. } = target;
        let quiet_since = Position(progress.applied.0.saturating_sub(progress.quiet_entries));
        let able = heads.filter(|it| it.head <= *to && it.progress.applied >= quiet_since);
        let workers = able.cloned().collect();
        let leaps =
            Self { source: address.clone(), to: *to, quiet_since, shards: *shards, workers };
        (progress.applied == to.position && leaps.leave_every_shard(|_, _| true)).then_some(leaps)
    }

    /// The workers that are not there yet.
    pub(super) fn behind(&self) -> impl Iterator<Item = &Address> {
        self.workers.iter().filter(|it| it.head < self.to).map(|it| &it.address)
    }

    /// A worker that leaps drops the shards that have moved away from it, and `keeps` the rest.
    fn leave_every_shard(&self, keeps: impl Fn(&Address, ShardId) -> bool) -> bool {
        let mut held = BTreeSet::new();
        for CompareHead { address, progress, .. } in &self.workers {
            held.extend(progress.saved.iter().copied().filter(|&shard| keeps(address, shard)));
        }
        held.len() >= self.shards
    }
}

impl Shared {
    /// Has every worker that can leap to the furthest head that would then have every shard, if that is ahead of a log which ends at `last`.
    pub(super) async fn level_workers(&self, last: Stamp) {
        let leaps = self.heads.lock().leaps(last, Instant::now());
        let Some(leaps) = leaps else { return self.share_tails(last).await };
        let Ok(head) = self.copy_head(&leaps.source, leaps.to).await else { return };
        let placement = &head.state.placement;
        let keeps = |worker: &Address, shard| {
            placement
                .replicas(shard)
                .iter()
                .any(|it| placement.address(it.worker).id() == worker.id())
        };
        if !leaps.leave_every_shard(keeps) {
            return;
        }
        let Leaps { to, quiet_since, .. } = leaps;
        let leap = Leap { position: to.position, time: head.time, state: head.state, quiet_since };
        join_all(leaps.behind().map(|it| self.endpoint.call(it, leap.clone(), LEAP_TIMEOUT))).await;
    }

    /// Has the workers catch up from each other's tails, if nothing else can give any position every shard.
    async fn share_tails(&self, last: Stamp) {
        let has = |stamp| self.storage.contents().descends_from(log_id(stamp));
        let workers = self.heads.lock().stranded(last, has, self.is_forced(), Instant::now());
        let workers = workers.unwrap_or_default();
        join_all(workers.iter().map(|it| self.endpoint.call(it, ShareTail, LEAP_TIMEOUT))).await;
    }
}

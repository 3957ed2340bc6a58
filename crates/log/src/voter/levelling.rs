//! Brings restarted workers to one position, for a log that has [gone back](super::rollback) to go on from.
//!
//! Workers stop and flush at different positions, and keep no entries on disk. With over three of them, no one position
//! may then have every shard. But a store knows how many of its last entries were [quiet](weir_cluster::Progress::quiet_entries).
//! A worker that lacks only such entries has the rows of the later position already, and *leaps* there.
//!
//! One that lacks a write cannot. The voter then waits, until an operator gives up the later position for one that has every shard.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use weir_cluster::Stamp;
use weir_net::Address;
use weir_types::Position;

use super::Shared;
use crate::protocol::{CompareHead, Leap};

const LEAP_TIMEOUT: Duration = Duration::from_secs(2);

/// The workers that can leap to the furthest head.
pub(super) struct Leaps {
    source: Address,
    to: Stamp,
    quiet_since: Position,
    workers: Vec<Address>,
}

impl Leaps {
    /// Finds them among `heads`, if there are any.
    pub(super) fn to<'a>(
        furthest: &CompareHead,
        heads: impl Iterator<Item = &'a CompareHead>,
    ) -> Option<Self> {
        let CompareHead { address, head: to, progress, .. } = furthest;
        let quiet_since = Position(progress.applied.0.saturating_sub(progress.quiet_entries));
        let able = heads.filter(|it| it.head < *to && it.progress.applied >= quiet_since);
        let workers = Vec::from_iter(able.map(|it| it.address.clone()));
        let leaps = Self { source: address.clone(), to: *to, quiet_since, workers };
        (progress.applied == to.position && !leaps.workers.is_empty()).then_some(leaps)
    }
}

impl Shared {
    /// Has every worker that can leap to the furthest one, if that is ahead of a log which ends at `last`.
    pub(super) async fn level_workers(&self, last: Stamp) {
        let Some(leaps) = self.heads.lock().leaps(last, Instant::now()) else { return };
        let Ok(head) = self.copy_head(&leaps.source, leaps.to).await else { return };
        let Leaps { to, quiet_since, workers, .. } = leaps;
        let leap = Leap { position: to.position, time: head.time, state: head.state, quiet_since };
        join_all(workers.iter().map(|it| self.endpoint.call(it, leap.clone(), LEAP_TIMEOUT))).await;
    }
}

//! How much of the log must be kept.
//!
//! An entry may go only once a majority of the replicas of every shard hold it durably. A replica that lacks
//! rows does not count, since a disk that has them may return, and must then be able to catch up. On top of
//! that rule there is slack: entries are kept for the slowest replica too, for as long as its
//! worker would be waited for, so that a restart replays the log instead of copying its shards.
//! A replica that is up and flushing is always waited for, since the cluster's health counts on it.
//! The furthest of the workers' copies of the log has the slack of a slow replica, unless none is growing.

use std::collections::VecDeque;
use std::time::Duration;

use weir_types::Position;

use crate::Placement;
use crate::report::Reports;

/// How long a position must have been safe to drop before it is dropped. This outlasts a stray
/// report from a worker's earlier life.
const SETTLING: Duration = Duration::from_secs(5);

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The longest that entries are kept for a minority of replicas.
const MAX_PATIENCE: Duration = Duration::from_secs(600);

/// The positions that are durable in every shard, at one time.
#[derive(Clone, Copy, Debug)]
struct Sample {
    at: Duration,
    on_majority: Position,
    /// On all the replicas, and in some copy of the log.
    on_all: Position,
    /// On all the replicas that are up and flushing.
    on_live: Position,
}

#[derive(Debug, Default)]
pub(crate) struct Retention {
    /// Oldest first, and reaching just past the patience.
    samples: VecDeque<Sample>,
    patience: Duration,
    /// The highest that the limit is known to have been, under any leader.
    cut: Position,
}

impl Retention {
    /// The last position that some voter may have dropped.
    pub(crate) fn cut(&self) -> Position {
        self.cut
    }

    pub(crate) fn note_cut(&mut self, position: Position) {
        self.cut = self.cut.max(position);
    }

    pub(crate) fn observe(
        &mut self,
        placement: &Placement,
        reports: &Reports,
        patience: Duration,
        now: Duration,
    ) {
        self.patience = patience.clamp(SETTLING, MAX_PATIENCE);
        if self.samples.back().is_none_or(|last| now >= last.at + SAMPLE_INTERVAL) {
            self.samples.push_back(sample(placement, reports, now));
        }
        while self.samples.get(1).is_some_and(|second| second.at + self.patience <= now) {
            self.samples.pop_front();
        }
        self.note_cut(self.limit(placement, reports, now));
    }

    /// The last position that may be dropped.
    pub(crate) fn limit(
        &self,
        placement: &Placement,
        reports: &Reports,
        now: Duration,
    ) -> Position {
        let before = |age: Duration| self.samples.iter().rev().find(|s| s.at + age <= now);
        let Some(settled) = before(SETTLING) else { return Position(0) };
        let overdue = before(self.patience).map_or(Position(0), |old| old.on_majority);
        let present = sample(placement, reports, now);
        let since_settled = self.samples.iter().filter(|s| s.at >= settled.at).chain([&present]);
        let limits = since_settled.map(|s| s.on_majority.min(s.on_all.max(overdue)));
        limits.min().unwrap_or_default().min(present.on_live)
    }
}

fn sample(placement: &Placement, reports: &Reports, at: Duration) -> Sample {
    let majority = placement.replication() / 2 + 1;
    let floors = placement.shards().map(|(shard, replicas)| {
        let mut durable: Vec<Position> = Vec::with_capacity(replicas.len());
        let mut needed = Position(u64::MAX);
        for replica in replicas {
            let progress = reports.last(placement.address(replica.worker));
            needed = needed.min(progress.map_or(Position(0), |progress| progress.durable));
            durable.extend(
                progress
                    .filter(|p| p.has_saved((shard, placement.shard_count()), replica))
                    .map(|p| p.durable),
            );
        }
        durable.sort_unstable();
        (durable.iter().rev().nth(majority - 1).copied().unwrap_or_default(), needed)
    });
    let (on_majority, on_all) =
        floors.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1))).unwrap_or_default();
    let copied = reports.all_recent(at).filter_map(|report| report.log_copied).max();
    let on_all = copied.map_or(on_all, |copied| copied.min(on_all));
    let up = placement.workers.values().filter(|member| member.up);
    let live = up
        .filter_map(|member| reports.recent(&member.address, at))
        .filter(|report| report.is_flushing() && !report.progress.saved.is_empty());
    let on_live = live.map(|report| report.progress.durable).min().unwrap_or(Position(u64::MAX));
    Sample { at, on_majority, on_all, on_live }
}

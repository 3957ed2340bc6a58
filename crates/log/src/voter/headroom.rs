//! Slows bulk writes while a worker catches up.
//!
//! Writers that go as fast as the workers can apply leave one that is behind nothing to gain with. So
//! they get half the rate at which it is applying, and it catches up in about twice the time that its
//! backlog takes. One that is stuck, or far slower than the writers were, is not waited for.
//! Rates are of their [work](weir_cluster::Entry::work) in a second.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::WorkerId;
use weir_types::Position;

/// Rates are measured over this long. A worker that is behind reports many entries at once.
const PERIOD: Duration = Duration::from_secs(3);
/// One that has not been seen behind for this long has caught up, or is gone.
const RECENT: Duration = Duration::from_millis(200);
/// An hour of periods.
const MAX_SAMPLES: usize = 1200;

/// The part of a worker's rate that writers get while it catches up.
const WRITERS_SHARE: f64 = 0.5;
/// One with less than this part of the writers' own rate would cost them too much.
const LEAST_SPEED: f64 = 0.25;

/// What writers may save up, so that an ordinary burst does not wait.
const BURST: Duration = Duration::from_millis(500);
/// The longest that one entry makes the next wait, however large it was.
const MAX_WAIT: Duration = Duration::from_secs(3);

type Sighting = (Position, Instant);

#[derive(Default)]
pub struct Headroom {
    /// The last entry, and the work of this term's entries up to it.
    head: (Position, u64),
    /// What that was at the start of each period, oldest first.
    samples: VecDeque<(Position, u64)>,
    period_began: Option<Instant>,
    /// The first and the last sighting, in this period, of each worker that is behind.
    behind: BTreeMap<WorkerId, (Sighting, Sighting)>,
    /// The writers' rate when they last had no limit.
    free_rate: f64,
    limit: Option<f64>,
    /// When the work proposed so far will have been paid for, at the limit.
    paid_at: Option<Instant>,
}

impl Headroom {
    pub fn propose(&mut self, position: Position, work: u64, now: Instant) {
        self.head = (position, self.head.1 + work);
        self.paid_at = self.limit.map(|limit| {
            let from = self.paid_at.map_or(now, |paid_at| paid_at.max(now));
            (from + Duration::from_secs_f64(work as f64 / limit)).min(now + BURST + MAX_WAIT)
        });
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.paid_at.is_none_or(|paid_at| paid_at <= now + BURST)
    }

    /// Takes in the positions of the workers that report, but are down and behind. Writers always get `least_rate`.
    pub fn observe(
        &mut self,
        behind: impl Iterator<Item = (WorkerId, Position)>,
        least_rate: f64,
        now: Instant,
    ) {
        for (worker, position) in behind {
            let sighting = (position, now);
            self.behind.entry(worker).or_insert((sighting, sighting)).1 = sighting;
        }
        let elapsed = now - *self.period_began.get_or_insert(now);
        if elapsed < PERIOD || self.head.0 == Position(0) {
            return;
        }
        let work = self.head.1 - self.samples.back().map_or(0, |&(_, work)| work);
        if self.limit.is_none() {
            self.free_rate = work as f64 / elapsed.as_secs_f64();
        }
        self.samples.push_back(self.head);
        if self.samples.len() > MAX_SAMPLES {
            self.samples.pop_front();
        }
        let sightings = std::mem::take(&mut self.behind).into_values();
        let still_behind = sightings.filter(|&(_, (_, seen))| now - seen < RECENT);
        let rates = still_behind.map(|((from, since), (to, _))| {
            (self.work_at(to) - self.work_at(from)) / (now - since).max(BURST).as_secs_f64()
        });
        let slowest = rates.filter(|&rate| rate > LEAST_SPEED * self.free_rate).reduce(f64::min);
        self.limit = slowest.map(|rate| (WRITERS_SHARE * rate).max(least_rate));
        self.period_began = Some(now);
    }

    /// About the count of work at `position`. Entries before the samples, such as those of an earlier term,
    /// are taken to be like those since, so the count may be negative.
    fn work_at(&self, position: Position) -> f64 {
        let (last, after) =
            (self.samples.len() - 1, self.samples.partition_point(|&(at, _)| at < position));
        let (low, high) = if after == 0 { (0, last) } else { (after - 1, after.min(last)) };
        let [(from, before), (to, after)] =
            [low, high].map(|n| (self.samples[n].0.0 as f64, self.samples[n].1 as f64));
        before + (after - before) * (position.0 as f64 - from) / (to - from).max(1.0)
    }
}

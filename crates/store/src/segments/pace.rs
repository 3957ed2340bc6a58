//! Has loads draw on the worker's [budget for bulk work](Bulk).
//!
//! A worker may have little idle time for lack of those very segments, and more would never come. So the floor of loads rises
//! to twice what the misses take, and on an overloaded worker to the most that they ever get.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::FairMutex;
use weir_net::{Bulk, Host, Work, thread_time};

/// The most of a worker's cores that loads get.
const MOST_SHARE: f32 = 0.5;
/// The time that they may take for each that is lost to misses.
const SHARE_OF_LOST: f32 = 2.0;
/// A worker whose threads have had work for so much of the time is overloaded.
const OVERLOADED: f32 = 0.9;

/// The turn on one core, which several loads share.
#[derive(Default)]
pub struct Pace {
    /// Simulated loads take no time, and have none.
    bulk: Option<Bulk>,
    turn: FairMutex<()>,
}

impl Pace {
    /// Does a `slice` of a load, and pays for it. It blocks.
    pub fn work<T>(&self, slice: impl FnOnce() -> T) -> T {
        self.work_costing(1.0, slice)
    }

    /// Likewise, for one that costs the cluster so many `times` what it takes here.
    pub fn work_costing<T>(&self, times: f32, slice: impl FnOnce() -> T) -> T {
        let Some(bulk) = &self.bulk else { return slice() };
        let (_turn, before) = (self.turn.lock(), thread_time());
        let result = slice();
        bulk.pay(Work::Segment, (thread_time() - before).mul_f32(times));
        result
    }
}

/// Those of all a worker's loads.
pub struct Paces {
    pub all: Vec<Arc<Pace>>,
    cores: usize,
    /// When their floor was last set, and how long the worker had been busy by then.
    last: (Instant, Duration),
}

impl Paces {
    pub fn new(host: &Host, cores: usize) -> Paces {
        let bulk = host.has_threads().then(|| host.bulk());
        let pace = |_| Arc::new(Pace { bulk: bulk.cloned(), turn: FairMutex::default() });
        let all = (0..(cores as f32 * MOST_SHARE).ceil() as usize).map(pace).collect();
        Paces { all, cores, last: (Instant::now(), host.busy_time()) }
    }

    /// Sets their floor by how busy the worker has been since the last call, and by the cores that it has `lost` to misses.
    pub fn adjust(&mut self, host: &Host, lost: f32) {
        if host.has_threads() {
            let (then, before) =
                std::mem::replace(&mut self.last, (Instant::now(), host.busy_time()));
            let busy = self.last.1.saturating_sub(before).div_duration_f32(self.last.0 - then);
            host.bulk().set_floor(Work::Segment, floor(busy, lost / self.cores as f32));
        }
    }
}

fn floor(busy: f32, lost: f32) -> f32 {
    if busy < OVERLOADED { (lost * SHARE_OF_LOST).min(MOST_SHARE) } else { MOST_SHARE }
}

#[test]
fn loads_overload_no_worker_that_clients_do_not() {
    for busy in (0..=85).map(|percent| percent as f32 / 100.0) {
        assert!(busy + floor(busy, 0.05).max(Work::Segment.floor()) < 1.0, "at {busy}");
    }
    assert_eq!([1.0, f32::NAN].map(|busy| floor(busy, 0.0)), [MOST_SHARE; 2]);
    assert_eq!(floor(0.8, 0.3), MOST_SHARE, "unless it is busy with misses");
}

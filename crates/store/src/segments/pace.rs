//! Keeps loads to their part of a worker's cores.
//!
//! They take some of what clients leave, so as not to show in their latency. But a worker may have little left for lack of those very
//! segments, and idle time would never come. So they may also take twice what the misses do, and on an overloaded worker as much as on an idle one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::FairMutex;
use weir_net::Host;

/// The least and the most of a worker's cores, and otherwise the part of what is spare.
const LEAST_SHARE: f32 = 0.125;
const MOST_SHARE: f32 = 0.5;
const SHARE_OF_SPARE: f32 = 0.6;
/// The time that they may take for each that is lost to misses.
const SHARE_OF_LOST: f32 = 2.0;
/// A worker whose threads have had work for so much of the time is overloaded.
const OVERLOADED: f32 = 0.9;
/// A slice that seems long has most likely waited for the disk or for its core.
const MAX_REST: Duration = Duration::from_millis(50);
/// Shorter rests are put off, and taken together.
const LEAST_REST: Duration = Duration::from_micros(500);

/// The turn on one core, which several loads share.
#[derive(Default)]
pub struct Pace {
    /// The bits of an `f32`: how many times as long as its work a slice takes, with its rest. It is zero for no rest.
    slowness: AtomicU32,
    /// With the rest that is owed.
    turn: FairMutex<Duration>,
}

impl Pace {
    /// Does a `slice` of a load, and rests. It blocks.
    pub fn work<T>(&self, slice: impl FnOnce() -> T) -> T {
        self.work_costing(1.0, slice)
    }

    /// Likewise, for one that costs the cluster so many `times` what it takes here.
    pub fn work_costing<T>(&self, times: f32, slice: impl FnOnce() -> T) -> T {
        let (mut owed, began) = (self.turn.lock(), Instant::now());
        let (result, rests) = (slice(), f32::from_bits(self.slowness.load(Relaxed)) * times - 1.0);
        if rests > 0.0 {
            *owed += began.elapsed().mul_f32(rests);
        }
        if *owed >= LEAST_REST {
            std::thread::sleep(std::mem::take(&mut *owed).min(MAX_REST));
        }
        result
    }
}

/// Those of all a worker's loads.
pub struct Paces {
    pub all: Vec<Arc<Pace>>,
    cores: usize,
    /// When they were last adjusted, and how long the worker had been busy by then.
    last: (Instant, Duration),
}

impl Paces {
    pub fn new(host: &Host, cores: usize) -> Paces {
        let all =
            (0..(cores as f32 * MOST_SHARE).ceil() as usize).map(|_| Arc::default()).collect();
        Paces { all, cores, last: (Instant::now(), host.busy_time()) }
    }

    /// Sets them by how busy the worker has been since the last call, and by the cores that it has `lost` to misses.
    pub fn adjust(&mut self, host: &Host, lost: f32) {
        if host.has_threads() {
            let (then, before) =
                std::mem::replace(&mut self.last, (Instant::now(), host.busy_time()));
            let busy = self.last.1.saturating_sub(before).div_duration_f32(self.last.0 - then);
            let cores = share(busy, lost / self.cores as f32) * self.cores as f32;
            let slowness = self.all.len() as f32 / cores;
            self.all.iter().for_each(|pace| pace.slowness.store(slowness.to_bits(), Relaxed));
        }
    }
}

fn share(busy: f32, lost: f32) -> f32 {
    match busy < OVERLOADED {
        true => {
            ((1.0 - busy) * SHARE_OF_SPARE).max(lost * SHARE_OF_LOST).clamp(LEAST_SHARE, MOST_SHARE)
        }
        false => MOST_SHARE,
    }
}

#[test]
fn loads_overload_no_worker_that_clients_do_not() {
    for busy in (0..=85).map(|percent| percent as f32 / 100.0) {
        assert!(share(busy, 0.05) >= LEAST_SHARE && busy + share(busy, 0.05) < 1.0, "at {busy}");
    }
    assert_eq!([0.0, 1.0, f32::NAN].map(|busy| share(busy, 0.0)), [MOST_SHARE; 3]);
    assert_eq!(share(0.8, 0.3), MOST_SHARE, "unless it is busy with misses");
}

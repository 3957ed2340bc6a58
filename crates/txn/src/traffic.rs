//! How long this worker's clients wait, for the work that has to yield to them.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Bucket `n` holds the delays up to `FINEST * GROWTH^n`. No shorter delay is worth slowing for.
const FINEST: Duration = Duration::from_millis(2);
const GROWTH: f32 = 1.25;
/// How many sizes of delay are told apart.
pub const BUCKETS: usize = 32;

/// The delays of one kind in the present window.
#[derive(Default)]
pub struct Delays([AtomicU32; BUCKETS]);

impl Delays {
    /// Counts one delay.
    pub fn record(&self, delay: Duration) {
        let bucket = delay.div_duration_f32(FINEST).max(1.0).log(GROWTH).ceil() as usize;
        self.0[bucket.min(BUCKETS - 1)].fetch_add(1, Ordering::Relaxed);
    }

    /// Ends the window, and gives its counts.
    pub fn take(&self) -> Window {
        self.0.each_ref().map(|count| count.swap(0, Ordering::Relaxed) as f32)
    }
}

/// How many delays there were of each size.
pub type Window = [f32; BUCKETS];

/// Where a worker reports its clients' delays.
#[derive(Default)]
pub struct Traffic {
    /// Of commits.
    pub commits: Delays,
    /// Of reads that go beyond this worker's memory.
    pub reads: Delays,
    /// Of the threads that serve all other reads.
    pub threads: Delays,
}

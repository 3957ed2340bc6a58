//! How far apart the leader spaces its entries.
//!
//! An entry costs every node a wake-up, some messages and a pass over its changes, however little it
//! holds, while spacing entries costs each write half the interval. So they are spaced only when the
//! workers are short of time, or are many.

use std::time::Duration;

use tokio::time::Instant;

/// A timer cannot wait less than this.
pub const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(10);
/// Each worker beyond so many adds this much.
const FEW_WORKERS: u32 = 10;
const INTERVAL_PER_WORKER: Duration = Duration::from_micros(300);

/// Between each two shares of busy time, the interval grows by so much. The second step is only for workers that have no
/// time to spare: until then, it would cost clients that wait for each write more than it saves.
const STEPS: [(f32, f32, Duration); 2] =
    [(0.4, 0.7, Duration::from_millis(3)), (0.7, 0.9, Duration::from_millis(5))];

/// About how far back a [`Meter`] remembers.
const MEMORY: Duration = Duration::from_millis(300);

/// The least time between two entries, for so many workers that are so busy on average.
pub fn interval(workers: u32, busy: f32) -> Duration {
    let for_size = INTERVAL_PER_WORKER * workers.saturating_sub(FEW_WORKERS);
    for_load(busy).max(for_size).clamp(MIN_INTERVAL, MAX_INTERVAL)
}

/// The least time between two batches of commit requests from a worker that is so busy. More than two for each entry would
/// cost messages, and hasten hardly any.
pub fn submit_interval(busy: f32) -> Duration {
    Some(for_load(busy) / 2).filter(|it| *it >= MIN_INTERVAL).unwrap_or_default()
}

fn for_load(busy: f32) -> Duration {
    let growth = |(from, to, by): (f32, f32, Duration)| {
        by.mul_f32(((busy - from) / (to - from)).clamp(0.0, 1.0))
    };
    STEPS.into_iter().map(growth).sum()
}

/// A moving average of the share of the time that a node is busy.
pub struct Meter {
    at: Instant,
    busy_time: Duration,
    share: f32,
}

impl Meter {
    pub fn new(busy_time: Duration) -> Self {
        Self { at: Instant::now(), busy_time, share: 0.0 }
    }

    /// The share as it was last read.
    pub fn share(&self) -> f32 {
        self.share
    }

    /// Takes in the total time that the node has been busy, and gives the share.
    pub fn read(&mut self, busy_time: Duration) -> f32 {
        let (elapsed, busy) = (self.at.elapsed(), busy_time.saturating_sub(self.busy_time));
        let share = (MEMORY.mul_f32(self.share) + busy).div_duration_f32(MEMORY + elapsed).min(1.0);
        *self = Self { at: Instant::now(), busy_time, share };
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn entries_are_spaced_only_while_the_workers_are_busy() {
        let (mut meter, mut busy_time) = (Meter::new(Duration::ZERO), Duration::ZERO);
        for (busy_ms, expected_ms) in [(20, 1), (70, 3), (95, 8), (10, 1)] {
            for _ in 0..20 {
                tokio::time::advance(Duration::from_millis(100)).await;
                busy_time += Duration::from_millis(busy_ms);
                meter.read(busy_time);
            }
            let interval = interval(3, meter.read(busy_time));
            assert_eq!((interval.as_secs_f32() * 1000.0).round() as u32, expected_ms);
        }
    }
}

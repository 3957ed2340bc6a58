//! Makes backfills, and copies of shards, yield to this worker's clients, by watching how long they wait.
//!
//! While nothing is being backfilled it learns the usual 99th percentile of three delays: of commits,
//! of reads that go beyond this worker's memory, and of the threads that serve all other reads. During
//! a backfill, whenever one of them is well above usual the backfill's share of the time is halved,
//! and otherwise it creeps up. It never falls to nothing, and delays that persist at the least share
//! are taken for usual, so a backfill always ends.
//!
//! Clients may also be slow *because* something is not built yet, and yielding to them would keep them so. Such
//! a build gets at least twice the share of the time that their wasteful reads take.

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::{Instant, sleep};
use weir_log::{Step, Stream};
use weir_store::Backfills;
use weir_txn::Gateway;
use weir_txn::traffic::{BUCKETS, Delays, Traffic, Window};
use weir_views::Views;

use crate::Migrations;

const WINDOW: Duration = Duration::from_millis(400);
const PROBES_PER_WINDOW: u32 = 16;

/// A delay this many buckets above the usual 99th percentile is late: from 1.6 to 2 times as long.
const TOLERANCE: usize = 2;
/// The part of a window's delays that may be late.
const MAX_LATE: f32 = 0.01;
/// What is usual fades by this factor in each window, and so in about half a minute.
const MEMORY: f32 = 0.99;
/// Until it has seen enough to know better, it takes this bucket (6 ms) for usual.
const ASSUMED: usize = 5;
const ENOUGH_DELAYS: f32 = 50.0;

const LEAST_SHARE: f32 = 0.03;
/// The share that a backfill starts with, and the most that it gets, while there are clients.
const FIRST_SHARE: f32 = 0.1;
const MOST_SHARE: f32 = 0.5;
const SHARE_STEP: f32 = 0.02;
/// Beside clients a backfill runs on one thread, and has at most this much of that.
const MOST_OF_THREAD: f32 = 0.9;

/// Tells how much of the time goes to reads that a build would spare.
pub struct Relief {
    /// The views whose reads may be wasteful.
    pub views: Views,
    /// What builds for them.
    pub migrations: Migrations,
    /// How many threads serve reads.
    pub threads: usize,
    /// What they had wasted by the end of the last window.
    pub wasted: Duration,
}

impl Relief {
    /// The least share for the next window.
    fn least_share(&mut self) -> f32 {
        let before = std::mem::replace(&mut self.wasted, self.views.wasted_time());
        let share = (self.wasted - before).div_duration_f32(WINDOW * self.threads as u32);
        if self.migrations.are_relieving() { (2.0 * share).min(1.0) } else { 0.0 }
    }
}

/// Decides the share, a window at a time.
struct Throttle {
    usual: [Window; 3],
    share: f32,
}

impl Throttle {
    fn new() -> Self {
        Self { usual: Default::default(), share: FIRST_SHARE }
    }

    /// The share for the next window. There are `others` if any other worker's clients are writing.
    fn after(&mut self, windows: [Window; 3], backfilling: bool, others: bool) -> f32 {
        // What clients wait for beside so little backfill is not its doing.
        if !backfilling || self.share == LEAST_SHARE {
            for (usual, seen) in self.usual.iter_mut().flatten().zip(windows.as_flattened()) {
                *usual = *usual * MEMORY + seen;
            }
        }
        if !backfilling {
            self.share = FIRST_SHARE;
        } else if self.usual.iter().zip(&windows).any(|(usual, seen)| is_late(usual, seen)) {
            self.share = (self.share / 2.0).max(LEAST_SHARE);
        } else {
            self.share = (self.share + SHARE_STEP).min(MOST_SHARE);
        }
        let is_idle = !others && windows.as_flattened().iter().sum::<f32>() <= IDLE_DELAYS;
        if is_idle { 1.0 } else { self.share }
    }
}

/// The part of one thread's time that is `share` of all but one of a worker's `threads`.
fn of_one_thread(share: f32, threads: usize) -> f32 {
    (share * threads.saturating_sub(1) as f32).min(MOST_OF_THREAD).max(share)
}

/// A few statements in a window, such as those that watch the backfill, are not yet traffic.
const IDLE_DELAYS: f32 = 3.0;

fn is_late(usual: &Window, seen: &Window) -> bool {
    let above = |window: &Window, bucket: usize| window.iter().skip(bucket + 1).sum::<f32>();
    let all: f32 = usual.iter().sum();
    let p99 = (0..BUCKETS).find(|&bucket| above(usual, bucket) <= all / 100.0);
    let p99 = p99.filter(|_| all >= ENOUGH_DELAYS).unwrap_or(ASSUMED);
    // A few more may be late by chance. A backfill goes at its slowest worker's pace, and of many workers one always is.
    let allowed = seen.iter().sum::<f32>() * MAX_LATE;
    above(seen, p99 + TOLERANCE) > (allowed + 2.0 * allowed.sqrt()).max(1.0)
}

/// Starts to set the share of the time that the backfills of this worker get.
pub fn pace_backfills(gateway: &Gateway, relief: Relief) {
    let help = "The part of its time that a backfill may use";
    let gauge = gateway.host().metric("backfill_share_percent", help);
    let (stream, backfills) = (gateway.stream().clone(), gateway.shards().backfills().clone());
    let reads = gateway.metrics().reads.clone();
    tokio::spawn(watch(gateway.traffic().clone(), stream, backfills, (reads, relief), gauge));
}

async fn watch(
    traffic: Arc<Traffic>,
    stream: Stream,
    backfills: Backfills,
    (reads, mut relief): (Counter, Relief),
    gauge: Gauge,
) {
    let (mut throttle, mut reads_before) = (Throttle::new(), 0);
    loop {
        let (began, served) = (stream.head(), reads.get());
        if served - std::mem::replace(&mut reads_before, served) > IDLE_DELAYS as u64 {
            probe_threads(&traffic).await;
        } else {
            sleep(WINDOW).await;
        }
        let ended = stream.wait_for(began.position.next()).await;
        let steps = stream.after(began.position).await;
        let is_clients = |step: &Arc<Step>| step.entry.changes.tables().next().is_some();
        let others = steps.map_or(true, |steps| steps.iter().any(is_clients));
        let backfilling = [began, ended]
            .iter()
            .map(|step| &step.state)
            .any(|state| !state.migrations.is_empty() || state.placement.copies() > 0)
            || backfills.is_dividing();
        let windows = [&traffic.commits, &traffic.reads, &traffic.threads].map(Delays::take);
        let share = throttle.after(windows, backfilling, others).max(relief.least_share());
        backfills.set_share(of_one_thread(share, relief.threads));
        gauge.set((share * 100.0) as i64);
    }
}

/// A read from memory is too quick to time, but it waits for a thread just as a timer does.
async fn probe_threads(traffic: &Traffic) {
    for _ in 0..PROBES_PER_WINDOW {
        let due = Instant::now() + WINDOW / PROBES_PER_WINDOW;
        tokio::time::sleep_until(due).await;
        traffic.threads.record(due.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thousand reads, of which the slowest fiftieth take `tail_ms`.
    fn reads(tail_ms: u64) -> [Window; 3] {
        let delays = Delays::default();
        (0..1000)
            .for_each(|n| delays.record(Duration::from_millis(if n < 20 { tail_ms } else { 1 })));
        [Window::default(), delays.take(), Window::default()]
    }

    #[test]
    fn a_backfill_yields_to_delays_above_the_usual_and_takes_all_of_an_idle_worker() {
        let mut throttle = Throttle::new();
        let mut shares = |windows, backfilling| -> Vec<f32> {
            (0..100).map(|_| throttle.after(windows, backfilling, false)).collect()
        };
        shares(reads(20), false);
        assert_eq!(shares(reads(22), true)[99], MOST_SHARE);
        // Delays that outlast its yielding have some other cause, and become the usual.
        let slowed = shares(reads(40), true);
        assert_eq!((slowed[5], slowed[30], slowed[99]), (LEAST_SHARE, LEAST_SHARE, MOST_SHARE));
        assert_eq!(shares(Default::default(), true)[0], 1.0);
    }

    #[test]
    fn a_larger_worker_gives_a_backfill_more_of_one_thread() {
        let shares = [1, 2, 4, 32].map(|threads| of_one_thread(0.25, threads));
        assert_eq!((shares, of_one_thread(1.0, 8)), ([0.25, 0.25, 0.75, MOST_OF_THREAD], 1.0));
    }
}

//! The last hour of each worker, for the dashboard's plots. It is kept in memory, and gathered only when asked for.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use weir_txn::Gateway;
use weir_txn::metrics::Period;

use super::tree::{self, Question};

/// Periods begin at multiples of this on the cluster's clock, so that all workers' match.
const PERIOD_MICROS: i64 = 10_000_000;
const PERIODS: i64 = 360;
const TICK: Duration = Duration::from_millis(500);

/// The cluster during one period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Point {
    /// Its start, in milliseconds since the Unix epoch.
    pub time_ms: i64,
    /// The median and the 99th percentile of reads, if there were any.
    pub read_ms: [Option<f64>; 2],
    /// Those of writes.
    pub write_ms: [Option<f64>; 2],
    /// Errors that clients got.
    pub errors_per_second: f64,
    /// Those of them that were the cluster's fault.
    pub refusals_per_second: f64,
    /// The part of the time that the workers' threads had work: the mean, and the busiest worker's.
    pub busy: [f64; 2],
    /// The room for rows on the fullest disk.
    pub least_room_bytes: u64,
}

/// Closes each period of `worker`. Meanwhile it has the leader told of any view whose reads are failing.
pub(super) async fn record(worker: Gateway) {
    let (metrics, stream) = (worker.metrics(), worker.stream());
    let totals = || {
        let counts =
            (metrics.errors.get(), metrics.refusals.get() + metrics.unknown_outcomes.get());
        (worker.now() / PERIOD_MICROS, Instant::now(), worker.host().busy_time(), counts)
    };
    let mut before = totals();
    loop {
        sleep(TICK).await;
        worker.views().ledger().tick();
        stream.report_sessions(!worker.sessions().is_empty());
        stream.report_failing_reader(worker.views().failing());
        let (after, (number, began, busy_before, counts_before)) = (totals(), before);
        let (next, ended, busy, (errors, refusals)) = after;
        if next == number {
            continue;
        }
        let busy = busy.saturating_sub(busy_before).div_duration_f64(ended - began).min(1.0);
        let [reads, writes] = worker.queries().histograms.each_ref().map(|it| it.end_period());
        let period = Period {
            workers: 1,
            reads,
            writes,
            errors: errors - counts_before.0,
            refusals: refusals - counts_before.1,
            busy,
            busiest: busy,
            least_room_bytes: stream.reported_room().for_rows,
        };
        let mut history = metrics.history.lock();
        history.insert(number, period);
        history.retain(|number, _| (next - PERIODS..next).contains(number));
        before = after;
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Recall;

impl Question for Recall {
    const METHOD: &'static str = "worker.history";
    type Answer = BTreeMap<i64, Period>;

    async fn answer(self, worker: &Gateway) -> Self::Answer {
        worker.metrics().history.lock().clone()
    }

    fn merge(history: &mut Self::Answer, other: Self::Answer) {
        for (number, period) in other {
            history.entry(number).and_modify(|known| known.add(&period)).or_insert(period);
        }
    }
}

pub(super) async fn points(worker: &Gateway) -> Vec<Point> {
    let point = |(number, period): (i64, Period)| {
        let [read_ms, write_ms] = [period.reads, period.writes]
            .map(|times| [50, 99].map(|it| Some(times.percentile(it)?.as_secs_f64() * 1e3)));
        let rate = |count| count as f64 * 1e6 / PERIOD_MICROS as f64;
        Point {
            time_ms: number.saturating_mul(PERIOD_MICROS / 1000),
            read_ms,
            write_ms,
            errors_per_second: rate(period.errors),
            refusals_per_second: rate(period.refusals),
            busy: [period.busy / f64::from(period.workers), period.busiest],
            least_room_bytes: period.least_room_bytes,
        }
    };
    tree::gather(worker, Recall).await.into_iter().map(point).collect()
}

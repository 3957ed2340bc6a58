//! How long statements take, as counts for steps of time that grow by two fifths each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use serde::{Deserialize, Serialize};

/// From a microsecond to over half an hour.
const STEPS_PER_DOUBLING: u8 = 2;
const LAST_STEP: u8 = 63;
/// `/metrics` has each doubling from 16 µs to about half a minute.
const EXPORTED_STEPS: std::ops::RangeInclusive<u8> = 8..=50;

/// The times of some statements.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    /// How many there were.
    pub calls: u64,
    /// How long they took in all.
    pub time: Duration,
    steps: BTreeMap<u8, u64>,
}

fn top_of(step: u8) -> Duration {
    Duration::from_secs_f64((f64::from(step) / f64::from(STEPS_PER_DOUBLING)).exp2() / 1e6)
}

impl Latencies {
    /// Notes a run that stands for so many `calls`.
    pub fn note(&mut self, time: Duration, calls: u64) {
        let step = ((time.as_secs_f64() * 1e6).log2() * f64::from(STEPS_PER_DOUBLING)).ceil();
        *self.steps.entry((step as u8).min(LAST_STEP)).or_default() += calls;
        (self.calls, self.time) = (self.calls + calls, self.time + time.mul_f64(calls as f64));
    }

    /// Adds those of other statements.
    pub fn add(&mut self, other: &Latencies) {
        (self.calls, self.time) = (self.calls + other.calls, self.time + other.time);
        other.steps.iter().for_each(|(&step, calls)| *self.steps.entry(step).or_default() += calls);
    }

    /// A time that all of them took at least, rounded down to a step.
    pub fn least(&self) -> Duration {
        let below = self.steps.keys().next().and_then(|step| step.checked_sub(1));
        below.map_or(Duration::ZERO, top_of)
    }

    /// A time that so many `percent` were within, rounded up to a step, if there were any.
    pub fn percentile(&self, percent: u64) -> Option<Duration> {
        let mut left = self.calls * (100 - percent) / 100;
        let is_reached =
            |&(_, &calls): &(&u8, &u64)| left.checked_sub(calls).map(|rest| left = rest).is_none();
        self.steps.iter().rfind(is_reached).map(|(&step, _)| top_of(step))
    }
}

/// A worker's times for one kind of statement, which `/metrics` shows. Clones are the same one.
#[derive(Clone, Debug, Default)]
pub struct Histogram(Arc<Mutex<Periods>>);

#[derive(Debug, Default)]
struct Periods {
    past: Latencies,
    present: Latencies,
}

impl Histogram {
    pub(crate) fn note(&self, time: Duration, calls: u64) {
        self.0.lock().present.note(time, calls);
    }

    /// The times since this was last called.
    pub fn end_period(&self) -> Latencies {
        let Periods { past, present } = &mut *self.0.lock();
        past.add(present);
        std::mem::take(present)
    }
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let periods = self.0.lock();
        let mut all = periods.past.clone();
        all.add(&periods.present);
        drop(periods);
        let mut steps = all.steps.into_iter().peekable();
        let mut up_to = |top| {
            std::iter::from_fn(|| steps.next_if(|&(step, _)| step <= top)).map(|it| it.1).sum()
        };
        let tops = EXPORTED_STEPS.step_by(STEPS_PER_DOUBLING.into());
        let mut buckets = Vec::from_iter(tops.map(|top| (top_of(top).as_secs_f64(), up_to(top))));
        buckets.push((f64::INFINITY, up_to(LAST_STEP)));
        encoder.encode_histogram::<NoLabelSet>(all.time.as_secs_f64(), all.calls, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[test]
fn a_percentile_is_rounded_up_to_a_step() {
    let mut times = Latencies::default();
    assert_eq!(times.percentile(50), None);
    times.note(Duration::from_micros(100), 98);
    times.note(Duration::from_micros(4000), 2);
    assert_eq!([50, 98, 99].map(|it| times.percentile(it).unwrap().as_micros()), [128, 128, 4096]);
}

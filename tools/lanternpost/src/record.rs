//! What the clients saw, second by second. The records of threads and of machines add up exactly.

use std::ops::{AddAssign, Range};
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const EXAMPLES: usize = 8;

/// Latencies in microseconds, to within 1%. In JSON: pairs of a latency and its count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub(crate) fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The latency that this share of them is within, rounded up.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        self.0.value_at_quantile(share) as f64 / 1000.0
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("two digits is a valid precision"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(pairs: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        for (micros, count) in pairs {
            latencies.0.record_n(micros, count).expect("the histogram grows");
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Vec<(u64, u64)> {
        latencies
            .0
            .iter_recorded()
            .map(|at| (at.value_iterated_to(), at.count_at_value()))
            .collect()
    }
}

/// The requests that were due in some span of time, whenever they were answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    /// From the intended send to the answer. A failure counts as the longest wait allowed.
    pub reads: Latencies,
    /// Likewise.
    pub writes: Latencies,
    /// How many of the reads were answered.
    pub answers: u64,
    /// The rows in those answers.
    pub rows: u64,
    /// The sum, over those answers, of the requests in flight on the connection when each was sent.
    pub depth: u64,
    /// Requests that never succeeded.
    pub failed: u64,
    /// Attempts that were refused or lost their connection.
    pub retries: u64,
}

impl AddAssign<&Span> for Span {
    fn add_assign(&mut self, other: &Span) {
        self.reads.0 += &other.reads.0;
        self.writes.0 += &other.writes.0;
        self.answers += other.answers;
        self.rows += other.rows;
        self.depth += other.depth;
        self.failed += other.failed;
        self.retries += other.retries;
    }
}

/// What must never happen, warm-up or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flaws {
    /// Answers that no set of the writes explains.
    pub wrong: u64,
    /// Answers that lacked a write acknowledged over a second earlier.
    pub stale: u64,
    /// Errors other than those that tell a client to retry.
    pub errors: u64,
    /// The first few, described.
    pub examples: Vec<String>,
}

impl Flaws {
    /// Whether there were none.
    pub fn is_empty(&self) -> bool {
        self.wrong + self.stale + self.errors == 0
    }

    pub(crate) fn describe(&mut self, example: String) {
        if self.examples.len() < EXAMPLES && !self.examples.contains(&example) {
            self.examples.push(example);
        }
    }
}

/// All that was seen in one trial.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// Each measured second.
    pub seconds: Vec<Span>,
    /// The time before those.
    pub warm_up: Span,
    /// Over the whole trial.
    pub flaws: Flaws,
}

impl Record {
    /// The span of a measured second, or of the warm-up for `None`.
    pub(crate) fn at(&mut self, second: Option<usize>) -> &mut Span {
        let Some(second) = second else { return &mut self.warm_up };
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, Span::default);
        }
        &mut self.seconds[second]
    }

    /// The sum of some of the measured seconds.
    pub fn span(&self, seconds: Range<usize>) -> Span {
        let mut sum = Span::default();
        self.seconds.iter().take(seconds.end).skip(seconds.start).for_each(|span| sum += span);
        sum
    }
}

impl AddAssign<&Record> for Record {
    fn add_assign(&mut self, other: &Record) {
        for (second, span) in other.seconds.iter().enumerate() {
            *self.at(Some(second)) += span;
        }
        self.warm_up += &other.warm_up;
        self.flaws.wrong += other.flaws.wrong;
        self.flaws.stale += other.flaws.stale;
        self.flaws.errors += other.flaws.errors;
        other.flaws.examples.iter().for_each(|example| self.flaws.describe(example.clone()));
    }
}

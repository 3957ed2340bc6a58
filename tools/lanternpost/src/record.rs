//! What the clients saw, a tenth of a second at a time. The records of threads and of machines add up exactly.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::timeline::Group;

const EXAMPLES: usize = 8;
pub(crate) const TICKS_PER_SECOND: usize = 10;

/// Latencies in microseconds, to within 1%. In JSON: pairs of a latency and its count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    /// Adds one.
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The 99th percentile.
    pub fn p99_ms(&self) -> f64 {
        self.quantile_ms(0.99)
    }

    /// The latency that this share of them is within, rounded up.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        self.0.value_at_quantile(share) as f64 / 1000.0
    }
}

impl AddAssign<&Latencies> for Latencies {
    fn add_assign(&mut self, other: &Latencies) {
        self.0 += &other.0;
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
    /// The reads of a surge that were refused, which are not sent again.
    pub shed: Latencies,
    /// The reads of a surge that found all its connections full.
    pub unsent: u64,
    /// How many of the reads were answered.
    pub answers: u64,
    /// The rows in those answers.
    pub rows: u64,
    /// The sum, over those answers, of the requests in flight on the connection when each was sent.
    pub depth: u64,
    /// Requests that never succeeded.
    pub failed: u64,
    /// How many of those were writes.
    pub failed_writes: u64,
    /// Attempts that were refused or lost their connection.
    pub retries: u64,
    /// How many of those attempts were reads.
    pub read_retries: u64,
}

impl AddAssign<&Span> for Span {
    fn add_assign(&mut self, other: &Span) {
        self.reads.0 += &other.reads.0;
        self.writes.0 += &other.writes.0;
        self.shed.0 += &other.shed.0;
        self.unsent += other.unsent;
        self.answers += other.answers;
        self.rows += other.rows;
        self.depth += other.depth;
        self.failed += other.failed;
        self.failed_writes += other.failed_writes;
        self.retries += other.retries;
        self.read_retries += other.read_retries;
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

impl AddAssign<&Flaws> for Flaws {
    fn add_assign(&mut self, other: &Flaws) {
        self.wrong += other.wrong;
        self.stale += other.stale;
        self.errors += other.errors;
        other.examples.iter().for_each(|example| self.describe(example.clone()));
    }
}

/// The counts and the first example, on one line, so that a verdict can be quoted alone.
impl std::fmt::Display for Flaws {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} wrong, {} stale, {} errors", self.wrong, self.stale, self.errors)?;
        self.examples.first().map_or(Ok(()), |example| write!(f, " (first: {example:.200})"))
    }
}

/// The requests that were due in a tenth of a second, in two groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    /// Those that a scene is about: sent to the worker that it afflicts, or part of its storm.
    pub subject: Span,
    /// All others.
    pub rest: Span,
}

/// All that was seen in one trial.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// The measured time.
    pub ticks: Vec<Tick>,
    /// The time before that.
    pub warm_up: Span,
    /// For each measured millisecond, whether a write was acknowledged in it.
    pub acknowledgements: Vec<bool>,
    /// Why requests outside the subject had to be sent again, and how often.
    pub refusals: BTreeMap<String, u64>,
    /// For each view, the ms that its slow reads took in all. Only those that had no other ahead of them count.
    #[serde(default)]
    pub slow_ms: BTreeMap<String, u64>,
    /// For each view, how many connections were given up while they waited for a read of it, with none ahead of that.
    pub stalls: BTreeMap<String, u64>,
    /// How many keys were found equal or unequal to their recomputation, under load.
    pub audits: u64,
    /// Over the whole trial.
    pub flaws: Flaws,
}

impl Record {
    /// Where a request belongs that was due at a measured `time`, or in the warm-up for `None`.
    pub(crate) fn at(&mut self, time: Option<Duration>, subject: bool) -> &mut Span {
        let Some(time) = time else { return &mut self.warm_up };
        let tick = grown(&mut self.ticks, time.as_millis() as usize * TICKS_PER_SECOND / 1000);
        if subject { &mut tick.subject } else { &mut tick.rest }
    }

    pub(crate) fn acknowledged(&mut self, time: Duration) {
        *grown(&mut self.acknowledgements, time.as_millis() as usize) = true;
    }

    /// Moves all of each second into its first tick, which makes a long record far smaller to send.
    pub fn coarsen(&mut self) {
        for second in self.ticks.chunks_mut(TICKS_PER_SECOND) {
            let (first, later) = second.split_first_mut().expect("no chunk is empty");
            for tick in later.iter_mut().map(std::mem::take) {
                first.subject += &tick.subject;
                first.rest += &tick.rest;
            }
        }
    }

    /// The sum of some of the measured seconds.
    pub fn span(&self, seconds: Range<usize>) -> Span {
        self.during(seconds.start as f64..seconds.end as f64, Group::All)
    }
}

fn grown<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

impl AddAssign<&Record> for Record {
    fn add_assign(&mut self, other: &Record) {
        for (index, tick) in other.ticks.iter().enumerate() {
            let sum = grown(&mut self.ticks, index);
            sum.subject += &tick.subject;
            sum.rest += &tick.rest;
        }
        for (ms, acknowledged) in other.acknowledgements.iter().enumerate() {
            *grown(&mut self.acknowledgements, ms) |= acknowledged;
        }
        let sums = [&mut self.refusals, &mut self.slow_ms, &mut self.stalls];
        for (sums, counts) in sums.into_iter().zip([&other.refusals, &other.slow_ms, &other.stalls])
        {
            counts.iter().for_each(|(name, count)| *sums.entry(name.clone()).or_default() += count);
        }
        self.audits += other.audits;
        self.warm_up += &other.warm_up;
        self.flaws += &other.flaws;
    }
}

//! How each view is used on this worker, for whoever asks.
//!
//! Misses are counted, and reads are sampled: a [`Sampler`] belongs to one session, and shares nothing
//! but at a sample. The busier the worker, the longer the stride between samples, so they cost about
//! the same at any load. Rates cover the last few seconds, and no task runs to keep them so.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_types::{HashMap, Key, ReaderId};
use xxhash_rust::xxh3::xxh3_64;

/// Rates cover this period so far, and the whole of the one before.
const PERIOD: Duration = Duration::from_secs(4);
const SAMPLES_PER_SECOND: f64 = 1000.0;
/// The stride is set again after this many samples, or else after a second.
const SAMPLES_PER_STRIDE: u64 = 256;
/// A key that is hot has been seen long before this many others.
const MAX_KEYS_PER_PERIOD: usize = 4096;
const MAX_KEY_BYTES: usize = 256;
/// How many of a view's hottest keys are told.
const HOT_KEYS: usize = 8;

/// One view's use, on one worker or added up over several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Keys read in a second. A view with no key has one.
    pub reads_per_second: f64,
    /// Those of them whose answer had to be computed.
    pub misses_per_second: f64,
    /// The keys held.
    pub keys: u64,
    /// The memory that their answers take.
    pub bytes: u64,
    /// The age of the oldest entry that it has yet to apply.
    pub lag: Duration,
    /// The keys that are read most, with their reads in a second, hottest first.
    pub hot_keys: Vec<(Key, f64)>,
}

impl Usage {
    /// Adds the use of the same view elsewhere.
    pub fn add(&mut self, other: Usage) {
        self.reads_per_second += other.reads_per_second;
        self.misses_per_second += other.misses_per_second;
        self.keys += other.keys;
        self.bytes += other.bytes;
        self.lag = self.lag.max(other.lag);
        self.hot_keys.extend(other.hot_keys);
        self.rank_keys();
    }

    /// The part of reads that found their answer cached, if there were any.
    pub fn hit_ratio(&self) -> Option<f64> {
        let ratio = 1.0 - self.misses_per_second / self.reads_per_second;
        (self.reads_per_second > 0.0).then_some(ratio.max(0.0))
    }

    fn rank_keys(&mut self) {
        let mut rates: BTreeMap<Key, f64> = BTreeMap::new();
        self.hot_keys.drain(..).for_each(|(key, rate)| *rates.entry(key).or_default() += rate);
        self.hot_keys.extend(rates);
        self.hot_keys.sort_by(|a, b| b.1.total_cmp(&a.1));
        self.hot_keys.truncate(HOT_KEYS);
    }
}

/// Chooses which of a session's reads are told to the [`Meter`].
#[derive(Default)]
pub struct Sampler {
    /// How many reads to pass over before the next sample.
    skip: u32,
    /// How many reads that sample stands for. Zero before the first read.
    weight: u32,
}

impl Sampler {
    /// Notes a read. Its `key` is worked out only for a sample.
    #[inline]
    pub fn note(&mut self, meter: &Meter, reader: ReaderId, key: impl FnOnce() -> Option<Key>) {
        match self.skip {
            0 => self.sample(meter, reader, key()),
            _ => self.skip -= 1,
        }
    }

    /// Whether the next event may be a sample.
    #[inline]
    pub fn is_due(&self) -> bool {
        self.skip == 0
    }

    /// How many events this one stands for: zero, unless it is a sample of those that `pace` is for.
    #[inline]
    pub fn weigh(&mut self, pace: &Pace) -> u32 {
        match self.skip {
            0 => self.take(&mut pace.0.lock()),
            _ => {
                self.skip -= 1;
                0
            }
        }
    }

    #[cold]
    fn take(&mut self, stride: &mut Stride) -> u32 {
        if self.weight == 0 {
            *self = stride.draw();
            if self.skip > 0 {
                self.skip -= 1;
                return 0;
            }
        }
        stride.count(self.weight);
        std::mem::replace(self, stride.draw()).weight
    }

    #[cold]
    fn sample(&mut self, meter: &Meter, reader: ReaderId, key: Option<Key>) {
        let mut recent = meter.0.lock();
        let weight = self.take(&mut recent.stride);
        if weight > 0 {
            recent.period().read(reader, key, weight.into());
        }
    }
}

/// How often a worker's sessions sample some other kind of event.
#[derive(Default)]
pub struct Pace(Mutex<Stride>);

/// A worker's recent reads and misses.
pub struct Meter(Mutex<Recent>);

struct Recent {
    stride: Stride,
    began: Instant,
    current: Period,
    previous: Period,
}

#[derive(Default)]
struct Period {
    reads: HashMap<ReaderId, u64>,
    misses: HashMap<ReaderId, u64>,
    keys: HashMap<(ReaderId, Key), u64>,
}

/// How many reads there are to a sample.
struct Stride {
    length: u32,
    set_at: Instant,
    samples: u64,
    reads: u64,
    draws: u64,
}

impl Default for Stride {
    fn default() -> Self {
        Stride { length: 1, set_at: Instant::now(), samples: 0, reads: 0, draws: 0 }
    }
}

impl Default for Meter {
    fn default() -> Self {
        let (now, current, previous) = (Instant::now(), Period::default(), Period::default());
        Self(Mutex::new(Recent { stride: Stride::default(), began: now, current, previous }))
    }
}

impl Meter {
    pub(crate) fn missed(&self, reader: ReaderId, keys: usize) {
        *self.0.lock().period().misses.entry(reader).or_default() += keys as u64;
    }

    /// The rates and hot keys of each view that has been read lately.
    pub(crate) fn rates(&self) -> BTreeMap<ReaderId, Usage> {
        let mut all: BTreeMap<ReaderId, Usage> = BTreeMap::new();
        let mut recent = self.0.lock();
        recent.period();
        let seconds = (PERIOD + recent.began.elapsed()).as_secs_f64();
        for period in [&recent.previous, &recent.current] {
            for (&reader, &reads) in &period.reads {
                all.entry(reader).or_default().reads_per_second += reads as f64 / seconds;
            }
            for (&reader, &misses) in &period.misses {
                all.entry(reader).or_default().misses_per_second += misses as f64 / seconds;
            }
            for ((reader, key), &reads) in &period.keys {
                all.entry(*reader)
                    .or_default()
                    .hot_keys
                    .push((key.clone(), reads as f64 / seconds));
            }
        }
        drop(recent);
        all.values_mut().for_each(Usage::rank_keys);
        all
    }
}

impl Recent {
    /// The period that it is now.
    fn period(&mut self) -> &mut Period {
        let age = self.began.elapsed();
        if age >= PERIOD * 2 {
            (self.previous, self.current) = Default::default();
            self.began = Instant::now();
        } else if age >= PERIOD {
            self.previous = std::mem::take(&mut self.current);
            self.began += PERIOD;
        }
        &mut self.current
    }
}

impl Period {
    fn read(&mut self, reader: ReaderId, key: Option<Key>, weight: u64) {
        *self.reads.entry(reader).or_default() += weight;
        if let Some(key) =
            key.filter(|key| key.as_bytes().len() <= MAX_KEY_BYTES).map(|key| (reader, key))
            && (self.keys.len() < MAX_KEYS_PER_PERIOD || self.keys.contains_key(&key))
        {
            *self.keys.entry(key).or_default() += weight;
        }
    }
}

impl Stride {
    fn count(&mut self, weight: u32) {
        self.samples += 1;
        self.reads += u64::from(weight);
        let seconds = self.set_at.elapsed().as_secs_f64();
        if self.samples >= SAMPLES_PER_STRIDE || seconds >= 1.0 {
            let wanted = self.reads as f64 / seconds / SAMPLES_PER_SECOND;
            // A burst says little about the next second, so it may only double the stride.
            self.length = (wanted as u32).clamp(1, self.length.saturating_mul(2));
            (self.set_at, self.samples, self.reads) = (Instant::now(), 0, 0);
        }
    }

    /// Gives every read the same chance, however short its session and whatever its rhythm.
    fn draw(&mut self) -> Sampler {
        self.draws += 1;
        let uniform = (xxh3_64(&self.draws.to_le_bytes()) as f64 + 1.0) / u64::MAX as f64;
        let skip = uniform.ln() / (1.0 - 1.0 / f64::from(self.length)).ln();
        Sampler { skip: skip as u32, weight: self.length }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;
    use weir_types::Value;

    use super::*;

    fn key(n: i64) -> Key {
        Key::of([Value::Int(n)])
    }

    fn assert_near(found: f64, expected: f64) {
        assert!((found / expected - 1.0).abs() < 0.1, "{found} is not about {expected}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_quiet_worker_counts_every_read_and_then_forgets() {
        let (meter, mut sampler) = (Meter::default(), Sampler::default());
        for n in [7, 7, 8, 7] {
            sampler.note(&meter, ReaderId(1), || Some(key(n)));
        }
        meter.missed(ReaderId(1), 1);
        advance(PERIOD).await;
        let usage = &meter.rates()[&ReaderId(1)];
        assert_eq!((usage.reads_per_second, usage.hit_ratio()), (1.0, Some(0.75)));
        assert_eq!(usage.hot_keys, [(key(7), 0.75), (key(8), 0.25)]);
        advance(PERIOD).await;
        assert!(meter.rates().is_empty());
    }

    /// Two views are read in strict turns, and half the reads of one are of the same key.
    #[tokio::test(start_paused = true)]
    async fn a_busy_worker_samples_little_and_fairly_whether_sessions_are_long_or_short() {
        for reads_per_session in [4, i64::MAX] {
            let (meter, mut sampler) = (Meter::default(), Sampler::default());
            for n in 0..1_000_000 {
                if n % 1000 == 0 {
                    advance(Duration::from_millis(10)).await;
                }
                if n % reads_per_session == 0 {
                    sampler = Sampler::default();
                }
                sampler.note(&meter, ReaderId(n as u32 % 2), || {
                    Some(key(if n % 4 == 0 { 0 } else { n }))
                });
            }
            assert!(meter.0.lock().stride.length > 50);
            let rates = meter.rates();
            rates.values().for_each(|usage| assert_near(usage.reads_per_second, 50_000.0));
            let (hottest, rate) = &rates[&ReaderId(0)].hot_keys[0];
            assert_eq!(*hottest, key(0));
            assert_near(*rate, 25_000.0);
        }
    }
}

//! What a worker counts about its views. A key that is read is a hit or a miss on the worker that
//! answers for it, and also a forward on its gateway if that is another.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use prometheus_client::metrics::counter::Atomic;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use thread_local::ThreadLocal;
use weir_net::Host;
use weir_types::ReaderId;

use crate::usage::Meter;

pub struct Metrics {
    pub hits: Counter<u64, PerThread>,
    pub misses: Counter,
    pub computed: Counter,
    pub forwards: Counter,
    pub visits: Counter,
    pub shed: Counter,
    pub evictions: Counter,
    pub upqueries: Counter,
    pub bytes: Gauge,
    pub keys: Gauge,
    pub operators: Gauge,
    whole_bytes: Gauge,
    whole_bytes_by_reader: Mutex<BTreeMap<ReaderId, Weak<Gauge>>>,
    pub meter: Meter,
}

impl Metrics {
    pub fn register(host: &Host) -> Self {
        Self {
            hits: host.metric("view_hits", "Keys answered from what was held"),
            misses: host.metric("view_misses", "Keys whose read waited for an upquery"),
            computed: host.metric("view_keys_computed", "Misses that were filled without cells"),
            forwards: host.metric("view_forwards", "Reads sent on to another worker"),
            visits: host
                .metric("whole_view_visits", "Calls made to report on whole views and fetch them"),
            shed: host.metric("view_reads_shed", "Misses refused because their view had too many"),
            evictions: host.metric("view_evictions", "Keys evicted"),
            upqueries: host.metric("upqueries", "Lookups that keyed views asked of the store"),
            bytes: host.metric("view_bytes", "Memory held by keyed views"),
            keys: host.metric("view_keys", "Keys held by keyed views"),
            operators: host
                .metric("view_operators", "Operators that keyed views run, over all lanes"),
            whole_bytes: host
                .metric("whole_view_bytes", "Memory held by the graphs of whole views"),
            whole_bytes_by_reader: Mutex::default(),
            meter: Meter::default(),
        }
    }

    /// A contribution to the memory of all whole views, and to that of `reader`.
    pub fn whole_share(&self, reader: ReaderId) -> Share {
        let mut gauges = self.whole_bytes_by_reader.lock();
        gauges.retain(|_, gauge| gauge.strong_count() > 0);
        let own = gauges.get(&reader).and_then(Weak::upgrade).unwrap_or_default();
        gauges.insert(reader, Arc::downgrade(&own));
        Share { gauge: self.whole_bytes.clone(), also: Some(own), value: 0 }
    }

    pub fn whole_bytes_of(&self, reader: ReaderId) -> u64 {
        let gauge = self.whole_bytes_by_reader.lock().get(&reader).and_then(Weak::upgrade);
        gauge.map_or(0, |gauge| gauge.get() as u64)
    }
}

/// One contribution to a gauge that sums several. It is withdrawn when dropped.
pub struct Share {
    gauge: Gauge,
    also: Option<Arc<Gauge>>,
    value: i64,
}

impl Share {
    pub fn of(gauge: &Gauge) -> Self {
        Self { gauge: gauge.clone(), also: None, value: 0 }
    }

    pub fn set(&mut self, value: usize) {
        for gauge in std::iter::once(&self.gauge).chain(self.also.as_deref()) {
            gauge.inc_by(value as i64 - self.value);
        }
        self.value = value as i64;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// A count that every thread adds to at once, each in a cache line of its own.
#[derive(Debug, Default)]
pub struct PerThread(ThreadLocal<Count>);

#[derive(Debug, Default)]
#[repr(align(128))]
struct Count(AtomicU64);

impl Atomic<u64> for PerThread {
    fn inc(&self) -> u64 {
        self.inc_by(1)
    }

    fn inc_by(&self, count: u64) -> u64 {
        self.0.get_or_default().0.fetch_add(count, Ordering::Relaxed)
    }

    fn get(&self) -> u64 {
        self.0.iter().map(|count| count.0.load(Ordering::Relaxed)).sum()
    }
}

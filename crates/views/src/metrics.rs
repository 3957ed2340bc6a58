//! What a worker counts about its views.

use std::sync::atomic::{AtomicU64, Ordering};

use prometheus_client::metrics::counter::Atomic;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use thread_local::ThreadLocal;
use weir_net::Host;

use crate::usage::Meter;

pub struct Metrics {
    pub hits: Counter<u64, PerThread>,
    pub misses: Counter,
    pub shed: Counter,
    pub overtaken: Counter,
    pub fuel: Counter,
    pub slices: Counter,
    pub wasted_fuel: Counter,
    pub evictions: Counter,
    pub bytes: Gauge,
    pub keys: Gauge,
    pub cells: Gauge,
    pub cell_bytes: Gauge,
    pub meter: Meter,
}

impl Metrics {
    pub fn register(host: &Host) -> Self {
        Self {
            hits: host.metric("view_hits", "Reads whose answer was cached"),
            misses: host.metric("view_misses", "Answers computed"),
            shed: host.metric("view_reads_shed", "Misses refused because their view had too many"),
            overtaken: host.metric("view_reads_overtaken", "Reads begun again, because one before them in a pipeline was answered at a later position"),
            fuel: host.metric("view_fill_fuel", "About the nanoseconds of all fills"),
            slices: host.metric(
                "statement_slices",
                "Times that a statement has worked for about a millisecond",
            ),
            wasted_fuel: host.metric(
                "view_wasted_fuel",
                "About the nanoseconds of the fills that read far more rows than they gave",
            ),
            evictions: host.metric("view_evictions", "Answers evicted to make room for others"),
            bytes: host.metric("view_bytes", "Memory held by cached answers"),
            keys: host.metric("view_keys", "Answers cached"),
            cells: host.metric("view_cells", "Rows and heads of lists cached"),
            cell_bytes: host.metric("view_cell_bytes", "Memory held by those"),
            meter: Meter::default(),
        }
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

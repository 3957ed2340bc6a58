//! What a worker counts about its views. A key that is read is a hit or a miss on the worker that
//! answers for it, and also a forward on its gateway if that is another.

use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use weir_net::Host;

pub struct Metrics {
    pub hits: Counter,
    pub misses: Counter,
    pub forwards: Counter,
    pub evictions: Counter,
    pub upqueries: Counter,
    pub bytes: Gauge,
    pub keys: Gauge,
    pub operators: Gauge,
    pub whole_bytes: Gauge,
}

impl Metrics {
    pub fn register(host: &Host) -> Self {
        Self {
            hits: host.metric("view_hits", "Keys answered from what was held"),
            misses: host.metric("view_misses", "Keys whose read waited for an upquery"),
            forwards: host.metric("view_forwards", "Reads sent on to another worker"),
            evictions: host.metric("view_evictions", "Keys evicted"),
            upqueries: host.metric("upqueries", "Lookups that keyed views asked of the store"),
            bytes: host.metric("view_bytes", "Memory held by keyed views"),
            keys: host.metric("view_keys", "Keys held by keyed views"),
            operators: host
                .metric("view_operators", "Operators that keyed views run, over all lanes"),
            whole_bytes: host
                .metric("whole_view_bytes", "Memory held by the graphs of whole views"),
        }
    }
}

/// One contribution to a gauge that sums several. It is withdrawn when dropped.
pub struct Share {
    gauge: Gauge,
    value: i64,
}

impl Share {
    pub fn of(gauge: &Gauge) -> Self {
        Self { gauge: gauge.clone(), value: 0 }
    }

    pub fn set(&mut self, value: usize) {
        self.gauge.inc_by(value as i64 - self.value);
        self.value = value as i64;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

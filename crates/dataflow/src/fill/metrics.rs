//! What a worker counts about its fills.

use prometheus_client::metrics::counter::Counter;
use weir_net::Host;

pub struct Metrics {
    pub upqueries: Counter,
    pub keys_computed: Counter,
    pub keys_in_place: Counter,
    pub portions: Counter,
    pub urgent_portions: Counter,
}

impl Metrics {
    pub fn register(host: &Host) -> Metrics {
        let counter = |name, help| host.metric(name, help);
        Metrics {
            upqueries: counter("upqueries", "Lookups in the store for what no cell had"),
            keys_computed: counter(
                "view_keys_computed",
                "Holes of materializations that were filled",
            ),
            keys_in_place: counter(
                "view_keys_in_place",
                "Keys of materializations that were computed from rows at hand, and not kept",
            ),
            urgent_portions: counter(
                "upquery_urgent_portions",
                "Portions that it was given while a reader waited for them",
            ),
            portions: counter(
                "upquery_portions",
                "Portions of long upqueries that it has computed",
            ),
        }
    }
}

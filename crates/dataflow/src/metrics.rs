//! What a worker counts about its cells and operators.

use prometheus_client::metrics::counter::Counter;
use weir_net::Host;

pub struct Metrics {
    pub upqueries: Counter,
    pub keys_computed: Counter,
    pub portions: Counter,
    pub donated: Counter,
    pub cells_sought: Counter,
    pub cells_patched: Counter,
    pub following_cost: Counter,
    pub left_behind: Counter,
    pub operators_evicted: Counter,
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
            portions: counter(
                "upquery_portions",
                "Portions of long upqueries that it has computed",
            ),
            donated: counter("view_cells_copied", "Cells that it had from another as it started"),
            cells_sought: counter(
                "view_cells_sought",
                "Times that a changed row was tested for a table's cell",
            ),
            cells_patched: counter("view_cells_patched", "Times that changes found a cell"),
            following_cost: counter(
                "operator_cost",
                "What following changes has cost operators, in rows",
            ),
            left_behind: counter(
                "operators_left_behind",
                "Times that an operator had to catch up by itself",
            ),
            operators_evicted: counter(
                "operators_evicted",
                "Times that all the keys of an operator were evicted",
            ),
        }
    }
}

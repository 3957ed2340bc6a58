//! The rows of the system tables, as of one step of the log.

use weir_log::Step;
use weir_plan::Catalog;
use weir_sql::SystemTable;
use weir_types::{Row, TableId, Value};

/// The rows of `table`, for a statement that reads at `step` and sees `catalog`.
pub(crate) fn rows(table: TableId, step: &Step, catalog: &Catalog) -> Vec<Row> {
    let table = SystemTable::with_id(table).expect("the binder found the table");
    table.rows(catalog).unwrap_or_else(|| match table.name() {
        "weir_migrations" => crate::migration::progress(&step.state),
        "weir_workers" => workers(step),
        name => unreachable!("no rows are made for {name}"),
    })
}

fn workers(step: &Step) -> Vec<Row> {
    let rows = step.state.placement.workers.iter().map(|(id, member)| {
        let (address, zone) = (member.address.to_string(), Value::text(&member.zone));
        [id.0.into(), address.into(), zone, member.up.into(), member.draining.into()].into()
    });
    rows.collect()
}

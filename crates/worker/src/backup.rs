//! `weir_backup`: all that a backup needs besides rows, as of its transaction's position.
//!
//! What running migrations have declared is left out, as SQL cannot see it yet. It holds the roles'
//! verifiers, and like the other tables for operators it takes a superuser.

use std::num::NonZeroU32;
use std::sync::Arc;

use weir_cluster::Settings;
use weir_log::Step;
use weir_plan::{Catalog, Sequence};
use weir_session::settings::{GIVE_UP_AFTER, MAX_BACKFILL_RATE, MAX_STALENESS, show_duration};
use weir_sql::name_in_cluster;
use weir_txn::schema::draft::Draft;
use weir_types::{Result, Row, Value};

/// The position, the schema's image, the tables' names as SQL, and statements for all the rest.
pub(crate) fn row(step: &Arc<Step>) -> Result<Row> {
    let (draft, state) = (Draft::new(step), &step.state);
    let catalog = draft.catalog();
    let tables = catalog
        .tables()
        .map(|table| Value::from(name_in_cluster(catalog, table.belongs.schema, &table.name)));
    let sequences =
        catalog.sequences().map(|sequence| resume(catalog, sequence, state.drawn(sequence.id)));
    let statements = sequences.chain(settings(state.settings)).map(Value::from);
    let (position, image) = (step.position.0 as i64, weir_sql::ddl::image(catalog)?);
    let (tables, statements) = (Vec::from_iter(tables), Vec::from_iter(statements));
    Ok([position.into(), image.into(), tables.into(), statements.into()].into())
}

/// The last of the first `drawn` values of `sequence`, or its first. Workers reserve
/// blocks without regard to its end, so they may have drawn more than it has.
pub(crate) fn last_value(sequence: &Sequence, drawn: u64) -> i64 {
    let end = if sequence.increment > 0 { sequence.max } else { sequence.min };
    let [start, step, end] = [sequence.start, sequence.increment, end].map(i128::from);
    let last = start + step * i128::from(drawn.saturating_sub(1)).min((end - start) / step);
    last as i64
}

/// The statement that makes `sequence` go on after its first `drawn` values.
fn resume(catalog: &Catalog, sequence: &Sequence, drawn: u64) -> String {
    let last = last_value(sequence, drawn);
    let name =
        name_in_cluster(catalog, sequence.belongs.schema, &sequence.name).replace('\'', "''");
    format!("SELECT setval('{name}', '{last}'::int8, {})", drawn > 0)
}

fn settings(settings: Settings) -> [String; 3] {
    let Settings { max_staleness, give_up_after, max_backfill_rate } = settings;
    let values = [
        (MAX_STALENESS, show_duration(max_staleness)),
        (GIVE_UP_AFTER, show_duration(give_up_after)),
        (MAX_BACKFILL_RATE, max_backfill_rate.map_or(0, NonZeroU32::get).to_string()),
    ];
    values.map(|(name, value)| format!("ALTER SYSTEM SET {name} = '{value}'"))
}

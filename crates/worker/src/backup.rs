//! `weir_backup`: all that a backup needs besides rows, as of its transaction's position.
//!
//! What running migrations have declared is left out, as SQL cannot see it yet. It holds the roles'
//! verifiers, and like the other tables for operators it takes a superuser.

use std::num::NonZeroU32;
use std::sync::Arc;

use weir_cluster::Settings;
use weir_log::Step;
use weir_plan::{Catalog, Sequence, SequenceState};
use weir_session::settings::{
    DEFAULT_ISOLATION, GIVE_UP_AFTER, MAX_BACKFILL_RATE, MAX_STALENESS, show_duration,
};
use weir_sql::name_in_cluster;
use weir_txn::schema::draft::Draft;
use weir_types::{Result, Row, Value};

/// The position, the schema's image, the tables' names as SQL, statements for all the rest, and the cluster's id.
pub(crate) fn row(step: &Arc<Step>) -> Result<Row> {
    let (draft, state) = (Draft::new(step), &step.state);
    let catalog = draft.catalog();
    let tables = catalog
        .tables()
        .map(|table| Value::from(name_in_cluster(catalog, table.belongs.schema, &table.name)));
    let sequences = catalog
        .sequences()
        .filter_map(|it| Some(resume(catalog, it, state.sequence_state(it.id)?)));
    let statements = sequences.chain(settings(state.settings)).map(Value::from);
    let (position, image) = (step.position.0 as i64, weir_sql::ddl::image(catalog)?);
    let (tables, statements) = (Vec::from_iter(tables), Vec::from_iter(statements));
    let cluster = state.id.unwrap_or_default().to_string();
    Ok([position.into(), image.into(), tables.into(), statements.into(), cluster.into()].into())
}

/// The statement that makes `sequence` go on from `state`.
fn resume(catalog: &Catalog, sequence: &Sequence, state: SequenceState) -> String {
    let name =
        name_in_cluster(catalog, sequence.belongs.schema, &sequence.name).replace('\'', "''");
    format!("SELECT setval('{name}', '{}'::int8, {})", state.last_value, state.is_called)
}

fn settings(settings: Settings) -> [String; 4] {
    let Settings { max_staleness, give_up_after, max_backfill_rate, is_read_committed } = settings;
    let values = [
        (MAX_STALENESS, show_duration(max_staleness)),
        (GIVE_UP_AFTER, show_duration(give_up_after)),
        (
            DEFAULT_ISOLATION,
            if is_read_committed { "read committed" } else { "serializable" }.to_owned(),
        ),
        (MAX_BACKFILL_RATE, max_backfill_rate.map_or(0, NonZeroU32::get).to_string()),
    ];
    values.map(|(name, value)| format!("ALTER SYSTEM SET {name} = '{value}'"))
}

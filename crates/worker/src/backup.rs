//! `weir_backup`: all that a backup needs besides rows, as of its transaction's position.
//!
//! What running migrations have declared is left out, as SQL cannot see it yet. It holds the roles'
//! verifiers, and like the other tables for operators it takes a superuser.

use std::num::NonZeroU32;
use std::sync::Arc;

use weir_cluster::Settings;
use weir_expr::quote_ident;
use weir_log::Step;
use weir_plan::Sequence;
use weir_session::settings::{GIVE_UP_AFTER, MAX_BACKFILL_RATE, MAX_STALENESS, show_duration};
use weir_txn::schema::draft::Draft;
use weir_types::{Result, Row, Value};

/// The position, the schema's image, the tables' names as SQL, and statements for all the rest.
pub(crate) fn row(step: &Arc<Step>) -> Result<Row> {
    let (draft, state) = (Draft::new(step), &step.state);
    let catalog = draft.catalog();
    let tables = catalog.tables().map(|table| Value::from(qualified(&table.name)));
    let sequences = catalog.sequences().map(|sequence| resume(sequence, state.drawn(sequence.id)));
    let statements = sequences.chain(settings(state.settings)).map(Value::from);
    let (position, image) = (step.position.0 as i64, weir_sql::ddl::image(catalog)?);
    let (tables, statements) = (Vec::from_iter(tables), Vec::from_iter(statements));
    Ok([position.into(), image.into(), tables.into(), statements.into()].into())
}

/// Without its schema, a name could mean a system table.
fn qualified(name: &str) -> String {
    format!("public.{}", quote_ident(name))
}

/// The statement that makes `sequence` go on after its first `drawn` values. Workers reserve
/// blocks without regard to its end, so that may be more than it has.
fn resume(sequence: &Sequence, drawn: u64) -> String {
    let end = if sequence.increment > 0 { sequence.max } else { sequence.min };
    let [start, step, end] = [sequence.start, sequence.increment, end].map(i128::from);
    let last = start + step * i128::from(drawn.saturating_sub(1)).min((end - start) / step);
    let name = qualified(&sequence.name).replace('\'', "''");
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

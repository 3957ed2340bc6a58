//! `weir_backup`: all that a backup needs besides rows, as of its transaction's position.
//!
//! What running migrations have declared is left out, as SQL cannot see it yet. It holds the roles'
//! verifiers, and like the other tables for operators it takes a superuser.

use std::num::NonZeroU32;
use std::sync::Arc;

use weir_cluster::{Obstacle, Settings};
use weir_log::Step;
use weir_plan::{Catalog, Object, Sequence, SequenceState};
use weir_session::settings::{
    DEFAULT_ISOLATION, GIVE_UP_AFTER, MAX_BACKFILL_RATE, MAX_STALENESS, show_duration,
};
use weir_sql::ddl::image_in;
use weir_sql::name_in_cluster;
use weir_txn::schema::draft::Draft;
use weir_types::{Result, Row, Value};

/// The position, the schema's image, the tables' names as SQL, statements for all the rest, the cluster's id, the
/// relations that are left out for a followed table that has stopped, and a followed table that is not readable yet.
/// Then the position's time, and the time up to which it has the commits of all upstreams.
pub(crate) fn row(step: &Arc<Step>) -> Result<Row> {
    let (draft, state) = (Draft::new(step), &step.state);
    let (whole, mut stopped, mut awaited) = (draft.catalog(), Vec::new(), None);
    // A subscription lists all of its upstream's tables, even those that it has been unable to make.
    let mut unmade = Vec::new();
    for (id, _) in state.subscriptions.iter() {
        for (name, obstacle) in state.followed_tables(id) {
            match obstacle {
                Some(Obstacle::Stopped(_)) => {
                    match whole.followed_by(id).find(|(_, it)| *it.name == *name) {
                        Some((table, _)) => stopped.push(Object::Table(table.clone())),
                        None => unmade.push(format!("table {name}").into()),
                    }
                }
                Some(_) => awaited = Some(name.to_owned()),
                None => {}
            }
        }
    }
    let catalog = &weir_sql::ddl::backed_up(whole, &stopped, weir_exec::advise)?;
    let tables = catalog
        .tables()
        .map(|table| Value::from(name_in_cluster(catalog, table.belongs.schema, &table.name)));
    let sequences = catalog
        .sequences()
        .filter_map(|it| Some(resume(catalog, it, state.sequence_state(it.id)?)));
    let statements = sequences.chain(settings(state.settings)).map(Value::from);
    let image = image_in(catalog, state.format, state.is_verified())?;
    let position = step.position.0 as i64;
    let (tables, statements) = (Vec::from_iter(tables), Vec::from_iter(statements));
    let cluster = state.id.unwrap_or_default().to_string();
    // What depends on a temporary relation will go with that, and is no loss.
    let mut left_out = left_out(&weir_sql::ddl::backed_up(whole, &[], weir_exec::advise)?, catalog);
    left_out.append(&mut unmade);
    let following = state.subscriptions.iter().filter(|(_, it)| !it.is_ending);
    let upstream_time = following.map(|(_, it)| it.as_of.unwrap_or(0)).min();
    Ok([
        position.into(),
        image.into(),
        tables.into(),
        statements.into(),
        cluster.into(),
        left_out.into(),
        awaited.into(),
        step.entry.time.into(),
        upstream_time.into(),
    ]
    .into())
}

/// The tables, views and functions of `whole` that are not `kept`.
fn left_out(whole: &Catalog, kept: &Catalog) -> Vec<Value> {
    let describe = |object: &Object| {
        let kind = match object {
            Object::Table(table) if table.is_visible() => "table",
            Object::View(_) => "view",
            Object::Routine(_) => "function",
            _ => return None,
        };
        let schema = kept.namespaces().get(whole.belonging(object).schema)?.id;
        Some(format!("{kind} {}", name_in_cluster(whole, schema, object.name())).into())
    };
    whole.objects().filter(|it| kept.object(it.id()).is_none()).filter_map(describe).collect()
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

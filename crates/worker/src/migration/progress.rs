//! The rows of `weir_migrations`: one for each running migration, the same on every worker.

use weir_cluster::{ClusterState, MigrationId, RunningMigration};
use weir_plan::{Edit, Object, ObjectId};
use weir_types::{Row, Value};

use super::conclude::pending_constraints;

pub(crate) fn progress(state: &ClusterState) -> Vec<Row> {
    state.migrations.iter().map(|(&id, running)| row(state, id, running)).collect()
}

fn row(state: &ClusterState, id: MigrationId, running: &RunningMigration) -> Row {
    let number = |n: Option<u64>| n.map_or(Value::Null, |n| Value::Int(n as i64));
    let all = running.backfills.values();
    let done: u64 = all.clone().map(|backfill| backfill.rows).sum();
    let expected = all.clone().map(|backfill| Some(backfill.expected_rows?.max(backfill.rows)));
    let unfinished = all.filter(|backfill| !backfill.done);
    let rate: u64 = unfinished.clone().map(|backfill| backfill.rows_per_second).sum();
    let seconds = unfinished.map(|backfill| {
        backfill.expected_rows?.saturating_sub(backfill.rows).checked_div(backfill.rows_per_second)
    });
    let seconds = seconds.collect::<Option<Vec<u64>>>().and_then(|each| each.into_iter().max());
    let scans = !running.backfills.is_empty();
    Row::from([
        number(Some(id.0)),
        Value::text(subjects(running).join(", ")),
        Value::text(phase(state, id, running)),
        number(scans.then_some(done)),
        number(expected.sum::<Option<u64>>().filter(|_| scans)),
        number((!running.is_backfilled()).then_some(rate)),
        number(seconds),
    ])
}

/// The names of what it makes or changes, apart from what Weir makes for itself.
fn subjects(running: &RunningMigration) -> Vec<&str> {
    let named = running.migration.publish.iter().filter_map(|edit| match edit {
        Edit::Put(Object::Index(index)) if index.implicit => None,
        Edit::Put(object) => Some(object.name()),
        Edit::Remove(_) | Edit::Take(_) | Edit::PutRole(_) | Edit::RemoveRole(_) => None,
    });
    named.collect()
}

fn phase(state: &ClusterState, id: MigrationId, running: &RunningMigration) -> &'static str {
    let has_twin = |edit: &Edit| matches!(edit, Edit::Remove(ObjectId::Table(_)));
    if running.migration.undo.iter().any(has_twin) {
        "loading"
    } else if !running.is_backfilled() {
        "backfilling"
    } else if !pending_constraints(state, id).is_empty() {
        "checking"
    } else {
        "building"
    }
}

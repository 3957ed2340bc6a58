//! How far each running migration has come. It is the same on every worker.

use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, Loaded, MigrationId, RunningMigration};
use weir_plan::{Edit, Object};
use weir_types::{Row, Value};

/// A running migration. The counts are estimates, and absent if it scans nothing or has just begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MigrationFacts {
    /// What `weir_cancel_migration` knows it by.
    pub id: u64,
    /// The names of what it makes or changes.
    pub objects: String,
    /// What it is doing.
    pub phase: String,
    /// The rows that have been backfilled or staged.
    pub rows_done: Option<u64>,
    /// All that are to be.
    pub rows_expected: Option<u64>,
    /// The recent rate.
    pub rows_per_second: Option<u64>,
    /// How long the rest will take at that rate.
    pub seconds_left: Option<u64>,
}

impl MigrationFacts {
    /// Its row of `weir_migrations`.
    pub fn row(self) -> Row {
        let number = |n: Option<u64>| n.map_or(Value::Null, |n| Value::Int(n as i64));
        Row::from([
            number(Some(self.id)),
            self.objects.into(),
            self.phase.into(),
            number(self.rows_done),
            number(self.rows_expected),
            number(self.rows_per_second),
            number(self.seconds_left),
        ])
    }
}

/// How far each running migration has come.
pub fn progress(state: &ClusterState) -> Vec<MigrationFacts> {
    state.migrations.iter().map(|(&id, running)| facts(state, id, running)).collect()
}

fn facts(state: &ClusterState, id: MigrationId, running: &RunningMigration) -> MigrationFacts {
    let filled = running.migration.fills.first().copied();
    if let Some(waiting) = running.migration.waits.as_ref().filter(|_| filled.is_none()) {
        return MigrationFacts {
            id: id.0,
            objects: waiting.objects.clone(),
            phase: "waiting".to_owned(),
            rows_done: None,
            rows_expected: None,
            rows_per_second: None,
            seconds_left: None,
        };
    }
    if let Some(table) =
        running.migration.loads.or(filled).and_then(|table| state.catalog.table(table))
    {
        let Loaded { rows, rows_per_second, closing } = running.loaded;
        return MigrationFacts {
            id: id.0,
            objects: table.name.clone(),
            phase: if closing {
                "checking"
            } else if filled.is_some() {
                "copying"
            } else {
                "loading"
            }
            .to_owned(),
            rows_done: Some(rows),
            rows_expected: closing.then_some(rows),
            rows_per_second: (!closing).then_some(rows_per_second),
            seconds_left: None,
        };
    }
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
    MigrationFacts {
        id: id.0,
        objects: subjects(&running.migration.publish).join(", "),
        phase: phase(running).to_owned(),
        rows_done: scans.then_some(done),
        rows_expected: expected.sum::<Option<u64>>().filter(|_| scans),
        rows_per_second: (!running.is_backfilled()).then_some(rate),
        seconds_left: seconds,
    }
}

/// The names of what `edits` make or change, apart from what Weir makes for itself.
pub(crate) fn subjects(edits: &[Edit]) -> Vec<&str> {
    let named = edits.iter().filter_map(|edit| match edit {
        Edit::Put(Object::Index(index)) if index.implicit => None,
        Edit::Put(Object::Table(table)) if table.derivation.is_some() => None,
        Edit::Put(object) => Some(object.name()),
        _ => None,
    });
    named.collect()
}

fn phase(running: &RunningMigration) -> &'static str {
    if !running.is_backfilled() {
        "backfilling"
    } else if !running.migration.constraints.is_empty() {
        "checking"
    } else {
        "publishing"
    }
}

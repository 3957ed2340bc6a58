//! Overlapping schema changes, against a log that is only its state.

use std::sync::Arc;

use weir_cluster::{ClusterState, Command, Entry, MigrationId, WaitingStatement};
use weir_log::Step;
use weir_plan::SearchPath;
use weir_types::{Position, SqlState};

use crate::follow::concurrent_change;
use crate::schema::draft::{Draft, Request};
use crate::schema::footprint::{Footprint, sweep};
use crate::schema::phases::Phases;
use crate::testing::statements;

#[derive(Clone)]
struct Log(ClusterState);

impl Log {
    fn new() -> Log {
        let mut log = Log(ClusterState::default());
        log.run(
            "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int);
             CREATE TABLE u (id int PRIMARY KEY, code int UNIQUE);
             CREATE MATERIALIZED VIEW low WITH (key = 'c') AS SELECT id, c FROM t;
             CREATE MATERIALIZED VIEW high WITH (key = 'id') AS SELECT id FROM low",
        );
        log
    }

    fn draft(&self, script: &str) -> Draft {
        let state = Arc::new(self.0.clone());
        let mut draft =
            Draft::new(&Arc::new(Step { position: Position(1), entry: Entry::default(), state }));
        statements(script).iter().for_each(|ddl| drop(draft.stage(ddl, 0).unwrap()));
        draft
    }

    /// The migration that it starts, if any, or else the one that it must wait for.
    fn declare(&mut self, script: &str) -> Result<Option<MigrationId>, MigrationId> {
        let draft = self.draft(script);
        let phases = Phases::of(&draft).unwrap();
        Footprint::blocker(&draft, &phases).map_or(Ok(()), Err)?;
        let id = phases.migration.is_some().then(|| draft.migration_id());
        self.0.apply_command(&phases.declaration(&draft));
        Ok(id)
    }

    fn publish(&mut self, id: Option<MigrationId>) {
        id.into_iter().for_each(|id| self.0.apply_command(&Command::Publish(id)));
    }

    fn run(&mut self, script: &str) {
        let id = self.declare(script).unwrap();
        self.publish(id);
    }

    /// Everything in the catalog once it is swept, without the ids, which depend on the order.
    fn outline(&self) -> Vec<String> {
        let mut catalog = (*self.0.catalog).clone();
        catalog.apply(&sweep(&catalog, &self.0));
        let tables = catalog.tables().map(|table| {
            let columns: Vec<_> =
                table.visible_columns().map(|(_, c)| (&c.name, c.not_null)).collect();
            format!(
                "{} {columns:?} {} {}",
                table.name,
                table.checks.len(),
                table.foreign_keys.len()
            )
        });
        let indexes =
            catalog.indexes().map(|i| format!("{:?} {} {}", i.columns, i.unique, i.ready));
        let views = catalog.views().map(|view| {
            let mut read = view.readers.iter().flat_map(|reader| &reader.indexes);
            assert!(
                read.all(|&index| catalog.index(index).is_some()),
                "{} lost an index",
                view.name
            );
            format!("{} {} {}", view.name, view.definition.sql, view.readers.len())
        });
        let mut lines: Vec<_> = tables.chain(indexes).chain(views).collect();
        lines.sort();
        lines
    }
}

/// Each of these becomes a migration.
const SLOW: [&str; 6] = [
    "CREATE INDEX i ON t (a)",
    "CREATE MATERIALIZED VIEW v WITH (key = 'b') AS SELECT id, b FROM t",
    "CREATE MATERIALIZED VIEW whole AS SELECT count(*) FROM high JOIN t USING (id) WHERE a = 1 GROUP BY a",
    "CREATE OR REPLACE MATERIALIZED VIEW low WITH (key = 'c') AS SELECT id, a AS c FROM t",
    "ALTER TABLE t ADD d int DEFAULT 1 CHECK (d > 0); CREATE TABLE w (id int PRIMARY KEY)",
    "ALTER TABLE t ADD FOREIGN KEY (c) REFERENCES u (code)",
];

/// Each of these is one entry.
const QUICK: [&str; 10] = [
    "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM high",
    "CREATE TABLE i (id int PRIMARY KEY)",
    "CREATE TABLE other (id int PRIMARY KEY)",
    "CREATE MATERIALIZED VIEW top WITH (key = 'id') AS SELECT id FROM high",
    "ALTER TABLE t ADD e int",
    "ALTER TABLE t DROP a",
    "ALTER TABLE t DROP b",
    "ALTER TABLE u DROP CONSTRAINT u_code_key",
    "DROP MATERIALIZED VIEW low CASCADE",
    "DROP TABLE t CASCADE",
];

#[test]
fn changes_that_run_side_by_side_come_out_as_if_one_had_waited() {
    let mut overlapped = 0;
    for first in SLOW {
        for second in SLOW.into_iter().chain(QUICK).filter(|second| *second != first) {
            let mut log = Log::new();
            let running = log.declare(first).unwrap().expect(first);
            let Ok(other) = log.declare(second) else { continue };
            log.publish(other);
            let mut aborted = log.clone();
            aborted.0.apply_command(&Command::Abort(running, concurrent_change()));
            log.publish(Some(running));

            let mut serial = Log::new();
            serial.run(second);
            assert_eq!(aborted.outline(), serial.outline(), "{second} beside an aborted {first}");
            serial.run(first);
            assert_eq!(log.outline(), serial.outline(), "{second} beside {first}");
            overlapped += 1;
        }
    }
    assert!(overlapped >= 50, "only {overlapped} pairs ran side by side");
}

#[test]
fn a_view_waits_for_an_index_that_it_needs_and_is_then_ready_at_once() {
    let mut log = Log::new();
    let view = "CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT id, a FROM t";
    let index = log.declare(SLOW[0]).unwrap().unwrap();
    assert_eq!(log.declare(view), Err(index));
    log.publish(Some(index));
    assert_eq!(log.declare(view), Ok(None));
}

#[test]
fn a_drop_cancels_only_the_migrations_whose_result_it_would_remove() {
    let mut log = Log::new();
    let [index, view] = [SLOW[0], SLOW[1]].map(|sql| log.declare(sql).unwrap().unwrap());
    for (sql, cancelled) in [
        ("DROP INDEX i", vec![index]),
        ("DROP MATERIALIZED VIEW v", vec![view]),
        ("DROP TABLE t CASCADE", vec![index, view]),
        ("DROP TABLE t", vec![]),
        ("DROP TABLE u", vec![]),
    ] {
        assert_eq!(log.draft("").cancelled_by(&statements(sql)[0]), cancelled, "{sql}");
    }
}

#[test]
fn a_statement_whose_temporary_schema_has_gone_is_not_bound_to_the_table_that_was_hidden() {
    let catalog = Log::new().0.catalog;
    let waiting = |temporary: Option<&str>| WaitingStatement {
        text: "DROP TABLE u".to_owned(),
        zone: Default::default(),
        path: SearchPath { temporary: temporary.map(Arc::from), ..SearchPath::default() },
    };
    let orphan = waiting(Some("pg_temp_1_1"));
    // Another worker takes it from the log, or its own tries it again.
    let adopted = Request::of(&orphan, &catalog).map(drop);
    let bound = Request::of(&waiting(None), &catalog).unwrap();
    bound.authorize(&catalog).unwrap();
    let retried = Request { statement: Some(orphan), ..bound }.authorize(&catalog);
    for outcome in [adopted, retried] {
        assert_eq!(outcome.map_err(|it| it.code), Err(SqlState::INVALID_SCHEMA_NAME));
    }
}

//! However a change of the schema is made large, it keeps asking whether it should stop.

use std::cell::Cell;
use std::rc::Rc;

use weir_sql::Statement;
use weir_sql::ddl::{OldRows, renew};
use weir_types::{Error, SqlState, fuel};

use crate::database::Database;

const ITEMS: usize = 40;

/// `script`, in which each `[item|separator]` stands for a list. `#` is an item's number.
fn expand(script: &str) -> String {
    let parts = script.split(['[', ']']).map(|part| match part.split_once('|') {
        Some((item, separator)) => {
            Vec::from_iter((0..ITEMS).map(|n| item.replace('#', &n.to_string()))).join(separator)
        }
        None => part.to_owned(),
    });
    parts.collect()
}

/// The last statement of `script` must ask for each item, and end with the error at whichever time it is given one.
fn can_be_stopped(script: &str) {
    let script =
        expand(&format!("CREATE TABLE t (id int PRIMARY KEY, a int, [c# int|,]); {script}"));
    let (setup, sql) = script.rsplit_once(';').unwrap();
    let mut database = Database::default();
    setup.split(';').for_each(|sql| drop(database.run(sql).expect(sql)));
    let Statement::Ddl(ddl) = database.bind(sql).unwrap().statement else { panic!("{sql}") };
    let run = |stop_at: usize| {
        let asked = Rc::new(Cell::new(0));
        let count = asked.clone();
        let check = move || match count.replace(count.get() + 1) == stop_at {
            true => Err(Error::new(SqlState::QUERY_CANCELED, "stopped")),
            false => Ok(()),
        };
        let mut has_finished = false;
        let outcome = fuel::until(check, || {
            ddl.apply(database.catalog(), 0, weir_exec::advise).map(|_| has_finished = true)
        });
        (outcome.map_err(|error| error.code), has_finished, asked.get())
    };
    let (outcome, _, asked) = run(usize::MAX);
    assert!(outcome.is_ok() && asked >= ITEMS, "{outcome:?} after {asked} checks: {sql}");
    for stop_at in (0..asked).step_by(asked / ITEMS) {
        let (outcome, has_finished, _) = run(stop_at);
        assert_eq!(outcome, Err(SqlState::QUERY_CANCELED), "at {stop_at}: {sql}");
        assert!(!has_finished || stop_at == asked - 1, "it went on from {stop_at}: {sql}");
    }
}

#[test]
fn long_lists_can_be_stopped() {
    for script in [
        "CREATE TABLE u (id int PRIMARY KEY, [c# serial|,])",
        "CREATE TABLE u (id int PRIMARY KEY, [CHECK (id <> #)|,])",
        "CREATE TABLE u (id int PRIMARY KEY [REFERENCES t| ])",
        "ALTER TABLE t [ADD UNIQUE (a)|,]",
        "ALTER TABLE t [ALTER a SET NOT NULL|,]",
        "ALTER TABLE t [DROP c#|,]",
        "ALTER TABLE t [ADD UNIQUE (id, c#)|,]",
        "DROP TABLE IF EXISTS [u#|,]",
        "DROP ROLE IF EXISTS [r#|,]",
        "GRANT SELECT ON [t|,] TO PUBLIC",
        "REVOKE SELECT ON t FROM [PUBLIC|,]",
    ] {
        can_be_stopped(script);
    }
}

#[test]
fn a_renewal_cannot_be_stopped_and_so_goes_through_the_catalog_once() {
    let mut database = Database::default();
    database.run(&expand("CREATE TABLE t (id int PRIMARY KEY, [c# int UNIQUE|,])")).unwrap();
    let catalog = database.catalog();
    let renewed = renew(
        catalog,
        &[catalog.table_named(weir_plan::NamespaceId::PUBLIC, "t").unwrap().id],
        OldRows::Dropped,
    );
    assert!(renewed.indexes().all(|index| catalog.index(index.id).is_none()));
    assert_eq!(renewed.version(), catalog.version() + 1);
}

#[test]
fn short_changes_with_many_dependents_can_be_stopped() {
    for script in [
        "ALTER TABLE t [ADD CHECK (a <> #)|,]; ALTER TABLE t ALTER a TYPE bigint",
        "ALTER TABLE t [ADD FOREIGN KEY (a) REFERENCES t|,]; ALTER TABLE t ALTER id TYPE bigint",
        "[CREATE INDEX ON t (a, c#)|;]; ALTER TABLE t DROP a",
        "[CREATE INDEX ON t (c#)|;]; DROP TABLE t",
        "[CREATE VIEW v# AS SELECT a FROM t|;]; DROP TABLE t CASCADE",
        "[CREATE VIEW v# AS SELECT a FROM t|;]; ALTER TABLE t ALTER a TYPE bigint",
        "CREATE VIEW v AS SELECT a FROM t; [CREATE VIEW v# AS TABLE v|;];
         CREATE OR REPLACE VIEW v AS SELECT a + 1 AS a FROM t",
        "CREATE MATERIALIZED VIEW v WITH (key = 'a') AS
         SELECT t.a, count(*) FROM t JOIN t u ON u.id = t.c0 GROUP BY t.a",
    ] {
        can_be_stopped(script);
    }
}

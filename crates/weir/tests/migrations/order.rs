//! A transaction that overlaps a migration ends exactly as if one had run after the other.
//!
//! Each case is run twice: overlapping, and one after the other. All errors and all rows must be the same.

use std::io::Write;

use anyhow::Result;
use postgres::Client;
use weir_harness::wait_for;

use crate::transactions::{codes, rows};
use crate::waits::Migrating;
use crate::{cluster, code, connect};

const SCHEMA: &str = "DROP TABLE IF EXISTS t, c, u, o, n CASCADE; DROP SEQUENCE IF EXISTS s;
    DROP VIEW IF EXISTS v CASCADE;
    CREATE TABLE t (id int PRIMARY KEY, x int DEFAULT 9 CONSTRAINT one UNIQUE, y int, r numeric(5, 1));
    CREATE TABLE c (id int PRIMARY KEY, t int CONSTRAINT up REFERENCES t ON DELETE CASCADE);
    CREATE SEQUENCE s; CREATE TABLE u (id int PRIMARY KEY, w int DEFAULT nextval('s'));
    CREATE TABLE o (id int PRIMARY KEY);
    CREATE VIEW v AS SELECT w FROM u; CREATE MATERIALIZED VIEW m AS SELECT w FROM v;
    INSERT INTO t VALUES (1, 1, 1), (5, 5, 5); INSERT INTO c VALUES (1, 1); INSERT INTO u VALUES (1, 1)";
const INSERT: &str = "INSERT INTO t (id, y) VALUES (2, 2)";
const REPLACE: &str = "CREATE OR REPLACE VIEW v AS SELECT w + 1 AS w FROM u";
const REFER: &str = "ALTER TABLE u ADD FOREIGN KEY (w) REFERENCES t ON DELETE CASCADE";

/// A transaction's statements, and a migration that gives them another meaning.
const CASES: &[(&str, &str)] = &[
    (INSERT, "ALTER TABLE t ADD z int NOT NULL DEFAULT 7"),
    (INSERT, "ALTER TABLE t ADD z int; UPDATE t SET z = y; ALTER TABLE t DROP y"),
    (INSERT, "BEGIN; ALTER TABLE t ADD z int; UPDATE t SET z = y; ALTER TABLE t DROP y; COMMIT"),
    (INSERT, "SELECT count(*) FROM t; ALTER TABLE t ALTER x SET DEFAULT 8"),
    (INSERT, "ALTER TABLE t ALTER x DROP DEFAULT"),
    (INSERT, "ALTER TABLE t RENAME y TO z"),
    (INSERT, "ALTER TABLE t RENAME TO n"),
    (INSERT, "ALTER TABLE t DROP y"),
    (INSERT, "ALTER TABLE t ADD CHECK (1 / (y - 2) < 9)"),
    (INSERT, "DROP TABLE t CASCADE"),
    (INSERT, "TRUNCATE t CASCADE"),
    ("UPDATE t SET r = 1.25 WHERE id = 1", "ALTER TABLE t ALTER r TYPE numeric"),
    ("UPDATE t SET y = NULL", "ALTER TABLE t ALTER y SET NOT NULL"),
    ("INSERT INTO t VALUES (2, 1) ON CONFLICT DO NOTHING", "ALTER TABLE t DROP CONSTRAINT one"),
    ("INSERT INTO t VALUES (2, 2, 1) ON CONFLICT DO NOTHING", "CREATE UNIQUE INDEX ON t (y)"),
    (
        "SAVEPOINT s; INSERT INTO t VALUES (2, 1); ROLLBACK TO s",
        "ALTER TABLE t DROP CONSTRAINT one",
    ),
    ("DELETE FROM t WHERE id = 1", "ALTER TABLE c DROP CONSTRAINT up"),
    ("DELETE FROM t WHERE id = 1", "ALTER TABLE c RENAME TO n"),
    ("DELETE FROM t WHERE id = 1", "DROP TABLE c"),
    ("DELETE FROM t WHERE id = 1", REFER),
    ("INSERT INTO u VALUES (2, 2)", REFER),
    (
        "DELETE FROM t WHERE id = 5",
        "CREATE TABLE n (id int PRIMARY KEY REFERENCES t); INSERT INTO n VALUES (5)",
    ),
    ("INSERT INTO c VALUES (2, 5)", "DROP TABLE t CASCADE"),
    ("INSERT INTO u VALUES (2)", "DROP SEQUENCE s CASCADE"),
    ("INSERT INTO o VALUES (nextval('s'))", "DROP SEQUENCE s CASCADE"),
    ("INSERT INTO t (y, id) SELECT w, 2 FROM u", "ALTER TABLE u RENAME w TO z"),
    (
        "INSERT INTO o SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE y = 1)",
        "ALTER TABLE u ADD y int",
    ),
    ("INSERT INTO o TABLE v", REPLACE),
    ("INSERT INTO o TABLE m", REPLACE),
    ("TABLE m; INSERT INTO o VALUES (1)", "DROP MATERIALIZED VIEW m"),
    ("TABLE v", "DROP VIEW v CASCADE; CREATE VIEW v AS SELECT 7 AS w"),
];

/// The same, for a transaction that changes the schema too.
const CHANGES: &[(&str, &str)] = &[
    ("ALTER TABLE t ADD z int", "ALTER TABLE t ADD z text"),
    ("ALTER TABLE t ADD z int", "BEGIN; ALTER TABLE t ADD a int DEFAULT 1; COMMIT"),
    ("ALTER TABLE t ADD z int; INSERT INTO t VALUES (2)", "COMMENT ON TABLE t IS 'new'"),
    ("ALTER TABLE t ADD CONSTRAINT k UNIQUE (y)", "ALTER TABLE t ADD CONSTRAINT k CHECK (y > 0)"),
    ("ALTER TABLE t ALTER y DROP DEFAULT", "ALTER TABLE t ALTER y SET DEFAULT 1"),
    ("ALTER TABLE t DROP CONSTRAINT one", "ALTER TABLE u ADD FOREIGN KEY (w) REFERENCES t (x)"),
    ("CREATE INDEX ON t (y)", "ALTER TABLE t RENAME y TO z"),
    ("CREATE VIEW n AS SELECT * FROM t", "ALTER TABLE t ADD z int"),
    ("CREATE VIEW n AS SELECT to_jsonb(t) FROM t", "ALTER TABLE t ADD z int"),
    ("CREATE UNIQUE INDEX ON t (y) WHERE to_jsonb(t) ? 'z'", "ALTER TABLE t ADD z int"),
    ("ALTER TABLE t ADD z int", "CREATE VIEW n AS SELECT to_jsonb(t) FROM t"),
    ("ALTER TABLE t ADD z int", "CREATE UNIQUE INDEX ON t (y) WHERE to_jsonb(t) ? 'z'"),
    ("ALTER TABLE t DROP y", "CREATE INDEX ON t (y)"),
    ("CREATE VIEW n AS TABLE v; DROP VIEW n", "DROP VIEW v CASCADE"),
    ("TABLE v; ALTER TABLE o ADD z int", REPLACE),
];

fn reset(admin: &mut Client) -> Result<()> {
    // It may be a table instead.
    let _ = admin.batch_execute("DROP VIEW IF EXISTS n");
    Ok(admin.batch_execute(SCHEMA)?)
}

fn contents(admin: &mut Client) -> String {
    let of =
        |name| rows(admin, &format!("SELECT * FROM {name} ORDER BY 1")).unwrap_or("gone".into());
    ["t", "c", "u", "o", "n", "v", "m"].map(of).join(" | ")
}

fn migration_comes_second(cases: &[(&str, &str)]) -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    for (work, change) in cases {
        let begin = format!("BEGIN; {work}");
        reset(&mut admin)?;
        let written = [codes(&mut writer, &begin), codes(&mut writer, "COMMIT")];
        let serial = (written, code(admin.batch_execute(change)), contents(&mut admin));

        reset(&mut admin)?;
        let begun = codes(&mut writer, &begin);
        let migration = Migrating::start(&cluster, &[change])?;
        assert_eq!(migration.conduct, "waits", "{work}, then {change}");
        let written = [begun, codes(&mut writer, "COMMIT")];
        assert_eq!(written[1], "ok", "{work}, then {change}");
        assert_eq!(
            (written, migration.end(), contents(&mut admin)),
            serial,
            "{work}, then {change}"
        );
    }
    Ok(())
}

#[test]
fn a_migration_comes_after_a_transaction_that_has_used_what_it_changes() -> Result<()> {
    migration_comes_second(CASES)
}

#[test]
fn a_migration_comes_after_a_transaction_whose_ddl_it_meets() -> Result<()> {
    migration_comes_second(CHANGES)
}

#[test]
fn a_migration_comes_before_a_transaction_that_has_yet_to_use_what_it_changes() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    admin.batch_execute("CREATE TABLE other (id serial PRIMARY KEY)")?;
    for (work, change) in CASES {
        let earlier = ["", "TABLE other", "INSERT INTO other DEFAULT VALUES"];
        let [serial, read, written] = earlier.map(|earlier| {
            reset(&mut admin).unwrap();
            writer.batch_execute(&format!("BEGIN; {earlier}")).unwrap();
            let migrated = code(admin.batch_execute(change));
            [migrated, codes(&mut writer, &format!("{work}; COMMIT")), contents(&mut admin)]
        });
        assert_eq!([&read, &written], [&serial; 2], "{change}, then {work}");
    }
    Ok(())
}

#[test]
fn a_migration_that_no_statement_could_tell_waits_for_nobody() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    reset(&mut admin)?;
    for (id, change) in (10..).zip([
        "CREATE INDEX by_y ON t (y)",
        "DROP INDEX by_y",
        "CREATE MATERIALIZED VIEW k WITH (key = 'y') AS SELECT y, count(*) FROM t GROUP BY y",
        "CREATE OR REPLACE MATERIALIZED VIEW k WITH (key = 'y') AS SELECT y, sum(id) FROM t GROUP BY y",
        "DROP MATERIALIZED VIEW k",
        "COMMENT ON TABLE t IS 'new'",
        "CREATE TABLE n (id int PRIMARY KEY)",
        "ALTER TABLE u ADD UNIQUE (w), ALTER w SET NOT NULL",
        "ALTER TABLE o ADD z int",
        REPLACE,
    ]) {
        writer.batch_execute(&format!(
            "BEGIN; TABLE u; SELECT count(*) FROM t WHERE y = {id}; INSERT INTO t VALUES ({id}, {id}, {id})"
        ))?;
        let migration = Migrating::start(&cluster, &[change])?;
        assert_eq!(migration.conduct, "passes", "{change}");
        // A write to another row shows that the transaction has not come to depend on the whole table.
        if change.contains("DROP") {
            admin.batch_execute("UPDATE t SET y = -y WHERE id = 5")?;
        }
        assert_eq!([migration.end(), codes(&mut writer, "COMMIT")], ["ok", "ok"], "{change}");
    }
    Ok(())
}

#[test]
fn a_copy_that_has_begun_comes_before_a_migration() -> Result<()> {
    let cluster = cluster()?;
    let (mut loader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    let others = [
        "ALTER TABLE t DROP y; ALTER TABLE t ADD y date",
        "ALTER TABLE t ALTER y TYPE bigint",
        "ALTER TABLE t RENAME TO n; CREATE TABLE t (id int PRIMARY KEY, y int)",
    ];
    for change in CASES
        .iter()
        .filter(|it| it.0 == INSERT && !it.1.contains("CHECK"))
        .map(|it| it.1)
        .chain(others)
    {
        reset(&mut admin)?;
        admin.batch_execute(INSERT)?;
        let serial = [code(admin.batch_execute(change)), contents(&mut admin)];
        for (mode, begin) in [("auto", ""), ("auto", "BEGIN; TABLE m"), ("staged", "")] {
            let case = format!("{mode} {begin}, then {change}");
            reset(&mut admin)?;
            loader.batch_execute(&format!("SET weir.copy = '{mode}'; {begin}"))?;
            let mut copy = loader.copy_in("COPY t (id, y) FROM STDIN")?;
            if mode == "staged" {
                // The driver sends only while it is written to.
                wait_for("the load", || {
                    copy.write_all(b" ").and_then(|()| copy.flush())?;
                    Ok(admin
                        .query_one("SELECT FROM weir_migrations WHERE phase = 'loading'", &[])?)
                })?;
            }
            let migration = Migrating::start(&cluster, &[change])?;
            writeln!(copy, "2\t2")?;
            assert_eq!([code(copy.finish()), codes(&mut loader, "COMMIT")], ["ok", "ok"], "{case}");
            assert_eq!([migration.end(), contents(&mut admin)], serial, "{case}");
        }
    }
    Ok(())
}

#[test]
fn a_transaction_whose_worker_has_lost_its_lease_is_refused() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    reset(&mut admin)?;
    admin.batch_execute(
        "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter SELECT generate_series(0, 9), 0;
         CREATE VIEW gone AS SELECT 1; CREATE TABLE log (id serial PRIMARY KEY)",
    )?;
    let cases = [
        ("TABLE m", REPLACE, "40001"),
        ("TABLE gone", "DROP VIEW gone; CREATE VIEW gone AS SELECT 2", "40001"),
        (
            "INSERT INTO t VALUES (2, 1) ON CONFLICT DO NOTHING",
            "ALTER TABLE t DROP CONSTRAINT one",
            "40001",
        ),
        ("INSERT INTO o VALUES (1)", "ALTER TABLE o ADD z int", "40001"),
        ("TABLE c", "ALTER TABLE c RENAME t TO z", "40001"),
        ("TABLE u", "CREATE INDEX ON u (w)", "ok"),
    ];
    let mut writers = Vec::new();
    for (work, ..) in cases {
        let writer = writers.push_mut(connect(&cluster, 0)?);
        writer.batch_execute(&format!("BEGIN; {work}"))?;
    }
    let mut loader = connect(&cluster, 0)?;
    loader.batch_execute("SET weir.copy = 'staged'; BEGIN; TABLE v")?;

    cluster.workers[0].pause()?;
    let migrated = admin.batch_execute(&cases.map(|(_, change, _)| change).join(";"));
    cluster.workers[0].resume()?;
    migrated?;
    cluster.wait_healthy()?;
    for (writer, (work, _, outcome)) in writers.iter_mut().zip(cases) {
        let ended = writer.batch_execute("INSERT INTO log DEFAULT VALUES; COMMIT");
        assert_eq!(code(ended), outcome, "{work}");
    }
    let mut copy = loader.copy_in("COPY counter FROM STDIN")?;
    writeln!(copy, "10\t0")?;
    assert_eq!(code(copy.finish()), "40001");
    Ok(())
}

//! Schema changes that meet transactions: their own, and those of others.

use std::io::Write;
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use postgres::{Client, NoTls};
use weir_harness::{Cluster, Options, text_rows, wait_for};

use crate::waits::Migrating;
use crate::{cluster, code, connect, load, number, stalled};

const RESUME: &str = "ALTER SYSTEM RESET weir.max_backfill_rate";

/// The outcome of each statement in turn, joined by spaces.
pub fn codes(client: &mut Client, statements: &str) -> String {
    let codes = statements.split(';').map(|sql| code(client.batch_execute(sql)));
    Vec::from_iter(codes).join(" ")
}

/// The rows of a query, as `a,b c,d`.
pub fn rows(client: &mut Client, sql: &str) -> Result<String> {
    let row = |row: Vec<Option<String>>| {
        Vec::from_iter(row.into_iter().map(|value| value.unwrap_or("null".into()))).join(",")
    };
    Ok(Vec::from_iter(text_rows(client, sql)?.into_iter().map(row)).join(" "))
}

fn meanwhile(cluster: &Cluster, statements: &str) -> Result<JoinHandle<String>> {
    let (mut client, statements) = (connect(cluster, 2)?, statements.to_owned());
    Ok(thread::spawn(move || codes(&mut client, &statements)))
}

const SCHEMA: &str = "DROP TABLE IF EXISTS t, u, o, c CASCADE;
    CREATE TABLE t (id int PRIMARY KEY, x int CONSTRAINT one UNIQUE, y int, n numeric(5, 1));
    CREATE TABLE u (id int PRIMARY KEY, w int); CREATE TABLE o (id int PRIMARY KEY);
    CREATE TABLE c (id int PRIMARY KEY, t int CONSTRAINT up REFERENCES t ON DELETE CASCADE);
    INSERT INTO t VALUES (1, 1, 1), (5, 5, 5); INSERT INTO c VALUES (1, 1);
    CREATE INDEX ON c (t); CREATE INDEX spare ON c (t, id);
    CREATE INDEX by_id ON o (id); CREATE VIEW v AS SELECT id FROM u; GRANT ALL ON t, u TO web";

#[test]
fn a_revocation_waits_for_no_writer_and_stops_its_next_statement() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute("CREATE ROLE web LOGIN")?;
    let mut web =
        Client::connect(&format!("postgresql://web@{}/weir", cluster.workers[2].sql()), NoTls)?;
    let (insert, counts) = ("INSERT INTO t (id, y) VALUES (2, 2)", "SELECT count(*) FROM t");
    for (table, expected) in [("t", "42501"), ("u", "ok")] {
        admin.batch_execute(SCHEMA)?;
        web.batch_execute("SET weir.consistency = 'strict'")?;
        web.batch_execute(&format!("BEGIN; {insert}"))?;
        let revoke = format!("{counts}; REVOKE ALL ON {table} FROM web");
        let migration = Migrating::start(&cluster, &[&revoke])?;
        assert_eq!([migration.conduct, &migration.end()], ["passes", "ok"], "{table}");
        assert_eq!(codes(&mut web, "TABLE t; COMMIT"), format!("{expected} ok"), "{table}");
    }
    admin.batch_execute("CREATE VIEW gone AS SELECT 1; GRANT SELECT ON gone TO web")?;
    // A role that can write nothing holds up no migration.
    admin.batch_execute("REVOKE ALL ON t FROM web")?;
    web.batch_execute("BEGIN; SELECT FROM gone")?;
    admin.batch_execute("DROP VIEW gone; REVOKE ALL ON t FROM web")?;
    assert_eq!(codes(&mut web, "SELECT FROM gone; ROLLBACK"), "42P01 ok");
    Ok(())
}

#[test]
fn checking_a_reference_to_a_new_key_fails_no_valid_write() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let migration = "BEGIN; ALTER TABLE o ADD z int; ALTER TABLE t ADD UNIQUE (y);
        ALTER TABLE u ADD FOREIGN KEY (w) REFERENCES t (y)";
    admin.batch_execute("CREATE ROLE web")?;
    for (work, expected) in [
        ("INSERT INTO u (id) VALUES (2)", "ok"),
        ("INSERT INTO u (id) VALUES (2); INSERT INTO u VALUES (3, 9)", "23503"),
        ("DELETE FROM t WHERE id = 5", "23503"),
    ] {
        admin.batch_execute(&format!("{SCHEMA}; INSERT INTO u VALUES (1, 5)"))?;
        writer.batch_execute(&format!("BEGIN; SELECT * FROM o WHERE id = 7; {work}"))?;
        let migration = Migrating::start(&cluster, &[&migration.replace("BEGIN;", "")])?;
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", expected], "{work}");
    }
    // A write that comes first fails the migration, whose check has not seen it.
    for work in ["INSERT INTO u VALUES (3, 9)", "DELETE FROM t WHERE id = 5"] {
        admin.batch_execute(&format!("{SCHEMA}; INSERT INTO u VALUES (1, 5)"))?;
        admin.batch_execute(migration)?;
        writer.batch_execute(work)?;
        assert_eq!(codes(&mut admin, "COMMIT"), "40001", "{work}");
    }
    Ok(())
}

#[test]
fn the_definitions_that_a_transaction_used_stay_until_it_is_published() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    client.batch_execute("CREATE VIEW v AS SELECT 1 AS n")?;
    let (_, _, held) = stalled(&cluster, "BEGIN; SELECT FROM v; CREATE INDEX ON t (a); COMMIT")?;
    let replacement = Migrating::start(&cluster, &["CREATE OR REPLACE VIEW v AS SELECT 2 AS n"])?;
    assert_eq!(replacement.conduct, "waits");
    client.batch_execute(RESUME)?;
    assert_eq!([held.join().unwrap(), replacement.end()], ["ok", "ok"]);
    Ok(())
}

#[test]
fn an_index_that_weir_makes_for_itself_fails_no_change_of_the_schema() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut reader) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    load(&mut admin, 20_000)?;
    let view = "MATERIALIZED VIEW v WITH (key = 'k') AS SELECT id, a AS k, b FROM t";
    admin.batch_execute(&format!("UPDATE t SET a = 1 WHERE id < 5000; CREATE {view}"))?;
    admin.batch_execute(&format!(
        "BEGIN; SELECT FROM v WHERE k = 2; CREATE OR REPLACE {view} WHERE id <> 0"
    ))?;
    let first = "SELECT id FROM v WHERE k = 1 ORDER BY b LIMIT 1";
    let plan = rows(&mut reader, &format!("EXPLAIN {first}"))?;
    wait_for("the order to be learned", || {
        assert_eq!(rows(&mut reader, first)?, "0");
        ensure!(rows(&mut reader, &format!("EXPLAIN {first}"))? != plan, "the same plan");
        Ok(())
    })?;
    assert_eq!(codes(&mut admin, "COMMIT"), "ok");
    assert_eq!(rows(&mut reader, first)?, "1");
    Ok(())
}

#[test]
fn a_rename_waits_for_a_running_change_that_used_the_old_name() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    let (_, _, index) = stalled(&cluster, "CREATE INDEX ON t (a)")?;
    let renames =
        "ALTER TABLE t RENAME b TO c; SET statement_timeout = 200; ALTER TABLE t RENAME a TO b";
    assert_eq!(codes(&mut connect(&cluster, 2)?, renames), "ok ok 57014");
    client.batch_execute(RESUME)?;
    assert_eq!(index.join().unwrap(), "ok");
    Ok(())
}

#[test]
fn a_batch_outlives_a_table_that_it_came_to_by_a_foreign_key() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY REFERENCES p); INSERT INTO p VALUES (1)",
    )?;
    let dropping = meanwhile(&cluster, "SELECT pg_sleep(0.5); DROP TABLE c")?;
    assert_eq!(code(writer.batch_execute("DELETE FROM p; SELECT pg_sleep(1.5)")), "ok");
    assert_eq!(dropping.join().unwrap(), "ok ok");
    assert_eq!(rows(&mut admin, "SELECT * FROM p")?, "");
    Ok(())
}

#[test]
fn a_constraint_that_a_transaction_adds_fails_its_statement() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY);
         CREATE TABLE t (id int PRIMARY KEY, p int CONSTRAINT fk REFERENCES p,
                         x int CONSTRAINT positive CHECK (x > 0), y int NOT NULL);
         INSERT INTO t VALUES (8, NULL, 1, 1), (9, NULL, 1, 1)",
    )?;
    for (drop, row, add, expected) in [
        (
            "DROP CONSTRAINT fk",
            "1, 99, 1, 1",
            "ADD CONSTRAINT fk FOREIGN KEY (p) REFERENCES p",
            "23503",
        ),
        (
            "DROP CONSTRAINT positive",
            "2, NULL, -1, 1",
            "ADD CONSTRAINT positive CHECK (x > 0)",
            "23514",
        ),
        ("ALTER y DROP NOT NULL", "3, NULL, 1, NULL", "ALTER y SET NOT NULL", "23502"),
    ] {
        let script = format!(
            "BEGIN; ALTER TABLE t {drop}; INSERT INTO t VALUES ({row}); ALTER TABLE t {add}; COMMIT"
        );
        assert_eq!(codes(&mut client, &script), format!("ok ok ok {expected} ok"));
    }
    let script = "BEGIN; SAVEPOINT s; ALTER TABLE t ADD UNIQUE (x); ROLLBACK TO s;
                  ALTER TABLE t ADD CHECK (id < 9); ROLLBACK TO s;
                  DELETE FROM t WHERE id = 9; ALTER TABLE t ADD UNIQUE (x); COMMIT;
                  INSERT INTO t VALUES (7, NULL, 1, 1)";
    assert_eq!(codes(&mut client, script), "ok ok 23505 ok 23514 ok ok ok ok 23505");
    assert_eq!(rows(&mut client, "SELECT id FROM t")?, "8");
    Ok(())
}

#[test]
fn a_constraint_that_is_added_and_removed_again_must_still_have_held() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut writer) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (refers, orphan) = ("ADD FOREIGN KEY (x) REFERENCES p", "INSERT INTO c VALUES (2, 9)");
    let (small, rolled_back) = ("ADD CONSTRAINT k CHECK (x < 5)", "ROLLBACK TO s; DELETE FROM o");
    for (add, then, write, expected) in [
        (refers, "DROP TABLE p CASCADE", orphan, "40001"),
        (refers, "ALTER TABLE c DROP x", "DELETE FROM p", "40001"),
        (small, "ALTER TABLE c DROP CONSTRAINT k", orphan, "40001"),
        (small, "DROP TABLE c", orphan, "40001"),
        (small, rolled_back, orphan, "40001"),
        (small, rolled_back, "INSERT INTO p VALUES (2)", "ok"),
        // One that stays is checked by the migration, and so lets others write.
        (small, "ALTER TABLE c RENAME x TO y", "INSERT INTO c VALUES (2, 1)", "ok"),
    ] {
        admin.batch_execute(
            "DROP TABLE IF EXISTS c, p, o; CREATE TABLE o (id int PRIMARY KEY);
             CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY, x int);
             INSERT INTO o VALUES (1); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1, 1)",
        )?;
        admin.batch_execute(&format!("BEGIN; SAVEPOINT s; ALTER TABLE c {add}; {then}"))?;
        writer.batch_execute(write)?;
        assert_eq!(codes(&mut admin, "COMMIT"), expected, "{add}; {then}, and {write}");
    }
    Ok(())
}

#[test]
fn a_constraint_that_is_too_large_to_check_early_cannot_be_removed_unchecked() -> Result<()> {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster = Cluster::start(Options { memory: "128MiB".to_owned(), ..options })?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY, x int);
         INSERT INTO t SELECT g, g % 999 FROM generate_series(0, 999) g",
    )?;
    // Every row has this value, and it is stored only once.
    let wide = "ALTER TABLE t ADD wide text DEFAULT repeat('x', 100000)";
    client.batch_execute(wide)?;
    let add = "BEGIN; SAVEPOINT s; ALTER TABLE t ADD CONSTRAINT k UNIQUE (x, wide)";
    for undo in ["ALTER TABLE t DROP CONSTRAINT k", "ROLLBACK TO s"] {
        assert_eq!(codes(&mut client, &format!("{add}; {undo}; COMMIT")), "ok ok ok ok 53200");
    }
    Ok(())
}

#[test]
fn what_commits_is_what_was_bound() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    load(&mut client, 2)?;
    client.batch_execute(
        "BEGIN; ALTER TABLE t ADD made timestamptz DEFAULT now(); CREATE INDEX ON t (made);
         UPDATE t SET a = 9 WHERE id = 0; CREATE TABLE u (id int PRIMARY KEY)",
    )?;
    let facts = "SELECT DISTINCT made, 'u'::regclass::oid FROM t";
    let before = rows(&mut client, facts)?;
    assert_eq!(rows(&mut client, "SELECT DISTINCT made = now() FROM t")?, "t");
    admin.batch_execute("CREATE TABLE other (id int PRIMARY KEY)")?;
    client.batch_execute("COMMIT")?;
    assert_eq!(rows(&mut admin, facts)?, before);

    // A name cannot come to mean something else.
    client.batch_execute("BEGIN; DROP TABLE u")?;
    let swap =
        Migrating::start(&cluster, &["ALTER TABLE u RENAME TO v; ALTER TABLE other RENAME TO u"])?;
    assert_eq!([codes(&mut client, "COMMIT"), swap.end()], ["ok", "42P01"]);
    admin.batch_execute("ALTER TABLE other RENAME TO u")?;

    for (begun, meanwhile) in [
        ("ALTER ROLE app PASSWORD 'stolen'", "DROP ROLE app; CREATE ROLE app LOGIN SUPERUSER"),
        ("DROP TABLE u", "ALTER ROLE app NOSUPERUSER"),
    ] {
        admin.batch_execute("DROP ROLE IF EXISTS app; CREATE ROLE app LOGIN SUPERUSER")?;
        let address = cluster.workers[0].sql();
        let mut app = Client::connect(&format!("postgresql://app@{address}/weir"), NoTls)?;
        app.batch_execute(&format!("BEGIN; {begun}"))?;
        admin.batch_execute(meanwhile)?;
        assert_eq!(codes(&mut app, "COMMIT; ROLLBACK"), "42501 ok");
    }
    Ok(())
}

#[test]
fn a_transactions_reads_must_hold_where_its_migration_is_published() -> Result<()> {
    let cluster = cluster()?;
    let mut other = connect(&cluster, 1)?;
    load(&mut other, 20_000)?;
    other.batch_execute("CREATE TABLE old (id int PRIMARY KEY)")?;
    let script = "BEGIN; SELECT FROM old; CREATE INDEX ON t (a); COMMIT";
    let (_, _, migration) = stalled(&cluster, script)?;
    assert_eq!(codes(&mut other, &format!("INSERT INTO old VALUES (1); {RESUME}")), "ok ok");
    assert_eq!(migration.join().unwrap(), "40001");
    assert_eq!(number(&mut other, "SELECT count(*) FROM old")?, 1);

    // A tool that records its migrations does not conflict with writes to the table that it alters.
    let script = "BEGIN; ALTER TABLE t ADD UNIQUE (b), ADD CHECK (a < 50); DELETE FROM old; COMMIT";
    let (_, _, migration) = stalled(&cluster, script)?;
    assert_eq!(codes(&mut other, &format!("INSERT INTO t VALUES (-1, 1, -1); {RESUME}")), "ok ok");
    assert_eq!(migration.join().unwrap(), "ok");
    assert_eq!(codes(&mut other, "INSERT INTO t VALUES (-2, 1, -1)"), "23505");
    Ok(())
}

#[test]
fn a_migration_that_fails_has_changed_no_answer_and_no_outcome() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    client.batch_execute(
        "CREATE INDEX ON t (a, b); INSERT INTO t VALUES (-1, 7, NULL);
         CREATE TABLE p (id bigint PRIMARY KEY); INSERT INTO p VALUES (3)",
    )?;
    let script = "ALTER TABLE t ADD CONSTRAINT one UNIQUE (b, a), ALTER b SET NOT NULL,
                  ADD CHECK (1 / (a - 77) < 5), ADD FOREIGN KEY (a) REFERENCES p";
    let (_, token, migration) = stalled(&cluster, script)?;
    assert_eq!(
        rows(&mut client, "SELECT id FROM t WHERE a = 7 ORDER BY b NULLS FIRST LIMIT 1")?,
        "-1"
    );
    let constraints =
        "SELECT count(*) FROM pg_constraint WHERE conrelid = 't'::regclass AND contype <> 'n'";
    assert_eq!(number(&mut client, constraints)?, 1);
    assert_eq!(codes(&mut client, "SELECT 'one'::regclass"), "42P01");
    let writes = [
        "INSERT INTO t VALUES (-2, 3, -9), (-3, 3, -9) ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (-4, 77, -4)",
        "INSERT INTO t VALUES (-5, 99, NULL)",
        "INSERT INTO t VALUES (-6, 99, -6)",
        "TRUNCATE p CASCADE",
    ]
    .map(|write| meanwhile(&cluster, write).unwrap());
    // They are on their way by the time that these have been made.
    (0..50).try_for_each(|_| client.batch_execute("UPDATE t SET id = id WHERE id = 0"))?;
    token.cancel_query(NoTls)?;
    assert_eq!(migration.join().unwrap(), "57014");
    assert_eq!(writes.map(|w| w.join().unwrap()), ["ok"; 5]);
    assert_eq!(number(&mut client, "SELECT count(*) FROM t")?, 20_006);
    Ok(())
}

#[test]
fn no_write_gets_past_a_constraint_that_is_then_published() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    client.batch_execute(
        "CREATE TABLE p (id bigint PRIMARY KEY); INSERT INTO p SELECT generate_series(0, 49);
         CREATE ROLE web LOGIN",
    )?;
    let script = "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p, ADD UNIQUE (b)";
    // A transaction commits at once, and nothing but that commit ends the migration.
    for (write, error) in [
        ("INSERT INTO t VALUES (-1, 99, -1)", "23503"),
        ("ALTER ROLE web PASSWORD 'x'; INSERT INTO t VALUES (-2, 99, -2)", "23503"),
        ("INSERT INTO t VALUES (-3, 1, -3); DELETE FROM p WHERE id = 1", "23503"),
        ("INSERT INTO t VALUES (-1, 0, -1), (-9, 0, -1)", "23505"),
    ] {
        let (_, _, migration) = stalled(&cluster, script)?;
        client.batch_execute(&format!("BEGIN; {write}; COMMIT"))?;
        assert_eq!(migration.join().unwrap(), error, "{write}");
        client.batch_execute(
            "DELETE FROM t WHERE id < 0; INSERT INTO p VALUES (1) ON CONFLICT DO NOTHING",
        )?;
    }
    // An autocommit statement waits, and is run again.
    let (_, _, migration) = stalled(&cluster, script)?;
    client.batch_execute("INSERT INTO t VALUES (-4, 2, -4)")?;
    let skipped = meanwhile(&cluster, "INSERT INTO t VALUES (-5, 2, -4) ON CONFLICT DO NOTHING")?;
    (0..50).try_for_each(|_| client.batch_execute("UPDATE t SET id = id WHERE id = 0"))?;
    client.batch_execute(RESUME)?;
    assert_eq!([migration, skipped].map(|done| done.join().unwrap()), ["ok", "ok"]);
    assert_eq!(rows(&mut client, "SELECT id FROM t WHERE id < 0")?, "-4");
    Ok(())
}

#[test]
fn two_transactions_cannot_make_a_circle_of_views() -> Result<()> {
    let cluster = cluster()?;
    let mut first = connect(&cluster, 0)?;
    // Every one of these views has the same plan, before and after.
    first.batch_execute(
        "CREATE VIEW a AS SELECT 1 n; CREATE VIEW above_a AS SELECT n FROM a;
         CREATE VIEW b AS SELECT 1 n; CREATE VIEW above_b AS SELECT n FROM b",
    )?;
    first.batch_execute("BEGIN; CREATE OR REPLACE VIEW a AS SELECT n FROM above_b")?;
    let second = Migrating::start(
        &cluster,
        &["BEGIN; CREATE OR REPLACE VIEW b AS SELECT n FROM above_a", "COMMIT"],
    )?;
    assert_eq!([codes(&mut first, "COMMIT"), second.end()], ["ok", "40P01"]);
    Ok(())
}

#[test]
fn a_sequence_inherits_nothing_from_one_that_was_rolled_back() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    let script = "BEGIN; CREATE SEQUENCE kept; SAVEPOINT s;
                  CREATE SEQUENCE undone; SELECT nextval('undone'); ROLLBACK TO s;
                  CREATE SEQUENCE next; COMMIT; SELECT currval('next')";
    assert_eq!(codes(&mut client, script), "ok ok ok ok ok ok ok ok 55000");
    assert_eq!(number(&mut client, "SELECT nextval('next')")?, 1);
    Ok(())
}

#[test]
fn a_statement_that_failed_for_a_name_finds_it_once_it_has_been_made() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut client) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    client.batch_execute("BEGIN; SAVEPOINT s")?;
    assert_eq!(code(client.batch_execute("SELECT a FROM t")), "42703");
    admin.batch_execute("ALTER TABLE t ADD a int")?;
    client.batch_execute("ROLLBACK TO s")?;
    assert_eq!(code(client.batch_execute("SELECT a FROM t")), "ok");
    Ok(())
}

#[test]
fn a_staged_copy_does_not_contradict_what_its_transaction_has_read() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    writer.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (3)")?;
    loader.batch_execute("SET weir.copy = 'staged'")?;
    for (read, write, id, expected) in [
        (1, "INSERT INTO t VALUES (1)", 1, "40001"),
        (1, "INSERT INTO t VALUES (2)", 2, "23505"),
        (3, "DELETE FROM t WHERE id = 3", 3, "40001"),
    ] {
        loader.batch_execute(&format!("BEGIN; SELECT FROM t WHERE id = {read}"))?;
        let mut copy = loader.copy_in("COPY t FROM STDIN")?;
        // The write must come after the load has begun, when the reads are first confirmed. The
        // driver sends only while it is written to, so it is given spaces until then.
        wait_for("the load", || {
            copy.write_all(b" ").and_then(|()| copy.flush())?;
            Ok(writer.query_one("SELECT FROM weir_migrations WHERE phase = 'loading'", &[])?)
        })?;
        writer.batch_execute(write)?;
        writeln!(copy, "{id}")?;
        assert_eq!(code(copy.finish()), expected, "{write}");
        loader.batch_execute("ROLLBACK")?;
        wait_for("its end", || {
            ensure!(number(&mut writer, "SELECT count(*) FROM weir_migrations")? == 0);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_transaction_does_not_contradict_a_staged_copy_that_it_has_rolled_back() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    writer.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2);
         CREATE TABLE t (id int PRIMARY KEY REFERENCES p); CREATE TABLE o (id int PRIMARY KEY)",
    )?;
    loader.batch_execute("SET weir.copy = 'staged'")?;
    for (write, id, copied, later) in [
        ("INSERT INTO t VALUES (1)", 1, "23505", "40001"),
        ("INSERT INTO o VALUES (1)", 1, "23505", "ok"),
        ("DELETE FROM t", 1, "ok", "40001"),
        ("DELETE FROM p WHERE id = 2", 2, "23503", "40001"),
    ] {
        loader.batch_execute("BEGIN; DECLARE c CURSOR FOR SELECT FROM t; SAVEPOINT s")?;
        writer.batch_execute(write)?;
        let mut copy = loader.copy_in("COPY t FROM STDIN")?;
        writeln!(copy, "{id}")?;
        assert_eq!(code(copy.finish()), copied, "{write}");
        let rest = "ROLLBACK TO s; SELECT FROM t, p; ROLLBACK TO s; FETCH c; ROLLBACK";
        assert_eq!(codes(&mut loader, rest), format!("ok {later} ok {later} ok"), "{write}");
    }
    Ok(())
}

#[test]
fn a_foreign_key_shows_its_columns_as_they_were_written() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    client.batch_execute(
        "CREATE TABLE t (a int, b int, x int, y int, PRIMARY KEY (a, b));
         ALTER TABLE t ADD CONSTRAINT k FOREIGN KEY (x, y) REFERENCES t (b, a)",
    )?;
    let shown =
        "SELECT pg_get_constraintdef(oid), conkey, confkey FROM pg_constraint WHERE conname = 'k'";
    assert_eq!(rows(&mut client, shown)?, "FOREIGN KEY (x, y) REFERENCES t(b, a),{3,4},{2,1}");
    let places =
        "SELECT column_name, position_in_unique_constraint FROM information_schema.key_column_usage
        WHERE constraint_name = 'k' ORDER BY ordinal_position";
    assert_eq!(rows(&mut client, places)?, "x,2 y,1");
    Ok(())
}

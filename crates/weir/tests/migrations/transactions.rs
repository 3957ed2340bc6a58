//! Schema changes that meet transactions: their own, and those of others.

use std::io::Write;
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use postgres::{Client, NoTls};
use weir_harness::{Cluster, Options, text_rows, wait_for};

use crate::waits::Migrating;
use crate::{assert_index_is_exact, cluster, code, connect, load, number, stalled};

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

#[test]
fn an_open_transaction_is_carried_over_a_migration() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    load(&mut admin, 100)?;
    admin.batch_execute("CREATE INDEX by_b ON t (b); CREATE TABLE p (id bigint PRIMARY KEY)")?;
    admin.batch_execute("INSERT INTO p SELECT generate_series(0, 49)")?;
    for (id, change) in (1000..).zip([
        "ALTER TABLE t ADD c int NOT NULL DEFAULT 7",
        "CREATE INDEX ON t (c, a)",
        "ALTER TABLE t ALTER c SET DEFAULT 8",
        "ALTER TABLE t ALTER c TYPE bigint",
        "ALTER TABLE t RENAME c TO d",
        "ALTER TABLE t ADD CHECK (a >= 0), ALTER a SET NOT NULL",
        "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p",
        "ALTER TABLE t ADD UNIQUE (b); DROP INDEX by_b",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(d) FROM t",
        "ALTER TABLE t ADD e int; UPDATE t SET e = 1 WHERE id = 99",
        "ALTER TABLE t DROP e",
    ]) {
        writer.batch_execute(&format!(
            "BEGIN; INSERT INTO t (id, a, b) VALUES ({id}, 1, {id});
             UPDATE t SET a = (a + 1) % 50 WHERE id = {id} % 50; SELECT FROM t WHERE b = {id}"
        ))?;
        // It has taken the default that is changed, and that of the column that is renamed, which may be copied next.
        let migration = Migrating::start(&cluster, &[change])?;
        let must_wait = change.contains("RENAME") || change.contains("SET DEFAULT");
        assert_eq!(migration.conduct == "waits", must_wait, "{change}");
        // A write to another row shows that the transaction has not come to depend on the whole table.
        admin.batch_execute("UPDATE t SET a = (a + 1) % 50 WHERE id = 98")?;
        let end = "SAVEPOINT s; INSERT INTO p VALUES (1); ROLLBACK TO s; COMMIT";
        assert_eq!(codes(&mut writer, end), "ok 23505 ok ok", "{change}");
        assert_eq!(migration.end(), "ok", "{change}");
    }
    assert_index_is_exact(&mut admin)?;
    let by_default =
        "SELECT d, count(*) FROM t WHERE d IN (7, 8) AND id >= 1000 GROUP BY d ORDER BY d";
    assert_eq!(rows(&mut admin, by_default)?, "7,3 8,8");
    assert_eq!(rows(&mut admin, "SELECT * FROM total")?, "111,785");
    Ok(())
}

#[test]
fn a_transaction_that_a_migration_has_made_invalid_gets_the_error_for_that() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let refers = "ALTER TABLE c ADD FOREIGN KEY (y, x) REFERENCES p (b, a)";
    let new_child = "CREATE TABLE n (a int PRIMARY KEY, b int, FOREIGN KEY (a, b) REFERENCES p);
                     INSERT INTO n VALUES (3, 4)";
    for (write, change, expected) in [
        ("INSERT INTO c VALUES (2, NULL, 1)", "ALTER TABLE c ALTER x SET NOT NULL", "23502"),
        ("INSERT INTO c VALUES (2, 1, 2)", "ALTER TABLE c ADD CHECK (1 / (y - 2) < 9)", "22012"),
        ("UPDATE c SET x = -1", "ALTER TABLE c ADD CHECK (x > 0)", "23514"),
        ("INSERT INTO c VALUES (2, 1, 1)", "CREATE UNIQUE INDEX ON c (x)", "23505"),
        ("INSERT INTO c VALUES (2, 5, 1), (3, 5, 1)", "CREATE UNIQUE INDEX ON c (x)", "23505"),
        ("INSERT INTO c VALUES (2, 1, 1)", "CREATE UNIQUE INDEX ON c (x) WHERE id > 1", "ok"),
        ("UPDATE c SET id = 2", "CREATE UNIQUE INDEX ON c (x)", "ok"),
        ("INSERT INTO c VALUES (2, 2, 1)", refers, "23503"),
        ("DELETE FROM p WHERE a = 1", refers, "23503"),
        ("DELETE FROM p WHERE a = 3", refers, "ok"),
        ("DELETE FROM p WHERE a = 3; INSERT INTO c VALUES (2, 3, 4)", refers, "23503"),
        ("DELETE FROM c; DELETE FROM p", refers, "ok"),
        ("DELETE FROM p WHERE a = 3", new_child, "23503"),
        ("DELETE FROM p WHERE a = 1", new_child, "ok"),
        ("INSERT INTO p VALUES (5, 6); INSERT INTO c VALUES (2, 5, 6)", refers, "ok"),
        ("INSERT INTO c VALUES (2, 1, 1)", "ALTER TABLE c DROP y", "42703"),
        ("UPDATE c SET y = 4", "ALTER TABLE c DROP y", "42703"),
        ("UPDATE c SET x = 2; INSERT INTO c VALUES (2, 1)", "ALTER TABLE c DROP y", "ok"),
        ("UPDATE c SET id = 2", "ALTER TABLE c DROP y", "ok"),
        (
            "UPDATE c SET id = 2; UPDATE c SET x = 2; UPDATE c SET id = 3",
            "ALTER TABLE c DROP y",
            "ok",
        ),
        ("UPDATE c SET id = 2, y = 4", "ALTER TABLE c DROP y", "42703"),
        ("UPDATE c SET y = 4; UPDATE c SET id = 2", "ALTER TABLE c DROP y", "42703"),
        ("INSERT INTO c VALUES (2, 1, 1); UPDATE c SET id = -id", "ALTER TABLE c DROP y", "42703"),
        ("INSERT INTO c VALUES (2, 1, 1)", "DROP TABLE c", "42P01"),
        ("SELECT FROM c; INSERT INTO p VALUES (5, 6)", "DROP TABLE c", "42P01"),
        ("SELECT FROM c; INSERT INTO p VALUES (5, 6)", "TRUNCATE c", "40001"),
    ] {
        admin.batch_execute(
            "DROP TABLE IF EXISTS n, c, p;
             CREATE TABLE p (a int, b int, PRIMARY KEY (a, b)); INSERT INTO p VALUES (1, 3), (3, 4);
             CREATE TABLE c (id int PRIMARY KEY, x int, y int); INSERT INTO c VALUES (1, 1, 3);
             CREATE INDEX ON c (y, x)",
        )?;
        writer.batch_execute(&format!("BEGIN; {write}"))?;
        admin.batch_execute(change)?;
        assert_eq!(codes(&mut writer, "COMMIT"), expected, "{write}, then {change}");
    }
    Ok(())
}

const RIVALS_SCHEMA: &str = "DROP TABLE IF EXISTS t, u, o CASCADE;
    CREATE TABLE t (id int PRIMARY KEY, x int DEFAULT 1, y int); INSERT INTO t VALUES (1, 1, 1);
    CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE o (id int PRIMARY KEY);
    CREATE VIEW v AS SELECT id FROM u; CREATE VIEW unused AS SELECT id FROM u;
    CREATE MATERIALIZED VIEW m AS SELECT id FROM v";

// What a migration does about an open transaction, and how it ends if it is in a block, which Weir cannot run again.
const PASSES: (&str, &str) = ("passes", "ok");
const WAITS: (&str, &str) = ("waits", "ok");
const YIELDS: (&str, &str) = ("waits", "40001");

#[test]
fn a_migration_waits_only_if_neither_it_nor_a_transaction_could_come_second() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let reader = "SELECT FROM m; INSERT INTO t VALUES (2, 2, 2)";
    let (omits, counts) = ("INSERT INTO t (id, y) VALUES (2, 2)", "SELECT count(*) FROM t");
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT id + 1 AS id FROM v";
    let beneath = "CREATE OR REPLACE VIEW v AS SELECT id + 1 AS id FROM u";
    let (set, add) = ("ALTER TABLE t ALTER x SET DEFAULT 2", "ALTER TABLE t ADD z int DEFAULT 3");
    for (work, read, change, (conduct, of_block)) in [
        (reader, counts, replace, YIELDS),
        (reader, "DELETE FROM t WHERE x = 2", beneath, YIELDS),
        (reader, counts, "DROP MATERIALIZED VIEW m", YIELDS),
        (reader, counts, &format!("{replace}; CREATE INDEX ON t (x)"), YIELDS),
        (&format!("{reader}; CREATE INDEX ON o (id)"), counts, replace, YIELDS),
        ("INSERT INTO t SELECT 2, count(*), 2 FROM v", counts, beneath, YIELDS),
        (omits, counts, set, YIELDS),
        (omits, counts, "ALTER TABLE t ALTER x DROP DEFAULT", YIELDS),
        ("INSERT INTO t VALUES (2, DEFAULT, 2)", counts, set, YIELDS),
        ("INSERT INTO t SELECT 2, 2", counts, "ALTER TABLE t ALTER y SET DEFAULT 2", YIELDS),
        ("UPDATE t SET y = DEFAULT", counts, "ALTER TABLE t ALTER y SET DEFAULT 2", YIELDS),
        (omits, counts, &format!("{add}; ALTER TABLE t ALTER z SET DEFAULT 4"), YIELDS),
        (omits, counts, "ALTER TABLE t ADD z timestamptz DEFAULT now()", YIELDS),
        // The migration read nothing that the transaction writes, and so can come second.
        ("SELECT * FROM u; INSERT INTO t VALUES (2, 2, 2)", "", "ALTER TABLE u ADD w int", PASSES),
        ("SET TRANSACTION READ ONLY; SELECT FROM m, t", counts, replace, PASSES),
        // Whoever found no row after it could not then find one from the old query, or with the old default.
        (reader, "", replace, WAITS),
        (reader, "", "DROP MATERIALIZED VIEW m", WAITS),
        (omits, "INSERT INTO o VALUES (1)", set, WAITS),
        // It has not written what the migration read, but may, and could not move past it.
        (reader, "SELECT FROM o", replace, WAITS),
        ("SELECT FROM m; INSERT INTO o VALUES (1)", counts, replace, WAITS),
        ("SELECT FROM m, t", counts, replace, WAITS),
        // The transaction used nothing that the migration changed, and so can come second.
        (reader, counts, "DROP VIEW unused", PASSES),
        (reader, counts, "ALTER TABLE u ALTER id TYPE bigint, ADD w int", PASSES),
        (reader, counts, set, PASSES),
        (omits, counts, replace, PASSES),
        (omits, counts, "ALTER TABLE t ALTER y SET DEFAULT 2, ALTER x TYPE bigint", PASSES),
        (omits, counts, add, PASSES),
        ("UPDATE t SET y = 2", counts, set, PASSES),
    ] {
        for (begin, end, outcome) in [("", "", "ok"), ("BEGIN;", "; COMMIT", of_block)] {
            admin.batch_execute(RIVALS_SCHEMA)?;
            writer.batch_execute(&format!("BEGIN; {work}"))?;
            let before = rows(&mut admin, "SELECT id, x, y FROM t")?;
            let migration =
                Migrating::start(&cluster, &[&format!("{begin} {read}; {change}{end}")])?;
            let case = format!("{work}, then {begin} {read}; {change}");
            assert_eq!(migration.conduct, conduct, "{case}");
            assert_eq!(rows(&mut admin, "SELECT id, x, y FROM t")?, before, "{case}");
            assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", outcome], "{case}");
        }
    }
    // A transaction that begins after such a migration is not held to it.
    admin.batch_execute(&format!("{counts}; {beneath}"))?;
    assert_eq!(codes(&mut writer, &format!("BEGIN; {reader}; COMMIT")), "ok ok ok ok");
    Ok(())
}

const PREMISES_SCHEMA: &str = "DROP TABLE IF EXISTS t, u, o, c CASCADE;
    CREATE TABLE t (id int PRIMARY KEY, x int CONSTRAINT one UNIQUE, y int, n numeric(5, 1));
    CREATE TABLE u (id int PRIMARY KEY, w int); CREATE TABLE o (id int PRIMARY KEY);
    CREATE TABLE c (id int PRIMARY KEY, t int CONSTRAINT up REFERENCES t ON DELETE CASCADE);
    INSERT INTO t VALUES (1, 1, 1), (5, 5, 5); INSERT INTO c VALUES (1, 1);
    CREATE INDEX ON c (t); CREATE INDEX spare ON c (t, id);
    CREATE INDEX by_id ON o (id); CREATE VIEW v AS SELECT id FROM u; GRANT ALL ON t, u TO web";

#[test]
fn a_writer_relies_on_the_names_that_it_used() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute("CREATE ROLE web")?;
    let (insert, counts) = ("INSERT INTO t (id, y) VALUES (2, 2)", "SELECT count(*) FROM t");
    let after = |read: &str| format!("{read}; {insert}");
    let failing = |sql: &str| after(&format!("SAVEPOINT s; {sql}; ROLLBACK TO s"));
    let (rename, add) = ("ALTER TABLE t RENAME y TO z", "ALTER TABLE u ADD y int");
    let (rename_w, unkey) = ("ALTER TABLE u RENAME w TO z", "ALTER TABLE t DROP CONSTRAINT one");
    let (unlink, widen) =
        ("ALTER TABLE c DROP CONSTRAINT up", "ALTER TABLE t ALTER n TYPE numeric");
    let skips = |x| {
        format!(
            "INSERT INTO t VALUES (2), (3), (4) ON CONFLICT DO NOTHING; INSERT INTO t VALUES (6, {x}) ON CONFLICT DO NOTHING"
        )
    };
    for (work, read, change, (conduct, of_block)) in [
        (insert, counts, rename, YIELDS),
        (insert, "SELECT FROM t WHERE id = 2", rename, YIELDS),
        (
            "UPDATE t SET x = 7 WHERE id = 1",
            "SELECT FROM t WHERE x = 7",
            "ALTER TABLE t RENAME x TO z",
            YIELDS,
        ),
        (
            &after("SELECT FROM u"),
            counts,
            "ALTER TABLE u RENAME TO gone; DROP TABLE o; ALTER TABLE gone RENAME TO o",
            YIELDS,
        ),
        (&after("SELECT w FROM u"), counts, rename_w, YIELDS),
        (&after("SELECT u.w FROM u"), counts, "ALTER TABLE u DROP w", YIELDS),
        (&after("SELECT * FROM u"), counts, add, YIELDS),
        (&after("SELECT FROM u a JOIN u b USING (w)"), counts, rename_w, YIELDS),
        (&after("SELECT FROM t WHERE EXISTS (SELECT FROM u WHERE y = 1)"), counts, add, YIELDS),
        ("UPDATE t SET n = 1.25 WHERE id = 1", counts, widen, YIELDS),
        (&skips(1), counts, unkey, YIELDS),
        ("DELETE FROM t WHERE id = 1", counts, unlink, YIELDS),
        (&failing("SELECT y FROM u"), counts, add, YIELDS),
        (&failing("INSERT INTO t VALUES (3, 1)"), counts, unkey, YIELDS),
        (&failing("ALTER TABLE u ADD y int"), counts, add, YIELDS),
        // What is renamed may be copied next, whatever the migration itself has read.
        (insert, "SELECT FROM t WHERE id = 3", rename, WAITS),
        (insert, "INSERT INTO t VALUES (3, 3)", rename, WAITS),
        ("UPDATE t SET y = 7 WHERE id = 1", "INSERT INTO c VALUES (2, 1)", rename, WAITS),
        ("INSERT INTO t VALUES (2, 2, 2)", counts, rename, YIELDS),
        // It may yet write what is renamed.
        (insert, counts, "ALTER TABLE t RENAME x TO z; ALTER TABLE t DROP n, ADD m int", YIELDS),
        (&after("SELECT id FROM u"), counts, &format!("{rename_w}; {add}"), YIELDS),
        // The writer would have done the same after it.
        (insert, counts, "ALTER TABLE t DROP n, ADD m int", PASSES),
        (&after("SELECT id FROM u"), counts, add, PASSES),
        (&after("SELECT t.y FROM t, u"), counts, add, PASSES),
        (&after("SELECT FROM v"), counts, rename_w, PASSES),
        (&after("SELECT n FROM t"), counts, widen, PASSES),
        (&skips(6), counts, unkey, PASSES),
        ("DELETE FROM t WHERE id = 5", counts, unlink, PASSES),
        (&failing("INSERT INTO t VALUES (3, 1)"), counts, add, PASSES),
        (insert, counts, "REVOKE ALL ON t FROM web", PASSES),
    ] {
        for (begin, end, outcome) in [("", "", "ok"), ("BEGIN;", "; COMMIT", of_block)] {
            admin.batch_execute(PREMISES_SCHEMA)?;
            codes(&mut writer, &format!("BEGIN; {work}"));
            let migration =
                Migrating::start(&cluster, &[&format!("{begin} {read}; {change}{end}")])?;
            let case = format!("{work}, then {begin} {read}; {change}");
            assert_eq!(migration.conduct, conduct, "{case}");
            let outcomes = [codes(&mut writer, "SELECT 1; COMMIT"), migration.end()];
            assert_eq!(outcomes, ["ok ok", outcome], "{case}");
        }
    }
    Ok(())
}

#[test]
fn a_writer_relies_on_the_privileges_that_it_used() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute("CREATE ROLE web LOGIN")?;
    let mut web =
        Client::connect(&format!("postgresql://web@{}/weir", cluster.workers[2].sql()), NoTls)?;
    let (insert, counts) = ("INSERT INTO t (id, y) VALUES (2, 2)", "SELECT count(*) FROM t");
    for (table, expected) in [("t", "waits"), ("u", "passes")] {
        admin.batch_execute(PREMISES_SCHEMA)?;
        web.batch_execute("SET weir.consistency = 'strict'")?;
        web.batch_execute(&format!("BEGIN; {insert}"))?;
        let revoke = format!("{counts}; REVOKE ALL ON {table} FROM web");
        let migration = Migrating::start(&cluster, &[&revoke])?;
        assert_eq!(migration.conduct, expected, "{table}");
        assert_eq!([codes(&mut web, "COMMIT"), migration.end()], ["ok", "ok"], "{table}");
    }
    admin.batch_execute("CREATE VIEW gone AS SELECT 1; GRANT SELECT ON gone TO web")?;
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
        admin.batch_execute(&format!("{PREMISES_SCHEMA}; INSERT INTO u VALUES (1, 5)"))?;
        // It relies on what the migration changes, so it would be refused if the check counted as a read.
        writer.batch_execute(&format!("BEGIN; SELECT * FROM o WHERE id = 7; {work}"))?;
        admin.batch_execute(&format!("{migration}; COMMIT"))?;
        assert_eq!(codes(&mut writer, "COMMIT"), expected, "{work}");
    }
    // A write that comes first fails the migration, whose check has not seen it.
    for work in ["INSERT INTO u VALUES (3, 9)", "DELETE FROM t WHERE id = 5"] {
        admin.batch_execute(&format!("{PREMISES_SCHEMA}; INSERT INTO u VALUES (1, 5)"))?;
        admin.batch_execute(migration)?;
        writer.batch_execute(work)?;
        assert_eq!(codes(&mut admin, "COMMIT"), "40001", "{work}");
    }
    Ok(())
}

#[test]
fn a_transaction_with_ddl_fails_if_a_definition_that_it_used_has_changed() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    first.batch_execute("CREATE ROLE web")?;
    let with = |sql: &str| format!("{sql}; ALTER TABLE o ADD z int");
    let (insert, rename) = (with("INSERT INTO t (id) VALUES (2)"), "ALTER TABLE u RENAME w TO z");
    let view =
        "CREATE MATERIALIZED VIEW m WITH (key = 'y') AS SELECT y, count(*) FROM t GROUP BY y";
    for (work, change, expected) in [
        // One that has written rows is waited for, and so is one that may write what is renamed.
        (&*insert, "ALTER TABLE t ALTER y SET DEFAULT 2", "waits"),
        (&insert, "ALTER TABLE t DROP CONSTRAINT one", "waits"),
        (&insert, "ALTER TABLE t ADD z int", "waits"),
        (&with("SELECT FROM u"), rename, "waits"),
        (&with("SELECT * FROM u"), "ALTER TABLE u ADD z int", "40001"),
        (&with("SELECT FROM u"), "ALTER TABLE u ADD z int", "ok"),
        ("CREATE INDEX ON u (w)", rename, "40001"),
        ("CREATE VIEW every AS SELECT * FROM u", "ALTER TABLE u ADD z int", "40001"),
        (&with("DROP INDEX IF EXISTS later"), "CREATE INDEX later ON u (w)", "40001"),
        // Putting something back as it was is a change too.
        ("ALTER TABLE u ALTER w DROP DEFAULT", "ALTER TABLE u ALTER w SET DEFAULT 1", "40001"),
        ("DROP INDEX by_id; CREATE INDEX by_id ON o (id)", "DROP INDEX by_id", "40001"),
        (
            "ALTER TABLE u ALTER w SET DEFAULT 1; ALTER TABLE u ALTER w DROP DEFAULT",
            rename,
            "40001",
        ),
        ("CREATE VIEW brief AS SELECT FROM v; DROP VIEW brief", "DROP VIEW v", "40001"),
        (
            "CREATE TABLE brief (a int PRIMARY KEY); DROP TABLE brief",
            "CREATE SEQUENCE brief",
            "40001",
        ),
        (
            "CREATE TABLE new (a int PRIMARY KEY); CREATE INDEX ON new (a); ALTER TABLE new ADD b int",
            rename,
            "ok",
        ),
        ("GRANT SELECT ON u TO web", "DROP TABLE u CASCADE", "40001"),
        (&with("DELETE FROM u"), "ALTER TABLE c ADD u int REFERENCES u", "ok"),
        (
            "ALTER TABLE t DROP CONSTRAINT one; ALTER TABLE t ADD CONSTRAINT one UNIQUE (x)",
            "ALTER TABLE c ADD FOREIGN KEY (id) REFERENCES t (x)",
            "40001",
        ),
        ("CREATE VIEW ids AS SELECT count(*), max(id) FROM u", "ALTER TABLE u ADD z int", "ok"),
        // Indexes, stored tables and comments are no part of a definition.
        (&insert, "CREATE INDEX ON t (y)", "ok"),
        ("ALTER TABLE c ADD z int", "DROP INDEX spare", "ok"),
        (&insert, view, "ok"),
        (&insert, "COMMENT ON TABLE t IS 'new'", "ok"),
        (&insert, rename, "ok"),
        (&insert, "TRUNCATE u", "ok"),
        ("CREATE INDEX ON u (id)", rename, "ok"),
        (rename, "CREATE INDEX ON u (w)", "ok"),
    ] {
        second.batch_execute(PREMISES_SCHEMA)?;
        first.batch_execute(&format!("BEGIN; {work}"))?;
        let migration = Migrating::start(&cluster, &[change])?;
        assert_eq!(migration.conduct == "waits", expected == "waits", "{work}, then {change}");
        let outcomes = [codes(&mut first, "COMMIT"), migration.end()];
        assert_eq!(outcomes, [&expected.replace("waits", "ok"), "ok"], "{work}, then {change}");
    }
    // These wait for it only for a while.
    let new = "VIEW v AS SELECT w AS id FROM u";
    for change in
        [&format!("CREATE OR REPLACE {new}"), &format!("DROP VIEW v; CREATE {new}"), "DROP VIEW v"]
    {
        second.batch_execute(PREMISES_SCHEMA)?;
        first.batch_execute(&format!("BEGIN; {}", with("SELECT FROM v")))?;
        second.batch_execute(change)?;
        assert_eq!(codes(&mut first, "COMMIT"), "40001", "{change}");
    }
    Ok(())
}

#[test]
fn the_definitions_that_a_transaction_used_are_checked_where_it_is_published() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    client.batch_execute("CREATE VIEW v AS SELECT 1 AS n")?;
    let (_, _, held) = stalled(&cluster, "BEGIN; SELECT FROM v; CREATE INDEX ON t (a); COMMIT")?;
    client.batch_execute("CREATE OR REPLACE VIEW v AS SELECT 2 AS n")?;
    client.batch_execute(RESUME)?;
    assert_eq!(held.join().unwrap(), "40001");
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
fn a_copy_is_waited_for_or_takes_the_new_default() -> Result<()> {
    let cluster = cluster()?;
    let (mut loader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (set, rename) = ("ALTER TABLE t ALTER x SET DEFAULT 2", "ALTER TABLE t RENAME id TO k");
    let replace = "CREATE OR REPLACE VIEW v AS SELECT id + 1 AS id FROM u";
    for mode in ["auto", "staged"] {
        loader.batch_execute(&format!("SET weir.copy = '{mode}'"))?;
        for (begin, read, change, conduct, expected) in [
            ("", "t", set, "passes", "2"),
            ("", "t", &format!("{set}; ALTER TABLE t ALTER id TYPE bigint"), "passes", "2"),
            ("", "t", rename, "waits", "1"),
            ("", "o", rename, "waits", "1"),
            ("", "o", set, "passes", "2"),
            ("BEGIN; SELECT FROM m", "t", set, "waits", "1"),
            ("BEGIN; SELECT FROM m", "t", replace, "waits", "1"),
            ("BEGIN; SELECT FROM m", "o", replace, "waits", "1"),
        ] {
            let case = format!("{mode}: {begin}, then {read}; {change}");
            admin.batch_execute(RIVALS_SCHEMA)?;
            loader.batch_execute(begin)?;
            let mut copy = loader.copy_in("COPY t (id) FROM STDIN")?;
            let change = format!("SELECT count(*) FROM {read}; {change}");
            let migration = Migrating::start(&cluster, &[&change])?;
            assert_eq!(migration.conduct, conduct, "{case}");
            writeln!(copy, "2")?;
            let copied = code(copy.finish());
            assert_eq!(format!("{copied} {}", codes(&mut loader, "COMMIT")), "ok ok", "{case}");
            assert_eq!(migration.end(), "ok", "{case}");
            assert_eq!(rows(&mut admin, "SELECT x FROM t WHERE y IS NULL")?, expected, "{case}");
        }
    }
    Ok(())
}

#[test]
fn two_transactions_cannot_give_one_name_to_two_constraints() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    first.batch_execute("CREATE TABLE t (id int PRIMARY KEY, x int)")?;
    first.batch_execute("BEGIN; ALTER TABLE t ADD CONSTRAINT rule UNIQUE (x)")?;
    second.batch_execute("ALTER TABLE t ADD CONSTRAINT rule CHECK (x > 0)")?;
    assert_eq!(codes(&mut first, "COMMIT"), "40001");
    Ok(())
}

#[test]
fn a_write_that_fails_in_a_table_that_is_gone_is_told_so() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")?;
    writer.batch_execute("BEGIN; SELECT FROM t")?;
    admin.batch_execute("DROP TABLE t")?;
    assert_eq!(codes(&mut writer, "INSERT INTO t VALUES (1)"), "42P01");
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

    // A name that has come to mean something else is not resolved again.
    client.batch_execute("BEGIN; DROP TABLE u")?;
    admin.batch_execute("ALTER TABLE u RENAME TO v; ALTER TABLE other RENAME TO u")?;
    assert_eq!(codes(&mut client, "COMMIT; SELECT FROM u, v"), "40001 ok");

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
    let script = "BEGIN; SELECT FROM old; DROP TABLE old; CREATE INDEX ON t (a); COMMIT";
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
         CREATE TABLE p (id bigint PRIMARY KEY); INSERT INTO p VALUES (3);
         CREATE ROLE web LOGIN",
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
        "BEGIN; INSERT INTO t VALUES (-5, 99, NULL); COMMIT",
        "BEGIN; ALTER ROLE web PASSWORD 'x'; INSERT INTO t VALUES (-6, 99, -6); COMMIT",
        "TRUNCATE p CASCADE",
    ]
    .map(|write| meanwhile(&cluster, write).unwrap());
    // They are on their way by the time that these have been made.
    (0..50).try_for_each(|_| client.batch_execute("UPDATE t SET id = id WHERE id = 0"))?;
    token.cancel_query(NoTls)?;
    assert_eq!(migration.join().unwrap(), "57014");
    assert_eq!(writes.map(|w| w.join().unwrap()), ["ok", "ok", "ok ok ok", "ok ok ok ok", "ok"]);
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
    let mut open = Vec::new();
    for write in [
        "INSERT INTO t VALUES (-1, 99, -1)",
        "ALTER ROLE web PASSWORD 'x'; INSERT INTO t VALUES (-2, 99, -2)",
        "INSERT INTO t VALUES (-3, 1, -3); DELETE FROM p WHERE id = 1",
    ] {
        open.push_mut(connect(&cluster, 2)?).batch_execute(&format!("BEGIN; {write}"))?;
    }
    let script = "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p, ADD UNIQUE (b)";
    let (_, _, migration) = stalled(&cluster, script)?;
    let commit = |mut client: Client| thread::spawn(move || codes(&mut client, "COMMIT"));
    let commits = Vec::from_iter(open.into_iter().map(commit));
    client.batch_execute("INSERT INTO t VALUES (-4, 2, -4)")?;
    let skipped = meanwhile(&cluster, "INSERT INTO t VALUES (-5, 2, -4) ON CONFLICT DO NOTHING")?;
    (0..50).try_for_each(|_| client.batch_execute("UPDATE t SET id = id WHERE id = 0"))?;
    client.batch_execute(RESUME)?;
    assert_eq!([migration, skipped].map(|done| done.join().unwrap()), ["ok", "ok"]);
    let outcomes = Vec::from_iter(commits.into_iter().map(|c| c.join().unwrap()));
    assert_eq!(outcomes, ["23503"; 3]);
    assert_eq!(rows(&mut client, "SELECT id FROM t WHERE id < 0")?, "-4");
    Ok(())
}

#[test]
fn a_staged_copy_that_waited_for_a_new_column_gets_its_default() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    load(&mut client, 20_000)?;
    let (_, _, migration) = stalled(&cluster, "ALTER TABLE t ADD c int DEFAULT 7, ADD UNIQUE (b)")?;
    loader.batch_execute("SET weir.copy = 'staged'; BEGIN; SELECT FROM t WHERE id = 0")?;
    client.batch_execute(RESUME)?;
    assert_eq!(migration.join().unwrap(), "ok");
    let mut copy = loader.copy_in("COPY t FROM STDIN")?;
    writeln!(copy, "-1\t1\t-1")?;
    copy.finish()?;
    loader.batch_execute("COMMIT")?;
    assert_eq!(rows(&mut client, "SELECT c FROM t WHERE id = -1")?, "7");
    Ok(())
}

#[test]
fn two_transactions_cannot_make_a_circle_of_views() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    // Every one of these views has the same plan, before and after.
    first.batch_execute(
        "CREATE VIEW a AS SELECT 1 n; CREATE VIEW above_a AS SELECT n FROM a;
         CREATE VIEW b AS SELECT 1 n; CREATE VIEW above_b AS SELECT n FROM b",
    )?;
    first.batch_execute("BEGIN; CREATE OR REPLACE VIEW a AS SELECT n FROM above_b")?;
    second.batch_execute("BEGIN; CREATE OR REPLACE VIEW b AS SELECT n FROM above_a")?;
    assert_eq!([&mut first, &mut second].map(|client| codes(client, "COMMIT")), ["ok", "40001"]);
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
fn a_staged_copy_cannot_write_to_a_column_that_was_dropped() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    load(&mut client, 1)?;
    loader.batch_execute("SET weir.copy = 'staged'; BEGIN; SELECT FROM t WHERE id = 0")?;
    client.batch_execute("ALTER TABLE t DROP b")?;
    let mut copy = loader.copy_in("COPY t FROM STDIN")?;
    writeln!(copy, "-1\t1\t-1")?;
    assert_eq!(code(copy.finish()), "42703");
    Ok(())
}

#[test]
fn a_copy_does_not_get_past_a_constraint_that_went_with_its_column() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    for (mode, begin) in
        [("auto", ""), ("staged", ""), ("staged", "BEGIN; SELECT FROM t WHERE id = 0")]
    {
        admin.batch_execute(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE DEFAULT 2);
             INSERT INTO t VALUES (1, 2)",
        )?;
        loader.batch_execute(&format!("SET weir.copy = '{mode}'; {begin}"))?;
        let mut copy = loader.copy_in("COPY t (id, a) FROM STDIN")?;
        admin.batch_execute("ALTER TABLE t DROP a")?;
        writeln!(copy, "5\t2")?;
        assert_eq!(code(copy.finish()), "42703", "{mode} {begin}");
        loader.batch_execute("ROLLBACK")?;
    }
    Ok(())
}

#[test]
fn a_transaction_keeps_the_schema_in_which_its_first_statement_failed() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut client) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    client.batch_execute("BEGIN; SAVEPOINT s")?;
    assert_eq!(code(client.batch_execute("SELECT a FROM t")), "42703");
    admin.batch_execute("ALTER TABLE t ADD a int")?;
    client.batch_execute("ROLLBACK TO s")?;
    assert_eq!(code(client.batch_execute("SELECT a FROM t")), "42703");
    Ok(())
}

#[test]
fn a_copy_that_is_receiving_rows_is_carried_over_a_migration() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    let cases = [
        ("ADD c int DEFAULT 3", "ok", "1,2,null,3"),
        ("ALTER a TYPE bigint", "ok", "1,2,null"),
        ("RENAME a TO z", "ok", "1,2,null"),
        ("DROP b", "ok", "1,2"),
        ("DROP a", "42703", ""),
        ("ADD CHECK (a > 2)", "23514", ""),
        ("RENAME TO old; CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "ok", ""),
    ];
    for (mode, begin, end) in [("auto", "", ""), ("auto", "BEGIN", "COMMIT"), ("staged", "", "")] {
        loader.batch_execute(&format!("SET weir.copy = '{mode}'"))?;
        for (change, outcome, expected) in cases {
            client.batch_execute(
                "DROP TABLE IF EXISTS t, old; CREATE TABLE t (id int PRIMARY KEY, a int, b int)",
            )?;
            loader.batch_execute(begin)?;
            let mut copy = loader.copy_in("COPY t FROM STDIN")?;
            let migration = Migrating::start(&cluster, &[&format!("ALTER TABLE t {change}")])?;
            assert_eq!(migration.conduct == "waits", change.contains("RENAME"), "{change}");
            writeln!(copy, "1\t2\t\\N")?;
            assert_eq!(code(copy.finish()), outcome, "{mode} {begin} {change}");
            loader.batch_execute(end)?;
            assert_eq!(migration.end(), "ok");
            assert_eq!(rows(&mut client, "SELECT * FROM t")?, expected, "{mode} {begin} {change}");
        }
        assert_eq!(rows(&mut client, "SELECT * FROM old")?, "1,2,null");
        client.batch_execute("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n serial)")?;
        let mut copy = loader.copy_in("COPY t (id) FROM STDIN")?;
        client.batch_execute("ALTER TABLE t DROP n")?;
        writeln!(copy, "1")?;
        assert_eq!(code(copy.finish()), "ok", "{mode}");
    }
    Ok(())
}

#[test]
fn a_default_goes_on_drawing_from_a_sequence_that_is_dropped_meanwhile() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut writer) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    for (mode, begin) in ["auto", "staged"].into_iter().flat_map(|m| [(m, ""), (m, "BEGIN")]) {
        for (change, expected) in [
            ("DROP SEQUENCE s CASCADE", "1,1 2,2"),
            ("ALTER TABLE t DROP n; DROP SEQUENCE s", "1 2"),
        ] {
            admin.batch_execute(
                "DROP TABLE IF EXISTS t; CREATE SEQUENCE s;
                 CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT nextval('s'));
                 INSERT INTO t VALUES (1)",
            )?;
            writer.batch_execute(&format!("SET weir.copy = '{mode}'"))?;
            if !begin.is_empty() {
                writer.batch_execute("BEGIN; SELECT FROM t WHERE id = 0")?;
            }
            let mut copy = writer.copy_in("COPY t (id) FROM STDIN")?;
            admin.batch_execute(change)?;
            writeln!(copy, "2")?;
            assert_eq!(code(copy.finish()), "ok", "{mode} {begin} {change}");
            writer.batch_execute("COMMIT")?;
            assert_eq!(rows(&mut admin, "SELECT * FROM t ORDER BY id")?, expected);
        }
    }
    Ok(())
}

#[test]
fn a_lone_copy_fills_a_column_that_was_dropped_and_added_again() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    for mode in ["auto", "staged"] {
        loader.batch_execute(&format!("SET weir.copy = '{mode}'"))?;
        for (ty, outcome, expected) in
            [("int", "ok", "1,7"), ("bigint", "ok", "1,7"), ("date", "42703", "")]
        {
            admin.batch_execute(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, a int)",
            )?;
            let mut copy = loader.copy_in("COPY t (a, id) FROM STDIN")?;
            admin.batch_execute(&format!("ALTER TABLE t DROP a; ALTER TABLE t ADD a {ty}"))?;
            writeln!(copy, "7\t1")?;
            assert_eq!(code(copy.finish()), outcome, "{mode} {ty}");
            assert_eq!(rows(&mut admin, "SELECT * FROM t")?, expected, "{mode} {ty}");
        }
    }
    Ok(())
}

#[test]
fn a_staged_copy_is_told_that_a_table_which_its_transaction_read_is_gone() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut loader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    loader.batch_execute("SET weir.copy = 'staged'")?;
    for (before, after, expected) in
        [("DROP TABLE old", "", ["42P01", "ok"]), ("", "DROP TABLE old", ["ok", "42P01"])]
    {
        admin.batch_execute("CREATE TABLE old (id int PRIMARY KEY)")?;
        loader.batch_execute("BEGIN; SELECT FROM old")?;
        admin.batch_execute(before)?;
        let mut copy = loader.copy_in("COPY t FROM STDIN")?;
        writeln!(copy, "1")?;
        let copied = code(copy.finish());
        admin.batch_execute(after)?;
        assert_eq!([copied, codes(&mut loader, "COMMIT")], expected);
    }
    assert_eq!(rows(&mut admin, "SELECT * FROM t")?, "");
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

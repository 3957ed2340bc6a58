//! A transaction that is open during a migration has a place before it or after it.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use weir_harness::wait_for;

use crate::transactions::{codes, rows};
use crate::waits::{INSERT, Migrating, NEW_TABLE, ORDERS, TOTALS, unheard};
use crate::{cluster, code, connect, number};

const SCHEMA: &str = "DROP TABLE IF EXISTS t, u, o CASCADE; DROP VIEW IF EXISTS one;
    CREATE TABLE t (id int PRIMARY KEY, x int DEFAULT 1); CREATE TABLE o (id int PRIMARY KEY);
    CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 1);
    CREATE VIEW v AS SELECT n FROM u; CREATE VIEW next AS SELECT n + 1 AS n FROM u;
    CREATE MATERIALIZED VIEW m AS SELECT n FROM v; CREATE VIEW one AS SELECT 1 AS n";
const REPLACE: &str = "CREATE OR REPLACE VIEW v AS SELECT n + 1 AS n FROM u";
const SET_DEFAULT: &str = "ALTER TABLE t ALTER x SET DEFAULT 2";
const FROM_VIEW: &str = "INSERT INTO t SELECT 1, n FROM v";
const BY_DEFAULT: &str = "INSERT INTO t (id) VALUES (1)";

#[test]
fn a_transaction_does_not_move_past_a_constraint_that_a_savepoint_would_break() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (unique, refers) = ("ADD UNIQUE (n)", "ADD FOREIGN KEY (n) REFERENCES u");
    for (value, constraint, default, outcome) in [
        ("1", unique, "1", "23505"),
        ("NULL", "ALTER n SET NOT NULL", "1", "23502"),
        ("9", "ADD CHECK (n < 9)", "1", "23514"),
        ("9", refers, "1", "23503"),
        ("9", &format!("{refers} INITIALLY DEFERRED"), "1", "40001"),
        ("2", unique, "2", "ok"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!(
            "BEGIN; SAVEPOINT r; INSERT INTO u VALUES (2, {value}); SAVEPOINT s;
             INSERT INTO o VALUES (1); SAVEPOINT t; DELETE FROM u WHERE id = 2; SAVEPOINT u"
        ))?;
        admin.batch_execute(&format!("ALTER TABLE u {constraint}"))?;
        admin.batch_execute(SET_DEFAULT)?;
        let taken = rows(&mut writer, &format!("{BY_DEFAULT} RETURNING x"))?;
        assert_eq!(taken, default, "{value}, then {constraint}");
        // The new default has not waited for it, so no row may appear with the old one.
        assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{value}, then {constraint}");
    }
    Ok(())
}

#[test]
fn a_writer_that_its_own_rows_hold_back_commits_nothing_by_an_old_query_or_default() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let later = ["ALTER TABLE t ADD y int DEFAULT 1", "ALTER TABLE t ALTER y SET DEFAULT 2"];
    let (mend, undone) = ("DELETE FROM o WHERE id = 9", "ROLLBACK TO s; INSERT INTO o VALUES (1)");
    for (steps, rest, outcome, written) in [
        ([REPLACE, ""], format!("{FROM_VIEW}; {mend}"), "23514", ""),
        ([SET_DEFAULT, ""], format!("{BY_DEFAULT}; {mend}"), "23514", ""),
        (later, format!("{BY_DEFAULT}; {mend}"), "23514", ""),
        ([REPLACE, ""], format!("{mend}; {FROM_VIEW}"), "ok", "1,2"),
        ([REPLACE, ""], format!("{undone}; {FROM_VIEW}"), "ok", "1,2"),
        ([REPLACE, SET_DEFAULT], format!("INSERT INTO t VALUES (1, 7); {mend}"), "ok", "1,7"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute("BEGIN; SAVEPOINT s; INSERT INTO o VALUES (9)")?;
        admin.batch_execute("ALTER TABLE o ADD CHECK (id < 9)")?;
        steps.iter().try_for_each(|step| admin.batch_execute(step))?;
        writer.batch_execute(&rest)?;
        assert_eq!(codes(&mut writer, "COMMIT"), outcome, "{steps:?}, then {rest}");
        assert_eq!(rows(&mut admin, "TABLE t")?, written, "{steps:?}, then {rest}");
    }
    Ok(())
}

#[test]
fn a_writer_that_a_rival_holds_back_is_told_of_the_rival_and_not_of_the_new_default() -> Result<()>
{
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(SCHEMA)?;
    writer.batch_execute("BEGIN; TABLE u FOR UPDATE; INSERT INTO o VALUES (1)")?;
    ["UPDATE u SET n = 2", SET_DEFAULT].iter().try_for_each(|step| admin.batch_execute(step))?;
    writer.batch_execute(BY_DEFAULT)?;
    let error = writer.batch_execute("COMMIT").unwrap_err();
    let message = error.as_db_error().map(|it| it.message());
    assert_eq!(message, Some("could not serialize access due to concurrent update"));
    Ok(())
}

#[test]
fn a_block_that_a_later_migration_strands_still_moves_past_the_earlier_ones() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let later = ["ALTER TABLE t ADD y int DEFAULT 1", "ALTER TABLE t ALTER y SET DEFAULT 2"];
    let rebuild = ["ALTER TABLE t RENAME x TO old", "ALTER TABLE t ADD x int"];
    for (steps, write, written) in [
        ([REPLACE, ""], FROM_VIEW, "1,2"),
        ([SET_DEFAULT, ""], BY_DEFAULT, "1,2"),
        (later, BY_DEFAULT, "1,1,2"),
        (rebuild, "INSERT INTO t (id, x) VALUES (1, 7)", "1,1,7"),
    ] {
        for work in [STRANDED, "BEGIN; TABLE o"] {
            admin.batch_execute(SCHEMA)?;
            writer.batch_execute(work)?;
            steps.iter().chain([&STRAND]).try_for_each(|step| admin.batch_execute(step))?;
            assert_eq!(codes(&mut writer, &format!("{write}; COMMIT")), "ok ok", "{steps:?}");
            assert_eq!(rows(&mut admin, "TABLE t")?, written, "{work}, then {steps:?}");
        }
    }
    // It is then waited for on account of the views that it would find there.
    admin.batch_execute(SCHEMA)?;
    writer.batch_execute(STRANDED)?;
    let remake = "DROP VIEW v CASCADE; CREATE VIEW v AS TABLE next";
    let migration = Migrating::start(&cluster, &[remake, STRAND, REPLACE])?;
    assert_eq!(migration.conduct, "waits");
    assert_eq!(
        [codes(&mut writer, &format!("{FROM_VIEW}; COMMIT")), migration.end()],
        ["ok ok", "ok"]
    );
    Ok(())
}

#[test]
fn a_new_default_waits_for_a_stranded_writer_that_would_find_its_table_at_a_waypoint() -> Result<()>
{
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let rebuild = "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, x int DEFAULT 1)";
    for change in ["ALTER TABLE t ALTER y SET DEFAULT 2", SET_DEFAULT] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(STRANDED)?;
        let steps = [rebuild, STRAND, "ALTER TABLE t ADD y int DEFAULT 1", change];
        let migration = Migrating::start(&cluster, &steps)?;
        let outcome = codes(&mut writer, &format!("{BY_DEFAULT}; COMMIT"));
        assert_eq!((migration.conduct, &*outcome), ("waits", "ok ok"), "{change}");
        assert_eq!(migration.end(), "ok");
        assert_eq!(rows(&mut admin, "TABLE t")?, "1,1,1", "{change}");
    }
    Ok(())
}

#[test]
fn a_writer_moves_past_a_rival_before_an_error_would_hold_it_back() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (failing, error) in [("SELECT 1 / 0", "22012"), ("TABLE nothing", "42P01")] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute("BEGIN; UPDATE u SET n = 5; SAVEPOINT s")?;
        admin.batch_execute("BEGIN; TABLE u; ALTER TABLE t ADD y int; COMMIT")?;
        let rest = format!("{failing}; ROLLBACK TO s; COMMIT");
        assert_eq!(codes(&mut writer, &rest), format!("{error} ok ok"));
        assert_eq!(rows(&mut admin, "TABLE u")?, "1,5");
    }
    Ok(())
}

#[test]
fn a_writer_moves_past_a_replacement_before_an_error_would_hold_it_back() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (failing, error) in [("SELECT 1 / 0", "22012"), ("TABLE nothing", "42P01")] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute("BEGIN; INSERT INTO o VALUES (1); SAVEPOINT s")?;
        admin.batch_execute(REPLACE)?;
        let rest = format!("{failing}; ROLLBACK TO s; {FROM_VIEW}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), format!("{error} ok ok ok"));
        assert_eq!(rows(&mut admin, "TABLE t")?, "1,2", "{failing}");
    }
    Ok(())
}

#[test]
fn a_writer_with_an_open_cursor_does_not_move_on_merely_in_case_of_an_error() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(SCHEMA)?;
    writer.batch_execute(
        "BEGIN; INSERT INTO o VALUES (1); DECLARE c CURSOR FOR SELECT n FROM u WHERE id = 1; SAVEPOINT s",
    )?;
    admin.batch_execute(SET_DEFAULT)?;
    writer.batch_execute("INSERT INTO o VALUES (2)")?;
    admin.batch_execute("INSERT INTO u VALUES (2, 2)")?;
    assert_eq!(codes(&mut writer, "COMMIT"), "ok");
    Ok(())
}

#[test]
fn a_reader_does_not_move_to_a_waypoint_that_lacks_what_it_reads() -> Result<()> {
    let cluster = cluster()?;
    let (mut reader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (drop, restore, read) in [
        ("DROP VIEW one", "CREATE VIEW one AS SELECT 2 AS n", "TABLE one"),
        ("ALTER TABLE t DROP x", "ALTER TABLE t ADD x int", "SELECT x FROM t"),
    ] {
        admin.batch_execute(&format!("{SCHEMA}; {BY_DEFAULT}"))?;
        reader.batch_execute("BEGIN; TABLE o")?;
        [drop, STRAND, restore].iter().try_for_each(|step| admin.batch_execute(step))?;
        for _ in 0..2 {
            assert_eq!(rows(&mut reader, read)?, "1", "{drop}");
            // Nor does it for a statement that only the later change has outdated.
            reader.batch_execute("TABLE o")?;
        }
        reader.batch_execute("COMMIT")?;
    }
    Ok(())
}

#[test]
fn a_block_takes_a_new_query_that_has_other_columns() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let view = |columns| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW k WITH (key = 'id') AS SELECT {columns} FROM u"
        )
    };
    let (read, write) = ("SELECT * FROM k WHERE id = 1", "INSERT INTO o VALUES (1)");
    for (work, is_prepared) in [("TABLE o", false), (write, false), (write, true)] {
        admin.batch_execute(&format!("{SCHEMA}; {}", view("id, n")))?;
        let prepared = writer.prepare(read)?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        admin.batch_execute(&view("id, n + 1 AS n, 3 AS more"))?;
        match is_prepared {
            // As in PostgreSQL.
            true => assert_eq!(code(writer.query(&prepared, &[])), "0A000"),
            false => assert_eq!(rows(&mut writer, read)?, "1,2,3", "{work}"),
        }
        writer.batch_execute("COMMIT")?;
    }
    Ok(())
}

#[test]
fn a_stranded_writer_that_a_new_query_or_default_has_missed_is_refused_only_if_it_uses_the_old_one()
-> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let remake = "DROP VIEW v CASCADE; CREATE VIEW v AS TABLE next";
    for (change, write, outcome) in [
        (REPLACE, FROM_VIEW, "40001"),
        (remake, FROM_VIEW, "40001"),
        (SET_DEFAULT, BY_DEFAULT, "40001"),
        (REPLACE, BY_DEFAULT, "ok"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(STRANDED)?;
        admin.batch_execute(STRAND)?;
        unheard(&cluster, &mut admin, &[change])?;
        let rest = format!("{write}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), format!("ok {outcome}"), "{change}, then {write}");
    }
    Ok(())
}

#[test]
fn nor_past_a_key_that_its_rows_would_break_once_an_update_is_redone() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for client in [&mut writer, &mut admin] {
        client.batch_execute("SET weir.consistency = strict")?;
    }
    let (unique, refers) = ("u ADD UNIQUE (n)", "o ADD FOREIGN KEY (id) REFERENCES u (k)");
    for (insert, constraint, rival, expected) in [
        ("u VALUES (2, 2)", unique, "n = 2", ["1", "23505"]),
        ("o VALUES (1)", refers, "k = 2", ["1", "23503"]),
        ("u VALUES (2, 2)", unique, "edits = 5", ["2", "ok"]),
        ("o VALUES (1)", refers, "edits = 5", ["2", "ok"]),
    ] {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute("ALTER TABLE u ADD k int DEFAULT 1, ADD edits int DEFAULT 0")?;
        // An insert would look such a key up, and then no update of its table is redone.
        if constraint == refers {
            admin.batch_execute("ALTER TABLE u ADD UNIQUE (k)")?;
        }
        writer.batch_execute(&format!(
            "BEGIN; UPDATE u SET edits = edits + 1 WHERE id = 1; INSERT INTO {insert}"
        ))?;
        admin.batch_execute(&format!("ALTER TABLE {constraint}"))?;
        admin.batch_execute(&format!("UPDATE u SET {rival}"))?;
        admin.batch_execute(SET_DEFAULT)?;
        let taken = rows(&mut writer, &format!("{BY_DEFAULT} RETURNING x"))?;
        assert_eq!([taken, codes(&mut writer, "COMMIT")], expected, "{constraint}, then {rival}");
    }
    Ok(())
}

#[test]
fn nor_to_where_a_rival_has_broken_a_key_that_it_had_moved_past() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for client in [&mut writer, &mut admin] {
        client.batch_execute("SET weir.consistency = strict")?;
    }
    let (unique, refers) = ("u ADD UNIQUE (n)", "o ADD FOREIGN KEY (id) REFERENCES u");
    for (insert, constraint, rival, expected) in [
        ("u VALUES (2, 2)", unique, "INSERT INTO u VALUES (3, 2)", ["1", "23505"]),
        ("o VALUES (1)", refers, "DELETE FROM u", ["1", "23503"]),
        ("u VALUES (2, 2)", unique, "INSERT INTO u VALUES (3, 3)", ["2", "ok"]),
        ("o VALUES (1)", refers, "UPDATE u SET n = 3", ["2", "ok"]),
    ] {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute("DROP TABLE IF EXISTS w; CREATE TABLE w (id int PRIMARY KEY)")?;
        writer.batch_execute(&format!("BEGIN; INSERT INTO {insert}"))?;
        admin.batch_execute(&format!("ALTER TABLE {constraint}"))?;
        admin.batch_execute("ALTER TABLE w ALTER id SET DEFAULT 2")?;
        assert_eq!(rows(&mut writer, "INSERT INTO w DEFAULT VALUES RETURNING id")?, "2");
        admin.batch_execute(rival)?;
        admin.batch_execute(SET_DEFAULT)?;
        let taken = rows(&mut writer, &format!("{BY_DEFAULT} RETURNING x"))?;
        assert_eq!([taken, codes(&mut writer, "COMMIT")], expected, "{constraint}, then {rival}");
    }
    Ok(())
}

#[test]
fn a_replacement_waits_for_the_writers_that_have_read_the_view() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let built =
        "CREATE OR REPLACE MATERIALIZED VIEW m WITH (key = 'n') AS SELECT n FROM u GROUP BY n";
    let swap = "ALTER VIEW v RENAME TO old; ALTER VIEW next RENAME TO v";
    for (work, change, conduct) in [
        (FROM_VIEW, REPLACE, "waits"),
        ("INSERT INTO t SELECT 1, n FROM m", REPLACE, "waits"),
        ("TABLE m; INSERT INTO t VALUES (1, 1)", built, "waits"),
        (FROM_VIEW, swap, "waits"),
        (FROM_VIEW, "DROP VIEW v CASCADE; CREATE VIEW v AS TABLE next", "waits"),
        (FROM_VIEW, "ALTER VIEW v RENAME TO old", "waits"),
        (FROM_VIEW, "DROP VIEW v CASCADE", "waits"),
        ("INSERT INTO t SELECT 1, n FROM m", "DROP MATERIALIZED VIEW m", "waits"),
        (FROM_VIEW, "DROP VIEW one; ALTER VIEW next RENAME TO other", "passes"),
        (FROM_VIEW, built, "passes"),
        ("INSERT INTO t SELECT 1, n FROM u", REPLACE, "passes"),
    ] {
        let case = format!("{work}, then {change}");
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        let migration = Migrating::start(&cluster, &[change])?;
        assert_eq!(migration.conduct, conduct, "{case}");
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{case}");
        assert_eq!(rows(&mut admin, "TABLE t")?, "1,1", "{case}");
    }
    // That is so for longer than it waits for a reader, and others read and write meanwhile.
    admin.batch_execute(SCHEMA)?;
    writer.batch_execute(&format!("BEGIN; {FROM_VIEW}"))?;
    assert_eq!(codes(&mut admin, &format!("SET lock_timeout = 3000; {REPLACE}")), "ok 55P03");
    let migration = Migrating::start(&cluster, &[REPLACE])?;
    admin.batch_execute("RESET lock_timeout; BEGIN; INSERT INTO o TABLE v; COMMIT")?;
    assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"]);
    Ok(())
}

#[test]
fn a_change_waits_for_as_long_as_a_writer_is_open_that_could_not_move_past_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (stranded, add) = ("INSERT INTO o VALUES (1); TABLE o", "ALTER TABLE o ADD y int");
    let ignorant = "ALTER TABLE t ADD y int DEFAULT 1";
    for (work, earlier, change, rest) in [
        (FROM_VIEW, "", "DROP VIEW v CASCADE", "TABLE v"),
        (stranded, add, REPLACE, FROM_VIEW),
        (stranded, add, SET_DEFAULT, BY_DEFAULT),
        (BY_DEFAULT, ignorant, "ALTER TABLE t ALTER y SET DEFAULT 2", "TABLE o"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        admin.batch_execute(earlier)?;
        // That is longer than it waits for a latecomer.
        let impatient = format!("SET lock_timeout = 3000; {change}");
        assert_eq!(codes(&mut connect(&cluster, 1)?, &impatient), "ok 55P03", "{change}");
        let migration = Migrating::start(&cluster, &[change])?;
        let written = codes(&mut writer, &format!("{rest}; COMMIT"));
        assert_eq!([written, migration.end()], ["ok ok", "ok"], "{change}");
        assert_eq!(rows(&mut admin, "SELECT id, x FROM t")?, "1,1", "{change}");
    }
    Ok(())
}

/// A writer that cannot move on after [`STRAND`].
const STRANDED: &str = "BEGIN; INSERT INTO o VALUES (1) RETURNING *";
const STRAND: &str = "ALTER TABLE o ADD y int";

#[test]
fn a_writer_that_cannot_move_on_holds_up_no_drop_or_rename_and_does_not_find_the_view() -> Result<()>
{
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (drop, rename) = ("DROP VIEW v CASCADE", "ALTER VIEW v RENAME TO old");
    admin.batch_execute("SET lock_timeout = 3000")?;
    for (change, rest, outcome, written) in [
        (drop, BY_DEFAULT, "ok", "1,1"),
        (drop, FROM_VIEW, "42P01", ""),
        (drop, "TABLE m", "42P01", ""),
        (rename, FROM_VIEW, "42P01", ""),
        // A view above means what it did.
        (rename, "INSERT INTO t SELECT 1, n FROM m", "ok", "1,1"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("{STRANDED}; SAVEPOINT s"))?;
        [STRAND, change].iter().try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, rest), outcome, "{change}, then {rest}");
        if outcome != "ok" {
            writer.batch_execute("ROLLBACK TO s")?;
        }
        writer.batch_execute("COMMIT")?;
        assert_eq!(rows(&mut admin, "TABLE t")?, written, "{change}, then {rest}");
        assert_eq!(rows(&mut admin, "SELECT id FROM o")?, "1");
    }
    Ok(())
}

#[test]
fn a_name_is_not_used_again_while_such_a_writer_knows_a_view_by_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute("SET lock_timeout = 3000")?;
    for again in [
        "CREATE VIEW v AS TABLE next",
        "ALTER VIEW next RENAME TO v",
        "CREATE MATERIALIZED VIEW v WITH (key = 'n') AS SELECT n FROM u GROUP BY n",
        "CREATE INDEX ON u (n); CREATE VIEW v AS TABLE next",
        "CREATE TABLE v (n int PRIMARY KEY)",
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(STRANDED)?;
        [STRAND, "DROP VIEW v CASCADE"].iter().try_for_each(|step| admin.batch_execute(step))?;
        let migration = Migrating::start(&cluster, &[again])?;
        assert_eq!(migration.conduct, "waits", "{again}");
        assert_eq!(codes(&mut writer, &format!("{FROM_VIEW}; ROLLBACK")), "42P01 ok", "{again}");
        assert_eq!(migration.end(), "ok");
    }
    Ok(())
}

#[test]
fn a_change_does_not_wait_for_such_a_writer_if_that_could_not_use_the_old_one() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute("CREATE ROLE web LOGIN")?;
    let url = format!("postgresql://web@{}/weir", cluster.workers[0].sql());
    let mut web = postgres::Client::connect(&url, postgres::NoTls)?;
    let mut root = connect(&cluster, 0)?;
    let later_view = "CREATE VIEW later AS TABLE u";
    let later_column = ["ALTER TABLE t ADD y int", "ALTER TABLE t ALTER y SET DEFAULT 2"];
    let later_table = "CREATE TABLE later (id int PRIMARY KEY, x int)";
    for (grant, steps, conduct) in [
        ("", [later_view, "CREATE OR REPLACE VIEW later AS SELECT * FROM u WHERE n > 1"], "passes"),
        ("", [later_view, "DROP VIEW later; CREATE VIEW later AS TABLE v"], "passes"),
        ("", [later_table, "ALTER TABLE later ALTER x SET DEFAULT 2"], "passes"),
        ("SELECT ON next", ["", REPLACE], "passes"),
        ("SELECT ON next", ["DROP VIEW v CASCADE", "CREATE VIEW v AS TABLE next"], "passes"),
        ("SELECT ON v", ["", "DROP VIEW v CASCADE; CREATE VIEW v AS TABLE next"], "waits"),
        ("SELECT ON m", ["", REPLACE], "waits"),
        ("UPDATE ON t", later_column, "passes"),
        ("INSERT ON t", later_column, "waits"),
    ] {
        admin.batch_execute(SCHEMA)?;
        if !grant.is_empty() {
            admin.batch_execute(&format!("GRANT ALL ON o TO web; GRANT {grant} TO web"))?;
        }
        let writer = if grant.is_empty() { &mut root } else { &mut web };
        writer.batch_execute(STRANDED)?;
        admin.batch_execute(STRAND)?;
        let migration = Migrating::start(&cluster, &steps)?;
        assert_eq!(migration.conduct, conduct, "{grant}: {steps:?}");
        assert_eq!([codes(writer, "COMMIT"), migration.end()], ["ok", "ok"], "{steps:?}");
    }
    Ok(())
}

#[test]
fn a_block_that_has_come_to_a_view_after_it_had_gone_can_only_read() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (first, rest, outcome) in [
        ("TABLE o", "TABLE u; COMMIT", "ok ok"),
        ("TABLE o", "INSERT INTO t VALUES (1, 1); COMMIT", "42P01 ok"),
        ("TABLE o", "ALTER TABLE t ADD y int; COMMIT", "ok 42P01"),
        ("TABLE o", "ALTER TABLE t ADD y int; TABLE o; COMMIT", "ok ok 42P01"),
        // In PostgreSQL the drop would still be waiting for this one.
        ("TABLE v", "INSERT INTO t VALUES (1, 1); COMMIT", "ok ok"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("BEGIN; {first}"))?;
        admin.batch_execute("DROP VIEW v CASCADE")?;
        assert_eq!(rows(&mut writer, "TABLE v")?, "1");
        assert_eq!(codes(&mut writer, rest), outcome, "{first}, then {rest}");
    }
    Ok(())
}

#[test]
fn a_block_that_has_read_by_a_name_that_had_gone_gets_that_error_for_writing_the_table()
-> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (of_table, of_column) = ("ALTER TABLE a RENAME TO b", "ALTER TABLE a RENAME n TO m");
    for (rename, write, outcome) in [
        (of_table, "INSERT INTO a VALUES (1, 1)", "ok 42P01 ok"),
        (of_column, "INSERT INTO a (id, n) VALUES (1, 1)", "ok 42703 ok"),
        (of_table, "INSERT INTO other VALUES (1)", "ok ok ok"),
    ] {
        admin.batch_execute(
            "DROP TABLE IF EXISTS a, b, other;
             CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE other (id int PRIMARY KEY)",
        )?;
        writer.batch_execute("BEGIN; TABLE other")?;
        admin.batch_execute(rename)?;
        let rest = format!("SELECT n FROM a; {write}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), outcome, "{rename}, then {write}");
    }
    Ok(())
}

#[test]
fn a_rollback_past_a_read_by_a_name_that_had_gone_takes_its_error_back() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (read, outcome) in
        [("SAVEPOINT s; TABLE a", "ok ok ok ok ok"), ("TABLE a; SAVEPOINT s", "ok ok ok 42P01 ok")]
    {
        admin.batch_execute(
            "DROP TABLE IF EXISTS a, b, parent, other;
             CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE parent (id int PRIMARY KEY);
             CREATE TABLE a (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
             INSERT INTO parent VALUES (1)",
        )?;
        writer.batch_execute("BEGIN; TABLE other")?;
        admin.batch_execute("ALTER TABLE a RENAME TO b")?;
        let rest = format!("{read}; ROLLBACK TO s; DELETE FROM parent; COMMIT");
        assert_eq!(codes(&mut writer, &rest), outcome, "{read}");
    }
    Ok(())
}

#[test]
fn writers_that_each_drop_the_view_that_the_other_has_read_do_not_deadlock() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    first.batch_execute(SCHEMA)?;
    first.batch_execute("BEGIN; INSERT INTO o TABLE one; DROP VIEW next")?;
    second.batch_execute("BEGIN; INSERT INTO t (id) TABLE next; DROP VIEW one")?;
    let other = thread::spawn(move || codes(&mut second, "COMMIT"));
    let mut outcomes = [codes(&mut first, "COMMIT"), other.join().unwrap()];
    outcomes.sort();
    assert_eq!(outcomes, ["40001", "ok"]);
    Ok(())
}

#[test]
fn a_writer_that_comes_to_a_view_after_it_has_gone_does_not_find_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for change in ["DROP VIEW v CASCADE", "ALTER VIEW v RENAME TO old"] {
        for (work, rest, outcome) in [
            ("INSERT INTO o VALUES (1)", "TABLE v", "42P01"),
            ("TABLE o", FROM_VIEW, "42P01"),
            // One that only reads keeps its snapshot.
            ("TABLE o", "TABLE v", "ok"),
        ] {
            admin.batch_execute(SCHEMA)?;
            writer.batch_execute(&format!("BEGIN; {work}"))?;
            admin.batch_execute(change)?;
            assert_eq!(codes(&mut writer, rest), outcome, "{work}, {change}, {rest}");
            writer.batch_execute("ROLLBACK")?;
        }
    }
    Ok(())
}

#[test]
fn a_writer_moves_past_a_replacement_before_it_uses_what_would_hold_it_back() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (change, write) in [(REPLACE, FROM_VIEW), (SET_DEFAULT, BY_DEFAULT)] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute("BEGIN; INSERT INTO o VALUES (1)")?;
        admin.batch_execute(&format!("{change}; ALTER TABLE u ADD y int"))?;
        assert_eq!(codes(&mut writer, &format!("TABLE u; {write}; COMMIT")), "ok ok ok");
        assert_eq!(rows(&mut admin, "TABLE t")?, "1,2", "{change}");
    }
    Ok(())
}

#[test]
fn a_block_that_has_only_read_holds_no_change_up_for_long_and_is_not_failed() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let add = "ALTER TABLE o ADD y int";
    for (read, steps, write) in
        [("TABLE v", [add, REPLACE], FROM_VIEW), ("TABLE o", [add, SET_DEFAULT], BY_DEFAULT)]
    {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("BEGIN; {read}"))?;
        steps.iter().try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut writer, &format!("{write}; COMMIT")), "ok ok", "{write}");
    }
    Ok(())
}

#[test]
fn a_block_that_comes_to_a_view_after_its_replacement_takes_the_new_query() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for change in [
        REPLACE,
        "ALTER VIEW v RENAME TO old; ALTER VIEW next RENAME TO v",
        "DROP VIEW v CASCADE; CREATE VIEW v AS TABLE next",
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute("BEGIN; INSERT INTO o VALUES (1)")?;
        admin.batch_execute(change)?;
        assert_eq!(codes(&mut writer, &format!("{FROM_VIEW}; COMMIT")), "ok ok", "{change}");
        assert_eq!(rows(&mut admin, "TABLE t")?, "1,2", "{change}");
    }
    Ok(())
}

#[test]
fn a_writer_is_refused_if_it_was_missed_by_the_new_default_of_a_column_that_it_does_not_know()
-> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (add, change) =
        ("ALTER TABLE t ADD y int DEFAULT 1", "ALTER TABLE t ALTER y SET DEFAULT 2");
    let (at_once, inserted) = (format!("{add}; {change}"), format!("BEGIN; {BY_DEFAULT}"));
    let insert = format!("{BY_DEFAULT}; COMMIT");
    for (work, before, missing, rest, outcome) in [
        (STRANDED, add, change, &*insert, "ok 40001"),
        (&*inserted, add, change, "COMMIT", "40001"),
        // These two would not have waited for it.
        (&*inserted, "", &*at_once, "COMMIT", "ok"),
        ("BEGIN; TABLE o", add, change, &*insert, "ok ok"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(work)?;
        [STRAND, before].iter().try_for_each(|step| admin.batch_execute(step))?;
        unheard(&cluster, &mut admin, &[missing])?;
        // The writer's worker has now seen the change, and has been given more entries since than it keeps.
        let mut other = connect(&cluster, 0)?;
        other
            .batch_execute("CREATE TABLE IF NOT EXISTS long (id serial PRIMARY KEY, body text)")?;
        let fill = "INSERT INTO long (body) SELECT repeat('x', 1000000) FROM generate_series(1, 5)";
        (0..8).try_for_each(|_| other.batch_execute(fill))?;
        assert_eq!(codes(&mut writer, rest), outcome, "{work}, then {missing}");
    }
    Ok(())
}

#[test]
fn so_is_one_that_has_moved_on_to_that_column_or_has_put_its_row_in_the_place_of_another()
-> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let again = "DELETE FROM t; INSERT INTO t VALUES (9, 5)";
    for (work, moves) in [(BY_DEFAULT, true), (again, true), (again, false)] {
        admin.batch_execute(&format!("{SCHEMA}; INSERT INTO t VALUES (9)"))?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        admin.batch_execute("ALTER TABLE t ADD y int DEFAULT 1")?;
        if moves {
            admin.batch_execute("ALTER TABLE o ALTER id TYPE bigint")?;
            writer.batch_execute("INSERT INTO o VALUES (1)")?;
            assert_eq!(rows(&mut writer, "SELECT y FROM t WHERE id = 9")?, "1");
        }
        unheard(&cluster, &mut admin, &["ALTER TABLE t ALTER y SET DEFAULT 2"])?;
        assert_eq!(codes(&mut writer, "COMMIT"), "40001", "{work}, {moves}");
    }
    Ok(())
}

#[test]
fn with_no_fault_the_new_default_of_a_new_column_fails_no_writer() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (other, dropped) = ("INSERT INTO o VALUES (1)", &["DROP DEFAULT"][..]);
    for (work, changes, rest, written) in [
        ("UPDATE t SET id = 5", dropped, "", "5,1"),
        ("UPDATE t SET id = 5", &["SET DEFAULT 2"], BY_DEFAULT, "1,2 5,1"),
        (other, &["SET DEFAULT 2", "SET DEFAULT 1"], BY_DEFAULT, "1,1 9,1"),
        (other, &["SET DEFAULT 2"], &*format!("TABLE t; {BY_DEFAULT}"), "1,2 9,1"),
    ] {
        admin.batch_execute(&format!("{SCHEMA}; INSERT INTO t VALUES (9)"))?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        admin.batch_execute("ALTER TABLE t ADD y int DEFAULT 1")?;
        for change in changes {
            admin.batch_execute(&format!("ALTER TABLE t ALTER y {change}"))?;
        }
        writer.batch_execute(rest)?;
        assert_eq!(codes(&mut writer, "COMMIT"), "ok", "{work}, then {changes:?}");
        assert_eq!(rows(&mut admin, "SELECT id, y FROM t ORDER BY id")?, written, "{work}");
    }
    Ok(())
}

#[test]
fn a_computed_default_moves_no_writer_to_where_it_would_fail() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{SCHEMA}; INSERT INTO u VALUES (2, 2)"))?;
    writer.batch_execute(
        "BEGIN; INSERT INTO o VALUES (1); DECLARE c CURSOR FOR SELECT id FROM u WHERE id = 1",
    )?;
    admin.batch_execute("ALTER TABLE t ADD y timestamptz DEFAULT now()")?;
    writer.batch_execute("TABLE t")?;
    admin.batch_execute("UPDATE u SET n = 7 WHERE id = 2")?;
    assert_eq!(codes(&mut writer, "COMMIT"), "ok");

    let add = "ALTER TABLE t ADD CONSTRAINT k UNIQUE (x)";
    admin.batch_execute(add)?;
    writer.batch_execute("BEGIN; INSERT INTO o VALUES (2)")?;
    for step in
        ["ALTER TABLE t DROP CONSTRAINT k", "ALTER TABLE o ADD at timestamptz DEFAULT now()", add]
    {
        admin.batch_execute(step)?;
    }
    let upsert = "INSERT INTO t (id, x) VALUES (5, 1) ON CONFLICT (x) DO NOTHING; COMMIT";
    assert_eq!(codes(&mut writer, upsert), "ok ok");
    Ok(())
}

#[test]
fn a_writer_that_a_new_query_or_default_has_missed_is_refused() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (work, change) in [
        (FROM_VIEW, REPLACE),
        ("TABLE m; INSERT INTO o VALUES (1)", REPLACE),
        ("INSERT INTO o TABLE one", "CREATE OR REPLACE VIEW one AS SELECT 2 AS n"),
        (BY_DEFAULT, SET_DEFAULT),
        (FROM_VIEW, "DROP VIEW v CASCADE"),
        (FROM_VIEW, "ALTER VIEW v RENAME TO old"),
    ] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("BEGIN; {work}"))?;
        unheard(&cluster, &mut admin, &[change])?;
        // Nothing that it does afterwards makes it a latecomer.
        let rest = "INSERT INTO t (id) SELECT 2 FROM v; COMMIT";
        assert_eq!(codes(&mut writer, rest), "ok 40001", "{work}");
    }
    for mode in ["auto", "staged"] {
        admin.batch_execute(SCHEMA)?;
        writer.batch_execute(&format!("SET weir.copy = '{mode}'"))?;
        writer.batch_execute("BEGIN; TABLE v")?;
        let mut copy = writer.copy_in("COPY o FROM STDIN")?;
        writeln!(copy, "1")?;
        copy.finish()?;
        unheard(&cluster, &mut admin, &[REPLACE])?;
        // A load may also have ended because its worker was marked down.
        assert_ne!(codes(&mut writer, "COMMIT"), "ok", "{mode}");
        assert_eq!(rows(&mut admin, "TABLE o")?, "", "{mode}");
    }
    Ok(())
}

#[test]
fn a_statement_or_a_batch_that_a_replacement_overtakes_is_run_again() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    // Each is bound, and then takes its time. If it ends first, its row is there already.
    let slow = "INSERT INTO t SELECT 1, min(n) FROM v, generate_series(1, 2000) a, generate_series(1, 2000) b WHERE (a + b) % 7 > n";
    let paused = "TABLE v; SELECT pg_sleep(1); INSERT INTO t SELECT 1, n FROM v";
    let remake = "DROP VIEW v CASCADE; CREATE VIEW v AS TABLE next";
    for (write, change) in [(slow, REPLACE), (paused, REPLACE), (slow, remake), (paused, remake)] {
        admin.batch_execute(SCHEMA)?;
        let mut writer = connect(&cluster, 0)?;
        let written = thread::spawn(move || code(writer.batch_execute(write)));
        admin.batch_execute("SELECT pg_sleep(0.2)")?;
        admin.batch_execute(change)?;
        let expected = if rows(&mut admin, "TABLE t")? == "1,1" { "1,1" } else { "1,2" };
        assert_eq!(written.join().unwrap(), "ok");
        assert_eq!(rows(&mut admin, "TABLE t")?, expected, "{write}, then {change}");
    }
    Ok(())
}

#[test]
fn replacements_that_follow_each_other_do_not_starve_a_batch() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{SCHEMA}; CREATE SEQUENCE runs"))?;
    let batch = "TABLE v; SELECT pg_sleep(0.3); INSERT INTO t SELECT nextval('runs'), n FROM v";
    let written = thread::spawn(move || code(writer.batch_execute(batch)));
    for n in (2..).take_while(|_| !written.is_finished()) {
        admin.batch_execute(&format!("{REPLACE} WHERE n < {n}"))?;
    }
    assert_eq!(written.join().unwrap(), "ok");
    // Precedence comes after eight losses, and is of no use to one that is stopped at a gate.
    let runs = number(&mut admin, "SELECT id::int8 FROM t")?;
    assert!(runs <= 8, "it ran {runs} times");
    Ok(())
}

#[test]
fn replacements_end_among_blocks_that_always_overlap_and_fail_none() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute(SCHEMA)?;
    let is_over = AtomicBool::new(false);
    let write = |worker: usize| -> Result<()> {
        let mut client = connect(&cluster, worker)?;
        for count in (1..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            client.batch_execute("BEGIN; TABLE v; SELECT pg_sleep(0.02)")?;
            client.batch_execute(&format!("INSERT INTO o VALUES ({count}0{worker})"))?;
            client.batch_execute("SELECT pg_sleep(0.02); COMMIT")?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let writers = [0, 1, 2].map(|worker| scope.spawn(move || write(worker)));
        let started = wait_for("writes", || {
            ensure!(number(&mut admin, "SELECT count(*) FROM o")? > 3, "too few");
            Ok(())
        });
        let replace = |n| admin.batch_execute(&format!("{REPLACE} WHERE n < {n}"));
        let replaced = started.and_then(|()| Ok((2..5).try_for_each(replace)?));
        is_over.store(true, Ordering::Relaxed);
        writers.into_iter().try_for_each(|it| it.join().unwrap()).and(replaced)
    })
}

#[test]
fn a_rename_waits_a_while_for_a_block_that_has_read_the_catalog() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    writer.batch_execute("BEGIN; SELECT count(*) FROM pg_class")?;
    let began = Instant::now();
    NEW_TABLE.iter().try_for_each(|step| admin.batch_execute(step))?;
    assert!(began.elapsed() >= Duration::from_secs(2));
    assert_eq!(codes(&mut writer, &format!("{INSERT}; COMMIT")), "ok ok");
    assert_eq!(rows(&mut admin, TOTALS)?, "1,10 2,20");
    Ok(())
}

#[test]
fn a_key_stays_deferred_under_a_new_name() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let rename = "ALTER TABLE o RENAME CONSTRAINT k TO l";
    for (own, others) in [(rename, ""), ("", rename)] {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute(
            "ALTER TABLE o ADD CONSTRAINT k FOREIGN KEY (id) REFERENCES t DEFERRABLE",
        )?;
        writer.batch_execute(&format!("BEGIN; SET CONSTRAINTS k DEFERRED; {own}"))?;
        admin.batch_execute(others)?;
        // That has it move on.
        admin.batch_execute(SET_DEFAULT)?;
        let rest =
            format!("INSERT INTO t VALUES (2); INSERT INTO o VALUES (1); {BY_DEFAULT}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), "ok ok ok ok", "{own}");
    }
    Ok(())
}

//! A transaction that is open while a view is replaced has a place before that or after it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Result, ensure};
use weir_harness::wait_for;

use crate::transactions::{codes, rows};
use crate::waits::Migrating;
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
    // That is so for as long as the writer is open, and others read and write meanwhile.
    admin.batch_execute(SCHEMA)?;
    writer.batch_execute(&format!("BEGIN; {FROM_VIEW}"))?;
    assert_eq!(codes(&mut admin, &format!("SET lock_timeout = 3000; {REPLACE}")), "ok 55P03");
    let migration = Migrating::start(&cluster, &[REPLACE])?;
    admin.batch_execute("RESET lock_timeout; BEGIN; INSERT INTO o TABLE v; COMMIT")?;
    assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"]);
    Ok(())
}

#[test]
fn writers_that_each_drop_the_view_that_the_other_has_read_are_found_deadlocked() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    first.batch_execute(SCHEMA)?;
    first.batch_execute("BEGIN; INSERT INTO o TABLE one; DROP VIEW next")?;
    second.batch_execute("BEGIN; INSERT INTO t (id) TABLE next; DROP VIEW one")?;
    let other = thread::spawn(move || codes(&mut second, "COMMIT"));
    let mut outcomes = [codes(&mut first, "COMMIT"), other.join().unwrap()];
    outcomes.sort();
    assert_eq!(outcomes, ["40P01", "ok"]);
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
            ("TABLE o", "TABLE v", "42P01"),
            // One that cannot write keeps its snapshot.
            ("SET TRANSACTION READ ONLY; TABLE o", "TABLE v", "ok"),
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
    // Read locks come after eight losses, and are of no use to one that is stopped at a gate.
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
        // Unless this waits for it, it has the transaction refreshed.
        let default = Migrating::start(&cluster, &[SET_DEFAULT])?;
        let rest =
            format!("INSERT INTO t VALUES (2); INSERT INTO o VALUES (1); {BY_DEFAULT}; COMMIT");
        assert_eq!(codes(&mut writer, &rest), "ok ok ok ok", "{own}");
        assert_eq!(default.end(), "ok");
    }
    Ok(())
}

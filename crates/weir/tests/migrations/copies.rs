//! The copy of a column leaves behind nobody whom PostgreSQL's `ADD COLUMN` would have waited for.

use std::io::Write;
use std::thread;

use anyhow::{Result, ensure};
use weir_harness::wait_for;

use crate::transactions::{codes, rows};
use crate::waits::{INSERT, Migrating, ORDERS};
use crate::{cluster, code, connect};

const ADD: &str = "ALTER TABLE orders ADD sum bigint";
const COPY: &str = "UPDATE orders SET sum = total";
const SUMS: &str = "SELECT id, sum FROM orders ORDER BY id";

#[test]
fn a_migration_whose_client_sends_the_rows_back_does_not_commit_without_an_older_write()
-> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (read, save) = ("TABLE orders", "UPDATE orders SET total = 10, sum = 10 WHERE id = 1");
    let page = "SELECT * FROM orders WHERE id > 0 ORDER BY id LIMIT 1000";
    let upsert =
        "INSERT INTO orders (id, sum) VALUES (1, 10) ON CONFLICT (id) DO UPDATE SET sum = 10";
    let side = "CREATE TABLE new (id int PRIMARY KEY REFERENCES orders, sum bigint)";
    for steps in [
        ["BEGIN", ADD, read, save, "COMMIT"],
        ["BEGIN", ADD, page, save, "COMMIT"],
        ["BEGIN", ADD, read, upsert, "COMMIT"],
        ["BEGIN", side, read, "INSERT INTO new VALUES (1, 10)", "COMMIT"],
    ] {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
        // Its client fails it if it is not shown both rows.
        let read = format!("SELECT 1 / (count(*) = 2)::int FROM ({}) shown", steps[2]);
        let migration =
            Migrating::start(&cluster, &[steps[0], steps[1], &read, steps[3], steps[4]])?;
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{steps:?}");
    }
    Ok(())
}

#[test]
fn a_copy_waits_though_it_deletes_the_rows_and_inserts_them_again() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let again = "WITH gone AS (DELETE FROM orders RETURNING id, total)
                 INSERT INTO orders SELECT id, total, total FROM gone";
    for steps in [&[ADD, again][..], &["BEGIN", ADD, again, "COMMIT"]] {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
        let migration = Migrating::start(&cluster, steps)?;
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{steps:?}");
        assert_eq!(rows(&mut admin, SUMS)?, "1,10 2,20", "{steps:?}");
    }
    Ok(())
}

#[test]
fn a_copy_waits_for_an_autocommit_write_that_is_running() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    admin.batch_execute(ORDERS)?;
    admin.batch_execute("SELECT pg_advisory_lock(1)")?;
    let held = "INSERT INTO orders (id, total) SELECT 2, 20 FROM pg_advisory_xact_lock(1)";
    let write = thread::spawn(move || code(writer.batch_execute(held)));
    wait_for("the write to wait", || {
        ensure!(rows(&mut admin, "SELECT count(*) FROM pg_locks WHERE NOT granted")? == "1");
        Ok(())
    })?;
    let migration = Migrating::start(&cluster, &[ADD, COPY])?;
    assert_eq!(migration.conduct, "waits");
    admin.batch_execute("SELECT pg_advisory_unlock(1)")?;
    assert_eq!([write.join().unwrap(), migration.end()], ["ok", "ok"]);
    assert_eq!(rows(&mut admin, SUMS)?, "1,10 2,20");
    Ok(())
}

/// Replaces a column while a paused worker is receiving rows for it. Gives the errors of the copies that were refused.
fn replace_a_column_under_paused_copies() -> Result<Vec<String>> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute(ORDERS)?;
    let (staged, block) = ("SET weir.copy = 'staged'", "BEGIN; TABLE archive");
    let firsts = ["", staged, "BEGIN", block, &format!("{block}; {staged}")];
    let (mut writers, mut copies) = (Vec::new(), Vec::new());
    for (n, first) in firsts.iter().enumerate() {
        admin.batch_execute(&format!("CREATE TABLE t{n} (id int PRIMARY KEY, total int)"))?;
        writers.push_mut(connect(&cluster, 0)?).batch_execute(first)?;
    }
    for (n, writer) in writers.iter_mut().enumerate() {
        let copy = writer.copy_in(&format!("COPY t{n} (id, total) FROM STDIN"))?;
        copies.push_mut(copy).write_all(b"2\t20\n")?;
    }
    let each = |sql: &str| String::from_iter((0..5).map(|n| sql.replace('#', &n.to_string())));
    cluster.workers[0].pause()?;
    admin.batch_execute(&each("ALTER TABLE t# ADD sum bigint;"))?;
    admin.batch_execute(&each("UPDATE t# SET sum = total;"))?;
    admin.batch_execute(&each("ALTER TABLE t# DROP total; ALTER TABLE t# RENAME sum TO total;"))?;
    cluster.workers[0].resume()?;
    cluster.wait_healthy()?;
    let sent = Vec::from_iter(copies.into_iter().map(|it| code(it.finish())));
    let mut refusals = Vec::new();
    for (n, (first, sent)) in firsts.iter().zip(sent).enumerate() {
        let ended = if sent == "ok" { codes(&mut writers[n], "COMMIT") } else { sent };
        let expected = if ended == "ok" { "2,20" } else { "" };
        assert_eq!(rows(&mut admin, &format!("TABLE t{n}"))?, expected, "{first}: {ended}");
        refusals.extend((ended != "ok").then_some(ended));
    }
    Ok(refusals)
}

#[test]
fn rows_that_a_paused_worker_was_receiving_are_refused_or_go_to_the_new_column() -> Result<()> {
    let refusals = replace_a_column_under_paused_copies()?;
    assert!(refusals.iter().all(|it| it == "40001" || it == "57P03"), "{refusals:?}");
    Ok(())
}

#[test]
fn a_deadlock_of_three_migrations_is_broken() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    let copy = |table| format!("ALTER TABLE t{table} ADD b int; UPDATE t{table} SET b = a");
    let rename = |table| format!("ALTER TABLE t{table} RENAME a TO b");
    for changes in [
        [copy(1), copy(2), copy(0)],
        [rename(1), rename(2), rename(0)],
        [copy(1), rename(2), copy(0)],
    ] {
        for n in 0..3 {
            let create = format!("CREATE TABLE t{n} (id int PRIMARY KEY, a int)");
            admin.batch_execute(&format!("DROP TABLE IF EXISTS t{n}; {create}"))?;
        }
        let mut clients = Vec::new();
        for n in 0..3 {
            let client = clients.push_mut(connect(&cluster, n)?);
            client.batch_execute("SET lock_timeout = '60s'")?;
            client.batch_execute(&format!("BEGIN; INSERT INTO t{n} VALUES (1, 1)"))?;
        }
        let end = |(mut client, change): (postgres::Client, String)| {
            thread::spawn(move || code(client.batch_execute(&format!("{change}; COMMIT"))))
        };
        let ends = Vec::from_iter(clients.into_iter().zip(changes).map(end));
        let outcomes = Vec::from_iter(ends.into_iter().map(|it| it.join().unwrap()));
        assert!(outcomes.iter().any(|it| it == "ok"), "{outcomes:?}");
        for (n, outcome) in outcomes.iter().enumerate() {
            assert!(["ok", "40001", "40P01"].contains(&&**outcome), "{outcomes:?}");
            let kept = rows(&mut admin, &format!("SELECT id FROM t{n}"))?;
            assert_eq!(kept == "1", outcome == "ok", "{outcomes:?}");
        }
    }
    Ok(())
}

#[test]
fn a_copy_that_is_undone_with_its_column_and_run_again_waits_again() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    admin.batch_execute(&format!("BEGIN; SAVEPOINT s; {ADD}; {COPY}; ROLLBACK TO s"))?;
    writer.batch_execute(&format!("SET lock_timeout = '60s'; BEGIN; {INSERT}"))?;
    let again = admin.batch_execute(&format!("SET lock_timeout = 200; {ADD}; {COPY}"));
    assert_eq!([code(again), codes(&mut writer, "COMMIT")], ["55P03", "ok"]);
    Ok(())
}

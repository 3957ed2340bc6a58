//! The copy of a column leaves behind nobody whom PostgreSQL's `ADD COLUMN` would have waited for.

use std::io::Write;
use std::thread;

use anyhow::{Result, ensure};
use postgres::NoTls;
use weir_harness::{Cluster, Options, wait_for};

use crate::transactions::{codes, rows};
use crate::waits::{INSERT, Migrating, ORDERS, unheard};
use crate::{cluster, code, connect};

const ADD: &str = "ALTER TABLE orders ADD sum bigint";
const COPY: &str = "UPDATE orders SET sum = total";
const SUMS: &str = "SELECT id, sum FROM orders ORDER BY id";
const LOOK: &str = "BEGIN; SELECT FROM orders WHERE id = 2";

#[test]
fn a_copy_in_bulk_waits_a_while_for_one_that_has_only_read_the_table_so_far() -> Result<()> {
    let cluster = cluster()?;
    let (mut reader, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    reader.batch_execute(LOOK)?;
    admin.batch_execute(&format!("{ADD}; SET lock_timeout = 100"))?;
    assert_eq!(codes(&mut admin, &format!("{COPY} WHERE id = 1; {COPY}")), "ok 55P03");
    // The everyday statement has found no older writer, but there is one now.
    reader.batch_execute(INSERT)?;
    let migration = Migrating::start(&cluster, &[COPY])?;
    assert_eq!([codes(&mut reader, "COMMIT"), migration.end()], ["ok", "ok"]);
    assert_eq!(rows(&mut admin, SUMS)?, "1,10 2,20");

    // An idle one neither holds the copy up for good, nor is it refused. Nor does it hold up the next.
    let again = format!("SET lock_timeout = 100; {COPY}");
    let recipes: [&[&str]; 2] = [&[ADD, COPY, &again], &["BEGIN", ADD, COPY, &again, "COMMIT"]];
    for steps in recipes {
        admin.batch_execute(&format!("RESET lock_timeout; {ORDERS}"))?;
        reader.batch_execute(LOOK)?;
        steps.iter().try_for_each(|step| admin.batch_execute(step))?;
        assert_eq!(codes(&mut reader, &format!("{INSERT}; COMMIT")), "ok ok", "{steps:?}");
    }
    Ok(())
}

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
    let recipes: [&[&str]; 4] = [
        &["BEGIN", ADD, read, save, "COMMIT"],
        &["BEGIN", ADD, page, save, "COMMIT"],
        &["BEGIN", ADD, read, upsert, "COMMIT"],
        &["BEGIN", side, read, "INSERT INTO new VALUES (1, 10)", "COMMIT"],
    ];
    for steps in recipes {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
        let migration = Migrating::start(&cluster, steps)?;
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "40001"], "{steps:?}");
    }

    admin.batch_execute(ORDERS)?;
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    let everyday = Migrating::start(&cluster, &[ADD, "BEGIN", read, save, "COMMIT"])?;
    assert_eq!(everyday.conduct, "passes");
    assert_eq!([everyday.end(), codes(&mut writer, "COMMIT")], ["ok", "ok"]);
    Ok(())
}

#[test]
fn a_copy_waits_though_it_deletes_the_rows_and_inserts_them_again() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    let again = "WITH gone AS (DELETE FROM orders RETURNING id, total)
                 INSERT INTO orders SELECT id, total, total FROM gone";
    let migration = Migrating::start(&cluster, &[ADD, again])?;
    assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"]);
    assert_eq!(rows(&mut admin, SUMS)?, "1,10 2,20");
    Ok(())
}

#[test]
fn a_copy_waits_for_a_lone_write_that_is_running() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(&format!("{ORDERS}; SET lock_timeout = 100"))?;
    let cancel = writer.cancel_token();
    let endless = "INSERT INTO orders (id, total) SELECT 2, count(*)
                   FROM generate_series(1, 100000) a, generate_series(1, 100000) b,
                        generate_series(1, 100000) c WHERE (a + b + c) % 7 = 1";
    let write = thread::spawn(move || code(writer.batch_execute(endless)));
    // There is no telling when it has begun, so each try has a new column.
    let waited = wait_for("a copy to wait", || {
        admin.batch_execute("ALTER TABLE orders DROP IF EXISTS sum")?;
        admin.batch_execute(ADD)?;
        ensure!(codes(&mut admin, COPY) == "55P03", "it has passed");
        Ok(())
    });
    cancel.cancel_query(NoTls)?;
    assert_eq!(write.join().unwrap(), "57014");
    waited?;
    assert_eq!(codes(&mut admin, COPY), "ok");
    Ok(())
}

#[test]
fn rows_that_are_still_being_sent_are_refused_if_a_copy_has_missed_them() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (staged, block) = ("SET weir.copy = 'staged'", "BEGIN; TABLE archive");
    for (first, outcomes) in [
        ("", ["57P03", "ok"]),
        (staged, ["57P03", "ok"]),
        ("BEGIN", ["40001", "ok"]),
        (block, ["ok", "40001"]),
        (&format!("{block}; {staged}"), ["ok", "40001"]),
    ] {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute(first)?;
        let mut lines = writer.copy_in("COPY orders (id, total) FROM STDIN")?;
        lines.write_all(b"2\t20\n")?;
        unheard(&cluster, &mut admin, &[ADD, COPY])?;
        assert_eq!([code(lines.finish()), codes(&mut writer, "COMMIT")], outcomes, "{first}");
        writer.batch_execute("RESET weir.copy")?;
        assert_eq!(rows(&mut admin, SUMS)?, "1,10");
    }
    Ok(())
}

#[test]
fn a_block_that_nobody_waits_for_waits_for_a_writer_that_is_waiting() -> Result<()> {
    let cluster = cluster()?;
    let (mut oldest, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    oldest.batch_execute("BEGIN; INSERT INTO archive VALUES (1, 1)")?;
    admin.batch_execute("ALTER TABLE archive ADD sum int")?;
    let steps = ["BEGIN", INSERT, "UPDATE archive SET sum = total", "COMMIT"];
    let writer = Migrating::start(&cluster, &steps)?;
    admin.batch_execute(&format!("{ADD}; SET lock_timeout = 500"))?;
    assert_eq!(codes(&mut admin, &format!("BEGIN; {COPY}; ROLLBACK")), "ok 55P03 ok");
    let rename = "BEGIN; TABLE archive; ALTER TABLE orders RENAME TO old; COMMIT";
    assert_eq!(codes(&mut admin, rename), "ok ok ok 55P03");
    oldest.batch_execute("ROLLBACK")?;
    assert_eq!(writer.end(), "ok");
    Ok(())
}

#[test]
fn a_deadlock_of_three_blocks_is_broken() -> Result<()> {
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
        let mut blocks = Vec::new();
        for n in 0..3 {
            let block = blocks.push_mut(connect(&cluster, n)?);
            block.batch_execute("SET lock_timeout = '60s'")?;
            block.batch_execute(&format!("BEGIN; INSERT INTO t{n} VALUES (1, 1)"))?;
        }
        let end = |(mut block, change): (postgres::Client, String)| {
            thread::spawn(move || code(block.batch_execute(&format!("{change}; COMMIT"))))
        };
        let ends = Vec::from_iter(blocks.into_iter().zip(changes).map(end));
        let outcomes = Vec::from_iter(ends.into_iter().map(|it| it.join().unwrap()));
        assert!(outcomes.iter().all(|it| it == "ok" || it == "40001"), "{outcomes:?}");
    }
    Ok(())
}

#[test]
fn a_writer_that_is_passed_to_avoid_a_deadlock_is_refused_if_the_copy_commits() -> Result<()> {
    let cluster = cluster()?;
    let (mut oldest, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let mut other = connect(&cluster, 2)?;
    other.batch_execute("CREATE TABLE notes (id serial PRIMARY KEY); SET lock_timeout = 200")?;
    for (end, outcome) in [("COMMIT", "40001"), ("ROLLBACK", "ok")] {
        admin.batch_execute(ORDERS)?;
        oldest.batch_execute("BEGIN; INSERT INTO archive VALUES (1, 1)")?;
        admin.batch_execute("ALTER TABLE archive ADD sum int")?;
        let steps = ["BEGIN", INSERT, "UPDATE archive SET sum = total", "COMMIT"];
        let writer = Migrating::start(&cluster, &steps)?;
        admin.batch_execute(ADD)?;
        // Only a block that has been waited for passes anyone.
        admin.batch_execute("BEGIN; INSERT INTO notes DEFAULT VALUES")?;
        assert_eq!(codes(&mut other, "ALTER TABLE notes RENAME TO new"), "55P03");
        [COPY, end].iter().try_for_each(|step| admin.batch_execute(step))?;
        oldest.batch_execute("ROLLBACK")?;
        assert_eq!(writer.end(), outcome);
    }
    Ok(())
}

#[test]
fn a_block_that_has_taken_precedence_for_one_copy_still_waits_for_the_next() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let mut rival = connect(&cluster, 1)?;
    admin.batch_execute(&format!("{ORDERS}; ALTER TABLE orders ADD tax int"))?;
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    // It waits before it takes precedence, if it knows by then of the column.
    let tax = "UPDATE orders SET tax = total / 10";
    let early = format!("BEGIN; SET lock_timeout = 200; {ADD}; {tax}; ROLLBACK");
    assert_eq!(codes(&mut admin, &early), "ok ok ok 55P03 ok");

    admin.batch_execute("BEGIN; ALTER TABLE archive ADD sum int")?;
    rival.batch_execute("UPDATE orders SET total = 11 WHERE id = 1")?;
    admin.batch_execute(&format!("{tax}; {ADD}; SET lock_timeout = 200"))?;
    assert_eq!(codes(&mut admin, COPY), "55P03");
    Ok(())
}

#[test]
fn a_copy_that_is_undone_with_its_column_and_run_again_waits_again() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    admin.batch_execute(&format!("BEGIN; SAVEPOINT s; {ADD}; {COPY}; ROLLBACK TO s"))?;
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    assert_eq!(codes(&mut admin, &format!("SET lock_timeout = 200; {ADD}; {COPY}")), "ok ok 55P03");
    Ok(())
}

#[test]
fn a_writer_is_refused_if_its_worker_had_been_given_up_on_when_its_table_was_copied() -> Result<()>
{
    let cluster =
        Cluster::start(Options { workers: 4, ..Options::new(env!("CARGO_BIN_EXE_weir")) })?;
    let mut admin = connect(&cluster, 1)?;
    admin.batch_execute("ALTER SYSTEM SET weir.give_up_after = '2s'")?;
    let begin = |table: &str, worker| -> Result<postgres::Client> {
        let mut client = connect(&cluster, worker)?;
        client.batch_execute(&format!("CREATE TABLE {table} (id int PRIMARY KEY, total int)"))?;
        client.batch_execute(&format!("BEGIN; INSERT INTO {table} VALUES (2, 20)"))?;
        Ok(client)
    };
    let mut writers = [begin("alone", 0)?, begin("block", 0)?, begin("uncopied", 0)?];
    let mut loader = connect(&cluster, 0)?;
    let mut lines = loader.copy_in("COPY alone (id, total) FROM STDIN")?;
    lines.write_all(b"3\t30\n")?;

    cluster.workers[0].pause()?;
    wait_for("the worker to be removed", || {
        ensure!(cluster.status()?["cluster"]["workers"].as_array().is_some_and(|it| it.len() == 3));
        Ok(())
    })?;
    admin.batch_execute("ALTER TABLE alone ADD sum int; ALTER TABLE uncopied ADD sum int")?;
    let mut newer = connect(&cluster, 2)?;
    newer.batch_execute("BEGIN; INSERT INTO alone VALUES (4, 40, 40)")?;
    admin.batch_execute("UPDATE alone SET sum = total")?;
    admin.batch_execute(
        "BEGIN; ALTER TABLE block ADD sum int; UPDATE block SET sum = total; COMMIT",
    )?;
    assert_eq!(codes(&mut newer, "COMMIT"), "ok");

    cluster.workers[0].resume()?;
    wait_for("it to serve again", || Ok(connect(&cluster, 0)?.batch_execute("TABLE alone")?))?;
    assert_eq!(writers.each_mut().map(|it| codes(it, "COMMIT")), ["40001", "40001", "ok"]);
    assert_eq!(code(lines.finish()), "57P03");
    Ok(())
}

#[test]
fn a_block_that_is_tried_again_leaves_behind_no_writer_that_began_between_its_tries() -> Result<()>
{
    let cluster = cluster()?;
    let (mut writer, mut rival) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let block = format!("BEGIN; SELECT count(*) FROM orders; {ADD}");
    for second_try in [format!("{block}; {COPY}; COMMIT"), format!("{ADD}; {COPY}")] {
        let mut had_precedence = || -> Result<bool> {
            let mut admin = connect(&cluster, 1)?;
            admin.batch_execute(ORDERS)?;
            admin.batch_execute("BEGIN; SELECT count(*) FROM orders")?;
            rival.batch_execute("UPDATE orders SET total = 11 WHERE id = 1")?;
            assert_eq!(codes(&mut admin, &format!("{ADD}; {COPY}; COMMIT")), "ok ok 40001");
            // It has precedence now, so the writer could not end if it waited for that.
            writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
            admin.batch_execute("SET lock_timeout = 200")?;
            let outcomes = [code(admin.batch_execute(&second_try)), codes(&mut writer, "COMMIT")];
            // On a slow machine that may have lapsed, and it waits after all.
            assert!(outcomes == ["ok", "40001"] || outcomes == ["55P03", "ok"], "{outcomes:?}");
            if outcomes[0] != "ok" {
                return Ok(false);
            }
            assert_eq!(rows(&mut admin, SUMS)?, "1,11");
            Ok(true)
        };
        // Only a lapse is tried again, and no error.
        wait_for("a second try that still has its precedence", || {
            let outcome = had_precedence();
            ensure!(!matches!(outcome, Ok(false)), "it has lapsed");
            Ok(outcome)
        })??;
    }
    Ok(())
}

#[test]
fn a_block_that_is_tried_again_after_its_precedence_has_lapsed_waits_like_the_first() -> Result<()>
{
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(ORDERS)?;
    admin.batch_execute("BEGIN; SELECT count(*) FROM orders")?;
    writer.batch_execute("UPDATE orders SET total = 11 WHERE id = 1")?;
    assert_eq!(codes(&mut admin, &format!("{ADD}; {COPY}; COMMIT")), "ok ok 40001");
    writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
    let again = format!("BEGIN; SET lock_timeout = 200; {ADD}; {COPY}; ROLLBACK");
    wait_for("a try to wait", || {
        ensure!(codes(&mut admin, &again) == "ok ok ok 55P03 ok", "it has passed");
        Ok(())
    })
}

#[test]
fn a_block_waits_before_it_first_goes_through_a_table_that_it_has_given_a_column() -> Result<()> {
    let cluster = cluster()?;
    let (mut writer, mut admin) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for first in ["UPDATE orders SET sum = 0", "DELETE FROM orders WHERE total < 0"] {
        admin.batch_execute(ORDERS)?;
        writer.batch_execute(&format!("BEGIN; {INSERT}"))?;
        let migration = Migrating::start(&cluster, &["BEGIN", ADD, first, COPY, "COMMIT"])?;
        assert_eq!([codes(&mut writer, "COMMIT"), migration.end()], ["ok", "ok"], "{first}");
        assert_eq!(rows(&mut admin, SUMS)?, "1,10 2,20");
    }
    Ok(())
}

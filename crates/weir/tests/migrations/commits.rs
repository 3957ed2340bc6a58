//! What a commit relied on stays checked, and what its client is told is true.

use std::thread;

use anyhow::{Result, ensure};
use postgres::NoTls;
use weir_harness::{Cluster, Options, wait_for};

use crate::transactions::{codes, rows};
use crate::waits::Migrating;
use crate::{cluster, connect, load, stalled};

#[test]
fn an_update_is_not_redone_on_a_row_that_the_upkeep_of_a_ranking_has_read() -> Result<()> {
    let cluster = cluster()?;
    let (mut one, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    one.batch_execute(
        "CREATE TABLE tickets (id int PRIMARY KEY, assignee int, edits int);
         CREATE TABLE work (id int PRIMARY KEY, ticket int, person int, hours int);
         INSERT INTO tickets VALUES (1, 10, 0); INSERT INTO work VALUES (1, 1, 20, 1)",
    )?;
    one.batch_execute(
        "CREATE MATERIALIZED VIEW busiest AS SELECT t.id, coalesce(w.hours, 0) AS hours FROM tickets t
         LEFT JOIN (SELECT ticket, person, sum(hours) AS hours FROM work GROUP BY ticket, person) w
         ON w.ticket = t.id AND w.person = t.assignee ORDER BY hours DESC, t.id LIMIT 10",
    )?;
    // A batch locks no rows. This one stops just before its commit.
    other.batch_execute("CREATE TABLE gate (id int PRIMARY KEY)")?;
    other.batch_execute("BEGIN; LOCK gate")?;
    let batch = "INSERT INTO work VALUES (2, 1, 20, 100);
                 UPDATE tickets SET edits = edits + 1 WHERE id = 1; TABLE gate";
    let batch = thread::spawn(move || crate::code(one.batch_execute(batch)));
    wait_for("the batch to wait", || {
        ensure!(rows(&mut other, "SELECT count(*) FROM pg_locks WHERE NOT granted")? == "1");
        Ok(())
    })?;
    other.batch_execute("UPDATE tickets SET assignee = 20 WHERE id = 1")?;
    other.batch_execute("COMMIT; SET weir.consistency = strict")?;
    assert_eq!(batch.join().unwrap(), "ok");
    assert_eq!(rows(&mut other, "SELECT * FROM busiest")?, "1,101");
    Ok(())
}

#[test]
fn an_update_is_not_redone_on_a_row_that_the_check_of_a_new_key_has_read() -> Result<()> {
    let cluster = cluster()?;
    let (mut one, mut other) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    load(&mut one, 20_000)?;
    one.batch_execute("CREATE TABLE child (id bigint PRIMARY KEY, n int)")?;
    let key = "CREATE INDEX ON t (a); ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t";
    let (_, _, held) = stalled(&cluster, key)?;
    // The update matches no row, before the insert or after it.
    one.batch_execute(
        "BEGIN; DELETE FROM t WHERE id = 1; UPDATE child SET n = n + 1 WHERE id = 1 AND n > 5",
    )?;
    other.batch_execute("INSERT INTO child VALUES (1, 0)")?;
    // The leader redoes updates only on rows that have been updated.
    other.batch_execute("UPDATE child SET n = 1")?;
    assert_eq!(codes(&mut one, "COMMIT"), "40001");
    other.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
    assert_eq!(held.join().unwrap(), "ok");
    Ok(())
}

#[test]
fn nor_on_a_parent_that_has_lost_the_key_which_that_check_found_in_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut one, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for client in [&mut one, &mut other] {
        client.batch_execute("SET weir.consistency = strict")?;
    }
    load(&mut one, 20_000)?;
    for (rival, code, expected) in [("n = 5", "57014", "1,5,1"), ("u = 2", "23503", "2,1,1")] {
        other.batch_execute(
            "DROP TABLE IF EXISTS parent, child, notes;
             CREATE TABLE parent (id int PRIMARY KEY, u int UNIQUE, n int);
             CREATE TABLE child (id int PRIMARY KEY, u int);
             CREATE TABLE notes (id int PRIMARY KEY DEFAULT 1)",
        )?;
        one.batch_execute("INSERT INTO parent VALUES (1, 1, 0)")?;
        one.batch_execute(
            "BEGIN; UPDATE parent SET n = n + 1 WHERE id = 1; INSERT INTO child VALUES (1, 1)",
        )?;
        let key =
            "CREATE INDEX ON t (a, b); ALTER TABLE child ADD FOREIGN KEY (u) REFERENCES parent (u)";
        let (_, token, held) = stalled(&cluster, key)?;
        // The new default makes the block move on, so that its commit meets only the rival.
        other.batch_execute("ALTER TABLE notes ALTER id SET DEFAULT 2")?;
        assert_eq!(rows(&mut one, "INSERT INTO notes DEFAULT VALUES RETURNING id")?, "2");
        let hurried = format!("SET LOCAL lock_timeout = 10; UPDATE parent SET {rival}");
        assert_eq!(crate::code(other.batch_execute(&hurried)), "55P03");
        assert_eq!(codes(&mut one, "COMMIT"), "ok", "before {rival}");
        other.batch_execute(&format!("BEGIN; UPDATE parent SET {rival}; COMMIT"))?;
        let state = "SELECT u, n, (SELECT count(*) FROM child) FROM parent";
        assert_eq!(rows(&mut one, state)?, expected);
        token.cancel_query(NoTls)?;
        assert_eq!(held.join().unwrap(), code);
    }
    Ok(())
}

#[test]
fn a_driver_can_tell_that_it_must_prepare_a_statement_again() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    let statement = client.prepare("SELECT * FROM t")?;
    client.batch_execute("ALTER TABLE t ADD a int")?;
    let error = client.query(&statement, &[]).unwrap_err();
    assert_eq!(error.as_db_error().unwrap().routine(), Some("RevalidateCachedQuery"));
    Ok(())
}

#[test]
fn a_column_that_takes_the_place_of_a_failed_one_fails_under_its_own_name() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")?;
    for name in ["a", "b"] {
        let error = client.batch_execute(&format!("ALTER TABLE t ADD {name} int NOT NULL"));
        assert_eq!(error.unwrap_err().as_db_error().unwrap().column(), Some(name));
    }
    Ok(())
}

#[test]
fn two_changes_cannot_leave_a_foreign_key_without_an_index() -> Result<()> {
    let cluster = cluster()?;
    let (mut first, mut second) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    second.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY);
         CREATE TABLE c (id int PRIMARY KEY, p int, a int, b int);
         CREATE INDEX by_a ON c (p, a); CREATE INDEX by_b ON c (p, b)",
    )?;
    second.batch_execute("ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p")?;
    first.batch_execute("BEGIN; ALTER TABLE c DROP a")?;
    let dropping = Migrating::start(&cluster, &["DROP INDEX by_b"])?;
    assert_eq!([codes(&mut first, "COMMIT"), dropping.end()], ["ok", "ok"]);
    let plan = rows(&mut first, "EXPLAIN SELECT * FROM c WHERE p = 1")?;
    assert!(plan.contains("Scan c (p"), "the key has no index: {plan}");
    Ok(())
}

#[test]
fn a_failed_migration_keeps_no_whole_value() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, code text)")?;
    client.batch_execute("INSERT INTO t VALUES (1, repeat('é', 100000))")?;
    let error = client.batch_execute("ALTER TABLE t ADD CHECK (code::int > 0)").unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "22P02");
    assert!(error.message().len() < 1100, "the cluster keeps {} bytes", error.message().len());
    Ok(())
}

#[test]
fn a_failed_migration_keeps_no_place_for_columns_that_it_did_not_check_or_index() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")?;
    let column = |n| format!("ADD c{n} timestamptz NOT NULL DEFAULT now(), ");
    let add = format!("ALTER TABLE t {}", String::from_iter((0..600).map(column)));
    for _ in 0..3 {
        assert_eq!(codes(&mut client, &format!("{add} ADD CHECK (id < 0)")), "23514");
    }
    client.batch_execute(&format!("{add} ADD CHECK (id > 0); INSERT INTO t VALUES (2)"))?;
    assert_eq!(rows(&mut client, "SELECT count(c599) FROM t")?, "2");
    Ok(())
}

#[test]
fn a_migration_that_is_tried_again_takes_the_places_of_the_columns_that_failed() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY, gone int); INSERT INTO t VALUES (1, 9)",
    )?;
    client.batch_execute("ALTER TABLE t DROP gone")?;
    let many = String::from_iter((0..600).map(|n| format!("ADD c{n} int, ")));
    let failing = format!("ALTER TABLE t ADD a int DEFAULT 7, {many} ADD b int NOT NULL");
    for id in 2..6 {
        assert_eq!(codes(&mut client, &failing), "23502");
        client.batch_execute(&format!("INSERT INTO t VALUES ({id})"))?;
    }
    // No row shows what a place held for another column, and the columns are in the order of their making.
    client.batch_execute("ALTER TABLE t ADD x int DEFAULT 7 NOT NULL, ADD y int")?;
    client.batch_execute(
        "ALTER TABLE t ADD z int DEFAULT 8, ADD w int; INSERT INTO t VALUES (6, 1, 2, 3, 4)",
    )?;
    let all = rows(&mut client, "SELECT * FROM t WHERE id IN (1, 5, 6) ORDER BY id")?;
    assert_eq!(all, "1,7,null,8,null 5,7,null,8,null 6,1,2,3,4");
    Ok(())
}

#[test]
fn a_stored_table_fails_no_write_for_its_memory_or_its_size() -> Result<()> {
    let words = "author, sum(cardinality(string_to_array(body, ' '))) FROM t GROUP BY author";
    let long_keys =
        "SELECT repeat('u', 1100) || i, 1, repeat('t', 400) || i FROM generate_series(1, 20000) i";
    for (memory, view, values, count) in [
        ("128MiB", words, "VALUES ('a', 1, repeat('a ', 1400000))", "1"),
        ("2GiB", "body, count(*) FROM t GROUP BY body", long_keys, "20000"),
    ] {
        let options = Options { voters: 1, workers: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
        let cluster = Cluster::start(Options { memory: memory.into(), ..options })?;
        let mut client = connect(&cluster, 0)?;
        client.batch_execute("CREATE TABLE t (url text PRIMARY KEY, author int, body text)")?;
        client.batch_execute(&format!("CREATE MATERIALIZED VIEW v AS SELECT {view}"))?;
        assert_eq!(codes(&mut client, &format!("INSERT INTO t {values}")), "ok", "{view}");
        assert_eq!(rows(&mut client, "SELECT count(url) FROM t")?, count);
    }
    Ok(())
}

#[test]
fn a_commit_that_fails_has_aborted_no_migration() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut writer) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    load(&mut admin, 20_000)?;
    admin.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY, x int); INSERT INTO p VALUES (1, 1);
         CREATE TABLE big (id int PRIMARY KEY, x int); INSERT INTO big SELECT id, a FROM t",
    )?;
    let (id, _, migration) = stalled(&cluster, "ALTER TABLE t ADD UNIQUE (b)")?;
    writer.batch_execute(
        "BEGIN; SELECT FROM p WHERE id = 1; INSERT INTO t VALUES (-1, 0, -1), (-2, 0, -1);
         CREATE INDEX ON big (x)",
    )?;
    let token = writer.cancel_token();
    let commit = thread::spawn(move || codes(&mut writer, "COMMIT"));
    // It goes as far as its own backfill.
    let own = "SELECT FROM weir_migrations WHERE phase = 'backfilling' AND id <> $1";
    wait_for("its index", || {
        ensure!(commit.is_finished() || !admin.query(own, &[&id])?.is_empty(), "it is on its way");
        Ok(())
    })?;
    token.cancel_query(NoTls)?;
    assert_ne!(commit.join().unwrap(), "ok");
    admin.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
    assert_eq!(migration.join().unwrap(), "ok");
    Ok(())
}

#[test]
fn a_constraint_that_a_block_drops_and_adds_again_conflicts_with_no_write() -> Result<()> {
    let cluster = cluster()?;
    let (mut block, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (null, key) = ("x DROP NOT NULL", "DROP CONSTRAINT k");
    let not_null = format!("ALTER TABLE t ALTER {null}; ALTER TABLE t ALTER x SET NOT NULL");
    let wider = not_null.replace(';', "; ALTER TABLE t ALTER x TYPE bigint;");
    let cascade = format!(
        "ALTER TABLE t {key}; ALTER TABLE t ADD FOREIGN KEY (x) REFERENCES p ON DELETE CASCADE"
    );
    let undone = format!("SAVEPOINT s; {not_null}; ROLLBACK TO s; CREATE VIEW v AS SELECT 1");
    let dropped = format!("{not_null}; ALTER TABLE t ALTER {null}");
    let gone = format!("{not_null}; DROP TABLE t");
    // Nobody else may drop it meanwhile, or nothing would vouch for the rows.
    let nulls = format!("ALTER TABLE t ALTER {null}; INSERT INTO t VALUES (3, NULL)");
    let orphan = format!("ALTER TABLE t {key}; INSERT INTO t VALUES (3, 7)");
    for (change, breach) in [
        (&not_null, &nulls),
        (&wider, &nulls),
        (&cascade, &orphan),
        (&undone, &nulls),
        (&dropped, &nulls),
        (&gone, &nulls),
    ] {
        for (meanwhile, expected) in [("INSERT INTO t VALUES (2, 1)", "passes"), (breach, "waits")]
        {
            other.batch_execute(
                "DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t, p; CREATE TABLE p (id int PRIMARY KEY);
                 CREATE TABLE t (id int PRIMARY KEY, x int NOT NULL CONSTRAINT k REFERENCES p);
                 INSERT INTO p VALUES (1); INSERT INTO t VALUES (1, 1)",
            )?;
            block.batch_execute(&format!("BEGIN; {change}"))?;
            let second = Migrating::start(&cluster, &[meanwhile])?;
            // The rollback has released its lock.
            let expected = match change == &undone && expected == "waits" {
                true => ["passes", "ok"],
                false => [expected, "ok"],
            };
            assert_eq!(
                [second.conduct, &codes(&mut block, "COMMIT")],
                expected,
                "{change}, with {meanwhile}"
            );
            second.end();
        }
    }
    Ok(())
}

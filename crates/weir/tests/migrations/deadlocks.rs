//! Waits that pass through DDL, loads and advisory locks all end.

use std::io::Write;
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use postgres::Client;
use weir_harness::wait_for;

use crate::locks::blocked;
use crate::transactions::{codes, rows};
use crate::{cluster, connect, number};

fn start(mut client: Client, statements: String) -> JoinHandle<String> {
    thread::spawn(move || codes(&mut client, &statements))
}

fn outcomes<const N: usize>(sessions: [JoinHandle<String>; N]) -> Result<[String; N]> {
    wait_for("the sessions to end", || {
        ensure!(sessions.iter().all(JoinHandle::is_finished), "some are waiting");
        Ok(())
    })?;
    Ok(sessions.map(|it| it.join().unwrap()))
}

fn stage(client: &mut Client, id: u32) -> Result<()> {
    client.batch_execute("SET weir.copy = 'staged'")?;
    let mut copy = client.copy_in("COPY stories FROM STDIN")?;
    writeln!(copy, "{id}\t{id}")?;
    Ok(copy.finish().map(drop)?)
}

#[test]
fn a_commit_that_waits_for_a_row_stops_no_other_ddl_of_its_worker() -> Result<()> {
    let cluster = cluster()?;
    let (mut holder, mut batch) = (connect(&cluster, 1)?, connect(&cluster, 1)?);
    let mut watcher = connect(&cluster, 0)?;
    holder.batch_execute(
        "CREATE ROLE guest; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)",
    )?;
    holder.batch_execute("BEGIN; SELECT * FROM t WHERE id = 1 FOR SHARE")?;
    let both = "ALTER ROLE guest LOGIN; UPDATE t SET n = 1 WHERE id = 1";
    let batch = thread::spawn(move || crate::code(batch.batch_execute(both)));
    let waiting = "SELECT 1::bigint FROM pg_locks WHERE NOT granted LIMIT 1";
    wait_for("the batch to wait", || number(&mut watcher, waiting))?;
    let holder = start(holder, "CREATE TABLE other (id int); COMMIT".into());
    assert_eq!(outcomes([holder, batch])?, ["ok ok", "ok"]);
    assert_eq!(rows(&mut watcher, "TABLE t")?, "1,1");
    Ok(())
}

#[test]
fn a_migration_steps_back_from_a_cycle_through_a_load() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    for (loads, last, expected, stories) in [
        (false, "CREATE INDEX ON stories (author); COMMIT", "ok ok", "1"),
        (true, "COMMIT", "ok", "1 2"),
    ] {
        admin.batch_execute(
            "DROP TABLE IF EXISTS votes, stories; CREATE TABLE stories (id int PRIMARY KEY, author int);
             CREATE TABLE votes (id int PRIMARY KEY, story int REFERENCES stories)",
        )?;
        let (mut loader, mut third) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
        third.batch_execute("BEGIN; TABLE votes")?;
        if loads {
            stage(&mut third, 2)?;
        }
        loader.batch_execute("BEGIN")?;
        stage(&mut loader, 1)?;
        let change = "ALTER TABLE votes ADD weight int CHECK (weight > 0)";
        let migration = blocked(&cluster, connect(&cluster, 1)?, change)?;
        let loader = blocked(&cluster, loader, "COMMIT")?;
        assert_eq!(
            outcomes([migration, loader, start(third, last.into())])?,
            ["ok", "ok", expected]
        );
        assert_eq!(rows(&mut admin, "SELECT id FROM stories ORDER BY id")?, stories);
    }
    Ok(())
}

#[test]
fn a_migration_whose_own_advisory_lock_closes_a_cycle_fails() -> Result<()> {
    let cluster = cluster()?;
    for (n, change) in ["ADD z int", "ADD CHECK (y > 0)", "ALTER y TYPE text"].iter().enumerate() {
        let (mut migrator, mut other) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
        migrator.batch_execute(&format!("CREATE TABLE t{n} (id int PRIMARY KEY, y int)"))?;
        migrator.batch_execute("SELECT pg_advisory_lock(1)")?;
        other.batch_execute(&format!("BEGIN; INSERT INTO t{n} VALUES (1, 1)"))?;
        let script = format!("ALTER TABLE t{n} {change}; SELECT pg_advisory_unlock_all()");
        let migration = blocked(&cluster, migrator, &script)?;
        let other = start(other, "SELECT pg_advisory_xact_lock(1); COMMIT".into());
        assert_eq!(outcomes([migration, other])?, ["40P01 ok", "ok ok"], "{change}");
    }
    Ok(())
}

#[test]
fn a_place_in_line_is_a_wait_like_any_other() -> Result<()> {
    let cluster = cluster()?;
    let (mut reader, mut last) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    reader.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    reader.batch_execute("BEGIN; TABLE t")?;
    last.batch_execute("SELECT pg_advisory_lock(1)")?;
    let first = blocked(&cluster, connect(&cluster, 1)?, "ALTER TABLE t ADD n int")?;
    let script = "BEGIN; LOCK t IN SHARE MODE; COMMIT; SELECT pg_advisory_unlock(1)";
    let last = blocked(&cluster, last, script)?;
    let reader = start(reader, "SELECT pg_advisory_xact_lock(1); COMMIT".into());
    assert_eq!(outcomes([first, last, reader])?, ["ok", "ok ok ok ok", "ok ok"]);
    Ok(())
}

#[test]
fn migrations_of_one_table_take_turns() -> Result<()> {
    let cluster = cluster()?;
    let mut gate = connect(&cluster, 0)?;
    gate.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")?;
    gate.batch_execute("BEGIN; LOCK t")?;
    let migrations = [0, 1, 2, 3].map(|n| {
        // It has seen the schema, and so cannot be staged again after a deadlock.
        let script = format!(
            "BEGIN; ALTER TABLE t ADD v{n} int DEFAULT 1; ALTER TABLE t ADD CHECK (v{n} >= id);
             SELECT FROM pg_class; COMMIT"
        );
        blocked(&cluster, connect(&cluster, n % 3).unwrap(), &script).unwrap()
    });
    gate.batch_execute("COMMIT")?;
    assert_eq!(outcomes(migrations)?, ["ok ok ok ok ok"; 4]);
    Ok(())
}

#[test]
fn a_load_does_not_wait_for_a_write_that_waits_for_its_transaction() -> Result<()> {
    let cluster = cluster()?;
    let (mut loader, mut watcher) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    loader.batch_execute(
        "CREATE TABLE stories (id int PRIMARY KEY, author int); INSERT INTO stories VALUES (1, 1)",
    )?;
    loader.batch_execute("BEGIN; SELECT FROM stories WHERE id = 1 FOR UPDATE")?;
    let update = "BEGIN; UPDATE stories SET author = 0 WHERE id = 1; COMMIT";
    let writer = start(connect(&cluster, 1)?, update.into());
    let waiting = "SELECT 1::bigint FROM pg_locks WHERE NOT granted LIMIT 1";
    wait_for("the write to wait", || number(&mut watcher, waiting))?;
    stage(&mut loader, 2)?;
    assert_eq!(outcomes([start(loader, "COMMIT".into()), writer])?, ["ok", "ok ok ok"]);
    Ok(())
}

#[test]
fn a_load_fails_rather_than_pass_an_earlier_lock_of_one_that_waits_for_it() -> Result<()> {
    let cluster = cluster()?;
    cluster.await_newest_format()?;
    let mut watcher = connect(&cluster, 2)?;
    watcher.batch_execute(
        "CREATE TABLE authors (id int PRIMARY KEY); INSERT INTO authors VALUES (1), (2);
         CREATE TABLE stories (id int PRIMARY KEY, author int REFERENCES authors)",
    )?;
    for earlier in ["SELECT FROM authors FOR UPDATE", "INSERT INTO stories VALUES (1, 1)"] {
        let (mut loader, mut writer) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
        loader.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1)")?;
        writer.batch_execute(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; {earlier}"))?;
        let writer = start(writer, "SELECT pg_advisory_xact_lock(1); COMMIT".into());
        let waiting = "SELECT 1::bigint FROM pg_locks WHERE NOT granted LIMIT 1";
        wait_for("the writer to wait", || number(&mut watcher, waiting))?;
        stage(&mut loader, 2)?;
        let ended = outcomes([start(loader, "COMMIT".into()), writer])?;
        assert_eq!(ended, ["40P01", "ok ok"], "{earlier}");
    }
    Ok(())
}

#[test]
fn a_deadlock_is_found_after_the_waiters_worker_has_been_marked_down() -> Result<()> {
    let cluster = cluster()?;
    let mut watcher = connect(&cluster, 0)?;
    watcher.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    // The migration waits for a weak lock, or is queued behind a strong one.
    for first in ["TABLE t", "LOCK t IN SHARE MODE"] {
        let (mut migrator, mut other) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
        other.batch_execute(&format!("BEGIN; {first}"))?;
        migrator.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1)")?;
        let migration = blocked(&cluster, migrator, "ALTER TABLE t ADD n int; COMMIT")?;
        wait_for("its wait to last", || number(&mut watcher, "SELECT id FROM weir_migrations"))?;
        cluster.workers[1].pause()?;
        wait_for("its notice and its request to go", || {
            ensure!(number(&mut watcher, "SELECT count(*) FROM weir_migrations")? == 0);
            Ok(())
        })?;
        cluster.workers[1].resume()?;
        cluster.wait_healthy()?;
        let other = start(other, "SELECT pg_advisory_xact_lock(1); COMMIT".into());
        // On a busy machine the pause may outlast its lease.
        let [migration, other] = outcomes([migration, other])?;
        assert!(migration.contains("40P01") || migration.contains("40001"), "{migration}");
        assert_eq!(other, "ok ok", "{first}");
    }
    Ok(())
}

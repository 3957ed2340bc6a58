//! `LOCK`, deadlocks, and who waits for a lock on a relation.

use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use postgres::{Client, NoTls};
use weir_harness::{Cluster, wait_for};

use crate::transactions::{codes, rows};
use crate::waits::Migrating;
use crate::{cluster, connect, load, number};

const SCHEMA: &str = "DROP TABLE IF EXISTS a, b CASCADE;
    CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 1);
    CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b VALUES (1, 1);
    CREATE MATERIALIZED VIEW v WITH (key = 'id') AS TABLE a; CREATE VIEW plain AS TABLE a";
/// PostgreSQL's table of conflicts, from the weakest mode to the strongest.
const MODES: [(&str, &str); 8] = [
    ("ACCESS SHARE", ".......X"),
    ("ROW SHARE", "......XX"),
    ("ROW EXCLUSIVE", "....XXXX"),
    ("SHARE UPDATE EXCLUSIVE", "...XXXXX"),
    ("SHARE", "..XX.XXX"),
    ("SHARE ROW EXCLUSIVE", "..XXXXXX"),
    ("EXCLUSIVE", ".XXXXXXX"),
    ("ACCESS EXCLUSIVE", "XXXXXXXX"),
];

/// Sends `statements` from a thread, and returns once one of them waits for a lock.
pub fn blocked(
    cluster: &Cluster,
    mut client: Client,
    statements: &str,
) -> Result<JoinHandle<String>> {
    let statements = statements.to_owned();
    until_blocked(cluster, move || codes(&mut client, &statements))
}

/// Runs `work` on a thread, and returns once it waits for a lock.
pub fn until_blocked(
    cluster: &Cluster,
    work: impl FnOnce() -> String + Send + 'static,
) -> Result<JoinHandle<String>> {
    let waits = || cluster.metrics()?.get("weir_relation_lock_waits_total");
    let (before, outcome) = (waits()?, thread::spawn(work));
    wait_for("it to wait", || {
        ensure!(waits()? > before, "it has not");
        Ok(())
    })?;
    Ok(outcome)
}

#[test]
fn the_modes_conflict_as_in_postgresql() -> Result<()> {
    let cluster = cluster()?;
    let (mut holder, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    holder.batch_execute(SCHEMA)?;
    for (held, expected) in MODES {
        holder.batch_execute(&format!("BEGIN; LOCK a IN {held} MODE NOWAIT"))?;
        let conflicts = MODES.map(|(wanted, _)| {
            match &*codes(&mut other, &format!("BEGIN; LOCK a IN {wanted} MODE NOWAIT; ROLLBACK")) {
                "ok ok ok" => ".".to_owned(),
                "ok 55P03 ok" => "X".to_owned(),
                unexpected => unexpected.to_owned(),
            }
        });
        assert_eq!(conflicts.concat(), expected, "{held}");
        holder.batch_execute("COMMIT")?;
    }
    Ok(())
}

#[test]
fn lock_checks_its_transaction_its_relations_and_its_role() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    admin.batch_execute(SCHEMA)?;
    admin.batch_execute(
        "CREATE ROLE web LOGIN; GRANT SELECT ON a TO web; GRANT UPDATE ON b TO web",
    )?;
    assert_eq!(codes(&mut admin, "LOCK a"), "25P01");
    let mut web =
        Client::connect(&format!("postgresql://web@{}/weir", cluster.workers[1].sql()), NoTls)?;
    for (lock, expected) in [
        ("nothing", "42P01"),
        ("a_pkey", "42809"),
        ("a", "42501"),
        ("a IN ROW EXCLUSIVE MODE", "42501"),
        ("a IN ACCESS SHARE MODE", "ok"),
        ("TABLE ONLY b", "ok"),
    ] {
        let outcome = codes(&mut web, &format!("BEGIN; LOCK {lock}; ROLLBACK"));
        assert_eq!(outcome, format!("ok {expected} ok"), "{lock}");
    }
    Ok(())
}

#[test]
fn a_lock_stops_writers_until_it_ends_and_never_an_autocommit_or_read_only_reader() -> Result<()> {
    let cluster = cluster()?;
    let (mut holder, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (lock, end, expected) in [
        ("LOCK a; UPDATE a SET n = 5", "COMMIT", "10"),
        ("LOCK plain; UPDATE a SET n = 5", "ROLLBACK", "2"),
        ("SAVEPOINT s; LOCK a", "ROLLBACK TO s", "2"),
        ("LOCK a", "SELECT 1 / 0", "2"),
        ("TRUNCATE a; INSERT INTO a VALUES (1, 4)", "COMMIT", "8"),
        ("ALTER TABLE a ADD m int; UPDATE a SET n = 3", "COMMIT", "6"),
    ] {
        holder.batch_execute(SCHEMA)?;
        holder.batch_execute(&format!("BEGIN; {lock}"))?;
        for read in ["TABLE a", "SELECT * FROM v WHERE id = 1", "BEGIN READ ONLY; TABLE a; COMMIT"]
        {
            assert_eq!(rows(&mut other, read)?, "1,1", "{lock}");
        }
        let impatient =
            "SET lock_timeout = 50; DELETE FROM a; BEGIN; TABLE a; ROLLBACK; RESET lock_timeout";
        assert_eq!(codes(&mut other, impatient), "ok 55P03 ok 55P03 ok ok", "{lock}");
        let cancelled = connect(&cluster, 2)?;
        let token = cancelled.cancel_token();
        let cancelled = blocked(&cluster, cancelled, "DELETE FROM a")?;
        token.cancel_query(NoTls)?;
        assert_eq!(cancelled.join().unwrap(), "57014");
        // Its snapshot is older than the holder's commit.
        let double = "BEGIN; TABLE b; UPDATE a SET n = 2 * n; COMMIT";
        let writer = blocked(&cluster, connect(&cluster, 2)?, double)?;
        codes(&mut holder, end);
        assert_eq!(writer.join().unwrap(), "ok ok ok ok", "{lock}");
        holder.batch_execute("ROLLBACK")?;
        assert_eq!(rows(&mut other, "SELECT n FROM a")?, expected, "{lock}");
    }
    Ok(())
}

#[test]
fn transactions_that_take_turns_by_a_lock_never_conflict() -> Result<()> {
    let cluster = cluster()?;
    connect(&cluster, 0)?.batch_execute(SCHEMA)?;
    let append = |worker: usize| {
        let mut client = connect(&cluster, worker % 3).unwrap();
        let turn =
            "BEGIN; LOCK a IN EXCLUSIVE MODE; INSERT INTO a SELECT max(id) + 1 FROM a; COMMIT";
        (0..10).for_each(|_| assert_eq!(codes(&mut client, turn), "ok ok ok ok"));
    };
    thread::scope(|scope| (0..6).for_each(|worker| _ = scope.spawn(move || append(worker))));
    assert_eq!(number(&mut connect(&cluster, 0)?, "SELECT count(*) FROM a")?, 61);
    Ok(())
}

#[test]
fn one_transaction_of_a_deadlock_fails() -> Result<()> {
    let cluster = cluster()?;
    let mut first = connect(&cluster, 0)?;
    for (held, wanted) in [
        (["LOCK a", "LOCK b"], ["LOCK b", "LOCK a"]),
        (["LOCK a", "LOCK b"], ["TABLE b", "DELETE FROM a"]),
        (["LOCK a", "UPDATE b SET n = 2"], ["UPDATE b SET n = 3", "TABLE a"]),
        (
            ["LOCK a", "SELECT pg_advisory_xact_lock(1)"],
            ["SELECT pg_advisory_xact_lock(1)", "TABLE a"],
        ),
        (["TABLE a", "TABLE a"], ["LOCK a", "LOCK a"]),
        (["LOCK a IN SHARE MODE"; 2], ["INSERT INTO a VALUES (2)", "INSERT INTO a VALUES (3)"]),
    ] {
        first.batch_execute(SCHEMA)?;
        first.batch_execute(&format!("BEGIN; {}", held[0]))?;
        let script = format!("BEGIN; {}; {}; COMMIT", held[1], wanted[1]);
        let second = blocked(&cluster, connect(&cluster, 1)?, &script)?;
        let first = format!("ok ok {}", codes(&mut first, &format!("{}; COMMIT", wanted[0])));
        let mut outcomes = [first, second.join().unwrap()];
        outcomes.sort();
        assert_eq!(outcomes, ["ok ok 40P01 ok", "ok ok ok ok"], "{held:?}, then {wanted:?}");
    }
    Ok(())
}

#[test]
fn a_migration_in_a_deadlock_steps_back() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    // It fails only if the transaction that it lets through changes what it has read.
    for (write, outcome) in [("WHERE id = 1", "ok ok"), ("", "40001 ok")] {
        admin.batch_execute(SCHEMA)?;
        admin.batch_execute(&format!(
            "BEGIN; ALTER TABLE a ADD m int; UPDATE a SET m = n {write}"
        ))?;
        let both = "BEGIN; INSERT INTO b VALUES (2, 2); INSERT INTO a VALUES (2, 2); COMMIT";
        let writer = blocked(&cluster, connect(&cluster, 1)?, both)?;
        assert_eq!(codes(&mut admin, "ALTER TABLE b ADD m int; COMMIT"), outcome);
        assert_eq!(writer.join().unwrap(), "ok ok ok ok");
        assert_eq!(number(&mut admin, "SELECT count(*) FROM a, b")?, 4);
    }
    Ok(())
}

#[test]
fn locks_outlast_the_leader_and_end_with_their_worker() -> Result<()> {
    let mut cluster = cluster()?;
    let (mut holder, mut reader) = (connect(&cluster, 2)?, connect(&cluster, 2)?);
    let mut other = connect(&cluster, 0)?;
    other.batch_execute(SCHEMA)?;
    holder.batch_execute("BEGIN; LOCK a")?;
    reader.batch_execute("BEGIN; TABLE b")?;
    for voter in 0..cluster.voters.len() {
        cluster.voters[voter].kill()?;
        cluster.voters[voter].start()?;
        cluster.wait_healthy()?;
    }
    assert_eq!(
        codes(&mut other, "BEGIN; LOCK a IN ROW SHARE MODE NOWAIT; ROLLBACK"),
        "ok 55P03 ok"
    );
    let migration = Migrating::start(&cluster, &["DROP TABLE b"])?;
    assert_eq!(migration.conduct, "waits");
    cluster.workers[2].kill()?;
    assert_eq!([migration.end(), codes(&mut other, "DELETE FROM a")], ["ok", "ok"]);
    Ok(())
}

#[test]
fn a_build_that_weir_began_gives_way_to_a_drop_of_its_view() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    load(&mut admin, 20_000)?;
    admin.batch_execute("UPDATE t SET a = 1 WHERE id < 5000")?;
    admin.batch_execute("CREATE MATERIALIZED VIEW v WITH (key = 'a') AS TABLE t")?;
    admin.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1")?;
    wait_for("the build to begin", || {
        admin.batch_execute("SELECT id FROM v WHERE a = 1 ORDER BY b LIMIT 1")?;
        Ok(admin.query_one("SELECT FROM weir_migrations", &[])?)
    })?;
    admin.batch_execute("SET lock_timeout = '60s'")?;
    admin.batch_execute("DROP MATERIALIZED VIEW v")?;
    assert_eq!(number(&mut admin, "SELECT count(*) FROM weir_migrations")?, 0);
    Ok(())
}

#[test]
fn an_operator_can_find_and_end_what_holds_up_a_migration() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 0)?;
    for change in
        ["ALTER TABLE b ADD m int", "ALTER TABLE b ADD m int UNIQUE", "BEGIN; DROP TABLE b; COMMIT"]
    {
        admin.batch_execute(SCHEMA)?;
        let mut idle = connect(&cluster, 2)?;
        let pid = rows(&mut idle, "SELECT pg_backend_pid()")?;
        idle.batch_execute("BEGIN; TABLE b")?;
        let migration = Migrating::start(&cluster, &[change])?;
        let locks = format!(
            "SELECT mode, granted, pid = {pid}, pid > 0, pg_blocking_pids(pid) FROM pg_locks
             WHERE relation = 'b'::regclass AND mode LIKE 'Access%' AND (pid = {pid} OR NOT granted)
             ORDER BY mode"
        );
        wait_for("its request", || {
            let shown = rows(&mut admin, &locks)?;
            ensure!(
                shown == format!("AccessExclusiveLock,f,f,t,{{{pid}}} AccessShareLock,t,t,t,{{}}"),
                shown
            );
            Ok(())
        })?;
        assert_eq!(rows(&mut admin, &format!("SELECT pg_terminate_backend({pid})"))?, "t");
        assert_eq!(migration.end(), "ok");
    }
    Ok(())
}

#[test]
fn a_dump_that_waits_for_a_migration_keeps_the_rows_of_the_schema_that_it_saw() -> Result<()> {
    let cluster = cluster()?;
    let (mut admin, mut dump) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    admin.batch_execute(SCHEMA)?;
    admin.batch_execute("BEGIN; ALTER TABLE b ADD m int; UPDATE b SET m = n, n = NULL")?;
    dump.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; TABLE pg_class")?;
    let dumped = until_blocked(&cluster, move || {
        dump.batch_execute("LOCK b IN ACCESS SHARE MODE").unwrap();
        rows(&mut dump, "SELECT id, n FROM b").unwrap()
    })?;
    admin.batch_execute("COMMIT")?;
    assert_eq!(dumped.join().unwrap(), "1,1");
    Ok(())
}

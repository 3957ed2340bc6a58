//! `COPY`s that are staged at the shards, beside each other, other writers, and failures.

use std::io::Write;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Result, ensure};
use postgres::{Client, CopyInWriter};
use weir_harness::{Cluster, Options, wait_for};

/// The table `t`, with three indexes, a parent `p`, a keyed view and a whole one.
fn cluster() -> Result<Cluster> {
    let cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir")))?;
    connect(&cluster, 0)?.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(0, 10);
         CREATE TABLE t (id bigint PRIMARY KEY, a int REFERENCES p ON DELETE CASCADE,
                         name text UNIQUE CHECK (name <> ''));
         INSERT INTO t VALUES (-1, 3, 'old');
         CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, count(*) AS n FROM t GROUP BY a;
         CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM t",
    )?;
    Ok(cluster)
}

fn connect(cluster: &Cluster, worker: usize) -> Result<Client> {
    let mut client = cluster.workers[worker].connect()?;
    client.batch_execute("SET weir.consistency = 'strict'; SET weir.copy = 'staged'")?;
    Ok(client)
}

fn send(writer: &mut CopyInWriter, ids: Range<i64>) -> Result<()> {
    ids.into_iter().try_for_each(|id| writeln!(writer, "{id}\t{}\tname {id}", id % 10))?;
    Ok(writer.flush()?)
}

/// Copies the rows `ids` and then `more`, and gives the SQLSTATE or "ok".
fn copy(client: &mut Client, ids: Range<i64>, more: &str) -> Result<String> {
    let mut writer = client.copy_in("COPY t FROM STDIN")?;
    send(&mut writer, ids)?;
    write!(writer, "{more}")?;
    Ok(code(writer.finish()))
}

fn code<T>(result: Result<T, postgres::Error>) -> String {
    let code = |error: postgres::Error| error.code().map(|code| code.code().to_owned());
    result.map_or_else(|error| code(error).unwrap_or_default(), |_| "ok".to_owned())
}

fn number(client: &mut Client, sql: &str) -> Result<i64> {
    wait_for(sql, || Ok(client.query_one(sql, &[])?.get(0)))
}

/// How many rows `t` has, by its primary key, its other indexes and its views alike.
fn rows(client: &mut Client) -> Result<i64> {
    let all = number(client, "SELECT count(*) FROM t")?;
    for sql in [
        "SELECT count(*) FROM t WHERE name IN (SELECT name FROM t)",
        "SELECT sum(n)::bigint FROM v WHERE a IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)",
        "SELECT n FROM total",
    ] {
        assert_eq!(number(client, sql)?, all, "{sql}");
    }
    Ok(all)
}

#[test]
fn loads_through_every_worker_and_a_writer_share_a_table() -> Result<()> {
    let (cluster, stop) = (cluster()?, AtomicBool::new(false));
    let mut client = connect(&cluster, 0)?;
    assert_eq!(rows(&mut client)?, 1);
    let inserted = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut inserted = 0;
            while !stop.load(Ordering::Relaxed) {
                inserted += 1;
                let id = -1 - inserted;
                client.batch_execute(&format!("INSERT INTO t VALUES ({id}, 10, 'live {id}')"))?;
                client.batch_execute(&format!("UPDATE t SET a = 4 WHERE id = {inserted}"))?;
            }
            anyhow::Ok(inserted)
        });
        let load = |nth: i64| {
            let client = connect(&cluster, nth as usize % 3);
            scope.spawn(move || copy(&mut client?, nth * 3000..(nth + 1) * 3000, ""))
        };
        let loads: Vec<_> = (0..6).map(load).collect();
        let codes: Result<Vec<_>> = loads.into_iter().map(|load| load.join().unwrap()).collect();
        stop.store(true, Ordering::Relaxed);
        assert_eq!(codes?, ["ok"; 6]);
        writer.join().unwrap()
    })?;
    assert_eq!(rows(&mut connect(&cluster, 1)?)?, 1 + 18_000 + inserted);
    Ok(())
}

#[test]
fn a_load_meets_the_constraints_as_they_are_when_it_commits() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    for (last, expected) in [
        ("7\t0\tnew", "23505"),
        ("-1\t0\tnew", "23505"),
        ("-2\t0\tname 7", "23505"),
        ("-2\t0\told", "23505"),
        ("-2\t11\tnew", "23503"),
        ("-2\t0\t", "23514"),
        ("\\N\t0\tnew", "23502"),
    ] {
        assert_eq!(copy(&mut client, 0..100, last)?, expected, "{last}");
    }
    for (meanwhile, expected) in [
        ("INSERT INTO t VALUES (7, 0, 'new')", "23505"),
        ("UPDATE t SET name = 'name 8' WHERE id = -1", "23505"),
        ("DELETE FROM p WHERE id = 9", "23503"),
    ] {
        client.batch_execute("BEGIN")?;
        assert_eq!(copy(&mut client, 0..100, "")?, "ok");
        other.batch_execute(meanwhile)?;
        assert_eq!(code(client.batch_execute("COMMIT")), expected, "{meanwhile}");
        other.batch_execute(
            "DELETE FROM t WHERE id = 7; UPDATE t SET name = 'old';
             INSERT INTO p VALUES (9) ON CONFLICT DO NOTHING",
        )?;
    }
    client.batch_execute("BEGIN")?;
    assert_eq!(copy(&mut client, 0..100, "")?, "ok");
    assert_eq!(copy(&mut other, 99..200, "-2\t\\N\t\\N\n-3\t\\N\t\\N")?, "ok");
    assert_eq!(code(client.batch_execute("COMMIT")), "23505");
    other.batch_execute("DELETE FROM t WHERE a IS NULL")?;
    assert_eq!(rows(&mut client)?, 102);
    Ok(())
}

#[test]
fn what_a_cursor_reads_after_a_load_must_not_have_changed_either() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    other.batch_execute("CREATE TABLE closed (rows bigint PRIMARY KEY)")?;
    client.batch_execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM closed")?;
    assert_eq!(copy(&mut client, 0..10, "")?, "ok");
    // Each misses the other's write, so they cannot both commit.
    other.batch_execute("INSERT INTO closed SELECT count(*) FROM t")?;
    assert!(client.query("FETCH ALL FROM c", &[])?.is_empty());
    assert_eq!(code(client.batch_execute("COMMIT")), "40001");
    assert_eq!(rows(&mut other)?, 1);
    Ok(())
}

#[test]
fn a_load_can_be_watched_and_cancelled_and_a_change_to_its_table_waits_for_it() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let (mut writer, mut sent) = (client.copy_in("COPY t FROM STDIN")?, 0);
    let id: i64 = wait_for("progress", || {
        send(&mut writer, sent..sent + 2000)?;
        sent += 2000;
        let loading = "SELECT id FROM weir_migrations WHERE objects = 't' AND rows_done > 0";
        Ok(other.query_one(loading, &[])?.get(0))
    })?;
    other.batch_execute(&format!("CALL weir_cancel_migration({id})"))?;
    assert_eq!(code(writer.finish()), "57014");
    assert_eq!(rows(&mut other)?, 1);

    client.batch_execute("BEGIN")?;
    assert_eq!(copy(&mut client, 0..100, "")?, "ok");
    let index = thread::spawn(move || code(other.batch_execute("CREATE INDEX ON t (name, a)")));
    client.batch_execute("COMMIT")?;
    assert_eq!(index.join().unwrap(), "ok");
    assert_eq!(number(&mut client, "SELECT id FROM t WHERE name = 'name 13' AND a = 3")?, 13);
    Ok(())
}

#[test]
fn replicas_that_miss_a_load_or_forget_it_end_up_with_every_row() -> Result<()> {
    let mut cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    // One worker is away for all of the load, and another restarts between its check and its commit.
    cluster.workers[2].kill()?;
    client.batch_execute("BEGIN")?;
    assert_eq!(copy(&mut client, 0..5000, "")?, "ok");
    cluster.workers[1].kill()?;
    cluster.workers[1].start()?;
    client.batch_execute("COMMIT")?;
    cluster.workers[2].start()?;
    cluster.wait_healthy()?;
    wait_for("the copies", || {
        ensure!(cluster.workers[2].metrics()?.get("weir_store_rows_copied_total")? >= 15_000.0);
        cluster.wait_healthy()
    })?;
    // One is away for the rows, and back for the commit.
    cluster.workers[1].kill()?;
    client.batch_execute("BEGIN")?;
    assert_eq!(copy(&mut client, 5000..10_000, "")?, "ok");
    cluster.workers[1].start()?;
    cluster.wait_healthy()?;
    client.batch_execute("COMMIT")?;

    cluster.workers.iter_mut().try_for_each(|worker| worker.kill())?;
    for alone in [1, 2] {
        cluster.workers[alone].start()?;
        cluster.workers[alone].wait_ready()?;
        assert_eq!(number(&mut connect(&cluster, alone)?, "SELECT count(*) FROM t")?, 10_001);
        cluster.workers[alone].kill()?;
    }
    Ok(())
}

#[test]
fn views_show_all_of_a_load_or_none_whoever_crashes_during_it() -> Result<()> {
    let (mut cluster, mut expected) = (cluster()?, 1);
    // A replica, the load's gateway, and everybody; and then everybody once it has been acknowledged.
    for (nth, victims) in (0..).zip([&[2][..], &[0], &[0, 1, 2], &[0, 1, 2]]) {
        assert_eq!(rows(&mut connect(&cluster, 1)?)?, expected);
        let mut client = connect(&cluster, 0)?;
        client.batch_execute("BEGIN")?;
        assert_eq!(copy(&mut client, nth * 2000..(nth + 1) * 2000, "")?, "ok");
        if nth == 3 {
            client.batch_execute("COMMIT")?;
        }
        victims.iter().try_for_each(|&victim| cluster.workers[victim].kill())?;
        if nth == 0 {
            client.batch_execute("COMMIT")?;
        }
        expected += if matches!(nth, 0 | 3) { 2000 } else { 0 };
        victims.iter().try_for_each(|&victim| cluster.workers[victim].start())?;
        victims.iter().try_for_each(|&victim| cluster.workers[victim].wait_ready())?;
        wait_for("the load to be over", || {
            ensure!(
                number(&mut connect(&cluster, 0)?, "SELECT count(*) FROM weir_migrations")? == 0
            );
            cluster.wait_healthy()
        })?;
    }
    (0..3).try_for_each(|worker| {
        rows(&mut connect(&cluster, worker)?).map(|it| assert_eq!(it, expected))
    })
}

/// Narrow rows cost a transaction many times their own size.
#[test]
fn no_copy_is_too_large_to_hold_and_yet_too_small_to_stage() -> Result<()> {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster =
        Cluster::start(Options { voters: 1, workers: 1, memory: "128MiB".into(), ..options })?;
    let mut client = cluster.workers[0].connect()?;
    client.batch_execute("CREATE TABLE pairs (a bigint, b bigint, PRIMARY KEY (a, b))")?;
    for count in (39_000..=66_000).step_by(3000) {
        let mut writer = client.copy_in("COPY pairs FROM STDIN")?;
        (0..count).try_for_each(|b| writeln!(writer, "{count}\t{b}"))?;
        assert_eq!(code(writer.finish()), "ok", "{count} rows");
    }
    Ok(())
}

#[test]
fn an_index_that_changes_hands_after_a_load_keeps_its_rows() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    assert_eq!(copy(&mut client, 0..100, "")?, "ok");
    // The view and the foreign key share an index on `a`, which is named and then given back.
    for change in [
        "CREATE INDEX by_a ON t (a)",
        "ALTER INDEX by_a RENAME TO on_a",
        "DROP INDEX on_a",
        "CREATE MATERIALIZED VIEW named WITH (key = 'name') AS SELECT name, id FROM t",
        "ALTER TABLE t DROP CONSTRAINT t_name_key",
    ] {
        client.batch_execute(change)?;
        assert_eq!(number(&mut client, "SELECT count(*) FROM t WHERE a = 8")?, 10, "{change}");
        assert_eq!(rows(&mut client)?, 101, "{change}");
    }
    assert_eq!(number(&mut client, "SELECT id FROM named WHERE name = 'name 7'")?, 7);
    client.batch_execute("DELETE FROM p WHERE id = 9")?;
    assert_eq!(rows(&mut client)?, 91);
    Ok(())
}

/// An index keeps only the start of a long value, and its digest.
#[test]
fn long_values_that_start_alike_are_told_apart_and_kept_in_order() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    let name = |n: i64| format!("{}{n:03}", "x".repeat(5000));
    let lines = |ids: Range<i64>| String::from_iter(ids.map(|n| format!("{n}\t1\t{}\n", name(n))));
    assert_eq!(copy(&mut client, 0..0, &lines(100..200))?, "ok");
    assert_eq!(copy(&mut client, 0..0, &format!("1\t1\t{}\n", name(150)))?, "23505");
    assert_eq!(copy(&mut client, 0..0, &format!("1\t1\t{0}\n2\t1\t{0}\n", name(1)))?, "23505");
    let insert = "INSERT INTO t VALUES ($1, 1, $2)";
    assert_eq!(code(client.execute(insert, &[&1_i64, &name(150)])), "23505");
    assert_eq!(code(client.execute(insert, &[&200_i64, &name(200)])), "ok");

    client.batch_execute(
        "CREATE TABLE notes (id int PRIMARY KEY, name text REFERENCES t (name));
         CREATE MATERIALIZED VIEW named WITH (key = 'a') AS SELECT a, name, id FROM t ORDER BY name DESC;
         CREATE MATERIALIZED VIEW uses WITH (key = 'name') AS
             SELECT name, count(*) AS n, max(id) AS last FROM t GROUP BY name",
    )?;
    for (n, outcome) in [(150, "ok"), (1, "23503")] {
        let mut writer = client.copy_in("COPY notes FROM STDIN")?;
        writeln!(writer, "{n}\t{}", name(n))?;
        assert_eq!(code(writer.finish()), outcome);
    }
    let mut ids = |sql: &str, n| -> Result<Vec<i64>> {
        Ok(client.query(sql, &[&name(n)])?.iter().map(|row| row.get(0)).collect())
    };
    assert_eq!(ids("SELECT id FROM t WHERE name = $1", 123)?, [123]);
    assert_eq!(ids("SELECT last FROM uses WHERE name = $1", 123)?, [123]);
    assert_eq!(
        ids("SELECT id FROM t WHERE name > $1 ORDER BY name", 120)?,
        Vec::from_iter(121..=200)
    );
    assert_eq!(ids("SELECT count(*) FROM t WHERE a = 1 AND name <= $1", 120)?, [21]);
    let page = "SELECT id FROM named WHERE a = 1 AND name < $1 ORDER BY name DESC LIMIT 3";
    assert_eq!(ids(page, 150)?, [149, 148, 147]);
    Ok(())
}

#[test]
fn the_last_replica_serves_again_once_the_loads_that_it_missed_are_given_up() -> Result<()> {
    let options = Options { workers: 3, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options)?;
    cluster.await_newest_format()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept SELECT generate_series(1, 1000);
         CREATE TABLE t (id bigint PRIMARY KEY, a int, name text UNIQUE); CREATE TABLE u (LIKE t INCLUDING ALL)",
    )?;
    cluster.workers[2].stop()?;
    for table in ["t", "u"] {
        let mut writer = client.copy_in(&format!("COPY {table} FROM STDIN"))?;
        send(&mut writer, 0..1000)?;
        writer.finish()?;
    }
    client.batch_execute("DROP TABLE t")?;
    for worker in &mut cluster.workers[..2] {
        worker.kill()?;
        std::fs::remove_dir_all(worker.dir())?;
    }
    cluster.workers.iter_mut().try_for_each(|worker| worker.start())?;
    let mut client = wait_for("a session", || connect(&cluster, 2))?;
    assert_eq!(code(client.query("SELECT count(*) FROM u", &[])), "57P03");

    wait_for("the lost rows to be given up", || Ok(client.batch_execute("TRUNCATE u")?))?;
    cluster.wait_healthy()?;
    assert_eq!(number(&mut client, "SELECT count(*) FROM kept")?, 1000);
    assert_eq!(number(&mut client, "SELECT count(*) FROM u")?, 0);
    Ok(())
}

#[test]
fn the_last_replica_serves_other_tables_until_the_load_that_it_missed_is_back() -> Result<()> {
    let options = Options { workers: 3, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options)?;
    cluster.await_newest_format()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept SELECT generate_series(0, 999);
         CREATE TABLE t (id bigint PRIMARY KEY REFERENCES kept, a int, name text UNIQUE)",
    )?;
    cluster.workers[2].stop()?;
    let mut writer = client.copy_in("COPY t FROM STDIN")?;
    send(&mut writer, 0..1000)?;
    writer.finish()?;
    let aside = cluster.workers[0].dir().with_extension("aside");
    cluster.workers[0].stop()?;
    std::fs::rename(cluster.workers[0].dir(), &aside)?;
    cluster.workers[1].kill()?;
    std::fs::remove_dir_all(cluster.workers[1].dir())?;
    cluster.workers.iter_mut().try_for_each(|worker| worker.start())?;
    let kept = || number(&mut connect(&cluster, 2)?, "SELECT count(*) FROM kept");
    assert_eq!(wait_for("the other table", kept)?, 1000);
    assert_eq!(code(connect(&cluster, 2)?.query("SELECT count(*) FROM t", &[])), "57P03");

    cluster.workers[0].kill()?;
    std::fs::remove_dir_all(cluster.workers[0].dir())?;
    std::fs::rename(&aside, cluster.workers[0].dir())?;
    cluster.workers[0].start()?;
    cluster.wait_healthy()?;
    cluster.workers[0].stop()?;
    let loaded =
        || number(&mut connect(&cluster, 2)?, "SELECT count(*) FROM t WHERE name IS NOT NULL");
    assert_eq!(wait_for("the loaded table", loaded)?, 1000);
    Ok(())
}

#[test]
fn short_lines_are_staged_if_their_defaults_or_generated_columns_are_long() -> Result<()> {
    let cluster = cluster()?;
    let mut client = cluster.workers[0].connect()?;
    for column in
        ["DEFAULT repeat('x', 1000)", "GENERATED ALWAYS AS (repeat(id::text, 200)) STORED"]
    {
        client.batch_execute(&format!(
            "DROP TABLE IF EXISTS wide; CREATE TABLE wide (id int PRIMARY KEY, body text {column})"
        ))?;
        let mut writer = client.copy_in("COPY wide (id) FROM STDIN")?;
        (0..80_000).try_for_each(|id| writeln!(writer, "{id}"))?;
        assert_eq!(writer.finish()?, 80_000);
    }
    // One long line stages nothing, so the transaction can go on.
    client.batch_execute(
        "CREATE TABLE docs (body text, low text GENERATED ALWAYS AS (lower(body)) STORED); BEGIN",
    )?;
    let mut writer = client.copy_in("COPY docs (body) FROM STDIN")?;
    writer.write_all(format!("{}{}\n", "ab\n".repeat(3000), "x".repeat(50_000)).as_bytes())?;
    writer.finish()?;
    client.batch_execute("INSERT INTO docs VALUES ('more'); COMMIT")?;
    Ok(())
}

/// A replica looks for duplicates within a shard, so this index must not spread its NULLs.
#[test]
fn two_nulls_are_duplicates_where_they_are_not_distinct() -> Result<()> {
    let cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir")))?;
    cluster.await_newest_format()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE t (id bigint PRIMARY KEY, a int UNIQUE NULLS NOT DISTINCT, name text UNIQUE)",
    )?;
    let nulls = |ids: Range<i64>| String::from_iter(ids.map(|id| format!("{id}\t\\N\t\\N\n")));
    assert_eq!(copy(&mut client, 0..0, &nulls(1..3))?, "23505");
    assert_eq!(copy(&mut client, 0..0, &(nulls(1..2) + "9\t9\t\\N\n"))?, "ok");
    for id in 2..5 {
        assert_eq!(copy(&mut client, 0..0, &nulls(id..id + 1))?, "23505");
    }
    assert_eq!(number(&mut client, "SELECT count(*) FROM t WHERE name IS NULL")?, 2);
    Ok(())
}

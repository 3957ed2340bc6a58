//! Updates and deletes that are too large for the log.

use super::*;

const ROWS: u64 = 150_000;

fn small_cluster() -> Result<Cluster> {
    Cluster::start(Options { memory: "128MiB".into(), ..Options::new(env!("CARGO_BIN_EXE_weir")) })
}

fn prepare(client: &mut Client) -> Result<()> {
    client.batch_execute(
        "CREATE TABLE t (id bigint PRIMARY KEY, a bigint CHECK (a < 1000), b bigint UNIQUE); CREATE INDEX ON t (a);
         CREATE TABLE child (id bigint PRIMARY KEY, t_id bigint REFERENCES t); CREATE TABLE other (id serial PRIMARY KEY);
         CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, count(*) AS n FROM t GROUP BY a",
    )?;
    let mut copy = client.copy_in("COPY t FROM STDIN")?;
    (0..ROWS).try_for_each(|id| writeln!(copy, "{id}\t{}\t{id}", id % 25))?;
    Ok(copy.finish().map(drop)?)
}

fn staged(cluster: &Cluster) -> Result<f64> {
    cluster.metrics()?.get("weir_store_bytes_staged_total")
}

#[test]
fn each_is_atomic_beside_readers_and_writers() -> Result<()> {
    let cluster = small_cluster()?;
    let (client, other) = (&mut connect(&cluster, 0)?, &mut connect(&cluster, 1)?);
    prepare(client)?;
    let (stop, before) = (&AtomicBool::new(false), staged(&cluster)?);
    thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            while !stop.load(Ordering::Relaxed) {
                other.batch_execute(
                    "INSERT INTO other DEFAULT VALUES; UPDATE t SET b = b WHERE id = 7",
                )?;
                let counts =
                    text_rows(other, "SELECT count(*), sum(n) FROM v WHERE a IN (0, 24, 25, 49)")?;
                let low = number(other, "SELECT count(*) FROM v WHERE a IN (0, 24)")?;
                ensure!(format!("{counts:?}").contains("12000") && low != 1, "{counts:?}, {low}");
            }
            Ok(())
        });
        let updated = client.execute("UPDATE t SET a = a + $1", &[&25_i64]);
        stop.store(true, Ordering::Relaxed);
        assert_eq!(updated?, ROWS);
        watcher.join().unwrap()
    })?;
    assert!(staged(&cluster)? > before);
    assert_eq!(number(client, "SELECT count(*) FROM t WHERE a = id % 25 + 25")?, ROWS as i64);

    client.batch_execute("BEGIN; DELETE FROM t; ROLLBACK")?;
    client.batch_execute("BEGIN")?;
    assert_eq!(
        client.execute("DELETE FROM t USING generate_series(1, 2) WHERE id >= 50000", &[])?,
        ROWS - 50_000
    );
    client.batch_execute("COMMIT")?;
    assert_eq!(number(client, "SELECT n FROM v WHERE a = 30")?, 2000);
    assert_eq!(number(client, "SELECT count(*) FROM t WHERE b IN (49999, 50000)")?, 1);
    assert_index_is_exact(client)
}

#[test]
fn each_keeps_the_constraints() -> Result<()> {
    let cluster = small_cluster()?;
    let client = &mut connect(&cluster, 0)?;
    prepare(client)?;
    client.batch_execute("INSERT INTO child VALUES (1, 149000)")?;
    for (sql, expected) in [
        ("UPDATE t SET a = id / 149", "23514"),
        ("DELETE FROM t", "23503"),
        // Rows that are far apart would take one key.
        ("UPDATE t SET b = CASE id WHEN 140000 THEN -1 ELSE -1 - id END", "23505"),
    ] {
        assert_eq!(code(client.batch_execute(sql)), expected, "{sql}");
        assert_eq!(
            number(client, "SELECT count(*) FROM t WHERE a = id % 25 AND b = id")?,
            ROWS as i64
        );
    }
    Ok(())
}

#[test]
fn a_worker_that_missed_a_delete_does_not_keep_its_rows() -> Result<()> {
    let mut cluster = small_cluster()?;
    let client = &mut connect(&cluster, 0)?;
    prepare(client)?;
    cluster.workers[2].kill()?;
    assert_eq!(client.execute("DELETE FROM t WHERE id >= 100", &[])?, ROWS - 100);
    cluster.workers[2].start()?;
    cluster.wait_healthy()?;
    let client = &mut connect(&cluster, 2)?;
    assert_eq!(number(client, "SELECT count(*) FROM t")?, 100);
    assert_index_is_exact(client)
}

#[test]
fn large_updates_in_transactions_deadlock_with_no_writer_of_their_rows() -> Result<()> {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster = Cluster::start(Options { memory: "1GiB".into(), ..options })?;
    let mut voter = connect(&cluster, 2)?;
    voter
        .batch_execute("CREATE TABLE t (id int PRIMARY KEY, votes int, version int, body text)")?;
    for first in (0..110_000).step_by(10_000) {
        let ids = format!("generate_series({first}, {first} + 9999)");
        voter.batch_execute(&format!("INSERT INTO t SELECT {ids}, 0, 0, repeat('x', 500)"))?;
    }
    let mut updates = Vec::new();
    for (worker, level) in ["SERIALIZABLE", "READ COMMITTED"].into_iter().enumerate() {
        let mut client = connect(&cluster, worker)?;
        let script =
            format!("BEGIN ISOLATION LEVEL {level}; UPDATE t SET version = version + 1; COMMIT");
        updates.push(thread::spawn(move || transactions::codes(&mut client, &script)));
    }
    let mut votes = 0;
    while !updates.iter().all(JoinHandle::is_finished) {
        votes += voter.execute("UPDATE t SET votes = votes + 1 WHERE id = 7", &[])?;
    }
    assert_eq!(Vec::from_iter(updates.into_iter().map(|it| it.join().unwrap())), ["ok ok ok"; 2]);
    let sums = transactions::rows(&mut voter, "SELECT sum(votes), sum(version) FROM t")?;
    assert_eq!(sums, format!("{votes},220000"));
    assert!(staged(&cluster)? > 0.0);
    Ok(())
}

#[test]
fn at_read_committed_one_does_not_fail_for_the_writes_of_others() -> Result<()> {
    let cluster = small_cluster()?;
    let (client, other) = (&mut connect(&cluster, 0)?, &mut connect(&cluster, 1)?);
    prepare(client)?;
    client.batch_execute("CREATE TABLE parent (id bigint PRIMARY KEY)")?;
    client.batch_execute("INSERT INTO parent SELECT generate_series(0, 25)")?;
    client.batch_execute("ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent")?;
    let update = "UPDATE t SET a = a + (SELECT count(*) FROM other)";
    client.batch_execute("INSERT INTO other DEFAULT VALUES")?;
    client.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT s")?;
    client.batch_execute(&format!("{update}; ROLLBACK TO s"))?;
    other.batch_execute("UPDATE t SET b = -1 WHERE id = 1; INSERT INTO parent VALUES (26)")?;

    let before = staged(&cluster)?;
    assert_eq!(client.execute(update, &[])?, ROWS);
    assert!(staged(&cluster)? > before);
    other.batch_execute("INSERT INTO other DEFAULT VALUES")?;
    let writes = "INSERT INTO parent VALUES (27); DELETE FROM parent WHERE id = 25";
    let rival = crate::locks::blocked(&cluster, connect(&cluster, 2)?, writes)?;
    client.batch_execute("COMMIT")?;
    assert_eq!(rival.join().unwrap(), "ok 23503");
    assert_eq!(number(other, "SELECT max(a) FROM t")?, 25);
    Ok(())
}

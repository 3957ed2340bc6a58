//! Rewrites of a table that is in use. Every write also goes to a twin that is never rewritten, and the two must agree.

use anyhow::Context;

use super::*;

const ROWS: u64 = 6_000;
const WRITERS: u64 = 3;

/// Makes `t`, its `twin`, and a view of it.
fn prepare(client: &mut Client) -> Result<()> {
    load(client, ROWS)?;
    Ok(client.batch_execute(
        "CREATE TABLE twin (LIKE t INCLUDING ALL); INSERT INTO twin TABLE t;
         CREATE UNIQUE INDEX ON t (b); CREATE UNIQUE INDEX ON twin (b);
         CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, count(*) AS n FROM t GROUP BY a",
    )?)
}

/// The writes of one round. Each writer has rows of its own, and passes a unique value from an old row to a new one.
fn round(table: &str, writer: u64, n: u64) -> [String; 3] {
    let (new, old) = (ROWS + n * WRITERS + writer, n * 7919 * WRITERS % ROWS + writer);
    [
        format!("UPDATE {table} SET a = (a + 1) % 50 WHERE id = {}", (old + 300) % ROWS),
        format!("DELETE FROM {table} WHERE b = {old}"),
        format!("INSERT INTO {table} (id, a, b) VALUES ({new}, {new} % 50, {old})"),
    ]
}

/// Runs `change` while `clients` write and read. None of their statements may fail. `change` can count their rounds.
fn under_load(clients: Vec<Client>, change: impl FnOnce(&AtomicU64) -> Result<()>) -> Result<()> {
    let (stop, rounds) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let work = |mut client: Client, writer: u64| {
        for n in (0..).take_while(|_| !stop.load(Ordering::Relaxed)) {
            for table in ["t", "twin"] {
                match (writer, round(table, writer, n)) {
                    (0, writes) => client
                        .batch_execute(&format!("BEGIN; {}; COMMIT", writes.join(";")))
                        .context(writes.join(";"))?,
                    (_, writes) => writes.iter().try_for_each(|sql| client.batch_execute(sql))?,
                }
            }
            client.batch_execute(&format!("SELECT n FROM v WHERE a = {}", n % 50))?;
            rounds.fetch_add(1, Ordering::Relaxed);
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let start = |(client, writer)| scope.spawn(move || work(client, writer));
        let threads = Vec::from_iter(clients.into_iter().zip(0..).map(start));
        let changed = await_rounds(rounds).and_then(|()| change(rounds));
        stop.store(true, Ordering::Relaxed);
        threads.into_iter().try_for_each(|thread| thread.join().unwrap()).and(changed)
    })
}

fn await_rounds(rounds: &AtomicU64) -> Result<()> {
    let enough = rounds.load(Ordering::Relaxed) + 20;
    wait_for("writes", || {
        ensure!(rounds.load(Ordering::Relaxed) >= enough, "too few yet");
        Ok(())
    })
}

/// Starts `sql` on `client`, and returns once it has copied its first rows and is held there.
pub fn begin_copy(
    watcher: &mut Client,
    mut client: Client,
    sql: &str,
) -> Result<JoinHandle<String>> {
    watcher.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1")?;
    let sql = sql.to_owned();
    let statement = thread::spawn(move || code(client.batch_execute(&sql)));
    let running = "SELECT id FROM weir_migrations WHERE phase = 'copying' AND rows_done > 0";
    wait_for("the copy", || number(watcher, running)).map(|_| statement)
}

pub fn end_copy(watcher: &mut Client, statement: JoinHandle<String>) -> Result<String> {
    watcher.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 0")?;
    Ok(statement.join().unwrap())
}

pub fn await_no_migration(client: &mut Client) -> Result<()> {
    wait_for("the migrations to end", || {
        ensure!(number(client, "SELECT count(*) FROM weir_migrations")? == 0, "one is running");
        Ok(())
    })
}

fn assert_twins_agree(client: &mut Client) -> Result<()> {
    for (ours, expected) in [
        ("SELECT id::int8, a::int8, b FROM t ORDER BY 1", "SELECT id, a, b FROM twin ORDER BY 1"),
        (
            "SELECT a::int8, n FROM v ORDER BY 1",
            "SELECT a, count(*) FROM twin GROUP BY a ORDER BY 1",
        ),
    ] {
        assert!(text_rows(client, ours)? == text_rows(client, expected)?, "{ours}");
    }
    Ok(())
}

fn writers(cluster: &Cluster, workers: [usize; WRITERS as usize]) -> Result<Vec<Client>> {
    workers.into_iter().map(|worker| connect(cluster, worker)).collect()
}

#[test]
fn no_write_is_lost_or_failed() -> Result<()> {
    let cluster = cluster()?;
    let watcher = &mut connect(&cluster, 2)?;
    prepare(watcher)?;
    under_load(writers(&cluster, [0, 1, 2])?, |rounds| {
        for sql in [
            "ALTER TABLE t ALTER a TYPE smallint",
            "ALTER TABLE t ADD token uuid NOT NULL UNIQUE DEFAULT gen_random_uuid()",
            "BEGIN; ALTER TABLE t ALTER id TYPE int; ALTER TABLE t ADD n serial; CREATE INDEX ON t (n); COMMIT",
            "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD UNIQUE (id)",
            "CREATE UNIQUE INDEX ON t ((b + 1))",
            "ALTER TABLE t ADD k bigserial PRIMARY KEY, ADD c int GENERATED ALWAYS AS (a * 2) STORED",
        ] {
            let statement = begin_copy(watcher, connect(&cluster, 1)?, sql)?;
            await_rounds(rounds)?;
            let outcome = end_copy(watcher, statement)?;
            ensure!(outcome == "ok", "{outcome} for {sql}");
        }
        await_rounds(rounds)
    })?;
    assert_eq!(number(watcher, "SELECT count(*) FROM t WHERE c <> a * 2")?, 0);
    assert_twins_agree(watcher)
}

/// The store has these keys by their lengths and their digests, and the copy goes by their values.
#[test]
fn writes_on_both_sides_of_the_copy_are_kept_whatever_the_keys() -> Result<()> {
    let cluster = cluster()?;
    let watcher = &mut connect(&cluster, 2)?;
    let key = "repeat('k', g % 4 * 450) || md5((g / 8)::text), (g % 8 - 4) * 200";
    let insert = |from: u32, step: u32| {
        format!("INSERT INTO @ SELECT {key}, g FROM generate_series({from}, 11999, {step}) g")
    };
    let on_both = |client: &mut Client, sql: &str| {
        ["t", "twin"].iter().try_for_each(|table| client.batch_execute(&sql.replace('@', table)))
    };
    on_both(watcher, "CREATE TABLE @ (k text, n int, v int, PRIMARY KEY (k, n))")?;
    on_both(watcher, &insert(0, 3))?;
    let sql = "ALTER TABLE t ALTER v TYPE smallint";
    let statement = begin_copy(watcher, connect(&cluster, 1)?, sql)?;
    on_both(watcher, &insert(1, 9))?;
    // A few more pages are copied during these.
    watcher.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1000")?;
    for n in 0..10 {
        on_both(watcher, &format!("UPDATE @ SET v = v + 1, n = n + v % 2 WHERE v % 10 = {n}"))?;
        on_both(watcher, &format!("DELETE FROM @ WHERE v % 70 = {n}"))?;
    }
    assert_eq!(end_copy(watcher, statement)?, "ok");
    let mut rows =
        |table| text_rows(watcher, &format!("SELECT md5(k), n, v FROM {table} ORDER BY k, n"));
    assert!(rows("t")? == rows("twin")?);
    Ok(())
}

#[test]
fn a_rewrite_outlives_any_worker() -> Result<()> {
    let mut cluster = cluster()?;
    prepare(&mut connect(&cluster, 0)?)?;
    // One of them is running the copy. The statement is sent to the victim itself, whose client then learns nothing.
    for victim in 0..3 {
        let other = (victim + 1) % 3;
        let watcher = &mut connect(&cluster, other)?;
        watcher.batch_execute(&format!(
            "DELETE FROM t WHERE id >= {ROWS}; DELETE FROM twin WHERE id >= {ROWS}"
        ))?;
        let sql = format!("ALTER TABLE t ADD n{victim} serial UNIQUE");
        let statement = begin_copy(watcher, connect(&cluster, victim)?, &sql)?;
        under_load(writers(&cluster, [other; 3])?, |rounds| {
            cluster.workers[victim].kill()?;
            await_rounds(rounds)?;
            ensure!(end_copy(watcher, statement)? != "ok", "a dead worker has replied");
            await_no_migration(watcher)
        })?;
        assert_eq!(number(watcher, &format!("SELECT count(*) - count(n{victim}) FROM t"))?, 0);
        assert_twins_agree(watcher)?;
        cluster.workers[victim].start()?;
        cluster.wait_healthy()?;
    }
    Ok(())
}

#[test]
fn a_rewrite_that_is_stopped_leaves_nothing() -> Result<()> {
    let mut cluster = cluster()?;
    let watcher = &mut connect(&cluster, 2)?;
    prepare(watcher)?;
    let sql = "ALTER TABLE t ALTER a TYPE int USING 0";
    for in_transaction in [false, true] {
        let client = connect(&cluster, 1)?;
        let token = client.cancel_token();
        let sql = if in_transaction { format!("BEGIN; {sql}; COMMIT") } else { sql.to_owned() };
        let statement = begin_copy(watcher, client, &sql)?;
        assert_eq!(number(watcher, "SELECT count(*) FROM pg_class WHERE relname = 't'")?, 1);
        if in_transaction {
            cluster.workers[1].kill()?
        } else {
            token.cancel_query(NoTls)?
        }
        let outcome = statement.join().unwrap();
        assert!(outcome == "57014" || in_transaction && outcome != "ok", "{outcome}");
        await_no_migration(watcher)?;
        assert_twins_agree(watcher)?;
    }
    // A shadow would keep its schema from being dropped.
    watcher.batch_execute("DROP TABLE t, twin CASCADE")?;
    Ok(watcher.batch_execute("DROP SCHEMA public")?)
}

#[test]
fn a_truncation_or_a_load_during_the_copy_is_not_undone() -> Result<()> {
    let cluster = cluster()?;
    let watcher = &mut connect(&cluster, 2)?;
    load(watcher, ROWS)?;
    let statement = begin_copy(watcher, connect(&cluster, 0)?, "ALTER TABLE t ALTER a TYPE int")?;
    let mut loader = connect(&cluster, 1)?;
    let loading = thread::spawn(move || {
        let mut copy = loader.copy_in("COPY t FROM STDIN")?;
        (ROWS..200_000).try_for_each(|id| writeln!(copy, "{id}\t1\t{id}"))?;
        anyhow::Ok(copy.finish().map(|_| loader)?)
    });
    wait_for("the load", || {
        let running = number(watcher, "SELECT count(*) FROM weir_migrations")?;
        let waiting = number(
            watcher,
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'",
        )?;
        ensure!(loading.is_finished() || running + waiting > 1, "it has not begun");
        Ok(())
    })?;
    assert_eq!(end_copy(watcher, statement)?, "ok");
    let mut loader = loading.join().unwrap()?;
    assert_eq!(
        number(watcher, "SELECT count(*) FROM t WHERE pg_typeof(a) = 'int'::regtype")?,
        200_000
    );

    watcher.batch_execute("TRUNCATE t")?;
    watcher.batch_execute("INSERT INTO t VALUES (1)")?;
    let statement = begin_copy(watcher, connect(&cluster, 0)?, "ALTER TABLE t ALTER a TYPE text")?;
    let truncation = thread::spawn(move || code(loader.batch_execute("TRUNCATE t")));
    assert_eq!([end_copy(watcher, statement)?, truncation.join().unwrap()], ["ok"; 2]);
    assert_eq!(number(watcher, "SELECT count(*) FROM t")?, 0);
    Ok(())
}

#[test]
fn a_table_larger_than_memory_is_rewritten() -> Result<()> {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let mut cluster = Cluster::start(Options { voters: 1, workers: 1, ..options })?;
    cluster.workers[0].restart_with_memory("128MiB")?;
    cluster.wait_healthy()?;
    let client = &mut connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t AS SELECT id, repeat(md5(id::text), 128) AS s FROM generate_series(1, 40000) id")?;
    client.batch_execute("BEGIN; ALTER TABLE t ADD PRIMARY KEY (id); COMMIT")?;
    assert_eq!(number(client, "SELECT sum(length(s)) FROM t")?, 40_000 * 4096);
    Ok(())
}

#[test]
fn later_keys_and_expressions_are_looked_up() -> Result<()> {
    let cluster = cluster()?;
    let client = &mut connect(&cluster, 0)?;
    let mut plans = Vec::new();
    for (at_once, later) in [("PRIMARY KEY", ""), ("", "ALTER TABLE t ADD PRIMARY KEY (id)")] {
        client.batch_execute(&format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int {at_once}, s text); INSERT INTO t VALUES (1, 'A')"
        ))?;
        client.batch_execute(later)?;
        plans.push(text_rows(client, "EXPLAIN SELECT * FROM t WHERE id = 1")?);
    }
    assert_eq!(plans[0], plans[1]);
    client.batch_execute("CREATE INDEX ON t (lower(s))")?;
    for query in [
        "SELECT id FROM t WHERE lower(s) = lower('A')",
        "SELECT id FROM t ORDER BY lower(s) LIMIT 1",
        "SELECT b.id FROM t a JOIN t b ON lower(b.s) = a.s WHERE a.id = 1",
        "UPDATE t SET id = 2 WHERE lower(s) IN ('a', 'b')",
    ] {
        let plan = format!("{:?}", text_rows(client, &format!("EXPLAIN {query}"))?);
        assert!(plan.contains("Scan t (lower(s))"), "{plan}");
    }
    Ok(())
}

#[test]
fn a_rewrite_that_was_read_and_rolled_back_does_not_fail_its_transaction() -> Result<()> {
    let cluster = cluster()?;
    let (client, other) = (&mut connect(&cluster, 0)?, &mut connect(&cluster, 1)?);
    load(client, 100)?;
    client.batch_execute(
        "BEGIN; SAVEPOINT s; ALTER TABLE t ALTER a TYPE text; UPDATE t SET b = -b WHERE a = '1'; ROLLBACK TO s",
    )?;
    // These give the cluster occasion to sweep.
    for _ in 0..5 {
        other.batch_execute("CREATE TABLE z (id int PRIMARY KEY); DROP TABLE z")?;
        thread::sleep(std::time::Duration::from_millis(100));
    }
    client.batch_execute("ALTER TABLE t ADD n serial; COMMIT")?;
    assert_eq!(number(client, "SELECT count(DISTINCT n) FROM t WHERE b >= 0")?, 100);
    Ok(())
}

#[test]
fn deferred_checks_outlast_a_rewrite_of_either_table() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    let schema =
        "DROP TABLE IF EXISTS votes, stories; CREATE TABLE stories (id int PRIMARY KEY, n int);
        CREATE TABLE votes (id int PRIMARY KEY, story int, n int);
        ALTER TABLE votes ADD FOREIGN KEY (story) REFERENCES stories DEFERRABLE INITIALLY DEFERRED";
    let (off, on) =
        ("ALTER TABLE votes DISABLE TRIGGER ALL", "ALTER TABLE votes ENABLE TRIGGER ALL");
    for key in ["", " NOT VALID", &format!("; {off}; {on}")] {
        for (change, expected) in [
            ("stories ALTER n TYPE text", "ok ok ok 23503"),
            ("votes ALTER n TYPE text", "ok ok ok 23503"),
            ("stories ALTER id TYPE bigint", "ok ok ok 23503"),
            ("votes ALTER story TYPE int USING story + 1", "ok ok 23503 ok"),
            ("stories ALTER n TYPE text; INSERT INTO stories VALUES (404)", "ok ok ok ok ok"),
        ] {
            client.batch_execute(&format!("{schema}{key}"))?;
            let script =
                format!("BEGIN; INSERT INTO votes VALUES (1, 404); ALTER TABLE {change}; COMMIT");
            assert_eq!(
                crate::transactions::codes(&mut client, &script),
                expected,
                "{key}: {change}"
            );
        }
    }
    client.batch_execute(&format!("{off}; INSERT INTO votes VALUES (2, 405); {on}"))?;
    let twin = "ALTER TABLE votes ALTER n TYPE text, ADD FOREIGN KEY (story) REFERENCES stories";
    assert_eq!(code(client.batch_execute(twin)), "23503");
    Ok(())
}

#[test]
fn one_large_update_does_not_lock_writers_out_early() -> Result<()> {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster = Cluster::start(Options { memory: "2GiB".into(), ..options })?;
    let (mut watcher, mut reader) = (connect(&cluster, 1)?, connect(&cluster, 2)?);
    watcher.batch_execute("CREATE TABLE wide (id int PRIMARY KEY, n int, body text)")?;
    watcher.batch_execute("INSERT INTO wide SELECT g, 0, '' FROM generate_series(1, 40000) g")?;
    // It keeps a request for the lock in sight.
    reader.batch_execute("BEGIN; SELECT FROM wide LIMIT 1")?;
    let rewrite =
        begin_copy(&mut watcher, connect(&cluster, 0)?, "ALTER TABLE wide ALTER n TYPE text")?;
    watcher.batch_execute("UPDATE wide SET body = repeat('x', 20000) WHERE id > 39000")?;
    watcher.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 2000")?;
    let is_locking = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    let copied =
        "SELECT max(rows_done) FROM weir_migrations WHERE phase = 'copying' HAVING count(*) > 0";
    wait_for("half of the copy", || {
        let (requests, rows) = (number(&mut watcher, is_locking)?, number(&mut watcher, copied)?);
        assert!(requests == 0 || rows == 40_000, "it wants its lock after {rows} rows");
        ensure!(rows >= 20_000, "it has {rows} rows");
        Ok(())
    })?;
    reader.batch_execute("COMMIT")?;
    assert_eq!(end_copy(&mut watcher, rewrite)?, "ok");
    assert_eq!(number(&mut watcher, "SELECT sum(length(body)) FROM wide")?, 20_000_000);
    Ok(())
}

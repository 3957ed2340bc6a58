//! Schema changes on a cluster of real processes, under writes, races and crashes.

mod bulk_work;
mod commits;
mod copies;
mod deadlocks;
mod guarded;
mod kept_work;
mod large_writes;
mod locks;
mod materializations;
mod narrow;
mod order;
mod places;
mod queued_loads;
mod read_committed;
mod refresh;
mod rewrites;
mod schema_reads;
mod stops;
mod traffic;
mod transactions;
mod views;
mod waits;
mod windows;

use std::io::Write;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use postgres::{CancelToken, Client, NoTls};
use weir_harness::{Cluster, Options, text_rows, wait_for};

fn cluster() -> Result<Cluster> {
    Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir")))
}

fn connect(cluster: &Cluster, worker: usize) -> Result<Client> {
    let mut client = cluster.workers[worker].connect()?;
    client.batch_execute("SET weir.consistency = 'strict'")?;
    Ok(client)
}

/// Makes the table `t`, in which `b` is unique and `a` is not.
fn load(client: &mut Client, rows: u64) -> Result<()> {
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, a bigint, b bigint)")?;
    for from in (0..rows).step_by(10_000) {
        let to = rows.min(from + 10_000) - 1;
        let series = format!("generate_series({from}, {to})");
        client.batch_execute(&format!("INSERT INTO t SELECT g, g % 50, g FROM {series} g"))?;
    }
    Ok(())
}

fn code<T>(result: Result<T, postgres::Error>) -> String {
    match result {
        Ok(_) => "ok".to_owned(),
        Err(error) => error.code().map_or_else(|| error.to_string(), |code| code.code().to_owned()),
    }
}

/// The index on `a` and the primary key hold the same rows.
fn assert_index_is_exact(client: &mut Client) -> Result<()> {
    let keys = "ARRAY(SELECT generate_series(0, 49))";
    let summary = "SELECT a, count(*), sum(id), sum(b) FROM t";
    let scanned = text_rows(client, &format!("{summary} GROUP BY a ORDER BY a"))?;
    let looked_up = format!("{summary} WHERE a IN (SELECT unnest({keys})) GROUP BY a ORDER BY a");
    assert_eq!(text_rows(client, &looked_up)?, scanned);
    Ok(())
}

fn wait_for_backfill(cluster: &Cluster) -> Result<()> {
    wait_for("the backfill to start", || {
        ensure!(cluster.metrics()?.get("weir_store_rows_backfilled_total")? > 0.0, "no page yet");
        Ok(())
    })
}

/// Starts `sql` on another connection, so slowly that it cannot end, and gives its migration's id.
fn stalled(cluster: &Cluster, sql: &'static str) -> Result<(i64, CancelToken, JoinHandle<String>)> {
    let (mut client, mut watcher) = (connect(cluster, 0)?, connect(cluster, 2)?);
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 10")?;
    let token = client.cancel_token();
    let statement = thread::spawn(move || code(client.batch_execute(sql)));
    let running = "SELECT id FROM weir_migrations WHERE phase = 'backfilling' AND rows_done > 0";
    let id = wait_for("progress", || Ok(watcher.query_one(running, &[])?.get(0)))?;
    Ok((id, token, statement))
}

fn number(client: &mut Client, sql: &str) -> Result<i64> {
    Ok(client.query_one(sql, &[])?.get(0))
}

/// Runs `change` while another connection inserts, moves and deletes rows, none of which may fail.
fn under_writes(mut writer: Client, rows: u64, change: impl FnOnce() -> Result<()>) -> Result<()> {
    let (stop, rounds) = (AtomicBool::new(false), AtomicU64::new(0));
    thread::scope(|scope| {
        let writes = scope.spawn(|| {
            while !stop.load(Ordering::Relaxed) {
                let n = rounds.fetch_add(1, Ordering::Relaxed);
                let (new, old) = (rows + n, n * 7919 % rows);
                writer
                    .batch_execute(&format!("INSERT INTO t VALUES ({new}, {new} % 50, {new})"))?;
                writer.batch_execute(&format!("UPDATE t SET a = (a + 1) % 50 WHERE id = {old}"))?;
                writer.batch_execute(&format!("DELETE FROM t WHERE id = {old} + 1"))?;
            }
            anyhow::Ok(())
        });
        let started = || {
            ensure!(rounds.load(Ordering::Relaxed) > 1, "no write yet");
            Ok(())
        };
        let changed = wait_for("writes", started).and_then(|()| change());
        stop.store(true, Ordering::Relaxed);
        writes.join().unwrap().and(changed)
    })
}

#[test]
fn changes_under_writes_fail_none_and_miss_none() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    load(&mut client, 30_000)?;
    under_writes(connect(&cluster, 1)?, 30_000, || {
        for ddl in [
            "CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, count(*) AS n FROM t GROUP BY a",
            "CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM v",
            "CREATE UNIQUE INDEX ON t (b)",
            "ALTER TABLE t ADD c int NOT NULL DEFAULT 7 CHECK (c > 0); CREATE INDEX ON t (c, id)",
            "CREATE OR REPLACE MATERIALIZED VIEW v WITH (key = 'a') AS
             SELECT a, sum(c) AS n FROM t GROUP BY a",
        ] {
            client.batch_execute(ddl)?;
        }
        Ok(())
    })?;
    let mut other = connect(&cluster, 2)?;
    assert_index_is_exact(&mut other)?;
    for (maintained, computed) in [
        ("SELECT n FROM v WHERE a = 3", "SELECT 7 * count(*) FROM t WHERE a + 0 = 3"),
        ("SELECT n FROM total", "SELECT 7 * count(*) FROM t"),
        ("SELECT count(*) FROM t WHERE c = 7", "SELECT count(*) FROM t"),
    ] {
        assert_eq!(text_rows(&mut other, maintained)?, text_rows(&mut other, computed)?);
    }
    Ok(())
}

#[test]
fn a_change_that_old_rows_break_leaves_nothing_behind() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 500)?;
    for (sql, expected) in [
        ("CREATE UNIQUE INDEX i ON t (a)", "23505"),
        ("CREATE TABLE u (id int PRIMARY KEY); ALTER TABLE t ADD CHECK (a < 9)", "23514"),
        ("ALTER TABLE t ADD c int NOT NULL", "23502"),
        ("UPDATE t SET b = 500 WHERE id = 0", "ok"),
        ("ALTER TABLE t ADD FOREIGN KEY (b) REFERENCES t", "23503"),
        ("INSERT INTO t VALUES (-1, 49, 999)", "ok"),
        ("SELECT c FROM t", "42703"),
        ("SELECT FROM u", "42P01"),
        ("CREATE UNIQUE INDEX i ON t (b)", "ok"),
        ("INSERT INTO t VALUES (-2, 0, 999)", "23505"),
        ("ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t ON DELETE CASCADE", "ok"),
        ("DELETE FROM t WHERE id = 3", "ok"),
    ] {
        assert_eq!(code(client.batch_execute(sql)), expected, "{sql}");
    }
    assert_eq!(client.query_one("SELECT count(*) FROM t", &[])?.get::<_, i64>(0), 491);
    Ok(())
}

#[test]
fn the_columns_of_a_row_that_a_view_takes_whole_cannot_change_unseen() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);
         CREATE VIEW plain AS SELECT id FROM u; CREATE VIEW above AS SELECT to_json(p) FROM plain p;
         CREATE VIEW whole AS SELECT to_jsonb(t), to_json(u.id) FROM t, u",
    )?;
    for (change, expected) in [
        ("ALTER TABLE t ADD x int", "0A000"),
        ("ALTER TABLE t RENAME id TO k", "0A000"),
        ("CREATE OR REPLACE VIEW plain AS SELECT id, 1 AS one FROM u", "2BP01"),
        ("ALTER TABLE t ALTER id TYPE bigint; ALTER TABLE t RENAME TO s", "ok"),
        ("ALTER TABLE u ADD x int; ALTER TABLE u RENAME id TO k", "ok"),
    ] {
        assert_eq!(code(client.batch_execute(change)), expected, "{change}");
    }
    Ok(())
}

#[test]
fn a_transaction_commits_its_schema_and_its_rows_together() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut other) = (connect(&cluster, 0)?, connect(&cluster, 2)?);
    load(&mut client, 500)?;
    let statements = "
        BEGIN;
        CREATE TABLE notes (id serial PRIMARY KEY, t_id bigint REFERENCES t);
        INSERT INTO notes (t_id) VALUES (1), (2);
        ALTER TABLE t ADD c bigint;
        UPDATE t SET c = -id;
        ALTER TABLE t ALTER c SET NOT NULL, ADD UNIQUE (c);
        CREATE MATERIALIZED VIEW noted AS SELECT n.id, c FROM notes n JOIN t ON t.id = t_id";
    client.batch_execute(statements)?;
    client.batch_execute("INSERT INTO t VALUES (-1, 0, 0, 1); ROLLBACK")?;
    client.batch_execute(statements)?;
    assert_eq!(code(other.batch_execute("SELECT FROM notes")), "42P01");
    // This must not take the ids that the open transaction has given its own objects.
    other.batch_execute("CREATE TABLE unrelated (id serial PRIMARY KEY)")?;
    client.batch_execute("COMMIT")?;

    other.batch_execute("INSERT INTO notes (t_id) SELECT id FROM t WHERE c = -9")?;
    let noted = other.query("SELECT c FROM noted ORDER BY id", &[])?;
    assert_eq!(noted.iter().map(|row| row.get(0)).collect::<Vec<i64>>(), [-1, -2, -9]);
    assert_eq!(code(other.batch_execute("INSERT INTO t VALUES (-1, 0, 0, -9)")), "23505");

    // It checks the new constraint itself, so a write waits for it, and must then meet that.
    client.batch_execute("BEGIN; DELETE FROM t WHERE id = 7; ALTER TABLE t ADD CHECK (a <> 50)")?;
    let update =
        locks::blocked(&cluster, connect(&cluster, 1)?, "UPDATE t SET a = 50 WHERE id = 0")?;
    assert_eq!([code(client.batch_execute("COMMIT")), update.join().unwrap()], ["ok", "23514"]);

    // If it has not written to the table, the migration checks that, and finds the row.
    client.batch_execute("BEGIN; DELETE FROM notes; ALTER TABLE t ADD CHECK (a < 51)")?;
    other.batch_execute("UPDATE t SET a = 51 WHERE id = 0")?;
    assert_eq!(code(client.batch_execute("COMMIT")), "23514");
    assert_eq!(number(&mut other, "SELECT count(*) FROM notes")?, 3);
    Ok(())
}

#[test]
fn racing_changes_take_effect_in_some_order() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    load(&mut client, 5_000)?;
    let race = |statements: &[String]| {
        thread::scope(|scope| {
            let start = |(n, sql): (usize, &String)| {
                let (mut client, sql) = (connect(&cluster, n % 3).unwrap(), sql.clone());
                scope.spawn(move || code(client.batch_execute(&sql)))
            };
            let racers: Vec<_> = statements.iter().enumerate().map(start).collect();
            let mut codes: Vec<String> = racers.into_iter().map(|r| r.join().unwrap()).collect();
            codes.sort();
            codes
        })
    };
    let view = |name: &str, key: &str| {
        format!("CREATE MATERIALIZED VIEW {name} WITH (key = '{key}') AS SELECT id, {key} FROM t")
    };
    assert_eq!(race(&[view("v", "b"), view("v", "b"), view("v", "b")]), ["42P07", "42P07", "ok"]);
    let column = |n| format!("ALTER TABLE t ADD c{n} int DEFAULT {n} CHECK (c{n} = {n})");
    let all: Vec<String> = (0..4).flat_map(|n| [column(n), view(&format!("v{n}"), "a")]).collect();
    assert_eq!(race(&all), ["ok"; 8]);
    client.batch_execute("SELECT c0, c1, c2, c3 FROM t, v0, v1, v2, v3 WHERE false")?;
    assert_index_is_exact(&mut client)?;

    let index = "CREATE INDEX i ON t (c0, id)".to_owned();
    assert_eq!(race(&[index, "DROP TABLE t CASCADE".to_owned()])[1], "ok");
    client.batch_execute(
        "CREATE TABLE i (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY)",
    )?;
    Ok(())
}

#[test]
fn a_cancelled_migration_leaves_nothing_and_undoes_no_other_change() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    load(&mut client, 200_000)?;
    let view = "CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, b FROM t";
    let scans = |client: &mut Client| -> Result<bool> {
        let first: String = client.query(&format!("EXPLAIN {view}"), &[])?[0].get(0);
        Ok(first == "Index t (a)")
    };
    assert!(scans(&mut other)?);
    let statement = thread::spawn(move || code(client.batch_execute(view)));
    wait_for_backfill(&cluster)?;
    other.batch_execute("ALTER TABLE t ADD c int DEFAULT 1")?;
    other.batch_execute("DROP MATERIALIZED VIEW v")?;
    // On a fast enough machine the view is finished first, and simply dropped.
    assert!(["57014", "ok"].contains(&statement.join().unwrap().as_str()));
    assert!(scans(&mut other)?, "the index was left behind");
    assert_eq!(code(other.batch_execute("SELECT FROM v")), "42P01");
    other.batch_execute("SELECT c FROM t WHERE id = 0")?;
    Ok(())
}

#[test]
fn a_migration_outlives_every_node_that_was_running_it() -> Result<()> {
    let mut cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    load(&mut client, 100_000)?;
    let ddl = "CREATE INDEX i ON t (a); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t";
    let statement = thread::spawn(move || client.batch_execute(ddl));
    wait_for_backfill(&cluster)?;
    for node in cluster.workers.iter_mut().chain(&mut cluster.voters) {
        node.kill()?;
    }
    drop(statement.join().unwrap());
    // The first worker ran the statement, and stays away.
    for node in cluster.workers[1..].iter_mut().chain(&mut cluster.voters) {
        node.start()?;
    }
    cluster.force_past(&cluster.workers[0])?;
    let total = wait_for("the view", || {
        Ok(connect(&cluster, 1)?.query_one("SELECT * FROM total", &[])?.get::<_, i64>(0))
    })?;
    assert_eq!(total, 100_000);
    assert_index_is_exact(&mut connect(&cluster, 2)?)
}

#[test]
fn a_backfill_can_be_watched_slowed_passed_and_cancelled() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    let index = "CREATE INDEX i ON t (a)";
    let (id, _, statement) = stalled(&cluster, index)?;
    client
        .batch_execute("CREATE TABLE u (id int PRIMARY KEY, a int); INSERT INTO u VALUES (1, 1)")?;
    client.batch_execute("CREATE UNIQUE INDEX ON u (a)")?;
    let cancel = format!("CALL weir_cancel_migration({id})");
    assert_eq!(
        [code(client.batch_execute(&cancel)), code(client.batch_execute(&cancel))],
        ["ok", "42704"]
    );
    assert_eq!(statement.join().unwrap(), "57014");

    let (_, token, statement) = stalled(&cluster, index)?;
    token.cancel_query(NoTls)?;
    assert_eq!(statement.join().unwrap(), "57014");
    client.batch_execute("SET statement_timeout = 300")?;
    assert_eq!(code(client.batch_execute(index)), "57014");
    client.batch_execute("RESET statement_timeout")?;
    assert_eq!(number(&mut client, "SELECT count(*) FROM weir_migrations")?, 0);

    let (_, _, statement) = stalled(&cluster, index)?;
    client.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
    assert_eq!(statement.join().unwrap(), "ok");
    assert_index_is_exact(&mut client)
}

#[test]
fn a_change_of_collation_waits_for_a_view_that_is_being_built() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    client.batch_execute(r#"ALTER TABLE t ADD name text COLLATE "C" DEFAULT 'É'"#)?;
    let view = "CREATE MATERIALIZED VIEW v WITH (key = 'b') AS SELECT b, lower(name) FROM t";
    let (_, _, statement) = stalled(&cluster, view)?;
    let change = "ALTER TABLE t ALTER name TYPE text";
    client.batch_execute("SET statement_timeout = 2000")?;
    assert_eq!(code(client.batch_execute(change)), "57014");
    client.batch_execute("RESET statement_timeout")?;
    client.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
    assert_eq!(statement.join().unwrap(), "ok");
    client.batch_execute(change)?;
    assert_eq!(client.query_one("SELECT lower FROM v WHERE b = 1", &[])?.get::<_, &str>(0), "é");
    Ok(())
}

#[test]
fn a_constraint_that_is_never_published_fails_no_write() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    let ddl = "ALTER TABLE t ADD CHECK (a >= 0), ALTER b SET NOT NULL, ADD UNIQUE (b)";
    for (id, cancels, expected) in [(-10, true, ["ok"; 2]), (-20, false, ["23514", "23502"])] {
        let (_, token, statement) = stalled(&cluster, ddl)?;
        let writes = [format!("{id}, -1, {id}"), format!("{id} - 1, 0, NULL")].map(|row| {
            let mut client = connect(&cluster, 2).unwrap();
            thread::spawn(move || {
                code(client.batch_execute(&format!("INSERT INTO t VALUES ({row})")))
            })
        });
        // Other writes go on, and a settled constraint refuses at once.
        for _ in 0..20 {
            client.batch_execute("UPDATE t SET a = a + 1 WHERE id = 0")?;
        }
        assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (0, 0, -1)")), "23505");
        match cancels {
            true => token.cancel_query(NoTls)?,
            false => client.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?,
        }
        assert_eq!(statement.join().unwrap(), if cancels { "57014" } else { "ok" });
        assert_eq!(writes.map(|write| write.join().unwrap()), expected);
        client.batch_execute("DELETE FROM t WHERE id < 0")?;
    }
    Ok(())
}

#[test]
fn a_replaced_view_computes_each_key_once_and_keeps_those_that_it_shares() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    load(&mut client, 1000)?;
    // How many lookups in the store, and how many rows there, it takes to read each key five times.
    let mut cost_with = |column: &str| -> Result<[f64; 2]> {
        let query = format!("SELECT a, {column} AS n FROM t GROUP BY a");
        client.batch_execute(&format!(
            "CREATE OR REPLACE MATERIALIZED VIEW v WITH (key = 'a') AS {query}"
        ))?;
        let before = cluster.metrics()?;
        for a in (0..50).cycle().take(250) {
            assert_eq!(number(&mut client, &format!("SELECT n FROM v WHERE a = {a}"))? % 20, 0);
        }
        let after = cluster.metrics()?;
        let growth = |name| anyhow::Ok(after.get(name)? - before.get(name)?);
        let twice = 20.0 * growth("weir_store_hedges_total")?;
        let rows = (growth("weir_store_rows_scanned_total")? - twice).max(0.0);
        Ok([growth("weir_upqueries_total")?, rows])
    };
    // A key has 20 rows, which are counted by its first read alone.
    for column in ["count(*)", "count(b + 1)"] {
        let [lookups, rows] = cost_with(column)?;
        assert!(lookups == 50.0 && rows <= 1000.0, "{column}: {lookups} lookups, {rows} rows");
    }
    // One that needs the same groups finds them cached.
    assert_eq!(cost_with("2 * count(b + 1)")?, [0.0; 2]);
    Ok(())
}

#[test]
fn a_copy_too_large_for_memory_is_atomic_and_a_truncate_undoes_it() -> Result<()> {
    const ROWS: i64 = 60_000;
    let options = Options { memory: "128MiB".into(), ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options)?;
    let (mut client, mut other) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    client.batch_execute(
        "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(0, 49);
         CREATE TABLE t (id bigint PRIMARY KEY, a int REFERENCES p, b bigint REFERENCES t);
         INSERT INTO t VALUES (-1, 3, -1);
         CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, count(*) AS n FROM t GROUP BY a;
         CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM t",
    )?;
    let counts = |client: &mut Client| -> Result<Vec<i64>> {
        let sources = ["t", "t WHERE a = 3"].map(|from| format!("count(*) FROM {from}"));
        let views = ["sum(n)::bigint FROM total", "coalesce(sum(n), 0)::bigint FROM v WHERE a = 3"];
        let all = sources.iter().map(String::as_str).chain(views);
        all.map(|sql| number(client, &format!("SELECT {sql}"))).collect()
    };
    // Each row refers to one that is far from it, and half of them to one that comes later.
    let copy = |client: &mut Client, last: &str| -> Result<String> {
        let mut writer = client.copy_in("COPY t FROM STDIN")?;
        (0..ROWS).try_for_each(|id| writeln!(writer, "{id}\t{}\t{}", id % 50, ROWS - 1 - id))?;
        write!(writer, "{last}")?;
        Ok(code(writer.finish()))
    };
    for (last, expected) in [("-1\t0\t0", "23505"), ("-2\t50\t0", "23503"), ("-2\t0\t-3", "23503")]
    {
        assert_eq!(copy(&mut client, last)?, expected);
    }
    client.batch_execute("BEGIN")?;
    assert_eq!(copy(&mut client, "")?, "ok");
    assert_eq!(counts(&mut other)?, [1; 4]);
    other.batch_execute("UPDATE t SET b = NULL")?;
    client.batch_execute("COMMIT")?;
    assert_eq!(counts(&mut other)?, [ROWS + 1, ROWS / 50 + 1, ROWS + 1, ROWS / 50 + 1]);
    assert_eq!(code(other.batch_execute("DELETE FROM p WHERE id = 7")), "23503");
    assert_index_is_exact(&mut other)?;

    client.batch_execute("TRUNCATE t")?;
    assert_eq!(counts(&mut other)?, [0; 4]);
    other.batch_execute("INSERT INTO t VALUES (5, 3, 5)")?;
    assert_eq!(counts(&mut client)?, [1; 4]);
    assert_eq!(code(other.batch_execute("INSERT INTO t VALUES (6, 3, 7)")), "23503");
    Ok(())
}

#[test]
fn the_migrate_command_runs_a_file_up_to_its_first_error() -> Result<()> {
    let (cluster, folder) = (cluster()?, tempfile::tempdir()?);
    let (file, url) = (
        folder.path().join("1.sql"),
        format!("postgresql://weir@{}/weir", cluster.workers[0].sql()),
    );
    let migrate = |sql: &str| -> Result<Option<String>> {
        std::fs::write(&file, sql)?;
        let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
        let output = command.arg("migrate").arg(&file).args(["--url", &url]).output()?;
        Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into()))
    };
    let slow = "CREATE TABLE t (id int PRIMARY KEY, a int); -- Comments; and blank lines.\n
        INSERT INTO t SELECT g, g FROM generate_series(1, 1000) g;
        ALTER SYSTEM SET weir.max_backfill_rate = 1000;
        CREATE OR REPLACE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT * FROM t;";
    assert_eq!(migrate(slow)?, None);
    assert!(
        migrate("DROP TABLE t; DROP MATERIALIZED VIEW v")?.unwrap().contains("[1/2] DROP TABLE t")
    );
    assert!(migrate("BEGIN; DROP MATERIALIZED VIEW v")?.unwrap().contains("rolled back"));
    assert_eq!(number(&mut connect(&cluster, 1)?, "SELECT count(*) FROM v WHERE a = 1")?, 1);
    Ok(())
}

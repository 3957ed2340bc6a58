//! Any column can take the place of one that failed, and no row shows what that place held.

use std::io::Write;

use anyhow::Result;
use postgres::{Client, NoTls};
use weir_harness::Cluster;

use crate::transactions::{codes, rows};
use crate::waits::Migrating;
use crate::{cluster, connect, load, stalled};

const FAILING: &str = "ALTER TABLE t ADD c text DEFAULT 'failed', ADD UNIQUE (c, id)";

/// The number of the column `name`, and how many rows have each value there.
fn values(client: &mut Client, name: &str) -> Result<String> {
    let number = "SELECT attnum FROM pg_attribute WHERE attrelid = 't'::regclass AND attname =";
    let number = rows(client, &format!("{number} '{name}'"))?;
    let counts = rows(client, &format!("SELECT {name}, count(*) FROM t GROUP BY 1 ORDER BY 1"))?;
    Ok(format!("{number}: {counts}"))
}

/// Has [`FAILING`] fail, after `meanwhile` has run beside it.
fn fail(cluster: &Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let (_, token, statement) = stalled(cluster, FAILING)?;
    meanwhile()?;
    token.cancel_query(NoTls)?;
    assert_eq!(statement.join().unwrap(), "57014");
    Ok(connect(cluster, 0)?.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?)
}

#[test]
fn failed_columns_use_up_no_places_whatever_their_defaults() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)")?;
    let column = |n| format!("ADD c{n} timestamptz DEFAULT now(), ");
    let many = String::from_iter((0..600).map(column));
    let brief = "ALTER TABLE t ADD brief int DEFAULT 1; ALTER TABLE t DROP brief";
    for id in 1..5 {
        let failing = format!("ALTER TABLE t {many} ADD CHECK (c0 IS NULL)");
        assert_eq!(codes(&mut client, &failing), "23514");
        client.batch_execute(&format!("INSERT INTO t VALUES ({id})"))?;
    }
    assert!(client.batch_execute(&format!("{brief}; ALTER TABLE t ADD c int NOT NULL")).is_err());
    client.batch_execute("ALTER TABLE t ADD z int DEFAULT 7 CHECK (z = 7)")?;
    assert_eq!(values(&mut client, "z")?, "2: 7,5");
    Ok(())
}

#[test]
fn rows_that_were_written_beside_a_failed_column_read_as_its_successor() -> Result<()> {
    let cluster = cluster()?;
    let [mut client, mut open, mut moving, mut copier] =
        [0, 1, 2, 1].map(|n| connect(&cluster, n).unwrap());
    load(&mut client, 20_000)?;
    client.batch_execute("CREATE TABLE other (id int PRIMARY KEY, n int DEFAULT 1)")?;
    client.batch_execute("CREATE MATERIALIZED VIEW sums AS SELECT a, sum(b) FROM t GROUP BY a")?;
    fail(&cluster, || {
        client.batch_execute("INSERT INTO t VALUES (-1); UPDATE t SET b = b + 1 WHERE id < 100")?;
        open.batch_execute("BEGIN; INSERT INTO t VALUES (-2); UPDATE t SET b = 0 WHERE id = 201")?;
        Ok(moving.batch_execute(
            "BEGIN; INSERT INTO t VALUES (-3, 1); SAVEPOINT s; UPDATE t SET a = 2 WHERE id = -3",
        )?)
    })?;
    client
        .batch_execute("CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded VALUES (0)")?;
    let failing = "ALTER TABLE loaded ADD c text DEFAULT 'failed' CHECK (c = '')";
    assert_eq!(codes(&mut client, failing), "23514");
    client.batch_execute("SET weir.copy = 'staged'")?;
    let mut staged = client.copy_in("COPY loaded FROM STDIN")?;
    staged.write_all(b"1\n")?;
    staged.finish()?;
    let mut copy = copier.copy_in("COPY t (id) FROM STDIN")?;
    copy.write_all(b"-4\n")?;

    let successor =
        Migrating::start(&cluster, &["ALTER TABLE t ADD d int DEFAULT 7, ADD UNIQUE (d, id)"])?;
    client.batch_execute(
        "ALTER TABLE loaded ADD d int DEFAULT 7; ALTER TABLE other ALTER n SET DEFAULT 2",
    )?;
    copy.finish()?;
    open.batch_execute("COMMIT")?;
    // The new default makes it move on, and the rollback brings back a row from before that.
    moving.batch_execute("INSERT INTO other VALUES (1); ROLLBACK TO s")?;
    assert_eq!(rows(&mut moving, "SELECT * FROM t WHERE id = -3")?, "-3,1,null");
    assert_eq!([codes(&mut moving, "COMMIT"), successor.end()], ["ok", "ok"]);
    assert_eq!(rows(&mut moving, "SELECT a, d FROM t WHERE id = -3")?, "1,7");
    assert_eq!(values(&mut client, "d")?, "4: 7,20004");
    assert_eq!(rows(&mut client, "SELECT count(*) FROM t WHERE d = 7")?, "20004");
    assert_eq!(rows(&mut client, "SELECT * FROM loaded ORDER BY id")?, "0,7 1,7");
    Ok(())
}

#[test]
fn a_transaction_that_adds_a_column_finds_nothing_of_the_one_that_failed() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 1)?;
    load(&mut client, 20_000)?;
    fail(&cluster, || Ok(client.batch_execute("INSERT INTO t VALUES (-1)")?))?;
    client.batch_execute("BEGIN; SAVEPOINT empty; ALTER TABLE t ADD d int DEFAULT 6")?;
    assert_eq!(rows(&mut client, "SELECT count(*), sum(d) FROM t WHERE d = 6")?, "20001,120006");
    client.batch_execute(
        "ROLLBACK TO empty; INSERT INTO t VALUES (-2); SAVEPOINT s; ALTER TABLE t ADD d int DEFAULT 7;
         UPDATE t SET d = 8 WHERE id IN (1, -2); ROLLBACK TO s; ALTER TABLE t ADD d int DEFAULT 9",
    )?;
    let upsert = "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET d = t.d + 1 RETURNING d";
    assert_eq!(rows(&mut client, upsert)?, "10");
    client.batch_execute("UPDATE t SET b = -1 WHERE b = 3")?;
    assert_eq!(values(&mut client, "d")?, "4: 9,20001 10,1");
    client.batch_execute("COMMIT")?;
    assert_eq!(values(&mut client, "d")?, "4: 9,20001 10,1");
    Ok(())
}

#[test]
fn a_failed_column_fails_no_open_change_of_its_table() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    load(&mut client, 10)?;
    for (count, change) in (1..).zip([
        "ALTER TABLE t DROP b",
        "ALTER TABLE t ADD d int DEFAULT 7",
        "CREATE MATERIALIZED VIEW v AS SELECT d, count(*) FROM t GROUP BY d",
    ]) {
        client.batch_execute(&format!("BEGIN; {change}"))?;
        let more = String::from_iter((0..count).map(|n| format!(", ADD e{n} int")));
        let failing = format!("ALTER TABLE t ADD c text DEFAULT 'failed' UNIQUE{more}");
        let failing = Migrating::start(&cluster, &[&failing])?;
        assert_eq!([codes(&mut client, "COMMIT"), failing.end()], ["ok", "23505"], "{change}");
    }
    client.batch_execute("INSERT INTO t VALUES (-1, 0, 8)")?;
    assert_eq!(values(&mut client, "d")?, "4: 7,10 8,1");
    assert_eq!(rows(&mut client, "SELECT * FROM v ORDER BY d")?, "7,10 8,1");
    Ok(())
}

#[test]
fn stored_tables_find_what_their_own_block_wrote_to_a_new_column() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    for (query, write, expected) in [
        ("a, max(d), min(d) FROM t GROUP BY a", "d = id", "0,6,2 1,5,1"),
        ("d, max(id), min(id) FROM t GROUP BY d", "d = 1 WHERE id IN (1, 6)", "1,6,1 7,5,2"),
        ("a, max(id) FROM t WHERE d > 6 GROUP BY a", "d = 1 WHERE id > 4", "0,4 1,3"),
    ] {
        client.batch_execute(
            "DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int PRIMARY KEY, a int);
             INSERT INTO t SELECT n, n % 2 FROM generate_series(1, 6) n",
        )?;
        client.batch_execute(&format!(
            "BEGIN; ALTER TABLE t ADD d int DEFAULT 7; UPDATE t SET {write};
             CREATE MATERIALIZED VIEW v AS SELECT {query}; COMMIT"
        ))?;
        assert_eq!(rows(&mut client, "SELECT * FROM v ORDER BY 1")?, expected, "{query}");
    }
    Ok(())
}

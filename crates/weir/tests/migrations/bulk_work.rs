//! The work of rows times indexes times the length of keys stays within a worker's memory, and holds up no other table.

use super::*;
use crate::locks::blocked;
use crate::rewrites::await_no_migration;
use crate::transactions::{codes, rows};

const MEBIBYTES: u64 = 256;

fn small_cluster(workers: usize) -> Result<Cluster> {
    let (memory, options) = (format!("{MEBIBYTES}MiB"), Options::new(env!("CARGO_BIN_EXE_weir")));
    let cluster = Cluster::start(Options { memory, workers, voters: 1, ..options })?;
    cluster.await_newest_format().map(|()| cluster)
}

fn assert_within_memory(cluster: &Cluster, what: &str) -> Result<()> {
    for worker in &cluster.workers {
        let peak = worker.peak_resident_bytes()? >> 20;
        ensure!(peak <= MEBIBYTES, "{what} took {} to {peak} MiB", worker.name());
    }
    Ok(())
}

fn each(count: usize, statement: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(statement)).join(";")
}

#[test]
fn many_indexes_of_a_long_row_are_built_within_memory() -> Result<()> {
    let cluster = small_cluster(2)?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY, k int, body text);
         INSERT INTO t VALUES (1, 1, repeat('x', 3000000)), (2, 1, 'short'), (3, 99, 'other')",
    )?;
    client.batch_execute(&each(100, |n| format!("CREATE INDEX ON t (k) WHERE id <> -{n}")))?;
    for n in [0, 1, 50, 99] {
        let read = format!("SELECT id, length(body) FROM t WHERE k = 1 AND id <> -{n} ORDER BY 1");
        assert_eq!(rows(&mut client, &read)?, "1,3000000 2,5");
    }
    assert_within_memory(&cluster, "the backfill")
}

#[test]
fn the_keys_of_a_write_are_charged_before_they_are_made() -> Result<()> {
    let cluster = small_cluster(1)?;
    let mut client = connect(&cluster, 0)?;
    let long = "repeat('x', 400000)";
    let unique = each(60, |n| format!("CREATE UNIQUE INDEX ON a (id, body) WHERE k > -{n}"));
    let plain = each(60, |n| format!("CREATE INDEX ON b (id, body) WHERE k > -{n}"));
    client.batch_execute(&format!(
        "CREATE TABLE a (id int PRIMARY KEY, body text, k int); CREATE TABLE b (LIKE a INCLUDING ALL);
         {unique}; {plain}; CREATE TABLE p (k text PRIMARY KEY); INSERT INTO p VALUES ('y'), ({long});
         CREATE TABLE c (id int PRIMARY KEY, k text DEFAULT {long} REFERENCES p ON DELETE SET DEFAULT);
         INSERT INTO c SELECT i, 'y' FROM generate_series(1, 2000) i"
    ))?;
    let insert = "SELECT i, repeat('x', 10000), i FROM generate_series(1, 1000) i";
    let grown = format!(
        "BEGIN; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 2000);
         ALTER TABLE t ADD note text DEFAULT {long}"
    );
    for statements in [
        format!("INSERT INTO a {insert}"),
        format!("INSERT INTO b {insert}"),
        "DELETE FROM p WHERE k = 'y'".to_owned(),
        format!("{grown}; COMMIT"),
        format!("{grown}; CREATE INDEX ON t (id, note); COMMIT"),
    ] {
        assert_eq!(code(client.batch_execute(&statements)), "53200", "{statements}");
        client.batch_execute("ROLLBACK")?;
        assert_within_memory(&cluster, &statements)?;
    }
    Ok(())
}

#[test]
fn an_index_has_32_columns_and_a_commit_has_bounded_keys() -> Result<()> {
    let cluster = small_cluster(1)?;
    let mut client = connect(&cluster, 0)?;
    let columns = |count| each(count, |n| format!("c{n}")).replace(';', ", ");
    let typed = each(33, |n| format!("c{n} int")).replace(';', ", ");
    client.batch_execute(&format!("CREATE TABLE t (id int PRIMARY KEY, {typed})"))?;
    let (most, more) = (columns(32), columns(33));
    let statements = format!(
        "CREATE INDEX ON t ({most}); CREATE INDEX ON t ({more}); CREATE INDEX ON t ({most}) INCLUDE (id);
         ALTER TABLE t ADD UNIQUE ({more}); CREATE TABLE u ({typed}, PRIMARY KEY ({more}))"
    );
    assert_eq!(codes(&mut client, &statements), "ok 54011 54011 54011 54011");

    // Each key is hashed whole, in every index, though few of them are charged for or stored.
    client.batch_execute("CREATE TABLE long (id int PRIMARY KEY, body text)")?;
    client.batch_execute("INSERT INTO long VALUES (1, repeat('x', 4000000))")?;
    client.batch_execute(&each(70, |n| format!("CREATE INDEX ON long (body) WHERE id = -{n}")))?;
    let writes = "DELETE FROM long RETURNING id; INSERT INTO long VALUES (2, 'short')";
    assert_eq!(codes(&mut client, writes), "54000 ok");
    Ok(())
}

#[test]
fn a_page_of_a_backfill_ends_by_the_length_of_its_keys() -> Result<()> {
    let cluster = small_cluster(1)?;
    let (mut client, mut watcher) = (connect(&cluster, 0)?, connect(&cluster, 0)?);
    load(&mut client, 100_000)?;
    client.batch_execute("ALTER TABLE t ADD note text DEFAULT repeat('x', 4000000)")?;
    let token = client.cancel_token();
    let statement = thread::spawn(move || code(client.batch_execute("CREATE INDEX ON t (note)")));
    wait_for_backfill(&cluster)?;
    let covered = cluster.metrics()?.get("weir_store_rows_backfilled_total")?;
    token.cancel_query(NoTls)?;
    assert_eq!(statement.join().unwrap(), "57014");
    // A page of short keys has over a thousand rows.
    assert!(covered < 1000.0, "{covered} rows came at once");
    await_no_migration(&mut watcher)
}

#[test]
fn a_load_is_checked_against_writes_whose_predicate_is_too_costly_for_the_writer() -> Result<()> {
    let cluster = small_cluster(1)?;
    let (mut loader, mut writer) = (connect(&cluster, 0)?, connect(&cluster, 0)?);
    loader.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY, k int, length int); SET weir.copy = 'staged';
         CREATE UNIQUE INDEX ON t (k) WHERE md5(repeat('x', length)) <> ''",
    )?;
    for (first, key, expected) in [(100, 1, "ok"), (200, 209, "23505")] {
        loader.batch_execute("BEGIN")?;
        let mut copy = loader.copy_in("COPY t FROM STDIN")?;
        writeln!(copy, "{key}0\t{key}\t1")?;
        copy.finish()?;
        let series = format!("generate_series({first}, {first} + 9) i");
        writer.batch_execute(&format!("INSERT INTO t SELECT i, i, 2000000 FROM {series}"))?;
        assert_eq!(codes(&mut loader, "COMMIT"), expected);
    }
    Ok(())
}

#[test]
fn a_write_that_waits_for_memory_holds_no_lock() -> Result<()> {
    let cluster = small_cluster(1)?;
    let (mut block, mut updater) = (connect(&cluster, 0)?, connect(&cluster, 0)?);
    block.batch_execute(
        "CREATE TABLE t (id int PRIMARY KEY, body text); CREATE TABLE drafts (LIKE t INCLUDING ALL)",
    )?;
    let fill = |table: &str| {
        format!("INSERT INTO {table} SELECT i, repeat('y', 10000) FROM generate_series(1, 3000) i")
    };
    block.batch_execute(&fill("t"))?;
    block.batch_execute(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; {}", fill("drafts")))?;
    // The gate shows when the update has come as far as its lock.
    let mut gate = connect(&cluster, 0)?;
    gate.batch_execute("BEGIN; LOCK t")?;
    updater.batch_execute("SET statement_timeout = '120s'")?;
    let update = blocked(&cluster, updater, "UPDATE t SET body = body || 'z'")?;
    gate.batch_execute("COMMIT")?;
    wait_for("the update to run", || {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        ensure!(number(&mut gate, waiting)? == 0, "it has not begun");
        Ok(())
    })?;
    assert_eq!(codes(&mut block, "LOCK t IN SHARE MODE; COMMIT"), "ok ok");
    assert_eq!(update.join().unwrap(), "ok");
    assert_eq!(rows(&mut block, "SELECT min(length(body)) FROM t")?, "10001");
    Ok(())
}

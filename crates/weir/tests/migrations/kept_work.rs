//! A migration reads its table once, whatever else is going on, and does not depend on its client's worker.

use super::*;
use crate::locks::{blocked, until_blocked};
use crate::rewrites::{await_no_migration, begin_copy, end_copy};
use crate::transactions::{codes, rows};

const ROWS: u64 = 3_000;
const UNPACED: &str = "ALTER SYSTEM SET weir.max_backfill_rate = 0";
const INDEXES: &str = "SELECT indexname FROM pg_indexes WHERE tablename = 't' ORDER BY 1";

fn prepared(rows: u64) -> Result<(Cluster, Client)> {
    let options = Options { memory: "128MiB".into(), ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options)?;
    cluster.await_newest_format()?;
    let mut admin = connect(&cluster, 1)?;
    load(&mut admin, rows)?;
    Ok((cluster, admin))
}

fn copy(client: &mut Client, target: &str, lines: impl Iterator<Item = String>) -> String {
    code(client.copy_in(&format!("COPY {target} FROM STDIN")).and_then(|mut copy| {
        copy.write_all(String::from_iter(lines.map(|it| it + "\n")).as_bytes()).unwrap();
        copy.finish()
    }))
}

#[test]
fn one_that_steps_back_outlives_its_worker() -> Result<()> {
    let (mut cluster, mut admin) = prepared(ROWS)?;
    for change in [
        "CREATE UNIQUE INDEX one ON t (b)",
        "BEGIN; ALTER TABLE t ADD c int; ALTER TABLE t ADD CONSTRAINT one UNIQUE (b); COMMIT",
    ] {
        let (_, _, statement) = stalled(&cluster, change)?;
        cluster.workers[0].kill()?;
        cluster.workers[0].start()?;
        statement.join().unwrap();
        cluster.workers[0].wait_ready()?;
        let mut other = connect(&cluster, 2)?;
        other.batch_execute("BEGIN; UPDATE t SET a = 1 WHERE id = 1")?;
        let other = blocked(&cluster, other, "CREATE INDEX two ON t (b); COMMIT")?;
        admin.batch_execute(UNPACED)?;
        assert_eq!(other.join().unwrap(), "ok ok", "{change}");
        await_no_migration(&mut admin)?;
        assert_eq!(rows(&mut admin, INDEXES)?, "one t_pkey two", "{change}");
        assert_eq!(codes(&mut admin, "INSERT INTO t VALUES (-1, 1, 7)"), "23505", "{change}");
        admin.batch_execute("DROP TABLE t")?;
        load(&mut admin, ROWS)?;
    }
    Ok(())
}

#[test]
fn one_that_steps_back_keeps_its_indexes() -> Result<()> {
    let (cluster, mut admin) = prepared(ROWS)?;
    admin.batch_execute("CREATE TABLE versions (id int PRIMARY KEY)")?;
    for change in [
        "ALTER TABLE t ADD CHECK (a < 99), ADD CONSTRAINT one UNIQUE (b)",
        "BEGIN; ALTER TABLE t ADD CHECK (a < 99); CREATE UNIQUE INDEX one ON t (b) WHERE a < 40;
         INSERT INTO versions VALUES (1); COMMIT",
    ] {
        let (_, _, statement) = stalled(&cluster, change)?;
        let mut other = connect(&cluster, 2)?;
        other.batch_execute("BEGIN; UPDATE t SET a = 1 WHERE id = 1")?;
        let other = blocked(&cluster, other, "ALTER TABLE t ALTER a SET DEFAULT 1; COMMIT")?;
        let covered = || cluster.metrics()?.get("weir_store_rows_backfilled_total");
        let before = covered()?;
        admin.batch_execute(UNPACED)?;
        assert_eq!([other, statement].map(|it| it.join().unwrap()), ["ok ok", "ok"], "{change}");
        let passes = (covered()? - before) / (3 * ROWS) as f64;
        assert!(passes <= 1.0, "{change}: {passes} passes");
        assert_eq!(codes(&mut admin, "INSERT INTO t VALUES (-1, 1, 7)"), "23505", "{change}");
        assert_eq!(rows(&mut admin, INDEXES)?, "one t_pkey", "{change}");
        assert_eq!(rows(&mut admin, "SELECT id FROM t WHERE b = 7 AND a < 40")?, "7");
        admin.batch_execute("DROP TABLE t")?;
        load(&mut admin, ROWS)?;
    }
    Ok(())
}

#[test]
fn one_that_has_stepped_back_can_be_cancelled() -> Result<()> {
    let (cluster, mut admin) = prepared(ROWS)?;
    admin.batch_execute("CREATE TABLE versions (id int PRIMARY KEY)")?;
    let change = "BEGIN; ALTER TABLE t ADD CHECK (a < 99), ADD CONSTRAINT one UNIQUE (b);
        INSERT INTO versions VALUES (1); COMMIT";
    let (id, _, statement) = stalled(&cluster, change)?;
    let mut other = connect(&cluster, 2)?;
    other.batch_execute("BEGIN; UPDATE t SET a = 1 WHERE id = 1")?;
    let (keep, kept) = std::sync::mpsc::channel();
    let altered = until_blocked(&cluster, move || {
        let outcome = codes(&mut other, "ALTER TABLE t ALTER a SET DEFAULT 1");
        keep.send(other).unwrap();
        outcome
    })?;
    admin.batch_execute(UNPACED)?;
    assert_eq!(altered.join().unwrap(), "ok");
    let _still_open = kept.recv()?;
    admin.batch_execute(&format!("CALL weir_cancel_migration({id})"))?;
    assert_eq!(statement.join().unwrap(), "57014");
    await_no_migration(&mut admin)?;
    assert_eq!(rows(&mut admin, INDEXES)?, "t_pkey");
    Ok(())
}

/// Each copy draws once for each row.
const REWRITE: &str = "ALTER TABLE t ALTER a TYPE numeric USING a + 0 * nextval('draws')";

fn copies(admin: &mut Client, rows: u64) -> Result<u64> {
    Ok(number(admin, "SELECT nextval('draws')")? as u64 / rows)
}

#[test]
fn a_rewrite_copies_once_beside_other_changes_of_the_schema() -> Result<()> {
    let (cluster, mut admin) = prepared(ROWS)?;
    for rewrite in [REWRITE.to_owned(), format!("BEGIN; {REWRITE}; COMMIT")] {
        admin.batch_execute(
            "DROP TABLE IF EXISTS t, parent, child CASCADE; DROP SEQUENCE IF EXISTS draws;
             DROP ROLE IF EXISTS reader; CREATE ROLE reader; CREATE SEQUENCE draws",
        )?;
        load(&mut admin, ROWS)?;
        admin.batch_execute(
            "CREATE TABLE parent (id bigint PRIMARY KEY); INSERT INTO parent SELECT b FROM t;
             ALTER TABLE t ADD FOREIGN KEY (b) REFERENCES parent;
             CREATE MATERIALIZED VIEW joined WITH (key = 'a') AS
             SELECT a, count(*) AS n FROM t JOIN parent ON parent.id = b GROUP BY a",
        )?;
        let statement = begin_copy(&mut admin, connect(&cluster, 0)?, &rewrite)?;
        let mut other = connect(&cluster, 2)?;
        other.batch_execute("SET weir.copy = 'staged'")?;
        assert_eq!(copy(&mut other, "parent", ["-1".to_owned()].into_iter()), "ok");
        other.batch_execute(
            "BEGIN; CREATE TEMP VIEW recent AS SELECT id FROM t WHERE id > 2997; COMMIT;
             BEGIN; CREATE VIEW lasting AS SELECT b FROM t WHERE id = 5; GRANT SELECT ON t TO reader; COMMIT",
        )?;
        assert_eq!(end_copy(&mut admin, statement)?, "ok", "{rewrite}");
        assert_eq!(copies(&mut admin, ROWS)?, 1, "{rewrite}");
        assert_eq!(rows(&mut other, "SELECT count(*), min(b) FROM recent, lasting")?, "2,5");
        assert_eq!(rows(&mut other, "SELECT n FROM joined WHERE a = 3")?, "60");
        assert_eq!(rows(&mut other, "SELECT has_table_privilege('reader', 't', 'SELECT')")?, "t");
        let writes = "INSERT INTO t VALUES (-1, 3, -1); INSERT INTO t VALUES (-2, 3, -2); DELETE FROM parent";
        assert_eq!(codes(&mut other, writes), "ok 23503 23503");
        assert_eq!(rows(&mut other, "SELECT n FROM joined WHERE a = 3")?, "61");
    }
    Ok(())
}

#[test]
fn a_rewrite_lets_a_new_child_table_pass() -> Result<()> {
    let (cluster, mut admin) = prepared(ROWS)?;
    admin.batch_execute("CREATE SEQUENCE draws")?;
    let statement = begin_copy(&mut admin, connect(&cluster, 0)?, REWRITE)?;
    let create = "BEGIN; CREATE TABLE child (id int PRIMARY KEY, t_id bigint REFERENCES t); COMMIT";
    let child = blocked(&cluster, connect(&cluster, 2)?, create)?;
    assert_eq!([end_copy(&mut admin, statement)?, child.join().unwrap()], ["ok", "ok ok ok"]);
    assert_eq!(copies(&mut admin, ROWS)?, 1);
    let writes = "INSERT INTO child VALUES (1, 1); INSERT INTO child VALUES (2, -1)";
    assert_eq!(codes(&mut admin, writes), "ok 23503");
    Ok(())
}

#[test]
fn a_large_update_in_a_transaction_waits_without_undoing_a_migration() -> Result<()> {
    const ROWS: u64 = 70_000;
    let (cluster, mut admin) = prepared(ROWS)?;
    admin.batch_execute("CREATE SEQUENCE draws; CREATE TABLE other (id int)")?;
    let update = "BEGIN; TABLE other; UPDATE t SET a = a + 1; COMMIT";
    let (_, _, statement) = stalled(&cluster, "CREATE UNIQUE INDEX one ON t (b)")?;
    let (mut updater, mut watcher) = (connect(&cluster, 2)?, connect(&cluster, 2)?);
    let updated = until_blocked(&cluster, move || {
        let begun = codes(&mut updater, "BEGIN; UPDATE t SET a = a + 1");
        let indexes = rows(&mut watcher, INDEXES).unwrap();
        format!("{begun} {indexes} {}", codes(&mut updater, "COMMIT"))
    })?;
    admin.batch_execute(UNPACED)?;
    assert_eq!([statement, updated].map(|it| it.join().unwrap()), ["ok", "ok ok one t_pkey ok"]);

    let statement = begin_copy(&mut admin, connect(&cluster, 0)?, REWRITE)?;
    let updated = blocked(&cluster, connect(&cluster, 2)?, update)?;
    assert_eq!([end_copy(&mut admin, statement)?, updated.join().unwrap()], ["ok", "ok ok ok ok"]);
    assert_eq!(copies(&mut admin, ROWS)?, 1);
    assert_eq!(rows(&mut admin, "SELECT min(a), count(*) FROM t")?, "2,70000");
    Ok(())
}

#[test]
fn a_rewrite_that_a_load_has_overtaken_copies_again_without_its_locks() -> Result<()> {
    let (cluster, mut admin) = prepared(ROWS)?;
    admin.batch_execute("CREATE SEQUENCE draws")?;
    let statement = begin_copy(&mut admin, connect(&cluster, 0)?, REWRITE)?;
    let mut loader = connect(&cluster, 2)?;
    loader.batch_execute("SET weir.copy = 'staged'; BEGIN; SELECT max(id) FROM t")?;
    assert_eq!(copy(&mut loader, "t", ["-1\t1\t-1".to_owned()].into_iter()), "ok");
    admin.batch_execute(UNPACED)?;
    let in_phase = |admin: &mut Client, test: &str| {
        wait_for(test, || number(admin, &format!("SELECT id FROM weir_migrations WHERE {test}")))
    };
    in_phase(&mut admin, "phase = 'waiting'")?;
    admin.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1")?;
    loader.batch_execute("COMMIT")?;
    in_phase(&mut admin, &format!("phase = 'copying' AND rows_done = {}", ROWS + 1))?;
    admin.batch_execute("SET lock_timeout = '30s'; INSERT INTO t VALUES (-2, 1, -2)")?;
    assert!(!statement.is_finished());
    assert_eq!(end_copy(&mut admin, statement)?, "ok");
    assert_eq!(number(&mut admin, "SELECT count(*) FROM t")?, ROWS as i64 + 2);
    Ok(())
}

#[test]
fn only_a_large_copy_waits_for_a_migration() -> Result<()> {
    let (cluster, mut admin) = prepared(ROWS)?;
    admin.batch_execute("CREATE SEQUENCE draws; SET lock_timeout = '30s'")?;
    let line = |id: i64| format!("{id}\t1\t{id}");
    let (_, _, statement) = stalled(&cluster, "ALTER TABLE t ADD c int UNIQUE")?;
    assert_eq!(copy(&mut admin, "t", [-1].map(line).into_iter()), "ok");
    assert_eq!(end_copy(&mut admin, statement)?, "ok");

    let statement = begin_copy(&mut admin, connect(&cluster, 0)?, REWRITE)?;
    assert_eq!(copy(&mut admin, "t (id, a, b)", [-2].map(line).into_iter()), "ok");
    let mut loader = connect(&cluster, 2)?;
    let loaded = until_blocked(&cluster, move || {
        copy(&mut loader, "t (id, a, b)", (10_000..110_000).map(line))
    })?;
    assert_eq!([end_copy(&mut admin, statement)?, loaded.join().unwrap()], ["ok"; 2]);
    assert_eq!(copies(&mut admin, ROWS)?, 1);
    let summary = "SELECT count(*), sum(a + 0.5) FROM t WHERE id < 0 OR id >= 10000";
    assert_eq!(rows(&mut admin, summary)?, "100002,150003.0");
    Ok(())
}

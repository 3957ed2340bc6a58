//! The locks under which a client makes a change last until that has taken effect, or else it has none.

use super::*;
use crate::locks::blocked;
use crate::transactions::{codes, rows};

#[test]
fn a_transaction_keeps_its_locks_until_its_backfill_is_published() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 2)?;
    load(&mut admin, 10_000)?;
    admin.batch_execute("CREATE TABLE guard ()")?;
    for lock in ["SELECT pg_advisory_xact_lock(1)", "LOCK guard", "LOCK guard IN ROW SHARE MODE"] {
        admin.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 10")?;
        let mut first = connect(&cluster, 0)?;
        let script = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; {lock}; CREATE INDEX i ON t (a); COMMIT"
        );
        let first = thread::spawn(move || codes(&mut first, &script));
        let running = "SELECT id FROM weir_migrations WHERE phase = 'backfilling'";
        wait_for("the backfill", || number(&mut admin, running))?;
        let is_taken = rows(&mut admin, "SELECT pg_try_advisory_xact_lock(1)")? == "f"
            || code(admin.batch_execute("BEGIN; LOCK guard NOWAIT")) == "55P03";
        assert!(is_taken, "{lock}");
        assert_eq!(
            codes(&mut admin, "ROLLBACK; ALTER SYSTEM SET weir.max_backfill_rate = 0"),
            "ok ok"
        );
        assert_eq!(first.join().unwrap(), "ok ok ok ok", "{lock}");
        admin.batch_execute("DROP INDEX i")?;
    }
    Ok(())
}

#[test]
fn a_statement_that_was_left_to_the_cluster_ends_with_its_sessions_advisory_lock() -> Result<()> {
    let mut cluster = cluster()?;
    cluster.await_newest_format()?;
    let (mut writer, mut next) = (connect(&cluster, 0)?, connect(&cluster, 1)?);
    let changes = ["ALTER n TYPE bigint USING n * 100", "RENAME n TO m", "ADD CHECK (n < 8)"];
    let tables = || (0..6).map(|nth| (nth, changes[nth % 3], nth < 3));
    for (nth, ..) in tables() {
        writer.batch_execute(&format!("CREATE TABLE t{nth} (id int PRIMARY KEY, n int)"))?;
    }
    writer.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED")?;
    let mut sessions = Vec::new();
    for (nth, change, is_lost) in tables() {
        writer.batch_execute(&format!("INSERT INTO t{nth} VALUES (1, 7)"))?;
        let mut client = connect(&cluster, if is_lost { 2 } else { 1 })?;
        client.batch_execute(&format!("SELECT pg_advisory_lock({nth})"))?;
        sessions.push(blocked(&cluster, client, &format!("ALTER TABLE t{nth} {change}"))?);
        let shown = format!(
            "SELECT id FROM weir_migrations WHERE phase = 'waiting' AND objects LIKE '%t{nth}%' LIMIT 1"
        );
        wait_for("the cluster to take it over", || number(&mut next, &shown))?;
    }
    cluster.workers[2].kill()?;
    next.batch_execute("SELECT pg_advisory_lock(nth) FROM generate_series(0, 2) nth")?;
    writer.batch_execute("COMMIT")?;
    wait_for("the migrations to end", || {
        ensure!(number(&mut next, "SELECT count(*) FROM weir_migrations")? == 0);
        Ok(())
    })?;
    for ((nth, change, is_lost), session) in tables().zip(sessions) {
        assert_eq!(session.join().unwrap() != "ok", is_lost, "{change}");
        let raised = rows(&mut next, &format!("UPDATE t{nth} SET n = n + 1 RETURNING n"));
        assert_eq!(raised.is_ok_and(|n| n == "8"), is_lost, "{change}");
    }
    Ok(())
}

//! What clients get from a folder of release 0.2 with a wrong index, while its verification is held up.

use std::net::TcpListener;
use std::path::Path;

use anyhow::{Result, ensure};
use weir_harness::{connect, http_get, text_rows, wait_for};

use crate::folders::{Recorded, port};
use crate::{RELEASE_0_2, RELEASE_0_3, Running, WEIR, code_of, start_up, until_flushed, up};

/// No account has this balance. The index of balances says that one has.
const MISLED: &str = "SELECT id FROM accounts WHERE balance = 100";

fn crash(cluster: Running) -> Result<()> {
    drop(cluster);
    wait_for("the nodes to exit", || {
        Ok((0..6).try_for_each(|it| TcpListener::bind(port(it)).map(drop))?)
    })
}

/// Starts `binary`, and returns once it is rebuilding the wrong indexes.
fn until_rebuilding(binary: &Path, dir: &Path) -> Result<(Running, postgres::Client)> {
    let cluster = start_up(binary, dir, "")?;
    let client = wait_for("the rebuild", || {
        let mut client = connect(port(0))?;
        ensure!(!client.query("SELECT FROM weir_migrations", &[])?.is_empty());
        Ok(client)
    })?;
    Ok((cluster, client))
}

fn assert_refuses(client: &mut postgres::Client, dir: &Path) -> Result<()> {
    for statement in [
        MISLED,
        "SELECT * FROM doubled WHERE twice = 200",
        "DELETE FROM accounts WHERE balance = 100",
        "INSERT INTO notes VALUES (2, 100)",
        "COPY accounts TO STDOUT",
        "CREATE TABLE copied AS SELECT id FROM accounts WHERE balance = 100",
        "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES accounts (balance)",
        &format!("EXPLAIN ANALYZE {MISLED}"),
        &format!("DECLARE held CURSOR WITH HOLD FOR {MISLED}"),
        &format!("SELECT pg_notify('found', ({MISLED})::text)"),
        "SELECT weir_watch('changes', 'SELECT * FROM doubled WHERE twice = 200')",
    ] {
        assert_eq!(code_of(client, statement).as_deref(), Some("57P03"), "{statement}");
    }
    let health = text_rows(client, "SELECT healthy, problems FROM weir_health")?.concat();
    let [Some(healthy), Some(problems)] = &health[..] else { panic!("{health:?}") };
    assert!(healthy == "f" && problems.contains(" of 2 tables are done"), "{problems}");
    assert!(http_get(port(2), "/ready").is_err() && !dir.join("cluster.json").exists());
    Ok(())
}

/// Has `first` begin the verification and crash, and this build finish it.
fn verify_after(first: &Path) -> Result<()> {
    let (old, folder) = (&*RELEASE_0_2, Recorded::unpack("wrong-indexes-0.2.tar.gz")?);
    let (dir, cluster) = (folder.dir.path(), up(old, folder.dir.path(), "")?);
    let mut client = connect(port(0))?;
    client
        .batch_execute("INSERT INTO accounts SELECT n, n, n FROM generate_series(1000, 20000) n")?;
    // The wrong index lets this orphan in.
    client.batch_execute("INSERT INTO notes VALUES (9, 100)")?;
    // A store that had yet to save its old backfills would repeat them at this rate.
    until_flushed(old, port(4))?;
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1")?;
    assert_eq!(client.execute(MISLED, &[])?, 1);
    crash(cluster)?;
    crash(until_rebuilding(first, dir)?.0)?;

    let (cluster, mut client) = until_rebuilding(WEIR.as_ref(), dir)?;
    assert_refuses(&mut client, dir)?;
    assert_eq!(code_of(&mut client, "ALTER TABLE notes DROP CONSTRAINT IF EXISTS none"), None);
    let mut early = connect(port(0))?;
    early.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT FROM pg_class")?;
    client.batch_execute("SET weir.consistency = bounded; SET weir.max_staleness = '1h'")?;
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 0")?;
    let _cluster = cluster.until_it_says("ready")?;
    assert_eq!(client.execute(MISLED, &[])?, 0);
    assert_eq!(client.execute("SELECT * FROM doubled WHERE twice = 200", &[])?, 0);
    assert_eq!(
        code_of(&mut early, MISLED).as_deref(),
        Some("57P03"),
        "its snapshot is from before"
    );
    let marked = text_rows(
        &mut client,
        "SELECT conrelid::regclass FROM pg_constraint WHERE NOT convalidated",
    )?;
    assert_eq!(marked, [[Some("notes".to_owned())]]);
    Ok(())
}

#[test]
fn no_statement_goes_by_an_index_before_it_is_verified_even_after_a_crash() -> Result<()> {
    verify_after(WEIR.as_ref())
}

#[test]
fn nor_if_release_0_3_has_left_the_verification_half_done() -> Result<()> {
    verify_after(&RELEASE_0_3)
}

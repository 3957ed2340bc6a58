//! Weir never makes the upstream's own statements fail, or wait without bound.

use anyhow::{Context, ensure};
use weir_harness::{PATIENCE, wait_for};

use crate::{Pair, answer, small};

#[test]
fn a_copy_gives_way_to_a_migration() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE a AS SELECT n, md5(n::text) FROM generate_series(1, 300000) n; CREATE TABLE b (id int);
         CREATE PUBLICATION site FOR ALL TABLES",
    );
    let (mut maker, create) = (pair.cluster.workers[0].connect().unwrap(), pair.subscription());
    let making = std::thread::spawn(move || answer(&mut maker, &create));
    let reading =
        "SELECT FROM pg_stat_activity WHERE query LIKE '%ctid >=%' AND application_name = 'weir'";
    while !making.is_finished() && pair.there(&format!("SELECT EXISTS ({reading})")) == "f" {}
    // With its log paused, the copy cannot end before the migration does.
    pair.cluster.voters[0].pause().unwrap();
    pair.there(&format!("SET lock_timeout = {}", PATIENCE.as_millis().min(20_000)));
    let migrated =
        answer(&mut pair.upstream, "ALTER TABLE a ADD note text; ALTER TABLE b ADD note text");
    pair.cluster.voters[0].resume().unwrap();
    migrated.unwrap();
    let _ = making.join().unwrap();
    assert_eq!(pair.here("SELECT count(*), count(note) FROM a"), "300000|0");
}

#[test]
fn no_commit_waits_for_weir_as_for_a_synchronous_standby() {
    let mut pair = Pair::following(small(), "CREATE TABLE t (id int PRIMARY KEY)");
    // The upstream passes over a standby that has flushed nothing, so this holds for a paused worker too.
    wait_for("a status with no flushed position", || {
        let sql = "SELECT write_lsn IS NOT NULL AND flush_lsn IS NULL FROM pg_stat_replication";
        (pair.there(sql) == "t").then_some(()).context("there is none")
    })
    .unwrap();
    for (id, names) in ["*", "ANY 1 (other, \"Weir\")"].into_iter().enumerate() {
        pair.there(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"));
        pair.there("SELECT pg_reload_conf()");
        let sql = "SELECT state, last_error LIKE '%synchronous standby%' FROM weir_subscriptions";
        pair.await_answer(sql, "retrying|t");
        wait_for("Weir to leave", || {
            ensure!(pair.there("TABLE pg_stat_replication").is_empty());
            Ok(())
        })
        .unwrap();
        pair.there("ALTER SYSTEM RESET synchronous_standby_names");
        pair.there("SELECT pg_reload_conf()");
        pair.there(&format!("INSERT INTO t VALUES ({id})"));
        pair.assert_same(&["t"]);
    }
}

#[test]
fn a_managed_publication_fails_no_update_even_while_weir_is_away() {
    let mut pair = Pair::managing(
        "CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1);
         CREATE TABLE visits (day int) PARTITION BY LIST (day); CREATE TABLE first PARTITION OF visits FOR VALUES IN (1)",
    );
    pair.while_away(|pair| {
        pair.there("ALTER TABLE a DROP CONSTRAINT a_pkey, ADD n bigint; UPDATE a SET n = id; ALTER TABLE a ADD PRIMARY KEY (n)");
        pair.there("CREATE TABLE second PARTITION OF visits DEFAULT; INSERT INTO visits VALUES (1), (2), (3); DELETE FROM visits WHERE day = 2");
    });
    pair.assert_same(&["a", "visits"]);
    let copies = pair.recopies();
    for change in [
        "CREATE TABLE third PARTITION OF visits FOR VALUES IN (4)",
        "UPDATE visits SET day = day + 1",
    ] {
        pair.there(change);
        pair.assert_same(&["visits"]);
    }
    assert_eq!(pair.recopies(), copies);
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.there("SELECT relname FROM pg_class WHERE relreplident = 'f'"), "");
}

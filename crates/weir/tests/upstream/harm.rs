//! Weir never makes the upstream's own statements fail, or wait without bound.

use anyhow::{Context, ensure};
use weir_harness::{Options, PATIENCE, wait_for};

use crate::{Pair, answer, small};

#[test]
fn a_copy_gives_way_to_a_migration() {
    let tables = ["a", "b", "c", "d"];
    let create = |(name, n)| {
        format!(
            "CREATE TABLE {name} AS SELECT n, md5(n::text) FROM generate_series(1, {n} * 15000) n;"
        )
    };
    let sql = String::from_iter(tables.into_iter().zip(8..).map(create))
        + "CREATE PUBLICATION site FOR ALL TABLES";
    let mut pair = Pair::apart(Options { threads: 2, ..small() }, &sql);
    let (mut maker, create) = (pair.cluster.workers[0].connect().unwrap(), pair.subscription());
    let mut idle = Vec::from(tables.map(|table| (table, pair.postgres.connect().unwrap())));
    let (making, mut migrations) =
        (std::thread::spawn(move || answer(&mut maker, &create)), Vec::new());
    while !idle.is_empty() {
        let read = pair.there(
            "SELECT relation::regclass FROM pg_locks JOIN pg_stat_activity USING (pid)
             WHERE application_name = 'weir' AND granted AND query LIKE '%ctid >=%'",
        );
        let is_due = |table| making.is_finished() || read.lines().any(|it| it == table);
        for (table, mut client) in idle.extract_if(.., |(table, _)| is_due(*table)) {
            let sql = format!(
                "SET lock_timeout = {}; ALTER TABLE {table} ADD note text",
                PATIENCE.as_millis()
            );
            migrations.push(std::thread::spawn(move || answer(&mut client, &sql)));
        }
    }
    for statement in migrations.into_iter().chain([making]) {
        statement.join().unwrap().unwrap();
    }
    for table in tables {
        pair.assert_alike(&[
            &format!("SELECT count(*) FROM {table}"),
            &format!("SELECT count(note) FROM {table}"),
        ]);
    }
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

#[test]
fn a_table_gets_its_identity_back_if_another_publication_needs_that() {
    let mut pair =
        Pair::managing("CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1)");
    for change in ["CREATE PUBLICATION ids FOR TABLE a (id)", "UPDATE a SET n = 1"] {
        pair.there(change);
        pair.assert_same(&["a"]);
    }
}

//! Weir never makes the upstream's own statements fail, or wait without bound.

use std::sync::mpsc::{self, TryRecvError};

use anyhow::{Context, ensure};
use weir_harness::{Options, PATIENCE, wait_for};

use crate::{Pair, answer, configure, small};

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

#[test]
fn no_update_fails_for_a_list_of_columns_in_another_publication() {
    let mut pair = Pair::managing(
        "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int, n int); CREATE TABLE c (id int NOT NULL, n int);
         CREATE UNIQUE INDEX once ON c (id); ALTER TABLE c REPLICA IDENTITY USING INDEX once;
         CREATE TABLE d (id int, n int) PARTITION BY LIST (id); CREATE TABLE whole PARTITION OF d DEFAULT;
         CREATE TABLE e (id int PRIMARY KEY, n int); CREATE ROLE app; ALTER TABLE e OWNER TO app",
    );
    let write = |table| format!("INSERT INTO {table} VALUES (1); UPDATE {table} SET n = 1");
    pair.while_away(|pair| {
        for (table, migration) in [
            ("a", "CREATE PUBLICATION ids FOR TABLE a (id) WITH (publish_via_partition_root)"),
            ("b", "ALTER TABLE b ADD PRIMARY KEY (id); ALTER PUBLICATION ids ADD TABLE b (id)"),
            ("c", "ALTER PUBLICATION ids ADD TABLE c (id)"),
            ("e", "SET LOCAL ROLE app; ALTER TABLE e DROP CONSTRAINT e_pkey"),
            ("d", "ALTER TABLE d ADD PRIMARY KEY (id); COMMIT; ALTER PUBLICATION ids ADD TABLE d (id)"),
        ] {
            pair.there(&format!("{migration}; {}", write(table)));
        }
    });
    pair.assert_same(&["a", "b", "c", "d", "e"]);
    pair.here("DROP SUBSCRIPTION site");
    let left = "SELECT evtname FROM pg_event_trigger UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ 'weir'";
    assert_eq!(pair.there(left), "");
}

#[test]
fn a_key_can_be_replaced_though_the_role_may_make_no_event_trigger() {
    let mut pair = Pair::apart(
        small(),
        "CREATE ROLE app LOGIN REPLICATION; ALTER DATABASE weir OWNER TO app; SET ROLE app;
         CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)",
    );
    pair.here(&format!(
        "{} WITH (manage_publication)",
        pair.subscription().replace("weir@", "app@")
    ));
    pair.there("ALTER TABLE a DROP CONSTRAINT a_pkey, ADD n bigint; UPDATE a SET n = id; ALTER TABLE a ADD PRIMARY KEY (n)");
    for change in ["CREATE PUBLICATION ids FOR TABLE a (n)", "UPDATE a SET id = 2"] {
        pair.there(change);
        pair.assert_same(&["a"]);
    }
}

#[test]
fn the_upstream_gives_up_the_slot_of_a_stopped_weir_before_its_log_grows_large() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE t (id serial PRIMARY KEY); CREATE PUBLICATION site FOR TABLE t;
         CREATE ROLE app LOGIN REPLICATION; GRANT SELECT ON t TO app",
    );
    pair.there("ALTER SYSTEM SET max_wal_size = '64MB'");
    pair.there("SELECT pg_reload_conf()");
    pair.here(&pair.subscription().replace("weir@", "app@"));
    let (slots, watchdogs) = (
        "SELECT count(*) FROM pg_replication_slots",
        "FROM pg_stat_activity WHERE application_name LIKE 'watchdog%' AND state = 'active'",
    );
    configure(&pair.postgres, "max_slot_wal_keep_size", "-1");
    pair.await_there(&format!("SELECT count(*) {watchdogs} AND query ~ 'LOOP'"), "1");
    assert_eq!(pair.there(&format!("SELECT pg_terminate_backend(pid, 60000) {watchdogs}")), "t");
    pair.await_there(&format!("SELECT count(*) {watchdogs} AND query ~ 'LOOP'"), "1");
    for (segments, kept) in [(2, "1"), (6, "0")] {
        pair.while_away(|pair| {
            pair.await_there(&format!("{slots} WHERE active"), "0");
            for _ in 0..segments {
                pair.there("INSERT INTO t DEFAULT VALUES; SELECT pg_switch_wal()");
            }
            // It waits for every older snapshot.
            pair.there("CREATE INDEX CONCURRENTLY ON t (id)");
            pair.await_there(slots, kept);
        });
        pair.assert_same(&["t"]);
    }
    pair.cluster.workers[0].kill().unwrap();
    let url = format!("postgres://weir@{}/postgres", pair.postgres.sql());
    pair.upstream = postgres::Client::connect(&url, postgres::NoTls).unwrap();
    pair.await_there(&format!("{slots} WHERE active"), "0");
    pair.there("DROP DATABASE weir");
}

#[test]
fn a_connection_that_applies_nothing_does_not_renew_the_slot() {
    let mut pair = Pair::managing("CREATE TABLE t (id serial PRIMARY KEY)");
    pair.there("ALTER SYSTEM SET max_wal_size = 32");
    pair.there("SELECT pg_reload_conf()");
    configure(&pair.postgres, "max_slot_wal_keep_size", "-1");
    let watchdog = "FROM pg_stat_activity WHERE application_name LIKE 'watchdog%'";
    pair.await_there(&format!("SELECT wait_event {watchdog}"), "PgSleep");
    pair.cluster.workers[0].pause().unwrap();
    for _ in 0..6 {
        pair.there("INSERT INTO t DEFAULT VALUES; SELECT pg_switch_wal(), pg_sleep(0.1)");
    }
    pair.cluster.workers[0].kill().unwrap();
    pair.await_there("SELECT count(*) FROM pg_replication_slots", "0");
}

#[test]
fn a_table_that_is_too_busy_to_be_given_its_identity_is_not_published_meanwhile() {
    let mut pair = Pair::apart(
        small(),
        "CREATE ROLE app LOGIN REPLICATION; ALTER DATABASE weir OWNER TO app; SET ROLE app;
         CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)",
    );
    pair.there("BEGIN; TABLE a");
    pair.here("SET statement_timeout = '60s'");
    pair.here(&format!(
        "{} WITH (manage_publication)",
        pair.subscription().replace("weir@", "app@")
    ));
    pair.there("ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET id = 2; COMMIT");
    pair.assert_same(&["a"]);
}

#[test]
fn a_table_that_is_never_free_is_followed_if_its_transactions_are_short() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE anothers (id int PRIMARY KEY); CREATE SEQUENCE waits; GRANT ALL ON waits TO PUBLIC;
         CREATE FUNCTION tally() RETURNS event_trigger LANGUAGE plpgsql AS
             $$BEGIN PERFORM nextval('public.waits') WHERE current_query() ~ '^SET LOCAL lock_timeout = 2000.*anothers'; END$$;
         CREATE EVENT TRIGGER tally ON ddl_command_start EXECUTE FUNCTION tally();
         CREATE ROLE app LOGIN REPLICATION; ALTER DATABASE weir OWNER TO app; SET ROLE app;
         CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)",
    );
    // Each reader ends only once the other has the table, or has long been waiting for it.
    let mut readers = [(); 2].map(|()| pair.postgres.connect().unwrap());
    readers[0].batch_execute("BEGIN; TABLE a").unwrap();
    std::thread::scope(|scope| {
        let (_reading, stop) = mpsc::channel::<()>();
        scope.spawn(move || {
            while stop.try_recv() == Err(TryRecvError::Empty) {
                let read = "BEGIN; SET LOCAL lock_timeout = '300ms'; TABLE a";
                if readers[1].batch_execute(read).is_err() {
                    readers[1].batch_execute("ROLLBACK").unwrap();
                    readers[0].batch_execute("COMMIT; BEGIN; TABLE a").unwrap();
                } else {
                    readers[0].batch_execute("COMMIT; SELECT pg_sleep(0.01)").unwrap();
                    readers.swap(0, 1);
                }
            }
        });
        pair.here(&format!(
            "{} WITH (manage_publication)",
            pair.subscription().replace("weir@", "app@")
        ));
        pair.await_answer("TABLE a", "1");
    });
    assert_eq!(
        pair.there("SELECT is_called FROM waits"),
        "f",
        "it has queued for a table that it cannot publish"
    );
    pair.there("ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET id = 2");
    pair.assert_same(&["a"]);
}

#[test]
fn an_upstream_must_bound_the_log_that_it_keeps() {
    const BOUND: &str = "max_slot_wal_keep_size";
    let mut pair = Pair::apart(small(), "CREATE TABLE t (id serial PRIMARY KEY)");
    let create = format!("{} WITH (manage_publication)", pair.subscription());
    configure(&pair.postgres, BOUND, "-1");
    assert!(pair.refused(&create, "55000").contains(BOUND));
    assert_eq!(pair.there("TABLE pg_publication; TABLE pg_replication_slots"), "");
    configure(&pair.postgres, BOUND, "32MB");
    pair.here(&create);
    let is_named = format!("SELECT problems::text LIKE '%{BOUND}%' FROM weir_health");
    for (value, named) in [("-1", "t"), ("32MB", "f")] {
        configure(&pair.postgres, BOUND, value);
        pair.await_answer(&is_named, named);
    }
    pair.while_away(|pair| {
        pair.postgres.crash();
        pair.postgres.restart().unwrap();
        pair.upstream = pair.postgres.connect().unwrap();
        for _ in 0..4 {
            pair.there("INSERT INTO t DEFAULT VALUES; SELECT pg_switch_wal()");
        }
        assert_eq!(pair.there("CHECKPOINT; SELECT wal_status FROM pg_replication_slots"), "lost");
    });
    pair.assert_same(&["t"]);
}

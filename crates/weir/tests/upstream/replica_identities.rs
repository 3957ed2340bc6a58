//! Weir gives back the replica identities that it has replaced, and no others.

use crate::Pair;

const IDENTITIES: &str = "
    SELECT relname, relreplident, (SELECT indexrelid::regclass FROM pg_index WHERE indrelid = c.oid AND indisreplident)
    FROM pg_class c WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'";

#[test]
fn dropping_a_key_alters_each_partition_once() {
    let partitions =
        (0..12).map(|n| format!("CREATE TABLE p{n} PARTITION OF t FOR VALUES IN ({n});"));
    let mut pair = Pair::managing(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id); {}
         INSERT INTO t SELECT generate_series(0, 11)",
        String::from_iter(partitions)
    ));
    pair.there(
        "CREATE SEQUENCE alterations;
         CREATE FUNCTION tally() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('public.alterations'); END$$;
         CREATE EVENT TRIGGER tally ON ddl_command_end WHEN tag IN ('ALTER TABLE') EXECUTE FUNCTION tally()",
    );
    let sql =
        "ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET n = 1; SELECT currval('alterations')";
    assert_eq!(pair.there(sql), "13");
    pair.assert_same(&["t"]);
}

#[test]
fn a_statement_costs_no_more_for_the_tables_that_its_transaction_has_altered() {
    let each = |sql: &str| String::from_iter((0..50).map(|n| sql.replace('?', &n.to_string())));
    let mut pair = Pair::managing(&each("CREATE TABLE t? (id int PRIMARY KEY);"));
    let lookups = |pair: &mut Pair, sql: &str| {
        let count =
            "SELECT seq_scan + idx_scan FROM pg_stat_xact_sys_tables WHERE relname = 'pg_index'";
        let [before, after] =
            [count, &format!("{sql}; {count}")].map(|it| pair.there(it).parse::<u64>().unwrap());
        after - before
    };
    pair.there("BEGIN; ALTER TABLE t0 ADD a int");
    let early = lookups(&mut pair, "ALTER TABLE t0 ADD b int");
    pair.there(&each("ALTER TABLE t? ADD c int;"));
    let late = lookups(&mut pair, "ALTER TABLE t0 ADD d int");
    assert!(late < early + 25, "{early}, and then {late}");
}

#[test]
fn no_update_fails_after_a_key_has_gone_with_something_else() {
    let mut pair = Pair::managing(
        "CREATE DOMAIN code AS int; CREATE TABLE a (id code PRIMARY KEY, n int);
         CREATE TYPE duo AS (id int, n int); CREATE TABLE b OF duo (PRIMARY KEY (id));
         CREATE TABLE c (id int PRIMARY KEY, n int); CREATE UNIQUE INDEX once ON c (id)",
    );
    pair.while_away(|pair| {
        pair.there("DROP DOMAIN code CASCADE; UPDATE a SET n = 1");
        pair.there("ALTER TYPE duo DROP ATTRIBUTE id CASCADE; UPDATE b SET n = 1");
        pair.there(
            "ALTER TABLE c REPLICA IDENTITY USING INDEX once; DROP INDEX once; UPDATE c SET n = 1",
        );
    });
    pair.assert_same(&["a", "b", "c"]);
}

#[test]
fn a_cutover_that_is_interrupted_still_gives_the_identities_back() {
    let mut pair =
        Pair::managing("CREATE TABLE a (n int); CREATE TABLE b (n int); CREATE TABLE c (n int)");
    pair.there(
        "CREATE SEQUENCE alterations;
         CREATE FUNCTION stall() RETURNS event_trigger LANGUAGE plpgsql AS
             $$BEGIN PERFORM pg_sleep(3600) WHERE nextval('public.alterations') = 2; END$$;
         CREATE EVENT TRIGGER stall ON ddl_command_end WHEN tag IN ('ALTER TABLE') EXECUTE FUNCTION stall()",
    );
    let mut client = pair.cluster.workers[0].connect().unwrap();
    let dropping = std::thread::spawn(move || client.batch_execute("DROP SUBSCRIPTION site"));
    let stalled =
        "FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'REPLICA IDENTITY'";
    pair.await_there(&format!("SELECT count(*) {stalled}"), "1");
    pair.while_away(|pair| {
        pair.there(&format!("SELECT pg_terminate_backend(pid, 60000) {stalled}"));
    });
    dropping.join().unwrap().unwrap_err();
    pair.await_answer("SELECT count(*) FROM weir_subscriptions", "0");
    assert_eq!(pair.there(IDENTITIES), "a|d|NULL\nb|d|NULL\nc|d|NULL");
}

#[test]
fn an_index_becomes_the_identity_again_whatever_has_become_of_it() {
    let create = |t| {
        format!(
            "CREATE TABLE {t} (id int PRIMARY KEY, k int NOT NULL, n int); INSERT INTO {t} VALUES (1, 1);
             CREATE UNIQUE INDEX {t}_old ON {t} (k); ALTER TABLE {t} REPLICA IDENTITY USING INDEX {t}_old;"
        )
    };
    let tables = ["a", "b", "c", "d"];
    let mut pair = Pair::managing(&tables.map(create).concat());
    for sql in [
        "ALTER INDEX a_old RENAME TO a_new; ALTER INDEX b_old RENAME TO b_new",
        "REINDEX INDEX CONCURRENTLY b_new",
        "DROP INDEX c_old; ALTER TABLE d ALTER k DROP NOT NULL",
    ] {
        pair.there(sql);
    }
    pair.assert_same(&tables);
    pair.while_away(|pair| {
        pair.there(
            "LOCK a, c, d; CREATE PUBLICATION keys FOR TABLE a (id, k), c (id, k), d (id, k);
             UPDATE a SET n = 1; UPDATE c SET n = 1; UPDATE d SET n = 1",
        );
    });
    pair.assert_same(&tables);
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.there(IDENTITIES), "a|i|a_new\nb|i|b_new\nc|d|NULL\nd|d|NULL");
}

#[test]
fn no_update_fails_once_a_list_of_columns_applies_to_updates() {
    let mut pair = Pair::managing("CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1)");
    pair.while_away(|pair| {
        pair.there("CREATE PUBLICATION ids FOR TABLE t (id) WITH (publish = 'insert'); ALTER TABLE t ADD PRIMARY KEY (id)");
        pair.there("ALTER PUBLICATION ids SET (publish = 'insert, update'); UPDATE t SET n = 1");
    });
    pair.assert_same(&["t"]);
}

#[test]
fn a_table_that_was_too_busy_gets_its_identity_back_later() {
    let mut pair = Pair::managing("CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1)");
    pair.there("ALTER TABLE t ADD PRIMARY KEY (id)");
    let mut reader = pair.postgres.connect().unwrap();
    reader.batch_execute("BEGIN; TABLE t").unwrap();
    pair.there("CREATE PUBLICATION ids FOR TABLE t (id)");
    let listed = "SELECT count(*) FROM pg_publication_tables WHERE pubname = 'site'";
    pair.await_there(listed, "0");
    reader.batch_execute("COMMIT").unwrap();
    pair.await_there(listed, "1");
    pair.there("UPDATE t SET n = 1");
    pair.await_answer("TABLE t", "1|1");
}

#[test]
fn the_cutover_leaves_the_identities_that_the_owner_has_set() {
    let tables = ["a", "b", "c", "d", "e"];
    let create = |t| format!("CREATE TABLE {t} (id int PRIMARY KEY);");
    let mut pair = Pair::managing(&tables.map(create).concat());
    pair.there(
        "ALTER TABLE a REPLICA IDENTITY FULL;
         ALTER TABLE b DROP CONSTRAINT b_pkey; ALTER TABLE b ADD PRIMARY KEY (id);
         ALTER TABLE c DROP CONSTRAINT c_pkey; ALTER TABLE c ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT;
         ALTER TABLE c REPLICA IDENTITY FULL;
         ALTER TABLE d REPLICA IDENTITY NOTHING;
         ALTER TABLE e REPLICA IDENTITY FULL, DROP CONSTRAINT e_pkey",
    );
    pair.assert_same(&tables);
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.there(IDENTITIES), "a|f|NULL\nb|d|NULL\nc|f|NULL\nd|n|NULL\ne|f|NULL");
    assert_eq!(pair.there("SELECT nspname FROM pg_namespace WHERE nspname ~ 'weir'"), "");
}

#[test]
fn the_cutover_takes_no_old_rows_from_a_slot_that_needs_no_publication() {
    let mut pair = Pair::managing("CREATE TABLE t (n int); INSERT INTO t VALUES (7)");
    pair.there("ALTER TABLE t REPLICA IDENTITY FULL");
    pair.there("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
    pair.here("DROP SUBSCRIPTION site");
    pair.there("DELETE FROM t");
    let sql =
        "SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL) WHERE data ~ 'DELETE'";
    assert_eq!(pair.there(sql), "table public.t: DELETE: n[integer]:7");
}

#[test]
fn no_update_fails_after_a_key_is_dropped_at_a_snapshot_from_before_the_publication() {
    let mut pair = Pair::apart(
        crate::small(),
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
         CREATE TABLE p (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)",
    );
    let mut migration = pair.postgres.connect().unwrap();
    migration.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").unwrap();
    pair.there("CREATE TABLE later PARTITION OF p DEFAULT");
    pair.here(&format!("{} WITH (manage_publication)", pair.subscription()));
    for table in ["t", "p"] {
        let sql =
            format!("ALTER TABLE {table} DROP CONSTRAINT {table}_pkey; UPDATE {table} SET n = 1");
        migration.batch_execute(&sql).unwrap();
    }
    migration.batch_execute("COMMIT").unwrap();
    pair.assert_same(&["t", "p"]);
}

#[test]
fn the_last_of_two_subscriptions_gives_back_the_identities_that_the_first_replaced() {
    let mut pair = Pair::managing(
        "CREATE TABLE a (n int); ALTER TABLE a REPLICA IDENTITY NOTHING; CREATE TABLE b (id int PRIMARY KEY)",
    );
    let second = weir_harness::Cluster::start(crate::small()).unwrap();
    let mut other = second.workers[0].connect().unwrap();
    other.batch_execute(&format!("{}_too WITH (manage_publication)", pair.subscription())).unwrap();
    pair.there("ALTER TABLE b DROP CONSTRAINT b_pkey");
    pair.here("DROP SUBSCRIPTION site");
    pair.there("UPDATE a SET n = 1; UPDATE b SET id = 1");
    crate::answer(&mut other, "DROP SUBSCRIPTION site").unwrap();
    let identities = "SELECT relname, relreplident FROM pg_class WHERE relname IN ('a', 'b')";
    assert_eq!(pair.there(identities), "a|n\nb|d");
}

/// From version 16 on, to list a publication's tables takes a lock on each.
#[test]
fn no_update_fails_after_a_key_is_dropped_while_another_table_is_locked() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1); CREATE TABLE other (id int PRIMARY KEY)",
    );
    let mut holder = pair.postgres.connect().unwrap();
    holder.batch_execute("BEGIN; LOCK other").unwrap();
    pair.there(
        "BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET n = id;
         ALTER TABLE t ADD PRIMARY KEY (n); COMMIT",
    );
    drop(holder);
    pair.assert_same(&["t"]);
}

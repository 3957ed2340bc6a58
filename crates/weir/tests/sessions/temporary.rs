//! Temporary relations belong to one session, and go with it.

use std::net::SocketAddr;

use anyhow::ensure;
use weir_harness::{Cluster, Options, Postgres, wait_for};

use crate::client::*;

#[test]
fn temporary_relations_behave_as_in_postgres() {
    // Each statement is for the first session, or after a `>` for the second.
    const SCRIPT: &str = "
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)
        SELECT * FROM t
        DROP TABLE IF EXISTS pg_temp.t
        CREATE TEMP TABLE t (id serial PRIMARY KEY, note text)
        INSERT INTO t (note) VALUES ('mine')
        SELECT * FROM t
        >SELECT * FROM t
        >CREATE TEMP TABLE t AS SELECT id + 1 AS other FROM t
        >SELECT * FROM t
        SELECT * FROM pg_temp.t a, public.t b
        SELECT relpersistence, relnamespace = pg_my_temp_schema(), pg_is_other_temp_schema(relnamespace), pg_table_is_visible(oid) FROM pg_class WHERE relname = 't' ORDER BY 1, 2
        SELECT table_type::text FROM information_schema.tables WHERE table_name = 't' ORDER BY 1
        CREATE INDEX ON t (lower(note))
        CREATE TEMP VIEW v AS SELECT note FROM t
        RESET ALL
        TABLE v
        CREATE TABLE child (id int REFERENCES t)
        CREATE TEMP TABLE child (id int REFERENCES public.t)
        CREATE TEMP TABLE public.u (id int)
        CREATE TABLE u (id int) ON COMMIT DROP
        CREATE MATERIALIZED VIEW m AS TABLE t
        ALTER TABLE v SET SCHEMA public
        BEGIN; DISCARD TEMP; TABLE t; ROLLBACK; TABLE t
        DISCARD ALL
        SELECT * FROM t
        BEGIN; CREATE TABLE pg_temp.u (id int); ROLLBACK
        TABLE u
        BEGIN
        CREATE TEMP TABLE u (id int) ON COMMIT DROP
        INSERT INTO u VALUES (5)
        INSERT INTO t TABLE u
        COMMIT
        TABLE u
        CREATE TEMP TABLE u (id int) ON COMMIT DROP
        CREATE TEMP TABLE u ON COMMIT DROP AS TABLE t; SELECT sum(id) FROM u
        BEGIN; CREATE TEMP TABLE t (id int) ON COMMIT DROP; DISCARD TEMP; CREATE TEMP TABLE t AS SELECT 7; COMMIT; TABLE t
        >BEGIN; CREATE TABLE lasting (id int); COMMIT; TABLE t
        CREATE TEMP TABLE brief (id int UNIQUE) ON COMMIT DELETE ROWS
        INSERT INTO brief VALUES (1) RETURNING id
        BEGIN; INSERT INTO brief VALUES (1), (2); SELECT count(*) FROM brief; COMMIT
        TABLE brief
        CREATE TEMP TABLE briefer ON COMMIT DELETE ROWS AS TABLE t
        TABLE briefer
        DISCARD TEMP
        SELECT id INTO TEMP u FROM t
        CREATE ROLE guest; SET ROLE guest
        CREATE TEMP TABLE w (id int) ON COMMIT DROP; INSERT INTO w VALUES (1)
        CREATE TEMP TABLE w (id int)
        TABLE u
        RESET ROLE; REVOKE TEMP ON DATABASE weir FROM PUBLIC; SET ROLE guest
        CREATE TEMP TABLE x (id int)";
    let (cluster, postgres) = (crate::cluster(), Postgres::start().unwrap());
    let mut servers =
        [cluster.workers[0].sql(), postgres.sql()].map(|it| [it; 2].map(Client::connect));
    for line in SCRIPT.trim().lines().map(str::trim) {
        let (session, sql) = line.strip_prefix('>').map_or((0, line), |rest| (1, rest));
        let [ours, theirs] = servers.each_mut().map(|it| it[session].ask(sql));
        assert_eq!(ours, theirs, "{line}");
    }
    // Any session could call it, and so read the table.
    let refusal = servers[0][1].ask("CREATE FUNCTION peek() RETURNS int RETURN (TABLE pg_temp.t)");
    assert!(refusal.contains("0A000"), "{refusal}");
}

#[test]
fn temporary_tables_go_with_their_session_or_their_worker() {
    let mut cluster = crate::cluster();
    let session = |address: SocketAddr, name: &str| {
        let mut client = Client::connect(address);
        client.must(&format!("CREATE TEMP TABLE {name} AS SELECT 1 AS id"));
        client
    };
    let [here, there] = [0, 1].map(|it| cluster.workers[it].sql());
    let (mut stays, leaves, _crashes) =
        (session(here, "stays"), session(here, "leaves"), session(there, "crashes"));
    let mut await_tables = |names: &str| {
        let sql = "SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relpersistence = 't'";
        wait_for(names, || {
            let found = stays.ask(sql);
            ensure!(found.starts_with(&format!("({names})")), "{found}");
            Ok(())
        })
        .unwrap();
    };
    drop(leaves);
    await_tables("crashes stays");
    cluster.workers[1].kill().unwrap();
    cluster.workers[1].start().unwrap();
    await_tables("stays");
}

/// Waits until the reply to `sql` begins with `wanted`.
fn await_reply(client: &mut Client, sql: &str, wanted: &str) {
    wait_for(sql, || {
        let found = client.ask(sql);
        ensure!(found.starts_with(wanted), "{found}");
        Ok(())
    })
    .unwrap();
}

const COUNT_TEMPORARY: &str = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'";

#[test]
fn a_session_whose_worker_was_given_up_on_does_not_reach_the_table_that_it_had_hidden() {
    let options = Options { voters: 1, workers: 4, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let [mut other, mut session] = [0, 3].map(|it| Client::connect(cluster.workers[it].sql()));
    other.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
    session.must("CREATE TEMP TABLE t (id int)");
    other.must("ALTER SYSTEM SET weir.give_up_after = '5s'");
    cluster.workers[3].pause().unwrap();
    await_reply(&mut other, COUNT_TEMPORARY, "(0)");
    cluster.workers[3].resume().unwrap();
    wait_for("the worker to see that", || {
        let count: i64 = cluster.workers[3].connect()?.query_one(COUNT_TEMPORARY, &[])?.get(0);
        ensure!(count == 0);
        Ok(())
    })
    .unwrap();
    session.send(&[query("DELETE FROM t")]);
    let reply = session.receive_one();
    assert!(reply.contains("57P01"), "{reply}");
    await_reply(&mut other, "SELECT count(*) FROM t", "(2)");
}

#[test]
fn a_statement_that_outlives_its_session_does_not_drop_the_table_that_it_had_hidden() {
    let mut cluster = crate::cluster();
    let [mut holder, mut other, mut session] =
        [0, 0, 1].map(|it| Client::connect(cluster.workers[it].sql()));
    other.must("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE busy (id int PRIMARY KEY)");
    session.must("CREATE TEMP TABLE t (id int)");
    holder.must("BEGIN; INSERT INTO busy VALUES (1)");
    session.send(&[query("DROP TABLE busy, t")]);
    await_reply(&mut other, "SELECT count(*) FROM weir_migrations", "(1)");
    cluster.workers[1].kill().unwrap();
    cluster.workers[1].start().unwrap();
    holder.must("ROLLBACK");
    await_reply(&mut other, COUNT_TEMPORARY, "(0)");
    await_reply(&mut other, "SELECT count(*) FROM weir_migrations", "(0)");
    await_reply(&mut other, "SELECT count(*) FROM t", "(0)");
}

#[test]
fn an_index_does_not_go_on_by_a_body_that_another_session_has_replaced() {
    crate::privileges::play(&crate::cluster(), "weir> CREATE FUNCTION is_open(state int) RETURNS bool IMMUTABLE RETURN state < 1
        weir2> CREATE TEMP TABLE draft (seat int, state int); CREATE UNIQUE INDEX seats ON draft (seat) WHERE is_open(state)
        weir> ALTER FUNCTION is_open COST 5
        weir2> INSERT INTO draft VALUES (7, 0), (7, 0) => 23505
        weir> CREATE OR REPLACE FUNCTION is_open(state int) RETURNS bool IMMUTABLE RETURN state < 2
        weir2> INSERT INTO draft VALUES (7, 1), (7, 1) => 55000
        weir2> CREATE TABLE bookings (LIKE draft INCLUDING ALL) => 55000
        weir2> TABLE pg_indexes; DROP INDEX seats
        weir2> INSERT INTO draft VALUES (7, 1); CREATE TABLE bookings (LIKE draft INCLUDING ALL)");
}

#[test]
fn a_path_that_begins_with_pg_temp_makes_temporary_tables() {
    crate::privileges::play(
        &crate::cluster(),
        "weir1> SET search_path = pg_temp, public
        weir1> CREATE TABLE t (n int)
        weir1> TABLE pg_temp.t
        weir2> TABLE t => 42P01",
    );
}

//! What clients of Weir may do to followed tables, and how fresh their reads are.

use postgres::fallible_iterator::FallibleIterator;
use weir_harness::{PATIENCE, wait_for};

use crate::client::{Client, run, sync};
use crate::{Pair, answer, small};

const COUNTER: &str = "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE counter (id int PRIMARY KEY, n int, mood mood); INSERT INTO counter VALUES (1, 0)";

#[test]
fn a_followed_table_refuses_writes_and_changes() {
    let mut pair = Pair::following(small(), COUNTER);
    for sql in [
        "INSERT INTO counter VALUES (2, 0)",
        "WITH gone AS (DELETE FROM counter RETURNING id) TABLE gone",
        "UPDATE counter SET n = 5",
        "COPY counter FROM STDIN",
        "TRUNCATE counter",
        "TRUNCATE counter RESTART IDENTITY",
        "SELECT * FROM counter FOR UPDATE",
        "SELECT 1; LOCK counter",
        "ALTER TABLE counter ADD extra int",
        "ALTER TABLE counter ALTER n TYPE int USING 7",
        "ALTER TABLE counter ADD CHECK (n < 1)",
        "ALTER TABLE counter RENAME TO other",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
        "CREATE UNIQUE INDEX ON counter (n)",
        "CREATE TABLE child (id int REFERENCES counter)",
        "DROP TABLE counter",
        "DROP SCHEMA public CASCADE",
    ] {
        pair.refused(sql, "25006");
    }
    pair.here("CREATE INDEX ON counter (n); COMMENT ON TABLE counter IS 'ours'; GRANT SELECT ON counter TO PUBLIC");
    pair.there("UPDATE counter SET n = 1");
    pair.assert_same(&["counter"]);
}

#[test]
fn strict_reads_have_all_that_the_upstream_has_committed() {
    let mut pair = Pair::following(small(), COUNTER);
    pair.here("CREATE MATERIALIZED VIEW kept WITH (key = 'id') AS TABLE counter; CREATE TABLE copies (n int)");
    // The upstream has not even flushed such a commit.
    pair.there("SET synchronous_commit = off");
    let ways = [
        "SELECT n FROM counter WHERE id = 1",
        "SELECT FROM copies WHERE n < 0; SELECT n FROM counter WHERE id = 1",
        "INSERT INTO copies SELECT n FROM counter RETURNING n",
    ];
    for sql in ways.iter().cycle().take(60) {
        let written = pair.there("UPDATE counter SET n = n + 1 RETURNING n");
        assert_eq!(pair.here(sql), written, "{sql}");
    }
    pair.here("SET weir.consistency = strict");
    let prepared = pair.weir.prepare("SELECT n::text FROM kept WHERE id = 1").unwrap();
    for _ in 0..30 {
        let written = pair.there("UPDATE counter SET n = n + 1 RETURNING n");
        let row = wait_for("an answer", || Ok(pair.weir.query_one(&prepared, &[])?)).unwrap();
        assert_eq!(row.get::<_, String>(0), written);
    }
}

#[test]
fn a_strict_read_is_bound_by_the_schema_that_the_upstream_had_when_it_was_sent() {
    let mut pair = Pair::following(small(), COUNTER);
    // The upstream does not even flush such a commit, so only a barrier brings it soon.
    pair.there("SET synchronous_commit = off");
    for _ in 0..3 {
        pair.there("ALTER TABLE counter ALTER n TYPE text");
        pair.await_answer("SELECT pg_typeof(n) FROM counter", "text");
        pair.there("ALTER TABLE counter ALTER n TYPE int USING n::int");
        assert_eq!(pair.here("SELECT sum(n) FROM counter"), "0");
    }
}

#[test]
fn a_read_that_arrives_while_an_earlier_statement_runs_has_a_barrier_of_its_own() {
    let mut pair = Pair::following(small(), COUNTER);
    let mut reader = Client::connect(pair.cluster.workers[0].sql());
    let read = [run("SELECT n FROM counter WHERE id = 1"), sync()].concat();
    // The socket is read behind a statement that has run for a second. This one ends when it is cancelled.
    let endless = "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b < 0";
    reader.send(&[read.clone(), run(endless), sync()]);
    assert!(reader.receive(1).contains("(0)"));
    pair.here("SELECT pg_sleep(1.5)");
    // The upstream does not even flush such a commit, so only a barrier brings it soon.
    pair.there("SET synchronous_commit = off; UPDATE counter SET n = 1");
    reader.send(&[read]);
    Client::open(pair.cluster.workers[0].sql()).send(&[reader.cancel_request()]);
    assert!(reader.receive(1).contains("ERROR 57014"));
    assert_eq!(reader.receive(1), "1; 2; (1); SELECT 1; ready I");
}

#[test]
fn the_staleness_bound_counts_from_the_upstream() {
    const READ: &str = "SELECT n FROM kept WHERE id = 1";
    let mut pair = Pair::following(small(), COUNTER);
    pair.here("CREATE MATERIALIZED VIEW kept WITH (key = 'id') AS TABLE counter; CREATE TABLE own (n int)");
    assert_eq!(pair.here(READ), "0");
    pair.postgres.crash();
    pair.await_answer(
        "SELECT state, lag_ms > 1000, last_error IS NOT NULL FROM weir_subscriptions",
        "retrying|t|t",
    );
    for sql in [READ, "TABLE counter"] {
        assert_eq!(pair.weir.simple_query(sql).unwrap_err().code().unwrap().code(), "57P03");
    }
    pair.here("INSERT INTO own VALUES (1); TABLE own");
    let mut tolerant = pair.cluster.workers[0].connect().unwrap();
    tolerant.batch_execute("SET weir.max_staleness = '1h'").unwrap();
    assert_eq!(answer(&mut tolerant, READ).unwrap(), "0");

    pair.postgres.restart().unwrap();
    pair.postgres.connect().unwrap().batch_execute("UPDATE counter SET n = 1").unwrap();
    pair.await_answer(READ, "1");
    assert_eq!(pair.recopies(), 0);
}

#[test]
fn a_watch_is_told_only_of_whole_transactions_and_whole_copies() {
    let wide = "CREATE TABLE wide (id int PRIMARY KEY, n int, filler text);
        INSERT INTO wide SELECT id, 0, repeat('x', 1000) FROM generate_series(1, 5000) id";
    let mut pair = Pair::following(small(), wide);
    pair.here("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM wide");
    pair.here("LISTEN page; SELECT weir_watch('page', 'TABLE total')");
    let changes = ["", "UPDATE wide SET n = 1", "ALTER TABLE wide ALTER n TYPE int USING 2"];
    for (change, sum) in changes.into_iter().zip([0, 5000, 10_000]) {
        pair.there(change);
        let told = pair.weir.notifications().timeout_iter(PATIENCE).next().unwrap().expect(change);
        let told: serde_json::Value = serde_json::from_str(told.payload()).unwrap();
        assert_eq!(told["add"][0]["sum"], sum, "{told}");
    }
}

#[test]
fn a_watch_ends_when_its_upstream_is_down() {
    let mut pair = Pair::following(small(), COUNTER);
    pair.here("LISTEN page; SELECT weir_watch('page', 'SELECT n FROM counter')");
    let mut expect = |part| {
        let told = pair.weir.notifications().timeout_iter(PATIENCE).next().unwrap().expect(part);
        assert!(told.payload().contains(part), "{}", told.payload());
    };
    expect(r#""add":[{"n":0}]"#);
    pair.postgres.crash();
    expect(r#""code":"57P03""#);
}

#[test]
fn the_first_answer_of_a_watch_has_all_that_the_upstream_had_committed() {
    let mut pair = Pair::following(small(), "CREATE TABLE marks (id int PRIMARY KEY)");
    pair.here("LISTEN page");
    for id in 0..20 {
        pair.there(&format!("INSERT INTO marks VALUES ({id})"));
        pair.here(&format!("SELECT weir_watch('page', 'SELECT id FROM marks WHERE id = {id}')"));
        let told = pair.weir.notifications().timeout_iter(PATIENCE).next().unwrap().unwrap();
        let told: serde_json::Value = serde_json::from_str(told.payload()).unwrap();
        assert_eq!(told["add"][0]["id"], id, "{told}");
    }
}

/// Each commit of the upstream keeps `a` and `b` equal.
fn twins() -> Pair {
    Pair::managing(
        "CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0);
         CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO b TABLE a; CREATE TABLE c (id int PRIMARY KEY)",
    )
}

/// Changes both while `b` keeps its old rows, since its copy is queued behind one that waits for the connection which this gives.
fn leave_b_behind(pair: &mut Pair) -> postgres::Client {
    let mut slow = pair.postgres.connect().unwrap();
    answer(&mut slow, "BEGIN; SELECT pg_current_xact_id()").unwrap();
    pair.there("VACUUM FULL c");
    pair.await_there("SELECT count(*) FROM pg_locks WHERE NOT granted", "1");
    pair.there("ALTER TABLE b ALTER id TYPE bigint");
    pair.there("UPDATE a SET n = 1; UPDATE b SET n = 1");
    pair.await_answer("SELECT n FROM a", "1");
    slow
}

#[test]
fn a_transaction_is_not_refreshed_past_the_changes_of_an_unreadable_table() {
    let mut pair = twins();
    pair.here("CREATE TABLE own (id int PRIMARY KEY, n int); INSERT INTO own VALUES (1, 0)");
    let mut reader = pair.cluster.workers[0].connect().unwrap();
    assert_eq!(answer(&mut reader, "BEGIN; SELECT n FROM b").unwrap(), "0");
    let _slow = leave_b_behind(&mut pair);
    pair.here("UPDATE own SET n = 1");
    let seen = answer(&mut reader, "SELECT FROM own FOR UPDATE; SELECT n FROM a");
    assert_eq!(seen.unwrap_err().code().code(), "40001");
}

#[test]
fn a_batch_is_not_refreshed_past_the_changes_of_an_unreadable_table() {
    let mut pair = twins();
    pair.here(
        "CREATE MATERIALIZED VIEW of_a WITH (key = 'id') AS TABLE a;
         CREATE MATERIALIZED VIEW of_b WITH (key = 'id') AS TABLE b",
    );
    let readers = ["SELECT n FROM of_a WHERE id = 1", "SELECT n FROM a"].map(|second| {
        let mut reader = Client::connect(pair.cluster.workers[0].sql());
        reader.must("SET weir.consistency = session");
        let first = reader.step(run("SELECT n FROM of_b WHERE id = 1"));
        assert!(first.contains("(0)"), "{first}");
        (reader, first, second)
    });
    let _slow = leave_b_behind(&mut pair);
    pair.await_answer("SELECT n FROM of_a WHERE id = 1", "1");
    for (mut reader, first, second) in readers {
        let seen = reader.step(run(second));
        assert!(seen == first || seen.contains("40001"), "{second}: {seen}");
    }
}

#[test]
fn a_transaction_that_only_reads_gets_no_40001_for_reading_a_table_of_weirs_first() {
    let mut pair = twins();
    pair.here("CREATE TABLE own (n int); INSERT INTO own VALUES (0)");
    let mut reader = pair.cluster.workers[0].connect().unwrap();
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"] {
        weir_harness::wait_for("a transaction that the upstream keeps up with", || {
            let before = pair.there("UPDATE a SET n = n + 1 RETURNING n");
            answer(&mut reader, &format!("{begin}; TABLE own")).unwrap();
            pair.here("UPDATE own SET n = n + 1");
            pair.there("UPDATE a SET n = n + 1");
            let seen = reader.query_one("SELECT n::text FROM a", &[]);
            reader.batch_execute("ROLLBACK").unwrap();
            let code = seen.as_ref().err().and_then(|it| it.code()).map(|it| it.code());
            assert!(matches!(code, None | Some("57P03")), "{seen:?}");
            assert_eq!(seen?.get::<_, &str>(0), before);
            Ok(())
        })
        .unwrap();
    }
}

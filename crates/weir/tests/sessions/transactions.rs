//! A block, and everything before one Sync, is one transaction: it has one snapshot and one clock,
//! all that it read is checked, and if it is run again it starts as it did the first time.

use std::thread;

use weir_harness::wait_for;

use crate::client::*;
use crate::guarantees::{counters, crowd};

const INCREMENT: &str = "UPDATE counters SET n = n + 1 WHERE id = 1";
/// Counter 1 from a keyed view, a whole view and the table, while the others are zero.
const READS: [&str; 3] =
    ["SELECT n FROM counter WHERE id = 1", "SELECT n FROM total", "SELECT max(n) FROM counters"];

/// The rows in a reply.
fn rows(reply: &str) -> Vec<&str> {
    reply.split("; ").filter(|line| line.starts_with('(')).collect()
}

fn one_off_reads(cluster: &weir_harness::Cluster) -> f64 {
    cluster.metrics().unwrap().get("weir_one_off_reads_total").unwrap()
}

#[test]
fn the_reads_before_a_batchs_first_write_are_checked_with_it() {
    let (_cluster, mut a, mut b) = counters();
    for read in READS {
        a.step(run(read));
        b.must(INCREMENT);
        let end = a.exchange(&[run("UPDATE counters SET n = 7 WHERE id = 2"), sync()], 1);
        assert!(end.ends_with("ERROR 40001; ready I"), "{read}: {end}");
        // The client may try again, and a write that changes no reply costs it nothing.
        a.step(run(read));
        b.must("UPDATE counters SET n = n WHERE id = 1");
        let end = a.exchange(&[run("UPDATE counters SET n = 0 WHERE id = 2"), sync()], 1);
        assert_eq!(end, "1; 2; UPDATE 1; ready I", "{read}");
    }

    // So are more of them than can be listed.
    a.exchange(&[parse("read", "SELECT n FROM counter WHERE id = $1"), sync()], 1);
    for id in std::iter::repeat_n("3", 1100).chain(["1"]) {
        a.step(call("read", &[id]));
    }
    b.must(INCREMENT);
    let end = a.exchange(&[run("UPDATE counters SET n = 7 WHERE id = 2"), sync()], 1);
    assert!(end.ends_with("ERROR 40001; ready I"), "{end}");
}

/// Drivers send each statement of a pipeline as it is made, and no Flush.
#[test]
fn a_batch_that_comes_in_pieces_is_run_again_unless_it_asked_for_its_replies() {
    let (cluster, mut a, mut b) = counters();
    let reads = || cluster.metrics().unwrap().get("weir_reads_total").unwrap();
    a.must("SET weir.consistency = 'strict'");
    for read in READS {
        b.must("UPDATE counters SET n = 0");
        let before = reads();
        a.send(&[run(read)]);
        // Reads are counted when their session has run out of input.
        wait_for("the read", || {
            anyhow::ensure!(reads() > before);
            Ok(())
        })
        .unwrap();
        b.must(INCREMENT);
        let end = a.exchange(&[run("UPDATE counters SET n = 7 WHERE id = 2"), sync()], 1);
        assert!(end.ends_with("UPDATE 1; ready I") && rows(&end) == ["(1)"], "{read}: {end}");
    }

    // One that was sent whole never gets 40001, whatever the batch before it did.
    a.step(run(READS[0]));
    a.exchange(&[sync()], 1);
    let in_parts = [parse("", "UPDATE counters SET n = 9 RETURNING id"), bind("p", "", &[], 0)];
    let end = lose(&mut a, &mut b, &[in_parts.concat(), execute("p", 1), execute("p", 0)]);
    assert!(end.ends_with("ERROR 57P03; ready I"), "{end}");
}

/// Sends a whole batch of these `statements`, and has `rival` increment counter 1 just before it commits.
fn lose(client: &mut Client, rival: &mut Client, statements: &[Frame]) -> String {
    // The wait is for a table, since a batch locks its rows before it takes an advisory lock.
    rival.must("CREATE TABLE IF NOT EXISTS gate (id int PRIMARY KEY)");
    rival.must("BEGIN; LOCK gate");
    client.send(&[statements.concat(), run("SELECT FROM gate"), sync()]);
    wait_for("the batch to wait", || {
        anyhow::ensure!(rows(&rival.ask("SELECT 1 FROM pg_locks WHERE NOT granted")) == ["(1)"]);
        Ok(())
    })
    .unwrap();
    rival.must(INCREMENT);
    rival.must("COMMIT");
    client.receive(1)
}

#[test]
fn a_batch_is_run_again_whatever_is_sent_before_it_and_though_it_flushes_at_its_end() {
    let (cluster, mut a, mut b) = counters();
    let reads = || cluster.metrics().unwrap().get("weir_reads_total").unwrap();
    let long = "SELECT n FROM counters, generate_series(1, 2000) WHERE id = 1";
    let write = run("UPDATE counters SET n = 7 WHERE id = 2");
    let flush = frame(b'H', &[]);
    // A hit is answered before the reply to the batch ahead of it is sent.
    a.exchange(&[parse("hit", READS[0]), call("hit", &[]), sync()], 1);
    a.send(&[sync(), call("hit", &[])]);
    assert_eq!(a.receive(1), "ready I");
    b.must(INCREMENT);
    let end = a.exchange(&[write.clone(), sync()], 1);
    assert!(end.ends_with("UPDATE 1; ready I") && rows(&end) == ["(1)"], "{end}");

    a.must("SET weir.consistency = 'strict'");
    for (read, rest) in [(long, write.clone()), (READS[2], [write, flush].concat())] {
        b.must("UPDATE counters SET n = 0");
        a.must("SELECT 1");
        let before = reads();
        a.send(&[run(read)]);
        wait_for("the read", || {
            anyhow::ensure!(reads() > before);
            Ok(())
        })
        .unwrap();
        b.must(INCREMENT);
        let end = a.exchange(&[rest, sync()], 1);
        let is_new = rows(&end).iter().all(|&row| row == "(1)");
        assert!(end.ends_with("UPDATE 1; ready I") && is_new, "{read}: {end}");
    }
}

#[test]
fn a_batch_of_reads_outlasts_the_entries_that_the_stream_holds() {
    let (_cluster, mut a, mut b) = counters();
    a.must("CREATE TABLE pages (id int PRIMARY KEY, body text)");
    a.must("INSERT INTO pages VALUES (0, repeat('x', 1000000))");
    a.must("CREATE MATERIALIZED VIEW page WITH (key = 'id') AS TABLE pages");
    let page = parse("page", "SELECT body FROM page WHERE id = 0");
    a.exchange(&[page, call("page", &[]), run(READS[0]), sync()], 1);
    // It all arrives at once, and then waits for its client, since no socket holds that much.
    a.send(&[run(READS[0]), call("page", &[]).repeat(40), run(READS[2]), sync()]);
    assert_eq!(rows(&a.receive_one()), ["(0)"]);
    b.must(INCREMENT);
    for id in 1..=8 {
        b.must(&format!("INSERT INTO pages VALUES ({id}, repeat('x', 4000000))"));
    }
    let reply = a.receive(1);
    let end = &reply[reply.len() - 40..];
    assert!(end.ends_with("(0); SELECT 1; ready I"), "{end}");
}

#[test]
fn a_batch_of_reads_has_one_snapshot_and_is_still_answered_by_views() {
    let (cluster, mut a, mut b) = counters();
    let hits = Vec::from_iter(READS[..2].repeat(20).into_iter().map(run).chain([sync()]));
    a.exchange(&hits, 1);
    let before = one_off_reads(&cluster);
    assert_eq!(rows(&a.exchange(&hits, 1)), ["(0)"; 40]);
    // One view that keeps changing is no reason to compute anything.
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..100).for_each(|n| b.must(&format!("UPDATE counters SET n = {n} WHERE id = 2")));
            b.must("UPDATE counters SET n = 0 WHERE id = 2");
        });
        while !writer.is_finished() {
            let reply = a.exchange(&[run(READS[0]), run(READS[1]), sync()], 1);
            assert_eq!(rows(&reply)[0], "(0)");
        }
    });
    assert_eq!(one_off_reads(&cluster), before);

    a.must("SET weir.consistency = strict");
    for (n, first) in READS.into_iter().enumerate() {
        let expected = format!("({n})");
        assert_eq!(rows(&a.step(run(first))), [&expected]);
        b.must(INCREMENT);
        if n == 1 {
            b.must("CREATE TABLE unrelated (id int PRIMARY KEY)");
        }
        let rest = Vec::from_iter(READS.map(run).into_iter().chain([sync()]));
        assert_eq!(rows(&a.exchange(&rest, 1)), [&expected; 3], "after {first}");
    }
}

#[test]
fn what_a_view_showed_is_checked_whichever_rows_a_limit_chose() {
    let (_cluster, mut a, mut b) = counters();
    a.must(
        "CREATE TABLE owners (id int PRIMARY KEY, active bool);
         CREATE TABLE jobs (id int PRIMARY KEY, queue int, owner int, rank int)",
    );
    a.must(
        "INSERT INTO owners SELECT g, true FROM generate_series(1, 3000) g;
         INSERT INTO jobs SELECT g, 1, g, -g FROM generate_series(1, 3000) g",
    );
    a.must(
        "CREATE MATERIALIZED VIEW ready WITH (key = 'queue') AS
         SELECT rank, queue, owner FROM jobs JOIN owners o ON o.id = owner WHERE active",
    );
    let pick = "SELECT owner FROM ready WHERE queue = 1 LIMIT 1";
    a.must(pick);
    let reply = a.ask(&format!("BEGIN; {pick}"));
    let [owner] = &rows(&reply)[..] else { panic!("{reply}") };
    b.must(&format!("UPDATE owners SET active = false WHERE id = {owner}"));
    assert_eq!(a.ask(&format!("{INCREMENT}; COMMIT")), "UPDATE 1; ERROR 40001; ready I");
}

#[test]
fn finding_out_what_a_view_showed_has_no_effect_and_fails_no_write() {
    let (_cluster, mut a, _) = counters();
    a.must("CREATE SEQUENCE s");
    a.must("CREATE MATERIALIZED VIEW inverse WITH (key = 'id') AS SELECT id, 1 / n FROM counters");
    let draw = "SELECT nextval('s') FROM counter WHERE id = 1";
    let reply = a.ask(&format!("BEGIN; {draw}; {INCREMENT}; SELECT currval('s'); COMMIT"));
    assert_eq!(rows(&reply), ["(1)", "(1)"]);

    let failing = "SELECT * FROM inverse WHERE id = 2";
    assert_eq!(a.ask(failing), "ERROR 22012; ready I");
    assert!(a.ask(&format!("BEGIN; SAVEPOINT p; {failing}")).ends_with("ERROR 22012; ready E"));
    let reply = a.ask(&format!("ROLLBACK TO p; {INCREMENT}; COMMIT"));
    assert_eq!(reply, "ROLLBACK; UPDATE 1; COMMIT; ready I");
}

#[test]
fn a_batch_that_begins_with_a_stored_window_goes_by_the_window_time() {
    let (_cluster, mut a, _) = counters();
    a.must("CREATE TABLE leases (id int PRIMARY KEY, until timestamptz)");
    a.must(
        "CREATE MATERIALIZED VIEW live AS SELECT now(), count(*) FROM leases WHERE until > now()",
    );
    a.must("CREATE MATERIALIZED VIEW clock AS SELECT now()");
    let reads = ["SELECT now FROM live WHERE count = 0", "SELECT now FROM clock", "SELECT now()"];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [2, 0, 1]].repeat(3) {
        // This takes the log's time past the window time.
        a.must(INCREMENT);
        let [x, y, z] = order.map(|nth| run(reads[nth]));
        let reply = a.exchange(&[x, y, z, run(INCREMENT), run(reads[0]), sync()], 1);
        assert!(matches!(rows(&reply)[..], [w, x, y, z] if [w; 3] == [x, y, z]), "{reply}");
    }
}

#[test]
fn a_batch_has_one_clock_though_its_snapshot_is_fixed_before_it_reads_the_time() {
    let (_cluster, mut a, _) = counters();
    a.must("CREATE TABLE leases (id int PRIMARY KEY, until timestamptz)");
    a.must(
        "CREATE MATERIALIZED VIEW live AS SELECT now(), count(*) FROM leases WHERE until > now()",
    );
    a.must("CREATE MATERIALIZED VIEW clock AS SELECT now()");
    // Otherwise the views might be too old for it, and be computed by the same clock as the rest.
    a.must("SET weir.consistency = bounded; SET weir.max_staleness = '1h'");
    for view in ["SELECT now FROM live", "SELECT now FROM clock"].repeat(3) {
        a.must(INCREMENT);
        // The session rests after each of these.
        a.step(run(READS[0]));
        let reply = [a.step(run(view)), a.exchange(&[run("SELECT now()"), sync()], 1)].join("; ");
        assert!(matches!(rows(&reply)[..], [x, y] if x == y), "{reply}");
    }
}

#[test]
fn a_transaction_has_one_clock() {
    let (cluster, mut a, mut b) = counters();
    a.must("CREATE TABLE leases (id int PRIMARY KEY, until timestamptz)");
    a.must(
        "CREATE MATERIALIZED VIEW live WITH (key = 'id') AS
         SELECT * FROM leases WHERE until > now()",
    );
    let view = "SELECT count(*) FROM live WHERE id = 1";
    let table = "SELECT count(*) FROM leases WHERE id = 1 AND until > now()";
    b.must("SET weir.consistency = strict");
    let mut await_expiry = || {
        let has_expired = || {
            anyhow::ensure!(rows(&b.ask(view)) == ["(0)"]);
            Ok(())
        };
        wait_for("the lease to run out", has_expired).unwrap();
    };

    // The lease outlasts the start of the transaction, but has run out before its snapshot.
    let mut c = Client::connect(cluster.workers[0].sql());
    a.must("BEGIN");
    c.must("INSERT INTO leases VALUES (1, now())");
    await_expiry();
    let reply = a.ask(&format!("{view}; {table}; {INCREMENT}; {view}; COMMIT"));
    assert_eq!(rows(&reply), ["(1)"; 3]);

    a.must("PREPARE is_now (timestamptz) AS SELECT $1 = now() FROM leases");
    assert_eq!(a.ask("EXECUTE is_now (now())"), "(t); SELECT 1; ready I");

    // In a batch, whichever clock is read first. The log's is a little behind the worker's.
    for (first, then) in [(view, table), (table, view)].repeat(10) {
        a.must("UPDATE leases SET until = now() + interval '20 milliseconds'");
        a.must("SELECT pg_sleep(0.025)");
        let reply = a.exchange(&[run(first), run(then), run(INCREMENT), run(view), sync()], 1);
        assert!(matches!(rows(&reply)[..], [x, y, z] if x == y && y == z), "{reply}");
    }
}

#[test]
fn statements_and_the_wall_clock_move_on_within_a_transaction() {
    let (_cluster, mut a, _) = counters();
    let alone = "SELECT statement_timestamp() = now() AND clock_timestamp() >= now()";
    assert_eq!(rows(&a.ask(alone)), ["(t)"]);
    a.must("BEGIN");
    a.must("SELECT pg_sleep(0.01)");
    let later =
        "SELECT statement_timestamp() > now() AND clock_timestamp() >= statement_timestamp()
                 AND statement_timestamp() = statement_timestamp()";
    assert_eq!(rows(&a.ask(later)), ["(t)"]);
}

#[test]
fn a_statement_that_is_run_again_sees_no_value_that_it_drew_itself() {
    let (cluster, mut a, mut b) = counters();
    a.must("CREATE SEQUENCE s");
    a.must("SELECT nextval('s')");
    let batch = [
        "INSERT INTO counters VALUES (4, currval('s'))",
        "INSERT INTO counters VALUES (5, nextval('s'))",
        "UPDATE counters SET n = (SELECT n FROM counters WHERE id = 1) WHERE id = 2",
    ];
    let end = lose(&mut a, &mut b, &batch.map(run));
    assert!(end.ends_with("SELECT 0; ready I"), "{end}");
    assert_eq!(rows(&a.ask("SELECT n FROM counters WHERE id = 2")), ["(1)"]);
    assert_eq!(rows(&a.ask("SELECT n FROM counters WHERE id = 4")), ["(1)"]);

    // Lone writes, which keep losing to each other.
    crowd(&cluster, 8, |client| {
        let mut last = rows(&client.ask("SELECT nextval('s')"))[0].replace(['(', ')'], "");
        for _ in 0..15 {
            let reply = client.ask(&format!("{INCREMENT} RETURNING currval('s'), nextval('s')"));
            let (current, next) = rows(&reply)[0].split_once(", ").unwrap();
            assert_eq!(current[1..], last);
            last = next.replace(')', "");
        }
        Vec::new()
    });
}

#[test]
fn an_execute_is_run_again_only_if_it_would_do_the_same() {
    let (_cluster, mut a, mut b) = counters();
    a.must("CREATE SEQUENCE s");
    let close = frame(b'C', &[b"Sp\0"]);
    let replace = [close.clone(), parse("p", "DELETE FROM counters WHERE id = 3")].concat();
    for (text, afterwards) in
        [("DEALLOCATE p", Vec::new()), ("DELETE FROM counters WHERE id = 2", replace)]
    {
        a.exchange(&[close.clone(), parse("p", text), sync()], 1);
        let write = run("UPDATE counters SET n = 100 WHERE id = 1 RETURNING id");
        let end = lose(&mut a, &mut b, &[run("EXECUTE p"), afterwards, write]);
        assert!(end.ends_with("ERROR 57P03; ready I"), "{text}: {end}");
    }
    assert_eq!(rows(&a.ask("SELECT count(*) FROM counters")), ["(3)"]);

    // After `setval` it locks what it writes, so only a read can lose.
    a.exchange(&[close, parse("p", "SELECT setval('s', 5)"), sync()], 1);
    let write = run("UPDATE counters SET n = (SELECT n FROM counters WHERE id = 1) WHERE id = 2");
    let end = lose(&mut a, &mut b, &[run("EXECUTE p"), write]);
    assert!(end.ends_with("ERROR 40001; ready I"), "{end}");
}

#[test]
fn a_prepared_read_of_a_view_that_comes_to_read_a_table_joins_its_transaction() {
    let (_cluster, mut a, _) = counters();
    a.must("CREATE VIEW v AS SELECT 0::bigint AS n");
    a.must("PREPARE p AS SELECT n FROM v");
    a.must("CREATE OR REPLACE VIEW v AS SELECT n FROM counters WHERE id = 1");
    assert_eq!(rows(&a.ask(&format!("BEGIN; {INCREMENT}; EXECUTE p; ROLLBACK"))), ["(1)"]);
}

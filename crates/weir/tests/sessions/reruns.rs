//! A batch that conflicts succeeds, unless its client has been sent a reply that is no longer true.

use std::thread;

use crate::client::*;
use crate::guarantees::counters;

const INCREMENT: &str = "UPDATE counters SET n = n + 1 WHERE id = 1";

/// Opens a batch and takes its snapshot, with a reply that no rival changes.
fn open_batch(client: &mut Client) {
    assert_eq!(client.step(run("UPDATE counters SET n = 0 WHERE id = 0")), "1; 2; UPDATE 0");
}

/// The same without a lock on the counters, so that they can be altered.
fn open_batch_elsewhere(client: &mut Client) {
    client.ask("CREATE TABLE IF NOT EXISTS elsewhere (id int PRIMARY KEY)");
    assert_eq!(client.step(run("UPDATE elsewhere SET id = 0 WHERE id = 0")), "1; 2; UPDATE 0");
}

/// Reads counter 1 and writes counter 2, so that its batch loses to an increment.
fn copy_counter() -> Frame {
    run("UPDATE counters SET n = (SELECT n FROM counters WHERE id = 1) WHERE id = 2 RETURNING n")
}

/// About so many kilobytes of rows that start with a counter.
fn long_read(id: u32, kilobytes: u32) -> String {
    format!(
        "SELECT n, repeat('x', 1000) FROM counters, generate_series(1, {kilobytes}) WHERE id = {id}"
    )
}

fn end_of(reply: &str) -> &str {
    &reply[reply.len().saturating_sub(100)..]
}

#[test]
fn long_replies_that_were_not_asked_for_are_replaced() {
    let (_cluster, mut a, mut b) = counters();
    let read = long_read(1, 500);
    a.must("PREPARE old AS SELECT 1");
    open_batch(&mut a);
    b.must("UPDATE counters SET n = 12345 WHERE id = 1");
    let export = run(&format!("COPY ({read}) TO STDOUT"));
    let short =
        [parse("short", "SELECT n FROM counters WHERE id = 1"), call("short", &[]).repeat(3000)];
    let batch = [run(&read), export, run("DEALLOCATE old"), short.concat(), copy_counter(), sync()];
    let reply = a.exchange(&batch, 1);
    assert!(reply.ends_with("(12345); UPDATE 1; ready I"), "{}", end_of(&reply));
    let counts =
        ["(12345, x", "d 12345", "2; (12345); SELECT 1"].map(|it| reply.matches(it).count());
    assert_eq!(counts, [500, 500, 3000]);
}

#[test]
fn replies_that_have_been_sent_must_only_come_out_the_same_however_long_they_are() {
    let (_cluster, mut a, mut b) = counters();
    a.step(run(&long_read(3, 20_000)));
    b.must(INCREMENT);
    assert_eq!(a.exchange(&[copy_counter(), sync()], 1), "1; 2; (1); UPDATE 1; ready I");

    // Only its first part differs.
    let first = "SELECT CASE WHEN i = 1 THEN n END, repeat('x', 1000)
                 FROM counters, generate_series(1, 20000) i WHERE id = 1";
    a.step(run(first));
    b.must(INCREMENT);
    assert_eq!(
        a.exchange(&[copy_counter(), sync()], 1),
        "1; 2; (1); UPDATE 1; ERROR 57P03; ready I"
    );
    assert_eq!(b.ask("SELECT n FROM counters WHERE id = 2"), "(1); SELECT 1; ready I");
}

#[test]
fn a_batch_keeps_the_keys_and_the_time_that_its_client_has_been_told() {
    let (_cluster, mut a, mut b) = counters();
    a.must(
        "CREATE TABLE orders (id serial PRIMARY KEY, at timestamptz DEFAULT now(),
         token uuid DEFAULT gen_random_uuid())",
    );
    let insert = "INSERT INTO orders SELECT FROM generate_series(1, 2) RETURNING *";
    let mut told = Vec::new();
    for round in 1..=2 {
        let reply = a.step(run(insert));
        told.extend(reply.split("; ").filter(|it| it.starts_with('(')).map(str::to_owned));
        b.must(INCREMENT);
        let end = a.exchange(&[copy_counter(), sync()], 1);
        assert_eq!(end, format!("1; 2; ({round}); UPDATE 1; ready I"));
    }
    assert_eq!(a.ask("SELECT * FROM orders ORDER BY id"), told.join("; ") + "; SELECT 4; ready I");
    assert_eq!(a.ask("SELECT count(DISTINCT token) FROM orders"), "(4); SELECT 1; ready I");
}

#[test]
fn a_batch_that_has_written_keeps_its_rows_after_a_flush() {
    let (_cluster, mut a, mut b) = counters();
    open_batch(&mut a);
    b.must(INCREMENT);
    assert_eq!(a.step(run(&format!("{INCREMENT} RETURNING n"))), "1; 2; (2); UPDATE 1");
    assert_eq!(b.ask("TABLE counters FOR SHARE NOWAIT"), "ERROR 55P03; ready I");
    b.send(&[query(&format!("{INCREMENT} RETURNING n"))]);
    assert_eq!(a.exchange(&[sync()], 1), "ready I");
    assert!(b.receive(1).ends_with("(3); UPDATE 1; ready I"));
}

#[test]
fn a_statement_that_was_parsed_in_the_batch_is_described_as_it_is_run_again() {
    let (_cluster, mut a, mut b) = counters();
    let text = "SELECT * FROM counters WHERE id = 1";
    for (name, column) in [("named", "c"), ("", "d")] {
        let batch = [
            parse(name, text),
            describe(b'S', name),
            call(name, &[]),
            bind("", name, &[], 0),
            describe(b'P', ""),
            execute("", 0),
        ];
        a.exchange(
            &[
                parse(&format!("write {name}"), "UPDATE counters SET n = n + 1 WHERE id = 2"),
                sync(),
            ],
            1,
        );
        let batch = [batch.concat(), call(&format!("write {name}"), &[]), sync()];
        open_batch_elsewhere(&mut a);
        b.must(&format!("ALTER TABLE counters ADD {column} int DEFAULT 7"));
        b.must(INCREMENT);
        let reply = a.exchange(&batch, 1);
        // It is what the same batch gets now, and the statement stays as it was described.
        let again = a.exchange(&[call(name, &[]), sync()], 1);
        assert!(again.contains(", 7); SELECT 1"), "{again}");
        a.exchange(&[frame(b'C', &[b"Snamed\0"]), sync()], 1);
        assert_eq!(reply, a.exchange(&batch, 1));
    }
}

#[test]
fn a_statement_whose_old_columns_its_client_knows_must_be_prepared_again() {
    let (_cluster, mut a, mut b) = counters();
    a.exchange(&[parse("old", "SELECT * FROM counters WHERE id = 1"), sync()], 1);
    open_batch_elsewhere(&mut a);
    b.must("ALTER TABLE counters ADD c int");
    b.must(INCREMENT);
    let later = parse("later", "SELECT 1");
    let reply = a.exchange(&[copy_counter(), call("old", &[]), later.clone(), sync()], 1);
    assert_eq!(reply, "1; 2; (1); UPDATE 1; 2; ERROR 0A000; ready I");
    // Nothing has had an effect, and what came after the error was skipped.
    assert_eq!(a.ask("SELECT n FROM counters WHERE id = 2"), "(0); SELECT 1; ready I");
    assert_eq!(a.exchange(&[later, sync()], 1), "1; ready I");
}

#[test]
fn a_portal_that_was_fetched_in_parts_is_not_run_once_for_each() {
    let (_cluster, mut a, mut b) = counters();
    open_batch(&mut a);
    b.must(INCREMENT);
    let write = [parse("", "UPDATE counters SET n = n + 10 RETURNING id"), bind("p", "", &[], 0)];
    let reply = a.exchange(&[write.concat(), execute("p", 1), execute("p", 0), sync()], 1);
    assert!(reply.ends_with("ERROR 40001; ready I"), "{reply}");
    assert_eq!(b.ask("SELECT sum(n) FROM counters"), "(1); SELECT 1; ready I");
}

#[test]
fn what_rival_batches_are_told_at_a_flush_is_what_commits() {
    let (cluster, mut a, _) = counters();
    let count = |mut client: Client| {
        let told = (0..25).map(|_| {
            let reply = client.step(run(&format!("{INCREMENT} RETURNING n")));
            assert_eq!(client.exchange(&[sync()], 1), "ready I", "{reply}");
            reply.split(['(', ')']).nth(1).unwrap().parse::<usize>().unwrap()
        });
        Vec::from_iter(told)
    };
    let mut told = thread::scope(|scope| {
        let clients = [0, 1, 0].map(|worker| Client::connect(cluster.workers[worker].sql()));
        let threads = clients.map(|client| scope.spawn(move || count(client)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    told.sort_unstable();
    assert_eq!(told, Vec::from_iter(1..=told.len()));
    let total = a.ask("SELECT n FROM counters WHERE id = 1 FOR UPDATE");
    assert_eq!(total, format!("({}); SELECT 1; ready I", told.len()));
}

#[test]
fn a_batch_has_the_notices_of_the_run_that_commits() {
    let (_cluster, mut a, mut b) = counters();
    let drop = || run("DROP TABLE IF EXISTS late");
    open_batch(&mut a);
    b.must("CREATE TABLE late (id int PRIMARY KEY)");
    b.must(INCREMENT);
    let reply = a.exchange(&[copy_counter(), drop(), sync()], 1);
    assert_eq!(reply, "1; 2; (1); UPDATE 1; 1; 2; DROP TABLE; ready I");

    // It must not drop a table that its client has been told it skipped.
    open_batch(&mut a);
    assert_eq!(a.step(drop()), "1; 2; NOTICE 00000; DROP TABLE");
    b.must("CREATE TABLE late (id int PRIMARY KEY)");
    b.must(INCREMENT);
    a.exchange(&[copy_counter(), sync()], 1);
    b.must("SET weir.consistency = strict");
    b.must("INSERT INTO late VALUES (1)");
}

#[test]
fn a_client_is_told_of_a_prepare_that_has_taken_effect_though_another_run_fails_before_it() {
    let (_cluster, mut a, mut b) = counters();
    open_batch(&mut a);
    b.must(INCREMENT);
    let divide =
        run("UPDATE counters SET n = (SELECT 1 / (1 - n) FROM counters WHERE id = 1) WHERE id = 2");
    let reply = a.exchange(&[divide, run("PREPARE kept AS SELECT 1"), sync()], 1);
    assert_eq!(reply, "1; 2; UPDATE 1; 1; 2; PREPARE; ERROR 40001; ready I");
    a.must("EXECUTE kept");
}

#[test]
fn an_unnamed_statement_that_its_client_takes_for_skipped_cannot_be_run() {
    let (_cluster, mut a, mut b) = counters();
    let divide =
        "UPDATE counters SET n = (SELECT 1 / (1 - n) FROM counters WHERE id = 1) WHERE id = 2";
    for (later, expected) in [
        (run("DELETE FROM counters"), "ERROR 26000; ready I"),
        (call("", &[]), "2; ERROR 22012; ready I"),
    ] {
        b.must("UPDATE counters SET n = 0");
        open_batch(&mut a);
        b.must(INCREMENT);
        assert_eq!(a.exchange(&[run(divide), later, sync()], 1), "1; 2; ERROR 22012; ready I");
        assert_eq!(a.exchange(&[call("", &[]), sync()], 1), expected);
    }
}

#[test]
fn a_close_that_its_client_takes_for_skipped_has_no_effect() {
    let (_cluster, mut a, mut b) = counters();
    let close = |name: &str| frame(b'C', &[b"S", name.as_bytes(), b"\0"]);
    let divide =
        run("UPDATE counters SET n = (SELECT 1 / (1 - n) FROM counters WHERE id = 1) WHERE id = 2");
    for name in ["before", "after", "reused"] {
        a.exchange(&[parse(name, "SELECT 1"), sync()], 1);
    }
    open_batch(&mut a);
    b.must(INCREMENT);
    let reuse = [close("reused"), parse("reused", "SELECT 2"), close("reused")].concat();
    let brief = [parse("brief", "SELECT 3"), close("brief")].concat();
    let reply = a.exchange(&[close("before"), divide, close("after"), reuse, brief, sync()], 1);
    assert_eq!(reply, "3; 1; 2; ERROR 22012; ready I");
    let (kept, gone) = ("2; (1); SELECT 1; ready I", "ERROR 26000; ready I");
    for (name, expected) in [("before", gone), ("after", kept), ("reused", kept), ("brief", gone)] {
        assert_eq!(a.exchange(&[call(name, &[]), sync()], 1), expected, "{name}");
    }
}

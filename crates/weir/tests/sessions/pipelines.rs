//! Reads that are started before their turn are answered as if each had waited for it.

use std::ops::Range;
use std::thread;

use weir_harness::{Cluster, Options};

use crate::client::*;

/// The key whose row makes the view fail.
const FAILING: usize = 700;

/// Five workers, so that the first lacks some shards, and a client of that one.
fn site() -> (Cluster, Client) {
    let options = Options { voters: 1, workers: 5, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must("CREATE TABLE items (id int PRIMARY KEY, n int, part int NOT NULL DEFAULT 1)");
    client.must("INSERT INTO items SELECT n, n FROM generate_series(0, 1999) AS n");
    client.must(&format!("UPDATE items SET part = 0 WHERE id = {FAILING}"));
    client.must(
        "CREATE MATERIALIZED VIEW item WITH (key = 'id') AS SELECT id, n / part AS n FROM items",
    );
    let read = parse("read", "SELECT n FROM item WHERE id = $1");
    let write = parse("write", "UPDATE items SET n = -1 WHERE id = $1");
    assert_eq!(client.exchange(&[read, write, sync()], 1), "1; 1; ready I");
    (cluster, client)
}

fn read(id: usize) -> Frame {
    call("read", &[&id.to_string()])
}

/// The reads of `ids`, each with a Sync of its own.
fn lone_reads(ids: Range<usize>) -> Vec<Frame> {
    ids.map(|id| [read(id), sync()].concat()).collect()
}

fn row(n: impl std::fmt::Display) -> String {
    format!("2; ({n}); SELECT 1")
}

fn joined(replies: impl Iterator<Item = String>) -> String {
    Vec::from_iter(replies).join("; ")
}

#[test]
fn misses_are_answered_in_order_and_an_error_ends_only_its_own_batch() {
    let (_cluster, mut client) = site();

    // Several windows of them, arriving in pieces that end in the middle of messages.
    let ids = 0..FAILING + 100;
    lone_reads(ids.clone()).concat().chunks(1000).for_each(|piece| client.send(&[piece.to_vec()]));
    let reply = |id| match id {
        FAILING => "2; ERROR 22012; ready I".to_owned(),
        _ => format!("{}; ready I", row(id)),
    };
    assert_eq!(client.receive(ids.len()), joined(ids.map(reply)));

    // Those behind the error have been started, and must not answer for the next batch's.
    let failing = (1000..1020).chain([FAILING]).chain(1020..1040).map(read);
    let batches = Vec::from_iter(failing.chain([sync()]).chain(lone_reads(1100..1120)));
    let (before, after) = (joined((1000..1020).map(row)), joined((1100..1120).map(reply)));
    assert_eq!(client.exchange(&batches, 21), format!("{before}; {}; {after}", reply(FAILING)));

    // A read behind a write sees it, though the same key was read ahead of it.
    let write = [call("write", &["1210"]), sync()].concat();
    let frames = [lone_reads(1200..1220), vec![write], lone_reads(1210..1211)].concat();
    let expected = format!("2; UPDATE 1; ready I; {}; ready I", row(-1));
    assert_eq!(
        client.exchange(&frames, 22),
        format!("{}; {expected}", joined((1200..1220).map(reply)))
    );
}

#[test]
fn a_read_that_waits_in_a_window_is_stopped_by_a_timeout_or_a_cancel() {
    let (cluster, mut client) = site();
    let (address, request) = (cluster.workers[0].sql(), client.cancel_request());
    let batch = |ids: Range<usize>| Vec::from_iter(ids.map(read).chain([sync()]));
    let assert_stopped = |reply: String, ids: Range<usize>| {
        let answered = ids.take(reply.matches("SELECT").count()).map(row);
        assert_eq!(reply, joined(answered.chain(["2; ERROR 57014; ready I".to_owned()])));
    };
    cluster.workers[1..].iter().for_each(|worker| worker.pause().unwrap());

    client.must("SET statement_timeout = 20");
    assert_stopped(client.exchange(&batch(0..100), 1), 0..100);
    client.must("RESET statement_timeout");

    thread::scope(|scope| {
        let victim = scope.spawn(|| client.exchange(&batch(100..200), 1));
        // A request that comes before the statement is rightly forgotten.
        while !victim.is_finished() {
            assert_eq!(Client::open(address).exchange(std::slice::from_ref(&request), 1), "closed");
        }
        assert_stopped(victim.join().unwrap(), 100..200);
    });

    cluster.workers[1..].iter().for_each(|worker| worker.resume().unwrap());
    cluster.wait_healthy().unwrap();
    assert_eq!(
        client.exchange(&batch(0..200), 1),
        format!("{}; ready I", joined((0..200).map(row)))
    );
}

#[test]
fn a_window_of_large_answers_stays_within_the_workers_memory() {
    const READS: usize = 250;
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { voters: 1, workers: 3, memory: "256MiB".into(), ..options };
    let cluster = Cluster::start(options).unwrap();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must("CREATE TABLE texts (id int PRIMARY KEY, body text)");
    client.must("INSERT INTO texts SELECT n, repeat('x', 2000) FROM generate_series(1, 2000) AS n");
    client.must(
        "CREATE MATERIALIZED VIEW halves WITH (key = 'half') AS \
         SELECT id % 2 AS half, id, body FROM texts",
    );
    let count = parse("read", "SELECT count(body) FROM halves WHERE half = $1");
    assert_eq!(client.exchange(&[count, sync()], 1), "1; ready I");

    let reads = Vec::from_iter((0..READS).map(|n| [read(n % 2), sync()].concat()));
    let replies = (0..READS).map(|_| format!("{}; ready I", row(1000)));
    assert_eq!(client.exchange(&reads, READS), joined(replies));
    for worker in &cluster.workers {
        let peak = worker.peak_resident_bytes().unwrap();
        assert!(peak < 256 << 20, "{} took {} MiB", worker.name(), peak >> 20);
    }
}

#[test]
fn a_key_means_the_same_however_it_is_spelled() {
    let (_cluster, mut client) = site();
    let mut reply = |key: &str| client.exchange(&[call("read", &[key]), sync()], 1);
    for key in ["7", "007", " 7", "+7", "0000000000000000000007"] {
        assert_eq!(reply(key), format!("{}; ready I", row(7)));
    }
    for (key, code) in [("2147483648", "22003"), ("", "22P02"), ("7x", "22P02")] {
        assert_eq!(reply(key), format!("ERROR {code}; ready I"));
    }
}

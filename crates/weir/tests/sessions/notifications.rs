//! Notifications between sessions and workers. What one session sees is compared with PostgreSQL in `transcripts.rs`.

use weir_harness::{Cluster, Options};

use crate::client::*;
use crate::guarantees::{counters, crowd};

/// The payloads of the next `count` notifications.
fn payloads(listener: &mut Client, count: usize) -> Vec<String> {
    let all = listener.receive_until(b"A", count);
    all.split("; ").map(|one| one.split_once(": ").expect(one).1.to_owned()).collect()
}

#[test]
fn every_listener_gets_each_commits_notification_in_the_order_of_commits() {
    let (cluster, mut a, mut b) = counters();
    a.must("NOTIFY counts, 'before'");
    [&mut b, &mut a].into_iter().for_each(|listener| listener.must("LISTEN counts"));
    let increment = "WITH new AS (UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n)
        SELECT pg_notify('counts', n::text) FROM new";
    crowd(&cluster, 4, |client| {
        (0..15).for_each(|_| client.must(increment));
        Vec::new()
    });
    let expected = Vec::from_iter((1..=60).map(|n| n.to_string()));
    assert_eq!([payloads(&mut a, 60), payloads(&mut b, 60)], [expected.clone(), expected]);
}

#[test]
fn a_listener_is_told_between_its_transactions_and_then_reads_what_was_committed() {
    let (_cluster, mut a, mut b) = counters();
    b.must("LISTEN counts");
    for n in 1..=20 {
        a.must("UPDATE counters SET n = n + 1 WHERE id = 2; NOTIFY counts");
        assert_eq!(payloads(&mut b, 1), [""]);
        assert!(b.ask("TABLE total").starts_with(&format!("({n})")));
    }
    b.must("BEGIN ISOLATION LEVEL READ COMMITTED");
    a.must("UPDATE counters SET n = 0; NOTIFY counts, 'reset'");
    assert_eq!(b.ask("SELECT sum(n) FROM counters"), "(0); SELECT 1; ready T");
    b.send(&[query("COMMIT")]);
    assert!(b.receive_until(b"AZ", 2).contains("notified counts: reset"));
}

#[test]
fn a_migration_or_a_load_notifies_only_if_it_commits() {
    let (_cluster, mut a, mut b) = counters();
    b.must("LISTEN jobs");
    assert!(a.ask("NOTIFY jobs, 'unique'; CREATE UNIQUE INDEX ON counters (n)").contains("23505"));
    a.must("BEGIN; NOTIFY jobs, 'loaded'");
    a.begin_copy("COPY counters FROM STDIN");
    let lines = String::from_iter((4..=200_000).map(|id| format!("{id}\t1000000000000\n")));
    assert!(a.end_copy(&lines).contains("COPY 199997"));
    a.must("COMMIT");
    assert_eq!(payloads(&mut b, 1), ["loaded"]);
}

#[test]
fn a_listener_that_cannot_be_told_all_loses_its_connection_and_hurts_no_other() {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { voters: 1, workers: 1, memory: "256MiB".into(), ..options };
    let cluster = Cluster::start(options).unwrap();
    let [mut stuck, mut sender] = [0; 2].map(|_| Client::connect(cluster.workers[0].sql()));
    [&mut stuck, &mut sender].into_iter().for_each(|listener| listener.must("LISTEN news"));
    stuck.must("BEGIN");
    let send = "SELECT pg_notify('news', n || repeat('x', 7000)) FROM generate_series(1, 20) n";
    for _ in 0..100 {
        sender.send(&[query(send)]);
        assert_eq!(sender.receive_until(b"AZ", 21).matches("notified").count(), 20);
    }
    stuck.send(&[query("COMMIT")]);
    assert!(stuck.receive(2).ends_with("xx; FATAL 54000; closed"));
}

#[test]
fn the_listens_of_a_transaction_take_effect_together_at_its_commit() {
    let script = "weir1> LISTEN jobs
        weir1> BEGIN; LISTEN news
        weir2> NOTIFY news, 'early'; NOTIFY jobs, 'kept'
        weir1> UNLISTEN jobs; UNLISTEN *; LISTEN news; LISTEN jobs; NOTIFY news, 'own'
        weir1> COMMIT => COMMIT; notified jobs: kept; notified news: own; ready
        weir3> BEGIN; LISTEN news
        weir2> NOTIFY news, 'early'
        weir3> COMMIT; NOTIFY news, 'own' => NOTIFY; notified news: own; ready";
    crate::privileges::play(&crate::cluster(), script);
}

#[test]
fn a_crowd_of_listeners_in_transactions_hurts_no_other() {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let options = Options { voters: 1, workers: 1, memory: "256MiB".into(), ..options };
    let cluster = Cluster::start(options).unwrap();
    let [mut prompt, mut stuck @ ..] = [0; 25].map(|_| Client::connect(cluster.workers[0].sql()));
    prompt.must("LISTEN quiet");
    for (nth, listener) in stuck.iter_mut().enumerate() {
        listener.must(&format!("LISTEN c{nth}; COMMIT; BEGIN"));
        let send = format!(
            "SELECT pg_notify('c{nth}', n || repeat('x', 7000)) FROM generate_series(1, 40) n"
        );
        (0..=nth).for_each(|_| prompt.must(&send));
    }
    prompt.send(&[query("SELECT pg_notify('quiet', repeat('x', 7999))")]);
    assert!(prompt.receive_until(b"AZ", 2).contains("notified quiet"));
    Client::connect(cluster.workers[0].sql()).must("PREPARE p AS SELECT 1");
}

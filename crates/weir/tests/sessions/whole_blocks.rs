//! A block whose `COMMIT` arrives with its `BEGIN` costs what its batch does, and no client can tell otherwise.

use std::thread;

use weir_harness::Cluster;

use crate::client::*;

fn theatre() -> (Cluster, Client) {
    let cluster = crate::cluster();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must(
        "CREATE TABLE shows (id int PRIMARY KEY, left_over int NOT NULL CHECK (left_over >= 0))",
    );
    client.must("CREATE TABLE tickets (id int PRIMARY KEY, left_over int)");
    client.must("INSERT INTO shows VALUES (1, 200), (2, 0)");
    (cluster, client)
}

fn block(statements: &[&str]) -> Vec<Frame> {
    let all = [&["BEGIN"], statements, &["COMMIT"]].concat();
    all.into_iter().map(run).chain([sync()]).collect()
}

#[test]
fn rivals_for_a_row_all_commit_in_some_order_and_none_waits_for_a_lock() {
    let (cluster, mut client) = theatre();
    thread::scope(|scope| {
        for rival in 0..8 {
            let mut client = Client::connect(cluster.workers[rival % 2].sql());
            scope.spawn(move || {
                for id in 25 * rival..25 * (rival + 1) {
                    let sell = [
                        &format!("INSERT INTO tickets VALUES ({id})"),
                        "UPDATE shows SET left_over = left_over - 1 WHERE id = 1",
                    ];
                    let reply = match id % 2 {
                        0 => client.exchange(&block(&sell), 1),
                        _ => client.ask(&format!("BEGIN; {}; COMMIT", sell.join("; "))),
                    };
                    assert!(reply.contains("COMMIT") && !reply.contains("ERROR"), "{reply}");
                }
            });
        }
    });
    client.must("SET weir.consistency = 'strict'");
    assert!(client.ask("SELECT left_over FROM shows WHERE id = 1").contains("(0)"));
    assert_eq!(cluster.metrics().unwrap().get("weir_statements_repeated_total").unwrap(), 0.0);
}

#[test]
fn one_that_has_read_a_changed_row_is_run_again() {
    let (cluster, mut client) = theatre();
    thread::scope(|scope| {
        for rival in 0..4 {
            let mut client = Client::connect(cluster.workers[rival % 2].sql());
            scope.spawn(move || {
                for id in 60 * rival..60 * (rival + 1) {
                    let note = format!(
                        "INSERT INTO tickets SELECT {id}, left_over FROM shows WHERE id = 1"
                    );
                    let sell = "UPDATE shows SET left_over = left_over - 1 WHERE id = 1";
                    let reply = client.exchange(&block(&[&note, sell]), 1);
                    // Even a later run's error is that of its statement, and leaves the block open.
                    if !reply.ends_with("COMMIT; ready I") {
                        assert!(
                            reply.ends_with("INSERT 0 1; 1; 2; ERROR 23514; ready E"),
                            "{reply}"
                        );
                        client.must("ROLLBACK");
                    }
                }
            });
        }
    });
    client.must("SET weir.consistency = 'strict'");
    let sold = "SELECT count(*) = 200 AND count(DISTINCT left_over) = 200 FROM tickets";
    assert!(client.ask(sold).contains("(t)"));
}

#[test]
fn an_error_leaves_it_open_unless_it_is_that_of_the_commit() {
    let (_cluster, mut client) = theatre();
    let oversell = "UPDATE shows SET left_over = left_over - 1 WHERE id = 2";
    for failing in [oversell, "SELECT nothing", "INSERT INTO tickets VALUES (1)"] {
        let reply = client.exchange(&block(&["INSERT INTO tickets VALUES (1)", failing]), 1);
        assert!(reply.contains("ERROR") && reply.ends_with("ready E"), "{reply}");
        assert!(client.ask("SELECT 1").contains("ERROR 25P02"));
        assert!(client.ask("COMMIT").contains("ROLLBACK"));
    }
    client.must("CREATE TABLE seats (ticket int REFERENCES tickets DEFERRABLE INITIALLY DEFERRED)");
    let reply = client.exchange(&block(&["INSERT INTO seats VALUES (1)"]), 1);
    assert!(reply.ends_with("ERROR 23503; ready I"), "{reply}");
    // The next block is a real one, and so is one that takes an advisory lock.
    assert!(client.exchange(&[query("BEGIN")], 1).ends_with("ready T"));
    client.must("SAVEPOINT s; ROLLBACK");
    let locking = block(&["INSERT INTO tickets VALUES (2)", "SELECT pg_advisory_xact_lock(1)"]);
    let reply = client.exchange(&locking, 1);
    assert!(reply.ends_with("COMMIT; ready I") && !reply.contains("25P01"), "{reply}");
    assert!(client.ask("SELECT sum(id) FROM tickets").contains("(2)"));
}

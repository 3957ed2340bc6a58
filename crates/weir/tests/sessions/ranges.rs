//! A transaction conflicts with writes to the rows that it read, and with no others, however long it takes.

use weir_harness::{Cluster, wait_for};

use crate::client::*;

fn start<const CLIENTS: usize>() -> (Cluster, [Client; CLIENTS]) {
    let cluster = crate::cluster();
    let mut clients = std::array::from_fn(|nth| Client::connect(cluster.workers[nth % 2].sql()));
    clients[0].must(
        "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE notes (id int PRIMARY KEY)",
    );
    clients[0].must("INSERT INTO t SELECT 2 * g, 0 FROM generate_series(0, 1000) g");
    (cluster, clients)
}

#[test]
fn a_range_conflicts_with_a_phantom_and_not_with_its_neighbours() {
    let (_cluster, [mut a, mut b]) = start();
    for (nth, (write, outcome)) in [
        ("UPDATE t SET n = 1 WHERE id BETWEEN 201 AND 400", "COMMIT"),
        ("INSERT INTO t VALUES (9, 0), (201, 0)", "COMMIT"),
        ("INSERT INTO t VALUES (15, 0)", "ERROR 40001"),
        ("UPDATE t SET id = 11 WHERE id = 500", "ERROR 40001"),
        ("DELETE FROM t WHERE id = 200", "ERROR 40001"),
    ]
    .into_iter()
    .enumerate()
    {
        a.must(&format!("BEGIN; SELECT count(*) FROM t WHERE id BETWEEN 10 AND 200; INSERT INTO notes VALUES ({nth})"));
        b.must(write);
        assert_eq!(a.ask("COMMIT"), format!("{outcome}; ready I"), "{write}");
    }
}

#[test]
fn a_long_transaction_outlasts_what_the_leader_remembers_of_other_rows() {
    let (_cluster, [mut spared, mut struck, mut other]) = start();
    for (client, least) in [(&mut spared, 0), (&mut struck, 1000)] {
        let read = format!("SELECT sum(n) FROM t WHERE id BETWEEN {least} AND {}", least + 900);
        client.must(&format!("BEGIN; {read}; UPDATE t SET n = 1 WHERE id = {least}"));
    }
    other.must("UPDATE t SET n = 7 WHERE id = 1900");
    // These are more rows than the leader sorts for one commit.
    other.must("INSERT INTO t SELECT g, 0 FROM generate_series(10000, 50000) g");
    let now = other.ask("SELECT now()");
    let is_late = format!(
        "SELECT now() > '{}'::timestamptz + interval '6 s'",
        &now[1..now.find(')').unwrap()]
    );
    wait_for("the transactions to be old", || {
        anyhow::ensure!(other.ask(&is_late).starts_with("(t)"));
        Ok(())
    })
    .unwrap();
    assert_eq!(spared.ask("COMMIT"), "COMMIT; ready I");
    assert_eq!(struck.ask("COMMIT"), "ERROR 40001; ready I");
}

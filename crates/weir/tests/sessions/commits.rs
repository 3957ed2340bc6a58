//! A write that is answered with an error has had no effect, and one that is not acts on all earlier ones.

use weir_harness::{Cluster, Options};

use crate::client::*;
use crate::cluster;

#[test]
fn a_write_whose_row_cannot_be_sent_does_not_commit() {
    let options = Options { voters: 1, workers: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(Options { memory: "256MiB".into(), ..options }).unwrap();
    let mut client = Client::connect(cluster.workers[0].sql());
    client.must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    // The first is too wide for any worker, and the second for the memory of this one.
    for (columns, code) in [(17, "54000"), (13, "53200")] {
        let wide = vec!["n::char(10000000)"; columns].join(", ");
        let update = format!("UPDATE t SET n = n + 1 RETURNING {wide}");
        assert_eq!(client.ask(&update), format!("ERROR {code}; ready I"));
        let twice = [parse("", &update), call("", &[]), sync(), call("", &[]), sync()];
        let refused = format!("2; ERROR {code}; ready I");
        assert_eq!(client.exchange(&twice, 2), format!("1; {refused}; {refused}"));
        assert_eq!(client.ask("SELECT n FROM t"), "(0); SELECT 1; ready I");
    }
}

#[test]
fn setval_does_not_go_by_the_stale_snapshot_of_a_pipeline() {
    let cluster = cluster();
    let [mut client, mut other] = [0, 1].map(|n| Client::connect(cluster.workers[n].sql()));
    client.must("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t VALUES (1)");
    client.step(run("SELECT id FROM t WHERE id = 1"));
    other.must("INSERT INTO t VALUES (100)");
    let setval = run("SELECT setval('t_id_seq', max(id)) FROM t");
    assert_eq!(client.exchange(&[setval, sync()], 1), "1; 2; (100); SELECT 1; ready I");
}

#[test]
fn a_block_that_loses_while_its_deferred_keys_are_checked_gets_40001() {
    let cluster = cluster();
    let [mut client, mut other] = [0, 1].map(|n| Client::connect(cluster.workers[n].sql()));
    client.must("CREATE TABLE p (id int PRIMARY KEY)");
    client.must("CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p INITIALLY DEFERRED)");
    client.must("BEGIN; INSERT INTO c VALUES (1, 1)");
    other.must("INSERT INTO p VALUES (1)");
    assert_eq!(client.ask("COMMIT"), "ERROR 40001; ready I");
    assert_eq!(client.ask("SELECT id FROM c"), "SELECT 0; ready I");
}

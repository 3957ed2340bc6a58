//! Cases that the fault driver found, each reduced to a fixed order of events.

use postgres::error::SqlState;
use weir_harness::{Cluster, Options, wait_for};

#[test]
fn a_write_from_a_position_that_replicas_have_forgotten_is_told_to_retry() {
    let options = Options { workers: 4, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let saved_past_now = |cluster: &Cluster, count: usize| {
        let position = cluster.status().unwrap()["cluster"]["position"].as_u64().unwrap();
        wait_for("workers to save their shards", || {
            let status = cluster.status()?;
            let workers = status["cluster"]["workers"].as_array().into_iter().flatten();
            let saved = workers.filter(|worker| worker["durable"].as_u64() > Some(position));
            anyhow::ensure!(saved.count() >= count, "{status}");
            Ok(())
        })
    };
    saved_past_now(&cluster, 4).unwrap();
    cluster.workers[0].kill().unwrap();
    let mut client = cluster.workers[1].connect().unwrap();
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 100)").unwrap();
    saved_past_now(&cluster, 3).unwrap();

    // With no log to catch up from, the first worker stays behind all that the others remember.
    cluster.voters.iter_mut().chain(&mut cluster.workers[1..]).for_each(|n| n.kill().unwrap());
    cluster.workers.iter_mut().for_each(|node| node.start().unwrap());
    let connect = |node: &weir_harness::Node| wait_for("a worker", || node.connect()).unwrap();
    let mut clients: Vec<_> = cluster.workers.iter().map(connect).collect();
    let error = clients[0].batch_execute("DELETE FROM t").unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::CANNOT_CONNECT_NOW), "{error:?}");
}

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

/// It has 1.2 GB of rows and indexes, which compress well.
#[test]
#[ignore = "takes minutes"]
fn a_large_worker_is_refilled_within_half_a_minute_beside_a_writer() {
    use std::time::{Duration, Instant};

    let options = Options { memory: "1GiB".into(), ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    let mut run = |sql: &str| client.batch_execute(sql).unwrap();
    run(
        "CREATE TABLE t (id int PRIMARY KEY, padding text); CREATE TABLE busy (n serial PRIMARY KEY)",
    );
    for first in (0..2400).step_by(20) {
        run(&format!(
            "INSERT INTO t SELECT n, repeat('x', 50000) FROM generate_series({first}, {first} + 19) n"
        ));
    }
    for nth in 0..9 {
        run(&format!("ALTER TABLE t ADD c{nth} int; CREATE INDEX ON t (c{nth})"));
    }
    // Or else the worker could replay the log instead.
    wait_for("the log to be cut", || {
        anyhow::ensure!(cluster.voters[0].metrics()?.get("weir_log_truncated_position")? > 0.0);
        Ok(())
    })
    .unwrap();
    let worker = &mut cluster.workers[2];
    worker.kill().unwrap();
    std::fs::remove_dir_all(worker.dir()).unwrap();
    worker.start().unwrap();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(5) || cluster.status().unwrap()["healthy"] != true {
        assert!(began.elapsed() < Duration::from_secs(30));
        run("INSERT INTO busy DEFAULT VALUES");
    }
}

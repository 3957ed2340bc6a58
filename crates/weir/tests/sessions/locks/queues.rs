//! Long queues cost each waiter the same as short ones. `commit/src/tests/crowds.rs` counts the leader's work for rows.

use super::*;

fn cluster() -> Cluster {
    let cluster = crate::cluster();
    cluster.await_newest_format().unwrap();
    Client::connect(cluster.workers[0].sql()).must(TABLES);
    cluster
}

fn connect(cluster: &Cluster, count: usize) -> Vec<Client> {
    (0..count).map(|at| Client::connect(cluster.workers[at % 2].sql())).collect()
}

fn commit_requests(cluster: &Cluster) -> usize {
    cluster.voters[0].metrics().unwrap().get("weir_log_submissions_total").unwrap() as usize
}

fn await_waiters(cluster: &Cluster, count: usize) {
    let mut observer = Client::connect(cluster.workers[0].sql());
    wait_for("all to wait", || {
        let reply = observer.ask("SELECT count(DISTINCT pid) FROM pg_locks WHERE NOT granted");
        ensure!(outcome(&reply) == format!("({count})"), "{reply}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn only_the_head_of_a_queue_for_a_table_is_in_the_log() {
    let cluster = cluster();
    let mut holder = Client::connect(cluster.workers[0].sql());
    // One that has other locks does not wait its turn in the log.
    for (count, first) in [(15, "SELECT"), (150, "SELECT"), (150, "TABLE child")] {
        holder.must("BEGIN; LOCK t IN EXCLUSIVE MODE; UPDATE t SET n = 0");
        let mut clients = connect(&cluster, count);
        let before = commit_requests(&cluster);
        for client in &mut clients {
            client.must(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; {first}"));
            client.send(&[query("LOCK t IN EXCLUSIVE MODE; UPDATE t SET n = n + 1; COMMIT")]);
        }
        await_waiters(&cluster, count);
        let while_queueing = commit_requests(&cluster) - before;
        holder.must("COMMIT");
        clients.iter_mut().for_each(|it| assert_eq!(outcome(&it.receive(1)), "COMMIT"));
        let in_all = commit_requests(&cluster) - before;
        assert!(
            while_queueing < 75 && in_all < 25 * count,
            "{while_queueing}, {in_all} for {count}"
        );
        let total = holder.ask("BEGIN; LOCK t; SELECT min(n) FROM t");
        assert_eq!(outcome(&total), format!("({count})"));
        holder.must("COMMIT");
    }
}

#[test]
fn a_session_gives_up_thousands_of_locks_at_once_and_keeps_those_of_its_transaction() {
    Sessions::on(&cluster(), READ_COMMITTED).play(
        "a: SELECT count(pg_advisory_lock(g)) FROM generate_series(1, 2000) g
         a: BEGIN; SELECT pg_advisory_xact_lock(1)
         b: SELECT pg_advisory_lock(2000)  => waits
         a: SELECT pg_advisory_unlock_all()
         b: => ()
         c: SELECT count(*), min(objid::int) FROM pg_locks WHERE locktype = 'advisory'  => (2, 1)",
    );
}

#[test]
fn the_losers_of_a_conflict_run_again_one_at_a_time() {
    let cluster = cluster();
    Client::connect(cluster.workers[0].sql()).must(
        "CREATE TABLE shares (team int, id int, n int, PRIMARY KEY (team, id));
         INSERT INTO shares SELECT 1, g, 0 FROM generate_series(0, 199) g",
    );
    for statement in [
        "UPDATE shares SET n = (SELECT max(n) FROM shares) + 1 WHERE team = 1 AND id = $",
        "UPDATE shares SET n = (SELECT max(n) FROM shares WHERE team = 1) + 1 WHERE team = 1 AND id = $",
    ] {
        let (mut clients, before) = (connect(&cluster, 200), commit_requests(&cluster));
        cluster.voters[0].pause().unwrap();
        for (id, client) in clients.iter_mut().enumerate() {
            client.send(&[query(&statement.replace('$', &id.to_string()))]);
        }
        cluster.voters[0].resume().unwrap();
        clients.iter_mut().for_each(|it| assert!(!it.receive(1).contains("ERROR")));
        let each = (commit_requests(&cluster) - before) / clients.len();
        println!("{each} commit requests for each {statement}");
        assert!(each < 25);
    }
    let mut reader = Client::connect(cluster.workers[0].sql());
    reader.must("SET weir.consistency = strict");
    assert_eq!(outcome(&reader.ask("SELECT max(n) FROM shares")), "(400)");
}

#[test]
fn one_of_a_crowd_that_has_written_a_table_gets_to_lock_it() {
    let cluster = cluster();
    let mut clients = connect(&cluster, 60);
    clients.iter_mut().for_each(|it| it.must("BEGIN; DELETE FROM t WHERE id = 0"));
    clients.iter_mut().for_each(|it| it.send(&[query("LOCK t")]));
    let mut outcomes = Vec::from_iter(clients.iter_mut().map(|it| outcome(&it.receive(1))));
    outcomes.retain(|it| it != "40P01");
    assert_eq!(outcomes, ["LOCK TABLE"]);
}

#[test]
fn a_holder_passes_the_queue_that_is_waiting_for_it() {
    let cluster = cluster();
    let mut holder = Client::connect(cluster.workers[0].sql());
    holder.must("BEGIN; LOCK child");
    let mut clients = connect(&cluster, 20);
    clients.iter_mut().for_each(|it| it.send(&[query("BEGIN; LOCK t, child; COMMIT")]));
    await_waiters(&cluster, 20);
    let unblocked =
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND pg_blocking_pids(pid) = '{}'";
    let mut observer = Client::connect(cluster.workers[1].sql());
    assert_eq!(outcome(&observer.ask(unblocked)), "(0)");
    holder.must("LOCK t; COMMIT");
    clients.iter_mut().for_each(|it| assert_eq!(outcome(&it.receive(1)), "COMMIT"));
}

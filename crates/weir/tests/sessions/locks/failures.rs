//! Locks outlive their leader. Those of a silent worker end, and their holders then commit nothing.

use weir_harness::Options;

use super::*;

fn three_voters() -> Cluster {
    Cluster::start(Options { voters: 3, workers: 2, ..Options::new(env!("CARGO_BIN_EXE_weir")) })
        .unwrap()
}

#[test]
fn locks_and_waits_outlive_an_election() {
    let mut cluster = three_voters();
    let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
    sessions.play(
        "a: BEGIN; UPDATE t SET n = n + 1 WHERE id = 1
         c: SELECT pg_advisory_lock(1)
         b: BEGIN; UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n  => waits",
    );
    let leader = cluster.leader().unwrap();
    cluster.voters[leader].kill().unwrap();
    sessions.play(
        "d: SELECT pg_try_advisory_lock(1)  => (f)
         b: => waits
         a: COMMIT                          => COMMIT
         b: => (2)
         b: COMMIT                          => COMMIT
         c: SELECT pg_advisory_unlock(1)    => (t)
         d: SELECT pg_try_advisory_lock(1)  => (t)",
    );
}

#[test]
fn a_paused_worker_loses_its_locks_and_their_holders_commit_nothing() {
    let cluster = crate::cluster();
    let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
    sessions.play(
        "a: BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE; INSERT INTO child VALUES (1)
         c: SELECT pg_advisory_lock(1)",
    );
    cluster.workers[0].pause().unwrap();
    sessions.play(
        "b: BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE; INSERT INTO child VALUES (2); COMMIT
         d: SELECT pg_advisory_lock(1)",
    );
    cluster.workers[0].resume().unwrap();
    sessions.play(
        "a: COMMIT => 40001
         c: => FATAL 57P01
         a: BEGIN; SELECT id FROM child FOR UPDATE  => (2)",
    );
}

#[test]
fn a_new_leader_gives_a_lock_away_only_once_its_silent_holder_has_ceased_to_believe_in_it() {
    let mut cluster = three_voters();
    let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
    sessions.play("a: SELECT pg_advisory_lock(1)");
    let (leader, began) = (cluster.leader().unwrap(), std::time::Instant::now());
    cluster.workers[0].pause().unwrap();
    cluster.voters[leader].kill().unwrap();
    sessions.play("b: SELECT pg_advisory_lock(1)");
    // A busy machine can only make it longer.
    assert!(began.elapsed().as_secs() >= 8, "{:?}", began.elapsed());
    cluster.workers[0].resume().unwrap();
    sessions.play("a: => FATAL 57P01");
}

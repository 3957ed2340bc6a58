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
fn so_do_more_locks_than_one_call_can_reclaim() {
    let mut cluster = three_voters();
    cluster.await_newest_format().unwrap();
    let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
    sessions.play(
        "a: BEGIN; INSERT INTO t SELECT g, 0 FROM generate_series(4, 20000) g
         c: BEGIN; INSERT INTO child SELECT generate_series(1, 20000)",
    );
    let leader = cluster.leader().unwrap();
    cluster.voters[leader].kill().unwrap();
    sessions.play(
        "b: INSERT INTO t VALUES (20000)  => waits
         d: INSERT INTO child VALUES (1)  => waits
         a: COMMIT                        => COMMIT
         c: ROLLBACK
         b: => 23505
         d: => INSERT 0 1",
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

#[test]
fn a_transaction_whose_lock_on_a_table_was_given_away_cannot_commit() {
    let cluster = crate::cluster();
    cluster.await_newest_format().unwrap();
    let mut rival = Client::connect(cluster.workers[1].sql());
    rival.must("CREATE TABLE t (id int); CREATE TABLE u (id int); CREATE TABLE other (id int)");
    let cases = [
        ("LOCK t IN ROW EXCLUSIVE MODE", "COMMIT", "40001"),
        ("LOCK t IN ACCESS SHARE MODE", "INSERT INTO other VALUES (1); COMMIT", "40001"),
        ("LOCK t IN ACCESS SHARE MODE; CREATE TABLE v (id int)", "COMMIT", "40001"),
        ("DELETE FROM t", "COMMIT", "40001"),
        ("LOCK u IN SHARE MODE; NOTIFY done", "COMMIT", "40001"),
        ("SET TRANSACTION READ ONLY; LOCK u IN SHARE MODE", "TABLE u", "40001"),
        ("LOCK other IN ROW EXCLUSIVE MODE", "COMMIT", "COMMIT"),
        ("DELETE FROM other", "COMMIT", "COMMIT"),
    ];
    let mut holders = cases.map(|(first, ..)| {
        let mut holder = Client::connect(cluster.workers[0].sql());
        holder.must(&format!("BEGIN ISOLATION LEVEL READ COMMITTED; {first}"));
        holder
    });
    cluster.workers[0].pause().unwrap();
    rival.must("BEGIN; LOCK t, u; COMMIT");
    holders.iter_mut().zip(cases).for_each(|(holder, (_, last, _))| holder.send(&[query(last)]));
    cluster.workers[0].resume().unwrap();
    assert_eq!(holders.map(|mut it| outcome(&it.receive(1))), cases.map(|(.., expected)| expected));
}

#[test]
fn a_worker_that_has_just_started_grants_no_lock_by_the_state_on_its_disk() -> anyhow::Result<()> {
    let mut cluster =
        Cluster::start(Options { voters: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) })?;
    cluster.await_newest_format()?;
    let mut holder = cluster.workers[1].connect()?;
    cluster.workers[0].connect()?.batch_execute("CREATE TABLE t AS SELECT 1 n")?;
    cluster.workers[0].stop()?;
    let (dir, copy) =
        (cluster.workers[0].dir().to_owned(), cluster.workers[0].dir().with_extension("old"));
    ensure!(std::process::Command::new("cp").arg("-a").args([&dir, &copy]).status()?.success());
    cluster.workers[0].start()?;
    cluster.wait_healthy()?;

    // This process answers the drain, and the next starts from before that.
    holder.batch_execute("BEGIN; LOCK t IN SHARE MODE")?;
    cluster.workers[0].kill()?;
    std::fs::remove_dir_all(&dir)?;
    std::fs::rename(copy, dir)?;
    cluster.voters[0].pause()?;
    cluster.workers[0].start()?;
    let mut writer = wait_for("the worker to listen", || cluster.workers[0].connect())?;
    writer.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED")?;
    let writing = std::thread::spawn(move || writer.batch_execute("UPDATE t SET n = 2"));
    // This only gives the update its chance.
    std::thread::sleep(std::time::Duration::from_millis(300));
    cluster.voters[0].resume()?;
    let mut watcher = cluster.workers[2].connect()?;
    wait_for("it to wait or end", || {
        let waiting = "SELECT FROM pg_locks WHERE NOT granted LIMIT 1";
        ensure!(writing.is_finished() || watcher.query_opt(waiting, &[])?.is_some());
        Ok(())
    })?;
    assert!(!writing.is_finished() || writing.join().unwrap().is_err());
    Ok(())
}

#[test]
fn a_session_that_has_lost_its_advisory_lock_sets_no_sequence() {
    let cluster = crate::cluster();
    let mut rival = Client::connect(cluster.workers[1].sql());
    rival.must("CREATE SEQUENCE s");
    // Each has a chance to run before its worker notices.
    let mut holders = Vec::from_iter((0..16).map(|_| Client::connect(cluster.workers[0].sql())));
    holders.iter_mut().for_each(|it| it.must("SELECT pg_advisory_lock_shared(1)"));
    cluster.workers[0].pause().unwrap();
    holders.iter_mut().for_each(|it| it.send(&[query("SELECT setval('s', 1)")]));
    rival.must("SELECT pg_advisory_lock(1)");
    rival.must("SELECT setval('s', 10)");
    cluster.workers[0].resume().unwrap();
    holders.iter_mut().for_each(|it| assert_ne!(outcome(&it.receive(1)), "(1)"));
    assert_eq!(outcome(&rival.ask("SELECT nextval('s')")), "(11)");
}

#[test]
fn a_transaction_that_has_lost_its_lock_on_a_table_sets_no_sequence() {
    let cluster = crate::cluster();
    cluster.await_newest_format().unwrap();
    let mut rival = Client::connect(cluster.workers[1].sql());
    rival.must("CREATE SEQUENCE s; CREATE TABLE t ()");
    let mut holders = ["SHARE", "ROW SHARE"].map(|mode| {
        let mut holder = Client::connect(cluster.workers[0].sql());
        holder.must(&format!("BEGIN; LOCK t IN {mode} MODE; SELECT setval('s', 5)"));
        holder
    });
    let slow = "SELECT setval('s', \
        (SELECT min(length(md5(i::text))) FROM generate_series(1, 2000000) i))";
    holders.iter_mut().for_each(|it| it.send(&[query(slow)]));
    // This only gives them their chance to begin.
    std::thread::sleep(std::time::Duration::from_millis(200));
    cluster.workers[0].pause().unwrap();
    rival.must("BEGIN; LOCK t; SELECT setval('s', 10); COMMIT");
    cluster.workers[0].resume().unwrap();
    holders.iter_mut().for_each(|it| _ = it.receive(1));
    assert_eq!(outcome(&rival.ask("SELECT nextval('s')")), "(11)");
}

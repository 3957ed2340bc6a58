//! Many clients that never retry, and none fails.

use std::thread;
use std::time::{Duration, Instant};

use super::*;

const CLIENTS: usize = 8;
const ROUNDS: usize = 25;

/// At each level, has all clients do `work` for some rounds, and gives `check` what they got.
fn crowd(
    setup: &str,
    work: impl Fn(&mut Client, usize) -> String + Sync,
    check: impl Fn(Vec<String>, &mut Sessions),
) {
    let (cluster, work) = (crate::cluster(), &work);
    for level in [READ_COMMITTED, SERIALIZABLE] {
        let mut sessions = Sessions::on(&cluster, level);
        sessions.play(setup);
        let outcomes = thread::scope(|scope| {
            let start = |at: usize| {
                let mut client = Client::connect(cluster.workers[at % 2].sql());
                client.must(&format!("SET default_transaction_isolation = '{level}'"));
                scope.spawn(move || Vec::from_iter((0..ROUNDS).map(|_| work(&mut client, at))))
            };
            let threads = Vec::from_iter((0..CLIENTS).map(start));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        check(outcomes, &mut sessions);
    }
}

fn are_all_numbers_once(mut outcomes: Vec<String>, _: &mut Sessions) {
    outcomes.sort_by_key(|outcome| (outcome.len(), outcome.clone()));
    assert_eq!(outcomes, Vec::from_iter((1..=CLIENTS * ROUNDS).map(|n| format!("({n})"))));
}

#[test]
fn each_job_of_a_queue_is_run_once() {
    const NEXT: &str = "SELECT id FROM t WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let setup =
        format!("a: INSERT INTO t SELECT g, 0 FROM generate_series(4, {}) g", CLIENTS * ROUNDS);
    let work = |client: &mut Client, at| {
        if at % 4 == 0 {
            return outcome(
                &client.ask(&format!("UPDATE t SET n = 1 WHERE id = ({NEXT}) RETURNING id")),
            );
        }
        client.must("BEGIN");
        let job = outcome(&client.ask(NEXT));
        client.must(&format!("DELETE FROM t WHERE id = {job}"));
        client.must("COMMIT");
        job
    };
    crowd(&setup, work, are_all_numbers_once);
}

#[test]
fn no_update_of_a_hot_row_fails_or_is_lost() {
    const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";
    let work = |client: &mut Client, at| {
        if at < 2 {
            return outcome(&client.ask(ADD));
        }
        client.must("BEGIN");
        let update = match at < 4 {
            true => ADD.to_owned(),
            false => {
                let old = outcome(&client.ask("SELECT n FROM t WHERE id = 1 FOR UPDATE"));
                format!("UPDATE t SET n = {old} + 1 WHERE id = 1 RETURNING n")
            }
        };
        let new = outcome(&client.ask(&update));
        client.must("COMMIT");
        new
    };
    crowd("", work, are_all_numbers_once);
}

#[test]
fn an_advisory_lock_makes_its_holders_take_turns() {
    let work = |client: &mut Client, _| {
        client.must("BEGIN");
        client.must("SELECT pg_advisory_xact_lock(1)");
        let count = outcome(&client.ask("SELECT count(*) FROM child"));
        let id =
            outcome(&client.ask(&format!("INSERT INTO child VALUES ({count} + 1) RETURNING id")));
        client.must("COMMIT");
        id
    };
    crowd("", work, are_all_numbers_once);
}

#[test]
fn racing_parents_and_children_leave_no_orphan_and_no_duplicate() {
    let work = |client: &mut Client, at: usize| {
        let (id, other) = (rand::random_range(1..4), rand::random_range(1..4));
        let statement = match rand::random_range(0..4) {
            0 => format!("INSERT INTO t VALUES ({id}, 0, '{other}')"),
            1 => format!("DELETE FROM t WHERE id = {id}"),
            2 => format!("INSERT INTO child VALUES ({id}, {other})"),
            _ => format!("DELETE FROM child WHERE id = {id}"),
        };
        client.must(if at < 2 { "" } else { "BEGIN" });
        let done = outcome(&client.ask(&statement));
        // A row that is not there has no lock, so a serializable commit could find that it has come.
        client.must(if done == "DELETE 0" { "ROLLBACK" } else { "COMMIT" });
        let broken = "SELECT count(*) - count(DISTINCT name),
                             (SELECT count(*) FROM child WHERE parent NOT IN (SELECT id FROM t)) FROM t";
        assert_eq!(outcome(&client.ask(broken)), "(0, 0)");
        done
    };
    crowd("", work, |mut outcomes, _| {
        outcomes.retain(|it| {
            !["INSERT", "DELETE", "23503", "23505"].iter().any(|ok| it.starts_with(ok))
        });
        assert_eq!(outcomes, [""; 0]);
    });
}

/// The purge loses to the writer of row 0 until it locks what it reads. Of the children, those are only its own rows'.
#[test]
fn a_purge_that_keeps_losing_holds_up_no_child_of_another_parent() {
    let cluster = crate::cluster();
    let mut sessions = Sessions::on(&cluster, SERIALIZABLE);
    sessions.play(
        "a: INSERT INTO t SELECT g, 0 FROM generate_series(4, 2000) g; INSERT INTO t VALUES (0, 0)
         a: CREATE ROLE purger LOGIN; GRANT ALL ON t TO purger
         b: SET lock_timeout = 1",
    );
    let mut purger = Client::connect_as(cluster.workers[0].sql(), "purger");
    let slow = "DELETE FROM t WHERE id + 0 > 0 AND md5(repeat(id::text, 10000)) <> ''";
    let purge = thread::spawn(move || outcome(&purger.ask(slow)));
    let [rival, child, ..] = &mut sessions.clients[..] else { unreachable!() };
    let read_locks = "SELECT count(*) > 0 FROM pg_locks WHERE mode = 'SIReadLock' AND relation = 'child'::regclass";
    let mut has_read_locks = || outcome(&sessions.observer.ask(read_locks)) == "(t)";
    let mut inserts_under_locks = 0;
    thread::scope(|scope| {
        scope.spawn(|| {
            while !purge.is_finished() {
                rival.must("UPDATE t SET n = n + 1 WHERE id = 0");
            }
        });
        let deadline = Instant::now() + Duration::from_secs(120);
        for id in (0..).take_while(|_| !purge.is_finished() && Instant::now() < deadline) {
            let had_locks = has_read_locks();
            child.must(&format!("INSERT INTO child VALUES ({id}, 0)"));
            inserts_under_locks += usize::from(had_locks && has_read_locks());
        }
    });
    assert_eq!(purge.join().unwrap(), "DELETE 2000");
    assert!(inserts_under_locks > 0);
}

#[test]
fn a_batch_with_ddl_gets_past_a_busy_row() {
    const UPDATE: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    let cluster = crate::cluster();
    let [mut client, mut rival] = super::workers(&cluster).map(Client::connect);
    client.must(super::TABLES);
    // The rival commits between the snapshot and the commit of each run that has not locked it out.
    let batches = std::thread::spawn(move || {
        for ddl in ["CREATE TEMP TABLE s () ON COMMIT DROP", "ALTER TABLE child ADD x int"] {
            client.must(&format!(
                "{ddl}; SELECT n FROM t WHERE id = 1; SELECT pg_sleep(0.2); {UPDATE}"
            ));
        }
    });
    let writes = (0..5000).take_while(|_| !batches.is_finished()).map(|_| rival.must(UPDATE));
    assert!(Vec::from_iter(writes).len() < 5000, "the batches have starved");
    batches.join().unwrap();
}

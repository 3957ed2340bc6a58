//! Who waits for whom, and what each sees afterwards.

use std::time::{Duration, Instant};

use super::*;
use crate::client::{run, sync};

#[test]
fn each_strength_excludes_those_that_it_does_in_postgresql() {
    const STRENGTHS: [&str; 4] = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"];
    let mut script = String::new();
    for (rank, held) in STRENGTHS.iter().enumerate() {
        script += &format!("a: BEGIN; SELECT id FROM t WHERE id = 1 FOR {held} => (1)\n");
        for (other, wanted) in STRENGTHS.iter().enumerate() {
            let outcome = if rank + other >= 3 { "55P03" } else { "(1)" };
            script += &format!(
                "b: SELECT id FROM t WHERE name = 'one' FOR {wanted} NOWAIT => {outcome}\n"
            );
        }
        script += "b: SELECT id FROM t WHERE id = 2 FOR UPDATE NOWAIT => (2)
                   b: SELECT id FROM t WHERE id = 1 => (1)
                   a: COMMIT\n";
    }
    at_both_levels(&script);
}

#[test]
fn a_statement_waits_for_the_holder_and_then_sees_its_write() {
    // PostgreSQL's waiters race for a row's new version, so it keeps no order among them.
    on_weir(
        &[READ_COMMITTED, SERIALIZABLE],
        "a: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE    => (0)
         b: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE    => waits
         c: UPDATE t SET n = 10 - n WHERE id = 1 RETURNING n  => waits
         a: UPDATE t SET n = 1 WHERE id = 1; COMMIT
         b: => (1)
         b: UPDATE t SET n = n + 1 WHERE id = 1; COMMIT
         c: => (8)",
    );
    at_both_levels(
        "a: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE  => (0)
         b: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE  => waits
         a: UPDATE t SET n = 1 WHERE id = 1; COMMIT
         b: => (1)

         -- A row that no longer qualifies is left out.
         a: BEGIN; UPDATE t SET n = 1 WHERE id = 1; DELETE FROM t WHERE id = 2
         b: BEGIN; UPDATE t SET n = 5 WHERE n = 0 RETURNING id  => waits
         a: COMMIT
         b: => (3)
         b: COMMIT => COMMIT

         -- The statement is run again alone, on top of the earlier ones.
         a: BEGIN; UPDATE t SET n = n + 1 WHERE id = 1
         b: BEGIN; UPDATE t SET n = n + 1 WHERE id = 2
         b: UPDATE t SET n = n + 10 WHERE id IN (1, 2)  => waits
         a: COMMIT
         b: => UPDATE 2
         b: COMMIT; SELECT n FROM t ORDER BY id         => (11) (11) (0)

         a: BEGIN; DELETE FROM t WHERE id = 1
         b: UPDATE t SET n = n + 1 WHERE id = 1  => waits
         a: ROLLBACK
         b: => UPDATE 1

         a: BEGIN; UPDATE t SET n = n WHERE id = 1
         b: SELECT n FROM t WHERE id = 1 FOR SHARE  => waits
         a: COMMIT
         b: => (0)

         -- A failed transaction has let go already.
         a: BEGIN; DELETE FROM t WHERE id = 1
         b: BEGIN; SELECT n FROM t WHERE id = 1 FOR SHARE  => waits
         a: SELECT 1 / 0                                   => 22012
         b: => (0)

         a: BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE
         a: SAVEPOINT s; UPDATE t SET n = 1 WHERE id < 3
         b: SELECT n FROM t WHERE id = 2 FOR UPDATE         => waits
         a: ROLLBACK TO s
         b: => (0)
         b: SELECT n FROM t WHERE id = 1 FOR SHARE NOWAIT   => (0)
         b: SELECT n FROM t WHERE id = 1 FOR UPDATE NOWAIT  => 55P03",
    );
}

#[test]
fn only_the_rows_that_a_query_gives_are_locked() {
    const FREE: &str = "b: SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";
    at_both_levels(&format!(
        "a: BEGIN; SELECT name FROM t ORDER BY id DESC LIMIT 1 FOR UPDATE  => (three)
         {FREE} => (1) (2)

         a: INSERT INTO child VALUES (7, 2)
         a: BEGIN; SELECT c.id FROM child c JOIN t ON t.id = c.parent FOR UPDATE OF c  => (7)
         {FREE} => (1) (2) (3)
         b: SELECT FROM child FOR SHARE NOWAIT                                => 55P03
         a: SELECT c.id FROM child c JOIN t ON t.id = c.parent FOR KEY SHARE OF c, t  => (7)
         {FREE} => (1) (3)

         a: BEGIN; WITH mine AS (SELECT id FROM t WHERE id > 1 FOR SHARE) SELECT count(*) FROM mine  => (2)
         {FREE} => (1)

         a: BEGIN; SELECT t.id FROM t, (SELECT id FROM t WHERE id = 2 FOR UPDATE) s WHERE t.id > s.id  => (3)
         {FREE} => (1) (3)

         a: BEGIN; SELECT * FROM (SELECT name FROM t WHERE id < 3) s WHERE name = 'one' FOR UPDATE  => (one)
         {FREE} => (2) (3)

         a: SELECT count(*) FROM t FOR UPDATE                       => 0A000
         a: SELECT DISTINCT n FROM t FOR UPDATE                     => 0A000
         a: SELECT id FROM t UNION SELECT 4 FOR UPDATE              => 0A000
         a: SELECT FROM t LEFT JOIN child USING (id) FOR UPDATE     => 0A000
         a: SELECT FROM t FOR UPDATE OF child                       => 42P01
         a: SELECT 1 FOR UPDATE                                     => (1)
         a: BEGIN READ ONLY; SELECT FROM t FOR SHARE                => 25006"
    ));
}

#[test]
fn workers_of_a_queue_skip_each_others_jobs() {
    const NEXT: &str = "SELECT id FROM t WHERE n = 0 ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1";
    let claims = [
        NEXT.to_owned(),
        format!("UPDATE t SET n = 1 WHERE id = ({NEXT}) RETURNING id"),
        format!("DELETE FROM t WHERE id IN ({NEXT}) RETURNING id"),
        format!("DELETE FROM t WHERE id = ANY (ARRAY({NEXT})) RETURNING id"),
        format!(
            "WITH job AS ({NEXT}) UPDATE t SET n = 1 FROM job WHERE t.id = job.id RETURNING t.id"
        ),
        format!("UPDATE t SET n = 1 FROM ({NEXT}) job WHERE t.id = job.id RETURNING t.id"),
    ];
    let script = |claim| {
        format!(
            "a: BEGIN; {claim} => (1)
             b: BEGIN; {claim} => (2)
             c: BEGIN; {claim} => (3)
             d: {NEXT}         => SELECT 0
             b: ROLLBACK
             d: BEGIN; {claim} => (2)
             c: COMMIT => COMMIT
             a: COMMIT => COMMIT
             d: COMMIT => COMMIT"
        )
    };
    at_both_levels(&claims.map(script).join("\n\n"));
}

#[test]
fn a_unique_key_waits_for_the_transaction_that_may_take_it() {
    at_both_levels(
        "a: BEGIN; INSERT INTO t VALUES (4, 0, 'four')
         b: BEGIN; INSERT INTO t VALUES (5, 0, 'four')  => waits
         c: INSERT INTO t VALUES (4, 0, 'vier')         => waits
         a: COMMIT
         b: => 23505
         c: => 23505

         a: BEGIN; UPDATE t SET name = 'four' WHERE id = 1
         b: BEGIN; INSERT INTO t VALUES (4, 0, 'four')  => waits
         a: ROLLBACK
         b: => INSERT 0 1
         b: COMMIT => COMMIT

         a: BEGIN; DELETE FROM t WHERE id = 1
         b: BEGIN; INSERT INTO t VALUES (4, 0, 'one')  => waits
         a: COMMIT
         b: => INSERT 0 1
         b: COMMIT => COMMIT

         a: BEGIN; INSERT INTO t VALUES (4, 1, 'four')
         b: BEGIN; INSERT INTO t VALUES (4, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n  => waits
         c: BEGIN; INSERT INTO t VALUES (5, 1, 'four') ON CONFLICT DO NOTHING                          => waits
         a: COMMIT
         b: => (2)
         b: COMMIT => COMMIT
         c: => INSERT 0 0",
    );
}

#[test]
fn a_foreign_key_holds_whichever_side_comes_first() {
    at_both_levels(
        "a: BEGIN; INSERT INTO child VALUES (1, 1)
         b: BEGIN; INSERT INTO child VALUES (2, 1); UPDATE t SET n = 1 WHERE id = 1; ROLLBACK
         b: UPDATE t SET n = 1 WHERE id = 1    => UPDATE 1
         b: BEGIN; DELETE FROM t WHERE id = 1  => waits
         a: COMMIT => COMMIT
         b: => 23503

         a: BEGIN; INSERT INTO child VALUES (1, 1)
         b: UPDATE t SET id = 9 WHERE id = 1  => waits
         a: COMMIT => COMMIT
         b: => 23503

         a: BEGIN; DELETE FROM t WHERE id = 1
         b: BEGIN; INSERT INTO child VALUES (1, 1)  => waits
         c: INSERT INTO child VALUES (2, 1)         => waits
         a: COMMIT => COMMIT
         b: => 23503
         c: => 23503

         -- A cascade takes the child that it has waited for.
         a: DROP TABLE child; CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE)
         a: BEGIN; INSERT INTO child VALUES (1, 1)
         b: BEGIN; DELETE FROM t WHERE id = 1  => waits
         a: COMMIT
         b: => DELETE 1
         b: COMMIT; SELECT count(*) FROM child  => (0)",
    );
}

#[test]
fn a_reference_by_a_unique_key_locks_the_row_like_any_other() {
    const BY_NAME: &str = "a: DROP TABLE child; CREATE TABLE child (id int PRIMARY KEY, parent text REFERENCES t (name))";
    let holders = [
        "SELECT FROM t WHERE id = 1 FOR UPDATE",
        "SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT",
        "SELECT FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "UPDATE t SET id = 9 WHERE id = 1",
        "INSERT INTO t VALUES (1, 0, 'x') ON CONFLICT (id) DO UPDATE SET name = excluded.name WHERE false",
    ];
    let waits_for = |holder| {
        format!(
            "{BY_NAME}
             a: BEGIN; {holder}
             b: BEGIN; INSERT INTO child VALUES (1, 'one')  => waits
             c: INSERT INTO child VALUES (2, 'one')         => waits
             d: INSERT INTO child VALUES (3, 'two')         => INSERT 0 1
             a: COMMIT
             b: => INSERT 0 1
             c: => INSERT 0 1
             b: COMMIT => COMMIT\n\n"
        )
    };
    at_both_levels(&format!(
        "{}{BY_NAME}
         a: BEGIN; INSERT INTO child VALUES (1, 'one')
         b: SELECT id FROM t WHERE id = 1 FOR NO KEY UPDATE NOWAIT  => (1)
         b: SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT         => 55P03
         b: SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED     => (2) (3)
         b: UPDATE t SET id = 9 WHERE id = 1                        => waits
         a: COMMIT => COMMIT
         b: => UPDATE 1

         -- One that waits for the row holds none of its keys meanwhile, whichever the holder began with.
         {BY_NAME}
         a: BEGIN; INSERT INTO child VALUES (1, 'one'); UPDATE t SET n = 1 WHERE id > 1
         b: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE  => waits
         c: BEGIN; SELECT n FROM t WHERE id = 2 FOR UPDATE  => waits
         d: BEGIN; DELETE FROM t WHERE id = 3               => waits
         a: UPDATE t SET n = 1 WHERE id = 1; INSERT INTO child VALUES (2, 'two'), (3, 'three')
         a: COMMIT => COMMIT
         b: => (1)
         c: => (1)
         d: => 23503

         -- A key is a column that could be referred to, even while it is NULL.
         a: UPDATE t SET name = NULL WHERE id = 1; CREATE UNIQUE INDEX ON t (n) WHERE id = 1
         a: BEGIN; INSERT INTO child VALUES (1, 1)
         b: UPDATE t SET n = 5 WHERE id = 1         => UPDATE 1
         b: UPDATE t SET name = 'one' WHERE id = 1  => waits
         a: COMMIT
         b: => UPDATE 1",
        holders.map(waits_for).concat()
    ));
}

#[test]
fn a_write_locks_the_rows_that_it_leaves_unchanged() {
    const UPSERT: &str =
        "INSERT INTO t VALUES (7, 0, 'one') ON CONFLICT (name) DO UPDATE SET n = 7 WHERE t.n = 1";
    at_both_levels(&format!(
        "a: BEGIN; {UPSERT}                                     => INSERT 0 0
         b: SELECT id FROM t WHERE id = 1 FOR KEY SHARE NOWAIT  => (1)
         b: SELECT id FROM t WHERE id = 1 FOR SHARE NOWAIT      => 55P03
         b: UPDATE t SET n = 2 WHERE id = 1                     => waits
         a: COMMIT => COMMIT
         b: => UPDATE 1

         a: BEGIN; UPDATE t SET n = 1 WHERE id = 1
         b: BEGIN; {UPSERT}  => waits
         a: COMMIT
         b: => INSERT 0 1

         a: BEGIN; UPDATE t SET n = 1 WHERE id < 3
         b: {UPSERT}                         => waits
         c: UPDATE t SET n = 0 WHERE id = 2  => waits
         a: COMMIT
         b: => INSERT 0 1
         c: => UPDATE 1
         d: SELECT n FROM t ORDER BY id      => (7) (0) (0)"
    ));
}

/// PostgreSQL fails whichever has waited for a second first. Weir fails the one that would close the cycle, at once.
#[test]
fn a_deadlock_fails_one_transaction() {
    on_weir(
        &[READ_COMMITTED, SERIALIZABLE],
        "a: BEGIN; UPDATE t SET n = n + 1 WHERE id = 1
         b: BEGIN; UPDATE t SET n = n + 1 WHERE id = 2
         c: BEGIN; SELECT pg_advisory_xact_lock(3)
         a: UPDATE t SET n = n + 1 WHERE id = 2  => waits
         b: SELECT pg_advisory_xact_lock(3)      => waits
         c: DELETE FROM t WHERE id = 1           => 40P01
         b: => ()
         b: COMMIT
         a: => UPDATE 1
         a: COMMIT; SELECT n FROM t ORDER BY id  => (1) (2) (0)

         a: BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE
         b: BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE
         a: UPDATE t SET n = 1 WHERE id = 1  => waits
         b: UPDATE t SET n = 2 WHERE id = 1  => 40P01
         a: => UPDATE 1

         a: CREATE TABLE IF NOT EXISTS gate (id int)
         a: BEGIN; LOCK gate
         b: BEGIN; UPDATE t SET n = 1 WHERE id = 1
         b: SELECT count(*) FROM gate              => waits
         a: SELECT FROM t WHERE id = 1 FOR UPDATE  => 40P01
         b: => (0)

         a: BEGIN; LOCK gate
         b: BEGIN; SELECT pg_advisory_xact_lock(1)
         b: SELECT count(*) FROM gate        => waits
         a: SELECT pg_advisory_xact_lock(1)  => 40P01
         b: => (0)",
    );
}

#[test]
fn a_wait_ends_with_its_timeout() {
    at_both_levels(
        "a: BEGIN; SELECT pg_advisory_xact_lock(1) FROM t WHERE id = 1 FOR UPDATE
         b: SET lock_timeout = 50
         b: UPDATE t SET n = n + 1 WHERE id = 1  => 55P03
         b: SELECT pg_advisory_lock(1)           => 55P03
         b: BEGIN; UPDATE t SET n = 2 WHERE id = 2; SAVEPOINT s
         b: DELETE FROM t                        => 55P03
         b: ROLLBACK TO s; COMMIT                => COMMIT
         c: SET statement_timeout = 200
         c: SELECT FROM t FOR SHARE              => 57014
         c: RESET statement_timeout
         a: COMMIT
         d: SELECT n FROM t ORDER BY id FOR UPDATE NOWAIT  => (0) (2) (0)
         d: SELECT pg_try_advisory_xact_lock(1)            => (t)",
    );
}

#[test]
fn a_wait_ends_with_a_cancel_and_a_lock_with_its_connection() {
    let cluster = crate::cluster();
    let mut sessions = Sessions::on(&cluster, SERIALIZABLE);
    sessions.play(
        "d: BEGIN; DELETE FROM t WHERE id = 1; SELECT pg_advisory_lock(1)
         a: UPDATE t SET n = 7 WHERE id = 1                 => waits
         b: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE  => waits
         c: SELECT pg_advisory_lock(1)                      => waits",
    );
    Client::open(cluster.workers[0].sql()).send(&[sessions.clients[0].cancel_request()]);
    sessions.play("a: => 57014");
    drop(sessions.clients.pop());
    sessions.play("b: => (0)\n c: => ()");
}

#[test]
fn pg_locks_and_pg_blocking_pids_show_the_whole_cluster() {
    at_both_levels(
        "a: SELECT pg_advisory_lock(4294967298), pg_advisory_lock_shared(3, 4)
         b: SELECT pg_advisory_lock(3, 4)  => waits
         c: SELECT pid = :a , classid, objid, objsubid, mode, granted FROM pg_locks WHERE locktype = 'advisory' ORDER BY 2, 1 \
            => (t, 1, 2, 1, ExclusiveLock, t) (f, 3, 4, 2, ExclusiveLock, f) (t, 3, 4, 2, ShareLock, t)
         a: BEGIN; DELETE FROM t WHERE id = 1
         d: BEGIN; DELETE FROM t WHERE id = 1  => waits
         c: SELECT pg_blocking_pids( :d ) = ARRAY[ :a ], pg_blocking_pids( :a )  => (t, {})
         c: SELECT count(*) FROM pg_locks WHERE pid = :d  AND NOT granted         => (1)
         a: ROLLBACK; SELECT pg_advisory_unlock_all()
         b: => ()
         d: => DELETE 1",
    );
}

/// Its client has seen its replies, so it cannot be run again.
#[test]
fn a_batch_that_has_been_answered_in_part_keeps_its_rivals_waiting() {
    const MOMENT: Duration = Duration::from_secs(1);
    let cluster = crate::cluster();
    let mut sessions = Sessions::on(&cluster, SERIALIZABLE);
    sessions.play("a: CREATE SEQUENCE s MINVALUE 0");
    for first in [
        "SELECT n FROM t WHERE id = 1",
        "SELECT setval('s', (SELECT n FROM t WHERE id = 1))",
        "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
    ] {
        let began = Instant::now();
        sessions.clients[0].step(run(first));
        sessions.clients[1].send(&[query("UPDATE t SET n = n + 1 WHERE id = 1")]);
        std::thread::sleep(MOMENT / 10);
        let rest = [run("UPDATE t SET n = n + 1 WHERE id = 2"), sync()];
        let end = outcome(&sessions.clients[0].exchange(&rest, 1));
        assert!(end == "UPDATE 1" || began.elapsed() >= MOMENT, "{first}: {end}");
        sessions.play("b: => UPDATE 1");
    }
    // A mere read does so only for a moment. The batch then fails like any other transaction.
    sessions.clients[0].step(run("SELECT n FROM t WHERE id = 1"));
    sessions.play("b: UPDATE t SET n = n + 1 WHERE id = 1 => UPDATE 1");
    let rest = [run("UPDATE t SET n = n + 1 WHERE id = 2"), sync()];
    assert_eq!(outcome(&sessions.clients[0].exchange(&rest, 1)), "40001");

    let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
    sessions.clients[0].step(run("SELECT n FROM t WHERE id = 1"));
    sessions.play("b: UPDATE t SET n = n + 1 WHERE id = 1 => UPDATE 1");
    assert_eq!(outcome(&sessions.clients[0].exchange(&rest, 1)), "UPDATE 1");
}

#[test]
fn the_parent_of_a_deferred_key_is_locked_when_its_check_is_due() {
    const ADD: &str = "a: DROP TABLE child
         a: CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t INITIALLY DEFERRED)
         a: BEGIN; INSERT INTO child VALUES (1, 1)";
    at_both_levels(&format!(
        "{ADD}
         b: BEGIN; SELECT id FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED  => (1)
         a: COMMIT => waits
         b: UPDATE t SET n = 1 WHERE id = 1; COMMIT
         a: => COMMIT
         b: BEGIN; DELETE FROM t WHERE id = 1
         b: COMMIT => 23503

         {ADD}; SET CONSTRAINTS ALL IMMEDIATE
         b: DELETE FROM t WHERE id = 1  => waits
         a: COMMIT => COMMIT
         b: => 23503"
    ));
    let orphans = |refusal| {
        format!(
            "{ADD}
             b: DELETE FROM t WHERE id = 1  => DELETE 1
             a: SELECT count(*) FROM child  => (1)
             a: COMMIT => {refusal}

             {ADD}; SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s
             b: BEGIN; DELETE FROM t WHERE id = 1
             a: COMMIT => waits
             b: COMMIT => COMMIT
             a: => {refusal}"
        )
    };
    like_postgresql(&[READ_COMMITTED], &orphans("23503"));
    on_weir(&[SERIALIZABLE], &orphans("40001"));
}

/// It takes the row from the log's last entries, if that is there.
#[test]
fn the_next_holder_of_a_key_finds_whatever_the_last_has_left_there() {
    let script = |(work, outcome): (&str, &str)| {
        format!(
            "a: BEGIN; {work}
             b: BEGIN; SELECT n, name FROM t WHERE id = 1 FOR UPDATE  => waits
             a: COMMIT
             b: => {outcome}
             b: SELECT n FROM t WHERE id = 3 => (0)"
        )
    };
    let delete = "DELETE FROM t WHERE id = 1";
    let cases = [
        (
            "UPDATE t SET n = id + 4 WHERE id < 3; INSERT INTO child VALUES (1, 2), (3, 2)",
            "(5, one)",
        ),
        (delete, "SELECT 0"),
        ("UPDATE t SET id = 9 WHERE id = 1", "SELECT 0"),
        (&format!("{delete}; UPDATE t SET id = 1 WHERE id = 2"), "(0, two)"),
    ];
    on_weir(&[READ_COMMITTED, SERIALIZABLE], &cases.map(script).join("\n\n"));
}

#[test]
fn a_key_that_is_taken_waits_for_a_transaction_that_is_giving_it_up_and_for_no_other() {
    let mut scripts = Vec::new();
    for before in ["", "BEGIN;", "SELECT FROM t;"] {
        for (clause, refusal) in [("ON CONFLICT DO NOTHING", "INSERT 0 0"), ("", "23505")] {
            let insert = format!("b: {before} INSERT INTO t VALUES (1, 7) {clause}");
            scripts.push(format!(
                "a: BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE
                 {insert}  => {refusal}
                 a: DELETE FROM t WHERE id = 1
                 b: ROLLBACK
                 {insert}  => waits
                 a: COMMIT
                 b: => INSERT 0 1"
            ));
        }
    }
    at_both_levels(&scripts.join("\n\n"));
}

#[test]
fn a_deferred_duplicate_does_not_hold_up_the_update_that_frees_its_key() {
    like_postgresql(
        &[READ_COMMITTED],
        "a: UPDATE t SET n = id
         a: ALTER TABLE t ADD UNIQUE (n) INITIALLY DEFERRED
         a: BEGIN; INSERT INTO t VALUES (4, 1)
         b: UPDATE t SET n = 9 WHERE id = 1  => UPDATE 1
         a: COMMIT => COMMIT",
    );
}

#[test]
fn a_constraint_that_is_made_again_waits_for_the_holders_of_its_keys() {
    const AGAIN: &str = "ALTER TABLE t DROP CONSTRAINT t_name_key CASCADE, ADD UNIQUE (name)";
    const KEY: &str = "ALTER TABLE child ADD FOREIGN KEY (name) REFERENCES t (name)";
    at_both_levels(&format!(
        "a: BEGIN; INSERT INTO t VALUES (4, 0, 'four')
         b: {AGAIN}  => waits
         a: COMMIT   => COMMIT
         b: => ALTER TABLE

         a: ALTER TABLE child ADD name text; {KEY}
         a: BEGIN; DELETE FROM t WHERE id = 1
         b: {AGAIN}; {KEY}  => waits
         a: COMMIT => COMMIT
         b: => ALTER TABLE
         b: INSERT INTO child VALUES (1, NULL, 'one')  => 23503"
    ));
}

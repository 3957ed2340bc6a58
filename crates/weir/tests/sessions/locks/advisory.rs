//! Advisory locks, as migration tools and job queues use them.

use super::at_both_levels;

#[test]
fn a_sessions_lock_is_counted_and_outlives_its_transaction() {
    at_both_levels(
        "a: BEGIN; SELECT pg_advisory_lock(1), pg_try_advisory_lock(1)  => (, t)
         a: ROLLBACK
         b: SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(0, 1)  => (f, t)
         b: SELECT pg_advisory_unlock(1)  => WARNING 01000 (f)
         b: SELECT pg_advisory_lock(1)    => waits
         a: SELECT pg_advisory_unlock(1)  => (t)
         b: => waits
         a: SELECT pg_advisory_unlock(1)  => (t)
         b: => ()
         a: SELECT pg_advisory_unlock(1)  => WARNING 01000 (f)
         b: DISCARD ALL
         a: SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(0, 1), pg_try_advisory_lock(NULL)  => (t, t, NULL)

         a: SELECT pg_advisory_lock_shared(1, 2)
         b: SELECT pg_try_advisory_lock_shared(1, 2), pg_try_advisory_lock(1, 2)  => (t, f)
         c: SELECT pg_advisory_lock(1, 2)             => waits
         d: SELECT pg_try_advisory_lock_shared(1, 2)  => (f)
         a: SELECT pg_advisory_unlock(1, 2)           => WARNING 01000 (f)
         a: SELECT pg_advisory_unlock_shared(1, 2)    => (t)
         b: SELECT pg_advisory_unlock_all()
         c: => ()",
    );
}

#[test]
fn a_call_is_made_even_if_nothing_reads_its_result() {
    at_both_levels(
        "a: SELECT count(*) FROM (SELECT pg_advisory_lock(11)) s                                => (1)
         a: SELECT count(*) FROM pg_advisory_lock(12)                                           => (1)
         a: WITH w AS (SELECT pg_try_advisory_lock(13), 5 AS n) SELECT n FROM w                 => (5)
         a: SELECT 1 FROM (SELECT count(pg_try_advisory_lock(14)) FROM t WHERE id = 1) s        => (1)
         a: SELECT count(*) FROM (VALUES (pg_try_advisory_lock(15)), (pg_try_advisory_lock(16))) s  => (2)
         a: SELECT count(*) FROM (SELECT (SELECT pg_try_advisory_lock(17))) s                   => (1)
         a: SELECT count(*) FROM (SELECT pg_try_advisory_lock(18) UNION ALL SELECT true) s      => (2)
         a: SELECT count(*) FROM t, (SELECT pg_advisory_lock(19)) s                             => (3)
         a: SELECT count(*) FROM (SELECT pg_advisory_lock(20 + id) FROM t) s                    => (3)
         a: SELECT id FROM (SELECT id, pg_advisory_lock(30 + id) FROM t ORDER BY -id LIMIT 1) s => (3)
         a: SELECT id, pg_try_advisory_lock(40 + id) FROM t ORDER BY -id LIMIT 1                => (3, t)
         a: SELECT 1 FROM (SELECT count(pg_try_advisory_lock(44)) OVER ()) s                    => (1)
         a: SELECT EXISTS (SELECT pg_advisory_lock(45) FROM t)                                  => (t)
         a: SELECT count(*) FROM (SELECT pg_advisory_unlock(22)) s                              => (1)
         b: SELECT string_agg(k::text, '-') FROM generate_series(11, 45) k WHERE NOT pg_try_advisory_lock(k)  => (11-12-13-14-15-16-17-18-19-21-23-33-43-44)",
    );
}

#[test]
fn a_transactions_lock_ends_with_it() {
    at_both_levels(
        "a: SELECT pg_advisory_xact_lock(1)
         b: BEGIN; SELECT pg_try_advisory_xact_lock(1)  => (t)
         b: SELECT pg_advisory_unlock(1)                => WARNING 01000 (f)
         b: SAVEPOINT s; SELECT pg_advisory_xact_lock_shared(2)
         a: SELECT pg_try_advisory_xact_lock_shared(2), pg_try_advisory_xact_lock(2)  => (t, f)
         b: ROLLBACK TO s
         a: SELECT id FROM t WHERE pg_try_advisory_xact_lock(id) ORDER BY id  => (2) (3)
         a: SELECT pg_advisory_xact_lock_shared(1)  => waits
         b: COMMIT
         a: => ()",
    );
}

#[test]
fn the_next_holder_sees_what_the_last_one_wrote() {
    at_both_levels(
        "b: RESET weir.consistency
         a: BEGIN; SELECT pg_advisory_xact_lock(1)
         b: BEGIN; SELECT pg_advisory_xact_lock(1)  => waits
         a: INSERT INTO t SELECT max(id) + 1 FROM t; COMMIT
         b: => ()
         b: SELECT max(id) FROM t                   => (4)
         b: INSERT INTO t VALUES (5); COMMIT        => COMMIT

         b: RESET weir.consistency
         a: SELECT pg_advisory_lock(1)
         b: SELECT pg_advisory_lock(1)  => waits
         a: ALTER TABLE t ADD version int DEFAULT 2
         a: SELECT pg_advisory_unlock(1)
         b: => ()
         b: SELECT * FROM t WHERE id = 1  => (1, 0, one, 2)",
    );
}

#[test]
fn a_statement_that_is_run_again_takes_its_lock_once() {
    super::on_weir(
        &[super::READ_COMMITTED, super::SERIALIZABLE],
        "a: BEGIN; UPDATE t SET n = 1
         b: UPDATE t SET n = n + 1 WHERE id = 1 AND pg_try_advisory_lock(1) RETURNING n         => waits
         c: BEGIN; UPDATE t SET n = n + 1 WHERE id = 2 AND pg_try_advisory_lock(2) RETURNING n  => waits
         a: COMMIT
         b: => (2)
         c: => (2)
         b: SELECT pg_advisory_unlock(1)  => (t)
         c: SELECT pg_advisory_unlock(2)  => (t)
         d: SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)  => (t, t)",
    );
}

#[test]
fn a_batch_unlocks_only_after_the_writes_before_that() {
    let script = |rest| {
        format!(
            "a: SELECT pg_advisory_lock(1)
             c: BEGIN; UPDATE t SET n = 1 WHERE id = 2
             b: SELECT pg_advisory_lock(1)  => waits
             a: UPDATE t SET n = 5 WHERE id IN (2, 3); SELECT pg_advisory_unlock(1) {rest} => waits
             d: SELECT pg_blocking_pids( :b ) = ARRAY[ :a ]  => (t)
             c: COMMIT
             a: => (t)
             b: => ()
             b: UPDATE t SET n = n + 1 WHERE id = 3 RETURNING n  => (6)"
        )
    };
    at_both_levels(&["", "; SELECT true"].map(script).join("\n\n"));
}

#[test]
fn a_batch_has_unlocked_by_the_time_that_it_waits_for_something_else() {
    at_both_levels(
        "a: SELECT pg_advisory_lock(1)
         b: SELECT pg_advisory_lock(2)
         a: UPDATE t SET n = 5; SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(2)  => waits
         b: SELECT pg_try_advisory_lock(1)       => (t)
         b: SELECT FROM t FOR SHARE NOWAIT       => 55P03
         b: SELECT pg_advisory_unlock(2)
         a: => ()

         a: SELECT pg_advisory_lock(1)
         b: SELECT pg_advisory_lock(2)
         a: UPDATE t SET n = 5; SELECT pg_advisory_unlock(1), pg_advisory_lock(2)  => waits
         b: SELECT pg_advisory_lock(1), pg_advisory_unlock(2)  => (, t)
         a: => (t, )

         -- An error does not undo it.
         a: SELECT pg_advisory_lock(1), pg_advisory_lock(2)
         a: UPDATE t SET n = 5; SELECT pg_advisory_unlock(1); SELECT 1 / (n - 5) FROM t  => 22012
         b: SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)  => (t, f)
         a: SELECT FROM t; SELECT pg_advisory_unlock(id) FROM t WHERE id = 2  => (t)
         b: SELECT pg_try_advisory_lock(2)  => (t)",
    );
}

#[test]
fn a_run_that_is_abandoned_has_locked_and_unlocked_nothing() {
    at_both_levels(
        "a: SELECT pg_advisory_lock(1)
         b: BEGIN; UPDATE t SET n = 1
         a: BEGIN; WITH u AS (UPDATE t SET n = 2 WHERE id = 1 AND n = 0 RETURNING id) \
            SELECT pg_advisory_unlock(1), pg_advisory_xact_lock(2) FROM u  => waits
         b: COMMIT
         a: => SELECT 0
         b: SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)  => (f, t)",
    );
}

#[test]
fn a_batch_that_has_unlocked_and_not_waited_since_can_be_run_again() {
    at_both_levels(
        "a: SELECT pg_advisory_lock(1)
         b: SELECT pg_advisory_lock(2)
         a: SELECT n, pg_advisory_xact_lock(2) FROM t WHERE id = 1; SELECT pg_advisory_unlock(1); \
            INSERT INTO child VALUES (1)  => waits
         b: UPDATE t SET n = 1
         b: SELECT pg_advisory_unlock(2)
         a: => INSERT 0 1
         b: SELECT pg_try_advisory_lock(1)  => (t)",
    );
}

#[test]
fn an_update_or_a_delete_has_unlocked_by_the_time_that_it_waits_for_any_row() {
    let script = |(write, outcome)| {
        format!(
            "a: SELECT pg_advisory_lock(id) FROM t
             b: BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE
             a: {write}  => waits
             b: SELECT pg_advisory_xact_lock(2); COMMIT  => COMMIT
             a: => {outcome}"
        )
    };
    let writes = [
        ("UPDATE t SET n = pg_advisory_unlock(id)::int", "UPDATE 3"),
        ("BEGIN; DELETE FROM t WHERE pg_advisory_unlock(id)", "DELETE 3"),
        ("UPDATE t SET n = 1 WHERE id = 2 AND pg_advisory_unlock(2) RETURNING n", "(1)"),
    ];
    at_both_levels(&writes.map(script).join("\n\n"));
}

#[test]
fn a_write_of_one_row_has_unlocked_by_the_time_that_it_waits_for_that() {
    let script = |write| {
        format!(
            "a: SELECT pg_advisory_lock(1)
             b: BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE
             a: {write}  => waits
             b: SELECT pg_advisory_xact_lock(1); COMMIT  => COMMIT
             a: => UPDATE 1"
        )
    };
    let writes = [
        "UPDATE t SET n = 1 WHERE id = 1 AND pg_advisory_unlock(1)",
        "BEGIN; UPDATE t SET n = pg_advisory_unlock(1)::int WHERE id = 1",
    ];
    at_both_levels(&writes.map(script).join("\n\n"));
}

#[test]
fn the_next_holder_goes_on_though_the_schema_has_changed_while_it_waited() {
    let script = |(lock, change): (&str, &str)| {
        format!(
            "a: CREATE OR REPLACE FUNCTION take() RETURNS text RETURN pg_advisory_xact_lock(4)::text
             a: BEGIN; SELECT {lock}
             b: BEGIN
             b: SELECT {lock}  => waits
             c: CREATE {change}
             a: UPDATE t SET n = 1 WHERE id = 1; COMMIT
             b: => ()
             b: SELECT n FROM t WHERE id = 1  => (1)
             b: UPDATE t SET n = 2 WHERE id = 1; COMMIT  => COMMIT
             c: DROP {}",
            change.split(" AS").next().unwrap()
        )
    };
    let locks =
        ["pg_advisory_xact_lock(4)", "pg_advisory_xact_lock('t'::regclass::int8)", "take()"];
    let changes = ["ROLE other", "SCHEMA other", "DOMAIN other AS int", "TABLE other AS SELECT 1"];
    let cases = locks.into_iter().flat_map(|lock| changes.map(|change| (lock, change)));
    at_both_levels(&Vec::from_iter(cases.map(script)).join("\n\n"));
}

//! Whatever a result depends on is validated, or was under a lock from before it was read.

use super::*;

#[test]
fn a_cursors_tables_are_validated_by_every_refresh() {
    on_weir(
        &[SERIALIZABLE],
        "a: INSERT INTO child VALUES (1), (2)
         a: BEGIN; DECLARE c CURSOR FOR SELECT n FROM t WHERE id = 1
         b: UPDATE child SET parent = 2 WHERE id = 1
         a: SELECT parent FROM child WHERE id = 1 FOR UPDATE  => (2)
         b: UPDATE t SET n = 50 WHERE id = 1; UPDATE child SET parent = 2 WHERE id = 2
         a: SELECT parent FROM child WHERE id = 2 FOR UPDATE  => 40001

         -- One that has nothing left to read stands only for what it has read.
         a: BEGIN; DECLARE c CURSOR FOR SELECT n FROM t WHERE id = 1; FETCH c  => (0)
         b: UPDATE t SET n = 5 WHERE id = 2
         a: UPDATE t SET n = n + 1 WHERE id = 2 RETURNING n  => (6)
         a: COMMIT => COMMIT",
    );
}

#[test]
fn what_a_held_cursor_has_yet_to_read_is_validated_by_the_commit() {
    let script = |outcome| {
        format!(
            "a: INSERT INTO child SELECT generate_series(1, 20000)
             a: BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT repeat(id::text, 100) FROM child \
                UNION ALL SELECT n::text FROM t WHERE id = 2
             b: UPDATE t SET n = 1 + (SELECT n FROM t WHERE id = 1) WHERE id = 2
             a: UPDATE t SET n = 1 WHERE id = 1; COMMIT  => {outcome}"
        )
    };
    on_weir(&[SERIALIZABLE], &script("40001"));
    on_weir(&[READ_COMMITTED], &script("COMMIT"));
}

#[test]
fn a_skip_locked_that_comes_up_short_has_read_all_that_it_searched() {
    let script = |(limit, first, found): (&str, &str, &str)| {
        format!(
            "a: {first}
             a: BEGIN; SELECT 0 FROM t WHERE n = 1 {limit} FOR UPDATE SKIP LOCKED  => {found}
             b: BEGIN; SELECT 0 FROM t WHERE n = 2 {limit} FOR UPDATE SKIP LOCKED  => {found}
             a: INSERT INTO t VALUES (4, 2); COMMIT  => COMMIT
             b: INSERT INTO t VALUES (5, 1); COMMIT  => 40001"
        )
    };
    let cases = [
        ("", "CREATE INDEX ON t (n)", "SELECT 0"),
        ("LIMIT 1", "SELECT", "SELECT 0"),
        ("LIMIT 2", "UPDATE t SET n = id", "(0)"),
    ];
    on_weir(&[SERIALIZABLE], &cases.map(script).join("\n\n"));
}

/// The advisory lock holds the statement up between its snapshot and its pick.
#[test]
fn a_row_that_is_picked_keeps_the_children_that_came_just_before_its_lock() {
    const POP: &str = "DELETE FROM t WHERE id = (SELECT id FROM t \
        WHERE id = 1 AND pg_advisory_xact_lock(1)::text = '' LIMIT 1 FOR UPDATE SKIP LOCKED)";
    let script = |begin| {
        format!(
            "b: UPDATE t SET name = NULL; SELECT pg_advisory_lock(1)
             a: {begin} {POP}  => waits
             b: INSERT INTO child VALUES (1, 1)
             b: SELECT pg_advisory_unlock(1)
             a: => 23503"
        )
    };
    at_both_levels(&["", "BEGIN;"].map(script).join("\n\n"));
}

#[test]
fn an_update_is_not_redone_by_a_schema_that_has_changed() {
    on_weir(
        &[SERIALIZABLE],
        "a: CREATE TYPE state AS ENUM ('open', 'stopped')
         a: ALTER TABLE t ADD state state DEFAULT 'open', ADD note text
         a: CREATE TABLE gate AS SELECT 1 AS id
         d: BEGIN; LOCK gate
         a: UPDATE t SET note = state::text WHERE id = 1; SELECT FROM gate  => waits
         b: ALTER TYPE state RENAME VALUE 'stopped' TO 'cancelled'
         b: UPDATE t SET state = 'cancelled'
         d: COMMIT
         a: => ()
         a: SELECT note FROM t WHERE id = 1  => (cancelled)",
    );
}

#[test]
fn a_transaction_that_has_only_read_gets_the_error_of_its_snapshot() {
    on_weir(
        &[SERIALIZABLE],
        "a: BEGIN; SELECT n FROM t WHERE id = 2
         b: UPDATE t SET n = 1 WHERE id = 2
         a: SELECT 1 / n FROM t WHERE id = 1 FOR SHARE  => 22012",
    );
}

#[test]
fn a_consumer_that_comes_up_short_commits_beside_producers_unless_that_is_write_skew() {
    const POP: &str = "SELECT id FROM t WHERE n = 0 ORDER BY id LIMIT 9 FOR UPDATE SKIP LOCKED";
    let scripts = format!(
        "a: BEGIN; {POP}  => (1) (2) (3)
         c: INSERT INTO t VALUES (4, 0)
         b: BEGIN; DECLARE jobs CURSOR FOR {POP}; FETCH ALL jobs  => (4)
         c: INSERT INTO t VALUES (5, 0)
         b: DELETE FROM t WHERE id = 4; COMMIT  => COMMIT
         a: DELETE FROM t WHERE id IN (1, 2, 3); INSERT INTO child VALUES (1); COMMIT  => COMMIT

         -- The producer has read what the consumer writes.
         a: BEGIN; {POP}
         b: INSERT INTO t SELECT 4, 0 WHERE NOT EXISTS (SELECT FROM child WHERE id = 1)
         a: INSERT INTO child VALUES (1); COMMIT  => 40001

         -- So has a third, which comes after the producer.
         a: BEGIN; {POP}
         b: INSERT INTO t VALUES (4, 0)
         c: INSERT INTO child SELECT count(*) FROM t
         a: DELETE FROM t WHERE id = 1; COMMIT  => 40001

         -- Each moves its rows to where the other has searched.
         a: UPDATE t SET n = 1 WHERE id = 1
         a: BEGIN; {POP}  => (2) (3)
         b: BEGIN; SELECT id FROM t WHERE n = 1 FOR UPDATE SKIP LOCKED  => (1)
         b: UPDATE t SET n = 0 WHERE id = 1; COMMIT
         a: UPDATE t SET n = 1 WHERE id IN (2, 3); COMMIT  => 40001

         -- The first consumer comes before the producer, so the second cannot have missed its row.
         a: CREATE INDEX ON t (n)
         a: BEGIN; {POP}
         c: INSERT INTO t VALUES (4, 0), (5, 1)
         b: BEGIN; SELECT id FROM t WHERE n = 1 FOR UPDATE SKIP LOCKED  => (5)
         a: INSERT INTO t VALUES (6, 1); COMMIT  => COMMIT
         b: INSERT INTO child VALUES (1); COMMIT  => 40001"
    );
    let cluster = crate::cluster();
    cluster.await_newest_format().unwrap();
    play("Weir", workers(&cluster), SERIALIZABLE, &scripts);
}

#[test]
fn a_producers_read_counts_after_the_leader_has_forgotten_its_index() {
    on_weir(
        &[SERIALIZABLE],
        "a: CREATE TABLE u (id int PRIMARY KEY, k int); CREATE INDEX by_k ON u (k)
         a: BEGIN; SELECT FROM t FOR UPDATE SKIP LOCKED
         b: INSERT INTO t SELECT 4 WHERE NOT EXISTS (SELECT FROM u WHERE k = 1)
         b: DROP INDEX by_k
         b: SELECT pg_sleep(75)
         a: INSERT INTO u VALUES (1, 1); COMMIT  => 40001",
    );
}

//! Only the rows that something reads are locked.

use super::*;

const FREE: &str = "b: SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";

#[test]
fn skip_locked_takes_no_advisory_lock_for_a_row_that_it_does_not_come_to() {
    let script = |query| {
        format!(
            "a: {query} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
             b: SELECT count(*) FROM t WHERE pg_try_advisory_xact_lock(id)  => (2)"
        )
    };
    let queries = [
        "SELECT pg_try_advisory_lock(id) FROM t",
        "SELECT id FROM t WHERE pg_try_advisory_lock(id)",
    ];
    at_both_levels(&queries.map(script).join("\n\n"));
}

#[test]
fn a_subquery_locks_only_the_rows_that_are_asked_of_it() {
    const ALL: &str = "(SELECT id, n FROM t ORDER BY id FOR UPDATE)";
    let script = |(query, rows, free): (String, &str, &str)| {
        format!("a: BEGIN; {query} => {rows}\n{FREE} => {free}")
    };
    let cases = [
        (format!("SELECT id FROM {ALL} s LIMIT 1"), "(1)", "(2) (3)"),
        (format!("SELECT id FROM {ALL} s LIMIT 1 OFFSET 1"), "(2)", "(3)"),
        (format!("SELECT id FROM {ALL} s ORDER BY id DESC LIMIT 1"), "(3)", "SELECT 0"),
        (format!("SELECT id FROM {ALL} s WHERE id = 2"), "(2)", "(1) (3)"),
        (format!("SELECT id FROM {ALL} s WHERE 6 / id < 4 LIMIT 1"), "(2)", "(1) (3)"),
        (
            format!("UPDATE t SET n = 1 FROM {ALL} s WHERE s.id = t.id AND s.id = 1"),
            "UPDATE 1",
            "(2) (3)",
        ),
        (format!("SELECT EXISTS {ALL}"), "(t)", "(2) (3)"),
        (format!("SELECT count(*) FROM {ALL} s LIMIT 1"), "(3)", "SELECT 0"),
        (format!("WITH s AS {ALL} SELECT id FROM s LIMIT 1"), "(1)", "(2) (3)"),
        (format!("WITH s AS {ALL} SELECT id FROM s WHERE id = 2"), "(2)", "SELECT 0"),
        (
            format!("WITH s AS {ALL} SELECT id, (SELECT max(id) FROM s) FROM s LIMIT 1"),
            "(1, 3)",
            "SELECT 0",
        ),
        (
            "SELECT id FROM (SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE) s WHERE id > 1"
                .to_owned(),
            "(2)",
            "(3)",
        ),
        (
            "SELECT id FROM (SELECT id FROM t OFFSET 0 FOR UPDATE) s WHERE id = 1".to_owned(),
            "(1)",
            "SELECT 0",
        ),
    ];
    at_both_levels(&cases.map(script).join("\n\n"));
}

#[test]
fn a_limit_stops_the_advisory_locks_of_an_ordered_subquery() {
    at_both_levels(
        "a: WITH due AS MATERIALIZED (SELECT id FROM t ORDER BY name DESC) \
            SELECT id FROM due WHERE pg_try_advisory_lock(id) LIMIT 1  => (2)
         b: SELECT id FROM t WHERE pg_try_advisory_xact_lock(id) ORDER BY id  => (1) (3)",
    );
}

#[test]
fn a_cursor_that_skips_locks_its_rows_as_they_are_fetched() {
    const DECLARE: &str = "BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM t WHERE n < 5 ORDER BY id FOR UPDATE SKIP LOCKED";
    at_both_levels(&format!(
        "a: {DECLARE}
         {FREE} => (1) (2) (3)
         a: FETCH c  => (1, 0)
         {FREE} => (2) (3)
         a: UPDATE t SET n = 1 WHERE id = 2; INSERT INTO t VALUES (4, 0)
         a: FETCH ALL c  => (3, 0)
         a: FETCH c      => FETCH 0

         a: {DECLARE}; FETCH c  => (1, 0)
         c: {DECLARE}; FETCH c  => (2, 0)
         b: INSERT INTO t VALUES (4, 0)
         a: FETCH 5 c  => (3, 0)
         a: UPDATE t SET n = 5 WHERE id IN (1, 3); COMMIT  => COMMIT
         c: UPDATE t SET n = 5 WHERE id = 2; COMMIT        => COMMIT

         -- It is not bound again.
         a: {DECLARE}; ALTER TABLE t RENAME TO u; FETCH c  => (1, 0)
         a: SET LOCAL search_path = pg_catalog; MOVE c     => MOVE 1
         a: SET TRANSACTION READ ONLY; FETCH c             => (3, 0)

         a: {DECLARE}; SAVEPOINT s; FETCH c; ROLLBACK TO s; FETCH c  => (2, 0)
         {FREE} => (1) (3)
         a: COMMIT => COMMIT

         a: {DECLARE}; ALTER TABLE t DROP name; FETCH c  => 55006"
    ));
    like_postgresql(
        &[READ_COMMITTED],
        &format!(
            "a: {DECLARE}
             b: INSERT INTO t VALUES (0, 0); DELETE FROM t WHERE id = 1
             b: UPDATE t SET n = 7 - id WHERE id > 0
             a: FETCH ALL c  => (3, 4)
             a: COMMIT => COMMIT

             a: CREATE TYPE kind AS ENUM ('old'); ALTER TABLE t ADD kind kind DEFAULT 'old'
             a: BEGIN; DECLARE c CURSOR FOR SELECT kind::text FROM t FOR UPDATE SKIP LOCKED
             b: ALTER TYPE kind ADD VALUE 'new'
             b: UPDATE t SET kind = 'new' WHERE id IN (SELECT id FROM t FOR UPDATE SKIP LOCKED)
             a: MOVE ALL c  => MOVE 3"
        ),
    );
    on_weir(
        &[SERIALIZABLE],
        &format!(
            "a: {DECLARE}; FETCH ALL c
             b: INSERT INTO t SELECT 4, count(*) FROM child
             a: INSERT INTO child VALUES (1); COMMIT  => 40001

             -- Once it has seen the producer's other write, it cannot say that there is no more.
             a: INSERT INTO child VALUES (1)
             a: {DECLARE}; FETCH c
             b: INSERT INTO t VALUES (4, 0); UPDATE child SET parent = 4
             a: SELECT parent FROM child WHERE id = 1 FOR UPDATE  => (4)
             a: FETCH ALL c  => 40001"
        ),
    );
}

#[test]
fn skip_locked_passes_over_no_free_row_for_a_change_since_the_snapshot() {
    const FIRST: &str = "SELECT id, n FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    at_both_levels(
        "a: BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM t ORDER BY id FOR UPDATE SKIP LOCKED
         b: DELETE FROM t WHERE id = 1
         b: UPDATE t SET n = 1 WHERE id = 2
         a: FETCH c  => (2, 1)
         b: UPDATE t SET n = 2 WHERE id = 3
         a: FETCH ALL c  => (3, 2)
         a: COMMIT  => COMMIT",
    );
    on_weir(
        &[SERIALIZABLE],
        &format!(
            "a: BEGIN; TABLE child
             b: INSERT INTO child VALUES (1); UPDATE t SET n = 1 WHERE id = 1
             a: {FIRST}  => 40001"
        ),
    );
}

#[test]
fn a_serializable_cursor_gives_no_row_out_of_its_order() {
    let script = "a: UPDATE t SET n = id
         a: BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM t ORDER BY -n FOR UPDATE SKIP LOCKED
         b: UPDATE t SET n = 9 WHERE id = 2
         a: FETCH c  => (3, 3)
         a: FETCH c";
    like_postgresql(&[READ_COMMITTED], &format!("{script}  => (2, 9)"));
    on_weir(&[SERIALIZABLE], &format!("{script}  => 40001"));
}

#[test]
fn a_locking_query_leaves_out_the_rows_that_its_statement_has_written() {
    let writes = ["UPDATE t SET n = 1 WHERE id < 3", "DELETE FROM t WHERE id < 3"];
    let queries = [
        "SELECT id FROM t WHERE id IN (TABLE w) FOR KEY SHARE  => SELECT 0",
        "SELECT id FROM t WHERE (SELECT count(*) FROM w) > 0 FOR UPDATE  => (3)",
        "SELECT id FROM t WHERE (SELECT count(*) FROM w) > 0 ORDER BY id LIMIT 1 FOR UPDATE  => (3)",
        "SELECT id FROM t WHERE (SELECT count(*) FROM w) > 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED  => (3)",
        // A write that nothing reads comes last.
        "SELECT id FROM t ORDER BY id FOR UPDATE  => (1) (2) (3)",
    ];
    let scripts = writes
        .map(|write| queries.map(|query| format!("a: WITH w AS ({write} RETURNING id) {query}")));
    at_both_levels(&scripts.as_flattened().join("\n\n"));
}

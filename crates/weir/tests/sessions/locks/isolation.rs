//! Where the two levels differ, and how one is chosen.

use super::*;

#[test]
fn at_read_committed_each_statement_sees_the_latest_commits_and_no_read_fails_it() {
    like_postgresql(
        &[READ_COMMITTED],
        "a: RESET weir.consistency
         a: BEGIN; SELECT sum(n) FROM t  => (0)
         a: UPDATE t SET n = 10 WHERE id = 1
         b: UPDATE t SET n = 1 WHERE id = 2; INSERT INTO t VALUES (4, 1)
         a: SELECT sum(n) FROM t         => (12)
         b: SELECT sum(n) FROM t         => (2)
         a: UPDATE t SET n = n + 1 WHERE n = 1  => UPDATE 2
         b: INSERT INTO t VALUES (5, 1)
         a: COMMIT; SELECT n FROM t ORDER BY id  => (10) (2) (0) (2) (1)

         -- Write skew.
         a: BEGIN; UPDATE t SET n = 1 + (SELECT sum(n) FROM t) WHERE id = 1
         b: BEGIN; UPDATE t SET n = 1 + (SELECT sum(n) FROM t) WHERE id = 2
         a: COMMIT => COMMIT
         b: COMMIT; SELECT n FROM t ORDER BY id  => (1) (1) (0)

         a: BEGIN; UPDATE t SET n = 1 WHERE id = 1; SAVEPOINT s
         b: UPDATE t SET n = 2 WHERE id = 2
         a: DELETE FROM t WHERE n = 2  => DELETE 1
         b: UPDATE t SET n = 3 WHERE id = 3
         a: ROLLBACK TO s; SELECT n FROM t ORDER BY id  => (1) (2) (3)
         b: UPDATE t SET n = 4 WHERE id = 2
         a: COMMIT; SELECT n FROM t ORDER BY id         => (1) (4) (3)",
    );
}

#[test]
fn at_serializable_a_lock_does_not_excuse_an_earlier_read() {
    on_weir(
        &[SERIALIZABLE],
        "a: BEGIN; SELECT n FROM t WHERE id = 1  => (0)
         b: UPDATE t SET n = 5 WHERE id = 1
         a: SELECT n FROM t WHERE id = 1         => (0)
         a: UPDATE t SET n = 1 WHERE id = 1      => 40001

         a: BEGIN; UPDATE t SET n = 1 + (SELECT sum(n) FROM t) WHERE id = 1
         b: BEGIN; UPDATE t SET n = 1 + (SELECT sum(n) FROM t) WHERE id = 2
         a: COMMIT => COMMIT
         b: COMMIT => 40001

         -- A read that still holds lets the snapshot move on.
         a: BEGIN; SELECT n FROM t WHERE id = 2  => (0)
         b: UPDATE t SET n = 5 WHERE id = 1
         a: UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n  => (6)
         a: COMMIT => COMMIT",
    );
}

/// A worker that is paused has yet to hear of the other's writes when it wakes and finds the statement.
#[test]
fn a_write_by_key_acts_on_the_latest_commits_though_its_worker_lags() {
    let cluster = crate::cluster();
    for (rival, write, expected, rows) in [
        ("UPDATE t SET n = 5", "UPDATE t SET n = n + 1 WHERE id = 1", "UPDATE 1", "(6) (5) (5)"),
        ("DELETE FROM t", "UPDATE t SET n = 1 WHERE id = 1", "UPDATE 0", "SELECT 0"),
        (
            "UPDATE t SET id = 4 WHERE id = 1",
            "UPDATE t SET n = 1 WHERE id = 4",
            "UPDATE 1",
            "(0) (0) (1)",
        ),
        (
            "UPDATE t SET n = 5",
            "UPDATE t SET n = 1 WHERE id = 1 AND n = 5",
            "UPDATE 1",
            "(1) (5) (5)",
        ),
        ("DELETE FROM t", "INSERT INTO t VALUES (1, 7)", "INSERT 0 1", "(7)"),
        (
            "DELETE FROM t",
            "INSERT INTO t VALUES (1, 7) ON CONFLICT DO NOTHING",
            "INSERT 0 1",
            "(7)",
        ),
        ("DELETE FROM t", "INSERT INTO child VALUES (1, 1)", "23503", "SELECT 0"),
    ] {
        let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
        sessions.play("a: BEGIN; SELECT FROM t");
        cluster.workers[0].pause().unwrap();
        sessions.clients[0].send(&[query("SELECT 1")]);
        sessions.play(&format!("b: {rival}"));
        sessions.clients[0].send(&[query(write)]);
        cluster.workers[0].resume().unwrap();
        sessions.play(&format!("a: => (1)\n a: => {expected}\n a: COMMIT"));
        sessions.play(&format!("b: SELECT n FROM t ORDER BY id => {rows}"));
    }
}

/// One that has a lock is refreshed by its worker's own record of the log, if that shows no change near its reads.
#[test]
fn a_refresh_notices_each_kind_of_change_to_what_was_read() {
    let script = |(read, rival, outcome): (&str, &str, &str)| {
        format!(
            "a: BEGIN; UPDATE t SET n = 1 WHERE id = 3; {read}
             b: {rival}
             b: UPDATE t SET n = 5 WHERE id = 2
             a: UPDATE t SET n = n + 1 WHERE id = 2 RETURNING n  => {outcome}"
        )
    };
    let (by_id, by_name) = ("SELECT n FROM t WHERE id = 1", "SELECT n FROM t WHERE name = 'new'");
    let cases = [
        (by_id, "INSERT INTO t VALUES (4, 0)", "(6)"),
        (by_id, "UPDATE t SET n = 1 WHERE id = 1", "40001"),
        (by_id, "DELETE FROM t WHERE id = 1", "40001"),
        (by_name, "UPDATE t SET name = 'other' WHERE id = 1", "(6)"),
        (by_name, "UPDATE t SET name = 'new' WHERE id = 1", "40001"),
        ("SELECT count(*) FROM child", "INSERT INTO child VALUES (1, 1)", "40001"),
        (
            "SELECT id FROM child WHERE parent = 1 ORDER BY id LIMIT 1",
            "INSERT INTO child VALUES (1, 1)",
            "40001",
        ),
        ("INSERT INTO child VALUES (1, 1)", "UPDATE t SET n = 1 WHERE id = 1", "(6)"),
    ];
    on_weir(&[SERIALIZABLE], &cases.map(script).join("\n\n"));
}

#[test]
fn a_materialized_view_follows_a_transaction_at_read_committed() {
    on_weir(
        &[READ_COMMITTED],
        "a: CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t
         a: BEGIN; UPDATE t SET n = 1 WHERE id = 1; SELECT * FROM total  => (1)
         b: UPDATE t SET n = 10 WHERE id = 2
         a: SELECT * FROM total  => (11)
         b: BEGIN; UPDATE t SET n = 100 WHERE id = 3; COMMIT
         a: COMMIT => COMMIT
         b: SELECT * FROM total  => (111)",
    );
}

#[test]
fn a_level_is_chosen_by_the_transaction_the_session_or_the_cluster() {
    on_weir(
        &[SERIALIZABLE],
        "a: BEGIN ISOLATION LEVEL READ UNCOMMITTED; SHOW transaction_isolation          => (read committed)
         a: SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SHOW transaction_isolation  => (serializable)
         a: SELECT FROM t; SET TRANSACTION ISOLATION LEVEL READ COMMITTED                => 25001
         a: ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED
         a: BEGIN; SELECT current_setting('transaction_isolation')  => (read committed)
         b: ALTER SYSTEM SET default_transaction_isolation = 'read committed'
         b: SHOW transaction_isolation          => (serializable)
         b: RESET default_transaction_isolation
         b: SHOW default_transaction_isolation  => (read committed)
         b: BEGIN; SELECT n FROM t WHERE id = 1  => (0)
         c: UPDATE t SET n = 1
         b: SELECT n FROM t WHERE id = 1         => (1)
         b: COMMIT
         b: ALTER SYSTEM RESET default_transaction_isolation
         b: SHOW transaction_isolation          => (serializable)",
    );
}

#[test]
fn at_read_committed_a_rollback_to_a_savepoint_or_an_error_frees_the_tables_used_since() {
    like_postgresql(
        &[READ_COMMITTED],
        "a: BEGIN; SAVEPOINT s; INSERT INTO t VALUES (4, 0)
         b: ALTER TABLE t ADD CHECK (n = 0)  => waits
         a: ROLLBACK TO s
         b: => ALTER TABLE
         a: INSERT INTO t VALUES (4, 1)  => 23514
         b: BEGIN; LOCK t IN SHARE MODE NOWAIT; COMMIT
         a: ROLLBACK TO s; INSERT INTO t VALUES (4, 0); COMMIT  => COMMIT

         a: BEGIN; INSERT INTO t VALUES (4, 0); SAVEPOINT s; INSERT INTO t VALUES (5, 0); ROLLBACK TO s
         b: BEGIN; LOCK t IN SHARE MODE NOWAIT  => 55P03",
    );
}

#[test]
fn at_read_committed_a_migration_passes_what_was_rolled_back_or_only_prepared() {
    like_postgresql(
        &[READ_COMMITTED],
        "a: BEGIN; SAVEPOINT s; INSERT INTO child VALUES (1, 1); ROLLBACK TO s
         a: INSERT INTO t VALUES (4, 0)
         b: TRUNCATE child
         b: ALTER TABLE child ADD c int
         a: COMMIT  => COMMIT

         a: PREPARE p AS SELECT n FROM t WHERE id = 1
         a: BEGIN
         b: ALTER TABLE t ALTER n TYPE bigint
         a: EXECUTE p  => 0A000",
    );
}

#[test]
fn a_transaction_that_cannot_follow_a_migration_blames_the_row_that_holds_it_back() {
    let cluster = crate::cluster();
    let [mut a, mut b] = [0, 1].map(|at| cluster.workers[at].connect().unwrap());
    b.batch_execute(&format!("{TABLES}; CREATE TABLE other (id int PRIMARY KEY)")).unwrap();
    a.batch_execute("BEGIN; SELECT n FROM t WHERE id = 1").unwrap();
    b.batch_execute("UPDATE t SET n = 1").unwrap();
    b.batch_execute("ALTER TABLE other ADD c int").unwrap();
    a.batch_execute("TABLE other").unwrap();
    let error = a.batch_execute("INSERT INTO other VALUES (1); COMMIT").unwrap_err();
    let message = error.as_db_error().unwrap().message();
    assert!(message.starts_with("could not serialize") && !message.contains("schema"), "{message}");
}

#[test]
fn at_read_committed_a_statement_misses_the_rows_that_came_while_it_waited() {
    like_postgresql(
        &[READ_COMMITTED],
        "a: BEGIN; SELECT FROM t FOR UPDATE
         b: BEGIN; UPDATE t SET n = NULL  => waits
         a: INSERT INTO t VALUES (4, 1), (5, 1); COMMIT
         b: => UPDATE 3
         b: DELETE FROM t WHERE n IS NOT NULL  => DELETE 2",
    );
}

#[test]
fn a_reader_that_takes_no_locks_follows_any_migration_at_read_committed() {
    on_weir(
        &[READ_COMMITTED],
        "a: BEGIN READ ONLY; SELECT FROM t, child
         b: ALTER TABLE t ALTER n TYPE text USING 'new'
         b: DROP TABLE child
         a: SELECT n FROM t WHERE id = 1  => (new)",
    );
}

#[test]
fn a_writer_does_not_fail_for_being_taken_for_the_next_try_of_a_migration() {
    on_weir(
        &[SERIALIZABLE],
        "a: CREATE TABLE u (id int PRIMARY KEY)
         a: BEGIN; TABLE child; ALTER TABLE t ADD x int
         b: INSERT INTO child VALUES (1)
         a: COMMIT => 40001
         a: BEGIN; INSERT INTO u VALUES (1)
         b: BEGIN; TABLE t; LOCK u     => waits
         a: INSERT INTO t VALUES (4); COMMIT  => COMMIT
         b: => LOCK TABLE",
    );
}

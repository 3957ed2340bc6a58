//! Every lock is taken as it was asked for, and in that order, however many there are.

use super::*;

#[test]
fn rows_are_locked_in_the_order_that_the_statement_gives() {
    let mut scripts = Vec::new();
    for (first, second, direction) in [(1, 2, "ASC"), (2, 1, "DESC")] {
        for statement in [
            format!("SELECT FROM t WHERE id < 3 ORDER BY id {direction} FOR UPDATE"),
            format!(
                "INSERT INTO t VALUES ({first}), ({second}) ON CONFLICT (id) DO UPDATE SET n = 2"
            ),
        ] {
            scripts.push(format!(
                "a: BEGIN; UPDATE t SET n = 1 WHERE id = {first}
                 b: BEGIN; {statement}  => waits
                 a: UPDATE t SET n = 1 WHERE id = {second}; COMMIT  => COMMIT
                 b:"
            ));
        }
    }
    scripts.push(
        "a: BEGIN; INSERT INTO t VALUES (0)
         b: BEGIN; INSERT INTO t VALUES (0), (1) ON CONFLICT (id) DO UPDATE SET n = 2  => waits
         a: UPDATE t SET n = 1 WHERE id = 1; COMMIT  => COMMIT
         b: => INSERT 0 2

         a: BEGIN; UPDATE t SET n = 1 WHERE id = 1
         b: BEGIN; UPDATE t SET n = 2 WHERE id IN (3, 2, 1)          => waits
         c: BEGIN; SELECT FROM t WHERE id IN (3, 2, 1) FOR UPDATE    => waits
         d: SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED      => (2) (3)
         a: ROLLBACK
         b: => UPDATE 3
         b: ROLLBACK
         c:"
        .to_owned(),
    );
    at_both_levels(&scripts.join("\n\n"));
}

#[test]
fn a_batch_that_gives_a_key_to_another_row_waits_for_those_who_share_the_key() {
    let script = |batch| {
        format!(
            "a: UPDATE t SET name = NULL
             a: BEGIN; SELECT FROM t WHERE id = 1 FOR KEY SHARE
             b: {batch}  => waits
             a: COMMIT
             b:"
        )
    };
    let batches = [
        "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 5)",
        "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 0)",
        "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2",
        "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 5); BEGIN",
        "BEGIN; WITH d AS (DELETE FROM t WHERE id = 1 RETURNING id) INSERT INTO t SELECT id, 5 FROM d",
    ];
    at_both_levels(&batches.map(script).join("\n\n"));
}

#[test]
fn a_write_waits_for_a_row_that_it_leaves_unchanged_among_thousands() {
    at_both_levels(
        "a: INSERT INTO t SELECT generate_series(4, 3000), 0
         a: BEGIN; UPDATE t SET n = 1 WHERE id = 3000
         b: UPDATE t SET n = 0  => waits
         a: COMMIT
         b: => UPDATE 3000
         b: SELECT max(n) FROM t  => (0)",
    );
}

#[test]
fn a_large_insert_locks_its_keys_and_their_parents() {
    like_postgresql(
        &[READ_COMMITTED],
        "a: BEGIN; INSERT INTO t SELECT generate_series(4, 34000)
         b: INSERT INTO t VALUES (0); DELETE FROM t WHERE id = 1  => DELETE 1
         b: INSERT INTO t VALUES (5) ON CONFLICT DO NOTHING  => waits
         a: COMMIT => COMMIT
         b: => INSERT 0 0
         a: BEGIN; INSERT INTO child SELECT id, id FROM t
         b: UPDATE t SET n = 1 WHERE id = 5  => UPDATE 1
         b: DELETE FROM t WHERE id = 5       => waits
         a: COMMIT => COMMIT
         b: => 23503

         -- Many children of one parent lock only that.
         a: BEGIN; INSERT INTO child SELECT generate_series(1, 34000), 1
         b: DELETE FROM t WHERE id = 2  => DELETE 1
         b: DELETE FROM t WHERE id = 1  => waits
         a: COMMIT => COMMIT
         b: => 23503",
    );
}

#[test]
fn two_large_loads_of_one_table_do_not_wait_for_each_other() {
    at_both_levels(
        "a: BEGIN; INSERT INTO child VALUES (1)
         b: BEGIN; INSERT INTO child VALUES (-1)
         a: INSERT INTO child SELECT generate_series(2, 34000)
         b: INSERT INTO child SELECT -generate_series(2, 34000); COMMIT  => COMMIT
         a: COMMIT => COMMIT",
    );
}

#[test]
fn a_batch_that_is_run_again_keeps_the_row_that_it_has_waited_for() {
    on_weir(
        &[SERIALIZABLE],
        "a: BEGIN; UPDATE t SET n = 1
         b: SELECT n FROM t WHERE id = 2; SELECT FROM t WHERE id = 1 FOR UPDATE; \
            UPDATE t SET n = n + 1 WHERE id = 1               => waits
         c: BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE  => waits
         a: COMMIT
         c: => (2)
         b: => UPDATE 1",
    );
}

#[test]
fn a_batch_waits_for_the_parents_of_a_table_that_it_makes() {
    at_both_levels(
        "a: BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE
         b: CREATE TABLE k (parent int REFERENCES t); INSERT INTO k VALUES (1)  => waits
         a: COMMIT
         b: => INSERT 0 1
         b: DROP TABLE k",
    );
}

#[test]
fn large_inserts_commit_after_the_leader_has_forgotten_which_other_keys_were_written() {
    let cluster = crate::cluster();
    let mut sessions = Sessions::on(&cluster, READ_COMMITTED);
    // The keys of `a` go without locks, since it cannot have its table's.
    sessions.play(
        "a: CREATE TABLE u (a int PRIMARY KEY, b int UNIQUE, c int UNIQUE, d int UNIQUE)
         c: BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO child SELECT generate_series(1, 70000)
         a: BEGIN; UPDATE t SET n = 1
         b: BEGIN; INSERT INTO u VALUES (0); UPDATE t SET n = 2  => waits
         a: INSERT INTO u SELECT n, n, n, n FROM generate_series(1, 70000) n
         d: INSERT INTO u VALUES (-1); INSERT INTO child VALUES (-1)",
    );
    std::thread::sleep(std::time::Duration::from_secs(75));
    sessions.play("a: COMMIT => COMMIT\nc: COMMIT => COMMIT");
}

//! A cursor that locks its rows leaves out those that its own transaction has changed.

use super::*;

fn declare(query: &str) -> String {
    format!("a: BEGIN; DECLARE c CURSOR FOR {query}")
}

#[test]
fn a_locking_cursor_skips_the_rows_that_its_transaction_has_changed() {
    let changes = [
        "DELETE FROM t WHERE id = 2",
        "UPDATE t SET n = n WHERE id = 2",
        "UPDATE t SET id = 7 WHERE id = 2",
        "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 0, 'again')",
        "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET n = 1",
        "SAVEPOINT s; DELETE FROM t WHERE id = 3; ROLLBACK TO s; UPDATE t SET n = 1 WHERE id < 3",
    ];
    let mut scripts = Vec::new();
    for lock in ["UPDATE", "KEY SHARE NOWAIT", "UPDATE SKIP LOCKED", "UPDATE LIMIT 9"] {
        let cursor = declare(&format!("SELECT id FROM t ORDER BY id FOR {lock}"));
        scripts.extend(changes.map(|change| {
            format!(
                "{cursor}; FETCH 1 FROM c  => (1)
                 a: {change}
                 a: FETCH 1 FROM c  => (3)
                 a: FETCH ALL FROM c  => FETCH 0"
            )
        }));
    }
    at_both_levels(&scripts.join("\n\n"));
}

#[test]
fn a_row_is_looked_up_only_when_it_is_fetched() {
    let all = declare("SELECT id, n FROM t ORDER BY id FOR UPDATE");
    let joined =
        declare("SELECT child.id FROM child JOIN t ON t.id = parent ORDER BY 1 FOR UPDATE");
    let children = "a: INSERT INTO child VALUES (1, 1), (2, 1), (3, 2)";
    at_both_levels(&format!(
        "{all}; SAVEPOINT s; DELETE FROM t WHERE id <> 2; FETCH 1 FROM c  => (2, 0)
         a: ROLLBACK TO s; FETCH ALL FROM c  => (3, 0)

         a: BEGIN; UPDATE t SET n = 5; DECLARE c CURSOR FOR SELECT id, n FROM t ORDER BY id FOR UPDATE
         a: DELETE FROM t WHERE id = 2; FETCH ALL FROM c  => (1, 5) (3, 5)

         {all}; DELETE FROM t WHERE id = 1; MOVE ALL IN c  => MOVE 2

         {children}
         {joined}; FETCH 1 FROM c  => (1)
         a: UPDATE t SET n = 1 WHERE id = 1; FETCH ALL FROM c  => (3)

         {children}
         {joined} OF child; UPDATE t SET n = 1; FETCH ALL FROM c  => (1) (2) (3)

         {all} LIMIT 2; FETCH 1 FROM c  => (1, 0)
         a: DELETE FROM t WHERE id = 1; FETCH ALL FROM c  => (2, 0)"
    ));
}

#[test]
fn a_fetch_is_refused_if_a_changed_row_would_give_way_to_others() {
    let queries = [
        "SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE",
        "SELECT id FROM t ORDER BY id OFFSET 2 FOR UPDATE",
        "SELECT count(*) FROM (SELECT FROM t FOR UPDATE) locked",
    ];
    let script = |query| {
        format!("{}; DELETE FROM t WHERE id = 2; FETCH ALL FROM c  => 0A000", declare(query))
    };
    on_weir(&[READ_COMMITTED, SERIALIZABLE], &queries.map(script).join("\n\n"));
}

#[test]
fn a_cursor_that_skips_knows_its_rows_whatever_becomes_of_their_keys() {
    let start = declare("SELECT id, name FROM t ORDER BY id FOR UPDATE SKIP LOCKED") + "; FETCH c";
    let cases = [
        ("DELETE FROM t WHERE id = 2\nb: INSERT INTO t VALUES (2, 0, 'later')", "(3, three)"),
        ("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 0, 'later')", "(3, three)"),
        ("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 0, 'two')", "(3, three)"),
        ("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (7, 0, 'two')", "(3, three)"),
        ("UPDATE t SET id = 7, name = 'seven' WHERE id = 2", "(7, seven) (3, three)"),
        (
            "UPDATE t SET id = 7 WHERE id = 2\nb: UPDATE t SET id = 0 WHERE id = 7",
            "(0, two) (3, three)",
        ),
        (
            "UPDATE t SET id = 7 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 7",
            "(2, two) (3, three)",
        ),
        (
            "UPDATE t SET id = 7 WHERE id = 2; INSERT INTO t VALUES (2, 0, 'later')",
            "(7, two) (3, three)",
        ),
        (
            "UPDATE t SET id = 7 WHERE id = 2\nb: DELETE FROM t WHERE id = 7; INSERT INTO t VALUES (7)",
            "(3, three)",
        ),
        ("DELETE FROM t WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3", "(2, three)"),
        (
            "UPDATE t SET id = -id WHERE id > 1; UPDATE t SET id = 5 + id WHERE id < 0",
            "(3, two) (2, three)",
        ),
        ("INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 7", "(7, two) (3, three)"),
        ("UPDATE t SET name = 'other' WHERE id = 2", "(2, other) (3, three)"),
        (
            "BEGIN; SAVEPOINT s; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2); ROLLBACK TO s; \
             UPDATE t SET n = 1 WHERE id = 2; COMMIT",
            "(2, two) (3, three)",
        ),
    ];
    let scripts =
        cases.map(|(rival, rest)| format!("{start}\nb: {rival}\na: FETCH ALL c => {rest}"));
    like_postgresql(&[READ_COMMITTED], &scripts.join("\n\n"));
}

#[test]
fn a_serializable_cursor_that_skips_takes_no_later_row_for_one_of_its_own() {
    let start = declare("SELECT id, name FROM t ORDER BY name FOR UPDATE SKIP LOCKED");
    on_weir(
        &[SERIALIZABLE],
        &format!(
            "{start}
             b: DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 7, 'one')
             b: UPDATE t SET id = 7 WHERE id = 3
             a: FETCH c  => (7, three)
             a: FETCH c  => (2, two)
             a: FETCH c  => 40001"
        ),
    );
}

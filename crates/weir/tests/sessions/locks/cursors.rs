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

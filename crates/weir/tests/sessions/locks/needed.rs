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

//! Which tables of its `FROM` a locking clause is about.

use super::{READ_COMMITTED, at_both_levels, on_weir};

#[test]
fn a_clause_locks_the_item_that_it_names_whatever_that_is_joined_to() {
    let sources = [
        "t j LEFT JOIN LATERAL (SELECT count(*) FROM child c WHERE c.parent = j.id) c ON true",
        "t j LEFT JOIN child c ON c.id = (SELECT max(id) FROM child WHERE parent = j.id)",
        "t j JOIN child c USING (id) AS z",
        "t j, unnest(ARRAY[j.n]) n",
        "child x RIGHT JOIN (t j JOIN child y ON y.id = j.id) ON x.id = j.id",
    ];
    let scripts = sources.map(|source| {
        let take =
            format!("SELECT j.id FROM {source} ORDER BY j.id LIMIT 1 FOR UPDATE OF j SKIP LOCKED");
        format!(
            "a: INSERT INTO child VALUES (1, 1), (2, 2)
             a: BEGIN; {take}  => (1)
             b: {take}  => (2)
             b: UPDATE t SET n = 1 WHERE id = 1  => waits
             a: COMMIT
             b: => UPDATE 1"
        )
    });
    let of_lateral = "a: INSERT INTO child VALUES (1, 1)
         a: BEGIN; SELECT z.id FROM t, LATERAL (SELECT id FROM child WHERE parent = t.id) z FOR UPDATE OF z  => (1)
         b: SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT  => (1)
         b: SELECT id FROM child FOR UPDATE NOWAIT  => 55P03";
    at_both_levels(&format!("{}\n\n{of_lateral}", scripts.join("\n\n")));
}

#[test]
fn a_clause_that_cannot_reach_into_a_subquery_is_refused() {
    on_weir(
        &[READ_COMMITTED],
        "a: SELECT * FROM (SELECT id FROM t FOR SHARE) x FOR UPDATE  => 0A000
         a: SELECT * FROM (SELECT id FROM t ORDER BY id LIMIT 1) x FOR UPDATE SKIP LOCKED  => 0A000
         a: SELECT * FROM (SELECT id FROM t ORDER BY id LIMIT 1) x FOR UPDATE  => (1)",
    );
}

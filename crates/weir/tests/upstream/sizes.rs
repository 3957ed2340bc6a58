//! What the upstream holds easily costs a follower no more than a scan or a copy.

use crate::Pair;

#[test]
fn rows_with_no_key_are_found_by_all_their_columns_or_else_copied_again() {
    let columns = String::from_iter((0..40).map(|nth| format!("c{nth} int DEFAULT 0, ")));
    let mut pair = Pair::managing(&format!(
        "CREATE TABLE events (kind text, payload json, more json[]); CREATE TABLE wide ({columns} n int, filler text);
         INSERT INTO events SELECT 'click', json_build_object('n', n, 'text', repeat('x', 10000)) FROM generate_series(1, 2000) n;
         INSERT INTO wide (n, filler) SELECT n, repeat('x', 10000) FROM generate_series(1, 2000) n"
    ));
    pair.there("DELETE FROM events WHERE (payload ->> 'n')::int % 200 = 0; UPDATE events SET more = '{1}' WHERE payload ->> 'n' = '7'");
    pair.assert_alike(&["SELECT count(*), sum((payload ->> 'n')::int), count(more) FROM events"]);
    assert_eq!(pair.recopies(), 0);
    pair.there("DELETE FROM wide WHERE n % 200 = 0");
    pair.assert_alike(&["SELECT count(*), sum(n) FROM wide"]);
    assert_eq!(pair.recopies(), 1);
    pair.here("DROP SUBSCRIPTION site");
    assert_eq!(pair.here("INSERT INTO events VALUES ('tap') RETURNING *"), "tap|NULL|NULL");
}

#[test]
fn notes_on_followed_tables_leave_the_schema_to_its_user() {
    let columns = String::from_iter((0..1500).map(|nth| format!(", column_{nth} int")));
    let tables = (0..12).map(|nth| format!("CREATE TABLE t{nth} (id int PRIMARY KEY{columns});"));
    let mut pair = Pair::managing(&String::from_iter(tables));
    assert_eq!(
        pair.here("SELECT state, count(*) FROM weir_subscription_tables GROUP BY 1"),
        "following|12"
    );
}

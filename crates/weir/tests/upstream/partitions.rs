//! What a partition has been through, or has of its own, never spoils its table.

use crate::{Pair, small};

const TABLE: &str = "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE first PARTITION OF p FOR VALUES FROM (0) TO (10); INSERT INTO p VALUES (1)";

fn through_the_root(published: &str) -> Pair {
    let publication =
        format!("CREATE PUBLICATION site FOR TABLE {published} WITH (publish_via_partition_root)");
    let mut pair = Pair::apart(small(), &format!("{TABLE}; {publication}"));
    pair.subscribe();
    pair
}

#[test]
fn the_changes_to_a_table_from_before_it_was_attached_are_not_its_roots() {
    let old = "CREATE TABLE old (id int PRIMARY KEY); INSERT INTO old VALUES (2)";
    let mut pair = Pair::managing(&format!("{TABLE}; {old}"));
    pair.while_away(|pair| {
        pair.there("INSERT INTO p TABLE old; DELETE FROM old");
        weir_harness::wait_for("its page to go", || {
            pair.there("VACUUM old");
            anyhow::ensure!(pair.there("SELECT pg_relation_size('old')") == "0");
            Ok(())
        })
        .unwrap();
        pair.there("ALTER TABLE p ATTACH PARTITION old DEFAULT");
    });
    pair.assert_same(&["p"]);
}

#[test]
fn a_partition_that_is_made_filled_and_truncated_at_once_leaves_no_row() {
    let mut pair = through_the_root("p");
    pair.there(
        "CREATE TABLE rest PARTITION OF p DEFAULT; INSERT INTO p VALUES (20); TRUNCATE rest",
    );
    pair.assert_same(&["p"]);
}

#[test]
fn a_partition_stops_if_its_changes_could_be_sent_as_those_of_an_unpublished_root() {
    let mut pair = through_the_root("p");
    pair.there("ALTER PUBLICATION site SET TABLE first");
    pair.await_state("first", "stopped");
}

#[test]
fn a_new_partition_lends_no_default_to_the_rows_of_the_others() {
    let mut pair = Pair::managing(&format!("{TABLE}; CREATE TABLE rest (LIKE p INCLUDING ALL)"));
    pair.there("ALTER TABLE p ADD a int; ALTER TABLE rest ADD a int DEFAULT 5; ALTER TABLE p ATTACH PARTITION rest DEFAULT");
    pair.assert_same(&["p"]);
}

#[test]
fn a_primary_key_counts_only_once_every_partition_has_it() {
    let mut pair = Pair::managing(&TABLE.replace("PRIMARY KEY", "NOT NULL, n serial"));
    for step in [
        "ALTER TABLE ONLY p ADD PRIMARY KEY (id)",
        "INSERT INTO p VALUES (1)",
        "DELETE FROM p WHERE n = 2",
        "ALTER TABLE first ADD PRIMARY KEY (id)",
        "ALTER INDEX p_pkey ATTACH PARTITION first_pkey",
    ] {
        pair.there(step);
        pair.assert_same(&["p"]);
    }
    pair.here("DROP SUBSCRIPTION site");
    pair.refused("INSERT INTO p VALUES (1)", "23505");
}

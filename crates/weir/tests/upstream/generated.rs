//! A generated column has the upstream's values, or its table stops.

use crate::{Pair, small};

impl Pair {
    fn is_at_least(&mut self, major: u32) -> bool {
        self.there("SHOW server_version_num").parse::<u32>().unwrap() >= major * 10_000
    }
}

/// Only Weir's function is PostgreSQL's own, as if the two were of different versions.
#[test]
fn a_table_stops_at_the_first_streamed_row_that_the_upstream_computes_otherwise() {
    let mut pair = Pair::following(
        small(),
        r#"ALTER FUNCTION upper(text) RENAME TO real_upper;
         CREATE FUNCTION pg_catalog.upper(text) RETURNS text IMMUTABLE RETURN replace(real_upper($1), 'Z', 'z');
         CREATE TABLE t (name text COLLATE "C", n numeric, big text GENERATED ALWAYS AS (upper(name)) STORED,
             third numeric(6, 2) GENERATED ALWAYS AS (n / 3) STORED)"#,
    );
    pair.there("INSERT INTO t VALUES ('it''s', 1), (NULL, NULL)");
    pair.assert_same(&["t"]);
    assert_eq!(pair.recopies(), 0);
    pair.there("INSERT INTO t VALUES ('z')");
    pair.refused("TABLE t", "55000");
}

#[test]
fn a_table_stops_if_a_partition_generates_a_column_in_its_own_way() {
    let mut pair = Pair::following(
        small(),
        "CREATE TABLE p (id int, plain int, g bool GENERATED ALWAYS AS (id IN (1, 2)) STORED) PARTITION BY LIST (id);
         CREATE TABLE alike (g bool GENERATED ALWAYS AS (id IN (1, 2)) STORED, plain int, id int);
         ALTER TABLE p ATTACH PARTITION alike FOR VALUES IN (1)",
    );
    pair.there("INSERT INTO p VALUES (1)");
    pair.assert_same(&["p"]);
    let own = match pair.is_at_least(16) {
        true => "CREATE TABLE own PARTITION OF p (g GENERATED ALWAYS AS (id IN (1, 3)) STORED) DEFAULT",
        false => "CREATE TABLE own (id int, plain int GENERATED ALWAYS AS (id) STORED, g bool GENERATED ALWAYS AS (id IN (1, 2)) STORED);
                  ALTER TABLE p ATTACH PARTITION own DEFAULT",
    };
    pair.there(own);
    pair.refused("TABLE p", "55000");
}

/// Only PostgreSQL 18 and later have the option that once shifted the columns.
#[test]
fn only_a_tables_own_publications_say_whether_its_generated_columns_are_sent() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY, g int GENERATED ALWAYS AS (id * 2) STORED, v int);
         CREATE PUBLICATION site FOR TABLE t; CREATE PUBLICATION other",
    );
    if pair.is_at_least(18) {
        pair.there("ALTER PUBLICATION other SET (publish_generated_columns = stored)");
    }
    pair.here(&format!("{}, other", pair.subscription()));
    pair.there("ALTER TABLE t ADD n int; INSERT INTO t (id, v, n) VALUES (1, 10, 20)");
    pair.assert_same(&["t"]);
}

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

#[test]
fn a_partition_may_spell_out_the_casts_that_its_root_leaves_implicit() {
    let columns = |s: &str, id: &str| {
        format!(
            "id int PRIMARY KEY, s varchar(20), g text GENERATED ALWAYS AS (lower({s})) STORED,
             h numeric GENERATED ALWAYS AS ({id} * 1.5) STORED"
        )
    };
    let mut pair = Pair::following(
        small(),
        &format!(
            "CREATE TABLE p ({}) PARTITION BY LIST (id); CREATE TABLE part ({}); ALTER TABLE p ATTACH PARTITION part DEFAULT",
            columns("s", "id"),
            columns("s::text", "id::numeric")
        ),
    );
    pair.there("INSERT INTO p VALUES (1, 'A')");
    pair.assert_same(&["p"]);
}

#[test]
fn values_are_confirmed_though_the_role_cannot_name_their_types() {
    let mut pair = Pair::apart(
        small(),
        "CREATE ROLE app LOGIN REPLICATION; CREATE SCHEMA closed; CREATE EXTENSION citext SCHEMA closed;
         CREATE TYPE closed.size AS ENUM ('small', 'medium', 'large');
         CREATE TABLE t (email closed.citext, size closed.size, g text GENERATED ALWAYS AS (lower(email::text)) STORED,
             is_big bool GENERATED ALWAYS AS (size >= 'medium') STORED,
             smaller closed.size GENERATED ALWAYS AS (CASE WHEN size IN ('medium', 'large') THEN 'small'::closed.size END) STORED);
         CREATE TABLE named (email closed.citext, g bool GENERATED ALWAYS AS (email OPERATOR(closed.=) 'a') STORED);
         GRANT SELECT ON t, named TO app; CREATE PUBLICATION site FOR TABLE t",
    );
    pair.here(&pair.subscription().replace("weir@", "app@"));
    pair.there("INSERT INTO t VALUES ('A', 'small'), ('b', 'large'), (NULL, NULL)");
    pair.assert_same(&["t"]);
    assert_eq!(pair.recopies(), 0);
    pair.there("ALTER PUBLICATION site ADD TABLE named");
    pair.await_answer(
        "SELECT state, error ~ 'permission denied for schema closed' FROM weir_subscription_tables WHERE name = 'public.named'",
        "stopped|t",
    );
    pair.there("GRANT USAGE ON SCHEMA closed TO app; INSERT INTO named VALUES ('A')");
    pair.await_answer("TABLE named", "A|t");
}

#[test]
fn no_value_is_computed_that_depends_on_the_settings_of_its_writer() {
    let table = |(nth, expression)| {
        format!(
            "CREATE TABLE t{nth} (f float8, r ratio, b bytea, s text, g text GENERATED ALWAYS AS ({expression}) STORED);"
        )
    };
    let expressions = [
        "(s::float8 * f)::int::text || encode(b, 'hex')",
        "f::text",
        "md5(b::varchar)",
        "coalesce(r, '1')::text",
        "(s::float8)::text",
        "(CASE WHEN s > '' THEN -f END)::text",
    ];
    let tables = String::from_iter(expressions.into_iter().enumerate().map(table));
    let mut pair = Pair::following(small(), &format!("CREATE DOMAIN ratio AS real; {tables}"));
    pair.there("SET extra_float_digits = -3; SET bytea_output = escape");
    for nth in 0..expressions.len() {
        pair.there(&format!(
            "INSERT INTO t{nth} VALUES (1 / 3.0, 1 / 3.0, 'ab', '0.30000000000000004')"
        ));
    }
    pair.assert_alike(&["SELECT g FROM t0"]);
    for nth in 1..expressions.len() {
        pair.refused(&format!("TABLE t{nth}"), "55000");
    }
}

/// Only PostgreSQL 18 and later send them.
#[test]
fn generated_values_that_the_stream_has_are_compared_with_weirs() {
    let mut pair = Pair::managing(
        "CREATE TABLE t (b bytea, g text GENERATED ALWAYS AS (b::text) STORED, n int); ALTER TABLE t ALTER g SET STORAGE EXTERNAL",
    );
    if pair.is_at_least(18) {
        pair.there("INSERT INTO t VALUES (repeat('ab', 5000)::bytea), (NULL)");
        pair.there("UPDATE t SET n = 1; DELETE FROM t WHERE b IS NULL");
        pair.assert_same(&["t"]);
        assert_eq!(pair.recopies(), 0);
    }
    pair.there("SET bytea_output = escape; INSERT INTO t VALUES ('ab')");
    pair.refused("TABLE t", "55000");
}

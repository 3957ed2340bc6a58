//! Tables, columns and labels are known by what they are, whatever names they take.

use crate::{Pair, small};

fn swap(rename: &str, a: &str, b: &str, spare: &str) -> String {
    [(a, spare), (b, a), (spare, b)]
        .map(|(from, to)| format!("{} TO {to}", rename.replace('?', from)))
        .join("; ")
}

#[test]
fn a_value_stays_in_its_column_when_names_are_used_again() {
    let columns = swap("ALTER TABLE t RENAME ?", "v", "w", "x");
    let labels = swap("ALTER TYPE plan RENAME VALUE ?", "'pro'", "'basic'", "'x'");
    let changes = [
        "ALTER TABLE t ADD p int; UPDATE t SET p = 10; ALTER TABLE t RENAME p TO q; ALTER TABLE t ADD p int",
        "ALTER TABLE t RENAME q TO r; UPDATE t SET r = 11; ALTER TABLE t RENAME r TO q; ALTER TABLE t ADD r int",
        "ALTER TABLE t ADD s int; UPDATE t SET s = 12; ALTER TABLE t DROP s; ALTER TABLE t RENAME r TO s",
        "UPDATE t SET s = 13; ALTER TABLE t DROP s; ALTER TABLE t ADD s int",
        &format!("{columns}; INSERT INTO t VALUES (3, 1, 2); {columns}"),
        &format!("ALTER TABLE t ADD plan plan; UPDATE t SET plan = 'pro'; {labels}"),
    ];
    for storage in [
        "",
        "PARTITION BY LIST (id); CREATE TABLE part (w int, id int NOT NULL, v int); ALTER TABLE t ATTACH PARTITION part DEFAULT",
    ] {
        let mut pair = Pair::following(small(), &format!(
            "CREATE TYPE plan AS ENUM ('basic', 'pro'); CREATE TABLE t (id int PRIMARY KEY, v int, w int) {storage};
             INSERT INTO t VALUES (1, 5, 6)"));
        for change in changes {
            pair.there(change);
            pair.assert_same(&["t"]);
        }
    }
}

#[test]
fn a_backlog_gets_the_default_of_a_later_column_though_an_index_is_built() {
    let mut pair = Pair::managing(
        "CREATE TABLE big (id int PRIMARY KEY); CREATE TABLE people (id int PRIMARY KEY, email text)",
    );
    for sql in [
        "INSERT INTO big SELECT generate_series(1, 1000000)",
        "INSERT INTO people VALUES (1, 'a')",
        "ALTER TABLE people ADD credit int NOT NULL DEFAULT 100; CREATE INDEX ON people (lower(email))",
    ] {
        pair.there(sql);
    }
    pair.assert_same(&["people"]);
}

#[test]
fn a_table_that_was_out_of_its_publication_for_a_moment_is_copied_again() {
    let mut pair = Pair::apart(
        small(),
        "CREATE SCHEMA o; CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE root (id int) PARTITION BY LIST (id);
         CREATE PUBLICATION site FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)",
    );
    pair.subscribe();
    for change in [
        "ALTER TABLE a SET SCHEMA o; INSERT INTO o.a VALUES (1); ALTER TABLE o.a SET SCHEMA public",
        "ALTER TABLE root ATTACH PARTITION a DEFAULT; INSERT INTO a VALUES (2); ALTER TABLE root DETACH PARTITION a",
    ] {
        pair.there(change);
        pair.assert_same(&["a", "root"]);
    }
}

#[test]
fn of_two_publications_the_one_through_the_root_counts() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t0 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1), (20);
         CREATE PUBLICATION site FOR TABLE t WHERE (id > 10) WITH (publish_via_partition_root); CREATE PUBLICATION whole FOR ALL TABLES",
    );
    pair.here(&format!("{}, whole", pair.subscription()));
    pair.there("INSERT INTO t VALUES (2), (21); DELETE FROM t WHERE id = 1");
    assert_eq!(pair.here("TABLE t"), "20\n21");
}

#[test]
fn views_and_grants_stay_with_their_tables_and_labels() {
    let table = |name| {
        format!(
            "CREATE TABLE {name} (id int PRIMARY KEY, m e); INSERT INTO {name} VALUES (length('{name}'), 'a'), (9, 'b');"
        )
    };
    let mut pair = Pair::managing(&format!(
        "CREATE TYPE e AS ENUM ('a', 'b'); CREATE TYPE f AS ENUM ('a'); CREATE SCHEMA o; {}
         CREATE TABLE g (m f, b bool GENERATED ALWAYS AS (m = 'a') STORED, \"system_user\" regclass); INSERT INTO g VALUES ('a', DEFAULT, 'blue')",
        ["blue", "green"].map(table).concat()
    ));
    let views = "CREATE VIEW one AS SELECT id FROM blue; CREATE VIEW pairs AS SELECT blue.id FROM blue JOIN green USING (m) WHERE m = 'a'";
    pair.here(&format!("{views}; CREATE ROLE app; GRANT SELECT ON blue TO app"));
    let tables = swap("ALTER TABLE ? RENAME", "blue", "green", "x");
    let check = |pair: &mut Pair| {
        assert_eq!([pair.here("TABLE one"), pair.here("TABLE pairs")], ["4\n9", "4"]);
        pair.assert_same(&["blue", "green"]);
        pair.there("SET search_path = ''");
        pair.assert_same(&["public.g"]);
        pair.there("RESET search_path");
    };
    for change in [
        &tables,
        &swap("ALTER INDEX ? RENAME", "blue_pkey", "green_pkey", "x"),
        &format!("{tables}; ALTER TABLE blue ALTER id TYPE bigint"),
        "ALTER TYPE e RENAME VALUE 'b' TO 'c'; ALTER TYPE f SET SCHEMA o",
        "ALTER TYPE e RENAME TO old; CREATE TYPE e AS ENUM ('c', 'a'); ALTER TABLE blue ALTER m TYPE e USING m::text::e;
         ALTER TABLE green ALTER m TYPE e USING m::text::e; DROP TYPE old",
        &swap("ALTER TYPE e RENAME VALUE ?", "'a'", "'c'", "'x'"),
    ] {
        pair.there(change);
        check(&mut pair);
    }
    pair.while_away(|pair| {
        pair.there(&tables);
        let sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
        weir_harness::wait_for("the slot", || Ok(pair.upstream.batch_execute(sql)?)).unwrap();
    });
    check(&mut pair);
    assert_eq!(pair.here("SELECT has_table_privilege('app', 'blue', 'SELECT'), has_table_privilege('app', 'green', 'SELECT')"), "f|t");
}

#[test]
fn a_name_that_passes_to_a_new_table_is_never_missing() {
    let mut pair = Pair::managing("CREATE TABLE events (id int PRIMARY KEY)");
    for n in 0..3 {
        pair.there(&format!("ALTER TABLE events RENAME TO events_{n}; CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES ({n})"));
        pair.assert_same(&["events", &format!("events_{n}")]);
    }
    pair.there("DROP TABLE events; ALTER TABLE events_2 RENAME TO events");
    pair.assert_same(&["events"]);
    pair.here("CREATE VIEW latest AS TABLE events");
    pair.there("DROP TABLE events; ALTER TABLE events_1 RENAME TO events");
    assert_eq!(pair.here("TABLE latest"), "0");
}

#[test]
fn an_enum_is_not_taken_for_another_that_had_its_name_and_labels() {
    let mut pair = Pair::managing(
        "CREATE TYPE e AS ENUM ('1'); CREATE TYPE f AS ENUM ('1'); CREATE TABLE gone (m e)",
    );
    pair.here("CREATE VIEW keeps_it AS TABLE gone");
    pair.there(&format!(
        "DROP TABLE gone; {}; CREATE TABLE a AS SELECT '1'::e",
        swap("ALTER TYPE ? RENAME", "e", "f", "x")
    ));
    pair.await_state("a", "following");
    pair.there("CREATE TABLE b AS SELECT '1'::f");
    pair.await_state("b", "following");
    pair.assert_alike(&["SELECT pg_typeof(e), pg_typeof(f) FROM a, b"]);
}

#[test]
fn a_label_is_renamed_under_a_view_that_stores_it_as_text() {
    let mut pair = Pair::managing(
        "CREATE TYPE e AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, m e); INSERT INTO t VALUES (1, 'a')",
    );
    pair.here("CREATE MATERIALIZED VIEW v AS SELECT m::text, count(*) FROM t GROUP BY 1");
    pair.there("ALTER TYPE e RENAME VALUE 'a' TO 'x'");
    pair.there("INSERT INTO t VALUES (2, 'x')");
    pair.assert_same(&["t"]);
    pair.here("SET weir.consistency = strict");
    assert_eq!(pair.here("TABLE v"), "x|2");
}

#[test]
fn a_value_that_names_an_object_follows_its_new_name() {
    let mut pair = Pair::managing(
        "CREATE SCHEMA s; CREATE DOMAIN d AS int; CREATE FUNCTION f() RETURNS int RETURN 1; CREATE ROLE r; CREATE SEQUENCE q;
         CREATE TYPE holder AS (it regclass); CREATE DOMAIN roles AS regrole[];
         CREATE TABLE t0 AS SELECT 's'::regnamespace v; CREATE TABLE t1 AS SELECT 'd'::regtype v; CREATE TABLE t2 AS SELECT 'f'::regproc v;
         CREATE TABLE t3 AS SELECT '{r}'::roles v; CREATE TABLE t4 AS SELECT ROW('q')::holder v; SET search_path = ''",
    );
    let objects =
        ["SCHEMA s", "DOMAIN public.d", "FUNCTION public.f", "ROLE r", "SEQUENCE public.q"];
    for (n, object) in objects.into_iter().enumerate() {
        pair.there(&format!("ALTER {object} RENAME TO new{n}"));
        pair.assert_same(&[&format!("public.t{n}")]);
    }
}

//! What is kept of a definition means the same later, and to every session, or the change is refused.

use std::sync::Arc;

use weir_plan::{Edit, Object, SearchPath, Table};
use weir_sql::Environment;
use weir_types::datetime::Zone;

use crate::database::Database;

/// A session in Tokyo, which searches `public` first.
struct Abroad;

impl Environment for Abroad {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn path(&self) -> SearchPath {
        SearchPath { setting: "public, pg_catalog".into(), ..SearchPath::default() }
    }

    fn zone(&self) -> Zone {
        Zone::of_session("Asia/Tokyo").unwrap()
    }
}

fn database(statements: &[&str]) -> Database {
    let mut database = Database::default();
    statements.iter().for_each(|sql| drop(database.run(sql).expect(sql)));
    database
}

fn code(database: &mut Database, sql: &str) -> String {
    database.run(sql).map_or_else(|error| error.code.as_str().to_owned(), |_| "ok".to_owned())
}

fn bind_abroad(database: &Database, sql: &str) -> weir_sql::Bound {
    let parsed = weir_sql::parse(sql).unwrap().remove(0);
    weir_sql::bind(&parsed, database.catalog(), &[], &Abroad).expect(sql)
}

#[test]
fn columns_do_not_change_beneath_a_constraint_on_the_whole_row() {
    for constraint in [
        "ALTER TABLE t ADD CHECK (length(to_jsonb(t)::text) < 50)",
        "CREATE UNIQUE INDEX ON t (a) WHERE length(to_jsonb(t)::text) < 50",
    ] {
        let db = &mut database(&["CREATE TABLE t (id int PRIMARY KEY, a int, b int)", constraint]);
        for change in ["ADD c text", "DROP b", "RENAME b TO c"] {
            assert_eq!(code(db, &format!("ALTER TABLE t {change}")), "0A000", "{change}");
        }
    }
    let db =
        &mut database(&["CREATE TABLE t (id int PRIMARY KEY, a jsonb CHECK (a <> '1'::jsonb))"]);
    assert_eq!(code(db, "ALTER TABLE t ADD c text, DROP a"), "ok");
}

#[test]
fn a_real_column_is_not_widened_if_that_changes_the_constants_beside_it() {
    for (constraint, expected) in [
        ("ALTER TABLE t ADD CHECK (rate > '0.1')", "0A000"),
        ("ALTER TABLE t ADD CHECK (coalesce(rate, id) > 0)", "0A000"),
        ("CREATE UNIQUE INDEX ON t (k) WHERE rate = '0.1'", "0A000"),
        ("ALTER TABLE t ADD CHECK (rate BETWEEN 0.1 AND '0.5')", "ok"),
        ("ALTER TABLE t ADD CHECK (rate > '0.1'::real)", "ok"),
    ] {
        let db =
            &mut database(&["CREATE TABLE t (id int PRIMARY KEY, k int, rate real)", constraint]);
        assert_eq!(code(db, "ALTER TABLE t ALTER rate TYPE float8"), expected, "{constraint}");
    }
}

#[test]
fn a_string_column_is_not_widened_if_that_changes_whether_padding_counts() {
    for (constraint, expected) in [
        ("ALTER TABLE t ADD CHECK (code <> name)", "0A000"),
        ("CREATE UNIQUE INDEX ON t (k) WHERE code = name", "0A000"),
        ("CREATE VIEW v AS SELECT id FROM t WHERE code = name", "0A000"),
        ("CREATE MATERIALIZED VIEW v AS SELECT k, bool_or(code = name) FROM t GROUP BY k", "0A000"),
        ("CREATE MATERIALIZED VIEW v AS SELECT code || name FROM t WHERE code = 'a'", "ok"),
        ("ALTER TABLE t ADD CHECK (code::text <> name AND code <> '')", "ok"),
        (
            "ALTER TABLE t ADD CHECK (name IN ('a ', 'b') OR name LIKE 'c%' OR name::int > length(name))",
            "ok",
        ),
    ] {
        let table = "CREATE TABLE t (id int PRIMARY KEY, k int, code char(3), name varchar(5))";
        let db = &mut database(&[table, constraint]);
        assert_eq!(code(db, "ALTER TABLE t ALTER name TYPE text"), expected, "{constraint}");
    }
}

#[test]
fn a_using_that_could_change_a_value_rewrites_the_table() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int, name varchar(5), at timestamp)";
    let db = &mut database(&[table]);
    let mut is_rewritten = |change: &str| {
        let before = db.catalog().tables().next().unwrap().id;
        assert_eq!(code(db, &format!("ALTER TABLE t ALTER {change}")), "ok", "{change}");
        db.catalog().table(before).is_none()
    };
    for change in [
        "n TYPE bigint USING id",
        "n TYPE bigint USING id::bigint",
        "n TYPE bigint USING n + 1",
        "n TYPE bigint USING n::real::bigint",
        "name TYPE varchar(9) USING name::varchar(2)",
        "name TYPE varchar(2) USING name::varchar(2)",
        "at TYPE timestamp USING at::timestamp(0)",
    ] {
        assert!(is_rewritten(change), "{change}");
    }
    assert!(!is_rewritten("name TYPE text USING name::text"));
}

#[test]
fn a_catalog_hides_a_table_of_its_name_from_writes_as_from_reads() {
    let db = &mut database(&["CREATE TABLE pg_type (id int PRIMARY KEY)"]);
    for sql in ["INSERT INTO pg_type VALUES (1)", "TRUNCATE pg_type", "DROP TABLE pg_type"] {
        assert_eq!(code(db, sql), "0A000", "{sql}");
    }
    assert_eq!(code(db, "SELECT id FROM pg_type"), "42703");
    assert!(bind_abroad(db, "SELECT id FROM pg_type").needs.names_a_relation());
}

const EVENTS: &str = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, days int)";

#[test]
fn a_view_can_be_read_in_any_zone() {
    for query in [
        r#"SELECT rank() OVER ("byId" ORDER BY AT), at::date FROM t WINDOW "byId" AS (PARTITION BY id)"#,
        "SELECT rank() OVER \"order\", at::date -- why\nFROM t WINDOW \"order\" AS (ORDER BY id)",
        r#"SELECT "Both".id, a.at::date, E'It\'s' FROM t a JOIN t b USING (id) AS "Both""#,
    ] {
        let db = database(&[
            EVENTS,
            &format!("CREATE VIEW v (a, b) AS {query};"),
            &format!("CREATE MATERIALIZED VIEW m WITH (timezone = 'UTC') AS {query} WITH DATA"),
            "ALTER TABLE t ALTER id TYPE bigint",
        ]);
        bind_abroad(&db, "SELECT * FROM v");
    }
}

#[test]
fn a_change_is_refused_if_it_breaks_a_part_of_a_view_that_was_optimized_away() {
    let db = &mut database(&[
        EVENTS,
        "CREATE VIEW due AS SELECT day FROM (SELECT at::date AS day, at::date + days FROM t) o",
        "CREATE VIEW whole AS SELECT at::date FROM (SELECT *, to_jsonb(t) FROM t) o",
    ]);
    assert_eq!(code(db, "ALTER TABLE t ALTER days TYPE bigint"), "2BP01");
    assert_eq!(code(db, "ALTER TABLE t DROP days"), "2BP01");
    assert_eq!(code(db, "ALTER TABLE t DROP days CASCADE"), "ok");
    assert_eq!(code(db, "SELECT * FROM whole"), "42P01");
    bind_abroad(db, "SELECT * FROM due");
}

#[test]
fn a_default_cannot_ask_for_a_sequence_to_be_looked_up_each_time() {
    let db = &mut database(&["CREATE TABLE t (id int PRIMARY KEY)", "CREATE SEQUENCE s"]);
    for (name, expected) in [
        ("'s'", "ok"),
        ("'s'::regclass", "ok"),
        ("'s'::text", "0A000"),
        ("'s'::text::regclass", "0A000"),
    ] {
        let sql = format!("ALTER TABLE t ALTER id SET DEFAULT nextval({name})");
        assert_eq!(code(db, &sql), expected, "{name}");
    }
}

#[test]
fn such_a_default_from_an_older_backup_does_not_keep_its_column_from_changing() {
    let db = &mut database(&[
        "CREATE SEQUENCE s",
        "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT nextval('s'))",
    ]);
    let mut catalog = db.catalog().clone();
    let mut table = Table::clone(catalog.table_named(weir_plan::NamespaceId::PUBLIC, "t").unwrap());
    table.columns[1].default_definition.as_mut().unwrap().sql = "SELECT nextval('s'::text)".into();
    catalog.apply(&[Edit::Put(Object::Table(Arc::new(table)))]);
    db.set_catalog(catalog);
    assert_eq!(code(db, "ALTER TABLE t ALTER n TYPE bigint"), "ok");
}

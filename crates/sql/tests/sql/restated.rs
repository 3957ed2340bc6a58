//! The SQL that the catalogs print for a definition means what the definition does, whatever has changed since.

use weir_sql::{Environment, Statement};
use weir_types::datetime::Zone;

use crate::database::Database;
use crate::oracle::Pair;

const TABLES: [&str; 5] = [
    "CREATE TABLE members (id int PRIMARY KEY, spare int, shown text, mail text)",
    "CREATE TABLE posts (post int PRIMARY KEY, id int, title text)",
    "CREATE SEQUENCE tickets",
    "INSERT INTO members VALUES (1, 7, 'public', 'private'), (2, 8, 'b', 'a')",
    "INSERT INTO posts VALUES (10, 1, 'first'), (11, 1, 'public'), (12, 3, 'lost')",
];

fn value(database: &mut Database, sql: &str) -> String {
    database.run(sql).expect(sql).0.rows.remove(0).remove(0).expect(sql)
}

fn rows(database: &mut Database, sql: &str) -> impl PartialEq + std::fmt::Debug + use<> {
    let mut outcome = database.run(sql).expect(sql).0;
    outcome.rows.sort();
    (outcome.columns, outcome.rows)
}

#[test]
fn the_text_of_a_view_gives_its_rows_after_each_change() {
    let queries = [
        "AS SELECT id, shown AS label FROM members",
        "AS SELECT public.members.shown FROM public.members ORDER BY mail LIMIT 1",
        "(a, \"B\") AS SELECT id, mail FROM members",
        "AS SELECT * FROM posts",
        "AS SELECT p.*, count(m.id) FROM posts p LEFT JOIN members m ON m.id = p.id GROUP BY p.post",
        "AS SELECT * FROM posts NATURAL FULL JOIN (SELECT id, mail FROM members) AS m",
        "AS SELECT id, title, shown FROM members JOIN posts USING (id)",
        "AS SELECT b FROM posts AS p (a, b) WHERE title > 'g'",
        "AS SELECT id FROM members WHERE EXISTS (SELECT * FROM posts WHERE title = shown)",
        "AS WITH people AS (SELECT 5 AS id) SELECT id FROM members UNION SELECT id FROM people",
        "AS SELECT * FROM v0 WHERE label <> 'members'",
    ];
    let mut pair = Pair::start();
    TABLES.iter().for_each(|sql| _ = pair.compare(sql));
    for (nth, query) in queries.iter().enumerate() {
        pair.compare(&format!("CREATE VIEW v{nth} {query}")).expect(query);
    }
    for change in [
        "ALTER TABLE posts ADD shown text DEFAULT 'first', ADD mail text",
        "ALTER TABLE members RENAME shown TO nick",
        "ALTER TABLE members RENAME mail TO shown",
        "ALTER TABLE members DROP spare",
        "ALTER TABLE posts RENAME id TO \"Author\"",
        "ALTER TABLE members RENAME TO people",
        "ALTER TABLE posts RENAME TO members",
    ] {
        pair.compare(change).expect(change);
        for nth in 0..queries.len() {
            let text = value(&mut pair.weir, &format!("SELECT pg_get_viewdef('v{nth}')"));
            let own = rows(&mut pair.weir, &format!("TABLE v{nth}"));
            assert_eq!(rows(&mut pair.weir, &text), own, "after {change}:{text}");
            pair.compare(&text);
        }
    }
    pair.assert_agreement();
}

#[test]
fn the_text_of_a_view_does_without_columns_that_it_only_passed_along() {
    let db = &mut Database::default();
    let changes = [
        "CREATE MATERIALIZED VIEW below AS SELECT id, title, post FROM posts",
        "CREATE VIEW v AS SELECT mail, title FROM (SELECT * FROM members JOIN below USING (id)) j",
        "CREATE VIEW w AS SELECT id FROM (SELECT id, spare FROM members) m",
        "CREATE VIEW x AS SELECT nextval('tickets'), 'tickets' AS kind",
        "ALTER TABLE members DROP spare",
        "CREATE OR REPLACE MATERIALIZED VIEW below AS SELECT title, id, 1 AS mail FROM posts",
        "ALTER SEQUENCE tickets RENAME TO turns",
    ];
    TABLES.iter().chain(&changes).for_each(|sql| drop(db.run(sql).expect(sql)));
    for view in ["v", "w"] {
        let text = value(db, &format!("SELECT definition FROM pg_views WHERE viewname = '{view}'"));
        assert_eq!(rows(db, &text), rows(db, &format!("TABLE {view}")), "{text}");
    }
    let text = value(db, "SELECT pg_get_viewdef('x')");
    assert_eq!(text, " SELECT nextval('turns'), 'tickets' AS kind;");
}

#[test]
fn an_instant_in_a_view_is_printed_with_its_offset() {
    struct Tokyo;
    impl Environment for Tokyo {
        fn setting(&self, _: &str) -> Option<String> {
            None
        }

        fn zone(&self) -> Zone {
            Zone::of_session("Asia/Tokyo").unwrap()
        }
    }
    let db = &mut Database::default();
    let sql = "CREATE VIEW v AS SELECT now() > '2020-01-02' AS a, '2020-01-02'::date AS b";
    let bound = weir_sql::bind(&weir_sql::parse(sql).unwrap()[0], db.catalog(), &[], &Tokyo);
    let Statement::Ddl(ddl) = bound.unwrap().statement else { panic!("it changes the schema") };
    db.set_catalog(ddl.apply(db.catalog(), 0, weir_exec::advise).unwrap().catalog);
    assert_eq!(
        value(db, "SELECT pg_get_viewdef('v')"),
        " SELECT now() > '2020-01-01 15:00:00+00' AS a, '2020-01-02'::date AS b;"
    );
}

#[test]
fn the_text_of_a_condition_or_a_default_binds_to_the_same_expression() {
    let conditions = [
        "n + 1::bigint > 0",
        "extract(year FROM day) > 2000",
        "tags[1:2] <> '{}' AND tags[2:] IS NOT NULL",
        "s LIKE 'a!%' ESCAPE '!' OR s SIMILAR TO 'b+' OR s NOT ILIKE 'c%'",
        "position('a' IN s) < length(trim(both 'x' FROM t.s))",
        "day::timestamp(0) + interval '1 day' > '2020-01-01'",
        "nullif(n, 0) IS DISTINCT FROM greatest(n, 2.5::real)",
        "s IN ('a', 'b') AND n NOT BETWEEN -1 AND 1",
        "(n > 0) IS NOT FALSE",
    ];
    for condition in conditions {
        let db = &mut Database::default();
        for sql in [
            "CREATE TABLE t (id int PRIMARY KEY, n int, s varchar(9), day date, tags text[])",
            &format!("ALTER TABLE t ADD CONSTRAINT a CHECK ({condition})"),
            &format!("CREATE INDEX i ON t (n) WHERE {condition}"),
            "ALTER TABLE t RENAME n TO year",
            "ALTER TABLE t RENAME s TO n",
            "ALTER TABLE t RENAME day TO \"S\"",
            "ALTER TABLE t RENAME TO u",
        ] {
            db.run(sql).expect(sql);
        }
        let check = "SELECT pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conname = 'a'";
        let predicate = "SELECT max(pg_get_expr(indpred, indrelid)) FROM pg_index";
        let (check, predicate) = (value(db, check), value(db, predicate));
        let sql = format!("ALTER TABLE u ADD {check}, ADD CHECK ({predicate})");
        db.run(&sql).expect(&sql);
        let checks = &db.catalog().tables().next().unwrap().checks;
        assert!(checks.len() == 3 && checks.iter().all(|it| it.expr == checks[0].expr), "{sql}");
    }
    for default in ["currval('s') + 1", "extract(epoch FROM now())", "length(now()::time(1)::text)"]
    {
        let db = &mut Database::default();
        let table = format!("CREATE TABLE t (a int8 PRIMARY KEY DEFAULT {default}, b int8)");
        for sql in ["CREATE SEQUENCE s", &table, "ALTER SEQUENCE s RENAME TO r"] {
            db.run(sql).expect(sql);
        }
        let text = value(db, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef");
        db.run(&format!("ALTER TABLE t ALTER b SET DEFAULT {text}")).expect(&text);
        let columns = &db.catalog().tables().next().unwrap().columns;
        assert_eq!(columns[0].default, columns[1].default, "{text}");
    }
}

#[test]
fn the_text_of_a_view_follows_its_enums_and_schemas() {
    let mut pair = Pair::start();
    for sql in [
        "CREATE TYPE mood AS ENUM ('sad', 'glad')",
        "CREATE TABLE t (id int PRIMARY KEY, m mood DEFAULT 'sad')",
        "INSERT INTO t VALUES (1, 'sad'), (2, 'glad')",
        "CREATE VIEW v AS SELECT public.t.id, 'sad' AS s FROM t WHERE m = 'sad' AND m < 'glad'::mood",
        "CREATE SCHEMA \"Far\"",
    ] {
        pair.compare(sql).expect(sql);
    }
    for change in [
        "ALTER TYPE mood RENAME TO temper",
        "ALTER TYPE temper RENAME VALUE 'sad' TO 'low'",
        "ALTER TYPE temper RENAME VALUE 'glad' TO 'sad'",
        "ALTER TYPE temper SET SCHEMA \"Far\"",
        "ALTER TABLE t SET SCHEMA \"Far\"",
        "ALTER SCHEMA \"Far\" RENAME TO near",
    ] {
        pair.compare(change).expect(change);
        let text = value(&mut pair.weir, "SELECT pg_get_viewdef('v')");
        assert_eq!(rows(&mut pair.weir, &text), rows(&mut pair.weir, "TABLE v"), "{text}");
        pair.compare(&text);
        pair.compare("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef");
    }
    pair.assert_agreement();
}

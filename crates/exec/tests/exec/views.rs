//! DDL that PostgreSQL does not have: keys, replacement, and the indexes that views need.

use futures::TryStreamExt;
use futures::executor::block_on;
use itertools::Itertools;
use weir_expr::Context;
use weir_plan::Derivation;
use weir_sql::Statement;
use weir_types::{Json, ReaderId, SqlState, Value};

use crate::database::{Database, bind};

fn tallies() -> Database {
    Database::after(
        "CREATE TABLE votes (voter int, story int, weight int, note text, PRIMARY KEY (voter, story));
         INSERT INTO votes VALUES (1, 1, 5), (2, 1, 6), (1, 2, 7);
         CREATE MATERIALIZED VIEW tally WITH (key = 'story') AS
           SELECT story, count(*) AS n, max(weight) AS top FROM votes GROUP BY story;
         CREATE MATERIALIZED VIEW best AS SELECT story, n FROM tally ORDER BY n DESC LIMIT 1",
    )
}

fn indexes(database: &Database) -> String {
    let catalog = database.snapshot.catalog();
    let indexes = catalog.tables().flat_map(|table| catalog.indexes_of(table.id));
    indexes.map(|index| &index.name).join(" ")
}

fn readers(database: &Database, view: &str) -> Vec<ReaderId> {
    database
        .snapshot
        .catalog()
        .view_named(weir_plan::NamespaceId::PUBLIC, view)
        .unwrap()
        .readers
        .iter()
        .map(|r| r.id)
        .collect()
}

#[test]
fn an_index_changes_hands_and_goes_with_its_last_user() {
    let mut database = Database::after(
        "CREATE TABLE votes (voter int, story int, PRIMARY KEY (voter, story));
         CREATE MATERIALIZED VIEW tally WITH (key = 'story') AS
           SELECT story, count(*) AS n FROM votes GROUP BY story;
         CREATE MATERIALIZED VIEW best AS SELECT story, n FROM tally ORDER BY n DESC LIMIT 1",
    );
    assert_eq!(database.snapshot.catalog().stored_tables().count(), 1);
    assert_eq!(indexes(&database), "votes_pkey votes_story_auto");
    database.run("CREATE INDEX mine ON votes (story)").unwrap();
    assert_eq!(indexes(&database), "votes_pkey mine");
    database.run("DROP INDEX mine").unwrap();
    assert_eq!(indexes(&database), "votes_pkey votes_story_auto");
    database.run("DROP INDEX votes_story_auto").unwrap_err();
    database.run("DROP MATERIALIZED VIEW tally CASCADE").unwrap();
    assert_eq!(indexes(&database), "votes_pkey");
    assert_eq!(database.snapshot.catalog().indexes().count(), 1);
    assert_eq!(database.snapshot.catalog().stored_tables().count(), 0);
}

#[test]
fn a_view_gets_another_index_when_its_own_loses_a_column() {
    let mut database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a, b);
         CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, id FROM t",
    );
    database.run("ALTER TABLE t DROP b").unwrap();
    assert_eq!(indexes(&database), "t_pkey t_a_auto");
}

#[test]
fn replacing_a_view_rebuilds_those_above_it() {
    let mut database = tallies();
    database.run("CREATE INDEX by_top ON tally (top)").unwrap();
    let before = readers(&database, "best");
    database
        .run(
            "CREATE OR /* sic */ REPLACE MATERIALIZED VIEW tally WITH (key = 'STORY') AS
             SELECT 0 AS top, sum(-weight) AS n, story FROM votes GROUP BY story",
        )
        .unwrap();
    assert_eq!(database.run("SELECT * FROM best").unwrap(), ["2|-7"]);
    assert_ne!(readers(&database, "best"), before);
    assert_eq!(readers(&database, "tally").len(), 2);
    database.run("DROP INDEX by_top").unwrap();
    assert_eq!(readers(&database, "tally").len(), 1);
}

#[test]
fn a_reader_that_would_come_out_the_same_is_kept() {
    let mut database = tallies();
    let before = [readers(&database, "tally"), readers(&database, "best")];
    for sql in [
        "CREATE OR REPLACE MATERIALIZED VIEW tally WITH (key = story) AS
         SELECT story, count(*) AS n, max(weight) AS top FROM votes GROUP BY story",
        "ALTER TABLE votes DROP note, ADD extra int",
        "ALTER TABLE votes RENAME TO ballots",
    ] {
        database.run(sql).unwrap();
        assert_eq!([readers(&database, "tally"), readers(&database, "best")], before, "{sql}");
    }
}

#[test]
fn widening_a_column_widens_the_views_of_it() {
    let mut database = tallies();
    database.run("ALTER TABLE votes ALTER story TYPE bigint").unwrap();
    let best =
        database.snapshot.catalog().view_named(weir_plan::NamespaceId::PUBLIC, "best").unwrap();
    assert_eq!(best.query.columns[0].ty, weir_types::Type::Int8);
}

#[test]
fn a_change_that_would_break_a_view_names_it() {
    let mut database = tallies();
    for (sql, view) in [
        ("CREATE OR REPLACE MATERIALIZED VIEW tally AS SELECT story FROM votes", "view best"),
        ("ALTER TABLE votes DROP weight", "view tally"),
        ("DROP TABLE votes", "view tally"),
    ] {
        let error = database.run(sql).unwrap_err();
        assert_eq!(error.code, SqlState::DEPENDENT_OBJECTS_STILL_EXIST, "{sql}");
        assert!(format!("{error} {:?}", error.detail).contains(view), "{sql}: {error:?}");
    }
}

#[test]
fn a_view_is_never_bound_again_to_a_column_that_has_taken_a_name_over() {
    let mut database = tallies();
    database.run("ALTER TABLE votes RENAME weight TO old_weight").unwrap();
    database.run("ALTER TABLE votes ADD weight int").unwrap();
    database.run("ALTER TABLE votes RENAME TO ballots").unwrap();
    database.run("ALTER MATERIALIZED VIEW tally RENAME TO votes").unwrap();
    database.run("ALTER TABLE ballots ALTER story TYPE bigint").unwrap();
    let best =
        database.snapshot.catalog().view_named(weir_plan::NamespaceId::PUBLIC, "best").unwrap();
    assert_eq!(best.query.columns[0].ty, weir_types::Type::Int8);
    database.run("ALTER TABLE ballots DROP weight").unwrap();
    let error = database.run("ALTER TABLE ballots DROP old_weight").unwrap_err();
    assert_eq!(error.code, SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
}

#[test]
fn what_cannot_be_done_is_refused() {
    let mut database = tallies();
    for (sql, code) in [
        ("CREATE TABLE t (a int PRIMARY KEY) PARTITION BY HASH (a)", "0A000"),
        ("CREATE TABLE t (a int PRIMARY KEY DEFERRABLE)", "0A000"),
        ("CREATE UNIQUE INDEX ON tally (n)", "0A000"),
        ("CREATE MATERIALIZED VIEW v WITH (key = 'nothing') AS SELECT 1", "42703"),
        ("CREATE MATERIALIZED VIEW v WITH (fillfactor = 5) AS SELECT 1", "22023"),
        ("CREATE MATERIALIZED VIEW v WITH (keys = 'a') AS SELECT 1", "22023"),
        ("CREATE OR REPLACE MATERIALIZED VIEW tally AS SELECT * FROM best", "42P17"),
        ("CREATE OR REPLACE MATERIALIZED VIEW votes AS SELECT 1", "42809"),
    ] {
        assert_eq!(database.run(sql).unwrap_err().code.as_str(), code, "{sql}");
    }
}

fn stories() -> Database {
    Database::after(
        "CREATE TABLE stories (id int PRIMARY KEY, ups int, downs int);
         INSERT INTO stories VALUES (1, 100, 3), (2, 0, 9);
         CREATE MATERIALIZED VIEW votes AS SELECT id, ups, downs FROM stories",
    )
}

#[test]
fn views_above_a_replaced_one_find_its_columns_by_name() {
    let above = [
        ("SELECT * FROM votes", "1|100|3"),
        ("SELECT v.* FROM votes v (id, a, b)", "1|100|3"),
        ("SELECT id, a FROM votes v (id, a)", "1|100"),
        ("SELECT * FROM votes NATURAL JOIN (SELECT 1 AS id, 5 AS extra) s", "1|100|3|5"),
        ("SELECT id, to_jsonb(v) -> 'extra' IS NULL AS b FROM votes v", "1|t"),
        ("SELECT id, ups FROM votes, (SELECT 1 AS extra) s WHERE extra = 1", "1|100"),
    ];
    for (query, row) in above {
        for kind in ["VIEW", "MATERIALIZED VIEW"] {
            let mut database = stories();
            database.run(&format!("CREATE {kind} above AS {query}")).unwrap();
            for columns in ["id, downs, ups", "0 AS extra, downs, id, ups", "id, ups, downs"] {
                let sql = "CREATE OR REPLACE MATERIALIZED VIEW votes AS";
                database.run(&format!("{sql} SELECT {columns} FROM stories")).unwrap();
                let rows = database.run("SELECT * FROM above WHERE id = 1").unwrap();
                assert_eq!(rows, [row], "{query}, over {columns}");
            }
        }
    }
}

#[test]
fn a_replaced_view_may_lose_only_the_columns_that_nothing_reads() {
    let mut database = stories();
    let above = "CREATE VIEW above AS SELECT ups FROM (SELECT * FROM votes) s WHERE id = 1";
    database.run(above).unwrap();
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW votes AS";
    database.run(&format!("{replace} SELECT ups, id FROM stories")).unwrap();
    assert_eq!(database.run("SELECT * FROM above").unwrap(), ["100"]);

    // The outer query has a column of that name too, which must not be taken for it.
    let outer = "SELECT id FROM stories WHERE EXISTS (SELECT FROM votes WHERE ups > 0)";
    database.run("DROP VIEW above").unwrap();
    database.run(&format!("CREATE VIEW above AS {outer}")).unwrap();
    let error = database.run(&format!("{replace} SELECT id FROM stories")).unwrap_err();
    assert_eq!(error.code, SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
}

#[test]
fn a_view_above_follows_the_order_of_one_that_is_replaced() {
    let mut database = stories();
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW votes AS SELECT id, ups, downs FROM stories";
    database.run("CREATE VIEW first AS SELECT id FROM votes LIMIT 1").unwrap();
    for (order, first) in [("ups", "2"), ("downs", "1")] {
        database.run(&format!("{replace} ORDER BY {order}")).unwrap();
        assert_eq!(database.run("SELECT * FROM first").unwrap(), [first]);
    }
}

#[test]
fn a_column_added_to_a_view_beneath_captures_no_name() {
    let mut database = stories();
    for sql in [
        "CREATE VIEW ids AS SELECT id FROM stories",
        "CREATE VIEW everything AS SELECT * FROM ids",
        "CREATE VIEW liked AS SELECT id FROM stories WHERE EXISTS (SELECT FROM ids WHERE ups > 0)",
        "CREATE OR REPLACE VIEW ids AS SELECT id, 0 AS ups FROM stories",
    ] {
        database.run(sql).unwrap();
    }
    assert_eq!(database.run("SELECT * FROM liked").unwrap(), ["1"]);
    assert_eq!(database.run("SELECT * FROM everything ORDER BY id").unwrap(), ["1", "2"]);
}

#[test]
fn an_alias_list_goes_on_naming_the_same_columns() {
    let mut database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int); INSERT INTO t VALUES (1, 2, 3, 4);
         CREATE VIEW v AS SELECT w, y FROM t s (w, x, y);
         ALTER TABLE t DROP a; ALTER TABLE t ALTER id TYPE bigint",
    );
    assert_eq!(database.run("SELECT * FROM v").unwrap(), ["1|3"]);
}

#[test]
fn a_regclass_in_a_definition_outlives_a_renaming() {
    let mut database = Database::after(
        "CREATE SEQUENCE s START 5; CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s'));
         CREATE VIEW v AS SELECT id, 't'::regclass::oid::int8 AS oid FROM t;
         ALTER SEQUENCE s RENAME TO old; CREATE SEQUENCE s START 900; ALTER TABLE t RENAME TO u;
         ALTER TABLE u ALTER id TYPE bigint; INSERT INTO u DEFAULT VALUES",
    );
    assert_eq!(database.run("SELECT id FROM v WHERE oid = 'u'::regclass::oid").unwrap(), ["5"]);
}

/// Each view shows post 1 alone. Every other body is no number, so that a cast of it would fail.
#[test]
fn no_expression_of_a_reader_meets_a_row_that_a_view_hides() {
    let views = [
        "SELECT id, body FROM posts WHERE shown",
        "SELECT p.id, body FROM posts p JOIN users u ON u.id = author WHERE NOT private",
        "SELECT id, body FROM posts WHERE author IN (SELECT id FROM users WHERE NOT private)",
        "SELECT id, body FROM posts WHERE NOT EXISTS (SELECT FROM users WHERE id = author AND private)",
        "SELECT id, body FROM posts GROUP BY id, body HAVING min(author) = 1",
        "SELECT id, body FROM posts, generate_series(author, 1)",
        "SELECT id, body FROM (SELECT *, row_number() OVER (PARTITION BY body ORDER BY id) AS n \
         FROM (SELECT * FROM posts UNION ALL SELECT * FROM posts WHERE id = 1) s) s WHERE n = 2",
        "SELECT id, body FROM posts WHERE shown UNION ALL SELECT id, body FROM posts WHERE author < 0",
    ];
    let reads = [
        "SELECT id FROM v WHERE body::int > 0",
        "SELECT id FROM v WHERE id IN (1, 2, 3) AND body::int > 0",
        "SELECT id FROM v WHERE CASE WHEN body = '123' THEN true ELSE 1 / (id - id) = 0 END",
        "SELECT id FROM (SELECT id, body::int AS n FROM v) s WHERE n > 0",
        "SELECT min(id) FROM v WHERE body::int > 0",
        "SELECT min(id) FROM v HAVING sum(body::int) > 0",
        "SELECT id FROM v ORDER BY body::int LIMIT 1",
        "SELECT id FROM v JOIN (VALUES (123), (5)) s (n) ON n = body::int",
        "SELECT id FROM (VALUES (1)) s (n) LEFT JOIN v ON body::int > 0",
        "SELECT n FROM (VALUES (1)) s (n) WHERE EXISTS (SELECT FROM v WHERE body::int > n)",
        "SELECT n FROM (VALUES (1)) s (n) WHERE 123 IN (SELECT body::int FROM v)",
        "SELECT (SELECT id FROM v WHERE body::int > 0)",
        "SELECT id FROM (VALUES (1)) s (n), LATERAL (SELECT * FROM v WHERE body::int > n LIMIT 1) l",
        "WITH w AS (SELECT * FROM v) SELECT a.id FROM w a JOIN w b USING (id) WHERE b.body::int > 0",
        "SELECT id FROM through WHERE body::int > 0",
        "SELECT id FROM numbers WHERE n > 0",
    ];
    for (view, kind) in views.iter().cartesian_product(["VIEW", "MATERIALIZED VIEW"]) {
        let mut database = Database::after(&format!(
            "CREATE TABLE users (id int PRIMARY KEY, private bool);
             CREATE TABLE posts (id int PRIMARY KEY, author int, body text, shown bool);
             INSERT INTO users VALUES (1, false), (2, true);
             INSERT INTO posts VALUES (1, 1, '123', true), (2, 2, 'x', false), (3, 2, 'y', NULL);
             CREATE {kind} v AS {view};
             CREATE VIEW through AS SELECT * FROM v;
             CREATE VIEW numbers AS SELECT id, body::int AS n FROM v"
        ));
        // Once a transaction has written to a table, the store no longer filters its rows.
        for write in ["BEGIN", "INSERT INTO posts VALUES (4, 2, 'z', NULL)"] {
            database.run(write).unwrap();
            for read in reads {
                let rows = database.run(read).map_err(|error| error.to_string());
                assert_eq!(rows, Ok(vec!["1".to_owned()]), "{read}, of {kind} {view}");
            }
            // Whether a constant fails must not depend on a hidden row either.
            let probe = "SELECT id FROM v WHERE body = 'y' AND id = 1 / 0";
            assert_eq!(database.run(probe), Ok(Vec::new()), "{kind} {view}");
        }
    }
}

/// Running out of room or of fuel is an error too, and must not depend on a hidden row.
#[test]
fn a_costly_test_tells_nothing_of_a_hidden_row() {
    let database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, body text, shown bool);
         INSERT INTO posts VALUES (1, 'a', true), (2, 'x', NULL), (3, 'y' || repeat(' ', 100000), NULL);
         CREATE VIEW v AS SELECT id, body FROM posts WHERE shown",
    );
    let outcome = |guess: &str, element: &str, count: usize| {
        let costly = format!("ARRAY[{}] IS NULL", vec![element; count].join(", "));
        let sql = format!("SELECT id FROM v WHERE CASE WHEN body > '{guess}' THEN {costly} END");
        let Statement::Query { query, .. } = bind(&sql, database.snapshot.catalog()).unwrap()
        else {
            unreachable!()
        };
        let params = [Value::text("x".repeat(1 << 20))];
        let rows = block_on(database.snapshot.begin().query(&query, &Context::new(&params, 0)));
        rows.and_then(|rows| block_on(rows.try_concat())).map_err(|error| error.code)
    };
    for (element, count) in [("body", 2000), ("$1", 200)] {
        assert_eq!(outcome("m", element, count), outcome("z", element, count), "{element}");
    }
}

/// Plain comparisons cost more the larger the row's values are.
#[test]
fn a_large_hidden_value_does_not_show_in_what_it_costs_to_compare() {
    let mut database = Database::after(
        "CREATE TABLE users (id int PRIMARY KEY, private bool);
         CREATE TABLE posts (id int PRIMARY KEY, author int, doc jsonb, n numeric, body text);
         INSERT INTO users VALUES (1, false), (2, true);
         INSERT INTO posts VALUES (1, 1, '1', 1, 'a'),
             (2, 2, to_jsonb(repeat('x', 8000000)), repeat('9', 20000)::numeric, repeat('x', 8000000));
         CREATE VIEW v AS SELECT p.* FROM posts p JOIN users u ON u.id = author WHERE NOT private",
    );
    let list = |count, item: &dyn Fn(usize) -> String, by| (1..=count).map(item).join(by);
    for test in [
        list(100, &|n| format!("doc > '{n}'"), " OR "),
        list(100, &|n| format!("doc <> '\"{n}\"'"), " AND "),
        format!("n IN ({})", list(3000, &|n| format!("{n}.5"), ", ")),
        (0..20).fold("body".to_owned(), |inner, _| {
            format!("CASE WHEN coalesce(body, '') = {inner} THEN body END")
        }) + " = ''",
    ] {
        let rows = database.run(&format!("SELECT id FROM v WHERE {test}"));
        assert_eq!(rows.map(drop).map_err(|error| error.code), Ok(()), "{}", &test[..40]);
    }
}

/// A test of few nodes can pass those limits too, given large parameters.
#[test]
fn a_large_parameter_tells_nothing_of_a_hidden_row() {
    let database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, body text, doc jsonb, shown bool);
         INSERT INTO posts VALUES (1, 'a', '1', true), (2, 'x', to_jsonb(repeat('x', 9000)), NULL);
         CREATE VIEW v AS SELECT id, body, doc FROM posts WHERE shown",
    );
    let (long, zero) = ("x".repeat(20_000_000), Value::from(Json::Number(0.into())));
    let zeros = |count| Value::from(vec![zero.clone(); count]);
    let document = Value::from(Json::String(long[..1_000_000].into()));
    for (costly, params) in [
        ("ARRAY[body, $1, $1, $1, $1] IS NULL", vec![Value::text(&long)]),
        ("body IN ($1, $1, $1, $1)", vec![Value::text(&long)]),
        ("$1::jsonb = ANY ($2)", vec![document, zeros(1000)]),
        ("doc = ANY ($1)", vec![zeros(100_000)]),
    ] {
        let outcome = |guess: &str| {
            let sql = format!("SELECT id FROM v WHERE body > '{guess}' AND {costly}");
            let Statement::Query { query, .. } = bind(&sql, database.snapshot.catalog()).unwrap()
            else {
                unreachable!()
            };
            let rows = block_on(database.snapshot.begin().query(&query, &Context::new(&params, 0)));
            rows.and_then(|rows| block_on(rows.try_concat())).map_err(|error| error.code)
        };
        assert_eq!(outcome("m"), outcome("z"), "{costly}");
    }
}

#[test]
fn a_new_stored_table_does_not_copy_the_aggregates_of_one_that_its_view_shares() {
    let mut database = tallies();
    let view = "CREATE MATERIALIZED VIEW totals WITH (key = 'id') AS SELECT id,
                  (SELECT count(*) FROM votes WHERE story = id) AS n,
                  (SELECT sum(weight) FROM votes WHERE story = id) AS total FROM stories";
    database.run("CREATE TABLE stories (id int PRIMARY KEY)").unwrap();
    database.run(view).unwrap();
    let catalog = database.snapshot.catalog();
    let stored = catalog
        .derived_from(catalog.table_named(weir_plan::NamespaceId::PUBLIC, "votes").unwrap().id)
        .iter();
    let counts = stored.filter_map(|&id| match catalog.table(id)?.derivation.as_deref()? {
        Derivation::Groups(groups) => Some(groups.aggregates.len()),
        Derivation::Join(_) | Derivation::Pairs(_) => None,
    });
    assert_eq!(counts.collect_vec(), [2, 1]);
}

#[test]
fn no_test_of_a_reader_has_a_view_fail_on_a_row_that_it_hides() {
    let mut database = Database::after(
        "CREATE TABLE kinds (id int PRIMARY KEY, public bool); INSERT INTO kinds VALUES (1, true), (2, false);
        CREATE TABLE attributes (id int PRIMARY KEY, kind int, value text);
        INSERT INTO attributes VALUES (1, 1, '42'), (2, 2, 'secret');
        CREATE MATERIALIZED VIEW scores WITH (key = 'id') AS
          SELECT id, (SELECT max(value::int) FROM attributes WHERE kind = k.id) AS n FROM kinds k WHERE public;
        CREATE VIEW plain AS
          SELECT id, (SELECT max(value::int) FROM attributes WHERE kind = k.id) AS n FROM kinds k WHERE public",
    );
    for view in ["scores", "plain"] {
        for (rest, count) in [
            ("WHERE n = 42", 1),
            ("WHERE n > 0", 1),
            ("WHERE n IN (1, 42) OR id = 2", 1),
            ("WHERE id = 2", 0),
            ("WHERE id IN (1, 2)", 1),
            ("WHERE id > 0", 1),
            ("WHERE id IN (1, 2) AND n IS NOT NULL", 1),
            ("WHERE n > 0 ORDER BY n DESC LIMIT 1", 1),
            ("JOIN (VALUES (42)) v (n) USING (n)", 1),
            ("WHERE n IN (SELECT id + 41 FROM kinds)", 1),
        ] {
            let rows = database.run(&format!("SELECT id FROM {view} {rest}"));
            assert_eq!(rows.map(|it| it.len()), Ok(count), "{view} {rest}");
        }
    }
}

#[test]
fn a_read_starts_from_the_right_of_a_views_outer_join_if_that_can_reveal_nothing() {
    let mut database = Database::after(
        "CREATE TABLE users (id int PRIMARY KEY, active bool);
        CREATE TABLE orders (id int PRIMARY KEY, buyer int, state text); CREATE INDEX ON orders (buyer);
        INSERT INTO users SELECT g, true FROM generate_series(1, 500) g;
        INSERT INTO orders SELECT g, g, '1' FROM generate_series(1, 500) g",
    );
    for (nth, rest) in
        ["lower(state) <> 'void' WHERE active", "state::int > 0", "o.id * 2 > 0"].iter().enumerate()
    {
        let query =
            format!("SELECT o.id FROM users u LEFT JOIN orders o ON buyer = u.id AND {rest}");
        database.run(&format!("CREATE VIEW listing{nth} AS {query}")).unwrap();
        database.snapshot.take_cost();
        let rows = database.run(&format!("SELECT id FROM listing{nth} WHERE id = 9"));
        assert_eq!(rows, Ok(vec!["9".to_owned()]));
        let (_, rows_read) = database.snapshot.take_cost();
        assert!(rows_read < 10, "{rest}: {rows_read} rows were read");
    }
}

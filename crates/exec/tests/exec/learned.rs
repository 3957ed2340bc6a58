//! What is built for a wasteful read must not change any answer, nor show a row that a view hides.

use itertools::Itertools;
use weir_exec::Explanation;
use weir_plan::Query;
use weir_sql::Statement;

use crate::database::{Database, bind};
use crate::shapes::learn;

pub fn query(database: &Database, sql: &str) -> Query {
    match bind(sql, database.snapshot.catalog()).unwrap() {
        Statement::Query { query, .. } => query,
        _ => panic!("{sql} is no query"),
    }
}

fn explain(database: &Database, sql: &str) -> Explanation {
    let query = query(database, sql);
    Explanation::of(&query.plan, &query.order, database.snapshot.catalog()).unwrap()
}

/// Learns all that there is to learn of `read`, and checks that it gives `rows` before and after.
fn check(database: &mut Database, read: &str, rows: &[&str]) {
    assert_eq!(database.run(read).unwrap(), rows, "{read}");
    for _ in 0..2 {
        let plan = query(database, read).plan;
        learn(database, &plan);
        assert_eq!(database.run(read).unwrap(), rows, "{read}, once learned");
    }
    assert!(!explain(database, read).stored.is_empty(), "{read} reads no stored table");
}

#[test]
fn a_group_whose_only_rows_in_range_are_its_own_does_not_exist() {
    let mut database = Database::after(
        "CREATE TABLE members (id int PRIMARY KEY, room int, last_read int);
         CREATE TABLE messages (id int PRIMARY KEY, room int, author int, body text);
         INSERT INTO members VALUES (1, 1, 0), (2, 1, 1), (3, 2, 0);
         INSERT INTO messages VALUES (1, 1, 1), (2, 1, 2), (3, 2, 3);
         CREATE MATERIALIZED VIEW unread WITH (key = 'id') AS
           SELECT m.id, count(g.body) AS n FROM members m
           JOIN messages g ON g.room = m.room AND g.id > m.last_read AND g.author <> m.id GROUP BY m.id",
    );
    check(&mut database, "SELECT * FROM unread WHERE id = 1", &["1|0"]);
    check(&mut database, "SELECT * FROM unread WHERE id = 2", &[]);
    check(&mut database, "SELECT * FROM unread WHERE id = 3", &[]);
}

#[test]
fn a_ranking_tests_a_column_that_its_partner_has_under_two_names() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, topic int, author int);
         CREATE TABLE authors (id int PRIMARY KEY, karma int);
         INSERT INTO authors VALUES (1, 1), (2, 3), (3, 9);
         INSERT INTO posts SELECT g, 1, g FROM generate_series(1, 4) g;
         CREATE MATERIALIZED VIEW shown WITH (key = 'topic') AS
           SELECT p.id, topic, y FROM posts p
           LEFT JOIN (SELECT id, karma AS x, karma AS y FROM authors) a ON a.id = p.author
           WHERE x IS DISTINCT FROM 3 AND coalesce(y, 0) < 5",
    );
    let read = "SELECT id FROM shown WHERE topic = 1 ORDER BY id DESC LIMIT 3";
    check(&mut database, read, &["4", "1"]);
}

#[test]
fn no_error_tells_of_a_row_that_only_a_ranking_hides() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, topic int, secret int, is_hidden bool);
         CREATE TABLE reports (id int PRIMARY KEY, post int);
         CREATE TABLE removals (id int PRIMARY KEY, post int);
         INSERT INTO posts SELECT g, 1, g, g = 1 FROM generate_series(1, 4) g;
         INSERT INTO reports VALUES (1, 2);
         INSERT INTO removals VALUES (1, 3);
         CREATE MATERIALIZED VIEW shown WITH (key = 'topic') AS
           SELECT id, topic, secret FROM posts p WHERE NOT is_hidden
           AND NOT EXISTS (SELECT FROM reports WHERE post = p.id)
           AND NOT EXISTS (SELECT FROM removals WHERE post = p.id)",
    );
    check(&mut database, "SELECT id FROM shown WHERE topic = 1 ORDER BY secret LIMIT 3", &["4"]);
    for secret in 1..=3 {
        let probe = format!(
            "SELECT id FROM shown WHERE id IN (1, 2, 3, 4) AND 9 / (secret - {secret}) > 0"
        );
        assert_eq!(database.run(&probe).unwrap(), ["4"]);
    }
}

#[test]
fn a_ranking_is_added_beside_a_partition_of_very_many_columns() {
    let columns = (0..30).map(|nth| format!("c{nth}")).collect_vec();
    let (list, typed) = (columns.join(", "), columns.join(" int, "));
    let mut database = Database::after(&format!(
        "CREATE TABLE events (id int PRIMARY KEY, at int NOT NULL, {typed} int);
         CREATE TABLE kinds (id int PRIMARY KEY, name text);
         INSERT INTO events (id, at, c0) VALUES (1, 5, 1), (2, 6, 1);
         INSERT INTO kinds VALUES (1, 'A');
         CREATE MATERIALIZED VIEW latest WITH (key = 'name') AS
           SELECT lower(name) AS name, at FROM kinds k JOIN
           (SELECT DISTINCT ON ({list}) * FROM events ORDER BY {list}, at DESC) e ON e.c0 = k.id
           ORDER BY at DESC"
    ));
    let read = "SELECT at FROM latest WHERE name = 'a' ORDER BY at DESC LIMIT 3";
    check(&mut database, read, &["6"]);
}

#[test]
fn a_view_that_is_joined_to_a_system_table_can_be_explained() {
    let database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, k int, x int);
         CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT * FROM t",
    );
    for key in ["k", "id"] {
        let from = format!("pg_class c JOIN v ON v.{key} = c.relnatts");
        explain(&database, &format!("SELECT relname, x, count(*) FROM {from} GROUP BY 1, 2"));
    }
}

fn ranked_scores() -> Database {
    Database::after(
        "CREATE TABLE scores (id int PRIMARY KEY, points int NOT NULL);
         INSERT INTO scores VALUES (1, 10), (2, 20);
         CREATE MATERIALIZED VIEW v WITH (key = 'id') AS SELECT * FROM scores;
         CREATE MATERIALIZED VIEW ranks WITH (key = 'id') AS
           SELECT id, rank() OVER (ORDER BY points) FROM scores",
    )
}

#[test]
fn an_aggregate_that_is_taken_apart_draws_its_random_rows_once() {
    for read in [
        "SELECT min(x), max(x) FROM (SELECT random() AS x FROM v UNION ALL SELECT 1) s",
        "SELECT x, count(*) FROM (SELECT (random() * 99)::int AS x) s JOIN v ON points < x GROUP BY x",
    ] {
        let steps = explain(&ranked_scores(), read).steps;
        assert_eq!(steps.matches("random()").count(), 1, "{steps}");
    }
}

#[test]
fn a_plan_does_not_multiply_with_each_aggregate_that_is_taken_apart() {
    let mut database = ranked_scores();
    let nested = (0..8).fold("SELECT id AS a, points AS b FROM v".to_owned(), |inner, _| {
        let rows = format!("({inner} UNION ALL SELECT 1, 1) s");
        format!("SELECT max(a) + min(b) AS a, min(a) + max(b) AS b FROM {rows}")
    });
    let steps = explain(&database, &nested).steps.lines().count();
    assert!(steps < 20_000, "{steps} steps");
    assert_eq!(database.run(&nested).unwrap(), ["10|28"]);
}

/// The second stage of such a sum adds exact parts, or counts, and may itself be taken in two stages.
#[test]
fn floats_are_summed_in_more_than_two_stages() {
    let mut database = Database::after(
        "CREATE TABLE products (id int PRIMARY KEY, category int, weight float8);
         CREATE TABLE items (id int PRIMARY KEY, product int, price int);
         CREATE TABLE reviews (id int PRIMARY KEY, product int, stars int);
         INSERT INTO products VALUES (1, 1, 0.5), (2, 1, '-0');
         INSERT INTO items VALUES (1, 1, 3), (2, 1, 4), (3, 2, 5);
         INSERT INTO reviews VALUES (1, 1, 1), (2, 1, 2);
         CREATE MATERIALIZED VIEW totals WITH (key = 'category') AS
           SELECT category, p.id, sum(weight) AS weight, avg(weight), sum(price) AS price FROM products p
           LEFT JOIN items i ON i.product = p.id LEFT JOIN reviews r ON r.product = p.id GROUP BY p.id",
    );
    let read = "SELECT id, weight, price FROM totals WHERE category = 1 ORDER BY id";
    check(&mut database, read, &["1|2|14", "2|-0|5"]);
    check(&mut database, "SELECT avg FROM totals WHERE category = 1 AND id = 1", &["0.5"]);
}

/// An aggregate may be moved beneath the join that hides a row.
#[test]
fn no_error_of_an_aggregate_tells_of_a_row_that_a_join_hides() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, topic int, secret int);
         CREATE TABLE drafts (id int PRIMARY KEY, topic int, secret int);
         CREATE TABLE replies (id int PRIMARY KEY, post int);
         CREATE TABLE approvals (id int PRIMARY KEY, post int);
         CREATE TABLE released (id int PRIMARY KEY);
         INSERT INTO posts VALUES (1, 1, 1), (2, 1, 7);
         INSERT INTO replies VALUES (1, 1), (2, 2), (3, 2);
         INSERT INTO approvals VALUES (1, 1);
         INSERT INTO released VALUES (1);
         CREATE MATERIALIZED VIEW repeated WITH (key = 'topic') AS SELECT p.* FROM posts p
           JOIN replies r ON r.post = p.id JOIN approvals a ON a.post = p.id;
         CREATE MATERIALIZED VIEW united WITH (key = 'topic') AS SELECT p.*
           FROM (SELECT * FROM posts UNION ALL SELECT * FROM drafts) p JOIN released USING (id)",
    );
    let read = |view: &str, value: &str| {
        format!("SELECT id, {value}, count(*) FROM {view} WHERE topic = 1 GROUP BY id")
    };
    check(&mut database, &read("repeated", "max(secret)"), &["1|1|1"]);
    for view in ["repeated", "united"] {
        for value in [
            "max(1 / (secret - 7) + 1)",
            "count(*) FILTER (WHERE 1 / (secret - 7) = 0)",
            "sum(CASE WHEN secret = 7 THEN 9e131071 ELSE 1 END)",
        ] {
            let read = read(view, value);
            assert_eq!(database.run(&read).unwrap(), ["1|1|1"], "{read}");
        }
    }
}

/// Each row would otherwise read all the rows between itself and its neighbour.
#[test]
fn rows_are_numbered_if_their_neighbours_are_far_or_all_are_wanted() {
    let database = Database::after(
        "CREATE TABLE readings (id int PRIMARY KEY, site int, value int);
         CREATE MATERIALIZED VIEW near WITH (key = 'site') AS
           SELECT site, id, lag(value, 2) OVER (PARTITION BY site ORDER BY id) FROM readings;
         CREATE MATERIALIZED VIEW far WITH (key = 'site') AS
           SELECT site, id, lag(value, 5000) OVER (PARTITION BY site ORDER BY id) FROM readings",
    );
    let is_numbered = |sql: &str| explain(&database, sql).steps.contains("Window (lag");
    assert!(!is_numbered("SELECT * FROM near WHERE site = 1 ORDER BY id LIMIT 9000"));
    assert!(is_numbered("SELECT * FROM far WHERE site = 1 ORDER BY id LIMIT 9000"));
    assert!(is_numbered("SELECT sum(lag) FROM near WHERE site = 1"));
}

#[test]
fn a_partition_is_not_numbered_again_for_each_of_its_rows() {
    let database = Database::after(
        "CREATE TABLE readings (id int PRIMARY KEY, site int, sensor int, value int);
         CREATE MATERIALIZED VIEW shown WITH (key = 'site') AS SELECT * FROM readings",
    );
    let read = "SELECT lag(value) OVER (PARTITION BY sensor ORDER BY id) FROM shown WHERE site = 1";
    let steps = explain(&database, read).steps;
    assert!(steps.matches("Scan").count() == 1 && !steps.contains("by lookups"), "{steps}");
}

#[test]
fn a_read_with_a_literal_key_looks_its_neighbours_up() {
    let database = Database::after(
        "CREATE TABLE readings (id int PRIMARY KEY, site int, value int);
         CREATE MATERIALIZED VIEW shown WITH (key = 'site') AS SELECT * FROM readings",
    );
    for key in ["$1", "1"] {
        let rows = format!("SELECT lag(value) OVER (ORDER BY id) FROM shown WHERE site = {key}");
        let steps = explain(&database, &format!("{rows} ORDER BY id LIMIT 3")).steps;
        assert!(!steps.contains("numbered"), "{steps}");
    }
}

#[test]
fn no_error_of_a_list_of_distinct_values_tells_of_a_row_that_a_join_hides() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, author int, topic int, title text);
         CREATE TABLE released (name int PRIMARY KEY);
         INSERT INTO posts VALUES (1, 1, 1, 'shown'), (2, 2, 2, 'hidden'), (3, 2, 2, 'too');
         INSERT INTO released VALUES (1);
         CREATE MATERIALIZED VIEW shown WITH (key = 'author') AS SELECT * FROM posts JOIN released ON name = topic",
    );
    let read = |value| format!("SELECT {value} FROM shown WHERE author = 2 GROUP BY topic");
    check(&mut database, &read("count(DISTINCT title)"), &[]);
    assert_eq!(database.run(&read("string_agg(DISTINCT title, (1 / 0)::text)")), Ok(Vec::new()));
}

/// A reader's many harmless tests could leave no room for those of the view, which would then be tried last.
#[test]
fn no_error_tells_of_a_row_that_one_branch_of_an_or_hides() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, a int, b int, c int, secret int);
         CREATE INDEX ON posts (a); CREATE INDEX ON posts (b); CREATE INDEX ON posts (c);
         INSERT INTO posts VALUES (1, 0, 0, 1, 1), (2, 0, 0, 1, 7);
         CREATE MATERIALIZED VIEW shown AS SELECT * FROM posts WHERE a = 1 OR a = 2 OR b = 1 OR b = 2 OR c = 1 AND secret <> 7",
    );
    for count in [0, 250, 400] {
        let harmless = (0..count).map(|n| format!("id IS DISTINCT FROM {} AND ", n + 9)).join("");
        let read = format!("SELECT id FROM shown WHERE {harmless} 1 / (secret - 7) = 0");
        assert_eq!(database.run(&read), Ok(vec!["1".to_owned()]), "{count}");
    }
}

#[test]
fn no_error_tells_of_a_row_that_a_branch_hides_after_an_outer_join() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, a int, b int, secret int);
         CREATE INDEX ON posts (a); CREATE INDEX ON posts (b);
         CREATE TABLE bans (post int PRIMARY KEY, level int);
         INSERT INTO posts VALUES (1, 1, 0, 6), (2, 1, 0, 7); INSERT INTO bans VALUES (2, 5);
         CREATE MATERIALIZED VIEW shown AS SELECT posts.* FROM posts LEFT JOIN bans ON post = id
           WHERE a = 1 AND level IS NULL OR b = 1 AND post IS NULL",
    );
    let read = "SELECT id FROM shown WHERE 1 / (secret - 7) = -1";
    assert!(explain(&database, read).steps.contains("Union"));
    assert_eq!(database.run(read), Ok(vec!["1".to_owned()]));
}

#[test]
fn no_error_of_what_is_joined_to_a_view_tells_of_a_row_that_it_hides() {
    for kind in ["", "MATERIALIZED"] {
        let mut database = Database::after(&format!(
            "CREATE TABLE posts (id int PRIMARY KEY, topic int, secret int);
             CREATE TABLE released (name int PRIMARY KEY);
             CREATE TABLE numbers (n int PRIMARY KEY);
             INSERT INTO posts VALUES (1, 1, 1), (2, 2, 7); INSERT INTO released VALUES (1);
             INSERT INTO numbers SELECT generate_series(1, 9);
             CREATE {kind} VIEW shown AS SELECT posts.* FROM posts JOIN released ON name = topic;
             CREATE {kind} VIEW shares AS SELECT n, 1 / (n - 7) AS share FROM numbers"
        ));
        for read in [
            "* FROM numbers JOIN shown ON n = secret WHERE 1 / (n - 7) = 0 AND",
            "* FROM shown JOIN numbers ON n = secret WHERE 1 / (n - 7) = 0 AND",
            "* FROM shares JOIN shown ON n = secret WHERE",
            "* FROM (SELECT n, 1 / (n - 7) FROM numbers) m JOIN shown ON n = secret WHERE",
            "DISTINCT ON (id, secret) * FROM shown JOIN numbers ON n = secret WHERE 1 / (n - 7) = 0 AND",
        ] {
            let read = format!("SELECT {read} id = 2");
            assert_eq!(database.run(&read), Ok(Vec::new()), "{kind}: {read}");
        }
    }
}

#[test]
fn no_overflow_of_a_sum_that_is_joined_to_a_view_tells_of_a_row_that_it_hides() {
    for kind in ["", "MATERIALIZED"] {
        let mut database = Database::after(&format!(
            "CREATE TABLE posts (id int PRIMARY KEY, topic int, secret int);
             CREATE TABLE releases (id int PRIMARY KEY, name int);
             INSERT INTO posts VALUES (1, 1, 1), (2, 2, 7); INSERT INTO releases VALUES (1, 1);
             CREATE {kind} VIEW shown AS SELECT posts.* FROM posts JOIN releases ON name = topic"
        ));
        for large in ["1e308::float8", "9e131071", "interval '170000000 years'"] {
            let mut outcome = |guess: i32| {
                database.run(&format!(
                    "WITH terms (n, x) AS (VALUES ({guess}, {large}), ({guess}, {large}))
                     SELECT * FROM shown JOIN (SELECT n, sum(x) FROM terms GROUP BY n) sums
                       ON n = secret WHERE id = 2"
                ))
            };
            assert_eq!(outcome(7), outcome(8), "{kind}: {large}");
        }
    }
}

#[test]
fn a_panic_of_the_planner_fails_only_its_statement() {
    let mut database = Database::after("CREATE TABLE posts (id int PRIMARY KEY)");
    let mut broken = query(&database, "SELECT * FROM posts");
    broken.plan = broken.plan.select([7]);
    let outcome =
        crate::differential::rows_of(&database.snapshot.begin(), &broken, &Default::default());
    assert_eq!(outcome.unwrap_err().code, weir_types::SqlState::INTERNAL_ERROR);
    assert!(!weir_types::panics::is_contained(std::panic::Location::caller()));
    assert_eq!(database.run("SELECT * FROM posts"), Ok(Vec::new()));
}

#[test]
fn a_learned_count_of_a_key_reads_only_that_key() {
    let mut database = Database::after(
        "CREATE TABLE users (id int PRIMARY KEY);
         CREATE TABLE issues (id int PRIMARY KEY, repo int, author int, state int);
         INSERT INTO users SELECT generate_series(1, 500);
         INSERT INTO issues SELECT g, g / 2, g, 0 FROM generate_series(1, 500) g;
         CREATE MATERIALIZED VIEW listed WITH (key = 'repo') AS
           SELECT i.* FROM issues i JOIN users u ON u.id = i.author",
    );
    let read = "SELECT state, count(*) FROM listed WHERE repo = 7 GROUP BY state";
    check(&mut database, read, &["0|2"]);
    database.snapshot.take_upquery_cost();
    assert_eq!(database.run(&read.replace('7', "8")).unwrap(), ["0|2"]);
    assert!((1..10).contains(&database.snapshot.take_upquery_cost().1));
}

#[test]
fn sibling_subqueries_share_their_stored_groups() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, parent int);
         INSERT INTO posts VALUES (1, NULL), (2, 1), (3, 1);
         CREATE MATERIALIZED VIEW threads WITH (key = 'id') AS
           SELECT id, (SELECT count(*) FROM posts r WHERE r.parent = p.id) AS replies,
                  (SELECT max(id) FROM posts r WHERE r.parent = p.id) AS last FROM posts p",
    );
    assert_eq!(database.run("SELECT * FROM threads WHERE id = 1").unwrap(), ["1|2|3"]);
    assert_eq!(database.snapshot.catalog().stored_tables().count(), 1);
}

#[test]
fn until_a_read_is_learned_it_looks_up_only_the_columns_that_it_gives() {
    let mut database = Database::after(
        "CREATE TABLE posts (id int PRIMARY KEY, board int, score int);
         CREATE TABLE pins (post int PRIMARY KEY, note text);
         INSERT INTO posts SELECT g, 1, g FROM generate_series(1, 50) g;
         INSERT INTO pins SELECT id, 'n' || id FROM posts;
         CREATE MATERIALIZED VIEW listed WITH (key = 'board') AS
           SELECT p.*, upper(note) AS note FROM posts p LEFT JOIN pins ON post = id",
    );
    for (read, row) in [
        ("SELECT note FROM listed WHERE board = 1 ORDER BY score DESC LIMIT 1 OFFSET 2", "N48"),
        ("SELECT sum(score) FROM listed WHERE board = 1", "1275"),
    ] {
        database.snapshot.take_cost();
        assert_eq!(database.run(read).unwrap(), [row]);
        let (_, rows) = database.snapshot.take_cost();
        assert!(rows < 60, "{read} read {rows} rows");
    }
}

#[test]
fn a_replaced_view_and_those_above_it_keep_what_they_have_learned() {
    let tally = |columns| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW tally WITH (key = 'topic') AS
               SELECT {columns} FROM posts p LEFT JOIN votes v ON v.post = p.id GROUP BY p.id"
        )
    };
    let mut database = Database::after(&format!(
        "CREATE TABLE posts (id int PRIMARY KEY, topic int, author int);
         CREATE TABLE votes (id int PRIMARY KEY, post int, weight int);
         INSERT INTO posts SELECT g, 1, 5 FROM generate_series(1, 4) g;
         INSERT INTO votes VALUES (1, 2, 1), (2, 2, 1), (3, 4, 5);
         {};
         CREATE MATERIALIZED VIEW authored WITH (key = 'author') AS SELECT id, author, score FROM tally",
        tally("p.id, topic, author, count(v.id) AS score")
    ));
    let reads = ["tally WHERE topic = 1", "authored WHERE author = 5"]
        .map(|rows| format!("SELECT id FROM {rows} ORDER BY score DESC, id LIMIT 2"));
    reads.iter().for_each(|read| check(&mut database, read, &["2", "4"]));

    let columns = "coalesce(sum(weight), 0) AS score, 0 AS spare, author, topic, p.id";
    database.run(&tally(columns)).unwrap();
    for read in &reads {
        assert_eq!(database.run(read).unwrap(), ["4", "2"]);
        let (plan, before) = (query(&database, read).plan, database.snapshot.catalog().clone());
        learn(&mut database, &plan);
        assert_eq!(
            database.snapshot.catalog().indexes().count(),
            before.indexes().count(),
            "{read}"
        );
    }
}

#[test]
fn another_aggregate_in_a_view_builds_nothing_for_the_views_above_it() {
    let tally = |more| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW tally WITH (key = 'id') AS
               SELECT p.id, topic, count(v.id) AS score {more} FROM posts p LEFT JOIN votes v ON v.post = p.id GROUP BY p.id"
        )
    };
    let mut database = Database::after(&format!(
        "CREATE TABLE posts (id int PRIMARY KEY, topic int);
         CREATE TABLE votes (id int PRIMARY KEY, post int, weight int);
         -- One that Weir made would lack the weight at first, and be widened.
         CREATE INDEX ON votes (post);
         INSERT INTO posts SELECT g, 1 FROM generate_series(1, 4) g;
         INSERT INTO votes VALUES (1, 2, 1), (2, 2, 1), (3, 4, 5);
         {};
         CREATE MATERIALIZED VIEW best WITH (key = 'topic') AS SELECT id, topic, score FROM tally ORDER BY score DESC, id",
        tally("")
    ));
    let read = "SELECT id FROM best WHERE topic = 1 LIMIT 2";
    let used = |database: &Database| {
        let best = database.snapshot.catalog().views().find(|view| view.name == "best").unwrap();
        best.readers[0].indexes.clone()
    };
    let before = used(&database);
    // Nor does it matter to them that the new column fails for some posts.
    database.run(&tally(", 1 / coalesce(sum(weight), 0) AS lightness")).unwrap();
    assert_eq!(used(&database), before);
    assert_eq!(database.run(read).unwrap(), ["2", "4"]);
}

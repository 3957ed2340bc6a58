//! What statements ask of the store, and how much memory they take.

use std::sync::Arc;

use weir_exec::{Budget, Transaction};
use weir_expr::Context;
use weir_sql::Statement;
use weir_types::SqlState;

use crate::blocking::block_on;
use crate::database::{Database, bind};

fn stories() -> Database {
    Database::after(
        "CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE);
         CREATE TABLE stories (id int PRIMARY KEY, author int REFERENCES users, score int);
         CREATE TABLE votes (voter int, story int, PRIMARY KEY (voter, story));
         INSERT INTO users SELECT g, 'u' || g FROM generate_series(1, 100) g;
         INSERT INTO stories SELECT g, g % 100 + 1, g FROM generate_series(1, 300) g;
         INSERT INTO votes SELECT g % 100, g / 5 + 1 FROM generate_series(0, 1499) g;
         CREATE MATERIALIZED VIEW tally WITH (key = 'id') AS
           SELECT s.id, s.author, count(v.voter) AS votes
           FROM stories s LEFT JOIN votes v ON v.story = s.id GROUP BY s.id, s.author",
    )
}

/// The requests that `sql` makes, and the rows that the store reads for them.
fn cost(database: &mut Database, sql: &str) -> (usize, usize) {
    database.snapshot.take_cost();
    database.run(sql).unwrap();
    database.snapshot.take_cost()
}

#[test]
fn a_write_by_primary_key_makes_one_request() {
    let mut database = stories();
    for sql in [
        "INSERT INTO users VALUES (101, 'new')",
        "INSERT INTO stories VALUES (301, 1, 0), (302, 2, 0)",
        "UPDATE stories SET score = score + 1 WHERE id = 7",
        "INSERT INTO stories VALUES (7, 8, 0) ON CONFLICT (id) DO UPDATE SET score = 0",
        "DELETE FROM votes WHERE voter = 5 AND story = 1",
    ] {
        assert_eq!(cost(&mut database, sql).0, 1, "{sql}");
    }
}

/// Users who follow each other, with a note on each follow, and 20,000 posts by the last of them.
fn followers() -> Database {
    Database::after(
        "CREATE TABLE users (id int PRIMARY KEY);
         CREATE TABLE follows (
           source int REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE,
           target int REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE,
           PRIMARY KEY (source, target));
         CREATE TABLE notes (id int PRIMARY KEY, source int, target int,
           FOREIGN KEY (source, target) REFERENCES follows ON DELETE SET NULL ON UPDATE CASCADE);
         CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES users);
         INSERT INTO users SELECT generate_series(1, 2001);
         INSERT INTO follows SELECT g, g % 2000 + 1 FROM generate_series(1, 2000) g;
         INSERT INTO notes SELECT source, source, target FROM follows;
         INSERT INTO posts SELECT g, 2001 FROM generate_series(1, 20000) g",
    )
}

#[test]
fn a_cascade_makes_no_request_for_each_row() {
    let database = followers();
    for sql in [
        "DELETE FROM users WHERE id <= 2000",
        // Each follow is moved twice, to a key that no row or event had before.
        "UPDATE users SET id = id + 5000 WHERE id <= 2000",
        "UPDATE users SET id = 2001 - id WHERE id <= 2000",
    ] {
        let (requests, _) = cost(&mut database.copy(), sql);
        println!("{requests} {sql}");
        assert!(requests < 200, "{requests} requests for {sql}");
    }
}

#[test]
fn a_key_that_forbids_a_deletion_reads_few_of_its_rows() {
    let mut database = followers();
    database.snapshot.take_cost();
    let error = database.run("DELETE FROM users WHERE id = 2001").unwrap_err();
    assert_eq!(error.code, SqlState::FOREIGN_KEY_VIOLATION);
    let (_, rows) = database.snapshot.take_cost();
    println!("{rows} rows");
    assert!(rows < 200, "{rows} rows");
}

#[test]
fn what_each_key_notes_of_each_deleted_row_is_on_the_budget() {
    let delete_under = |keys: usize| {
        let keys = "REFERENCES users ON DELETE CASCADE ".repeat(keys);
        let database = Database::after(&format!(
            "CREATE TABLE users (id int PRIMARY KEY);
             CREATE TABLE posts (id int PRIMARY KEY, author int {keys});
             INSERT INTO users SELECT generate_series(1, 1000)"
        ));
        let (mut open, snapshot) = (database.begin(), Arc::new(database.snapshot.clone()));
        open.transaction = Transaction::new(snapshot, open.catalog.clone(), Budget::new(2 << 20));
        open.run("DELETE FROM users").map(drop).map_err(|error| error.code)
    };
    assert_eq!(delete_under(50), Ok(()));
    assert_eq!(delete_under(400), Err(SqlState::OUT_OF_MEMORY));
}

#[test]
fn a_key_reaches_the_tables_through_every_operator() {
    let mut database = stories();
    for (sql, rows) in [
        ("SELECT * FROM tally WHERE id = 7", 2),
        ("SELECT * FROM tally WHERE id IN (7, 8)", 4),
        ("SELECT * FROM tally JOIN users u ON u.id = author WHERE u.name = 'u9'", 7),
        ("SELECT * FROM stories WHERE id IN (SELECT story FROM votes WHERE voter = 3)", 30),
        (
            "SELECT k, count(*) FROM users u JOIN
               (SELECT author AS k FROM stories UNION ALL SELECT story FROM votes) b ON k = u.id
             WHERE u.name = 'u9' GROUP BY k",
            9,
        ),
        (
            "SELECT * FROM users u, LATERAL
               (SELECT * FROM stories WHERE author = u.id ORDER BY score LIMIT 1) s
             WHERE u.name = 'u9'",
            4,
        ),
    ] {
        assert_eq!(cost(&mut database, sql).1, rows, "{sql}");
    }
}

#[test]
fn a_guarded_subquery_is_still_looked_up_by_its_key() {
    let mut database = stories();
    for subquery in [
        "(SELECT sum(1000 / score) FROM stories WHERE author = u.id)",
        "CASE WHEN u.id > 0 THEN (SELECT sum(1000 / score) FROM stories WHERE author = u.id) END",
        "(SELECT id FROM stories WHERE author = u.id ORDER BY score * 2 LIMIT 1)",
    ] {
        let sql = format!("SELECT {subquery} FROM users u WHERE name = 'u9'");
        let (_, rows) = cost(&mut database, &sql);
        assert!(rows < 10, "{rows} rows were read for {sql}");
    }
}

#[test]
fn an_index_join_asks_for_a_batch_of_keys_at_once() {
    let sql = "SELECT * FROM votes JOIN stories s ON s.id = story WHERE voter = 3";
    assert_eq!(cost(&mut stories(), sql), (2, 30));
}

#[test]
fn a_limit_stops_a_scan() {
    assert_eq!(cost(&mut stories(), "SELECT * FROM votes LIMIT 3").1, 6);
}

#[test]
fn only_a_statement_that_must_hold_many_rows_runs_out_of_memory() {
    let (database, budget) = (stories(), Budget::new(256 << 10));
    let run = |sql: &str| {
        let mut open = database.begin();
        let snapshot = Arc::new(database.snapshot.clone());
        open.transaction = Transaction::new(snapshot, open.catalog.clone(), budget.clone());
        open.run(sql).map(drop).map_err(|error| error.code)
    };
    for sql in [
        "SELECT g FROM generate_series(1, 50000) g ORDER BY -g",
        "SELECT DISTINCT g FROM generate_series(1, 50000) g",
        "SELECT * FROM generate_series(1, 50000) h JOIN generate_series(1, 50000) g ON g = h + 1",
        "INSERT INTO votes SELECT g, -1 FROM generate_series(1, 50000) g",
    ] {
        assert_eq!(run(sql), Err(SqlState::OUT_OF_MEMORY), "{sql}");
    }
    for sql in [
        "SELECT g FROM generate_series(1, 50000) g ORDER BY -g LIMIT 10",
        "SELECT g % 10, max(g) FROM generate_series(1, 50000) g GROUP BY 1",
        "SELECT * FROM votes ORDER BY story",
        "SELECT * FROM users JOIN generate_series(1, 50000) g ON g = id + 1",
    ] {
        assert_eq!(run(sql), Ok(()), "{sql}");
    }
}

#[test]
fn a_views_groups_are_split_sooner_while_others_hold_much_of_the_memory() {
    let database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, k int);
         INSERT INTO t SELECT g, g / 2 FROM generate_series(0, 19999) g;
         CREATE MATERIALIZED VIEW v AS SELECT k, array_agg(id) AS ids FROM t GROUP BY k",
    );
    let budget = Budget::new(2 << 20);
    let _others = budget.charge(budget.limit() / 8 * 5).unwrap();
    let (mut open, snapshot) = (database.begin(), Arc::new(database.snapshot.clone()));
    open.transaction = Transaction::new(snapshot, open.catalog.clone(), budget);
    // It divides by zero if a row is missed, or is counted twice.
    open.run("SELECT 1 / (count(*) = 10000 AND sum(cardinality(ids)) = 20000)::int FROM v")
        .unwrap();
}

#[test]
fn an_open_query_pays_for_its_own_constants_and_its_views() {
    const BYTES: usize = 1 << 20;
    let database = Database::after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, a text, b text);
         CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE a > lpad(now()::text, {BYTES})"
    ));
    let (catalog, budget) = (database.snapshot.catalog(), Budget::new(usize::MAX));
    let sql = format!("SELECT id FROM v WHERE b > repeat('b', {BYTES})");
    let Statement::Query { query, .. } = bind(&sql, catalog).unwrap() else { unreachable!() };
    let snapshot = Arc::new(database.snapshot.clone());
    let transaction = Transaction::new(snapshot, catalog.clone(), budget.clone());
    let _open = block_on(transaction.plan(&query, None, &Context::default())).unwrap();
    assert_eq!(budget.leased() / BYTES, 2);
}

/// Each `lag` reads its rows twice. So deep a plan uses up the planner's tries.
#[test]
fn nested_windows_are_not_numbered_again_for_each_row() {
    let mut database = Database::after(
        "CREATE TABLE t (id int, k int, x int, PRIMARY KEY (k, id));
         INSERT INTO t SELECT g, g % 2, g FROM generate_series(1, 8) g;
         CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT * FROM t",
    );
    for (from, depth) in [("t", 1), ("t", 6), ("v WHERE k = 1", 6)] {
        let nested = (0..depth).fold(format!("SELECT * FROM {from}"), |rows, _| {
            format!("SELECT id, k, lag(x) OVER (PARTITION BY k ORDER BY id) AS x FROM ({rows}) s")
        });
        let (_, rows) = cost(&mut database, &nested);
        assert!(rows <= 8 << depth, "{rows} rows for {depth} over {from}");
    }
}

/// Drivers that number their parameters by place give the value twice.
#[test]
fn a_keyset_with_two_values_for_one_column_starts_at_the_farther() {
    let mut database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, k int, x int NOT NULL);
         INSERT INTO t SELECT g, 1, g / 500 FROM generate_series(1, 2000) g;
         CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT * FROM t ORDER BY x, id",
    );
    for (test, order, first) in [
        ("x > 3 OR x = 2 AND id > 1400", "x, id", "1401"),
        ("x > 1 OR x = 2 AND id > 1400", "x, id", "1000"),
        ("x < 0 OR x = 1 AND id < 600", "x DESC, id DESC", "599"),
    ] {
        let read = format!("SELECT id FROM v WHERE k = 1 AND ({test}) ORDER BY {order} LIMIT 1");
        let (_, rows) = cost(&mut database, &read);
        assert_eq!(database.run(&read).unwrap(), [first]);
        // In the second, the scan starts among the rows with 1, and none of them passes.
        assert!(rows < 100 || first == "1000", "{rows} rows for {read}");
    }
}

#[test]
fn a_limit_or_an_offset_holds_no_more_rows_than_it_must() {
    let database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, pad text);
         INSERT INTO t SELECT g, repeat('x', 100) FROM generate_series(1, 60000) g",
    );
    let run = |sql: &str| {
        let (mut open, snapshot) = (database.begin(), Arc::new(database.snapshot.clone()));
        open.transaction = Transaction::new(snapshot, open.catalog.clone(), Budget::new(4 << 20));
        open.run(sql).map_err(|error| error.code)
    };
    for (sql, plain) in [
        ("SELECT * FROM t OFFSET 59998", "SELECT * FROM t WHERE id > 59998 ORDER BY id"),
        ("SELECT * FROM t ORDER BY -id LIMIT 1 OFFSET 3000", "SELECT * FROM t WHERE id = 57000"),
        (
            "SELECT * FROM t ORDER BY id % 10 LIMIT 1 OFFSET 3000",
            "SELECT * FROM t WHERE id = 30010",
        ),
        (
            "SELECT count(*) FROM (TABLE t ORDER BY id % 20 FETCH FIRST 3001 ROWS WITH TIES) s",
            "SELECT 6000::bigint",
        ),
    ] {
        assert_eq!(run(sql), Ok(run(plain).unwrap()), "{sql}");
    }
}

#[test]
fn a_probe_stops_at_the_first_rows_of_any_index() {
    let mut database = stories();
    database.run("UPDATE stories SET score = -score").unwrap();
    database.run("CREATE INDEX ON stories (score)").unwrap();
    let (_, rows) = cost(&mut database, "SELECT 1 FROM stories WHERE score < -250 LIMIT 1");
    assert!(rows <= 100, "{rows}");
}

#[test]
fn a_miss_asks_for_every_key_that_it_knows_in_its_first_round() {
    let mut database = stories();
    let view = "CREATE MATERIALIZED VIEW page WITH (key = 'id') AS
        SELECT u.id, u.name, s.score, v.story FROM users u
        LEFT JOIN stories s ON s.id = u.id LEFT JOIN votes v ON v.voter = u.id";
    database.run(view).unwrap();
    let read = bind("SELECT * FROM page WHERE id = 7", database.snapshot.catalog());
    let Ok(Statement::Query { query, .. }) = read else { panic!("it is a query") };
    let program = weir_exec::Program::of(&query, database.snapshot.catalog()).unwrap();
    let (snapshot, room) = (Arc::new(database.snapshot.clone()), Budget::new(usize::MAX));
    database.snapshot.take_cost();
    let rows = block_on(program.run(snapshot, (&room, usize::MAX), &Context::default()));
    assert_eq!((rows.unwrap().unwrap().len(), database.snapshot.take_cost().0), (15, 1));
}

#[test]
fn a_cold_page_of_rows_that_lack_partners_reads_only_the_start_of_a_long_key() {
    let read = "SELECT id FROM unloved WHERE author = 1 ORDER BY id DESC LIMIT 10";
    let mut database = Database::after(
        "CREATE TABLE stories (id int PRIMARY KEY, author int);
         CREATE TABLE votes (id int PRIMARY KEY, story int);
         INSERT INTO stories SELECT g, 1 FROM generate_series(1, 8000) g;
         INSERT INTO votes SELECT g, g FROM generate_series(1, 8000) g WHERE g % 10 > 0;
         CREATE MATERIALIZED VIEW unloved WITH (key = 'author') AS
           SELECT * FROM stories s WHERE NOT EXISTS (SELECT FROM votes WHERE story = s.id)",
    );
    let Ok(Statement::Query { query, .. }) = bind(read, database.snapshot.catalog()) else {
        panic!("it is a query")
    };
    (0..2).for_each(|_| crate::shapes::learn(&mut database, &query.plan));
    database.snapshot.take_upquery_cost();
    assert_eq!(database.run(read).unwrap()[..2], ["8000", "7990"]);
    let (_, rows) = database.snapshot.take_upquery_cost();
    assert!((100..2000).contains(&rows), "{rows}");
}

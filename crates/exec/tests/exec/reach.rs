//! Tests, bounds and limits reach the index, in the forms in which applications write them.
//!
//! This snapshot narrows no scan by its filter, and keeps nothing. `weir/tests/reach.rs` has the cases that need those.

use std::sync::Arc;

use itertools::Itertools;
use weir_exec::{Budget, Program};
use weir_expr::Context;
use weir_types::Value;
use weir_types::fuel::Meter;

use crate::blocking::block_on;
use crate::database::Database;
use crate::learned::query;

const ROWS: usize = 40_000;

fn parcels() -> Database {
    Database::after(&format!(
        "CREATE TABLE parcels (id int PRIMARY KEY, depot int NOT NULL, code text NOT NULL, sent int);
         CREATE INDEX ON parcels (depot, code);
         CREATE INDEX ON parcels (code);
         CREATE INDEX ON parcels (sent);
         CREATE TABLE watched (clerk int, parcel int, PRIMARY KEY (clerk, parcel));
         INSERT INTO parcels SELECT i, i % 3, 'c' || i, {ROWS} - i
           FROM generate_series(1, {ROWS}) i;
         INSERT INTO watched SELECT 1, i FROM generate_series(1, {ROWS}) i"
    ))
}

/// Checks that `sql` gives `rows`, and reads under a fifth of a table for that.
fn check(database: &mut Database, sql: &str, rows: &[&str]) {
    database.snapshot.take_cost();
    assert_eq!(database.run(sql).unwrap(), rows, "{sql}");
    let (_, read) = database.snapshot.take_cost();
    assert!(read < ROWS / 5, "{sql} read {read} rows");
}

#[test]
fn a_few_rows_are_found_without_reading_the_others() {
    let database = &mut parcels();
    for (tests, rows) in [
        ("1 = 0 OR id = 7", &["7"][..]),
        ("id = coalesce(7, id)", &["7"]),
        ("CASE WHEN 1 = 1 THEN code = 'c7' ELSE true END", &["7"]),
        ("depot IN (1, 2) AND code IN ('c4', 'c5', 'c6') ORDER BY id", &["4", "5"]),
        ("(depot, code) IN ((1, 'c4'), (2, 'c4'), (2, 'c5'), (2, 'c5')) ORDER BY id", &["4", "5"]),
    ] {
        check(database, &format!("SELECT id FROM parcels WHERE {tests}"), rows);
    }
    for (sql, rows) in [
        ("SELECT EXISTS (SELECT FROM parcels WHERE depot = 1)", &["t"][..]),
        ("SELECT EXISTS (SELECT FROM parcels WHERE depot = 5)", &["f"]),
        (
            "SELECT (SELECT count(*) FROM watched WHERE clerk = id) = 0 FROM parcels WHERE id = 1",
            &["f"],
        ),
        (
            "SELECT id FROM watched JOIN parcels ON id = parcel WHERE clerk = 1 AND id < 4 ORDER BY id DESC LIMIT 2",
            &["3", "2"],
        ),
    ] {
        check(database, sql, rows);
    }
    let both = "SELECT count(*) > 0, count(*) FROM watched WHERE clerk = 1";
    assert_eq!(database.run(both).unwrap(), [format!("t|{ROWS}")]);
}

#[test]
fn a_list_of_pairs_is_not_squared() {
    let mut database = parcels();
    let pairs = (1..=50).map(|it| format!("({it}, {it})")).join(", ");
    let sql = format!("SELECT parcel FROM watched WHERE (clerk, parcel) IN ({pairs})");
    check(&mut database, &sql, &["1"]);
    let meter = Meter::start();
    database.run(&sql).unwrap();
    let listed = meter.spent();
    let meter = Meter::start();
    database.run(&sql.replace("IN (", "IN (VALUES ")).unwrap();
    assert!(listed < 10 * meter.spent(), "{listed} against {}", meter.spent());
}

#[test]
fn parameters_that_decide_a_test_get_a_plan_of_their_own() {
    let database = parcels();
    for (tests, given, count) in [
        ("$1::int IS NULL OR sent = $1 ORDER BY id LIMIT 9", Value::Int(3), 1),
        ("depot = 1 AND ($1::int IS NULL OR id = $1)", Value::Int(4), 1),
        ("sent = coalesce($1, sent) ORDER BY id LIMIT 9", Value::Int(3), 1),
        ("sent = coalesce($1, sent) ORDER BY id LIMIT 9", Value::Null, 9),
    ] {
        let query = query(&database, &format!("SELECT id FROM parcels WHERE {tests}"));
        let program = Program::of(&query, database.snapshot.catalog()).unwrap();
        let (snapshot, params) = (Arc::new(database.snapshot.clone()), [given]);
        database.snapshot.take_cost();
        let room = (&Budget::new(usize::MAX), usize::MAX);
        let rows = block_on(program.run(snapshot, room, &Context::new(&params, 0)));
        assert_eq!(rows.unwrap().unwrap().len(), count, "{tests}");
        let (_, read) = database.snapshot.take_cost();
        assert!(read < ROWS / 5, "{tests} read {read} rows");
    }
}

#[test]
fn a_long_list_costs_a_row_little_more_than_a_short_one() {
    let mut database = parcels();
    let mut count = |test: &str, items: usize, more: &str| {
        let list = (1..=items).map(|it| 2 * (it % (items - 1))).join(", ");
        let meter = Meter::start();
        let rows =
            database.run(&format!("SELECT count(*) FROM parcels WHERE sent {test} ({list}{more})"));
        (rows.unwrap().remove(0), meter.spent())
    };
    let ((_, short), (found, long)) = (count("NOT IN", 30, ""), count("NOT IN", 3001, ""));
    assert_eq!(found, (ROWS - 3000).to_string());
    assert!(long < 4 * short, "{long} against {short}");
    assert_eq!(count("NOT IN", 3001, ", NULL").0, "0");
}

#[test]
fn an_uncorrelated_subquery_under_an_or_is_computed_once() {
    let mut database = Database::after(
        "CREATE TABLE rooms (id int PRIMARY KEY, host int);
         CREATE TABLE keys (id int PRIMARY KEY, guest int, room int, UNIQUE (guest, room));
         CREATE TABLE members (id int PRIMARY KEY, club int, guest int, UNIQUE (club, guest));
         CREATE TABLE leases (id int PRIMARY KEY, club int, room int, UNIQUE (club, room));
         CREATE TABLE visits (id int PRIMARY KEY, guest int, room int);
         CREATE INDEX ON visits (guest, id);
         INSERT INTO rooms SELECT i, i FROM generate_series(0, 199) i;
         INSERT INTO keys SELECT i, i % 100, i FROM generate_series(0, 199) i;
         INSERT INTO members SELECT i, i / 10, i % 100 FROM generate_series(0, 199) i;
         INSERT INTO leases SELECT i, i % 20, i FROM generate_series(0, 199) i;
         INSERT INTO visits SELECT i, 1, i % 200 FROM generate_series(0, 399) i",
    );
    let sql = "SELECT count(*) FROM visits WHERE guest = 1 AND room IN (SELECT id FROM rooms WHERE host = 1
        OR id IN (SELECT room FROM keys WHERE guest = 1) OR id IN (SELECT room FROM leases JOIN members USING (club) WHERE guest = 1))";
    check(&mut database, sql, &["44"]);
}

#[test]
fn the_latest_row_of_a_group_is_sought_in_its_own_group() {
    let database = &mut parcels();
    let view =
        "SELECT * FROM parcels WHERE id IN (SELECT max(id) FROM parcels GROUP BY code, depot)";
    database
        .run(&format!("CREATE MATERIALIZED VIEW latest WITH (key = 'code') AS {view}"))
        .unwrap();
    database.run("INSERT INTO parcels VALUES (0, 2, 'c8'), (-1, 1, 'c8')").unwrap();
    check(database, "SELECT id FROM latest WHERE code = 'c8' ORDER BY id", &["-1", "8"]);
}

#[test]
fn an_aggregate_that_no_read_selects_is_not_computed() {
    let mut database = parcels();
    let view =
        "SELECT depot, count(*) AS n, array_agg(1 / (id - 1)) AS failing FROM parcels GROUP BY 1";
    database
        .run(&format!("CREATE MATERIALIZED VIEW depots WITH (key = 'depot') AS {view}"))
        .unwrap();
    assert_eq!(database.run("SELECT n FROM depots WHERE depot = 1").unwrap(), ["13334"]);
    assert!(database.run("SELECT failing FROM depots WHERE depot = 1").is_err());
}

#[test]
fn a_partial_index_serves_the_tests_that_imply_its_condition() {
    for (condition, tests) in [
        ("done IS NULL", "done IS NULL"),
        ("NOT failed", "failed = false"),
        ("failed IS FALSE AND tries % 2 = 0", "NOT failed"),
        ("tries < 2", "tries = 0"),
        ("tries IN (0, 1)", "tries IN (1, 0)"),
        ("tries <> 5 AND next IS NOT NULL", "tries <= 4 AND next > queued"),
    ] {
        let database = &mut Database::after(&format!(
            "CREATE TABLE tasks (id int PRIMARY KEY, queued int NOT NULL, done int, failed bool, tries int, next int);
             CREATE INDEX ON tasks (queued) WHERE {condition};
             INSERT INTO tasks SELECT i, i, i, true, 5, NULL FROM generate_series(1, {ROWS} / 4) i;
             INSERT INTO tasks VALUES (0, {ROWS}, NULL, false, 0, {ROWS} + 1)"
        ));
        check(
            database,
            &format!("SELECT id FROM tasks WHERE {tests} ORDER BY queued LIMIT 1"),
            &["0"],
        );
        assert_eq!(database.run("SELECT id FROM tasks ORDER BY queued LIMIT 1").unwrap(), ["1"]);
    }
}

#[test]
fn an_index_gives_its_columns_in_any_directions() {
    let mut database = Database::after(
        "CREATE TABLE notes (id int PRIMARY KEY, board int, pin int, at int);
         CREATE INDEX ON notes (pin, at);
         CREATE INDEX ON notes (board, pin, at);
         INSERT INTO notes SELECT i, i % 2, nullif(least(i % 40, 4), 2), nullif(CASE WHEN i % 5 = 0 THEN 7 ELSE i % 499 END, 3)
           FROM generate_series(1, 6000) i",
    );
    let directions = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"];
    let orders = directions.iter().cartesian_product(directions).cartesian_product(["", "DESC"]);
    let tests = ["true", "board = 1", "board = 1 AND pin >= 1 AND pin < 4"];
    for (((pin, at), id), tests) in orders.cartesian_product(tests) {
        let sql = |plus: &str, rows: usize| {
            let order = format!("pin{plus} {pin}, at {at}, id {id}");
            format!("SELECT id FROM notes WHERE {tests} ORDER BY {order} LIMIT {rows}")
        };
        let sorted = database.run(&sql(" + 0", 6000)).unwrap();
        assert_eq!(database.run(&sql("", 6000)).unwrap(), sorted, "{}", sql("", 6000));
        database.snapshot.take_cost();
        assert_eq!(database.run(&sql("", 3)).unwrap(), sorted[..3]);
        let (_, read) = database.snapshot.take_cost();
        assert!(read < 300, "{} read {read} rows", sql("", 3));

        let mut open = database.begin();
        open.run("UPDATE notes SET pin = nullif(id % 6, 5), at = id % 11 WHERE id < 60").unwrap();
        assert_eq!(open.run(&sql("", 400)), open.run(&sql(" + 0", 400)), "{}", sql("", 400));
    }
}

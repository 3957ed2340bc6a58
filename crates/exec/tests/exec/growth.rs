//! Statements whose work must grow with their rows, and not with the pairs of them.

use weir_types::fuel::Meter;
use weir_types::{Key, Value};

use crate::database::Database;

fn database(size: usize) -> Database {
    Database::after(&format!(
        "CREATE TABLE teams (id int PRIMARY KEY, code int);
         CREATE TABLE games (id int PRIMARY KEY, home int, away int, sides int[], day int);
         CREATE INDEX ON games (day);
         INSERT INTO teams SELECT i, i FROM generate_series(1, {size}) i;
         INSERT INTO games SELECT i, i / 2, i / 3, ARRAY[i / 2, i / 3], i FROM generate_series(1, {size}) i;
         CREATE MATERIALIZED VIEW lines WITH (key = 'root') AS
           WITH RECURSIVE t AS (SELECT id AS root, id, 0 AS depth FROM games UNION ALL
             SELECT root, g.id, depth + 1 FROM t JOIN games g ON g.away = t.id WHERE depth < 2)
           SELECT * FROM t"
    ))
}

/// The rows that the store reads for `sql`, and the fuel that it spends.
fn work(database: &mut Database, sql: &str) -> [u64; 2] {
    database.snapshot.take_cost();
    let meter = Meter::start();
    database.run(sql).unwrap();
    [database.snapshot.take_cost().1 as u64, meter.spent()]
}

#[test]
fn four_times_the_rows_take_about_four_times_the_work() {
    let mut databases = [500, 2000].map(database);
    for sql in [
        "teams t WHERE NOT EXISTS (SELECT 1 FROM games WHERE home = t.id AND day > 9)",
        "teams t WHERE EXISTS (SELECT 1 FROM games WHERE home = t.id AND id > 9)",
        "teams WHERE id NOT IN (SELECT home FROM games WHERE day > 9)",
        "(SELECT id FROM teams EXCEPT SELECT home FROM games WHERE day > 9) x",
        "games g JOIN teams t ON t.id = ANY (sides)",
        "games g JOIN teams t ON t.code = ANY (sides)",
        "teams t LEFT JOIN games g ON t.id = ANY (sides)",
        "games g JOIN teams t ON t.id IN (home, away)",
        "teams t LEFT JOIN games g ON t.id IN (home, away)",
        "teams t LEFT JOIN games g ON code = home OR t.id = away",
        "teams t WHERE code = 1 OR EXISTS (SELECT FROM games WHERE home BETWEEN code AND code + 2)",
        "teams t LEFT JOIN games ON day >= t.id AND day < t.id + 2",
        "games JOIN teams t ON code BETWEEN home AND home + 1",
        "games, teams WHERE code = home AND day > 9 OR code = home AND teams.id < 9",
        "teams WHERE id = 1 OR code IN (SELECT home + 1 FROM games)",
        "games x WHERE EXISTS (SELECT FROM teams y WHERE y.id = x.home AND (code = 4 OR y.id IN (SELECT away + 1 FROM games)))",
        "teams WHERE id % 2 = 0 OR (code, id % 3) IN (SELECT home + 1, away % 3 FROM games)",
        "games x WHERE day = 4 OR EXISTS (SELECT FROM teams y WHERE y.id = x.home AND (code = 4 OR (y.id, code) IN (SELECT away + 1, day FROM games)))",
        "teams WHERE (code, code) NOT IN (SELECT home, away FROM games)",
        "teams WHERE code IN (SELECT home + 1 FROM games WHERE day > 9 UNION ALL SELECT away FROM games)",
        "games g JOIN teams t ON (t.id = home OR code = g.id) AND code % 2 IN (0, 1)",
        "(SELECT max(code) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) m FROM teams) x WHERE m > 0",
        "(SELECT sum(code) OVER (ORDER BY id RANGE UNBOUNDED PRECEDING EXCLUDE TIES) m FROM teams) x WHERE m > 0",
    ] {
        let [small, large] =
            databases.each_mut().map(|it| work(it, &format!("SELECT count(*) FROM {sql}")));
        assert!(small.iter().all(|&work| work >= 500), "{sql}: {small:?}");
        assert!((0..2).all(|at| large[at] < 6 * small[at]), "{sql}: {small:?}, {large:?}");
    }
}

#[test]
fn a_key_costs_the_same_among_more_rows() {
    let mut databases = [500, 2000].map(database);
    for sql in [
        "SELECT * FROM lines WHERE root = 7",
        "SELECT * FROM games g JOIN teams t ON t.id = ANY (sides) WHERE g.id = 70",
        "SELECT * FROM games g LEFT JOIN teams t ON t.id IN (home, away) WHERE g.id = 70",
    ] {
        let [small, large] = databases.each_mut().map(|it| work(it, sql)[0]);
        assert!(small == large && (1..50).contains(&small), "{sql}: {small}, {large}");
    }
}

#[test]
fn calls_over_one_window_read_the_table_once() {
    let calls = Vec::from_iter((1..=40).map(|n| format!("lag(code, {n}) OVER (ORDER BY id)")));
    assert_eq!(
        work(&mut database(500), &format!("SELECT {} FROM teams", calls.join(", ")))[0],
        500
    );
}

#[test]
fn a_bound_that_no_pair_reaches_fails_nothing() {
    let sql = "SELECT g.id FROM teams t LEFT JOIN games g ON t.id > 1 AND day < 6 / (t.id - 1)";
    // Each table is read once, and its first shard once more as a sample.
    let is_sampled = |id: &i64| Key::of([Value::Int(*id)]).shard(4).0 == 0;
    assert_eq!(work(&mut database(9), sql)[0], 2 * (9 + (1..=9).filter(is_sampled).count() as u64));
}

#[test]
fn a_join_starts_from_the_table_that_samples_show_to_give_few_rows() {
    let mut database = Database::after(
        "CREATE TABLE clients (id int PRIMARY KEY, name text);
         CREATE TABLE sales (id int PRIMARY KEY, client int REFERENCES clients);
         INSERT INTO clients SELECT i, 'client ' || i FROM generate_series(1, 300) i;
         INSERT INTO sales SELECT i, i % 300 + 1 FROM generate_series(1, 9000) i",
    );
    let joined = "FROM sales s JOIN clients c ON c.id = client";
    for sql in [
        format!("SELECT count(*) {joined} WHERE name LIKE '% 77'"),
        format!("SELECT s.id {joined} WHERE name = 'client 77' ORDER BY s.id DESC LIMIT 50"),
    ] {
        let [rows, _] = work(&mut database, &sql);
        assert!(rows < 1500, "{sql}: {rows}");
    }
}

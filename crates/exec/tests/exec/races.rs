//! Plans that race give the rows of any one of them, at about the cost of the cheapest.

use std::sync::Arc;

use futures::executor::block_on;
use itertools::Itertools;
use weir_exec::{Budget, Explanation, Program};
use weir_expr::Context;
use weir_fuzzer::Dice;
use weir_sql::Statement;
use weir_types::PackedRows;

use crate::database::{Database, bind};

/// Each of `a`, `b` and `c` has 0 in most rows, and other values in ever fewer.
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int, few numeric, at int);
    INSERT INTO t SELECT g, 400 / g, 700 / (g * 7 % 1501 + 1), nullif(300 / (g * 11 % 1499 + 1), 3),
      round(g % 3, g % 2), g * 13 % 97 FROM generate_series(1, 1500) g";
const INDEXES: &str = "CREATE INDEX ON t (a); CREATE INDEX ON t (b, at); CREATE INDEX ON t (c)";

fn program(database: &Database, sql: &str) -> (Program, bool) {
    let catalog = database.snapshot.catalog();
    let Statement::Query { query, .. } = bind(sql, catalog).unwrap() else { panic!("{sql}") };
    let steps = Explanation::of(&query.plan, &query.order, catalog).unwrap().steps;
    (Program::of(&query, catalog).unwrap(), steps.contains("Race"))
}

/// Its rows, and how many the store has read.
fn run(program: &Program, database: &Database) -> (PackedRows, usize) {
    let (snapshot, budget) = (Arc::new(database.snapshot.clone()), Budget::new(usize::MAX));
    database.snapshot.take_cost();
    let rows = block_on(program.run(snapshot, (&budget, usize::MAX), &Context::default()));
    (rows.unwrap().unwrap(), database.snapshot.take_cost().1)
}

/// A query whose rows often repeat, and whether their order is given.
fn query(dice: &Dice) -> (String, bool) {
    let value = || dice.pick(&[0, 0, 0, 1, 1, 2, 5, 99]);
    let is_join = dice.one_in(3);
    let test = |column| {
        let row = if is_join && dice.one_in(2) { "y" } else { "x" };
        match dice.below(5) {
            0 => format!("{row}.{column} IN ({}, {})", value(), value()),
            1 => format!("({row}.{column} = {} OR {row}.c = {})", value(), value()),
            _ => format!("{row}.{column} = {}", value()),
        }
    };
    let tests = ["a", "b", "c"].into_iter().skip(dice.below(2)).map(test).join(" AND ");
    let from = if is_join { "t x JOIN t y ON y.id = x.id" } else { "t x" };
    let (columns, rest) = dice.pick(&[
        ("x.few", ""),
        ("x.id, repeat('x', 900)", ""),
        ("x.few, count(*)", "GROUP BY 1"),
        ("x.at", "ORDER BY x.at DESC LIMIT 300"),
        ("x.id", "ORDER BY x.id LIMIT 40 OFFSET 3"),
    ]);
    (format!("SELECT {columns} FROM {from} WHERE {tests} {rest}"), rest.starts_with("ORDER"))
}

#[test]
fn a_race_gives_the_rows_of_a_scan() {
    let (plain, indexed) =
        (Database::after(TABLE), Database::after(&format!("{TABLE}; {INDEXES}")));
    let mut races = 0;
    for seed in 0..150 {
        let (sql, is_ordered) = query(&Dice::new(seed));
        let [(scan, _), (raced, is_race)] = [&plain, &indexed].map(|it| program(it, &sql));
        let rows = |program, database| {
            let mut rows = run(program, database).0.iter().map(<[u8]>::to_vec).collect_vec();
            (!is_ordered).then(|| rows.sort());
            rows
        };
        let expected = rows(&scan, &plain);
        // A later run may have another favourite.
        (0..3).for_each(|_| assert!(rows(&raced, &indexed) == expected, "{sql}"));
        let [expected, found] = [&plain, &indexed].map(|database| {
            let mut open = database.begin();
            open.run("UPDATE t SET a = 1, b = 0 WHERE id IN (3, 700, 1400)").unwrap();
            open.run(&sql).unwrap().into_iter().sorted().collect_vec()
        });
        assert!(found == expected, "{sql}");
        races += usize::from(is_race);
    }
    assert!(races > 100, "{races}");
}

#[test]
fn a_later_run_starts_with_the_plan_that_won() {
    let database = Database::after(&format!("{TABLE}; {INDEXES}"));
    for (columns, tests) in ["*", "count(*)"].into_iter().cartesian_product([
        "a = 0 AND c = 9",
        "a = 9 AND c = 0",
        "a = 0 AND b = 0 AND c IN (8, 9)",
    ]) {
        let (program, _) = program(&database, &format!("SELECT {columns} FROM t WHERE {tests}"));
        let read = [(); 6].map(|()| run(&program, &database).1);
        assert!(read[3..].iter().all(|&rows| rows < 20), "{columns}, {tests}: {read:?}");
    }
}

#[test]
fn a_row_that_only_a_rival_reaches_fails_nothing() {
    let mut database = Database::after(&format!("{TABLE}; {INDEXES}"));
    let sql =
        "SELECT at FROM t WHERE b = 0 AND a = 1 AND 1 / (at / 90 - 1) = -1 ORDER BY at LIMIT 60";
    assert!(program(&database, sql).1);
    assert_eq!(database.run(sql).unwrap().len(), 60);
    assert!(database.run(&sql.replace("60", "600")).is_err());
}

#[test]
fn plans_that_could_spell_a_group_differently_give_each_row_once() {
    let mut database = Database::after(
        "CREATE TABLE offers (id int PRIMARY KEY, shop int, price numeric);
        CREATE TABLE wishes (id int PRIMARY KEY, list int, state int, price numeric);
        CREATE INDEX ON offers (shop); CREATE INDEX ON offers (shop, price);
        CREATE INDEX ON wishes (list); CREATE INDEX ON wishes (price);
        INSERT INTO offers SELECT g, g % 3, round(g * 31 % 1500, (g + 1) % 7) FROM generate_series(1, 30000) g;
        INSERT INTO wishes SELECT g, g / 3 % 4, g % 5, g * 31 % 1500 FROM generate_series(1, 30000) g",
    );
    for more in ["w.state IN (0, 1, 2, 3, 4)", "w.state IN (0, 1)", "w.list IN (0, 1)"] {
        let sql = format!(
            "SELECT w.id, o.price FROM wishes w JOIN (SELECT DISTINCT price, shop FROM offers) o USING (price)
            WHERE o.shop = 1 AND w.list = 1 AND {more}"
        );
        let rows = database.run(&sql).unwrap();
        assert!(
            !rows.is_empty() && rows.iter().map(|it| it.split('|').next()).all_unique(),
            "{more}"
        );
    }
}

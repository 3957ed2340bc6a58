//! No query may cost the pairs of its rows in Weir, if it costs only the rows in PostgreSQL.
//!
//! A seed makes three tables with random indexes, at two sizes, and random joins and subqueries of them. Work is counted, and
//! never timed: in PostgreSQL the rows that each step of its plan handles, and in Weir the rows that the stores read and the slices
//! that the statement works for. The answers must be the same too, and the larger tables are planned by samples.

use anyhow::Result;
use itertools::Itertools;

use crate::pair::{Step, Verdict};
use crate::{Dice, Pair};

/// The rows of each table in the two schemas.
const SIZES: [u64; 2] = [700, 2800];
const QUERIES_PER_ROUND: usize = 40;
/// A slice of work counts as so many rows.
const SLICE_ROWS: u64 = 1000;
/// Work of up to so much for each row of a table is linear, however it grows.
const LINEAR_WORK: u64 = 60;

/// What became of one round.
#[derive(Default)]
pub struct Round {
    /// The queries that were linear in PostgreSQL.
    pub compared: usize,
    /// A script for each that was not in Weir, or had another answer.
    pub failures: Vec<String>,
}

/// Plays the round of `seed`.
pub fn play(pair: &mut Pair, seed: u64) -> Result<Round> {
    let dice = &Dice::new(seed);
    let indexes = indexes(dice);
    for (_, client) in pair.both() {
        let mut script = SIZES.into_iter().flat_map(|size| schema(size, &indexes));
        script.try_for_each(|sql| client.batch_execute(&sql))?;
    }
    let mut round = Round::default();
    for _ in 0..QUERIES_PER_ROUND {
        let query = query(dice);
        let at = |size: u64| query.replace('@', &format!("rows{size}."));
        if !is_linear(pair, &at(SIZES[0]), SIZES[0])? || !is_linear(pair, &at(SIZES[1]), SIZES[1])?
        {
            continue;
        }
        round.compared += 1;
        let mut before = u64::MAX;
        for size in SIZES {
            let (start, verdict) = (work_so_far(pair)?, pair.run(&Step::new(at(size)))?);
            let work = work_so_far(pair)? - start;
            let fault = match verdict {
                Verdict::Different(replies) => replies,
                _ if work > size * size / 2 => format!("-- The work is {work}"),
                _ if work > LINEAR_WORK * size && work / 10 > before => {
                    format!("-- The work grows from {before} to {work}")
                }
                _ => {
                    before = work;
                    continue;
                }
            };
            let (script, plan) = (schema(size, &indexes).join(";\n"), pair.explain(&at(size))?);
            round
                .failures
                .push(format!("-- Seed {seed}\n{script};\n{};\n{fault}\n/*\n{plan}\n*/", at(size)));
            break;
        }
    }
    Ok(round)
}

fn work_so_far(pair: &Pair) -> Result<u64> {
    let metrics = pair.cluster().metrics()?;
    Ok(metrics.get("weir_store_rows_scanned_total")? as u64
        + SLICE_ROWS * metrics.get("weir_statement_slices_total")? as u64)
}

/// Whether PostgreSQL handles only a few rows for each of a table's.
fn is_linear(pair: &mut Pair, query: &str, size: u64) -> Result<bool> {
    Ok(pair.rows_in_plan(query, |_| true)? < LINEAR_WORK / 2 * size)
}

fn indexes(dice: &Dice) -> Vec<String> {
    let keys = ["r", "u", "big", "t", "d", "k", "k, u", "k, r", "r, d"];
    let all = ["a", "b", "c"].into_iter().cartesian_product(keys).filter(|_| dice.one_in(4));
    all.map(|(table, key)| format!("{table} ({key})")).collect()
}

/// In each table `r` refers to an `id`, or is NULL. No two rows have the same `u`, `big`, `t` or `d`, and `k` has five values.
fn schema(size: u64, indexes: &[String]) -> Vec<String> {
    let mut script = vec![
        format!("DROP SCHEMA IF EXISTS rows{size} CASCADE"),
        format!("CREATE SCHEMA rows{size}"),
    ];
    for (table, prime) in [("a", 11), ("b", 13), ("c", 17)] {
        let (name, u) = (format!("rows{size}.{table}"), format!("g * {prime} % {size}"));
        script.push(format!("CREATE TABLE {name} (id int PRIMARY KEY, r int, u int NOT NULL, k int, big bigint, t text, d date, list int[])"));
        script.push(format!(
            "INSERT INTO {name} SELECT g, nullif({u} / 2 * 2, 6), {u}, g / 3 % 5, {size} - g, 'x' || {u}, \
             date '2020-01-01' + {u}, ARRAY[g, {u}] FROM generate_series(1, {size}) g"
        ));
    }
    script
        .push(indexes.iter().map(|index| format!("CREATE INDEX ON rows{size}.{index}")).join("; "));
    script.push(format!("ANALYZE rows{size}.a, rows{size}.b, rows{size}.c"));
    script
}

/// A test of the row `x`.
fn test(dice: &Dice, x: &str) -> String {
    let tests = [
        "true",
        "true",
        "true",
        "X.k = 1",
        "X.k IN (1, 2)",
        "X.k <> 0",
        "X.id > 9",
        "X.u >= 20",
        "X.r IS NOT NULL",
        "X.d > '2020-02-01'",
        "X.t LIKE 'x%'",
        "X.t LIKE '%1'",
        "X.id % 3 = 0",
        "(X.k = 2 OR X.u > 50)",
        "X.k = 3 AND X.u > 5",
    ];
    dice.pick(&tests).replace('X', x)
}

/// A condition that gives each row `x` a few rows `y`, and some test of those.
fn link(dice: &Dice, x: &str, y: &str) -> String {
    let links = [
        "Y.r = X.id",
        "Y.r = X.id",
        "Y.id = X.r",
        "Y.u = X.u",
        "Y.big = X.id",
        "Y.u = X.big",
        "Y.t = X.t",
        "Y.d = X.d",
        "Y.k = X.k AND Y.u = X.r",
        "Y.k = X.k AND Y.r = X.id",
        "Y.r = X.r AND Y.id > X.id",
        "Y.id = X.id + 1",
        "Y.u + 1 = X.u",
        "Y.u = X.id / 2",
        "lower(Y.t) = lower(X.t)",
        "Y.t = 'x' || X.id",
        "Y.u::text = substr(X.t, 2)",
        "Y.u = X.id::numeric",
        "Y.d = X.d + 1",
        "Y.d::timestamp = X.d",
        "Y.id = coalesce(X.r, X.u)",
        "Y.id = any (X.list)",
        "Y.id IN (X.r, X.u)",
        "(Y.id = X.r OR Y.u = X.id)",
        "Y.id BETWEEN X.u AND X.u + 2",
        "Y.d >= X.d AND Y.d < X.d + 2",
        "(Y.u, Y.k) = (X.u, X.k)",
        "(Y.u = X.r AND Y.k = 1 OR Y.u = X.r AND X.k = 2)",
    ];
    format!("{} AND {}", dice.pick(&links).replace('X', x).replace('Y', y), test(dice, y))
}

/// A table, or a subquery with the same columns. `@` stands for the schema.
fn relation(dice: &Dice) -> String {
    let forms = [
        "T",
        "T",
        "T",
        "T",
        "T",
        "T",
        "T",
        "T",
        "(SELECT DISTINCT * FROM T)",
        "(SELECT DISTINCT ON (r) * FROM T ORDER BY r, id)",
        "(SELECT * FROM T ORDER BY id OFFSET 5)",
        "(SELECT * FROM T WHERE k < 2 UNION ALL SELECT * FROM @c WHERE k >= 2)",
        "(SELECT *, row_number() OVER (PARTITION BY k ORDER BY u) AS nth FROM T)",
        "(SELECT id, lag(r) OVER (ORDER BY id) AS r, u, k, big, t, d, list FROM T)",
        "(SELECT min(id) AS id, r, max(u) AS u, min(k) AS k, max(big) AS big, min(t) AS t, max(d) AS d, array_agg(id) AS list FROM T GROUP BY r)",
    ];
    let (form, table) = (dice.pick(&forms), dice.pick(&["@a", "@b", "@c"]));
    if form == "T" { table.to_owned() } else { form.replace("FROM T", &format!("FROM {table}")) }
}

/// A condition on the row `x` that has a subquery, which may have another if it is not too `deep`.
fn subquery(dice: &Dice, x: &str, deep: bool) -> String {
    let (y, not) = (format!("{x}s"), dice.pick(&["", "NOT "]));
    let inner = if deep || !dice.one_in(4) { "true".to_owned() } else { subquery(dice, &y, true) };
    let [linked, whole] = [link(dice, x, &y), test(dice, &y)]
        .map(|it| format!("FROM {} {y} WHERE {it} AND {inner}", relation(dice)));
    let [ours, theirs] =
        [x, &y].map(|row| format!("{row}.{}", dice.pick(&["id", "r", "u", "big", "u + 1"])));
    let condition = match dice.below(9) {
        0..3 => format!("{not}EXISTS (SELECT {linked})"),
        3 => format!("{ours} {not}IN (SELECT {theirs} {whole})"),
        4 => format!("({ours}, {x}.k) IN (SELECT {theirs}, {y}.k {whole})"),
        5 => format!("{x}.k {not}IN (SELECT {y}.k {linked})"),
        6 => format!(
            "{ours} > (SELECT {}({theirs}) {})",
            dice.pick(&["max", "count", "avg"]),
            dice.pick(&[linked, whole])
        ),
        7 => format!("{ours} > (SELECT {theirs} {linked} ORDER BY {y}.d DESC, 1 LIMIT 1)"),
        _ => format!(
            "{ours} IN (SELECT {theirs} {whole} {} SELECT r FROM @c)",
            dice.pick(&["EXCEPT", "INTERSECT", "UNION"])
        ),
    };
    if dice.one_in(5) { format!("({x}.k = 4 OR {condition})") } else { condition }
}

fn query(dice: &Dice) -> String {
    let (mut from, mut rows) = (format!("{} x", relation(dice)), vec!["x"]);
    for row in ["y", "z"].into_iter().take(dice.below(3)) {
        let kind = dice.pick(&[
            "JOIN",
            "JOIN",
            "JOIN",
            "LEFT JOIN",
            "LEFT JOIN",
            "RIGHT JOIN",
            "FULL JOIN",
        ]);
        let earlier = dice.pick(&rows);
        let on = if kind == "FULL JOIN" {
            format!("{row}.r = {earlier}.u")
        } else {
            link(dice, earlier, row)
        };
        from += &format!(" {kind} {} {row} ON {on}", relation(dice));
        rows.push(row);
    }
    let mut tests = test(dice, "x");
    if rows.len() == 1 || dice.one_in(3) {
        tests += &format!(" AND {}", subquery(dice, dice.pick(&rows), false));
    }
    let (ids, row) = (rows.iter().map(|row| format!("{row}.id")).join(", "), dice.pick(&rows));
    match dice.below(4) {
        0 => format!(
            "SELECT {ids} FROM {from} WHERE {tests} ORDER BY {row}.{} DESC, {ids} LIMIT 20",
            dice.pick(&["id", "u", "d"])
        ),
        1 => format!("SELECT {row}.k, count(*), max(x.u) FROM {from} WHERE {tests} GROUP BY 1"),
        _ => format!("SELECT count(*), sum({row}.u) FROM {from} WHERE {tests}"),
    }
}

//! Statements that have several right answers: limits with ties or no order, samples, [`chains`] of writes, and [`failures`].
//!
//! PostgreSQL cannot say which rows those must keep. So each is judged by a *law* that holds of any right answer,
//! such as that a batch which is copied and deleted is still all there. PostgreSQL is held to the same laws, which
//! tests the laws, unless it keeps one only by the luck of its plans.

mod chains;
mod failures;

use anyhow::Result;
use itertools::Itertools;
use weir_harness::text_rows;

use crate::{Dice, Pair};

/// The columns of a *choice*: a query for some jobs, each at most once. A job's `name` and `code` are unique too.
const COLUMNS: [&str; 4] = ["id", "day", "name", "code"];
const JOBS: usize = 60;
const LAWS_PER_ROUND: usize = 50;
const CHAINS_PER_ROUND: usize = 25;
const FAILURES_PER_ROUND: usize = 10;

/// A statement, and what must hold after it.
struct Law {
    /// What to run, in one transaction that is then rolled back. Each query must give one row: true.
    statements: Vec<String>,
    /// Whether only Weir promises it.
    is_ours: bool,
}

/// Tries the laws of `seed`, and gives a script for each that is broken. An error means that a database could not be reached.
pub fn play(pair: &mut Pair, seed: u64) -> Result<Vec<String>> {
    let (dice, mut broken) = (&Dice::new(seed), Vec::new());
    let schema = schema(dice);
    // PostgreSQL would not keep a materialized view up to date.
    for ((_, client), view) in pair.both().into_iter().zip(["MATERIALIZED VIEW", "VIEW"]) {
        for statement in &schema {
            client.batch_execute(&statement.replace("MATERIALIZED VIEW", view))?;
        }
    }
    for Law { statements, is_ours } in (0..LAWS_PER_ROUND).map(|_| law(dice)) {
        for (name, client) in pair.both().into_iter().take(if is_ours { 1 } else { 2 }) {
            client.batch_execute("BEGIN")?;
            let breach = statements.iter().find_map(|sql| match text_rows(client, sql) {
                Ok(rows) if rows.is_empty() || rows == [[Some("t".to_owned())]] => None,
                Ok(rows) => Some(format!("{rows:?}")),
                Err(error) => Some(format!("{error:#}")),
            });
            client.batch_execute("ROLLBACK")?;
            let script = || schema.iter().chain(&statements).join(";\n");
            broken
                .extend(breach.map(|it| format!("-- Seed {seed}\n{};\n-- {name}: {it}", script())));
        }
    }
    let report = |script| format!("-- Seed {seed}\n{};\n{script}", schema.join(";\n"));
    for _ in 0..CHAINS_PER_ROUND {
        broken.extend(chains::play(pair, dice)?.map(report));
    }
    let fill = schema.iter().find(|sql| sql.starts_with("INSERT INTO jobs")).expect("there is one");
    for _ in 0..FAILURES_PER_ROUND {
        broken.extend(failures::play(pair, dice)?.map(report));
        // That has changed some days.
        for (_, client) in pair.both() {
            client.batch_execute(&format!("DELETE FROM jobs; {fill}"))?;
        }
    }
    Ok(broken)
}

/// The SQLSTATE of an error of [`text_rows`], or else all that it says.
fn code_of(error: &anyhow::Error) -> String {
    let code = error.downcast_ref().and_then(postgres::Error::code);
    code.map_or_else(|| format!("{error:#}"), |code| code.code().to_owned())
}

/// The tables that the laws are about, with rows that tie in `day` and are in another order by each other column.
fn schema(dice: &Dice) -> Vec<String> {
    let [days, owners, stride] = [dice.within(1..=4), dice.within(2..=9), dice.pick(&[7, 11, 37])];
    let mut statements = vec![
        "DROP TABLE IF EXISTS jobs, archive, owners CASCADE".to_owned(),
        "CREATE TABLE owners (id int PRIMARY KEY, rank int)".to_owned(),
        "CREATE TABLE jobs (name text, code int, id int PRIMARY KEY, day int, owner int)"
            .to_owned(),
        "CREATE TABLE archive (id int PRIMARY KEY, day int, name text, code int)".to_owned(),
        format!("INSERT INTO owners SELECT g, g % 2 FROM generate_series(0, {owners}) g"),
        format!(
            "INSERT INTO jobs SELECT md5(g::text), g * {stride} % 61, g, g % {days}, g * 5 % {owners} \
             FROM generate_series(1, {JOBS}) g"
        ),
        "CREATE MATERIALIZED VIEW listed AS SELECT name, code, id, day, owner FROM jobs".to_owned(),
    ];
    let indexes = ["day", "owner", "day, name", "code"].into_iter().filter(|_| dice.one_in(3));
    statements.extend(indexes.map(|columns| format!("CREATE INDEX ON jobs ({columns})")));
    statements
}

/// A query for some of the jobs, which leaves open which.
fn choice(dice: &Dice, is_volatile: bool, depth: usize) -> String {
    let from = match dice.below(if depth == 0 { 7 } else { 8 }) {
        0 | 1 => "jobs j".to_owned(),
        2 => "listed j".to_owned(),
        3 => "owners o JOIN jobs j ON j.owner = o.id".to_owned(),
        4 => "listed j LEFT JOIN owners o ON j.owner = o.id".to_owned(),
        5 => "(SELECT * FROM jobs WHERE id % 2 = 0 UNION ALL SELECT * FROM listed WHERE id % 2 = 1) j".to_owned(),
        6 => format!(
            "owners o, LATERAL (SELECT * FROM jobs WHERE owner = o.id {} LIMIT 4) j",
            dice.pick(&["", "ORDER BY day"])
        ),
        _ => format!("({}) j", choice(dice, is_volatile, depth - 1)),
    };
    let test = dice.pick(&["", "", "WHERE j.day = 0", "WHERE j.code > 9", "WHERE j.id % 3 > 0"]);
    let order = match is_volatile {
        true => dice.pick(&["random()", "j.day, random()", "gen_random_uuid()"]),
        false => dice.pick(&["j.day", "j.day DESC", "j.code / 20", "j.day, j.id % 2"]),
    };
    let list = dice.shuffled(COLUMNS.map(|column| format!("j.{column}"))).join(", ");
    let (rows, skip) = (dice.within(1..=20), dice.pick(&["", "", "OFFSET 3"]));
    let unlimited = format!("SELECT {list} FROM {from} {test}");
    match dice.below(7) {
        0 if !is_volatile => format!("{unlimited} LIMIT {rows} {skip}"),
        1 => format!("{unlimited} ORDER BY {order} OFFSET 2 FETCH FIRST {rows} ROWS WITH TIES"),
        2 => format!(
            "SELECT DISTINCT ON (j.id % 7) {list} FROM {from} {test} ORDER BY j.id % 7, {order}"
        ),
        3 => format!(
            "SELECT {list} FROM (SELECT {list}, row_number() OVER ({} ORDER BY {order}) AS place FROM {from} {test}) j \
             WHERE place <= {rows}",
            dice.pick(&["", "PARTITION BY j.id % 2"])
        ),
        4 => format!("{unlimited} GROUP BY {list} ORDER BY {order} LIMIT {rows} {skip}"),
        _ => format!("{unlimited} ORDER BY {order} LIMIT {rows} {skip}"),
    }
}

/// A condition on `jobs` for its rows that are in `batch`, which reads just one column of that.
fn is_in(dice: &Dice, batch: &str) -> String {
    let column = dice.pick(&["id", "name", "code"]);
    match dice.below(4) {
        0 => format!("{column} IN (SELECT {column} FROM {batch} b)"),
        1 => format!("EXISTS (SELECT FROM {batch} b WHERE b.{column} = jobs.{column})"),
        2 => format!("{column} = ANY (ARRAY(SELECT {column} FROM {batch} b))"),
        _ => format!("(SELECT count(*) FROM {batch} b WHERE b.{column} = jobs.{column}) = 1"),
    }
}

/// A law, of a statement that is drawn at random.
fn law(dice: &Dice) -> Law {
    let is_volatile = dice.one_in(3);
    let batch = choice(dice, is_volatile, 1);
    let copy =
        |batch: &str| format!("INSERT INTO archive SELECT {} FROM {batch} b", COLUMNS.join(", "));
    let delete = |batch: &str| format!("DELETE FROM jobs WHERE {}", is_in(dice, batch));
    let all_there = format!(
        "SELECT count(*) = {JOBS} AND count(DISTINCT id) = {JOBS} FROM (SELECT id FROM jobs UNION ALL SELECT id FROM archive) s"
    );
    let (mut is_ours, written_out) = (false, format!("({batch})"));
    let statements = match dice.below(if is_volatile { 5 } else { 8 }) {
        // A batch that is moved is all there.
        0 | 1 => {
            let [first, second] = <[_; 2]>::try_from(dice.shuffled([copy("batch"), delete("batch")])).expect("two");
            vec![format!("WITH batch AS ({batch}), first AS ({first}) {second}"), all_there]
        }
        // The jobs that are handed out are those that are marked.
        2 => vec![format!(
            "WITH batch AS ({batch}), taken AS (UPDATE jobs SET day = NULL WHERE {} RETURNING code) \
             SELECT ARRAY(SELECT code FROM taken ORDER BY 1) = ARRAY(SELECT code FROM batch ORDER BY 1)",
            is_in(dice, "batch")
        )],
        // Each use of a WITH query finds the same jobs.
        3 => vec![format!(
            "WITH batch AS ({batch}) SELECT NOT EXISTS (SELECT FROM jobs WHERE ({}) <> ({}))",
            is_in(dice, "batch"),
            is_in(dice, "batch")
        )],
        // The values of a row subquery are of one row.
        4 => vec![
            "INSERT INTO archive (id) SELECT generate_series(1, 5)".to_owned(),
            format!(
                "UPDATE archive SET (name, code) = (SELECT name, code FROM ({batch}) b WHERE b.id <> archive.id {} LIMIT 1)",
                dice.pick(&["", "ORDER BY day", "ORDER BY random()"])
            ),
            "SELECT NOT EXISTS (SELECT name, code FROM archive WHERE name IS NOT NULL EXCEPT SELECT name, code FROM jobs)".to_owned(),
        ],
        // The functions of a window agree on its first row.
        5 => {
            let calls = ["first_value(name) OVER w AS first", "row_number() OVER w AS place", "lag(code) OVER w AS before"];
            vec![format!(
                "SELECT bool_and((first = name) = (place = 1) AND (before IS NULL) = (place = 1)) IS NOT FALSE FROM \
                 (SELECT name, {} FROM ({batch}) b WINDOW w AS (PARTITION BY id % 3 ORDER BY day)) s",
                dice.shuffled(calls).join(", ")
            )]
        }
        // Two statements choose alike.
        6 => {
            is_ours = true;
            vec![copy(&written_out), delete(&written_out), all_there]
        }
        _ => {
            is_ours = true;
            vec![format!("CREATE VIEW batch AS {batch}"), copy("batch"), delete("batch"), all_there]
        }
    };
    Law { statements, is_ours }
}

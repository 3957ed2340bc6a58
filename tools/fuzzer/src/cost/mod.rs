//! A statement that reads a few rows in PostgreSQL should read a few in Weir.
//!
//! The tables are well indexed and skewed, and come in two sizes. A statement is one way to [choose](statements) rows, put in
//! one shape. Rows are counted, and never timed: those that the scans of PostgreSQL's plan meet, and those that Weir's stores
//! read. That is in a transaction which has written, where no cached answer hides the plan. A costly query is also counted on
//! its second run by itself. The answers must be the same too.

mod statements;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use itertools::Itertools;

use self::statements::{Statement, schema, statement};
use crate::pair::{Step, Verdict};
use crate::{Dice, Pair};

/// The posts in the two schemas.
const SIZES: [u64; 2] = [3000, 24_000];
const STATEMENTS_PER_ROUND: u64 = 50;
/// A statement is costly if it reads over so many times PostgreSQL's rows.
const MOST_TIMES: u64 = 10;
/// PostgreSQL counts as having read at least so many.
const LEAST_ROWS: u64 = 10;

/// The rows that one statement has read, at each size.
#[derive(Clone, Copy, Default)]
struct Rows {
    weir: [u64; 2],
    postgres: [u64; 2],
    /// Whether it is costly even when it is repeated, and nothing has been written.
    stays_costly: bool,
}

impl Rows {
    /// How many times PostgreSQL's rows Weir has read, at the `nth` size.
    fn times(&self, nth: usize) -> f64 {
        self.weir[nth] as f64 / self.postgres[nth].max(LEAST_ROWS) as f64
    }

    fn is_costly(&self) -> bool {
        self.times(1) > MOST_TIMES as f64
    }

    /// Whether it is costly, and the gap at least doubles with the tables.
    fn grows_faster(&self) -> bool {
        self.is_costly() && self.times(1) > 2.0 * self.times(0)
    }
}

/// What became of some statements.
#[derive(Default)]
struct Count {
    all: usize,
    costly: usize,
    growing: usize,
    staying: usize,
    /// The one with the widest gap.
    worst: Option<(Rows, String)>,
}

impl Count {
    fn add(&mut self, rows: Rows, sql: &str) {
        self.all += 1;
        self.costly += usize::from(rows.is_costly());
        self.growing += usize::from(rows.grows_faster());
        self.staying += usize::from(rows.stays_costly);
        if self.worst.as_ref().is_none_or(|(worst, _)| rows.times(1) > worst.times(1)) {
            self.worst = Some((rows, sql.to_owned()));
        }
    }
}

/// The costs of statements, in all and by their kinds.
#[derive(Default)]
pub struct Costs {
    total: Count,
    choices: BTreeMap<&'static str, Count>,
    shapes: BTreeMap<&'static str, Count>,
}

impl Costs {
    /// Counts the statements of a round.
    pub fn add(&mut self, round: &Round) {
        for (Statement { choice, shape, sql }, rows) in &round.measured {
            self.total.add(*rows, sql);
            self.choices.entry(choice).or_default().add(*rows, sql);
            self.shapes.entry(shape).or_default().add(*rows, sql);
        }
    }

    /// Whether at most one statement in a hundred is costly.
    pub fn are_low(&self) -> bool {
        self.total.costly * 100 <= self.total.all
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, kinds) in [("rows chosen by", &self.choices), ("shape", &self.shapes)] {
            writeln!(
                f,
                "{title:<32}    all  costly  growing  if repeated  the worst: rows in Weir; in PostgreSQL"
            )?;
            let share = |it: &Count| std::cmp::Reverse(1000 * (it.costly + it.growing) / it.all);
            for (name, count) in kinds.iter().sorted_by_key(|(_, count)| share(count)) {
                let Count { all, costly, growing, staying, worst } = count;
                write!(f, "{name:<32} {all:>6} {costly:>7} {growing:>8} {staying:>12}")?;
                match worst.as_ref().filter(|(rows, _)| rows.is_costly()) {
                    Some((Rows { weir, postgres, .. }, sql)) => {
                        writeln!(f, "  {weir:?}; {postgres:?}\n    {sql}")?
                    }
                    None => writeln!(f)?,
                }
            }
            writeln!(f)?;
        }
        let Count { all, costly, growing, staying, .. } = self.total;
        write!(
            f,
            "of {all} statements, {costly} read over {MOST_TIMES} times PostgreSQL's rows; {growing} of those grow faster, and {staying} stay costly if repeated"
        )
    }
}

/// What became of one round.
#[derive(Default)]
pub struct Round {
    measured: Vec<(Statement, Rows)>,
    /// A script for each statement that had another answer.
    pub failures: Vec<String>,
}

/// Plays the round of `seed`. The first on a `pair` loads the tables.
pub fn play(pair: &mut Pair, seed: u64) -> Result<Round> {
    for (_, client) in pair.both() {
        if client.query("SELECT FROM pg_tables WHERE tablename = 'posts'", &[])?.is_empty() {
            SIZES.into_iter().flat_map(schema).try_for_each(|sql| client.batch_execute(&sql))?;
        }
    }
    let mut round = Round::default();
    for seed in seed * STATEMENTS_PER_ROUND..(seed + 1) * STATEMENTS_PER_ROUND {
        let statements = SIZES.map(|size| statement(&Dice::new(seed), size));
        let mut rows = Rows::default();
        let failures = &mut round.failures;
        for (nth, (Statement { sql, .. }, size)) in statements.iter().zip(SIZES).enumerate() {
            rows.postgres[nth] = undone(pair, size, |pair| pair.rows_in_plan(sql, is_scan))?;
            rows.weir[nth] = undone(pair, size, |pair| rows_in_weir(pair, sql, failures))?;
        }
        let [_, larger] = statements;
        let mut repeated = rows;
        if rows.is_costly()
            && !larger.sql.starts_with("UPDATE")
            && !larger.sql.starts_with("DELETE")
        {
            rows_in_weir(pair, &larger.sql, failures)?;
            repeated.weir[1] = rows_in_weir(pair, &larger.sql, failures)?;
        }
        rows.stays_costly = repeated.is_costly();
        round.measured.push((larger, rows));
    }
    round.failures.dedup();
    Ok(round)
}

/// Does `work` in a transaction that has written to the tables of this `size`, and rolls that back.
fn undone(pair: &mut Pair, size: u64, work: impl FnOnce(&mut Pair) -> Result<u64>) -> Result<u64> {
    let begin = format!("BEGIN; DELETE FROM posts{size}.users WHERE id = 0");
    pair.both().into_iter().try_for_each(|(_, client)| client.batch_execute(&begin))?;
    let rows = work(pair)?;
    pair.both().into_iter().try_for_each(|(_, client)| client.batch_execute("ROLLBACK"))?;
    Ok(rows)
}

fn rows_in_weir(pair: &mut Pair, sql: &str, failures: &mut Vec<String>) -> Result<u64> {
    let so_far = |pair: &Pair| pair.cluster().metrics()?.get("weir_store_rows_scanned_total");
    let before = so_far(pair)?;
    match pair.run(&Step::new(sql))? {
        Verdict::Rows(_) => {}
        Verdict::Different(replies) => failures.push(format!("{sql};\n{replies}")),
        _ => failures.push(format!("{sql};\n-- It fails in both.")),
    }
    Ok((so_far(pair)? - before) as u64)
}

/// Whether a step of PostgreSQL's plan reads the rows of a table.
fn is_scan(step: &str) -> bool {
    ["Seq Scan", "Index Scan using", "Index Scan Backward", "Index Only Scan", "Bitmap Heap Scan"]
        .iter()
        .any(|it| step.contains(it))
}

//! Writes to random graphs of foreign keys must end as they do in a real PostgreSQL.
//!
//! A case is a few tables, keys between them with any actions and timing, some rows, and one
//! transaction. Its outcome is the first error, or else all the rows. PostgreSQL's can depend on
//! the order in which its rows lie on disk, so where Weir's differs, other orders are tried. A case is
//! skipped only if none gives Weir's outcome and they disagree among themselves.
//! `WEIR_SEEDS=a..b` chooses the cases.

use std::collections::BTreeSet;

use itertools::Itertools;
use postgres::{Client, SimpleQueryMessage};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use weir_harness::Postgres;

use crate::database::Database;
use crate::differential::chosen_seeds;

/// Each table has the ids from 1 to this.
const ROWS: usize = 4;
/// How many orders of its rows PostgreSQL is given before a case is judged.
const ORDERS: usize = 200;
/// A cascade comes up more often, since it leads on to other keys.
const ACTIONS: [&str; 7] =
    ["CASCADE", "CASCADE", "CASCADE", "NO ACTION", "RESTRICT", "SET NULL", "SET DEFAULT"];

/// All the rows, or an error's code and message.
type Outcome = Result<Vec<String>, (String, String)>;

struct Case {
    tables: Vec<String>,
    rows: Vec<Vec<String>>,
    /// The statements that add the keys, once the rows are there.
    keys: Vec<String>,
    /// One statement, or a block.
    writes: Vec<String>,
}

impl Case {
    /// Tables have the columns `id`, `a`, `b` and `c`. Of those, `a` is unique and has every id, so
    /// that it can both refer and be referred to.
    fn new(random: &mut StdRng) -> Case {
        let count = random.random_range(1..=4);
        let tables = Vec::from_iter((0..count).map(|table| {
            let [a, b, c] = [(); 3].map(|()| {
                let rules = ["", "", "", "DEFAULT 1", "DEFAULT 2", "DEFAULT 9", "NOT NULL"];
                *rules.choose(random).unwrap()
            });
            format!(
                "CREATE TABLE t{table} (id int PRIMARY KEY, a int UNIQUE {a}, b int {b}, c int {c}, UNIQUE (id, b))"
            )
        }));
        let rows = Vec::from_iter(tables.iter().map(|_| Case::rows(random)));
        let keys = (0..random.random_range(2..=6)).map(|nth| Case::key(random, count, nth));
        let mut keys = Vec::from_iter(keys);
        if random.random_ratio(1, 6) {
            let (table, column) = (random.random_range(0..count), Case::column(random));
            keys.push(format!("ALTER TABLE t{table} ALTER {column} TYPE bigint"));
        }
        let mut writes = vec![Case::write(random, count)];
        if random.random_ratio(1, 3) {
            // PostgreSQL checks more keys of a row that the transaction has already written.
            let table = random.random_range(0..count);
            let first = match random.random_range(0..3) {
                0 => format!("UPDATE t{table} SET c = c"),
                1 => "SET CONSTRAINTS ALL IMMEDIATE".to_owned(),
                _ => Case::write(random, count),
            };
            writes = vec!["BEGIN".into(), first, writes.remove(0), "COMMIT".into()];
        }
        Case { tables, rows, keys, writes }
    }

    fn rows(random: &mut StdRng) -> Vec<String> {
        let mut unique = Vec::from_iter(1..=ROWS);
        if random.random() {
            unique.shuffle(random);
        }
        let row = |(id, a)| {
            // Keys that lead to the same row are the ones that get in each other's way.
            let [b, c] =
                [(); 2].map(|()| if random.random() { id } else { random.random_range(1..=ROWS) });
            format!("({id}, {a}, {b}, {c})")
        };
        (1..).zip(unique).map(row).collect()
    }

    fn column(random: &mut StdRng) -> &'static str {
        ["id", "a", "a", "b", "b", "c"].choose(random).unwrap()
    }

    /// A key of two columns may not hold for the rows. Then both sides refuse it.
    fn key(random: &mut StdRng, tables: usize, nth: usize) -> String {
        let (child, parent) = (random.random_range(0..tables), random.random_range(0..tables));
        let (child, parent) = if random.random_ratio(1, 4) {
            (child, parent)
        } else {
            (child.max(parent), child.min(parent))
        };
        let (from, to) = match random.random_range(0..12) {
            0 => ("id, b", "id, b"),
            1..4 => (Case::column(random), "a"),
            _ => (Case::column(random), "id"),
        };
        let [delete, update] = [(); 2].map(|()| ACTIONS.choose(random).unwrap());
        let timings = ["", "", "", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"];
        // Names do not follow the keys' ages.
        format!(
            "ALTER TABLE t{child} ADD CONSTRAINT k{}{nth} FOREIGN KEY ({from}) REFERENCES t{parent} ({to}) \
             ON DELETE {delete} ON UPDATE {update} {}",
            random.random_range(0..10),
            timings.choose(random).unwrap()
        )
    }

    fn write(random: &mut StdRng, tables: usize) -> String {
        let table = if random.random() { 0 } else { random.random_range(0..tables) };
        let (id, other) = (random.random_range(1..=ROWS), random.random_range(1..=ROWS));
        let rows = match random.random_range(0..4) {
            0 | 1 => format!("id = {id}"),
            2 => format!("id IN ({id}, {other})"),
            _ => "true".to_owned(),
        };
        let changes = [
            "id = id + 10",
            "id = id + 10",
            "a = a + 10",
            "id = id + 10, a = a + 10",
            "id = id + 10, b = b + 10",
            "a = NULL, c = 1",
        ];
        match random.random_range(0..9) {
            0..4 => format!("DELETE FROM t{table} WHERE {rows}"),
            4..8 => format!("UPDATE t{table} SET {} WHERE {rows}", changes.choose(random).unwrap()),
            // The second row takes the key that the first gives up.
            _ => format!(
                "INSERT INTO t{table} VALUES ({id}, 7, 1, 1), (8, {id}, {other}, 1) \
                 ON CONFLICT (id) DO UPDATE SET a = t{table}.a + 10"
            ),
        }
    }

    fn fill(&self) -> impl Iterator<Item = String> {
        let insert = |(table, rows): (usize, &Vec<String>)| {
            format!("INSERT INTO t{table} VALUES {}", rows.join(", "))
        };
        self.rows.iter().enumerate().map(insert)
    }

    fn outcome(&self, mut run: impl FnMut(&str) -> Outcome) -> Outcome {
        for sql in self.tables.iter().cloned().chain(self.fill()) {
            run(&sql).unwrap();
        }
        let refused = self.keys.iter().filter(|sql| run(sql).is_err());
        let mut lines = Vec::from_iter(refused.cloned());
        for (at, sql) in self.writes.iter().enumerate() {
            // Of several faults that wait for the commit, Weir may name any.
            let commits = at + 1 == self.writes.len();
            run(sql).map_err(|(code, message)| match commits && self.is_deferred(&message) {
                true => (code, "a deferred key is broken".into()),
                false => (code, message),
            })?;
        }
        for table in 0..self.tables.len() {
            lines.extend(run(&format!("SELECT {table}, * FROM t{table} ORDER BY id"))?);
        }
        Ok(lines)
    }

    /// Whether an error's `message` names a key that is initially deferred.
    fn is_deferred(&self, message: &str) -> bool {
        let deferred = self.keys.iter().filter(|key| key.ends_with("DEFERRED"));
        let mut names = deferred.filter_map(|key| key.split(' ').nth(5));
        names.any(|name| message.contains(&format!("constraint \"{name}\"")))
    }

    fn in_weir(&self) -> Outcome {
        let mut database = Database::default();
        self.outcome(|sql| {
            database.run(sql).map_err(|e| (e.code.as_str().into(), e.message.clone()))
        })
    }

    fn in_postgres(&self, client: &mut Client) -> Outcome {
        client.batch_execute("ROLLBACK; DROP TABLE IF EXISTS t0, t1, t2, t3").unwrap();
        self.outcome(|sql| {
            let messages = client.simple_query(sql).map_err(|error| {
                let error = error.as_db_error().unwrap();
                (error.code().code().into(), error.message().into())
            })?;
            let line = |message: &SimpleQueryMessage| match message {
                SimpleQueryMessage::Row(row) => {
                    Some((0..row.len()).map(|c| row.get(c).unwrap_or("")).join("|"))
                }
                _ => None,
            };
            Ok(messages.iter().filter_map(line).collect())
        })
    }

    fn script(&self) -> String {
        let rest = self.keys.iter().chain(&self.writes).cloned();
        self.tables.iter().cloned().chain(self.fill()).chain(rest).join(";\n")
    }
}

#[test]
fn random_graphs_of_foreign_keys() {
    let postgres = Postgres::start().unwrap();
    let mut client = postgres.connect().unwrap();
    // It is to take rows as they lie, and not in the order of an index.
    client.batch_execute("SET enable_indexscan = off; SET enable_bitmapscan = off").unwrap();
    let seeds = chosen_seeds().unwrap_or(0..600);
    let (mut succeeded, mut reordered, mut skipped, mut differences) = (0, 0, 0, Vec::new());
    for seed in seeds.clone() {
        let mut random = StdRng::seed_from_u64(seed);
        let mut case = Case::new(&mut random);
        let (ours, script) = (case.in_weir(), case.script());
        succeeded += usize::from(ours.is_ok());
        let mut theirs = BTreeSet::from([case.in_postgres(&mut client)]);
        for _ in 1..ORDERS {
            if theirs.contains(&ours) {
                break;
            }
            case.rows.iter_mut().for_each(|rows| rows.shuffle(&mut random));
            theirs.insert(case.in_postgres(&mut client));
        }
        if theirs.contains(&ours) {
            reordered += usize::from(theirs.len() > 1);
        } else if theirs.iter().map(|it| it.as_ref().map_err(|(code, _)| code)).all_equal() {
            differences
                .push(format!("seed {seed}:\n{script};\n  weir: {ours:?}\n  postgres: {theirs:?}"));
        } else {
            println!("seed {seed} is skipped");
            skipped += 1;
        }
    }
    let cases = seeds.count();
    println!(
        "{cases} cases: {succeeded} succeeded, {reordered} agreed in another order, {skipped} skipped, {} differ",
        differences.len()
    );
    assert!(differences.is_empty(), "\n{}", differences.iter().take(5).join("\n"));
    assert!(chosen_seeds().is_some() || (succeeded > cases / 5 && skipped <= cases / 100));
}

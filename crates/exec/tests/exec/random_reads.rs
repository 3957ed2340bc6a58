//! Random reads, each learned as if every miss had been wasteful, give what they would of the view's plain rows.
//!
//! The views are those of the corpus and of the fuzzer. The reads bring their own tests, orders, limits and aggregates.
//! Some have a *trap*: an expression that fails on any value which the view does not show, and so
//! catches a plan that tries it on a hidden row. `WEIR_SEEDS=a..b` chooses the runs.

use std::sync::Arc;

use futures::executor::block_on;
use itertools::Itertools;
use weir_exec::{Budget, Explanation, Program, Snapshot, Transaction, advise, pattern_of};
use weir_expr::{Context, Expr};
use weir_fuzzer::{Dice, schema_with_views};
use weir_plan::{Catalog, Plan, Reader, View};
use weir_sql::Statement;
use weir_types::{Key, PackedRow, Result, Row, Type, Value};

use crate::corpus::{FILES, expand};
use crate::database::{Database, bind};
use crate::differential::{chosen_seeds, query_of, rows_of};

/// Each read may take two lessons.
const READS_PER_READER: usize = Reader::MAX_LEARNED / 2;

/// The columns of a table or a view, and its rows, from which values are drawn.
struct Sample<'a> {
    dice: &'a Dice,
    columns: Vec<(String, Type)>,
    rows: Vec<Row>,
}

fn quote(value: &Value, ty: &Type) -> String {
    match value {
        Value::Null => format!("NULL::{ty}"),
        _ => format!("'{}'::{ty}", value.to_text(ty).replace('\'', "''")),
    }
}

impl Sample<'_> {
    /// From one to `most` columns, each with its value in one row.
    fn some(&self, most: usize) -> Vec<(String, String)> {
        let columns = self.dice.shuffled(0..self.columns.len());
        self.values(&columns[..self.dice.within(1..=most.min(columns.len()))])
    }

    fn values(&self, columns: &[usize]) -> Vec<(String, String)> {
        let row = self.dice.any(&self.rows);
        let pair = |&column: &usize| {
            let (name, ty) = &self.columns[column];
            (format!("\"{name}\""), quote(row.map_or(&Value::Null, |row| &row[column]), ty))
        };
        columns.iter().map(pair).collect()
    }

    fn names(&self, most: usize) -> Vec<String> {
        self.some(most).into_iter().map(|(name, _)| name).collect()
    }

    /// A column, or now and then a trap on it.
    fn operand(&self) -> String {
        let name = self.names(1).remove(0);
        if self.dice.one_in(6) { format!("trap({name})") } else { name }
    }

    fn test(&self) -> String {
        let (dice, some) = (self.dice, self.some(2));
        let (name, value) = &some[0];
        let comparison = dice.pick(&["<", "<=", ">", ">=", "<>"]);
        match dice.below(10) {
            0 | 1 => format!("{name} = {value}"),
            2 | 3 => format!("{name} {comparison} {value}"),
            4 => format!("{name} IS {}", dice.pick(&["NULL", "NOT NULL"])),
            5 => format!("({} OR {})", self.test(), self.test()),
            6 => {
                let (names, values): (Vec<_>, Vec<_>) = some.into_iter().unzip();
                format!("({}) {comparison} ({})", names.join(", "), values.join(", "))
            }
            7 => format!("{name} IN ({value}, NULL)"),
            _ => format!("trap({name}) = 1"),
        }
    }

    fn aggregate(&self) -> String {
        let calls = ["count(", "count(DISTINCT ", "sum(", "avg(", "min(", "max("];
        let call = format!("{}{})", self.dice.pick(&calls), self.operand());
        match self.dice.below(8) {
            0 | 1 => "count(*)".to_owned(),
            2 => format!("{call} FILTER (WHERE {})", self.test()),
            _ => call,
        }
    }

    /// A read of `view` by `key`. It has one right answer, but may have the wrong types.
    fn read(&self, view: &str, key: &[usize]) -> String {
        let dice = self.dice;
        let pins = self.values(key).into_iter().map(|(name, value)| format!("{name} = {value}"));
        let others = (0..dice.pick(&[0, 0, 1, 1, 2])).map(|_| self.test());
        let tests = pins.chain(others).chain(["true".to_owned()]).join(" AND ");
        let (from, some) = (format!("FROM {view} WHERE {tests}"), self.names(2));
        let (list, all) = (some.join(", "), (1..=self.columns.len()).join(", "));
        let (order, limit) = (dice.order(some), dice.pick(&["1", "3", "3", "2 OFFSET 1"]));
        let aggregates = (0..dice.within(1..=3)).map(|_| self.aggregate()).join(", ");
        match dice.below(14) {
            0 => format!("SELECT * {from}"),
            1..=3 => format!("SELECT * {from} ORDER BY {order}, {all} LIMIT {limit}"),
            4 | 5 => format!("SELECT {list} {from} ORDER BY {order} LIMIT {limit}"),
            6 | 7 => format!("SELECT {aggregates} {from}"),
            8 => format!("SELECT {list}, {aggregates} {from} GROUP BY {list}"),
            9 => format!(
                "SELECT {aggregates}, {list} {from} GROUP BY {list} ORDER BY 1 DESC, {order} LIMIT {limit}"
            ),
            10 => format!("SELECT DISTINCT {list} {from} ORDER BY {order} LIMIT {limit}"),
            11 => format!(
                "SELECT DISTINCT ON ({list}) * {from} ORDER BY {order}, {all} LIMIT {limit}"
            ),
            12 => {
                let value = self.operand();
                format!("SELECT {list}, {value} {from} ORDER BY {order}, {value} LIMIT {limit}")
            }
            _ => {
                let (first, by) = (list.split(", ").next().unwrap(), self.operand());
                let call = dice.pick(&["rank()".to_owned(), format!("lag({first})")]);
                let window = format!("{call} OVER (PARTITION BY {by} ORDER BY {order})");
                format!("SELECT {window} AS w, {list} {from} ORDER BY {order}, w LIMIT {limit}")
            }
        }
    }

    /// `read`, with traps that give 1 for the values which these rows have, and fail for any other.
    fn with_traps(&self, read: &str) -> String {
        self.columns.iter().enumerate().fold(read.to_owned(), |read, (column, (name, ty))| {
            let shown = self.rows.iter().map(|row| &row[column]).filter(|value| !value.is_null());
            let shown = shown.unique().map(|value| format!(", {}", quote(value, ty))).join("");
            let is_shown = format!("\"{name}\" IS NULL OR \"{name}\" IN (NULL{shown})");
            read.replace(
                &format!("trap(\"{name}\")"),
                &format!("(1 / (({is_shown}) IS TRUE)::int)"),
            )
        })
    }

    /// A write to `table`, which may break a constraint.
    fn write(&self, table: &str) -> String {
        let pair =
            || self.some(1).into_iter().map(|(name, value)| format!("{name} = {value}")).join("");
        let row = (0..self.columns.len()).map(|column| self.values(&[column]).remove(0).1);
        match self.dice.below(5) {
            0 => format!("DELETE FROM {table} WHERE {} AND {}", pair(), pair()),
            1 | 2 => format!("INSERT INTO {table} VALUES ({})", { row }.join(", ")),
            _ => format!("UPDATE {table} SET {} WHERE {}", pair(), pair()),
        }
    }
}

/// The rows of `plan`, with each view computed on its own first. That reads no stored table.
fn plain_rows(mut plan: Plan, catalog: &Catalog, transaction: &Transaction) -> Result<Vec<Row>> {
    fn replace(plan: &mut Plan, catalog: &Catalog, transaction: &Transaction) -> Result<()> {
        if let Plan::View { id, width } = *plan {
            // Beneath a filter, a limit breaks its ties as a view's does.
            let definition = catalog.view(id).unwrap().query.plan.clone();
            let definition = Plan::Filter { input: Box::new(definition), predicate: Expr::TRUE };
            let literals = |row: &Row| row[..width].iter().cloned().map(Expr::Literal).collect();
            let rows = plain_rows(definition, catalog, transaction)?.iter().map(literals).collect();
            *plan = Plan::Constant { rows, width };
        }
        plan.children_mut().into_iter().try_for_each(|input| replace(input, catalog, transaction))
    }
    replace(&mut plan, catalog, transaction)?;
    rows_of(transaction, &query_of(plan, Vec::new()), &Context::default())
}

#[derive(Debug, Default)]
struct Tally {
    views: usize,
    reads: usize,
    /// The lessons that built something.
    lessons: usize,
}

struct Run<'a> {
    dice: &'a Dice,
    database: Database,
    /// What has been run, to be printed with a failure.
    script: Vec<String>,
    tally: &'a mut Tally,
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{};", self.script.join(";\n"));
        }
    }
}

impl<'a> Run<'a> {
    fn catalog(&self) -> Arc<Catalog> {
        self.database.snapshot.catalog().clone()
    }

    /// Runs statements, any of which may be refused.
    fn attempt(&mut self, script: &str) {
        for statement in weir_sql::parse(script).unwrap() {
            self.script.push(statement.text().to_owned());
            if self.database.run(statement.text()).is_err() {
                self.script.pop();
            }
        }
    }

    fn sample(&self, name: &str) -> Sample<'a> {
        let query = crate::learned::query(&self.database, &format!("SELECT * FROM {name}"));
        let columns = query.columns.iter().map(|c| (c.name.clone(), c.ty.clone())).collect();
        let rows = plain_rows(query.plan, &self.catalog(), &self.database.snapshot.begin());
        Sample { dice: self.dice, columns, rows: rows.unwrap() }
    }

    fn play(&mut self) {
        let mut reads = Vec::new();
        for view in self.catalog().views() {
            self.tally.views += 1;
            let sample = self.sample(&view.name);
            for (reader, _) in view.readers.iter().cartesian_product(0..READS_PER_READER) {
                let mut drawn = std::iter::repeat_with(|| sample.read(&view.name, &reader.key));
                let is_valid =
                    |read: &String| bind(&sample.with_traps(read), &self.catalog()).is_ok();
                let read = drawn.find(is_valid).unwrap();
                // One lesson is plain and the next is thorough, unless the first had to be.
                while let Some(plan) = self.check(view, &read)
                    && self.learn(reader, &plan)
                {}
                reads.push((view.clone(), read));
            }
        }
        for _ in 0..2 {
            for table in self.catalog().tables().flat_map(|table| [table; 2]) {
                self.attempt(&self.sample(&table.name).write(&table.name));
            }
            reads.iter().for_each(|(view, read)| _ = self.check(view, read));
        }
    }

    /// Says whether anything was built for `read`.
    fn learn(&mut self, reader: &Reader, read: &Plan) -> bool {
        let catalog = self.catalog();
        let (_, reader) = catalog.reader(reader.id).unwrap();
        let lesson = pattern_of(read).and_then(|pattern| reader.to_learn(pattern));
        let learned = lesson
            .and_then(|lesson| weir_sql::ddl::learn(&catalog, reader.id, &lesson, advise).unwrap());
        let Some(learned) = learned else { return false };
        self.script.push("-- That is learned".to_owned());
        self.database.snapshot.set_catalog(learned.into());
        block_on(self.database.snapshot.build());
        self.tally.lessons += 1;
        true
    }

    /// Gives the plan of `read`, unless that fails even on the plain rows.
    fn check(&mut self, view: &View, read: &str) -> Option<Plan> {
        let sql = self.sample(&view.name).with_traps(read);
        let (catalog, snapshot) = (self.catalog(), self.database.snapshot.clone());
        let Ok(Statement::Query { query, .. }) = bind(&sql, &catalog) else { panic!("{sql}") };
        self.script.push(sql);
        let context = Context::at(snapshot.window_time());
        // Of equal values that are spelled differently, a group may show any.
        let keys = |rows: Vec<Row>| {
            rows.iter().map(|row| Key::of(&row[..query.columns.len()])).sorted().collect_vec()
        };
        let expected = plain_rows(query.plan.clone(), &catalog, &snapshot.begin()).ok()?;
        let steps = Explanation::of(&query.plan, &query.order, &catalog).unwrap().steps;
        let mut outcomes = vec![rows_of(&snapshot.begin(), &query, &context)];
        if let Some(program) = Program::of(&query, &catalog) {
            let room = (&Budget::new(usize::MAX), usize::MAX);
            let unpack = |row: &[u8]| PackedRow::values_of(row).collect();
            let packed = block_on(program.run(Arc::new(snapshot), room, &context)).transpose();
            outcomes.extend(packed.map(|rows| Ok(rows?.iter().map(unpack).collect())));
        }
        for outcome in outcomes {
            let is_right = outcome.clone().map(keys) == Ok(keys(expected.clone()));
            assert!(is_right, "{outcome:?} is not\n{expected:?}\n{steps}");
        }
        self.tally.reads += 1;
        Some(query.plan)
    }
}

/// Plays a run for each seed, on the statements that `setup` draws.
fn for_seeds(usual: std::ops::Range<u64>, setup: impl Fn(&Dice) -> Vec<String>) {
    let mut tally = Tally::default();
    for seed in chosen_seeds().unwrap_or(usual) {
        let (dice, script) = (&Dice::new(seed), vec![format!("-- Seed {seed}")]);
        let mut run = Run { dice, database: Database::default(), script, tally: &mut tally };
        setup(dice).iter().for_each(|script| run.attempt(script));
        run.play();
    }
    println!("{tally:?}");
    assert!(chosen_seeds().is_some() || tally.lessons > tally.views / 2);
}

#[test]
fn of_the_corpus() {
    for_seeds(0..60, |dice| {
        let (schema, cases) = dice.pick(FILES).split_once("\n\n").unwrap();
        let case = dice.any(cases.split("\n\n")).unwrap().lines();
        let views = case.filter(|line| !line.starts_with("SELECT"));
        let size = dice.pick(&[4, 9, 24]);
        [schema].into_iter().chain(views).map(|lines| expand(lines, size)).collect()
    });
}

#[test]
fn of_random_views() {
    for_seeds(0..15, |dice| schema_with_views(dice, 4));
}

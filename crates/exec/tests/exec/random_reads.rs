//! Random reads, each learned as if every miss had been wasteful, give what they would of the view's plain rows.
//!
//! The views are those of the corpus, of the fuzzer and of [`random_views`](crate::random_views). The reads bring their own tests, orders, limits and aggregates.
//! Each is also tried with *traps*: expressions that fail on any value which the view does not show, and so
//! catch a plan that tries them on a hidden row. `WEIR_SEEDS=a..b` chooses the runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::executor::block_on;
use itertools::Itertools;
use weir_exec::{Budget, Explanation, Program, Snapshot, advise, pattern_of};
use weir_expr::{Context, Expr};
use weir_fuzzer::{Dice, schema_with_views};
use weir_plan::{Catalog, Plan, Reader, View};
use weir_types::{Key, PackedRow, Result, Row, Type, Value, ViewId};

use crate::corpus::{FILES, expand};
use crate::database::{Database, bind};
use crate::differential::{chosen_seeds, query_of, rows_of};
use crate::windows::HOUR;

/// Each read may take two pieces of advice.
const READS_PER_READER: usize = 4;

/// The columns of a table or a view, and its rows, from which values are drawn.
struct Sample<'a> {
    dice: &'a Dice,
    columns: Vec<(String, Type)>,
    rows: Vec<Row>,
}

fn quote(value: &Value, ty: &Type) -> String {
    // A label's type has no name of its own, and its column gives it one.
    let cast = if matches!(ty, Type::Label(_)) { String::new() } else { format!("::{ty}") };
    match value {
        Value::Null => format!("NULL{cast}"),
        _ => format!("'{}'{cast}", value.to_text(ty).replace('\'', "''")),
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

    /// A column, or where traps are set, a trap on it.
    fn operand(&self) -> String {
        format!("trap({})", self.names(1)[0])
    }

    fn test(&self) -> String {
        let (dice, some) = (self.dice, self.some(2));
        let (name, value) = &some[0];
        let comparison = dice.pick(&["<", "<=", ">", ">=", "<>"]);
        match dice.below(8) {
            0 | 1 => format!("{name} = {value}"),
            2 | 3 => format!("{name} {comparison} {value}"),
            4 => format!("{name} IS {}", dice.pick(&["NULL", "NOT NULL"])),
            5 => format!("({} OR {})", self.test(), self.test()),
            6 => {
                let (names, values): (Vec<_>, Vec<_>) = some.into_iter().unzip();
                format!("({}) {comparison} ({})", names.join(", "), values.join(", "))
            }
            _ => format!("{name} IN ({value}, NULL)"),
        }
    }

    fn aggregate(&self) -> String {
        let calls = ["count(", "count(DISTINCT ", "sum(", "avg(", "min(", "max("];
        let call = format!("{}{})", self.dice.pick(&calls), self.operand());
        match self.dice.below(9) {
            0 | 1 => "count(*)".to_owned(),
            8 => {
                let name = self.names(1).remove(0);
                format!(
                    "array_agg(DISTINCT {name}){}",
                    self.dice.pick(&["", " FILTER (WHERE traps)"])
                )
            }
            2 => format!("{call} FILTER (WHERE {} AND traps)", self.test()),
            _ => call,
        }
    }

    /// A read of `view` by `key`, whose values are parameters. It has one right answer, but may have the wrong types.
    fn read(&self, view: &str, key: &[usize]) -> String {
        let dice = self.dice;
        let pin = |((name, value), nth)| match dice.one_in(4) {
            true => format!("{name} IN (${nth}, {value})"),
            false => format!("{name} = ${nth}"),
        };
        let pins = self.values(key).into_iter().zip(1..).map(pin);
        let others = (0..dice.pick(&[0, 0, 0, 0, 1, 1, 2])).map(|_| self.test());
        let tests =
            pins.chain(others).chain([dice.pick(&["true", "traps"]).to_owned()]).join(" AND ");
        // What might fail puts the view behind a barrier.
        let beside =
            ["", "", "", "", ", (SELECT FROM generate_series(1, 2) n WHERE 1 / n = 1) one"];
        let from = format!("FROM {view}{} WHERE {tests}", dice.pick(&beside));
        let some = self.names(2);
        let (list, all) = (some.join(", "), (1..=self.columns.len()).join(", "));
        let (order, limit) = (dice.order(some), dice.pick(&["1", "3", "3", "2 OFFSET 1"]));
        let aggregates = (0..dice.pick(&[1, 1, 2, 3])).map(|_| self.aggregate()).join(", ");
        match dice.below(17) {
            0 => format!("SELECT * {from}"),
            1..=3 => format!("SELECT * {from} ORDER BY {order}, {all} LIMIT {limit}"),
            4 | 5 => format!("SELECT {list} {from} ORDER BY {order} LIMIT {limit}"),
            6 | 7 => format!("SELECT {aggregates} {from}"),
            8 | 14.. => format!("SELECT {list}, {aggregates} {from} GROUP BY {list}"),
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

    /// `read` as SQL. If it `has_traps`, `trap(c)` is `c`, and `traps` is true, but each fails for a value that
    /// none of these rows has.
    fn sql(&self, read: &str, has_traps: bool) -> String {
        let (mut read, mut all) = (read.to_owned(), vec!["true".to_owned()]);
        for (column, (name, ty)) in self.columns.iter().enumerate() {
            let shown = self.rows.iter().map(|row| &row[column]).filter(|value| !value.is_null());
            let shown = shown.unique().map(|value| format!(", {}", quote(value, ty))).join("");
            let name = format!("\"{name}\"");
            let test =
                format!("1 / (({name} IS NULL OR {name} IN (NULL{shown})) IS TRUE)::int = 1");
            // A `json` cannot be compared.
            let has_traps = has_traps && *ty != Type::Json;
            let value =
                if has_traps { format!("CASE WHEN {test} THEN {name} END") } else { name.clone() };
            read = read.replace(&format!("trap({name})"), &value);
            // So many harmless tests leave no room for more, which are then tried last.
            let crowd = if has_traps && self.dice.one_in(60) { 300 } else { 0 };
            all.extend(vec![format!("{name} IS NOT DISTINCT FROM {name}"); crowd]);
            all.extend((has_traps && self.dice.one_in(2)).then_some(test));
        }
        read.replace("traps", &all.join(" AND "))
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

/// Replaces each view in `plan` with its `rows`.
fn write_out(plan: &mut Plan, rows: &BTreeMap<ViewId, Vec<Row>>) {
    if let Plan::View { id, width } = *plan {
        let literals = |row: &Row| row[..width].iter().cloned().map(Expr::Literal).collect();
        *plan = Plan::Constant { rows: rows[&id].iter().map(literals).collect(), width };
    }
    plan.children_mut().into_iter().for_each(|input| write_out(input, rows));
}

#[derive(Debug, Default)]
struct Tally {
    views: usize,
    reads: usize,
    /// How often advice built something.
    advice: usize,
}

struct Run<'a> {
    dice: &'a Dice,
    database: Database,
    /// The rows of each view, computed without materializations.
    plain: BTreeMap<ViewId, Vec<Row>>,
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
        for statement in weir_sql::parse(script).unwrap_or_default() {
            self.script.push(statement.text().to_owned());
            if self.database.run(statement.text()).is_err() {
                self.script.pop();
            }
        }
    }

    fn plain_rows(&self, mut plan: Plan, params: &[Value]) -> Result<Vec<Row>> {
        write_out(&mut plan, &self.plain);
        let snapshot = &self.database.snapshot;
        rows_of(
            &snapshot.begin(),
            &query_of(plan, Vec::new()),
            &Context::new(params, snapshot.window_time()),
        )
    }

    fn compute_views(&mut self) {
        for view in self.catalog().views() {
            // Beneath a filter, a limit breaks its ties as a view's does.
            let plan =
                Plan::Filter { input: Box::new(view.query.plan.clone()), predicate: Expr::TRUE };
            self.plain.insert(view.id, self.plain_rows(plan, &[]).unwrap());
        }
    }

    fn sample(&self, name: &str) -> Sample<'a> {
        let query = crate::learned::query(&self.database, &format!("SELECT * FROM {name}"));
        let columns = query.columns.iter().map(|c| (c.name.clone(), c.ty.clone())).collect();
        Sample { dice: self.dice, columns, rows: self.plain_rows(query.plan, &[]).unwrap() }
    }

    /// Adds a view that hides some rows of `view` by a join.
    fn add_gated(&mut self, view: &View) {
        let (dice, sample, name) = (self.dice, self.sample(&view.name), &view.name);
        let keys = &view.readers.first().map_or(Vec::new(), |reader| reader.key.clone());
        let column =
            dice.any(keys.iter().copied().chain([0, dice.below(sample.columns.len())])).unwrap();
        let (gated, ty) = &sample.columns[column];
        self.attempt(&format!("CREATE TABLE gate_{name} (gate {ty} PRIMARY KEY)"));
        for row in sample.rows.iter().unique_by(|row| &row[column]).filter(|_| dice.one_in(2)) {
            self.attempt(&format!("INSERT INTO gate_{name} VALUES ({})", quote(&row[column], ty)));
        }
        let gate = format!("gate_{name} ON gate = v.\"{gated}\"");
        let gate = match dice.pick(&["", "", "EXISTS", "NOT EXISTS"]) {
            "" => format!("JOIN {gate}"),
            exists => {
                format!("WHERE {exists} (SELECT FROM {})", gate.replacen(" ON ", " WHERE ", 1))
            }
        };
        let key = keys.iter().map(|&c| &sample.columns[c].0).join(", ");
        let key = if key.is_empty() { key } else { format!("WITH (key = '{key}')") };
        self.attempt(&format!(
            "CREATE MATERIALIZED VIEW gated_{name} {key} AS SELECT v.* FROM {name} v {gate}"
        ));
    }

    /// Writes to each table, moves the windows, and computes the plain rows again.
    fn change(&mut self) {
        for table in self.catalog().tables().flat_map(|table| [table; 3]) {
            self.attempt(&self.sample(&table.name).write(&table.name));
        }
        let time = self.database.snapshot.window_time() + self.dice.within(1..=8) as i64 * HOUR;
        self.script.push(format!("-- The windows move to {time}"));
        self.database.snapshot.move_windows(time);
        self.compute_views();
    }

    fn play(&mut self) {
        self.change();
        let dice = self.dice;
        self.catalog().views().filter(|_| dice.one_in(2)).for_each(|view| self.add_gated(view));
        self.compute_views();
        let (catalog, mut reads) = (self.catalog(), Vec::new());
        for view in catalog.views() {
            self.tally.views += 1;
            let sample = self.sample(&view.name);
            for (reader, _) in view.readers.iter().cartesian_product(0..READS_PER_READER) {
                let draw = |key: Vec<usize>| {
                    let mut drawn = std::iter::repeat_with(|| sample.read(&view.name, &key));
                    (
                        view,
                        drawn.find(|read| bind(&sample.sql(read, true), &catalog).is_ok()).unwrap(),
                        key,
                    )
                };
                // What is built for one read may come to be used by another, which has another key.
                let other = self
                    .dice
                    .any((0..sample.columns.len()).filter(|&c| sample.columns[c].1 != Type::Json));
                let (own, other) = (draw(reader.key.clone()), draw(Vec::from_iter(other)));
                // The first advice is plain and the next is thorough, unless the first had to be.
                while self.learn(reader, &sample.sql(&own.1, false)) {
                    [&own, &other]
                        .into_iter()
                        .for_each(|(_, read, key)| self.check(view, read, key));
                }
                reads.extend([own, other]);
            }
        }
        for _ in 0..2 {
            self.change();
            reads.iter().for_each(|(view, read, key)| self.check(view, read, key));
        }
    }

    /// Says whether anything was built for `read`.
    fn learn(&mut self, reader: &Reader, read: &str) -> bool {
        self.script.push(format!("-- Learn: {read}"));
        let (catalog, read) = (self.catalog(), &crate::learned::query(&self.database, read).plan);
        let (_, reader) = catalog.reader(reader.id).unwrap();
        let advice = pattern_of(read).and_then(|pattern| reader.to_learn(pattern, true));
        let learned = advice
            .and_then(|advice| weir_sql::ddl::learn(&catalog, reader.id, &advice, advise).unwrap());
        let Some(learned) = learned else { return false };
        self.database.snapshot.set_catalog(learned.into());
        self.tally.advice += 1;
        true
    }

    /// Checks `read` for a few values of its `key`, with traps and without.
    fn check(&mut self, view: &View, read: &str, key: &[usize]) {
        let (dice, sample) = (self.dice, self.sample(&view.name));
        let (catalog, snapshot) = (self.catalog(), Arc::new(self.database.snapshot.clone()));
        let keys = sample.rows.iter().map(|row| key.iter().map(|&c| row[c].clone()).collect_vec());
        // Some keys have only hidden rows.
        let small = (0..3).map(|n| vec![Value::Int(n); key.len()]);
        let small = small.filter(|_| key.iter().all(|&c| sample.columns[c].1 == Type::Int8));
        let keys = dice.shuffled(keys.chain(small).unique());
        for sql in [false, true].map(|has_traps| sample.sql(read, has_traps)).into_iter().dedup() {
            self.script.push(sql.clone());
            let query = crate::learned::query(&self.database, &sql);
            let steps = || Explanation::of(&query.plan, &query.order, &catalog).unwrap().steps;
            dice.one_in(4).then(steps);
            // Of equal values that are spelled differently, a group may show any.
            let canonical = |rows: &[Row]| {
                rows.iter().map(|row| Key::of(&row[..query.columns.len()])).sorted().collect_vec()
            };
            let program = Program::of(&query, &catalog);
            // A panic of the planner must not pass for a read that has no program.
            program.is_none().then(steps);
            for key in keys.iter().take(8) {
                let Ok(expected) = self.plain_rows(query.plan.clone(), key) else { continue };
                let context = Context::new(key, snapshot.window_time());
                let rows = match program.as_ref().filter(|_| !dice.one_in(12)) {
                    Some(program) => {
                        let room = (&Budget::new(usize::MAX), usize::MAX);
                        let unpack = |row: &[u8]| PackedRow::values_of(row).collect();
                        let packed = block_on(program.run(snapshot.clone(), room, &context));
                        packed.map(|rows| rows.unwrap().iter().map(unpack).collect())
                    }
                    None => rows_of(&snapshot.begin(), &query, &context),
                };
                let is_right = rows.as_deref().map(canonical) == Ok(canonical(&expected));
                assert!(is_right, "for {key:?}, {rows:?} is not\n{expected:?}\n{}", steps());
                self.tally.reads += 1;
            }
            self.script.pop();
        }
    }
}

/// Plays a run for each seed, on the statements that `setup` draws.
fn for_seeds(usual: std::ops::Range<u64>, setup: impl Fn(&Dice) -> Vec<String>) {
    let mut tally = Tally::default();
    for seed in chosen_seeds().unwrap_or(usual) {
        let (dice, script) = (&Dice::new(seed), vec![format!("-- Seed {seed}")]);
        let mut run = Run {
            dice,
            database: Database::default(),
            plain: BTreeMap::new(),
            script,
            tally: &mut tally,
        };
        setup(dice).iter().for_each(|script| run.attempt(script));
        run.play();
    }
    println!("{tally:?}");
    assert!(chosen_seeds().is_some() || tally.advice > tally.views / 4);
}

#[test]
fn of_the_corpus() {
    for_seeds(0..30, |dice| {
        let (schema, cases) = dice.pick(FILES).split_once("\n\n").unwrap();
        let case = dice.any(cases.split("\n\n")).unwrap().lines();
        let views = case.filter(|line| !line.starts_with("SELECT"));
        // Some joins are made inner, and others outer.
        let joined = |view: &str| {
            let kinds = [" JOIN ", " JOIN ", " LEFT JOIN "];
            let view = view.replace(" LEFT JOIN ", " JOIN ");
            view.split(" JOIN ")
                .map(str::to_owned)
                .reduce(|a, b| a + dice.pick(&kinds) + &b)
                .unwrap()
        };
        let views = views.map(|view| if dice.one_in(2) { joined(view) } else { view.to_owned() });
        let size = dice.pick(&[4, 9, 24]);
        [schema.to_owned()].into_iter().chain(views).map(|lines| expand(&lines, size)).collect()
    });
}

#[test]
fn of_any_views() {
    for_seeds(0..6, |dice| schema_with_views(dice, 4));
}

#[test]
fn of_likely_views() {
    for_seeds(0..8, |dice| crate::random_views::script(dice, 3));
}

//! Views agree with recomputation, whatever is written, and whichever indexes their upqueries have.
//!
//! A run interleaves transactions, new views, the loss of indexes and moves of the window time. It reads every view whole,
//! by every key and by the page, within transactions that have written too. `WEIR_SEEDS=a..b` chooses the runs.

use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::executor::block_on;
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;
use weir_exec::{Budget, Explanation, Program, Snapshot, Transaction, advise};
use weir_expr::{Aggregate, Comparison, Context, Expr, SortKey};
use weir_harness::RandomSql;
use weir_plan::{Catalog, Edit, LearnedRead, OutputColumn, Plan, Query, Reader, Top, View};
use weir_sql::Statement;
use weir_types::{PackedRow, ReaderId, Result, Row, SqlState, Type, Value, ViewId};

use crate::database::{Database, bind};
use crate::generate::{Generator, VALUES};
use crate::reference::{self, Data};

/// Table `s` has enough rows to fill more than a page of the store.
const TABLES: &str = "
    CREATE TABLE r (a bigint PRIMARY KEY, b bigint, c bigint, d bigint);
    CREATE TABLE s (a bigint PRIMARY KEY, b bigint, c bigint, d bigint);
    CREATE TABLE t (a bigint, b bigint, c bigint, d bigint, PRIMARY KEY (b, a))";
const IDS_OF_S: usize = 90;

struct Run {
    seed: u64,
    database: Database,
    random: Generator,
    /// The reads that were compared, and those of them that had rows and used a materialization.
    reads: usize,
    stored_reads: usize,
}

pub fn query_of(plan: Plan, order: Vec<SortKey>) -> Query {
    let column = OutputColumn::new("", Type::Int8);
    Query { columns: vec![column; plan.width()], plan, order }
}

/// The rows of one key of `view`.
fn keyed(view: &View, reader: &Reader) -> Plan {
    let pin = |(at, &c): (usize, &usize)| Expr::Column(c).equals(Expr::Param(at));
    let whole = Plan::View { id: view.id, width: view.query.columns.len() };
    whole.filter(Expr::and(reader.key.iter().enumerate().map(pin)))
}

pub fn rows_of(transaction: &Transaction, query: &Query, context: &Context) -> Result<Vec<Row>> {
    block_on(block_on(transaction.query(query, context))?.try_concat())
}

impl Run {
    fn new(seed: u64, schema: &str) -> Run {
        let database = Database::after(schema);
        let tables = database.snapshot.catalog().tables().map(|table| table.id).collect();
        let random = Generator::new(StdRng::seed_from_u64(seed), tables);
        let mut run = Run { seed, database, random, reads: 0, stored_reads: 0 };
        for _ in 0..run.random.below(40) {
            let sql = run.write();
            _ = run.database.run(&sql);
        }
        run
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.database.snapshot.catalog().clone()
    }

    fn edit(&mut self, edit: impl FnOnce(&mut Catalog)) {
        let mut catalog = Catalog::clone(&self.catalog());
        edit(&mut catalog);
        self.database.snapshot.set_catalog(Arc::new(catalog));
    }

    /// A random write, which may break a primary key.
    fn write(&mut self) -> String {
        let (catalog, random) = (self.catalog(), &mut self.random);
        let nth = random.below(random.tables.len());
        let table = catalog.table(random.tables[nth]).unwrap();
        let (name, key) = (&table.name, &catalog.primary_key(table).columns);
        let ids = if name == "s" { IDS_OF_S } else { VALUES as usize + 1 };
        let value = |random: &mut Generator, column: usize| match key.contains(&column) {
            true if random.one_in(2) => random.below(ids).to_string(),
            true => random.below(VALUES as usize).to_string(),
            false => random.value().as_int().map_or("NULL".to_owned(), |n| n.to_string()),
        };
        let pair = |random: &mut Generator| {
            let column = random.below(table.columns.len());
            format!("{} = {}", table.columns[column].name, value(random, column))
        };
        match random.below(7) {
            0 => format!("DELETE FROM {name} WHERE {}", pair(random)),
            1..4 => format!("UPDATE {name} SET {} WHERE {}", pair(random), pair(random)),
            _ => {
                let count = 1 + random.below(ids / 2);
                let row = |_| (0..table.columns.len()).map(|c| value(random, c)).join(", ");
                let rows = (0..count).map(row).join("), (");
                format!("INSERT INTO {name} VALUES ({rows}) ON CONFLICT DO NOTHING")
            }
        }
    }

    /// Adds a view with two keys, and an order for each.
    fn add_view(&mut self, plan: Plan) {
        let (catalog, width) = (self.catalog(), plan.width());
        let mut ids = catalog.ids();
        let id = ViewId(ids.allocate());
        let mut view = View {
            belongs: Default::default(),
            is_unpopulated: false,
            column_comments: Default::default(),
            id,
            name: format!("v{}", id.0),
            definition: Default::default(),
            query: query_of(self.random.settled(plan), Vec::new()),
            key_origins: Vec::new(),
            uses: Vec::new(),
            materialized: true,
            readers: Vec::new(),
            comment: None,
        };
        for _ in 0..2 {
            let key = self.random.columns(width, 2).into_iter().unique().collect();
            let (id, learned) = (ReaderId(ids.allocate()), Vec::new());
            let mut reader = Reader {
                id,
                name: None,
                key,
                learned,
                indexes: Vec::new(),
                clauses: Default::default(),
            };
            reader.learned = self.reads_to_learn(&view, &reader);
            let advice = advise(&view, &reader, &self.catalog(), &mut || ids.allocate()).unwrap();
            reader.indexes = advice.indexes;
            view.readers.push(reader);
            let edits = advice.made.into_iter().map(Edit::Put).chain([view.clone().into()]);
            self.edit(|catalog| catalog.apply(&edits.collect_vec()));
        }
    }

    /// The first page of a key in some order, and the count of its rows.
    fn reads_to_learn(&mut self, view: &View, reader: &Reader) -> Vec<LearnedRead> {
        let (rows, width) = (keyed(view, reader), view.query.columns.len());
        let limit = Some(Expr::literal(2_i64));
        let order = if view.query.order.is_empty() || self.random.one_in(3) {
            self.random.order(width)
        } else {
            view.query.order.clone()
        };
        let order = order.into_iter().filter(|key| key.column < width).collect();
        let page = rows.clone().top_k(Top { order, limit, ..Top::default() });
        let count = rows.aggregate(Vec::new(), vec![Aggregate::count_rows()]);
        let learned = |pattern| LearnedRead {
            pattern,
            is_thorough: !self.random.one_in(3),
            may_fan_out: true,
        };
        [page, count].into_iter().map(learned).collect()
    }

    /// Teaches every reader such reads.
    fn learn(&mut self) {
        for view in self.catalog().views() {
            for reader in &view.readers {
                let plain = LearnedRead {
                    pattern: keyed(view, reader),
                    is_thorough: false,
                    may_fan_out: true,
                };
                for mut read in self.reads_to_learn(view, reader).into_iter().chain([plain]) {
                    read.is_thorough = false;
                    let learned = weir_sql::ddl::learn(&self.catalog(), reader.id, &read, advise);
                    learned
                        .unwrap()
                        .into_iter()
                        .for_each(|new| self.edit(|catalog| *catalog = new));
                }
            }
        }
    }

    fn has_windows(&self) -> bool {
        self.catalog().windows().next().is_some()
    }

    fn perhaps_move_windows(&mut self) {
        if self.has_windows() && self.random.one_in(3) {
            let to = self.database.snapshot.window_time() + 1 + self.random.below(3) as i64;
            self.database.snapshot.move_windows(to);
        }
    }

    /// Commits a few transactions, and then checks every view.
    fn step(&mut self) {
        // Every route is right without its index, and then tests what it would have looked up.
        let catalog = self.catalog();
        let is_spare = |index: &&Arc<weir_plan::Index>| {
            index.implicit && !index.unique && catalog.is_on_disk(index)
        };
        let spare = catalog.indexes().filter(is_spare).map(|index| index.id).collect_vec();
        if !spare.is_empty() && self.random.one_in(4) {
            let index = weir_plan::ObjectId::Index(spare[self.random.below(spare.len())]);
            self.edit(|catalog| catalog.apply(&[Edit::Remove(index)]));
        }
        for _ in 0..4 {
            self.perhaps_move_windows();
            let mut open = self.database.begin();
            for _ in 0..1 + self.random.below(3) {
                _ = open.run(&self.write());
            }
            if self.random.one_in(8) {
                self.check(&open.transaction);
            }
            self.database.commit(open);
        }
        self.check(&self.database.snapshot.begin());
    }

    fn check(&mut self, transaction: &Transaction) {
        let (catalog, time) = (self.catalog(), self.random.below(12) as i64);
        let time = if self.has_windows() { self.database.snapshot.window_time() } else { time };
        let rows = catalog.tables().map(|table| {
            let all = Plan::Table { id: table.id, width: table.columns.len() };
            (
                table.id,
                rows_of(transaction, &query_of(all, Vec::new()), &Context::at(time)).unwrap(),
            )
        });
        let data = Data { catalog: &catalog, rows: rows.collect(), time };
        for view in catalog.views() {
            let Some(mut all) = reference::evaluate(&view.query.plan, &data) else { continue };
            // Which of some tied rows a view keeps is not for the reference to say, but it must be the
            // same however the view is read. The filter makes its last limit not the statement's own.
            if self.random.has_ties {
                let plain = query_of(view.query.plan.clone().filter(Expr::TRUE), Vec::new());
                let Ok(rows) = rows_of(transaction, &plain, &Context::at(time)) else { continue };
                all = rows;
            }
            let width = view.query.columns.len();
            all = all.iter().map(|row| row[..width].into()).collect();
            let whole = Plan::View { id: view.id, width };
            self.compare(transaction, (view, whole.clone()), &[(Vec::new(), all.clone())], time);
            for reader in &view.readers {
                let keyed = keyed(view, reader);
                let key_of = |row: &Row| reader.key.iter().map(|&c| row[c].clone()).collect_vec();
                let absent = (0..VALUES).map(|n| vec![Value::Int(n); reader.key.len()]);
                let rows_at = |key: Vec<Value>| {
                    let rows =
                        all.iter().filter(|row| key_of(row) == key && !key.contains(&Value::Null));
                    (key.clone(), rows.cloned().collect_vec())
                };
                // A key of another type than `bigint` could not be compared with those.
                let is_whole =
                    |row: &Row| key_of(row).iter().all(|v| v.is_null() || v.as_int().is_some());
                let absent = absent.filter(|_| {
                    !all.is_empty() && all.iter().all(is_whole) || view.uses.is_empty()
                });
                let mut keys =
                    all.iter().map(key_of).chain(absent).unique().map(rows_at).collect_vec();
                self.compare(transaction, (view, keyed.clone()), &keys, time);

                let count = keyed.clone().aggregate(Vec::new(), vec![Aggregate::count_rows()]);
                let counted = |(key, rows): &(Vec<Value>, Vec<Row>)| {
                    (key.clone(), vec![Row::from_iter([Value::Int(rows.len() as i64)])])
                };
                self.compare(
                    transaction,
                    (view, count),
                    &keys.iter().map(counted).collect_vec(),
                    time,
                );

                let asked = match reader.learned.first().map(|read| &read.pattern) {
                    Some(Plan::TopK { top, .. }) => top.order.clone(),
                    _ => self.random.order(width),
                };
                let order =
                    asked.into_iter().chain((0..width).map(SortKey::ascending)).collect_vec();
                let count = 1 + self.random.below(3);
                let mut keyed = keyed;
                // Some pages start after a row, as with `(a, b) > ($1, $2)`.
                if !all.is_empty() && self.random.one_in(2) {
                    let last = &all[self.random.below(all.len())];
                    let value = |at: usize| Expr::Literal(last[order[at].column].clone());
                    let after = |at: usize| {
                        let comparison =
                            if order[at].descending { Comparison::Lt } else { Comparison::Gt };
                        Expr::Column(order[at].column).compare(comparison, value(at))
                    };
                    let tied = Expr::Column(order[0].column).equals(value(0));
                    let test =
                        Expr::or([after(0), Expr::and([tied, after(order.len().min(2) - 1)])]);
                    let passes =
                        |row: &Row| test.eval(row, &Context::default()) == Ok(Value::Bool(true));
                    keys.iter_mut().for_each(|(_, rows)| rows.retain(passes));
                    keyed = keyed.filter(test);
                }
                for (_, rows) in &mut keys {
                    reference::sort(rows, &order);
                    rows.truncate(count);
                }
                let top = Top { order, limit: Some(Expr::literal(count as i64)), ..Top::default() };
                self.compare(transaction, (view, keyed.top_k(top)), &keys, time);
            }
        }
    }

    /// Checks that a `read` of `view` gives the expected rows for each list of parameters.
    fn compare(
        &mut self,
        transaction: &Transaction,
        (view, read): (&View, Plan),
        expected: &[(Vec<Value>, Vec<Row>)],
        time: i64,
    ) {
        let order = if let Plan::TopK { top, .. } = &read { top.order.clone() } else { Vec::new() };
        let (catalog, query) = (self.catalog(), query_of(read, order));
        let program = Program::of(&query, &catalog).expect("it reads a view");
        let explanation = Explanation::of(&query.plan, &query.order, &catalog).unwrap();
        let (snapshot, budget) =
            (Arc::new(self.database.snapshot.clone()), Budget::new(usize::MAX));
        for (nth, (params, expected)) in expected.iter().enumerate() {
            let context = Context::new(params, time);
            // A transaction plans anew for each key, which is slow, so it gets only the first few.
            let mut outcomes = Vec::from_iter(
                (nth < 2 || transaction.has_writes())
                    .then(|| rows_of(transaction, &query, &context)),
            );
            if !transaction.has_writes() {
                let packed =
                    block_on(program.run(snapshot.clone(), (&budget, usize::MAX), &context));
                let unpack = |row: &[u8]| PackedRow::values_of(row).collect();
                outcomes.push(packed.map(|rows| rows.unwrap().iter().map(unpack).collect()));
            }
            for outcome in outcomes {
                let (mut outcome, mut expected) = (outcome, expected.clone());
                if query.order.is_empty() {
                    outcome.iter_mut().chain([&mut expected]).for_each(|rows| rows.sort());
                }
                match outcome {
                    Err(error)
                        if self.random.fallible && error.code == SqlState::DIVISION_BY_ZERO => {}
                    _ => assert!(
                        outcome.as_ref() == Ok(&expected),
                        "seed {}, key {params:?}:\n{outcome:?} is not\n{expected:?}\n{}\n{}\n{}\n{}",
                        self.seed,
                        view.definition.sql,
                        view.query.plan.display(&catalog),
                        query.plan.display(&catalog),
                        explanation.steps,
                    ),
                }
            }
            self.reads += 1;
            self.stored_reads +=
                usize::from(!explanation.stored.is_empty() && !expected.is_empty());
        }
    }
}

/// The seeds that `WEIR_SEEDS` chooses, if it is set.
pub fn chosen_seeds() -> Option<Range<u64>> {
    let seeds = std::env::var("WEIR_SEEDS").ok()?;
    let (first, end) = seeds.split_once("..").expect("seeds are given as a..b");
    Some(first.parse().unwrap()..end.parse().unwrap())
}

/// Makes a run of each seed, and checks that enough of their reads were of materializations.
fn for_seeds(usual: Range<u64>, run: impl Fn(u64) -> Run) {
    let chosen = chosen_seeds();
    let runs = chosen.clone().unwrap_or(usual).map(run).map(|run| (run.reads, run.stored_reads));
    let (reads, stored) = runs.fold((0, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1));
    println!("{reads} reads, of which {stored} found rows in stored tables");
    assert!(chosen.is_some() || stored > reads / 40);
}

#[test]
fn random_plans() {
    for_seeds(0..30, |seed| {
        let mut run = Run::new(seed, TABLES);
        let mut plan = run.random.view();
        for step in 0..8 {
            if step < 4 {
                run.add_view(plan.clone());
                let is_sibling = run.random.one_in(2);
                plan = if is_sibling { run.random.sibling(&plan) } else { run.random.view() };
            }
            run.step();
        }
        run
    });
}

#[test]
fn random_sql() {
    for_seeds(0..4, |seed| {
        let mut sql = RandomSql::new(seed);
        let mut run = Run::new(seed, &sql.schema().join(";"));
        (run.random.fallible, run.random.has_ties) = (false, false);
        for key in ["a", "b", "c", "b, c"] {
            let (name, query) = (key.replace(", ", "_"), sql.top_query(2));
            let view =
                format!("CREATE MATERIALIZED VIEW by_{name} WITH (key = '{key}') AS {query}");
            if let Err(error) = run.database.run(&view) {
                assert_eq!(error.code, SqlState::STATEMENT_TOO_COMPLEX, "{view}");
            }
        }
        run.learn();
        (0..4).for_each(|_| run.step());
        run
    });
}

/// The views that sites have, and those that have broken other systems.
#[test]
fn usual_views() {
    let (schema, views) = include_str!("scripts/views.sql").split_once("-- Views").unwrap();
    for_seeds(0..6, |seed| {
        let mut run = Run::new(seed, schema);
        (run.random.fallible, run.random.has_ties) = (false, false);
        for view in weir_sql::parse(views).unwrap() {
            run.database.run(view.text()).unwrap();
        }
        if seed % 2 == 0 {
            run.learn();
        }
        (0..10).for_each(|_| run.step());
        run
    });
}

/// The edge of a window that goes round among the rows' values, so that rows enter it as well as leave.
const EDGE: &str = "extract(microseconds FROM now())::bigint % 5 - 1";

#[test]
fn random_windows() {
    fn add_windows(plan: &mut Plan, edge: &Expr, random: &mut Generator) {
        plan.children_mut().into_iter().for_each(|input| add_windows(input, edge, random));
        if matches!(plan, Plan::Table { .. }) && !random.one_in(3) {
            let comparison =
                [Comparison::Gt, Comparison::Ge, Comparison::Lt, Comparison::Le][random.below(4)];
            let test = Expr::Column(random.below(plan.width())).compare(comparison, edge.clone());
            *plan = plan.clone().filter(test);
        }
    }
    let Ok(Statement::Query { query, .. }) = bind(&format!("SELECT {EDGE}"), &Catalog::default())
    else {
        panic!("it is a query")
    };
    let edge = query.plan.operators().flat_map(Plan::exprs).find(|expr| expr.uses_now()).unwrap();
    for_seeds(0..12, |seed| {
        let mut run = Run::new(seed, TABLES);
        for _ in 0..3 {
            // Few random plans have an aggregate that can be stored, so this is looked for.
            let before = run.database.snapshot.clone();
            while run.catalog().windows().count() == before.catalog().windows().count() {
                let mut plan = run.random.view();
                add_windows(&mut plan, edge, &mut run.random);
                run.database.snapshot = before.clone();
                run.add_view(plan);
            }
        }
        (0..6).for_each(|_| run.step());
        run
    });
}

#[test]
fn usual_windows() {
    let recent = format!("(SELECT * FROM s WHERE d > {EDGE})");
    let views = [
        format!("SELECT b, count(*) AS n, sum(c), now() FROM {recent} s GROUP BY b"),
        format!("SELECT b, count(*) AS n FROM s WHERE c <> 1 AND {EDGE} <= d GROUP BY b"),
        format!("SELECT b, count(DISTINCT c) AS n FROM {recent} s GROUP BY b"),
        format!("SELECT 1 AS b, count(*) AS n FROM {recent} s"),
        format!("SELECT r.b, count(*) AS n, sum(r.c * s.c) FROM {recent} s JOIN r ON r.a = s.b GROUP BY r.b"),
        format!(
            "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY b ORDER BY n DESC, a) FROM (
               SELECT r.b, r.a, count(s.a) AS n FROM r LEFT JOIN {recent} s ON s.b = r.a GROUP BY r.a, r.b
             ) counted) ranked WHERE row_number <= 2"
        ),
        format!("SELECT b, count(*) AS n, max(c) FROM {recent} s GROUP BY b"),
        format!("SELECT b, a FROM r WHERE EXISTS (SELECT FROM {recent} s WHERE s.b = r.c) ORDER BY d, a"),
        format!(
            "SELECT r.b, r.a, n FROM r JOIN (SELECT b, count(*) AS n FROM {recent} s GROUP BY b) s ON s.b = r.c
             ORDER BY n DESC, r.a"
        ),
        format!(
            "SELECT b, count(*) AS n, max(c), sum(c) FILTER (WHERE d > {EDGE} AND a > 1), avg(c) FILTER (WHERE c >= {EDGE}),
               count(CASE WHEN d > {EDGE} THEN c END) AS m, sum(CASE WHEN d > {EDGE} AND a <> 2 THEN c ELSE 0 END) AS z
             FROM s GROUP BY b"
        ),
        format!("SELECT b, count(*) FILTER (WHERE d > 3 - ({EDGE}) * 2) FROM {recent} s GROUP BY b"),
        format!("SELECT b, count(DISTINCT c) FILTER (WHERE d > {EDGE}), count(*) AS n FROM s GROUP BY b"),
        format!("SELECT 1 AS b, count(*) AS n, sum(CASE WHEN d > {EDGE} THEN c ELSE 0 END) FROM t"),
        format!(
            "SELECT r.b, r.a, count(*) FILTER (WHERE s.d > {EDGE}) AS n, sum(CASE WHEN s.d > {EDGE} THEN s.c ELSE 0 END)
             FROM r LEFT JOIN s ON s.b = r.a GROUP BY r.a ORDER BY n DESC, r.a"
        ),
        format!(
            "SELECT t.b, sum(t.c) AS total, sum(t.c) FILTER (WHERE s.d > {EDGE}) FROM t JOIN s ON s.a = t.d GROUP BY t.b"
        ),
        format!(
            "SELECT r.b, r.a, sum(t.c) AS n FROM t JOIN {recent} s ON s.a = t.d JOIN r ON r.a = t.b GROUP BY r.a
             ORDER BY n DESC, r.a"
        ),
        format!(
            "SELECT r.b, r.a, sum(t.c), count(*) FILTER (WHERE s.d > {EDGE})
             FROM r LEFT JOIN t ON t.d = r.a LEFT JOIN s ON s.b = r.a GROUP BY r.a"
        ),
        format!("SELECT b, count(*) AS n, sum(c) FROM s WHERE d BETWEEN {EDGE} AND {EDGE} + 1 GROUP BY b"),
        format!("SELECT b, sum(c) FILTER (WHERE d < ({EDGE}) * 2), count(*) AS n FROM {recent} s GROUP BY b"),
        // A move changes both the edge of the outer window and its source.
        format!(
            "SELECT b, count(*) AS n FROM (SELECT b, c, count(*) AS n FROM {recent} s GROUP BY b, c) pairs
             WHERE n > {EDGE} GROUP BY b"
        ),
    ];
    for_seeds(0..8, |seed| {
        let mut run = Run::new(seed, TABLES);
        (run.random.fallible, run.random.has_ties) = (false, false);
        for (nth, view) in views.iter().enumerate() {
            let sql = format!("CREATE MATERIALIZED VIEW v{nth} WITH (key = 'b') AS {view}");
            run.database.run(&sql).unwrap();
        }
        (0..10).for_each(|_| run.step());
        run
    });
}

fn stories(view: &str) -> Database {
    Database::after(&format!(
        "CREATE TABLE stories (id int PRIMARY KEY, author int, score int);
         CREATE MATERIALIZED VIEW v WITH (key = 'author') AS {view}"
    ))
}

#[test]
fn a_group_of_equal_values_spelled_differently_does_not_remember_its_first() {
    let mut database =
        stories("SELECT author, round(1, score) AS one, count(*) FROM stories GROUP BY 1, 2");
    for (write, one) in [
        ("INSERT INTO stories VALUES (1, 7, 3), (2, 7, 1), (3, 7, 2)", "1.0"),
        ("DELETE FROM stories WHERE id = 2", "1.00"),
        ("DELETE FROM stories WHERE id = 3", "1.000"),
    ] {
        database.run(write).unwrap();
        assert_eq!(database.run("SELECT one FROM v WHERE author = 7").unwrap(), [one]);
    }
}

#[test]
fn sums_of_repeated_rows_are_exact_in_every_type() {
    let query = "SELECT p.id, sum(n) AS a, avg(n) AS b, sum(f) AS c, avg(f) AS d, sum(g) AS e, sum(t) AS f,
                   avg(t) AS g, sum(l.id) AS h, avg(l.id) AS i, bool_and(n > 1), count(*), sum(m.id) AS j
                 FROM parents p LEFT JOIN l ON l.parent = p.id LEFT JOIN m ON m.parent = p.id GROUP BY p.id";
    let mut database = Database::after(&format!(
        "CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE m (id bigint PRIMARY KEY, parent int);
         CREATE TABLE l (id int PRIMARY KEY, parent int, n numeric, f float8, g float4, t interval);
         INSERT INTO parents SELECT generate_series(1, 5);
         INSERT INTO l VALUES (1, 1, 1.50, 0.1, 0.1, '1 mon 1 s'), (2, 1, 7000, 1e20, 3, '-1 day'),
           (3, 2, 'NaN', '-0', '-0', NULL), (4, 3, NULL, 'Infinity', NULL, '1 day');
         INSERT INTO m SELECT 9223372036854775807 - g, 1 + g % 2 * (g % 4) FROM generate_series(1, 14) g;
         CREATE MATERIALIZED VIEW v WITH (key = 'id') AS {query}"
    ));
    assert_eq!(database.snapshot.catalog().stored_tables().count(), 2);
    let expected = database.run(&format!("{query} ORDER BY 1")).unwrap();
    assert_eq!(database.run("SELECT * FROM v ORDER BY 1").unwrap(), expected);
}

#[test]
fn a_row_that_makes_an_expression_fail_spoils_only_its_key_until_it_is_fixed() {
    let mut database = stories("SELECT author, sum(100 / score) FROM stories GROUP BY author");
    database.run("INSERT INTO stories VALUES (1, 7, 10), (2, 8, 20), (3, 7, 0)").unwrap();
    let failure = database.run("SELECT * FROM v WHERE author = 7").unwrap_err();
    assert_eq!(failure.code, SqlState::DIVISION_BY_ZERO);
    assert_eq!(database.run("SELECT * FROM v WHERE author = 8").unwrap(), ["8|5"]);

    database.run("UPDATE stories SET score = 50 WHERE id = 3").unwrap();
    assert_eq!(database.run("SELECT * FROM v WHERE author = 7").unwrap(), ["7|12"]);
}

#[test]
fn rows_older_than_a_column_are_counted_under_its_default() {
    let mut database = stories("SELECT author FROM stories");
    for sql in [
        "INSERT INTO stories VALUES (1, 7, 0), (2, 7, 0), (3, 7, 0)",
        "ALTER TABLE stories ADD level int DEFAULT 3",
        "CREATE MATERIALIZED VIEW levels WITH (key = 'level') AS
         SELECT level, count(*), max(id) FROM stories GROUP BY level",
        "UPDATE stories SET level = 4 WHERE id = 3",
    ] {
        database.run(sql).unwrap();
    }
    assert_eq!(database.run("SELECT * FROM levels ORDER BY level").unwrap(), ["3|2|2", "4|1|3"]);
}

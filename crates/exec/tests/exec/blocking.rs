//! Law 12: work that cannot pause does not hold a thread that serves clients, and comes to the same elsewhere.

use std::cell::Cell;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use weir_types::blocking::Requests;
use weir_types::fuel::{self, Meter};

use crate::database::Database;

thread_local! {
    /// The most fuel that one poll has spent in place, and how many polls have been made on the blocking pool.
    static POLLS: Cell<(u64, usize)> = const { Cell::new((0, 0)) };
}

/// Forgets the polls so far. Those of many cases together could pass for one that gets no further.
pub fn start_counting() {
    POLLS.take();
}

/// Runs `task` as a worker would, but with one thread in both parts.
pub fn block_on<T>(task: impl Future<Output = T>) -> T {
    let (mut task, context) = (pin!(task), &mut Context::from_waker(Waker::noop()));
    loop {
        let (mut requests, meter, (longest, blocking)) =
            (Requests::default(), Meter::start(), POLLS.get());
        let mut outcome = requests.poll(|| task.as_mut().poll(context));
        POLLS.set((longest.max(meter.spent()), blocking + usize::from(!requests.is_empty())));
        assert!(blocking < 10_000, "it goes to the blocking pool and gets no further");
        if outcome.is_pending() && !requests.is_empty() {
            outcome = requests.poll_blocking(|| task.as_mut().poll(context));
        }
        if let Poll::Ready(result) = outcome {
            return result;
        }
    }
}

/// What `sql` gives, and how often it went to the blocking pool. It must not hold its thread for more than a few slices.
fn run(database: &mut Database, sql: &str) -> (Vec<String>, usize) {
    POLLS.take();
    let lines = database.run(sql).unwrap_or_else(|error| vec![error.message.to_string()]);
    let (longest, blocking) = POLLS.take();
    assert!(longest < 4 * fuel::SLICE, "{longest} at a stretch for {sql}");
    (lines, blocking)
}

/// Writes each `{x}` as an expression that equals `x`. For an odd `x` it builds a text of `bytes`, twice.
fn spell(sql: &str, bytes: usize) -> String {
    let mut parts = sql.split(['{', '}']);
    let mut text = parts.next().unwrap().to_owned();
    while let (Some(x), Some(rest)) = (parts.next(), parts.next()) {
        text += &format!(
            "(length(upper(repeat('a', {x} % 2 * {bytes} + {x}))) - {x} % 2 * {bytes}){rest}"
        );
    }
    text
}

fn database(bytes: usize) -> Database {
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, g int);
        CREATE INDEX ON t (g, id);
        INSERT INTO t SELECT n, n % 2 FROM generate_series(1, 4) n;
        CREATE TABLE checked (id serial PRIMARY KEY, n int CHECK ({n} < 9));
        CREATE TABLE partial (id int PRIMARY KEY, n int);
        CREATE UNIQUE INDEX ON partial (n) WHERE {n} < 4;
        CREATE TABLE flagged (id int PRIMARY KEY, n int, flag int);
        CREATE UNIQUE INDEX ON flagged (n) WHERE {flag} < 4;
        CREATE TABLE summed (id int PRIMARY KEY, g int);
        CREATE MATERIALIZED VIEW sums WITH (key = 'g') AS SELECT g, sum({id}) FROM summed GROUP BY g;
        CREATE SEQUENCE s";
    Database::after(&spell(schema, bytes))
}

#[test]
fn a_costly_row_is_computed_on_the_blocking_pool_wherever_it_is() {
    const BYTES: usize = 5 << 20;
    let (mut cheap, mut costly) = (database(0), database(BYTES));
    for sql in [
        "SELECT {3}",
        "SELECT {n} FROM generate_series(1, 4) n",
        "SELECT n FROM generate_series(1, 4) n WHERE {n} > 1",
        "SELECT * FROM generate_series(1, 3) n, generate_series(1, {n})",
        "SELECT n % 2, count(*), sum({n}), max(n) FILTER (WHERE {n} > 1 OR n > 0) FROM generate_series(1, 4) n GROUP BY 1",
        "SELECT * FROM generate_series(1, 3) a JOIN generate_series(1, 3) b ON {a} = {b}",
        "SELECT * FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 2) b ON {(a + b)} > 3",
        "SELECT * FROM generate_series(1, 3) n JOIN t ON id = {n}",
        "SELECT * FROM (VALUES (1), (2), (3)) v (n) LEFT JOIN t ON id = n AND {(n + g + 1)} > 3",
        "SELECT id FROM (VALUES (0), (1)) v (n) JOIN t ON g = {n} AND {(id + n + 1)} > 3 ORDER BY id LIMIT 2",
        "SELECT * FROM t WHERE id = 1 / ({1} - 1)",
        "SELECT 1 LIMIT 1 / ({1} - 1)",
        "SELECT nextval('s'), {n}, currval('s') FROM generate_series(1, 3) n",
        "VALUES (nextval('s'), 0, 0), (currval('s'), nextval('s'), {currval('s')::int}), (lastval(), nextval('s'), {currval('s')::int})",
        "INSERT INTO checked (n) VALUES (1), (2), (3) RETURNING id, {n}",
        "INSERT INTO checked VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = {excluded.n} WHERE {checked.n} = 1 RETURNING n",
        "UPDATE checked SET n = 9",
        "INSERT INTO partial VALUES (1, 1), (2, 3), (3, 5), (4, 5)",
        "UPDATE partial SET n = 4 - n WHERE id < 3 RETURNING n",
        "INSERT INTO partial VALUES (5, 3)",
        "INSERT INTO flagged VALUES (1, 1, 3)",
        "UPDATE flagged SET flag = 2 RETURNING n",
    ] {
        let (expected, blocking) = run(&mut cheap, &spell(sql, 0));
        assert_eq!(blocking, 0, "{sql}");
        let (lines, blocking) = run(&mut costly, &spell(sql, BYTES));
        assert_eq!(lines, expected, "{sql}");
        assert!(blocking > 0, "{sql}");
    }
    run(&mut costly, "INSERT INTO summed VALUES (1, 7), (2, 7), (3, 7)");
    // It is a replica that adds these up.
    assert_eq!(costly.run("SELECT * FROM sums WHERE g = 7").unwrap(), ["7|6"]);
}

/// Each attempt ends with its slice all but spent, which must not end the next one too.
#[test]
fn a_scan_of_many_own_rows_begins_on_the_blocking_pool() {
    let mut open = database(0).begin();
    open.run("INSERT INTO t SELECT n, 5 FROM generate_series(5, 10000) n").unwrap();
    for sql in ["SELECT 1 FROM t LIMIT 1", "SELECT 1 FROM t WHERE g = 5 ORDER BY id LIMIT 1"] {
        POLLS.take();
        assert_eq!((open.run(sql).unwrap().len(), POLLS.take().1), (1, 1), "{sql}");
    }
}

/// Were a costly row to draw again, only a quarter of the rows would be costly.
#[test]
fn chance_does_not_favour_cheap_rows() {
    let sql = "SELECT sum(length(repeat('a', (random() < 0.5)::int * 300000 + n * 0)) / 300000) BETWEEN 160 AND 240
               FROM generate_series(1, 400) n";
    let mut database = database(0);
    assert_eq!(run(&mut database, sql).0, run(&mut database, "SELECT true").0);
}

#[test]
fn a_statement_with_many_ways_to_run_is_planned_on_the_blocking_pool() {
    let joins = |count| {
        let join = |n| format!(" JOIN t t{n} ON t{n}.id = t{}.g", n - 1);
        format!("SELECT 1 FROM t t0{}", String::from_iter((1..=count).map(join)))
    };
    assert_eq!([3, 60].map(|count| run(&mut database(0), &joins(count)).1), [0, 1]);
}

/// What planning `sql` spends.
fn planning_fuel(database: &Database, sql: &str) -> u64 {
    let (query, meter) = (crate::learned::query(database, sql), Meter::start());
    weir_exec::Program::of(&query, database.snapshot.catalog()).unwrap();
    meter.spent()
}

#[test]
fn planning_does_not_compute_a_costly_aggregate() {
    let sql = "SELECT sums.g, count(repeat('a', coalesce(id, 50000000)))
               FROM sums LEFT JOIN t ON t.g = sums.sum GROUP BY 1";
    assert!(planning_fuel(&database(0), sql) < fuel::SLICE);
}

/// Each partition is looked up by all of its columns, and those tests are compared with one another.
#[test]
fn planning_counts_many_tests_as_many_tries() {
    let fuel = |width: usize, depth: usize| {
        let columns = |ty| Vec::from_iter((0..width).map(|n| format!("c{n}{ty}"))).join(", ");
        let database = Database::after(&format!(
            "CREATE TABLE wide (id int PRIMARY KEY, {}); CREATE MATERIALIZED VIEW shown AS TABLE wide",
            columns(" int")
        ));
        let distinct = |rows, _| format!("(SELECT DISTINCT ON ({}) * FROM {rows} r)", columns(""));
        let rows = (0..depth).fold("(TABLE shown UNION ALL TABLE shown)".to_owned(), distinct);
        planning_fuel(&database, &format!("SELECT id FROM {rows} r ORDER BY c1 LIMIT 1"))
    };
    assert!(fuel(256, 2) > 8 * fuel(64, 2));
    // So the search ends as much sooner.
    assert!(fuel(256, 12) < 2 * fuel(8, 12));
}

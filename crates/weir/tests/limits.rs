//! No statement, however deep or large, takes a node down: it is answered or it is refused.

use postgres::Client;
use weir_harness::{Cluster, Options, text_rows};

fn start() -> (Cluster, Client) {
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster =
        Cluster::start(Options { voters: 1, memory: "256MiB".into(), ..options }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    let schema = "CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t VALUES (0, 0);
                  CREATE MATERIALIZED VIEW bystander WITH (key = 'a') AS SELECT a, b FROM t";
    client.batch_execute(schema).unwrap();
    (cluster, client)
}

/// The rows of a statement on one line, or its SQLSTATE. A lost connection fails the test.
fn ask(client: &mut Client, sql: &str) -> Result<String, String> {
    let rows = text_rows(client, sql).map_err(|error| {
        let code = error.downcast_ref::<postgres::Error>().and_then(postgres::Error::code);
        code.unwrap_or_else(|| panic!("no answer to {sql:.200}")).code().to_owned()
    })?;
    Ok(rows.into_iter().flatten().flatten().collect::<Vec<_>>().join(" "))
}

fn assert_serving(cluster: &mut Cluster) {
    cluster.check_alive().unwrap();
    for worker in &cluster.workers {
        let sql = "UPDATE t SET b = 0; SELECT a FROM bystander WHERE a = 0";
        let mut client = worker.connect().unwrap();
        weir_harness::wait_for("a write and a read", || text_rows(&mut client, sql)).unwrap();
    }
}

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

fn nest(count: usize, before: &str, core: &str, after: &str) -> String {
    format!("{}{core}{}", before.repeat(count), after.repeat(count))
}

/// `count` CTEs, each made from the one before by `body`, in which that one is `@`.
fn chain(count: usize, body: &str) -> String {
    let link = |i| format!(", c{} AS ({})", i + 1, body.replace('@', &format!("c{i}")));
    format!("WITH c0 AS (SELECT a FROM t) {} SELECT a FROM c{count}", list(count, "", link))
}

fn joins(count: usize, kind: &str) -> String {
    let join = |i| format!("{kind} JOIN t t{} ON t{0}.a = t{i}.b", i + 1);
    format!("SELECT t0.a FROM t t0 {} WHERE t{count}.b IS DISTINCT FROM 1", list(count, " ", join))
}

/// A query whose one row is 0 must work at `size`, once and as both kinds of view. At greater sizes
/// it may be refused instead.
fn grows(size: usize, query: fn(usize) -> String) {
    let (mut cluster, mut client) = start();
    for (index, size) in [size, size * 2, size * 8, 4000, 30_000].into_iter().enumerate() {
        let query = query(size);
        let create = |name: &str| format!("CREATE MATERIALIZED VIEW {name} AS {query}");
        let attempts = [
            ask(&mut client, &query),
            ask(&mut client, &create(&format!("whole{index} (a)")))
                .and_then(|_| ask(&mut client, &format!("SELECT * FROM whole{index}"))),
            ask(&mut client, &create(&format!("keyed{index} (a) WITH (key = 'a')")))
                .and_then(|_| ask(&mut client, &format!("SELECT * FROM keyed{index} WHERE a = 0"))),
        ];
        for attempt in attempts {
            // A grammar that runs out of stack reports a syntax error, in PostgreSQL too.
            // A long chain of full joins is refused as unsupported.
            let is_refusal = |code: &String| {
                matches!(&**code, "54000" | "54001" | "53200" | "42601")
                    || (code == "0A000" && query.contains("FULL JOIN"))
            };
            let is_fine = attempt
                .as_ref()
                .map_or_else(|code| index > 0 && is_refusal(code), |rows| rows == "0");
            assert!(is_fine, "{attempt:?} at size {size}");
        }
    }
    assert_serving(&mut cluster);
}

macro_rules! cases {
    ($($name:ident: $size:expr, $query:expr;)*) => {$(
        #[test]
        fn $name() {
            grows($size, $query);
        }
    )*};
}

cases! {
    long_sum: 900, |n| format!("SELECT a FROM t WHERE b{} = 0", " + a".repeat(n));
    nested_calls: 400, |n| format!("SELECT {} FROM t", nest(n, "abs(", "a", ")"));
    nested_tables: 100, |n| nest(n, "SELECT a FROM (", "SELECT a FROM t", " GROUP BY a) s");
    nested_subqueries: 30, |n| nest(n, "SELECT a FROM t WHERE a IN (", "SELECT b FROM t", ")");
    long_list: 10_000, |n| format!("SELECT a FROM t WHERE b IN ({})", list(n, ",", |i| i.to_string()));
    long_union: 500, |n| list(n, " UNION ALL ", |i| format!("SELECT a FROM t WHERE b = {i}"));
    many_inner_joins: 64, |n| joins(n, "INNER");
    many_left_joins: 64, |n| joins(n, "LEFT");
    many_full_joins: 4, |n| joins(n, "FULL");
    doubling_ctes: 6, |n| chain(n, "SELECT a FROM @ UNION SELECT a FROM @");
    doubling_expressions: 20, |n| chain(n, "SELECT a + a AS a FROM @ WHERE a + a >= 0");
    nested_extremes: 12, |n| chain(n, "SELECT least(min(a), max(a)) AS a FROM @");
    joins_nested_on_the_right: 12, |n| {
        chain(n, "SELECT x.a FROM t JOIN (SELECT a FROM @ ORDER BY a + 1 LIMIT 5) x ON x.a = t.b")
    };
    nested_top_ks: 12, |n| {
        chain(n, "SELECT DISTINCT ON (t.b) t.b AS a FROM t LEFT JOIN @ x ON x.a = t.a WHERE x.a IS DISTINCT FROM 1 ORDER BY t.b, t.a")
    };
}

#[test]
fn views_that_double_at_each_layer_are_refused_in_the_end() {
    let (mut cluster, mut client) = start();
    let create = |layer: usize| {
        let below = layer.checked_sub(1).map_or("t".to_owned(), |below| format!("v{below}"));
        format!(
            "CREATE MATERIALIZED VIEW v{layer} WITH (key = 'a') AS
             SELECT a FROM {below} UNION ALL SELECT a FROM {below}"
        )
    };
    let refusal = (0..64).find_map(|layer| ask(&mut client, &create(layer)).err());
    assert_eq!(refusal.as_deref(), Some("54001"));
    assert_eq!(ask(&mut client, "SELECT count(*) FROM v8 WHERE a = 0").unwrap(), "512");
    assert_serving(&mut cluster);
}

/// Queries of a column `a` that would make billions of rows, or as many bytes. No index has the order of
/// their second column, so to be sorted by that they must be held.
const FLOODS: [&str; 5] = [
    "SELECT a, n FROM t, generate_series(b, 1000000000000) n",
    "SELECT a, m, n FROM t, generate_series(b, 99999) m, generate_series(b, 99999) n",
    "SELECT 0 AS a, m, n FROM generate_series(1, 99999) m, generate_series(1, 99999) n",
    "SELECT t.a, w.n + x.n AS n, x.n AS x, y.n AS y FROM t JOIN wide w USING (b) JOIN wide x USING (b) JOIN wide y USING (b)",
    "SELECT a, repeat('x', 1000000) || n FROM t, generate_series(b, 99999) n",
];

#[test]
fn deep_queries_that_name_each_other_are_refused() {
    let (mut cluster, mut client) = start();
    let terms = " + 1".repeat(980);
    let queries = list(15, ", ", |n| format!("c{n} AS (SELECT (TABLE c{}){terms})", n + 1));
    let sql = format!("WITH RECURSIVE {queries}, c15 AS (SELECT 1) TABLE c0");
    assert_eq!(ask(&mut client, &sql), Err("54001".to_owned()));
    assert_serving(&mut cluster);
}

#[test]
fn floods_of_rows_are_refused() {
    let (mut cluster, mut client) = start();
    client.batch_execute("CREATE TABLE wide (n int PRIMARY KEY, b int)").unwrap();
    client.batch_execute("INSERT INTO wide SELECT n, 0 FROM generate_series(1, 3000) n").unwrap();
    for query in FLOODS {
        let sorted = ask(&mut client, &format!("{query} ORDER BY 2 DESC"));
        assert_eq!(sorted, Err("53200".into()), "{query}");
        for key in ["", "WITH (key = 'a')"] {
            client.batch_execute(&format!("CREATE MATERIALIZED VIEW v {key} AS {query}")).unwrap();
            let read = ask(&mut client, "SELECT * FROM v WHERE a = 0 ORDER BY 2 DESC");
            assert!(
                matches!(&read, Err(code) if code == "54000" || code == "53200"),
                "{:?}: {query}",
                read.map(|rows| rows.len())
            );
            assert_serving(&mut cluster);
            client.batch_execute("DROP MATERIALIZED VIEW v").unwrap();
        }
    }
}

#[test]
fn a_result_larger_than_memory_streams() {
    use postgres::fallible_iterator::FallibleIterator;
    let (mut cluster, mut client) = start();
    let sql = "SELECT repeat('x', 10000) || n FROM generate_series(1, 40000) n";
    assert_eq!(client.query_raw(sql, [0; 0]).unwrap().count().unwrap(), 40_000);
    assert_serving(&mut cluster);
}

#[test]
fn a_short_query_that_asks_for_gigabytes_is_refused_or_streamed() {
    let (mut cluster, mut client) = start();
    let schema = "CREATE TABLE u (k int, n int, PRIMARY KEY (k, n));
                  INSERT INTO u SELECT 0, n FROM generate_series(1, 60) n;
                  CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT k, n FROM u";
    client.batch_execute(schema).unwrap();
    let huge = |i| format!("repeat('x', 50000000 + {i} + n)");
    let (many, one) = (list(60, ", ", huge), huge(0));
    let dense = |item: &str| format!("repeat('{item}', 25000000 + n)");
    for query in [
        format!("SELECT {many} FROM u"),
        format!("SELECT ARRAY[{many}] FROM u"),
        format!("SELECT n FROM u WHERE {} = ''", nest(60, &format!("greatest({one}, "), "''", ")")),
        format!("SELECT {one} FROM u WHERE k = 0 ORDER BY 1"),
        format!("SELECT count(DISTINCT {one}) FROM u"),
        format!("SELECT ('[' || {} || '0]')::jsonb FROM u", dense("0,")),
        format!("SELECT ('{{' || {} || '0}}')::int[] FROM u", dense("0,")),
        format!("SELECT string_to_array({}, ',') FROM u", dense("0,")),
    ] {
        // So much work on its one thread can leave a worker behind the log for a moment.
        assert_serving(&mut cluster);
        let code = ask(&mut client, &query).map(|rows| rows.len()).unwrap_err();
        assert!(matches!(&*code, "54000" | "53200"), "{code} for {query:.100}");
    }
    assert_serving(&mut cluster);
    let wide = "SELECT repeat('x', 20000000 + n) FROM v WHERE k = 0";
    let rows = client.query_raw(wide, [""; 0]).unwrap();
    assert_eq!(postgres::fallible_iterator::FallibleIterator::count(rows).unwrap(), 60);

    // Views of such rows may be made, but cannot be held: not when they are built, nor by a write.
    let swollen = "SELECT k, n, repeat('x', 20000000 * k) FROM u";
    for view in [format!("keyed WITH (key = 'k') AS {swollen}"), format!("whole AS {swollen}")] {
        client.batch_execute(&format!("CREATE MATERIALIZED VIEW {view}")).unwrap();
    }
    assert_eq!(ask(&mut client, "SELECT n FROM keyed WHERE k = 1").unwrap(), "");
    client.batch_execute("INSERT INTO u SELECT 1, n FROM generate_series(1, 60) n").unwrap();
    let built = ask(&mut client, &format!("CREATE MATERIALIZED VIEW built AS {swollen}"));
    assert!(matches!(built.as_ref().map_err(|code| &**code), Ok(_) | Err("54000" | "53200")));
    assert_serving(&mut cluster);
    for worker in &cluster.workers {
        // A row that a view is computing is on no lease, so this is more than `--memory`.
        let peak = worker.peak_resident_bytes().unwrap();
        assert!(peak < 768 << 20, "{} MiB", peak >> 20);
    }
    assert_serving(&mut cluster);
}

#[test]
fn what_the_parser_would_make_of_a_text_is_counted_before_it_is_parsed() {
    let (mut cluster, mut client) = start();
    let columns = |count| list(count, ", ", |_| "b".into());
    let doubled = nest(20, "UPDATE t SET (a, b) = (WITH w AS (", "SELECT", ") SELECT 1, 2)");
    for query in [
        format!("UPDATE t SET ({0}) = ({0})", columns(800)),
        format!("UPDATE t SET ({}) = (SELECT '{}')", columns(500), "x".repeat(1 << 20)),
        doubled,
        format!("SELECT /* ' */ ARRAY[{}]", columns(99_000)),
    ] {
        assert_eq!(ask(&mut client, &query), Err("53200".into()), "{query:.60}");
        let peak_mib = cluster.workers[0].peak_resident_bytes().unwrap() >> 20;
        assert!(peak_mib < 256, "{peak_mib} MiB after {query:.60}");
    }
    assert_serving(&mut cluster);
}

#[test]
fn a_long_statement_that_waits_for_room_to_be_kept_can_time_out() {
    let (_cluster, mut client) = start();
    let text = format!("SELECT ARRAY[{}]", list(10_000, ", ", |_| "0".into()));
    client.batch_execute("SET statement_timeout = '3s'").unwrap();
    let prepare = |i| ask(&mut client, &format!("PREPARE p{i} AS {text}")).err();
    assert_eq!((0..100).find_map(prepare).as_deref(), Some("57014"));
}

#[test]
fn a_named_window_is_paid_for_wherever_it_is_used() {
    let (mut cluster, mut client) = start();
    let window = format!("WINDOW w AS (ORDER BY b || '{}')", "x".repeat(200_000));
    for query in [
        format!("SELECT a FROM t {window}, {}", list(2000, ", ", |i| format!("w{i} AS (w)"))),
        format!("SELECT {} FROM t {window}", list(1500, ", ", |i| format!("lag(a, {i}) OVER w"))),
    ] {
        assert_eq!(ask(&mut client, &query), Err("54001".into()), "{query:.30}");
        let peak_mib = cluster.workers[0].peak_resident_bytes().unwrap() >> 20;
        assert!(peak_mib < 256, "{peak_mib} MiB after {query:.30}");
    }
    assert_serving(&mut cluster);
}

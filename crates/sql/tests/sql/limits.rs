//! Statements built to exhaust the stack or the memory. Each is tried at every size up to one that
//! is refused, so the largest that is accepted also runs, on half the stack that a node has.

use weir_plan::{Insert, Plan};
use weir_sql::STACK_BYTES;
use weir_sql::Statement;
use weir_types::SqlState;

use crate::database::Database;

fn repeat(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

fn nest(count: usize, before: &str, core: &str, after: &str) -> String {
    format!("{}{core}{}", before.repeat(count), after.repeat(count))
}

/// `count` CTEs, each made from the one before by `body`, in which that one is `@`.
fn chain(count: usize, body: &str) -> String {
    let link = |i| format!(", c{} AS ({})", i + 1, body.replace('@', &format!("c{i}")));
    format!("WITH c0 AS (SELECT a FROM t) {} SELECT a FROM c{count}", repeat(count, "", link))
}

fn grows_until_refused(statement: fn(usize) -> String) {
    let test = move || {
        let mut database = Database::default();
        database.run("CREATE TABLE t (a int PRIMARY KEY, j jsonb)").unwrap();
        database.run("INSERT INTO t VALUES (0)").unwrap();
        let mut size = 1;
        while database.run(&statement(size)).is_ok() {
            let view = format!("CREATE MATERIALIZED VIEW v{size} AS {}", statement(size));
            if let Err(error) = database.run(&view) {
                assert!(error.code.as_str().starts_with("54"), "{error}");
            }
            size += size.div_ceil(4);
            assert!(size < 10_000, "never refused");
        }
        assert!(size > 3, "refused at {size}: {:?}", database.run(&statement(size)));
        for size in [size, size + 1_000, 5_000, 100_000] {
            let error = database.run(&statement(size)).unwrap_err();
            let parser_full = error.message.starts_with("memory exhausted");
            assert!(error.code.as_str().starts_with("54") || parser_full, "{error}");
        }
    };
    std::thread::Builder::new().stack_size(STACK_BYTES / 2).spawn(test).unwrap().join().unwrap();
}

macro_rules! cases {
    ($($name:ident: $statement:expr,)*) => {$(
        #[test]
        fn $name() {
            grows_until_refused($statement);
        }
    )*};
}

cases! {
    long_sum: |n| format!("SELECT a{} FROM t", " + a".repeat(n)),
    long_union: |n| repeat(n, " UNION ", |_| "SELECT a FROM t".into()),
    many_subscripts: |n| format!("SELECT j{} FROM t", "[0]".repeat(n)),
    many_tables: |n| format!("SELECT 1 FROM {}", repeat(n, ", ", |i| format!("t t{i}"))),
    many_subqueries: |n| {
        let test = |i| format!("EXISTS (SELECT FROM t u WHERE u.a = t.a AND u.a < {i} + 1)");
        format!("SELECT a FROM t WHERE {}", repeat(n, " AND ", test))
    },
    nested_subqueries: |n| format!("SELECT {} FROM t", nest(n, "(SELECT ", "t.a", " FROM t u)")),
    nested_betweens: |n| format!("SELECT {} FROM t", nest(n, "(", "a = 0", ") BETWEEN false AND true")),
    doubling_ctes: |n| chain(n, "SELECT a FROM @ UNION ALL SELECT a FROM @"),
    doubling_expressions: |n| chain(n, "SELECT a + a AS a FROM @ WHERE a + a >= 0"),
    doubling_domains: |n| chain(n, "SELECT (SELECT max(a) FROM t WHERE a <= x.a) AS a FROM @ x"),
    stacked_groups: |n| chain(n, "SELECT max(a) AS a FROM @ GROUP BY a + 1 LIMIT 9"),
}

#[test]
fn only_an_insert_may_be_very_long() {
    let mut database = Database::default();
    database.run("CREATE TABLE t (a int PRIMARY KEY, b text DEFAULT 'none')").unwrap();
    let row =
        |i| if i % 2 == 0 { format!("(({i}), '),;')") } else { format!("({i}, /* ( */ DEFAULT)") };
    let rows = repeat(50_000, " , ", row);
    let insert = format!("INSERT INTO t (a, b) VALUES {rows} ON CONFLICT DO NOTHING");
    assert_eq!(database.run(&insert).unwrap().0.count, 50_000);
    let counts = database.run("SELECT count(*) FROM t GROUP BY b").unwrap().0.rows;
    assert_eq!(counts, [[Some("25000".to_owned())], [Some("25000".to_owned())]]);

    // Each of several statements gets its own rows.
    let script = format!("INSERT INTO t VALUES {rows};INSERT INTO t VALUES (1), (2) -- last");
    let statements = weir_sql::parse(&script).unwrap();
    let sizes = statements[..2].iter().map(|parsed| {
        match weir_sql::bind(parsed, database.catalog(), &[], &database).unwrap().statement {
            Statement::Insert(Insert { source: Plan::Constant { rows, .. }, .. }) => rows.len(),
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(sizes.collect::<Vec<_>>(), [50_000, 2]);

    let mut code = |sql: String| database.run(&sql).unwrap_err().code;
    assert_eq!(code(format!("INSERT INTO t VALUES {rows}, (1 1)")), SqlState::SYNTAX_ERROR);
    assert_eq!(
        code(format!("INSERT INTO t VALUES {rows} LIMIT 1")),
        SqlState::PROGRAM_LIMIT_EXCEEDED
    );
    assert_eq!(code(format!("VALUES {rows}")), SqlState::PROGRAM_LIMIT_EXCEEDED);
}

fn code_of(database: &mut Database, sql: &str) -> Option<SqlState> {
    database.run(sql).err().map(|error| error.code)
}

#[test]
fn a_long_run_of_operator_characters_is_refused_unless_it_is_quoted() {
    let refusal = |sql: &str| weir_sql::parse(sql).err().map(|error| error.code);
    let (comments, signs) = (nest(10_000, "/*", "", "*/"), "+-".repeat(10_000));
    let starts = [
        "SELECT 1",
        r"SELECT '\'",
        r"SELECT e'\'', 1",
        "SELECT E'a' -- '\n '\\'', 1",
        r#"SELECT 1 AS "'""#,
        "SELECT $a$ $b$ ' $a$",
        "SELECT 1 AS a$$",
        r"SELECT date'\'",
        "SELECT 1 -- '\r",
        "SELECT 1 /* ' /* */ ' ' */",
    ];
    for start in starts {
        assert_eq!(refusal(start), None, "{start}");
        assert_eq!(
            refusal(&format!("{start} {comments}")),
            Some(SqlState::STATEMENT_TOO_COMPLEX),
            "{start}"
        );
    }
    let quotes = [("'", "'"), (r"E'\'", "'"), ("$q$ $$", "$q$"), ("1 -- ", "\n"), ("1 /* ", " */")];
    for (open, close) in quotes {
        assert_eq!(refusal(&format!("SELECT {open}{signs}{close}")), None, "{open}");
    }
}

#[test]
fn what_a_short_statement_stands_for_is_charged_to_it() {
    let mut database = Database::default();
    let columns = repeat(1500, ", ", |i| format!("c{i} int"));
    database.run(&format!("CREATE TABLE w (id int PRIMARY KEY, {columns})")).unwrap();
    let many = |count, call: &str| {
        format!("SELECT coalesce({}) FROM w", repeat(count, ", ", |_| call.into()))
    };
    let joins = |count| {
        format!("SELECT 1 FROM w {}", repeat(count, " ", |i| format!("NATURAL JOIN w w{i}")))
    };
    for sql in [many(10, "to_jsonb(w)"), many(10, "to_regclass(id::text)"), joins(1)] {
        assert_eq!(code_of(&mut database, &sql), None, "{}", &sql[..40]);
    }
    let casts = many(10_000, "id::text::regclass");
    for sql in [many(100, "to_jsonb(w)"), many(10_000, "to_regclass(id::text)"), casts, joins(20)] {
        let code = code_of(&mut database, &sql);
        assert_eq!(code, Some(SqlState::STATEMENT_TOO_COMPLEX), "{}", &sql[..40]);
    }
    let keys = repeat(2000, ", ", |i| format!("id + {i}"));
    for clause in ["ORDER BY", "PARTITION BY"] {
        let sql = format!("SELECT lag(id) OVER ({clause} {keys}) FROM w");
        assert_eq!(code_of(&mut database, &sql), Some(SqlState::TOO_MANY_COLUMNS));
    }
}

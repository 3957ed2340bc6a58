//! A query gives PostgreSQL's rows whichever plan serves it: with indexes and without, with literals and with parameters,
//! of tables and of views, and beneath uncommitted writes.
//!
//! A plan goes wrong where it trusts an order, a key or a column to be what it is not. So the tables here have few values,
//! many ties and NULLs, and several overlapping indexes, and the queries have lists, self-joins and limits.
//! One column spells equal values in several ways, and is newer than a view. For odd seeds, heads come in any length.
//! `WEIR_SEEDS=a..b` chooses the cases.

use std::collections::BTreeMap;

use itertools::Itertools;
use postgres::Client;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_exec::Explanation;
use weir_expr::Context;
use weir_harness::Postgres;
use weir_types::{Result, SqlState, Value};

use crate::database::{Database, bind, show};
use crate::differential::{chosen_seeds, rows_of};
use crate::learned::query;
use crate::oracle::expected;

const QUERIES: usize = 60;
/// The larger sizes give lists that outgrow a head, a batch and a page.
const SIZES: [usize; 6] = [7, 21, 60, 60, 200, 700];
/// An expression that fails wherever `a` is 0.
const FALLIBLE: &str = "12 / ";

/// Parts of plans, each of which some query must have.
const STEPS: [&str; 14] = [
    "by merging lists",
    "by lookups",
    "by hashing",
    "Union merged by",
    "among ties in",
    "backwards",
    "ties from",
    "Race against",
    "Pushdown",
    "Window",
    "with ties",
    "Join (semi)",
    "Join (anti)",
    FALLIBLE,
];

/// The forms of each `<rule>`. In those, `?` is a constant that may be a parameter, and `@` is the alias that follows the
/// name of the rule, as in `<test x>`. Only a query that ends with a limit has a total order.
fn forms(rule: &str) -> &'static [&'static str] {
    match rule {
        "column" => &["a", "a", "b", "b", "c", "c", "d", "u"],
        "value" => &["@.<column>"],
        "way" => &["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"],
        "sign" => &["<", "<=", ">", ">="],
        "not" => &["", "NOT "],
        "count" => &["1", "2", "3", "5", "9", "40", "300"],
        "limit" => &["LIMIT <count>", "LIMIT <count>", "OFFSET <count> LIMIT <count>"],
        "rows" => &["t", "t", "t", "s", "of_t"],
        "table" => &["t", "t", "s"],
        "key" => &["id", "id", "d, id"],
        "index" => &[
            "(a)",
            "(<column>)",
            "(a, <column>)",
            "(a, b, c)",
            "(<column>, <column><way>)",
            "(<column>, <column>, <column><way>)",
            "(<column>, <column>) WHERE c IS NOT NULL",
            "((12 / a)) WHERE a > 0",
            "(b, (12 / a)) WHERE a = 2",
            "((b + c), <column>)",
            "(a, p)",
            "(p)",
        ],
        "pin" => {
            &["@.a = ?", "@.a IN (?, ?)", "<value> = ?", "<value> IN (?, ?, ?)", "<value> IS NULL"]
        }
        "test" => &[
            "<pin>",
            "<pin>",
            "<pin>",
            "<pin>",
            "<value> <sign> ?",
            "<value> <sign> ?",
            "<value> IS NOT NULL",
            "<value> NOT IN (?, ?)",
            "<value> IS NOT DISTINCT FROM ?",
            "<value> = <value>",
            "(<value>, <value>) <sign> (?, ?)",
            "(<value>, <value>, @.id) <sign> (?, ?, 9)",
            "(<pin> OR <pin>)",
            "(<pin> AND <test> OR <pin>)",
            "@.b + @.c = ?",
        ],
        "tests" => {
            &["<test>", "<pin> AND <test>", "<pin> AND <test>", "<pin> AND <pin> AND <test>"]
        }
        "keys" => &[
            "<value><way>",
            "<value><way>, <value><way>",
            "@.b<way>, @.c<way>",
            "<value>, <value>",
        ],
        "order" => &["<keys>, @.id<way>", "<keys>, @.id<way>", "@.id<way>"],
        "join" => &["JOIN", "JOIN", "JOIN", "LEFT JOIN"],
        "link" => {
            &["<value x> = <value y>", "x.b = y.b", "<value x> = y.a", "x.id = y.u", "x.u = y.id"]
        }
        "pairs" => {
            &["<rows> x <join> <rows> y ON <link> AND <tests y> WHERE <pin x> AND x.id < 70"]
        }
        "source" => &["<rows> x WHERE <tests x>", "<rows> x WHERE <tests x>", "<pairs>"],
        "number" => &[
            "row_number() OVER (<partition> ORDER BY <order x>)",
            "rank() OVER (<partition> ORDER BY <keys x>)",
            "dense_rank() OVER (<partition> ORDER BY <keys x>)",
            "count(*) OVER (<partition> ORDER BY <keys x>)",
            "lag(x.c) OVER (<partition> ORDER BY <order x>)",
        ],
        "partition" => &["", "PARTITION BY <value x>"],
        "branch" => &[
            "SELECT x.* FROM <source>",
            "SELECT * FROM <rows> x WHERE <tests x> ORDER BY <order x> <limit>",
        ],
        "operation" => &["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT ALL"],
        _ => forms_of_statements(rule),
    }
}

fn forms_of_statements(rule: &str) -> &'static [&'static str] {
    match rule {
        "query" => &[
            "SELECT * FROM <rows> x WHERE <tests x> ORDER BY <order x> <limit>",
            "SELECT x.id FROM <source> ORDER BY <order x> <limit>",
            "SELECT x.id, y.id FROM <pairs> ORDER BY <order y>, x.id <limit>",
            "SELECT x.id, y.id FROM <pairs> ORDER BY <keys x>, <order y>, x.id <limit>",
            "SELECT <value x> FROM <source> ORDER BY 1<way> <limit>",
            "SELECT min(<value x>), max(<value x>) FROM <source>",
            "SELECT <value x>, max(<value x>) FROM <source> GROUP BY 1",
            "SELECT DISTINCT <value x>, <value x> FROM <source> ORDER BY 1<way>, 2<way> <limit>",
            "SELECT <value x>, count(*), sum(<value x>) FROM <source> GROUP BY 1 ORDER BY 1<way> <limit>",
            "SELECT DISTINCT ON (1) <value x>, x.id FROM <source> ORDER BY 1<way>, <order x> <limit>",
            "SELECT x.id FROM <source> ORDER BY <keys x> FETCH FIRST <count> ROWS WITH TIES",
            "SELECT id, n FROM (SELECT *, <number> n FROM <rows> x WHERE <tests x>) z WHERE n < 4 AND <test z> ORDER BY <order z> <limit>",
            "SELECT id, <number> n FROM <rows> x WHERE <tests x> ORDER BY n<way>, id <limit>",
            "SELECT x.id FROM <rows> x WHERE <tests x> AND <not>EXISTS (SELECT FROM <rows> y WHERE <link> AND <test y>) ORDER BY <order x> <limit>",
            "SELECT x.id FROM <rows> x WHERE <test x> AND <value x> <not>IN (SELECT <value y> FROM <rows> y WHERE <tests y>) ORDER BY <order x> <limit>",
            "SELECT x.id, z.id FROM <rows> x <join> LATERAL (SELECT * FROM <rows> y WHERE <link> AND <test y> ORDER BY <order y> <limit>) z ON true WHERE <tests x> ORDER BY <order z>, x.id <limit>",
            "SELECT x.id, (SELECT min(<value y>) FROM <rows> y WHERE <link> AND <test y>) FROM <rows> x WHERE <tests x>",
            "SELECT id FROM ((<branch>) <operation> (<branch>)) z ORDER BY <order z> <limit>",
            "SELECT id FROM <rows> x WHERE <owner> AND (b, c, id) <sign> (?, ?, 9) ORDER BY b<way>, c<way>, id <limit>",
            "SELECT id FROM <rows> x WHERE <owner> AND b IN (?, ?, ?) ORDER BY b<way>, <order x> <limit>",
            "SELECT id FROM <table> x WHERE <fallible>",
            "SELECT y.id FROM s x JOIN t y ON y.a = x.id WHERE x.id IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) AND y.u >= ? ORDER BY y.u <limit>",
            "SELECT x.id FROM <table> x JOIN (SELECT DISTINCT p, a FROM t) y ON y.p = x.p WHERE y.a = ? AND <tests x>",
            "SELECT id FROM early x WHERE id <not>IN (SELECT max(id) FROM t GROUP BY p)",
        ],
        "owner" => &["a = ?", "a IN (?, ?)"],
        "fallible" => &[
            "12 / a IS NULL",
            "coalesce(12 / a, 0) < 6 AND <pin x>",
            "a > 0 AND 12 / a <sign> 6",
            "a = ? AND 12 / a = 6",
        ],
        "write" => &[
            "DELETE FROM t WHERE id IN (SELECT x.id FROM <source> ORDER BY <order x> LIMIT 3)",
            "UPDATE <table> x SET b = c, c = nullif(?, 1) WHERE <tests x>",
            "UPDATE <table> x SET a = nullif(?, 1), u = NULL WHERE <tests x> AND id % 3 = 0",
        ],
        _ => panic!("there is no rule {rule}"),
    }
}

/// `text`, with a random form for each rule.
fn expand(text: &str, alias: &str, random: &mut StdRng) -> String {
    let mut parts = text.split('<');
    let mut expanded = parts.next().unwrap().to_owned();
    for part in parts {
        match part.split_once('>').filter(|_| part.starts_with(char::is_alphabetic)) {
            Some((call, rest)) => {
                let (rule, alias) = call.split_once(' ').unwrap_or((call, alias));
                expanded += &(expand(forms(rule).choose(random).unwrap(), alias, random) + rest);
            }
            None => expanded += &format!("<{part}"),
        }
    }
    expanded.replace('@', alias)
}

struct Statement {
    with_literals: String,
    with_params: String,
    params: Vec<Value>,
}

impl Statement {
    fn new(text: &str, random: &mut StdRng) -> Statement {
        let text = expand(text, "", random);
        let constants = Vec::from_iter(text.matches('?').map(|_| random.random_range(0..4_i64)));
        let with =
            |words: Vec<String>| text.split('?').map(str::to_owned).interleave(words).join("");
        Statement {
            with_literals: with(constants.iter().map(i64::to_string).collect()),
            with_params: with((1..=constants.len()).map(|nth| format!("${nth}")).collect()),
            params: constants.into_iter().map(Value::Int).collect(),
        }
    }

    fn run_prepared(&self, database: &Database) -> Result<Vec<String>> {
        let statement = bind(&self.with_params, database.snapshot.catalog())?;
        let (query, context) = (query(database, &self.with_params), Context::new(&self.params, 0));
        Ok(show(&statement, &rows_of(&database.begin().transaction, &query, &context)?))
    }

    fn arranged(&self, mut rows: Vec<String>) -> Vec<String> {
        if self.with_literals.rsplit(' ').nth(1) != Some("LIMIT") {
            rows.sort();
        }
        rows
    }
}

fn table(name: &str, random: &mut StdRng) -> [String; 2] {
    let (size, key) = (*SIZES.choose(random).unwrap(), expand("<key>", "", random));
    let row = |id: usize| {
        let mut or_null = |value: Option<usize>| match random.random_ratio(1, 6) {
            true => "NULL".to_owned(),
            false => value.unwrap_or_else(|| random.random_range(0..4)).to_string(),
        };
        let values = [None, None, None, Some(size - id)].map(&mut or_null).join(", ");
        format!("({id}, {values}, {})", random.random_range(0..3))
    };
    [
        format!(
            "CREATE TABLE {name} (id int, a int, b int, c int, u int UNIQUE, d int NOT NULL, PRIMARY KEY ({key}))"
        ),
        format!("INSERT INTO {name} VALUES {}", (0..size).map(row).join(", ")),
    ]
}

struct Case<'a> {
    postgres: &'a mut Client,
    /// One has no indexes but its keys, and its view is plain.
    bare: Database,
    indexed: Database,
    script: Vec<String>,
}

impl Case<'_> {
    fn run(&mut self, sql: &str) {
        self.script.push(sql.to_owned());
        let theirs = expected(self.postgres, sql).unwrap();
        for database in [&mut self.bare, &mut self.indexed] {
            assert_eq!(database.run(sql).as_ref(), Ok(&theirs), "{}", self.script.join(";\n"));
        }
    }

    fn set_up(&mut self, random: &mut StdRng) {
        self.postgres.batch_execute("DROP TABLE IF EXISTS t, s CASCADE").unwrap();
        let tables = ["t", "s"].map(|name| table(name, random));
        tables.iter().for_each(|[create, _]| self.run(create));
        self.run("CREATE VIEW early AS TABLE t");
        for table in ["t", "s"] {
            self.run(&format!("ALTER TABLE {table} ADD p numeric"));
        }
        let plain = "CREATE VIEW of_t AS SELECT * FROM t";
        self.postgres.batch_execute(plain).unwrap();
        self.bare.run(plain).unwrap();
        let mut more = vec!["CREATE INDEX ON <table> <index>"; random.random_range(1..8)];
        more.extend(random.random_bool(0.5).then_some("CREATE INDEX ON t (a, u)"));
        more.push("CREATE MATERIALIZED VIEW of_t WITH (key = '<column>') AS SELECT * FROM t");
        for sql in more.into_iter().map(|text| expand(text, "", random)) {
            self.indexed.run(&sql).unwrap();
            self.script.push(sql);
        }
        tables.iter().for_each(|[_, insert]| self.run(insert));
        for table in ["t", "s"] {
            self.run(&format!("UPDATE {table} SET p = round(id * 7 % 20, (id + 1) % 3)"));
        }
    }

    fn compare(&mut self, statement: &Statement, is_committed: bool) {
        let sql = &statement.with_literals;
        let mut answers = vec![("bare", self.bare.run(sql)), ("indexed", self.indexed.run(sql))];
        answers.extend(is_committed.then(|| ("prepared", statement.run_prepared(&self.indexed))));
        // A plan may fail on a row, or never come to it. It may not give that row.
        let can_fail = sql.contains(FALLIBLE);
        let guarded = sql.replace("WHERE", "WHERE CASE WHEN a = 0 THEN false ELSE") + " END";
        let theirs = expected(self.postgres, if can_fail { &guarded } else { sql });
        let theirs = statement.arranged(theirs.unwrap_or_else(|error| panic!("{sql}: {error}")));
        for (way, ours) in answers {
            if !(can_fail && ours.as_ref().is_err_and(|it| it.code == SqlState::DIVISION_BY_ZERO)) {
                let ours = ours.map(|rows| statement.arranged(rows));
                assert_eq!(
                    ours.as_ref(),
                    Ok(&theirs),
                    "{};\n{sql}; -- {way}",
                    self.script.join(";\n")
                );
            }
        }
    }
}

#[test]
fn every_plan_gives_the_same_rows() {
    let server = Postgres::start_with(&["fsync=off", "jit=off"], None).unwrap();
    let (postgres, mut reached) =
        (&mut server.connect().unwrap(), BTreeMap::from(STEPS.map(|it| (it, 0))));
    for seed in chosen_seeds().unwrap_or(0..24) {
        let (random, script) = (&mut StdRng::seed_from_u64(seed), vec![format!("-- seed {seed}")]);
        let mut case =
            Case { postgres, bare: Database::default(), indexed: Database::default(), script };
        crate::blocking::start_counting();
        case.set_up(random);
        case.indexed.snapshot.is_fickle = seed % 2 == 1;
        for _ in 0..QUERIES {
            let statement = Statement::new("<query>", random);
            case.compare(&statement, true);
            let query = query(&case.indexed, &statement.with_literals);
            let plan = Explanation::of(&query.plan, &query.order, case.indexed.snapshot.catalog())
                .unwrap()
                .named_steps;
            reached.iter_mut().for_each(|(step, count)| *count += usize::from(plan.contains(step)));
        }
        case.run("BEGIN");
        for nth in 0..QUERIES / 3 {
            if nth % 5 == 0 {
                case.run(&Statement::new("<write>", random).with_literals);
            }
            case.compare(&Statement::new("<query>", random), false);
        }
        case.run("COMMIT");
    }
    println!("{reached:#?}");
    assert!(chosen_seeds().is_some() || reached.values().all(|&count| count > 0), "{reached:?}");
}

#[test]
fn a_page_of_merged_lists_has_each_row_once_however_their_heads_come() {
    let mut database = Database::after(
        "CREATE TABLE posts (at int PRIMARY KEY, author int); CREATE INDEX ON posts (author, at);
        INSERT INTO posts SELECT g, CASE WHEN g > 100 THEN 1 ELSE 2 + g % 2 END FROM generate_series(1, 200) g",
    );
    database.snapshot.is_fickle = true;
    for (cursor, count) in (90..=200).cartesian_product([3, 10, 40]) {
        let page = format!(
            "SELECT at FROM posts WHERE author IN (1, 2, 3, 4, 5) AND at <= {cursor} ORDER BY at DESC LIMIT {count}"
        );
        let expected = (0..count).map(|nth| (cursor - nth).to_string()).collect();
        assert_eq!(database.begin().run(&page), Ok(expected), "{page}");
    }
}

//! Law 9: a read costs its answer, for views as applications write them.
//!
//! A file in `corpus/` has a schema with its rows, and then cases, with a blank line between them. A case
//! makes some views and reads them, or queries the tables, alone on two databases of which one has four times the rows.
//! `VIEW v (key)` is short for making a materialized view.
//!
//! A read must cost no more for each byte of its answer on the larger database, and must have no caveat.
//! If it is marked `grows: words` it must cost more, and have a caveat with those words. `warns: words`
//! is for one that has such a caveat, but a key for which it does not matter.

use itertools::Itertools;
use weir_exec::{Explanation, Program, describe_stored};
use weir_sql::Statement;

use crate::database::{Database, bind};
use crate::shapes::learn;
use crate::windows::miss;

const SIZES: [usize; 2] = [400, 1600];
/// The heads of a few lists. Those of the smaller database may not be full.
const FEW_ROWS: usize = 400;

/// A line of a file as SQL, for a database of `size`.
pub fn expand(line: &str, size: usize) -> String {
    let line = line.replace("FROM series", "FROM generate_series(1, $N) g");
    let line = line.replace("$N", &size.to_string());
    let Some((name, rest)) = line.strip_prefix("VIEW ").and_then(|v| v.split_once(" (")) else {
        return line;
    };
    let (key, query) = rest.split_once(')').expect("a key is closed");
    let key = if key.is_empty() { String::new() } else { format!("WITH (key = '{key}')") };
    format!("CREATE MATERIALIZED VIEW {name} {key}{query}")
}

/// The rows that the read in `sql` takes from the store, the bytes of its answer, and its plan.
fn measure(database: &mut Database, sql: &str) -> (usize, usize, Explanation) {
    let Statement::Query { query, .. } = bind(sql, database.snapshot.catalog()).unwrap() else {
        panic!("{sql} is no query")
    };
    // A worker learns from a wasteful read, and once more if it is still wasteful after that.
    let mut rounds = 0..2;
    let (read, lines) = loop {
        let program = Program::of(&query, database.snapshot.catalog()).unwrap();
        database.snapshot.take_cost();
        let lines = database.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
        let (_, mut read) = database.snapshot.take_cost();
        // That was a transaction, which has no use of stored windows.
        if program.reads_windows() {
            [read, _] = miss(database, sql).1;
        }
        if program.is_of_tables()
            || !program.is_wasteful(read, lines.len())
            || rounds.next().is_none()
        {
            break (read, lines);
        }
        learn(database, &query.plan);
    };
    assert!(!lines.is_empty(), "{sql} has no rows");
    let explanation = Explanation::of(&query.plan, &query.order, database.snapshot.catalog());
    let bytes = lines.iter().map(|line| line.len().max(64)).sum();
    (read, bytes, explanation.unwrap())
}

/// What is wrong with one case.
fn failures(case: &str, databases: &[Database; 2]) -> Vec<String> {
    let mut databases = databases.each_ref().map(Database::copy);
    let (reads, views): (Vec<_>, Vec<_>) = case.lines().partition(|l| l.starts_with("SELECT"));
    for (view, nth) in views.iter().cartesian_product(0..2) {
        let sql = expand(view, SIZES[nth]);
        databases[nth].run(&sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    let failure = |read: &str| {
        let (sql, mark) = read.split_once(" -- ").unwrap_or((read, ""));
        let mut databases = databases.each_ref().map(Database::copy);
        let [(small, small_bytes, _), (large, large_bytes, explanation)] =
            [0, 1].map(|nth| measure(&mut databases[nth], &expand(sql, SIZES[nth])));
        let grows = large > FEW_ROWS && large * small_bytes > 2 * small * large_bytes;
        let Explanation { steps, stored, caveats, .. } = explanation;
        let is_explained = match mark.split_once(": ") {
            Some((_, words)) => caveats.iter().any(|caveat| caveat.contains(words)),
            None => caveats.is_empty(),
        };
        let catalog = databases[1].snapshot.catalog();
        let stored = stored.iter().map(|&id| describe_stored(catalog.table(id).unwrap(), catalog));
        let (views, stored) = (views.join("\n"), { stored }.join("\n"));
        (grows != mark.starts_with("grows") || !is_explained).then(|| {
            format!("{views}\n{read}\nread {small}, then {large}: {caveats:?}\n{steps}{stored}")
        })
    };
    reads.into_iter().filter_map(failure).collect()
}

fn check(file: &str) {
    let (schema, cases) = file.split_once("\n\n").expect("a file has cases");
    let databases = SIZES.map(|size| Database::after(&expand(schema, size)));
    let failures = cases.split("\n\n").flat_map(|case| failures(case, &databases)).collect_vec();
    assert!(failures.is_empty(), "{} failures:\n\n{}", failures.len(), failures.join("\n\n"));
}

macro_rules! files {
    ($($name:ident),*) => {
        pub const FILES: &[&str] = &[$(include_str!(concat!("corpus/", stringify!($name), ".sql"))),*];
        $(
            #[test]
            fn $name() {
                check(include_str!(concat!("corpus/", stringify!($name), ".sql")));
            }
        )*
    };
}

files!(chat, code, forum, shop, music, games, sales, tracker, ledger);

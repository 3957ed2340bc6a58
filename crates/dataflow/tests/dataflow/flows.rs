//! What views compile to. Each `flows/NAME.sql` is run, and must give `flows/NAME.txt`; with
//! `WEIR_BLESS=1` the latter is rewritten instead.

use std::fs;
use std::path::Path;

use weir_dataflow::explain;
use weir_plan::Catalog;
use weir_sql::parse;

use crate::site::{Site, migrate};

fn transcript(sql: &str) -> String {
    let (mut catalog, mut text) = (Catalog::default(), String::new());
    for statement in parse(sql).unwrap() {
        let known = catalog.views().count();
        let outcome = migrate(&mut catalog, statement.text());
        let view = catalog.views().nth(known);
        if view.is_none() && outcome.is_ok() {
            continue;
        }
        text += &format!("{}\n----\n", statement.text().trim());
        match outcome {
            Ok(notices) => text.extend(notices.iter().map(|n| format!("NOTICE: {}\n", n.message))),
            Err(error) => text += &format!("ERROR {}: {}\n", error.code, error.message),
        }
        text.extend(view.map(|view| explain(&view.readers[0].flow, &catalog)));
        text += "\n";
    }
    text
}

fn check(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/dataflow/flows").join(name);
    let read = |path: &Path| fs::read_to_string(path).unwrap();
    let sql = read(&path.with_file_name("schema.sql")) + &read(&path.with_extension("sql"));
    let actual = transcript(&sql);
    if std::env::var_os("WEIR_BLESS").is_some() {
        fs::write(path.with_extension("txt"), &actual).unwrap();
    }
    assert!(actual == read(&path.with_extension("txt")), "{name}.txt should now be:\n{actual}");
}

#[test]
fn keyed_views() {
    check("keyed");
}

#[test]
fn whole_views() {
    check("whole");
}

#[test]
fn views_that_share() {
    check("shared");
}

#[test]
fn a_long_chain_of_joins_does_not_take_exponential_time() {
    let joins = (1..30).map(|n| format!("JOIN users u{n} ON u{n}.id = u{}.karma", n - 1));
    let joins = joins.collect::<Vec<_>>().join(" ");
    let query =
        format!("SELECT u0.karma, u29.karma AS k, count(*) FROM users u0 {joins} GROUP BY 1, 2");
    Site::new().view("karma", &query);
    Site::new().reader("", &query).unwrap();
}

#[test]
fn refused_views() {
    check("refused");
}

//! Scripts that must give the same rows, counts and errors here as in a real PostgreSQL.

use itertools::Itertools;
use postgres::{Client, SimpleQueryMessage};
use weir_harness::Postgres;

use crate::database::Database;

/// Codes whose wording, and not only whose code, must be PostgreSQL's.
fn wording(code: &str, message: &str, detail: Option<&str>) -> String {
    match code {
        "23502" | "23503" | "23505" | "23514" => format!("{code} {message} {detail:?}"),
        "2BP01" | "42P07" | "42P01" | "42710" | "21000" => format!("{code} {message}"),
        _ => code.to_owned(),
    }
}

pub fn expected(client: &mut Client, sql: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(sql).map_err(|error| {
        let error = error.as_db_error().unwrap();
        wording(error.code().code(), error.message(), error.detail())
    })?;
    let writes = ["INSERT", "UPDATE", "DELETE"].iter().any(|verb| sql.starts_with(verb));
    let line = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|c| row.get(c).unwrap_or("")).join("|"))
        }
        SimpleQueryMessage::CommandComplete(count @ 1..) if writes => Some(format!("({count})")),
        _ => None,
    };
    Ok(messages.iter().filter_map(line).collect())
}

fn agree(statements: impl IntoIterator<Item = String>) {
    let postgres = Postgres::start().unwrap();
    let (mut client, mut database) = (postgres.connect().unwrap(), Database::default());
    let mut differences = Vec::new();
    for sql in statements {
        let ours = database
            .run(&sql)
            .map_err(|e| wording(e.code.as_str(), &e.message, e.detail.as_deref()));
        let mut both = [ours, expected(&mut client, &sql)];
        let outermost = sql.rsplit(')').next().unwrap();
        if !outermost.contains("ORDER BY") {
            both.iter_mut().flatten().for_each(|lines| lines.sort());
        }
        let [ours, theirs] = both;
        if ours != theirs {
            differences.push(format!("{sql}\n  weir:     {ours:?}\n  postgres: {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "\n{}", differences.iter().take(20).join("\n"));
}

fn statements(script: &str) -> Vec<String> {
    let lines = script.lines().filter(|line| !line.starts_with("--")).join("\n");
    lines.split_terminator(';').map(|sql| sql.trim().to_owned()).collect()
}

#[test]
fn writes_and_constraints() {
    agree(statements(include_str!("scripts/writes.sql")));
}

#[test]
fn expressions() {
    agree(statements(include_str!("scripts/expressions.sql")));
}

#[test]
fn foreign_keys() {
    agree(statements(include_str!("scripts/foreign_keys.sql")));
}

#[test]
fn schema_changes() {
    agree(statements(include_str!("scripts/schema.sql")));
}

/// Each query runs for several keys, with and without indexes, and under uncommitted writes, so
/// that it takes every access path and join method that it can.
#[test]
fn queries_whatever_their_plan() {
    let (setup, queries) = include_str!("scripts/queries.sql").split_once("-- Queries").unwrap();
    let keyed = |sql: String| ["0", "3", "7", "NULL"].map(|key| sql.replace("$1", key));
    let queries = statements(queries).into_iter().flat_map(keyed).dedup().collect_vec();
    let between = [
        setup,
        "CREATE INDEX ON a (x); CREATE INDEX ON b (a_id, y); CREATE INDEX ON c (y)",
        "BEGIN; UPDATE a SET x = x + 1 WHERE id % 3 = 0; DELETE FROM b WHERE id % 5 = 0;
         INSERT INTO c SELECT g, g % 4, g % 3 FROM generate_series(1, 9) g ON CONFLICT DO NOTHING",
        "COMMIT",
    ];
    agree(between.into_iter().flat_map(|script| [statements(script), queries.clone()].concat()));
}

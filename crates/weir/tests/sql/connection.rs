//! A connection as `sqllogictest` sees it.
//!
//! Values are as the server prints them, and an error starts with its SQLSTATE. `COPY FROM STDIN`
//! takes its data from the lines after the statement's first, and `COPY TO STDOUT` yields a row for
//! each line. PostgreSQL is given a plain view for each materialized one.

use std::fmt;
use std::io::{BufRead, Write};
use std::sync::{Arc, Mutex};

use postgres::types::{Kind, Type};
use postgres::{Client, SimpleQueryMessage};
use sqllogictest::{ColumnType, DB, DBOutput};

use crate::mirror::Mirrors;

pub type Rows = Vec<Vec<Option<String>>>;

/// The letters after `query`. Any array is `A`.
const LETTERS: [(char, Type); 16] = [
    ('B', Type::BOOL),
    ('i', Type::INT2),
    ('I', Type::INT4),
    ('L', Type::INT8),
    ('r', Type::FLOAT4),
    ('R', Type::FLOAT8),
    ('N', Type::NUMERIC),
    ('T', Type::TEXT),
    ('V', Type::VARCHAR),
    ('X', Type::BYTEA),
    ('U', Type::UUID),
    ('D', Type::DATE),
    ('S', Type::TIMESTAMP),
    ('Z', Type::TIMESTAMPTZ),
    ('P', Type::INTERVAL),
    ('J', Type::JSONB),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter(char);

impl Letter {
    fn of(ty: &Type) -> Letter {
        let other = if matches!(ty.kind(), Kind::Array(_)) { 'A' } else { '?' };
        Letter(LETTERS.iter().find(|(_, known)| known == ty).map_or(other, |(letter, _)| *letter))
    }
}

impl ColumnType for Letter {
    fn from_char(letter: char) -> Option<Letter> {
        Some(Letter(letter))
    }

    fn to_char(&self) -> char {
        self.0
    }
}

#[derive(Debug)]
pub struct Failure {
    pub code: String,
    message: String,
}

impl From<postgres::Error> for Failure {
    fn from(error: postgres::Error) -> Failure {
        let error = error.as_db_error().unwrap_or_else(|| panic!("the connection failed: {error}"));
        Failure { code: error.code().code().to_owned(), message: error.message().to_owned() }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

/// The rows of a statement, if it is one that has any, and the count in its tag.
pub fn execute(client: &mut Client, sql: &str) -> Result<(Option<Rows>, u64), Failure> {
    let (mut rows, mut count) = (None, 0);
    for message in client.simple_query(sql)? {
        match message {
            SimpleQueryMessage::RowDescription(_) => rows = Some(Rows::new()),
            SimpleQueryMessage::Row(row) => {
                let values = (0..row.len()).map(|column| row.get(column).map(str::to_owned));
                rows.get_or_insert_default().push(values.collect());
            }
            SimpleQueryMessage::CommandComplete(tag) => count = tag,
            _ => {}
        }
    }
    Ok((rows, count))
}

pub struct Connection {
    client: Client,
    /// Present on Weir.
    mirrors: Option<Arc<Mutex<Mirrors>>>,
    in_transaction: bool,
}

impl Connection {
    pub fn to_postgres(client: Client) -> Connection {
        Connection { client, mirrors: None, in_transaction: false }
    }

    pub fn to_weir(client: Client, mirrors: Arc<Mutex<Mirrors>>) -> Connection {
        Connection { client, mirrors: Some(mirrors), in_transaction: false }
    }

    fn answer(&mut self, sql: &str) -> Result<DBOutput<Letter>, Failure> {
        let (head, data) = sql.split_once('\n').unwrap_or((sql, ""));
        if head.contains("FROM STDIN") {
            let mut writer = self.client.copy_in(head)?;
            writeln!(writer, "{data}").unwrap();
            return Ok(DBOutput::StatementComplete(writer.finish()?));
        }
        if head.contains("TO STDOUT") {
            let rows = self.client.copy_out(head)?.lines().map(|line| vec![line.unwrap()]);
            return Ok(DBOutput::Rows { types: vec![Letter('T')], rows: rows.collect() });
        }
        let rows = match execute(&mut self.client, sql)? {
            (Some(rows), _) => rows,
            (None, count) => return Ok(DBOutput::StatementComplete(count)),
        };
        let types =
            self.client.prepare(sql)?.columns().iter().map(|c| Letter::of(c.type_())).collect();
        let show = |value: Option<String>| match value {
            Some(text) if text.is_empty() => "(empty)".to_owned(),
            Some(text) if sql.starts_with("EXPLAIN") => without_ids(&text),
            value => value.unwrap_or_else(|| "NULL".to_owned()),
        };
        let rows = rows.into_iter().map(|row| row.into_iter().map(show).collect()).collect();
        Ok(DBOutput::Rows { types, rows })
    }
}

impl DB for Connection {
    type Error = Failure;
    type ColumnType = Letter;

    fn run(&mut self, sql: &str) -> Result<DBOutput<Letter>, Failure> {
        let Some(mirrors) = self.mirrors.clone() else { return self.answer(&with_plain_view(sql)) };
        let mut mirrors = mirrors.lock().unwrap();
        mirrors.make_way_for(sql);
        let answer = self.answer(sql);
        self.in_transaction |= sql.starts_with("BEGIN");
        self.in_transaction &= !matches!(sql, "COMMIT" | "ROLLBACK");
        if !self.in_transaction {
            mirrors.follow(sql);
        }
        answer
    }
}

/// A materialization is named after its id, which depends on all that was made before it.
fn without_ids(line: &str) -> String {
    let mut parts = line.split("materialization_");
    let first = parts.next().into_iter();
    let rest = parts.map(|part| part.trim_start_matches(|c: char| c.is_ascii_digit()));
    first.chain(rest).collect::<Vec<_>>().join("materialization")
}

fn with_plain_view(sql: &str) -> String {
    let sql = sql.replacen("MATERIALIZED VIEW", "VIEW", 1);
    let keyed =
        sql.split_once(" WITH (key").and_then(|(head, rest)| Some((head, rest.split_once(')')?.1)));
    keyed.map_or_else(|| sql.clone(), |(head, tail)| format!("{head}{tail}"))
}

//! What a server said to one step, in a form that does not depend on how it was sent.

use std::fmt;

use itertools::Itertools;

use super::catalog::is_opaque;
use super::script::{BATCH, Kind};
use crate::pair::Row;

#[derive(Clone, Debug)]
pub enum Reply {
    Done { columns: Vec<String>, rows: Vec<Row>, count: u64 },
    Failed { code: String, message: String },
}

impl Reply {
    pub const DONE: Reply = Reply::Done { columns: Vec::new(), rows: Vec::new(), count: 0 };

    /// One table with the `replies` of all the statements of the batch `sql`, which succeeded.
    pub fn of_batch(sql: &str, replies: impl IntoIterator<Item = Reply>) -> Reply {
        let mut rows = Vec::new();
        for (number, (sql, reply)) in (1..).zip(sql.split(BATCH).zip(replies)) {
            let said = match &reply {
                Reply::Done { columns, count, .. } if Kind::of(sql) != Kind::Ddl => {
                    let head = format!("{count} of ({})", columns.join("|"));
                    reply.comparable_rows().iter().map(show).chain([head]).collect()
                }
                _ => vec!["done".to_owned()],
            };
            rows.extend(said.into_iter().map(|it| vec![Some(format!("#{number}")), Some(it)]));
        }
        let columns = ["statement", "reply"].map(String::from).into();
        Reply::Done { columns, count: rows.len() as u64, rows }
    }

    pub fn code(&self) -> Option<&str> {
        match self {
            Reply::Done { .. } => None,
            Reply::Failed { code, .. } => Some(code),
        }
    }

    /// Whether it says that the columns of a prepared statement have changed.
    pub fn is_outdated(&self) -> bool {
        matches!(self, Reply::Failed { code, message } if code == "0A000" && message.contains("cached plan"))
    }

    pub fn rows(&self) -> &[Row] {
        match self {
            Reply::Done { rows, .. } => rows,
            Reply::Failed { .. } => &[],
        }
    }

    /// The rows in order, with `?` for each time and each value of a sequence.
    pub fn comparable_rows(&self) -> Vec<Row> {
        let Reply::Done { columns, rows, .. } = self else { return Vec::new() };
        let mut rows = rows.clone();
        for at in columns.iter().positions(|name| is_opaque(name)) {
            let values = rows.iter_mut().filter_map(|row| row.get_mut(at)?.as_mut());
            values.for_each(|value| *value = "?".into());
        }
        rows.sort();
        rows
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Reply::Done { columns, count, .. } if columns.is_empty() => write!(f, "done, {count}"),
            Reply::Done { columns, rows, count } => {
                let rows = rows.iter().sorted().take(12).map(show).join("  ");
                write!(f, "{count} rows of {}: {rows}", columns.join("|"))
            }
            Reply::Failed { code, message } => write!(f, "{code} {message}"),
        }
    }
}

pub fn show(row: &Row) -> String {
    row.iter().map(|value| value.as_deref().unwrap_or("NULL")).join("|")
}

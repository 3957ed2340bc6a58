//! Says which line of a COPY an error is about, in PostgreSQL's words.
//!
//! Constraints are checked long after a line is read, on many rows at once. So the line that broke one is
//! looked for only once that has happened, and a COPY that succeeds pays nothing.

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::CopyIn;
use weir_types::{Error, Row, SqlState, Value, blocking};

/// How much of a line or a field an error shows.
const SHOWN_BYTES: usize = 100;

/// Some rows of a COPY.
pub(crate) struct Batch {
    /// The fields of each.
    pub rows: Arc<[Row]>,
    /// The line that each ended on.
    pub(super) lines: Vec<u64>,
}

/// Notes the text that `error` is about, and its column if it is one field.
pub(super) fn showing(mut error: Error, column: Option<&str>, text: Option<&[u8]>) -> Error {
    let column = column.map(|name| format!(", column {name}")).unwrap_or_default();
    let shown = text.and_then(|text| str::from_utf8(text).ok()).map(|text| {
        let start = &text[..text.floor_char_boundary(SHOWN_BYTES)];
        format!(": \"{start}{}\"", if start.len() < text.len() { "..." } else { "" })
    });
    error.context.get_or_insert(column + &shown.unwrap_or_default());
    error
}

/// Notes the table and the line that `error` is about.
pub(super) fn at_line(mut error: Error, table: &str, line: u64) -> Error {
    error.context =
        Some(format!("COPY {table}, line {line}{}", error.context.take().unwrap_or_default()));
    error
}

impl Batch {
    /// `error`, with the line of the row that broke its constraint, if that is one of these.
    pub(crate) async fn blame(&self, copy: &CopyIn, error: Error) -> Error {
        if error.table.as_ref() != Some(&copy.bound.name) {
            return error;
        }
        match blocking::run(|| self.culprit(copy, &error)).await {
            Some(place) => at_line(error, &copy.bound.name, self.lines[place]),
            None => error,
        }
    }

    fn culprit(&self, copy: &CopyIn, error: &Error) -> Option<usize> {
        let (table, context) = (&copy.bound, Context::default());
        let first_with = |expr: &Expr, bad: Value| {
            let is_bad = |line: &Row| expr.eval(line, &context).as_ref() == Ok(&bad);
            if expr.uses_now() { None } else { self.rows.iter().position(is_bad) }
        };
        match error.code {
            SqlState::NOT_NULL_VIOLATION => {
                first_with(&copy.row[table.column_named(error.column.as_ref()?)?], Value::Null)
            }
            SqlState::CHECK_VIOLATION => {
                let check =
                    table.checks.iter().find(|it| Some(&it.name) == error.constraint.as_ref())?;
                first_with(&check.expr.substitute(&copy.row), false.into())
            }
            // The detail is all that an error keeps of the key: `Key (a, b)=(1, 2) already exists.`
            SqlState::UNIQUE_VIOLATION | SqlState::FOREIGN_KEY_VIOLATION => {
                let (names, rest) =
                    error.detail.as_ref()?.strip_prefix("Key (")?.split_once(")=(")?;
                let (key, _) = rest.rsplit_once(") ")?;
                let columns: Vec<usize> = names
                    .split(", ")
                    .map(|name| table.column_named(name))
                    .collect::<Option<_>>()?;
                let key_of = |line: &Row| {
                    let text = |&at: &usize| {
                        Some(copy.row[at].eval(line, &context).ok()?.to_text(&table.columns[at].ty))
                    };
                    Some(columns.iter().map(text).collect::<Option<Vec<_>>>()?.join(", "))
                };
                let places = (0..self.rows.len())
                    .filter(|&at| key_of(&self.rows[at]).as_deref() == Some(key));
                places.take(if error.code == SqlState::UNIQUE_VIOLATION { 2 } else { 1 }).last()
            }
            _ => None,
        }
    }
}

//! Cursors. One is a query's stream of rows, kept by its transaction and read only forwards.

use weir_plan::OutputColumn;
use weir_sql::Parsed;
use weir_types::{Error, Result, Row, SqlState, Value};

use super::{Company, Session};
use crate::outcome::{Outcome, Rows, Tag};
use crate::statement::{Prepared, Source};

const MAX_CURSORS: usize = 256;

pub(super) struct Cursor {
    name: String,
    columns: Vec<OutputColumn>,
    rows: Rows,
    /// How many savepoints it is within.
    pub depth: usize,
}

fn no_such_cursor(name: &str) -> Error {
    Error::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}

impl Session {
    /// The columns of the open cursor with this name.
    pub fn cursor_columns(&self, name: &str) -> Result<&[OutputColumn]> {
        Ok(&self.cursors()[self.find_cursor(name)?].columns)
    }

    fn cursors(&self) -> &[Cursor] {
        self.transaction.as_ref().map_or(&[], |open| &open.cursors)
    }

    fn find_cursor(&self, name: &str) -> Result<usize> {
        self.cursors()
            .iter()
            .position(|cursor| cursor.name == name)
            .ok_or_else(|| no_such_cursor(name))
    }

    /// Runs a query that is part of `statement`, and has the same parameters. One that is `locking` is as
    /// fresh as a write.
    pub(super) async fn run_part(
        &mut self,
        query: &Parsed,
        statement: &Prepared,
        params: &[Value],
        locking: bool,
    ) -> Result<(Vec<OutputColumn>, Rows)> {
        let query = self.bind(&Source::new(query.clone(), statement.params().to_vec())).await?;
        let columns = query.columns().expect("it is a query").to_vec();
        let rows = self.query(&query, params, locking, Company::Alone).await?;
        let plan_bytes = query.binding.lock().bytes;
        Ok((columns, rows.planned_with(plan_bytes)))
    }

    /// The next row of `rows`, waiting for it if need be.
    pub(super) async fn next_row(&mut self, rows: &mut Rows, width: usize) -> Result<Option<Row>> {
        while !rows.is_finished() {
            if let Some(row) = rows.next_row() {
                return Ok(Some(row[..width].into()));
            }
            self.fetch(rows).await?;
        }
        Ok(None)
    }

    pub(super) async fn declare(
        &mut self,
        name: &str,
        query: &Parsed,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Outcome> {
        let depth = self.block("DECLARE CURSOR")?.depth();
        if self.find_cursor(name).is_ok() {
            let message = format!("cursor \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_CURSOR, message));
        } else if self.cursors().len() >= MAX_CURSORS {
            let message = format!("a transaction can have at most {MAX_CURSORS} cursors open");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let (columns, mut rows) = self.run_part(query, statement, params, false).await?;
        // Its plan has the parameters written in.
        let params: usize = params.iter().map(Value::heap_size).sum();
        self.keep_open(&mut rows, params)?;
        let cursor = Cursor { name: name.to_owned(), columns, rows, depth };
        self.open_implicit().cursors.push(cursor);
        Ok(Outcome::done("DECLARE CURSOR"))
    }

    /// `FETCH`, or `MOVE` if the statement has no columns. A cursor that fails is closed.
    pub(super) async fn advance(
        &mut self,
        name: &str,
        count: u64,
        statement: &Prepared,
    ) -> Result<Outcome> {
        let place = self.find_cursor(name)?;
        if statement.columns().is_some_and(|columns| columns != self.cursors()[place].columns) {
            return Err(Prepared::outdated());
        }
        self.confirm_undone_load().await?;
        let mut cursor = self.open_implicit().cursors.swap_remove(place);
        let (mut lease, mut fetched, mut passed) = (self.lease(), Vec::new(), 0);
        while passed < count
            && let Some(row) = self.next_row(&mut cursor.rows, cursor.columns.len()).await?
        {
            passed += 1;
            if statement.columns().is_some() {
                lease.hold(std::slice::from_ref(&row))?;
                fetched.push(row);
            }
        }
        self.open_implicit().cursors.push(cursor);
        Ok(match statement.columns() {
            Some(_) => Outcome::Rows(Rows::selected(fetched).tagged(Tag::counted("FETCH", passed))),
            None => Outcome::Done(Tag::counted("MOVE", passed)),
        })
    }

    /// Closes one cursor, or all.
    pub(super) fn close_cursor(&mut self, name: Option<&str>) -> Result<()> {
        name.map(|name| self.find_cursor(name)).transpose()?;
        if let Some(open) = &mut self.transaction {
            open.cursors.retain(|cursor| name.is_some_and(|name| cursor.name != name));
        }
        Ok(())
    }
}

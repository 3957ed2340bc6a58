//! Runs the statements of a file, and records each transaction that changes something.
//!
//! A query's text does not show whether its functions or views draw from a sequence. So in a transaction that has no other
//! change, it is first tried as read-only. If the server refuses that, the transaction is a *hidden change*, and is recorded too.

use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use tokio_postgres::Client;
use weir_sql::script::{Entry, Kind};

use super::history::History;
use super::session;
use super::transaction::{self, has_change, run, run_if_read};
use crate::client::explain;

pub struct Runner<'a> {
    client: &'a Client,
    /// A session that the file has no hold on.
    other: &'a Client,
    statements: &'a [Entry<'a>],
    transactions: Vec<Option<Range<usize>>>,
    history: Option<History<'a>>,
    /// How many statements earlier runs have done, once the history has been read.
    done: Option<usize>,
    /// Whether the current transaction is known to need a row of the history.
    is_change: bool,
}

impl<'a> Runner<'a> {
    pub fn new(
        (client, other): (&'a Client, &'a Client),
        statements: &'a [Entry<'a>],
        history: Option<History<'a>>,
    ) -> Runner<'a> {
        let transactions = transaction::of_each(statements);
        Runner { client, other, statements, transactions, history, done: None, is_change: false }
    }

    /// How many of the statements have been run before. A file that only reads need never ask.
    pub async fn done_before(&mut self) -> Result<usize> {
        if let (Some(history), None) = (&mut self.history, self.done) {
            history.take_turn(self.client).await?;
            let done = history.resume(self.other).await?;
            let is_over = history.has_ended() || !session::has_work(&self.statements[done..]);
            let (before, rest) = self.statements.split_at(done);
            let is_lost = session::to_repeat(before, rest).is_err();
            self.done = Some(if is_lost && is_over { self.statements.len() } else { done });
        }
        Ok(self.done.unwrap_or(0))
    }

    /// The statements that give the rest of the file the session of an earlier run. Fails if none can.
    pub fn to_repeat(&self) -> Result<Vec<&'a Entry<'a>>> {
        let (before, rest) = self.statements.split_at(self.done.unwrap_or(0));
        let (Some(history), Some(next)) = (&self.history, rest.first()) else {
            return Ok(Vec::new());
        };
        session::to_repeat(before, rest).map_err(|lost| {
            anyhow!(
                "{}: what this made ended with the session of an earlier run, and the rest of the file may need \
                 it. Nothing was run. Put the statements from {} on in a new file, with what they need",
                (history.place)(lost),
                (history.place)(next),
            )
        })
    }

    /// Notes that the whole file has run, if the next run would otherwise have to refuse its last queries.
    pub async fn finish(&self) -> Result<()> {
        let Some(history) = &self.history else { return Ok(()) };
        let (before, rest) = self.statements.split_at(history.recorded());
        if session::has_work(rest) && session::to_repeat(before, rest).is_err() {
            let noted = history.note_end(self.other).await.map_err(explain);
            noted.context("every statement has run, but that could not be recorded")?;
        }
        Ok(())
    }

    /// Runs again a statement that only made the session of an earlier run.
    pub async fn repeat(&self, statement: &Entry<'_>) -> Result<()> {
        if !statement.is_query {
            return Ok(run(self.client, statement).await?);
        }
        let at = self.statements.partition_point(|it| it.offset < statement.offset);
        let is_in_block = self.transactions[at] != Some(at..at + 1);
        ensure!(run_if_read(self.client, statement, is_in_block).await?, "it does more than read");
        Ok(())
    }

    /// Runs the statement that has the index `at`.
    pub async fn run(&mut self, at: usize) -> Result<()> {
        let (client, statement) = (self.client, &self.statements[at]);
        let Some(part) = self.transactions[at].clone().filter(|_| self.history.is_some()) else {
            return Ok(run(client, statement).await?);
        };
        if statement.kind == Kind::Read && self.done.is_some_and(|done| at < done) {
            return Ok(());
        } else if at == part.start {
            self.is_change = has_change(&self.statements[part.clone()]);
        }
        if statement.is_query && !self.is_change {
            if run_if_read(client, statement, part.len() > 1).await? {
                return Ok(());
            } else if at < self.done_before().await? {
                // To pass over it may leave the session without a cursor or a setting.
                return self.to_repeat().map(drop);
            }
            self.history.iter().try_for_each(History::check_is_at_end)?;
            self.is_change = true;
        }
        match self.history.as_mut().filter(|_| self.is_change && at + 1 == part.end) {
            Some(history) => {
                let record = history.record(part.clone());
                Ok(transaction::commit(client, self.other, &self.statements[part], &record).await?)
            }
            None => Ok(run(client, statement).await?),
        }
    }
}

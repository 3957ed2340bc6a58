//! What `weir migrate` has run, kept in a table of the cluster.
//!
//! Each transaction that changes something adds a row, which commits or fails with it. The row has a
//! checksum of every statement of the file so far, without spacing and comments.

use std::path::Path;

use anyhow::{Context, Result, bail};
use sha2::{Digest, Sha256};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use weir_sql::script::{Entry, Kind};

use crate::client::explain;

const TABLE: &str = "public.weir_migrate_history";
const COLUMNS: &str = "file text, statement bigint, checksum text NOT NULL, \
                       run_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (file, statement)";

/// The history of one file, which is known by its name without its folder.
pub struct History<'a> {
    /// That name, as a literal.
    file: String,
    statements: &'a [Entry<'a>],
    checksums: Vec<String>,
    is_in_transaction: bool,
    has_changes: bool,
}

impl<'a> History<'a> {
    pub fn of(file: &Path, statements: &'a [Entry<'a>]) -> History<'a> {
        let mut hash = Sha256::new();
        let checksum = |statement: &Entry| {
            for part in
                statement.tokens().map(|(_, token)| token).chain(statement.data).chain([";"])
            {
                hash.update(part.replace("\r\n", "\n") + "\0");
            }
            format!("{:x}", hash.clone().finalize())
        };
        let checksums = statements.iter().map(checksum).collect();
        let file = format!(
            "'{}'",
            file.file_name().unwrap_or_default().to_string_lossy().replace('\'', "''")
        );
        History { file, statements, checksums, is_in_transaction: false, has_changes: false }
    }

    /// How many of the statements have been run. A file that differs from the start is another file of the same name.
    pub async fn resume(&self, client: &Client, place: impl Fn(&Entry) -> String) -> Result<usize> {
        let rows = self.rows(client).await.map_err(explain);
        let rows = rows
            .with_context(|| format!("cannot use {TABLE}. With --no-history it is not needed"))?;
        let is_same = |(number, checksum): &&(usize, String)| {
            self.checksums.get(number.wrapping_sub(1)) == Some(checksum)
        };
        let same = rows.iter().take_while(is_same).count();
        let done = rows[..same].last().map_or(0, |(number, _)| *number);
        match self.statements.get(done) {
            Some(_) if same == 0 && !rows.is_empty() => {
                let forget = format!("DELETE FROM {TABLE} WHERE file = {}", self.file);
                client.batch_execute(&forget).await.map_err(explain)?;
            }
            Some(next) if same < rows.len() => bail!(
                "{}: the statements from here on have been edited since they were run. Put the change in a new \
                 file, or at the end of this one",
                place(next)
            ),
            _ => {}
        }
        Ok(done)
    }

    async fn rows(&self, client: &Client) -> Result<Vec<(usize, String)>, tokio_postgres::Error> {
        // A locking read sees every write that has been acknowledged, on any worker.
        let query = format!(
            "SELECT statement, checksum FROM {TABLE} WHERE file = {} ORDER BY 1 FOR SHARE",
            self.file
        );
        match client.query_typed(&query, &[]).await {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => {
                client
                    .batch_execute(&format!("CREATE TABLE IF NOT EXISTS {TABLE} ({COLUMNS})"))
                    .await?;
                Ok(Vec::new())
            }
            rows => rows?
                .iter()
                .map(|row| Ok((row.try_get::<_, i64>(0)? as usize, row.try_get(1)?)))
                .collect(),
        }
    }

    /// The SQL that records the statement with this `number`, if that commits a change. It is asked for each in turn.
    pub fn record(&mut self, number: usize) -> Option<String> {
        let commits_change = match self.statements[number - 1].kind {
            Kind::End { commits, chains } => {
                self.is_in_transaction = chains;
                std::mem::take(&mut self.has_changes) && commits
            }
            Kind::Change if !self.is_in_transaction => true,
            kind => {
                self.is_in_transaction |= kind == Kind::Begin;
                self.has_changes |= kind == Kind::Change;
                false
            }
        };
        let (file, checksum) = (&self.file, &self.checksums[number - 1]);
        commits_change
            .then(|| format!("INSERT INTO {TABLE} VALUES ({file}, {number}, '{checksum}')"))
    }
}

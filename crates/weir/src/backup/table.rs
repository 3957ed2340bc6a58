//! `weir restore --table`: puts the rows of one table into an empty table of a cluster that is in use.
//!
//! That is one transaction with one `COPY`, so they appear together or not at all, under the constraints that the table has now.

use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use futures::SinkExt;
use indicatif::ProgressBar;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use weir_expr::quote_ident;
use weir_plan::{Catalog, NamespaceId, split_identifiers};
use weir_sql::{Statement, name_in_cluster};

use super::archive::{Archive, Manifest};
use super::check::bind_in;
use super::patience::Patience;
use super::progress::{BAR, bar};
use super::restore::{choose_way, execute};
use crate::client::{code_of, explain};

/// What `COPY` says of a column that is generated, and of one that is gone.
const NOT_STORED: [SqlState; 2] = [SqlState::INVALID_COLUMN_REFERENCE, SqlState::UNDEFINED_COLUMN];

/// Whether `table` is written as `database.schema.table`.
pub fn names_database(table: &str) -> bool {
    split_identifiers(table, '.').is_some_and(|parts| parts.len() > 2)
}

/// One table of a backup.
pub struct Table {
    /// As SQL, and as the manifest has it.
    pub name: String,
    /// Those that its files have, as SQL. The table that takes them may have more, or another order.
    columns: String,
    /// The names of those that its files lack, since they were generated.
    generated: Vec<String>,
}

impl Table {
    /// Finds the table that SQL would call `name` in this `database` of the backup's `catalog`.
    pub fn find(name: &str, database: Option<&str>, catalog: &Catalog) -> Result<Self> {
        let database = match database.filter(|_| !names_database(name)) {
            None => NamespaceId::WEIR,
            Some(database) => {
                let absent = || {
                    format!(
                        "the backup has no database {database}: write the table as DATABASE.SCHEMA.TABLE"
                    )
                };
                catalog.namespaces().named(None, database).with_context(absent)?.id
            }
        };
        let bound = bind_in(database, &format!("COPY {name} FROM STDIN (weir_compact)"), catalog);
        let unknown = || format!("the backup has no table {name}");
        let Statement::CopyIn(copy) = bound.with_context(unknown)? else { bail!(unknown()) };
        let columns = Vec::from_iter(copy.fields.iter().map(|it| quote_ident(&it.name)));
        let generated = copy.bound.visible_columns().filter(|(_, it)| it.generated.is_some());
        Ok(Self {
            generated: generated.map(|(_, it)| it.name.clone()).collect(),
            name: name_in_cluster(catalog, copy.bound.belongs.schema, &copy.bound.name),
            columns: if columns.is_empty() {
                String::new()
            } else {
                format!("({})", columns.join(", "))
            },
        })
    }

    /// Loads all the parts of `manifest` into the table `target`.
    pub async fn load(
        &self,
        client: &Client,
        target: &str,
        archive: &Archive,
        manifest: &Manifest,
    ) -> Result<()> {
        let parts =
            split_identifiers(target, '.').with_context(|| format!("{target} is not a name"))?;
        let target = &Vec::from_iter(parts.iter().map(|it| quote_ident(it))).join(".");
        choose_way(client, manifest.bytes()).await?;
        let (bar, mut patience) =
            (bar("Loading", Some(manifest.bytes()), BAR), Patience::default());
        loop {
            let Err(error) = self.load_once(client, target, (archive, manifest), &bar).await else {
                bar.finish_and_clear();
                return Ok(());
            };
            let error = error.downcast().map_or_else(|other| other, explain);
            if code_of(&error) == Some(&SqlState::UNDEFINED_TABLE) {
                bail!(
                    "there is no table {target}: create it first, with the columns {}",
                    self.columns
                );
            }
            patience.wait_out(error).await?;
            execute(client, "ROLLBACK").await?;
            bar.reset();
        }
    }

    /// Fails if `target` has a plain column whose values the backup lacks.
    async fn check_generates(&self, client: &Client, target: &str) -> Result<()> {
        for column in self.generated.iter().map(|it| quote_ident(it)) {
            match client
                .prepare(&format!("COPY {target} ({column}) FROM STDIN (weir_compact)"))
                .await
            {
                Ok(_) => bail!(
                    "the backup has no values of column {column}, which was generated, and {target} does not generate it. \
                     Make an empty table that does, and name it by --into"
                ),
                Err(error) if error.code().is_some_and(|it| NOT_STORED.contains(it)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    async fn load_once(
        &self,
        client: &Client,
        target: &str,
        (archive, manifest): (&Archive, &Manifest),
        bar: &ProgressBar,
    ) -> Result<()> {
        self.check_generates(client, target).await?;
        client.batch_execute("BEGIN").await?;
        let rows = client.query(&format!("SELECT FROM {target} LIMIT 1"), &[]).await?;
        ensure!(
            rows.is_empty(),
            "{target} has rows. Make an empty table, as by CREATE TABLE restored (LIKE {target} INCLUDING DEFAULTS INCLUDING GENERATED), and say --into restored"
        );
        let copy = format!("COPY {target} {} FROM STDIN (weir_compact)", self.columns);
        let mut sink = pin!(client.copy_in(&copy).await?);
        for part in &manifest.parts {
            let pass_on = async |chunk: bytes::Bytes| {
                bar.inc(chunk.len() as u64);
                Ok(sink.send(chunk).await?)
            };
            archive.read(part, pass_on).await?;
        }
        let rows = sink.finish().await?;
        ensure!(rows == manifest.rows(), "{rows} rows were loaded, of {}", manifest.rows());
        Ok(client.batch_execute("COMMIT").await?)
    }
}

//! `weir restore`: checks the whole backup, and only then touches the cluster.
//!
//! Views, foreign keys and roles appear together, by the last statement. Until then the cluster is
//! marked as unfinished, and the same restore can be run again, from the start.
//!
//! Only the run that began last can change anything. Each step depends on that run's *fence*, a table
//! which the next run drops. So the log refuses a step that a paused worker or a slow run sends late.

use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::SinkExt;
use futures::future::try_join_all;
use indicatif::{HumanCount, ProgressBar};
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use weir_net::Host;
use weir_sql::ddl::{RESTORE_MARKER, fence_of};

use super::archive::{Archive, Manifest, Part};
use super::location::Location;
use super::patience::{Patience, patiently};
use super::progress::{BAR, bar};
use super::table::{Table, names_database};
use super::{Workers, check, summary, unless_stopped};
use crate::client::{code_of, explain};
use crate::migrate::show_progress;
use crate::output::{err, out};

/// The marker is newer than anything of the backup's that looks like it.
const CURRENT_RUN: &str = "SELECT seqstart FROM pg_catalog.pg_sequence
    JOIN pg_catalog.pg_class marker ON marker.oid = seqrelid
    JOIN pg_catalog.pg_class fence ON fence.relname = 'weir_restore_' || seqstart
    WHERE rtrim(marker.relname, '_') = $1 ORDER BY marker.oid DESC LIMIT 1";
/// Few enough for their names to fit in one statement.
const TABLES_PER_TRUNCATE: usize = 1000;
/// How often a part is sent. It can conflict with the other parts of its table.
const MAX_ATTEMPTS: usize = 100;
/// A part of this size goes straight to its shards, even if it might fit in a worker's memory.
const STAGED_BYTES: u64 = 256 << 10;
/// Long enough for the load of a worker that has gone to be undone.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
const BUSY_POLL: Duration = Duration::from_millis(100);
const UNFINISHED: &str = "the restore did not finish. Keep clients away, and once weir_migrations \
                          is empty run this again";

#[derive(clap::Args)]
pub struct Restore {
    /// A folder or s3://BUCKET/PREFIX from `weir backup`. S3 takes the AWS_* variables.
    #[arg(value_name = "PLACE")]
    place: Location,
    #[command(flatten)]
    pub workers: Workers,
    /// Only checks that the backup is complete and undamaged, and that its schema and rows can be read. It needs no cluster.
    #[arg(long)]
    check: bool,
    /// Restores only the rows of this table, as SQL names it in the URL's database. The cluster may be in use, and must have that table, with no rows.
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// Puts those rows in this empty table instead.
    #[arg(long, value_name = "NAME", requires = "table")]
    into: Option<String>,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let (archive, mut manifest) = Archive::open(self.place.reach().await?).await?;
        let catalog = check::schema(&manifest)?;
        let find = |name| Table::find(name, self.workers.first()?.database(), &catalog);
        let table = self.table.as_deref().map(find).transpose()?;
        manifest.parts.retain(|part| table.as_ref().is_none_or(|it| it.name == part.table));
        check::rows(&archive, &manifest, &catalog).await?;
        out!("Checked {}", summary(&manifest))?;
        match table {
            _ if self.check => Ok(()),
            Some(table) => self.restore_table(&table, archive, manifest).await,
            None => self.restore_all(archive, manifest).await,
        }
    }

    async fn restore_table(
        &self,
        table: &Table,
        archive: Archive,
        manifest: Manifest,
    ) -> Result<()> {
        let connect = async || match self.into.as_deref().is_none_or(names_database) {
            true => self.workers.first()?.connect_to_all_databases().await,
            false => self.workers.first()?.connect_to_own_database().await,
        };
        let (client, target) =
            (patiently(connect).await?, self.into.as_ref().unwrap_or(&table.name));
        let loaded = unless_stopped(table.load(&client, target, &archive, &manifest)).await;
        loaded.with_context(|| {
            format!("nothing was restored, or else all: see whether {target} has the rows")
        })?;
        out!("Restored {} into {target}", summary(&manifest))
    }

    async fn restore_all(&self, archive: Archive, manifest: Manifest) -> Result<()> {
        let clients = patiently(async || self.workers.connect().await).await?;
        let watcher = patiently(async || self.workers.first()?.connect().await).await?;
        wait_until_idle(&watcher).await?;
        let run = take_over(&clients[0], &manifest).await.context("nothing was restored")?;
        let work = async {
            for (client, nth) in clients.iter().zip(1..) {
                execute(client, &format!("SET weir.restore_run = '{run}'")).await?;
                let joined = execute(client, &format!("BEGIN; {}; COMMIT", read_fence(run))).await;
                joined.with_context(|| {
                    format!("--url number {nth} is not of this restore's cluster")
                })?;
            }
            load(&clients, &archive, &manifest, run).await?;
            finish(&clients[0], &watcher, &manifest, run).await
        };
        unless_stopped(work).await.context(UNFINISHED)?;
        out!("Restored {}", summary(&manifest))?;
        show_warnings(&clients[0]).await;
        Ok(())
    }
}

/// Names the constraints that some rows break, and the views that cannot be read. The restore has succeeded in any case.
async fn show_warnings(client: &Client) {
    match client.query("SELECT unnest(warnings) FROM pg_catalog.weir_health", &[]).await {
        Ok(rows) => rows.iter().for_each(|row| err!("warning: {}", row.get::<_, &str>(0))),
        Err(error) => err!("Run `weir status` to see any warnings: {}", explain(error)),
    }
}

/// Waits a while for migrations to end. The last statement of an earlier run outlives its client: a load
/// until its worker has read to the end of its rows, and the finish until it succeeds.
async fn wait_until_idle(watcher: &Client) -> Result<()> {
    let is_busy = async || {
        let running = watcher.query("SELECT id FROM pg_catalog.weir_migrations", &[]).await;
        anyhow::Ok(!running.map_err(explain)?.is_empty())
    };
    if !patiently(&is_busy).await? {
        return Ok(());
    }
    out!("Waiting for what is in weir_migrations to end")?;
    let deadline = Instant::now() + BUSY_PATIENCE;
    while patiently(&is_busy).await? {
        ensure!(Instant::now() < deadline, "the cluster is busy: see weir_migrations");
        sleep(BUSY_POLL).await;
    }
    Ok(())
}

/// The statement that makes `run` the current run, if `previous` still is. Zero stands for none.
pub(super) fn begin_call(manifest: &Manifest, run: i64, previous: i64) -> String {
    format!("CALL weir_begin_restore('{}', '{run}', '{previous}')", manifest.image)
}

pub(super) fn finish_call(manifest: &Manifest, run: i64) -> String {
    format!("CALL weir_finish_restore('{}', '{run}')", manifest.image)
}

pub(super) fn copy_of(part: &Part) -> String {
    format!("COPY {} FROM STDIN (weir_compact)", part.table)
}

/// Begins a run, which ends any earlier one, and gives its number.
async fn take_over(client: &Client, manifest: &Manifest) -> Result<i64> {
    let current = async || client.query_opt(CURRENT_RUN, &[&RESTORE_MARKER]).await.map_err(explain);
    let previous = patiently(current).await?.map_or(Ok(0), |row| row.try_get(0))?;
    // A count would not tell this run from one in another cluster.
    let run = (Host::real().random() >> 1).max(1) as i64;
    execute(client, &begin_call(manifest, run, previous)).await?;
    Ok(run)
}

/// A transaction that has run this can commit only while `run` is the current run.
fn read_fence(run: i64) -> String {
    format!("SELECT id FROM public.{}", fence_of(run))
}

/// Runs `sql`, which must be one whole transaction.
pub(super) async fn execute(client: &Client, sql: &str) -> Result<()> {
    let mut patience = Patience::default();
    while let Err(error) = client.batch_execute(sql).await {
        patience.wait_out(explain(error)).await?;
        client.batch_execute("ROLLBACK").await.map_err(explain)?;
    }
    Ok(())
}

/// Empties the tables of what an earlier run left, and fills them through all of `clients`.
async fn load(clients: &[Client], archive: &Archive, manifest: &Manifest, run: i64) -> Result<()> {
    for tables in manifest.tables.chunks(TABLES_PER_TRUNCATE) {
        let truncate = format!("TRUNCATE public.{}, {}", fence_of(run), tables.join(", "));
        execute(&clients[0], &truncate).await?;
    }
    let bar = bar("Loading", Some(manifest.bytes()), BAR);
    let parts = RefCell::new(manifest.parts.iter().filter(|part| part.bytes > 0));
    let next = || parts.borrow_mut().next();
    let work = async |client| {
        while let Some(part) = next() {
            let name = format!("{} from {}", part.table, part.file);
            send(client, archive, part, run, &bar).await.context(name.clone())?;
            bar.suspend(|| out!("{name}: {} rows", HumanCount(part.rows)))?;
        }
        anyhow::Ok(())
    };
    try_join_all(clients.iter().map(|client| work(client))).await?;
    bar.finish_and_clear();
    Ok(())
}

/// Prepares a session for a `COPY` of so many `bytes`.
pub(super) async fn choose_way(client: &Client, bytes: u64) -> Result<()> {
    let way = if bytes >= STAGED_BYTES { "staged" } else { "auto" };
    execute(client, &format!("SET weir.copy = '{way}'")).await
}

async fn send(
    client: &Client,
    archive: &Archive,
    part: &Part,
    run: i64,
    bar: &ProgressBar,
) -> Result<()> {
    choose_way(client, part.bytes).await?;
    let (mut attempts, mut patience) = (1..MAX_ATTEMPTS, Patience::default());
    loop {
        let Err(error) = send_once(client, archive, part, run, bar).await else { return Ok(()) };
        let error = explain(error.downcast()?);
        let is_conflict = code_of(&error) == Some(&SqlState::T_R_SERIALIZATION_FAILURE);
        if !is_conflict || attempts.next().is_none() {
            patience.wait_out(error).await?;
        }
        execute(client, "ROLLBACK").await?;
        bar.inc_length(part.bytes);
    }
}

/// One transaction, which reads the run's fence and loads `part`.
async fn send_once(
    client: &Client,
    archive: &Archive,
    part: &Part,
    run: i64,
    bar: &ProgressBar,
) -> Result<()> {
    client.batch_execute(&format!("BEGIN; {}", read_fence(run))).await?;
    let copy = copy_of(part);
    let mut sink = pin!(client.copy_in(&copy).await?);
    let pass_on = async |chunk: bytes::Bytes| {
        bar.inc(chunk.len() as u64);
        Ok(sink.send(chunk).await?)
    };
    archive.read(part, pass_on).await?;
    let rows = sink.finish().await?;
    ensure!(rows == part.rows, "{rows} rows were loaded, of {}", part.rows);
    Ok(client.batch_execute("COMMIT").await?)
}

async fn finish(client: &Client, watcher: &Client, manifest: &Manifest, run: i64) -> Result<()> {
    // No transaction holds these back. Each depends on the fence through `weir.restore_run`.
    for statement in &manifest.statements {
        execute(client, statement).await.context(statement.clone())?;
    }
    out!("Adding foreign keys, views and roles")?;
    let call = finish_call(manifest, run);
    let mut work = pin!(execute(client, &call));
    tokio::select! {
        outcome = &mut work => outcome,
        () = show_progress(watcher) => work.await,
    }
}

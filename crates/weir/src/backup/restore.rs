//! `weir restore`: checks the whole backup, and only then touches the cluster.
//!
//! Views, foreign keys and roles appear together, by the last statement. Until then the cluster is
//! marked as unfinished, and the same restore can be run again, from the start.

use std::cell::RefCell;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures::SinkExt;
use futures::future::try_join_all;
use indicatif::{HumanCount, ProgressBar};
use tokio_postgres::Client;

use super::archive::{Archive, Manifest, Part};
use super::{bar, summary, unless_stopped};
use crate::client::{Gateway, LOCAL_URL, explain};
use crate::migrate::show_progress;
use crate::output::out;

const BEGIN: &str = "weir_begin_restore";
pub(super) const FINISH: &str = "weir_finish_restore";
/// A part of this size goes straight to its shards, even if it might fit in a worker's memory.
const STAGED_BYTES: u64 = 256 << 10;
const BAR: &str = "{prefix:.bold} {bar:30} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
const UNFINISHED: &str = "the restore did not finish. Keep clients away, and once weir_migrations \
                          is empty run this again";

#[derive(clap::Args)]
pub struct Restore {
    /// A folder from `weir backup`.
    #[arg(value_name = "DIR")]
    dir: PathBuf,
    /// A worker of a new cluster, as a superuser. Repeat it to load through several at once. A
    /// password is taken from PGPASSWORD.
    #[arg(long, default_value = LOCAL_URL)]
    url: Vec<String>,
    /// An operator's folder from `weir certs`, for a cluster that demands certificates.
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Only checks that the backup is complete and undamaged. It needs no cluster.
    #[arg(long)]
    check: bool,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let (archive, manifest) = Archive::open(&self.dir)?;
        verify(&archive, &manifest).await?;
        out!("Checked {}", summary(&manifest))?;
        if self.check {
            return Ok(());
        }
        let mut clients = Vec::new();
        for url in &self.url {
            clients.push(Gateway::new(url, self.certs.as_deref())?.connect().await?);
        }
        let watcher = Gateway::new(&self.url[0], self.certs.as_deref())?.connect().await?;
        // The last statement of an earlier run outlives its client, and may be about to succeed.
        let running = watcher.query("SELECT id FROM weir_migrations", &[]).await;
        ensure!(running.map_err(explain)?.is_empty(), "the cluster is busy: see weir_migrations");
        execute(&clients[0], &call(BEGIN, &manifest)).await.context("nothing was restored")?;
        let work = async {
            load(&clients, &archive, &manifest).await?;
            finish(&clients[0], &watcher, &manifest).await
        };
        unless_stopped(work).await.context(UNFINISHED)?;
        out!("Restored {}", summary(&manifest))?;
        Ok(())
    }
}

pub(super) fn call(procedure: &str, manifest: &Manifest) -> String {
    format!("CALL {procedure}('{}')", manifest.image)
}

async fn execute(client: &Client, sql: &str) -> Result<()> {
    client.batch_execute(sql).await.map_err(explain)
}

async fn verify(archive: &Archive, manifest: &Manifest) -> Result<()> {
    let bar = bar(Some(manifest.bytes()), BAR).with_prefix("Checking");
    for part in &manifest.parts {
        let count = async |chunk: bytes::Bytes| {
            bar.inc(chunk.len() as u64);
            Ok(())
        };
        archive.read(part, count).await?;
    }
    bar.finish_and_clear();
    Ok(())
}

/// Empties the tables of what an earlier run left, and fills them through all of `clients`.
async fn load(clients: &[Client], archive: &Archive, manifest: &Manifest) -> Result<()> {
    if !manifest.tables.is_empty() {
        execute(&clients[0], &format!("TRUNCATE {}", manifest.tables.join(", "))).await?;
    }
    let bar = bar(Some(manifest.bytes()), BAR).with_prefix("Loading");
    let parts = RefCell::new(manifest.parts.iter().filter(|part| part.bytes > 0));
    let next = || parts.borrow_mut().next();
    let work = async |client| {
        while let Some(part) = next() {
            let name = format!("{} from {}", part.table, part.file);
            send(client, archive, part, &bar).await.context(name.clone())?;
            bar.suspend(|| out!("{name}: {} rows", HumanCount(part.rows)))?;
        }
        anyhow::Ok(())
    };
    try_join_all(clients.iter().map(|client| work(client))).await?;
    bar.finish_and_clear();
    Ok(())
}

async fn send(client: &Client, archive: &Archive, part: &Part, bar: &ProgressBar) -> Result<()> {
    let way = if part.bytes >= STAGED_BYTES { "staged" } else { "auto" };
    execute(client, &format!("SET weir.copy = '{way}'")).await?;
    let copy = format!("COPY {} FROM STDIN", part.table);
    let mut sink = pin!(client.copy_in(&copy).await.map_err(explain)?);
    let pass_on = async |chunk: bytes::Bytes| {
        bar.inc(chunk.len() as u64);
        sink.send(chunk).await.map_err(explain)
    };
    archive.read(part, pass_on).await?;
    let rows = sink.finish().await.map_err(explain)?;
    ensure!(rows == part.rows, "{rows} rows were loaded, of {}", part.rows);
    Ok(())
}

async fn finish(client: &Client, watcher: &Client, manifest: &Manifest) -> Result<()> {
    for statement in &manifest.statements {
        execute(client, statement).await.context(statement.clone())?;
    }
    out!("Adding foreign keys, views and roles")?;
    let call = call(FINISH, manifest);
    let mut work = pin!(execute(client, &call));
    tokio::select! {
        outcome = &mut work => outcome,
        () = show_progress(watcher) => work.await,
    }
}

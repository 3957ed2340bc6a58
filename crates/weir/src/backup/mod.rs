//! `weir backup` and `weir restore`, which are ordinary clients.
//!
//! A backup is some read-only transactions on one snapshot, so its schema, sequences and rows are all of one position
//! whatever happens meanwhile. A worker that restarts has no earlier positions, so that one may be lost,
//! and the backup then begins again. It holds no more than a few rows at a time, and the stores give
//! its scans their lowest priority.

mod archive;
mod bucket;
mod check;
mod location;
mod patience;
mod progress;
mod reader;
mod restore;
mod table;
mod workers;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use indicatif::{HumanBytes, HumanCount};
use tokio_postgres::{Client, Row};
use weir_plan::Catalog;

use self::archive::{Archive, Manifest};
use self::location::Location;
use self::patience::Patience;
use self::reader::{PositionLost, Reader};
pub use self::restore::Restore;
use self::workers::Workers;
use crate::client::explain;
use crate::output::out;

const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY";
const SNAPSHOT: &str = "SELECT * FROM pg_catalog.weir_backup";
const SUBSCRIPTIONS: &str = "SELECT name FROM pg_catalog.weir_subscriptions";
/// That of the schema of a cluster in format 4. A backup of an earlier one is not compressed, so that release 0.3 can restore it.
const FIRST_COMPRESSED_IMAGE: u32 = 9;
/// How often a backup is begun.
const MAX_ATTEMPTS: u32 = 10;
/// How long it waits for a followed table that is being copied or is catching up, and how often it looks.
const FOLLOWED_WAIT: Duration = Duration::from_mins(10);
const FOLLOWED_POLL: Duration = Duration::from_millis(200);
/// How long it waits for the commits of an upstream, if none of them comes.
const UPSTREAM_WAIT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Backup {
    /// Where to put it: a folder or s3://BUCKET/PREFIX, which is empty or does not exist. S3 takes the AWS_* variables.
    #[arg(value_name = "PLACE")]
    place: Location,
    #[command(flatten)]
    pub workers: Workers,
    /// The most to read in a second, such as 20MiB.
    #[arg(long, value_name = "BYTES")]
    max_rate: Option<ByteSize>,
    /// Succeed even if a followed table has stopped, and is left out with what depends on it, or is behind its upstream.
    #[arg(long)]
    allow_partial: bool,
    /// Write the rows as plain text, and not under zstd.
    #[arg(long)]
    no_compress: bool,
}

/// Sessions, the first of which has taken a snapshot.
struct Begun {
    clients: Vec<Arc<Client>>,
    cluster: String,
    is_partial: bool,
    /// But for its parts.
    manifest: Manifest,
    /// What a restore would load the rows into.
    catalog: Catalog,
}

impl Backup {
    pub async fn run(self) -> Result<()> {
        let dir = self.place.reach().await?;
        let begun = self.begin().await?;
        let format = begun.manifest.image.split_once(':').and_then(|(it, _)| it.parse().ok());
        let compresses = !self.no_compress && format >= Some(FIRST_COMPRESSED_IMAGE);
        let archive = Archive::create(dir.clone(), compresses).await?;
        let failed = || {
            format!(
                "what this run has left in {dir} is not a backup; run it again with an empty place"
            )
        };
        let is_partial =
            unless_stopped(self.complete(begun, &archive)).await.with_context(failed)?;
        ensure!(
            !is_partial || self.allow_partial,
            "{dir} can be restored, but lacks a followed table that has stopped, or commits of an upstream. Say --allow-partial to accept that"
        );
        Ok(())
    }

    async fn begin(&self) -> Result<Begun> {
        let mut patience = Patience::default();
        loop {
            match self.begin_once().await {
                Err(error) => patience.wait_out(error).await?,
                begun => return begun,
            }
        }
    }

    async fn begin_once(&self) -> Result<Begun> {
        let clients = Vec::from_iter(
            self.workers.connect_to_those_that_answer().await?.into_iter().map(Arc::new),
        );
        let (row, is_behind) = snapshot(&clients[0]).await?;
        if is_behind {
            out!(
                "WARNING: followed tables may lack commits of their upstream: see weir_subscriptions"
            )?;
        }
        let left_out: Vec<&str> = row.try_get("left_out")?;
        for name in &left_out {
            out!(
                "WARNING: {name} is left out, since a followed table has stopped: see weir_subscription_tables"
            )?;
        }
        for subscription in clients[0].query(SUBSCRIPTIONS, &[]).await.map_err(explain)? {
            out!(
                "WARNING: subscription {} is left out. Its tables are restored as plain ones, without the \
                 constraints, defaults and sequences that a cutover adds",
                subscription.try_get::<_, &str>(0)?
            )?;
        }
        let manifest = Manifest {
            position: row.try_get("position")?,
            made_by: env!("CARGO_PKG_VERSION").to_owned(),
            tables: row.try_get("tables")?,
            parts: Vec::new(),
            statements: row.try_get("statements")?,
            image: row.try_get("image")?,
        };
        // A backup that could not be restored must not seem to succeed.
        let catalog = check::schema(&manifest)?;
        Ok(Begun {
            clients,
            cluster: row.try_get("cluster")?,
            is_partial: is_behind || !left_out.is_empty(),
            manifest,
            catalog,
        })
    }

    /// Fills and seals the archive, at the position that was `begun` or else at a later one. Tells whether it lacks anything.
    async fn complete(&self, mut begun: Begun, archive: &Archive) -> Result<bool> {
        let (mut attempts, max_rate) =
            (1..MAX_ATTEMPTS, self.max_rate.and_then(|it| NonZeroU64::new(it.as_u64())));
        loop {
            let Begun { clients, cluster, is_partial, manifest, catalog } = begun;
            out!("Backing up {} tables at position {}", manifest.tables.len(), manifest.position)?;
            match Reader::run(&clients, (archive, &manifest, &cluster), max_rate).await {
                Err(error) if error.is::<PositionLost>() && attempts.next().is_some() => {
                    out!("Position {} can no longer be read; beginning again", manifest.position)?;
                    drop(clients);
                    begun = self.begin().await?;
                }
                parts => {
                    let manifest = Manifest { parts: parts?, ..manifest };
                    drop(clients);
                    check::rows(archive, &manifest, &catalog).await?;
                    let summary = summary(&manifest);
                    archive.seal(manifest).await?;
                    out!("Backed up {summary}")?;
                    return Ok(is_partial);
                }
            }
        }
    }
}

/// Begins a transaction at a position where the followed tables can be read, and gives its row of `weir_backup`.
/// Says too whether they may lack something that their upstreams had committed before the call.
async fn snapshot(client: &Client) -> Result<(Row, bool)> {
    let (began, mut announced, mut first_time) = (Instant::now(), None, None);
    let mut progress = (None, began);
    loop {
        client.batch_execute(BEGIN).await.map_err(explain)?;
        let row = client.query_one(SNAPSHOT, &[]).await.map_err(explain)?;
        // A worker of release 0.2 does not tell.
        let (time, upstream_time): (i64, Option<i64>) =
            match row.columns().iter().any(|it| it.name() == "time") {
                true => (row.try_get("time")?, row.try_get("upstream_time")?),
                false => (0, None),
            };
        // The cluster's clock may have been set back.
        let wanted = *first_time.insert(first_time.unwrap_or(time).min(time));
        let is_behind = upstream_time.is_some_and(|it| it <= wanted || it > time);
        let awaited: Option<String> = row.try_get("awaited")?;
        if progress.0 != upstream_time || awaited.is_some() {
            progress = (upstream_time, Instant::now());
        }
        if let Some(table) = awaited {
            ensure!(
                began.elapsed() < FOLLOWED_WAIT,
                "table {table} has not caught up with its upstream"
            );
            if announced.replace(table.clone()).as_ref() != Some(&table) {
                out!("Waiting for table {table} to catch up with its upstream")?;
            }
        } else if !is_behind
            || progress.1.elapsed() >= UPSTREAM_WAIT
            || began.elapsed() >= FOLLOWED_WAIT
        {
            return Ok((row, is_behind));
        }
        client.batch_execute("ROLLBACK").await.map_err(explain)?;
        tokio::time::sleep(FOLLOWED_POLL).await;
    }
}

fn summary(manifest: &Manifest) -> String {
    let (rows, bytes) = (HumanCount(manifest.rows()), HumanBytes(manifest.bytes()));
    format!("{rows} rows ({bytes}), as of position {}", manifest.position)
}

async fn unless_stopped<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let stop = crate::stop_requested()?;
    tokio::select! {
        outcome = work => outcome,
        () = stop => Err(anyhow!("interrupted")),
    }
}

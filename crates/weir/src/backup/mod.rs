//! `weir backup` and `weir restore`, which are ordinary clients.
//!
//! A backup is one read-only transaction, so its schema, sequences and rows are all of one position
//! whatever happens meanwhile. A worker that restarts has no earlier positions, so that one may be lost,
//! and the backup then begins again. It holds no more than a few rows at a time, and the stores give
//! its scans their lowest priority.

mod archive;
mod restore;

use std::fmt;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use tokio::time::{Instant, sleep_until};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use self::archive::{Archive, Manifest, Part};
pub use self::restore::Restore;
use crate::client::{Gateway, LOCAL_URL, explain};
use crate::output::out;

const SNAPSHOT: &str = "SELECT position, image, tables, statements FROM pg_catalog.weir_backup";
/// Each part is restored by one load, and loads are best few and large.
const PART_BYTES: u64 = 256 << 20;
/// How much is read between two looks at the clock.
const STRIDE_BYTES: u64 = 64 << 10;
/// How often a backup is begun. One that has outlasted what a snapshot is kept for would do so again.
const MAX_ATTEMPTS: u32 = 10;
const SNAPSHOT_LIFE: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Backup {
    /// Where to put it: a folder that is empty, or does not exist.
    #[arg(value_name = "DIR")]
    dir: PathBuf,
    /// Any worker, as a superuser. A password is taken from PGPASSWORD.
    #[arg(long, default_value = LOCAL_URL)]
    url: String,
    /// An operator's folder from `weir certs`, for a cluster that demands certificates.
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// The most to read in a second, such as 20MiB.
    #[arg(long, value_name = "BYTES")]
    max_rate: Option<ByteSize>,
}

impl Backup {
    pub async fn run(self) -> Result<()> {
        let client =
            Gateway::new(&self.url, self.certs.as_deref())?.connect_to_all_databases().await?;
        let manifest = begin(&client).await?;
        let archive = Archive::create(&self.dir)?;
        let dir = self.dir.display();
        let failed = || format!("{dir} is not a backup; remove it, and run this again");
        unless_stopped(self.complete(&client, archive, manifest)).await.with_context(failed)
    }

    /// Fills and seals the archive, at the manifest's position or else at a later one.
    async fn complete(
        &self,
        client: &Client,
        archive: Archive,
        mut manifest: Manifest,
    ) -> Result<()> {
        let (mut attempts, mut began) = (1..MAX_ATTEMPTS, Instant::now());
        while let Err(error) = self.fill(client, &archive, &mut manifest).await {
            let is_lost = error.is::<PositionLost>() && began.elapsed() < SNAPSHOT_LIFE;
            if !is_lost || attempts.next().is_none() {
                return Err(error);
            }
            out!("Position {} can no longer be read; beginning again", manifest.position)?;
            archive.discard(manifest.parts.len() + 1)?;
            client.batch_execute("ROLLBACK").await.map_err(explain)?;
            (manifest, began) = (begin(client).await?, Instant::now());
        }
        let summary = summary(&manifest);
        archive.seal(manifest)?;
        out!("Backed up {summary}")?;
        Ok(())
    }

    async fn fill(
        &self,
        client: &Client,
        archive: &Archive,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let (position, count) = (manifest.position, manifest.tables.len());
        out!("Backing up {count} tables at position {position}")?;
        let mut reader = Reader {
            client,
            archive,
            bar: bar(None, "{prefix:.bold} {bytes}, {bytes_per_sec}"),
            max_rate: self.max_rate.and_then(|rate| NonZeroU64::new(rate.as_u64())),
            paced: Instant::now(),
            unpaced_bytes: 0,
        };
        for (number, table) in (1..).zip(&manifest.tables) {
            let name = format!("[{number}/{count}] {table}");
            reader.bar.set_prefix(name.clone());
            let rows = reader.copy(table, &mut manifest.parts).await.context(name.clone())?;
            reader.bar.suspend(|| out!("{name}: {} rows", HumanCount(rows)))?;
        }
        reader.bar.finish_and_clear();
        // A pooler between here and the worker could have spread the statements over sessions.
        ensure!(describe(client).await?.position == position, "the transaction did not last");
        Ok(())
    }
}

/// Marks the error of a scan that no replica could serve at the backup's position.
#[derive(Debug)]
struct PositionLost;

impl fmt::Display for PositionLost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("its position was lost")
    }
}

/// Like [`explain`], and marks the error if a later position might do.
fn explain_scan(error: tokio_postgres::Error) -> anyhow::Error {
    match error.code() {
        // A transaction that only reads can lose nothing but its snapshot.
        Some(&SqlState::T_R_SERIALIZATION_FAILURE) => explain(error).context(PositionLost),
        _ => explain(error),
    }
}

/// Begins the transaction, and gives its manifest, but for the parts.
async fn begin(client: &Client) -> Result<Manifest> {
    client.batch_execute("BEGIN READ ONLY").await.map_err(explain)?;
    let manifest = describe(client).await?;
    // A backup that could not be restored must not seem to succeed.
    weir_sql::parse(&restore::begin(&manifest, i64::MAX, i64::MAX))
        .context("the schema is too large to be restored")?;
    Ok(manifest)
}

/// The manifest, but for its parts.
async fn describe(client: &Client) -> Result<Manifest> {
    let row = client.query_one(SNAPSHOT, &[]).await.map_err(explain)?;
    Ok(Manifest {
        position: row.try_get("position")?,
        made_by: env!("CARGO_PKG_VERSION").to_owned(),
        tables: row.try_get("tables")?,
        parts: Vec::new(),
        statements: row.try_get("statements")?,
        image: row.try_get("image")?,
    })
}

/// Takes the rows of tables to an archive, no faster than it may.
struct Reader<'a> {
    client: &'a Client,
    archive: &'a Archive,
    bar: ProgressBar,
    max_rate: Option<NonZeroU64>,
    paced: Instant,
    unpaced_bytes: u64,
}

impl Reader<'_> {
    /// Adds all of `table` to `parts`, and says how many rows it has.
    async fn copy(&mut self, table: &str, parts: &mut Vec<Part>) -> Result<u64> {
        let copy = format!("COPY {table} TO STDOUT (weir_compact)");
        // The protocol gives each row a message of its own.
        let mut rows = pin!(self.client.copy_out(&copy).await.map_err(explain_scan)?);
        let (first, mut writer) = (parts.len(), self.archive.write(parts.len(), table)?);
        while let Some(row) = rows.try_next().await.map_err(explain_scan)? {
            if writer.push(&row)? >= PART_BYTES {
                parts.push(writer.finish()?);
                writer = self.archive.write(parts.len(), table)?;
            }
            self.pace(row.len() as u64).await;
        }
        parts.push(writer.finish()?);
        Ok(parts[first..].iter().map(|part| part.rows).sum())
    }

    async fn pace(&mut self, bytes: u64) {
        self.unpaced_bytes += bytes;
        if self.unpaced_bytes < STRIDE_BYTES {
            return;
        }
        let bytes = std::mem::take(&mut self.unpaced_bytes);
        self.bar.inc(bytes);
        if let Some(rate) = self.max_rate {
            self.paced += Duration::from_secs_f64(bytes as f64 / rate.get() as f64);
            self.paced = self.paced.max(Instant::now());
            sleep_until(self.paced).await;
        }
    }
}

fn bar(length: Option<u64>, template: &str) -> ProgressBar {
    let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    bar.with_style(ProgressStyle::with_template(template).expect("it is valid"))
}

fn summary(manifest: &Manifest) -> String {
    let (rows, bytes) = (HumanCount(manifest.rows()), HumanBytes(manifest.bytes()));
    format!("{rows} rows ({bytes}), as of position {}", manifest.position)
}

async fn unless_stopped(work: impl Future<Output = Result<()>>) -> Result<()> {
    let stop = crate::stop_requested()?;
    tokio::select! {
        outcome = work => outcome,
        () = stop => Err(anyhow!("interrupted")),
    }
}

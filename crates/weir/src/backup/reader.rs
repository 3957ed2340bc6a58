//! Takes the rows of tables to an archive, through many sessions at once and no faster than it may.
//!
//! Each session reads its *share* of the shards, of one table after another. Every shard is in exactly one share. The parts
//! of a table count only once all its rows in that share have come, so the first session can finish the share of one that is lost.

use std::fmt;
use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use futures::future::join_all;
use indicatif::ProgressBar;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use weir_sql::BACKUP_SHARE;

use super::archive::{Archive, Manifest, Part};
use super::patience::Patience;
use super::progress::{COUNTER, bar};
use crate::client::explain;
use crate::output::out;

const HOMES: &str = "SELECT shard, shards, is_here FROM pg_catalog.weir_homes";
/// Each part is restored by one load, and loads are best few and large.
const PART_BYTES: u64 = 256 << 20;
/// How much is read between two looks at the clock.
const STRIDE_BYTES: u64 = 64 << 10;
/// A later session that says nothing for this long is taken to be lost. If it was only slow, its share is read again.
pub(super) const SILENCE: Duration = Duration::from_secs(30);

/// Marks the error of a scan that no replica could serve at the backup's position.
#[derive(Debug)]
pub struct PositionLost;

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

/// One attempt at a backup.
pub struct Reader {
    archive: Archive,
    cluster: String,
    position: i64,
    tables: Vec<String>,
    bar: ProgressBar,
    max_rate: Option<NonZeroU64>,
    paced: Mutex<Instant>,
}

#[derive(Clone)]
struct Session {
    client: Arc<Client>,
    is_first: bool,
}

impl Session {
    /// Waits for a reply. The kernel of a worker that is paused keeps its connections alive.
    async fn reply<T>(
        &self,
        reply: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        match self.is_first {
            true => reply.await,
            false => timeout(SILENCE, reply).await.context("its worker does not answer")?,
        }
        .map_err(explain_scan)
    }

    /// Runs a `step`. The first session runs it again, at the same position, while the cluster is unavailable.
    /// A later one does not, since only its own worker may be cut off.
    async fn persist<T, F: Future<Output = Result<T>>>(&self, step: impl Fn() -> F) -> Result<T> {
        if !self.is_first {
            return step().await;
        }
        let execute = |sql| self.reply(self.client.batch_execute(sql));
        let mut patience = Patience::default();
        execute("SAVEPOINT step").await?;
        loop {
            match step().await {
                Ok(outcome) => return execute("RELEASE step").await.map(|()| outcome),
                Err(error) => patience.wait_out(error).await?,
            }
            execute("ROLLBACK TO step").await?;
        }
    }
}

struct Share {
    session: Session,
    /// The shards that its worker holds, and those that it is to read.
    near: Vec<i32>,
    shards: Vec<i32>,
    /// The parts of each table that it has finished.
    done: Vec<Vec<Part>>,
}

impl Reader {
    /// Gives all the parts, or leaves none. The first of the `clients` has the manifest's position, in a transaction.
    pub async fn run(
        clients: &[Arc<Client>],
        (archive, manifest, cluster): (&Archive, &Manifest, &str),
        max_rate: Option<NonZeroU64>,
    ) -> Result<Vec<Part>> {
        let reader = Arc::new(Reader {
            archive: archive.clone(),
            cluster: cluster.to_owned(),
            position: manifest.position,
            tables: manifest.tables.clone(),
            bar: bar("Backing up", None, COUNTER),
            max_rate,
            paced: Instant::now().into(),
        });
        let mut tasks = JoinSet::new();
        let parts = reader.read_all(clients, &mut tasks).await;
        tasks.shutdown().await;
        reader.bar.finish_and_clear();
        if let Err(error) = archive.discard(parts.as_deref().unwrap_or_default()).await {
            out!("WARNING: some files that no manifest names may be left: {error:#}")?;
        }
        parts
    }

    async fn read_all(
        self: &Arc<Self>,
        clients: &[Arc<Client>],
        tasks: &mut JoinSet<(Result<()>, Share)>,
    ) -> Result<Vec<Part>> {
        for mut share in self.deal(clients).await? {
            let reader = self.clone();
            tasks.spawn(async move { (reader.read(&mut share).await, share) });
        }
        let mut shares = Vec::new();
        while let Some((outcome, share)) = tasks.join_next().await.transpose()? {
            if let Err(error) = outcome {
                if error.is::<PositionLost>() || share.session.is_first {
                    return Err(error);
                }
                self.bar.suspend(|| out!("The first worker will finish for another: {error:#}"))?;
            }
            shares.push(Share {
                session: Session { client: clients[0].clone(), is_first: true },
                ..share
            });
        }
        for share in &mut shares {
            self.read(share).await?;
        }
        let parts = shares.into_iter().flat_map(|share| share.done).flatten();
        let mut parts = Vec::from_iter(parts.filter(|part| part.rows > 0));
        parts.sort_by(|a, b| a.file.cmp(&b.file));
        Ok(parts)
    }

    /// Deals the shards evenly, and where it can to a worker that holds them. A session that cannot read the position gets none.
    async fn deal(&self, clients: &[Arc<Client>]) -> Result<Vec<Share>> {
        let join = async |client: &Arc<Client>| {
            let session =
                Session { client: client.clone(), is_first: Arc::ptr_eq(client, &clients[0]) };
            if !session.is_first {
                session.reply(client.batch_execute(super::BEGIN)).await?;
            }
            self.keep_to(&session, &[]).await?;
            let homes = session.persist(|| session.reply(client.query(HOMES, &[]))).await?;
            let count: i32 = homes.first().context("no shard is served")?.try_get("shards")?;
            let near =
                homes.iter().filter(|it| it.get("is_here")).map(|it| it.get("shard")).collect();
            anyhow::Ok((count, Share { session, near, shards: Vec::new(), done: Vec::new() }))
        };
        let mut joined = join_all(clients.iter().map(join)).await.into_iter();
        let (count, first) = joined.next().expect("there is a session")?;
        let mut shares = vec![first];
        for other in joined {
            match other {
                Ok((_, share)) => shares.push(share),
                Err(error) => out!("Doing without a session: {error:#}")?,
            }
        }
        let most = (count as usize).div_ceil(shares.len());
        for shard in 0..count {
            let cost = |it: &&mut Share| {
                (it.shards.len() >= most, !it.near.contains(&shard), it.shards.len())
            };
            shares.iter_mut().min_by_key(cost).expect("there is the first").shards.push(shard);
        }
        Ok(shares)
    }

    async fn keep_to(&self, session: &Session, shards: &[i32]) -> Result<()> {
        let shards = String::from_iter(shards.iter().map(|shard| format!(" {shard}")));
        let set =
            format!("SET LOCAL {BACKUP_SHARE} = '{} {}{shards}'", self.cluster, self.position);
        session.persist(|| session.reply(session.client.batch_execute(&set))).await
    }

    /// Reads the tables that a share has yet to finish.
    async fn read(&self, share: &mut Share) -> Result<()> {
        self.keep_to(&share.session, &share.shards).await?;
        while let Some(table) = self.tables.get(share.done.len()) {
            let count = (share.done.len() + 1, self.tables.len());
            self.bar.set_message(format!(", table {} of {}", count.0, count.1));
            let parts = share.session.persist(|| self.copy(&share.session, table)).await;
            share.done.push(parts.context(table.clone())?);
        }
        Ok(())
    }

    async fn copy(&self, session: &Session, table: &str) -> Result<Vec<Part>> {
        let copy = format!("COPY {table} TO STDOUT (weir_compact)");
        // The protocol gives each row a message of its own.
        let mut rows = pin!(session.reply(session.client.copy_out(&copy)).await?);
        let begin = || self.archive.write(table);
        let (mut parts, mut writer, mut unpaced_bytes) = (Vec::new(), begin()?, 0);
        while let Some(row) = session.reply(rows.try_next()).await? {
            if writer.push(&row).await? >= PART_BYTES {
                parts.push(std::mem::replace(&mut writer, begin()?).finish().await?);
            }
            unpaced_bytes += row.len() as u64;
            if unpaced_bytes >= STRIDE_BYTES {
                self.pace(std::mem::take(&mut unpaced_bytes)).await;
            }
        }
        parts.push(writer.finish().await?);
        // A pooler between here and the worker could have spread the statements over sessions.
        let share =
            session.reply(session.client.query_one(&format!("SHOW {BACKUP_SHARE}"), &[])).await?;
        anyhow::ensure!(!share.try_get::<_, &str>(0)?.is_empty(), "the transaction did not last");
        Ok(parts)
    }

    async fn pace(&self, bytes: u64) {
        self.bar.inc(bytes);
        let Some(rate) = self.max_rate else { return };
        let due = {
            let mut paced = self.paced.lock().expect("nothing panics with it");
            *paced = Instant::now()
                .max(*paced + Duration::from_secs_f64(bytes as f64 / rate.get() as f64));
            *paced
        };
        sleep_until(due).await;
    }
}

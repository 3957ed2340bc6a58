//! Fills a new index with the rows that are older than it, from the table's shards.
//!
//! From its declaration the stream maintains an index like any other. Each worker also records on
//! its own disk that its shards of the index *lack* the older rows, and pulls them: one *pass* over
//! the table, a page at a time, each read at some position by any replica of the table's shard. Indexes
//! of one table that are declared together share their pages.
//!
//! # Why a finished pass leaves an exact index
//!
//! A pass begins at a position `s`, and takes a page that was read at `q` only if `s <= b <= q`. The page may pass over
//! rows that were added after its *baseline* `b`, so that a pass ends however fast the table grows.
//!
//! - *No stale row.* The [inflow](crate::inflow) skips every key that has been written since `q`, so a row is
//!   current when it is stored. From then on the stream keeps it so.
//! - *No missing row.* A row either is in the page that covers its primary key, or was written after
//!   that page's `b`. If it is skipped or written later, the stream has stored it, because the shard
//!   has been here since before `s`.
//! - *Crashes.* The debts are written in the same batches as the rows and the position, and the
//!   cursors no earlier than their rows. It goes on from whatever a crash or an old disk leaves.
//! - *Copies.* A peer that lacks an index of a shard leaves it out of a copy and says so, and the new
//!   replica then lacks it too.
//!
//! Nothing above depends on the log's record of progress, on how much of the log is kept, or on any
//! other replica of the index. The log only says when reads may rely on an index. From then on a
//! replica that still lacks rows declines to answer, and goes on pulling.

mod convoy;
mod effort;
mod intake;
mod pull;
mod scan;
mod small;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use weir_cluster::Backfill;
use weir_net::Request;
use weir_types::{IndexId, Position, ShardId};

use self::convoy::Convoys;
pub use self::effort::Effort;
pub use self::intake::{Cursors, Debts, Intake, Pass};
pub use self::scan::{PAGE_BYTES, Pull, Rows, UnfinishedRow};
use self::small::SmallTables;
use crate::messages::Declined;
use crate::server::Server;
use crate::store::Replica;

/// How long a worker holds back its account of a backfill, in the hope of finishing.
const SURVEY_HOLD: Duration = Duration::from_millis(700);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(1500);
/// With more workers, the others are asked only once the one that asks has finished.
const MAX_ALWAYS_SURVEYED: usize = 16;

/// So many scans may pack a parcel at once, for each thread that the engine has memory for.
const PARCELS_PER_THREAD: usize = 4;
/// Likewise for the pages that they hold of this disk.
const LOCAL_PAGES_PER_THREAD: usize = 16;

/// A worker's part in backfills. Clones share everything.
#[derive(Clone)]
pub struct Backfills(Arc<Parts>);

struct Parts {
    replica: Arc<Replica>,
    cores: usize,
    convoys: Convoys,
    small_tables: SmallTables,
    /// The shards that each scan has yet to read, for as long as it runs.
    unread: Mutex<Vec<Weak<Unread>>>,
    /// For the scans that are packing a parcel.
    packing: tokio::sync::Semaphore,
    /// For the pages that scans have read from this disk, and have yet to store.
    local_pages: tokio::sync::Semaphore,
}

/// Some indexes that are pulled together, and a shard of their table. It names a convoy.
type Source = (Vec<IndexId>, ShardId);
type Sources = BTreeSet<Source>;
type Unread = Mutex<Sources>;

/// Asks which of these a worker is still going to pull. There are none if its disk has stopped it.
#[derive(Serialize, Deserialize)]
struct WillPull(Sources);

impl Request for WillPull {
    const METHOD: &'static str = "store.will_pull";
    type Reply = Sources;
}

/// Asks how far a worker has come with an index that was declared by the position `since`.
#[derive(Serialize, Deserialize)]
struct Survey {
    index: IndexId,
    since: Position,
}

/// How far one worker has come with one index.
#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    /// The shards that have every row.
    complete: Vec<ShardId>,
    /// The rows of the table that its pass has covered, and a guess at them all.
    rows: Option<(u64, Option<u64>)>,
    /// It has answered, and its disk is not full, stalled or damaged. So it will get to the end.
    is_able: bool,
}

impl Request for Survey {
    const METHOD: &'static str = "store.survey";
    type Reply = Account;
}

impl Backfills {
    pub(crate) fn replica(&self) -> &Replica {
        &self.0.replica
    }

    /// Waits until a scan may pack a parcel, which takes megabytes of buffers.
    pub(crate) async fn turn_to_pack(&self) -> tokio::sync::SemaphorePermit<'_> {
        self.0.packing.acquire().await.expect("it is never closed")
    }

    pub(crate) fn start(replica: Arc<Replica>, server: Arc<Server>) -> Self {
        let convoys = Convoys::new(server.clone(), &replica);
        let threads = replica.engine.bulk_limits().threads;
        let this = Self(Arc::new(Parts {
            packing: tokio::sync::Semaphore::new(PARCELS_PER_THREAD * threads),
            local_pages: tokio::sync::Semaphore::new(LOCAL_PAGES_PER_THREAD * threads),
            replica,
            convoys,
            small_tables: SmallTables::default(),
            cores: server.cores,
            unread: Mutex::default(),
        }));
        this.serve_small_tables(server);
        let (source, surveyed) = (this.clone(), this.clone());
        this.0.replica.endpoint.serve(move |pull: Pull| {
            let source = source.clone();
            async move {
                let rows = source.0.convoys.answer(pull).await?;
                // Such a backfill waits for the end of an upgrade.
                let format = source.0.replica.stream.head().state.format;
                match rows.unfinished.is_some() && format < weir_format::Version(5) {
                    true => Err(Declined::Overloaded),
                    false => Ok(rows),
                }
            }
        });
        this.0.replica.endpoint.serve(move |survey| surveyed.clone().account(survey));
        let asked = this.0.clone();
        this.0.replica.endpoint.serve(move |WillPull(mut sources)| {
            let is_stuck =
                asked.replica.is_stalled.load(Ordering::Relaxed) || asked.replica.engine.is_full();
            let scans = Vec::from_iter(asked.unread.lock().iter().filter_map(Weak::upgrade));
            sources.retain(|it| !is_stuck && scans.iter().any(|scan| scan.lock().contains(it)));
            std::future::ready(sources)
        });
        tokio::spawn(this.clone().run());
        tokio::spawn(this.clone().expire());
        this
    }

    /// Has the convoys of `sources` wait for this worker, until they are removed from the result or that is dropped.
    fn expect_to_pull(&self, sources: Sources) -> Arc<Unread> {
        let (unread, mut all) = (Arc::new(Mutex::new(sources)), self.0.unread.lock());
        all.retain(|scan| scan.strong_count() > 0);
        all.push(Arc::downgrade(&unread));
        unread
    }

    /// How far the slowest worker has come with a declared index. It is done once every shard has
    /// a live replica, and all of those have every row. One that is unable to go on is not waited for, if most have. Takes under a second, less if it is done.
    pub async fn survey(&self, index: IndexId) -> Backfill {
        let Replica { stream, endpoint, .. } = &*self.0.replica;
        let head = stream.head();
        let (placement, since) = (&head.state.placement, head.position);
        let ask = async |&worker| {
            let call =
                endpoint.call(placement.address(worker), Survey { index, since }, SURVEY_TIMEOUT);
            (worker, call.await.unwrap_or_default())
        };
        // Hundreds of indexes times hundreds of workers are too many questions, while this worker's own answer would do.
        if let Some(me) = placement.worker_at(endpoint.address())
            && placement.workers.len() > MAX_ALWAYS_SURVEYED
            && let Account { complete, rows, is_able: true } =
                self.clone().account(Survey { index, since }).await
            && placement.shards_of(me).any(|shard| {
                !complete.contains(&shard) && placement.live_replicas(shard).any(|it| it == me)
            })
        {
            let (rows, expected_rows) = rows.unwrap_or_default();
            return Backfill { rows, expected_rows, ..Backfill::default() };
        }
        let accounts: BTreeMap<_, _> =
            join_all(placement.up_workers().iter().map(ask)).await.into_iter().collect();
        let done = placement.shards().all(|(shard, _)| {
            let live = placement.live_replicas(shard).map(|worker| &accounts[&worker]);
            let (complete, rest): (Vec<_>, Vec<_>) =
                live.partition(|account| account.complete.contains(&shard));
            complete.len() > rest.len() && rest.iter().all(|account| !account.is_able)
        });
        let counts = accounts.values().filter_map(|account| account.rows);
        let rows = counts.clone().map(|(rows, _)| rows).min().unwrap_or(0);
        Backfill {
            rows,
            expected_rows: counts.filter_map(|(_, all)| all).max(),
            rows_per_second: 0,
            done,
        }
    }

    async fn account(self, Survey { index, since }: Survey) -> Account {
        let Replica { writer, history, .. } = &*self.0.replica;
        let mut passes = writer.lock().await.intake().subscribe();
        let finished = async {
            let _ = history.wait_for(since, SURVEY_HOLD).await;
            let _ = passes.wait_for(|passes| !passes.contains_key(&index)).await;
        };
        let _ = timeout(SURVEY_HOLD, finished).await;
        let replica = &self.0.replica;
        let can_write =
            !replica.is_stalled.load(Ordering::Relaxed) && !replica.is_short_of_room().await;
        let writer = writer.lock().await;
        let (progress, intake) = (writer.progress(), writer.intake());
        let serving = progress.serving.into_iter().filter(|_| progress.applied >= since);
        let complete = serving.filter(|&shard| !intake.debts().lacks(index, shard)).collect();
        Account {
            complete,
            rows: intake.rows_covered(index),
            is_able: can_write && !progress.unsound,
        }
    }
}

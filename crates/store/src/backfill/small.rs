//! Spares a small table the exchange between all pairs of workers.
//!
//! A pass asks every shard of the table, so a cluster's passes cost the square of its size in calls
//! and connections, even if the table is empty. Instead one worker at the top of the fan-out tree
//! gathers a small table whole, and each other worker has it from that one or from its parent. It is taken as
//! one page of all shards, by the ordinary rules, so this can only leave a pass less to do.
//!
//! A request that is given up is still carried out, so to ask again under an overload would make that last for ever. The
//! times here are therefore long. A dead worker needs none of them: its connection fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{FANOUT, Placement};
use weir_net::{Address, Request};
use weir_types::{IndexId, Position, ShardId};

use super::pull::{Scan, Wanted};
use super::{Backfills, Pull};
use crate::chunks::Chunks;
use crate::inflow::{Cursor, Page};
use crate::server::Server;

/// A table is small if it has no more than this in all, and in any one shard.
const MAX_BYTES: usize = 1 << 20;
const MAX_ROWS_PER_SHARD: u64 = 1024;

const CALLS_AT_ONCE: usize = 128;
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// It also ends a loop among workers that disagree about the tree.
const PATIENCE: Duration = Duration::from_secs(20);
/// Together they outlast the time that the placement takes to drop a dead worker.
const ATTEMPTS: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(600);

/// A worker asks for so many tables at once. It keeps up to so many bytes of them for those below it, for so long.
const TABLES_AT_ONCE: usize = 6;
const MAX_KEPT_BYTES: usize = 8 * MAX_BYTES;
const KEPT_FOR: Duration = Duration::from_secs(30);

/// The sizes and the times above count once for each so many workers, and at most so often.
const WORKERS_PER_SCALE: usize = 64;
const MAX_SCALE: usize = 4;

fn scale(placement: &Placement) -> u32 {
    placement.workers.len().div_ceil(WORKERS_PER_SCALE).clamp(1, MAX_SCALE) as u32
}

/// All of the table of some indexes, read at `not_before` or later.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Name {
    indexes: Vec<IndexId>,
    not_before: Position,
}

/// Asks for that: for some shards of the indexes, if the asker has no children to pass it on to.
#[derive(Serialize, Deserialize)]
struct GetTable(Name, Option<Vec<ShardId>>);

/// Asks a worker for what some of its own shards of the table add to that.
#[derive(Serialize, Deserialize)]
struct Glean(Name, Vec<ShardId>);

#[derive(Clone, Serialize, Deserialize)]
enum Table {
    Small(Arc<Entries>),
    Large,
}

/// The entries for all the rows of some shards.
#[derive(Serialize, Deserialize)]
struct Entries {
    /// The first and the last position at which any was read.
    read: (Position, Position),
    /// The least of their [baselines](super::Rows::baseline).
    baseline: Position,
    scanned: u64,
    chunks: Chunks<IndexId>,
}

impl Table {
    /// There is none without `parts`.
    fn joined(parts: &[Arc<Entries>]) -> Option<Table> {
        let (firsts, lasts) = (parts.iter().map(|it| it.read.0), parts.iter().map(|it| it.read.1));
        Some(Table::Small(Arc::new(Entries {
            read: (firsts.min()?, lasts.max()?),
            baseline: parts.iter().map(|it| it.baseline).min()?,
            scanned: parts.iter().map(|it| it.scanned).sum(),
            chunks: Chunks::joined(parts.iter().map(|it| &it.chunks)),
        })))
    }

    fn only(self, shards: Option<&[ShardId]>) -> Table {
        let (Table::Small(all), Some(shards)) = (&self, shards) else { return self };
        Table::Small(Arc::new(Entries { chunks: all.chunks.only(shards), ..**all }))
    }
}

impl Request for GetTable {
    const METHOD: &'static str = "store.small_table";
    /// `None` if somebody failed to answer.
    type Reply = Option<Table>;
}

impl Request for Glean {
    const METHOD: &'static str = "store.glean";
    type Reply = Option<Table>;
}

/// The tables that this worker is getting, or has lately got, and until when they are kept.
pub struct SmallTables {
    kept: Mutex<BTreeMap<Name, Kept>>,
    turns: Semaphore,
}

type Kept = (Instant, Arc<OnceCell<Table>>);

impl Default for SmallTables {
    fn default() -> Self {
        SmallTables { kept: Mutex::default(), turns: Semaphore::new(TABLES_AT_ONCE) }
    }
}

impl SmallTables {
    pub fn expire(&self) {
        self.kept.lock().retain(|_, (until, _)| Instant::now() < *until);
    }

    /// Makes room by dropping the oldest tables, but none that is on its way, which would then be gathered twice.
    fn slot(&self, request: Name, scale: u32) -> Arc<OnceCell<Table>> {
        let bytes = |(_, slot): &Kept| match slot.get() {
            Some(Table::Small(entries)) => entries.chunks.heap_size(),
            _ => 0,
        };
        let mut kept = self.kept.lock();
        if let Some((_, slot)) = kept.get(&request) {
            return slot.clone();
        }
        let slot = Arc::<OnceCell<Table>>::default();
        kept.insert(request, (Instant::now() + KEPT_FOR * scale, slot.clone()));
        while kept.values().map(bytes).sum::<usize>() > MAX_KEPT_BYTES * scale as usize {
            let oldest = kept.iter().filter(|(_, it)| bytes(it) > 0).min_by_key(|(_, it)| it.0);
            let oldest = oldest.expect("some table has bytes").0.clone();
            kept.remove(&oldest);
        }
        slot
    }
}

impl Scan<'_> {
    /// Takes all of the table at once, if it is small and the cluster is not.
    pub(super) async fn take_if_small(&self) -> Option<()> {
        let replica = &self.backfills.0.replica;
        let state = replica.stream.head().state.clone();
        // A limit on the rate is kept by the ordinary way alone.
        let is_limited = |rate: std::num::NonZeroU32| (rate.get() as usize) < MAX_BYTES / 8;
        if state.placement.workers.len() <= FANOUT
            || state.settings.max_backfill_rate.is_some_and(is_limited)
        {
            return None;
        }
        let Wanted { indexes, not_before, from } =
            self.wanted(self.remainder.sources.first()?.0).await?;
        let name = Name { indexes, not_before };
        for _ in 0..ATTEMPTS * scale(&state.placement) {
            let turn = self.backfills.0.small_tables.turns.acquire().await;
            let shards = Some(self.remainder.shards.clone());
            let table =
                self.backfills.clone().small_table(GetTable(name.clone(), shards), true).await;
            drop(turn);
            let entries = match table {
                Some(Table::Small(entries)) => entries,
                Some(Table::Large) => break,
                None => {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
            };
            let Entries { read: (first, last), baseline, scanned, .. } = *entries;
            // No row may be ahead of this disk. The keys that have been written since the first are left out of all.
            let _ = replica.history.wait_for(last, PATIENCE).await;
            (replica.history.applied() >= last).then_some(())?;
            replica.rows_backfilled.inc_by(scanned);
            let sources = Vec::from_iter(self.remainder.sources.iter().map(|(source, _)| *source));
            let page = Page {
                at: first,
                baseline,
                shard: sources[0],
                from,
                chunks: entries.chunks.clone(),
                unfinished: None,
                end: Cursor { scanned, ..Cursor::default() },
            };
            return self.inflow.lock().await.gather(page, &sources).await.then_some(());
        }
        None
    }
}

impl Backfills {
    pub(super) fn serve_small_tables(&self, server: Arc<Server>) {
        let (endpoint, this) = (&self.0.replica.endpoint, self.clone());
        endpoint.serve(move |request: GetTable| this.clone().small_table(request, false));
        let stream = self.0.replica.stream.clone();
        endpoint.serve(move |request: Glean| {
            glean(server.clone(), request, scale(&stream.head().state.placement))
        });
    }

    async fn small_table(self, GetTable(name, shards): GetTable, is_own: bool) -> Option<Table> {
        let endpoint = &self.0.replica.endpoint;
        let placement = self.0.replica.stream.head().state.placement.clone();
        let (scale, top) = (scale(&placement), placement.top_workers());
        let gatherer = top[(name.indexes.first()?.0 as usize).checked_rem(top.len())?];
        let me = placement.worker_at(endpoint.address());
        let above = placement.address(me.and_then(|me| placement.parent(me)).unwrap_or(gatherer));
        let ask = |shards| endpoint.send(above, &GetTable(name.clone(), shards), PATIENCE * scale);
        let is_leaf = |me| placement.parent(me).is_some() && placement.children(me).is_empty();
        if is_own && me.is_some_and(is_leaf) {
            return ask(shards).await.ok()?;
        }
        let get = async || match me == Some(gatherer) {
            true => self.gather(&placement, &name).await.ok_or(()),
            false => ask(None).await.ok().flatten().ok_or(()),
        };
        let slot = self.0.small_tables.slot(name.clone(), scale);
        let table = timeout(PATIENCE * scale, slot.get_or_try_init(get)).await.ok()?.ok()?;
        Some(table.clone().only(shards.as_deref()))
    }

    async fn gather(&self, placement: &Placement, name: &Name) -> Option<Table> {
        let mut sources: BTreeMap<Address, Vec<ShardId>> = BTreeMap::new();
        for (shard, _) in placement.shards() {
            let home = placement.address(placement.shard_home(shard)?);
            sources.entry(home.clone()).or_default().push(shard);
        }
        let scale = scale(placement);
        let ask = |(home, shards): (Address, _)| {
            let (endpoint, glean) = (self.0.replica.endpoint.clone(), Glean(name.clone(), shards));
            // Among hundreds, one or another would fail each time.
            async move {
                for _ in 0..ATTEMPTS * scale {
                    match endpoint.send(&home, &glean, CALL_TIMEOUT * scale).await {
                        // It is behind the log.
                        Ok(None) => {}
                        part => return part.ok()?,
                    }
                }
                None
            }
        };
        let mut replies = stream::iter(sources).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let (mut parts, mut bytes) = (Vec::new(), 0);
        while let Some(reply) = replies.next().await {
            let Table::Small(part) = reply? else { return Some(Table::Large) };
            bytes += part.chunks.bytes();
            if bytes > MAX_BYTES * scale as usize {
                return Some(Table::Large);
            }
            parts.push(part);
        }
        self.0.replica.host.blocking(move || Table::joined(&parts)).await
    }
}

async fn glean(server: Arc<Server>, Glean(name, sources): Glean, scale: u32) -> Option<Table> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for source in sources {
        let pull = Pull {
            asker: Address::default(),
            indexes: name.indexes.clone(),
            shards: Vec::new(),
            source,
            from: Bytes::new(),
            since: name.not_before,
            not_before: name.not_before,
            max_rows: MAX_ROWS_PER_SHARD * u64::from(scale),
        };
        let page = server.clone().rows_for(pull, Some(MAX_BYTES)).await.ok()?;
        bytes += page.chunks.bytes();
        if page.resume.is_some()
            || page.unfinished.is_some()
            || bytes > MAX_BYTES * scale as usize / FANOUT
        {
            return Some(Table::Large);
        }
        let (read, baseline, scanned) = ((page.at, page.at), page.baseline, page.scanned);
        parts.push(Arc::new(Entries { read, baseline, scanned, chunks: page.chunks }));
    }
    Table::joined(&parts)
}

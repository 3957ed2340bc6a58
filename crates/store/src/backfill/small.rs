//! Spares a small table the exchange between all pairs of workers.
//!
//! A pass asks every shard of the table, so a cluster's passes cost the square of its size in calls
//! and connections, even if the table is empty. Instead one worker at the top of the fan-out tree
//! gathers a small table whole, and each other worker has it from that one or from its parent. What comes down are
//! ordinary pages, taken by the ordinary rules, so this can only leave a pass less to do.
//!
//! To give up under an overload would make that far worse. So the larger the cluster, the more patient this is.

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
use super::{Backfills, Pull, Rows};
use crate::server::Server;

/// A table is small if it has no more than this in all, and in any one shard.
const MAX_BYTES: usize = 1 << 20;
const MAX_ROWS_PER_SHARD: u64 = 1024;

const CALLS_AT_ONCE: usize = 128;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// It also ends a loop among workers that disagree about the tree.
const PATIENCE: Duration = Duration::from_secs(3);
/// Together they outlast the time that the placement takes to drop a dead worker.
const ATTEMPTS: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(600);

/// A worker asks for so many tables at once. It keeps up to so many bytes of them for those below it, for so long.
const TABLES_AT_ONCE: usize = 6;
const MAX_KEPT_BYTES: usize = 8 * MAX_BYTES;
const KEPT_FOR: Duration = Duration::from_secs(10);

/// The sizes above count once for each so many workers, and at most so often. The times grow by the square of that.
const WORKERS_PER_SCALE: usize = 64;
const MAX_SCALE: usize = 4;

fn scale(placement: &Placement) -> u32 {
    placement.workers.len().div_ceil(WORKERS_PER_SCALE).clamp(1, MAX_SCALE) as u32
}

/// Asks for all of the table of some indexes, read at `not_before` or later.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct GetTable {
    indexes: Vec<IndexId>,
    not_before: Position,
}

/// Asks a worker for its own part of that.
#[derive(Serialize, Deserialize)]
struct Glean(GetTable, Vec<ShardId>);

#[derive(Clone, Serialize, Deserialize)]
enum Table {
    /// The only page of each shard.
    Small(Arc<Vec<(ShardId, Rows)>>),
    Large,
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
    kept: Mutex<BTreeMap<GetTable, Kept>>,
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
    fn slot(&self, request: GetTable, scale: u32) -> Arc<OnceCell<Table>> {
        let bytes = |(_, slot): &Kept| match slot.get() {
            Some(Table::Small(pages)) => size_of_val(&pages[..]) + bytes_of(pages),
            _ => 0,
        };
        let mut kept = self.kept.lock();
        if let Some((_, slot)) = kept.get(&request) {
            return slot.clone();
        }
        let slot = Arc::<OnceCell<Table>>::default();
        kept.insert(request, (Instant::now() + KEPT_FOR * scale.pow(2), slot.clone()));
        while kept.values().map(bytes).sum::<usize>() > MAX_KEPT_BYTES * scale as usize {
            let oldest = kept.iter().filter(|(_, it)| bytes(it) > 0).min_by_key(|(_, it)| it.0);
            let oldest = oldest.expect("some table has bytes").0.clone();
            kept.remove(&oldest);
        }
        slot
    }
}

fn bytes_of(pages: &[(ShardId, Rows)]) -> usize {
    pages.iter().map(|(_, page)| page.chunks.bytes()).sum()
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
        let Wanted { indexes, not_before, .. } =
            self.wanted(self.remainder.sources.first()?.0).await?;
        let request = GetTable { indexes, not_before };
        for _ in 0..ATTEMPTS * scale(&state.placement) {
            let turn = self.backfills.0.small_tables.turns.acquire().await;
            let table = self.backfills.clone().small_table(request.clone()).await;
            drop(turn);
            let pages = match table {
                Some(Table::Small(pages)) => pages,
                Some(Table::Large) => break,
                None => {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
            };
            let latest = pages.iter().map(|(_, page)| page.at).max()?;
            let _ = replica.history.wait_for(latest, PATIENCE).await;
            replica.rows_backfilled.inc_by(pages.iter().map(|(_, page)| page.scanned).sum());
            let mut inflow = self.inflow.lock().await;
            for (source, rows) in pages.iter() {
                let rows = rows.only(&self.remainder.shards);
                inflow.gather(rows.into_page(*source, Bytes::new())).await;
            }
            return Some(());
        }
        None
    }
}

impl Backfills {
    pub(super) fn serve_small_tables(&self, server: Arc<Server>) {
        let (endpoint, this) = (&self.0.replica.endpoint, self.clone());
        endpoint.serve(move |request: GetTable| this.clone().small_table(request));
        let stream = self.0.replica.stream.clone();
        endpoint.serve(move |request: Glean| {
            glean(server.clone(), request, scale(&stream.head().state.placement))
        });
    }

    async fn small_table(self, request: GetTable) -> Option<Table> {
        let endpoint = &self.0.replica.endpoint;
        let placement = self.0.replica.stream.head().state.placement.clone();
        let (scale, top) = (scale(&placement), placement.top_workers());
        let gatherer = top[(request.indexes.first()?.0 as usize).checked_rem(top.len())?];
        let above = match placement.worker_at(endpoint.address()) {
            Some(me) if me == gatherer => None,
            me => Some(me.and_then(|me| placement.parent(me)).unwrap_or(gatherer)),
        };
        let get = async || match above.map(|it| placement.address(it)) {
            Some(above) => {
                let table = endpoint.call(above, request.clone(), PATIENCE * scale.pow(2)).await;
                table.ok().flatten().ok_or(())
            }
            None => self.gather(&placement, &request).await.ok_or(()),
        };
        let slot = self.0.small_tables.slot(request.clone(), scale);
        timeout(PATIENCE * scale.pow(2), slot.get_or_try_init(get)).await.ok()?.ok().cloned()
    }

    async fn gather(&self, placement: &Placement, request: &GetTable) -> Option<Table> {
        let mut sources: BTreeMap<Address, Vec<ShardId>> = BTreeMap::new();
        for (shard, _) in placement.shards() {
            let home = placement.address(placement.shard_home(shard)?);
            sources.entry(home.clone()).or_default().push(shard);
        }
        let scale = scale(placement);
        let ask = |(home, shards): (Address, _)| {
            let (endpoint, request) = (self.0.replica.endpoint.clone(), request.clone());
            // Among hundreds, one or another would fail each time.
            async move {
                let glean = Glean(request, shards);
                for _ in 0..scale {
                    let part = endpoint.send(&home, &glean, CALL_TIMEOUT * scale.pow(2)).await;
                    if let Ok(part @ Some(_)) = part {
                        return part;
                    }
                }
                None
            }
        };
        let mut parts = stream::iter(sources).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let (mut all, mut bytes) = (Vec::new(), 0);
        while let Some(part) = parts.next().await {
            let Table::Small(pages) = part? else { return Some(Table::Large) };
            bytes += bytes_of(&pages);
            if bytes > MAX_BYTES * scale as usize {
                return Some(Table::Large);
            }
            all.extend(Arc::unwrap_or_clone(pages));
        }
        Some(Table::Small(all.into()))
    }
}

async fn glean(server: Arc<Server>, Glean(request, sources): Glean, scale: u32) -> Option<Table> {
    let (mut pages, mut bytes) = (Vec::new(), 0);
    for source in sources {
        let pull = Pull {
            asker: Address::default(),
            indexes: request.indexes.clone(),
            shards: Vec::new(),
            source,
            from: Bytes::new(),
            since: request.not_before,
            not_before: request.not_before,
            max_rows: MAX_ROWS_PER_SHARD * u64::from(scale),
        };
        let page = server.clone().rows_for(pull, Some(MAX_BYTES)).await.ok()?;
        bytes += page.chunks.bytes();
        if page.resume.is_some() || bytes > MAX_BYTES * scale as usize / FANOUT {
            return Some(Table::Large);
        }
        pages.push((source, page));
    }
    Some(Table::Small(pages.into()))
}

//! Carries out this worker's passes, each at its own pace, so that none waits behind another.
//!
//! Those that have the same pages of one table to read go together, as one *scan*. It pulls from every other worker at once, and from each a shard at a time, in order. That
//! keeps all workers on the same pages, and all sources busy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use weir_cluster::Placement;
use weir_net::Address;
use weir_types::{IndexId, Position, ShardId};

use super::intake::Remainder;
use super::scan::Pull;
use super::{Backfills, Pass, Rows, Unread};
use crate::inflow::{Inflow, Purpose};
use crate::messages::Declined;

/// The rows of a page while there are no clients: in a small cluster, and for each worker of a large one.
const PAGE_ROWS: (u64, u64) = (16 << 10, 1 << 10);
/// Smaller pages would cost more in messages, for each worker that shares them, than they spare.
const ROWS_PER_WORKER: u64 = 192;
/// A page's hops between threads cost as much as the messages of so many more.
const LEAST_WORKERS: u64 = 8;
const MIN_PAGE_ROWS: u64 = 16;

/// Enough to overlap the reading of one page from this disk with the storing of another.
const LOCAL_LANES: u16 = 2;

/// Longer than a convoy holds a pull.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A scan for one worker alone wastes the more, the more workers there are. So a large cluster tries each replica several times.
const WORKERS_PER_ATTEMPT: usize = 12;
const MAX_ATTEMPTS: usize = 5;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How often a scan that waits for `weir.max_backfill_rate` reads it again.
const RATE_POLL: Duration = Duration::from_millis(200);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);

/// Some passes, and what their lanes share.
pub(super) struct Scan<'a> {
    pub backfills: &'a Backfills,
    passes: &'a [Pass],
    pub remainder: Remainder,
    /// Whether it has no use for other workers' scans.
    is_local: bool,
    pub inflow: &'a Mutex<Inflow>,
    unread: Arc<Unread>,
}

/// What to ask a source for next.
pub(super) struct Wanted {
    pub indexes: Vec<IndexId>,
    pub from: Bytes,
    pub not_before: Position,
}

impl Backfills {
    /// Runs for the life of the node.
    pub(super) async fn run(self) {
        let mut open = self.0.replica.writer.lock().await.intake().subscribe();
        let mut tasks: BTreeMap<Arc<[Pass]>, JoinHandle<()>> = BTreeMap::new();
        loop {
            let mut passes = between_entries(&mut open, &self.0.replica.writer).await;
            let is_open = |pass: &Pass| passes.get(&pass.index) == Some(pass);
            let ended = tasks.extract_if(.., |passes, _| !passes.iter().any(is_open));
            ended.for_each(|(_, task)| task.abort());
            passes.retain(|_, pass| !tasks.keys().any(|known| known.contains(pass)));
            for passes in self.scans(passes.into_values()).await {
                tasks.insert(passes.clone(), tokio::spawn(self.clone().carry_out(passes)));
            }
            let _ = open.changed().await;
        }
    }

    /// Likewise.
    pub(super) async fn expire(self) {
        loop {
            sleep(UPKEEP_INTERVAL).await;
            self.0.convoys.expire().await;
            self.0.small_tables.expire();
        }
    }

    /// Groups the `passes` that can share their pages. Workers that began them at one position group them alike.
    async fn scans(&self, passes: impl ExactSizeIterator<Item = Pass>) -> Vec<Arc<[Pass]>> {
        let mut scans: BTreeMap<_, Vec<Pass>> = BTreeMap::new();
        if passes.len() > 0 {
            let writer = self.0.replica.writer.lock().await;
            for pass in passes {
                let work = (writer.source_of(pass.index), writer.intake().remainder(pass));
                scans.entry(work).or_default().push(pass);
            }
        }
        scans.into_values().map(Arc::from).collect()
    }

    async fn carry_out(self, passes: Arc<[Pass]>) {
        let (replica, purpose) = (&self.0.replica, Purpose::Backfill(passes.clone()));
        let inflow = &Mutex::new(Inflow::new(self.clone(), purpose));
        // A round is the last, unless what it has gathered is lost.
        for round in 0.. {
            let writer = replica.writer.lock().await;
            let remainder = passes.iter().find_map(|&pass| writer.intake().remainder(pass));
            drop(writer);
            let Some(remainder) = remainder else { return };
            let placement = replica.stream.head().state.placement.clone();
            let is_local =
                remainder.in_place || placement.shards().count() == remainder.shards.len();
            let indexes = Vec::from_iter(passes.iter().map(|pass| pass.index));
            let sources = remainder.sources.iter().map(|&(source, _)| (indexes.clone(), source));
            let unread = self.expect_to_pull(sources.collect());
            let scan =
                Scan { backfills: &self, passes: &passes, remainder, is_local, inflow, unread };
            if !is_local && round == 0 {
                scan.take_if_small().await;
            }
            let mut lanes: BTreeMap<u32, Vec<ShardId>> = BTreeMap::new();
            for &(source, _) in &scan.remainder.sources {
                let home = placement.shard_home(source).filter(|_| !is_local);
                let lane = home.map_or(u32::from(source.0 % LOCAL_LANES), |worker| worker.0);
                lanes.entry(lane).or_default().push(source);
            }
            join_all(lanes.into_values().map(|sources| scan.lane(sources))).await;
            inflow.lock().await.deliver().await;
            sleep(RETRY_AFTER).await;
        }
    }
}

impl Scan<'_> {
    pub async fn wanted(&self, source: ShardId) -> Option<Wanted> {
        let mut inflow = self.inflow.lock().await;
        let writer = self.backfills.0.replica.writer.lock().await;
        let open = self.passes.iter().filter(|&&pass| writer.intake().is_open(pass));
        if open.clone().count() < self.passes.len() {
            // What it pulls from now on is in other convoys.
            self.unread.lock().clear();
        }
        Some(Wanted {
            from: inflow.next_page(&writer, source)?,
            indexes: open.map(|pass| pass.index).collect(),
            not_before: self.remainder.since.max(writer.written_keys()?.1.since()),
        })
    }

    async fn lane(&self, sources: Vec<ShardId>) {
        let replica = &self.backfills.0.replica;
        let mut max_rows = self.page_rows(1.0);
        for source in sources {
            let (mut failures, mut home) = (0, None);
            while let Some(Wanted { indexes, from, not_before }) = self.wanted(source).await {
                if !replica.has_spare_room().await {
                    // What has been spilled may be what takes the room.
                    self.inflow.lock().await.deliver().await;
                    sleep(RETRY_AFTER).await;
                    continue;
                }
                let placement = replica.stream.head().state.placement.clone();
                // Only the home shares its scans, so a new one is not blamed for the failures of the last.
                if home != placement.shard_home(source) && !self.is_local {
                    (failures, home) = (0, placement.shard_home(source));
                }
                let pull = Pull {
                    asker: replica.endpoint.address().clone(),
                    indexes,
                    shards: self.remainder.shards.clone(),
                    source,
                    from: from.clone(),
                    since: self.remainder.since,
                    not_before,
                    max_rows: max_rows.min(self.page_rows(replica.host.bulk().share())),
                };
                // A pull of another worker's pages must not wait here, since its convoy would wait too.
                let turn = self.is_local.then(|| self.backfills.0.local_pages.acquire());
                let _turn = OptionFuture::from(turn).await;
                let rows = match self.fetch(pull, &placement, failures).await {
                    Some(Ok(rows)) => rows,
                    // Another replica would have to scan the shard for this worker alone.
                    Some(Err(Declined::Overloaded)) => {
                        sleep(RETRY_AFTER).await;
                        continue;
                    }
                    _ => {
                        failures += 1;
                        sleep(RETRY_AFTER).await;
                        continue;
                    }
                };
                if !self.is_local {
                    // Only failures in a row count against a replica.
                    failures -= failures % attempts(&placement);
                }
                if self.store(rows, source, from).await {
                    max_rows = (max_rows + max_rows / 8).min(self.page_rows(1.0));
                } else {
                    // So much was written while it waited that it can no longer be trusted.
                    max_rows = (max_rows / 2).max(MIN_PAGE_ROWS);
                    sleep(RETRY_AFTER).await;
                }
            }
            self.unread
                .lock()
                .remove(&(self.passes.iter().map(|pass| pass.index).collect(), source));
        }
    }

    /// Asks this disk or the shard's home, and after a failure each replica in turn.
    async fn fetch(
        &self,
        pull: Pull,
        placement: &Placement,
        failures: usize,
    ) -> Option<Result<Rows, Declined>> {
        let parts = &self.backfills.0;
        if self.is_local && failures == 0 {
            return Some(parts.convoys.alone(pull).await);
        }
        let address = source_address(placement, pull.source, failures / attempts(placement))?;
        if *address == pull.asker {
            return Some(parts.convoys.answer(pull).await);
        }
        parts.replica.endpoint.call(address, pull, CALL_TIMEOUT).await.ok()
    }

    /// Gives the inflow a page, and keeps to the limit on the rate. Says whether the page could be used.
    async fn store(&self, rows: Rows, source: ShardId, from: Bytes) -> bool {
        let replica = &self.backfills.0.replica;
        let _ = replica.history.wait_for(rows.at, CALL_TIMEOUT).await;
        let mut inflow = self.inflow.lock().await;
        let (began, scanned) = (Instant::now(), rows.scanned);
        if !inflow.add(rows.into_page(source, from)).await {
            return false;
        }
        replica.rows_backfilled.inc_by(scanned);
        // The limit is read again and again, because it may be lifted.
        while let Some(rate) = self.max_rate() {
            let due = Duration::from_secs_f64(scanned as f64 / rate as f64);
            let Some(early) = due.checked_sub(began.elapsed()).filter(|d| !d.is_zero()) else {
                break;
            };
            sleep(early.min(RATE_POLL)).await;
        }
        true
    }

    /// Clients may wait behind the reading of a page, so the more it must yield, the less it asks for.
    fn page_rows(&self, share: f32) -> u64 {
        let workers = self.backfills.0.replica.stream.head().state.placement.up_workers().len();
        let most = PAGE_ROWS.0.max(PAGE_ROWS.1 * workers as u64);
        let rows = ((most as f32 * share.powi(2)) as u64)
            .max(ROWS_PER_WORKER * (LEAST_WORKERS + workers as u64));
        self.max_rate().map_or(rows, |rate| rows.min(rate / 8 + 1))
    }

    /// The most rows that this pass may cover in a second: its part of the cluster's limit.
    fn max_rate(&self) -> Option<u64> {
        let state = &self.backfills.0.replica.stream.head().state;
        let all = u64::from(state.placement.shard_count());
        let own = if self.remainder.in_place { self.remainder.shards.len() as u64 } else { all };
        state.settings.max_backfill_rate.map(|rate| (u64::from(rate.get()) * own).div_ceil(all))
    }
}

/// The passes that are open while the `writer` is applying no entry. An entry's passes begin one by one, on another
/// thread. A worker that saw only some would group them unlike all others, and their convoys would wait for it for ever.
async fn between_entries<P: Clone, W>(passes: &mut watch::Receiver<P>, writer: &Mutex<W>) -> P {
    let _writer = writer.lock().await;
    passes.borrow_and_update().clone()
}

/// How often each replica is tried.
fn attempts(placement: &Placement) -> usize {
    (1 + placement.up_workers().len() / WORKERS_PER_ATTEMPT).min(MAX_ATTEMPTS)
}

fn source_address(placement: &Placement, source: ShardId, failures: usize) -> Option<&Address> {
    let live: Vec<_> = placement.live_replicas(source).collect();
    Some(placement.address(live[failures.checked_rem(live.len())?]))
}

#[test]
fn the_passes_of_one_entry_are_seen_together() {
    use futures::FutureExt;
    let (intake, mut passes) = watch::channel(Vec::new());
    let writer = Mutex::new(intake);
    let applying = writer.try_lock().unwrap();
    applying.send_modify(|passes| passes.push(IndexId(1)));
    let mut seen = Box::pin(between_entries(&mut passes, &writer));
    assert_eq!((&mut seen).now_or_never(), None);
    applying.send_modify(|passes| passes.push(IndexId(2)));
    drop(applying);
    assert_eq!(seen.now_or_never(), Some(vec![IndexId(1), IndexId(2)]));
}

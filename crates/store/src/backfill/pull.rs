//! Carries out this worker's passes, each at its own pace, so that none waits behind another.
//!
//! A pass pulls from every other worker at once, and from each a shard at a time, in order. That
//! keeps all workers on the same pages, and all sources busy.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::Placement;
use weir_net::Address;
use weir_types::{IndexId, ShardId};

use super::intake::Remainder;
use super::rest::{MAX_REST, Rest};
use super::scan::Pull;
use super::{Backfills, Rows, Ticket};
use crate::messages::Declined;
use crate::writer::Writer;

const MAX_PAGE_ROWS: u64 = 16 << 10;
/// Smaller pages would cost more in messages, for each worker that shares them, than they spare.
const ROWS_PER_WORKER: u64 = 64;
const MIN_PAGE_ROWS: u64 = 16;

/// Enough to overlap the reading of one page from this disk with the storing of another.
const LOCAL_LANES: u16 = 2;

/// Longer than a convoy holds a pull.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);

/// One pass, and what its lanes share.
struct Pass<'a> {
    backfills: &'a Backfills,
    remainder: Remainder,
    /// Whether it has no use for other workers' scans.
    is_local: bool,
    /// Held while a page is stored.
    turn: Mutex<Rest>,
}

impl Backfills {
    /// Runs for the life of the node.
    pub(super) async fn run(self) {
        let mut open = self.0.replica.writer.lock().await.intake().subscribe();
        let mut tasks: BTreeMap<(IndexId, u64), JoinHandle<()>> = BTreeMap::new();
        loop {
            let passes = open.borrow_and_update().clone();
            let ended = tasks.extract_if(.., |(index, pass), _| passes.get(index) != Some(pass));
            ended.for_each(|(_, task)| task.abort());
            for (index, pass) in passes {
                let start = || tokio::spawn(self.clone().carry_out(index, pass));
                tasks.entry((index, pass)).or_insert_with(start);
            }
            let _ = timeout(UPKEEP_INTERVAL, open.changed()).await;
            self.0.convoys.expire();
            self.0.small_tables.expire();
        }
    }

    async fn carry_out(self, index: IndexId, number: u64) {
        let remainder = self.0.replica.writer.lock().await.intake().remainder(index, number);
        let Some(remainder) = remainder else { return };
        let placement = self.0.replica.stream.head().state.placement.clone();
        let has_all = placement.shards().count() == remainder.shards.len();
        let is_local = remainder.in_place || has_all;
        if let Some(&source) = remainder.sources.first().filter(|_| !is_local) {
            self.take_if_small(Ticket { index, pass: number, source }).await;
        }
        let mut lanes: BTreeMap<u32, Vec<Ticket>> = BTreeMap::new();
        for &source in &remainder.sources {
            let home = placement.shard_home(source).filter(|_| !is_local);
            let lane = home.map_or(u32::from(source.0 % LOCAL_LANES), |worker| worker.0);
            lanes.entry(lane).or_default().push(Ticket { index, pass: number, source });
        }
        let pass = Pass { backfills: &self, remainder, is_local, turn: Mutex::default() };
        join_all(lanes.into_values().map(|tickets| pass.lane(tickets))).await;
    }
}

impl Pass<'_> {
    async fn lane(&self, tickets: Vec<Ticket>) {
        let replica = &self.backfills.0.replica;
        let mut max_rows = MAX_PAGE_ROWS;
        for ticket in tickets {
            let mut failures = 0;
            loop {
                while !replica.has_spare_room().await {
                    sleep(RETRY_AFTER).await;
                }
                let next = replica.writer.lock().await.intake().next_page(ticket);
                let Some((from, not_before)) = next else { break };
                let pull = Pull {
                    asker: replica.endpoint.address().clone(),
                    index: ticket.index,
                    shards: self.remainder.shards.clone(),
                    source: ticket.source,
                    from,
                    not_before,
                    max_rows: max_rows.min(self.page_rows()),
                };
                let page = match self.fetch(pull, failures).await {
                    Some(Ok(page)) => page,
                    declined => {
                        // Another replica would have to scan the shard for this worker alone.
                        failures +=
                            usize::from(!matches!(declined, Some(Err(Declined::Overloaded))));
                        sleep(RETRY_AFTER).await;
                        continue;
                    }
                };
                if self.store(ticket, page).await {
                    max_rows = (max_rows + max_rows / 8).min(MAX_PAGE_ROWS);
                } else {
                    // So much was written while it waited that it can no longer be trusted.
                    max_rows = (max_rows / 2).max(MIN_PAGE_ROWS);
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// Asks this disk or the shard's home, and after a failure each replica in turn.
    async fn fetch(&self, pull: Pull, failures: usize) -> Option<Result<Rows, Declined>> {
        let parts = &self.backfills.0;
        if self.is_local && failures == 0 {
            return Some(parts.convoys.alone(pull).await);
        }
        let placement = parts.replica.stream.head().state.placement.clone();
        let address = source_address(&placement, pull.source, failures)?;
        if *address == pull.asker {
            return Some(parts.convoys.answer(pull).await);
        }
        parts.replica.endpoint.call(address, pull, CALL_TIMEOUT).await.ok()
    }

    /// Stores a page a batch at a time, resting in between. Says whether all of it could be used.
    async fn store(&self, ticket: Ticket, mut page: Rows) -> bool {
        let replica = &self.backfills.0.replica;
        let _ = replica.history.wait_for(page.at, CALL_TIMEOUT).await;
        let mut rest = self.turn.lock().await;
        let began = Instant::now();
        loop {
            let take = move |writer: &mut Writer| (writer.take(ticket, &mut page), page);
            let usable;
            (usable, page) = rest.write(self.backfills, take).await;
            if !usable {
                return false;
            }
            if page.runs.is_drained() {
                break;
            }
        }
        replica.rows_backfilled.inc_by(page.scanned);
        // The limit is read again and again, because it may be lifted.
        while let Some(rate) = self.max_rate() {
            let due = Duration::from_secs_f64(page.scanned as f64 / rate as f64);
            let Some(early) = due.checked_sub(began.elapsed()).filter(|d| !d.is_zero()) else {
                break;
            };
            sleep(early.min(MAX_REST)).await;
        }
        true
    }

    /// Clients may wait behind the reading of a page, so the more it must yield, the less it asks for.
    fn page_rows(&self) -> u64 {
        let workers = self.backfills.0.replica.stream.head().state.placement.up_workers().len();
        let yielding = (MAX_PAGE_ROWS as f32 * self.backfills.share().powi(2)) as u64;
        let rows = yielding.max(512 + ROWS_PER_WORKER * workers as u64);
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

fn source_address(placement: &Placement, source: ShardId, failures: usize) -> Option<&Address> {
    let live: Vec<_> = placement.live_replicas(source).collect();
    Some(placement.address(live[failures.checked_rem(live.len())?]))
}

//! A worker that has just started copies the cells of a warm one.
//!
//! Otherwise each of its reads would fetch its own, and it would serve a fraction of what its peers do for half a minute,
//! though a pool of connections gives it as much. To copy a cell costs far less than any lookup.
//!
//! Cells travel with a position at which they are true, and are [kept](Filler::keep) as if they had been fetched there. So
//! a donor that is slow, lost or out of room costs only the cells that it did not send. See `journal/warming-a-worker.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use weir_log::Step;
use weir_net::{Address, Host, Request};
use weir_plan::{Prefix, Range};
use weir_types::Position;

use super::limits::{
    CATCH_UP_PATIENCE, DONORS_ASKED, FEW_WORKERS_PER_REPLICA, LEAST_AWAITED_BYTES,
    LEAST_AWAITED_CELLS, MAX_DONATED_BYTES, MAX_DONATED_SLOTS, MAX_LOADING, MAX_WARMING,
    WARMING_POLL,
};
use crate::cells::Cells;
use crate::fill::Filler;
use crate::keys::Part;
use crate::limits::{ENTRY_BYTES, HEAVY_COPY_COST, POSITION_PATIENCE};
use crate::owners::{CALL_PATIENCE, Directory};
use crate::peers::Peers;

/// Asks a worker how many cells it has.
#[derive(Serialize, Deserialize)]
pub struct CountCells;

/// Its cells, the sections of its cache that they are in, and the position that they have reached.
#[derive(Serialize, Deserialize)]
pub struct Stock {
    pub cells: u64,
    pub sections: u16,
    pub at: Position,
}

impl Request for CountCells {
    const METHOD: &'static str = "keeper.count_cells";
    type Reply = Stock;
}

/// Asks for the cells of one section that have been read again since they were fetched, or for the others.
#[derive(Serialize, Deserialize)]
pub struct Donate {
    pub section: u16,
    /// Zero, or the last reply's `next`.
    pub from: u32,
    pub are_reused: bool,
}

/// Some heads as they are at a position, each with what it has cost.
#[derive(Serialize, Deserialize)]
pub struct Donation {
    pub at: Position,
    pub cells: Vec<(Range, Prefix, u64)>,
    pub next: Option<u32>,
}

impl Request for Donate {
    const METHOD: &'static str = "keeper.donate";
    type Reply = Option<Donation>;
}

/// One worker's copying from another.
struct Warming {
    warmer: Arc<Warmer>,
    donor: Address,
    /// The donor's sections. Each is gone through for the cells that have been used again, and then perhaps for the others.
    sections: usize,
    passes: usize,
    next_section: AtomicUsize,
    /// How many more bytes may be copied.
    room: AtomicUsize,
}

/// The side that gives its cells.
pub struct Donor {
    pub cells: Arc<Cells>,
    pub directory: Arc<Directory>,
    pub peers: Peers,
}

impl Donor {
    pub fn stock(&self) -> Stock {
        let counts =
            Vec::from_iter(self.cells.cache.sections().map(|section| section.len() as u64));
        Stock { at: self.cells.now().0, sections: counts.len() as u16, cells: counts.iter().sum() }
    }

    /// Some of the cells of one section. It holds that section's lock for a fraction of a millisecond.
    pub fn donate(&self, Donate { section, from, are_reused }: Donate) -> Option<Donation> {
        self.peers.me(&self.peers.stream.head().state.placement)?;
        let section = self.cells.cache.nth_section(section.into())?;
        let (at, mut cells, mut bytes, mut next) = (self.cells.now().0, Vec::new(), 0, None);
        for (number, slot) in (from..=u32::MAX).zip(section.shuffled(from as usize)) {
            if number - from == MAX_DONATED_SLOTS || bytes >= MAX_DONATED_BYTES {
                next = Some(number);
                break;
            }
            let Some((id, cell, _)) = slot.filter(|it| it.2 == are_reused) else { continue };
            let (head, is_live) = (&cell.head, cell.interest.followed.is_live());
            if is_live
                && id.part != Part::Any
                && head.version.has_reached(at)
                && head.lend(at, head.wanted()).is_some()
                && let (prefix, since) = head.whole()
                && since <= at
            {
                bytes += prefix.rows.heap_size();
                cells.push((id.range(head.wanted()), prefix, cell.cost()));
            }
        }
        drop(section);
        for (range, _, cost) in cells.iter_mut().filter(|it| it.2 == HEAVY_COPY_COST) {
            *cost = self.directory.known_cost(range).max(*cost);
        }
        Some(Donation { at, cells, next })
    }
}

/// Copies another worker's cells to one that has just started.
pub struct Warmer {
    filler: Arc<Filler>,
    donated: Counter,
}

impl Warmer {
    pub(crate) fn new(host: &Host, filler: Arc<Filler>) -> Warmer {
        Warmer {
            filler,
            donated: host
                .metric("view_cells_copied", "Cells that it had from another as it started"),
        }
    }

    /// Copies cells from the warmest of a few workers, up to the `room` that there is by then, and has the segments loaded that it uses.
    /// While those are many, this worker says that it is warming.
    pub async fn warm(self: Arc<Self>, room: impl FnOnce() -> usize) {
        let began = Instant::now();
        match self.find_donor().await {
            Some((donor, stock)) => {
                self.filler.peers.stream.report_warming(stock.cells >= LEAST_AWAITED_CELLS);
                self.copy_from(donor, stock, room).await;
                self.filler.peers.stream.report_warming(false);
            }
            None => _ = self.filler.shards.foresee_uses(None).await,
        }
        let (cells_copied, took) = (self.donated.get(), began.elapsed());
        tracing::info!(cells_copied, ?took, "warming has ended");
    }

    async fn copy_from(
        self: &Arc<Self>,
        donor: Address,
        stock: Stock,
        room: impl FnOnce() -> usize,
    ) {
        if timeout(CATCH_UP_PATIENCE, self.filler.cells.reach_unhurried(stock.at)).await.is_ok() {
            let is_large =
                self.filler.shards.foresee_uses(Some(&donor)).await >= LEAST_AWAITED_BYTES;
            is_large.then(|| self.filler.peers.stream.report_warming(true));
            let placement = self.filler.peers.stream.head().state.placement.clone();
            // Among many workers, most of a donor's cells are of keys that only it is asked for.
            let most_workers = FEW_WORKERS_PER_REPLICA * placement.replication();
            let warming = Arc::new(Warming {
                warmer: self.clone(),
                donor,
                sections: stock.sections.into(),
                passes: if placement.up_workers().len() <= most_workers { 2 } else { 1 },
                next_section: 0.into(),
                room: room().into(),
            });
            let tasks =
                JoinSet::from_iter((0..self.filler.shards.cores()).map(|_| warming.clone().copy()));
            let _ = timeout(MAX_WARMING, tasks.join_all()).await;
            if is_large {
                let _ = timeout(MAX_LOADING, self.filler.shards.until_foreseen_are_loaded()).await;
            }
        }
    }

    /// The one with most cells, of the next few workers. Those of its own zone come first.
    async fn find_donor(&self) -> Option<(Address, Stock)> {
        while !self.filler.peers.stream.head().state.placement.is_placed() {
            sleep(WARMING_POLL).await;
        }
        let (placement, endpoint) =
            (self.filler.peers.stream.head().state.placement.clone(), &self.filler.peers.endpoint);
        let (me, mut others) = (self.filler.peers.me(&placement), placement.up_workers().to_vec());
        let zone = me.map(|me| &placement.workers[&me].zone);
        others.retain(|&other| Some(other) != me);
        others
            .sort_by_key(|other| (Some(&placement.workers[other].zone) != zone, Some(*other) < me));
        let ask = async |&other| {
            let address = placement.address(other);
            Some((address.clone(), endpoint.call(address, CountCells, CALL_PATIENCE).await.ok()?))
        };
        let stocks =
            join_all(others.iter().take(DONORS_ASKED).map(ask)).await.into_iter().flatten();
        stocks.max_by_key(|(_, stock)| stock.cells)
    }

    fn accept(&self, cells: Vec<(Range, Prefix, u64)>, step: &Arc<Step>) {
        let placement = &step.state.placement;
        self.donated.inc_by(cells.len() as u64);
        for (range, prefix, mut cost) in cells {
            if cost > self.filler.tuning.max_light_cost()
                && self.filler.owners.directory.can_own(&range, step)
            {
                self.filler.owners.directory.note_cost(&range, cost);
                if !self.filler.owners.directory.is_owner(&range, step, placement) {
                    cost = HEAVY_COPY_COST;
                }
            }
            self.filler.keep(&range, prefix, step, cost);
        }
    }
}

impl Warming {
    /// Copies one section after another, until there is none left, or no room, or the donor fails.
    async fn copy(self: Arc<Self>) -> Option<()> {
        let (filler, endpoint) = (&self.warmer.filler, &self.warmer.filler.peers.endpoint);
        loop {
            let nth = self.next_section.fetch_add(1, Relaxed);
            (nth < self.passes * self.sections).then_some(())?;
            let (section, are_reused) = ((nth % self.sections) as u16, nth < self.sections);
            let ask = |from| {
                endpoint.send(&self.donor, &Donate { section, from, are_reused }, CALL_PATIENCE)
            };
            let mut next = Some(ask(0));
            while let Some(call) = next {
                let donation = call.await.ok()??;
                let sizes = donation.cells.iter().map(|it| ENTRY_BYTES + it.1.rows.heap_size());
                let bytes = sizes.sum();
                self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).ok()?;
                next = donation.next.map(ask);
                // A cell that was ahead of the cache would replace one that can be read.
                timeout(POSITION_PATIENCE, filler.cells.reach_unhurried(donation.at)).await.ok()?;
                self.warmer.accept(donation.cells, &filler.peers.stream.at(donation.at)?.outline());
                tokio::task::yield_now().await;
            }
        }
    }
}

//! The cache of [cells](cell), and the position that they have reached.
//!
//! Every worker sees every change, so it can keep a cell of any shard or any materialization with no word from
//! anyone. Rows come in as a [hole] is filled, and [patches](patch) keep them exact from then on. The cache fetches nothing and
//! reads no stream: it does not know who fills it, or who patches it.

mod backlog;
mod cell;
mod flat;
pub mod head;
mod hole;
mod ledger;
mod live;
mod patch;
mod pins;
mod read;
mod version;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};

use parking_lot::RwLock;
use smallvec::SmallVec;
use tokio::sync::watch;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_types::{Budget, Position, fuel};

pub use self::backlog::Fetch;
pub use self::cell::{Cell, CellId, Interest};
use self::flat::FlatRankings;
pub use self::head::Version;
pub use self::hole::Hole;
pub use self::ledger::{Ledger, bytes_by_index};
pub use self::live::{Basis, Followed, Following, Live, Operator};
pub use self::patch::{Visit, Visited};
pub use self::pins::Pin;
use self::pins::Pins;
pub use self::version::{Current, Dependency, Versions};
use crate::cache::Cache;
use crate::keys::Filter;
use crate::limits::CELL_FUEL;
use crate::tuning::Tuning;

/// The cells of one worker, and the position that they have reached.
pub struct Cells {
    /// The cells themselves.
    pub cache: Cache<CellId, Cell>,
    /// Their versions.
    pub versions: Arc<Versions>,
    /// What following them has cost lately.
    pub ledger: Ledger,
    pub(crate) filter: Arc<Filter>,
    pub(crate) live: RwLock<Live>,
    pub(crate) flat_rankings: FlatRankings,
    pins: Arc<Pins>,
    /// The last step that has been applied in full. Its position and its time can be had without a lock.
    applied: watch::Sender<Arc<Step>>,
    position: AtomicU64,
    time: AtomicI64,
    /// The latest position that anyone has had to wait for.
    awaited: watch::Sender<Position>,
    /// For the changes that open holes gather.
    backlog_budget: Budget,
    pub(crate) tuning: Tuning,
}

impl Cells {
    /// An empty cache at `head`, which is never given more than `bytes`.
    pub(crate) fn new(
        head: Arc<Step>,
        bytes: usize,
        backlog_budget: Budget,
        tuning: Tuning,
    ) -> Cells {
        let (filter, versions) = (Arc::new(Filter::new(bytes)), Arc::<Versions>::default());
        Cells {
            cache: Cache::new(bytes),
            ledger: Ledger::default(),
            live: RwLock::new(Live::new(head.clone(), filter.clone(), versions.clone(), bytes)),
            versions,
            filter,
            flat_rankings: FlatRankings::default(),
            pins: Arc::default(),
            position: head.position.0.into(),
            time: head.entry.time.into(),
            applied: watch::Sender::new(head),
            awaited: watch::Sender::default(),
            backlog_budget,
            tuning,
        }
    }

    /// The position that it has reached, and about the log's time there.
    #[inline]
    pub fn now(&self) -> (Position, i64) {
        (Position(self.position.load(Acquire)), self.time.load(Acquire))
    }

    /// The step that it has reached, once that is at or after `position`.
    pub async fn reach(&self, position: Position) -> Arc<Step> {
        if self.now().0 < position {
            self.hasten(position);
        }
        self.reach_unhurried(position).await
    }

    /// Likewise, but no operator is left behind for its sake.
    pub(crate) async fn reach_unhurried(&self, position: Position) -> Arc<Step> {
        if self.now().0 < position {
            let _ = self.applied.subscribe().wait_for(|step| step.position >= position).await;
        }
        self.reached()
    }

    /// Tells the follower that someone needs the cells to reach a position.
    pub(crate) fn hasten(&self, position: Position) {
        self.awaited.send_if_modified(|it| std::mem::replace(it, position.max(*it)) < position);
    }

    /// Waits until someone is waiting for a later position than the cells have.
    pub(crate) async fn until_awaited(&self) {
        let reached = self.now().0;
        let _ = self.awaited.subscribe().wait_for(|&position| position > reached).await;
    }

    pub(crate) fn reached(&self) -> Arc<Step> {
        self.applied.borrow().clone()
    }

    /// The first rows of `range` as they are `at` a position, if they are cached.
    pub fn get(&self, range: &Range, at: Position) -> Option<Version> {
        let id = CellId::of(range).filter(|_| at <= self.now().0)?;
        fuel::count(CELL_FUEL);
        self.cache.section(&id).get(&id)?.read(at, range.rows)
    }

    /// Likewise, but that does not count as a read.
    pub(crate) fn peek(&self, range: &Range, at: Position) -> Option<Prefix> {
        let id = CellId::of(range).filter(|_| at <= self.now().0)?;
        fuel::count(CELL_FUEL);
        let section = self.cache.section(&id);
        let head = &section.peek(&id).filter(|cell| cell.head.version.has_reached(at))?.head;
        head.read(at, range.rows).map(|version| version.prefix)
    }

    /// What following a key may still cost before it is read again. That is nothing for a hole, unless it is open.
    pub(crate) fn upkeep_left(&self, id: &CellId) -> Option<u64> {
        let Some(followed) = self.live.read().shape(id.shape()) else { return Some(0) };
        // A hole closes only after its cell is in the cache.
        (!followed.holes.is_open(&id.key)).then_some(())?;
        let section = self.cache.section(id);
        let cell = section.peek(id).filter(|cell| cell.interest.followed.is_live());
        Some(cell.map_or(0, Cell::upkeep_left))
    }

    /// All that a cell has of `range`, with the last position at which that is known to be true, and what
    /// computing it has cost.
    pub fn latest(&self, range: &Range) -> Option<(Position, Prefix, u64)> {
        self.note_read(range);
        self.latest_unread(range)
    }

    /// The same, but that does not count as a read.
    pub(crate) fn latest_unread(&self, range: &Range) -> Option<(Position, Prefix, u64)> {
        let (id, reached) = (CellId::of(range)?, self.now().0);
        let section = self.cache.section(&id);
        let cell = section.peek(&id)?;
        let (reached, (prefix, since)) =
            (cell.head.version.known_upto(reached)?, cell.head.whole());
        Some((since.max(reached), prefix, cell.cost()))
    }

    pub(crate) fn note_read(&self, range: &Range) {
        CellId::of(range).map(|id| self.cache.section(&id).get(&id).map(Cell::note_read));
    }

    /// Has a cell be worth this `cost`, and [sustains](Cell::sustain) it if so much upkeep and memory are `left`. Says whether it
    /// has been read since the last call, unless it is gone.
    pub(crate) fn sustain(
        &self,
        id: &CellId,
        cost: u64,
        left: (&mut u64, &mut usize),
    ) -> Option<bool> {
        let mut section = self.cache.section(id);
        let mut cell = section.peek_mut(id).filter(|cell| cell.interest.followed.is_live())?;
        cell.raise_cost(cost);
        Some(cell.sustain(left))
    }

    /// Keeps the versions that cells have at a position, which should be about the one that they have reached.
    pub fn pin(&self, position: Position) -> Pin {
        self.pins.pin(position)
    }

    /// Has cells keep their versions at so many of the last `positions`, for reads that are filled at those.
    pub fn keep_trail(&self, positions: u64) {
        self.pins.trail.store(positions, Release);
    }

    pub(crate) fn pinned(&self) -> SmallVec<[Position; 8]> {
        self.pins.with(self.now().0)
    }

    /// Whether the follower looks for changes to cells like that with this `id`.
    pub(crate) fn is_followed(&self, id: &CellId) -> bool {
        self.live.read().shape(id.shape()).is_some()
    }

    /// Lets readers see the cells at `step`. All of them must have been patched up to it, or be held behind it by a frontier.
    pub(crate) fn publish(&self, step: Arc<Step>) {
        // A position that can be seen without the lock has its step under it.
        self.applied.send_modify(|applied| {
            self.time.store(step.entry.time, Release);
            self.position.store(step.position.0, Release);
            *applied = step;
        });
    }
}

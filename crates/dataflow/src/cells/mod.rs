//! The cache of [cells](crate::cell), and how it is read.
//!
//! Every worker sees every change, so it can keep a cell of any shard or any materialization with no word from
//! anyone. A key that has no cell is fetched from the store or computed by an upquery, and then
//! [becomes one](crate::hole). The [follower](crate::follower) keeps it exact from then on.

mod backlog;
mod cell;
pub mod head;
mod hole;
mod live;
mod patch;
mod pins;
mod read;
mod version;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};

use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use tokio::sync::{Notify, watch};
use weir_log::{Step, Stream};
use weir_net::Host;
use weir_plan::{Prefix, Range};
use weir_store::Shards;
use weir_types::{Budget, FixedState, Position, fuel};

pub use self::cell::{Cell, CellId, Interest};
pub use self::head::Version;
pub use self::hole::Hole;
pub use self::live::{Basis, Followed, Following, Live, Operator};
pub use self::patch::Visit;
pub use self::pins::Pin;
use self::pins::Pins;
pub use self::read::hashes_of;
pub use self::version::{Current, Dependency, Versions};
use crate::admission::Tolls;
use crate::cache::Cache;
use crate::flows::Upcoming;
use crate::hints::Hints;
use crate::keys::{Filter, Tested};
use crate::limits::{
    CELL_FUEL, CHURNED_DEAR_COST, FLOW_SHARE, FOLLOWED_FLOWS, LEAST_DEAR_COST, LEAST_FLOW_BYTES,
    MAX_FLOW_BYTES,
};
use crate::metrics::Metrics;
use crate::owners::Keeper;
use crate::tasks::{BlockingPool, Patience};
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

/// The cells of one worker.
pub struct Cells {
    /// The cells themselves.
    pub cache: Cache<CellId, Cell>,
    /// Their versions.
    pub versions: Arc<Versions>,
    /// What it counts.
    pub metrics: Metrics,
    /// The routes of upqueries.
    pub upqueries: Upqueries,
    pub(crate) keeper: Keeper,
    pub(crate) filter: Arc<Filter>,
    pub(crate) live: RwLock<Live>,
    pub(crate) upcoming: Upcoming,
    pub(crate) hints: RwLock<Hints>,
    /// How long the lookups of flows take, when they take any time.
    pub(crate) lookup_patience: Mutex<Patience>,
    pub(crate) tested: RwLock<Tested>,
    pub(crate) tolls: Mutex<Tolls>,
    pins: Arc<Pins>,
    /// The last step that has been applied in full. Its position and its time can be had without a lock.
    applied: watch::Sender<Arc<Step>>,
    position: AtomicU64,
    time: AtomicI64,
    /// The latest position that anyone has had to wait for.
    pub(crate) awaited: watch::Sender<Position>,
    /// Tells the follower that an operator which was left behind can go on.
    pub(crate) rested: Notify,
    /// Tells that some operator is out of credit, or has been evicted.
    pub(crate) rent_due: Notify,
    /// The most that one flow may hold.
    pub(crate) flow_bytes: usize,
    /// For the follower's flows.
    pub(crate) following_budget: Budget,
    /// For all other flows.
    pub(crate) bridging_budget: Budget,
    /// For the changes that open holes gather.
    pub(crate) backlog_budget: Budget,
    /// For the rows of upqueries.
    pub(crate) budget: Budget,
    pub(crate) tuning: Tuning,
    pub(crate) stream: Stream,
    pub(crate) shards: Shards,
}

impl Cells {
    /// A cache that is never given more than `bytes`. It stands still until it is told to [`follow`](Self::follow).
    pub fn new(
        host: &Host,
        (stream, shards): (Stream, Shards),
        (bytes, budget): (usize, Budget),
        blocking: Arc<BlockingPool>,
        tuning: Tuning,
    ) -> Cells {
        let (head, filter) = (stream.head().outline(), Arc::new(Filter::new(bytes)));
        let versions = Arc::<Versions>::default();
        let flow_bytes = (bytes / FLOW_SHARE).clamp(LEAST_FLOW_BYTES, MAX_FLOW_BYTES);
        Cells {
            cache: Cache::new(bytes),
            live: RwLock::new(Live::new(head.clone(), filter.clone(), versions.clone(), bytes)),
            versions,
            metrics: Metrics::register(host),
            upqueries: Upqueries::default(),
            keeper: Keeper::new(host, shards.cores(), blocking, (budget.pool(), flow_bytes / 2)),
            filter,
            upcoming: Upcoming::default(),
            hints: RwLock::new(Hints::new(bytes)),
            lookup_patience: Mutex::default(),
            tested: RwLock::new(Tested::new(bytes)),
            tolls: Mutex::new(Tolls::new(bytes)),
            pins: Arc::default(),
            position: head.position.0.into(),
            time: head.entry.time.into(),
            applied: watch::Sender::new(head),
            awaited: watch::Sender::default(),
            rested: Notify::new(),
            rent_due: Notify::new(),
            flow_bytes,
            following_budget: budget.pool().assured_budget(FOLLOWED_FLOWS * flow_bytes, flow_bytes),
            backlog_budget: budget.pool().assured_budget(flow_bytes, LEAST_FLOW_BYTES),
            bridging_budget: budget.pool().assured_budget(flow_bytes, LEAST_FLOW_BYTES),
            budget,
            tuning,
            stream,
            shards,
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

    pub(crate) fn reached(&self) -> Arc<Step> {
        self.applied.borrow().clone()
    }

    /// The first rows of `range` as they are `at` a position, if they are cached.
    pub fn get(&self, range: &Range, at: Position) -> Option<Version> {
        let id = CellId::of(range).filter(|_| at <= self.now().0)?;
        fuel::count(CELL_FUEL);
        self.cache.section(&id).get(&id)?.read(at, range.rows)
    }

    /// All that a cell has of `range`, with the last position at which that is known to be true, and what
    /// computing it has cost.
    pub fn latest(&self, range: &Range) -> Option<(Position, Prefix, u64)> {
        let (id, reached) = (CellId::of(range)?, self.now().0);
        let section = self.cache.section(&id);
        let cell = section.get(&id)?;
        let (reached, (prefix, since)) =
            (cell.head.version.known_upto(reached)?, cell.head.whole());
        cell.note_read();
        Some((since.max(reached), prefix, cell.cost()))
    }

    /// Keeps the versions that cells have at a position, which should be about the one that they have reached.
    pub fn pin(&self, position: Position) -> Pin {
        self.pins.pin(position)
    }

    /// Says whether cells are to keep their versions of all the last few positions.
    pub fn keep_trail(&self, is_kept: bool) {
        self.pins.has_trail.store(is_kept, Release);
    }

    /// Whether they do, and `position` is one of those, or later.
    pub fn is_on_trail(&self, position: Position) -> bool {
        self.pins.has_trail.load(Acquire)
            && position.0 >= self.now().0.0.saturating_sub(crate::limits::TRAIL_POSITIONS)
    }

    pub(crate) fn pinned(&self) -> SmallVec<[Position; 8]> {
        self.pins.with(self.now().0)
    }

    /// Whether the follower looks for changes to cells like that with this `id`.
    pub(crate) fn is_followed(&self, id: &CellId) -> bool {
        self.live.read().shape(id.shape()).is_some()
    }

    /// The steps `from` one position `to` another, if the stream's window still has the entries in between.
    pub(crate) fn steps(&self, from: Position, to: Position) -> Option<Vec<Arc<Step>>> {
        // The oldest step in the window may have lost its changes. So the first is taken last.
        let steps = (from.0..=to.0).rev().map(|position| self.stream.at(Position(position)));
        let mut steps = steps.collect::<Option<Vec<_>>>()?;
        steps.reverse();
        Some(steps)
    }

    /// Whether a test wants something to go wrong `at` a position, which it does about once in `odds` times.
    #[inline]
    pub(crate) fn churns(&self, at: Position, what: u64, odds: u64) -> bool {
        self.tuning.is_churned
            && (FixedState::default().hash_one((at, what, odds)) >> 20).is_multiple_of(odds)
    }

    /// Whether a key that has cost so much is worth lookups, in order to move it to another position.
    pub(crate) fn is_dear(&self, cost: u64) -> bool {
        cost >= if self.tuning.is_churned { CHURNED_DEAR_COST } else { LEAST_DEAR_COST }
    }

    pub(crate) fn publish(&self, step: Arc<Step>) {
        self.stream.report_views(step.position);
        // A position that can be seen without the lock has its step under it.
        self.applied.send_modify(|applied| {
            self.time.store(step.entry.time, Release);
            self.position.store(step.position.0, Release);
            *applied = step;
        });
    }
}

//! Fills holes.

mod fetch;
mod keep;
mod limits;
mod lookups;
mod portions;
mod rent;
mod source;
mod turns;

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use weir_log::{Step, Stream};
use weir_net::Host;
use weir_store::Shards;
use weir_types::{Budget, Position};

pub use self::source::Source;
pub use self::turns::{Turn, Turns};
use crate::admission::Admission;
use crate::cells::Cells;
use crate::flows::Upcoming;
use crate::hints::Hints;
use crate::keys::Tested;
use crate::limits::{FLOW_SHARE, FOLLOWED_FLOWS, LEAST_FLOW_BYTES, MAX_FLOW_BYTES};
use crate::metrics::Metrics;
use crate::owners::Keeper;
use crate::peers::Peers;
use crate::tasks::{BlockingPool, Patience};
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

/// What fills one worker's holes.
pub struct Filler {
    /// The cache that it fills.
    pub cells: Arc<Cells>,
    /// What it counts.
    pub metrics: Metrics,
    /// The routes of upqueries.
    pub upqueries: Upqueries,
    pub(crate) keeper: Keeper,
    pub(crate) upcoming: Upcoming,
    pub(crate) hints: RwLock<Hints>,
    /// How long the lookups of flows take, when they take any time.
    pub(crate) lookup_patience: Mutex<Patience>,
    pub(crate) tested: RwLock<Tested>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) peers: Peers,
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
    /// For the rows of upqueries.
    pub(crate) budget: Budget,
    pub(crate) tuning: Tuning,
    pub(crate) stream: Stream,
    pub(crate) shards: Shards,
}

impl Filler {
    /// One whose cache is never given more than `bytes`. That stands still until it is told to [`follow`](Self::follow).
    pub fn new(
        host: &Host,
        (stream, shards): (Stream, Shards),
        (bytes, budget): (usize, Budget),
        blocking: Arc<BlockingPool>,
        tuning: Tuning,
    ) -> Filler {
        let flow_bytes = (bytes / FLOW_SHARE).clamp(LEAST_FLOW_BYTES, MAX_FLOW_BYTES);
        let backlog_budget = budget.pool().assured_budget(flow_bytes, LEAST_FLOW_BYTES);
        let cells = Arc::new(Cells::new(stream.head().outline(), bytes, backlog_budget, tuning));
        let peers = Peers { endpoint: shards.endpoint().clone(), stream: stream.clone() };
        let admission = Arc::new(Admission::new(cells.clone(), bytes, peers.clone(), tuning));
        Filler {
            cells,
            metrics: Metrics::register(host),
            upqueries: Upqueries::default(),
            keeper: Keeper::new(host, shards.cores(), blocking, (budget.pool(), flow_bytes / 2)),
            upcoming: Upcoming::default(),
            hints: RwLock::new(Hints::new(bytes)),
            lookup_patience: Mutex::default(),
            tested: RwLock::new(Tested::new(bytes)),
            admission,
            peers,
            rested: Notify::new(),
            rent_due: Notify::new(),
            flow_bytes,
            following_budget: budget.pool().assured_budget(FOLLOWED_FLOWS * flow_bytes, flow_bytes),
            bridging_budget: budget.pool().assured_budget(flow_bytes, LEAST_FLOW_BYTES),
            budget,
            tuning,
            stream,
            shards,
        }
    }

    /// The steps `from` one position `to` another, if the stream's window still has the entries in between.
    pub(crate) fn steps(&self, from: Position, to: Position) -> Option<Vec<Arc<Step>>> {
        // The oldest step in the window may have lost its changes. So the first is taken last.
        let steps = (from.0..=to.0).rev().map(|position| self.stream.at(Position(position)));
        let mut steps = steps.collect::<Option<Vec<_>>>()?;
        steps.reverse();
        Some(steps)
    }
}

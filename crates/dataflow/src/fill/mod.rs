//! Fills holes.

mod background;
mod fetch;
mod keep;
mod limits;
mod lookups;
mod portions;
mod rent;
mod source;
mod turns;

use std::sync::Arc;

use tokio::sync::{Notify, Semaphore};
use weir_log::Stream;
use weir_net::Host;
use weir_store::Shards;
use weir_types::Budget;

use self::background::Background;
pub use self::source::Source;
use crate::admission::Admission;
use crate::cells::Cells;
use crate::flows::Flows;
use crate::limits::LEAST_FLOW_BYTES;
use crate::metrics::Metrics;
use crate::owners::{Owners, Parts};
use crate::peers::Peers;
use crate::serve::MAX_RECALLS;
use crate::tasks::BlockingPool;
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

/// What fills one worker's holes.
pub struct Filler {
    /// The cache that it fills.
    pub cells: Arc<Cells>,
    /// What it counts.
    pub metrics: Metrics,
    /// The routes of upqueries.
    pub upqueries: Arc<Upqueries>,
    pub(crate) owners: Owners,
    pub(crate) background: Background,
    pub(crate) recall_places: Semaphore,
    pub(crate) flows: Flows,

    pub(crate) admission: Arc<Admission>,
    pub(crate) peers: Peers,
    /// Tells the follower that an operator which was left behind can go on.
    pub(crate) rested: Notify,
    /// Tells that some operator is out of credit, or has been evicted.
    pub(crate) rent_due: Notify,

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
        let flow_bytes = Flows::max_bytes_for(bytes);
        let backlog_budget = budget.pool().assured_budget(flow_bytes, LEAST_FLOW_BYTES);
        let cells = Arc::new(Cells::new(stream.head().outline(), bytes, backlog_budget, tuning));
        let peers = Peers { endpoint: shards.endpoint().clone(), stream: stream.clone() };
        let admission = Arc::new(Admission::new(cells.clone(), bytes, peers.clone(), tuning));
        let upqueries = Arc::<Upqueries>::default();
        let parts = Parts {
            cells: cells.clone(),
            admission: admission.clone(),
            upqueries: upqueries.clone(),
            peers: peers.clone(),
            shards: shards.clone(),
            blocking: blocking.clone(),
        };
        Filler {
            flows: Flows::new(host, cells.clone(), stream.clone(), bytes, budget.pool()),
            cells,
            metrics: Metrics::register(host),
            upqueries,
            owners: Owners::new(host, parts, budget.pool(), flow_bytes / 2),
            background: Background::new(shards.cores(), blocking),
            recall_places: Semaphore::new(MAX_RECALLS),

            admission,
            peers,
            rested: Notify::new(),
            rent_due: Notify::new(),

            budget,
            tuning,
            stream,
            shards,
        }
    }
}

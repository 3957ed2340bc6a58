//! Puts one worker's layers together.

use std::sync::Arc;

use weir_log::{LogDisk, Stream};
use weir_net::Host;
use weir_store::Shards;
use weir_types::Budget;

use crate::admission::Admission;
use crate::at_hand::AtHand;
use crate::cells::Cells;
use crate::fill::{Background, Filler, Metrics};
use crate::flows::Flows;
use crate::follow::Follower;
use crate::limits::LEAST_FLOW_BYTES;
use crate::owners::{Owners, Parts};
use crate::peers::Peers;
use crate::serve::{Warmer, serve};
use crate::tasks::BlockingPool;
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

/// How much of a worker the dataflow may use.
pub struct Config {
    /// The most that the cache of cells is ever given.
    pub cache_bytes: usize,
    /// For the rows of upqueries. Flows and open holes take their memory from the same pool.
    pub budget: Budget,
    /// Where costly rows are computed.
    pub blocking: Arc<BlockingPool>,
    /// Where heavy keys are checkpointed.
    pub checkpoints: Arc<dyn LogDisk>,
    /// What tests change.
    pub tuning: Tuning,
}

/// The parts of one worker's dataflow.
pub struct Dataflow {
    /// The cache. It stands still until the follower is started.
    pub cells: Arc<Cells>,
    /// Gets what the cache lacks.
    pub filler: Arc<Filler>,
    /// Applies the stream to the cache.
    pub follower: Follower,
    /// Copies another worker's cache.
    pub warmer: Arc<Warmer>,
}

impl Dataflow {
    /// An empty one at the head of `stream`. It answers other workers from now on.
    pub fn new(host: &Host, stream: Stream, shards: Shards, config: Config) -> Dataflow {
        let Config { cache_bytes, budget, blocking, checkpoints, tuning } = config;
        let (pool, flow_bytes) = (budget.pool(), Flows::max_bytes_for(cache_bytes));
        let backlog_budget = pool.assured_budget(flow_bytes, LEAST_FLOW_BYTES);
        let cells =
            Arc::new(Cells::new(stream.head().outline(), cache_bytes, backlog_budget, tuning));
        let at_hand = Arc::new(AtHand::new(cells.clone(), shards.clone()));
        let peers = Peers { endpoint: shards.endpoint().clone(), stream: stream.clone() };
        let admission = Arc::new(Admission::new(cells.clone(), cache_bytes));
        let upqueries = Arc::<Upqueries>::default();
        let parts = Parts {
            cells: cells.clone(),
            admission: admission.clone(),
            upqueries: upqueries.clone(),
            peers: peers.clone(),
            shards: shards.clone(),
            blocking: blocking.clone(),
            disk: checkpoints,
            cache_bytes,
        };
        let filler = Arc::new(Filler {
            cells: cells.clone(),
            metrics: Metrics::register(host),
            upqueries,
            admission,
            flows: Flows::new(host, at_hand.clone(), stream, cache_bytes, pool),
            at_hand,
            owners: Owners::new(host, parts, pool, flow_bytes / 2),
            background: Background::new(host, shards.cores(), blocking),
            peers,
            shards,
            budget,
            tuning,
        });
        serve(&filler);
        let (follower, warmer) =
            (Follower::new(host, filler.clone()), Arc::new(Warmer::new(host, filler.clone())));
        Dataflow { cells, filler, follower, warmer }
    }
}

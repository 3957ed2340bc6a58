//! A home for each key, so that the workers' caches add up.
//!
//! A key's *home* is a replica of the shard that its reads start from. A gateway that misses a key which is cold there
//! [forwards](crate::forward) the read, and the home answers from its own caches. So that key's answers and cells are held
//! once, and its own rows are on the disk beside them. A key that keeps coming is [kept](policy) at the gateway instead.
//!
//! A forwarded read is a fill that happens elsewhere. The gateway names the position, and both plan one query in one catalog
//! to the same program. All else that is promised to a session is settled by the gateway's floor. So workers need not agree
//! on who is a home, and one that is dead, slow or unwilling costs only time: the gateway then fills the answer itself.

pub mod limits;
mod newcomers;
mod policy;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use weir_cluster::WorkerId;
use weir_dataflow::Cells;
use weir_log::Stream;
use weir_net::{Address, Host, Promptness};

use self::limits::*;
pub use self::limits::{FORWARD_FUEL, MAX_PARAMS_BYTES};
use self::newcomers::Newcomers;
use self::policy::Tally;
pub use self::policy::{Homing, Slot};
use crate::config::Config;
use crate::metrics::Metrics;
use crate::reach::Reach;

/// What a worker has, in order to forward reads and to answer those of others.
pub(crate) struct Homes {
    pub stream: Stream,
    pub reach: Reach,
    pub tally: Tally,
    pub newcomers: Newcomers,
    /// About how many of a hundred shards are not on this worker.
    pub remote_percent: AtomicU32,
    /// Whether another worker is up in its zone.
    pub shares_zone: AtomicBool,
    pub promptness: Promptness<WorkerId>,
    /// A place for each read that may be away at once, and for each guest that may be waiting here.
    pub away: Arc<Semaphore>,
    pub guests: Arc<Semaphore>,

    pub forwarded: Counter,
    pub set_back: Counter,
    pub hedged: Counter,
    pub declined: Counter,
    pub hosted: Counter,
}

/// How far a worker had got at a review.
#[derive(Default)]
pub struct Progress {
    misses: u64,
    forwarded: u64,
}

impl Homes {
    pub fn new(host: &Host, stream: Stream, config: &Config) -> Homes {
        let places = (config.fills.limit() / MAX_REPLY_BYTES).clamp(LEAST_PLACES, MAX_PLACES);
        let counter = |name, help| host.metric(name, help);
        Homes {
            stream,
            reach: Reach::default(),
            tally: Tally::within(config.view_memory),
            newcomers: Newcomers::default(),
            remote_percent: AtomicU32::new(0),
            shares_zone: AtomicBool::new(true),
            promptness: Promptness::default(),
            away: Arc::new(Semaphore::new(places)),
            guests: Arc::new(Semaphore::new(places)),

            forwarded: counter("view_reads_forwarded", "Misses that were sent to their key's home"),
            set_back: counter(
                "view_forwards_set_back",
                "Those that were sent at a position before this worker's",
            ),
            hedged: counter(
                "view_forwards_hedged",
                "Those that were slow, and were filled here too",
            ),
            declined: counter("view_forwards_declined", "Those that the home did not answer"),
            hosted: counter("view_reads_hosted", "Reads that other workers have sent here"),
        }
    }

    /// Adapts to what has happened since the `last` review.
    pub fn review(
        &self,
        me: &Address,
        cells: &Cells,
        metrics: &Metrics,
        last: &Progress,
    ) -> Progress {
        let head = self.stream.head();
        let (placement, misses) = (&head.state.placement, metrics.misses.get());
        let forwarded = self.forwarded.get();
        if placement.is_placed() {
            let local_percent = 100 * placement.replication() / placement.up_workers().len().max(1);
            self.remote_percent.store(100_usize.saturating_sub(local_percent) as u32, Relaxed);
            self.newcomers.review(placement.up_workers());
            let zone = |worker: &WorkerId| &placement.workers[worker].zone;
            let own = placement.worker_at(me).map(|me| zone(&me));
            let neighbours = placement.up_workers().iter().filter(|it| Some(zone(it)) == own);
            self.shares_zone.store(neighbours.count() > 1, Relaxed);
        }
        cells.keep_trail(self.reach.review(misses - last.misses + forwarded - last.forwarded));
        Progress { misses, forwarded }
    }
}

//! A home for each key, so that the workers' caches add up.
//!
//! A key's *home* is a replica of the shard that its reads start from. A gateway that misses a key which is cold there
//! [forwards](forward) the read, and the home [answers](guest) from its own caches. So that key's answers and cells are held
//! once, and its own rows are on the disk beside them. A key that keeps coming is [kept](policy) at the gateway instead.
//! The keys of a view that costs more to follow than to read all have the same [few homes](teams).
//!
//! A forwarded read is a fill that happens elsewhere. The gateway names the position, and both plan one query in one catalog
//! to the same program. All else that is promised to a session is settled by the gateway's floor. So workers need not agree
//! on who is a home, and one that is dead, slow or unwilling costs only time: the gateway then fills the answer itself.

mod forward;
mod guest;
mod limits;
mod messages;
mod newcomers;
mod policy;
mod route;
mod teams;

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use weir_cluster::WorkerId;
use weir_log::Stream;
use weir_net::{Hedging, Host, Promptness, RetryBudget};
use weir_types::Position;

use self::guest::GuestPlans;
use self::limits::*;
use self::messages::HasReached;
use self::newcomers::Newcomers;
pub(crate) use self::policy::Homing;
use self::policy::Tally;
pub(crate) use self::route::Route;
use self::teams::Teams;
use crate::{Config, Parts, Views};

/// What a worker has, in order to forward reads and to answer those of others.
pub(crate) struct Homes {
    pub stream: Stream,
    tally: Tally,
    teams: Teams,
    newcomers: Newcomers,
    /// About how many of a hundred shards are not on this worker.
    remote_percent: AtomicU32,
    promptness: Promptness<WorkerId>,
    probes: Mutex<RetryBudget>,
    /// For reads of a key, and for reads of all shards.
    hedging: [Mutex<Hedging>; 2],
    /// A place for each read that may be away at once, and for each guest that may be waiting here.
    away: Arc<Semaphore>,
    guests: Semaphore,
    plans: GuestPlans,
    forwarded: Counter,
    hedged: Counter,
    declined: Counter,
    hosted: Counter,
}

/// How far a worker had got at a review.
#[derive(Default)]
struct Progress {
    position: Position,
    hits: u64,
    misses: u64,
    forwarded: u64,
    hosted: u64,
}

impl Homes {
    pub fn new(host: &Host, stream: Stream, config: &Config) -> Homes {
        let places = (config.fills.limit() / MAX_REPLY_BYTES).clamp(LEAST_PLACES, MAX_PLACES);
        let counter = |name, help| host.metric(name, help);
        Homes {
            stream,
            tally: Tally::within(config.view_memory),
            teams: Teams::default(),
            newcomers: Newcomers::default(),
            remote_percent: AtomicU32::new(0),
            promptness: Promptness::default(),
            probes: Mutex::default(),
            hedging: [LEAST_HEDGE_DELAY, LEAST_SCAN_HEDGE_DELAY].map(|it| Hedging::new(it).into()),
            away: Arc::new(Semaphore::new(places)),
            guests: Semaphore::new(places),
            plans: GuestPlans::within(config.view_memory),
            forwarded: counter("view_reads_forwarded", "Misses that were sent to their key's home"),
            hedged: counter(
                "view_forwards_hedged",
                "Those that were slow, and were filled here too",
            ),
            declined: counter("view_forwards_declined", "Those that the home did not answer"),
            hosted: counter("view_reads_hosted", "Reads that other workers have sent here"),
        }
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.plans.bytes()
    }

    /// Adapts to what has happened since the `last` review.
    fn review(&self, parts: &Parts, last: &Progress) -> Progress {
        let head = self.stream.head();
        let (position, placement) = (head.position, &head.state.placement);
        let (hits, misses) = (parts.metrics.hits.get(), parts.metrics.misses.get());
        let (forwarded, hosted) = (self.forwarded.get(), self.hosted.get());
        let (filled, sent, taken) =
            (misses - last.misses, forwarded - last.forwarded, hosted - last.hosted);
        if placement.is_placed() {
            let local_percent = 100 * placement.replication() / placement.up_workers().len().max(1);
            self.remote_percent.store(100_usize.saturating_sub(local_percent) as u32, Relaxed);
            self.newcomers.review(placement.up_workers());
        }
        parts.cells.keep_trail((sent + taken) * MISSES_PER_FORWARD > filled);
        let own_reads = (hits - last.hits + filled + sent).saturating_sub(taken);
        self.teams.review(&self.stream, last.position, own_reads);
        self.plans.drop_unused();
        Progress { position, hits, misses, forwarded, hosted }
    }
}

impl Views {
    /// Answers other workers' reads, and keeps up with the cluster's size and traffic, for ever.
    pub(crate) async fn serve_as_home(self) {
        let (parts, views) = (&*self.0, self.clone());
        parts.shards.endpoint().serve(move |read| views.clone().host(read));
        let cells = parts.cells.clone();
        parts.shards.endpoint().serve(move |HasReached(at)| ready(cells.now().0 >= at));
        let mut last = Progress::default();
        loop {
            last = parts.homes.review(parts, &last);
            sleep(REVIEW_INTERVAL).await;
        }
    }
}

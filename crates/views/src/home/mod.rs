//! A home for each key, so that the workers' caches add up.
//!
//! A key's *home* is a replica of the shard that its reads start from. A gateway that misses a key which is cold there
//! [forwards](forward) the read, and the home [answers](guest) from its own caches. So that key's answers and cells are held
//! once, and its own rows are on the disk beside them. A key that keeps coming is [kept](policy) at the gateway instead.
//!
//! A forwarded read is a fill that happens elsewhere. The gateway names the position, and both plan one query in one catalog
//! to the same program. All else that is promised to a session is settled by the gateway's floor. So workers need not agree
//! on who is a home, and one that is dead, slow or unwilling costs only time: the gateway then fills the answer itself.

mod forward;
mod guest;
mod limits;
mod messages;
mod policy;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use weir_cluster::WorkerId;
use weir_log::Stream;
use weir_net::{Hedging, Host, Promptness, RetryBudget};

pub(crate) use self::forward::Route;
use self::guest::GuestPlans;
use self::limits::*;
pub(crate) use self::policy::Homing;
use self::policy::Tally;
use crate::{Config, Views};

/// What a worker has, in order to forward reads and to answer those of others.
pub(crate) struct Homes {
    pub stream: Stream,
    tally: Tally,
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

impl Homes {
    pub fn new(host: &Host, stream: Stream, config: &Config) -> Homes {
        let places = (config.fills.limit() / MAX_REPLY_BYTES).clamp(LEAST_PLACES, MAX_PLACES);
        let counter = |name, help| host.metric(name, help);
        Homes {
            stream,
            tally: Tally::within(config.view_memory),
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
}

impl Views {
    /// Answers other workers' reads, and keeps up with the cluster's size and traffic, for ever.
    pub(crate) async fn serve_as_home(self) {
        let (parts, views) = (&*self.0, self.clone());
        parts.shards.endpoint().serve(move |read| views.clone().host(read));
        let Homes { stream, remote_percent, plans, forwarded, hosted, .. } = &parts.homes;
        let mut before = (0, 0);
        loop {
            let placement = stream.head().state.placement.clone();
            let local_percent = 100 * placement.replication() / placement.up_workers().len().max(1);
            remote_percent.store(100_usize.saturating_sub(local_percent) as u32, Relaxed);
            drop(placement);
            let now = (forwarded.get() + hosted.get(), parts.metrics.misses.get());
            parts.cells.keep_trail((now.0 - before.0) * MISSES_PER_FORWARD > now.1 - before.1);
            before = now;
            plans.drop_unused();
            sleep(REVIEW_INTERVAL).await;
        }
    }
}

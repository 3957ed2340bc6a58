//! Has every store keep the old positions that this worker is still reading at.
//!
//! A scan visits the workers one after another, so those that it has yet to reach must be told. That goes by the age of the
//! position, as their forgetting does, and not by how long it has been in use.
//!
//! An overload makes every read a long one, at every worker. So positions are told together, and in a large cluster only to two
//! workers, which tell all the others. Otherwise the messages would grow with the square of the cluster.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use weir_cluster::FANOUT;
use weir_log::Stream;
use weir_net::{Endpoint, Request};
use weir_types::Position;

use crate::messages::Keep;

/// How often a long scan tells the workers to keep its position.
const KEEP_INTERVAL: Duration = Duration::from_secs(4);
/// It first does so when its position has been behind the stream's head for this long, or a second more.
/// A store keeps every position for at least 10 s, and some readers ask only every 2 s.
const AGE_SECONDS: usize = 4;
/// The positions of all its scans are told together, at most this often.
const KEEP_SPACING: Duration = Duration::from_secs(1);
const MAX_POSITIONS: usize = 4096;
const RELAYS: usize = 2;

/// Asks a worker to send every other a [`Keep`] of these positions.
#[derive(Serialize, Deserialize)]
struct KeepEverywhere(Vec<Position>);

impl Request for KeepEverywhere {
    const METHOD: &'static str = "store.keep_everywhere";
    type Reply = ();
}

impl crate::Shards {
    /// Keeps a position readable on this worker alone, if it is called every few seconds.
    pub fn keep_here(&self, at: Position) {
        self.backfills().replica().history.keep(at);
    }
}

#[derive(Default)]
pub struct OldPositions {
    /// The stream's head of [`AGE_SECONDS`] ago. A position before it has to be kept if it is in use.
    aged: AtomicU64,
    /// Such positions, each with when it was last kept. Those that the workers have yet to be told of have no time.
    positions: Mutex<BTreeMap<Position, Option<Instant>>>,
    has_untold: Notify,
}

impl OldPositions {
    pub fn start(endpoint: &Endpoint, stream: &Stream) -> Arc<Self> {
        let this = Arc::<Self>::default();
        tokio::spawn(this.clone().age(stream.clone()));
        tokio::spawn(this.clone().tell_periodically(endpoint.clone(), stream.clone()));
        let relay = this.clone();
        endpoint.serve(move |KeepEverywhere(positions)| {
            relay.add_untold(&positions);
            std::future::ready(())
        });
        this
    }

    /// Keeps a position readable, if it is called every few seconds.
    pub fn keep(&self, at: Position) {
        let is_lasting =
            |kept: &Option<Instant>| kept.is_none_or(|it| it.elapsed() < KEEP_INTERVAL);
        if at.0 < self.aged.load(Relaxed) && !self.positions.lock().get(&at).is_some_and(is_lasting)
        {
            self.add_untold(&[at]);
        }
    }

    fn add_untold(&self, untold: &[Position]) {
        let mut positions = self.positions.lock();
        positions.extend(untold.iter().map(|&at| (at, None)));
        if positions.len() > MAX_POSITIONS {
            positions.retain(|_, kept| kept.is_none());
        }
        // The oldest come first.
        while positions.len() > MAX_POSITIONS {
            positions.pop_last();
        }
        self.has_untold.notify_one();
    }

    async fn age(self: Arc<Self>, stream: Stream) {
        let mut heads = VecDeque::from([Position(0); AGE_SECONDS]);
        loop {
            heads.push_back(stream.head().position);
            self.aged.store(heads.pop_front().unwrap_or_default().0, Relaxed);
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn tell_periodically(self: Arc<Self>, endpoint: Endpoint, stream: Stream) {
        loop {
            self.has_untold.notified().await;
            let (mut untold, now) = (Vec::new(), Instant::now());
            self.positions.lock().retain(|&at, kept| {
                untold.extend(kept.is_none().then_some(at));
                now - *kept.get_or_insert(now) < KEEP_INTERVAL
            });
            if !untold.is_empty() {
                tokio::spawn(self.clone().tell(endpoint.clone(), stream.clone(), untold));
                sleep(KEEP_SPACING).await;
            }
        }
    }

    async fn tell(self: Arc<Self>, endpoint: Endpoint, stream: Stream, untold: Vec<Position>) {
        let placement = stream.head().state.placement.clone();
        let workers = placement.up_workers().iter().map(|&worker| placement.address(worker));
        // The first few are in different zones.
        let relays = Vec::from_iter(workers.clone().take(RELAYS));
        if workers.len() <= FANOUT || relays.contains(&endpoint.address()) {
            let keep = Keep(untold);
            let calls = Vec::from_iter(workers.map(|it| endpoint.send(it, &keep, KEEP_INTERVAL)));
            join_all(calls).await;
            return;
        }
        let keep = KeepEverywhere(untold);
        let calls = Vec::from_iter(relays.iter().map(|it| endpoint.send(it, &keep, KEEP_SPACING)));
        if join_all(calls).await.iter().all(Result::is_err) {
            // The next `keep` of each is then told at once.
            self.positions.lock().retain(|at, _| keep.0.binary_search(at).is_err());
        }
    }
}

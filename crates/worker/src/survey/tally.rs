//! Adds up the workers' figures on the way up the fan-out tree.
//!
//! A worker hears only from its children, and a reply has one line for each view however many
//! workers it speaks for. Each level waits less than the one above, so a silent worker costs the
//! figures of its own subtree and no others.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_cluster::{Placement, WorkerId};
use weir_net::{Address, Request};
use weir_txn::Gateway;
use weir_types::ReaderId;
use weir_views::Usage;

const MIN_LEVELS: u32 = 4;
/// It ends a loop among workers that disagree about the tree.
const MAX_LEVELS: u32 = 8;
const PATIENCE_PER_LEVEL: Duration = Duration::from_millis(400);

/// One worker, in its own words. The counts are since it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerFacts {
    /// Where its peers reach it.
    pub address: Address,
    /// Whether it can serve reads within the staleness bound.
    pub fresh: bool,
    /// The queries that its clients have made.
    pub reads: u64,
    /// The writes that they have committed.
    pub writes: u64,
    /// The memory that its views take.
    pub view_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub workers: Vec<WorkerFacts>,
    pub views: BTreeMap<ReaderId, Usage>,
}

/// Asks a worker for the tally of itself and all below it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Count {
    /// When the survey began, on the log's clock.
    now: i64,
    levels: u32,
}

impl Request for Count {
    const METHOD: &'static str = "worker.count";
    type Reply = Tally;
}

impl Tally {
    fn add(&mut self, other: Tally) {
        self.workers.extend(other.workers);
        for (reader, usage) in other.views {
            self.views.entry(reader).or_default().add(usage);
        }
    }
}

/// The tally of every worker that is up and answers in time.
pub(super) async fn gather(worker: &Gateway) -> Tally {
    let head = worker.stream().head();
    let (placement, now) = (&head.state.placement, head.entry.time);
    let top = placement.top_workers();
    // One level more than there are leaves time for the leaves' own work.
    let levels = top.iter().map(|&top| placement.height(top) + 2).fold(MIN_LEVELS, u32::max);
    ask(worker, placement, top, Count { now, levels }).await
}

pub(super) fn serve(worker: &Gateway) {
    let counter = worker.clone();
    worker.endpoint().serve(move |request| count(counter.clone(), request));
}

async fn count(worker: Gateway, Count { now, levels }: Count) -> Tally {
    let (address, views) = (worker.endpoint().address(), worker.views().usage(now).await);
    let facts = WorkerFacts {
        address: address.clone(),
        fresh: worker.is_fresh(),
        reads: worker.metrics().reads.get(),
        writes: worker.metrics().writes.get(),
        view_bytes: views.values().map(|usage| usage.bytes).sum(),
    };
    let mut tally = Tally { workers: vec![facts], views };
    let placement = worker.stream().head().state.placement.clone();
    if let Some(me) = placement.worker_at(address).filter(|_| levels > 1) {
        let request = Count { now, levels: levels.min(MAX_LEVELS) - 1 };
        tally.add(ask(&worker, &placement, placement.children(me), request).await);
    }
    tally
}

async fn ask(worker: &Gateway, placement: &Placement, peers: &[WorkerId], request: Count) -> Tally {
    let patience = PATIENCE_PER_LEVEL * request.levels;
    let call = |&peer| worker.endpoint().call(placement.address(peer), request, patience);
    let mut tally = Tally::default();
    join_all(peers.iter().map(call)).await.into_iter().flatten().for_each(|part| tally.add(part));
    tally
}

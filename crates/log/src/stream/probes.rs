//! Finds out whether this worker can reach the other workers.
//!
//! The stream does not show that, because a worker that loses its parent turns to the voters. It then
//! looks fresh to all, while its clients' reads of other workers' shards fail.
//!
//! The workers that are up form a ring, and each probes only the next. That is one call a second for
//! each worker in a cluster of any size. However the network splits the workers in two, the ring
//! crosses the split, so some worker finds it. If that one is on the smaller side it is cut off, and is
//! marked down. The ring then closes without it, and the next worker of that side finds the split in turn.
//!
//! The first worker has the jobs that need all the others, so it always tries a few more.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use weir_cluster::{Connectivity, Placement, WorkerId};
use weir_net::{Address, Request};

use super::Shared;
use crate::reach::{Unreached, unreached};

/// How often the next worker is probed, and how long it has to answer.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// So many probes in a row must fail. A worker that has merely died is marked down sooner than that.
/// Counting probes rather than time means that a pause of this process is not blamed on the network.
const FAILURES: u32 = 3;

/// How many others are then tried, to tell one broken link from being cut off.
const OTHERS_TRIED: usize = 8;

/// Asks a worker for a sign of life.
#[derive(Serialize, Deserialize)]
struct Probe;

impl Request for Probe {
    const METHOD: &'static str = "log.probe";
    const CONTROL: bool = true;
    type Reply = ();
}

impl Shared {
    pub(super) fn serve_probes(self: &Arc<Self>) {
        let shared = Arc::downgrade(self);
        self.endpoint.serve(move |Unreached| {
            let shared = shared.upgrade();
            async move {
                let Some(shared) = shared else { return Vec::new() };
                let voters = shared.window.head().state.voters.clone();
                unreached(&shared.endpoint, voters.seats()).await
            }
        });
        self.endpoint.serve(|Probe| std::future::ready(()));
    }

    pub(super) async fn probe_periodically(self: Arc<Self>) {
        let mut failures = 0;
        loop {
            let due = Instant::now() + PROBE_INTERVAL;
            let placement = self.window.head().state.placement.clone();
            let me = placement.worker_at(self.endpoint.address());
            let next = ring_after(&placement, me).next();
            let others = || Vec::from_iter(ring_after(&placement, me).skip(1));
            // One that is down counts if it would be first, or it would come up again at once.
            let is_first = me.is_some_and(|me| placement.up_workers().iter().all(|&up| me <= up));
            let mut connectivity = Connectivity::Good;
            if let Some(next) = next {
                let has_next = self.answers(next).await;
                let is_well = has_next && (!is_first || self.reaches_half(true, &others()).await);
                failures = if is_well { 0 } else { FAILURES.min(failures + 1) };
                if failures == FAILURES {
                    connectivity = match !has_next && self.reaches_half(false, &others()).await {
                        true => Connectivity::Lost(next.clone()),
                        false => Connectivity::CutOff,
                    };
                }
            } else {
                failures = 0;
            }
            self.note_connectivity(connectivity);
            sleep_until(due).await;
        }
    }

    async fn answers(&self, peer: &Address) -> bool {
        self.endpoint.call(peer, Probe, PROBE_INTERVAL).await.is_ok()
    }

    /// Whether this worker, the next if it `has_next`, and those of the `others` that answer are at least half
    /// of them all. It tries a few from all round the ring, and every one only if those leave a doubt.
    async fn reaches_half(&self, has_next: bool, others: &[&Address]) -> bool {
        let is_half = |reached: usize, tried: usize| reached > 0 && reached * 2 >= tried;
        let count = async |step| {
            let answers =
                join_all(others.iter().step_by(step).map(|peer| self.answers(peer))).await;
            let reached = answers.iter().chain([&has_next]).filter(|&&answered| answered).count();
            (reached, is_half(reached, answers.len()))
        };
        if is_half(has_next.into(), others.len()) {
            return true;
        }
        let step = others.len().div_ceil(OTHERS_TRIED).max(1);
        match count(step).await {
            (1.., false) if step > 1 => count(1).await.1,
            (_, is_half) => is_half,
        }
    }

    fn note_connectivity(&self, found: Connectivity) {
        let before = std::mem::replace(&mut self.news.lock().own.connectivity, found.clone());
        match found {
            _ if found == before => {}
            Connectivity::Good => tracing::info!("this worker reaches the other workers again"),
            Connectivity::Lost(peer) => tracing::warn!("this worker cannot reach worker {peer}"),
            Connectivity::CutOff => tracing::warn!("this worker is cut off from the other workers"),
        }
    }
}

/// The other workers that are up, in the order of their ids, starting after `me`.
fn ring_after(placement: &Placement, me: Option<WorkerId>) -> impl Iterator<Item = &Address> {
    let start = me.unwrap_or(WorkerId(0));
    let ring = placement.workers.range(start..).chain(placement.workers.range(..start));
    let others = ring.filter(move |&(&worker, member)| member.up && Some(worker) != me);
    others.map(|(_, member)| &member.address)
}

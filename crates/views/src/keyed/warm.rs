//! Warms a reader that is about to replace another, with the keys that the other holds.
//!
//! Each worker warms its own lanes, so every key ends up wherever it was held before. It only saves
//! misses: a worker that is slow or gone is not waited for.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use weir_net::Request;
use weir_types::{Position, ReaderId};

use super::Keyed;
use super::lane::Lane;

/// A replacement takes over after this long, however warm it is.
const PATIENCE: Duration = Duration::from_secs(20);
const KEYS_AT_ONCE: usize = 32;
/// Each batch of fills is followed by a rest this many times as long as it took.
const REST_PER_BATCH: u32 = 2;
/// The second round is for the keys that became hot during the first.
const ROUNDS: usize = 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Warm {
    old: ReaderId,
    new: ReaderId,
    /// A position at which the new reader's indexes are complete.
    since: Position,
}

impl Request for Warm {
    const METHOD: &'static str = "views.warm";
    type Reply = ();
}

impl Keyed {
    /// Has every worker fill for `new` the keys that it holds for `old`.
    pub async fn warm_everywhere(&self, old: ReaderId, new: ReaderId) {
        let (stream, endpoint) = (&self.context.stream, &self.context.endpoint);
        let head = stream.head();
        let (placement, request) = (&head.state.placement, Warm { old, new, since: head.position });
        let warm = async |&worker| {
            let gone = async {
                while stream.head().state.placement.is_up(worker) {
                    sleep(Duration::from_millis(200)).await;
                }
            };
            tokio::select! {
                biased;
                _ = endpoint.call(placement.address(worker), request, PATIENCE) => {}
                () = gone => {}
            }
        };
        join_all(placement.up_workers().iter().map(warm)).await;
    }

    pub(super) async fn warm(&self, request: Warm) {
        let _ =
            timeout(PATIENCE, join_all(self.lanes.iter().map(|lane| warm(lane, request)))).await;
    }
}

async fn warm(lane: &Arc<Lane>, Warm { old, new, since }: Warm) {
    for _ in 0..ROUNDS {
        for keys in lane.cold_keys(old, new, since).await.chunks(KEYS_AT_ONCE) {
            let began = Instant::now();
            if !lane.fill(new, keys).await {
                return;
            }
            sleep(began.elapsed() * REST_PER_BATCH).await;
        }
    }
}

//! Carries a graph's upqueries to the store. Every upquery comes back: answered, or to be retried.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use weir_dataflow::{Graph, Upquery, UpqueryId};
use weir_plan::{Found, Target};
use weir_planted::Bug;
use weir_store::Priority;
use weir_types::{Error, Lease, Position, Result};

use crate::context::Context;

/// Upqueries that travel together are answered together, so this bounds who waits for a slow one.
const BATCH: usize = 64;
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A graph may keep a row at a leaf, in a join and in an answer.
const ROW_COPIES: usize = 3;

pub struct Upqueries {
    context: Context,
    in_flight: JoinSet<Replies>,
    sent: BTreeMap<u64, Instant>,
    next_batch: u64,
}

/// What became of one batch.
pub struct Replies {
    batch: u64,
    ids: Vec<UpqueryId>,
    found: Result<Vec<Found>>,
    _lease: Lease,
}

impl Upqueries {
    pub fn new(context: Context) -> Self {
        Self { context, in_flight: JoinSet::new(), sent: BTreeMap::new(), next_batch: 0 }
    }

    /// Sends upqueries that were taken from a graph together, and so share a position.
    pub fn send(&mut self, upqueries: Vec<Upquery>, priority: Priority) {
        if upqueries.is_empty() {
            return;
        }
        // Batch by where the shard is, so that a dead peer delays only what it was needed for.
        let placement = self.context.placement();
        let mut batches = BTreeMap::<_, Vec<Upquery>>::new();
        for upquery in upqueries {
            let Target::Key(key) = &upquery.lookup.target else {
                self.spawn(vec![upquery], Priority::Scan);
                continue;
            };
            let shard = key.shard(placement.shard_count());
            let is_local =
                placement.live_replicas(shard).any(|worker| self.context.is_me(&placement, worker));
            let batch =
                batches.entry(placement.shard_home(shard).filter(|_| !is_local)).or_default();
            batch.push(upquery);
            if batch.len() == BATCH {
                self.spawn(std::mem::take(batch), priority);
            }
        }
        for batch in batches.into_values().filter(|batch| !batch.is_empty()) {
            self.spawn(batch, priority);
        }
    }

    fn spawn(&mut self, upqueries: Vec<Upquery>, priority: Priority) {
        let (batch, at) = (self.next_batch, upqueries[0].at);
        self.next_batch += 1;
        self.sent.insert(batch, Instant::now());
        let (ids, lookups) =
            upqueries.into_iter().map(|upquery| (upquery.id, upquery.lookup)).unzip();
        let (shards, mut lease) =
            (self.context.shards.clone(), self.context.config.replies.lease());
        self.in_flight.spawn(async move {
            let found = shards
                .lookup_within(misplaced(at).unwrap_or(at), lookups, priority, |bytes| {
                    lease.grow(bytes * ROW_COPIES)
                })
                .await;
            if let Err(error) = &found {
                tracing::debug!(%error, "an upquery failed");
                sleep(RETRY_AFTER).await;
            }
            Replies { batch, ids, found, _lease: lease }
        });
    }

    /// The next batch to come back. Waits for ever if none is out. Safe to cancel.
    pub async fn next(&mut self) -> Replies {
        match self.in_flight.join_next().await {
            Some(Ok(replies)) => {
                self.sent.remove(&replies.batch);
                replies
            }
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => std::future::pending().await,
        }
    }

    /// A batch that has come back already.
    pub fn ready(&mut self) -> Option<Replies> {
        self.next().now_or_never()
    }

    /// How long the oldest batch has been out.
    pub fn longest_wait(&self) -> Duration {
        self.sent.values().next().map_or(Duration::ZERO, Instant::elapsed)
    }
}

/// Where a planted bug reads a fill that belongs `at`.
fn misplaced(at: Position) -> Option<Position> {
    let late = Bug::RepeatChangeAfterFill.is_planted().then(|| at.next());
    late.or_else(|| Bug::SkipChangeAfterFill.is_planted().then(|| Position(at.0 - 1)))
}

impl Replies {
    /// How many rows and groups came back.
    pub fn size(&self) -> usize {
        self.found.iter().flatten().map(|found| found.rows.len() + found.groups.len()).sum()
    }

    /// Gives the replies to the graph that asked. If there are none, it will ask again.
    pub fn deliver(self, graph: &mut Graph) -> Result<(), Error> {
        match self.found {
            Ok(found) => {
                graph.reply_all(self.ids.into_iter().zip(found));
                Ok(())
            }
            Err(error) => {
                self.ids.into_iter().for_each(|id| graph.retry(id));
                Err(error)
            }
        }
    }
}

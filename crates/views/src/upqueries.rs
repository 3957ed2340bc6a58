//! Carries a graph's upqueries to the store. Every upquery comes back: answered, or to be retried.
//!
//! Those that this worker's own store can answer in a few rows are answered on the graph's task, so a
//! miss that takes several rounds of them passes through no queue. They share the thread with reads,
//! so they are served a turn at a time, and cold ones mostly when no others are waiting.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::FutureExt;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};
use weir_dataflow::{Graph, Upquery, UpqueryId};
use weir_plan::{Found, Target};
use weir_planted::Bug;
use weir_store::{Deferred, Page, Priority};
use weir_types::{Error, Lease, Position, Result};

use crate::context::Context;

/// Upqueries that travel together are answered together, so this bounds who waits for a slow one.
const BATCH: usize = 64;
/// How many are answered here at a time. Their replies go through the graph together.
const LOCAL_BATCH: usize = 16;
/// A turn lasts half as long as the other tasks took since the last, within these bounds.
const SHORTEST_TURN: Duration = Duration::from_micros(500);
const LONGEST_TURN: Duration = Duration::from_millis(5);
/// One batch in this many is of cold ones, however many others wait, so that none starves.
const FAIR_BATCH: u64 = 4;
/// When more than this many wait here, some key is fanning out, and the rest of them rank as cold.
const MAX_URGENT: usize = 1024;
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A graph may keep a row at a leaf, in a join and in an answer.
const ROW_COPIES: usize = 3;

pub struct Upqueries {
    context: Context,
    urgent: VecDeque<Upquery>,
    cold: VecDeque<Upquery>,
    /// `None` between turns.
    turn_ends: Option<Instant>,
    local_batches: u64,
    in_flight: JoinSet<(u64, Replies)>,
    sent: BTreeMap<u64, Instant>,
    next_batch: u64,
}

/// What became of one batch.
pub struct Replies {
    /// The rank of the upqueries, which those that follow from them inherit.
    pub priority: Priority,
    ids: Vec<UpqueryId>,
    found: Result<Vec<Found>>,
    _lease: Option<Lease>,
}

impl Upqueries {
    pub fn new(context: Context) -> Self {
        Self {
            context,
            urgent: VecDeque::new(),
            cold: VecDeque::new(),
            turn_ends: None,
            local_batches: 0,
            in_flight: JoinSet::new(),
            sent: BTreeMap::new(),
            next_batch: 0,
        }
    }

    /// Takes upqueries from a graph. They set off when [`next`](Self::next) is awaited.
    pub fn send(&mut self, upqueries: Vec<Upquery>, priority: Priority) {
        for upquery in upqueries {
            if let Target::Shard(_) = upquery.lookup.target {
                self.spawn(vec![upquery], None, Priority::Scan);
            } else if priority < Priority::Cold && self.urgent.len() < MAX_URGENT {
                self.urgent.push_back(upquery);
            } else {
                self.cold.push_back(upquery);
            }
        }
    }

    /// Answers a batch from this worker's store, and dispatches those that it cannot answer at once.
    fn answer_here(&mut self) -> Option<Replies> {
        self.turn_ends.get_or_insert_with(|| Instant::now() + SHORTEST_TURN);
        self.local_batches += 1;
        let is_owed = self.local_batches.is_multiple_of(FAIR_BATCH) && !self.cold.is_empty();
        let (queue, priority) = match self.urgent.is_empty() || is_owed {
            true => (&mut self.cold, Priority::Cold),
            false => (&mut self.urgent, Priority::Miss),
        };
        let (mut ids, mut found, mut large, mut others) = (vec![], vec![], vec![], vec![]);
        for upquery in queue.drain(..queue.len().min(LOCAL_BATCH)) {
            let at = misplaced(upquery.at).unwrap_or(upquery.at);
            match self.context.shards.try_lookup(at, &upquery.lookup, priority) {
                Ok(rows) => {
                    ids.push(upquery.id);
                    found.push(rows);
                }
                Err(Deferred::Large(first)) => large.push((upquery, first)),
                Err(Deferred::NotAtHand) => others.push(upquery),
            }
        }
        for (upquery, first) in large {
            self.spawn(vec![upquery], Some(first), priority);
        }
        self.dispatch(others, priority);
        (!ids.is_empty()).then_some(Replies { priority, ids, found: Ok(found), _lease: None })
    }

    /// Batches by where the shard is, so that a dead peer delays only what it was needed for.
    fn dispatch(&mut self, upqueries: Vec<Upquery>, priority: Priority) {
        if upqueries.is_empty() {
            return;
        }
        let placement = self.context.placement();
        let mut batches = BTreeMap::<_, Vec<Upquery>>::new();
        for upquery in upqueries {
            let shard = upquery.lookup.target.shard(placement.shard_count());
            let place =
                placement.shard_home(shard).filter(|_| !self.context.has(&placement, shard));
            let batch = batches.entry((upquery.at, place)).or_default();
            batch.push(upquery);
            if batch.len() == BATCH {
                self.spawn(std::mem::take(batch), None, priority);
            }
        }
        for batch in batches.into_values().filter(|batch| !batch.is_empty()) {
            self.spawn(batch, None, priority);
        }
    }

    /// Sends upqueries that share a position, or one whose `first` page has been read.
    fn spawn(&mut self, upqueries: Vec<Upquery>, first: Option<Page>, priority: Priority) {
        let (batch, at) = (self.next_batch, upqueries[0].at);
        self.next_batch += 1;
        self.sent.insert(batch, Instant::now());
        let (ids, mut lookups): (_, Vec<_>) =
            upqueries.into_iter().map(|upquery| (upquery.id, upquery.lookup)).unzip();
        let (shards, mut lease) =
            (self.context.shards.clone(), self.context.config.replies.lease());
        self.in_flight.spawn(async move {
            let (at, charge) =
                (misplaced(at).unwrap_or(at), |bytes| lease.grow(bytes * ROW_COPIES));
            let found = match first {
                None => shards.lookup_within(at, lookups, priority, charge).await,
                Some(first) => {
                    let rest =
                        shards.finish_lookup(at, (lookups.remove(0), first), priority, charge);
                    rest.await.map(|found| vec![found])
                }
            };
            if let Err(error) = &found {
                tracing::debug!(%error, "an upquery failed");
                sleep(RETRY_AFTER).await;
            }
            (batch, Replies { priority, ids, found, _lease: Some(lease) })
        });
    }

    /// The next batch to come back. Waits for ever if none is out. Safe to cancel.
    pub async fn next(&mut self) -> Replies {
        let mut joined = self.in_flight.try_join_next();
        while joined.is_none() && !(self.urgent.is_empty() && self.cold.is_empty()) {
            if self.turn_ends.take_if(|ends| Instant::now() >= *ends).is_some() {
                let yielded = Instant::now();
                yield_now().await;
                let turn = (yielded.elapsed() / 2).clamp(SHORTEST_TURN, LONGEST_TURN);
                self.turn_ends = Some(Instant::now() + turn);
                joined = self.in_flight.try_join_next();
            } else if let Some(replies) = self.answer_here() {
                return replies;
            }
        }
        if joined.is_none() {
            self.turn_ends = None;
            joined = self.in_flight.join_next().await;
        }
        match joined {
            Some(Ok((batch, replies))) => {
                self.sent.remove(&batch);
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

    /// Whether the store has a backlog of this graph's: cold upqueries, or a batch out for `long`.
    pub fn is_backlogged(&self, long: Duration) -> bool {
        !self.cold.is_empty() || self.sent.values().next().is_some_and(|at| at.elapsed() >= long)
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

//! Carries a graph's upqueries to the store. Every upquery comes back: answered, or to be retried.
//!
//! Those that this worker's own store can answer in a few rows are answered on the graph's task, so a
//! miss that takes several rounds of them passes through no queue. They share the thread with reads,
//! so they are served a turn at a time, and cold ones mostly when no others are waiting. A long reply
//! is served in slices, likewise.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::FutureExt;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};
use weir_dataflow::{Graph, Upquery, UpqueryId};
use weir_plan::{Found, Reduce, Target};
use weir_planted::Bug;
use weir_store::{Deferred, Page, Priority};
use weir_types::{Error, Lease, Position, Result};

use crate::context::Context;

/// How many upqueries are answered here at a time. Their replies go through the graph together.
const LOCAL_BATCH: usize = 32;
/// Those that must travel are answered together, by one message to each of a few replicas.
const BATCH: usize = 256;
/// About as many rows as go through a graph at once.
const SLICE_ROWS: usize = 128;
/// More batches of cold upqueries would only stand in front of urgent ones at the other workers.
const MAX_COLD_BATCHES: usize = 6;
/// A turn lasts half as long as the other tasks took since the last, within these bounds.
const SHORTEST_TURN: Duration = Duration::from_micros(500);
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// One batch in this many is of cold ones, however many others wait, so that none starves.
const FAIR_BATCH: u64 = 4;
/// When more than this many wait here, some key is fanning out, and the rest of them rank as cold.
const MAX_URGENT: usize = 256;
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A graph may keep a row at a leaf, in a join and in an answer.
const ROW_COPIES: usize = 3;

pub struct Upqueries {
    context: Context,
    urgent: VecDeque<Upquery>,
    cold: VecDeque<Upquery>,
    /// `None` between turns.
    turn_ends: Option<Instant>,
    steps: u64,
    /// Replies that are going into the graph a slice at a time.
    long: VecDeque<Replies>,
    cold_batches: usize,
    in_flight: JoinSet<(u64, Replies)>,
    sent: BTreeMap<u64, Instant>,
    next_batch: u64,
}

/// What became of one batch.
pub struct Replies {
    /// The rank of the upqueries, which those that follow from them inherit.
    pub priority: Priority,
    asked: Vec<Asked>,
    found: Result<Vec<Found>>,
    /// Whether more is to come for the same upquery.
    is_part: bool,
    _lease: Option<Lease>,
}

#[derive(Clone, Copy)]
struct Asked {
    id: UpqueryId,
    /// Whether its reply may be given in parts.
    is_divisible: bool,
}

impl Upqueries {
    pub fn new(context: Context) -> Self {
        Self {
            context,
            urgent: VecDeque::new(),
            cold: VecDeque::new(),
            turn_ends: None,
            steps: 0,
            long: VecDeque::new(),
            cold_batches: 0,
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

    /// Whether there is something to do that needs no waiting.
    fn has_work(&self) -> bool {
        !self.urgent.is_empty() || !self.long.is_empty() || self.may_start_cold()
    }

    fn may_start_cold(&self) -> bool {
        !self.cold.is_empty() && self.cold_batches < MAX_COLD_BATCHES
    }

    /// Does a little of that. Urgent upqueries mostly go first, and the rest is done by turns.
    fn work(&mut self) -> Option<Replies> {
        self.steps += 1;
        let is_owed = self.steps.is_multiple_of(FAIR_BATCH);
        let (cold, long) = (self.may_start_cold(), !self.long.is_empty());
        if !self.urgent.is_empty() && !(is_owed && (cold || long)) {
            self.answer_here(Priority::Miss)
        } else if cold && !(long && (self.steps / FAIR_BATCH).is_multiple_of(2)) {
            self.answer_here(Priority::Cold)
        } else {
            self.long.pop_front().map(|replies| self.slice(replies))
        }
    }

    /// As much of `replies` as a graph should take at once. The rest waits its turn.
    fn slice(&mut self, mut replies: Replies) -> Replies {
        let Some(slice) = replies.split_off_slice() else { return replies };
        self.long.push_back(replies);
        slice
    }

    /// Answers a batch from this worker's store, and dispatches those that it cannot answer at once.
    fn answer_here(&mut self, priority: Priority) -> Option<Replies> {
        let queue = if priority == Priority::Cold { &mut self.cold } else { &mut self.urgent };
        let (mut asked, mut found, mut large) = (vec![], vec![], None);
        let (mut others, mut rows) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for upquery in std::iter::from_fn(|| queue.pop_front()).take(BATCH) {
            let at = misplaced(upquery.at).unwrap_or(upquery.at);
            match self.context.shards.try_lookup(at, &upquery.lookup, priority) {
                Ok(reply) => {
                    rows += size(&reply);
                    asked.push(Asked::of(&upquery));
                    found.push(reply);
                }
                Err(Deferred::Large(first)) => {
                    large = Some((upquery, *first));
                    break;
                }
                Err(Deferred::NotAtHand) => others.entry(upquery.at).or_default().push(upquery),
            }
            if rows >= SLICE_ROWS || asked.len() == LOCAL_BATCH {
                break;
            }
        }
        if let Some((upquery, first)) = large {
            self.spawn(vec![upquery], Some(first), priority);
        }
        others.into_values().for_each(|batch| self.spawn(batch, None, priority));
        let replies = Replies { priority, asked, found: Ok(found), is_part: false, _lease: None };
        (!replies.asked.is_empty()).then(|| self.slice(replies))
    }

    /// Sends upqueries that share a position, or one whose `first` page has been read.
    fn spawn(&mut self, upqueries: Vec<Upquery>, first: Option<Page>, priority: Priority) {
        let (batch, at) = (self.next_batch, upqueries[0].at);
        self.next_batch += 1;
        self.sent.insert(batch, Instant::now());
        self.cold_batches += usize::from(priority == Priority::Cold);
        let (asked, mut lookups): (_, Vec<_>) =
            upqueries.into_iter().map(|upquery| (Asked::of(&upquery), upquery.lookup)).unzip();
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
            (batch, Replies { priority, asked, found, is_part: false, _lease: Some(lease) })
        });
    }

    /// The next batch to come back. Waits for ever if none is out. Safe to cancel.
    pub async fn next(&mut self) -> Replies {
        loop {
            if self.turn_ends.take_if(|ends| Instant::now() >= *ends).is_some() {
                let yielded = Instant::now();
                yield_now().await;
                let turn = (yielded.elapsed() / 2).clamp(SHORTEST_TURN, LONGEST_TURN);
                self.turn_ends = Some(Instant::now() + turn);
            }
            let mut joined = self.in_flight.try_join_next();
            if joined.is_none() && !self.has_work() {
                self.turn_ends = None;
                joined = self.in_flight.join_next().await;
                if joined.is_none() {
                    return std::future::pending().await;
                }
            }
            self.turn_ends.get_or_insert_with(|| Instant::now() + SHORTEST_TURN);
            match joined {
                Some(Ok((batch, replies))) => {
                    self.sent.remove(&batch);
                    self.cold_batches -= usize::from(replies.priority == Priority::Cold);
                    return self.slice(replies);
                }
                Some(Err(error)) if error.is_panic() => {
                    std::panic::resume_unwind(error.into_panic())
                }
                Some(Err(_)) => return std::future::pending().await,
                None if let Some(replies) = self.work() => return replies,
                None => {}
            }
        }
    }

    /// A batch that has come back already.
    pub fn ready(&mut self) -> Option<Replies> {
        // A turn that has run out stays so, for whoever next has time to yield.
        self.turn_ends
            .is_none_or(|ends| Instant::now() < ends)
            .then(|| self.next().now_or_never())?
    }

    /// Whether the store has a backlog of this graph's: cold upqueries, or a batch out for `long`.
    pub fn is_backlogged(&self, long: Duration) -> bool {
        !self.cold.is_empty()
            || !self.long.is_empty()
            || self.sent.values().next().is_some_and(|at| at.elapsed() >= long)
    }
}

/// Where a planted bug reads a fill that belongs `at`.
fn misplaced(at: Position) -> Option<Position> {
    let late = Bug::RepeatChangeAfterFill.is_planted().then(|| at.next());
    late.or_else(|| Bug::SkipChangeAfterFill.is_planted().then(|| Position(at.0 - 1)))
}

fn size(found: &Found) -> usize {
    found.rows.len() + found.groups.len()
}

impl Asked {
    fn of(upquery: &Upquery) -> Asked {
        let is_first_rows = matches!(upquery.lookup.selection.reduce, Reduce::First { .. });
        Asked { id: upquery.id, is_divisible: !is_first_rows }
    }
}

impl Replies {
    /// How many rows and groups came back.
    pub fn size(&self) -> usize {
        self.found.iter().flatten().map(size).sum()
    }

    /// Takes out about [`SLICE_ROWS`], unless those would be all. Whole shards are not sliced.
    fn split_off_slice(&mut self) -> Option<Replies> {
        let found = self.found.as_mut().ok().filter(|_| self.priority != Priority::Scan)?;
        let (last, is_divisible) = (found.last_mut()?, self.asked.last()?.is_divisible);
        let (asked, found, is_part) = if is_divisible && size(last) > SLICE_ROWS {
            let rows = last.rows.split_off(last.rows.len().saturating_sub(SLICE_ROWS));
            let groups = last.groups.split_off(last.groups.len().saturating_sub(SLICE_ROWS));
            let part = Found { rows, groups, errors: Vec::new() };
            (self.asked[self.asked.len() - 1..].to_vec(), vec![part], true)
        } else {
            let mut rows = 0;
            let earlier = found.iter().rposition(|reply| {
                rows += size(reply);
                rows > SLICE_ROWS
            })?;
            let from = Some((earlier + 1).min(found.len() - 1)).filter(|&from| from > 0)?;
            (self.asked.split_off(from), found.split_off(from), false)
        };
        Some(Replies { priority: self.priority, asked, found: Ok(found), is_part, _lease: None })
    }

    /// Gives the replies to the graph that asked. If there are none, it will ask again.
    pub fn deliver(self, graph: &mut Graph) -> Result<(), Error> {
        let ids = self.asked.into_iter().map(|asked| asked.id);
        match self.found {
            Ok(parts) if self.is_part => {
                ids.zip(parts).for_each(|(id, part)| graph.reply_in_part(id, part));
            }
            Ok(found) => graph.reply_all(ids.zip(found)),
            Err(error) => {
                ids.for_each(|id| graph.retry(id));
                return Err(error);
            }
        }
        Ok(())
    }
}

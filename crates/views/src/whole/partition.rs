//! A feed: one worker's copy of some shards of a whole view.
//!
//! Its graph is like any other, keyed by shard number, so it is incomplete while a join partner is
//! on its way. The merge needs positions at which *all* feeds were complete, and they do not talk to
//! each other. So each, after a run of entries, waits for its replies; and each ends its runs at the
//! roundest position in reach. Feeds that are caught up are exact at every position, and feeds that
//! are `n` behind still meet at every multiple of `2n`.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use weir_dataflow::{Graph, OutputId};
use weir_log::Step;
use weir_plan::{Flow, Operator};
use weir_store::Priority;
use weir_types::{Key, Position, ReaderId, ShardId};

use super::bulletin::{Bag, Bulletin, Exact, FeedId, Snapshot, lines};
use super::courier::Courier;
use crate::{context::Context, metrics::Share, upqueries::Upqueries};

/// How long to wait for replies before moving on incomplete. A first build takes far longer, and
/// must not let the stream or the store's snapshots slip away meanwhile.
const PATIENCE: Duration = Duration::from_millis(250);
/// Rows that are too many to handle on a thread that serves reads.
pub const HEAVY_ROWS: usize = 2000;

pub struct Feed {
    pub id: FeedId,
    reader: ReaderId,
    told: Mutex<Told>,
}

/// The sum of the bulletins so far.
struct Told {
    number: u64,
    /// Where `contents` is exact. `None` until the first build ends.
    exact: Option<(Position, Position)>,
    contents: BTreeMap<ShardId, Bag>,
    /// Shards gone from `contents` since the last bulletin.
    retired: Vec<ShardId>,
}

impl Feed {
    pub fn new(id: FeedId, reader: ReaderId, shards: &BTreeSet<ShardId>) -> Arc<Self> {
        let contents = shards.iter().map(|&shard| (shard, Bag::default())).collect();
        Arc::new(Self {
            id,
            reader,
            told: Mutex::new(Told { number: 0, exact: None, contents, retired: Vec::new() }),
        })
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.told.lock().contents.keys().copied().collect()
    }

    pub fn retire(&self, shard: ShardId) {
        let mut told = self.told.lock();
        told.contents.remove(&shard);
        told.retired.push(shard);
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        let told = self.told.lock();
        let (since, upto) = told.exact?;
        let changes = told
            .contents
            .iter()
            .flat_map(|(&shard, bag)| bag.iter().map(move |(line, n)| (shard, line, n)));
        let exact = Exact { since, upto, changes: changes.collect() };
        Some(Snapshot {
            number: told.number,
            shards: told.contents.keys().copied().collect(),
            exact,
        })
    }

    /// Keeps the feed's shards up to date from `step` on. Returns if the stream leaves it behind.
    pub async fn run(
        self: Arc<Self>,
        context: Context,
        courier: Arc<Courier>,
        step: Arc<Step>,
        flow: Vec<Arc<Operator>>,
    ) {
        let partitions = Arc::new(Mutex::new(Partitions::new(
            &step,
            &flow,
            self.shards(),
            context.config.fuse_bytes,
        )));
        let mut upqueries = Upqueries::new(context.clone());
        let mut bytes = Share::of(&context.metrics.whole_bytes);
        let mut move_on = Instant::now() + PATIENCE;
        loop {
            let (position, is_exact) = {
                let mut partitions = partitions.lock();
                partitions.note_if_exact();
                if let Some(bulletin) = self.tell(&context, &mut partitions) {
                    courier.post(vec![bulletin]);
                }
                let priority =
                    if partitions.exact_at.is_some() { Priority::Miss } else { Priority::Scan };
                upqueries.send(partitions.graph.take_upqueries(), priority);
                bytes.set(partitions.graph.stats().bytes);
                (partitions.graph.position(), partitions.is_exact())
            };
            let is_waiting = !is_exact && Instant::now() < move_on;
            let partitions = partitions.clone();
            tokio::select! {
                biased;
                steps = context.stream.after(position), if !is_waiting => {
                    let Ok(mut steps) = steps else { return };
                    let stop = roundest(position, steps.last().map_or(position, |step| step.position));
                    steps.retain(|step| step.position <= stop);
                    let heavy = steps.iter().map(|step| step.entry.changes.len()).sum::<usize>() > HEAVY_ROWS;
                    context.compute(heavy, move || partitions.lock().advance(&steps)).await;
                    move_on = Instant::now() + PATIENCE;
                }
                replies = upqueries.next() => {
                    let heavy = replies.size() > HEAVY_ROWS;
                    // A failed upquery is asked again, and nobody is waiting to be told of it.
                    let _ = context.compute(heavy, move || replies.deliver(&mut partitions.lock().graph)).await;
                }
                () = sleep_until(move_on), if is_waiting => {}
            }
            tokio::task::yield_now().await;
        }
    }

    /// Turns what the partitions have noted into the next bulletin.
    fn tell(&self, context: &Context, partitions: &mut Partitions) -> Option<Bulletin> {
        let last = partitions.noted.last().map(|exact| (exact.since, exact.upto))?;
        let mut exacts = std::mem::take(&mut partitions.noted);
        let mut told = self.told.lock();
        for (shard, line, diff) in exacts.iter().flat_map(|exact| &exact.changes) {
            if let Some(contents) = told.contents.get_mut(shard) {
                contents.add(line.clone(), *diff);
            }
        }
        // No merger follows a feed before it has had a snapshot, so the first build is not sent twice.
        if told.exact.replace(last).is_none() {
            exacts.clear();
        }
        told.number += 1;
        let retired = std::mem::take(&mut told.retired);
        retired.iter().for_each(|&shard| partitions.retire(shard));
        let from = context.endpoint.address().clone();
        Some(Bulletin {
            reader: self.reader,
            feed: self.id,
            from,
            number: told.number,
            retired,
            exacts,
        })
    }
}

/// The graph of a feed, and where it has been exact since the last bulletin.
struct Partitions {
    graph: Graph,
    outputs: Vec<OutputId>,
    shards: Vec<(ShardId, Key)>,
    exact_at: Option<Position>,
    noted: Vec<Exact>,
}

impl Partitions {
    fn new(step: &Step, flow: &[Arc<Operator>], shards: Vec<ShardId>, fuse_bytes: usize) -> Self {
        let mut graph =
            Graph::new(step.position, step.entry.time, step.state.placement.shard_count())
                .with_fuse(fuse_bytes);
        let outputs: Vec<_> = flow.iter().map(|partition| graph.add(partition, &[])).collect();
        let shards: Vec<_> =
            shards.into_iter().map(|shard| (shard, Flow::shard_key(shard))).collect();
        for (_, key) in &shards {
            outputs.iter().for_each(|&output| graph.watch(output, key));
        }
        Self { graph, outputs, shards, exact_at: None, noted: Vec::new() }
    }

    fn is_exact(&self) -> bool {
        self.exact_at == Some(self.graph.position())
    }

    fn advance(&mut self, steps: &[Arc<Step>]) {
        for step in steps {
            self.graph.advance(
                step.position,
                step.entry.time,
                &step.entry.changes,
                &step.state.catalog,
            );
            self.note_if_exact();
        }
    }

    fn note_if_exact(&mut self) {
        self.graph.take_completed();
        let is_complete = |(_, key): &(ShardId, Key)| {
            self.outputs.iter().all(|&output| self.graph.is_complete(output, key))
        };
        if self.is_exact() || !self.shards.iter().all(is_complete) {
            return;
        }
        let mut changes = Vec::new();
        for (shard, key) in &self.shards {
            for (partition, &output) in self.outputs.iter().enumerate() {
                let delta = self.graph.take_delta(output, key);
                changes.extend(lines(partition, delta).map(|(line, diff)| (*shard, line, diff)));
            }
        }
        let position = self.graph.position();
        self.exact_at = Some(position);
        match self.noted.last_mut() {
            Some(last) if changes.is_empty() && last.upto.next() == position => {
                last.upto = position
            }
            _ => self.noted.push(Exact { since: position, upto: position, changes }),
        }
    }

    fn retire(&mut self, retired: ShardId) {
        for (_, key) in self.shards.extract_if(.., |(shard, _)| *shard == retired) {
            self.outputs.iter().for_each(|&output| self.graph.unwatch(output, &key));
        }
    }
}

/// The position after `from`, and no later than `to`, that is a multiple of the greatest power of two.
fn roundest(from: Position, to: Position) -> Position {
    match (from.0 ^ to.0).checked_ilog2() {
        Some(first_difference) => Position(to.0 >> first_difference << first_difference),
        None => to,
    }
}

#[test]
fn the_roundest_position_has_the_most_trailing_zeros() {
    for from in 0..70u64 {
        for to in from + 1..70 {
            let expected = (from + 1..=to).max_by_key(|n| n.trailing_zeros()).unwrap();
            assert_eq!(roundest(Position(from), Position(to)), Position(expected));
        }
    }
}

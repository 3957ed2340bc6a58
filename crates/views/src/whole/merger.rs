//! A merger: gathers the feeds of one whole view, and computes the rest of it.
//!
//! It starts from nothing and learns of each feed from its bulletins, so any worker can become one.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use weir_dataflow::{Delta, Graph, OutputId};
use weir_log::Step;
use weir_net::Request;
use weir_plan::{Changes, Operator, Reader};
use weir_types::{Key, Position, ReaderId};

use super::bulletin::{Bulletin, FeedId, Line, Resend, Snapshot};
use super::footprint::{Footprint, Oversized};
use super::{exchange::Exchange, partition::HEAVY_ROWS, shelf::Shelf};
use crate::{Answer, Paging, combine, context::Context};

/// Bulletins kept for one feed while an earlier one, or its snapshot, is awaited.
const MAX_EARLY: usize = 4096;
const RESEND_TIMEOUT: Duration = Duration::from_secs(30);
/// A feed that is silent for this long is forgotten. If it speaks again it sends a snapshot.
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// How long a read waits here for its floor, before its gateway decides what to do.
const READ_PATIENCE: Duration = Duration::from_millis(500);
/// How often to see whether a result that was too large for the shelf has shrunk.
const REMEASURE_AFTER: Duration = Duration::from_secs(5);
/// Answers kept for keys that were read, on top of the view itself.
const CACHE_BYTES: usize = 4 << 20;

/// Reads keys of a whole view at a merger. No answer means that it has none at the floor yet.
#[derive(Serialize, Deserialize)]
pub struct ReadMerged {
    pub reader: ReaderId,
    pub keys: Vec<Key>,
    pub paging: Option<Paging>,
    pub floor: Position,
}

impl Request for ReadMerged {
    const METHOD: &'static str = "views.read_merged";
    type Reply = Option<Answer>;
}

pub struct Merger {
    reader: ReaderId,
    is_keyed: bool,
    merged: Mutex<Merged>,
    /// `None` until every shard has been heard from.
    position: watch::Sender<Option<Position>>,
}

struct Merged {
    graph: Graph,
    output: OutputId,
    /// What reads have added to the graph since it was last trimmed.
    cached_bytes: usize,
    /// Just before here the graph passed over positions. A row may have changed there and changed
    /// back, so no answer is known to be true any earlier.
    unbroken_since: Position,
    reads_clock: bool,
}

impl Merged {
    /// The answer, unless the graph has made too many rows to keep.
    fn read(&mut self, keys: &[Key]) -> Option<Answer> {
        let before = self.graph.stats().bytes;
        let read = |key| {
            self.graph.pin(self.output, key);
            let answer = self.graph.read(self.output, key).expect("a merge has no holes");
            self.graph.unpin(self.output, key);
            Answer { since: answer.since.max(self.unbroken_since), ..answer }
        };
        let answer = combine(keys.iter().map(read).collect()).expect("a graph has one position");
        self.graph.take_completed();
        self.cached_bytes += self.graph.stats().bytes.saturating_sub(before);
        if self.cached_bytes > CACHE_BYTES && keys != [Key::EMPTY] {
            self.graph.evict_to(0);
            self.cached_bytes = 0;
        }
        (!self.graph.has_overflowed()).then_some(answer)
    }

    fn advance(&mut self, step: &Step, lines: Vec<(Line, i64)>, steady_since: Position) {
        let steady_since = if self.reads_clock { step.position } else { steady_since };
        if steady_since > self.graph.position().next() {
            self.unbroken_since = steady_since;
        }
        let mut deltas = BTreeMap::<usize, Delta>::new();
        for ((partition, outcome), diff) in lines {
            let delta = deltas.entry(partition).or_default();
            match outcome {
                Ok(row) => delta.rows.push((row, diff)),
                Err(error) => delta.errors.push((error, diff)),
            }
        }
        deltas.into_iter().for_each(|(partition, delta)| self.graph.feed(partition, delta));
        self.graph.advance(
            step.position,
            step.entry.time,
            &Changes::default(),
            &step.state.catalog,
        );
    }
}

impl Merger {
    pub fn new(reader: &Reader, merge: &Arc<Operator>, context: &Context) -> Arc<Self> {
        let shard_count = context.placement().shard_count();
        let mut graph =
            Graph::new(Position(0), 0, shard_count).with_fuse(context.config.fuse_bytes);
        let output = graph.add(merge, &reader.order);
        let reads_clock = merge.operators().any(|operator| matches!(operator, Operator::Window(_)));
        let merged =
            Merged { graph, output, cached_bytes: 0, unbroken_since: Position(0), reads_clock };
        Arc::new(Self {
            reader: reader.id,
            is_keyed: !reader.key.is_empty(),
            merged: Mutex::new(merged),
            position: watch::Sender::new(None),
        })
    }

    pub async fn read(&self, keys: &[Key], floor: Position) -> Option<Answer> {
        let mut position = self.position.subscribe();
        timeout(READ_PATIENCE, position.wait_for(|&at| at >= Some(floor))).await.ok()?.ok()?;
        self.merged.lock().read(keys)
    }

    pub async fn run(
        self: Arc<Self>,
        context: Context,
        shelf: Arc<Shelf>,
        inbox: mpsc::Receiver<Bulletin>,
    ) {
        let Err(Oversized) = self.merge(context, &shelf, inbox).await;
        shelf.give_up(self.reader);
    }

    async fn merge(
        self: &Arc<Self>,
        context: Context,
        shelf: &Shelf,
        inbox: mpsc::Receiver<Bulletin>,
    ) -> Result<Infallible, Oversized> {
        let exchange = Exchange::new(context.placement().shard_count());
        let mut inlets = Inlets {
            context: context.clone(),
            inbox,
            exchange,
            feeds: BTreeMap::new(),
            resends: JoinSet::new(),
        };
        let mut footprint = Footprint::new(&context, self.reader);
        let mut measure_at = Instant::now();
        let mut lines = Vec::new();
        loop {
            inlets.gather().await;
            footprint.set(inlets.exchange.bytes() + self.merged.lock().graph.stats().bytes)?;
            let Some((position, more)) = inlets.exchange.advance() else { continue };
            lines.extend(more);
            // The entry gives the time. If it has left the window, a later one will do.
            let Some(step) = step_at(&context, position).await else { continue };
            let (merger, lines) = (self.clone(), std::mem::take(&mut lines));
            let steady_since = inlets.exchange.steady_since();
            context
                .compute(lines.len() > HEAVY_ROWS, move || {
                    merger.merged.lock().advance(&step, lines, steady_since)
                })
                .await;
            let mut merged = self.merged.lock();
            if merged.graph.has_overflowed() {
                return Err(Oversized);
            }
            self.position.send_replace(Some(position));
            if self.is_keyed || Instant::now() < measure_at {
                shelf.announce(self.reader, position);
            } else if !shelf.publish(self.reader, merged.read(&[Key::EMPTY]).ok_or(Oversized)?) {
                measure_at = Instant::now() + REMEASURE_AFTER;
            }
        }
    }
}

async fn step_at(context: &Context, position: Position) -> Option<Arc<Step>> {
    context.stream.after(Position(position.0.checked_sub(1)?)).await.ok()?.into_iter().next()
}

/// Puts each feed's bulletins back in order for the exchange, and repairs what is lost.
struct Inlets {
    context: Context,
    inbox: mpsc::Receiver<Bulletin>,
    exchange: Exchange,
    feeds: BTreeMap<FeedId, Inlet>,
    resends: JoinSet<(FeedId, Option<Snapshot>)>,
}

struct Inlet {
    heard: Instant,
    early: BTreeMap<u64, Bulletin>,
    awaits_snapshot: bool,
}

impl Inlets {
    /// Waits for news, and takes all that there is.
    async fn gather(&mut self) {
        let mut bulletins = Vec::new();
        tokio::select! {
            biased;
            Some(Ok((feed, snapshot))) = self.resends.join_next() => self.adopt(feed, snapshot),
            1.. = self.inbox.recv_many(&mut bulletins, MAX_EARLY) => {}
            else => std::future::pending().await,
        }
        bulletins.into_iter().for_each(|bulletin| self.receive(bulletin));
        let is_gone = |_: &FeedId, inlet: &mut Inlet| {
            !inlet.awaits_snapshot && inlet.heard.elapsed() > FORGET_AFTER
        };
        for (feed, _) in self.feeds.extract_if(.., is_gone) {
            self.exchange.forget(feed);
        }
    }

    fn receive(&mut self, bulletin: Bulletin) {
        let (feed, from) = (bulletin.feed, bulletin.from.clone());
        let new =
            || Inlet { heard: Instant::now(), early: BTreeMap::new(), awaits_snapshot: false };
        let inlet = self.feeds.entry(feed).or_insert_with(new);
        inlet.heard = Instant::now();
        inlet.early.insert(bulletin.number, bulletin);
        if inlet.early.len() > MAX_EARLY {
            inlet.early.pop_first();
        }
        inlet.drain(feed, &mut self.exchange);
        if !inlet.early.is_empty() && !inlet.awaits_snapshot {
            inlet.awaits_snapshot = true;
            let endpoint = self.context.endpoint.clone();
            self.resends.spawn(async move {
                (feed, endpoint.call(&from, Resend(feed), RESEND_TIMEOUT).await.ok().flatten())
            });
        }
    }

    fn adopt(&mut self, feed: FeedId, snapshot: Option<Snapshot>) {
        let inlet =
            self.feeds.get_mut(&feed).expect("a feed is kept while its snapshot is awaited");
        inlet.awaits_snapshot = false;
        let is_news = |snapshot: &Snapshot| {
            self.exchange.expects(feed).is_none_or(|next| next <= snapshot.number)
        };
        if let Some(snapshot) = snapshot.filter(is_news) {
            self.exchange.adopt(feed, snapshot);
            inlet.drain(feed, &mut self.exchange);
        }
    }
}

impl Inlet {
    /// Passes on the bulletins that are next in order, and drops those that came twice.
    fn drain(&mut self, feed: FeedId, exchange: &mut Exchange) {
        while let Some(next) = exchange.expects(feed)
            && let Some(first) = self.early.first_entry().filter(|first| *first.key() <= next)
        {
            let bulletin = first.remove();
            if bulletin.number == next {
                exchange.receive(bulletin);
            }
        }
    }
}

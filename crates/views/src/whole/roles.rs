//! Starts and stops this worker's feeds and mergers, as the catalog and the placement change.
//!
//! Every worker works out its part from the log alone. Nothing is handed over: a feed or a merger
//! that is missing or doubled costs time or memory, never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{task::JoinHandle, time::Instant};
use weir_cluster::ClusterState;
use weir_log::{Step, Warming};
use weir_plan::{Flow, Operator, Reader};
use weir_types::{ReaderId, ShardId};

use super::build::Scanned;
use super::feed::{End, Feed};
use super::merger::{Merger, ReadMerged};
use super::report::{FeedId, Recite, Source};
use super::turns::{Progress, Turns};
use super::{courier::Courier, desk::Desk, intake::Intake, mergers, shelf::Shelf};
use crate::context::Context;

/// A shard that has gone to another worker is kept this long, while that one builds its copy.
const LINGER: Duration = Duration::from_secs(30);
/// How often to look for feeds that have ended and shards that have lingered enough.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A feed that is no further behind the log than this has been built.
const FRESH: Duration = Duration::from_secs(1);
/// A worker that has started takes work after this long, whatever it has yet to build.
const LONGEST_WARMING: Duration = Duration::from_secs(20);

pub struct Roles {
    context: Context,
    shelf: Arc<Shelf>,
    desk: Arc<Desk>,
    intake: Arc<Intake>,
    turns: Turns,
    feeds: Mutex<BTreeMap<Source, Feeds>>,
    mergers: Mutex<BTreeMap<ReaderId, (Arc<Merger>, Task)>>,
}

/// This worker's feeds of one source.
#[derive(Default)]
struct Feeds(Vec<(Arc<Feed>, Task)>);

/// A whole view that can be built.
struct View<'a> {
    reader: &'a Reader,
    source: Source,
    partitions: &'a [Arc<Operator>],
    merge: &'a Arc<Operator>,
}

/// A task that ends when this is dropped.
struct Task(JoinHandle<()>);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Roles {
    pub fn start(context: Context, shelf: Arc<Shelf>) -> Arc<Self> {
        let intake = Intake::new(context.clone());
        let courier = Courier::start(context.clone(), shelf.clone(), intake.clone());
        let (desk, turns) =
            (Desk::start(context.clone(), courier), Turns::new(context.config.lanes));
        let (feeds, mergers) = Default::default();
        let roles = Arc::new(Self { context, shelf, desk, intake, turns, feeds, mergers });
        let server = roles.clone();
        roles.context.endpoint.serve(move |Recite(feed, from)| {
            let (feed, host) = (server.feed(feed), server.context.host.clone());
            async move { host.blocking(move || feed?.recite(&from)).await }
        });
        let server = roles.clone();
        roles.context.endpoint.serve(move |request: ReadMerged| {
            let merger = server.mergers.lock().get(&request.reader).map(|(m, _)| m.clone());
            let hits = server.context.metrics.hits.clone();
            async move { merger?.read(request).await.inspect(|_| _ = hits.inc()) }
        });
        let warming = roles.context.stream.warming();
        tokio::spawn(roles.clone().run(warming));
        roles
    }

    /// What this worker's first feed of `source` has scanned.
    pub fn scanned(&self, source: Source) -> Option<Scanned> {
        Some(self.feeds.lock().get(&source)?.iter().next()?.scanned())
    }

    fn feed(&self, id: FeedId) -> Option<Arc<Feed>> {
        let feeds = self.feeds.lock();
        feeds.values().flat_map(Feeds::iter).find(|feed| feed.id() == Some(id)).cloned()
    }

    async fn run(self: Arc<Self>, warming: Warming) {
        let stream = &self.context.stream;
        let mut last_assigned = BTreeMap::new();
        let (mut warming, warm_by) = (Some(warming), Instant::now() + LONGEST_WARMING);
        let (mut reviewed, mut reviewed_at) = (None, Instant::now());
        loop {
            let head = stream.head();
            let state = &head.state;
            let backfilled =
                state.migrations.values().filter(|running| running.is_backfilled()).count();
            let version = Some((state.catalog.version(), state.placement.version, backfilled));
            if version != reviewed {
                self.desk.call_roll();
            }
            if version != reviewed || reviewed_at.elapsed() > REVIEW_INTERVAL {
                (reviewed, reviewed_at) = (version, Instant::now());
                self.review(&head, &mut last_assigned);
            }
            warming.take_if(|_| Instant::now() > warm_by || self.is_warm(&head));
            stream.wait_for(head.position.next()).await;
        }
    }

    /// Whether the views would not miss any other one worker, or else this one cannot be spared.
    fn is_warm(&self, head: &Step) -> bool {
        let Some(fresh) = self.context.stream.proved(FRESH) else { return false };
        let placement = &head.state.placement;
        let is_needed = placement.worker_at(self.context.endpoint.address()).is_some_and(|me| {
            placement.shards_of(me).any(|shard| placement.shard_home(shard).is_none())
        });
        let feeds = self.feeds.lock();
        let mut feeds = feeds.values().flat_map(Feeds::iter);
        head.position >= fresh && (is_needed || feeds.all(|feed| feed.reached() >= Some(fresh)))
    }

    fn review(&self, head: &Step, last_assigned: &mut BTreeMap<ShardId, Instant>) {
        let (state, context) = (&head.state, &self.context);
        let placement = &state.placement;
        let me = placement.worker_at(context.endpoint.address());
        let is_mine = |&shard: &ShardId| placement.keepers(shard).any(|worker| Some(worker) == me);
        let assigned: BTreeSet<ShardId> =
            me.into_iter().flat_map(|me| placement.shards_of(me)).filter(is_mine).collect();
        last_assigned.extend(assigned.iter().map(|&shard| (shard, Instant::now())));
        last_assigned.retain(|_, when| when.elapsed() < LINGER);

        let readers = state.catalog.views().flat_map(|view| &view.readers);
        let mut views = Vec::from_iter(readers.filter_map(|reader| self.view(state, reader)));
        self.shelf.arrange(views.iter().map(|view| (view.reader.id, view.source)));
        views.retain(|view| !self.shelf.is_suspended(view.reader.id));

        let mut feeds = self.feeds.lock();
        feeds.retain(|&source, _| views.iter().any(|view| view.source == source));
        for view in &views {
            let feeds = feeds.entry(view.source).or_default();
            // New shards get a feed of their own, so that building them does not stall the others.
            let missing = &assigned - &feeds.keep(|shard| last_assigned.contains_key(&shard));
            feeds.0.extend((!missing.is_empty()).then(|| self.start_feed(view, missing)));
        }

        views.retain(|view| {
            mergers(placement, view.source).any(|m| m == context.endpoint.address())
        });
        let mut mergers = self.mergers.lock();
        mergers.retain(|&reader, (_, task)| {
            !task.0.is_finished() && views.iter().any(|view| view.reader.id == reader)
        });
        for view in &views {
            mergers.entry(view.reader.id).or_insert_with(|| self.start_merger(view));
        }
    }

    fn view<'a>(&self, state: &ClusterState, reader: &'a Reader) -> Option<View<'a>> {
        let Flow::Whole { partitions, merge } = &reader.flow else { return None };
        let new = || is_filled(state, reader).then(|| Source::of(partitions));
        Some(View { reader, source: self.shelf.source(reader.id).or_else(new)?, partitions, merge })
    }

    fn start_feed(&self, view: &View, shards: BTreeSet<ShardId>) -> (Arc<Feed>, Task) {
        let (feed, partitions) =
            (Feed::new(self.context.clone(), shards), view.partitions.to_vec());
        let (shelf, stream) = (self.shelf.clone(), self.context.stream.clone());
        let (desk, turns, running) = (self.desk.clone(), self.turns.clone(), feed.clone());
        let (reader, source) = (view.reader.id, view.source);
        let run = async move {
            let seen = shelf.clone();
            let progress =
                move || Progress { view: seen.reached(reader), log: stream.head().position };
            let turn = || turns.wait(progress.clone());
            if let End::Oversized = running.run(&desk, reader, &partitions, turn).await {
                shelf.readers_of(source).into_iter().for_each(|reader| shelf.give_up(reader));
            }
        };
        (feed, Task(tokio::spawn(run)))
    }

    fn start_merger(&self, view: &View) -> (Arc<Merger>, Task) {
        let (shelf, reader) = (self.shelf.clone(), view.reader.id);
        let merger = Merger::new(view.reader, view.merge, self.context.clone(), shelf.clone());
        let run = merger.clone().run(self.intake.subscribe(view.source, reader));
        let run = async move {
            if let End::Oversized = run.await {
                shelf.give_up(reader);
            }
        };
        (merger, Task(tokio::spawn(run)))
    }
}

impl Feeds {
    fn iter(&self) -> impl Iterator<Item = &Arc<Feed>> {
        self.0.iter().map(|(feed, _)| feed)
    }

    /// Retires the shards that are not `wanted`, and returns those that are still fed.
    fn keep(&mut self, wanted: impl Fn(ShardId) -> bool) -> BTreeSet<ShardId> {
        self.iter().for_each(|feed| feed.retain(&wanted));
        self.0.retain(|(feed, task)| !task.0.is_finished() && !feed.shards().is_empty());
        self.iter().flat_map(|feed| feed.shards()).collect()
    }
}

/// Whether every index that `reader` reads holds every row.
fn is_filled(state: &ClusterState, reader: &Reader) -> bool {
    let is_filled = |&index| {
        state.catalog.index(index).is_some_and(|index| index.ready)
            || state.backfill(index).is_some_and(|backfill| backfill.done)
    };
    reader.flow.indexes().iter().all(is_filled)
}

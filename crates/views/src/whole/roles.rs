//! Starts and stops this worker's feeds and mergers, as the catalog and the placement change.
//!
//! Every worker works out its part from the log alone. Nothing is handed over: a feed or a merger
//! that is missing or doubled costs time or memory, never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{task::JoinHandle, time::Instant};
use weir_cluster::ClusterState;
use weir_log::Step;
use weir_plan::{Flow, Reader};
use weir_types::{ReaderId, ShardId};

use super::bulletin::{FeedId, Resend};
use super::merger::{Merger, ReadMerged};
use super::{courier::Courier, mergers, partition::Feed, shelf::Shelf, turns::Turns};
use crate::{context::Context, paging::trim};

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
    courier: Arc<Courier>,
    turns: Turns,
    views: Mutex<BTreeMap<ReaderId, Parts>>,
}

/// This worker's part in one view.
#[derive(Default)]
struct Parts {
    feeds: Vec<(Arc<Feed>, Task)>,
    merger: Option<(Arc<Merger>, Task)>,
}

/// A task that ends when this is dropped.
struct Task(JoinHandle<()>);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Roles {
    pub fn start(context: Context, shelf: Arc<Shelf>) {
        let courier = Courier::start(context.clone());
        let turns = Turns::new(context.config.lanes);
        let roles = Arc::new(Self { context, shelf, courier, turns, views: Mutex::default() });
        let server = roles.clone();
        roles.context.endpoint.serve(move |Resend(feed)| {
            let (feed, host) = (server.feed(feed), server.context.host.clone());
            async move { host.blocking(|| feed?.snapshot()).await }
        });
        let server = roles.clone();
        roles.context.endpoint.serve(move |ReadMerged { reader, keys, paging, floor }| {
            let (merger, hits) = (server.merger(reader), server.context.metrics.hits.clone());
            async move {
                let answer = merger?.read(&keys, floor).await?;
                hits.inc();
                Some(trim(answer, keys.len(), paging))
            }
        });
        roles.context.stream.set_warming(true);
        tokio::spawn(roles.run());
    }

    fn feed(&self, id: FeedId) -> Option<Arc<Feed>> {
        let views = self.views.lock();
        views
            .values()
            .flat_map(|parts| &parts.feeds)
            .find(|(feed, _)| feed.id == id)
            .map(|(feed, _)| feed.clone())
    }

    fn merger(&self, reader: ReaderId) -> Option<Arc<Merger>> {
        Some(self.views.lock().get(&reader)?.merger.as_ref()?.0.clone())
    }

    async fn run(self: Arc<Self>) {
        let stream = &self.context.stream;
        let mut last_assigned = BTreeMap::new();
        let mut warm_by = Some(Instant::now() + LONGEST_WARMING);
        let (mut reviewed, mut reviewed_at) = (None, Instant::now());
        loop {
            let head = stream.head();
            let state = &head.state;
            let backfilled =
                state.migrations.values().filter(|running| running.is_backfilled()).count();
            let version = Some((state.catalog.version(), state.placement.version, backfilled));
            if version != reviewed || reviewed_at.elapsed() > REVIEW_INTERVAL {
                (reviewed, reviewed_at) = (version, Instant::now());
                self.review(&head, &mut last_assigned);
            }
            if warm_by.take_if(|by| Instant::now() > *by || self.is_warm(&head)).is_some() {
                stream.set_warming(false);
            }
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
        let views = self.views.lock();
        let mut feeds = views.values().flat_map(|parts| &parts.feeds);
        head.position >= fresh
            && (is_needed || feeds.all(|(feed, _)| feed.reached() >= Some(fresh)))
    }

    fn review(&self, head: &Step, last_assigned: &mut BTreeMap<ShardId, Instant>) {
        let (state, context) = (&head.state, &self.context);
        let placement = &state.placement;
        let is_mine =
            |&shard: &ShardId| placement.keepers(shard).any(|w| context.is_me(placement, w));
        let assigned: BTreeSet<ShardId> =
            placement.shards().map(|(shard, _)| shard).filter(is_mine).collect();
        last_assigned.extend(assigned.iter().map(|&shard| (shard, Instant::now())));
        last_assigned.retain(|_, when| when.elapsed() < LINGER);
        let merges = mergers(placement).any(|merger| merger == context.endpoint.address());

        let readers: Vec<&Reader> = state
            .catalog
            .views()
            .flat_map(|view| &view.readers)
            .filter(|reader| can_build(state, reader))
            .collect();
        self.shelf.arrange(readers.iter().map(|reader| reader.id));
        let mut views = self.views.lock();
        let mut old = std::mem::take(&mut *views);
        for reader in readers.into_iter().filter(|reader| !self.shelf.is_suspended(reader.id)) {
            let Flow::Whole { partitions, merge } = &reader.flow else { continue };
            let mut parts = old.remove(&reader.id).unwrap_or_default();
            let kept = parts.keep(|shard| last_assigned.contains_key(&shard));
            // New shards get a feed of their own, so that building them does not stall the others.
            let missing = &assigned - &kept;
            if !missing.is_empty() {
                let feed = Feed::new(FeedId(context.host.random()), reader.id, &missing);
                let run = feed.clone().run(
                    context.clone(),
                    self.courier.clone(),
                    self.shelf.clone(),
                    self.turns.clone(),
                    partitions.clone(),
                );
                parts.feeds.push((feed, Task(tokio::spawn(run))));
            }
            parts.merger = merges.then(|| {
                parts.merger.take().unwrap_or_else(|| {
                    let merger = Merger::new(reader, merge, context);
                    let run = merger.clone().run(
                        context.clone(),
                        self.shelf.clone(),
                        self.courier.subscribe(reader.id),
                    );
                    (merger, Task(tokio::spawn(run)))
                })
            });
            views.insert(reader.id, parts);
        }
    }
}

impl Parts {
    /// Retires the shards that are not `wanted`, and returns those that are still fed.
    fn keep(&mut self, wanted: impl Fn(ShardId) -> bool) -> BTreeSet<ShardId> {
        for (feed, _) in &self.feeds {
            feed.shards()
                .into_iter()
                .filter(|&shard| !wanted(shard))
                .for_each(|shard| feed.retire(shard));
        }
        self.feeds.retain(|(feed, task)| !task.0.is_finished() && !feed.shards().is_empty());
        self.feeds.iter().flat_map(|(feed, _)| feed.shards()).collect()
    }
}

/// Whether `reader` is whole, and every index that it reads holds every row.
fn can_build(state: &ClusterState, reader: &Reader) -> bool {
    let is_filled = |&index| {
        state.catalog.index(index).is_some_and(|index| index.ready)
            || state.backfill(index).is_some_and(|backfill| backfill.done)
    };
    matches!(reader.flow, Flow::Whole { .. }) && reader.flow.indexes().iter().all(is_filled)
}

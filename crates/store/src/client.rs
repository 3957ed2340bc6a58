//! Reads any shard of the cluster at an exact position.
//!
//! A few rows that are on this worker are read at once, with no waiting and no task. Everything
//! else becomes a [`Fetch`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use weir_cluster::{ClusterState, MigrationId};
use weir_log::Stream;
use weir_net::{Endpoint, Host};
use weir_plan::{Lookup, Prefix, Range, RowOrder, Selection, Target};
use weir_types::{Error, Position, Result, ShardId};

use crate::fetch::Fetch;
use crate::large_pages::{Allowance, LargePages};
use crate::messages::{Keep, Question};
use crate::ordered::merge;
use crate::routing::Routing;
use crate::server::Server;
use crate::{Backfills, Page, Priority, Shipment};

/// How often a long scan tells the workers to keep its position.
const KEEP_INTERVAL: Duration = Duration::from_secs(4);
/// It first does so when its position has been behind the stream's head for this long, or a second more.
/// A store keeps every position for at least 10 s, and some readers ask only every 2 s.
const AGE_SECONDS: usize = 4;
/// The positions of all its scans are told together, at most this often. An overload makes every read a long one.
const KEEP_SPACING: Duration = Duration::from_secs(1);
const MAX_SCANS_TRACKED: usize = 1024;
/// For a range with no key: the rows that each shard is asked for beyond its share, and at most.
const SPARE_ROWS_PER_SHARD: usize = 3;
const MAX_ROWS_PER_SHARD: usize = 256;

/// The client side of the cluster's stores. Clones share everything.
#[derive(Clone)]
pub struct Shards(Arc<Shared>);

pub struct Shared {
    pub endpoint: Endpoint,
    pub stream: Stream,
    pub local: Arc<Server>,
    pub large_pages: LargePages,
    backfills: Backfills,
    pub routing: Routing,
    /// The stream's head of [`AGE_SECONDS`] ago. A position before it has to be kept if it is in use.
    aged: AtomicU64,
    /// Such positions, each with when it was last kept. Those that the workers have yet to be told of have no time.
    scans: Mutex<BTreeMap<Position, Option<Instant>>>,
    has_untold_scans: Notify,
    shards_asked: Counter,
    pub next_request: AtomicU64,
    pub remote_requests: Counter,
    pub hedges: Counter,
    pub pages_withheld: Counter,
    pub held_by_writes: Counter,
}

impl Shards {
    pub(crate) fn new(
        host: &Host,
        endpoint: Endpoint,
        stream: Stream,
        local: Arc<Server>,
        backfills: Backfills,
    ) -> Self {
        let shared = Arc::new(Shared {
            endpoint,
            stream,
            large_pages: LargePages::within(local.memory.limit()),
            local,
            backfills,
            routing: Routing::default(),
            aged: AtomicU64::new(0),
            scans: Mutex::default(),
            has_untold_scans: Notify::new(),
            next_request: host.random().into(),
            shards_asked: host
                .metric("store_shards_asked", "Lookups made by this worker; each asks one shard"),
            remote_requests: host
                .metric("store_remote_requests", "Batches of lookups sent to other workers"),
            hedges: host
                .metric("store_hedges", "Batches that were slow, and went to another replica too"),
            pages_withheld: host
                .metric("store_pages_withheld", "Replies that had to wait for room on this worker"),
            held_by_writes: host.metric(
                "store_held_by_writes",
                "Batches that had to wait for a replica that was applying a large entry",
            ),
        });
        tokio::spawn(shared.clone().review());
        tokio::spawn(shared.clone().tell_of_scans());
        Self(shared)
    }

    /// Waits until this worker's store has missed entries, and no peer can make up for that. The caller is then to
    /// start the worker again, as after a crash, so that the store takes them from the log.
    pub async fn until_stranded(&self) {
        crate::repair::until_stranded(self.0.backfills.replica()).await;
    }

    /// This worker's side of its calls.
    pub fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    /// How many cores reads may keep busy here.
    pub fn cores(&self) -> usize {
        self.0.local.cores
    }

    /// How far this worker's own store has followed the stream.
    pub fn applied(&self) -> Position {
        self.0.local.history.applied()
    }

    /// A count that rises about twice a second while some read waits for a large entry to be applied.
    pub fn held_by_writes(&self) -> u64 {
        self.0.held_by_writes.get()
    }

    /// This worker's part in filling new indexes.
    pub fn backfills(&self) -> &Backfills {
        &self.0.backfills
    }

    /// Begins to stage the rows of a load that is running in `state`, about `flight_bytes` at a time.
    pub fn shipment(
        &self,
        state: &ClusterState,
        load: MigrationId,
        flight_bytes: usize,
    ) -> Shipment {
        Shipment::new(self.0.backfills.replica(), state, load, flight_bytes)
    }

    /// The first rows of each range, as they are at exactly `at`, where the cluster has `state`.
    ///
    /// Fails with `57P03` if no replica of some shard answers, and with `72000` if none has `at`
    /// any more.
    pub async fn ranges(
        &self,
        (at, state): (Position, &ClusterState),
        ranges: &[Range],
        priority: Priority,
    ) -> Result<Vec<Prefix>> {
        let (count, selection) = (state.placement.shard_count(), Arc::<Selection>::default());
        let question = |shard, range: Range| {
            let (index, selection) = (range.index, selection.clone());
            (Lookup { index, target: Target::Range(shard, Box::new(range)), selection }, None)
        };
        let prefixes = async |questions: Vec<Question>| {
            let pages = unless_failed(self.0.fetch(at, questions, priority).await?)?;
            Ok::<_, Error>(Vec::from_iter(
                pages.into_iter().map(|page| page.prefix.unwrap_or_default()),
            ))
        };
        let keyed = ranges.iter().filter(|range| !range.key.is_empty());
        let keyed = keyed.map(|range| question(range.key.shard(count), range.clone()));
        let (mut keyed, mut all) = (prefixes(keyed.collect()).await?.into_iter(), Vec::new());
        for range in ranges {
            if !range.key.is_empty() {
                all.extend(keyed.next());
                continue;
            }
            // Rows are dealt to shards by a hash, so a few from each are nearly always enough.
            self.0.keep_scanning(at);
            let order =
                RowOrder::of(state.catalog.index(range.index).expect("it is read"), &state.catalog);
            let share = range.rows / usize::from(count);
            let mut rows = range.rows.min(
                SPARE_ROWS_PER_SHARD
                    + (2 * range.rows / usize::from(count)).min(share + 3 * share.isqrt() + 1),
            );
            all.push(loop {
                // If the rows are large only some shards are answered, and those are merged before the rest come.
                let (mut unread, mut parts) = (Vec::from_iter((0..count).map(ShardId)), Vec::new());
                while !unread.is_empty() {
                    let each = unread
                        .iter()
                        .map(|&shard| question(shard, Range { rows, ..range.clone() }));
                    let pages = self.0.fetch(at, each.collect(), priority).await?;
                    let mut pages = unless_failed(pages)?.into_iter();
                    unread.retain(|_| {
                        pages.next().and_then(|page| page.prefix).map(|it| parts.push(it)).is_none()
                    });
                    parts = vec![merge(parts, range, &order)];
                }
                let merged = merge(parts, range, &order);
                if merged.is_complete
                    || merged.rows.len() >= range.rows / 2
                    || rows >= range.rows.min(MAX_ROWS_PER_SHARD)
                {
                    break merged;
                }
                rows = range.rows.min(MAX_ROWS_PER_SHARD);
            });
        }
        Ok(all)
    }

    /// One page of a lookup's answer. It may be empty although more follow. A position stays
    /// readable for as long as its pages keep being asked for.
    pub async fn page(
        &self,
        at: Position,
        lookup: Lookup,
        resume: Option<Bytes>,
        priority: Priority,
    ) -> Result<Page> {
        Ok(self.pages(at, vec![(lookup, resume)], priority).await?.swap_remove(0))
    }

    /// Keeps a position readable, if it is called every few seconds.
    pub fn keep(&self, at: Position) {
        self.0.keep_scanning(at);
    }

    /// Like [`page`](Self::page), for several lookups in one batch.
    pub async fn pages(
        &self,
        at: Position,
        lookups: Vec<(Lookup, Option<Bytes>)>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        self.0.keep_scanning(at);
        self.0.fetch(at, lookups, priority).await
    }
}

/// The pages of ranges, unless one may lack a row that [could not be computed](crate::computed).
fn unless_failed(pages: Vec<Page>) -> Result<Vec<Page>> {
    match pages.iter().find_map(|page| page.found.errors.first()) {
        Some((error, _)) => Err(error.clone()),
        None => Ok(pages),
    }
}

impl Shared {
    async fn fetch(
        self: &Arc<Self>,
        at: Position,
        questions: Vec<Question>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        self.shards_asked.inc_by(questions.len() as u64);
        let inline = match self.local.history.at(at) {
            // The server begins with the same attempt, and one that is likely to fail is not worth making twice.
            Ok(version)
                if questions.iter().all(|(lookup, _)| version.holds_target(&lookup.target))
                    && !version.rows.waits_for_disk() =>
            {
                self.local.answer_inline(&version, priority, &questions, Allowance::UNLIMITED)
            }
            _ => Vec::new(),
        };
        if inline.len() == questions.len() && inline.iter().all(Result::is_ok) {
            return Ok(inline.into_iter().flatten().collect());
        }
        // Boxed, so that the common case above has a small future.
        Box::pin(Fetch::new(self, at, priority, questions).run(inline)).await
    }

    /// Moves `aged` along behind the stream, and looks how full the store's memory is, for ever.
    async fn review(self: Arc<Self>) {
        let mut heads = VecDeque::from([Position(0); AGE_SECONDS]);
        loop {
            heads.push_back(self.stream.head().position);
            self.aged.store(heads.pop_front().unwrap_or_default().0, Relaxed);
            sleep(Duration::from_secs(1)).await;
            if let Ok(version) = self.local.history.at(self.local.history.applied()) {
                self.routing.is_short_of_memory.store(version.rows.is_short_of_memory(), Relaxed);
            }
        }
    }

    /// A scan visits the workers one after another, so those that it has yet to reach must be told.
    /// That goes by the age of the position, as their forgetting does, and not by how long it has been in use.
    fn keep_scanning(&self, at: Position) {
        if at.0 >= self.aged.load(Relaxed) {
            return;
        }
        let mut scans = self.scans.lock();
        let is_lasting =
            |kept: &Option<Instant>| kept.is_none_or(|it| it.elapsed() < KEEP_INTERVAL);
        if scans.get(&at).is_some_and(is_lasting) {
            return;
        }
        scans.insert(at, None);
        if scans.len() > MAX_SCANS_TRACKED {
            scans.retain(|_, kept| kept.is_none_or(|it| it.elapsed() < KEEP_INTERVAL * 4));
        }
        // The oldest come first.
        if scans.len() > MAX_SCANS_TRACKED {
            scans.pop_last();
        }
        self.has_untold_scans.notify_one();
    }

    /// Tells every worker of the positions that are to be kept, for ever.
    async fn tell_of_scans(self: Arc<Self>) {
        loop {
            self.has_untold_scans.notified().await;
            let mut untold = Vec::new();
            for (&at, kept) in self.scans.lock().iter_mut().filter(|(_, kept)| kept.is_none()) {
                *kept = Some(Instant::now());
                untold.push(at);
            }
            if untold.is_empty() {
                continue;
            }
            let placement = self.stream.head().state.placement.clone();
            for member in placement.workers.values().filter(|member| member.up) {
                let (endpoint, address) = (self.endpoint.clone(), member.address.clone());
                let keep = Keep(untold.clone());
                tokio::spawn(async move { endpoint.call(&address, keep, KEEP_INTERVAL).await });
            }
            sleep(KEEP_SPACING).await;
        }
    }
}

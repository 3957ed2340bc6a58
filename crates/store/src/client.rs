//! Reads any shard of the cluster at an exact position.
//!
//! A few rows that are on this worker, in a segment or on its disk, are read at once, with no waiting and no task. Everything
//! else becomes a [`Fetch`].

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use tokio::time::timeout;
use weir_cluster::{ClusterState, MigrationId};
use weir_log::Stream;
use weir_net::{Endpoint, Host};
use weir_plan::{Lookup, Prefix, Range, RowOrder, Selection, Target};
use weir_types::{Error, Key, Packer, Position, Result, ShardId};

use crate::fetch::Fetch;
use crate::keeping::OldPositions;
use crate::large_pages::{Allowance, LargePages};
use crate::messages::Question;
use crate::ordered::{merge, ties_after};
use crate::routing::Routing;
use crate::segments::is_use;
use crate::server::Server;
use crate::spread::is_in_one_shard;
use crate::{Backfills, Page, Priority, Residency, Segments, Shipment, spread};

/// A call takes so much from segments. The rest of its pages are gathered on a lease.
const MAX_RESIDENT_BYTES: usize = 256 << 10;
/// How often work that waits asks for its position to stay readable.
const KEEP_POLL: Duration = Duration::from_millis(200);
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
    pub backfills: Backfills,
    pub routing: Routing,
    /// The line of calls that have been refused a lease. Whoever holds it may do without one.
    pub overdraft: tokio::sync::Mutex<()>,
    pub old_positions: Arc<OldPositions>,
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
        residency: Residency,
    ) -> Self {
        let shared = Arc::new(Shared {
            old_positions: OldPositions::start(&endpoint, &stream),
            endpoint,
            stream,
            large_pages: LargePages::within(local.memory.limit()),
            local,
            backfills,
            routing: Routing::default(),
            overdraft: Default::default(),
            next_request: host.random().into(),
            shards_asked: host
                .metric("store_shards_asked", "Lookups made by this worker; each asks one shard"),
            remote_requests: host
                .metric("store_remote_requests", "Batches of lookups sent to other workers"),
            hedges: host.metric(
                "store_hedges",
                "Batches that went to a second replica, since one was slow",
            ),
            pages_withheld: host
                .metric("store_pages_withheld", "Replies that had to wait for room on this worker"),
            held_by_writes: host.metric(
                "store_held_by_writes",
                "Batches that had to wait for a replica that was applying a large entry",
            ),
        });
        tokio::spawn(shared.clone().keep_segments(residency));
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

    /// The indexes that this worker has in memory.
    pub fn segments(&self) -> &Arc<Segments> {
        &self.0.local.segments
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
        let shard_of = |range: &Range| spread::shard_of(range.index, &range.key, state);
        let keyed = ranges.iter().filter_map(|it| Some(question(shard_of(it)?, it.clone())));
        let (mut keyed, mut all) = (prefixes(keyed.collect()).await?.into_iter(), Vec::new());
        for range in ranges {
            if is_in_one_shard(range, state) {
                all.extend(keyed.next());
                continue;
            }
            // A spread NULL is a part of the whole index, of which each shard has some.
            let bounds = (!range.key.is_empty()).then(|| Box::new(range.span()));
            let range =
                &Range { key: Key::EMPTY, bounds: bounds.or(range.bounds.clone()), ..*range };
            // Rows are dealt to shards by a hash, so a few from each are nearly always enough.
            self.0.old_positions.keep(at);
            let index = state.catalog.index(range.index).expect("it is read");
            let (order, spreads_nulls) =
                (RowOrder::of(index, &state.catalog), state.spreads_nulls(index));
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
                if merged.is_complete || merged.rows.len() >= range.rows / 2 {
                    break merged;
                }
                // But all the rows that tie in the column which chooses the shard are in one.
                if let Some((digest, ties)) = ties_after(&merged, range, (&order, spreads_nulls)) {
                    let ties = prefixes(vec![question(digest.shard(count), ties)]).await?;
                    let mut packer = Packer::default();
                    merged.rows.iter().chain(ties[0].rows.iter()).for_each(|row| packer.push(row));
                    break Prefix { rows: packer.finish(), is_complete: false };
                } else if rows >= range.rows.min(MAX_ROWS_PER_SHARD) {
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
        at: (Position, &ClusterState),
        lookup: Lookup,
        resume: Option<Bytes>,
        priority: Priority,
    ) -> Result<Page> {
        Ok(self.pages(at, vec![(lookup, resume)], priority).await?.swap_remove(0))
    }

    /// Some long lists of a shard that this worker has a replica of, at any position from `at` on. They are sought in idle time.
    pub async fn long_lists(
        &self,
        at: Position,
        search: crate::ListSearch,
        resume: Option<Bytes>,
    ) -> Option<crate::LongLists> {
        self.0.local.long_lists(at, search, resume).await
    }

    /// Keeps a position readable, if it is called every few seconds.
    pub fn keep(&self, at: Position) {
        self.0.old_positions.keep(at);
    }

    /// Keeps it readable for as long as `work` takes.
    pub async fn keep_during<T>(&self, at: Position, work: impl Future<Output = T>) -> T {
        self.0.keep_during(at, work).await
    }

    /// Like [`page`](Self::page), for several lookups in one batch.
    pub async fn pages(
        &self,
        (at, state): (Position, &ClusterState),
        lookups: Vec<(Lookup, Option<Bytes>)>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        self.0.old_positions.keep(at);
        if lookups.iter().any(|(lookup, _)| spread::meets_nulls(lookup, state)) {
            return Box::pin(self.0.pages_with_nulls((at, state), lookups, priority)).await;
        }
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
    pub async fn keep_during<T>(&self, at: Position, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            match timeout(KEEP_POLL, &mut work).await {
                Ok(outcome) => return outcome,
                Err(_) => self.old_positions.keep(at),
            }
        }
    }

    pub async fn fetch(
        self: &Arc<Self>,
        at: Position,
        questions: Vec<Question>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        self.shards_asked.inc_by(questions.len() as u64);
        let (mut pages, mut bytes) = (Vec::new(), 0);
        while pages.len() < questions.len() && bytes < MAX_RESIDENT_BYTES {
            if !pages.is_empty() {
                tokio::task::yield_now().await;
            }
            let more = self.local.answer_resident(at, &questions[pages.len()..]);
            if more.iter().all(Option::is_none) {
                break;
            }
            bytes += more.iter().flatten().map(Page::heap_size).sum::<usize>();
            if pages.is_empty() { pages = more } else { pages.extend(more) }
        }
        if pages.is_empty() {
            return self.ask_replicas(at, questions, priority).await;
        }
        pages.resize_with(questions.len(), || None);
        let rest = questions.into_iter().zip(&pages).filter(|(_, page)| page.is_none());
        let rest = Vec::from_iter(rest.map(|(question, _)| question));
        let rest = if rest.is_empty() {
            Vec::new()
        } else {
            self.ask_replicas(at, rest, priority).await?
        };
        let mut rest = rest.into_iter();
        Ok(pages.into_iter().filter_map(|page| page.or_else(|| rest.next())).collect())
    }

    async fn ask_replicas(
        self: &Arc<Self>,
        at: Position,
        questions: Vec<Question>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        let inline = match self.local.history.at(at) {
            // The server begins with the same attempt, and one that is likely to fail is not worth making twice.
            Ok(version)
                if questions.iter().all(|(lookup, _)| version.holds_target(&lookup.target))
                    && !version.rows.waits_for_disk() =>
            {
                self.local.answer_inline((&version, at), priority, &questions, Allowance::UNLIMITED)
            }
            _ => Vec::new(),
        };
        if inline.len() == questions.len() && inline.iter().all(Result::is_ok) {
            return Ok(inline.into_iter().flatten().collect());
        }
        // This worker's own server counts the rest.
        let disk = self.local.history.latest().1;
        let remote = questions
            .iter()
            .filter(|(it, _)| disk.shard_count > 0 && !disk.holds_target(&it.target));
        let uses = remote.enumerate().filter(|(nth, _)| is_use(*nth, questions.len()));
        uses.for_each(|(_, (lookup, _))| self.local.segments.note_miss(lookup));
        drop(disk);
        // Boxed, so that the common case above has a small future.
        Box::pin(Fetch::new(self, at, priority, questions).run(inline)).await
    }
}

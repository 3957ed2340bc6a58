//! Reads any shard of the cluster at an exact position.
//!
//! A few rows that are on this worker are read at once, with no waiting and no task. Everything
//! else becomes a [`Fetch`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;
use weir_cluster::{ClusterState, MigrationId};
use weir_log::Stream;
use weir_net::{Endpoint, Host};
use weir_plan::{Found, Lookup};
use weir_types::{Key, Position, Result};

use crate::bundles::{Bundle, Known};
use crate::fetch::{Extent, Fetch};
use crate::messages::{Declined, Keep, Question};
use crate::read::name_of;
use crate::routing::Routing;
use crate::server::Server;
use crate::{Backfills, Page, Priority, Shipment, keys};

/// How often a long scan tells the workers to keep its position.
const KEEP_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SCANS_TRACKED: usize = 1024;

/// The client side of the cluster's stores. Clones share everything.
#[derive(Clone)]
pub struct Shards(Arc<Shared>);

/// Why a lookup has to wait.
pub enum Deferred {
    /// It reads many rows. Here are the first, for [`Shards::finish_lookup`].
    Large(Box<Page>),
    /// Its shard is not here at that position, or the disk is slow.
    NotAtHand,
}

/// What a quick look tells of a lookup.
pub enum Glance {
    /// Its whole answer.
    Found(Found),
    /// Its key's first column has many rows.
    Many,
    /// Its rows are elsewhere, or the disk is slow.
    NotAtHand,
}

pub struct Shared {
    pub endpoint: Endpoint,
    pub stream: Stream,
    pub local: Arc<Server>,
    backfills: Backfills,
    pub routing: Mutex<Routing>,
    /// Positions being scanned, each with when it was first seen or last kept.
    scans: Mutex<BTreeMap<Position, Instant>>,
    shards_asked: Counter,
    pub next_request: AtomicU64,
    pub remote_requests: Counter,
    pub hedges: Counter,
}

impl Shards {
    pub(crate) fn new(
        host: &Host,
        endpoint: Endpoint,
        stream: Stream,
        local: Arc<Server>,
        backfills: Backfills,
    ) -> Self {
        Self(Arc::new(Shared {
            endpoint,
            stream,
            local,
            backfills,
            routing: Mutex::default(),
            scans: Mutex::default(),
            next_request: host.random().into(),
            shards_asked: host
                .metric("store_shards_asked", "Lookups made by this worker; each asks one shard"),
            remote_requests: host
                .metric("store_remote_requests", "Batches of lookups sent to other workers"),
            hedges: host
                .metric("store_hedges", "Batches that were slow, and went to another replica too"),
        }))
    }

    /// How far this worker's own store has followed the stream.
    pub fn applied(&self) -> Position {
        self.0.local.history.applied()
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
        Shipment::new(self.0.endpoint.clone(), self.0.stream.clone(), state, load, flight_bytes)
    }

    /// The whole answer to a lookup, true at exactly `at`, if it is a few rows on this worker.
    pub fn try_lookup(
        &self,
        at: Position,
        lookup: &Lookup,
        priority: Priority,
    ) -> Result<Found, Deferred> {
        if let Glance::Found(found) = self.glance(at, lookup, priority) {
            return Ok(found);
        }
        let local = &self.0.local;
        let version = local.history.at(at).map_err(|_| Deferred::NotAtHand)?;
        let question = [(lookup.clone(), None)];
        match local.answer_inline((at, &version), Priority::Cold, &question).pop() {
            Some(Ok(Page { found, resume: None, .. })) => {
                self.0.shards_asked.inc();
                Ok(found)
            }
            Some(Ok(first)) => Err(Deferred::Large(Box::new(first))),
            Some(Err(_)) | None => Err(Deferred::NotAtHand),
        }
    }

    /// Looks for the answer at exactly `at` in the cache and on this worker, and reads few rows.
    pub fn glance(&self, at: Position, lookup: &Lookup, priority: Priority) -> Glance {
        let Some(name) = name_of(lookup) else { return Glance::Many };
        let Ok(version) = self.0.local.history.at(at) else { return Glance::NotAtHand };
        match self.0.local.bundle_inline((at, &version), priority, name) {
            Some(Known::Few(bundle)) if let Ok(found) = version.select(lookup, name, &bundle) => {
                self.0.shards_asked.inc();
                found.map_or(Glance::Many, Glance::Found)
            }
            Some(Known::Many) => Glance::Many,
            _ => Glance::NotAtHand,
        }
    }

    /// The whole answer to each lookup that a [glance](Self::glance) did not find at hand, or `None`
    /// if one turns out to have many rows.
    pub async fn lookup_few(
        &self,
        at: Position,
        lookups: Vec<Lookup>,
        priority: Priority,
    ) -> Result<Option<Vec<Found>>> {
        let questions = lookups.into_iter().map(|lookup| (lookup, None)).collect();
        let pages = self.0.fetch(at, questions, priority, Extent::OnePage).await?;
        Ok(pages.into_iter().map(|page| page.resume.is_none().then_some(page.found)).collect())
    }

    /// The whole answer to each lookup, in order, true at exactly `at`. For answers known to be small.
    ///
    /// Fails with `57P03` if no replica of some shard answers, and with `72000` if none has `at`
    /// any more.
    pub async fn lookup(
        &self,
        at: Position,
        lookups: Vec<Lookup>,
        priority: Priority,
    ) -> Result<Vec<Found>> {
        self.lookup_within(at, lookups, priority, |_| Ok(())).await
    }

    /// Like [`lookup`](Self::lookup), for answers that may be of any size. If they take more than a
    /// page, `charge` is told the bytes that each page adds, and may end the call.
    pub async fn lookup_within(
        &self,
        at: Position,
        lookups: Vec<Lookup>,
        priority: Priority,
        mut charge: impl FnMut(usize) -> Result<()> + Send,
    ) -> Result<Vec<Found>> {
        let questions = lookups.into_iter().map(|lookup| (lookup, None)).collect();
        let pages = self.0.fetch(at, questions, priority, Extent::Whole(&mut charge)).await?;
        Ok(pages.into_iter().map(|page| page.found).collect())
    }

    /// Like [`lookup_within`](Self::lookup_within), for one lookup whose `first` page has been read.
    pub async fn finish_lookup(
        &self,
        at: Position,
        (lookup, first): (Lookup, Page),
        priority: Priority,
        mut charge: impl FnMut(usize) -> Result<()> + Send,
    ) -> Result<Found> {
        self.0.shards_asked.inc();
        let fetch =
            Fetch::new(&self.0, at, priority, Extent::Whole(&mut charge), vec![(lookup, None)]);
        Ok(fetch.run(vec![Ok(first)]).await?.swap_remove(0).found)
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

    /// The first page of a shard's rows that are stored after all whose first column is `after`.
    pub async fn page_after(
        &self,
        at: Position,
        lookup: Lookup,
        after: Option<&Key>,
        priority: Priority,
    ) -> Result<Page> {
        let shard = lookup.target.shard(self.0.stream.head().state.placement.shard_count());
        let resume = after.map(|key| keys::past(lookup.index, shard, key).into());
        self.page(at, lookup, resume, priority).await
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
        self.0.fetch(at, lookups, priority, Extent::OnePage).await
    }
}

impl Shared {
    async fn fetch<'a>(
        &'a self,
        at: Position,
        questions: Vec<Question>,
        priority: Priority,
        extent: Extent<'a>,
    ) -> Result<Vec<Page>> {
        self.shards_asked.inc_by(questions.len() as u64);
        let inline = match self.local.history.at(at) {
            Ok(version)
                if questions.iter().all(|(lookup, _)| version.holds_target(&lookup.target)) =>
            {
                self.local.answer_inline((at, &version), priority, &questions)
            }
            _ => Vec::new(),
        };
        let is_last =
            |answer: &Result<Page, Declined>| matches!(answer, Ok(Page { resume: None, .. }));
        if inline.len() == questions.len() && inline.iter().all(is_last) {
            return Ok(inline.into_iter().flatten().collect());
        }
        // Boxed, so that the common case above has a small future.
        Box::pin(Fetch::new(self, at, priority, extent, questions).run(inline)).await
    }

    /// Keeps the bundle that came with the first page of a miss's lookup, or notes that none did.
    pub fn remember(&self, at: Position, lookup: &Lookup, bundle: Option<Bundle>) {
        if let (Some(name), Ok(version)) = (name_of(lookup), self.local.history.at(at)) {
            version.remember(name, at, &bundle.map_or(Known::Many, Known::Few));
        }
    }

    /// A scan visits the workers one after another, so those that it has yet to reach must be told.
    fn keep_scanning(&self, at: Position) {
        let now = Instant::now();
        {
            let mut scans = self.scans.lock();
            if scans.len() >= MAX_SCANS_TRACKED {
                scans.retain(|_, seen| now - *seen < KEEP_INTERVAL * 4);
                // Most scans are short, so the oldest are the likeliest to need keeping.
                while scans.len() >= MAX_SCANS_TRACKED / 2 {
                    scans.pop_last();
                }
            }
            let seen = scans.entry(at).or_insert(now);
            if now - *seen < KEEP_INTERVAL {
                return;
            }
            *seen = now;
        }
        for member in self.stream.head().state.placement.workers.values().filter(|member| member.up)
        {
            let (endpoint, address) = (self.endpoint.clone(), member.address.clone());
            tokio::spawn(async move { endpoint.call(&address, Keep(at), KEEP_INTERVAL).await });
        }
    }
}

//! The executor's snapshot: the store and the system tables as of one step of the log.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use weir_cluster::CommitRequest;
use weir_exec::{Materializations, Page, Snapshot, Sources, Whereabouts};
use weir_log::Step;
use weir_plan::{Catalog, Lookup, Prefix, Range, Target};
use weir_store::Priority;
use weir_types::{Position, Result, Row, SequenceId};

use super::Purpose;
use crate::Gateway;
use crate::grant::MemoryGrant;
use crate::pins::Pin;
use crate::prefetch::Prefetched;
use crate::recent::just_written;
use crate::schema::footprint::Footprint;
use crate::schema::phases::{difference, written};

pub(super) struct StoreAt {
    pub worker: Gateway,
    pub step: Arc<Step>,
    pub purpose: Purpose,
    pub grant: MemoryGrant,
    pub prefetched: OnceLock<Prefetched>,
    pub has_shown_schema: AtomicBool,
    /// Whether a transaction with locks has moved here. It may be about to read what their last holders have just written.
    pub follows_a_grant: AtomicBool,
    /// A catalog that the transaction has moved on to, and the older one that the system tables show in its place.
    pub stand_in: OnceLock<(Arc<Catalog>, Arc<Catalog>)>,
    pub pin: Pin,
    /// The only shards that its scans see, if it reads a share of a backup.
    pub share: OnceLock<Vec<weir_types::ShardId>>,
}

impl StoreAt {
    pub fn new(
        worker: &Gateway,
        step: Arc<Step>,
        purpose: Purpose,
        grant: MemoryGrant,
    ) -> Arc<StoreAt> {
        let (pin, prefetched) = (worker.pins().pin(step.position), OnceLock::new());
        Arc::new(StoreAt {
            worker: worker.clone(),
            step: step.outline(),
            purpose,
            grant,
            prefetched,
            has_shown_schema: AtomicBool::new(false),
            follows_a_grant: AtomicBool::new(false),
            stand_in: OnceLock::new(),
            pin,
            share: OnceLock::new(),
        })
    }

    pub fn commit_request(&self) -> CommitRequest {
        CommitRequest::new(self.worker.stream().next_id(), self.step.position)
    }

    fn sources(&self) -> Sources<'_> {
        Sources { catalog: &self.step.state.catalog, snapshot: self, budget: self.grant.budget() }
    }

    async fn stored_pages(
        &self,
        mut lookups: Vec<(Lookup, Option<Bytes>)>,
        priority: Priority,
    ) -> Result<Vec<weir_store::Page>> {
        let (shards, at) = (self.worker.shards(), (self.step.position, &*self.step.state));
        let is_hidden = |share: &[_], (lookup, _): &(Lookup, _)| matches!(lookup.target, Target::Shard(it) if !share.contains(&it));
        let hidden = self.share.get().map(|share| {
            let hidden = Vec::from_iter(lookups.iter().map(|it| is_hidden(share, it)));
            lookups.retain(|it| !is_hidden(share, it));
            hidden
        });
        let pages = shards.pages(at, lookups, priority).await?;
        let Some(hidden) = hidden else { return Ok(pages) };
        let mut pages = pages.into_iter();
        Ok(hidden
            .into_iter()
            .map(|it| if it { None } else { pages.next() }.unwrap_or_default())
            .collect())
    }

    fn priority(&self, lookup: Option<&Lookup>) -> Priority {
        match (lookup.map(|lookup| &lookup.target), self.purpose) {
            (Some(Target::Shard(_)), _) => Priority::Scan,
            (_, Purpose::Writing) => Priority::Write,
            (_, Purpose::Reading) => Priority::Miss,
        }
    }
}

#[async_trait]
impl Snapshot for StoreAt {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.step.window_time()
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        self.share.get().is_none().then_some(())?;
        let prefetched = self.prefetched.get().and_then(|rows| rows.answer(range));
        prefetched.or_else(|| self.worker.views().at_hand(range, self.step.position)).or_else(
            || {
                self.follows_a_grant.load(Ordering::Relaxed).then_some(())?;
                just_written(range, &self.step, self.worker.stream())
            },
        )
    }

    fn prefetch(&self, heads: weir_plan::Heads) {
        self.worker.views().prefetch(heads);
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        if self.share.get().is_some() {
            return Err(weir_types::Error::unsupported(
                "anything but a scan, in a share of a backup",
            ));
        }
        let catalog = &self.step.state.catalog;
        let is_computed =
            |it: &Range| catalog.index(it.index).is_some_and(|it| !catalog.is_on_disk(it));
        if self.purpose == Purpose::Reading || ranges.iter().any(is_computed) {
            return self.worker.views().fetch_cells(&self.step, &ranges).await;
        }
        // A load looks up each of its keys once, and would crowd out the cells that are in use.
        self.worker
            .shards()
            .ranges((self.step.position, &self.step.state), &ranges, Priority::Write)
            .await
    }

    async fn amend(
        &self,
        head: (&Range, Prefix),
        changes: Vec<weir_types::Change>,
    ) -> Option<Prefix> {
        self.worker.views().amend(&self.step, head, changes.into_iter().collect()).await
    }

    fn materializations(&self) -> Option<&dyn Materializations> {
        Some(self.worker.views().upqueries())
    }

    async fn pause(&self) -> Result<()> {
        self.worker.views().pause(None).await;
        Ok(())
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.sources()
            .pages(lookups, |lookups| async move {
                let priority = self.priority(lookups.first().map(|(lookup, _)| lookup));
                let pages = self.stored_pages(lookups, priority).await?;
                Ok(pages
                    .into_iter()
                    .map(|page| Page {
                        found: page.found,
                        resume: page.resume,
                        scanned: page.scanned,
                    })
                    .collect())
            })
            .await
    }

    async fn system_rows(
        &self,
        table: &weir_plan::SystemRead,
        catalog: &Catalog,
    ) -> Result<Vec<Row>> {
        self.has_shown_schema.store(true, Ordering::Relaxed);
        let shown = self.stand_in.get().map(|(moved, shown)| shown_for(catalog, moved, shown));
        let catalog = shown.as_deref().unwrap_or(catalog);
        self.worker.system_tables().rows(&self.worker, table, &self.step, catalog).await
    }

    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<Option<i64>>> {
        self.worker.draw_values(sequence, count).await
    }

    async fn trace(&self, rows: &Arc<Whereabouts>) -> Result<Position> {
        let at = self.step.position;
        crate::whereabouts::trace(self.worker.stream(), rows, at).await.map(|()| at)
    }

    fn clock(&self) -> i64 {
        self.worker.now()
    }

    fn random(&self) -> u64 {
        self.worker.host().random()
    }
}

/// What the system tables show of a transaction's `catalog`, which its DDL has made of the one that it `moved` on to.
/// That is what they had `shown`, with its own changes. If those build on the changes of others, they show all.
pub(super) fn shown_for(catalog: &Catalog, moved: &Catalog, shown: &Catalog) -> Arc<Catalog> {
    let own = written(moved, catalog);
    if !Footprint::can_follow(&own, &difference(moved, shown), moved)
        || Footprint::of(&own, moved).needs_newer_columns(moved, shown)
    {
        return Arc::new(catalog.clone());
    }
    let mut shown = shown.clone();
    shown.apply_from(moved, &own);
    Arc::new(shown)
}

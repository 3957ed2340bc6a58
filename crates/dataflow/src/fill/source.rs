//! The database at one position, as an upquery reads it.
//!
//! Rows that are [at hand](crate::at_hand) are read in place. Other rows of tables come from the store, and are not cached. Keys of
//! materializations are fetched as any reader's are.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use smallvec::SmallVec;
use weir_exec::{Page, Snapshot};
use weir_log::Step;
use weir_plan::{Heads, Lent, Lookup, Prefix, Range, Target};
use weir_store::Priority;
use weir_types::{Account, Result};

use super::Filler;
use super::background::Job;
use super::turns::Turn;
use crate::asker::Asker;
use crate::upquery::Upquerier;

/// The database at one step, as an upquery reads it. The rows behind a materialization's are not cached.
pub struct Source<'a> {
    pub filler: &'a Arc<Filler>,
    pub step: &'a Arc<Step>,
    /// Present if it is for a heavy key. That gives way to other reads.
    pub heavy: Option<Job>,
    /// Who wants the keys beneath.
    asker: Asker<'a>,
    /// Its turn, if it is for a portion of another upquery.
    pub turn: Mutex<Option<Turn>>,
    pub memory: Account,
}

impl<'a> Source<'a> {
    pub fn light(filler: &'a Arc<Filler>, step: &'a Arc<Step>) -> Self {
        let memory = Account::unattended(&filler.budget);
        let (asker, turn) = (Asker::Snapshot, Mutex::default());
        Source { filler, step, heavy: None, asker, turn, memory }
    }

    /// The same, but it gets the keys beneath as `asker` would, and at its cost.
    pub fn asked_by(self, asker: Asker<'a>) -> Self {
        Source { asker, ..self }
    }

    pub fn heavy(filler: &'a Arc<Filler>, step: &'a Arc<Step>, job: Job) -> Self {
        Source { heavy: Some(job), ..Source::light(filler, step) }
    }

    /// To be called before it waits for other portions, which could otherwise be waiting for its turn.
    pub fn end_turn(&self) {
        self.turn.lock().take();
    }

    pub fn upquerier(&self) -> Upquerier<'_> {
        self.filler.upqueries.over(&self.step.state.catalog, self, self.memory.budget()).with(self)
    }
}

#[async_trait]
impl Snapshot for Source<'_> {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.step.window_time()
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        self.filler.at_hand.get(range, self.step.position).map(|(prefix, _)| prefix)
    }

    fn prefetch(&self, heads: Heads) {
        self.filler.at_hand.prefetch(heads);
    }

    fn lend(&self, heads: Heads, take: &mut dyn FnMut(usize, Lent)) {
        self.filler.at_hand.lend(heads, self.step.position, |nth, head, _| take(nth, head));
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let (filler, step) = (self.filler, self.step);
        in_two_kinds(
            step,
            &ranges,
            async |ranges| filler.read_store(step, step.position, ranges).await,
            async |ranges| {
                self.end_turn();
                let versions = filler.fetch_for(step, ranges, self.asker).await?;
                Ok(versions.into_iter().map(|it| it.prefix).collect())
            },
        )
        .await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let is_scan = lookups.iter().any(|(lookup, _)| matches!(lookup.target, Target::Shard(_)));
        let priority = match (self.heavy, is_scan) {
            (Some(job), true) if !self.filler.background.is_urgent(job) => Priority::Backfill,
            (None, false) => Priority::Miss,
            _ => Priority::Scan,
        };
        self.filler.metrics.upqueries.inc_by(lookups.len() as u64);
        let at = (self.step.position, &*self.step.state);
        let pages = self.filler.shards.pages(at, lookups, priority).await?;
        Ok(pages
            .into_iter()
            .map(|it| Page { found: it.found, resume: it.resume, scanned: it.scanned })
            .collect())
    }

    async fn pause(&self) -> Result<()> {
        self.filler.shards.keep(self.step.position);
        let Filler { background, budget, .. } = &**self.filler;
        match self.heavy {
            Some(job) => background.pause(job, &self.turn, budget).await,
            None => tokio::task::yield_now().await,
        }
        Ok(())
    }

    fn random(&self) -> u64 {
        unreachable!("no expression of a materialization is volatile")
    }

    fn clock(&self) -> i64 {
        unreachable!("no expression of a materialization is volatile")
    }
}

/// Answers the ranges that are on disk in one way, and those of materializations in another, both at once.
pub(super) async fn in_two_kinds<T>(
    step: &Step,
    ranges: &[Range],
    on_disk: impl AsyncFnOnce(&[Range]) -> Result<Vec<T>>,
    computed: impl AsyncFnOnce(&[Range]) -> Result<Vec<T>>,
) -> Result<Vec<T>> {
    let catalog = &step.state.catalog;
    let kinds = ranges.chunk_by(|a, b| a.index == b.index).flat_map(|alike| {
        let is_on_disk = catalog.index(alike[0].index).is_none_or(|it| catalog.is_on_disk(it));
        std::iter::repeat_n(is_on_disk, alike.len())
    });
    let are_on_disk = SmallVec::<[bool; 32]>::from_iter(kinds);
    if !are_on_disk.contains(&false) {
        return on_disk(ranges).await;
    } else if !are_on_disk.contains(&true) {
        return Box::pin(computed(ranges)).await;
    }
    let mut kinds = [Vec::new(), Vec::new()];
    for (range, &is_on_disk) in ranges.iter().zip(&are_on_disk) {
        kinds[usize::from(is_on_disk)].push(range.clone());
    }
    let (stored, others) = Box::pin(try_join(on_disk(&kinds[1]), computed(&kinds[0]))).await?;
    let mut kinds = [others.into_iter(), stored.into_iter()];
    Ok(are_on_disk.iter().filter_map(|&is_on_disk| kinds[usize::from(is_on_disk)].next()).collect())
}

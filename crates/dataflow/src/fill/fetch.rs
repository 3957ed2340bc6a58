//! Gets the rows that no cell had at hand: from the store, from a cell that is elsewhere in time, or by an upquery.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::timeout;
use weir_cluster::WorkerId;
use weir_exec::{Page, Snapshot};
use weir_log::Step;
use weir_plan::{Heads, Lookup, Prefix, Range, Target, unfit};
use weir_planted::Bug;
use weir_store::Priority;
use weir_types::{Account, Key, Position, Result, TableId, Value};

use super::turns::Turn;
use crate::asker::Asker;
use crate::cells::{CellId, Cells, Version};
use crate::limits::{COST_FUEL, HEAVY_KEY_BYTES, HEAVY_KEYS_AT_ONCE, LOOKUP_COST, LOOKUP_WAIT};
use crate::upquery::{Outcome, Upquerier, by_kind};

/// The database at one step, as an upquery reads it. The rows behind a materialization's are not cached.
pub struct Source<'a> {
    pub cells: &'a Arc<Cells>,
    pub step: &'a Arc<Step>,
    /// Whether it is for a heavy key, which gives way to other reads.
    is_heavy: bool,
    /// Its turn, if it is for a portion of another upquery.
    pub turn: Mutex<Option<Turn>>,
    memory: Account,
}

impl<'a> Source<'a> {
    pub fn light(cells: &'a Arc<Cells>, step: &'a Arc<Step>) -> Self {
        let memory = Account::unattended(&cells.budget);
        Source { cells, step, is_heavy: false, turn: Mutex::default(), memory }
    }

    pub fn heavy(cells: &'a Arc<Cells>, step: &'a Arc<Step>) -> Self {
        Source { is_heavy: true, ..Source::light(cells, step) }
    }

    /// To be called before it waits for other portions, which could otherwise be waiting for its turn.
    pub fn end_turn(&self) {
        self.turn.lock().take();
    }

    pub fn upquerier(&self) -> Upquerier<'_> {
        self.cells.upqueries.over(&self.step.state.catalog, self, self.memory.budget()).with(self)
    }
}

/// Where a range that no cell has is to be computed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// Unless it costs more than this.
    Here(Option<u64>),
    Home(WorkerId),
    Keepers,
}

/// How a key of a materialization has been had.
pub enum Had {
    /// From a cell, which it may have only just become.
    Cell(Version),
    /// By an upquery, at this cost.
    Upquery(Prefix, u64),
    /// An expression fails for it.
    Failed,
}

impl Cells {
    /// The first rows of each range at `step`. Those that can be are cached. Fails with [`unfit`] if an expression
    /// of a materialization does.
    pub async fn fetch(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
    ) -> Result<Vec<Version>> {
        self.fetch_for(step, ranges, Asker::Snapshot).await
    }

    /// Likewise, for any `asker`.
    pub async fn fetch_for(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Version>> {
        in_two_kinds(
            step,
            ranges,
            async |ranges| {
                let is_late = Bug::RepeatChangeAfterFill.is_planted();
                let at = if is_late { step.position.next() } else { step.position };
                let prefixes = self.read_store(step, at, ranges).await?;
                let keep = |(range, prefix): (_, Prefix)| {
                    let cost = LOOKUP_COST + prefix.rows.len() as u64;
                    self.keep(range, prefix, step, cost)
                };
                Ok(ranges.iter().zip(prefixes).map(keep).collect())
            },
            async |ranges| {
                let keep = |(range, had)| match had {
                    Had::Cell(version) => Ok(version),
                    Had::Upquery(prefix, cost) => Ok(self.keep(range, prefix, step, cost)),
                    Had::Failed => Err(unfit()),
                };
                // A key that fails does not keep the others from being kept.
                Vec::from_iter(ranges.iter().zip(self.obtain(step, ranges, asker).await?).map(keep))
                    .into_iter()
                    .collect()
            },
        )
        .await
    }

    /// Likewise, but only heavy keys are cached.
    pub async fn read_through(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
    ) -> Result<Vec<Prefix>> {
        in_two_kinds(
            step,
            ranges,
            async |ranges| self.read_store(step, step.position, ranges).await,
            async |ranges| {
                self.recall_or_compute(step, ranges, Asker::Snapshot)
                    .await?
                    .into_iter()
                    .map(Outcome::into_result)
                    .collect()
            },
        )
        .await
    }

    async fn read_store(&self, step: &Step, at: Position, ranges: &[Range]) -> Result<Vec<Prefix>> {
        self.metrics.upqueries.inc_by(ranges.len() as u64);
        self.shards.ranges((at, &step.state), ranges, Priority::Miss).await
    }

    /// The first rows of some ranges of materializations: from cells, by upqueries, or else from [keepers](crate::keeper).
    async fn obtain(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Had>> {
        let recalled = self.recall_all(step.position, ranges).await;
        let missing = ranges.iter().zip(&recalled).filter(|(_, version)| version.is_none());
        let missing = Vec::from_iter(missing.map(|(range, _)| (range.clone(), range.rows / 2 + 1)));
        let mut computed = self.compute_for(step, &missing, asker).await?.into_iter();
        Ok(recalled
            .into_iter()
            .filter_map(|it| it.map(Had::Cell).or_else(|| computed.next()))
            .collect())
    }

    /// Likewise for ranges that no cell here will do for. Each is with the fewest rows for which a keeper's would.
    pub(crate) async fn compute(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[(Range, usize)],
    ) -> Result<Vec<Had>> {
        self.compute_for(step, ranges, Asker::Snapshot).await
    }

    async fn compute_for(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[(Range, usize)],
        asker: Asker<'_>,
    ) -> Result<Vec<Had>> {
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        asker.spend(0)?;
        self.metrics.keys_computed.inc_by(ranges.len() as u64);
        let source = Source::light(self, step);
        let upquerier = &source.upquerier();
        let place = |(range, least_rows): &(Range, usize)| {
            // A range with bounds is no key that anyone could keep.
            if range.bounds.is_some() {
                return Place::Here(None);
            } else if self.is_known_heavy(range)
                || self.churns(step.position, range.key.digest().0, 8)
            {
                return Place::Keepers;
            }
            // A home sends no reserve.
            let home =
                (*least_rows <= range.rows / 2 + 1).then(|| self.home_of(range, step, upquerier));
            home.flatten().map_or(Place::Here(Some(self.max_light_cost())), Place::Home)
        };
        let placed = Vec::from_iter(ranges.iter().map(|it| (place(it), it.0.clone())));
        let outcomes = by_kind(
            &placed,
            |(place, _)| *place,
            |alike| async move {
                let ranges = Vec::from_iter(alike.iter().map(|(_, range)| range.clone()));
                match alike[0].0 {
                    Place::Here(most) => upquerier.heads(&ranges, most).await,
                    Place::Home(home) => Box::pin(self.recall_from(home, step, &ranges)).await,
                    Place::Keepers => Ok(vec![Outcome::Heavy; ranges.len()]),
                }
            },
        )
        .await?;
        let mut heavy = Vec::new();
        for (nth, outcome) in outcomes.iter().enumerate() {
            match outcome {
                // What has been computed is worth having, whatever it cost.
                Outcome::Done { cost, .. } => _ = asker.spend(*cost),
                Outcome::Heavy => heavy.push(nth),
                Outcome::Failed => {}
            }
        }
        heavy.iter().try_for_each(|_| asker.spend(self.max_light_cost()))?;
        let mut lease = source.memory.budget().lease();
        lease.grow(HEAVY_KEY_BYTES * heavy.len().min(HEAVY_KEYS_AT_ONCE))?;
        let fetch =
            |nth: usize| Box::pin(self.fetch_heavy(step, &ranges[nth].0, ranges[nth].1, asker));
        let heavy = stream::iter(heavy).map(fetch).buffered(HEAVY_KEYS_AT_ONCE);
        // One that fails does not keep the others from becoming cells.
        let heavy = heavy.collect::<Vec<_>>().await;
        let mut heavy = heavy.into_iter().collect::<Result<Vec<_>>>()?.into_iter();
        let had = |outcome| match outcome {
            Outcome::Done { value, cost } => Had::Upquery(value, cost),
            Outcome::Heavy => heavy.next().expect("each has been fetched"),
            Outcome::Failed => Had::Failed,
        };
        Ok(outcomes.into_iter().map(had).collect())
    }

    /// The value of a `min` or a `max` for some groups.
    pub(crate) async fn extremes(
        self: &Arc<Self>,
        step: &Arc<Step>,
        table: TableId,
        nth: usize,
        keys: &[Key],
    ) -> Result<Vec<Outcome<Value>>> {
        Source::light(self, step).upquerier().extremes(table, nth, keys, None).await
    }

    /// The first rows of some ranges of materializations. Those that cells have, or now have, are given with no cost.
    pub(crate) async fn recall_or_compute(
        self: &Arc<Self>,
        step: &Arc<Step>,
        ranges: &[Range],
        asker: Asker<'_>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let outcome = |had| match had {
            Had::Cell(version) => Outcome::Done { value: version.prefix, cost: 0 },
            Had::Upquery(value, cost) => Outcome::Done { value, cost },
            Had::Failed => Outcome::Failed,
        };
        Ok(self.obtain(step, ranges, asker).await?.into_iter().map(outcome).collect())
    }

    /// [Recalls](Self::recall) some ranges at once.
    pub(crate) async fn recall_all(
        self: &Arc<Self>,
        at: Position,
        ranges: &[Range],
    ) -> Vec<Option<Version>> {
        let is_kept = |range: &Range| {
            CellId::of(range).is_some_and(|id| self.cache.section(&id).peek(&id).is_some())
        };
        if !ranges.iter().any(is_kept) {
            return ranges.iter().map(|_| None).collect();
        }
        join_all(Vec::from_iter(ranges.iter().map(|range| self.recall(range, at)))).await
    }

    /// The first rows of `range` `at` a position, from a cell that does not have them at hand. Its operator may be
    /// behind, the rows may be in its reserve, or it may have changed since.
    async fn recall(self: &Arc<Self>, range: &Range, at: Position) -> Option<Version> {
        let id = CellId::of(range)?;
        let (operator, cost) = {
            let section = self.cache.section(&id);
            let cell = section.peek(&id).filter(|cell| cell.head.depth() > range.rows / 2)?;
            (cell.interest.followed.operator.clone()?, cell.cost())
        };
        // The follower itself looks ahead of the cache, and must not wait for that.
        let reached = self.now().0;
        if at > reached {
            self.hasten(at);
        } else {
            if operator.frontier.get()? < at {
                let _pin = self.pin(at);
                timeout(self.patience_for(cost), operator.reach(at)).await.ok()?;
            }
            let mut section = self.cache.section(&id);
            let mut cell = section.get_mut(&id)?;
            cell.head.widen(range.rows);
            if let Some(version) = cell.read(at, range.rows) {
                return Some(version);
            }
        }
        self.is_dear(cost).then_some(())?;
        let (latest, prefix, _) = self.latest(range)?;
        let prefix = Box::pin(self.carry((range, prefix), (latest, at), cost)).await?;
        let is_long = prefix.is_complete || prefix.rows.len() > range.rows / 2;
        is_long.then_some(Version { prefix, since: at, dependency: None })
    }

    /// How long to wait for an operator that is behind, rather than do its work again for a key that has had this `cost`.
    fn patience_for(&self, cost: u64) -> Duration {
        match cost > self.max_light_cost() {
            true => Duration::from_nanos(cost * COST_FUEL).max(LOOKUP_WAIT[1]),
            false => self.lookup_patience.lock().rather_than_look_up(),
        }
    }
}

/// Answers the ranges that are on disk in one way, and those of materializations in another, both at once.
async fn in_two_kinds<T>(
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

#[async_trait]
impl Snapshot for Source<'_> {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.step.window_time()
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        self.cells.get(range, self.step.position).map(|version| version.prefix)
    }

    fn prefetch(&self, heads: Heads) {
        self.cells.prefetch(heads);
    }

    fn lend(&self, heads: Heads, take: &mut dyn FnMut(usize, &Prefix)) {
        self.cells.lend(heads, self.step.position, |nth, version| take(nth, version.prefix));
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let (cells, step) = (self.cells, self.step);
        in_two_kinds(
            step,
            &ranges,
            async |ranges| cells.read_store(step, step.position, ranges).await,
            async |ranges| {
                self.end_turn();
                Ok(cells.fetch(step, ranges).await?.into_iter().map(|it| it.prefix).collect())
            },
        )
        .await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let is_scan = lookups.iter().any(|(lookup, _)| matches!(lookup.target, Target::Shard(_)));
        let priority = if is_scan || self.is_heavy { Priority::Scan } else { Priority::Miss };
        self.cells.metrics.upqueries.inc_by(lookups.len() as u64);
        let pages = self.cells.shards.pages(self.step.position, lookups, priority).await?;
        Ok(pages
            .into_iter()
            .map(|it| Page { found: it.found, resume: it.resume, scanned: it.scanned })
            .collect())
    }

    async fn pause(&self) -> Result<()> {
        self.cells.shards.keep(self.step.position);
        match self.is_heavy {
            true => self.cells.keeper.pause(&self.turn, &self.cells.budget).await,
            false => tokio::task::yield_now().await,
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

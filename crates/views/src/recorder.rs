//! The database at one step, as a fill reads it. It notes the [grounds](crate::grounds) of all that it gives.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;
use weir_dataflow::{Asker, Dependency, Ground};
use weir_exec::{Materializations, Page, Snapshot, Sources};
use weir_log::Step;
use weir_plan::{Heads, Lent, Lookup, Prefix, Range, Target};
use weir_store::{KeyHash, Priority};
use weir_types::{Account, IndexId, Position, ReaderId, Result};

use crate::grounds::Grounds;
use crate::limits::{FETCH_FUEL, FETCHED_ROW_FUEL, LONG_FILL_ROWS, LONG_PAGING_FILL_ROWS};
use crate::parts::Views;
use crate::restart::Restart;

/// What an answer is computed for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Read(Restart),
    /// A watch must be told when its rows change, which only a cell can do. So it reads no resident row in place.
    Watch,
}

pub struct Recorder {
    pub views: Views,
    reader: ReaderId,
    step: Arc<Step>,
    pub used: Mutex<Used>,
    pub memory: Account,
    pub purpose: Purpose,
}

impl Recorder {
    pub fn new(views: Views, reader: ReaderId, step: Arc<Step>, purpose: Purpose) -> Recorder {
        let config = &views.0.config;
        let used = Used { max_dependencies: config.keeping.max_dependencies(), ..Used::default() };
        let memory = Account::unattended(&config.fills);
        Recorder { views, reader, step, used: used.into(), memory, purpose }
    }

    fn sources(&self) -> Sources<'_> {
        Sources { catalog: &self.step.state.catalog, snapshot: self, budget: self.memory.budget() }
    }

    /// The first page of `lookup`, if its rows are resident.
    fn page_in_place(&self, lookup: &Lookup) -> Option<weir_store::Page> {
        (self.purpose != Purpose::Watch).then_some(())?;
        let (page, key) = self.views.0.shards.segments().select(lookup, self.step.position)?;
        self.note(lookup.index, 0, Ground::Resident(key));
        Some(page)
    }

    async fn pages_on_disk(&self, mut lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let first_page = |(lookup, resume): &(Lookup, Option<Bytes>)| {
            resume.is_none().then(|| self.page_in_place(lookup))?
        };
        let resident = Vec::from_iter(lookups.iter().map(first_page));
        let mut is_resident = resident.iter().map(Option::is_some);
        lookups.retain(|_| is_resident.next() == Some(false));
        let mut fetched = self.fetch_pages(lookups).await?.into_iter();
        let used = &mut *self.used.lock();
        let page = |page: Option<weir_store::Page>| {
            let weir_store::Page { found, resume, scanned, .. } =
                page.or_else(|| fetched.next())?;
            // The rows that the store has dropped or added up were read all the same.
            used.rows += found.rows.len().max(scanned as usize);
            Some(Page { found, resume, scanned })
        };
        Ok(resident.into_iter().filter_map(page).collect())
    }

    async fn fetch_pages(
        &self,
        lookups: Vec<(Lookup, Option<Bytes>)>,
    ) -> Result<Vec<weir_store::Page>> {
        if lookups.is_empty() {
            return Ok(Vec::new());
        }
        let (parts, mut priority) = (&self.views.0, Priority::Miss);
        for (Lookup { index, target, .. }, _) in
            lookups.iter().filter(|(_, resume)| resume.is_none())
        {
            match target {
                Target::Key(key) => {
                    self.note(*index, 0, parts.filler.watch(*index, key, &self.step).ground())
                }
                _ => _ = self.used.lock().whole.insert(*index),
            }
        }
        if lookups.iter().any(|(lookup, _)| matches!(lookup.target, Target::Shard(_))) {
            priority = Priority::Scan;
        }
        parts.filler.metrics.upqueries.inc_by(lookups.len() as u64);
        let at = (self.step.position, &*self.step.state);
        let pages = parts.shards.pages(at, lookups, priority).await?;
        let used = &mut *self.used.lock();
        (used.fetched, used.has_scanned) =
            (used.fetched + pages.len(), used.has_scanned || priority == Priority::Scan);
        used.fuel +=
            pages.iter().map(|page| FETCH_FUEL + FETCHED_ROW_FUEL * page.scanned).sum::<u64>();
        Ok(pages)
    }

    /// Shows `take` the `open` ones of `heads` that can be computed from the rows at hand, on which the answer then rests.
    fn compute_in_place(
        &self,
        heads: Heads,
        open: impl Iterator<Item = usize>,
        mut take: impl FnMut(usize, Prefix),
    ) {
        let (filler, mut used, mut rows) = (&self.views.0.filler, self.used.lock(), 0);
        // The rows beneath are no waste of the plan's.
        let rest_on = |index, ground| used.add((index, 0), ground, self.step.position);
        filler.compute_in_place(&self.step, (heads, open), rest_on, |nth, prefix| {
            rows += prefix.rows.len();
            take(nth, prefix);
        });
        used.rows += rows;
    }

    fn note(&self, index: IndexId, rows: usize, ground: Ground) {
        self.used.lock().add((index, rows), ground, self.step.position);
    }
}

/// What one fill has read, and what that has cost.
#[derive(Default)]
pub struct Used {
    /// From where all of its cells are known to be true.
    pub since: Position,
    versions: SmallVec<[Dependency; 32]>,
    keys: SmallVec<[KeyHash; 64]>,
    max_dependencies: usize,
    /// Whether some version had ended already.
    pub is_outdated: bool,
    /// The indexes that were read once the dependencies had become too many, or from end to end.
    pub whole: BTreeSet<IndexId>,
    pub rows: usize,
    /// How many rows of the answer it had made, when it last paused or waited.
    pub given: usize,
    /// How many cells and pages were not at hand, and whether any drew on all shards.
    pub fetched: usize,
    pub has_scanned: bool,
    /// Whether it has asked for rows past the head of a materialization's key. Each such page may cost the whole key.
    has_paged: bool,
    /// What has been spent on it, here and at the store.
    pub fuel: u64,
}

impl Used {
    pub fn is_long(&self) -> bool {
        self.rows >= if self.has_paged { LONG_PAGING_FILL_ROWS } else { LONG_FILL_ROWS }
    }

    /// Notes that so many `rows` of an `index` have been read `at` a position.
    #[inline]
    fn add(&mut self, (index, rows): (IndexId, usize), ground: Ground, at: Position) {
        self.rows += rows;
        if self.versions.len() + self.keys.len() < self.max_dependencies {
            return self.rest_on(ground);
        }
        (self.since, _) = (at, self.whole.insert(index));
    }

    /// Has the answer rest on something that has been read.
    #[inline]
    pub fn rest_on(&mut self, ground: Ground) {
        match ground {
            Ground::Cell { since, dependency } => {
                (self.since, self.is_outdated) =
                    (self.since.max(since), self.is_outdated || dependency.is_none());
                self.versions.extend(dependency);
            }
            Ground::Resident(key) if self.keys.last() == Some(&key) => {}
            Ground::Resident(key) => self.keys.push(key),
        }
    }

    pub fn grounds(&self) -> Grounds {
        Grounds { versions: self.versions[..].into(), keys: self.keys[..].into() }
    }
}

#[async_trait]
impl Snapshot for Recorder {
    fn shard_count(&self) -> u16 {
        self.step.state.placement.shard_count()
    }

    /// It is asked for when a window is computed from its tables, whose cells do not end as the time passes.
    fn window_time(&self) -> i64 {
        let used = &mut *self.used.lock();
        (used.since, used.is_outdated) = (self.step.position, true);
        self.step.window_time()
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        let (parts, at) = (&self.views.0, self.step.position);
        let found = match self.purpose {
            Purpose::Read(_) => parts.filler.at_hand.get(range, at),
            Purpose::Watch => Some(parts.filler.at_hand.get_cached(range, at)?),
        };
        let Some((prefix, ground)) = found else {
            let mut computed = None;
            self.compute_in_place(range.as_heads()?, 0..1, |_, prefix| computed = Some(prefix));
            return computed;
        };
        self.note(range.index, prefix.rows.len(), ground);
        Some(prefix)
    }

    fn prefetch(&self, heads: Heads) {
        self.views.0.filler.at_hand.prefetch(heads);
    }

    fn lend(&self, heads: Heads, take: &mut dyn FnMut(usize, Lent)) {
        let (at_hand, at, mut used) =
            (&self.views.0.filler.at_hand, self.step.position, self.used.lock());
        let mut is_open = SmallVec::<[bool; 64]>::from_elem(true, heads.keys.len());
        let mut add = |nth: usize, head: Lent, ground| {
            used.add((heads.index, head.rows.len()), ground, at);
            is_open[nth] = false;
            take(nth, head);
        };
        match self.purpose {
            Purpose::Read(_) => at_hand.lend(heads, at, add),
            Purpose::Watch => return at_hand.lend_cached(heads, at, &mut add),
        }
        drop(used);
        if is_open.contains(&true) {
            let open = (0..is_open.len()).filter(|&nth| is_open[nth]);
            self.compute_in_place(heads, open, |nth, prefix| take(nth, prefix.lent()));
        }
    }

    async fn ranges(&self, mut ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let filler = &self.views.0.filler;
        let catalog = &self.step.state.catalog;
        let mut paged =
            ranges.iter().filter(|it| it.bounds.is_some()).filter_map(|it| catalog.index(it.index));
        if paged.any(|index| !catalog.is_on_disk(index)) {
            self.used.lock().has_paged = true;
        }
        let computed = filler.compute_unfollowed(&self.step, self.sources(), &ranges).await?;
        let mut is_computed = computed.iter().map(Option::is_some);
        ranges.retain(|_| is_computed.next() == Some(false));
        let may_restart = self.purpose == Purpose::Read(Restart::ForPlanOrKey);
        let asker = if may_restart { Asker::Fill } else { Asker::Snapshot };
        let mut fetched = ranges.iter().zip(filler.fetch_for(&self.step, &ranges, asker).await?);
        let used = &mut *self.used.lock();
        let is_merged = |range: &Range| !weir_store::is_in_one_shard(range, &self.step.state);
        let shards = |range: &Range| if is_merged(range) { self.shard_count().into() } else { 1 };
        used.fuel += FETCH_FUEL + FETCHED_ROW_FUEL * ranges.iter().map(shards).sum::<u64>();
        used.fetched += ranges.len();
        used.has_scanned |= ranges.iter().any(|range| range.key.is_empty());
        let mut next = || {
            let (range, version) = fetched.next()?;
            used.add(
                (range.index, version.prefix.rows.len()),
                version.ground(),
                self.step.position,
            );
            Some(version.prefix)
        };
        Ok(computed.into_iter().filter_map(|prefix| prefix.or_else(&mut next)).collect())
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.sources().pages(lookups, |lookups| self.pages_on_disk(lookups)).await
    }

    fn materializations(&self) -> Option<&dyn Materializations> {
        Some(self.views.upqueries())
    }

    fn note_given(&self, rows: usize) {
        self.used.lock().given = rows;
    }

    async fn pause(&self) -> Result<()> {
        self.views.0.shards.keep(self.step.position);
        self.views.pause(Some(self.reader)).await;
        Ok(())
    }

    fn random(&self) -> u64 {
        unreachable!("a program is not volatile")
    }

    fn clock(&self) -> i64 {
        unreachable!("a program is not volatile")
    }
}

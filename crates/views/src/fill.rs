//! Computes an answer from cells, and notes which versions of them it used.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_dataflow::{Asker, Dependency, Version};
use weir_exec::{Materializations, Page, Snapshot, Sources};
use weir_expr::Context;
use weir_log::Step;
use weir_plan::{Heads, Lookup, Prefix, Range, Target};
use weir_store::Priority;
use weir_types::fuel::{self, Meter};
use weir_types::{
    Account, IndexId, Key, PackedRows, Position, ReaderId, Result, Row, SqlState, blocking,
};

use crate::advice::IndexAdvice;
use crate::answers::{Cached, Name};
use crate::config::Config;
use crate::keeping::Keeping;
use crate::limits::{
    CROWDED_PAUSE, FETCH_FUEL, FETCHED_ROW_FUEL, FILL_FUEL, LONG_FILL_ROWS, LONG_PAGING_FILL_ROWS,
    MAX_LAG, RESTART_PATIENCE, RESTARTS_BEFORE_INSISTING,
};
use crate::outcome::{Outcome, ReadError, refusal};
use crate::parts::Views;
use crate::query::ViewQuery;
use crate::restart::Restart;

/// The rows of an answer, unless they are too many to cache, and what was used for them.
type Computed = (Result<Option<PackedRows>>, Used);

/// The cells at one step, as one fill reads them.
struct Recorder {
    views: Views,
    reader: ReaderId,
    step: Arc<Step>,
    used: Mutex<Used>,
    memory: Account,
    asker: Asker<'static>,
}

impl Recorder {
    fn sources(&self) -> Sources<'_> {
        Sources { catalog: &self.step.state.catalog, snapshot: self, budget: self.memory.budget() }
    }

    async fn pages_on_disk(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let (parts, mut priority) = (&self.views.0, Priority::Miss);
        for (lookup, _) in lookups.iter().filter(|(_, resume)| resume.is_none()) {
            let used = &mut *self.used.lock();
            match &lookup.target {
                Target::Key(key) => {
                    _ = used.add(lookup.index, parts.filler.watch(lookup.index, key, &self.step))
                }
                _ => _ = used.whole.insert(lookup.index),
            }
        }
        if lookups.iter().any(|(lookup, _)| matches!(lookup.target, Target::Shard(_))) {
            priority = Priority::Scan;
        }
        parts.filler.metrics.upqueries.inc_by(lookups.len() as u64);
        let pages = parts.shards.pages(self.step.position, lookups, priority).await?;
        let used = &mut *self.used.lock();
        (used.fetched, used.has_scanned) =
            (used.fetched + pages.len(), used.has_scanned || priority == Priority::Scan);
        // The rows that the store has dropped or added up were read all the same.
        let read = pages.iter().map(|page| page.found.rows.len().max(page.scanned as usize));
        used.rows += read.sum::<usize>();
        used.fuel +=
            pages.iter().map(|page| FETCH_FUEL + FETCHED_ROW_FUEL * page.scanned).sum::<u64>();
        Ok(pages
            .into_iter()
            .map(|page| Page { found: page.found, resume: page.resume, scanned: page.scanned })
            .collect())
    }
}

/// Judges a fill when it is dropped, so that one which is given up, as after a timeout, teaches what it has wasted too.
struct Review<'a> {
    query: &'a ViewQuery,
    recorder: &'a Recorder,
    /// The fuel that it has spent here.
    spent: u64,
    /// How many rows it gave, if it came to that.
    kept: Option<usize>,
    /// The advice that it has given before its end.
    advised: Option<&'a IndexAdvice>,
}

impl Review<'_> {
    /// Has the advice of a fill that is far from its end learned meanwhile. Says whether that has been done, so that the
    /// fill had better begin again.
    fn is_overtaken(&mut self) -> bool {
        let (parts, query) = (&self.recorder.views.0, self.query);
        if let Some((reader, read)) = self.advised {
            let head = parts.homes.stream.head();
            let reader = head.state.catalog.reader(*reader).map(|(_, reader)| reader);
            return reader.is_some_and(|it| {
                it.to_learn(read.pattern.clone(), read.may_fan_out).as_ref() != Some(read)
            });
        }
        let is_long = self.recorder.used.lock().is_long();
        let history = query.history.as_ref().filter(|_| is_long && query.program.reduces());
        self.advised = history.and_then(|history| history.after_miss(LONG_FILL_ROWS));
        let (fuel, now) = (LONG_FILL_ROWS as u64 * FETCHED_ROW_FUEL, parts.metrics.fuel.get());
        if self.advised.is_some_and(|advice| parts.advice.lock().note(advice, fuel, now)) {
            parts.has_advice.notify_one();
        }
        false
    }
}

impl Drop for Review<'_> {
    fn drop(&mut self) {
        let (parts, used) = (&self.recorder.views.0, self.recorder.used.lock());
        let (rows, fuel) = (used.rows, FILL_FUEL + used.fuel + self.spent);
        // It may have been stopped while it waited for the first pages of a scan.
        let was_scanning = self.kept.is_none() && !used.whole.is_empty();
        let is_wasteful =
            was_scanning || self.query.program.is_wasteful(rows, self.kept.unwrap_or(1));
        if is_wasteful {
            parts.metrics.wasted_fuel.inc_by(fuel);
        }
        drop(used);
        self.query.fills.add(rows);
        self.query.program.note_run(rows);
        let spent = parts.metrics.fuel.inc_by(fuel) + fuel;
        let is_eager = parts.config.keeping == Keeping::Learning;
        let rows = if is_eager { u32::MAX as usize } else { rows };
        let advice = self.query.history.as_ref().and_then(|history| history.after_miss(rows));
        let (advice, fuel) =
            if is_eager { (advice, spent) } else { (advice.filter(|_| is_wasteful), fuel) };
        if advice.is_some_and(|it| parts.advice.lock().note(it, fuel, spent)) {
            parts.has_advice.notify_one();
        }
    }
}

#[derive(Default)]
struct Used {
    /// Where the youngest version began.
    since: Position,
    dependencies: Vec<Dependency>,
    max_dependencies: usize,
    /// Whether some version had ended already.
    is_outdated: bool,
    /// The indexes that were read once the dependencies had become too many, or from end to end.
    whole: BTreeSet<IndexId>,
    rows: usize,
    /// How many cells and pages were not at hand, and whether any drew on all shards.
    fetched: usize,
    has_scanned: bool,
    /// Whether it has asked for rows past the head of a materialization's key. Each such page may cost the whole key.
    has_paged: bool,
    /// Whether it was given up, because a better plan had come.
    is_overtaken: bool,
    /// What has been spent on it, here and at the store.
    fuel: u64,
}

impl Used {
    fn new(max_dependencies: usize) -> Used {
        Used {
            dependencies: Vec::with_capacity(max_dependencies / 32),
            max_dependencies,
            ..Used::default()
        }
    }

    fn is_long(&self) -> bool {
        self.rows >= if self.has_paged { LONG_PAGING_FILL_ROWS } else { LONG_FILL_ROWS }
    }

    #[inline]
    fn add<P: Borrow<Prefix>>(&mut self, index: IndexId, version: Version<P>) -> P {
        let Version { prefix, since, dependency } = version;
        (self.since, self.rows) = (self.since.max(since), self.rows + prefix.borrow().rows.len());
        match dependency {
            None => self.is_outdated = true,
            Some(dependency) if self.dependencies.len() < self.max_dependencies => {
                self.dependencies.push(dependency)
            }
            Some(_) => _ = self.whole.insert(index),
        }
        prefix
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
        let version = self.views.0.cells.get(range, self.step.position)?;
        Some(self.used.lock().add(range.index, version))
    }

    fn prefetch(&self, heads: Heads) {
        self.views.0.cells.prefetch(heads);
    }

    fn lend(&self, heads: Heads, take: &mut dyn FnMut(usize, &Prefix)) {
        let used = &mut *self.used.lock();
        let add = |nth, version: Version<&Prefix>| take(nth, used.add(heads.index, version));
        self.views.0.cells.lend(heads, self.step.position, add);
    }

    async fn ranges(&self, mut ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let filler = &self.views.0.filler;
        let catalog = &self.step.state.catalog;
        let mut paged =
            ranges.iter().filter(|it| it.bounds.is_some()).filter_map(|it| catalog.index(it.index));
        if paged.any(|index| !catalog.is_on_disk(index)) {
            self.used.lock().has_paged = true;
        }
        let rented = filler.rent(&self.step, self.sources(), &ranges).await?;
        let mut is_rented = rented.iter().map(Option::is_some);
        ranges.retain(|_| is_rented.next() == Some(false));
        let mut fetched =
            ranges.iter().zip(filler.fetch_for(&self.step, &ranges, self.asker).await?);
        let used = &mut *self.used.lock();
        // A range with no key is merged from all shards.
        let shards =
            |range: &Range| if range.key.is_empty() { self.shard_count().into() } else { 1 };
        used.fuel += FETCH_FUEL + FETCHED_ROW_FUEL * ranges.iter().map(shards).sum::<u64>();
        used.fetched += ranges.len();
        used.has_scanned |= ranges.iter().any(|range| range.key.is_empty());
        let mut next = || fetched.next().map(|(range, version)| used.add(range.index, version));
        Ok(rented.into_iter().filter_map(|prefix| prefix.or_else(&mut next)).collect())
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.sources().pages(lookups, |lookups| self.pages_on_disk(lookups)).await
    }

    fn materializations(&self) -> Option<&dyn Materializations> {
        Some(self.views.upqueries())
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

impl Views {
    /// Computes an answer at the latest position of the cells, or at `ceiling` if that is earlier, and caches it.
    pub(crate) async fn fill(
        self,
        query: Arc<ViewQuery>,
        params: Row,
        name: Name,
        ceiling: Position,
    ) -> Outcome {
        let cached = self.attempt_fill(&query, params, ceiling).await?;
        let answer = cached.answer().ok_or(ReadError::TooLarge);
        // No other read will have the same time.
        if query.program.calls_now() {
            return answer;
        }
        self.keep(name, cached);
        answer
    }

    /// Computes an answer at a step that the cells have reached, and whose catalog is the query's.
    pub(crate) async fn answer_at(
        &self,
        query: &ViewQuery,
        params: &Row,
        step: &Arc<Step>,
        restart: Restart,
    ) -> Result<Cached, ReadError> {
        let parts = &*self.0;
        parts.metrics.misses.inc();
        parts.metrics.meter.missed(query.reader, 1);
        let (rows, mut used) = self.compute(query, params, step, restart).await;
        let rows = match rows.transpose() {
            _ if used.is_overtaken => return Err(ReadError::Outdated),
            Some(Err(error)) if error.is_crowded_out() => {
                return Err(ReadError::Unavailable(error));
            }
            // It may fit once it has a turn at the memory of statements.
            Some(Err(error)) if error.code == SqlState::OUT_OF_MEMORY => {
                return Err(ReadError::TooLarge);
            }
            Some(Err(error))
                if [SqlState::CANNOT_CONNECT_NOW, SqlState::SNAPSHOT_TOO_OLD]
                    .contains(&error.code) =>
            {
                return Err(ReadError::Unavailable(error));
            }
            rows => rows,
        };
        query.homing.iter().for_each(|it| it.costs.note_fill(used.fetched, used.has_scanned));
        let (fuel, usual) = (FILL_FUEL + used.fuel, query.usual_fuel.load(Relaxed));
        query.usual_fuel.store((7 * usual + fuel.min(fuel::SLICE)) / 8, Relaxed);
        for index in std::mem::take(&mut used.whole) {
            let Version { since, dependency, .. } = parts.filler.watch(index, &Key::EMPTY, step);
            (used.since, used.is_outdated) =
                (used.since.max(since), used.is_outdated || dependency.is_none());
            used.dependencies.extend(dependency);
        }
        // An answer that reads the time is true at one position only.
        let is_timed = query.program.reads_clock();
        let computed_at = step.entry.time;
        Ok(Cached {
            rows,
            since: if is_timed { step.position } else { used.since },
            upto: step.position,
            dependencies: used.dependencies[..].into(),
            is_outdated: is_timed || used.is_outdated,
            has_served: false,
            computed_at,
            refreshed_at: computed_at,
            grace_ends: computed_at.saturating_add(parts.config.keeping.grace_micros(fuel)),
            reader: query.reader,
        })
    }

    /// The step that the cells have reached, once that is at or after `floor`. If it is after `ceiling`, the step
    /// there instead, unless the stream has let go of that.
    pub(crate) async fn step_within(&self, floor: Position, ceiling: Position) -> Arc<Step> {
        let latest = self.0.cells.reach(floor).await;
        let earlier = (ceiling < latest.position).then(|| self.0.homes.stream.at(ceiling));
        earlier.flatten().map_or(latest, |step| step.outline())
    }

    /// Caches an answer, unless there is a later one.
    pub(crate) fn keep(&self, name: Name, cached: Cached) {
        let parts = &*self.0;
        let mut section = parts.answers.section(&*name);
        if section.peek(&*name).is_none_or(|other| other.upto <= cached.upto) {
            let expected = section.len() + usize::from(!section.contains_key(&*name));
            section.insert(name, cached);
            parts.metrics.evictions.inc_by((expected - section.len()) as u64);
        }
    }

    async fn compute(
        &self,
        query: &ViewQuery,
        params: &Row,
        step: &Arc<Step>,
        restart: Restart,
    ) -> Computed {
        let Config { fills, keeping, .. } = &self.0.config;
        let now = query.own_time(params).unwrap_or_else(|| query.time_at(step));
        let context = Context::new(params, now);
        let (step, used) = (step.clone(), Mutex::new(Used::new(keeping.max_dependencies())));
        let asker = if restart == Restart::ForPlanOrKey { Asker::Fill } else { Asker::Snapshot };
        let (views, memory) = (self.clone(), Account::unattended(fills));
        let recorder =
            Arc::new(Recorder { views, reader: query.reader, step, used, memory, asker });
        let mut review = Review { query, recorder: &recorder, spent: 0, kept: None, advised: None };
        let most = keeping.max_answer_bytes().min(fills.limit() / 16);
        let mut run =
            pin!(query.program.run(recorder.clone(), (recorder.memory.budget(), most), &context));
        // A meter is the thread's, so it is read around each poll.
        let metered = poll_fn(|context| {
            let (meter, poll) = (Meter::start(), run.poll_unpin(context));
            review.spent += meter.spent();
            match poll.is_pending() && review.is_overtaken() && restart != Restart::Never {
                true => Poll::Ready(None),
                false => poll.map(Some),
            }
        });
        let Some(rows) = blocking::once_long(pin!(metered)).await else {
            return (Ok(None), Used { is_overtaken: true, ..Used::default() });
        };
        review.kept = match &rows {
            Ok(Some(rows)) => Some(rows.len()),
            Err(error) if error.code == SqlState::OUT_OF_MEMORY => None,
            // An answer that is too large, or a row that fails, is no fault of the plan's.
            Ok(None) | Err(_) => Some(recorder.used.lock().rows),
        };
        let spent = review.spent;
        drop(review);
        let used = std::mem::take(&mut *recorder.used.lock());
        (rows, Used { fuel: used.fuel + spent, ..used })
    }

    /// Computes an answer at the latest position of the cells. Its first attempt is at `ceiling`, if that is earlier.
    async fn attempt_fill(
        &self,
        query: &ViewQuery,
        params: Row,
        ceiling: Position,
    ) -> Result<Cached, ReadError> {
        let mut step = self.step_within(Position(0), ceiling).await;
        let (mut restarts, mut deadline, mut insistence, mut turn) = (0, None, None, None);
        let mut deadline = || *deadline.get_or_insert_with(|| Instant::now() + RESTART_PATIENCE);
        loop {
            if !Arc::ptr_eq(&step.state.catalog, query.program.catalog()) {
                return Err(ReadError::Outdated);
            }
            let restart =
                if insistence.is_some() { Restart::ForPlan } else { Restart::ForPlanOrKey };
            let why = match self.answer_at(query, &params, &step, restart).await {
                Err(ReadError::Unavailable(error)) if error.is_crowded_out() => {
                    // A query of tables is better off as a one-off query, which has other memory.
                    if query.admission.is_some() {
                        return Err(ReadError::TooLarge);
                    }
                    insistence = None;
                    let why = "this worker has no memory free to fill it";
                    if turn.is_some() {
                        Box::pin(sleep(CROWDED_PAUSE)).await;
                    } else {
                        let next = self.0.restarts.turn_at_memory(query.reader);
                        let next = Box::pin(timeout_at(deadline(), next)).await;
                        turn = Some(next.map_err(|_| ReadError::Unavailable(refusal(why)))?);
                    }
                    why
                }
                Err(ReadError::Unavailable(error)) if error == Asker::too_early() => {
                    if restarts >= RESTARTS_BEFORE_INSISTING {
                        insistence = self.0.restarts.insistent.try_acquire().ok();
                    }
                    let head = self.0.homes.stream.head().position;
                    let _ = Box::pin(timeout(MAX_LAG, self.0.cells.reach(head))).await;
                    "its heavy keys change faster than they can be fetched"
                }
                outcome => return outcome,
            };
            if restarts >= RESTARTS_BEFORE_INSISTING
                && insistence.is_none()
                && Instant::now() > deadline()
            {
                return Err(ReadError::Unavailable(refusal(why)));
            }
            (step, restarts) = (self.0.cells.reach(Position(0)).await, restarts + 1);
        }
    }
}

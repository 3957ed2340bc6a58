//! Computes an answer, and caches it with what it [rests on](crate::grounds).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_dataflow::Asker;
use weir_expr::Context;
use weir_log::Step;
use weir_types::fuel::{self, Meter};
use weir_types::{Key, PackedRows, Position, Result, Row, SqlState, blocking};

use crate::advice::IndexAdvice;
use crate::answers::{Cached, Name};
use crate::config::Config;
use crate::keeping::Keeping;
use crate::limits::{
    CROWDED_PAUSE, FETCHED_ROW_FUEL, FILL_FUEL, LONG_FILL_ROWS, MAX_LAG, RESTART_PATIENCE,
    RESTARTS_BEFORE_INSISTING,
};
use crate::outcome::{Outcome, ReadError, refusal};
use crate::parts::Views;
use crate::query::ViewQuery;
use crate::recorder::{Purpose, Recorder};
use crate::restart::Restart;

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
        let (parts, mut used) = (&self.recorder.views.0, self.recorder.used.lock());
        used.fuel += self.spent;
        let (rows, fuel) = (used.rows, FILL_FUEL + used.fuel);
        // It may have been stopped while it waited for the first pages of a scan.
        let was_scanning = self.kept.is_none() && used.given == 0 && !used.whole.is_empty();
        let is_wasteful = was_scanning
            || self.query.program.is_wasteful(rows, self.kept.unwrap_or(used.given.max(1)));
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
        purpose: Purpose,
    ) -> Result<Cached, ReadError> {
        let parts = &*self.0;
        parts.metrics.misses.inc();
        parts.metrics.meter.missed(query.reader, 1);
        let recorder = Arc::new(Recorder::new(self.clone(), query.reader, step.clone(), purpose));
        let now = query.own_time(params).unwrap_or_else(|| query.time_at(step));
        let rows = self.compute(query, &Context::new(params, now), &recorder).await;
        let used = &mut *recorder.used.lock();
        let rows = match rows.ok_or(ReadError::Outdated)?.transpose() {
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
        if let (Some(Ok(rows)), 1..) = (&rows, used.fetched) {
            self.note_fetching_fill(query, params, rows);
        }
        let (fuel, usual) = (FILL_FUEL + used.fuel, query.usual_fuel.load(Relaxed));
        query.usual_fuel.store((7 * usual + fuel.min(fuel::SLICE)) / 8, Relaxed);
        for index in std::mem::take(&mut used.whole) {
            used.rest_on(parts.filler.watch(index, &Key::EMPTY, step).ground());
        }
        // An answer that reads the time is true at one position only.
        let is_timed = query.program.reads_clock();
        let (computed_at, grounds) = (step.entry.time, used.grounds());
        let since = used.since.max(grounds.keys_since(step.position, self.witnesses()));
        Ok(Cached {
            rows,
            since: if is_timed { step.position } else { since },
            upto: step.position,
            grounds,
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

    /// The rows of an answer, unless they are too many to cache. Gives nothing if a better plan has come meanwhile.
    async fn compute(
        &self,
        query: &ViewQuery,
        context: &Context<'_>,
        recorder: &Arc<Recorder>,
    ) -> Option<Result<Option<PackedRows>>> {
        let Config { fills, keeping, .. } = &self.0.config;
        let mut review = Review { query, recorder, spent: 0, kept: None, advised: None };
        let most = keeping.max_answer_bytes().min(fills.limit() / 16);
        let mut run =
            pin!(query.program.run(recorder.clone(), (recorder.memory.budget(), most), context));
        // A meter is the thread's, so it is read around each poll.
        let metered = poll_fn(|context| {
            let (meter, poll) = (Meter::start(), run.poll_unpin(context));
            review.spent += meter.spent();
            match poll.is_pending() && review.is_overtaken() && recorder.purpose != Purpose::Watch {
                true => Poll::Ready(None),
                false => poll.map(Some),
            }
        });
        let rows = blocking::once_long(pin!(metered)).await?;
        review.kept = match &rows {
            Ok(Some(rows)) => Some(rows.len()),
            Err(error) if error.code == SqlState::OUT_OF_MEMORY => None,
            // An answer that is too large, or a row that fails, is no fault of the plan's.
            Ok(None) | Err(_) => Some(recorder.used.lock().rows),
        };
        Some(rows)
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
            let why = match self.answer_at(query, &params, &step, Purpose::Read(restart)).await {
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
                // Replicas that have restarted lack its position, and have a later one.
                Err(ReadError::Unavailable(error))
                    if error.code == SqlState::SNAPSHOT_TOO_OLD
                        && restarts < RESTARTS_BEFORE_INSISTING =>
                {
                    let head = self.0.homes.stream.head().position;
                    let _ = Box::pin(timeout(MAX_LAG, self.0.cells.reach(head))).await;
                    "its position has gone"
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

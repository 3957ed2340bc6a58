//! Drives a [`Flow`]: makes its lookups, in batches, and lets other tasks run meanwhile.
//!
//! No flow runs in any other way, so this is where each is bounded. Its memory is leased before each slice of its work, and its
//! lookups have an allowance. A flow that passes either loses keys, and never an answer.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;
use weir_log::Step;
use weir_plan::{Prefix, Range, RowOrder};
use weir_types::{
    Budget, Digest, IndexId, Key, Lease, PackedRows, Packer, Position, Result, Row, SqlState,
    TableId,
};

use crate::asker::Asker;
use crate::cells::{CellId, Cells, hashes_of};
use crate::fill::Source;
use crate::hints::Rehearsal;
use crate::keys::{Part, Probe, Shape};
use crate::limits::{
    FOLLOWING_FUEL, KEPT_LIST_ROWS, LEAST_LEARNED_COST, LEAST_REHEARSED_CELL_COST, LIST_PAGE_ROWS,
    LOOKUP_ALLOWANCE_FACTOR, LOOKUP_ATTEMPTS, LOOKUP_BATCH, LOOKUP_COST, LOOKUP_PAUSE,
    MAX_LEARNED_ROWS, PRIVATE_FLOW_BYTES, PRIVATE_LOOKUP_ATTEMPTS, SLICE_COST, SLICES_PER_ROUND,
};
use crate::operators::{Fact, Flow, Kept, Question};
use crate::tasks::Quantum;
use crate::upquery::Outcome;

/// A question, its answer, and what computing that has cost if it is a materialization's row or span.
type Answer = (Question, Fact, Option<u64>);

pub struct Run {
    pub flow: Flow,
    demand: Demand,
    lookups: FuturesUnordered<BoxFuture<'static, Vec<Answer>>>,
    /// The rows of materializations that have been computed for it, with their costs.
    learned: Vec<(Range, PackedRows, u64)>,
    lease: Lease,
    /// What the upqueries for its lookups may still cost, once it has had to make one.
    allowance: Option<Arc<AtomicU64>>,
    slices: u32,
    quantum: Quantum,
}

/// The keys whose changes are wanted: those of the cells, or `only` those with one digest.
pub struct Demand {
    pub cells: Arc<Cells>,
    pub only: Option<Digest>,
    /// The flow's entries after this are not the log's, so nothing can be looked up there.
    pub last_real: Position,
    /// Present if the flow is only to find what a write will need.
    rehearsal: Option<Rehearsal>,
}

impl Demand {
    pub fn new(cells: Arc<Cells>, only: Option<Digest>) -> Demand {
        Demand { cells, only, last_real: Position(u64::MAX), rehearsal: None }
    }

    /// That of a write which is rehearsed `at` a position.
    pub fn rehearsing(cells: Arc<Cells>, at: Position) -> Demand {
        Demand { cells, only: None, last_real: at, rehearsal: Some(Rehearsal::default()) }
    }

    /// Whether it is the follower's.
    fn is_shared(&self) -> bool {
        !self.is_private() && !self.is_rehearsal()
    }

    fn budget(&self) -> &Budget {
        if self.is_shared() { &self.cells.following_budget } else { &self.cells.bridging_budget }
    }
}

impl Kept for Demand {
    #[inline]
    fn may_have(&self, probe: Probe, digest: Digest, at: Position) -> bool {
        match self.only {
            Some(only) => only == digest,
            // A key that is not held here is held by few, whose own lookups cost no more than a hint.
            None if self.rehearsal.is_some() => self.cells.filter.has(probe, digest),
            None => self.cells.filter.test(probe, digest, at),
        }
    }

    fn floor(&self, shape: &Shape, key: &Key) -> Option<Key> {
        let id = CellId::in_shape(shape, key);
        let section = self.only.is_none().then(|| self.cells.cache.section(&id))?;
        let cell = section.peek(&id)?;
        // An open hole may become a deeper cell. One that opens from now on will find the key's trace.
        let followed = &cell.interest.followed;
        (followed.is_live() && followed.holes.are_closed()).then(|| cell.head.floor(&shape.rank))?
    }

    fn listed_group(&self, shape: &Shape, key: &Key, at: Position) -> Option<PackedRows> {
        let id = CellId::in_shape(shape, &shape.key_within(key));
        (shape.part != Part::Any && at <= self.cells.now().0).then_some(())?;
        let mut section = self.cells.cache.section(&id);
        let mut cell = section.peek_mut(&id)?;
        cell.head.version.has_reached(at).then(|| cell.head.find(key, at))?
    }

    fn worth(&self, table: TableId) -> u64 {
        let live = self.is_shared().then(|| self.cells.live.read());
        live.and_then(|it| Some(it.operators.get(&table)?.worth.load(Relaxed))).unwrap_or(0)
    }

    fn prefetch(&self, index: IndexId, keys: &[&Key]) {
        self.cells.cache.prefetch(&hashes_of(index, keys.iter().copied(), Part::First));
    }

    fn is_rehearsal(&self) -> bool {
        self.rehearsal.is_some()
    }

    fn is_private(&self) -> bool {
        self.only.is_some()
    }

    fn at_hand(&self, range: &Range, at: Position) -> Option<Prefix> {
        if at > self.last_real {
            return None;
        }
        let hinted = self.cells.hints.read().get(range, at);
        let prefix = hinted
            .map(|rows| Prefix { rows, is_complete: true })
            .or_else(|| self.cells.get(range, at).map(|version| version.prefix))
            .or_else(|| self.cells.upcoming.get(range, at, &self.cells.stream))?;
        if let Some(rehearsal) = self.rehearsal.as_ref().filter(|_| prefix.is_complete) {
            rehearsal.note(range, &prefix.rows);
        }
        Some(prefix)
    }
}

/// The bounds on the lookups of one flow.
#[derive(Clone)]
struct LookupLimits {
    attempts: u32,
    allowance: Arc<AtomicU64>,
    /// For the lists that have been read, until the flow has them.
    budget: Budget,
}

/// Questions that are answered together. One that is slow holds up only the others of its kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    OnDisk(Position),
    Stretches,
    Rows(TableId),
    Lists(TableId, Position),
    /// The rows of a materialization that cross the edge of a window, and the most rows that could be followed.
    Spans(TableId, Position, usize),
    Referrers(TableId, usize, Position, usize),
    Extremes(TableId, usize, Position),
}

impl Run {
    pub fn new(cells: Arc<Cells>, flow: Flow, only: Option<Digest>) -> Run {
        Run::with(flow, Demand::new(cells, only))
    }

    pub fn with(flow: Flow, demand: Demand) -> Run {
        let (lookups, learned, allowance, slices) = Default::default();
        let lease = demand.budget().lease();
        Run { flow, demand, lookups, learned, lease, allowance, slices, quantum: Quantum::new() }
    }

    /// What it has gone by, if it is a rehearsal.
    pub fn take_rehearsal(&mut self) -> Rehearsal {
        self.demand.rehearsal.take().unwrap_or_default()
    }

    /// The same, if the entries after `position` are a transaction's own.
    pub fn up_to(mut self, position: Position) -> Run {
        self.demand.last_real = position;
        self
    }

    /// Does a slice of its work, or waits for an answer. Safe to cancel.
    pub async fn progress(&mut self) {
        let cost = self.advance();
        if self.flow.is_done() {
            return;
        }
        self.slices += 1;
        // Each round of answers makes every task that waits try again, so rounds are few.
        if cost == 0 || self.slices.is_multiple_of(SLICES_PER_ROUND) {
            self.ask();
            if cost == 0 {
                let answers = self.lookups.next().await.expect("it waits for something");
                self.take(answers);
            }
            while let Some(Some(answers)) = self.lookups.next().now_or_never() {
                self.take(answers);
            }
        }
        self.quantum.spend(cost * FOLLOWING_FUEL).await;
    }

    pub async fn finish(&mut self) {
        while !self.flow.is_done() {
            self.progress().await;
        }
    }

    /// Finishes, unless that would take a lookup. Says whether it has.
    pub async fn finish_with_what_is_at_hand(&mut self) -> bool {
        while !self.flow.is_done() && self.flow.take_questions().is_empty() {
            let cost = self.advance();
            self.quantum.spend(cost * FOLLOWING_FUEL).await;
        }
        self.flow.is_done()
    }

    fn advance(&mut self) -> u64 {
        let has_room = match self.demand.is_shared() {
            true => self.lease.resize(self.flow.size()).is_ok(),
            false if self.demand.budget().pool().is_overdrawn() => false,
            false => self.lease.resize(PRIVATE_FLOW_BYTES + self.flow.size()).is_ok(),
        };
        if !has_room {
            self.flow.mark_full();
        }
        let cost = self.flow.advance(&self.demand, SLICE_COST);
        if self.demand.is_private() {
            self.demand.cells.metrics.private_cost.inc_by(cost);
        }
        cost
    }

    fn ask(&mut self) {
        let (mut questions, mut kinds) = (self.flow.take_questions(), BTreeMap::<_, Vec<_>>::new());
        let (first, cells) = (&self.flow.steps()[0], &self.demand.cells);
        if self.demand.rehearsal.is_some() {
            let is_useless = |it: &mut Question| !Rehearsal::has_use_for(it, &first.state.catalog);
            let useless = Vec::from_iter(questions.extract_if(.., is_useless));
            self.lookups.extend((!useless.is_empty()).then(|| unanswered(useless)));
            cells.metrics.hint_lookups.inc_by(questions.len() as u64);
        } else {
            cells.metrics.lookups.inc_by(questions.len() as u64);
        }
        let materialization = |range: &Range| {
            let index = first.state.catalog.index(range.index);
            index.filter(|index| !first.state.catalog.is_on_disk(index)).map(|index| index.table)
        };
        for question in questions {
            let kind = match &question {
                Question::Row(range) => {
                    materialization(range).map_or(Kind::OnDisk(first.position), Kind::Rows)
                }
                Question::Ahead(_) => Kind::Stretches,
                Question::List(range, at, most) => match materialization(range) {
                    None => Kind::OnDisk(*at),
                    Some(table) if range.bounds.is_some() => Kind::Spans(table, *at, *most),
                    Some(table) => Kind::Lists(table, *at),
                },
                Question::Referrers(table, nth, _, at, most) => {
                    Kind::Referrers(*table, *nth, *at, *most)
                }
                Question::Extreme(table, nth, _, at) => Kind::Extremes(*table, *nth, *at),
            };
            kinds.entry(kind).or_default().push(question);
        }
        let allowance = self.allowance.get_or_insert_with(|| {
            let worth = self.flow.unfinished().map(|table| self.demand.worth(table));
            let costs = worth.map(|worth| worth.saturating_add(self.flow.allowed_cost()));
            let cost = costs.fold(0, u64::saturating_add).saturating_mul(LOOKUP_ALLOWANCE_FACTOR);
            Arc::new(AtomicU64::new(cost))
        });
        let limits = LookupLimits {
            attempts: if self.demand.is_shared() {
                LOOKUP_ATTEMPTS
            } else {
                PRIVATE_LOOKUP_ATTEMPTS
            },
            allowance: allowance.clone(),
            budget: self.demand.budget().clone(),
        };
        for (kind, questions) in kinds {
            let step = match kind {
                Kind::Rows(_) | Kind::Stretches => first,
                Kind::OnDisk(at)
                | Kind::Lists(_, at)
                | Kind::Spans(_, at, _)
                | Kind::Referrers(.., at, _)
                | Kind::Extremes(.., at) => &self.flow.steps()[(at.0 - first.position.0) as usize],
            };
            if step.position > self.demand.last_real {
                self.lookups.push(unanswered(questions));
                continue;
            }
            self.lookups
                .push(cells.clone().look_up(step.clone(), kind, questions, limits.clone()).boxed());
        }
    }

    fn take(&mut self, answers: Vec<Answer>) {
        for (question, fact, cost) in answers {
            if let Some(rehearsal) = &self.demand.rehearsal {
                if let (Question::Row(range) | Question::List(range, ..), Fact::Rows(pages)) =
                    (&question, &fact)
                    && let [rows] = &pages[..]
                {
                    rehearsal.note(range, rows);
                    if let Some(cost @ LEAST_REHEARSED_CELL_COST..) = cost {
                        let prefix = Prefix { rows: rows.clone(), is_complete: true };
                        self.demand.cells.keep(range, prefix, &self.flow.steps()[0], cost);
                    }
                }
            } else if let (Question::Row(range), Fact::Rows(pages), Some(cost)) =
                (&question, &fact, cost)
                && self.learned.len() < MAX_LEARNED_ROWS
            {
                self.learned.push((range.clone(), pages[0].clone(), cost));
            }
            if let Some(cost @ 1..) = cost.filter(|_| self.demand.rehearsal.is_none()) {
                self.flow.bill(question.clone(), cost);
            }
            self.flow.answer(question, fact);
        }
    }

    /// Keeps the groups that it has worked out as hints, as they are after its entries.
    pub fn derive_hints(&self) {
        let (cells, [first, .., last]) = (&self.demand.cells, self.flow.steps()) else { return };
        if cells.hints.read().is_empty() || !Arc::ptr_eq(&first.state.catalog, &last.state.catalog)
        {
            return;
        }
        let changed =
            self.flow.last_rows(|index, length| cells.hints.read().are_sent_for(index, length));
        let (oldest, mut hints) = (cells.pinned()[0], cells.hints.write());
        for (index, key, rows) in changed {
            hints.derive((last.position, index, key, rows), oldest);
        }
    }

    /// Makes cells of the groups that it has had to compute, as they are after its entries. The next change to a
    /// busy one then needs no lookup.
    pub fn keep_learned(self) {
        let (cells, last) = (&self.demand.cells, self.flow.steps().last().expect("it has a step"));
        for (range, first_rows, cost) in &self.learned {
            let table = last.state.catalog.index(range.index).map(|index| index.table);
            let is_same = Arc::ptr_eq(&self.flow.steps()[0].state.catalog, &last.state.catalog);
            if let Some(rows) =
                table.filter(|_| is_same).and_then(|it| self.flow.last_row(it, &range.key))
            {
                cells.keep(range, Prefix { rows, is_complete: true }, last, *cost);
            } else if is_same && *cost >= LEAST_LEARNED_COST {
                // Some of its changes may have been dropped, so it has to catch up.
                let prefix = Prefix { rows: first_rows.clone(), is_complete: true };
                cells.keep(range, prefix, &self.flow.steps()[0], *cost);
            }
        }
    }
}

impl Cells {
    /// Answers some `questions` of one `kind`, at `step`.
    async fn look_up(
        self: Arc<Self>,
        step: Arc<Step>,
        kind: Kind,
        questions: Vec<Question>,
        LookupLimits { attempts: max_attempts, allowance, budget }: LookupLimits,
    ) -> Vec<Answer> {
        let lease = Mutex::new(budget.lease());
        let (mut answers, mut attempts) = (Vec::with_capacity(questions.len()), 1);
        while answers.len() < questions.len() {
            let batch =
                &questions[answers.len()..questions.len().min(answers.len() + LOOKUP_BATCH)];
            if !answers.is_empty() {
                tokio::task::yield_now().await;
            }
            match self
                .timed(pin!(self.facts(&step, kind, batch, (Asker::Flow(&allowance), &lease))))
                .await
            {
                Ok(facts) => answers.extend(facts),
                Err(error) if attempts < max_attempts && is_passing(error.code) => {
                    attempts += 1;
                    tokio::time::sleep(LOOKUP_PAUSE * (attempts - 1)).await;
                }
                Err(_) => answers.resize(questions.len(), (Fact::Unknown, None)),
            }
        }
        questions.into_iter().zip(answers).map(|(it, (fact, cost))| (it, fact, cost)).collect()
    }

    /// Notes how long a `lookup` takes, if it must wait.
    async fn timed<T>(&self, mut lookup: Pin<&mut impl Future<Output = T>>) -> T {
        if let Poll::Ready(outcome) = poll_fn(|it| Poll::Ready(lookup.as_mut().poll(it))).await {
            return outcome;
        }
        let (began, outcome) = (Instant::now(), lookup.await);
        self.lookup_patience.lock().note(began.elapsed());
        outcome
    }

    async fn facts(
        self: &Arc<Self>,
        step: &Arc<Step>,
        kind: Kind,
        questions: &[Question],
        (asker, lease): (Asker<'_>, &Mutex<Lease>),
    ) -> Result<Vec<(Fact, Option<u64>)>> {
        let (mut ranges, mut keys) = (Vec::new(), Vec::<Key>::new());
        for question in questions {
            match question {
                Question::Row(range) | Question::List(range, ..) | Question::Ahead(range) => {
                    ranges.push(range.clone())
                }
                Question::Extreme(_, _, key, _) | Question::Referrers(_, _, key, ..) => {
                    keys.push(key.clone())
                }
            }
        }
        let catalog = &step.state.catalog;
        let is_dropped = matches!(kind, Kind::Extremes(table, ..) | Kind::Referrers(table, ..) if catalog.table(table).is_none());
        let is_failing = self.churns(step.position, questions.len() as u64, 16);
        if is_dropped
            || is_failing
            || ranges.iter().any(|range| catalog.index(range.index).is_none())
        {
            return Err(weir_plan::unfit());
        }
        let known = |outcome| match outcome {
            Outcome::Done { value, cost } => (value, Some(cost)),
            Outcome::Heavy | Outcome::Failed => (Fact::Unknown, None),
        };
        Ok(match kind {
            Kind::Extremes(table, nth, _) => {
                let values = self.extremes(step, table, nth, &keys).await?.into_iter();
                values.map(|outcome| known(outcome.map(Fact::Extreme))).collect()
            }
            Kind::Referrers(table, nth, _, most) => {
                let primary =
                    catalog.primary_key(catalog.table(table).expect("it is there")).columns.len();
                let fact = |rows: Vec<Row>| {
                    let mut packer = Packer::default();
                    rows.iter().for_each(|row| packer.pack(&row[..primary]));
                    Fact::Rows([packer.finish()].into())
                };
                let (source, cost) =
                    (Source::light(self, step), (most as u64).saturating_mul(LOOKUP_COST));
                let found = source.upquerier().referrers(table, nth, &keys, Some(cost)).await?;
                found.into_iter().map(|rows| known(rows.map(fact))).collect()
            }
            Kind::Rows(_) => {
                let rows = self.recall_or_compute(step, &ranges, asker).await?.into_iter();
                rows.map(|it| known(it.map(|prefix| Fact::Rows([prefix.rows].into())))).collect()
            }
            Kind::Stretches => {
                let prefixes = self.read_through(step, &ranges).await?;
                ranges
                    .iter()
                    .zip(prefixes)
                    .for_each(|(it, rows)| self.upcoming.keep(it, step, &rows));
                vec![(Fact::Unknown, None); ranges.len()]
            }
            // No index may lead to a span, which then costs a scan however few rows it has.
            Kind::Spans(.., most) => {
                let (source, limit) =
                    (Source::light(self, step), (most as u64).saturating_mul(LOOKUP_COST));
                let heads = source.upquerier().heads(&ranges, Some(limit)).await?;
                let mut facts = Vec::new();
                for (head, question) in heads.into_iter().zip(questions) {
                    facts.push(match head {
                        Outcome::Done { value, cost } => {
                            (self.rest_of(step, question, value, lease).await?, Some(cost))
                        }
                        Outcome::Heavy | Outcome::Failed => (Fact::Unknown, None),
                    });
                }
                facts
            }
            Kind::OnDisk(_) | Kind::Lists(..) => {
                let heads = self.fetch_for(step, &ranges, asker).await?.into_iter().zip(questions);
                let lists =
                    heads.map(|(head, question)| self.rest_of(step, question, head.prefix, lease));
                let lists = join_all(Vec::from_iter(lists)).await.into_iter();
                lists.map(|fact| Ok((fact?, None))).collect::<Result<_>>()?
            }
        })
    }

    /// The answer to a `question` whose first rows are `prefix`.
    async fn rest_of(
        self: &Arc<Self>,
        step: &Arc<Step>,
        question: &Question,
        mut prefix: Prefix,
        lease: &Mutex<Lease>,
    ) -> Result<Fact> {
        let has_room = |prefix: &Prefix| lease.lock().grow(prefix.rows.heap_size()).is_ok();
        if !has_room(&prefix) {
            return Ok(Fact::Unknown);
        }
        let (Question::List(range, _, most), false) = (question, prefix.is_complete) else {
            return Ok(Fact::Rows([prefix.rows].into()));
        };
        if range.bounds.is_none() {
            let longer = [Range { rows: KEPT_LIST_ROWS, ..range.clone() }];
            prefix = Box::pin(self.fetch(step, &longer)).await?.remove(0).prefix;
        }
        let catalog = &step.state.catalog;
        let order = RowOrder::of(catalog.index(range.index).expect("it has been read"), catalog);
        let (mut pages, mut rows, mut bytes) = (SmallVec::new(), 0, 0);
        loop {
            if !has_room(&prefix) {
                return Ok(Fact::Unknown);
            }
            (rows, bytes) = (rows + prefix.rows.len(), bytes + prefix.rows.heap_size());
            let last =
                prefix.rows.iter().last().filter(|_| !prefix.is_complete).map(|it| order.key(it));
            pages.push(prefix.rows);
            let Some(last) = last else { return Ok(Fact::Rows(pages)) };
            if rows > *most || bytes > self.flow_bytes / 4 {
                return Ok(Fact::Unknown);
            }
            let rest = [Range { rows: LIST_PAGE_ROWS, ..range.after(&last) }];
            prefix = Box::pin(self.read_through(step, &rest)).await?.remove(0);
        }
    }
}

fn unanswered(questions: Vec<Question>) -> BoxFuture<'static, Vec<Answer>> {
    futures::future::ready(questions.into_iter().map(|it| (it, Fact::Unknown, None)).collect())
        .boxed()
}

/// Whether a lookup that has failed in this way may soon succeed.
fn is_passing(code: SqlState) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::OUT_OF_MEMORY].contains(&code)
}

//! Answers the lookups of flows, in batches.
//!
//! A lookup that fails for a passing reason is tried again. One that still fails is answered as unknown, and the keys that needed it
//! become holes.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;
use weir_log::Step;
use weir_plan::{Prefix, Range, RowOrder};
use weir_types::{Lease, Packer, Result, Row, SqlState};

use super::Filler;
use super::source::Source;
use crate::asker::Asker;
use crate::flows::{Answer, Flows, Kind, LookupLimits, Lookups};
use crate::funds::{Funds, HeavyWork};
use crate::limits::{
    KEPT_LIST_ROWS, LIST_PAGE_ROWS, LOOKUP_BATCH, LOOKUP_BATCH_GROWTH, LOOKUP_COST, LOOKUP_PAUSE,
    TRIED_LISTS, TRIED_UPQUERIES,
};
use crate::operators::{Fact, Question};
use crate::upquery::Outcome;

impl Lookups for Filler {
    #[inline]
    fn flows(&self) -> &Flows {
        &self.flows
    }

    fn look_up(
        self: Arc<Self>,
        step: Arc<Step>,
        kind: Kind,
        questions: Vec<Question>,
        limits: LookupLimits,
    ) -> BoxFuture<'static, Vec<Answer>> {
        Box::pin(answer_questions(self, step, kind, questions, limits))
    }

    fn offer(self: &Arc<Self>, range: &Range, prefix: Prefix, step: &Step, cost: u64) {
        self.keep(range, prefix, step, cost);
    }
}

/// Answers some `questions` of one `kind`, at `step`.
async fn answer_questions(
    filler: Arc<Filler>,
    step: Arc<Step>,
    kind: Kind,
    questions: Vec<Question>,
    LookupLimits { attempts: max_attempts, funds, budget }: LookupLimits,
) -> Vec<Answer> {
    let lease = Mutex::new(budget.lease());
    let round = Round { filler: &filler, step: &step, kind, funds: &funds, lease: &lease };
    let (mut answers, mut attempts) = (Vec::with_capacity(questions.len()), 1);
    let mut at_once = round.first_batch(&questions);
    while answers.len() < questions.len() {
        let batch = &questions[answers.len()..questions.len().min(answers.len() + at_once)];
        if !answers.is_empty() {
            tokio::task::yield_now().await;
        }
        match timed(&filler.flows, pin!(round.facts(batch))).await {
            Ok(facts) => {
                let is_light = |(fact, cost): &(Fact, Option<u64>)| {
                    let is_known = !matches!(fact, Fact::Unknown | Fact::TooDear);
                    is_known && cost.is_none_or(|it| it <= filler.tuning.max_light_cost())
                };
                let light = facts.iter().filter(|it| is_light(it)).count();
                at_once = LOOKUP_BATCH.min(at_once + LOOKUP_BATCH_GROWTH * light);
                answers.extend(facts);
                // One dear upquery says little of the others, so they are judged by the cheapest of several.
                let least = || answers.iter().map(|(_, cost)| cost.unwrap_or(0)).min();
                if light == 0
                    && answers.len() as u64 >= TRIED_UPQUERIES
                    && let Some(least) = least().filter(|it| *it > filler.tuning.max_light_cost())
                {
                    funds.foresee(&ranges_of(&questions[answers.len()..]), least);
                }
            }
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
async fn timed<T>(flows: &Flows, mut lookup: Pin<&mut impl Future<Output = T>>) -> T {
    if let Poll::Ready(outcome) = poll_fn(|it| Poll::Ready(lookup.as_mut().poll(it))).await {
        return outcome;
    }
    let (began, outcome) = (Instant::now(), lookup.await);
    flows.lookup_patience.lock().note(began.elapsed());
    outcome
}

/// The lookups of one kind that a flow makes at one step.
#[derive(Clone, Copy)]
struct Round<'a> {
    filler: &'a Arc<Filler>,
    step: &'a Arc<Step>,
    kind: Kind,
    funds: &'a Funds,
    /// For the lists that have been read.
    lease: &'a Mutex<Lease>,
}

impl Round<'_> {
    /// How many `questions` to ask at once, before any is answered. An upquery may prove heavy only after a scan, so those begin
    /// with few.
    fn first_batch(&self, questions: &[Question]) -> usize {
        let (
            Kind::Rows(_) | Kind::Lists(..),
            [Question::Row(range) | Question::List(range, ..), _, ..],
        ) = (self.kind, questions)
        else {
            return LOOKUP_BATCH;
        };
        let is_one_list = self.step.state.catalog.index(range.index).is_some()
            && Source::light(self.filler, self.step).upquerier().usual_cost(range) == 0;
        if is_one_list { TRIED_LISTS } else { TRIED_UPQUERIES as usize }
    }

    async fn facts(&self, questions: &[Question]) -> Result<Vec<(Fact, Option<u64>)>> {
        let (Round { filler, step, kind, .. }, asker) = (*self, Asker::Flow(self.funds));
        let ranges = ranges_of(questions);
        let catalog = &step.state.catalog;
        let is_dropped = matches!(kind, Kind::Extremes(table, ..) | Kind::Referrers(table, ..) if catalog.table(table).is_none());
        let is_failing = filler.tuning.churns(step.position, questions.len() as u64, 16);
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
            Kind::Extremes(..) => {
                self.scan(questions, None).await?.into_iter().map(known).collect()
            }
            // No index may lead to a span, which then costs a scan however few rows it has.
            Kind::Referrers(.., most) | Kind::Spans(.., most) => {
                let max_cost = Some((most as u64).saturating_mul(LOOKUP_COST));
                self.scan(questions, max_cost).await?.into_iter().map(known).collect()
            }
            Kind::Rows(_) | Kind::CheapRows(_) => {
                let fact = |(outcome, range): (Outcome<Prefix>, _)| match outcome {
                    Outcome::Heavy if self.funds.by_range.contains_key(range) => {
                        (Fact::TooDear, None)
                    }
                    outcome => known(outcome.map(|prefix| Fact::Rows([prefix.rows].into()))),
                };
                let rows = filler.recall_or_compute(step, &ranges, asker).await?;
                rows.into_iter().zip(&ranges).map(fact).collect()
            }
            Kind::Stretches => {
                let prefixes = filler.read_through(step, &ranges, Asker::Snapshot).await?;
                ranges
                    .iter()
                    .zip(prefixes)
                    .for_each(|(it, rows)| filler.flows.upcoming.keep(it, step, &rows));
                vec![(Fact::Unknown, None); ranges.len()]
            }
            Kind::OnDisk(_) | Kind::Lists(..) => {
                let heads =
                    filler.fetch_for(step, &ranges, asker).await?.into_iter().zip(questions);
                let lists = heads.map(|(head, question)| self.rest_of(question, head.prefix));
                let lists = join_all(Vec::from_iter(lists)).await.into_iter();
                lists.map(|fact| Ok((fact?, None))).collect::<Result<_>>()?
            }
        })
    }

    /// Answers `questions` that no cell could, unless one costs more than `max_cost`. Those that prove heavy take turns.
    async fn scan(
        &self,
        questions: &[Question],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Fact>>> {
        let light_cost = self.filler.tuning.max_light_cost();
        let tried_cost = max_cost.map_or(light_cost, |it| it.min(light_cost));
        let mut outcomes = self.upquery(questions, Some(tried_cost)).await?;
        let cost_of = |outcomes: &Result<Vec<Outcome<Fact>>>| match outcomes.as_deref() {
            Ok([Outcome::Done { cost, .. }]) => Some(*cost),
            _ => None,
        };
        for (outcome, question) in outcomes.iter_mut().zip(questions) {
            if matches!(outcome, Outcome::Heavy) && max_cost != Some(tried_cost) {
                let (bill, alone) = (self.funds.shared.bill(), std::slice::from_ref(question));
                let work = Box::pin(self.upquery(alone, max_cost));
                let Some(done) = bill.in_turn((HeavyWork::Scan, 0), work, cost_of).await else {
                    break;
                };
                *outcome = done?.remove(0);
            }
        }
        Ok(outcomes)
    }

    /// The same, all at once.
    async fn upquery(
        &self,
        questions: &[Question],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Fact>>> {
        let source = Source::light(self.filler, self.step).asked_by(Asker::Flow(self.funds));
        let (upquerier, catalog) = (source.upquerier(), &self.step.state.catalog);
        Ok(match self.kind {
            Kind::Extremes(table, nth, _) => {
                let groups =
                    Vec::from_iter(questions.iter().filter_map(|question| match question {
                        Question::Extreme(_, _, group, _) => Some(group),
                        _ => None,
                    }));
                let values = upquerier.extremes(table, nth, &groups, max_cost).await?;
                values.into_iter().map(|outcome| outcome.map(Fact::Extreme)).collect()
            }
            Kind::Referrers(table, nth, ..) => {
                let primary =
                    catalog.primary_key(catalog.table(table).expect("it is there")).columns.len();
                let keys = Vec::from_iter(questions.iter().filter_map(|question| match question {
                    Question::Referrers(_, _, key, ..) => Some(key.clone()),
                    _ => None,
                }));
                let found = upquerier.referrers(table, nth, &keys, max_cost).await?;
                found.into_iter().map(|it| it.map(|rows| keys_of(&rows, primary))).collect()
            }
            _ => {
                let heads = upquerier.heads(&ranges_of(questions), max_cost).await?;
                let mut facts = Vec::new();
                for (head, question) in heads.into_iter().zip(questions) {
                    facts.push(match head {
                        Outcome::Done { value, cost } => {
                            Outcome::Done { value: self.rest_of(question, value).await?, cost }
                        }
                        Outcome::Heavy => Outcome::Heavy,
                        Outcome::Failed => Outcome::Failed,
                    });
                }
                facts
            }
        })
    }

    /// The answer to a `question` whose first rows are `prefix`.
    async fn rest_of(&self, question: &Question, mut prefix: Prefix) -> Result<Fact> {
        let (Round { filler, step, lease, .. }, asker) = (*self, Asker::Flow(self.funds));
        let has_room = |prefix: &Prefix| lease.lock().grow(prefix.rows.heap_size()).is_ok();
        if !has_room(&prefix) {
            return Ok(Fact::Unknown);
        }
        let (Question::List(range, _, most), false) = (question, prefix.is_complete) else {
            return Ok(Fact::Rows([prefix.rows].into()));
        };
        if range.bounds.is_none() {
            let longer = [Range { rows: KEPT_LIST_ROWS, ..range.clone() }];
            prefix = Box::pin(filler.fetch_for(step, &longer, asker)).await?.remove(0).prefix;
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
            if rows > *most || bytes > filler.flows.max_bytes / 4 {
                return Ok(Fact::Unknown);
            }
            let rest = [Range { rows: LIST_PAGE_ROWS, ..range.after(&last) }];
            prefix = Box::pin(filler.read_through(step, &rest, asker)).await?.remove(0);
        }
    }
}

/// The ranges of those `questions` that have one.
fn ranges_of(questions: &[Question]) -> Vec<Range> {
    let range = |question: &Question| match question {
        Question::Row(range) | Question::List(range, ..) | Question::Ahead(range) => {
            Some(range.clone())
        }
        Question::Extreme(..) | Question::Referrers(..) => None,
    };
    questions.iter().filter_map(range).collect()
}

/// So many of the first `columns` of each of some `rows`.
fn keys_of(rows: &[Row], columns: usize) -> Fact {
    let mut packer = Packer::default();
    rows.iter().for_each(|row| packer.pack(&row[..columns]));
    Fact::Rows([packer.finish()].into())
}

/// Whether a lookup that has failed in this way may soon succeed.
fn is_passing(code: SqlState) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::OUT_OF_MEMORY].contains(&code)
}

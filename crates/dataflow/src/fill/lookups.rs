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
use weir_types::{Key, Lease, Packer, Result, Row, SqlState};

use super::Filler;
use super::source::Source;
use crate::asker::Asker;
use crate::flows::{Answer, Flows, Kind, LookupLimits, Lookups};
use crate::limits::{KEPT_LIST_ROWS, LIST_PAGE_ROWS, LOOKUP_BATCH, LOOKUP_COST, LOOKUP_PAUSE};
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
    LookupLimits { attempts: max_attempts, allowance, budget }: LookupLimits,
) -> Vec<Answer> {
    let lease = Mutex::new(budget.lease());
    let asker = match kind {
        Kind::CheapRows(_) => Asker::CheapFlow(&allowance),
        _ => Asker::Flow(&allowance),
    };
    let round = Round { filler: &filler, step: &step, kind, asker, lease: &lease };
    let (mut answers, mut attempts) = (Vec::with_capacity(questions.len()), 1);
    while answers.len() < questions.len() {
        let batch = &questions[answers.len()..questions.len().min(answers.len() + LOOKUP_BATCH)];
        if !answers.is_empty() {
            tokio::task::yield_now().await;
        }
        match timed(&filler.flows, pin!(round.facts(batch))).await {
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
async fn timed<T>(flows: &Flows, mut lookup: Pin<&mut impl Future<Output = T>>) -> T {
    if let Poll::Ready(outcome) = poll_fn(|it| Poll::Ready(lookup.as_mut().poll(it))).await {
        return outcome;
    }
    let (began, outcome) = (Instant::now(), lookup.await);
    flows.lookup_patience.lock().note(began.elapsed());
    outcome
}

/// The lookups of one kind that a flow makes at one step.
struct Round<'a> {
    filler: &'a Arc<Filler>,
    step: &'a Arc<Step>,
    kind: Kind,
    asker: Asker<'a>,
    /// For the lists that have been read.
    lease: &'a Mutex<Lease>,
}

impl Round<'_> {
    async fn facts(&self, questions: &[Question]) -> Result<Vec<(Fact, Option<u64>)>> {
        let Round { filler, step, kind, asker, .. } = *self;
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
        let is_failing = filler.tuning.churns(step.position, questions.len() as u64, 16);
        if is_dropped
            || is_failing
            || ranges.iter().any(|range| catalog.index(range.index).is_none())
        {
            return Err(weir_plan::unfit());
        }
        let known = |outcome| match outcome {
            Outcome::Done { value, cost } => (value, Some(cost)),
            Outcome::Heavy if matches!(kind, Kind::CheapRows(_)) => (Fact::TooDear, None),
            Outcome::Heavy | Outcome::Failed => (Fact::Unknown, None),
        };
        Ok(match kind {
            Kind::Extremes(table, nth, _) => {
                let values = filler.extremes(step, table, nth, &keys).await?.into_iter();
                values.map(|outcome| known(outcome.map(Fact::Extreme))).collect()
            }
            Kind::Referrers(table, nth, _, most) => {
                let primary =
                    catalog.primary_key(catalog.table(table).expect("it is there")).columns.len();
                let fact = |rows: Vec<Row>| keys_of(&rows, primary);
                let (source, cost) =
                    (Source::light(filler, step), (most as u64).saturating_mul(LOOKUP_COST));
                let found = source.upquerier().referrers(table, nth, &keys, Some(cost)).await?;
                found.into_iter().map(|rows| known(rows.map(fact))).collect()
            }
            Kind::Rows(_) | Kind::CheapRows(_) => {
                let rows = filler.recall_or_compute(step, &ranges, asker).await?.into_iter();
                rows.map(|it| known(it.map(|prefix| Fact::Rows([prefix.rows].into())))).collect()
            }
            Kind::Stretches => {
                let prefixes = filler.read_through(step, &ranges).await?;
                ranges
                    .iter()
                    .zip(prefixes)
                    .for_each(|(it, rows)| filler.flows.upcoming.keep(it, step, &rows));
                vec![(Fact::Unknown, None); ranges.len()]
            }
            // No index may lead to a span, which then costs a scan however few rows it has.
            Kind::Spans(.., most) => {
                let (source, limit) =
                    (Source::light(filler, step), (most as u64).saturating_mul(LOOKUP_COST));
                let heads = source.upquerier().heads(&ranges, Some(limit)).await?;
                let mut facts = Vec::new();
                for (head, question) in heads.into_iter().zip(questions) {
                    facts.push(match head {
                        Outcome::Done { value, cost } => {
                            (self.rest_of(question, value).await?, Some(cost))
                        }
                        Outcome::Heavy | Outcome::Failed => (Fact::Unknown, None),
                    });
                }
                facts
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

    /// The answer to a `question` whose first rows are `prefix`.
    async fn rest_of(&self, question: &Question, mut prefix: Prefix) -> Result<Fact> {
        let Round { filler, step, lease, .. } = *self;
        let has_room = |prefix: &Prefix| lease.lock().grow(prefix.rows.heap_size()).is_ok();
        if !has_room(&prefix) {
            return Ok(Fact::Unknown);
        }
        let (Question::List(range, _, most), false) = (question, prefix.is_complete) else {
            return Ok(Fact::Rows([prefix.rows].into()));
        };
        if range.bounds.is_none() {
            let longer = [Range { rows: KEPT_LIST_ROWS, ..range.clone() }];
            prefix = Box::pin(filler.fetch(step, &longer)).await?.remove(0).prefix;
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
            prefix = Box::pin(filler.read_through(step, &rest)).await?.remove(0);
        }
    }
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

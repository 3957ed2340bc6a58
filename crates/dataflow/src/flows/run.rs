//! Drives a [`Flow`]: makes its lookups, in batches, and lets other tasks run meanwhile.
//!
//! No flow runs in any other way, so this is where each is bounded. Its memory is leased before each slice of its work, and its
//! lookups have [funds](crate::funds). A flow that passes either loses keys, and never an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use weir_plan::{Prefix, Range};
use weir_types::{Digest, Lease, PackedRows, Position};

use super::demand::Mode;
use super::lookups::{Answer, Kind, LookupLimits, Lookups};
use super::payers::Payers;
use crate::funds::HeavyBudget;
use crate::limits::{
    FOLLOWING_FUEL, LEAST_LEARNED_COST, LOOKUP_ALLOWANCE_FACTOR, LOOKUP_ATTEMPTS, MAX_LEARNED_ROWS,
    PRIVATE_FLOW_BYTES, PRIVATE_LOOKUP_ATTEMPTS, SLICE_COST, SLICES_PER_ROUND,
};
use crate::operators::{Fact, Flow, Kept, Question};
use crate::tasks::Quantum;

pub struct Run<L> {
    pub flow: Flow,
    mode: Mode,
    source: Arc<L>,
    lookups: FuturesUnordered<BoxFuture<'static, Vec<Answer>>>,
    /// The rows of materializations that have been computed for it, with their costs.
    learned: Vec<(Range, PackedRows, u64)>,
    lease: Lease,
    /// What the upqueries for its lookups may still cost, once it has had to make one.
    allowance: Option<Arc<AtomicU64>>,
    payers: Payers,
    /// What it and its lookups have cost since that was last taken.
    cost: u64,
    slices: u32,
    /// Whether a lookup has failed, and whether one was at a position that is made up, where none can be answered.
    has_failed_lookup: bool,
    has_asked_in_vain: bool,
    pub quantum: Quantum,
}

impl<L: Lookups> Run<L> {
    pub fn new(source: Arc<L>, flow: Flow, only: Option<Digest>) -> Self {
        let mode = Mode::new(only);
        let (lookups, learned, allowance, slices) = Default::default();
        let lease = source.flows().budget(&mode).lease();
        Run {
            flow,
            mode,
            source,
            lookups,
            learned,
            lease,
            allowance,
            payers: Payers::default(),
            cost: 0,
            slices,
            has_failed_lookup: false,
            has_asked_in_vain: false,
            quantum: Quantum::new(),
        }
    }

    /// The same, if the entries after `position` are a transaction's own, or else it `is_undoing` the log's.
    pub fn up_to(mut self, position: Position, is_undoing: bool) -> Self {
        (self.mode.last_real, self.mode.is_undoing) = (position, is_undoing);
        self
    }

    /// The same, if it is also for the keys with some other `digests`.
    pub fn also_for(mut self, digests: impl Iterator<Item = Digest>) -> Self {
        self.mode.others.extend(digests.map(|it| it.0));
        self.mode.others.sort_unstable();
        self
    }

    /// The same, if it shares with other runs what its `light` upqueries may cost, and one budget for all `heavy` work.
    pub fn paid_from(mut self, light: Arc<AtomicU64>, heavy: Arc<HeavyBudget>) -> Self {
        (self.allowance, self.payers) = (Some(light), Payers::only(heavy));
        self
    }

    /// What it and its lookups have cost since it was last asked.
    pub fn take_cost(&mut self) -> u64 {
        std::mem::take(&mut self.cost)
    }

    /// Whether another run of the same changes might tell more.
    pub fn was_unlucky(&self) -> bool {
        self.has_failed_lookup && !self.has_asked_in_vain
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

    fn advance(&mut self) -> u64 {
        let flows = self.source.flows();
        let has_room = match self.mode.is_shared() {
            true => self.lease.resize(self.flow.size()).is_ok(),
            false if flows.budget(&self.mode).pool().is_overdrawn() => false,
            false => self.lease.resize(PRIVATE_FLOW_BYTES + self.flow.size()).is_ok(),
        };
        if !has_room {
            self.flow.mark_full();
        }
        let cost = self.flow.advance(&flows.demand(&self.mode), SLICE_COST);
        self.cost += cost;
        if self.mode.only.is_some() {
            flows.metrics.private_cost.inc_by(cost);
        }
        cost
    }

    fn ask(&mut self) {
        let (questions, mut kinds) = (self.flow.take_questions(), BTreeMap::<_, Vec<_>>::new());
        let (first, flows) = (&self.flow.steps()[0], self.source.flows());
        flows.metrics.lookups.inc_by(questions.len() as u64);
        let materialization = |range: &Range| {
            let index = first.state.catalog.index(range.index);
            index.filter(|index| !first.state.catalog.is_on_disk(index)).map(|index| index.table)
        };
        let tuning = flows.cells.tuning;
        let is_cheap =
            |left| left < tuning.max_light_cost() || tuning.churns(first.position, left, 3);
        for question in questions {
            let kind = match &question {
                Question::Row(range) => match materialization(range) {
                    None => Kind::OnDisk(first.position),
                    Some(table)
                        if self.flow.payer_of(&question).is_some_and(|it| is_cheap(it.left)) =>
                    {
                        Kind::CheapRows(table)
                    }
                    Some(table) => Kind::Rows(table),
                },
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
            let worth = self.flow.unfinished().map(|table| flows.demand(&self.mode).worth(table));
            let costs = worth.map(|worth| worth.saturating_add(self.flow.allowed_cost()));
            let cost = costs.fold(0, u64::saturating_add).saturating_mul(LOOKUP_ALLOWANCE_FACTOR);
            Arc::new(AtomicU64::new(cost))
        });
        let attempts =
            if self.mode.is_shared() { LOOKUP_ATTEMPTS } else { PRIVATE_LOOKUP_ATTEMPTS };
        for (kind, questions) in kinds {
            let step = match kind {
                Kind::Rows(_) | Kind::CheapRows(_) | Kind::Stretches => first,
                Kind::OnDisk(at)
                | Kind::Lists(_, at)
                | Kind::Spans(_, at, _)
                | Kind::Referrers(.., at, _)
                | Kind::Extremes(.., at) => &self.flow.steps()[(at.0 - first.position.0) as usize],
            };
            if step.position > self.mode.last_real {
                self.has_asked_in_vain = true;
                self.lookups.push(unanswered(questions));
                continue;
            }
            let kept = flows.demand(&self.mode);
            let funds = self.payers.funds((&self.flow, &kept), kind, &questions, allowance.clone());
            let limits = LookupLimits { attempts, funds, budget: flows.budget(&self.mode).clone() };
            self.lookups.push(self.source.clone().look_up(step.clone(), kind, questions, limits));
        }
    }

    fn take(&mut self, answers: Vec<Answer>) {
        for (question, fact, cost) in answers {
            if let (Question::Row(range), Fact::Rows(pages), Some(cost)) = (&question, &fact, cost)
                && self.learned.len() < MAX_LEARNED_ROWS
            {
                self.learned.push((range.clone(), pages[0].clone(), cost));
            }
            if matches!(fact, Fact::Unknown | Fact::TooDear) {
                self.cost += self.source.flows().cells.tuning.max_light_cost();
            }
            if let Some(cost @ 1..) = cost {
                self.cost += cost;
                self.flow.bill(question.clone(), cost);
            }
            self.has_failed_lookup |=
                matches!(fact, Fact::Unknown) && !matches!(question, Question::Ahead(_));
            self.flow.answer(question, fact);
        }
    }

    /// Makes cells of the groups that it has had to compute, as they are after its entries. The next change to a
    /// busy one then needs no lookup.
    pub fn keep_learned(self) {
        let last = self.flow.steps().last().expect("it has a step");
        for (range, first_rows, cost) in &self.learned {
            let table = last.state.catalog.index(range.index).map(|index| index.table);
            let is_same = Arc::ptr_eq(&self.flow.steps()[0].state.catalog, &last.state.catalog);
            if let Some(rows) =
                table.filter(|_| is_same).and_then(|it| self.flow.last_row(it, &range.key))
            {
                self.source.offer(range, Prefix { rows, is_complete: true }, last, *cost);
            } else if is_same && *cost >= LEAST_LEARNED_COST {
                // Some of its changes may have been dropped, so it has to catch up.
                let prefix = Prefix { rows: first_rows.clone(), is_complete: true };
                self.source.offer(range, prefix, &self.flow.steps()[0], *cost);
            }
        }
    }
}

fn unanswered(questions: Vec<Question>) -> BoxFuture<'static, Vec<Answer>> {
    futures::future::ready(questions.into_iter().map(|it| (it, Fact::Unknown, None)).collect())
        .boxed()
}

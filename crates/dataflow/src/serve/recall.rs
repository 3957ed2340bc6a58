//! A home's side of a [recall](crate::owners): gives keys at exactly the asker's position, from its cells or by light upqueries.
//!
//! It may decline any of them, and the asker then computes those itself.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::Semaphore;
use tokio::time::timeout;
use weir_log::Step;
use weir_plan::Range;
use weir_planted::Bug;
use weir_types::blocking;

use super::limits::{CELLS_PATIENCE, MAX_RECALLED_BYTES, MAX_RECALLS};
use crate::cells::{CellId, Version};
use crate::fill::{Filler, Source};
use crate::owners::{LEAST_MEDIUM_COST, Recall, Recalled};
use crate::tasks::on_own_task;
use crate::upquery::Outcome;

pub struct RecallServer {
    filler: Arc<Filler>,
    /// One for each recall that may be answered at once.
    places: Semaphore,
}

impl RecallServer {
    pub fn new(filler: Arc<Filler>) -> RecallServer {
        RecallServer { filler, places: Semaphore::new(MAX_RECALLS) }
    }

    pub async fn answer(self: Arc<Self>, recall: Recall) -> Vec<Outcome<Recalled>> {
        let Ok(_place) = self.places.try_acquire() else { return Vec::new() };
        let (mut outcomes, mut bytes) = (self.hold(recall).await.unwrap_or_default(), 0);
        let fits = |outcome: &&Outcome<Recalled>| {
            if let Outcome::Done { value, .. } = outcome {
                bytes += value.prefix.rows.heap_size();
            }
            bytes <= MAX_RECALLED_BYTES
        };
        outcomes.truncate(outcomes.iter().take_while(fits).count());
        outcomes
    }

    /// Takes each key from its cell, or else computes it, and keeps it unless that was cheap.
    async fn hold(
        self: &Arc<Self>,
        Recall { at, ranges, taker }: Recall,
    ) -> Option<Vec<Outcome<Recalled>>> {
        let step = self.filler.peers.step_for_peer(at).await?;
        ranges
            .iter()
            .all(|range| self.filler.owners.directory.can_keep(range, &step))
            .then_some(())?;
        let cost_of = |range| {
            let id = CellId::of(range).expect("it can be kept");
            self.filler.cells.cache.section(&id).peek(&id).map(|cell| cell.cost())
        };
        let costs = Vec::from_iter(ranges.iter().map(cost_of));
        // The asker may be an operator for which this worker's own are waiting.
        let patience = CELLS_PATIENCE[usize::from(costs.iter().any(Option::is_some))];
        let _ = timeout(patience, self.filler.cells.reach(at)).await;
        let at = if Bug::RecallAtAnyPosition.is_planted() { self.filler.cells.now().0 } else { at };
        let versions = self.filler.recall_all(at, &ranges).await;
        let (mut outcomes, mut missing) = (Vec::with_capacity(ranges.len()), Vec::new());
        for ((range, version), cost) in ranges.iter().zip(versions).zip(costs) {
            outcomes.push(match version.zip(cost) {
                Some((Version { prefix, .. }, cost)) => {
                    let cost = cost.max(self.filler.owners.directory.known(range).cost);
                    self.filler.owners.directory.note_cost(range, cost, taker);
                    self.is_worth_holding(range, &step, cost);
                    Outcome::Done {
                        value: Recalled { prefix, was_held: true, is_held: true },
                        cost,
                    }
                }
                None => {
                    let may_be_light =
                        taker.is_none() && !self.filler.owners.directory.is_known_heavy(range);
                    missing.extend(may_be_light.then_some(outcomes.len()));
                    Outcome::Heavy
                }
            });
        }
        if !missing.is_empty() {
            let cold = Vec::from_iter(missing.iter().map(|&at| ranges[at].clone()));
            let computed =
                on_own_task(unless_it_blocks(self.clone().compute_and_hold(step, cold))).await?;
            missing.into_iter().zip(computed).for_each(|(at, outcome)| outcomes[at] = outcome);
        }
        Some(outcomes)
    }

    async fn compute_and_hold(
        self: Arc<Self>,
        step: Arc<Step>,
        ranges: Vec<Range>,
    ) -> Option<Vec<Outcome<Recalled>>> {
        let source = Source::light(&self.filler, &step);
        let outcomes = source
            .upquerier()
            .heads(&ranges, Some(self.filler.tuning.max_light_cost()))
            .await
            .ok()?;
        let hold = |(range, outcome)| match outcome {
            Outcome::Done { value, cost } => {
                let is_worth_it = self.is_worth_holding(range, &step, cost);
                let prefix = if is_worth_it {
                    self.filler.keep(range, value, &step, cost).prefix
                } else {
                    value
                };
                let is_held = is_worth_it
                    && CellId::of(range).is_some_and(|id| self.filler.cells.is_followed(&id));
                Outcome::Done { value: Recalled { prefix, was_held: false, is_held }, cost }
            }
            Outcome::Heavy => {
                self.filler.owners.directory.note_heavy(range);
                Outcome::Heavy
            }
            Outcome::Failed => Outcome::Failed,
        };
        Some(ranges.iter().zip(outcomes).map(hold).collect())
    }

    /// Notes that a key with this `cost` has been recalled, and says whether its home should hold it.
    fn is_worth_holding(&self, range: &Range, step: &Step, cost: u64) -> bool {
        let pays = |id: CellId| {
            self.filler.admission.tolls.pays_toll(&id, step, cost)
                || self.filler.cells.is_followed(&id)
                    && self.filler.admission.crews.is_in_crew(&id, step) == Some(true)
        };
        (cost >= LEAST_MEDIUM_COST || self.filler.tuning.is_churned)
            && CellId::of(range).is_some_and(pays)
    }
}

/// Gives `work` up if it meets a costly row. That is left to the asker, whose view takes turns at the threads for those.
async fn unless_it_blocks<T>(work: impl Future<Output = Option<T>>) -> Option<T> {
    let (mut work, mut requests) = (Box::pin(work), blocking::Requests::default());
    poll_fn(|context| match requests.poll(|| work.as_mut().poll(context)) {
        Poll::Pending if !requests.is_empty() => Poll::Ready(None),
        poll => poll,
    })
    .await
}

//! A key that takes several lookups is computed and held by its home, and other workers *recall* it from there.
//!
//! The home has the list that the key starts from, so a recall costs no more than the first of those lookups would. It is
//! answered at exactly the asker's position, and soon: a key that proves heavy is left to a [flight](super::flight). If the
//! home is slow or declines, the asker computes the key itself.
//!
//! Where each key has one asker, which holds it, the home would follow the operator for nothing. So it holds keys only while
//! those that are recalled again pay their [toll](crate::toll).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_net::Hedging;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{HashMap, Key, Position, Result, blocking};

use super::limits::{
    BACKUP_FACTOR, CALL_PATIENCE, CELLS_PATIENCE, LEAST_HEDGE_DELAY, LEAST_MEDIUM_COST,
    MAX_RECALLED_BYTES, MAX_RECALLS, RECALL_COST, SUSPICION,
};
use super::messages::{Recall, Recalled};
use super::on_own_task;
use crate::cells::{CellId, Cells, Version};
use crate::fill::Source;
use crate::upquery::{Outcome, Upquerier};

/// What a worker has, in order to recall keys and to answer those who do.
pub struct Recalls {
    hedging: Mutex<Hedging>,
    /// The workers that have lately failed to answer, each with when it is to be asked again.
    suspects: Mutex<HashMap<WorkerId, Instant>>,
    places: Semaphore,
}

impl Default for Recalls {
    fn default() -> Recalls {
        let hedging = Hedging::new(LEAST_HEDGE_DELAY).into();
        Recalls { hedging, suspects: Mutex::default(), places: Semaphore::new(MAX_RECALLS) }
    }
}

impl Cells {
    /// The other worker from which the key of `range` is to be recalled, if keys like it are dear enough for that.
    pub(crate) fn home_of(
        &self,
        range: &Range,
        step: &Step,
        upquerier: &Upquerier,
    ) -> Option<WorkerId> {
        let placement = &step.state.placement;
        let id = CellId::of(range)?;
        let is_worth_it = match self.tuning.is_churned {
            true => self.churns(step.position, range.key.digest().0, 2),
            false => {
                // This is the chance that a lookup is remote, and also that the home is better placed.
                let workers = placement.up_workers().len().max(1) as u64;
                let remote = workers.saturating_sub(placement.replication() as u64);
                upquerier.usual_cost(range) * remote.pow(2) >= LEAST_MEDIUM_COST * workers.pow(2)
            }
        };
        let me = is_worth_it.then(|| self.me(placement))??;
        let replicas = || replicas_for(me, &upquerier.first_key(range), placement);
        let homes = self.crew_for_recall(&id, step).unwrap_or_else(replicas);
        let suspects = &mut *self.keeper.recalls.suspects.lock();
        suspects.retain(|_, until| Instant::now() < *until);
        if homes.first().is_some_and(|home| suspects.contains_key(home)) {
            self.keeper.recalls_hedged.inc();
        }
        homes.into_iter().find(|home| !suspects.contains_key(home)).filter(|&home| home != me)
    }

    /// The outcomes of light upqueries of `ranges` at `step`, from their `home` if that answers in time.
    pub(crate) async fn recall_from(
        self: &Arc<Self>,
        home: WorkerId,
        step: &Arc<Step>,
        ranges: &[Range],
    ) -> Result<Vec<Outcome<Prefix>>> {
        let (Recalls { hedging, suspects, .. }, sent) = (&self.keeper.recalls, Instant::now());
        let (source, address) = (Source::light(self, step), step.state.placement.address(home));
        let (upquerier, most) = (source.upquerier(), Some(self.max_light_cost()));
        let suspect = || suspects.lock().insert(home, Instant::now() + SUSPICION);
        let recall = Recall { at: step.position, ranges: ranges.to_vec(), taker: None };
        let mut call = pin!(self.shards.endpoint().call(address, recall, CALL_PATIENCE));
        let reply = loop {
            let delay = hedging.lock().delay();
            if let Ok(reply) = timeout(delay, &mut call).await {
                break reply;
            }
            if hedging.lock().is_due(sent.elapsed()) {
                self.keeper.recalls_hedged.inc();
                tokio::select! {
                    biased;
                    reply = &mut call => break reply,
                    outcomes = Box::pin(upquerier.heads(ranges, most)) => {
                        suspect();
                        return outcomes;
                    }
                }
            }
        };
        let replies = reply.inspect_err(|_| _ = suspect()).unwrap_or_default();
        hedging.lock().answered(sent.elapsed());
        let priced = |(range, reply): (_, Outcome<Recalled>)| {
            let is_held = matches!(&reply, Outcome::Done { value, .. } if value.is_held);
            if let Outcome::Done { value: Recalled { was_held: false, is_held: true, .. }, cost } =
                reply
            {
                CellId::of(range).inspect(|id| self.note_computed_elsewhere(id, step, cost));
            }
            let outcome = reply.map(|it| it.prefix);
            upquerier.note_cost(range, &outcome);
            match outcome {
                // This worker may be one of its keepers, who need its reserve.
                Outcome::Done { cost, .. } if cost > BACKUP_FACTOR * self.max_light_cost() => {
                    Outcome::Heavy
                }
                // A copy saves no more than another recall.
                Outcome::Done { value, cost } if is_held => {
                    Outcome::Done { value, cost: cost.min(RECALL_COST) }
                }
                outcome => outcome,
            }
        };
        let mut outcomes = Vec::from_iter(ranges.iter().zip(replies).map(priced));
        self.keeper.recalled.inc_by(outcomes.len() as u64);
        if outcomes.len() < ranges.len() {
            outcomes.extend(Box::pin(upquerier.heads(&ranges[outcomes.len()..], most)).await?);
        }
        Ok(outcomes)
    }

    /// The outcome of a heavy key `at` a position, unless its `keeper` fails to answer. It is done only if that has a cell of it.
    pub(crate) async fn recall_heavy(
        &self,
        (keeper, placement): (WorkerId, &Placement),
        at: Position,
        range: &Range,
    ) -> Option<Outcome<Prefix>> {
        let Some(me) = self.me(placement) else { return Some(Outcome::Heavy) };
        let recall = Recall { at, ranges: vec![range.clone()], taker: Some(me) };
        let reply = self.shards.endpoint().call(placement.address(keeper), recall, CALL_PATIENCE);
        Some(reply.await.ok()?.pop().unwrap_or(Outcome::Heavy).map(|it| it.prefix))
    }

    pub(crate) async fn answer_recall(self: Arc<Self>, recall: Recall) -> Vec<Outcome<Recalled>> {
        let Ok(_place) = self.keeper.recalls.places.try_acquire() else { return Vec::new() };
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
        let step = self.step_for_peer(at).await?;
        ranges.iter().all(|range| self.can_keep(range, &step)).then_some(())?;
        let cost_of = |range| {
            let id = CellId::of(range).expect("it can be kept");
            self.cache.section(&id).peek(&id).map(|cell| cell.cost())
        };
        let costs = Vec::from_iter(ranges.iter().map(cost_of));
        // The asker may be an operator for which this worker's own are waiting.
        let patience = CELLS_PATIENCE[usize::from(costs.iter().any(Option::is_some))];
        let _ = timeout(patience, self.reach(at)).await;
        let at = if Bug::RecallAtAnyPosition.is_planted() { self.now().0 } else { at };
        let versions = self.recall_all(at, &ranges).await;
        let (mut outcomes, mut missing) = (Vec::with_capacity(ranges.len()), Vec::new());
        for ((range, version), cost) in ranges.iter().zip(versions).zip(costs) {
            outcomes.push(match version.zip(cost) {
                Some((Version { prefix, .. }, cost)) => {
                    let cost = cost.max(self.keeper.known(range).cost);
                    self.note_cost(range, cost, taker);
                    self.is_worth_holding(range, &step, cost);
                    Outcome::Done {
                        value: Recalled { prefix, was_held: true, is_held: true },
                        cost,
                    }
                }
                None => {
                    let may_be_light = taker.is_none() && !self.is_known_heavy(range);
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
        let source = Source::light(&self, &step);
        let outcomes = source.upquerier().heads(&ranges, Some(self.max_light_cost())).await.ok()?;
        let hold = |(range, outcome)| match outcome {
            Outcome::Done { value, cost } => {
                let is_worth_it = self.is_worth_holding(range, &step, cost);
                let prefix =
                    if is_worth_it { self.keep(range, value, &step, cost).prefix } else { value };
                let is_held =
                    is_worth_it && CellId::of(range).is_some_and(|id| self.is_followed(&id));
                Outcome::Done { value: Recalled { prefix, was_held: false, is_held }, cost }
            }
            Outcome::Heavy => {
                self.note_heavy(range);
                Outcome::Heavy
            }
            Outcome::Failed => Outcome::Failed,
        };
        Some(ranges.iter().zip(outcomes).map(hold).collect())
    }

    /// Notes that a key with this `cost` has been recalled, and says whether its home should hold it.
    fn is_worth_holding(&self, range: &Range, step: &Step, cost: u64) -> bool {
        let pays = |id: CellId| {
            self.pays_toll(&id, step, cost)
                || self.is_followed(&id) && self.is_in_crew(&id, step) == Some(true)
        };
        (cost >= LEAST_MEDIUM_COST || self.tuning.is_churned) && CellId::of(range).is_some_and(pays)
    }
}

/// The homes that worker `me` has for a `key`, best first.
fn replicas_for(me: WorkerId, key: &Key, placement: &Placement) -> Vec<WorkerId> {
    let mut homes = placement.homes(key);
    // Where there are few zones, each has a replica and may be far from the others.
    let is_near = |worker: &WorkerId| placement.workers[worker].zone == placement.workers[&me].zone;
    let near = || placement.up_workers().iter().filter(|it| is_near(it)).count();
    if homes.iter().position(is_near).is_some_and(|nth| nth > 0)
        && near() * (placement.replication() + 1) > placement.up_workers().len()
    {
        homes.retain(is_near);
    }
    homes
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

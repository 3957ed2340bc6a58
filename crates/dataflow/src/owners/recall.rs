//! A key that takes several lookups is computed and held by its home, and other workers *recall* it from there.
//!
//! The home has the list that the key starts from, so a recall costs no more than the first of those lookups would. It is
//! answered at exactly the asker's position, and soon: a key that proves heavy is left to a [flight](super::flight). If the
//! home is slow or declines, the asker computes the key itself.
//!
//! Where each key has one asker, which holds it, the home would follow the operator for nothing. So it holds keys only while
//! those that are recalled again pay their [toll](crate::admission).

use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::{Instant, timeout};
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_net::{Hedging, Host};
use weir_plan::{Prefix, Range};
use weir_types::{HashMap, Key, Position, Result};

use super::limits::{
    BACKUP_FACTOR, CALL_PATIENCE, LEAST_HEDGE_DELAY, LEAST_MEDIUM_COST, SUSPICION,
};
use super::messages::{Recall, Recalled};
use crate::admission::Admission;
use crate::cells::CellId;
use crate::limits::RECALL_COST;
use crate::peers::Peers;
use crate::tuning::Tuning;
use crate::upquery::{Outcome, Upquerier};

/// The asker's side of recalls.
pub struct Recalls {
    hedging: Mutex<Hedging>,
    /// The workers that have lately failed to answer, each with when it is to be asked again.
    suspects: Mutex<HashMap<WorkerId, Instant>>,
    admission: Arc<Admission>,
    peers: Peers,
    tuning: Tuning,
    pub(super) recalled: Counter,
    hedged: Counter,
}

impl Recalls {
    pub fn new(host: &Host, admission: Arc<Admission>, peers: Peers, tuning: Tuning) -> Recalls {
        Recalls {
            hedging: Hedging::new(LEAST_HEDGE_DELAY).into(),
            suspects: Mutex::default(),
            admission,
            peers,
            tuning,
            recalled: host.metric("keys_recalled", "Keys that it has had from their homes"),
            hedged: host.metric("recalls_hedged", "Times that a home was slow, or passed over"),
        }
    }

    /// The other worker from which the key of `range` is to be recalled, if keys like it are dear enough for that.
    pub fn home_of(&self, range: &Range, step: &Step, upquerier: &Upquerier) -> Option<WorkerId> {
        let placement = &step.state.placement;
        let id = CellId::of(range)?;
        let is_worth_it = match self.tuning.is_churned {
            true => self.tuning.churns(step.position, range.key.digest().0, 2),
            false => {
                // This is the chance that a lookup is remote, and also that the home is better placed.
                let workers = placement.up_workers().len().max(1) as u64;
                let remote = workers.saturating_sub(placement.replication() as u64);
                upquerier.usual_cost(range) * remote.pow(2) >= LEAST_MEDIUM_COST * workers.pow(2)
            }
        };
        let me = is_worth_it.then(|| self.peers.me(placement))??;
        let replicas = || replicas_for(me, &upquerier.first_key(range), placement);
        let homes = self.admission.crews.crew_for_recall(&id, step).unwrap_or_else(replicas);
        let suspects = &mut *self.suspects.lock();
        suspects.retain(|_, until| Instant::now() < *until);
        if homes.first().is_some_and(|home| suspects.contains_key(home)) {
            self.hedged.inc();
        }
        homes.into_iter().find(|home| !suspects.contains_key(home)).filter(|&home| home != me)
    }

    /// The outcomes of light upqueries of `ranges` at `step`, from their `home` if that answers in time, and otherwise from `upquerier`.
    pub async fn recall_from(
        &self,
        home: WorkerId,
        step: &Step,
        ranges: &[Range],
        upquerier: &Upquerier<'_>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let (Recalls { hedging, suspects, .. }, sent) = (self, Instant::now());
        let (address, most) =
            (step.state.placement.address(home), Some(self.tuning.max_light_cost()));
        let suspect = || suspects.lock().insert(home, Instant::now() + SUSPICION);
        let recall = Recall { at: step.position, ranges: ranges.to_vec(), taker: None };
        let mut call = pin!(self.peers.endpoint.call(address, recall, CALL_PATIENCE));
        let reply = loop {
            let delay = hedging.lock().delay();
            if let Ok(reply) = timeout(delay, &mut call).await {
                break reply;
            }
            if hedging.lock().is_due(sent.elapsed()) {
                self.hedged.inc();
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
                CellId::of(range)
                    .inspect(|id| self.admission.tolls.note_computed_elsewhere(id, step, cost));
            }
            let outcome = reply.map(|it| it.prefix);
            upquerier.note_cost(range, &outcome);
            match outcome {
                // This worker may be one of its keepers, who need its reserve.
                Outcome::Done { cost, .. }
                    if cost > BACKUP_FACTOR * self.tuning.max_light_cost() =>
                {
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
        self.recalled.inc_by(outcomes.len() as u64);
        if outcomes.len() < ranges.len() {
            outcomes.extend(Box::pin(upquerier.heads(&ranges[outcomes.len()..], most)).await?);
        }
        Ok(outcomes)
    }

    /// The outcome of a heavy key `at` a position, unless its `keeper` fails to answer. It is done only if that has a cell of it.
    pub async fn recall_heavy(
        &self,
        (keeper, placement): (WorkerId, &Placement),
        at: Position,
        range: &Range,
    ) -> Option<Outcome<Prefix>> {
        let Some(me) = self.peers.me(placement) else { return Some(Outcome::Heavy) };
        let recall = Recall { at, ranges: vec![range.clone()], taker: Some(me) };
        let reply = self.peers.endpoint.call(placement.address(keeper), recall, CALL_PATIENCE);
        Some(reply.await.ok()?.pop().unwrap_or(Outcome::Heavy).map(|it| it.prefix))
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

//! Asks an owner for keys as they are at exactly the asker's position. That is the usual way, and takes one round trip.
//!
//! The home has the list that a key starts from, so to ask it costs no more than the first of the key's lookups would. It answers
//! soon: a key that proves heavy is left to a [flight](super::owner). If it is slow or declines, the asker computes the key itself.

use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;
use weir_cluster::{ClusterState, WorkerId};
use weir_log::Step;
use weir_net::{Call, Host, Patience};
use weir_plan::{Prefix, Range};
use weir_types::{HashMap, Position, Result};

use super::directory::Directory;
use super::limits::{CALL_PATIENCE, HEDGE_SLACK, LEAST_MEDIUM_COST, SUSPICION, WELL_HOME_FACTOR};
use super::messages::{FORMAT, GetKeys, Purpose, Reply, Seek};
use crate::admission::Admission;
use crate::limits::COPY_COST;
use crate::peers::Peers;
use crate::tuning::Tuning;
use crate::upquery::{Outcome, Upquerier};

/// The asker's side of [`Purpose::Exact`].
pub struct ExactFetches {
    /// The workers that have lately failed to answer, each with when it is to be asked again.
    suspects: Mutex<HashMap<WorkerId, Instant>>,
    admission: Arc<Admission>,
    peers: Peers,
    tuning: Tuning,
    fetched: Counter,
    hedged: Counter,
}

impl ExactFetches {
    pub fn new(
        host: &Host,
        admission: Arc<Admission>,
        peers: Peers,
        tuning: Tuning,
    ) -> ExactFetches {
        ExactFetches {
            suspects: Mutex::default(),
            admission,
            peers,
            tuning,
            fetched: host.metric("keys_fetched", "Keys that it has had from their owners"),
            hedged: host
                .metric("key_fetches_hedged", "Times that an owner was slow, or passed over"),
        }
    }

    /// The other worker that is to be asked for a light key, if keys like it cost enough for that.
    pub fn owner_of(
        &self,
        range: &Range,
        step: &Step,
        upquerier: &Upquerier,
        directory: &Directory,
    ) -> Option<WorkerId> {
        let placement = &step.state.placement;
        let is_worth_it = match self.tuning.is_churned {
            true => self.tuning.churns(step.position, range.key.digest().0, 2),
            false => {
                // This is the chance that a lookup is remote, and also that the home is better placed.
                let workers = placement.up_workers().len().max(1) as u64;
                let remote = workers.saturating_sub(placement.replication() as u64);
                upquerier.usual_cost(range) * remote.pow(2) >= LEAST_MEDIUM_COST * workers.pow(2)
            }
        };
        let me =
            (is_worth_it && step.state.format >= FORMAT).then(|| self.peers.me(placement))??;
        let homes = directory.homes_near(me, range, step);
        let suspects = &mut *self.suspects.lock();
        suspects.retain(|_, until| Instant::now() < *until);
        if homes.first().is_some_and(|home| suspects.contains_key(home)) {
            self.hedged.inc();
        }
        homes.into_iter().find(|home| !suspects.contains_key(home)).filter(|&home| home != me)
    }

    fn call(
        &self,
        (owner, factor): (WorkerId, u32),
        state: &ClusterState,
        at: Position,
        ranges: &[Range],
    ) -> Call<GetKeys> {
        let seek = |range: &Range| {
            let (least_rows, purpose) = (range.rows / 2 + 1, Purpose::Exact);
            Seek { range: range.clone(), at, least_rows, purpose, asker: None, read_at: None }
        };
        let (request, patience) =
            (GetKeys(ranges.iter().map(seek).collect()), Patience { slack: HEDGE_SLACK, factor });
        self.peers.endpoint.ask(state.placement.address(owner), &request, patience, CALL_PATIENCE)
    }

    /// The reply of an `owner` for a heavy key, unless it cannot be reached. If it is slow, the `other` may give the key sooner.
    pub async fn ask(
        &self,
        (owner, other): (WorkerId, Option<WorkerId>),
        state: &ClusterState,
        at: Position,
        range: &Range,
    ) -> Option<Reply> {
        if state.format < FORMAT {
            return Some(Reply::Heavy);
        }
        let ask = |owner| self.call((owner, 1), state, at, std::slice::from_ref(range));
        let mut call = ask(owner);
        let hedge = async {
            let other = other?;
            self.hedged.inc();
            ask(other).await.ok()?.pop().filter(|reply| reply.head().is_some())
        };
        let reply = match call.reply_or_slow().await.ok()? {
            Some(mut replies) => replies.pop(),
            None => tokio::select! {
                biased;
                replies = call => replies.ok()?.pop(),
                Some(reply) = hedge => Some(reply),
            },
        };
        self.fetched.inc_by(reply.iter().filter_map(Reply::head).count() as u64);
        Some(reply.unwrap_or(Reply::Heavy))
    }

    /// The outcomes of light upqueries of `ranges` at `step`: from their `owner` if that answers in time, and otherwise from `upquerier`.
    pub async fn fetch(
        &self,
        owner: WorkerId,
        step: &Step,
        ranges: &[Range],
        upquerier: &Upquerier<'_>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let most = self.tuning.max_light_cost();
        let suspect = || _ = self.suspects.lock().insert(owner, Instant::now() + SUSPICION);
        let mut call = self.call((owner, WELL_HOME_FACTOR), &step.state, step.position, ranges);
        let replies = match call.reply_or_slow().await.transpose() {
            Some(replies) => replies,
            None => {
                self.hedged.inc();
                tokio::select! {
                    biased;
                    replies = call => replies,
                    outcomes = Box::pin(upquerier.heads(ranges, Some(most))) => {
                        suspect();
                        return outcomes;
                    }
                }
            }
        };
        let replies = replies.inspect_err(|_| suspect()).unwrap_or_default();
        self.fetched.inc_by(replies.iter().filter_map(Reply::head).count() as u64);
        let outcome = |(range, reply)| {
            let outcome = match reply {
                Reply::Head(head) | Reply::Computed(head) => {
                    Outcome::Done { value: head.prefix, cost: head.cost }
                }
                Reply::Failed => Outcome::Failed,
                _ => Outcome::Heavy,
            };
            upquerier.note_cost(range, &outcome);
            match outcome {
                // This worker may be one of its owners, who need its reserve.
                Outcome::Done { cost, .. } if self.tuning.is_worth_two_owners(cost) => {
                    Outcome::Heavy
                }
                // A copy saves no more than asking again.
                Outcome::Done { value, cost } => {
                    self.admission.note_fetched(range, cost.min(COPY_COST));
                    Outcome::Done { value, cost: cost.min(COPY_COST) }
                }
                outcome => outcome,
            }
        };
        let mut outcomes = Vec::from_iter(ranges.iter().zip(replies).map(outcome));
        if outcomes.len() < ranges.len() {
            outcomes
                .extend(Box::pin(upquerier.heads(&ranges[outcomes.len()..], Some(most))).await?);
        }
        Ok(outcomes)
    }
}

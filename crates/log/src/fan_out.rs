//! Bounds how many workers one node feeds.
//!
//! A worker whose parent fails it turns to its ancestors, and in the end to the voters. After a long election or in an
//! overload all do that at once, and the leader would have to send the stream to each. So a node that feeds [`MAX_FED`] workers
//! *refers* any further one to one of those.
//!
//! - *No cycle.* Like a parent, the worker that is named comes before the asker in the tree's order.
//! - *Nobody is shut out.* One that several of those have failed is fed after all. It may be unable to reach any
//!   worker, or need entries that only the voters still have.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::Instant;
use weir_cluster::{FANOUT, Placement, WorkerId};
use weir_net::{Address, Host};

use crate::freshness::Proofs;
use crate::protocol::{Confirm, HOLD};

/// Room for a node's own children, and for all those of one that has died.
const MAX_FED: usize = 3 * FANOUT;
/// A worker that has not asked for this long has gone elsewhere. One that is fed asks ten times a second.
const FORGET_AFTER: Duration = Duration::from_millis(500);
const MAX_FAILED_REFERRALS: usize = 3;

/// The workers that this node feeds, each with when it last asked for a proof.
pub struct FanOut {
    fed: Mutex<BTreeMap<WorkerId, Instant>>,
    count: Gauge,
}

impl FanOut {
    pub fn new(host: &Host) -> FanOut {
        let count =
            host.metric("stream_workers_fed", "Workers that follow the log through this node");
        FanOut { fed: Mutex::default(), count }
    }

    /// The worker that the sender of `request` should ask instead. If there is none, it counts as fed from here.
    /// A node whose `proofs` have stopped feeds nobody, and nor do those that it would name.
    pub fn refer(
        &self,
        request: &Confirm,
        placement: &Placement,
        proofs: &Proofs,
    ) -> Option<Address> {
        proofs.any_within(2 * HOLD).then(|| self.choose(request, placement))?
    }

    fn choose(&self, request: &Confirm, placement: &Placement) -> Option<Address> {
        let asker = request.from.filter(|_| !request.urgent)?;
        let mut fed = self.fed.lock();
        fed.retain(|_, asked| asked.elapsed() < FORGET_AFTER);
        let is_full = fed.len() >= MAX_FED && !fed.contains_key(&asker);
        if is_full && !request.is_to_parent {
            let earlier = placement.up_workers().iter().take_while(|&&worker| worker != asker);
            let relays = earlier.filter(|worker| fed.contains_key(worker));
            // It has left its ancestors for lack of proofs, which says nothing of other workers.
            let ancestors = Vec::from_iter(placement.ancestors(asker));
            let (failed, untried): (Vec<_>, Vec<_>) = relays
                .filter(|worker| !ancestors.contains(worker))
                .map(|&worker| placement.address(worker))
                .partition(|relay| request.unreachable.contains(relay));
            if failed.len() < MAX_FAILED_REFERRALS && !untried.is_empty() {
                return Some(untried[asker.slot() as usize % untried.len()].clone());
            }
        }
        fed.insert(asker, Instant::now());
        self.count.set(fed.len() as i64);
        None
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::{Adjustment, ClusterState, Command};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_node_refers_to_earlier_workers_until_several_have_failed() {
        let mut state = ClusterState::default();
        state.apply_command(&Command::Init { id: 1, voters: vec![], workers: 40 });
        let adjust = |state: &mut ClusterState, adjustments| {
            state.apply_command(&Command::Adjust { base: state.placement.version, adjustments });
        };
        let join = |n| Adjustment::Join(format!("w{n}").into(), "".into());
        adjust(&mut state, (0..40).map(join).collect());
        let ups = state.placement.workers.keys().map(|&id| Adjustment::Up(id)).collect();
        adjust(&mut state, ups);

        let (placement, order) = (&state.placement, state.placement.up_workers());
        let fan_out = FanOut { fed: Mutex::default(), count: Gauge::default() };
        let ask = |nth: usize, is_to_parent, unreachable: &[Address]| {
            let (from, unreachable) = (Some(order[nth]), unreachable.to_vec());
            let request = Confirm { urgent: false, from, is_to_parent, beats: vec![], unreachable };
            fan_out.choose(&request, placement)
        };
        (40 - MAX_FED..40).for_each(|nth| assert_eq!(ask(nth, false, &[]), None));
        assert_eq!(ask(12, false, &[]), None, "all that it feeds come later");
        assert_eq!(ask(11, false, &[]), None);
        assert_eq!(ask(10, false, &[]), None);
        assert_eq!(ask(14, true, &[]), None);

        let mut failed = Vec::new();
        while let Some(relay) = ask(15, false, &failed) {
            assert!(order[..15].contains(&placement.worker_at(&relay).unwrap()));
            failed.push(relay);
        }
        assert_eq!(failed.len(), MAX_FAILED_REFERRALS);
        assert!(ask(13, false, &[]).is_some());
        tokio::time::advance(FORGET_AFTER).await;
        assert_eq!(ask(13, false, &[]), None);
    }
}

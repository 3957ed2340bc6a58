//! Whom a worker should ask next: its nearest ancestor that has not just failed it, or else the
//! voter most likely to lead, unless one of those has referred it to another worker. A wrong choice costs time, never a wrong answer.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;
use weir_cluster::ClusterState;
use weir_net::Address;

/// Long enough for the placement to drop a dead parent, and for the voters to replace a leader.
const SHUN: Duration = Duration::from_secs(3);

pub struct Route {
    me: Address,
    /// The first is the best guess at the leader.
    voters: Vec<Address>,
    shunned_until: BTreeMap<Address, Instant>,
    /// The worker that it was last referred to, and until when that comes first.
    referral: Option<(Address, Instant)>,
}

impl Route {
    pub fn new(me: Address, voters: Vec<Address>) -> Self {
        assert!(!voters.is_empty(), "a cluster has a voter");
        Self { me, voters, shunned_until: BTreeMap::new(), referral: None }
    }

    pub fn is_voter(&self, peer: &Address) -> bool {
        self.voters.contains(peer)
    }

    pub fn voters(&self) -> Vec<Address> {
        self.voters.clone()
    }

    pub fn choose(&mut self, state: &ClusterState) -> Address {
        let (placement, now) = (&state.placement, Instant::now());
        state.voters.amend(&mut self.voters);
        self.shunned_until.retain(|_, until| *until > now);
        self.referral.take_if(|(_, until)| *until <= now);
        let ancestors =
            placement.worker_at(&self.me).into_iter().flat_map(|me| placement.ancestors(me));
        let ancestors = ancestors.map(|worker| placement.address(worker));
        let referred = self.referral.iter().map(|(relay, _)| relay);
        let mut candidates = referred.chain(ancestors).chain(&self.voters);
        let welcome = candidates.find(|peer| !self.shunned_until.contains_key(peer));
        welcome.unwrap_or(&self.voters[0]).clone()
    }

    pub fn shunned(&self) -> Vec<Address> {
        self.shunned_until.keys().cloned().collect()
    }

    /// Asks `relay` first for a while, unless that fails it.
    pub fn refer(&mut self, relay: Address) {
        self.referral = Some((relay, Instant::now() + SHUN));
    }

    /// Avoids `peer` for a while.
    pub fn shun(&mut self, peer: &Address) {
        self.shunned_until.insert(peer.clone(), Instant::now() + SHUN);
        self.pass_over(peer);
    }

    /// Tries the other voters before this one.
    pub fn pass_over(&mut self, voter: &Address) {
        self.voters.sort_by_key(|other| other == voter);
    }

    /// Tries this voter before the others, even if the worker was not told of it at the start.
    pub fn prefer(&mut self, voter: &Address) {
        self.shunned_until.remove(voter);
        self.voters.retain(|other| other != voter);
        self.voters.insert(0, voter.clone());
    }
}

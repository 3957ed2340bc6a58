//! The workers' leases at the leader: which of their operations are new, and which outcomes they have yet to hear of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_net::Address;

use super::{LEASE, LockCall, Outcome, Renewal};

pub(super) const LEASE_MICROS: i64 = LEASE.as_micros() as i64;

#[derive(Default)]
pub(super) struct Leases {
    open: BTreeMap<Address, Lease>,
    /// The workers that have outcomes to fetch.
    news: BTreeSet<Address>,
}

pub(super) struct Lease {
    id: CommitRequestId,
    opened: Stamp,
    renewed: i64,
    /// How many operations it has had.
    done: u64,
    /// The outcomes that are not acknowledged, and how many came before them.
    outcomes: VecDeque<(LockOwner, u64, Outcome)>,
    first: u64,
    /// Whether its owners may have only a part of their locks back.
    pub is_reclaiming: bool,
    /// The owners of which a claim has failed. They get none of their other locks back.
    pub lost: BTreeSet<LockOwner>,
}

impl Leases {
    /// Whether `call` begins a lease, and so ends any that its worker has.
    pub fn is_opened_by(&self, call: &LockCall) -> bool {
        let known = self.open.get(&call.worker).map(|lease| lease.id);
        call.opens && known.is_none_or(|it| it.origin != call.lease.origin || it < call.lease)
    }

    pub fn open(&mut self, call: &LockCall, opened: Stamp) {
        let (renewed, done, outcomes, first, lost) = Default::default();
        let (id, is_reclaiming) = (call.lease, true);
        let lease = Lease { id, opened, renewed, done, outcomes, first, is_reclaiming, lost };
        self.open.insert(call.worker.clone(), lease);
    }

    pub fn end(&mut self, worker: &Address) {
        self.open.remove(worker);
    }

    pub fn get(&mut self, worker: &Address, id: CommitRequestId) -> Option<&mut Lease> {
        self.open.get_mut(worker).filter(|lease| lease.id == id)
    }

    pub fn is_reclaiming(&self, worker: &Address) -> bool {
        self.open.get(worker).is_some_and(|lease| lease.is_reclaiming)
    }

    /// The workers that have been silent for a whole lease by `now`.
    pub fn silent(&self, now: i64) -> Vec<Address> {
        let silent = self.open.iter().filter(|(_, it)| now - it.renewed >= LEASE_MICROS);
        silent.map(|(worker, _)| worker.clone()).collect()
    }

    pub fn tell(&mut self, worker: &Address, outcome: (LockOwner, u64, Outcome)) {
        if let Some(lease) = self.open.get_mut(worker) {
            lease.outcomes.push_back(outcome);
            self.news.insert(worker.clone());
        }
    }

    pub fn take_news(&mut self) -> BTreeSet<Address> {
        std::mem::take(&mut self.news)
    }

    pub fn renewal(&self, worker: &Address, id: CommitRequestId) -> Option<Renewal> {
        self.open.get(worker).filter(|it| it.id == id).map(|lease| Renewal {
            opened: lease.opened,
            first: lease.first,
            outcomes: lease.outcomes.iter().cloned().collect(),
        })
    }
}

impl Lease {
    /// Takes in `call` at `now`, and gives how many of its operations have come before. Gives `None` if it does not follow
    /// from what the lease has had: a late copy of the first call has then opened that again, after it had ended.
    pub fn renew(&mut self, call: &LockCall, now: i64) -> Option<usize> {
        let LockCall { sent, received, .. } = *call;
        (sent <= self.done && received <= self.first + self.outcomes.len() as u64).then_some(())?;
        self.renewed = now;
        self.outcomes.drain(..received.saturating_sub(self.first) as usize);
        self.first = self.first.max(received);
        let repeated = ((self.done - sent) as usize).min(call.operations.len());
        self.done = self.done.max(sent + call.operations.len() as u64);
        Some(repeated)
    }
}

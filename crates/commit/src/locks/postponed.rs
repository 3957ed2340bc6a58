//! The requests that wait for an absent worker, or for their note to be committed. See [`holders`](super::holders).
//!
//! Those that need the same are kept together, so that to find out who can go on does not take a look at each.

use std::collections::{BTreeMap, BTreeSet};

use weir_cluster::LockOwner;
use weir_net::Address;
use weir_types::Position;

use super::{Area, Holders, Purpose, Release, Request};

/// What must hold before a request is taken up.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Needs {
    worker: Address,
    /// The log must say that the worker may have locks in these.
    noted: BTreeSet<Area>,
    /// No absent worker may have locks in these. With `None`, no worker may be absent.
    unreserved: Option<BTreeSet<Area>>,
}

/// A request, with all that came with it.
pub(super) struct Asked {
    pub worker: Address,
    pub owner: LockOwner,
    pub transaction: u64,
    pub serial: u64,
    pub request: Request,
}

#[derive(Default)]
pub(super) struct Postponed {
    /// By numbers that count up, each with how many locks' worth of memory it takes.
    requests: BTreeMap<u64, (Asked, usize)>,
    count: u64,
    by_owner: BTreeMap<LockOwner, u64>,
    /// The numbers of those that cannot go on yet, and of those that can. Some may have been withdrawn.
    by_needs: BTreeMap<Needs, Vec<u64>>,
    ready: BTreeSet<u64>,
    charged: usize,
}

impl Needs {
    pub fn of(Asked { worker, request, .. }: &Asked) -> Needs {
        let Request::Acquire(request) = request else {
            return Needs { worker: worker.clone(), noted: BTreeSet::new(), unreserved: None };
        };
        let (mut noted, mut unreserved) = (BTreeSet::new(), BTreeSet::new());
        noted.extend(request.locks.iter().filter_map(Area::with_purpose).map(|(_, area)| area));
        let excluding =
            request.locks.iter().filter(|it| !matches!(it.purpose, Purpose::Read | Purpose::Turn));
        unreserved.extend(excluding.filter_map(Area::of));
        Needs { worker: worker.clone(), noted, unreserved: Some(unreserved) }
    }

    /// Asks for the notes, and says whether all holds when the log is `committed` so far.
    pub fn are_met(&self, holders: &mut Holders, committed: Position) -> bool {
        let unnoted = self.noted.iter().filter(|&&it| !holders.note(&self.worker, it, committed));
        let is_noted = unnoted.count() == 0;
        let are_free = |areas: &BTreeSet<Area>| !areas.iter().any(|&it| holders.is_reserved(it));
        is_noted && (!holders.is_any_absent() || self.unreserved.as_ref().is_some_and(are_free))
    }
}

impl Postponed {
    pub fn is_empty(&self) -> bool {
        self.by_needs.is_empty()
    }

    /// How many locks' worth of memory they take.
    pub fn load(&self) -> usize {
        self.charged
    }

    /// Postpones a request, in place of any that its owner has here.
    pub fn add(&mut self, asked: Asked, needs: Needs, charge: usize) {
        self.withdraw(asked.owner, Release::All);
        (self.count, self.charged) = (self.count + 1, self.charged + charge);
        self.by_owner.insert(asked.owner, self.count);
        self.by_needs.entry(needs).or_default().push(self.count);
        self.requests.insert(self.count, (asked, charge));
    }

    /// Drops the request of `owner`, if `which` ends it.
    pub fn withdraw(&mut self, owner: LockOwner, which: Release) {
        if let Some(&number) = self.by_owner.get(&owner)
            && which.withdraws(self.requests[&number].0.serial)
        {
            self.remove(number);
        }
    }

    pub fn withdraw_all_of(&mut self, worker: &Address) {
        let own = self.by_needs.extract_if(.., |needs, _| needs.worker == *worker);
        let mut numbers = Vec::from_iter(own.flat_map(|(_, numbers)| numbers));
        let is_own =
            |number: &&u64| self.requests.get(number).is_some_and(|it| it.0.worker == *worker);
        numbers.extend(self.ready.iter().filter(is_own));
        numbers.into_iter().for_each(|number| _ = self.remove(number));
    }

    fn remove(&mut self, number: u64) -> Option<Asked> {
        let (asked, charge) = self.requests.remove(&number)?;
        self.by_owner.remove(&asked.owner);
        self.charged -= charge;
        Some(asked)
    }

    /// Finds those whose needs are met.
    pub fn review(&mut self, holders: &mut Holders, committed: Position) {
        let met = self.by_needs.extract_if(.., |needs, _| needs.are_met(holders, committed));
        self.ready.extend(met.flat_map(|(_, numbers)| numbers));
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The oldest of those.
    pub fn take_ready(&mut self) -> Option<Asked> {
        loop {
            let number = self.ready.pop_first()?;
            if let Some(asked) = self.remove(number) {
                return Some(asked);
            }
        }
    }
}

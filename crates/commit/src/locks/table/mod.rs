//! The owners of locks, and their requests. The table knows nothing of workers' leases, messages or rows.
//!
//! No call does more than a little work. What else it entails is noted in [`Chores`], and done by [`LockTable::step`]
//! a lock at a time. Commits are checked between the steps, and may find a lock held that is being released, which only
//! makes them wait. But **no owner may ask for or reclaim a lock while there are chores.**

mod granting;
mod probes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_cluster::LockOwner;
use weir_net::Address;
use weir_types::Position;

pub(crate) use self::probes::Obstacle;
use super::groups::{Group, Place};
use super::handovers::Handovers;
use super::index::{LockIndex, Spot};
use super::{Acquire, Area, Grant, Held, HeldLocks, Lock, OnConflict, Outcome, Purpose, Release};

/// So few locks are released at once, so that the next commit of the same entry finds them free.
const RELEASED_AT_ONCE: usize = 64;

#[derive(Default)]
pub(crate) struct LockTable {
    pub(super) index: LockIndex,
    pub(super) owners: BTreeMap<LockOwner, Owner>,
    pub(super) handovers: Handovers,
    chores: Chores,
    ended: VecDeque<Ended>,
    tickets: u64,
    read_locks: usize,
    /// The sum of the requests' [charges](Waiting::charge).
    charged: usize,
    /// The position of the last proposal, and the table's age in microseconds.
    pub(super) position: Position,
    pub(super) now: i64,
}

/// What is left to do, most urgent first.
#[derive(Default)]
struct Chores {
    releases: VecDeque<Releasing>,
    /// Those whose requests may be able to take their next locks.
    advancing: VecDeque<LockOwner>,
    /// The places whose waiters may be able to go on.
    stirred: BTreeSet<Place>,
    /// Those who have joined a queue, and may have closed a cycle.
    suspects: Vec<LockOwner>,
}

/// Locks that their owner has given up, and that are still in the index.
struct Releasing {
    owner: LockOwner,
    locks: HeldLocks<()>,
    /// The owner's last commit, and whether that has ended the transaction of these locks.
    last_commit: Option<Position>,
    is_by_commit: bool,
}

pub(super) struct Owner {
    pub worker: Address,
    pub transaction: u64,
    pub held: HeldLocks<()>,
    pub waiting: Option<Waiting>,
    /// Where it may hold or want locks that are not brief.
    pub areas: BTreeSet<(Purpose, Area)>,
    /// When its brief locks end.
    terms: BTreeMap<Purpose, i64>,
    /// The ticket of its first read lock.
    rank: Option<u64>,
    last_commit: Option<Position>,
}

/// A request that has no outcome yet.
pub(super) struct Waiting {
    pub serial: u64,
    pub request: Acquire,
    /// How many of its locks it has.
    next: usize,
    /// Its place in the queue for the next.
    spot: Option<Spot>,
    /// Whether it is [overtaking](super::index::Manner::Overtaking).
    overtakes: bool,
    /// How often it has given its locks back, and begun again.
    restarts: u32,
    /// How many locks' worth of memory it takes, or will take when it is granted.
    charge: usize,
}

/// A request with its outcome. A grant has yet to be told what has changed.
pub(super) struct Ended {
    pub owner: LockOwner,
    pub worker: Address,
    pub serial: u64,
    pub request: Acquire,
    pub outcome: Outcome,
}

impl LockTable {
    /// How many locks' worth of memory is taken or promised.
    pub(super) fn load(&self) -> usize {
        self.len() + self.charged
    }

    /// Must come before anything else that `owner` does, and [`tidy`](Self::tidy) after it.
    pub(super) fn enter(&mut self, owner: LockOwner, worker: &Address, transaction: u64) {
        let new = || {
            let (held, waiting, areas, terms, rank, last_commit) = Default::default();
            let worker = worker.clone();
            Owner { worker, transaction, held, waiting, areas, terms, rank, last_commit }
        };
        self.owners.entry(owner).or_insert_with(new).transaction = transaction;
    }

    /// Forgets what `owner` has no more use for, or all of it.
    pub(super) fn tidy(&mut self, owner: LockOwner) {
        let Some(Owner { held, waiting, areas, terms, rank, .. }) = self.owners.get_mut(&owner)
        else {
            return;
        };
        terms.retain(|&purpose, _| held.has(purpose));
        *rank = rank.filter(|_| held.has(Purpose::Read));
        if waiting.is_none() && held.is_empty() {
            self.owners.remove(&owner);
        } else if waiting.is_none() {
            areas.retain(|&(purpose, _)| held.has(purpose));
        }
    }

    fn owner(&mut self, owner: LockOwner) -> &mut Owner {
        self.owners.get_mut(&owner).expect("it has entered")
    }

    fn request_of(&mut self, owner: LockOwner) -> &mut Waiting {
        self.owner(owner).waiting.as_mut().expect("it has a request")
    }

    /// Notes a request, in place of any that `owner` still has.
    fn begin(&mut self, owner: LockOwner, serial: u64, request: Acquire) {
        self.withdraw(owner);
        let (charge, state) = (request.locks.len(), self.owner(owner));
        state.areas.extend(request.locks.iter().filter_map(Area::with_purpose));
        let (next, spot, overtakes, restarts) = Default::default();
        state.waiting = Some(Waiting { serial, request, next, spot, overtakes, restarts, charge });
        self.charged += charge;
    }

    /// Begins a request for locks.
    pub(super) fn ask(&mut self, owner: LockOwner, serial: u64, request: Acquire) {
        self.begin(owner, serial, request);
        self.chores.advancing.push_back(owner);
    }

    /// Adds to the charge of the request of `owner`, if it still has one. `weigh` says how much, and may make it smaller.
    pub(super) fn charge(&mut self, owner: LockOwner, weigh: impl FnOnce(&mut Acquire) -> usize) {
        if let Some(waiting) = self.owners.get_mut(&owner).and_then(|it| it.waiting.as_mut()) {
            let more = weigh(&mut waiting.request);
            waiting.charge += more;
            self.charged += more;
        }
    }

    /// Answers a request to [skip](OnConflict::Skip). `is_changed` is asked about a candidate's number.
    pub(super) fn pick(
        &mut self,
        owner: LockOwner,
        (serial, request): (u64, Acquire),
        is_changed: impl Fn(&Acquire, usize) -> bool,
    ) {
        let OnConflict::Skip { width, count } = request.on_conflict else {
            unreachable!("only such a request has candidates")
        };
        self.withdraw(owner);
        let mut taken = Vec::new();
        for (number, locks) in request.locks.chunks(width.max(1)).enumerate() {
            if taken.len() < count
                && locks.iter().all(|&lock| self.is_free(owner, lock, false))
                && !is_changed(&request, number)
            {
                locks.iter().for_each(|&lock| self.hold(owner, Held { lock, serial, since: None }));
                taken.push(number);
            }
        }
        self.begin(owner, serial, request);
        self.end(owner, Outcome::Granted(Grant { taken, ..Grant::default() }));
    }

    /// Gives `owner` a lock that it had under an earlier leader, unless that is taken.
    pub(super) fn reclaim(&mut self, owner: LockOwner, held: Held) -> bool {
        let is_free = self.is_free(owner, held.lock, false);
        if is_free {
            self.owner(owner).areas.extend(Area::with_purpose(&held.lock));
            self.hold(owner, held);
        }
        is_free
    }

    /// Notes that the key or the table of `lock` has not changed after `position`, if `owner` took it by request `serial`.
    pub(super) fn vouch(&mut self, owner: LockOwner, lock: Lock, serial: u64, position: Position) {
        let holding = self.index.holders.get_mut(Group::of(lock), owner);
        if let Some(holding) = holding.filter(|it| it.serial == serial) {
            holding.since = position;
        }
    }

    pub(super) fn release(&mut self, owner: LockOwner, which: Release) {
        let Some(state) = self.owners.get_mut(&owner) else { return };
        let serial_of = |lock| Some(self.index.holders.get(Group::of(lock), owner)?.serial);
        let locks = state.held.take(which, serial_of);
        if state.waiting.as_ref().is_some_and(|it| which.withdraws(it.serial)) {
            self.withdraw(owner);
        }
        self.let_go(owner, locks, false);
    }

    /// Releases the locks of a transaction whose commit is in the entry that is being made.
    pub fn commit(&mut self, owner: LockOwner) {
        self.owner(owner).last_commit = Some(self.position);
        let locks = self.owner(owner).held.take(Release::Committed, |_| None);
        self.let_go(owner, locks, true);
    }

    /// Releases the brief locks whose terms are over.
    pub(super) fn expire(&mut self) {
        let mut expired = Vec::new();
        for (&owner, state) in self.owners.iter_mut().filter(|(_, it)| it.waiting.is_none()) {
            let is_over = |purpose| state.terms.get(&purpose).is_some_and(|&end| end <= self.now);
            if state.terms.keys().copied().any(is_over) {
                expired.push((owner, state.held.take_for(is_over)));
            }
        }
        expired.into_iter().for_each(|(owner, locks)| self.let_go(owner, locks, false));
    }

    fn let_go(&mut self, owner: LockOwner, locks: HeldLocks<()>, is_by_commit: bool) {
        let last_commit = self.owner(owner).last_commit;
        let mut releasing = Releasing { owner, locks, last_commit, is_by_commit };
        if releasing.locks.len() > RELEASED_AT_ONCE {
            self.chores.releases.push_back(releasing);
        } else {
            while let Some(lock) = releasing.locks.pop() {
                self.free(lock, (owner, releasing.commit_under(lock)));
            }
        }
        self.tidy(owner);
    }
}

impl Releasing {
    /// The commit that the next holder of `lock` must see. A session's locks outlast its commits, but may go with its lease
    /// before the last of those is on the disks.
    fn commit_under(&self, lock: Lock) -> Option<Position> {
        let is_ended = self.is_by_commit && lock.purpose == Purpose::Transaction;
        self.last_commit.filter(|_| is_ended || lock.purpose == Purpose::Session)
    }
}

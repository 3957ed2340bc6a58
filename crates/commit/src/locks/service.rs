//! The leader's side of the [protocol](super::protocol): leases, and the grace after an election.
//!
//! A new leader has no locks. For a short *grace* it grants none and admits no write, while the workers reclaim
//! theirs. The grace ends when all have been heard from, and the next entry revokes whatever was not reclaimed.
//! So does the entry after a lease has ended. A claim is good only if no entry has revoked since it was last
//! confirmed, so a lock that is reclaimed has been respected all along, whatever any clock has done.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_net::Address;
use weir_plan::{LockStrength, Read};
use weir_planted::Bug;
use weir_types::{FixedState, Position};

use super::table::{Ended, LockTable, Waiting};
use super::{
    Acquire, Action, Lock, LockCall, LockReply, OnConflict, Operation, Outcome, Purpose, Release,
    Renewal, Request, Resource,
};

/// A lease ends when its worker has not called for this long.
const LEASE_MICROS: i64 = 10_000_000;
/// The longest that writes wait for a worker which may have locks to reclaim.
const GRACE_MICROS: i64 = 1_000_000;
/// A pause of the leader, or a jump of the clock, ages nothing by more than this.
const MAX_STEP_MICROS: i64 = 200_000;
const DEADLOCK_SEARCH_MICROS: i64 = 1_000_000;
/// A request for so few locks may fill the table to twice its capacity, so large transactions cannot fail small ones.
const FEW_LOCKS: usize = 64;
/// Commits that released locks are remembered in so many slots. Locks that share one only wait a little longer.
const RELEASE_SLOTS: usize = 1 << 16;

/// What the service must know of the log.
pub(crate) trait LogView {
    /// The leader's term, and the last committed position.
    fn committed(&self) -> Stamp;
    /// Whether this log has `stamp`, and no entry after it that revokes.
    fn has_revoked_nothing_since(&self, stamp: Stamp) -> bool;
    /// If any of `reads` has changed since `snapshot`, a position that has the change.
    fn changed(&self, reads: &[Read], snapshot: Position) -> Option<Position>;
    /// How many locks there is memory for.
    fn capacity(&self) -> usize;

    /// The key or the table of which `read` covers all.
    fn resource_of(&self, read: &Read) -> Option<Resource>;
}

#[derive(Default)]
pub(crate) struct LockService {
    pub table: LockTable,
    leases: BTreeMap<Address, Lease>,
    grace: Option<Grace>,
    /// Whether the next entry must revoke.
    revokes: bool,
    /// By the hash of a lock, the last commit that held it. It is empty until there has been one.
    released: Vec<Position>,
    /// What was released up to here is not known.
    start: Position,
    clock: Option<i64>,
    /// The workers that have outcomes to fetch.
    news: BTreeSet<Address>,
}

#[derive(Default)]
struct Grace {
    awaited: BTreeSet<Address>,
    /// What workers have asked for meanwhile.
    postponed: Vec<(Address, Operation)>,
}

struct Lease {
    id: CommitRequestId,
    opened: Stamp,
    renewed: i64,
    /// How many operations it has had.
    done: u64,
    /// The outcomes that are not acknowledged, and how many came before them.
    outcomes: VecDeque<(LockOwner, u64, Outcome)>,
    first: u64,
}

impl LockService {
    /// That of a leader whose log ends at `start`.
    pub fn new(start: Position) -> LockService {
        let mut service = LockService { grace: Some(Grace::default()), start, ..Self::default() };
        service.table.position = start;
        service
    }

    /// Has the grace wait for these `workers`, but for those that have opened a lease.
    pub fn await_only(&mut self, workers: impl IntoIterator<Item = Address>) {
        if let Some(grace) = &mut self.grace {
            grace.awaited = BTreeSet::from_iter(workers);
        }
    }

    pub fn is_in_grace(&self) -> bool {
        self.grace.is_some()
    }

    pub fn take_news(&mut self) -> BTreeSet<Address> {
        std::mem::take(&mut self.news)
    }

    /// Begins the entry at `position`, and says whether that revokes.
    pub fn tick(&mut self, position: Position, wall_clock_micros: i64, log: &impl LogView) -> bool {
        let before = self.clock.replace(wall_clock_micros).unwrap_or(wall_clock_micros);
        let earlier = self.table.now;
        let now = earlier + (wall_clock_micros - before).clamp(0, MAX_STEP_MICROS);
        (self.table.position, self.table.now) = (position, now);
        // Entries can be a thousand a second, and owners as many.
        if now / MAX_STEP_MICROS != earlier / MAX_STEP_MICROS {
            let silent = self.leases.iter().filter(|(_, it)| now - it.renewed >= LEASE_MICROS);
            for worker in Vec::from_iter(silent.map(|(worker, _)| worker.clone())) {
                self.end_lease(&worker);
            }
            self.table.expire();
        }
        if now / DEADLOCK_SEARCH_MICROS != earlier / DEADLOCK_SEARCH_MICROS {
            self.table.break_all_deadlocks();
        }
        let has_all = |grace: &Grace| grace.awaited.iter().all(|it| self.leases.contains_key(it));
        if let Some(grace) = self.grace.take_if(|grace| now >= GRACE_MICROS || has_all(grace)) {
            self.revokes = true;
            for (worker, operation) in grace.postponed {
                self.perform(&worker, operation, log);
            }
        }
        self.settle(log);
        std::mem::take(&mut self.revokes)
    }

    fn end_lease(&mut self, worker: &Address) {
        self.leases.remove(worker);
        self.grace.iter_mut().for_each(|grace| grace.postponed.retain(|(of, _)| of != worker));
        let owners = self.table.owners.iter().filter(|(_, state)| state.worker == *worker);
        for owner in Vec::from_iter(owners.map(|(&owner, _)| owner)) {
            self.revokes = true;
            self.table.release(owner, Release::All);
        }
    }

    /// Does the operations of `call` that are new.
    pub fn receive(&mut self, call: LockCall, log: &impl LogView) {
        let LockCall { worker, lease: id, opens, sent, operations, received } = call;
        let known = self.leases.get(&worker).map(|lease| lease.id);
        if opens && known.is_none_or(|known| known.origin != id.origin || known < id) {
            self.end_lease(&worker);
            let (opened, outcomes) = (log.committed(), VecDeque::new());
            let lease = Lease { id, opened, renewed: 0, done: 0, outcomes, first: 0 };
            self.leases.insert(worker.clone(), lease);
        }
        let Some(lease) = self.leases.get_mut(&worker).filter(|it| it.id == id) else { return };
        // A late copy of the first call has opened it again, after it had ended.
        if sent > lease.done || received > lease.first + lease.outcomes.len() as u64 {
            return self.end_lease(&worker);
        }
        lease.renewed = self.table.now;
        lease.outcomes.drain(..received.saturating_sub(lease.first) as usize);
        lease.first = lease.first.max(received);
        let repeated = (lease.done - sent) as usize;
        lease.done = lease.done.max(sent + operations.len() as u64);
        for operation in operations.into_iter().skip(repeated) {
            self.perform(&worker, operation, log);
        }
    }

    /// What to tell `worker` now.
    pub fn reply(&self, worker: &Address, lease: CommitRequestId, stamp: Stamp) -> LockReply {
        let renewal = self.leases.get(worker).filter(|it| it.id == lease).map(|lease| Renewal {
            opened: lease.opened,
            first: lease.first,
            outcomes: lease.outcomes.iter().cloned().collect(),
        });
        LockReply { stamp, renewal }
    }

    fn perform(&mut self, worker: &Address, operation: Operation, log: &impl LogView) {
        if let Some(grace) = &mut self.grace
            && !matches!(operation.action, Action::Reclaim(..))
        {
            return grace.postponed.push((worker.clone(), operation));
        }
        let Operation { owner, transaction, action } = operation;
        self.table.enter(owner, worker, transaction);
        match action {
            Action::Ask(serial, request) => {
                if let Some(outcome) = self.ask(owner, serial, request, log) {
                    self.tell(worker, (owner, serial, outcome));
                }
            }
            Action::Release(which) => drop(self.table.release(owner, which)),
            Action::Reclaim(confirmed, locks) => {
                let is_good = self.is_in_grace() && log.has_revoked_nothing_since(confirmed)
                    || Bug::ReclaimAfterRevocation.is_planted();
                if !(is_good && self.table.reclaim(owner, &locks)) {
                    self.tell(worker, (owner, 0, Outcome::Lost));
                }
            }
        }
        self.table.forget_if_idle(owner);
        self.settle(log);
    }

    /// Gives the outcome of a request that the table has no part in.
    fn ask(
        &mut self,
        owner: LockOwner,
        serial: u64,
        request: Request,
        log: &impl LogView,
    ) -> Option<Outcome> {
        match request {
            Request::List => return Some(Outcome::Listed(self.table.list())),
            Request::Waits => return Some(Outcome::Waits(self.table.waits())),
            Request::Acquire(request) => {
                let most = match request.on_conflict {
                    OnConflict::Skip { width, count } => {
                        request.locks.len().min(width.saturating_mul(count))
                    }
                    // There is always room for a table's lock, which is what takes the place of too many.
                    _ => request.locks.iter().filter(|it| !it.resource.is_table()).count(),
                };
                let room = log.capacity().max(FEW_LOCKS) * if most <= FEW_LOCKS { 2 } else { 1 };
                if most > 0 && self.table.len() + most > room {
                    return Some(Outcome::Full);
                }
                let OnConflict::Skip { width, .. } = request.on_conflict else {
                    self.table.ask(owner, Waiting::new(serial, request));
                    return None;
                };
                let is_changed = |request: &Acquire, number: usize| {
                    let reads = request.reads.get(number * width..(number + 1) * width);
                    log.changed(reads.unwrap_or_default(), request.snapshot).is_some()
                };
                self.table.pick(owner, Waiting::new(serial, request), is_changed);
            }
        }
        None
    }

    /// Releases the locks of a transaction whose commit is in the entry that is being made.
    pub fn commit(&mut self, owner: LockOwner) {
        self.released.resize(RELEASE_SLOTS, self.start);
        for held in self.table.release(owner, Release::Committed) {
            if held.lock.purpose == Purpose::Transaction {
                self.released[slot(held.lock.resource, held.lock.strength)] = self.table.position;
            }
        }
    }

    /// Grants what has become free, and gives the workers their outcomes.
    pub fn settle(&mut self, log: &impl LogView) {
        for Ended { owner, worker, serial, request, mut outcome } in self.table.settle() {
            if let Outcome::Granted(grant) = &mut outcome {
                let floors = |locks: &[Lock]| locks.iter().map(|it| self.last_commit(it)).max();
                let floor = match request.on_conflict {
                    OnConflict::Skip { width, .. } => {
                        let taken = grant.taken.iter();
                        taken.filter_map(|at| floors(&request.locks[at * width..][..width])).max()
                    }
                    OnConflict::Wait | OnConflict::Fail => {
                        grant.changed = log.changed(&request.reads, request.snapshot);
                        floors(&request.locks)
                    }
                };
                grant.position = self.table.position;
                grant.floor = floor.max(grant.changed).unwrap_or_default();
                // Of a key that came with no read, nothing has been checked.
                let checked =
                    BTreeSet::from_iter(request.reads.iter().filter_map(|it| log.resource_of(it)));
                self.table.vouch(
                    (owner, serial),
                    &checked,
                    grant.changed.unwrap_or(request.snapshot),
                );
            }
            self.tell(&worker, (owner, serial, outcome));
        }
    }

    /// A position that covers the commits of all who have held a lock that conflicts with `lock`.
    fn last_commit(&self, lock: &Lock) -> Position {
        if lock.purpose.is_brief() || lock.resource.is_table() {
            return self.table.position;
        }
        let strengths = &LockStrength::ALL[lock.strength.weakest_conflict() as usize..];
        let slots = [lock.resource].into_iter().chain(lock.resource.parent()).flat_map(|it| {
            let first = slot(it, LockStrength::KeyShare);
            strengths.iter().map(move |&strength| first + strength as usize)
        });
        slots.filter_map(|slot| self.released.get(slot).copied()).max().unwrap_or(self.start)
    }

    fn tell(&mut self, worker: &Address, outcome: (LockOwner, u64, Outcome)) {
        if let Some(lease) = self.leases.get_mut(worker) {
            lease.outcomes.push_back(outcome);
            self.news.insert(worker.clone());
        }
    }
}

/// The slots of one resource are consecutive.
fn slot(resource: Resource, strength: LockStrength) -> usize {
    let strengths = LockStrength::ALL.len();
    let hash = FixedState::default().hash_one(resource) as usize;
    hash % (RELEASE_SLOTS / strengths) * strengths + strength as usize
}

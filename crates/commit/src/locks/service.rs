//! The leader's side of the [protocol](super::protocol): leases, and claims after an election.
//!
//! A new leader has no locks, and waits for their [holders](super::holders) to reclaim them. The entry after a lease has ended
//! revokes its worker's locks, and so does the one after the leader has given up on a holder. A claim is good only if
//! no entry has revoked it since it was last confirmed, so a lock that is reclaimed has been respected all along, whatever any clock has done.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use weir_cluster::{CommitRequestId, LockOwner, Stamp};
use weir_net::Address;
use weir_plan::{LockStrength, Read};
use weir_planted::Bug;
use weir_types::{FixedState, Position};

use super::table::{Ended, LockTable, Waiting};
use super::{
    Acquire, Action, Area, Held, Holders, LEASE, Lock, LockCall, LockNote, LockReply, OnConflict,
    Operation, Outcome, Purpose, Release, Renewal, Request, Resource,
};

const LEASE_MICROS: i64 = LEASE.as_micros() as i64;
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
    /// The last position at which a proposal has been committed. A proposal that is lost leaves its position to a blank.
    fn last_proposal(&self) -> Position;
    /// Whether this log has `stamp`, and no entry after it that revokes the locks of `worker`.
    fn has_revoked_nothing_since(&self, worker: &Address, stamp: Stamp) -> bool;
    /// If any of `reads` has changed since `snapshot`, a position that has the change.
    fn changed(&self, reads: &[Read], snapshot: Position) -> Option<Position>;
    /// How many locks there is memory for.
    fn capacity(&self) -> usize;
    /// Whether an entry may have a [`LockNote`].
    fn takes_notes(&self) -> bool;

    /// The key or the table of which `read` covers all.
    fn resource_of(&self, read: &Read) -> Option<Resource>;
}

#[derive(Default)]
pub(crate) struct LockService {
    pub table: LockTable,
    leases: BTreeMap<Address, Lease>,
    pub holders: Holders,
    /// The requests that wait for an absent worker, or for their note to be committed.
    postponed: Vec<(Address, Operation)>,
    /// The grants whose floors have yet to be committed. If the last holder's commit is lost, that one reclaims the lock and commits
    /// again. A worker that knew of its grant could then reclaim the lock too, with what it had read before that commit.
    withheld: Vec<(Position, Address, (LockOwner, u64, Outcome))>,
    /// The workers whose locks the next entry must revoke, and whether it must revoke those of all.
    revoked: BTreeSet<Address>,
    revokes_all: bool,
    /// By the hash of a lock, the last commit that held it. It is empty until there has been one.
    released: Vec<Position>,
    /// What was released up to here is not known.
    start: Position,
    clock: Option<i64>,
    /// The workers that have outcomes to fetch.
    news: BTreeSet<Address>,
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
    pub fn new(start: Position, holders: Holders) -> LockService {
        let mut service = LockService { holders, start, ..Self::default() };
        service.table.position = start;
        service
    }

    /// Stops waiting for each worker that `has_none` of its locks left, and has said so after the given position.
    pub fn stop_awaiting(&mut self, has_none: impl Fn(&Address, Position) -> bool) {
        let (start, was_guessing) = (self.start, self.holders.is_reserved(Area::Anywhere));
        self.holders.stop_awaiting(|worker| has_none(worker, start));
        // Writes go on from here, though a worker that is down may have had rows locked.
        self.revokes_all |= was_guessing && !self.holders.is_reserved(Area::Anywhere);
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty() || !self.withheld.is_empty()
    }

    /// Takes up the requests that need be postponed no longer, and tells of the grants that need be withheld no longer.
    pub fn resume(&mut self, log: &impl LogView) {
        for (floor, worker, outcome) in std::mem::take(&mut self.withheld) {
            self.tell_after(floor, worker, outcome, log);
        }
        for (worker, operation) in std::mem::take(&mut self.postponed) {
            self.perform(&worker, operation, log);
        }
    }

    pub fn take_news(&mut self) -> BTreeSet<Address> {
        std::mem::take(&mut self.news)
    }

    /// Begins the entry at `position`, and gives its note. Also says whether it revokes every worker's locks.
    pub fn tick(
        &mut self,
        position: Position,
        wall_clock_micros: i64,
        log: &impl LogView,
    ) -> (Option<LockNote>, bool) {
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
        if now >= LEASE_MICROS && self.holders.is_any_absent() {
            self.revokes_all |= self.holders.is_reserved(Area::Anywhere);
            self.revoked.extend(self.holders.stop_awaiting(|_| true));
        }
        if self.holders.is_due(now, log.takes_notes()) {
            self.resume(log);
            for state in self.table.owners.values() {
                let wanted = state.waiting.iter().flat_map(|it| &it.request.locks);
                for area in lasting_areas(state.held.iter().map(|held| &held.lock).chain(wanted)) {
                    self.holders.note(&state.worker, area, position);
                }
            }
        }
        self.settle(log);
        let mut note = self.holders.next_note(position, now, log.takes_notes());
        match std::mem::take(&mut self.revoked) {
            workers if workers.is_empty() => {}
            workers if log.takes_notes() => note.get_or_insert_default().revoked = workers,
            _ => self.revokes_all = true,
        }
        (note, std::mem::take(&mut self.revokes_all))
    }

    fn end_lease(&mut self, worker: &Address) {
        self.leases.remove(worker);
        self.holders.retire(worker);
        self.postponed.retain(|(of, _)| of != worker);
        self.withheld.retain(|(_, of, _)| of != worker);
        let owners = self.table.owners.iter().filter(|(_, state)| state.worker == *worker);
        for owner in Vec::from_iter(owners.map(|(&owner, _)| owner)) {
            self.revoked.insert(worker.clone());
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
        // It has had the answer to its claims, so it believes in no lock that it has not been given back.
        if !opens && self.holders.is_any_absent() {
            self.stop_awaiting(|absent, _| *absent == worker);
            self.resume(log);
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
        self.table.enter(operation.owner, worker, operation.transaction);
        if let Action::Ask(_, request) = &operation.action
            && self.must_postpone(worker, request, log)
        {
            self.table.forget_if_idle(operation.owner);
            return self.postponed.push((worker.clone(), operation));
        }
        let Operation { owner, action, .. } = operation;
        match action {
            Action::Ask(serial, request) => {
                if let Some(outcome) = self.ask(owner, serial, request, log) {
                    self.tell(worker, (owner, serial, outcome));
                }
            }
            Action::Release(which) => {
                self.postponed.retain(|(_, it)| {
                    it.owner != owner
                        || !matches!(it.action, Action::Ask(serial, _) if which.withdraws(serial))
                });
                self.table.release(owner, which);
            }
            Action::Reclaim(confirmed, locks) => {
                if !self.reclaim((worker, owner), confirmed, &locks, log) {
                    self.tell(worker, (owner, 0, Outcome::Lost));
                }
            }
        }
        self.table.forget_if_idle(owner);
        self.settle(log);
    }

    fn must_postpone(&mut self, worker: &Address, request: &Request, log: &impl LogView) -> bool {
        let Request::Acquire(Acquire { locks, .. }) = request else {
            return self.holders.is_any_absent();
        };
        let mut is_noted = true;
        for area in lasting_areas(locks) {
            is_noted &= self.holders.note(worker, area, log.committed().position);
        }
        let excluding = locks.iter().filter(|it| it.purpose != Purpose::Read).filter_map(Area::of);
        !is_noted
            || self.holders.is_any_absent()
                && BTreeSet::from_iter(excluding).into_iter().any(|it| self.holders.is_reserved(it))
    }

    /// Gives `owner` its `locks` back, if they have been respected ever since they were `confirmed`.
    fn reclaim(
        &mut self,
        (worker, owner): (&Address, LockOwner),
        confirmed: Stamp,
        locks: &[Held],
        log: &impl LogView,
    ) -> bool {
        let areas = lasting_areas(locks.iter().map(|held| &held.lock));
        if !Bug::ReclaimAfterRevocation.is_planted() {
            if !log.has_revoked_nothing_since(worker, confirmed) {
                return false;
            } else if !areas.iter().all(|&area| self.holders.is_reserved_for(worker, area)) {
                // Nor may any later leader give them back.
                self.revoked.insert(worker.clone());
                return false;
            }
        }
        for area in areas {
            self.holders.note(worker, area, confirmed.position);
        }
        self.table.reclaim(owner, locks)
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
        // A session's locks stay, but may go with its lease before the entry is committed.
        for held in self.table.owners.get(&owner).into_iter().flat_map(|it| &it.held) {
            if !held.lock.purpose.is_brief() {
                self.released[slot(held.lock.resource, held.lock.strength)] = self.table.position;
            }
        }
        self.table.release(owner, Release::Committed);
    }

    /// Grants what has become free, and gives the workers their outcomes.
    pub fn settle(&mut self, log: &impl LogView) {
        for Ended { owner, worker, serial, request, mut outcome } in self.table.settle() {
            let mut rests_on = Position(0);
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
                if request.locks.iter().any(|lock| !lock.purpose.is_brief()) {
                    rests_on = grant.floor;
                }
                // Of a key that came with no read, nothing has been checked.
                let checked =
                    BTreeSet::from_iter(request.reads.iter().filter_map(|it| log.resource_of(it)));
                self.table.vouch(
                    (owner, serial),
                    &checked,
                    grant.changed.unwrap_or(request.snapshot),
                );
            }
            self.tell_after(rests_on, worker, (owner, serial, outcome), log);
        }
    }

    /// Tells `worker` of an outcome once the proposal for `position` has been committed.
    fn tell_after(
        &mut self,
        position: Position,
        worker: Address,
        outcome: (LockOwner, u64, Outcome),
        log: &impl LogView,
    ) {
        if position <= log.last_proposal().max(self.start) {
            self.tell(&worker, outcome);
        } else {
            self.withheld.push((position, worker, outcome));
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

/// Where those of `locks` are that could be reclaimed.
fn lasting_areas<'a>(locks: impl IntoIterator<Item = &'a Lock>) -> BTreeSet<Area> {
    let mut areas = BTreeSet::new();
    areas.extend(locks.into_iter().filter(|lock| !lock.purpose.is_brief()).filter_map(Area::of));
    areas
}

/// The slots of one resource are consecutive.
fn slot(resource: Resource, strength: LockStrength) -> usize {
    let strengths = LockStrength::ALL.len();
    let hash = FixedState::default().hash_one(resource) as usize;
    hash % (RELEASE_SLOTS / strengths) * strengths + strength as usize
}

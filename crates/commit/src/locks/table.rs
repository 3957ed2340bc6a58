//! Who holds each lock, and who waits for it.
//!
//! A lock is granted when it conflicts with no holder and with nobody ahead in its queue, so a stream of shared
//! locks cannot starve an exclusive one. The table knows nothing of workers, messages or rows.

use std::collections::{BTreeMap, BTreeSet};

use weir_cluster::LockOwner;
use weir_net::Address;
use weir_plan::LockStrength;
use weir_types::Position;

use super::{
    Acquire, Grant, Held, Lock, LockStatus, OnConflict, Outcome, Purpose, Release, Resource,
};

#[derive(Default)]
pub(crate) struct LockTable {
    /// With the position from which the lock has kept its rows as they were.
    holders: BTreeMap<(Lock, LockOwner), Position>,
    /// By their tickets, which count up.
    queues: BTreeMap<(Resource, u64), (Lock, LockOwner)>,
    pub(super) owners: BTreeMap<LockOwner, Owner>,
    tickets: u64,
    read_locks: usize,
    /// The resources whose waiters may be able to go on.
    stirred: BTreeSet<Resource>,
    ended: Vec<Ended>,
    /// The position of the last proposal, and the table's age in microseconds.
    pub(super) position: Position,
    pub(super) now: i64,
}

pub(super) struct Owner {
    pub worker: Address,
    pub transaction: u64,
    pub held: Vec<Held>,
    pub waiting: Option<Waiting>,
    /// The ticket of its first read lock, and when those end.
    reads: Option<(u64, i64)>,
    /// When its write locks end.
    writes_until: Option<i64>,
}

/// A request that has no outcome yet.
pub(super) struct Waiting {
    pub serial: u64,
    pub request: Acquire,
    /// How many of its locks it has.
    next: usize,
    /// Its place in the queue for the next.
    pub ticket: Option<u64>,
    /// Whether it passes the queues, and holders of write locks, because they would be its deadlock.
    pub overtakes: bool,
}

/// A request with its outcome. A grant has yet to be told what has changed.
pub(super) struct Ended {
    pub owner: LockOwner,
    pub worker: Address,
    pub serial: u64,
    pub request: Acquire,
    pub outcome: Outcome,
}

/// An edge of the waits-for graph.
#[derive(Clone, Copy)]
pub(super) struct Blocker {
    pub owner: LockOwner,
    /// Whether the wait is only for fairness, so that a deadlock can be broken by overtaking.
    pub is_soft: bool,
}

/// What keeps a commit from changing something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// A read lock, which ends soon.
    Read,
    /// A lock that it must queue for.
    Held,
}

impl Waiting {
    pub fn new(serial: u64, request: Acquire) -> Waiting {
        Waiting { serial, request, next: 0, ticket: None, overtakes: false }
    }

    pub fn wanted(&self) -> Option<Lock> {
        self.request.locks.get(self.next).copied()
    }
}

impl LockTable {
    /// How many locks are held.
    pub fn len(&self) -> usize {
        self.holders.len()
    }

    pub fn has_waiters(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn has_read_locks(&self) -> bool {
        self.read_locks > 0
    }

    /// Whether anything in `resource` is locked.
    pub fn has_any(&self, resource: Resource) -> bool {
        self.holders_of(resource, LockStrength::KeyShare).next().is_some()
    }

    /// Whether `owner` has locks that a commit can rely on, and has not gone on from its `transaction`.
    pub fn has_locks_of(&self, owner: LockOwner, transaction: u64) -> bool {
        let lasting = |held: &Held| !held.lock.purpose.is_brief();
        self.is_in(owner, transaction) && self.owners[&owner].held.iter().any(lasting)
    }

    /// Whether `owner` is known, and has not gone on from its `transaction`.
    pub fn is_in(&self, owner: LockOwner, transaction: u64) -> bool {
        self.owners.get(&owner).is_some_and(|it| it.transaction <= transaction)
    }

    /// Whether `owner` has kept `resource` from changing ever since `snapshot`, by at least this `strength`.
    pub fn vouches_for(
        &self,
        owner: LockOwner,
        (resource, strength): (Resource, LockStrength),
        snapshot: Position,
    ) -> bool {
        self.holders_of(resource, strength).any(|(lock, holder, since)| {
            holder == owner && lock.purpose == Purpose::Transaction && since <= snapshot
        })
    }

    /// What stops a commit that needs `wanted`, and was first sent after `born`.
    pub fn obstacle(
        &self,
        wanted: Lock,
        writer: Option<LockOwner>,
        born: Position,
    ) -> Option<Obstacle> {
        let rank = |owner| self.owners.get(&owner).and_then(|it| Some(it.reads?.0));
        let holders = self.holders_of(wanted.resource, wanted.strength.weakest_conflict());
        let obstacles = holders.filter_map(|(lock, holder, since)| match lock.purpose {
            _ if Some(holder) == writer => None,
            Purpose::Transaction | Purpose::Session => Some(Obstacle::Held),
            Purpose::Write => None,
            // One that was sent before the lock was taken passes, so that a series of them cannot starve it.
            Purpose::Read => (since <= born
                && self.owners[&holder].waiting.is_none()
                && writer.and_then(rank).is_none_or(|own| rank(holder) < Some(own)))
            .then_some(Obstacle::Read),
        });
        obstacles.max()
    }

    /// The locks of this strength or more that overlap `resource`.
    fn holders_of(
        &self,
        resource: Resource,
        strength: LockStrength,
    ) -> impl Iterator<Item = (Lock, LockOwner, Position)> {
        let within = resource.overlapping().flat_map(move |range| {
            let first = Lock { resource: *range.start(), strength, purpose: Purpose::Transaction };
            let holders = self.holders.range((first, LockOwner::MIN)..);
            holders.take_while(move |((lock, _), _)| lock.resource <= *range.end())
        });
        within
            .map(|(&(lock, owner), &since)| (lock, owner, since))
            .filter(move |(lock, ..)| lock.strength >= strength)
    }

    /// Those for whom `owner` must wait to get `wanted`, from its place in the queue or else from the back.
    fn blockers_for(&self, owner: LockOwner, wanted: Lock) -> impl Iterator<Item = Blocker> {
        let waiting = self.owners[&owner].waiting.as_ref();
        let overtakes = waiting.is_some_and(|it| it.overtakes);
        let ticket = waiting.and_then(|it| it.ticket).unwrap_or(u64::MAX);
        let holders = self
            .holders_of(wanted.resource, wanted.strength.weakest_conflict())
            .filter(move |(lock, holder, _)| *holder != owner && wanted.excludes(lock))
            .map(|(lock, owner, _)| Blocker { owner, is_soft: lock.purpose == Purpose::Write });
        let ahead = wanted.resource.overlapping().flat_map(move |range| {
            let is_one_queue = range.start() == range.end();
            let queue = self.queues.range((*range.start(), 0)..(*range.end(), ticket)).rev();
            // One that wants the same lock, and keeps its turn, waits for all those before it. They need no edges of their own.
            let mut is_covered = false;
            queue
                .filter(move |((_, at), (lock, _))| *at < ticket && wanted.excludes(lock))
                .take_while(move |(_, (lock, other))| {
                    let covers = is_one_queue && *lock == wanted && self.keeps_turn(*other, wanted);
                    !std::mem::replace(&mut is_covered, covers)
                })
                .map(|(_, &(_, owner))| Blocker { owner, is_soft: true })
        });
        let ahead = ahead.take_while(move |_| self.keeps_turn(owner, wanted));
        holders.chain(ahead).filter(move |blocker| !(overtakes && blocker.is_soft))
    }

    /// Whether `owner` waits for those ahead of it in the queue for `wanted`. They may be waiting for it already, if it
    /// only wants a stronger lock than it has.
    fn keeps_turn(&self, owner: LockOwner, wanted: Lock) -> bool {
        !self.owners[&owner].waiting.as_ref().is_some_and(|it| it.overtakes)
            && !self.has_some_lock(owner, wanted.resource)
    }

    fn has_some_lock(&self, owner: LockOwner, resource: Resource) -> bool {
        LockStrength::ALL.into_iter().any(|strength| {
            [Purpose::Transaction, Purpose::Session].into_iter().any(|purpose| {
                self.holders.contains_key(&(Lock { resource, strength, purpose }, owner))
            })
        })
    }

    /// Those for whom `owner` is waiting.
    pub(super) fn blockers(&self, owner: LockOwner) -> impl Iterator<Item = Blocker> {
        let wanted = self.owners.get(&owner).and_then(|it| it.waiting.as_ref()?.wanted());
        wanted.into_iter().flat_map(move |wanted| self.blockers_for(owner, wanted))
    }

    /// The edges of the waits-for graph, by pids.
    pub(super) fn waits(&self) -> Vec<(i32, i32)> {
        let edges = |&(_, owner)| self.blockers(owner).map(move |it| (owner.pid, it.owner.pid));
        BTreeSet::from_iter(self.queues.values().flat_map(edges)).into_iter().collect()
    }

    pub(super) fn list(&self) -> Vec<LockStatus> {
        let held = self.holders.keys().map(|&(lock, owner)| (lock, owner, true));
        let awaited = self.queues.values().map(|&(lock, owner)| (lock, owner, false));
        let all = held.chain(awaited).map(|(lock, owner, is_granted)| {
            let table = lock.resource.parent();
            let lock = Lock { resource: table.unwrap_or(lock.resource), ..lock };
            LockStatus { owner, lock, is_on_keys: table.is_some(), is_granted }
        });
        let mut distinct = BTreeSet::new();
        distinct.extend(all);
        distinct.into_iter().collect()
    }

    /// Must come before anything else that `owner` does, and [`settle`](Self::settle) after it.
    pub(super) fn enter(&mut self, owner: LockOwner, worker: &Address, transaction: u64) {
        let new = || {
            let (worker, (held, waiting, reads, writes_until)) =
                (worker.clone(), Default::default());
            Owner { worker, transaction, held, waiting, reads, writes_until }
        };
        self.owners.entry(owner).or_insert_with(new).transaction = transaction;
    }

    fn owner(&mut self, owner: LockOwner) -> &mut Owner {
        self.owners.get_mut(&owner).expect("it has entered")
    }

    /// Begins a request, in place of any that `owner` still has.
    pub(super) fn ask(&mut self, owner: LockOwner, waiting: Waiting) {
        self.leave_queue(owner);
        self.owner(owner).waiting = Some(waiting);
        self.advance(owner);
    }

    /// Answers a request to [skip](OnConflict::Skip). `is_changed` is asked about a candidate's number.
    pub(super) fn pick(
        &mut self,
        owner: LockOwner,
        waiting: Waiting,
        is_changed: impl Fn(&Acquire, usize) -> bool,
    ) {
        let Waiting { serial, ref request, .. } = waiting;
        let OnConflict::Skip { width, count } = request.on_conflict else {
            unreachable!("only such a request has candidates")
        };
        self.leave_queue(owner);
        let mut taken = Vec::new();
        for (number, locks) in request.locks.chunks(width.max(1)).enumerate() {
            if taken.len() < count
                && locks.iter().all(|&lock| self.is_free(owner, lock))
                && !is_changed(request, number)
            {
                locks.iter().for_each(|&lock| self.hold(owner, Held { lock, serial, since: None }));
                taken.push(number);
            }
        }
        self.owner(owner).waiting = Some(waiting);
        self.end(owner, Outcome::Granted(Grant { taken, ..Grant::default() }));
    }

    /// Gives `owner` all of `locks`, if none of them is taken.
    pub(super) fn reclaim(&mut self, owner: LockOwner, locks: &[Held]) -> bool {
        let are_free = locks.iter().all(|held| self.is_free(owner, held.lock));
        locks.iter().filter(|_| are_free).for_each(|&held| self.hold(owner, held));
        are_free
    }

    fn is_free(&self, owner: LockOwner, lock: Lock) -> bool {
        self.blockers_for(owner, lock).next().is_none()
    }

    fn hold(&mut self, owner: LockOwner, held: Held) {
        // Only a grant can say since when a transaction's rows have been as they are.
        let is_read = held.lock.purpose == Purpose::Read;
        let since = if is_read { self.position } else { held.since.unwrap_or(Position(u64::MAX)) };
        if let std::collections::btree_map::Entry::Vacant(new) =
            self.holders.entry((held.lock, owner))
        {
            new.insert(since);
            self.read_locks += usize::from(is_read);
            self.owner(owner).held.push(held);
        }
    }

    /// Notes that the `checked` keys and tables which `owner` has locked by request `serial` have not changed after `position`.
    pub(super) fn vouch(
        &mut self,
        (owner, serial): (LockOwner, u64),
        checked: &BTreeSet<Resource>,
        position: Position,
    ) {
        let held = self.owners.get(&owner).into_iter().flat_map(|it| it.held.iter().rev());
        for Held { lock, .. } in held.take_while(|held| held.serial == serial) {
            let mut covering = [lock.resource].into_iter().chain(lock.resource.parent());
            if lock.purpose == Purpose::Transaction && covering.any(|it| checked.contains(&it)) {
                self.holders.insert((*lock, owner), position);
            }
        }
    }

    /// Takes the locks of the request of `owner`, up to the first that it must wait for.
    fn advance(&mut self, owner: LockOwner) {
        loop {
            let Some(waiting) = self.owners.get(&owner).and_then(|it| it.waiting.as_ref()) else {
                return;
            };
            let (serial, is_queued) = (waiting.serial, waiting.ticket.is_some());
            let Some(lock) = waiting.wanted() else {
                return self.end(owner, Outcome::Granted(Grant::default()));
            };
            if self.is_free(owner, lock) {
                // Whoever waited behind it now waits for it as a holder.
                self.dequeue(owner);
                self.hold(owner, Held { lock, serial, since: None });
                self.owner(owner).waiting.iter_mut().for_each(|waiting| waiting.next += 1);
            } else if waiting.request.on_conflict == OnConflict::Fail {
                return self.end(owner, Outcome::Busy(lock));
            } else if is_queued {
                return;
            } else {
                let ticket = self.next_ticket();
                self.queues.insert((lock.resource, ticket), (lock, owner));
                self.owner(owner).waiting.iter_mut().for_each(|it| it.ticket = Some(ticket));
                return self.break_deadlocks(owner);
            }
        }
    }

    fn next_ticket(&mut self) -> u64 {
        self.tickets += 1;
        self.tickets
    }

    /// Takes `owner` out of the queue that it is in, if any, and gives that queue's resource.
    fn dequeue(&mut self, owner: LockOwner) -> Option<Resource> {
        let waiting = self.owner(owner).waiting.as_mut()?;
        let place = (waiting.wanted()?.resource, waiting.ticket.take()?);
        assert!(self.queues.remove(&place).is_some(), "a ticket is a place in a queue");
        Some(place.0)
    }

    fn leave_queue(&mut self, owner: LockOwner) {
        let left = self.dequeue(owner);
        self.stirred.extend(left);
    }

    /// Lets the request of `owner` pass all for whom it waits only out of fairness.
    pub(super) fn overtake(&mut self, owner: LockOwner) {
        let waiting = self.owner(owner).waiting.as_mut().expect("it has an edge");
        waiting.overtakes = true;
        let wanted = waiting.wanted();
        self.stirred.extend(wanted.map(|lock| lock.resource));
    }

    /// Ends the request of `owner`. Unless it is granted, it keeps none of its locks.
    pub(super) fn end(&mut self, owner: LockOwner, outcome: Outcome) {
        self.leave_queue(owner);
        let (ticket, now) = (self.next_ticket(), self.now);
        let state = self.owner(owner);
        let Waiting { serial, request, .. } = state.waiting.take().expect("it has a request");
        let (worker, is_granted) = (state.worker.clone(), matches!(outcome, Outcome::Granted(_)));
        let until = now.saturating_add(request.term.as_micros().try_into().unwrap_or(i64::MAX));
        match request.locks.first().filter(|_| is_granted).map(|lock| lock.purpose) {
            Some(Purpose::Read) => {
                state.reads = Some((state.reads.map_or(ticket, |(first, _)| first), until));
            }
            Some(Purpose::Write) => state.writes_until = Some(until),
            _ => {}
        }
        self.ended.push(Ended { owner, worker, serial, request, outcome });
        if !is_granted {
            self.release(owner, Release::Request(serial));
        }
        self.forget_if_idle(owner);
    }

    /// Gives the locks that were released.
    pub(super) fn release(&mut self, owner: LockOwner, which: Release) -> Vec<Held> {
        let waiting = self.owners.get(&owner).and_then(|it| it.waiting.as_ref());
        if waiting.is_some_and(|it| which.withdraws(it.serial)) {
            self.leave_queue(owner);
            self.owner(owner).waiting = None;
        }
        self.release_where(owner, |held| which.covers(held))
    }

    fn release_where(&mut self, owner: LockOwner, test: impl Fn(&Held) -> bool) -> Vec<Held> {
        let Some(state) = self.owners.get_mut(&owner) else { return Vec::new() };
        let released = Vec::from_iter(state.held.extract_if(.., |held| test(held)));
        let has = |purpose| state.held.iter().any(|held| held.lock.purpose == purpose);
        state.reads = state.reads.filter(|_| has(Purpose::Read));
        state.writes_until = state.writes_until.filter(|_| has(Purpose::Write));
        for Held { lock, .. } in &released {
            assert!(self.holders.remove(&(*lock, owner)).is_some(), "it held the lock");
            self.read_locks -= usize::from(lock.purpose == Purpose::Read);
            self.stirred.extend((!self.queues.is_empty()).then_some(lock.resource));
        }
        self.forget_if_idle(owner);
        released
    }

    pub(super) fn forget_if_idle(&mut self, owner: LockOwner) {
        if self.owners.get(&owner).is_some_and(|it| it.held.is_empty() && it.waiting.is_none()) {
            self.owners.remove(&owner);
        }
    }

    /// Releases the brief locks whose terms are over.
    pub(super) fn expire(&mut self) {
        let mut expired = Vec::new();
        for (&owner, state) in self.owners.iter().filter(|(_, state)| state.waiting.is_none()) {
            let ends =
                [(Purpose::Read, state.reads.map(|it| it.1)), (Purpose::Write, state.writes_until)];
            let over = ends.into_iter().filter(|(_, end)| end.is_some_and(|end| end <= self.now));
            expired.extend(over.map(|(purpose, _)| (owner, purpose)));
        }
        for (owner, purpose) in expired {
            self.release_where(owner, |held| held.lock.purpose == purpose);
        }
    }

    /// Grants all that can be granted, and gives the requests that have ended since the last call.
    pub(super) fn settle(&mut self) -> Vec<Ended> {
        while !self.stirred.is_empty() {
            let stirred = std::mem::take(&mut self.stirred).into_iter();
            let queues = stirred.flat_map(Resource::overlapping).flat_map(|range| {
                self.queues.range((*range.start(), 0)..=(*range.end(), u64::MAX))
            });
            let waiters = BTreeMap::from_iter(queues.map(|(place, waiter)| (place.1, waiter.1)));
            waiters.into_values().for_each(|owner| self.advance(owner));
        }
        std::mem::take(&mut self.ended)
    }
}

//! The table's chores: requests take their locks in order, and queues are served from their heads.

use weir_cluster::LockOwner;
use weir_types::Position;

use super::{Chores, Ended, LockTable, Waiting};
use crate::locks::groups::Place;
use crate::locks::index::{Blocker, Manner, Spot, Waiter};
use crate::locks::{Grant, Held, Lock, OnConflict, Outcome, Purpose, Release};

/// How often one request begins again to spare a deadlock its victim.
const MAX_RESTARTS: u32 = 4;

impl LockTable {
    pub(in crate::locks) fn has_chores(&self) -> bool {
        let Chores { releases, advancing, stirred, suspects } = &self.chores;
        !(releases.is_empty() && advancing.is_empty() && stirred.is_empty() && suspects.is_empty())
    }

    pub(in crate::locks) fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    /// The next request that has ended.
    pub(in crate::locks) fn take_ended(&mut self) -> Option<Ended> {
        self.ended.pop_front()
    }

    /// Does the smallest part of the most urgent chore.
    pub(in crate::locks) fn step(&mut self) {
        if let Some(releasing) = self.chores.releases.front_mut() {
            match releasing.locks.pop() {
                Some(lock) => {
                    let last_holder = (releasing.owner, releasing.commit_under(lock));
                    self.free(lock, last_holder);
                }
                None => _ = self.chores.releases.pop_front(),
            }
        } else if let Some(&owner) = self.chores.advancing.front() {
            if !self.advance(owner) {
                self.chores.advancing.pop_front();
            }
        } else if let Some(place) = self.chores.stirred.pop_first() {
            if place.is_on_keys { self.stir_keys(place) } else { self.serve(place) }
        } else if let Some(owner) = self.chores.suspects.pop() {
            self.break_deadlocks_of(owner);
        }
    }

    pub(super) fn hold(&mut self, owner: LockOwner, held: Held) {
        // Only a grant can say since when a transaction's rows have been as they are.
        let is_read = held.lock.purpose == Purpose::Read;
        let since = if is_read { self.position } else { held.since.unwrap_or(Position(u64::MAX)) };
        if self.index.hold(owner, &held, since) {
            self.read_locks += usize::from(is_read);
            self.owner(owner).held.insert(held.lock, held.serial, ());
        }
    }

    pub(super) fn free(&mut self, lock: Lock, (owner, commit): (LockOwner, Option<Position>)) {
        self.index.release(owner, lock);
        self.read_locks -= usize::from(lock.purpose == Purpose::Read);
        if let Some(position) = commit {
            self.handovers.note(&lock, position);
        } else if lock.purpose == Purpose::Transaction {
            self.handovers.note_release(&lock);
        }
        self.stir(lock);
    }

    /// Notes that `lock` is no longer in the way of any who wait.
    fn stir(&mut self, lock: Lock) {
        if self.has_waiters() {
            let is_held_up =
                |&it: &Place| self.index.queues.at(it).any(|it| it.lock.excludes(&lock));
            self.chores.stirred.extend(Place::meeting(lock.resource).filter(is_held_up));
        }
    }

    /// Where `owner` is in a queue, if it is in one.
    pub(in crate::locks) fn waiter(&self, owner: LockOwner) -> Option<Waiter> {
        let waiting = self.owners.get(&owner)?.waiting.as_ref()?;
        let spot = waiting.spot?;
        Some(Waiter { owner, lock: waiting.request.locks[waiting.next], spot })
    }

    /// How `owner` would wait for `lock`, from the back of its queue.
    fn newcomer(&self, owner: LockOwner, lock: Lock, overtakes: bool) -> Waiter {
        let manner = match overtakes {
            true => Manner::Overtaking,
            false if self.index.is_upgrading(owner, lock) => Manner::Upgrading,
            false => Manner::InTurn,
        };
        Waiter { owner, lock, spot: Spot { manner, ticket: self.tickets + 1 } }
    }

    pub(super) fn is_free(&self, owner: LockOwner, lock: Lock, overtakes: bool) -> bool {
        // Most locks are free whatever the manner, and that takes a search to find.
        let in_turn =
            Waiter { owner, lock, spot: Spot { manner: Manner::InTurn, ticket: u64::MAX } };
        self.index.blocker(&in_turn).is_none()
            || self.index.blocker(&self.newcomer(owner, lock, overtakes)).is_none()
    }

    /// Has the request of `owner` take its next lock, and says whether it has. Otherwise it waits, or has ended.
    fn advance(&mut self, owner: LockOwner) -> bool {
        let Some(waiting) = self.owners.get(&owner).and_then(|it| it.waiting.as_ref()) else {
            return false;
        };
        let Some(&lock) = waiting.request.locks.get(waiting.next) else {
            self.end(owner, Outcome::Granted(Grant::default()));
            return false;
        };
        let Waiting { serial, spot, overtakes, .. } = *waiting;
        if let Some(spot) = spot {
            if self.index.blocker(&Waiter { owner, lock, spot }).is_some() {
                return false;
            }
            // Whoever waited behind it now waits for it as a holder.
            self.dequeue(owner);
        } else if !self.is_free(owner, lock, overtakes) {
            match waiting.request.on_conflict {
                OnConflict::Fail => self.end(owner, Outcome::Busy(lock)),
                _ => self.enqueue(self.newcomer(owner, lock, overtakes)),
            }
            return false;
        }
        self.hold(owner, Held { lock, serial, since: None });
        self.request_of(owner).next += 1;
        true
    }

    fn enqueue(&mut self, waiter: Waiter) {
        self.tickets = self.tickets.max(waiter.spot.ticket);
        self.index.enqueue(waiter);
        self.request_of(waiter.owner).spot = Some(waiter.spot);
        if waiter.lock.purpose != Purpose::Turn {
            let turns = self.owner(waiter.owner).held.take_for(|it| it == Purpose::Turn);
            self.let_go(waiter.owner, turns, false);
        }
        // Nobody is behind it, so others can wait only for its locks.
        if !self.owner(waiter.owner).held.is_empty() {
            self.chores.suspects.push(waiter.owner);
        }
    }

    fn dequeue(&mut self, owner: LockOwner) -> Option<Waiter> {
        let waiter = self.waiter(owner)?;
        self.index.dequeue(waiter);
        self.request_of(owner).spot = None;
        Some(waiter)
    }

    fn leave_queue(&mut self, owner: LockOwner) {
        if let Some(waiter) = self.dequeue(owner) {
            self.stir(waiter.lock);
        }
    }

    /// Lets the first who can go on at `place` do so, and then looks there again.
    fn serve(&mut self, place: Place) {
        let is_free = |it: &Waiter| self.index.blocker(it).is_none();
        let free = self.index.heads(place).filter_map(|head| match self.index.blocker(head) {
            None => Some(*head),
            Some(Blocker::Holder(holder)) => self.waiter(holder).filter(is_free),
            Some(Blocker::Queue) => None,
        });
        if let Some(first) = free.min_by_key(|it| it.spot.ticket) {
            self.chores.advancing.push_back(first.owner);
            self.chores.stirred.insert(place);
        }
    }

    /// Stirs the keys of a table whose waiters are not held up by a lock on all of it.
    fn stir_keys(&mut self, keys: Place) {
        let mut stirred = Vec::new();
        for (group, manner) in
            self.index.queues.at(keys).flat_map(|it| Manner::ALL.map(|m| (it, m)))
        {
            for waiter in self.index.line(group, manner, u64::MAX) {
                let Some(blocker) = self.index.blocker_at(Place::at(keys.resource), waiter) else {
                    stirred.push(*waiter);
                    continue;
                };
                if let Blocker::Holder(holder) = blocker {
                    stirred.extend(self.waiter(holder));
                }
                break;
            }
        }
        self.chores.stirred.extend(stirred.iter().map(|it| Place::at(it.lock.resource)));
    }

    pub(super) fn withdraw(&mut self, owner: LockOwner) -> Option<Waiting> {
        self.leave_queue(owner);
        self.owner(owner).waiting.take().inspect(|it| self.charged -= it.charge)
    }

    /// Ends the request of `owner`. Unless it is granted, it keeps none of its locks.
    pub(in crate::locks) fn end(&mut self, owner: LockOwner, outcome: Outcome) {
        let Waiting { serial, request, .. } = self.withdraw(owner).expect("it has a request");
        self.tickets += 1;
        let (ticket, term) =
            (self.tickets, request.term.as_micros().try_into().unwrap_or(i64::MAX));
        let (until, is_granted) =
            (self.now.saturating_add(term), matches!(outcome, Outcome::Granted(_)));
        let state = self.owner(owner);
        for lock in request.locks.iter().filter(|it| is_granted && it.purpose.is_brief()) {
            state.terms.insert(lock.purpose, until);
            state.rank = state.rank.or((lock.purpose == Purpose::Read).then_some(ticket));
        }
        let worker = state.worker.clone();
        self.ended.push_back(Ended { owner, worker, serial, request, outcome });
        if !is_granted {
            self.release(owner, Release::Request(serial));
        }
        self.tidy(owner);
    }
}

/// The ways out of a deadlock in which nobody fails.
impl LockTable {
    /// Lets the request of `owner` pass all for whom it waits only out of fairness.
    pub(in crate::locks) fn overtake(&mut self, owner: LockOwner) {
        let Waiter { lock, spot, .. } = self.dequeue(owner).expect("it has an edge");
        let spot = Spot { manner: Manner::Overtaking, ..spot };
        self.index.enqueue(Waiter { owner, lock, spot });
        let request = self.request_of(owner);
        (request.spot, request.overtakes) = (Some(spot), true);
        self.chores.stirred.insert(Place::at(lock.resource));
    }

    /// Whether `waiter` waits only for locks of the request that `holder` is making. Nobody has been told of those.
    pub(in crate::locks) fn can_give_way(&self, holder: LockOwner, waiter: &Waiter) -> bool {
        let request = self.owners[&holder].waiting.as_ref().expect("it has an edge");
        let groups = self.index.holders.meeting(waiter.lock.resource);
        let in_way = groups.filter(|group| waiter.lock.excludes(&group.lock));
        let mut holdings = in_way.filter_map(|group| self.index.holders.get(group, holder));
        request.restarts < MAX_RESTARTS && holdings.all(|it| it.serial == request.serial)
    }

    /// Has the request of `holder` give back its locks, and begin again after `waiter`.
    pub(in crate::locks) fn give_way(&mut self, holder: LockOwner, waiter: LockOwner) {
        self.leave_queue(holder);
        let request = self.request_of(holder);
        (request.next, request.overtakes, request.restarts) = (0, false, request.restarts + 1);
        let serial = request.serial;
        let locks = self.owner(holder).held.take(Release::Request(serial), |_| None);
        self.let_go(holder, locks, false);
        self.chores.advancing.extend([waiter, holder]);
    }
}

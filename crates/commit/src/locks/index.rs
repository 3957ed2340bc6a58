//! Who holds each lock, who is in its queue, and so who is in whose way.
//!
//! A lock is free when it conflicts with no holder and with nobody ahead in a queue, so a stream of shared locks cannot
//! starve an exclusive one. To find that out takes a few searches for each [`Group`], however large the groups are.

use weir_cluster::LockOwner;
use weir_types::Position;

use super::groups::{Group, Groups, Member, Place};
use super::{Held, Lock, LockStatus, Purpose};

#[derive(Default)]
pub(super) struct LockIndex {
    pub holders: Groups<LockOwner, Holding>,
    pub queues: Groups<Spot, Waiter>,
}

/// An owner's lock, or all those that it has in a group among keys.
pub(super) struct Holding {
    /// The request that took it, or the first of them.
    pub serial: u64,
    /// The position from which it has kept its rows as they were.
    pub since: Position,
    count: usize,
}

/// Whom a waiter passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Manner {
    /// Nobody.
    InTurn,
    /// The queues. It has a lock on the resource, so they may be waiting for it.
    Upgrading,
    /// The queues and the holders of brief locks, because they would be its deadlock.
    Overtaking,
}

/// A place in a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Spot {
    pub manner: Manner,
    /// They count up from 1.
    pub ticket: u64,
}

/// An owner that wants a lock.
#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub owner: LockOwner,
    pub lock: Lock,
    pub spot: Spot,
}

/// Why a lock is not free.
pub(super) enum Blocker {
    Holder(LockOwner),
    Queue,
}

impl Manner {
    pub const ALL: [Manner; 3] = [Manner::InTurn, Manner::Upgrading, Manner::Overtaking];
}

impl Member for Spot {
    const FIRST: Self = Spot { manner: Manner::InTurn, ticket: 0 };
    const LAST: Self = Spot { manner: Manner::Overtaking, ticket: u64::MAX };
}

impl Waiter {
    /// Whether it waits for the holders in `group`, if that overlaps its lock.
    pub fn waits_for(&self, group: Group) -> bool {
        self.lock.excludes(&group.lock)
            && !(self.spot.manner == Manner::Overtaking && group.lock.purpose.is_brief())
    }

    /// Whether it waits for those ahead of it in the queue `group`, likewise.
    pub fn queues_behind(&self, group: Group) -> bool {
        self.spot.manner == Manner::InTurn && self.lock.excludes(&group.lock)
    }
}

impl LockIndex {
    pub fn work(&self) -> u64 {
        self.holders.work() + self.queues.work()
    }

    /// Says whether `owner` lacked the lock.
    pub fn hold(&mut self, owner: LockOwner, held: &Held, since: Position) -> bool {
        let new = || Holding { serial: held.serial, since, count: 0 };
        let holding = self.holders.add(Group::of(held.lock), owner, new());
        let is_new = std::mem::replace(&mut holding.count, 1) == 0;
        if let Some(keys) = Group::among_keys(held.lock).filter(|_| is_new) {
            self.holders.add(keys, owner, new()).count += 1;
        }
        is_new
    }

    pub fn release(&mut self, owner: LockOwner, lock: Lock) {
        self.holders.remove(Group::of(lock), owner);
        if let Some(keys) = Group::among_keys(lock) {
            let holding = self.holders.get_mut(keys, owner).expect("it held a key");
            holding.count -= 1;
            if holding.count == 0 {
                self.holders.remove(keys, owner);
            }
        }
    }

    pub fn enqueue(&mut self, waiter: Waiter) {
        for group in groups_of(waiter.lock) {
            self.queues.add(group, waiter.spot, waiter);
        }
    }

    pub fn dequeue(&mut self, waiter: Waiter) {
        groups_of(waiter.lock).for_each(|group| self.queues.remove(group, waiter.spot));
    }

    /// Those in the queue `group` who wait in one `manner`, and came before `ticket`.
    pub fn line(
        &self,
        group: Group,
        manner: Manner,
        ticket: u64,
    ) -> impl DoubleEndedIterator<Item = &Waiter> {
        let range = Spot { manner, ticket: 0 }..=Spot { manner, ticket: ticket - 1 };
        self.queues.between(group, range).map(|(_, waiter)| waiter)
    }

    /// The first of each line at `place`. Whoever stops one of them stops all its line, except for itself.
    pub fn heads(&self, place: Place) -> impl Iterator<Item = &Waiter> {
        self.queues.at(place).flat_map(move |group| {
            Manner::ALL.into_iter().filter_map(move |it| self.line(group, it, u64::MAX).next())
        })
    }

    /// Whether `owner` has a lock for which those in the queue for `wanted` may be waiting.
    pub fn is_upgrading(&self, owner: LockOwner, wanted: Lock) -> bool {
        let counts = |purpose: Purpose| match wanted.purpose {
            Purpose::Turn => purpose == Purpose::Turn,
            _ => !purpose.is_brief(),
        };
        let mut groups = self.holders.at(Place::at(wanted.resource));
        groups.any(|it| counts(it.lock.purpose) && self.holders.get(it, owner).is_some())
    }

    pub fn blocker(&self, waiter: &Waiter) -> Option<Blocker> {
        Place::meeting(waiter.lock.resource).find_map(|place| self.blocker_at(place, waiter))
    }

    pub fn blocker_at(&self, place: Place, waiter: &Waiter) -> Option<Blocker> {
        let groups = self.holders.at(place).filter(|&group| waiter.waits_for(group));
        let mut holders = groups.flat_map(|group| self.holders.members(group));
        if let Some((holder, _)) = holders.find(|(holder, _)| *holder != waiter.owner) {
            return Some(Blocker::Holder(holder));
        }
        let has_earlier = |group| {
            Manner::ALL.iter().any(|&it| self.line(group, it, waiter.spot.ticket).next().is_some())
        };
        let mut queues = self.queues.at(place);
        queues.any(|it| waiter.queues_behind(it) && has_earlier(it)).then_some(Blocker::Queue)
    }

    /// Those for whom `waiter` waits, perhaps with repeats. If it is behind one who wants the same lock, that one stands for
    /// all who are further ahead.
    pub fn blockers(&self, waiter: Waiter) -> impl Iterator<Item = LockOwner> {
        let Waiter { owner, lock, spot } = waiter;
        let groups = self.holders.meeting(lock.resource).filter(move |&it| waiter.waits_for(it));
        let holders = groups.flat_map(|group| self.holders.members(group)).map(|it| it.0);
        let alike = self.line(Group::of(lock), Manner::InTurn, spot.ticket).next_back();
        let first = alike.filter(|_| lock.excludes(&lock)).map_or(0, |it| it.spot.ticket);
        let queues = self.queues.meeting(lock.resource).filter(move |&it| waiter.queues_behind(it));
        let lines = queues.flat_map(|group| Manner::ALL.map(|manner| (group, manner)));
        let ahead = lines.flat_map(move |(group, manner)| {
            let line = self.line(group, manner, spot.ticket).rev();
            line.take_while(move |it| it.spot.ticket >= first).map(|it| it.owner)
        });
        holders.filter(move |holder| *holder != owner).chain(ahead)
    }

    pub fn list(&self) -> Vec<LockStatus> {
        let status = |Group { lock, is_on_keys }, owner, is_granted| LockStatus {
            owner,
            lock,
            is_on_keys,
            is_granted,
        };
        let held = self.holders.summary().into_iter().map(|(it, owner, _)| status(it, owner, true));
        let awaited = self.queues.summary().into_iter();
        let all = held.chain(awaited.map(|(it, _, waiter)| status(it, waiter.owner, false)));
        // A turn keeps no client from anything.
        all.filter(|it| it.lock.purpose != Purpose::Turn).collect()
    }
}

fn groups_of(lock: Lock) -> impl Iterator<Item = Group> {
    [Group::of(lock)].into_iter().chain(Group::among_keys(lock))
}

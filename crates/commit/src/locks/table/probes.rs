//! What the conflict check asks of the table. No answer takes longer among more holders.

use weir_cluster::LockOwner;
use weir_plan::LockStrength;
use weir_types::Position;

use super::{LockTable, Owner};
use crate::locks::groups::Group;
use crate::locks::{Lock, Purpose, Resource};

/// A commit is compared with so many holders of a read lock. Those only help, so it is safe to overlook the others.
const MAX_READERS: usize = 64;

/// What keeps a commit from changing something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// A read lock, which ends soon.
    Read,
    /// A lock that it must queue for.
    Held,
}

impl LockTable {
    /// How many locks are held.
    pub fn len(&self) -> usize {
        self.index.holders.len()
    }

    pub fn has_waiters(&self) -> bool {
        self.index.queues.len() > 0
    }

    pub fn has_read_locks(&self) -> bool {
        self.read_locks > 0
    }

    /// Whether anything in `resource` is locked.
    pub fn has_any(&self, resource: Resource) -> bool {
        self.index.holders.meeting(resource).next().is_some()
    }

    /// Whether `owner` has locks that a commit can rely on, and has not gone on from its `transaction`.
    pub fn has_locks_of(&self, owner: LockOwner, transaction: u64) -> bool {
        self.is_in(owner, transaction) && self.owners[&owner].held.has_lasting()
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
        [resource].into_iter().chain(resource.parent()).any(|resource| {
            LockStrength::ALL[strength as usize..].iter().any(|&strength| {
                let group = Group::of(Lock { resource, strength, purpose: Purpose::Transaction });
                self.index.holders.get(group, owner).is_some_and(|it| it.since <= snapshot)
            })
        })
    }

    /// What stops a commit that needs `wanted`, and was first sent after `born`.
    pub fn obstacle(
        &self,
        wanted: Lock,
        writer: Option<LockOwner>,
        born: Position,
    ) -> Option<Obstacle> {
        let own_rank = || self.owners.get(&writer?)?.rank;
        let goes_first = |reader: &Owner| {
            reader.waiting.is_none()
                && reader.rank.is_some_and(|rank| own_rank().is_none_or(|own| rank < own))
        };
        let groups = self.index.holders.meeting(wanted.resource);
        let groups = groups.filter(|it| it.lock.strength >= wanted.strength.weakest_conflict());
        let obstacles = groups.filter_map(|group| {
            let mut others = self.index.holders.members(group).filter(|it| Some(it.0) != writer);
            match group.lock.purpose {
                Purpose::Transaction | Purpose::Session => others.next().map(|_| Obstacle::Held),
                Purpose::Write | Purpose::Turn => None,
                // One that was sent before the lock was taken passes, so that a series of them cannot starve it.
                Purpose::Read => others
                    .take(MAX_READERS)
                    .filter(|(_, holding)| holding.since <= born)
                    .any(|(reader, _)| self.owners.get(&reader).is_some_and(goes_first))
                    .then_some(Obstacle::Read),
            }
        });
        obstacles.max()
    }
}

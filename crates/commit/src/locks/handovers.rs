//! Which commits the next holder of a lock must see, and when a holder last gave it up with no commit.

use std::hash::BuildHasher;

use weir_plan::LockStrength;
use weir_types::{FixedState, Position};

use super::{Lock, LockTime, Resource};

/// Commits are remembered in so many slots. Locks that share one only wait a little longer.
const SLOTS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Handovers {
    /// By the hash of a lock, the last commit that held it. It is empty until there has been one.
    slots: Vec<Position>,
    /// Likewise the number of the last release with no commit, and how many of those there have been.
    releases: Vec<u64>,
    release_count: u64,
    /// What was committed up to here is not known.
    pub start: Position,
}

impl Handovers {
    /// Notes that the commit at `position` was made under `lock`.
    pub fn note(&mut self, lock: &Lock, position: Position) {
        self.slots.resize(SLOTS, self.start);
        let last = &mut self.slots[slot(lock.resource, lock.strength)];
        *last = position.max(*last);
    }

    /// A position that covers the commits of all who have held a lock in the way of `lock`, which is not on a whole table.
    pub fn last_commit(&self, lock: &Lock) -> Position {
        let commits = slots_in_way(lock).filter_map(|slot| self.slots.get(slot).copied());
        commits.max().unwrap_or(self.start)
    }

    /// Notes that a transaction has given up `lock` with no commit.
    pub fn note_release(&mut self, lock: &Lock) {
        self.releases.resize(SLOTS, 0);
        self.release_count += 1;
        self.releases[slot(lock.resource, lock.strength)] = self.release_count;
    }

    /// The last such release of a lock in the way of `lock`, or a later one, if there has been any in this term.
    pub fn last_release(&self, lock: &Lock) -> Option<LockTime> {
        let last = match lock.resource.is_table() {
            true => self.release_count,
            false => {
                slots_in_way(lock).filter_map(|slot| self.releases.get(slot).copied()).max()?
            }
        };
        (last > 0).then_some(LockTime(self.start, last))
    }

    pub fn now(&self) -> LockTime {
        LockTime(self.start, self.release_count)
    }
}

fn slots_in_way(lock: &Lock) -> impl Iterator<Item = usize> {
    let strengths = &LockStrength::ALL[lock.strength.weakest_conflict() as usize..];
    [lock.resource].into_iter().chain(lock.resource.parent()).flat_map(move |it| {
        let first = slot(it, LockStrength::KeyShare);
        strengths.iter().map(move |&strength| first + strength as usize)
    })
}

/// The slots of one resource are consecutive.
fn slot(resource: Resource, strength: LockStrength) -> usize {
    let strengths = LockStrength::ALL.len();
    let hash = FixedState::default().hash_one(resource) as usize;
    hash % (SLOTS / strengths) * strengths + strength as usize
}

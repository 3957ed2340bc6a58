//! Which commits the next holder of a lock must see.

use std::hash::BuildHasher;

use weir_plan::LockStrength;
use weir_types::{FixedState, Position};

use super::{Lock, Resource};

/// Commits are remembered in so many slots. Locks that share one only wait a little longer.
const SLOTS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Handovers {
    /// By the hash of a lock, the last commit that held it. It is empty until there has been one.
    slots: Vec<Position>,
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
        let strengths = &LockStrength::ALL[lock.strength.weakest_conflict() as usize..];
        let slots = [lock.resource].into_iter().chain(lock.resource.parent()).flat_map(|it| {
            let first = slot(it, LockStrength::KeyShare);
            strengths.iter().map(move |&strength| first + strength as usize)
        });
        slots.filter_map(|slot| self.slots.get(slot).copied()).max().unwrap_or(self.start)
    }
}

/// The slots of one resource are consecutive.
fn slot(resource: Resource, strength: LockStrength) -> usize {
    let strengths = LockStrength::ALL.len();
    let hash = FixedState::default().hash_one(resource) as usize;
    hash % (SLOTS / strengths) * strengths + strength as usize
}

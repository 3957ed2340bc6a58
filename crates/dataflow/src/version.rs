//! Tells an answer whether the cells that it came from have changed.
//!
//! Each version of a cell has a *slot* with a counter, which goes up when the version ends. An answer keeps
//! the slot's number and the count that it saw. So taking a dependency writes nothing, dropping one costs
//! nothing, and a cell knows nothing of its answers. Slots are used again, but no count ever is.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32};

use parking_lot::Mutex;

use crate::limits::REPRIEVES;

/// One version of one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dependency {
    slot: u32,
    count: u32,
}

#[derive(Default)]
struct Slot {
    count: AtomicU32,
    /// How many more times its cell is to be spared from eviction, because answers have been served from it.
    reprieves: AtomicU8,
}

/// All the slots of a worker. There are as many as it has ever had cells at once.
#[derive(Default)]
pub struct Versions {
    slots: boxcar::Vec<Slot>,
    free: Mutex<Vec<Dependency>>,
}

/// A version, which lasts until this is dropped.
pub struct Current {
    versions: Arc<Versions>,
    /// What an answer keeps of it.
    pub dependency: Dependency,
}

impl Versions {
    /// Begins a version.
    pub fn begin(self: &Arc<Self>) -> Current {
        let dependency = self.free.lock().pop().unwrap_or_else(|| {
            let slot =
                self.slots.push(Slot::default()).try_into().expect("memory bounds the cells");
            Dependency { slot, count: 0 }
        });
        Current { versions: self.clone(), dependency }
    }

    /// Whether none of these versions has ended.
    pub fn are_current(&self, dependencies: &[Dependency]) -> bool {
        dependencies.iter().all(|it| self.slots[it.slot as usize].count.load(Acquire) == it.count)
    }

    /// Notes that these versions have served. A hit does not read its cells, so they would otherwise seem
    /// cold, and its answer would be lost with the first of them to be evicted.
    pub fn note_use(&self, dependencies: &[Dependency]) {
        for Dependency { slot, .. } in dependencies {
            // Many threads read a hot slot, so it is written only if it must be.
            let reprieves = &self.slots[*slot as usize].reprieves;
            if reprieves.load(Relaxed) < REPRIEVES {
                reprieves.store(REPRIEVES, Relaxed);
            }
        }
    }
}

impl Current {
    /// Ends this version, and begins the next.
    pub fn advance(&mut self) {
        *self = self.versions.begin();
    }

    /// Says whether it has [served](Versions::note_use) lately, which it has less each time that it is asked.
    pub fn take_use(&self) -> bool {
        let reprieves = &self.versions.slots[self.dependency.slot as usize].reprieves;
        reprieves.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}

impl Drop for Current {
    fn drop(&mut self) {
        let next = Dependency { count: self.dependency.count + 1, ..self.dependency };
        let slot = &self.versions.slots[next.slot as usize];
        slot.reprieves.store(0, Relaxed);
        slot.count.store(next.count, Release);
        // A slot that has run out of counts is retired.
        if next.count < u32::MAX {
            self.versions.free.lock().push(next);
        }
    }
}

#[test]
fn a_slot_that_is_used_again_does_not_revive_an_ended_version() {
    let versions = Arc::new(Versions::default());
    let first = versions.begin();
    let old = first.dependency;
    assert!(versions.are_current(&[old]));
    drop(first);
    let second = versions.begin();
    assert_eq!(second.dependency.slot, old.slot);
    assert!(versions.are_current(&[second.dependency]) && !versions.are_current(&[old]));
}

//! The chunks of a segment in the order of their keys, as a tree of two levels.
//!
//! A segment may have a hundred thousand. In one array, each insert would move them all, and each step of a search would
//! wait for memory. A leaf is small enough to be fetched at once.

use std::sync::atomic::AtomicU8;

use weir_types::prefetch_all;

use super::chunk::Chunk;
use super::{HEADER, Tick};
use crate::heads::{Head, count_while, head_of};

const LEAF_SLOTS: usize = 16;

/// That of a key after its header.
pub fn head(key: &[u8]) -> Head {
    head_of(&key[HEADER..])
}

pub struct Slot {
    /// That of the chunk's start, so that a search seldom looks at a chunk.
    head: Head,
    pub chunk: Chunk,
    pub since: Tick,
    pub credit: AtomicU8,
}

impl Slot {
    pub fn new(chunk: Chunk, since: Tick, credit: u8) -> Slot {
        Slot { head: head(chunk.rows().start), chunk, since, credit: credit.into() }
    }
}

#[derive(Default)]
pub struct Slots {
    /// The head of each leaf's first slot. No leaf is empty.
    firsts: Vec<Head>,
    leaves: Vec<Vec<Slot>>,
}

/// A place between two slots: after `count` of those of a leaf. That is zero only before the very first.
#[derive(Clone, Copy)]
pub struct Place {
    leaf: usize,
    count: usize,
}

impl Slots {
    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// The place after the chunks that start below `key`, or at it too unless `is_below`.
    #[inline]
    pub fn place_of(&self, key: &[u8], is_below: bool) -> Place {
        let head = head(key);
        let precedes = |slot: &Slot| {
            let order = slot.head.cmp(&head).then_with(|| slot.chunk.rows().start.cmp(key));
            if is_below { order.is_lt() } else { order.is_le() }
        };
        let mut leaves = count_while(&self.firsts, |first| first <= head);
        if leaves > 0 && self.firsts[leaves - 1] == head {
            let least = self.firsts[..leaves].partition_point(|&first| first < head);
            leaves = least + self.leaves[least..leaves].partition_point(|leaf| precedes(&leaf[0]));
        }
        let Some(leaf) = leaves.checked_sub(1) else { return Place { leaf: 0, count: 0 } };
        prefetch_all(&self.leaves[leaf]);
        Place { leaf, count: self.leaves[leaf].partition_point(precedes) }
    }

    /// The place after all of them.
    pub fn end(&self) -> Place {
        let count = self.leaves.last().map_or(0, Vec::len);
        Place { leaf: self.leaves.len().saturating_sub(1), count }
    }

    pub fn before(&self, Place { leaf, count }: Place) -> Option<&Slot> {
        count.checked_sub(1).map(|at| &self.leaves[leaf][at])
    }

    /// Its chunk may be replaced by one with the same start.
    pub fn before_mut(&mut self, Place { leaf, count }: Place) -> Option<&mut Slot> {
        count.checked_sub(1).map(|at| &mut self.leaves[leaf][at])
    }

    pub fn after(&self, Place { leaf, count }: Place) -> Option<&Slot> {
        self.leaves.get(leaf)?.get(count).or_else(|| self.leaves.get(leaf + 1)?.first())
    }

    pub fn insert(&mut self, Place { leaf, count }: Place, slot: Slot) {
        // A scan adds its chunks in order, and so fills each leaf.
        if self.is_empty() || count == LEAF_SLOTS {
            return self.insert_leaf(self.leaves.len().min(leaf + 1), vec![slot]);
        }
        if self.leaves[leaf].len() == LEAF_SLOTS {
            let upper = self.leaves[leaf].split_off(LEAF_SLOTS / 2);
            self.insert_leaf(leaf + 1, upper);
            if count > LEAF_SLOTS / 2 {
                return self.insert(Place { leaf: leaf + 1, count: count - LEAF_SLOTS / 2 }, slot);
            }
        }
        self.leaves[leaf].insert(count, slot);
        self.firsts[leaf] = self.leaves[leaf][0].head;
    }

    fn insert_leaf(&mut self, at: usize, slots: Vec<Slot>) {
        self.firsts.insert(at, slots[0].head);
        self.leaves.insert(at, slots);
    }

    /// Takes out the slot before a place, which must have one.
    pub fn remove_before(&mut self, Place { leaf, count }: Place) -> Slot {
        let slot = self.leaves[leaf].remove(count - 1);
        match self.leaves[leaf].first() {
            Some(first) => self.firsts[leaf] = first.head,
            None => drop((self.firsts.remove(leaf), self.leaves.remove(leaf))),
        }
        slot
    }

    /// Keeps those that pass a test, and gives the others to `discard`. Neighbouring leaves that then fit in one are merged.
    pub fn retain(
        &mut self,
        mut is_kept: impl FnMut(&mut Slot) -> bool,
        mut discard: impl FnMut(Slot),
    ) {
        for mut leaf in std::mem::take(self).leaves {
            leaf.extract_if(.., |slot| !is_kept(slot)).for_each(&mut discard);
            match self.leaves.last_mut() {
                _ if leaf.is_empty() => {}
                Some(last) if last.len() + leaf.len() <= LEAF_SLOTS => last.append(&mut leaf),
                _ => self.insert_leaf(self.leaves.len(), leaf),
            }
        }
    }
}

#[test]
fn slots_are_found_as_in_a_sorted_set() {
    use rand::{Rng, SeedableRng};
    let mut random = rand::rngs::StdRng::seed_from_u64(0);
    let (mut slots, mut model) = (Slots::default(), std::collections::BTreeSet::<Vec<u8>>::new());
    let start = |slot: &Slot| slot.chunk.rows().start.to_vec();
    for round in 1..20_000 {
        // Many keys have one head.
        let mut key = vec![0; HEADER + size_of::<Head>() + 1];
        key[HEADER] = random.random_range(0..8);
        key[HEADER + size_of::<Head>()] = random.random_range(0..100);
        let below = slots.place_of(&key, true);
        assert_eq!(slots.before(below).map(start), model.range(..key.clone()).next_back().cloned());
        assert_eq!(slots.after(below).map(start), model.range(key.clone()..).next().cloned());
        let place = slots.place_of(&key, false);
        if model.remove(&key) {
            assert_eq!(start(&slots.remove_before(place)), key);
        } else {
            let chunk = super::chunk::Builder::default().finish(&key, &key);
            slots.insert(place, Slot::new(chunk, 0, 0));
            model.insert(key);
        }
        if round % 3000 == 0 {
            slots.retain(|_| random.random_bool(0.1), |slot| assert!(model.remove(&start(&slot))));
        }
    }
}

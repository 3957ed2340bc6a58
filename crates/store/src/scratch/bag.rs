//! A bag of byte strings with signed counts, in order, that moves to the disk when memory is short.
//!
//! Its contents are the sum of two parts: counts on the disk, and the changes to them since, in
//! memory. So adding never reads, and a change that is soon undone never reaches the disk.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use weir_types::{IndexId, ShardId};

use super::Scratch;
use crate::engine::{Batch, EngineError, Write};
use crate::keys;

/// What an item takes in memory besides its bytes: a slot in a B-tree, and a block of the allocator.
const ITEM_OVERHEAD: usize = 56;
/// A bag that has less than one part in this many of the allowance stays in memory regardless.
const NEGLIGIBLE_SHARE: usize = 1024;
/// The engine copies a batch twice, outside any budget.
const BATCH_BYTES: usize = 128 << 10;

/// A byte string, and how many times a bag has it.
pub type Counted = (Box<[u8]>, i64);

/// The bag. While [`Bag::may_wait`], its calls may wait for the disk.
pub struct Bag {
    scratch: Scratch,
    changes: BTreeMap<Box<[u8]>, i64>,
    bytes: usize,
    /// Where its items are, once any have been written.
    place: Option<IndexId>,
    items_on_disk: u64,
    /// No item on the disk is greater, so a bag that is filled in order is never read.
    greatest: Box<[u8]>,
    failure: Option<EngineError>,
}

impl Bag {
    pub(super) fn new(scratch: Scratch) -> Bag {
        let (changes, greatest) = Default::default();
        Bag { scratch, changes, greatest, bytes: 0, place: None, items_on_disk: 0, failure: None }
    }

    /// Adds `diff` copies of `item`, or takes them away.
    pub fn add(&mut self, item: Box<[u8]>, diff: i64) {
        let weight = item.len() + ITEM_OVERHEAD;
        match self.changes.entry(item) {
            Entry::Vacant(entry) => {
                entry.insert(diff);
                self.bytes += weight;
                let all = self.scratch.bags_bytes.fetch_add(weight, Relaxed) + weight;
                let allowance = self.scratch.allowance;
                if all > allowance && self.bytes > allowance / NEGLIGIBLE_SHARE {
                    self.spill();
                }
            }
            Entry::Occupied(entry) if *entry.get() + diff == 0 => {
                entry.remove();
                self.bytes -= weight;
                self.scratch.bags_bytes.fetch_sub(weight, Relaxed);
            }
            Entry::Occupied(mut entry) => *entry.get_mut() += diff,
        }
    }

    /// Leaves it empty, and sound if its disk had failed.
    pub fn clear(&mut self) {
        *self = self.scratch.bag();
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// About what it would take if it were all in memory.
    pub fn volume(&self) -> usize {
        self.bytes + self.items_on_disk as usize * 2 * ITEM_OVERHEAD
    }

    /// Whether it is known, without reading the disk, to have nothing.
    pub fn is_void(&self) -> bool {
        self.changes.is_empty() && self.items_on_disk == 0 && self.failure.is_none()
    }

    /// Whether it uses the disk, or is about to.
    pub fn may_wait(&self) -> bool {
        self.items_on_disk > 0 || self.bytes > 0 && self.scratch.is_crowded()
    }

    /// The first items that are at least `from` and start with `prefix`, in order and with no count of
    /// zero. They take about `max_bytes` at most, and none means that there are no more.
    pub fn page(
        &self,
        prefix: &[u8],
        from: &[u8],
        max_bytes: usize,
    ) -> Result<Vec<Counted>, EngineError> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let from = from.max(prefix);
        let changes = self.changes.range::<[u8], _>((Included(from), Unbounded));
        let mut changes = changes.take_while(|(item, _)| item.starts_with(prefix)).peekable();
        let (mut page, mut bytes) = (Vec::new(), 0);
        let mut keep = |item: &[u8], count: i64| {
            if count != 0 {
                page.push((item.into(), count));
                bytes += item.len() + ITEM_OVERHEAD;
            }
            let has_room = page.is_empty() || bytes < max_bytes;
            if has_room { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let mut flow = ControlFlow::Continue(());
        if let Some(place) =
            self.place.filter(|_| self.items_on_disk > 0 && from.starts_with(prefix))
        {
            let start = stored(place, &[]).len();
            let mut merge = |item: &[u8], count: i64| {
                while let Some((new, &diff)) = changes.next_if(|(new, _)| ***new < *item) {
                    keep(new, diff)?;
                }
                let changed = changes.next_if(|(changed, _)| ***changed == *item);
                keep(item, count + changed.map_or(0, |(_, &diff)| diff))
            };
            let mut visit = |key: &[u8], count: &[u8]| {
                flow = merge(&key[start..], decode(count));
                flow
            };
            let (prefix, from) = (stored(place, prefix), stored(place, from));
            self.scratch.engine.snapshot().scan(&prefix, &from, &mut visit)?;
        }
        if flow.is_continue() {
            let _ = changes.try_for_each(|(item, &count)| keep(item, count));
        }
        Ok(page)
    }

    fn spill(&mut self) {
        let changes = std::mem::take(&mut self.changes);
        if self.failure.is_none() {
            self.failure = self.write(changes).err();
        }
        self.scratch.bags_bytes.fetch_sub(std::mem::take(&mut self.bytes), Relaxed);
    }

    fn write(&mut self, changes: BTreeMap<Box<[u8]>, i64>) -> Result<(), EngineError> {
        let place = *self.place.get_or_insert_with(|| self.scratch.new_place());
        let before = (self.items_on_disk > 0).then(|| self.scratch.engine.snapshot());
        let (mut batch, mut batch_bytes) = (Batch::default(), 0);
        self.scratch.spilled.inc_by(changes.len() as u64);
        for (item, diff) in changes {
            let key = stored(place, &item);
            let old = match &before {
                Some(before) if item <= self.greatest => before.get(&key)?,
                _ => None,
            };
            if item > self.greatest {
                self.greatest = item;
            }
            self.items_on_disk -= u64::from(old.is_some());
            match old.as_deref().map_or(0, decode) + diff {
                0 => batch.push(Write::Delete(&key)),
                count => {
                    self.items_on_disk += 1;
                    batch.push(Write::Put(&key, &count.to_le_bytes()));
                }
            }
            batch_bytes += key.len() + ITEM_OVERHEAD;
            if batch_bytes >= BATCH_BYTES {
                batch_bytes = 0;
                self.scratch.engine.write(&std::mem::take(&mut batch))?;
            }
        }
        self.scratch.engine.write(&batch)
    }
}

impl Drop for Bag {
    fn drop(&mut self) {
        self.scratch.bags_bytes.fetch_sub(self.bytes, Relaxed);
        if let Some(place) = self.place {
            self.scratch.erase(place);
        }
    }
}

/// An item's key in the engine. To bloom filters, all of a bag's have one, empty, first column.
fn stored(place: IndexId, item: &[u8]) -> Vec<u8> {
    [&keys::shard_prefix(place, ShardId(0))[..], &[0], item].concat()
}

fn decode(count: &[u8]) -> i64 {
    i64::from_le_bytes(count.try_into().expect("a count that a bag wrote"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::engine::MemoryEngine;

    #[test]
    fn a_bag_has_the_same_pages_wherever_its_items_are() {
        for allowance in [0, 500, 5000, usize::MAX] {
            let scratch =
                Scratch::new(Arc::new(MemoryEngine::default()), allowance, <_>::default());
            let (mut bag, mut model) = (scratch.bag(), BTreeMap::<Box<[u8]>, i64>::new());
            let mut random = StdRng::seed_from_u64(1);
            for _ in 0..3000 {
                let [item, from] = [(); 2]
                    .map(|()| Box::from([random.random_range(0..4), random.random_range(0..40)]));
                let diff = if random.random() { 1 } else { -1 };
                bag.add(Box::<[u8]>::clone(&item), diff);
                *model.entry(item).or_default() += diff;

                let (prefix, length) =
                    (&from[..random.random_range(0..2)], random.random_range(0..30));
                let rest = model.range(Box::clone(&from)..).map(|(item, &n)| (item.clone(), n));
                let expected = rest.filter(|(item, n)| *n != 0 && item.starts_with(prefix));
                let page = bag.page(prefix, &from, length * (2 + ITEM_OVERHEAD)).unwrap();
                assert_eq!(page, Vec::from_iter(expected.take(length.max(1))));
                assert!(bag.bytes() <= allowance);
            }
            assert_eq!(bag.may_wait(), allowance < usize::MAX);
        }
    }
}

//! One section of a [cache](super): a hash table that evicts.
//!
//! A slot says where its entry is, and also about where the bytes are that the entry points to. So the processor loads
//! those two at the same time, and a lookup waits for memory twice. A key that is absent costs one load.
//!
//! Eviction is S3-FIFO (Yang and others, 2023). A new entry is on *probation*, in a short queue. If it is used there
//! it joins the main queue, where each use earns it another round. Otherwise it leaves only a *ghost*, its hash, by
//! which it goes straight to the main queue if it comes back soon. So what is read once never pushes out what is hot.

use std::borrow::Borrow;
use std::cell::Cell;
use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::ops::{Deref, DerefMut};

use weir_types::{CACHE_LINE, prefetch};

use super::weigh::Weigh;

/// The queue of probation is the first to give way while it has over one part in this many of the room.
const PROBATION_SHARE: usize = 10;
/// The most rounds that an entry can have earned.
const MAX_USES: u8 = 3;
/// The most entries that one call spares, so that none holds the lock for long. A later call goes on.
const MAX_SPARED: usize = 1024;
const LEAST_SLOTS: usize = 8;
/// About what an entry takes in the slots, the queues and the ghosts, and in the header of what it points to.
const OVERHEAD_BYTES: usize = 64;
/// The unit of [`Slot::payload`].
const PAYLOAD_GRAIN: isize = 16;

struct Entry<K, V> {
    key: K,
    value: V,
    weight: u32,
    /// Tells its place in a queue from those of earlier entries that had the same hash.
    ticket: u32,
    uses: Cell<u8>,
    queue: u8,
}

const PROBATION: u8 = 0;
const MAIN: u8 = 1;

struct Slot<K, V> {
    entry: Option<Box<Entry<K, V>>>,
    hash: u32,
    /// How far the value's [address](Weigh::address) is from the entry. It is only for prefetching, so it may be wrong.
    payload: i32,
}

impl<K, V> Default for Slot<K, V> {
    fn default() -> Self {
        Slot { entry: None, hash: 0, payload: 0 }
    }
}

impl<K: Weigh, V: Weigh> Slot<K, V> {
    #[inline]
    fn prefetch(&self) {
        let Some(entry) = &self.entry else { return };
        let (start, size) = (std::ptr::from_ref(&**entry).addr(), size_of::<Entry<K, V>>());
        for line in 0..size.div_ceil(CACHE_LINE) {
            prefetch(start + line * CACHE_LINE);
        }
        prefetch(start + size - 1);
        let payload = start.wrapping_add_signed(self.payload as isize * PAYLOAD_GRAIN);
        prefetch(payload);
        prefetch(payload.wrapping_add(CACHE_LINE));
    }

    /// Takes note of what its entry now points to, and says what that weighed before.
    fn weigh(&mut self) -> usize {
        let entry = self.entry.as_mut().expect("it is in use");
        let start = std::ptr::from_ref(&**entry).addr();
        let distance =
            entry.value.address().map_or(0, |address| address.wrapping_sub(start) as isize);
        self.payload = (distance / PAYLOAD_GRAIN) as i32;
        let weight = weight_of(&entry.key, &entry.value).try_into().unwrap_or(u32::MAX);
        std::mem::replace(&mut entry.weight, weight) as usize
    }
}

/// The hash by which a cache finds `key`. A section's own table goes by the lower half.
#[inline]
pub fn hash_of(key: &(impl Hash + ?Sized)) -> u64 {
    foldhash::quality::FixedState::default().hash_one(key)
}

fn weight_of<K: Weigh, V: Weigh>(key: &K, value: &V) -> usize {
    size_of::<Entry<K, V>>() + OVERHEAD_BYTES + key.heap_size() + value.heap_size()
}

/// Entries in the order of their coming. One that is removed leaves its place behind, to be skipped.
#[derive(Default)]
struct Queue {
    /// The hash and the ticket of each.
    places: VecDeque<(u32, u32)>,
    count: usize,
    weight: usize,
}

/// A map from `K` to `V` that evicts to stay within its capacity.
pub struct Section<K, V> {
    /// A power of two of them, probed linearly.
    slots: Box<[Slot<K, V>]>,
    queues: [Queue; 2],
    /// The upper halves of the hashes of evicted entries, each where the lower bits say. There are as many as slots.
    ghosts: Box<[u16]>,
    capacity: usize,
    tickets: u32,
}

impl<K: Weigh + Hash + Eq, V: Weigh> Section<K, V> {
    pub(super) fn new(capacity: usize) -> Self {
        let (slots, queues, ghosts, tickets) = Default::default();
        let mut section = Section { slots, queues, ghosts, capacity, tickets };
        section.rebuild(LEAST_SLOTS);
        section
    }

    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.queues.iter().map(|queue| queue.count).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes that they take.
    pub fn weight(&self) -> usize {
        self.queues.iter().map(|queue| queue.weight).sum()
    }

    /// Where its slots start, and how many there are.
    pub(super) fn layout(&self) -> (usize, usize) {
        (self.slots.as_ptr().addr(), self.slots.len())
    }

    pub(super) const SLOT_BYTES: usize = size_of::<Slot<K, V>>();

    /// The slot of the first entry with `hash` that passes the `test`.
    #[inline]
    fn position(
        &self,
        hash: u32,
        mut test: impl FnMut(&Slot<K, V>, &Entry<K, V>) -> bool,
    ) -> Option<usize> {
        let mask = self.slots.len() - 1;
        let mut at = hash as usize & mask;
        loop {
            let slot = &self.slots[at];
            let entry = slot.entry.as_deref()?;
            if slot.hash == hash && test(slot, entry) {
                return Some(at);
            }
            at = (at + 1) & mask;
        }
    }

    #[inline]
    fn position_of<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<usize>
    where
        K: Borrow<Q>,
    {
        self.position(hash_of(key) as u32, |slot, entry| {
            slot.prefetch();
            entry.key.borrow() == key
        })
    }

    #[inline]
    fn entry(&self, at: usize) -> &Entry<K, V> {
        self.slots[at].entry.as_deref().expect("it is in use")
    }

    /// Starts to load the entry with `hash`, and what it points to.
    #[inline]
    pub(super) fn prefetch(&self, hash: u64) {
        self.position(hash as u32, |_, _| true).inspect(|&at| self.slots[at].prefetch());
    }

    /// Counts a use of an entry. A hot one is read by many threads, so it is written only if it must be.
    #[inline]
    fn touch(&self, at: usize) -> &V {
        let Entry { value, uses, .. } = self.entry(at);
        if uses.get() < MAX_USES {
            uses.set(uses.get() + 1);
        }
        value
    }

    /// Like [`get`](Self::get), for the key that has `hash` and passes the `test`.
    #[inline]
    pub fn find(&self, hash: u64, test: impl Fn(&K) -> bool) -> Option<&V> {
        self.position(hash as u32, |_, entry| test(&entry.key)).map(|at| self.touch(at))
    }

    /// The value of `key`, which counts as a use.
    #[inline]
    pub fn get<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.position_of(key).map(|at| self.touch(at))
    }

    /// The same, without counting.
    #[inline]
    pub fn peek<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.position_of(key).map(|at| &self.entry(at).value)
    }

    /// Whether it has `key`.
    pub fn contains_key<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.position_of(key).is_some()
    }

    /// Like [`get`](Self::get), for a change. The entry is weighed again afterwards.
    #[inline]
    pub fn get_mut<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<ValueMut<'_, K, V>>
    where
        K: Borrow<Q>,
    {
        let at = self.position_of(key).inspect(|&at| _ = self.touch(at))?;
        Some(ValueMut { section: self, at })
    }

    /// The same, without counting.
    #[inline]
    pub fn peek_mut<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<ValueMut<'_, K, V>>
    where
        K: Borrow<Q>,
    {
        self.position_of(key).map(|at| ValueMut { section: self, at })
    }

    /// Each entry, in an order that depends only on their keys and their history.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().enumerate().filter_map(|(at, slot)| {
            self.slots.get(at + 16).inspect(|later| later.prefetch());
            slot.entry.as_ref().map(|entry| (&entry.key, &entry.value))
        })
    }

    /// What each slot has, with whether that has been used lately, but for the first `skipped`. The order is unlike that of
    /// the hashes, in which the entries would pile up in one part of a smaller table.
    pub fn shuffled(&self, skipped: usize) -> impl Iterator<Item = Option<(&K, &V, bool)>> {
        let slot = |nth: usize| &self.slots[nth.wrapping_mul(0x9e37_79b1) & (self.slots.len() - 1)];
        (skipped..self.slots.len()).map(move |nth| {
            prefetch(std::ptr::from_ref(slot(nth + 16)).addr());
            slot(nth + 8).prefetch();
            slot(nth).entry.as_ref().map(|entry| (&entry.key, &entry.value, entry.uses.get() > 0))
        })
    }

    /// Gives `key` a value, and evicts others to make room for it. One that could never fit is dropped.
    pub fn insert(&mut self, key: K, value: V) {
        let (hash, weight) = (hash_of(&key) as u32, weight_of(&key, &value));
        if weight > self.capacity {
            self.remove(&key);
            return;
        }
        if let Some(at) = self.position_of(&key) {
            *ValueMut { section: self, at } = value;
            self.evict_down_to(self.capacity);
            return;
        }
        let ghost = self.ghosts[hash as usize & (self.ghosts.len() - 1)];
        let queue = if ghost == ghost_of(hash) { MAIN } else { PROBATION };
        self.evict_down_to(self.capacity - weight);
        if 10 * (self.len() + 1) > 7 * self.slots.len() {
            self.rebuild(2 * self.slots.len());
        }
        self.tickets = self.tickets.wrapping_add(1);
        let entry =
            Entry { key, value, weight: 0, ticket: self.tickets, uses: Cell::new(0), queue };
        let mut slot = Slot { entry: Some(Box::new(entry)), hash, payload: 0 };
        slot.weigh();
        let at = self.place(slot);
        self.enqueue(at, queue);
        self.tidy(queue);
    }

    /// Takes out the value of `key`.
    pub fn remove<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.position_of(key).map(|at| self.take(at).value)
    }

    /// Drops every entry.
    pub fn clear(&mut self) {
        *self = Section::new(self.capacity);
    }

    /// Changes its capacity, and evicts if it must. It may be left too full, if many entries have been of use.
    pub(super) fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.evict_down_to(capacity);
        if self.slots.len() > LEAST_SLOTS.max(8 * self.len()) {
            self.rebuild(self.slots.len() / 2);
        }
        for queue in &mut self.queues {
            queue.places.shrink_to(4 * queue.places.len());
        }
    }

    /// Puts `slot` in the first free place from its own, and says which that is.
    fn place(&mut self, slot: Slot<K, V>) -> usize {
        let mask = self.slots.len() - 1;
        let mut at = slot.hash as usize & mask;
        while self.slots[at].entry.is_some() {
            at = (at + 1) & mask;
        }
        self.slots[at] = slot;
        at
    }

    /// Takes out an entry, and closes the gap: no free slot may lie between an entry and its own place.
    fn take(&mut self, mut gap: usize) -> Entry<K, V> {
        self.dequeue(gap);
        let (entry, mask) = (self.slots[gap].entry.take(), self.slots.len() - 1);
        let mut at = (gap + 1) & mask;
        while self.slots[at].entry.is_some() {
            if at.wrapping_sub(self.slots[at].hash as usize) & mask >= at.wrapping_sub(gap) & mask {
                self.slots.swap(gap, at);
                gap = at;
            }
            at = (at + 1) & mask;
        }
        *entry.expect("it was in use")
    }

    /// Moves its entries to `count` slots.
    fn rebuild(&mut self, count: usize) {
        let old = std::mem::replace(&mut self.slots, (0..count).map(|_| Slot::default()).collect());
        old.into_iter().filter(|slot| slot.entry.is_some()).for_each(|slot| _ = self.place(slot));
        self.ghosts = vec![0; count].into();
    }

    /// Puts an entry that is in no queue at the back of one.
    fn enqueue(&mut self, at: usize, number: u8) {
        let (Slot { entry, hash, .. }, queue) =
            (&mut self.slots[at], &mut self.queues[usize::from(number)]);
        let entry = entry.as_mut().expect("it is in use");
        entry.queue = number;
        queue.places.push_back((*hash, entry.ticket));
        (queue.count, queue.weight) = (queue.count + 1, queue.weight + entry.weight as usize);
    }

    fn dequeue(&mut self, at: usize) {
        let &Entry { queue, weight, .. } = self.entry(at);
        let queue = &mut self.queues[usize::from(queue)];
        (queue.count, queue.weight) = (queue.count - 1, queue.weight - weight as usize);
    }

    /// Takes the first place of a queue, and gives the slot of its entry if that is still there.
    fn pop(&mut self, queue: u8) -> Option<usize> {
        let places = &mut self.queues[usize::from(queue)].places;
        let (hash, ticket) = places.pop_front()?;
        // The next few will be wanted soon: first their slots, and then their entries.
        let [near, far] = [1, 3].map(|nth| places.get(nth).map(|(hash, _)| *hash));
        far.inspect(|&hash| {
            prefetch(
                std::ptr::from_ref(&self.slots[hash as usize & (self.slots.len() - 1)]).addr(),
            );
        });
        near.inspect(|&hash| self.prefetch(hash.into()));
        self.position(hash, |_, entry| entry.ticket == ticket)
    }

    /// Keeps the places that removed entries have left in a queue to about half of it, though nothing is evicted.
    fn tidy(&mut self, number: u8) {
        for _ in 0..4 {
            let queue = &self.queues[usize::from(number)];
            if queue.places.len() > 2 * queue.count + LEAST_SLOTS
                && let Some(at) = self.pop(number)
            {
                self.dequeue(at);
                self.enqueue(at, number);
            }
        }
    }

    fn evict_down_to(&mut self, bytes: usize) {
        let mut spared = 0;
        while self.weight() > bytes && spared < MAX_SPARED {
            let [probation, main] = &self.queues;
            let gives_way = probation.weight > self.capacity / PROBATION_SHARE || main.count == 0;
            let Some(at) = self.pop(if gives_way { PROBATION } else { MAIN }) else { continue };
            let Entry { value, uses, .. } = self.entry(at);
            if uses.replace(uses.get().saturating_sub(1)) > 0 || value.take_use() {
                self.dequeue(at);
                self.enqueue(at, MAIN);
                spared += 1;
            } else {
                let hash = self.slots[at].hash;
                self.ghosts[hash as usize & (self.ghosts.len() - 1)] = ghost_of(hash);
                self.take(at);
            }
        }
    }
}

/// It is never zero, which stands for none.
fn ghost_of(hash: u32) -> u16 {
    (hash >> 16).max(1) as u16
}

/// A value that may be changed. It is weighed again when this is dropped.
pub struct ValueMut<'s, K: Weigh, V: Weigh> {
    section: &'s mut Section<K, V>,
    at: usize,
}

impl<K: Weigh, V: Weigh> Deref for ValueMut<'_, K, V> {
    type Target = V;

    #[inline]
    fn deref(&self) -> &V {
        &self.section.slots[self.at].entry.as_ref().expect("it is in use").value
    }
}

impl<K: Weigh, V: Weigh> DerefMut for ValueMut<'_, K, V> {
    #[inline]
    fn deref_mut(&mut self) -> &mut V {
        &mut self.section.slots[self.at].entry.as_mut().expect("it is in use").value
    }
}

impl<K: Weigh, V: Weigh> Drop for ValueMut<'_, K, V> {
    #[inline]
    fn drop(&mut self) {
        let slot = &mut self.section.slots[self.at];
        let before = slot.weigh();
        let entry = slot.entry.as_ref().expect("it is in use");
        let queue = &mut self.section.queues[usize::from(entry.queue)];
        queue.weight = queue.weight - before + entry.weight as usize;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Bytes = Box<[u8]>;

    fn key(number: u64) -> Bytes {
        number.to_le_bytes().into()
    }

    /// Reads a key, which is put in if it is absent. Says whether it was there.
    fn read(section: &mut Section<Bytes, Bytes>, number: u64) -> bool {
        let is_hit = section.get(&key(number)).is_some();
        if !is_hit {
            section.insert(key(number), [0; 100].into());
        }
        is_hit
    }

    #[test]
    fn it_has_what_a_map_would_but_for_what_it_has_evicted() {
        for capacity in [usize::MAX, 40_000] {
            let (mut section, mut model) =
                (Section::<Bytes, Bytes>::new(capacity), BTreeMap::new());
            for step in 0..200_000_u64 {
                let chance = hash_of(&step);
                let (key, value) = (
                    key(chance % 700),
                    Bytes::from(vec![step as u8; (chance >> 20) as usize % 300]),
                );
                if !section.contains_key(&key) && model.remove(&key).is_some() {
                    assert_ne!(capacity, usize::MAX);
                }
                match (chance >> 40) % 4 {
                    0 => assert_eq!(section.remove(&key), model.remove(&key)),
                    1 => assert_eq!(section.get(&key), model.get(&key)),
                    2 if let Some(mut old) = section.peek_mut(&key) => {
                        *old = value.clone();
                        model.insert(key, value);
                    }
                    _ => {
                        section.insert(key.clone(), value.clone());
                        model.insert(key, value);
                        assert!(section.weight() <= capacity);
                    }
                }
            }
            assert!(section.iter().all(|(key, value)| model[key] == *value));
            assert_eq!(section.len(), section.iter().count());
            assert_eq!(
                section.weight(),
                section.iter().map(|(k, v)| weight_of(k, v)).sum::<usize>()
            );
            assert!(section.queues.iter().all(|queue| queue.places.len() < 3 * 700));
        }
    }

    #[test]
    fn a_scan_spares_what_is_hot_and_a_new_hot_set_takes_over() {
        let mut section = Section::new(1000 * weight_of(&key(0), &Bytes::from([0; 100])));
        let hits = |section: &mut _, keys: std::ops::Range<u64>| {
            keys.filter(|&n| read(section, n)).count()
        };
        (0..2).for_each(|_| _ = hits(&mut section, 0..800));
        assert_eq!(hits(&mut section, 10_000..100_000), 0);
        assert_eq!(hits(&mut section, 0..800), 800);
        (0..8).for_each(|_| _ = hits(&mut section, 1000..1800));
        assert_eq!(hits(&mut section, 1000..1800), 800);
    }
}

//! The one container that operator state is made of.
//!
//! Most maps in a graph have a single entry (a story has one author, a count has one group), so that
//! case needs no allocation. A value can be changed only through [`Map::update`], which weighs it
//! before and after: the byte count of a tree of maps is right by construction, and costs O(1) to read.

use std::hash::{BuildHasher, Hash};

use hashbrown::HashTable;
use weir_types::{Error, FixedState, Key, Row};

/// Something that can say at once how much memory it owns.
pub(crate) trait Weigh {
    /// The bytes owned beyond the value's own size. Shared ones count in full.
    fn weight(&self) -> usize {
        0
    }
}

/// A value in a [`Map`]. An absent entry is a default one.
pub(crate) trait Slot: Weigh + Default {
    /// Whether the entry says nothing, and can go.
    fn is_vacant(&self) -> bool;
}

/// What the allocator adds to each block, for its header and for rounding.
pub(crate) const BLOCK_OVERHEAD: usize = 16;

/// What a block of `bytes` takes, in an allocator with four sizes for each power of two.
pub(crate) fn block_size(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).clamp(16, 4096))
}

/// A map that knows its weight and forgets vacant entries.
#[derive(Debug, Default)]
pub(crate) enum Map<K, V> {
    #[default]
    Empty,
    One(K, V),
    Many(Box<Table<K, V>>),
}

/// Entries are large, so they lie side by side and the half-empty hash table has only their places.
#[derive(Debug)]
pub(crate) struct Table<K, V> {
    entries: Vec<(K, V)>,
    places: HashTable<u32>,
    /// The weight of the keys and values.
    contents: usize,
}

fn hash(key: &impl Hash) -> u64 {
    FixedState::default().hash_one(key)
}

impl<K: Eq + Hash + Clone + Weigh, V: Slot> Map<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        match self {
            Map::Empty => None,
            Map::One(only, value) => (only == key).then_some(value),
            Map::Many(table) => Some(&table.entries[table.find(key)?].1),
        }
    }

    /// For changes that leave the value's weight as it is, and the value not vacant.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self {
            Map::Empty => None,
            Map::One(only, value) => (only == key).then_some(value),
            Map::Many(table) => table.find(key).map(|at| &mut table.entries[at].1),
        }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn len(&self) -> usize {
        match self {
            Map::Empty => 0,
            Map::One(..) => 1,
            Map::Many(table) => table.entries.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Map::Empty)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let (one, many) = match self {
            Map::Empty => (None, None),
            Map::One(key, value) => (Some((key, value)), None),
            Map::Many(table) => (None, Some(&table.entries)),
        };
        one.into_iter().chain(many.into_iter().flatten().map(|(key, value)| (key, value)))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    /// Every entry, for changes that leave each value's weight as it is, and none vacant.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        let (one, many) = match self {
            Map::Empty => (None, None),
            Map::One(key, value) => (Some((&*key, value)), None),
            Map::Many(table) => (None, Some(&mut table.entries)),
        };
        one.into_iter().chain(many.into_iter().flatten().map(|(key, value)| (&*key, value)))
    }

    /// Changes the value of `key`, which starts as the default if it is absent.
    pub fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> T {
        let result = match self {
            Map::One(only, value) if only == key => change(value),
            Map::Many(table) if let Some(at) = table.find(key) => table.update(at, change),
            _ => {
                let mut value = V::default();
                let result = change(&mut value);
                if !value.is_vacant() {
                    self.insert(key.clone(), value);
                }
                return result;
            }
        };
        match self {
            Map::One(_, value) if value.is_vacant() => *self = Map::Empty,
            Map::Many(table) if table.entries.len() == 1 => {
                let (key, value) = table.entries.pop().expect("one entry");
                *self = Map::One(key, value);
            }
            _ => {}
        }
        result
    }

    fn insert(&mut self, key: K, value: V) {
        let mut table = match std::mem::take(self) {
            Map::Empty => return *self = Map::One(key, value),
            Map::One(first_key, first) => {
                let entries = Vec::new();
                let mut table = Box::new(Table { entries, places: HashTable::new(), contents: 0 });
                table.insert(first_key, first);
                table
            }
            Map::Many(table) => table,
        };
        table.insert(key, value);
        *self = Map::Many(table);
    }
}

impl<K: Eq + Hash + Clone + Weigh, V: Slot> Table<K, V> {
    fn find(&self, key: &K) -> Option<usize> {
        let place = self.places.find(hash(key), |&at| self.entries[at as usize].0 == *key)?;
        Some(*place as usize)
    }

    fn update<T>(&mut self, at: usize, change: impl FnOnce(&mut V) -> T) -> T {
        let value = &mut self.entries[at].1;
        self.contents -= value.weight();
        let result = change(value);
        self.contents += value.weight();
        if value.is_vacant() {
            self.remove(at);
        }
        result
    }

    fn insert(&mut self, key: K, value: V) {
        let len = self.entries.len();
        if len == self.entries.capacity() {
            self.entries.reserve_exact(len / 8 + 2);
        }
        self.contents += key.weight() + value.weight();
        let place = len.try_into().expect("fewer than 2^32 entries");
        self.places.insert_unique(hash(&key), place, |&at| hash(&self.entries[at as usize].0));
        self.entries.push((key, value));
    }

    fn remove(&mut self, at: usize) {
        let (key, value) = self.entries.swap_remove(at);
        self.contents -= key.weight() + value.weight();
        let place = self.places.find_entry(hash(&key), |&place| place as usize == at);
        place.expect("an entry has a place").remove();

        let len = self.entries.len();
        if let Some((moved, _)) = self.entries.get(at) {
            let place = self.places.find_mut(hash(moved), |&place| place as usize == len);
            *place.expect("an entry has a place") = at as u32;
        }
        if len + len / 4 + 4 < self.entries.capacity() {
            self.entries.shrink_to(len + len / 8);
        }
        if len * 4 < self.places.capacity() {
            self.places.shrink_to(len * 2, |&at| hash(&self.entries[at as usize].0));
        }
    }
}

impl<K: Weigh, V: Weigh> Weigh for Map<K, V> {
    fn weight(&self) -> usize {
        match self {
            Map::Empty => 0,
            Map::One(key, value) => key.weight() + value.weight(),
            Map::Many(table) => {
                let entries = table.entries.capacity() * size_of::<(K, V)>();
                let blocks = size_of::<Table<K, V>>() + entries + table.places.allocation_size();
                blocks + 3 * BLOCK_OVERHEAD + table.contents
            }
        }
    }
}

impl<K: Weigh, V: Weigh> Slot for Map<K, V> {
    fn is_vacant(&self) -> bool {
        matches!(self, Map::Empty)
    }
}

/// A multiset: how many times each item occurs.
pub(crate) type Bag<T> = Map<T, i64>;

impl<T: Eq + Hash + Clone + Weigh> Bag<T> {
    pub fn add(&mut self, item: &T, diff: i64) {
        self.update(item, |count| {
            *count += diff;
            assert!(*count >= 0, "something was retracted that was never there");
        });
    }

    pub fn counts(&self) -> impl Iterator<Item = (T, i64)> {
        self.iter().map(|(item, count)| (item.clone(), *count))
    }
}

impl<A: Weigh, B: Weigh> Weigh for (A, B) {
    fn weight(&self) -> usize {
        self.0.weight() + self.1.weight()
    }
}

impl Weigh for u32 {}

impl Weigh for i64 {}

impl Slot for i64 {
    fn is_vacant(&self) -> bool {
        *self == 0
    }
}

impl Weigh for Key {
    fn weight(&self) -> usize {
        self.heap_size()
    }
}

impl Weigh for Row {
    fn weight(&self) -> usize {
        self.heap_size() + BLOCK_OVERHEAD
    }
}

impl Weigh for Error {
    fn weight(&self) -> usize {
        size_of_val(&**self) + self.message.len() + 2 * BLOCK_OVERHEAD
    }
}

impl<T: Weigh> Weigh for Option<T> {
    fn weight(&self) -> usize {
        self.as_ref().map_or(0, T::weight)
    }
}

impl<T: Weigh> Slot for Option<T> {
    fn is_vacant(&self) -> bool {
        self.is_none()
    }
}

impl<T: Weigh> Weigh for Box<T> {
    fn weight(&self) -> usize {
        size_of::<T>() + BLOCK_OVERHEAD + T::weight(self)
    }
}

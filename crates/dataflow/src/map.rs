//! The one container that operator state is made of.
//!
//! Most maps in a graph have a single entry (a story has one author, a count has one group), so that
//! case needs no allocation. A value can be changed only through [`Map::update`], which weighs it
//! before and after: the byte count of a tree of maps is right by construction, and costs O(1) to read.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use weir_types::{Error, HashMap, Key, Row};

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

/// A map that knows its weight and forgets vacant entries.
#[derive(Debug, Default)]
pub(crate) enum Map<K, V> {
    #[default]
    Empty,
    One(K, V),
    Many(Box<Table<K, V>>),
}

#[derive(Debug)]
pub(crate) struct Table<K, V> {
    entries: HashMap<K, V>,
    /// The weight of the keys and values.
    contents: usize,
}

impl<K: Eq + Hash + Clone + Weigh, V: Slot> Map<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        match self {
            Map::Empty => None,
            Map::One(only, value) => (only == key).then_some(value),
            Map::Many(table) => table.entries.get(key),
        }
    }

    /// For changes that leave the value's weight as it is, and the value not vacant.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self {
            Map::Empty => None,
            Map::One(only, value) => (only == key).then_some(value),
            Map::Many(table) => table.entries.get_mut(key),
        }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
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
        one.into_iter().chain(many.into_iter().flatten())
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
        one.into_iter().chain(many.into_iter().flatten())
    }

    /// Changes the value of `key`, which starts as the default if it is absent.
    pub fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> T {
        let result = match self {
            Map::One(only, value) if only == key => change(value),
            Map::Many(table) => table.update(key, change),
            _ => {
                let mut value = V::default();
                let result = change(&mut value);
                if !value.is_vacant() {
                    self.add_to_small(key.clone(), value);
                }
                return result;
            }
        };
        match self {
            Map::One(_, value) if value.is_vacant() => *self = Map::Empty,
            Map::Many(table) if table.entries.len() == 1 => {
                let (key, value) = table.entries.drain().next().expect("one entry");
                *self = Map::One(key, value);
            }
            _ => {}
        }
        result
    }

    fn add_to_small(&mut self, key: K, value: V) {
        *self = match std::mem::take(self) {
            Map::One(first_key, first) => {
                let entries = HashMap::from_iter([(first_key, first), (key, value)]);
                let contents = entries.iter().map(|(k, v)| k.weight() + v.weight()).sum();
                Map::Many(Box::new(Table { entries, contents }))
            }
            _ => Map::One(key, value),
        };
    }
}

impl<K: Eq + Hash + Clone + Weigh, V: Slot> Table<K, V> {
    fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> T {
        let mut entry = match self.entries.entry(key.clone()) {
            Entry::Occupied(entry) => {
                self.contents -= entry.key().weight() + entry.get().weight();
                entry
            }
            Entry::Vacant(entry) => entry.insert_entry(V::default()),
        };
        let result = change(entry.get_mut());
        if entry.get().is_vacant() {
            entry.remove();
            if self.entries.len() * 4 <= self.entries.capacity() {
                self.entries.shrink_to(self.entries.len() * 3 / 2);
            }
        } else {
            self.contents += entry.key().weight() + entry.get().weight();
        }
        result
    }
}

impl<K: Weigh, V: Weigh> Weigh for Map<K, V> {
    fn weight(&self) -> usize {
        match self {
            Map::Empty => 0,
            Map::One(key, value) => key.weight() + value.weight(),
            // Tables are taken to be half full. Charging for their true capacity would make a table
            // that has just doubled evict most of its keys before it gave any memory back.
            Map::Many(table) => {
                let slots = 2 * table.entries.len() * (size_of::<(K, V)>() + 1);
                size_of::<Table<K, V>>() + 2 * BLOCK_OVERHEAD + slots + table.contents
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

//! An ordered map whose clones share all that they have in common: a persistent B-tree.
//!
//! Many versions of the catalog are alive at once, in the stream's window, the store's history and
//! prepared statements. With these maps a version costs a few nodes for each entry that it changed.
//! A node's keys and values are cloned with it, so they should be cheap to clone.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A persistent map. It is iterated, compared and encoded just as a [`BTreeMap`] is.
#[derive(Clone, Debug)]
pub struct SharedMap<K: Ord, V>(OrdMap<K, V>);

impl<K: Ord + Clone, V: Clone + PartialEq> SharedMap<K, V> {
    /// Becomes equal to `wanted`, and goes on sharing the entries that are right already.
    pub fn assign(&mut self, wanted: BTreeMap<K, impl Into<V>>) {
        self.retain(|key| wanted.contains_key(key));
        for (key, value) in wanted {
            let value = value.into();
            if self.get(&key) != Some(&value) {
                self.insert(key, value);
            }
        }
    }

    /// Removes the keys that fail `test`.
    pub fn retain(&mut self, test: impl Fn(&K) -> bool) {
        for key in Vec::from_iter(self.keys().filter(|key| !test(key)).cloned()) {
            self.remove(&key);
        }
    }
}

impl<K: Ord, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self(OrdMap::new())
    }
}

impl<K: Ord, V> Deref for SharedMap<K, V> {
    type Target = OrdMap<K, V>;

    fn deref(&self) -> &OrdMap<K, V> {
        &self.0
    }
}

impl<K: Ord, V> DerefMut for SharedMap<K, V> {
    fn deref_mut(&mut self) -> &mut OrdMap<K, V> {
        &mut self.0
    }
}

impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for SharedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl<K: Ord, V: PartialEq> PartialEq for SharedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.ptr_eq(other) || self.iter().eq(other.iter())
    }
}

impl<K: Ord, V: Eq> Eq for SharedMap<K, V> {}

impl<K: Ord + Serialize, V: Serialize> Serialize for SharedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de, K, V> Deserialize<'de> for SharedMap<K, V>
where
    K: Ord + Clone + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::<K, V>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_version_reads_and_encodes_as_a_plain_map_would() {
        let (mut map, mut versions) = (SharedMap::<u32, u32>::default(), Vec::new());
        for round in 0..200 {
            // It grows to three levels and shrinks again, and loses other keys each time.
            let keys = (0..round % 100 * 80).filter(|key| key * 7919 % 101 > round % 13 * 8);
            let plain: BTreeMap<u32, u32> = keys.map(|key| (key, (key + round) / 50)).collect();
            map.assign(plain.clone());
            versions.push((map.clone(), plain));
        }
        for (map, plain) in versions {
            for from in (0..8200).step_by(397) {
                assert!(map.range(from..=from + 300).eq(plain.range(from..=from + 300)));
            }
            let bytes = postcard::to_stdvec(&plain).unwrap();
            assert_eq!(postcard::to_stdvec(&map).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<SharedMap<u32, u32>>(&bytes).unwrap(), map);
        }
    }
}

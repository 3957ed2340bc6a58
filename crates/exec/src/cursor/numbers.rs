//! Numbers keys in the order in which they are first seen, so that what is kept for each can lie in arrays.
//!
//! A large table is bound by misses of the processor's cache. So a short key, as of one integer, shares sixteen bytes with its
//! number, and the keys of a batch are looked up in a loop of their own, where those misses overlap.

use weir_types::{HashMap, Key};

/// The bytes of a key as one number, with its length in the top byte.
type Short = [u32; 3];

#[derive(Default)]
pub(super) struct Numbers {
    short: HashMap<Short, u32>,
    long: HashMap<Key, u32>,
    /// What the long keys point to.
    key_bytes: usize,
}

#[inline]
fn shortened(key: &Key) -> Option<Short> {
    let (bytes, mut whole) = (key.as_bytes(), 0_u128);
    (bytes.len() < size_of::<Short>()).then_some(())?;
    bytes.iter().for_each(|&byte| whole = whole << 8 | u128::from(byte));
    Some([whole as u32, (whole >> 32) as u32, (whole >> 64) as u32 | (bytes.len() as u32) << 24])
}

impl Numbers {
    #[inline]
    pub fn len(&self) -> usize {
        self.short.len() + self.long.len()
    }

    /// The number of each of `keys` that has one.
    pub fn get_all(&self, keys: &[Key]) -> Vec<Option<usize>> {
        let shorts = Vec::from_iter(keys.iter().map(shortened));
        let get = |(key, short): (&Key, &Option<Short>)| match short {
            Some(short) => self.short.get(short),
            None => self.long.get(key),
        };
        keys.iter().zip(&shorts).map(|it| get(it).map(|&number| number as usize)).collect()
    }

    /// The number of `key`, which is the next if it has none.
    #[inline]
    pub fn add(&mut self, key: Key) -> usize {
        let next = u32::try_from(self.len()).expect("memory bounds the keys");
        let number = match (shortened(&key), key.heap_size()) {
            (Some(short), _) => self.short.entry(short).or_insert(next),
            (None, bytes) => self.long.entry(key).or_insert_with(|| {
                self.key_bytes += bytes;
                next
            }),
        };
        *number as usize
    }

    /// Its memory. A table that is about to grow is there beside one of twice the size.
    #[inline]
    pub fn heap_size(&self) -> usize {
        fn of<K>(table: &HashMap<K, u32>) -> usize {
            (if table.len() == table.capacity() { 3 } else { 1 }) * table.capacity() / 7
                * 8
                * (size_of::<(K, u32)>() + 1)
        }
        of(&self.short) + of(&self.long) + self.key_bytes
    }
}

#[test]
fn keys_of_any_length_are_told_apart() {
    let keys = Vec::from_iter(
        (0..30).flat_map(|n| [vec![0; n], vec![255; n + 1]]).map(|it| Key::from_bytes(&it)),
    );
    let mut numbers = Numbers::default();
    assert!(keys.iter().chain(&keys).map(|key| numbers.add(key.clone())).eq((0..60).chain(0..60)));
    assert_eq!(numbers.get_all(&keys), Vec::from_iter((0..60).map(Some)));
}

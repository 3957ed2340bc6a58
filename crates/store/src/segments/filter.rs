//! A *filter* is a Bloom filter of the first columns of one shard of an index. See `journal/filters-of-keys.md`.
//!
//! It stands in for a segment that has no room, and answers only the lookups that find nothing. It has every key that has had a row
//! since it became resident, and no key ever leaves it. So a key too many costs a lookup at a replica, and a key too few is a wrong answer.

use bytes::Bytes;
use weir_planted::Bug;
use weir_types::{Digest, Position};

use super::KeyHash;

/// A new filter has so many bits for each key, and takes about 2 in 100 absent keys for present.
const BITS_PER_KEY: usize = 12;
/// The bits that a key sets, all in one word.
const PROBES: u32 = 5;
/// It is worn out with this share of its bits set, which takes twice its first keys. It then errs for 1 in 10.
const WORN_PERCENT: usize = 55;
const LEAST_WORDS: usize = 32;

/// The bits alone.
pub struct KeyBits {
    words: Box<[u64]>,
    ones: usize,
}

impl KeyBits {
    /// The memory that so many keys would take.
    pub fn bytes_for(keys: usize) -> usize {
        (keys * BITS_PER_KEY).div_ceil(64).max(LEAST_WORDS) * size_of::<u64>()
    }

    pub fn of(keys: &[Digest]) -> KeyBits {
        let words = vec![0; KeyBits::bytes_for(keys.len()) / size_of::<u64>()].into();
        let mut bits = KeyBits { words, ones: 0 };
        keys.iter().for_each(|&key| bits.add(key));
        bits
    }

    pub fn encode(&self) -> Bytes {
        self.words.iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    pub fn decode(bytes: &[u8]) -> Option<KeyBits> {
        let (words @ [_, ..], []) = bytes.as_chunks() else { return None };
        let words = Box::from_iter(words.iter().copied().map(u64::from_le_bytes));
        let ones = words.iter().map(|word: &u64| word.count_ones() as usize).sum();
        Some(KeyBits { words, ones })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// The word of a key, and its bits there. Workers copy each other's filters, so this is a part of the format.
    #[inline]
    fn place(&self, key: Digest) -> (usize, u64) {
        let hash = key.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let word = (u128::from(hash) * self.words.len() as u128) >> 64;
        // The low bits of a digest chose the shard.
        let bits = (0..PROBES).fold(0, |bits, nth| bits | 1 << (key.0 >> (16 + 6 * nth) & 63));
        (word as usize, bits)
    }

    pub fn add(&mut self, key: Digest) {
        let (word, bits) = self.place(key);
        self.ones += (bits & !self.words[word]).count_ones() as usize;
        self.words[word] |= bits;
    }

    #[inline]
    fn lacks(&self, key: Digest) -> bool {
        let (word, bits) = self.place(key);
        bits & !self.words[word] != 0
    }

    pub fn is_worn(&self) -> bool {
        100 * self.ones > WORN_PERCENT * 64 * self.words.len()
    }
}

/// A filter that is resident.
pub struct Filter {
    pub bits: KeyBits,
    /// Its name in the [table of changes](super::changes).
    pub number: u32,
    /// It may lack a key whose last row went before this.
    pub since: Position,
}

impl Filter {
    /// What stands for `key`, if that is sure to have had no rows `at` a position which the segments have reached.
    #[inline]
    pub fn absence(&self, key: Digest, at: Position) -> Option<KeyHash> {
        let is_covered = self.since <= at || Bug::ReadFilterBeforeItsStart.is_planted();
        (is_covered && self.bits.lacks(key)).then(|| KeyHash::of(self.number, key))
    }
}

#[test]
fn it_has_all_its_keys_and_few_others_until_it_is_worn() {
    let digest = |key: u32| Digest::of(&key.to_be_bytes());
    let in_shard = |keys: std::ops::Range<u32>| keys.map(digest).filter(|it| it.shard(16).0 == 3);
    let percent_wrong = |bits: &KeyBits| {
        let absent = || in_shard(1 << 30..(1 << 30) + 320_000);
        100 * absent().filter(|&key| !bits.lacks(key)).count() / absent().count()
    };
    let keys = Vec::from_iter(in_shard(0..320_000));
    let mut bits = KeyBits::decode(&KeyBits::of(&keys).encode()).unwrap();
    assert!(keys.iter().all(|&key| !bits.lacks(key)) && bits.bytes() < 2 * keys.len());
    assert!(percent_wrong(&bits) <= 2);
    in_shard(320_000..560_000).for_each(|key| bits.add(key));
    assert!(!bits.is_worn() && percent_wrong(&bits) <= 10);
    in_shard(560_000..700_000).for_each(|key| bits.add(key));
    assert!(bits.is_worn());
    assert!(KeyBits::decode(&[]).is_none() && KeyBits::decode(&[0; 9]).is_none());
}

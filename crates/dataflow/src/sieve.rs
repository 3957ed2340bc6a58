//! A filter in front of a set that is costly to search: a Bloom filter with all of an item's bits in
//! one word, so that asking touches one cache line. It never denies an item that it was given.

use crate::map::Weigh;

/// With this many to a word, about one stranger in seventy gets through.
const ITEMS_PER_WORD: usize = 6;

#[derive(Default)]
pub(crate) struct Sieve {
    words: Box<[u64]>,
    items: usize,
}

impl Sieve {
    pub fn with_capacity(items: usize) -> Sieve {
        Sieve { words: vec![0; items / ITEMS_PER_WORD + 1].into(), items: 0 }
    }

    pub fn capacity(&self) -> usize {
        self.words.len() * ITEMS_PER_WORD
    }

    /// Whether more items would make it let too much through.
    pub fn is_full(&self) -> bool {
        self.items >= self.capacity()
    }

    /// Adds an item, by its hash. The sieve must have some capacity.
    pub fn insert(&mut self, hash: u32) {
        self.items += usize::from(!self.may_contain(hash));
        self.words[self.word(hash)] |= bits(hash);
    }

    pub fn may_contain(&self, hash: u32) -> bool {
        self.words.get(self.word(hash)).is_some_and(|word| word & bits(hash) == bits(hash))
    }

    /// Hashes in order fill the words in order.
    fn word(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.words.len() as u64) >> 32) as usize
    }
}

fn bits(hash: u32) -> u64 {
    let spread = u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [58, 52, 46, 40].iter().fold(0, |bits, shift| bits | 1 << (spread >> shift & 63))
}

impl Weigh for Sieve {
    fn weight(&self) -> usize {
        size_of_val(&*self.words)
    }
}

/// A sieve for a set that cannot be read back. It grows by layers, to 6 MiB, and then clogs.
#[derive(Default)]
pub(crate) struct Layers(Vec<Sieve>);

impl Layers {
    const CAPACITIES: [usize; 4] = [1 << 10, 1 << 14, 1 << 18, 1 << 22];

    pub fn insert(&mut self, hash: u32) {
        if self.may_contain(hash) {
            return;
        }
        if self.0.last().is_none_or(Sieve::is_full) {
            self.0.extend(Self::CAPACITIES.get(self.0.len()).map(|&n| Sieve::with_capacity(n)));
        }
        self.0.last_mut().expect("there is a first layer").insert(hash);
    }

    pub fn may_contain(&self, hash: u32) -> bool {
        self.0.iter().any(|layer| layer.may_contain(hash))
    }
}

impl Weigh for Layers {
    fn weight(&self) -> usize {
        self.0.iter().map(Sieve::weight).sum()
    }
}

#[test]
fn every_member_gets_through_and_few_strangers() {
    use std::hash::BuildHasher;
    let hash = |n: u32| weir_types::FixedState::default().hash_one((n, "item")) as u32;
    let mut layers = Layers::default();
    (0..100_000).for_each(|n| layers.insert(hash(n)));
    assert!((0..100_000).all(|n| layers.may_contain(hash(n))));
    let strangers = (100_000..200_000).filter(|&n| layers.may_contain(hash(n))).count();
    assert!(strangers < 5000, "{strangers}");
}

//! Which keys are read often enough at this gateway to be worth holding here too.
//!
//! A count-min sketch whose counts halve as it fills, so it follows a hot set that moves. Its
//! mistakes cost a needless fill or a needless hop, never a wrong answer.

use parking_lot::Mutex;
use weir_types::{Key, ReaderId};

const COUNTERS: usize = 1 << 18;
/// Few enough, for that many counters, that collisions rarely make a cold key look hot.
const TOUCHES_PER_HALVING: usize = COUNTERS / 8;
/// A fill costs about as much as this many forwards.
const HOT: u8 = 8;

pub struct Heat(Mutex<Sketch>);

struct Sketch {
    counts: Vec<u8>,
    touches: usize,
}

impl Default for Heat {
    fn default() -> Self {
        Self(Mutex::new(Sketch { counts: vec![0; COUNTERS], touches: 0 }))
    }
}

impl Heat {
    /// Counts a read, and says whether its key is hot.
    pub fn touch(&self, reader: ReaderId, key: &Key) -> bool {
        let hash = hash(reader.0.into(), key.as_bytes());
        let sketch = &mut *self.0.lock();
        sketch.touches += 1;
        if sketch.touches.is_multiple_of(TOUCHES_PER_HALVING) {
            sketch.counts.iter_mut().for_each(|count| *count /= 2);
        }
        let counts = [hash, hash >> 32].map(|slot| {
            let count = &mut sketch.counts[slot as usize % COUNTERS];
            *count = count.saturating_add(1);
            *count
        });
        counts.iter().all(|&count| count >= HOT)
    }
}

/// A hash that is unrelated to the choice of shard and of home.
pub fn hash(seed: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, !seed)
}

#[cfg(test)]
mod tests {
    use weir_types::Value;

    use super::*;

    #[test]
    fn a_repeated_key_turns_hot_and_a_scan_does_not() {
        let heat = Heat::default();
        let touch = |n| heat.touch(ReaderId(1), &Key::of([Value::Int(n)]));
        assert_eq!((1..).find(|_| touch(-1)), Some(HOT));
        let mistaken = (0..1_000_000).filter(|&n| touch(n)).count();
        assert!(mistaken < 10_000, "{mistaken} keys of a scan looked hot");
        assert!(!touch(-1), "the key has cooled");
    }
}

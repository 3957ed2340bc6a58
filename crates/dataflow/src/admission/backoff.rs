//! Remembers the keys and the shapes that were followed in vain, so that they are tried more and more seldom.
//!
//! One that has been dropped before its reads paid for it is not admitted until its misses have cost as much as it lost. That
//! grows fourfold with each try in a row. So what is wasted on keys that are written more than they are read becomes a small part of
//! what their misses cost anyway, and one that has become popular is admitted after a few dozen misses at most.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::limits::{CACHE_BYTES_PER_BACKOFF, LEAST_BACKOFFS, MAX_BACKOFFS};

/// Each name has one slot, and takes it from any other. Threads may lose each other's counts.
pub struct Backoffs(Box<[AtomicU64]>);

#[derive(Clone, Copy, Default)]
struct Backoff {
    /// How often in a row it has been tried in vain, and what its misses have yet to cost.
    tries: u8,
    owed: u32,
}

/// A slot has these bits of its name's hash, above the tries and what is owed.
const TAG: u64 = u64::MAX << 40;

impl Backoffs {
    /// For a cache of so many `bytes`.
    pub fn new(bytes: usize) -> Backoffs {
        let slots = (bytes / CACHE_BYTES_PER_BACKOFF).max(LEAST_BACKOFFS);
        Backoffs((0..slots).map(|_| AtomicU64::new(0)).collect())
    }

    fn slot(&self, hash: u64) -> &AtomicU64 {
        &self.0[((u64::from(hash as u32) * self.0.len() as u64) >> 32) as usize]
    }

    fn get(&self, hash: u64) -> Backoff {
        let slot = self.slot(hash).load(Relaxed);
        let backoff = Backoff { tries: (slot >> 32) as u8, owed: slot as u32 };
        if slot & TAG == hash & TAG { backoff } else { Backoff::default() }
    }

    fn set(&self, hash: u64, Backoff { tries, owed }: Backoff) {
        self.slot(hash).store(hash & TAG | u64::from(tries) << 32 | u64::from(owed), Relaxed);
    }

    /// What the misses of the name with this `hash` have yet to cost.
    pub fn owed(&self, hash: u64) -> u64 {
        self.get(hash).owed.into()
    }

    /// Counts a miss with this `cost`. Says whether nothing more is owed.
    pub fn pay(&self, hash: u64, cost: u64) -> bool {
        let backoff = self.get(hash);
        let owed = u64::from(backoff.owed).saturating_sub(cost) as u32;
        if owed != backoff.owed {
            self.set(hash, Backoff { owed, ..backoff });
        }
        owed == 0
    }

    /// Has a name that it does not know owe so much, as if it had been tried in vain once. Says whether it was such a name.
    pub fn owe_at_first(&self, hash: u64, owed: u32) -> bool {
        let is_new = self.slot(hash).load(Relaxed) & TAG != hash & TAG;
        if is_new {
            self.set(hash, Backoff { tries: 1, owed });
        }
        is_new
    }

    /// Notes that it has been dropped, with this `loss` unless its reads had paid for it.
    pub fn note_dropped(&self, hash: u64, loss: Option<u64>) {
        let Backoff { tries, .. } = self.get(hash);
        match loss {
            Some(loss) => {
                let owed = (loss << (2 * tries)).try_into().unwrap_or(u32::MAX);
                self.set(hash, Backoff { tries: MAX_BACKOFFS.min(tries + 1), owed });
            }
            None => self.set(hash, Backoff::default()),
        }
    }
}

#[test]
fn a_key_that_never_pays_is_tried_ever_more_seldom_until_it_does() {
    let (backoffs, hash) = (Backoffs::new(0), u64::MAX / 7);
    let misses_after = |loss| {
        backoffs.note_dropped(hash, loss);
        (1..).find(|_| backoffs.pay(hash, 100)).unwrap()
    };
    assert_eq!([Some(100); 7].map(misses_after), [1, 4, 16, 64, 64, 64, 64]);
    assert_eq!([None, Some(100), Some(100)].map(misses_after), [1, 1, 4]);
}

//! A cache of bounded size that many threads share.
//!
//! It is divided into [sections](section) by a hash, each with its own lock and its own eviction. A large cache is far
//! out of the processor's, so whoever has several keys to look up should [prefetch](Cache::prefetch) them together.

mod section;
mod weigh;

use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use weir_types::{CACHE_LINE, prefetch, prefetch_to_write};

use self::section::Section;
pub use self::section::hash_of;
pub use self::weigh::Weigh;
use crate::limits::{MAX_SECTIONS, MIN_SECTION_BYTES};

/// Aligned, so that no two locks share a cache line.
#[repr(align(128))]
struct Locked<K, V>(Mutex<Section<K, V>>);

/// A map from `K` to `V` that evicts to stay within its size.
pub struct Cache<K, V> {
    sections: Box<[Locked<K, V>]>,
    /// The [layout](Section::layout) that each was last seen to have. It is only for prefetching, so it may be wrong.
    layouts: Box<[[AtomicUsize; 2]]>,
}

impl<K: Weigh + Hash + Eq, V: Weigh> Cache<K, V> {
    /// A cache that will never be given more than `bytes`.
    pub fn new(bytes: usize) -> Self {
        let count = (bytes / MIN_SECTION_BYTES / 8).clamp(1, MAX_SECTIONS);
        Cache {
            sections: (0..count).map(|_| Locked(Mutex::new(Section::new(bytes / count)))).collect(),
            layouts: (0..count).map(|_| Default::default()).collect(),
        }
    }

    #[inline]
    fn number_of(&self, hash: u64) -> usize {
        ((hash >> 48) as usize * self.sections.len()) >> 16
    }

    /// The section that has `key`, if any has.
    #[inline]
    pub fn section(&self, key: &(impl Hash + ?Sized)) -> MutexGuard<'_, Section<K, V>> {
        self.section_of(hash_of(key))
    }

    /// Likewise for the key with this [hash](hash_of).
    #[inline]
    pub fn section_of(&self, hash: u64) -> MutexGuard<'_, Section<K, V>> {
        self.sections[self.number_of(hash)].0.lock()
    }

    /// Starts to load the entries with these hashes, and what they point to. It waits for memory once in all, and
    /// for no lock. More than about a hundred would push each other out of the processor's cache.
    pub fn prefetch(&self, hashes: &[u64]) {
        for &hash in hashes {
            let number = self.number_of(hash);
            let [start, count] = &self.layouts[number];
            let (start, count) = (start.load(Relaxed), count.load(Relaxed));
            let slot = start
                + (hash as u32 as usize & count.saturating_sub(1)) * Section::<K, V>::SLOT_BYTES;
            prefetch(slot);
            prefetch(slot + CACHE_LINE / 2);
            prefetch_to_write(std::ptr::from_ref(&self.sections[number]).addr());
        }
        for &hash in hashes {
            let number = self.number_of(hash);
            let Some(section) = self.sections[number].0.try_lock() else { continue };
            section.prefetch(hash);
            let (start, count) = section.layout();
            for (seen, now) in self.layouts[number].iter().zip([start, count]) {
                if seen.load(Relaxed) != now {
                    seen.store(now, Relaxed);
                }
            }
        }
    }

    /// The section with this number, if there are so many.
    pub fn nth_section(&self, number: usize) -> Option<MutexGuard<'_, Section<K, V>>> {
        Some(self.sections.get(number)?.0.lock())
    }

    /// Each section in turn.
    pub fn sections(&self) -> impl Iterator<Item = MutexGuard<'_, Section<K, V>>> {
        self.sections.iter().map(|locked| locked.0.lock())
    }

    /// Evicts down to `bytes` if need be, and lets it grow to that. Gives its entries and their bytes.
    pub async fn resize(&self, bytes: usize) -> (usize, usize) {
        let (each, mut entries, mut held) = (bytes / self.sections.len(), 0, 0);
        for Locked(section) in &self.sections {
            loop {
                {
                    let mut section = section.lock();
                    // A little at a time, since reads wait for the lock.
                    let next = each.max(section.weight().saturating_sub(MIN_SECTION_BYTES));
                    section.set_capacity(next);
                    if next == each && section.weight() <= each {
                        (entries, held) = (entries + section.len(), held + section.weight());
                        break;
                    }
                }
                tokio::task::yield_now().await;
            }
        }
        (entries, held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::REPRIEVES;

    struct Useful(std::cell::Cell<u8>);

    impl Weigh for Useful {
        fn heap_size(&self) -> usize {
            1000
        }

        fn take_use(&self) -> bool {
            self.0.replace(self.0.get().saturating_sub(1)) > 0
        }
    }

    #[test]
    fn a_cache_shrinks_though_all_its_entries_have_been_of_use() {
        let cache = Cache::new(8 * MIN_SECTION_BYTES);
        for number in 0..4000_u32 {
            let name = Box::<[u8]>::from(number.to_le_bytes());
            cache.section(&name).insert(name, Useful(REPRIEVES.into()));
        }
        let mut resize = std::pin::pin!(cache.resize(MIN_SECTION_BYTES));
        let sizes = (0..100).find_map(|_| futures::FutureExt::now_or_never(&mut resize));
        assert!(sizes.is_some_and(|(_, bytes)| bytes <= MIN_SECTION_BYTES), "{sizes:?}");
    }
}

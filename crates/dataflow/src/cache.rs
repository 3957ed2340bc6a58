//! A cache of bounded size that many threads share.
//!
//! It is divided into sections by a hash, each with its own lock and its own eviction. That is a variant
//! of CLOCK-Pro, so what is read once does not push out what is read often.

use std::hash::{BuildHasher, Hash};

use parking_lot::{Mutex, MutexGuard};
use weir_types::FixedState;

use crate::limits::{ENTRY_BYTES, MAX_SECTIONS, MIN_SECTION_BYTES};

/// Something that knows how many bytes it points to.
pub trait Weigh {
    /// Those bytes.
    fn heap_size(&self) -> usize;

    /// Whether it has lately been of use without being looked up. Asking uses that up.
    fn take_use(&self) -> bool {
        false
    }
}

impl Weigh for Box<[u8]> {
    fn heap_size(&self) -> usize {
        self.len()
    }
}

/// How entries are weighed, and which are passed over when one must go.
#[derive(Clone)]
pub struct Policy;

impl<K, V: Weigh> quick_cache::Lifecycle<K, V> for Policy {
    type RequestState = ();

    fn is_pinned(&self, _: &K, value: &V) -> bool {
        value.take_use()
    }
}

impl<K: Weigh, V: Weigh> quick_cache::Weighter<K, V> for Policy {
    fn weight(&self, key: &K, value: &V) -> u64 {
        (ENTRY_BYTES + key.heap_size() + value.heap_size()) as u64
    }
}

pub type Section<K, V> = quick_cache::unsync::Cache<K, V, Policy, FixedState, Policy>;

/// Aligned, so that no two locks share a cache line.
#[repr(align(128))]
struct Locked<K, V>(Mutex<Section<K, V>>);

/// A map from `K` to `V` that evicts to stay within its size.
pub struct Cache<K, V>(Box<[Locked<K, V>]>);

impl<K: Weigh + Hash + Eq, V: Weigh> Cache<K, V> {
    /// A cache that will never be given more than `bytes`.
    pub fn new(bytes: usize) -> Self {
        let count = (bytes / MIN_SECTION_BYTES / 8).clamp(1, MAX_SECTIONS);
        let section =
            |_| Section::with((bytes / count) as u64, Policy, FixedState::default(), Policy);
        Cache((0..count).map(section).map(Mutex::new).map(Locked).collect())
    }

    /// The section that has `key`, if any has.
    pub fn section(&self, key: &(impl Hash + ?Sized)) -> MutexGuard<'_, Section<K, V>> {
        // A section's own table goes by the lowest and the highest bits.
        let hash = FixedState::default().hash_one(key) >> 32;
        self.0[((hash & 0xffff) as usize * self.0.len()) >> 16].0.lock()
    }

    /// Each section in turn.
    pub fn sections(&self) -> impl Iterator<Item = MutexGuard<'_, Section<K, V>>> {
        self.0.iter().map(|locked| locked.0.lock())
    }

    /// Evicts down to `bytes` if need be, and lets it grow to that. Gives its entries and their bytes.
    pub async fn resize(&self, bytes: usize) -> (usize, usize) {
        let (each, mut entries, mut held) = ((bytes / self.0.len()) as u64, 0, 0);
        for Locked(section) in &self.0 {
            loop {
                {
                    let mut section = section.lock();
                    // A little at a time, since reads wait for the lock.
                    let next = each.max(section.weight().saturating_sub(MIN_SECTION_BYTES as u64));
                    // An earlier try may have evicted nothing, if every entry had lately been of use.
                    if next != section.capacity() || next < section.weight() {
                        section.set_capacity(next);
                    }
                    if next == each {
                        (entries, held) =
                            (entries + section.len(), held + section.weight() as usize);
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

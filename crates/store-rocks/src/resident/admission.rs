//! Decides what a read that has found a gap makes resident. See `journal/cold-reads.md`.
//!
//! To load the neighbours of a key costs several lookups. That pays only if most rows will be resident in the end. In a
//! store that is larger than memory it would also take the room of the kernel's cache, which holds rows more densely.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicUsize};

/// One missed key is remembered for so many bytes of room.
const ROOM_PER_MISS: usize = 2 << 10;
/// About how many times as large rows are in chunks as in files.
const EXPANSION: usize = 2;

/// What a read is to make resident.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// The keys that it asks for.
    Asked,
    /// Those, and their neighbours.
    Around,
}

#[derive(Default)]
pub struct Admission {
    pub limit_bytes: AtomicUsize,
    /// The size of the database's files.
    pub stored_bytes: AtomicUsize,
    /// Whether a key that deserved room has found none.
    pub has_refused: AtomicBool,
    /// Some bits of the hash of each key that has lately missed, at a place that other bits choose.
    missed: OnceLock<Box<[AtomicU16]>>,
}

impl Admission {
    /// For a lookup of `key`, while `bytes` are resident.
    pub fn of_lookup(&self, key: &[u8], bytes: usize) -> Option<Extent> {
        let limit = self.limit_bytes.load(Relaxed);
        if self.could_hold_most() && bytes < limit / 4 * 3 {
            return Some(Extent::Around);
        }
        if limit == 0 || bytes >= limit / 8 && !self.has_missed_before(key, limit) {
            return None;
        }
        if bytes >= limit && !self.has_refused.load(Relaxed) {
            self.has_refused.store(true, Relaxed);
        }
        (bytes < limit).then_some(Extent::Asked)
    }

    /// For a read of more than one list, which is no sign that its rows will be wanted again.
    pub fn of_scan(&self, bytes: usize) -> Option<Extent> {
        let room = self.limit_bytes.load(Relaxed) / if self.could_hold_most() { 2 } else { 8 };
        (bytes < room).then_some(Extent::Around)
    }

    /// Whether rows that nobody has asked for are worth loading.
    pub fn invites_preloading(&self, bytes: usize) -> bool {
        self.could_hold_most() && self.of_scan(bytes).is_some()
    }

    /// Whether the rows in use may not all fit, while `bytes` are resident.
    pub fn is_short_of_room(&self, bytes: usize) -> bool {
        self.stored_bytes.load(Relaxed).max(2 * bytes) >= self.limit_bytes.load(Relaxed)
    }

    fn could_hold_most(&self) -> bool {
        EXPANSION * self.stored_bytes.load(Relaxed) <= self.limit_bytes.load(Relaxed)
    }

    fn has_missed_before(&self, key: &[u8], limit: usize) -> bool {
        let missed =
            self.missed.get_or_init(|| (0..=limit / ROOM_PER_MISS).map(|_| 0.into()).collect());
        let hash = xxhash_rust::xxh3::xxh3_64(key);
        missed[(hash >> u16::BITS) as usize % missed.len()].swap(hash as u16, Relaxed)
            == hash as u16
    }
}

#[test]
fn a_store_beyond_memory_keeps_only_what_is_asked_for_twice() {
    const ROOM: usize = 1 << 20;
    let admission = Admission { limit_bytes: ROOM.into(), ..Admission::default() };
    assert_eq!(admission.of_lookup(b"a", ROOM / 2), Some(Extent::Around));
    admission.stored_bytes.store(10 * ROOM, Relaxed);
    assert_eq!(admission.of_lookup(b"a", 0), Some(Extent::Asked));
    assert_eq!(admission.of_scan(ROOM / 4), None);
    assert_eq!([(); 2].map(|()| admission.of_lookup(b"a", ROOM / 2)), [None, Some(Extent::Asked)]);
    assert!(admission.of_lookup(b"b", ROOM).is_none() && !admission.has_refused.load(Relaxed));
    assert!(admission.of_lookup(b"b", ROOM).is_none() && admission.has_refused.load(Relaxed));
}

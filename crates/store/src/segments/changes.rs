//! The *table of changes*: the last position at which each key of a resident segment changed, for as many keys as fit.
//!
//! With it, whoever has read a key can tell later that it is still the same, though nothing was kept for that key. A key has
//! a *set* of one cache line. To make room, a set forgets its oldest change, and raises its floor to that.
//!
//! There is one writer, and readers take no lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use weir_planted::Bug;
use weir_types::{Digest, Position, prefetch_to_write, prefetch_value};

const WAYS: usize = 7;
const NUMBER_BITS: u32 = 20;
/// How many segments can be resident.
pub const MAX_SEGMENTS: usize = 1 << NUMBER_BITS;
/// How many positions a table can tell apart.
const SPAN: u64 = u32::MAX as u64;

/// Stands for the rows of a resident segment that have one value in their first column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub(super) fn of(number: u32, digest: Digest) -> KeyHash {
        KeyHash(u64::from(number) << (64 - NUMBER_BITS) | digest.0 >> NUMBER_BITS)
    }

    /// That of its segment.
    #[inline]
    pub(super) fn number(self) -> usize {
        (self.0 >> (64 - NUMBER_BITS)) as usize
    }
}

/// Positions are counted from the table's `since`. A way has some bits of a key above one, or else is zero.
#[derive(Default)]
#[repr(align(64))]
struct Set {
    ways: [AtomicU64; WAYS],
    floor: AtomicU64,
}

/// The memory of a [`Table`], which takes a while to clear.
pub struct Sets(Box<[Set]>);

impl Sets {
    pub fn within(bytes: usize) -> Sets {
        Sets((0..Self::bytes_within(bytes) / size_of::<Set>()).map(|_| Set::default()).collect())
    }

    /// What those take.
    pub fn bytes_within(bytes: usize) -> usize {
        (bytes / size_of::<Set>()).max(1) * size_of::<Set>()
    }
}

/// The changes after one position.
pub struct Table {
    sets: Sets,
    pub since: Position,
    /// How many it has forgotten.
    forgotten: AtomicUsize,
}

/// The table that is being written, and the one that it has replaced.
pub struct Changes {
    pub latest: Arc<Table>,
    pub earlier: Option<Arc<Table>>,
}

impl Table {
    pub fn new(sets: Sets, since: Position) -> Arc<Table> {
        Arc::new(Table { sets, since, forgotten: AtomicUsize::new(0) })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sets.0)
    }

    /// Whether it has forgotten a fair part of what it holds.
    pub fn is_crowded(&self) -> bool {
        self.forgotten.load(Relaxed) > self.sets.0.len()
    }

    /// Whether it should be replaced before it runs out of positions.
    pub fn is_old_at(&self, position: Position) -> bool {
        position.0 - self.since.0 > SPAN / 2
    }

    #[inline]
    fn set(&self, key: KeyHash) -> &Set {
        let hash = key.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &self.sets.0[((u128::from(hash) * self.sets.0.len() as u128) >> 64) as usize]
    }

    /// Starts to load what [`record`](Self::record) will write.
    #[inline]
    pub fn prefetch(&self, key: KeyHash) {
        prefetch_to_write(std::ptr::from_ref(self.set(key)).addr());
    }

    pub fn record(&self, key: KeyHash, position: Position) {
        let (Set { ways, floor }, offset) = (self.set(key), position.0 - self.since.0);
        if offset > SPAN {
            return floor.store(offset, Release);
        }
        let tag = key.0 << 32;
        let way = ways.iter().find(|way| way.load(Relaxed) & !SPAN == tag).unwrap_or_else(|| {
            let oldest =
                ways.iter().min_by_key(|way| way.load(Relaxed) & SPAN).expect("it has ways");
            let forgotten = oldest.load(Relaxed) & SPAN;
            if forgotten > 0 && !Bug::ForgetChangeWithoutFloor.is_planted() {
                floor.store(forgotten, Relaxed);
                self.forgotten.store(self.forgotten.load(Relaxed) + 1, Relaxed);
            }
            oldest
        });
        // Whoever sees the way taken sees the floor too.
        way.store(tag | offset, Release);
    }

    /// The last position at which any of `keys` may have changed, of the changes that it has been told and those before its time.
    pub fn last_change(&self, keys: &[KeyHash]) -> Position {
        keys.iter().for_each(|&key| prefetch_value(self.set(key)));
        let offset = |&key: &KeyHash| {
            let Set { ways, floor } = self.set(key);
            let own = |way: u64| if way & !SPAN == key.0 << 32 { way & SPAN } else { 0 };
            ways.iter()
                .fold(0, |last, way| last.max(own(way.load(Acquire))))
                .max(floor.load(Acquire))
        };
        Position(self.since.0 + keys.iter().map(offset).max().unwrap_or(0))
    }

    /// Whether it is sure that none of `keys` has changed after `since`, of the changes that it has been told.
    #[inline]
    fn spares(&self, keys: &[KeyHash], since: Position) -> bool {
        let offset = since.0.saturating_sub(self.since.0);
        keys.iter().for_each(|&key| prefetch_value(self.set(key)));
        keys.iter().all(|&key| {
            let Set { ways, floor } = self.set(key);
            let is_later = |way: u64| way & !SPAN == key.0 << 32 && way & SPAN > offset;
            !ways.iter().fold(false, |any, way| any | is_later(way.load(Acquire)))
                && floor.load(Acquire) <= offset
        })
    }
}

impl Changes {
    /// Whether it is sure that none of `keys` has changed after `since`, in the time that its segment was resident.
    #[inline]
    pub fn spares(&self, keys: &[KeyHash], since: Position) -> bool {
        let earlier = || self.earlier.as_ref().filter(|table| table.since <= since);
        (self.latest.since <= since || earlier().is_some_and(|table| table.spares(keys, since)))
            && self.latest.spares(keys, since)
    }

    pub fn bytes(&self) -> usize {
        self.latest.bytes() + self.earlier.as_ref().map_or(0, |table| table.bytes())
    }
}

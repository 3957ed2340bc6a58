//! The rows that can be read without waiting: in place, from the store's [segments](weir_store::Segments), or from cells.
//!
//! A resident row has no cell. It costs nothing to make or to follow, and whoever has read it keeps only its key's hash.
//! Nor has a group that is resident, or that can be added up on the spot from a short resident list.
//! The exception is a long list that is read often: its cell spares decoding it, and outlasts changes below its head.
//!
//! Both give rows at exactly the position that is asked for, or nothing. So the choice between them is only one of cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use smallvec::SmallVec;
use weir_plan::{Heads, Lent, Prefix, Range};
use weir_store::{KeyHash, Resident, Segments, Shards};
use weir_types::{BorrowedRows, Key, Position, fuel};

use crate::cache::hash_of;
use crate::cells::{Cells, Dependency, Version};
use crate::limits::{
    HOT_LIST_READS, LONG_LIST_ROWS, PREFETCHED_CELLS, RESIDENT_KEY_FUEL, RESIDENT_ROW_FUEL,
    TALLIED_LISTS,
};

/// So many keys go together from one way of reading to the next.
const CHUNK: usize = u64::BITS as usize;

/// What tells for how long some rows stay true.
#[derive(Clone, Copy)]
pub enum Ground {
    /// They are a version of a cell, which began at `since`. It has no `dependency` if it has ended.
    #[expect(missing_docs, reason = "the variant says what they are")]
    Cell { since: Position, dependency: Option<Dependency> },
    /// They are resident, and last until the table of changes has this key.
    Resident(KeyHash),
}

impl<P> Version<P> {
    /// What tells for how long it stays true.
    #[inline]
    pub fn ground(&self) -> Ground {
        Ground::Cell { since: self.since, dependency: self.dependency }
    }
}

/// The cells and the segments of one worker, read as one.
pub struct AtHand {
    pub(crate) cells: Arc<Cells>,
    shards: Shards,
    /// The long lists that have lately been decoded: a part of the hash of each, and how often. One takes the slot of any
    /// other, which is how they are forgotten. Threads may lose each other's counts.
    long_lists: Box<[AtomicU16]>,
}

impl AtHand {
    pub(crate) fn new(cells: Arc<Cells>, shards: Shards) -> AtHand {
        AtHand { cells, shards, long_lists: (0..TALLIED_LISTS).map(|_| 0.into()).collect() }
    }

    #[inline]
    fn segments(&self) -> &Segments {
        self.shards.segments()
    }

    /// Starts to load the first few `heads` from memory.
    pub fn prefetch(&self, heads: Heads) {
        match heads.keys.first().is_some_and(|key| self.segments().has(heads.index, key)) {
            true => self.segments().prefetch(heads),
            false => self.cells.prefetch(heads),
        }
    }

    /// The first rows of `range` as they are `at` a position, if they are at hand.
    #[inline]
    pub fn get(&self, range: &Range, at: Position) -> Option<(Prefix, Ground)> {
        let Some(heads) = range.as_heads() else {
            let (page, key) = self.segments().range(range, at)?;
            fuel::count(RESIDENT_KEY_FUEL + RESIDENT_ROW_FUEL * page.rows.len() as u64);
            return Some((page, Ground::Resident(key)));
        };
        let mut found = None;
        self.lend(heads, at, |_, head, ground| found = Some((head.kept(), ground)));
        found
    }

    /// Likewise, from cells alone.
    #[inline]
    pub fn get_cached(&self, range: &Range, at: Position) -> Option<(Prefix, Ground)> {
        let version = self.cells.get(range, at)?;
        let ground = version.ground();
        Some((version.prefix, ground))
    }

    /// Shows `take` each of `heads` that is at hand, as it is `at` a position, with its number. They come in any order.
    #[inline]
    pub fn lend(&self, heads: Heads, at: Position, mut take: impl FnMut(usize, Lent, Ground)) {
        let ways = match heads.rows >= LONG_LIST_ROWS {
            true => [Self::lend_cached, Self::lend_resident, Self::lend_computed],
            false => [Self::lend_resident, Self::lend_cached, Self::lend_computed],
        };
        for (start, keys) in (0..).step_by(CHUNK).zip(heads.keys.chunks(CHUNK)) {
            // A bit for each key that has not been lent.
            let all = u64::MAX >> (CHUNK - keys.len());
            let mut open = all;
            for way in ways {
                if open == all {
                    way(self, Heads { keys, ..heads }, at, &mut |nth, head, ground| {
                        open ^= 1 << nth;
                        take(start + nth, head, ground);
                    });
                } else if open != 0 {
                    let rest = SmallVec::<[u8; CHUNK]>::from_iter(
                        (0..CHUNK as u8).filter(|nth| open >> nth & 1 == 1),
                    );
                    let keys = rest.iter().map(|&nth| keys[usize::from(nth)].clone());
                    let keys = SmallVec::<[Key; PREFETCHED_CELLS]>::from_iter(keys);
                    way(self, Heads { keys: &keys, ..heads }, at, &mut |nth, head, ground| {
                        open ^= 1 << rest[nth];
                        take(start + usize::from(rest[nth]), head, ground);
                    });
                }
            }
        }
    }

    /// Like [`lend`](Self::lend), from cells alone. A watch needs those, since only a cell tells when it changes.
    pub fn lend_cached(
        &self,
        heads: Heads,
        at: Position,
        take: &mut dyn FnMut(usize, Lent, Ground),
    ) {
        self.cells
            .lend(heads, at, |nth, version| take(nth, version.prefix.lent(), version.ground()));
    }

    /// Likewise from segments alone.
    fn lend_resident(&self, heads: Heads, at: Position, take: &mut dyn FnMut(usize, Lent, Ground)) {
        self.segments().lend(Heads { rows: heads.first_rows, ..heads }, at, |nth, resident| {
            let decoded = if heads.first_rows == heads.rows { resident.len } else { 0 };
            self.unless_hot(resident, decoded)
                .inspect(|&head| take(nth, head, Ground::Resident(resident.key)));
        });
    }

    /// Likewise, the groups that can be added up on the spot from resident rows.
    fn lend_computed(&self, heads: Heads, at: Position, take: &mut dyn FnMut(usize, Lent, Ground)) {
        self.segments().compute(heads, at, |nth, resident, decoded| {
            self.unless_hot(resident, decoded as usize)
                .inspect(|&head| take(nth, head, Ground::Resident(resident.key)));
        });
    }

    /// The rows of a key for which so many have been `decoded`, unless it has earned a cell. Its reader's fetch will then make that.
    #[inline]
    fn unless_hot<'a>(&self, resident: Resident<'a>, decoded: usize) -> Option<Lent<'a>> {
        let Resident { rows, len, is_complete, key, .. } = resident;
        fuel::count(RESIDENT_KEY_FUEL + RESIDENT_ROW_FUEL * decoded.max(len) as u64);
        (decoded < LONG_LIST_ROWS || !self.is_hot(key))
            .then(|| Lent { rows: BorrowedRows::new(rows, len), is_complete })
    }

    /// Counts one more decoding of a long list, and says whether it has lately had enough to earn a cell.
    fn is_hot(&self, list: KeyHash) -> bool {
        const COUNT: u16 = 0xf;
        let hash = hash_of(&list);
        let (slot, mark) =
            (&self.long_lists[(hash >> 16) as usize % TALLIED_LISTS], hash as u16 & !COUNT);
        let old = slot.load(Relaxed);
        let count = if old & !COUNT == mark { old & COUNT } else { 0 };
        if count < HOT_LIST_READS {
            slot.store(mark | (count + 1), Relaxed);
        }
        count >= HOT_LIST_READS
    }
}

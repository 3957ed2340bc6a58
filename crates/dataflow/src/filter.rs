//! Tells, from the digest of a key's first column, that the key has no cell, or that it has not changed lately.
//!
//! Every worker sees every change, and has a use for few. So a changed row is first tested against a blocked
//! counting Bloom filter of the cells. All the shapes that look for one value of one table find their counters and
//! their trace in the same cache line.
//!
//! A change that is dropped leaves a trace, for the sake of a cell that is being fetched just then. The follower
//! leaves its trace and then reads the counters, and a new cell is counted and then looks for a trace. So at least
//! one of them sees the other.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64};

use weir_types::{Digest, Position, TableId, prefetch};

use crate::limits::{
    CACHE_BYTES_PER_FILTER_BYTE, DEAR_FILTER_SHARE, LEAST_FILTER_BYTES, MAX_FILTER_BYTES,
};
use crate::shape::Shape;

const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const LINE_COUNTERS: usize = 48;

#[repr(align(64))]
struct Line {
    /// A counter that reaches its greatest value stays there.
    counters: [AtomicU8; LINE_COUNTERS],
    /// The last position at which any of the keys that share each has changed.
    traces: [AtomicU64; 2],
}

/// The lines for most shapes, and those for the shapes that are [dear](Shape::is_dear). Those have few cells, and so
/// are spared the false positives of the others.
pub struct Filter([Box<[Line]>; 2]);

impl Filter {
    /// One for a cache of so many `bytes`.
    pub fn new(bytes: usize) -> Filter {
        let bytes =
            (bytes / CACHE_BYTES_PER_FILTER_BYTE).clamp(LEAST_FILTER_BYTES, MAX_FILTER_BYTES);
        let line =
            |_| Line { counters: std::array::from_fn(|_| 0.into()), traces: Default::default() };
        let dear = bytes / DEAR_FILTER_SHARE;
        Filter([bytes - dear, dear].map(|bytes| (0..bytes / size_of::<Line>()).map(line).collect()))
    }

    /// The line of a value, and which of its traces.
    #[inline]
    fn line(&self, family: TableId, is_dear: bool, Digest(digest): Digest) -> (&Line, usize) {
        let (lines, hash) =
            (&self.0[usize::from(is_dear)], (digest ^ u64::from(family.0)).wrapping_mul(SPREAD));
        (&lines[(((hash >> 32) * lines.len() as u64) >> 32) as usize], (hash >> 31) as usize % 2)
    }

    #[inline]
    fn places(&self, shape: &Shape, digest: Digest) -> ([&AtomicU8; 2], &AtomicU64) {
        let (Line { counters, traces }, trace) = self.line(shape.family, shape.is_dear, digest);
        let name =
            (u64::from(shape.index.0) << 16) ^ (shape.columns << 2 | shape.part as usize) as u64;
        let hash = (digest.0 ^ name).wrapping_mul(SPREAD);
        let counter =
            |shift: u32| &counters[(usize::from((hash >> shift) as u16) * LINE_COUNTERS) >> 16];
        ([counter(48), counter(32)], &traces[trace])
    }

    /// Starts to load the lines in which some values of a `table` will be looked for.
    pub fn prefetch(&self, table: TableId, digests: &[Digest]) {
        for &digest in digests {
            prefetch(std::ptr::from_ref(self.line(table, false, digest).0).addr());
        }
    }

    /// Counts a cell, or anything else that wants the changes of a key.
    pub fn add(&self, shape: &Shape, digest: Digest) {
        for counter in self.places(shape, digest).0 {
            let _ = counter.fetch_update(SeqCst, SeqCst, |count| count.checked_add(1));
        }
    }

    /// Undoes [`add`](Self::add).
    pub fn remove(&self, shape: &Shape, digest: Digest) {
        for counter in self.places(shape, digest).0 {
            let _ = counter.fetch_update(Relaxed, Relaxed, |n| (n < u8::MAX).then(|| n - 1));
        }
    }

    /// Notes that a key has changed `at` a position, and says whether anything may want that.
    #[inline]
    pub fn test(&self, shape: &Shape, digest: Digest, at: Position) -> bool {
        let ([first, second], trace) = self.places(shape, digest);
        if trace.load(SeqCst) < at.0 {
            trace.fetch_max(at.0, SeqCst);
        }
        first.load(SeqCst) > 0 && second.load(SeqCst) > 0
    }

    /// Whether a change to a key after `position` may have been tested already.
    pub fn may_have_changed(&self, shape: &Shape, digest: Digest, position: Position) -> bool {
        self.places(shape, digest).1.load(SeqCst) > position.0
    }
}

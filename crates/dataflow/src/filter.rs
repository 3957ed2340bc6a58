//! Tells, from the digest of a key's first column, that the key has no cell, or that it has not changed lately.
//!
//! Every worker sees every change, and has a use for few. So a changed row is first tested against a blocked
//! counting Bloom filter of the cells. All the shapes that look for one value of one table find their counters in
//! the same cache line.
//!
//! A change that is dropped leaves a trace, for the sake of a cell that is being fetched just then. The follower
//! leaves its trace and then reads the counters, and a new cell is counted and then looks for a trace. So at least
//! one of them sees the other.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64};

use weir_types::{Digest, Position};

use crate::limits::{CACHE_BYTES_PER_COUNTER, MAX_FILTER_BYTES, MAX_TRACES};
use crate::shape::Shape;

const LINE_BYTES: usize = 64;

#[repr(align(64))]
struct Line([AtomicU8; LINE_BYTES]);

pub struct Filter {
    /// A counter that reaches its greatest value stays there.
    lines: Box<[Line]>,
    /// The last position at which any of the keys that share each has changed.
    traces: Box<[AtomicU64]>,
}

impl Filter {
    /// One for a cache of so many `bytes`.
    pub fn new(bytes: usize) -> Filter {
        let counters = (bytes / CACHE_BYTES_PER_COUNTER).clamp(16 * LINE_BYTES, MAX_FILTER_BYTES);
        let line = |_| Line(std::array::from_fn(|_| AtomicU8::new(0)));
        Filter {
            lines: (0..counters / LINE_BYTES).map(line).collect(),
            traces: (0..MAX_TRACES.min(counters / 4)).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    #[inline]
    fn places(&self, shape: &Shape, Digest(digest): Digest) -> ([&AtomicU8; 2], &AtomicU64) {
        const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
        let of_family = (digest ^ u64::from(shape.family.0)).wrapping_mul(SPREAD);
        let scaled = |count: usize| (((of_family >> 32) * count as u64) >> 32) as usize;
        let name =
            (u64::from(shape.index.0) << 16) ^ (shape.columns << 2 | shape.part as usize) as u64;
        let of_shape = ((digest ^ name).wrapping_mul(SPREAD) >> 52) as usize;
        let Line(line) = &self.lines[scaled(self.lines.len())];
        let counters = [&line[of_shape % LINE_BYTES], &line[of_shape / LINE_BYTES]];
        (counters, &self.traces[scaled(self.traces.len())])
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

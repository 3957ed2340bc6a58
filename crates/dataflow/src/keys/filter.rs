//! Tells, from the digest of a key's first column, that the key has no cell, or that it has not changed lately.
//!
//! Every worker sees every change, and has a use for few. So a changed row is first tested against a blocked
//! counting Bloom filter of the cells. All the shapes that look for one value of one table find their counters and
//! their trace in the same cache line. The cells of materializations are also counted for that whole *family*, so that one test
//! refuses a value for all their operators.
//!
//! A change that is dropped leaves a trace, for the sake of a cell that is being fetched just then. The follower
//! leaves its trace and then reads the counters, and a new cell is counted and then looks for a trace. So at least
//! one of them sees the other.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64};

use weir_planted::Bug;
use weir_types::{Digest, IndexId, Position, TableId, prefetch};

use crate::limits::{
    CACHE_BYTES_PER_FILTER_BYTE, DEAR_FILTER_SHARE, LEAST_FILTER_BYTES, MAX_FILTER_BYTES,
};
use crate::planted;

const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const LINE_COUNTERS: usize = 48;
const NULL_LINES: usize = 64;
/// Marks the name of a materialization's shape, and that of a whole family.
const DERIVED: u64 = 1 << 63;
const WHOLE: u64 = 1 << 62;

/// All that the filter needs to know of a [shape](crate::keys::Shape).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Probe {
    pub family: Family,
    name: u64,
}

/// The shapes that find a value in the same line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Family {
    /// The table that the first column of their keys comes from.
    pub table: TableId,
    pub is_dear: bool,
}

impl Probe {
    /// That of one of the shapes of `index`, which is told from the others by a number.
    pub fn new(family: Family, (index, is_derived): (IndexId, bool), number: usize) -> Probe {
        let name = (u64::from(index.0) << 16) ^ number as u64;
        Probe { family, name: if is_derived { name | DERIVED } else { name } }
    }

    /// The one that passes a value if that of any materialization's shape in its family does.
    pub fn of_family(self) -> Probe {
        let Family { table, is_dear } = self.family;
        Probe { name: WHOLE | u64::from(table.0) << 1 | u64::from(is_dear), ..self }
    }

    /// Those that a cell of its shape is counted for.
    pub fn counted(self) -> impl Iterator<Item = Probe> {
        [self].into_iter().chain((self.name & DERIVED != 0).then(|| self.of_family()))
    }

    #[inline]
    fn hash(self, Digest(digest): Digest) -> u64 {
        (digest ^ self.name).wrapping_mul(SPREAD)
    }

    /// A short hash of it and a digest.
    #[inline]
    pub fn fingerprint(self, digest: Digest) -> u32 {
        (self.hash(digest) >> 32) as u32
    }

    /// Those that a test which has refused a key with this `digest` may have left.
    pub fn fingerprints(self, digest: Digest) -> [u32; 2] {
        let family = if planted::has(Bug::OverlookTestOfFamily) { self } else { self.of_family() };
        [self, family].map(|probe| probe.fingerprint(digest))
    }
}

#[repr(align(64))]
struct Line {
    /// A counter that reaches its greatest value stays there.
    counters: [AtomicU8; LINE_COUNTERS],
    /// The last position at which any of the keys that share each has changed.
    traces: [AtomicU64; 2],
}

/// The lines for most shapes, and those for the shapes that are [dear](crate::keys::Shape::is_dear). Those have few cells, and so
/// are spared the false positives of the others. So is NULL, which every [path](crate::far) names.
pub struct Filter([Box<[Line]>; 3]);

impl Filter {
    /// One for a cache of so many `bytes`.
    pub fn new(bytes: usize) -> Filter {
        let bytes =
            (bytes / CACHE_BYTES_PER_FILTER_BYTE).clamp(LEAST_FILTER_BYTES, MAX_FILTER_BYTES);
        let line =
            |_| Line { counters: std::array::from_fn(|_| 0.into()), traces: Default::default() };
        let dear = bytes / DEAR_FILTER_SHARE;
        let sizes = [bytes - dear, dear, NULL_LINES * size_of::<Line>()];
        Filter(sizes.map(|bytes| (0..bytes / size_of::<Line>()).map(line).collect()))
    }

    /// The line of a value, and which of its traces.
    #[inline]
    fn line(&self, Family { table, is_dear }: Family, digest: Digest) -> (&Line, usize) {
        let lines = &self.0[if digest == Digest::NULL { 2 } else { usize::from(is_dear) }];
        let hash = (digest.0 ^ u64::from(table.0)).wrapping_mul(SPREAD);
        (&lines[(((hash >> 32) * lines.len() as u64) >> 32) as usize], (hash >> 31) as usize % 2)
    }

    #[inline]
    fn places(&self, probe: Probe, digest: Digest) -> ([&AtomicU8; 2], &AtomicU64) {
        let (Line { counters, traces }, trace) = self.line(probe.family, digest);
        let hash = probe.hash(digest);
        let counter =
            |shift: u32| &counters[(usize::from((hash >> shift) as u16) * LINE_COUNTERS) >> 16];
        ([counter(48), counter(32)], &traces[trace])
    }

    /// Starts to load the lines in which some values will be looked for.
    pub fn prefetch(&self, family: Family, digests: &[Digest]) {
        for &digest in digests {
            prefetch(std::ptr::from_ref(self.line(family, digest).0).addr());
        }
    }

    /// Counts a cell, or anything else that wants the changes of a key.
    pub fn add(&self, probe: Probe, digest: Digest) {
        for counter in probe.counted().flat_map(|it| self.places(it, digest).0) {
            let _ = counter.fetch_update(SeqCst, SeqCst, |count| count.checked_add(1));
        }
    }

    /// Undoes [`add`](Self::add).
    pub fn remove(&self, probe: Probe, digest: Digest) {
        for counter in probe.counted().flat_map(|it| self.places(it, digest).0) {
            let _ = counter.fetch_update(Relaxed, Relaxed, |n| (n < u8::MAX).then(|| n - 1));
        }
    }

    /// Notes that a key has changed `at` a position, and says whether anything may want that.
    #[inline]
    pub fn test(&self, probe: Probe, digest: Digest, at: Position) -> bool {
        let ([first, second], trace) = self.places(probe, digest);
        if trace.load(SeqCst) < at.0 {
            trace.fetch_max(at.0, SeqCst);
        }
        first.load(SeqCst) > 0 && second.load(SeqCst) > 0
    }

    /// Whether a change to a key after `position` may have been tested already.
    pub fn may_have_changed(&self, probe: Probe, digest: Digest, position: Position) -> bool {
        self.places(probe, digest).1.load(SeqCst) > position.0
    }
}

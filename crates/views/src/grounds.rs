//! What an answer rests on, and so the one test of whether it is still true.
//!
//! It rests on the versions of the cells that it has read, and on the keys of the resident rows. The follower moves the cells, and
//! the store its segments, each at its own pace. So an answer lasts only as far as both have come.

use weir_dataflow::{Dependency, Versions};
use weir_planted::Bug;
use weir_store::{KeyHash, Segments};
use weir_types::Position;

/// What one answer has read.
#[derive(Default)]
pub struct Grounds {
    pub versions: Box<[Dependency]>,
    pub keys: Box<[KeyHash]>,
}

/// What tells whether that has changed.
#[derive(Clone, Copy)]
pub struct Witnesses<'a> {
    pub versions: &'a Versions,
    pub segments: &'a Segments,
}

impl Grounds {
    /// The last position up to `reached` at which rows that were true at `known` are sure to be so too, unless they may have changed.
    #[inline]
    pub fn last_upto(
        &self,
        known: Position,
        reached: Position,
        witnesses: Witnesses,
    ) -> Option<Position> {
        let mut upto = witnesses.versions.true_upto(&self.versions, reached)?;
        if !self.keys.is_empty() && known < upto && !Bug::OverlookResidentRows.is_planted() {
            witnesses.segments.catch_up(upto);
            upto = upto.min(witnesses.segments.unchanged_upto(&self.keys, known)?);
        }
        Some(upto.max(known))
    }

    /// From where the resident rows that were read `at` a position have been the same. An answer that claimed no earlier position
    /// would raise its session's floor, past the answers to the reads that are pipelined behind it.
    #[inline]
    pub fn keys_since(&self, at: Position, witnesses: Witnesses) -> Position {
        if self.keys.is_empty() {
            Position(0)
        } else {
            witnesses.segments.unchanged_since(&self.keys, at)
        }
    }

    pub fn heap_size(&self) -> usize {
        size_of_val(&*self.versions) + size_of_val(&*self.keys)
    }
}

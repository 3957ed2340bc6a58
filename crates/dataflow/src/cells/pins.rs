//! The older positions at which cells are still being read.
//!
//! A cell keeps only its last few versions, and those that are true at a pinned position. So an operator
//! that is behind, or a long computation, finds even the busiest cells as they were where it is.
//! While reads are being filled at the positions at which they began, all the last few are pinned. Those are the *trail*.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use smallvec::SmallVec;
use weir_types::Position;

use crate::limits::{MAX_PINS, TRAILED_BATCH};

#[derive(Default)]
pub struct Pins {
    counts: Mutex<BTreeMap<Position, usize>>,
    /// How many positions the trail has.
    pub trail: AtomicU64,
}

/// Keeps the versions that cells have at a position, until it is dropped.
pub struct Pin(Arc<Pins>, Position);

impl Pins {
    pub fn pin(self: &Arc<Self>, position: Position) -> Pin {
        *self.counts.lock().entry(position).or_default() += 1;
        Pin(self.clone(), position)
    }

    /// The position that the cache has `reached`, with its trail, and the oldest of those that are pinned, in order.
    pub fn with(&self, reached: Position) -> SmallVec<[Position; 8]> {
        let recent = match self.trail.load(Relaxed) {
            0 => reached.0..=reached.0,
            trail => reached.0.saturating_sub(trail)..=reached.0 + TRAILED_BATCH,
        };
        let mut all = SmallVec::from_iter(self.counts.lock().keys().copied().take(MAX_PINS));
        all.extend(recent.map(Position));
        all.sort_unstable();
        all
    }
}

impl Pin {
    /// The position that it keeps.
    pub fn position(&self) -> Position {
        self.1
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut pins = self.0.counts.lock();
        match pins.get_mut(&self.1).expect("it was counted") {
            1 => _ = pins.remove(&self.1),
            count => *count -= 1,
        }
    }
}

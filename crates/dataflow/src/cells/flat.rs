//! Remembers the rankings whose counts lie so close together that differences would soon use up a reserve.
//!
//! A key that has no cell yet is taken to be like the last of its index. A wrong guess costs lookups, or one more computation.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use weir_types::IndexId;

use crate::limits::FLAT_RANKINGS;

pub struct FlatRankings([AtomicU32; FLAT_RANKINGS]);

impl Default for FlatRankings {
    fn default() -> Self {
        FlatRankings([const { AtomicU32::new(0) }; FLAT_RANKINGS])
    }
}

impl FlatRankings {
    pub fn note(&self, IndexId(id): IndexId, is_flat: bool) {
        let slot = &self.0[id as usize % FLAT_RANKINGS];
        if is_flat || slot.load(Relaxed) == id {
            slot.store(if is_flat { id } else { 0 }, Relaxed);
        }
    }

    pub fn has(&self, IndexId(id): IndexId) -> bool {
        self.0[id as usize % FLAT_RANKINGS].load(Relaxed) == id
    }
}

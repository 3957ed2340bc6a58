//! The memory and the descriptors that direct reads may keep, and their cache of the blocks of rows that were read last.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;

use super::Result;
use super::block::Block;
use crate::options::BLOCK_BYTES;

/// Rows that are wanted again are kept above the engine. Blocks are kept only for lookups of their neighbours, and for the sparse
/// files that every scan passes through.
const MAX_CACHED_BLOCKS: usize = 256;
const MAX_CACHED_BYTES: usize = BLOCK_BYTES as usize * 3 / 2;

#[derive(Clone, Copy)]
pub struct Limits {
    pub bytes: usize,
    pub files: usize,
}

/// A table, and an offset in it.
type Address = (u64, u64);
/// The block that was last read, which is kept only at its second read. Memory that is used again at once is far quicker to fill.
type Slot = Mutex<(Address, Option<Block>)>;

pub struct Room {
    limits: Limits,
    /// What the tables have taken.
    pub bytes: AtomicUsize,
    pub files: AtomicUsize,
    /// Whether one has found no room.
    pub has_refused: AtomicBool,
    blocks: Box<[Slot]>,
}

impl Room {
    pub fn new(mut limits: Limits) -> Room {
        let slots = (limits.bytes / 8 / MAX_CACHED_BYTES).clamp(1, MAX_CACHED_BLOCKS);
        limits.bytes = limits.bytes.saturating_sub(slots * MAX_CACHED_BYTES);
        let (bytes, files, has_refused) = Default::default();
        let blocks = (0..slots).map(|_| Slot::default()).collect();
        Room { limits, bytes, files, has_refused, blocks }
    }

    pub fn allows_file(&self) -> bool {
        let Limits { bytes, files } = self.limits;
        self.allows(self.files.load(Relaxed) < files && self.bytes.load(Relaxed) < bytes)
    }

    /// A partition can be used without being kept, and a file cannot, so some room is left for those.
    pub fn allows_partition(&self) -> bool {
        self.allows(self.bytes.load(Relaxed) < self.limits.bytes / 8 * 7)
    }

    fn allows(&self, fits: bool) -> bool {
        if !fits && !self.has_refused.load(Relaxed) {
            self.has_refused.store(true, Relaxed);
        }
        fits
    }

    /// The block at `address`, which is `read` unless it has just been.
    pub fn block(&self, address: Address, read: impl FnOnce() -> Result<Block>) -> Result<Block> {
        let hash = (address.0.rotate_left(32) ^ address.1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = &self.blocks[(hash >> 40) as usize % self.blocks.len()];
        let (is_repeated, _evicted) = match &mut *slot.lock() {
            (last, Some(block)) if *last == address => return Ok(block.clone()),
            (last, block) => (std::mem::replace(last, address) == address, block.take()),
        };
        let block = read()?;
        if is_repeated && block.len() <= MAX_CACHED_BYTES {
            *slot.lock() = (address, Some(block.clone()));
        }
        Ok(block)
    }
}

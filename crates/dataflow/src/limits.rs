//! The sizes and bounds of cells and operators.

use weir_types::fuel;

/// A cache is divided into sections of at least this size, each with a lock, and into at most so many.
pub const MIN_SECTION_BYTES: usize = 1 << 20;
pub const MAX_SECTIONS: usize = 64;
/// What an entry takes in its cache's tables, apart from what it points to.
pub const ENTRY_BYTES: usize = 200;

/// A larger head is not cached.
pub const MAX_HEAD_BYTES: usize = 256 << 10;
/// A head is dropped once so many changes have been made to it since it was read. That is about what
/// fetching it again costs, if it is in one shard, and if it is merged from all.
pub const MAX_UNREAD_PATCHES: u16 = 48;
pub const MAX_UNREAD_PATCHES_OF_MERGED: u16 = 2048;
/// A head that was fetched further behind the cache than this is not worth bringing up to date.
pub const MAX_CATCH_UP_STEPS: u64 = 512;
/// How often a cell is spared from eviction after a hit has relied on it. That is as for one that is read.
pub const REPRIEVES: u8 = 2;
/// What looking for one cell costs, to read it or to apply a change.
pub const CELL_FUEL: u64 = 1024;
/// After it has yielded, patching goes on for one part in this many of the time that it waited, up to so much fuel.
pub const PATCHING_SHARE: u64 = 4;
pub const MAX_PATCHING_FUEL: u64 = 16 * fuel::SLICE;

const _: () = assert!(MAX_HEAD_BYTES <= MIN_SECTION_BYTES / 2);
const _: () = assert!(MAX_UNREAD_PATCHES < MAX_UNREAD_PATCHES_OF_MERGED);

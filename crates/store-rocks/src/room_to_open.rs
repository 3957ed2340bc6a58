//! A file that holds the room which it takes to open the store.
//!
//! RocksDB writes a new manifest before it deletes what a crash has left. The [ballast](crate::ballast) may have been spent by then,
//! and the store's own files may have taken the last block. So this file is given up for nothing else.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

const NAME: &str = "room-to-open";
/// Enough for all that RocksDB writes at a start, but for the manifest.
const FIXED_BYTES: u64 = 256 << 10;
/// A manifest has a byte for about this many that are stored. Twice that is held.
const STORED_PER_MANIFEST_BYTE: u64 = 64 << 10;
const LEAST_STEP_BYTES: u64 = 16 << 10;

/// Holds as much as the disk has of what a store of so many `stored_bytes` needs, in the folder of its `database`.
pub fn hold(database: &Path, stored_bytes: u64) {
    let wanted = FIXED_BYTES * (1 + stored_bytes / STORED_PER_MANIFEST_BYTE / FIXED_BYTES * 2);
    let (path, mut step) = (database.join(NAME), wanted);
    let mut held = fs::metadata(&path).map_or(0, |file| file.len());
    let open = || File::options().write(true).create(true).truncate(false).open(&path).ok();
    let Some(file) = (held < wanted).then(open).flatten() else { return };
    while held < wanted && step >= LEAST_STEP_BYTES {
        let more = step.min(wanted - held);
        match fallocate(&file, FallocateFlags::empty(), held, more) {
            Ok(()) => held += more,
            Err(_) => step /= 2,
        }
    }
}

/// Gives up the room of every database of the store in `root`, and tells whether there was any.
pub fn release(root: &Path) -> bool {
    let files = fs::read_dir(root).into_iter().flatten().flatten().map(|it| it.path().join(NAME));
    let held = files.filter(|path| fs::metadata(path).is_ok_and(|file| file.len() > 0));
    held.filter(|path| fs::remove_file(path).is_ok()).count() > 0
}

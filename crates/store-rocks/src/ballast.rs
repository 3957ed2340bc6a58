//! Room on the disk that the store holds without using it, so that no other program can take it.
//!
//! Rows wait in memory for their flush. If the disk filled meanwhile, the store could neither flush nor go on to
//! the entry that drops a table. So it keeps a file of about that size, and gives it up when a write finds no room.
//! The file has no name: it goes with the process, and a store that restarts on a full disk has that room too.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener, FlushJobInfo};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::MIB;

/// It changes its size by multiples of this.
const STEP_BYTES: u64 = 4 * MIB;
/// What is kept back to the last, to begin an empty store with.
pub const LAST_RESORT_BYTES: u64 = MIB / 2;

/// Clones are the same one.
#[derive(Clone)]
pub struct Ballast {
    folder: PathBuf,
    /// With its length. There is none until the disk has made one.
    file: Arc<Mutex<Option<(File, u64)>>>,
}

impl Ballast {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, file: Arc::default() }
    }

    fn create(&self) -> Option<(File, u64)> {
        let path = self.folder.join("ballast");
        File::create(&path).and_then(|file| fs::remove_file(path).map(|()| (file, 0))).ok()
    }

    pub fn bytes(&self) -> u64 {
        self.file.lock().as_ref().map_or(0, |(_, length)| *length)
    }

    /// Holds about `bytes`, if the disk has them and the file system can.
    pub fn hold(&self, bytes: u64) {
        let wanted = bytes.next_multiple_of(STEP_BYTES);
        if self.bytes() > wanted + STEP_BYTES {
            return self.release_to(wanted);
        }
        let mut held = self.file.lock();
        *held = held.take().or_else(|| self.create());
        let Some((file, length)) = held.as_mut().filter(|(_, length)| *length < wanted) else {
            return;
        };
        match fallocate(&*file, FallocateFlags::empty(), *length, wanted - *length) {
            Ok(()) => *length = wanted,
            // It may have taken a part.
            Err(_) => drop(file.set_len(*length)),
        }
    }

    pub fn release_to(&self, bytes: u64) {
        if let Some((file, length)) =
            self.file.lock().as_mut().filter(|(_, length)| *length > bytes)
            && file.set_len(bytes).is_ok()
        {
            *length = bytes;
        }
    }

    /// The store's own work must not fail for room that is held for it. But a disk with nothing free is to
    /// refuse a write first, so that the node's log says why it is full.
    fn give_way(&self) {
        let Ok(disk) = statvfs(&self.folder) else { return };
        if (MIB..2 * self.bytes()).contains(&(disk.f_bavail * disk.f_frsize)) {
            self.release_to(LAST_RESORT_BYTES);
        }
    }
}

impl EventListener for Ballast {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.give_way();
    }

    fn on_compaction_begin(&self, _: &CompactionJobInfo) {
        self.give_way();
    }
}

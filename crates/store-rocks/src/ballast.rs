//! Room on the disk that the store holds without using it, so that no other program can take it.
//!
//! Rows wait in memory for their flush. If the disk filled meanwhile, the store could neither flush nor go on to
//! the entry that drops a table. So it keeps a file of about that size, and gives it up when a write finds no room.
//! Whatever it gives up, another program may take. So a flush or a compaction is lent only what it lacks, and half of
//! the file is kept until something has failed.
//! The file has no name: it goes with the process, and a store that restarts on a full disk has that room too.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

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
    /// The length that it was last asked to have.
    wanted_bytes: Arc<AtomicU64>,
    /// The most that one memtable can hold.
    flush_bytes: u64,
}

impl Ballast {
    pub fn new(folder: PathBuf, flush_bytes: u64) -> Self {
        Self { folder, file: Arc::default(), wanted_bytes: Arc::default(), flush_bytes }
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
        self.wanted_bytes.store(wanted, Ordering::Relaxed);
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
    pub fn lend(&self, job_bytes: u64) {
        let Ok(disk) = statvfs(&self.folder) else { return };
        let (free, needed) = (disk.f_bavail * disk.f_frsize, job_bytes + MIB);
        if (MIB..needed).contains(&free) {
            let kept = self.wanted_bytes.load(Ordering::Relaxed) / 2;
            self.release_to(self.bytes().saturating_sub(needed - free).max(kept));
        }
    }
}

impl EventListener for Ballast {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.lend(self.flush_bytes);
    }

    fn on_compaction_begin(&self, job: &CompactionJobInfo) {
        let inputs = job.input_files().flat_map(|path| fs::metadata(OsStr::from_bytes(path)));
        self.lend(inputs.map(|file| file.len()).sum());
    }
}

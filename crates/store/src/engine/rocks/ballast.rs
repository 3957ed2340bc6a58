//! Room on the disk that the store holds without using it, so that no other program can take it.
//!
//! Rows wait in memory for their flush. If the disk filled meanwhile, the store could neither flush nor go on to
//! the entry that drops a table. So it keeps a file of about that size, and gives it up when a write finds no room.
//! The file has no name: it goes with the process, and a store that restarts on a full disk has that room too.

use std::fs::{self, File};
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::MIB;

/// It changes its size by multiples of this.
const STEP_BYTES: u64 = 4 * MIB;
/// What is kept back to the last, to begin an empty store with.
pub const LAST_RESORT_BYTES: u64 = MIB / 2;

/// The file and its length, unless the disk would not even make an empty one.
pub struct Ballast(Mutex<Option<(File, u64)>>);

impl Ballast {
    pub fn new(folder: &Path) -> Self {
        let path = folder.join("ballast");
        let file = File::create(&path).and_then(|file| fs::remove_file(path).map(|()| (file, 0)));
        Self(Mutex::new(file.ok()))
    }

    pub fn bytes(&self) -> u64 {
        self.0.lock().as_ref().map_or(0, |(_, length)| *length)
    }

    /// Holds about `bytes`, if the disk has them and the file system can.
    pub fn hold(&self, bytes: u64) {
        let wanted = bytes.next_multiple_of(STEP_BYTES);
        if self.bytes() > 2 * wanted {
            return self.release_to(wanted);
        }
        let mut held = self.0.lock();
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
        if let Some((file, length)) = self.0.lock().as_mut().filter(|(_, length)| *length > bytes)
            && file.set_len(bytes).is_ok()
        {
            *length = bytes;
        }
    }
}

//! How many entries and deletions each file has.
//!
//! RocksDB loads those counts for at most twenty of the files that an open, a flush or a compaction brings, and reports 0 for the
//! others for as long as they last. So they are read here from each file's own properties, once.

use parking_lot::Mutex;
use rust_rocksdb::LiveFile;
use weir_types::HashMap;

use crate::Generation;
use crate::direct::read_counts;
use crate::tombstones::files;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Counts {
    /// Rows, their older versions, and deletions.
    pub entries: u64,
    pub deletions: u64,
}

/// The counts that have been read, by the names of their files.
#[derive(Default)]
pub struct KnownCounts(Mutex<HashMap<String, Counts>>);

impl Generation {
    /// Those of `file`, unless it has gone or cannot be read.
    pub fn counts_of(&self, file: &LiveFile) -> Option<Counts> {
        if file.num_entries > 0 {
            return Some(Counts { entries: file.num_entries, deletions: file.num_deletions });
        }
        let known = self.counts.0.lock().get(&file.name).copied();
        known.or_else(|| {
            let counts = read_counts(&self.path_of(file), file.size as u64)?;
            self.counts.0.lock().insert(file.name.clone(), counts);
            Some(counts)
        })
    }

    /// Every file whose counts can be read, with those. The counts of files that have gone are forgotten.
    pub fn counted_files(&self) -> Vec<(LiveFile, Counts)> {
        let counted = files(self).filter_map(|file| self.counts_of(&file).map(|it| (file, it)));
        let counted = Vec::from_iter(counted);
        let read = counted.iter().filter(|(file, _)| file.num_entries == 0);
        *self.counts.0.lock() = read.map(|(file, counts)| (file.name.clone(), *counts)).collect();
        counted
    }
}

#[test]
fn the_files_that_rocksdb_has_not_counted_are_counted_too() {
    use weir_store::engine::{Batch, Engine};

    let folder = tempfile::tempdir().unwrap();
    let engine = crate::RocksEngine::open(folder.path(), 64 << 20).unwrap();
    let mut parcel = engine.parcel();
    for file in 0..60 {
        (0..30).for_each(|row| parcel.put(&[1, file, row], b"row").unwrap());
        (30..37).for_each(|row| parcel.delete(&[1, file, row]).unwrap());
        parcel.seal().unwrap();
    }
    parcel.deliver(&Batch::default()).unwrap();
    let counted = engine.generation().counted_files();
    assert!(counted.iter().any(|(file, _)| file.num_entries == 0), "RocksDB has counted them all");
    let all = Vec::from_iter(counted.iter().map(|(_, counts)| *counts));
    assert_eq!(all, [Counts { entries: 37, deletions: 7 }; 60]);
}

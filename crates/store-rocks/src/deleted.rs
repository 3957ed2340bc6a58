//! Finds the room that deleted rows still take, from the files alone, so that a restart forgets none of it.
//!
//! RocksDB compacts by the size of what is written, and a tombstone is small however much it deletes.

use rust_rocksdb::{BottommostLevelCompaction, CompactOptions, LiveFile, Range, ReadOptions};

use crate::counts::Counts;
use crate::tombstones::files;
use crate::{Generation, RocksEngine, WORTH_RECLAIMING};

/// Deleted rows may take one part in this many of the store, or of the room that is left if that is less.
const WASTE_DIVISOR: u64 = 8;

impl RocksEngine {
    /// Compacts a range that has been deleted, unless it takes little room.
    pub(super) fn free_range(&self, generation: &Generation, start: &[u8], end: &[u8]) {
        let sizes = generation.db.get_approximate_sizes(&[Range::new(start, end)]);
        if sizes.is_ok_and(|sizes| sizes[0] >= WORTH_RECLAIMING) {
            let mut options = CompactOptions::default();
            options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
            self.make_room_to_compact();
            generation.db.compact_range_opt(Some(start), Some(end), &options);
        }
    }

    /// Frees each range with no rows in which a file begins or ends. Any other is less than one file of each level.
    pub(super) fn free_gaps(&self, generation: &Generation) {
        let bounds = files(generation).flat_map(|file| [file.start_key, file.end_key]).flatten();
        let mut reached = Vec::new();
        for key in std::collections::BTreeSet::from_iter(bounds) {
            if key > reached
                && let Some((start, end)) = gap_around(generation, &key)
            {
                self.free_range(generation, &start, &end);
                reached = end;
            }
        }
    }

    /// Whether the rows that have been deleted one by one are worth a compaction.
    pub(super) fn has_many_deleted_rows(&self, generation: &Generation) -> bool {
        let files = generation.counted_files();
        let stored: u64 = files.iter().map(|(file, _)| file.size as u64).sum();
        let allowed = stored.min(self.generations.space().for_rows) / WASTE_DIVISOR;
        let deleting = files.iter().filter(|(_, counts)| counts.deletions > 0);
        deleting.map(|file| deleted_bytes(file, &files)).sum::<u64>()
            >= allowed.max(WORTH_RECLAIMING)
    }
}

/// The keys of the rows on either side of `key`, unless it has a row itself, or they cannot be read.
fn gap_around(generation: &Generation, key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let (_turn, mut options) = (generation.turn_to_iterate(), ReadOptions::default());
    options.set_total_order_seek(true);
    options.fill_cache(false);
    let mut rows = generation.db.raw_iterator_opt(options);
    rows.seek(key);
    rows.status().ok().filter(|()| rows.key() != Some(key))?;
    let end = rows.key().unwrap_or(&[u8::MAX]).to_vec();
    rows.seek_for_prev(key);
    rows.status().ok().map(|()| (rows.key().unwrap_or_default().to_vec(), end))
}

/// About how much the tombstones of `file` delete, if each takes an average row of the files that it may cover.
fn deleted_bytes((file, own): &(LiveFile, Counts), all: &[(LiveFile, Counts)]) -> u64 {
    let covered = all.iter().filter(|(it, _)| {
        it.level >= file.level && it.start_key <= file.end_key && file.start_key <= it.end_key
    });
    let (bytes, rows) = covered.fold((0, 0), |(bytes, rows), (it, counts)| {
        (bytes + it.size as u64, rows + counts.entries.saturating_sub(counts.deletions))
    });
    bytes / rows.max(own.deletions) * own.deletions
}

#[cfg(test)]
mod tests {
    use weir_store::engine::{Batch, Engine, Write};

    use crate::tombstones::files;
    use crate::{MIB, RocksEngine};

    /// How many MiB of 12 are left, after `delete` has made a batch of the rows' keys.
    fn left_after(restarts: bool, delete: impl Fn(&[[u8; 3]]) -> Batch) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let open = || RocksEngine::open(folder.path(), 512 * MIB).unwrap();
        let keys = Vec::from_iter((0..3 * 256).map(|n| [1, (n >> 8) as u8, n as u8]));
        let (mut engine, mut noise) = (open(), [0; 16 << 10]);
        for key in &keys {
            rand::fill(&mut noise[..]);
            engine.write(&Batch::from_iter([Write::Put(key, &noise)])).unwrap();
        }
        // A worker's history keeps the rows through whatever compaction the deletion brings about.
        let history = engine.snapshot();
        engine.write(&delete(&keys)).and_then(|()| engine.flush()).unwrap();
        engine.generation().db.compact_range(None::<&[u8]>, None::<&[u8]>);
        drop(history);
        if restarts {
            drop(engine);
            engine = open();
        }
        engine.reclaim();
        files(&engine.generation()).map(|file| file.size as u64).sum::<u64>() / MIB
    }

    #[test]
    fn deleted_rows_give_back_their_room_on_a_disk_that_is_not_full() {
        let half =
            |keys: &[[u8; 3]]| keys.iter().step_by(2).map(|key| Write::Delete(key)).collect();
        assert_eq!([false, true].map(|restarts| left_after(restarts, half)), [6, 6]);
    }

    #[test]
    fn tombstones_count_in_files_that_rocksdb_has_not_counted() {
        let folder = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(folder.path(), 512 * MIB).unwrap();
        let (mut rows, mut deletions, mut noise) = (engine.parcel(), engine.parcel(), [0; 1 << 10]);
        for file in 0..100 {
            for row in 0..100 {
                rand::fill(&mut noise[..]);
                rows.put(&[1, file, row], &noise).unwrap();
                // Hardly any are in the first twenty files.
                if file >= 40 || row == 0 {
                    deletions.delete(&[1, file, row]).unwrap();
                }
            }
            rows.seal().and_then(|()| deletions.seal()).unwrap();
        }
        rows.deliver(&Batch::default()).unwrap();
        engine.generation().db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
        assert!(!engine.has_many_deleted_rows(&engine.generation()));
        deletions.deliver(&Batch::default()).unwrap();
        assert!(engine.has_many_deleted_rows(&engine.generation()));
    }

    #[test]
    fn so_do_indexes_that_were_dropped_before_a_restart() {
        let drops = || [Write::DeletePrefix(&[1, 0]), Write::DeletePrefix(&[1, 2])];
        assert_eq!(left_after(true, |_| Batch::from_iter(drops())), 4);
    }
}

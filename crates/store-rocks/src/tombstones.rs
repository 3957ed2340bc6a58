//! Frees the room of deleted and overwritten rows on a disk that has only its reserve left.
//!
//! A compaction writes all its output before it removes any input, so each must fit in the reserve. RocksDB's own
//! need not: they take all of level 0 at once, and a few tombstones there may span a whole table. So here a file goes
//! down alone, and is first cut into pieces if it overlaps too much. No file is large beside the reserve.
//! These are ordinary compactions: one that fails, or is cut short by a crash, has changed nothing.

use std::time::Duration;

use rust_rocksdb::{CompactionOptions, LiveFile, properties};

use super::options::BLOCK_BYTES;
use super::{Generation, LEVELS, RocksEngine};

pub const LAST_LEVEL: i32 = LEVELS as i32 - 1;

/// A wide file with no more is cut into single keys.
const FEW_KEYS: u64 = 16;
/// RocksDB's own compactions may take the files or the room several times in a row.
const ATTEMPTS: usize = 8;
/// Long enough for a failure to have paused RocksDB's own compactions.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// How many times as long one of those that is still running is waited for.
const MAX_WAITS: usize = 120;

impl RocksEngine {
    /// Takes the files that there are now to the last level, where deleted and overwritten rows go.
    /// A file that cannot be compacted is left for the next time.
    pub(super) fn sink_all(&self, generation: &Generation) {
        let at = |level| files(generation).filter(move |file| file.level == level);
        let sink = |file| self.sink(generation, &file, u64::MAX);
        // A compaction there sets a row's number to 0, unless a snapshot may need an older version of it.
        let unsettled = at(LAST_LEVEL).filter(|file| file.largest_seqno > 0);
        // Level 0 lists its newest file first, and only the oldest can leave it alone. Files cannot be
        // cut there, so each stops at level 1, which is emptied for that.
        // Meanwhile RocksDB may merge the others into a new file, so the oldest is looked up each time.
        at(0).try_for_each(|_| {
            at(1).for_each(sink);
            self.compact_file(generation, &at(0).next_back()?, 1, self.sizes.step_bytes / 4)
        });
        (1..LAST_LEVEL).flat_map(at).chain(unsettled).for_each(sink);
    }

    /// Merges a file into the next level that it overlaps, or else the last. If it is a piece, it was cut to `cut_bytes`.
    fn sink(&self, generation: &Generation, file: &LiveFile, cut_bytes: u64) {
        let overlaps = |it: &LiveFile| it.start_key <= file.end_key && file.start_key <= it.end_key;
        let others =
            Vec::from_iter(files(generation).filter(|it| overlaps(it) && it.name != file.name));
        let levels = others.iter().map(|it| it.level).filter(|&level| level > file.level);
        let level = levels.min().unwrap_or(LAST_LEVEL);
        let below =
            Vec::from_iter(others.iter().filter(|it| it.level == level).map(|it| it.size as u64));
        let is_wide = below.len() > 2 && below.iter().sum::<u64>() > self.sizes.step_bytes;
        // RocksDB would take a neighbour that shares a key along, and cut that again too.
        let is_alone = others.iter().all(|it| it.level != file.level);
        let is_single = cut_bytes == 0;
        // Any size but zero leaves at least two keys in each piece, which may lie far apart.
        let has_few_keys = generation.counts_of(file).is_some_and(|it| it.entries <= FEW_KEYS);
        let cut_bytes = if has_few_keys { 0 } else { cut_bytes.min(file.size as u64) / 4 };
        if !is_wide || !is_alone || is_single {
            self.compact_file(generation, file, level, self.sizes.step_bytes / 4);
        } else if self.compact_file(generation, file, file.level, cut_bytes).is_some() {
            let pieces = files(generation).filter(|it| it.level == file.level && overlaps(it));
            pieces.for_each(|piece| self.sink(generation, &piece, cut_bytes));
        }
    }

    /// Compacts a file, and what it overlaps in `level`, into files of about `file_bytes` there. One of RocksDB's
    /// own compactions may have those files for a while, or take the room, or do the work.
    fn compact_file(
        &self,
        generation: &Generation,
        file: &LiveFile,
        level: i32,
        file_bytes: u64,
    ) -> Option<()> {
        // Files end only where blocks do, and one block of tombstones may span too much. A flush that
        // begins meanwhile gets the small blocks too, which only makes its file larger.
        let set_blocks = |bytes: u64| {
            if file_bytes < BLOCK_BYTES {
                let blocks = format!("{{block_size={bytes}}}");
                // It takes effect even if the disk refuses RocksDB's record of its options.
                let _ = generation.db.set_options(&[("block_based_table_factory", &blocks)]);
            }
        };
        let is_quiet = |_| {
            std::thread::sleep(RETRY_AFTER);
            generation.property(properties::NUM_RUNNING_COMPACTIONS) == 0
        };
        for attempt in 0..ATTEMPTS {
            // A store that has been replaced keeps its room for as long as this goes on.
            if !std::ptr::eq(generation, &*self.generation()) {
                return None;
            }
            if !files(generation).any(|it| it.name == file.name && it.level == file.level) {
                return Some(());
            }
            match attempt {
                0 => self.generations.lend_room(file.size as u64 + self.sizes.step_bytes),
                _ => self.make_room_to_compact(),
            }
            set_blocks(file_bytes.max(1));
            let mut options = CompactionOptions::default();
            options.set_output_file_size_limit(file_bytes);
            let outcome = generation.db.compact_files(&options, [&file.name], level);
            set_blocks(BLOCK_BYTES);
            if outcome.is_ok() {
                return Some(());
            }
            (0..MAX_WAITS).position(is_quiet)?;
        }
        None
    }
}

pub fn files(generation: &Generation) -> std::vec::IntoIter<LiveFile> {
    generation.db.live_files().unwrap_or_default().into_iter()
}

#[test]
fn a_wide_file_that_rocksdb_has_not_counted_is_not_cut_into_single_keys() {
    use weir_store::engine::{Batch, Engine};

    let folder = tempfile::tempdir().unwrap();
    let mut engine = RocksEngine::open(folder.path(), 64 << 20).unwrap();
    let generation = engine.generation();
    generation.db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
    let (mut rows, mut deletions, mut noise) = (engine.parcel(), engine.parcel(), [0; 1 << 10]);
    for file in 0..32 {
        for row in 0..250 {
            rand::fill(&mut noise[..]);
            rows.put(&[1, file, row], &noise).unwrap();
            if row % 4 == 0 {
                deletions.delete(&[1, file, row]).unwrap();
            }
        }
        rows.seal().unwrap();
    }
    [rows, deletions].into_iter().for_each(|parcel| parcel.deliver(&Batch::default()).unwrap());
    let above = || files(&generation).find(|file| file.level < LAST_LEVEL);
    engine.compact_file(&generation, &above().unwrap(), 1, u64::MAX).unwrap();
    engine.sizes.step_bytes = 4 << 20;
    let newest = || files(&generation).filter_map(|it| it.name[1..7].parse::<u32>().ok()).max();
    let before = newest().unwrap();
    engine.sink(&generation, &LiveFile { num_entries: 0, ..above().unwrap() }, u64::MAX);
    let written = newest().unwrap() - before;
    assert!(above().is_none() && written < 100, "{written} files were written for 2,016 deletions");
}

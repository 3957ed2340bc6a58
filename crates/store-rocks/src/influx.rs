//! Shapes RocksDB's tree for rows that come in bulk, for as long as they do. See `journal/compaction.md`.
//!
//! RocksDB slows and then stops writes by the number of files in level 0, as if each lay over all the others. Those of a
//! parcel lie side by side, and may be a hundred. So the limits are raised by as many, until they have been compacted.
//!
//! The first sorted level is small, to suit small flushes. Full memtables would each be merged into it and on through
//! every other level. So while a load is staged it is larger, and takes more files at once.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::properties;
use weir_store::engine::{Batch, RECORDS, Write};

use crate::options::Sizes;
use crate::{BACKLOG_FILES, Generation};

/// RocksDB's own limits.
pub const COMPACTED_FILES: u64 = 4;
const SLOWING_FILES: usize = 20;
const STOPPING_FILES: usize = 36;
/// So few fit between a backlog and those.
const FEW_FILES: usize = 4;
/// By then the parcel has been ingested.
const LEAST_TIME: Duration = Duration::from_secs(10);

/// How many files are compacted together while a load is staged.
const STAGED_FILES: u64 = 2 * COMPACTED_FILES;
/// The first level then takes at most one part in this many of the room on the disk.
const DISK_SHARE: u64 = 16;
/// By then no snapshot has a load's chunks, if it has ended, and a compaction only drops them.
const STAGING_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Influx {
    /// By how many files the limits have been raised, and when.
    raised: Mutex<Option<(usize, Instant)>>,
    /// What has been staged since it last came to half a memtable, and when that was, if the tree is still shaped for it.
    staged_bytes: AtomicU64,
    staged_at: Mutex<Option<Instant>>,
}

impl Influx {
    /// Makes room for a parcel of so many `files`.
    pub fn admit(&self, files: usize, generation: &Generation) {
        if files > FEW_FILES {
            let mut raised = self.raised.lock();
            let more = files + raised.map_or(0, |(more, _)| more.min(waiting(generation) as usize));
            *raised = Some((more, Instant::now()));
            set_limits(more, generation);
        }
    }

    /// Counts a batch, if it is of staged chunks. Their keys come after the records.
    pub fn note(&self, batch: &Batch) {
        if let Some(Write::Put(key, _)) = batch.iter().next()
            && key > RECORDS
            && !key.starts_with(RECORDS)
        {
            self.staged_bytes.fetch_add(batch.bytes() as u64, Relaxed);
        }
    }

    /// Shapes the tree for a load that has begun, on a disk with so much `room`, and undoes whatever is no longer needed.
    pub fn tend(&self, generation: &Generation, sizes: Sizes, room: impl FnOnce() -> u64) {
        let is_over = |&mut (_, at): &mut (_, Instant)| {
            at.elapsed() > LEAST_TIME && waiting(generation) < BACKLOG_FILES
        };
        let mut raised = self.raised.lock();
        if raised.take_if(is_over).is_some() {
            set_limits(0, generation);
        }
        drop(raised);
        let mut staged_at = self.staged_at.lock();
        if self.staged_bytes.load(Relaxed) >= sizes.memtable_bytes / 2 {
            self.staged_bytes.store(0, Relaxed);
            if staged_at.replace(Instant::now()).is_none() {
                let bytes = (STAGED_FILES * sizes.memtable_bytes).min(room() / DISK_SHARE);
                if bytes > sizes.base_level_bytes {
                    set_shape(STAGED_FILES, bytes, generation);
                }
            }
        } else if staged_at.take_if(|at| at.elapsed() > STAGING_MEMORY).is_some() {
            set_shape(COMPACTED_FILES, sizes.base_level_bytes, generation);
        }
    }
}

fn waiting(generation: &Generation) -> u64 {
    generation.property(&properties::num_files_at_level(0))
}

// These take effect even if the disk refuses RocksDB's record of its options.

fn set_limits(more: usize, generation: &Generation) {
    let _ = generation.db.set_options(&[
        ("level0_slowdown_writes_trigger", &(SLOWING_FILES + more).to_string()),
        ("level0_stop_writes_trigger", &(STOPPING_FILES + more).to_string()),
    ]);
}

fn set_shape(compacted_files: u64, base_level_bytes: u64, generation: &Generation) {
    let _ = generation.db.set_options(&[
        ("level0_file_num_compaction_trigger", &compacted_files.to_string()),
        ("max_bytes_for_level_base", &base_level_bytes.to_string()),
    ]);
}

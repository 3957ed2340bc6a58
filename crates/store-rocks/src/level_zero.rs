//! Keeps the files of parcels from stopping the stream.
//!
//! RocksDB slows and then stops writes by the number of files in level 0, as if each lay over all the others. Those of a
//! parcel lie side by side, and may be a hundred. So the limits are raised by as many, until they have been compacted.
//! Work in bulk waits for a backlog to clear, but many small parcels may all have looked before the first was added.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::properties;

use crate::{BACKLOG_FILES, Generation};

/// RocksDB's own limits.
pub const SLOWING_FILES: usize = 20;
const STOPPING_FILES: usize = 36;
/// So few fit between a backlog and those.
const FEW_FILES: usize = 4;
/// A delivery also makes a flush, and a file for its batch.
const MORE_FILES: usize = 2;
/// By then the parcel has been ingested.
const LEAST_TIME: Duration = Duration::from_secs(10);

/// By how many files the limits have been raised, and when.
#[derive(Default)]
pub struct LevelZero(Mutex<Option<(usize, Instant)>>);

impl LevelZero {
    /// Makes room for a parcel of so many `files`.
    pub fn admit(&self, files: usize, generation: &Generation) {
        if files > FEW_FILES || waiting(generation) >= BACKLOG_FILES {
            let mut raised = self.0.lock();
            let more = files
                + MORE_FILES
                + raised.map_or(0, |(more, _)| more.min(waiting(generation) as usize));
            *raised = Some((more, Instant::now()));
            set_limits(more, generation);
        }
    }

    /// By how many files the limits are raised.
    pub fn allowance(&self) -> u64 {
        self.0.lock().map_or(0, |(more, _)| more as u64)
    }

    /// Puts the limits back, once there is no backlog.
    pub fn tighten(&self, generation: &Generation) {
        let mut raised = self.0.lock();
        if raised
            .is_some_and(|(_, at)| at.elapsed() > LEAST_TIME && waiting(generation) < BACKLOG_FILES)
        {
            *raised = None;
            set_limits(0, generation);
        }
    }
}

fn waiting(generation: &Generation) -> u64 {
    generation.property(&properties::num_files_at_level(0))
}

fn set_limits(more: usize, generation: &Generation) {
    // It takes effect even if the disk refuses RocksDB's record of its options.
    let _ = generation.db.set_options(&[
        ("level0_slowdown_writes_trigger", &(SLOWING_FILES + more).to_string()),
        ("level0_stop_writes_trigger", &(STOPPING_FILES + more).to_string()),
    ]);
}

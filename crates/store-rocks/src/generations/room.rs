//! How much room the store's disk has, and how much of that is held in reserve.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rust_rocksdb::{Range, properties};
use weir_store::engine::Space;

use super::Generations;
use crate::ballast::LAST_RESORT_BYTES;
use crate::{MIB, end_of, room_to_open};

/// New rows leave a fiftieth of the disk free, within these bounds, for deletions and compactions.
/// But never more than an eighth.
const MIN_RESERVE: u64 = 16 * MIB;
pub(super) const MAX_RESERVE: u64 = 1024 * MIB;
/// The ballast holds this much of the reserve, and half the size of the store besides.
const MIN_HELD_RESERVE: u64 = 3 * MIB;
/// A deletion may take half of what is left above this, which is for the compaction that applies it.
const LAST_RESERVE: u64 = MIB;

/// A measure of the disk.
struct Usage {
    free: u64,
    /// What is free or in the ballast, less what is yet to be flushed.
    spare: u64,
    reserve: u64,
    /// The part of the reserve that the ballast is to hold.
    held_reserve: u64,
    /// What new shards leave for writes beyond the reserve. A store with few rows needs little, or it might never get any.
    headroom: u64,
}

impl Generations {
    pub fn sizes(&self, prefixes: &[&[u8]]) -> Vec<u64> {
        let ends = Vec::from_iter(prefixes.iter().map(|prefix| end_of(prefix)));
        let ranges = prefixes.iter().zip(&ends).map(|(start, end)| Range::new(start, end));
        let sizes = self.current().db.get_approximate_sizes(&Vec::from_iter(ranges));
        sizes.unwrap_or_else(|_| vec![0; prefixes.len()])
    }

    pub fn has_room_for(&self, prefixes: &[&[u8]]) -> bool {
        let in_memory = if prefixes.is_empty() { 0 } else { self.bytes_in_memory() };
        self.has_room(self.sizes(prefixes).iter().sum::<u64>() + in_memory)
    }

    /// Whether so many bytes could be written, besides what is yet to be flushed.
    pub(super) fn has_room(&self, bytes: u64) -> bool {
        self.usage().is_none_or(|usage| usage.spare >= usage.reserve + bytes)
    }

    pub fn space(&self) -> Space {
        let [for_rows, for_shards, for_deletes] = self.usage().map_or([u64::MAX; 3], |usage| {
            let left_after = |bytes| usage.spare.saturating_sub(bytes);
            [
                left_after(usage.reserve),
                left_after(usage.reserve + usage.headroom),
                left_after(LAST_RESERVE) / 2,
            ]
        });
        let for_rows = if self.is_full() { 0 } else { for_rows };
        Space { for_rows, for_shards: for_shards.min(for_rows), for_deletes, disk: self.disk }
    }

    /// A step of a compaction can take half of the reserve.
    pub fn room_if_emptied(&self) -> Option<u64> {
        let Usage { spare, reserve, .. } = self.usage().filter(|it| it.spare < it.reserve / 2)?;
        Some(
            (spare + self.current().property(properties::LIVE_SST_FILES_SIZE))
                .saturating_sub(reserve),
        )
    }

    /// Whether so little room is left that writes are refused, or soon will be.
    pub fn is_tight(&self) -> bool {
        self.usage().is_some_and(|usage| usage.spare < 2 * usage.reserve)
    }

    /// Has the ballast cover what is yet to be flushed, and some of the reserve. What has been released is
    /// taken back only once the disk is no longer full.
    pub fn hold_room(&self) {
        let current = self.current();
        room_to_open::hold(
            &current.directory.path,
            current.property(properties::LIVE_SST_FILES_SIZE),
        );
        let usage = self.usage().filter(|usage| usage.spare > usage.reserve && !self.is_full());
        let Some(Usage { free, held_reserve, .. }) = usage else { return };
        let wanted = self.bytes_in_memory() + held_reserve;
        let jobs = [properties::NUM_RUNNING_FLUSHES, properties::NUM_RUNNING_COMPACTIONS];
        // One of those may have just been given the room.
        if free >= 3 * wanted || jobs.iter().all(|jobs| current.property(jobs) == 0) {
            self.ballast.hold(wanted);
        }
    }

    pub fn pace_compactions(&self) {
        let others = [&self.predecessor, &self.successor].map(|other| other.lock().clone());
        let bounds =
            [properties::ESTIMATE_PENDING_COMPACTION_BYTES, properties::LIVE_SST_FILES_SIZE];
        for generation in others.into_iter().flatten().chain([self.current()]) {
            let [pending, stored] = bounds.map(|bound| generation.property(bound));
            generation.pace_compactions(|| self.has_room(pending.min(stored)));
        }
    }

    pub fn lend_room(&self, job_bytes: u64) {
        self.ballast.lend(job_bytes);
    }

    pub fn release_room(&self) {
        self.ballast.release_to(LAST_RESORT_BYTES);
    }

    fn usage(&self) -> Option<Usage> {
        let held = self.ballast.bytes();
        // Some file systems give no size at all.
        let disk = rustix::fs::statvfs(&self.root).ok().filter(|disk| disk.f_blocks > 0)?;
        let (size, free) = (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize);
        let reserve = reserve_of(size);
        let stored = self.current().property(properties::LIVE_SST_FILES_SIZE);
        let in_memory = self.bytes_in_memory();
        // A disk with nothing free is full, however large the ballast still is.
        let spare = (free + held.min(in_memory + reserve)).saturating_sub(in_memory);
        let held_reserve = reserve.min(MIN_HELD_RESERVE + (stored + in_memory) / 2);
        Some(Usage {
            free,
            spare,
            reserve,
            held_reserve,
            headroom: reserve.min(stored + in_memory),
        })
    }

    fn bytes_in_memory(&self) -> u64 {
        self.current().property(properties::CUR_SIZE_ALL_MEM_TABLES)
    }
}

fn reserve_of(disk_bytes: u64) -> u64 {
    (disk_bytes / 50).clamp(MIN_RESERVE, MAX_RESERVE).min(disk_bytes / 8)
}

/// The reserve of the disk that `root` is on, or will be on once it has been made.
pub fn reserve_at(root: &Path) -> u64 {
    let disk = root.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok());
    let size = disk.map(|disk| disk.f_blocks * disk.f_frsize).filter(|&size| size > 0);
    size.map_or(MAX_RESERVE, reserve_of)
}

/// A number for the file system of `root`, which other processes of this machine give it too.
pub(super) fn identify_disk(root: &Path) -> Option<u64> {
    let machine = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let mut hasher = DefaultHasher::new();
    (machine, fs::metadata(root).ok()?.dev()).hash(&mut hasher);
    Some(hasher.finish())
}

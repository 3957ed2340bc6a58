//! The engine of a real node: RocksDB without its write-ahead log, since ours is that log.
//!
//! Everything is in one column family, whose memtables reach the disk in order and hold whole
//! batches, so a crash leaves a prefix of the batches.
//!
//! The manifest is sealed at each flush, so that damage is never taken for a torn write. Keys that have not just been
//! written are read *directly* from its files.

mod ballast;
mod compactions;
mod counts;
mod deleted;
mod direct;
mod disk_watch;
mod files;
mod gaps;
mod generations;
mod heads;
mod level_zero;
mod manifest;
mod obsolete;
mod options;
mod parcel;
mod read_only;
mod room_to_open;
mod scratch;
mod slices;
mod ticks;
mod tombstones;
mod warming;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::{ErrorKind, Options, ReadOptions, WriteBatch, properties};
use weir_net::Bulk;
use weir_store::engine::{
    Batch, BulkLimits, Engine, EngineError, Parcel, Scratch, Snapshot, Space, Write,
};

use self::compactions::{Backlog, Compactions};
use self::files::Files;
use self::generations::{Generation, Generations, reserve_at};
pub use self::generations::{checkpoint_in, checkpoints_in, has_store};
use self::level_zero::LevelZero;
use self::obsolete::Obsolete;
use self::options::{MEMTABLES, Sizes, memtable_bytes, options};
use self::parcel::RocksParcel;
pub use self::read_only::{open_to_read, read_records};
use self::scratch::ScratchFile;
use self::warming::{Warming, has_idle_memory};

const MIB: u64 = 1 << 20;

/// Files waiting for their first compaction. Every read looks in each, and at 20 writes are slowed.
const BACKLOG_FILES: u64 = 12;

/// Smaller deletions, and any beyond this many, are left to the compactions that writes bring about.
const WORTH_RECLAIMING: u64 = MIB;
const MAX_DELETED: usize = 4096;
/// How often a disk that is nearly full compacts what updates, snapshots or a failure have left.
const TOMBSTONE_INTERVAL: Duration = Duration::from_secs(60);
/// Batches of this many bytes of small rows cost about as much as a parcel.
const BATCHED_BULK_BYTES: u64 = 256 << 10;
/// About what a thread takes to merge rows and write them to a file.
const BULK_THREAD_BYTES: u64 = 8 * MIB;
/// A store that doubles gains at most so many files that parcels have cut short.
const SMALL_FILES: u64 = 2048;
/// How many levels RocksDB's tree has.
const LEVELS: usize = 7;

/// RocksDB in a directory of its own.
pub struct RocksEngine {
    options: Options,
    sizes: Sizes,
    generations: Arc<Generations>,
    max_batch_bytes: usize,
    /// A value that fills half a memtable is very large.
    large_value_bytes: usize,
    /// The size of its files, a moment ago.
    stored_bytes: AtomicU64,
    obsolete: Obsolete,
    warming: Mutex<Warming>,
    level_zero: Arc<LevelZero>,
    compactions: Compactions,
}

impl RocksEngine {
    /// Opens or creates the store in `root`, to use about `memory_bytes` for buffers and caches.
    /// One too corrupt to open is renamed, since it may be the last copy of something. It waits for space if it needs any.
    pub fn open(root: impl Into<PathBuf>, memory_bytes: u64) -> Result<Self, EngineError> {
        let root = root.into();
        loop {
            match Self::open_if_room(root.clone(), memory_bytes) {
                Err(error @ EngineError::Full(_)) => generations::pause(&error),
                opened => return opened,
            }
        }
    }

    /// Likewise, but it fails on a full disk.
    pub fn open_if_room(root: PathBuf, memory_bytes: u64) -> Result<Self, EngineError> {
        let sizes = Sizes::new(memory_bytes, reserve_at(&root));
        let (mut options, compactions) = (options(memory_bytes, sizes), Compactions::default());
        options.set_compaction_filter_factory(compactions.clone());
        let max_batch_bytes = sizes.memtable_bytes.clamp(4 * MIB, 16 * MIB) as usize;
        let flush_bytes = sizes.memtable_bytes + max_batch_bytes as u64;
        let open = || Generations::open(root.clone(), options.clone(), flush_bytes);
        let generations = Arc::new(match open() {
            Err(error @ EngineError::Full(_)) if room_to_open::release(&root) => {
                tracing::warn!(%error, "opening the store in the room that was kept for that");
                open()?
            }
            opened => opened?,
        });
        let large_value_bytes = memtable_bytes(memory_bytes) as usize / 2;
        let stored_bytes = generations.current().property(properties::LIVE_SST_FILES_SIZE).into();
        Ok(Self {
            options,
            sizes,
            generations,
            max_batch_bytes,
            large_value_bytes,
            stored_bytes,
            obsolete: Obsolete::default(),
            warming: Mutex::default(),
            level_zero: Arc::default(),
            compactions,
        })
    }

    /// Has its compactions keep to that budget.
    pub fn draw_on(&self, bulk: Bulk) {
        self.compactions.draw_on(bulk);
    }

    fn backlog(&self, generation: &Generation) -> Backlog {
        let stalls = [properties::ACTUAL_DELAYED_WRITE_RATE, properties::IS_WRITE_STOPPED];
        Backlog {
            files: generation.property(&properties::num_files_at_level(0)),
            parcel_files: self.level_zero.allowance(),
            is_awaited: generation.is_paused_for_parcel(),
            // A successor has a level 0 of its own.
            is_urgent: self.generations.successor().is_ok()
                || self.generations.is_tight()
                || generation.holds_up_large_values()
                || stalls.iter().any(|&sign| generation.property(sign) > 0),
        }
    }

    /// Decides whether new files are to be [dense](options::is_dense).
    fn choose_compression(&self, generation: &Generation) {
        let has_clients = self.compactions.had_clients_lately();
        let is_dense = options::is_dense(self.stored_bytes(), self.space().for_rows, has_clients);
        if generation.is_dense.swap(is_dense, Ordering::Relaxed) != is_dense {
            options::compress_last_level(&generation.db, is_dense);
        }
    }

    fn generation(&self) -> Arc<Generation> {
        self.generations.current()
    }

    /// Writes bring about the compactions that apply deletions, and a full disk gets no writes. This also frees
    /// old versions of rows, and a dropped index that a restart has forgotten, or whose own compaction failed.
    fn compact_tombstones(&self, generation: &Generation) {
        let latest = generation.last_tombstone.load(Ordering::Relaxed);
        {
            let (covered, at) = &mut *generation.tombstones_compacted.lock();
            let is_news = *covered != latest && generation.is_unseen(latest);
            if !is_news && at.elapsed() < TOMBSTONE_INTERVAL {
                return;
            }
            (*covered, *at) = (if is_news { latest } else { *covered }, Instant::now());
        }
        self.sink_all(generation);
    }

    /// A compaction takes room before it gives any back.
    fn make_room_to_compact(&self) {
        if self.generations.is_tight() {
            self.generations.release_room();
        }
    }
}

/// Converts a batch, and gives what writes it to a database.
fn writer_of(batch: &Batch) -> impl Fn(&Generation) -> Result<(), EngineError> {
    let mut writes = WriteBatch::with_capacity_bytes(batch.bytes() + 8 * batch.len() + 16);
    let mut prefixes = Vec::new();
    for write in batch.iter() {
        match write {
            Write::Put(key, value) => writes.put(key, value),
            Write::Delete(key) => writes.delete(key),
            Write::DeletePrefix(prefix) => {
                writes.delete_range(prefix, &end_of(prefix));
                prefixes.push(prefix);
            }
        }
    }
    let deletes = batch.iter().any(|write| !matches!(write, Write::Put(..)));
    move |generation| {
        let write = || generation.db.write_without_wal(&writes).map_err(engine_error);
        generation.change((batch, &[]), write)?;
        if deletes {
            generation.note_tombstones();
        }
        prefixes.iter().for_each(|prefix| generation.note_deleted(prefix));
        Ok(())
    }
}

impl Engine for RocksEngine {
    fn write(&self, batch: &Batch) -> Result<(), EngineError> {
        let is_large =
            |write| matches!(write, Write::Put(_, value) if value.len() > self.large_value_bytes);
        if batch.iter().any(is_large) {
            self.generation().make_way_for_large_value();
        }
        self.obsolete.note(batch);
        let write = writer_of(batch);
        self.generations.persevere(&write)?;
        self.generations.mirror(write);
        Ok(())
    }

    fn max_batch_bytes(&self) -> usize {
        self.max_batch_bytes
    }

    fn parcel(&self) -> Box<dyn Parcel> {
        Box::new(RocksParcel::new(
            (self.generations.clone(), self.level_zero.clone()),
            options::for_parcel(&self.options, self.generation().is_dense.load(Ordering::Relaxed)),
            self.sizes.step_bytes,
            self.large_value_bytes,
        ))
    }

    fn bulk_limits(&self) -> BulkLimits {
        let memory_bytes = (self.sizes.memtable_bytes / 2).max(MIB) + self.sizes.more_sorting_bytes;
        let stored_bytes = self.stored_bytes.load(Ordering::Relaxed);
        BulkLimits {
            memory_bytes: memory_bytes as usize,
            // More would be merged in several passes.
            gathered_bytes: 64 * memory_bytes,
            batched_bytes: BATCHED_BULK_BYTES,
            threads: memory_bytes.div_ceil(BULK_THREAD_BYTES) as usize,
            file_bytes: (stored_bytes / SMALL_FILES).max(MIB / 2),
        }
    }

    fn scratch(&self) -> Result<Box<dyn Scratch>, EngineError> {
        Ok(Box::new(ScratchFile::create(&self.generation())?))
    }

    fn is_congested(&self) -> bool {
        let generation = self.generation();
        let signs = [
            properties::NUM_IMMUTABLE_MEM_TABLE,
            properties::ACTUAL_DELAYED_WRITE_RATE,
            properties::IS_WRITE_STOPPED,
        ];
        self.generations.successor().is_ok()
            || generation.may_refuse_writes()
            || signs.iter().any(|&sign| generation.db.property_int_value(sign) != Ok(Some(0)))
    }

    fn is_backlogged(&self) -> bool {
        let generation = self.generation();
        let reaches =
            |sign, limit| generation.db.property_int_value(sign).is_ok_and(|n| n >= Some(limit));
        reaches(properties::NUM_IMMUTABLE_MEM_TABLE, MEMTABLES - 1)
            || reaches(properties::ACTUAL_DELAYED_WRITE_RATE, 1)
            || generation.awaits_compaction_of(BACKLOG_FILES)
    }

    fn is_full(&self) -> bool {
        self.generations.is_full()
    }

    fn has_room_for(&self, prefixes: &[&[u8]]) -> bool {
        self.generations.has_room_for(prefixes)
    }

    fn sizes(&self, prefixes: &[&[u8]]) -> Vec<u64> {
        self.generations.sizes(prefixes)
    }

    fn stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Ordering::Relaxed)
    }

    fn space(&self) -> Space {
        self.generations.space()
    }

    fn room_if_emptied(&self) -> Option<u64> {
        self.generations.room_if_emptied()
    }

    fn wait_for_space(&self, waits: bool) {
        self.generations.gives_up.store(!waits, Ordering::SeqCst);
    }

    fn pause_after(&self, error: EngineError) -> Result<(), EngineError> {
        self.generations.pause_or_give_up(error)
    }

    fn take_damage(&self) -> Option<EngineError> {
        self.generation().take_damage()
    }

    fn tend(&self) {
        self.generations.pace_compactions();
        let generation = self.generation();
        self.level_zero.tighten(&generation);
        generation.gaps.tend();
        generation.large_value_bytes.store(self.large_value_bytes, Ordering::Relaxed);
        self.stored_bytes
            .store(generation.property(properties::LIVE_SST_FILES_SIZE), Ordering::Relaxed);
        self.compactions.note(self.backlog(&generation));
        self.choose_compression(&generation);
        match self.generations.is_tight() {
            true => generation.direct.close(),
            false => generation.direct.tend(
                (&generation.db, &generation.directory.path),
                generation.ticks.settled(),
                self.sizes.direct,
            ),
        }
        self.generations.hold_room();
        generation.seal_compactions();
    }

    fn warm(&self) -> bool {
        let generation = self.generation();
        let files = || tombstones::files(&generation).map(|file| (file.name, file.size as u64));
        has_idle_memory() && self.warming.lock().advance(&generation.directory.path, files()) > 0
    }

    fn snapshot(&self) -> Box<dyn Snapshot> {
        Box::new(Files::of(self.generation()))
    }

    fn flush(&self) -> Result<(), EngineError> {
        self.generations.persevere(Generation::flush)
    }

    fn probe_disk(&self) -> Result<(), EngineError> {
        Ok(ScratchFile::create(&self.generation())?.fill_durably(self.max_batch_bytes as u64)?)
    }

    fn reclaim(&self) {
        let generation = self.generation();
        self.drop_obsolete(&generation);
        let Generation { db, deleted, .. } = &*generation;
        let is_unseen = |(_, deletion): &mut (Vec<u8>, u64)| generation.is_unseen(*deletion);
        for (prefix, _) in std::iter::from_fn(|| deleted.lock().pop_front_if(is_unseen)) {
            self.free_range(&generation, &prefix, &end_of(&prefix));
        }
        if self.generations.is_tight() {
            // The output of a compaction that failed while an older job ran is left until RocksDB next
            // searches its folder, which may be in hours. This has it search now.
            let _ = db.disable_file_deletions().and_then(|()| db.enable_file_deletions());
            self.compact_tombstones(&generation);
            return;
        }
        generation.has_freed_gaps.call_once(|| self.free_gaps(&generation));
        if self.has_many_deleted_rows(&generation) {
            self.compact_tombstones(&generation);
        }
    }

    fn scrub(&self, from: &[u8], bytes: usize) -> Result<Option<Vec<u8>>, EngineError> {
        let (generation, mut options) = (self.generation(), ReadOptions::default());
        options.set_total_order_seek(true);
        options.fill_cache(false);
        let (mut rows, mut read) = (generation.db.raw_iterator_opt(options), 0);
        rows.seek(from);
        while let Some((key, value)) = rows.item().filter(|_| read < bytes) {
            read += key.len() + value.len();
            rows.next();
        }
        rows.status().map_err(engine_error)?;
        Ok(rows.key().map(<[u8]>::to_vec))
    }

    fn checkpoint(&self, name: u64) -> Result<(), EngineError> {
        self.generations.checkpoint(name)
    }

    fn checkpoints(&self) -> Result<Vec<u64>, EngineError> {
        Ok(self.generations.checkpoints()?)
    }

    fn remove_checkpoint(&self, name: u64) -> Result<(), EngineError> {
        Ok(self.generations.remove_checkpoint(name)?)
    }

    fn begin_successor(&self) -> Result<(), EngineError> {
        self.generations.begin_successor()
    }

    fn write_successor(&self, batch: &Batch) -> Result<(), EngineError> {
        writer_of(batch)(&*self.generations.successor()?).inspect_err(|_| self.abandon_successor())
    }

    fn promote_successor(&self) -> Result<(), EngineError> {
        self.generations.promote_successor()
    }

    fn abandon_successor(&self) {
        self.generations.abandon_successor();
    }

    fn wipe_provisionally(&self) -> Result<(), EngineError> {
        self.generations.wipe_provisionally()
    }

    fn confirm_wipe(&self) -> Result<(), EngineError> {
        self.generations.confirm_wipe()
    }
}

/// The least key above all that start with `prefix`.
fn end_of(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("no prefix is all ones");
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    end
}

fn engine_error(error: rust_rocksdb::Error) -> EngineError {
    classify(error.kind(), error.into_string())
}

/// RocksDB gives only words: what it was doing, a path, and the system's text for the error.
fn classify(kind: ErrorKind, message: String) -> EngineError {
    const FULL: [&str; 2] = ["No space left on device", "uota exceeded"];
    // A bad sector is an error of the device. So is a bad checksum, where the file system keeps those.
    const LOST: [&str; 4] =
        ["Input/output error", "No such file", "Structure needs cleaning", "Bad message"];
    let says = |texts: &[&str]| texts.iter().any(|text| message.contains(text));
    let was_reading = message.split('/').next().is_some_and(|doing| doing.contains("read"));
    match kind {
        ErrorKind::Corruption => EngineError::Corrupt(message),
        _ if was_reading && says(&LOST) => EngineError::Corrupt(message),
        _ if says(&FULL) => EngineError::Full(message),
        _ => EngineError::Failed(message),
    }
}

#[cfg(test)]
mod tests {
    use rust_rocksdb::WaitForCompactOptions;
    use weir_cluster::MigrationId;
    use weir_store::engine::RECORDS;
    use weir_store::testing::{index_prefix, staging};
    use weir_types::IndexId;

    use super::*;

    /// Writes `mib` of noise, spread over an index, with a record as every batch has. Then it
    /// flushes, and waits for the compactions.
    fn fill(engine: &RocksEngine, index: IndexId, mib: u64) {
        let mut batch = Batch::from_iter([Write::Put(RECORDS, b"")]);
        for _ in 0..mib * 256 {
            let mut noise = [0; 4096];
            rand::fill(&mut noise);
            batch.push(Write::Put(&[&index_prefix(index), &noise[..8]].concat(), &noise));
        }
        engine.write(&batch).and_then(|()| engine.flush()).unwrap();
        engine.generation().db.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
    }

    /// How many MiB of an index of `mib` are rewritten, as `others` are each given four small flushes.
    fn rewritten(mib: u64, others: &[IndexId]) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(folder.path(), 512 * MIB).unwrap();
        (0..4).for_each(|_| fill(&engine, IndexId(100), mib / 4));
        let db = &engine.generation().db;
        db.compact_range(None::<&[u8]>, None::<&[u8]>);
        let files = || db.live_files().unwrap().into_iter();
        let before = Vec::from_iter(files());
        others.iter().for_each(|&index| (0..4).for_each(|_| fill(&engine, index, 2)));
        let gone = before.iter().filter(|old| files().all(|file| file.name != old.name));
        gone.map(|file| file.size as u64).sum::<u64>() / MIB
    }

    #[test]
    fn what_cannot_be_read_is_damage_and_what_cannot_be_written_is_not() {
        let of = |message: &str| classify(ErrorKind::IOError, format!("IO error: {message}"));
        for message in [
            "While pread offset 98304 len 4101: /a/000008.sst: Input/output error",
            "No such file or directory: While open a file for random read: /a/000008.sst",
        ] {
            assert!(matches!(of(message), EngineError::Corrupt(_)), "{message}");
        }
        for message in [
            "While fdatasync: /read/000008.sst: Input/output error",
            "While open a file for random read: /a/000008.sst: Too many open files",
        ] {
            assert!(matches!(of(message), EngineError::Failed(_)), "{message}");
        }
        let quota = of("While appending to file: /a/000008.sst: Disk quota exceeded");
        assert!(matches!(quota, EngineError::Full(_)));
    }

    /// Only the file that has the records is rewritten.
    #[test]
    fn a_new_index_and_a_load_leave_older_indexes_alone() {
        let rewritten = rewritten(20, &[IndexId(101), staging(MigrationId(7))]);
        assert!(rewritten <= 8, "{rewritten} MiB");
    }

    #[test]
    fn a_few_writes_do_not_rewrite_all_between_them_and_the_records() {
        let rewritten = rewritten(100, &[IndexId(99)]);
        assert!(rewritten <= 16, "{rewritten} MiB");
    }
}

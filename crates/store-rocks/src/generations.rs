//! The databases in a store's folder: the current one, and perhaps a successor that is being filled.
//!
//! Each has a numbered directory, because snapshots may still be reading an old one. Beside a
//! successor lies a file `unfinished-N`, from before it is made until it is whole and flushed. So a
//! start after any crash takes the newest directory that has no such file, and that one is whole.
//! After a provisional wipe the current one has such a file too, and its predecessor is kept.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use rust_rocksdb::event_listener::{
    BackgroundErrorStatus, DBBackgroundErrorReason, EventListener, MutableStatus, StatusSeverity,
};
use rust_rocksdb::{DB, Options, Range, ReadOptions, WriteBatch, properties};
use weir_store::engine::{EngineError, FORMAT, RECORDS, Snapshot, Space};
use weir_types::HashSet;

use super::ballast::{Ballast, LAST_RESORT_BYTES};
use super::disk_watch::DiskWatch;
use super::parcel::PARCELS;
use super::resident::Resident;
use super::{MAX_DELETED, MIB, RocksSnapshot, end_of, engine_error, manifest};

const UNFINISHED: &str = "unfinished-";
const CORRUPT: &str = "corrupt-";

/// How often a write that the disk has refused is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A disk may fail a read once. A store is set aside only if it cannot be opened so many times.
const OPEN_ATTEMPTS: u32 = 3;

/// New rows leave a fiftieth of the disk free, within these bounds, for deletions and compactions.
/// But never more than an eighth.
const MIN_RESERVE: u64 = 16 * MIB;
const MAX_RESERVE: u64 = 1024 * MIB;
/// The ballast holds this much of the reserve, and half the size of the store besides.
const MIN_HELD_RESERVE: u64 = 3 * MIB;
/// A deletion may take half of what is left above this, which is for the compaction that applies it.
const LAST_RESERVE: u64 = MIB;

/// How long there are no compactions after one has failed, unless there is room for them sooner. Each would
/// fill the disk again for a moment.
const COMPACTION_PAUSE: Duration = Duration::from_secs(60);
/// RocksDB compacts the files of level 0 once there are this many.
const COMPACTED_FILES: u64 = 4;
const LARGE_VALUE_PATIENCE: Duration = Duration::from_secs(1);
const LARGE_VALUE_POLL: Duration = Duration::from_millis(5);

const COPY_BATCH_BYTES: usize = 1 << 20;

pub struct Generations {
    root: PathBuf,
    options: Options,
    current: RwLock<Arc<Generation>>,
    successor: Mutex<Option<Arc<Generation>>>,
    predecessor: Mutex<Option<Arc<Generation>>>,
    next_number: AtomicU64,
    /// Shared by whatever writes, and exclusive while a stopped database is copied.
    writing: RwLock<()>,
    /// How many calls are waiting for space on the disk.
    space_waiters: AtomicU64,
    /// Whether they are to fail instead.
    pub gives_up: AtomicBool,
    ballast: Ballast,
    disk: Option<u64>,
}

/// A measure of the disk.
struct Usage {
    free: u64,
    /// What is free or in the ballast, less what is yet to be flushed.
    spare: u64,
    reserve: u64,
    /// The part of the reserve that the ballast is to hold.
    held_reserve: u64,
}

pub struct Generation {
    pub db: DB,
    /// Every change to the rows of `db` must go through this, from the first snapshot on.
    pub resident: Resident,
    /// The indexes, by the first bytes of their keys, whose rows are too large to be loaded unasked.
    pub huge_indexes: RwLock<HashSet<Box<[u8]>>>,
    pub disk: DiskWatch,
    /// Prefixes that may still take room, oldest first, each with the number of its deletion.
    pub deleted: Mutex<VecDeque<(Vec<u8>, u64)>>,
    /// The number of the last write that deleted anything.
    pub last_tombstone: AtomicU64,
    /// The one up to which tombstones have been compacted for room, and when that was last tried.
    pub tombstones_compacted: Mutex<(u64, Instant)>,
    /// How many files of parcels there have been.
    pub parcel_files: AtomicU64,
    faults: Arc<Faults>,
    compaction_pause: Mutex<CompactionPause>,
    seal: Mutex<manifest::Seal>,
    /// Declared after `db`, so that the database is closed first.
    pub directory: Directory,
}

#[derive(Clone, Copy, Default)]
struct CompactionPause {
    since: Option<Instant>,
    /// When a pause was last ended early. Room may not be what was lacking, and a quota does not show in
    /// the disk's measure, so that is not tried again at once.
    cut_short_at: Option<Instant>,
}

pub struct Directory {
    pub path: PathBuf,
    /// The file that says, while it exists, that this is not the store.
    marker: PathBuf,
    /// It has been replaced, or has yet to replace anything.
    is_disposable: AtomicBool,
}

impl Drop for Directory {
    fn drop(&mut self) {
        if *self.is_disposable.get_mut()
            && let Err(error) = self.remove()
        {
            tracing::warn!(%error, path = %self.path.display(), "could not remove an old store");
        }
    }
}

impl Directory {
    fn new(root: &Path, number: u64, is_disposable: bool) -> Self {
        let (path, marker) =
            (root.join(number.to_string()), root.join(format!("{UNFINISHED}{number}")));
        Self { path, marker, is_disposable: is_disposable.into() }
    }

    fn remove(&self) -> io::Result<()> {
        if self.path.exists() {
            fs::remove_dir_all(&self.path)?;
        }
        if self.marker.exists() {
            // No crash may leave the directory without its marker.
            self.sync_root()?;
            fs::remove_file(&self.marker)?;
        }
        Ok(())
    }

    fn sync_root(&self) -> io::Result<()> {
        fs::File::open(self.path.parent().expect("it is in the store's folder"))?.sync_all()
    }
}

/// What a database's own flushes and compactions have met.
#[derive(Default)]
struct Faults {
    damage: Mutex<Option<EngineError>>,
    /// A compaction has failed since this was last looked at.
    compaction_failed: AtomicBool,
    /// One has met damage, and would again.
    is_damaged: AtomicBool,
    /// It will never take another write.
    is_stopped: AtomicBool,
}

struct FaultListener(Arc<Faults>);

impl EventListener for FaultListener {
    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        use StatusSeverity::{KFatalError, KUnrecoverableError};
        let Err(error) = status.result() else { return };
        if !matches!(reason, DBBackgroundErrorReason::KCompaction) {
            let is_final = matches!(status.severity(), KFatalError | KUnrecoverableError);
            self.0.is_stopped.fetch_or(is_final, Ordering::SeqCst);
            return;
        }
        // A compaction that fails has changed nothing. After damage RocksDB would stop all writes,
        // though the store may be the last copy of its other rows. After a full disk it would refuse
        // the very compactions that make room.
        status.reset();
        match engine_error(error.clone()) {
            damage @ EngineError::Corrupt(_) => {
                self.0.is_damaged.store(true, Ordering::SeqCst);
                *self.0.damage.lock() = Some(damage);
            }
            error => tracing::warn!(%error, "a compaction failed, and will be tried again"),
        }
        self.0.compaction_failed.store(true, Ordering::SeqCst);
    }

    /// RocksDB would wait for room for a whole memtable, however little it has to flush. So the writes
    /// that are waiting resume it instead.
    fn on_error_recovery_begin(
        &self,
        _: DBBackgroundErrorReason,
        _: &BackgroundErrorStatus,
        recovers_by_itself: &mut bool,
    ) {
        *recovers_by_itself = false;
    }
}

impl Generations {
    /// Opens or creates the store in `root`, and waits for space if that takes any.
    pub fn open(
        root: PathBuf,
        mut options: Options,
        flush_bytes: u64,
    ) -> Result<Self, EngineError> {
        let ballast = Ballast::new(root.clone(), flush_bytes);
        options.add_event_listener(ballast.clone());
        let mut failures = 0;
        let (current, next_number) = loop {
            match open_newest(&root, &options, failures + 1 >= OPEN_ATTEMPTS) {
                Err(error @ EngineError::Full(_)) => pause(&error),
                Err(EngineError::Corrupt(_)) if failures < OPEN_ATTEMPTS => {
                    failures += 1;
                    std::thread::sleep(RETRY_AFTER / 4);
                }
                opened => break opened?,
            }
        };
        let generations = Self {
            ballast,
            disk: identify_disk(&root),
            gives_up: AtomicBool::new(false),
            root,
            options,
            current: RwLock::new(current),
            successor: Mutex::default(),
            predecessor: Mutex::default(),
            next_number: next_number.into(),
            writing: RwLock::default(),
            space_waiters: AtomicU64::new(0),
        };
        generations.hold_room();
        Ok(generations)
    }

    pub fn current(&self) -> Arc<Generation> {
        self.current.read().clone()
    }

    pub fn successor(&self) -> Result<Arc<Generation>, EngineError> {
        self.successor.lock().clone().ok_or_else(EngineError::no_successor)
    }

    pub fn begin_successor(&self) -> Result<(), EngineError> {
        let successor = self.create().inspect_err(|error| {
            if matches!(error, EngineError::Full(_)) {
                self.ballast.release_to(0);
            }
        })?;
        *self.successor.lock() = Some(successor);
        Ok(())
    }

    pub fn abandon_successor(&self) {
        let successor = self.successor.lock().take();
        drop(successor);
    }

    /// Repeats a write for the successor, if there is one. One that misses a write is of no use.
    pub fn mirror(&self, write: impl FnOnce(&Generation) -> Result<(), EngineError>) {
        if let Ok(successor) = self.successor()
            && let Err(error) = write(&successor)
        {
            tracing::warn!(%error, "giving up the store that was to replace this one");
            self.abandon_successor();
        }
    }

    pub fn promote_successor(&self) -> Result<(), EngineError> {
        let _writing = self.writing.read();
        let successor = self.successor.lock().take();
        self.promote(successor.ok_or_else(EngineError::no_successor)?)
    }

    pub fn wipe_provisionally(&self) -> Result<(), EngineError> {
        let _writing = self.writing.read();
        let empty = self.create()?;
        let old = std::mem::replace(&mut *self.current.write(), empty);
        // One that was provisional itself is disposable, and goes with its last snapshot.
        self.predecessor.lock().get_or_insert(old);
        Ok(())
    }

    pub fn confirm_wipe(&self) -> Result<(), EngineError> {
        let _writing = self.writing.read();
        self.promote(self.current())
    }

    /// Writes to the current database, however long the disk refuses. That loses nothing: meanwhile
    /// this worker falls behind, and the others take over its work.
    pub fn persevere(
        &self,
        attempt: impl Fn(&Generation) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        loop {
            let (generation, outcome) = {
                let (_writing, generation) = (self.writing.read(), self.current());
                let outcome = attempt(&generation);
                (generation, outcome)
            };
            match outcome {
                Err(error) if generation.faults.is_stopped.load(Ordering::SeqCst) => {
                    self.pause_or_give_up(error.clone())?;
                    match self.revive(&generation) {
                        Ok(true) => {}
                        Ok(false) => return Err(error),
                        Err(error @ EngineError::Corrupt(_)) => return Err(error),
                        Err(error) => tracing::warn!(%error, "could not copy the store"),
                    }
                }
                Ok(()) | Err(EngineError::Corrupt(_)) => return outcome,
                Err(error) => {
                    self.pause_or_give_up(error)?;
                    // If this fails, the next attempt says why.
                    let _ = generation.db.resume();
                }
            }
        }
    }

    pub fn pause_or_give_up(&self, error: EngineError) -> Result<(), EngineError> {
        self.pause_after(&error);
        if self.gives_up.load(Ordering::SeqCst) { Err(error) } else { Ok(()) }
    }

    fn pause_after(&self, error: &EngineError) {
        let is_full = u64::from(matches!(error, EngineError::Full(_)));
        self.space_waiters.fetch_add(is_full, Ordering::Relaxed);
        pause(error);
        // At the last moment, since whatever has filled the disk may still be at it.
        if is_full > 0 {
            self.release_room();
        }
        self.space_waiters.fetch_sub(is_full, Ordering::Relaxed);
    }

    pub fn is_full(&self) -> bool {
        self.space_waiters.load(Ordering::Relaxed) > 0
    }

    pub fn has_room_for(&self, prefixes: &[&[u8]]) -> bool {
        let ends = Vec::from_iter(prefixes.iter().map(|prefix| end_of(prefix)));
        let ranges = prefixes.iter().zip(&ends).map(|(start, end)| Range::new(start, end));
        let sizes = self.current().db.get_approximate_sizes(&Vec::from_iter(ranges));
        let in_memory = if prefixes.is_empty() { 0 } else { self.bytes_in_memory() };
        self.has_room(sizes.map_or(0, |sizes| sizes.iter().sum()) + in_memory)
    }

    /// Whether so many bytes could be written, besides what is yet to be flushed.
    fn has_room(&self, bytes: u64) -> bool {
        self.usage().is_none_or(|usage| usage.spare >= usage.reserve + bytes)
    }

    pub fn space(&self) -> Space {
        let (for_rows, for_deletes) = self.usage().map_or((u64::MAX, u64::MAX), |usage| {
            let left_after = |bytes| usage.spare.saturating_sub(bytes);
            (left_after(usage.reserve), left_after(LAST_RESERVE) / 2)
        });
        Space { for_rows: if self.is_full() { 0 } else { for_rows }, for_deletes, disk: self.disk }
    }

    /// Whether so little room is left that writes are refused, or soon will be.
    pub fn is_tight(&self) -> bool {
        self.usage().is_some_and(|usage| usage.spare < 2 * usage.reserve)
    }

    /// Has the ballast cover what is yet to be flushed, and some of the reserve. What has been released is
    /// taken back only once the disk is no longer full.
    pub fn hold_room(&self) {
        let usage = self.usage().filter(|usage| usage.spare > usage.reserve && !self.is_full());
        let Some(Usage { free, held_reserve, .. }) = usage else { return };
        let (wanted, current) = (self.bytes_in_memory() + held_reserve, self.current());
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
        Some(Usage { free, spare, reserve, held_reserve })
    }

    fn bytes_in_memory(&self) -> u64 {
        self.current().property(properties::CUR_SIZE_ALL_MEM_TABLES)
    }

    /// A database whose flush has failed never writes again, but still has every row, some of them in
    /// memory alone. This copies them to a new one, if there is room, and tells whether it did.
    fn revive(&self, stopped: &Arc<Generation>) -> Result<bool, EngineError> {
        let _nobody_writes = self.writing.write();
        if !Arc::ptr_eq(stopped, &self.current()) {
            return Ok(true);
        }
        self.abandon_successor();
        // The copy would take the place of a predecessor as well, without having all its rows.
        if self.predecessor.lock().is_some()
            || !self.has_room(stopped.property(properties::LIVE_SST_FILES_SIZE))
        {
            return Ok(false);
        }
        let (successor, mut options) = (self.create()?, ReadOptions::default());
        options.set_total_order_seek(true);
        options.fill_cache(false);
        let mut rows = stopped.db.raw_iterator_opt(options);
        rows.seek_to_first();
        while rows.valid() {
            let mut batch = WriteBatch::default();
            while let Some((key, value)) =
                rows.item().filter(|_| batch.size_in_bytes() < COPY_BATCH_BYTES)
            {
                batch.put(key, value);
                rows.next();
            }
            successor.db.write_without_wal(&batch).map_err(engine_error)?;
        }
        rows.status().map_err(engine_error)?;
        self.promote(successor).map(|()| true)
    }

    fn create(&self) -> Result<Arc<Generation>, EngineError> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let directory = Directory::new(&self.root, number, true);
        fs::File::create(&directory.marker)?;
        directory.sync_root()?;
        Generation::open(directory, &self.options)
    }

    fn promote(&self, successor: Arc<Generation>) -> Result<(), EngineError> {
        successor.flush()?;
        fs::remove_file(&successor.directory.marker)?;
        // From here a start takes the successor, so it is the store whatever else fails. The old one
        // may go only once a power loss could not bring the marker back.
        successor.directory.is_disposable.store(false, Ordering::Relaxed);
        let old = std::mem::replace(&mut *self.current.write(), successor.clone());
        while let Err(error) = old.directory.sync_root() {
            self.pause_after(&error.into());
        }
        let replaced = self.predecessor.lock().take().into_iter().chain([old]);
        for old in replaced.filter(|old| !Arc::ptr_eq(old, &successor)) {
            old.directory.is_disposable.store(true, Ordering::Relaxed);
        }
        Ok(())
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
fn identify_disk(root: &Path) -> Option<u64> {
    let machine = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let mut hasher = DefaultHasher::new();
    (machine, fs::metadata(root).ok()?.dev()).hash(&mut hasher);
    Some(hasher.finish())
}

fn pause(error: &EngineError) {
    match error {
        EngineError::Full(_) => tracing::error!(%error, "the disk is full; waiting for space"),
        _ => tracing::error!(%error, "the disk has refused a write; trying again"),
    }
    std::thread::sleep(RETRY_AFTER);
}

/// Gives the store, and a number that no directory has had. Others, which a crash has left, are
/// removed. If the store is too corrupt to open it may be renamed, but it may also be the last copy of
/// something, and is kept.
fn open_newest(
    root: &Path,
    options: &Options,
    may_set_aside: bool,
) -> Result<(Arc<Generation>, u64), EngineError> {
    // Also so that no power loss brings back the marker of the newest, once the others have been removed.
    weir_log::create_durable_directory(root)?;
    let names = fs::read_dir(root)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    let numbers = |prefix: &str| {
        let named = names.iter().filter_map(|name| name.to_str()?.strip_prefix(prefix));
        Vec::from_iter(named.filter_map(|number| number.parse::<u64>().ok()))
    };
    let (stores, unfinished, corrupt) = (numbers(""), numbers(UNFINISHED), numbers(CORRUPT));
    let unused = stores.iter().chain(&unfinished).chain(&corrupt).max().unwrap_or(&0) + 1;
    let newest = stores.iter().filter(|number| !unfinished.contains(number)).max();
    for &other in stores.iter().chain(&unfinished).filter(|&other| Some(other) != newest) {
        Directory::new(root, other, false).remove()?;
    }
    let open = |number| Generation::open(Directory::new(root, number, false), options);
    let generation = match (newest, open(*newest.unwrap_or(&unused))) {
        (Some(number), Err(EngineError::Corrupt(reason))) if may_set_aside => {
            let aside = root.join(format!("{CORRUPT}{number}"));
            tracing::error!(reason, aside = %aside.display(), "starting with an empty store");
            fs::rename(root.join(number.to_string()), aside)?;
            open(unused)?
        }
        (None, Err(error)) => {
            // What there is of a new store would be taken for a damaged one.
            Directory::new(root, unused, false).remove()?;
            return Err(error);
        }
        (_, opened) => opened?,
    };
    if !unfinished.is_empty() {
        let reason = "it was being replaced when the node stopped".into();
        generation.note_damage(EngineError::Corrupt(reason));
    }
    Ok((generation, unused + 1))
}

impl Generation {
    fn open(directory: Directory, options: &Options) -> Result<Arc<Self>, EngineError> {
        let path = &directory.path;
        // That fails too if CURRENT is missing, when RocksDB would take the directory for a new one, and delete its tables.
        if path.exists() {
            manifest::check(path)?;
        }
        let (mut options, faults) = (options.clone(), Arc::<Faults>::default());
        options.add_event_listener(FaultListener(faults.clone()));
        let db = DB::open(&options, path).map_err(|error| match error.as_ref() {
            message if message.contains("No such file") => EngineError::Corrupt(message.into()),
            _ => engine_error(error),
        })?;
        if path.join(PARCELS).exists() {
            fs::remove_dir_all(path.join(PARCELS))?;
        }
        directory.sync_root()?;
        let (deleted, parcel_files, compaction_pause, seal) = Default::default();
        let generation = Arc::new(Self {
            resident: Resident::default(),
            huge_indexes: RwLock::default(),
            disk: DiskWatch::default(),
            last_tombstone: db.latest_sequence_number().into(),
            tombstones_compacted: Mutex::new((0, Instant::now())),
            db,
            deleted,
            parcel_files,
            faults,
            compaction_pause,
            seal,
            directory,
        });
        let snapshot = RocksSnapshot::of(generation.clone());
        snapshot.get(FORMAT)?;
        snapshot.scan(RECORDS, RECORDS, &mut |_, _| ControlFlow::Continue(()))?;
        generation.seal_manifest();
        Ok(generation)
    }

    /// Makes durable what has been written.
    pub fn flush(&self) -> Result<(), EngineError> {
        self.db.flush().map_err(engine_error).map(|()| self.seal_manifest())
    }

    /// The rows are durable without a seal, and a full disk must not be kept from the flush that frees it.
    fn seal_manifest(&self) {
        if let Err(error) = self.seal.lock().extend(&self.directory.path) {
            tracing::warn!(%error, "could not seal the store's manifest; the next flush will try again");
        }
    }

    pub fn note_tombstones(&self) {
        self.last_tombstone.store(self.db.latest_sequence_number(), Ordering::Relaxed);
    }

    /// Whether no snapshot is from before the write with this number.
    pub fn is_unseen(&self, write: u64) -> bool {
        let number = |property: &str| self.db.property_int_value(property).ok().flatten();
        number("rocksdb.num-snapshots") == Some(0)
            || number("rocksdb.oldest-snapshot-sequence") >= Some(write)
    }

    pub fn note_deleted(&self, prefix: &[u8]) {
        let mut deleted = self.deleted.lock();
        deleted.truncate(MAX_DELETED);
        deleted.push_back((prefix.to_vec(), self.db.latest_sequence_number()));
    }

    /// Pauses compactions after one has failed, or lets them go on. While they are paused, no write
    /// waits for them.
    fn pace_compactions(&self, has_room: impl FnOnce() -> bool) {
        // Only this changes it. The lock is not held meanwhile: a disk may hang, and clients' threads take it too.
        let CompactionPause { since, mut cut_short_at } = *self.compaction_pause.lock();
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < COMPACTION_PAUSE);
        let pause = self.faults.compaction_failed.swap(false, Ordering::SeqCst);
        if !pause && (since.is_none() || self.faults.is_damaged.load(Ordering::SeqCst)) {
            return;
        }
        if !pause && is_recent(since) {
            if is_recent(cut_short_at) || !has_room() {
                return;
            }
            cut_short_at = Some(Instant::now());
        }
        let since = pause.then(Instant::now);
        *self.compaction_pause.lock() = CompactionPause { since, cut_short_at };
        // It takes effect even if the disk refuses RocksDB's record of its options.
        let _ = self.db.set_options(&[("disable_auto_compactions", &pause.to_string())]);
    }

    /// Whether so many files wait for a compaction that is to be expected.
    pub fn awaits_compaction_of(&self, files: u64) -> bool {
        self.property(&properties::num_files_at_level(0)) >= files
            && self.compaction_pause.lock().since.is_none()
    }

    /// Waits a while for flushes and compactions to keep up, before a very large value is written. Each of the files
    /// that wait may hold one, and a read or a compaction has a block of each in memory at once.
    pub fn make_way_for_large_value(&self) {
        let began = Instant::now();
        while began.elapsed() < LARGE_VALUE_PATIENCE
            && self.compaction_pause.lock().since.is_none()
            && (self.property(properties::NUM_IMMUTABLE_MEM_TABLE) > 0
                || self.property(&properties::num_files_at_level(0)) >= COMPACTED_FILES)
        {
            std::thread::sleep(LARGE_VALUE_POLL);
        }
    }

    pub fn note_damage(&self, damage: EngineError) {
        *self.faults.damage.lock() = Some(damage);
    }

    pub fn take_damage(&self) -> Option<EngineError> {
        self.faults.damage.lock().take()
    }

    pub fn property(&self, name: &properties::PropName) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }
}

#[test]
fn compactions_go_on_once_there_is_room_but_not_again_and_again() {
    let options = super::options(64 * MIB, super::Sizes::new(64 * MIB, MAX_RESERVE));
    let folder = tempfile::tempdir().unwrap();
    let store = Generations::open(folder.path().into(), options, MIB).unwrap().current();
    let compacts_after = |fails, has_room| {
        store.faults.compaction_failed.store(fails, Ordering::SeqCst);
        store.pace_compactions(|| has_room);
        store.awaits_compaction_of(0)
    };
    assert!(!compacts_after(true, false) && !compacts_after(false, false));
    assert!(compacts_after(false, true));
    assert!(!compacts_after(true, true) && !compacts_after(false, true));
}

//! One open RocksDB database, with what is kept in memory about it.

use std::collections::VecDeque;
use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};
use rust_rocksdb::{DB, FlushOptions, LiveFile, Options, properties};
use weir_store::engine::{Batch, EngineError, FORMAT, RECORDS, Snapshot};
use weir_types::fuel;

use super::directory::Directory;
use super::faults::{FaultListener, Faults};
use crate::counts::KnownCounts;
use crate::direct::Direct;
use crate::disk_watch::DiskWatch;
use crate::parcel::PARCELS;
use crate::ticks::{Header, Ticks};
use crate::{BACKLOG_FILES, Files, MAX_DELETED, engine_error, manifest};

/// How long there are no compactions after one has failed, unless there is room for them sooner. Each would
/// fill the disk again for a moment.
const COMPACTION_PAUSE: Duration = Duration::from_secs(60);
/// How long none begins after a parcel has asked for that, unless it is delivered sooner.
const PAUSE_FOR_PARCEL: Duration = Duration::from_secs(10);
/// RocksDB compacts the files of level 0 once there are this many.
const COMPACTED_FILES: u64 = 4;
const LARGE_VALUE_PATIENCE: Duration = Duration::from_secs(1);
const LARGE_VALUE_POLL: Duration = Duration::from_millis(5);

pub struct Generation {
    pub db: DB,
    pub ticks: Ticks,
    pub direct: Direct,
    pub gaps: crate::gaps::Gaps,
    pub disk: DiskWatch,
    pub counts: KnownCounts,
    /// See [`turn_to_iterate`](Self::turn_to_iterate).
    large_values: OnceLock<ReentrantMutex<()>>,
    pub large_value_bytes: AtomicUsize,
    /// Prefixes that may still take room, oldest first, each with the number of its deletion.
    pub deleted: Mutex<VecDeque<(Vec<u8>, u64)>>,
    /// Completes when the ranges that were deleted before it was opened have been compacted.
    pub has_freed_gaps: Once,
    /// The number of the last write that deleted anything.
    pub last_tombstone: AtomicU64,
    /// The one up to which tombstones have been compacted for room, and when that was last tried.
    pub tombstones_compacted: Mutex<(u64, Instant)>,
    /// Whether parcels and the last level are compressed densely now.
    pub is_dense: AtomicBool,
    /// How many files of parcels there have been.
    pub parcel_files: AtomicU64,
    pub(super) faults: Arc<Faults>,
    compaction_pause: Mutex<CompactionPause>,
    seal: Mutex<manifest::Sealer>,
    /// Declared after `db`, so that the database is closed first.
    pub directory: Directory,
}

#[derive(Clone, Copy, Default)]
struct CompactionPause {
    since: Option<Instant>,
    /// When a pause was last ended early. Room may not be what was lacking, and a quota does not show in
    /// the disk's measure, so that is not tried again at once.
    cut_short_at: Option<Instant>,
    /// Until when a parcel wants none to begin.
    for_parcel_until: Option<Instant>,
    /// Whether RocksDB has been told, for either reason.
    is_in_force: bool,
}

impl Generation {
    pub(super) fn open(directory: Directory, options: &Options) -> Result<Arc<Self>, EngineError> {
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
            ticks: Ticks::default(),
            direct: Direct::default(),
            gaps: Default::default(),
            disk: DiskWatch::default(),
            counts: KnownCounts::default(),
            large_values: OnceLock::new(),
            large_value_bytes: usize::MAX.into(),
            is_dense: AtomicBool::new(false),
            has_freed_gaps: Once::new(),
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
        let snapshot = Files::of(generation.clone());
        snapshot.get(FORMAT)?;
        snapshot.scan(RECORDS, RECORDS, &mut |_, _| ControlFlow::Continue(()))?;
        generation.seal_manifest();
        Ok(generation)
    }

    /// Makes durable what has been written.
    pub fn flush(&self) -> Result<(), EngineError> {
        self.flush_memtables(&FlushOptions::default()).map(|()| self.seal_manifest())
    }

    /// A flush that the stream is waiting for. Any other first waits until compactions have made room in level 0.
    pub fn flush_at_once(&self) -> Result<(), EngineError> {
        let mut options = FlushOptions::default();
        options.set_allow_write_stall(true);
        self.flush_memtables(&options)
    }

    pub fn flush_memtables(&self, options: &FlushOptions) -> Result<(), EngineError> {
        let flush = || self.db.flush_opt(options);
        self.direct.flush(self.ticks.settled(), flush).map_err(engine_error)
    }

    /// Runs `write`, which gives `db` a batch, and a parcel with keys of some segments. Every change to its rows must
    /// go through this, from the first snapshot on.
    pub fn change(
        &self,
        change: (&Batch, &[Header]),
        write: impl FnOnce() -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        self.ticks.change(change, |tick| {
            tick.inspect(|&tick| self.direct.note(change, tick));
            self.gaps.note(change);
            write()
        })
    }

    /// The rows are durable without a seal, and a full disk must not be kept from the flush that frees it.
    fn seal_manifest(&self) {
        if let Err(error) = self.seal.lock().extend(&self.directory.path) {
            tracing::warn!(%error, "could not seal the store's manifest; the next flush will try again");
        }
    }

    /// Seals what compactions have recorded, since their inputs are gone. A failure is left for the next flush to report.
    pub fn seal_compactions(&self) {
        if let Some(mut seal) = self.seal.try_lock() {
            let _ = seal.extend(&self.directory.path);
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

    /// Pauses compactions after one has failed and before a parcel, or lets them go on. While they are paused, no write
    /// waits for them.
    pub(super) fn pace_compactions(&self, has_room: impl FnOnce() -> bool) {
        self.follow_failures(has_room);
        // The lock is not held meanwhile: a disk may hang, and clients' threads take it too.
        let pause = *self.compaction_pause.lock();
        let is_wanted = pause.since.is_some() || self.is_paused_for_parcel();
        if is_wanted != pause.is_in_force {
            // It takes effect even if the disk refuses RocksDB's record of its options.
            let _ = self.db.set_options(&[("disable_auto_compactions", &is_wanted.to_string())]);
            self.compaction_pause.lock().is_in_force = is_wanted;
        }
    }

    fn follow_failures(&self, has_room: impl FnOnce() -> bool) {
        let CompactionPause { since, mut cut_short_at, .. } = *self.compaction_pause.lock();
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
        let mut pause = self.compaction_pause.lock();
        (pause.since, pause.cut_short_at) = (since, cut_short_at);
    }

    /// Has no compaction begin for a while, and says whether none is running. RocksDB ingests no file beneath
    /// a running one that spans it, and each one from level 0 spans everything.
    pub fn pause_for_parcel(&self) -> bool {
        // Parcels that come one after another must not keep level 0 from being compacted.
        if self.property(&properties::num_files_at_level(0)) >= BACKLOG_FILES {
            return false;
        }
        let mut pause = self.compaction_pause.lock();
        pause.for_parcel_until = Some(Instant::now() + PAUSE_FOR_PARCEL);
        let is_in_force = pause.is_in_force;
        drop(pause);
        is_in_force && self.property(properties::NUM_RUNNING_COMPACTIONS) == 0
    }

    pub fn is_paused_for_parcel(&self) -> bool {
        self.compaction_pause.lock().for_parcel_until > Some(Instant::now())
    }

    pub fn end_pause_for_parcel(&self) {
        self.compaction_pause.lock().for_parcel_until = None;
    }

    /// Whether so many files wait for a compaction that is to be expected.
    pub fn awaits_compaction_of(&self, files: u64) -> bool {
        self.property(&properties::num_files_at_level(0)) >= files && self.expects_compactions()
    }

    fn expects_compactions(&self) -> bool {
        !self.compaction_pause.lock().is_in_force
    }

    /// Waits a while for flushes and compactions to keep up, before a very large value is written. Each of the files
    /// that wait may hold one, and a read or a compaction has a block of each in memory at once.
    pub fn make_way_for_large_value(&self) {
        self.large_values.get_or_init(Default::default);
        let began = Instant::now();
        while began.elapsed() < LARGE_VALUE_PATIENCE
            && self.expects_compactions()
            && (self.property(properties::NUM_IMMUTABLE_MEM_TABLE) > 0
                || self.property(&properties::num_files_at_level(0)) >= COMPACTED_FILES)
        {
            std::thread::sleep(LARGE_VALUE_POLL);
        }
    }

    /// Whether a very large value would [wait](Self::make_way_for_large_value) for compactions, and may come.
    pub fn holds_up_large_values(&self) -> bool {
        self.large_values.get().is_some() && self.awaits_compaction_of(COMPACTED_FILES)
    }

    /// An iterator may hold a very large value of each file. So once any has been written or read, the threads that can wait take turns.
    pub fn turn_to_iterate(&self) -> Option<ReentrantMutexGuard<'_, ()>> {
        self.large_values.get().filter(|_| !fuel::is_attempt()).map(ReentrantMutex::lock)
    }

    #[inline]
    pub fn note_read(&self, value: &[u8]) {
        if value.len() > self.large_value_bytes.load(Ordering::Relaxed) {
            self.large_values.get_or_init(Default::default);
        }
    }

    pub fn note_damage(&self, damage: EngineError) {
        *self.faults.damage.lock() = Some(damage);
    }

    pub fn take_damage(&self) -> Option<EngineError> {
        self.faults.damage.lock().take()
    }

    /// Whether RocksDB has stopped writes for a failure, and none has succeeded since.
    pub fn may_refuse_writes(&self) -> bool {
        self.faults.stops.load(Ordering::SeqCst) > self.faults.stops_passed.load(Ordering::SeqCst)
    }

    pub fn path_of(&self, file: &LiveFile) -> PathBuf {
        self.directory.path.join(file.name.trim_start_matches('/'))
    }

    pub fn property(&self, name: &properties::PropName) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }
}

#[test]
fn compactions_go_on_once_there_is_room_but_not_again_and_again() {
    use crate::{Generations, MIB, Sizes, options};
    let options = options(64 * MIB, Sizes::new(64 * MIB, super::room::MAX_RESERVE));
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

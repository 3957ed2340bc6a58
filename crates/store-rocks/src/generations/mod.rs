//! The databases in a store's folder: the current one, and perhaps a successor that is being filled.
//!
//! Each has a numbered directory, because snapshots may still be reading an old one. Beside a
//! successor lies a file `unfinished-N`, from before it is made until it is whole and flushed. So a
//! start after any crash takes the newest directory that has no such file, and that one is whole.
//! After a provisional wipe the current one has such a file too, and its predecessor is kept.

mod checkpoints;
mod database;
mod directory;
mod faults;
mod room;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rust_rocksdb::{DB, Options, ReadOptions, WriteBatch, properties};
use weir_store::engine::EngineError;

pub use self::checkpoints::{checkpoint_in, checkpoints_in};
pub use self::database::Generation;
use self::directory::{Directory, open_newest};
pub use self::directory::{has_store, newest_store};
use self::faults::Faults;
use self::room::identify_disk;
pub use self::room::reserve_at;
use crate::ballast::Ballast;
use crate::engine_error;

/// How often a write that the disk has refused is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A disk may fail a read once. A store is set aside only if it cannot be opened so many times.
const OPEN_ATTEMPTS: u32 = 3;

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

impl Generations {
    /// Opens or creates the store in `root`. That takes a little space.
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
                let Faults { stops, stops_passed, .. } = &*generation.faults;
                let earlier_stops = stops.load(Ordering::SeqCst);
                let outcome = attempt(&generation);
                if outcome.is_ok() {
                    stops_passed.fetch_max(earlier_stops, Ordering::SeqCst);
                }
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
        let successor = self.create()?;
        copy_rows(&stopped.db, &successor.db)?;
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

fn copy_rows(from: &DB, to: &DB) -> Result<(), EngineError> {
    let mut options = ReadOptions::default();
    options.set_total_order_seek(true);
    options.fill_cache(false);
    let mut rows = from.raw_iterator_opt(options);
    rows.seek_to_first();
    while rows.valid() {
        let mut batch = WriteBatch::default();
        while let Some((key, value)) =
            rows.item().filter(|_| batch.size_in_bytes() < COPY_BATCH_BYTES)
        {
            batch.put(key, value);
            rows.next();
        }
        to.write_without_wal(&batch).map_err(engine_error)?;
    }
    rows.status().map_err(engine_error)
}

pub fn pause(error: &EngineError) {
    match error {
        EngineError::Full(_) => tracing::error!(%error, "the disk is full; waiting for space"),
        _ => tracing::error!(%error, "the disk has refused a write; trying again"),
    }
    std::thread::sleep(RETRY_AFTER);
}

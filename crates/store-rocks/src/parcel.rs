//! A parcel is some sorted files, which RocksDB takes into its tree by one edit of its manifest.

use std::any::Any;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rust_rocksdb::{FlushOptions, IngestExternalFileOptions, Options, SstFileWriter};
use weir_store::engine::{Batch, EngineError, Parcel, Write};

use super::level_zero::LevelZero;
use super::ticks::{Header, header_of};
use super::{Generation, Generations, LEVELS, end_of, engine_error};

/// The folder for the files, inside the database's. It is emptied at every start.
pub const PARCELS: &str = "parcels";

/// A key that is above all those that are used.
const UNUSED_KEY: &[u8] = &[u8::MAX; 4];

self_cell::self_cell!(
    struct OpenFile {
        owner: Options,
        #[covariant]
        dependent: SstFileWriter,
    }
);

pub struct RocksParcel {
    generations: Arc<Generations>,
    level_zero: Arc<LevelZero>,
    /// The one whose folder has the files.
    generation: Arc<Generation>,
    options: Options,
    files: Vec<PathBuf>,
    /// The last of the files, until it is finished.
    open: Option<OpenFile>,
    file_bytes: u64,
    large_value_bytes: usize,
    has_large_value: bool,
    /// The segments that its keys are in.
    segments: Vec<Header>,
}

impl Generation {
    /// A name that no file has had, in the folder for parcels.
    pub(super) fn next_temporary_path(&self) -> std::io::Result<PathBuf> {
        let folder = self.directory.path.join(PARCELS);
        fs::create_dir_all(&folder)?;
        Ok(folder.join(format!("{}.sst", self.parcel_files.fetch_add(1, Ordering::Relaxed))))
    }
}

impl RocksParcel {
    pub(super) fn new(
        (generations, level_zero): (Arc<Generations>, Arc<LevelZero>),
        options: Options,
        file_bytes: u64,
        large_value_bytes: usize,
    ) -> Self {
        let generation = generations.current();
        Self {
            generations,
            level_zero,
            generation,
            options,
            files: Vec::new(),
            open: None,
            file_bytes,
            large_value_bytes,
            has_large_value: false,
            segments: Vec::new(),
        }
    }

    /// An empty parcel, for a few keys that go with this one.
    fn sibling(&self) -> Self {
        let engine = (self.generations.clone(), self.level_zero.clone());
        Self::new(engine, self.options.clone(), self.file_bytes, usize::MAX)
    }

    /// A parcel of the writes of a small batch.
    fn enclosure(&self, batch: &Batch) -> Result<Self, EngineError> {
        let mut parcel = self.sibling();
        let mut keys = BTreeMap::new();
        for write in batch.iter() {
            match write {
                Write::Put(key, value) => drop(keys.insert(key, Some(value))),
                Write::Delete(key) => drop(keys.insert(key, None)),
                // Files that overlap would all land in level 0, so these are kept narrow.
                Write::DeletePrefix(prefix) => {
                    parcel.write(|file| file.delete_range(prefix, &end_of(prefix)))?;
                    parcel.seal()?;
                }
            }
        }
        for (key, value) in keys {
            parcel.write(|file| match value {
                Some(value) => file.put(key, value),
                None => file.delete(key),
            })?;
        }
        parcel.seal().map(|()| parcel)
    }

    /// Adds the files and `batch` to a database, even a damaged one, which has to go on following the log.
    ///
    /// To find a file's level RocksDB reads the blocks where it would start. But it puts a file above an
    /// earlier one of the same call that it overlaps, and reads nothing once that has led to level 0.
    fn ingest(&self, batch: &Batch, generation: &Generation) -> Result<(), EngineError> {
        match self.ingest_after(&[], batch, generation) {
            Err(damage @ EngineError::Corrupt(_)) => generation.note_damage(damage),
            outcome => return outcome,
        }
        let mut ladder = self.sibling();
        for _ in 0..=LEVELS {
            ladder.delete(UNUSED_KEY).and_then(|()| ladder.seal())?;
        }
        self.ingest_after(&ladder.files, batch, generation)
    }

    /// One attempt, which begins with the files `first`. This parcel keeps its own, so they can be
    /// added to another database too.
    fn ingest_after(
        &self,
        first: &[PathBuf],
        batch: &Batch,
        generation: &Generation,
    ) -> Result<(), EngineError> {
        let rest = self.enclosure(batch)?;
        // RocksDB refuses to add nothing.
        if self.files.is_empty() && rest.files.is_empty() {
            return Ok(());
        }
        let add_files = |by_link| {
            let mut options = IngestExternalFileOptions::default();
            options.set_link_files(by_link);
            let files = [first, &self.files, &rest.files].concat();
            let add =
                || generation.db.ingest_external_file_opts(&options, files).map_err(engine_error);
            generation.change((batch, &self.segments), add)
        };
        // The files are durable at once, and a crash must leave a prefix of the batches.
        generation.flush_at_once()?;
        match add_files(true) {
            // File systems without hard links refuse them with various errors, and RocksDB copies by itself
            // after only two of those. It links before it changes anything, so this repeats nothing.
            Err(EngineError::Failed(message)) if message.contains("while link file") => {
                add_files(false)?
            }
            added => added?,
        }
        generation.note_tombstones();
        for write in batch.iter() {
            if let Write::DeletePrefix(prefix) = write {
                generation.note_deleted(prefix);
            }
        }
        Ok(())
    }

    fn note(&mut self, key: &[u8]) {
        let header = header_of(key).filter(|header| self.segments.last() != Some(header));
        self.segments.extend(header);
    }

    /// Does something to the open file, and says how large that then is.
    fn write(
        &mut self,
        write: impl FnOnce(&mut SstFileWriter) -> Result<(), rust_rocksdb::Error>,
    ) -> Result<u64, EngineError> {
        if self.open.is_none() {
            let path = self.files.push_mut(self.generation.next_temporary_path()?).clone();
            self.open = Some(OpenFile::try_new(self.options.clone(), |options| {
                let mut file = SstFileWriter::create(options);
                file.open(path).map(|()| file).map_err(engine_error)
            })?);
        }
        let file = self.open.as_mut().expect("it has been opened");
        file.with_dependent_mut(|_, file| write(file).map(|()| file.file_size()))
            .map_err(engine_error)
    }
}

impl Parcel for RocksParcel {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), EngineError> {
        self.note(key);
        self.has_large_value |= value.len() > self.large_value_bytes;
        if self.write(|file| file.put(key, value))? < self.file_bytes {
            Ok(())
        } else {
            self.seal()
        }
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), EngineError> {
        self.note(key);
        if self.write(|file| file.delete(key))? < self.file_bytes { Ok(()) } else { self.seal() }
    }

    fn seal(&mut self) -> Result<(), EngineError> {
        let Some(mut file) = self.open.take() else { return Ok(()) };
        file.with_dependent_mut(|_, file| file.finish()).map_err(engine_error)
    }

    fn append(&mut self, later: Box<dyn Parcel>) -> Result<(), EngineError> {
        let mut later: Box<Self> =
            (later as Box<dyn Any>).downcast().expect("it is of this engine");
        // Its files would go with the folder of a store that has been replaced.
        if !Arc::ptr_eq(&self.generation, &later.generation) {
            return Err(EngineError::Failed("it was replaced while a parcel was made".into()));
        }
        self.seal().and_then(|()| later.seal())?;
        self.files.append(&mut later.files);
        self.segments.append(&mut later.segments);
        self.has_large_value |= later.has_large_value;
        Ok(())
    }

    fn clear_way(&self) -> bool {
        self.generations.current().pause_for_parcel()
    }

    fn prepare(&mut self) -> Result<(), EngineError> {
        self.seal()?;
        // The delivery flushes again, and deals with any failure.
        let _ = self.generations.current().flush_memtables(&FlushOptions::default());
        Ok(())
    }

    fn deliver(mut self: Box<Self>, batch: &Batch) -> Result<(), EngineError> {
        self.seal()?;
        if self.has_large_value {
            self.generations.current().make_way_for_large_value();
        }
        self.level_zero.admit(self.files.len(), &self.generations.current());
        self.generations.persevere(|generation| self.ingest(batch, generation))?;
        self.generations.current().end_pause_for_parcel();
        self.generations.mirror(|successor| self.ingest(batch, successor));
        Ok(())
    }
}

impl Drop for RocksParcel {
    fn drop(&mut self) {
        // A database has its own links or copies of those that it took, and any that stays goes at the next start.
        self.files.iter().for_each(|file| drop(fs::remove_file(file)));
    }
}

#[test]
fn a_delivery_does_not_wait_for_compactions_that_get_no_processor() {
    use parking_lot::RwLock;
    use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};

    use crate::{MIB, Sizes, options};

    struct Starved(Arc<RwLock<()>>);
    impl EventListener for Starved {
        fn on_compaction_begin(&self, _: &CompactionJobInfo) {
            drop(self.0.read());
        }
    }
    let (folder, gate) = (tempfile::tempdir().unwrap(), Arc::<RwLock<()>>::default());
    let mut options = options(64 * MIB, Sizes::new(64 * MIB, 1024 * MIB));
    options.add_event_listener(Starved(gate.clone()));
    let generations = Generations::open(folder.path().into(), options.clone(), MIB).unwrap();
    let engine = (Arc::new(generations), Arc::default());
    let (db, _starved) = (&engine.0.current().db, gate.write());
    let waiting = || engine.0.current().property(&rust_rocksdb::properties::num_files_at_level(0));
    while waiting() < 50 {
        db.put([1], b"by the stream").unwrap();
        let mut parcel = Box::new(RocksParcel::new(engine.clone(), options.clone(), MIB, 1000));
        parcel.put(&[1], b"in bulk").unwrap();
        parcel.deliver(&Batch::default()).unwrap();
    }
}

#[test]
fn a_parcel_waits_for_the_compaction_that_spans_it_and_then_lies_at_the_bottom() {
    use parking_lot::RwLock;
    use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};

    use crate::tombstones::{LAST_LEVEL, files};
    use crate::{MIB, Sizes, options};

    struct Gated(Arc<RwLock<()>>, std::sync::mpsc::Sender<()>);
    impl EventListener for Gated {
        fn on_compaction_begin(&self, _: &CompactionJobInfo) {
            let _ = self.1.send(());
            drop(self.0.read());
        }
    }
    let (folder, gate) = (tempfile::tempdir().unwrap(), Arc::<RwLock<()>>::default());
    let (has_begun, begun) = std::sync::mpsc::channel();
    let mut options = options(64 * MIB, Sizes::new(64 * MIB, 1024 * MIB));
    options.add_event_listener(Gated(gate.clone(), has_begun));
    let generations =
        Arc::new(Generations::open(folder.path().into(), options.clone(), MIB).unwrap());
    let (generation, closed) = (generations.current(), gate.write());
    let flush_four = || {
        for _ in 0..4 {
            [[1], [3]].iter().for_each(|key| generation.db.put(key, b"by the stream").unwrap());
            generation.flush().unwrap();
        }
    };
    flush_four();
    begun.recv().unwrap();
    let mut parcel =
        Box::new(RocksParcel::new((generations.clone(), Arc::default()), options, MIB, 1000));
    parcel.put(&[2], b"in bulk").unwrap();
    let is_clear = || {
        generations.pace_compactions();
        parcel.clear_way()
    };
    assert!(!is_clear() && !is_clear());
    flush_four();
    drop(closed);
    while !is_clear() {
        std::thread::yield_now();
    }
    assert!(begun.try_recv().is_err());
    parcel.deliver(&Batch::default()).unwrap();
    let ingested = files(&generation).find(|file| file.start_key == Some(vec![2]));
    assert_eq!(ingested.unwrap().level, LAST_LEVEL);
    generations.pace_compactions();
    begun.recv().unwrap();
}

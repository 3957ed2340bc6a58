//! A parcel is some sorted files, which RocksDB takes into its tree by one edit of its manifest.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rust_rocksdb::{IngestExternalFileOptions, Options, SstFileWriter};

use super::{Generation, MIB, end_of};
use crate::engine::{Batch, EngineError, Parcel, Write};

/// The folder for the files, inside the database's. It is emptied at every start.
pub const PARCELS: &str = "parcels";

/// A file's index and filter are in memory until it is finished. But all the files may land in
/// level 0, where too many would slow writes.
const FILE_BYTES: u64 = 256 * MIB;

self_cell::self_cell!(
    struct OpenFile {
        owner: Options,
        #[covariant]
        dependent: SstFileWriter,
    }
);

pub struct RocksParcel {
    generation: Arc<Generation>,
    options: Options,
    files: Vec<PathBuf>,
    /// The last of the files, until it is finished.
    open: Option<OpenFile>,
}

impl RocksParcel {
    pub(super) fn new(generation: Arc<Generation>, options: Options) -> Self {
        Self { generation, options, files: Vec::new(), open: None }
    }

    /// Does something to the open file, and says how large that then is.
    fn write(
        &mut self,
        write: impl FnOnce(&mut SstFileWriter) -> Result<(), rust_rocksdb::Error>,
    ) -> Result<u64, EngineError> {
        let file = match &mut self.open {
            Some(file) => file,
            none => {
                let folder = self.generation.directory.path.join(PARCELS);
                fs::create_dir_all(&folder)?;
                let number = self.generation.parcel_files.fetch_add(1, Ordering::Relaxed);
                let path = self.files.push_mut(folder.join(format!("{number}.sst")));
                none.insert(OpenFile::try_new(self.options.clone(), |options| {
                    let mut file = SstFileWriter::create(options);
                    file.open(path).map(|()| file)
                })?)
            }
        };
        Ok(file.with_dependent_mut(|_, file| write(file).map(|()| file.file_size()))?)
    }
}

impl Parcel for RocksParcel {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), EngineError> {
        if self.write(|file| file.put(key, value))? < FILE_BYTES { Ok(()) } else { self.seal() }
    }

    fn seal(&mut self) -> Result<(), EngineError> {
        let Some(mut file) = self.open.take() else { return Ok(()) };
        Ok(file.with_dependent_mut(|_, file| file.finish())?)
    }

    fn deliver(mut self: Box<Self>, batch: &Batch) -> Result<(), EngineError> {
        self.seal()?;
        let (mut keys, mut prefixes) = (BTreeMap::new(), Vec::new());
        for write in batch.iter() {
            match write {
                Write::Put(key, value) => drop(keys.insert(key, Some(value))),
                Write::Delete(key) => drop(keys.insert(key, None)),
                Write::DeletePrefix(prefix) => prefixes.push(prefix),
            }
        }
        for (key, value) in keys {
            self.write(|file| match value {
                Some(value) => file.put(key, value),
                None => file.delete(key),
            })?;
        }
        // Files that overlap would all land in level 0, so these are kept narrow.
        for prefix in &prefixes {
            self.seal()?;
            self.write(|file| file.delete_range(*prefix, &end_of(prefix)))?;
        }
        self.seal()?;

        let Generation { db, space, .. } = &*self.generation;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // The files are durable at once, and a crash must leave a prefix of the batches.
        space.until_there_is_space(|| db.flush())?;
        space
            .until_there_is_space(|| db.ingest_external_file_opts(&options, self.files.clone()))?;
        prefixes.into_iter().for_each(|prefix| self.generation.note_deleted(prefix));
        Ok(())
    }
}

impl Drop for RocksParcel {
    fn drop(&mut self) {
        // Those that were delivered are gone already, and any that stays goes at the next start.
        self.files.iter().for_each(|file| drop(fs::remove_file(file)));
    }
}

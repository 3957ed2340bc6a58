//! Copies of the store as it was, which share its files. Each is a store's folder of its own, `checkpoint-POSITION`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rust_rocksdb::DB;
use rust_rocksdb::checkpoint::Checkpoint;
use weir_store::engine::EngineError;

use super::{Generation, Generations, copy_rows, has_store};
use crate::engine_error;

const CHECKPOINT: &str = "checkpoint-";

/// The folder of the checkpoint with this `name`, of the store in `root`.
pub fn checkpoint_in(root: &Path, name: u64) -> PathBuf {
    root.join(format!("{CHECKPOINT}{name}"))
}

/// The names of the checkpoints of the store in `root`.
pub fn checkpoints_in(root: &Path) -> io::Result<Vec<u64>> {
    let name = |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(CHECKPOINT)?.parse().ok();
    fs::read_dir(root)?.filter_map(|it| it.map(name).transpose()).collect()
}

impl Generations {
    pub fn checkpoint(&self, name: u64) -> Result<(), EngineError> {
        let folder = checkpoint_in(&self.root, name);
        if has_store(&folder)? {
            return Ok(());
        }
        self.persevere(Generation::flush_at_once)?;
        weir_log::create_durable_directory(&folder)?;
        // RocksDB gives the directory its name once it is whole. With this size it does not flush again, which could wait.
        let (current, database) = (self.current(), folder.join("1"));
        let linked = Checkpoint::new(&current.db)
            .and_then(|it| it.create_checkpoint_with_log_size(&database, u64::MAX));
        match linked.map_err(engine_error) {
            // As for a parcel, RocksDB copies by itself after only some of the errors of a file system without hard links.
            Err(EngineError::Failed(message)) if message.contains("while link file") => {
                let partial = folder.join("partial");
                let _ = fs::remove_dir_all(&partial);
                let copy = DB::open(&self.options, &partial).map_err(engine_error)?;
                copy_rows(&current.db, &copy)?;
                copy.flush().map_err(engine_error)?;
                drop(copy);
                fs::rename(partial, database)?;
            }
            linked => linked?,
        }
        Ok(fs::File::open(folder)?.sync_all()?)
    }

    pub fn checkpoints(&self) -> io::Result<Vec<u64>> {
        checkpoints_in(&self.root)
    }

    pub fn remove_checkpoint(&self, name: u64) -> io::Result<()> {
        fs::remove_dir_all(checkpoint_in(&self.root, name))
    }
}

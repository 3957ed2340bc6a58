//! Reads a store or a checkpoint that no worker is using. It creates, repairs and renames nothing, so any user who may read
//! the folder can do it, on a disk that takes no writes.

use std::ops::ControlFlow;
use std::path::Path;

use rust_rocksdb::{DB, ReadOptions};
use weir_store::MemoryEngine;
use weir_store::engine::{Batch, Engine, EngineError, FORMAT, RECORDS, Snapshot, Visitor, Write};

use crate::generations::newest_store;
use crate::options::{Sizes, options};
use crate::{MIB, end_of, engine_error, manifest};

const MEMORY_BYTES: u64 = 32 * MIB;
/// The files that a scan has open at once, in all levels. Many stores may be read together.
const OPEN_FILES: i32 = 32;

struct ReadOnly(DB);

/// The rows of the store in `root`, if there is one.
pub fn open_to_read(root: &Path) -> Result<Option<Box<dyn Snapshot>>, EngineError> {
    let Some(path) = newest_store(root)? else { return Ok(None) };
    manifest::verify(&path)?;
    let mut options = options(MEMORY_BYTES, Sizes::new(MEMORY_BYTES, MEMORY_BYTES));
    options.create_if_missing(false);
    options.set_max_open_files(OPEN_FILES);
    let db = DB::open_for_read_only(&options, path, false).map_err(engine_error)?;
    Ok(Some(Box::new(ReadOnly(db))))
}

/// A store that has the records of the one in `root`, and none of its rows.
pub fn read_records(root: &Path) -> Result<MemoryEngine, EngineError> {
    let (records, mut batch) = (MemoryEngine::default(), Batch::default());
    let Some(store) = open_to_read(root)? else { return Ok(records) };
    for prefix in [FORMAT, RECORDS] {
        store.scan(prefix, prefix, &mut |key, value| {
            if !weir_store::is_record(key) {
                return ControlFlow::Break(());
            }
            batch.push(Write::Put(key, value));
            ControlFlow::Continue(())
        })?;
    }
    records.write(&batch).map(|()| records)
}

impl Snapshot for ReadOnly {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        self.0.get(key).map_err(engine_error)
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.scan_between((from, &end_of(prefix)), false, visit)
    }

    fn scan_between(
        &self,
        (start, end): (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        let mut options = ReadOptions::default();
        options.set_iterate_lower_bound(start);
        options.set_iterate_upper_bound(end);
        options.set_total_order_seek(true);
        let mut rows = self.0.raw_iterator_opt(options);
        if reverse {
            rows.seek_to_last()
        } else {
            rows.seek_to_first()
        }
        while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            if reverse { rows.prev() } else { rows.next() }
        }
        rows.status().map_err(engine_error)
    }
}

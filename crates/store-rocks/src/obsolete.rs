//! Frees the old versions that only snapshots needed, in files that no write would have compacted.
//!
//! RocksDB can do that, but it takes every ingested file for such a one. It would write all that a load, a backfill or a
//! copy has stored a second time, to no end. See `journal/bulk-at-full-size.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::LiveFile;
use weir_store::engine::{Batch, RECORDS, Write};

use crate::direct::share_of_old_versions;
use crate::tombstones::{LAST_LEVEL, files};
use crate::{Generation, RocksEngine};

/// How long a file of the last level keeps them, unless it is rewritten anyway.
const DELAY: Duration = Duration::from_secs(600);
/// About how much is rewritten at one call, of which there is one every ten seconds.
const BYTES_AT_ONCE: usize = 16 << 20;
/// To look into a file costs less than to rewrite so much.
const SAMPLE_BYTES: usize = 128 << 10;
/// A file is rewritten if that frees this share of it.
const LEAST_WASTE: f64 = 0.03;
/// A record of this size is a catalog, which is written whole at each change of the schema.
const LARGE_RECORD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Obsolete {
    has_new_catalog: AtomicBool,
    /// The files that may have old versions, as they were at that time.
    listed: Mutex<Option<(Instant, Vec<LiveFile>)>>,
}

impl Obsolete {
    pub fn note(&self, batch: &Batch) {
        let is_catalog = |write| match write {
            Write::Put(key, value) => value.len() >= LARGE_RECORD_BYTES && key.starts_with(RECORDS),
            Write::Delete(_) | Write::DeletePrefix(_) => false,
        };
        if batch.bytes() >= LARGE_RECORD_BYTES && batch.iter().any(is_catalog) {
            self.has_new_catalog.store(true, Ordering::Relaxed);
        }
    }
}

impl RocksEngine {
    /// These are ordinary compactions. One that fails, as it does if its file has gone, has changed nothing.
    pub(super) fn drop_obsolete(&self, generation: &Generation) {
        if self.obsolete.has_new_catalog.swap(false, Ordering::Relaxed) {
            generation.note_deleted(RECORDS);
        }
        let mut listed = self.obsolete.listed.lock();
        let (since, left) = listed.get_or_insert_with(|| (Instant::now(), suspects(generation)));
        // A disk that is nearly full has them compacted with more care.
        if since.elapsed() < DELAY || self.generations.is_tight() {
            return;
        }
        let mut bytes = 0;
        while let Some(file) = left.pop_if(|_| bytes < BYTES_AT_ONCE) {
            let compact =
                || generation.db.compact_files(&Default::default(), [&file.name], LAST_LEVEL);
            let is_due = generation.is_unseen(file.largest_seqno) && is_wasteful(generation, &file);
            bytes += if is_due && compact().is_ok() { file.size } else { SAMPLE_BYTES };
        }
        listed.take_if(|(_, left)| left.is_empty());
    }
}

/// Two versions of a key have different numbers, and all the rows of an ingested file have the same.
fn suspects(generation: &Generation) -> Vec<LiveFile> {
    let deletes = |file: &LiveFile| generation.counts_of(file).is_some_and(|it| it.deletions > 0);
    let is_mixed = |file: &LiveFile| file.smallest_seqno < file.largest_seqno || deletes(file);
    files(generation).filter(|file| file.level == LAST_LEVEL && is_mixed(file)).collect()
}

/// A compaction of ingested files makes a suspect that has no old version at all.
fn is_wasteful(generation: &Generation, file: &LiveFile) -> bool {
    share_of_old_versions(&generation.path_of(file), file.size as u64)
        .is_none_or(|share| share >= LEAST_WASTE)
}

#[test]
fn only_files_with_old_versions_are_written_again() {
    use weir_store::Engine;
    let folder = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(folder.path(), 64 << 20).unwrap();
    let generation = engine.generation();
    let snapshots = [b"old", b"new"].map(|value| {
        engine.write(&Batch::from_iter([Write::Put(&[1], value)])).unwrap();
        engine.snapshot()
    });
    generation.db.compact_range(None::<&[u8]>, None::<&[u8]>);
    let mut parcel = engine.parcel();
    parcel.put(&[2], b"ingested").unwrap();
    parcel.deliver(&Batch::default()).unwrap();
    drop(snapshots);
    assert_eq!(files(&generation).filter(|file| file.level == LAST_LEVEL).count(), 2);
    assert_eq!(Vec::from_iter(suspects(&generation).iter().map(|file| file.num_entries)), [2]);
    assert!(is_wasteful(&generation, &suspects(&generation)[0]));

    let _old = engine.snapshot();
    let keys = Vec::from_iter((0..10_000_u16).map(|n| [&[3], &n.to_be_bytes()[..]].concat()));
    engine.write(&keys.iter().map(|key| Write::Put(key, b"written once")).collect()).unwrap();
    generation.db.compact_range(None::<&[u8]>, None::<&[u8]>);
    let once = suspects(&generation).into_iter().find(|file| file.num_entries == 10_000);
    assert!(!is_wasteful(&generation, &once.unwrap()));
}

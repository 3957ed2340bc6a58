//! The store's own reads and writes, on RocksDB. For the figures in `journal/reading-at-a-position.md`:
//! `cargo test --release -p weir-store-rocks --test store -- --ignored --nocapture --test-threads 1`.

use std::{path::Path, sync::Arc};

use weir_store::Engine;
use weir_store::testing::{deleted, measurements, ordered};
use weir_store_rocks::RocksEngine;

fn open(folder: &Path, memory_bytes: u64) -> Arc<dyn Engine> {
    Arc::new(RocksEngine::open(folder, memory_bytes).unwrap())
}

#[test]
fn the_engine_on_disk_gives_any_range_in_order() {
    let folder = tempfile::tempdir().unwrap();
    ordered::compare(&*open(folder.path(), 8 << 20));
}

#[test]
fn pages_among_deleted_keys_give_exactly_the_rows() {
    let folder = tempfile::tempdir().unwrap();
    deleted::compare(&*open(folder.path(), 256 << 20));
}

#[test]
fn every_kind_of_read_ends_among_deleted_keys_and_remembers_them() {
    let folder = tempfile::tempdir().unwrap();
    let subfolder = || tempfile::tempdir_in(folder.path()).unwrap().keep();
    deleted::end_among_deleted(|| open(&subfolder(), 256 << 20));
}

#[test]
#[ignore = "a measurement"]
fn applying() {
    measurements::applying(open);
}

#[test]
#[ignore = "a measurement"]
fn looking_up() {
    measurements::looking_up(open);
}

#[test]
#[ignore = "a measurement"]
fn reading() {
    measurements::reading(open);
}

//! Direct reads give what RocksDB would, without its help. `races.rs` has them race with writes and flushes.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rust_rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use weir_store::engine::{Batch, EngineError, Snapshot, Write};
use weir_store::{Engine, MemoryEngine};
use weir_store_rocks::RocksEngine;

const LISTS: u16 = 30_000;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Of two indexes with two shards each. Those of one index have a long start in common.
fn key(list: u16, row: u16) -> Vec<u8> {
    let (index, shard) = (list as u8 % 2, list as u8 / 2 % 2);
    let padding = vec![0; 20 * usize::from(index)];
    let header = [0, 0, 1, index, 0, shard, 2 + padding.len() as u8];
    [&header, &padding[..], &list.to_be_bytes(), &row.to_be_bytes()].concat()
}

/// A few lists take many blocks, and a few rows have many versions.
fn random_key(random: &mut StdRng) -> Vec<u8> {
    match random.random_range(0..10) {
        0 => key(random.random_range(0..4), 0),
        1..3 => key(random.random_range(0..4), random.random_range(0..5000)),
        _ => key(random.random_range(0..LISTS), random.random_range(0..4)),
    }
}

fn read_at_random(snapshot: &dyn Snapshot, seed: u64) -> Result<Rows, EngineError> {
    let random = &mut StdRng::seed_from_u64(seed);
    let (key, mut found) = (random_key(random), Rows::new());
    let most = if random.random_bool(0.005) { usize::MAX } else { random.random_range(1..300) };
    let mut visit = |key: &[u8], value: &[u8]| {
        found.push((key.to_vec(), value.to_vec()));
        if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    let prefix = &key[..if random.random() { 6 } else { key.len() - 2 }];
    let end = [prefix, &[u8::MAX]].concat();
    match random.random_range(0..5) {
        0 => snapshot.get(&key)?.iter().for_each(|value| _ = visit(&key, value)),
        1 => snapshot.scan(prefix, prefix, &mut visit)?,
        2 => snapshot.scan(prefix, &key, &mut visit)?,
        3 => snapshot.scan_between((prefix, &key), random.random(), &mut visit)?,
        _ => snapshot.scan_between((&key, &end), random.random(), &mut visit)?,
    }
    Ok(found)
}

/// A store, the same rows in memory, and the snapshots that make the store keep old versions.
struct Pair {
    snapshots: Vec<[Box<dyn Snapshot>; 2]>,
    engine: RocksEngine,
    model: MemoryEngine,
    random: StdRng,
    root: tempfile::TempDir,
}

impl Pair {
    /// One with a parcel, compacted files, and flushed ones.
    fn new(memory_bytes: u64) -> Pair {
        let root = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(root.path(), memory_bytes).unwrap();
        let (snapshots, model, random) = (Vec::new(), Default::default(), StdRng::seed_from_u64(0));
        let mut pair = Pair { snapshots, engine, model, random, root };
        let keys = std::collections::BTreeSet::from_iter((0..LISTS / 3 * 2).map(|it| key(it, 1)));
        for engine in pair.engines() {
            let mut parcel = engine.parcel();
            keys.iter().for_each(|key| parcel.put(key, &key.repeat(15)).unwrap());
            parcel.deliver(&Batch::default()).unwrap();
        }
        for _ in 0..6 {
            pair.write(100, 50);
            pair.engine.flush().unwrap();
        }
        pair
    }

    fn engines(&self) -> [&dyn Engine; 2] {
        [&self.engine, &self.model]
    }

    fn write(&mut self, batches: usize, rows: usize) {
        for _ in 0..batches {
            let mut batch = Batch::default();
            for _ in 0..rows {
                let key = random_key(&mut self.random);
                let value = vec![self.random.random(); self.random.random_range(0..200)];
                let is_put = self.random.random_bool(0.8);
                batch.push(if is_put { Write::Put(&key, &value) } else { Write::Delete(&key) });
            }
            self.engines().iter().for_each(|engine| engine.write(&batch).unwrap());
            self.snapshots.push(self.engines().map(Engine::snapshot));
        }
    }

    /// Makes a thousand reads of a snapshot so many batches ago, and says how many of them RocksDB had a part in.
    fn compare(&mut self, age: usize) -> usize {
        set_perf_stats(PerfStatsLevel::EnableCount);
        let [real, model] = self.snapshots.iter().nth_back(age).unwrap();
        let mut counts = PerfContext::default();
        let uses_rocksdb = |_: &usize| {
            let seed = self.random.random();
            counts.reset();
            assert!(read_at_random(&**real, seed) == read_at_random(&**model, seed), "{seed}");
            counts.metric(PerfMetric::UserKeyComparisonCount) > 0
        };
        (0..1000).filter(uses_rocksdb).count()
    }

    /// The same, once no compaction has removed a listed file meanwhile.
    fn compare_when_settled(&mut self) -> usize {
        loop {
            let before = tables(self.root.path());
            self.engine.tend();
            let helped = self.compare(0);
            if tables(self.root.path()) == before {
                return helped;
            }
        }
    }
}

fn tables(root: &Path) -> Vec<PathBuf> {
    let paths =
        |folder: &Path| folder.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    let files = paths(root).flat_map(|folder| paths(&folder));
    let mut tables = Vec::from_iter(files.filter(|it| it.extension() == Some("sst".as_ref())));
    tables.sort();
    tables
}

#[test]
fn only_keys_that_have_just_been_written_are_left_to_rocksdb() {
    let mut pair = Pair::new(64 << 20);
    assert_eq!(pair.compare_when_settled(), 0);
    pair.write(4, 5);
    assert!((1..800).contains(&pair.compare_when_settled()));
    pair.engine.flush().unwrap();
    assert_eq!(pair.compare_when_settled(), 0);
    assert!(pair.compare(2) > 0 && pair.compare(300) > 0);
}

#[test]
fn a_deleted_range_hides_the_older_files() {
    let mut pair = Pair::new(8 << 20);
    for prefix in [&key(0, 0)[..6], &key(1, 0)[..4], &key(2, 0)[..9]] {
        let batch = Batch::from_iter([Write::DeletePrefix(prefix)]);
        pair.engine.tend();
        pair.engines().iter().for_each(|engine| engine.write(&batch).unwrap());
        pair.write(1, 20);
        pair.compare(0);
        pair.engine.flush().unwrap();
        pair.compare_when_settled();
    }
}

#[test]
fn a_flipped_bit_is_damage_or_changes_nothing() {
    let root = tempfile::tempdir().unwrap();
    let keys = Vec::from_iter((0..300).map(|row| key(0, row)));
    let rows = Rows::from_iter(keys.iter().map(|key| (key.clone(), key.repeat(3))));
    let engine = RocksEngine::open(root.path(), 8 << 20).unwrap();
    engine.write(&rows.iter().map(|(key, value)| Write::Put(key, value)).collect()).unwrap();
    engine.flush().unwrap();
    engine.tend();
    let path = &tables(root.path())[0];
    let mut bytes = std::fs::read(path).unwrap();
    bytes[100] ^= 4;
    std::fs::write(path, &bytes).unwrap();
    assert!(matches!(engine.snapshot().get(&keys[0]), Err(EngineError::Corrupt(_))));
    assert_eq!(engine.snapshot().get(&keys[299]), Ok(Some(rows[299].1.clone())));
}

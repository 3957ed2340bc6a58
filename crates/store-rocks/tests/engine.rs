//! The contract of [`Engine`], checked against a model on both engines.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::{fs, io};

use proptest::prelude::*;
use weir_store::engine::{Batch, Snapshot, Write};
use weir_store::{Engine, EngineError, MemoryEngine};
use weir_store_rocks::RocksEngine;
use weir_types::fuel;

const MEMORY: u64 = 8 << 20;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Debug)]
enum Action {
    Put(Vec<u8>, u8),
    Delete(Vec<u8>),
    DeletePrefix(Vec<u8>),
    Snapshot,
    Flush,
    Wipe,
}

/// Shaped like a row's key: an index, a shard, a first column of one byte, and a second column.
fn key(index: u8, shard: u8, first: u8, second: u8) -> Vec<u8> {
    vec![0, 0, 1, index, 0, shard, 1, first, second]
}

fn action() -> impl Strategy<Value = Action> {
    let key = || (0..2u8, 0..2u8, 253..=255u8, 0..3u8).prop_map(|(a, b, c, d)| key(a, b, c, d));
    prop_oneof![
        30 => (key(), any::<u8>()).prop_map(|(key, value)| Action::Put(key, value)),
        8 => key().prop_map(Action::Delete),
        2 => (key(), 4..=6usize).prop_map(|(key, length)| Action::DeletePrefix(key[..length].into())),
        5 => Just(Action::Snapshot),
        3 => Just(Action::Flush),
        1 => Just(Action::Wipe),
    ]
}

fn scan(snapshot: &dyn Snapshot, prefix: &[u8], from: &[u8]) -> Result<Model, EngineError> {
    let mut found = Model::new();
    snapshot.scan(prefix, from, &mut |key, value| {
        assert!(found.last_key_value().is_none_or(|(last, _)| last.as_slice() < key));
        found.insert(key.into(), value.into());
        ControlFlow::Continue(())
    })?;
    Ok(found)
}

fn compare(snapshot: &dyn Snapshot, model: &Model) {
    for n in 0..36 {
        let from = key(n % 2, n / 2 % 2, 253 + n / 4 % 3, n / 12);
        assert_eq!(snapshot.get(&from).unwrap().as_ref(), model.get(&from));
        for prefix in [&from[..6], &from[..8]] {
            let mut expected = model.clone();
            expected.retain(|key, _| key.starts_with(prefix) && *key >= from);
            assert_eq!(scan(snapshot, prefix, &from).unwrap(), expected);
        }
    }
}

fn write(engine: &dyn Engine, write: Write) {
    engine.write(&Batch::from_iter([write])).unwrap();
}

/// Checks every snapshot, and gives each state that a crash now may leave, oldest first.
fn exercise(engine: &dyn Engine, actions: &[Action]) -> Vec<Model> {
    let mut model = Model::new();
    let mut since_flush = vec![Model::new()];
    let mut snapshots = Vec::new();
    for action in actions {
        match action {
            Action::Put(key, value) => {
                write(engine, Write::Put(key, &[*value]));
                model.insert(key.clone(), vec![*value]);
            }
            Action::Delete(key) => {
                write(engine, Write::Delete(key));
                model.remove(key);
            }
            Action::DeletePrefix(prefix) => {
                write(engine, Write::DeletePrefix(prefix));
                model.retain(|key, _| !key.starts_with(prefix));
            }
            Action::Snapshot => snapshots.push((engine.snapshot(), model.clone())),
            Action::Flush => {
                engine.flush().unwrap();
                since_flush.clear();
            }
            Action::Wipe => {
                engine.wipe().unwrap();
                model.clear();
                since_flush.clear();
            }
        }
        since_flush.push(model.clone());
    }
    snapshots.push((engine.snapshot(), model));
    snapshots.iter().for_each(|(snapshot, model)| compare(&**snapshot, model));
    since_flush
}

fn contents(engine: &dyn Engine) -> Result<Model, EngineError> {
    scan(&*engine.snapshot(), &[0], &[0])
}

fn files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// What a killed process would leave: closing the engine would flush it.
fn copy_of_files(root: &Path) -> tempfile::TempDir {
    (0..100).find_map(|_| try_to_copy(root).ok()).expect("the files never stood still")
}

/// Fails if the engine made or deleted a file meanwhile, since no crash could leave such a mixture.
fn try_to_copy(root: &Path) -> io::Result<tempfile::TempDir> {
    let list = || -> io::Result<BTreeSet<PathBuf>> {
        let mut all = BTreeSet::new();
        for generation in files(root) {
            for entry in fs::read_dir(generation)? {
                all.insert(entry?.path());
            }
        }
        Ok(all)
    };
    let (copy, listed) = (tempfile::tempdir()?, list()?);
    for file in &listed {
        let target = copy.path().join(file.strip_prefix(root).unwrap());
        fs::create_dir_all(target.parent().unwrap())?;
        fs::copy(file, target)?;
    }
    if list()? == listed { Ok(copy) } else { Err(io::ErrorKind::Interrupted.into()) }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn memory_keeps_the_contract(actions in prop::collection::vec(action(), 0..100)) {
        let engine = MemoryEngine::default();
        let allowed = exercise(&engine, &actions);
        prop_assert_eq!(&contents(&engine.copy_of_disk()).unwrap(), &allowed[0]);
        engine.crash();
        prop_assert_eq!(&contents(&engine).unwrap(), &allowed[0]);
    }

    /// With fewer than four flushes little is compacted, so the files soon stand still.
    #[test]
    fn rocksdb_keeps_the_contract(mut actions in prop::collection::vec(action(), 0..100)) {
        let mut flushes = 0;
        actions.retain(|action| !matches!(action, Action::Flush) || { flushes += 1; flushes < 4 });
        let root = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
        let allowed = exercise(&engine, &actions);
        prop_assert_eq!(files(root.path()).len(), 1, "a wiped directory goes with its last snapshot");
        let crashed = copy_of_files(root.path());
        let recovered = contents(&RocksEngine::open(crashed.path(), MEMORY).unwrap()).unwrap();
        prop_assert!(allowed.contains(&recovered));
    }
}

/// Fills a store, closes it, and flips a byte a third of the way into each file that `chosen`.
fn damaged(chosen: impl Fn(&str) -> bool) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    for n in 0..20_000u32 {
        write(&engine, Write::Put(&key(0, 0, (n >> 8) as u8, n as u8), &n.to_be_bytes()));
    }
    engine.flush().unwrap();
    drop(engine);
    for file in files(&root.path().join("1")) {
        if chosen(file.file_name().unwrap().to_str().unwrap()) {
            let mut bytes = fs::read(&file).unwrap();
            let third = bytes.len() / 3;
            bytes[third] ^= 0x55;
            fs::write(file, bytes).unwrap();
        }
    }
    root
}

#[test]
fn a_damaged_block_is_an_error_until_the_wipe() {
    let root = damaged(|name| name.ends_with(".sst"));
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    assert!(matches!(contents(&engine), Err(EngineError::Corrupt(_))));
    engine.wipe().unwrap();
    assert_eq!(contents(&engine), Ok(Model::new()));
}

#[test]
fn a_store_takes_writes_after_a_compaction_has_met_damage() {
    let root = damaged(|name| name.ends_with(".sst"));
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    // Files that overlap the damaged one, until they are compacted with it.
    while engine.take_damage().is_none() {
        write(&engine, Write::Put(&key(0, 0, 0, 0), b"first"));
        write(&engine, Write::Put(&key(1, 0, 0, 0), b"last"));
        engine.flush().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    for n in 0..50 {
        engine.tend();
        write(&engine, Write::Put(&key(0, 0, 0, 0), &[n]));
        engine.flush().unwrap();
    }
    assert_eq!(engine.snapshot().get(&key(0, 0, 0, 0)), Ok(Some(vec![49])));
    assert!(
        !engine.is_backlogged(),
        "backfills and loads would wait for compactions that are paused"
    );
    assert!(!engine.is_congested(), "every small write would go to another thread, for good");
}

/// Tends the engine during `work`, as a node does. Otherwise a flush may wait for ever, for compactions that keep failing.
fn tended(engine: &RocksEngine, work: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            std::thread::sleep(std::time::Duration::from_millis(200));
            engine.tend();
        }
    });
}

#[test]
fn a_store_takes_a_parcel_that_starts_in_a_damaged_block() {
    let root = damaged(|name| name.ends_with(".sst"));
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    let (keys, disk) =
        ((0..20_000u32).map(|n| key(0, 0, (n >> 8) as u8, n as u8)), engine.snapshot());
    let lost = Vec::from_iter(keys.filter(|key| disk.get(key).is_err()));
    tended(&engine, || {
        // Each starts before the last, so that none is placed by what it shares with that.
        for lost in [&lost[2], &lost[1], &lost[0]] {
            let mut parcel = engine.parcel();
            parcel.put(lost, b"new").unwrap();
            parcel.deliver(&Batch::from_iter([Write::Put(&key(1, 0, 0, 0), lost)])).unwrap();
            assert_eq!(engine.snapshot().get(lost), Ok(Some(b"new".to_vec())));
            assert_eq!(engine.snapshot().get(&key(1, 0, 0, 0)), Ok(Some(lost.clone())));
        }
    });
    assert!(engine.take_damage().is_some());
}

#[test]
fn a_store_whose_flush_has_failed_loses_nothing_and_goes_on() {
    let root = damaged(|_| false);
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    write(&engine, Write::Delete(&key(0, 0, 0, 0)));
    write(&engine, Write::Put(&key(1, 0, 0, 0), b"only in memory"));
    let expected = contents(&engine).unwrap();
    // No table file can be made under these names.
    (0..100).for_each(|n| drop(fs::create_dir(root.path().join(format!("1/{n:06}.sst")))));
    engine.flush().unwrap();
    let crashed = copy_of_files(root.path());
    assert_eq!(contents(&RocksEngine::open(crashed.path(), MEMORY).unwrap()), Ok(expected));
    write(&engine, Write::Put(&key(1, 0, 0, 1), b"later"));
}

#[test]
fn a_successor_has_what_was_written_since_it_began() {
    let root = tempfile::tempdir().unwrap();
    let rocks = RocksEngine::open(root.path(), MEMORY).unwrap();
    for engine in [&rocks as &dyn Engine, &MemoryEngine::default()] {
        let keys = [0, 1, 2, 3, 4, 5].map(|n| key(n, 0, 0, 0));
        write(engine, Write::Put(&keys[0], b""));
        let mut parcel = engine.parcel();
        parcel.put(&keys[1], b"").and_then(|()| parcel.seal()).unwrap();
        engine.begin_successor().unwrap();
        let own = Batch::from_iter([Write::Put(&keys[2], b""), Write::Put(&keys[3], b"")]);
        engine.write_successor(&own).unwrap();
        let rest = [Write::DeletePrefix(&keys[3][..4]), Write::Put(&keys[4], b"")];
        parcel.deliver(&Batch::from_iter(rest)).unwrap();
        write(engine, Write::Put(&keys[5], b""));
        let found = || Vec::from_iter(contents(engine).unwrap().into_keys().map(|key| key[3]));
        assert_eq!(found(), [0, 1, 4, 5]);
        engine.promote_successor().unwrap();
        assert_eq!(found(), [1, 2, 4, 5]);
    }
}

#[test]
fn a_successor_that_a_crash_left_unfinished_is_not_the_store() {
    let root = damaged(|_| false);
    let expected = contents(&RocksEngine::open(root.path(), MEMORY).unwrap());
    let other = damaged(|_| false);
    let engine = RocksEngine::open(other.path(), MEMORY).unwrap();
    engine.begin_successor().unwrap();
    for file in files(other.path()).into_iter().filter(|file| !file.ends_with("1")) {
        fs::rename(&file, root.path().join(file.file_name().unwrap())).unwrap();
    }
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    assert_eq!(contents(&engine), expected);
    assert!(engine.take_damage().is_some(), "it is still to be replaced");
    assert_eq!(files(root.path()).len(), 1);
}

#[test]
fn a_crash_undoes_a_provisional_wipe_until_that_is_confirmed() {
    for is_confirmed in [true, false] {
        let root = damaged(|_| false);
        let open = || RocksEngine::open(root.path(), MEMORY).unwrap();
        let old = contents(&open());
        for ends in [false, true] {
            let engine = open();
            assert_eq!(contents(&engine), old);
            for attempt in 0..2 {
                engine.wipe_provisionally().unwrap();
                write(&engine, Write::Put(&key(1, 0, 0, attempt), b"new"));
                engine.flush().unwrap();
            }
            assert_eq!(contents(&engine).unwrap().len(), 1);
            if ends {
                if is_confirmed { engine.confirm_wipe() } else { engine.wipe() }.unwrap();
                assert_eq!(files(root.path()).len(), 1);
            }
        }
        assert_eq!(contents(&open()).unwrap().len(), usize::from(is_confirmed));
    }
}

#[test]
fn a_store_that_was_set_aside_keeps_its_number() {
    let root = damaged(|_| false);
    // As a crash just after the rename leaves it.
    fs::rename(root.path().join("1"), root.path().join("corrupt-1")).unwrap();
    drop(RocksEngine::open(root.path(), MEMORY).unwrap());
    for name in ["CURRENT", "SEAL"] {
        files(root.path()).iter().for_each(|store| fs::remove_file(store.join(name)).unwrap());
    }
    RocksEngine::open(root.path(), MEMORY).unwrap();
    assert_eq!(files(root.path()).len(), 3);
}

#[test]
fn a_store_too_damaged_to_open_is_set_aside() {
    let root = damaged(|name| name.starts_with("MANIFEST") || name == "SEALED");
    let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
    assert_eq!(contents(&engine), Ok(Model::new()));
    assert!(root.path().join("corrupt-1").is_dir());
}

/// As a copy of a directory that was in use may be.
#[test]
fn a_store_with_a_file_missing_starts_empty() {
    for missing in [".sst", "MANIFEST", "CURRENT"] {
        let root = damaged(|_| false);
        // With its seal, a manifest or its name would be put back.
        let is_missing =
            |file: &PathBuf| file.to_str().unwrap().contains(missing) || file.ends_with("SEAL");
        files(&root.path().join("1"))
            .into_iter()
            .filter(is_missing)
            .try_for_each(fs::remove_file)
            .unwrap();
        let engine = RocksEngine::open(root.path(), MEMORY).unwrap();
        assert_eq!(contents(&engine), Ok(Model::new()));
        assert!(root.path().join("corrupt-1").is_dir(), "without {missing}");
    }
}

#[test]
fn a_deleted_prefix_gives_back_its_room_once_no_snapshot_has_it() {
    let root = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(root.path(), 64 << 20).unwrap();
    let room = || -> u64 {
        let files = fs::read_dir(root.path().join("1")).unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
    };
    for first in 0..=255 {
        let noise: Vec<u8> = (0..16 << 10).map(|_| rand::random()).collect();
        engine.write(&Batch::from_iter([Write::Put(&key(0, 0, first, 0), &noise)])).unwrap();
    }
    engine.flush().unwrap();
    let before = engine.snapshot();
    engine.write(&Batch::from_iter([Write::DeletePrefix(&key(0, 0, 0, 0)[..4])])).unwrap();
    let after = engine.snapshot();
    engine.reclaim();
    assert!(room() > 4 << 20 && before.get(&key(0, 0, 7, 0)).unwrap().is_some());
    drop(before);
    engine.reclaim();
    // Files are unlinked in the background, which closing waits for.
    drop((after, engine));
    assert!(room() < 1 << 20);
}

/// A small read begins as an attempt on the thread that serves clients, where it must not stay for long.
#[test]
fn an_attempt_does_not_walk_through_many_deleted_rows() {
    let folder = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(folder.path(), 8 * MEMORY).unwrap();
    let (start, end) = (key(0, 0, 0, 0), key(0, 0, 0, 1));
    let row = |number: u16| [&start[..], &number.to_be_bytes()].concat();
    let write = |write: Write| engine.write(&Batch::from_iter([write])).unwrap();
    let first_rows = || {
        let (disk, mut found) = (engine.snapshot(), Vec::new());
        let mut visit = |key: &[u8], _: &[u8]| {
            found.push(key.to_vec());
            ControlFlow::Break(())
        };
        let mut scan = |way| match way {
            None => disk.scan(&start, &start, &mut visit).unwrap(),
            Some(reverse) => disk.scan_between((&start, &end), reverse, &mut visit).unwrap(),
        };
        let ways = [None, Some(false), Some(true)];
        let attempts = ways.map(|way| fuel::attempt(fuel::SLICE, || scan(way)).is_some());
        ways.into_iter().for_each(scan);
        (attempts, found.split_off(found.len() - ways.len()))
    };
    (0..20_000).for_each(|number| write(Write::Put(&row(number), b"")));
    assert_eq!(first_rows(), ([true; 3], [0, 0, 19_999].map(row).into()));
    let deleted = (0..20_000).filter(|number| !(10_000..10_010).contains(number));
    deleted.for_each(|number| write(Write::Delete(&row(number))));
    assert_eq!(first_rows(), ([false; 3], [10_000, 10_000, 10_009].map(row).into()));
}

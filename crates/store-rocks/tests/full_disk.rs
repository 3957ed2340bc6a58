//! RocksDB on a small disk that its rows have filled. Only root can mount one.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use weir_store::engine::{Batch, Write};
use weir_store::{Engine, EngineError};
use weir_store_rocks::RocksEngine;

const MIB: u64 = 1 << 20;
/// Every batch of a real store writes a record, which sorts after the rows.
const RECORD: Write = Write::Put(&[9], b"");

struct SmallDisk(TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("not run: only root can mount a small disk");
            return None;
        }
        let (folder, mut mount) = (tempfile::tempdir().unwrap(), Command::new("mount"));
        mount.args(["-t", "tmpfs", "-o", "size=128m", "tmpfs"]).arg(folder.path());
        assert!(mount.status().unwrap().success());
        Some(Self(folder))
    }

    /// Opens the store, and tends it meanwhile as a worker does.
    fn with_engine<T: Send>(&self, work: impl FnOnce(&RocksEngine) -> T + Send) -> T {
        let engine = RocksEngine::open(self.0.path().join("store"), 512 * MIB).unwrap();
        std::thread::scope(|scope| {
            let work = scope.spawn(|| work(&engine));
            while !work.is_finished() {
                engine.tend();
                sleep(Duration::from_millis(200));
            }
            work.join().unwrap()
        })
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0.path()).status();
    }
}

type Keys = BTreeSet<Vec<u8>>;

/// The key of a row in one of three indexes, whose rows are far from those written just before.
fn scattered(number: u32) -> Vec<u8> {
    [&[1, (number % 3) as u8][..], &number.reverse_bits().to_be_bytes()].concat()
}

fn ascending(number: u32) -> Vec<u8> {
    [&[1, 0][..], &number.to_be_bytes()].concat()
}

/// Applies sorted writes, each with a value of noise or else a deletion. Like a worker, it packs
/// a parcel again if a compaction has borrowed the room.
fn apply(engine: &RocksEngine, keys: &Keys, row_bytes: Option<usize>, by_parcel: bool) {
    let attempt = || {
        let (mut batch, mut parcel) = (Batch::from_iter([RECORD]), engine.parcel());
        let mut row = vec![0; row_bytes.unwrap_or(0)];
        for key in keys {
            rand::fill(&mut row[..]);
            match (row_bytes, by_parcel) {
                (Some(_), true) => parcel.put(key, &row)?,
                (None, true) => parcel.delete(key)?,
                (Some(_), false) => batch.push(Write::Put(key, &row)),
                (None, false) => batch.push(Write::Delete(key)),
            }
        }
        if by_parcel { parcel.deliver(&batch) } else { engine.write(&batch) }
    };
    while let Err(error) = attempt() {
        assert!(matches!(error, EngineError::Full(_)), "{error}");
        engine.pause_after(error).unwrap();
    }
}

/// Adds rows for as long as the leader would admit them. A parcel takes up to half of the room.
fn fill(
    engine: &RocksEngine,
    mut key: impl FnMut(u32) -> Vec<u8>,
    row_bytes: usize,
    by_parcel: bool,
) -> Keys {
    let (mut all, mut written, mut had_room_at) = (Keys::new(), 0, Instant::now());
    loop {
        let room = engine.space().for_rows;
        if room < MIB / 2 {
            // A compaction may have borrowed the room.
            sleep(Duration::from_millis(20));
            // From 100 to 108 MiB of files fit, by how the ballast is rounded. With 92 the disk is not nearly full.
            let is_late = had_room_at.elapsed() > Duration::from_secs(5);
            let enough = if is_late { 95 << 20 } else { 100 << 20 };
            if written * row_bytes > enough && engine.space().for_rows < MIB / 2 {
                engine.flush().unwrap();
                return all;
            }
            if is_late {
                // It removes what a failed compaction has left.
                engine.reclaim();
            }
            continue;
        }
        had_room_at = Instant::now();
        let bytes = if by_parcel { room / 2 } else { room.min(MIB) };
        let numbers = (written as u32..).take(bytes as usize / row_bytes);
        let keys: Keys = numbers.map(&mut key).collect();
        written += keys.len();
        apply(engine, &keys, Some(row_bytes), by_parcel);
        all.extend(keys);
    }
}

/// RocksDB removes files in the background.
fn await_room(engine: &RocksEngine, bytes: u64) {
    let is_freed = |_| {
        sleep(Duration::from_millis(100));
        engine.space().for_rows > bytes
    };
    assert!((0..100).any(is_freed), "{:?}", engine.space());
}

/// Checks that most of the room of a third of the rows comes back, and that the others are all there.
fn assert_freed(engine: &RocksEngine, left: &Keys) {
    engine.flush().unwrap();
    engine.reclaim();
    await_room(engine, 24 * MIB);
    let mut found = Keys::new();
    let mut note = |key: &[u8], _: &[u8]| {
        found.insert(key.into());
        ControlFlow::Continue(())
    };
    engine.snapshot().scan(&[1], &[1], &mut note).unwrap();
    assert!(found == *left);
}

fn delete_a_third(key: fn(u32) -> Vec<u8>, row_bytes: usize, by_parcel: bool) {
    let Some(disk) = SmallDisk::mount() else { return };
    disk.with_engine(|engine| {
        let all = fill(engine, key, row_bytes, by_parcel);
        let doomed = all.iter().step_by(3).cloned().collect();
        apply(engine, &doomed, None, by_parcel);
        assert_freed(engine, &(&all - &doomed));
    });
}

#[test]
fn deleting_a_third_of_the_rows_frees_their_room() {
    delete_a_third(scattered, 50_000, false);
    delete_a_third(ascending, 50_000, false);
    delete_a_third(scattered, 500, false);
}

#[test]
fn so_it_does_if_rows_and_deletions_come_in_parcels() {
    delete_a_third(scattered, 50_000, true);
    delete_a_third(ascending, 500, true);
}

#[test]
fn giving_up_half_of_the_shards_of_many_indexes_frees_their_room() {
    let Some(disk) = SmallDisk::mount() else { return };
    disk.with_engine(|engine| {
        let key =
            |n: u32| [&[1, (n / 64 % 40) as u8, (n % 32) as u8][..], &n.to_be_bytes()].concat();
        let mut left = fill(engine, key, 5_000, false);
        // Readers keep the tombstones from being dropped on their way down.
        let reader = engine.snapshot();
        for shard in 8..24 {
            let prefixes = Vec::from_iter((0..40).map(|index| [1, index, shard]));
            let drops = prefixes.iter().map(|prefix| Write::DeletePrefix(prefix));
            engine.write(&Batch::from_iter(drops.chain([RECORD]))).unwrap();
            engine.flush().unwrap();
            left.retain(|key| key[2] != shard);
        }
        drop(reader);
        assert_freed(engine, &left);
    });
}

#[test]
fn dropping_one_index_of_three_frees_its_room_even_after_a_restart() {
    let Some(disk) = SmallDisk::mount() else { return };
    let mut left = disk.with_engine(|engine| {
        let all = fill(engine, scattered, 5_000, true);
        engine.write(&Batch::from_iter([Write::DeletePrefix(&[1, 1]), RECORD])).unwrap();
        engine.flush().unwrap();
        all
    });
    left.retain(|key| key[1] != 1);
    disk.with_engine(|engine| assert_freed(engine, &left));
}

#[test]
fn a_disk_that_old_versions_of_rows_have_filled_is_freed_too() {
    let Some(disk) = SmallDisk::mount() else { return };
    let rows = disk.with_engine(|engine| {
        // They keep each version from the compactions that the writes bring about.
        let mut snapshots = Vec::new();
        let key = |number| {
            if number % 1_000 == 0 {
                snapshots.push(engine.snapshot());
            }
            scattered(number % 1_000)
        };
        fill(engine, key, 50_000, false)
    });
    disk.with_engine(|engine| assert_freed(engine, &rows));
}

/// Another program could take that room, and the store would have none for the deletions that free it.
#[test]
fn a_flush_that_fits_is_not_given_the_room_that_the_store_holds() {
    let Some(disk) = SmallDisk::mount() else { return };
    let free = || rustix::fs::statvfs(disk.0.path()).map(|it| it.f_bavail * it.f_frsize).unwrap();
    let engine = RocksEngine::open(disk.0.path().join("store"), 512 * MIB).unwrap();
    apply(&engine, &(0..600).map(ascending).collect(), Some(50_000), true);
    engine.tend();
    assert!(free() < 85 * MIB, "it holds 16 MiB besides its 29");
    std::fs::write(disk.0.path().join("other"), vec![1; (free() - 20 * MIB) as usize]).unwrap();
    apply(&engine, &Keys::from([ascending(600)]), Some(50_000), false);
    engine.flush().unwrap();
    assert!(free() < 30 * MIB, "{} MiB are free", free() / MIB);
}

#[test]
fn a_store_is_congested_only_until_the_disk_takes_its_flush() {
    let Some(disk) = SmallDisk::mount() else { return };
    let engine = RocksEngine::open(disk.0.path().join("store"), 512 * MIB).unwrap();
    apply(&engine, &Keys::from([ascending(1)]), Some(50_000), false);
    engine.wait_for_space(false);
    let other = disk.0.path().join("other");
    std::fs::write(&other, vec![1; 128 * MIB as usize]).unwrap_err();
    assert!(engine.flush().is_err() && engine.is_congested());
    std::fs::remove_file(other).unwrap();
    engine.wait_for_space(true);
    engine.flush().unwrap();
    assert!(!engine.is_congested());
}

/// Fills the disk with rows, and gives those that fitted above the reserve.
fn use_up_reserve(engine: &RocksEngine) -> Keys {
    let [most, rest] = [0..2_436, 2_436..2_540].map(|rows| rows.map(ascending).collect());
    // The second parcel finds no room until the store gives up what it holds.
    [&most, &rest].into_iter().for_each(|keys| apply(engine, keys, Some(50_000), true));
    most
}

/// A known issue: see `journal/bugs/new-used-up-reserve-stays-full.md`. If it cannot be run, it fails as expected.
#[test]
#[should_panic(expected = "it stays full")]
fn deleting_frees_a_store_that_has_used_up_its_reserve() {
    let is_freed = |engine: &RocksEngine| {
        apply(engine, &use_up_reserve(engine).into_iter().step_by(3).collect(), None, false);
        engine.flush().unwrap();
        engine.reclaim();
        engine.space().for_rows > 0
    };
    assert!(SmallDisk::mount().is_some_and(|disk| disk.with_engine(is_freed)), "it stays full");
}

/// A store that has no room to compact relies on this, to be copied anew from its peers.
#[test]
fn a_store_that_has_used_up_its_reserve_has_the_room_that_it_foretold_once_it_is_wiped() {
    let Some(disk) = SmallDisk::mount() else { return };
    disk.with_engine(|engine| {
        assert_eq!(engine.room_if_emptied(), None);
        use_up_reserve(engine);
        let room = engine.room_if_emptied().expect("the reserve is used up");
        assert!(room > 100 * MIB, "{} MiB", room / MIB);
        // The first attempt may fail, and gives up the last of what the store holds.
        engine.wipe().or_else(|_| engine.wipe()).unwrap();
        await_room(engine, room - MIB);
    });
}

/// A flush waits for compactions, which may fail for ever on a full disk. Nobody tends a store that is being closed.
#[test]
fn a_store_is_closed_without_a_flush() {
    let folder = tempfile::tempdir().unwrap();
    let open = || RocksEngine::open(folder.path().join("store"), 512 * MIB).unwrap();
    apply(&open(), &Keys::from([ascending(1)]), Some(10), false);
    let mut found = 0;
    let mut note = |_: &[u8], _: &[u8]| {
        found += 1;
        ControlFlow::Continue(())
    };
    open().snapshot().scan(&[1], &[1], &mut note).unwrap();
    assert_eq!(found, 0);
}

#[test]
fn a_store_opens_again_and_again_on_a_disk_with_nothing_free() {
    let Some(disk) = SmallDisk::mount() else { return };
    let keys = Keys::from_iter((0..100).map(ascending));
    disk.with_engine(|engine| {
        apply(engine, &keys, Some(100), false);
        engine.flush().unwrap();
    });
    let mut other = std::fs::File::create(disk.0.path().join("other")).unwrap();
    for _ in 0..3 {
        std::io::copy(&mut std::io::repeat(1), &mut other).unwrap_err();
        let engine = RocksEngine::open_if_room(disk.0.path().join("store"), 512 * MIB).unwrap();
        assert!(engine.snapshot().get(&ascending(99)).unwrap().is_some());
    }
}

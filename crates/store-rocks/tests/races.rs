//! Direct reads change no answer, whatever writes and flushes they race with.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Mutex;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_store::engine::{Batch, Snapshot, Write};
use weir_store::{Engine, MemoryEngine};
use weir_store_rocks::RocksEngine;

const MEMORY: u64 = 8 << 20;

/// An index, a shard, a first column, and a second that is sometimes long.
fn random_key(random: &mut StdRng) -> Vec<u8> {
    let (shard, list) = ([0, 255][random.random_range(0..2)], random.random_range(0..24) * 11);
    let mut key = vec![0, 0, 1, random.random_range(0..2), 0, shard, 1, list, 0, 0, 0, 0, 0, 0];
    key.push(random.random_range(0..40));
    key.resize(if random.random_bool(0.001) { 300 } else { key.len() }, 7);
    key
}

fn random_value(random: &mut StdRng) -> Vec<u8> {
    let most = if random.random_bool(0.005) { 10_000 } else { 100 };
    vec![random.random(); random.random_range(0..most)]
}

/// Does the same to each engine.
fn write_at_random(engines: [&dyn Engine; 2], random: &mut StdRng) {
    let mut batch = Batch::default();
    for _ in 0..random.random_range(1..12) {
        let key = random_key(random);
        match random.random_range(0..4000) {
            0 => batch.push(Write::DeletePrefix(&key[..[4, 6, 8][random.random_range(0..3)]])),
            ..1000 => batch.push(Write::Delete(&key)),
            _ => batch.push(Write::Put(&key, &random_value(random))),
        }
    }
    let parcelled = random.random_bool(0.003).then(|| (random_key(random), random_value(random)));
    for engine in engines {
        let Some((key, value)) = &parcelled else {
            engine.write(&batch).unwrap();
            continue;
        };
        let mut parcel = engine.parcel();
        parcel.put(key, value).unwrap();
        parcel.deliver(&Batch::from_iter([Write::Delete(&key[..9])])).unwrap();
    }
}

/// What some read that follows from `seed` finds.
fn read_at_random(snapshot: &dyn Snapshot, seed: u64) -> Vec<(Vec<u8>, Vec<u8>)> {
    let random = &mut StdRng::seed_from_u64(seed);
    let (key, mut other, mut found) = (random_key(random), random_key(random), Vec::new());
    let (most, shared) =
        ([1, 30, 2000][random.random_range(0..3)], [6, 8][random.random_range(0..2)]);
    other[..shared].copy_from_slice(&key[..shared]);
    let mut visit = |key: &[u8], value: &[u8]| {
        found.push((key.to_vec(), value.to_vec()));
        if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    let segment_end =
        if key[5] == 0 { [&key[..5], &[1]].concat() } else { [&key[..4], &[1]].concat() };
    match random.random_range(0..5) {
        0 => snapshot.get(&key).map(|value| value.iter().for_each(|it| _ = visit(&key, it))),
        1 => snapshot.scan(
            &key[..shared],
            &key[..[shared, 15][random.random_range(0..2)]],
            &mut visit,
        ),
        2 => snapshot.scan_between((&key[..shared], &segment_end), random.random(), &mut visit),
        _ => snapshot.scan_between((&key, &other), random.random(), &mut visit),
    }
    .unwrap();
    found
}

/// One thread writes, and the others read recent snapshots, and flush.
#[test]
fn any_read_of_any_snapshot_is_as_in_the_model() {
    let root = tempfile::tempdir().unwrap();
    let (engine, model) =
        (RocksEngine::open(root.path(), MEMORY).unwrap(), MemoryEngine::default());
    let recent = Mutex::new(VecDeque::new());
    let read = |random: &mut StdRng| {
        let pair: Option<std::sync::Arc<[Box<dyn Snapshot>; 2]>> = {
            let recent = recent.lock().unwrap();
            recent.get(random.random_range(0..8_usize).saturating_sub(4)).cloned()
        };
        let seed = random.random();
        pair.inspect(|pair| {
            assert!(read_at_random(&*pair[0], seed) == read_at_random(&*pair[1], seed))
        });
        match random.random_range(0..1000) {
            0 => engine.flush().unwrap(),
            ..20 => engine.tend(),
            _ => {}
        }
    };
    let write = || {
        let mut random = StdRng::seed_from_u64(0);
        for _ in 0..4000 {
            write_at_random([&engine, &model], &mut random);
            let mut snapshots = recent.lock().unwrap();
            snapshots.push_front([engine.snapshot(), model.snapshot()].into());
            snapshots.truncate(4);
            drop(snapshots);
            (0..6).for_each(|_| read(&mut random));
        }
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(write);
        let mut random = StdRng::seed_from_u64(1);
        while !writer.is_finished() {
            read(&mut random);
        }
    });
}

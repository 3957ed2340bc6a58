//! Pages are counted while they travel, and while their call waits for others.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use weir_plan::{Lookup, Target};
use weir_store::{Engine, MemoryEngine, Priority};
use weir_types::ShardId;

use crate::model::{BY_ID, SHARDS};
use crate::world::World;

fn resting_world() -> World {
    let mut world = World::new(4, 50);
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
    world
}

fn scans(shards: u16) -> Vec<Lookup> {
    let scan = |shard| Lookup {
        index: BY_ID,
        target: Target::Shard(ShardId(shard)),
        selection: Default::default(),
    };
    (0..shards).map(scan).collect()
}

#[test]
fn the_pages_that_a_call_has_gathered_are_on_a_lease() {
    let mut world = resting_world();
    let at = world.position();
    let most_leased = world.on(0, async move |node| {
        let (mut call, mut most) = (pin!(node.lookup(at, scans(SHARDS), Priority::Scan)), 0);
        let watched = poll_fn(|context| {
            let before = node.memory.leased();
            let outcome = call.as_mut().poll(context);
            most = most.max(node.memory.leased().saturating_sub(before));
            outcome
        });
        watched.await.unwrap();
        most
    });
    assert!(most_leased > 128 << 10, "{most_leased}");
}

#[test]
fn a_crowd_of_calls_takes_turns_at_the_room_for_small_rows_and_all_are_answered() {
    let mut world = resting_world();
    let (at, contents) = world.model.borrow().latest().unwrap();
    let expected = scans(8).iter().map(|scan| contents.expected(scan).len()).sum::<usize>();
    world.machines[0].thread_delay_ms.store(4, Relaxed);
    let counts = world.on(0, async move |node| {
        let count = async |_| {
            let found = node.lookup(at, scans(8), Priority::Scan).await.unwrap();
            found.iter().map(|found| found.rows.len()).sum::<usize>()
        };
        join_all((0..300).map(count)).await
    });
    assert_eq!(counts, [expected; 300]);
    assert!(world.counter(0, "store_pages_withheld") > 100);
}

fn rows_by_shard(world: &World, worker: usize) -> [usize; SHARDS as usize] {
    let mut rows = [0; SHARDS as usize];
    let mut count = |key: &[u8], _: &[u8]| {
        if !weir_store::is_record(key) {
            rows[usize::from(weir_store::part_of(key).1.shard().0)] += 1;
        }
        ControlFlow::Continue(())
    };
    world.machines[worker].disk.borrow().snapshot().scan(&[], &[], &mut count).unwrap();
    rows
}

#[test]
fn more_shards_are_copied_at_once_while_their_pages_are_small() {
    // With the usual rows a shard has about as much as a small page, so chance would say whether any is withheld.
    let mut world = World::with_wide_rows(3, 51);
    let limit = |world: &World, rows| {
        (0..2).for_each(|worker| world.machines[worker].disk.borrow().limit_pages(rows))
    };
    limit(&world, Some(1));
    world.until_truncated(world.position());
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
    world.until_truncated(world.position());
    world.restart_with(2, MemoryEngine::default());
    let (all, mut most) = (rows_by_shard(&world, 0), 0);
    world.until("a shard has been copied", |world| {
        let shards = || rows_by_shard(world, 2).into_iter().zip(all);
        most = most.max(shards().filter(|&(some, all)| (1..all).contains(&some)).count());
        shards().any(|(some, all)| some == all)
    });
    assert!((8..=16).contains(&most), "{most} shards at once");

    // The next pages are too large for so many. They are withheld, and so are read twice.
    let spare_reads = |world: &mut World| {
        let read = world.counter(0, "store_rows_scanned_for_copies")
            + world.counter(1, "store_rows_scanned_for_copies");
        read as i64 - world.counter(2, "store_rows_copied") as i64
    };
    let before = spare_reads(&mut world);
    limit(&world, None);
    // A limit holds until the next write.
    world.model.borrow_mut().burst = Some(5);
    world.until("all have been copied", |world| rows_by_shard(world, 2) == rows_by_shard(world, 0));
    let twice = spare_reads(&mut world) - before;
    assert!(twice > 100, "{twice} rows were read twice");
    world.audit();
}

#[test]
fn shards_that_are_moved_do_not_wait_for_a_large_one() {
    let mut world = World::new(3, 52);
    (0..3).for_each(|worker| world.machines[worker].disk.borrow().limit_pages(Some(1)));
    world.until_truncated(world.position());
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
    world.add_worker();
    let all = rows_by_shard(&world, 0);
    let large = (0..all.len()).max_by_key(|&shard| all[shard]).unwrap();
    let whole = |world: &World| {
        rows_by_shard(world, 3).into_iter().zip(all).filter(|(some, all)| some == all).count()
    };
    world.until("the large one is begun", |world| rows_by_shard(world, 3)[large] > 0);
    let before = whole(&world);
    world.until("it has been copied", |world| rows_by_shard(world, 3)[large] == all[large]);
    // A worker is given four at a time.
    let meanwhile = whole(&world) - before;
    assert!(meanwhile > 4, "{meanwhile} were copied meanwhile, after {before}");
    world.audit();
}

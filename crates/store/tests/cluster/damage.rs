//! No copy is destroyed before its replacement exists.

use std::num::NonZeroU32;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_cluster::{Command, Setting};
use weir_plan::{Lookup, Target};
use weir_store::engine::{Batch, Room};
use weir_store::{Engine, MemoryEngine};
use weir_types::ShardId;

use crate::SECOND;
use crate::model::BY_ID;
use crate::world::{GIVE_UP_AFTER, World, address, rows_on};

/// The second outlasts a damaged store's wait before it tries to rewrite a part of itself.
const WAITS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(40)];

fn keys_under(world: &World, prefix: &[u8]) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    let mut note = |key: &[u8], _: &[u8]| {
        keys.push(key.to_vec());
        ControlFlow::Continue(())
    };
    world.machines[0].disk.borrow().snapshot().scan(prefix, prefix, &mut note).unwrap();
    keys
}

/// Makes every third row of the table's first shard unreadable: other rows on each of three workers.
fn damage(world: &mut World, workers: &[usize]) {
    let keys = keys_under(
        world,
        &[&BY_ID.0.to_be_bytes()[..], &crate::model::SHARDS.to_be_bytes()].concat(),
    );
    assert!(keys.len() > 20);
    for &worker in workers {
        let disk = world.machines[worker].disk.borrow();
        keys.iter().skip(worker).step_by(3).for_each(|key| disk.corrupt_key(key));
    }
}

/// Has each worker scan that shard, which it tries on its own disk first.
fn scan(world: &mut World) {
    for worker in 0..3 {
        let (at, target) = (world.position(), Target::Shard(ShardId(0)));
        let lookup = Lookup { index: BY_ID, target, selection: Arc::default() };
        world.on(worker, async move |node| {
            drop(node.scan(at, lookup).await);
        });
    }
}

fn rebuilds(world: &mut World) -> [u64; 3] {
    [0, 1, 2].map(|worker| world.counter(worker, "store_rebuilds"))
}

#[test]
fn replicas_that_are_all_damaged_mend_each_other() {
    let mut world = World::new(3, 20);
    damage(&mut world, &[0, 1, 2]);
    scan(&mut world);
    world.audit();
    assert_eq!(rebuilds(&mut world), [1; 3]);
}

#[test]
fn a_lost_disk_is_rebuilt_from_two_damaged_ones() {
    let mut world = World::new(3, 21);
    world.until_truncated(world.position());
    damage(&mut world, &[0, 1]);
    world.restart_with(2, MemoryEngine::default());
    world.until_healthy();
    // The copy need not have met all of the damage.
    scan(&mut world);
    world.audit();
}

#[test]
fn a_damaged_store_with_no_room_is_emptied_only_once_all_its_peers_are_sound() {
    let mut world = World::new(3, 22);
    (0..2).for_each(|worker| world.machines[worker].disk.borrow().set_room(Room::Tight));
    damage(&mut world, &[0, 1, 2]);
    scan(&mut world);
    for wait in WAITS {
        world.run_for(wait);
        assert_eq!(rebuilds(&mut world), [0, 0, 1]);
    }
    let problems = world.status().unwrap().problems.join("; ");
    assert!(problems.contains("worker w1:1 has a damaged or outdated store"), "{problems}");

    world.machines[0].disk.borrow().set_room(Room::Ample);
    world.audit();
    assert_eq!(rebuilds(&mut world), [1; 3]);
}

#[test]
fn a_damaged_store_with_no_room_does_not_wait_for_a_peer_that_has_been_replaced() {
    let mut world = World::new(3, 25);
    world.crash(2);
    world.machines[1].disk.borrow().set_room(Room::Tight);
    damage(&mut world, &[1]);
    world.until("the damage is found", |world| {
        let (at, target) = (world.position(), Target::Shard(ShardId(0)));
        let lookup = Lookup { index: BY_ID, target, selection: Arc::default() };
        world.on(1, async move |node| drop(node.scan(at, lookup).await));
        world.status().is_some_and(|status| status.workers.iter().any(|worker| worker.unsound))
    });
    world.run_for(3 * GIVE_UP_AFTER);
    assert_eq!(world.counter(1, "store_rebuilds"), 0, "it left a single copy");
    world.add_worker();
    world.until_healthy();
}

#[test]
fn two_damaged_stores_with_no_room_do_not_wait_for_each_other_once_two_others_are_sound() {
    let mut world = World::new(3, 26);
    (1..3).for_each(|worker| world.machines[worker].disk.borrow().set_room(Room::Tight));
    damage(&mut world, &[1, 2]);
    scan(&mut world);
    for wait in WAITS {
        world.run_for(wait);
        assert_eq!(rebuilds(&mut world), [0; 3]);
    }
    world.add_worker();
    world.run_for(5 * SECOND);
    world.command(Command::Drain(address(2)));
    world.until_healthy();
}

#[test]
fn two_stale_stores_among_three_do_not_wait_for_each_other() {
    let mut world = World::new(3, 27);
    (1..3).for_each(|worker| world.machines[worker].disk.borrow().fail_writes());
    world.audit();
    assert_eq!(rebuilds(&mut world), [0, 1, 1]);
}

#[test]
fn two_stores_that_fail_again_while_they_are_replaced_begin_once_more() {
    let mut world = World::new(3, 30);
    let fail = |world: &World| (1..3).for_each(|at| world.machines[at].disk.borrow().fail_writes());
    world.machines[0].disk.borrow().limit_pages(Some(1));
    fail(&world);
    world.until("both copies begin", |world| {
        (1..3).all(|worker| world.counter(worker, "store_rows_copied") > 0)
    });
    fail(&world);
    world.machines[0].disk.borrow().limit_pages(None);
    world.run_for(90 * SECOND);
    assert!(world.status().unwrap().problems.is_empty(), "they wait for each other");
    world.audit();
}

/// Makes the stores of workers 1 and 2 stale, and waits until both have begun a slow copy.
fn begin_two_copies(world: &mut World) {
    world.run_for(15 * SECOND);
    world.machines[0].disk.borrow().limit_pages(Some(1));
    (1..3).for_each(|worker| world.machines[worker].disk.borrow().fail_writes());
    world.until("both copies begin", |world| {
        (1..3).all(|worker| world.counter(worker, "store_rows_copied") > 0)
    });
}

#[test]
fn two_stores_that_are_damaged_while_they_are_filled_are_rewritten() {
    let mut world = World::new(3, 31);
    begin_two_copies(&mut world);
    let disks = [1, 2].map(|worker| world.machines[worker].disk.borrow().clone());
    let kept = disks.each_ref().map(|disk| rows_on(&disk.copy_of_disk()));
    disks.iter().for_each(MemoryEngine::corrupt);
    disks.iter().for_each(MemoryEngine::report_damage);
    world.run_for(SECOND);
    assert_eq!(disks.each_ref().map(|disk| rows_on(&disk.copy_of_disk())), kept);
    world.machines[0].disk.borrow().limit_pages(None);
    world.audit();
    assert_eq!(rebuilds(&mut world), [0, 2, 2]);
}

/// Each step is seen from outside: what a crash would leave on the two disks.
fn assert_emptied_one_by_one(world: &mut World) {
    let disks = [1, 2].map(|worker| world.machines[worker].disk.borrow().clone());
    let empty = || disks.iter().filter(|disk| rows_on(&disk.copy_of_disk()) == 0).count();
    world.until("one is emptied", |_| empty() > 0);
    disks.iter().for_each(|disk| disk.set_room(Room::Tight));
    world.until("both are replaced", |world| {
        assert!(empty() < 2, "a single copy is left");
        world.status().is_some_and(|status| status.healthy)
    });
    world.audit();
}

#[test]
fn two_stale_stores_with_no_room_are_emptied_one_by_one() {
    let mut world = World::new(3, 32);
    world.run_for(15 * SECOND);
    for worker in 1..3 {
        world.machines[worker].disk.borrow().set_room(Room::Tight);
        world.machines[worker].disk.borrow().fail_writes();
    }
    assert_emptied_one_by_one(&mut world);
}

#[test]
fn two_stale_stores_whose_copies_run_out_of_room_are_emptied_one_by_one() {
    let mut world = World::new(3, 33);
    begin_two_copies(&mut world);
    (1..3).for_each(|worker| world.machines[worker].disk.borrow().set_room(Room::Reserve));
    world.run_for(SECOND);
    world.machines[0].disk.borrow().limit_pages(None);
    assert_emptied_one_by_one(&mut world);
}

/// Makes the stores of workers 1 and 2 stale, with no room for copies, and gives them with the older first.
/// Worker 0 gives its rows slowly.
fn two_stale_stores_with_no_room(world: &mut World) -> [usize; 2] {
    world.run_for(15 * SECOND);
    world.machines[0].disk.borrow().limit_pages(Some(1));
    for worker in 1..3 {
        world.machines[worker].disk.borrow().set_room(Room::Tight);
        world.machines[worker].disk.borrow().fail_writes();
    }
    world.run_for(2 * SECOND);
    let (workers, mut pair) = (world.status().unwrap().workers, [1, 2]);
    pair.sort_by_key(|&at| workers.iter().find(|it| it.address == address(at)).unwrap().durable);
    pair
}

#[test]
fn a_stale_store_stays_if_the_newer_one_is_lost_while_the_sound_one_reads_through() {
    let mut world = World::new(3, 34);
    let [older, newer] = two_stale_stores_with_no_room(&mut world);
    world.until("it reads", |world| world.on(older, async |node| node.has_used("store.copy")));
    world.crash(newer);
    world.machines[0].disk.borrow().limit_pages(None);
    world.run_for(20 * SECOND);
    assert_eq!(world.counter(older, "store_rebuilds"), 0, "it left a single copy");
    world.restart_with(newer, MemoryEngine::default());
    world.audit();
}

#[test]
fn a_store_that_was_emptied_first_and_fails_again_goes_first_again() {
    let mut world = World::new(3, 35);
    let [older, newer] = two_stale_stores_with_no_room(&mut world);
    let disk = world.machines[older].disk.borrow().clone();
    world.until("it is emptied", |_| rows_on(&disk.copy_of_disk()) == 0);
    // A shard is flushed as soon as it has arrived. Then this store is the newer, but lacks the others.
    world.until("a shard is saved", |_| rows_on(&disk.copy_of_disk()) > rows_on(&disk) / 2);
    world.run_for(SECOND);
    disk.fail_writes();
    world.machines[0].disk.borrow().limit_pages(None);
    world.audit();
    assert_eq!([older, newer].map(|worker| world.counter(worker, "store_rebuilds")), [2, 1]);
}

#[test]
fn a_stale_store_with_no_room_goes_before_a_damaged_one() {
    let mut world = World::new(3, 36);
    world.run_for(15 * SECOND);
    let disks = [1, 2].map(|worker| world.machines[worker].disk.borrow().clone());
    disks.iter().for_each(|disk| disk.set_room(Room::Tight));
    damage(&mut world, &[1]);
    disks[0].report_damage();
    disks[1].fail_writes();
    world.until("one is emptied", |world| rebuilds(world) != [0; 3]);
    assert_eq!(rebuilds(&mut world), [0, 0, 1]);
    assert_emptied_one_by_one(&mut world);
}

/// The fewest disks from which one of `keys` can be read.
fn least_copies(world: &World, keys: &[Vec<u8>]) -> usize {
    let disks = Vec::from_iter(world.machines.iter().map(|it| it.disk.borrow().snapshot()));
    let copies = |key| disks.iter().filter(|it| it.get(key).is_ok_and(|it| it.is_some())).count();
    keys.iter().map(|key| copies(key)).min().unwrap()
}

/// Stops the writer, damages the stores of `workers`, which have little room, and gives the keys of the table's rows.
fn damage_at_rest(world: &mut World, workers: &[usize]) -> Vec<Vec<u8>> {
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
    world.run_for(SECOND);
    let keys = keys_under(world, &BY_ID.0.to_be_bytes());
    workers.iter().for_each(|&worker| world.machines[worker].disk.borrow().set_room(Room::Little));
    damage(world, workers);
    scan(world);
    keys
}

fn mend_two_damaged_stores(room: Room) {
    let mut world = World::new(3, 37);
    (1..3).for_each(|worker| world.machines[worker].disk.borrow().set_room(room));
    damage(&mut world, &[1, 2]);
    scan(&mut world);
    world.run_for(60 * SECOND);
    assert!(world.status().unwrap().problems.is_empty(), "they wait for each other");
    world.audit();
}

#[test]
fn two_damaged_stores_with_little_room_are_mended_from_the_third() {
    mend_two_damaged_stores(Room::Little);
}

#[test]
fn the_second_of_two_damaged_stores_goes_first_if_only_it_has_room() {
    let mut world = World::new(3, 48);
    let keys = damage_at_rest(&mut world, &[1, 2]);
    world.machines[1].disk.borrow().set_room(Room::Tight);
    world.run_for(45 * SECOND);
    world.until("both are replaced", |world| {
        assert!(least_copies(world, &keys) >= 2, "a single copy is left");
        least_copies(world, &keys) == 3
    });
    world.audit();
}

/// Both have tried in vain, so each may rely on the other. Their slow disks make their last steps overlap.
#[test]
fn two_damaged_stores_that_get_room_together_do_not_both_go() {
    for seed in 49..53 {
        let mut world = World::new(3, seed);
        let keys = damage_at_rest(&mut world, &[1, 2]);
        (1..3).for_each(|worker| world.machines[worker].disk.borrow().set_room(Room::Tight));
        world.run_for(45 * SECOND);
        let disks = [1, 2].map(|worker| world.machines[worker].disk.borrow().clone());
        disks.iter().for_each(|disk| disk.set_room(Room::Little));
        (1..3).for_each(|worker| world.machines[worker].thread_delay_ms.store(20, Relaxed));
        for _ in 0..1500 {
            world.run_for(SECOND / 20);
            assert!(least_copies(&world, &keys) >= 2, "a single copy is left");
        }
        (1..3).for_each(|worker| world.machines[worker].thread_delay_ms.store(0, Relaxed));
        world.audit();
    }
}

/// A known issue: see `journal/bugs/new-unsound-stores-need-an-operator.md`.
#[test]
#[should_panic(expected = "they wait for each other")]
fn two_damaged_stores_with_no_room_are_mended_from_the_third() {
    mend_two_damaged_stores(Room::Tight);
}

#[test]
fn a_crash_during_a_rewrite_in_part_leaves_two_copies_of_each_row() {
    for has_finished in [false, true] {
        let mut world = World::new(3, 44);
        let keys = damage_at_rest(&mut world, &[1, 2]);
        world.run_for(15 * SECOND);
        let disk = world.machines[1].disk.borrow().clone();
        let is_rewriting = || disk.write_successor(&Batch::default()).is_ok();
        world.machines[1].thread_delay_ms.store(20, Relaxed);
        world.until("the rewrite begins", |_| is_rewriting());
        world.until("the crash is due", |_| !has_finished || !is_rewriting());
        world.machines[1].thread_delay_ms.store(0, Relaxed);
        (1..3).for_each(|worker| world.restart(worker));
        // A start forgets the damage.
        let damaged = &world.machines[1 + usize::from(has_finished)..];
        damaged.iter().for_each(|machine| machine.disk.borrow().report_damage());
        world.until("all are replaced", |world| {
            assert!(least_copies(world, &keys) >= 2, "a single copy is left");
            least_copies(world, &keys) == 3
        });
        world.audit();
    }
}

#[test]
fn damaged_stores_with_no_room_leave_two_copies_of_each_row_throughout() {
    for workers in [&[1, 2][..], &[0, 1, 2]] {
        let mut world = World::new(3, 41);
        let keys = damage_at_rest(&mut world, workers);
        world.until("all are replaced", |world| {
            assert!(least_copies(world, &keys) >= 2, "a single copy is left");
            least_copies(world, &keys) == 3
        });
        world.audit();
    }
}

#[test]
fn a_store_is_not_rewritten_in_part_if_a_peer_is_lost_meanwhile() {
    let mut world = World::new(3, 42);
    damage_at_rest(&mut world, &[1, 2]);
    // It takes long to read its own rows, when its peers have read theirs.
    let disk = world.machines[1].disk.borrow().clone();
    disk.limit_pages(Some(1));
    world.machines[1].thread_delay_ms.store(20, Relaxed);
    world.until("the rewrite begins", |_| disk.write_successor(&Batch::default()).is_ok());
    world.crash(2);
    world.run_for(60 * SECOND);
    assert_eq!(world.counter(1, "store_rebuilds"), 0, "it left a single copy");
    disk.limit_pages(None);
    world.machines[1].thread_delay_ms.store(0, Relaxed);
    world.restart_with(2, MemoryEngine::default());
    world.audit();
}

/// A known issue: see `journal/bugs/new-unsound-stores-need-an-operator.md`.
#[test]
#[should_panic(expected = "they wait for each other")]
fn two_stores_with_no_room_that_are_damaged_in_every_shard_are_mended() {
    let mut world = World::new(3, 43);
    let keys = damage_at_rest(&mut world, &[1, 2]);
    for worker in 1..3 {
        let disk = world.machines[worker].disk.borrow();
        keys.iter().skip(worker).step_by(3).for_each(|key| disk.corrupt_key(key));
    }
    world.run_for(120 * SECOND);
    assert!(world.status().unwrap().problems.is_empty(), "they wait for each other");
}

#[test]
fn a_store_that_has_used_up_its_reserve_is_copied_anew_once_it_would_fit_and_its_peers_are_well() {
    let mut world = World::new(3, 45);
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
    let disks = [1, 2].map(|worker| world.machines[worker].disk.borrow().clone());
    for rooms in [[Room::UsedUp(1000), Room::Ample], [Room::UsedUp(1 << 30); 2]] {
        disks.iter().zip(rooms).for_each(|(disk, room)| disk.set_room(room));
        world.run_for(110 * SECOND);
        assert_eq!(rebuilds(&mut world), [0; 3]);
    }
    let keys = keys_under(&world, &BY_ID.0.to_be_bytes());
    disks[1].set_room(Room::Ample);
    world.until("it is emptied", |world| rebuilds(world) == [0, 1, 0]);
    assert!(least_copies(&world, &keys) >= 2, "a single copy is left");
    world.audit();
}

/// Makes the stores of `workers` stale, and stops the writer, which would not outlive a restart of worker 0.
fn make_stale(world: &mut World, workers: Range<usize>) {
    workers.for_each(|worker| world.machines[worker].disk.borrow().fail_writes());
    world.run_for(SECOND);
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
}

fn allow_writes(world: &World) {
    world.machines.iter().for_each(|machine| machine.disk.borrow().allow_writes());
}

fn own_restarts(world: &World) -> Vec<u64> {
    world.machines.iter().map(|machine| machine.own_restarts.get()).collect()
}

#[test]
fn three_stale_stores_go_back_to_the_log() {
    for room in [Room::Ample, Room::Tight] {
        let mut world = World::new(3, 38);
        world.run_for(15 * SECOND);
        world.machines.iter().for_each(|machine| machine.disk.borrow().set_room(room));
        make_stale(&mut world, 0..3);
        allow_writes(&world);
        world.run_for(55 * SECOND);
        assert!(world.status().unwrap().problems.is_empty(), "they wait for a restart");
        world.audit();
    }
}

#[test]
fn three_stale_stores_go_back_to_the_log_while_a_fourth_worker_writes() {
    let mut world = World::new(4, 45);
    world.run_for(15 * SECOND);
    (1..4).for_each(|worker| world.machines[worker].disk.borrow().fail_writes());
    world.run_for(5 * SECOND);
    allow_writes(&world);
    world.run_for(55 * SECOND);
    assert!(world.status().unwrap().problems.is_empty(), "they wait for a restart");
    assert_eq!(own_restarts(&world)[0], 0);
    world.audit();
}

#[test]
fn a_stale_store_does_not_start_again_while_the_log_is_out_of_reach() {
    let mut world = World::new(1, 46);
    world.run_for(15 * SECOND);
    make_stale(&mut world, 0..1);
    allow_writes(&world);
    world.hold(0, true);
    world.run_for(40 * SECOND);
    assert_eq!(own_restarts(&world), [0]);
    world.hold(0, false);
    world.until("it starts again", |world| own_restarts(world) == [1]);
    world.audit();
}

#[test]
fn a_stale_store_does_not_start_again_once_the_log_has_been_cut_past_it() {
    let mut world = World::new(3, 47);
    world.run_for(15 * SECOND);
    // It is not emptied while its peers read their shards through.
    let slow_down = |world: &World, rows, ms| {
        for machine in &world.machines[..2] {
            machine.disk.borrow().limit_pages(rows);
            machine.thread_delay_ms.store(ms, Relaxed);
        }
    };
    slow_down(&world, Some(1), 200);
    world.machines[2].disk.borrow().set_room(Room::Tight);
    make_stale(&mut world, 2..3);
    allow_writes(&world);
    world.until_truncated(world.position());
    assert_eq!(world.counter(2, "store_rebuilds"), 0);

    (0..2).for_each(|worker| world.crash(worker));
    world.run_for(40 * SECOND);
    assert_eq!(own_restarts(&world), [0; 3]);
    slow_down(&world, None, 0);
    (0..2).for_each(|worker| world.restart(worker));
    world.audit();
}

#[test]
fn a_lone_stale_store_starts_again_only_once_its_fault_has_ended() {
    let mut world = World::new(1, 39);
    world.run_for(15 * SECOND);
    make_stale(&mut world, 0..1);
    world.run_for(50 * SECOND);
    assert_eq!(own_restarts(&world), [0]);
    allow_writes(&world);
    world.audit();
    assert_eq!(own_restarts(&world), [1]);
}

#[test]
fn stale_stores_start_again_only_once_their_source_is_lost() {
    let mut world = World::new(3, 40);
    world.run_for(15 * SECOND);
    world.machines[2].disk.borrow().limit_pages(Some(1));
    world.machines[2].thread_delay_ms.store(200, Relaxed);
    make_stale(&mut world, 0..2);
    allow_writes(&world);
    world.run_for(30 * SECOND);
    assert_eq!(own_restarts(&world), [0; 3]);

    world.crash(2);
    world.until("one starts again", |world| own_restarts(world) != [0; 3]);
    world.machines[2].thread_delay_ms.store(0, Relaxed);
    world.restart_with(2, MemoryEngine::default());
    world.audit();
}

#[test]
fn a_stale_store_is_copied_at_once_and_kept_until_the_copy_is_whole() {
    let mut world = World::new(3, 28);
    world.run_for(15 * SECOND);
    (0..2).for_each(|worker| world.machines[worker].disk.borrow().limit_pages(Some(1)));
    // The copy must still be under way at the crash.
    (0..2).for_each(|worker| world.machines[worker].thread_delay_ms.store(20, Relaxed));
    let disk = world.machines[2].disk.borrow().clone();
    disk.fail_writes();
    world.run_for(2 * SECOND);
    assert!(world.counter(2, "store_rows_copied") > 0, "it waits for its peers to read through");
    let kept = rows_on(&disk.copy_of_disk());
    assert!(kept > rows_on(&disk));

    world.run_for(5 * SECOND);
    let problems = world.status().unwrap().problems.join("; ");
    assert!(problems.contains("worker w2:1 has a damaged or outdated store"), "{problems}");
    world.crash(2);
    assert_eq!(rows_on(&disk), kept);
    world.restart(2);
    (0..2).for_each(|worker| world.machines[worker].disk.borrow().limit_pages(None));
    (0..2).for_each(|worker| world.machines[worker].thread_delay_ms.store(0, Relaxed));
    world.audit();
}

#[test]
fn a_stale_store_goes_if_its_copy_runs_out_of_room() {
    let mut world = World::new(3, 29);
    (0..2).for_each(|worker| world.machines[worker].disk.borrow().limit_pages(Some(1)));
    let disk = world.machines[2].disk.borrow().clone();
    disk.fail_writes();
    world.until("the copy begins", |world| world.counter(2, "store_rows_copied") > 0);
    disk.set_room(Room::Reserve);
    world.run_for(SECOND);
    (0..2).for_each(|worker| world.machines[worker].disk.borrow().limit_pages(None));
    world.until("it is emptied", |_| rows_on(&disk.copy_of_disk()) == 0);
    disk.set_room(Room::Ample);
    world.audit();
}

#[test]
fn a_replica_that_lacks_an_index_is_not_healthy_and_does_not_pass_the_lack_on() {
    let mut world = World::new(3, 23);
    world.crash(2);
    world.until("an index is built", |world| world.model.borrow().indexes_built == 1);
    world.model.borrow_mut().pause = true;
    world.command(Command::Set(Setting::MaxBackfillRate(NonZeroU32::new(1))));
    world.restart(2);
    world.run_for(20 * SECOND);
    let problems = world.status().unwrap().problems.join("; ");
    assert!(problems.contains("worker w2:1 lacks an index"), "{problems}");

    world.restart_with(1, MemoryEngine::default());
    let rows = |world: &World, worker: usize| rows_on(&world.machines[worker].disk.borrow());
    world.until("the index is copied", |world| {
        world.run_for(SECOND);
        rows(world, 1) == rows(world, 0)
    });
    assert_eq!(world.counter(1, "store_rows_backfilled"), 0);
}

#[test]
fn a_backfill_neither_fills_a_disk_nor_waits_for_one_that_is_full() {
    let mut world = World::new(3, 24);
    world.machines[2].disk.borrow().set_room(Room::Reserve);
    world.until("an index is built", |world| world.model.borrow().indexes_built == 1);
    world.model.borrow_mut().pause = true;
    world.run_for(SECOND);
    let problems = world.status().unwrap().problems.join("; ");
    assert!(problems.contains("w2:1 has a full disk; worker w2:1 lacks an index"), "{problems}");
    world.machines[2].disk.borrow().set_room(Room::Ample);
    world.audit();
}

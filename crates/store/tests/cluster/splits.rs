//! Shards split while they are read, written, copied and damaged.

use std::sync::atomic::Ordering::Relaxed;

use weir_store::Engine;

use crate::world::World;
use crate::{SECOND, random_faults, seeds};

/// Has a worker take some seconds to divide its shards.
pub fn slow_down(world: &World, worker: usize) {
    world.machines[worker].disk.borrow().limit_pages(Some(3));
    world.machines[worker].thread_delay_ms.store(4, Relaxed);
}

pub fn is_dividing(world: &mut World, worker: usize) -> bool {
    world.on(worker, async |node| node.shards.backfills().is_dividing())
}

#[test]
fn two_splits_in_a_row_fail_no_read_and_copy_nothing() {
    let mut world = World::new(4, 50);
    slow_down(&world, 1);
    for _ in 0..2 {
        world.split();
        world.run_for(SECOND);
        assert!(is_dividing(&mut world, 1));
    }
    world.audit();
    assert!(world.machines.iter().all(|it| it.reads_failed.get() == 0));
    assert!((0..4).all(|worker| world.counter(worker, "store_rows_copied") == 0));
}

#[test]
fn a_store_that_is_half_divided_outlasts_a_crash_and_damage() {
    let mut world = World::new(3, 51);
    slow_down(&world, 1);
    world.split();
    world.run_for(2 * SECOND);
    world.machines[1].disk.borrow().flush().unwrap();
    world.restart(1);
    assert!(is_dividing(&mut world, 1));
    world.machines[1].disk.borrow().corrupt();
    world.until("it is rewritten", |world| world.counter(1, "store_rebuilds") == 1);
    assert!(is_dividing(&mut world, 1));
    world.audit();
}

#[test]
fn a_disk_from_before_a_split_is_replaced() {
    let mut world = World::new(4, 52);
    world.run_for(16 * SECOND);
    let old = world.machines[1].disk.borrow().copy_of_disk();
    world.split();
    world.until_truncated(world.position());
    world.restart_with(1, old);
    world.audit();
    assert_eq!(world.counter(1, "store_rebuilds"), 1);
}

#[test]
fn replicas_equal_the_model_after_splits_among_random_faults() {
    for seed in seeds() {
        let mut rounds = seed..;
        random_faults(seed, 100_000 * (seed % 3), |world| {
            if rounds.next().unwrap() % 2 == 0 {
                world.split();
            }
        });
    }
}

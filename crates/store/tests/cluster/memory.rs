//! Pages are counted while they travel, and while their call waits for others.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use weir_plan::{Lookup, Target};
use weir_store::Priority;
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

//! The store on the real log, through faults, compared with a model at exact positions.

mod damage;
mod memory;
mod model;
mod nulls;
mod splits;
mod world;

use std::num::NonZeroU32;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_cluster::{Command, FANOUT, Setting};
use weir_expr::SortKey;
use weir_plan::{Lookup, Reduce, Selection, Target};
use weir_store::engine::Room;
use weir_store::{MemoryEngine, Priority};
use weir_types::{IndexId, Key, ShardId, SqlState, Value};

use model::{BY_GROUP, BY_ID, SHARDS};
use world::{GIVE_UP_AFTER, World, address, rows_on};

const SECOND: Duration = Duration::from_secs(1);

fn group_zero(selection: Selection) -> Lookup {
    let target = Target::Key(Key::of([Value::Int(0)]));
    Lookup { index: BY_GROUP, target, selection: Arc::new(selection) }
}

#[test]
fn replicas_follow_writes_added_columns_and_built_and_dropped_indexes() {
    let mut world = World::new(5, 1);
    world.until("two indexes are built", |world| world.model.borrow().indexes_built == 2);
    world.audit();
    for machine in &world.machines {
        assert!(machine.reads_checked.get() > 50);
        assert_eq!(machine.reads_failed.get(), 0);
    }
}

#[test]
fn a_selection_is_merged_across_pages() {
    let mut world = World::new(5, 2);
    let (at, contents) = world.model.borrow().latest().unwrap();
    let order = vec![SortKey { column: 0, descending: true, nulls_first: false }];
    let reduces = [
        Reduce::First { order, limit: 3 },
        Reduce::Aggregate { group: vec![1], aggregates: vec![] },
    ];
    let lookups = reduces.map(|reduce| group_zero(Selection { reduce, ..Selection::default() }));
    let all = contents.expected(&lookups[0]);
    for worker in 0..5 {
        let lookups = lookups.to_vec();
        let found = world
            .on(worker, async move |node| node.lookup(at, lookups, Priority::Miss).await.unwrap());
        assert!(found[0].rows.iter().eq(all.iter().rev().take(3)));
        assert_eq!(
            found[1].groups.iter().map(|group| group.rows).collect::<Vec<_>>(),
            [all.len() as i64]
        );
    }
    let missing = Lookup { index: IndexId(99), ..group_zero(Selection::default()) };
    let outcome =
        world.on(0, async move |node| node.lookup(at, vec![missing], Priority::Miss).await);
    assert_eq!(outcome.unwrap_err().code, SqlState::UNDEFINED_OBJECT);
}

#[test]
fn a_paused_and_a_dead_replica_fail_no_read_of_the_others() {
    let mut world = World::new(6, 3);
    world.hold(1, true);
    world.crash(2);
    let checked = world.machines[0].reads_checked.get();
    world.run_for(4 * SECOND);
    assert!(world.machines[0].reads_checked.get() > checked + 10);
    assert!([0, 3, 4, 5].iter().all(|&worker| world.machines[worker].reads_failed.get() == 0));
    world.hold(1, false);
    world.restart(2);
    world.audit();
    assert_eq!(world.counter(2, "store_rows_copied"), 0, "a restart replays the log");
}

#[test]
fn a_read_waits_for_replicas_that_are_applying_a_large_entry() {
    let mut world = World::new(3, 3);
    world.model.borrow_mut().pause = true;
    world.until("the writer rests", |world| world.model.borrow().paused);
    let before = world.position();
    for worker in 0..3 {
        // Only once the entry has arrived does its worker become slow.
        let delay_ms = world.machines[worker].thread_delay_ms.clone();
        delay_ms.store(10, Relaxed);
        world.on(worker, async move |node| {
            tokio::task::spawn_local(async move {
                let mut step = node.stream.wait_for(before.next()).await;
                while step.entry.changes.is_empty() {
                    step = node.stream.wait_for(step.position.next()).await;
                }
                delay_ms.store(4500, Relaxed);
            });
        });
    }
    world.model.borrow_mut().burst = Some(4000);
    world.until("the entry is committed", |world| world.position() > before);
    let (at, contents) = world.model.borrow().latest().unwrap();
    let target = Target::Key(Key::of([Value::Int(*contents.rows.keys().next().unwrap())]));
    let lookup = Lookup { index: BY_ID, target, selection: Arc::default() };
    let expected = contents.expected(&lookup);
    let (found, waited) = world.on(0, async move |node| {
        node.stream.wait_for(at).await;
        let began = tokio::time::Instant::now();
        (node.lookup(at, vec![lookup], Priority::Miss).await, began.elapsed())
    });
    assert_eq!(found.unwrap()[0].rows, expected);
    assert!(waited > 3 * SECOND, "{waited:?} is within a read's patience");
    assert!(world.counter(0, "store_held_by_writes") > waited.as_secs());
}

#[test]
fn a_worker_mirrors_the_shards_that_it_reads_and_keeps_them_true_under_writes() {
    let mut world = World::new(5, 5);
    let lookup = |id| {
        let target = Target::Key(Key::of([Value::Int(id)]));
        Lookup { index: BY_ID, target, selection: Arc::default() }
    };
    let mut resident_after = |reads: i64| {
        let at = world.position();
        world.on(1, async move |node| {
            node.lookup(at, (0..reads).map(lookup).collect(), Priority::Miss).await.unwrap()
        });
        world.run_for(2 * SECOND);
        let (at, contents) = world.model.borrow().latest().unwrap();
        let pages = world.on(1, async move |node| {
            node.stream.wait_for(at).await;
            Vec::from_iter((0..model::IDS).map(|id| node.shards.segments().select(&lookup(id), at)))
        });
        let resident = (0..).zip(pages).filter_map(|(id, page)| Some((id, page?.0.found.rows)));
        resident.map(|(id, rows)| assert_eq!(rows, contents.expected(&lookup(id)))).count()
    };
    // It has a replica of three shards in five.
    let counts = [model::IDS, model::IDS, 0].map(&mut resident_after);
    assert_eq!(counts[1..], [model::IDS as usize; 2]);
}

#[test]
fn a_position_is_forgotten_unless_a_scan_is_using_it() {
    let mut world = World::new(5, 4);
    let idle = world.position();
    world.run_for(SECOND);
    let (at, contents) = world.model.borrow().latest().unwrap();
    let shard = |shard| Lookup {
        index: BY_ID,
        target: Target::Shard(ShardId(shard)),
        selection: Arc::default(),
    };
    let (rows, forgotten) = world.on(0, async move |node| {
        let mut rows = 0;
        for lookup in (0..SHARDS).map(shard) {
            rows += node.scan(at, lookup).await.unwrap().found.rows.len();
            tokio::time::sleep(SECOND * 5 / 4).await;
        }
        (rows, node.lookup(idle, vec![shard(0)], Priority::Scan).await)
    });
    assert_eq!(rows, contents.rows.len());
    let forgotten = forgotten.unwrap_err();
    assert_eq!(forgotten.code, SqlState::SNAPSHOT_TOO_OLD);
    assert!(forgotten.detail.as_ref().unwrap().starts_with("No replica"), "{forgotten:?}");
}

/// A store may keep a position for only 10 s, and an idle transaction first asks after 5 to 7.
#[test]
fn a_position_that_is_some_seconds_old_is_kept_at_the_first_request() {
    let mut world = World::new(5, 4);
    let (at, contents) = world.model.borrow().latest().unwrap();
    world.run_for(6 * SECOND);
    world.on(0, async move |node| node.shards.keep(at));
    world.run_for(29 * SECOND);
    let lookup = group_zero(Selection::default());
    let expected = contents.expected(&lookup);
    let found = world.on(0, async move |node| node.lookup(at, vec![lookup], Priority::Miss).await);
    assert_eq!(found.unwrap()[0].rows.len(), expected.len());
}

#[test]
fn a_large_cluster_keeps_a_position_by_way_of_two_workers_of_which_one_may_be_dead() {
    const WORKERS: usize = FANOUT + 1;
    let mut world = World::with_small_table(WORKERS as u32, 4);
    let placement = world.on(0, async |node| node.stream.head().state.placement.clone());
    let number = |&worker| (0..WORKERS).find(|&n| *placement.address(worker) == address(n));
    let order = Vec::from_iter(placement.up_workers().iter().filter_map(number));
    let (at, reader) = (world.position(), order[WORKERS - 1]);
    world.run_for(6 * SECOND);
    world.crash(order[0].max(order[1]));
    world.on(reader, async move |node| node.shards.keep(at));
    world.run_for(29 * SECOND);
    world.on(reader, async move |node| {
        let all = |(shard, _)| Lookup {
            index: BY_ID,
            target: Target::Shard(shard),
            selection: Arc::default(),
        };
        node.lookup(at, placement.shards().map(all).collect(), Priority::Scan).await.unwrap();
        assert!(node.has_used("store.keep_everywhere"));
    });
}

#[test]
fn a_position_that_only_a_replica_which_is_down_may_have_is_said_to_be_so() {
    let mut world = World::new(3, 4);
    let idle = world.position();
    world.run_for(40 * SECOND);
    world.crash(2);
    world.run_for(10 * SECOND);
    let lookup =
        Lookup { index: BY_ID, target: Target::Shard(ShardId(0)), selection: Arc::default() };
    let read = world.on(0, async move |node| node.lookup(idle, vec![lookup], Priority::Scan).await);
    let error = read.unwrap_err();
    assert_eq!(error.code, SqlState::SNAPSHOT_TOO_OLD);
    assert!(error.detail.as_ref().unwrap().contains("of a shard are down"), "{error:?}");
}

#[test]
fn shards_move_to_a_new_worker_and_off_a_drained_one() {
    let mut world = World::new(4, 5);
    world.add_worker();
    world.audit();
    assert!(world.counter(4, "store_rows_copied") > 0);
    world.command(Command::Drain(address(1)));
    world.audit();
    assert_eq!(rows_on(&world.machines[1].disk.borrow()), 0);
    assert_eq!(world.machines[0].reads_failed.get(), 0);
}

#[test]
fn a_copy_of_a_dead_workers_shard_stops_when_only_the_room_for_writes_is_left() {
    let mut world = World::with_small_table(4, 5);
    world.model.borrow_mut().pause = true;
    world.crash(3);
    world.machines[1].thread_delay_ms.store(300, Relaxed);
    let copying = |world: &mut World| {
        let workers = world.status().unwrap().workers;
        workers.into_iter().find(|it| it.address == address(1)).unwrap().copying
    };
    world.until("a copy begins", |world| copying(world) > 0);
    world.machines[1].disk.borrow().set_room(Room::Cramped);
    world.machines[1].thread_delay_ms.store(0, Relaxed);
    let shards = copying(&mut world);
    world.run_for(10 * SECOND);
    assert_eq!(copying(&mut world), shards);
    let problem = format!("worker {} has too little room for more shards", address(1));
    assert!(world.status().unwrap().problems.contains(&problem));
    world.machines[1].disk.borrow().set_room(Room::Ample);
    world.until("it is healthy", |world| world.status().is_some_and(|it| it.healthy));
}

#[test]
fn a_position_stays_readable_when_all_the_replicas_of_a_shard_have_moved() {
    let mut world = World::with_small_table(3, 5);
    let (at, contents) = world.model.borrow().latest().unwrap();
    world.on(0, async move |node| {
        tokio::task::spawn_local(async move {
            loop {
                node.shards.keep(at);
                tokio::time::sleep(SECOND).await;
            }
        });
    });
    (0..3).for_each(|_| world.add_worker());
    world.until_healthy();
    world.split();
    (0..3).for_each(|worker| world.command(Command::Drain(address(worker))));
    world.until_healthy();
    let shard = |shard| Lookup {
        index: BY_ID,
        target: Target::Shard(ShardId(shard)),
        selection: Arc::default(),
    };
    let all = (0..SHARDS).map(shard).collect();
    let found = world.on(0, async move |node| node.lookup(at, all, Priority::Scan).await).unwrap();
    assert_eq!(found.iter().map(|it| it.rows.len()).sum::<usize>(), contents.rows.len());
}

#[test]
fn a_disk_that_the_log_has_left_behind_is_kept_until_a_peer_has_its_shards() {
    let mut world = World::new(4, 6);
    world.run_for(12 * SECOND);
    let old = world.machines[1].disk.borrow().copy_of_disk();
    let rows = rows_on(&old);
    assert!(rows > 0);
    world.until_truncated(world.position());
    world.crash(2);
    world.crash(3);
    world.restart_with(1, old.clone());
    world.run_for(GIVE_UP_AFTER / 2);
    assert_eq!(rows_on(&old), rows);
    world.restart(2);
    world.restart(3);
    world.audit();
    assert_eq!(world.counter(1, "store_rebuilds"), 1);
}

#[test]
fn a_corrupt_disk_is_rebuilt_unless_it_is_the_only_one() {
    for (workers, rebuilds) in [(3, 1), (1, 0)] {
        let mut world = World::new(workers, 7);
        world.machines[0].disk.borrow().corrupt();
        world.run_for(10 * SECOND);
        assert_eq!(world.counter(0, "store_rebuilds"), rebuilds);
        if rebuilds > 0 {
            world.audit();
            assert_eq!(world.machines[0].reads_failed.get(), 0);
        } else {
            assert!(!world.status().unwrap().healthy);
        }
    }
}

#[test]
fn an_index_is_exact_on_replicas_that_missed_or_lost_its_backfill() {
    let mut world = World::new(5, 8);
    let old = world.machines[1].disk.borrow().copy_of_disk();
    world.crash(2);
    world.until("an index is built", |world| world.model.borrow().indexes_built == 1);
    world.model.borrow_mut().pause = true;
    // None has flushed the index, and no peer of some shards will have it.
    world.restart_with(1, old);
    world.restart(2);
    world.restart(3);
    world.restart_with(4, MemoryEngine::default());
    world.until_healthy();
    world.audit();
    assert_eq!(world.model.borrow().latest().unwrap().1.indexes.len(), 3);
    assert!(world.counter(2, "store_rows_backfilled") > 0);
}

#[test]
fn a_backfill_that_is_slower_than_the_inserts_ends() {
    let mut world = World::with_small_table(4, 13);
    world.command(Command::Set(Setting::MaxBackfillRate(NonZeroU32::new(150))));
    let is_backfilling = async |node: world::Node| !node.stream.head().state.migrations.is_empty();
    world.until("an index is declared", |world| world.on(0, is_backfilling));
    world.model.borrow_mut().appends = true;
    let rows = |world: &World| world.model.borrow().latest().unwrap().1.rows.len();
    let (before, built) = (rows(&world), world.model.borrow().indexes_built);
    world.until("it is built", |world| world.model.borrow().indexes_built > built);
    assert!(rows(&world) > 2 * before, "the table grew only from {before} to {}", rows(&world));
    world.audit();
}

#[test]
fn workers_share_the_scans_of_a_backfill() {
    let mut world = World::new(8, 9);
    let total =
        |world: &mut World, name| (0..8).map(|worker| world.counter(worker, name)).sum::<u64>();
    world.until("an index is built", |world| world.model.borrow().indexes_built == 1);
    let (covered, scanned) = (
        total(&mut world, "store_rows_backfilled"),
        total(&mut world, "store_rows_scanned_for_backfills"),
    );
    assert!(covered > 6 * scanned, "{scanned} rows were scanned for {covered}");
}

#[test]
fn workers_that_are_late_for_a_backfill_share_one_more_scan() {
    const WORKERS: usize = 12;
    let mut world = World::new(WORKERS as u32, 9);
    let total =
        |world: &mut World, name| (0..WORKERS).map(|it| world.counter(it, name)).sum::<u64>();
    world.until("an index is built", |world| world.model.borrow().indexes_built == 1);
    let before = total(&mut world, "store_rows_scanned_for_backfills");
    let covered = world.counter(0, "store_rows_backfilled");
    world.machines.iter().for_each(|machine| machine.disk.borrow().limit_pages(Some(1)));
    world.until("the next begins", |world| world.counter(0, "store_rows_backfilled") > covered);
    (1..5).for_each(|worker| world.hold(worker, true));
    world.run_for(6 * SECOND);
    (1..5).for_each(|worker| world.hold(worker, false));
    world.until("it is built", |world| world.model.borrow().indexes_built == 2);
    world.model.borrow_mut().pause = true;
    world.machines.iter().for_each(|machine| machine.disk.borrow().limit_pages(None));
    world.audit();
    let scanned = total(&mut world, "store_rows_scanned_for_backfills") - before;
    let rows = world.model.borrow().latest().unwrap().1.rows.len() as u64;
    println!("SCANS {scanned} {rows}");
    assert!(scanned < rows * 5 / 2, "{scanned} rows were scanned for {rows}");
}

#[test]
fn a_small_table_comes_down_the_tree_or_round_a_dead_parent() {
    const WORKERS: usize = FANOUT + 3;
    let mut world = World::with_small_table(WORKERS as u32, 10);
    let users = |world: &mut World, method: &'static str| {
        (0..WORKERS).filter(|&w| world.on(w, async move |node| node.has_used(method))).count()
    };
    world.until("an index is built", |world| world.model.borrow().indexes_built >= 1);
    assert_eq!(users(&mut world, "store.pull"), 0);
    assert!(users(&mut world, "store.small_table") > 3);

    // Every worker is a source of some shard, and this one is a parent too.
    let parent = world.on(0, async |node| {
        let placement = node.stream.head().state.placement.clone();
        let parents = placement.up_workers().iter().filter_map(|&worker| placement.parent(worker));
        let is_parent =
            |&number: &usize| parents.clone().any(|p| *placement.address(p) == address(number));
        (1..WORKERS).find(is_parent).unwrap()
    });
    let built = world.model.borrow().indexes_built;
    world.crash(parent);
    world.until("another index is built", |world| world.model.borrow().indexes_built > built);
    world.model.borrow_mut().pause = true;
    world.restart(parent);
    world.audit();
}

/// Each round may lose one disk, and overlaps that with a fault that loses none.
fn random_faults(seed: u64, gathered_bytes: u64, between: impl FnMut(&mut World)) {
    random_faults_in(World::new, (seed, gathered_bytes), between);
}

/// The same, in a world that is made so.
fn random_faults_in(
    make: fn(u32, u64) -> World,
    (seed, gathered_bytes): (u64, u64),
    mut between: impl FnMut(&mut World),
) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut world = make(random.random_range(3..6), seed);
    let mut backups: Vec<MemoryEngine> = Vec::new();
    for _ in 0..4 {
        world.gather(gathered_bytes);
        let workers = world.machines.len();
        backups
            .extend(world.machines[backups.len()..].iter().map(|m| m.disk.borrow().copy_of_disk()));
        let (first, second) = (random.random_range(1..workers), random.random_range(1..workers));
        match random.random_range(0..6) {
            0 => world.restart_with(first, MemoryEngine::default()),
            1 => world.restart_with(first, backups[first].copy_of_disk()),
            2 => world.machines[first].disk.borrow().corrupt(),
            3 => world.add_worker(),
            4 if workers > 3 && world.status().unwrap().workers.iter().all(|w| !w.draining) => {
                world.command(Command::Drain(address(first)));
            }
            _ => world.restart(first),
        }
        world.run_for(SECOND.mul_f64(random.random_range(0.0..2.0)));
        between(&mut world);
        let away = GIVE_UP_AFTER.mul_f64(random.random_range(0.0..1.4f64).powi(2));
        if random.random() {
            world.crash(second);
            world.run_for(away);
            world.restart(second);
        } else {
            world.hold(second, true);
            world.run_for(away);
            world.hold(second, false);
        }
        world.audit();
    }
}

/// `WEIR_SEEDS=100..200` tries others.
fn seeds() -> impl Iterator<Item = u64> {
    let seeds = std::env::var("WEIR_SEEDS").unwrap_or_else(|_| "0..3".into());
    let (from, to) = seeds.split_once("..").unwrap();
    (from.parse().unwrap()..to.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn replicas_equal_the_model_after_random_faults() {
    seeds().for_each(|seed| random_faults(seed, 0, |_| {}));
}

#[test]
fn so_do_those_that_sort_many_pages_together() {
    seeds().for_each(|seed| random_faults(seed, 100_000 << (seed % 3 * 2), |_| {}));
}

/// Its threads are slow, so the stream overtakes rows that are in a parcel already.
#[test]
fn rows_that_are_written_while_a_parcel_is_made_are_not_undone() {
    let mut world = World::new(4, 12);
    world.gather(u64::MAX);
    world.machines[1].thread_delay_ms.store(4, Relaxed);
    world.until_truncated(world.position());
    world.restart_with(1, MemoryEngine::default());
    let built = world.model.borrow().indexes_built;
    world.until("two more indexes are built", |world| {
        world.model.borrow().indexes_built > built + 1
    });
    world.audit();
    assert!(world.counter(1, "store_rows_copied") > 0);
}

/// A view's window of time is placed by this clock, even before any entry has come.
#[test]
fn a_restarted_stream_knows_the_time_at_its_position() {
    let mut world = World::new(5, 11);
    let earlier = world.on(1, async |node| node.stream.head());
    assert!(earlier.entry.time > 0);
    world.until_truncated(earlier.position);
    world.hold(1, true);
    world.restart(1);
    let recovered = world.on(1, async |node| node.stream.head());
    assert!(recovered.position >= earlier.position && recovered.entry.time >= earlier.entry.time);
}

/// Stands for a page with a very large row.
#[derive(serde::Serialize, serde::Deserialize)]
struct LargePage;

impl weir_net::Request for LargePage {
    const METHOD: &'static str = "test.large_page";
    type Reply = Vec<u8>;
}

#[test]
fn a_read_waits_for_a_large_page_on_a_slow_link() {
    let mut world = World::new(4, 40);
    for worker in 0..3 {
        world.on(worker, async |node| node.endpoint.serve(async |LargePage| vec![0; 2 << 20]));
    }
    world.model.borrow_mut().pause = true;
    world.machines[3].bytes_per_second.set(Some(300 << 10));
    world.restart(3);
    world.until_healthy();
    world.on(3, async |node| {
        let head = node.stream.head();
        let placement = &head.state.placement;
        let me = placement.worker_at(node.endpoint.address()).unwrap();
        let mut shards = placement.shards().map(|(shard, _)| shard);
        let shard = shards.find(|&shard| placement.shards_of(me).all(|own| own != shard)).unwrap();
        let lookup =
            Lookup { index: BY_ID, target: Target::Shard(shard), selection: Default::default() };
        let large = async |worker| node.endpoint.call(&address(worker), LargePage, SECOND).await;
        let read = node.scan(head.position, lookup);
        let (_, page) = tokio::join!(biased; futures::future::join_all((0..3).map(large)), read);
        page.unwrap();
    });
}

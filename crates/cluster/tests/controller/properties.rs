//! What holds of every placement, whatever the cluster's size and history.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use weir_cluster::{Command, FANOUT, Placement, WorkerId};
use weir_types::{Key, Value};

use crate::rig::{Rig, address};

const ZONES: [&str; 4] = ["a", "b", "c", "d"];

fn spread(workers: usize, zones: usize) -> Rig {
    Rig::new(&(0..workers).map(|number| ZONES[number % zones]).collect::<Vec<_>>())
}

fn range(counts: impl IntoIterator<Item = usize>) -> (usize, usize) {
    counts.into_iter().fold((usize::MAX, 0), |(least, most), n| (least.min(n), most.max(n)))
}

fn tally<T: Ord>(items: impl IntoIterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn check_shards(placement: &Placement) {
    let staying = || placement.workers.values().filter(|member| !member.draining);
    let zones: BTreeSet<_> = staying().map(|member| &member.zone).collect();
    for (shard, replicas) in placement.shards() {
        assert_eq!(replicas.len(), staying().count().min(3));
        let used: BTreeSet<_> =
            replicas.iter().map(|r| &placement.workers[&r.worker].zone).collect();
        assert_eq!(used.len(), zones.len().min(replicas.len()), "shard {shard} is crowded");
    }
    for zone in zones {
        let members = placement.workers.iter().filter(|(_, m)| !m.draining && m.zone == *zone);
        let (least, most) = range(members.map(|(&id, _)| placement.shards_of(id).count()));
        assert!(most - least <= 1, "zone {zone} has loads from {least} to {most}");
    }
}

fn check_tree(placement: &Placement) {
    let up: BTreeSet<_> =
        placement.workers.keys().copied().filter(|&id| placement.is_up(id)).collect();
    let mut reached: Vec<_> =
        up.iter().copied().filter(|&id| placement.parent(id).is_none()).collect();
    assert!(reached.len() <= FANOUT);
    for next in 0.. {
        let Some(&parent) = reached.get(next) else { break };
        let children = placement.children(parent);
        assert!(children.len() <= FANOUT);
        assert!(children.iter().all(|&child| placement.parent(child) == Some(parent)));
        reached.extend(children);
    }
    reached.sort();
    assert_eq!(reached, Vec::from_iter(up));
}

fn homes(placement: &Placement, keys: i64) -> Vec<WorkerId> {
    (0..keys).map(|n| placement.home(&Key::of([Value::Int(n)])).unwrap()).collect()
}

#[test]
fn a_large_cluster_is_balanced_and_spread_wide() {
    let mut rig = spread(201, 3);
    let placement = rig.placement().clone();
    check_shards(&placement);
    check_tree(&placement);
    let chores = tally(placement.shards().map(|(shard, _)| placement.shard_home(shard)));
    let peers = placement.workers.keys().map(|&id| {
        let replicas = placement.shards_of(id).flat_map(|shard| placement.replicas(shard));
        tally(replicas.map(|replica| replica.worker)).len() - 1
    });
    let before = homes(&placement, 400_000);
    let (chores, peers, keys) =
        (range(chores.into_values()), range(peers), range(tally(&before).into_values()));
    println!(
        "per worker: {:?} replicas, {chores:?} chores, {peers:?} peers, {keys:?} keys",
        range(rig.loads())
    );
    assert!(chores.1 - chores.0 <= 3 && peers.0 >= 24 && keys.1 * 4 <= keys.0 * 5);

    rig.worker(0).silent = true;
    rig.run_ms(2000);
    check_tree(rig.placement());
    let gone = placement.worker_at(&address(0)).unwrap();
    for (before, after) in before.into_iter().zip(homes(rig.placement(), 400_000)) {
        assert_eq!(before != after, before == gone, "only the homes of the silent worker move");
    }
    let reparented =
        placement.workers.keys().filter(|&&id| placement.parent(id) != rig.placement().parent(id));
    assert!(reparented.count() <= FANOUT + 2);
}

#[derive(Clone, Debug)]
enum Event {
    Start(usize),
    Silence(usize),
    Return(usize),
    Empty(usize),
    Drain(usize),
    Elect,
}

fn event() -> impl Strategy<Value = Event> {
    let any = || 0..100usize;
    prop_oneof![
        any().prop_map(Event::Start),
        any().prop_map(Event::Silence),
        any().prop_map(Event::Return),
        any().prop_map(Event::Empty),
        any().prop_map(Event::Drain),
        Just(Event::Elect),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_history_ends_balanced_across_zones(
        workers in 1..14usize,
        zones in 1..=4usize,
        events in prop::collection::vec((event(), prop_oneof![0..3000u64, 0..80_000u64]), 0..10),
    ) {
        let mut rig = spread(workers, zones);
        check_shards(rig.placement());
        for (event, then_ms) in events {
            let count = rig.workers.len();
            match event {
                Event::Start(zone) => rig.start(ZONES[zone % zones]),
                Event::Silence(n) => rig.worker(n % count).silent = true,
                Event::Return(n) => rig.worker(n % count).silent = false,
                Event::Empty(n) => rig.restart_empty(n % count),
                Event::Drain(n) if rig.state.check(&Command::Drain(address(n % count))).is_ok() => {
                    rig.commit(&Command::Drain(address(n % count)));
                }
                Event::Drain(n) if rig.state.check(&Command::Shrink(address(n % count))).is_ok() => {
                    rig.commit(&Command::Shrink(address(n % count)));
                }
                Event::Drain(_) => {}
                Event::Elect => rig.elect(),
            }
            rig.run_ms(then_ms);
            check_tree(rig.placement());
        }
        rig.workers.values_mut().for_each(|worker| worker.silent = false);
        rig.settle();
        check_shards(rig.placement());
    }
}

#[test]
fn most_shards_have_one_home_and_yet_workers_have_even_shares_of_the_keys() {
    let in_one_zone = [4, 7, 12, 16, 25, 31, 40].map(|workers| (workers, 1));
    let in_three = [6, 7, 12, 16, 24, 31, 39, 40].map(|workers| (workers, 3));
    for (workers, zones) in in_one_zone.into_iter().chain(in_three) {
        let placement = spread(workers, zones).placement().clone();
        let keys = tally(homes(&placement, 200_000));
        assert_eq!(keys.len(), workers, "each is the home of some keys");
        let (least, most) = range(keys.into_values());
        let of_shard = |(shard, _)| {
            placement.live_replicas(shard).filter(|&it| placement.is_home(shard, it)).count()
        };
        let (in_memory, shards) =
            (placement.shards().map(of_shard).sum::<usize>(), placement.shard_count());
        println!(
            "{workers} workers in {zones} zones: {least} to {most} keys, {in_memory} homes of {shards} shards"
        );
        assert!(most * workers <= 225_000 && most * 4 <= least * 5);
        assert!(in_memory * 4 <= usize::from(shards) * 5);
    }
}

//! The controller and the placement, driven through pretend workers.

mod ailing;
mod copies;
mod forgetting;
mod moves;
mod news_quorum;
mod properties;
mod rig;
mod roll;

use rig::{Rig, address};
use weir_cluster::{Command, Report};
use weir_types::Position;

const NOTHING: [&str; 0] = [];

#[test]
fn shards_are_placed_once_enough_workers_are_up() {
    let mut rig = Rig::waiting_for(3);
    rig.start("a");
    rig.start("a");
    rig.run_ms(5000);
    assert_eq!(rig.transcript(), ["w0 joins", "w1 joins", "w0 is up", "w1 is up"]);
    assert_eq!(rig.status().problems, ["waiting for workers: 2 of 3 are up"]);
    rig.start("a");
    rig.settle();
    assert_eq!(rig.transcript(), ["w2 joins", "w2 is up", "32 shards are placed"]);
    assert_eq!(rig.loads(), [32, 32, 32]);
}

#[test]
fn a_worker_that_returns_in_time_keeps_its_shards() {
    let mut rig = Rig::new(&["a"; 5]);
    rig.worker(1).silent = true;
    rig.run_ms(1400);
    assert_eq!(rig.transcript(), NOTHING);
    rig.run_ms(100);
    assert_eq!(rig.transcript(), ["w1 is down"]);
    rig.run_ms(50_000);
    let problems = ["worker w1 has not reported for 51 s", "19 shards have 2 of their 3 replicas"];
    assert_eq!(rig.status().problems, problems);

    (rig.worker(1).silent, rig.worker(1).stuck) = (false, true);
    rig.run_ms(20_000);
    assert_eq!(rig.transcript(), NOTHING, "it is not up until it has caught up");
    rig.worker(1).stuck = false;
    rig.settle();
    assert_eq!(rig.transcript(), ["w1 is up"]);
    assert_eq!(rig.copies_made, 0);
}

#[test]
fn a_worker_that_is_stopping_is_down_at_once() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.worker(1).stopping = true;
    rig.run_ms(100);
    assert_eq!(rig.transcript(), ["w1 is down"]);
    rig.run_ms(5000);
    assert_eq!(rig.transcript(), NOTHING, "it stays down although it still reports");
}

#[test]
fn a_worker_that_stays_away_is_replaced_by_all_the_others() {
    let mut rig = Rig::new(&["a"; 7]);
    let held = rig.loads()[2];
    rig.worker(2).silent = true;
    rig.settle();
    assert_eq!(rig.transcript(), ["w2 is down", "w2 leaves"]);
    assert_eq!(rig.loads(), [16; 6]);
    assert!(rig.copies_made <= held + 1, "{} copies for {held} replicas", rig.copies_made);
}

#[test]
fn a_lost_zone_is_rebuilt_a_little_at_a_time_and_no_further_once_it_returns() {
    let mut rig = Rig::new(&Vec::from_iter(["a", "b", "c"].into_iter().cycle().take(200)));
    let silence =
        |rig: &mut Rig, silent| (0..200).step_by(3).for_each(|n| rig.worker(n).silent = silent);
    silence(&mut rig, true);
    rig.run_ms(59_000);
    assert_eq!(rig.copies_made, 0);
    for _ in 0..20 {
        rig.run_ms(100);
        assert!(rig.placement().copies() <= 133 / 4, "{}", rig.placement().copies());
    }
    let begun = rig.copies_made;
    assert!((33..200).contains(&begun), "{begun}");
    silence(&mut rig, false);
    rig.settle();
    assert!(rig.copies_made < 3 * begun, "{} copies after {begun}", rig.copies_made);
}

#[test]
fn a_lost_worker_with_no_replacement_is_waited_for() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.worker(0).silent = true;
    rig.run_ms(200_000);
    assert_eq!(rig.transcript(), ["w0 is down"]);
    assert!(!rig.status().healthy);
    rig.start("a");
    rig.settle();
    assert_eq!(rig.transcript(), ["w3 joins", "w3 is up", "w0 leaves"]);
}

#[test]
fn a_new_worker_takes_its_share_and_nothing_else_moves() {
    let mut rig = Rig::new(&["a"; 5]);
    rig.start("a");
    rig.settle();
    assert_eq!(rig.loads(), [16; 6]);
    assert_eq!(rig.copies_made, 16);
}

#[test]
fn a_drained_worker_is_emptied_and_leaves_when_it_stops() {
    let mut rig = Rig::new(&["a"; 4]);
    rig.commit(&Command::Drain(address(3)));
    rig.settle();
    assert_eq!((rig.loads(), rig.copies_made), (vec![32, 32, 32, 0], 24));
    rig.worker(3).silent = true;
    rig.settle();
    assert_eq!(rig.transcript(), ["w3 is down", "w3 leaves"]);

    // It was only paused, and its operator still takes it for empty.
    (rig.worker(3).silent, rig.worker(3).drained) = (false, true);
    rig.settle();
    assert_eq!(rig.transcript(), ["w3 joins", "w3 is up"]);
    assert_eq!(rig.loads(), [32, 32, 32, 0]);
}

#[test]
fn a_drained_worker_with_sessions_is_waited_for_like_any_other() {
    let mut rig = Rig::new(&["a"; 4]);
    rig.worker(3).has_sessions = true;
    rig.commit(&Command::Drain(address(3)));
    rig.settle();
    rig.worker(3).silent = true;
    rig.run_ms(30_000);
    assert_eq!(rig.transcript(), ["w3 is down"]);
    assert!(rig.status().healthy);
    rig.run_ms(60_000);
    assert_eq!(rig.transcript(), ["w3 leaves"]);
}

#[test]
fn the_smallest_node_counts_through_silence_and_elections_until_it_leaves() {
    let mut rig = Rig::new(&["a"; 4]);
    let least = |rig: &Rig| rig.placement().least_capacity().map(|(_, bytes)| bytes >> 20);
    rig.worker(3).is_small = true;
    rig.commit(&Command::Drain(address(3)));
    rig.settle();
    assert_eq!(least(&rig), Some(20));
    rig.worker(3).silent = true;
    rig.elect();
    rig.run_ms(1000);
    assert_eq!(least(&rig), Some(20));
    rig.settle();
    assert_eq!(least(&rig), Some(64));
}

#[test]
fn the_last_worker_cannot_be_drained() {
    let mut rig = Rig::new(&["a"; 2]);
    rig.commit(&Command::Shrink(address(0)));
    for drain in [Command::Drain, Command::Shrink] {
        assert!(rig.state.check(&drain(address(1))).is_err());
        assert!(rig.state.check(&drain(address(7))).is_err());
    }
}

#[test]
fn draining_the_only_live_worker_keeps_every_replica() {
    let mut rig = Rig::new(&["a"; 2]);
    rig.worker(1).silent = true;
    rig.run_ms(60_000);
    rig.commit(&Command::Shrink(address(0)));
    rig.run_ms(10_000);
    assert_eq!(rig.loads(), [32, 32]);
}

#[test]
fn losing_most_workers_moves_nothing() {
    let mut rig = Rig::new(&["a"; 9]);
    (0..5).for_each(|number| rig.worker(number).silent = true);
    let version = rig.placement().version;
    rig.run_ms(300_000);
    assert_eq!(rig.placement().version, version + 1, "one entry marks them all down");
}

#[test]
fn a_new_or_stalled_leader_gives_everyone_time() {
    let mut rig = Rig::new(&["a"; 3]);
    let pause = |rig: &mut Rig| {
        (0..3).for_each(|number| rig.worker(number).silent = true);
        rig.run_ms(1200);
        (0..3).for_each(|number| rig.worker(number).silent = false);
        rig.run_ms(1000);
    };
    rig.now += std::time::Duration::from_secs(100);
    pause(&mut rig);
    rig.elect();
    pause(&mut rig);
    assert_eq!(rig.transcript(), NOTHING);
}

#[test]
fn a_worker_that_lost_its_disk_is_no_home_until_it_has_copied() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.restart_empty(0);
    rig.run_ms(200);
    let placement = rig.placement();
    assert!(placement.shards().all(|(shard, _)| placement.live_replicas(shard).count() == 2));
    assert_eq!(rig.status().problems, ["32 shards have 2 of their 3 replicas"]);
    rig.settle();
}

#[test]
fn writers_wait_for_a_slow_majority_but_not_for_a_straggler() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.worker(0).stuck = true;
    rig.run_ms(2000);
    assert!(!rig.controller.should_slow_writers());
    rig.worker(1).stuck = true;
    rig.run_ms(900);
    assert!(rig.controller.should_slow_writers());
    rig.worker(1).stuck = false;
    rig.run_ms(1000);
    assert!(!rig.controller.should_slow_writers());
    assert_eq!(rig.transcript(), ["w0 is down"]);
}

#[test]
fn writers_wait_for_a_shard_whose_replicas_are_all_behind_and_none_is_marked_down() {
    let mut rig = Rig::new(&["a"; 16]);
    let (shard, _) = rig.placement().shards().next().unwrap();
    let busy = rig.placement().live_replicas(shard).map(|id| rig.placement().address(id).clone());
    let busy = Vec::from_iter(busy);
    busy.iter().for_each(|address| rig.workers.get_mut(address).unwrap().stuck = true);
    rig.run_ms(10_000);
    assert!(rig.transcript().is_empty());
    assert!(rig.controller.should_slow_writers());
    // Once the shard can be read elsewhere, one that stays behind is a straggler.
    busy[1..].iter().for_each(|address| rig.workers.get_mut(address).unwrap().stuck = false);
    rig.run_ms(4000);
    assert_eq!(rig.transcript(), [format!("{} is down", busy[0])]);
    assert!(!rig.controller.should_slow_writers());
}

#[test]
fn the_log_is_kept_for_a_straggler_a_while_and_for_a_majority_for_ever() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.run_ms(10_000);
    assert!(rig.truncation_limit() > Position(0));
    rig.worker(0).silent = true;
    let first = rig.worker(0).progress.durable;
    rig.run_ms(40_000);
    assert_eq!(rig.truncation_limit(), first);
    rig.run_ms(40_000);
    assert!(rig.truncation_limit() > first);
    rig.worker(1).silent = true;
    rig.run_ms(200_000);
    assert_eq!(rig.truncation_limit(), rig.worker(1).progress.durable);
}

#[test]
fn the_log_is_kept_for_a_slow_copy_a_while_and_not_at_all_for_one_that_has_stopped() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.run_ms(10_000);
    let copied = rig.worker(0).progress.durable;
    rig.worker(0).log_copied = Some(copied);
    rig.worker(1).log_copied = Some(Position(1));
    rig.run_ms(40_000);
    assert_eq!(rig.truncation_limit(), copied);
    let recent = rig.worker(0).progress.durable;
    rig.run_ms(40_000);
    assert!(copied < rig.truncation_limit() && rig.truncation_limit() < recent);
    (0..2).for_each(|worker| rig.worker(worker).log_copied = None);
    rig.run_ms(10_000);
    assert!(rig.truncation_limit() > recent);
}

#[test]
fn a_restart_voids_what_was_durable_and_a_late_report_does_not_restore_it() {
    let mut rig = Rig::new(&["a"; 2]);
    rig.run_ms(100_000);
    let progress = rig.worker(0).progress.clone();
    rig.restart_empty(0);
    rig.run_ms(100);
    assert_eq!(rig.truncation_limit(), Position(0));
    let late = Report {
        address: address(0),
        zone: "a".into(),
        incarnation: 0,
        stopping: false,
        drained: false,
        capacity_bytes: 64 << 20,
        room: weir_cluster::Room::UNLIMITED,
        disk_stalled: false,
        failing_reader: None,
        warming: false,
        has_sessions: false,
        stores_set_aside: 0,
        log_copied: None,
        vacated: None,
        connectivity: Default::default(),
        progress,
    };
    rig.controller.observe(late, rig.now);
    assert_eq!(rig.truncation_limit(), Position(0));
}

#[test]
fn three_workers_become_two_hundred_with_equal_shares() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    (3..16).for_each(|n| rig.start(["a", "b", "c"][n % 3]));
    rig.settle();
    assert_eq!(rig.placement().shard_count(), 32);
    (16..201).for_each(|n| rig.start(["a", "b", "c"][n % 3]));
    rig.settle();
    assert_eq!(rig.placement().shard_count(), 512);
    assert!(rig.loads().iter().all(|load| (7..=8).contains(load)), "{:?}", rig.loads());
}

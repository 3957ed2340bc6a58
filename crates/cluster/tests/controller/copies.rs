//! A replica is removed only for one that could really take its place, and health counts only those.

use std::time::Duration;

use weir_cluster::{Command, Connectivity, Setting};
use weir_types::ShardId;

use crate::NOTHING;
use crate::rig::{Rig, address};

fn impatient(workers: usize) -> Rig {
    let mut rig = Rig::new(&vec!["a"; workers]);
    rig.commit(&Command::Set(Setting::GiveUpAfter(Duration::from_secs(2))));
    rig
}

#[test]
fn a_drain_with_nowhere_to_go_is_refused() {
    // It has three replicas, however it came by them.
    let mut rig = Rig::new(&["a"]);
    (0..2).for_each(|_| rig.start("a"));
    rig.settle();
    let refusal = rig.state.check(&Command::Drain(address(0))).unwrap_err();
    assert_eq!(refusal.message, "without w0, each shard would have only 2 of its 3 replicas");

    rig.commit(&Command::Shrink(address(0)));
    rig.settle();
    assert_eq!(rig.loads(), [0, 32, 32]);
}

#[test]
fn a_drain_waits_if_the_worker_that_was_to_take_over_is_gone() {
    let mut rig = impatient(3);
    rig.start("a");
    // It joins, but never catches up, and so is given no shard.
    rig.worker(3).stuck = true;
    rig.run_ms(100);
    rig.worker(3).silent = true;
    rig.commit(&Command::Drain(address(0)));
    rig.run_ms(30_000);
    assert_eq!(rig.loads()[..3], [32; 3]);
    rig.start("a");
    rig.settle();
    assert_eq!(rig.loads(), [0, 32, 32, 32]);
}

#[test]
fn a_drain_does_not_keep_the_shards_of_a_dead_worker_from_being_copied() {
    let mut rig = impatient(4);
    rig.worker(3).silent = true;
    rig.commit(&Command::Drain(address(2)));
    rig.run_ms(60_000);
    assert_eq!((rig.loads(), rig.status().problems), (vec![32; 3], vec![]));
    rig.start("a");
    rig.settle();
    assert_eq!(rig.loads(), [32, 32, 0, 32]);
}

#[test]
fn a_majority_is_of_the_replicas_that_there_still_are() {
    let mut rig = Rig::new(&["a"; 3]);
    (0..2).for_each(|number| rig.commit(&Command::Shrink(address(number))));
    assert_eq!(rig.placement().majority(ShardId(0)), 2);
    rig.settle();
    assert_eq!(rig.placement().majority(ShardId(0)), 1);
}

#[test]
fn a_flush_that_the_log_has_left_behind_is_no_copy() {
    let mut rig = impatient(3);
    rig.worker(2).stalled = true;
    rig.run_ms(20_000);
    let cut = rig.truncation_limit();
    assert!(cut > rig.worker(2).progress.durable);
    let problems = ["worker w2 has a stalled disk", "32 shards have 2 of their 3 replicas"];
    assert_eq!(rig.status().problems, problems);

    // Nor is it one for the next leader, or if its worker sees nothing wrong.
    (rig.worker(2).stalled, rig.worker(2).slowness) = (false, 20);
    rig.elect();
    rig.controller.observe_cut(cut);
    (0..2).for_each(|number| rig.commit(&Command::Shrink(address(number))));
    rig.run_ms(20_000);
    assert_eq!(rig.loads(), [32; 3]);
    rig.worker(2).slowness = 0;
    rig.settle();
    assert_eq!(rig.loads(), [0, 0, 32]);
}

#[test]
fn the_log_is_not_cut_past_a_worker_that_only_flushes_seldom() {
    let mut rig = impatient(3);
    rig.worker(2).slowness = 4;
    for _ in 0..60 {
        rig.run_ms(1000);
        assert!(rig.status().healthy && rig.truncation_limit() <= rig.worker(2).progress.durable);
    }
}

#[test]
fn a_replica_that_lacks_an_index_replaces_none() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.start("a");
    rig.worker(3).progress.lacking = (0..32).map(ShardId).collect();
    rig.run_ms(1000);
    rig.commit(&Command::Drain(address(0)));
    rig.run_ms(30_000);
    assert_eq!(rig.loads(), [32; 4]);
    assert_eq!(rig.status().problems, ["worker w3 lacks an index of 32 shards"]);
    rig.worker(3).progress.lacking.clear();
    rig.settle();
    assert_eq!(rig.loads(), [0, 32, 32, 32]);
}

#[test]
fn replacements_that_die_early_do_not_stop_the_repair() {
    let mut rig = impatient(3);
    rig.worker(2).silent = true;
    for number in 3..7 {
        rig.run_ms(4000);
        rig.start("a");
        rig.run_ms(500);
        rig.worker(number).silent = true;
    }
    rig.run_ms(4000);
    rig.start("a");
    rig.settle();
    assert_eq!(rig.loads(), [32; 3]);
}

#[test]
fn replacements_that_die_early_do_not_leave_a_last_replica_alone() {
    let mut rig = impatient(3);
    (1..3).for_each(|number| rig.worker(number).silent = true);
    for number in 3..7 {
        rig.run_ms(4000);
        rig.start("a");
        rig.run_ms(1000);
        rig.worker(number).silent = true;
    }
    rig.run_ms(4000);
    (0..2).for_each(|_| rig.start("a"));
    rig.settle();
    assert_eq!(rig.loads(), [32; 3]);
}

#[test]
fn a_worker_that_is_cut_off_is_down_unless_most_are() {
    let mut rig = Rig::new(&["a"; 3]);
    rig.worker(0).connectivity = Connectivity::CutOff;
    rig.run_ms(100_000);
    assert_eq!(rig.transcript(), ["w0 is down"]);
    assert_eq!(rig.status().problems, ["worker w0 is cut off from the other workers"]);
    (1..3).for_each(|number| rig.worker(number).connectivity = Connectivity::CutOff);
    rig.run_ms(1000);
    assert_eq!(rig.transcript(), ["w0 is up"]);
    (0..3).for_each(|number| rig.worker(number).connectivity = Connectivity::Good);
    rig.settle();
    assert_eq!(rig.transcript(), NOTHING);
}

#[test]
fn the_log_is_not_cut_on_the_word_of_replicas_that_lack_rows() {
    let mut rig = impatient(3);
    (0..2).for_each(|number| rig.worker(number).progress.lacking = vec![ShardId(7)]);
    let since = rig.committed;
    rig.run_ms(60_000);
    assert!(rig.truncation_limit() <= since);
    assert!(rig.status().problems.concat().contains("the voters keep the whole log"));
    rig.worker(0).progress.lacking.clear();
    rig.run_ms(10_000);
    assert!(rig.truncation_limit() > since);
}

#[test]
fn the_shards_of_a_dead_worker_go_to_disks_with_room() {
    for fills_during_the_copy in [false, true] {
        let mut rig = impatient(6);
        rig.worker(4).is_full = !fills_during_the_copy;
        rig.worker(3).silent = true;
        while rig.copies_made == 0 {
            rig.run_ms(100);
        }
        rig.worker(4).is_full = true;
        rig.run_ms(30_000);
        assert_eq!(rig.status().problems, ["worker w4 has a full disk"]);
    }
}

#[test]
fn the_shards_of_a_dead_worker_leave_a_disk_its_room_for_writes() {
    for workers in [6, 4] {
        let mut rig = impatient(workers);
        rig.worker(3).silent = true;
        while rig.copies_made == 0 {
            rig.run_ms(100);
        }
        rig.worker(2).is_cramped = true;
        rig.run_ms(30_000);
        let weir_cluster::Status { healthy, problems, .. } = rig.status();
        let is_named = problems.contains(&"worker w2 has too little room for more shards".into());
        assert_eq!((healthy, is_named), (workers == 6, workers == 4), "{problems:?}");
        rig.worker(2).is_cramped = false;
        rig.settle();
    }
}

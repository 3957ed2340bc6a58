//! A voter of three that stops on purpose, and starts again while another is away.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_log::VoterRole;

use crate::cluster::Cluster;
use crate::{SECOND, seeds};

fn assert_waits(cluster: &mut Cluster, voter: usize) {
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.status().voters[voter].role, VoterRole::Recovering);
}

/// One in which `v1` has stopped with `v2` as its witness, since `v0` is down.
fn after_a_farewell(seed: u64) -> Cluster {
    let mut cluster = Cluster::running(seed, 3, 2);
    cluster.crash("v0");
    cluster.wait_for_writes();
    cluster.stop_gracefully("v1");
    cluster
}

#[test]
fn with_one_voter_away_the_others_can_be_restarted_in_turn() {
    let mut cluster = Cluster::running(60, 3, 2);
    cluster.crash("v0");
    for voter in ["v1", "v2", "v2", "v1"] {
        cluster.wait_for_writes();
        cluster.stop_gracefully(voter);
        cluster.run_for(2 * SECOND);
        cluster.restart(voter);
    }
    cluster.wait_for_writes();
    cluster.converge();
}

#[test]
fn a_disk_from_before_the_farewell_is_not_trusted() {
    let mut cluster = Cluster::running(61, 3, 2);
    cluster.crash("v0");
    let old = cluster.disk("v1").copy();
    cluster.wait_for_writes();
    cluster.stop_gracefully("v1");
    cluster.restart_on("v1", Some(&old));
    assert_waits(&mut cluster, 1);
    cluster.converge();
}

/// The life in between commits with the third voter alone, so going on from the copy would lose writes.
#[test]
fn a_copy_of_a_farewell_is_not_trusted_after_another_life() {
    for way_back in ["token", "survey", "force"] {
        let mut cluster = Cluster::running(62, 3, 2);
        cluster.cut("v0", "v1", false);
        cluster.stop_gracefully("v1");
        cluster.heal();
        let copy = cluster.disk("v1").copy();
        match way_back {
            "token" => cluster.cut("v0", "v1", false),
            "force" => ["v0", "v1"].iter().for_each(|voter| cluster.cut(voter, "v2", false)),
            _ => {}
        }
        cluster.restart("v1");
        cluster.run_for(3 * SECOND);
        if way_back == "force" {
            let force = async |endpoint, voters: Vec<_>| {
                weir_log::force_recovery(&endpoint, &voters[1]).await
            };
            cluster.operate(force).unwrap();
            assert_waits(&mut cluster, 1);
            cluster.run_for(55 * SECOND);
        } else {
            cluster.heal();
            ["v0", "v1"].iter().for_each(|voter| cluster.cut(voter, "v2", false));
            cluster.run_for(3 * SECOND);
        }
        cluster.wait_for_writes();

        cluster.crash("v0");
        cluster.restart_on("v1", Some(&copy));
        cluster.heal();
        assert_waits(&mut cluster, 1);
        cluster.converge();
    }
}

#[test]
fn a_witness_that_has_restarted_confirms_nothing() {
    let mut cluster = after_a_farewell(63);
    cluster.restart("v2");
    cluster.restart("v1");
    assert_waits(&mut cluster, 1);
    cluster.converge();
}

/// The life in between finds no token, and so cannot know that there is one.
#[test]
fn a_farewell_is_not_trusted_after_a_life_that_was_forced_on_another_disk() {
    for is_blank in [false, true] {
        let mut cluster = Cluster::running(64, 3, 2);
        let old = cluster.disk("v1").copy();
        cluster.cut("v0", "v1", false);
        cluster.stop_gracefully("v1");
        cluster.heal();
        // What `v0` lacks may rightly be lost by force.
        cluster.wait_for_writes();
        let latest = cluster.disk("v1").copy();
        ["v0", "v1"].iter().for_each(|voter| cluster.cut(voter, "v2", false));
        cluster.restart_on("v1", Some(&old).filter(|_| !is_blank));
        cluster.run_for(3 * SECOND);
        let force =
            async |endpoint, voters: Vec<_>| weir_log::force_recovery(&endpoint, &voters[1]).await;
        cluster.operate(force).unwrap();
        cluster.wait_for_writes();

        cluster.crash("v0");
        cluster.restart_on("v1", Some(&latest));
        cluster.heal();
        cluster.run_for(8 * SECOND);
        cluster.converge();
    }
}

/// A worker dies too, which must not make the voter wait.
#[test]
fn a_clean_stop_leaves_a_receipt_that_counts_with_either_other_voter() {
    let mut cluster = Cluster::running(65, 3, 3);
    for dead in ["v0", "v2"] {
        cluster.terminate("v1");
        [dead, "w2"].iter().for_each(|node| cluster.crash(node));
        cluster.restart_process("v1");
        cluster.run_for(2 * SECOND);
        assert!(cluster.takes_part("v1"));
        cluster.converge();
    }
}

#[test]
fn any_two_voters_go_on_after_all_three_have_stopped_cleanly() {
    let mut cluster = Cluster::running(66, 3, 3);
    for back in [["v0", "v1"], ["v0", "v2"], ["v1", "v2"]] {
        cluster.voters().iter().for_each(|voter| cluster.terminate(voter));
        back.iter().for_each(|voter| cluster.restart_process(voter));
        cluster.run_for(3 * SECOND);
        assert!(back.iter().all(|voter| cluster.takes_part(voter)), "{back:?}");
        cluster.wait_for_writes();
        cluster.converge();
    }
}

/// One life goes on by the token with `v2`, and another by its receipt with `v0`, in either order. If the first cannot
/// reach `w0`, the second reaches only that.
#[test]
fn of_two_lives_that_follow_one_farewell_only_the_first_goes_on() {
    for (is_token_first, is_worker_hidden) in itertools::iproduct!([true, false], [true, false]) {
        let mut cluster = Cluster::running(67, 3, 2);
        cluster.run_for(2 * SECOND);
        cluster.cut("v0", "v1", false);
        cluster.terminate("v1");
        let (disk, machine) =
            (cluster.disk("v1").copy(), cluster.move_to("v1", Default::default()));
        let mut lives = [(Default::default(), "v0"), (machine, "v2")];
        if !is_token_first {
            lives.reverse();
        }
        for (nth, (machine, away)) in lives.into_iter().enumerate() {
            cluster.kill("v1");
            cluster.heal();
            cluster.voters().iter().for_each(|voter| cluster.cut(voter, away, false));
            if is_worker_hidden {
                cluster.cut("v1", ["w0", "w1"][nth], false);
            }
            cluster.disk("v1").restore(&disk);
            cluster.move_to("v1", machine);
            cluster.restart_process("v1");
            if nth == 0 {
                cluster.run_until("the first go on", |it| it.takes_part("v1"));
                cluster.run_for(2 * SECOND);
            }
        }
        cluster.run_for(20 * SECOND);
        assert!(!cluster.takes_part("v1"), "{is_token_first} {is_worker_hidden}");
        cluster.converge();
    }
}

/// The workers stop too late for the log to mark them down. If one crashes instead, it may have seen another life.
#[test]
fn a_voter_that_reboots_cleanly_with_every_worker_goes_on_beside_a_dead_voter() {
    for is_clean in [true, false] {
        let mut cluster = Cluster::running(68, 3, 2);
        cluster.crash("v0");
        cluster.wait_for_writes();
        cluster.stop_gracefully("v1");
        cluster.stop_worker("w0");
        if is_clean {
            cluster.stop_worker("w1")
        } else {
            cluster.crash("w1")
        }
        ["v1", "w0", "w1"].iter().for_each(|node| cluster.restart(node));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.takes_part("v1"), is_clean);
        cluster.converge();
    }
}

#[test]
fn workers_do_not_resign_for_a_farewell_that_another_life_has_followed() {
    let mut cluster = Cluster::running(69, 3, 2);
    cluster.run_for(2 * SECOND);
    cluster.cut("v0", "v1", false);
    cluster.terminate("v1");
    let disk = cluster.disk("v1").copy();
    cluster.heal();
    ["v0", "v1"].iter().for_each(|voter| cluster.cut(voter, "v2", false));
    cluster.restart_process("v1");
    cluster.run_until("it go on by its receipt", |it| it.takes_part("v1"));
    cluster.wait_for_writes();
    ["v0", "v1"].iter().for_each(|voter| cluster.crash(voter));
    cluster.heal();
    ["w0", "w1"].iter().for_each(|worker| cluster.stop_worker(worker));
    cluster.disk("v1").restore(&disk);
    ["v1", "w0", "w1"].iter().for_each(|node| cluster.restart(node));
    cluster.run_for(20 * SECOND);
    assert!(!cluster.takes_part("v1"));
    cluster.converge();
}

/// One voter at a time is out of touch, so that tokens are needed. One voter's disk is now and then a copy of a farewell.
#[test]
fn farewells_survive_random_faults() {
    for seed in seeds(0..4) {
        let (mut cluster, mut random) = (Cluster::running(seed, 3, 3), StdRng::seed_from_u64(seed));
        let (voters, mut copies) = (cluster.voters(), Vec::new());
        for _ in 0..40 {
            let [voter, other] = [(); 2].map(|()| &*voters[random.random_range(0..3)]);
            match random.random_range(0..10) {
                0..4 => {
                    cluster.stop_gracefully(voter);
                    copies.extend((voter == "v1").then(|| cluster.disk(voter).copy()));
                    cluster.restart(voter);
                }
                4 | 5 if !copies.is_empty() => {
                    let back = random.random_range(0..copies.len().min(2));
                    cluster.restart_on("v1", copies.iter().nth_back(back));
                }
                6 => cluster.restart(voter),
                7 => cluster.cut(voter, other, random.random()),
                kind => {
                    cluster.heal();
                    match kind {
                        8 => cluster.freeze(voter),
                        _ => voters.iter().for_each(|other| cluster.cut(voter, other, false)),
                    }
                }
            }
            cluster.run_for(Duration::from_millis(random.random_range(0..2500)));
        }
        cluster.converge();
        println!("seed {seed}: {:?}", cluster.record());
    }
}

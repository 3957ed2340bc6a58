//! Real voters and streams on a simulated network and simulated disks.
//!
//! Workers increment counters throughout, and a [`Record`](record::Record) checks all that they
//! see as they see it. `WEIR_SEEDS=100..200` runs other seeds of the random faults.

mod cluster;
mod farewells;
mod last_writes;
mod leaders;
mod receipts;
mod record;
mod rollback;
mod worker;

use std::{io, ops::Range, time::Duration};

use cluster::Cluster;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_log::VoterRole;

const SECOND: Duration = Duration::from_secs(1);

fn seeds(default: Range<u64>) -> Range<u64> {
    let given = std::env::var("WEIR_SEEDS").ok();
    let parse = |(from, to): (&str, &str)| from.parse().unwrap()..to.parse().unwrap();
    given.as_deref().and_then(|range| range.split_once("..")).map_or(default, parse)
}

#[test]
fn a_healthy_cluster_commits_and_stays_fresh() {
    let mut cluster = Cluster::running(1, 3, 3);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.status().problems, [""; 0]);
    let record = cluster.record();
    assert!(record.acknowledged > 50 && record.conflicts > 0, "{record:?}");
    assert_eq!((record.unproved, record.in_doubt), (0, 0));
}

/// Raft's usual reader of the log is given no contents, so this fails if Raft ever replicates by that one.
#[test]
fn followers_are_sent_the_contents_of_entries() {
    let mut cluster = Cluster::running(37, 3, 1);
    let leader = cluster.leader();
    cluster.crash(&leader);
    // The worker starts empty, and compares a follower's whole log with the record.
    cluster.crash("w0");
    cluster.record().saved.clear();
    cluster.restart("w0");
    cluster.wait_for_writes();
    assert_eq!(cluster.record().gaps, 0);
}

#[test]
fn writers_wait_for_views_that_are_behind_their_stores() {
    let mut cluster = Cluster::running(38, 1, 3);
    let (position, before) = {
        let record = cluster.record();
        (record.received(), record.acknowledged)
    };
    cluster.record().views_stuck_at = Some(position);
    cluster.record().padding = Some(weir_types::Value::text("x".repeat(20_000)));
    cluster.run_for(10 * SECOND);
    // A quiet cluster's allowance is a little over 2 MiB.
    let written = cluster.record().acknowledged - before;
    assert!((40..130).contains(&written), "{written} writes of 20 kB");
    cluster.record().views_stuck_at = None;
    cluster.converge();
}

#[test]
fn the_slower_of_two_replicas_holds_up_bulk_writes_and_no_others() {
    let mut cluster = Cluster::running(39, 1, 3);
    cluster.crash("w2");
    cluster.run_for(3 * SECOND);
    let position = cluster.record().received();
    cluster.record().views_stuck_at = Some(position);
    cluster.record().only_stuck = Some("w1".into());
    cluster.record().bulk_writer = Some("w0".into());
    let counts = |cluster: &Cluster| {
        let record = cluster.record();
        let bulk = record.row(worker::BULK_COUNTER, record.received());
        (bulk.map_or(0, |row| worker::column(&row, 1)), record.acknowledged)
    };
    cluster.run_for(3 * SECOND);
    let (bulk, small) = counts(&cluster);
    cluster.run_for(3 * SECOND);
    let (more_bulk, more_small) = counts(&cluster);
    assert!(bulk > 0 && more_bulk == bulk, "{bulk} bulk writes, and then {more_bulk}");
    assert!(more_small > small + 100, "{small} writes, and then {more_small}");
    cluster.record().views_stuck_at = None;
    cluster.run_until("a bulk write", |it| counts(it).0 > bulk);
}

#[test]
fn one_voter_is_a_cluster_and_survives_a_restart() {
    let mut cluster = Cluster::running(2, 1, 1);
    cluster.restart("v0");
    cluster.converge();
}

#[test]
fn workers_come_to_one_position_without_the_voters() {
    let mut cluster = Cluster::running(3, 3, 4);
    cluster.voters().iter().for_each(|voter| cluster.cut(voter, "w0", false));
    cluster.run_for(SECOND / 2);
    cluster.voters().iter().for_each(|voter| cluster.crash(voter));
    cluster.run_for(5 * SECOND);
    let record = cluster.record();
    let positions: Vec<_> = record.saved.values().map(|(position, ..)| *position).collect();
    assert_eq!(positions, [record.received(); 4]);
}

/// No read may be refused, and no write left in doubt, when `victim` is killed or frozen.
fn goes_unnoticed(workers: usize, victim: fn(&mut Cluster) -> String) {
    // With these two, a follower once went on relaying writes to a leader that had been replaced.
    for seed in seeds(0..4).chain([12, 135]) {
        let mut cluster = Cluster::running(seed, 3, workers);
        let victim = victim(&mut cluster);
        cluster.record().excused = Some(victim.clone());
        cluster.run_for(Duration::from_millis(seed * 37 % 100));
        if seed % 2 == 0 {
            cluster.crash(&victim)
        } else {
            cluster.freeze(&victim)
        }
        cluster.run_for(3 * SECOND);
        let record = cluster.record();
        println!("seed {seed}: {record:?}");
        assert_eq!((record.unproved, record.in_doubt), (0, 0), "seed {seed}");
        assert!(record.longest_write < SECOND, "seed {seed}: {record:?}");
    }
}

#[test]
fn losing_the_leader_refuses_no_read() {
    goes_unnoticed(10, Cluster::leader);
}

#[test]
fn losing_a_relay_refuses_no_read() {
    goes_unnoticed(10, |cluster| cluster.record().relay());
}

/// No stall is long enough for its proofs to be missed, or its entries to be overdue.
#[test]
fn the_children_of_a_relay_that_keeps_stalling_do_not_stall_with_it() {
    for seed in seeds(0..3) {
        let mut cluster = Cluster::running(seed, 3, 12);
        let relay = cluster.record().relay();
        cluster.record().are_homes = true;
        for _ in 0..20 {
            cluster.freeze(&relay);
            cluster.run_for(SECOND / 20);
            let spread = cluster.record().received();
            cluster.run_for(SECOND / 7);
            let has_it = |(worker, (position, ..)): (&String, &(_, _, _))| {
                *worker == relay || spread <= *position
            };
            assert!(cluster.record().saved.iter().all(has_it), "seed {seed}");
            cluster.heal();
            cluster.run_for(SECOND / 5);
        }
        cluster.converge();
    }
}

#[test]
fn a_leader_feeds_few_workers_though_all_turn_to_it() {
    let mut cluster = Cluster::running(1, 3, 44);
    // With no leader for so long, every worker gives up on all its ancestors.
    let frozen = cluster.voters();
    frozen.iter().for_each(|a| frozen.iter().for_each(|b| cluster.cut(a, b, true)));
    cluster.run_for(2 * SECOND);
    cluster.heal();
    let mut most = 0;
    for _ in 0..60 {
        cluster.run_for(SECOND / 20);
        most = most.max(cluster.most_fed_by_a_voter());
    }
    assert!((9..=32).contains(&most), "the leader fed {most} workers");
    cluster.wait_for_writes();
}

#[test]
fn workers_cut_off_from_the_leader_alone_go_through_a_follower() {
    let mut cluster = Cluster::running(13, 3, 3);
    let leader = cluster.leader();
    ["w0", "w1", "w2"].iter().for_each(|worker| cluster.cut(worker, &leader, false));
    cluster.run_for(8 * SECOND);
    cluster.wait_for_writes();
    assert_eq!(cluster.leader(), leader);
    let record = cluster.record();
    assert_eq!((record.unproved, record.in_doubt), (0, 0));
}

#[test]
fn handing_over_takes_less_than_an_election() {
    let mut cluster = Cluster::running(3, 3, 3);
    let leader = cluster.leader();
    cluster.stop_gracefully(&leader);
    cluster.run_for(2 * SECOND);
    assert_ne!(cluster.leader(), leader);
    assert!(cluster.record().longest_write < Duration::from_millis(300), "{:?}", cluster.record());
}

#[test]
fn a_rolled_back_voter_cannot_help_a_stale_one_to_lead() {
    let mut cluster = Cluster::running(4, 3, 2);
    let leader = cluster.leader();
    let followers: Vec<_> = cluster.voters().into_iter().filter(|v| *v != leader).collect();
    let old_disk = cluster.disk(&followers[0]).copy();
    cluster.freeze(&followers[1]);
    cluster.run_for(2 * SECOND);

    // What was just acknowledged is now on the leader's disk alone.
    cluster.crash(&leader);
    cluster.crash(&followers[0]);
    cluster.disk(&followers[0]).restore(&old_disk);
    cluster.restart(&followers[0]);
    cluster.heal();
    cluster.run_for(5 * SECOND);
    let status = cluster.status();
    assert_eq!(status.leader, None);
    assert!(status.problems.iter().any(|p| p.contains(&format!("needs {leader}"))), "{status:?}");

    cluster.restart(&leader);
    cluster.converge();
}

#[test]
fn a_voter_rejoins_through_a_majority_while_another_is_gone() {
    let mut cluster = Cluster::running(5, 5, 2);
    cluster.crash("v0");
    cluster.crash("v1");
    cluster.disk("v1").wipe();
    cluster.restart("v1");
    cluster.run_for(6 * SECOND);
    assert!(matches!(cluster.status().voters[1].role, VoterRole::Follower | VoterRole::Leader));
}

#[test]
fn an_operator_can_give_up_on_a_voter() {
    let mut cluster = Cluster::running(6, 3, 1);
    cluster.crash("v0");
    cluster.restart("v1");
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.status().voters[1].role, VoterRole::Recovering);
    cluster
        .operate(async |endpoint, voters| weir_log::force_recovery(&endpoint, &voters[1]).await)
        .unwrap();
    cluster.wait_for_writes();
}

#[test]
fn init_changes_nothing_when_most_disks_were_lost() {
    let mut cluster = Cluster::running(7, 3, 2);
    cluster.voters().iter().for_each(|voter| cluster.crash(voter));
    cluster.run_for(SECOND);
    let id = cluster.record().state().id;
    for voter in ["v0", "v1"] {
        cluster.disk(voter).wipe();
        cluster.restart(voter);
    }
    let init = async |endpoint, voters: Vec<_>| {
        tokio::time::timeout(5 * SECOND, weir_log::init(&endpoint, &voters, 1)).await
    };
    assert!(cluster.operate(init).is_err(), "it must wait for the third voter");
    assert_eq!(cluster.disk("v0").bytes(), 0);
    cluster.restart("v2");
    cluster.operate(async |endpoint, voters| weir_log::init(&endpoint, &voters, 1).await).unwrap();
    assert_eq!(cluster.status().cluster.unwrap().cluster, id);
}

#[test]
fn the_log_is_truncated_and_latecomers_start_from_its_base() {
    let mut cluster = Cluster::running(8, 3, 3);
    let leader = cluster.leader();
    let follower = cluster.voters().into_iter().find(|voter| *voter != leader).unwrap();
    cluster.crash("w0");
    cluster.freeze(&follower);
    cluster.run_for(45 * SECOND);
    let size = cluster.disk(&leader).bytes();
    cluster.run_for(30 * SECOND);
    assert!(cluster.disk(&leader).bytes() < size * 5 / 4, "the log grows without bound");

    cluster.converge();
    assert_eq!(cluster.record().gaps, 1);
    cluster.voters().iter().for_each(|voter| cluster.restart(voter));
    cluster.disk(&leader).wipe();
    cluster.converge();
}

#[test]
fn full_disks_delay_writes_until_there_is_room() {
    let mut cluster = Cluster::running(9, 3, 2);
    let disks: Vec<_> = cluster.voters().iter().map(|voter| cluster.disk(voter)).collect();
    disks.iter().for_each(|disk| disk.set_fault(Some(io::ErrorKind::StorageFull)));
    cluster.run_for(SECOND / 4);
    let acknowledged = cluster.record().acknowledged;
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.record().acknowledged, acknowledged);
    disks.iter().for_each(|disk| disk.set_fault(None));
    cluster.converge();
}

#[test]
fn full_disks_refuse_no_read() {
    let mut cluster = Cluster::running(9, 3, 2);
    cluster.run_for(6 * SECOND);
    let disks: Vec<_> = cluster.voters().iter().map(|voter| cluster.disk(voter)).collect();
    disks.iter().for_each(|disk| disk.set_fault(Some(io::ErrorKind::StorageFull)));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.record().unproved, 0);
}

#[test]
fn no_proof_after_a_pause_passes_the_time_from_before_it_as_fresh() {
    let mut cluster = Cluster::running(9, 3, 2);
    cluster.run_for(6 * SECOND);
    let leader = cluster.leader();
    let followers = Vec::from_iter(cluster.voters().into_iter().filter(|voter| *voter != leader));
    // They answer as soon as they are back, but it takes them three seconds more to write.
    let disks: Vec<_> = followers.iter().map(|voter| cluster.disk(voter)).collect();
    disks.iter().for_each(|disk| disk.set_fault(Some(io::ErrorKind::StorageFull)));
    followers.iter().for_each(|voter| cluster.freeze(voter));
    cluster.run_for(2 * SECOND);
    cluster.record().start_measuring();
    cluster.heal();
    cluster.run_for(3 * SECOND);
    let lead = cluster.record().least_lead_micros.expect("there are proofs");
    assert!(lead > 1_900_000, "a proof's time was only {lead} microseconds after the last entry's");
    disks.iter().for_each(|disk| disk.set_fault(None));
    cluster.converge();
}

/// Each run has a process of its own, and so other addresses and keys for its hashers.
#[test]
fn a_seed_replays_exactly() {
    let digest = || {
        let mut run = std::process::Command::new(std::env::current_exe().unwrap());
        run.args(["three_voters_survive_random_faults", "--nocapture"]).env("WEIR_SEEDS", "12..13");
        let output = String::from_utf8(run.output().unwrap().stdout).unwrap();
        output.lines().find(|line| line.contains("seed 12: ")).unwrap().to_owned()
    };
    assert_eq!(digest(), digest());
}

#[test]
fn three_voters_survive_random_faults() {
    seeds(0..8).for_each(|seed| random_faults(seed, 3, false));
}

#[test]
fn five_voters_survive_random_faults() {
    seeds(0..8).for_each(|seed| random_faults(seed, 5, false));
}

#[test]
fn faults_may_outlast_the_log() {
    seeds(0..1).for_each(|seed| random_faults(seed, 3 + seed as usize % 2 * 2, true));
}

/// Runs overlapping faults, then ends them and waits for health. If `truncating`, some are left in
/// place for long enough that the log moves on without their victims.
fn random_faults(seed: u64, voter_count: usize, truncating: bool) {
    let mut cluster = Cluster::running(seed, voter_count, if seed % 4 == 3 { 10 } else { 3 });
    let mut random = StdRng::seed_from_u64(seed);
    let (voters, nodes) = (cluster.voters(), cluster.nodes());
    let mut old_disks: Vec<_> = voters.iter().map(|voter| cluster.disk(voter).copy()).collect();
    for round in 0..40 {
        if truncating && round % 12 == 3 {
            cluster.run_for(35 * SECOND);
        }
        let index = random.random_range(0..voters.len());
        let (voter, node) = (&voters[index], nodes.choose(&mut random).unwrap());
        match random.random_range(0..16) {
            0 => cluster.crash(node),
            1 => cluster.restart(node),
            2 => cluster.restart(voter),
            3 => cluster.freeze(node),
            4 => cluster.freeze(&cluster.last_leader()),
            5 | 6 => cluster.cut(voter, node, random.random()),
            7 => old_disks[index] = cluster.disk(voter).copy(),
            8 | 9 => cluster.restart_on(voter, Some(&old_disks[index])),
            10 => cluster.restart_on(voter, None),
            11 => nodes.iter().for_each(|node| cluster.restart(node)),
            12 => cluster.restart(&cluster.last_leader()),
            _ => {
                cluster.mend();
                cluster.run_for(2 * SECOND);
            }
        }
        cluster.run_for(Duration::from_millis(random.random_range(0..1000)));
    }
    cluster.converge();
    println!("seed {seed}: {:?}", cluster.record());
}

#[test]
fn workers_that_are_cut_off_from_most_are_marked_down_though_they_reach_each_other() {
    for (workers, few) in [(5, 2), (12, 4)] {
        let mut cluster = Cluster::running(40, 1, workers);
        let members = |cluster: &mut Cluster| cluster.status().cluster.unwrap().workers;
        let names =
            Vec::from_iter(members(&mut cluster).iter().map(|it| cluster::name(&it.address)));
        for (a, b) in names[..few].iter().flat_map(|a| names[few..].iter().map(move |b| (a, b))) {
            cluster.cut(a, b, false);
        }
        cluster.run_for(30 * SECOND);
        for (nth, member) in members(&mut cluster).iter().enumerate() {
            assert_eq!((member.cut_off, member.up), (nth < few, nth >= few), "{member:?}");
        }
        cluster.converge();
    }
}

/// The ring shows it nothing wrong, and it has the jobs that need all the others.
#[test]
fn the_first_worker_is_marked_down_if_it_reaches_only_the_next() {
    let mut cluster = Cluster::running(41, 1, 5);
    let members = |cluster: &mut Cluster| cluster.status().cluster.unwrap().workers;
    let names = Vec::from_iter(members(&mut cluster).iter().map(|it| cluster::name(&it.address)));
    names[2..].iter().for_each(|other| cluster.cut(&names[0], other, false));
    cluster.run_for(10 * SECOND);
    for _ in 0..10 {
        let up = Vec::from_iter(members(&mut cluster).iter().map(|member| member.up));
        assert_eq!(up, [false, true, true, true, true]);
        cluster.run_for(SECOND);
    }
    cluster.converge();
}

/// Tokio numbers the tasks of all tests in one sequence, and a node that crashes drops its own by their numbers.
#[test]
fn a_seed_replays_whatever_other_tests_are_doing() {
    let play = |other_tasks: usize| {
        let mut cluster = Cluster::running(70, 3, 3);
        for node in ["v0", "w1", "v1", "v2"] {
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    let other = tokio::runtime::Builder::new_current_thread().build().unwrap();
                    (0..other_tasks).for_each(|_| drop(other.spawn(async {})));
                });
            });
            cluster.restart(node);
            cluster.converge();
        }
        let sizes = Vec::from_iter(cluster.voters().iter().map(|it| cluster.disk(it).bytes()));
        (sizes, cluster.record().highest_seen())
    };
    let plays = [0, 1, 2, 3].map(play);
    assert!(plays.iter().all(|play| *play == plays[0]), "{plays:?}");
}

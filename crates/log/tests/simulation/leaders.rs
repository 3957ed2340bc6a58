//! Voters that are half alive: slow, hung or full, or in touch with only some.

use std::time::Duration;

use weir_format::Version;

use crate::SECOND;
use crate::cluster::Cluster;

fn followers(cluster: &mut Cluster) -> Vec<String> {
    let leader = cluster.leader();
    cluster.voters().into_iter().filter(|voter| *voter != leader).collect()
}

#[test]
fn a_majority_with_slow_disks_elects_a_leader() {
    for (slow, delay_ms) in [(1, 300), (1, 1200), (2, 200), (2, 600)] {
        let mut cluster = Cluster::running(30 + delay_ms, 3, 1);
        let (leader, followers) = (cluster.leader(), followers(&mut cluster));
        let delay = Duration::from_millis(delay_ms);
        followers[..slow].iter().for_each(|voter| cluster.disk(voter).set_delay(delay));
        cluster.run_for(SECOND);
        cluster.crash(&leader);
        cluster.run_for(SECOND);
        cluster.wait_for_writes();
        let elections = cluster.status().voters.iter().map(|voter| voter.term).max();
        assert!(elections < Some(10), "{elections:?} with {slow} disks at {delay_ms} ms");
    }
}

#[test]
fn a_leader_whose_workers_are_down_stays() {
    let mut cluster = Cluster::running(32, 3, 1);
    let before = cluster.status().voters[0].term;
    cluster.crash("w0");
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.status().voters[0].term, before);
}

#[test]
fn a_leader_without_a_majority_lets_the_majority_elect() {
    let mut cluster = Cluster::running(33, 5, 2);
    let (leader, followers) = (cluster.leader(), followers(&mut cluster));
    cluster.crash(&followers[0]);
    followers[2..].iter().for_each(|far| cluster.cut(&leader, far, false));
    cluster.run_for(SECOND);
    cluster.wait_for_writes();
    cluster.converge();
}

#[test]
fn a_leader_whose_disk_hangs_gives_up_and_is_not_called_healthy() {
    let mut cluster = Cluster::running(34, 3, 2);
    let leader = cluster.leader();
    cluster.disk(&leader).set_delay(30 * SECOND);
    cluster.run_for(6 * SECOND);
    assert_ne!(cluster.leader(), leader);
    let problems = cluster.status().problems;
    assert!(
        problems.iter().any(|it| it.contains(&leader) && it.contains("for its disk")),
        "{problems:?}"
    );
    cluster.wait_for_writes();
    cluster.disk(&leader).set_delay(Duration::ZERO);
    cluster.converge();
}

#[test]
fn a_log_that_has_filled_its_disks_is_cut_once_the_workers_are_back() {
    for full in [3, 1] {
        let mut cluster = Cluster::running(35, 3, 2);
        let voters = Vec::from_iter([cluster.leader()].into_iter().chain(followers(&mut cluster)));
        voters[..full].iter().for_each(|voter| cluster.disk(voter).set_capacity(400 << 10));
        // Without the second worker, nothing may be dropped.
        cluster.crash("w1");
        for _ in 0..100 {
            if cluster.status().voters.iter().all(|voter| !voter.disk_full) {
                cluster.run_for(5 * SECOND);
            }
        }
        assert!(cluster.status().voters.iter().any(|voter| voter.disk_full));
        cluster.run_for(if full == 1 { 30 * SECOND } else { SECOND });
        cluster.converge();
    }
}

#[test]
fn a_log_that_stays_full_for_long_does_not_use_up_its_reserve() {
    for voters in [1, 3] {
        let mut cluster = Cluster::running(39, voters, 2);
        cluster.voters().iter().for_each(|voter| cluster.disk(voter).set_capacity(400 << 10));
        cluster.crash("w1");
        while cluster.status().voters.iter().all(|voter| !voter.disk_full) {
            cluster.run_for(5 * SECOND);
        }
        cluster.run_for(150 * SECOND);
        cluster.converge();
    }
}

/// A known issue: see `journal/bugs/5.9-full-log-never-cut.md`.
#[test]
#[should_panic(expected = "it stays full")]
fn a_log_whose_disk_another_program_has_filled_is_cut() {
    let mut cluster = Cluster::running(40, 1, 2);
    cluster.disk("v0").set_capacity(400 << 10);
    cluster.crash("w1");
    while !cluster.status().voters[0].disk_full {
        cluster.run_for(5 * SECOND);
    }
    cluster.disk("v0").set_capacity(340 << 10);
    cluster.restart("w1");
    cluster.run_for(60 * SECOND);
    assert!(!cluster.status().voters[0].disk_full, "it stays full");
}

#[test]
fn a_worker_that_is_cut_off_with_a_deposed_leader_reads_nothing_stale() {
    for voters in [3, 5] {
        let mut cluster = Cluster::running(36, voters, 3);
        cluster.record().reads_strictly_often = true;
        cluster.run_for(5 * SECOND);
        let mut minority = followers(&mut cluster)[..voters / 2 - 1].to_vec();
        minority.extend([cluster.leader(), "w0".into()]);
        for far in cluster.nodes().iter().filter(|node| !minority.contains(node)) {
            minority.iter().for_each(|near| cluster.cut(near, far, false));
        }
        cluster.run_for(SECOND);
        let (written, read) = {
            let record = cluster.record();
            (record.acknowledged, record.strict_reads)
        };
        cluster.run_until("the majority to write and read", |cluster| {
            let record = cluster.record();
            record.acknowledged > written + 50 && record.strict_reads > read + 50
        });
        cluster.converge();
    }
}

#[test]
fn a_disk_that_hangs_hardly_delays_a_write_whichever_voter_has_it() {
    hang_each_disk(4);
}

/// For so many workers the entries are spaced, so one follower is a spare.
#[test]
fn a_disk_that_hangs_hardly_delays_a_write_beside_a_spare_follower() {
    hang_each_disk(18);
}

fn hang_each_disk(workers: usize) {
    let mut cluster = Cluster::running(37, 3, workers);
    let longest_write = |cluster: &mut Cluster| {
        cluster.record().start_measuring();
        cluster.run_for(2 * SECOND);
        cluster.record().longest_write
    };
    for voter in cluster.voters() {
        let usual = longest_write(&mut cluster);
        cluster.disk(&voter).set_hung(true);
        let longest = longest_write(&mut cluster);
        cluster.disk(&voter).set_hung(false);
        assert!(!longest.is_zero() && longest < 3 * usual, "{longest:?} against {usual:?}");
    }
    cluster.converge();
}

#[test]
fn no_strict_read_misses_a_write_whose_outcome_was_called_unknown() {
    let mut cluster = Cluster::running(38, 1, 2);
    cluster.run_until("the newest format", |it| it.record().state().format == Version::NEWEST);
    cluster.record().reads_strictly_often = true;
    cluster.disk("v0").set_hung(true);
    cluster.run_for(SECOND);
    cluster.freeze("w0");
    cluster.run_until("an unknown outcome", |it| it.record().in_doubt > 0);
    cluster.run_for(2 * SECOND);
    cluster.disk("v0").set_hung(false);
    cluster.converge();
    let seen = cluster.record().unknown_commits_seen();
    assert!(!seen.is_empty() && !seen.contains(&false), "{seen:?}");
}

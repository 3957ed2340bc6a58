//! Voters whose processes restart, among reboots and moves from one machine to another.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_log::ReceiptFile;

use crate::cluster::Cluster;
use crate::seeds;

const STEP: Duration = Duration::from_millis(1);

/// Waits until these voters take part, and the cluster takes writes.
fn go_on(cluster: &mut Cluster, voters: &[&str]) {
    cluster.run_until("the voters take part", |it| voters.iter().all(|voter| it.takes_part(voter)));
    cluster.wait_for_writes();
}

/// A voter refuses all calls while it reads its disk, as one of release 0.3 refuses some. Here that ends at each step of another's survey.
#[test]
fn voters_that_start_together_take_none_of_each_other_for_a_stranger() {
    let mut cluster = Cluster::running(1, 3, 3);
    cluster.kill("w2");
    for steps in (1..60).step_by(3) {
        cluster.disk("v1").set_delay(STEP * steps);
        cluster.disk("v2").set_delay(STEP * steps);
        cluster.voters().iter().for_each(|voter| cluster.restart_process(voter));
        go_on(&mut cluster, &["v0", "v1", "v2"]);
    }
}

#[test]
fn receipts_count_as_soon_as_the_cluster_has_been_created() {
    for seed in seeds(0..12) {
        let mut cluster = Cluster::created(seed, 3, 3);
        cluster.kill("w2");
        cluster.voters().iter().for_each(|voter| cluster.restart_process(voter));
        go_on(&mut cluster, &["v0", "v1", "v2"]);
    }
}

/// The cluster is young, so each life begins at a base of the first format, and learns of the raise only from a leader.
#[test]
fn with_one_voter_away_another_can_be_killed_at_any_step_after_a_stop_or_a_crash() {
    for (seed, is_graceful) in [(2, true), (3, false)] {
        let mut cluster = Cluster::running(seed, 3, 1);
        cluster.crash("v0");
        for steps in (0..60).step_by(4).chain([100, 200, 400, 800]) {
            if is_graceful {
                cluster.terminate("v1");
            }
            cluster.restart_process("v1");
            cluster.run_for(STEP * steps);
            cluster.restart_process("v1");
            go_on(&mut cluster, &["v1"]);
        }
    }
}

/// The first has only just been admitted, but its line remembers further back, and the worker has kept running.
#[test]
fn a_voter_that_has_just_restarted_is_a_witness_for_the_next() {
    let mut cluster = Cluster::running(4, 3, 1);
    cluster.restart_process("v0");
    cluster.run_until("its admission", |it| it.takes_part("v0"));
    cluster.crash("v2");
    cluster.kill("v1");
    cluster.run_for(Duration::from_secs(10));
    cluster.restart_process("v1");
    go_on(&mut cluster, &["v1"]);
}

/// The receipts that they find have farewells, which their disks have long since taken back.
#[test]
fn voters_that_bring_newer_disks_back_to_former_machines_have_their_own_folders() {
    let mut cluster = Cluster::running(5, 3, 3);
    cluster.crash("v2");
    let former = ["v0", "v1"].map(|voter| {
        cluster.terminate(voter);
        let machine = cluster.move_to(voter, ReceiptFile::default());
        cluster.restart_process(voter);
        go_on(&mut cluster, &[voter]);
        (voter, machine)
    });
    cluster.converge();
    cluster.nodes().iter().for_each(|node| cluster.crash(node));
    for (voter, machine) in former {
        cluster.move_to(voter, machine);
        cluster.restart_process(voter);
    }
    cluster.converge();
}

/// Some voter is mostly out of touch, so that receipts are needed. One that returns to a machine finds its old disk and its receipt there.
#[test]
fn receipts_survive_random_faults() {
    for seed in seeds(0..6) {
        let count = if seed % 3 == 2 { 5 } else { 3 };
        let (mut cluster, mut random) =
            (Cluster::running(seed, count, 3), StdRng::seed_from_u64(seed));
        let (voters, nodes, mut former) = (cluster.voters(), cluster.nodes(), BTreeMap::new());
        for _ in 0..60 {
            // Only a minority ever goes back.
            let mover = voters[..count / 2].choose(&mut random).unwrap();
            let voter = voters.choose(&mut random).unwrap();
            match random.random_range(0..14) {
                0..2 => cluster.restart_process(voter),
                2 => voters.iter().for_each(|voter| cluster.restart_process(voter)),
                3 => cluster.restart(nodes.choose(&mut random).unwrap()),
                4 => {
                    cluster.terminate(voter);
                    cluster.restart_process(voter);
                }
                5..10 => {
                    if random.random_ratio(1, 4) {
                        cluster.terminate(mover);
                    }
                    cluster.kill(mover);
                    let disk = cluster.disk(mover).copy();
                    let memory = match former.remove(mover).filter(|_| random.random()) {
                        Some((disk, memory)) => {
                            cluster.disk(mover).restore(&disk);
                            memory
                        }
                        None => ReceiptFile::default(),
                    };
                    former.insert(mover, (disk, cluster.move_to(mover, memory)));
                    cluster.restart_process(mover);
                }
                10 => cluster.mend(),
                _ => {
                    cluster.mend();
                    for away in voters.choose_multiple(&mut random, count / 2) {
                        voters.iter().for_each(|other| cluster.cut(away, other, false));
                    }
                }
            }
            cluster.run_for(Duration::from_millis(random.random_range(0..2000)));
        }
        cluster.converge();
        println!("seed {seed}: {:?}", cluster.record());
    }
}

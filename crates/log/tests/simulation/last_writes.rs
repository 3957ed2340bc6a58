//! Voters whose folders are empty or copies, beside workers that have crashed, stopped cleanly or kept running.

use weir_log::SimulatedDisk;

use crate::SECOND;
use crate::cluster::Cluster;
use crate::rollback::force;

const WORKERS: [&str; 3] = ["w0", "w1", "w2"];

fn expect_waiting(cluster: &mut Cluster) {
    expect_obstacle(cluster, "the last writes may be on no folder");
}

fn expect_obstacle(cluster: &mut Cluster, obstacle: &str) {
    cluster.mend();
    cluster.run_for(40 * SECOND);
    let status = cluster.status();
    assert!(status.leader.is_none(), "{status:?}");
    assert!(status.problems.concat().contains(obstacle), "{status:?}");
    assert!(status.advice.concat().contains("run `weir force-recovery`"), "{status:?}");
}

fn warnings(cluster: &mut Cluster) -> Vec<String> {
    cluster.converge();
    let all = cluster.status().cluster.unwrap().warnings;
    all.into_iter().filter(|it| it.starts_with("acknowledged writes may be lost")).collect()
}

fn force_all(cluster: &mut Cluster) {
    force(cluster, &Vec::from_iter(cluster.voters().iter().map(String::as_str)));
}

/// Checks that the voters wait, since they have lost their disks and some worker has crashed. Then forces them.
pub fn force_past_last_writes(cluster: &mut Cluster) {
    expect_waiting(cluster);
    force_all(cluster);
}

/// The record checks that no position gets a second entry, so nothing is lost once the voters have their own folders again.
#[test]
fn after_a_crash_of_all_workers_voters_wait_for_their_own_folders() {
    for (voters, others, are_copies) in [(1, 1, false), (1, 1, true), (3, 3, false), (3, 2, true)] {
        let mut cluster = Cluster::running(41, voters, 3);
        let disks = Vec::from_iter(cluster.voters()[..others].iter().map(|it| cluster.disk(it)));
        let copies = Vec::from_iter(disks.iter().map(SimulatedDisk::copy_of_files));
        cluster.run_for(SECOND);
        let flushed = cluster.record().saved.clone();
        cluster.run_for(SECOND);
        cluster.nodes().iter().for_each(|node| cluster.crash(node));
        cluster.record().saved = flushed;
        let own = Vec::from_iter(disks.iter().map(SimulatedDisk::copy));
        for (disk, copy) in disks.iter().zip(&copies) {
            if are_copies { disk.restore(copy) } else { disk.wipe() }
        }
        // What a voter has copied from the workers does not make the folder its own.
        for _ in 0..2 {
            expect_waiting(&mut cluster);
            cluster.nodes().iter().for_each(|node| cluster.crash(node));
        }
        disks.iter().zip(&own).for_each(|(disk, own)| disk.restore(own));
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

#[test]
fn a_minority_of_empty_voters_needs_no_worker_to_vouch() {
    let mut cluster = Cluster::running(42, 3, 3);
    for crashed in [&WORKERS[..], &WORKERS[1..]] {
        cluster.crash_voters_with_nothing_to_tell();
        crashed.iter().for_each(|worker| cluster.crash(worker));
        cluster.disk("v1").wipe();
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

#[test]
fn workers_that_stopped_cleanly_vouch_through_any_number_of_clean_restarts() {
    for voters in [1, 3] {
        let mut cluster = Cluster::running(43, voters, 3);
        cluster.lose_log();
        for _ in 0..3 {
            WORKERS.iter().for_each(|worker| cluster.stop_worker(worker));
            WORKERS.iter().for_each(|worker| cluster.restart(worker));
            cluster.run_for(SECOND);
        }
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

#[test]
fn a_clean_stop_before_or_after_a_crash_vouches_for_nothing() {
    let mut cluster = Cluster::running(44, 1, 3);
    WORKERS.iter().for_each(|worker| cluster.stop_worker(worker));
    cluster.converge();
    cluster.lose_log();
    WORKERS.iter().for_each(|worker| cluster.restart(worker));
    cluster.run_for(SECOND);
    WORKERS.iter().for_each(|worker| cluster.stop_worker(worker));
    expect_waiting(&mut cluster);
    force_all(&mut cluster);
    assert_eq!(warnings(&mut cluster), [""; 0]);
}

#[test]
fn a_worker_that_the_log_has_outlived_vouches_for_nothing() {
    let mut cluster = Cluster::running(45, 3, 3);
    cluster.stop_worker("w0");
    cluster.run_for(5 * SECOND);
    cluster.lose_log();
    WORKERS[1..].iter().for_each(|worker| cluster.crash(worker));
    expect_waiting(&mut cluster);
}

#[test]
fn if_only_some_workers_vouch_the_voters_wait_to_be_forced() {
    for (voters, is_stopped) in [(1, false), (3, false), (3, true)] {
        let mut cluster = Cluster::running(46, voters, 3);
        cluster.lose_log();
        cluster.crash("w2");
        if is_stopped {
            cluster.stop_worker("w0");
        }
        expect_waiting(&mut cluster);
        force_all(&mut cluster);
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

/// Kills every voter's process, and puts these `disks` in the place of theirs. Gives those.
fn swap_disks(cluster: &mut Cluster, disks: &[SimulatedDisk]) -> Vec<SimulatedDisk> {
    cluster.voters().iter().for_each(|voter| cluster.restart_process(voter));
    let before = snapshots(cluster);
    cluster.voters().iter().zip(disks).for_each(|(it, disk)| cluster.disk(it).restore(disk));
    before
}

fn snapshots(cluster: &Cluster) -> Vec<SimulatedDisk> {
    cluster.voters().iter().map(|voter| cluster.disk(voter).copy()).collect()
}

/// They go on waiting on a later snapshot, and after a reboot.
#[test]
fn voters_whose_receipts_show_that_their_disks_have_gone_back_wait_for_their_own() {
    for voters in [1, 3] {
        let mut cluster = Cluster::running(48, voters, 3);
        let first = snapshots(&cluster);
        cluster.run_for(SECOND);
        let (second, flushed) = (snapshots(&cluster), cluster.record().saved.clone());
        cluster.run_for(SECOND);
        WORKERS.iter().for_each(|worker| cluster.crash(worker));
        cluster.record().saved = flushed;
        let own = swap_disks(&mut cluster, &first);
        expect_waiting(&mut cluster);
        let refuted = swap_disks(&mut cluster, &second);
        expect_waiting(&mut cluster);
        swap_disks(&mut cluster, &refuted);
        cluster.voters().iter().for_each(|voter| cluster.crash(voter));
        expect_waiting(&mut cluster);
        swap_disks(&mut cluster, &own);
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

#[test]
fn workers_that_have_kept_running_vouch_whatever_the_receipts_show() {
    let mut cluster = Cluster::running(50, 3, 3);
    let old = snapshots(&cluster);
    cluster.run_for(SECOND);
    let disks = Vec::from_iter(cluster.voters().iter().map(|voter| cluster.disk(voter)));
    disks.iter().for_each(|disk| disk.set_hung(true));
    cluster.run_for(SECOND / 2);
    swap_disks(&mut cluster, &old);
    disks.iter().for_each(|disk| disk.set_hung(false));
    assert_eq!(warnings(&mut cluster), [""; 0]);
}

#[test]
fn receipts_that_have_seen_no_later_write_make_up_for_a_worker_that_has_crashed() {
    for voters in [1, 3] {
        let mut cluster = Cluster::running(51, voters, 3);
        let disks = Vec::from_iter(cluster.voters().iter().map(|voter| cluster.disk(voter)));
        let old = Vec::from_iter(disks.iter().map(SimulatedDisk::copy_of_files));
        cluster.run_for(SECOND);
        disks.iter().for_each(|disk| disk.set_hung(true));
        cluster.run_for(SECOND / 2);
        cluster.crash("w0");
        swap_disks(&mut cluster, &old);
        disks.iter().for_each(|disk| disk.set_hung(false));
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

#[test]
fn a_clean_stop_in_a_snapshot_does_not_outweigh_a_receipt() {
    let mut cluster = Cluster::running(49, 3, 3);
    WORKERS.iter().for_each(|worker| cluster.stop_worker(worker));
    let (disks, stores) = (snapshots(&cluster), cluster.record().saved.clone());
    let marks = cluster.record().marks.clone().into_iter().map(|(name, it)| (name, it.snapshot()));
    let marks = marks.collect();
    cluster.converge();
    WORKERS.iter().for_each(|worker| cluster.crash(worker));
    cluster.record().saved = stores;
    cluster.record().marks = marks;
    swap_disks(&mut cluster, &disks);
    expect_waiting(&mut cluster);
}

/// Has writes acknowledged that no worker receives. Gives the voters' own disks, in place of which they get empty ones or snapshots.
fn lose_unreceived_writes(cluster: &mut Cluster, are_snapshots: bool) -> Vec<SimulatedDisk> {
    let disks = Vec::from_iter(cluster.voters().iter().map(|it| cluster.disk(it)));
    let snapshots = Vec::from_iter(disks.iter().map(SimulatedDisk::copy));
    cluster.record().are_halted = true;
    cluster.run_for(SECOND / 2);
    cluster.voters().iter().for_each(|voter| cluster.crash(voter));
    cluster.record().are_halted = false;
    let own = Vec::from_iter(disks.iter().map(SimulatedDisk::copy));
    for (disk, snapshot) in disks.iter().zip(&snapshots) {
        if are_snapshots { disk.restore(snapshot) } else { disk.wipe() }
    }
    own
}

#[test]
fn voters_wait_if_a_worker_has_acknowledged_a_write_that_none_has_received() {
    for (voters, are_snapshots, is_stopped) in
        [(1, false, false), (3, true, false), (3, false, true)]
    {
        let mut cluster = Cluster::running(47, voters, 3);
        let own = lose_unreceived_writes(&mut cluster, are_snapshots);
        WORKERS.iter().filter(|_| is_stopped).for_each(|worker| cluster.stop_worker(worker));
        expect_obstacle(&mut cluster, "an acknowledged write that no worker has received");
        cluster.nodes().iter().for_each(|node| cluster.crash(node));
        cluster.voters().iter().zip(&own).for_each(|(it, own)| cluster.disk(it).restore(own));
        assert_eq!(warnings(&mut cluster), [""; 0]);
    }
}

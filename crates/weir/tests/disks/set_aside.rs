//! Stores that were set aside at different positions, none with every shard, are put back as the manual says.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use weir_harness::{Cluster, Node, Options, wait_for};

use crate::{
    NOTES, WEIR, assert_notes, copy_folder, insert, restore_folder, snapshot_folder,
    wait_for_warnings_of_loss, with_lone_voter,
};

fn stop(node: &mut Node) {
    assert!(node.stop().unwrap().success());
}

#[test]
fn stores_that_were_set_aside_at_different_positions_give_back_their_writes() {
    let mut cluster = with_lone_voter();
    let snapshots = [(&cluster.voters[0], "log/original"), (&cluster.workers[0], "original")]
        .map(|(node, mark)| snapshot_folder(node, mark));
    (0..4).for_each(|_| _ = cluster.add_worker().unwrap());
    await_spread(&cluster);
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 200)).unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 200));
    cluster.workers[1..].iter_mut().for_each(stop);

    restore_all(vec![&mut cluster.voters[0], &mut cluster.workers[0]], snapshots.into());
    assert_notes(&cluster.workers[0], 10);
    // One at a time, so that none fetches entries from another.
    for nth in 1..=4 {
        cluster.workers[nth].start().unwrap();
        wait_for_warnings_of_loss(&cluster, nth);
    }

    go_back_to_parted_stores(&mut cluster);
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 200));
}

/// The only node that has the write is the worker that was away, and only in its copy of the log.
#[test]
fn a_write_that_only_a_copy_of_the_log_has_is_set_aside_and_can_be_had_back() {
    let mut cluster = with_lone_voter();
    (0..2).for_each(|_| _ = cluster.add_worker().unwrap());
    cluster.wait_healthy().unwrap();
    stop(&mut cluster.workers[2]);
    let old = copy_of_stopped(&cluster.workers[2]);
    let first = [&cluster.voters[0], &cluster.workers[0], &cluster.workers[1]].map(copy_folder);
    cluster.workers[2].start().unwrap();
    cluster.wait_healthy().unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 20)).unwrap();
    assert_notes(&cluster.workers[2], 20);
    stop(&mut cluster.workers[2]);
    let store = cluster.workers[2].dir().join("store");
    fs::remove_dir_all(&store).and_then(|()| fs::rename(old.join("store"), store)).unwrap();

    let others = cluster.voters.iter_mut().chain(&mut cluster.workers[..2]);
    restore_all(others.collect(), first.into());
    force_as_advised(&cluster);
    assert_notes(&cluster.workers[0], 10);
    cluster.workers[2].start().unwrap();
    wait_for_warnings_of_loss(&cluster, 1);

    go_back_to_parted_stores(&mut cluster);
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 20));
}

fn copy_of_stopped(node: &Node) -> PathBuf {
    let copy = node.dir().with_extension("old");
    assert!(Command::new("cp").arg("-a").args([node.dir(), &copy]).status().unwrap().success());
    copy
}

/// Forces the voters whenever `weir status` asks for that, until they have a leader.
fn force_as_advised(cluster: &Cluster) {
    wait_for("a forced recovery", || {
        let status = cluster.status()?;
        if status["advice"].to_string().contains("force-recovery") {
            cluster.force_most_voters()?;
        }
        ensure!(!status["leader"].is_null(), "{status}");
        Ok(())
    })
    .unwrap();
}

/// Steps 2 to 4 of the manual's "Recovering writes that the log has lost".
fn go_back_to_parted_stores(cluster: &mut Cluster) {
    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|node| node.kill().unwrap());
    for node in cluster.workers.iter().chain(&cluster.voters) {
        let mut files = fs::read_dir(node.dir()).unwrap().flatten();
        match files.find(|it| it.file_name().to_string_lossy().starts_with("parted-at-")) {
            Some(aside) => {
                let store = node.dir().join("store");
                fs::remove_dir_all(&store).and_then(|()| fs::rename(aside.path(), store)).unwrap();
            }
            None => fs::remove_dir_all(node.dir()).unwrap(),
        }
    }
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    force_as_advised(cluster);
}

/// Only the three first workers keep copies of the log. The two of one zone have every shard, and stop in turn.
#[test]
fn stores_of_workers_that_kept_no_copy_of_the_log_give_back_their_writes() {
    let options = Options { voters: 1, zones: 3, ..Options::new(WEIR) };
    let mut cluster = Cluster::start(options).unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(NOTES).unwrap();
    (0..3).for_each(|_| _ = cluster.add_worker().unwrap());
    await_spread(&cluster);
    let zone = cluster.workers[2].zone().map(str::to_owned);
    let is_absent =
        |node: &Node| node.name().starts_with("worker") && node.zone() == zone.as_deref();
    let others = cluster.voters.iter().chain(&cluster.workers).filter(|it| !is_absent(it));
    let copies = Vec::from_iter(others.map(copy_folder));
    for (last, count) in [(2, 100), (5, 200)] {
        cluster.workers[0].connect().unwrap().batch_execute(&insert(count - 99, count)).unwrap();
        assert_notes(&cluster.workers[last], count.into());
        stop(&mut cluster.workers[last]);
    }

    let others = cluster.voters.iter_mut().chain(&mut cluster.workers);
    restore_all(others.filter(|it| !is_absent(it)).collect(), copies);
    force_as_advised(&cluster);
    for (nth, worker) in (1..).zip([2, 5]) {
        cluster.workers[worker].start().unwrap();
        wait_for_warnings_of_loss(&cluster, nth);
    }
    go_back_to_parted_stores(&mut cluster);
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 200));
}

fn restore_all(mut nodes: Vec<&mut Node>, copies: Vec<PathBuf>) {
    nodes.iter_mut().for_each(|node| node.power_off().unwrap());
    for (node, copy) in nodes.into_iter().zip(copies) {
        restore_folder(node, &copy);
        node.start().unwrap();
    }
}

fn await_spread(cluster: &Cluster) {
    wait_for("the shards to be spread", || {
        let status = cluster.status()?;
        let workers = status["cluster"]["workers"].as_array().map_or(0, Vec::len);
        ensure!(status["healthy"] == true && status["cluster"]["moving_shards"] == 0, "{status}");
        ensure!(workers == cluster.workers.len(), "{status}");
        Ok(())
    })
    .unwrap();
}

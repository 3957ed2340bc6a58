//! Stores that were set aside at different positions, none with every shard, are put back as the manual says.

use std::fs;

use anyhow::ensure;
use weir_harness::{Node, wait_for};

use crate::{
    assert_notes, insert, restore_folder, snapshot_folder, wait_for_warnings_of_loss,
    with_lone_voter,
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
    wait_for("the shards to be spread", || {
        let status = cluster.status()?;
        let workers = status["cluster"]["workers"].as_array().map_or(0, Vec::len);
        ensure!(status["healthy"] == true && status["cluster"]["moving_shards"] == 0, "{status}");
        ensure!(workers == 5, "{status}");
        Ok(())
    })
    .unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 200)).unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 200));
    cluster.workers[1..].iter_mut().for_each(stop);

    let mut old = [&mut cluster.voters[0], &mut cluster.workers[0]];
    old.iter_mut().for_each(|node| node.kill().unwrap());
    for (node, snapshot) in old.into_iter().zip(snapshots) {
        restore_folder(node, &snapshot);
        node.start().unwrap();
    }
    assert_notes(&cluster.workers[0], 10);
    // One at a time, so that none fetches entries from another.
    for nth in 1..=4 {
        cluster.workers[nth].start().unwrap();
        wait_for_warnings_of_loss(&cluster, nth);
    }

    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|node| node.kill().unwrap());
    for node in [&cluster.voters[0], &cluster.workers[0]] {
        fs::remove_dir_all(node.dir()).unwrap();
    }
    for worker in &cluster.workers[1..] {
        let mut files = fs::read_dir(worker.dir()).unwrap().flatten();
        let aside = files.find(|it| it.file_name().to_string_lossy().starts_with("parted-at-"));
        let store = worker.dir().join("store");
        fs::remove_dir_all(&store).and_then(|()| fs::rename(aside.unwrap().path(), store)).unwrap();
    }
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    // The last idle entries may be in no copy that is left, and are given up by a force of their own.
    wait_for("a forced recovery", || {
        cluster.force_most_voters()?;
        ensure!(!cluster.status()?["leader"].is_null());
        Ok(())
    })
    .unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 200));
}

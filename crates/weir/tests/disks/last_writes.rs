//! Voters start on snapshots, or on empty volumes, after every node has crashed.

use std::fs;

use weir_harness::{Cluster, Options, text_rows, wait_for};

use crate::log_copies::await_metric;
use crate::{
    NOTES, SmallDisk, WEIR, assert_notes, insert, restore_folder, snapshot_folder, with_lone_voter,
};

/// Cuts the power of every node amid writes, and starts the voters on snapshots from before those. Checks that none is lost.
fn lose_power_and_restore_voters(cluster: &mut Cluster) {
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    cluster.voters.iter().for_each(|voter| await_metric(voter, "weir_log_held_position", 1.0));
    let snapshots =
        Vec::from_iter(cluster.voters.iter().map(|it| snapshot_folder(it, "log/original")));
    let (sender, acknowledged) = std::sync::mpsc::channel();
    let writer = std::thread::spawn(move || {
        let written = (1..).take_while(|&id| client.batch_execute(&insert(id, id)).is_ok());
        written.for_each(|id| sender.send(id).unwrap());
    });
    let mut last = acknowledged.iter().nth(50).unwrap();
    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|it| it.power_off().unwrap());
    writer.join().unwrap();
    last = acknowledged.iter().last().unwrap_or(last);

    cluster.voters.iter().zip(&snapshots).for_each(|(voter, old)| restore_folder(voter, old));
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    let unknown = format!("DELETE FROM notes WHERE id = {}", last + 1);
    wait_for("a write", || text_rows(&mut cluster.workers[0].connect()?, &unknown)).unwrap();
    assert_notes(&cluster.workers[0], last.into());
}

#[test]
fn voters_on_snapshots_get_the_last_writes_back_from_the_workers() {
    lose_power_and_restore_voters(&mut Cluster::start(Options::new(WEIR)).unwrap());
}

#[test]
fn a_worker_with_no_room_for_the_whole_log_holds_the_last_writes() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("not run: only root can mount a small disk");
    }
    let mut cluster =
        Cluster::launch(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    let _disk = SmallDisk::mount(&mut cluster.workers[0]);
    cluster.init().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("CREATE TABLE bulk (body text)").unwrap();
    // That is over an eighth of the disk.
    for _ in 0..24 {
        client.batch_execute("INSERT INTO bulk VALUES (repeat('x', 1 << 20))").unwrap();
    }
    lose_power_and_restore_voters(&mut cluster);
}

#[test]
fn a_voter_on_a_new_volume_waits_for_its_own_if_a_worker_has_lost_its_copy_of_the_log() {
    let mut cluster = with_lone_voter();
    assert!(cluster.workers[0].stop().unwrap().success());
    cluster.workers[0].start().unwrap();
    cluster.wait_healthy().unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 20)).unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.kill().unwrap());
    fs::remove_dir_all(cluster.workers[0].dir().join("log-copy")).unwrap();
    let own = cluster.voters[0].dir().with_extension("own");
    fs::rename(cluster.voters[0].dir(), &own).unwrap();
    fs::create_dir_all(cluster.voters[0].dir().join("log/lost+found")).unwrap();
    for _ in 0..2 {
        cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|it| it.start().unwrap());
        cluster.await_doubt_of_last_writes().unwrap();
        // Neither the crash nor the empty folder is forgotten at a restart.
        for node in cluster.voters.iter_mut().chain(&mut cluster.workers) {
            assert!(node.stop().unwrap().success());
        }
    }
    restore_folder(&cluster.voters[0], &own);
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    assert_notes(&cluster.workers[0], 20);
}

//! A voter starts on an empty volume after every node has crashed.

use std::fs;

use crate::{assert_notes, insert, restore_folder, with_lone_voter};

#[test]
fn a_voter_on_a_new_volume_waits_until_its_own_is_mounted() {
    let mut cluster = with_lone_voter();
    assert!(cluster.workers[0].stop().unwrap().success());
    cluster.workers[0].start().unwrap();
    cluster.wait_healthy().unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 20)).unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.kill().unwrap());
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

//! Workers whose disks are gone for good.

use super::*;

#[test]
fn a_worker_that_missed_a_load_serves_the_other_tables_once_its_peers_are_forgotten() {
    let mut cluster = Cluster::start(Options { voters: 1, ..Options::new(WEIR) }).unwrap();
    cluster.await_newest_format().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute("CREATE TABLE kept AS SELECT generate_series(1, 100) AS id").unwrap();
    cluster.wait_healthy().unwrap();
    assert!(cluster.workers[2].stop().unwrap().success());
    assert_eq!(load(&cluster.workers[0], 1000, String::new).unwrap(), 1000);
    cluster.workers[..2].iter_mut().for_each(|worker| worker.kill().unwrap());
    cluster.workers[2].start().unwrap();
    for lost in cluster.workers[..2].iter().map(|it| it.listen().to_string()) {
        wait_for("it to be forgotten", || {
            ensure!(cluster.command("forget").arg(&lost).output()?.status.success());
            Ok(())
        })
        .unwrap();
    }
    let count = || text_rows(&mut cluster.workers[2].connect()?, "SELECT count(*) FROM kept");
    assert_eq!(wait_for("the other table", count).unwrap(), [[Some("100".to_owned())]]);
}

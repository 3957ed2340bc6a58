//! A folder that was written in each format still opens. This holds the encodings that no type describes, such as
//! those of keys, rows and Raft's records.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use weir_format::Version;
use weir_harness::{text_rows, wait_for};

use crate::releases::{FAULTS_OF_0_2, RELEASE_0_1, assert_answers_like};
use crate::{WEIR, restore, run, until_flushed, up};

/// A node is known by its address, so the folders have their ports: six, from this one.
pub const PORT: u16 = 23990;

#[test]
fn the_folder_that_was_recorded_for_each_format_gives_the_same_answers() -> Result<()> {
    let [sql, voter] = [PORT, PORT + 4].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let _claim = wait_for("another run to leave the ports", || Ok(UdpSocket::bind(sql)?))?;
    for version in Version::FIRST.0..=Version::NEWEST.0 {
        let archive = format!("{RELEASE_0_1}/../format-{version}.tar.gz");
        if version == Version::NEWEST.0 && std::env::var_os("WEIR_RECORD_FORMATS").is_some() {
            let dir = tempfile::tempdir()?;
            let cluster =
                up(WEIR, dir.path(), &format!("--workers=1 --log-nodes=1 --port={PORT}"))?;
            run(&mut restore(WEIR, sql))?;
            until_flushed(WEIR, voter)?;
            kill_process(Pid::from_child(&cluster.0), Signal::TERM)?;
            cluster.succeeds()?;
            let mut tar = Command::new("tar");
            tar.args(["-czf", &archive, "--exclude=LOG*", "layout.json", "log-0", "worker-0"]);
            run(tar.current_dir(&dir))?;
        }
        let dir = tempfile::tempdir()?;
        run(Command::new("tar").args(["-xzf", &archive]).current_dir(&dir))?;
        let _cluster = up(WEIR, dir.path(), "")?;
        assert_answers_like(RELEASE_0_1, sql);
        // A store that cannot be read is set aside, and a log that is this short would fill another.
        let stores = std::fs::read_dir(dir.path().join("worker-0/store"))?.flatten();
        let names = Vec::from_iter(stores.map(|it| it.file_name().to_string_lossy().into_owned()));
        assert!(names.contains(&"1".into()) && !names.concat().contains("corrupt"), "{names:?}");
    }
    Ok(())
}

/// Release 0.2 wrote this folder. An update found account 1 through an index that had just been dropped, and took its balance
/// for 0 when that was 100. So the unique index of balances, and the computed one of a view, have the row twice.
#[test]
fn the_indexes_that_release_0_2_left_wrong_are_rebuilt_and_no_others() -> Result<()> {
    let sql = SocketAddr::from((Ipv4Addr::LOCALHOST, PORT));
    let _claim = wait_for("another run to leave the ports", || Ok(UdpSocket::bind(sql)?))?;
    let (dir, archive) =
        (tempfile::tempdir()?, format!("{RELEASE_0_1}/../wrong-indexes-0.2.tar.gz"));
    run(Command::new("tar").args(["-xzf", &archive]).current_dir(&dir))?;
    let _cluster = up(WEIR, dir.path(), "")?;
    let mut client =
        postgres::Client::connect(&format!("postgresql://weir@{sql}/weir"), postgres::NoTls)?;
    let counts = |client: &mut postgres::Client, balance: i32| -> Result<_> {
        let rows = text_rows(client, &format!("SELECT * FROM accounts WHERE balance = {balance}"))?;
        let groups =
            text_rows(client, &format!("SELECT * FROM doubled WHERE twice = {}", 2 * balance))?;
        Ok([rows.len(), groups.len()])
    };
    wait_for("the indexes to be rebuilt", || {
        anyhow::ensure!(counts(&mut client, 100)? == [0, 0]);
        Ok(())
    })?;
    assert_eq!(counts(&mut client, 1)?, [1, 1]);

    let mut code_of =
        |sql| client.batch_execute(sql).err().and_then(|it| Some(it.code()?.code().to_owned()));
    assert_eq!(code_of("INSERT INTO notes VALUES (2, 100)").as_deref(), Some("23503"));
    assert_eq!(code_of("INSERT INTO accounts VALUES (3, 9, 1)").as_deref(), Some("23505"));
    assert_eq!(code_of("INSERT INTO accounts VALUES (3, 9, 100)"), None);
    let log = std::fs::read_to_string(dir.path().join("worker-0.log"))?;
    assert_eq!(log.matches("an index differs from its table").count(), 2, "{log}");
    Ok(())
}

#[test]
fn the_views_of_release_0_2_get_new_plans_and_its_false_constraints_are_marked() -> Result<()> {
    let sql = SocketAddr::from((Ipv4Addr::LOCALHOST, PORT));
    let _claim = wait_for("another run to leave the ports", || Ok(UdpSocket::bind(sql)?))?;
    let (dir, archive) = (tempfile::tempdir()?, format!("{FAULTS_OF_0_2}/folder.tar.gz"));
    run(Command::new("tar").args(["-xzf", &archive]).current_dir(&dir))?;
    let _cluster = up(WEIR, dir.path(), "")?;
    let mut client =
        postgres::Client::connect(&format!("postgresql://weir@{sql}/weir"), postgres::NoTls)?;
    let is_done = "SELECT FROM weir_health WHERE healthy AND warnings <> '{}' AND warnings::text !~ 'verified'";
    wait_for("the upgrade to end", || Ok(client.query_one(is_done, &[])?))?;
    assert_answers_like(FAULTS_OF_0_2, sql);
    Ok(())
}

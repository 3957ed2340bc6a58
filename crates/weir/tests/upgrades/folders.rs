//! A folder that was written in each format still opens. This holds the encodings that no type describes, such as
//! those of keys, rows and Raft's records.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::process::Command;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use weir_format::Version;
use weir_harness::{connect, text_rows, wait_for};

use crate::releases::{FAULTS_OF_0_2, RELEASE_0_1, assert_answers_like};
use crate::{WEIR, code_of, restore, run, until_flushed, up};

/// The recorded folders have their ports: three for each node, from this one.
const PORT: u16 = 23990;
const MOST_NODES: u16 = 7;

pub fn port(offset: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, PORT + offset).into()
}

/// A copy of a recorded folder, and the right to its ports.
pub struct Recorded {
    pub dir: TempDir,
    _claim: UdpSocket,
}

impl Recorded {
    fn empty() -> Result<Recorded> {
        let _claim = wait_for("another run to leave the ports", || Ok(UdpSocket::bind(port(0))?))?;
        // The nodes of a cluster that has been dropped outlive it by a moment.
        for offset in 0..3 * MOST_NODES {
            wait_for("the last cluster's nodes to exit", || Ok(TcpListener::bind(port(offset))?))?;
        }
        Ok(Recorded { dir: tempfile::tempdir()?, _claim })
    }

    /// The folder in this `archive` of `tests/releases`.
    pub fn unpack(archive: &str) -> Result<Recorded> {
        let (folder, archive) = (Recorded::empty()?, format!("{RELEASE_0_1}/../{archive}"));
        run(Command::new("tar").args(["-xzf", &archive]).current_dir(&folder.dir))?;
        Ok(folder)
    }

    /// A store that cannot be read is set aside, and a log that is this short would fill another.
    fn assert_store_is_kept(&self, worker: usize) -> Result<()> {
        let stores = std::fs::read_dir(self.dir.path().join(format!("worker-{worker}/store")))?;
        let names = Vec::from_iter(
            stores.flatten().map(|it| it.file_name().to_string_lossy().into_owned()),
        );
        assert!(names.contains(&"1".into()) && !names.concat().contains("corrupt"), "{names:?}");
        Ok(())
    }
}

fn record(archive: &str) -> Result<()> {
    let Recorded { dir, _claim } = Recorded::empty()?;
    let cluster = up(WEIR, dir.path(), &format!("--workers=1 --log-nodes=1 --port={PORT}"))?;
    run(&mut restore(WEIR, port(0)))?;
    until_flushed(WEIR, port(4))?;
    kill_process(Pid::from_child(&cluster.0), Signal::TERM)?;
    cluster.succeeds()?;
    let mut tar = Command::new("tar");
    tar.arg("-czf").arg(format!("{RELEASE_0_1}/../{archive}"));
    run(tar.args(["--exclude=LOG*", "layout.json", "log-0", "worker-0"]).current_dir(&dir))
}

#[test]
fn the_folder_that_was_recorded_for_each_format_gives_the_same_answers() -> Result<()> {
    for version in Version::FIRST.0..=Version::NEWEST.0 {
        let archive = format!("format-{version}.tar.gz");
        if version == Version::NEWEST.0 && std::env::var_os("WEIR_RECORD_FORMATS").is_some() {
            record(&archive)?;
        }
        let folder = Recorded::unpack(&archive)?;
        let _cluster = up(WEIR, folder.dir.path(), "")?;
        assert_answers_like(RELEASE_0_1, port(0));
        folder.assert_store_is_kept(0)?;
    }
    Ok(())
}

/// See `releases/0.3/README.md`.
#[test]
fn the_crashed_cluster_of_release_0_3_has_its_last_writes() -> Result<()> {
    let folder = Recorded::unpack("0.3/folder.tar.gz")?;
    let _cluster = up(WEIR, folder.dir.path(), "")?;
    for (worker, offset) in [0, 12, 15, 18].into_iter().enumerate() {
        assert_eq!(connect(port(offset))?.execute("TABLE late.writes", &[])?, 100);
        folder.assert_store_is_kept(worker)?;
    }
    connect(port(0))?.batch_execute("DROP SCHEMA late CASCADE")?;
    assert_answers_like(RELEASE_0_1, port(18));
    Ok(())
}

/// Release 0.2 wrote this folder. An update found account 1 through an index that had just been dropped, and took its balance
/// for 0 when that was 100. So the unique index of balances, and the computed one of a view, have the row twice.
#[test]
fn the_indexes_that_release_0_2_left_wrong_are_rebuilt_and_no_others() -> Result<()> {
    let folder = Recorded::unpack("wrong-indexes-0.2.tar.gz")?;
    let _cluster = up(WEIR, folder.dir.path(), "")?;
    let client = &mut connect(port(0))?;
    for (balance, count) in [(100, 0), (1, 1)] {
        let rows = text_rows(client, &format!("SELECT * FROM accounts WHERE balance = {balance}"))?;
        let groups =
            text_rows(client, &format!("SELECT * FROM doubled WHERE twice = {}", 2 * balance))?;
        assert_eq!([rows.len(), groups.len()], [count; 2]);
    }
    assert_eq!(code_of(client, "INSERT INTO notes VALUES (2, 100)").as_deref(), Some("23503"));
    assert_eq!(code_of(client, "INSERT INTO accounts VALUES (3, 9, 1)").as_deref(), Some("23505"));
    assert_eq!(code_of(client, "INSERT INTO accounts VALUES (3, 9, 100)"), None);
    let log = std::fs::read_to_string(folder.dir.path().join("worker-0.log"))?;
    assert_eq!(log.matches("an index differs from its table").count(), 2, "{log}");
    Ok(())
}

#[test]
fn the_views_of_release_0_2_get_new_plans_and_its_false_constraints_are_marked() -> Result<()> {
    let folder = Recorded::unpack("0.2-faults/folder.tar.gz")?;
    let _cluster = up(WEIR, folder.dir.path(), "")?;
    assert_answers_like(FAULTS_OF_0_2, port(0));
    Ok(())
}

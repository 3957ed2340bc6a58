//! `weir upgrade` converts the folders that release 0.1 has written, and loses no acknowledged write.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};
use weir_harness::{Cluster, Node, Options, Ports, connect, wait_for};

use crate::releases::{RELEASE_0_1, assert_answers_like};
use crate::{Running, WEIR, build, restore, run, until_flushed, up};

static OLD: LazyLock<PathBuf> = LazyLock::new(|| build("b762a0f").unwrap());

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY)";

/// The checksum of each file of a node's data.
fn data_in(dir: &Path) -> BTreeMap<PathBuf, String> {
    let (mut found, mut unseen) = (BTreeMap::new(), vec![dir.join("log"), dir.join("store")]);
    while let Some(path) = unseen.pop() {
        unseen.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
        if let Ok(bytes) = fs::read(&path) {
            found.insert(
                path.strip_prefix(dir).unwrap().into(),
                format!("{:x}", Sha256::digest(bytes)),
            );
        }
    }
    found
}

fn refusal(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(!output.status.success(), "{command:?} succeeded");
    Ok(String::from_utf8(output.stderr)?)
}

/// Removes the table of notes, and gives its ids.
fn take_notes(worker: SocketAddr) -> Result<Vec<i32>> {
    let mut client = connect(worker)?;
    client.batch_execute("SET weir.consistency = 'strict'")?;
    let rows = client.query("SELECT id FROM notes ORDER BY id", &[])?;
    client.batch_execute("DROP TABLE notes")?;
    Ok(rows.iter().map(|row| row.get(0)).collect())
}

/// The folder of an old `weir up` that has crashed. It has the release's backup in its stores, and one note in its log.
struct Local {
    dir: tempfile::TempDir,
    ports: Ports,
}

impl Local {
    fn crashed() -> Result<Local> {
        let local = Local { dir: tempfile::tempdir()?, ports: Ports::claim(9)? };
        let flags = format!("--workers=2 --log-nodes=1 --port={}", local.sql().port());
        local.run_old(&flags, || {
            run(&mut restore(&*OLD, local.sql()))?;
            until_flushed(&*OLD, local.ports.address(4))?;
            Ok(connect(local.sql())?
                .batch_execute(&format!("{NOTES}; INSERT INTO notes VALUES (1)"))?)
        })?;
        Ok(local)
    }

    fn run_old(&self, flags: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.until_stopped()?;
        let cluster = up(&*OLD, self.dir.path(), flags)?;
        work()?;
        drop(cluster);
        self.until_stopped()
    }

    /// Nodes take a moment to follow a command that was killed.
    fn until_stopped(&self) -> Result<()> {
        let is_free = |offset| std::net::TcpStream::connect(self.ports.address(offset)).is_err();
        wait_for("the nodes to exit", || (0..9).all(is_free).then_some(()).context("one listens"))
    }

    fn sql(&self) -> SocketAddr {
        self.ports.address(0)
    }

    fn data(&self, within: &str) -> [BTreeMap<PathBuf, String>; 3] {
        ["log-0", "worker-0", "worker-1"]
            .map(|node| data_in(&self.dir.path().join(node).join(within)))
    }

    fn weir(&self, verb: &str) -> Command {
        let mut command = Command::new(WEIR);
        command.args([verb, "--threads=1", "--dir"]).arg(self.dir.path());
        command
    }

    fn upgrade(&self) -> Result<Running> {
        self.until_stopped()?;
        Running::start(self.weir("upgrade").arg("--old-binary").arg(&*OLD))
    }

    fn assert_converted(&self, notes: &[i32]) -> Result<()> {
        let _cluster = up(WEIR, self.dir.path(), "")?;
        assert_eq!(take_notes(self.sql())?, notes);
        assert_answers_like(RELEASE_0_1, self.sql());
        assert!(refusal(self.weir("upgrade").arg("--old-binary").arg(&*OLD))?.contains("in use"));
        Ok(())
    }
}

#[test]
fn an_old_folder_is_untouched_until_an_upgrade_succeeds_however_often_that_is_killed() -> Result<()>
{
    let local = Local::crashed()?;
    let old = local.data("");
    assert!(old[1].keys().any(|file| file.extension().is_some_and(|it| it == "sst")));
    assert!(refusal(&mut local.weir("up"))?.contains("`weir upgrade --old-binary PATH`"));
    assert!(refusal(local.weir("upgrade").arg("--old-binary=/no/weir"))?.contains("cannot run"));
    assert!(refusal(local.weir("upgrade").args(["--old-binary", WEIR]))?.contains("has exited"));
    for step in [
        "Starting the old",
        "Backing up",
        "Starting the new",
        "public.teams",
        "Adding foreign keys",
    ] {
        drop(local.upgrade()?.until_it_says(step)?);
        local.until_stopped()?;
        assert_eq!(local.data(""), old, "{step}");
    }
    local.upgrade()?.succeeds()?;
    let new = local.data("");
    local.upgrade()?.succeeds()?;
    assert_eq!((local.data(""), local.data("before-upgrade")), (new, old));
    local.assert_converted(&[1])
}

/// The last steps are renames, too quick to be caught. So they are taken back, by so many of them for each node.
fn take_back(local: &Local, steps: [usize; 3]) -> Result<()> {
    let nodes = [("log-0", "log"), ("worker-0", "store"), ("worker-1", "store")];
    for ((node, part), steps) in nodes.into_iter().zip(steps) {
        let dir = local.dir.path().join(node);
        fs::create_dir_all(dir.join("upgrade/ready"))?;
        let undo: [&dyn Fn() -> std::io::Result<()>; 3] = [
            &|| fs::rename(dir.join(part), dir.join("upgrade/ready").join(part)),
            &|| fs::remove_file(dir.join("versioned")),
            &|| fs::rename(dir.join("before-upgrade").join(part), dir.join(part)),
        ];
        undo[..steps].iter().try_for_each(|step| step())?;
    }
    Ok(())
}

#[test]
fn an_upgrade_that_is_stopped_among_its_renames_is_finished_unless_the_old_cluster_has_run_since()
-> Result<()> {
    let local = Local::crashed()?;
    let note = |id| {
        local.run_old("", || {
            Ok(connect(local.sql())?.batch_execute(&format!("INSERT INTO notes VALUES ({id})"))?)
        })
    };
    drop(local.upgrade()?.until_it_says("Adding foreign keys")?);
    note(2)?;
    local.upgrade()?.succeeds()?;
    take_back(&local, [3, 3, 3])?;
    note(3)?;
    local.upgrade()?.succeeds()?;
    take_back(&local, [2, 1, 0])?;
    assert!(refusal(&mut local.weir("up"))?.contains("run `weir upgrade` again"));
    local.upgrade()?.succeeds()?;
    local.assert_converted(&[1, 2, 3])
}

/// `weir upgrade` for one node. It coordinates if it is told how many `workers` there are.
fn upgrade_of(node: &Node, via: &Ports, workers: Option<usize>) -> Command {
    let mut command = Command::new(WEIR);
    command.args(["upgrade", "--old-binary"]).arg(&*OLD).arg(format!("--via={}", via.address(0)));
    command.args(workers.map(|count| format!("--workers={count}"))).args(node.arguments());
    command
}

/// Starts it for every node. The first worker coordinates.
fn upgrade_all(cluster: &Cluster, via: &Ports) -> Result<Vec<Running>> {
    let nodes = cluster.workers.iter().chain(&cluster.voters).enumerate();
    let workers = |index| (index == 0).then_some(cluster.workers.len());
    nodes.map(|(index, node)| Running::start(&mut upgrade_of(node, via, workers(index)))).collect()
}

fn nodes(cluster: &mut Cluster) -> impl Iterator<Item = &mut Node> {
    cluster.voters.iter_mut().chain(&mut cluster.workers)
}

#[test]
fn a_cluster_that_crashed_under_writes_is_converted_by_a_process_for_each_node_and_those_may_be_killed()
-> Result<()> {
    let (mut cluster, via) = (Cluster::start(Options::new(&*OLD))?, Ports::claim(1)?);
    run(&mut restore(&*OLD, cluster.workers[0].sql()))?;
    let (mut client, acknowledged) = (cluster.workers[2].connect()?, AtomicI32::new(0));
    client.batch_execute(NOTES)?;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while client
                .execute("INSERT INTO notes VALUES ($1)", &[&acknowledged.load(SeqCst)])
                .is_ok()
            {
                acknowledged.fetch_add(1, SeqCst);
            }
        });
        let busy =
            wait_for("writes", || (acknowledged.load(SeqCst) > 100).then_some(()).context("few"));
        nodes(&mut cluster).try_for_each(Node::kill).and(busy)
    })?;
    for node in [&cluster.voters[0], &cluster.workers[0]] {
        assert!(refusal(Command::new(WEIR).args(node.arguments()))?.contains("weir upgrade"));
    }

    let mut running = upgrade_all(&cluster, &via)?;
    drop(running.remove(0).until_it_says("public.teams")?);
    drop(running.pop());
    running.push(Running::start(&mut upgrade_of(&cluster.voters[2], &via, None))?);
    running.push(Running::start(&mut upgrade_of(&cluster.workers[0], &via, Some(3)))?);
    running.into_iter().try_for_each(Running::succeeds)?;

    nodes(&mut cluster).try_for_each(|node| node.start_as(Path::new(WEIR)))?;
    cluster.workers.iter().try_for_each(Node::wait_ready)?;
    let (mut notes, acknowledged) =
        (take_notes(cluster.workers[1].sql())?, acknowledged.into_inner());
    // The write that was in flight may have been committed.
    notes.retain(|&id| id != acknowledged);
    assert_eq!(notes, Vec::from_iter(0..acknowledged));
    assert_answers_like(RELEASE_0_1, cluster.workers[1].sql());
    Ok(())
}

#[test]
fn a_cluster_with_certificates_is_converted_but_no_folder_that_has_been_used_since_the_backup()
-> Result<()> {
    let (dir, via) = (tempfile::tempdir()?, Ports::claim(1)?);
    run(Command::new(&*OLD).args(["certs", "127.0.0.1", "--dir"]).arg(dir.path()))?;
    let certs = dir.path().join("127.0.0.1");
    let options =
        Options { voters: 1, workers: 1, certs: Some(certs.clone()), ..Options::new(&*OLD) };
    let mut cluster = Cluster::start(options)?;
    run(restore(&*OLD, cluster.workers[0].sql()).arg("--certs").arg(&certs))?;
    nodes(&mut cluster).try_for_each(|node| node.stop().map(drop))?;

    let mut running = upgrade_all(&cluster, &via)?;
    let coordinator = running.remove(0).until_it_says("Starting the new")?;
    drop(running);
    let voter = &cluster.voters[0];
    let segment = voter.dir().join(data_in(voter.dir()).pop_last().context("no segment")?.0);
    fs::File::open(segment)?.set_modified(std::time::SystemTime::now())?;
    assert!(refusal(&mut upgrade_of(voter, &via, None))?.contains("has been used since"));
    drop(coordinator);

    upgrade_all(&cluster, &via)?.into_iter().try_for_each(Running::succeeds)?;
    nodes(&mut cluster).try_for_each(|node| node.start_as(Path::new(WEIR)))?;
    cluster.workers[0].wait_ready()?;
    let url = format!("--url=postgresql://weir@{}/weir", cluster.workers[0].sql());
    let mut backup = Command::new(WEIR);
    backup.args(["backup", &url, "--certs"]).arg(&certs).arg(dir.path().join("backup"));
    Running::start(&mut backup)?.until_it_says("Backed up 35 rows")?.succeeds()
}

//! An earlier release and this build share a cluster, while its nodes are replaced under a checked load.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use weir_checker::{Config, Connect, Workload};
use weir_format::Version;
use weir_harness::{Cluster, Node, Options, Ports, http_get, wait_for};
use weir_net::{Address, Endpoint, Host, Request};

use crate::releases::{RELEASE_0_1, assert_answers_like};
use crate::{RELEASE_0_3, RELEASE_0_4, WEIR, restore, run};

/// Three voters, and then three workers.
const NODES: usize = 6;
const UNREADABLE: &str = "cannot read the cluster's format";

struct Workers([SocketAddr; 3]);

impl Connect for Workers {
    type Stream = TcpStream;

    fn workers(&self) -> Vec<usize> {
        vec![0, 1, 2]
    }

    fn connect(&self, worker: usize) -> impl Future<Output = std::io::Result<TcpStream>> {
        TcpStream::connect(self.0[worker])
    }
}

/// A build whose clusters can be upgraded one node at a time.
#[derive(Clone, Copy)]
struct Release {
    binary: &'static Path,
    format: u32,
}

impl Release {
    fn oldest() -> Release {
        Release { binary: &RELEASE_0_3, format: Version::OLDEST_PEER.0 }
    }

    fn last() -> Release {
        Release { binary: &RELEASE_0_4, format: Version::NEWEST.0 - 1 }
    }
}

struct Operator<'a> {
    cluster: &'a mut Cluster,
    from: Release,
    /// How many rounds the clients have played and checked.
    rounds: &'a AtomicU64,
}

impl Operator<'_> {
    fn node(&mut self, index: usize) -> &mut Node {
        self.cluster.voters.iter_mut().chain(&mut self.cluster.workers).nth(index).unwrap()
    }

    /// Every other node crashes instead of stopping.
    fn replace(&mut self, index: usize, binary: &Path) -> Result<()> {
        let node = self.node(index);
        if index.is_multiple_of(2) {
            node.kill()?
        } else {
            ensure!(node.stop()?.success())
        }
        node.start_as(binary)?;
        self.until_serving()
    }

    /// Waits until the cluster is healthy, and has served clients as it now is.
    fn until_serving(&mut self) -> Result<()> {
        self.cluster.workers.iter().try_for_each(Node::wait_ready)?;
        wait_for("health", || (self.status("healthy")? == true).then_some(()).context("none"))?;
        let before = self.rounds.load(SeqCst);
        wait_for("a round", || (self.rounds.load(SeqCst) > before).then_some(()).context("none"))?;
        self.cluster.check_alive()
    }

    /// A part of the status, as the newer build reads it.
    fn status(&self, path: &str) -> Result<serde_json::Value> {
        let mut status = Command::new(WEIR);
        status.args(self.cluster.command("status").get_args()).arg("--json");
        wait_for("a leader", || {
            let status: serde_json::Value = serde_json::from_slice(&status.output()?.stdout)?;
            status.pointer(&format!("/{path}")).cloned().with_context(|| status.to_string())
        })
    }

    /// Takes the cluster to this build, with one step back on the way. A worker is the last to go.
    fn upgrade(&mut self) -> Result<()> {
        let (released, new) = (self.from.binary, Path::new(WEIR));
        for (index, binary) in
            [(3, new), (0, new), (4, new), (3, released), (1, new), (2, new), (3, new)]
        {
            self.replace(index, binary)?;
            ensure!(self.status("cluster/format")? == self.from.format);
        }
        self.replace(5, new)?;
        ensure!(self.status("cluster/format")? == Version::NEWEST.0);
        self.until_serving()
    }

    fn upgrade_twice(&mut self) -> Result<()> {
        let (old, new) = (self.from.binary, Path::new(WEIR));
        // All but a worker go forward, and back. Then all but a voter go forward.
        for (binary, nodes) in
            [(new, [0, 1, 2, 3, 4]), (old, [3, 0, 4, 1, 2]), (new, [5, 4, 3, 2, 1])]
        {
            for index in nodes {
                self.replace(index, binary)?;
                ensure!(self.status("cluster/format")? == self.from.format);
            }
        }
        self.replace(0, new)?;
        ensure!(self.status("cluster/format")? == Version::NEWEST.0);
        // Whether it can read the status depends on whether that holds anything new.
        wait_for("the old build's status to be right, or to blame itself", || {
            let said = String::from_utf8(self.cluster.command("status").output()?.stdout)?;
            let raised = format!("in format {}.", Version::NEWEST.0);
            let is_right = said.starts_with("The cluster is healthy") && said.contains(&raised);
            ensure!(is_right || said.contains(UNREADABLE), said);
            Ok(())
        })?;
        for index in [1, NODES - 1] {
            let node = self.node(index);
            node.kill()?;
            node.start_as(old)?;
            wait_for("the old build to refuse", || {
                node.log().contains("run a later release").then_some(()).context("it has not")
            })?;
            ensure!(index < 3 || http_get(node.http(), "/ready").is_err());
            node.kill()?;
            node.start_as(new)?;
            self.until_serving()?;
        }
        Ok(())
    }
}

#[test]
fn nodes_go_to_a_new_format_one_at_a_time_and_can_go_back_until_the_last_has_gone() -> Result<()> {
    under_load(Release::last(), 3 * NODES, |operator| operator.upgrade_twice())
}

#[test]
fn a_cluster_of_release_0_3_is_upgraded_one_node_at_a_time() -> Result<()> {
    under_load(Release::oldest(), NODES, |operator| operator.upgrade())
}

#[test]
fn so_is_one_of_the_last_release() -> Result<()> {
    under_load(Release::last(), NODES, |operator| operator.upgrade())
}

#[test]
fn an_earlier_release_restores_a_backup_that_this_build_has_made_before_the_raise() -> Result<()> {
    [Release::oldest(), Release::last()].into_iter().try_for_each(|it| restore_in(it.binary))
}

fn restore_in(release: &Path) -> Result<()> {
    let small = Options { voters: 1, workers: 1, ..Options::new(release) };
    let (mut source, target) = (Cluster::start(small.clone())?, Cluster::start(small)?);
    let (worker, dir) = (&mut source.workers[0], tempfile::tempdir()?);
    run(&mut restore(release, worker.sql()))?;
    ensure!(worker.stop()?.success());
    worker.start_as(WEIR.as_ref())?;
    worker.wait_ready()?;
    let url = |node: &Node| format!("--url=postgresql://weir@{}/weir", node.sql());
    run(Command::new(WEIR).args(["backup", &url(worker)]).arg(dir.path()))?;
    run(Command::new(release).args(["restore", &url(&target.workers[0])]).arg(dir.path()))?;
    assert_answers_like(RELEASE_0_1, target.workers[0].sql());
    Ok(())
}

/// A request of `weir status`, with a reply that can be of any format.
#[derive(Serialize, Deserialize)]
struct Ask<const IS_OF_LEADER: bool>;

impl<const IS_OF_LEADER: bool> Request for Ask<IS_OF_LEADER> {
    const METHOD: &'static str = if IS_OF_LEADER { "log.inspect" } else { "log.inquire" };
    type Reply = Version;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_of_this_build_blames_itself_for_a_voter_of_a_later_format() -> Result<()> {
    let (ports, later) = (Ports::claim(1)?, Version(Version::NEWEST.0 + 1));
    let address = ports.address(0).to_string();
    let listen = Address::from(address.clone());
    let voter = Endpoint::bind(Host::real(), &listen, listen.clone()).await?;
    voter.serve(move |_: Ask<false>| std::future::ready(later));
    voter.serve(move |_: Ask<true>| std::future::ready(later));
    let status = Command::new(WEIR).args(["status", "--log", &address]).output()?;
    let said = String::from_utf8(status.stdout)?;
    assert!(!status.status.success() && said.contains(UNREADABLE), "{said}");
    Ok(())
}

/// Starts a cluster of a release, and checks a load of `least_rounds` or more while `work` is done to it.
fn under_load(
    from: Release,
    least_rounds: usize,
    work: impl FnOnce(&mut Operator) -> Result<()> + Send,
) -> Result<()> {
    let (mut cluster, rounds) = (Cluster::start(Options::new(from.binary))?, AtomicU64::new(0));
    let workers = Workers([0, 1, 2].map(|worker| cluster.workers[worker].sql()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let workload = Workload::new(workers, Config::new(1));
    runtime.block_on(workload.set_up())?;
    let upgraded = std::thread::scope(|scope| {
        let operator =
            scope.spawn(|| work(&mut Operator { cluster: &mut cluster, from, rounds: &rounds }));
        runtime.block_on(workload.run(|| {
            rounds.store(workload.report().counts.rounds, SeqCst);
            operator.is_finished()
        }));
        operator.join().unwrap()
    });
    assert_eq!(workload.report().violations, []);
    upgraded.unwrap();
    let report = runtime.block_on(workload.settle());
    println!("{:?}", report.counts);
    Ok(report.verdict(least_rounds as u64)?)
}

#[test]
fn upgraded_workers_that_stop_at_different_writes_restart_a_log_of_an_earlier_format() {
    [Release::oldest(), Release::last()].into_iter().for_each(|it| restart_the_log_of(it.binary));
}

fn restart_the_log_of(release: &Path) {
    let options = Options { voters: 1, workers: 4, ..Options::new(release) };
    let mut cluster = Cluster::start(options).unwrap();
    for nth in 0..4 {
        assert!(cluster.workers[nth].stop().unwrap().success());
        cluster.workers[nth].start_as(Path::new(WEIR)).unwrap();
        cluster.workers[nth].wait_ready().unwrap();
        cluster.wait_healthy().unwrap();
    }
    let (mut client, mut ids) = (cluster.workers[3].connect().unwrap(), 0..);
    client.batch_execute("CREATE TABLE marks (id int PRIMARY KEY)").unwrap();
    for worker in &mut cluster.workers {
        // The last worker has only some of the shards.
        let mut write = |id: i32| client.execute("INSERT INTO marks VALUES ($1)", &[&id]);
        wait_for("a write", || Ok(write(ids.next().unwrap())?)).unwrap();
        assert!(worker.stop().unwrap().success());
    }
    cluster.voters[0].kill().unwrap();
    std::fs::remove_dir_all(cluster.voters[0].dir()).unwrap();
    let mut nodes = cluster.workers.iter_mut().chain(&mut cluster.voters);
    nodes.try_for_each(|node| node.start_as(Path::new(WEIR))).unwrap();
    let count = || Ok(cluster.workers[0].connect()?.query("TABLE marks", &[])?.len());
    assert_eq!(wait_for("the marks", count).unwrap(), 4);
}

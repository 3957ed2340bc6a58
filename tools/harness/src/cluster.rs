//! A whole cluster on one machine, each node its own process with its own folder.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;

use crate::network::Network;
use crate::node::Place;
use crate::{Metrics, Node, wait_for};

const LOG_LINES_SHOWN: usize = 40;

/// The shape of a cluster. [`Options::new`] gives a small one; change what matters.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `weir` binary. In its own tests that is `env!("CARGO_BIN_EXE_weir")`.
    pub binary: PathBuf,
    /// How many voters.
    pub voters: usize,
    /// How many workers at the start.
    pub workers: usize,
    /// Each node's `--memory`.
    pub memory: String,
    /// Each node's `--view-memory`.
    pub view_memory: Option<String>,
    /// The way of keeping keys that is forced on each node, such as `churned`.
    pub keeping: Option<String>,
    /// Each node's `--threads`.
    pub threads: usize,
    /// The cores that all the nodes share, as `taskset` lists them.
    pub cores: Option<String>,
    /// How many zones the nodes are dealt into. With 0, none is named.
    pub zones: usize,
    /// Gives each node a network namespace, and adds a bridge to this process's. That takes root.
    pub namespaces: bool,
    /// The `--certs` of every node and command.
    pub certs: Option<PathBuf>,
    /// Each node's `--max-connections`.
    pub max_connections: Option<usize>,
}

impl Options {
    /// Three voters and three workers, of one thread each.
    pub fn new(binary: impl Into<PathBuf>) -> Options {
        Options {
            binary: binary.into(),
            voters: 3,
            workers: 3,
            memory: "512MiB".to_owned(),
            view_memory: None,
            keeping: None,
            threads: 1,
            cores: None,
            zones: 0,
            namespaces: false,
            certs: None,
            max_connections: None,
        }
    }

    /// Adds the flags that say how the cluster is secured.
    pub(crate) fn secure(&self, command: &mut Command) {
        match &self.certs {
            Some(certs) => command.arg("--certs").arg(certs),
            None => command.args(self.namespaces.then_some("--insecure")),
        };
    }
}

/// A running cluster. If it is dropped by a panic, it prints the end of every node's log.
#[derive(Debug)]
pub struct Cluster {
    /// The workers. They are dropped first, lest they join whoever takes the voters' ports next.
    pub workers: Vec<Node>,
    /// The voters.
    pub voters: Vec<Node>,
    options: Options,
    log_flag: String,
    network: Option<Network>,
    // Last, so that the nodes are gone before their folders are.
    root: TempDir,
}

impl Cluster {
    /// Starts the nodes, runs `weir init`, and returns when every worker is ready.
    pub fn start(options: Options) -> Result<Cluster> {
        let mut cluster = Cluster::launch(options)?;
        cluster.init().inspect_err(|_| cluster.print_logs())?;
        Ok(cluster)
    }

    /// Starts the nodes and no more: there is no cluster until `weir init` has run.
    pub fn launch(options: Options) -> Result<Cluster> {
        let root = tempfile::Builder::new().prefix("weir-").tempdir()?;
        let mut network = options.namespaces.then(Network::create).transpose()?;
        let places = (0..options.voters).map(|_| Place::claim(network.as_mut()));
        let places = places.collect::<Result<Vec<_>>>()?;
        let addresses: Vec<_> = places.iter().map(|place| place.address(0).to_string()).collect();
        let log_flag = addresses.join(",");
        let launch =
            |(index, place)| Node::launch("log", index, place, root.path(), &log_flag, &options);
        let voters = places.into_iter().enumerate().map(launch).collect::<Result<_>>()?;
        let mut cluster = Cluster { voters, workers: Vec::new(), options, log_flag, network, root };
        for _ in 0..cluster.options.workers {
            cluster.add_worker()?;
        }
        Ok(cluster)
    }

    /// Runs `weir init`, and returns when every worker is ready.
    pub fn init(&mut self) -> Result<()> {
        let mut init = self.command("init");
        init.args(["--workers", &self.workers.len().to_string()]);
        let mut init = init.stdout(Stdio::null()).spawn()?;
        let outcome = wait_for("weir init", || match self.check_alive() {
            Err(death) => Ok(Err(death)),
            Ok(()) => init.try_wait()?.map(Ok).context("it still runs"),
        });
        let _ = init.kill();
        init.wait()?;
        ensure!(outcome??.success(), "weir init failed");
        self.workers.iter().try_for_each(Node::wait_ready)
    }

    /// Starts one more worker, without waiting for it to serve.
    pub fn add_worker(&mut self) -> Result<&mut Node> {
        let (index, root) = (self.workers.len(), self.root.path());
        let place = Place::claim(self.network.as_mut())?;
        let node = Node::launch("worker", index, place, root, &self.log_flag, &self.options)?;
        Ok(self.workers.push_mut(node))
    }

    /// Starts a node that is to replace a voter, and gives the old one back. Only the new one
    /// is told of the change.
    pub fn launch_heir(&mut self, index: usize) -> Result<Node> {
        let place = Place::claim(self.network.as_mut())?;
        let (old, new) = (self.voters[index].listen().to_string(), place.address(0).to_string());
        let voters = self.log_flag.split(',').map(|voter| if voter == old { &new } else { voter });
        let (log_flag, root) = (Vec::from_iter(voters).join(","), self.root.path());
        let heir = Node::launch("heir", index, place, root, &log_flag, &self.options)?;
        Ok(std::mem::replace(&mut self.voters[index], heir))
    }

    /// Gives later nodes and commands the present voters.
    pub fn list_present_voters(&mut self) {
        self.log_flag =
            Vec::from_iter(self.voters.iter().map(|it| it.listen().to_string())).join(",");
    }

    /// `weir SUBCOMMAND --log A,B,C`, ready for more arguments.
    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.options.binary);
        command.args([subcommand, "--log", &self.log_flag]);
        self.options.secure(&mut command);
        command
    }

    /// Waits until a new cluster has left the first format, in which it begins.
    pub fn await_newest_format(&self) -> Result<()> {
        wait_for("the newest format", || {
            ensure!(self.status()?["cluster"]["format"] != 2);
            Ok(())
        })
    }

    /// What `weir status --json` prints.
    pub fn status(&self) -> Result<serde_json::Value> {
        let output = self.command("status").arg("--json").output()?;
        serde_json::from_slice(&output.stdout)
            .with_context(|| format!("weir status: {}", String::from_utf8_lossy(&output.stderr)))
    }

    /// Waits until every member is up and caught up, and every shard is fully replicated.
    pub fn wait_healthy(&self) -> Result<()> {
        self.workers.iter().try_for_each(Node::wait_ready)?;
        wait_for("the cluster to be healthy", || {
            let status = self.status()?;
            ensure!(status["healthy"] == true, "{status}");
            Ok(())
        })
    }

    /// Waits until every voter, having restarted, says that it needs only the `absent` worker. Then forces most to go on.
    pub fn force_past(&self, absent: &Node) -> Result<()> {
        self.await_obstacle(&format!("1 silent: {}", absent.listen()))?;
        self.force_most_voters()
    }

    /// Waits until every voter says that the last writes may be on no folder.
    pub fn await_doubt_of_last_writes(&self) -> Result<()> {
        self.await_obstacle("the last writes may be on no folder")
    }

    fn await_obstacle(&self, obstacle: &str) -> Result<()> {
        wait_for(&format!("every voter to say `{obstacle}`"), || {
            let status = self.status()?;
            let waiting = status["problems"].to_string().matches(obstacle).count();
            ensure!(waiting == self.voters.len(), "{status}");
            Ok(())
        })
    }

    /// Runs `weir force-recovery` on a majority of the voters.
    pub fn force_most_voters(&self) -> Result<()> {
        for voter in &self.voters[..=self.voters.len() / 2] {
            let output = self.command("force-recovery").arg(voter.listen().to_string()).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
        Ok(())
    }

    /// Waits for a leader, and gives its index in `voters`.
    pub fn leader(&self) -> Result<usize> {
        wait_for("a leader", || {
            let status = self.status()?;
            let leads = |voter: &Node| status["leader"] == voter.listen().to_string();
            self.voters.iter().position(leads).with_context(|| status.to_string())
        })
    }

    /// The sum of the metrics of the workers that are running.
    pub fn metrics(&self) -> Result<Metrics> {
        Metrics::scrape(self.workers.iter().filter(|node| node.pid().is_some()).map(Node::http))
    }

    /// Fails if a node has exited without being killed or stopped.
    pub fn check_alive(&mut self) -> Result<()> {
        for node in self.voters.iter_mut().chain(&mut self.workers) {
            if let Some(status) = node.exit_status() {
                bail!("{} exited by itself: {status}", node.name());
            }
        }
        Ok(())
    }

    /// Prints the end of every node's log.
    pub fn print_logs(&self) {
        for node in self.voters.iter().chain(&self.workers) {
            let log = node.log();
            let lines: Vec<_> = log.lines().collect();
            let end = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
            eprintln!("---- {} at {} ----\n{}", node.name(), node.listen(), end.join("\n"));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            return self.print_logs();
        }
        // A node goes on after such a panic, and its client may have expected an error anyway.
        for log in self.voters.iter().chain(&self.workers).map(Node::log) {
            if let Some((before, _)) = log.split_once("the panic was contained") {
                panic!("a node {}", &before[before.rfind("panicked").unwrap_or_default()..]);
            }
        }
    }
}

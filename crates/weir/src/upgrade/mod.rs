//! `weir upgrade`: converts the folders of release 0.1, which no later one can read.
//!
//! The old binary runs the cluster on copies of its folders, and backs it up. This one restores that into new
//! folders, beside the old. Clients can reach neither. Only then does each folder's new data take the place of its old.
//!
//! One worker's [`coordinator`] decides the stage, and each node's [`member`] follows. For a `weir up` folder all of
//! those are in this process, and otherwise there is a process for each node. Any may be killed, and run again.

mod coordinator;
mod files;
mod member;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::Instant;
use weir_net::{Address, Endpoint};

use self::coordinator::Coordinator;
pub use self::files::{adopt, ensure_current};
use self::member::{Link, Member};
use crate::admin::Voters;
use crate::folder::Folder;
use crate::node::Node;
use crate::output::{err, out};
use crate::resources::Limits;
use crate::up::Layout;

const POLL: Duration = Duration::from_millis(100);
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Upgrade {
    /// The `weir` that wrote the folders.
    #[arg(long, value_name = "PATH")]
    old_binary: PathBuf,
    /// The folder of a cluster that `weir up` made.
    #[arg(long, default_value = "weir-data", conflicts_with = "via")]
    dir: PathBuf,
    #[command(flatten)]
    limits: Limits,
    /// With `node`: a free port of the worker that coordinates. It is the same for every node.
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::from_str)]
    #[arg(conflicts_with = "Limits")]
    via: Option<Address>,
    /// Only for the worker that coordinates: how many workers the cluster has.
    #[arg(long, value_name = "N", requires = "via")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    workers: Option<u32>,
    #[command(subcommand)]
    only: Option<Only>,
}

#[derive(clap::Subcommand)]
enum Only {
    /// Converts one node of a cluster. Stop them all, and run this for each, with its flags for `weir node`.
    Node(Box<Node>),
}

impl Upgrade {
    pub async fn run(mut self) -> Result<()> {
        let version = std::process::Command::new(&self.old_binary).arg("--version").output();
        version
            .with_context(|| format!("cannot run --old-binary {}", self.old_binary.display()))?;
        // The copies hold the rows and the passwords' verifiers.
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        match (self.only.take(), &self.via) {
            (Some(Only::Node(node)), Some(via)) => self.convert_node(*node, via).await?,
            (None, None) => self.convert_local_cluster().await?,
            _ => anyhow::bail!("--via and `node` go together"),
        }
        out!(
            "The data is in this release's format. Any old data is in {}, in each node's folder",
            files::KEPT
        )
    }

    async fn convert_local_cluster(&self) -> Result<()> {
        let layout = Layout::saved(&self.dir)?.with_context(|| {
            let dir = self.dir.display();
            format!("`weir up` did not make {dir}. For one node's folder, see `weir upgrade node --help`")
        })?;
        let folder = Folder::lock(&self.dir)?;
        let members = layout.members().map(|place| {
            let node = Node {
                dir: folder.join(&place.name),
                listen: place.listen.to_string().into(),
                sql: place.sql.to_string().into(),
                http: place.http.to_string().into(),
                voters: Voters { log: layout.voters(), security: Default::default() },
                advertise: None,
                zone: crate::node::DEFAULT_ZONE.to_owned(),
                max_connections: weir_postgres::MAX_CONNECTIONS,
                limits: self.limits,
            };
            Member::prepare(node, &self.old_binary)
        });
        let mut members = members.collect::<Result<Vec<_>>>()?;
        let first_worker = usize::from(layout.log_nodes);
        let url = members[first_worker].open_sql()?;
        let coordinator = Coordinator::new(&members[first_worker], url, layout.workers.into())?;
        let link = Link::Local(coordinator.board());
        let following = try_join_all(members.iter().map(|member| member.follow(&link)));
        tokio::try_join!(coordinator.run(), following).map(drop)
    }

    async fn convert_node(&self, node: Node, via: &Address) -> Result<()> {
        node.voters.security.check("--via", std::slice::from_ref(via))?;
        node.voters.security.check("--listen", std::slice::from_ref(&node.listen))?;
        ensure!(node.dir.is_dir(), "there is no folder {}", node.dir.display());
        let host = node.voters.security.host()?;
        let mut member = Member::prepare(node, &self.old_binary)?;
        let Some(workers) = self.workers else {
            return member.follow(&Link::Remote(Endpoint::client(host), via.clone())).await;
        };
        let url = member.open_sql()?;
        let coordinator = Coordinator::new(&member, url, workers)?;
        let listen = with_port(&member.node.listen, split(via).1);
        let endpoint = Endpoint::bind(host, &listen, via.clone()).await;
        let endpoint = endpoint.with_context(|| format!("cannot bind {listen}, for --via"))?;
        let (board, link) = (coordinator.board(), Link::Local(coordinator.board()));
        endpoint.serve(move |report| std::future::ready(board.hear(report)));
        tokio::try_join!(coordinator.run(), member.follow(&link)).map(drop)
    }
}

/// The host and the port.
fn split(address: &Address) -> (&str, &str) {
    address.as_str().rsplit_once(':').expect("an address has a port")
}

fn with_port(address: &Address, port: impl std::fmt::Display) -> Address {
    format!("{}:{port}", split(address).0).into()
}

/// A command for one of the two binaries, with the flags that name `node`'s cluster.
fn command(binary: &Path, verb: &str, node: &Node) -> tokio::process::Command {
    let mut command = tokio::process::Command::new(binary);
    let log = node.voters.log.iter().map(|voter| format!("--log={voter}"));
    command.arg(verb).args(log).args(node.voters.security.flags()).kill_on_drop(true);
    command
}

/// A wait without a limit, which says now and then what is in the way.
struct Wait {
    explained: Instant,
}

impl Wait {
    fn new() -> Wait {
        Wait { explained: Instant::now() }
    }

    async fn pause(&mut self, obstacle: impl std::fmt::Display) {
        if self.explained.elapsed() >= EXPLAIN_EVERY {
            err!("waiting: {obstacle}");
            self.explained = Instant::now();
        }
        tokio::time::sleep(POLL).await;
    }
}

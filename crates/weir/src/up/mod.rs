//! `weir up`: a whole cluster on loopback, each node its own process.
//!
//! `cluster.json` is removed at the start, and appears, whole, once SQL is served. No node outlives
//! `up`: it stops them when asked to, and they exit by themselves if it is killed.

mod follow;
mod layout;
mod process;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryFutureExt;
use serde_json::json;
use weir_log::FolderMark;

use self::follow::Follow;
pub use self::layout::Layout;
use self::layout::Shape;
use self::process::Process;
pub use self::process::last_words;
use crate::admin::Voters;
use crate::folder::Folder;
use crate::hangup::Hangups;
use crate::output::{err, out};
use crate::resources::Limits;
use crate::security::Security;

const CLUSTER_FILE: &str = "cluster.json";
const POLL: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Up {
    /// The cluster's folder.
    #[arg(long, default_value = "weir-data")]
    dir: PathBuf,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    limits: Limits,
    #[command(flatten)]
    follow: Follow,
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let stop = crate::stop_requested()?;
        Hangups::catch()?.on_each(|| err!("SIGHUP: the cluster goes on. SIGTERM stops it"))?;
        self.limits.memory()?;
        self.follow.upstream()?;
        let folder = Folder::lock(&self.dir)?;
        for member in Layout::saved(&self.dir)?.iter().flat_map(Layout::members) {
            crate::upgrade::ensure_current(&folder.join(&member.name))?;
        }
        let layout = Layout::resolve(&self.shape, &folder)?;
        adopt_copy(&layout, &folder)?;
        let _ = std::fs::remove_file(folder.join(CLUSTER_FILE));
        let start = |member| Process::start(member, &layout, &folder, &self.limits);
        let mut nodes = layout.members().map(start).collect::<Result<Vec<_>>>()?;
        tokio::select! {
            Err(failure) = supervise(&mut nodes, &layout, &folder, &self.follow) => {
                process::stop(&mut nodes, |_| None).await;
                Err(failure)
            }
            () = stop => {
                // Those that were started again by hand belong to this cluster too.
                process::stop(&mut nodes, |node| Folder::holder(&node.dir)).await;
                Ok(())
            }
        }
    }
}

/// A copy of the whole folder has every worker of its cluster, so its voters need not wait for later ones.
fn adopt_copy(layout: &Layout, folder: &Folder) -> Result<()> {
    let marked = Vec::from_iter(layout.members().map(|member| {
        folder.join(&member.name).join(if member.is_worker { "" } else { crate::node::LOG_FOLDER })
    }));
    if !marked.iter().any(|it| it.exists() && FolderMark::is_original(it)) {
        marked.iter().try_for_each(|it| FolderMark::vouch_for(it))?;
    }
    Ok(())
}

/// Announces the cluster once it serves, and then each node that dies. Returns only a failure to start.
async fn supervise(
    nodes: &mut [Process],
    layout: &Layout,
    folder: &Folder,
    follow: &Follow,
) -> Result<()> {
    let first = layout.members().find(|member| member.is_worker).expect("there is a worker");
    let (port, http) = (first.sql.port(), first.http);
    tokio::select! {
        outcome = serving(layout).and_then(|()| follow.start(port, folder)) => outcome?,
        (node, status) = next_exit(nodes) => {
            bail!("{} could not start ({status}):\n{}", node.member.name, last_words(&node.log))
        }
    }
    let listing = json!({ "nodes": nodes.iter().map(Process::to_json).collect::<Vec<_>>() });
    folder.write(CLUSTER_FILE, format!("{listing:#}\n").as_bytes())?;
    out!("ready: psql -h 127.0.0.1 -p {port} -U weir weir   (dashboard at http://{http}/)")?;
    loop {
        let (node, status) = next_exit(nodes).await;
        err!("{} has exited ({status}); see {}", node.member.name, node.log.display());
    }
}

async fn serving(layout: &Layout) -> Result<()> {
    let voters = Voters { log: layout.voters(), security: Security::default() };
    let client = voters.client()?;
    client.init(layout.workers.into()).await?;
    client.explaining(ready(layout)).await
}

async fn ready(layout: &Layout) -> Result<()> {
    for member in layout.members() {
        let url = format!("http://{}/ready", member.http);
        let ask = move || {
            let request = ureq::get(&url).config().proxy(None);
            request.timeout_global(Some(Duration::from_secs(1))).build().call().is_ok()
        };
        while !tokio::task::spawn_blocking(ask.clone()).await? {
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(())
}

async fn next_exit(nodes: &mut [Process]) -> (&Process, std::process::ExitStatus) {
    loop {
        let exited = nodes.iter_mut().enumerate().find_map(|(at, node)| Some((at, node.reap()?)));
        if let Some((at, status)) = exited {
            return (&nodes[at], status);
        }
        tokio::time::sleep(POLL).await;
    }
}

//! One node's part in an upgrade: it runs the binary that the coordinator's stage calls for, and then converts its folder.

use std::fs::File;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Child;
use tokio::time::{sleep, timeout};
use weir_net::{Address, Endpoint};

use super::coordinator::{Board, Report, Stage};
use super::files::Files;
use super::{POLL, Wait, command, with_port};
use crate::node::{EXIT_WITH_STDIN, Node};

/// Where no client or load balancer will look.
const HIDDEN: &str = "127.0.0.1:0";
const OUTPUT: &str = "node.log";
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a member that knows the outcome tries to say so. The coordinator may have heard that before, and ended.
const FAREWELL_WAIT: Duration = Duration::from_secs(5);

/// The way to the coordinator.
pub enum Link {
    Local(Arc<Board>),
    Remote(Endpoint, Address),
}

impl Link {
    /// Waits until the coordinator answers. It fails if that will not have this member.
    async fn tell(&self, report: Report) -> Result<Stage> {
        let mut wait = Wait::new();
        let answer = match self {
            Link::Local(board) => board.hear(report),
            Link::Remote(endpoint, via) => loop {
                match endpoint.call(via, report.clone(), CALL_TIMEOUT).await {
                    Ok(answer) => break answer,
                    Err(error) => {
                        wait.pause(format!("no coordinator answers at {via}: {error}")).await
                    }
                }
            },
        };
        answer.map_err(anyhow::Error::msg)
    }
}

pub struct Member<'a> {
    pub node: Node,
    pub address: Address,
    pub files: Files,
    pub old_binary: &'a Path,
    sql: Address,
}

impl<'a> Member<'a> {
    pub fn prepare(node: Node, old_binary: &'a Path) -> Result<Self> {
        node.limits.memory()?;
        let (address, files) = (node.address()?, Files::prepare(&node.dir)?);
        Ok(Member { node, address, files, old_binary, sql: HIDDEN.into() })
    }

    /// Has its nodes serve SQL at a port that only this process knows, and gives the URL.
    pub fn open_sql(&mut self) -> Result<String> {
        let is_voter = self.node.voters.log.contains(&self.address);
        ensure!(!is_voter, "--workers is for one of the workers, and {} is a voter", self.address);
        // A certificate is good only for the node's own name.
        let (listen, name) = match self.node.voters.security.certs() {
            Some(_) => (self.node.listen.clone(), self.address.clone()),
            None => (HIDDEN.into(), HIDDEN.into()),
        };
        let port =
            std::net::TcpListener::bind(with_port(&listen, 0).as_str())?.local_addr()?.port();
        self.sql = with_port(&listen, port);
        Ok(format!("postgresql://weir@{}/weir", with_port(&name, port)))
    }

    /// Returns once the folder is converted.
    pub async fn follow(&self, link: &Link) -> Result<()> {
        let dir = self.node.dir.display();
        if !self.files.is_decided() {
            let attempt = self.take_part(link).await?;
            self.files.decide(attempt).with_context(|| format!("cannot convert {dir}"))?;
        }
        let farewell = link.tell(Report::Decided(self.address.clone()));
        if let Ok(answer) = timeout(FAREWELL_WAIT, farewell).await {
            answer?;
        }
        self.files.switch().with_context(|| format!("cannot convert {dir}"))
    }

    /// Runs a node for each stage, and gives the attempt that has succeeded.
    async fn take_part(&self, link: &Link) -> Result<u64> {
        let report = Report::Present(self.address.clone(), self.files.source.clone());
        let (mut stage, mut child) = (Stage::Gathering, None::<Child>);
        loop {
            let wanted = link.tell(report.clone()).await?;
            if wanted != stage {
                if let Some(child) = &mut child {
                    child.kill().await?;
                }
                stage = wanted;
                child = match stage {
                    Stage::Gathering => None,
                    Stage::Exporting => Some(self.start(self.old_binary, &self.files.old())?),
                    Stage::Loading(attempt) => {
                        Some(self.start(&std::env::current_exe()?, &self.files.attempt(attempt)?)?)
                    }
                    Stage::Done(attempt) => return Ok(attempt),
                };
            } else if let Some(child) = &mut child
                && let Some(status) = child.try_wait()?
            {
                let words = crate::up::last_words(&self.files.scratch(OUTPUT));
                bail!(
                    "the node at {} has exited ({status}), and its old data is as it was:\n{words}",
                    self.address
                );
            }
            sleep(POLL).await;
        }
    }

    /// Starts a node with this one's identity, which ends with this process. It takes only flags that 0.1 has.
    fn start(&self, binary: &Path, dir: &Path) -> Result<Child> {
        let Node { listen, zone, limits, .. } = &self.node;
        let output = File::options().create(true).append(true).open(self.files.scratch(OUTPUT))?;
        command(binary, "node", &self.node)
            .arg("--dir")
            .arg(dir)
            .args(["--listen", listen.as_str(), "--advertise", self.address.as_str()])
            .args(["--sql", self.sql.as_str(), "--http", HIDDEN, "--zone", zone])
            .args(limits.memory.map(|size| format!("--memory={}", size.as_u64())))
            .args(limits.threads.map(|threads| format!("--threads={threads}")))
            .env(EXIT_WITH_STDIN, "1")
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("cannot run {}", binary.display()))
    }
}

//! The `weir node` processes that `up` starts.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::GIB;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use weir_worker::{DRAIN_GRACE, DRAIN_SETTLING};

use super::POLL;
use super::layout::{Layout, Member};
use crate::folder::Folder;
use crate::node::EXIT_WITH_STDIN;
use crate::resources::Limits;

/// How long nodes have to stop, once the workers have drained their sessions, before they are killed.
const GRACE: Duration = Duration::from_secs(4);

pub struct Process {
    pub member: Member,
    pub dir: PathBuf,
    pub log: PathBuf,
    command: Vec<String>,
    child: Child,
    running: bool,
}

impl Process {
    pub fn start(
        member: Member,
        layout: &Layout,
        folder: &Folder,
        limits: &Limits,
    ) -> Result<Self> {
        let (dir, log) = (folder.join(&member.name), folder.join(&format!("{}.log", member.name)));
        let voters: Vec<_> = layout.voters().iter().map(ToString::to_string).collect();
        let mut command = vec![std::env::current_exe()?.display().to_string(), "node".to_owned()];
        let mut flag = |name: &str, value: String| command.extend([name.to_owned(), value]);
        flag("--dir", dir.to_str().context("--dir is not valid UTF-8")?.to_owned());
        flag("--listen", member.listen.to_string());
        flag("--sql", member.sql.to_string());
        flag("--http", member.http.to_string());
        flag("--log", voters.join(","));
        flag("--threads", limits.threads(layout.workers.into()).to_string());
        let nodes = voters.len() as u64 + u64::from(layout.workers);
        flag("--memory", limits.total(GIB, nodes).to_string());
        if let Some(size) = limits.view_memory {
            flag("--view-memory", size.as_u64().to_string());
        }

        let output = File::options().create(true).append(true).open(&log)?;
        let child = Command::new(&command[0])
            .args(&command[1..])
            .env(EXIT_WITH_STDIN, "1")
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("cannot start {}", member.name))?;
        Ok(Process { member, dir, log, command, child, running: true })
    }

    /// Its entry in `cluster.json`.
    pub fn to_json(&self) -> serde_json::Value {
        let Member { is_worker, listen, sql, http, .. } = self.member;
        json!({
            "role": if is_worker { "worker" } else { "log" },
            "pid": self.child.id(),
            "listen": listen,
            "sql": sql,
            "http": http,
            "dir": self.dir,
            "command": self.command,
        })
    }

    /// How it exited, the first time that this is called after it has.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.try_wait().ok()??;
        std::mem::replace(&mut self.running, false).then_some(status)
    }
}

/// The end of a node's log.
pub fn last_words(log: &Path) -> String {
    let log = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

/// Stops the nodes, or for one that has exited its `successor`, and returns when they are gone.
pub async fn stop(nodes: &mut [Process], successor: impl Fn(&Process) -> Option<u32>) {
    let workers = nodes.iter().filter(|node| node.member.is_worker);
    let sql_ports = Vec::from_iter(workers.map(|node| node.member.sql));
    let mut signal_all = |signal, voters_too| {
        let mut any = false;
        for node in nodes.iter_mut().filter(|node| voters_too || node.member.is_worker) {
            node.reap();
            let pid = if node.running { Some(node.child.id()) } else { successor(node) };
            let pid = pid.and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
            any |= pid.is_some_and(|pid| kill_process(pid, signal).is_ok());
        }
        any
    };
    signal_all(Signal::TERM, false);
    // A node that was paused has to run in order to stop.
    signal_all(Signal::CONT, true);
    // The workers' last commits need the log. Each closes its SQL port when those are over.
    let drained = async {
        for port in sql_ports {
            while TcpStream::connect(port).await.is_ok() {
                tokio::time::sleep(POLL).await;
            }
        }
    };
    let _ = timeout(DRAIN_GRACE + DRAIN_SETTLING, drained).await;
    let deadline = Instant::now() + GRACE;
    signal_all(Signal::TERM, true);
    while signal_all(if Instant::now() < deadline { Signal::CONT } else { Signal::KILL }, true) {
        tokio::time::sleep(POLL).await;
    }
}

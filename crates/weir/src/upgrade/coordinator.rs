//! Takes an upgrade through its stages, and tells every member which one it is in.
//!
//! No write can be missed. The backup begins only once every node's folder is locked by a member, so no client has a
//! worker to write through. A member whose old data has changed since then is turned away.
//!
//! The one thing that it records is that an attempt has succeeded. Until then, each run begins a new attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_net::{Address, Host, Request};

use super::files::{self, KEPT};
use super::member::Member;
use super::{POLL, Wait, command};
use crate::client::{Gateway, explain};
use crate::output::{err, out};

/// In the coordinator's folder, from an attempt's success until every member knows of it.
const OUTCOME: &str = "upgrade.json";
/// A cluster that has just recovered can still refuse a read, or lose a snapshot.
const BACKUP_ATTEMPTS: u32 = 5;
const BACKUP_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// Not every member is here yet, and none runs a node.
    #[default]
    Gathering,
    /// Each runs the old binary, on a copy of its folder.
    Exporting,
    /// Each runs the new binary, on the folder of this attempt.
    Loading(u64),
    /// That attempt's folders have everything.
    Done(u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Report {
    /// This member has locked its folder, whose old data has this fingerprint.
    Present(Address, String),
    /// This member needs the coordinator no more.
    Decided(Address),
}

impl Request for Report {
    const METHOD: &'static str = "upgrade.report";
    const ANY_NODE: bool = true;
    type Reply = Result<Stage, String>;
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    stage: Stage,
    /// The members that have yet to learn the outcome, with their fingerprints.
    members: BTreeMap<Address, String>,
}

/// What the coordinator shares with those who answer its members.
pub struct Board {
    state: Mutex<State>,
    outcome: PathBuf,
}

impl Board {
    pub fn hear(&self, report: Report) -> Result<Stage, String> {
        self.answer(report).map_err(|error| format!("{error:#}"))
    }

    fn answer(&self, report: Report) -> Result<Stage> {
        let mut state = self.state();
        match (report, state.stage) {
            (Report::Present(member, source), Stage::Gathering) => {
                state.members.insert(member, source);
            }
            (Report::Present(member, source), _) => ensure!(
                state.members.get(&member) == Some(&source),
                "the upgrade has begun without {member}, or its folder has been used since. Stop the \
                 coordinator, remove its {OUTCOME} if it has one, and run this again everywhere"
            ),
            (Report::Decided(member), Stage::Done(_)) => {
                state.members.remove(&member);
                self.record(&state)?;
            }
            (Report::Decided(member), _) => bail!(
                "the folder of {member} is in the new format, unlike the coordinator's. Put back what \
                 it has in {KEPT}, or else empty it"
            ),
        }
        Ok(state.stage)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    fn record(&self, state: &State) -> Result<()> {
        crate::folder::write_whole(&self.outcome, &serde_json::to_vec(state)?)
    }
}

pub struct Coordinator<'a> {
    own: &'a Member<'a>,
    /// Where that member's node serves SQL.
    url: String,
    workers: u32,
    board: Arc<Board>,
}

impl<'a> Coordinator<'a> {
    pub fn new(own: &'a Member<'a>, url: String, workers: u32) -> Result<Self> {
        let outcome = own.files.folder.join(OUTCOME);
        let mut state = State::default();
        if outcome.exists() {
            let recorded = serde_json::from_slice(&std::fs::read(&outcome)?);
            state = recorded.with_context(|| format!("{} is damaged", outcome.display()))?;
        } else if own.files.is_decided() {
            state.stage = Stage::Done(0);
        }
        // The old cluster has been run again since that attempt, and may have taken writes.
        if !own.files.is_decided() && state.members.get(&own.address) != Some(&own.files.source) {
            state = State::default();
        }
        Ok(Self { own, url, workers, board: Arc::new(Board { state: state.into(), outcome }) })
    }

    pub fn board(&self) -> Arc<Board> {
        self.board.clone()
    }

    /// Returns once every member knows that the upgrade has succeeded.
    pub async fn run(&self) -> Result<()> {
        if self.board.state().stage == Stage::Gathering {
            self.attempt().await.context("nothing was converted, and the old data is as it was")?;
        }
        let mut wait = Wait::new();
        while let Some(member) = self.members().first() {
            wait.pause(format!("{member} has yet to hear the outcome: run `weir upgrade` there"))
                .await;
        }
        // The last member's reply is on its way.
        sleep(POLL).await;
        if self.board.outcome.exists() {
            std::fs::remove_file(&self.board.outcome)?;
        }
        Ok(())
    }

    async fn attempt(&self) -> Result<()> {
        let (backup, attempt) = (self.own.files.scratch("backup"), Host::real().random());
        let workers = self.gather().await?;
        out!("Starting the old binary on copies of the folders")?;
        self.board.state().stage = Stage::Exporting;
        let mut wait = Wait::new();
        while let Err(obstacle) = self.check_old_cluster(&workers).await {
            wait.pause(format!("{obstacle:#}")).await;
        }
        self.export(&backup).await?;

        out!("Starting the new binary on new folders")?;
        self.board.state().stage = Stage::Loading(attempt);
        let voters = self.own.node.voters.client()?;
        voters.init(self.workers).await?;
        self.transfer(&std::env::current_exe()?, "restore", &backup).await?;
        out!("Waiting until every replica is on disk")?;
        voters.until_durable().await?;

        let done = State { stage: Stage::Done(attempt), ..self.board.state().clone() };
        self.board.record(&done)?;
        *self.board.state() = done;
        Ok(())
    }

    fn members(&self) -> BTreeSet<Address> {
        self.board.state().members.keys().cloned().collect()
    }

    /// Waits for every member, and gives the workers.
    async fn gather(&self) -> Result<BTreeSet<Address>> {
        let (mut wait, wanted) = (Wait::new(), self.workers as usize);
        loop {
            let mut workers = self.members();
            let voters = self.own.node.voters.log.iter().filter(|voter| !workers.remove(voter));
            let mut absent = Vec::from_iter(voters.map(|voter| format!("voter {voter}")));
            ensure!(
                workers.len() <= wanted,
                "--workers is {wanted}, but these are here: {workers:?}"
            );
            if workers.len() < wanted {
                absent.push(format!("{} of the workers", wanted - workers.len()));
            }
            if absent.is_empty() {
                return Ok(workers);
            }
            wait.pause(format!("`weir upgrade` is not running for {}", absent.join(", "))).await;
        }
    }

    /// Fails unless the old cluster is served by just these `workers`, and has ended the migrations that it was stopped in.
    async fn check_old_cluster(&self, workers: &BTreeSet<Address>) -> Result<()> {
        let Member { node, old_binary, .. } = self.own;
        let said = command(old_binary, "status", node).arg("--json").output().await?;
        let status: serde_json::Value = serde_json::from_slice(&said.stdout)
            .with_context(|| String::from_utf8_lossy(&said.stderr).into_owned())?;
        let all = status["cluster"]["workers"].as_array().into_iter().flatten();
        let up = all.filter(|it| it["up"] == true).filter_map(|it| it["address"].as_str());
        let up = BTreeSet::from_iter(up.map(Address::from));
        if let Some(stray) = up.difference(workers).next() {
            bail!("worker {stray} is running outside the upgrade: stop it");
        }
        ensure!(up == *workers, "the old cluster is starting: {}", status["problems"]);
        let client = Gateway::new(&self.url, node.voters.security.certs())?.connect().await?;
        client.batch_execute("SET weir.consistency = 'strict'").await.map_err(explain)?;
        let running = client.query("SELECT id FROM pg_catalog.weir_migrations", &[]).await;
        ensure!(running.map_err(explain)?.is_empty(), "the old cluster is finishing a migration");
        Ok(())
    }

    async fn export(&self, backup: &Path) -> Result<()> {
        let mut attempts = 1..BACKUP_ATTEMPTS;
        loop {
            files::remove(backup)?;
            match self.transfer(self.own.old_binary, "backup", backup).await {
                Err(error) if attempts.next().is_some() => err!("{error:#}; trying again"),
                outcome => return outcome,
            }
            sleep(BACKUP_PAUSE).await;
        }
    }

    /// Runs `weir backup` or `weir restore`. If this process is killed, that ends with its node.
    async fn transfer(&self, binary: &Path, verb: &str, backup: &Path) -> Result<()> {
        let mut command = tokio::process::Command::new(binary);
        command.arg(verb).arg(backup).args(["--url", &self.url]).kill_on_drop(true);
        if let Some(certs) = self.own.node.voters.security.certs() {
            command.arg("--certs").arg(certs);
        }
        let status = command.status().await?;
        ensure!(status.success(), "the {verb} failed ({status})");
        Ok(())
    }
}

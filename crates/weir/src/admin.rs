//! `weir init`, `status`, `drain`, `forget`, `replace-voter` and `force-recovery`: short-lived clients of the
//! voters. Each is safe to run again.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::timeout;
use weir_log::{LogStatus, VoterRole};
use weir_net::{Address, Endpoint};

use crate::output::{err, out};
use crate::security::{Security, expiry_warnings};

const POLL: Duration = Duration::from_millis(50);
const SETTLING: Duration = Duration::from_secs(3);
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);

/// The flags that say which cluster is meant.
#[derive(clap::Args)]
pub struct Voters {
    /// The addresses of all the voters.
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', required = true)]
    #[arg(value_parser = Address::from_str)]
    pub log: Vec<Address>,
    #[command(flatten)]
    pub security: Security,
}

impl Voters {
    pub fn all(&self) -> Result<&[Address]> {
        for (index, voter) in self.log.iter().enumerate() {
            ensure!(!self.log[..index].contains(voter), "--log names {voter} twice");
        }
        Ok(&self.log)
    }

    pub fn client(&self) -> Result<Client<'_>> {
        self.security.check("--log", &self.log)?;
        Ok(Client { endpoint: Endpoint::client(self.security.host()?), voters: self.all()? })
    }
}

pub struct Client<'a> {
    endpoint: Endpoint,
    voters: &'a [Address],
}

impl Client<'_> {
    /// Creates the cluster unless it exists, and waits until so many workers serve.
    pub async fn init(&self, workers: u32) -> Result<()> {
        let serving = |status: &LogStatus| {
            let placed = status.cluster.iter().filter(|cluster| cluster.shards > 0);
            let members = placed.flat_map(|cluster| &cluster.workers);
            members.filter(|worker| worker.up).count() >= workers as usize
        };
        self.explaining(async {
            weir_log::init(&self.endpoint, self.voters, workers).await?;
            self.until(serving).await?;
            // The last reports of a new cluster are on their way. An old one may have a member down.
            timeout(SETTLING, self.until(|status| status.healthy)).await.unwrap_or(Ok(()))
        })
        .await
    }

    /// Waits until the cluster is healthy, and every worker has flushed all that has been committed so far.
    pub async fn until_durable(&self) -> Result<()> {
        let committed = std::cell::OnceCell::new();
        let is_durable = |status: &LogStatus| {
            status.cluster.as_ref().is_some_and(|cluster| {
                let committed = *committed.get_or_init(|| cluster.position);
                status.healthy && cluster.workers.iter().all(|worker| worker.durable >= committed)
            })
        };
        self.explaining(self.until(is_durable)).await
    }

    async fn status(&self) -> LogStatus {
        weir_log::status(&self.endpoint, self.voters).await
    }

    async fn until(&self, condition: impl Fn(&LogStatus) -> bool) -> Result<()> {
        while !condition(&self.status().await) {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// Waits for `work` as long as it takes, saying now and then what is in the way.
    pub async fn explaining(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let explain = async {
            loop {
                tokio::time::sleep(EXPLAIN_EVERY).await;
                let LogStatus { mut problems, cluster, .. } = self.status().await;
                let moving = cluster.map(|cluster| cluster.moving_shards).filter(|n| *n > 0);
                problems.extend(moving.map(|shards| format!("{shards} shards are moving")));
                if !problems.is_empty() {
                    err!("waiting: {}", problems.join("; "));
                }
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = explain => never,
        }
    }
}

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    voters: Voters,
    /// How many workers to wait for. The shards are first spread over these.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
}

impl Init {
    pub async fn run(self) -> Result<()> {
        self.voters.client()?.init(self.workers).await?;
        out!("the cluster is serving")?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    voters: Voters,
    /// Prints JSON, in which "healthy" is true only if every member is up and caught up, every shard
    /// is fully replicated, no disk is full, the workers reach each other, and followed tables can be read.
    #[arg(long)]
    json: bool,
    /// Leaves subscriptions out of the verdict, as a rolling restart should.
    #[arg(long)]
    nodes: bool,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let client = self.voters.client()?;
        let mut status = client.status().await;
        if let Some(cluster) = &mut status.cluster {
            let voters =
                status.voters.iter().filter(|it| it.role != VoterRole::Down).map(|it| &it.address);
            let workers = cluster.workers.iter().filter(|it| it.up).map(|it| &it.address);
            let nodes = voters.chain(workers).cloned().collect();
            cluster.warnings.extend(expiry_warnings(client.endpoint.host(), nodes).await);
        }
        let status = if self.nodes { status } else { status.with_subscriptions() };
        match self.json {
            true => out!("{}", serde_json::to_string_pretty(&status)?)?,
            false => out!("{}", Overview(&status).to_string().trim_end())?,
        }
        // Whoever asks for JSON reads the verdict there, and may take failure to mean no answer.
        ensure!(self.json || status.healthy, "the cluster is not healthy");
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ForceRecovery {
    #[command(flatten)]
    voters: Voters,
    /// The voter that `weir status` shows as recovering.
    #[arg(value_name = "HOST:PORT", value_parser = Address::from_str)]
    voter: Address,
}

impl ForceRecovery {
    pub async fn run(self) -> Result<()> {
        let client = self.voters.client()?;
        ensure!(client.voters.contains(&self.voter), "--log does not name {}", self.voter);
        let stakes = weir_log::force_recovery(&client.endpoint, &self.voter).await?;
        out!("{} will go ahead with the nodes that answer.\n{stakes}", self.voter)?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Forget {
    #[command(flatten)]
    voters: Voters,
    /// The worker, by the address that `weir status` shows.
    #[arg(value_name = "HOST:PORT", value_parser = Address::from_str, required_unless_present = "moved")]
    worker: Option<Address>,
    /// Says instead that every worker which has moved has stopped at its former address.
    #[arg(long, conflicts_with = "worker")]
    moved: bool,
}

impl Forget {
    pub async fn run(self) -> Result<()> {
        let client = self.voters.client()?;
        let forgotten = match self.worker {
            Some(worker) => {
                weir_log::forget(&client.endpoint, client.voters, worker.clone()).await?;
                vec![worker]
            }
            None => weir_log::forget_moved(&client.endpoint, client.voters).await?,
        };
        if forgotten.is_empty() {
            out!("Nothing waits for a former address.")?;
        }
        for worker in forgotten {
            out!("{worker} is not waited for any longer. See `weir status`")?;
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ReplaceVoter {
    #[command(flatten)]
    voters: Voters,
    /// The voter that is gone, or has been stopped for good.
    #[arg(value_name = "OLD", value_parser = Address::from_str)]
    old: Address,
    /// The address of the node that is to take its place. It must never have been a voter's.
    #[arg(value_name = "NEW", value_parser = Address::from_str)]
    new: Address,
}

impl ReplaceVoter {
    pub async fn run(self) -> Result<()> {
        let (client, Self { old, new, .. }) = (self.voters.client()?, &self);
        weir_log::replace_voter(&client.endpoint, client.voters, old.clone(), new.clone()).await?;
        let voters = client.status().await.voters;
        let voters: Vec<_> = voters.iter().map(|voter| voter.address.as_str()).collect();
        out!("{new} has the seat of {old}. Start it with --log {}", voters.join(","))?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    voters: Voters,
    /// The worker, by the address that `weir status` shows.
    #[arg(value_name = "HOST:PORT", value_parser = Address::from_str)]
    worker: Address,
    /// Go on even if too few workers are left to keep every replica.
    #[arg(long)]
    fewer_replicas: bool,
}

impl Drain {
    pub async fn run(self) -> Result<()> {
        let client = self.voters.client()?;
        let (endpoint, worker) = (&client.endpoint, self.worker.clone());
        let drain = async {
            match self.fewer_replicas {
                true => weir_log::shrink(endpoint, client.voters, worker).await,
                false => weir_log::drain(endpoint, client.voters, worker).await,
            }
        };
        let with_hint = |error: weir_types::Error| match &error.hint {
            Some(hint) => anyhow::anyhow!("{error}. {hint}"),
            None => error.into(),
        };
        client.explaining(async { drain.await.map_err(with_hint) }).await?;
        out!("{} holds no shards, and can be stopped", self.worker)?;
        Ok(())
    }
}

/// A status, for people.
struct Overview<'a>(&'a LogStatus);

impl fmt::Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Overview(status) = self;
        writeln!(f, "The cluster is {}.", if status.healthy { "healthy" } else { "not healthy" })?;
        status.problems.iter().try_for_each(|problem| writeln!(f, "  - {problem}"))?;
        if !status.advice.is_empty() {
            writeln!(f, "\nWhat to do:")?;
            status.advice.iter().try_for_each(|advice| writeln!(f, "  - {advice}"))?;
        }
        if let Some(cluster) = status.cluster.as_ref().filter(|it| !it.warnings.is_empty()) {
            writeln!(f, "\nWarnings:")?;
            cluster.warnings.iter().try_for_each(|warning| writeln!(f, "  - {warning}"))?;
        }
        writeln!(f, "\n{:<24} STATE           TERM  COMMITTED", "VOTER")?;
        for voter in &status.voters {
            let role = format!("{:?}", voter.role).to_lowercase();
            let (address, term, position) = (&voter.address, voter.term, voter.position.0);
            writeln!(f, "{address:<24} {role:<11} {term:>8} {position:>10}")?;
        }
        let Some(cluster) = &status.cluster else { return Ok(()) };
        writeln!(f, "\n{:<24} STATE     ZONE          APPLIED  SHARDS  COPYING", "WORKER")?;
        for worker in &cluster.workers {
            let state = match (worker.up, worker.draining) {
                _ if worker.cut_off => "cut off",
                (false, _) => "down",
                (true, true) => "draining",
                (true, false) => "up",
            };
            let (address, zone, applied) = (&worker.address, &worker.zone, worker.applied.0);
            let (serving, copying) = (worker.serving, worker.copying);
            writeln!(
                f,
                "{address:<24} {state:<9} {zone:<10} {applied:>10} {serving:>7} {copying:>8}"
            )?;
        }
        let (sound, wanted) = (cluster.replicas, cluster.replicas_wanted);
        let (position, moving) = (cluster.position.0, cluster.moving_shards);
        writeln!(f, "\nThe log is at position {position}, in format {}.", cluster.format)?;
        writeln!(
            f,
            "{sound} of {wanted} replicas are up and durable, and {moving} shards are to move."
        )
    }
}

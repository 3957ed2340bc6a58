//! `weir status`: what the voters and their leader say, and what is wrong.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use weir_cluster::Status;
use weir_net::{Address, CallError, Endpoint};
use weir_types::Position;

use super::advice::{Findings, advise};
use super::calls::{Answer, find_leader, inquire_of, inquire_of_present, unreachable_leader};
use super::{CALL_TIMEOUT, POLL_INTERVAL};
use crate::reach::{MEND_LINKS, broken_links};
use crate::voter::recovery::Obstacle;
use crate::voter::standing::{AskObstacle, AskPossibleLoss, Inspect, Standing};
use crate::voter::types::term;

/// A voter whose disk has taken this long over one write does not count as sound.
const STALL_REPORTED: Duration = Duration::from_secs(3);

/// The state of the whole cluster, as far as it can be found out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    /// Every voter and worker is up and caught up, every shard is fully replicated, no disk is full,
    /// and the workers reach each other.
    pub healthy: bool,
    /// All that is wrong, with voters and workers alike.
    pub problems: Vec<String>,
    /// What to do about it, most urgent first.
    pub advice: Vec<String>,
    /// The voter that a majority follows.
    pub leader: Option<Address>,
    /// The voters, in the order given.
    pub voters: Vec<VoterStatus>,
    /// The workers and shards, which only a leader knows.
    pub cluster: Option<Status>,
}

impl LogStatus {
    /// The same, with the problems of subscriptions counted too. Whoever waits to start or stop a node leaves those out.
    pub fn with_subscriptions(mut self) -> LogStatus {
        let problems = self.cluster.iter().flat_map(|it| it.subscription_problems.clone());
        let problems = Vec::from_iter(problems);
        if !problems.is_empty() {
            self.healthy = false;
            self.problems.extend(problems);
            self.advice.push(
                "Look at weir_subscriptions and weir_subscription_tables, and at the upstream. \
                 `weir status --nodes` says whether a node may be restarted meanwhile."
                    .into(),
            );
        }
        self
    }
}

/// One voter, in its own words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// Where it is.
    pub address: Address,
    /// What it is doing.
    pub role: VoterRole,
    /// Whether its log is waiting for space.
    pub disk_full: bool,
    /// Its Raft term, counted from the start of the epoch.
    pub term: u64,
    /// The last position that it knows to be committed.
    pub position: Position,
    /// The silent workers that keep it from taking part.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub awaited_workers: Vec<Address>,
}

/// What a voter is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VoterRole {
    /// It leads a majority.
    Leader,
    /// It takes part, and does not lead.
    Follower,
    /// It is up, but neither votes nor counts yet.
    Recovering,
    /// It does not answer, and yet another voter follows it.
    Unreachable,
    /// It does not answer.
    Down,
}

/// Asks the voters how things stand. This needs no leader, and says why if there is none.
pub async fn status(endpoint: &Endpoint, voters: &[Address]) -> LogStatus {
    let mut status = reported_status(endpoint, voters).await;
    if let Some(cluster) = &mut status.cluster {
        cluster.warnings.extend(possible_loss(endpoint, &status.voters).await);
    }
    // A node that is down would be named by every other.
    if status.healthy && status.voters.len() > 1 {
        status.problems = broken_links(endpoint, &status).await;
        status.healthy = status.problems.is_empty();
        status.advice.extend((!status.healthy).then(|| MEND_LINKS.to_owned()));
    }
    if status.healthy && is_about_to_be_raised(endpoint, &status).await {
        status.healthy = false;
        status
            .problems
            .push("every node has been upgraded, and the format has yet to be raised".into());
    }
    status
}

/// The warning of those `voters` that have gone on by themselves although the last writes may have been lost.
async fn possible_loss(endpoint: &Endpoint, voters: &[VoterStatus]) -> Option<String> {
    let answers = |it: &&VoterStatus| !matches!(it.role, VoterRole::Down | VoterRole::Unreachable);
    let calls = voters.iter().filter(answers).map(async |VoterStatus { address, .. }| {
        Some((endpoint.call(address, AskPossibleLoss, CALL_TIMEOUT).await.ok()??, address.as_str()))
    });
    let (times, voters): (Vec<_>, Vec<_>) = join_all(calls).await.into_iter().flatten().unzip();
    let time = jiff::Timestamp::from_microsecond(times.into_iter().min()?).unwrap_or_default();
    Some(format!(
        "acknowledged writes may be lost: most voters started on empty or copied folders when some \
         workers had crashed, and went on from the writes up to {time}; to accept that, run \
         `weir force-recovery` on {}",
        voters.join(" and ")
    ))
}

/// Whether every node can read a newer format than the cluster's. The upgrade has not ended then: some fixes begin at the raise.
async fn is_about_to_be_raised(endpoint: &Endpoint, status: &LogStatus) -> bool {
    let cluster = status.cluster.as_ref();
    let Some(cluster) = cluster.filter(|it| it.format < weir_format::Version::NEWEST.0) else {
        return false;
    };
    let workers = cluster.workers.iter().map(|it| &it.address);
    for node in status.voters.iter().map(|it| &it.address).chain(workers) {
        let newest = endpoint.call(node, weir_net::NewestFormat, CALL_TIMEOUT).await;
        if !newest.is_ok_and(|newest| newest > cluster.format) {
            return false;
        }
    }
    true
}

/// All that the voters know without trying anything.
pub(super) async fn reported_status(endpoint: &Endpoint, voters: &[Address]) -> LogStatus {
    let (voters, before) = inquire_of_present(endpoint, voters).await;
    let answering = voters.iter().zip(&before).filter(|(_, standing)| standing.is_ok());
    let led = find_leader(endpoint, answering.map(|(voter, _)| voter)).await;
    let (leader, mut cluster) = led.unzip();
    if let Some((leader, cluster)) = leader.as_ref().zip(cluster.as_mut()) {
        confirm_health(endpoint, leader, cluster).await;
    }
    let mut status = LogStatus {
        healthy: false,
        problems: Vec::new(),
        advice: Vec::new(),
        leader,
        voters: Vec::new(),
        cluster,
    };
    if status.leader.is_none() && is_of_later_format(endpoint, &voters, &before).await {
        status.problems.push("this command cannot read the cluster's format".into());
        status.advice.push("Run the `weir status` of the cluster's own release.".into());
        return status;
    }
    // Nor may voters that are too old to answer be taken for lost.
    let old = voters.iter().zip(&before).filter_map(|(voter, it)| too_old("voter", voter, it));
    let problems = Vec::from_iter(old);
    if status.leader.is_none() && !problems.is_empty() {
        return LogStatus { problems, ..status };
    }
    status.problems = old_workers(endpoint, status.cluster.as_ref()).await;
    let unreachable = unreachable_leader(&voters, &before).filter(|_| status.leader.is_none());
    if status.leader.is_none() && unreachable.is_none() {
        status.problems.push("the log has no leader".into());
    }
    // A stray node is no concern of a cluster that has its workers.
    let has_strangers = status.cluster.as_ref().is_some_and(|cluster| cluster.shards == 0)
        && before.iter().flatten().any(|standing| standing.has_strangers);
    if has_strangers {
        let problem = "the voters have a new cluster, and are turning away nodes of another";
        status.problems.push(problem.into());
    }
    let voters = join_all(voters.iter().zip(before).map(async |(voter, standing)| {
        let committed = status.cluster.as_ref().map(|cluster| cluster.position);
        describe(
            voter,
            status.leader.as_ref().or(unreachable.as_ref()),
            committed,
            settle(endpoint, voter, standing, committed).await,
        )
    }));
    let (voters, problems): (Vec<_>, Vec<_>) = voters.await.into_iter().unzip();
    status.voters = voters;
    let obstacles = join_all(status.voters.iter_mut().map(|it| obstacle_of(endpoint, it))).await;
    let obstacles = obstacles.into_iter().flatten().collect();
    status.problems.extend(problems.into_iter().flatten());
    let full = status.voters.iter().filter(|voter| voter.disk_full);
    status.problems.extend(full.map(|voter| format!("voter {} has a full disk", voter.address)));
    status.problems.extend(status.cluster.iter().flat_map(|cluster| cluster.problems.clone()));
    status.healthy = status.problems.is_empty();
    status.advice = advise(&status, &Findings { has_strangers, obstacles });
    status
}

/// Asks a recovering `voter` what it waits for, and notes the workers among that.
async fn obstacle_of(endpoint: &Endpoint, voter: &mut VoterStatus) -> Option<Obstacle> {
    (voter.role == VoterRole::Recovering).then_some(())?;
    let obstacle = endpoint.call(&voter.address, AskObstacle, CALL_TIMEOUT).await.ok()??;
    voter.awaited_workers = obstacle.awaited().to_vec();
    Some(obstacle)
}

/// The leader knows only what the workers last told it, and one may have died or lost its disk
/// since. So a cluster is healthy only by reports of a position that was committed after we asked.
async fn confirm_health(endpoint: &Endpoint, leader: &Address, status: &mut Status) {
    let (asked_at, deadline) = (status.position, Instant::now() + CALL_TIMEOUT);
    while status.healthy
        && let Some(worker) = status.workers.iter().find(|worker| worker.applied <= asked_at)
    {
        if Instant::now() > deadline {
            return status.add_problem(format!("worker {} is not moving on", worker.address));
        }
        sleep(POLL_INTERVAL).await;
        match endpoint.call(leader, Inspect, CALL_TIMEOUT).await {
            Ok(Some(newer)) => *status = newer,
            _ => status.add_problem(format!("voter {leader} has just stopped leading")),
        }
    }
}

/// A leader that cannot be understood must not be taken for none, or an operator might force a recovery.
async fn is_of_later_format(endpoint: &Endpoint, voters: &[Address], answers: &[Answer]) -> bool {
    let has_replied = |answer: &Answer| answer.as_ref().err().is_none_or(CallError::is_unreadable);
    let replying = voters.iter().zip(answers).filter(|(_, answer)| has_replied(answer));
    let calls = replying.map(|(voter, _)| endpoint.call(voter, Inspect, CALL_TIMEOUT));
    join_all(calls).await.iter().any(|reply| reply.as_ref().is_err_and(CallError::is_unreadable))
}

/// The problem with a `node` whose `answer` shows that its release cannot share a cluster with this one.
fn too_old<T>(kind: &str, node: &Address, answer: &Result<T, CallError>) -> Option<String> {
    match answer {
        Err(error @ CallError::Refused(reason)) if error.is_of_old_release() => {
            Some(format!("{kind} {node} is refused: {reason}"))
        }
        _ => None,
    }
}

/// That problem for each such worker. One of those keeps the cluster from the newest format, and cannot keep up.
async fn old_workers(endpoint: &Endpoint, cluster: Option<&Status>) -> Vec<String> {
    let cluster = cluster.filter(|it| !it.healthy && it.format < weir_format::Version::NEWEST.0);
    let asked = cluster.iter().flat_map(|it| &it.workers).map(async |worker| {
        let answer = endpoint.call(&worker.address, weir_net::NewestFormat, CALL_TIMEOUT).await;
        too_old("worker", &worker.address, &answer)
    });
    join_all(Vec::from_iter(asked)).await.into_iter().flatten().collect()
}

fn is_behind(answer: &Answer, committed: Option<Position>) -> bool {
    answer.as_ref().is_ok_and(|standing| standing.applied.is_some() && standing.applied < committed)
}

/// Gives a follower, which is always a moment behind, time to reach `committed`.
async fn settle(
    endpoint: &Endpoint,
    voter: &Address,
    mut answer: Answer,
    committed: Option<Position>,
) -> Answer {
    let deadline = Instant::now() + CALL_TIMEOUT / 2;
    while is_behind(&answer, committed) && Instant::now() < deadline {
        sleep(POLL_INTERVAL / 5).await;
        answer = inquire_of(endpoint, voter).await;
    }
    answer
}

fn describe(
    voter: &Address,
    leader: Option<&Address>,
    committed: Option<Position>,
    answer: Answer,
) -> (VoterStatus, Option<String>) {
    let (role, problem) = match &answer {
        Err(error) if leader == Some(voter) => {
            (VoterRole::Unreachable, Some(format!("leads, but does not answer from here: {error}")))
        }
        Err(error) => (VoterRole::Down, Some(format!("is down: {error}"))),
        Ok(Standing { applied: None, obstacle, .. }) => {
            (VoterRole::Recovering, Some(format!("takes no part yet: {obstacle}")))
        }
        Ok(Standing { disk_stall, disk_full: false, .. }) if *disk_stall >= STALL_REPORTED => (
            if leader == Some(voter) { VoterRole::Leader } else { VoterRole::Follower },
            Some(format!(
                "has waited {} s for its disk: check it, and restart no other voter",
                disk_stall.as_secs()
            )),
        ),
        Ok(_) if leader == Some(voter) => (VoterRole::Leader, None),
        Ok(_) => (
            VoterRole::Follower,
            is_behind(&answer, committed).then(|| "is behind the leader".into()),
        ),
    };
    let standing = answer.as_ref().ok();
    let term = standing
        .and_then(|standing| standing.vote)
        .map_or(0, |vote| term(vote.leader_id).elections());
    let position = standing.and_then(|standing| standing.applied).unwrap_or_default();
    let disk_full = standing.is_some_and(|standing| standing.disk_full);
    let (address, awaited_workers) = (voter.clone(), Vec::new());
    let status = VoterStatus { address, role, disk_full, term, position, awaited_workers };
    (status, problem.map(|problem| format!("voter {voter} {problem}")))
}

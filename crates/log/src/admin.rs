//! What an operator does to the log from outside: create it, inspect it, drain a worker, replace
//! a voter. The list of voters that is given may be an old one.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{Command, CommitRequest, CommitRequestId, Roster, Status};
use weir_net::{Address, CallError, Endpoint};
use weir_types::{Error, Position, Result, SqlState};

use crate::advice::{Findings, advise};
use crate::protocol::{Envelope, Refusal, Submit};
use crate::reach::{MEND_LINKS, broken_links};
use crate::voter::recovery::Obstacle;
use crate::voter::stakes::{AskStakes, READ_TIMEOUT};
use crate::voter::standing::{
    AskObstacle, AskPossibleLoss, Force, Forget, ForgetMoved, Found, Inquire, Inspect, Standing,
};
use crate::voter::types::term;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often `init` looks for the newest format, at the leader and then at the others. A cluster that has an older build is never raised to that.
const RAISE_POLLS: u32 = 50;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A voter whose disk has taken this long over one write does not count as sound.
const STALL_REPORTED: Duration = Duration::from_secs(3);

/// How long a command waits for a leader.
const PATIENCE: Duration = Duration::from_secs(10);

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
async fn reported_status(endpoint: &Endpoint, voters: &[Address]) -> LogStatus {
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

type Answer = Result<Standing, CallError>;

async fn inquire(endpoint: &Endpoint, voters: &[Address]) -> Vec<Answer> {
    let names = voters.iter().map(|voter| endpoint.host().look_up(voter));
    let _ = timeout(PATIENCE, join_all(names)).await;
    join_all(voters.iter().map(|voter| inquire_of(endpoint, voter))).await
}

/// An operator may spell an address in any way, but a seat's address must lead to its holder.
async fn inquire_of(endpoint: &Endpoint, voter: &Address) -> Answer {
    let standing = endpoint.call(voter, Inquire, CALL_TIMEOUT).await?;
    if standing.address != *voter && standing.voters.mentions(voter) {
        return Err(CallError::Refused(format!(
            "that address leads to voter {}",
            standing.address
        )));
    }
    Ok(standing)
}

/// Like [`inquire`], once `listed` has been corrected for the voters that have been replaced.
async fn inquire_of_present(
    endpoint: &Endpoint,
    listed: &[Address],
) -> (Vec<Address>, Vec<Answer>) {
    let (mut voters, answers) = (listed.to_vec(), inquire(endpoint, listed).await);
    let newest = answers.iter().flatten().max_by_key(|standing| standing.last);
    if let Some(newest) = newest.filter(|newest| !newest.voters.retired().is_empty()) {
        newest.voters.amend(&mut voters);
    }
    let answers = if voters == listed { answers } else { inquire(endpoint, &voters).await };
    (voters, answers)
}

async fn find_leader(
    endpoint: &Endpoint,
    voters: impl IntoIterator<Item = &Address>,
) -> Option<(Address, Status)> {
    let calls = voters.into_iter().map(async |voter| {
        Some((voter.clone(), endpoint.call(voter, Inspect, CALL_TIMEOUT).await.ok()??))
    });
    join_all(calls).await.into_iter().flatten().max_by_key(|(_, status)| status.position)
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

/// A voter that gave no answer, although another has just heard from it as the leader.
fn unreachable_leader(voters: &[Address], answers: &[Answer]) -> Option<Address> {
    let is_followed =
        |voter: &Address| answers.iter().flatten().any(|s| s.follows.as_ref() == Some(voter));
    let silent = voters.iter().zip(answers).filter(|(_, answer)| answer.is_err());
    silent.map(|(voter, _)| voter).find(|voter| is_followed(voter)).cloned()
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

/// Creates the cluster unless it exists, and waits, without limit, until its shards are served.
///
/// A cluster is created only when every voter answers that its disk is blank. If any has a log,
/// the blank ones have lost theirs, and are left to recover. So are they all, if the workers have a cluster.
pub async fn init(endpoint: &Endpoint, voters: &[Address], workers: u32) -> Result<()> {
    let invalid = |message: String| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let founding = Roster::founding(voters);
    let voters = founding.seats().to_vec();
    if workers == 0 || voters.is_empty() {
        return Err(invalid("a cluster needs a voter and a worker".into()));
    }
    let (mut placed, mut raise_polls) = (None, 0..RAISE_POLLS);
    loop {
        let (_, answers) = inquire_of_present(endpoint, &voters).await;
        let standings: Vec<_> = answers.into_iter().flatten().collect();
        let is_original = standings.iter().all(|standing| standing.voters.retired().is_empty());
        if let Some(other) = standings.iter().find(|s| is_original && s.voters.seats() != voters) {
            let theirs = other.voters.seats();
            return Err(invalid(format!("a voter was started with the voters {theirs:?}")));
        }
        let cluster = standings.iter().find_map(|standing| standing.cluster);
        let answering = standings.iter().map(|standing| &standing.address);
        // The workers may reach only some of the voters.
        let is_new =
            standings.iter().all(|standing| !standing.obstacle.starts_with(Obstacle::LOG_IS_GONE));
        match (cluster, find_leader(endpoint, answering).await) {
            (None, _) if is_new && standings.len() == voters.len() => {
                // Always the same voter, so that of two runs at once only one founds anything.
                let cluster = endpoint.host().random().max(1);
                let _ = endpoint.call(&voters[0], Found { cluster, workers }, CALL_TIMEOUT).await;
            }
            (Some(id), Some((_, status))) if status.cluster.is_none() => {
                // Whatever the outcome, the next round sees it.
                let _ = command(
                    endpoint,
                    &voters,
                    Command::Init { id, voters: voters.clone(), workers },
                )
                .await;
            }
            (_, Some((_, status)))
                if status.shards > 0
                    && status.format < weir_format::Version::NEWEST.0
                    && raise_polls.next().is_some() => {}
            (_, Some((_, status))) if status.shards > 0 => {
                let placed = *placed.get_or_insert(status.position);
                let serving = status.workers.iter().filter(|w| w.up && w.applied >= placed);
                // A voter's receipt counts from when it has applied the raise.
                let is_any_behind = standings.iter().any(|it| it.applied < Some(placed));
                if serving.count() >= status.workers.len().min(workers as usize)
                    && !(is_any_behind && raise_polls.next().is_some())
                {
                    return Ok(());
                }
            }
            _ => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Moves every shard off `worker`, and waits until it holds none. It fails if the other workers
/// are too few to keep every replica, or become so.
pub async fn drain(endpoint: &Endpoint, voters: &[Address], worker: Address) -> Result<()> {
    // The log counts members, whether or not they are up. One that is only restarting is given time.
    let deadline = Instant::now() + PATIENCE;
    while let Some(cluster) = reported_status(endpoint, voters).await.cluster
        && let Err(refusal) = check_others_are_up(&cluster, &worker)
    {
        if Instant::now() > deadline {
            return Err(refusal);
        }
        sleep(5 * POLL_INTERVAL).await;
    }
    empty(endpoint, voters, worker, Command::Drain).await
}

fn check_others_are_up(cluster: &Status, worker: &Address) -> Result<()> {
    let others =
        || cluster.workers.iter().filter(|it| !it.draining && it.address.location() != *worker);
    let (up, wanted) =
        (others().filter(|it| it.up).count(), cluster.replicas_wanted / cluster.shards.max(1));
    let would_begin =
        cluster.workers.iter().any(|it| it.address.location() == *worker && it.up && !it.draining);
    if would_begin && up < wanted && others().count() >= wanted {
        return Err(too_few(format!(
            "without {worker} only {up} workers are up, for {wanted} replicas"
        )));
    }
    Ok(())
}

fn too_few(message: String) -> Error {
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Start another worker, or else pass --fewer-replicas.")
}

/// Like [`drain`], but if the other workers are too few, each shard is left with fewer replicas.
pub async fn shrink(endpoint: &Endpoint, voters: &[Address], worker: Address) -> Result<()> {
    empty(endpoint, voters, worker, Command::Shrink).await
}

async fn empty(
    endpoint: &Endpoint,
    voters: &[Address],
    worker: Address,
    how: fn(Address) -> Command,
) -> Result<()> {
    let begin = |member: &Address| command(endpoint, voters, how(member.clone()));
    // The worker that is to take over may have just been started, and be no member yet.
    let deadline = Instant::now() + PATIENCE;
    let drained = loop {
        let cluster = reported_status(endpoint, voters).await.cluster;
        let mut members = cluster.iter().flat_map(|it| &it.workers).map(|it| &it.address);
        let member = members.find(|it| it.location() == worker).unwrap_or(&worker);
        let Err(refusal) = begin(member).await else { break member.clone() };
        let may_pass =
            cluster.is_none() || refusal.code == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
        if !may_pass || Instant::now() > deadline {
            return Err(refusal);
        }
        sleep(5 * POLL_INTERVAL).await;
    };
    let mut moved = Instant::now();
    loop {
        if let Some(cluster) = reported_status(endpoint, voters).await.cluster {
            if cluster.moving_shards > 0 || !cluster.healthy {
                moved = Instant::now();
            }
            match cluster.workers.iter().find(|member| member.address.id() == drained.id()) {
                // It fell silent once it was empty, was removed, and has come back as a new member.
                Some(member) if !member.draining => drop(begin(&member.address).await),
                Some(member) if member.serving + member.copying > 0 => {
                    if moved.elapsed() > PATIENCE {
                        return Err(too_few(format!(
                            "{worker} keeps its shards for as long as the other workers are too few"
                        )));
                    } else if moved.elapsed() > PATIENCE / 2 {
                        // A shrink now counts only the members that are left.
                        drop(begin(&member.address).await);
                        sleep(CALL_TIMEOUT).await;
                    }
                }
                _ => return Ok(()),
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Gives the seat of `old`, which must not answer, to the node at `heir`, which need not run yet.
pub async fn replace_voter(
    endpoint: &Endpoint,
    voters: &[Address],
    old: Address,
    heir: Address,
) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        let (present, answers) = inquire_of_present(endpoint, voters).await;
        let standings = || answers.iter().flatten().filter(|standing| standing.applied.is_some());
        let has_seated = |standing: &&Standing| {
            standing.voters.retired().contains(&old) && standing.voters.seats().contains(&heir)
        };
        if standings().filter(has_seated).count() > present.len() / 2 {
            return Ok(());
        }
        let is_begun = |Standing { voters, .. }: &Standing| {
            let seats = voters.next_seats();
            seats.contains(&heir) && !seats.contains(&old)
        };
        if !standings().any(is_begun) {
            // It might be needed for the majority, or be the leader.
            if standings().any(|standing| standing.address == old) {
                let message = format!("voter {old} is running: stop it first");
                return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
            if let Ok(other) = endpoint.call(&heir, Inquire, CALL_TIMEOUT / 4).await
                && other.address != heir
            {
                let message = format!("{heir} leads to voter {}", other.address);
                return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
            }
            let vacate = Command::Vacate { old: old.clone(), heir: heir.clone() };
            command(endpoint, &present, vacate).await?;
        }
        sleep(POLL_INTERVAL).await;
    }
    let message = format!("{heir} has not been given the seat of {old}");
    Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("See `weir status`."))
}

/// Tells `voter`, if it is recovering, to go ahead without the voters that do not answer.
///
/// This is for when they are gone for good. If its own disk is not the one that it last ran with,
/// acknowledged writes that no running worker has may be lost. A voter that is waiting for workers
/// goes ahead without those instead. It gives an account of what is kept and what may be lost, for the operator.
pub async fn force_recovery(endpoint: &Endpoint, voter: &Address) -> Result<String> {
    let unreachable = |error| Error::new(SqlState::CANNOT_CONNECT_NOW, format!("{voter}: {error}"));
    endpoint.host().look_up(voter).await;
    let stakes = match endpoint.call(voter, AskStakes, READ_TIMEOUT).await {
        Err(CallError::Refused(_)) => "Its release cannot tell which writes may be lost.".into(),
        reply => reply.map_err(unreachable)?,
    };
    endpoint.call(voter, Force, CALL_TIMEOUT).await.map_err(unreachable)?;
    Ok(stakes)
}

/// Says that the disk of the silent `worker` is gone for good. Voters that wait for it then go on, and a leader gives its shards to others.
///
/// What that disk alone had is lost with it. Nothing else is given up: the voters still wait if they find that any write may be.
pub async fn forget(endpoint: &Endpoint, voters: &[Address], worker: Address) -> Result<()> {
    let status = reported_status(endpoint, voters).await;
    let is_named = |it: &&Address| **it == worker || it.location() == worker;
    let down = status.cluster.iter().flat_map(|it| &it.workers).filter(|it| !it.up);
    let awaited = status.voters.iter().flat_map(|it| &it.awaited_workers);
    let Some(member) = down.map(|it| &it.address).chain(awaited).find(is_named) else {
        let message = format!("{worker} is no worker that is down, or that a voter waits for");
        return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
    };
    let is_concerned =
        |it: &&VoterStatus| matches!(it.role, VoterRole::Leader | VoterRole::Recovering);
    for VoterStatus { address, .. } in status.voters.iter().filter(is_concerned) {
        let told = endpoint.call(address, Forget(member.clone()), CALL_TIMEOUT).await;
        told.map_err(|error| {
            Error::new(SqlState::CANNOT_CONNECT_NOW, format!("{address}: {error}"))
        })?;
    }
    Ok(())
}

/// Says that every worker which has moved has stopped at its former address, so that changes of the schema need not wait for that. Gives those addresses.
pub async fn forget_moved(endpoint: &Endpoint, voters: &[Address]) -> Result<Vec<Address>> {
    let ask = async {
        let leader = reported_status(endpoint, voters).await.leader?;
        endpoint.call(&leader, ForgetMoved, CALL_TIMEOUT).await.ok()?
    };
    ask.await.ok_or_else(|| Error::new(SqlState::CANNOT_CONNECT_NOW, "the log has no leader"))
}

async fn command(endpoint: &Endpoint, voters: &[Address], command: Command) -> Result<()> {
    let id = CommitRequestId { origin: endpoint.host().random(), sequence: 0 };
    let commit_request =
        CommitRequest { commands: vec![command], ..CommitRequest::new(id, Position(0)) };
    let (deadline, mut sent, mut unreachable) = (Instant::now() + PATIENCE, None, None);
    while Instant::now() < deadline {
        let (present, answers) = inquire_of_present(endpoint, voters).await;
        unreachable = unreachable_leader(&present, &answers);
        let answering = answers.iter().flatten().map(|standing| &standing.address);
        if let Some((leader, status)) = find_leader(endpoint, answering).await {
            let envelope =
                sent.get_or_insert_with(|| Envelope::new(&commit_request, status.position));
            let reply = endpoint.call(&leader, Submit(vec![envelope.clone()]), CALL_TIMEOUT).await;
            if let Some(verdict) = reply.unwrap_or_default().pop().flatten() {
                return verdict.map(|_| ()).map_err(Error::from);
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    Err(match (sent, unreachable) {
        (Some(_), _) => Refusal::Unknown.into(),
        (None, Some(leader)) => Error::new(
            SqlState::CANNOT_CONNECT_NOW,
            format!(
                "voter {leader} is running and leads the log, but does not answer from here: \
                 run this where it can be reached, or stop it first"
            ),
        ),
        (None, None) => Error::new(SqlState::CANNOT_CONNECT_NOW, "the log has no leader"),
    })
}

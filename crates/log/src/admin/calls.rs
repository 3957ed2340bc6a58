//! Finds the present voters and their leader, and sends it a command.

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{Command, CommitRequest, CommitRequestId, Status};
use weir_net::{Address, CallError, Endpoint};
use weir_types::{Error, Position, Result, SqlState};

use super::{CALL_TIMEOUT, PATIENCE, POLL_INTERVAL};
use crate::protocol::{Envelope, Refusal, Submit};
use crate::voter::standing::{Inquire, Inspect, Standing};

pub type Answer = Result<Standing, CallError>;

async fn inquire(endpoint: &Endpoint, voters: &[Address]) -> Vec<Answer> {
    let names = voters.iter().map(|voter| endpoint.host().look_up(voter));
    let _ = timeout(PATIENCE, join_all(names)).await;
    join_all(voters.iter().map(|voter| inquire_of(endpoint, voter))).await
}

/// An operator may spell an address in any way, but a seat's address must lead to its holder.
pub async fn inquire_of(endpoint: &Endpoint, voter: &Address) -> Answer {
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
pub async fn inquire_of_present(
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

pub async fn find_leader(
    endpoint: &Endpoint,
    voters: impl IntoIterator<Item = &Address>,
) -> Option<(Address, Status)> {
    let calls = voters.into_iter().map(async |voter| {
        Some((voter.clone(), endpoint.call(voter, Inspect, CALL_TIMEOUT).await.ok()??))
    });
    join_all(calls).await.into_iter().flatten().max_by_key(|(_, status)| status.position)
}

/// A voter that gave no answer, although another has just heard from it as the leader.
pub fn unreachable_leader(voters: &[Address], answers: &[Answer]) -> Option<Address> {
    let is_followed =
        |voter: &Address| answers.iter().flatten().any(|s| s.follows.as_ref() == Some(voter));
    let silent = voters.iter().zip(answers).filter(|(_, answer)| answer.is_err());
    silent.map(|(voter, _)| voter).find(|voter| is_followed(voter)).cloned()
}

pub async fn command(endpoint: &Endpoint, voters: &[Address], command: Command) -> Result<()> {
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

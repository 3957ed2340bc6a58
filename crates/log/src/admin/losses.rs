//! What an operator does about a node that is gone for good: `weir replace-voter`, `force-recovery` and `forget`.

use tokio::time::{Instant, sleep};
use weir_cluster::Command;
use weir_net::{Address, CallError, Endpoint};
use weir_types::{Error, Result, SqlState};

use super::calls::{command, inquire_of_present};
use super::status::{VoterRole, VoterStatus, reported_status};
use super::{CALL_TIMEOUT, PATIENCE, POLL_INTERVAL};
use crate::voter::forgetting::Forget;
use crate::voter::stakes::{AskStakes, READ_TIMEOUT};
use crate::voter::standing::{Force, ForgetMoved, Inquire, Standing};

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

/// Says that the disk of the silent `worker` is gone for good. Voters that wait for it then go on, and a leader logs it, and gives its shards to others.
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
        |it: &&VoterStatus| !matches!(it.role, VoterRole::Down | VoterRole::Unreachable);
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

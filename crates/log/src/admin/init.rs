//! `weir init`.

use tokio::time::sleep;
use weir_cluster::{Command, Roster};
use weir_net::{Address, Endpoint};
use weir_types::{Error, Result, SqlState};

use super::calls::{command, find_leader, inquire_of_present};
use super::{CALL_TIMEOUT, POLL_INTERVAL};
use crate::voter::recovery::Obstacle;
use crate::voter::standing::Found;

/// How often `init` looks for the newest format, at the leader and then at the others. A cluster that has an older build is never raised to that.
const RAISE_POLLS: u32 = 50;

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

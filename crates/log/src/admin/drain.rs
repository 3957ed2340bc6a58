//! `weir drain`.

use tokio::time::{Instant, sleep};
use weir_cluster::{Command, Status};
use weir_net::{Address, Endpoint};
use weir_types::{Error, Result, SqlState};

use super::calls::command;
use super::status::reported_status;
use super::{CALL_TIMEOUT, PATIENCE, POLL_INTERVAL};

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

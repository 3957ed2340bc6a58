//! The leader raises the cluster's format, once every voter and every worker runs a build that can read a newer one.
//!
//! A member that does not answer holds that up, since it may come back with its old build. No safety rests on the
//! answers: a build that meets a format which it does not know refuses it.
//!
//! Nothing holds up the raise to [the oldest format of a peer](Version::OLDEST_PEER). No older release can be a member, and a
//! cluster that one wrote serves nothing until then.

use std::time::Duration;

use tokio::time::sleep;
use weir_cluster::{ClusterState, Command, CommitRequest, CommitRequestId};
use weir_format::Version;
use weir_net::{Address, Endpoint, NewestFormat};

use super::leadership::Leadership;
use crate::protocol::{Envelope, Submit};

const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// A new cluster is raised as soon as its first workers have joined, since some guarantees need the newest format.
const FOUNDING_POLL: Duration = Duration::from_millis(5);
/// A raise is refused if the placement has changed meanwhile, as it does at first.
const OUTCOME_POLL: Duration = Duration::from_millis(100);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

impl Leadership {
    /// Runs until it is dropped. It does nothing once the cluster is in the newest format that this build knows.
    pub(super) async fn raise_format(&self, endpoint: &Endpoint) {
        let mut holdout = None;
        loop {
            let applied = self.member.ledger.applied();
            let state = &applied.state;
            if state.format >= Version::NEWEST {
                return std::future::pending().await;
            } else if !state.placement.is_placed() {
                sleep(FOUNDING_POLL).await;
                continue;
            }
            let common = match common_format(endpoint, state, holdout.as_ref()).await {
                Err(_) if state.format < Version::OLDEST_PEER => Ok(Version::OLDEST_PEER),
                common => common,
            };
            match common {
                Ok(to) => {
                    // The next round sees the outcome.
                    self.submit_command(Command::RaiseFormat { base: state.placement.version, to })
                        .await;
                    sleep(OUTCOME_POLL).await;
                    continue;
                }
                Err(node) if holdout.as_ref() == Some(&node) => {}
                Err(node) => {
                    tracing::info!("the cluster stays in format {} for {node}", state.format.0);
                    holdout = Some(node);
                }
            }
            sleep(ASK_INTERVAL).await;
        }
    }

    /// Waits for the verdict on a `command` of the leader's own, whose outcome the state will show.
    pub(super) async fn submit_command(&self, command: Command) {
        let position = self.member.ledger.applied().position();
        let id = CommitRequestId { origin: self.host.random(), sequence: 0 };
        let commit_request =
            CommitRequest { commands: vec![command], ..CommitRequest::new(id, position) };
        self.submit(Submit(vec![Envelope::new(&commit_request, position)])).await;
    }
}

/// The newest format that all members can read, or else one that has none after the cluster's.
/// The last `holdout` is asked first, so that a long upgrade costs one call a round.
async fn common_format(
    endpoint: &Endpoint,
    state: &ClusterState,
    holdout: Option<&Address>,
) -> Result<Version, Address> {
    let mut members = state.voters.next_seats();
    members.extend(state.placement.workers.values().map(|worker| worker.address.clone()));
    members.sort_by_key(|member| Some(member) != holdout);
    let mut common = Version::NEWEST;
    for member in members.into_iter().filter(|member| member != endpoint.address()) {
        match endpoint.call(&member, NewestFormat, ASK_TIMEOUT).await.map(Version) {
            Ok(newest) if newest > state.format => common = common.min(newest),
            _ => return Err(member),
        }
    }
    Ok(common)
}

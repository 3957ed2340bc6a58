//! What a voter says about itself, and what an operator may ask of it. It answers in any state.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use weir_cluster::{Roster, Status};
use weir_net::{Address, Request};
use weir_types::Position;

use super::Shared;
use super::recovery::Obstacle;
use super::types::{Checkpoint, LogId, Vote};
use crate::enrolment::{Enrol, Enrolment};
use crate::protocol::HOLD;
use crate::reach::{Unreached, unreached};

/// A failure to relay counts for this long. Workers try each voter in turn, well within it.
const RELAY_FAILURE_LASTS: Duration = Duration::from_secs(2);
/// So does a call from another cluster.
const STRANGER_LASTS: Duration = Duration::from_secs(2);

/// Asks a voter how it stands.
#[derive(Serialize, Deserialize)]
pub struct Inquire;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub address: Address,
    pub voters: Arc<Roster>,
    /// `None` if its disk is blank.
    pub cluster: Option<u64>,
    pub vote: Option<Vote>,
    /// The end of its log, durable or not.
    pub last: Option<LogId>,
    /// `None` until it has caught up.
    pub applied: Option<Position>,
    /// Why it has not caught up, if it has not.
    pub obstacle: String,
    /// Whether its log is waiting for space.
    pub disk_full: bool,
    /// How long its disk has been at its present write, or took for the last.
    pub disk_stall: Duration,
    /// The bytes that its disk can take without touching the reserve, if that is known.
    pub disk_room: Option<u64>,
    /// Whether workers that cannot reach the leader have just turned to it, and it could not either.
    pub cannot_relay: bool,
    /// The other voter that leads, if it has just heard from one.
    pub follows: Option<Address>,
    /// Whether it has just turned away a node of another cluster.
    pub has_strangers: bool,
}

impl Request for Inquire {
    const METHOD: &'static str = "log.inquire";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Standing;
}

/// Asks a voter why it has not caught up, if it has not. One of release 0.3 has only the words in its [`Standing`].
#[derive(Serialize, Deserialize)]
pub struct AskObstacle;

impl Request for AskObstacle {
    const METHOD: &'static str = "log.obstacle";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Option<Obstacle>;
}

/// Asks a voter for the time after which release 0.4 may have lost writes, if no operator has accepted that.
#[derive(Serialize, Deserialize)]
pub struct AskPossibleLoss;

impl Request for AskPossibleLoss {
    const METHOD: &'static str = "log.possible_loss";
    const ANY_NODE: bool = true;
    type Reply = Option<i64>;
}

/// Asks for the state of the workers. Only a leader that a majority follows gives it.
#[derive(Serialize, Deserialize)]
pub struct Inspect;

impl Request for Inspect {
    const METHOD: &'static str = "log.inspect";
    const ANY_NODE: bool = true;
    type Reply = Option<Status>;
}

/// Gives a blank voter position zero of a new cluster, which the others then copy as they recover.
/// Any real log is more up to date, so even a stray one of these can overwrite nothing. It is ignored
/// while the workers have a cluster, or may have, since the log can go on from them.
#[derive(Serialize, Deserialize)]
pub struct Found {
    pub cluster: u64,
    pub workers: u32,
}

impl Request for Found {
    const METHOD: &'static str = "log.found";
    const ANY_NODE: bool = true;
    type Reply = ();
}

/// Tells a recovering voter to make do with the voters that answer, or with the workers if it is waiting for those.
/// One that takes part already no longer warns of [writes that may be lost](AskPossibleLoss).
#[derive(Serialize, Deserialize)]
pub struct Force;

impl Request for Force {
    const METHOD: &'static str = "log.force";
    const ANY_NODE: bool = true;
    type Reply = ();
}

/// Tells the leader that nothing runs at the addresses which workers have moved away from. It gives those that still counted.
#[derive(Serialize, Deserialize)]
pub struct ForgetMoved;

impl Request for ForgetMoved {
    const METHOD: &'static str = "log.forget_moved";
    const ANY_NODE: bool = true;
    type Reply = Option<Vec<Address>>;
}

impl Shared {
    pub(super) fn serve_standing(self: &Arc<Self>) {
        self.serve(|voter, AskObstacle| async move {
            voter.member().is_none().then(|| voter.recovery.lock().obstacle.clone())
        });
        self.serve(|voter, AskPossibleLoss| async move { voter.mark.possible_loss() });
        self.serve(|voter, Inspect| async move { voter.leadership()?.status() });
        self.serve(|voter, request: Enrol| async move { voter.enrol(request).await });
        self.serve(|voter, Unreached| async move {
            unreached(&voter.endpoint, voter.standing().voters.seats()).await
        });
        self.serve(|voter, Force| async move {
            voter.recovery.lock().force();
            if voter.member().is_some()
                && let Err(error) = voter.mark.accept_possible_loss(&voter.host).await
            {
                tracing::warn!(%error, "cannot record that the possible loss is accepted");
            }
        });
        self.serve(|voter, ForgetMoved| async move {
            Some(voter.leadership()?.forget_former_addresses())
        });
        self.serve(|voter, Found { cluster, workers }| async move {
            let _one_at_a_time = voter.founding.lock();
            let is_blank = voter.storage.contents().base.is_none();
            if is_blank
                && voter.recovery.lock().heads.allow_founding(workers as usize, Instant::now())
            {
                voter.storage.start_from(&Checkpoint::founding(cluster, voter.listed.clone()));
            }
        });
        // This comes last of all. A voter that answers it has started, so it refuses only what its release lacks.
        self.serve(|voter, Inquire| async move { voter.standing() });
    }

    async fn enrol(&self, request: Enrol) -> Enrolment {
        match timeout(HOLD, self.find_leader()).await {
            Ok(Ok(leadership)) => {
                let applied = leadership.member.ledger.applied();
                let address =
                    applied.state.address_for_empty_folder(&request.0, self.host.random());
                // Until then it may not have applied all that earlier leaders committed.
                let has_begun = applied.id.leader_id == leadership.id;
                if has_begun { Enrolment::At(address) } else { Enrolment::NoLeader }
            }
            Ok(Err(leader)) => {
                self.call_leader(&leader, request, 4 * HOLD).await.unwrap_or(Enrolment::NoLeader)
            }
            Err(_) => {
                let is_blank = self.storage.contents().base.is_none();
                let is_new = is_blank && self.recovery.lock().heads.show_no_cluster(Instant::now());
                if is_new { Enrolment::NoCluster } else { Enrolment::NoLeader }
            }
        }
    }

    pub(super) fn standing(&self) -> Standing {
        let applied = self.member().map(|member| member.ledger.applied().position());
        let obstacle = self.recovery.lock().obstacle.to_string();
        let (disk_full, follows) = (self.storage.is_full(), self.live_leader());
        let (disk_stall, disk_room) = (self.storage.stall(), self.storage.room());
        let cannot_relay =
            self.relay_failed.lock().is_some_and(|at| at.elapsed() < RELAY_FAILURE_LASTS);
        // Nobody may copy a log that has diverged.
        let (contents, is_sound) = (self.storage.contents(), !self.has_diverged());
        Standing {
            address: self.endpoint.address().clone(),
            voters: contents.voters().unwrap_or(&self.listed).clone(),
            cluster: contents.base.as_ref().map(|base| base.cluster),
            vote: contents.vote.filter(|_| is_sound),
            last: contents.last().filter(|_| is_sound),
            applied,
            obstacle,
            disk_full,
            disk_stall,
            disk_room,
            cannot_relay,
            follows,
            has_strangers: self.endpoint.has_refused_stranger_within(STRANGER_LASTS),
        }
    }
}

//! Whether the last writes can be missing from every node, when most voters' folders are empty or copies.
//!
//! A worker saves its store only every few seconds, and its copy of the log ten times a second. So after a crash it lacks entries that it had received, and cannot say which.
//! If the voters' folders lack them too, they are nowhere, and nothing shows that they ever were. So such a log goes on by
//! itself only on the word of workers that have kept running or stopped cleanly, and know their [last contact](LastContact):
//!
//! - If all the members do, no entry that a worker has received is missing.
//! - If only some do, those may have missed the last entries. The log goes on, and `weir status` warns until an operator accepts that.
//! - If none does, it waits to be forced. So it does if the log is known to have gone on after they all lost contact.
//!
//! A verdict can also outrun its entry, so a write may be acknowledged before any worker has it. Its gateway then knows
//! that a log which ends earlier has lost it, whatever the voters' folders seem to be. Such a log waits to be forced too.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_cluster::Stamp;
use weir_net::{Address, CallError, Request};

use super::Shared;
use super::types::{Checkpoint, stamp};
use crate::folder_mark::{AskLastContact, AskProvenance, LastContact};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// A worker that lost contact this long before the log's last known entry says nothing of later ones.
const OUTLIVED_MICROS: i64 = 3_000_000;

pub const LAST_WRITES: &str = "the last writes may be on no folder: most voters' are empty or copies, \
    and no worker has kept running or stopped cleanly since the log's last entries";

pub const UNRECEIVED_WRITE: &str =
    "its log lacks an acknowledged write that no worker has received";

/// Asks a voter for the time after which it may have lost writes, if no operator has accepted that.
#[derive(Serialize, Deserialize)]
pub struct AskPossibleLoss;

impl Request for AskPossibleLoss {
    const METHOD: &'static str = "log.possible_loss";
    const ANY_NODE: bool = true;
    type Reply = Option<i64>;
}

/// How many of the members vouch for the end of the log.
#[derive(Debug, PartialEq)]
enum Vouching {
    All,
    Some,
    None,
}

impl Shared {
    pub(super) fn serve_possible_loss(self: &Arc<Self>) {
        self.serve(|voter, AskPossibleLoss| async move { voter.mark.possible_loss() });
    }

    /// Checks that the log may go on from `start`, whose members have spoken, and records it if writes may be lost.
    pub(super) async fn vouch_for_last_writes(&self, start: &Checkpoint) -> Result<(), String> {
        if self.heads.lock().is_forced {
            return Ok(());
        }
        let members = self.heads.lock().whereabouts(&start.state.placement);
        let members = Vec::from_iter(members.iter().filter(|_| start.state.placement.is_placed()));
        let contacts = join_all(members.iter().map(|worker| self.last_contact_of(worker))).await;
        let contacts = contacts.into_iter().collect::<Result<Vec<_>, _>>()?;
        let acknowledged = members.iter().zip(&contacts);
        let last =
            acknowledged.filter_map(|(worker, it)| Some(((*it)?.acknowledged, worker))).max();
        if let Some((commit, worker)) = last.filter(|(it, _)| it.is_beyond(stamp(start.id))) {
            self.heads.lock().is_stuck = true;
            let position = commit.position;
            return Err(format!("{UNRECEIVED_WRITE} (position {position}, through {worker})"));
        }
        if self.has_sound_folders().await {
            return Ok(());
        }
        match judge(stamp(start.id), start.time, &contacts) {
            Vouching::All => Ok(()),
            Vouching::Some => {
                tracing::warn!("writes after position {} may be lost", start.position());
                let recorded = self.mark.record_possible_loss(&self.host, start.time).await;
                recorded.map_err(|error| format!("it cannot write in its folder: {error}"))
            }
            Vouching::None => {
                self.heads.lock().is_stuck = true;
                Err(LAST_WRITES.into())
            }
        }
    }

    /// Whether this voter's folder is its own, or those of a majority are. One that is its own decides nothing for the others.
    async fn has_sound_folders(&self) -> bool {
        if self.mark.provenance().is_original {
            return true;
        }
        let voters = self.voters();
        let ask = |voter| self.endpoint.call(voter, AskProvenance, ASK_TIMEOUT);
        let others = voters.seats().iter().filter(|voter| *voter != self.endpoint.address());
        let marks = join_all(others.map(ask)).await;
        marks.iter().flatten().filter(|mark| mark.is_original).count() > voters.seats().len() / 2
    }

    async fn last_contact_of(&self, worker: &Address) -> Result<Option<LastContact>, String> {
        match self.endpoint.call(worker, AskLastContact, ASK_TIMEOUT).await {
            // A worker of release 0.3 cannot tell.
            Err(CallError::Refused(_)) => Ok(None),
            reply => reply.map_err(|error| format!("worker {worker} does not answer: {error}")),
        }
    }
}

/// For a log that is to go on from `start`, which was written at `time`.
fn judge(start: Stamp, time: i64, contacts: &[Option<LastContact>]) -> Vouching {
    // One that is further than that has failed to save what it had.
    let kept = || contacts.iter().flatten().filter(|contact| contact.head <= start);
    if kept().count() == contacts.len() {
        Vouching::All
    } else if kept().any(|contact| contact.time >= time - OUTLIVED_MICROS) {
        Vouching::Some
    } else {
        Vouching::None
    }
}

#[test]
fn a_worker_vouches_only_for_entries_that_are_kept_and_that_did_not_outlive_it() {
    let at = |position| Stamp { position: weir_types::Position(position), ..Stamp::default() };
    let contact = |position| {
        let time = position as i64 * 100_000;
        Some(LastContact { head: at(position), time, acknowledged: Default::default() })
    };
    let vouching = |contacts: &[_]| judge(at(100), 10_000_000, contacts);
    assert_eq!(vouching(&[contact(100), contact(20)]), Vouching::All);
    assert_eq!(vouching(&[contact(99), None]), Vouching::Some);
    assert_eq!(vouching(&[contact(100), contact(101)]), Vouching::Some);
    for last in [None, contact(20), contact(101)] {
        assert_eq!(vouching(&[last, None]), Vouching::None);
    }
}

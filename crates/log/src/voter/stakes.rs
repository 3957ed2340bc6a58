//! What an operator gives up by forcing a voter's recovery, as far as any node that answers can tell.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use weir_cluster::Stamp;
use weir_net::{Address, Request};

use super::Shared;
use super::standing::Inquire;
use super::types::{Checkpoint, stamp};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A voter may have to read its whole log.
pub const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Asks a voter what forcing it would put at stake. The reply is for the operator to read.
#[derive(Serialize, Deserialize)]
pub struct AskStakes;

impl Request for AskStakes {
    const METHOD: &'static str = "log.stakes";
    const ANY_NODE: bool = true;
    type Reply = String;
}

/// Asks a voter what its log adds up to.
#[derive(Serialize, Deserialize)]
pub(super) struct AskEnd;

impl Request for AskEnd {
    const METHOD: &'static str = "log.end";
    const ANY_NODE: bool = true;
    type Reply = Option<Checkpoint>;
}

impl Shared {
    pub(super) fn serve_stakes(self: &Arc<Self>) {
        self.serve(|voter, AskStakes| async move { voter.stakes().await });
        self.serve(|voter, AskEnd| async move { voter.end_of_log().await });
    }

    async fn stakes(&self) -> String {
        if self.member().is_some() {
            return match self.mark.possible_loss() {
                Some(_) => "It takes part already, and stops warning of lost writes.".into(),
                None => "It takes part already, so nothing changes.".into(),
            };
        }
        if let Some(shortfall) =
            self.recovery.lock().heads.shortfall.as_ref().filter(|it| !it.has_fallback)
        {
            return format!(
                "But it cannot yet: {shortfall}.\nStart more nodes on newer folders, or restore a backup."
            );
        }
        let (furthest, mut silent) = self.furthest_voter().await;
        let last = furthest.as_ref().map(|end| stamp(end.id)).unwrap_or_default();
        let start = self.end_if_forced(last).await.or(furthest);
        self.recovery.lock().heads.promised = start.as_ref().map(|start| start.id);
        let kept = match start {
            Some(end) => {
                let heads = &self.recovery.lock().heads;
                let workers = end.state.placement.awaited().filter(|it| !heads.has_spoken(it));
                silent.extend(workers.map(|worker| format!("worker {worker}")));
                let time = jiff::Timestamp::from_microsecond(end.time).unwrap_or_default();
                format!("the writes up to position {}, at {time}", end.position())
            }
            None => "no write at all".into(),
        };
        let folder = match self.mark.provenance().is_original {
            true => {
                "is not known to be a copy, but may be a snapshot, or have been restored in place"
            }
            false => "is a copy, or was empty",
        };
        let lost = match self.recovery.lock().heads.known_loss() {
            Some(last) => format!("Those after that, up to position {last}, are lost."),
            None => "Any that were acknowledged after that may be lost.".into(),
        };
        let silent = if silent.is_empty() { "none".into() } else { silent.join(", ") };
        format!(
            "Its folder {folder}.\nIt keeps {kept}. {lost}\n\
             Known nodes that do not answer, and may have later writes: {silent}."
        )
    }

    /// The end of the most up-to-date log, and the voters that do not answer.
    async fn furthest_voter(&self) -> (Option<Checkpoint>, Vec<String>) {
        let (voters, ours) = (self.voters(), self.standing());
        let others = voters.seats().iter().filter(|voter| **voter != ours.address);
        let ask = async |voter: &Address| {
            let answer = self.endpoint.call(voter, Inquire, CALL_TIMEOUT).await;
            answer.map_err(|_| format!("voter {voter}"))
        };
        let answers = join_all(others.map(ask)).await;
        let best = answers.iter().flatten().max_by_key(|it| it.last);
        let theirs = match best.filter(|best| best.last > ours.last) {
            Some(best) => self.endpoint.call(&best.address, AskEnd, READ_TIMEOUT / 2).await.ok(),
            None => None,
        };
        let end = match theirs.flatten() {
            Some(end) => Some(end),
            None => self.end_of_log().await,
        };
        (end, answers.into_iter().filter_map(Result::err).collect())
    }

    async fn end_if_forced(&self, last: Stamp) -> Option<Checkpoint> {
        let start = self.recovery.lock().heads.start_if_forced(last, Instant::now())?;
        Some(timeout(CALL_TIMEOUT, self.look_up(&start)).await.ok()?.ok()?.end)
    }
}

//! Copies a heavy key from another of its owners.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use weir_cluster::WorkerId;
use weir_net::CallError;

use super::limits::{PEERS_PATIENCE, POLL};
use super::messages::{FORMAT, Head, Purpose, Reply, Seek};
use super::moving::move_head;
use super::owner::{Computes, Owner};
use crate::asker::Asker;
use crate::flows::Replayer;

impl Owner {
    /// Makes a cell of another worker's copy, if one of those that are likely to has or is computing it.
    pub(super) async fn copy(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        seek: &Seek,
    ) -> Option<Head> {
        let (range, hole) = (&seek.range, self.admission.open_ahead(&seek.range)?);
        let step = self.cells.reach(hole.start()).await;
        let (placement, at) = (&step.state.placement, hole.start());
        let me = self.directory.can_own(range, &step).then(|| self.peers.me(placement))?;
        let mut peers = match seek.asker.filter(|_| seek.purpose == Purpose::BackUp) {
            Some(asker) => BTreeSet::from([asker]),
            None => self.directory.owners_of(range, &step, placement).into_iter().collect(),
        };
        peers.retain(|&peer| placement.is_up(peer));
        // Workers that have restarted are called down for a moment, even after they have restored their keys.
        let missing = match seek.purpose {
            Purpose::Read => self.directory.missing_owners(range, &step),
            _ => Vec::new(),
        };
        peers.extend(&missing);
        peers.retain(|&peer| Some(peer) != me);
        // Two that have saved it must not wait for each other.
        let may_wait = step.state.format >= FORMAT
            && seek.purpose == Purpose::Read
            && !self.is_saved(range).await;
        let purpose = if may_wait { Purpose::Restore } else { Purpose::Copy };
        let began = Instant::now();
        let head = loop {
            let ask = async |peer| {
                let seek = Seek { at, purpose, asker: me, ..seek.clone() };
                let reply = match self.seek_all(filler, peer, &step.state, vec![seek]).await {
                    Ok(mut replies) => replies.pop().unwrap_or(Reply::Absent),
                    Err(error) if self.may_yet_answer(peer, &error, began) => {
                        sleep(POLL / 4).await;
                        Reply::Working
                    }
                    Err(_) => Reply::Absent,
                };
                (peer, reply)
            };
            let (asked, mut head) = (std::mem::take(&mut peers).into_iter().map(ask), None);
            for (peer, reply) in join_all(Vec::from_iter(asked)).await {
                let is_missing = missing.contains(&peer);
                match reply {
                    Reply::Head(it) | Reply::Computed(it) => {
                        if is_missing {
                            tracing::debug!(?peer, "a worker that is called down has a heavy key");
                        }
                        head = head
                            .filter(|other: &Head| other.prefix.rows.len() > it.prefix.rows.len())
                            .or(Some(it))
                    }
                    // It may have much of the log to catch up with.
                    Reply::Working if is_missing && began.elapsed() >= PEERS_PATIENCE => {}
                    Reply::Working => _ = peers.insert(peer),
                    _ => {}
                }
            }
            if head.is_some() || peers.is_empty() {
                break head?;
            }
        };
        let head = match head.at < at {
            true => Head {
                prefix: move_head(
                    &Replayer::new(filler),
                    &self.shards,
                    range,
                    &head,
                    at,
                    None,
                    Asker::Snapshot,
                )
                .await?,
                at,
                ..head
            },
            false => head,
        };
        hole.fill(&self.cells, head.prefix.clone(), head.at, head.cost);
        Some(head)
    }

    /// Whether a `peer` that has been asked for a copy since it `began`, and has given this `error`, is just busy or starting as this
    /// worker is. To compute a key that it has would only make both busier.
    fn may_yet_answer(&self, peer: WorkerId, error: &CallError, began: Instant) -> bool {
        (matches!(error, CallError::TimedOut) || self.started_at.elapsed() < PEERS_PATIENCE)
            && began.elapsed() < PEERS_PATIENCE
            && self.peers.stream.head().state.placement.is_up(peer)
    }
}

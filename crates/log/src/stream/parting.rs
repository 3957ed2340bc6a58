//! How a worker that gets no proofs compares its history with the voters'.
//!
//! It may be ahead of a log that has gone back, and then a voter that [recovers](crate::voter) starts from its
//! head. Or the log may have gone on without its last entries, be they only in its copy of the log. Then it has *diverged*: it is in an epoch that
//! has ended, so no proof counts for it and no worker of the present epoch deals with it. That keeps it
//! harmless before it knows. Once the leader has told it, it also stops passing its entries on.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use weir_format::Version;
use weir_net::CallError;
use weir_types::Position;

use super::Shared;
use super::uplink::STARVING;
use crate::protocol::{CompareHead, CopyHead, OfferEntries, Parting};

/// How often a worker without proofs asks around: at most, for each member, and at least. An overload leaves all workers
/// without, and they must not add to it. The last is a third of the time for which a recovering voter listens.
const INTERVAL: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(1), Duration::from_millis(500)];
const COMPARE_TIMEOUT: Duration = Duration::from_millis(500);

impl Shared {
    pub(super) fn has_diverged(&self) -> bool {
        self.parting.borrow().is_some()
    }

    pub(super) fn starving_interval(&self) -> Duration {
        let [least, each, most] = INTERVAL;
        (each * self.window.head().state.placement.workers.len() as u32).clamp(least, most)
    }

    pub(super) fn serve_head(self: &Arc<Self>) {
        let window = self.window.clone();
        self.endpoint.serve(move |CopyHead| {
            let head = window.head();
            std::future::ready((head.stamp(), head.entry.time, head.state.clone()))
        });
    }

    pub(super) async fn compare_with_voters(self: Arc<Self>) {
        // A voter would take its first word to mean that it has no copy of the log.
        if let Some(copying) = &self.copying {
            copying.until_open().await;
        }
        let mut named = BTreeSet::new();
        loop {
            let due = Instant::now() + self.starving_interval();
            if !self.proofs.any_within(STARVING) {
                let (request, mut voters) = (self.describe_head(), std::mem::take(&mut named));
                voters.extend(self.route.lock().voters());
                let may_be_old = self.window.head().state.format < Version(4);
                let ask = async |voter| {
                    let offer = OfferEntries(request.clone(), request.extents.clone());
                    match self.endpoint.call(voter, offer, COMPARE_TIMEOUT).await {
                        // A voter that is only starting refuses too, and must not take this worker to have no entries.
                        Err(CallError::Refused(_)) if may_be_old => {
                            self.endpoint.call(voter, request.clone(), COMPARE_TIMEOUT).await
                        }
                        reply => reply,
                    }
                };
                let replies = join_all(voters.iter().map(ask)).await;
                for (parting, roster) in replies.into_iter().flatten() {
                    named.extend(roster.seats().iter().cloned());
                    parting.into_iter().for_each(|parting| self.part(parting));
                }
            }
            sleep_until(due).await;
        }
    }

    fn describe_head(&self) -> CompareHead {
        let progress = self.news.lock().own.progress.clone();
        let head = self.window.head();
        CompareHead {
            address: self.endpoint.address().clone(),
            head: head.stamp(),
            progress,
            members: head.state.placement.workers.values().filter(|it| !it.is_forgotten).count(),
            shards: head.state.placement.shards().count(),
            has_diverged: self.has_diverged(),
            extents: self.extents(),
        }
    }

    fn part(&self, parting: Parting) {
        // A raised bound must not keep it serving.
        self.proofs.forget_from(Position(0));
        if self.parting.send_replace(Some(parting)).is_none() {
            tracing::error!(
                "this worker has entries up to position {} of which the log has lost some: \
                 it serves nothing, and leaves its store as it is",
                parting.head
            );
        }
    }
}

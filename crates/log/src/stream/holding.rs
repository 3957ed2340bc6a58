//! A worker's half of the rule that a write waits until some worker [holds](crate::voter) it.
//!
//! The leader sends committed entries here before they enter the stream. The [one task](super::copying) that changes the
//! copy of the log appends them, so the copy is often a little ahead of the head.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use weir_cluster::Stamp;

use super::Shared;
use crate::log_copy::Extent;
use crate::protocol::{AskHeld, Errand, Held, KEEP_TIMEOUT, Keep, KeepReply};
use crate::voter::types::{RaftEntry, stamp};

/// A worker counts as a holder for this long after the leader last called.
const TENURE: Duration = Duration::from_secs(2);

/// What the leader has last sent.
#[derive(Default)]
pub(super) struct Inbox(Mutex<Option<Delivery>>);

struct Delivery {
    at: Instant,
    after: Stamp,
    entries: Vec<RaftEntry>,
}

impl Inbox {
    /// Whether the leader counts on this worker's copy.
    pub fn is_fed(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|it| it.at.elapsed() < TENURE)
    }

    /// Its entries that follow `end`, if there are any.
    pub fn entries_after(&self, end: Stamp) -> Option<Vec<RaftEntry>> {
        let delivery = self.0.lock();
        let Delivery { after, entries, .. } = delivery.as_ref()?;
        let mut stamps = [*after].into_iter().chain(entries.iter().map(|it| stamp(it.log_id)));
        Some(entries[stamps.position(|it| it == end)?..].to_vec()).filter(|it| !it.is_empty())
    }

    fn put(&self, after: Stamp, entries: Vec<RaftEntry>) {
        *self.0.lock() = Some(Delivery { at: Instant::now(), after, entries });
    }

    /// Frees the entries that were put there to follow `after`.
    fn clear(&self, after: Stamp) {
        let mut delivery = self.0.lock();
        delivery.iter_mut().filter(|it| it.after == after).for_each(|it| it.entries = Vec::new());
    }
}

impl Shared {
    pub(super) fn serve_holding(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.serve(move |request: Keep| {
            let shared = shared.clone();
            async move { timeout(KEEP_TIMEOUT, shared.keep(request)).await.ok()? }
        });
        let shared = self.clone();
        self.endpoint.serve(move |AskHeld| {
            let shared = shared.clone();
            async move { shared.held().await.unwrap_or_default() }
        });
    }

    async fn keep(&self, Keep { holder, errand }: Keep) -> Option<KeepReply> {
        let is_able = holder == *self.endpoint.address()
            && self.takes_entries()
            && self.window.head().state.id.is_some();
        let copying = self.copying.as_ref().filter(|_| is_able)?;
        copying.until_open().await;
        let (after, entries) = match errand {
            Errand::Report => Default::default(),
            Errand::Append { after, entries } => (after, entries),
            Errand::Note(last) => {
                copying.copy.note(last).await.ok()?;
                return Some(KeepReply { head: self.window.head().stamp(), end: None });
            }
        };
        let last = entries.last().map_or(after, |entry| stamp(entry.log_id));
        copying.inbox.put(after, entries);
        // A copy that has been begun anew needs earlier entries first.
        let is_answer = |copy: Extent| !(after..last).contains(&copy.end());
        let is_stuck = copying.hurry_until(|| copying.copy.extent().is_some_and(is_answer)).await;
        copying.inbox.clear(after);
        let end = self.copied().filter(|_| !is_stuck).map(|copy| copy.end());
        Some(KeepReply { head: self.window.head().stamp(), end })
    }

    async fn held(&self) -> Option<Held> {
        let copying = self.copying.as_ref()?;
        copying.until_open().await;
        let (noted, copied) = (copying.copy.noted(), self.copied().map(|copy| copy.end()));
        let is_unbroken = noted.is_some() && !copying.copy.is_unreadable();
        Some(Held { last: noted.max(copied)?, is_unbroken })
    }
}

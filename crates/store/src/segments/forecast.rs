//! A worker that starts loads the segments that it is going to need, without waiting to miss them.
//!
//! Each review sums up how the shards of every index are used. That is much the same on all workers, so a newcomer asks one that has kept
//! running. If all have restarted it takes its own last summary, which is saved with each flush. Either counts as uses that it has had itself. So
//! the rule decides as ever, and a forecast that is wrong or out of date fades within minutes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_format::Version as Format;
use weir_net::{Address, Request};

use super::rule::Usual;
use crate::{Shards, repair};

/// How often a worker that waits for its segments looks.
const POLL: Duration = Duration::from_millis(100);

/// Asks a worker how its indexes are used.
#[derive(Serialize, Deserialize)]
pub struct AskUses;

impl Request for AskUses {
    const METHOD: &'static str = "store.uses";
    type Reply = Vec<Usual>;
}

/// The summaries of one worker.
#[derive(Default)]
pub struct Forecast {
    /// What its disk had when it started.
    pub saved: Mutex<Vec<Usual>>,
    /// What the next review is to take for uses.
    pub expected: Mutex<Vec<Usual>>,
    /// That of the last review, if there has been one.
    pub latest: Mutex<Option<Arc<[Usual]>>>,
}

impl Shards {
    /// Has the segments loaded that a `peer` uses, or else those that this worker did before it stopped.
    /// Gives the bytes that a peer has of them, which is zero in the second case.
    pub async fn foresee_uses(&self, peer: Option<&Address>) -> usize {
        let (replica, forecast) = (self.backfills().replica(), &self.segments().forecast);
        let mut uses = Vec::new();
        if let Some(peer) = peer.filter(|_| replica.stream.head().state.format >= Format(4)) {
            let reply = self.endpoint().call(peer, AskUses, repair::CALL_TIMEOUT).await;
            uses = reply.unwrap_or_default();
        }
        let bytes = uses.iter().fold(0, |sum: usize, it| sum.saturating_add(it.resident_bytes));
        let saved = std::mem::take(&mut *forecast.saved.lock());
        *forecast.expected.lock() = if uses.is_empty() { saved } else { uses };
        bytes
    }

    /// Waits until those have been loaded, but for a few.
    pub async fn until_foreseen_are_loaded(&self) {
        let segments = self.segments();
        while !segments.forecast.expected.lock().is_empty() || segments.is_filling.load(Relaxed) {
            sleep(POLL).await;
        }
    }
}

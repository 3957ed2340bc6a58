//! Goes around a slow relay. Its children would otherwise all be slow homes, and some read of most pipelines has one of those.
//!
//! A peer that asks about a position beyond the head shows that the entry has spread. If the source does not send it soon,
//! the worker takes its entries from another one on its parent's level for a while. That is above it in the tree, so no cycle
//! forms, and the voters feed no more workers than before. Proofs and writes still go by way of the parent.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use weir_net::{Address, Host};
use weir_types::Position;

use super::Shared;

/// A parent that is still slow after this costs its children one more wait.
const LIFETIME: Duration = Duration::from_secs(10);
/// The patience doubles so many times at most.
const MAX_DOUBLINGS: u32 = 10;

/// What the rest of a worker shares with the task that fetches its entries.
pub(super) struct Detours {
    /// The last position that a peer has asked about before the head had reached it.
    pub asked_about: watch::Sender<Position>,
    begun: Counter,
}

impl Detours {
    pub fn new(host: &Host) -> Detours {
        let help = "Times that entries were taken from another worker, since their source was slow";
        Detours {
            asked_about: watch::Sender::default(),
            begun: host.metric("stream_detours", help),
        }
    }
}

/// Where a worker's entries come from, if not from its parent.
#[derive(Default)]
pub(super) struct Detour {
    way: Option<Way>,
    /// The head when a source was last left, and how many have been left there. Any source may be slow with a large entry.
    left: (Position, u32),
    /// The last position that a source has said it has.
    offered: AtomicU64,
}

struct Way {
    parent: Address,
    source: Address,
    ends: Instant,
}

impl Detour {
    /// The worker to ask in place of `parent`, if any.
    pub fn around(&mut self, parent: &Address) -> Option<Address> {
        self.way.take_if(|way| way.parent != *parent || way.ends <= Instant::now());
        self.way.as_ref().map(|way| way.source.clone())
    }

    pub fn end(&mut self) {
        self.way = None;
    }

    /// Notes the `head` of the source. While that is beyond the worker's, the worker is catching up, and no source would be quicker.
    pub fn note_offer(&self, head: Position) {
        self.offered.store(head.0, Relaxed);
    }

    fn left_at(&self, head: Position) -> u32 {
        if self.left.0 == head { self.left.1 } else { 0 }
    }
}

impl Shared {
    /// Waits until `source` proves slow, and gives another worker to ask in place of `parent`.
    pub(super) async fn better_source(
        &self,
        detour: &Detour,
        [parent, source]: [&Address; 2],
    ) -> Address {
        let mut asked_about = self.detours.asked_about.subscribe();
        loop {
            asked_about.changed().await.expect("it has the sender");
            let wanted = *asked_about.borrow_and_update();
            let doublings = detour.left_at(self.window.head().position).min(MAX_DOUBLINGS);
            let patience = self.endpoint.silence_delay() * (1 << doublings);
            if timeout(patience, self.window.wait_for(wanted)).await.is_err()
                && detour.offered.load(Relaxed) <= self.window.head().position.0
                && !self.endpoint.is_receiving_bulk(source)
                && let Some(other) = self.beside(parent, source)
            {
                return other;
            }
        }
    }

    pub(super) fn begin_detour(&self, detour: &mut Detour, parent: Address, source: Address) {
        let (head, ends) = (self.window.head().position, Instant::now() + LIFETIME);
        (detour.way, detour.left) =
            (Some(Way { parent, source, ends }), (head, detour.left_at(head) + 1));
        self.detours.begun.inc();
    }

    /// Any worker on the level of `parent`, other than that and `source`, if `parent` is this worker's own in the tree.
    fn beside(&self, parent: &Address, source: &Address) -> Option<Address> {
        let placement = &self.window.head().state.placement;
        let own = placement.parent(placement.worker_at(self.endpoint.address())?);
        let level = placement.ancestors(own.filter(|&it| placement.address(it) == parent)?).count();
        let peers =
            placement.up_workers().iter().filter(|&&it| placement.ancestors(it).count() == level);
        let others =
            peers.map(|&it| placement.address(it)).filter(|it| ![parent, source].contains(it));
        let others = Vec::from_iter(others);
        Some(others[(self.host.random() as usize).checked_rem(others.len())?].clone())
    }
}

//! What comes down the tree: committed entries, in order, each checked against its checksum.
//!
//! Any node's copy of a position is as good as any other's, so a worker leaves a parent that lacks
//! what it needs, or lags, with no more ado than asking someone else.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use weir_cluster::Entry;
use weir_net::Address;
use weir_types::Position;

use super::window::Slot;
use super::{Shared, Step};
use crate::encoded::{Encoded, process};
use crate::protocol::{Fetch, Fetched};

/// Generous, for a very large entry. A dead parent is noticed sooner, by its missing proofs.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A parent is left if it lacks an entry that was committed this long ago.
const LAGGING: Duration = Duration::from_millis(300);

impl Shared {
    pub(super) async fn fetch_entries(self: Arc<Self>) {
        loop {
            self.window.make_room().await;
            self.with_parent(async |parent| {
                if !self.fetch(&parent).await {
                    sleep(RETRY_PAUSE).await;
                }
            })
            .await;
        }
    }

    /// Returns whether `parent` is worth asking again at once.
    async fn fetch(&self, parent: &Address) -> bool {
        let head = self.window.head();
        let overdue = self.proofs.committed_before(LAGGING);
        let request = Fetch { after: head.position };
        let of_use = match self.endpoint.call(parent, request, FETCH_TIMEOUT).await {
            Ok(Fetched::Entries { entries, head: theirs }) => {
                self.receive(head, entries).await && theirs >= overdue
            }
            Ok(Fetched::Start { position, time, state }) => {
                tracing::info!("the log now starts at {position}; skipping from {}", head.position);
                self.window.restart(position, time, state);
                self.note_head();
                true
            }
            Ok(Fetched::Forgotten) => false,
            Err(_) => return false,
        };
        let mut route = self.route.lock();
        if !of_use && !route.is_voter(parent) {
            route.shun(parent);
        }
        of_use
    }

    /// Adds the entries that follow `head` to the window. Returns whether they were intact.
    async fn receive(&self, head: Arc<Step>, entries: Vec<Encoded>) -> bool {
        if entries.is_empty() {
            return true;
        }
        let (bytes, catalog) =
            (entries.iter().map(Encoded::size).sum(), head.state.catalog.version());
        let Some(slots) = process(&self.host, bytes, move || decode(&head, entries)).await else {
            tracing::error!("received a damaged entry");
            return false;
        };
        self.received_bytes.inc_by(bytes as u64);
        self.window.extend(slots);
        if self.note_head().state.catalog.version() != catalog {
            // A DDL statement is waiting to hear that every worker has this.
            self.news.lock().last_sent = None;
            self.proofs.demand();
        }
        true
    }

    pub(super) fn note_head(&self) -> Arc<Step> {
        let head = self.window.head();
        self.position.set(head.position.0 as i64);
        head.state.id.inspect(|&id| self.endpoint.join_cluster(id));
        head
    }
}

fn decode(head: &Step, entries: Vec<Encoded>) -> Option<Vec<Slot>> {
    let (mut position, mut state): (Position, _) = (head.position, head.state.clone());
    let slots = entries.into_iter().map(|encoded| {
        let entry: Entry = encoded.decode()?;
        position = position.next();
        if entry.alters_state() {
            Arc::make_mut(&mut state).apply(&entry);
        }
        Some(Slot { step: Arc::new(Step { position, entry, state: state.clone() }), encoded })
    });
    slots.collect()
}

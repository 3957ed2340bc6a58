//! What comes down the tree: committed entries, in order, each checked against its checksum.
//!
//! A node gives only entries that follow from the asker's head. Then any node's copy is as good as any
//! other's, so a worker leaves a parent that lacks what it needs, or lags, with no more ado than asking
//! someone else.

use std::pin::pin;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use futures::{StreamExt, future::join_all};
use tokio::time::sleep;
use weir_cluster::{ClusterState, Entry, Term};
use weir_net::Address;
use weir_types::Position;

use super::detour::Detour;
use super::window::Slot;
use super::{IN_TOUCH, Shared, Step};
use crate::encoded::{Encoded, process};
use crate::protocol::{Fetch, Fetched, HOLD};

/// Generous, for a very large entry. A dead parent is noticed sooner, by its missing proofs.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for a large entry too, though a voter that is silent is waited for.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(10);
/// No proofs come by a detour, so only this ends one to a dead worker. It does not run while a large entry arrives.
const DETOUR_TIMEOUT: Duration = HOLD.saturating_mul(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A parent is left if it lacks an entry that was committed this long ago.
const LAGGING: Duration = Duration::from_millis(300);

const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// What to do after a fetch.
enum Next {
    AskAgain,
    Pause,
    /// The source lacks what is needed, or lags.
    Shun,
    AskInstead(Address),
}

impl Shared {
    pub(super) fn takes_entries(&self) -> bool {
        !self.is_halted.load(Ordering::Relaxed) && !self.has_diverged()
    }

    pub(super) async fn fetch_entries(self: Arc<Self>) {
        let mut detour = Detour::default();
        while self.takes_entries() {
            self.window.make_room().await;
            self.with_parent(async |parent| {
                let other = detour.around(&parent);
                match self.fetch(&detour, [&parent, other.as_ref().unwrap_or(&parent)]).await {
                    Next::AskAgain => {}
                    Next::AskInstead(source) => self.begin_detour(&mut detour, parent, source),
                    _ if other.is_some() => detour.end(),
                    Next::Shun if !self.route.lock().is_voter(&parent) => {
                        self.route.lock().shun(&parent);
                        sleep(RETRY_PAUSE).await;
                    }
                    Next::Shun | Next::Pause => sleep(RETRY_PAUSE).await,
                }
            })
            .await;
        }
    }

    /// While the log is out of reach, asks one random worker after another for what it has more.
    ///
    /// When the voters fail, each worker's stream stops at a position of its own. Reads with a
    /// raised bound go on, but only if a gateway and the shards that it reads agree on one.
    pub(super) async fn catch_up_with_peers(self: Arc<Self>) {
        loop {
            sleep(self.starving_interval()).await;
            if self.proofs.any_within(IN_TOUCH) || !self.takes_entries() {
                continue;
            }
            self.window.make_room().await;
            let head = self.window.head();
            let placement = &head.state.placement;
            let me = placement.worker_at(self.endpoint.address());
            let mut peers = placement.workers.keys().filter(|&&worker| Some(worker) != me);
            let count = placement.workers.len() - usize::from(me.is_some());
            let chosen = (self.host.random() as usize).checked_rem(count);
            let Some(&peer) = chosen.and_then(|nth| peers.nth(nth)) else { continue };
            let request = Fetch { after: head.stamp(), follows: false };
            let reply = self.endpoint.call(placement.address(peer), request, PEER_TIMEOUT).await;
            if let Ok(Fetched::Entries { entries, .. }) = reply
                && let Some(mut slots) = self.decode(head.clone(), entries).await
            {
                self.load_guard.cut(&mut slots).await;
                self.append(&head, slots).await;
            }
        }
    }

    /// Whether some voter gives the entries that follow `position`, and none says that it has dropped them.
    pub(super) async fn voters_have_all_after(&self, position: Position) -> bool {
        let Some(after) = self.window.head().state.lineage.stamp_at(position) else { return false };
        let voters = self.route.lock().voters();
        let ask =
            |voter| self.endpoint.call(voter, Fetch { after, follows: false }, INQUIRY_TIMEOUT);
        let replies = Vec::from_iter(join_all(voters.iter().map(ask)).await.into_iter().flatten());
        replies.iter().any(|it| matches!(it, Fetched::Entries { head, .. } if *head >= position))
            && !replies.iter().any(|it| matches!(it, Fetched::Start { .. }))
    }

    /// A `part` of each of one batch of the entries after a past `position`: from the window, or else from a voter that still has them.
    pub(super) async fn parts_after<T>(
        &self,
        position: Position,
        part: fn(&Entry) -> T,
    ) -> Option<Vec<T>> {
        let head = self.window.head();
        let after = head.state.lineage.stamp_at(position).filter(|_| position < head.position)?;
        if let Ok(steps) = self.window.after(position).await {
            return Some(steps.iter().map(|step| part(&step.entry)).collect());
        }
        let voters = self.route.lock().voters();
        for voter in &voters {
            let reply =
                self.endpoint.call(voter, Fetch { after, follows: false }, INQUIRY_TIMEOUT).await;
            let Ok(Fetched::Entries { mut entries, .. }) = reply else { continue };
            // A voter that has gone on in another history may give entries that this worker has never had.
            entries.truncate((head.position.0 - position.0) as usize);
            let bytes = entries.iter().map(Encoded::size).sum();
            let decode =
                move || entries.iter().map(|it| it.decode::<Entry>()).collect::<Option<Vec<_>>>();
            let entries = process(&self.host, bytes, decode).await?;
            if !entries.is_empty() {
                return Some(entries.iter().map(part).collect());
            }
        }
        None
    }

    /// Takes entries from `source`, which is `parent` or stands in for it.
    async fn fetch(&self, detour: &Detour, [parent, source]: [&Address; 2]) -> Next {
        let overdue = self.proofs.committed_before(LAGGING);
        let request = Fetch { after: self.window.head().stamp(), follows: true };
        let timeout = if source == parent { FETCH_TIMEOUT } else { DETOUR_TIMEOUT };
        let mut replies = pin!(self.endpoint.call_in_parts(source, request, timeout));
        let mut better_source = pin!(self.better_source(detour, [parent, source]));
        let mut of_use = true;
        while of_use {
            let reply = tokio::select! {
                biased;
                reply = replies.next() => reply,
                other = &mut better_source => return Next::AskInstead(other),
            };
            let Some(reply) = reply else { return Next::AskAgain };
            let head = self.window.head();
            of_use = match reply {
                // The head has been moved by another fetch, or has not taken all of the last part.
                Ok(Fetched::Entries { after, .. }) if after != head.stamp() => {
                    return Next::AskAgain;
                }
                Ok(Fetched::Entries { entries, head: theirs, .. }) => {
                    detour.note_offer(theirs);
                    self.receive(head, entries).await && theirs >= overdue
                }
                Ok(Fetched::Start { position, time, state }) => {
                    if !self.may_follow(position, &state).await {
                        return Next::Pause;
                    }
                    tracing::info!(
                        "the log now starts at {position}; skipping from {}",
                        head.position
                    );
                    self.move_head(position, &state.clone(), || {
                        self.window.restart(position, time, state)
                    });
                    true
                }
                Ok(Fetched::Forgotten) => false,
                Err(_) => return Next::Pause,
            };
            self.window.make_room().await;
        }
        Next::Shun
    }

    /// Adds the entries that follow `head` to the window. Returns whether they were intact.
    async fn receive(&self, head: Arc<Step>, entries: Vec<Encoded>) -> bool {
        if entries.is_empty() {
            return true;
        }
        let Some(slots) = self.decode(head.clone(), entries).await else { return false };
        self.append(&head, slots).await
    }

    async fn decode(&self, head: Arc<Step>, entries: Vec<Encoded>) -> Option<Vec<Slot>> {
        let bytes = entries.iter().map(Encoded::size).sum();
        let Some(slots) = process(&self.host, bytes, move || decode(&head, entries)).await else {
            tracing::error!("received a damaged entry");
            return None;
        };
        self.received_bytes.inc_by(bytes as u64);
        Some(slots)
    }

    /// Adds the `slots` that follow `head` to the window. Returns whether there were any, and they may be followed.
    async fn append(&self, head: &Step, slots: Vec<Slot>) -> bool {
        let catalog = head.state.catalog.version();
        let Some(last) = slots.last().map(|slot| slot.step.clone()) else { return false };
        if !self.may_follow(last.position, &last.state).await {
            return false;
        }
        let head = self.move_head(last.position, &last.state, || self.window.extend(slots));
        if head.state.catalog.version() != catalog {
            // A DDL statement is waiting to hear that every worker has this.
            self.news.lock().last_sent = None;
            self.proofs.demand();
        }
        true
    }

    /// Has `advance` bring the head to `state` at `position`, if that follows from it. Gives the new head.
    fn move_head(
        &self,
        position: Position,
        state: &ClusterState,
        advance: impl FnOnce(),
    ) -> Arc<Step> {
        let _one_at_a_time = self.moving_head.lock();
        // Another fetch may have moved the head meanwhile, and even along another history.
        let head = self.window.head();
        let is_halted = self.is_halted.load(Ordering::Relaxed);
        if is_halted || position <= head.position || !state.lineage.has(head.stamp()) {
            return head;
        }
        self.is_marked_down.fetch_or(self.is_down_in(state), Ordering::SeqCst);
        let ended = state.lineage.end_of(head.stamp().term.epoch());
        // Before the store can apply anything that would mislead a worker of another history.
        self.enter(state.lineage.term());
        if let Some(end) = ended {
            self.proofs.forget_from(end);
        }
        advance();
        if ended.is_some() {
            self.proofs.demand();
        }
        self.note_head()
    }

    fn enter(&self, term: Term) {
        self.endpoint.enter_epoch(term.epoch());
        self.endpoint.enter_term(term.within_epoch());
    }

    /// Nor is news waited for on behalf of a worker that has yet to join, or has been given up.
    fn is_down_in(&self, ClusterState { placement, .. }: &ClusterState) -> bool {
        placement.worker_at(self.endpoint.address()).is_none_or(|me| !placement.is_up(me))
    }

    pub(super) fn note_head(&self) -> Arc<Step> {
        let head = self.window.head();
        self.is_marked_down.store(self.is_down_in(&head.state), Ordering::SeqCst);
        self.position.set(head.position.0 as i64);
        self.enter(head.stamp().term);
        head.state.id.inspect(|&id| self.endpoint.join_cluster(id));
        head
    }
}

/// The most that the states of the entries which are decoded together may take. A short entry can make a large state, and
/// the window counts that only once it has the entry.
const MAX_STATE_BYTES: usize = 4 << 20;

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
    // The head moves only to a state that remembers it. The rest are fetched again.
    let remembers_head = |slot: &Slot| slot.step.state.lineage.has(head.stamp());
    let mut bytes = 0;
    let mut has_room = |slot: &Slot| {
        let before = bytes;
        bytes += slot.step.state.bytes_added_by(&slot.step.entry);
        before <= MAX_STATE_BYTES
    };
    slots.take_while(|it| it.as_ref().is_none_or(|it| remembers_head(it) && has_room(it))).collect()
}

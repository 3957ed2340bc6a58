//! Requests for [draws](crate::draws) on their way up the tree. Those that wait together go as one.
//!
//! A worker keeps no draw for a later request, or that could get a lower one than an earlier request elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use weir_types::{Error, Position, Result, SequenceId, SqlState};

use super::{IN_TOUCH, PATIENCE, Shared, Stream};
use crate::draws::{Draw, Drawn};
use crate::protocol::Refusal;

pub(super) const QUEUED_DRAWS: usize = 4096;
/// With this many calls under way, further requests gather for the next.
const CALLS_IN_FLIGHT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// A request in the queue. Dropping it tells whoever made it to ask again.
pub(super) struct Wish {
    sequence: SequenceId,
    count: u64,
    after: Position,
    reply: oneshot::Sender<Drawn>,
}

impl Stream {
    /// `count` draws of a sequence that nobody else gets, each later than any that was given before this call. They
    /// follow every restart up to the head. It waits for as long as there is a leader, however loaded.
    pub async fn draw(&self, sequence: SequenceId, count: u64) -> Result<Drawn> {
        let insist = async {
            loop {
                let head = self.head();
                if !head.state.knows_draws_of(sequence) {
                    return Err(Error::new(
                        SqlState::UNDEFINED_TABLE,
                        "the sequence does not exist",
                    )
                    .with_detail("It was dropped while this transaction was open."));
                }
                let after = head.position;
                drop(head);
                match self.0.wish(sequence, count, after).await {
                    Some(drawn) => return Ok(drawn),
                    None => sleep(RETRY_PAUSE).await,
                }
            }
        };
        let mut insist = std::pin::pin!(insist);
        loop {
            match timeout(PATIENCE, &mut insist).await {
                Ok(outcome) => return outcome,
                Err(_) if self.0.proofs.any_within(IN_TOUCH) => {}
                Err(_) => return Err(Refusal::Unavailable.into()),
            }
        }
    }
}

impl Shared {
    async fn wish(&self, sequence: SequenceId, count: u64, after: Position) -> Option<Drawn> {
        let (reply, drawn) = oneshot::channel();
        self.draws.send(Wish { sequence, count, after, reply }).await.ok()?;
        drawn.await.ok()
    }

    pub(super) fn serve_draws(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.serve(move |Draw { after, counts }| {
            let shared = shared.clone();
            async move {
                let wish = |(sequence, count)| shared.wish(sequence, count, after);
                join_all(counts.into_iter().take(QUEUED_DRAWS).map(wish)).await
            }
        });
    }

    pub(super) async fn forward_draws(self: Arc<Self>, mut queue: mpsc::Receiver<Wish>) {
        let slots = Arc::new(Semaphore::new(CALLS_IN_FLIGHT));
        loop {
            let (slot, mut wishes) = (slots.clone().acquire_owned().await, Vec::new());
            let Some(first) = queue.recv().await else { return };
            // Sessions that are ready to run may as well share the message.
            tokio::task::yield_now().await;
            wishes.push(first);
            wishes.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(QUEUED_DRAWS - 1));
            wishes.retain(|wish| !wish.reply.is_closed());
            let shared = self.clone();
            tokio::spawn(async move {
                shared.fulfil(wishes).await;
                drop(slot);
            });
        }
    }

    async fn fulfil(&self, wishes: Vec<Wish>) {
        let Some(after) = wishes.iter().map(|wish| wish.after).max() else { return };
        let mut counts = BTreeMap::<SequenceId, u64>::new();
        for wish in &wishes {
            let count = counts.entry(wish.sequence).or_default();
            *count = count.saturating_add(wish.count);
        }
        let request = Draw { after, counts: counts.clone().into_iter().collect() };
        let call = async |parent| self.endpoint.call(&parent, request, CALL_TIMEOUT).await;
        let replies = self.with_parent(call).await.and_then(Result::ok).unwrap_or_default();
        let mut replies = BTreeMap::from_iter(counts.into_keys().zip(replies));
        for Wish { sequence, count, reply, .. } in wishes {
            if let Some(drawn) =
                replies.get_mut(&sequence).and_then(|all| all.as_mut()?.take(count))
            {
                let _ = reply.send(drawn);
            }
        }
    }
}

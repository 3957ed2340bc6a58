//! What an owner does for its heavy keys unasked: it pays for them, has each at two workers, and writes them to disk.
//!
//! Nothing here is agreed on or handed over. Each holder offers each key to its owners now and then, and at once when the key is new
//! or workers have come or gone. So a key that one owner has lost comes back from the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::WorkerId;

use super::checkpoint::{self, SavedKey};
use super::holdings::Holding;
use super::limits::{
    CHECKPOINT_INTERVAL, CHURNED_CHECKPOINT_INTERVAL, KEYS_PER_BATCH, KEYS_PER_OFFER, OWNERS,
    PAYING_INTERVAL, POLL,
};
use super::messages::{Purpose, Reply, Seek};
use super::owner::{Computes, Owner};
use crate::cells::CellId;

impl Owner {
    /// Looks after the heavy keys, for ever.
    pub async fn keep_custody(self: Arc<Self>, filler: Arc<impl Computes>) {
        let save = async {
            let is_churned = self.cells.tuning.is_churned;
            loop {
                sleep(if is_churned { CHURNED_CHECKPOINT_INTERVAL } else { CHECKPOINT_INTERVAL })
                    .await;
                self.write_checkpoint().await;
            }
        };
        let pay = async {
            loop {
                sleep(PAYING_INTERVAL).await;
                self.holdings.pay_upkeep(&self.cells);
            }
        };
        tokio::join!(biased; self.restore_all(&filler), save, pay, self.keep_offering(&filler));
    }

    async fn keep_offering(self: &Arc<Self>, filler: &Arc<impl Computes>) {
        let (mut version, mut offered_at) = (0, Instant::now());
        loop {
            let has_new = timeout(POLL, self.holdings.has_new.notified()).await.is_ok();
            let latest = self.peers.stream.head().state.placement.version;
            let is_due = std::mem::replace(&mut version, latest) != latest
                || offered_at.elapsed() >= CHECKPOINT_INTERVAL;
            if is_due {
                offered_at = Instant::now();
            }
            if is_due || has_new {
                self.offer(
                    filler,
                    self.holdings
                        .take_list()
                        .into_iter()
                        .filter(|it| is_due || it.is_new)
                        .collect(),
                )
                .await;
            }
        }
    }

    /// Has the other owners of some keys copy those that they lack. It gives up any that it does not own, once both have it.
    async fn offer(self: &Arc<Self>, filler: &Arc<impl Computes>, holdings: Vec<Holding>) {
        let step = self.peers.stream.head().outline();
        let (placement, at) = (&step.state.placement, self.cells.now().0);
        let (me, mut offers) = (self.peers.me(placement), BTreeMap::<WorkerId, Vec<_>>::new());
        // For each key, how many of its owners have yet to say that they have it.
        let mut awaited = vec![usize::MAX; holdings.len()];
        for (nth, Holding { range, read_at, .. }) in holdings.iter().enumerate() {
            let id = CellId::of(range).filter(|_| self.directory.can_own(range, &step));
            let depth =
                id.and_then(|id| Some(self.cells.cache.section(&id).peek(&id)?.head.depth()));
            // A copy that a reader has made lacks the reserve.
            let Some(least_rows) = depth.map(|depth| depth.min(4 * range.rows) / 2 + 1) else {
                continue;
            };
            let owners = self.directory.owners_of(range, &step, placement);
            awaited[nth] = owners.len().clamp(1, OWNERS);
            for &owner in owners.iter().take(OWNERS).filter(|&&it| Some(it) != me) {
                let (range, purpose, read_at) = (range.clone(), Purpose::BackUp, Some(*read_at));
                offers
                    .entry(owner)
                    .or_default()
                    .push((nth, Seek { range, at, least_rows, purpose, asker: me, read_at }));
            }
        }
        let send = async |(owner, offers): (WorkerId, Vec<(usize, Seek)>)| {
            let mut held = Vec::new();
            for some in offers.chunks(KEYS_PER_OFFER) {
                let seeks = some.iter().map(|(_, seek)| seek.clone()).collect();
                let replies =
                    self.seek_all(filler, owner, &step.state, seeks).await.unwrap_or_default();
                held.extend(
                    some.iter()
                        .zip(replies)
                        .filter(|(_, it)| matches!(it, Reply::Held))
                        .map(|((nth, _), _)| *nth),
                );
            }
            held
        };
        for nth in
            join_all(Vec::from_iter(offers.into_iter().map(send))).await.into_iter().flatten()
        {
            awaited[nth] -= 1;
            if awaited[nth] == 0 {
                self.holdings.remove(&holdings[nth].range);
            }
        }
    }

    /// Writes the dearest of its keys to disk. It does nothing while those of the last checkpoint are still being restored.
    pub async fn write_checkpoint(&self) {
        let _only_writer = self.writing.lock().await;
        if !self.saved_keys.list().await.is_empty() {
            return;
        }
        let keys = self.keys_to_save().await;
        let count = keys.len();
        tracing::trace!(indexes = ?Vec::from_iter(keys.iter().map(|it| it.range.index.0)), "saving");
        let checkpoint = match count {
            0 if self.saved.get() == 0 => return,
            0 => None,
            _ => Some(self.host.blocking(move || checkpoint::encode(&keys)).await),
        };
        match checkpoint::replace(&*self.saved_keys.disk, checkpoint).await {
            Ok(()) => _ = self.saved.set(count as i64),
            Err(error) => tracing::debug!(%error, "cannot write the checkpoint of heavy keys"),
        }
    }

    /// The dearest keys that a checkpoint has room for. Those of one shape are read together, so that they mostly share a position.
    async fn keys_to_save(&self) -> Vec<SavedKey> {
        let (mut shapes, mut room) =
            (BTreeMap::<_, Vec<_>>::new(), self.max_checkpoint_bytes() / 2);
        for holding in self.holdings.list() {
            let range = &holding.range;
            let left = self.cells.latest_unread(range).and_then(|(_, prefix, _)| {
                room.checked_sub(
                    size_of::<SavedKey>() + range.key.heap_size() + prefix.rows.heap_size(),
                )
            });
            if let Some((left, id)) = left.zip(CellId::of(range)) {
                room = left;
                shapes.entry(id.shape()).or_default().push(holding);
            }
            tokio::task::yield_now().await;
        }
        let mut keys = Vec::new();
        for some in shapes.values().flat_map(|all| all.chunks(KEYS_PER_BATCH)) {
            let read = |it: &Holding| {
                let (at, prefix, _) = self.cells.latest_unread(&it.range)?;
                Some((prefix, self.peers.stream.at(at)?))
            };
            let heads = Vec::from_iter(some.iter().map(read));
            for (Holding { range, cost, read_at, .. }, head) in some.iter().zip(heads) {
                let Some((prefix, step)) = head else { continue };
                keys.extend(SavedKey::new(range.clone(), prefix, &step, *cost, *read_at));
                tokio::task::yield_now().await;
            }
        }
        keys
    }
}

//! What an owner does for its heavy keys unasked: it pays for them, has each at two workers, and writes them to disk.
//!
//! Nothing here is agreed on or handed over. Each holder offers each key to its owners now and then, and at once when the key is new
//! or workers have come or gone. So a key that one owner has lost comes back from the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::WorkerId;
use weir_plan::Range;

use super::checkpoint::{self, SavedKey};
use super::holdings::Holding;
use super::limits::{
    CHECKPOINT_INTERVAL, CHURNED_CHECKPOINT_INTERVAL, COMPUTED_AT_ONCE, KEYS_PER_OFFER, OWNERS,
    PAYING_INTERVAL, POLL,
};
use super::messages::{Purpose, Reply, Seek};
use super::owner::{Computes, Owner};
use crate::cells::CellId;

impl Owner {
    /// Looks after the heavy keys, for ever.
    pub async fn keep_custody(self: Arc<Self>, filler: Arc<impl Computes>) {
        let save = async {
            self.restore_all(&filler).await;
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
        tokio::join!(biased; save, pay, self.keep_offering(&filler));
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
        if !self.restorer.list().await.is_empty() {
            return;
        }
        let (mut keys, mut room) = (Vec::new(), self.max_checkpoint_bytes() / 2);
        for Holding { range, cost, read_at, .. } in self.holdings.list() {
            let saved = self.cells.latest_unread(&range).and_then(|(at, prefix, _)| {
                room = room.checked_sub(
                    size_of::<SavedKey>() + range.key.heap_size() + prefix.rows.heap_size(),
                )?;
                SavedKey::new(range, prefix, &*self.peers.stream.at(at)?, cost, read_at)
            });
            keys.extend(saved);
            tokio::task::yield_now().await;
        }
        let count = keys.len();
        tracing::trace!(indexes = ?Vec::from_iter(keys.iter().map(|it| it.range.index.0)), "saving");
        let checkpoint = match count {
            0 if self.saved.get() == 0 => return,
            0 => None,
            _ => Some(self.host.blocking(move || checkpoint::encode(&keys)).await),
        };
        match checkpoint::replace(&*self.restorer.disk, checkpoint).await {
            Ok(()) => _ = self.saved.set(count as i64),
            Err(error) => tracing::debug!(%error, "cannot write the checkpoint of heavy keys"),
        }
    }

    /// Gets each key of the checkpoint that this worker still owns: from another worker, from the checkpoint, or by computing it.
    async fn restore_all(self: &Arc<Self>, filler: &Arc<impl Computes>) {
        let mut saved = self.restorer.list().await;
        self.saved.set(saved.len() as i64);
        if !saved.is_empty() {
            self.until_cluster_is_back().await;
        }
        // A count that rankings need costs less than they do.
        saved.sort_by_key(|(_, cost, _)| *cost);
        let restore = |(range, _, read_at)| Box::pin(self.restore(filler, range, read_at));
        stream::iter(saved).for_each_concurrent(COMPUTED_AT_ONCE, restore).await;
        self.restorer.finish().await;
    }

    async fn restore(self: &Arc<Self>, filler: &Arc<impl Computes>, range: Range, read_at: i64) {
        loop {
            let step = self.cells.reached();
            if !self.directory.can_own(&range, &step) {
                return;
            }
            let placement = &step.state.placement;
            let owners = self.directory.owners_of(&range, &step, placement);
            let purpose = match owners.iter().position(|&it| Some(it) == self.peers.me(placement)) {
                Some(0) => Purpose::Read,
                Some(1..OWNERS) => Purpose::BackUp,
                // A worker that has restarted may be called down for a moment. It would lose its whole checkpoint.
                _ if self.peers.me(placement).is_some_and(|me| !placement.is_up(me)) => {
                    sleep(POLL).await;
                    continue;
                }
                _ => return,
            };
            let (at, least_rows, read_at) = (step.position, range.rows / 2 + 1, Some(read_at));
            let seek = Seek { range: range.clone(), at, least_rows, purpose, asker: None, read_at };
            let reply = self.clone().answer(filler.clone(), seek).await;
            if !matches!(reply, Reply::Working) {
                let (index, is_lost) = (range.index.0, matches!(reply, Reply::Absent));
                tracing::trace!(index, is_lost, "restoring a heavy key has ended");
                return;
            }
        }
    }
}

//! Makes cells of the keys that a worker had [saved](super::saved) before it started.
//!
//! The longer a key waits, the more writes it must catch up with. So all are copied or restored before any is computed.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use weir_plan::Range;

use super::checkpoint::SavedKey;
use super::flights::Flight;
use super::limits::{
    CALL_PATIENCE, COMPUTED_AT_ONCE, OWNERS, PEERS_PATIENCE, POLL, RESTORE_ATTEMPTS,
};
use super::messages::{FORMAT, GetKeys, Head, Purpose, Reply, Seek};
use super::owner::{Computes, Owner};
use crate::cells::CellId;

impl Owner {
    /// Gets each key of the checkpoint that this worker still owns: from another worker, from the checkpoint, or by computing it.
    pub(super) async fn restore_all(self: &Arc<Self>, filler: &Arc<impl Computes>) {
        let mut saved = self.saved_keys.list().await;
        self.saved.set(saved.len() as i64);
        if !saved.is_empty() {
            self.until_cluster_is_back().await;
        }
        // A count that rankings need costs less than they do.
        saved.sort_by_key(|(_, cost, _)| *cost);
        for may_compute in [false, true] {
            let restore =
                |(range, _, read_at)| Box::pin(self.restore(filler, range, read_at, may_compute));
            stream::iter(saved.clone()).for_each_concurrent(COMPUTED_AT_ONCE, restore).await;
            self.saved_keys.finish().await;
        }
    }

    async fn restore(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        range: Range,
        read_at: i64,
        may_compute: bool,
    ) {
        let least_rows = range.rows / 2 + 1;
        while !may_compute || self.head_of(&range, least_rows).is_none() {
            let step = self.cells.reached();
            if !self.directory.can_own(&range, &step) {
                return;
            }
            let placement = &step.state.placement;
            let owners = self.directory.owners_of(&range, &step, placement);
            let purpose = match owners.iter().position(|&it| Some(it) == self.peers.me(placement)) {
                Some(0) if may_compute => Purpose::Read,
                Some(0..OWNERS) if !may_compute => Purpose::BackUp,
                // A worker that has restarted may be called down for a moment. It would lose its whole checkpoint.
                _ if self.peers.me(placement).is_some_and(|me| !placement.is_up(me)) => {
                    sleep(POLL).await;
                    continue;
                }
                _ => return,
            };
            let (at, read_at) = (step.position, Some(read_at));
            let seek = Seek { range: range.clone(), at, least_rows, purpose, asker: None, read_at };
            let reply = self.clone().answer(filler.clone(), seek).await;
            if !matches!(reply, Reply::Working) {
                let (index, is_lost) = (range.index.0, matches!(reply, Reply::Absent));
                tracing::trace!(index, is_lost, may_compute, "restoring a heavy key has ended");
                return;
            }
        }
    }

    /// Whether the key of `range` is in the checkpoint that this worker has started with, and is still restoring.
    pub(super) async fn is_saved(&self, range: &Range) -> bool {
        !self.has_lost_the_log()
            && self.saved_keys.batch_of(&CellId::of(range).expect("it can be kept")).await.is_some()
    }

    /// Whether its stream has stood still for long. It then restores nothing, so nobody should wait for that.
    fn has_lost_the_log(&self) -> bool {
        let (latest, last) = (self.peers.stream.head().position, &mut *self.last_entry.lock());
        if last.0 != latest {
            *last = (latest, Instant::now());
        }
        !self.is_cluster_back.initialized() && last.1.elapsed() >= PEERS_PATIENCE
    }

    /// Makes a cell of a key that the checkpoint has. Those who look for a copy meanwhile wait for its `flight`.
    pub(super) async fn restore_one(
        &self,
        filler: &Arc<impl Computes>,
        seek: &Seek,
        flight: &Flight,
    ) -> Option<Head> {
        let batch = self.saved_keys.batch_of(&CellId::of(&seek.range)?).await?;
        flight.is_computing.store(true, Relaxed);
        while timeout(POLL, self.until_cluster_is_back()).await.is_err() {
            if self.has_lost_the_log() {
                flight.is_computing.store(false, Relaxed);
                return None;
            }
        }
        batch.is_done.get_or_init(|| Box::pin(self.restore_batch(filler, &batch.keys))).await;
        let head = self.head_of(&seek.range, seek.least_rows);
        flight.is_computing.store(head.is_some(), Relaxed);
        head
    }

    /// Makes cells of those `keys` of one batch that have none.
    async fn restore_batch(&self, filler: &Arc<impl Computes>, keys: &[SavedKey]) {
        let is_missing =
            |key: &&SavedKey| self.head_of(&key.range, key.range.rows / 2 + 1).is_none();
        let mut missing = Vec::from_iter(keys);
        // Lookups fail while other workers are still starting.
        for attempt in 0..RESTORE_ATTEMPTS {
            sleep(POLL * attempt).await;
            let (mut wanted, mut holes) = (Vec::new(), Vec::new());
            for key in missing.iter().copied().filter(is_missing) {
                if let Some(hole) = self.admission.open_ahead(&key.range) {
                    wanted.push(key);
                    holes.push(Some(hole));
                }
            }
            let Some(start) = holes.iter().flatten().map(|it| it.start()).max() else { return };
            let step = self.cells.reach(start).await;
            let _pin = self.cells.pin(step.position);
            let catching_up = Box::pin(self.saved_keys.catch_up(filler, &wanted, &step));
            let caught_up = self.shards.keep_during(step.position, catching_up).await;
            for (nth, prefix) in caught_up.prefixes {
                let (key, hole) = (wanted[nth], holes[nth].take().expect("each comes once"));
                hole.fill(&self.cells, prefix, step.position, key.cost);
                if !is_missing(&key) {
                    self.directory.note_cost(&key.range, key.cost);
                    self.holdings.add(&key.range, key.cost, key.read_at);
                    self.restored.inc();
                }
                tokio::task::yield_now().await;
            }
            missing =
                wanted.into_iter().zip(holes).filter_map(|(key, it)| it.map(|_| key)).collect();
            if missing.is_empty() || !caught_up.is_worth_retrying {
                break;
            }
        }
        if let Some(first) = missing.first() {
            let (index, keys) = (first.range.index.0, missing.len());
            tracing::info!(index, keys, "heavy keys cannot be had from the checkpoint");
        }
    }

    /// Waits until this worker has caught up since it started, and for a while until the others are up. Its lookups go to their shards.
    async fn until_cluster_is_back(&self) {
        let has_all = async || {
            let step = self.cells.reach_unhurried(self.peers.stream.latest().await.ok()?).await;
            let placement = &step.state.placement;
            placement.is_up(self.peers.me(placement)?).then_some(())?;
            // After a quick restart of all, the log has not noticed that any was away.
            let is_serving = async |&worker| {
                let (endpoint, address) = (&self.peers.endpoint, placement.address(worker));
                step.state.format < FORMAT
                    || address == endpoint.address()
                    || endpoint.call(address, GetKeys(Vec::new()), CALL_PATIENCE).await.is_ok()
            };
            let up = placement.up_workers();
            let are_serving = || join_all(Vec::from_iter(up.iter().map(is_serving)));
            Some(up.len() == placement.workers.len() && !are_serving().await.contains(&false))
        };
        let wait = async || {
            let mut deadline = None;
            loop {
                match has_all().await {
                    Some(true) => return,
                    Some(false)
                        if Instant::now()
                            >= *deadline.get_or_insert(Instant::now() + PEERS_PATIENCE) =>
                    {
                        return;
                    }
                    _ => sleep(POLL).await,
                }
            }
        };
        self.is_cluster_back.get_or_init(wait).await;
    }
}

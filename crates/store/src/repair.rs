//! Brings shards to this worker from its peers, while writes go on.
//!
//! A shard that is being copied follows the stream like any other, and each page of its older rows
//! is read at the position that this worker has reached. So nothing is spooled, no snapshot is
//! held for long, any replica can give the next page, and a restart resumes where it was.
//!
//! What is copied must be flushed and compacted, on a disk that clients' reads, and perhaps a
//! voter's fsyncs, are waiting for. So while there are clients, copies yield as backfills do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};
use weir_net::Address;
use weir_types::ShardId;

use crate::Backfills;
use crate::holdings::Holding;
use crate::messages::{CopyPage, Inventory};
use crate::store::Replica;
use crate::writer::Writer;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Enough to overlap one shard's round trips with another's writes.
const CONCURRENT_COPIES: usize = 2;

/// The bytes a second that a worker's copies take their share of, and the least that they get:
/// however much clients suffer, the shards are at risk until they are copied.
const FULL_RATE: f32 = 64e6;
const LEAST_RATE: f32 = 8e6;

/// Runs for the life of the node.
pub async fn run(replica: Arc<Replica>, backfills: Backfills) {
    loop {
        let copying: Vec<ShardId> = {
            let writer = replica.writer.lock().await;
            let all = writer.holdings().all().iter();
            let partial = all.filter(|(_, holding)| **holding != Holding::Whole);
            partial.map(|(&shard, _)| shard).collect()
        };
        stream::iter(copying)
            .for_each_concurrent(CONCURRENT_COPIES, |shard| copy(&replica, shard, &backfills))
            .await;
        sleep(CHECK_INTERVAL).await;
    }
}

/// Copies until the shard is whole or no longer wanted, or until no peer gives the next page.
async fn copy(replica: &Replica, shard: ShardId, backfills: &Backfills) {
    for peer in peers(replica, shard) {
        loop {
            let began = Instant::now();
            let Some((at, from)) = replica.writer.lock().await.begin_page(shard) else { return };
            let reply =
                replica.endpoint.call(&peer, CopyPage { at, shard, from }, CALL_TIMEOUT).await;
            let page = reply.ok().and_then(Result::ok);
            let size = page.as_ref().map(|page| {
                let bytes = page.rows.iter().map(|(key, row)| key.len() + row.len());
                (page.rows.len() as u64, bytes.sum::<usize>())
            });
            replica.write(move |writer| writer.finish_page(shard, page)).await;
            let Some((rows, bytes)) = size else { break };
            replica.rows_copied.inc_by(rows);
            let has_spare = replica.stream.head().state.placement.live_replicas(shard).count() > 1;
            if has_spare && backfills.share() < 1.0 {
                let rate = (FULL_RATE * backfills.share()).max(LEAST_RATE);
                let due = Duration::from_secs_f32((bytes * CONCURRENT_COPIES) as f32 / rate);
                sleep_until(began + due).await;
            }
        }
    }
}

/// Empties a disk that is stale or damaged, once every shard on it is safe on a peer. Until then
/// it may be the last copy of something, and is left alone. Tells whether it was emptied.
pub async fn replace_unsound_disk(replica: &Replica) -> bool {
    let writer = replica.writer.lock().await;
    let Some(since) = writer.unsound_since() else { return false };
    let mut at_risk: BTreeSet<ShardId> = writer.holdings().whole().collect();
    drop(writer);
    let peers: BTreeSet<Address> =
        at_risk.iter().flat_map(|&shard| peers(replica, shard)).collect();
    let ask = |peer| replica.endpoint.call(peer, Inventory, CALL_TIMEOUT);
    // An unsound store says that it has saved nothing, so two of them cannot each rely on the
    // other. One that is far behind does not count, since the log may have left it behind too.
    for progress in join_all(peers.iter().map(ask)).await.into_iter().flatten() {
        at_risk.retain(|shard| progress.applied < since || !progress.saved.contains(shard));
    }
    if !at_risk.is_empty() {
        return false;
    }
    tracing::warn!("emptying the store, to copy its shards from peers");
    replica.write(Writer::start_over).await;
    replica.rebuilds.inc();
    true
}

/// The other replicas of a shard, the likeliest to have it first.
pub fn peers(replica: &Replica, shard: ShardId) -> Vec<Address> {
    let head = replica.stream.head();
    let placement = &head.state.placement;
    let mut replicas = placement.replicas(shard).to_vec();
    replicas
        .sort_by_cached_key(|r| (!(r.serving && placement.is_up(r.worker)), replica.host.random()));
    let addresses = replicas.iter().map(|r| placement.address(r.worker).clone());
    addresses.filter(|address| address != replica.endpoint.address()).collect()
}

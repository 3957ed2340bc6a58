//! Finds out when no peer can give a shard that this worker's stale store has.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_net::Address;

use super::vouching::{Holders, inventories};
use super::{RETRY_AFTER, peers};
use crate::Bucket;
use crate::engine::EngineError;
use crate::store::Replica;

/// How long a stale store's shard has no source before the worker starts again.
const STRANDED_PATIENCE: Duration = Duration::from_secs(15);

/// Waits until a shard can only be brought back by the log, from this worker's stale store. All that the
/// worker has in memory is at a later position, so it has to start again. To others that is a crash.
///
/// That is of no use while the disk fails or the log is out of reach, or once the log has been cut past the stale store.
/// And it would cut off the worker's clients, and discard what may then be the only copy that is up to date.
pub async fn until_stranded(replica: &Replica) {
    let mut since = Instant::now();
    loop {
        sleep(RETRY_AFTER).await;
        let is_due = since.elapsed() >= STRANDED_PATIENCE;
        if (is_due && !could_catch_up(replica).await) || !is_stranded(replica).await {
            since = Instant::now();
        } else if is_due && disk_works(replica).await {
            return;
        } else if is_due {
            since = Instant::now();
        }
    }
}

/// A full disk counts as working: a start frees the room of a provisional store, and then waits for any more that it needs.
async fn disk_works(replica: &Replica) -> bool {
    let engine = replica.engine.clone();
    match replica.host.blocking(move || engine.probe_disk()).await {
        Ok(()) | Err(EngineError::Full(_)) => true,
        Err(error) => {
            tracing::error!(%error, "the stale store cannot catch up until the disk takes writes");
            false
        }
    }
}

async fn could_catch_up(replica: &Replica) -> bool {
    let durable = replica.writer.lock().await.progress().durable;
    replica.stream.could_start_from(durable).await
}

/// Whether no replica serves all the rows of some shard of the stale store, and a start would lose no last copy.
///
/// It discards a provisional store, which the log has never counted on. Even so, each shard that is whole there must
/// be on another disk. A stale one will do only together with this one: the log reaches back to one of any two.
async fn is_stranded(replica: &Replica) -> bool {
    let own = replica.writer.lock().await.stock();
    if own.stale.is_empty() {
        return false;
    }
    let head = replica.stream.head();
    let placement = &head.state.placement;
    let Some(me) = placement.worker_at(replica.endpoint.address()) else { return false };
    let count = placement.shard_count();
    if own.progress.shard_count != count {
        return false;
    }
    let holders = Holders::from_iter(
        placement.shards_of(me).map(|it| (Bucket::of(it, count), peers(replica, it))),
    );
    let stocks = inventories(replica, &holders).await;
    let is_unserved = |(bucket, peers): &(Bucket, Vec<Address>)| {
        let shard = &bucket.shard();
        let may_serve = |peer| match stocks.get(peer) {
            Some(stock) => stock.progress.serves_all_rows(*shard),
            None => placement.worker_at(peer).is_some_and(|it| placement.is_up(it)),
        };
        own.stale.contains(shard)
            && !own.progress.serves_all_rows(*shard)
            && !peers.iter().any(may_serve)
    };
    let is_elsewhere = |shard| {
        stocks.values().any(|it| {
            it.progress.saved.contains(shard)
                || it.damaged.contains(shard)
                || it.stale.contains(shard) && own.stale.contains(shard)
        })
    };
    holders.iter().any(is_unserved) && own.progress.serving.iter().all(is_elsewhere)
}

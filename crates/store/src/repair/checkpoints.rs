//! Removes the checkpoints that a store made before it gave up rows, once no row is missing from the cluster.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_cluster::Progress;
use weir_types::{Position, ShardId};

use super::peers;
use super::vouching::{Holders, inventories};
use crate::Bucket;
use crate::store::Replica;

const INTERVAL: Duration = Duration::from_secs(1);

/// Runs for the life of the node.
pub async fn remove_needless(replica: Arc<Replica>) {
    loop {
        sleep(INTERVAL).await;
        let writer = replica.writer.lock().await;
        let Some(position) = writer.oldest_checkpoint() else { continue };
        // The shards that it was made for may have moved or split since, so all count.
        let shards = (0..writer.shard_count()).map(ShardId);
        let holders = Holders::from_iter(shards.map(|it| (writer.bucket(it), peers(&replica, it))));
        let own = writer.progress();
        drop(writer);
        let stocks = inventories(&replica, &holders).await;
        let is_saved = |(bucket, peers): &(Bucket, Vec<_>)| {
            let others = peers.iter().filter_map(|peer| stocks.get(peer)).map(|it| &it.progress);
            others.chain([&own]).any(|it| has_saved(it, bucket.shard(), position))
        };
        if holders.iter().all(is_saved) {
            replica.write(move |writer| writer.remove_checkpoint(position)).await;
        }
    }
}

/// Whether a sound store has every row of `shard` durably, as of `position` or later.
fn has_saved(store: &Progress, shard: ShardId, position: Position) -> bool {
    store.durable >= position && store.has_saved_all_rows(shard)
}

//! Goes on without the rows of a load that no replica has.
//!
//! A staged chunk that is damaged on every replica is left out of the rewritten store, so the shard is [short](Holding::Short)
//! after the load, like one that missed it. A short shard serves nothing while a peer may have a copy to give. Once none has,
//! it serves again, and *owes* the indexes of the loaded table as if they were yet to be backfilled. A read of those is refused,
//! unless it finds its row by the primary key. The debt ends with the table's rows, or when a replica returns that has them all.
//! If only chunks of other indexes are lost, a backfill pays it.
//!
//! Both steps wait until every replica has answered, since one that is away may have the rows, or has been forgotten.

use bytes::Bytes;
use weir_types::ShardId;

use super::vouching::{Holders, inventories};
use super::{CALL_TIMEOUT, peers};
use crate::holdings::Holding;
use crate::messages::{CopyPage, Declined, Stock};
use crate::sorter::Part;
use crate::store::Replica;

/// The key of the next chunk that there could be, if the one at `from` is of the load that the store waits before, and is lost.
pub async fn past_lost_chunk(replica: &Replica, part: Part, from: &Bytes) -> Option<Bytes> {
    let (at, next) = replica.writer.lock().await.unreadable_load()?.after(part, from)?;
    let (bucket, shard) = (part.1, part.1.shard());
    let peers = peers(replica, shard);
    let stocks = inventories(replica, &vec![(bucket, peers.clone())]).await;
    for peer in &peers {
        // A stale store has kept its records, and will come to the load again.
        let Stock { progress, .. } = stocks.get(peer).filter(|it| !it.stale.contains(&shard))?;
        let request = CopyPage::new(at, shard, from.clone());
        match replica.endpoint.call(peer, request, CALL_TIMEOUT).await.ok()?.err()? {
            Declined::Unreadable if progress.unsound => {}
            Declined::NotHeld => {}
            Declined::Forgotten if progress.applied > at => {}
            _ => return None,
        }
    }
    tracing::error!(%shard, "no replica can read a staged chunk of a load; going on without it");
    Some(next)
}

/// Serves each short shard of which no peer has a copy to give.
pub async fn serve_what_is_left(replica: &Replica) {
    let writer = replica.writer.lock().await;
    let short = writer.holdings().all().iter().filter(|it| matches!(it.1, Holding::Short(..)));
    let holders = Holders::from_iter(short.map(|(&it, _)| (writer.bucket(it), peers(replica, it))));
    drop(writer);
    let stocks = inventories(replica, &holders).await;
    let lacks = |shard: &ShardId, stock: &Stock| {
        !stock.progress.serving.contains(shard) && !stock.stale.contains(shard)
    };
    for (bucket, peers) in holders {
        if peers.iter().all(|peer| stocks.get(peer).is_some_and(|it| lacks(&bucket.shard(), it))) {
            replica.write(move |writer| writer.serve_short(bucket)).await;
        }
    }
}

//! Keeps workers that have no leader from passing a load whose staged rows are lost.
//!
//! Without a leader, workers fetch entries from each other. A store that was put back from a copy may then come to a load that it
//! never staged. To apply that entry gives up each shard that lacks rows, with all its tables, until it is copied from a peer.
//! If no peer has them either, no later position has every shard, and the log could have gone on from the one before.
//!
//! So a worker passes a load only once, for each shard of the load, some replica has the rows. The test is the same at every
//! worker, whether or not it lacks any itself: if only some went on, neither position might have every shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use weir_cluster::Absorption;
use weir_log::{AskLoadedShards, Step};
use weir_types::{Position, ShardId};

use super::CALL_TIMEOUT;
use crate::store::Replica;
use crate::writer::Writer;

/// The shards whose staged rows were all found, for the load at a position. Peers ask again and again, and a load may be large.
type Counted = Mutex<Option<(Position, Vec<ShardId>)>>;

/// Has the stream ask before it takes a load from a peer, and answers the peers and the voters that ask.
pub fn guard_loads(replica: &Arc<Replica>) {
    let (asked, counted) = (replica.clone(), Arc::new(Counted::default()));
    replica.endpoint.serve(move |request: AskLoadedShards| {
        let (replica, counted) = (asked.clone(), counted.clone());
        async move { replica.write(move |writer| answer(&request, writer, &counted)).await }
    });
    let asker = Arc::downgrade(replica);
    replica.stream.guard_loads(Box::new(move |step, load| {
        let replica = asker.upgrade();
        async move {
            let Some(replica) = replica else { return false };
            is_loaded_everywhere(&replica, &step, load).await
        }
        .boxed()
    }));
}

async fn is_loaded_everywhere(replica: &Replica, step: &Step, load: Absorption) -> bool {
    let placement = &step.state.placement;
    let shards = (0..).map(ShardId).zip(&load.chunks).filter(|(_, chunks)| **chunks > 0);
    let shards = BTreeSet::from_iter(shards.map(|(shard, _)| shard));
    let holders = shards.iter().flat_map(|&shard| placement.replicas(shard)).map(|it| it.worker);
    let request = AskLoadedShards { position: step.position, load: load.id, chunks: load.chunks };
    let ask =
        |worker| replica.endpoint.call(placement.address(worker), request.clone(), CALL_TIMEOUT);
    let replies = join_all(BTreeSet::from_iter(holders).into_iter().map(ask)).await;
    shards.is_subset(&replies.into_iter().flatten().flatten().collect())
}

fn answer(request: &AskLoadedShards, writer: &Writer, counted: &Counted) -> Vec<ShardId> {
    let &AskLoadedShards { position, load, ref chunks } = request;
    let (progress, count) = (writer.progress(), chunks.len() as u16);
    let is_served = |shard: &ShardId| {
        shard.heirs(count, progress.shard_count).all(|heir| progress.serving.contains(&heir))
    };
    if progress.applied >= position {
        return (0..count).map(ShardId).filter(is_served).collect();
    }
    let counted = &mut *counted.lock();
    counted.take_if(|(counted, _)| *counted != position);
    let count_staged = || (position, writer.fully_staged(load, chunks));
    counted.get_or_insert_with(count_staged).1.iter().copied().filter(is_served).collect()
}

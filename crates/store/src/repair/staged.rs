//! Holds a store back before a load whose staged records it cannot read.
//!
//! The entry that adds a load to its table deletes the records, of which this disk may have the only readable copy. So the
//! store stays at the position before, where it is rewritten like any that is damaged, and gives its peers what they cannot read.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_net::Address;
use weir_types::Position;

use super::vouching::{Holders, inventories};
use super::{CHECK_INTERVAL, peers};
use crate::messages::Stock;
use crate::store::Replica;
use crate::writer::Condition;

/// How long the store holds the stream back while no peer answers for one of its shards.
const PATIENCE: Duration = Duration::from_secs(10);

/// How the wait has ended.
#[derive(PartialEq)]
pub enum Remedy {
    /// The store has been replaced, or is stale, so its records are to be checked again.
    Replaced,
    /// Each unreadable shard is durable at a sound peer, with all of the load. Such a peer soon forgets the records.
    CopyShards,
    /// Some shard's peers do not answer, or it has left those that do. The store goes stale with its records intact, and lets the stream
    /// go on. Otherwise this worker would never learn of a new epoch or placement, and so of the peers that can help.
    FallBehind,
}

/// Waits until something can be done about the load at `position`.
pub async fn await_remedy(replica: &Replica, position: Position) -> Remedy {
    tracing::warn!(%position, "the staged rows of a load are damaged; waiting for those of peers");
    let mut heard = Instant::now();
    loop {
        sleep(CHECK_INTERVAL).await;
        let writer = replica.writer.lock().await;
        if writer.condition() != Condition::Damaged {
            return Remedy::Replaced;
        }
        let shards = writer.unreadable().to_vec();
        let holders =
            Holders::from_iter(shards.iter().map(|&it| (writer.bucket(it), peers(replica, it))));
        drop(writer);
        let stocks = inventories(replica, &holders).await;
        let ahead = || stocks.values().map(|it| &it.progress).filter(|it| it.durable >= position);
        if shards.iter().all(|shard| ahead().any(|peer| peer.has_saved_all_rows(*shard))) {
            return Remedy::CopyShards;
        } else if are_all_heard(&holders, &stocks) {
            heard = Instant::now();
        } else if heard.elapsed() >= PATIENCE {
            return Remedy::FallBehind;
        }
    }
}

/// Whether each shard that has peers has one that has answered, and still has it.
fn are_all_heard(holders: &Holders, stocks: &BTreeMap<Address, Stock>) -> bool {
    holders.iter().all(|(bucket, peers)| {
        let shard = &bucket.shard();
        let has_it = |stock: &Stock| stock.missing.contains(shard) || stock.stale.contains(shard);
        peers.is_empty() || peers.iter().filter_map(|peer| stocks.get(peer)).any(has_it)
    })
}

#[test]
fn the_peers_of_one_shard_do_not_answer_for_another() {
    use weir_types::ShardId;

    let peers = [1, 2].map(|number| Address::from(format!("worker{number}:1").as_str()));
    let holders =
        [0, 1].map(|it| (crate::Bucket::of(ShardId(it), 2), vec![peers[it as usize].clone()]));
    let stock = |peer: usize, shard| {
        let (progress, missing) = (Default::default(), vec![ShardId(shard)]);
        (peers[peer].clone(), Stock { progress, missing, stale: Vec::new(), damaged: Vec::new() })
    };
    let holders = holders.to_vec();
    assert!(are_all_heard(&holders, &[stock(0, 0), stock(1, 1)].into()));
    assert!(!are_all_heard(&holders, &[stock(0, 0), stock(1, 0)].into()));
    assert!(!are_all_heard(&holders, &[stock(0, 0)].into()));
}

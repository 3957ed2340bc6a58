//! Asks peers whether they can do without this worker's copy of their shards. No store is emptied but on their word.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use weir_cluster::Progress;
use weir_net::{Address, Work};
use weir_types::{Position, ShardId};

use super::copy::ask;
use super::{CALL_TIMEOUT, CHECK_INTERVAL, peers};
use crate::Bucket;
use crate::holdings::Holding;
use crate::messages::{CopyPage, Inventory, Stock};
use crate::store::Replica;
use crate::writer::Condition;

/// How often a page is asked for again before a peer is taken not to have it.
const READ_RETRIES: u32 = 5;

/// Whether some peer has saved each shard, and has all that this store was given before it went stale.
pub async fn has_been_overtaken(replica: &Replica) -> bool {
    let Some((since, holders)) = at_stake(replica).await else { return false };
    vouching(replica, holders, since, Quorum::One).await.is_some()
}

/// Since when the store has been unsound, if it is, and who else holds the shards that would go with it.
pub async fn at_stake(replica: &Replica) -> Option<(Position, Holders)> {
    let writer = replica.writer.lock().await;
    // What a provisional store has yet to copy is in the stale one, which would go too.
    let held = writer.holdings().all().iter();
    let held = held
        .filter(|(_, holding)| !matches!(holding, Holding::Copying(_)) || writer.is_provisional());
    let holders = held.map(|(&shard, _)| (writer.bucket(shard), peers(replica, shard)));
    Some((writer.unsound_since()?, holders.collect()))
}

/// Whether an unsound store may be emptied before anything has taken its place.
///
/// One that the log has left behind can never be a copy again, so the word of one peer that lacks no rows is enough. Any other
/// may have the only readable copy of some rows. It goes only if each of its shards lacks no replica but
/// this one: the others are sound, and have just read it through. Stale stores would wait for each other
/// in that way, so one of them [goes first](goes_before). A stale one also goes before a damaged one, which is
/// up to date, and never goes on the strength of any that is unsound.
pub async fn is_dispensable(replica: &Replica) -> bool {
    let Some((since, holders)) = at_stake(replica).await else { return false };
    let writer = replica.writer.lock().await;
    let is_stale = writer.condition() == Condition::Stale || writer.is_provisional();
    let (is_left_behind, own) = (writer.is_left_behind(), writer.stock());
    drop(writer);
    if is_left_behind {
        return vouching(replica, holders, since, Quorum::One).await.is_some();
    }
    let quorum = if is_stale { Quorum::AllButUnsound(Some(&own)) } else { Quorum::All };
    let Some(sound) = vouching(replica, holders.clone(), since, quorum).await else { return false };
    for (shard, peers) in &sound {
        let reads = peers.iter().map(|peer| reads_through(replica, peer, shard.shard()));
        if join_all(reads).await.contains(&false) {
            return false;
        }
    }
    // That took long. Those that read must still be sound, and the others must still be there.
    vouching(replica, sound, since, Quorum::All).await.is_some()
        && vouching(replica, holders, since, quorum).await.is_some()
}

/// Whether the first of two stale stores may be emptied on the strength of the second. That never holds both ways.
///
/// The older goes first: whatever could bring it up to date could do so for the other. But if only one of them
/// lacks a shard that the other has, as when it failed during a copy, it goes first, since the other never could.
fn goes_before(first: (&Stock, &Address), second: (&Stock, &Address)) -> bool {
    let covers = |it: &Stock, other: &Stock| !it.missing.iter().any(|it| other.stale.contains(it));
    (covers(first.0, second.0), first.0.progress.durable, first.1)
        < (covers(second.0, first.0), second.0.progress.durable, second.1)
}

/// Whether the other replicas of this worker's shards have saved more than `position`. Unsound ones need not, since
/// they may be waiting for this one, but one must be sound. That is reason to stop following, which destroys nothing.
/// It does not wait for the writer.
pub async fn others_are_ahead(replica: &Replica, position: Position) -> bool {
    let (version, count) =
        (replica.history.latest().1, replica.stream.head().state.placement.shard_count());
    let shards = version.shards.iter().flat_map(|shard| shard.heirs(version.shard_count, count));
    let holders = Vec::from_iter(shards.map(|it| (Bucket::of(it, count), peers(replica, it))));
    drop(version);
    vouching(replica, holders, position.next(), Quorum::AllButUnsound(None)).await.is_some()
}

/// Shards, each with some of its other replicas.
pub type Holders = Vec<(Bucket, Vec<Address>)>;

/// How many of a shard's other replicas must be sound. It is never none.
#[derive(Clone, Copy)]
pub enum Quorum<'a> {
    One,
    /// As many as it should have besides this one. A shard that is moving has more. To wait for them all could
    /// be to wait for ever, since one that is dead or unsound is removed only once this one is sound.
    All,
    /// Likewise, but one that is damaged will do if its address is higher than this one's, or if this one may go `out_of_turn`.
    AllEvenDamaged {
        out_of_turn: bool,
    },
    /// As for `All`, less those that are damaged, and those with a stale store: any, or one that is to stay longer than this.
    AllButUnsound(Option<&'a Stock>),
}

/// Those of the `holders` of each shard that say that they have it as of `since`, if they are enough.
pub async fn vouching(
    replica: &Replica,
    mut holders: Holders,
    since: Position,
    quorum: Quorum<'_>,
) -> Option<Holders> {
    let inventories = inventories(replica, &holders).await;
    let others = replica.stream.head().state.placement.replication() - 1;
    for (bucket, peers) in &mut holders {
        let shard = &bucket.shard();
        let is_excused = |peer: &&Address| match (quorum, inventories.get(peer)) {
            (Quorum::AllButUnsound(own), Some(stock)) => {
                let stays = |own| goes_before((own, replica.endpoint.address()), (stock, peer));
                stock.damaged.contains(shard)
                    || stock.stale.contains(shard) && own.is_none_or(stays)
            }
            _ => false,
        };
        let excused = peers.iter().filter(is_excused).count();
        let one_will_do = matches!(quorum, Quorum::One);
        let needed = if one_will_do { 1 } else { others.min(peers.len()).saturating_sub(excused) };
        // An unsound store says that it has saved nothing, so two of them cannot each rely on the
        // other. One that is far behind does not count, since the log may have left it behind too.
        let has_saved = |it: &Progress| it.applied >= since && it.has_saved_all_rows(*shard);
        let vouches = |it: &Progress| has_saved(it) && (one_will_do || it.durable >= since);
        let stays = |peer: &Address, it: &Stock| {
            let Quorum::AllEvenDamaged { out_of_turn } = quorum else { return false };
            (out_of_turn || peer > replica.endpoint.address())
                && it.damaged.contains(shard)
                && it.progress.durable >= since
                && !it.progress.lacking.contains(shard)
        };
        peers.retain(|peer| {
            inventories.get(peer).is_some_and(|it| vouches(&it.progress) || stays(peer, it))
        });
        if peers.len() < needed.max(1) {
            return None;
        }
    }
    Some(holders)
}

/// What those of the `holders` that answer say that they have. One on the other side of a split means other rows by
/// the same shards, and so is not heard.
pub async fn inventories(replica: &Replica, holders: &Holders) -> BTreeMap<Address, Stock> {
    let all: BTreeSet<Address> = holders.iter().flat_map(|(_, peers)| peers).cloned().collect();
    let ask = async |peer: Address| {
        let stock = replica.endpoint.call(&peer, Inventory, CALL_TIMEOUT).await.ok()?;
        holders
            .iter()
            .all(|(it, _)| it.count() == stock.progress.shard_count)
            .then_some((peer, stock))
    };
    join_all(all.into_iter().map(ask)).await.into_iter().flatten().collect()
}

pub async fn reads_through(replica: &Replica, peer: &Address, shard: ShardId) -> bool {
    let (mut next, mut failures) = (Some(Bytes::new()), 0);
    while let Some(from) = next.clone() {
        let turn = replica.host.bulk().turn(Work::Copy).await;
        let (began, at) = (Instant::now(), replica.history.applied());
        match ask(replica, peer, CopyPage::new(at, shard, from)).await {
            Some(page) => {
                // The peer reads it as it would a miss, so this worker pays.
                turn.settle(began.elapsed());
                (next, failures) = (page.resume, 0);
            }
            None if failures == READ_RETRIES => return false,
            None => {
                failures += 1;
                sleep(CHECK_INTERVAL).await;
            }
        }
    }
    true
}

//! Fills the successor of a damaged store, from that store where it can be read and from peers where it cannot.

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use weir_net::Work;
use weir_types::{IndexId, ShardId};

use super::copy::ask;
use super::lost::past_lost_chunk;
use super::peers;
use super::vouching::{Holders, Quorum, at_stake, reads_through, vouching};
use crate::Bucket;
use crate::engine::EngineError;
use crate::keys;
use crate::messages::CopyPage;
use crate::raw_page::RawPage;
use crate::store::Replica;
use crate::writer::Writer;

/// How often in a row a page is read again at once, if the stream has made it useless meanwhile.
const OVERTAKEN_RETRIES: u32 = 16;

/// Each page waits for the writer and for the disk in turn. With one at a time, a busy store can grow as fast as it is rewritten.
const CONCURRENT_PARTS: usize = 4;

/// What a rewrite has yet to do: shards of indexes, each with the key that it has reached.
pub type Rewrite = Vec<((IndexId, Bucket), Bytes)>;

pub async fn begin_rewrite(
    replica: &Replica,
    without: Vec<ShardId>,
) -> Result<Option<Rewrite>, EngineError> {
    let start = |(index, bucket)| Bytes::copy_from_slice(&keys::shard_prefix(index, bucket));
    let parts = replica.write(move |writer| writer.begin_rewrite(&without)).await?;
    Ok(parts.map(|parts| parts.into_iter().map(|part| (part, start(part))).collect()))
}

/// Rewrites only the shards that some peer cannot read, and copies the others anew. Tells whether it did.
/// Otherwise damaged stores with no room for a whole rewrite would wait for each other.
///
/// A shard goes on the terms on which a store is emptied: it lacks no replica but this one, and the others are up to date
/// and have just read it through. They may be damaged elsewhere. No two stores rely on each other, since each stops vouching
/// before it asks for the last time, and vouches for those shards again only when it has saved them again, or has kept them.
///
/// The lowest address goes first, but may have less room. So one that `has_tried` goes out of turn.
pub async fn rewrite_in_part(replica: &Replica, has_tried: bool) -> Result<bool, EngineError> {
    let Some((since, holders)) = at_stake(replica).await else { return Ok(false) };
    let quorum = Quorum::AllEvenDamaged { out_of_turn: has_tried };
    let vouchers = async |holders| vouching(replica, holders, since, quorum).await;
    let mut spare = Holders::new();
    for (shard, peers) in vouchers(holders).await.unwrap_or_default() {
        let reads = peers.iter().map(|peer| reads_through(replica, peer, shard.shard()));
        if !join_all(reads).await.contains(&false) {
            spare.push((shard, peers));
        }
    }
    let without = Vec::from_iter(spare.iter().map(|(bucket, _)| bucket.shard()));
    if without.is_empty() {
        return Ok(false);
    }
    let Some(parts) = begin_rewrite(replica, without.clone()).await? else { return Ok(false) };
    if !rewrite_parts(replica, parts).await?.is_empty() {
        return Err(EngineError::Failed("some of its rows are not to be had".into()));
    }
    let _no_flush = replica.flushing.lock().await;
    replica.writer.lock().await.set_giving_up(true);
    let may_go = vouchers(spare).await.is_some();
    let finish = move |writer: &mut Writer| {
        writer.set_giving_up(false);
        match may_go {
            true => writer.finish_rewrite(&without),
            false => Err(EngineError::Failed("its peers can no longer do without it".into())),
        }
    };
    replica.write(finish).await?;
    tracing::warn!("a part of the damaged store has been rewritten; copying the rest from peers");
    Ok(true)
}

/// Rewrites `parts`, a few at a time, and gives what is left of them. After an error no more are begun, but those under way
/// are awaited, so that none writes to a successor that has been abandoned.
pub async fn rewrite_parts(replica: &Replica, parts: Rewrite) -> Result<Rewrite, EngineError> {
    let waiting = Mutex::new(parts.into_iter());
    let next = || waiting.lock().next();
    let rewrite_some = || async {
        let mut left = Rewrite::new();
        while let Some((part, from)) = next() {
            let stuck_at = rewrite_part(replica, part, from).await;
            let stuck_at = stuck_at.inspect_err(|_| *waiting.lock() = Vec::new().into_iter())?;
            left.extend(stuck_at.map(|from| (part, from)));
        }
        Ok(left)
    };
    let outcomes = join_all(Vec::from_iter((0..CONCURRENT_PARTS).map(|_| rewrite_some()))).await;
    Ok(outcomes.into_iter().collect::<Result<Vec<_>, EngineError>>()?.concat())
}

/// Gives the successor one shard of one index, from this disk where that can be read and otherwise
/// from a peer. If no replica has some row, it stops there and gives its key, unless that is a [lost](super::lost) part of a load.
///
/// A load that takes a shard back also makes the page useless that is being read. That is no reason to stop:
/// the shard would then be copied into the damaged store first, until the next load took it back.
async fn rewrite_part(
    replica: &Replica,
    (index, bucket): (IndexId, Bucket),
    mut from: Bytes,
) -> Result<Option<Bytes>, EngineError> {
    let (prefix, shard) = (keys::shard_prefix(index, bucket), bucket.shard());
    let mut overtaken = 0;
    while from.starts_with(&prefix) {
        let turn = replica.host.bulk().turn(Work::Copy).await;
        let begun = replica.writer.lock().await.begin_rewritten_page((index, bucket));
        let Some((at, disk)) = begun else { break };
        let (start, schema) = (from.clone(), replica.history.latest().1.schema.clone());
        let read = move || {
            let page = RawPage::of(&*disk, (index, bucket), &start).ok();
            page.filter(|_| !schema.may_be_abandoned(&*disk, (index, bucket)))
        };
        let mut page = replica.host.blocking(move || turn.spend(read)).await;
        let mut peers = peers(replica, shard).into_iter();
        while let (None, Some(peer)) = (&page, peers.next()) {
            let request = CopyPage::new(at, shard, from.clone());
            page = ask(replica, &peer, request).await;
            page.take_if(|page| page.lacking.contains(&index));
            page.iter_mut().for_each(|page| page.chunks.retain(|of| of == index));
        }
        let finish =
            move |writer: &mut Writer| (writer.finish_rewritten_page(at, page.as_ref()), page);
        // It waits only before the page is read, or writes would overtake more pages.
        let turn = replica.host.bulk().turn_now(Work::Copy);
        let (is_written, page) = replica.write(move |writer| turn.spend(|| finish(writer))).await;
        let (is_written, Some(page)) = (is_written?, page) else {
            if let Some(next) = past_lost_chunk(replica, (index, bucket), &from).await {
                from = next;
                continue;
            }
            tracing::warn!(%index, %shard, "no replica gives some rows that this store cannot read");
            return Ok(Some(from));
        };
        if is_written {
            (from, overtaken) = (page.resume.unwrap_or_default(), 0);
        } else if overtaken < OVERTAKEN_RETRIES {
            overtaken += 1;
        } else {
            tracing::warn!(%index, %shard, "writes keep overtaking the rewrite of this store");
            return Ok(Some(from));
        }
    }
    Ok(None)
}

//! Copies shards from peers.
//!
//! A shard that is being copied follows the stream like any other, and each page of its older rows
//! is read at the position that this worker has reached. So no snapshot is held for long, any replica can
//! give the next page, and a restart resumes from the last that the [inflow](crate::inflow) has stored.

use std::collections::BTreeSet;
use std::pin::pin;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;
use weir_net::Address;
use weir_types::{Position, ShardId};

use super::{CALL_TIMEOUT, CHECK_INTERVAL, note_damage, peers};
use crate::Bucket;
use crate::holdings::Holding;
use crate::inflow::{Cursor, Inflow, Page};
use crate::messages::{CopyPage, Declined};
use crate::raw_page::{PAGE_BYTES, RawPage};
use crate::server::Server;
use crate::store::Replica;
use crate::writer::{Condition, Writer};
use crate::{Backfills, keys};

/// With full pages, this is enough for each thread to overlap one shard's round trips with another's writes.
const CONCURRENT_COPIES: usize = 2;
/// The room for pages that are on their way is counted in slots. A full page takes this many.
const FULL_PAGE_SLOTS: usize = 8;

/// That part of the bytes of a page.
const SLOT_BYTES: usize = PAGE_BYTES / FULL_PAGE_SLOTS;
/// A shard has one page on its way, so small ones would bind it to the round trip. Together they may take one
/// part in so many of the memory for work in bulk.
const MAX_PAGE_BYTES: usize = 2 << 20;
const MEMORY_SHARE: usize = 16;

/// Tries once to copy each shard that is not whole. Those that are given to this worker meanwhile do not wait
/// for the slowest of the others, unless the store is unsound: to replace it comes first.
pub async fn copy_shards(replica: &Replica, server: &Server, sink: (&Backfills, &Mutex<Inflow>)) {
    let threads = server.cores.min(replica.engine.bulk_limits().threads);
    let slots = Semaphore::new(threads * CONCURRENT_COPIES * FULL_PAGE_SLOTS);
    let (mut copies, mut begun) = (FuturesUnordered::new(), BTreeSet::new());
    let mut wanted = partial_shards(&*replica.writer.lock().await);
    loop {
        wanted.retain(|&shard| begun.insert(shard));
        copies.extend(wanted.into_iter().map(|shard| copy(replica, shard, &slots, sink)));
        if timeout(CHECK_INTERVAL, copies.by_ref().count()).await.is_ok() {
            return;
        }
        let mut look = pin!(async {
            note_damage(replica, server).await;
            // A shard that has been gathered is not to wait for one whose peers are slow.
            sink.1.lock().await.deliver_if_due().await;
            let writer = replica.writer.lock().await;
            if writer.condition() == Condition::Sound {
                partial_shards(&writer)
            } else {
                Vec::new()
            }
        });
        // The copies must go on meanwhile, since one may be ahead in the line for the writer.
        wanted = tokio::select! {
            biased;
            wanted = &mut look => wanted,
            _ = copies.by_ref().count() => look.await,
        };
    }
}

fn partial_shards(writer: &Writer) -> Vec<ShardId> {
    let all = writer.holdings().all().iter();
    all.filter(|(_, holding)| **holding != Holding::Whole).map(|(&shard, _)| shard).collect()
}

/// Copies until the shard is whole or no longer wanted, or until no peer gives the next page.
///
/// Small pages cost only their round trips, so a shard that has them keeps one slot and lets other shards begin.
/// The peer withholds a page that does not fit in it, and the shard then waits for room for a full one again.
async fn copy(
    replica: &Replica,
    shard: ShardId,
    slots: &Semaphore,
    (backfills, inflow): (&Backfills, &Mutex<Inflow>),
) {
    let full_room = async || {
        slots.acquire_many(FULL_PAGE_SLOTS as u32).await.expect("the semaphore is never closed")
    };
    let mut room = full_room().await;
    let limits = replica.engine.bulk_limits();
    let in_flight = backfills.cores().min(limits.threads) * CONCURRENT_COPIES;
    let full_bytes =
        (limits.memory_bytes / MEMORY_SHARE / in_flight).clamp(PAGE_BYTES, MAX_PAGE_BYTES);
    let peers = peers(replica, shard);
    // How many peers in a row have given nothing. Each may be damaged in another place. An index that
    // one lacks is done without, and filled later, only when none of them has given it.
    let (mut failures, mut taken) = (0, None);
    for peer in peers.iter().cycle() {
        while failures < 2 * peers.len() {
            if !replica.has_room_to_copy(shard).await {
                return;
            }
            let Some((bucket, since, at, from)) = next_page(replica, inflow, shard).await else {
                return;
            };
            // Damage can take a copy back again and again, and the store is not rewritten until this has ended.
            if taken.as_ref().is_some_and(|taken| from <= taken)
                && replica.writer.lock().await.condition() == Condition::Damaged
            {
                return;
            }
            let max_bytes = (room.num_permits() == 1).then_some(SLOT_BYTES);
            let request = CopyPage {
                at,
                shard,
                from: from.clone(),
                since: Some(since),
                full_bytes,
                max_bytes,
            };
            let reply = replica.endpoint.call(peer, request, CALL_TIMEOUT).await;
            let is_withheld = matches!(reply, Ok(Err(Declined::NeedsRoom(_))));
            let mut page = reply.ok().and_then(Result::ok);
            if failures < peers.len() {
                page = page.and_then(|page| before_lack(replica, page, bucket, &from));
            }
            if is_withheld {
                drop(room);
                room = full_room().await;
                continue;
            }
            let Some(page) = page else { break };
            let (rows, bytes, RawPage { chunks, lacking, resume }) =
                (page.rows(), page.bytes(), page);
            let end = Cursor { resume, lacking, scanned: 0 };
            let page = Page {
                at,
                baseline: since,
                shard,
                from: from.clone(),
                chunks,
                unfinished: None,
                end,
            };
            if !inflow.lock().await.add(page).await {
                break;
            }
            (failures, taken) = (0, Some(from));
            replica.rows_copied.inc_by(rows);
            // The margin spares pages of about a slot from being read twice.
            if bytes <= SLOT_BYTES / 2 {
                drop(room.split(room.num_permits() - 1));
            }
        }
        failures += 1;
        if failures >= 2 * peers.len() {
            return;
        }
    }
}

/// A shard's bucket, since when it has been here, and at which position and from which key to read its next page, if one is wanted.
async fn next_page(
    replica: &Replica,
    inflow: &Mutex<Inflow>,
    shard: ShardId,
) -> Option<(Bucket, Position, Position, Bytes)> {
    let (mut inflow, writer) = (inflow.lock().await, replica.writer.lock().await);
    Some((
        writer.bucket(shard),
        writer.holdings().since(shard)?,
        writer.written_keys()?.0,
        inflow.next_page(&writer, shard)?,
    ))
}

/// What a page has before the first index that it lacks and reads rely on, if that is anything.
fn before_lack(replica: &Replica, page: RawPage, bucket: Bucket, from: &[u8]) -> Option<RawPage> {
    let head = replica.stream.head();
    let lacked = page.lacking.iter().find(|&&index| !head.state.is_backfilling(index));
    let Some(&lacked) = lacked else { return Some(page) };
    (from < &keys::shard_prefix(lacked, bucket)[..]).then(|| page.until(bucket, lacked))
}

pub async fn ask(replica: &Replica, peer: &Address, request: CopyPage) -> Option<RawPage> {
    replica.endpoint.call(peer, request, CALL_TIMEOUT).await.ok()?.ok()
}

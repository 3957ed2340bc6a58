//! Brings shards to this worker from its peers, while writes go on.
//!
//! A shard that is being copied follows the stream like any other, and each page of its older rows
//! is read at the position that this worker has reached. So no snapshot is held for long, any replica can
//! give the next page, and a restart resumes from the last that the [inflow](crate::inflow) has stored.
//!
//! What is copied must be written to a disk that clients' reads, and perhaps a
//! voter's fsyncs, are waiting for. So while there are clients, copies yield as backfills do.
//!
//! No copy is destroyed before its replacement exists. A damaged store may have the only readable copy
//! of its other rows, so it goes on following the stream and answering while it is *rewritten*: a
//! successor is filled beside it, from itself where it can be read and from peers where it cannot.
//! That ends as long as each row can be read on some replica, even if all of them are damaged.
//! With no room for that it is emptied, or [rewritten in part](rewrite_in_part), as far as its peers can do without it.
//! A stale store cannot follow the stream, so an empty one does that, *provisionally*, and copies its shards
//! from peers. The stale one stays on the disk until they are all whole. A provisional store that fails
//! is replaced in the same two ways, and the first stale one stays throughout. If no peer has a shard to give,
//! the worker [starts again](until_stranded), from the stale store and the log.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_cluster::Progress;
use weir_net::Address;
use weir_types::{IndexId, Position, ShardId};

use crate::backfill::Rest;
use crate::engine::EngineError;
use crate::holdings::Holding;
use crate::inflow::{Cursor, Inflow, Page, Purpose};
use crate::messages::{CopyPage, Declined, Inventory, Stock};
use crate::raw_page::RawPage;
use crate::server::Server;
use crate::store::Replica;
use crate::writer::{Condition, Writer};
use crate::{Backfills, keys};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait after a replacement of the store has failed, or has got stuck.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long a damaged store with no room waits before each attempt to rewrite a part of itself. An attempt has
/// peers read all its shards, and one that is damaged may be about to mend itself.
const IN_PART_PATIENCE: Duration = Duration::from_secs(30);
/// How long a stale store's shard has no source before the worker starts again. That cuts off its clients, and
/// is done again and again while the fault lasts.
const STRANDED_PATIENCE: Duration = Duration::from_secs(15);
/// How often a page is asked for again before a peer is taken not to have it.
const READ_RETRIES: u32 = 5;

/// With full pages, this is enough to overlap one shard's round trips with another's writes.
const CONCURRENT_COPIES: usize = 2;
/// The room for pages that are on their way is counted in slots. A full page takes this many.
const FULL_PAGE_SLOTS: usize = 8;
const SLOTS: usize = CONCURRENT_COPIES * FULL_PAGE_SLOTS;
/// That part of the bytes of a page.
const SLOT_BYTES: usize = 32 << 10;

/// The bytes a second that a worker's copies take their share of, and the least that they get:
/// however much clients suffer, the shards are at risk until they are copied.
const FULL_RATE: f32 = 400e6;
const LEAST_RATE: f32 = 16e6;
/// Likewise, the least part of its time in which it stores them.
const LEAST_SHARE: f32 = 0.3;

/// Runs for the life of the node.
pub async fn run(replica: Arc<Replica>, server: Arc<Server>, backfills: Backfills) {
    let (mut rewrite, mut had_room) = (None, true);
    let mut waiting_since = Instant::now();
    let mut inflow =
        Mutex::new(Inflow::new(backfills.clone(), Purpose::Copy, Rest::with_least(LEAST_SHARE)));
    loop {
        copy_shards(&replica, &server, (&backfills, &inflow)).await;
        inflow.get_mut().deliver().await;
        note_damage(&replica, &server).await;
        let replaced =
            replace_unsound_store(&replica, &mut rewrite, had_room, &mut waiting_since, &backfills)
                .await;
        had_room = !matches!(replaced, Err(EngineError::Full(_)));
        match replaced {
            Ok(false) => {}
            Ok(true) => {
                // Whatever was found meanwhile was in the old store.
                server.take_corruption();
                replica.rebuilds.inc();
            }
            Err(error) => {
                tracing::error!(%error, "could not replace the store; trying again");
                let engine = replica.engine.clone();
                replica.host.blocking(move || engine.abandon_successor()).await;
                sleep(RETRY_AFTER).await;
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Tries once to copy each shard that is not whole. Those that are given to this worker meanwhile do not wait
/// for the slowest of the others, unless the store is unsound: to replace it comes first.
async fn copy_shards(replica: &Replica, server: &Server, sink: (&Backfills, &Mutex<Inflow>)) {
    let slots = Semaphore::new(SLOTS);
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

async fn note_damage(replica: &Replica, server: &Server) {
    if let Some(error) = server.take_corruption().or_else(|| replica.engine.take_damage()) {
        replica.write(move |writer| writer.suffer(&error, Condition::Damaged)).await;
    }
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
    let peers = peers(replica, shard);
    // How many peers in a row have given nothing. Each may be damaged in another place. An index that
    // one lacks is done without, and filled later, only when none of them has given it.
    let mut failures = 0;
    for peer in peers.iter().cycle() {
        while failures < 2 * peers.len() {
            if !replica.has_spare_room().await {
                return;
            }
            let began = Instant::now();
            let Some((at, from)) = next_page(replica, inflow, shard).await else { return };
            let max_bytes = (room.num_permits() == 1).then_some(SLOT_BYTES);
            let request = CopyPage { at, shard, from: from.clone(), max_bytes };
            let reply = replica.endpoint.call(peer, request, CALL_TIMEOUT).await;
            let is_withheld = matches!(reply, Ok(Err(Declined::NeedsRoom(_))));
            let mut page = reply.ok().and_then(Result::ok);
            if failures < peers.len() {
                page = page.and_then(|page| before_lack(replica, page, shard, &from));
            }
            if is_withheld {
                drop(room);
                room = full_room().await;
                continue;
            }
            let Some(page) = page else { break };
            let (rows, bytes, RawPage { chunks, lacking, resume }) =
                (page.rows(), page.bytes(), page);
            let page =
                Page { at, shard, from, chunks, end: Cursor { resume, lacking, scanned: 0 } };
            if !inflow.lock().await.add(page, Duration::ZERO).await {
                break;
            }
            failures = 0;
            replica.rows_copied.inc_by(rows);
            if replica.stream.head().state.placement.live_replicas(shard).count() > 1 {
                yield_to_clients(backfills, began, bytes * SLOTS / room.num_permits()).await;
            }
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

/// At which position, and from which key, to read the next page of a shard, if one is wanted.
async fn next_page(
    replica: &Replica,
    inflow: &Mutex<Inflow>,
    shard: ShardId,
) -> Option<(Position, Bytes)> {
    let (mut inflow, writer) = (inflow.lock().await, replica.writer.lock().await);
    Some((writer.written_keys()?.0, inflow.next_page(&writer, shard)?))
}

/// What a page has before the first index that it lacks and reads rely on, if that is anything.
fn before_lack(replica: &Replica, page: RawPage, shard: ShardId, from: &[u8]) -> Option<RawPage> {
    let head = replica.stream.head();
    let lacked = page.lacking.iter().find(|&&index| !head.state.is_backfilling(index));
    let Some(&lacked) = lacked else { return Some(page) };
    (from < &keys::shard_prefix(lacked, shard)[..]).then(|| page.until(shard, lacked))
}

async fn ask(replica: &Replica, peer: &Address, request: CopyPage) -> Option<RawPage> {
    replica.endpoint.call(peer, request, CALL_TIMEOUT).await.ok()?.ok()
}

async fn yield_to_clients(backfills: &Backfills, began: Instant, bytes: usize) {
    if backfills.share() < 1.0 {
        let rate = (FULL_RATE * backfills.share()).max(LEAST_RATE);
        sleep_until(began + Duration::from_secs_f32(bytes as f32 / rate)).await;
    }
}

/// What a rewrite has yet to do: shards of indexes, each with the key that it has reached.
type Rewrite = Vec<((IndexId, ShardId), Bytes)>;

/// Does what can be done now towards replacing a store that is damaged or stale, and tells whether it
/// has been replaced. After an error there is no `rewrite`. The room that one takes is only a guess, so
/// unless the last `had_room`, it looks first whether the store may be emptied instead. A damaged one has been
/// `waiting_since` it was last worked on.
async fn replace_unsound_store(
    replica: &Replica,
    rewrite: &mut Option<Rewrite>,
    had_room: bool,
    waiting_since: &mut Instant,
    backfills: &Backfills,
) -> Result<bool, EngineError> {
    let writer = replica.writer.lock().await;
    let (condition, is_provisional) = (writer.condition(), writer.is_provisional());
    let is_whole = writer.is_whole();
    let may_keep_both = had_room && rewrite.is_none() && !writer.is_left_behind();
    // A rewrite takes the place of the stale store too, so it needs every shard to have been copied.
    let may_rewrite = may_keep_both && (!is_provisional || is_whole);
    if rewrite.is_some() || !writer.is_only_damaged() {
        *waiting_since = Instant::now();
    }
    let is_overdue = waiting_since.elapsed() > IN_PART_PATIENCE;
    drop(writer);
    if condition == Condition::Sound && is_provisional {
        replica.write(Writer::confirm_if_whole).await?;
    }
    if condition == Condition::Stale
        && may_keep_both
        && (!is_provisional || has_been_overtaken(replica).await)
    {
        let _no_flush = replica.flushing.lock().await;
        if replica.write(Writer::start_over_provisionally).await? {
            tracing::warn!("copying the shards from peers, beside the stale store");
            return Ok(true);
        }
    }
    if condition == Condition::Damaged && may_rewrite {
        *rewrite = begin_rewrite(replica, Vec::new()).await?;
    }
    if let Some(parts) = rewrite.take() {
        let mut left = Rewrite::new();
        for (part, from) in parts {
            let stuck_at = rewrite_part(replica, part, from, backfills).await?;
            left.extend(stuck_at.map(|from| (part, from)));
        }
        if !left.is_empty() {
            *rewrite = Some(left);
            sleep(RETRY_AFTER).await;
            return Ok(false);
        }
        let _no_flush = replica.flushing.lock().await;
        replica.write(|writer| writer.finish_rewrite(&[])).await?;
        tracing::warn!("the damaged store has been rewritten");
        return Ok(true);
    }
    // A provisional store may need the room of the stale one after all.
    let is_filling = is_provisional && condition != Condition::Stale && !is_whole;
    let is_well = match is_filling {
        true => !replica.is_short_of_room().await,
        false => condition == Condition::Sound,
    };
    if is_well {
        return Ok(false);
    }
    if !is_dispensable(replica, backfills).await {
        if !is_overdue {
            return Ok(false);
        }
        let replaced = rewrite_in_part(replica, backfills).await;
        *waiting_since = Instant::now();
        return replaced;
    }
    tracing::warn!("emptying the store, to copy its shards from peers");
    let _no_flush = replica.flushing.lock().await;
    replica.write(Writer::start_over).await.map(|()| true)
}

async fn begin_rewrite(
    replica: &Replica,
    without: Vec<ShardId>,
) -> Result<Option<Rewrite>, EngineError> {
    let start = |(index, shard)| Bytes::copy_from_slice(&keys::shard_prefix(index, shard));
    let parts = replica.write(move |writer| writer.begin_rewrite(&without)).await?;
    Ok(parts.map(|parts| parts.into_iter().map(|part| (part, start(part))).collect()))
}

/// Rewrites only the shards that some peer cannot read, and copies the others anew. Tells whether it did.
/// Otherwise damaged stores with no room for a whole rewrite would wait for each other.
///
/// A shard goes on the terms on which a store is emptied: it lacks no replica but this one, and the others are up to date
/// and have just read it through. They may be damaged elsewhere, but only if their addresses are higher. So no two stores
/// rely on each other, and the next can go only when this one has saved those shards again.
async fn rewrite_in_part(replica: &Replica, backfills: &Backfills) -> Result<bool, EngineError> {
    let Some((since, holders)) = at_stake(replica).await else { return Ok(false) };
    let vouchers = async |holders| vouching(replica, holders, since, Quorum::AllEvenDamaged).await;
    let mut spare = Holders::new();
    for (shard, peers) in vouchers(holders).await.unwrap_or_default() {
        let reads = peers.iter().map(|peer| reads_through(replica, peer, shard, backfills));
        if !join_all(reads).await.contains(&false) {
            spare.push((shard, peers));
        }
    }
    let without = Vec::from_iter(spare.iter().map(|(shard, _)| *shard));
    if without.is_empty() {
        return Ok(false);
    }
    let Some(parts) = begin_rewrite(replica, without.clone()).await? else { return Ok(false) };
    for (part, from) in parts {
        if rewrite_part(replica, part, from, backfills).await?.is_some() {
            return Err(EngineError::Failed("some of its rows are not to be had".into()));
        }
    }
    let _no_flush = replica.flushing.lock().await;
    if vouchers(spare).await.is_none() {
        return Err(EngineError::Failed("its peers can no longer do without it".into()));
    }
    replica.write(move |writer| writer.finish_rewrite(&without)).await?;
    tracing::warn!("a part of the damaged store has been rewritten; copying the rest from peers");
    Ok(true)
}

/// Gives the successor one shard of one index, from this disk where that can be read and otherwise
/// from a peer. If no replica has some row, it stops there and gives its key.
async fn rewrite_part(
    replica: &Replica,
    (index, shard): (IndexId, ShardId),
    mut from: Bytes,
    backfills: &Backfills,
) -> Result<Option<Bytes>, EngineError> {
    let prefix = keys::shard_prefix(index, shard);
    while from.starts_with(&prefix) {
        let began = Instant::now();
        let begun = replica.writer.lock().await.begin_rewritten_page((index, shard));
        let Some((at, disk)) = begun else { break };
        let start = from.clone();
        let read = move || RawPage::of(&*disk, (index, shard), &start).ok();
        let mut page = replica.host.blocking(read).await;
        let mut peers = peers(replica, shard).into_iter();
        while let (None, Some(peer)) = (&page, peers.next()) {
            page = ask(replica, &peer, CopyPage { at, shard, from: from.clone(), max_bytes: None })
                .await;
            page.take_if(|page| page.lacking.contains(&index));
            page.iter_mut().for_each(|page| page.chunks.retain(|of| of == index));
        }
        let finish =
            move |writer: &mut Writer| (writer.finish_rewritten_page(at, page.as_ref()), page);
        let (is_written, page) = replica.write(finish).await;
        let (true, Some(page)) = (is_written?, page) else {
            tracing::warn!(%index, %shard, "no replica gives some rows that this store cannot read");
            return Ok(Some(from));
        };
        yield_to_clients(backfills, began, page.bytes()).await;
        from = page.resume.unwrap_or_default();
    }
    Ok(None)
}

/// Waits until a shard can only be brought back by the log, from this worker's stale store. All that the
/// worker has in memory is at a later position, so it has to start again. To others that is a crash.
///
/// That is of no use while the log is out of reach, or once it has been cut past the stale store. And it would
/// discard what may then be the only copy that is up to date.
pub async fn until_stranded(replica: &Replica) {
    let mut since = Instant::now();
    loop {
        sleep(RETRY_AFTER).await;
        let is_due = since.elapsed() >= STRANDED_PATIENCE;
        if (is_due && !could_catch_up(replica).await) || !is_stranded(replica).await {
            since = Instant::now();
        } else if is_due {
            return;
        }
    }
}

async fn could_catch_up(replica: &Replica) -> bool {
    let durable = replica.writer.lock().await.progress().durable;
    replica.stream.could_start_from(durable).await
}

/// Whether no replica serves some shard of the stale store, and a start would lose no last copy.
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
    let holders = Holders::from_iter(placement.shards_of(me).map(|it| (it, peers(replica, it))));
    let stocks = inventories(replica, &holders).await;
    let is_unserved = |(shard, peers): &(ShardId, Vec<Address>)| {
        let may_serve = |peer| match stocks.get(peer) {
            Some(stock) => stock.progress.serving.contains(shard),
            None => placement.worker_at(peer).is_some_and(|it| placement.is_up(it)),
        };
        own.stale.contains(shard)
            && !own.progress.serving.contains(shard)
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

/// Whether some peer has saved each shard, and has all that this store was given before it went stale.
async fn has_been_overtaken(replica: &Replica) -> bool {
    let Some((since, holders)) = at_stake(replica).await else { return false };
    vouching(replica, holders, since, Quorum::One).await.is_some()
}

/// Since when the store has been unsound, if it is, and who else holds the shards that would go with it.
async fn at_stake(replica: &Replica) -> Option<(Position, Holders)> {
    let writer = replica.writer.lock().await;
    // What a provisional store has yet to copy is in the stale one, which would go too.
    let held = writer.holdings().all().iter();
    let held = held.filter(|(_, holding)| **holding == Holding::Whole || writer.is_provisional());
    let holders = held.map(|(&shard, _)| (shard, peers(replica, shard)));
    Some((writer.unsound_since()?, holders.collect()))
}

/// Whether an unsound store may be emptied before anything has taken its place.
///
/// One that the log has left behind can never be a copy again, so a peer's word is enough. Any other
/// may have the only readable copy of some rows. It goes only if each of its shards lacks no replica but
/// this one: the others are sound, and have just read it through. Stale stores would wait for each other
/// in that way, so one of them [goes first](goes_before). A stale one also goes before a damaged one, which is
/// up to date, and never goes on the strength of any that is unsound.
async fn is_dispensable(replica: &Replica, backfills: &Backfills) -> bool {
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
        let reads = peers.iter().map(|peer| reads_through(replica, peer, *shard, backfills));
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
    let shards = replica.history.latest().1.shards.clone();
    let holders = Vec::from_iter(shards.iter().map(|&shard| (shard, peers(replica, shard))));
    vouching(replica, holders, position.next(), Quorum::AllButUnsound(None)).await.is_some()
}

/// Shards, each with some of its other replicas.
type Holders = Vec<(ShardId, Vec<Address>)>;

/// How many of a shard's other replicas must be sound. It is never none.
#[derive(Clone, Copy)]
enum Quorum<'a> {
    One,
    /// As many as it should have besides this one. A shard that is moving has more. To wait for them all could
    /// be to wait for ever, since one that is dead or unsound is removed only once this one is sound.
    All,
    /// Likewise, but one that is damaged will do if its address is higher than this one's.
    AllEvenDamaged,
    /// As for `All`, less those that are damaged, and those with a stale store: any, or one that is to stay longer than this.
    AllButUnsound(Option<&'a Stock>),
}

/// Those of the `holders` of each shard that say that they have it as of `since`, if they are enough.
async fn vouching(
    replica: &Replica,
    mut holders: Holders,
    since: Position,
    quorum: Quorum<'_>,
) -> Option<Holders> {
    let inventories = inventories(replica, &holders).await;
    let others = replica.stream.head().state.placement.replication() - 1;
    for (shard, peers) in &mut holders {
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
        let has_saved = |it: &Progress| it.applied >= since && it.saved.contains(shard);
        let is_full = |it: &Progress| it.durable >= since && !it.lacking.contains(shard);
        let vouches = |it: &Progress| has_saved(it) && (one_will_do || is_full(it));
        let stays = |peer: &Address, it: &Stock| {
            matches!(quorum, Quorum::AllEvenDamaged)
                && peer > replica.endpoint.address()
                && it.damaged.contains(shard)
                && is_full(&it.progress)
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

/// What those of the `holders` that answer say that they have.
async fn inventories(replica: &Replica, holders: &Holders) -> BTreeMap<Address, Stock> {
    let all: BTreeSet<Address> = holders.iter().flat_map(|(_, peers)| peers).cloned().collect();
    let ask = async |peer: Address| {
        let stock = replica.endpoint.call(&peer, Inventory, CALL_TIMEOUT).await.ok()?;
        Some((peer, stock))
    };
    join_all(all.into_iter().map(ask)).await.into_iter().flatten().collect()
}

async fn reads_through(
    replica: &Replica,
    peer: &Address,
    shard: ShardId,
    backfills: &Backfills,
) -> bool {
    let (mut next, mut failures) = (Some(Bytes::new()), 0);
    while let Some(from) = next.clone() {
        let (began, at) = (Instant::now(), replica.history.applied());
        match ask(replica, peer, CopyPage { at, shard, from, max_bytes: None }).await {
            Some(page) => {
                yield_to_clients(backfills, began, page.bytes() * CONCURRENT_COPIES).await;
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

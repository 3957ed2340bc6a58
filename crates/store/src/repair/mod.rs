//! [Copies](copy) shards to this worker from its peers, and replaces a store that is damaged or stale, while writes go on.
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

mod checkpoints;
mod copy;
mod lost;
mod missed_load;
mod rewrite;
mod staged;
mod stranded;
mod used_up;
mod vouching;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use weir_net::Address;
use weir_types::ShardId;

use self::copy::copy_shards;
pub use self::missed_load::guard_loads;
use self::rewrite::{Rewrite, begin_rewrite, rewrite_in_part, rewrite_parts};
pub use self::staged::{Remedy, await_remedy};
pub use self::stranded::until_stranded;
pub use self::vouching::others_are_ahead;
use self::vouching::{has_been_overtaken, is_dispensable};
use crate::Backfills;
use crate::engine::EngineError;
use crate::inflow::{Inflow, Purpose};
use crate::server::Server;
use crate::store::Replica;
use crate::writer::{Condition, Writer};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait after a replacement of the store has failed, or has got stuck.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long a damaged store with no room waits before each attempt to rewrite a part of itself. An attempt has
/// peers read all its shards, and one that is damaged may be about to mend itself.
const IN_PART_PATIENCE: Duration = Duration::from_secs(30);

/// A damaged store's wait for its next attempt to [rewrite a part](rewrite_in_part) of itself.
struct Wait {
    until: Instant,
    has_tried: bool,
}

impl Wait {
    fn first() -> Self {
        Self { until: Instant::now() + IN_PART_PATIENCE, has_tried: false }
    }

    /// Its length varies, since two attempts that end together both fail.
    fn again(random: u64) -> Self {
        let length = IN_PART_PATIENCE * (75 + random % 50) as u32 / 100;
        Self { until: Instant::now() + length, has_tried: true }
    }
}

/// Runs for the life of the node.
pub async fn run(replica: Arc<Replica>, server: Arc<Server>, backfills: Backfills) {
    tokio::spawn(used_up::watch(replica.clone()));
    tokio::spawn(checkpoints::remove_needless(replica.clone()));
    let (mut rewrite, mut had_room) = (None, true);
    let mut wait = Wait::first();
    let mut inflow = Mutex::new(Inflow::new(backfills.clone(), Purpose::Copy));
    loop {
        copy_shards(&replica, &server, (&backfills, &inflow)).await;
        inflow.get_mut().deliver().await;
        lost::serve_what_is_left(&replica).await;
        note_damage(&replica, &server).await;
        let replaced = replace_unsound_store(&replica, &mut rewrite, had_room, &mut wait).await;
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

async fn note_damage(replica: &Replica, server: &Server) {
    if let Some(error) = server.take_corruption().or_else(|| replica.engine.take_damage()) {
        replica.write(move |writer| writer.suffer(&error, Condition::Damaged)).await;
    }
}

/// Does what can be done now towards replacing a store that is damaged or stale, and tells whether it
/// has been replaced. After an error there is no `rewrite`. The room that one takes is only a guess, so
/// unless the last `had_room`, it looks first whether the store may be emptied instead.
async fn replace_unsound_store(
    replica: &Replica,
    rewrite: &mut Option<Rewrite>,
    had_room: bool,
    wait: &mut Wait,
) -> Result<bool, EngineError> {
    let writer = replica.writer.lock().await;
    let (condition, is_provisional) = (writer.condition(), writer.is_provisional());
    let is_whole = writer.is_filled();
    let may_keep_both = had_room && rewrite.is_none() && !writer.is_left_behind();
    // A rewrite takes the place of the stale store too, so it needs every shard to have been copied.
    let may_rewrite = may_keep_both && (!is_provisional || is_whole);
    if rewrite.is_some() || !writer.is_only_damaged() {
        *wait = Wait::first();
    }
    let is_overdue = Instant::now() > wait.until;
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
        let left = rewrite_parts(replica, parts).await?;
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
    if !is_dispensable(replica).await {
        if !is_overdue {
            return Ok(false);
        }
        let replaced = rewrite_in_part(replica, wait.has_tried).await;
        *wait = Wait::again(replica.host.random());
        return replaced;
    }
    tracing::warn!("emptying the store, to copy its shards from peers");
    let _no_flush = replica.flushing.lock().await;
    replica.write(Writer::start_over).await.map(|()| true)
}

/// The other replicas of a shard, the likeliest to have it first. Those that are gone for good are left out.
pub fn peers(replica: &Replica, shard: ShardId) -> Vec<Address> {
    let head = replica.stream.head();
    let placement = &head.state.placement;
    let mut replicas = placement.replicas(shard).to_vec();
    replicas.retain(|it| !placement.workers[&it.worker].is_forgotten);
    replicas
        .sort_by_cached_key(|r| (!(r.serving && placement.is_up(r.worker)), replica.host.random()));
    let addresses = replicas.iter().map(|r| placement.address(r.worker).clone());
    addresses.filter(|address| address.id() != replica.endpoint.address().id()).collect()
}

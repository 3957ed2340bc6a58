//! Frees a store that has used up its disk's reserve, and so has no room to compact away the rows that were deleted.
//!
//! It calls itself damaged, and is then emptied and copied anew on the [same terms](super::vouching::is_dispensable) as any
//! damaged store with no room. It does so only if its rows would then fit, and no peer is in the same state.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_types::Position;

use super::peers;
use super::vouching::{Holders, Quorum, vouching};
use crate::engine::EngineError;
use crate::history::Version;
use crate::store::Replica;
use crate::writer::Condition;
use crate::{chunks, keys};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// In this time the engine has tried its own compactions.
const PATIENCE: Duration = Duration::from_secs(90);
/// To measure the rows takes a scan of them all, so that is repeated only after so many times as long.
const REST_FACTOR: u32 = 10;
/// The engine compresses larger blocks, and adds less than this to each entry. So the measure errs on the high side.
const BLOCK_BYTES: usize = 4 << 10;
const ENTRY_BYTES: u64 = 4;

/// Runs for the life of the node.
pub async fn watch(replica: Arc<Replica>) {
    let mut due = Instant::now() + PATIENCE;
    loop {
        sleep(CHECK_INTERVAL).await;
        let engine = replica.engine.clone();
        let Some(room) = replica.host.blocking(move || engine.room_if_emptied()).await else {
            due = Instant::now() + PATIENCE;
            continue;
        };
        if Instant::now() < due || !peers_are_well(&replica).await {
            continue;
        }
        let (version, began) = (replica.history.latest().1, Instant::now());
        let needed = replica.host.blocking(move || bytes_needed(&version)).await;
        due = Instant::now() + PATIENCE.max(began.elapsed() * REST_FACTOR);
        if needed.is_ok_and(|needed| needed + needed / 8 < room)
            && replica.is_short_of_room().await
            && peers_are_well(&replica).await
        {
            let reason = EngineError::Full("it cannot compact away its deleted rows".into());
            replica.write(move |writer| writer.suffer(&reason, Condition::Damaged)).await;
        }
    }
}

/// Whether every other replica of this worker's shards is sound, and has room.
async fn peers_are_well(replica: &Replica) -> bool {
    let (version, placement) =
        (replica.history.latest().1, replica.stream.head().state.placement.clone());
    let holders = version.shards.iter().map(|&it| (version.bucket(it), peers(replica, it)));
    let holders = Holders::from_iter(holders);
    let is_full =
        |peer| placement.worker_at(peer).is_none_or(|it| placement.workers[&it].disk_full);
    let has_room = !holders.iter().flat_map(|(_, peers)| peers).any(is_full);
    has_room
        && !holders.is_empty()
        && vouching(replica, holders, Position(0), Quorum::All).await.is_some()
}

/// About the room that the rows of `version` would take in a new store.
fn bytes_needed(version: &Version) -> Result<u64, EngineError> {
    let (mut bytes, mut block) = (0, Vec::new());
    for &index in version.schema.ids() {
        for &shard in version.shards.iter() {
            let prefix = keys::shard_prefix(index, version.bucket(shard));
            version.rows.scan_once(&prefix, &prefix, &mut |key, value| {
                bytes += ENTRY_BYTES;
                let (first, rest) = value.split_at(value.len().min(BLOCK_BYTES));
                chunks::push(&mut block, &key[keys::HEADER..], first);
                if block.len() >= BLOCK_BYTES {
                    let blocks = rest.chunks(BLOCK_BYTES).chain([&block[..]]);
                    bytes += blocks.map(|it| lz4_flex::compress(it).len() as u64).sum::<u64>();
                    block.clear();
                }
                ControlFlow::Continue(())
            })?;
        }
    }
    Ok(bytes + block.len() as u64)
}

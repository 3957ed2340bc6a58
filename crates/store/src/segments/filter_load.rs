//! Loads a [filter](super::filter), while the keys of new rows are being gathered.
//!
//! A home scans its disk at exactly the position from which they are. The others copy a home's filter, once that has come as far.
//! A key may be added twice, so it does not matter how much further the home is. But its filter may have begun later, and then
//! the copy is installed only from there on.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use weir_format::Version as Format;
use weir_net::{Address, Request};
use weir_types::{IndexId, Position, ShardId};

use super::filter::KeyBits;
use super::follow::Load;
use super::lists::Name;
use super::load::{PATIENCE, SLICE_BYTES};
use super::pace::Pace;
use super::rule::{Outcome, Role, Wanted};
use super::{Segments, State};
use crate::client::Shared;
use crate::history::Version;
use crate::messages::Declined;
use crate::{keys, repair};

/// A filter is copied in one reply, and so is no larger than this. That is five million keys in a shard.
const MAX_FILTER_BYTES: usize = 8 << 20;

/// Asks a home for its filter. One that lacks it takes the asker's uses for its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyFilter {
    pub not_before: Position,
    pub index: IndexId,
    pub shard: ShardId,
    /// The asker has no use for a filter with more.
    pub max_bytes: usize,
    /// The lookups that have found nothing, since it last asked.
    pub uses: u32,
}

impl Request for CopyFilter {
    const METHOD: &'static str = "store.filter";
    type Reply = Result<CopiedFilter, Declined>;
}

#[derive(Serialize, Deserialize)]
pub struct CopiedFilter {
    pub since: Position,
    #[serde(with = "weir_types::shared")]
    pub bits: Bytes,
}

impl Segments {
    /// What to answer to `request`. It blocks.
    pub(crate) fn copy_filter(&self, request: &CopyFilter) -> Result<CopiedFilter, Declined> {
        let &CopyFilter { not_before, index, shard, max_bytes, uses } = request;
        (not_before <= self.applied()).then_some(()).ok_or(Declined::Behind)?;
        let index = self.index_or_ask(index).ok_or(Declined::NotHeld)?;
        let slot = index.open_filters().get(usize::from(shard.0)).ok_or(Declined::NotHeld)?;
        match &*slot.state.read() {
            State::Filter(it) if it.bits.bytes() > max_bytes => {
                Err(Declined::NeedsRoom(it.bits.bytes()))
            }
            State::Filter(it) => Ok(CopiedFilter { since: it.since, bits: it.bits.encode() }),
            _ => {
                slot.uses.fetch_add(uses, Relaxed);
                Err(Declined::NotHeld)
            }
        }
    }

    /// Makes resident the `bits` that have been loaded, with the position from which they hold. Or it tells the rule why not. It blocks.
    pub(super) fn finish_filter(&self, load: &Load, bits: Result<(KeyBits, Position), Outcome>) {
        let install = |(bits, since): (KeyBits, _)| {
            self.loaded_bytes.inc_by(bits.bytes() as u64);
            self.write().install_filter(load, bits, since).then_some(()).ok_or(Outcome::Failed)
        };
        if let Err(outcome) = bits.and_then(install) {
            self.abandon(load, outcome);
        }
    }
}

/// The filter of the keys on this worker's `disk`, unless those or their rows are more than were `wanted`. It blocks.
pub(super) fn scan_keys(
    load: &Load,
    disk: &Version,
    wanted: Wanted,
    pace: &Pace,
) -> Result<KeyBits, Outcome> {
    let (storage, bucket) = load.part();
    let prefix = keys::shard_prefix(storage, bucket);
    let (mut next, mut digests, mut rows) = (Some(prefix.to_vec()), Vec::new(), 0);
    let mut outcome = Ok(());
    while outcome.is_ok()
        && let Some(from) = next.take()
    {
        let (mut bytes, end) = (0, rows + disk.rows.rows_per_page().min(SLICE_BYTES));
        let mut visit = |key: &[u8], value: &[u8]| {
            let is_full = bytes >= SLICE_BYTES || rows == end;
            next = load.index.layout.past_spread_nulls(key).or_else(|| is_full.then(|| key.into()));
            if next.is_some() {
                return ControlFlow::Break(());
            }
            (bytes, rows) = (bytes + key.len() + value.len(), rows + 1);
            let digest = Name::of(keys::first_column(&key[keys::HEADER..])).digest;
            digests.extend((digests.last() != Some(&digest)).then_some(digest));
            ControlFlow::Continue(())
        };
        let scanned = pace.work(|| disk.rows.scan_once(&prefix, &from, &mut visit));
        let filter_bytes = KeyBits::bytes_for(digests.len());
        outcome = match scanned {
            Err(_) => Err(Outcome::Failed),
            Ok(()) if filter_bytes > MAX_FILTER_BYTES => Err(Outcome::Impossible),
            Ok(()) if filter_bytes > wanted.max_bytes || rows > wanted.max_rows => {
                Err(Outcome::LargerThan(filter_bytes))
            }
            Ok(()) => load.account(filter_bytes + size_of_val(&digests[..])),
        };
    }
    load.segment().tally.lock().note_scan(rows, outcome.is_ok());
    outcome.map(|()| pace.work(|| KeyBits::of(&digests)))
}

impl Shared {
    /// Makes a filter resident, if it can, and tells the rule how that went.
    pub(super) async fn load_filter(&self, load: Load, wanted: Wanted, pace: Arc<Pace>) {
        let (host, segments) = (&self.backfills.replica().host, self.local.segments.clone());
        let mut homes = self.homes_to_copy(wanted.shard);
        homes.retain(|_| self.stream.head().state.format >= Format(5));
        if wanted.role != Role::HomeOfKeys && !homes.is_empty() {
            let bits = self.copy_filter(&load, homes, wanted.max_bytes).await;
            return host.blocking(move || segments.finish_filter(&load, bits)).await;
        }
        let disk = self.disk_for(&load).await.ok_or(Outcome::Failed);
        let scan = move || {
            let bits = disk.and_then(|disk| scan_keys(&load, &disk, wanted, &pace));
            segments.finish_filter(&load, bits.map(|bits| (bits, load.at)));
        };
        host.blocking(scan).await;
    }

    /// The filter of the first of `homes` that has it, once this worker's segments have come to where that began.
    async fn copy_filter(
        &self,
        load: &Load,
        homes: Vec<Address>,
        max_bytes: usize,
    ) -> Result<(KeyBits, Position), Outcome> {
        let uses = load.segment().tally.lock().uses_between_loads();
        let request =
            CopyFilter { not_before: load.at, index: load.id, shard: load.shard, max_bytes, uses };
        for home in homes {
            match self.endpoint.call(&home, request.clone(), repair::CALL_TIMEOUT).await {
                Ok(Ok(CopiedFilter { since, bits })) => {
                    load.account(bits.len())?;
                    let _ = timeout(10 * PATIENCE, self.local.segments.reach(since)).await;
                    return Ok((KeyBits::decode(&bits).ok_or(Outcome::Failed)?, since));
                }
                Ok(Err(Declined::NeedsRoom(bytes))) => return Err(Outcome::Has(bytes)),
                Ok(Err(_)) | Err(_) => {}
            }
        }
        Err(Outcome::Failed)
    }
}

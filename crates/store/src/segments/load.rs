//! Loads a segment, while its edits are being gathered.
//!
//! This worker's disk is read at exactly the position from which they are. A shard that it lacks is [copied](super::copies) from a home,
//! and so are the groups of any shard that has another home.
//!
//! Loads matter most when the threads that serve clients are overloaded, and each step through those then takes tens of
//! milliseconds. So a load from the disk never leaves its own thread, one from a peer has large pages, and several are under way at once.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use weir_planted::Bug;

use super::Segments;
use super::builder::Builder;
use super::follow::Load;
use super::group_scan::Scan;
use super::pace::Pace;
use super::rule::{Outcome, Role, Wanted};
use super::symbols::{Encoder, SAMPLE_BYTES};
use crate::client::Shared;
use crate::history::Version;
use crate::server::Server;
use crate::sorter::Part;
use crate::{Bucket, EngineError, keys};

/// So much is read from the disk at a time. It is about a millisecond's work.
pub const SLICE_BYTES: usize = 256 << 10;
/// How long this worker's disk may take to reach the position.
pub const PATIENCE: Duration = Duration::from_millis(500);
/// With no more edits than this left to replay, the stream is held up for the rest.
const LAST_EDITS: usize = 64;

/// A copy that is under way.
pub struct Copy {
    pub load: Load,
    pub builder: Builder,
    encoder: Option<Encoder>,
    part: Part,
    /// The engine's key to go on from, unless it has all.
    pub next: Option<Bytes>,
    pub max_bytes: usize,
}

impl Copy {
    /// It is given up if it has more than `max_bytes`.
    pub fn of(load: Load, max_bytes: usize) -> Copy {
        let part =
            (load.index.layout.index, Bucket::of(load.shard, load.index.segments.len() as u16));
        let next = Some(Bytes::copy_from_slice(&keys::shard_prefix(part.0, part.1)));
        Copy { load, builder: Builder::default(), encoder: None, part, next, max_bytes }
    }

    /// Adds the next entry. Its key is from after the index and the bucket.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        // No column is the start of another.
        let latest = self.builder.column();
        if latest.is_empty() || !key[1..].starts_with(latest) {
            self.builder.begin(keys::first_column(key));
        }
        let encoded = self.encoder.as_ref().map(|encoder| encoder.encode(value));
        let rest = &key[1 + self.builder.column().len()..];
        self.builder.push(rest, encoded.as_deref().unwrap_or(value));
    }

    /// Has it compress its values, if the first of those on this worker's disk show that to pay. It must have none yet.
    pub fn compress(&mut self, version: &Version) {
        let (prefix, mut sample, mut bytes) =
            (keys::shard_prefix(self.part.0, self.part.1), Vec::new(), 0);
        // The load itself finds any damage.
        let _ = version.rows.scan_once(&prefix, &prefix, &mut |_, value| {
            bytes += value.len().max(1);
            sample.extend((bytes <= SAMPLE_BYTES).then(|| value.to_vec()));
            if bytes < SAMPLE_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        self.encoder = Encoder::for_sample(&sample);
        self.builder.symbols = self.encoder.as_ref().map(Encoder::symbols);
    }

    /// Has what it takes counted, and says whether it may go on.
    pub fn account(&self) -> Result<(), Outcome> {
        let bytes = self.builder.bytes();
        let before = self.load.gathered(|it| std::mem::replace(&mut it.copied_bytes, bytes));
        let growth = bytes.saturating_sub(before.ok_or(Outcome::Failed)?);
        if bytes > self.max_bytes {
            return Err(Outcome::LargerThan(bytes));
        }
        // Several loads may each have been allowed all the room that was free.
        let taken =
            self.load.spare_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(growth));
        taken.map(drop).map_err(|_| Outcome::Failed)
    }

    /// Takes a slice from this worker's disk.
    pub fn read(&mut self, version: &Version) -> Result<(), EngineError> {
        let (prefix, from) = (keys::shard_prefix(self.part.0, self.part.1), self.next.take());
        let (mut bytes, mut room) = (0, version.rows.rows_per_page());
        version.rows.scan_once(&prefix, &from.unwrap_or_default(), &mut |key, value| {
            if let Some(later) = self.load.index.layout.past_spread_nulls(key) {
                self.next = Some(later.into());
                return ControlFlow::Break(());
            }
            if bytes >= SLICE_BYTES || room == 0 {
                self.next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            (bytes, room) = (bytes + key.len() + value.len(), room - 1);
            self.push(&key[keys::HEADER..], value);
            ControlFlow::Continue(())
        })
    }

    /// Takes all that it needs from this worker's `disk`. It blocks.
    fn read_all(
        &mut self,
        (server, disk): (&Server, Arc<Version>),
        wanted: Wanted,
        pace: &Pace,
    ) -> Result<(), Outcome> {
        if let Some(grouping) = self.load.index.grouping.clone() {
            let is_late = Bug::CopyGroupsLate.is_planted();
            let disk = || if is_late { server.history.latest().1 } else { disk.clone() };
            return Scan::new(grouping).run(self, disk, wanted, pace);
        }
        if wanted.is_large {
            pace.work(|| self.compress(&disk));
        }
        while self.next.is_some() {
            let read = pace.work(|| self.read(&disk)).map_err(|error| server.note(error));
            read.map_err(|()| Outcome::Failed).and_then(|()| self.account())?;
        }
        Ok(())
    }

    /// Makes its segment resident if it has had all, and otherwise tells the rule why not. It blocks.
    pub fn finish(self, mut outcome: Result<(), Outcome>, segments: &Segments, pace: &Pace) {
        let Copy { load, builder, .. } = self;
        segments.loaded_bytes.inc_by(builder.bytes() as u64);
        if outcome.is_ok() {
            let mut lists = builder.finish(pace);
            while load.replay(&mut lists).is_some_and(|edits| edits > LAST_EDITS) {}
            outcome = segments.write().install(&load, lists).then_some(()).ok_or(Outcome::Failed);
        }
        if let Err(outcome) = outcome {
            load.segment().tally.lock().note(outcome);
            segments.write().give_up(&load);
        }
    }
}

impl Shared {
    /// Makes a segment resident, if it can, and tells the rule how that went.
    pub(super) async fn load(&self, wanted: Wanted, pace: &Arc<Pace>) {
        let (replica, server) = (self.backfills.replica(), self.local.clone());
        let begin = || server.segments.try_write()?.begin_load(wanted.index, wanted.shard);
        let Some(load) = begin() else { return };
        let (at, mut copy) = (load.at, Copy::of(load, wanted.max_bytes));
        let (homes, mut disk) = (self.homes_to_copy(wanted.shard), None);
        let is_added_up_elsewhere = copy.load.index.grouping.is_some()
            && wanted.role != Role::HomeOfGroups
            && !homes.is_empty();
        if !is_added_up_elsewhere && replica.history.latest().1.is_complete(copy.part) {
            let version = replica.history.wait_for(at, PATIENCE).await.ok();
            disk = version.filter(|version| version.is_complete(copy.part));
        }
        let mut outcome = Ok(());
        if disk.is_none() {
            (outcome, copy) = self.copy_from_homes(copy, homes, pace).await;
        }
        if Bug::CopyGroupsLate.is_planted() && copy.load.index.grouping.is_some() {
            // The disk is otherwise seldom ahead of the segments.
            tokio::time::sleep(PATIENCE / 10).await;
        }
        let pace = pace.clone();
        let finish = move || {
            let outcome = disk.map_or(outcome, |it| copy.read_all((&server, it), wanted, &pace));
            copy.finish(outcome, &server.segments, &pace);
        };
        replica.host.blocking(finish).await;
    }
}

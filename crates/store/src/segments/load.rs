//! Copies a segment from a replica, at exactly the position from which its edits are being gathered.
//!
//! The replica is this worker's own disk if that will do. Any of them has the same entries at one position, so each page
//! may come from another.
//!
//! Loads matter most when the threads that serve clients are overloaded, and each step through those then takes tens of
//! milliseconds. So a load from the disk never leaves its own thread, one from peers has large pages, and several are under way at once.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;

use super::Segments;
use super::follow::Load;
use super::lists::Builder;
use super::pace::Pace;
use super::rule::{Outcome, Wanted};
use crate::client::Shared;
use crate::history::Version;
use crate::messages::CopyPage;
use crate::raw_page::RawPage;
use crate::sorter::Part;
use crate::{Bucket, EngineError, chunks, keys, repair};

/// A peer's page goes on into the next indexes until it is full, so those of a segment start small.
const FIRST_PAGE_BYTES: usize = 4 << 10;
const MAX_PAGE_BYTES: usize = 2 << 20;
/// So much is taken in between two rests. It is about a millisecond's work.
const SLICE_BYTES: usize = 128 << 10;
/// A peer takes longer to read a page than this worker does to take it in. Each worker answers for both.
const MIRROR_COST: f32 = 2.5;
/// How long this worker's disk may take to reach the position.
const PATIENCE: Duration = Duration::from_millis(500);
/// With no more edits than this left to replay, the stream is held up for the rest.
const LAST_EDITS: usize = 64;

/// A copy that is under way.
pub struct Copy {
    pub load: Load,
    pub builder: Builder,
    part: Part,
    /// The engine's key to go on from, unless it has all.
    pub next: Option<Bytes>,
    max_bytes: usize,
}

impl Copy {
    /// It is given up if it has more than `max_bytes`.
    pub fn of(load: Load, max_bytes: usize) -> Copy {
        let part =
            (load.index.layout.index, Bucket::of(load.shard, load.index.segments.len() as u16));
        let next = Some(Bytes::copy_from_slice(&keys::shard_prefix(part.0, part.1)));
        Copy { load, builder: Builder::default(), part, next, max_bytes }
    }

    /// Adds the next entry. Its key is from after the index and the bucket.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        // No column is the start of another.
        let latest = self.builder.column();
        if latest.is_empty() || !key[1..].starts_with(latest) {
            self.builder.begin(keys::first_column(key));
        }
        self.builder.push(&key[1 + self.builder.column().len()..], value);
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
            if bytes >= SLICE_BYTES || room == 0 {
                self.next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            (bytes, room) = (bytes + key.len() + value.len(), room - 1);
            self.push(&key[keys::HEADER..], value);
            ControlFlow::Continue(())
        })
    }

    /// Takes a peer's next page.
    fn take(&mut self, page: RawPage, pace: &Pace) -> Result<(), Outcome> {
        let (part, mut rest) = (self.part, &[][..]);
        page.chunks.iter().filter(|(_, index, _)| *index == part.0).for_each(|(.., it)| rest = it);
        let prefix = keys::shard_prefix(part.0, part.1);
        self.next = page.resume.clone().filter(|next| next.starts_with(&prefix));
        self.take_chunk(rest, pace)
    }

    /// Takes some next entries.
    pub fn take_chunk(&mut self, mut rest: &[u8], pace: &Pace) -> Result<(), Outcome> {
        while !rest.is_empty() {
            let end = rest.len().saturating_sub(SLICE_BYTES);
            pace.work_costing(MIRROR_COST, || {
                while rest.len() > end {
                    let (key, value) = chunks::take(&mut rest).expect("a chunk has whole entries");
                    self.push(key, value);
                }
            });
        }
        self.account()
    }

    /// Makes its segment resident if it has had all, and otherwise tells the rule why not. It blocks.
    pub fn finish(self, mut outcome: Result<(), Outcome>, segments: &Segments) {
        let Copy { load, builder, .. } = self;
        if outcome.is_ok() {
            let mut lists = builder.finish();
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
        let (mut disk, mut outcome) = (None, Ok(()));
        if replica.history.latest().1.is_complete(copy.part) {
            let version = replica.history.wait_for(at, PATIENCE).await.ok();
            disk = version.filter(|version| version.is_complete(copy.part));
        }
        if copy.load.index.grouping.is_some() {
            return self.load_groups((copy, disk), wanted, pace.clone()).await;
        } else if disk.is_none() {
            (outcome, copy) = self.copy_from_peers(copy, wanted.likely_bytes, pace).await;
        }
        let pace = pace.clone();
        let finish = move || {
            while let Some(disk) = &disk
                && outcome.is_ok()
                && copy.next.is_some()
            {
                let read = pace.work(|| copy.read(disk)).map_err(|error| server.note(error));
                outcome = read.map_err(|()| Outcome::Failed).and_then(|()| copy.account());
            }
            copy.finish(outcome, &server.segments);
        };
        replica.host.blocking(finish).await;
    }

    async fn copy_from_peers(
        &self,
        mut copy: Copy,
        likely_bytes: usize,
        pace: &Arc<Pace>,
    ) -> (Result<(), Outcome>, Copy) {
        let (replica, Load { at, shard, .. }) = (self.backfills.replica(), &copy.load);
        let (at, shard) = (*at, *shard);
        let (mut peers, mut read_bytes) = (repair::peers(replica, shard), 0);
        while let Some(from) = copy.next.clone() {
            let Some(peer) = peers.first() else { return (Err(Outcome::Failed), copy) };
            self.old_positions.keep(at);
            let full_bytes =
                likely_bytes.saturating_sub(read_bytes).max(read_bytes / 2).max(FIRST_PAGE_BYTES);
            let full_bytes = full_bytes.min(MAX_PAGE_BYTES).min(copy.max_bytes);
            // A page has at least one row, however large.
            let max_bytes = Some(copy.max_bytes.saturating_add(full_bytes));
            let request = CopyPage { full_bytes, max_bytes, ..CopyPage::new(at, shard, from) };
            let page = repair::ask(replica, peer, request).await;
            let Some(page) = page.filter(|page| !page.lacking.contains(&copy.part.0)) else {
                peers.remove(0);
                continue;
            };
            read_bytes += page.bytes();
            let pace = pace.clone();
            copy = match replica.host.blocking(move || (copy.take(page, &pace), copy)).await {
                (Ok(()), copy) => copy,
                ended => return ended,
            };
        }
        (Ok(()), copy)
    }
}

//! Copies a segment from the memory of one of its shard's homes. That takes no scan, and for groups no adding up.
//!
//! The home goes through its table a few pages at a time, and says at which position it has read each run of them. That is never before the
//! position from which the asker is gathering edits. The asker passes over the edits that a list's copy has already, and installs the segment
//! only once it has come as far as the last run. So neither needs to be where the other is, and a copy may take as long as it likes.
//!
//! A home that is asked for a segment that it lacks takes the asker's uses for its own, and so loads it once the cluster's uses pay for that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use weir_format::Version as Format;
use weir_net::{Address, Request};
use weir_types::{IndexId, Position, ShardId};

use super::lists::{Block, Entries, Lists, Name};
use super::load::{Copy, PATIENCE, SLICE_BYTES};
use super::pace::Pace;
use super::rule::Outcome;
use super::symbols::Symbols;
use super::{Segment, Segments, State};
use crate::client::Shared;
use crate::messages::Declined;
use crate::{chunks, repair};

/// So many parts of a segment are copied under one hold of its lock, and a list with so many blocks. A longer one is copied afterwards.
const LOCKED_PARTS: usize = 64;
const LOCKED_BLOCKS: usize = 8;
/// A reply ends once it has the first. A segment with a list that would take it beyond the second is not copied.
const FULL_BYTES: usize = 1 << 20;
const MAX_BYTES: usize = 64 << 20;
/// The home and the network take longer over a reply than this worker does to take it in. Each worker answers for all three.
const COPY_COST: f32 = 3.0;

/// Asks for the next lists of a resident segment.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyLists {
    pub not_before: Position,
    pub index: IndexId,
    pub shard: ShardId,
    /// The [part](Lists::parts) to go on from, and of how many, unless it is the first request.
    pub from: Option<(usize, usize)>,
    /// The asker has no use for a segment with more.
    pub max_bytes: usize,
    /// The lookups that it has missed the segment for, since it last asked.
    pub uses: u32,
}

impl Request for CopyLists {
    const METHOD: &'static str = "store.lists";
    type Reply = Result<CopiedLists, Declined>;
}

#[derive(Serialize, Deserialize)]
pub struct CopiedLists {
    pub stamps: Stamps,
    pub symbols: Option<Arc<Symbols>>,
    /// A chunk with an entry for each list: its first column, and then its length and its entries.
    #[serde(with = "weir_types::shared")]
    pub lists: Bytes,
}

/// The positions at which the parts of a segment have been copied.
#[derive(Default, Serialize, Deserialize)]
pub struct Stamps {
    parts: usize,
    /// Each is that of the parts below a number, and from the number before.
    runs: Vec<(usize, Position)>,
}

impl Stamps {
    /// Whether the copy of a list has its edits at `position`.
    pub fn cover(&self, name: Name, position: Position) -> bool {
        !self.runs.is_empty() && {
            let part = Lists::part_of(name, self.parts);
            position <= self.runs[self.runs.partition_point(|&(end, _)| end <= part)].1
        }
    }

    /// The latest of them.
    pub fn last(&self) -> Position {
        self.runs.iter().map(|&(_, position)| position).max().unwrap_or_default()
    }

    /// The part after those that they are of, and how many there are in all, unless they are of none.
    pub fn next(&self) -> Option<(usize, usize)> {
        self.runs.last().map(|&(end, _)| (end, self.parts))
    }

    fn push(&mut self, (end, position): (usize, Position)) {
        self.runs.pop_if(|(_, last)| *last == position);
        self.runs.push((end, position));
    }
}

impl Segments {
    /// What to answer to `request`. It blocks.
    pub(crate) fn copy_lists(
        &self,
        request: &CopyLists,
        memory: &weir_types::Budget,
    ) -> Result<CopiedLists, Declined> {
        let &CopyLists { not_before, index, shard, from, max_bytes, uses } = request;
        (not_before <= self.applied()).then_some(()).ok_or(Declined::Behind)?;
        let Some(index) = self.directory.load().get(&index).cloned() else {
            self.ask_for(index);
            return Err(Declined::NotHeld);
        };
        let segment = index.segments.get(usize::from(shard.0)).ok_or(Declined::NotHeld)?;
        let (parts, bytes, symbols) = match &*segment.state.read() {
            State::Resident(held) => {
                (held.lists.parts(), held.lists.bytes(), held.lists.symbols.clone())
            }
            State::Absent | State::Loading(_) => {
                segment.uses.fetch_add(uses, Relaxed);
                return Err(Declined::NotHeld);
            }
        };
        if bytes > max_bytes {
            return Err(Declined::NeedsRoom(bytes));
        }
        let (mut first, parts) = from.unwrap_or((0, parts));
        (parts.is_power_of_two() && first < parts).then_some(()).ok_or(Declined::NotHeld)?;
        // A small simulation is to turn many pages.
        let (step, full_bytes) = (
            LOCKED_PARTS.min(self.rows_per_page),
            FULL_BYTES.min(self.rows_per_page.saturating_mul(64)),
        );
        let capacity = bytes.min(full_bytes + full_bytes / 4);
        let mut leases = vec![memory.charge(capacity).map_err(|_| Declined::Overloaded)?];
        let (mut lists, mut stamps) = (Vec::with_capacity(capacity), Stamps::default());
        while first < parts && lists.len() < full_bytes {
            let (end, mut long) = (parts.min(first + step), Vec::new());
            let copy = |from: &Lists| {
                // It may have been loaded again since the last run.
                (from.parts() >= parts && from.symbols == symbols).then_some(())?;
                (first..end).for_each(|part| copy_part(from, (part, parts), &mut lists, &mut long));
                Some(())
            };
            let (copied, position) =
                self.between_entries(segment, copy).ok_or(Declined::NotHeld)?;
            copied.ok_or(Declined::NotHeld)?;
            for (column, len, blocks) in long {
                let bytes = blocks.iter().map(|block| block.len()).sum::<usize>();
                (lists.len() + bytes <= MAX_BYTES).then_some(()).ok_or(Declined::TooLarge)?;
                leases.push(memory.charge(2 * bytes).map_err(|_| Declined::Overloaded)?);
                push_list(&mut lists, (&column, len), &blocks);
            }
            stamps.push((end, position));
            first = end;
        }
        Ok(CopiedLists { stamps: Stamps { parts, ..stamps }, symbols, lists: lists.into() })
    }

    /// Shows `look` the lists of a segment, if it is resident, while they have no part of an entry. Gives the position that they were at.
    fn between_entries<T>(
        &self,
        segment: &Segment,
        look: impl FnOnce(&Lists) -> T,
    ) -> Option<(T, Position)> {
        let mut _writing = None;
        loop {
            if let State::Resident(held) = &*segment.state.read() {
                // The writer publishes a position after its edits, and can make none while this lock is held.
                let applied = self.applied();
                if held.edited() <= applied {
                    return Some((look(&held.lists), applied));
                }
            } else {
                return None;
            }
            // No entry is under way while this is held, so it is taken once.
            _writing = Some(self.write());
        }
    }
}

/// Appends the lists of one part to `out`, and leaves those that are very `long` for later.
fn copy_part(
    lists: &Lists,
    (part, parts): (usize, usize),
    out: &mut Vec<u8>,
    long: &mut Vec<(Vec<u8>, usize, Vec<Block>)>,
) {
    lists.prefetch_part((part + 4) % parts, parts);
    for (column, list) in lists.in_part(part, parts) {
        match list.entries {
            Entries::Short(chunk) => push_list(out, (column, list.len), &[chunk]),
            Entries::Long(blocks) if blocks.len() <= LOCKED_BLOCKS => {
                push_list(out, (column, list.len), blocks)
            }
            Entries::Long(blocks) => long.push((column.into(), list.len, blocks.into())),
        }
    }
}

#[inline]
fn push_list(out: &mut Vec<u8>, (column, len): (&[u8], usize), pieces: &[impl AsRef<[u8]>]) {
    let bytes = pieces.iter().map(|piece| piece.as_ref().len()).sum::<usize>();
    chunks::put_length(out, column.len());
    chunks::put_length(out, chunks::size_of_length(len) + bytes);
    out.extend_from_slice(column);
    chunks::put_length(out, len);
    pieces.iter().for_each(|piece| out.extend_from_slice(piece.as_ref()));
}

impl Copy {
    /// What it is to ask of a home next, unless it has all.
    pub fn request(&self) -> Option<CopyLists> {
        let (load, from) = (&self.load, self.load.stamps.next());
        from.is_none_or(|(next, parts)| next < parts).then(|| CopyLists {
            not_before: load.at,
            index: load.id,
            shard: load.shard,
            from,
            max_bytes: self.max_bytes,
            uses: load.segment().tally.lock().uses_between_loads(),
        })
    }

    /// Takes the reply to that. It blocks.
    pub fn take(&mut self, copied: CopiedLists, pace: &Pace) -> Result<(), Outcome> {
        let (CopiedLists { stamps, symbols, lists }, known) = (copied, &mut self.load.stamps);
        // A home that has loaded the segment again has chosen other symbols.
        if !known.runs.is_empty() && self.builder.symbols != symbols {
            return Err(Outcome::Failed);
        }
        (known.parts, self.builder.symbols) = (stamps.parts, symbols);
        stamps.runs.into_iter().for_each(|run| known.push(run));
        let mut rest = &lists[..];
        while !rest.is_empty() {
            let end = rest.len().saturating_sub(4 * SLICE_BYTES);
            pace.work_costing(COPY_COST, || {
                while rest.len() > end {
                    let (column, mut list) = chunks::take(&mut rest).expect("it has whole lists");
                    let len = chunks::take_length(&mut list).expect("a list has a length");
                    self.builder.add(column, len, list);
                }
            });
        }
        self.account()
    }
}

impl Shared {
    /// The other workers that are homes of `shard`, in any order. Those of an earlier release give no copies.
    pub(super) fn homes_to_copy(&self, shard: ShardId) -> Vec<Address> {
        let (head, replica) = (self.stream.head(), self.backfills.replica());
        let placement = &head.state.placement;
        let is_home = |peer: &Address| {
            placement.worker_at(peer).is_some_and(|it| placement.is_home(shard, it))
        };
        let peers = repair::peers(replica, shard).into_iter();
        peers.filter(|peer| head.state.format >= Format(4) && is_home(peer)).collect()
    }

    /// Fills `copy` from the first of `homes` that has its segment, and waits until this worker's segments have come as far.
    pub(super) async fn copy_from_homes(
        &self,
        mut copy: Copy,
        mut homes: Vec<Address>,
        pace: &Arc<Pace>,
    ) -> (Result<(), Outcome>, Copy) {
        let replica = self.backfills.replica();
        while let Some(request) = copy.request() {
            let Some(home) = homes.last() else { return (Err(Outcome::Failed), copy) };
            let is_first = request.from.is_none();
            let copied = match self.endpoint.call(home, request, repair::CALL_TIMEOUT).await {
                Ok(Ok(copied)) => copied,
                Ok(Err(Declined::NeedsRoom(bytes))) => return (Err(Outcome::Has(bytes)), copy),
                Ok(Err(Declined::TooLarge)) => return (Err(Outcome::Impossible), copy),
                Ok(Err(_)) | Err(_) if is_first => {
                    homes.pop();
                    continue;
                }
                Ok(Err(_)) | Err(_) => return (Err(Outcome::Failed), copy),
            };
            let pace = pace.clone();
            copy = match replica.host.blocking(move || (copy.take(copied, &pace), copy)).await {
                (Ok(()), copy) => copy,
                ended => return ended,
            };
        }
        let _ = timeout(10 * PATIENCE, self.local.segments.reach(copy.load.stamps.last())).await;
        (Ok(()), copy)
    }
}

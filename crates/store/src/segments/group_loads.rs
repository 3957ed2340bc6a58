//! Loads the segments of a [`Grouping`].
//!
//! The rows beneath one may be far too many to send to every worker, or to scan for each. So only a replica adds them up, from its
//! own disk and for its own segment. A mirror is a copy of that. A replica that is asked for one that it lacks takes the asker's uses for
//! its own, and so loads it once the cluster's uses pay for the scan.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::Version as Format;
use weir_net::Request;
use weir_plan::{Group, Lookup, Target};
use weir_planted::Bug;
use weir_types::{IndexId, Position, ShardId, fuel};

use super::grouping::Grouping;
use super::groups::stored_key;
use super::lists::{Entries, Lists, Name};
use super::load::Copy;
use super::pace::Pace;
use super::read::{ListAt, Walk};
use super::rule::{Outcome, Wanted};
use super::{Segments, State};
use crate::client::Shared;
use crate::history::Version;
use crate::messages::Declined;
use crate::read::Budget;
use crate::{chunks, keys, repair};

/// So much is added up between two rests.
const SLICE: Budget = Budget::new(4096, 256 << 10, fuel::PAGE);
/// So many pages of a segment are copied under one hold of its lock.
const LOCKED_PAGES: usize = 64;
/// A larger segment is not mirrored.
const MAX_COPIED_BYTES: usize = 64 << 20;

/// Asks a replica for all of its segment of some groups.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyGroups {
    pub at: Position,
    pub index: IndexId,
    pub shard: ShardId,
    pub max_bytes: usize,
    /// The lookups that the asker has missed it for, since it last asked.
    pub uses: u32,
}

impl Request for CopyGroups {
    const METHOD: &'static str = "store.groups";
    /// One chunk, in which each list is whole and in order.
    type Reply = Result<Bytes, Declined>;
}

impl Segments {
    /// What to answer to `request`. They must have reached its position.
    pub(crate) fn copy_of_groups(
        &self,
        request: &CopyGroups,
        memory: &weir_types::Budget,
    ) -> Result<Bytes, Declined> {
        let &CopyGroups { at, index, shard, max_bytes, uses } = request;
        let Some(index) = self.directory.load().get(&index).cloned() else {
            self.ask_for(index);
            return Err(Declined::NotHeld);
        };
        let segment = index.segments.get(usize::from(shard.0)).filter(|_| at <= self.applied());
        let segment = segment.filter(|_| index.grouping.is_some()).ok_or(Declined::NotHeld)?;
        let (number, parts, bytes) = match &*segment.state.read() {
            State::Resident(held) => (held.number, held.lists.parts(), held.lists.bytes()),
            State::Loading(_) => return Err(Declined::NotHeld),
            State::Absent => {
                segment.uses.fetch_add(uses, Relaxed);
                return Err(Declined::NotHeld);
            }
        };
        if bytes > max_bytes.min(MAX_COPIED_BYTES) {
            return Err(Declined::NeedsRoom(bytes));
        }
        let _lease = memory.charge(2 * bytes).map_err(|_| Declined::Overloaded)?;
        let (mut chunk, mut key, mut walk) =
            (Vec::with_capacity(bytes), Vec::new(), Walk::default());
        let mut push = |column: &[u8], rest: &[u8], value: &[u8]| {
            key.clear();
            key.push(column.len().min(u8::MAX.into()) as u8);
            key.extend(column.iter().chain(rest));
            chunks::push(&mut chunk, &key, value);
        };
        for first in (0..parts).step_by(LOCKED_PAGES) {
            let these = first..parts.min(first + LOCKED_PAGES);
            // The lists that are long, or are not as they were, are read a piece at a time.
            let mut others = Vec::<Vec<u8>>::new();
            let state = segment.state.read();
            let State::Resident(held) = &*state else { return Err(Declined::NotHeld) };
            let edited = held
                .edited_since(at)
                .filter(|_| held.number == number)
                .ok_or(Declined::Forgotten)?;
            others.extend(
                edited
                    .filter(|it| these.contains(&Lists::part_of(*it, parts)))
                    .map(|it| it.column.into()),
            );
            others.sort_unstable();
            others.dedup();
            let edited = others.len();
            for (column, entries) in these.flat_map(|part| held.lists.in_part(part, parts)) {
                match entries {
                    _ if others[..edited].binary_search_by(|it| it[..].cmp(column)).is_ok() => {}
                    Entries::Short(list) => {
                        chunks::entries(list).for_each(|(rest, value)| push(column, rest, value))
                    }
                    Entries::Long(_) => others.push(column.into()),
                }
            }
            drop(state);
            for column in &others {
                let list = ListAt { segment, name: Name::of(column), at };
                let visit = |rest: &[u8], value: &[u8]| {
                    push(column, rest, value);
                    ControlFlow::Continue(())
                };
                list.walk(((&[], None), false), &mut walk, visit).ok_or(Declined::Forgotten)?;
            }
        }
        Ok(chunk.into())
    }
}

/// Adds up the groups of a segment from this worker's disk.
pub(super) struct Scan {
    grouping: Arc<Grouping>,
    /// The partial groups with the latest first column, which may have more rows to come, each after its stored key.
    open: Vec<(Vec<u8>, Group)>,
    open_bytes: usize,
    rows: usize,
}

impl Scan {
    pub fn new(grouping: Arc<Grouping>) -> Scan {
        Scan { grouping, open: Vec::new(), open_bytes: 0, rows: 0 }
    }

    /// Takes as many more rows into `copy` as a `budget` allows.
    pub fn read(
        &mut self,
        copy: &mut Copy,
        disk: &Version,
        mut budget: Budget,
    ) -> Result<(), Outcome> {
        let (index, selection) = (self.grouping.source, self.grouping.selection.clone());
        let lookup = Lookup { index, target: Target::Shard(copy.load.shard), selection };
        let page = disk.page(&lookup, copy.next.as_deref(), &mut budget).ok();
        self.rows += budget.scanned as usize;
        // It does not say for which group an expression has failed.
        let page = page.filter(|page| page.found.errors.is_empty()).ok_or(Outcome::Failed)?;
        copy.next = page.resume;
        for group in page.found.groups {
            let mut key = Vec::new();
            stored_key(&group.key(), &mut key);
            if self
                .open
                .last()
                .is_some_and(|(last, _)| keys::first_column(last) != keys::first_column(&key))
            {
                self.close(copy);
            }
            self.open_bytes += size_of::<(Vec<u8>, Group)>() + key.len() + group.heap_size();
            self.open.push((key, group));
        }
        if copy.next.is_none() {
            self.close(copy);
        }
        Ok(())
    }

    fn close(&mut self, copy: &mut Copy) {
        self.open.sort_by(|(a, _), (b, _)| a.cmp(b));
        let mut parts = self.open.drain(..).peekable();
        while let Some((key, mut group)) = parts.next() {
            while let Some((_, part)) = parts.next_if(|(other, _)| *other == key) {
                group.merge(part);
            }
            copy.push(&key, &self.grouping.value_of(&key[1..], group));
        }
        self.open_bytes = 0;
    }

    /// Takes all the rows, unless they or their groups turn out to be more than were `wanted`. It blocks.
    fn run(
        mut self,
        copy: &mut Copy,
        disk: impl Fn() -> Arc<Version>,
        wanted: Wanted,
        pace: &Pace,
    ) -> Result<(), Outcome> {
        let mut outcome = Ok(());
        while outcome.is_ok() && copy.next.is_some() {
            let is_too_long = self.rows > wanted.max_rows || self.open_bytes > wanted.max_bytes;
            outcome = match is_too_long {
                true => Err(Outcome::LargerThan(copy.builder.bytes() + self.open_bytes)),
                false => {
                    pace.work(|| self.read(copy, &disk(), SLICE)).and_then(|()| copy.account())
                }
            };
        }
        copy.load.segment().tally.lock().note_scan(self.rows, outcome.is_ok());
        outcome
    }
}

impl Shared {
    /// Finishes the load of a segment of groups, from this worker's `disk` if that has their rows.
    pub(super) async fn load_groups(
        &self,
        (mut copy, disk): (Copy, Option<Arc<Version>>),
        wanted: Wanted,
        pace: Arc<Pace>,
    ) {
        let (server, grouping) = (self.local.clone(), copy.load.index.grouping.clone());
        let source = match disk {
            Some(disk) => Ok(disk),
            None => Err(self.ask_for_groups(&copy, wanted).await),
        };
        let finish = move || {
            let outcome = match source {
                Ok(disk) => {
                    let is_late = Bug::CopyGroupsLate.is_planted();
                    let disk = || if is_late { server.history.latest().1 } else { disk.clone() };
                    Scan::new(grouping.expect("it is of groups"))
                        .run(&mut copy, disk, wanted, &pace)
                }
                Err(copied) => copied.and_then(|chunk| copy.take_chunk(&chunk, &pace)),
            };
            copy.finish(outcome, &server.segments);
        };
        self.backfills.replica().host.blocking(finish).await;
    }

    async fn ask_for_groups(
        &self,
        copy: &Copy,
        Wanted { index, shard, max_bytes, .. }: Wanted,
    ) -> Result<Bytes, Outcome> {
        let (replica, uses) =
            (self.backfills.replica(), copy.load.segment().tally.lock().uses_between_loads());
        let request = CopyGroups { at: copy.load.at, index, shard, max_bytes, uses };
        let is_known = self.stream.head().state.format >= Format(4);
        for peer in repair::peers(replica, shard).iter().filter(|_| is_known) {
            match self.endpoint.call(peer, request.clone(), repair::CALL_TIMEOUT).await {
                Ok(Ok(chunk)) => return Ok(chunk),
                Ok(Err(Declined::NeedsRoom(bytes))) => return Err(Outcome::LargerThan(bytes)),
                Ok(Err(_)) | Err(_) => {}
            }
        }
        Err(Outcome::Failed)
    }
}

//! What the records on disk add up to, and where each entry is among them.
//!
//! The same [`Contents::apply`] runs when a record is written and when it is read back after a
//! restart, so the two cannot disagree.

use std::{collections::VecDeque, io, ops::Range, sync::Arc};

use bytes::Bytes;
use openraft::EntryPayload;
use weir_cluster::Roster;
use weir_types::Position;

use super::farewell::Farewell;
use super::record::{HEADER, Record, check_header, damaged, irreplaceable, was_synced};
use super::types::{Checkpoint, LogId, RaftEntry, Vote, stamp};
use crate::LogDisk;
use crate::log_copy::Extent;
use crate::protocol::BATCH_BYTES;

/// A place on the disk. Later records have greater places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u64,
    pub offset: u64,
}

#[derive(Clone, Copy)]
pub struct Slot {
    pub id: LogId,
    pub place: Place,
    pub length: u32,
}

impl Slot {
    /// Whether its entry is read and sent by itself.
    pub fn is_large(&self) -> bool {
        self.length as usize > BATCH_BYTES
    }
}

/// Reads the entries at some consecutive `slots` of one segment. `None` if they are damaged.
pub async fn read_entries(
    disk: &dyn LogDisk,
    slots: &[Slot],
) -> io::Result<Option<Vec<RaftEntry>>> {
    let (first, last) = (slots[0].place, slots[slots.len() - 1]);
    let range = first.offset..last.place.offset + u64::from(last.length);
    let bytes = Bytes::from(disk.read(first.segment, range).await?);
    let decode = |slot: &Slot| match Record::decode(
        &bytes.slice((slot.place.offset - first.offset) as usize..),
    ) {
        Ok(Some((Record::Entry(entry), _))) if entry.log_id == slot.id => Some(entry),
        _ => None,
    };
    Ok(slots.iter().map(decode).collect())
}

#[derive(Default)]
pub struct Contents {
    pub vote: Option<Vote>,
    pub farewell: Option<Farewell>,
    /// `None` only on a disk that has never been part of a cluster.
    pub base: Option<Checkpoint>,
    base_segment: u64,
    /// The last entry dropped. It is at or before the base.
    pub purged: Option<LogId>,
    /// The entries that follow it.
    slots: VecDeque<Slot>,
    /// The entries that changed the voters, by their index.
    rosters: Vec<(u64, Arc<Roster>)>,
    pub first_segment: u64,
    /// Where the next record goes.
    pub end: Place,
    /// Whether records were cut off, when the disk was read, that no crash can have torn.
    pub has_lost_records: bool,
}

impl Contents {
    /// Reads a disk, cutting off a torn tail. Damage in the last segment is cut off too if there are
    /// other voters, since a voter that starts trusts them and not its disk.
    pub async fn recover(disk: &dyn LogDisk) -> io::Result<Self> {
        let segments = disk.list().await?;
        let first_segment = segments.first().map_or(0, |&(number, _)| number);
        let mut contents = Self { first_segment, ..Self::default() };
        for (expected, &(segment, length)) in (first_segment..).zip(&segments) {
            if segment != expected {
                return Err(damaged(expected));
            }
            let bytes = Bytes::from(disk.read(segment, 0..length).await?);
            let synced = contents.replay(segment, &bytes)?;
            let (intact, is_last) =
                (contents.end.offset, segments.last() == Some(&(segment, length)));
            contents.has_lost_records = is_last && was_synced(&bytes, intact as usize);
            if intact < length && !is_last {
                return Err(damaged(segment));
            } else if !contents.has_peers() && contents.has_lost_records {
                return Err(irreplaceable(segment, intact));
            } else if bytes[intact as usize..].iter().any(|&byte| byte != 0) {
                tracing::warn!("cutting {} torn bytes from the end of the log", length - intact);
            }
            if is_last {
                disk.cut(segment, intact).await?;
                // The last append may be only in the page cache. If its fsync failed, the kernel takes those pages
                // for written, and no later fsync writes them. It may also have been acknowledged, so it is not cut
                // off but written over with the same bytes, which a crash cannot harm. All earlier appends are on the
                // disk, since each begins only after the last has succeeded, or has been through this.
                disk.rewrite(segment, synced, bytes.slice(synced as usize..intact as usize))
                    .await?;
            }
        }
        let follows =
            |purged: LogId| contents.slots.front().is_none_or(|s| s.id.index == purged.index + 1);
        let is_whole = contents.purged.map_or(contents.slots.is_empty(), follows);
        if is_whole { Ok(contents) } else { Err(damaged(first_segment.saturating_sub(1))) }
    }

    /// Whether there are other voters, from which lost records can be got back.
    pub fn has_peers(&self) -> bool {
        self.base.as_ref().is_some_and(|base| base.voters.seats().len() > 1)
    }

    /// Gives the offset at which the segment's last append began.
    fn replay(&mut self, segment: u64, bytes: &Bytes) -> io::Result<u64> {
        let mut synced = 0;
        self.end = Place { segment, offset: 0 };
        if check_header(bytes)? {
            self.end.offset = HEADER.len() as u64;
            while let Some((record, length)) =
                Record::decode(&bytes.slice(self.end.offset as usize..))?
            {
                if !self.may_follow(&record) {
                    return Err(damaged(segment));
                }
                if matches!(record, Record::Synced(_)) {
                    synced = self.end.offset;
                }
                self.apply(&record, length);
            }
        }
        Ok(synced)
    }

    /// A record that was written to the wrong place has a right checksum, and may not fit there.
    fn may_follow(&self, record: &Record) -> bool {
        match record {
            Record::Entry(entry) => {
                let (index, last) = (entry.log_id.index, self.slots.back());
                index < u64::MAX && last.is_none_or(|last| index == last.id.index + 1)
            }
            Record::Base(Checkpoint { id, .. }) | Record::Purge(id) => id.index < u64::MAX,
            Record::Synced(offset) => *offset == self.end.offset.to_le_bytes(),
            Record::Vote(_) | Record::Truncate(_) | Record::Farewell(_) => true,
        }
    }

    /// Takes in a record of `length` bytes that is at the end of the disk.
    pub fn apply(&mut self, record: &Record, length: usize) {
        match record {
            Record::Entry(entry) => {
                let (id, length) = (entry.log_id, length as u32);
                assert!(self.may_follow(record), "the log has no holes");
                self.slots.push_back(Slot { id, place: self.end, length });
                if let EntryPayload::Normal(proposal) = &entry.payload
                    && let Some(voters) = &proposal.voters
                    && proposal.position.0 == id.index
                {
                    self.rosters.push((id.index, voters.clone()));
                }
            }
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::Truncate(from) => {
                self.slots.truncate(self.count_before(*from));
                self.rosters.retain(|(index, _)| index < from);
            }
            Record::Base(base) => {
                (self.base, self.base_segment) = (Some(base.clone()), self.end.segment)
            }
            Record::Purge(id) => {
                self.slots.drain(..self.count_before(id.index + 1));
                self.purged = Some(*id);
            }
            Record::Farewell(farewell) => self.farewell = farewell.clone(),
            Record::Synced(_) => {}
        }
        self.end.offset += length as u64;
    }

    fn count_before(&self, index: u64) -> usize {
        let first = self.slots.front().map_or(index, |slot| slot.id.index);
        (index.saturating_sub(first) as usize).min(self.slots.len())
    }

    /// The entries held among these indexes.
    pub fn slots(&self, indexes: Range<u64>) -> impl Iterator<Item = &Slot> {
        let start = self.count_before(indexes.start);
        self.slots.range(start..self.count_before(indexes.end).max(start))
    }

    /// The first of those, up to the size of a batch.
    pub fn batch(&self, indexes: Range<u64>) -> Vec<Slot> {
        let mut bytes = 0;
        let fits = |slot: &Slot| {
            let had_room = bytes == 0 || (bytes < BATCH_BYTES && !slot.is_large());
            bytes += slot.length as usize;
            had_room
        };
        self.slots(indexes).copied().take_while(fits).collect()
    }

    /// The entries after its base.
    pub fn extent(&self) -> Option<Extent> {
        let base = self.base.as_ref().filter(|base| self.at_most(base.id) == Some(base.id))?.id;
        let id_at = |index| self.slots(index..index + 1).next().map_or(base, |slot| slot.id);
        let (start, end) = (Position(base.index), Position(self.last()?.index));
        Some(Extent::new(start, end, |position| stamp(id_at(position.0)).term))
    }

    /// The voters at the end of the log, unless it is blank.
    pub fn voters(&self) -> Option<&Arc<Roster>> {
        let base = self.base.as_ref()?;
        let changed = self.rosters.last().filter(|(index, _)| *index > base.id.index);
        Some(changed.map_or(&base.voters, |(_, voters)| voters))
    }

    pub fn last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.id).or(self.purged)
    }

    /// The greatest id in the log, counting the last one dropped, that is not above `id`.
    pub fn at_most(&self, id: LogId) -> Option<LogId> {
        let held = self.slots.partition_point(|slot| slot.id <= id).checked_sub(1);
        held.map(|slot| self.slots[slot].id).or(self.purged.filter(|purged| *purged <= id))
    }

    /// Whether the log has the entry `id`, or has dropped all up to a later one.
    pub fn covers(&self, id: LogId) -> bool {
        self.at_most(id).map_or(self.purged.is_some(), |found| found == id)
    }

    /// Like [`covers`](Self::covers), for an entry that may be of another history.
    pub fn descends_from(&self, id: LogId) -> bool {
        match self.base.as_ref().filter(|base| id < base.id) {
            Some(base) => base.state.lineage.has(stamp(id)),
            None => self.covers(id),
        }
    }

    /// The latest entry that the log itself shows to have been committed. A leader writes two entries to begin its
    /// term, and no more until they are.
    pub fn last_established(&self) -> Option<LogId> {
        let base = self.base.as_ref().map(|base| base.id);
        let mut end = self.slots.len();
        while let Some(last) = end.checked_sub(1).map(|last| self.slots[last].id) {
            let start = self.slots.partition_point(|slot| slot.id.leader_id < last.leader_id);
            if end - start > 2 {
                return base.max(Some(self.slots[start].id));
            }
            end = start;
        }
        base
    }

    /// The segments before this one hold nothing that is still needed.
    pub fn first_needed_segment(&self) -> u64 {
        self.slots
            .front()
            .map_or(self.base_segment, |slot| slot.place.segment.min(self.base_segment))
    }
}

//! A worker's copy of the committed log, from which voters that have lost their disks get it back.
//!
//! Stores flush at different positions, and with over three workers none has every shard. So the stores alone cannot restart
//! the log. But the log is cut only where most replicas of every shard have saved, and a copy reaches from that cut to the head.
//! Every shard can be replayed from it, however far apart the workers stopped.
//!
//! A copy is in the format of a voter's log: a base, and consecutive entries. All that it shows is synced. A write waits for some
//! worker's copy, but the failure of one never stops its worker. [`policy`] says who keeps one, and the [stream](crate::Stream) fills it.
//!
//! Beside it, every worker has a *note*: a stamp that is overwritten in place, and so needs no room. **No write has been acknowledged on
//! the worker's word that is beyond both its note and its copy.** A folder with no note cannot tell: it is new, or has lost entries to damage.

pub mod extent;
pub mod policy;
pub mod stopped;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::{fmt, io};

pub use extent::Extent;
use parking_lot::Mutex;
use weir_cluster::Stamp;
use weir_format::Version;
use weir_net::Host;
use weir_types::shared::Pieces;

use crate::LogDisk;
use crate::encoded::process;
use crate::voter::contents::{Contents, Place, read_entries};
use crate::voter::record::{HEADER, Record, damaged};
use crate::voter::types::{Checkpoint, RaftEntry, log_id, size_of, stamp};
use crate::voter::watermark::Watermark;

/// The first format in which all nodes know of copies. They are kept before that too, in a folder that release 0.3 ignores.
pub const FORMAT: Version = Version(4);

/// A worker's copy of the log. Clones are the same copy. One task changes it, and any may read it.
#[derive(Clone)]
pub struct LogCopy(Arc<Shared>);

struct Shared {
    host: Host,
    disk: Box<dyn LogDisk>,
    state: Mutex<State>,
    note: Mutex<Watermark>,
    /// Locked while the note is read or written on the disk, which any task may do.
    noting: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    contents: Contents,
    /// The length of each segment.
    lengths: BTreeMap<u64, u64>,
    /// Whether a read has failed. It then shows nothing until it is opened again.
    is_unreadable: bool,
    holds: Vec<Weak<Mutex<Stamp>>>,
}

impl fmt::Debug for LogCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("LogCopy").field(&self.extent()).finish()
    }
}

impl LogCopy {
    /// The copy on `disk`. The stream that it is given to reads it, and keeps it up to date.
    pub fn new(host: Host, disk: Box<dyn LogDisk>) -> Self {
        let (state, note, noting) = Default::default();
        Self(Arc::new(Shared { host, disk, state, note, noting }))
    }

    /// Reads the disk, as it must first, and after any error. A copy with a gap is an error, and counts as none.
    pub(crate) async fn open(&self) -> io::Result<()> {
        let recovered = Contents::recover(&*self.0.disk).await;
        let has_lost_records = recovered.as_ref().is_ok_and(|it| it.has_lost_records);
        let recovered = self.open_note(has_lost_records).await.and(recovered);
        let lengths = self.0.disk.list().await.unwrap_or_default();
        let state = &mut *self.0.state.lock();
        (state.lengths, state.is_unreadable) = (lengths.into_iter().collect(), recovered.is_err());
        state.contents = recovered?;
        Ok(())
    }

    async fn open_note(&self, is_void: bool) -> io::Result<()> {
        let (_one_at_a_time, disk) = (self.0.noting.lock().await, &*self.0.disk);
        let note = if is_void { Watermark::erase(disk).await } else { Watermark::read(disk).await };
        *self.0.note.lock() = note?;
        Ok(())
    }

    pub(crate) fn noted(&self) -> Option<Stamp> {
        self.0.note.lock().id.map(stamp)
    }

    /// Raises the note to `last`. That must be committed, and cover every write that this worker has answered for and has no longer.
    pub(crate) async fn note(&self, last: Stamp) -> io::Result<()> {
        let (_one_at_a_time, disk) = (self.0.noting.lock().await, &*self.0.disk);
        let before = *self.0.note.lock();
        let after = before.raise(disk, Some(log_id(last))).await?;
        if before.id.is_none() {
            after.reserve(disk).await?;
        }
        *self.0.note.lock() = after;
        Ok(())
    }

    /// What it has, if anything.
    pub(crate) fn extent(&self) -> Option<Extent> {
        let state = self.0.state.lock();
        state.contents.extent().filter(|_| !state.is_unreadable)
    }

    /// What the log adds up to at its start.
    pub(crate) fn base(&self) -> Option<Checkpoint> {
        self.0.state.lock().contents.base.clone()
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.0.state.lock().lengths.values().sum()
    }

    pub(crate) fn is_unreadable(&self) -> bool {
        self.0.state.lock().is_unreadable
    }

    /// A reader of the entries that follow `after`, if it has that.
    pub(crate) fn hold(&self, after: Stamp) -> Option<Hold> {
        self.extent().filter(|extent| extent.has(after))?;
        let (after, holds) = (Arc::new(Mutex::new(after)), &mut self.0.state.lock().holds);
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&after));
        Some(Hold { copy: self.clone(), after })
    }

    /// Whether some [`Hold`] has yet to read the entry at `stamp`.
    pub(crate) fn is_held(&self, stamp: Stamp) -> bool {
        let state = self.0.state.lock();
        state.holds.iter().filter_map(Weak::upgrade).any(|after| *after.lock() < stamp)
    }

    /// Replaces it by one that starts at `base`.
    pub(crate) async fn begin(&self, base: Checkpoint) -> io::Result<()> {
        self.discard().await?;
        self.cut(base).await
    }

    /// Adds the entries that follow its end.
    pub(crate) async fn append(&self, entries: Vec<RaftEntry>) -> io::Result<()> {
        let bytes = entries.iter().map(size_of).sum();
        self.write(entries.into_iter().map(Record::Entry).collect(), bytes).await
    }

    /// Drops the entries up to `base`, which it has. That begins a segment, so that the next cut can free this one however small it is.
    pub(crate) async fn cut(&self, base: Checkpoint) -> io::Result<()> {
        let (id, Place { segment, offset }) = (base.id, self.0.state.lock().contents.end);
        if offset > 0 {
            // Only the last segment may end in zeros.
            self.0.disk.cut(segment, offset).await?;
            self.0.state.lock().contents.end = Place { segment: segment + 1, offset: 0 };
        }
        // A base has the whole catalog, whose size is not known until it is encoded.
        self.write(vec![Record::Base(base), Record::Purge(id)], usize::MAX).await?;
        let needed = self.0.state.lock().contents.first_needed_segment();
        self.remove_before(needed).await
    }

    pub(crate) async fn discard(&self) -> io::Result<()> {
        let lengths = self.0.disk.list().await?.into_iter().collect();
        *self.0.state.lock() = State { lengths, ..State::default() };
        self.remove_before(u64::MAX).await
    }

    /// Like [`discard`](Self::discard), for a copy that ends at `end`, and may be all that is left of some writes.
    pub(crate) async fn set_aside(&self, end: Stamp) -> io::Result<()> {
        let _one_at_a_time = self.0.noting.lock().await;
        self.0.disk.set_aside(end.position).await?;
        *self.0.state.lock() = State::default();
        *self.0.note.lock() = Watermark::default();
        Ok(())
    }

    async fn remove_before(&self, needed: u64) -> io::Result<()> {
        let segments = Vec::from_iter(self.0.state.lock().lengths.range(..needed).map(|it| *it.0));
        for segment in segments {
            self.0.disk.remove(segment).await?;
            self.0.state.lock().lengths.remove(&segment);
        }
        Ok(())
    }

    /// Makes one append of `records`, which may have so many `bytes`.
    async fn write(&self, mut records: Vec<Record>, bytes: usize) -> io::Result<()> {
        let mut end = self.0.state.lock().contents.end;
        if end.offset >= self.0.disk.segment_bytes() {
            end = Place { segment: end.segment + 1, offset: 0 };
        }
        let header = if end.offset == 0 { HEADER.to_vec() } else { Vec::new() };
        let first = Place { offset: end.offset + header.len() as u64, ..end };
        records.insert(0, Record::Synced(first.offset.to_le_bytes()));
        let encode = move || {
            let mut pieces = Pieces::from(header);
            let add = |record: Record| {
                let encoded = record.encode();
                let length = encoded.len();
                pieces.append(encoded);
                (record, length)
            };
            let records = Vec::from_iter(records.into_iter().map(add));
            (records, pieces.freeze())
        };
        let (records, pieces) = process(&self.0.host, bytes, encode).await;
        self.0.disk.append(end.segment, end.offset, pieces).await?;
        let State { contents, lengths, .. } = &mut *self.0.state.lock();
        contents.end = first;
        records.iter().for_each(|(record, length)| contents.apply(record, *length));
        lengths.insert(end.segment, contents.end.offset);
        Ok(())
    }
}

/// Reads a copy from some position on, and keeps it from being cut past there.
///
/// A copy that is damaged, of a history that has ended, or in the way of rows is removed all the same.
pub(crate) struct Hold {
    copy: LogCopy,
    after: Arc<Mutex<Stamp>>,
}

impl Hold {
    /// The next batch of entries. It is empty at the copy's end, and `None` if the copy is gone.
    pub async fn next(&mut self) -> Option<Vec<RaftEntry>> {
        let (Shared { disk, state, .. }, after) = (&*self.copy.0, log_id(*self.after.lock()));
        let has_start = |state: &State| state.contents.at_most(after) == Some(after);
        let mut slots = {
            let state = state.lock();
            has_start(&state).then(|| state.contents.batch(after.index + 1..u64::MAX))?
        };
        let Some(segment) = slots.first().map(|it| it.place.segment) else { return Some(vec![]) };
        slots.retain(|slot| slot.place.segment == segment);
        let read = read_entries(&**disk, &slots).await;
        match read.and_then(|entries| entries.ok_or_else(|| damaged(segment))) {
            Ok(entries) => {
                *self.after.lock() = stamp(entries.last()?.log_id);
                Some(entries)
            }
            Err(error) => {
                tracing::warn!(kind = %error.kind(), "cannot read segment {segment} of the copy of the log");
                let state = &mut *state.lock();
                state.is_unreadable |= has_start(state);
                None
            }
        }
    }
}

#[cfg(test)]
mod tests;

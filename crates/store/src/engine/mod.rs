//! The disk under the store: ordered bytes, with atomic batches and snapshots.
//!
//! A write is not durable until a flush. Whatever a crash leaves is the result of some prefix of
//! the batches, which includes every batch written before the last flush began. That is all the
//! store needs, since the log can repeat the rest.

mod deferring;
mod memory;
mod overlay;

use std::any::Any;
use std::io;
use std::ops::ControlFlow;

pub(crate) use deferring::DeferringEngine;
pub use memory::{MemoryEngine, Room};

pub use crate::keys::{FORMAT, RECORDS, through_first_column};

/// Why the disk could not do something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    /// What was written cannot be read, or what was read is not what was written.
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    /// The disk has no space.
    #[error("the store has no room: {0}")]
    Full(String),
    /// Anything else.
    #[error("the store failed: {0}")]
    Failed(String),
}

impl EngineError {
    /// The error of a write to a successor that is not there.
    pub fn no_successor() -> Self {
        Self::Failed("its successor has been given up".into())
    }
}

impl From<io::Error> for EngineError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::Full(error.to_string())
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// How many more bytes a disk can take, besides those that are yet to be flushed.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// Without touching its reserve. There are none while a write is waiting for space.
    pub for_rows: u64,
    /// Leaving as much again as the reserve for writes, or as it stores if that is less.
    pub for_shards: u64,
    /// Leaving only what a compaction needs, to give back the room of what has been deleted.
    pub for_deletes: u64,
    /// Tells its file system from that of any other machine, or on this one, if that is possible.
    pub disk: Option<u64>,
}

/// How rows that come in bulk are to be stored.
#[derive(Clone, Copy, Debug)]
pub struct BulkLimits {
    /// The memory in which they are sorted.
    pub memory_bytes: usize,
    /// The most that are sorted together.
    pub gathered_bytes: u64,
    /// The most that are written by batches. A parcel is far cheaper for each row, but takes a flush and some syncs.
    pub batched_bytes: u64,
    /// The most threads that the memory allows to work on one parcel.
    pub threads: usize,
    /// So much of one shard of an index is worth a file of its own. Files that overlap nothing are never compacted.
    pub file_bytes: u64,
}

/// A file with no name, for what does not fit in memory.
pub trait Scratch: Send + Sync {
    /// Writes all of `bytes`, at an `offset` that is not past its end.
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Fills `bytes` with what has been written at `offset`.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
}

/// An ordered map of bytes that survives a crash up to its last flush.
pub trait Engine: Send + Sync {
    /// Applies all of `batch` or none of it. It waits while the disk is full, or refuses writes.
    fn write(&self, batch: &Batch) -> Result<(), EngineError>;
    /// The most that a batch should hold. More would not fit in the engine's memory, and goes in a parcel.
    fn max_batch_bytes(&self) -> usize;
    /// An empty parcel.
    fn parcel(&self) -> Box<dyn Parcel>;
    /// How rows that come in bulk are to be stored.
    fn bulk_limits(&self) -> BulkLimits;
    /// An empty file on the same disk.
    fn scratch(&self) -> Result<Box<dyn Scratch>, EngineError>;
    /// Whether a write might have to wait for the disk.
    fn is_congested(&self) -> bool;
    /// Whether it is so far behind with its own work that writes which can wait, should.
    fn is_backlogged(&self) -> bool {
        self.is_congested()
    }
    /// Whether a write or a flush has found the disk full, and is waiting for space.
    fn is_full(&self) -> bool {
        false
    }
    /// The room on the disk. It may block.
    fn space(&self) -> Space;
    /// The room for rows that it would have if it were wiped, if too little of the reserve is left for its compactions. It may block.
    fn room_if_emptied(&self) -> Option<u64>;
    /// Sets whether writes and flushes wait for space, as they do at first, or fail. It holds for those that are waiting.
    fn wait_for_space(&self, _waits: bool) {}
    /// Whether the disk has room for another copy of what is under `prefixes`, and a reserve beyond.
    fn has_room_for(&self, prefixes: &[&[u8]]) -> bool;
    /// About how much of the disk the keys under each of `prefixes` take, as of the last flush. It may block.
    fn sizes(&self, prefixes: &[&[u8]]) -> Vec<u64> {
        vec![0; prefixes.len()]
    }
    /// Likewise for all that it has, with what only old snapshots need. It does not block.
    fn stored_bytes(&self) -> u64 {
        0
    }
    /// Blocks for a while before something that failed is tried again, and meanwhile tells of a full disk.
    /// It gives the error back if nothing is to [wait for space](Self::wait_for_space).
    fn pause_after(&self, _error: EngineError) -> Result<(), EngineError> {
        Ok(())
    }
    /// Gives, once, the damage that the engine has met in its own work.
    fn take_damage(&self) -> Option<EngineError> {
        None
    }
    /// Keeps the engine's own work from failing again and again, and writes from waiting for that.
    /// Call it several times a second. It may block.
    fn tend(&self) {}
    /// Reads some of the disk into memory that nothing else has a use for, and says whether it did. It may block.
    fn warm(&self) -> bool {
        false
    }
    /// What has been written so far, unaffected by anything later.
    fn snapshot(&self) -> Box<dyn Snapshot>;
    /// Makes durable what was written before the call.
    fn flush(&self) -> Result<(), EngineError>;
    /// Tries whether the disk takes a flush's worth of bytes durably, whatever has become of the store. It may block.
    fn probe_disk(&self) -> Result<(), EngineError>;
    /// Gives back the room of deleted prefixes that no snapshot has any more, and on a disk that is
    /// nearly full that of deleted and overwritten rows too. It may take long.
    fn reclaim(&self) {}
    /// Reads about `bytes` of the disk, from the key `from` on, only to see that they are sound.
    /// Gives the key to go on from, unless that was all.
    fn scrub(&self, _from: &[u8], _bytes: usize) -> Result<Option<Vec<u8>>, EngineError> {
        Ok(None)
    }
    /// Keeps durably what has been written so far, whatever becomes of the store, unless it has a checkpoint of that `name`.
    /// It takes room only as the store changes.
    fn checkpoint(&self, name: u64) -> Result<(), EngineError>;
    /// Their names.
    fn checkpoints(&self) -> Result<Vec<u64>, EngineError>;
    /// Removes one.
    fn remove_checkpoint(&self, name: u64) -> Result<(), EngineError>;
    /// Begins an empty store beside this one, which gets every write and parcel from now on too. No
    /// snapshot sees it, and it does not survive a crash. If it fails, it is abandoned.
    fn begin_successor(&self) -> Result<(), EngineError>;
    /// Writes to the successor alone.
    fn write_successor(&self, batch: &Batch) -> Result<(), EngineError>;
    /// Makes the successor durable, and then the store. Any corrupt file is left behind.
    fn promote_successor(&self) -> Result<(), EngineError>;
    /// Removes the successor, if there is one.
    fn abandon_successor(&self);
    /// Starts again with nothing.
    fn wipe(&self) -> Result<(), EngineError> {
        self.begin_successor()?;
        self.promote_successor()
    }
    /// Likewise, but keeps the old store, and a crash comes back to that whatever has been flushed since.
    /// That lasts until the wipe is confirmed, or a successor is promoted. To do it again meanwhile
    /// discards only what has been written since.
    fn wipe_provisionally(&self) -> Result<(), EngineError>;
    /// Makes durable what has been written since that wipe, and removes the old store.
    fn confirm_wipe(&self) -> Result<(), EngineError>;
}

/// Any number of rows that are made ready aside, to be added to an engine in a moment. Until then
/// no snapshot sees them, and they do not survive a crash or a wipe.
pub trait Parcel: Any + Send {
    /// Adds a key that is above all the others of its layer.
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), EngineError>;
    /// Removes such a key.
    fn delete(&mut self, key: &[u8]) -> Result<(), EngineError>;
    /// Ends a layer. What a later layer says of a key is what counts.
    fn seal(&mut self) -> Result<(), EngineError>;
    /// Seals it, and adds the layers of another parcel of the same engine.
    fn append(&mut self, later: Box<dyn Parcel>) -> Result<(), EngineError>;
    /// Asks the engine to begin none of its own work until the delivery, which could not put the rows beneath that work.
    /// Says whether none is under way. The request lapses after some seconds.
    fn clear_way(&self) -> bool {
        true
    }
    /// Seals it, and makes a delivery in the next moments quick.
    fn prepare(&mut self) -> Result<(), EngineError> {
        self.seal()
    }
    /// Writes the rows and then a small `batch`, which touches no key twice, as one batch.
    fn deliver(self: Box<Self>, batch: &Batch) -> Result<(), EngineError>;
}

/// Takes a key and its value, and says whether to go on.
pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// Where a scan has stopped among deleted keys, if it has. The keys from there on are yet to be read, or in reverse those below it.
/// It lies strictly within what was to be read, and need not be any row's key.
pub type Stop = Result<Option<Vec<u8>>, EngineError>;

/// How much of the disk one page steps over, where most keys are deleted. That is about a million keys.
pub const PAGE_SKIP_BYTES: u64 = 4 << 20;

/// An engine's contents at one moment.
pub trait Snapshot: Send + Sync {
    /// The value of one key.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError>;
    /// Visits in order the keys that start with `prefix` and are at least `from`, which does too.
    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError>;
    /// Likewise, for rows that will not be wanted again, and so are not worth caching.
    fn scan_once(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.scan(prefix, from, visit)
    }
    /// Visits the keys from `start` and below `end`, in order or the reverse.
    fn scan_between(
        &self,
        span: (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError>;
    /// Like [`scan`](Self::scan), but it takes what it steps over from `skip_bytes`, and may stop once none are left.
    fn scan_page(&self, prefix: &[u8], from: &[u8], _skip_bytes: &mut u64, visit: Visitor) -> Stop {
        self.scan(prefix, from, visit).map(|()| None)
    }
    /// Likewise for [`scan_between`](Self::scan_between). If it stops before its first row, the same call on this snapshot gets further.
    fn scan_page_between(
        &self,
        span: (&[u8], &[u8]),
        reverse: bool,
        _skip_bytes: &mut u64,
        visit: Visitor,
    ) -> Stop {
        self.scan_between(span, reverse, visit).map(|()| None)
    }
    /// How many keys start with `prefix`, if that is known without reading them.
    fn count(&self, _prefix: &[u8]) -> Option<usize> {
        None
    }
    /// Whether reads have lately had to wait for the disk, so that more of them could usefully run at once than there are cores.
    fn waits_for_disk(&self) -> bool {
        false
    }
    /// The most rows in a page, whatever its budget. With few, a small simulation turns many pages.
    fn rows_per_page(&self) -> usize {
        usize::MAX
    }
}

/// One write of a [`Batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write<'a> {
    /// Sets a key's value.
    Put(&'a [u8], &'a [u8]),
    /// Removes a key.
    Delete(&'a [u8]),
    /// Removes every key that starts so.
    DeletePrefix(&'a [u8]),
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Put,
    Delete,
    DeletePrefix,
}

/// Writes that take effect together, in order.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// Each write, with the lengths of its key and its value in `bytes`.
    writes: Vec<(Kind, usize, usize)>,
}

impl Batch {
    /// Appends a write.
    pub fn push(&mut self, write: Write) {
        let (kind, key, value): (_, _, &[u8]) = match write {
            Write::Put(key, value) => (Kind::Put, key, value),
            Write::Delete(key) => (Kind::Delete, key, &[]),
            Write::DeletePrefix(prefix) => (Kind::DeletePrefix, prefix, &[]),
        };
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.writes.push((kind, key.len(), value.len()));
    }

    /// Keeps only the first `count` writes.
    pub fn truncate(&mut self, count: usize) {
        let dropped: usize = self.writes.drain(count..).map(|(_, key, value)| key + value).sum();
        self.bytes.truncate(self.bytes.len() - dropped);
    }

    /// How many writes there are.
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    /// The size of all keys and values.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// The writes, in order.
    pub fn iter(&self) -> impl Iterator<Item = Write<'_>> {
        let mut rest = self.bytes.as_slice();
        self.writes.iter().map(move |&(kind, key_length, value_length)| {
            let (key, value) = rest[..key_length + value_length].split_at(key_length);
            rest = &rest[key_length + value_length..];
            match kind {
                Kind::Put => Write::Put(key, value),
                Kind::Delete => Write::Delete(key),
                Kind::DeletePrefix => Write::DeletePrefix(key),
            }
        })
    }
}

impl<'a> FromIterator<Write<'a>> for Batch {
    fn from_iter<I: IntoIterator<Item = Write<'a>>>(writes: I) -> Self {
        let mut batch = Self::default();
        writes.into_iter().for_each(|write| batch.push(write));
        batch
    }
}

//! Counts the changes to a database, so that [direct](crate::direct) reads can tell which of them a snapshot has.
//!
//! Every change to its rows goes through [`Ticks::change`], which gives it a *tick*. A snapshot has a tick only if no change
//! was under way when it was taken.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use weir_store::engine::{Batch, EngineError, RECORDS, Write};

use crate::end_of;

/// A row's key starts with its index and its shard. The rows that share those are a *segment*.
pub const HEADER: usize = 6;
pub type Header = [u8; HEADER];

pub type Tick = u64;

#[derive(Default)]
pub struct Ticks {
    /// How many changes have begun, and how many have ended.
    begun: AtomicU64,
    ended: AtomicU64,
    /// All changes up to this tick have ended.
    settled: AtomicU64,
}

/// The header of `key`, if it is a row's.
pub fn header_of(key: &[u8]) -> Option<Header> {
    key.first_chunk().copied().filter(|_| key < RECORDS)
}

/// The header of all the keys from `start` and below `end`, if they are rows of one segment.
pub fn segment_of(start: &[u8], end: &[u8]) -> Option<Header> {
    header_of(start).filter(|header| end.starts_with(header) || end == end_of(header))
}

impl Ticks {
    /// Takes a snapshot, and gives its tick if it has one.
    pub fn snapshot<T>(&self, take: impl FnOnce() -> T) -> (T, Option<Tick>) {
        let ended = self.ended.load(SeqCst);
        let snapshot = take();
        (snapshot, Some(ended).filter(|&ended| self.begun.load(SeqCst) == ended))
    }

    /// Runs `write`, which applies `batch` to the database, and changes any keys of the `others` segments. It is given the
    /// tick, unless no row changes.
    pub fn change(
        &self,
        (batch, others): (&Batch, &[Header]),
        write: impl FnOnce(Option<Tick>) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let is_of_rows = |write| match write {
            Write::Put(key, _) | Write::Delete(key) | Write::DeletePrefix(key) => key < RECORDS,
        };
        if others.is_empty() && !batch.iter().any(is_of_rows) {
            return write(None);
        }
        let outcome = write(Some(self.begun.fetch_add(1, SeqCst) + 1));
        let ended = self.ended.fetch_add(1, SeqCst) + 1;
        if self.begun.load(SeqCst) == ended {
            self.settled.fetch_max(ended, SeqCst);
        }
        outcome
    }

    /// The tick of the last change that has begun.
    pub fn begun(&self) -> Tick {
        self.begun.load(SeqCst)
    }

    /// A tick up to which all changes have ended.
    pub fn settled(&self) -> Tick {
        self.settled.load(SeqCst)
    }
}

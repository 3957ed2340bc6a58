//! The parts of indexes that are being read, kept in memory as [chunks](chunk) in front of RocksDB.
//!
//! RocksDB looks for a key in every level, and merges them again for each row of a scan, even from its own cache.
//! A chunk has all the rows between two keys, merged already, so it also knows which rows are absent.
//!
//! Every change to the database's rows goes through [`Resident::change`], which gives it a *tick*, and patches or drops
//! the chunks that it touches. A snapshot has a tick only if no change was under way when it was taken, and
//! otherwise uses no chunk. A chunk that was read from a snapshot is installed only if none of its keys has been written since.

pub mod admission;
pub mod chunk;
mod segment;
mod slots;

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::{Mutex, RwLock};
use weir_store::engine::{Batch, EngineError, RECORDS, Write};
use weir_types::HashMap;

use self::admission::{Admission, Extent};
use self::chunk::Chunk;
use self::segment::{Found, Segment};
use crate::end_of;

/// A row's key starts with its index and its shard. The rows that share those are a *segment*.
pub const HEADER: usize = 6;
pub type Header = [u8; HEADER];

/// Counts the changes to a database.
pub type Tick = u64;

const STRIPES: usize = 1024;
/// When it is full and loads are being refused, each resize makes room for one part in this many. That bounds what
/// loading can cost if the rows in use are far more than fit.
const TURNOVER_DIVISOR: usize = 1000;

type Stripe = HashMap<Header, Segment>;

pub struct Resident {
    stripes: Box<[RwLock<Stripe>]>,
    /// How many changes have begun, and how many have ended.
    begun: AtomicU64,
    ended: AtomicU64,
    /// All changes up to this tick have ended.
    settled: AtomicU64,
    bytes: AtomicUsize,
    pub admission: Admission,
    /// The segments that may have a history to forget.
    patched: Mutex<Vec<Header>>,
    /// The next stripe to be swept, and the tick of the last resize.
    hand: Mutex<(usize, Tick)>,
}

/// What there is at a key.
pub enum Lookup {
    Chunk(Chunk),
    /// Nothing, from the first of these keys and below the second, and so much of that is worth loading.
    Gap(Vec<u8>, Vec<u8>, Extent),
    Nothing,
}

/// The header of `key`, if it is a row's.
pub fn header_of(key: &[u8]) -> Option<Header> {
    key.first_chunk().copied().filter(|_| key < RECORDS)
}

/// The header of all the keys from `start` and below `end`, if they are rows of one segment.
pub fn segment_of(start: &[u8], end: &[u8]) -> Option<Header> {
    header_of(start).filter(|header| end.starts_with(header) || end == end_of(header))
}

impl Default for Resident {
    fn default() -> Self {
        let stripes = (0..STRIPES).map(|_| RwLock::default()).collect();
        let (begun, ended, settled, bytes, admission, patched, hand) = Default::default();
        Resident { stripes, begun, ended, settled, bytes, admission, patched, hand }
    }
}

impl Resident {
    fn stripe(&self, header: Header) -> &RwLock<Stripe> {
        let [a, b, c, d, e, f] = header;
        let hash = u64::from_be_bytes([0, 0, a, b, c, d, e, f]).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &self.stripes[(hash >> (u64::BITS - STRIPES.ilog2())) as usize]
    }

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
        let tick = self.begun.fetch_add(1, SeqCst) + 1;
        let outcome = write(Some(tick));
        let mut dropped = Vec::from_iter(others.iter().map(|header| &header[..]));
        for write in batch.iter() {
            match write {
                Write::Put(key, value) if outcome.is_ok() => self.patch(key, Some(value), tick),
                Write::Delete(key) if outcome.is_ok() => self.patch(key, None, tick),
                // A write that has failed may or may not have had its effect.
                Write::Put(key, _) | Write::Delete(key) | Write::DeletePrefix(key) => {
                    dropped.push(key)
                }
            }
        }
        self.drop_segments(dropped);
        let ended = self.ended.fetch_add(1, SeqCst) + 1;
        if self.begun.load(SeqCst) == ended {
            self.settled.fetch_max(ended, SeqCst);
        }
        outcome
    }

    /// A tick up to which all changes have ended.
    pub fn settled(&self) -> Tick {
        self.settled.load(SeqCst)
    }

    /// Changes a segment, if it is there, and accounts for its memory.
    fn update(&self, header: Header, change: impl FnOnce(&mut Segment)) {
        if let Some(segment) = self.stripe(header).write().get_mut(&header) {
            let before = segment.bytes;
            change(segment);
            if segment.bytes != before {
                self.bytes.fetch_add(segment.bytes.wrapping_sub(before), Relaxed);
            }
        }
    }

    fn patch(&self, key: &[u8], value: Option<&[u8]>, tick: Tick) {
        let Some(header) = header_of(key) else { return };
        self.update(header, |segment| {
            let had_history = segment.has_history();
            segment.patch(key, value, tick);
            if segment.has_history() && !had_history {
                self.patched.lock().push(header);
            }
        });
    }

    /// Drops every segment that could have a key which starts with one of `prefixes`.
    fn drop_segments(&self, mut prefixes: Vec<&[u8]>) {
        let free = |segment: Segment| _ = self.bytes.fetch_sub(segment.bytes, Relaxed);
        for header in prefixes.extract_if(.., |prefix| prefix.len() >= HEADER).filter_map(header_of)
        {
            self.stripe(header).write().remove(&header).into_iter().for_each(free);
        }
        for stripe in self.stripes.iter().take_while(|_| !prefixes.is_empty()) {
            let is_dropped = |header: &Header| prefixes.iter().any(|it| header.starts_with(it));
            let mut stripe = stripe.write();
            stripe
                .extract_if(|header, _| is_dropped(header))
                .for_each(|(_, segment)| free(segment));
        }
    }

    /// What a snapshot of `tick` has at `key` of a segment, or just below it. `admit` is asked if there is a gap.
    #[inline]
    pub fn find(
        &self,
        (header, key, is_below): (Header, &[u8], bool),
        tick: Tick,
        admit: impl FnOnce() -> Option<Extent>,
    ) -> Lookup {
        let stripe = self.stripe(header).read();
        let Some(segment) = stripe.get(&header) else {
            drop(stripe);
            return admit().map_or(Lookup::Nothing, |it| self.begin_segment(header, tick, it));
        };
        let is_end = !key.starts_with(&header);
        let is_settled =
            || segment.last_write(if is_end { (&header, key) } else { (key, key) }) <= tick;
        match segment.find(key, (is_below, is_end), tick) {
            Found::Chunk(chunk) => Lookup::Chunk(chunk.clone()),
            Found::Gap(before, after)
                if let Some(extent) = admit()
                    && is_settled() =>
            {
                Lookup::Gap(
                    before.map_or(&header[..], |chunk| chunk.rows().end).to_vec(),
                    after.map_or_else(|| end_of(&header), |chunk| chunk.rows().start.to_vec()),
                    extent,
                )
            }
            Found::Gap(..) | Found::Newer => Lookup::Nothing,
        }
    }

    /// Has writes to a segment noted from now on. Any that has begun may have passed it by.
    fn begin_segment(&self, header: Header, tick: Tick, extent: Extent) -> Lookup {
        let mut stripe = self.stripe(header).write();
        let segment = stripe.entry(header).or_insert_with(|| {
            let segment = Segment::new(self.begun.load(SeqCst));
            self.bytes.fetch_add(segment.bytes, Relaxed);
            segment
        });
        match segment.is_empty() && segment.last_write((&header, &end_of(&header))) <= tick {
            true => Lookup::Gap(header.to_vec(), end_of(&header), extent),
            false => Lookup::Nothing,
        }
    }

    /// Keeps chunks that were read from a snapshot of `tick`, if they are still true. The first has been asked for.
    pub fn install(&self, header: Header, chunks: impl IntoIterator<Item = Chunk>, tick: Tick) {
        self.update(header, |segment| {
            (0..).zip(chunks).for_each(|(nth, chunk)| segment.install(chunk, tick, nth == 0))
        });
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Shrinks to `limit_bytes`, or allows that much, and says what it takes. To be called several times a second:
    /// a replaced chunk lasts until the second call after.
    pub fn resize(&self, limit_bytes: usize) -> usize {
        self.admission.limit_bytes.store(limit_bytes, Relaxed);
        let (stripe, last_tick) = &mut *self.hand.lock();
        let old = std::mem::replace(last_tick, self.begun.load(SeqCst));
        let patched = std::mem::take(&mut *self.patched.lock());
        for header in patched {
            self.update(header, |segment| {
                segment.forget(old);
                if segment.has_history() {
                    self.patched.lock().push(header);
                }
            });
        }
        let turnover = usize::from(self.admission.has_refused.swap(false, Relaxed)) * limit_bytes
            / TURNOVER_DIVISOR;
        // Two rounds evict all that is not being read meanwhile.
        for _ in 0..3 * STRIPES {
            if self.bytes.load(Relaxed) <= limit_bytes - turnover {
                break;
            }
            *stripe = (*stripe + 1) % STRIPES;
            let mut evicted = Vec::new();
            self.stripes[*stripe].write().retain(|_, segment| {
                let before = segment.bytes;
                segment.sweep(&mut evicted);
                let after = if segment.is_empty() { 0 } else { segment.bytes };
                self.bytes.fetch_sub(before - after, Relaxed);
                !segment.is_empty()
            });
        }
        self.bytes.load(Relaxed)
    }
}

//! Reads a store as it was at one moment: from [resident](crate::resident) chunks as far as those go, and then from
//! [RocksDB](crate::files). A read that finds a gap between chunks may load it first.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use weir_store::engine::{EngineError, Snapshot, Visitor};

use crate::end_of;
use crate::files::{Files, is_one_list};
use crate::generations::Generation;
use crate::resident::admission::Extent;
use crate::resident::chunk::{Builder, CHUNK_BYTES, Chunk, MAX_KEY_BYTES, fits};
use crate::resident::{Header, Lookup, Resident, Tick, segment_of};

/// How many rows of a list are loaded at first, if no others are to be. It is a little more than a page.
const HEAD_ROWS: usize = 40;
/// What a lookup loads with the neighbours of its key.
const LOOKUP_LOAD_BYTES: usize = 4 * CHUNK_BYTES;
/// The most that a scan loads at a time. It starts as a lookup does, and doubles that.
const MAX_LOAD_BYTES: usize = 64 * CHUNK_BYTES;
/// A load reads rows that nobody has asked for. Once it has met one of this size, its index is left alone.
const HUGE_VALUE_BYTES: usize = 128 << 10;

thread_local! {
    /// A thread rests from loading neighbours for as long as its last load took, so a batch of lookups is at worst twice as slow.
    static NEXT_LOAD: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub struct RocksSnapshot {
    files: Files,
}

/// One read's way through the chunks of a segment.
struct Walk<'a> {
    files: &'a Files,
    resident: &'a Resident,
    header: Header,
    tick: Tick,
    /// It wants no key from this one on.
    end: &'a [u8],
    /// Whether it is of more than one list, and so no sign that its rows will be wanted again.
    is_scan: bool,
    loads: u32,
}

impl RocksSnapshot {
    pub fn of(generation: Arc<Generation>) -> Self {
        Self { files: Files::of(generation) }
    }

    /// For a read from `start` and below `end`, if chunks could have all of that.
    fn walk<'a>(&'a self, start: &[u8], end: &'a [u8]) -> Option<Walk<'a>> {
        let header = segment_of(start, end)?;
        let (files, resident) = (&self.files, &self.files.generation().resident);
        let is_scan = !is_one_list(start, end);
        Some(Walk { files, resident, header, tick: files.tick?, end, is_scan, loads: 0 })
    }

    /// Visits the keys from `start` and below `end`. From where chunks end, `rest` is to go on.
    fn forwards(
        &self,
        (start, end): (&[u8], &[u8]),
        visit: Visitor,
        rest: impl FnOnce(&[u8], Visitor) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let Some(mut walk) = self.walk(start, end) else { return rest(start, visit) };
        let mut last: Option<Chunk> = None;
        loop {
            let from = last.as_ref().map_or(start, |last| last.rows().end);
            let Some(chunk) = walk.chunk_at(from) else { return rest(from, visit) };
            let rows = chunk.rows();
            let numbers = rows.count_below(from)..rows.count_below(end);
            if rows.visit(numbers, visit).is_break() || end <= rows.end {
                return Ok(());
            }
            last = Some(chunk);
        }
    }

    fn backwards(&self, (start, end): (&[u8], &[u8]), visit: Visitor) -> Result<(), EngineError> {
        let Some(mut walk) = self.walk(start, end) else {
            return self.files.backwards((start, end), visit);
        };
        let mut last: Option<Chunk> = None;
        loop {
            let to = last.as_ref().map_or(end, |last| last.rows().start);
            let Some(chunk) = walk.chunk_below(start, to) else {
                return self.files.backwards((start, to), visit);
            };
            let rows = chunk.rows();
            let numbers = rows.count_below(start)..rows.count_below(to);
            if rows.visit(numbers.rev(), visit).is_break() || rows.start <= start {
                return Ok(());
            }
            last = Some(chunk);
        }
    }
}

impl Snapshot for RocksSnapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        match self.walk(key, key) {
            Some(walk) => walk.get(key),
            None => self.files.get(key, |_| {}),
        }
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        let rest = |from: &[u8], visit: Visitor| self.files.scan(prefix, from, visit);
        self.forwards((from, &end_of(prefix)), visit, rest)
    }

    fn scan_once(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.files.scan(prefix, from, visit)
    }

    fn scan_between(
        &self,
        (start, end): (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        let rest = |from: &[u8], visit: Visitor| self.files.forwards((from, end), visit);
        match reverse {
            _ if start >= end => Ok(()),
            true => self.backwards((start, end), visit),
            false => self.forwards((start, end), visit, rest),
        }
    }

    fn is_short_of_memory(&self) -> bool {
        let resident = &self.files.generation().resident;
        resident.admission.is_short_of_room(resident.bytes())
    }

    fn waits_for_disk(&self) -> bool {
        self.files.generation().disk.ends_attempts()
    }
}

impl Walk<'_> {
    fn find(&self, key: &[u8], is_below: bool) -> Lookup {
        let admit = || {
            let (admission, bytes) = (&self.resident.admission, self.resident.bytes());
            let is_resting = || NEXT_LOAD.get().is_some_and(|next| Instant::now() < next);
            let extent = match self.is_scan {
                true => admission.of_scan(bytes)?,
                // All the chunks of a list are admitted under one name.
                false => match admission.of_lookup(self.end, bytes)? {
                    Extent::Around if self.loads == 0 && is_resting() => return None,
                    extent => extent,
                },
            };
            let is_huge = self.files.generation().huge_indexes.read().contains(&self.header[..4]);
            let is_long = key.len().max(self.end.len()) > MAX_KEY_BYTES;
            (!is_huge && !is_long).then_some(extent)
        };
        self.resident.find((self.header, key, is_below), self.tick, admit)
    }

    fn get(mut self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        let chunk = match self.find(key, false) {
            Lookup::Chunk(chunk) => Some(chunk),
            Lookup::Gap(start, end, Extent::Around) => self.load_around((&start, &end), key),
            Lookup::Gap(.., Extent::Asked) => {
                return self.files.get(key, |value| self.keep_row(key, value));
            }
            Lookup::Nothing => None,
        };
        match chunk {
            Some(chunk) => Ok(chunk.rows().get(key).map(<[u8]>::to_vec)),
            None => self.files.get(key, |_| {}),
        }
    }

    /// Makes one key resident, whether or not it has a value.
    fn keep_row(&self, key: &[u8], value: Option<&[u8]>) {
        if fits(key, value.unwrap_or_default()) {
            let mut builder = Builder::default();
            value.inspect(|value| builder.push(key, value));
            let chunk = builder.finish(key, &[key, &[0]].concat());
            self.resident.install(self.header, [chunk], self.tick);
        }
    }

    /// The chunk that has `key`.
    #[inline]
    fn chunk_at(&mut self, key: &[u8]) -> Option<Chunk> {
        match self.find(key, false) {
            Lookup::Chunk(chunk) => Some(chunk),
            Lookup::Gap(start, end, extent) => self.load((&start, &end), key, extent),
            Lookup::Nothing => None,
        }
    }

    /// The chunk that has the keys just below `key`. Rows are loaded forwards, so that is tried first, from
    /// the list's `start`. The end of a long list is then loaded backwards.
    fn chunk_below(&mut self, start: &[u8], key: &[u8]) -> Option<Chunk> {
        let (least, end, extent) = match self.find(key, true) {
            Lookup::Chunk(chunk) => return Some(chunk),
            Lookup::Gap(least, end, extent) if start.len() <= MAX_KEY_BYTES => (least, end, extent),
            Lookup::Gap(..) | Lookup::Nothing => return None,
        };
        let from = start.max(&least);
        if extent == Extent::Around {
            self.load_around((&least, &end), from);
            if let Lookup::Chunk(chunk) =
                self.resident.find((self.header, key, true), self.tick, || None)
            {
                return Some(chunk);
            }
        }
        self.load_backwards(from, key)
    }

    /// Loads some of a gap from the key `from` on, and gives the chunk that starts there.
    #[cold]
    fn load(&mut self, gap: (&[u8], &[u8]), from: &[u8], extent: Extent) -> Option<Chunk> {
        if extent == Extent::Around {
            return self.load_around(gap, from);
        }
        let most_rows = HEAD_ROWS << (2 * self.loads.min(4));
        self.install(self.read((from, gap.1.min(self.end)), MAX_LOAD_BYTES, most_rows))
    }

    /// Likewise, past the keys that are wanted. If that was all the rest, the gap may be small, and its start is loaded too.
    fn load_around(&mut self, (start, end): (&[u8], &[u8]), from: &[u8]) -> Option<Chunk> {
        let began = Instant::now();
        let bytes = (LOOKUP_LOAD_BYTES << self.loads.min(8)).min(MAX_LOAD_BYTES);
        let mut chunks = self.read((from, end), bytes, usize::MAX);
        if start < from && chunks.last().is_some_and(|last| last.rows().end == end) {
            chunks.extend(self.read((start, from), bytes, usize::MAX));
        }
        let (first, ended) = (self.install(chunks), Instant::now());
        NEXT_LOAD.set(Some(ended + (ended - began)));
        first
    }

    /// Loads one chunk of the last rows from `start` on and below `end`.
    #[cold]
    fn load_backwards(&mut self, start: &[u8], end: &[u8]) -> Option<Chunk> {
        let (mut builder, most_rows) = (Builder::new(), HEAD_ROWS << (2 * self.loads.min(4)));
        let (mut from, mut rows) = (Vec::new(), 0);
        let is_all = self.files.load_backwards((start, end), &mut |key, value| {
            if !self.fits(key, value) || rows == most_rows || builder.size() >= 2 * CHUNK_BYTES {
                return ControlFlow::Break(());
            }
            builder.push(key, value);
            key.clone_into(&mut from);
            rows += 1;
            ControlFlow::Continue(())
        });
        builder.reverse();
        let from = if is_all { start } else { (rows > 0).then_some(&from)? };
        self.install(vec![builder.finish(from, end)])
    }

    /// Gives back the first, which is true for this read even if it could not be kept.
    fn install(&mut self, chunks: Vec<Chunk>) -> Option<Chunk> {
        let first = chunks.first().cloned();
        self.resident.install(self.header, chunks, self.tick);
        self.loads += 1;
        first
    }

    /// Whether a row can be in a chunk. One that is huge ends all loading of its index.
    fn fits(&self, key: &[u8], value: &[u8]) -> bool {
        if value.len() > HUGE_VALUE_BYTES {
            self.files.generation().huge_indexes.write().insert(key[..4].into());
        }
        fits(key, value)
    }

    /// Chunks that follow each other from `start` on and stay below `end`, up to about `bytes` or `most_rows`. They stop
    /// short of a row that cannot be read or does not fit, which is then left to the reader.
    fn read(&self, (start, end): (&[u8], &[u8]), bytes: usize, most_rows: usize) -> Vec<Chunk> {
        let (mut chunks, mut builder, mut rows) = (Vec::new(), Builder::new(), 0);
        let (mut from, mut last, mut read_bytes) = (start.to_vec(), Vec::new(), 0);
        let is_all = self.files.load((start, end), !self.is_scan, &mut |key, value| {
            if !self.fits(key, value) || rows == most_rows {
                return ControlFlow::Break(());
            }
            rows += 1;
            if builder.size() >= CHUNK_BYTES {
                read_bytes += builder.size();
                chunks.push(builder.finish(&from, key));
                key.clone_into(&mut from);
                if read_bytes >= bytes {
                    return ControlFlow::Break(());
                }
            }
            builder.push(key, value);
            key.clone_into(&mut last);
            ControlFlow::Continue(())
        });
        if is_all {
            chunks.push(builder.finish(&from, end));
        } else if builder.size() > 0 {
            last.push(0);
            chunks.push(builder.finish(&from, &last));
        }
        chunks
    }
}

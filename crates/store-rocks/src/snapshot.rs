//! Reads a store as it was at one moment: from [resident](crate::resident) chunks as far as those go, and then from
//! [RocksDB](crate::files). A read that finds a gap between chunks may load it first.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use weir_store::engine::{EngineError, Snapshot, Visitor, through_first_column};

use crate::end_of;
use crate::files::Files;
use crate::generations::Generation;
use crate::resident::chunk::{Builder, CHUNK_BYTES, Chunk, MAX_KEY_BYTES, fits};
use crate::resident::{Header, Lookup, Resident, Tick, header_of};

/// What a lookup loads while there is plenty of room. Later it loads one chunk.
const LOOKUP_LOAD_BYTES: usize = 4 * CHUNK_BYTES;
/// The most that a scan loads at a time. It starts as a lookup does, and doubles that.
const MAX_LOAD_BYTES: usize = 64 * CHUNK_BYTES;
/// A load reads rows that nobody has asked for. Once it has met one of this size, its index is left alone.
const HUGE_VALUE_BYTES: usize = 128 << 10;

thread_local! {
    /// A thread rests from loading for as long as its last load took, so a batch of lookups is at worst twice as slow.
    static NEXT_LOAD: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub struct RocksSnapshot {
    files: Files,
    tick: Option<Tick>,
}

/// One read's way through the chunks of a segment.
struct Walk<'a> {
    files: &'a Files,
    resident: &'a Resident,
    header: Header,
    tick: Tick,
    /// Whether it is of more than one list, and so no sign that its rows will be wanted again.
    is_scan: bool,
    loads: u32,
}

impl RocksSnapshot {
    pub fn of(generation: Arc<Generation>) -> Self {
        let (files, tick) = generation.resident.snapshot(|| Files::of(generation.clone()));
        Self { files, tick }
    }

    /// For a read from `start` and below `end`, if chunks could have all of that.
    fn walk(&self, start: &[u8], end: &[u8]) -> Option<Walk<'_>> {
        let (header, list) = (header_of(start)?, through_first_column(start));
        (end.starts_with(&header) || end == end_of(&header)).then_some(())?;
        let is_scan = list.is_none_or(|list| !end.starts_with(list) && end != end_of(list));
        let (files, resident) = (&self.files, &self.files.generation().resident);
        Some(Walk { files, resident, header, tick: self.tick?, is_scan, loads: 0 })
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
        match self.walk(key, key).and_then(|mut walk| walk.chunk_at(key)) {
            Some(chunk) => Ok(chunk.rows().get(key).map(<[u8]>::to_vec)),
            None => self.files.get(key),
        }
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        let rest = |from: &[u8], visit: Visitor| self.files.scan(prefix, from, visit);
        self.forwards((from, &end_of(prefix)), visit, rest)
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
        !self.files.generation().resident.is_within(2)
    }

    fn waits_for_disk(&self) -> bool {
        self.files.generation().disk.is_waiting()
    }
}

impl Walk<'_> {
    fn find(&self, key: &[u8], is_below: bool) -> Lookup {
        let may_load = || {
            let has_room = match self.is_scan {
                true => self.resident.is_within(2),
                false => self.resident.has_room(),
            };
            let has_rested = || NEXT_LOAD.get().is_none_or(|next| next <= Instant::now());
            has_room
                && key.len() <= MAX_KEY_BYTES
                && (self.is_scan || self.loads > 0 || has_rested())
                && !self.files.generation().huge_indexes.read().contains(&self.header[..4])
        };
        self.resident.find((self.header, key, is_below), self.tick, may_load)
    }

    /// What a load has just brought.
    fn find_again(&self, key: &[u8], is_below: bool) -> Option<Chunk> {
        match self.resident.find((self.header, key, is_below), self.tick, || false) {
            Lookup::Chunk(chunk) => Some(chunk),
            Lookup::Gap(..) | Lookup::Nothing => None,
        }
    }

    /// The chunk that has `key`.
    #[inline]
    fn chunk_at(&mut self, key: &[u8]) -> Option<Chunk> {
        match self.find(key, false) {
            Lookup::Chunk(chunk) => return Some(chunk),
            Lookup::Gap(start, end) => self.load((&start, &end), key),
            Lookup::Nothing => return None,
        }
        self.find_again(key, false)
    }

    /// The chunk that has the keys just below `key`. Rows are loaded forwards, so only those of a short list,
    /// which begins at `start`, are.
    fn chunk_below(&mut self, start: &[u8], key: &[u8]) -> Option<Chunk> {
        match self.find(key, true) {
            Lookup::Chunk(chunk) => return Some(chunk),
            Lookup::Gap(least, end) if start.len() <= MAX_KEY_BYTES => {
                self.load((&least, &end), start.max(&least))
            }
            Lookup::Gap(..) | Lookup::Nothing => return None,
        }
        self.find_again(key, true)
    }

    /// Loads some of a gap, from the key `from` on. If that was all the rest, the gap may be small, and its start is loaded too.
    #[cold]
    fn load(&mut self, (start, end): (&[u8], &[u8]), from: &[u8]) {
        let (began, is_plentiful) = (Instant::now(), self.resident.is_within(3));
        let first_bytes = if is_plentiful { LOOKUP_LOAD_BYTES } else { CHUNK_BYTES };
        let bytes = (first_bytes << self.loads.min(8)).min(MAX_LOAD_BYTES);
        let mut chunks = self.read((from, end), bytes);
        if is_plentiful && start < from && chunks.last().is_some_and(|last| last.rows().end == end)
        {
            chunks.extend(self.read((start, from), bytes));
        }
        self.resident.install(self.header, chunks, self.tick);
        self.loads += 1;
        let ended = Instant::now();
        NEXT_LOAD.set(Some(ended + (ended - began)));
    }

    /// About `bytes` of chunks that follow each other from `start` on, and stay below `end`. They stop short of a
    /// row that cannot be read or does not fit, which is then left to the reader.
    fn read(&self, (start, end): (&[u8], &[u8]), bytes: usize) -> Vec<Chunk> {
        let (mut chunks, mut builder) = (Vec::new(), Builder::default());
        let (mut from, mut last, mut read_bytes) = (start.to_vec(), Vec::new(), 0);
        let is_all = self.files.load((start, end), !self.is_scan, &mut |key, value| {
            if !fits(key, value) {
                if value.len() > HUGE_VALUE_BYTES {
                    self.files.generation().huge_indexes.write().insert(key[..4].into());
                }
                return ControlFlow::Break(());
            }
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

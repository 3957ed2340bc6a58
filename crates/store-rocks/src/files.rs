//! Reads the database as it was at one moment: [directly](crate::direct) where that can be done, and otherwise through RocksDB.
//!
//! An [attempt](fuel::attempt) is made by a serving thread. It gives up among very many deleted rows, and
//! at a block for which it would [wait for the disk](crate::disk_watch). Any other read goes on among them in [slices](crate::slices).

use std::ops::ControlFlow;
use std::sync::Arc;

use rust_rocksdb::{
    DB, DBRawIteratorWithThreadMode, ErrorKind, ReadOptions, ReadTier, SnapshotWithThreadMode,
};
use weir_store::engine::{self, EngineError, Stop, Visitor, through_first_column};
use weir_types::fuel;

use crate::direct::{Outcome, Span};
use crate::gaps::{Keys, after};
use crate::generations::Generation;
use crate::slices::{FIRST_SLICE_BYTES, MAX_SLICE_BYTES, Stops, first_slice};
use crate::ticks::{Tick, segment_of};
use crate::{end_of, engine_error};

/// How many of its first rows a backward scan reads forwards: at most, and once they have so many bytes.
const ROWS_READ_FORWARDS: usize = 32;
const LEAST_READ_FORWARDS: usize = 4;
const BYTES_READ_FORWARDS: usize = 4 << 10;
/// It reads fewer if so many deleted ones are in the way.
const MAX_SKIPPED_FORWARDS: u64 = 64;
/// How many deleted rows in a row an [attempt](fuel::attempt) steps over. There may be millions.
const MAX_SKIPPED_IN_ATTEMPT: u64 = 1024;
/// Any other read steps over so many for each row without counting them.
const MAX_SKIPPED: u64 = 256;
/// How RocksDB tells that from a block that is not in its cache.
const TOO_MANY_SKIPPED: &str = "keys skipped";

/// A scan goes back to direct reads after a key that has just been written, unless the last such was fewer rows ago.
const LEAST_DIRECT_ROWS: usize = 256;

type Borrowed<'a> = SnapshotWithThreadMode<'a, DB>;

type Iterator<'a> = DBRawIteratorWithThreadMode<'a, DB>;

type SmallKey = smallvec::SmallVec<[u8; 64]>;

type Flow = Result<ControlFlow<()>, Failure>;

self_cell::self_cell!(
    struct Snapshot {
        owner: Arc<Generation>,
        #[covariant]
        dependent: Borrowed,
    }
);

pub struct Files {
    snapshot: Snapshot,
    tick: Option<Tick>,
    stops: Stops,
}

/// How a span is read.
#[derive(Clone, Copy)]
struct How {
    reverse: bool,
    is_cached: bool,
    /// How many deleted keys in a row RocksDB steps over, unless it is an attempt. Zero is any number.
    max_skipped: u64,
}

enum Failure {
    /// An attempt would have had to wait for the disk.
    Cold,
    /// These keys are yet to be read, and begin with many deleted ones.
    Deleted(Keys),
    RocksDb(rust_rocksdb::Error),
}

impl Failure {
    /// For an iterator that has ended with this `error`, and left some `keys` unread.
    fn of(error: rust_rocksdb::Error, keys: impl FnOnce() -> Keys) -> Failure {
        match error.kind() == ErrorKind::Incomplete && error.as_ref().contains(TOO_MANY_SKIPPED) {
            true => Failure::Deleted(keys()),
            false => Failure::RocksDb(error),
        }
    }
}

impl From<rust_rocksdb::Error> for Failure {
    fn from(error: rust_rocksdb::Error) -> Self {
        Failure::RocksDb(error)
    }
}

impl engine::Snapshot for Files {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        let mut found = None;
        let value = match self.directly((key, &[key, &[0]].concat()), false, &mut |_, value| {
            found = Some(value.to_vec());
            ControlFlow::Break(())
        }) {
            Outcome::Ended(_) => Ok(found),
            Outcome::Cold => Err(Failure::Cold),
            Outcome::Left(_) => {
                let get = || self.snapshot.borrow_dependent().get_opt(key, self.options(0));
                self.generation().disk.time(get).map_err(Failure::from)
            }
        };
        value.or_else(|failure| end_read(Err(failure)).map(|()| None))
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.scan_page(prefix, from, &mut { u64::MAX }, visit).map(drop)
    }

    fn scan_between(&self, span: Span, reverse: bool, visit: Visitor) -> Result<(), EngineError> {
        self.scan_page_between(span, reverse, &mut { u64::MAX }, visit).map(drop)
    }

    fn scan_page(&self, prefix: &[u8], from: &[u8], skip_bytes: &mut u64, visit: Visitor) -> Stop {
        // The cache should not help a scan of a whole shard.
        let is_cached = through_first_column(prefix).is_some();
        let how = How { reverse: false, is_cached, max_skipped: MAX_SKIPPED };
        self.past_deleted((from, &end_of(prefix)), how, skip_bytes, visit)
    }

    fn scan_page_between(
        &self,
        span: Span,
        reverse: bool,
        skip_bytes: &mut u64,
        visit: Visitor,
    ) -> Stop {
        let how = How { reverse, is_cached: true, max_skipped: MAX_SKIPPED };
        self.past_deleted(span, how, skip_bytes, visit)
    }

    fn waits_for_disk(&self) -> bool {
        self.generation().disk.ends_attempts()
    }
}

impl Files {
    pub fn of(generation: Arc<Generation>) -> Self {
        let take = || Snapshot::new(generation.clone(), |generation| generation.db.snapshot());
        let (snapshot, tick) = generation.ticks.snapshot(take);
        Files { snapshot, tick, stops: Stops::default() }
    }

    fn generation(&self) -> &Generation {
        self.snapshot.borrow_owner()
    }

    /// Visits all of `span` but its [gaps](crate::gaps), unless it stops among other deleted keys.
    #[inline]
    fn past_deleted(&self, span: Span, how: How, skip_bytes: &mut u64, visit: Visitor) -> Stop {
        let Generation { gaps, ticks, .. } = self.generation();
        let (mut rest, mut slice_bytes) = (None::<Keys>, FIRST_SLICE_BYTES);
        loop {
            let span = rest.as_ref().map_or(span, |it| (&it.start[..], &it.end[..]));
            let read = |part: Span, visit: Visitor| self.visit_part(part, how, visit);
            let keys = match gaps.visit((span, how.reverse), (self.tick, ticks), visit, read) {
                Err(Failure::Deleted(keys)) if !fuel::is_attempt() => keys,
                flow => {
                    if matches!(flow, Err(Failure::Deleted(_))) {
                        gaps.watch(span, ticks);
                    }
                    return end_read(flow).map(|()| None);
                }
            };
            let edge = match self.visit_slices(keys, how, (&mut slice_bytes, skip_bytes), visit) {
                Ok(ControlFlow::Continue(edge)) => edge,
                flow => return end_read(flow.map(|_| ControlFlow::Break(()))).map(|()| None),
            };
            let keys = match how.reverse {
                true => span.0.to_vec()..edge.clone(),
                false => edge.clone()..span.1.to_vec(),
            };
            // It reads at least one slice, or the same call might never get further.
            if keys.is_empty() || *skip_bytes == 0 && slice_bytes > FIRST_SLICE_BYTES {
                return Ok((!keys.is_empty()).then_some(edge));
            }
            rest = Some(keys);
        }
    }

    /// Visits [slices](crate::slices) of some `keys` that begin with many deleted ones, until one has had a row or has spent the
    /// `skip_bytes`. Gives the place that it has reached.
    #[cold]
    fn visit_slices(
        &self,
        mut keys: Keys,
        how: How,
        (slice_bytes, skip_bytes): (&mut u64, &mut u64),
        visit: Visitor,
    ) -> Result<ControlFlow<(), Vec<u8>>, Failure> {
        let (Generation { db, gaps, ticks, .. }, reverse) = (self.generation(), how.reverse);
        let (whole, mut has_rows) = (keys.clone(), false);
        let read = |slice: Span, visit: Visitor| {
            self.visit_part(slice, How { max_skipped: 0, ..how }, visit)
        };
        self.stops.skip(&mut keys, reverse);
        while !keys.is_empty() {
            let (slice, bytes) = first_slice(db, &keys, reverse, *slice_bytes);
            *slice_bytes = MAX_SLICE_BYTES.min(4 * *slice_bytes);
            *skip_bytes = skip_bytes.saturating_sub(bytes);
            let [first, all] = [&slice, &keys].map(|it| (&it.start[..], &it.end[..]));
            let mut visit = |key: &[u8], value: &[u8]| {
                has_rows = true;
                visit(key, value)
            };
            if gaps
                .visit_slice((first, all, reverse), (self.tick, ticks), &mut visit, read)?
                .is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
            keys = if reverse { keys.start..slice.start } else { slice.end..keys.end };
            if has_rows || *skip_bytes == 0 {
                break;
            }
        }
        let edge = if reverse { keys.end.max(keys.start) } else { keys.start.min(keys.end) };
        if !has_rows && *skip_bytes == 0 {
            self.stops.note(if reverse {
                edge.clone()..whole.end
            } else {
                whole.start..edge.clone()
            });
        }
        Ok(ControlFlow::Continue(edge))
    }

    #[inline]
    fn visit_part(&self, span: Span, how: How, visit: Visitor) -> Flow {
        match how.reverse {
            true => self.visit_backwards(span, how, visit),
            false => self.visit_forwards(span, how, visit),
        }
    }

    fn directly(&self, (start, end): Span, reverse: bool, visit: Visitor) -> Outcome {
        let Generation { direct, disk, .. } = self.generation();
        match self.tick {
            _ if start >= end => Outcome::Ended(ControlFlow::Continue(())),
            Some(tick) if segment_of(start, end).is_some() => {
                direct.read(((start, end), reverse), tick, disk, visit)
            }
            _ => Outcome::Left(start.to_vec()..end.to_vec()),
        }
    }

    fn visit_forwards(&self, (start, end): Span, how: How, visit: Visitor) -> Flow {
        let mut resume: Option<Vec<u8>> = None;
        loop {
            let (from, mut rows) = (resume.as_deref().unwrap_or(start), 0);
            let mut left = match self.directly((from, end), false, &mut |key, value| {
                rows += 1;
                visit(key, value)
            }) {
                Outcome::Ended(flow) => return Ok(flow),
                Outcome::Cold => return Err(Failure::Cold),
                Outcome::Left(keys) => keys,
            };
            if resume.is_some() && rows < LEAST_DIRECT_ROWS {
                end.clone_into(&mut left.end);
            }
            let options = self.between((&left.start, &left.end), how);
            let _turn = self.generation().turn_to_iterate();
            let mut last = SmallKey::new();
            let rest = self.visit(options, &left.start, &mut |key, value| {
                last.clear();
                last.extend_from_slice(key);
                visit(key, value)
            });
            let unread = || if last.is_empty() { left.start } else { after(&last) }..end.to_vec();
            rest.status().map_err(|error| Failure::of(error, unread))?;
            if rest.valid() {
                return Ok(ControlFlow::Break(()));
            }
            resume = Some(left.end);
        }
    }

    fn visit_backwards(&self, span: Span, how: How, visit: Visitor) -> Flow {
        match self.directly(span, true, visit) {
            Outcome::Ended(flow) => Ok(flow),
            Outcome::Cold => Err(Failure::Cold),
            Outcome::Left(keys) => self.iterate_backwards((&keys.start, &keys.end), how, visit),
        }
    }

    /// RocksDB looks one key ahead, and going backwards it ignores the bound until it has found one. So a
    /// scan that got to its first key could go on through every row of a dropped index. This one reads
    /// its first keys forwards, and never gets there. For a short list that is also the cheaper way.
    fn iterate_backwards(&self, (start, end): Span, how: How, visit: Visitor) -> Flow {
        let _turn = self.generation().turn_to_iterate();
        let mut options = self.between((start, end), how);
        options.set_max_skippable_internal_keys(MAX_SKIPPED_FORWARDS);
        let mut bytes = Vec::with_capacity(2 * BYTES_READ_FORWARDS);
        let mut first = Vec::with_capacity(ROWS_READ_FORWARDS);
        let rows = self.visit(options, start, &mut |key, value| {
            if first.len() == ROWS_READ_FORWARDS
                || bytes.len() >= BYTES_READ_FORWARDS && first.len() >= LEAST_READ_FORWARDS
            {
                return ControlFlow::Break(());
            }
            bytes.reserve_exact(key.len() + value.len());
            first.push([key, value].map(|part| {
                bytes.extend_from_slice(part);
                bytes.len() - part.len()..bytes.len()
            }));
            ControlFlow::Continue(())
        });
        let has_more = match rows.status() {
            Err(error) if error.kind() == ErrorKind::Incomplete => true,
            status => status.map(|()| rows.valid())?,
        };
        let mut first = first.into_iter().rev().map(|row| row.map(|it| &bytes[it])).peekable();
        if has_more {
            let last_read = first.peek().map(|[key, _]| *key);
            let mut options = self.between((start, end), how);
            // The filters would be asked for the first column of `end`.
            if through_first_column(start) != through_first_column(end) {
                options.set_total_order_seek(true);
            }
            let mut rows = self.snapshot.borrow_dependent().raw_iterator_opt(options);
            self.generation().disk.time(|| rows.seek_for_prev(end));
            let mut last = SmallKey::from_slice(end);
            while let Some((key, value)) = rows.item().filter(|(key, _)| Some(*key) > last_read) {
                if key != end && visit(key, value).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                last.clear();
                last.extend_from_slice(key);
                rows.prev();
            }
            rows.status().map_err(|error| Failure::of(error, || start.to_vec()..last.to_vec()))?;
        }
        Ok(first.try_for_each(|[key, value]| visit(key, value)))
    }

    /// Visits the keys from `start` on, and gives the iterator where it has stopped.
    fn visit(&self, options: ReadOptions, start: &[u8], visit: Visitor) -> Iterator<'_> {
        let mut rows = self.snapshot.borrow_dependent().raw_iterator_opt(options);
        self.generation().disk.time(|| rows.seek(start));
        self.generation().note_read(rows.value().unwrap_or_default());
        while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            rows.next();
        }
        rows
    }

    fn options(&self, max_skipped: u64) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_max_skippable_internal_keys(max_skipped);
        if fuel::is_attempt() {
            options.set_max_skippable_internal_keys(MAX_SKIPPED_IN_ATTEMPT);
            if self.generation().disk.is_waiting() {
                options.set_read_tier(ReadTier::BlockCache);
            }
        }
        options
    }

    /// How to read the keys from `start` and below `end`.
    fn between(&self, (start, end): Span, how: How) -> ReadOptions {
        let mut options = self.options(how.max_skipped);
        options.fill_cache(how.is_cached);
        options.set_iterate_lower_bound(start);
        options.set_iterate_upper_bound(end);
        // The bloom filters can help only if all the keys have one first column.
        options.set_total_order_seek(!is_one_list(start, end));
        options
    }
}

/// Whether all the keys from `start` and below `end` have one first column.
pub fn is_one_list(start: &[u8], end: &[u8]) -> bool {
    through_first_column(start).is_some_and(|list| end.starts_with(list) || end == end_of(list))
}

/// A read that gave up has missed some rows, so it uses up its attempt's fuel, and whatever was made of it is thrown away.
fn end_read(flow: Flow) -> Result<(), EngineError> {
    let has_given_up =
        |error: &rust_rocksdb::Error| error.kind() == ErrorKind::Incomplete && fuel::is_attempt();
    match flow {
        Ok(_) => {}
        Err(Failure::RocksDb(error)) if !has_given_up(&error) => return Err(engine_error(error)),
        Err(_) => drop(fuel::spend(u64::MAX).expect_err("no attempt has that much")),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rust_rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
    use weir_store::engine::{Batch, Engine, Write};

    use super::*;
    use crate::RocksEngine;

    #[test]
    fn iterators_take_turns_once_a_very_large_value_has_been_written_or_read() {
        let folder = tempfile::tempdir().unwrap();
        let open = || RocksEngine::open(folder.path(), 8 << 20).unwrap();
        let takes_turns = |engine: &RocksEngine| engine.generation().turn_to_iterate().is_some();
        let engine = open();
        for (bytes, is_large) in [(100 << 10, false), (1 << 20, true)] {
            engine.write(&Batch::from_iter([Write::Put(&[1], &vec![0; bytes])])).unwrap();
            assert_eq!(takes_turns(&engine), is_large);
        }
        engine.flush().unwrap();
        drop(engine);
        let engine = open();
        engine.tend();
        engine.snapshot().scan(&[1], &[1], &mut |_, _| ControlFlow::Continue(())).unwrap();
        assert!(takes_turns(&engine));
    }

    #[test]
    fn a_backward_scan_does_not_walk_the_dropped_index_before_it() {
        for rows in [0, 1, ROWS_READ_FORWARDS as u8, ROWS_READ_FORWARDS as u8 + 1, 48] {
            let folder = tempfile::tempdir().unwrap();
            let engine = RocksEngine::open(folder.path(), 64 << 20).unwrap();
            let write = |write: Write| engine.write(&Batch::from_iter([write])).unwrap();
            (0..10_000_u16)
                .for_each(|n| write(Write::Put(&[&[7][..], &n.to_be_bytes()].concat(), b"")));
            write(Write::DeletePrefix(&[7]));
            (0..rows).for_each(|n| write(Write::Put(&[8, n], b"")));

            set_perf_stats(PerfStatsLevel::EnableCount);
            let (mut counts, mut seen) = (PerfContext::default(), Vec::new());
            counts.reset();
            let mut visit = |key: &[u8], _: &[u8]| {
                seen.push(key[1]);
                ControlFlow::Continue(())
            };
            engine.snapshot().scan_between((&[8], &[9]), true, &mut visit).unwrap();
            assert_eq!(seen, Vec::from_iter((0..rows).rev()));
            // Comparisons would vary with the random heights in the memtable's skip list.
            use PerfMetric::{NextOnMemtableCount, PrevOnMemtableCount, SeekOnMemtableCount};
            let moves = [SeekOnMemtableCount, NextOnMemtableCount, PrevOnMemtableCount];
            let moves: u64 = moves.into_iter().map(|it| counts.metric(it)).sum();
            assert!((1..100).contains(&moves), "{moves} moves for {rows} rows");
        }
    }
}

//! Reads the database as it was at one moment: [directly](crate::direct) where that can be done, and otherwise through RocksDB.
//!
//! An [attempt](fuel::attempt) is made by a serving thread. It gives up among very many deleted rows, and
//! at a block for which it would [wait for the disk](crate::disk_watch).

use std::ops::ControlFlow;
use std::sync::Arc;

use rust_rocksdb::{
    DB, DBRawIteratorWithThreadMode, ErrorKind, ReadOptions, ReadTier, SnapshotWithThreadMode,
};
use weir_store::engine::{self, EngineError, Visitor, through_first_column};
use weir_types::fuel;

use crate::direct::{Outcome, Span};
use crate::generations::Generation;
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
/// How RocksDB tells that from a block that is not in its cache.
const TOO_MANY_SKIPPED: &str = "keys skipped";

/// A scan goes back to direct reads after a key that has just been written, unless the last such was fewer rows ago.
const LEAST_DIRECT_ROWS: usize = 256;

type Borrowed<'a> = SnapshotWithThreadMode<'a, DB>;

type Iterator<'a> = DBRawIteratorWithThreadMode<'a, DB>;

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
}

enum Failure {
    /// An attempt would have had to wait for the disk.
    Cold,
    RocksDb(rust_rocksdb::Error),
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
                let get = || self.snapshot.borrow_dependent().get_opt(key, self.options());
                self.generation().disk.time(get).map_err(Failure::from)
            }
        };
        value.or_else(|failure| end_read(Err(failure)).map(|()| None))
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        // The cache should not help a scan of a whole shard.
        let is_cached = through_first_column(prefix).is_some();
        self.past_gaps((from, &end_of(prefix)), false, visit, |part, visit| {
            self.visit_forwards(part, |it| it.fill_cache(is_cached), visit)
        })
    }

    fn scan_between(&self, span: Span, reverse: bool, visit: Visitor) -> Result<(), EngineError> {
        self.past_gaps(span, reverse, visit, |part, visit| match reverse {
            true => self.visit_backwards(part, visit),
            false => self.visit_forwards(part, |_| {}, visit),
        })
    }

    fn waits_for_disk(&self) -> bool {
        self.generation().disk.ends_attempts()
    }
}

impl Files {
    pub fn of(generation: Arc<Generation>) -> Self {
        let take = || Snapshot::new(generation.clone(), |generation| generation.db.snapshot());
        let (snapshot, tick) = generation.ticks.snapshot(take);
        Files { snapshot, tick }
    }

    fn generation(&self) -> &Generation {
        self.snapshot.borrow_owner()
    }

    /// Has `read` visit all of `span` but its [gaps](crate::gaps).
    #[inline]
    fn past_gaps(
        &self,
        span: Span,
        reverse: bool,
        visit: Visitor,
        read: impl Fn(Span, Visitor) -> Flow,
    ) -> Result<(), EngineError> {
        let Generation { gaps, ticks, .. } = self.generation();
        let flow = gaps.visit((span, reverse), (self.tick, ticks), visit, read);
        if matches!(&flow, Err(Failure::RocksDb(it)) if it.as_ref().contains(TOO_MANY_SKIPPED)) {
            gaps.watch(span, ticks);
        }
        end_read(flow)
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

    /// `adjust` is for the options of whatever RocksDB has to read.
    fn visit_forwards(
        &self,
        (start, end): Span,
        adjust: impl Fn(&mut ReadOptions),
        visit: Visitor,
    ) -> Flow {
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
            let mut options = self.between(&left.start, &left.end);
            adjust(&mut options);
            let _turn = self.generation().turn_to_iterate();
            let rest = self.visit(options, &left.start, visit);
            if rest.status().map(|()| rest.valid())? {
                return Ok(ControlFlow::Break(()));
            }
            resume = Some(left.end);
        }
    }

    fn visit_backwards(&self, span: Span, visit: Visitor) -> Flow {
        match self.directly(span, true, visit) {
            Outcome::Ended(flow) => Ok(flow),
            Outcome::Cold => Err(Failure::Cold),
            Outcome::Left(keys) => self.iterate_backwards((&keys.start, &keys.end), visit),
        }
    }

    /// RocksDB looks one key ahead, and going backwards it ignores the bound until it has found one. So a
    /// scan that got to its first key could go on through every row of a dropped index. This one reads
    /// its first keys forwards, and never gets there. For a short list that is also the cheaper way.
    fn iterate_backwards(&self, (start, end): Span, visit: Visitor) -> Flow {
        let _turn = self.generation().turn_to_iterate();
        let mut options = self.between(start, end);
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
            let mut options = self.between(start, end);
            // The filters would be asked for the first column of `end`.
            if through_first_column(start) != through_first_column(end) {
                options.set_total_order_seek(true);
            }
            let mut rows = self.snapshot.borrow_dependent().raw_iterator_opt(options);
            self.generation().disk.time(|| rows.seek_for_prev(end));
            while let Some((key, value)) = rows.item().filter(|(key, _)| Some(*key) > last_read) {
                if key != end && visit(key, value).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                rows.prev();
            }
            rows.status()?;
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

    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        if fuel::is_attempt() {
            options.set_max_skippable_internal_keys(MAX_SKIPPED_IN_ATTEMPT);
            if self.generation().disk.is_waiting() {
                options.set_read_tier(ReadTier::BlockCache);
            }
        }
        options
    }

    /// How to read the keys from `start` and below `end`.
    fn between(&self, start: &[u8], end: &[u8]) -> ReadOptions {
        let mut options = self.options();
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

//! Remembers the long runs of deleted keys that reads have met, as at the front of a queue, so that later reads step over them.
//!
//! A *gap* is a span that has no row in any snapshot from some tick on. A read finds one at its own snapshot, which later writes
//! may have passed. So the span is *watched* first: only a snapshot from after that counts, and the keys put since are cut out.
//! Every put is heard of before RocksDB has it, and splits the gap that it falls in. To forget a gap is always safe.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rust_rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use weir_store::engine::{Batch, Visitor, Write};

use crate::direct::Span;
use crate::ticks::{Header, Tick, Ticks};

/// A run is worth remembering from so many deleted keys on. To step over a gap costs as much as over this many.
const LEAST_KEYS: u64 = 512;
const KEYS_PER_GAP: u64 = 64;
/// With more gaps all are forgotten. With more watches one is, and so is one that sees more puts.
const MAX_GAPS: usize = 1024;
const MAX_WATCHES: usize = 32;
const MAX_WATCHED_PUTS: usize = 1024;
/// A younger watch is not given up for a new one. Otherwise a read of many shards would push out all its own before it came again.
const LEAST_WATCH: Duration = Duration::from_secs(2);
/// No longer key is kept.
const MAX_KEY_BYTES: usize = 256;
/// A gap that no read has met for this long, or twice that, is forgotten.
const IDLE: Duration = Duration::from_secs(30);

pub type Keys = Range<Vec<u8>>;

#[derive(Default)]
pub struct Gaps {
    /// Whether there is any gap or watch. Mostly there is none, and nothing takes the lock.
    is_any: AtomicBool,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    /// By their starts. None overlap.
    gaps: BTreeMap<Vec<u8>, Gap>,
    watches: Vec<Watch>,
    swept: Option<Instant>,
}

struct Gap {
    end: Vec<u8>,
    since: Tick,
    is_used: AtomicBool,
}

struct Watch {
    keys: Keys,
    since: Tick,
    began: Instant,
    puts: Vec<Vec<u8>>,
}

pub fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

fn overlaps(keys: &Keys, (start, end): Span) -> bool {
    keys.start[..] < *end && *start < keys.end[..]
}

impl Known {
    /// The gaps that overlap `span`, the last first.
    fn within<'k>(
        &'k self,
        (start, end): Span<'k>,
    ) -> impl Iterator<Item = (&'k Vec<u8>, &'k Gap)> {
        let before = self.gaps.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(end)));
        before.rev().take_while(move |(_, gap)| *start < gap.end[..])
    }

    fn add(&mut self, keys: Keys, since: Tick) {
        if self.gaps.len() >= MAX_GAPS {
            self.gaps.clear();
        }
        if keys.start < keys.end && keys.start.len().max(keys.end.len()) <= MAX_KEY_BYTES {
            self.gaps.insert(keys.start, Gap { end: keys.end, since, is_used: true.into() });
        }
    }

    /// Adds a gap that overlaps none, as one with those that it touches.
    fn join(&mut self, mut keys: Keys, mut since: Tick) {
        let before = self.gaps.range::<Vec<u8>, _>(..&keys.start).next_back();
        if let Some((start, gap)) = before.filter(|(_, gap)| gap.end == keys.start) {
            (keys.start, since) = (start.clone(), since.max(gap.since));
        }
        if let Some(gap) = self.gaps.remove(&keys.end) {
            (keys.end, since) = (gap.end, since.max(gap.since));
        }
        self.add(keys, since);
    }

    /// Leaves no gap within `span`.
    fn cut(&mut self, span @ (start, end): Span) {
        for first in Vec::from_iter(self.within(span).map(|(first, _)| first.clone())) {
            let Some(gap) = self.gaps.remove(&first) else { continue };
            self.add(first..start.to_vec(), gap.since);
            self.add(end.to_vec()..gap.end, gap.since);
        }
    }

    fn note_put(&mut self, key: &[u8]) {
        self.cut((key, &after(key)));
        self.watches.retain_mut(|Watch { keys, puts, .. }| {
            let is_within = keys.start[..] <= *key && *key < keys.end[..];
            puts.extend(is_within.then(|| key.to_vec()));
            !is_within || puts.len() <= MAX_WATCHED_PUTS && key.len() <= MAX_KEY_BYTES
        });
    }

    /// Takes in the spans that a read of `span` has `found` empty at `tick`, if that is still watched. The watch then ends,
    /// unless the read `goes_on`.
    fn learn(&mut self, span: Span, found: Vec<Keys>, tick: Tick, goes_on: bool) {
        let counts = |it: &Watch| it.since <= tick && overlaps(&it.keys, span);
        let Some(nth) = self.watches.iter().position(counts) else { return };
        let watch = self.watches.remove(nth);
        let Watch { keys: watched, puts, .. } = &watch;
        for keys in found {
            let keys = keys.start.max(watched.start.clone())..keys.end.min(watched.end.clone());
            if keys.start < keys.end {
                self.cut((&keys.start, &keys.end));
                self.join(keys, tick);
            }
        }
        puts.iter().for_each(|key| self.cut((key, &after(key))));
        if goes_on {
            self.watches.insert(nth, watch);
        }
    }
}

impl Gaps {
    /// To be called before RocksDB is given a batch, or a parcel with keys of these segments, and once that has its tick.
    pub fn note(&self, (batch, parcel): (&Batch, &[Header])) {
        if !self.is_any.load(SeqCst) {
            return;
        }
        let mut known = self.known.write();
        for header in parcel {
            let span = (&header[..], &crate::end_of(header)[..]);
            known.cut(span);
            known.watches.retain(|it| !overlaps(&it.keys, span));
        }
        for write in batch.iter() {
            if let Write::Put(key, _) = write {
                known.note_put(key);
            }
        }
    }

    /// Has a later read of `span` look for gaps, since this one has met many deleted keys.
    pub fn watch(&self, span @ (start, end): Span, ticks: &Ticks) {
        let mut known = self.known.write();
        let is_of_rows = crate::ticks::segment_of(start, end).is_some();
        if is_of_rows && !known.watches.iter().any(|it| overlaps(&it.keys, span)) {
            self.is_any.store(true, SeqCst);
            // A change that has missed the watch has its tick by now.
            let (keys, since) = (start.to_vec()..end.to_vec(), ticks.begun());
            if known.watches.len() == MAX_WATCHES {
                let is_old = known.watches[0].began.elapsed() >= LEAST_WATCH;
                known.watches.remove(if is_old { 0 } else { MAX_WATCHES - 1 });
            }
            known.watches.push(Watch { keys, since, began: Instant::now(), puts: Vec::new() });
        }
    }

    /// Has `read` visit the first `slice` of a `span` that begins with many deleted keys. Its long runs become gaps, or else are watched.
    pub fn visit_slice<E>(
        &self,
        (slice, span, reverse): (Span, Span, bool),
        (tick, ticks): (Option<Tick>, &Ticks),
        visit: Visitor,
        read: impl Fn(Span, Visitor) -> Result<ControlFlow<()>, E>,
    ) -> Result<ControlFlow<()>, E> {
        let mut survey = Survey::new(slice, reverse);
        let flow = read(slice, &mut |key, value| survey.pass(key, || visit(key, value)))?;
        if let Some(found) = survey.finish(slice, flow) {
            self.watch(span, ticks);
            let goes_on = flow.is_continue() && slice != span;
            tick.inspect(|&tick| self.known.write().learn(slice, found, tick, goes_on));
        }
        Ok(flow)
    }

    /// Visits `span` as a snapshot of `tick` has it, and has `read` visit each part of it that is in no gap.
    #[inline]
    pub fn visit<E>(
        &self,
        (span, reverse): (Span, bool),
        (tick, ticks): (Option<Tick>, &Ticks),
        visit: Visitor,
        read: impl Fn(Span, Visitor) -> Result<ControlFlow<()>, E>,
    ) -> Result<ControlFlow<()>, E> {
        let Some(tick) = tick.filter(|_| self.is_any.load(Relaxed) && span.0 < span.1) else {
            return read(span, visit);
        };
        let (parts, is_watched) = self.parts_of((span, reverse), tick);
        let mut survey = is_watched.then(|| Survey::new(span, reverse));
        let mut flow = ControlFlow::Continue(());
        for (nth, part) in parts.iter().enumerate() {
            let part = (&part.start[..], &part.end[..]);
            flow = match &mut survey {
                None if nth as u64 * KEYS_PER_GAP == 2 * LEAST_KEYS => {
                    self.watch(span, ticks);
                    read(part, visit)?
                }
                None => read(part, visit)?,
                Some(survey) => {
                    survey.gaps_crossed += u64::from(nth > 0);
                    read(part, &mut |key, value| survey.pass(key, || visit(key, value)))?
                }
            };
            if flow.is_break() {
                break;
            }
        }
        // Otherwise the watch is for a read that goes further, or the other way.
        if let Some(found) = survey.and_then(|it| it.finish(span, flow)) {
            self.known.write().learn(span, found, tick, false);
        }
        Ok(flow)
    }

    /// What lies before, between and after the gaps of a span, in the order of reading; and whether it is watched.
    fn parts_of(&self, (span, reverse): (Span, bool), tick: Tick) -> (Vec<Keys>, bool) {
        let (known, mut parts, mut end) = (self.known.read(), Vec::new(), span.1);
        for (start, gap) in known.within(span).filter(|(_, gap)| gap.since <= tick) {
            gap.is_used.store(true, Relaxed);
            parts.push(end.min(&gap.end).to_vec()..end.to_vec());
            end = span.0.max(start);
        }
        parts.push(span.0.to_vec()..end.to_vec());
        if !reverse {
            parts.reverse();
        }
        (parts, known.watches.iter().any(|it| it.since <= tick && overlaps(&it.keys, span)))
    }

    /// Forgets what has not been used for a while.
    pub fn tend(&self) {
        if !self.is_any.load(Relaxed) {
            return;
        }
        let mut known = self.known.write();
        if known.swept.is_none_or(|at| at.elapsed() >= IDLE) {
            known.gaps.retain(|_, gap| gap.is_used.swap(false, Relaxed));
            known.watches.clear();
            known.swept = Some(Instant::now());
            self.is_any.store(!known.gaps.is_empty(), SeqCst);
        }
    }
}

/// Notes the long runs between the rows of one read. RocksDB's counts only say which are worth noting.
struct Survey {
    reverse: bool,
    /// Where the present run begins, and what it has cost.
    edge: Vec<u8>,
    counts: PerfContext,
    gaps_crossed: u64,
    found: Vec<Keys>,
}

impl Survey {
    fn new((start, end): Span, reverse: bool) -> Survey {
        set_perf_stats(PerfStatsLevel::EnableCount);
        let (edge, mut counts) =
            (if reverse { end } else { start }.to_vec(), PerfContext::default());
        counts.reset();
        Survey { reverse, edge, counts, gaps_crossed: 0, found: Vec::new() }
    }

    fn end_run(&mut self, at: Vec<u8>) {
        let deleted = self.counts.metric(PerfMetric::InternalDeleteSkippedCount);
        let crossed = std::mem::take(&mut self.gaps_crossed);
        if deleted + KEYS_PER_GAP * crossed >= LEAST_KEYS && self.found.len() < MAX_GAPS {
            let edge = std::mem::take(&mut self.edge);
            self.found.push(if self.reverse { at..edge } else { edge..at });
        }
    }

    /// The runs of a read of `span` that has ended with this `flow`, if it has any.
    fn finish(mut self, (start, end): Span, flow: ControlFlow<()>) -> Option<Vec<Keys>> {
        if flow.is_continue() {
            self.end_run(if self.reverse { start } else { end }.to_vec());
        }
        (!self.found.is_empty()).then_some(self.found)
    }

    fn pass(&mut self, key: &[u8], visit: impl FnOnce() -> ControlFlow<()>) -> ControlFlow<()> {
        let (near, far) =
            if self.reverse { (after(key), key.to_vec()) } else { (key.to_vec(), after(key)) };
        self.end_run(near);
        let flow = visit();
        self.edge = far;
        self.counts.reset();
        flow
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use weir_store::engine::{Engine, Snapshot};
    use weir_types::fuel;

    use super::*;
    use crate::RocksEngine;

    fn key(number: u32) -> Vec<u8> {
        [&[1, 0, 0, 0, 0, 0, 1, 7][..], &number.to_be_bytes()].concat()
    }

    fn write(engine: &RocksEngine, numbers: impl Iterator<Item = u32>, is_put: bool) {
        let keys = Vec::from_iter(numbers.map(key));
        let write = |key| if is_put { Write::Put(key, b"") } else { Write::Delete(key) };
        engine.write(&keys.iter().map(|key| write(&key[..])).collect()).unwrap();
    }

    /// The first rows, read as a replica reads them, and whether an attempt was enough.
    fn first(snapshot: &dyn Snapshot, reverse: bool) -> (Vec<Vec<u8>>, bool) {
        let read = || {
            let mut keys = Vec::new();
            let mut visit = |key: &[u8], _: &[u8]| {
                keys.push(key.to_vec());
                if keys.len() < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            snapshot.scan_between((&key(0), &key(u32::MAX)), reverse, &mut visit).unwrap();
            keys
        };
        fuel::attempt(fuel::SLICE, read).map_or_else(|| (read(), false), |keys| (keys, true))
    }

    #[test]
    fn a_queue_is_read_from_either_end_without_its_deleted_rows() {
        let folder = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(folder.path(), 64 << 20).unwrap();
        let mut random = rand::rngs::StdRng::seed_from_u64(0);
        write(&engine, 0..20_000, true);
        write(&engine, (0..9000).chain(11_000..20_000), false);
        let (mut rows, mut history, mut slow) = (BTreeSet::from_iter(9000..11_000), Vec::new(), 0);
        for _ in 0..400 {
            let ends = [
                rows.iter().take(3).copied().collect(),
                rows.iter().rev().take(3).copied().collect(),
            ];
            let ends: [Vec<u32>; 2] = ends;
            history.push((engine.snapshot(), ends.clone()));
            // A row may come back anywhere, also between a snapshot and its read.
            let back = random.random_range(0..20_000);
            write(&engine, [back].into_iter(), true);
            let older = random.random_range(0..history.len());
            for (nth, reverse) in
                [history.len() - 1, older].into_iter().flat_map(|it| [(it, false), (it, true)])
            {
                let (snapshot, ends) = &history[nth];
                let (keys, was_quick) = first(&**snapshot, reverse);
                assert_eq!(
                    keys,
                    Vec::from_iter(ends[usize::from(reverse)].iter().copied().map(key))
                );
                slow += usize::from(!was_quick && nth != older);
            }
            rows.insert(back);
            let taken = Vec::from_iter(ends.iter().map(|it| it[0]));
            write(&engine, taken.iter().copied(), false);
            rows.retain(|it| !taken.contains(it));
        }
        assert!(slow <= 20, "{slow} of 800 reads stepped over many deleted rows");
    }
}

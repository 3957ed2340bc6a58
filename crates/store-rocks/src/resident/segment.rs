//! The chunks that are resident of one shard of one index. They are in order, and do not overlap.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use super::chunk::{Chunk, fits};
use super::slots::{Slot, Slots, head};
use super::{HEADER, Tick};
use crate::heads::Head;

/// A read gives a chunk this much credit, and each patch takes one: so many cost about as much as loading it again.
const FULL_CREDIT: u8 = 32;
/// What a sweep takes. A chunk that has never been read has only this.
const SWEPT_CREDIT: u8 = FULL_CREDIT / 2;
/// The most replaced chunks that are kept for older snapshots.
const MAX_RETIRED: usize = 16;
/// The most writes that are remembered, for loads from snapshots before them.
const MAX_WRITES: usize = 128;
const WRITE_BYTES: usize = size_of::<(Tick, Head)>();
/// What a chunk takes besides its bytes: its slot, and the allocator's rounding.
const OVERHEAD_BYTES: usize = 96;
const ROUNDING_DIVISOR: usize = 8;

pub struct Segment {
    /// Each write to its keys after the tick `floor`, resident or not, with the [`head`] of its key.
    writes: VecDeque<(Tick, Head)>,
    floor: Tick,
    slots: Slots,
    /// Chunks that a write has replaced, oldest first, each with the ticks at which it was true.
    retired: Vec<(Chunk, std::ops::Range<Tick>)>,
    /// The memory that it takes.
    pub bytes: usize,
}

/// What a segment has at some key.
pub enum Found<'a> {
    Chunk(&'a Chunk),
    /// A chunk, but of a later tick.
    Newer,
    /// No chunk, between the end of one and the start of the next, if there are such.
    Gap(Option<&'a Chunk>, Option<&'a Chunk>),
}

fn weight(chunk: &Chunk) -> usize {
    chunk.size() + chunk.size() / ROUNDING_DIVISOR + OVERHEAD_BYTES
}

impl Segment {
    /// One that will be told of every write after `floor`.
    pub fn new(floor: Tick) -> Segment {
        let (writes, slots, retired) = Default::default();
        Segment { writes, floor, slots, retired, bytes: 2 * size_of::<Segment>() }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Whether it has anything to [forget](Self::forget).
    pub fn has_history(&self) -> bool {
        !self.writes.is_empty() || !self.retired.is_empty()
    }

    /// A tick after which nothing has been written to the keys from `start` to `end`.
    pub fn last_write(&self, (start, end): (&[u8], &[u8])) -> Tick {
        let is_within = |key: &[u8]| key.get(..HEADER) == start.get(..HEADER);
        let heads = head(start)..=if is_within(end) { head(end) } else { Head::MAX };
        let ticks = self.writes.iter().filter(|(_, head)| heads.contains(head));
        ticks.fold(self.floor, |last, (tick, _)| last.max(*tick))
    }

    /// What it has at `key` for a snapshot of `tick`, or else just below `key`, which may then be the segment's end.
    pub fn find(&self, key: &[u8], (is_below, is_end): (bool, bool), tick: Tick) -> Found<'_> {
        let has = |chunk: &Chunk| {
            let rows = chunk.rows();
            if is_below {
                rows.start < key && key <= rows.end
            } else {
                (rows.start..rows.end).contains(&key)
            }
        };
        let place = if is_end { self.slots.end() } else { self.slots.place_of(key, is_below) };
        let before = self.slots.before(place);
        before.inspect(|slot| slot.chunk.prefetch());
        let Some(slot) = before.filter(|slot| has(&slot.chunk)) else {
            let after = self.slots.after(place);
            return Found::Gap(before.map(|slot| &slot.chunk), after.map(|slot| &slot.chunk));
        };
        // Many threads read a hot slot, so it is written only if it must be.
        if slot.credit.load(Relaxed) < FULL_CREDIT {
            slot.credit.store(FULL_CREDIT, Relaxed);
        }
        if slot.since <= tick {
            return Found::Chunk(&slot.chunk);
        }
        let older = self.retired.iter().find(|(chunk, ticks)| ticks.contains(&tick) && has(chunk));
        older.map_or(Found::Newer, |(chunk, _)| Found::Chunk(chunk))
    }

    /// Adds a chunk that was read at `tick`, unless it has been written since, or another has some of its keys.
    pub fn install(&mut self, chunk: Chunk, tick: Tick, is_read: bool) {
        let (rows, credit) = (chunk.rows(), if is_read { FULL_CREDIT } else { SWEPT_CREDIT });
        let since = self.last_write((rows.start, rows.end));
        let place = self.slots.place_of(rows.start, false);
        if since <= tick
            && self.slots.before(place).is_none_or(|last| last.chunk.rows().end <= rows.start)
            && self.slots.after(place).is_none_or(|next| rows.end <= next.chunk.rows().start)
        {
            self.bytes += weight(&chunk);
            self.slots.insert(place, Slot::new(chunk, since, credit));
        }
    }

    /// Follows the write of `tick`, which has given `key` a `value` or taken it away.
    pub fn patch(&mut self, key: &[u8], value: Option<&[u8]>, tick: Tick) {
        match self.writes.len() {
            MAX_WRITES => {
                self.floor = self.floor.max(self.writes.pop_front().expect("it is full").0)
            }
            _ => self.bytes += WRITE_BYTES,
        }
        self.writes.push_back((tick, head(key)));
        let place = self.slots.place_of(key, false);
        let Some(slot) = self.slots.before_mut(place) else { return };
        if key >= slot.chunk.rows().end {
            return;
        }
        let credit = slot.credit.get_mut().saturating_sub(1);
        if credit == 0 || !fits(key, value.unwrap_or_default()) {
            self.bytes -= weight(&self.slots.remove_before(place).chunk);
            return;
        }
        let ((first, second), since) = (slot.chunk.patched(key, value), slot.since.max(tick));
        self.bytes += weight(&first);
        let old = std::mem::replace(slot, Slot::new(first, since, credit));
        if let Some(second) = second {
            self.bytes += weight(&second);
            self.slots.insert(place, Slot::new(second, since, credit));
        }
        if old.since == since {
            self.bytes -= weight(&old.chunk);
            return;
        }
        if self.retired.len() == MAX_RETIRED {
            self.bytes -= weight(&self.retired.remove(0).0);
        }
        self.retired.push((old.chunk, old.since..since));
    }

    /// Lets go of the writes up to `tick`, and of the chunks that they replaced.
    pub fn forget(&mut self, tick: Tick) {
        while let Some((written, _)) = self.writes.pop_front_if(|(written, _)| *written <= tick) {
            (self.floor, self.bytes) = (self.floor.max(written), self.bytes - WRITE_BYTES);
        }
        let old = self.retired.extract_if(.., |(_, ticks)| ticks.end <= tick);
        self.bytes -= old.map(|(chunk, _)| weight(&chunk)).sum::<usize>();
        if !self.has_history() {
            self.writes.shrink_to_fit();
            self.retired.shrink_to_fit();
        }
    }

    /// Evicts the chunks that have not been read since the sweep before last. They are moved to `evicted`,
    /// to be freed once readers are no longer locked out.
    pub fn sweep(&mut self, evicted: &mut Vec<Chunk>) {
        let is_kept = |slot: &mut Slot| {
            let credit = slot.credit.get_mut();
            *credit = credit.saturating_sub(SWEPT_CREDIT);
            *credit > 0
        };
        self.slots.retain(is_kept, |slot| self.bytes -= weight(evicted.push_mut(slot.chunk)));
    }
}

//! Knows which keys have been written lately, and at which tick. It may take other keys for such, but misses none.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::RwLock;
use weir_store::engine::{Batch, RECORDS, Write};
use weir_types::HashMap;

use super::Span;
use crate::end_of;
use crate::heads::{Head, head_of};
use crate::ticks::{Header, Tick};

const STRIPES: usize = 256;
/// About what a key takes.
pub const KEY_BYTES: usize = 48;
/// A search passes over so many keys that were written long enough ago, and takes the next for one that was not.
const MAX_PASSED: usize = 64;
/// A stripe that has more indexes forgets those that are idle, which may have been dropped.
const MAX_INDEXES: usize = 16;

type IndexPrefix = [u8; 4];

pub struct Recent {
    stripes: Box<[RwLock<HashMap<IndexPrefix, Index>>]>,
    /// Any key at all may have been written up to this tick.
    floor: AtomicU64,
    /// The latest flush has the writes up to this one, so later ones begin a new period.
    pub cut: AtomicU64,
    keys: AtomicUsize,
    pub max_keys: AtomicUsize,
}

#[derive(Default)]
struct Index {
    /// Any of its keys may have been written up to the first of these ticks, or have come in a parcel up to the second.
    floor: Tick,
    parcel: Tick,
    /// Oldest first.
    periods: Vec<Period>,
}

/// The writes between two flushes, which are forgotten together.
struct Period {
    first: Tick,
    last: Tick,
    /// By the head of what follows the index in their keys.
    writes: BTreeMap<Head, Tick>,
}

/// The ticks up to which a reader knows all batches, and all parcels.
#[derive(Clone, Copy)]
pub struct Known {
    pub batches: Tick,
    pub parcels: Tick,
}

impl Default for Recent {
    fn default() -> Self {
        let (floor, cut, keys, max_keys) = Default::default();
        let stripes = (0..STRIPES).map(|_| RwLock::default()).collect();
        Recent { stripes, floor, cut, keys, max_keys }
    }
}

impl Recent {
    fn stripe(&self, index: IndexPrefix) -> &RwLock<HashMap<IndexPrefix, Index>> {
        &self.stripes[u32::from_be_bytes(index) as usize % STRIPES]
    }

    /// Notes a change that is about to be made: a batch, and a parcel with keys of these segments.
    pub fn note(&self, (batch, parcel): (&Batch, &[Header]), tick: Tick) {
        for &[index @ .., _, _] in parcel {
            let mut stripe = self.stripe(index).write();
            let index = stripe.entry(index).or_default();
            index.parcel = index.parcel.max(tick);
        }
        let room = self.max_keys.load(Relaxed).saturating_sub(self.keys.load(Relaxed));
        let (has_room, cut) = (batch.len() <= room, self.cut.load(Relaxed));
        for write in batch.iter() {
            let (Write::Put(key, _) | Write::Delete(key) | Write::DeletePrefix(key)) = write;
            if key >= RECORDS {
                continue;
            }
            let Some((&index, rest)) = key.split_first_chunk() else {
                self.floor.fetch_max(tick, SeqCst);
                continue;
            };
            let mut stripe = self.stripe(index).write();
            let Index { floor, periods, .. } = stripe.entry(index).or_default();
            // Single keys tell nothing more of an index that is unknown until the next flush.
            if !has_room || *floor > cut || matches!(write, Write::DeletePrefix(_)) {
                *floor = tick.max(*floor);
                continue;
            }
            let period = match periods.last_mut() {
                Some(period) if period.first > cut => period,
                _ => periods.push_mut(Period { first: tick, last: tick, writes: BTreeMap::new() }),
            };
            period.last = period.last.max(tick);
            if period.writes.insert(head_of(rest), period.last).is_none() {
                self.keys.fetch_add(1, Relaxed);
            }
        }
    }

    /// The first stretch of a span of one index that may have a write which is not `known`.
    #[inline]
    pub fn first_unknown(&self, (start, end): Span, known: Known) -> Option<Range<Vec<u8>>> {
        let (&prefix, rest) = start.split_first_chunk().expect("a row's key has an index");
        let stripe = self.stripe(prefix).read();
        let index = stripe.get(&prefix);
        if self.floor.load(SeqCst) > known.batches
            || index.is_some_and(|it| it.floor > known.batches || it.parcel > known.parcels)
        {
            return Some(start.to_vec()..end.to_vec());
        }
        let heads = head_of(rest)..=end.strip_prefix(&prefix).map_or(Head::MAX, head_of);
        let first_of = |period: &Period| {
            let mut writes = period.writes.range(heads.clone()).zip(0..);
            let first = writes.find(|&((_, &tick), nth)| tick > known.batches || nth == MAX_PASSED);
            first.map(|((&head, _), _)| head)
        };
        let periods = index?.periods.iter().filter(|period| period.last > known.batches);
        let head = periods.filter_map(first_of).min()?;
        let padded = [&prefix[..], &head.to_be_bytes()].concat();
        let least = &padded[..padded.len() - head.trailing_zeros() as usize / 8];
        (least < end).then(|| least.max(start).to_vec()..end.min(&end_of(&padded)).to_vec())
    }

    /// Forgets which keys were written up to `tick`.
    pub fn forget(&self, tick: Tick) {
        for stripe in self.stripes.iter().filter(|stripe| !stripe.read().is_empty()) {
            // They are freed once readers are no longer locked out.
            let mut forgotten = Vec::new();
            let mut stripe = stripe.write();
            let is_crowded = stripe.len() > MAX_INDEXES;
            stripe.retain(|_, Index { floor, parcel, periods }| {
                for period in periods.extract_if(.., |period| period.last <= tick) {
                    *floor = period.last.max(*floor);
                    self.keys.fetch_sub(forgotten.push_mut(period).writes.len(), Relaxed);
                }
                let last = (*floor).max(*parcel);
                let is_idle = is_crowded && periods.is_empty() && last <= tick;
                self.floor.fetch_max(if is_idle { last } else { 0 }, SeqCst);
                !is_idle
            });
        }
    }
}

//! What the operators of a flow may read without waiting: which keys are held, and the rows that segments, cells and
//! the stretches of windows have.
//!
//! To take a key for held when it is not costs a needless row. To take a held key for a hole is a wrong answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use weir_log::Step;
use weir_plan::{Heads, Prefix, Range};
use weir_types::{Digest, IndexId, Key, PackedRows, Position, TableId};

use super::upcoming::Upcoming;
use crate::at_hand::AtHand;
use crate::cells::{Cell, CellId, Cells};
use crate::far::{FarKeys, Hop, Links};
use crate::keys::{Part, Probe, Shape};
use crate::operators::{Kept, NextExtreme};

/// What a flow is for. It wants the changes to the keys of the cells, or `only` to those with one digest.
pub struct Mode {
    pub only: Option<Digest>,
    /// Further digests that it then wants, in order.
    pub others: Vec<u64>,
    /// The flow's entries after this are not the log's, so nothing can be looked up there.
    pub last_real: Position,
    /// Whether those lead into the past, so that their patches will be applied in reverse.
    pub is_undoing: bool,
}

/// All that the operators of one flow can read without waiting.
pub struct Demand<'a> {
    pub(super) cells: &'a Cells,
    pub(super) at_hand: &'a AtHand,
    pub(super) far: &'a RwLock<FarKeys>,
    pub(super) upcoming: &'a Upcoming,
    pub(super) mode: &'a Mode,
}

impl Mode {
    pub fn new(only: Option<Digest>) -> Mode {
        Mode { only, others: Vec::new(), last_real: Position(u64::MAX), is_undoing: false }
    }

    /// Whether it is the follower's.
    pub fn is_shared(&self) -> bool {
        self.only.is_none()
    }
}

impl Kept for Demand<'_> {
    #[inline]
    fn may_have(&self, probe: Probe, digest: Digest, at: Position) -> bool {
        match self.mode.only {
            Some(only) => only == digest || self.mode.others.binary_search(&digest.0).is_ok(),
            None => self.cells.filter.test(probe, digest, at),
        }
    }

    #[inline]
    fn prefetch_test(&self, probe: Probe, digest: Digest) {
        self.cells.filter.prefetch(probe.family, &[digest]);
    }

    fn links(&self, steps: &[Arc<Step>], hops: &[Hop]) -> Links {
        // The changes of a transaction that has not committed widen no note.
        let is_real = steps.last().is_some_and(|last| last.position <= self.mode.last_real);
        if is_real { self.far.read().links(steps, hops) } else { Links::default() }
    }

    fn floor(&self, shape: &Shape, key: &Key) -> Option<Key> {
        let id = CellId::in_shape(shape, key);
        let section = self.mode.only.is_none().then(|| self.cells.cache.section(&id))?;
        let cell = section.peek(&id)?;
        // An open hole may become a deeper cell. One that opens from now on will find the key's trace.
        let followed = &cell.interest.followed;
        (followed.is_live() && followed.holes.are_closed()).then(|| cell.head.floor(&shape.rank))?
    }

    fn listed_group(&self, shape: &Shape, key: &Key, at: Position) -> Option<PackedRows> {
        let id = CellId::in_shape(shape, &shape.key_within(key));
        (shape.part != Part::Any && at <= self.cells.now().0).then_some(())?;
        let mut section = self.cells.cache.section(&id);
        let mut cell = section.peek_mut(&id)?;
        cell.head.version.has_reached(at).then(|| cell.head.find(key, at))?
    }

    fn worth(&self, table: TableId) -> u64 {
        let live = self.mode.is_shared().then(|| self.cells.live.read());
        live.and_then(|it| Some(it.operators.get(&table)?.worth.load(Relaxed))).unwrap_or(0)
    }

    fn awaited_cost(&self, table: TableId) -> u64 {
        let live = self.mode.is_shared().then(|| self.cells.live.read());
        live.and_then(|it| Some(it.operators.get(&table)?.awaited_cost())).unwrap_or(0)
    }

    fn upkeep_left(&self, shape: &Shape, key: &Key) -> Option<u64> {
        self.mode.is_shared().then(|| self.cells.upkeep_left(&CellId::in_shape(shape, key)))?
    }

    fn own_row(&self, range: &Range, at: Position) -> Option<Prefix> {
        (at <= self.mode.last_real).then(|| self.cells.peek(range, at))?
    }

    /// Without a cell from that far back, each value that goes takes a lookup. That is worth it only for a key like a queue's, or one
    /// whose extreme many rows share, which would else lose it in every fill.
    fn next_extreme(&self, shape: &Shape, key: &Key, at: Position) -> NextExtreme {
        let id = CellId::in_shape(shape, key);
        let goes_back =
            self.cells.cache.section(&id).peek(&id).is_some_and(|it| it.head.lend(at, 0).is_some());
        let followed = || self.cells.live.read().shape(id.shape());
        if goes_back {
            NextExtreme::ByRow
        } else if followed().is_some_and(|it| it.holes.was_spoiled(key.digest())) {
            NextExtreme::WithDifference
        } else {
            NextExtreme::Unwanted
        }
    }

    fn prefers_difference(&self, shape: &Shape, key: &Key, gain: i64) -> bool {
        let id = CellId::in_shape(shape, key);
        let section = self.cells.cache.section(&id);
        let of_cell =
            |(cell, ranking): (&Cell, _)| cell.head.prefers_difference(ranking, gain, cell.cost());
        let preference = section.peek(&id).zip(shape.ranking()).and_then(of_cell);
        preference.unwrap_or_else(|| !self.cells.flat_rankings.has(shape.index))
    }

    fn prefetch(&self, index: IndexId, keys: &[Key]) {
        self.at_hand.prefetch(Heads::new(index, keys, 1));
    }

    fn is_private(&self) -> bool {
        self.mode.only.is_some()
    }

    fn is_real(&self, at: Position) -> bool {
        at <= self.mode.last_real
    }

    fn is_undoing(&self) -> bool {
        self.mode.is_undoing
    }

    fn at_hand(&self, range: &Range, at: Position) -> Option<Prefix> {
        if at > self.mode.last_real {
            return None;
        }
        let prefix = self.at_hand.get(range, at).map(|(prefix, _)| prefix);
        prefix.or_else(|| self.upcoming.get(range, at))
    }
}

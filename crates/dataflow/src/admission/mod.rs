//! Decides which keys become cells. Any choice gives the same answers.
//!
//! A key of a table is always admitted. One of a materialization is, unless it or its shape has lately been followed in vain, and
//! must [back off](backoff). Most keys are read only once at any one worker, so one that its owner holds, or that can be computed in place,
//! is not kept the first time.

mod backoff;

use std::sync::Arc;

use weir_log::Step;
use weir_plan::Range;

use self::backoff::Backoffs;
use crate::cache::hash_of;
use crate::cells::{CellId, Cells, Followed, Hole};
use crate::keys::ShapeId;
use crate::limits::MISS_COST;

pub struct Admission {
    cells: Arc<Cells>,
    backoffs: Backoffs,
}

/// Tells what a shape's heavy keys owe from what its others do.
const HEAVY: &str = "heavy";

impl Admission {
    /// For some `cells`, whose cache has so many `bytes`.
    pub fn new(cells: Arc<Cells>, bytes: usize) -> Admission {
        Admission { cells, backoffs: Backoffs::new(bytes) }
    }

    /// The shape of a cell that has been fetched at `step`, at some `cost`, if that is to be kept. The follower
    /// is then sure to look for it.
    pub fn admit(&self, id: &CellId, step: &Step, cost: u64) -> Option<Arc<Followed>> {
        let catalog = &step.state.catalog;
        let index = catalog.index(id.index).filter(|index| index.ready)?;
        let shape = id.shape();
        let known = self.cells.live.read().shape(shape);
        let is_worth_it = || {
            let is_key_paid = self.backoffs.pay(hash_of(id), cost.saturating_add(MISS_COST));
            is_key_paid & (known.is_some() || self.pay(shape, cost))
                && !self.cells.tuning.churns(step.position, hash_of(id), 8)
        };
        // No upquery could tell an answer when the rows of an index on disk change.
        (catalog.is_on_disk(index) || cost > self.cells.tuning.max_light_cost() || is_worth_it())
            .then_some(())?;
        known.or_else(|| self.cells.live.write().add(shape))
    }

    /// Begins to gather the changes to the key of `range`, which is about to be computed. If that is to be before the hole's
    /// [start](Hole::start), the changes in between must be replayed.
    pub fn open_ahead(&self, range: &Range) -> Option<Hole> {
        let (id, begun) = (CellId::of(range)?, self.cells.live.read().begun.clone());
        Some(Hole::open(&self.cells, self.admit(&id, &begun, u64::MAX)?, id, range.rows).awaited())
    }

    /// Notes that a heavy key of a `shape` has been followed while it was computed, or else the `loss` at which that was given up.
    pub fn note_holes(&self, shape: ShapeId, loss: Option<u64>) {
        self.backoffs.note_dropped(hash_of(&(shape, HEAVY)), loss);
    }

    /// Whether a heavy key that is known to have this `cost` should not be followed, because such losses are still owed. It then
    /// counts against those.
    pub fn backs_off_heavy(&self, range: &Range, cost: u64) -> bool {
        CellId::of(range).map(|id| hash_of(&(id.shape(), HEAVY))).is_some_and(|hash| {
            let is_owed = (1..=self.backoffs.owed(hash)).contains(&cost);
            if is_owed {
                self.backoffs.pay(hash, cost);
            }
            is_owed
        })
    }

    /// What the misses of a `shape` have yet to cost before it is followed again.
    pub fn owed(&self, shape: ShapeId) -> u64 {
        self.backoffs.owed(hash_of(&shape))
    }

    /// Counts a miss whose upquery has had this `cost` against that. Says whether it is now paid.
    pub fn pay(&self, shape: ShapeId, cost: u64) -> bool {
        self.backoffs.pay(hash_of(&shape), cost.saturating_add(MISS_COST))
    }

    /// Notes that the owner of `range` has given it, and that a copy would be worth this `cost`.
    pub fn note_fetched(&self, range: &Range, cost: u64) {
        if let Some(id) = CellId::of(range) {
            self.backoffs.owe_at_first(hash_of(&id), (cost + MISS_COST + 1) as u32);
        }
    }

    /// Notes that a key has been computed in place, and says whether that has happened to it lately.
    pub fn has_come_again(&self, id: &CellId) -> bool {
        !self.backoffs.owe_at_first(hash_of(id), 1)
    }

    /// Notes that a key is no longer followed, with this `loss` unless its reads had paid for it.
    pub fn note_key_dropped(&self, id: &CellId, loss: Option<u64>) {
        self.backoffs.note_dropped(hash_of(id), loss);
    }

    /// Likewise for all the keys of a shape.
    pub fn note_shape_dropped(&self, shape: ShapeId, loss: Option<u64>) {
        self.backoffs.note_dropped(hash_of(&shape), loss);
    }
}

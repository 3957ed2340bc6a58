//! Decides which keys become cells. Any choice gives the same answers.
//!
//! A key of a table is always admitted. One of a materialization is, unless it or its shape has lately been followed in vain, and
//! must [back off](backoff). The first key of a shape must also have paid the operator's [toll].

mod backoff;
mod crew;
mod toll;

use std::sync::Arc;

use weir_log::Step;
use weir_plan::Range;

use self::backoff::Backoffs;
use self::crew::Crews;
use self::toll::Tolls;
use crate::cache::hash_of;
use crate::cells::{CellId, Cells, Followed, Hole};
use crate::keys::ShapeId;
use crate::limits::MISS_COST;
use crate::peers::Peers;
use crate::tuning::Tuning;

pub struct Admission {
    cells: Arc<Cells>,
    backoffs: Backoffs,
    pub tolls: Arc<Tolls>,
    pub crews: Crews,
    tuning: Tuning,
}

impl Admission {
    /// For some `cells`, whose cache has so many `bytes`.
    pub fn new(cells: Arc<Cells>, bytes: usize, peers: Peers, tuning: Tuning) -> Admission {
        let tolls = Arc::new(Tolls::new(bytes, tuning));
        let crews = Crews { cells: cells.clone(), tolls: tolls.clone(), peers, tuning };
        Admission { cells, backoffs: Backoffs::new(bytes), tolls, crews, tuning }
    }

    /// The shape of a cell that has been fetched at `step`, at some `cost`, if that is to be kept. The follower
    /// is then sure to look for it.
    pub fn admit(&self, id: &CellId, step: &Step, cost: u64) -> Option<Arc<Followed>> {
        let catalog = &step.state.catalog;
        let index = catalog.index(id.index).filter(|index| index.ready)?;
        let shape = id.shape();
        let known = self.cells.live.read().shape(shape);
        let price = cost.saturating_add(MISS_COST);
        let is_worth_it = || match known {
            Some(_) => self.backoffs.pay(hash_of(id), price),
            None => {
                self.tolls.pays_toll(id, step, if cost == 0 { 0 } else { price })
                    & self.pay(shape, cost)
            }
        };
        // No upquery could tell an answer when the rows of an index on disk change.
        (catalog.is_on_disk(index) || cost > self.tuning.max_light_cost() || is_worth_it())
            .then_some(())?;
        known.or_else(|| self.cells.live.write().add(shape))
    }

    /// Begins to gather the changes to the key of `range`, which is about to be computed. If that is to be before the hole's
    /// [start](Hole::start), the changes in between must be replayed.
    pub fn open_ahead(&self, range: &Range) -> Option<Hole> {
        let (id, begun) = (CellId::of(range)?, self.cells.live.read().begun.clone());
        Some(Hole::open(&self.cells, self.admit(&id, &begun, u64::MAX)?, id, range.rows).awaited())
    }

    /// What the misses of a `shape` have yet to cost before it is followed again.
    pub fn owed(&self, shape: ShapeId) -> u64 {
        self.backoffs.owed(hash_of(&shape))
    }

    /// Counts a miss whose upquery has had this `cost` against that. Says whether it is now paid.
    pub fn pay(&self, shape: ShapeId, cost: u64) -> bool {
        self.backoffs.pay(hash_of(&shape), cost.saturating_add(MISS_COST))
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

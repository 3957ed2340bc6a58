//! Decides which keys become cells. Any choice gives the same answers.
//!
//! A key of a table is always admitted, and so is one whose shape is followed already. The first key of another shape of a
//! materialization makes every write beneath it cost this worker something. It must have paid the operator's [toll], and
//! any debt from an earlier eviction.

mod crew;
mod toll;

use std::sync::Arc;

use weir_log::Step;
use weir_plan::Range;
use weir_types::TableId;

use self::crew::Crews;
use self::toll::Tolls;
use crate::cells::{CellId, Cells, Followed, Hole};
use crate::limits::MISS_COST;
use crate::peers::Peers;
use crate::tuning::Tuning;

pub struct Admission {
    cells: Arc<Cells>,
    pub tolls: Arc<Tolls>,
    pub crews: Crews,
    tuning: Tuning,
}

impl Admission {
    /// For some `cells`, whose cache has so many `bytes`.
    pub fn new(cells: Arc<Cells>, bytes: usize, peers: Peers, tuning: Tuning) -> Admission {
        let tolls = Arc::new(Tolls::new(bytes, tuning));
        let crews = Crews { cells: cells.clone(), tolls: tolls.clone(), peers, tuning };
        Admission { cells, tolls, crews, tuning }
    }

    /// The shape of a cell that has been fetched at `step`, at some `cost`, if that is to be kept. The follower
    /// is then sure to look for it.
    pub fn admit(&self, id: &CellId, step: &Step, cost: u64) -> Option<Arc<Followed>> {
        let catalog = &step.state.catalog;
        let index = catalog.index(id.index).filter(|index| index.ready)?;
        let shape = id.shape();
        let known = self.cells.live.read().shape(shape);
        let price = if cost == 0 { 0 } else { cost.saturating_add(MISS_COST) };
        let pays_toll =
            || cost > self.tuning.max_light_cost() || self.tolls.pays_toll(id, step, price);
        // No upquery could tell an answer when the rows of an index on disk change.
        let is_worth_it = || catalog.is_on_disk(index) || pays_toll() & self.pay(index.table, cost);
        known.or_else(|| {
            let max_saving = is_worth_it().then(|| self.crews.max_saving(id, step))?;
            self.cells.live.write().add(shape, max_saving)
        })
    }

    /// Begins to gather the changes to the key of `range`, which is about to be computed. If that is to be before the hole's
    /// [start](Hole::start), the changes in between must be replayed.
    pub fn open_ahead(&self, range: &Range) -> Option<Hole> {
        let (id, begun) = (CellId::of(range)?, self.cells.live.read().begun.clone());
        Some(Hole::open(&self.cells, self.admit(&id, &begun, u64::MAX)?, id, range.rows).awaited())
    }

    /// Counts the `cost` of an upquery of `table` against its debt. Says whether that is now paid.
    pub fn pay(&self, table: TableId, cost: u64) -> bool {
        if !self.cells.live.read().debts.contains_key(&table) {
            return true;
        }
        let debts = &mut self.cells.live.write().debts;
        let Some(debt) = debts.get_mut(&table) else { return true };
        *debt = debt.saturating_sub(cost);
        *debt == 0 && debts.remove(&table).is_some()
    }
}

//! Decides which keys of materializations become cells.

mod crew;
mod toll;

use std::sync::Arc;

use weir_log::Step;
use weir_plan::Range;
use weir_types::TableId;

pub use self::toll::Tolls;
use crate::cells::{CellId, Followed, Hole};
use crate::fill::Filler;
use crate::limits::MISS_COST;

impl Filler {
    /// The shape of a cell that has been fetched at `step`, at some `cost`, if that is to be kept. The follower
    /// is then sure to look for it.
    pub(crate) fn followed(&self, id: &CellId, step: &Step, cost: u64) -> Option<Arc<Followed>> {
        let catalog = &step.state.catalog;
        let index = catalog.index(id.index).filter(|index| index.ready)?;
        let shape = id.shape();
        let known = self.cells.live.read().shape(shape);
        let price = if cost == 0 { 0 } else { cost.saturating_add(MISS_COST) };
        let pays_toll = || cost > self.tuning.max_light_cost() || self.pays_toll(id, step, price);
        // No upquery could tell an answer when the rows of an index on disk change.
        let is_worth_it = || catalog.is_on_disk(index) || pays_toll() & self.pay(index.table, cost);
        known.or_else(|| {
            let max_saving = is_worth_it().then(|| self.max_saving(id, step))?;
            self.cells.live.write().add(shape, max_saving)
        })
    }

    /// Begins to gather the changes to the key of `range`, which is about to be computed. If that is to be before the hole's
    /// [start](Hole::start), it needs a [bridge](Hole::bridge).
    pub(crate) fn open_ahead(self: &Arc<Self>, range: &Range) -> Option<Hole> {
        let (id, begun) = (CellId::of(range)?, self.cells.live.read().begun.clone());
        Some(
            Hole::open(&self.cells, self.followed(&id, &begun, u64::MAX)?, id, range.rows)
                .awaited(),
        )
    }

    /// Counts the `cost` of an upquery of `table` against its debt. Says whether that is now paid.
    pub(crate) fn pay(&self, table: TableId, cost: u64) -> bool {
        if !self.cells.live.read().debts.contains_key(&table) {
            return true;
        }
        let debts = &mut self.cells.live.write().debts;
        let Some(debt) = debts.get_mut(&table) else { return true };
        *debt = debt.saturating_sub(cost);
        *debt == 0 && debts.remove(&table).is_some()
    }
}

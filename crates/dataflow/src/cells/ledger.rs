//! What the cells of each index take, and what following each materialization has cost lately, for people to watch.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use weir_types::{HashMap, IndexId, TableId};

use super::cell::{Cell, CellId};
use crate::cache::{Cache, Weigh};
use crate::limits::ENTRY_BYTES;

/// Rates cover this period so far, and the whole of the one before.
const PERIOD: Duration = Duration::from_secs(4);
/// A large cache is judged by a sample, since reads wait for a section's lock.
const MAX_CELLS_COUNTED: usize = 1 << 16;

/// The recent cost of following each materialization, in rows. It outlasts an operator, since a costly one is often evicted.
pub struct Ledger(Mutex<[Period; 2]>);

struct Period {
    began: Instant,
    costs: HashMap<TableId, u64>,
}

impl Period {
    fn new() -> Period {
        Period { began: Instant::now(), costs: HashMap::default() }
    }
}

impl Default for Ledger {
    fn default() -> Ledger {
        Ledger(Mutex::new([Period::new(), Period::new()]))
    }
}

impl Ledger {
    pub(crate) fn note(&self, table: TableId, cost: u64) {
        if cost > 0 {
            *self.0.lock()[1].costs.entry(table).or_default() += cost;
        }
    }

    /// Begins a new period if one is due. It is to be called about once a second.
    pub fn tick(&self) {
        let [previous, current] = &mut *self.0.lock();
        if current.began.elapsed() >= PERIOD {
            *previous = std::mem::replace(current, Period::new());
        }
    }

    /// The cost of each in a second.
    pub fn rates(&self) -> HashMap<TableId, f64> {
        let (periods, mut rates) = (self.0.lock(), HashMap::default());
        let seconds = periods[0].began.elapsed().max(PERIOD).as_secs_f64();
        for (&table, &cost) in periods.iter().flat_map(|it| &it.costs) {
            *rates.entry(table).or_default() += cost as f64 / seconds;
        }
        rates
    }
}

/// About how much memory the `cells` of each index take.
pub fn bytes_by_index(cells: &Cache<CellId, Cell>) -> HashMap<IndexId, u64> {
    let (most, mut all) = (MAX_CELLS_COUNTED / cells.sections().count(), HashMap::default());
    for section in cells.sections() {
        let weight = section.len().div_ceil(most);
        for (id, cell) in section.iter().take(section.len() / weight.max(1)) {
            let bytes = ENTRY_BYTES + id.heap_size() + cell.heap_size();
            *all.entry(id.index).or_default() += (weight * bytes) as u64;
        }
    }
    all
}

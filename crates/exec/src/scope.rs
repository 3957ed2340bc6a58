//! What a statement sees. A clone keeps seeing it, whatever the transaction does next.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use weir_plan::{Catalog, Index, Table};
use weir_types::{Error, Result, SqlState, TableId};

use crate::effects::{LastValues, Stock};
use crate::overlay::Overlay;
use crate::reads::Reads;
use crate::{Budget, Snapshot};

/// What all the statements of a transaction have in common.
pub(crate) struct Shared {
    pub snapshot: Arc<dyn Snapshot>,
    /// The snapshot's catalog.
    pub stored: Arc<Catalog>,
    pub budget: Budget,
    pub reads: Mutex<Reads>,
    pub stock: Mutex<Stock>,
    pub fuel_since_yield: AtomicU64,
}

#[derive(Clone)]
pub(crate) struct Scope {
    pub shared: Arc<Shared>,
    /// The snapshot's catalog, with the transaction's own changes.
    pub catalog: Arc<Catalog>,
    pub overlay: Arc<Overlay>,
    pub last_values: LastValues,
}

impl Scope {
    pub fn table(&self, id: TableId) -> Result<&Arc<Table>> {
        let gone = || Error::new(SqlState::UNDEFINED_TABLE, "the table has been dropped");
        self.catalog.table(id).ok_or_else(gone)
    }

    /// Whether the table is older than the transaction.
    pub fn is_stored(&self, table: TableId) -> bool {
        self.shared.stored.table(table).is_some()
    }

    /// Whether the snapshot's rows of `table` are all that there is to it.
    pub fn is_pristine(&self, table: &Table) -> bool {
        let stored = self.shared.stored.table(table.id);
        stored.is_some_and(|stored| stored.columns.len() == table.columns.len())
            && !self.overlay.touches(table.id)
    }

    /// Whether `index` is sure to find every row.
    pub fn is_complete(&self, index: &Index) -> bool {
        self.shared.stored.index(index.id).map_or(!self.is_stored(index.table), |index| index.ready)
    }
}

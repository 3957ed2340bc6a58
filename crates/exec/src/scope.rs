//! What a statement sees. A clone keeps seeing it, whatever the transaction does next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use parking_lot::Mutex;
use weir_plan::{Catalog, Found, Index, KeyRange, Lookup, Table};
use weir_types::{Error, IndexId, Key, PackedRow, Result, Row, SqlState, TableId, fuel};

use crate::calls::Calls;
use crate::effects::{LastValues, Stock};
use crate::limits::{MAX_PAGES, ROW_FUEL};
use crate::lock_calls::RecordedLocks;
use crate::overlay::{Overlay, fit};
use crate::reads::Reads;
use crate::step::Access;
use crate::subplans::Subplans;
use crate::{Budget, Snapshot};

/// What all the statements of a transaction have in common.
pub(crate) struct Shared {
    pub snapshot: Arc<dyn Snapshot>,
    /// The snapshot's catalog.
    pub stored: Arc<Catalog>,
    pub budget: Budget,
    /// Whether `reads` are wanted. They are not if no write can follow.
    pub records_reads: bool,
    pub reads: Arc<Mutex<Reads>>,
    pub stock: Arc<Mutex<Stock>>,
    /// Whether the stock has noted anything as taken. It spares most rows the lock.
    pub has_taken: Arc<AtomicBool>,
    pub fuel_since_yield: AtomicU64,
}

#[derive(Clone)]
pub(crate) struct Scope {
    pub shared: Arc<Shared>,
    /// The snapshot's catalog, with the transaction's own changes.
    pub catalog: Arc<Catalog>,
    pub overlay: Arc<Overlay>,
    pub last_values: LastValues,
    pub locks: Option<Arc<RecordedLocks>>,
    pub subplans: Option<Arc<Subplans>>,
    /// Absent where a row cannot wait.
    pub calls: Option<Arc<Calls>>,
    /// Whether this statement's reads count, in a transaction that records any.
    pub records_reads: bool,
}

impl Shared {
    pub fn new(
        snapshot: Arc<dyn Snapshot>,
        stored: Arc<Catalog>,
        budget: Budget,
        records_reads: bool,
    ) -> Shared {
        let (reads, (stock, has_taken, fuel_since_yield)) =
            (Arc::new(Reads::new(&budget).into()), Default::default());
        Shared {
            snapshot,
            stored,
            budget,
            records_reads,
            reads,
            stock,
            has_taken,
            fuel_since_yield,
        }
    }

    pub fn pager(&self, lookups: Vec<Lookup>) -> Pager {
        Pager {
            snapshot: self.snapshot.clone(),
            unread: lookups.into_iter().map(|lookup| (lookup, None)).collect(),
        }
    }
}

/// Reads every page of some lookups, without the transaction's writes. A lookup's pages come in order.
pub(crate) struct Pager {
    snapshot: Arc<dyn Snapshot>,
    unread: VecDeque<(Lookup, Option<Bytes>)>,
}

impl Pager {
    /// The rows and the unmerged groups of the next few pages. Fails if an expression has for any row.
    pub async fn next(&mut self) -> Result<Option<Found>> {
        let round = Vec::from_iter(self.unread.drain(..MAX_PAGES.min(self.unread.len())));
        if round.is_empty() {
            return Ok(None);
        }
        let mut all = Found::default();
        for (page, (lookup, _)) in self.snapshot.pages(round.clone()).await?.into_iter().zip(round)
        {
            if let Some((error, _)) = page.found.errors.into_iter().next() {
                return Err(error);
            }
            all.rows.extend(page.found.rows);
            all.groups.extend(page.found.groups);
            if page.resume.is_some() {
                self.unread.push_front((lookup, page.resume));
            }
        }
        self.snapshot.pause().await.map(|()| Some(all))
    }
}

impl Scope {
    /// One that has written nothing.
    pub fn new(shared: Shared) -> Scope {
        let (catalog, (overlay, last_values)) = (shared.stored.clone(), Default::default());
        Scope {
            shared: Arc::new(shared),
            catalog,
            overlay,
            last_values,
            locks: None,
            subplans: None,
            calls: None,
            records_reads: true,
        }
    }

    /// The same, but it reads `snapshot`, and records that in `reads`.
    pub fn reading(&self, snapshot: Arc<dyn Snapshot>, reads: Arc<Mutex<Reads>>) -> Scope {
        let ours = &*self.shared;
        let shared = Shared {
            snapshot,
            stored: ours.stored.clone(),
            budget: ours.budget.clone(),
            records_reads: ours.records_reads,
            reads,
            stock: ours.stock.clone(),
            has_taken: ours.has_taken.clone(),
            fuel_since_yield: 0.into(),
        };
        Scope { shared: Arc::new(shared), ..self.clone() }
    }

    /// Takes note that `key` is about to be read, and says whether the snapshot has its table at all.
    pub fn record_read(&self, access: &Access, key: &Key) -> bool {
        if !self.shared.records_reads {
            return true;
        }
        let Some(index) = self.shared.stored.index(access.index) else { return false };
        // What is read of a materialization is recorded by its upquery.
        if !self.records_reads || access.is_virtual {
            return true;
        }
        match key.is_empty() {
            true => self.shared.reads.lock().table(access.table),
            false => self.shared.reads.lock().keys(index, std::slice::from_ref(key)),
        }
        true
    }

    /// Whether a read of only some of a key's rows may be [recorded](Self::record_range) as such. The log
    /// orders rows by the published catalog, which the transaction's own changes may differ from.
    pub fn records_ranges(&self) -> bool {
        self.records_reads
            && self.shared.records_reads
            && Arc::ptr_eq(&self.catalog, &self.shared.stored)
    }

    /// Takes note of a read of the rows with `key` that are in `range`, which has grown from an `earlier` one.
    pub fn record_range(
        &self,
        access: &Access,
        key: &Key,
        range: KeyRange,
        earlier: Option<KeyRange>,
    ) {
        let index = self.shared.stored.index(access.index).expect("it was planned with this");
        if range.start < range.end && !access.is_virtual {
            self.shared.reads.lock().range(index, key, range, earlier);
        }
    }

    /// The transaction's own rows at `key`. An attempt fails if they are many.
    pub fn own_rows(&self, index: IndexId, key: &Key) -> Result<Vec<Row>> {
        let index = self.catalog.index(index).expect("it was planned with this");
        let copy = |row: &Row| fuel::foresee(2 * ROW_FUEL).map(|()| row.clone());
        self.overlay.rows(&self.catalog, index, key).map(copy).collect()
    }

    /// Whether the snapshot's `row` has been replaced or deleted.
    pub fn hides(&self, table: TableId, row: &[u8]) -> bool {
        let table = self.catalog.table(table).expect("it was planned with this");
        let value = |&c: &usize| {
            PackedRow::value_of(row, c).unwrap_or_else(|| table.columns[c].missing.clone())
        };
        let key = Key::of(self.catalog.primary_key(table).columns.iter().map(value));
        self.overlay.get(&(table.id, key)).is_some()
    }

    pub fn table(&self, id: TableId) -> Result<&Arc<Table>> {
        let gone = || Error::new(SqlState::UNDEFINED_TABLE, "the table has been dropped");
        self.catalog.table(id).ok_or_else(gone)
    }

    /// Gives one of the snapshot's rows the columns that `table` has in the transaction.
    pub fn fit(&self, row: &mut Row, table: &Table) {
        fit(row, self.shared.stored.table(table.id).map_or(table, Arc::as_ref), table);
    }

    /// Whether the table is older than the transaction.
    pub fn is_stored(&self, table: TableId) -> bool {
        Arc::ptr_eq(&self.catalog, &self.shared.stored) || self.shared.stored.table(table).is_some()
    }

    /// Whether the snapshot's rows of `table` are all that there is to it.
    pub fn is_pristine(&self, table: &Table) -> bool {
        let widths = |table: &Table| (table.published_width(), table.columns.len());
        self.shared.stored.table(table.id).is_some_and(|stored| widths(stored) == widths(table))
            && !self.overlay.touches(table.id)
    }

    /// Whether the transaction has written to `table`, or to one that it is derived from.
    pub fn has_written_beneath(&self, table: TableId) -> bool {
        !self.overlay.is_empty()
            && self.catalog.beneath(table).into_iter().any(|table| self.overlay.touches(table))
    }

    /// Whether `index` is sure to find every row.
    pub fn is_complete(&self, index: &Index) -> bool {
        self.shared.stored.index(index.id).map_or(!self.is_stored(index.table), |index| index.ready)
    }
}

//! A whole database in memory, for tests. It answers as the store does, only slowly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use weir_plan::{Catalog, Found, Lookup, Target};
use weir_types::{Change, Key, Result, Row, SequenceId, TableId};

use crate::overlay::fit;
use crate::{Budget, Page, Snapshot, Transaction};

const SHARDS: u16 = 4;
/// Small, so that tests meet the ends of pages.
const PAGE_ROWS: usize = 50;

/// The database at one position. A clone is a snapshot, and shares its sequences and counters.
#[derive(Clone, Default)]
pub struct MemorySnapshot {
    catalog: Arc<Catalog>,
    rows: Arc<BTreeMap<(TableId, Key), Row>>,
    shared: Arc<Counters>,
    /// Makes the rows of system tables, which are otherwise empty.
    pub system_rows: Option<SystemRows>,
}

type SystemRows = fn(TableId, &Catalog) -> Vec<Row>;

#[derive(Default)]
struct Counters {
    drawn: Mutex<BTreeMap<SequenceId, u64>>,
    random: AtomicU64,
    requests: AtomicUsize,
    rows_read: AtomicUsize,
}

impl MemorySnapshot {
    /// Its catalog.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Replaces the catalog. Every index holds every row at once.
    pub fn set_catalog(&mut self, catalog: Arc<Catalog>) {
        self.catalog = catalog;
    }

    /// A transaction on the present rows, with all the memory that it wants.
    pub fn begin(&self) -> Transaction {
        Transaction::new(Arc::new(self.clone()), self.catalog.clone(), Budget::new(usize::MAX))
    }

    /// Applies a transaction's changes, each of which must start from the row that is there.
    pub fn apply(&mut self, changes: &[Change]) {
        let rows = Arc::make_mut(&mut self.rows);
        for Change { table, before, after } in changes {
            let table = self.catalog.table(*table).expect("a change is to a table");
            let id = before.as_ref().or(after.as_ref()).expect("a change has a row");
            let id = (table.id, id.key(&self.catalog.primary_key(table).columns));
            let mut replaced = match after {
                Some(after) => rows.insert(id, after.unpack()),
                None => rows.remove(&id),
            };
            replaced.iter_mut().for_each(|row| fit(row, &table.columns));
            assert_eq!(replaced, before.as_ref().map(|row| row.unpack()), "a change is stale");
        }
    }

    /// The requests answered and the rows read for them, since this was last asked.
    pub fn take_cost(&self) -> (usize, usize) {
        let take = |counter: &AtomicUsize| counter.swap(0, Ordering::Relaxed);
        (take(&self.shared.requests), take(&self.shared.rows_read))
    }

    /// The answer for at most `limit` rows, from `resume` on.
    fn answer(&self, lookup: &Lookup, resume: &[u8], limit: usize) -> Page {
        let index = self.catalog.index(lookup.index).expect("a lookup is in an index");
        let table = self.catalog.table(index.table).expect("an index has a table");
        let mut entries = BTreeMap::new();
        let rows = self.rows.range((table.id, Key::EMPTY)..);
        for ((_, primary), row) in rows.take_while(|((id, _), _)| *id == table.id) {
            let mut row = row.clone();
            fit(&mut row, &table.columns);
            let mut key = row.key(&index.columns);
            key.extend(primary);
            let within = match &lookup.target {
                Target::Key(prefix) => key.as_bytes().starts_with(prefix.as_bytes()),
                Target::Shard(shard) => key.shard(SHARDS) == *shard,
            };
            if within && key.as_bytes() >= resume {
                entries.insert(key, row);
            }
        }
        self.shared.rows_read.fetch_add(entries.len().min(limit), Ordering::Relaxed);
        let mut collector = lookup.selection.collector();
        entries.values().take(limit).for_each(|row| _ = collector.push(row));
        let resume = entries.keys().nth(limit).map(|key| Bytes::copy_from_slice(key.as_bytes()));
        Page { found: collector.finish(), resume }
    }
}

#[async_trait]
impl Snapshot for MemorySnapshot {
    fn shard_count(&self) -> u16 {
        SHARDS
    }

    async fn lookup(&self, lookups: Vec<Lookup>) -> Result<Vec<Found>> {
        self.shared.requests.fetch_add(1, Ordering::Relaxed);
        Ok(lookups.iter().map(|lookup| self.answer(lookup, &[], usize::MAX).found).collect())
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.shared.requests.fetch_add(1, Ordering::Relaxed);
        let page = |(lookup, resume): (_, Option<_>)| {
            self.answer(&lookup, resume.as_ref().map_or(&[], Bytes::as_ref), PAGE_ROWS)
        };
        Ok(lookups.into_iter().map(page).collect())
    }

    async fn system_rows(&self, table: TableId, catalog: &Catalog) -> Result<Vec<Row>> {
        Ok(self.system_rows.map_or_else(Vec::new, |rows| rows(table, catalog)))
    }

    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<u64>> {
        let mut drawn = self.shared.drawn.lock();
        let next = drawn.entry(sequence).or_default();
        *next += count as u64;
        Ok((*next - count as u64..*next).collect())
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
        self.shared.random.fetch_add(GOLDEN_RATIO, Ordering::Relaxed)
    }
}

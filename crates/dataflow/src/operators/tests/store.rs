//! The model's database as a store, so that real upqueries can answer an operator's questions.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use weir_exec::{MemorySnapshot, Page, Snapshot};
use weir_plan::{Catalog, Lookup, Prefix, Range};
use weir_types::{Budget, Change, PackedRow, Result, TableId, Value};

use super::model::{Database, TABLES};
use crate::keys::Amended;
use crate::upquery::Upqueries;

/// So few that the model's small groups outgrow their heads.
const HEAD_ROWS: usize = 2;

struct ShortHeads(MemorySnapshot);

#[async_trait]
impl Snapshot for ShortHeads {
    fn shard_count(&self) -> u16 {
        self.0.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.0.window_time()
    }

    async fn ranges(&self, mut ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        ranges.iter_mut().for_each(|range| range.rows = range.rows.min(HEAD_ROWS));
        self.0.ranges(ranges).await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.0.pages(lookups).await
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn clock(&self) -> i64 {
        self.0.clock()
    }
}

impl Database {
    /// What an upquery finds for a `min` or a `max` of a group, unless an expression fails.
    pub fn extreme(
        &self,
        (upqueries, catalog): (&Arc<Upqueries>, &Arc<Catalog>),
        (table, nth, key): (TableId, usize, &Amended),
    ) -> Option<Value> {
        let mut store = MemorySnapshot::default();
        store.set_catalog(catalog.clone());
        store.materializations = Some(upqueries.clone());
        store.move_windows(self.window_time);
        for (table, ..) in TABLES {
            let insertion =
                |row: &_| Change { table, before: None, after: Some(PackedRow::pack(row)) };
            store.apply(&Vec::from_iter(self.tables[&table].values().map(|row| insertion(row))));
        }
        let (store, budget) = (ShortHeads(store), Budget::new(usize::MAX));
        let upquerier = upqueries.over(catalog, &store, &budget);
        let found = upquerier.extremes(table, nth, &[key], None).now_or_never();
        Some(found.expect("nothing waits").unwrap().remove(0).done()?.0)
    }
}

//! What a query holds is on a lease whenever it waits: for its turn, or for its reader.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use weir_exec::{Budget, MemorySnapshot, Page, RowStream, Snapshot, Transaction};
use weir_expr::Context;
use weir_plan::{Catalog, Lookup, Prefix, Range};
use weir_sql::Statement;
use weir_types::{Result, Row, SequenceId};

use crate::blocking::block_on;
use crate::database::{Database, bind};

/// What a query may hold on no lease, in all.
const FREE_BYTES: usize = 32 << 10;

fn start(
    sql: &str,
    snapshot: Arc<dyn Snapshot>,
    catalog: &Arc<Catalog>,
    budget: &Budget,
) -> RowStream {
    let Statement::Query { query, .. } = bind(sql, catalog).unwrap() else { unreachable!() };
    let transaction = Transaction::new(snapshot, catalog.clone(), budget.clone());
    block_on(transaction.query(&query, &Context::default())).unwrap()
}

#[test]
fn a_batch_is_counted_while_its_reader_has_it_and_is_short_if_there_is_no_room() {
    let Database { snapshot, .. } = Database::after("CREATE TABLE t (id int PRIMARY KEY)");
    let sql = "SELECT repeat('x', 1000) || n FROM generate_series(1, 3000) n";
    for others_bytes in [0, 8 << 20] {
        let budget = Budget::new(8 << 20);
        let _others = budget.charge(others_bytes).unwrap();
        let mut batches = start(sql, Arc::new(snapshot.clone()), snapshot.catalog(), &budget);
        let mut rows = 0;
        while let Some(batch) = block_on(batches.try_next()).unwrap() {
            let bytes = batch.iter().map(Row::heap_size).sum::<usize>();
            assert!(bytes <= budget.leased() - others_bytes + FREE_BYTES, "{bytes}");
            rows += batch.len();
        }
        assert_eq!(rows, 3000);
    }
}

/// Checks at each pause that the pages which have just come are on a lease.
struct Watched {
    snapshot: MemorySnapshot,
    budget: Budget,
    arrived_bytes: AtomicUsize,
    checks: AtomicUsize,
}

#[async_trait]
impl Snapshot for Watched {
    fn shard_count(&self) -> u16 {
        self.snapshot.shard_count()
    }

    fn window_time(&self) -> i64 {
        0
    }

    async fn ranges(&self, mut ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        // A row at a time, so that most slices end with a request.
        ranges.iter_mut().for_each(|range| range.rows = 1);
        let prefixes = self.snapshot.ranges(ranges).await?;
        self.arrived_bytes.store(prefixes.iter().map(|it| it.rows.heap_size()).sum(), Relaxed);
        Ok(prefixes)
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.snapshot.pages(lookups).await
    }

    async fn pause(&self) -> Result<()> {
        let bytes = self.arrived_bytes.swap(0, Relaxed);
        assert!(bytes <= self.budget.leased() + FREE_BYTES, "{bytes}");
        self.checks.fetch_add(usize::from(bytes > FREE_BYTES), Relaxed);
        Ok(())
    }

    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<Option<i64>>> {
        self.snapshot.draw(sequence, count).await
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        self.snapshot.random()
    }
}

#[test]
fn pages_are_counted_while_their_query_waits_for_its_turn() {
    let Database { snapshot, .. } = Database::after(
        "CREATE TABLE t (k int, id int, body text, PRIMARY KEY (k, id));
         INSERT INTO t SELECT 0, n, repeat('x', n % 3 / 2 * 100000) FROM generate_series(1, 2000) n",
    );
    let (catalog, budget) = (snapshot.catalog().clone(), Budget::new(usize::MAX));
    let [arrived_bytes, checks] = Default::default();
    let watched = Arc::new(Watched { snapshot, budget: budget.clone(), arrived_bytes, checks });
    let batches =
        start("SELECT body FROM t WHERE k = 0 ORDER BY id", watched.clone(), &catalog, &budget);
    assert_eq!(block_on(batches.try_concat()).unwrap().len(), 2000);
    assert!(watched.checks.load(Relaxed) > 0);
}

#[test]
fn an_operand_that_each_level_repeats_is_paid_for_before_it_outgrows_the_memory() {
    let check = Vec::from_iter((0..50).map(|nth| format!("VALUE <> '{nth}'"))).join(" AND ");
    let Database { snapshot, .. } = Database::after(&format!(
        "CREATE TABLE t (v text, day date, at timestamp); CREATE DOMAIN d AS text CHECK ({check})"
    ));
    let casts = format!("v{}", "::d::text".repeat(12));
    let calls = format!("{}day{}", "nullif(".repeat(21), ", at)".repeat(21));
    let keyed = format!("{casts} FROM t GROUP BY ROLLUP (v)");
    for value in [casts + " FROM t", calls + " FROM t", keyed] {
        let used = allocation_counter::measure(|| {
            let error = bind(&format!("SELECT {value}"), snapshot.catalog()).err();
            assert_eq!(error.map(|it| it.code), Some(weir_types::SqlState::STATEMENT_TOO_COMPLEX));
        });
        assert!(used.bytes_max < 128 << 20, "{value} took {} bytes", used.bytes_max);
    }
}

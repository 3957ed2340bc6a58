//! Samples of tables, which a query that joins whole tables takes before it chooses how.
//!
//! Rows are dealt to shards by a hash, so one shard is a fair sample, and its count gives the table's. Nothing is kept, so
//! nothing goes stale. A sample only ever chooses among right plans: it is no read of a transaction's, and a test that
//! fails on it is taken not to hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use weir_expr::{Context, Expr};
use weir_plan::{Lookup, Reduce, Selection, Table, Target};
use weir_types::{
    HashMap, Key, Lease, PackedRow, PackedRows, Result, ShardId, TableId, Value, fuel,
};

use crate::limits::{
    CHEAP_FUEL, FEW_VALUES, LEAST_SAMPLED_ROWS, MAX_COUNTED_PAGES, MAX_SAMPLE_ROWS,
    MAX_SAMPLED_SHARDS, MAX_SAMPLED_TABLES, SAMPLED_PAGE_BYTES,
};
use crate::scope::Scope;
use crate::step::Step;

pub(crate) type Samples = BTreeMap<TableId, Sample>;

pub(crate) struct Sample {
    table: Arc<Table>,
    rows: PackedRows,
    /// About how many rows the table has.
    pub total: f64,
    /// Whether its rows are all from the start of the table, and so perhaps the oldest.
    is_of_start: bool,
    /// What has been worked out: the share of rows that pass some tests, and how many values a column has.
    shares: Mutex<HashMap<Vec<Expr>, f64>>,
    values: Mutex<BTreeMap<usize, f64>>,
    _memory: Lease,
}

/// A table that is too long to count is taken to have this many times the rows that were.
const UNCOUNTED_FACTOR: f64 = 16.0;
/// The share of rows that pass tests which cannot be tried. It is also the least for a range, unless the sample is fair.
const UNKNOWN_SHARE: f64 = 0.1;

impl Sample {
    /// The share of the table's rows that pass all `tests`.
    pub fn share(&self, tests: &[Expr]) -> f64 {
        let mut shares = self.shares.lock();
        match shares.get(tests) {
            _ if tests.is_empty() || self.rows.is_empty() => 1.0,
            Some(&known) => known,
            None => *shares.entry(tests.to_vec()).or_insert(self.try_tests(tests)),
        }
    }

    fn try_tests(&self, tests: &[Expr]) -> f64 {
        let is_open = |node: &Expr| matches!(node, Expr::Param(_) | Expr::Now);
        let (open, closed): (Vec<_>, Vec<_>) =
            tests.iter().partition(|test| test.is_volatile() || test.contains(&is_open));
        let columns = closed.iter().flat_map(|test| test.columns()).sorted().dedup().collect_vec();
        let mut row = vec![Value::Null; self.table.columns.len()];
        let passes = |packed: &&[u8]| {
            columns.iter().for_each(|&column| row[column] = self.value(packed, column));
            let holds = |test: &&Expr| test.holds(&row, &Context::default()) == Ok(true);
            fuel::within(CHEAP_FUEL, || closed.iter().all(holds)) != Some(false)
        };
        // Few rows may well have missed what one in twice as many has.
        let passed = (self.rows.iter().filter(passes).count() as f64).max(0.5);
        let is_doubtful = self.is_of_start && closed.iter().all(|it| it.as_equality().is_none());
        let share =
            (passed / self.rows.len() as f64).max(if is_doubtful { UNKNOWN_SHARE } else { 0.0 });
        share * if open.is_empty() { 1.0 } else { UNKNOWN_SHARE }
    }

    /// How many values `column` has, by the numbers that the sample has once and twice (Chao, 1984).
    pub fn values(&self, column: usize) -> f64 {
        *self.values.lock().entry(column).or_insert_with(|| {
            let counts = self.rows.iter().map(|row| Key::of([self.value(row, column)])).counts();
            let [once, twice] =
                [1, 2].map(|n| counts.values().filter(|&&it| it == n).count() as f64);
            let unseen = once * (once - 1.0) / (2.0 * (twice + 1.0));
            (counts.len() as f64 + unseen).min(self.total).max(1.0)
        })
    }

    /// Whether `column` has so few values that each is in over so many `rows`, and in a good share of all.
    pub fn has_few_values(&self, column: usize, rows: f64) -> bool {
        self.values(column) <= FEW_VALUES.min(self.total / rows)
    }

    fn value(&self, row: &[u8], column: usize) -> Value {
        PackedRow::value_of(row, column)
            .unwrap_or_else(|| self.table.columns[column].missing.clone())
    }

    /// The bytes of a usual row.
    pub fn row_bytes(&self) -> f64 {
        self.rows.heap_size() as f64 / self.rows.len().max(1) as f64
    }
}

fn lookup(table: &Table, shard: u16, reduce: Reduce) -> Lookup {
    let project = Some((0..table.columns.len()).map(Expr::Column).collect());
    let selection = Arc::new(Selection { filter: None, project, reduce });
    Lookup { index: table.primary, target: Target::Shard(ShardId(shard)), selection }
}

impl Scope {
    /// A sample of each table that `step` reads, unless all are so small that any plan will do, or there is no memory to spare.
    pub(crate) async fn sample(&self, step: &Step) -> Result<Option<Samples>> {
        let is_as_stored = |table: &&Arc<Table>| {
            table.derivation.is_none()
                && self.shared.stored.table(table.id) == Some(table)
                && self.is_stored(table.id)
        };
        let read = step.accesses().into_iter().map(|access| access.table).unique();
        let tables =
            read.map(|id| self.catalog.table(id).filter(is_as_stored)).collect::<Option<Vec<_>>>();
        let Some(tables) = tables.filter(|it| it.len() <= MAX_SAMPLED_TABLES) else {
            return Ok(None);
        };
        let (budget, room) = (&self.shared.budget, 2 * SAMPLED_PAGE_BYTES * tables.len());
        let Some(Ok(_pages)) = (budget.available() > 4 * room).then(|| budget.charge(room)) else {
            return Ok(None);
        };
        let firsts = tables.iter().map(|table| (lookup(table, 0, Reduce::Packed), None));
        let firsts = self.shared.snapshot.pages(firsts.collect()).await?;
        if firsts.iter().all(|page| page.scanned < LEAST_SAMPLED_ROWS) {
            return Ok(None);
        }
        let samples = tables.iter().zip(firsts).map(|(table, first)| self.complete(table, first));
        let samples = futures::future::try_join_all(samples).await?;
        Ok(Some(samples.into_iter().map(|sample| (sample.table.id, sample)).collect()))
    }

    /// The sample that starts with the `first` page of a shard. If that has few rows it takes more shards, and if it is not
    /// the last it counts the others.
    async fn complete(&self, table: &Arc<Table>, first: crate::Page) -> Result<Sample> {
        let (snapshot, mut pages) = (&self.shared.snapshot, first.found.packed);
        let (mut shards, mut counted, mut resume) = (1, first.scanned, first.resume);
        let (is_of_start, bytes) =
            (resume.is_some(), pages.iter().map(PackedRows::heap_size).sum::<usize>());
        if !is_of_start && counted < MAX_SAMPLE_ROWS as u64 / 2 {
            let wanted =
                (MAX_SAMPLE_ROWS / counted.max(1) as usize).min(SAMPLED_PAGE_BYTES / (1 + bytes));
            shards = (wanted.clamp(1, MAX_SAMPLED_SHARDS) as u16).min(snapshot.shard_count());
            let others = (1..shards).map(|shard| (lookup(table, shard, Reduce::Packed), None));
            for page in snapshot.pages(others.collect()).await? {
                counted += page.scanned;
                pages.extend(page.found.packed);
            }
        }
        let count =
            lookup(table, 0, Reduce::Aggregate { group: Vec::new(), aggregates: Vec::new() });
        for _ in 0..MAX_COUNTED_PAGES {
            let Some(from) = resume.take() else { break };
            let page = snapshot.pages(vec![(count.clone(), Some(from))]).await?.swap_remove(0);
            (counted, resume) = (counted + page.scanned, page.resume);
        }
        let total =
            (counted as f64).max(1.0) * f64::from(snapshot.shard_count()) / f64::from(shards);
        let total = total * if resume.is_some() { UNCOUNTED_FACTOR } else { 1.0 };

        let all = || pages.iter().flat_map(PackedRows::iter);
        let seen: usize = pages.iter().map(PackedRows::len).sum();
        // The rows that share the column which chooses their shard are together, so they are no fair sample of its values.
        let leading = self.shared.stored.primary_key(table).columns[0];
        let runs = all().map(|row| PackedRow::value_of(row, leading)).dedup().count();
        let values =
            BTreeMap::from([(leading, (total * runs as f64 / seen.max(1) as f64).max(1.0))]);
        let rows = PackedRows::from_iter(all().step_by(seen.div_ceil(MAX_SAMPLE_ROWS).max(1)));
        let _memory = self.shared.budget.charge(rows.heap_size())?;
        let (table, shares, values) = (table.clone(), Mutex::default(), values.into());
        Ok(Sample { table, rows, total, is_of_start, shares, values, _memory })
    }
}

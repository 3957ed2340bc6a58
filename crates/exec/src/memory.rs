//! A whole database in memory, for tests. It answers as the store does, only slowly.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use weir_plan::{Catalog, Lent, Lookup, Prefix, Range, RowOrder, Target};
use weir_types::{Change, IndexId, Key, PackedRow, Result, Row, SequenceId, TableId};

use crate::{Budget, Materializations, Page, Snapshot, Sources, Transaction};

const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
const SHARDS: u16 = 4;
/// Small, so that tests meet the ends of pages.
const PAGE_ROWS: usize = 50;

/// The database at one position. A clone is a snapshot, and shares its sequences and counters.
#[derive(Clone, Default)]
pub struct MemorySnapshot {
    catalog: Arc<Catalog>,
    rows: Arc<BTreeMap<(TableId, Key), Row>>,
    /// The rows of each index that has been read since its table last changed.
    sorted: Arc<Mutex<BTreeMap<IndexId, Result<Arc<Entries>>>>>,
    /// The keys of materializations that have been computed in full since anything changed.
    kept: Arc<Mutex<Heads>>,
    shared: Arc<Counters>,
    window_time: i64,
    /// Makes the rows of system tables, which are otherwise empty.
    pub system_rows: Option<SystemRows>,
    /// Whether it takes every liberty that a worker may: any head may be at hand, and any number of rows may come.
    pub is_fickle: bool,
    /// Computes its materializations.
    pub materializations: Option<Arc<dyn Materializations>>,
}

/// Packed rows, by their sort keys.
type Entries = BTreeMap<Key, PackedRow>;

/// By index, key and whether they are reversed.
type Heads = BTreeMap<(IndexId, Key, bool), Prefix>;

type SystemRows = fn(&weir_plan::SystemRead, &Catalog) -> Vec<Row>;

#[derive(Default)]
struct Counters {
    drawn: Mutex<BTreeMap<SequenceId, weir_plan::SequenceState>>,
    random: AtomicU64,
    whims: AtomicU64,
    requests: AtomicUsize,
    rows_read: AtomicUsize,
    upqueries: std::sync::OnceLock<Arc<Counters>>,
}

impl MemorySnapshot {
    /// Its catalog.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Replaces the catalog. Every index holds every row at once.
    pub fn set_catalog(&mut self, catalog: Arc<Catalog>) {
        if !Arc::ptr_eq(&self.catalog, &catalog) {
            (self.catalog, (self.sorted, self.kept)) = (catalog, Default::default());
        }
    }

    /// Sets the state of a sequence.
    pub fn restart(&self, sequence: SequenceId, state: weir_plan::SequenceState) {
        self.shared.drawn.lock().insert(sequence, state);
    }

    /// A transaction on the present rows, with all the memory that it wants.
    pub fn begin(&self) -> Transaction {
        Transaction::new(Arc::new(self.clone()), self.catalog.clone(), Budget::new(usize::MAX))
    }

    /// Applies a transaction's changes, each of which must start from the row that is there.
    pub fn apply(&mut self, changes: &[Change]) {
        let (changed, mut sorted) =
            (BTreeSet::from_iter(changes.iter().map(|c| c.table)), self.sorted.lock().clone());
        sorted.retain(|&id, _| {
            self.catalog
                .index(id)
                .is_some_and(|i| changed.is_disjoint(&self.catalog.beneath(i.table)))
        });
        (self.sorted, self.kept) = (Arc::new(sorted.into()), Arc::default());
        let rows = Arc::make_mut(&mut self.rows);
        for Change { table, before, after } in changes {
            let table = self.catalog.table(*table).expect("a change is to a table");
            let id = before.as_ref().or(after.as_ref()).expect("a change has a row");
            let id = (table.id, id.key(&self.catalog.primary_key(table).columns));
            let replaced = match after {
                Some(after) => rows.insert(id, after.unpack()),
                None => rows.remove(&id),
            };
            let unpack = |row: &PackedRow| table.unpack(row.as_bytes());
            let replaced = replaced.map(|row| unpack(&PackedRow::pack(&row)));
            assert_eq!(replaced, before.as_ref().map(unpack), "a change is stale");
        }
    }

    /// The requests answered and the rows read for them, since this was last asked.
    pub fn take_cost(&self) -> (usize, usize) {
        let take = |counter: &AtomicUsize| counter.swap(0, Ordering::Relaxed);
        (take(&self.shared.requests), take(&self.shared.rows_read))
    }

    /// Those of a computed index are unfit if an expression fails for any row.
    fn entries(&self, index: IndexId) -> Result<Arc<Entries>> {
        self.sorted.lock().entry(index).or_insert_with(|| self.sort(index).map(Arc::new)).clone()
    }

    fn sort(&self, index: IndexId) -> Result<Entries> {
        let index = self.catalog.index(index).expect("a read is of an index");
        let (order, projected) =
            (RowOrder::of(index, &self.catalog), self.catalog.projected(index));
        let table = projected.map_or(index.table, |(source, _)| source.id);
        let rows = self.rows.range((table, Key::EMPTY)..).take_while(|((id, _), _)| *id == table);
        let rows = rows.map(|(_, row)| PackedRow::pack(row)).filter_map(|row| match projected {
            None => {
                let value = |column| order.value(row.as_bytes(), column);
                index.sieve().is_none_or(|sieve| sieve.passes(value)).then_some(Ok(row))
            }
            Some((source, join)) => {
                let row = join.project(&source.unpack(row.as_bytes())).transpose()?;
                Some(row.map(|row| PackedRow::pack(&row)).map_err(|_| weir_plan::unfit()))
            }
        });
        rows.map(|row| row.map(|row| (order.key(row.as_bytes()), row))).collect()
    }

    /// The first of some `rows` that `range` has, as many as a store would give. It has others unless it `is_complete`.
    fn first_of(&self, rows: Vec<&[u8]>, is_complete: bool, range: &Range) -> Prefix {
        let wanted = match self.whim(2) {
            0 => range.rows,
            _ => 1 + self.whim(2 * range.rows.min(PAGE_ROWS)),
        };
        let count = rows.len().min(wanted).min(PAGE_ROWS);
        self.shared.rows_read.fetch_add(count, Ordering::Relaxed);
        Prefix {
            rows: rows[..count].iter().copied().collect(),
            is_complete: is_complete && count == rows.len(),
        }
    }

    /// One of so many choices. It is always the first, unless the snapshot [is fickle](Self::is_fickle).
    fn whim(&self, choices: usize) -> usize {
        if !self.is_fickle {
            return 0;
        }
        let nth = self.shared.whims.fetch_add(1, Ordering::Relaxed);
        (nth.wrapping_mul(GOLDEN_RATIO).swap_bytes() % choices.max(1) as u64) as usize
    }

    /// The same rows, for an upquery, whose cost is counted apart.
    fn for_upquery(&self) -> MemorySnapshot {
        let counters = self.shared.upqueries.get_or_init(Arc::default);
        MemorySnapshot { shared: counters.clone(), ..self.clone() }
    }

    /// The requests answered and the rows read for upqueries since this was last asked, which
    /// [`take_cost`](Self::take_cost) leaves out. That takes every key of a materialization to be kept.
    pub fn take_upquery_cost(&self) -> (usize, usize) {
        self.for_upquery().take_cost()
    }

    /// One page of the answer, from `resume` on.
    fn page(&self, lookup: &Lookup, resume: &[u8]) -> Result<Page> {
        let index = self.catalog.index(lookup.index).expect("a read is of an index");
        let missing = RowOrder::of(index, &self.catalog).missing;
        let entries = self.entries(lookup.index)?;
        let entries = match &lookup.target {
            Target::Key(prefix) => entries.range(prefix.clone()..prefix.clone().past()),
            _ => entries.range::<Key, _>(..),
        };
        let mut entries = entries.filter(|(key, _)| {
            key.as_bytes() >= resume
                && match &lookup.target {
                    Target::Key(prefix) => key.as_bytes().starts_with(prefix.as_bytes()),
                    other => key.shard(SHARDS) == other.shard(SHARDS),
                }
        });
        let mut collector = lookup.selection.collector();
        let mut scanned = 0;
        for (_, row) in entries.by_ref().take(PAGE_ROWS) {
            scanned += 1;
            self.shared.rows_read.fetch_add(1, Ordering::Relaxed);
            collector.push_packed(row.as_bytes(), &missing);
        }
        let resume = entries.next().map(|(key, _)| Bytes::copy_from_slice(key.as_bytes()));
        Ok(Page { found: collector.finish(), resume, scanned })
    }

    fn prefix(&self, range: &Range) -> Result<Prefix> {
        let ((start, end), entries) = (range.span(), self.entries(range.index)?);
        let rows = entries.range(start.clone()..end.max(start)).map(|(_, row)| row.as_bytes());
        Ok(self.first_of(
            if range.reverse { rows.rev().collect() } else { rows.collect() },
            true,
            range,
        ))
    }

    fn is_computed(&self, index: IndexId) -> bool {
        self.catalog.index(index).is_some_and(|index| !self.catalog.is_on_disk(index))
    }

    /// Moves the window time.
    pub fn move_windows(&mut self, to: i64) {
        (self.window_time, self.kept) = (to, Arc::default());
    }
}

#[async_trait]
impl Snapshot for MemorySnapshot {
    fn shard_count(&self) -> u16 {
        SHARDS
    }

    fn window_time(&self) -> i64 {
        self.window_time
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        range.bounds.is_none().then_some(())?;
        if !self.is_computed(range.index) && self.whim(4) > 0 {
            return self.prefix(range).ok();
        }
        let all = self.kept.lock().get(&(range.index, range.key.clone(), range.reverse))?.clone();
        Some(self.first_of(all.rows.iter().collect(), true, range))
    }

    fn lend(&self, heads: weir_plan::Heads, take: &mut dyn FnMut(usize, Lent)) {
        for nth in 0..heads.keys.len() {
            let rows = [heads.rows, heads.first_rows][self.whim(2)];
            self.at_hand(&Range { rows, ..heads.range(nth) })
                .inspect(|head| take(nth, head.lent()));
        }
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        self.shared.requests.fetch_add(1, Ordering::Relaxed);
        let (snapshot, budget) = (&self.for_upquery(), &Budget::new(usize::MAX));
        let sources = Sources { catalog: &self.catalog, snapshot, budget };
        let on_disk = |ranges: Vec<Range>| async move {
            ranges.iter().map(|range| self.prefix(range)).collect()
        };
        let prefixes = sources.ranges(ranges.clone(), on_disk).await?;
        let kept = |(range, prefix): (&Range, Prefix)| match self.is_computed(range.index) {
            true => {
                if prefix.is_complete && range.bounds.is_none() {
                    self.kept
                        .lock()
                        .insert((range.index, range.key.clone(), range.reverse), prefix.clone());
                }
                self.first_of(prefix.rows.iter().collect(), prefix.is_complete, range)
            }
            false => prefix,
        };
        Ok(ranges.iter().zip(prefixes).map(kept).collect())
    }

    fn materializations(&self) -> Option<&dyn Materializations> {
        self.materializations.as_deref()
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.shared.requests.fetch_add(1, Ordering::Relaxed);
        let sources =
            Sources { catalog: &self.catalog, snapshot: self, budget: &Budget::new(usize::MAX) };
        let page = |(lookup, resume): &(Lookup, Option<Bytes>)| {
            self.page(lookup, resume.as_deref().unwrap_or_default())
        };
        sources.pages(lookups, |lookups| async move { lookups.iter().map(page).collect() }).await
    }

    async fn system_rows(
        &self,
        table: &weir_plan::SystemRead,
        catalog: &Catalog,
    ) -> Result<Vec<Row>> {
        Ok(self.system_rows.map_or_else(Vec::new, |rows| rows(table, catalog)))
    }

    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<Option<i64>>> {
        let mut drawn = self.shared.drawn.lock();
        let sequence = self.catalog.sequence(sequence).expect("it is older than the transaction");
        let state = drawn.entry(sequence.id).or_insert(sequence.first_state());
        let before = std::mem::replace(state, sequence.advanced(*state, count as u64));
        Ok((0..count as u64).map(|nth| sequence.value(before, nth)).collect())
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        self.shared.random.fetch_add(GOLDEN_RATIO, Ordering::Relaxed)
    }
}

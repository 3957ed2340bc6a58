//! How a statement reads materializations, whose rows are in no store.
//!
//! To the cursors a materialization is a table. Its snapshot has the dataflow compute what they ask for. A transaction
//! that has written, or that records its reads, puts [itself](Uncommitted) between the two.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use weir_expr::Expr;
use weir_plan::{Catalog, Lookup, Prefix, Range, SystemRead};
use weir_types::{
    Budget, Change, Error, IndexId, Key, Lease, Result, Row, SequenceId, SqlState, TableId,
};

use crate::cursor::Evaluation;
use crate::limits::MAX_HELD_BACK_BYTES;
use crate::planner::Compiled;
use crate::scope::{Scope, Shared};
use crate::step::Step;
use crate::{Page, Snapshot};

/// Computes the rows of materializations.
#[async_trait]
pub trait Materializations: Send + Sync {
    /// As [`Snapshot::ranges`]. If there is a `transaction`, they are as it sees them, and its reads are recorded.
    async fn ranges(
        &self,
        sources: Sources<'_>,
        ranges: Vec<Range>,
        transaction: Option<&Uncommitted>,
    ) -> Result<Vec<Prefix>>;

    /// As [`Snapshot::pages`], for lookups of whole shards, or of the empty key. That gives all rows if they are few. Otherwise its
    /// page is empty and has a place to resume, which means that each shard is to be asked.
    async fn pages(
        &self,
        sources: Sources<'_>,
        lookups: Vec<(Lookup, Option<Bytes>)>,
    ) -> Result<Vec<Page>>;
}

/// What materializations are computed from.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    /// The snapshot's catalog.
    pub catalog: &'a Arc<Catalog>,
    /// The tables, and any keys of materializations that are kept.
    pub snapshot: &'a dyn Snapshot,
    /// For the rows that are held meanwhile.
    pub budget: &'a Budget,
}

impl<'a> Sources<'a> {
    fn is_computed(self, index: IndexId) -> bool {
        self.catalog.index(index).is_some_and(|index| !self.catalog.is_on_disk(index))
    }

    fn materializations(self) -> Result<&'a dyn Materializations> {
        self.snapshot.materializations().ok_or_else(|| Error::unsupported("a view in this place"))
    }

    /// Answers `ranges` for the snapshot, which has only to read those that are `on_disk`.
    pub async fn ranges<F: Future<Output = Result<Vec<Prefix>>>>(
        self,
        ranges: Vec<Range>,
        on_disk: impl FnOnce(Vec<Range>) -> F,
    ) -> Result<Vec<Prefix>> {
        let compute =
            |ranges| async move { self.materializations()?.ranges(self, ranges, None).await };
        in_two_parts(ranges, |range| self.is_computed(range.index), compute, on_disk).await
    }

    /// Likewise for pages.
    pub async fn pages<F: Future<Output = Result<Vec<Page>>>>(
        self,
        lookups: Vec<(Lookup, Option<Bytes>)>,
        on_disk: impl FnOnce(Vec<(Lookup, Option<Bytes>)>) -> F,
    ) -> Result<Vec<Page>> {
        let compute = |lookups| async move { self.materializations()?.pages(self, lookups).await };
        in_two_parts(lookups, |(lookup, _)| self.is_computed(lookup.index), compute, on_disk).await
    }
}

/// Has one function answer the `questions` that `is_first` picks, and meanwhile another the rest.
async fn in_two_parts<Q, A, F, G>(
    questions: Vec<Q>,
    is_first: impl Fn(&Q) -> bool,
    first: impl FnOnce(Vec<Q>) -> F,
    second: impl FnOnce(Vec<Q>) -> G,
) -> Result<Vec<A>>
where
    F: Future<Output = Result<Vec<A>>>,
    G: Future<Output = Result<Vec<A>>>,
{
    if !questions.iter().any(&is_first) {
        return second(questions).await;
    }
    let picks = Vec::from_iter(questions.iter().map(&is_first));
    let (ours, theirs): (Vec<_>, Vec<_>) = questions.into_iter().partition(is_first);
    if theirs.is_empty() {
        return first(ours).await;
    }
    let (ours, theirs) = Box::pin(futures::future::try_join(first(ours), second(theirs))).await?;
    let (mut ours, mut theirs) = (ours.into_iter(), theirs.into_iter());
    Ok(picks.into_iter().filter_map(|it| if it { ours.next() } else { theirs.next() }).collect())
}

/// A transaction, as its upqueries see it: what it has written, and where its reads are recorded.
pub struct Uncommitted(Scope);

impl Uncommitted {
    /// Whether it has written to `table`, or to one that `table` is derived from.
    pub fn has_written_beneath(&self, table: TableId) -> bool {
        self.0.has_written_beneath(table)
    }

    /// Whether its reads are recorded.
    pub fn records_reads(&self) -> bool {
        self.0.records_any()
    }

    /// About how many rows it has written.
    pub fn rows_written(&self) -> usize {
        self.0.overlay.len()
    }

    /// Whether it has written the row with this primary key.
    pub fn has_written_row(&self, table: TableId, key: Key) -> bool {
        self.0.overlay.get(&(table, key)).is_some()
    }

    /// Its own rows at `key`.
    pub fn rows(&self, index: IndexId, key: &Key) -> Result<Vec<Row>> {
        self.0.own_rows(index, key)
    }

    /// Its net changes to the tables that `table` is derived from.
    pub fn changes_beneath(&self, table: TableId) -> Vec<Change> {
        let (beneath, mut changes) =
            (self.0.catalog.beneath(table), self.0.overlay.changes(&self.0.catalog));
        changes.retain(|change| beneath.contains(&change.table));
        changes
    }

    /// Takes note of a read of the rows with `key` in an index on disk.
    pub fn record(&self, index: IndexId, key: &Key) {
        let Shared { stored, reads, .. } = &*self.0.shared;
        let index = stored.index(index).expect("it was routed with this");
        if key.is_empty() || stored.is_virtual(index.table) {
            self.record_all(index.table);
        } else if self.0.records_any() {
            reads.lock().keys(index, std::slice::from_ref(key));
        }
    }

    /// Takes note of a read of all the rows that `table` has, or is derived from.
    pub fn record_all(&self, table: TableId) {
        let Shared { stored, reads, .. } = &*self.0.shared;
        let tables = stored.beneath(table).into_iter().filter(|&table| !stored.is_virtual(table));
        tables.filter(|_| self.0.records_any()).for_each(|table| reads.lock().table(table));
    }

    fn sources(&self) -> Sources<'_> {
        let Shared { snapshot, stored, budget, .. } = &*self.0.shared;
        Sources { catalog: stored, snapshot: &**snapshot, budget }
    }

    /// The table of `index`, if it is a materialization that the transaction must not read as others do.
    fn private(&self, index: IndexId) -> Option<TableId> {
        let catalog = &self.0.shared.stored;
        let table = catalog.index(index)?.table;
        (catalog.is_virtual(table) && (self.0.records_any() || self.has_written_beneath(table)))
            .then_some(table)
    }
}

#[async_trait]
impl Snapshot for Uncommitted {
    fn shard_count(&self) -> u16 {
        self.0.shared.snapshot.shard_count()
    }

    fn window_time(&self) -> i64 {
        self.0.shared.snapshot.window_time()
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        self.private(range.index).is_none().then(|| self.0.shared.snapshot.at_hand(range))?
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let sources = self.sources();
        let own = |ranges| async move {
            sources.materializations()?.ranges(sources, ranges, Some(self)).await
        };
        let is_private = |range: &Range| self.private(range.index).is_some();
        in_two_parts(ranges, is_private, own, |ranges| sources.snapshot.ranges(ranges)).await
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        for table in lookups.iter().filter_map(|(lookup, _)| self.private(lookup.index)) {
            assert!(!self.has_written_beneath(table), "pages do not see a transaction's writes");
            self.record_all(table);
        }
        self.0.shared.snapshot.pages(lookups).await
    }

    async fn pause(&self) -> Result<()> {
        self.0.shared.snapshot.pause().await
    }

    async fn system_rows(&self, read: &SystemRead, catalog: &Catalog) -> Result<Vec<Row>> {
        self.0.shared.snapshot.system_rows(read, catalog).await
    }

    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<Option<i64>>> {
        self.0.shared.snapshot.draw(sequence, count).await
    }

    fn random(&self) -> u64 {
        self.0.shared.snapshot.random()
    }

    fn clock(&self) -> i64 {
        self.0.shared.snapshot.clock()
    }
}

impl Scope {
    pub(crate) fn records_any(&self) -> bool {
        self.records_reads && self.shared.records_reads
    }

    /// The scope in which to run `step`.
    pub(crate) fn for_reading(&self, step: &Step) -> Scope {
        let is_private = self.records_any() || !self.overlay.is_empty();
        if !is_private || !step.reads_materialization() {
            return self.clone();
        }
        self.reading(Arc::new(Uncommitted(self.clone())), self.shared.reads.clone())
    }

    /// A plan for the rows of `compiled` that cannot prove unfit once some of them have been given. They are computed
    /// now, and held on `lease`. If that fails, or they are too many, the plan is the one without materializations.
    pub(crate) async fn settle(
        &self,
        compiled: &Compiled,
        (params, now): (&Row, i64),
        lease: &mut Lease,
    ) -> Result<Compiled> {
        let (mut evaluation, mut rows) =
            (Evaluation::new(&compiled.step, self, params, now), Vec::new());
        let (before, most) =
            (lease.used(), MAX_HELD_BACK_BYTES.min(self.shared.budget.limit() / 8));
        let step = loop {
            match evaluation.next_batch().await {
                Ok(None) => break Some(Step::Values(rows)),
                Ok(Some(batch)) if lease.used() - before < most && lease.hold(&batch).is_ok() => {
                    let literals = |row: &Row| row.iter().cloned().map(Expr::Literal).collect();
                    rows.extend(batch.iter().map(literals));
                }
                Err(error) if is_passing(&error) => return Err(error),
                Ok(Some(_)) | Err(_) => break None,
            }
        };
        if step.is_none() {
            lease.resize(before)?;
        }
        let step = step.or_else(|| compiled.plain.clone()).expect("it has a plain plan");
        Ok(Compiled { step, plain: None, params: compiled.params, constants: Vec::new() })
    }
}

/// Whether the moment was bad, rather than a row.
fn is_passing(error: &Error) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::SNAPSHOT_TOO_OLD, SqlState::QUERY_CANCELED]
        .contains(&error.code)
}

impl Step {
    fn reads_materialization(&self) -> bool {
        self.accesses().iter().any(|access| access.is_virtual)
    }
}

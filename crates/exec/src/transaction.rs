//! A transaction: statements over one snapshot, and what they add up to.
//!
//! A statement sees the writes of those before it and none of its own. One that fails leaves the
//! writes as they were, but what it read stays recorded, because its error was an observation too.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use futures::stream::BoxStream;
use weir_expr::Context;
use weir_plan::{Catalog, Query, Read, Redo, Sequence, SequenceState, Succession};
use weir_types::{Change, Key, Lease, Result, Row, SequenceId, TableId, Value};

use crate::deferral::{Modes, Suspects};
use crate::overlay::{Arrival, RowId, Version, entry_bytes, fit};
use crate::scope::{Scope, Shared};
use crate::{Budget, LastValues, PlanCache, Planned, Program, Snapshot};

/// A query's rows, in batches that are never empty. It ends after an error.
pub type RowStream = BoxStream<'static, Result<Vec<Row>>>;

/// What a write statement did.
#[derive(Debug, Default)]
pub struct Written {
    /// How many rows it affected, not counting what foreign keys did on its behalf.
    pub count: u64,
    /// The rows of its `RETURNING`.
    pub rows: Vec<Row>,
}

/// The first `width` columns of `rows`, each as an array: the parameters by which a later plan reads them.
pub fn arrays_of(rows: &[Row], width: usize) -> impl Iterator<Item = Value> {
    (0..width).map(|column| Vec::from_iter(rows.iter().map(|row| row[column].clone())).into())
}

/// A point to roll back to. Releasing one is forgetting it.
#[derive(Clone, Debug)]
pub struct Savepoint {
    pub(crate) writes: usize,
    catalog: Arc<Catalog>,
    modes: Option<Modes>,
}

impl Savepoint {
    /// The catalog that a rollback to it restores.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Follows its transaction's [move](Transaction::move_to). `catalog` is what its own has become.
    pub fn move_to(&mut self, catalog: Arc<Catalog>) {
        self.catalog = catalog;
    }
}

/// Reads and writes that take effect together or not at all.
pub struct Transaction {
    pub(crate) scope: Scope,
    /// Each version that a write replaced, oldest first.
    pub(crate) undo: Vec<(RowId, Option<Version>)>,
    /// Absent if its only statement ends it, so that nothing waits beyond that.
    pub(crate) modes: Option<Modes>,
    /// During a [chain](crate::Chain), what its statements read, and where it began.
    pub(crate) before_chain: Option<(Scope, Savepoint)>,
    /// The most rows that an `UPDATE` or a `DELETE` may find.
    pub(crate) max_targets: Option<usize>,
    pub(crate) queue_of_chain: crate::write::Queue,
    pub(crate) suspects: Suspects,
    pub(crate) duplicates: crate::deferral::Duplicates,
    pub(crate) lease: Lease,
    /// See [`record_queries`](Self::record_queries).
    pub(crate) records_queries: bool,
    /// What the running statement must lock, besides the rows that it writes.
    pub(crate) noted_locks: crate::locking::NotedLocks,
    pub(crate) fetch: Option<Box<crate::skipping_cursor::Fetch>>,
    /// Whether it has put off locking the parent of any deferred foreign key.
    pub(crate) has_unlocked_parents: bool,
    pub(crate) open_queries: crate::open_queries::OpenQueries,
    /// Those of the running write.
    pub(crate) plans: Option<Arc<PlanCache>>,
}

impl Transaction {
    /// Begins on `snapshot`, whose catalog is `catalog`.
    pub fn new(snapshot: Arc<dyn Snapshot>, catalog: Arc<Catalog>, budget: Budget) -> Transaction {
        let lease = budget.lease();
        let scope = Scope::new(Shared::new(snapshot, catalog, budget, true));
        Transaction {
            scope,
            undo: Vec::new(),
            modes: None,
            before_chain: None,
            max_targets: None,
            queue_of_chain: Default::default(),
            suspects: Suspects::default(),
            duplicates: Default::default(),
            lease,
            records_queries: true,
            noted_locks: Default::default(),
            fetch: None,
            has_unlocked_parents: false,
            open_queries: Default::default(),
            plans: None,
        }
    }

    /// Spares it from recording what it reads. It must be called before its first statement.
    pub fn will_not_write(&mut self) {
        Arc::get_mut(&mut self.scope.shared).expect("no statement has run").records_reads = false;
    }

    /// The visible columns of a query, in order. Of `context`, here and everywhere, only the parameters
    /// and the time are used.
    ///
    /// The stream does not see later writes. What it reads is recorded as it goes.
    pub async fn query(&self, query: &Query, context: &Context<'_>) -> Result<RowStream> {
        Ok(self.plan(query, None, context).await?.run())
    }

    /// Plans a [`query`](Self::query), which can then be run any number of times. It needs no planning if
    /// it has a `program`, unless that reads what the transaction has written, or goes by the window time.
    pub async fn plan(
        &self,
        query: &Query,
        program: Option<&Program>,
        context: &Context<'_>,
    ) -> Result<Arc<Planned>> {
        let scope = self.source();
        let suits = |program: &&Program| {
            [&scope.catalog, &scope.shared.stored]
                .iter()
                .all(|ours| Arc::ptr_eq(ours, program.catalog()))
                && !program.reads_windows()
                && (scope.overlay.is_empty()
                    || !program.tables().into_iter().any(|t| scope.overlay.touches(t)))
        };
        let width = query.columns.len();
        if let Some(program) = program.filter(suits)
            && let Some(compiled) = program.compiled_for(context.params)
            && let Ok(planned) = scope.instance(compiled.clone(), program.width, context).await
        {
            return Ok(planned.with_width(width));
        }
        Ok(scope.plan(&query.plan, &query.order, context).await?.with_width(width))
    }

    /// Like [`plan`](Self::plan), for a query whose statement keeps its `plans`.
    pub async fn plan_cached(
        &self,
        query: &Query,
        plans: Option<&PlanCache>,
        context: &Context<'_>,
    ) -> Result<Arc<Planned>> {
        let scope = self.source();
        let planned = scope.plan_cached(plans, (&query.plan, &query.order), context).await?;
        Ok(planned.with_width(query.columns.len()))
    }

    /// How it would run `plan`, if that depends on samples of its tables.
    pub async fn explain_by_samples(
        &self,
        plan: (&weir_plan::Plan, &[weir_expr::SortKey]),
        context: &Context<'_>,
    ) -> Option<crate::Explanation> {
        let (compiled, _lease, is_sampled) =
            self.source().compile(plan, context, Default::default()).await.ok()?;
        is_sampled.then(|| crate::Explanation::of_steps(&compiled, self.catalog()))
    }

    /// Says where the next write keeps its plans.
    pub fn keep_plans_in(&mut self, plans: Option<Arc<PlanCache>>) {
        self.plans = plans;
    }

    /// Computes each of the `shared` queries, and plans `query` with their columns as further parameters.
    pub async fn plan_after(
        &self,
        shared: &[Query],
        query: &Query,
        context: &Context<'_>,
    ) -> Result<Arc<Planned>> {
        let (scope, mut params) = (self.source(), context.params.to_vec());
        let mut lease = scope.shared.budget.lease();
        for first in shared {
            let context = Context::new(&params, context.now);
            let rows = match crate::chain::is_shut(first, &context) {
                true => Vec::new(),
                false => {
                    self.plan(first, None, &context).await?.evaluate().collect(&mut lease).await?
                }
            };
            params.extend(arrays_of(&rows, first.columns.len()));
        }
        let context = Context::new(&params, context.now);
        let planned = scope.plan(&query.plan, &query.order, &context).await?;
        Ok(planned.holding(lease).with_width(query.columns.len()))
    }

    /// Makes later statements see `catalog`: the snapshot's, with the transaction's own changes.
    pub fn set_catalog(&mut self, catalog: Arc<Catalog>) {
        if !Arc::ptr_eq(&catalog, &self.scope.catalog) {
            Arc::make_mut(&mut self.scope.overlay).adapt(&self.scope.catalog, &catalog, fit);
            for ((table, _), version) in &mut self.undo {
                version
                    .iter_mut()
                    .for_each(|it| it.adapt(*table, (&self.scope.catalog, &catalog), fit));
            }
            self.scope.catalog = catalog;
        }
    }

    /// Takes the memory that its rows will need in `catalog`, for indexes and defaults that they lack now.
    pub fn make_room_in(&mut self, catalog: &Catalog) -> Result<()> {
        let Scope { catalog: old, overlay, .. } = &self.scope;
        self.lease.grow(overlay.growth(old, catalog))
    }

    /// A transaction of the same session, snapshot and catalog that has read and written nothing.
    pub fn blank(&self) -> Transaction {
        let Shared { snapshot, stored, budget, .. } = &*self.scope.shared;
        let mut blank = Transaction::new(snapshot.clone(), stored.clone(), budget.clone());
        blank.set_catalog(self.scope.catalog.clone());
        blank.draw_for(&self.scope.last_values);
        blank
    }

    /// Moves on to a later `snapshot`, whose catalog is `stored`. Nothing that the transaction has
    /// read may have changed in between. Its rows get the columns of `catalog`, as older rows do.
    /// A savepoint is valid afterwards only if it is [moved](Savepoint::move_to) too. An open query
    /// stays on its snapshot, so nothing that it may yet read may have changed either.
    pub fn move_to(
        &mut self,
        snapshot: Arc<dyn Snapshot>,
        stored: Arc<Catalog>,
        catalog: Arc<Catalog>,
    ) {
        let Shared { budget, reads, stock, .. } = &*self.scope.shared;
        // The new scope could not tell that an earlier statement has taken these, and would put them back.
        self.scope.shared.keep_taken();
        // Those that still hold are noted again when they are redone.
        reads.lock().forget_revisions();
        let mut shared = Shared::new(snapshot, stored, budget.clone(), true);
        (shared.reads, shared.stock) = (reads.clone(), Arc::new(take(&mut *stock.lock()).into()));
        self.scope.shared = Arc::new(shared);
        self.set_catalog(catalog);
    }

    /// The catalog that its statements see.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.scope.catalog
    }

    /// Takes back its reads of `tables`, on which nothing that it has done or shown may depend.
    pub fn forget_reads(&self, tables: &BTreeSet<TableId>) {
        self.scope.shared.reads.lock().forget(tables, &self.scope.shared.stored);
    }

    /// The tables of the snapshot, as SQL knows them, that it has read in full.
    pub fn tables_scanned(&self) -> BTreeSet<TableId> {
        self.user_tables(self.reads().into_iter().filter_map(|read| match read {
            Read::Table(table) => Some(table),
            Read::Key(index, key) | Read::Range(index, key, _) if key.is_empty() => {
                Some(self.scope.shared.stored.index(index)?.table)
            }
            _ => None,
        }))
    }

    /// The present writes and catalog.
    pub fn savepoint(&self) -> Savepoint {
        Savepoint {
            writes: self.undo.len(),
            catalog: self.scope.catalog.clone(),
            modes: self.modes.clone(),
        }
    }

    /// Goes back to `savepoint`, which stays valid, as later ones do not.
    pub fn roll_back(&mut self, savepoint: &Savepoint) {
        self.set_catalog(savepoint.catalog.clone());
        self.modes.clone_from(&savepoint.modes);
        self.scope.shared.reads.lock().forget_revisions();
        let Scope { catalog, overlay, .. } = &mut self.scope;
        let is_undone = |&nth: &u32| nth as usize >= savepoint.writes;
        while overlay.arrivals.keys().next_back().is_some_and(is_undone) {
            Arc::make_mut(overlay).arrivals.pop_last();
        }
        for (id, version) in self.undo.drain(savepoint.writes..).rev() {
            Arc::make_mut(overlay).set(catalog, id, version);
        }
    }

    /// Undoes all its writes, and nothing else. Their memory is given back.
    pub fn undo_writes(&mut self) {
        self.roll_back(&Savepoint { writes: 0, ..self.savepoint() });
        (self.undo, self.scope.overlay) = Default::default();
        self.lease.resize(0).expect("a lease can shrink");
    }

    /// Whether the row with this primary key has been written since `savepoint`.
    pub(crate) fn has_written_since(&self, savepoint: &Savepoint, id: &RowId) -> bool {
        self.scope.overlay.get(id).is_some_and(|version| version.nth as usize >= savepoint.writes)
    }

    /// Whether any row has been written.
    pub fn has_writes(&self) -> bool {
        !self.scope.overlay.is_empty()
    }

    /// Whether any row of `table` has been written.
    pub fn has_written(&self, table: TableId) -> bool {
        self.scope.overlay.touches(table)
    }

    /// The tables of the snapshot, as SQL knows them, that it has read or written.
    pub fn tables(&self) -> BTreeSet<TableId> {
        self.user_tables(self.tables_read().chain(self.tables_written()))
    }

    /// The tables that it has written.
    pub fn tables_written(&self) -> impl Iterator<Item = TableId> {
        self.scope.overlay.tables()
    }

    /// The snapshot's tables among `tables`.
    fn user_tables(&self, tables: impl Iterator<Item = TableId>) -> BTreeSet<TableId> {
        tables.filter(|&table| self.scope.shared.stored.table(table).is_some()).collect()
    }

    /// The tables that it has read, perhaps with repeats.
    pub fn tables_read(&self) -> impl Iterator<Item = TableId> {
        let read = self.reads().into_iter().filter_map(|read| match read {
            Read::Table(table) | Read::Schema(table) => Some(table),
            Read::Key(index, _) | Read::Presence(index, _) | Read::Range(index, ..) => {
                Some(self.scope.shared.stored.index(index)?.table)
            }
        });
        BTreeSet::from_iter(read).into_iter()
    }

    /// What the next write would copy, if a query that began before it is still open.
    pub fn bytes_copied_on_write(&self) -> usize {
        self.scope.overlay.entries() * 2 * size_of::<(RowId, Version)>()
    }

    /// Says which session the statements from now on draw from sequences for.
    pub fn draw_for(&mut self, session: &LastValues) {
        self.scope.last_values = session.clone();
    }

    /// Sets the state of a sequence, if the transaction created or restarted it, and says whether it did.
    pub fn restart_private(&self, sequence: &Sequence, state: SequenceState) -> bool {
        let is_private = !self.scope.is_shared(sequence.id);
        let mut stock = self.scope.shared.stock.lock();
        stock.draws.remove(&sequence.id);
        if is_private {
            stock.private.insert((sequence.id, sequence.restart), state);
        }
        is_private
    }

    /// The state of each sequence that the transaction itself has created or restarted, and then used.
    pub fn private_draws(&self) -> Vec<(SequenceId, SequenceState)> {
        let (stock, catalog) = (self.scope.shared.stock.lock(), &self.scope.catalog);
        let current = stock.private.iter().filter(|((id, restart), _)| {
            catalog.sequence(*id).is_some_and(|it| it.restart == *restart)
        });
        current.map(|(&(id, _), &state)| (id, state)).collect()
    }

    /// The state of each sequence that the transaction itself has created or restarted, whether it has used it or not.
    pub fn own_sequences(&self) -> Vec<(SequenceId, SequenceState)> {
        self.scope.own_sequences()
    }

    /// Takes every row of `table` to have been read.
    pub fn assume_read(&self, table: TableId) {
        self.scope.shared.reads.lock().table(table);
    }

    /// What has been read so far.
    pub fn reads(&self) -> Vec<Read> {
        self.scope.shared.reads.lock().list()
    }

    /// The rows that the log may update afresh if they have changed.
    pub fn redos(&self) -> Vec<Redo> {
        let Scope { shared, catalog, .. } = &self.scope;
        match Arc::ptr_eq(catalog, &shared.stored) {
            true => shared.reads.lock().redos(catalog),
            false => Vec::new(),
        }
    }

    /// What must be unchanged since the snapshot, and the net change to each row.
    pub fn finish(&self) -> (Vec<Read>, Vec<Change>) {
        (self.reads_to_validate(), self.scope.overlay.changes(&self.scope.catalog))
    }

    /// The rows that it has replaced, or given other primary keys.
    pub fn successions(&self) -> impl Iterator<Item = Succession> {
        self.scope.overlay.successions(&self.scope.catalog)
    }

    /// Makes `after` the row with this primary key, which is now `current`. The write `loses_key` if it is a
    /// delete, or changes a key that could be referred to. The new row has that [`origin`](crate::overlay::Overlay::origin).
    pub(crate) fn put(
        &mut self,
        id: RowId,
        current: Option<&Row>,
        (after, origin): (Option<Row>, Option<Key>),
        loses_key: bool,
    ) -> Result<()> {
        let Scope { catalog, overlay, .. } = &mut self.scope;
        let rows = current.into_iter().chain(&after).map(Row::heap_size).sum::<usize>();
        let indexes = catalog.indexes_of(id.0).iter();
        let entries: usize = indexes.map(|it| entry_bytes(&id, after.as_deref(), it)).sum();
        self.lease.grow(2 * (size_of::<(RowId, Version)>() + id.1.heap_size()) + entries + rows)?;
        weir_types::fuel::count(entries as u64);
        let earlier = overlay.get(&id);
        let before = earlier.map_or(current, |version| version.before.as_ref()).cloned();
        let has_lost_key = loses_key || earlier.is_some_and(|version| version.has_lost_key);
        let is_in_place = origin.as_ref() == before.as_ref().map(|_| &id.1);
        let arrival = (after.is_some() && !is_in_place).then_some(Arrival(origin));
        if let Some(Arrival(from)) = &arrival {
            self.lease
                .grow(2 * size_of::<(u32, Arrival)>() + from.as_ref().map_or(0, Key::heap_size))?;
        }
        let nth = u32::try_from(self.undo.len()).expect("no budget has room for so many writes");
        let overlay = Arc::make_mut(overlay);
        overlay.arrivals.extend(arrival.map(|it| (nth, it)));
        let replaced =
            overlay.set(catalog, id.clone(), Some(Version { before, after, nth, has_lost_key }));
        self.undo.push((id, replaced));
        Ok(())
    }
}

//! Write statements. Each reads all of its source, and only then changes rows.

mod amend;
mod fill;
mod foreign;
mod generate;
mod parents;
pub(crate) mod parts;
mod referrers;
mod writer;

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{
    Catalog, ConflictAction, CopyIn, Delete, Index, Insert, KeyLock, LockStrength, LockTarget,
    OnConflict, Plan, Returning, Table, Update, WaitPolicy,
};
use weir_types::{Error, HashSet, Key, Result, Row, SqlState, TableId, fuel};

use self::amend::Candidate;
pub(crate) use self::foreign::Queue;
use self::writer::{Edit, Need, Writer};
use crate::overlay::fit;
use crate::scope::Scope;
use crate::slices::pace;
use crate::subplans::Subplans;
use crate::{Transaction, Written, violation};

impl Writer<'_> {
    /// The rows that `copy` makes of `lines`. Columns that `table` has gained since are filled in.
    async fn copied(&mut self, copy: &CopyIn, table: &Table, lines: &[Row]) -> Result<Vec<Row>> {
        self.transaction.scope.keep_sequences(&copy.sequences);
        let rows = self.compute(&copy.row, lines).await?;
        self.completed(copy, table, rows).await
    }

    /// The `rows` of a `COPY`, with the columns that are newer than it and those that are generated.
    async fn completed(
        &mut self,
        copy: &CopyIn,
        table: &Table,
        mut rows: Vec<Row>,
    ) -> Result<Vec<Row>> {
        rows.iter_mut().for_each(|row| fit(row, &copy.bound, table));
        self.generate(table, &mut rows, 0).await?;
        Ok(rows)
    }
}

impl Transaction {
    /// Runs an `INSERT`.
    pub async fn insert(&mut self, insert: &Insert, context: &Context<'_>) -> Result<Written> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(insert.table)?;
        let mut rows = writer.read_source(&insert.source).await?;
        writer.generate(&table, &mut rows, 0).await?;
        let (width, mut extras) = (table.columns.len(), Vec::new());
        if insert.source.width() > width {
            extras = rows.clone();
            rows.iter_mut().for_each(|row| *row = row[..width].into());
        }
        let scope = &writer.transaction.scope;
        let candidate = match &rows[..] {
            [only] => Candidate::cheap(|| Candidate::upsert(scope, &table, insert, only, context)),
            _ => None,
        };
        let proposed: Vec<Edit> =
            rows.into_iter().map(|row| Edit::new(&table, None, row)).collect();
        let edits = match &insert.on_conflict {
            Some(on_conflict) => {
                let subplans = Subplans::of(&insert.source, &writer.transaction.source(), context);
                let (edits, places) =
                    writer.upsert(&table, proposed, on_conflict, subplans).await?;
                extras = places.into_iter().filter_map(|at| extras.get(at).cloned()).collect();
                edits
            }
            None => writer.add(&table, proposed).await?,
        };
        writer.settle(&table, &edits).await?;
        if let Some(candidate) = candidate.filter(|_| edits.iter().all(|edit| edit.old.is_some())) {
            candidate.conclude(&writer.transaction.scope, &table, !edits.is_empty());
        }
        let is_last = |expr: &Expr| {
            expr.as_column().is_some_and(|it| it >= width && it == insert.source.width())
        };
        let tells_updates =
            insert.returning.iter().flat_map(|it| &it.exprs).any(|it| it.contains(&is_last));
        let written = |Edit { old, new, .. }| match tells_updates {
            true => Some(new?.iter().cloned().chain([i64::from(old.is_some()).into()]).collect()),
            false => new,
        };
        let mut rows: Vec<Row> = edits.into_iter().filter_map(written).collect();
        for (row, source) in rows.iter_mut().zip(extras) {
            *row = row.iter().chain(&source[width..]).cloned().collect();
        }
        writer.conclude(rows, insert.returning.as_ref()).await
    }

    /// Adds one batch of a `COPY`, given each line's fields.
    pub async fn copy(
        &mut self,
        copy: &CopyIn,
        lines: &[Row],
        context: &Context<'_>,
    ) -> Result<Written> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(copy.table)?;
        let rows = writer.copied(copy, &table, lines).await?;
        let edits = rows.into_iter().map(|row| Edit::new(&table, None, row)).collect();
        let edits = writer.add(&table, edits).await?;
        writer.settle(&table, &edits).await?;
        Ok(writer.keep(Written { count: lines.len() as u64, rows: Vec::new() }))
    }

    /// The rows that a `COPY` makes of these lines, checked against the constraints that concern a
    /// row alone. Nothing is written.
    pub async fn rows_of_copy(
        &mut self,
        copy: &CopyIn,
        lines: &[Row],
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(copy.table)?;
        let rows =
            match copy.row.iter().map(|it| it.as_column()).eq((0..copy.fields.len()).map(Some)) {
                true => writer.completed(copy, &table, lines.to_vec()).await?,
                false => writer.copied(copy, &table, lines).await?,
            };
        let indexes = writer.transaction.scope.catalog.indexes_of(table.id);
        let check = |at: usize| {
            writer.check_row(&table, &rows[at])?;
            let mut exclusive = indexes.iter().filter(|index| index.is_exclusive());
            exclusive.try_for_each(|index| index.covers(&rows[at]).map(drop))?;
            fuel::spend(0)
        };
        writer.transaction.scope.shared.for_each(0..rows.len(), check).await?;
        Ok(rows)
    }

    /// Runs an `UPDATE`.
    pub async fn update(&mut self, update: &Update, context: &Context<'_>) -> Result<Written> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(update.table)?;
        let scope = &writer.transaction.scope;
        let candidate = Candidate::cheap(|| Candidate::update(scope, &table, update, context));
        let (mut rows, width) =
            (writer.targets(&table, &update.source).await?, table.columns.len());
        writer.generate(&table, &mut rows, width).await?;
        let edit =
            |row: &Row| Edit::new(&table, Some(row[..width].into()), row[width..][..width].into());
        writer.apply(&table, rows.iter().map(edit).collect()).await?;
        if let Some(candidate) = candidate {
            candidate.conclude(&writer.transaction.scope, &table, !rows.is_empty());
        }
        writer.conclude(rows, update.returning.as_ref()).await
    }

    /// Runs a `DELETE`.
    pub async fn delete(&mut self, delete: &Delete, context: &Context<'_>) -> Result<Written> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(delete.table)?;
        let (rows, width) = (writer.targets(&table, &delete.source).await?, table.columns.len());
        let old = |row: &Row| if row.len() == width { row.clone() } else { row[..width].into() };
        writer.apply(&table, rows.iter().map(old).map(Edit::delete).collect()).await?;
        writer.conclude(rows, delete.returning.as_ref()).await
    }

    /// For the rows of `target` with these primary `keys`, locks each other key that a foreign key refers to.
    pub(crate) async fn lock_referred_keys(
        &mut self,
        target: &LockTarget,
        keys: Vec<Key>,
        context: &Context<'_>,
    ) -> Result<()> {
        let (catalog, table) =
            (self.scope.catalog.clone(), self.scope.table(target.table)?.clone());
        let referred = referred_keys(&catalog, &table);
        if referred.is_empty() {
            return Ok(());
        }
        let (primary, mut writer) = (catalog.primary_key(&table), Writer::new(self, context));
        writer
            .fetch_all(keys.iter().map(|key| (&**primary, key.clone(), Need::Row)).collect())
            .await?;
        for (at, key) in keys.iter().enumerate() {
            if let Some(row) = writer.holder(primary, key) {
                writer.lock_keys(&referred, &row, target.wait)?;
            }
            pace(at).await;
        }
        writer.keep(Written::default());
        Ok(())
    }

    /// Takes the actions and makes the checks of foreign keys that a chain has put off.
    pub(crate) async fn act_after_chain(&mut self, context: &Context<'_>) -> Result<()> {
        let mut writer = Writer::new(self, context);
        writer.settle_chain().await?;
        writer.keep(Written::default());
        Ok(())
    }

    /// Deletes every row of some tables, to which no other table refers.
    pub async fn truncate(&mut self, tables: &[TableId]) -> Result<Written> {
        let context = Context::default();
        let mut writer = Writer::new(self, &context);
        for &id in tables {
            let table = writer.table(id)?;
            let rows = writer.read(&Plan::Table { id, width: table.columns.len() }).await?;
            writer.store(&table, rows.into_iter().map(Edit::delete).collect()).await?;
        }
        Ok(writer.keep(Written::default()))
    }
}

/// The indexes of `table` that foreign keys refer to, but for its primary one.
fn referred_keys<'a>(catalog: &'a Catalog, table: &Table) -> Vec<&'a Arc<Index>> {
    let is_referred_to = |id| catalog.foreign_keys().any(|(_, key)| key.references == id);
    let unique = catalog.indexes_of(table.id).iter().filter(|index| index.unique);
    unique.filter(|index| index.id != table.primary && is_referred_to(index.id)).collect()
}

impl Writer<'_> {
    /// Locks the keys of `row` in these `indexes`, as part of a lock on it `FOR UPDATE`.
    fn lock_keys(&mut self, indexes: &[&Arc<Index>], row: &Row, wait: WaitPolicy) -> Result<()> {
        let locks =
            indexes.iter().map(|it| KeyLock::new(it, row.key(&it.columns), LockStrength::Update));
        locks
            .filter(|lock| !lock.key.has_null())
            .try_for_each(|lock| self.transaction.want(lock, wait))
    }

    /// Locks the `row` that an upsert has met, whether or not it goes on to assign it `exprs`. As in PostgreSQL, a key
    /// that is assigned counts as changed.
    fn lock_conflicting(&mut self, table: &Table, row: &Row, exprs: &[Expr]) -> Result<()> {
        let catalog = self.transaction.scope.catalog.clone();
        let is_assigned = |column: usize| exprs[column].as_column() != Some(column);
        let strength = LockStrength::of_update((table, &catalog), is_assigned);
        let primary = catalog.primary_key(table);
        let lock = KeyLock::on_row(primary, row.key(&primary.columns), strength);
        self.transaction.want(lock, WaitPolicy::Wait)?;
        match strength {
            LockStrength::Update => {
                self.lock_keys(&referred_keys(&catalog, table), row, WaitPolicy::Wait)
            }
            _ => Ok(()),
        }
    }

    fn table(&self, id: TableId) -> Result<Arc<Table>> {
        self.transaction.scope.table(id).cloned()
    }

    /// The rows of `plan` as the writes so far have left them.
    async fn read(&mut self, plan: &Plan) -> Result<Vec<Row>> {
        let planned = self.transaction.scope.plan(plan, &[], self.context).await?;
        planned.evaluate().collect(&mut self.lease).await
    }

    /// The rows that the statement starts from.
    async fn read_source(&mut self, plan: &Plan) -> Result<Vec<Row>> {
        let (scope, plans) = (self.transaction.source(), self.transaction.plans.as_deref());
        let planned = scope.plan_cached(plans, (plan, &[]), self.context).await?;
        planned.evaluate().collect(&mut self.lease).await
    }

    /// The rows of `source`, which start with a row of `table`: one for each such row.
    async fn targets(&mut self, table: &Table, source: &Plan) -> Result<Vec<Row>> {
        let mut rows = self.read_source(source).await?;
        if self.transaction.max_targets.is_some_and(|most| rows.len() > most) {
            return Err(parts::too_many_rows());
        }
        if self.transaction.before_chain.is_some() {
            let primary = self.primary(table);
            rows.retain(|row| !self.transaction.is_spent(&(table.id, row.key(&primary.columns))));
        }
        if rows.len() > 1 {
            let (primary, mut seen) = (self.primary(table), HashSet::default());
            rows.retain(|row| seen.insert(row.key(&primary.columns)));
        }
        Ok(rows)
    }

    async fn compute(&mut self, exprs: &[Expr], rows: &[Row]) -> Result<Vec<Row>> {
        let scope = &self.transaction.scope;
        let bind = || Ok(Vec::from_iter(exprs.iter().map(|expr| expr.bind(self.context))));
        let (exprs, _constants) = scope.shared.compute(|| fuel::for_row(bind)).await?;
        scope.stock(&exprs, rows.len()).await?;
        let mut computed = Vec::with_capacity(rows.len());
        let compute = |row: &Row| {
            // Values that are only passed on have their own lease. A byte that is new has cost fuel.
            let meter = fuel::Meter::start();
            let row = weir_expr::evaluate(&exprs, row, &scope.context())?;
            fuel::spend(0)?;
            self.lease.grow(row.heap_size().min(meter.spent() as usize))?;
            computed.push(row);
            Ok(())
        };
        scope.shared.for_each(rows, compute).await.map(|()| computed)
    }

    async fn apply(&mut self, table: &Arc<Table>, mut edits: Vec<Edit>) -> Result<()> {
        self.put_in_order(table, &mut edits);
        let start = self.transaction.undo.len();
        let edits = self.store(table, edits).await?;
        self.transaction.note_unordered(start);
        self.settle(table, &edits).await
    }

    async fn conclude(mut self, rows: Vec<Row>, returning: Option<&Returning>) -> Result<Written> {
        let count = rows.len() as u64;
        let rows = match returning {
            Some(returning) => self.compute(&returning.exprs, &rows).await?,
            None => Vec::new(),
        };
        Ok(self.keep(Written { count, rows }))
    }

    /// What `DO UPDATE` makes of an old row and a proposed one, which are `both` given, unless its `filter` drops them.
    async fn updated(
        &self,
        both: &Row,
        (exprs, filter): (&[Expr], &Option<Expr>),
        subplans: Option<Arc<Subplans>>,
    ) -> Result<Option<Row>> {
        let scope = &Scope { subplans, ..self.transaction.scope.clone() }.with_own_calls();
        let context = Context { effects: Some(scope), ..*self.context };
        if let Some(test) = filter
            && !scope.compute_row(|| test.holds(both, &context)).await?
        {
            return Ok(None);
        }
        scope.compute_row(|| weir_expr::evaluate(exprs, both, &context)).await.map(Some)
    }

    /// Stores the rows in order, each seeing those before it, and returns what was done and for which of them.
    async fn upsert(
        &mut self,
        table: &Table,
        proposed: Vec<Edit>,
        on_conflict: &OnConflict,
        subplans: Option<Arc<Subplans>>,
    ) -> Result<(Vec<Edit>, Vec<usize>)> {
        self.fetch_for(table, &proposed).await?;
        let (catalog, primary) = (self.transaction.scope.catalog.clone(), self.primary(table));
        let arbiters = on_conflict.arbiters.iter().filter_map(|&id| catalog.index(id));
        let (mut done, mut places, mut affected) = (Vec::new(), Vec::new(), HashSet::default());
        for (at, edit) in proposed.into_iter().enumerate() {
            let row = edit.new.as_ref().expect("an insert has a row");
            let shared = self.transaction.scope.shared.clone();
            shared.yield_if_due().await;
            let find = || {
                fuel::for_row(|| self.check_row(table, row))?;
                for index in arbiters.clone().filter(|index| index.covers(row) == Ok(true)) {
                    if index.is_deferrable() {
                        let message = "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters";
                        return Err(Error::new(
                            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                            message,
                        ));
                    } else if let Some(holder) = self.holder(index, &row.key(&index.columns)) {
                        return Ok(Some((index, holder)));
                    }
                }
                Ok(None)
            };
            let existing = shared.compute(find).await?.0;
            let edit = match (existing, &on_conflict.action) {
                (None, _) => edit,
                (Some((index, _)), ConflictAction::Nothing) => {
                    self.transaction.note_taken(index, row.key(&index.columns))?;
                    continue;
                }
                (Some((_, old)), _)
                    if let key = old.key(&primary.columns)
                        && (affected.contains(&key)
                            || self.transaction.is_spent(&(table.id, key))) =>
                {
                    return Err(violation::affected_twice());
                }
                (Some((_, old)), ConflictAction::Update { row: exprs, filter }) => {
                    self.lock_conflicting(table, &old, exprs)?;
                    let both: Row = old.iter().chain(row.iter()).cloned().collect();
                    let updated = self.updated(&both, (exprs, filter), subplans.clone());
                    let Some(mut new) = updated.await? else { continue };
                    self.generate(table, std::slice::from_mut(&mut new), 0).await?;
                    Edit::new(table, Some(old), new)
                }
            };
            affected.extend(edit.new.as_ref().map(|row| row.key(&primary.columns)));
            done.extend(self.store(table, vec![edit]).await?);
            places.push(at);
            pace(at).await;
        }
        Ok((done, places))
    }
}

//! `COPY ... FROM STDIN`, which is bound and locks its table when it begins, however long its rows then take to arrive.
//!
//! One that is too large to be held in memory is staged at the shards instead. Its transaction must
//! have written nothing before it, and can only end after it.

use std::sync::Arc;

use tokio::time::Instant;
use weir_expr::{Context, Expr};
use weir_jobs::Load;
use weir_log::{CommitRequestSize, check_decoded_row_size};
use weir_plan::{CopyIn, LockMode};
use weir_txn::activity::LockWait;
use weir_txn::outcome::{Outcome, Tag};
use weir_txn::relation_locks::RelationLocks;
use weir_txn::statement::{Binding, Prepared, Source};
use weir_types::{Error, Result, Row, SqlState, Value, fuel};

use super::{Copying, Input, Session};

/// Less than this waits for memory like any other write. A load is a migration, which is far slower,
/// and cannot be run again if it conflicts.
const MIN_STAGED_BYTES: usize = 4 << 20;
/// What a transaction keeps for a row, besides its values, in each index and in two lists.
const ENTRY_BYTES: usize = 96;
/// What it keeps for each key that it must look up, for a unique index or a foreign key.
const LOOKUP_BYTES: usize = 288;
/// About what a column's default takes in a packed row.
const DEFAULT_BYTES: usize = 16;

/// What a `COPY` has gathered so far.
#[derive(Clone, Copy, Debug)]
pub struct Gathered {
    /// Its rows.
    pub rows: usize,
    /// The memory that they take.
    pub memory_bytes: usize,
    /// The data that they were decoded from.
    pub wire_bytes: usize,
}

/// About what the defaults and the generated columns of `copy` add to each of `lines`. One long line does not count.
fn usual_computed_bytes(copy: &CopyIn, lines: &[Row]) -> usize {
    let is_long =
        |it: &Expr| it.is_constant() && it.as_literal().is_none_or(|it| it.heap_size() > 0);
    let has_long_default = copy.row.iter().any(is_long);
    if lines.is_empty() || !has_long_default && copy.bound.generated_columns().next().is_none() {
        return 0;
    }
    let mut sample =
        [0, lines.len() / 2, lines.len() - 1].map(|at| computed_bytes(copy, &lines[at]));
    sample.sort_unstable();
    sample[1]
}

/// What they add to a line that has these `fields`.
fn computed_bytes(copy: &CopyIn, fields: &[Value]) -> usize {
    // What fails here fails again when the rows are made.
    let value = |expr: &Expr, row: &[Value]| match expr.is_volatile() {
        true => Value::Null,
        false => expr.eval(row, &Context::default()).unwrap_or_default(),
    };
    let sample = || {
        let row = Vec::from_iter(copy.row.iter().map(|expr| value(expr, fields)));
        let defaults = copy.row.iter().zip(&row).filter(|(expr, _)| expr.is_constant());
        let generated =
            copy.bound.generated_columns().map(|(_, expr)| value(expr, &row).heap_size());
        defaults.map(|(_, value)| value.heap_size()).chain(generated).sum()
    };
    fuel::within(fuel::SLICE, sample).unwrap_or(0)
}

impl Session {
    /// Begins a `COPY ... FROM STDIN`. Says whether it has passed what only a load must wait for, and so must
    /// [queue](Self::queue_copy) before it can be staged.
    pub async fn begin_copy(&mut self, statement: &Prepared) -> Result<(Copying, bool)> {
        self.check_not_failed(&statement.source)?;
        self.start_clock();
        self.promote_batch();
        let may_stage = !self.has_changed_anything();
        let queues = may_stage && (self.settings.current.stages_copies() || self.is_restoring());
        let (copying, has_passed) = self.admit_copy(&statement.source, queues).await?;
        Ok((copying, has_passed && may_stage))
    }

    /// Begins again a `COPY` that has turned out to be large, after all that it has passed. Its columns may differ then.
    pub async fn queue_copy(&mut self, begun: &Copying) -> Result<Copying> {
        Ok(self.admit_copy(&begun.1, true).await?.0)
    }

    /// Binds a `COPY` and locks its table. It `queues` behind what is ahead of a load, or else says whether there is any.
    async fn admit_copy(&mut self, source: &Arc<Source>, queues: bool) -> Result<(Copying, bool)> {
        let (worker, since) = (self.worker.clone(), Instant::now());
        loop {
            self.guard.run(worker.latest()).await?;
            let copying = match self.bind_source(source, &self.catalog()).await {
                Ok(binding) => Copying(binding, source.clone()),
                Err(error) => {
                    self.follow_schema_after(error).await?;
                    continue;
                }
            };
            self.check_still_allowed(&copying.0)?;
            let table = copying.plan().table;
            // It may have these from being prepared, or from its first beginning.
            let unused = copying.0.relations.without(&self.relations_used());
            self.relation_locks.give_up(&unused);
            self.relation_locks.end_copy(table);
            let has_only_read =
                self.relation_locks.weak().iter().all(|it| it.1 == LockMode::AccessShare);
            let ahead = Load::ahead(table, &worker.stream().head(), &mut self.relation_locks);
            let has_passed = ahead.is_some();
            if let Some(ahead) = ahead.filter(|_| queues) {
                let _waiting = self.guard.activity.waiting(LockWait::Relation);
                self.guard.wait(since, ahead.outlast(&worker, &self.relation_locks)).await?;
                continue;
            }
            if self.is_restoring() {
                self.relation_locks.end_copy(table);
            }
            if self.secure(&copying.0).await? {
                if has_only_read {
                    self.relation_locks.only_copy();
                }
                return Ok((copying, has_passed));
            }
        }
    }

    /// The binding by which a write is to run now.
    pub(super) async fn binding_of_write(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Arc<Binding>> {
        let Input::Rows(begun, _) = input else { return self.current_binding(statement).await };
        self.relation_locks.end_copy(begun.plan().table);
        // It may have let go of its locks to be run again, and a batch then makes its tables anew, under other ids.
        let anew = Copying(self.bind_source(&begun.1, &self.catalog()).await?, begun.1.clone());
        self.confirm_allowed(anew.0.clone()).await?;
        if anew.plan().fields != begun.plan().fields {
            let message = "the table's columns changed while the rows were being sent";
            return Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message));
        }
        Ok(anew.0)
    }

    /// Whether a `COPY` should go on as a [`Load`], rather than through the log. It has gathered these `lines`.
    pub fn should_load(&self, copy: &CopyIn, gathered: Gathered, lines: &[Row]) -> bool {
        let head = self.worker.stream().head();
        let catalog = &head.state.catalog;
        let indexes = catalog.indexes_of(copy.table);
        let lookups = indexes.iter().filter(|index| index.is_exclusive()).count()
            + catalog.table(copy.table).map_or(0, |table| table.foreign_keys.len());
        let computed = usual_computed_bytes(copy, lines);
        let row_bytes = (indexes.len() + 2) * ENTRY_BYTES + lookups * LOOKUP_BYTES + computed;
        // The lines are still held when the rows have been made of them.
        let needed = 2 * gathered.memory_bytes + gathered.rows * row_bytes;
        // Packed rows are about as long as the client's data, and must fit in one entry with their keys.
        // A short line may stand for a row with many defaults.
        let columns = catalog.table(copy.table).map_or(0, |table| table.columns.len());
        let defaults = columns.saturating_sub(copy.fields.len()) * DEFAULT_BYTES + computed;
        let (bytes, rows) = (2 * gathered.wire_bytes + gathered.rows * defaults, gathered.rows);
        let size = CommitRequestSize { bytes, rows, reads: rows * lookups };
        // Only a load can restore a row that is longer than a write may make it now.
        let is_large = size.check(&head.state.placement).is_err()
            || copy.format.compact
                && check_decoded_row_size(gathered.memory_bytes, &head.state.placement).is_err()
            || needed > (self.worker.budget().available() / 4 * 3).max(MIN_STAGED_BYTES);
        let keeps_rows = catalog
            .table(copy.table)
            .is_none_or(|it| it.on_commit != weir_plan::OnCommit::DeleteRows);
        (is_large || self.settings.current.stages_copies())
            && keeps_rows
            && !self.has_changed_anything()
    }

    /// Begins to stage the rows of a `COPY`.
    pub async fn begin_load(&mut self, copying: &Copying) -> Result<Load> {
        self.check_writable("COPY")?;
        self.start_clock();
        let (Copying(binding, _), copy, since) = (copying, copying.plan(), Instant::now());
        self.ensure_snapshot().await?;
        self.check_still_allowed(binding)?;
        loop {
            // Its rows are checked against the constraints that there are at the end. So a migration may add
            // some meanwhile, as long as the columns stay.
            let step = self.guard.run(self.worker.latest()).await?;
            if let Some(id) = Load::blocker(copy.table, &step) {
                // An earlier write has gone by the constraints as they are, so the migration must step back instead.
                if !self.has_written() {
                    self.relation_locks.stop_writing();
                }
                self.guard.wait(since, self.relation_locks.outlast(id)).await?;
                continue;
            }
            let binding = self.bind_source(&copying.1, &self.catalog()).await?;
            if !self.secure(&binding).await? {
                continue;
            }
            if !self.is_restoring() {
                self.relation_locks.try_share(&RelationLocks::of_copy(copy.table));
                self.relation_locks.only_copy();
            }
            let mut observed = self.observed().await?;
            observed.relations.extend(binding.relations.iter());
            let (bounds, now) = ((self.guard.clone(), self.grant.clone()), self.now());
            if let Some(load) = Load::begin(
                self.worker.migrations(),
                bounds,
                (copy.table, Some(copy)),
                observed,
                now,
            )
            .await?
            {
                return Ok(load.drawing_for(&self.last_values));
            }
        }
    }

    /// Ends a `COPY` whose rows are all staged, and with it its transaction if it `commits`.
    pub async fn end_load(&mut self, mut load: Load, commits: bool) -> Result<Outcome> {
        let rows = load.end().await?;
        if !commits {
            self.will_check(&load);
            load.check().await?;
        }
        self.keep_load(load);
        if commits {
            self.commit().await?;
        }
        Ok(Outcome::Done(Tag::counted("COPY", rows)))
    }
}

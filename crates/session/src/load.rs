//! `COPY ... FROM STDIN`, which is bound when it begins, however long its rows then take to arrive.
//!
//! One that is too large to be held in memory is staged at the shards instead. Its transaction must
//! have written nothing before it, and can only end after it.

use std::sync::Arc;

use futures::FutureExt;
use tokio::time::Instant;
use weir_jobs::Load;
use weir_log::{SubmissionSize, check_decoded_row_size};
use weir_plan::{Catalog, CopyIn, Premise};
use weir_txn::follow::concurrent_change;
use weir_txn::outcome::{Outcome, Tag};
use weir_txn::schema::older::is_missed_by_a_copy;
use weir_txn::schema::writers::Usage;
use weir_txn::statement::{Binding, Prepared, Source};
use weir_types::{Error, Result, SqlState};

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

impl Session {
    /// Begins a `COPY ... FROM STDIN`, by the latest schema or that of its transaction.
    pub async fn begin_copy(&mut self, statement: &Prepared) -> Result<Copying> {
        self.check_not_failed(&statement.source)?;
        self.start_clock();
        self.promote_batch();
        if self.pinned_catalog().is_some() {
            let binding = self.admit(statement, false).await?;
            return self.bind_copy(&statement.source, &binding.catalog).await;
        }
        let writer = self.worker.migrations().enroll(self.id);
        loop {
            let catalog = self.guard.run(self.worker.latest()).await?.state.catalog.clone();
            let copying = self.bind_copy(&statement.source, &catalog).await?;
            // It can be bound again to take other defaults, so nothing need wait for it on their account.
            let mut usage = Usage::of(&copying.0);
            usage.premises.retain(|premise| !matches!(premise, Premise::Default(..)));
            if self.guard.wait(Instant::now(), writer.admit(&usage).map(Ok)).await?
                && !copying.is_renamed_in(&self.worker.stream().head().state.catalog)
            {
                return Ok(Copying(copying.0, copying.1, Some(Arc::new(writer))));
            }
            writer.withdraw();
        }
    }

    async fn bind_copy(&mut self, source: &Arc<Source>, catalog: &Arc<Catalog>) -> Result<Copying> {
        Ok(Copying(self.bind_source(source, catalog).await?, source.clone(), None))
    }

    /// Carries the `COPY` over to `catalog`. No row has been made yet, so it can still be bound again,
    /// as if it had begun after the migrations in between.
    async fn carry_copy(&mut self, begun: &Copying, catalog: Arc<Catalog>) -> Result<Copying> {
        let (copy, premises) = (begun.plan(), begun.0.premises_under(&catalog));
        let state = self.worker.stream().head().state.clone();
        if catalog.version() > premises.version
            && is_missed_by_a_copy(copy.table, (&begun.0.catalog, begun.writer()), &state)
        {
            let mut error = concurrent_change();
            // A batch would be run again, with the same outcome.
            if !self.in_block() {
                error.code = SqlState::CANNOT_CONNECT_NOW;
            }
            return Err(error);
        }
        // One of them changed what it relied on and read its table, so it cannot come first.
        let is_second = catalog.version() > premises.version
            && state.rivals.forbid(&premises, |rows| rows.table == copy.table);
        let is_second = is_second || begun.is_renamed_in(&catalog) || begun.is_stranded(&catalog);
        // If a column that it fills is gone, there may be another of that name.
        if is_second || begun.lost_column(&catalog).is_some() || begun.has_old_default_in(&catalog)
        {
            match self.bind_copy(&begun.1, &catalog).await {
                Ok(anew)
                    if anew.can_replace(begun)
                        && (is_second || anew.plan().table == copy.table) =>
                {
                    return Ok(anew);
                }
                Ok(_) if is_second => {
                    let message = "the table's columns changed while the rows were being sent";
                    return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message));
                }
                Err(error) if is_second => return Err(error),
                // It fails later, if it gave the lost column any value.
                _ => {}
            }
        }
        let carried = begun.0.carried_over(catalog, self.worker.catalog_since());
        Ok(Copying(Arc::new(carried), begun.1.clone(), None))
    }

    /// The binding by which a write is to run now.
    pub(super) async fn binding_of_write(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Arc<Binding>> {
        let Input::Rows(begun, _) = input else { return self.current_binding(statement).await };
        let catalog = self.catalog();
        self.confirm_allowed(&begun.0).await?;
        if !self.has_changed_catalog() {
            return Ok(Box::pin(self.carry_copy(begun, catalog)).await?.0);
        }
        // A batch that is run again makes its tables and columns anew, under other ids.
        let anew = self.bind_copy(&statement.source, &catalog).await?;
        if anew.plan().fields != begun.plan().fields {
            return Err(Prepared::outdated());
        }
        Ok(anew.0)
    }

    /// Whether a `COPY` should go on as a [`Load`], rather than through the log.
    pub fn should_load(&self, copy: &CopyIn, gathered: Gathered) -> bool {
        let head = self.worker.stream().head();
        let catalog = &head.state.catalog;
        let indexes = catalog.indexes_of(copy.table);
        let lookups = indexes.iter().filter(|index| index.is_exclusive()).count()
            + catalog.table(copy.table).map_or(0, |table| table.foreign_keys.len());
        let row_bytes = (indexes.len() + 2) * ENTRY_BYTES + lookups * LOOKUP_BYTES;
        // The lines are still held when the rows have been made of them.
        let needed = 2 * gathered.memory_bytes + gathered.rows * row_bytes;
        // Packed rows are about as long as the client's data, and must fit in one entry with their keys.
        // A short line may stand for a row with many defaults.
        let columns = catalog.table(copy.table).map_or(0, |table| table.columns.len());
        let defaults = columns.saturating_sub(copy.fields.len()) * DEFAULT_BYTES;
        let (bytes, rows) = (2 * gathered.wire_bytes + gathered.rows * defaults, gathered.rows);
        let size = SubmissionSize { bytes, rows, reads: rows * lookups };
        // Only a load can restore a row that is longer than a write may make it now.
        let is_large = size.check(&head.state.placement).is_err()
            || copy.format.compact
                && check_decoded_row_size(gathered.memory_bytes, &head.state.placement).is_err()
            || needed > (self.worker.budget().available() / 4 * 3).max(MIN_STAGED_BYTES);
        (is_large || self.settings.current.stages_copies()) && !self.has_changed_anything()
    }

    /// Begins to stage the rows of a `COPY`.
    pub async fn begin_load(&mut self, copying: &Copying) -> Result<Load> {
        self.check_writable("COPY")?;
        self.start_clock();
        let has_snapshot = self.pinned_catalog().is_some();
        let mut observed = self.observed().await?;
        self.check_still_allowed(&copying.0)?;
        let own = copying.2.clone();
        let mut copying = copying.clone();
        if !has_snapshot {
            // Its table may have been replaced, and a load is declared for one table.
            let anew = self.carry_copy(&copying, self.catalog()).await?;
            if anew.plan().table != copying.plan().table {
                copying = anew;
            }
        }
        loop {
            let (bounds, began_by) =
                ((self.guard.clone(), self.grant.clone()), copying.0.catalog.clone());
            let statement = (copying.plan(), copying.0.premises_under(&began_by), began_by);
            let writers = Vec::from_iter(own.as_deref().into_iter().chain(self.writer()));
            let mut load = Load::begin(
                self.worker.migrations(),
                bounds,
                statement,
                observed,
                &writers,
                self.now(),
            )
            .await?;
            // It may have waited for a migration, and then comes second. So its transaction moves on, as for a
            // statement that began only now. From here on, changes to the table wait for it.
            let has_moved = load.has_queued
                && self.is_behind()
                && self.keep_up(&copying.1, &copying.0, None).await?;
            let head = self.worker.stream().head();
            let catalog = if has_moved { self.catalog() } else { head.state.catalog.clone() };
            if !has_snapshot || has_moved {
                let anew = self.carry_copy(&copying, catalog.clone()).await?;
                if anew.plan().table != copying.plan().table {
                    if !has_moved {
                        return Err(concurrent_change());
                    }
                    (copying, observed) = (anew, self.observed().await?);
                    continue;
                }
                load.rebind(anew.plan(), anew.0.premises_under(&catalog));
            } else if let Some(column) = copying.lost_column(&catalog)
                && copying.is_stranded(&catalog)
            {
                return Err(weir_exec::dropped_column(&copying.plan().bound, column));
            }
            self.note_usage(Usage::of(&copying.0));
            return Ok(load);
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

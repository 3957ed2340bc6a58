//! A `COPY` that is too large to be held in memory, and is staged at the shards instead.
//!
//! Its transaction must have written nothing before it, and can only end after it.

use weir_plan::CopyIn;
use weir_sql::Statement;
use weir_types::Result;

use super::Session;
use crate::migration::Load;
use crate::outcome::{Outcome, Tag};
use crate::statement::Prepared;

/// Packed rows are about as long as the client's data, and must fit in one entry with their keys.
const MAX_HELD_BYTES: usize = weir_log::MAX_SUBMISSION_BYTES / 2;
/// Less than this waits for memory like any other write. A load is a migration, which is far slower,
/// and cannot be run again if it conflicts.
const MIN_STAGED_BYTES: usize = 4 << 20;
/// What a transaction keeps for a row, besides its values, in each index and in two lists.
const ENTRY_BYTES: usize = 96;
/// What it keeps for each key that it must look up, for a unique index or a foreign key.
const LOOKUP_BYTES: usize = 288;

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
    /// Whether a `COPY` should go on as a [`Load`], rather than through the log.
    pub fn should_load(&self, copy: &CopyIn, gathered: Gathered) -> bool {
        let catalog = self.worker.stream().head().state.catalog.clone();
        let indexes = catalog.indexes_of(copy.table);
        let lookups = indexes.iter().filter(|index| index.is_exclusive()).count()
            + catalog.table(copy.table).map_or(0, |table| table.foreign_keys.len());
        let row_bytes = (indexes.len() + 2) * ENTRY_BYTES + lookups * LOOKUP_BYTES;
        // The lines are still held when the rows have been made of them.
        let needed = 2 * gathered.memory_bytes + gathered.rows * row_bytes;
        let is_large = gathered.wire_bytes > MAX_HELD_BYTES
            || needed > (self.worker.budget().available() / 4 * 3).max(MIN_STAGED_BYTES);
        (is_large || self.settings.current.stages_copies()) && !self.has_changed_anything()
    }

    /// Begins to stage the rows of a `COPY`.
    pub async fn begin_load(&mut self, statement: &Prepared) -> Result<Load> {
        self.check_not_failed(&statement.source)?;
        self.check_writable("COPY")?;
        self.start_clock();
        let observed = self.observed().await?;
        let binding = self.current_binding(statement).await?;
        let Statement::CopyIn(copy) = &binding.statement else { unreachable!("only COPY loads") };
        let table = binding.catalog.table(copy.table).expect("the statement is bound");
        let bounds = (self.guard.clone(), self.room.clone());
        Load::begin(&self.worker, bounds, (copy, table), observed, self.now()).await
    }

    /// Ends a `COPY` whose rows are all staged, and with it its transaction if it `commits`.
    pub async fn end_load(&mut self, mut load: Load, commits: bool) -> Result<Outcome> {
        let rows = load.end().await?;
        if !commits {
            load.check().await?;
        }
        self.keep_load(load);
        if commits {
            self.commit().await?;
        }
        Ok(Outcome::Done(Tag::counted("COPY", rows)))
    }
}

//! Read refresh: moving a transaction's snapshot forward, with its writes, when nothing that it went by has changed.
//!
//! The transaction then cannot be told from one that began at the later snapshot. The term is CockroachDB's.

use weir_log::{Refusal, Step};
use weir_plan::{Read, Redo, Relations};
use weir_types::{Result, TableId};

use crate::follow::concurrent_change;
use crate::locks::Locker;
use crate::recent::is_unchanged;
use crate::workspace::Workspace;

/// How often a statement or a commit is refreshed because no replica has its snapshot any more.
pub const MAX_LOST_SNAPSHOTS: u32 = 8;

/// What must hold for a refresh, besides the reads that the workspace has recorded.
pub struct Validation<'a> {
    /// Tables in which no row may have changed.
    pub tables: &'a [TableId],
    /// Whether a simple update may be redone on a newer row, instead of being validated.
    pub may_redo: &'a (dyn Fn(&Redo) -> bool + Sync),
}

impl Workspace {
    /// Fails with `40001` if the catalog at `step` gives another meaning to a statement that it has run.
    pub fn check_relations(&self, step: &Step) -> Result<()> {
        let (known, latest) = (&self.step().state.catalog, &step.state.catalog);
        let is_changed = known.version() != latest.version()
            && Relations::changed(known, latest).conflicts_with(&self.relations());
        match self.overwritten.get() {
            _ if !is_changed => Ok(()),
            // It would have followed the change, but for that write.
            Some(&at) => Err(Refusal::Conflict { at }.into()),
            None => Err(concurrent_change()),
        }
    }

    /// Fails with `40001` unless the transaction would have done and seen the same at the committed `step`.
    /// Gives the updates that [`move_to`](Self::move_to) must redo there.
    pub async fn validate(&self, step: &Step, also: &Validation<'_>) -> Result<Vec<Redo>> {
        // Its rows are locked, so its updates need not be kept fit for being redone.
        if also.tables.is_empty()
            && self.locker.as_ref().is_some_and(Locker::is_in_transaction)
            && is_unchanged(
                &self.transaction.reads_to_validate(),
                (self.step(), step),
                self.worker().stream(),
            )
        {
            return Ok(Vec::new());
        }
        self.check_relations(step)?;
        let mut redos = self.transaction.redos_valid_in(&step.state.catalog);
        redos.retain(|it| (also.may_redo)(it) && !also.tables.contains(&it.table));
        let mut validation = self.validation_besides(&redos);
        validation.reads.extend(also.tables.iter().copied().map(Read::Table));
        if validation.reads.is_empty() {
            return Ok(redos);
        }
        let verdict = self.worker().validate_at(validation, step).await;
        // A client that tried again at once could get a snapshot from before its rival.
        if let Err(Refusal::Conflict { at }) = verdict {
            self.overwritten.get_or_init(|| at);
            self.worker().catch_up(at).await;
        }
        verdict.map(|_| redos).map_err(Into::into)
    }
}

//! The [read refresh](weir_txn::refresh) of an open transaction. Its savepoints, cursors, deferred checks and DDL come along.

use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Catalog, Redo};
use weir_txn::follow::concurrent_change;
use weir_txn::followed::FollowedTables;
use weir_txn::refresh::Validation;
use weir_txn::schema::draft::Draft;
use weir_types::{Result, SqlState};

use super::snapshot::Data;
use super::{Transaction, expired};
use crate::Session;

/// The drafts of a transaction's savepoints at a later step, and last its own.
type Drafts = Vec<Option<Draft>>;

impl Session {
    /// Validates the transaction's reads so far, and moves its snapshot to the committed `step`. Its writes stay.
    ///
    /// Fails with `40001` if a row that it read or a relation that it used has changed. It can then go on at its old
    /// snapshot, unless it is torn, in which case it can only end.
    pub(crate) async fn refresh(&mut self, step: Arc<Step>) -> Result<()> {
        let guard = self.guard.clone();
        guard.run(Box::pin(self.move_to(step))).await.map_err(expired)
    }

    /// The same, but only says so if the transaction stays at its old snapshot and can go on there.
    pub(crate) async fn try_refresh(&mut self, step: Arc<Step>) -> Result<bool> {
        match self.refresh(step).await {
            Err(it) if it.code == SqlState::SERIALIZATION_FAILURE && !self.data().is_torn => {
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    async fn move_to(&mut self, step: Arc<Step>) -> Result<()> {
        let (now, is_read_committed) = (self.now(), self.is_read_committed());
        let data = self.data();
        if step.position <= data.workspace.step().position {
            return data.repeat_checks(now).await;
        }
        data.account_for_view_reads(now).await?;
        if !is_read_committed
            && let Some(read) = FollowedTables::of(&data.workspace.relations(), data.catalog())
        {
            read.check_refresh(&step)?;
        }
        let open = self.transaction.as_mut().expect("a transaction is open");
        let draft = open.data.as_ref().and_then(|data| data.draft.as_ref());
        let drafts = match draft.is_some_and(Draft::has_skipped) {
            true => self.guard.run_blocking(|| open.drafts_at(&step)).await?,
            false => open.drafts_at(&step)?,
        };

        let data = open.data.as_ref().expect("it has a snapshot");
        // The early check of a constraint recorded no reads. It is repeated if it can be, and otherwise validated.
        let mut whole = data.provisional.tables_to_validate(data.draft.as_ref(), is_read_committed);
        whole.retain(|&table| data.workspace.step().state.catalog.table(table).is_some());
        // A rollback could bring back a version of the row that was made from the older one.
        let (is_plain, has_savepoints) = (data.draft.is_none(), !open.savepoints.is_empty());
        let may_redo = |it: &Redo| is_plain && (!has_savepoints || it.revisions.len() == 1);
        let validation = Validation { tables: &whole, may_redo: &may_redo };
        let redos = data.workspace.validate(&step, &validation).await?;

        self.floor = self.floor.max(step.position);
        open.adopt(&step, drafts);
        let data = self.data();
        data.is_torn = true;
        data.workspace.move_to(step.clone(), catalog_of(&data.draft, &step), redos).await?;
        data.provisional.note_refresh(&whole);
        data.repeat_checks(now).await?;
        data.is_torn = false;
        Ok(())
    }
}

impl Data {
    /// Checks the constraints of its draft that were last checked at an earlier snapshot. A rollback can bring one back.
    async fn repeat_checks(&mut self, now: i64) -> Result<()> {
        let Some(draft) = &self.draft else { return Ok(()) };
        self.provisional.repeat(draft, &self.workspace.transaction, now).await
    }
}

fn catalog_of(draft: &Option<Draft>, step: &Step) -> Arc<Catalog> {
    draft.as_ref().map_or(&step.state.catalog, Draft::catalog).clone()
}

impl Transaction {
    /// Its drafts at `step`. Fails if they would not come out the same there, or it has state that cannot move.
    fn drafts_at(&self, step: &Arc<Step>) -> Result<Drafts> {
        let data = self.data.as_ref().expect("it has a snapshot");
        let transaction = &data.workspace.transaction;
        // A cursor that stays behind would draw the same values from a sequence that only this transaction has.
        let may_draw = transaction.has_unfinished_query()
            && data.draft.as_ref().is_some_and(Draft::makes_a_sequence);
        if may_draw || data.is_torn || data.load.is_some() || !data.seen_later.is_empty() {
            return Err(concurrent_change());
        }
        let present = transaction.savepoint();
        let earlier = self.savepoints.iter().map(|it| (&it.draft, it.rows.as_ref()));
        let (mut moved, mut last): (Drafts, Option<&Draft>) = (Vec::new(), None);
        for (draft, rows) in earlier.chain([(&data.draft, Some(&present))]) {
            let next = match (draft, last) {
                (None, _) => None,
                (Some(it), Some(last)) if Arc::ptr_eq(it.catalog(), last.catalog()) => {
                    moved.last().cloned().flatten()
                }
                (Some(it), _) => Some(it.moved_to(step).ok_or_else(concurrent_change)?),
            };
            if rows.is_some_and(|it| !transaction.keeps_deferred_in(it, &catalog_of(&next, step))) {
                return Err(concurrent_change());
            }
            moved.push(next);
            last = draft.as_ref();
        }
        Ok(moved)
    }

    fn adopt(&mut self, step: &Step, mut drafts: Drafts) {
        let data = self.data.as_mut().expect("it has a snapshot");
        data.draft = drafts.pop().expect("the last is its own");
        data.origin.move_to(step.state.catalog.clone());
        for (savepoint, draft) in self.savepoints.iter_mut().zip(drafts) {
            savepoint.rows.iter_mut().for_each(|rows| rows.move_to(catalog_of(&draft, step)));
            savepoint.draft = draft;
        }
    }
}

//! A batch takes shortcuts for as long as nobody can tell: its first reads [need no snapshot](crate::batch), and its writes
//! take no locks before its commit. This decides, by the [effects](weir_sql::Effects) of each statement, which of those
//! it must give up first.

use weir_sql::{Effect, Effects, Statement};
use weir_txn::statement::{LastBinding, Outline, Prepared};
use weir_types::Result;

use crate::Session;
use crate::locks::Locking;

/// Whether `binding` only reads rows, and so may be one of the first reads of a batch.
pub(crate) fn only_reads(binding: &Outline) -> bool {
    binding.reads_data
        && matches!(binding.statement, Statement::Query { locking: false, .. })
        && !binding.effects.is_lasting()
}

/// Whether `binding` does nothing but read and change rows, so that a proof from before it is as good after it.
pub(crate) fn keeps_proofs(binding: &Outline) -> bool {
    use Statement::{Chain, Delete, Insert, Query, Update};
    matches!(binding.statement, Query { .. } | Insert(_) | Update(_) | Delete(_) | Chain { .. })
        && !binding.effects.calls_locks
        && !binding.effects.locks_rows
}

/// Whether `binding` could tell, or show to others, that earlier writes have yet to wait for their locks.
fn shows_locks(binding: &Outline) -> bool {
    match &binding.statement {
        Statement::Begin(_) | Statement::StartTransaction(_) => true,
        // They would wait by other limits.
        Statement::Set { name, .. } | Statement::Reset(Some(name)) => name.ends_with("_timeout"),
        Statement::Reset(None) => true,
        // The query of its arguments is judged when it has been bound.
        Statement::Perform { effect, .. } => !matches!(effect, Effect::Sleep | Effect::Notify),
        // Their queries are bound only when they run.
        Statement::Declare { .. } | Statement::Fetch { .. } | Statement::Explain(..) => true,
        // `statement_timestamp()` is read like a setting.
        _ => binding.effects.depends_on_its_turn() || binding.reads_settings(),
    }
}

impl Session {
    /// Whether a batch may have taken a shortcut.
    pub(crate) fn has_shortcuts(&self) -> bool {
        self.has_repeatable_work() || self.lags()
    }

    /// Gives up the shortcuts that the `next` statement could not follow. Fails with `40001` if the batch must be run again.
    pub(crate) async fn leave_shortcuts(&mut self, next: &Prepared) -> Result<()> {
        self.start_clock();
        let mut binding = next.last_binding();
        let catalog = self.batch.as_ref().map_or_else(|| self.catalog(), |it| it.catalog().clone());
        // A migration may have given it other effects. An error is left to the run.
        if binding.whole().is_none_or(|it| !std::sync::Arc::ptr_eq(&it.catalog, &catalog))
            && !binding.relations.is_empty()
        {
            binding = self.rebind(next, &catalog).await.map_or(binding, LastBinding::Whole);
        }
        if self.lags() && self.needs_freshness(&binding) {
            self.stop_lagging().await?;
        }
        if self.has_repeatable_work() && self.must_lock_before(&binding) {
            self.lock_batch(&binding).await?;
        }
        Ok(())
    }

    /// Notes that a statement with these `effects` is about to run.
    pub(crate) fn note_draws(&mut self, effects: Effects) {
        let Locking { is_in_turn, has_drawn_in_turn, .. } = &mut self.locks;
        *has_drawn_in_turn |=
            effects.draws && (*is_in_turn || effects.stamps_under_lock || effects.calls_locks);
        *is_in_turn |= effects.holds_old_rows || effects.calls_locks;
    }

    fn must_lock_before(&self, next: &Outline) -> bool {
        match next.statement {
            _ if self.outgrows_batch(next) => true,
            Statement::Begin(_) | Statement::StartTransaction(_) => true,
            Statement::Commit { .. } => false,
            _ if self.locks.locker.has_unlocked() || next.effects.unlocks => true,
            _ => self.has_unlocked_writes() && shows_locks(next),
        }
    }

    /// Whether a write of `binding` in the open transaction may leave its locks to the commit.
    pub(crate) fn may_defer_locks(&self, binding: &Outline) -> bool {
        let (settings, effects) = (&self.settings.current, binding.effects);
        // A timeout fails the statement that waits. In a block, it matters that this is not the `COMMIT`.
        let may_time_out = settings.lock_timeout.is_some()
            || settings.statement_timeout.is_some() && self.whole_block.is_some();
        !(self.locks_its_writes()
            || may_time_out
            || effects.locks_rows
            || effects.stamps_under_lock
            || self.has_unlocked_writes() && shows_locks(binding))
    }
}

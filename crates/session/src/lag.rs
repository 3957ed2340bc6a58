//! A serializable batch *lags* if its first read took an answer that was fresh only within the staleness bound.
//!
//! It goes on lagging when it becomes a transaction, and must catch up before a statement that is strict. It moves on if
//! its answers are still true, and is run again if not.
//!
//! Another run cannot replace answers that its client has seen, so it also catches up before it sends any early. One that
//! can do neither, as when it is too large to record, fails its strict statement.

use weir_log::{Step, Stream};
use weir_sql::{Effect, Statement};
use weir_txn::statement::{Outline, Prepared};
use weir_types::{Error, Position, Result, SqlState};

use crate::Session;

/// So many entries are looked at, to learn that they have changed nothing.
const MAX_EMPTY_ENTRIES: usize = 64;

/// The first position at which all is as it is at `position`, as far as the stream can tell.
fn last_change(stream: &Stream, mut position: Position) -> Position {
    let is_empty = |step: &Step| step.entry.changes.is_empty() && !step.entry.alters_state();
    for _ in 0..MAX_EMPTY_ENTRIES {
        let earlier = Position(position.0.saturating_sub(1));
        // A step has its changes only if the one before it is still there afterwards.
        if !stream.at(position).is_some_and(|step| is_empty(&step)) || stream.at(earlier).is_none()
        {
            break;
        }
        position = earlier;
    }
    position
}

pub(crate) fn outdated_reads() -> Error {
    let message =
        "could not serialize access, since an earlier answer of this batch is out of date";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("The transaction might succeed if retried.")
}

impl Session {
    pub(crate) fn lags(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.lags)
            || self.transaction.as_ref().is_some_and(|open| open.lags)
    }

    /// Whether it lags, and a read of a table would be strict.
    pub fn lags_behind_tables(&self) -> bool {
        self.lags() && self.are_tables_strict()
    }

    /// Likewise, or whether it could once it has begun with a read.
    pub fn may_come_to_lag(&self) -> bool {
        let is_between = self.batch.is_none() && self.transaction.is_none();
        (self.lags() || is_between && !self.is_read_committed() && self.past().is_none())
            && self.are_tables_strict()
    }

    /// Whether a batch that lags would have to catch up for `statement`.
    pub fn may_need_freshness(&self, statement: &Prepared) -> bool {
        let binding = statement.binding.lock();
        !matches!(binding.statement, Statement::Query { .. }) || self.needs_freshness(&binding)
    }

    pub(crate) fn needs_freshness(&self, binding: &Outline) -> bool {
        use Statement::{Begin, CopyOut, Ddl, Declare, Perform, Query, StartTransaction};
        match binding.statement {
            _ if binding.is_locking() || binding.effects.locks_rows => true,
            Query { .. } | CopyOut { .. } if binding.reads_data && self.is_strict(binding) => true,
            _ if !self.are_tables_strict() => false,
            // After these it may be too late to run it again.
            _ if binding.effects.calls_locks => true,
            Begin(_) | StartTransaction(_) | Declare { .. } | Ddl(_) => true,
            Perform { effect: Effect::SetValue, .. } => true,
            Query { .. } | CopyOut { .. } => false,
            _ => binding.statement.writes() || binding.needs.names_a_relation(),
        }
    }

    /// Moves a batch that lags to a position with all that has been acknowledged, and fails with `40001` if it must be run
    /// again for that. If none is open, sees that the next does not lag.
    pub async fn stop_lagging(&mut self) -> Result<()> {
        if !self.lags() {
            return self.await_proof().await;
        }
        self.start_clock();
        let guard = self.guard.clone();
        if !guard.run(self.move_batch_on()).await? {
            return Err(outdated_reads());
        }
        self.batch.iter_mut().for_each(|batch| batch.lags = false);
        self.transaction.iter_mut().for_each(|open| open.lags = false);
        Ok(())
    }

    /// Says whether it could.
    async fn move_batch_on(&mut self) -> Result<bool> {
        let latest = self.prove(true).await?.position;
        let head = self.worker.reach(latest).await?;
        let goal = last_change(self.worker.stream(), latest);
        if self.batch.is_some() {
            if goal > self.ceiling() {
                self.extend_batch(goal).await;
            }
            self.fix_batch_snapshot();
        }
        if self.batch_position() >= goal {
            return Ok(true);
        }
        // A refresh computes the views from their tables, where another run would take their answers.
        if self.may_start_over() && !self.has_written() {
            return Ok(false);
        }
        self.promote_batch();
        self.try_refresh(head).await
    }
}

//! A serializable batch *lags* if its first read took an answer that was fresh only within the staleness bound.
//!
//! It goes on lagging when it becomes a transaction, and must catch up before a statement that is strict. It moves on if
//! its answers are still true, and is run again if not.
//!
//! Once its client has seen those answers, another run cannot replace them. If they have changed, a batch that only reads
//! stays at its snapshot, since it must never fail. The session's later batches then catch up before their first replies.

use weir_log::{Step, Stream};
use weir_sql::{Effect, Statement};
use weir_txn::statement::Outline;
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

/// What a statement asks of a batch that lags.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    Nothing,
    /// That it catches up if it can.
    Freshness,
    /// That it fails otherwise, since the statement chooses rows to lock.
    Locks,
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

    pub(crate) fn need_of(&self, binding: &Outline) -> Need {
        use Statement::{Begin, CopyOut, Ddl, Declare, Perform, Query, StartTransaction};
        let needs_freshness = match binding.statement {
            _ if binding.is_locking() || binding.effects.locks_rows => return Need::Locks,
            Query { .. } | CopyOut { .. } => binding.reads_data && self.is_strict(binding),
            _ if !self.are_tables_strict() => false,
            // After these it could no longer be run again.
            Begin(_) | StartTransaction(_) | Declare { .. } | Ddl(_) => true,
            Perform { effect: Effect::SetValue, .. } => true,
            _ => binding.statement.writes() || binding.needs.names_a_relation(),
        };
        if needs_freshness { Need::Freshness } else { Need::Nothing }
    }

    /// Moves a batch that lags to a position with all that has been acknowledged. Fails with `40001` if it must be run
    /// again for that.
    pub(crate) async fn catch_up(&mut self, need: Need) -> Result<()> {
        let guard = self.guard.clone();
        if !guard.run(self.move_batch_on()).await? {
            if self.may_start_over() {
                return Err(outdated_reads());
            }
            self.proves_before_replies |= self.locks.is_interactive;
            if need == Need::Locks {
                return Err(outdated_reads());
            }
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

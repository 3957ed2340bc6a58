//! A serializable batch *lags* if its first read took an answer that was fresh only within the staleness bound.
//!
//! It goes on lagging when it becomes a transaction, and must catch up before a statement that is strict. It moves on if
//! its answers are still true, and is run again if not.
//!
//! Once its client has seen those answers, another run cannot replace them. It then need only get as far as the log was
//! when it began, which it tells by the entries' times. If its answers were out of date even then, it fails with `40001`,
//! and the session's later batches catch up before their first replies.

use tokio::task::JoinHandle;
use weir_log::{Step, Stream};
use weir_sql::{Effect, Statement};
use weir_txn::statement::Outline;
use weir_types::{Error, Position, Result, SqlState};

use crate::Session;

/// So many entries are looked at, to learn that they have changed nothing.
const MAX_EMPTY_ENTRIES: usize = 1024;

/// What is known of a batch that lags.
pub(crate) struct Lag {
    /// The time of its first read.
    began: i64,
    /// From its first replies on, finds where the log was then. Its client may take longer than the stream keeps its entries.
    start: Option<JoinHandle<Position>>,
}

impl Lag {
    pub fn since(began: i64) -> Lag {
        Lag { began, start: None }
    }
}

impl Drop for Lag {
    fn drop(&mut self) {
        self.start.iter().for_each(JoinHandle::abort);
    }
}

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

/// A position that has all which was committed by `time`, if the stream has a later entry.
fn position_at(stream: &Stream, time: i64) -> Option<Position> {
    let later = stream.first_where(Position(0), |step| step.entry.time > time)?;
    Some(last_change(stream, Position(later.0.saturating_sub(1))))
}

/// What a statement asks of a batch that lags.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    Nothing,
    /// It can do without, but a later statement could no longer catch up, or its commit would lose.
    Attempt,
    Freshness,
}

pub(crate) fn outdated_reads() -> Error {
    let message =
        "could not serialize access, since an earlier answer of this batch is out of date";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("The transaction might succeed if retried.")
}

impl Session {
    pub(crate) fn lags(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.lag.is_some())
            || self.transaction.as_ref().is_some_and(|open| open.lag.is_some())
    }

    fn lag(&mut self) -> Option<&mut Option<Lag>> {
        match &mut self.batch {
            Some(batch) => Some(&mut batch.lag),
            None => Some(&mut self.transaction.as_mut()?.lag),
        }
    }

    pub(crate) fn need_of(&self, binding: &Outline) -> Need {
        use Statement::{Begin, CopyOut, Declare, Perform, Query, StartTransaction};
        match binding.statement {
            _ if binding.is_locking() || binding.effects.locks_rows => Need::Freshness,
            Query { .. } | CopyOut { .. } if binding.reads_data && self.is_strict(binding) => {
                Need::Freshness
            }
            Query { .. } | CopyOut { .. } => Need::Nothing,
            _ if !self.are_tables_strict() => Need::Nothing,
            Begin(_) | StartTransaction(_) => Need::Attempt,
            _ if binding.statement.writes() => Need::Attempt,
            Declare { .. } => Need::Freshness,
            _ if binding.needs.names_a_relation() => Need::Freshness,
            Perform { effect: Effect::SetValue, .. } | Statement::Ddl(_) => Need::Attempt,
            _ => Need::Nothing,
        }
    }

    /// Moves a batch that lags to a position with all that was acknowledged before it began. Fails with `40001` if it
    /// must be run again for that.
    pub(crate) async fn catch_up(&mut self, need: Need) -> Result<()> {
        let guard = self.guard.clone();
        let has_caught_up = guard.run(async {
            let goal = self.goal().await?;
            self.move_batch_to(goal).await
        });
        if has_caught_up.await? {
            self.lag().and_then(Option::take);
        } else if need == Need::Freshness || self.may_start_over() {
            self.proves_before_replies |= self.locks.is_interactive;
            return Err(outdated_reads());
        }
        Ok(())
    }

    /// How far the batch must get.
    async fn goal(&mut self) -> Result<Position> {
        let lag = self.lag().and_then(Option::as_mut).expect("it lags");
        let (began, start) = (lag.began, lag.start.take_if(|start| start.is_finished()));
        let found = match start {
            Some(start) => start.await.ok(),
            None => None,
        };
        let latest = self.prove(true).await?.position;
        self.worker.reach(latest).await?;
        let stream = self.worker.stream();
        let start = found.or_else(|| position_at(stream, began)).filter(|_| !self.may_start_over());
        Ok(last_change(stream, latest).min(start.unwrap_or(latest)))
    }

    /// Says whether it has got to `goal`.
    async fn move_batch_to(&mut self, goal: Position) -> Result<bool> {
        let head = self.worker.reach(goal).await?;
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
        self.try_refresh(self.worker.stream().at(goal).unwrap_or(head)).await
    }

    /// Notes that replies of a batch which has yet to end are being sent.
    pub fn note_early_reply(&mut self) {
        let stream = self.worker.stream().clone();
        let Some(Some(Lag { began, start: start @ None })) = self.lag() else { return };
        let began = *began;
        *start = Some(tokio::spawn(async move {
            loop {
                let next = stream.head().position.next();
                if let Some(position) = position_at(&stream, began) {
                    return position;
                }
                stream.wait_for(next).await;
            }
        }));
    }
}

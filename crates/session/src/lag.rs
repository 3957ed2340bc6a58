//! A serializable batch *lags* if its first read took an answer that was fresh only within the staleness bound.
//!
//! It goes on lagging when it becomes a transaction, and must catch up before a statement that is strict. It moves on if
//! its answers are still true, and is run again if not.
//!
//! Once its client has seen those answers, another run cannot replace them. So it asks for a proof as it sends them,
//! without waiting for that, and need only get as far. If they were out of date even then, it fails with `40001`, and
//! the session's later batches catch up before their first replies.

use futures::FutureExt;
use tokio::task::JoinHandle;
use weir_sql::{Effect, Statement};
use weir_txn::statement::Outline;
use weir_types::{Error, Position, Result, SqlState};

use crate::Session;

/// What a batch that lags has done about that.
#[derive(Default)]
pub(crate) struct Lag {
    /// The proof that it asked for with its first replies.
    early_proof: Option<JoinHandle<Result<Position>>>,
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

    /// Replaces the lag of the open batch or transaction.
    fn replace_lag(&mut self, lag: Option<Lag>) -> Option<Lag> {
        let own = match &mut self.batch {
            Some(batch) => &mut batch.lag,
            None => &mut self.transaction.as_mut()?.lag,
        };
        std::mem::replace(own, lag)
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
        let early = self.replace_lag(Some(Lag::default())).and_then(|lag| lag.early_proof);
        let has_caught_up = guard.run(async {
            let early = match early {
                Some(proof) => proof.await.ok().and_then(Result::ok),
                None => None,
            };
            let goal = match early {
                Some(position) => position,
                None => self.prove(true).await?.position,
            };
            self.move_batch_to(goal).await
        });
        if has_caught_up.await? {
            self.replace_lag(None);
        } else if need == Need::Freshness || self.may_start_over() {
            self.proves_before_replies |= self.locks.is_interactive;
            return Err(outdated_reads());
        }
        Ok(())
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

    /// To be called before the client is sent the replies of a batch that has yet to end.
    pub(crate) async fn note_early_reply(&mut self) -> Result<()> {
        if !self.lags() || self.locks.is_interactive || !self.are_tables_strict() {
            return Ok(());
        }
        if self.proves_before_replies {
            return self.catch_up(Need::Attempt).await;
        }
        let mut proof = Box::pin(self.ask_for_latest());
        // It must be asked for before the client can act on those replies.
        let known = (&mut proof).now_or_never();
        let early_proof = Some(tokio::spawn(async move {
            match known {
                Some(position) => position,
                None => proof.await,
            }
        }));
        self.replace_lag(Some(Lag { early_proof }));
        Ok(())
    }
}

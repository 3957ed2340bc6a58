//! Writes outside a transaction.
//!
//! Each is a transaction of its own. Several that a client has pipelined may share one commit: they
//! still run in order and fail one by one, so the client can tell only by the time that it saves.

use std::sync::Arc;

use tokio::time::Instant;
use weir_exec::SavedValues;
use weir_log::Step;
use weir_sql::Statement;
use weir_txn::contention::Contention;
use weir_txn::outcome::{Outcome, Secured};
use weir_txn::statement::{Binding, Outline, Prepared};
use weir_txn::writes::{Job, Recency, Verdict};
use weir_types::{Position, Result, SqlState};

use super::{Input, Session};
use crate::admission::Admitted;
use crate::transaction::large_write::max_logged_rows;

/// The most writes that go alone after others have failed to commit together.
const MAX_WRITES_APART: u32 = 16;
/// After a conflict, so many batches wait until they can see the session's own last writes.
const WARY_BATCHES: u32 = 16;

/// What a session has learned about committing its pipelined writes together.
///
/// Writes that keep losing may be of hot rows, and only one that is alone can wait in a row's line. But
/// each of those takes a round trip while all the rest wait, so they grow many only by degrees.
#[derive(Default)]
pub(super) struct Batching {
    /// How many writes are still to go alone.
    apart: u32,
    /// How many did after the last failure. Each success halves it.
    penalty: u32,
    /// How many batches are still to be wary.
    wary: u32,
}

impl Batching {
    fn note(&mut self, has_failed: bool) {
        if has_failed {
            self.penalty = (self.penalty * 2).clamp(1, MAX_WRITES_APART);
            self.apart = self.penalty;
        } else {
            self.penalty /= 2;
            self.wary = self.wary.saturating_sub(1);
        }
    }
}

/// Whether an autocommit write must be run as a transaction is: it locks rows, takes a value in the order of a
/// row's lock, or must wait for an upstream.
fn needs_transaction(binding: &Outline) -> bool {
    binding.followed.is_some() || binding.effects.locks_rows || binding.effects.stamps_under_lock
}

impl Session {
    /// Runs a statement that writes rows or locks them.
    pub(super) async fn write(&mut self, statement: &Prepared, input: &Input) -> Result<Outcome> {
        let binding = statement.last_binding();
        match binding.statement.locking_queries().next().filter(|_| !binding.statement.writes()) {
            Some(query) => {
                self.check_writable(&format!("SELECT {}", query.targets[0].strength.clause()))?
            }
            None => self.check_writable(weir_txn::writes::verb(&binding.statement))?,
        }
        let outcome = match self.transaction {
            Some(_) if self.has_changed_anything() => {
                self.write_in_transaction(statement, input).await
            }
            Some(_) => {
                let earlier = &self.relations_used();
                let outcome = self.write_in_transaction(statement, input).await;
                self.stage_after(outcome, (statement, input), earlier).await
            }
            None => match self.write_alone(statement, input).await {
                failed @ Err(_) => {
                    Box::pin(self.stage_alone_after(failed, (statement, input))).await
                }
                done => done,
            },
        };
        self.note_locks(false).await;
        outcome
    }

    async fn write_alone(&mut self, statement: &Prepared, input: &Input) -> Result<Outcome> {
        self.batching.apart = self.batching.apart.saturating_sub(1);
        self.await_news().await?;
        if !needs_transaction(&statement.binding.lock()) {
            match self.write_without_locks(statement, input).await {
                Err(error) if error.message == weir_exec::needs_locks().message => {}
                result => return result,
            }
        }
        Box::pin(self.write_with_locks(statement, input)).await
    }

    /// Whether an autocommit write that is about to begin can let go of all locks, and so wait for memory as long as that
    /// takes. Whoever has the memory may be waiting for one. A `COPY` needs its table's columns to stay as they are.
    pub(crate) fn can_outwait_others(&self, input: &Input) -> bool {
        !matches!(input, Input::Rows(..)) && !self.locks.locker.has_locks()
    }

    /// Its place in the line for memory.
    pub(crate) fn turn_of_autocommit(&self, input: &Input) -> weir_txn::grant::Turn {
        match self.can_outwait_others(input) {
            true => self.grant.turn_without_locks(),
            false => self.grant.turn_to_write(),
        }
    }

    async fn write_without_locks(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Outcome> {
        let lets_go = self.can_outwait_others(input);
        let mut turn = self.turn_of_autocommit(input);
        // What an update draws for a row should rise with the row's versions.
        let is_insert = matches!(&statement.binding.lock().statement, Statement::Insert(it) if it.on_conflict.as_ref().is_none_or(|it| matches!(it.action, weir_plan::ConflictAction::Nothing)));
        let _recording = is_insert.then(|| self.last_values.record_statement());
        let saved = self.last_values.save();
        loop {
            match self.run_write(statement, input, &saved).await {
                Err(error) if error.code == SqlState::OUT_OF_MEMORY => {
                    if lets_go {
                        self.relation_locks.release();
                        self.locks.contention.release();
                    }
                    Box::pin(self.guard.run(turn.wait_after(error))).await?;
                }
                result => {
                    self.relation_locks.release();
                    self.locks.contention.release();
                    return result;
                }
            }
        }
    }

    async fn run_write(
        &mut self,
        statement: &Prepared,
        input: &Input,
        saved: &SavedValues,
    ) -> Result<Outcome> {
        let mut contention = Contention::new(self.locks.locker.clone());
        (contention.role, contention.is_read_committed) =
            (Some(self.role()), self.is_read_committed());
        let (mut is_first, mut goes_alone) = (true, false);
        loop {
            self.guard.check()?;
            // The catalog may change faster than a large statement can be bound. So after the first time, it
            // runs on the snapshot that it was bound for, and the log decides whether the changes matter.
            let pin = |step: Arc<Step>| {
                (self.worker.pins().pin(step.position), step.outline(), Instant::now())
            };
            let bound = (!std::mem::take(&mut is_first)).then(|| pin(self.worker.stream().head()));
            let binding = self.binding_of_write(statement, input).await?;
            // A migration may have given it other effects.
            if binding.effects.stamps_under_lock {
                return Err(weir_exec::needs_locks());
            }
            if !self.relation_locks.try_share(&binding.relations) {
                contention.release();
                Box::pin(self.wait_to_share(&binding.relations)).await?;
                continue;
            }
            let recency = match &bound {
                Some((_, step, began)) if Arc::ptr_eq(&step.state.catalog, &binding.catalog) => {
                    Recency::Bound(step.clone(), began.elapsed())
                }
                _ => Recency::Stored(self.floor),
            };
            let max_rows = max_logged_rows(&binding.statement);
            let job = Job { goes_alone, max_rows, ..self.job(binding, input.clone(), saved) };
            let verdict = self.worker.write(job, recency, &mut contention).await;
            if let Verdict::Awaits(id) = verdict {
                self.relation_locks.release();
                contention.release();
                self.guard.wait(Instant::now(), Box::pin(self.relation_locks.outlast(id))).await?;
            } else if let Verdict::Locked(locks, run) = verdict {
                goes_alone = locks.is_empty();
                if !goes_alone {
                    let to_log = (self.worker.stream(), &self.guard);
                    Box::pin(contention.wait_for(locks, run, to_log)).await?;
                }
                if contention.needs_row_locks() {
                    self.last_values.restore(saved);
                    return Err(weir_exec::needs_locks());
                }
            } else if let Some(result) = self.conclude(verdict) {
                return result;
            }
        }
    }

    /// Whether a statement could be given to [`write_together`](Self::write_together) now.
    pub fn can_write_together(&self, statement: &Prepared) -> bool {
        self.admit_together(statement).is_some()
    }

    fn admit_together(&self, statement: &Prepared) -> Option<Admitted<Arc<Binding>>> {
        use Statement::{Delete, Insert, Update};
        let binding = statement.binding.lock().whole()?.clone();
        let is_plain = matches!(binding.statement, Insert(_) | Update(_) | Delete(_))
            && !needs_transaction(&binding)
            && self.transaction.is_none()
            && self.batch.is_none()
            && self.batching.apart == 0
            && !self.is_read_only()
            && !self.locks.locker.has_locks()
            && !self.deletes_rows_at_commit();
        is_plain.then(|| self.admit_at_hand(binding, &self.catalog()))?
    }

    /// Runs consecutive lone writes, and returns the results of the first few, perhaps of none. The
    /// rest have not been run.
    pub async fn write_together(
        &mut self,
        writes: Vec<(Arc<Prepared>, Input)>,
    ) -> Vec<Result<Outcome>> {
        // Alone, the first of them will wait for the news.
        if !self.worker.stream().has_all_news() {
            return Vec::new();
        }
        self.start_clock();
        let saved = self.last_values.save();
        let (began, (statements, inputs)): (_, (Vec<_>, Vec<_>)) =
            (tokio::time::Instant::now(), writes.into_iter().unzip());
        let job = |(statement, input): (&Arc<Prepared>, Input)| {
            Some(self.job(self.admit_together(statement)?.binding(), input, &saved))
        };
        let Some(jobs) = statements.iter().zip(inputs).map(job).collect::<Option<Vec<_>>>() else {
            return Vec::new();
        };
        // Alone, a write can wait for its locks.
        if !jobs.iter().all(|job| self.relation_locks.try_share(&job.binding.relations)) {
            self.relation_locks.release();
            return Vec::new();
        }
        let mut verdicts = None;
        if self.batching.wary == 0 {
            verdicts = self.worker.write_together(&jobs, Recency::Stored(Position(0))).await;
            self.batching.wary = if verdicts.is_none() { WARY_BATCHES } else { 0 };
        }
        if verdicts.is_none() {
            // They may be of the same rows as the session's own last writes.
            self.worker.catch_up(self.floor).await;
            verdicts = self.worker.write_together(&jobs, Recency::Newest).await;
        }
        self.relation_locks.release();
        let verdicts = verdicts.unwrap_or_default();
        if verdicts.is_empty() {
            self.last_values.restore(&saved);
        }
        self.batching.note(verdicts.is_empty());
        let results = Vec::from_iter(verdicts.into_iter().map_while(|it| self.conclude(it)));
        statements[..results.len()].iter().for_each(|it| self.note_run(it, began, None));
        results
    }

    fn job(&self, binding: Arc<Binding>, input: Input, saved: &SavedValues) -> Job {
        let (guard, grant) = (self.guard.clone(), self.grant.clone());
        let (last_values, values_before) = (self.last_values.clone(), saved.clone());
        Job {
            binding,
            input,
            role: self.role(),
            goes_alone: false,
            max_rows: None,
            guard,
            grant,
            last_values,
            values_before,
        }
    }

    /// The result of a job, unless it is to be run again.
    fn conclude(&mut self, verdict: Verdict) -> Option<Result<Outcome>> {
        let Verdict::Settled { at, result } = verdict else { return None };
        self.floor = self.floor.max(at);
        self.note_present();
        Some(result.map(Secured::into_outcome))
    }
}

#[test]
fn few_writes_go_alone_unless_batches_keep_failing() {
    let mut batching = Batching::default();
    let mut apart_after = |outcomes: &[bool]| {
        outcomes.iter().for_each(|&has_failed| batching.note(has_failed));
        batching.apart
    };
    assert_eq!([apart_after(&[true]), apart_after(&[false, true])], [1, 1]);
    assert_eq!(apart_after(&[true; 6]), MAX_WRITES_APART);
    assert_eq!(apart_after(&[false, true]), MAX_WRITES_APART);
    assert_eq!(apart_after(&[false, false, false, false, false, true]), 1);
}

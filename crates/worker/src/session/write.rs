//! Writes outside a transaction.
//!
//! Each is a transaction of its own. Several that a client has pipelined may share one commit: they
//! still run in order and fail one by one, so the client can tell only by the time that it saves.

use std::sync::Arc;

use weir_sql::Statement;
use weir_types::{Result, SqlState};

use super::{Input, Session};
use crate::outcome::Outcome;
use crate::statement::{Binding, Prepared};
use crate::writes::{Job, Verdict};

/// After writes have failed to commit together, this many go alone. They may be of hot rows, and
/// only a write that is alone can wait in a row's line.
const WRITES_APART: u32 = 16;

impl Session {
    pub(super) async fn write_alone(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Outcome> {
        self.writes_apart = self.writes_apart.saturating_sub(1);
        let mut turn = self.room.turn_to_write();
        loop {
            match self.run_write(statement, input).await {
                Err(error) if error.code == SqlState::OUT_OF_MEMORY => {
                    Box::pin(self.guard.run(turn.wait_after(error))).await?;
                }
                result => return result,
            }
        }
    }

    async fn run_write(&mut self, statement: &Prepared, input: &Input) -> Result<Outcome> {
        loop {
            let binding = self.current_binding(statement).await?;
            let catalog = binding.catalog.clone();
            let job = self.job(binding, input.clone());
            let verdict = self.worker.write(job).await;
            match self.conclude(verdict) {
                Some(Err(error)) if self.worker.migrations().casts_doubt_on(&error, &catalog) => {
                    let head = self.worker.stream().head();
                    self.guard.run(self.worker.migrations().outlast(&error, &head.state)).await?;
                }
                Some(result) => return result,
                None => {}
            }
        }
    }

    /// Whether a statement could be given to [`write_together`](Self::write_together) now.
    pub fn can_write_together(&self, statement: &Prepared) -> bool {
        use Statement::{Delete, Insert, Update};
        let binding = statement.binding.lock();
        matches!(binding.statement, Insert(_) | Update(_) | Delete(_))
            && binding.suits(&binding.catalog, self.zone())
            && self.transaction.is_none()
            && self.writes_apart == 0
            && !self.is_read_only()
    }

    /// Runs consecutive lone writes, and returns the results of the first few, perhaps of none. The
    /// rest have not been run.
    pub async fn write_together(
        &mut self,
        writes: Vec<(Arc<Prepared>, Input)>,
    ) -> Vec<Result<Outcome>> {
        self.start_clock();
        let job = |(statement, input): (Arc<Prepared>, Input)| {
            self.job(statement.binding.lock().clone(), input)
        };
        let jobs: Vec<Job> = writes.into_iter().map(job).collect();
        // They would be sure to conflict with the session's own last writes of the same rows.
        self.worker.catch_up(self.floor).await;
        let verdicts = self.worker.write_together(&jobs).await;
        if verdicts.is_empty() {
            self.writes_apart = WRITES_APART;
        }
        verdicts.into_iter().map_while(|verdict| self.conclude(verdict)).collect()
    }

    fn job(&self, binding: Arc<Binding>, input: Input) -> Job {
        let (guard, room) = (self.guard.clone(), self.room.clone());
        Job { binding, input, guard, room, last_values: self.last_values.clone() }
    }

    /// The result of a job, unless it is to be bound again.
    fn conclude(&mut self, verdict: Verdict) -> Option<Result<Outcome>> {
        let Verdict::Settled { at, result } = verdict else { return None };
        self.floor = self.floor.max(at);
        Some(result)
    }
}

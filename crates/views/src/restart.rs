//! Begins a fill again, when that is cheaper for everyone than to go on.
//!
//! A heavy key comes from its keeper at a later position than a fill that has waited for it. To compute it again at each such
//! fill's own position would multiply a storm by its readers. So they begin again where the key is a cell, and only a few that
//! have done so in vain may *insist* on their position.
//!
//! A fill that others crowd out of memory begins again too. Those of one view then go one at a time, or none might ever finish.

use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_dataflow::Asker;
use weir_types::{HashMap, Position, ReaderId, Row};

use crate::answers::Cached;
use crate::limits::{
    CROWDED_PAUSE, MAX_INSISTENT_FILLS, MAX_LAG, RESTART_PATIENCE, RESTARTS_BEFORE_INSISTING,
};
use crate::{ReadError, ViewQuery, Views, refusal};

/// For what a fill is given up, so that it can begin again.
#[derive(Clone, Copy, PartialEq)]
pub enum Restart {
    Never,
    /// What it has advised has been learned.
    ForPlan,
    /// That, or a heavy key has become a cell only at a later position.
    ForPlanOrKey,
}

/// The turns of the fills that have begun again.
pub struct Restarts {
    insistent: Semaphore,
    crowded_out: parking_lot::Mutex<HashMap<ReaderId, Weak<Mutex<()>>>>,
}

impl Restarts {
    pub fn new() -> Restarts {
        Restarts { insistent: Semaphore::new(MAX_INSISTENT_FILLS), crowded_out: Default::default() }
    }

    /// Waits behind the other fills of `view` that have been crowded out.
    async fn turn_at_memory(&self, view: ReaderId) -> OwnedMutexGuard<()> {
        let line = {
            let mut lines = self.crowded_out.lock();
            lines.retain(|_, line| line.strong_count() > 0);
            let line = lines.get(&view).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(view, Arc::downgrade(&line));
            line
        };
        line.lock_owned().await
    }
}

impl Views {
    /// Computes an answer at the latest position of the cells. Its first attempt is at `ceiling`, if that is earlier.
    pub(crate) async fn attempt_fill(
        &self,
        query: &ViewQuery,
        params: Row,
        ceiling: Position,
    ) -> Result<Cached, ReadError> {
        let mut step = self.step_within(Position(0), ceiling).await;
        let (mut restarts, mut deadline, mut insistence, mut turn) = (0, None, None, None);
        let mut deadline = || *deadline.get_or_insert_with(|| Instant::now() + RESTART_PATIENCE);
        loop {
            if !Arc::ptr_eq(&step.state.catalog, query.program.catalog()) {
                return Err(ReadError::Outdated);
            }
            let restart =
                if insistence.is_some() { Restart::ForPlan } else { Restart::ForPlanOrKey };
            let why = match self.answer_at(query, &params, &step, restart).await {
                Err(ReadError::Unavailable(error)) if error.is_crowded_out() => {
                    // A query of tables is better off as a one-off query, which has other memory.
                    if query.admission.is_some() {
                        return Err(ReadError::TooLarge);
                    }
                    insistence = None;
                    let why = "this worker has no memory free to fill it";
                    if turn.is_some() {
                        Box::pin(sleep(CROWDED_PAUSE)).await;
                    } else {
                        let next = self.0.restarts.turn_at_memory(query.reader);
                        let next = Box::pin(timeout_at(deadline(), next)).await;
                        turn = Some(next.map_err(|_| ReadError::Unavailable(refusal(why)))?);
                    }
                    why
                }
                Err(ReadError::Unavailable(error)) if error == Asker::too_early() => {
                    if restarts >= RESTARTS_BEFORE_INSISTING {
                        insistence = self.0.restarts.insistent.try_acquire().ok();
                    }
                    let head = self.0.homes.stream.head().position;
                    let _ = Box::pin(timeout(MAX_LAG, self.0.cells.reach(head))).await;
                    "its heavy keys change faster than they can be fetched"
                }
                outcome => return outcome,
            };
            if restarts >= RESTARTS_BEFORE_INSISTING
                && insistence.is_none()
                && Instant::now() > deadline()
            {
                return Err(ReadError::Unavailable(refusal(why)));
            }
            (step, restarts) = (self.0.cells.reach(Position(0)).await, restarts + 1);
        }
    }
}

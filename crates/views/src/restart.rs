//! Begins a fill again, when that is cheaper for everyone than to go on.
//!
//! A heavy key comes from its keeper at a later position than a fill that has waited for it. To compute it again at each such
//! fill's own position would multiply a storm by its readers. So they begin again where the key is a cell, and only a few that
//! have done so in vain may *insist* on their position. A fill that others crowd out of memory begins again too, after a pause.

use std::sync::Arc;

use tokio::time::{Instant, sleep, timeout};
use weir_dataflow::Asker;
use weir_types::{Position, Row};

use crate::answers::Cached;
use crate::limits::{CROWDED_PAUSE, MAX_LAG, RESTART_PATIENCE, RESTARTS_BEFORE_INSISTING};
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

impl Views {
    /// Computes an answer at the latest position of the cells. Its first attempt is at `ceiling`, if that is earlier.
    pub(crate) async fn attempt_fill(
        &self,
        query: &ViewQuery,
        params: Row,
        ceiling: Position,
    ) -> Result<Cached, ReadError> {
        let mut step = self.step_within(Position(0), ceiling).await;
        let (mut restarts, mut deadline, mut insistence) = (0, None, None);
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
                    Box::pin(sleep(CROWDED_PAUSE * (restarts + 1))).await;
                    "this worker has no memory free to fill it"
                }
                Err(ReadError::Unavailable(error)) if error == Asker::too_early() => {
                    if restarts >= RESTARTS_BEFORE_INSISTING {
                        insistence = self.0.insistent_fills.try_acquire().ok();
                    }
                    let head = self.0.homes.stream.head().position;
                    let _ = Box::pin(timeout(MAX_LAG, self.0.cells.reach(head))).await;
                    "its heavy keys change faster than they can be fetched"
                }
                outcome => return outcome,
            };
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + RESTART_PATIENCE);
            if restarts >= RESTARTS_BEFORE_INSISTING
                && insistence.is_none()
                && Instant::now() > deadline
            {
                return Err(ReadError::Unavailable(refusal(why)));
            }
            (step, restarts) = (self.0.cells.reach(Position(0)).await, restarts + 1);
        }
    }
}

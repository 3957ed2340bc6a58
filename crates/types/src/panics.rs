//! Keeps a bug in a pure computation from stopping the node.
//!
//! A panic usually does stop it, since what it broke off may have left shared state half changed. But the planner
//! changes nothing, and any client chooses its input. A panic there fails only the statement. So does one in a function of SQL,
//! which would otherwise stop every replica that computes an index for a row in the log, and again after each restart.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{Error, Result, SqlState};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// The result of `work`, or an internal error if it panics. It must change nothing that is used after it has failed.
pub fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    outcome.unwrap_or_else(|_| {
        let error =
            Error::new(SqlState::INTERNAL_ERROR, "Weir could not plan or compute the statement");
        Err(error.with_hint("This is a bug in Weir. The worker's log says where."))
    })
}

/// Whether a panic on this thread would now be [contained](contain).
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

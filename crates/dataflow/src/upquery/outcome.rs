//! The result of an upquery for one key.

use serde::{Deserialize, Serialize};
use weir_plan::unfit;
use weir_types::Result;

/// What became of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome<T> {
    /// It was computed.
    Done {
        /// What was asked for.
        value: T,
        /// The rows that were read for it, with 16 more for each lookup.
        cost: u64,
    },
    /// It would cost more than was allowed.
    Heavy,
    /// An expression failed, perhaps for a row that the key's reader is not to know of.
    Failed,
}

impl<T> Outcome<T> {
    /// The same, with another value.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Outcome<U> {
        match self {
            Outcome::Done { value, cost } => Outcome::Done { value: change(value), cost },
            Outcome::Heavy => Outcome::Heavy,
            Outcome::Failed => Outcome::Failed,
        }
    }

    /// The value and its cost, if it was computed.
    pub fn done(self) -> Option<(T, u64)> {
        let Outcome::Done { value, cost } = self else { return None };
        Some((value, cost))
    }

    /// The value, or the error on which a statement does without its materializations.
    pub fn into_result(self) -> Result<T> {
        match self {
            Outcome::Done { value, .. } => Ok(value),
            Outcome::Heavy | Outcome::Failed => Err(unfit()),
        }
    }
}

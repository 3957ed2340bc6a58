//! What a read of a view comes to.

use weir_types::{Error, PackedRows, Position, Result, SqlState};

pub type Outcome = Result<Answer, ReadError>;

/// The result of a query, and the positions at which it is true.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// Its rows, or the error of one of its expressions.
    pub rows: Result<PackedRows>,
    /// The first such position, as far as is known.
    pub since: Position,
    /// The last.
    pub upto: Position,
}

/// Why a read has no answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// It is too large to cache, or its parameters need a plan of their own. Compute it from a snapshot
    /// instead, and stream it.
    TooLarge,
    /// The catalog has changed since the query was planned. Do likewise, or plan it again.
    Outdated,
    /// Its view has more misses than can be filled.
    Shed,
    /// There is no answer to be had for now.
    Unavailable(Error),
}

impl ReadError {
    /// What to tell the client, unless the answer may be computed from a snapshot instead.
    pub fn refusal(self) -> Option<Error> {
        match self {
            Self::TooLarge | Self::Outdated => None,
            Self::Shed => Some(refusal("too many of its keys are waiting to be filled")),
            Self::Unavailable(error) => Some(error),
        }
    }
}

pub fn refusal(why: &str) -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, format!("cannot read the view now: {why}"))
        .with_hint("Retry, on another worker if you can.")
}

//! The lookups that a flow asks for.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use weir_types::{Budget, Position, TableId};

use crate::operators::{Fact, Question};

/// A question, its answer, and what computing that has cost if it is a materialization's row or span.
pub type Answer = (Question, Fact, Option<u64>);

/// The bounds on the lookups of one flow.
#[derive(Clone)]
pub struct LookupLimits {
    pub attempts: u32,
    pub allowance: Arc<AtomicU64>,
    /// For the lists that have been read, until the flow has them.
    pub budget: Budget,
}

/// Questions that are answered together. One that is slow holds up only the others of its kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    OnDisk(Position),
    Stretches,
    Rows(TableId),
    Lists(TableId, Position),
    /// The rows of a materialization that cross the edge of a window, and the most rows that could be followed.
    Spans(TableId, Position, usize),
    Referrers(TableId, usize, Position, usize),
    Extremes(TableId, usize, Position),
}

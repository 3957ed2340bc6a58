//! The lookups that a flow asks for, when a row is not at hand.

use std::sync::Arc;

use futures::future::BoxFuture;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_types::{Budget, Position, TableId};

use super::Flows;
use crate::funds::Funds;
use crate::operators::{Fact, Question};

/// A question, its answer, and what computing that has cost if it is a materialization's row or span.
pub type Answer = (Question, Fact, Option<u64>);

/// The bounds on the lookups of one flow.
#[derive(Clone)]
pub struct LookupLimits {
    pub attempts: u32,
    pub funds: Funds,
    /// For the lists that have been read, until the flow has them.
    pub budget: Budget,
}

/// Questions that are answered together. One that is slow holds up only the others of its kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    OnDisk(Position),
    Stretches,
    Rows(TableId),
    /// The same, for keys that cost less than any heavy one. They would rather be fetched again than have one brought to them.
    CheapRows(TableId),
    Lists(TableId, Position),
    /// The rows of a materialization that cross the edge of a window, and the most rows that could be followed.
    Spans(TableId, Position, usize),
    Referrers(TableId, usize, Position, usize),
    Extremes(TableId, usize, Position),
}

/// Gets what a flow does not have at hand.
///
/// That is the filler's work, and the filler in turn runs flows to replay changes. This trait is what lets flows be the lower
/// layer. It is always a type parameter, so no call is dynamic.
pub trait Lookups: Send + Sync + 'static {
    /// The flows that it looks rows up for.
    fn flows(&self) -> &Flows;

    /// Answers some `questions` of one `kind`, at `step`. Each gets an answer, which may be that it is unknown.
    fn look_up(
        self: Arc<Self>,
        step: Arc<Step>,
        kind: Kind,
        questions: Vec<Question>,
        limits: LookupLimits,
    ) -> BoxFuture<'static, Vec<Answer>>;

    /// Offers the cache the rows that `range` has at `step`. Computing them has had this `cost`.
    fn offer(self: &Arc<Self>, range: &Range, prefix: Prefix, step: &Step, cost: u64);
}

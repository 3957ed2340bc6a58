//! The outcome of a run: how much was done, and which promises were broken.

use std::fmt;

/// More than this many say nothing new.
const MAX_VIOLATIONS: usize = 10;

/// Which promise was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// No order of the writes, in real time, gives them the replies that they got.
    Unserializable,
    /// A read equals no prefix of the writes, or two reads need different orders.
    WrongAnswer,
    /// A read lacks a write that was acknowledged longer ago than its bound.
    Stale,
    /// A read broke what `session` or `strict` adds.
    Consistency,
    /// Two transactions that a lock or a constraint should have kept apart both took effect.
    Exclusion,
    /// A connection saw the schema as it was before a completed migration.
    Migration,
    /// A migration failed or lost a write.
    FailedWrite,
    /// A statement failed with an error that no fault excuses.
    UnexpectedError,
    /// With no fault and no rival, a statement was refused, conflicted, was left in doubt or never ended.
    NoCause,
    /// With every fault over, a worker does not serve, or deleted rows are back.
    NoConvergence,
    /// The search gave up, or the database was not fresh, so nothing is known.
    Undecided,
    /// The run did too little to show anything.
    TooLittle,
}

/// A broken promise, with the evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which promise.
    pub kind: Kind,
    /// What was seen. Times count from the workload's creation.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}: {}", self.kind, self.detail)
    }
}

impl std::error::Error for Violation {}

/// How much a run has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Rounds played and checked.
    pub rounds: u64,
    /// Reads answered.
    pub reads: u64,
    /// Lone writes acknowledged.
    pub writes: u64,
    /// Transactions that wrote and committed.
    pub transactions: u64,
    /// Transactions that committed in the contests for locks.
    pub contested: u64,
    /// Migrations completed.
    pub migrations: u64,
    /// Writes and commits of unknown outcome.
    pub unknown: u64,
    /// Transactions that got `40001` or `40P01`.
    pub conflicts: u64,
    /// Statements that got `57P03`.
    pub refusals: u64,
}

/// What a run has found so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// How much it did.
    pub counts: Counts,
    /// The first few violations.
    pub violations: Vec<Violation>,
    /// The first statement that got `57P03`: why, when and where.
    pub first_refusal: Option<String>,
    /// How many statements have been without a reply since before the cluster was calm.
    pub unanswered: usize,
}

impl Report {
    pub(crate) fn add(&mut self, violation: Violation) {
        if self.violations.len() < MAX_VIOLATIONS {
            self.violations.push(violation);
        }
    }

    /// Passes if no promise was broken, and the run did at least as much as `rounds` rounds
    /// would at a fifth of their healthy yield, and completed a migration beside them and a contested commit.
    pub fn verdict(&self, rounds: u64) -> Result<(), Violation> {
        if let Some(violation) = self.violations.first() {
            return Err(violation.clone());
        }
        let did = self.counts;
        let enough = did.rounds >= rounds
            && did.reads >= 52 * rounds
            && did.writes >= 10 * rounds
            && did.transactions >= 2 * rounds
            && (did.migrations > 0 || rounds == 0)
            && did.contested > 0;
        let detail = format!("{did:?} is less than {rounds} rounds' worth");
        enough.then_some(()).ok_or(Violation { kind: Kind::TooLittle, detail })
    }
}

//! A block whose `COMMIT` has arrived with its `BEGIN` is run as a batch.
//!
//! Its client is told nothing before the end. So its writes need no locks, the leader may redo them, and after a conflict
//! all of it is run again. It becomes a real block if a statement fails, since the client will then find it open, and before
//! any statement by which others could tell that it has no locks.

use weir_expr::Expr;
use weir_plan::Plan;
use weir_sql::Statement;
use weir_txn::statement::{Prepared, plan_of};

use crate::Session;
use crate::locks::waits_only_for_locks;

/// How far such a block has come. A run that is repeated leaves this as it is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WholeBlock {
    Expected,
    Begun,
    /// An error is that of its `COMMIT`, and so ends it.
    Committing,
}

/// Whether `statement` does no more in a batch than in a block.
fn suits_batch(statement: &Statement) -> bool {
    let is_of_locks =
        |it: &Expr| matches!(it, Expr::Call(function, _) if function.name().contains("advisory"));
    match statement {
        Statement::Begin(_)
        | Statement::StartTransaction(_)
        | Statement::Set { .. }
        | Statement::Commit { chain: false } => true,
        Statement::Chain { steps, .. } => steps.iter().all(suits_batch),
        Statement::Query { .. }
        | Statement::Insert(_)
        | Statement::Update(_)
        | Statement::Delete(_) => {
            let operators = plan_of(statement).into_iter().flat_map(Plan::operators);
            waits_only_for_locks(statement)
                && !operators.flat_map(Plan::exprs).any(|it| it.contains(&is_of_locks))
        }
        _ => false,
    }
}

impl Session {
    /// Says that the next statement is a `BEGIN`, and that no reply will be asked for before its `COMMIT`.
    pub fn expect_whole_block(&mut self) {
        // Only a block waits for the upstreams of the tables that it may come to read.
        let follows = self.worker.stream().head().state.subscriptions.iter().next().is_some();
        if self.transaction.is_none() && self.batch.is_none() && !follows {
            self.whole_block = Some(WholeBlock::Expected);
        }
    }

    /// Says that the error which is about to be reported takes the place of an earlier statement's reply.
    pub fn fail_earlier(&mut self) {
        self.whole_block = self.whole_block.map(|_| WholeBlock::Begun);
    }

    /// Whether a whole block must become a real one before the `next` statement.
    pub(crate) fn outgrows_batch(&self, next: &Prepared) -> bool {
        self.whole_block.is_some() && !suits_batch(&next.binding.lock().statement)
    }

    /// Makes a real block of a whole one, unless that has yet to begin or has come to its end.
    pub(crate) fn leave_batch(&mut self) {
        match self.whole_block.take() {
            Some(WholeBlock::Begun) => self.open_implicit().explicit = true,
            Some(WholeBlock::Committing) => self.has_lost_block = true,
            Some(WholeBlock::Expected) | None => {}
        }
    }
}

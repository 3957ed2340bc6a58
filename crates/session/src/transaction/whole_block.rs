//! A block whose `COMMIT` has arrived with its `BEGIN` is run as a batch.
//!
//! Its client is told nothing before the end. So its writes need no locks, the leader may redo them, and after a conflict
//! all of it is run again. It becomes a real block if a statement fails, since the client will then find it open, and before
//! any statement by which others could tell that it has no locks.

use weir_sql::Statement;
use weir_txn::statement::Outline;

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

/// Whether `binding` does no more in a batch than in a block, once the batch has left its [shortcuts](crate::shortcut).
fn suits_batch(binding: &Outline) -> bool {
    match binding.statement {
        Statement::Begin(_)
        | Statement::StartTransaction(_)
        | Statement::Set { .. }
        | Statement::Commit { chain: false } => true,
        Statement::CopyOut { .. } => false,
        _ => waits_only_for_locks(binding) && !binding.effects.calls_locks,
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
    pub(crate) fn outgrows_batch(&self, next: &Outline) -> bool {
        self.whole_block.is_some() && !suits_batch(next)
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

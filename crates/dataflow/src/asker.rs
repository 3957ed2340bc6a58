//! Who wants a key, and so what may be spent on getting it at exactly their position.

use std::sync::atomic::Ordering::Relaxed;

use weir_plan::{Prefix, Range, unfit};
use weir_types::{Error, Result, SqlState};

use crate::cells::Version;
use crate::funds::{Bill, Funds};

/// Who asks for some keys at a position.
#[derive(Clone, Copy)]
pub enum Asker<'a> {
    /// One who must have them there, whatever that costs.
    Snapshot,
    /// A fill that could begin again at a later position. It is told to, by [`Asker::too_early`], rather than have a heavy key's
    /// changes replayed, or the key computed once more, for its sake alone. An owner asks as one, whoever has asked it.
    Fill,
    /// A flow, with what its lookups may still cost. Beyond that it does without a heavy key, and others fail with [`unfit`].
    Flow(&'a Funds),
}

impl<'a> Asker<'a> {
    /// The error for a [fill](Self::Fill) one of whose keys is a cell only from a later position on.
    pub fn too_early() -> Error {
        Error::new(SqlState::SNAPSHOT_TOO_OLD, "a key of the view is held only at later positions")
    }

    /// Whether it can go to where a key is, so that no key need be brought to it.
    pub(crate) fn can_move(self) -> bool {
        matches!(self, Asker::Fill)
    }

    /// Where to charge the heavy work for `range`, unless that may cost anything.
    pub(crate) fn bill_for(self, range: &Range) -> Option<Bill<'a>> {
        let Asker::Flow(funds) = self else { return None };
        Some(funds.budget_for(range).bill())
    }

    /// Counts the `cost` of a light upquery. Fails if that leaves nothing.
    pub(crate) fn spend(self, cost: u64) -> Result<()> {
        let Asker::Flow(funds) = self else { return Ok(()) };
        let before = funds.light.update(Relaxed, Relaxed, |left| left.saturating_sub(cost));
        if before > cost { Ok(()) } else { Err(unfit()) }
    }
}

/// How a key of a materialization has been had.
pub enum Had {
    /// From a cell, which it may have only just become, at this cost.
    Cell(Version, u64),
    /// By an upquery, at this cost.
    Upquery(Prefix, u64),
    /// It is heavy, and its [asker](Asker::Flow) cannot afford it.
    Forgone,
    /// An expression fails for it.
    Failed,
}

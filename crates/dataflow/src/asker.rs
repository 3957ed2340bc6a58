//! Who wants a key, and so what may be spent on getting it at exactly their position.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use weir_plan::{Prefix, unfit};
use weir_types::{Error, Result, SqlState};

use crate::cells::Version;

/// Who asks for some keys at a position.
#[derive(Clone, Copy)]
pub enum Asker<'a> {
    /// One who must have them there, whatever that costs.
    Snapshot,
    /// A fill that could begin again at a later position. It is told to, by [`Asker::too_early`], rather than have a heavy key's
    /// changes replayed, or the key computed once more, for its sake alone. An owner asks as one, whoever has asked it.
    Fill,
    /// A flow, with what the upqueries for all its lookups may still cost. Beyond that they fail with [`unfit`].
    Flow(&'a AtomicU64),
    /// The same, for the sake of cells that are cheaper than a heavy key. It does without one that no owner has just there.
    CheapFlow(&'a AtomicU64),
}

impl Asker<'_> {
    /// The error for a [fill](Self::Fill) one of whose keys is a cell only from a later position on.
    pub fn too_early() -> Error {
        Error::new(SqlState::SNAPSHOT_TOO_OLD, "a key of the view is held only at later positions")
    }

    /// Whether it can go to where a key is, so that no key need be brought to it.
    pub(crate) fn can_move(self) -> bool {
        matches!(self, Asker::Fill)
    }

    /// Whether a key may be brought to it by replaying changes.
    pub(crate) fn may_replay(self) -> bool {
        matches!(self, Asker::Snapshot | Asker::Flow(_))
    }

    /// Counts the `cost` of an upquery. Fails if that leaves nothing.
    pub(crate) fn spend(self, cost: u64) -> Result<()> {
        let (Asker::Flow(left) | Asker::CheapFlow(left)) = self else { return Ok(()) };
        let before = left.update(Relaxed, Relaxed, |left| left.saturating_sub(cost));
        if before > cost { Ok(()) } else { Err(unfit()) }
    }
}

/// How a key of a materialization has been had.
pub enum Had {
    /// From a cell, which it may have only just become, at this cost.
    Cell(Version, u64),
    /// By an upquery, at this cost.
    Upquery(Prefix, u64),
    /// It is heavy, and its [asker](Asker::CheapFlow) does without.
    Forgone,
    /// An expression fails for it.
    Failed,
}

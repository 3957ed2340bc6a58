//! What the draws of a sequence come to.
//!
//! Draws are numbered, and reserved by number. The numbers only rise. `setval` and `ALTER SEQUENCE` begin a
//! new *course* at the first number that is not reserved, so a number has one value for ever, or none.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Sequence, SequenceState};

/// The values of a sequence's draws, from one of them on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Course {
    /// The number of its first draw. Earlier ones are void.
    pub first: u64,
    pub(crate) state: SequenceState,
    pub(crate) sequence: Arc<Sequence>,
}

impl Course {
    /// The value of one of its draws, unless the sequence has run out by then.
    pub fn value(&self, draw: u64) -> Option<i64> {
        self.sequence.value(self.state, draw - self.first)
    }

    /// Whether it can go on under a `new` definition, since that gives no draw before `next` another value.
    pub(crate) fn can_follow(&self, new: &Sequence, next: u64) -> bool {
        let old = &self.sequence;
        let has_room =
            self.value(next).is_some() && (new.min..=new.max).contains(&self.state.last_value);
        old.increment == new.increment && !old.cycle && !new.cycle && has_room
    }

    /// The state of the sequence just before one of its draws.
    pub fn state_before(&self, draw: u64) -> SequenceState {
        self.sequence.advanced(self.state, draw - self.first)
    }
}

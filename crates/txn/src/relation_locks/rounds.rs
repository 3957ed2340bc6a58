//! The rounds of a drain, as a state machine that does no I/O.
//!
//! In a *closed* round every worker holds newcomers back, and the lock is granted as soon as no transaction is
//! in its way. If some outlast the round, an *open* one follows. It holds nobody back, and lasts until those
//! stragglers have ended. So an idle transaction delays only the migration. Each closed round is twice as long
//! as the last, so that transactions which always overlap cannot starve it.

use std::time::Duration;

use weir_cluster::{LockRequest, WorkerId};

/// How long the first closed round may last.
pub const FIRST_ROUND: Duration = Duration::from_millis(250);
const LONGEST_ROUND: Duration = Duration::from_secs(16);

/// What a drain does next.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Round {
    /// Holds newcomers back on every worker, for at most `length`.
    Closed { length: Duration },
    /// Waits for the transactions that outlasted the last round, on the workers that have some.
    Open { stragglers: Vec<WorkerId>, next_length: Duration },
    /// Takes the lock.
    Granted,
}

impl Round {
    pub const FIRST: Round = Round::Closed { length: FIRST_ROUND };

    /// What the log is told of `request` in this round.
    pub fn shape(&self, mut request: LockRequest) -> LockRequest {
        if *self == Round::Granted {
            request.held.extend(std::mem::take(&mut request.wanted).iter());
        }
        LockRequest { is_draining: matches!(self, Round::Closed { .. }), ..request }
    }

    /// The round after this one, in which the workers `busy` had transactions in the way or were silent.
    pub fn next(self, busy: Vec<WorkerId>) -> Round {
        match self {
            Round::Closed { .. } if busy.is_empty() => Round::Granted,
            Round::Closed { length } => {
                Round::Open { stragglers: busy, next_length: (2 * length).min(LONGEST_ROUND) }
            }
            Round::Open { next_length, .. } if busy.is_empty() => {
                Round::Closed { length: next_length }
            }
            Round::Open { next_length, .. } => Round::Open { stragglers: busy, next_length },
            Round::Granted => unreachable!("a grant ends the drain"),
        }
    }
}

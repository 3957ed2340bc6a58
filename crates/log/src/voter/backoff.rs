//! Gives an election the time that it needs.
//!
//! Raft's timeout is short, so that a failover is quick. But a vote must be synced by the candidate and
//! then by the voter, and on a slow disk each election would be overtaken by the next. So after voting, a
//! voter does not stand for a while, which doubles with each election of a run.
//!
//! That only holds back requests for pre-votes, as a network may. No vote is given or counted differently.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

/// The wait after the second election of a run, and the longest. The first has only Raft's timeout.
const MIN_WAIT: Duration = Duration::from_millis(250);
const MAX_WAIT: Duration = Duration::from_secs(4);
/// A run is over when there has been no election for this long after the wait.
const CALM: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backoff {
    /// The wait after the next election, if it is of the same run.
    next: Duration,
    until: Option<Instant>,
}

impl Backoff {
    /// Notes that a vote was `saved` in that time: for a candidate, or else for one that has won.
    pub fn voted(&mut self, is_for_candidate: bool, saved: Range<Instant>) {
        if self.until.is_none_or(|until| saved.start > until + CALM) {
            self.next = Duration::ZERO;
        }
        // Another disk may be as slow as this one, and have a write to finish first.
        let mut wait = ((saved.end - saved.start) * 2).min(MAX_WAIT);
        if is_for_candidate {
            wait = wait.max(self.next);
            self.next = (self.next * 2).clamp(MIN_WAIT, MAX_WAIT);
        }
        self.until = self.until.max(Some(saved.end + wait));
    }

    /// Leaves the next election to the others.
    pub fn stand_back(&mut self, now: Instant) {
        self.until = self.until.max(Some(now + CALM));
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.until.is_none_or(|until| now >= until)
    }
}

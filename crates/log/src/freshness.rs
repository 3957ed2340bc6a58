//! Proofs that a position was the end of the log at some moment.
//!
//! The leader notes the time, then has a majority confirm that it still leads: nothing after its
//! commit position was committed at that time. A worker notes the time, then asks the node above
//! it, which answers only with a proof begun *after the request arrived*, and says how long after.
//! The request arrived after it was sent, so the worker can date the proof on its own clock, never
//! later than the truth. A pause of any node only makes proofs look older, and so does a clock
//! above that stands still.
//!
//! Requests wait at each level for the leader's next round, so one round proves the whole tree and
//! depth adds nothing but the network's delay to a proof's age.

use std::{collections::VecDeque, time::Duration};

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};
use weir_planted::Bug;
use weir_types::Position;

use crate::protocol::{Confirmed, HOLD};

/// Older proofs are kept about this far apart.
const SPACING: Duration = Duration::from_millis(20);
const KEPT: usize = 1024;

/// One part in this many of a bound is given up to clocks that run at different rates.
const DRIFT_DIVISOR: u32 = 100;

/// The longest that news of the cluster's state, such as a schema change, waits for a silent worker. So
/// an older proof says nothing of such news, whatever the staleness bound. It is no setting, because a
/// worker that is cut off would not hear of its being lowered.
pub const SPREAD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Proof {
    /// Everything committed before `as_of` is at or before this position.
    pub position: Position,
    pub as_of: Instant,
    /// Every member has received the stream up to here, unless it has long been marked down.
    pub everywhere: Position,
}

/// A node's recent proofs, and the demand for a new one.
#[derive(Default)]
pub struct Proofs {
    /// Ascending in both time and position.
    recent: watch::Sender<VecDeque<Proof>>,
    demand: Notify,
}

impl Proofs {
    pub fn add(&self, mut proof: Proof) {
        self.recent.send_if_modified(|recent| {
            if let Some(newest) = recent.back() {
                if proof.as_of < newest.as_of {
                    return false;
                }
                proof.position = proof.position.max(newest.position);
            }
            if recent.iter().rev().nth(1).is_some_and(|older| proof.as_of - older.as_of < SPACING) {
                recent.pop_back();
            } else if recent.len() == KEPT {
                recent.pop_front();
            }
            recent.push_back(proof);
            true
        });
    }

    /// Drops the proofs of positions from `lost` on, which the log no longer has.
    pub fn forget_from(&self, lost: Position) {
        self.recent.send_if_modified(|recent| {
            recent.retain(|proof| proof.position < lost);
            false
        });
    }

    pub fn newest(&self) -> Option<Proof> {
        self.recent.borrow().back().copied()
    }

    /// Whether there is a proof at most this old.
    pub fn any_within(&self, age: Duration) -> bool {
        self.newest().is_some_and(|proof| proof.as_of.elapsed() <= age)
    }

    /// The earliest position proved to be at most `max_staleness` stale.
    pub fn required(&self, max_staleness: Duration) -> Option<Position> {
        let allowed = max_staleness - max_staleness / DRIFT_DIVISOR;
        let (now, recent) = (Instant::now(), self.recent.borrow());
        let oldest = recent.partition_point(|proof| now - proof.as_of > allowed);
        let expired = || recent.back().filter(|_| Bug::ReadWithoutProof.is_planted());
        recent.get(oldest).or_else(expired).map(|proof| proof.position)
    }

    /// A position that had been committed about `age` ago.
    pub fn committed_before(&self, age: Duration) -> Position {
        let (now, recent) = (Instant::now(), self.recent.borrow());
        let old = recent.iter().rev().find(|proof| now - proof.as_of >= age);
        old.map_or(Position(0), |proof| proof.position)
    }

    /// Waits for the next proof to arrive.
    pub async fn next(&self) {
        let _ = self.recent.subscribe().changed().await;
    }

    /// Waits for a proof that is begun from now on.
    pub async fn begun_later(&self, urgent: bool) -> Proof {
        let (now, mut recent) = (Instant::now(), self.recent.subscribe());
        if urgent {
            self.demand();
        }
        loop {
            let _ = recent.changed().await;
            if let Some(proof) = self.newest().filter(|proof| proof.as_of >= now) {
                return proof;
            }
        }
    }

    /// Answers a request from below that has just arrived, at a node whose proofs are of `epoch`.
    pub async fn answer(&self, urgent: bool, epoch: impl Fn() -> u64) -> Confirmed {
        let (arrived, before) = (Instant::now(), epoch());
        match timeout_at(arrived + HOLD, self.begun_later(urgent)).await {
            Ok(Proof { position, as_of, everywhere }) if epoch() == before => {
                Confirmed::Proof { epoch: before, position, waited: as_of - arrived, everywhere }
            }
            _ => Confirmed::Pending,
        }
    }

    /// Asks for a round to begin without waiting for the periodic one.
    pub fn demand(&self) {
        self.demand.notify_one();
    }

    /// Waits for a demand. All those made during a round are met by the next.
    pub async fn demanded(&self) {
        self.demand.notified().await;
    }
}

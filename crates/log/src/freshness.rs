//! Proofs that a position was the end of the log at some moment.
//!
//! The leader notes the time, then has a majority confirm that it still leads: nothing after its
//! commit position was committed at that time. A worker notes the time, then asks the node above
//! it, which answers only with a proof begun *after the request arrived*, and says how long after.
//! The request arrived after it was sent, so the worker can date the proof on its own clock, never
//! later than the truth. A pause of any node only makes proofs look older, and so does a clock
//! above that stands still. A node's own clock for this is one that goes on while it is [suspended](Moment).
//!
//! A proof also has the cluster's time, since an answer that uses the time is fresh only if that is.
//!
//! Requests wait at each level for the leader's next round, so one round proves the whole tree and
//! depth adds nothing but the network's delay to a proof's age.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{collections::VecDeque, time::Duration};

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use weir_net::Host;
use weir_planted::Bug;
use weir_types::Position;

use crate::clock::{DRIFT_DIVISOR, Reading};
use crate::protocol::{Confirmed, HOLD};

/// Older proofs are kept about this far apart.
const SPACING: Duration = Duration::from_millis(20);
const KEPT: usize = 1024;

/// The longest that news of the cluster's state, such as a schema change, waits for a silent worker. So
/// an older proof says nothing of such news, whatever the staleness bound. It is no setting, because a
/// worker that is cut off would not hear of its being lowered.
pub const SPREAD: Duration = Duration::from_secs(1);
const _: () = assert!(weir_cluster::DOWN_BEFORE_MOVE.as_millis() >= SPREAD.as_millis());

/// A moment on one node, by both of its clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub uptime: Duration,
    wall_clock_micros: i64,
}

impl Moment {
    pub fn now(host: &Host) -> Moment {
        Moment { uptime: host.uptime(), wall_clock_micros: host.wall_clock_micros() }
    }

    pub fn plus(self, later: Duration) -> Moment {
        let wall_clock_micros = self.wall_clock_micros + later.as_micros() as i64;
        Moment { uptime: self.uptime + later, wall_clock_micros }
    }

    /// How long ago it may be. A virtual machine that was stopped can find out only by its wall clock. If that
    /// has merely jumped, a proof expires early, and the next takes its place.
    pub fn age(self, now: Moment) -> Duration {
        let by_wall = u64::try_from(now.wall_clock_micros - self.wall_clock_micros).unwrap_or(0);
        now.uptime.saturating_sub(self.uptime).max(Duration::from_micros(by_wall))
    }
}

#[cfg(test)]
impl Moment {
    pub const ZERO: Moment = Moment { uptime: Duration::ZERO, wall_clock_micros: 0 };

    /// The moment at which a virtual machine wakes that was stopped now.
    pub fn after_stop(self, stop: Duration) -> Moment {
        Moment { uptime: self.uptime, ..self.plus(stop) }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Proof {
    /// Everything committed before `as_of` is at or before this position.
    pub position: Position,
    pub as_of: Moment,
    /// Every member has received the stream up to here, unless it has long been marked down.
    pub everywhere: Position,
    /// And up to here all is [complete](weir_cluster::NewsQuorum) as news.
    pub complete: Position,
    /// What the cluster's clock showed at some moment between `as_of` and this node's uptime on its `arrival`.
    pub time: i64,
    pub arrival: Duration,
    /// See [`Confirmed::Proof`]. Such a proof does for a staleness bound, but not for a strict read.
    pub is_overdue: bool,
}

impl Proof {
    pub fn clock(&self) -> Reading {
        Reading { time: self.time, after: self.as_of.uptime, before: self.arrival }
    }
}

/// A node's recent proofs, and the demand for a new one.
pub struct Proofs {
    host: Host,
    /// Ascending in both uptime and position.
    recent: watch::Sender<VecDeque<Proof>>,
    demand: Notify,
    demands: AtomicUsize,
}

impl Proofs {
    pub fn new(host: Host) -> Proofs {
        Proofs { host, recent: watch::Sender::default(), demand: Notify::new(), demands: 0.into() }
    }

    pub fn add(&self, mut proof: Proof) {
        proof.as_of.uptime = proof.as_of.uptime.min(proof.arrival);
        let as_of = proof.as_of.uptime;
        self.recent.send_if_modified(|recent| {
            if let Some(newest) = recent.back() {
                if as_of < newest.as_of.uptime {
                    return false;
                }
                proof.position = proof.position.max(newest.position);
            }
            if recent.iter().rev().nth(1).is_some_and(|older| as_of - older.as_of.uptime < SPACING)
            {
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
        self.newest().is_some_and(|proof| self.host.uptime() - proof.as_of.uptime <= age)
    }

    /// The earliest proof that is at most `max_staleness` old.
    pub fn required(&self, max_staleness: Duration) -> Option<Proof> {
        let allowed = max_staleness - max_staleness / DRIFT_DIVISOR;
        let (now, recent) = (Moment::now(&self.host), self.recent.borrow());
        let oldest = recent.partition_point(|proof| proof.as_of.age(now) > allowed);
        let expired = || recent.back().filter(|_| Bug::ReadWithoutProof.is_planted());
        recent.get(oldest).or_else(expired).copied()
    }

    /// A position that had been committed about `age` ago.
    pub fn committed_before(&self, age: Duration) -> Position {
        let (now, recent) = (self.host.uptime(), self.recent.borrow());
        let old = recent.iter().rev().find(|proof| now.saturating_sub(proof.as_of.uptime) >= age);
        old.map_or(Position(0), |proof| proof.position)
    }

    /// Waits for the next proof to arrive.
    pub async fn next(&self) {
        let _ = self.recent.subscribe().changed().await;
    }

    /// Waits for a proof that is begun from now on.
    pub async fn begun_later(&self, urgent: bool) -> Proof {
        let (now, mut recent) = (self.host.uptime(), self.recent.subscribe());
        if urgent {
            self.demand();
        }
        loop {
            let _ = recent.changed().await;
            if let Some(proof) = self.newest().filter(|proof| proof.as_of.uptime >= now) {
                return proof;
            }
        }
    }

    /// Answers a request from below that has just arrived, at a node whose proofs are of `epoch`.
    pub async fn answer(&self, urgent: bool, epoch: impl Fn() -> u64) -> Confirmed {
        let (arrived, before) = (self.host.uptime(), epoch());
        match timeout(HOLD, self.begun_later(urgent)).await {
            Ok(Proof { position, as_of, everywhere, complete, time, is_overdue, .. })
                if epoch() == before =>
            {
                let waited = as_of.uptime - arrived;
                Confirmed::Proof {
                    epoch: before,
                    position,
                    waited,
                    everywhere,
                    complete,
                    time,
                    is_overdue,
                }
            }
            _ => Confirmed::Pending,
        }
    }

    /// Asks for a round to begin without waiting for the periodic one.
    pub fn demand(&self) {
        self.demands.fetch_add(1, Relaxed);
        self.demand.notify_one();
    }

    /// About how many demands have been made since they were last [taken](Self::take_demands).
    pub fn demands(&self) -> usize {
        self.demands.load(Relaxed)
    }

    /// Notes that a round is about to begin, which meets all the demands so far.
    pub fn take_demands(&self) {
        self.demands.store(0, Relaxed);
        self.demanded().now_or_never();
    }

    /// Waits for a demand. All those made during a round are met by the next.
    pub async fn demanded(&self) {
        self.demand.notified().await;
    }
}

//! How a voter that has just started earns the right to take part. This is a state machine, and does no I/O.
//!
//! Each [`State`] says what the voter is to do next. [`recovering`](super::recovering) does that, and gives the outcome to the
//! method that follows that state. Any of those may find an [`Obstacle`], and the voter then waits a moment and surveys again.
//!
//! | A survey shows | The states that follow |
//! |---|---|
//! | A running majority: see [`survey`] | `Adopting`, `Admitted` |
//! | A majority that runs or has good receipts: see [`witnesses`] | `VisitingWorkers` if the voters alone cannot show that, `Resumed` |
//! | The witness of its farewell: see [`go_betweens`] | `UsingToken`, `Admitted` |
//! | All the others, whose disks may be old: see [`rollback`] | `Adopting`, `Reading`, `Examining`, `LookingUp` if a worker is ahead, `Questioning`, `BeginningEpoch`, `Admitted` |
//! | Too few voters, or none with a log | `Examining`, then `LookingUp` and `Restoring` if the workers know better, `Waiting` |

mod doubt;
pub mod go_betweens;
pub mod heads;
mod obstacle;
mod proof;
pub mod rollback;
pub mod survey;
pub mod witnesses;

use std::sync::Arc;

use doubt::Doubt;
use heads::{Heads, Start};
pub use obstacle::{Obstacle, Remedy};
use rollback::{Epoch, Plan};
use survey::{Adoption, Answers};
use tokio::time::Instant;
use weir_cluster::Roster;
use weir_net::Address;
use witnesses::{Testimony, Unspanned, Visitor};

use super::contents::Contents;
use super::receipt::LastWrite;
use super::restore::Resumption;
use super::types::{Checkpoint, LogId};
use crate::freshness::Moment;

/// What a recovering voter is doing.
pub enum State {
    /// It asks the other voters how they stand.
    Surveying,
    /// It looks for a worker that has kept running, and so would know of a life that its receipt does not.
    VisitingWorkers(Unspanned),
    /// It asks the workers whether another life has followed its farewell, which the witness has confirmed.
    UsingToken(Answers),
    /// It takes their highest vote, and their most up-to-date log.
    Adopting(Adoption),
    /// It works out what its log adds up to, since that may have gone back.
    Reading(Seating),
    /// It reads the entries that the workers offer beyond its log.
    Examining(Goal),
    /// It fetches the cluster's state at the entry that it has chosen of those.
    LookingUp(Goal, Start),
    /// It asks the members about their folders, and their last contact with the log.
    Questioning(Plan),
    /// It takes the workers' log, which has other voters to survey.
    Restoring(Resumption),
    /// It appends the workers' entries, and votes for itself in a new epoch.
    BeginningEpoch(Epoch),
    /// It pauses, and then surveys again.
    Waiting(Obstacle),
    /// It may take part, in this seat.
    Admitted(u64),
    /// Likewise, and its receipt shows that no other life has taken part since its last.
    Resumed(u64),
}

/// The next state, unless that is [`State::Waiting`].
pub type Next = Result<State, Obstacle>;

/// Why a voter turns to the workers.
pub enum Goal {
    /// Too few voters answer, for this reason. Like any copy of a more up-to-date log, it is safe at any time to take the workers'.
    LearnVoters(Obstacle),
    /// No voter has a log, and the workers may name this one as theirs.
    Revive,
    /// Its log, which ends so, may have gone back.
    Guard(Seating, Checkpoint),
}

/// The outcome of a survey that was not vouched for by a running majority.
#[derive(Clone, Copy)]
pub struct Seating {
    seat: u64,
    /// Whether it took force to go on without some voters.
    has_passed_voters: bool,
}

/// What is true of the voter at the moment of a decision.
pub struct Facts<'a> {
    pub me: &'a Address,
    /// The same, in its line.
    pub visitor: Visitor,
    pub log: &'a Contents,
    /// By its log, or else as it was started.
    pub voters: Arc<Roster>,
    /// The last entry that an earlier life may have acknowledged as a lone voter.
    pub acknowledged: Option<LogId>,
    /// Whether its folder is the one that it last ran with, as far as that shows.
    pub is_original: bool,
    /// The last write that its receipt has seen committed.
    pub last_write: Option<LastWrite>,
    /// What it would tell another voter.
    pub testimony: Testimony,
    pub now: Instant,
    /// The same, by clocks that go on while the machine is suspended.
    pub moment: Moment,
}

/// What a voter remembers from one state to the next.
pub struct Recovery {
    pub started: Instant,
    /// Whether it has been told to make do with the voters that answer.
    is_forced: bool,
    pub heads: Heads,
    /// Why it has last had to wait.
    pub obstacle: Obstacle,
    /// Why its receipt has just been of no use, if it has one.
    pub doubt: Option<Doubt>,
    /// Whether the last survey has shown that no other life has taken part since its line last did.
    is_line_whole: bool,
    /// Whether it has shown that no other life has followed its farewell, and only waits until none can.
    is_first_since_farewell: bool,
}

impl Recovery {
    pub fn new(started: Instant, is_blank: bool) -> Self {
        let (heads, obstacle) = (Heads::new(started, is_blank), Obstacle::JustStarted);
        Self {
            started,
            is_forced: false,
            heads,
            obstacle,
            doubt: None,
            is_line_whole: false,
            is_first_since_farewell: false,
        }
    }

    /// Has it go on without the voters that do not answer, or without what it has last found missing among the workers.
    pub fn force(&mut self) {
        self.heads.force();
        self.is_forced = true;
    }

    /// Has it wait no longer for `worker`, whose disk is gone for good. That overrides no other check.
    pub fn forget(&mut self, worker: Address) {
        self.heads.forgotten.insert(worker);
    }
}

impl Facts<'_> {
    fn cluster(&self) -> Option<u64> {
        self.log.base.as_ref().map(|base| base.cluster)
    }

    fn seat(&self, voters: &Roster) -> Result<u64, Obstacle> {
        match voters.seat_of(self.me) {
            Some(seat) => Ok(seat as u64),
            None if voters.retired().contains(self.me) => Err(Obstacle::Replaced),
            None => Err(Obstacle::NoSeat(voters.seats().to_vec())),
        }
    }
}

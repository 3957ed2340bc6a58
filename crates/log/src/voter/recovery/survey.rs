//! What a voter that has just started makes of the other voters' answers.
//!
//! It cannot tell a restart from a disk that was rolled back or emptied, and Raft is safe only if
//! a voter keeps every promise that it made: each entry acknowledged, each vote given. So it stays
//! silent, surveys the others, and adopts the highest vote and the most up-to-date log that it
//! finds. It goes ahead on either of two kinds of survey, all of it made after it started.
//!
//! **Everyone answered.** Each old promise was made to one of them. An acknowledged entry is in the
//! log of the leader that asked, or of a later one, or was rightly overwritten; a vote is no higher
//! than the vote of the candidate that got it. And an entry that was committed is on a majority of
//! disks, so unless those all lost it, it is in the most up-to-date log. This is the way back from
//! a full power loss, and the only way with three voters or fewer.
//!
//! **A majority of caught-up voters answered, and the highest vote among them is for an elected
//! leader who is one of them.** Such a majority knows of every election ever won, so that leader is
//! the latest. Its log has everything that is committed, or that an earlier leader could still
//! commit, and everything that this voter acknowledged to it. A mere majority would not do: a leader
//! outside it might hold an old acknowledgement, and complete its count after the survey.
//!
//! A candidate outside the majority might likewise hold an old vote. But votes count only for
//! [`CANDIDACY_LIFETIME`], and this kind of survey is made only after waiting that out. By then the
//! candidate has lost, or has won with the vote of someone in the majority, who says so.
//!
//! Either way, what the earlier life promised is true again, or void, before the new one speaks.
//!
//! One of three that has stopped on purpose needs no survey if it can show that its disk is whole: see [`farewell`](crate::voter::farewell).
//! Nor does one whose process alone has restarted, if it finds [`witnesses`](super::witnesses).
//!
//! All that holds while a majority keep their disks. Where the survey cannot show that they have, the
//! voter also guards against a [rollback](super::rollback).
//!
//! Whom to survey is itself in the log (see [`Roster`]). A voter that finds a better log with other
//! voters copies it and starts again. While a seat is vacant it cannot tell whether it made promises
//! to the old holder or to the heir, so its survey must be enough with either in the seat.

use std::{sync::Arc, time::Duration};

use tokio::time::Instant;
use weir_cluster::Roster;
use weir_net::Address;

use super::witnesses::{self, Testimony};
use super::{Facts, Goal, Next, Obstacle, Recovery, Seating, State};
use crate::freshness::Moment;
use crate::voter::peers::CANDIDACY_LIFETIME;
use crate::voter::standing::Standing;
use crate::voter::types::{LogId, Vote};

/// With room for clocks that run at different rates.
const QUARANTINE: Duration = CANDIDACY_LIFETIME.saturating_add(Duration::from_millis(200));

/// The outcome of one survey.
pub struct Answers {
    /// The voters by its log, when it asked.
    pub voters: Arc<Roster>,
    pub asked: Instant,
    pub asked_at: Moment,
    pub standings: Vec<Standing>,
    /// Of those that can give one.
    pub testimonies: Vec<Testimony>,
    /// The names of those that gave no answer, and why.
    pub missing: Vec<String>,
    /// Whether one has confirmed this disk's farewell.
    pub is_whole: bool,
}

/// What a voter is to take from the others.
pub struct Adoption {
    pub cluster: u64,
    /// It is written first: no log may be ahead of its voter's vote.
    pub vote: Option<Vote>,
    pub log: Option<BetterLog>,
    voters: Arc<Roster>,
    assurance: Assurance,
}

/// A log that is more up to date than its own.
pub struct BetterLog {
    pub source: Address,
    pub last: LogId,
    /// An entry of its own log that the copy must have.
    pub kept: Option<LogId>,
}

/// What a survey shows.
#[derive(Clone, Copy, PartialEq)]
enum Assurance {
    /// Too few have answered.
    None,
    /// Too few have, but an operator has said to go on.
    Forced,
    /// It has all that the others' disks have.
    Enough,
    /// And a majority of those have kept their promises.
    Vouched,
}

/// Whether the answers of some of the others are enough for the holder of one of `seats`.
pub fn suffices(answers: &[Standing], seats: &[Address], quarantined: bool) -> bool {
    let seated = || answers.iter().filter(|answer| seats.contains(&answer.address));
    let caught_up = || seated().filter(|answer| answer.applied.is_some());
    let highest = highest_vote(answers);
    let has_leader = highest.is_some_and(|vote| {
        let leader = seats.get(vote.leader_id.node_id as usize);
        vote.committed && caught_up().any(|a| Some(&a.address) == leader && a.vote == highest)
    });
    seated().count() + 1 == seats.len()
        || (quarantined && caught_up().count() > seats.len() / 2 && has_leader)
}

impl Recovery {
    /// Follows [`State::Surveying`].
    pub fn surveyed(&mut self, answers: Answers, facts: &Facts) -> Next {
        self.is_line_whole = witnesses::are_spanned_by_a_voter(&answers, facts);
        match self.assurance(&answers) {
            Assurance::Vouched => self.go_by_survey(answers, facts),
            _ if self.is_line_whole => facts.seat(&facts.voters).map(State::Resumed),
            _ if self.is_first_since_farewell && facts.now - self.started >= witnesses::LAPSE => {
                facts.seat(&facts.voters).map(State::Admitted)
            }
            Assurance::None | Assurance::Forced if answers.is_whole => {
                Ok(State::UsingToken(answers))
            }
            _ => self.try_receipts(answers, facts),
        }
    }

    pub(super) fn go_by_survey(&self, answers: Answers, facts: &Facts) -> Next {
        let (Answers { voters, standings, .. }, assurance) = (&answers, self.assurance(&answers));
        let last = facts.log.last();
        let best = standings.iter().max_by_key(|it| it.last).filter(|best| best.last > last);
        if assurance == Assurance::None && best.is_none_or(|best| best.voters == *voters) {
            facts.seat(voters)?;
            let (missing, is_original) = (answers.missing, facts.is_original);
            let obstacle = Obstacle::NeedsVoters { missing, is_original };
            // The voters of its log may never answer again, and the workers may know of newer ones.
            return match last {
                Some(_) => Ok(State::Examining(Goal::LearnVoters(obstacle))),
                None => Err(obstacle),
            };
        }
        let mut clusters = standings.iter().filter_map(|it| it.cluster).chain(facts.cluster());
        let Some(cluster) = clusters.next() else { return Ok(State::Examining(Goal::Revive)) };
        if clusters.any(|other| other != cluster) {
            return Err(Obstacle::DifferentClusters);
        }
        let is_vouched_for = assurance == Assurance::Vouched;
        // A majority that has kept its promises knows of every term in which anything was written.
        let known = answers.members().filter_map(|it| it.vote).map(|vote| vote.leader_id).max();
        if is_vouched_for && last.map(|last| last.leader_id) > known {
            return Err(Obstacle::Diverged { must_start_empty: true });
        }
        // Only a running majority can say that what was committed here has been given up.
        let kept = facts.log.last_established().filter(|_| !is_vouched_for);
        let log = best
            .and_then(|it| Some(BetterLog { source: it.address.clone(), last: it.last?, kept }));
        let vote = highest_vote(standings).filter(|&vote| facts.log.vote < Some(vote));
        Ok(State::Adopting(Adoption { cluster, vote, log, voters: answers.voters, assurance }))
    }

    /// Follows [`State::Adopting`].
    pub fn adopted(&self, Adoption { voters, assurance, .. }: Adoption, facts: &Facts) -> Next {
        if assurance == Assurance::None || facts.voters != voters {
            return Err(Obstacle::LearnedVoters);
        }
        let seat = facts.seat(&voters)?;
        Ok(match assurance {
            Assurance::Vouched => self.admission(seat),
            _ => {
                State::Reading(Seating { seat, has_passed_voters: assurance == Assurance::Forced })
            }
        })
    }

    /// A line that is whole keeps its memory, so that it is a witness for the next voter at once.
    fn admission(&self, seat: u64) -> State {
        if self.is_line_whole { State::Resumed(seat) } else { State::Admitted(seat) }
    }

    fn assurance(&self, answers: &Answers) -> Assurance {
        let (voters, quarantined) = (&answers.voters, answers.asked - self.started >= QUARANTINE);
        let enough = |seats: &[Address]| suffices(&answers.standings, seats, quarantined);
        match enough(voters.seats()) && enough(&voters.next_seats()) {
            true if answers.members().count() > voters.seats().len() / 2 => Assurance::Vouched,
            true => Assurance::Enough,
            false if self.is_forced => Assurance::Forced,
            false => Assurance::None,
        }
    }
}

impl Answers {
    /// Those of the voters that take part.
    fn members(&self) -> impl Iterator<Item = &Standing> {
        let has_seat = |it: &&Standing| self.voters.seats().contains(&it.address);
        self.standings.iter().filter(|it| it.applied.is_some()).filter(has_seat)
    }
}

fn highest_vote(answers: &[Standing]) -> Option<Vote> {
    answers.iter().filter_map(|answer| answer.vote).reduce(|a, b| if a < b { b } else { a })
}

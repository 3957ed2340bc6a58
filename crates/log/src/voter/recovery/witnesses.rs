//! How a voter whose process has restarted goes on as if it had been paused: with no epoch, and no wait for any node that is away.
//!
//! A disk can be restored from a snapshot, but the machine's memory is not restored with it. So a [receipt](crate::voter::receipt) there
//! shows that the disk has every promise of the life that last took part *on this machine*. Lives that hand one receipt on are a *line*.
//! What is left to rule out is a *stranger*: a life of the same voter, but of another line, that has taken part since.
//!
//! No stranger comes to take part unseen. Every node notes the [visits](Visits) that it has from each line, and a voter keeps those in its receipt.
//! The voter looks for a majority with itself in it, whose members take part or have good receipts. Its *window* is the time since
//! the first of them stopped taking part. It goes on if all this holds:
//!
//! 1. The window is shorter than a receipt's [lifetime](LIFETIME).
//! 2. They all have the same voters, and no seat is vacant. Each remembers the whole window. The witness of any farewell is among them,
//!    or else a [go-between](super::go_betweens) has been running for the whole window.
//! 3. One of them, or a worker that every epoch waits for, has been running for the whole window.
//! 4. No node that answers has had a visit in the window from a stranger to any of them.
//!
//! Suppose that a stranger to one of them has taken part all the same, and take the first that did. It came in by one of four ways:
//!
//! - **A running majority vouched for it.** That majority has another of these voters, in a life that took part, and so was no stranger. That line noted the visit.
//! - **By a farewell.** The same holds of the witness, and of the go-between.
//! - **All the others answered.** Those may have been strangers too, but not the one that has been running. If none has, the stranger began an epoch, and
//!   so visited every worker that it waited for.
//! - **It passed over a voter or a worker.** Then it waited until every receipt had [lapsed](LAPSE).
//!
//! The first three break rule 4, and the last rule 1. So there was none, these voters have kept their promises, and this is Raft's ordinary restart.
//! Only the lengths of times are compared, with room for clocks that run at different rates. Whatever is lost or forgotten, the voter merely recovers as usual.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_cluster::Placement;
use weir_net::{Address, Request};
use weir_planted::Bug;

use super::doubt::{Doubt, Lack};
use super::survey::Answers;
use super::{Facts, Next, Recovery, State, go_betweens};
use crate::clock::DRIFT_DIVISOR;
use crate::voter::types::{Checkpoint, LogId};

/// How long a receipt or a farewell counts. It is enough to restart a process, and is what a forced recovery has to wait.
pub const LIFETIME: Duration = Duration::from_secs(15);
/// That wait, with room for clocks that run at different rates.
pub const LAPSE: Duration = LIFETIME.saturating_add(Duration::from_secs(1));

/// A voter, in one line of its lives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Visitor {
    pub voter: Address,
    /// Drawn at random by the first of them.
    pub line: u64,
}

/// The lines that have lately called on a node. Times are that machine's uptime.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visits {
    /// It has noted every visit from then on.
    pub since: Duration,
    /// Each with the time of its last.
    latest: Vec<(Visitor, Duration)>,
}

/// What a node remembers, as times before its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub node: Address,
    /// When its process started.
    running: Duration,
    remembers: Duration,
    visits: Vec<(Visitor, Duration)>,
    /// Only a voter has one, and only if it takes part or has a good receipt.
    pub claim: Option<Claim>,
}

/// A voter's word that its disk has all that its line has promised.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub line: u64,
    /// How long ago it last took part, unless it does now.
    pub absence: Option<Duration>,
    /// The witness of the farewell that it has said since.
    pub witness: Option<Address>,
}

/// Has a worker note a visit, and asks what it remembers.
#[derive(Serialize, Deserialize)]
pub struct VisitWorker(pub Visitor);

impl Request for VisitWorker {
    const METHOD: &'static str = "log.visit_worker";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Testimony;
}

impl Visits {
    pub fn new(since: Duration) -> Self {
        Self { since, latest: Vec::new() }
    }

    pub fn note(&mut self, visitor: Visitor, now: Duration) {
        self.latest.retain(|(it, at)| *it != visitor && now.saturating_sub(*at) < 2 * LIFETIME);
        self.latest.push((visitor, now));
    }

    /// For a `node` whose process `started` then.
    pub fn testify(&self, node: Address, started: Duration, now: Duration) -> Testimony {
        let ago = |at| now.saturating_sub(at);
        let visits = self.latest.iter().map(|(visitor, at)| (visitor.clone(), ago(*at))).collect();
        Testimony { node, running: ago(started), remembers: ago(self.since), visits, claim: None }
    }
}

impl Testimony {
    /// Whether its node's process is older than `age`.
    pub(super) fn has_run_for(&self, age: Duration) -> bool {
        self.running > age
    }

    /// Whether its node has run for the whole `window`, and no life of `voter` has called on it meanwhile.
    pub fn has_run_unvisited_by(&self, voter: &Address, window: Duration) -> bool {
        let mut recent = self.visits.iter().filter(|(_, ago)| *ago <= window);
        self.has_run_for(window) && recent.all(|(it, _)| it.voter != *voter)
    }

    /// Whether its node has had a visit within `window` from the same voter as `known`, but of another line.
    pub(super) fn has_seen_stranger(&self, known: &Visitor, window: Duration) -> bool {
        let mut recent = self.visits.iter().filter(|(_, ago)| *ago <= window);
        recent.any(|(it, _)| it.voter == known.voter && it.line != known.line)
            && !Bug::OverlookStranger.is_planted()
    }
}

/// A majority that meets rules 1 and 2, and has no objection from any voter.
struct Majority<'a> {
    members: Vec<(&'a Testimony, &'a Claim)>,
    window: Duration,
}

impl<'a> Majority<'a> {
    /// One that has the witness of each farewell, or else one that needs go-betweens.
    fn find(answers: &'a Answers, facts: &'a Facts) -> Result<Self, Doubt> {
        Self::shortest(answers, facts, true).or_else(|_| Self::shortest(answers, facts, false))
    }

    /// The one with the shortest window.
    fn shortest(
        answers: &'a Answers,
        facts: &'a Facts,
        needs_witnesses: bool,
    ) -> Result<Self, Doubt> {
        let voters = &facts.voters;
        if voters.heir().is_some() {
            return Err(Doubt::VacantSeat);
        }
        let agrees = |it: &&Testimony| {
            let standing = answers.standings.iter().find(|standing| standing.address == it.node);
            standing.is_some_and(|it| it.voters == *voters && it.cluster == facts.cluster())
        };
        // An answer may be as old as the question. An absence must not be taken for shorter than it is, nor a memory for longer.
        let delay = answers.asked_at.age(facts.moment);
        let others = answers.testimonies.iter().filter(agrees).map(|it| (it, delay));
        let all = Vec::from_iter([(&facts.testimony, Duration::ZERO)].into_iter().chain(others));
        let absence_of = |claim: &Claim, delay| {
            let absence = claim.absence.map_or(Duration::ZERO, |absence| absence + delay);
            absence + absence / DRIFT_DIVISOR
        };
        let claim_of = |voter: &Address, window| {
            let &(it, delay) = all.iter().find(|(it, _)| it.node == *voter).ok_or(Lack::Answer)?;
            let claim = it.claim.as_ref().ok_or(Lack::Receipt)?;
            if absence_of(claim, delay) > window {
                Err(Lack::RecentReceipt)
            } else if it.remembers <= window && !Bug::TrustForgetfulWitness.is_planted() {
                Err(Lack::Memory)
            } else {
                Ok((it, claim))
            }
        };
        let absences =
            all.iter().filter_map(|&(it, delay)| Some(absence_of(it.claim.as_ref()?, delay)));
        let mut windows = BTreeSet::from_iter(absences.chain([Duration::ZERO]));
        windows.retain(|&it| it < LIFETIME || Bug::TrustLapsedReceipt.is_planted());
        let (mut lacks, mut refutation) = (Vec::new(), None);
        for window in windows {
            let mut members = Vec::new();
            lacks.clear();
            for voter in voters.seats() {
                match claim_of(voter, window) {
                    Ok(member) => members.push(member),
                    Err(lack) => lacks.push((voter.clone(), lack)),
                }
            }
            while needs_witnesses
                && let Some(at) = members.iter().position(|(_, it)| lacks_witness(it, &members))
            {
                members.remove(at);
            }
            let it = Self { members, window };
            if it.members.len() > voters.seats().len() / 2 && it.has(facts.me) {
                match it.check_visits(answers.testimonies.iter().chain([&facts.testimony])) {
                    Ok(()) => return Ok(it),
                    Err(doubt) => refutation = Some(doubt),
                }
            }
        }
        Err(refutation.unwrap_or(Doubt::TooFew(lacks)))
    }

    fn has(&self, voter: &Address) -> bool {
        self.members.iter().any(|(it, _)| it.node == *voter)
    }

    /// Rule 4.
    fn check_visits<'b>(&self, of: impl IntoIterator<Item = &'b Testimony>) -> Result<(), Doubt> {
        for by in of {
            for (it, claim) in &self.members {
                let known = Visitor { voter: it.node.clone(), line: claim.line };
                if by.has_seen_stranger(&known, self.window) {
                    return Err(Doubt::Stranger { voter: known.voter, witness: by.node.clone() });
                }
            }
        }
        Ok(())
    }

    /// The members that have said farewell to a voter that is not among them.
    fn unwitnessed(&self) -> impl Iterator<Item = &Address> {
        let members = self.members.iter().filter(|(_, claim)| lacks_witness(claim, &self.members));
        members.map(|(it, _)| &it.node)
    }

    fn is_spanned_by_a_member(&self) -> bool {
        self.members.iter().any(|(it, _)| self.is_spanned_by(it))
    }

    /// Rule 3.
    fn is_spanned_by(&self, node: &Testimony) -> bool {
        node.has_run_for(self.window) || Bug::ResumeWithNoneRunning.is_planted()
    }
}

fn lacks_witness(claim: &Claim, members: &[(&Testimony, &Claim)]) -> bool {
    claim.witness.as_ref().is_some_and(|witness| members.iter().all(|(it, _)| it.node != *witness))
        && !Bug::ResumeWithoutWitnessOfFarewell.is_planted()
}

/// Whether the voters' answers meet all the rules, with no worker's.
pub(super) fn are_spanned_by_a_voter(answers: &Answers, facts: &Facts) -> bool {
    Majority::shortest(answers, facts, true).is_ok_and(|it| it.is_spanned_by_a_member())
}

/// A survey that has found such a majority, which needs the word of a worker too.
pub struct Unspanned {
    answers: Answers,
    /// The last entry of that majority's most up-to-date log, and its voter.
    best: (Option<LogId>, Address),
    /// The voters whose logs say which workers to ask: that one, and those that lack the witness of their farewell.
    pub logs: BTreeSet<Address>,
}

/// The workers that any log waits for if it has what `placement` follows from. It takes two changes to stop waiting for one
/// of these, and the second is proposed only once the first is committed.
fn is_always_awaited(placement: &Placement, worker: &Address) -> bool {
    let mut members = placement.workers.iter();
    let member = members.find(|(_, it)| it.address.as_str() == worker.as_str());
    member
        .is_some_and(|(&id, it)| it.up && !it.draining && placement.shards_of(id).next().is_some())
}

impl Recovery {
    /// Goes on by the receipts if it can, and otherwise as any voter does.
    pub(super) fn try_receipts(&mut self, answers: Answers, facts: &Facts) -> Next {
        let majority = match Majority::find(&answers, facts) {
            Ok(majority) => majority,
            Err(doubt) => return self.go_without_receipts(doubt, answers, facts),
        };
        let others = answers.standings.iter().filter(|it| majority.has(&it.address));
        let logs = others.map(|it| (it.last, &it.address)).chain([(facts.log.last(), facts.me)]);
        let (last, voter) = logs.max_by_key(|&(last, _)| last).expect("it has its own");
        let (best, logs) = ((last, voter.clone()), majority.unwitnessed().chain([voter]));
        let logs = logs.cloned().collect();
        Ok(State::VisitingWorkers(Unspanned { answers, best, logs }))
    }

    /// Follows [`State::VisitingWorkers`]. The logs have had these `ends`, and these of their `workers` have answered.
    pub fn visited(
        &mut self,
        Unspanned { answers, best, .. }: Unspanned,
        ends: &BTreeMap<Address, Checkpoint>,
        workers: &[Testimony],
        facts: &Facts,
    ) -> Next {
        // The window has grown meanwhile.
        let outcome = Majority::find(&answers, facts).and_then(|majority| {
            let mut logs = answers.standings.iter().filter(|it| majority.has(&it.address));
            let end = ends.get(&best.1);
            let end = end.filter(|end| Some(end.id) >= best.0 && logs.all(|it| it.last <= best.0));
            let placement = &end.ok_or(Doubt::UnknownWorkers)?.state.placement;
            majority.check_visits(workers)?;
            for voter in majority.unwitnessed() {
                let end = ends.get(voter).ok_or(Doubt::UnknownWorkers)?;
                go_betweens::span(end, workers, majority.window)
                    .then_some(())
                    .ok_or(Doubt::NoGoBetween)?;
            }
            let spans = |it: &Testimony| {
                majority.is_spanned_by(it) && is_always_awaited(placement, &it.node)
            };
            if !majority.is_spanned_by_a_member() && !workers.iter().any(spans) {
                return Err(Doubt::NoneRunning);
            }
            Ok(majority.unwitnessed().any(|voter| voter == facts.me))
        });
        match outcome {
            Ok(false) => facts.seat(&facts.voters).map(State::Resumed),
            Ok(true) => self.outlast_farewell(&ends[facts.me], workers, facts).map(State::Resumed),
            Err(doubt) => self.go_without_receipts(doubt, answers, facts),
        }
    }

    fn go_without_receipts(&mut self, doubt: Doubt, answers: Answers, facts: &Facts) -> Next {
        if facts.testimony.claim.is_some() {
            self.doubt = Some(doubt);
        }
        self.go_by_survey(answers, facts)
    }
}

//! What a voter does when the log may have lost entries that were committed.
//!
//! That is whenever it recovers with no majority that has been running meanwhile, or has good [receipts](super::witnesses):
//! most voters have rebooted, or it was forced. Their disks may all be old, and only the workers can tell.
//!
//! **It asks the workers.** What a worker has is committed, so it may be more up to date than any voter's log. A store cannot
//! go back, so the log must reach the furthest. It [takes the entries](crate::voter::restore) from the workers' copies of the log and from their windows.
//! If those do not reach, it starts anew from a head at which every shard is durable, since it will have nothing from before
//! that. Workers that are behind then copy their shards, as after any long absence.
//!
//! **It waits for every member that it knows of,** since the one that is silent may be the only one that is ahead. Those are
//! the members at the position that it would go on from, but for any that had been drained or given up on.
//! An operator can say that one is [gone for good](Recovery::forget).
//!
//! **It visits them all,** so that no [receipt](super::witnesses) of an earlier life counts afterwards. If it has passed over a voter, or
//! cannot reach some member at the address that the log has for it, it waits until those have lapsed. One that is gone for good is no witness.
//!
//! **It goes on only with [proof](super::proof)** that no acknowledged write is missing, and otherwise waits to be forced.
//! So it does if some shard cannot be brought to the furthest entry. Not even by force does it go on from there, which would strand that shard for good.
//!
//! **It listens for the full time, whoever has spoken.** The log and any worker may be older than some of the members,
//! so no list of theirs shows that everyone has been heard. Only time does: a running worker speaks within [`LISTENING`](super::heads::LISTENING).
//!
//! **It begins an epoch** (see [`Lineage`](weir_cluster::Lineage)), by voting for itself in a term far ahead.
//! To Raft that is a candidate that failed, which is always safe. Every majority then includes a voter that has
//! done so, and so whatever is written from now on can be told from what an absent worker or voter may have.
//! Such a node has *diverged*. It takes no part, and its disk is left as it is.
//!
//! **It does not choose between epochs by the clock.** A diverged node may seem ahead because clocks were once. So a head
//! is taken only if it has been through the epochs of this log and of every worker that speaks. Otherwise the operator chooses.

use std::sync::Arc;

use weir_cluster::{Placement, Roster, SHORT_ROLL_LIFETIME, Term};
use weir_net::{Address, CallError};
use weir_planted::Bug;

use super::heads::Start;
use super::proof::{self, Account, Evidence, Verdict};
use super::witnesses::{LAPSE, Testimony};
use super::{Facts, Goal, Next, Obstacle, Recovery, Seating, State};
use crate::folder_mark::{LastContact, Provenance};
use crate::protocol::Held;
use crate::voter::receipt::{self, LastWrite};
use crate::voter::restore::Resumption;
use crate::voter::types::{Checkpoint, log_id, stamp, term};

/// A receipt that stopped following this long before the log's end is from an earlier stay on that machine. A follower is a heartbeat behind.
const RECEIPT_LAG_MICROS: i64 = 1_000_000;

/// How the log is to go on, if the members have nothing against it.
pub struct Plan {
    seating: Seating,
    /// Where it goes on from.
    pub start: Checkpoint,
    /// How it gets there, unless it ends there.
    resumption: Option<Resumption>,
    /// Where the members that are awaited speak from.
    pub members: Vec<Address>,
}

/// What a member says of itself.
pub struct Statement {
    pub worker: Address,
    pub provenance: Result<Provenance, CallError>,
    pub contact: Result<Option<LastContact>, CallError>,
    pub held: Result<Held, CallError>,
}

/// What another voter says of itself.
pub struct VoterStatement {
    pub is_original: bool,
    pub last_write: Option<LastWrite>,
}

/// What a voter writes to begin an epoch.
pub struct Epoch {
    pub resumption: Option<Resumption>,
    /// The latest term that it knows of. Its vote is to be in a later epoch.
    pub known: Term,
    pub seat: u64,
    voters: Arc<Roster>,
}

impl Recovery {
    /// Follows [`State::Reading`].
    pub fn read(&self, seating: Seating, end: Option<Checkpoint>) -> Next {
        Ok(State::Examining(Goal::Guard(seating, end.ok_or(Obstacle::UnreadableLog)?)))
    }

    /// Follows [`State::Examining`].
    pub fn examined(&mut self, goal: Goal, outcome: Result<(), Obstacle>, facts: &Facts) -> Next {
        if let Err(obstacle) = outcome {
            return Err(self.setback(goal, Some(obstacle), facts));
        }
        let start = match &goal {
            Goal::LearnVoters(_) => {
                let last = facts.log.last().map(stamp).unwrap_or_default();
                self.heads.unexamined_start(last, facts.now)
            }
            Goal::Revive => self.heads.choose_for_blank(facts.now),
            Goal::Guard(_, end) => {
                let has = |stamp| facts.log.descends_from(log_id(stamp));
                let placement = placement_of(end);
                Some(self.heads.choose((stamp(end.id), &placement), has, facts.now)?)
            }
        };
        match (start.filter(|start| *start != Start::OwnEnd), goal) {
            (Some(start), goal) => Ok(State::LookingUp(goal, start)),
            (None, Goal::Guard(seating, end)) => Ok(self.plan(seating, end, None)),
            (None, goal) => Err(self.setback(goal, None, facts)),
        }
    }

    /// Follows [`State::LookingUp`], which has asked `worker`.
    pub fn looked_up(
        &mut self,
        goal: Goal,
        worker: &Address,
        found: Result<Resumption, Obstacle>,
        facts: &Facts,
    ) -> Next {
        let last = facts.log.last().map(stamp).unwrap_or_default();
        let descends =
            |it: Resumption| self.heads.check_descent(worker, &it.end.state, last).map(|()| it);
        let resumption = match found.and_then(descends) {
            Ok(resumption) => resumption,
            Err(obstacle) => return Err(self.setback(goal, Some(obstacle), facts)),
        };
        let end = &resumption.end;
        let is_wanted = match goal {
            Goal::LearnVoters(_) => {
                let is_newer = end.voters.version() > facts.voters.version();
                self.heads.examined = (!is_newer).then(|| stamp(end.id)).or(self.heads.examined);
                is_newer
            }
            Goal::Revive if end.voters.seat_of(facts.me).is_none() => {
                self.heads.strays.insert(worker.clone());
                false
            }
            Goal::Revive => self.heads.allow_revival(&end.state.placement) || self.is_forced,
            Goal::Guard(seating, _) => {
                self.heads.check_all_spoke(&end.state.placement)?;
                return Ok(self.plan(seating, end.clone(), Some(resumption)));
            }
        };
        if is_wanted {
            Ok(State::Restoring(resumption))
        } else {
            Err(self.setback(goal, None, facts))
        }
    }

    /// What the voter waits for, when the workers have not brought it to its `goal`.
    fn setback(&mut self, goal: Goal, met: Option<Obstacle>, facts: &Facts) -> Obstacle {
        match goal {
            Goal::LearnVoters(obstacle) => obstacle,
            Goal::Revive => self.heads.obstacle_to_revival(facts.now),
            Goal::Guard(..) => met.unwrap_or(Obstacle::NeedsWorkers(Vec::new())),
        }
    }

    fn plan(&self, seating: Seating, start: Checkpoint, resumption: Option<Resumption>) -> State {
        let members = self.heads.whereabouts(&placement_of(&start));
        State::Questioning(Plan { seating, start, resumption, members })
    }

    /// Follows [`State::Questioning`]. These workers have noted that they were `visited`.
    pub fn questioned(
        &mut self,
        Plan { seating, start, resumption, .. }: Plan,
        statements: &[Statement],
        visited: &[Testimony],
        others: &[VoterStatement],
        facts: &Facts,
    ) -> Next {
        let is_past = |time| facts.now - self.started >= time;
        self.heads.check_none_ahead_fell_silent(stamp(start.id))?;
        self.heads.check_promise(start.id)?;
        let members = statements.iter().map(|it| self.account(it, visited, facts));
        let writes = others.iter().filter_map(|it| it.last_write).chain(facts.last_write);
        let writes = writes.filter(|it| it.cluster == start.cluster);
        let is_current = |it: &LastWrite| it.followed_until >= start.time - RECEIPT_LAG_MICROS;
        let originals = others.iter().filter(|it| it.is_original).count();
        let evidence = Evidence {
            members: members.collect::<Result<_, _>>()?,
            are_writes_held: start.state.requires_copies
                && statements.len() == start.state.placement.workers.len(),
            end: stamp(start.id),
            joins: placement_of(&start).joins(),
            lost_watermark: self.heads.note_watermark(start.id, facts.acknowledged),
            last_write: writes.clone().map(|it| it.commit).max(),
            current_receipts: writes.filter(is_current).count(),
            has_own_folder: facts.is_original,
            own_folders: originals + usize::from(facts.is_original),
            voters: facts.voters.seats().len(),
        };
        if let Verdict::WaitForForce(obstacle) = proof::judge(&evidence) {
            self.heads.is_stuck = true;
            // A loss that is known is given up only by a force that has been told of it.
            if !self.heads.is_forced || evidence.lost_watermark.is_some() {
                return Err(obstacle);
            }
            // Later workers may still be serving under a raised staleness bound.
            if matches!(obstacle, Obstacle::LaterWorkers { .. }) && !is_past(SHORT_ROLL_LIFETIME) {
                return Err(Obstacle::Outwaiting(SHORT_ROLL_LIFETIME));
            }
        }
        let is_visited = |it: &Address| {
            self.heads.forgotten.contains(it)
                || visited.iter().any(|by| by.node.as_str() == it.as_str())
        };
        let has_passed_workers = start.state.format >= receipt::FORMAT
            && !placement_of(&start).awaited().all(is_visited);
        let must_outwait = seating.has_passed_voters || has_passed_workers;
        if must_outwait && !is_past(LAPSE) && !Bug::ForceWithoutOutwaiting.is_planted() {
            return Err(Obstacle::Outwaiting(LAPSE));
        }
        let vote = facts.log.vote.map(|vote| vote.leader_id);
        let known =
            vote.max(facts.acknowledged.map(|id| id.leader_id)).map(term).unwrap_or_default();
        let (known, voters) = (known.max(stamp(start.id).term), facts.voters.clone());
        Ok(State::BeginningEpoch(Epoch { resumption, known, seat: seating.seat, voters }))
    }

    /// What a member's `statement` adds to the evidence. One that has been passed over vouches for nothing.
    fn account(
        &self,
        Statement { worker, provenance, contact, held }: &Statement,
        visited: &[Testimony],
        facts: &Facts,
    ) -> Result<Account, Obstacle> {
        let (provenance, contact, held) = match (provenance, &if_known(contact), &if_known(held)) {
            (Ok(provenance), Ok(contact), Ok(held)) => (*provenance, *contact, *held),
            _ if self.heads.is_forced || self.heads.forgotten.contains(worker) => {
                Default::default()
            }
            (Err(error), ..) | (_, Err(error), _) | (.., Err(error)) => {
                return Err(Obstacle::NoAnswer(worker.clone(), error.to_string()));
            }
        };
        let testimony = visited.iter().find(|it| it.node.as_str() == worker.as_str());
        let ran_at_last_write = (testimony.zip(facts.last_write))
            .is_some_and(|(it, write)| it.has_run_for(write.seen.age(facts.moment)));
        Ok(Account { worker: worker.clone(), provenance, contact, held, ran_at_last_write })
    }

    /// Follows [`State::BeginningEpoch`].
    pub fn begun(&self, Epoch { seat, voters, .. }: Epoch, facts: &Facts) -> Next {
        if facts.voters == voters {
            Ok(State::Admitted(seat))
        } else {
            Err(Obstacle::LearnedVoters)
        }
    }
}

/// A worker of an earlier release refuses a question that it does not know, and so vouches for nothing.
fn if_known<T: Clone + Default>(answer: &Result<T, CallError>) -> Result<T, CallError> {
    match answer {
        Err(CallError::Refused(_)) => Ok(T::default()),
        answer => answer.clone(),
    }
}

/// Until there are shards, no worker has anything to lose.
pub fn placement_of(end: &Checkpoint) -> Arc<Placement> {
    Some(end.state.placement.clone()).filter(|it| it.is_placed()).unwrap_or_default()
}

//! The rule of release 0.3 for whom a worker that has lost the log must ask, to know that it has missed no news.
//!
//! It holds until the cluster has a [quorum](crate::NewsQuorum), and all members then stay introduced. This and
//! [`Memberships`] can go once that release can no longer share a cluster.
//!
//! A placement's *roll* is its members but for those that are excused. A roll call by that placement succeeds only
//! if all of them answer, and none knows of a later placement. So a placement is *closed*, for good, once one
//! worker on its roll has heard of a later one.
//!
//! Only an *introduced* member acknowledges news, and **it is on the roll of every placement so far that is
//! not closed**. So a roll call that succeeds has asked whoever acknowledged any news. That holds by induction:
//!
//! - Those that join before the shards are placed are introduced. No roll call counts by a placement without shards.
//! - An introduced member is on each later roll, until it is excused or removed. It is then introduced no more, so
//!   that is safe at any time.
//! - A member that joins or returns is put on the roll, and is introduced once an introduced one has heard of that.
//!   That one is on every earlier roll that was still open, and has now closed it.
//! - A placement that excuses anyone also closes by itself, [`ROLL_LIFETIME`] after the next was committed. So a member
//!   that returns is introduced by then in any case.
//!
//! The price is that a member which returns makes no news while all that are introduced are silent. They may be
//! alive, and doing without it. To make that rare, none is excused unless most members are introduced and running.
//!
//! A member that has moved may be a copy, and its original may still answer an earlier roll. So it is introduced anew, as if it
//! had returned. When all move together none is left to do that, so it is also enough that over half of the members have heard of the move.
//! That is wrong only if so many are copies, and all their originals run on without the log.
//!
//! All that is about one history. A log that begins an [epoch](crate::Lineage) may have forgotten whom it excused, so
//! its introduced members are then *in doubt*. But each roll that it has forgotten has over half of the members, and a
//! worker in the new epoch answers no call from an older one. So the doubt ends once no more than half have yet to
//! hear of the epoch, or else after [`ROLL_LIFETIME`].
//!
//! The log may also have forgotten that members joined or left. So a roll call's [lifetime](ClusterState::roll_lifetime) is that long
//! only if its roll has over half of [every set of members](crate::Memberships) that the log could go back to. With at least one
//! member of each it is [`SHORT_ROLL_LIFETIME`], and the doubt lasts that long unless every member has heard of the epoch. No other roll counts.
//!
//! A drained member may be stopped for good, so the doubt must end without it. That is safe, by two rules:
//!
//! - A member that is draining is not among those on whose strength another is excused. So a roll that was made by an
//!   excuse has over half of the members *without counting those that were draining*.
//! - No drain begins while the members are in doubt. So one that is draining now was so before whatever the log has forgotten.
//!
//! A forgotten roll then has over half of the members among those that are not draining now. Or else no excuse was
//! forgotten, and it has all that are in doubt. None of this covers two histories that part at a restore, if the voters are then moved
//! back to the first while the second still runs.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_net::Address;

use crate::report::{Reports, SILENCE};
use crate::{
    Adjustment, ClusterState, Member, Memberships, Placement, ROLL_LIFETIME, SHORT_ROLL_LIFETIME,
};

/// How a member stands towards roll calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attendance {
    /// It is on the roll since this version of the placement, and was no member before.
    Joined(u64),
    /// It is on the roll, and may acknowledge news.
    Introduced,
    /// It is silent, and is not asked.
    Excused,
    /// It was excused, and is on the roll again since this version.
    Returned(u64),
    /// It was introduced until this version, with which an epoch began.
    InDoubt(u64),
    /// It was introduced until this version, with which it moved.
    Moved(u64),
}

/// The leader's part in that.
#[derive(Debug, Default)]
pub(crate) struct Roll {
    /// When it first saw each version since which some member has [returned](Attendance::Returned), or is [in doubt](Attendance::InDoubt).
    returns: BTreeMap<u64, Duration>,
}

impl Roll {
    /// The changes of attendance that are due.
    pub(crate) fn revise(
        &mut self,
        placement: &Placement,
        reports: &Reports,
        now: Duration,
    ) -> Vec<Adjustment> {
        let heard = Vec::from_iter(heard_by_introduced(placement, reports, now));
        let staying = lively_introduced(placement, reports, now).filter(|it| !it.draining);
        let may_excuse = staying.count() * 2 > placement.workers.len();
        let is_known = |since| heard.iter().any(|&version| version >= since);
        let earlier = std::mem::take(&mut self.returns);
        let mut waited = |since| {
            let began = earlier.get(&since).copied().unwrap_or(now);
            self.returns.insert(since, began);
            now - began
        };
        let mut next = |Member { address, attendance, .. }: &Member| match *attendance {
            Attendance::Introduced | Attendance::Returned(_) | Attendance::Moved(_)
                if may_excuse && reports.silence(address, now) >= SILENCE =>
            {
                Some(Attendance::Excused)
            }
            Attendance::Excused if reports.recent(address, now).is_some() => {
                Some(Attendance::Returned(placement.version + 1))
            }
            Attendance::Joined(since) if is_known(since) => Some(Attendance::Introduced),
            Attendance::Returned(since) | Attendance::Moved(since)
                if is_known(since) || waited(since) >= ROLL_LIFETIME =>
            {
                Some(Attendance::Introduced)
            }
            Attendance::Moved(since) if most_have_heard(placement, reports, since) => {
                Some(Attendance::Introduced)
            }
            Attendance::InDoubt(since)
                if waited(since) >= length_of_doubt(placement, reports, since) =>
            {
                Some(Attendance::Introduced)
            }
            _ => None,
        };
        let members = placement.workers.iter();
        members.filter_map(|(&id, member)| Some(Adjustment::Attend(id, next(member)?))).collect()
    }
}

/// How long a roll call that an epoch has forgotten may still count, given who has heard of the epoch's `version`.
fn length_of_doubt(placement: &Placement, reports: &Reports, version: u64) -> Duration {
    if !half_have_heard(placement, reports, version) {
        ROLL_LIFETIME
    } else if placement
        .workers
        .values()
        .all(|it| it.draining || has_heard(reports, &it.address, version))
    {
        Duration::ZERO
    } else {
        SHORT_ROLL_LIFETIME
    }
}

fn has_heard(reports: &Reports, worker: &Address, version: u64) -> bool {
    reports.last(worker).is_some_and(|it| it.placement >= version)
}

fn most_have_heard(placement: &Placement, reports: &Reports, version: u64) -> bool {
    let heard = placement.workers.values().filter(|it| has_heard(reports, &it.address, version));
    heard.count() * 2 > placement.workers.len()
}

/// Whether those that have not heard of `version` are too few to be a roll by themselves. One that has only
/// joined may be of a later time than that roll, so it does not add to what the roll must be half of.
/// One that is draining and has not heard is taken to have left, since the log may have forgotten that it did.
fn half_have_heard(placement: &Placement, reports: &Reports, version: u64) -> bool {
    let has_heard = |it: &&Member| has_heard(reports, &it.address, version);
    let members = || placement.workers.values().filter(|it| !it.draining || has_heard(it));
    let settled = members().filter(|it| !matches!(it.attendance, Attendance::Joined(_)));
    members().filter(|it| !has_heard(it)).count() * 2 <= settled.count()
}

/// The members that are introduced and running. Those that are about to count as silent are left out,
/// so that of workers which fail together none is excused on the strength of the others.
fn lively_introduced<'a>(
    placement: &'a Placement,
    reports: &Reports,
    now: Duration,
) -> impl Iterator<Item = &'a Member> {
    let introduced = placement.workers.values().filter(|it| it.is_introduced());
    let reported = introduced.filter(|it| reports.last(&it.address).is_some());
    reported.filter(move |it| reports.silence(&it.address, now) < SILENCE / 2)
}

/// The version of the placement that each of those has heard of.
pub(crate) fn heard_by_introduced(
    placement: &Placement,
    reports: &Reports,
    now: Duration,
) -> impl Iterator<Item = u64> {
    let lively = lively_introduced(placement, reports, now);
    lively.filter_map(|it| Some(reports.last(&it.address)?.placement))
}

impl Attendance {
    /// What it becomes when its member moves, with this `version` of the placement.
    pub(crate) fn after_move(self, version: u64) -> Self {
        match self {
            Self::Introduced | Self::Moved(_) => Self::Moved(version),
            Self::Joined(_) => Self::Joined(version),
            Self::Returned(_) => Self::Returned(version),
            Self::InDoubt(_) => Self::InDoubt(version),
            Self::Excused => Self::Excused,
        }
    }

    /// Whether its member is introduced, or can become so with no other's help.
    pub(crate) fn can_introduce(self) -> bool {
        matches!(self, Self::Introduced | Self::Moved(_))
    }
}

impl Member {
    /// Whether it may acknowledge news.
    pub fn is_introduced(&self) -> bool {
        self.attendance == Attendance::Introduced
    }
}

impl ClusterState {
    /// How long a roll call by this state counts, after that was last proved to be the latest.
    pub fn roll_lifetime(&self) -> Duration {
        let inferred = (!self.has_left_first_format()).then(|| Memberships::inferred(self));
        let memberships = inferred.as_ref().unwrap_or(&self.memberships);
        if memberships.most_are_on_roll(&self.placement) {
            ROLL_LIFETIME
        } else if memberships.some_are_on_roll(&self.placement) {
            SHORT_ROLL_LIFETIME
        } else {
            Duration::ZERO
        }
    }
}

impl Placement {
    /// The members that a new epoch waits for: all but those that have been drained or given up on, and have no shard left, and those that are forgotten.
    pub fn awaited(&self) -> impl Iterator<Item = &Address> {
        self.workers.iter().filter(|(id, _)| self.awaits(**id)).map(|(_, it)| &it.address)
    }

    /// Whether the member `worker` is one of [those](Self::awaited).
    pub fn awaits(&self, worker: crate::WorkerId) -> bool {
        let it = &self.workers[&worker];
        !it.is_forgotten && ((it.up && !it.draining) || self.shards_of(worker).next().is_some())
    }

    /// Whether the members wait for half of them to hear of a new epoch.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.workers.values().any(|it| matches!(it.attendance, Attendance::InDoubt(_)))
    }

    pub(crate) fn begin_epoch(&mut self) {
        self.version += 1;
        for Member { attendance, .. } in self.workers.values_mut() {
            if attendance.can_introduce() || matches!(attendance, Attendance::InDoubt(_)) {
                *attendance = Attendance::InDoubt(self.version);
            }
        }
    }

    /// With a quorum, this rule holds nothing back.
    pub(crate) fn introduce_all(&mut self) {
        self.workers.values_mut().for_each(|it| it.attendance = Attendance::Introduced);
    }

    /// The members that a roll call must ask.
    pub fn roll(&self) -> impl Iterator<Item = &Member> {
        self.workers.values().filter(|member| member.attendance != Attendance::Excused)
    }
}

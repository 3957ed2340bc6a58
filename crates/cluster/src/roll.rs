//! Whom a worker that has lost the log must ask, to know that it has missed no *news*: no change of the schema,
//! of a setting or of a sequence that a client has been told is complete.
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
//! - A placement that excuses anyone also closes by itself, [`EXCUSE_LIFETIME`] after the next was committed. So a member
//!   that returns is introduced by then in any case.
//!
//! All that is about one history. A log that has [gone back](crate::Lineage) may have forgotten whom it excused.
//!
//! The price is that a member which returns makes no news while all that are introduced are silent. They may be
//! alive, and doing without it. To make that rare, none is excused unless most members are introduced and running.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::report::{Reports, SILENCE};
use crate::{Adjustment, Member, Placement};

/// A roll call that leaves a member out counts only for this long after its placement was last proved to be the latest.
pub const EXCUSE_LIFETIME: Duration = Duration::from_secs(3600);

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
}

/// The leader's part in that.
#[derive(Debug, Default)]
pub(crate) struct Roll {
    /// When it first saw each version since which some member has [returned](Attendance::Returned).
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
        let may_excuse = heard.len() * 2 > placement.workers.len();
        let is_known = |since| heard.iter().any(|&version| version >= since);
        let earlier = std::mem::take(&mut self.returns);
        let mut has_waited = |since| {
            let began = earlier.get(&since).copied().unwrap_or(now);
            self.returns.insert(since, began);
            now - began >= EXCUSE_LIFETIME
        };
        let mut next = |Member { address, attendance, .. }: &Member| match *attendance {
            Attendance::Introduced | Attendance::Returned(_)
                if may_excuse && reports.silence(address, now) >= SILENCE =>
            {
                Some(Attendance::Excused)
            }
            Attendance::Excused if reports.recent(address, now).is_some() => {
                Some(Attendance::Returned(placement.version + 1))
            }
            Attendance::Joined(since) if is_known(since) => Some(Attendance::Introduced),
            Attendance::Returned(since) if is_known(since) || has_waited(since) => {
                Some(Attendance::Introduced)
            }
            _ => None,
        };
        let members = placement.workers.iter();
        members.filter_map(|(&id, member)| Some(Adjustment::Attend(id, next(member)?))).collect()
    }
}

/// The version of the placement that each introduced member has heard of. Those that are about to count as silent
/// are left out, so that of workers which fail together none is excused on the strength of the others.
pub(crate) fn heard_by_introduced(
    placement: &Placement,
    reports: &Reports,
    now: Duration,
) -> impl Iterator<Item = u64> {
    let introduced = placement.workers.values().filter(|it| it.is_introduced());
    let lively = introduced.filter(move |it| reports.silence(&it.address, now) < SILENCE / 2);
    lively.filter_map(|it| Some(reports.last(&it.address)?.placement))
}

impl Member {
    /// Whether it may acknowledge news.
    pub fn is_introduced(&self) -> bool {
        self.attendance == Attendance::Introduced
    }
}

impl Placement {
    /// The members that a roll call must ask.
    pub fn roll(&self) -> impl Iterator<Item = &Member> {
        self.workers.values().filter(|member| member.attendance != Attendance::Excused)
    }
}

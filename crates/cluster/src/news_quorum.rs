//! How a worker that has lost the log knows that it has missed no *news*: no change of the schema, of a setting or of a
//! sequence that a client has been told is complete.
//!
//! **News is complete once half of the quorum's members have received it. A roll call counts once over half have answered,** each
//! with all that it has ever received, and none with a later placement than the caller's. Half and over half of one set share a worker.
//!
//! The members are the workers that are to stay, by their whole addresses. They change in two steps:
//!
//! 1. The log names the *next* members. A roll call by that placement needs over half of those too.
//! 2. They take over once half of the present ones have heard of that, so that no earlier placement gets its answers. Failing that, they
//!    do after [`ROLL_LIFETIME`], when no roll call by an earlier placement counts any more.
//!
//! A worker that has moved may be a copy, whose original still answers at the old address. So it does not speak for that address. That
//! counts as having heard once it is known that the process there has ended since, because a later one answers only after a proof. It is
//! known if another worker reports from that location, if the moved worker has [found it free](crate::Report::vacated), or if an operator says so.
//!
//! A log that begins an [epoch](crate::Lineage) may have forgotten later members. A worker in the new epoch answers no call from
//! an older one, so a forgotten roll call can be answered only by those that have not heard of the epoch. So no news completes, and
//! no members change, for as long as a roll call of so many could count. That is [`SHORT_ROLL_LIFETIME`] if they are under half of the
//! largest quorum so far.
//!
//! The log may also have forgotten that workers joined, and then waits only for the earlier ones. So a roll call needs those too: half of each
//! [earlier set](ClusterState::lifetime_among_earlier) for the whole hour, and one of each to count at all. That leaves out a set of which most have left,
//! since otherwise a cluster whose workers have been replaced could serve through no outage.
//!
//! A cluster has a quorum from format 4 on. Until then it goes by [another rule](crate::roll), since release 0.3 does. The first
//! quorum is of members that are all introduced, so any roll call by that rule asks every one of them.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_net::Address;
use weir_planted::Bug;
use weir_types::Position;

use crate::report::{Reports, SILENCE};
use crate::{ClusterState, Member, Placement};

const FORMAT: Version = Version(4);

/// A roll call counts only for this long after its placement was last proved to be the latest.
pub const ROLL_LIFETIME: Duration = Duration::from_secs(3600);
/// Or for this long, if so few have answered that a log which has gone back will soon do without them.
pub const SHORT_ROLL_LIFETIME: Duration = Duration::from_secs(15);

/// The workers of which half must hear of news.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewsQuorum {
    members: Vec<Address>,
    /// Those that are to take over, and the version of the placement that named them.
    next: Option<(u64, Vec<Address>)>,
    /// The version with which an epoch began, for as long as no news completes.
    doubt: Option<u64>,
    /// The most members that it has had.
    largest: usize,
}

impl NewsQuorum {
    /// The last position that is complete as news, given the last that each worker has `received`.
    pub fn complete(&self, received: impl Fn(&Address) -> Option<Position>) -> Position {
        let mut positions = Vec::from_iter(self.members.iter().map(received));
        positions.sort_unstable();
        let median = positions.get(positions.len() / 2).copied().flatten();
        median.filter(|_| self.doubt.is_none()).unwrap_or_default()
    }

    pub(crate) fn begin_epoch(&mut self, version: u64) {
        self.doubt = Some(version);
    }

    pub(crate) fn has(&self, worker: &Address) -> bool {
        self.members.contains(worker)
    }

    /// The longest that a roll call counts if so many have `answered`. It only falls as the largest quorum grows.
    fn lifetime(&self, answered: usize) -> Duration {
        // One of two is half, but the other must be able to do without it after an epoch.
        let is_large = answered * 2 >= self.largest && answered >= self.largest.min(2);
        match answered {
            0 => Duration::ZERO,
            _ if is_large
                || (Bug::TrustShrunkRoll.is_planted() && self.members.len() == answered) =>
            {
                ROLL_LIFETIME
            }
            _ => SHORT_ROLL_LIFETIME,
        }
    }

    /// How many of its members pass a `test`.
    fn count(&self, test: impl Fn(&Address) -> bool) -> usize {
        self.members.iter().filter(|member| test(member)).count()
    }

    fn sets(&self) -> impl Iterator<Item = &Vec<Address>> {
        [&self.members].into_iter().chain(self.next.iter().map(|(_, next)| next))
    }

    /// Whether news can complete, if the workers that are up in `placement` stay so.
    fn is_able(&self, placement: &Placement) -> bool {
        let is_up = |it: &Address| placement.worker_at(it).is_some_and(|it| placement.is_up(it));
        self.doubt.is_none() && self.count(is_up) * 2 >= self.members.len()
    }
}

impl ClusterState {
    /// Whether news that comes through `gateway` is likely to complete. It is better refused than left in doubt.
    pub fn may_make_news(&self, gateway: &Address) -> bool {
        self.placement.worker_at(gateway).is_some_and(|me| match &self.news_quorum {
            Some(quorum) => quorum.is_able(&self.placement),
            None => self.placement.workers[&me].is_introduced(),
        })
    }

    /// The workers that a roll call asks.
    pub fn callees(&self) -> Vec<&Address> {
        match &self.news_quorum {
            Some(quorum) => BTreeSet::from_iter(quorum.sets().flatten()).into_iter().collect(),
            None => self.placement.roll().map(|member| &member.address).collect(),
        }
    }

    /// How long a roll call that these workers have `answered` counts, after this state was last proved to be the latest.
    pub fn lifetime_of_roll(&self, answered: &BTreeSet<&Address>) -> Duration {
        let Some(quorum) = &self.news_quorum else {
            let is_whole = self.placement.roll().all(|member| answered.contains(&member.address));
            return if is_whole { self.roll_lifetime() } else { Duration::ZERO };
        };
        let has_most = |set: &Vec<Address>| {
            let needed = set.len() / 2 + usize::from(!Bug::ServeWithHalfOfRoll.is_planted());
            answered.len() >= needed
                && set.iter().filter(|it| answered.contains(it)).count() >= needed
        };
        if !quorum.sets().all(has_most) {
            return Duration::ZERO;
        }
        quorum.lifetime(answered.len()).min(self.lifetime_among_earlier(quorum, answered))
    }

    /// How long a log that has gone back to an earlier set of members would wait for those that have `answered`.
    ///
    /// Ids are given in order. So what is left of such a set is the members up to some id, and it had no more than that id or the largest quorum allows.
    fn lifetime_among_earlier(
        &self,
        quorum: &NewsQuorum,
        answered: &BTreeSet<&Address>,
    ) -> Duration {
        let (first, members) =
            (self.placement.initial_workers, BTreeSet::from_iter(&quorum.members));
        let mut members = self
            .placement
            .workers
            .iter()
            .filter(|(_, it)| members.contains(&it.address))
            .peekable();
        let (mut left, mut present, mut lifetime) = (0, 0, ROLL_LIFETIME);
        while let Some((id, member)) = members.next() {
            (left, present) = (left + 1, present + usize::from(answered.contains(&member.address)));
            let was_a_set = members.peek().is_some_and(|(next, _)| next.0 >= first);
            let size = (first.max(id.0 + 1) as usize).min(quorum.largest);
            if was_a_set && left * 2 > size && present * 2 < left {
                lifetime = if present == 0 { return Duration::ZERO } else { SHORT_ROLL_LIFETIME };
            }
        }
        lifetime
    }

    /// The addresses that still count for news, although their workers have moved away.
    pub fn former_addresses(&self) -> impl Iterator<Item = &Address> {
        let members = self.news_quorum.iter().flat_map(|quorum| &quorum.members);
        let placement = &self.placement;
        members.filter(|it| placement.worker_at(it).is_none() && moved(placement, it).is_some())
    }

    /// Whether it is to have its first quorum now.
    fn is_due_for_quorum(&self) -> bool {
        let placement = &self.placement;
        self.news_quorum.is_none()
            && self.format >= FORMAT
            && placement.is_placed()
            && placement.workers.values().all(Member::is_introduced)
    }

    /// What keeps news from completing, or roll calls from going by the present workers.
    pub(crate) fn problem_with_news(&self, reports: &Reports, now: Duration) -> Option<String> {
        let placement = &self.placement;
        let unsettled = || "the workers have yet to hear who is among them".to_owned();
        let Some(quorum) = &self.news_quorum else {
            return self.is_due_for_quorum().then(unsettled);
        };
        let is_silent =
            |it: &&Member| quorum.has(&it.address) && reports.recent(&it.address, now).is_none();
        let silent = placement.workers.values().find(is_silent);
        let is_left_out = |it: &Member| it.up && !it.draining && !quorum.has(&it.address);
        let former = self.former_addresses().find(|it| reports.recent(it, now).is_none());
        let is_stuck = !quorum.is_able(placement);
        match (silent.filter(|_| is_stuck), former.filter(|_| is_stuck)) {
            (_, Some(address)) => Some(format!(
                "changes of the schema wait until the workers that have moved are known to have stopped \
                 at their former addresses, such as {address}: if they have, run `weir forget --moved`"
            )),
            (Some(Member { address, .. }), None) => Some(format!(
                "changes of the schema wait for workers that may be serving without the log, such as \
                 {address}: start it, if need be with an empty folder, or run `weir forget` on it"
            )),
            (None, None) => (quorum.doubt.is_some()
                || quorum.next.is_some()
                || placement.workers.values().any(is_left_out))
            .then(unsettled),
        }
    }
}

/// The leader's part in that.
#[derive(Debug, Default)]
pub(crate) struct QuorumChanges {
    /// When it first saw the version that named the next members, and that with which the doubt began.
    seen: [Option<(u64, Duration)>; 2],
}

/// What the leader knows of the workers.
pub(crate) struct Hearing<'a> {
    pub reports: &'a Reports,
    /// Those that an operator has said are gone for good. They answer no roll call.
    pub forgotten: &'a BTreeSet<Address>,
    pub now: Duration,
}

impl Hearing<'_> {
    /// How many members of `quorum` answer no roll call by a placement before `version`.
    fn count_aware(&self, quorum: &NewsQuorum, placement: &Placement, version: u64) -> usize {
        let mut locations = BTreeSet::new();
        for report in self.reports.all() {
            if report.progress.placement >= version {
                locations.insert(report.address.as_str());
            }
            let vacated = report.vacated.iter().filter(|(_, seen)| *seen >= version);
            locations.extend(vacated.map(|(former, _)| former.as_str()));
        }
        let is_aware =
            |it: &Address| self.forgotten.contains(it) || locations.contains(it.as_str());
        quorum.count(|it| {
            is_aware(it)
                || (Bug::CountCopyAsOriginal.is_planted()
                    && moved(placement, it).is_some_and(is_aware))
        })
    }
}

impl QuorumChanges {
    /// What the quorum is to become, if it is to change.
    pub(crate) fn revise(&mut self, state: &ClusterState, hearing: &Hearing) -> Option<NewsQuorum> {
        let placement = &*state.placement;
        let Some(present) = state.news_quorum.as_deref() else {
            let members = Vec::from_iter(placement.workers.values().map(|it| it.address.clone()));
            let first = NewsQuorum { largest: members.len(), members, next: None, doubt: None };
            return state.is_due_for_quorum().then_some(first);
        };
        let mut waited = |nth: usize, version| {
            self.seen[nth].take_if(|(seen, _)| *seen != version);
            hearing.now - self.seen[nth].get_or_insert((version, hearing.now)).1
        };
        let mut quorum = present.clone();
        quorum.doubt.take_if(|&mut since| {
            let unaware = present.members.len() - hearing.count_aware(present, placement, since);
            waited(0, since) >= present.lifetime(unaware)
        });
        let wanted = wanted_members(state, present, hearing);
        match quorum.next.take().filter(|(_, next)| *next == wanted) {
            _ if wanted.is_empty() || wanted == present.members => {}
            None => quorum.next = Some((placement.version + 1, wanted)),
            Some((since, _))
                if (waited(1, since) >= ROLL_LIFETIME
                    || half_have_heard(placement, present, since, hearing))
                    && quorum.doubt.is_none() =>
            {
                (quorum.largest, quorum.members) = (quorum.largest.max(wanted.len()), wanted);
            }
            pending => quorum.next = pending,
        }
        (quorum != *present).then_some(quorum)
    }
}

/// A worker is added once it is up. One that has been given up on stays for as long as it has shards, unless most are like it.
fn wanted_members(state: &ClusterState, quorum: &NewsQuorum, hearing: &Hearing) -> Vec<Address> {
    let (placement, patience) = (&state.placement, state.settings.give_up_after.max(SILENCE));
    let is_lost = |it: &Address| hearing.reports.silence(it, hearing.now) >= patience;
    let are_most_lost = quorum.count(is_lost) * 2 > quorum.members.len();
    let ids = BTreeSet::from_iter(quorum.members.iter().map(Address::id));
    let wanted =
        placement.workers.iter().filter(|&(&worker, Member { address, up, draining, .. })| {
            let stays = || {
                !is_lost(address)
                    || (!are_most_lost && placement.shards_of(worker).next().is_some())
            };
            !draining
                && !hearing.forgotten.contains(address)
                && (*up || (ids.contains(address.id()) && stays()))
        });
    wanted.map(|(_, member)| member.address.clone()).collect()
}

/// Where the member is now that was at this `address`, if that is elsewhere.
fn moved<'a>(placement: &'a Placement, address: &Address) -> Option<&'a Address> {
    Some(placement.address(placement.worker_with_id(address.id())?)).filter(|it| *it != address)
}

fn half_have_heard(
    placement: &Placement,
    quorum: &NewsQuorum,
    version: u64,
    hearing: &Hearing,
) -> bool {
    hearing.count_aware(quorum, placement, version) * 2 >= quorum.members.len()
        || Bug::ChangeQuorumUnheard.is_planted()
}

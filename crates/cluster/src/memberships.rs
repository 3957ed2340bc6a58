//! A summary of every set of members that the log has had, which tells how much of each a [roll](crate::roll) has.
//!
//! It lists each id's first joining, and its leaving unless it has come back. Each past set lies within what some prefix of
//! that list adds up to, so it is enough to count the absentees of each prefix. That errs only towards saying no, and grows only
//! with new ids. A worker that moves changes no set.
//!
//! It is kept from format 3 on. The sets before that are [inferred](Memberships::inferred) from the members' ids.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_plan::Catalog;

use crate::{Attendance, ClusterState, Placement, WorkerId};

/// With a list so long it records no more, and no roll is enough.
const MAX_EVENTS: usize = 4096;

/// The sets of members that a cluster has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memberships(Vec<Turnover>);

/// An id's joining or leaving, and the sets that there were until the next in the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Turnover {
    /// Its id alone.
    address: Address,
    is_leaving: bool,
    was_drained: bool,
    /// What those sets can spare of all their members.
    of_all: Leeway,
    /// And of those that were not draining. A log that goes back to a set waits only for these.
    of_staying: Leeway,
}

/// How many members may be absent, and leave over half of a set, or leave one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Leeway {
    for_most: i32,
    for_one: i32,
}

impl Leeway {
    const ANY: Self = Self { for_most: i32::MAX, for_one: i32::MAX };

    fn of(counted: usize, members: usize) -> Self {
        Self { for_most: counted as i32 - members as i32 / 2 - 1, for_one: counted as i32 - 1 }
    }

    fn limit_to(&mut self, other: Self) {
        self.for_most = self.for_most.min(other.for_most);
        self.for_one = self.for_one.min(other.for_one);
    }
}

impl Memberships {
    /// Covers every set that a `state` of the first format can have had.
    ///
    /// Ids are given in order, so such a set had the ids up to some one, less those that had left. The worst case is that none had.
    /// The address of one that has left is not known, so it counts as absent for good.
    pub(crate) fn inferred(ClusterState { placement, catalog, .. }: &ClusterState) -> Self {
        // Voters that go back that far may run release 0.2 again, which waits for no short roll call.
        let has_served = catalog.version() != Catalog::default().version();
        let leeway = |counted, members| match Leeway::of(counted, members) {
            _ if members < placement.initial_workers as usize => Leeway::ANY,
            Leeway { for_most, .. } if has_served => Leeway { for_most, for_one: for_most },
            leeway => leeway,
        };
        let mut staying = 0;
        let joining = |id| {
            let (member, all) = (placement.workers.get(&WorkerId(id)), id as usize + 1);
            let was_drained = member.is_some_and(|it| it.draining);
            staying += usize::from(!was_drained);
            Turnover {
                address: member
                    .map_or_else(|| format!("former {id}").into(), |it| it.address.clone()),
                is_leaving: false,
                was_drained,
                of_all: leeway(all, all),
                of_staying: leeway(staying, all),
            }
        };
        Self((0..placement.joins()).take(MAX_EVENTS).map(joining).collect())
    }

    pub(crate) fn record(&mut self, placement: &Placement) {
        if self.0.len() >= MAX_EVENTS {
            return;
        }
        let members = placement.workers.values();
        let (all, staying) = (members.len(), members.clone().filter(|it| !it.draining).count());
        self.forget_leaving_of_members(placement);
        let mut joined =
            BTreeMap::from_iter(members.map(|it| (Address::from(it.address.id()), it.draining)));
        let mut left = BTreeMap::new();
        for event in &mut self.0 {
            match joined.remove(&event.address) {
                Some(is_draining) => event.was_drained |= is_draining,
                None if event.is_leaving => _ = left.remove(&event.address),
                None => _ = left.insert(event.address.clone(), event.was_drained),
            }
        }
        for (addresses, is_leaving) in [(joined, false), (left, true)] {
            self.0.extend(addresses.into_iter().map(|(address, was_drained)| Turnover {
                address,
                is_leaving,
                was_drained,
                of_all: Leeway::ANY,
                of_staying: Leeway::ANY,
            }));
        }
        if let Some(newest) = self.0.last_mut() {
            newest.of_all.limit_to(Leeway::of(all, all));
            newest.of_staying.limit_to(Leeway::of(staying, all));
        }
    }

    fn forget_leaving_of_members(&mut self, placement: &Placement) {
        self.0.dedup_by(|event, earlier| {
            let is_undone =
                event.is_leaving && placement.worker_with_id(event.address.id()).is_some();
            if is_undone {
                earlier.of_all.limit_to(event.of_all);
                earlier.of_staying.limit_to(event.of_staying);
            }
            is_undone
        });
    }

    /// Whether the roll of `placement` has over half of every set.
    pub(crate) fn most_are_on_roll(&self, placement: &Placement) -> bool {
        self.can_spare_absentees(placement, |spare| spare.for_most)
    }

    /// Whether it has a member of every set.
    pub(crate) fn some_are_on_roll(&self, placement: &Placement) -> bool {
        self.can_spare_absentees(placement, |spare| spare.for_one)
    }

    /// A member that was draining in a set does not count for that set. Either of two counts is sure to leave it out.
    fn can_spare_absentees(&self, placement: &Placement, allowed: fn(Leeway) -> i32) -> bool {
        let (mut absent, mut absent_or_drained) = (0, 0);
        let passes = |event: &Turnover| {
            let member =
                placement.worker_with_id(event.address.id()).map(|id| &placement.workers[&id]);
            let is_absent = member.is_none_or(|it| it.attendance == Attendance::Excused);
            let sign = if event.is_leaving { -1 } else { 1 };
            absent += sign * i32::from(is_absent);
            absent_or_drained += sign * i32::from(is_absent || event.was_drained);
            absent <= allowed(event.of_staying) || absent_or_drained <= allowed(event.of_all)
        };
        self.0.len() < MAX_EVENTS && self.0.iter().all(passes)
    }
}

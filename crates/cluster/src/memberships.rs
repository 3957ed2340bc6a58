//! A summary of every set of members that the log has had, which tells how much of each a [roll](crate::roll) has.
//!
//! Addresses are kept in the order of their first joining. Each past set lies within a prefix of that list, so it is enough to
//! count the absentees of each prefix. That errs only towards saying no, and grows only with new addresses.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_net::Address;

use crate::{Attendance, Placement};

/// With so many addresses it records no more, and no roll is enough.
const MAX_ADDRESSES: usize = 4096;

/// The sets of members since the cluster was raised to format 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memberships(Vec<PastMember>);

/// An address, and the sets that there were while it was the newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PastMember {
    address: Address,
    was_drained: bool,
    /// What those sets can spare of all their members.
    of_all: Spare,
    /// And of those that were not draining. A log that goes back to a set waits only for these.
    of_staying: Spare,
}

/// How many members may be absent, and leave over half of a set, or leave one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Spare {
    for_most: i32,
    for_one: i32,
}

impl Spare {
    const ANY: Self = Self { for_most: i32::MAX, for_one: i32::MAX };

    fn limit_to(&mut self, counted: usize, members: usize) {
        self.for_most = self.for_most.min(counted as i32 - members as i32 / 2 - 1);
        self.for_one = self.for_one.min(counted as i32 - 1);
    }
}

impl Memberships {
    pub(crate) fn record(&mut self, placement: &Placement) {
        let members = placement.workers.values();
        let (all, staying) = (members.len(), members.clone().filter(|it| !it.draining).count());
        let mut members = BTreeMap::from_iter(members.map(|it| (&it.address, it.draining)));
        for past in &mut self.0 {
            past.was_drained |= members.remove(&past.address).unwrap_or(false);
        }
        self.0.extend(members.into_iter().map(|(address, was_drained)| PastMember {
            address: address.clone(),
            was_drained,
            of_all: Spare::ANY,
            of_staying: Spare::ANY,
        }));
        self.0.truncate(MAX_ADDRESSES);
        if let Some(newest) = self.0.last_mut() {
            newest.of_all.limit_to(all, all);
            newest.of_staying.limit_to(staying, all);
        }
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
    fn can_spare_absentees(&self, placement: &Placement, allowed: fn(Spare) -> i32) -> bool {
        let (mut absent, mut absent_or_drained) = (0, 0);
        let passes = |past: &PastMember| {
            let member = placement.worker_at(&past.address).map(|id| &placement.workers[&id]);
            let is_absent = member.is_none_or(|it| it.attendance == Attendance::Excused);
            absent += i32::from(is_absent);
            absent_or_drained += i32::from(is_absent || past.was_drained);
            absent <= allowed(past.of_staying) || absent_or_drained <= allowed(past.of_all)
        };
        self.0.len() < MAX_ADDRESSES && self.0.iter().all(passes)
    }
}

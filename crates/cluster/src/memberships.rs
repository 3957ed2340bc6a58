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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PastMember {
    address: Address,
    /// A log that goes back to such a time does not wait for it, so it counts as absent for good.
    was_drained: bool,
    /// The fewest members that there were while this was the newest address.
    fewest_members: usize,
}

impl Memberships {
    pub(crate) fn record(&mut self, placement: &Placement) {
        let members = placement.workers.values();
        let mut members = BTreeMap::from_iter(members.map(|it| (&it.address, it.draining)));
        for past in &mut self.0 {
            past.was_drained |= members.remove(&past.address).unwrap_or(false);
        }
        self.0.extend(members.into_iter().map(|(address, was_drained)| PastMember {
            address: address.clone(),
            was_drained,
            fewest_members: MAX_ADDRESSES,
        }));
        self.0.truncate(MAX_ADDRESSES);
        if let Some(newest) = self.0.last_mut() {
            newest.fewest_members = newest.fewest_members.min(placement.workers.len());
        }
    }

    /// Whether the roll of `placement` has over half of every set.
    pub(crate) fn most_are_on_roll(&self, placement: &Placement) -> bool {
        self.all_sets(placement, |absent, members| absent * 2 < members)
    }

    /// Whether it has a member of every set.
    pub(crate) fn some_are_on_roll(&self, placement: &Placement) -> bool {
        self.all_sets(placement, |absent, members| absent < members)
    }

    fn all_sets(&self, placement: &Placement, is_enough: fn(usize, usize) -> bool) -> bool {
        let mut absent = 0;
        let passes = |past: &PastMember| {
            let member = placement.worker_at(&past.address).map(|id| &placement.workers[&id]);
            let is_on_roll = member.is_some_and(|it| it.attendance != Attendance::Excused);
            absent += usize::from(past.was_drained || !is_on_roll);
            is_enough(absent, past.fewest_members)
        };
        self.0.len() < MAX_ADDRESSES && self.0.iter().all(passes)
    }
}

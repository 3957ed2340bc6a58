//! Which of the workers that report are let in, and at which addresses.
//!
//! A folder has one [id](Address::id) for life, and the placement has one member for each id. So a folder is never two replicas,
//! and a worker that reports from a new location is the member that it was: the log only records its new address.
//!
//! That folder may be a copy, whose original still runs. So a member *moves* only once it has left its old address:
//! it has been silent there, and has been marked down for as long as a proof of freshness lasts. Until then the newcomer is no
//! member, and afterwards the process at the old address is none. Either may still serve clients, as a worker that has been removed
//! may. Its reports count for nothing, no call for the member reaches it, and it has no jobs and a lease of its own.
//! To the rest of the cluster a move is a restart, perhaps on an old disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::Version;
use weir_net::Address;

use crate::report::{Reports, SILENCE};
use crate::{Adjustment, ClusterState, Member, Placement, Report, WorkerId};

/// A member keeps its address for this long after it has been marked down. A process that is still there has then
/// heard of that, or has no fresh proof. So nobody need wait for it to hear of a change of the schema.
pub const DOWN_BEFORE_MOVE: Duration = Duration::from_secs(1);

/// The leader's part in joins and moves.
#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    /// When it first saw each member marked down, of those that still are.
    down_since: BTreeMap<WorkerId, Duration>,
}

impl Arrivals {
    /// Takes note of a committed placement. It must see each one that marks a member up.
    pub(crate) fn observe(&mut self, placement: &Placement, now: Duration) {
        let since = |worker| (worker, self.down_since.get(&worker).copied().unwrap_or(now));
        self.down_since = placement.down_workers().map(since).collect();
    }

    /// The joins, moves and changes of zone that are due.
    pub(crate) fn admit(
        &self,
        state: &ClusterState,
        reports: &Reports,
        now: Duration,
    ) -> Vec<Adjustment> {
        let placement = &state.placement;
        let has_left = |worker: WorkerId| {
            self.down_since.get(&worker).is_some_and(|&since| now >= since + DOWN_BEFORE_MOVE)
                && reports.silence(placement.address(worker), now) >= SILENCE
        };
        let mut reports = Vec::from_iter(reports.all_recent(now));
        // Of two folders with one id, the one that has come further is let in.
        reports.sort_by_key(|it| Reverse(it.progress.applied));
        let (mut ids, mut locations) = (BTreeSet::new(), BTreeSet::new());
        reports.retain(|&report| match placement.worker_at(&report.address) {
            Some(member) => placement.workers[&member].zone != report.zone,
            None => {
                let address = &report.address;
                !may_be_counted_twice(state, report)
                    && placement.in_the_way_of(address).all(has_left)
                    && ids.insert(address.id())
                    && locations.insert(address.as_str())
            }
        });
        reports.sort_by_key(|it| &it.address);
        let join = |report: &Report| {
            let join = if report.drained { Adjustment::JoinDrained } else { Adjustment::Join };
            join(report.address.clone(), report.zone.clone())
        };
        reports.into_iter().map(join).collect()
    }
}

/// Whether a worker that is no member may have a member's folder, and not say so. One of release 0.3 has no id but its
/// location, so it joins only without shards. Its very first report does not tell, which matters once there are tables.
fn may_be_counted_twice(state: &ClusterState, Report { progress, .. }: &Report) -> bool {
    let has_yet_to_tell = progress.placement == 0 && state.catalog.all_tables().next().is_some();
    !state.lets_workers_move() && (has_yet_to_tell || !progress.serving.is_empty())
}

/// Says why each worker is kept out that an operator must see to.
pub(crate) fn refusals(state: &ClusterState, reports: &Reports, now: Duration) -> Vec<String> {
    let placement = &state.placement;
    let strangers = reports.all_recent(now).filter(|it| placement.worker_at(&it.address).is_none());
    let explain = |report: &Report| {
        let address = &report.address;
        let mut rivals = placement.in_the_way_of(address).map(|it| &placement.workers[&it]);
        // A member that has just stopped, in order to move, is no concern.
        let runs = |it: &&Member| reports.silence(&it.address, now) < SILENCE / 2;
        match rivals.find(runs).map(|rival| &rival.address) {
            Some(rival) if rival.id() == address.id() => Some(format!(
                "worker {address} is not let in while worker {rival} runs, since their folders are \
                 copies of one member: stop one of them, and keep both folders until the cluster is healthy"
            )),
            Some(_) => {
                Some(format!("two workers give the address {address}: see their --advertise"))
            }
            None if !state.lets_workers_move() && !report.progress.serving.is_empty() => {
                Some(format!(
                    "worker {address} is not let in while its folder has another member's shards: \
                     start it at its former address until the upgrade has ended"
                ))
            }
            None => None,
        }
    };
    strangers.filter_map(explain).collect()
}

impl ClusterState {
    /// Whether every node can tell an id from a location. Until then no worker may report from an address that [has moved](Address::has_moved).
    pub fn lets_workers_move(&self) -> bool {
        self.format >= Version(4)
    }

    /// The address that an empty folder takes at `location`: that of the member there, whose place it then has, unless that has been drained.
    /// Otherwise it is a new worker, and a `random` number is its id if the location is another's already.
    pub fn address_for_empty_folder(&self, location: &Address, random: u64) -> Address {
        let placement = &self.placement;
        let is_drained = |&worker: &WorkerId| {
            placement.workers[&worker].draining && placement.shards_of(worker).next().is_none()
        };
        match placement.worker_located_at(location) {
            Some(member) if !(is_drained(&member) && self.lets_workers_move()) => {
                placement.address(member).clone()
            }
            _ if placement.worker_with_id(location.as_str()).is_none() => location.clone(),
            _ => location.with_id(&format!("{random:016x}")),
        }
    }
}

impl Placement {
    /// The members that have the id of `address`, or its location.
    fn in_the_way_of(&self, address: &Address) -> impl Iterator<Item = WorkerId> {
        self.worker_with_id(address.id()).into_iter().chain(self.worker_located_at(address))
    }
}

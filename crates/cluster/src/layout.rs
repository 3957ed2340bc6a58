//! Chooses the workers for each shard.
//!
//! In order of importance: no shard is sent to a disk that is full or nearly so; a shard's replicas are in different zones; workers hold
//! equally many replicas; and two workers share few shards, so that the load of one that fails, and the work of
//! rebuilding it, fall on many. A move only ever adds a replica and marks another as leaving.
//! Removal is the controller's business, since it needs proof of durability.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use weir_types::{HashMap, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Placement, Replica, WorkerId};

/// The most shards that are sent to one worker at a time.
const MAX_INCOMING: usize = 4;

/// Planning holds the leader up, so one draft stops after so many shards have found no room, or so
/// many replicas have been moved for balance. The next draft goes on from there.
const MAX_WAITING: usize = 256;
const MAX_GIFTS: usize = 32;

/// Among equally good workers, only so many are compared by the shards that they have in common.
const FINALISTS: usize = 32;
/// A new cluster of more workers considers only that many of its emptiest for each replica.
const MAX_ALL_COMPARED: usize = 128;
/// Repairs stop at one copy for this many workers, or [`MIN_REPAIRS`] if that is more. So a lost
/// zone is rebuilt by a few workers at a time, and little is wasted if it comes back.
const WORKERS_PER_REPAIR: usize = 4;
/// More than one worker holds, so that the loss of one is repaired all at once.
const MIN_REPAIRS: usize = 32;

/// A worker that may keep replicas.
struct Host {
    /// The number of its zone.
    zone: usize,
    up: bool,
    is_full: bool,
    /// Its replicas that are not leaving.
    load: usize,
    incoming: usize,
}

impl Host {
    /// Whether a copy to it could end.
    fn takes_shards(&self) -> bool {
        self.up && !self.is_full
    }

    fn has_room(&self) -> bool {
        self.up && self.incoming < MAX_INCOMING
    }
}

/// A draft of the next placement's shards.
pub(crate) struct Layout<'a> {
    placement: &'a Placement,
    hosts: BTreeMap<WorkerId, Host>,
    shards: Vec<Vec<Replica>>,
    /// How many more copies repairs may start.
    repairs_left: usize,
    /// How many shards each pair of workers has in common.
    shared: HashMap<(WorkerId, WorkerId), usize>,
}

impl<'a> Layout<'a> {
    /// The first replicas of every shard. They serve at once, since the shards are empty.
    pub(crate) fn initial(placement: &'a Placement) -> Vec<Vec<Replica>> {
        let mut layout = Self::new(placement, &BTreeSet::new());
        layout.hosts.retain(|_, host| host.up);
        layout.shards = vec![Vec::new(); usize::from(placement.shard_count())];
        let mut chores: BTreeMap<WorkerId, usize> = BTreeMap::new();
        // By load, and then in an order that differs for each load.
        let place = |worker, load| (load, lot(worker, load), worker);
        let mut emptiest = BTreeSet::from_iter(layout.hosts.keys().map(|&it| place(it, 0)));
        for shard in 0..layout.shards.len() {
            for _ in 0..placement.replication() {
                // To compare all hosts for each replica would hold the leader of a large cluster up for seconds.
                let few = if emptiest.len() > MAX_ALL_COMPARED { FINALISTS } else { 0 };
                let zones = Vec::from_iter(layout.staying(shard).map(|it| layout.hosts[&it].zone));
                let hosts = emptiest.iter().map(|(.., worker)| (worker, &layout.hosts[worker]));
                let few = hosts.filter(|(_, host)| !zones.contains(&host.zone)).take(few);
                let best = layout.best_among(shard, few);
                if let Some(worker) = best.or_else(|| layout.best_host(shard, |_| true)) {
                    let load = layout.hosts[&worker].load;
                    emptiest.remove(&place(worker, load));
                    emptiest.insert(place(worker, load + 1));
                    layout.add(shard, worker);
                }
            }
            let replicas = &mut layout.shards[shard];
            replicas.iter_mut().for_each(|replica| replica.serving = true);
            // The first replica is the shard's home.
            replicas.sort_by_key(|replica| chores.get(&replica.worker).copied());
            *chores.entry(replicas[0].worker).or_default() += 1;
        }
        layout.shards
    }

    /// The shards whose replicas should change, given the workers that have been given up on, and those whose room is for writes.
    pub(crate) fn improve(
        placement: &'a Placement,
        lost: &BTreeSet<WorkerId>,
        cramped: &BTreeSet<WorkerId>,
    ) -> Vec<(ShardId, Vec<Replica>)> {
        let mut layout = Self::new(placement, lost);
        layout.hosts.iter_mut().for_each(|(worker, host)| host.is_full |= cramped.contains(worker));
        // The shards nearest to being lost get the first of the room.
        let mut order: Vec<usize> = (0..layout.shards.len()).collect();
        order.sort_by_cached_key(|&shard| layout.sources(shard));
        let (mut whole, mut waiting) = (true, 0);
        for shard in order {
            if waiting < MAX_WAITING && !layout.repair(shard) {
                whole = false;
                waiting += usize::from(layout.sources(shard) > 0);
            }
        }
        if whole {
            layout.spread_over_zones();
            layout.balance();
        }
        let drafts = placement.shards().zip(layout.shards);
        drafts.filter(|((_, old), new)| old != new).map(|((shard, _), new)| (shard, new)).collect()
    }

    fn new(placement: &'a Placement, lost: &BTreeSet<WorkerId>) -> Self {
        let mut zones = BTreeMap::new();
        let mut number = |zone| {
            let next = zones.len();
            *zones.entry(zone).or_insert(next)
        };
        let repairs = (placement.up_workers().len() / WORKERS_PER_REPAIR).max(MIN_REPAIRS);
        let repairs_left = repairs.saturating_sub(placement.copies());
        let hosts = placement
            .hosts(lost)
            .into_iter()
            .map(|id| (id, &placement.workers[&id]))
            .map(|(id, m)| {
                (
                    id,
                    Host {
                        zone: number(&m.zone),
                        up: m.up,
                        is_full: m.disk_full,
                        load: 0,
                        incoming: 0,
                    },
                )
            })
            .collect();
        let mut layout =
            Self { placement, hosts, shards: Vec::new(), repairs_left, shared: HashMap::default() };
        for (shard, (_, replicas)) in placement.shards().enumerate() {
            layout.shards.push(Vec::new());
            for &replica in replicas {
                let leaving = replica.leaving || !layout.hosts.contains_key(&replica.worker);
                layout.insert(shard, Replica { leaving, ..replica });
            }
        }
        layout
    }

    /// Gives a shard its full number of staying replicas, and tells whether that was possible.
    fn repair(&mut self, shard: usize) -> bool {
        self.leave_full_hosts(shard);
        while self.staying(shard).count() < self.placement.replication() {
            // One that was about to leave has the data already.
            let can_stay = |replica: &&mut Replica| {
                let host = self.hosts.get(&replica.worker);
                replica.leaving && host.is_some_and(|it| replica.serving || !it.is_full)
            };
            if let Some(replica) = self.shards[shard].iter_mut().find(can_stay) {
                replica.leaving = false;
                self.hosts.entry(replica.worker).and_modify(|host| host.load += 1);
                continue;
            }
            if self.repairs_left == 0 {
                return false;
            }
            // Wait for the best host to have room: settling for another would mean a second move.
            match self.best_host(shard, Host::takes_shards) {
                Some(worker) if self.sources(shard) > 0 && self.hosts[&worker].has_room() => {
                    self.add(shard, worker);
                    self.repairs_left -= 1;
                }
                _ => return false,
            }
        }
        true
    }

    /// Gives up the copies of a shard to full disks, if it needs them and another worker could take one. A copy that is only
    /// for balance waits for room: to give it up would free that room, and so begin it again.
    fn leave_full_hosts(&mut self, shard: usize) {
        let is_stuck = |it: &Replica| !it.serving && !it.leaving && self.hosts[&it.worker].is_full;
        let Some(slot) = self.shards[shard].iter().position(is_stuck) else { return };
        let kept = self.shards[shard]
            .iter()
            .filter(|it| it.serving && self.hosts.contains_key(&it.worker));
        if kept.count() < self.placement.replication()
            && self.best_host(shard, Host::takes_shards).is_some()
        {
            let replica = &mut self.shards[shard][slot];
            replica.leaving = true;
            self.hosts.entry(replica.worker).and_modify(|host| host.load -= 1);
        }
    }

    fn spread_over_zones(&mut self) {
        for shard in 0..self.shards.len() {
            let crowded = self
                .staying(shard)
                .filter(|&worker| self.zone_mates(shard, worker) > 0)
                .max_by_key(|worker| self.hosts[worker].load);
            let Some(from) = crowded.filter(|_| self.is_settled(shard)) else { continue };
            let Some(to) = self.best_host(shard, Host::takes_shards) else { continue };
            if self.hosts[&to].has_room() && self.zone_gain(shard, from, to) > 0 {
                self.replace(shard, from, to);
            }
        }
    }

    /// Moves replicas from the fullest workers to the emptiest, where no zone is lost by it.
    fn balance(&mut self) {
        let mut by_load: Vec<WorkerId> = self.hosts.keys().copied().collect();
        by_load.sort_by_key(|worker| self.hosts[worker].load);
        let fullest = by_load.last().map_or(0, |worker| self.hosts[worker].load);
        // With only the emptiest taking part, nobody takes a shard that it must later pass on.
        let (mut emptiest_taker, mut gifts) = (usize::MAX, 0);
        for to in by_load {
            let load = self.hosts[&to].load;
            if load + 2 > fullest || load > emptiest_taker || gifts >= MAX_GIFTS {
                break;
            }
            if load == emptiest_taker && !self.hosts[&to].has_room() {
                continue;
            }
            while let Some((shard, from)) =
                self.hosts[&to].takes_shards().then(|| self.best_gift(to)).flatten()
            {
                emptiest_taker = load;
                if !self.hosts[&to].has_room() {
                    break;
                }
                self.replace(shard, from, to);
                gifts += 1;
            }
        }
    }

    /// The replica that `to` should take over, if taking any would improve the balance.
    fn best_gift(&self, to: WorkerId) -> Option<(usize, WorkerId)> {
        let enough = self.hosts[&to].load + 2;
        (0..self.shards.len())
            .filter(|&shard| !self.includes(shard, to))
            .flat_map(|shard| self.staying(shard).map(move |from| (shard, from)))
            .filter(|&(_, from)| self.hosts[&from].load >= enough)
            .filter(|&(shard, from)| self.is_settled(shard) && self.zone_gain(shard, from, to) >= 0)
            .min_by_key(|&(shard, from)| (Reverse(self.hosts[&from].load), self.overlap(shard, to)))
    }

    fn best_host(&self, shard: usize, allowed: impl Fn(&Host) -> bool) -> Option<WorkerId> {
        self.best_among(shard, self.hosts.iter().filter(|(_, host)| allowed(host)))
    }

    fn best_among<'h>(
        &self,
        shard: usize,
        hosts: impl Iterator<Item = (&'h WorkerId, &'h Host)>,
    ) -> Option<WorkerId> {
        let candidates = hosts.filter(|(worker, _)| !self.includes(shard, **worker));
        let zones: Vec<_> = self.staying(shard).map(|worker| self.hosts[&worker].zone).collect();
        let cost = |(_, host): &(_, &Host)| {
            (zones.iter().filter(|&&zone| zone == host.zone).count(), host.load, !host.has_room())
        };
        // Ties broken by id would pair the same last few workers in every round.
        let lot = |worker: &WorkerId| lot(*worker, shard);
        let mut best: Vec<_> = candidates.min_set_by_key(cost).iter().map(|(w, _)| **w).collect();
        if best.len() > FINALISTS {
            best.select_nth_unstable_by_key(FINALISTS, lot);
            best.truncate(FINALISTS);
        }
        best.into_iter().min_by_key(|worker| (self.overlap(shard, *worker), lot(worker)))
    }

    fn replace(&mut self, shard: usize, from: WorkerId, to: WorkerId) {
        let slot = self.shards[shard].iter().position(|replica| replica.worker == from);
        let slot = slot.expect("only a replica is replaced");
        self.shards[shard][slot].leaving = true;
        self.hosts.entry(from).and_modify(|host| host.load -= 1);
        self.add(shard, to);
        // The newcomer takes the slot, and with the first slot the chores.
        let last = self.shards[shard].len() - 1;
        self.shards[shard][slot..=last].rotate_right(1);
    }

    fn add(&mut self, shard: usize, worker: WorkerId) {
        let since = self.placement.version + 1;
        self.insert(shard, Replica { worker, serving: false, leaving: false, since });
    }

    fn insert(&mut self, shard: usize, replica: Replica) {
        if let Some(host) = self.hosts.get_mut(&replica.worker) {
            host.load += usize::from(!replica.leaving);
            host.incoming += usize::from(!replica.serving && self.placement.is_placed());
        }
        for other in &self.shards[shard] {
            *self.shared.entry(pair(replica.worker, other.worker)).or_default() += 1;
        }
        self.shards[shard].push(replica);
    }

    fn staying(&self, shard: usize) -> impl Iterator<Item = WorkerId> {
        self.shards[shard].iter().filter(|replica| !replica.leaving).map(|replica| replica.worker)
    }

    fn includes(&self, shard: usize, worker: WorkerId) -> bool {
        self.shards[shard].iter().any(|replica| replica.worker == worker)
    }

    /// How many replicas the shard could be copied from.
    fn sources(&self, shard: usize) -> usize {
        self.placement.live_replicas(ShardId(shard as u16)).count()
    }

    fn is_settled(&self, shard: usize) -> bool {
        self.shards[shard].iter().all(|r| r.serving && !r.leaving && self.placement.is_up(r.worker))
    }

    /// How many other staying replicas of the shard are in the zone of `worker`.
    fn zone_mates(&self, shard: usize, worker: WorkerId) -> usize {
        let zone = self.hosts[&worker].zone;
        self.staying(shard)
            .filter(|other| *other != worker && self.hosts[other].zone == zone)
            .count()
    }

    /// How many fewer pairs of replicas share a zone after a move.
    fn zone_gain(&self, shard: usize, from: WorkerId, to: WorkerId) -> isize {
        if self.hosts[&from].zone == self.hosts[&to].zone {
            return 0;
        }
        self.zone_mates(shard, from) as isize - self.zone_mates(shard, to) as isize
    }

    /// How many shards `worker` already shares with the replicas of this one.
    fn overlap(&self, shard: usize, worker: WorkerId) -> usize {
        self.staying(shard).filter_map(|other| self.shared.get(&pair(worker, other))).sum()
    }
}

fn lot(worker: WorkerId, draw: usize) -> u64 {
    xxh3_64_with_seed(&worker.0.to_le_bytes(), draw as u64)
}

fn pair(a: WorkerId, b: WorkerId) -> (WorkerId, WorkerId) {
    (a.min(b), a.max(b))
}

//! Who the members are, and which of them hold each shard.
//!
//! The placement is in the log, so all workers move their lookups and the fan-out tree at one
//! position. It says where to ask, and is never the reason that an answer is right: a replica
//! answers only for what it really holds.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_net::Address;
use weir_types::{Error, Key, Result, ShardId, SqlState};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::homes::Homes;
use crate::tree::Tree;
use crate::{Attendance, NewsQuorum};

/// Copies of each shard, given enough workers.
const REPLICATION: usize = 3;
const MAX_SHARDS: u16 = 1 << 14;
/// With fewer, one replica more or less would be over a sixth of what a worker holds. A new cluster has twice as many.
const MIN_SHARDS_PER_WORKER: usize = 2;

/// The first format in which the log records who is [forgotten](Member::is_forgotten).
pub(crate) const FORMAT_OF_FORGETTING: Version = Version(5);

/// Names a member. A worker that leaves and joins again gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u32);

impl WorkerId {
    /// How many [slots](Self::slot) there are.
    pub const SLOTS: u32 = 4095;

    /// A small number above zero that no other member has, unless there are more members than slots.
    pub fn slot(self) -> u32 {
        self.0 % Self::SLOTS + 1
    }

    /// Of the homes of a key's shard, that with the greatest affinity is [its own](Placement::home).
    pub fn affinity(self, key: &Key) -> u64 {
        xxh3_64_with_seed(key.columns().next().unwrap_or_default(), self.0.into())
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "w{}", self.0)
    }
}

/// A worker of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id, and where its peers reach it. No other member has that id, or that location.
    pub address: Address,
    /// Workers of one zone may fail together.
    pub zone: String,
    /// Whether it is reporting and keeping up with the log.
    pub up: bool,
    /// Whether its shards are to move elsewhere.
    pub draining: bool,
    /// Whether its disk has only its reserve left, or not even that.
    pub disk_full: bool,
    /// Whether roll calls ask it, and whether it may acknowledge a change of the schema.
    pub attendance: Attendance,
    /// How often its address has changed.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub moves: u32,
    /// Whether an operator has said that its disk is gone for good. It keeps its replicas until they are replaced, in case
    /// it returns after all, but nothing waits for it or counts on it.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub is_forgotten: bool,
}

impl Member {
    fn stays(&self) -> bool {
        !self.draining && !self.is_forgotten
    }
}

/// One worker's part in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// Who is to hold the shard.
    pub worker: WorkerId,
    /// False while it is still copying the shard from a peer.
    pub serving: bool,
    /// It is to be removed once the shard is durable on enough others.
    pub leaving: bool,
    /// What the worker reported before it knew this version of the placement does not count.
    pub since: u64,
}

/// One step of a [`Command::Adjust`](crate::Command::Adjust).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Adjustment {
    /// Adds a member, down at first; or gives the new location and zone of the member with that id. Any other
    /// at that location is [displaced](Address::displaced).
    Join(Address, String),
    /// Marks a member up.
    Up(WorkerId),
    /// Marks a member down.
    Down(WorkerId),
    /// Removes a member that is down and has no replica.
    Remove(WorkerId),
    /// Creates the shards, empty, with these replicas.
    Place(Vec<Vec<Replica>>),
    /// Replaces the replicas of a shard.
    Assign(ShardId, Vec<Replica>),
    /// Like `Join`, for a drained worker that was removed while it was silent.
    JoinDrained(Address, String),
    /// Records whether a member's disk is full.
    DiskFull(WorkerId, bool),
    /// Records the capacity of a worker or a voter, or forgets that of a node which has left.
    Capacity(Address, Option<u64>),
    /// Changes how a member stands towards roll calls.
    Attend(WorkerId, Attendance),
    /// Doubles the number of shards. Both halves of each have its replicas. No other adjustment comes with it.
    Split,
    /// Replaces the workers of which half must hear of news.
    NewsQuorum(NewsQuorum),
    /// Records whether a member that is down is [forgotten](Member::is_forgotten).
    Forgotten(WorkerId, bool),
}

/// Members and shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Grows with every change.
    pub version: u64,
    /// The members.
    pub workers: BTreeMap<WorkerId, Member>,
    /// How many workers must be up before the shards are placed.
    pub initial_workers: u32,
    /// The replication that shards have reached. Only [`shrink`](Self::shrink) lowers it, so no
    /// drain, and no member's leaving, costs a shard a replica.
    attained: usize,
    /// Every recent version is kept by somebody, so versions share what has not changed.
    shards: Vec<Arc<[Replica]>>,
    /// The workers that are up.
    tree: Arc<Tree>,
    by_address: Arc<BTreeMap<Address, WorkerId>>,
    next_worker: u32,
    /// The largest commit request that each worker and voter can hold, as it last said.
    pub(crate) capacities: Arc<BTreeMap<Address, u64>>,
    #[serde(skip)]
    homes: Homes,
}

impl Placement {
    pub(crate) fn new(initial_workers: u32) -> Self {
        Self { version: 1, initial_workers, ..Self::default() }
    }

    /// The number of shards: a power of two, which `weir init` chooses and each split doubles.
    pub fn shard_count(&self) -> u16 {
        if self.is_placed() {
            return self.shards.len() as u16;
        }
        let wanted = self.initial_workers.saturating_mul(4).clamp(32, MAX_SHARDS.into());
        wanted.next_power_of_two() as u16
    }

    /// Whether the workers that are up have outgrown the shards.
    pub(crate) fn has_too_few_shards(&self) -> bool {
        let are_too_many = |workers: usize| {
            self.shards.len() < (MIN_SHARDS_PER_WORKER * workers).min(MAX_SHARDS.into())
        };
        // The first test follows from the second, and spares a look at every member.
        are_too_many(self.workers.len())
            && are_too_many(self.staying().filter(|member| member.up).count())
    }

    /// Whether there are too few shards, none of them is moving, and no disk is full.
    pub fn is_due_to_split(&self) -> bool {
        self.is_placed()
            && self.has_too_few_shards()
            && self.shards().flat_map(|(_, all)| all).all(|it| it.serving && !it.leaving)
            && !self.workers.values().any(|member| member.up && member.disk_full)
    }

    /// Whether the shards exist yet. Until they do, there are no tables.
    pub fn is_placed(&self) -> bool {
        !self.shards.is_empty()
    }

    /// How many replicas each shard should have. A member that has been given up on is no reason for more.
    pub fn replication(&self) -> usize {
        if self.attained >= REPLICATION {
            return self.attained;
        }
        let is_given_up = |worker| {
            self.shards_of(worker).next().is_some() && self.has_only_leaving_replicas(worker)
        };
        let counted = self
            .workers
            .iter()
            .filter(|&(&worker, it)| it.stays() && (it.up || !is_given_up(worker)));
        counted.take(REPLICATION).count().max(self.attained).max(1)
    }

    /// The most that the members allow.
    fn attainable_replication(&self) -> usize {
        self.staying().take(REPLICATION).count().max(self.attained).max(1)
    }

    pub(crate) fn attained_replication(&self) -> usize {
        self.attained
    }

    /// How many replicas must hold something for it to outlast any failure that `shard` itself would.
    pub fn majority(&self, shard: ShardId) -> usize {
        let serving = self.replicas(shard).iter().filter(|replica| replica.serving);
        serving.take(REPLICATION).count().max(self.replication()) / 2 + 1
    }

    /// The workers that may keep replicas, if some are `lost`. One that is being drained does for as long as the others are too few.
    pub(crate) fn hosts(&self, lost: &BTreeSet<WorkerId>) -> BTreeSet<WorkerId> {
        let left = self.workers.keys().copied().filter(|worker| !lost.contains(worker));
        let (draining, mut hosts): (BTreeSet<_>, _) =
            left.partition(|it| self.workers[it].draining);
        // One that has been emptied may be stopped at any moment.
        let unfinished = draining.into_iter().filter(|&it| self.shards_of(it).next().is_some());
        // With no other left, it would only replace the workers that it is to hand over to.
        let lacking =
            if hosts.is_empty() { 0 } else { self.replication().saturating_sub(hosts.len()) };
        hosts.extend(unfinished.take(lacking));
        hosts
    }

    fn staying(&self) -> impl Iterator<Item = &Member> {
        self.workers.values().filter(|member| member.stays())
    }

    /// The member at an address. A process that has a member's id, but not its location, is no member.
    pub fn worker_at(&self, address: &Address) -> Option<WorkerId> {
        self.by_address.get(address).copied()
    }

    /// The member whose folder has this [id](Address::id), wherever it is.
    pub fn worker_with_id(&self, id: &str) -> Option<WorkerId> {
        // An address begins with its id.
        let from_id = self.by_address.range(Address::from(id)..);
        let mut alike = from_id.take_while(|(address, _)| address.id().starts_with(id));
        alike.find(|(address, _)| address.id() == id).map(|(_, &worker)| worker)
    }

    /// The member at the location of `address`, whatever its id.
    pub fn worker_located_at(&self, address: &Address) -> Option<WorkerId> {
        let mut members = self.workers.iter();
        members.find(|(_, it)| it.address.as_str() == address.as_str()).map(|(&worker, _)| worker)
    }

    /// Whether any member has ever been removed.
    pub fn has_former_members(&self) -> bool {
        self.workers.len() < self.next_worker as usize
    }

    /// A number that grows whenever a worker joins.
    pub fn joins(&self) -> u32 {
        self.next_worker
    }

    /// The address of a member.
    pub fn address(&self, worker: WorkerId) -> &Address {
        &self.workers[&worker].address
    }

    /// Whether `worker` is a member, and up.
    pub fn is_up(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|member| member.up)
    }

    /// Whether the member at `address` is [forgotten](Member::is_forgotten).
    pub fn has_forgotten(&self, address: &Address) -> bool {
        self.worker_at(address).is_some_and(|worker| self.workers[&worker].is_forgotten)
    }

    /// The workers that are up, from the top of the fan-out tree to its bottom.
    pub fn up_workers(&self) -> &[WorkerId] {
        self.tree.top_down()
    }

    /// The other members.
    pub fn down_workers(&self) -> impl Iterator<Item = WorkerId> {
        let down = self.workers.iter().filter(|(_, member)| !member.up).map(|(&worker, _)| worker);
        down.take(self.workers.len() - self.up_workers().len())
    }

    /// The workers that the voters feed.
    pub fn top_workers(&self) -> &[WorkerId] {
        self.tree.top()
    }

    /// Every shard, with its replicas.
    pub fn shards(&self) -> impl Iterator<Item = (ShardId, &[Replica])> {
        (0..).map(ShardId).zip(self.shards.iter().map(Arc::as_ref))
    }

    /// The replicas of a shard, including those that are down or still copying.
    pub fn replicas(&self, shard: ShardId) -> &[Replica] {
        self.shards.get(usize::from(shard.0)).map_or(&[], Arc::as_ref)
    }

    /// How many replicas are being copied, by workers that are up.
    pub fn copies(&self) -> usize {
        let replicas = self.shards().flat_map(|(_, replicas)| replicas);
        replicas.filter(|r| !r.serving && self.is_up(r.worker)).count()
    }

    /// The workers that serve a shard and are up.
    pub fn live_replicas(&self, shard: ShardId) -> impl Iterator<Item = WorkerId> {
        let serving = self.replicas(shard).iter().filter(|replica| replica.serving);
        serving.map(|replica| replica.worker).filter(|&worker| self.is_up(worker))
    }

    /// How far some live replicas of every shard have applied: at least one, and the `count` for so many as it has.
    /// Workers of which `applied` knows nothing are left out.
    pub fn applied_by<P: Copy + Ord>(
        &self,
        count: impl Fn(usize) -> usize,
        applied: impl Fn(WorkerId) -> Option<P>,
    ) -> Option<P> {
        let mut positions = Vec::new();
        let of_shard = |(shard, _)| {
            positions.clear();
            positions.extend(self.live_replicas(shard).filter_map(&applied));
            positions.sort_unstable();
            positions.iter().rev().take(count(positions.len()).max(1)).next_back().copied()
        };
        self.shards().filter_map(of_shard).min()
    }

    /// Fails if half the live replicas of some shard have full disks, so that no backfill can end.
    pub fn check_room_for_backfill(&self) -> Result<()> {
        let culprit = self.shards().find_map(|(shard, _)| {
            let (full, rest): (Vec<_>, Vec<_>) =
                self.live_replicas(shard).partition(|worker| self.workers[worker].disk_full);
            full.first().copied().filter(|_| full.len() >= rest.len())
        });
        let Some(worker) = culprit else { return Ok(()) };
        Err(Error::new(SqlState::DISK_FULL, "the workers' disks have no room for a new index")
            .with_detail(format!("Worker {} is one of those with no room.", self.address(worker)))
            .with_hint("Drop or truncate a table, grow the disks, or add workers."))
    }

    /// The node with the least memory, and the largest commit request that it can hold. Every node takes in
    /// every entry, so one that is down still counts: it will have to when it returns.
    pub fn least_capacity(&self) -> Option<(&Address, u64)> {
        self.capacities.iter().map(|(node, &bytes)| (node, bytes)).min_by_key(|&(_, bytes)| bytes)
    }

    /// Likewise, but of the workers alone.
    pub fn least_worker_capacity(&self) -> Option<(&Address, u64)> {
        let workers = self.workers.values().map(|member| &member.address);
        let known = workers.filter_map(|worker| Some((worker, *self.capacities.get(worker)?)));
        known.min_by_key(|&(_, bytes)| bytes)
    }

    /// Whether `worker` is to keep none of its shards.
    pub(crate) fn has_only_leaving_replicas(&self, worker: WorkerId) -> bool {
        self.shards().flat_map(|(_, all)| all).all(|it| it.worker != worker || it.leaving)
    }

    /// The shards that `worker` is to hold, in order.
    pub fn shards_of(&self, worker: WorkerId) -> impl Iterator<Item = ShardId> {
        let held = move |replicas: &[Replica]| replicas.iter().any(|r| r.worker == worker);
        self.shards().filter(move |(_, replicas)| held(replicas)).map(|(shard, _)| shard)
    }

    /// Whether `worker` is one of those that are asked for the keys of `shard`, and so have it in memory. Most shards have one.
    /// While all of a shard's are down, its other replicas stand in for them.
    pub fn is_home(&self, shard: ShardId, worker: WorkerId) -> bool {
        let is_chosen = |worker| self.homes.has(&self.shards, shard.0.into(), worker);
        let mut live = self.live_replicas(shard);
        live.any(|it| it == worker)
            && (is_chosen(worker) || !self.live_replicas(shard).any(is_chosen))
    }

    /// Of the live replicas of a key's `shard`, that for which this is greatest is the key's [home](Self::home).
    pub fn claim(&self, (shard, key): (ShardId, &Key), worker: WorkerId) -> (bool, u64) {
        (self.homes.has(&self.shards, shard.0.into(), worker), worker.affinity(key))
    }

    /// Where the reads of a key are sent: a [home](Self::is_home) of its shard, if that has a live replica. Keys that agree
    /// in their first column share it. Rendezvous hashing spreads a shard's keys evenly over its homes.
    pub fn home(&self, key: &Key) -> Option<WorkerId> {
        let shard = key.shard(self.shard_count());
        self.live_replicas(shard).max_by_key(|&worker| self.claim((shard, key), worker))
    }

    /// All the live replicas of a key's shard, in the order in which they would be its [home](Self::home).
    pub fn homes(&self, key: &Key) -> Vec<WorkerId> {
        let shard = key.shard(self.shard_count());
        let mut homes = Vec::from_iter(self.live_replicas(shard));
        homes.sort_by_key(|&worker| std::cmp::Reverse(self.claim((shard, key), worker)));
        homes
    }

    /// The live replica that does a shard's chores, such as scanning it for a backfill.
    pub fn shard_home(&self, shard: ShardId) -> Option<WorkerId> {
        self.live_replicas(shard).next()
    }

    /// The worker that feeds `worker` the stream. `None` means the voters, which feed the top of
    /// the tree and whoever is not up.
    pub fn parent(&self, worker: WorkerId) -> Option<WorkerId> {
        self.tree.parent(worker)
    }

    /// Its parent, that one's parent, and so on to the top.
    pub fn ancestors(&self, worker: WorkerId) -> impl Iterator<Item = WorkerId> {
        std::iter::successors(self.parent(worker), |&above| self.parent(above))
    }

    /// The workers that `worker` feeds.
    pub fn children(&self, worker: WorkerId) -> &[WorkerId] {
        self.tree.children(worker)
    }

    /// How many levels of the tree are below `worker`.
    pub fn height(&self, worker: WorkerId) -> u32 {
        self.children(worker).iter().map(|&child| 1 + self.height(child)).max().unwrap_or(0)
    }

    pub(crate) fn check_drain(&self, address: &Address) -> Result<()> {
        self.check_shrink(address)?;
        let others = self.staying().filter(|member| member.address != *address).count();
        let is_repeated = self.workers[&self.by_address[address]].draining;
        if others < self.attained && !is_repeated {
            let message = format!(
                "without {address}, each shard would have only {others} of its {} replicas",
                self.attained
            );
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Start another worker first, or else pass --fewer-replicas."));
        }
        Ok(())
    }

    pub(crate) fn check_shrink(&self, address: &Address) -> Result<()> {
        let Some(worker) = self.worker_at(address) else {
            let message = format!("there is no worker at {address}");
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        };
        // The doubt does not wait for a member that is draining, and a forgotten roll may rest on this one.
        if self.is_in_doubt() && !self.workers[&worker].draining {
            let message = "the voters have restarted, and wait to hear from half of the workers";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Start them first, if need be with empty folders."));
        }
        if self.staying().all(|member| member.address == *address) {
            let message = format!("no other worker could take the shards of {address}");
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(())
    }

    pub(crate) fn drain(&mut self, address: &Address) {
        self.version += 1;
        let worker = self.worker_at(address).expect("the command was checked");
        self.member_mut(worker).draining = true;
    }

    pub(crate) fn shrink(&mut self, address: &Address) {
        self.drain(address);
        self.attained = self.attained.min(self.staying().count());
    }

    /// Voids what `workers` have reported of their shards so far.
    pub(crate) fn doubt(&mut self, workers: &[WorkerId]) {
        self.version += 1;
        let is_doubted = |replica: &Replica| workers.contains(&replica.worker);
        for replicas in self.shards.iter_mut().filter(|replicas| replicas.iter().any(is_doubted)) {
            let doubted = Arc::make_mut(replicas).iter_mut().filter(|replica| is_doubted(replica));
            doubted.for_each(|replica| replica.since = self.version);
        }
    }

    pub(crate) fn adjust(&mut self, adjustments: &[Adjustment], format: Version) {
        self.version += 1;
        self.homes = Homes::default();
        let earlier_tree = self.tree.clone();
        for adjustment in adjustments {
            match adjustment {
                Adjustment::Join(address, zone) => self.join(address, zone, false),
                Adjustment::JoinDrained(address, zone) => self.join(address, zone, true),
                Adjustment::Up(worker) => self.set_up(*worker, true),
                Adjustment::Forgotten(worker, is) => self.member_mut(*worker).is_forgotten = *is,
                Adjustment::Down(worker) => self.set_up(*worker, false),
                Adjustment::DiskFull(worker, full) => self.member_mut(*worker).disk_full = *full,
                Adjustment::Attend(worker, now) => self.member_mut(*worker).attendance = *now,
                Adjustment::Capacity(node, Some(bytes)) => {
                    Arc::make_mut(&mut self.capacities).insert(node.clone(), *bytes);
                }
                Adjustment::Capacity(node, None) => {
                    Arc::make_mut(&mut self.capacities).remove(node);
                }
                Adjustment::Remove(worker) => {
                    let member = self.workers.remove(worker).expect("adjustments name members");
                    Arc::make_mut(&mut self.by_address).remove(&member.address);
                }
                Adjustment::Place(shards) => {
                    self.shards = shards.iter().map(|replicas| replicas[..].into()).collect();
                    shards.iter().for_each(|replicas| self.attain(replicas, format));
                }
                // The state has it, and the placement only its version.
                Adjustment::NewsQuorum(_) => {}
                Adjustment::Split => self.shards.extend_from_within(..),
                Adjustment::Assign(shard, replicas) => {
                    self.shards[usize::from(shard.0)] = replicas[..].into();
                    self.attain(replicas, format);
                }
            }
        }
        if !Arc::ptr_eq(&self.tree, &earlier_tree) {
            Arc::make_mut(&mut self.tree).rewire();
            if format >= FORMAT_OF_FORGETTING && self.attained < self.attainable_replication() {
                self.shards.clone().iter().for_each(|replicas| self.attain(replicas, format));
            }
        }
    }

    /// A replica that is down may have been lost, and the others be its replacements. Release 0.4 counted it.
    fn attain(&mut self, replicas: &[Replica], format: Version) {
        let counts = |it: &Replica| format < FORMAT_OF_FORGETTING || self.is_up(it.worker);
        let serving = replicas.iter().filter(|replica| replica.serving && counts(replica)).count();
        self.attained = self.attained.max(serving.min(self.attainable_replication()));
    }

    fn set_up(&mut self, worker: WorkerId, up: bool) {
        self.member_mut(worker).up = up;
        let (tree, zone) = (Arc::make_mut(&mut self.tree), &self.workers[&worker].zone);
        if up { tree.insert(worker, zone) } else { tree.remove(worker, zone) }
    }

    fn join(&mut self, address: &Address, zone: &str, draining: bool) {
        let known = self.worker_with_id(address.id());
        if let Some(other) = self.worker_located_at(address).filter(|&it| Some(it) != known) {
            self.set_address(other, self.address(other).displaced());
        }
        if let Some(worker) = known {
            if self.address(worker) != address {
                self.set_address(worker, address.clone());
            }
            let former = std::mem::replace(&mut self.member_mut(worker).zone, zone.to_owned());
            if self.is_up(worker) {
                let tree = Arc::make_mut(&mut self.tree);
                tree.remove(worker, &former);
                tree.insert(worker, zone);
            }
            return;
        }
        let is_free =
            |&id: &u32| self.workers.keys().all(|other| other.slot() != WorkerId(id).slot());
        let free = (self.next_worker..).take(WorkerId::SLOTS as usize).find(is_free);
        self.next_worker = free.unwrap_or(self.next_worker);
        Arc::make_mut(&mut self.by_address).insert(address.clone(), WorkerId(self.next_worker));
        let member = Member {
            address: address.clone(),
            zone: zone.to_owned(),
            up: false,
            draining,
            disk_full: false,
            attendance: match self.is_placed() {
                true => Attendance::Joined(self.version),
                false => Attendance::Introduced,
            },
            moves: 0,
            is_forgotten: false,
        };
        self.workers.insert(WorkerId(self.next_worker), member);
        self.next_worker += 1;
    }

    fn set_address(&mut self, worker: WorkerId, address: Address) {
        let (version, member) = (self.version, self.member_mut(worker));
        member.attendance = member.attendance.after_move(version);
        let former = std::mem::replace(&mut member.address, address.clone());
        member.moves += 1;
        let by_address = Arc::make_mut(&mut self.by_address);
        by_address.remove(&former);
        by_address.insert(address, worker);
    }

    fn member_mut(&mut self, worker: WorkerId) -> &mut Member {
        self.workers.get_mut(&worker).expect("adjustments name members")
    }
}

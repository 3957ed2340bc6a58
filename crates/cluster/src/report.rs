//! What workers tell the leader about themselves.
//!
//! A report is whole: it replaces everything that its worker said before. That is how a worker
//! that restarts with an old or empty disk takes back what it once called durable.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_types::{Position, ReaderId, ShardId};

use crate::{Placement, Replica, WorkerId};

/// A worker that has not reported for this long is down.
pub(crate) const SILENCE: Duration = Duration::from_millis(1500);

/// A worker's sign of life. It should reach the leader several times a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Who is speaking.
    pub address: Address,
    /// Its zone.
    pub zone: String,
    /// The wall clock when the process started. It lets a late report from an earlier life be
    /// ignored; a clock that went back only delays the worker's return.
    pub incarnation: i64,
    /// It is about to stop, and should be marked down without waiting for its silence.
    pub stopping: bool,
    /// It has been drained in this life, and must get no shards if it has to join again.
    pub drained: bool,
    /// What its disk can still take.
    pub room: Room,
    /// A flush of its store has taken far too long, and has not ended.
    pub disk_stalled: bool,
    /// A way of reading a view whose reads keep failing there.
    pub failing_reader: Option<ReaderId>,
    /// It has just started, and is copying another worker's cache.
    pub warming: bool,
    /// The largest commit request that its memory can hold: see [`Placement::least_capacity`].
    pub capacity_bytes: u64,
    /// Whether other workers answer it.
    pub connectivity: Connectivity,
    /// How far its store has come.
    pub progress: Progress,
    /// Clients are connected to it.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub has_sessions: bool,
    /// How many stores it has set aside, with entries that the log has lost.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub stores_set_aside: u32,
    /// The last position that is synced in its copy of the log, while that is growing.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub log_copied: Option<Position>,
    /// A former address of its own, on its machine, at which nothing listened after it had seen this version of the placement.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub vacated: Option<(Address, u64)>,
}

/// How many more bytes a worker's disk can take of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The entries up to here have had their share.
    pub as_of: Position,
    /// For writes that add rows. They leave the reserve alone.
    pub for_rows: u64,
    /// For writes that take away more than they add. They may use most of the reserve.
    pub for_deletes: u64,
    /// The same for workers that have one file system, and so the same room.
    pub disk: Option<u64>,
    /// What is left is for writes, so it takes no shard over from another worker.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub is_cramped: bool,
}

impl Room {
    /// That of a worker which keeps nothing.
    pub const UNLIMITED: Self = Self {
        as_of: Position(u64::MAX),
        for_rows: u64::MAX,
        for_deletes: u64::MAX,
        disk: None,
        is_cramped: false,
    };

    /// Whether only the reserve is left, or the store is waiting for space.
    pub fn is_full(&self) -> bool {
        self.for_rows == 0
    }
}

/// What a worker has found by probing other workers. A report cannot show this by arriving, since
/// a worker that reaches no other sends it straight to the voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Connectivity {
    /// The worker that it watches answers, or there is none to watch.
    #[default]
    Good,
    /// This worker has not answered for some seconds, though enough others do.
    Lost(Address),
    /// None that it has tried answers, or it is on the smaller side of a split.
    CutOff,
}

/// How far a worker's store has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last position applied.
    pub applied: Position,
    /// The last position that would survive a power loss.
    pub durable: Position,
    /// The version of the placement at `applied`.
    pub placement: u64,
    /// How many shards there are at `applied`, or 0 if it does not say.
    pub shard_count: u16,
    /// The shards that it holds in full at `applied`, in order.
    pub serving: Vec<ShardId>,
    /// Those of them that it also holds in full at `durable`, in order.
    pub saved: Vec<ShardId>,
    /// Those that it serves without the older rows of an index that reads rely on, in order.
    pub lacking: Vec<ShardId>,
    /// Its store is damaged, or has missed entries, and is to be replaced.
    pub unsound: bool,
    /// It has yet to divide the rows of some shard that has split.
    pub is_dividing: bool,
    /// Only release 0.3 used this. It stays because the format has it.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub quiet_entries: u64,
}

impl Report {
    /// Whether what it has applied will soon be durable.
    pub(crate) fn is_flushing(&self) -> bool {
        !self.disk_stalled
    }

    /// Whether this worker could stand in for every other replica of `shard`, even after a power
    /// loss. A flush is a copy only while the log, which may have been dropped up to `cut`, still
    /// reaches back to it.
    pub(crate) fn can_stand_in(&self, shard: ShardOf, replica: &Replica, cut: Position) -> bool {
        self.progress.has_saved(shard, replica) && self.progress.durable >= cut
    }
}

/// A shard, and how many there are.
pub(crate) type ShardOf = (ShardId, u16);

impl Progress {
    /// The shards, as this report numbers them, that have the rows of one. A worker that has saved a shard from before a
    /// split has saved both its halves, since it would apply the split again.
    fn covering(&self, (shard, count): ShardOf) -> impl Iterator<Item = ShardId> {
        let own = if self.shard_count == 0 { count } else { self.shard_count };
        ShardId(shard.0 % own).heirs(count.min(own), own)
    }

    /// What some of its `shards` have become, once there are `count`.
    pub fn heirs(&self, shards: &[ShardId], count: u16) -> impl Iterator<Item = ShardId> {
        let own = if self.shard_count == 0 { count.max(1) } else { self.shard_count };
        shards.iter().flat_map(move |shard| shard.heirs(own, count))
    }

    /// Whether this speaks of the worker's present turn as a replica, and not an earlier one.
    pub(crate) fn knows(&self, replica: &Replica) -> bool {
        self.placement >= replica.since
    }

    pub(crate) fn serves(&self, shard: ShardOf, replica: &Replica) -> bool {
        self.knows(replica)
            && self.covering(shard).all(|it| self.serving.binary_search(&it).is_ok())
    }

    pub(crate) fn has_saved(&self, shard: ShardOf, replica: &Replica) -> bool {
        self.knows(replica) && self.covering(shard).all(|it| self.has_saved_all_rows(it))
    }

    /// Whether `shard` is saved and lacks no rows. Only then may the log or another store give up anything on its strength.
    pub fn has_saved_all_rows(&self, shard: ShardId) -> bool {
        self.saved.binary_search(&shard).is_ok() && self.lacking.binary_search(&shard).is_err()
    }

    /// Whether `shard` is served and lacks no rows.
    pub fn serves_all_rows(&self, shard: ShardId) -> bool {
        self.serving.binary_search(&shard).is_ok() && self.lacking.binary_search(&shard).is_err()
    }
}

/// The latest report of each worker, and when it came.
#[derive(Debug)]
pub(crate) struct Reports {
    /// Silence is counted from here for those never heard: a new leader's grace period.
    listening_since: Duration,
    latest: BTreeMap<Address, (Report, Duration)>,
}

impl Reports {
    pub(crate) fn new(now: Duration) -> Self {
        Self { listening_since: now, latest: BTreeMap::new() }
    }

    pub(crate) fn insert(&mut self, report: Report, now: Duration) {
        let age = |report: &Report| (report.incarnation, report.progress.applied);
        if self.recent(&report.address, now).is_none_or(|held| age(held) <= age(&report)) {
            self.latest.insert(report.address.clone(), (report, now));
        }
    }

    /// Discounts a stretch in which the leader itself was not listening.
    pub(crate) fn excuse(&mut self, deaf_for: Duration, now: Duration) {
        self.listening_since = (self.listening_since + deaf_for).min(now);
        self.latest.values_mut().for_each(|(_, heard)| *heard = (*heard + deaf_for).min(now));
    }

    /// Forgets the silent that are not members.
    pub(crate) fn prune(&mut self, placement: &Placement, now: Duration) {
        self.latest.retain(|address, (_, heard)| {
            now.saturating_sub(*heard) < SILENCE || placement.worker_at(address).is_some()
        });
    }

    pub(crate) fn silence(&self, address: &Address, now: Duration) -> Duration {
        now.saturating_sub(self.latest.get(address).map_or(self.listening_since, |(_, at)| *at))
    }

    /// Whether a worker last said that it had sessions, and not that it was stopping.
    pub(crate) fn had_sessions(&self, address: &Address) -> bool {
        self.latest.get(address).is_some_and(|(it, _)| it.has_sessions && !it.stopping)
    }

    /// The workers that last said that they had set a store aside.
    pub(crate) fn with_stores_set_aside(&self) -> impl Iterator<Item = &Address> {
        self.latest.iter().filter(|(_, (it, _))| it.stores_set_aside > 0).map(|(worker, _)| worker)
    }

    /// The last word of a worker, however old.
    pub(crate) fn last(&self, address: &Address) -> Option<&Progress> {
        self.latest.get(address).map(|(report, _)| &report.progress)
    }

    /// The last word of a worker that has not fallen silent.
    pub(crate) fn recent(&self, address: &Address, now: Duration) -> Option<&Report> {
        let (report, heard) = self.latest.get(address)?;
        (now.saturating_sub(*heard) < SILENCE).then_some(report)
    }

    /// The members whose disks have room only for writes.
    pub(crate) fn cramped(
        &self,
        placement: &Placement,
        now: Duration,
    ) -> impl Iterator<Item = WorkerId> {
        let is_cramped =
            move |address| self.recent(address, now).is_some_and(|it| it.room.is_cramped);
        placement.workers.iter().filter(move |(_, it)| is_cramped(&it.address)).map(|(&id, _)| id)
    }

    /// The last word of each worker that is a member or has not fallen silent.
    pub(crate) fn all(&self) -> impl Iterator<Item = &Report> {
        self.latest.values().map(|(report, _)| report)
    }

    pub(crate) fn all_recent(&self, now: Duration) -> impl Iterator<Item = &Report> {
        let recent = move |heard: Duration| now.saturating_sub(heard) < SILENCE;
        self.latest.values().filter(move |(_, heard)| recent(*heard)).map(|(report, _)| report)
    }
}

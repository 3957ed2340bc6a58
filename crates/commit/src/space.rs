//! Keeps out of the log the writes that the workers' disks have no room for.
//!
//! A worker applies entries in order, so one that had no room for a write could never get to the entry that
//! frees some. A minority of a shard's replicas may fall behind in that way: the log is cut without them, and
//! they copy their shards anew. A majority may not, for then the log could never be cut.
//!
//! Each worker says how much room it had at some position. All that has been admitted since is taken off that.
//! A write that fits only if those entries turn out smaller than they were counted is deferred, and not refused.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use weir_cluster::{ClusterState, CommitRequest, Placement, Replica, Room, WorkerId};
use weir_plan::Catalog;
use weir_types::{Change, Digest, Error, Key, PackedRow, Position, SqlState};

use crate::verdict::Refusal;

/// About what the engine adds to each key that it stores.
const KEY_OVERHEAD_BYTES: usize = 16;
/// A store abbreviates a longer key.
const MAX_KEY_BYTES: usize = 1 << 10;
/// What a new leader admits before it knows what the last one's entries have left. The reserves cover it.
const UNKNOWN_ROOM_BYTES: u64 = 1 << 20;
/// How many entries are remembered one by one.
const MAX_COUNTS: usize = 1 << 16;
/// A write that others have overtaken for so many entries, because it needs nearly all the room, is refused.
const MAX_DEFERRED_ENTRIES: u64 = 4096;

/// What each worker last said of its disk.
pub type Rooms = Arc<BTreeMap<WorkerId, Room>>;

/// Bytes are counted from the first entry of a checker, as if every worker had to store them all.
pub struct Space {
    start: Position,
    admitted: u64,
    /// The count after some entries, oldest first. Nothing is known of those before the first.
    counts: VecDeque<(Position, u64)>,
    rooms: Rooms,
    /// How many workers are on each file system.
    sharers: BTreeMap<u64, u64>,
    /// Up to this count every shard has room, so that nothing need be worked out more exactly.
    surely_fits: u64,
    /// What writes that add rows get, however much room the stores have.
    pub refusal: Option<Error>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    Now,
    /// Once the worker has applied what it has been sent, and has measured its room again.
    Perhaps,
    Never,
}

impl Space {
    pub fn new(start: Position) -> Self {
        let (counts, sharers) = ([(start, 0)].into(), BTreeMap::new());
        let (rooms, refusal) = Default::default();
        Self { start, admitted: 0, counts, rooms, sharers, surely_fits: 0, refusal }
    }

    pub fn observe(&mut self, rooms: Rooms, placement: &Placement) {
        if Arc::ptr_eq(&rooms, &self.rooms) {
            return;
        }
        self.sharers.clear();
        for disk in rooms.values().filter_map(|room| room.disk) {
            *self.sharers.entry(disk).or_default() += 1;
        }
        self.rooms = rooms;
        let limit = |&worker| (worker, self.limits(worker, placement, true).1);
        let limits = BTreeMap::from_iter(placement.workers.keys().map(limit));
        let of_shards = placement.shards().filter_map(|(shard, replicas)| {
            let serving = replicas.iter().filter(|replica| replica.serving);
            let mut all = Vec::from_iter(serving.map(|replica| limits[&replica.worker]));
            all.sort_unstable();
            let of_live = placement.live_replicas(shard).map(|worker| limits[&worker]).max();
            let of_most = *all.get(dispensable(replicas, placement)).or(all.first())?;
            Some(of_most.min(of_live.unwrap_or(all[0])))
        });
        self.surely_fits = of_shards.min().unwrap_or(u64::MAX);
    }

    /// Counts a commit request that is to take effect at `position`, with `state` after it, unless it does not fit.
    pub fn admit(
        &mut self,
        commit_request: &CommitRequest,
        state: &ClusterState,
        (born, position): (Position, Position),
    ) -> Result<(), Refusal> {
        let changes = || commit_request.changes.iter();
        let mut bytes: u64 = changes().map(|change| rough_size(change, &state.catalog)).sum();
        if bytes == 0 {
            return Ok(());
        }
        if self.admitted + bytes > self.surely_fits {
            let needs = needs(changes(), state);
            let is_overdue = position.0 > born.max(self.start).0 + MAX_DEFERRED_ENTRIES;
            self.check(&needs, commit_request.needs_room(), is_overdue, &state.placement)?;
            bytes = needs.into_values().max().unwrap_or(0);
        }
        if let Some(error) = self.refusal.as_ref().filter(|_| commit_request.needs_room()) {
            return Err(Refusal::Rejected(error.clone()));
        }
        self.admitted += bytes;
        self.counts.pop_back_if(|(at, _)| *at == position);
        self.counts.push_back((position, self.admitted));
        if self.counts.len() > MAX_COUNTS {
            self.counts.pop_front();
        }
        Ok(())
    }

    fn check(
        &self,
        needs: &BTreeMap<WorkerId, u64>,
        adds_rows: bool,
        is_overdue: bool,
        placement: &Placement,
    ) -> Result<(), Refusal> {
        let fit = |worker| {
            let need = needs.get(&worker).copied().unwrap_or(0);
            let (room, limit) = self.limits(worker, placement, adds_rows);
            let is_up = placement.is_up(worker);
            if need == 0 || !(is_up || adds_rows) || need <= room && self.admitted + need <= limit {
                Fit::Now
            } else if need <= room && is_up && !is_overdue {
                Fit::Perhaps
            } else {
                Fit::Never
            }
        };
        let fits = BTreeMap::from_iter(placement.workers.keys().map(|&it| (it, fit(it))));
        // A worker that does as badly as that, where its shard cannot do without it.
        let culprit = |fit: Fit| {
            placement.shards().find_map(|(shard, replicas)| {
                let serving = replicas.iter().filter(|it| it.serving).map(|it| it.worker);
                let mut short = serving.filter(|worker| fits[worker] >= fit);
                let is_served = placement.live_replicas(shard).any(|worker| fits[&worker] < fit);
                short.nth(if is_served { dispensable(replicas, placement) } else { 0 })
            })
        };
        if let Some(worker) = culprit(Fit::Never) {
            let room = self.limits(worker, placement, adds_rows).0;
            let (address, need) = (placement.address(worker), needs[&worker].div_ceil(1 << 10));
            let detail = format!(
                "It would take about {need} KiB on worker {address}, which last had room for {} KiB.",
                room >> 10
            );
            let hint = match adds_rows {
                true => "Drop or truncate a table, grow the disks, or add workers.",
                false => {
                    "Even a deletion takes room at first. Delete fewer rows at once, or truncate the table."
                }
            };
            let error =
                Error::new(SqlState::DISK_FULL, "the workers' disks have no room for this write");
            return Err(Refusal::Rejected(error.with_detail(detail).with_hint(hint)));
        }
        culprit(Fit::Perhaps).map_or(Ok(()), |_| Err(Refusal::Deferred))
    }

    /// The room that a worker last had for a kind of write, and the count at which that is used up.
    fn limits(&self, worker: WorkerId, placement: &Placement, adds_rows: bool) -> (u64, u64) {
        let room = self.rooms.get(&worker).copied().unwrap_or_else(|| {
            let for_rows = if placement.workers[&worker].disk_full { 0 } else { u64::MAX };
            Room { as_of: Position(0), for_rows, ..Room::UNLIMITED }
        });
        let bytes = if adds_rows { room.for_rows } else { room.for_deletes };
        // Where workers share a disk the voters are likely to be on it too, and each has the write first.
        let sharers = room.disk.map_or(1, |disk| self.sharers[&disk]);
        let bytes = if sharers > 1 { bytes / (2 * sharers) } else { bytes };
        let known = self.counts.partition_point(|&(at, _)| at <= room.as_of);
        // One that is up will soon say more. One that is down may not, and cannot be waited for.
        let is_awaited = known == 0 && placement.is_up(worker);
        let left = if is_awaited { bytes.min(UNKNOWN_ROOM_BYTES) } else { bytes };
        (bytes, self.counts[known.saturating_sub(1)].1.saturating_add(left))
    }
}

/// How many of a shard's serving replicas the log can be cut without. One that does not serve is behind already.
/// If a second then ran out of room, each might wait for the other to be sound before it emptied its store.
fn dispensable(replicas: &[Replica], placement: &Placement) -> usize {
    let serving = replicas.iter().filter(|replica| replica.serving).count();
    serving.min(placement.replication()).saturating_sub(placement.replication() / 2 + 1)
}

/// About the most that a change takes on a worker which has all its shards. It decodes nothing.
fn rough_size(change: &Change, catalog: &Catalog) -> u64 {
    let length = |row: &PackedRow| row.as_bytes().len();
    let rows = change.before.iter().chain(&change.after);
    let keys: usize = rows.map(|row| length(row).min(MAX_KEY_BYTES) + 4 * KEY_OVERHEAD_BYTES).sum();
    ((keys + change.after.as_ref().map_or(0, length)) * catalog.indexes_of(change.table).len())
        as u64
}

/// What `changes` take on each worker, before compression. A deleted row leaves its keys, as tombstones.
fn needs<'a>(
    changes: impl Iterator<Item = &'a Change>,
    state @ ClusterState { catalog, placement, .. }: &ClusterState,
) -> BTreeMap<WorkerId, u64> {
    let mut of_shards = BTreeMap::<_, u64>::new();
    for change in changes {
        let Some(table) = catalog.table(change.table) else { continue };
        let before = change.before.iter().map(|row| (row, 0));
        for (row, stored) in before.chain(change.after.iter().map(|it| (it, it.as_bytes().len()))) {
            let key_of = |columns| row.key_or(columns, |at| table.columns[at].missing.clone());
            let primary = key_of(&catalog.primary_key(table).columns);
            for index in catalog.indexes_of(table.id) {
                let own = (index.id != table.primary).then(|| key_of(&index.columns));
                let columns = || own.iter().chain([&primary]).flat_map(|key| key.columns());
                let is_spread =
                    own.as_ref().is_some_and(Key::starts_with_null) && state.spreads_nulls(index);
                let chooser = columns().nth(is_spread.into()).unwrap_or_default();
                let shard = Digest::of(chooser).shard(placement.shard_count());
                let key: usize = columns().map(|column| column.len().min(MAX_KEY_BYTES)).sum();
                *of_shards.entry(shard).or_default() += (KEY_OVERHEAD_BYTES + key + stored) as u64;
            }
        }
    }
    let mut needs = BTreeMap::new();
    for (shard, bytes) in of_shards {
        for replica in placement.replicas(shard) {
            *needs.entry(replica.worker).or_default() += bytes;
        }
    }
    needs
}

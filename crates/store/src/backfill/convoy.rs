//! Lets one scan of a table's shard serve every worker that pulls from it.
//!
//! Otherwise a table would be scanned once for each worker. The workers that pull one shard for the same
//! indexes form a *convoy*: a page is kept until they have all had their part of it, and the first
//! of them wait for the last, however slow, unless that is down, stuck or done with the shard. To leave it would make the backfill no
//! shorter, and its scans would slow others until those fell behind too.
//!
//! Whoever is left is not waited for until it pulls again. The convoy then goes back for it: the next page is always the first that the
//! last member lacks, and those ahead wait. So latecomers share their scans too, and nobody overtakes. A convoy only saves work, and nothing is lost with one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use weir_cluster::{ClusterState, Placement, WorkerId};
use weir_log::Stream;
use weir_net::Endpoint;
use weir_types::{IndexId, ShardId};

use super::scan::{PAGE_BYTES, Pull, Rows};
use super::{Source, Sources, WillPull};
use crate::messages::Declined;
use crate::server::Server;
use crate::store::Replica;

/// How far the first of a convoy may be ahead of the last.
const PAGES_PER_CONVOY: usize = 3;
/// The pages that a worker keeps for all its convoys, however little memory it has.
const MIN_PAGES: usize = 12;
/// A page grows with the cluster, as far as there is memory. Otherwise a backfill's messages would grow with it.
const PAGE_BYTES_PER_WORKER: usize = 32 << 10;
/// A page that has been read keeps the room that it takes, and this much more.
const LEAST_PAGE_BYTES: usize = 16 << 10;
/// How long a pull is held before it is told to come again.
const HOLD: Duration = Duration::from_secs(2);
/// How long the first wait for the last to take a page before it is asked whether it will, in all and for each worker: between two pages
/// from here, the last stores one from every other source.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(100));
/// A convoy with no pages that nobody has pulled from for this long, beyond the patience, is over.
const IDLE: Duration = Duration::from_secs(8);
const ROOM_POLL: Duration = Duration::from_millis(50);

pub struct Convoys {
    server: Arc<Server>,
    endpoint: Endpoint,
    stream: Stream,
    convoys: Mutex<BTreeMap<Source, InUse>>,
    /// Those who were left behind. They have finished, or are at other shards, and would otherwise
    /// cost each later convoy its patience too.
    stragglers: Mutex<BTreeSet<(Vec<IndexId>, WorkerId)>>,
    /// In bytes.
    room: Arc<Semaphore>,
    max_page_bytes: usize,
}

/// A convoy, and when it was last pulled from.
type InUse = (Arc<Shared>, Instant);

struct Shared {
    /// Held during a scan, so that those who want the same page wait for it.
    convoy: tokio::sync::Mutex<Convoy>,
    changed: Notify,
}

struct Convoy {
    /// The key from which each member needs rows.
    members: BTreeMap<WorkerId, Bytes>,
    pages: Vec<Kept>,
    /// When the last page was read, or a member was last excused.
    advanced: Instant,
}

struct Kept {
    from: Bytes,
    rows: Rows,
    _room: OwnedSemaphorePermit,
}

impl Kept {
    fn ends_after(&self, key: &Bytes) -> bool {
        self.rows.resume.as_ref().is_none_or(|end| key < end)
    }

    fn covers(&self, key: &Bytes) -> bool {
        self.from <= key && self.ends_after(key)
    }
}

impl Convoy {
    /// The asker's part of a kept page that it can use.
    fn part_for(&self, pull: &Pull) -> Option<Rows> {
        let is_recent = |rows: &&Rows| rows.at >= pull.not_before && rows.baseline >= pull.since;
        let covering = self.pages.iter().filter(|page| page.covers(&pull.from));
        Some(covering.map(|page| &page.rows).find(is_recent)?.only(&pull.shards))
    }

    /// Where the next page starts: at the first key that the last member needs and no page has, if there is one.
    fn frontier(&self) -> Option<Bytes> {
        let mut key = self.members.values().min()?;
        while let Some(page) = self.pages.iter().find(|page| page.covers(key)) {
            key = page.rows.resume.as_ref()?;
        }
        Some(key.clone())
    }

    /// Takes note that `worker` needs the rows from `cursor` on, or no more, and wakes those who may have waited for that.
    fn place(&mut self, worker: WorkerId, cursor: Option<Bytes>, changed: &Notify) {
        let before = (self.frontier(), self.pages.len());
        match cursor {
            Some(cursor) => self.members.insert(worker, cursor),
            None => self.members.remove(&worker),
        };
        self.drop_passed_pages();
        if (self.frontier(), self.pages.len()) != before {
            changed.notify_waiters();
        }
    }

    fn drop_passed_pages(&mut self) {
        let last = self.members.values().min();
        self.pages.retain(|page| last.is_some_and(|key| page.ends_after(key)));
    }

    /// The last members, if they have had time enough to take a page.
    fn overdue(&self, placement: &Placement) -> Vec<WorkerId> {
        let last =
            self.members.values().min().filter(|_| self.advanced.elapsed() > patience(placement));
        self.members
            .iter()
            .filter(|(_, key)| Some(*key) == last)
            .map(|(&worker, _)| worker)
            .collect()
    }

    /// `is_coming` gives the answers of those who have been asked.
    fn leave_stragglers(
        &mut self,
        placement: &Placement,
        is_coming: impl Fn(WorkerId) -> Option<bool>,
    ) -> Vec<WorkerId> {
        let overdue = self.overdue(placement);
        if overdue.iter().any(|&worker| is_coming(worker) == Some(true)) {
            self.advanced = Instant::now();
        }
        let is_left = |w: &WorkerId, _: &mut Bytes| {
            !placement.is_up(*w) || overdue.contains(w) && is_coming(*w) == Some(false)
        };
        let left = self.members.extract_if(.., is_left).map(|(worker, _)| worker).collect();
        self.drop_passed_pages();
        left
    }
}

impl Convoys {
    pub fn new(server: Arc<Server>, replica: &Replica) -> Self {
        let room = replica.engine.bulk_limits().memory_bytes.max(MIN_PAGES * PAGE_BYTES);
        Self {
            server,
            endpoint: replica.endpoint.clone(),
            stream: replica.stream.clone(),
            convoys: Mutex::default(),
            stragglers: Mutex::default(),
            room: Arc::new(Semaphore::new(room)),
            max_page_bytes: room / MIN_PAGES,
        }
    }

    /// A page that is read for its asker alone.
    pub async fn alone(&self, pull: Pull) -> Result<Rows, Declined> {
        self.server.clone().rows_for(pull, None).await
    }

    pub async fn answer(&self, pull: Pull) -> Result<Rows, Declined> {
        let _ = timeout(HOLD, self.stream.wait_for(pull.not_before)).await;
        let Some((asker, shared)) = self.join(&pull) else { return self.alone(pull).await };
        let deadline = Instant::now() + HOLD;
        let placement = self.stream.head().state.placement.clone();
        if !placement.is_up(asker) {
            // No convoy waits for it, so each of its pages would be a scan of its own.
            sleep_until(deadline).await;
            return Err(Declined::Overloaded);
        }
        let workers = placement.up_workers().len();
        let bytes = (workers * PAGE_BYTES_PER_WORKER).clamp(PAGE_BYTES, self.max_page_bytes);
        loop {
            let mut convoy = shared.convoy.lock().await;
            if let Some(rows) = convoy.part_for(&pull) {
                convoy.place(asker, rows.resume.clone(), &shared.changed);
                return Ok(rows);
            }
            convoy.place(asker, Some(pull.from.clone()), &shared.changed);
            // One that is too old for the asker is read again, for all who have yet to take it.
            convoy.pages.retain(|page| !page.covers(&pull.from));
            let lead = convoy.pages.iter().filter(|page| page.from < pull.from).count();
            // Half of the room is for convoys that have no page, which the others may be waiting for.
            let is_roomy = self.room.available_permits() >= self.max_page_bytes * MIN_PAGES / 2;
            let is_due = convoy.frontier().as_ref() == Some(&pull.from)
                && lead < if is_roomy { PAGES_PER_CONVOY } else { 1 };
            let room = is_due.then(|| self.room.clone().try_acquire_many_owned(bytes as u32));
            let Some(Ok(mut _room)) = room else {
                if is_due {
                    // The pages from before it went back may be what takes the room.
                    convoy.pages.retain(|page| page.from < pull.from);
                }
                if Instant::now() >= deadline {
                    // The room may be full of later shards' pages, which wait for this very asker.
                    if is_due && lead == 0 && self.has_gone_on_without(&pull) {
                        convoy.place(asker, None, &shared.changed);
                        break;
                    }
                    return Err(Declined::Overloaded);
                }
                let changed = shared.changed.notified();
                drop(convoy);
                let until = if is_due { Instant::now() + ROOM_POLL } else { deadline };
                let _ = timeout_at(until, changed).await;
                continue;
            };
            let rows = self.server.clone().rows_for(pull.clone(), Some(bytes)).await;
            // The asker may turn to another replica then.
            let rows = rows.inspect_err(|_| convoy.place(asker, None, &shared.changed))?;
            drop(_room.split(bytes.saturating_sub(rows.heap_size() + LEAST_PAGE_BYTES)));
            let part = rows.only(&pull.shards);
            convoy.advanced = Instant::now();
            convoy.pages.push(Kept { from: pull.from.clone(), rows, _room });
            convoy.place(asker, part.resume.clone(), &shared.changed);
            shared.changed.notify_waiters();
            return Ok(part);
        }
        self.alone(pull).await
    }

    /// Whether others are pulling a later shard for the same indexes.
    fn has_gone_on_without(&self, pull: &Pull) -> bool {
        self.convoys
            .lock()
            .keys()
            .any(|(indexes, shard)| *indexes == pull.indexes && *shard > pull.source)
    }

    /// Forgets the convoys that are over, and has the others leave their stragglers. One that
    /// nobody is waiting on must too, since its pages take room from the rest.
    pub async fn expire(&self) {
        let state = &self.stream.head().state.clone();
        let answers = self.ask_the_overdue(&state.placement).await;
        let idle = IDLE + patience(&state.placement);
        let (mut convoys, mut stragglers) = (self.convoys.lock(), self.stragglers.lock());
        convoys.retain(|(indexes, shard), (shared, used)| {
            let is_empty = || shared.convoy.try_lock().is_ok_and(|it| it.pages.is_empty());
            (used.elapsed() < idle || !is_empty()) && self.is_shared(indexes, *shard, state)
        });
        stragglers.retain(|(indexes, _)| is_backfilling(indexes, state));
        for ((indexes, shard), (shared, _)) in convoys.iter() {
            let Ok(mut convoy) = shared.convoy.try_lock() else { continue };
            let is_coming = |worker| answers.get(&(worker, (indexes.clone(), *shard))).copied();
            let left = convoy.leave_stragglers(&state.placement, is_coming);
            stragglers.extend(left.into_iter().map(|worker| (indexes.clone(), worker)));
            shared.changed.notify_waiters();
        }
    }

    /// Whether each worker is still coming for each shard at which it is overdue.
    async fn ask_the_overdue(&self, placement: &Placement) -> BTreeMap<(WorkerId, Source), bool> {
        let mut overdue = BTreeMap::<WorkerId, Sources>::new();
        for ((indexes, shard), (shared, _)) in self.convoys.lock().iter() {
            let Ok(convoy) = shared.convoy.try_lock() else { continue };
            for worker in convoy.overdue(placement).into_iter().filter(|&it| placement.is_up(it)) {
                overdue.entry(worker).or_default().insert((indexes.clone(), *shard));
            }
        }
        let ask = async |(worker, sources): (WorkerId, Sources)| {
            let (question, timeout) = (WillPull(sources.clone()), patience(placement) / 2);
            let reply = self.endpoint.call(placement.address(worker), question, timeout);
            let coming = reply.await.unwrap_or_default();
            Vec::from_iter(
                sources.into_iter().map(|it| ((worker, it.clone()), coming.contains(&it))),
            )
        };
        join_all(overdue.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Whether a shard has a convoy here. There is none once the log calls the index complete, since only a few
    /// latecomers pull then, nor at a replica that is not the shard's home, or is so no longer.
    fn is_shared(&self, indexes: &[IndexId], shard: ShardId, state: &ClusterState) -> bool {
        let home = state.placement.shard_home(shard).map(|home| state.placement.address(home));
        home == Some(self.endpoint.address()) && is_backfilling(indexes, state)
    }

    /// The convoy for a pull.
    fn join(&self, pull: &Pull) -> Option<(WorkerId, Arc<Shared>)> {
        let state = &self.stream.head().state;
        let is_shared = self.is_shared(&pull.indexes, pull.source, state);
        let asker = state.placement.worker_at(&pull.asker).filter(|_| is_shared)?;
        self.stragglers.lock().remove(&(pull.indexes.clone(), asker));
        let new = || {
            let placement = &state.placement;
            let holders = placement.shards().flat_map(|(_, all)| all.iter().map(|r| r.worker));
            let stragglers = self.stragglers.lock();
            let keeps_up = |&worker: &WorkerId| {
                placement.is_up(worker) && !stragglers.contains(&(pull.indexes.clone(), worker))
            };
            let members = holders.filter(keeps_up).map(|worker| (worker, Bytes::new())).collect();
            let convoy = Convoy { members, pages: Vec::new(), advanced: Instant::now() };
            (Arc::new(Shared { convoy: convoy.into(), changed: Notify::new() }), Instant::now())
        };
        let mut convoys = self.convoys.lock();
        let (shared, used) = convoys.entry((pull.indexes.clone(), pull.source)).or_insert_with(new);
        *used = Instant::now();
        Some((asker, shared.clone()))
    }
}

fn is_backfilling(indexes: &[IndexId], state: &ClusterState) -> bool {
    indexes.iter().any(|&index| state.is_backfilling(index))
}

fn patience(placement: &Placement) -> Duration {
    PATIENCE.0 + PATIENCE.1 * placement.up_workers().len() as u32
}

//! Lets one scan of a table's shard serve every worker that pulls from it.
//!
//! Otherwise a table would be scanned once for each worker. The workers that pull one shard for the same
//! indexes form a *convoy*: a page is kept until they have all had their part of it, and the first
//! of them wait for the last, however slow, unless that is down, stuck or done with the shard. To leave it would make the backfill no
//! shorter, and its scans would slow others until those fell behind too. Whoever is left gets scans of
//! its own, and is not waited for until it pulls again. So a convoy only saves work, and nothing is lost with one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use weir_cluster::{ClusterState, Placement, WorkerId};
use weir_log::Stream;
use weir_net::Endpoint;
use weir_types::IndexId;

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
    members: BTreeSet<WorkerId>,
    /// Where the next page starts, unless the last has been read.
    frontier: Option<Bytes>,
    pages: VecDeque<Kept>,
    /// When the last page was read, or a member was last excused.
    advanced: Instant,
}

struct Kept {
    from: Bytes,
    rows: Rows,
    awaited: BTreeSet<WorkerId>,
    _room: OwnedSemaphorePermit,
}

impl Convoy {
    /// The asker's part of a kept page that it can use. That makes it a member, if it was none.
    fn serve(&mut self, asker: WorkerId, pull: &Pull) -> Option<Rows> {
        let fits = |page: &&mut Kept| {
            let reaches = page.rows.resume.as_ref().is_none_or(|end| pull.from < end);
            let is_recent = page.rows.at >= pull.not_before && page.rows.baseline >= pull.since;
            page.from <= pull.from && reaches && is_recent
        };
        let rows = self.pages.iter_mut().find(fits)?.rows.only(&pull.shards);
        self.members.insert(asker);
        self.pass(asker, &pull.from);
        Some(rows)
    }

    /// Takes note that `worker` needs no page that starts at `cursor` or before.
    fn pass(&mut self, worker: WorkerId, cursor: &Bytes) {
        self.pages.retain_mut(|page| {
            page.awaited.retain(|&other| other != worker || page.from > cursor);
            !page.awaited.is_empty()
        });
    }

    /// Those who have had time enough to take the oldest page.
    fn overdue(&self, placement: &Placement) -> Vec<WorkerId> {
        let oldest = self.pages.front().filter(|_| self.advanced.elapsed() > patience(placement));
        oldest.into_iter().flat_map(|page| page.awaited.iter().copied()).collect()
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
        let is_left = |w: &WorkerId| {
            !placement.is_up(*w) || overdue.contains(w) && is_coming(*w) == Some(false)
        };
        let left = self.members.extract_if(.., is_left).collect();
        self.pages.retain_mut(|page| {
            page.awaited.retain(|worker| self.members.contains(worker));
            !page.awaited.is_empty()
        });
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
        let workers = self.stream.head().state.placement.up_workers().len();
        let bytes = (workers * PAGE_BYTES_PER_WORKER).clamp(PAGE_BYTES, self.max_page_bytes);
        loop {
            let mut convoy = shared.convoy.lock().await;
            let kept = convoy.pages.len();
            let served = convoy.serve(asker, &pull);
            convoy.pass(asker, &pull.from);
            if convoy.pages.len() < kept {
                shared.changed.notify_waiters();
            }
            if let Some(rows) = served {
                return Ok(rows);
            }
            if convoy.frontier.as_ref().is_none_or(|frontier| pull.from < frontier) {
                break;
            }
            let is_full = convoy.pages.len() == PAGES_PER_CONVOY;
            let room = self.room.clone().try_acquire_many_owned(bytes as u32);
            let Some(mut _room) = room.ok().filter(|_| !is_full) else {
                if Instant::now() >= deadline {
                    // The room may be full of later shards' pages, which wait for this very asker.
                    if convoy.pages.is_empty() && self.has_gone_on_without(&pull) {
                        convoy.members.remove(&asker);
                        break;
                    }
                    return Err(Declined::Overloaded);
                }
                let changed = shared.changed.notified();
                drop(convoy);
                let _ = timeout_at(
                    if is_full { deadline } else { Instant::now() + ROOM_POLL },
                    changed,
                )
                .await;
                continue;
            };
            let rows = self.server.clone().rows_for(pull.clone(), Some(bytes)).await?;
            drop(_room.split(bytes.saturating_sub(rows.chunks.heap_size() + LEAST_PAGE_BYTES)));
            let (part, awaited) = (rows.only(&pull.shards), convoy.members.clone());
            (convoy.frontier, convoy.advanced) = (rows.resume.clone(), Instant::now());
            convoy.pages.push_back(Kept { from: pull.from.clone(), rows, awaited, _room });
            convoy.pass(asker, &pull.from);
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
        convoys.retain(|(indexes, _), (shared, used)| {
            let is_empty = || shared.convoy.try_lock().is_ok_and(|it| it.pages.is_empty());
            (used.elapsed() < idle || !is_empty()) && is_backfilling(indexes, state)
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

    /// The convoy for a pull. There is none once the log calls the index complete, since only a few
    /// latecomers pull then, nor at a replica that is asked only because the shard's home has failed.
    fn join(&self, pull: &Pull) -> Option<(WorkerId, Arc<Shared>)> {
        let state = &self.stream.head().state;
        let home = state.placement.address(state.placement.shard_home(pull.source)?);
        let is_shared = home == self.endpoint.address() && is_backfilling(&pull.indexes, state);
        let asker = state.placement.worker_at(&pull.asker).filter(|_| is_shared)?;
        self.stragglers.lock().remove(&(pull.indexes.clone(), asker));
        let new = || {
            let placement = &state.placement;
            let holders = placement.shards().flat_map(|(_, all)| all.iter().map(|r| r.worker));
            let stragglers = self.stragglers.lock();
            let keeps_up = |&worker: &WorkerId| {
                placement.is_up(worker) && !stragglers.contains(&(pull.indexes.clone(), worker))
            };
            let members = holders.filter(keeps_up).collect();
            let (frontier, advanced) = (Some(Bytes::new()), Instant::now());
            let convoy = Convoy { members, frontier, pages: VecDeque::new(), advanced };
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

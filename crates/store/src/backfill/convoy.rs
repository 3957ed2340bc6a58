//! Lets one scan of a table's shard serve every worker that pulls from it.
//!
//! Otherwise a table would be scanned once for each worker. The workers that pull one shard for one
//! index form a *convoy*: a page is kept until they have all had their part of it, and the first
//! of them wait for the last, but not for long. Whoever is left behind gets scans of its own. So
//! a convoy only saves work, and nothing is lost with one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};
use weir_cluster::WorkerId;
use weir_log::Stream;
use weir_types::{IndexId, ShardId};

use super::scan::{Pull, Rows};
use crate::messages::Declined;
use crate::server::Server;

/// How far the first of a convoy may be ahead of the last.
const PAGES_PER_CONVOY: usize = 3;
/// The pages that a worker keeps for all its convoys.
const MAX_PAGES: usize = 12;
/// How long the first wait for the last, before going on without them.
const PATIENCE: Duration = Duration::from_secs(2);
/// A convoy that nobody has pulled from for this long is over.
const IDLE: Duration = Duration::from_secs(10);

pub struct Convoys {
    server: Arc<Server>,
    stream: Stream,
    convoys: Mutex<BTreeMap<(IndexId, ShardId), InUse>>,
    room: Arc<Semaphore>,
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
            page.from <= pull.from && reaches && page.rows.at >= pull.not_before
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

    fn leave_stragglers(&mut self) {
        let Some(oldest) = self.pages.pop_front() else { return };
        self.members.retain(|worker| !oldest.awaited.contains(worker));
        self.pages.retain_mut(|page| {
            page.awaited.retain(|worker| self.members.contains(worker));
            !page.awaited.is_empty()
        });
    }
}

impl Convoys {
    pub fn new(server: Arc<Server>, stream: Stream) -> Self {
        Self {
            server,
            stream,
            convoys: Mutex::default(),
            room: Arc::new(Semaphore::new(MAX_PAGES)),
        }
    }

    /// A page that is read for its asker alone.
    pub async fn alone(&self, pull: Pull) -> Result<Rows, Declined> {
        self.server.clone().rows_for(pull, false).await
    }

    pub async fn answer(&self, pull: Pull) -> Result<Rows, Declined> {
        let Some((asker, shared)) = self.join(&pull) else { return self.alone(pull).await };
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut convoy = shared.convoy.lock().await;
            if let Some(rows) = convoy.serve(asker, &pull) {
                shared.changed.notify_waiters();
                return Ok(rows);
            }
            convoy.pass(asker, &pull.from);
            if Instant::now() >= deadline && convoy.pages.len() == PAGES_PER_CONVOY {
                convoy.leave_stragglers();
            }
            let leads = convoy.frontier.as_ref().is_some_and(|frontier| pull.from >= frontier);
            if leads && convoy.pages.len() == PAGES_PER_CONVOY {
                let changed = shared.changed.notified();
                drop(convoy);
                let _ = timeout_at(deadline, changed).await;
                continue;
            }
            shared.changed.notify_waiters();
            let room = self.room.clone().try_acquire_owned().ok();
            let Some(_room) = room.filter(|_| leads) else { break };
            let rows = self.server.clone().rows_for(pull.clone(), true).await?;
            let (part, awaited) = (rows.only(&pull.shards), convoy.members.clone());
            convoy.frontier.clone_from(&rows.resume);
            convoy.pages.push_back(Kept { from: pull.from.clone(), rows, awaited, _room });
            convoy.pass(asker, &pull.from);
            return Ok(part);
        }
        self.alone(pull).await
    }

    /// Forgets the convoys that are over.
    pub fn expire(&self) {
        self.convoys.lock().retain(|_, (_, used)| used.elapsed() < IDLE);
    }

    /// The convoy for a pull. There is none once the log calls the index complete, since only a few
    /// latecomers pull then.
    fn join(&self, pull: &Pull) -> Option<(WorkerId, Arc<Shared>)> {
        let state = &self.stream.head().state;
        let is_over =
            state.catalog.index(pull.index).is_some() && !state.is_backfilling(pull.index);
        let asker = state.placement.worker_at(&pull.asker).filter(|_| !is_over)?;
        let new = || {
            let placement = &state.placement;
            let up = placement.up_workers().iter().copied();
            let members =
                up.filter(|&worker| placement.shards_of(worker).next().is_some()).collect();
            let convoy = Convoy { members, frontier: Some(Bytes::new()), pages: VecDeque::new() };
            (Arc::new(Shared { convoy: convoy.into(), changed: Notify::new() }), Instant::now())
        };
        let mut convoys = self.convoys.lock();
        let (shared, used) = convoys.entry((pull.index, pull.source)).or_insert_with(new);
        *used = Instant::now();
        Some((asker, shared.clone()))
    }
}

//! An owner's side of heavy keys: gives the heads that it has, and gets each that it lacks in one [flight](super::flights), whoever else asks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{BoxFuture, join_all};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};
use weir_cluster::{ClusterState, WorkerId};
use weir_log::{LogDisk, Step};
use weir_net::{CallError, Host};
use weir_plan::{Prefix, Range};
use weir_store::Shards;
use weir_types::{Position, Result};

use super::directory::Directory;
use super::flights::Flights;
use super::holdings::Holdings;
use super::limits::{
    CALL_PATIENCE, FULL_HEAD_BYTES, MAX_CHECKPOINT_BYTES, OPERATOR_PATIENCE, POLL,
};
use super::messages::{FORMAT, GetKeys, Head, Purpose, Reply, Seek};
use super::saved::SavedKeys;
use crate::admission::Admission;
use crate::cells::{CellId, Cells};
use crate::flows::Lookups;
use crate::peers::Peers;
use crate::tasks::BlockingPool;
use crate::upquery::{Outcome, Upqueries};

/// Computes heavy keys. Upqueries read through the filler, which asks for heavy keys itself, so it is given as a parameter.
pub trait Computes: Lookups {
    /// Says that a reader waits for the key of `range` just now.
    fn hurry(&self, step: &Step, range: &Range);

    /// The first rows of `range` at `step`, whatever they cost.
    fn compute_heavy(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
    ) -> impl Future<Output = Result<Outcome<Prefix>>> + Send;

    /// The same with their cost, if they are light.
    fn compute_light(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
    ) -> impl Future<Output = Option<(Prefix, u64)>> + Send;
}

/// What a worker's [`Owner`], and its requests for other workers' keys, are built from.
pub struct Parts {
    pub cells: Arc<Cells>,
    pub admission: Arc<Admission>,
    pub upqueries: Arc<Upqueries>,
    pub peers: Peers,
    pub shards: Shards,
    pub blocking: Arc<BlockingPool>,
    /// Where checkpoints are kept, and the most that the cache is ever given.
    pub disk: Arc<dyn LogDisk>,
    pub cache_bytes: usize,
}

/// One worker, as an owner of heavy keys.
pub struct Owner {
    pub(super) flights: Flights,
    pub(super) holdings: Holdings,
    pub(super) saved_keys: SavedKeys,
    /// Held while a checkpoint is written.
    pub(super) writing: tokio::sync::Mutex<()>,
    pub(super) started_at: Instant,
    /// The end of its stream, and when that was first seen.
    pub(super) last_entry: parking_lot::Mutex<(Position, Instant)>,
    pub(super) is_cluster_back: OnceCell<()>,
    pub(super) host: Host,
    pub(super) cells: Arc<Cells>,
    pub(super) admission: Arc<Admission>,
    pub(super) directory: Arc<Directory>,
    pub(super) peers: Peers,
    pub(super) shards: Shards,
    /// For the costly rows of heavy keys.
    pub(super) blocking: Arc<BlockingPool>,
    computed: Counter,
    copied: Counter,
    backed_up: Counter,
    pub(super) restored: Counter,
    pub(super) saved: Gauge,
}

impl Owner {
    pub fn new(host: &Host, parts: &Parts, directory: Arc<Directory>, flights: Flights) -> Owner {
        let counter = |name, help| host.metric(name, help);
        let holdings = Holdings::new(parts.shards.cores(), parts.cache_bytes);
        let max_bytes = holdings.max_bytes.min(MAX_CHECKPOINT_BYTES);
        Owner {
            saved_keys: SavedKeys::new(parts.disk.clone(), max_bytes, &flights.budget),
            holdings,
            writing: tokio::sync::Mutex::default(),
            started_at: Instant::now(),
            last_entry: (parts.peers.stream.head().position, Instant::now()).into(),
            is_cluster_back: OnceCell::new(),
            host: host.clone(),
            restored: counter(
                "heavy_keys_restored",
                "Heavy keys that it has had from its checkpoint",
            ),
            saved: host.metric("heavy_keys_saved", "Heavy keys in its last checkpoint"),
            flights,
            cells: parts.cells.clone(),
            admission: parts.admission.clone(),
            directory,
            peers: parts.peers.clone(),
            shards: parts.shards.clone(),
            blocking: parts.blocking.clone(),
            computed: counter("heavy_keys_computed", "Heavy keys that this worker has computed"),
            copied: counter("heavy_keys_copied", "Heavy keys that it has had from another worker"),
            backed_up: counter(
                "heavy_keys_backed_up",
                "Heavy keys that it has copied as their second owner",
            ),
        }
    }

    pub(super) fn max_checkpoint_bytes(&self) -> usize {
        self.holdings.max_bytes.min(MAX_CHECKPOINT_BYTES)
    }

    /// Asks a worker, which may be this one. One that cannot be reached has nothing.
    pub async fn seek(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        worker: WorkerId,
        state: &ClusterState,
        seek: Seek,
    ) -> Reply {
        let replies = self.seek_all(filler, worker, state, vec![seek]).await;
        replies.unwrap_or_default().pop().unwrap_or(Reply::Absent)
    }

    /// Likewise for some keys. It may give replies only for the first, and fails if the worker cannot be reached.
    pub(super) async fn seek_all(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        worker: WorkerId,
        state: &ClusterState,
        seeks: Vec<Seek>,
    ) -> Result<Vec<Reply>, CallError> {
        let (endpoint, address) = (&self.peers.endpoint, state.placement.address(worker));
        if address == endpoint.address() {
            let answer = |seek| self.clone().answer(filler.clone(), seek);
            return Ok(join_all(Vec::from_iter(seeks.into_iter().map(answer))).await);
        }
        let alone = async |seek| {
            endpoint
                .call(address, Seek { read_at: None, ..seek }, CALL_PATIENCE)
                .await
                .unwrap_or(Reply::Absent)
        };
        let replies = match state.format >= FORMAT {
            true => endpoint.call(address, GetKeys(seeks), CALL_PATIENCE).await?,
            false => join_all(Vec::from_iter(seeks.into_iter().map(alone))).await,
        };
        self.copied.inc_by(replies.iter().filter_map(Reply::head).count() as u64);
        Ok(replies)
    }

    pub fn answer(
        self: Arc<Self>,
        filler: Arc<impl Computes>,
        seek: Seek,
    ) -> BoxFuture<'static, Reply> {
        Box::pin(async move {
            let step = timeout(POLL, self.cells.reach(seek.at)).await;
            let (is_behind, step) = (step.is_err(), step.unwrap_or_else(|_| self.cells.reached()));
            if !self.directory.can_own(&seek.range, &step) {
                return Reply::Absent;
            } else if is_behind && seek.purpose != Purpose::BackUp {
                // If it said that it has nothing, the key would be computed again just because the cluster is busy.
                let is_saved = seek.purpose != Purpose::Copy && self.is_saved(&seek.range).await;
                let without = if is_saved { Reply::Working } else { Reply::Absent };
                return self.head_of(&seek.range, seek.least_rows).map_or(without, Reply::Head);
            } else if is_behind {
                return Reply::Absent;
            }
            match timeout(POLL, self.find_head(&filler, &seek)).await.unwrap_or(Reply::Working) {
                Reply::Head(_) | Reply::Computed(_) if seek.purpose == Purpose::BackUp => {
                    Reply::Held
                }
                reply => reply,
            }
        })
    }

    /// Notes that this worker has a key with this `cost` for the cluster, unless that is too little to matter.
    pub(super) fn hold(&self, seek: &Seek, cost: u64) {
        self.directory.note_cost(&seek.range, cost);
        if self.cells.tuning.is_worth_two_owners(cost)
            && !matches!(seek.purpose, Purpose::Copy | Purpose::Restore)
        {
            let is_new =
                self.holdings.add(&seek.range, cost, seek.read_at.unwrap_or(self.cells.now().1));
            self.backed_up.inc_by((is_new && seek.purpose == Purpose::BackUp).into());
        }
    }

    async fn find_head(self: &Arc<Self>, filler: &Arc<impl Computes>, seek: &Seek) -> Reply {
        let id = CellId::of(&seek.range).expect("it can be kept");
        let purpose = seek.purpose;
        loop {
            if let Some(head) = self.head_from(seek).await {
                self.hold(seek, head.cost);
                return Reply::Head(head);
            }
            let flight = match purpose {
                Purpose::Restore if self.is_saved(&seek.range).await => {
                    let seek = Seek { purpose: Purpose::BackUp, asker: None, ..seek.clone() };
                    self.flight(filler, &id, &seek)
                }
                Purpose::Read | Purpose::BackUp => self.flight(filler, &id, seek),
                Purpose::Exact => None,
                Purpose::Copy | Purpose::Restore => self.flights.computing(&id),
            };
            let Some(flight) = flight else { return Reply::Absent };
            if purpose == Purpose::Read && seek.asker.is_some() {
                filler.hurry(&self.cells.reached(), &seek.range);
                flight.has_reader.notify_one();
            }
            match flight.outcome().await {
                _ if flight.rows < seek.range.rows => {}
                // It was only a backup.
                Reply::Absent if purpose == Purpose::Read && !flight.is_computing.load(Relaxed) => {
                }
                Reply::Head(head) => {
                    return Reply::Head(self.head_from(seek).await.unwrap_or(head));
                }
                Reply::Computed(head) => {
                    return Reply::Computed(self.head_from(seek).await.unwrap_or(head));
                }
                outcome => return outcome,
            }
        }
    }

    /// The head that a cell has for `seek`, once its operator has had a moment to reach the position.
    async fn head_from(&self, Seek { range, at, least_rows, purpose, .. }: &Seek) -> Option<Head> {
        let head = self.head_of(range, *least_rows)?;
        if *purpose == Purpose::Read {
            self.cells.note_read(range);
        }
        if head.at >= *at || *purpose == Purpose::BackUp {
            return Some(head);
        }
        let operator =
            self.cells.live.read().shape(CellId::of(range)?.shape())?.operator.clone()?;
        let _ = timeout(OPERATOR_PATIENCE, operator.reach(*at)).await;
        self.head_of(range, *least_rows)
    }

    /// All that a cell has of `range`, unless that is less than `least_rows` and computing it would give more.
    pub fn head_of(&self, range: &Range, least_rows: usize) -> Option<Head> {
        let (id, (at, prefix, cost)) = (CellId::of(range)?, self.cells.latest_unread(range)?);
        let cost = cost.max(self.directory.known_cost(range));
        let is_full = || {
            let wanted = self.cells.cache.section(&id).peek(&id).map(|cell| cell.head.wanted());
            prefix.rows.heap_size() >= FULL_HEAD_BYTES && wanted >= Some(range.rows)
        };
        (prefix.is_complete || prefix.rows.len() >= least_rows || is_full()).then_some(Head {
            prefix,
            at,
            cost,
        })
    }

    /// Computes a key at `step` on this worker, whatever it costs, unless an expression fails for it.
    pub async fn compute_here(
        &self,
        filler: &Arc<impl Computes>,
        step: &Arc<Step>,
        range: &Range,
    ) -> Result<Option<Head>> {
        let began = Instant::now();
        let outcome = filler.compute_heavy(step, range).await?.done();
        self.computed.inc();
        let (index, took, cost) = (range.index.0, began.elapsed(), outcome.as_ref().map(|it| it.1));
        let table = step.state.catalog.index(range.index).map(|it| it.table.0);
        let key = range.key.digest().0;
        tracing::debug!(table, index, key, cost, ?took, "a heavy key has been computed");
        Ok(outcome.map(|(prefix, cost)| Head { prefix, at: step.position, cost }))
    }
}

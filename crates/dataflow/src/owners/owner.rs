//! An owner's side of heavy keys: gives the heads that it has, and gets each that it lacks in one *flight*, whoever else asks.
//!
//! A flight is a task of its own, so a few can go on when their askers have given up. It first looks for a copy, at the other
//! replicas and in this worker's checkpoint. So a worker that is new or has restarted computes nothing that another still has.
//! A flight waits only for those that are computing, and those wait only for the keys beneath theirs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{ClusterState, WorkerId};
use weir_log::{LogDisk, Step};
use weir_net::{CallError, Host};
use weir_plan::{Prefix, Range};
use weir_store::Shards;
use weir_types::{Budget, HashMap, IndexId, Lease, Memory, Result};

use super::directory::Directory;
use super::holdings::Holdings;
use super::limits::{
    ASKER_PATIENCE, CALL_PATIENCE, COMPUTED_AT_ONCE, CROWDED_ATTEMPTS, CROWDED_PAUSE, FLIGHT_BYTES,
    FULL_HEAD_BYTES, MAX_CHECKPOINT_BYTES, MAX_FLIGHTS, MAX_UNASKED_FLIGHTS, OPERATOR_PATIENCE,
    PEERS_PATIENCE, POLL, RESTORE_ATTEMPTS,
};
use super::messages::{FORMAT, GetKeys, Head, Purpose, Reply, Seek};
use super::moving::move_head;
use super::restore::Restorer;
use crate::admission::Admission;
use crate::asker::Asker;
use crate::cells::{CellId, Cells};
use crate::flows::Lookups;
use crate::peers::Peers;
use crate::tasks::{BlockingPool, Semaphores};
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
    flights: Flights,
    pub(super) holdings: Holdings,
    pub(super) restorer: Restorer,
    /// Held while a checkpoint is written.
    pub(super) writing: tokio::sync::Mutex<()>,
    started_at: Instant,
    is_cluster_back: OnceCell<()>,
    pub(super) host: Host,
    pub(super) cells: Arc<Cells>,
    admission: Arc<Admission>,
    pub(super) directory: Arc<Directory>,
    pub(super) peers: Peers,
    shards: Shards,
    /// For the costly rows of heavy keys.
    blocking: Arc<BlockingPool>,
    computed: Counter,
    copied: Counter,
    backed_up: Counter,
    restored: Counter,
    pub(super) saved: Gauge,
}

pub struct Flights {
    budget: Budget,
    by_key: Mutex<HashMap<CellId, Arc<Flight>>>,
    /// Each length of key of each index has its own turns, so a cold ranking does not hold up the counts that it waits for.
    /// Nor do computations for one reader hold up those that all share.
    turns: Semaphores<(IndexId, usize, Audience)>,
    /// The places of those that nobody asks for any more.
    unasked: Semaphore,
}

/// Whom a key is computed for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audience {
    Cluster,
    OneReader,
}

struct Flight {
    /// How many rows it is for.
    rows: usize,
    /// Whether it has given up looking for a copy.
    is_computing: AtomicBool,
    /// Whether anybody has asked for it since that was last looked at.
    is_asked: AtomicBool,
    outcome: watch::Sender<Option<Reply>>,
    _lease: Lease,
}

impl Flight {
    async fn outcome(&self) -> Reply {
        self.is_asked.store(true, Relaxed);
        let mut outcome = self.outcome.subscribe();
        let landed = outcome.wait_for(Option::is_some).await.expect("it has the sender");
        landed.clone().expect("it has landed")
    }

    /// Ends when nobody asks for it, and its view `is_dropped` or other such flights have all the `places`.
    async fn unwanted(&self, places: &Semaphore, is_dropped: impl Fn() -> bool) {
        let mut place = None;
        loop {
            sleep(ASKER_PATIENCE).await;
            if self.is_asked.swap(false, Relaxed) {
                place = None;
            } else if is_dropped() {
                return;
            } else if place.is_none() {
                let Ok(free) = places.try_acquire() else { return };
                place = Some(free);
            }
        }
    }
}

impl Flights {
    /// None yet. They may take so many `bytes` of a `pool`.
    pub fn within(pool: &Memory, bytes: usize) -> Flights {
        let (by_key, turns) = Default::default();
        let unasked = Semaphore::new(MAX_UNASKED_FLIGHTS);
        Flights { budget: pool.assured_budget(bytes, bytes / 8), by_key, turns, unasked }
    }
}

impl Owner {
    pub fn new(host: &Host, parts: &Parts, directory: Arc<Directory>, flights: Flights) -> Owner {
        let counter = |name, help| host.metric(name, help);
        let holdings = Holdings::new(parts.shards.cores(), parts.cache_bytes);
        let max_bytes = holdings.max_bytes.min(MAX_CHECKPOINT_BYTES);
        Owner {
            restorer: Restorer::new(parts.disk.clone(), max_bytes, &flights.budget),
            holdings,
            writing: tokio::sync::Mutex::default(),
            started_at: Instant::now(),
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

    /// Whether the key of `range` is in the checkpoint that this worker has started with, and is still restoring.
    async fn is_saved(&self, range: &Range) -> bool {
        self.restorer.has(&CellId::of(range).expect("it can be kept")).await
    }

    /// Notes that this worker has a key with this `cost` for the cluster, unless that is too little to matter.
    fn hold(&self, seek: &Seek, cost: u64) {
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
            if purpose == Purpose::Read && seek.asker.is_some() {
                filler.hurry(&self.cells.reached(), &seek.range);
            }
            let flight = match purpose {
                Purpose::Restore if self.is_saved(&seek.range).await => {
                    let seek = Seek { purpose: Purpose::BackUp, asker: None, ..seek.clone() };
                    self.flight(filler, &id, &seek)
                }
                Purpose::Read | Purpose::BackUp => self.flight(filler, &id, seek),
                Purpose::Exact => None,
                Purpose::Copy | Purpose::Restore => {
                    let flights = self.flights.by_key.lock();
                    flights.get(&id).filter(|flight| flight.is_computing.load(Relaxed)).cloned()
                }
            };
            let Some(flight) = flight else { return Reply::Absent };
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

    /// The flight for a key. It is started if there is none, and there is room.
    fn flight(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        id: &CellId,
        seek: &Seek,
    ) -> Option<Arc<Flight>> {
        let mut flights = self.flights.by_key.lock();
        if flights.contains_key(id) || flights.len() >= MAX_FLIGHTS {
            return flights.get(id).cloned();
        }
        let _lease = self.flights.budget.charge(FLIGHT_BYTES).ok()?;
        let (is_computing, is_asked, outcome) = Default::default();
        let flight =
            Arc::new(Flight { rows: seek.range.rows, is_computing, is_asked, outcome, _lease });
        flights.insert(id.clone(), flight.clone());
        let (owner, id, seek, flown) = (self.clone(), id.clone(), seek.clone(), flight.clone());
        let filler = filler.clone();
        let fly = async move {
            let is_dropped = || !owner.directory.can_own(&seek.range, &owner.peers.stream.head());
            let outcome = tokio::select! {
                biased;
                outcome = owner.copy_or_compute(&filler,&seek, &flown) => outcome,
                () = flown.unwanted(&owner.flights.unasked, is_dropped) => None,
            };
            owner.flights.by_key.lock().remove(&id);
            flown.outcome.send_replace(Some(outcome.unwrap_or(Reply::Absent)));
        };
        tokio::spawn(self.blocking.movable(None, Box::pin(fly)));
        Some(flight)
    }

    async fn copy_or_compute(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        seek: &Seek,
        flight: &Flight,
    ) -> Option<Reply> {
        let copy = match self.copy(filler, seek).await {
            None => self.restore_one(filler, seek, flight).await,
            copy => copy,
        };
        let reply = match copy {
            None if seek.purpose == Purpose::Read => {
                let (index, key, asker) =
                    (seek.range.index.0, seek.range.key.digest().0, seek.asker);
                tracing::debug!(index, key, ?asker, "nobody has a heavy key");
                flight.is_computing.store(true, Relaxed);
                self.compute_and_keep(filler, seek).await?
            }
            copy => Reply::Head(copy?),
        };
        reply.head().inspect(|head| self.hold(seek, head.cost));
        Some(reply)
    }

    /// Makes a cell of a key that the checkpoint has. Those who look for a copy meanwhile wait for its `flight`.
    async fn restore_one(
        &self,
        filler: &Arc<impl Computes>,
        seek: &Seek,
        flight: &Flight,
    ) -> Option<Head> {
        let id = CellId::of(&seek.range)?;
        self.restorer.has(&id).await.then_some(())?;
        flight.is_computing.store(true, Relaxed);
        self.until_cluster_is_back().await;
        // Lookups fail while other workers are still starting.
        for attempt in 0..RESTORE_ATTEMPTS {
            sleep(POLL * attempt).await;
            let Some(hole) = self.admission.open_ahead(&seek.range) else { break };
            let step = self.cells.reach(hole.start()).await;
            let (_pin, Some(key)) =
                (self.cells.pin(step.position), self.restorer.usable(&id, &step).await)
            else {
                break;
            };
            let restoring = Box::pin(self.restorer.restore(filler, key, &step));
            let Some(head) = self.shards.keep_during(step.position, restoring).await else {
                continue;
            };
            if !head.prefix.is_complete && head.prefix.rows.len() < seek.least_rows {
                break;
            }
            hole.fill(&self.cells, head.prefix.clone(), head.at, head.cost);
            self.restored.inc();
            return Some(head);
        }
        tracing::info!(index = ?id.index, "a heavy key cannot be had from the checkpoint");
        flight.is_computing.store(false, Relaxed);
        None
    }

    /// Waits until this worker has caught up since it started, and for a while until the others are up. Its lookups go to their shards.
    pub(super) async fn until_cluster_is_back(&self) {
        let has_all = async || {
            let step = self.cells.reach_unhurried(self.peers.stream.latest().await.ok()?).await;
            let placement = &step.state.placement;
            placement.is_up(self.peers.me(placement)?).then_some(())?;
            // After a quick restart of all, the log has not noticed that any was away.
            let is_serving = async |&worker| {
                let (endpoint, address) = (&self.peers.endpoint, placement.address(worker));
                step.state.format < FORMAT
                    || address == endpoint.address()
                    || endpoint.call(address, GetKeys(Vec::new()), CALL_PATIENCE).await.is_ok()
            };
            let up = placement.up_workers();
            let are_serving = || join_all(Vec::from_iter(up.iter().map(is_serving)));
            Some(up.len() == placement.workers.len() && !are_serving().await.contains(&false))
        };
        let wait = async || {
            let mut deadline = None;
            loop {
                match has_all().await {
                    Some(true) => return,
                    Some(false)
                        if Instant::now()
                            >= *deadline.get_or_insert(Instant::now() + PEERS_PATIENCE) =>
                    {
                        return;
                    }
                    _ => sleep(POLL).await,
                }
            }
        };
        self.is_cluster_back.get_or_init(wait).await;
    }

    /// Makes a cell of another worker's copy, if one of those that are likely to has or is computing it.
    async fn copy(self: &Arc<Self>, filler: &Arc<impl Computes>, seek: &Seek) -> Option<Head> {
        let (range, hole) = (&seek.range, self.admission.open_ahead(&seek.range)?);
        let step = self.cells.reach(hole.start()).await;
        let (placement, at) = (&step.state.placement, hole.start());
        let me = self.directory.can_own(range, &step).then(|| self.peers.me(placement))?;
        let mut peers = match seek.asker.filter(|_| seek.purpose == Purpose::BackUp) {
            Some(asker) => BTreeSet::from([asker]),
            None => self.directory.owners_of(range, &step, placement).into_iter().collect(),
        };
        peers.retain(|&peer| Some(peer) != me && placement.is_up(peer));
        // Two that have saved it must not wait for each other.
        let may_wait = step.state.format >= FORMAT
            && seek.purpose == Purpose::Read
            && !self.is_saved(range).await;
        let purpose = if may_wait { Purpose::Restore } else { Purpose::Copy };
        let began = Instant::now();
        let head = loop {
            let ask = async |peer| {
                let seek = Seek { at, purpose, asker: me, ..seek.clone() };
                let reply = match self.seek_all(filler, peer, &step.state, vec![seek]).await {
                    Ok(mut replies) => replies.pop().unwrap_or(Reply::Absent),
                    Err(error) if self.may_yet_answer(peer, &error, began) => {
                        sleep(POLL / 4).await;
                        Reply::Working
                    }
                    Err(_) => Reply::Absent,
                };
                (peer, reply)
            };
            let (asked, mut head) = (std::mem::take(&mut peers).into_iter().map(ask), None);
            for (peer, reply) in join_all(Vec::from_iter(asked)).await {
                match reply {
                    Reply::Head(it) | Reply::Computed(it) => {
                        head = head
                            .filter(|other: &Head| other.prefix.rows.len() > it.prefix.rows.len())
                            .or(Some(it))
                    }
                    Reply::Working => _ = peers.insert(peer),
                    _ => {}
                }
            }
            if head.is_some() || peers.is_empty() {
                break head?;
            }
        };
        let head = match head.at < at {
            true => Head {
                prefix: move_head(filler, &self.shards, range, &head, at, None, Asker::Snapshot)
                    .await?,
                at,
                ..head
            },
            false => head,
        };
        hole.fill(&self.cells, head.prefix.clone(), head.at, head.cost);
        Some(head)
    }

    /// Whether a `peer` that has been asked for a copy since it `began`, and has given this `error`, is just busy or starting as this
    /// worker is. To compute a key that it has would only make both busier.
    fn may_yet_answer(&self, peer: WorkerId, error: &CallError, began: Instant) -> bool {
        (matches!(error, CallError::TimedOut) || self.started_at.elapsed() < PEERS_PATIENCE)
            && began.elapsed() < PEERS_PATIENCE
            && self.peers.stream.head().state.placement.is_up(peer)
    }

    /// Waits until few enough keys like that of `range` are being computed here.
    pub async fn turn_to_compute(&self, range: &Range, audience: Audience) -> OwnedSemaphorePermit {
        // The owners of a window lead all its computations, and all workers help with those.
        let catalog = &self.cells.reached().state.catalog.clone();
        let is_windowed =
            catalog.index(range.index).is_some_and(|it| catalog.is_windowed(it.table));
        let count = COMPUTED_AT_ONCE * if is_windowed { self.shards.cores() } else { 1 };
        let kind = (range.index, range.key.columns().count(), audience);
        self.flights.turns.acquire(kind, count).await
    }

    /// Computes a key in its turn, and makes a cell of it.
    async fn compute_and_keep(
        self: &Arc<Self>,
        filler: &Arc<impl Computes>,
        seek: &Seek,
    ) -> Option<Reply> {
        let range = &seek.range;
        let _turn = self.turn_to_compute(range, Audience::Cluster).await;
        if let Some(head) = self.head_of(range, seek.least_rows) {
            return Some(Reply::Head(head));
        }
        let hole = self.admission.open_ahead(range)?;
        let mut attempts = 1..CROWDED_ATTEMPTS;
        let head = loop {
            let step = self.cells.reach(hole.start()).await;
            let _pin =
                self.directory.can_own(range, &step).then(|| self.cells.pin(step.position))?;
            match self.compute_here(filler, &step, range).await {
                // If it gave up, each of its askers would compute the key.
                Err(error) if error.is_crowded_out() && attempts.next().is_some() => {}
                head => break head.ok()?,
            }
            sleep(CROWDED_PAUSE).await;
        };
        let Some(head) = head else { return Some(Reply::Failed) };
        hole.fill(&self.cells, head.prefix.clone(), head.at, head.cost);
        Some(Reply::Computed(head))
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

#[tokio::test(start_paused = true)]
async fn only_a_few_flights_go_on_without_askers() {
    let (budget, places) = (Budget::new(0), Semaphore::new(1));
    let [asked, first, second] = [(); 3].map(|()| {
        let (rows, is_computing, is_asked, outcome) = Default::default();
        Flight { rows, is_computing, is_asked, outcome, _lease: budget.lease() }
    });
    let is_given_up = async |it: &Flight| {
        timeout(10 * ASKER_PATIENCE, it.unwanted(&places, || false)).await.is_ok()
    };
    let ask = async { while timeout(POLL, asked.outcome()).await.is_err() {} };
    tokio::select! {
        given_up = join_all([&asked, &first, &second].map(is_given_up)) => assert_eq!(given_up, [false, false, true]),
        () = ask => unreachable!("it never lands"),
    }
}

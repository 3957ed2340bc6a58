//! A worker's parts, and the waits for the log that its sessions share. Every such wait is bounded.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use weir_cluster::CommitRequest;
use weir_log::{Refusal, Step, Stream, StreamConfig};
use weir_net::{Address, Endpoint, Host};
use weir_plan::Catalog;
use weir_store::{Engine, EngineError, Shards, Store};
use weir_types::{Budget, Error, Memory, Position, Result, Row, SqlState};
use weir_views::{BlockingPool, Views};

use crate::contention::{Contention, Retry};
use crate::interrupt::Guard;
use crate::memory::Shares;
use crate::metrics::Metrics;
use crate::pins::Pins;
use crate::relation_locks::{self, LockTable};
use crate::sequences::Sequences;
use crate::sessions::Sessions;
use crate::statement::ScriptCache;
use crate::writes::Claims;

/// How many more threads work on the blocking pool than serve clients. Even on a small worker, a few costly statements
/// then leave one for a commit that is merely large.
const SPARE_THREADS: usize = 3;

/// How long a read waits for a proof of freshness. An election fits well inside this.
pub(crate) const PROOF_PATIENCE: Duration = Duration::from_secs(1);
/// How long a statement waits for the stream to bring a position.
const STREAM_PATIENCE: Duration = Duration::from_secs(5);

/// A worker that has started, and is fresh, waits so long for others to be able to rely on it. One whose store is broken
/// never gets there, and can still serve clients from other replicas.
const RETURN_PATIENCE: Duration = Duration::from_secs(10);
const RETURN_POLL: Duration = Duration::from_millis(20);

/// Long enough for the others to hear that a worker is down, and to get its last replies.
const HAND_OVER_LINGER: Duration = Duration::from_millis(250);

/// How a worker is set up.
#[derive(Clone)]
pub struct Config {
    /// Where the voters are.
    pub voters: Vec<Address>,
    /// The worker's zone.
    pub zone: String,
    /// The memory that the engine leaves, from which each buffer takes its share.
    pub memory_bytes: u64,
    /// The most of it for the views' caches.
    pub view_memory_bytes: u64,
    /// The memory, besides those, for cells: the rows and heads of lists that are in use.
    pub row_cache_bytes: u64,
    /// How many threads the node's runtime has.
    pub threads: usize,
    /// How the keys of views are kept. Only tests choose.
    pub keeping: weir_views::Keeping,
    /// Where it keeps a copy of the log, when it is to.
    pub log_copy: weir_log::LogCopy,
    /// Where it checkpoints the heavy keys of views.
    pub checkpoints: Arc<dyn weir_log::LogDisk>,
}

impl Config {
    /// How such a worker joins the log.
    pub fn stream(&self) -> StreamConfig {
        StreamConfig {
            voters: self.voters.clone(),
            zone: self.zone.clone(),
            window_bytes: Shares::of(self.memory_bytes as usize).window_bytes,
            // The store has a third as much again.
            memory_bytes: self.memory_bytes / 3 * 4,
            log_copy: Some(self.log_copy.clone()),
        }
    }
}

/// Makes the rows of the system tables, which show much that this crate does not know.
#[async_trait]
pub trait SystemTables: Send + Sync {
    /// The rows of `table`, for a statement that reads at `step` and sees `catalog`.
    async fn rows(
        &self,
        gateway: &Gateway,
        table: &weir_plan::SystemRead,
        step: &Arc<Step>,
        catalog: &Catalog,
    ) -> Result<Vec<Row>>;

    /// Has every worker forget what some statements have cost.
    async fn reset_statements(&self, gateway: &Gateway, which: crate::queries::Reset)
    -> Result<()>;
}

/// The parts of a worker through which statements read and commit. Clones share everything.
#[derive(Clone)]
pub struct Gateway(Arc<Parts>);

struct Parts {
    host: Host,
    endpoint: Endpoint,
    stream: Stream,
    shards: Shards,
    views: Views,
    blocking: Arc<BlockingPool>,
    system: Box<dyn SystemTables>,
    lock_table: LockTable,
    /// Whether [`Gateway::await_return`] has ended.
    has_returned: AtomicBool,
    sequences: Sequences,
    listing: tokio::sync::Mutex<()>,
    sessions: Sessions,
    shares: Shares,
    scripts: ScriptCache,
    queries: crate::queries::Queries,
    claims: Claims,
    pins: Pins,
    threads: usize,
    metrics: Metrics,
    /// The newest catalog that a session has used, by its version and whether it was unverified, and where it was first seen.
    catalog_seen: Mutex<((u64, bool), Position)>,
}

impl Gateway {
    /// Starts a worker on what `engine` holds. It joins its cluster in the background. If the engine is empty, it
    /// first waits for the log's leader to tell it its id.
    pub async fn start(
        host: Host,
        endpoint: Endpoint,
        engine: Arc<dyn Engine>,
        config: Config,
        system: Box<dyn SystemTables>,
    ) -> Result<Gateway, EngineError> {
        let following = config.stream();
        let Config {
            voters,
            memory_bytes,
            view_memory_bytes,
            row_cache_bytes,
            threads,
            keeping,
            checkpoints,
            ..
        } = config;
        let shares = Shares::of(memory_bytes as usize);
        let store = Store::open(engine)?;
        let address = match store.address_at(endpoint.address())? {
            Some(address) => address,
            None => weir_log::enrol(&endpoint, &voters).await,
        };
        endpoint.take_id(address.id());
        let stream = Stream::start(host.clone(), endpoint.clone(), following, store.recovered());
        let shards = store.start(
            host.clone(),
            endpoint.clone(),
            stream.clone(),
            threads,
            (shares.selections.clone(), keeping.residency()),
        );
        let (pins, keeper) = (Pins::default(), shards.clone());
        tokio::spawn(pins.clone().renew(move |position| keeper.keep(position)));
        let blocking = BlockingPool::new(&host, threads + SPARE_THREADS);
        let serving = weir_views::Config {
            view_memory: view_memory_bytes as usize,
            pool: shares.pool.clone(),
            cell_bytes: row_cache_bytes as usize,
            keeping,
            threads,
            blocking: blocking.clone(),
            fills: shares.fills.clone(),
            checkpoints,
        };
        let views = Views::start(&host, stream.clone(), shards.clone(), serving);
        let metrics = Metrics::new(&host);
        let gateway = Gateway(Arc::new(Parts {
            lock_table: LockTable::default(),
            has_returned: AtomicBool::new(false),
            system,
            sequences: Sequences::default(),
            listing: Default::default(),
            sessions: Sessions::default(),
            queries: crate::queries::Queries::new(&host),
            scripts: ScriptCache::new(shares.script_bytes),
            shares,
            threads,
            claims: Claims::default(),
            pins,
            metrics,
            catalog_seen: Mutex::default(),
            host,
            endpoint,
            stream,
            shards,
            views,
            blocking,
        }));
        relation_locks::serve(&gateway);
        tokio::spawn(gateway.clone().await_return());
        Ok(gateway)
    }

    /// Waits until another replica of its shards could be stopped: it is marked up, its store has caught up, and the
    /// other workers have the entries that say so. Until then they would pass it over, or ask for positions from before its start.
    async fn await_return(self) {
        let stream = self.stream();
        while !self.is_fresh() {
            sleep(RETURN_POLL).await;
        }
        let is_up = |step: &Step| {
            let placement = &step.state.placement;
            placement.worker_at(self.endpoint().address()).is_some_and(|me| placement.is_up(me))
        };
        let returned = async {
            let mut step = self.latest().await.unwrap_or_else(|_| stream.head()).outline();
            while !is_up(&step) {
                step = stream.wait_for(step.position.next()).await.outline();
            }
            while self.shards().applied() < step.position {
                sleep(RETURN_POLL).await;
            }
            stream.until_spread(step.position).await;
        };
        let _ = timeout(RETURN_PATIENCE, returned).await;
        self.0.has_returned.store(true, Relaxed);
    }

    /// Whether it can serve a read within the cluster's staleness bound now.
    pub fn is_fresh(&self) -> bool {
        let head = self.stream().head();
        let required = self.stream().proved(head.state.settings.max_staleness);
        head.state.placement.is_placed()
            && required.is_some_and(|position| position <= head.position)
    }

    /// Whether clients should be sent here, and the next worker may be restarted.
    pub fn is_ready(&self) -> bool {
        self.is_fresh()
            && self.0.has_returned.load(Relaxed)
            && self.stream().head().state.is_verified()
            && !self.stream().is_kept_out()
            && !self.stream().is_warming()
            && !self.stream().is_cut_off()
            && !self.sessions().is_draining()
    }

    /// Prepares to stop: ends its lease, passes its lookups and its place in the tree to others, and goes on
    /// answering for what they had asked of it already.
    pub async fn hand_over(&self) {
        let stream = self.stream();
        let end_lease = async {
            stream.locks().end().await;
            // The entry with this request says so.
            let _ =
                stream.submit(CommitRequest::new(stream.next_id(), stream.head().position)).await;
        };
        tokio::join!(biased; end_lease, stream.withdraw());
        // A disk that is too slow for this costs only some catching up.
        let checkpoint =
            tokio::time::timeout(4 * HAND_OVER_LINGER, self.views().write_checkpoint());
        _ = tokio::join!(biased; checkpoint, tokio::time::sleep(HAND_OVER_LINGER));
    }

    /// Waits until it has to be started again for its store's sake: see [`Shards::until_stranded`].
    pub async fn until_stranded(&self) {
        self.shards().until_stranded().await;
    }

    /// The machine that it runs on.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    /// How many threads its runtime has.
    pub fn threads(&self) -> usize {
        self.0.threads
    }

    /// Its connection to the log.
    pub fn stream(&self) -> &Stream {
        &self.0.stream
    }

    /// The threads for work that is long and cannot pause.
    pub fn blocking_pool(&self) -> &Arc<BlockingPool> {
        &self.0.blocking
    }

    /// Its views.
    pub fn views(&self) -> &Views {
        &self.0.views
    }

    /// How it calls other nodes.
    pub fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    /// Every shard of the cluster.
    pub fn shards(&self) -> &Shards {
        &self.0.shards
    }

    /// What makes the rows of the system tables.
    pub fn system_tables(&self) -> &dyn SystemTables {
        &*self.0.system
    }

    /// Its transactions' locks on relations.
    pub fn lock_table(&self) -> &LockTable {
        &self.0.lock_table
    }

    /// What a statement holds while it asks the leader for all the locks.
    pub(crate) fn listing(&self) -> &tokio::sync::Mutex<()> {
        &self.0.listing
    }

    pub(crate) fn sequences(&self) -> &Sequences {
        &self.0.sequences
    }

    /// Its open sessions.
    pub fn sessions(&self) -> &Sessions {
        &self.0.sessions
    }

    /// The statements that its sessions have parsed lately.
    pub fn scripts(&self) -> &ScriptCache {
        &self.0.scripts
    }

    /// What its statements have cost.
    pub fn queries(&self) -> &crate::queries::Queries {
        &self.0.queries
    }

    pub(crate) fn claims(&self) -> &Claims {
        &self.0.claims
    }

    /// The positions whose snapshots are in use.
    pub fn pins(&self) -> &Pins {
        &self.0.pins
    }

    /// What it counts.
    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    /// The memory that running statements share.
    pub fn budget(&self) -> &Budget {
        &self.0.shares.statements.budget
    }

    /// How its memory is divided.
    pub fn shares(&self) -> &Shares {
        &self.0.shares
    }

    /// What the buffers of connections may take, beyond the least that each needs.
    pub fn buffer_budget(&self) -> &Budget {
        &self.0.shares.buffers
    }

    /// What connections may take, with their prepared statements.
    pub fn session_budget(&self) -> &Budget {
        &self.0.shares.sessions
    }

    /// The pool that its statements and its views draw on.
    pub fn memory(&self) -> &Memory {
        &self.0.shares.pool
    }

    /// The time for `now()`. It is the cluster's, however wrong this machine's clock is.
    pub fn now(&self) -> i64 {
        self.stream().now()
    }

    /// A random duration up to `limit`.
    pub fn jitter(&self, limit: Duration) -> Duration {
        limit * (self.host().random() % 1024) as u32 / 1024
    }

    /// A position from which the latest catalog is in force: the earliest that is known.
    pub fn catalog_since(&self) -> Position {
        let mut seen = self.0.catalog_seen.lock();
        let head = self.stream().head();
        let catalog = (head.state.catalog.version(), head.state.catalog.is_unverified());
        if catalog != seen.0 {
            *seen = (catalog, head.position);
        }
        seen.1
    }

    /// The latest step, once that is at or after `position`.
    pub async fn reach(&self, position: Position) -> Result<Arc<Step>> {
        let reached = timeout(STREAM_PATIENCE, self.stream().wait_for(position)).await;
        reached.map_err(|_| unavailable("this worker is behind the log"))
    }

    /// Gives the stream a chance to bring `position`, for a caller that can do without.
    pub async fn catch_up(&self, position: Position) {
        let _ = timeout(PROOF_PATIENCE, self.stream().wait_for(position)).await;
    }

    /// The step at exactly `position`, unless it has been forgotten.
    pub async fn step_at(&self, position: Position) -> Result<Option<Arc<Step>>> {
        self.reach(position).await?;
        Ok(self.stream().at(position))
    }

    /// A step that covers everything acknowledged or seen before the call.
    pub async fn latest(&self) -> Result<Arc<Step>> {
        self.reach(self.stream().latest().await?).await
    }

    /// A step that covers every schema change and `setval` that had returned before the call.
    pub async fn announced(&self) -> Result<Arc<Step>> {
        self.reach(self.stream().announced().await?).await
    }

    /// A position that is fresh enough for a read that was sent before the call.
    pub async fn await_proof(&self, max_staleness: Duration) -> Result<Position> {
        tokio::select! {
            biased;
            position = self.await_proof_from_log(max_staleness) => position,
            position = Box::pin(self.stream().required_without_log(max_staleness)) => Ok(position),
        }
    }

    async fn await_proof_from_log(&self, max_staleness: Duration) -> Result<Position> {
        if let Some((news, writes)) = self.stream().proved_apart(max_staleness) {
            self.reach(news).await?;
            if self.stream().may_rely_on(news) {
                return Ok(writes);
            }
        }
        let periodic = async {
            loop {
                match self.stream().required(max_staleness) {
                    Some(position) => return position,
                    None => self.stream().next_proof().await,
                }
            }
        };
        // A bound below the interval between proofs is met only by asking for one.
        let proof = async {
            tokio::select! {
                biased;
                position = periodic => position,
                Ok(position) = self.stream().latest() => position,
            }
        };
        let proof = timeout(PROOF_PATIENCE, proof).await;
        proof.map_err(|_| unavailable("this worker cannot prove that its data is fresh"))
    }

    /// Submits a transaction that took `run` to make, and adds its verdict to `contention`. After a conflict, the head
    /// is fit for running it again. `guard` can stop it while it waits for a rival's locks.
    pub async fn contend(
        &self,
        commit_request: CommitRequest,
        (run, retry): (Duration, Retry),
        contention: &mut Contention,
        guard: &Guard,
    ) -> Result<Position, Refusal> {
        let stop = guard.stop_for(&commit_request);
        let submit = |commit_request| self.submit_until(commit_request, stop);
        contention.contend(commit_request, (run, retry), (self.stream(), guard), submit).await
    }

    /// Takes a commit request to the log. It is in doubt after a loss of contact, unless it could have no effect.
    pub async fn submit(&self, commit_request: CommitRequest) -> Result<Position, Refusal> {
        self.submit_until(commit_request, std::future::pending()).await
    }

    /// Like [`submit`](Self::submit), but withdraws the commit request if `stop` comes first.
    pub async fn submit_until(
        &self,
        mut commit_request: CommitRequest,
        stop: impl Future<Output = Error>,
    ) -> Result<Position, Refusal> {
        if self.should_reread(&commit_request) {
            Box::pin(self.reread(&mut commit_request, &self.stream().head().outline())).await;
        }
        if commit_request.commands.is_empty() {
            commit_request.hints = self.views().hints_for(&commit_request.changes).await;
        }
        self.send(commit_request, stop).await
    }

    /// Asks the log whether the reads of `validation` hold at the committed `step`, and have held ever since.
    pub(crate) async fn validate_at(
        &self,
        mut validation: CommitRequest,
        step: &Step,
    ) -> Result<Position, Refusal> {
        // That a row is as it was at the head does not show that it was so at `step`.
        if self.should_reread(&validation) {
            Box::pin(self.reread(&mut validation, step)).await;
        }
        self.send(validation, std::future::pending()).await
    }

    async fn send(
        &self,
        commit_request: CommitRequest,
        stop: impl Future<Output = Error>,
    ) -> Result<Position, Refusal> {
        let changes_nothing = commit_request.only_validates();
        match self.stream().submit_until(commit_request, stop).await {
            Err(Refusal::Unknown) if changes_nothing => Err(Refusal::Unavailable),
            Err(conflict @ Refusal::Conflict { .. }) => {
                self.metrics().conflicts.inc();
                Err(conflict)
            }
            outcome => outcome,
        }
    }
}

fn unavailable(message: &str) -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, message)
        .with_hint("Retry, on another worker if possible.")
}

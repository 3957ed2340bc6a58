//! A node that keeps the log.
//!
//! Nothing is acknowledged, or shown to a worker, before a majority of the voters have synced it. A write also waits until a worker [holds](holders) it.
//! A voter first [recovers](recovery), then runs Raft, and [leads](leadership) when elected.

mod admission;
mod backoff;
pub(crate) mod contents;
mod copying;
mod draws;
mod expiries;
mod farewell;
mod fitness;
mod followers;
pub(crate) mod forgetting;
mod headroom;
mod holders;
mod idling;
pub(crate) mod intake;
mod leadership;
pub(crate) mod ledger;
mod loans;
mod lock_polls;
mod next_entry;
mod peers;
mod raise;
mod receipt;
pub(crate) mod record;
mod recovering;
pub(crate) mod recovery;
pub(crate) mod resignation;
mod restore;
mod sequencer;
mod slowness;
pub(crate) mod stakes;
pub(crate) mod standing;
mod storage;
#[cfg(test)]
mod tests;
pub(crate) mod types;
mod verdicts;
pub(crate) mod watermark;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::{io, time::Duration};

use farewell::Tokens;
use followers::Followers;
use intake::Intake;
use leadership::Leadership;
use ledger::Ledger;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use peers::Peers;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
pub use receipt::ReceiptFile;
use receipt::Receipts;
use recovery::Recovery;
use storage::Storage;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use types::{Checkpoint, LeaderId, Raft, Runtime};
use weir_cluster::{Roster, Stamp, Term};
use weir_net::{Address, Endpoint, Host, Request};
use weir_types::Position;

use crate::draws::Draw;
use crate::fan_out::FanOut;
use crate::protocol::{
    AskTerm, CallLocks, Confirm, Confirmed, Fetch, Fetched, HOLD, KEEP_TIMEOUT, Keep, ReadIndex,
    SUBMIT_TIMEOUT, Submit, Verdict,
};
use crate::{FolderMark, LogDisk};

/// Workers are sent to a leader only if it was heard from this lately, about two heartbeats.
const LEADER_ALIVE: Duration = Duration::from_millis(120);
const LEADER_POLL: Duration = Duration::from_millis(10);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);
const RECEIPT_INTERVAL: Duration = Duration::from_millis(50);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);

/// The history of the conflict check gets one part in this many of the node's memory.
const HISTORY_DIVISOR: u64 = 5;
/// And this part is for commit requests that wait for their verdicts, and as much for entries that wait for the disk.
const INTAKE_DIVISOR: u64 = 8;
/// And this part for large requests that are still arriving.
const ARRIVING_DIVISOR: u64 = 8;
/// And this part for large entries that are on their way to others.
const SENDING_DIVISOR: u64 = 8;

/// A running voter. It runs until its runtime ends, and panics if its disk fails.
#[derive(Clone)]
pub struct Voter(Arc<Shared>);

struct Shared {
    host: Host,
    endpoint: Endpoint,
    /// The voters that it was started with.
    listed: Arc<Roster>,
    storage: Storage,
    mark: FolderMark,
    receipts: Arc<Receipts>,
    /// The largest commit request that it can hold.
    capacity_bytes: u64,
    /// For the commit requests that it passes on to the leader.
    relayed: Intake,
    /// Whoever locks the log's contents too locks this first.
    recovery: Mutex<Recovery>,
    /// Whether it has committed entries that the log has gone on without.
    diverged: AtomicBool,
    founding: Mutex<()>,
    /// Those of the voters whose witness it is.
    tokens: Mutex<Tokens>,
    phase: watch::Sender<Phase>,
    /// Set when recovery ends.
    member: OnceLock<Member>,
    leadership: Mutex<Option<Arc<Leadership>>>,
    leader_heard: Mutex<Option<(u64, Instant)>>,
    /// When it last tried to pass a worker's request on to the leader, if that failed.
    relay_failed: Mutex<Option<Instant>>,
    fan_out: FanOut,
}

/// How far a voter has come with its [farewell].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Running,
    Leaving,
    Left,
}

/// The parts of a voter that has caught up.
#[derive(Clone)]
struct Member {
    seat: u64,
    raft: Raft,
    storage: Storage,
    ledger: Ledger,
    followers: Arc<Followers>,
    metrics: Metrics,
}

#[derive(Clone)]
struct Metrics {
    position: Gauge,
    held: Gauge,
    truncated: Gauge,
    term: Gauge,
    leading: Gauge,
    slowing_writers: Gauge,
    closed: Family<[(&'static str, String); 2], Counter<f64>>,
    entries: Counter,
    commit_requests: Counter,
    conflicts: Counter,
}

impl Metrics {
    fn register(host: &Host) -> Self {
        Self {
            position: host.metric("log_position", "The last position known to be committed"),
            held: host.metric(
                "log_held_position",
                "The last position that a worker has synced, once writes wait for that",
            ),
            truncated: host.metric("log_truncated_position", "The last position dropped"),
            term: host.metric("log_term", "The Raft term, counted within the epoch"),
            leading: host.metric("log_leading", "1 while this voter leads"),
            slowing_writers: host.metric("log_slowing_writers", "1 while writes wait for workers"),
            closed: host.metric(
                "log_closed_seconds",
                "How long all writes, or only bulk ones, had to wait, by the worker that set the pace",
            ),
            entries: host.metric("log_entries", "Entries proposed by this voter"),
            commit_requests: host
                .metric("log_submissions", "Commit requests checked by this voter"),
            conflicts: host.metric("log_conflicts", "Commit requests refused for a conflict"),
        }
    }
}

impl Voter {
    /// Starts the voter at `endpoint`'s address, which must be among `voters`, to live within
    /// `memory_bytes`. It returns once the disk is read, without waiting for any peer. Once it has a
    /// log, that says who the voters are.
    pub async fn start(
        host: Host,
        endpoint: Endpoint,
        disk: Box<dyn LogDisk>,
        receipt: ReceiptFile,
        voters: Vec<Address>,
        memory_bytes: u64,
    ) -> io::Result<Self> {
        let me = endpoint.address();
        if !voters.contains(me) {
            let message = format!("{me} is not a voter");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        endpoint.gather_replies();
        endpoint.limit_arriving(memory_bytes / ARRIVING_DIVISOR);
        let mark = disk.mark();
        let storage = Storage::open(disk).await?;
        if Receipts::show_a_loss(&receipt, me, &storage.contents()) {
            mark.void(&host).await?;
        }
        let receipts = Arc::new(Receipts::open(host.clone(), receipt, me, &storage.contents()));
        storage.report_to(receipts.clone());
        storage.limit_sending(memory_bytes / SENDING_DIVISOR);
        storage.contents().base.as_ref().inspect(|base| endpoint.join_cluster(base.cluster));
        let recovery = Recovery::new(Instant::now(), storage.contents().base.is_none()).into();
        let shared = Arc::new(Shared {
            fan_out: FanOut::new(&host),
            host,
            endpoint,
            listed: Arc::new(Roster::founding(&voters)),
            storage,
            mark,
            receipts,
            capacity_bytes: crate::size::capacity_of(memory_bytes),
            relayed: Intake::new((memory_bytes / INTAKE_DIVISOR) as usize),
            recovery,
            diverged: AtomicBool::new(false),
            founding: Mutex::new(()),
            tokens: Mutex::default(),
            phase: watch::Sender::new(Phase::Running),
            member: OnceLock::new(),
            leadership: Mutex::default(),
            leader_heard: Mutex::default(),
            relay_failed: Mutex::default(),
        });
        shared.serve_recovery();
        shared.serve_farewells();
        shared.serve_resignations();
        shared.serve_stakes();
        shared.serve_forgetting();
        shared.mark.serve(&shared.endpoint);
        shared.serve_raft();
        shared.serve_timings();
        shared.serve_workers();
        shared.serve_standing();
        tokio::spawn(Runtime::scope(shared.host.random(), shared.clone().run(memory_bytes)));
        Ok(Self(shared))
    }

    /// Whether it neither votes nor counts yet.
    pub fn is_recovering(&self) -> bool {
        self.0.member().is_none()
    }

    /// Whether this voter has caught up, and either leads a majority or follows a live leader.
    pub fn is_ready(&self) -> bool {
        let heard =
            self.0.leader_heard.lock().is_some_and(|(_, at)| at.elapsed() < HAND_OVER_TIMEOUT);
        heard || self.0.leadership().is_some_and(|leadership| leadership.status().is_some())
    }

    /// Prepares to stop: if this voter leads, it passes that on, so that writes pause for moments
    /// instead of an election timeout. It will not stand again. One of three then takes no more part at all,
    /// so that it can start again with only one of the others.
    pub async fn hand_over(&self) {
        self.pass_on_the_lead().await;
        if self.0.can_say_farewell() {
            self.0.phase.send_modify(|phase| *phase = Phase::Leaving.max(*phase));
            self.0.until_phase(Phase::Left).await;
        }
    }

    async fn pass_on_the_lead(&self) {
        let Some(member @ Member { raft, .. }) = self.0.member.get() else { return };
        raft.runtime_config().elect(false);
        let Some(heir) = member.furthest_follower() else { return };
        let began = Instant::now();
        if raft.trigger().transfer_leader(heir).await.is_ok() {
            let succeeded = || self.0.leader_heard.lock().is_some_and(|(_, at)| at >= began);
            while !succeeded() && began.elapsed() < HAND_OVER_TIMEOUT {
                sleep(LEADER_POLL).await;
            }
        }
    }
}

impl Shared {
    async fn run(self: Arc<Self>, memory_bytes: u64) {
        let metrics = Metrics::register(&self.host);
        let seat = self.recover().await;
        self.mark.renew(&self.host, self.mark.provenance().joins).await;
        let storage = self.storage.clone();
        let ledger =
            Ledger::new(self.host.clone(), storage.clone(), memory_bytes / HISTORY_DIVISOR);
        let followers = Arc::new(Followers::new(storage.clone(), ledger.clone()));
        let peers = Peers::new(self.endpoint.clone(), storage.clone(), followers.clone());
        let raft = Raft::new(seat, types::config(), peers, storage.clone(), ledger.clone()).await;
        let raft = raft.unwrap_or_else(|error| panic!("the log cannot start: {error}"));
        tracing::info!("this voter has caught up");
        let member =
            self.member.get_or_init(|| Member { seat, raft, storage, ledger, followers, metrics });
        let intake_bytes = (memory_bytes / INTAKE_DIVISOR) as usize;
        tokio::select! {
            biased;
            () = self.until_phase(Phase::Leaving) => {}
            () = self.lead_when_elected(member, intake_bytes) => {}
            () = member.keep_house() => {}
            () = self.renew_mark(member) => {}
            () = self.renew_receipt() => {}
        }
        *self.leadership.lock() = None;
        member.metrics.leading.set(0);
        self.say_farewell(member).await;
        self.phase.send_replace(Phase::Left);
    }

    async fn renew_mark(&self, member: &Member) {
        loop {
            sleep(crate::folder_mark::RENEWAL_INTERVAL).await;
            let joins = member.ledger.applied().state.placement.joins();
            self.mark.renew(&self.host, joins).await;
        }
    }

    async fn renew_receipt(&self) {
        loop {
            self.receipts.renew();
            sleep(RECEIPT_INTERVAL).await;
        }
    }

    async fn until_phase(&self, wanted: Phase) {
        let _ = self.phase.subscribe().wait_for(|phase| *phase >= wanted).await;
    }

    async fn lead_when_elected(&self, member: &Member, intake_bytes: usize) {
        loop {
            let id = member.until_leading(|leading| leading.is_some()).await.expect("it leads");
            tracing::info!("leading the log in term {}", id.term);
            let (leadership, queues) =
                Leadership::new(id, self.host.clone(), member.clone(), intake_bytes);
            let leadership = Arc::new(leadership);
            leadership.observe_voter(self.endpoint.address().clone(), self.capacity_bytes);
            *self.leadership.lock() = Some(leadership.clone());
            member.metrics.leading.set(1);
            tokio::select! {
                biased;
                _ = member.until_leading(|leading| leading != Some(id)) => {}
                () = leadership.raise_format(&self.endpoint) => {}
                () = leadership.keep_holders(&self.endpoint) => {}
                () = self.watch_fitness(&leadership) => {}
                () = leadership.run(queues, &self.endpoint, || self.voters()) => {}
            }
            tracing::info!("no longer leading the log");
            *self.leadership.lock() = None;
            member.metrics.leading.set(0);
        }
    }

    /// Its parts, while it takes part.
    fn member(&self) -> Option<&Member> {
        self.member.get().filter(|_| !self.has_diverged())
    }

    /// The latest term that it has voted in or followed, while it takes part. That shows here before it is acted on.
    fn term(&self) -> Option<Term> {
        self.member().filter(|_| *self.phase.borrow() == Phase::Running)?;
        Some(types::term(self.storage.contents().vote?.leader_id))
    }

    fn has_diverged(&self) -> bool {
        self.diverged.load(Ordering::Relaxed)
    }

    /// The voters by its own log, or else as it was started.
    fn voters(&self) -> Arc<Roster> {
        self.storage.contents().voters().unwrap_or(&self.listed).clone()
    }

    fn leadership(&self) -> Option<Arc<Leadership>> {
        self.leadership.lock().clone()
    }

    fn serve<R: Request, F>(
        self: &Arc<Self>,
        handle: impl Fn(Arc<Self>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let shared = self.clone();
        self.endpoint.serve(move |request| handle(shared.clone(), request));
    }

    fn serve_workers(self: &Arc<Self>) {
        let voter = self.clone();
        self.endpoint.serve_in_parts(move |request: Fetch, parts| {
            let voter = voter.clone();
            async move {
                let next = |after, deadline| voter.entries_after(after, deadline);
                request.answer(parts, next).await
            }
        });
        self.serve(|voter, request: Submit| async move {
            match timeout(HOLD, voter.find_leader()).await {
                Ok(Ok(leadership)) => leadership.submit(request).await,
                Ok(Err(leader)) => voter.relay(&leader, request).await.unwrap_or_default(),
                Err(_) => Vec::new(),
            }
        });
        self.serve(|voter, request: Draw| async move {
            match timeout(HOLD, voter.find_leader()).await {
                Ok(Ok(leadership)) => leadership.draw(request).await,
                Ok(Err(leader)) => {
                    voter.endpoint.call(&leader, request, 4 * HOLD).await.unwrap_or_default()
                }
                Err(_) => Vec::new(),
            }
        });
        self.serve(|voter, request: CallLocks| async move {
            match timeout(HOLD, voter.find_leader()).await.ok()? {
                Ok(leadership) => {
                    let reply = leadership.call_locks(request).await?;
                    Some((voter.endpoint.address().clone(), reply))
                }
                Err(leader) => {
                    let patience = request.timeout();
                    voter.call_leader(&leader, request, patience).await?
                }
            }
        });
        self.serve(|voter, request: Keep| async move {
            let holder = request.holder.clone();
            // The voter may be at the location that a worker once had.
            (holder.as_str() != voter.endpoint.address().as_str()).then_some(())?;
            voter.endpoint.call(&holder, request, KEEP_TIMEOUT).await.ok()?
        });
        self.serve(|voter, AskTerm| async move { voter.term() });
        self.serve(|voter, request: ReadIndex| async move {
            voter.leadership().filter(|_| voter.term() == Some(request.term))?.read_index(request)
        });
        self.serve(|voter, request: Confirm| async move {
            match timeout(HOLD, voter.find_leader()).await {
                Ok(Ok(leadership)) => leadership.confirm(request, &voter.fan_out).await,
                // The extra hop goes uncounted, which only makes the proof look older.
                Ok(Err(leader)) if request.unreachable.contains(&leader) => {
                    let reply = voter.endpoint.call(&leader, request, HOLD).await;
                    *voter.relay_failed.lock() = reply.is_err().then(Instant::now);
                    reply.unwrap_or(Confirmed::Pending)
                }
                Ok(Err(leader)) => Confirmed::Redirect(leader),
                Err(_) => Confirmed::Pending,
            }
        });
    }

    async fn entries_after(&self, after: Stamp, deadline: Instant) -> (Fetched, Stamp) {
        match self.member() {
            Some(member) => member.ledger.fetch(after, deadline).await,
            None => (Fetched::Entries { after, entries: Vec::new(), head: Position(0) }, after),
        }
    }

    async fn relay(&self, leader: &Address, request: Submit) -> Option<Vec<Option<Verdict>>> {
        let _stay = self.relayed.admit_relayed(&request)?;
        self.call_leader(leader, request, SUBMIT_TIMEOUT).await
    }

    /// Passes a request on, giving up as soon as another voter leads.
    async fn call_leader<R: Request>(
        &self,
        leader: &Address,
        request: R,
        patience: Duration,
    ) -> Option<R::Reply> {
        let replaced = async {
            while self.find_leader().await.err().as_ref() == Some(leader) {
                sleep(LEADER_POLL).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.endpoint.call(leader, request, patience) => reply.ok(),
            () = replaced => None,
        }
    }

    /// Waits until this voter leads, or knows another that does.
    async fn find_leader(&self) -> Result<Arc<Leadership>, Address> {
        loop {
            if let Some(leadership) = self.leadership() {
                return Ok(leadership);
            }
            if let Some(leader) = self.live_leader() {
                return Err(leader);
            }
            sleep(LEADER_POLL).await;
        }
    }

    /// The other voter that leads, if it has just been heard from.
    fn live_leader(&self) -> Option<Address> {
        let heard = self.leader_heard.lock().filter(|(_, at)| at.elapsed() < LEADER_ALIVE);
        heard.map(|(leader, _)| self.voters().seats()[leader as usize].clone())
    }
}

impl Member {
    /// Waits until `wanted` holds of the term that this voter leads in, if any.
    async fn until_leading(&self, wanted: impl Fn(Option<LeaderId>) -> bool) -> Option<LeaderId> {
        let mut server = self.raft.server_metrics();
        loop {
            let leading = {
                let server = server.borrow_watched();
                server.state.is_leader().then_some(server.vote.leader_id)
            };
            if wanted(leading) {
                return leading;
            }
            if server.changed().await.is_err() {
                // Housekeeping says why.
                std::future::pending::<()>().await;
            }
        }
    }

    /// Truncates the log when it can, and stops the node if Raft has stopped.
    async fn keep_house(&self) {
        loop {
            sleep(HOUSEKEEPING_INTERVAL).await;
            let mut alive = self.raft.with_raft_state(|_| ()).await;
            if alive.is_ok() && self.ledger.next_base().is_some() {
                alive = self.raft.trigger().snapshot().await;
            }
            alive.unwrap_or_else(|error| panic!("the log has stopped: {error}"));
            let Checkpoint { id: applied, state, .. } = self.ledger.applied();
            if state.requires_copies {
                self.metrics.held.set(self.ledger.gate().held().0 as i64);
            }
            self.metrics.position.set(applied.index as i64);
            self.metrics.truncated.set(self.ledger.truncated().0 as i64);
            self.metrics.term.set(types::term(applied.leader_id).elections() as i64);
        }
    }
}

//! A worker's connection to the log.
//!
//! Every worker sees the same entries at the same positions, and only committed ones. It also
//! serves the workers below it in the tree, exactly as a voter serves those at the top.

mod copying;
mod detour;
mod downlink;
mod draws;
mod holding;
mod load_guard;
mod lock_calls;
mod lock_lease;
mod parting;
mod probes;
mod quorum;
mod roll_call;
mod route;
mod submit;
mod uplink;
mod vacating;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::{collections::BTreeMap, time::Duration};

use load_guard::LoadGuard;
pub use load_guard::LoadTest;
pub use lock_lease::{LockLease, OnLoss};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use route::Route;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_cluster::{
    ClusterState, CommitRequestId, Connectivity, Placement, Progress, Report, Room, Stamp,
};
use weir_net::{Address, Endpoint, Host};
use weir_types::{Position, Result};
use window::Window;
pub use window::{Follower, Gap, Step};

use crate::LogCopy;
use crate::clock::MAX_LEAD_MICROS;
use crate::fan_out::FanOut;
use crate::folder_mark::Commit;
use crate::freshness::{Proofs, SPREAD};
use crate::pace::Meter;
use crate::protocol::{
    Beat, Confirm, Confirmed, Fetch, Fetched, Lanes, Parting, Refusal, Submit, Ticket,
};
use crate::size::capacity_of;
use crate::voter::intake::Intake;

const QUEUED_COMMIT_REQUESTS: usize = 4096;
/// One part in this many of the memory is for the large commit requests of the workers below, and as much for large
/// requests that are still arriving.
const RELAYING_DIVISOR: u64 = 16;

/// While there is a proof this recent, there is a leader to send to.
const IN_TOUCH: Duration = Duration::from_secs(1);

/// How long to wait for a leader before giving up, when that is known to have no effect.
const PATIENCE: Duration = Duration::from_secs(5);

/// How long to wait for a leader before calling an outcome unknown.
const PATIENCE_IN_DOUBT: Duration = COPY_LIFETIME.saturating_add(EXPIRY_MARGIN);
/// How long after the newest proof a copy of a commit request expires, on top of the time that an earlier copy took.
const COPY_LIFETIME: Duration = Duration::from_secs(5);
/// An outcome is called unknown only this long after every copy has expired, since the cluster's clock may lose as much.
const EXPIRY_MARGIN: Duration = Duration::from_micros(MAX_LEAD_MICROS as u64);

/// The pause before a deferred commit request is sent again, which doubles each time.
const MIN_DEFERRAL: Duration = Duration::from_millis(2);
const MAX_DEFERRAL: Duration = Duration::from_millis(50);
const SPREAD_POLL: Duration = Duration::from_millis(3);
const ROLL_CALL_RETRY: Duration = Duration::from_millis(50);

/// About what a row adds to a commit request, to tell beforehand whether encoding it will take long.
const TYPICAL_ROW_BYTES: usize = 128;

/// How a worker joins the log.
#[derive(Clone, Debug)]
pub struct StreamConfig {
    /// Where the voters are.
    pub voters: Vec<Address>,
    /// The worker's zone.
    pub zone: String,
    /// The memory for recent entries. One large entry can exceed it.
    pub window_bytes: usize,
    /// All the memory that the worker has to work with. The smallest node's bounds every commit request.
    pub memory_bytes: u64,
    /// Its copy of the log, for when it is to keep one. Only tests do without.
    pub log_copy: Option<LogCopy>,
}

/// A worker's connection to the log. Clones share everything.
#[derive(Clone)]
pub struct Stream(Arc<Shared>);

struct Shared {
    host: Host,
    endpoint: Endpoint,
    window: Arc<Window>,
    copying: Option<Arc<copying::Copying>>,
    /// Set when the worker is about to stop. The head then moves no more.
    is_halted: AtomicBool,
    has_follower: AtomicBool,
    load_guard: LoadGuard,
    /// Set before the head says that this worker is down, and cleared after it says otherwise.
    is_marked_down: AtomicBool,
    moving_head: Mutex<()>,
    proofs: Proofs,
    /// The roll calls that this worker has made for others.
    rolls: Proofs,
    callers: Mutex<roll_call::Callers>,
    /// The latest that [`Stream::now`] has given.
    latest_time: AtomicI64,
    /// The position of its first proof. A head that has reached this covers all that its earlier lives knew.
    first_proof: Mutex<Option<Position>>,
    /// The latest commit that the leader has confirmed to this worker.
    last_verdict: Mutex<Commit>,
    /// Set for good once it is known to have entries that the log has lost.
    parting: watch::Sender<Option<Parting>>,
    route: Mutex<Route>,
    parent: watch::Sender<Option<Address>>,
    detours: detour::Detours,
    complaints: Mutex<BTreeMap<Address, String>>,
    news: Mutex<News>,
    commit_requests: Lanes<mpsc::Sender<Ticket>>,
    draws: mpsc::Sender<draws::Wish>,
    locks: LockLease,
    origin: u64,
    sequence: AtomicU64,
    position: Gauge,
    received_bytes: Counter,
    parent_changes: Counter,
    urgent_proofs: Counter,
}

/// The reports that the next request will carry up.
struct News {
    own: Report,
    /// The greatest position of all, on a worker that keeps no views.
    views_applied: Position,
    meter: Meter,
    last_sent: Option<Instant>,
    from_below: BTreeMap<Address, Beat>,
}

impl Stream {
    /// Follows the log from its beginning, or after a position, given with its time and its state.
    ///
    /// The stream stops a window's length from there until its [`follower`](Self::follower) is
    /// taken, and either used or dropped.
    pub fn start(
        host: Host,
        endpoint: Endpoint,
        config: StreamConfig,
        from: Option<(Position, i64, ClusterState)>,
    ) -> Self {
        let (position, time, state) = from.unwrap_or_default();
        let (address, incarnation) = (endpoint.address().clone(), host.wall_clock_micros());
        let (commit_requests, queued) = Lanes::queues(QUEUED_COMMIT_REQUESTS);
        let (draws, wishes) = mpsc::channel(draws::QUEUED_DRAWS);
        let route = Mutex::new(Route::new(address.clone(), config.voters));
        let (zone, progress) = (config.zone, Progress::default());
        let own = Report {
            address,
            zone,
            incarnation,
            stopping: false,
            drained: false,
            room: Room::UNLIMITED,
            disk_stalled: false,
            failing_reader: None,
            warming: false,
            has_sessions: false,
            stores_set_aside: 0,
            log_copied: None,
            vacated: None,
            capacity_bytes: capacity_of(config.memory_bytes),
            connectivity: Connectivity::Good,
            progress,
        };
        let meter = Meter::new(host.busy_time());
        let shared = Arc::new(Shared {
            window: Arc::new(Window::new(position, time, Arc::new(state), config.window_bytes)),
            copying: config.log_copy.map(copying::Copying::new),
            is_halted: AtomicBool::new(false),
            has_follower: AtomicBool::new(false),
            load_guard: LoadGuard::default(),
            is_marked_down: AtomicBool::new(false),
            moving_head: Mutex::default(),
            proofs: Proofs::new(host.clone()),
            rolls: Proofs::new(host.clone()),
            callers: Mutex::default(),
            latest_time: AtomicI64::new(i64::MIN),
            first_proof: Mutex::default(),
            last_verdict: Mutex::default(),
            parting: watch::Sender::new(None),
            route,
            parent: watch::Sender::new(None),
            detours: detour::Detours::new(&host),
            complaints: Mutex::default(),
            news: Mutex::new(News {
                own,
                views_applied: Position(u64::MAX),
                meter,
                last_sent: None,
                from_below: BTreeMap::new(),
            }),
            commit_requests,
            draws,
            locks: LockLease::default(),
            origin: host.random(),
            sequence: AtomicU64::new(0),
            position: host.metric("stream_position", "The last position received"),
            received_bytes: host.metric("stream_bytes", "Bytes of entries received"),
            parent_changes: host.metric("stream_parent_changes", "Moves to another source"),
            urgent_proofs: host
                .metric("stream_urgent_proofs", "Proofs of freshness that somebody waited for"),
            host,
            endpoint,
        });
        shared.note_head();
        shared.serve_children(config.memory_bytes / RELAYING_DIVISOR);
        shared.serve_roll_calls();
        shared.serve_probes();
        shared.serve_head();
        shared.serve_draws();
        shared.serve_holding();
        shared.start_copying();
        tokio::spawn(shared.clone().forward_draws(wishes));
        shared.start_lock_calls();
        shared.start_following();
        tokio::spawn(shared.clone().forward_commit_requests(queued.small));
        tokio::spawn(shared.clone().forward_commit_requests(queued.bulk));
        Self(shared)
    }

    /// The last step received.
    pub fn head(&self) -> Arc<Step> {
        self.0.window.head()
    }

    /// The step at `position`, if it has been received and is still held. It is sure to have its changes only
    /// if the step before it is still held afterwards.
    pub fn at(&self, position: Position) -> Option<Arc<Step>> {
        self.0.window.at(position)
    }

    /// Waits until `position` has been received, and gives the head.
    pub async fn wait_for(&self, position: Position) -> Arc<Step> {
        self.0.window.wait_for(position).await
    }

    /// Notes that a peer has `position`, and waits for this worker to have it too. A source that is slow with it is [left](detour).
    #[inline]
    pub fn note_asked_about(&self, position: Position) {
        if position.0 as i64 > self.0.position.get() {
            self.0.detours.asked_about.send_replace(position);
        }
    }

    /// The steps that follow `position`, at least one. Safe to cancel.
    pub async fn after(&self, position: Position) -> Result<Vec<Arc<Step>>, Gap> {
        self.0.window.after(position).await
    }

    /// The reader that misses nothing after the position that the stream was started from.
    ///
    /// # Panics
    /// If it has been taken already.
    pub fn follower(&self) -> Follower {
        assert!(!self.0.has_follower.swap(true, Ordering::Relaxed), "a stream has one follower");
        Follower(self.0.window.clone())
    }

    /// Has the stream take no load from a peer, while there is no leader, unless it passes `test`.
    ///
    /// # Panics
    /// If it has a test already.
    pub fn guard_loads(&self, test: LoadTest) {
        self.0.load_guard.set(test);
    }

    /// An answer true at or after this position reflects every write acknowledged more than
    /// `max_staleness` ago. `None` means that no position is known to.
    pub fn required(&self, max_staleness: Duration) -> Option<Position> {
        let (news, writes) = self.proved_apart(max_staleness)?;
        self.may_rely_on(news).then_some(writes)
    }

    /// The positions that the head must have reached, and that answers must be true at or after, for
    /// this bound. A raised bound allows older answers, but no older schema.
    pub fn proved_apart(&self, max_staleness: Duration) -> Option<(Position, Position)> {
        let news = self.proved(max_staleness.min(SPREAD))?;
        Some((news, if max_staleness > SPREAD { self.proved(max_staleness)? } else { news }))
    }

    /// Whether the head has all the news that a position [`proved`](Self::proved) within a second stands for.
    ///
    /// No one waits for news to reach a worker that is [marked down](Self::everywhere). So such a
    /// worker must ask for the [`latest`](Self::latest) every time. And one whose entries have yet to
    /// reach its proof cannot tell that it is not such a worker.
    pub fn may_rely_on(&self, proved: Position) -> bool {
        self.head().position >= proved && !self.0.is_marked_down.load(Ordering::SeqCst)
    }

    /// Like [`required`](Self::required), for a bound that outlasts the loss of the log. It waits, without
    /// limit, until that is lost and a [roll call](roll_call) shows that the head has missed no news.
    pub async fn required_without_log(&self, max_staleness: Duration) -> Position {
        if max_staleness <= SPREAD {
            return std::future::pending().await;
        }
        loop {
            if self.proved(SPREAD).is_none()
                && let Some(writes) = self.proved(max_staleness)
                && let Some(news) = self.0.call_roll().await
            {
                self.wait_for(news).await;
                return writes;
            }
            sleep(ROLL_CALL_RETRY).await;
        }
    }

    /// Like [`required`](Self::required) for all writes, but perhaps not for changes of schema. That
    /// is enough to tell whether this worker has caught up.
    pub fn proved(&self, max_staleness: Duration) -> Option<Position> {
        Some(self.0.proofs.required(max_staleness)?.position)
    }

    /// A position that had been committed about `age` ago, if that is no more than some seconds.
    pub fn committed_before(&self, age: Duration) -> Position {
        self.0.proofs.committed_before(age)
    }

    /// An answer that goes by this time, or a later one, goes by one that is at most `max_staleness` old.
    pub fn required_time(&self, max_staleness: Duration) -> Option<i64> {
        Some(self.0.proofs.required(max_staleness)?.time)
    }

    /// The [cluster's time](crate::clock), in microseconds since 1970. It is not before that of the head, and
    /// it never goes back, unless the cluster's clock has been set back. It goes on when the log stands still.
    pub fn now(&self) -> i64 {
        let Shared { host, proofs, latest_time, .. } = &*self.0;
        let (head, proof, own) = (self.head(), proofs.newest(), host.wall_clock_micros());
        let Some(proof) = proof else { return own };
        let mut now = proof.clock().estimate(own, host.uptime());
        if head.position > proof.position {
            now = now.max(head.entry.time);
        }
        let latest = latest_time.fetch_max(now, Ordering::Relaxed).max(now);
        if latest - now <= MAX_LEAD_MICROS {
            return latest;
        }
        latest_time.store(now, Ordering::Relaxed);
        now
    }

    /// The first position, of those that are held from `start` on, whose step passes `test`, if the head does.
    /// The steps that pass should be the last few.
    pub fn first_where(&self, start: Position, test: impl Fn(&Step) -> bool) -> Option<Position> {
        self.0.window.first_where(start, test)
    }

    /// Waits for the next proof of freshness, after which [`required`](Self::required) may differ.
    pub async fn next_proof(&self) {
        self.0.proofs.next().await;
    }

    /// A position that covers everything acknowledged or seen, anywhere, before this call.
    pub async fn latest(&self) -> Result<Position> {
        let settled = async {
            let mut proof = self.0.proofs.begun_later(true).await;
            while proof.is_overdue {
                proof = self.0.proofs.begun_later(false).await;
            }
            proof.position
        };
        Ok(timeout(PATIENCE, settled).await.map_err(|_| Refusal::Unavailable)?)
    }

    /// Whether a stream that was started at the earlier `position` could now be given all the entries after it.
    pub async fn could_start_from(&self, position: Position) -> bool {
        self.0.proofs.any_within(IN_TOUCH) && self.0.voters_have_all_after(position).await
    }

    /// The changes of some entries after a past `position`, at least one, unless the log has let go of those.
    pub async fn changes_after(&self, position: Position) -> Option<Vec<weir_plan::Changes>> {
        self.0.parts_after(position, |entry| entry.changes.clone()).await
    }

    /// The same, each with its successions.
    pub async fn successions_after(
        &self,
        position: Position,
    ) -> Option<Vec<(weir_plan::Changes, Vec<weir_plan::Succession>)>> {
        self.0.parts_after(position, |it| (it.changes.clone(), it.successions.clone())).await
    }

    /// Waits until every worker has received the committed `position`, or could no longer serve a
    /// read without it. That takes a second at most. A worker that has been marked down for that long
    /// is not waited for: it either knows so, or has no proof that is fresh.
    ///
    /// It also waits to be sure that [roll calls](roll_call) will find that position, and fails if it cannot be.
    /// No client may then be told that the change is complete.
    pub async fn everywhere(&self, position: Position) -> Result<()> {
        self.until_spread(position).await;
        let complete = timeout(PATIENCE_IN_DOUBT, self.0.until_complete(position)).await;
        complete.map_err(|_| Refusal::Unknown.into())
    }

    /// The first half of that, which says nothing of roll calls.
    pub async fn until_spread(&self, position: Position) {
        let spread = async {
            while self.0.proofs.begun_later(true).await.everywhere < position {
                sleep(SPREAD_POLL).await;
                // A request with a report has the leader look at all the reports again.
                self.0.news.lock().last_sent = None;
            }
        };
        let _ = timeout(SPREAD, spread).await;
    }

    /// Ends once this worker has been unable to make news for as long as [`everywhere`](Self::everywhere) would.
    pub async fn until_left_out(&self) {
        let is_able = || self.0.until_it_may_make_news(self.head().position);
        while timeout(PATIENCE_IN_DOUBT, is_able()).await.is_ok() {
            sleep(SPREAD).await;
        }
    }

    /// A position that covers all that has been [`everywhere`](Self::everywhere) by now. It seldom waits.
    pub async fn announced(&self) -> Result<Position> {
        match self.required(SPREAD) {
            Some(position) => Ok(position),
            None => self.latest().await,
        }
    }

    /// Whether the head is known to cover all that has been [`announced`](Self::announced).
    pub fn has_all_news(&self) -> bool {
        self.required(SPREAD).is_some()
    }

    /// Sets what this worker tells the leader about its store, from now on.
    pub fn report(&self, progress: Progress) {
        self.0.news.lock().own.progress = progress;
    }

    /// Sets how far this worker's views have come. Their reads wait for that, so writers must not outrun it.
    pub fn report_views(&self, applied: Position) {
        self.0.news.lock().views_applied = applied;
    }

    /// What was last [reported](Self::report_views), or else the greatest position.
    pub fn views_applied(&self) -> Position {
        self.0.news.lock().views_applied
    }

    /// Sets what the leader is told of the room on this worker's disk.
    pub fn report_room(&self, room: Room) {
        self.0.news.lock().own.room = room;
    }

    /// Sets whether the leader is told that a flush of this worker's store does not end.
    pub fn report_disk_stalled(&self, is_stalled: bool) {
        self.0.news.lock().own.disk_stalled = is_stalled;
    }

    /// Likewise for a way of reading a view whose reads keep failing here.
    pub fn report_failing_reader(&self, reader: Option<weir_types::ReaderId>) {
        self.0.news.lock().own.failing_reader = reader;
    }

    /// Likewise for its copying another worker's cache, before which it would serve reads slowly.
    pub fn report_warming(&self, is_warming: bool) {
        self.0.news.lock().own.warming = is_warming;
    }

    /// Says whether any client is connected. That keeps a drained worker a member through a pause.
    pub fn report_sessions(&self, are_any: bool) {
        self.0.news.lock().own.has_sessions = are_any;
    }

    /// Says how many stores this worker has set aside, with entries that the log has lost.
    pub fn report_set_aside(&self, stores: u32) {
        self.0.news.lock().own.stores_set_aside = stores;
    }

    /// Whether it was last [reported](Self::report_warming) to be warming.
    pub fn is_warming(&self) -> bool {
        self.0.news.lock().own.warming
    }

    /// What was last [reported](Self::report_room) of the disk.
    pub fn reported_room(&self) -> Room {
        self.0.news.lock().own.room
    }

    /// Whether other workers are up, and for some seconds most have not answered this one.
    pub fn is_cut_off(&self) -> bool {
        self.0.news.lock().own.connectivity == Connectivity::CutOff
    }

    /// Whether the member with this worker's id is at another address, so that this process is none.
    pub fn is_kept_out(&self) -> bool {
        let (head, address) = (self.head(), self.0.endpoint.address());
        let placement = &head.state.placement;
        placement.worker_with_id(address.id()) != placement.worker_at(address)
    }

    /// Whether this worker has entries that the log has lost. If so, it serves nothing.
    pub fn parting(&self) -> Option<Parting> {
        *self.0.parting.borrow()
    }

    /// Waits until this worker has diverged from the log, and may start over. Gives its last position.
    pub async fn until_superseded(&self) -> Position {
        let mut parting = self.0.parting.subscribe();
        let parting = parting.wait_for(|parting| parting.is_some_and(|it| it.may_start_over)).await;
        parting.ok().and_then(|parting| *parting).expect("the stream holds the sender").head
    }

    /// Has this worker marked down, so that its lookups and children move to others. Waits,
    /// without limit, until the log says so.
    pub async fn withdraw(&self) {
        self.0.news.lock().own.stopping = true;
        let is_up = |placement: &Placement| {
            placement.worker_at(self.0.endpoint.address()).is_some_and(|me| placement.is_up(me))
        };
        let mut head = self.head();
        while is_up(&head.state.placement) {
            head = self.wait_for(head.position.next()).await;
        }
    }

    /// Takes no more entries, for the rest of this life.
    pub fn halt(&self) {
        let _not_while_it_moves = self.0.moving_head.lock();
        self.0.is_halted.store(true, Ordering::Relaxed);
    }

    /// This worker's locks at the leader.
    pub fn locks(&self) -> &LockLease {
        &self.0.locks
    }

    /// An id that no other commit request has.
    pub fn next_id(&self) -> CommitRequestId {
        let sequence = self.0.sequence.fetch_add(1, Ordering::Relaxed);
        CommitRequestId { origin: self.0.origin, sequence }
    }
}

impl Shared {
    /// Starts the tasks that keep it in touch with the log and with the other workers.
    fn start_following(self: &Arc<Self>) {
        tokio::spawn(self.clone().compare_with_voters());
        tokio::spawn(self.clone().confirm_periodically());
        tokio::spawn(self.clone().confirm_on_demand());
        tokio::spawn(self.clone().fetch_entries());
        tokio::spawn(self.clone().catch_up_with_peers());
        tokio::spawn(self.clone().probe_periodically());
        tokio::spawn(self.clone().watch_former_address());
    }

    fn epoch(&self) -> u64 {
        self.window.head().stamp().term.epoch()
    }

    async fn entries_after(&self, after: Stamp, deadline: Instant) -> (Fetched, Stamp) {
        let _ = timeout_at(deadline, self.window.wait_for(after.position.next())).await;
        if self.has_diverged() {
            return (Fetched::Forgotten, after);
        }
        self.window.relay(after)
    }

    fn serve_children(self: &Arc<Self>, room_bytes: u64) {
        self.endpoint.limit_arriving(room_bytes);
        let shared = self.clone();
        self.endpoint.serve_in_parts(move |request: Fetch, parts| {
            let shared = shared.clone();
            async move {
                let next = |after, deadline| shared.entries_after(after, deadline);
                request.answer(parts, next).await
            }
        });
        let (shared, fan_out) = (self.clone(), FanOut::new(&self.host));
        self.endpoint.serve(move |request: Confirm| {
            let relay =
                fan_out.refer(&request, &shared.window.head().state.placement, &shared.proofs);
            let Confirm { urgent, beats, .. } = request;
            let by_address = beats.into_iter().map(|beat| (beat.report.address.clone(), beat));
            shared.news.lock().from_below.extend(by_address);
            let shared = shared.clone();
            async move {
                match relay {
                    Some(relay) => Confirmed::Refer(relay),
                    None => shared.proofs.answer(urgent, || shared.epoch()).await,
                }
            }
        });
        let (queue, intake) =
            (self.commit_requests.clone(), Arc::new(Intake::new(room_bytes as usize)));
        self.endpoint.serve(move |request: Submit| {
            let (queue, intake) = (queue.clone(), intake.clone());
            async move {
                let Some(_stay) = intake.admit_relayed(&request) else { return Vec::new() };
                request.answer(|envelope| queue.of(envelope)).await
            }
        });
    }
}

//! What a voter does for as long as it leads: it sequences, keeps the cluster's clock, proves freshness
//! and runs the [`Controller`]. Nothing here outlasts the term.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use weir_cluster::{CommitRequest, CommitRequestId, Controller, Room, Roster, Status};
use weir_commit::Rooms;
use weir_commit::locks::LockReply;
use weir_net::{Address, Endpoint, Host};
use weir_types::Position;

use super::Member;
use super::admission::{Admission, Closure};
use super::draws::Blocks;
use super::expiries::Expiries;
use super::holders::Holders;
use super::idling::Disks;
use super::intake::Intake;
use super::lock_polls::LockTicket;
use super::peers::TellTime;
use super::sequencer::{Queues, Sequencer};
use super::types::{LeaderId, term};
use crate::clock::{ClusterClock, Reading};
use crate::fan_out::FanOut;
use crate::freshness::{Moment, Proof, Proofs, SPREAD};
use crate::pace;
use crate::protocol::{
    CallLocks, CompareHead, Confirm, Confirmed, Envelope, HOLD, Lanes, Parting, ReadIndex, Submit,
    Ticket, Verdict,
};

const PROOF_INTERVAL: Duration = Duration::from_millis(100);
const CONTROL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the other voters are asked the time, and how long they may take to tell it.
const CLOCK_INTERVAL: Duration = Duration::from_millis(250);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const QUEUED_COMMIT_REQUESTS: usize = 16_384;
/// A worker has one poll and one other call under way, besides those that it has given up on.
const QUEUED_LOCK_CALLS: usize = 2048;
/// The calls in that queue are about a tenth of a second's work at most, so that a small one is answered in time behind them.
const MAX_LOCK_CALL_BYTES: usize = 16 << 20;

/// A leader with no proof this recent has lost its majority.
const IN_TOUCH: Duration = Duration::from_secs(1);

/// A leader takes itself for the only one for this long after a majority last confirmed that it leads. A new
/// one waits as long before it does.
const LEASE: Duration = Duration::from_millis(200);
const _: () = assert!(LEASE.as_millis() >= 2 * PROOF_INTERVAL.as_millis(), "it is renewed in time");

/// A worker silent for this long no longer sets the pace of writes.
const REPORTING: Duration = Duration::from_millis(500);

/// A worker that has diverged is a problem of the cluster's for this long after it last spoke.
const PARTING_SHOWN: Duration = Duration::from_secs(2);

/// A worker's last word.
struct Heard {
    at: Instant,
    received: Position,
    applied: Position,
    busy: f32,
    room: Room,
    has_locks: bool,
}

/// What the controller asks of the sequencer.
#[derive(Clone, Copy, Default)]
pub struct Policy {
    /// The least time between two entries of writes.
    pub interval: Duration,
    pub slow_writers: bool,
    pub floor: Position,
}

pub struct Leadership {
    pub id: LeaderId,
    pub host: Host,
    pub member: Member,
    commands: mpsc::Sender<Ticket>,
    writes: Lanes<mpsc::Sender<Ticket>>,
    locks: mpsc::Sender<LockTicket>,
    polls: mpsc::Sender<LockTicket>,
    proofs: Proofs,
    expiries: Mutex<Expiries>,
    clock: watch::Sender<ClusterClock>,
    /// The origin of the controller's clock.
    elected: Instant,
    controller: Mutex<Controller>,
    policy: Mutex<Policy>,
    rooms: Mutex<Rooms>,
    heard: Mutex<BTreeMap<Address, Heard>>,
    /// The workers that have entries which the log has lost: how far each has come, and when it said so.
    diverged: Mutex<BTreeMap<Address, (Position, Instant)>>,
    /// The placement's version, and a time by which that was committed.
    placed: Mutex<(u64, Instant)>,
    pub admission: Mutex<Admission>,
    pub blocks: Blocks,
    pub holders: Arc<Holders>,
    intake: Lanes<Intake>,
    lock_intake: Intake,
    max_unwritten_bytes: u64,
    /// The count of this voter's bytes at which most disks have only their reserve left.
    last_byte: AtomicU64,
    is_waiting_for_room: AtomicBool,
}

impl Leadership {
    pub fn new(id: LeaderId, host: Host, member: Member, intake_bytes: usize) -> (Self, Queues) {
        let (commands, queued_commands) = mpsc::channel(QUEUED_COMMIT_REQUESTS);
        let (writes, queued_writes) = Lanes::queues(QUEUED_COMMIT_REQUESTS);
        let (locks, queued_locks) = mpsc::channel(QUEUED_LOCK_CALLS);
        let (polls, queued_polls) = mpsc::channel(QUEUED_LOCK_CALLS);
        let voters = member.ledger.applied().voters.seats().len();
        let room = member.storage.room().unwrap_or(u64::MAX);
        let last_byte = member.storage.bytes_queued().0.saturating_add(room).into();
        let leadership = Self {
            id,
            proofs: Proofs::new(host.clone()),
            expiries: Mutex::default(),
            clock: watch::Sender::new(ClusterClock::new(voters)),
            host,
            member,
            commands,
            writes,
            locks,
            polls,
            elected: Instant::now(),
            controller: Mutex::new(Controller::new(Duration::ZERO)),
            policy: Mutex::default(),
            rooms: Mutex::default(),
            heard: Mutex::default(),
            diverged: Mutex::default(),
            placed: Mutex::new((0, Instant::now())),
            admission: Mutex::default(),
            blocks: Blocks::default(),
            holders: Holders::new(),
            intake: Lanes { small: Intake::new(intake_bytes / 2), bulk: Intake::new(intake_bytes) },
            lock_intake: Intake::new(intake_bytes.min(MAX_LOCK_CALL_BYTES)),
            max_unwritten_bytes: intake_bytes as u64,
            last_byte,
            is_waiting_for_room: AtomicBool::new(false),
        };
        (
            leadership,
            Queues {
                commands: queued_commands,
                writes: queued_writes,
                locks: queued_locks,
                polls: queued_polls,
            },
        )
    }

    /// Leads until it is dropped.
    pub async fn run(&self, queues: Queues, endpoint: &Endpoint, voters: impl Fn() -> Arc<Roster>) {
        let others = (0..voters().seats().len()).filter(|&seat| seat as u64 != self.member.seat);
        let clocks = join_all(others.map(|seat| self.watch_clock(seat, endpoint, &voters)));
        tokio::join!(biased; self.sequence(queues), self.prove(), self.control(), self.renew_blocks(), clocks);
    }

    /// Waits until no other leader, earlier or later, can hold the [`LEASE`]. Only the order of draws rests on it.
    pub async fn await_lease(&self) {
        if self.elected.elapsed() < LEASE {
            sleep_until(self.elected + LEASE).await;
        }
        if self.proofs.required(LEASE).is_none() {
            self.proofs.begun_later(true).await;
        }
    }

    /// Has the clock go on from the `time` of the log's last entry, once a majority have told theirs.
    pub async fn start_clock(&self, time: i64) {
        let _ = self.clock.subscribe().wait_for(ClusterClock::has_majority).await;
        self.clock.send_modify(|clock| clock.start(time, self.host.uptime()));
    }

    /// The cluster's time. The clock must have been started.
    pub fn now(&self) -> i64 {
        let mut time = 0;
        self.clock.send_if_modified(|clock| {
            time = clock.read(self.host.wall_clock_micros(), self.host.uptime());
            false
        });
        time
    }

    /// The time of the entry at `position`, which is about to be made of `envelopes`.
    pub fn begin_entry(&self, position: Position, envelopes: &[Envelope]) -> i64 {
        // The clock is read under the lock, so a proof with a later time knows of the entry.
        let mut expiries = self.expiries.lock();
        let now = self.now();
        expiries.add(position, envelopes.iter().filter_map(|it| it.expires), now);
        now
    }

    /// The entry that must enter the stream before any strict read is answered: see [`Expiries`].
    fn overdue_entry(&self) -> Option<Position> {
        let shown = self.member.ledger.gate().shown();
        self.expiries.lock().last_overdue(shown, self.now())
    }

    /// Keeps asking the time of whoever holds `seat`.
    async fn watch_clock(
        &self,
        seat: usize,
        endpoint: &Endpoint,
        voters: impl Fn() -> Arc<Roster>,
    ) {
        loop {
            let (holder, after) = (voters().holder(seat).cloned(), self.host.uptime());
            let mut pause = RETRY_PAUSE;
            if let Some(holder) = holder
                && let Ok(Some((time, capacity_bytes))) =
                    endpoint.call(&holder, TellTime, CLOCK_TIMEOUT).await
            {
                let reading = Reading { time, after, before: self.host.uptime() };
                self.observe_voter(holder, capacity_bytes);
                self.clock.send_modify(|clock| clock.hear(seat, reading));
                pause = CLOCK_INTERVAL;
            }
            sleep(pause).await;
        }
    }

    pub fn observe_voter(&self, voter: Address, capacity_bytes: u64) {
        self.controller.lock().observe_voter(voter, capacity_bytes);
    }

    pub fn forget(&self, worker: Address) {
        self.controller.lock().forget(worker);
    }

    pub fn forget_former_addresses(&self) -> Vec<Address> {
        let state = self.member.ledger.applied().state;
        self.controller.lock().forget_former_addresses(&state)
    }

    pub fn policy(&self) -> Policy {
        *self.policy.lock()
    }

    pub fn rooms(&self) -> Rooms {
        self.rooms.lock().clone()
    }

    pub fn limit_bytes(&self, last_byte: u64) {
        self.last_byte.store(last_byte, Relaxed);
    }

    /// Whether most disks have room for these writes, and this voter's is keeping up.
    pub fn can_store(&self, tickets: &[Ticket]) -> bool {
        let bytes: usize = tickets.iter().map(|ticket| ticket.envelope.commit_request.size()).sum();
        let (queued, unwritten) = self.member.storage.bytes_queued();
        let fits = queued + bytes as u64 <= self.last_byte.load(Relaxed);
        self.is_waiting_for_room.store(!fits, Relaxed);
        fits && unwritten <= self.max_unwritten_bytes
    }

    pub fn disks(&self) -> Disks {
        let storage = &self.member.storage;
        let (queued_bytes, reserve_bytes) = (storage.bytes_queued().0, storage.reserve_bytes());
        let are_most_full = queued_bytes >= self.last_byte.load(Relaxed);
        Disks { are_most_full, queued_bytes, reserve_bytes }
    }

    pub fn hears_most_workers(&self) -> bool {
        let members = self.member.ledger.applied().state.placement.workers.len();
        self.heard.lock().values().filter(|heard| heard.at.elapsed() < IN_TOUCH).count()
            > members / 2
    }

    pub fn hears(&self, worker: &Address) -> bool {
        self.heard.lock().get(worker).is_some_and(|heard| heard.at.elapsed() < IN_TOUCH)
    }

    pub async fn submit(&self, request: Submit) -> Vec<Option<Verdict>> {
        let has_bulk = request.0.iter().any(Envelope::is_bulk);
        let intake = if has_bulk { &self.intake.bulk } else { &self.intake.small };
        let Some(_stay) = intake.admit(&request) else { return Vec::new() };
        request.answer(|it| if it.has_commands { &self.commands } else { self.writes.of(it) }).await
    }

    pub async fn call_locks(&self, request: CallLocks) -> Option<LockReply> {
        let _stay = self.lock_intake.admit_locks(&request)?;
        // Its answer renews a lease, which a successor may already be counting down.
        if !self.proofs.any_within(weir_commit::locks::LEASE / 10) {
            timeout(HOLD, self.proofs.begun_later(false)).await.ok()?;
        }
        let (patience, (reply, replied)) = (request.timeout(), oneshot::channel());
        let queue = if request.0.operations.is_empty() { &self.polls } else { &self.locks };
        queue.try_send(LockTicket { call: request.0, reply }).ok()?;
        timeout(patience, replied).await.ok()?.ok()
    }

    /// Whether `worker` has said that it is without locks, when it had the entry at `start`.
    pub fn has_no_locks(&self, worker: &Address, start: Position) -> bool {
        self.heard.lock().get(worker).is_some_and(|it| !it.has_locks && it.received >= start)
    }

    pub async fn confirm(&self, request: Confirm, fan_out: &FanOut) -> Confirmed {
        let state = self.member.ledger.applied().state;
        let (relay, lineage) =
            (fan_out.refer(&request, &state.placement, &self.proofs), &state.lineage);
        // What a worker holds of another history must not count toward dropping entries, or replicas.
        let is_current = lineage.term() == term(self.id);
        for beat in request.beats.into_iter().filter(|b| is_current && lineage.has(b.received)) {
            let (received, applied) = (beat.received.position, beat.applied);
            let (busy, room, has_locks) = (beat.busy, beat.report.room, beat.has_locks);
            let heard = Heard { at: Instant::now(), received, applied, busy, room, has_locks };
            self.heard.lock().insert(beat.report.address.clone(), heard);
            self.controller.lock().observe(beat.report, self.elected.elapsed());
        }
        match relay {
            Some(relay) => Confirmed::Refer(relay),
            None => self.proofs.answer(request.urgent, || term(self.id).epoch()).await,
        }
    }

    /// Its half of a proof: see [`ReadIndex`]. It must not have voted in a later term.
    pub fn read_index(&self, request: ReadIndex) -> Option<Confirmed> {
        let newest = self.proofs.newest().filter(|_| self.overdue_entry().is_none())?;
        let applied = self.member.ledger.applied().id;
        // A follower may have applied more than this voter, and have shown it to a worker.
        let committed = Position(applied.index.max(self.member.followers.told_committed()));
        let roster = self.member.storage.contents().voters()?.version();
        (applied.leader_id == self.id && (request.term, request.roster) == (term(self.id), roster))
            .then(|| Confirmed::Proof {
                is_overdue: false,
                epoch: request.term.epoch(),
                position: self.member.ledger.proved(committed, self.id),
                waited: Duration::ZERO,
                everywhere: newest.everywhere,
                complete: newest.complete,
                time: self.now(),
            })
    }

    /// Whether a worker has entries that the log has lost, or can no longer tell from such.
    pub async fn compare(&self, worker: CompareHead) -> Option<Parting> {
        let (head, address) = (worker.furthest_replayable(), worker.address);
        // After this, the worker's head cannot be from a later leader, and this term has begun in the state.
        timeout(HOLD, self.proofs.begun_later(false)).await.ok()?;
        let applied = self.member.ledger.applied();
        if applied.id.leader_id != self.id || self.member.ledger.has(head) {
            return None;
        }
        let (placement, heard) = (&applied.state.placement, self.heard.lock());
        let reports = |worker| {
            let heard = heard.get(placement.address(worker));
            placement.is_up(worker) && heard.is_some_and(|heard| heard.at.elapsed() < REPORTING)
        };
        let mut shards = placement.shards().map(|(_, replicas)| replicas);
        let may_start_over = placement.is_placed()
            && shards.all(|replicas| replicas.iter().any(|r| r.serving && reports(r.worker)));
        let mut diverged = self.diverged.lock();
        diverged.retain(|_, (_, at)| at.elapsed() < PARTING_SHOWN);
        if diverged.insert(address.clone(), (head.position, Instant::now())).is_none() {
            tracing::error!("{}", describe_parting(&address, head.position));
        }
        Some(Parting { head: head.position, may_start_over })
    }

    pub fn status(&self) -> Option<Status> {
        let applied = self.member.ledger.applied();
        let is_sure = self.proofs.any_within(IN_TOUCH) && applied.id.leader_id == self.id;
        let mut status = is_sure.then(|| {
            let released = self.member.ledger.released();
            let mut controller = self.controller.lock();
            controller.observe_cut(released);
            controller.status(&applied.state, applied.position(), self.elected.elapsed())
        })?;
        status.subscription_problems = applied.state.subscription_problems(applied.time);
        if self.is_waiting_for_room.load(Relaxed) {
            status.add_problem("writes are waiting for room on the voters' disks");
        }
        if let Some(refusal) = self.holders.refusal() {
            status.add_problem(refusal.message.clone());
        } else if self.holders.are_missed() && self.member.ledger.gate().is_shut() {
            status.add_problem("writes are waiting for a worker to sync them");
        }
        for (worker, (head, at)) in &*self.diverged.lock() {
            if at.elapsed() < PARTING_SHOWN {
                status.add_problem(describe_parting(worker, *head));
            }
        }
        Some(status)
    }

    async fn sequence(&self, mut queues: Queues) {
        loop {
            if let Some(sequencer) = Sequencer::start(self).await {
                sequencer.run(&mut queues).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Proofs write nothing, so they go on however far behind the disks or the sequencer are.
    async fn prove(&self) {
        let _ = self.clock.subscribe().wait_for(ClusterClock::is_started).await;
        loop {
            let (began, as_of) = (Instant::now(), Moment::now(&self.host));
            let is_overdue = self.overdue_entry().is_some();
            let Ok((committed, _)) = self.member.raft.get_read_log_id(ReadPolicy::ReadIndex).await
            else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let position = self.member.ledger.proved(Position(committed.index()), self.id);
            let everywhere = self.everywhere();
            // It is read after the round, so it is not before the time of any entry that the proof covers.
            let (time, arrival) = (self.now(), self.host.uptime());
            let complete = self.complete_news();
            let proof = Proof { position, as_of, everywhere, complete, time, arrival, is_overdue };
            self.proofs.add(proof);
            let _ = timeout_at(began + PROOF_INTERVAL, self.proofs.demanded()).await;
        }
    }

    fn everywhere(&self) -> Position {
        let applied = self.member.ledger.applied();
        if applied.id.leader_id != self.id {
            // The placement may be out of date.
            return Position(0);
        }
        let (placement, mut placed) = (&applied.state.placement, self.placed.lock());
        if placed.0 != placement.version {
            *placed = (placement.version, Instant::now());
        }
        let (heard, is_old) = (self.heard.lock(), placed.1.elapsed() >= SPREAD);
        let members = placement.workers.values().filter(|member| member.up || !is_old);
        let received = members.map(|member| heard.get(&member.address).map(|heard| heard.received));
        // A later entry may mark one of the others up.
        received.min().flatten().unwrap_or_default().min(applied.position())
    }

    fn complete_news(&self) -> Position {
        let (applied, heard) = (self.member.ledger.applied(), self.heard.lock());
        let quorum = applied.state.news_quorum.as_ref();
        let complete = quorum.map(|it| it.complete(|worker| Some(heard.get(worker)?.received)));
        // A later entry may change the quorum.
        complete.unwrap_or_default().min(applied.position())
    }

    /// Tells admission how far the workers have come.
    pub fn take_pace(&self) {
        let (state, heard) = (self.member.ledger.applied().state, self.heard.lock());
        let applied = |worker| {
            let heard = heard.get(state.placement.address(worker))?;
            (heard.at.elapsed() < REPORTING).then_some(heard.applied)
        };
        self.admission.lock().observe(&state.placement, applied, Instant::now());
    }

    /// Why writes, or only bulk ones, are to wait for the workers.
    pub fn closure(&self) -> Option<Closure> {
        let lagging = Closure { is_for_bulk_only: false, worker: None };
        let lagging = self.policy().slow_writers.then_some(lagging);
        lagging.or_else(|| self.admission.lock().closure(Instant::now()))
    }

    /// Counts the `time` for which there has been a `closure`.
    pub fn count_closure(&self, closure: Closure, time: Duration) {
        let placement = &self.member.ledger.applied().state.placement;
        let member = closure.worker.and_then(|worker| placement.workers.get(&worker));
        let worker = member.map_or("", |it| it.address.as_str());
        let writes = if closure.is_for_bulk_only { "bulk" } else { "all" };
        let labels = [("writes", writes.into()), ("worker", worker.into())];
        self.member.metrics.closed.get_or_create(&labels).inc_by(time.as_secs_f64());
    }

    /// Gathers what each member last said of its disk, however long ago.
    fn take_rooms(&self) {
        let (state, heard) = (self.member.ledger.applied().state, self.heard.lock());
        let members = state.placement.workers.iter();
        let rooms = members.filter_map(|(&id, it)| Some((id, heard.get(&it.address)?.room)));
        *self.rooms.lock() = Arc::new(rooms.collect());
    }

    async fn control(&self) {
        loop {
            sleep(CONTROL_INTERVAL).await;
            self.take_pace();
            self.take_rooms();
            // The verdict is of no interest: a command is given again until it shows in the state.
            if let Some(commit_request) = self.tick()
                && self.proofs.any_within(IN_TOUCH)
            {
                let envelope = Envelope::new(&commit_request, commit_request.snapshot);
                drop(Ticket::take(envelope, &self.commands).await);
            }
        }
    }

    fn mean_busy(&self) -> f32 {
        let heard = self.heard.lock();
        let reporting = || heard.values().filter(|heard| heard.at.elapsed() < REPORTING);
        reporting().map(|heard| heard.busy).sum::<f32>() / reporting().count().max(1) as f32
    }

    /// Renews the policy, and gives what the controller wants appended.
    fn tick(&self) -> Option<CommitRequest> {
        let applied = self.member.ledger.applied();
        let (state, now) = (&applied.state, self.elected.elapsed());
        if applied.id.leader_id != self.id {
            // No report counts yet, so neither does silence.
            self.controller.lock().restart(now);
            return None;
        }
        let (busy, released) = (self.mean_busy(), self.member.ledger.released());
        let mut controller = self.controller.lock();
        controller.observe_cut(released);
        let command = controller.tick(state, applied.position(), now);
        let policy = Policy {
            interval: pace::interval(state.placement.up_workers().len() as u32, busy),
            slow_writers: controller.should_slow_writers(),
            floor: controller.truncation_limit(state, now),
        };
        *self.policy.lock() = policy;
        self.member.metrics.slowing_writers.set(policy.slow_writers.into());
        let commands = vec![command?];
        let id = CommitRequestId { origin: self.host.random(), sequence: 0 };
        Some(CommitRequest { commands, ..CommitRequest::new(id, applied.position()) })
    }
}

fn describe_parting(worker: &Address, head: Position) -> String {
    format!(
        "worker {worker} has entries up to position {head} of which the log has lost some; \
         it sets its store aside once other workers serve every shard"
    )
}

//! The client of the leader's [lock table](weir_log::locks).
//!
//! A [`Locker`] is one session's side of it. It remembers what it holds, so a lock costs one round trip to the
//! leader the first time, and nothing after that. A commit releases its locks by itself.

mod advisory;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

pub use advisory::{SessionLocks, StatementLocks};
use parking_lot::Mutex;
pub use rows::{RowRequest, RowsLocked};
use tokio::time::{Instant, timeout};
use weir_cluster::{LockHolder, LockOwner};
use weir_format::Version;
use weir_log::locks::{
    Acquire, Grant, Lock, LockStatus, LockTime, OnConflict, Outcome, Purpose, Release, Request,
    Resource,
};
use weir_log::{OnLoss, Refusal, Stream};
use weir_plan::{LockStrength, Read, SharedMap};
use weir_types::{Error, HashMap, Notice, Position, Result, SqlState, TableId};

use crate::Gateway;
use crate::activity::LockWait;
use crate::interrupt::{Ending, Guard};
use crate::relation_locks::until_session_is_victim;

/// A request that takes longer than this is taken to be waiting for a lock.
const ROUND_TRIP: Duration = Duration::from_millis(20);
/// How long a reply is held back until the leader has heard of a release.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// The locks of one session or job. Clones share them, and the last one releases them.
#[derive(Clone)]
pub struct Locker(Arc<Shared>);

struct Shared {
    stream: Stream,
    /// The worker of a session, which may hold locks on relations while it waits here.
    gateway: Option<Gateway>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Absent until the first request, and again after a loss.
    identity: Option<Identity>,
    transaction: u64,
    /// That of the last request.
    serial: u64,
    /// The transaction's locks, each with the serial number of its request.
    held: HashMap<Lock, u64>,
    /// About how many of those are on keys of each table.
    keys_held: HashMap<TableId, usize>,
    /// The transaction's locks that the last run of a write has taken, or found held, while it ran.
    of_run: Option<BTreeSet<Lock>>,
    /// The session's, each with how often it has been taken. At zero it is unlocked, but the leader is yet to be told.
    /// Each statement takes a copy.
    of_session: SharedMap<Lock, u64>,
    /// Those that have been at zero.
    unlocked: BTreeSet<Lock>,
    /// Those of them that are to be released before it waits for any lock, and those that have been.
    yieldable: BTreeSet<Lock>,
    yielded: Vec<Lock>,
    /// How often each of the session's was given up by a run that is being repeated.
    unlocked_earlier: SharedMap<Lock, u64>,
    notices: Vec<Notice>,
    /// Whether it has released any since it last [flushed](Locker::flush).
    has_released: bool,
    /// Whether a statement has gone without the locks of some keys, and its workspace is yet to learn so.
    has_unlocked_keys: bool,
    /// Whether it may have any that are [brief](Purpose::is_brief).
    has_brief: bool,
    /// Covers the commits of all who held its locks before.
    floor: Position,
    /// Also covers the writes, with no lock, of rows that refer to those which it has locked `FOR UPDATE`.
    full_floor: Position,
    /// When its last grant was made, and the last one before the present run of a write.
    last_grant: LockTime,
    run_began: LockTime,
    /// Whether a lock that it has been granted in that run may have been another's during the run.
    has_followed_holder: bool,
}

struct Identity {
    owner: LockOwner,
    flags: Arc<Flags>,
    on_loss: OnLoss,
}

#[derive(Default)]
struct Flags {
    is_lost: AtomicBool,
    has_session_locks: AtomicBool,
}

/// The locks that a transaction had at some point.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct LockMark(u64);

/// What a commit that is under way must remember.
pub struct Ticket {
    /// What its commit request is to carry.
    pub holder: Option<LockHolder>,
    lease: u64,
}

/// Withdraws a request whose caller has stopped waiting for it.
struct Withdrawal<'a>(&'a Locker, u64);

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        let (Withdrawal(locker, serial), mut state) = (&*self, self.0.0.state.lock());
        state.held.retain(|_, taken| taken != serial);
        locker.send_release(&mut state, Release::Request(*serial));
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let State { identity, transaction, .. } = self.state.get_mut();
        if let Some(identity) = identity {
            self.stream.locks().release((identity.owner, *transaction), Release::All);
        }
    }
}

impl State {
    fn has_locks(&self) -> bool {
        !self.held.is_empty() || !self.of_session.is_empty()
    }

    fn note_asked(&mut self, lock: Lock) {
        self.of_run.iter_mut().for_each(|asked| _ = asked.insert(lock));
    }

    fn is_lost(&self) -> bool {
        self.identity.as_ref().is_some_and(|it| it.flags.is_lost.load(Relaxed))
    }
}

impl Locker {
    /// One that has no locks.
    pub fn new(stream: &Stream) -> Locker {
        Locker(Arc::new(Shared { stream: stream.clone(), gateway: None, state: Mutex::default() }))
    }

    /// The same, for a session.
    pub fn of_session(gateway: &Gateway) -> Locker {
        let (stream, gateway) = (gateway.stream().clone(), Some(gateway.clone()));
        Locker(Arc::new(Shared { stream, gateway, state: Mutex::default() }))
    }

    /// Whether it has locks on which a commit would rely.
    pub fn has_locks(&self) -> bool {
        self.0.state.lock().has_locks()
    }

    /// A snapshot from here on has the commits of all who held its locks before.
    pub fn floor(&self) -> Position {
        self.0.state.lock().floor
    }

    /// A snapshot from here on also has all the rows that refer to those which it has locked `FOR UPDATE`.
    pub fn full_floor(&self) -> Position {
        let state = self.0.state.lock();
        state.floor.max(state.full_floor)
    }

    /// Whether its transaction has any locks.
    pub fn is_in_transaction(&self) -> bool {
        !self.0.state.lock().held.is_empty()
    }

    /// Fails if it is known to have lost its locks.
    pub fn check_held(&self) -> Result<()> {
        // After a pause of the process, the lease's own task may not have run yet.
        if self.has_locks() {
            self.0.stream.locks().expire();
        }
        if self.0.state.lock().is_lost() { Err(Refusal::lost_locks().into()) } else { Ok(()) }
    }

    /// What a commit request must say of its locks. If it `ends` the transaction and is accepted,
    /// [`committed`](Self::committed) must follow.
    pub fn ticket(&self, ends: bool) -> Ticket {
        let state = self.0.state.lock();
        let (transaction, has_locks) = (state.transaction, state.has_locks());
        let identity = state.identity.as_ref().filter(|_| has_locks || state.has_brief);
        let holder =
            identity.map(|it| LockHolder { owner: it.owner, transaction, has_locks, ends });
        Ticket { holder, lease: holder.map_or(0, |_| self.0.stream.locks().number()) }
    }

    /// Notes that the leader has released the transaction's locks along with its commit.
    pub fn committed(&self, ticket: Ticket) {
        let Some(holder) = ticket.holder.filter(|holder| holder.ends) else { return };
        let mut state = self.0.state.lock();
        (state.held, state.keys_held, state.has_brief) = Default::default();
        state.transaction += 1;
        self.0.stream.locks().committed((holder.owner, state.transaction), ticket.lease);
    }

    /// The transaction's locks so far.
    pub fn mark(&self) -> LockMark {
        LockMark(self.0.state.lock().serial)
    }

    /// Releases the locks that the transaction has taken since `mark`.
    pub fn roll_back_to(&self, LockMark(serial): LockMark) {
        let mut state = self.0.state.lock();
        if state.held.extract_if(|_, taken| *taken > serial).count() > 0 {
            let left = state.held.len();
            state.keys_held.values_mut().for_each(|count| *count = left.min(*count));
            self.send_release(&mut state, Release::After(serial));
        }
    }

    /// To be called before a run of a write.
    pub fn begin_run(&self) {
        let state = &mut *self.0.state.lock();
        state.of_run = Some(BTreeSet::new());
        (state.run_began, state.has_followed_holder) = (state.last_grant, false);
    }

    /// Whether another transaction may have held one of the locks that it has been granted since then, and given that up
    /// with no commit. It goes by its last grant before then, so it errs less if it has just [asked](Self::ask_time) for one.
    pub fn has_followed_holder(&self) -> bool {
        self.0.state.lock().has_followed_holder
    }

    /// Gets a grant of nothing.
    pub async fn ask_time(&self, guard: &Guard) -> Result<()> {
        let nothing = Acquire { on_conflict: OnConflict::Fail, ..Acquire::default() };
        self.acquire(nothing, guard).await.map(drop)
    }

    /// The locks which that run has asked for while it ran: by `SKIP LOCKED`, or as advisory locks of the transaction.
    pub fn end_run(&self) -> BTreeSet<Lock> {
        self.0.state.lock().of_run.take().unwrap_or_default()
    }

    /// Releases those of `locks` that the transaction has taken since `mark`.
    pub fn give_back(&self, locks: BTreeSet<Lock>, LockMark(serial): LockMark) {
        let mut state = self.0.state.lock();
        for lock in locks {
            if state.held.get(&lock).is_some_and(|&taken| taken > serial) {
                state.held.remove(&lock);
                self.send_release(&mut state, Release::Lock(lock));
            }
        }
    }

    /// Releases all the transaction's locks. Brief ones stay, since they are for its next run.
    pub fn end_transaction(&self) {
        let mut state = self.0.state.lock();
        state.transaction += 1;
        state.keys_held.clear();
        if !std::mem::take(&mut state.held).is_empty() {
            self.send_release(&mut state, Release::After(0));
        }
        if state.is_lost() && state.of_session.is_empty() {
            (state.identity, state.has_brief) = (None, false);
        }
    }

    /// Takes [brief](Purpose::is_brief) `locks`, for this `term`. They only help, so it does without if there is no
    /// room. If any of `reads` is known to have changed since `snapshot`, gives a position that has the change.
    pub async fn take_brief(
        &self,
        (locks, term): (Vec<Lock>, Duration),
        (reads, snapshot): (Vec<Read>, Position),
        guard: &Guard,
    ) -> Result<Option<Position>> {
        self.0.state.lock().has_brief = true;
        let request = Acquire { locks, term, reads, snapshot, ..Acquire::default() };
        Ok(self.acquire(request, guard).await?.ok().and_then(|grant| grant.changed))
    }

    /// Releases one of those.
    pub fn release_one_brief(&self, lock: Lock) {
        self.send_release(&mut self.0.state.lock(), Release::Lock(lock));
    }

    /// Releases them all.
    pub fn release_brief(&self) {
        let mut state = self.0.state.lock();
        if std::mem::take(&mut state.has_brief) {
            self.send_release(&mut state, Release::Brief);
        }
    }

    /// Waits until the leader knows of its releases. Otherwise a client that has been told of one could still find
    /// the lock taken, by way of another worker.
    pub async fn flush(&self) {
        if std::mem::take(&mut self.0.state.lock().has_released) {
            let _ = timeout(FLUSH_PATIENCE, self.0.stream.locks().flush()).await;
        }
    }

    fn send_release(&self, state: &mut State, which: Release) {
        state.has_released = true;
        if let Some(identity) = &state.identity {
            self.0.stream.locks().release((identity.owner, state.transaction), which);
        }
    }

    /// Asks for locks, and notes those of the transaction. Gives the grant, or else `Busy` or `Full`.
    async fn acquire(&self, request: Acquire, guard: &Guard) -> Result<Result<Grant, Outcome>> {
        let (mut locks, on_conflict) = (request.locks.clone(), request.on_conflict);
        let is_advisory =
            locks.first().is_some_and(|it| matches!(it.resource, Resource::Advisory(..)));
        let kind = if is_advisory { LockWait::Advisory } else { LockWait::TransactionId };
        // To its client, a wait for a turn is only a retry.
        let is_turn = locks.first().is_some_and(|it| it.purpose == Purpose::Turn);
        let (waits, mut outcome) = (on_conflict == OnConflict::Wait && !is_turn, None);
        // The way to the leader and back is no wait for a lock, however short the limit on those.
        if waits && (guard.lock_timeout.is_some() || !self.0.state.lock().yieldable.is_empty()) {
            let trial = Acquire { on_conflict: OnConflict::Fail, ..request.clone() };
            let tried = self.ask(Request::Acquire(trial), None, guard).await?;
            outcome = Some(tried).filter(|it| !matches!(it, Outcome::Busy(_)));
            if outcome.is_none() {
                self.yield_unlocked();
            }
        }
        let outcome = match outcome {
            Some(outcome) => outcome,
            None => self.ask(Request::Acquire(request), waits.then_some(kind), guard).await?,
        };
        let Outcome::Granted(grant) = outcome else { return Ok(Err(outcome)) };
        if let OnConflict::Skip { width, .. } = on_conflict {
            locks =
                grant.taken.iter().flat_map(|at| &locks[at * width..][..width]).copied().collect();
        }
        let state = &mut *self.0.state.lock();
        for lock in locks.into_iter().filter(|lock| lock.purpose == Purpose::Transaction) {
            state.held.entry(lock).or_insert(state.serial);
            state.note_asked(lock);
            if lock.strength == LockStrength::Update {
                state.full_floor = grant.position;
            }
        }
        state.floor = state.floor.max(grant.floor);
        state.has_followed_holder |= grant.last_release > state.run_began;
        state.last_grant = grant.now;
        Ok(Ok(grant))
    }

    /// Makes one request, which may have to `wait` for a lock.
    async fn ask(
        &self,
        request: Request,
        wait: Option<LockWait>,
        guard: &Guard,
    ) -> Result<Outcome> {
        self.check_held()?;
        let (serial, receiver) = {
            let State { identity, transaction, serial, .. } = &mut *self.0.state.lock();
            let Identity { owner, on_loss, .. } =
                identity.get_or_insert_with(|| self.identify(guard));
            *serial += 1;
            (
                *serial,
                self.0.stream.locks().ask((*owner, *transaction), (*serial, request), on_loss),
            )
        };
        let (withdrawal, since) = (Withdrawal(self, serial), Instant::now());
        let mut outcome =
            std::pin::pin!(async { Ok(receiver.await.or(Err(Refusal::Unavailable))?) });
        let outcome = match wait {
            None => guard.run(outcome).await?,
            Some(_) if let Ok(prompt) = timeout(ROUND_TRIP, &mut outcome).await => prompt?,
            Some(kind) => {
                let _waiting = guard.activity.waiting(kind);
                tokio::select! {
                    biased;
                    outcome = guard.wait(since, outcome) => outcome?,
                    error = Box::pin(self.until_victim(guard)) => return Err(error),
                }
            }
        };
        // Its earlier locks may have been lost just before the request was sent.
        self.check_held()?;
        std::mem::forget(withdrawal);
        match outcome {
            Outcome::Deadlock(pids) => Err(deadlock(&pids)),
            Outcome::Lost => Err(Refusal::lost_locks().into()),
            outcome => Ok(outcome),
        }
    }

    /// Ends if its wait closes a cycle through a lock on a relation, which the leader cannot see, and it must give way.
    async fn until_victim(&self, guard: &Guard) -> Error {
        match &self.0.gateway {
            Some(gateway) => until_session_is_victim(gateway, guard.activity.pid()).await,
            None => std::future::pending().await,
        }
    }

    fn identify(&self, guard: &Guard) -> Identity {
        let owner = LockOwner { pid: guard.activity.pid(), id: self.0.stream.next_id() };
        let (flags, guard) = (Arc::<Flags>::default(), guard.clone());
        let own = flags.clone();
        let on_loss = Arc::new(move || {
            own.is_lost.store(true, Relaxed);
            if own.has_session_locks.load(Relaxed) {
                guard.interrupt.end(Ending::Now);
            }
        });
        Identity { owner, flags, on_loss }
    }
}

/// The error for a cycle of the sessions with these `pids`.
fn deadlock(pids: &[i32]) -> Error {
    let pairs = pids.iter().zip(pids.iter().cycle().skip(1));
    let lines =
        pairs.map(|(waiter, holder)| format!("Process {waiter} is blocked by process {holder}."));
    Error::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
        .with_detail(Vec::from_iter(lines).join("\n"))
}

/// All the cluster's row locks and advisory locks, held and awaited, by their owners.
pub async fn list(gateway: &Gateway) -> Result<Vec<LockStatus>> {
    // The leader makes a whole list for each request, and counts none against its memory.
    let _turn = gateway.listing().lock().await;
    match Locker::new(gateway.stream()).ask(Request::List, None, &Guard::default()).await? {
        Outcome::Listed(mut locks) => {
            locks.sort_unstable();
            Ok(locks)
        }
        other => unreachable!("{other:?} is no list of locks"),
    }
}

/// Who waits for those: the pid of each such session, with that of one which it waits for. A negative number stands for a
/// group, which has such edges to its members.
pub async fn waits(stream: &Stream) -> Result<Vec<(i32, i32)>> {
    ask_for_waits(stream, Request::Waits).await
}

/// The pids of those for whose row locks or advisory locks the session `pid` waits.
async fn blockers(stream: &Stream, pid: i32) -> Result<Vec<i32>> {
    let is_known = stream.head().state.format >= Version(5);
    let request = if is_known { Request::WaitsOf(pid) } else { Request::Waits };
    let mut edges = BTreeMap::<i32, Vec<i32>>::new();
    for (from, to) in ask_for_waits(stream, request).await? {
        edges.entry(from).or_default().push(to);
    }
    let (mut unvisited, mut blockers) = (Vec::from_iter((pid >= 0).then_some(pid)), Vec::new());
    while let Some(from) = unvisited.pop() {
        for to in edges.remove(&from).unwrap_or_default() {
            if to < 0 { unvisited.push(to) } else { blockers.extend((to != pid).then_some(to)) }
        }
    }
    Ok(blockers)
}

async fn ask_for_waits(stream: &Stream, request: Request) -> Result<Vec<(i32, i32)>> {
    match Locker::new(stream).ask(request, None, &Guard::default()).await? {
        Outcome::Waits(edges) => Ok(edges),
        other => unreachable!("{other:?} is no list of waits"),
    }
}

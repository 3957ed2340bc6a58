//! Takes strong locks: queues behind other strong ones in the log, then drains the workers in [rounds](super::rounds).
//!
//! Only the transaction that wants the lock sends messages, one to each worker in a closed round, and in
//! an open one only to those with stragglers. A worker that is silent is waited for until its lease has run out,
//! and so is the address that a worker has left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{Command, CommitRequest, CommitRequestId, LockRequest, StrongLocks, WorkerId};
use weir_format::Version;
use weir_log::{Refusal, Step};
use weir_net::{Address, CallError};
use weir_plan::{LockMode, Relations};
use weir_types::{Error, Position, Result, SqlState};

use super::deadlock::Remedy;
use super::lines::{LineName, Seat};
use super::rounds::Round;
use super::table::{AwaitDrained, Awaited, ListHolders, Standing, holders};
use super::{DEADLOCK_TIMEOUT, LEASE, RelationLocks, StrongHoldings, deadlock};
use crate::follow::{self, harmless};

/// How much longer than it was asked to wait a worker may take to reply, while newcomers are held back.
const REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// The same, while they are not, and for `NOWAIT`, which has no second try.
const LONG_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a worker that could not be reached is asked again.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How long one that need not wait its turn lets each earlier request try first, and how long all of them.
const HEAD_START: Duration = Duration::from_millis(20);
const MAX_HEAD_START: Duration = Duration::from_millis(500);

/// How long a transaction waits for strong locks before it fails with `55P03`.
#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    /// Not at all.
    NoWait,
    /// For one closed round.
    OneRound,
    /// Until it is stopped.
    Unlimited,
}

impl RelationLocks {
    /// Takes the strong locks `wanted`, which a client has asked for if they are `explicit`. Safe to cancel.
    ///
    /// To break a deadlock, locks that are not firm may be given up for a moment. Its reads must be validated afterwards.
    pub async fn lock(
        &mut self,
        wanted: &Relations,
        is_explicit: bool,
        patience: Patience,
    ) -> Result<()> {
        assert!(wanted.weak().is_empty(), "weak locks are shared");
        self.check_held()?;
        let is_firm = is_explicit || self.relies_on_locks && is_exclusive(wanted);
        if !self.strong.relations.covers(wanted) {
            let gateway = self.gateway.clone();
            let table = gateway.lock_table();
            table.list((self.id, self.pid), gateway.stream().head().position);
            self.is_listed = true;
            let _waiting = table.wait(self.id, Awaited::Strong);
            let (wanted, silent_since) = (wanted.clone(), BTreeMap::new());
            let mut drain = Drain {
                locks: self,
                wanted,
                is_explicit,
                is_firm,
                patience,
                silent_since,
                spared: BTreeSet::new(),
                seats: None,
            };
            let granted = Box::pin(drain.run()).await.map_err(harmless)?;
            table.set_strong(self.id, &granted);
            self.strong.relations = granted;
        }
        self.strong.is_firm |= is_firm;
        Ok(())
    }

    /// The error of `NOWAIT` for the locks `wanted`.
    pub fn not_available(&self, wanted: &Relations) -> Error {
        let catalog = self.gateway.stream().head().state.catalog.clone();
        let name = wanted.ids().find_map(|id| catalog.object(id)).map_or("", |it| it.name());
        let message = format!("could not obtain lock on relation \"{name}\"");
        Error::new(SqlState::LOCK_NOT_AVAILABLE, message)
    }
}

/// The requests that came before that of `id`, and are waiting for locks in the way of `wanted`.
fn ahead_in_line<'a>(
    id: CommitRequestId,
    wanted: &'a Relations,
    locks: &'a StrongLocks,
) -> impl Iterator<Item = &'a LockRequest> {
    let own = locks.place_of(id).unwrap_or(usize::MAX);
    let earlier = locks.others_on(id, wanted).filter(move |(place, _)| *place < own);
    earlier.map(|(_, request)| request).filter(|request| wanted.conflicts_with(&request.wanted))
}

/// The turn of a request that is sent in the commit request `id`. It leaves room for corrections before the next.
pub(super) fn turn_of(id: CommitRequestId) -> u64 {
    id.sequence << 16
}

/// Whether `locks` keep out readers or writers.
fn is_exclusive(locks: &Relations) -> bool {
    locks.iter().any(|(_, mode)| mode > LockMode::ShareUpdateExclusive)
}

/// One wait for strong locks.
struct Drain<'a> {
    locks: &'a mut RelationLocks,
    wanted: Relations,
    is_explicit: bool,
    /// Whether they will be firm once they are granted.
    is_firm: bool,
    patience: Patience,
    /// When each worker that did not reply to its last call was first called in vain.
    silent_since: BTreeMap<WorkerId, Instant>,
    /// See [`spare_own_waiters`](Self::spare_own_waiters).
    spared: BTreeSet<i32>,
    /// Its seats in the log, once it may ask that.
    seats: Option<Vec<Seat>>,
}

impl Drain<'_> {
    /// Gives all the strong locks that the transaction then holds.
    async fn run(&mut self) -> Result<Relations> {
        if self.patience == Patience::NoWait {
            self.locks.gateway.latest().await?;
        }
        let mut round = Round::FIRST;
        loop {
            round = match self.play(round).await {
                Ok(Some(next)) => next,
                Ok(None) => return Ok(self.all()),
                Err(error) if error.code == SqlState::DEADLOCK_DETECTED && self.step_back() => {
                    Round::FIRST
                }
                Err(error) => return Err(error),
            };
        }
    }

    /// Plays one round and gives the next, unless the locks have been granted.
    async fn play(&mut self, mut round: Round) -> Result<Option<Round>> {
        match round {
            Round::Closed { length } => {
                if self.seats.is_none() {
                    self.seats = Some(self.take_seats().await?);
                }
                self.queue().await?;
                let Some(closed) = self.post(&round).await? else { return Ok(Some(round)) };
                let mut busy = Vec::new();
                // The weakest has only an open `COPY` to wait for, and only if it is for DDL.
                if is_exclusive(&self.wanted) || !self.is_explicit {
                    let head = self.locks.gateway.stream().head();
                    let workers = Vec::from_iter(head.state.placement.workers.keys().copied());
                    let times = match self.patience {
                        Patience::NoWait => (Duration::ZERO, LONG_REPLY_TIMEOUT),
                        _ => (length, REPLY_TIMEOUT),
                    };
                    busy = self.find_busy(&workers, (closed, Position(u64::MAX)), times).await;
                }
                Ok(Some(round.next(busy)))
            }
            Round::Open { .. } if self.patience != Patience::Unlimited => {
                Err(self.locks.not_available(&self.wanted))
            }
            Round::Open { .. } => {
                let Some(opened) = self.post(&round).await? else { return Ok(Some(round)) };
                self.locks.gateway.metrics().relation_lock_waits.inc();
                while let Round::Open { stragglers, .. } = &round {
                    if deadlock::must_yield(&self.locks.gateway, self.locks.id).await
                        && !self.spare_own_waiters().await?
                    {
                        return Err(deadlock::detected());
                    }
                    let busy = self.find_stragglers(stragglers, opened).await;
                    round = round.next(busy);
                    // It must be posted again, or no search for a deadlock would see this wait.
                    if !self.locks.has_request() {
                        break;
                    }
                }
                Ok(Some(round))
            }
            Round::Granted => Ok(self.post(&round).await?.is_none().then_some(Round::FIRST)),
        }
    }

    /// Waits in this worker's [lines](super::lines).
    async fn take_seats(&self) -> Result<Vec<Seat>> {
        let RelationLocks { gateway, id, weak, only_copies, .. } = &*self.locks;
        let (table, mut seats) = (gateway.lock_table(), Vec::new());
        // A load passes some whom others wait for. And an older worker would not understand such a wait.
        if self.patience != Patience::Unlimited
            || *only_copies
            || gateway.stream().head().state.format < Version(5)
        {
            return Ok(seats);
        }
        let is_awaited =
            [weak, self.locks.strong()].iter().any(|it| self.wanted.conflicts_with(it));
        for name in LineName::all_for(&self.wanted, is_awaited) {
            let stand = async {
                let standing = Standing { request: self.request(0), seated: Vec::new() };
                let _waiting = table.wait(*id, Awaited::Seat(Box::new(standing)));
                gateway.metrics().relation_lock_waits.inc();
                deadlock::until_remedy(gateway, *id).await
            };
            tokio::select! {
                biased;
                seat = table.lines.sit(name, *id) => seats.push(seat),
                remedy = stand => match remedy {
                    Remedy::GiveWay => return Err(deadlock::detected()),
                    Remedy::Overtake => break,
                },
            }
        }
        Ok(seats)
    }

    /// Waits until no other transaction's strong locks are in the way.
    async fn queue(&mut self) -> Result<()> {
        let (id, wanted) = (self.locks.id, self.wanted.clone());
        // One that holds nothing lets earlier requests go first.
        let is_in_line = self.locks.is_empty() && self.locks.publishes.is_none();
        let is_free = |step: &Step| {
            let locks = &step.state.locks;
            let is_behind = is_in_line && ahead_in_line(id, &wanted, locks).next().is_some();
            !is_behind && !locks.others_on(id, &wanted).any(|(_, it)| it.excludes(&wanted))
        };
        if is_free(&self.locks.gateway.stream().head()) {
            return Ok(());
        } else if self.patience != Patience::Unlimited {
            return Err(self.locks.not_available(&wanted));
        }
        loop {
            self.post(&Round::Open { stragglers: Vec::new(), next_length: Duration::ZERO }).await?;
            // The cluster takes the request away if this worker is marked down.
            let has_ended = |step: &Step| is_free(step) || step.state.locks.of(id).is_none();
            let stream = self.locks.gateway.stream();
            let turn = async {
                loop {
                    let step = follow::until(stream, has_ended).await?;
                    // Those ahead of it get a head start, or all would ask at once, and all but one in vain.
                    let ahead = ahead_in_line(id, &wanted, &step.state.locks).count() as u32;
                    let taken = follow::until(stream, |step| !has_ended(step));
                    if ahead == 0
                        || timeout((HEAD_START * ahead).min(MAX_HEAD_START), taken).await.is_err()
                    {
                        return Ok(step);
                    }
                }
            };
            if is_free(&*self.locks.wait(Awaited::Strong, turn).await?) {
                return Ok(());
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Has a migration ask anew for the locks that it holds, which lets through those who wait for them.
    /// Says whether there were any that it could give up.
    fn step_back(&mut self) -> bool {
        let can_yield = !self.insists() && !self.locks.strong().is_empty();
        if can_yield {
            self.wanted = self.all();
            self.locks.keep_strong(&StrongHoldings::default());
        }
        can_yield
    }

    /// Has a load pass the sessions that wait for its own rows or advisory locks, and says whether that ends a deadlock.
    /// Their running statements are run again after its commit. It cannot pass a lock of an earlier statement.
    async fn spare_own_waiters(&mut self) -> Result<bool> {
        if self.locks.only_copies {
            let mut waiters = BTreeMap::<i32, Vec<i32>>::new();
            for (waiter, blocker) in crate::locks::waits(self.locks.gateway.stream()).await? {
                waiters.entry(blocker).or_default().extend((waiter != 0).then_some(waiter));
            }
            let mut blockers = vec![self.locks.pid];
            self.spared.clear();
            while let Some(blocker) = blockers.pop() {
                let waiters = waiters.remove(&blocker).unwrap_or_default();
                // A negative number stands for a group.
                self.spared.extend(waiters.iter().filter(|&&pid| pid > 0));
                blockers.extend(waiters);
            }
        }
        if self.spared.is_empty() {
            return Ok(false);
        }
        let waiters = holders(&self.locks.gateway, ListHolders::Waiting(self.spared.clone())).await;
        let mut spared =
            waiters.iter().filter(|it| self.spared.contains(&it.pid) && !it.only_copies);
        Ok(!spared.any(|it| it.relied_on.conflicts_with(&self.wanted)))
    }

    /// Whether it can leave a deadlock only by failing.
    fn insists(&self) -> bool {
        self.is_explicit || self.locks.strong.is_firm
    }

    fn all(&self) -> Relations {
        self.wanted.iter().chain(self.locks.strong().iter()).collect()
    }

    /// What it asks of the log at this `turn`, while it waits.
    fn request(&self, turn: u64) -> LockRequest {
        LockRequest {
            owner: self.locks.id,
            turn,
            worker: self.locks.gateway.endpoint().address().clone(),
            held: self.locks.strong().clone(),
            wanted: self.wanted.clone(),
            is_draining: false,
            is_explicit: self.insists(),
            publishes: self.locks.publishes,
            load_spares: self.locks.only_copies.then(|| self.spared.clone()),
        }
    }

    /// Tells the log of `round`. Gives its position, or `None` if another request got there first.
    async fn post(&mut self, round: &Round) -> Result<Option<Position>> {
        self.locks.check_held()?;
        let stream = self.locks.gateway.stream();
        let commit_request_id = stream.next_id();
        let mut request = round.shape(self.request(turn_of(commit_request_id)));
        request.is_explicit |= self.is_firm && *round == Round::Granted;
        let empty = CommitRequest::new(commit_request_id, stream.head().position);
        match stream.submit(CommitRequest { commands: vec![Command::Lock(request)], ..empty }).await
        {
            Ok(position) => follow::reach(stream, position).await.map(|_| Some(position)),
            Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                follow::latest(stream).await.map(|_| None)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Those of `workers` on which a transaction from before `opened` is still in the way a moment later.
    async fn find_stragglers(&mut self, workers: &[WorkerId], opened: Position) -> Vec<WorkerId> {
        let busy =
            self.find_busy(workers, (opened, opened), (DEADLOCK_TIMEOUT, LONG_REPLY_TIMEOUT)).await;
        if busy.iter().any(|worker| self.silent_since.contains_key(worker)) {
            sleep(RETRY_AFTER).await;
        }
        busy
    }

    /// Those of `workers` that still have a transaction in the way after `patience`, or are silent within their lease.
    async fn find_busy(
        &mut self,
        workers: &[WorkerId],
        (after, began_before): (Position, Position),
        (patience, reply_timeout): (Duration, Duration),
    ) -> Vec<WorkerId> {
        let (gateway, asked) = (&self.locks.gateway, Instant::now());
        let placement = gateway.stream().head().state.placement.clone();
        let (owner, wanted, silent_since) = (self.locks.id, &self.wanted, &self.silent_since);
        let call = async |address: Address, after: Position| {
            let (wanted, spares_copies) = (wanted.clone(), self.locks.only_copies);
            let request = AwaitDrained {
                owner,
                wanted,
                after,
                began_before,
                patience,
                spares_copies,
                spared: self.spared.clone(),
            };
            gateway.endpoint().call(&address, request, patience + reply_timeout).await
        };
        let ask = async |worker: WorkerId| {
            // One that is down, or has lost its place, may be far behind.
            let after = if placement.is_up(worker) { after } else { Position::default() };
            let former = gateway.lock_table().former_addresses(worker);
            let former = former.into_iter().map(|address| (address, Position::default()));
            let all = former.chain([(placement.address(worker).clone(), after)]);
            let calls = Vec::from_iter(all.map(|(address, after)| call(address, after)));
            let mut replies = join_all(calls).await;
            // Its transactions have ended with its process, unless it is a firewall that refuses.
            replies.retain(|reply| *reply != Err(CallError::NotListening));
            let is_gone = replies.is_empty();
            let is_drained = if replies.contains(&Ok(Some(false))) {
                Some(false)
            } else {
                (!is_gone && replies.iter().all(|it| *it == Ok(Some(true)))).then_some(true)
            };
            let since = silent_since.get(&worker).copied().into_iter();
            let since = since.chain(gateway.lock_table().down_since(worker)).min();
            (worker, is_drained, is_gone || since.is_some_and(|since| since.elapsed() >= LEASE))
        };
        let members = workers.iter().copied().filter(|it| placement.workers.contains_key(it));
        let (replies, mut busy) = (join_all(Vec::from_iter(members.map(ask))).await, Vec::new());
        for (worker, is_drained, has_expired) in replies {
            match is_drained {
                Some(_) => _ = self.silent_since.remove(&worker),
                None => _ = self.silent_since.entry(worker).or_insert(asked),
            }
            match is_drained {
                Some(true) => {}
                None if has_expired || !is_exclusive(&self.wanted) => {}
                _ => busy.push(worker),
            }
        }
        busy
    }
}

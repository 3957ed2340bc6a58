//! One worker's table of the transactions that hold locks on relations, and what others may ask of it.
//!
//! A weak lock is granted by the stream's head, which is read while the table is locked. So once the head has a
//! drain and the table has no holder in its way, there can be none until the drain ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use weir_cluster::{
    Command, CommitRequestId, LockRequest, MigrationId, Placement, RELATION_LEASE, StrongLocks,
    WorkerId,
};
use weir_log::{Step, Stream};
use weir_net::{Address, Request};
use weir_plan::Relations;
use weir_types::{HashMap, Position};

use super::deadlock::LastSearch;
use super::lines::Lines;
use crate::Gateway;

/// How long a worker may take to list its holders.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);

/// A transaction that holds locks on relations, or waits for some.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    /// The transaction.
    pub id: CommitRequestId,
    /// What clients know its session by.
    pub pid: i32,
    /// Its worker's head when it took its first lock.
    pub began: Position,
    /// Its weak locks.
    pub weak: Relations,
    /// Its strong locks.
    pub strong: Relations,
    /// What it is waiting for.
    pub awaited: Option<Awaited>,
    /// See [`RelationLocks::only_copy`](super::RelationLocks::only_copy).
    #[serde(default, with = "weir_format::Since::<3>")]
    pub only_copies: bool,
    /// See [`RelationLocks::end_statement`](super::RelationLocks::end_statement).
    #[serde(default, with = "weir_format::Since::<3>")]
    pub relied_on: Relations,
}

/// What a transaction can wait for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Awaited {
    /// These weak locks.
    Weak(Relations),
    /// The strong locks of its request in the log.
    Strong,
    /// The end of a running migration.
    Migration(MigrationId),
    /// The sessions with these pids, which have locked something other than a relation.
    Sessions(Vec<i32>),
    /// A [seat](super::lines) in the log. It needs format 5.
    Seat(Box<Standing>),
}

/// A wait for a seat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// What it will ask for.
    pub request: LockRequest,
    /// Those who have the seats. It is filled in for a list.
    pub seated: Vec<CommitRequestId>,
}

/// The transactions of one worker that hold locks on relations.
#[derive(Default)]
pub struct LockTable {
    holders: Mutex<HashMap<CommitRequestId, Holder>>,
    pub(super) lines: Lines,
    pub(super) last_search: LastSearch,
    /// Wakes the drains.
    stirred: Notify,
    strong_released: Notify,
    /// When it last [may have missed a drain](Self::doubt_head), if its head may still lack that.
    in_doubt_since: Mutex<Option<Instant>>,
    /// When this worker first saw each of the others marked down, and at which address.
    down_since: Mutex<BTreeMap<WorkerId, (Instant, Address)>>,
    /// The addresses that members have left, and when. A member's place may have gone to a copy of its folder.
    left: Mutex<Vec<(WorkerId, Address, Instant)>>,
}

/// Shows a transaction as waiting until it is dropped.
pub(super) struct Waiting<'a>(&'a LockTable, CommitRequestId, Option<Awaited>);

/// Lists a transaction that has no lock on a relation yet, until it is dropped. Others may be waiting for its advisory locks.
pub(super) struct Visit<'a>(&'a LockTable, CommitRequestId);

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        self.0.holders.lock().remove(&self.1);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Waiting(table, id, before) = self;
        let ended = table.edit(*id, |holder| std::mem::replace(&mut holder.awaited, before.take()));
        if ended == Some(Some(Awaited::Strong)) {
            table.strong_released.notify_one();
        }
    }
}

/// Whether the transaction `id`, which has `held`, may take the weak locks `wanted`.
pub(super) fn may_share(
    (id, held): (CommitRequestId, &Relations),
    wanted: &Relations,
    locks: &StrongLocks,
) -> bool {
    locks.others_on(id, wanted).all(|(_, request)| {
        // To hold back a transaction that the drain is waiting for would only make it fail.
        let is_awaited = held.conflicts_with(&request.wanted);
        if is_awaited { !wanted.conflicts_with(&request.held) } else { !request.excludes(wanted) }
    })
}

/// The request that follows `last` at `turn`, if its owner has `held` and waits for nothing.
pub(super) fn at_rest(last: &LockRequest, turn: u64, held: Relations) -> LockRequest {
    LockRequest { turn, held, wanted: Relations::default(), is_draining: false, ..last.clone() }
}

impl Holder {
    pub(super) fn new((id, pid): (CommitRequestId, i32), began: Position) -> Holder {
        let (weak, strong, awaited, only_copies, relied_on) = Default::default();
        Holder { id, pid, began, weak, strong, awaited, only_copies, relied_on }
    }
}

impl LockTable {
    pub(super) fn try_share(
        &self,
        (id, pid): (CommitRequestId, i32),
        wanted: &Relations,
        head: impl FnOnce() -> Option<(Position, Arc<StrongLocks>)>,
    ) -> bool {
        let mut holders = self.holders.lock();
        let (Some((position, locks)), none) = (head(), Relations::default()) else { return false };
        let held = holders.get(&id).map_or(&none, |holder| &holder.weak);
        let is_granted = may_share((id, held), wanted, &locks);
        if is_granted {
            let holder = holders.entry(id).or_insert_with(|| Holder::new((id, pid), position));
            holder.weak.extend(wanted.iter());
        }
        is_granted
    }

    /// Notes that a drain may have gone on without waiting for this worker to hear of it. A lock that was granted by
    /// an older head than the log's present one might lapse at once.
    fn doubt_head(&self) {
        *self.in_doubt_since.lock() = Some(Instant::now());
    }

    /// The head of `stream`, unless that is [in doubt](Self::doubt_head).
    pub(super) fn informed_head(&self, stream: &Stream) -> Option<Arc<Step>> {
        let (mut since, head) = (self.in_doubt_since.lock(), stream.head());
        since.take_if(|at| stream.proved(at.elapsed()).is_some_and(|it| it <= head.position));
        since.is_none().then_some(head)
    }

    pub(super) fn list(&self, (id, pid): (CommitRequestId, i32), head: Position) {
        self.holders.lock().entry(id).or_insert_with(|| Holder::new((id, pid), head));
    }

    pub(super) fn visit(&self, (id, pid): (CommitRequestId, i32), head: Position) -> Visit<'_> {
        self.list((id, pid), head);
        Visit(self, id)
    }

    pub(super) fn wait(&self, id: CommitRequestId, awaited: Awaited) -> Waiting<'_> {
        let before = self.edit(id, |holder| holder.awaited.replace(awaited)).flatten();
        self.stirred.notify_waiters();
        Waiting(self, id, before)
    }

    pub(super) fn set_only_copies(&self, id: CommitRequestId, only_copies: bool) {
        self.edit(id, |holder| holder.only_copies = only_copies);
        self.stirred.notify_waiters();
    }

    pub(super) fn set_relied_on(&self, id: CommitRequestId, weak: &Relations) {
        self.edit(id, |holder| holder.relied_on.clone_from(weak));
    }

    pub(super) fn set_weak(&self, id: CommitRequestId, weak: &Relations) {
        self.edit(id, |holder| holder.weak.clone_from(weak));
        self.stirred.notify_waiters();
    }

    pub(super) fn set_strong(&self, id: CommitRequestId, strong: &Relations) {
        self.edit(id, |holder| holder.strong.clone_from(strong));
        self.strong_released.notify_one();
    }

    pub(super) fn remove(&self, id: CommitRequestId) {
        let holder = self.holders.lock().remove(&id).expect("it was listed");
        self.stirred.notify_waiters();
        if !holder.strong.is_empty() {
            self.strong_released.notify_one();
        }
    }

    /// The transaction of the session `pid`, if it has strong locks.
    pub(super) fn strong_holder(&self, pid: i32, locks: &StrongLocks) -> Option<CommitRequestId> {
        let holders = self.holders.lock();
        let mut own = locks.all().iter().filter_map(|request| holders.get(&request.owner));
        own.find(|it| it.pid == pid && !it.strong.is_empty()).map(|it| it.id)
    }

    fn edit<T>(&self, id: CommitRequestId, edit: impl FnOnce(&mut Holder) -> T) -> Option<T> {
        self.holders.lock().get_mut(&id).map(edit)
    }

    /// Ends when one of this worker's requests may need a [correction](Self::correction).
    pub async fn until_strong_released(&self) {
        self.strong_released.notified().await;
    }

    /// The command that takes from `request`, which is this worker's, what its owner has given up. Releases reach
    /// the log this way whether they come of a rollback, a cancelled wait or a restart.
    pub fn correction(&self, request: &LockRequest) -> Option<Command> {
        let holders = self.holders.lock();
        let Some(holder) = holders.get(&request.owner) else {
            return Some(Command::Unlock(request.owner));
        };
        let held = request.held.intersection(&holder.strong);
        let is_current = held == request.held && request.wanted.is_empty();
        (!is_current && holder.awaited != Some(Awaited::Strong)).then(|| {
            // The owner leaves room between its turns, so its next request still wins.
            Command::Lock(at_rest(request, request.turn + 1, held))
        })
    }

    /// Starts the lease of each worker that `placement` newly marks down, and of each address that one has left.
    pub fn observe(&self, placement: &Placement) {
        let (mut down_since, mut left) = (self.down_since.lock(), self.left.lock());
        // A member moves only while it is down.
        for (&worker, (_, address)) in &*down_since {
            if placement.workers.get(&worker).is_some_and(|it| it.address != *address) {
                left.push((worker, address.clone(), Instant::now()));
            }
        }
        left.retain(|(_, address, since)| {
            since.elapsed() < RELATION_LEASE && placement.worker_located_at(address).is_none()
        });
        let since = |worker| down_since.get(&worker).map_or_else(Instant::now, |it| it.0);
        let down = placement.down_workers();
        *down_since = down.map(|it| (it, (since(it), placement.address(it).clone()))).collect();
    }

    pub(super) fn down_since(&self, worker: WorkerId) -> Option<Instant> {
        self.down_since.lock().get(&worker).map(|it| it.0)
    }

    /// Where a process may still have transactions that it began as `worker`.
    pub(super) fn former_addresses(&self, worker: WorkerId) -> Vec<Address> {
        let left = self.left.lock();
        let within_lease =
            left.iter().filter(|it| it.0 == worker && it.2.elapsed() < RELATION_LEASE);
        within_lease.map(|it| it.1.clone()).collect()
    }

    /// A transaction that is in the way of `request`, if there is one. It looks first at the `last` that was.
    pub(super) fn straggler(
        &self,
        request: &AwaitDrained,
        last: Option<CommitRequestId>,
    ) -> Option<CommitRequestId> {
        let holders = self.holders.lock();
        let mut all = last.and_then(|id| holders.get(&id)).into_iter().chain(holders.values());
        all.find(|holder| request.awaits(holder)).map(|holder| holder.id)
    }

    /// Whether `request` is of a closed round that waits for a transaction which may be queued behind that very round.
    pub(super) fn is_futile(&self, request: &AwaitDrained, locks: &StrongLocks) -> bool {
        let others = locks.others_on(request.owner, &request.wanted).map(|(_, other)| other);
        let mut queued = others.filter(|it| it.wanted.conflicts_with(&request.wanted));
        let holders = self.holders.lock();
        locks.of(request.owner).is_some_and(|it| it.is_draining)
            && queued.any(|it| holders.get(&it.owner).is_some_and(|it| request.awaits(it)))
    }

    /// Says whether it is drained, once that is so or to wait is futile.
    async fn until_drained(&self, request: &AwaitDrained, stream: &Stream) -> bool {
        let mut straggler = None;
        loop {
            let stirred = self.stirred.notified();
            straggler = self.straggler(request, straggler);
            if straggler.is_none() || self.is_futile(request, &stream.head().state.locks) {
                return straggler.is_none();
            }
            stirred.await;
        }
    }
}

/// Asks a worker to reply as soon as none of its transactions is in the way of a strong lock.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AwaitDrained {
    pub owner: CommitRequestId,
    pub wanted: Relations,
    /// The position that the worker must have reached first. With none, it grants no lock until it has caught up.
    pub after: Position,
    /// Later transactions do not count.
    pub began_before: Position,
    pub patience: Duration,
    /// Whether it is for a load, which does not wait for those who only copy.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub spares_copies: bool,
    /// The sessions whose running statements it does not wait for either, since they wait for its own.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub spared: BTreeSet<i32>,
}

impl AwaitDrained {
    fn awaits(&self, holder: &Holder) -> bool {
        holder.id != self.owner
            && holder.began < self.began_before
            && holder.weak.conflicts_with(&self.wanted)
            && !(self.spares_copies && holder.only_copies)
            && (!self.spared.contains(&holder.pid) || holder.relied_on.conflicts_with(&self.wanted))
    }
}

impl Request for AwaitDrained {
    const METHOD: &'static str = "locks.drained";
    /// Whether none is. `None` if the worker is too far behind the log to tell.
    type Reply = Option<bool>;
}

/// Asks a worker for some of its holders.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum ListHolders {
    All,
    /// Those that are waiting, with the sessions that the leader knows to wait for other locks.
    Waiting(BTreeSet<i32>),
}

impl Request for ListHolders {
    const METHOD: &'static str = "locks.holders";
    type Reply = Vec<Holder>;
}

/// Answers the other workers' questions about the table of `gateway`.
pub(crate) fn serve(gateway: &Gateway) {
    // Until now an earlier process has answered for it, or none.
    gateway.lock_table().doubt_head();
    let this = gateway.clone();
    gateway.endpoint().serve(move |request: AwaitDrained| {
        let this = this.clone();
        async move {
            if request.after == Position::default() {
                this.lock_table().doubt_head();
            }
            this.reach(request.after).await.ok()?;
            let drained = this.lock_table().until_drained(&request, this.stream());
            Some(timeout(request.patience, drained).await == Ok(true))
        }
    });
    let this = gateway.clone();
    gateway.endpoint().serve(move |request: ListHolders| {
        let holders = this.lock_table().holders.lock();
        let listed = holders.values().filter(|holder| match &request {
            ListHolders::All => true,
            ListHolders::Waiting(pids) => holder.awaited.is_some() || pids.contains(&holder.pid),
        });
        let mut listed = Vec::from_iter(listed.cloned());
        drop(holders);
        for holder in &mut listed {
            if let Some(Awaited::Seat(standing)) = &mut holder.awaited {
                standing.seated = this.lock_table().lines.seated_before(holder.id);
            }
        }
        std::future::ready(listed)
    });
}

/// The holders on every worker that is up and answers.
pub(super) async fn holders(gateway: &Gateway, request: ListHolders) -> Vec<Holder> {
    let placement = gateway.stream().head().state.placement.clone();
    let ask = async |worker: WorkerId| {
        let (address, request) = (placement.address(worker), request.clone());
        gateway.endpoint().call(address, request, LIST_TIMEOUT).await.unwrap_or_default()
    };
    join_all(placement.up_workers().iter().copied().map(ask)).await.concat()
}

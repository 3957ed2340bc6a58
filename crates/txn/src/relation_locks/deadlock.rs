//! Finds cycles of waits that pass through a lock on a relation, or through a running migration or load.
//!
//! Weak locks never conflict, so each such cycle has a transaction that asks for a strong lock, or one that waits for a
//! migration. Only those look for one, by asking every worker who is waiting, and the leader who waits for rows and
//! advisory locks. A worker makes one search for all its waiters. Every worker [ranks](super::graph) a cycle alike, so exactly one gives
//! way. The leader finds the other cycles.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use weir_cluster::CommitRequestId;
use weir_types::{Error, Position, SqlState};

use super::DEADLOCK_TIMEOUT;
use super::graph::{Deadlocks, Waits};
use super::table::{Awaited, Holder, ListHolders, holders};
use crate::Gateway;

/// A search that has cleared a transaction is good for this long for each of its edges, and for a timeout at most.
const GOOD_PER_EDGE: Duration = Duration::from_micros(500);
/// A search among so many takes about a millisecond.
const FEW_WAITERS: usize = 500;

/// A worker's last search, and when that began.
#[derive(Default)]
pub(super) struct LastSearch(Mutex<Option<(Instant, Deadlocks)>>);

/// What a transaction in a deadlock must do.
#[derive(PartialEq)]
pub(super) enum Remedy {
    GiveWay,
    /// Ask the log without a [seat](super::lines).
    Overtake,
}

/// Ends when the transaction `id`, which is waiting, must give way in a deadlock.
pub(super) async fn until_victim(
    gateway: &Gateway,
    id: CommitRequestId,
    is_for_migration: bool,
) -> Error {
    loop {
        sleep(DEADLOCK_TIMEOUT).await;
        let looks = is_for_migration || gateway.stream().head().state.locks.of(id).is_some();
        if looks && must_yield(gateway, id).await {
            return detected();
        }
    }
}

/// The same, for a session that waits for a row or an advisory lock. It can be the victim only if it has strong locks.
pub(crate) async fn until_session_is_victim(gateway: &Gateway, pid: i32) -> Error {
    match gateway.lock_table().strong_holder(pid, &gateway.stream().head().state.locks) {
        Some(id) => until_victim(gateway, id, false).await,
        None => std::future::pending().await,
    }
}

/// Ends when the transaction `id`, which is waiting for a seat, must do something else.
pub(super) async fn until_remedy(gateway: &Gateway, id: CommitRequestId) -> Remedy {
    loop {
        sleep(DEADLOCK_TIMEOUT).await;
        if let Some(remedy) = remedy_for(gateway, id).await {
            return remedy;
        }
    }
}

/// Whether the transaction `id`, which is waiting, is the one that must give way in a deadlock.
pub(super) async fn must_yield(gateway: &Gateway, id: CommitRequestId) -> bool {
    remedy_for(gateway, id).await == Some(Remedy::GiveWay)
}

/// Only a search that began after the call can give a remedy.
async fn remedy_for(gateway: &Gateway, id: CommitRequestId) -> Option<Remedy> {
    let remedy = |found: &Deadlocks| match found.victims.contains(&id) {
        true => Some(Remedy::GiveWay),
        false => found.stuck.contains(&id).then_some(Remedy::Overtake),
    };
    let (asked, mut last) = (Instant::now(), gateway.lock_table().last_search.0.lock().await);
    if let Some((began, found)) = &*last {
        let good_for = GOOD_PER_EDGE.saturating_mul(found.size as u32).min(DEADLOCK_TIMEOUT);
        if *began >= asked || remedy(found).is_none() && *began + good_for >= asked {
            return remedy(found);
        }
    }
    let began = Instant::now();
    remedy(&last.insert((began, search(gateway).await)).1)
}

async fn search(gateway: &Gateway) -> Deadlocks {
    let edges = crate::locks::waits(gateway.stream()).await.unwrap_or_default();
    // Weir's own jobs all have one pid.
    let edges = edges.into_iter().filter(|&(a, b)| a != 0 && b != 0);
    let (groups, edges): (Vec<_>, Vec<_>) = edges.partition(|&(from, _)| from < 0);
    let mut blockers = BTreeMap::<i32, Vec<i32>>::new();
    edges.into_iter().for_each(|(pid, blocker)| blockers.entry(pid).or_default().push(blocker));
    let mut waiters =
        holders(gateway, ListHolders::Waiting(blockers.keys().copied().collect())).await;
    for waiter in waiters.iter_mut().filter(|it| it.awaited.is_none()) {
        waiter.awaited = blockers.remove(&waiter.pid).map(Awaited::Sessions);
    }
    waiters.extend(blockers.into_iter().map(|(pid, blockers)| {
        let stranger = Holder::new((gateway.stream().next_id(), pid), Position::default());
        Holder { awaited: Some(Awaited::Sessions(blockers)), ..stranger }
    }));
    let (state, is_long) = (gateway.stream().head().state.clone(), waiters.len() > FEW_WAITERS);
    let find = move || Waits::new(&waiters, &groups, &state).deadlocks();
    if is_long { gateway.host().blocking(find).await } else { find() }
}

pub(super) fn detected() -> Error {
    Error::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
        .with_detail("This transaction waited for another that was waiting for one of its locks.")
}

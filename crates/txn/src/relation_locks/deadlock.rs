//! Finds cycles of waits that pass through a lock on a relation, or through a running migration or load.
//!
//! Weak locks never conflict, so each such cycle has a transaction with a request in the log, or one that waits for a
//! migration. Only those look for one, by asking every worker who is waiting, and the leader who waits for rows and
//! advisory locks. They all rank the cycle alike, so exactly one gives way. The leader finds the other cycles.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::sleep;
use weir_cluster::{ClusterState, CommitRequestId};
use weir_types::{Error, Position, SqlState};

use super::DEADLOCK_TIMEOUT;
use super::copies::is_for_load;
use super::drain::ahead_in_line;
use super::table::{Awaited, Holder, ListHolders, holders};
use crate::Gateway;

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
    match gateway.lock_table().strong_holder(pid) {
        Some(id) => until_victim(gateway, id, false).await,
        None => std::future::pending().await,
    }
}

/// Whether the transaction `id`, which is waiting, is the one that must give way in a deadlock.
pub(super) async fn must_yield(gateway: &Gateway, id: CommitRequestId) -> bool {
    let mut blockers = BTreeMap::<i32, Vec<i32>>::new();
    let edges = crate::locks::waits(gateway.stream()).await.unwrap_or_default();
    // Weir's own jobs all have one pid.
    for (waiter, blocker) in edges.into_iter().filter(|&(a, b)| a != 0 && b != 0) {
        blockers.entry(waiter).or_default().push(blocker);
    }
    let mut waiters =
        holders(gateway, ListHolders::Waiting(blockers.keys().copied().collect())).await;
    for (pid, blockers) in blockers {
        let awaited = Some(Awaited::Sessions(blockers));
        match waiters.iter_mut().find(|it| it.pid == pid && it.awaited.is_none()) {
            Some(waiter) => waiter.awaited = awaited,
            None => {
                let stranger = Holder::new((gateway.stream().next_id(), pid), Position::default());
                waiters.push(Holder { awaited, ..stranger });
            }
        }
    }
    victim(id, &waiters, &gateway.stream().head().state) == Some(id)
}

pub(super) fn detected() -> Error {
    Error::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
        .with_detail("This transaction waited for another that was waiting for one of its locks.")
}

/// Who gives way, if `start` is in a cycle. First comes a migration that the cluster can run again, then a
/// transaction's migration, then a firm lock, then one that only waits for a migration, and last a load. Among equals it is the youngest.
pub(super) fn victim(
    start: CommitRequestId,
    waiters: &[Holder],
    state: &ClusterState,
) -> Option<CommitRequestId> {
    let ahead = reachable(start, waiters, |from, to| waits_for(from, to, state));
    let behind = reachable(start, waiters, |to, from| waits_for(from, to, state));
    let in_cycle = |id| ahead.contains(id) && behind.contains(id);
    let requests = state.locks.all().iter().filter(|request| in_cycle(&request.owner));
    let last = requests.max_by_key(|it| {
        (!is_for_load(it, state), it.publishes.is_some() && it.held.is_empty(), !it.is_explicit)
    });
    let others = waiters.iter().filter(|it| matches!(it.awaited, Some(Awaited::Migration(_))));
    let others = others.filter(|it| in_cycle(&it.id)).map(|it| (it.began, it.id));
    let other = others.max().filter(|_| last.is_none_or(|it| is_for_load(it, state)));
    other.map(|(_, id)| id).or(last.map(|request| request.owner))
}

/// The waiters to which a path of at least one edge leads from `start`.
fn reachable(
    start: CommitRequestId,
    waiters: &[Holder],
    has_edge: impl Fn(&Holder, &Holder) -> bool,
) -> BTreeSet<CommitRequestId> {
    let mut unvisited = Vec::from_iter(waiters.iter().find(|waiter| waiter.id == start));
    let mut reached = BTreeSet::new();
    while let Some(from) = unvisited.pop() {
        let next = waiters.iter().filter(|to| to.id != from.id && has_edge(from, to));
        unvisited.extend(next.filter(|to| reached.insert(to.id)));
    }
    reached
}

/// A drain ends by itself, so those whom it holds back do not count as waiting for its owner.
pub(super) fn waits_for(waiter: &Holder, other: &Holder, state: &ClusterState) -> bool {
    let locks = &state.locks;
    match &waiter.awaited {
        None => false,
        Some(Awaited::Weak(wanted)) => wanted.conflicts_with(&other.strong),
        Some(Awaited::Strong) => locks.of(waiter.id).is_some_and(|request| {
            let is_in_line =
                waiter.weak.is_empty() && waiter.strong.is_empty() && request.publishes.is_none();
            let mut ahead = ahead_in_line(waiter.id, &request.wanted, locks);
            request.wanted.conflicts_with(&other.weak) && !(waiter.only_copies && other.only_copies)
                || request.wanted.conflicts_with(&other.strong)
                || is_in_line && ahead.any(|it| it.owner == other.id)
        }),
        // Whatever works for a migration does so in the name of the session that asked for it.
        Some(Awaited::Migration(id)) => {
            let pid = state.migrations.get(id).map(|running| running.migration.pid);
            other.pid != 0 && pid == Some(other.pid)
                || locks.of(other.id).is_some_and(|it| it.publishes == Some(*id))
        }
        Some(Awaited::Sessions(pids)) => pids.contains(&other.pid),
    }
}

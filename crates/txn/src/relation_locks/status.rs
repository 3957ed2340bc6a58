//! The locks on relations across the cluster, for `pg_locks` and `pg_blocking_pids`.

use weir_cluster::StrongLocks;
use weir_plan::{LockMode, ObjectId, Relations};

use super::deadlock::waits_for;
use super::table::{Awaited, Holder, ListHolders, holders};
use crate::Gateway;

/// A lock that a session holds or waits for.
pub struct RelationLock {
    /// The session.
    pub pid: i32,
    /// What is locked.
    pub relation: ObjectId,
    /// How.
    pub mode: LockMode,
    /// Whether it is held.
    pub is_granted: bool,
}

/// Every lock on the workers that answer.
pub async fn list(gateway: &Gateway) -> Vec<RelationLock> {
    let (holders, mut all) = (holders(gateway, ListHolders::All).await, Vec::new());
    let locks = gateway.stream().head().state.locks.clone();
    for holder @ Holder { pid, weak, strong, .. } in &holders {
        let lock = |is_granted| {
            move |(relation, mode)| RelationLock { pid: *pid, relation, mode, is_granted }
        };
        all.extend(weak.iter().chain(strong.iter()).map(lock(true)));
        all.extend(wanted(holder, &locks).into_iter().flat_map(Relations::iter).map(lock(false)));
    }
    all
}

/// The pid of each session that waits for a lock, with that of one which it waits for.
pub async fn waits(gateway: &Gateway) -> Vec<(i32, i32)> {
    // Weak locks alone make nobody wait.
    let state = gateway.stream().head().state.clone();
    if state.locks.all().is_empty() && state.migrations.is_empty() {
        return Vec::new();
    }
    let (holders, mut edges) = (holders(gateway, ListHolders::All).await, Vec::new());
    let state = gateway.stream().head().state.clone();
    for waiter in holders.iter().filter(|holder| holder.awaited.is_some()) {
        let blockers =
            holders.iter().filter(|it| it.id != waiter.id && waits_for(waiter, it, &state));
        edges.extend(blockers.map(|blocker| (waiter.pid, blocker.pid)));
    }
    edges
}

fn wanted<'a>(holder: &'a Holder, locks: &'a StrongLocks) -> Option<&'a Relations> {
    match holder.awaited.as_ref()? {
        Awaited::Weak(wanted) => Some(wanted),
        Awaited::Strong => Some(&locks.of(holder.id)?.wanted),
        Awaited::Migration(_) | Awaited::Sessions(_) => None,
    }
}

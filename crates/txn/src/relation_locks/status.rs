//! The locks on relations across the cluster, for `pg_locks` and `pg_blocking_pids`.

use weir_cluster::ClusterState;
use weir_plan::{LockMode, ObjectId, Relations};

use super::graph::{Waits, request_of};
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
    let state = gateway.stream().head().state.clone();
    for holder @ Holder { pid, weak, strong, .. } in &holders {
        let lock = |is_granted| {
            move |(relation, mode)| RelationLock { pid: *pid, relation, mode, is_granted }
        };
        all.extend(weak.iter().chain(strong.iter()).map(lock(true)));
        all.extend(wanted(holder, &state).into_iter().flat_map(Relations::iter).map(lock(false)));
    }
    all
}

/// The pids of those for whose locks on relations the session `pid` waits.
pub async fn blockers(gateway: &Gateway, pid: i32) -> Vec<i32> {
    // Weak locks alone make nobody wait.
    let state = gateway.stream().head().state.clone();
    if state.locks.all().is_empty() && state.migrations.is_empty() {
        return Vec::new();
    }
    let holders = holders(gateway, ListHolders::All).await;
    let state = gateway.stream().head().state.clone();
    let waits = Waits::new(&holders, &[], &state);
    (0..holders.len())
        .filter(|&at| holders[at].pid == pid)
        .flat_map(|at| waits.blockers(at))
        .collect()
}

fn wanted<'a>(holder: &'a Holder, state: &'a ClusterState) -> Option<&'a Relations> {
    match holder.awaited.as_ref()? {
        Awaited::Weak(wanted) => Some(wanted),
        Awaited::Strong | Awaited::Seat(_) => Some(&request_of(holder, state)?.wanted),
        Awaited::Migration(_) | Awaited::Sessions(_) => None,
    }
}

//! The strong locks on relations: those of migrations, `TRUNCATE` and `LOCK`.
//!
//! They are in the log, so that every worker knows them without asking, and an election loses none.
//! The weak locks of reads and writes are not: each worker keeps its own.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_plan::Relations;

use crate::{CommitRequestId, MigrationId};

/// The strong locks that one transaction holds or waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    /// The transaction.
    pub owner: CommitRequestId,
    /// Rises with each of its requests, so that a delayed one cannot replace a later one.
    pub turn: u64,
    /// The worker that runs it.
    pub worker: Address,
    /// What it has been granted.
    pub held: Relations,
    /// What it is waiting for.
    pub wanted: Relations,
    /// Whether newcomers are held back from `wanted`, while those who conflict with it finish.
    pub is_draining: bool,
    /// Whether its client has asked for a lock or relies on one, which then cannot be taken back unnoticed.
    pub is_explicit: bool,
    /// The running migration that it will publish.
    pub publishes: Option<MigrationId>,
    /// If it is a load's, the sessions that it does not wait for, since they wait for its own. Nor does it wait for a `COPY`.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub load_spares: Option<BTreeSet<i32>>,
}

impl LockRequest {
    /// Whether it keeps another transaction from taking `locks` now.
    pub fn excludes(&self, locks: &Relations) -> bool {
        locks.conflicts_with(&self.held) || self.is_draining && locks.conflicts_with(&self.wanted)
    }
}

/// Every transaction's request, oldest first. No two exclude each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrongLocks(Vec<LockRequest>);

impl StrongLocks {
    /// Every request, oldest first.
    pub fn all(&self) -> &[LockRequest] {
        &self.0
    }

    /// The request of `owner`.
    pub fn of(&self, owner: CommitRequestId) -> Option<&LockRequest> {
        self.0.iter().find(|request| request.owner == owner)
    }

    /// The requests of all but `owner`.
    pub fn others(&self, owner: CommitRequestId) -> impl Iterator<Item = &LockRequest> {
        self.0.iter().filter(move |request| request.owner != owner)
    }

    /// Whether `request` may replace the last one of its owner.
    pub(crate) fn admits(&self, request: &LockRequest) -> bool {
        let is_excluded = |other: &LockRequest| {
            other.excludes(&request.held) || request.is_draining && other.excludes(&request.wanted)
        };
        // A lock is held only after a drain, so not if the request has been taken away meanwhile.
        self.of(request.owner).map_or(request.held.is_empty(), |last| last.turn < request.turn)
            && !self.others(request.owner).any(is_excluded)
    }

    pub(crate) fn set(&mut self, request: &LockRequest) {
        match self.0.iter_mut().find(|last| last.owner == request.owner) {
            Some(last) => last.clone_from(request),
            None => self.0.push(request.clone()),
        }
    }

    pub(crate) fn remove(&mut self, owner: CommitRequestId) {
        self.0.retain(|request| request.owner != owner);
    }
}

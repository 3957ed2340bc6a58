//! The strong locks on relations: those of migrations, `TRUNCATE` and `LOCK`.
//!
//! They are in the log, so that every worker knows them without asking, and an election loses none.
//! The weak locks of reads and writes are not: each worker keeps its own.

mod stored;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_plan::{ObjectId, Relations};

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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "stored::StrongLocks", into = "stored::StrongLocks")]
pub struct StrongLocks {
    requests: Vec<Arc<LockRequest>>,
    index: LazyIndex,
}

/// Is made when it is first used. Every statement and every waiter looks at the requests, and must not look at all of them.
#[derive(Debug, Default)]
struct LazyIndex(OnceLock<Index>);

/// The places of the requests, sorted.
#[derive(Debug)]
struct Index {
    by_owner: Vec<(CommitRequestId, usize)>,
    by_relation: Vec<(ObjectId, usize)>,
}

impl Clone for LazyIndex {
    fn clone(&self) -> Self {
        LazyIndex::default()
    }
}

impl PartialEq for LazyIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl StrongLocks {
    /// Every request, oldest first.
    pub fn all(&self) -> &[Arc<LockRequest>] {
        &self.requests
    }

    fn index(&self) -> &Index {
        self.index.0.get_or_init(|| {
            let (mut by_owner, mut by_relation) = (Vec::new(), Vec::new());
            for (place, request) in self.requests.iter().enumerate() {
                by_owner.push((request.owner, place));
                by_relation
                    .extend(request.held.ids().chain(request.wanted.ids()).map(|it| (it, place)));
            }
            by_owner.sort_unstable();
            by_relation.sort_unstable();
            Index { by_owner, by_relation }
        })
    }

    /// How many requests came before that of `owner`.
    pub fn place_of(&self, owner: CommitRequestId) -> Option<usize> {
        places(&self.index().by_owner, owner).next()
    }

    /// The request of `owner`.
    pub fn of(&self, owner: CommitRequestId) -> Option<&LockRequest> {
        Some(&self.requests[self.place_of(owner)?])
    }

    /// The requests of all but `owner`.
    pub fn others(&self, owner: CommitRequestId) -> impl Iterator<Item = &LockRequest> {
        self.requests.iter().map(|it| &**it).filter(move |request| request.owner != owner)
    }

    /// Those of them that name any of `relations`, each with its place. One may come several times.
    pub fn others_on<'a>(
        &'a self,
        owner: CommitRequestId,
        relations: &Relations,
    ) -> impl Iterator<Item = (usize, &'a LockRequest)> {
        let all = relations.ids().flat_map(|id| places(&self.index().by_relation, id));
        all.map(|place| (place, &*self.requests[place])).filter(move |(_, it)| it.owner != owner)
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
        let new = Arc::new(request.clone());
        match self.requests.iter_mut().find(|last| last.owner == request.owner) {
            Some(last) => *last = new,
            None => self.requests.push(new),
        }
        self.index = LazyIndex::default();
    }

    pub(crate) fn remove(&mut self, owner: CommitRequestId) {
        self.requests.retain(|request| request.owner != owner);
        self.index = LazyIndex::default();
    }
}

fn places<K: Copy + Ord>(sorted: &[(K, usize)], key: K) -> impl Iterator<Item = usize> {
    let from = sorted.partition_point(|it| it.0 < key);
    sorted[from..].iter().take_while(move |it| it.0 == key).map(|it| it.1)
}

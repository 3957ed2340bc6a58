//! The last grant of each strong lock on a relation, which tells whether a weak lock has *lapsed*.
//!
//! A worker grants a weak lock by some state of the log in which no strong one is in its way. The lock has lapsed if a later
//! entry has granted one that is, and its transaction then cannot commit. That is decided by the order of the log alone. It
//! does not matter whom the drain asked, who answered, or how old the worker's state was.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Catalog, LockMode, ObjectId, Relations, SharedMap};

use crate::{ClusterState, CommitRequestId, LockRequest, StrongLocks};

/// The locks on a relation that has been dropped are remembered until there have been so many more grants.
const GRANTS_AFTER_A_DROP: u64 = 1024;

/// The grants so far, which are numbered from 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LockGrants {
    count: u64,
    /// For each mode there is at most one grant to a load, and one to anything else.
    last: SharedMap<ObjectId, Arc<[LockGrant]>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LockGrant {
    mode: LockMode,
    /// See [`LockRequest::load_spares`].
    load_spares: Option<BTreeSet<i32>>,
    owner: CommitRequestId,
    number: u64,
    /// The number of the last such grant to any other owner, or 0.
    to_another: u64,
}

/// The weak locks of one transaction, as it last found them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WeakLocks {
    /// The transaction.
    pub owner: CommitRequestId,
    /// What clients know its session by.
    pub pid: i32,
    /// Whether it has done nothing under them but `COPY`, so that loads need not wait for it.
    pub only_copies: bool,
    /// The locks, all on relations that existed then.
    pub relations: Relations,
    /// Those of them that its finished statements rely on. A load may pass the others, if it waits for that load.
    pub relied_on: Relations,
    /// The [count of grants](ClusterState::grant_count) then.
    pub grants_seen: u64,
}

impl LockGrants {
    /// Records what `request` holds that its owner did not hold in `before`.
    pub fn add(&mut self, request: &LockRequest, before: &StrongLocks, catalog: &Catalog) {
        let none = Relations::default();
        let new = request.held.without(before.of(request.owner).map_or(&none, |it| &it.held));
        let number = self.count + 1;
        // The weakest keeps out no reader or writer.
        for (relation, mode) in new.iter().filter(|it| it.1 > LockMode::ShareUpdateExclusive) {
            let (owner, load_spares) = (request.owner, request.load_spares.clone());
            let mut grants = self.last.get(&relation).map_or_else(Vec::new, |it| it.to_vec());
            let is_alike = |it: &mut LockGrant| {
                it.mode == mode && it.load_spares.is_some() == load_spares.is_some()
            };
            let replaced = grants.extract_if(.., is_alike).next();
            let to_another = replaced.map_or(0, |it| it.last_except_to(owner));
            grants.push(LockGrant { mode, load_spares, owner, number, to_another });
            self.last.insert(relation, grants.into());
            self.count = number;
        }
        if self.count == number && number.is_multiple_of(GRANTS_AFTER_A_DROP) {
            let last = self.last.clone();
            let is_recent = |it: &LockGrant| it.number + GRANTS_AFTER_A_DROP > number;
            self.last.retain(|id| catalog.object(*id).is_some() || last[id].iter().any(is_recent));
        }
    }
}

impl LockGrant {
    fn last_except_to(&self, owner: CommitRequestId) -> u64 {
        if self.owner == owner { self.to_another } else { self.number }
    }

    fn has_passed(&self, relation: ObjectId, weak: &WeakLocks) -> bool {
        let lock = Relations::from_iter([(relation, self.mode)]);
        let is_spared = |pids: &BTreeSet<i32>| {
            weak.only_copies || pids.contains(&weak.pid) && !lock.conflicts_with(&weak.relied_on)
        };
        self.last_except_to(weak.owner) > weak.grants_seen
            && lock.conflicts_with(&weak.relations)
            && !self.load_spares.as_ref().is_some_and(is_spared)
    }
}

impl ClusterState {
    /// How often strong locks that keep out readers or writers have been granted, since the cluster has had format 3.
    pub fn grant_count(&self) -> u64 {
        self.grants.count
    }

    /// Whether another transaction has been granted a lock in the way of `weak`.
    pub fn have_lapsed(&self, weak: &WeakLocks) -> bool {
        let LockGrants { count, last } = &self.grants;
        match count.checked_sub(weak.grants_seen) {
            Some(0) => false,
            Some(unseen) => weak.relations.ids().any(|id| match last.get(&id) {
                Some(grants) => grants.iter().any(|it| it.has_passed(id, weak)),
                None => unseen > GRANTS_AFTER_A_DROP && self.catalog.object(id).is_none(),
            }),
            // The log has gone back.
            None => true,
        }
    }
}

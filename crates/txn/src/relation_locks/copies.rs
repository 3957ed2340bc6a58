//! The locks of a `COPY`.
//!
//! A staged load gives its table new indexes, and takes no row locks. So before it is published, it waits for the
//! transactions that have written or locked the table's rows. It does not wait for another `COPY`, which has yet to do either.

use weir_cluster::{ClusterState, LockRequest, MigrationId};
use weir_plan::{LockMode, ObjectId, Relations};
use weir_types::{Result, TableId};

use super::{Patience, RelationLocks};

pub(super) fn is_for_load(request: &LockRequest, state: &ClusterState) -> bool {
    state.loads().any(|(id, _)| request.publishes == Some(id))
}

impl RelationLocks {
    /// What a `COPY` into `table` takes among its weak locks, for as long as it may come to be staged. Others can share
    /// that, but a transaction's DDL waits for it, since a load would fail that transaction.
    pub fn of_copy(table: TableId) -> Relations {
        Relations::from_iter([(ObjectId::Table(table), LockMode::ShareUpdateExclusive)])
    }

    /// Gives that up.
    pub fn end_copy(&mut self, table: TableId) {
        self.keep_weak(self.weak.without(&RelationLocks::of_copy(table)));
    }

    /// Gives up weak locks that nothing rests on, so that no migration has to step back for them while it waits.
    pub fn give_up(&mut self, unused: &Relations) {
        if !self.is_explicit {
            self.keep_weak(self.weak.without(unused));
        }
    }

    /// Lets loads pass its weak locks until it next asks for any. Its transaction must have written no rows.
    pub fn only_copy(&mut self) {
        if self.is_listed {
            let state = self.gateway.stream().head().state.clone();
            self.note_lapses(&state);
            self.only_copies = true;
            self.table().set_only_copies(self.id, true);
        }
    }

    /// Ends that. It gives up the locks that a load may have passed, and so must wait to take them again.
    pub(super) fn stop_only_copying(&mut self) {
        self.table().set_only_copies(self.id, false);
        let state = self.gateway.stream().head().state.clone();
        self.note_lapses(&state);
        self.only_copies = false;
        let weaken = |(id, mode)| {
            let mut loads = state.locks.others(self.id).filter(|it| is_for_load(it, &state));
            let is_passed = loads.any(|it| it.excludes(&Relations::from_iter([(id, mode)])));
            (id, if is_passed { LockMode::AccessShare } else { mode })
        };
        self.keep_weak(self.weak.iter().map(weaken).collect());
    }

    /// Keeps all but plain readers out of `table`, for the publication of its `load`. Safe to cancel.
    /// A restore and a subscription have taken no locks so far, and take none now.
    pub async fn lock_for_load(&mut self, table: TableId, load: MigrationId) -> Result<()> {
        if !self.only_copies || self.weak.is_empty() {
            return Ok(());
        }
        self.will_publish(load);
        let wanted = Relations::from_iter([(ObjectId::Table(table), LockMode::Exclusive)]);
        self.lock(&wanted, false, Patience::Unlimited).await
    }
}

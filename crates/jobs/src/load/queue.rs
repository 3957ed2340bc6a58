//! What a `COPY` must wait for before it can be staged. It waits without a lock on its table, so that no migration has
//! to step back for it.

use std::sync::Arc;

use weir_cluster::{Migration, MigrationId};
use weir_log::Step;
use weir_plan::{LockMode, ObjectId, Relations};
use weir_txn::Gateway;
use weir_txn::follow::{self, harmless};
use weir_txn::relation_locks::{Awaited, RelationLocks};
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::reshapes;
use weir_types::{Result, TableId};

use super::Load;

/// What is ahead of a load.
pub enum Ahead {
    /// A migration that is about to change the columns that its rows would be read by, or is waiting for the table's
    /// loads to end.
    Migration(MigrationId),
    /// An open transaction that has altered the table, and that the load would fail.
    Transaction(TableId),
}

impl Load {
    /// What a load into `table` would have to wait for. If nothing, `locks` keep it so.
    pub fn ahead(table: TableId, step: &Arc<Step>, locks: &mut RelationLocks) -> Option<Ahead> {
        let reader = Relations::from_iter([(ObjectId::Table(table), LockMode::AccessShare)]);
        for (&id, running) in &step.state.migrations {
            let Migration { waits, publish, .. } = &running.migration;
            let is_ahead = |wanted: Relations| {
                wanted.conflicts_with(&reader) && !wanted.conflicts_with(locks.weak())
            };
            // A notice does not say which locks its migration will need.
            if locks.is_empty() && waits.as_ref().is_some_and(|it| it.tables.contains(&table))
                || reshapes(publish, &step.state.catalog, table)
                    && Draft::publication(step, id)
                        .is_some_and(|it| is_ahead(it.locks_to_publish()))
            {
                return Some(Ahead::Migration(id));
            }
        }
        let is_free = locks.try_share(&RelationLocks::of_copy(table))
            || locks.weak().names(ObjectId::Table(table));
        (!is_free).then_some(Ahead::Transaction(table))
    }
}

impl Ahead {
    /// Waits until it is out of the way. Something else may be ahead by then.
    pub async fn outlast(self, worker: &Gateway, locks: &RelationLocks) -> Result<()> {
        let altering = match self {
            Ahead::Migration(id) => return locks.outlast(id).await,
            Ahead::Transaction(table) => RelationLocks::of_copy(table),
        };
        let is_free =
            |step: &Step| !step.state.locks.others(locks.id()).any(|it| it.excludes(&altering));
        let free = follow::until(worker.stream(), is_free);
        locks.wait(Awaited::Weak(altering.clone()), free).await.map(drop).map_err(harmless)
    }
}

//! How a declared migration lets a transaction pass, when each waits for the other.
//!
//! Its edits were bound to a catalog that the transaction is about to change, so they are void. One entry therefore turns
//! it into a waiting migration with the same id, and its statements are run again afterwards. The indexes that it has
//! built lose their names and go on being maintained, and the next try takes them over.

use weir_cluster::{Command, Migration, MigrationId, Waiting};
use weir_plan::{Catalog, Edit, Index, IndexClauses, ObjectId};
use weir_txn::follow::{MAX_ATTEMPTS, concurrent_change};
use weir_types::Result;

use crate::{Migrations, progress};

impl Migrations {
    /// Has the backfilled migration `id` step back, unless it has ended or done so.
    pub(crate) async fn step_back(&self, id: MigrationId) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let step = self.latest().await?;
            let running = step.state.migrations.get(&id);
            let running = running.filter(|it| it.migration.waits.is_none() && it.is_backfilled());
            let Some(old) = running.map(|it| &it.migration) else { return Ok(()) };
            let catalog = &step.state.catalog;
            let spares =
                Vec::from_iter(old.backfill.iter().filter_map(|&it| {
                    catalog.index(it).and_then(|index| as_spare(index, catalog))
                }));
            let is_kept =
                |edit: &Edit| spares.iter().any(|it| *edit == Edit::Remove(ObjectId::Index(it.id)));
            let undo = old.undo.iter().filter(|edit| !is_kept(edit)).cloned();
            let edits = undo.chain(spares.iter().cloned().map(Edit::from)).collect();
            let objects = progress::subjects(&old.publish).join(", ");
            let built = spares.iter().map(Index::storage);
            let migration = Some(Migration {
                waits: Some(Waiting { objects, ..Waiting::default() }),
                succeeds: Some(id),
                holder: old.holder.clone(),
                pid: old.pid,
                spare_indexes: built.chain(old.spare_indexes.iter().copied()).collect(),
                ..Migration::default()
            });
            let declaration = Command::Declare { base: catalog.version(), edits, migration };
            if self.race(declaration, self.empty_commit_request(step.position)).await?.is_some() {
                return Ok(());
            }
        }
        Err(concurrent_change())
    }
}

/// A backfilled `index` as one that Weir has made, unless it is of columns that come only with its migration.
fn as_spare(index: &Index, catalog: &Catalog) -> Option<Index> {
    let table = catalog.table(index.table)?;
    let tested = index.predicate().into_iter().flat_map(|it| it.columns());
    let held = index.columns.iter().chain(index.held.iter().flatten()).copied();
    let is_old = |column: usize| table.columns.get(column).is_some_and(|it| !it.is_vacant());
    (table.is_visible() && held.chain(tested).all(is_old)).then(|| Index {
        name: format!("weir_spare_{}", index.id),
        ready: true,
        implicit: true,
        constraint: false,
        clauses: IndexClauses::default(),
        ..index.clone()
    })
}

//! The end of a migration: checking old rows, building and warming views, and publishing or aborting.

use weir_cluster::{ClusterState, Command, MigrationId};
use weir_exec::Constraint;
use weir_plan::{Catalog, Edit, ObjectId};
use weir_types::Result;

use super::Migrations;
use super::phases::predecessor;

impl Migrations {
    /// Sees through a migration whose backfill is done.
    pub(super) async fn conclude(&self, id: MigrationId) -> Result<()> {
        let step = self.0.stream.head();
        let Some(running) = step.state.migrations.get(&id) else { return Ok(()) };
        if !pending_constraints(&step.state, id).is_empty()
            && let Err(error) = self.check(id).await
        {
            return self.submit(Command::Abort(id, error)).await;
        }
        let catalog = &step.state.catalog;
        for edit in &running.migration.undo {
            let Edit::Remove(ObjectId::View(stand_in)) = edit else { continue };
            for reader in catalog.view(*stand_in).iter().flat_map(|view| &view.readers) {
                self.0.views.built(reader.id).await;
                if let Some(old) = predecessor(catalog, catalog, reader) {
                    self.0.views.warm(old, reader.id).await;
                }
            }
        }
        self.submit(Command::Publish(id)).await
    }
}

/// The constraints that a running migration has declared, and must check.
pub(super) fn pending_constraints(state: &ClusterState, id: MigrationId) -> Vec<Constraint> {
    let undo = &state.migrations[&id].migration.undo;
    if undo.is_empty() {
        return Vec::new();
    }
    let mut without = Catalog::clone(&state.catalog);
    without.apply(undo);
    Constraint::added(&without, &state.catalog)
}

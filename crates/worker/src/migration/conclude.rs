//! The end of a migration: checking old rows, building and warming views, and publishing or aborting.

use weir_cluster::{Command, MigrationId};
use weir_plan::{Edit, ObjectId};
use weir_types::Result;

use super::Migrations;
use super::phases::predecessor;

impl Migrations {
    /// Sees through a migration whose backfill is done.
    pub(super) async fn conclude(&self, id: MigrationId) -> Result<()> {
        let end = match self.prepare(id).await {
            Ok(()) => Command::Publish(id),
            Err(error) => Command::Abort(id, error),
        };
        self.submit(end).await
    }

    /// Does what remains between a migration's backfill and its publication. Fails with the error of a
    /// row that breaks one of its constraints.
    pub(super) async fn prepare(&self, id: MigrationId) -> Result<()> {
        let step = self.0.stream.head();
        let Some(running) = step.state.migrations.get(&id) else { return Ok(()) };
        if !running.migration.constraints.is_empty() {
            self.check(id).await?;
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
        Ok(())
    }
}

//! The end of a migration: checking old rows, building stored tables, and publishing or aborting.

use weir_cluster::{Command, MigrationId, abridged};
use weir_plan::{Edit, ObjectId};
use weir_types::Result;

use super::Migrations;
use super::check::Task;

impl Migrations {
    /// Sees through a migration whose backfill is done.
    pub(super) async fn conclude(&self, id: MigrationId) -> Result<()> {
        let end = match self.prepare(id).await {
            Ok(()) => Command::Publish(id),
            Err(error) => Command::Abort(id, abridged(&error)),
        };
        self.submit(end).await
    }

    /// Does what remains between a migration's backfill and its publication. Fails with the error of a
    /// row that breaks one of its constraints.
    pub(super) async fn prepare(&self, id: MigrationId) -> Result<()> {
        let step = self.0.stream.head();
        let Some(running) = step.state.migrations.get(&id) else { return Ok(()) };
        if !running.migration.constraints.is_empty() {
            self.for_each_shard(Task::Check(id)).await?;
        }
        let stored = running.migration.undo.iter().filter_map(|edit| match edit {
            Edit::Remove(ObjectId::Table(table)) => Some(*table),
            _ => None,
        });
        // Losing contact with the log is no reason to abort.
        while self.built(&Vec::from_iter(stored.clone())).await.is_err() {}
        Ok(())
    }
}

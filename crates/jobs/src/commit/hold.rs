//! A migration that belongs to an open transaction is aborted once its worker no longer holds it.

use std::sync::Arc;

use weir_cluster::MigrationId;
use weir_log::Step;
use weir_plan::Catalog;
use weir_txn::follow::{concurrent_change, cut_off};
use weir_txn::schema::draft::published;
use weir_types::Result;

use crate::Migrations;

/// Keeps a migration from being taken for abandoned.
pub(crate) struct Hold {
    pub migrations: Migrations,
    pub id: MigrationId,
}

impl Hold {
    pub fn new(migrations: &Migrations, id: MigrationId) -> Hold {
        migrations.0.held.lock().push(id);
        Hold { migrations: migrations.clone(), id }
    }

    /// Fails if the migration has been aborted by `step`.
    pub fn check(&self, step: &Step) -> Result<()> {
        if step.state.migrations.contains_key(&self.id) {
            return Ok(());
        }
        Err(step.state.abort_reason(self.id).cloned().unwrap_or_else(cut_off))
    }

    /// Ends a migration that has no edits. If this fails, it is abandoned a moment later.
    pub async fn withdraw(self) {
        if self.migrations.abort(self.id, concurrent_change()).await.is_ok() {
            let _ = self.migrations.latest().await;
        }
    }

    /// The catalog that there would be if the migration were published at `step`.
    pub(super) fn catalog_at(&self, step: &Step) -> Result<Arc<Catalog>> {
        self.check(step)?;
        let mut catalog = published(&step.state);
        Arc::make_mut(&mut catalog).apply(&step.state.migrations[&self.id].migration.publish);
        Ok(catalog)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut held = self.migrations.0.held.lock();
        let at = held.iter().position(|id| *id == self.id).expect("it was pushed");
        held.swap_remove(at);
    }
}

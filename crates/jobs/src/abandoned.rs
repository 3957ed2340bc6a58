//! Replaces the computed indexes that this worker's store has given up as too costly for one entry.
//!
//! Each replica that has done so tries. An index is known by its storage, so all but the first find nothing left to do.

use std::time::Duration;

use tokio::time::sleep;

use crate::Migrations;
use crate::verify::RETRY_AFTER;

const INTERVAL: Duration = Duration::from_secs(5);

impl Migrations {
    pub(crate) async fn rebuild_abandoned(self) {
        loop {
            sleep(INTERVAL).await;
            for storage in self.0.shards.backfills().abandoned().await {
                let catalog = self.0.stream.head().state.catalog.clone();
                let index = catalog.indexes().find(|it| it.ready && it.storage() == storage);
                let Some((table, _)) = index.and_then(|it| catalog.projected(it)) else { continue };
                tracing::info!(
                    table = table.name,
                    "a view's index was too costly for one write, and is being rebuilt"
                );
                if let Err(error) = self.rebuild(table.id, &[storage].into()).await {
                    tracing::warn!(%error, "a view's index has not been rebuilt, and will be later");
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}

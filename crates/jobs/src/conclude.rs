//! The end of a migration: checking old rows, building stored tables, and publishing or aborting.

use tokio::time::sleep;
use weir_cluster::{Command, MigrationId, abridged};
use weir_plan::{Edit, ObjectId};
use weir_txn::carry::REFRESH_INTERVAL;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::writers::Change;
use weir_types::{Result, SqlState};

use crate::Migrations;
use crate::check::Task;
use crate::wait::{OPEN_POLL, Wait};

impl Migrations {
    /// Sees through a migration whose backfill is done.
    pub async fn conclude(&self, id: MigrationId) -> Result<()> {
        let mut wait = Wait::new(self, self.0.stream.next_id());
        wait.before_publishing(id);
        let prepared = async {
            self.prepare(id).await?;
            loop {
                match self.outlast_writers(id, &mut wait).await {
                    Err(error) if error.code != SqlState::QUERY_CANCELED => sleep(OPEN_POLL).await,
                    outcome => return outcome,
                }
            }
        };
        let end = match prepared.await {
            Ok(()) => Command::Publish(id),
            Err(error) => Command::Abort(id, abridged(&error)),
        };
        self.submit(end).await?;
        wait.end(Some(self.latest().await?.position)).await;
        Ok(())
    }

    /// Waits for the open transactions that the publication of a migration would fail.
    async fn outlast_writers(&self, id: MigrationId, wait: &mut Wait) -> Result<()> {
        while let Some(draft) = Draft::publication(&self.0.stream.head(), id) {
            // Others may be waiting for it, as for a transaction.
            let change = Change::of(&draft).in_transaction(std::iter::empty()).at_publication();
            if wait.is_clear(&change).await {
                break;
            }
            wait.for_writers((&draft, &change), REFRESH_INTERVAL, &Guard::default()).await?;
        }
        Ok(())
    }

    /// Does what remains between a migration's backfill and its publication. Fails with the error of a
    /// row that breaks one of its constraints.
    pub async fn prepare(&self, id: MigrationId) -> Result<()> {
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

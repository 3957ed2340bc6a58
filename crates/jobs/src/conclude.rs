//! The end of a migration: checking old rows, and publishing or aborting.

use weir_cluster::{Command, CommitRequest, MigrationId, abridged};
use weir_log::Refusal;
use weir_txn::follow::concurrent_change;
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::Draft;
use weir_types::{Result, SqlState};

use crate::Migrations;
use crate::check::passes;
use crate::wait::Wait;

impl Migrations {
    /// Sees through a migration whose backfill is done.
    pub async fn conclude(&self, id: MigrationId) -> Result<()> {
        if let Err(error) = self.prepare(id).await {
            return self.submit(Command::Abort(id, abridged(&error))).await;
        }
        let draft = Draft::publication(&self.0.stream.head(), id).ok_or_else(concurrent_change)?;
        let (wanted, mut locks) = (draft.locks_to_publish(), self.locks_for(id));
        let mut wait = Wait::new(self, &mut locks);
        wait.before_publishing(id);
        let end = loop {
            let prepared = async {
                wait.for_locks(&draft, &wanted, &Guard::default()).await?;
                self.0.gateway.check_bounds_of(&draft).await
            };
            match prepared.await {
                Ok(()) => break Command::Publish(id),
                // Losing contact with the log is no reason to abort, or to check the rows again.
                Err(error) if passes(&error) => self.0.stream.next_proof().await,
                Err(error) if error.code == SqlState::DEADLOCK_DETECTED && self.can_rerun(id) => {
                    self.step_back(id).await?;
                    wait.locks.release();
                    wait.end().await;
                    return Ok(());
                }
                Err(error) => break Command::Abort(id, abridged(&error)),
            }
        };
        let commands = [end].into_iter().chain(wait.locks.unlock()).collect();
        let empty = self.empty_commit_request(self.0.stream.head().position);
        match self.0.stream.submit(CommitRequest { commands, ..empty }).await {
            Err(Refusal::Doomed(error)) => self.submit(Command::Abort(id, error)).await?,
            verdict => _ = verdict?,
        }
        wait.end().await;
        Ok(())
    }

    /// Whether the cluster can run the statements of a migration again. If not, its worker does.
    fn can_rerun(&self, id: MigrationId) -> bool {
        let head = self.0.stream.head();
        head.state.migrations.get(&id).is_some_and(|it| !it.migration.statements.is_empty())
    }

    /// No locks yet, in the name of the session that asked for a running migration.
    pub(crate) fn locks_for(&self, id: MigrationId) -> RelationLocks {
        let pid = self.0.stream.head().state.migrations.get(&id).map(|it| it.migration.pid);
        RelationLocks::new(&self.0.gateway, pid.unwrap_or_default())
    }

    /// Does what remains between a migration's backfill and its publication. Fails with the error of a
    /// row that breaks one of its constraints.
    pub async fn prepare(&self, id: MigrationId) -> Result<()> {
        let step = self.0.stream.head();
        let Some(running) = step.state.migrations.get(&id) else { return Ok(()) };
        if !running.migration.constraints.is_empty() {
            self.check_shards(id).await?;
        }
        Ok(())
    }
}

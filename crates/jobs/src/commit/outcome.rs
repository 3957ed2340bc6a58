//! The wait of a statement for the end of the migration that it has declared.

use tokio::time::Instant;
use weir_cluster::MigrationId;
use weir_log::Step;
use weir_txn::follow::in_doubt;
use weir_txn::interrupt::Guard;
use weir_types::{Error, Position, Result, SqlState};

use crate::Migrations;
use crate::wait::unless;

impl Migrations {
    /// A position at which the migration declared at `declared` has been published.
    pub(super) async fn outcome(
        &self,
        id: MigrationId,
        declared: Position,
        guard: &Guard,
    ) -> Result<Position> {
        self.await_outcome(id, declared, guard).await.unwrap_or_else(|| Err(in_doubt()))
    }

    /// The same, or `None` if the log has not said how it ended. The cluster sees a declared migration
    /// through by itself, so no failure here says anything about it, and none can be passed on.
    async fn await_outcome(
        &self,
        id: MigrationId,
        declared: Position,
        guard: &Guard,
    ) -> Option<Result<Position>> {
        self.reach(declared).await.ok()?;
        let ended = async {
            let is_over = |step: &Step| !step.state.migrations.contains_key(&id);
            loop {
                let step =
                    guard.run(self.until(|it| is_over(it) || it.state.is_waiting(id))).await?;
                if is_over(&step) {
                    return Ok::<_, Error>(step);
                }
                let waited = self.until(|it| is_over(it) || !it.state.is_waiting(id));
                // The workers that have the log may all be unable to change the schema until others return.
                let left_out = async {
                    self.0.stream.until_left_out().await;
                    in_doubt()
                };
                unless(guard.wait(Instant::now(), waited), left_out).await?;
            }
        };
        let step = match ended.await {
            // If the publication wins the race with this, the statement has succeeded after all.
            Err(stop)
                if matches!(stop.code, SqlState::QUERY_CANCELED | SqlState::LOCK_NOT_AVAILABLE) =>
            {
                self.abort(id, stop).await.ok()?;
                self.end_of(id).await.ok()?
            }
            step => step.ok()?,
        };
        Some(step.state.outcome(id)?.map(|()| step.position).map_err(Error::clone))
    }

    /// Waits for what has been committed at `position` to be readable everywhere. It can fail only with `40003`.
    pub(crate) async fn announce(&self, position: Position) -> Result<()> {
        self.0.stream.everywhere(position).await
    }
}

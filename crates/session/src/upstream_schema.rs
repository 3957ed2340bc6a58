//! A strict statement is bound by its upstream's schema as that was when it was sent.
//!
//! A run waits for the upstream's barrier, and then binds again. But an error of binding and the description of a prepared
//! statement reach the client before any run, so they wait for that barrier too. The run then has it already.

use std::time::Duration;

use tokio::time::timeout;
use weir_plan::SubscriptionId;
use weir_txn::followed::FollowedTables;
use weir_txn::statement::Outline;
use weir_types::{Position, Result};
use weir_upstream::Freshness;

use crate::Session;

/// A description waits no longer than this. If it turns out to be old, its client is told to prepare the statement again.
const DESCRIPTION_PATIENCE: Duration = Duration::from_secs(1);

impl Session {
    /// Waits for the upstreams of the tables that `text` mentions, after it has failed to bind. Gives a position that has their
    /// schemas, unless there was nothing to wait for. Fails as a read of those tables would.
    pub(crate) async fn await_schemas_in(&mut self, text: &str) -> Result<Option<Position>> {
        let state = self.worker.stream().head().state.clone();
        let is_mentioned = |id| {
            let text = text.to_lowercase();
            state
                .catalog
                .followed_by(id)
                .any(|(table, _)| text.contains(&table.name.to_lowercase()))
        };
        let own = state
            .subscriptions
            .iter()
            .filter(|(_, it)| it.definition.database == self.path().database);
        let ids = Vec::from_iter(own.map(|(id, _)| id).filter(|&id| is_mentioned(id)));
        self.await_barriers(ids).await
    }

    /// Waits a moment for the upstreams of a statement that is about to be described. Says whether it should be bound again.
    pub(crate) async fn await_schemas_of(&mut self, binding: &Outline) -> bool {
        let Some(tables) = binding.followed.as_ref().filter(|_| !binding.reads_materialized_view)
        else {
            return false;
        };
        let state = self.worker.stream().head().state.clone();
        let is_live = |&id: &_| state.subscriptions.get(id).is_some_and(|it| !it.is_failing);
        let barriers = self.await_barriers(tables.subscriptions().filter(is_live).collect());
        matches!(timeout(DESCRIPTION_PATIENCE, barriers).await, Ok(Ok(Some(_))))
    }

    async fn await_barriers(&mut self, ids: Vec<SubscriptionId>) -> Result<Option<Position>> {
        if !self.are_tables_strict()
            || self.settings.current.after_lsn.is_some()
            || self.past().is_some()
        {
            return Ok(None);
        }
        let (guard, none, mut floor) = (self.fresh_guard(), FollowedTables::default(), None);
        for id in ids {
            if self.barrier(id).is_none() {
                let barrier = self.worker.upstreams().await_readable(
                    (&none, id),
                    Position(0),
                    Freshness::Latest,
                );
                let position = guard.run(barrier).await?;
                self.proofs.add_barrier(id, position);
                floor = floor.max(Some(position));
            }
        }
        Ok(floor)
    }
}

//! A transaction's reads of [followed tables](crate::upstream). Its snapshot is taken before it is known to read any.
//! So a transaction that begins by reading waits a moment for its upstreams, and otherwise it is refreshed if need be.

use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use weir_cluster::Settings;
use weir_plan::SubscriptionId;
use weir_txn::followed::{FollowedTables, is_fresh};
use weir_txn::statement::Binding;
use weir_types::{Position, Result, SqlState};
use weir_upstream::Freshness;

use crate::Session;
use crate::settings::Consistency;

impl Session {
    /// Waits until the log has all that the upstreams of its database have committed, and gives those of which that is known.
    /// One that is slow or away is passed over, since the transaction may not need it.
    pub(super) async fn await_live_upstreams(&mut self) -> Result<Vec<SubscriptionId>> {
        let (settings, usual) = (&self.settings.current, Settings::default().max_staleness);
        let is_strict = match settings.consistency {
            Consistency::Strict => true,
            Consistency::Auto => {
                settings.max_staleness <= Some(usual) && settings.after_lsn.is_none()
            }
            _ => false,
        };
        if !is_strict || self.is_read_committed() {
            return Ok(Vec::new());
        }
        let (head, since) =
            (self.worker.stream().head(), self.worker.now() - usual.as_micros() as i64);
        let own = head
            .state
            .subscriptions
            .iter()
            .filter(|(_, it)| it.definition.database == settings.path.database);
        let live = Vec::from_iter(own.map(|(id, _)| id).filter(|&id| is_fresh(&head, id, since)));
        drop(head);
        // Most of the statement's time is left for its own work.
        let patience = settings.statement_timeout.map_or(usual, |it| usual.min(it / 4));
        let deadline = Instant::now() + patience;
        let (none, mut fresh) = (FollowedTables::default(), Vec::new());
        for id in live {
            let barrier =
                self.worker.upstreams().await_readable((&none, id), Position(0), Freshness::Latest);
            let is_met = self
                .guard
                .run(async { Ok(matches!(timeout_at(deadline, barrier).await, Ok(Ok(_)))) });
            fresh.extend(is_met.await?.then_some(id));
        }
        Ok(fresh)
    }

    /// Gives the transaction a snapshot at which it may read `tables`, and says whether `binding` is still good.
    pub(super) async fn meet_upstream(
        &mut self,
        read @ (binding, tables): (&Binding, &FollowedTables),
    ) -> Result<bool> {
        let (guard, is_read_committed) = (self.guard.clone(), self.is_read_committed());
        let Some(open) = self.transaction.as_ref().filter(|open| open.data.is_some()) else {
            return Ok(true);
        };
        let mut is_fresh =
            !is_read_committed && tables.subscriptions().all(|id| open.fresh_for.contains(&id));
        loop {
            let snapshot = self.data().workspace.step().clone();
            let has_lsn = tables.subscriptions().all(|id| self.has_lsn_at(&snapshot, id));
            if is_fresh && has_lsn && tables.unreadable_at(&snapshot).is_none() {
                break;
            }
            let floor = guard.run(self.await_upstream(read, snapshot.position, is_fresh)).await?;
            is_fresh = true;
            if floor > snapshot.position
                && !self.try_refresh(guard.run(self.worker.reach(floor)).await?).await?
            {
                self.check_upstream_at(read, &snapshot, self.now()).map_err(|mut error| {
                    // It has lost to no rival.
                    if self.in_block() && !self.has_changed_anything() {
                        error.code = SqlState::CANNOT_CONNECT_NOW;
                    }
                    error
                })?;
            }
        }
        let fresh_for = &mut self.open_implicit().fresh_for;
        fresh_for.retain(|known| tables.subscriptions().all(|id| id != *known));
        fresh_for.extend(tables.subscriptions());
        Ok(Arc::ptr_eq(&binding.catalog, &self.catalog()))
    }
}

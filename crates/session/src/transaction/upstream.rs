//! A transaction's reads of [followed tables](crate::upstream). Its snapshot may have been taken before it was known
//! to read any, so it is refreshed if need be.

use std::sync::Arc;

use weir_txn::followed::FollowedTables;
use weir_txn::statement::Binding;
use weir_types::Result;

use crate::Session;

impl Session {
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
            if is_fresh && tables.unreadable_at(&snapshot).is_none() {
                break;
            }
            let floor = guard.run(self.await_upstream(read, snapshot.position, is_fresh)).await?;
            is_fresh = true;
            if floor > snapshot.position
                && !self.try_refresh(guard.run(self.worker.reach(floor)).await?).await?
            {
                self.check_upstream_at(read, &snapshot, self.now())?;
            }
        }
        let fresh_for = &mut self.open_implicit().fresh_for;
        fresh_for.retain(|known| tables.subscriptions().all(|id| id != *known));
        fresh_for.extend(tables.subscriptions());
        Ok(Arc::ptr_eq(&binding.catalog, &self.catalog()))
    }
}

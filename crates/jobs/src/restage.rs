//! How a transaction's migration steps back in a deadlock.
//!
//! It takes its exclusive locks only to publish. By then a transaction that holds a weak lock may be waiting for the
//! migration to end, as a staged `COPY` must. PostgreSQL would have queued the two, so neither should fail. The migration
//! [steps back](crate::step_back), which spends the ids of its objects, and its statements are staged again. That is sound
//! only if its client cannot tell.

use tokio::time::{Instant, sleep};
use weir_cluster::MigrationId;
use weir_plan::ObjectId;
use weir_txn::commit::Committing;
use weir_txn::follow::harmless;
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::Draft;
use weir_types::{Error, Result, SqlState};

use crate::Migrations;
use crate::commit::HEAD_START;

const MAX_STEPS_BACK: u32 = 8;

impl Migrations {
    /// Does `work` for a transaction that is still `listed` as some migrations that have stepped back. To cancel one cancels it.
    pub(crate) async fn cancelled_with<T>(
        &self,
        listed: Vec<MigrationId>,
        guard: &Guard,
        work: impl Future<Output = T>,
    ) -> T {
        let relay = async {
            let mut step = self.0.stream.head();
            while !listed.is_empty() {
                let mut reasons = listed.iter().filter_map(|&id| step.state.abort_reason(id));
                if reasons.any(|it| it.code == SqlState::QUERY_CANCELED) {
                    guard.interrupt.cancel();
                    break;
                }
                step = self.0.stream.wait_for(step.position.next()).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = relay => never,
            outcome = work => outcome,
        }
    }

    /// A new draft of the statements of `staged`, if `error` is a deadlock that has voided their migration. Otherwise,
    /// or if they would not come to the same, it gives that error. They have stepped back so many times `earlier`.
    pub(crate) async fn restage_after(
        &self,
        (error, earlier): (Error, u32),
        (staged, transaction): (&Draft, &Committing),
        locks: &mut RelationLocks,
        guard: &Guard,
    ) -> Result<Draft> {
        if error.code != SqlState::DEADLOCK_DETECTED || !is_detached(staged, transaction) {
            return Err(error);
        }
        // Its statements take these again. The locks on what it has read or written must stay.
        locks.give_up(&staged.locks_to_stage().weak().without(&transaction.relations()));
        let has_stepped_back = locks.stop_publishing() || locks.is_empty();
        // A lock that it still has may be what closed the cycle, and would do so each time.
        let most = if locks.is_empty() { MAX_STEPS_BACK } else { locks.strong().is_empty().into() };
        if !has_stepped_back || earlier >= most {
            return Err(error);
        }
        sleep(HEAD_START).await;
        loop {
            let step = self.latest().await.map_err(harmless)?;
            let mut draft = Draft::new(&step);
            for request in staged.requests() {
                draft = match self.extend(&mut draft, request, transaction.now(), guard).await {
                    Ok((next, _)) if next.fill().is_none() => next,
                    Err(stop) if stop.code == SqlState::QUERY_CANCELED => return Err(stop),
                    _ => return guard.check().and(Err(error)),
                };
            }
            if self.make_way((&draft, &draft.locks_to_stage().strong()), locks, guard).await? {
                continue;
            }
            let shared = draft.locks_to_stage().weak();
            if !locks.try_share(&shared) {
                guard.wait(Instant::now(), locks.share(&shared)).await?;
                continue;
            }
            // Other changes of its relations may come first, unless its client has learned how those were.
            let is_blind =
                !transaction.has_seen_schema() && !staged.has_skipped() && !draft.has_skipped();
            if !is_detached(&draft, transaction) || !is_blind && staged.moved_to(&step).is_none() {
                return Err(error);
            } else if draft.moved_to(&self.latest().await.map_err(harmless)?).is_some() {
                return Ok(draft);
            }
        }
    }
}

/// Whether none of the rows that `transaction` has read or written depends on what `draft` makes.
fn is_detached(draft: &Draft, transaction: &Committing) -> bool {
    let (rows, changed) = (transaction.transaction(), draft.locks_to_publish());
    let is_as_it_was = |&table: &_| {
        draft.base().table(table).is_some()
            && !changed.names(ObjectId::Table(table))
            && draft.base().indexes_of(table) == draft.catalog().indexes_of(table)
    };
    draft.fills().next().is_none()
        && rows.private_draws().is_empty()
        && rows.tables().iter().all(is_as_it_was)
}

//! Keeping the rows of a batch from changing while its client reads replies that it has asked for.
//!
//! A reply that has been sent cannot be replaced, so the batch fails if a rival changes it. PostgreSQL's row locks keep
//! such rivals waiting. Here [precedence](weir_txn::losses) does, for a moment, and only for a batch that has written
//! and may write all that it has read. No verdict rests on that: the commit is checked like any other.

use tokio::time::{Instant, timeout_at};
use weir_cluster::Submission;
use weir_log::Refusal;
use weir_plan::{Amendment, Catalog};
use weir_txn::losses::MAX_IDLE;
use weir_txn::pace;
use weir_types::Result;

use super::Session;

/// The leader is sent a batch's writes each time that it is asked, so one with more than this does not ask.
const MAX_WRITTEN_BYTES: usize = 4 << 20;

impl Session {
    /// Reserves the rows that the open batch has read, behind any other that has reserved those which it writes.
    /// It may ask `until` a time that its first request sets. Fails, and stays open, if the rows have changed already.
    pub async fn reserve_rows(&mut self, until: &mut Option<Instant>) -> Result<()> {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        let may_ask = data.is_some_and(|data| {
            let transaction = &data.workspace.transaction;
            transaction.has_writes()
                && transaction.bytes_copied_on_write() <= MAX_WRITTEN_BYTES
                && data.draft.is_none()
                && !data.workspace.only_reads_some(self.role())
        });
        if !may_ask || until.is_some_and(|until| until <= Instant::now()) {
            return Ok(());
        }
        if until.is_none() {
            // A place that an earlier batch has left must not be kept for ever.
            self.losses.release(self.worker.stream());
        }
        let until = *until.get_or_insert(Instant::now() + MAX_IDLE);
        pace(self.fuel_to_end()).await;
        while let Ok(Err(refusal @ Refusal::Conflict { .. })) = timeout_at(until, self.ask()).await
        {
            let conflict = self.refused(refusal).await;
            if !self.data().workspace.outlive_stored_tables().await {
                return Err(conflict);
            }
        }
        Ok(())
    }

    async fn ask(&mut self) -> Result<(), Refusal> {
        let worker = self.worker.clone();
        let workspace = &self.data().workspace;
        let Submission { changes, mut amendments, .. } = workspace.submission();
        // Writers of a counter do not conflict, and need not wait for each other.
        amendments.retain(|it| is_unconditional(it, workspace.transaction.catalog()));
        let [first, second] = [(); 2].map(|()| workspace.validation_besides(&amendments));
        if changes.is_empty() || first.reads.is_empty() {
            return Ok(());
        }
        let precedence = Some(self.losses.while_idle(worker.stream()));
        worker.submit(Submission { changes, precedence, is_waiting: true, ..first }).await?;
        // Rivals that were on their way are not held back.
        worker.submit(second).await.map(drop)
    }
}

/// Whether its statements would end in the same way on any row that has its key.
fn is_unconditional(amendment: &Amendment, catalog: &Catalog) -> bool {
    catalog.table(amendment.table).is_some_and(|table| {
        let mut tested = amendment.revisions.iter().flat_map(|revision| revision.filter.columns());
        tested.all(|column| catalog.primary_key(table).columns.contains(&column))
    })
}

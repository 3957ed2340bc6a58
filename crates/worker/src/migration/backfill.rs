//! Copying one shard of a table into a new index, a page at a time, through the log.
//!
//! Each page is scanned at the newest position, so no snapshot is held for long. It names the cursor
//! that it starts from, so it takes effect once, whoever sends it and however often.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use weir_cluster::{BackfillPage, Cursor, Submission};
use weir_log::Step;
use weir_plan::{Lookup, Target};
use weir_store::Priority;
use weir_types::{IndexId, PackedRow, Position, Result, ShardId};

use super::Migrations;

/// While clients are writing, a page is followed by a rest this many times as long as it took.
/// Several shards are scanned at once, and a write waits behind the pages of them all.
const REST_PER_PAGE: u32 = 8;
const MAX_REST: Duration = Duration::from_secs(1);

impl Migrations {
    /// Carries on from the log's cursor to the end of the shard.
    pub(super) async fn backfill(
        &self,
        index: IndexId,
        shard: ShardId,
        pages: &Semaphore,
    ) -> Result<()> {
        let mut watched_from = self.0.stream.head().position;
        loop {
            let _turn = pages.acquire().await.expect("the semaphore is never closed");
            let (step, started) = (self.0.stream.head(), Instant::now());
            let Some(page) = self.scan(&step, index, shard).await? else { return Ok(()) };
            let (is_last, rows) = (page.to == Cursor::Done, page.rows.len());
            let empty = Submission::new(self.0.stream.next_id(), step.position);
            let position =
                self.0.stream.submit(Submission { backfill: Some(page), ..empty }).await?;
            self.0.backfilled_rows.inc_by(rows as u64);
            self.reach(position).await?;
            if is_last {
                return Ok(());
            }
            // A page takes longer as the cluster gets busier, and then so does the rest after it.
            if self.has_seen_writes(std::mem::replace(&mut watched_from, position)).await {
                sleep((started.elapsed() * REST_PER_PAGE).min(MAX_REST)).await;
            }
        }
    }

    /// The next page as of `step`, unless there is none to send.
    async fn scan(
        &self,
        step: &Step,
        index: IndexId,
        source: ShardId,
    ) -> Result<Option<BackfillPage>> {
        let Some(cursors) = step.state.cursors(index) else { return Ok(None) };
        let from = cursors[usize::from(source.0)].clone();
        let resume = match &from {
            Cursor::Start => None,
            Cursor::At(cursor) => Some(cursor.clone()),
            Cursor::Done => return Ok(None),
        };
        let catalog = &step.state.catalog;
        let table = catalog.index(index).and_then(|index| catalog.table(index.table));
        let primary = table.expect("an index that is being built has a table").primary;
        let lookup =
            Lookup { index: primary, target: Target::Shard(source), selection: Arc::default() };
        let page = self.0.shards.page(step.position, lookup, resume, Priority::Backfill).await?;
        let rows = page.found.rows.iter().map(|row| PackedRow::pack(row)).collect();
        Ok(Some(BackfillPage {
            index,
            source,
            from,
            to: page.resume.map_or(Cursor::Done, Cursor::At),
            rows,
        }))
    }

    async fn has_seen_writes(&self, since: Position) -> bool {
        let steps = self.0.stream.after(since).await;
        steps.map_or(true, |steps| steps.iter().any(|step| !step.entry.changes.is_empty()))
    }
}

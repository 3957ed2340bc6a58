//! Copies a table to its shadow while it is being written.
//!
//! After each round the shadow has just the rows up to some key, as they were at one position. A round first brings
//! those up to a later position, and then reads the next rows at that same one. So a duplicate or a bad value that it
//! meets was really in the table.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use weir_exec::Transaction;
use weir_log::Step;
use weir_net::Work;
use weir_plan::{Index, Range, Table};
use weir_store::Priority;
use weir_txn::grant::MemoryGrant;
use weir_types::{Key, Result, Row, TableId};

use super::backlog::{Backlog, Batch, NetChange};
use super::shadow::{MAX_FAILURES, RETRY_AFTER, Shadow};
use super::{Filling, Loss};
use crate::check::passes;
use crate::wait::unless;

/// The most rows in one commit, and about the most bytes.
const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 256 << 10;
/// After a round with this many bytes of changes, the copy only catches up. Writers who are faster even than that are
/// locked out before it is complete.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// Once all rows are copied, writers are locked out after a round with few changes, or else after this many.
const MAX_CLOSING_ROUNDS: usize = 8;
/// The pause after a round that had nothing to do.
const IDLE_PAUSE: Duration = Duration::from_millis(5);

/// How far writers have been locked out.
#[derive(Clone, Copy, PartialEq)]
enum Writers {
    Free,
    Draining,
    Locked,
}

/// How far the scan has come.
enum Frontier {
    /// To the row with this key, if to any.
    At(Option<Key>),
    End,
}

pub(super) struct Copier<'a> {
    shadow: &'a mut Shadow,
    filling: &'a Filling<'a>,
    transaction: &'a mut Transaction,
    /// The old table and its primary index, as the transaction knew them.
    table: Arc<Table>,
    primary: Arc<Index>,
    /// The transaction's own versions of rows, which count instead of the committed ones.
    own: BTreeMap<Key, Option<Row>>,
    frontier: Frontier,
    /// How many rows to ask for next. Each shard sends its part, so to ask for too many wide ones is wasteful.
    page_rows: usize,
}

impl<'a> Copier<'a> {
    pub fn new(
        shadow: &'a mut Shadow,
        source: TableId,
        filling: &'a Filling<'a>,
        transaction: &'a mut Transaction,
    ) -> Copier<'a> {
        let catalog = filling.before.catalog();
        let table = catalog.table(source).expect("the statement found it").clone();
        let primary = catalog.primary_key(&table).clone();
        // The frontier is compared as a `Key`. Ordered reads sort long values, however the store abbreviates them.
        assert!(primary.reordered.is_empty(), "a primary key is in the order of its keys");
        let (own, frontier) = (transaction.written_rows(&primary), Frontier::At(None));
        Copier {
            shadow,
            filling,
            transaction,
            table,
            primary,
            own,
            frontier,
            page_rows: BATCH_ROWS,
        }
    }

    /// Copies everything, and awaits `lock` for the end, unless writers `are_locked_out` already. Gives the step at
    /// which the copy is exact.
    pub async fn run(
        mut self,
        lock: impl Future<Output = Result<()>>,
        are_locked_out: bool,
    ) -> Result<Result<Arc<Step>, Loss>> {
        if self.filling.before.base().table(self.table.id).is_none() {
            // The transaction made the table, which has no other rows and no other writers.
            self.end_scan().await?;
            return self.shadow.migrations.latest().await.map(Ok);
        }
        // Nobody is spared by a slow copy who waits for its end.
        let writers =
            watch::Sender::new(if are_locked_out { Writers::Draining } else { Writers::Free });
        let locked = async {
            let _ = writers.subscribe().wait_for(|it| *it == Writers::Draining).await.map(drop);
            if let Err(error) = lock.await {
                return error;
            }
            writers.send_replace(Writers::Locked);
            std::future::pending().await
        };
        let migrations = self.shadow.migrations.clone();
        let step = unless(self.copy(&writers, &migrations.0.grants.grant()), locked).await?;
        let is_renewed = migrations.0.stream.head().state.catalog.index(self.primary.id).is_none();
        Ok(step.ok_or(if is_renewed { Loss::Overtaken } else { Loss::Outrun }))
    }

    async fn copy(
        &mut self,
        writers: &watch::Sender<Writers>,
        grant: &MemoryGrant,
    ) -> Result<Option<Arc<Step>>> {
        let migrations = self.shadow.migrations.clone();
        let (stream, budget) = (&migrations.0.stream, grant.budget().clone());
        let backlog = Backlog::follow(stream, stream.head(), self.primary.clone(), budget);
        let (mut closing_rounds, mut failures) = (0..MAX_CLOSING_ROUNDS, 0..MAX_FAILURES);
        let mut last_backlog = 0;
        loop {
            let is_last =
                matches!(self.frontier, Frontier::End) && *writers.borrow() == Writers::Locked;
            let head = if is_last { migrations.latest().await? } else { stream.head() };
            let Some(Batch { step, mut changes, lease }) = backlog.take(head.position).await else {
                return Ok(None);
            };
            self.shadow.check(&step)?;
            let is_behind = lease.used() > MAX_BACKLOG_BYTES;
            if is_behind && last_backlog > MAX_BACKLOG_BYTES && lease.used() >= last_backlog {
                drain(writers);
            }
            last_backlog = lease.used();
            changes.retain(|key, _| self.has_copied(key));
            let count = changes.len();
            self.repeat(changes).await?;
            let is_paced = *writers.borrow() == Writers::Free;
            if is_behind && is_paced {
                continue;
            } else if let Frontier::At(last) = &self.frontier {
                let bulk = self.shadow.migrations.bulk().clone();
                if is_paced {
                    bulk.rest(Work::Load).await;
                }
                let Some(rows) = self.read_after(last.clone(), &step).await? else {
                    failures.next().ok_or_else(weir_txn::follow::cut_off)?;
                    sleep(RETRY_AFTER).await;
                    continue;
                };
                bulk.pay_for(Work::Load, self.copy_page(rows, is_paced)).await?;
                failures = 0..MAX_FAILURES;
                continue;
            } else if is_last && count == 0 {
                return Ok(Some(step));
            } else if count < BATCH_ROWS || closing_rounds.next().is_none() {
                drain(writers);
            }
            if count == 0 {
                let mut news = writers.subscribe();
                let _ = timeout(IDLE_PAUSE, async {
                    news.wait_for(|it| *it == Writers::Locked).await.is_ok()
                })
                .await;
            }
        }
    }

    /// Whether the shadow follows the committed row with this key.
    fn has_copied(&self, key: &Key) -> bool {
        let is_passed = match &self.frontier {
            Frontier::At(last) => Some(key) <= last.as_ref(),
            Frontier::End => true,
        };
        is_passed && !self.own.contains_key(key)
    }

    /// All old versions go before any new one comes, since a row may take a unique key that another gives up.
    async fn repeat(&mut self, changes: BTreeMap<Key, NetChange>) -> Result<()> {
        for is_new in [false, true] {
            let (mut rows, mut bytes) = (Vec::new(), 0);
            for (nth, (key, change)) in changes.iter().enumerate() {
                if let Some(row) = if is_new { &change.after } else { &change.before } {
                    bytes += row.as_bytes().len();
                    rows.push((key.clone(), self.table.unpack(row.as_bytes())));
                }
                if rows.len() == BATCH_ROWS || bytes >= BATCH_BYTES || nth + 1 == changes.len() {
                    let part = std::mem::take(&mut rows);
                    if is_new {
                        self.add(part).await?
                    } else {
                        self.shadow.remove(&part).await?
                    }
                    bytes = 0;
                }
            }
        }
        Ok(())
    }

    /// The next rows at `step`, and whether they are the last. `None` if no replica can give them just now.
    async fn read_after(&self, last: Option<Key>, step: &Step) -> Result<Option<(Vec<Row>, bool)>> {
        let all = Range::head(self.primary.id, Key::EMPTY, self.page_rows);
        let (range, shards) =
            ([last.map_or(all.clone(), |it| all.after(&it))], &self.shadow.migrations.0.shards);
        match shards.ranges((step.position, &step.state), &range, Priority::Backfill).await {
            Err(error) if passes(&error) => Ok(None),
            prefixes => {
                let prefix = prefixes?.remove(0);
                Ok(Some((
                    prefix.rows.iter().map(|row| self.table.unpack(row)).collect(),
                    prefix.is_complete,
                )))
            }
        }
    }

    async fn copy_page(&mut self, (rows, is_last): (Vec<Row>, bool), is_paced: bool) -> Result<()> {
        let mut rows =
            Vec::from_iter(rows.into_iter().map(|row| (row.key(&self.primary.columns), row)));
        let count = rows.len();
        if let Some((key, _)) = rows.last() {
            self.frontier = Frontier::At(Some(key.clone()));
        }
        self.page_rows = (2 * count).clamp(1, BATCH_ROWS);
        rows.retain(|(key, _)| !self.own.contains_key(key));
        self.add(rows).await?;
        self.shadow.count(count).await;
        if is_paced {
            self.shadow.pace(count).await;
        }
        if is_last { self.end_scan().await } else { Ok(()) }
    }

    async fn end_scan(&mut self) -> Result<()> {
        self.frontier = Frontier::End;
        let own = Vec::from_iter(
            self.own.iter().filter_map(|(key, row)| Some((key.clone(), row.clone()?))),
        );
        for part in own.chunks(BATCH_ROWS) {
            self.add(part.to_vec()).await?;
        }
        Ok(())
    }

    /// Adds rows of the old table to the shadow.
    async fn add(&mut self, rows: Vec<(Key, Row)>) -> Result<()> {
        let (keys, rows): (Vec<Key>, Vec<Row>) = rows.into_iter().unzip();
        let fill = self.filling.after.fill().expect("the statement fills a table");
        let rows = self.transaction.rows_of_fill(fill, &rows, self.filling.context).await?;
        self.shadow.add(&rows, &keys).await
    }
}

/// Begins to lock writers out, unless that has begun.
fn drain(writers: &watch::Sender<Writers>) {
    if *writers.borrow() == Writers::Free {
        writers.send_replace(Writers::Draining);
    }
}

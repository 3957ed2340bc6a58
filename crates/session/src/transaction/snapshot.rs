//! What a transaction has once its snapshot is taken, and how it comes by that.
//!
//! The snapshot is taken at its first use of data, and holds every write acknowledged by then. While the log is
//! lost, a raised staleness bound lets one that starts with a read have one that is only as fresh as an autocommit read's.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_jobs::{Load, Provisional};
use weir_log::Step;
use weir_plan::{Catalog, Read, Relations};
use weir_txn::contention::MAX_IDLE;
use weir_txn::follow::concurrent_change;
use weir_txn::schema::draft::Draft;
use weir_txn::statement::Binding;
use weir_txn::workspace::{Observed, Purpose, Workspace};
use weir_types::{Error, Position, Result, TableId};

use super::expired;
use super::replay::Replay;
use crate::Session;
use crate::view_reads::ViewReads;

/// What a transaction has once its snapshot is taken.
pub(super) struct Data {
    pub workspace: Workspace,
    pinned: Instant,
    /// How long its statements have taken since, without their sleeps and their waits for the client.
    pub worked: Duration,
    /// Whether a refresh was cut short, after which it can only end.
    pub is_torn: bool,
    /// The workspace before any write.
    pub origin: weir_exec::Savepoint,
    /// Changes to the catalog, which take effect at the commit.
    pub draft: Option<Draft>,
    /// Drafts that were rolled back after they had filled a table. What was read of that stays read, so it must not be swept away yet.
    pub undone_drafts: Vec<Draft>,
    pub provisional: Provisional,
    pub replay: Replay,
    /// The queries that views answered, which are missing from the workspace's reads.
    pub view_reads: ViewReads,
    /// How many write statements have run, even to no effect.
    pub writes: u64,
    /// Whether it is a batch that has written rows without [locking](super::row_locks) them.
    pub has_unlocked_writes: bool,
    /// How far it has tried to move for the sake of a lock that it has taken.
    pub floor_tried: Position,
    /// Where the log was when its last `SKIP LOCKED` statement or `FETCH` began, if the snapshot could be older than that.
    pub skips_from: Position,
    /// A large `COPY`, after which the transaction can only end.
    pub load: Option<Box<Load>>,
    /// The tables that such a `COPY` was checked against, as they were later than the snapshot.
    pub seen_later: Vec<TableId>,
    /// Whether its snapshot may lack acknowledged writes: it began as a pipeline of reads or without the log, or its
    /// statement [goes by locks](Session::may_go_by_locks).
    pub may_be_stale: bool,
    /// The relations that have changed between two versions of the catalog: the snapshot's, and the latest.
    changed: ((u64, u64), Relations),
}

impl Data {
    fn new(mut workspace: Workspace) -> Data {
        workspace.transaction.allow_deferral();
        Data {
            origin: workspace.transaction.savepoint(),
            workspace,
            pinned: Instant::now(),
            worked: Duration::ZERO,
            is_torn: false,
            draft: None,
            undone_drafts: Vec::new(),
            provisional: Provisional::default(),
            replay: Replay::default(),
            view_reads: ViewReads::default(),
            writes: 0,
            has_unlocked_writes: false,
            floor_tried: Position::default(),
            skips_from: Position::default(),
            load: None,
            seen_later: Vec::new(),
            may_be_stale: false,
            changed: Default::default(),
        }
    }

    /// The relations that migrations have changed since its snapshot, or may have hidden.
    pub fn changed_relations(&mut self) -> &Relations {
        let head = self.workspace.worker().stream().head();
        let (known, latest) = (&self.workspace.step().state.catalog, &head.state.catalog);
        let versions = (known.version(), latest.version());
        if self.changed.0 != versions {
            let changed = (versions.0 != versions.1).then(|| {
                Relations::changed(known, latest)
                    .iter()
                    .chain(Relations::namesakes(known, latest).iter())
                    .collect()
            });
            self.changed = (versions, changed.unwrap_or_default());
        }
        &self.changed.1
    }

    /// The relations that it has used, by itself or through cached answers.
    pub fn relations_read(&self) -> Relations {
        self.workspace.relations().iter().chain(self.view_reads.relations().iter()).collect()
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        self.draft.as_ref().map_or(&self.workspace.step().state.catalog, Draft::catalog)
    }

    /// How long rivals should expect it to take if it is run again.
    pub fn run(&self) -> Duration {
        self.pinned.elapsed().min(self.worked + MAX_IDLE)
    }

    pub fn has_written(&self) -> bool {
        self.writes > 0 || self.draft.is_some() || self.load.is_some()
    }

    /// Adds to the workspace's reads what the views' answers rested on.
    pub async fn account_for_view_reads(&mut self, now: i64) -> Result<()> {
        self.view_reads.account(&self.workspace, now).await
    }
}

impl Session {
    /// The catalog of the transaction, once it has a snapshot.
    pub(crate) fn pinned_catalog(&self) -> Option<&Arc<Catalog>> {
        Some(self.transaction.as_ref()?.data.as_ref()?.catalog())
    }

    /// The same without its own DDL.
    pub(crate) fn snapshot_catalog(&self) -> Option<&Arc<Catalog>> {
        Some(&self.transaction.as_ref()?.data.as_ref()?.workspace.step().state.catalog)
    }

    pub(super) fn data(&mut self) -> &mut Data {
        let open = self.transaction.as_mut().expect("a transaction is open");
        open.data.as_mut().expect("it has a snapshot")
    }

    /// Counts the time since `began` as work of the transaction, if there is one.
    pub(crate) fn note_work(&mut self, began: Instant) {
        if let Some(data) = self.transaction.as_mut().and_then(|open| open.data.as_mut()) {
            data.worked += began.elapsed();
        }
    }

    pub(crate) fn has_changed_catalog(&self) -> bool {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.is_some_and(|data| data.draft.is_some())
    }

    /// The executor's side of the transaction, once it has a snapshot.
    pub(crate) fn executor(&self) -> Option<&weir_exec::Transaction> {
        Some(&self.transaction.as_ref()?.data.as_ref()?.workspace.transaction)
    }

    /// The queries of the transaction, or of the batch, that have taken cached answers.
    pub(crate) fn view_reads(&self) -> Option<&ViewReads> {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.map(|data| &data.view_reads).or(self.batch.as_ref().map(|batch| &batch.view_reads))
    }

    pub(crate) fn pin(&mut self, step: Arc<Step>) {
        self.floor = self.floor.max(step.position);
        let workspace = self.workspace(step, Purpose::Writing);
        let data = Data::new(workspace);
        self.open_implicit().data = Some(data);
    }

    /// Opens an implicit transaction that began at `now`, and has made some reads already.
    pub(crate) fn resume(&mut self, workspace: Workspace, mut view_reads: ViewReads, now: i64) {
        if self.is_read_committed() {
            workspace.transaction.forget_all_reads();
            view_reads = ViewReads::default();
        }
        let data = Data { view_reads, may_be_stale: true, ..Data::new(workspace) };
        let open = self.open_implicit();
        (open.data, open.began) = (Some(data), now);
    }

    /// Fails if the transaction has read rows that were out of date when it began. Its commit would find
    /// that out too, which is too late for a write that takes effect at once.
    pub(crate) async fn confirm_freshness(&mut self) -> Result<()> {
        // After that write a batch can no longer be run again.
        if self.in_implicit_transaction() {
            Box::pin(self.lock_before_reply(&mut None)).await?;
            self.locks.is_batch_locking = true;
        }
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        if !data.is_some_and(|data| data.may_be_stale) {
            return Ok(());
        }
        let (guard, now) = (self.guard.clone(), self.now());
        guard.run(self.data().account_for_view_reads(now)).await.map_err(expired)?;
        let validation = self.data().workspace.validation();
        match Box::pin(self.worker.submit(validation)).await {
            Ok(_) => Ok(()),
            Err(refusal) => Err(self.refused(refusal).await),
        }
    }

    /// Gives the transaction the snapshot for its next statement.
    pub(crate) async fn ensure_snapshot(&mut self) -> Result<()> {
        self.promote_batch();
        if self.pinned_catalog().is_none() {
            let step = self.guard.run(self.worker.latest()).await?;
            self.pin(step);
            return Ok(());
        }
        self.check_can_go_on().await?;
        Box::pin(self.renew_snapshot()).await
    }

    /// Fails if a transaction that has a snapshot can only end.
    pub(crate) async fn check_can_go_on(&mut self) -> Result<()> {
        if self.data().is_torn {
            return Err(concurrent_change());
        }
        if self.data().load.is_some() {
            return Err(Error::unsupported(
                "a statement after a COPY, UPDATE or DELETE too large for memory",
            )
            .with_hint("Commit that first."));
        }
        self.confirm_undone_load().await?;
        self.locks.locker.check_held()
    }

    /// Likewise for a read that locks nothing, which a raised staleness bound allows while the log is lost.
    pub(crate) async fn ensure_snapshot_to_read(&mut self) -> Result<()> {
        self.promote_batch();
        if self.pinned_catalog().is_none() {
            let mut fresh_for = Vec::new();
            if self.in_block()
                && self.worker.stream().head().state.subscriptions.iter().next().is_some()
            {
                fresh_for = Box::pin(self.await_live_upstreams()).await?;
            }
            let (worker, floor) = (self.worker.clone(), self.floor_for(Position::default()));
            let without_log = self.fresh_without_log();
            let find = async {
                let (position, may_be_stale) = tokio::select! {
                    biased;
                    latest = worker.stream().latest() => (latest?, false),
                    fresh = without_log => (fresh.max(floor), true),
                };
                Ok((worker.reach(position).await?, may_be_stale))
            };
            let (step, may_be_stale) = self.guard.run(find).await?;
            self.pin(step);
            self.data().may_be_stale = may_be_stale;
            if !may_be_stale {
                self.open_implicit().fresh_for = fresh_for;
            }
            return Ok(());
        }
        self.ensure_snapshot().await
    }

    /// Moves a snapshot at which nothing has been read on to `position`, if `binding` can be run there.
    pub(super) async fn move_snapshot(
        &mut self,
        position: Position,
        binding: &Binding,
    ) -> Result<bool> {
        let Some(step) = self.worker.step_at(position).await? else { return Ok(false) };
        let can_run = Arc::ptr_eq(&step.state.catalog, self.data().catalog())
            && binding.followed.as_ref().is_none_or(|it| it.unreadable_at(&step).is_none());
        if can_run {
            let may_be_stale = self.data().may_be_stale;
            self.pin(step);
            self.data().may_be_stale = may_be_stale;
        }
        Ok(can_run)
    }

    /// Notes that the client is about to learn how `load` fits the latest rows.
    pub(crate) fn will_check(&mut self, load: &Load) {
        self.data().seen_later = load.checked_against(&self.worker.stream().head().state.catalog);
    }

    /// A transaction that has rolled a load back may go on at its snapshot only if the load's outcome
    /// was true there too. Otherwise it could be refused a duplicate, and then not find the original.
    pub(crate) async fn confirm_undone_load(&mut self) -> Result<()> {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        let Some(data) = data.filter(|data| data.load.is_none() && !data.seen_later.is_empty())
        else {
            return Ok(());
        };
        if self.is_read_committed() {
            self.data().seen_later.clear();
            return Ok(());
        }
        data.seen_later.iter().for_each(|&table| data.workspace.transaction.assume_read(table));
        let mut validation = data.workspace.validation();
        validation.reads = data.seen_later.iter().copied().map(Read::Table).collect();
        if let Err(refusal) = Box::pin(self.worker.submit(validation)).await {
            return Err(self.refused(refusal).await);
        }
        self.data().seen_later.clear();
        Ok(())
    }

    /// Whether an open transaction has changed rows or the schema.
    pub fn has_changed_anything(&self) -> bool {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.is_some_and(|data| data.workspace.transaction.has_writes() || data.draft.is_some())
    }

    /// All that the transaction has read, and where. Opens one if need be.
    pub(crate) async fn observed(&mut self) -> Result<Observed> {
        self.ensure_snapshot().await?;
        let (guard, now) = (self.guard.clone(), self.now());
        let data = self.data();
        guard.run(data.account_for_view_reads(now)).await.map_err(expired)?;
        // Its cursors may be closed before they read any more. If they are not, the commit sees to them.
        Ok(Observed { reads: data.workspace.transaction.reads(), ..data.workspace.observed() })
    }

    pub(crate) fn keep_load(&mut self, load: Load) {
        self.data().load = Some(Box::new(load));
    }
}

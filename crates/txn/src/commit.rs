//! The last steps of a transaction: from its reads and writes to the log's verdict.
//!
//! Its locks have kept its relations from changing, but not the rest of the catalog. An index or a
//! pending constraint may have come since its snapshot. The leader then refuses the commit, which is
//! [refreshed](crate::refresh), prepared again and sent again.
//!
//! A migration that is adding a constraint needs the writer's lock to end, so a transaction cannot wait for its
//! outcome. If its rows break that constraint, it commits, and the same entry fails the migration, as its check would
//! have done. An autocommit statement can let go of its locks, and so waits and is run again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Command, CommitRequest, MigrationId, Notification, abridged};
use weir_exec::{Recheck, Transaction};
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, Constraint, Read, Redo};
use weir_types::{Error, Position, Result, SqlState};

use crate::contention::{Contention, Retry};
use crate::follow::{self, MAX_ATTEMPTS};
use crate::interrupt::Guard;
use crate::refresh::{MAX_LOST_SNAPSHOTS, Validation};
use crate::relation_locks::RelationLocks;
use crate::schema::draft::Draft;
use crate::size::{check_keys, check_restorable, check_rows};
use crate::workspace::Workspace;

/// A commit that waits is refreshed this often. The log tells one row from another only for the last minute.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// A transaction that has run its last statement.
pub struct Committing {
    workspace: Workspace,
    /// The value of `now()`.
    now: i64,
    retry: Retry,
    /// What it makes of the schema, and what can stop the check of that.
    draft: Option<Box<(Draft, Guard)>>,
    notifications: Vec<Notification>,
}

/// How a transaction's rows meet the constraints that are being added.
#[derive(Default)]
struct Pending {
    /// What the checks went by.
    reads: Vec<Read>,
    /// The migrations whose constraints they break, each with its error.
    broken: BTreeMap<MigrationId, Error>,
}

/// Whether an autocommit statement can go to the log.
#[expect(clippy::large_enum_variant, reason = "nearly every write is ready")]
pub enum Readiness {
    /// It can, as this.
    Ready(CommitRequest),
    /// Its rows break a constraint that this migration is adding.
    Awaits(MigrationId),
}

impl Committing {
    /// `retry` says who would run the transaction again after a conflict.
    pub fn new(workspace: Workspace, now: i64, retry: Retry) -> Committing {
        Committing { workspace, now, retry, draft: None, notifications: Vec::new() }
    }

    /// The same, with `notifications` to be sent by its commit.
    pub fn notifying(self, notifications: Vec<Notification>) -> Committing {
        Committing { notifications, ..self }
    }

    /// A record of refusals whose commit requests come with the transaction's locks.
    pub fn contention(&self) -> Contention {
        self.workspace.locker.clone().map_or_else(Contention::default, Contention::new)
    }

    /// What it has read and written.
    pub fn transaction(&self) -> &Transaction {
        &self.workspace.transaction
    }

    /// Notes that the transaction commits `draft`.
    pub fn will_publish(&mut self, draft: &Draft, guard: &Guard) {
        draft.scanned.iter().for_each(|&table| self.transaction().assume_read(table));
        self.draft = Some(Box::new((draft.clone(), guard.clone())));
    }

    /// What it makes of the schema.
    pub fn draft(&self) -> Option<&Draft> {
        self.draft.as_deref().map(|(draft, _)| draft)
    }

    /// Whether it has gone by more of the schema than its edits show.
    pub fn has_used_schema(&self) -> bool {
        !self.workspace.relations().is_empty()
            || self.draft.as_deref().is_some_and(|(draft, _)| !draft.is_shown_by_its_edits())
    }

    /// The relations whose rows its statements have used.
    pub fn relations(&self) -> weir_plan::Relations {
        self.workspace.relations()
    }

    /// Whether it has read the system tables.
    pub fn has_seen_schema(&self) -> bool {
        self.workspace.shown().is_some()
    }

    /// The value of `now()`.
    pub fn now(&self) -> i64 {
        self.now
    }

    /// Commits a transaction that has not changed the schema, and took `run` to make.
    pub async fn commit(
        mut self,
        (run, contention): (Duration, &mut Contention),
        locks: &mut RelationLocks,
        guard: &Guard,
    ) -> Result<Position> {
        let worker = self.workspace.worker().clone();
        let (mut attempts, mut is_first) = (0..MAX_ATTEMPTS, true);
        let mut lost_snapshots = 0..MAX_LOST_SNAPSHOTS;
        self.workspace.reread_unlocked_keys().await;
        loop {
            let started = Instant::now();
            let mut commit_request = match guard.run(self.prepare(None)).await {
                Err(error)
                    if error.code == SqlState::SNAPSHOT_TOO_OLD
                        && lost_snapshots.next().is_some() =>
                {
                    let step = Box::pin(follow::latest(worker.stream())).await?;
                    Box::pin(self.refresh(&step, step.state.catalog.clone())).await?;
                    continue;
                }
                prepared => prepared?,
            };
            locks.check_held()?;
            locks.end_with(&mut commit_request)?;
            commit_request.reads_any_schema = true;
            self.set_searches_apart(&mut commit_request);
            // If it has lost though its statements' reads hold, only the commit is repeated, and that here.
            let (run, retry) = match std::mem::take(&mut is_first) {
                true => (run, self.retry),
                false => (started.elapsed(), Retry::Ours),
            };
            match worker.contend(commit_request, (run, retry), contention, guard).await {
                Err(Refusal::Conflict { .. })
                    if self.may_be_outdated() && attempts.next().is_some() => {}
                // It has lost its locks, or a migration that it would have failed has ended.
                Err(Refusal::Rejected(lost))
                    if lost.code == SqlState::SERIALIZATION_FAILURE
                        && attempts.next().is_some() =>
                {
                    Box::pin(follow::latest(worker.stream())).await?;
                }
                verdict => return Ok(verdict?),
            }
            let head = worker.stream().head();
            Box::pin(self.refresh(&head, head.state.catalog.clone())).await?;
        }
    }

    /// Takes its [searches](CommitRequest::searches) out of the reads of `commit_request`. One that has written without
    /// finding a row is no queue's consumer: that there was none is all that it went by.
    fn set_searches_apart(&self, commit_request: &mut CommitRequest) {
        let is_consumer = self.transaction().has_picked() || commit_request.changes.is_empty();
        if is_consumer {
            commit_request.searches = self.transaction().searches();
            // If another statement has read the same, it is there twice, and stays.
            let mut searches = BTreeSet::from_iter(&commit_request.searches);
            commit_request.reads.retain(|read| !searches.remove(read));
        }
    }

    /// Whether a conflict may be the doing of a migration, and not of a row that its statements read.
    fn may_be_outdated(&self) -> bool {
        let head = self.workspace.worker().stream().head();
        head.state.catalog.version() != self.workspace.step().state.catalog.version()
            || head.state.pending_constraints().next().is_some()
    }

    /// Moves the transaction to `step`, where it will leave `catalog`. Fails if anything that it went by has changed.
    pub async fn refresh(&mut self, step: &Arc<Step>, catalog: Arc<Catalog>) -> Result<()> {
        let is_plain = self.draft.is_none();
        let validation = Validation { tables: &[], may_redo: &|_| is_plain };
        let redos = self.workspace.validate(step, &validation).await?;
        if let Some((draft, guard)) = self.draft.as_deref() {
            let check = || draft.check_unshown(step);
            if draft.has_skipped() { Box::pin(guard.run_blocking(check)).await? } else { check()? }
        }
        self.workspace.move_to(step.clone(), catalog, redos).await
    }

    /// What the log is to be sent for an autocommit statement, unless that must wait for a migration.
    pub async fn prepare_alone(&mut self) -> Result<Readiness> {
        let pending = self.meet_pending(None).await?;
        match pending.broken.keys().next() {
            Some(&id) => Ok(Readiness::Awaits(id)),
            None => self.commit_request(pending).map(Readiness::Ready),
        }
    }

    /// What the log is to be sent for a transaction. It has met the constraints of its `own` migration already.
    pub async fn prepare(&mut self, own: Option<MigrationId>) -> Result<CommitRequest> {
        let pending = self.meet_pending(own).await?;
        self.commit_request(pending)
    }

    async fn meet_pending(&self, own: Option<MigrationId>) -> Result<Pending> {
        let (state, mut pending) = (&self.workspace.step().state, Pending::default());
        let others = Vec::from_iter(state.pending_constraints().filter(|(id, _)| Some(*id) != own));
        for (id, constraint) in others {
            match self.recheck(constraint).await? {
                Recheck::Holds(more) => pending.reads.extend(more),
                Recheck::Broken(error) => _ = pending.broken.entry(id).or_insert(abridged(&error)),
            }
        }
        Ok(pending)
    }

    fn commit_request(&self, Pending { mut reads, broken }: Pending) -> Result<CommitRequest> {
        let state = self.workspace.step().state.clone();
        let mut commit_request = self.workspace.commit_request();
        commit_request.notifications.clone_from(&self.notifications);
        // Only its own catalog has the tables and columns that it makes.
        let catalog = self.transaction().catalog();
        check_rows(&commit_request.changes, catalog, &state.placement)?;
        check_keys(&commit_request.changes, catalog)?;
        check_restorable(&commit_request.changes, catalog, &state.placement)?;
        let read_by_statements = commit_request.reads.len();
        commit_request.reads.append(&mut reads);
        commit_request.commands.extend(broken.into_iter().map(|(id, why)| Command::Abort(id, why)));
        // The leader would redo an update without regard to a constraint that is not published.
        let is_free = |redo: &Redo| !state.pending_constraints().any(|(_, c)| may_break(redo, c));
        commit_request.redos.retain(is_free);
        // The leader drops every read of a row that it redoes, and a redo answers only for those of
        // its own statements. A row that a recheck went by must not change.
        let read_since = &commit_request.reads[read_by_statements..];
        commit_request.redos.retain(|redo| !is_read(redo, read_since, &state.catalog));
        Ok(commit_request)
    }

    async fn recheck(&self, constraint: &Constraint) -> Result<Recheck> {
        let mut tables = constraint.tables(&self.workspace.step().state.catalog);
        match tables.any(|table| self.transaction().has_written(table)) {
            true => Box::pin(self.transaction().recheck(constraint, self.now)).await,
            false => Ok(Recheck::Holds(Vec::new())),
        }
    }
}

fn may_break(redo: &Redo, constraint: &Constraint) -> bool {
    let mut assignments = redo.revisions.iter().flat_map(|r| r.assignments.iter().flatten());
    redo.table == constraint.table()
        && assignments.any(|(column, _)| constraint.columns().contains(column))
}

/// Whether one of `reads` names the row of `redo`.
fn is_read(redo: &Redo, reads: &[Read], catalog: &Catalog) -> bool {
    let primary = catalog.table(redo.table).map(|table| table.primary);
    reads.iter().any(
        |read| matches!(read, Read::Key(index, key) if Some(*index) == primary && *key == redo.key),
    )
}

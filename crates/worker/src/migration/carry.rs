//! Gets a transaction's writes past the schema changes that its statements did not see.
//!
//! A statement knows only the published catalog of its snapshot. By the commit there may be a newer
//! one, and constraints that are still being added. Neither fails the transaction by itself:
//!
//! - It is *carried over* to the newer catalog. The log confirms that the rows it read are unchanged,
//!   its rows get the new columns as older rows do, and they are checked against the new constraints.
//! - If its rows break a constraint that is still being added, it waits to see whether that is
//!   published. So a migration that is aborted has failed no write, and one that is published has let
//!   none through.
//!
//! Three kinds of migration cannot be followed. They [wait](super::wait) for the transaction instead, and it is
//! refused here only if it was missed:
//!
//! - A table or a column that it wrote has been [renamed](renamed_destinations), and may have been copied.
//! - A migration changed something that the transaction relied on, and its own transaction read a row
//!   that this one writes. Neither can come first: see [`weir_cluster::Rivals`].
//! - The transaction changes the schema too. It could not count as earlier than the migration, which
//!   may have relied on what it changes. So the relations that its statements used must be as they were.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use weir_cluster::{ClusterState, Command, MigrationId, Rival, Submission};
use weir_exec::{Lease, Recheck, Transaction};
use weir_log::{Refusal, Step};
use weir_plan::{
    Amendment, Catalog, Constraint, ObjectId, Premise, Premises, Read, is_redefined,
    renamed_destinations,
};
use weir_types::{Position, Result};

use super::commit::MAX_ATTEMPTS;
use super::size::{check_keys, fits};
use super::writers::Change;
use super::{Draft, Writer, concurrent_change};
use crate::Keeping;
use crate::interrupt::Guard;
use crate::losses::{Losses, MAX_FOR_CLIENTS, Retry};
use crate::workspace::Workspace;

/// A transaction that waits moves its snapshot on this often. The log tells one row from another
/// only for the last minute.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The longest that newcomers are stopped while a migration that has waited for writers, and lost to them, is run again.
const MAX_RERUN: Duration = Duration::from_secs(30);

/// A transaction that has run its last statement.
pub(crate) struct Committing {
    workspace: Workspace,
    /// The catalog of the snapshot that its statements ran on.
    known: Arc<Catalog>,
    /// The value of `now()`.
    now: i64,
    retry: Retry,
    changes_schema: bool,
    /// If so, and it has read rows, what other writers must know of it.
    rival: Option<Rival>,
    /// If it has looked at stored tables, besides what its statements read: the memory for their rows.
    consequences: Option<Lease>,
    /// Its place among those that migrations wait for, if it has been open.
    pub writer: Option<Writer>,
}

/// Whether a transaction can go to the log.
#[expect(clippy::large_enum_variant, reason = "nearly every write is ready")]
pub(crate) enum Readiness {
    /// It can, as this.
    Ready(Submission),
    /// Its rows break a constraint that this migration is adding.
    Awaits(MigrationId),
}

impl Committing {
    /// `retry` says who would run the transaction again after a conflict.
    pub fn new(workspace: Workspace, now: i64, retry: Retry) -> Committing {
        Committing {
            known: workspace.step().state.catalog.clone(),
            workspace,
            now,
            retry,
            changes_schema: false,
            rival: None,
            consequences: None,
            writer: None,
        }
    }

    pub fn transaction(&self) -> &Transaction {
        &self.workspace.transaction
    }

    /// Notes that the transaction commits `draft`. It must not have been carried over anything yet.
    pub fn will_publish(&mut self, draft: &Draft) {
        let altered = Premise::altered(draft.base(), draft.catalog());
        self.rival = Rival::new(altered, self.transaction().rows_read());
        // These must not change before the commit. But they make no rival of a later writer, whose own
        // commit checks its rows against the new constraints.
        draft.scanned.iter().for_each(|&table| self.transaction().assume_read(table));
        self.changes_schema = true;
        self.transaction().rely_on((!draft.shows_its_premises()).then_some(Premise::Everything));
    }

    /// How long others may be stopped so that it can be run again, if this `run` of it has lost.
    pub(super) fn time_for_rerun(&self, run: Duration) -> Duration {
        let longest = if self.retry == Retry::Clients { MAX_FOR_CLIENTS } else { MAX_RERUN };
        (2 * run + Duration::from_secs(1)).min(longest)
    }

    /// What its `draft` does to other open transactions.
    pub(super) fn change(&self, draft: &Draft) -> Change {
        Change::between(draft.base(), draft.catalog()).in_transaction(self.rival.as_ref())
    }

    /// Whether its statements would mean the same if they were bound to `catalog`.
    fn is_current_in(&self, catalog: &Catalog) -> bool {
        let (mut used, known) = (self.transaction().premises(), &self.known);
        if known.version() == catalog.version() {
            return true;
        }
        let named = used.iter().filter_map(|premise| premise.named());
        let written = self.transaction().tables_written().map(ObjectId::Table);
        let relations = Vec::from_iter(named.chain(written));
        for relation in &relations {
            if let ObjectId::Table(table) = relation {
                used.insert(Premise::Referrers(*table));
            }
        }
        !relations.into_iter().any(|id| is_redefined(id, known, catalog))
            && Premise::altered(known, catalog).is_disjoint(&used)
    }

    /// Commits a transaction that has not changed the schema, and took `run` to make.
    pub async fn commit(
        mut self,
        run: Duration,
        losses: &mut Losses,
        guard: &Guard,
    ) -> Result<Position> {
        let worker = self.workspace.worker().clone();
        let (mut attempts, mut is_first, since) = (0..MAX_ATTEMPTS, true, Instant::now());
        loop {
            let started = Instant::now();
            match guard.run(self.prepare(None)).await? {
                Readiness::Ready(submission) => {
                    let submission = Submission { reads_any_schema: true, ..submission };
                    // If it has lost though its statements' reads hold, only the commit is repeated, and
                    // that here. So it may hold back the writers of a group whose maximum it looks up.
                    let (run, retry) = match std::mem::take(&mut is_first) {
                        true => (run, self.retry),
                        false => (started.elapsed(), Retry::Ours),
                    };
                    match worker.contend(submission, (run, retry), losses, guard).await {
                        Err(Refusal::Conflict { .. })
                            if self.may_be_outdated() && attempts.next().is_some() => {}
                        verdict => return Ok(verdict?),
                    }
                }
                Readiness::Awaits(id) => {
                    Box::pin(guard.wait(since, self.wait_for(id))).await?;
                }
            }
            let head = worker.stream().head();
            Box::pin(self.move_to(&head, head.state.catalog.clone())).await?;
        }
    }

    /// After a failure, asks for the precedence that is due if the rows that it read have changed.
    pub async fn reserve_reads(&self, run: Duration, losses: &mut Losses, guard: &Guard) {
        let (worker, validation) = (self.workspace.worker(), self.workspace.validation());
        if validation.reads.is_empty() {
            return losses.release(worker.stream());
        }
        let _ = worker.contend(validation, (run, self.retry), losses, guard).await;
    }

    /// Whether a conflict may be the doing of a migration or a stored table, and not of a row that its statements read.
    fn may_be_outdated(&self) -> bool {
        let head = self.workspace.worker().stream().head();
        self.consequences.is_some()
            || head.state.catalog.version() != self.workspace.step().state.catalog.version()
            || head.state.pending_constraints().next().is_some()
    }

    /// Returns when the migration has ended, or the snapshot is due to be moved on.
    pub async fn wait_for(&self, id: MigrationId) -> Result<()> {
        self.writer.iter().for_each(Writer::may_wait);
        let end = timeout(REFRESH_INTERVAL, self.workspace.worker().migrations().outlast(id)).await;
        end.unwrap_or(Ok(()))
    }

    /// Carries the transaction over to `step`, where it will leave `catalog`. Fails if a row that it
    /// read has changed, or if it changes the schema and a definition that it used has.
    pub async fn move_to(&mut self, step: &Arc<Step>, catalog: Arc<Catalog>) -> Result<()> {
        let worker = self.workspace.worker();
        self.forget_checks_of_dropped_keys(&step.state.catalog);
        let amendments = match self.changes_schema {
            true => Vec::new(),
            false => self.transaction().amendments_valid_in(&catalog),
        };
        // The verdict is from after `step`, which is committed.
        let validate = async || match self.workspace.validation_besides(&amendments) {
            validation if validation.reads.is_empty() => None,
            validation => worker.submit(validation).await.err(),
        };
        let mut refusal = validate().await;
        if let Some(Refusal::Conflict { at }) = refusal {
            worker.catch_up(at).await;
            if self.workspace.outlive_stored_tables() {
                refusal = validate().await;
            }
        }
        if let Some(Refusal::Conflict { at }) = refusal {
            worker.catch_up(at).await;
        }
        if let Err(error) = self.workspace.check_tables_remain(&self.known) {
            return Err(if self.retry == Retry::Ours { concurrent_change() } else { error });
        }
        refusal.map_or(Ok(()), Err)?;
        if self.changes_schema && !self.is_current_in(&step.state.catalog) {
            return Err(concurrent_change());
        }
        self.workspace.move_to(step.clone(), catalog, amendments).await
    }

    /// Takes back its reads of the tables that are gone from `latest`, if it came to them only to check a
    /// foreign key. That has gone with them, so it would have passed without.
    fn forget_checks_of_dropped_keys(&self, latest: &Catalog) {
        let (transaction, premises) = (self.transaction(), self.transaction().premises());
        let is_beneath_view = |table| {
            let mut views = premises.iter().filter_map(|premise| match premise {
                Premise::View(id) => self.known.view(*id),
                _ => None,
            });
            views.any(|view| view.uses.contains(&ObjectId::Table(table)))
        };
        let mut tables = transaction.tables();
        tables.retain(|&table| {
            latest.table(table).is_none()
                && !transaction.has_written(table)
                && !premises.contains(&Premise::Name(ObjectId::Table(table)))
                && !is_beneath_view(table)
        });
        // A check that failed has told the client of a row.
        if !self.changes_schema && !premises.contains(&Premise::Constraints) {
            transaction.forget_reads_of(&tables, &self.workspace.step().state.catalog);
        }
    }

    /// Checks the writes against the constraints at the present snapshot that the statements did not
    /// know, but for those of its `own` migration. Fails if they break one that is published.
    pub async fn prepare(&mut self, own: Option<MigrationId>) -> Result<Readiness> {
        let (state, mut reads) = (self.workspace.step().state.clone(), Vec::new());
        if !Arc::ptr_eq(&self.known, &state.catalog) {
            self.transaction().check_dropped_columns(&self.known)?;
            if !self.changes_schema && self.transaction().has_writes() {
                self.check_premises(&state)?;
            }
            for constraint in Constraint::added(&self.known, &state.catalog) {
                match self.recheck(&constraint).await? {
                    Recheck::Holds(more) => reads.extend(more),
                    // Run again, it may take another course, as by `ON CONFLICT` or a cascade.
                    Recheck::Broken(_) if self.retry == Retry::Ours => {
                        return Err(concurrent_change());
                    }
                    Recheck::Broken(error) => return Err(error),
                }
            }
        }
        let pending =
            Vec::from_iter(state.pending_constraints().filter(|(id, _)| Some(*id) != own));
        for (id, constraint) in &pending {
            match self.recheck(constraint).await? {
                Recheck::Holds(more) => reads.extend(more),
                Recheck::Broken(_) => return Ok(Readiness::Awaits(*id)),
            }
        }
        let mut submission = self.workspace.submission();
        check_keys(&submission.changes, &[], &state.catalog).await?;
        let read_by_statements = submission.reads.len();
        submission.reads.append(&mut reads);
        submission.commands.extend(self.rival.clone().map(Command::Rival));
        // The leader would redo an update without regard to a constraint that is not published.
        let is_free = |amendment: &Amendment| !pending.iter().any(|(_, c)| may_break(amendment, c));
        submission.amendments.retain(is_free);
        if submission
            .changes
            .iter()
            .any(|change| !state.catalog.derived_from(change.table).is_empty())
        {
            // The last attempt's rows are gone.
            self.consequences = None;
            let backfilled = state.backfilled();
            let (transaction, changes) = (self.transaction(), &submission.changes);
            let worker = self.workspace.worker();
            let mut consequences = match worker.views().keeping() {
                Keeping::Suspended => transaction.suspension(changes),
                _ => Box::pin(transaction.consequences(changes, None, &backfilled)).await?,
            };
            // The log's limits are on all of it, and a stored table must not fail a write that fits by itself.
            if !fits(changes, &submission.reads, &consequences, &state).await {
                consequences = transaction.suspension(changes);
            }
            worker.migrations().charge_for(&mut consequences, changes.len(), self.workspace.step());
            self.consequences = Some(super::build::attach(&mut submission, consequences));
        }
        // The leader drops every read of a row that it redoes, and an amendment answers only for those of
        // its own statements. A row that a recheck or the upkeep of a stored table went by must not change.
        let read_since = &submission.reads[read_by_statements..];
        submission.amendments.retain(|amendment| !is_read(amendment, read_since, &state.catalog));
        Ok(Readiness::Ready(submission))
    }

    /// Fails if the writes cannot follow the migrations that led to `state`.
    fn check_premises(&self, state: &ClusterState) -> Result<()> {
        let (transaction, known) = (self.transaction(), &self.known);
        let premises = Premises { version: known.version(), used: transaction.premises() };
        let mut written = transaction.tables_written().filter_map(|table| known.table(table));
        if state.rivals.forbid(&premises, |rows| transaction.changes(rows))
            || written
                .any(|it| !renamed_destinations(it, &state.catalog).is_disjoint(&premises.used))
        {
            return Err(concurrent_change());
        }
        Ok(())
    }

    async fn recheck(&self, constraint: &Constraint) -> Result<Recheck> {
        let mut tables = constraint.tables(&self.workspace.step().state.catalog);
        match tables.any(|table| self.transaction().has_written(table)) {
            true => Box::pin(self.transaction().recheck(constraint, self.now)).await,
            false => Ok(Recheck::Holds(Vec::new())),
        }
    }
}

fn may_break(amendment: &Amendment, constraint: &Constraint) -> bool {
    let mut assignments = amendment.revisions.iter().flat_map(|r| r.assignments.iter().flatten());
    amendment.table == constraint.table()
        && assignments.any(|(column, _)| constraint.columns().contains(column))
}

/// Whether one of `reads` names the row of `amendment`.
fn is_read(amendment: &Amendment, reads: &[Read], catalog: &Catalog) -> bool {
    let primary = catalog.table(amendment.table).map(|table| table.primary);
    reads.iter().any(|read| {
        matches!(read, Read::Key(index, key) if Some(*index) == primary && *key == amendment.key)
    })
}

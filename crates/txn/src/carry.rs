//! Gets a transaction's writes past the schema changes that its statements did not see.
//!
//! A statement knows only the published catalog of its snapshot. By the commit there may be a newer
//! one, and constraints that are still being added. Neither fails the transaction by itself:
//!
//! - It is *carried over* to the newer catalog. The log confirms that the rows it read are unchanged,
//!   its rows get the new columns as older rows do, and they are checked against the new constraints.
//! - If its rows break a constraint that is still being added, it waits to see whether that is
//!   published. So a migration that is aborted has failed no write, and one that is published has let
//!   none through. Meanwhile nobody may change what it has read. If somebody wants to, it waits no longer: it
//!   commits, and the same entry aborts the migration, which would have failed on its rows if it had come later.
//!
//! Four kinds of migration cannot be followed. They wait for the transaction instead, and it is
//! refused here only if it was missed:
//!
//! - A table or a column that it wrote has been [renamed](renamed_destinations), and may have been copied.
//! - A view or a default by which it wrote has been [superseded](Premise::is_superseded).
//! - A migration changed something that the transaction relied on, and its own transaction read a row
//!   that this one writes. Neither can come first: see [`weir_cluster::Rivals`].
//! - The transaction changes the schema too, and each of the two has changed what the other relied on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use weir_cluster::{ClusterState, Command, MigrationId, Rival, Submission, WorkerId, abridged};
use weir_exec::{Lease, Recheck, Transaction};
use weir_log::{Refusal, Step};
use weir_plan::{
    Amendment, Catalog, Constraint, ObjectId, Premise, Premises, Read, RowsRead,
    renamed_destinations,
};
use weir_types::{Position, Result, SqlState, TableId};
use weir_views::Keeping;

use crate::follow;
use crate::follow::concurrent_change;
use crate::follow::{MAX_ATTEMPTS, harmless};
use crate::interrupt::Guard;
use crate::losses::{Losses, MAX_FOR_CLIENTS, Retry};
use crate::schema::draft::Draft;
use crate::schema::older::is_older;
use crate::schema::writers::Writer;
use crate::schema::writers::later_columns;
use crate::schema::writers::{Change, acts};
use crate::size::{check_restorable, check_rows, fits};
use crate::workspace::Workspace;

/// A transaction that waits moves its snapshot on this often. The log tells one row from another
/// only for the last minute.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// How often it asks whether it is holding anyone up.
const WAITING_POLL: Duration = Duration::from_millis(200);
/// The longest that newcomers are stopped while a migration that has waited for writers, and lost to them, is run again.
const MAX_RERUN: Duration = Duration::from_secs(30);

/// A transaction that has run its last statement.
pub struct Committing {
    workspace: Workspace,
    /// The catalog of the snapshot that its statements ran on.
    known: Arc<Catalog>,
    /// The version of that of its first snapshot, if it has moved on since.
    pub first_version: u64,
    /// The [member](Writer::member) at which it began, if it has been open.
    pub member: Option<WorkerId>,
    /// For the tables that it had written when it moved on, the catalog of the first such write.
    pub written_by: BTreeMap<TableId, Arc<Catalog>>,
    /// Those of its earlier snapshots that lacked some constraint. It has met for sure only what all of them had.
    pub laxer: Vec<Arc<Catalog>>,
    /// The queries and defaults that must not have been superseded. Unless it says, those are all that it relied on.
    pub held: Option<BTreeSet<Premise>>,
    /// How far its worker had come when it first wrote. The changes of defaults after that should have waited for it.
    pub wrote_at: Position,
    /// The tables that its statements have used, once foreign keys have acted on their behalf.
    used: Option<BTreeSet<TableId>>,
    /// The value of `now()`.
    now: i64,
    retry: Retry,
    /// What it makes of the schema, and what can stop the check of that.
    draft: Option<Box<(Draft, Guard)>>,
    /// If it changes that and has gone by anything, or has `missed` some, what other writers must know of it.
    rival: Option<Rival>,
    /// What the writers rely on that its copies may have missed. As a rival it refuses those.
    pub missed: BTreeSet<Premise>,
    /// If it has looked at stored tables, besides what its statements read: the memory for their rows.
    consequences: Option<Lease>,
    /// The migration whose constraint its rows have just been found to break, if it is a block's.
    breach: Option<MigrationId>,
    /// Whether it aborts such a migration along with its commit, because it has held someone up.
    prevails: bool,
    /// Its place among those that migrations wait for, if it has been open.
    pub writer: Option<Writer>,
}

/// Whether a transaction can go to the log.
#[expect(clippy::large_enum_variant, reason = "nearly every write is ready")]
pub enum Readiness {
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
            first_version: workspace.step().state.catalog.version(),
            member: None,
            laxer: Vec::new(),
            written_by: BTreeMap::new(),
            held: None,
            wrote_at: Position::default(),
            used: None,
            workspace,
            now,
            retry,
            draft: None,
            rival: None,
            missed: BTreeSet::new(),
            consequences: None,
            breach: None,
            prevails: false,
            writer: None,
        }
    }

    /// What it has read and written.
    pub fn transaction(&self) -> &Transaction {
        &self.workspace.transaction
    }

    /// Notes that the transaction commits `draft`. It must not have been carried over anything yet.
    pub fn will_publish(&mut self, draft: &Draft, guard: &Guard) {
        let altered = &Premise::altered(draft.base(), draft.catalog()) | &self.missed;
        let mut used = self.transaction().premises();
        used.extend((!draft.shows_its_premises()).then_some(Premise::Everything));
        self.rival = Rival::new(altered, self.transaction().rows_read(), used);
        // These must not change before the commit. But they make no rival of a later writer, whose own
        // commit checks its rows against the new constraints.
        draft.scanned.iter().for_each(|&table| self.transaction().assume_read(table));
        self.draft = Some(Box::new((draft.clone(), guard.clone())));
    }

    /// Whether it has relied on more of the schema than its edits show.
    pub fn has_premises(&self) -> bool {
        !self.transaction().premises().is_empty()
            || self.draft.as_deref().is_some_and(|(draft, _)| !draft.shows_its_premises())
    }

    /// How long others may be stopped so that it can be run again, if this `run` of it has lost.
    pub fn time_for_rerun(&self, run: Duration) -> Duration {
        let longest = if self.retry == Retry::Clients { MAX_FOR_CLIENTS } else { MAX_RERUN };
        (2 * run + Duration::from_secs(1)).min(longest)
    }

    /// What its `draft` does to other open transactions.
    pub fn change(&self, draft: &Draft) -> Change {
        let read = self.rival.iter().flat_map(|rival| &rival.read);
        // Whoever writes a row that it has written conflicts with it anyway.
        let is_exposed =
            |rows: &RowsRead| rows.columns.is_empty() || !self.transaction().changes(rows);
        Change::of(draft).in_transaction(read.map(|rows| (rows.table, is_exposed(rows))))
    }

    /// Fails unless a transaction that commits `draft` has a place among the migrations that led to `step`.
    fn check_order(&self, draft: &Draft, step: &Step) -> Result<()> {
        let (transaction, latest) = (self.transaction(), &step.state.catalog);
        if self.known.version() == latest.version() {
            return Ok(());
        }
        draft.check_unshown(step)?;
        let mut premises = Premises { version: self.known.version(), used: transaction.premises() };
        premises.used.extend(transaction.later_defaults(latest));
        let can_follow = Premise::altered(&self.known, latest).is_disjoint(&premises.used);
        // One that has written nothing is only a migration, and gives way.
        let can_precede = || {
            let altered = Premise::altered(draft.base(), draft.catalog());
            transaction.has_writes()
                && draft.can_precede(step)
                && !step.state.rivals.cross(&premises, &altered)
        };
        if can_follow || can_precede() { Ok(()) } else { Err(concurrent_change()) }
    }

    /// Commits a transaction that has not changed the schema, and took `run` to make.
    pub async fn commit(
        mut self,
        run: Duration,
        losses: &mut Losses,
        guard: &Guard,
    ) -> Result<Position> {
        if !self.missed.is_empty() {
            let read = self.transaction().rows_read();
            self.rival = Rival::new(self.missed.clone(), read, BTreeSet::new());
        }
        let outcome = self.try_commit(run, losses, guard).await;
        losses.end_waiting(self.workspace.worker().stream());
        outcome
    }

    async fn try_commit(
        &mut self,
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
                            if (self.prevails || self.may_be_outdated())
                                && attempts.next().is_some() => {}
                        // A migration that it would have aborted has been published.
                        Err(Refusal::Rejected(lost))
                            if self.prevails
                                && lost.code == SqlState::SERIALIZATION_FAILURE
                                && attempts.next().is_some() =>
                        {
                            Box::pin(follow::latest(worker.stream())).await?;
                        }
                        verdict => return Ok(verdict?),
                    }
                }
                Readiness::Awaits(id) => {
                    Box::pin(guard.wait(since, self.wait_for(id, losses))).await?;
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
            || !Arc::ptr_eq(&head.state.rivals, &self.workspace.step().state.rivals)
            || head.state.pending_constraints().next().is_some()
    }

    /// Returns when the migration has ended, the snapshot is due to be moved on, the leader has changed, or it is to wait no longer.
    pub async fn wait_for(&mut self, id: MigrationId, losses: &mut Losses) -> Result<()> {
        self.writer.iter().filter(|_| self.draft.is_none()).for_each(|writer| writer.awaits(id));
        self.writer.iter().for_each(Writer::may_wait);
        let (worker, until) = (self.workspace.worker(), Instant::now() + REFRESH_INTERVAL);
        let stream = worker.stream();
        if self.breach.take() != Some(id) {
            losses.release(stream);
            return timeout(REFRESH_INTERVAL, follow::outlast(stream, id)).await.unwrap_or(Ok(()));
        }
        let precedence = Some(losses.while_waiting(stream));
        let amendments = self.transaction().amendments();
        let mut next = self.workspace.validation_besides(&amendments);
        // A new leader has no reservation to renew, and must be told the reads again.
        let term = stream.head().state.lineage.term();
        let is_over = |step: &Step| {
            !step.state.migrations.contains_key(&id) || step.state.lineage.term() != term
        };
        while Instant::now() < until {
            let is_first = !next.reads.is_empty();
            // It is not given up halfway, or it could arrive after the commit and reserve the rows again.
            match stream.submit(Submission { precedence, is_waiting: true, ..next }).await {
                Err(Refusal::Rejected(it)) if it.code == SqlState::LOCK_NOT_AVAILABLE => {
                    self.prevails = true;
                    break;
                }
                Ok(_) => _ = worker.metrics().commits_waited.inc_by(is_first.into()),
                // The move that comes next finds out what that means.
                Err(_) => {
                    return timeout(WAITING_POLL, follow::outlast(stream, id))
                        .await
                        .unwrap_or(Ok(()));
                }
            }
            if let Ok(ended) = timeout(WAITING_POLL, follow::until(stream, is_over)).await {
                return ended.map(drop).map_err(harmless);
            }
            next = Submission::new(stream.next_id(), stream.head().position);
        }
        Ok(())
    }

    /// Carries the transaction over to `step`, where it will leave `catalog`. Fails if a row that it
    /// read has changed, or if it changes the schema and can come neither before the other changes nor after them.
    pub async fn move_to(&mut self, step: &Arc<Step>, catalog: Arc<Catalog>) -> Result<()> {
        self.forget_dropped_keys(&step.state.catalog);
        let worker = self.workspace.worker();
        let amendable = || match self.draft.is_some() {
            true => Vec::new(),
            false => self.transaction().amendments_valid_in(&catalog),
        };
        // The verdict is from after `step`, which is committed.
        let validate =
            async |amendments: &[Amendment]| match self.workspace.validation_besides(amendments) {
                validation if validation.reads.is_empty() => None,
                validation => worker.submit(validation).await.err(),
            };
        let mut amendments = amendable();
        let mut refusal = validate(&amendments).await;
        if let Some(Refusal::Conflict { at }) = refusal {
            worker.catch_up(at).await;
            if self.workspace.outlive_stored_tables().await {
                amendments = amendable();
                refusal = validate(&amendments).await;
            }
        }
        if let Some(Refusal::Conflict { at }) = refusal {
            worker.catch_up(at).await;
        }
        if let Err(error) = self.workspace.check_tables_remain(&self.known) {
            return Err(if self.retry == Retry::Ours { concurrent_change() } else { error });
        }
        refusal.map_or(Ok(()), Err)?;
        if let Some((draft, guard)) = self.draft.as_deref() {
            let check = || self.check_order(draft, step);
            if draft.has_skipped() { Box::pin(guard.run_aside(check)).await? } else { check()? }
        }
        self.workspace.move_to(step.clone(), catalog, amendments).await
    }

    /// Takes back its use of the tables that are gone from `latest`, if it came to them only by a
    /// foreign key. That has gone with them, so it would have passed without.
    fn forget_dropped_keys(&mut self, latest: &Catalog) {
        let (transaction, premises) = (self.transaction(), self.transaction().premises());
        let is_beneath_view = |table| {
            let mut views = premises.iter().filter_map(|premise| match premise {
                Premise::View(id) => self.known.view(*id),
                _ => None,
            });
            views.any(|view| view.uses.contains(&ObjectId::Table(table)))
        };
        // What an action wrote there may be missing from a copy.
        let is_copied = |table| {
            transaction.has_written(table)
                && self.known.table(table).is_some_and(|it| latest.table_named(&it.name).is_some())
        };
        // Its DDL may have checked a constraint there.
        let is_scanned =
            |table| self.draft.is_some() && transaction.reads().contains(&Read::Table(table));
        let mut tables = transaction.tables();
        tables.retain(|&table| {
            latest.table(table).is_none()
                && !is_copied(table)
                && !is_scanned(table)
                && !premises.contains(&Premise::Name(ObjectId::Table(table)))
                && !is_beneath_view(table)
        });
        // A check that failed has told the client of a row.
        if !tables.is_empty() && !premises.contains(&Premise::Constraints) {
            self.workspace.transaction.forget(&tables);
        }
    }

    /// Checks the writes against the constraints at the present snapshot that the statements did not
    /// know, but for those of its `own` migration. Fails if they break one that is published.
    pub async fn prepare(&mut self, own: Option<MigrationId>) -> Result<Readiness> {
        let (state, mut reads) = (self.workspace.step().state.clone(), Vec::new());
        let mut order = Ok(());
        if !Arc::ptr_eq(&self.known, &state.catalog) {
            self.transaction().check_dropped_columns(&self.known)?;
            if self.transaction().has_writes() {
                order = self.check_premises(&state);
            }
        }
        if self.first_version != state.catalog.version() {
            self.check_copies(&state)?;
            reads = Box::pin(self.meet_published(&state.catalog)).await?;
        }
        // A constraint's error comes first, since running it again would not help.
        order?;
        let pending =
            Vec::from_iter(state.pending_constraints().filter(|(id, _)| Some(*id) != own));
        // Waiting for another migration while holding one could deadlock.
        let prevails = self.retry == Retry::Clients && (self.prevails || own.is_some());
        let mut aborted = BTreeMap::new();
        for (id, constraint) in &pending {
            match self.recheck(constraint).await? {
                Recheck::Holds(more) => reads.extend(more),
                Recheck::Broken(error) if prevails => {
                    aborted.entry(*id).or_insert_with(|| abridged(&error));
                }
                Recheck::Broken(_) => {
                    self.breach = (self.retry == Retry::Clients).then_some(*id);
                    return Ok(Readiness::Awaits(*id));
                }
            }
        }
        let mut submission = self.workspace.submission();
        // Only its own catalog has the tables and columns that it makes.
        let catalog = self.transaction().catalog();
        check_rows(&submission.changes, catalog, &state.placement)?;
        check_restorable(&submission.changes, catalog, &state.placement)?;
        let view = |premise| if let Premise::View(id) = premise { Some(id) } else { None };
        let views = self.held_where(|it| matches!(it, Premise::View(_)));
        submission.views = views.into_iter().filter_map(view).collect();
        let read_by_statements = submission.reads.len();
        submission.reads.append(&mut reads);
        submission.commands.extend(self.rival.clone().map(Command::Rival));
        submission.commands.extend(aborted.into_iter().map(|(id, why)| Command::Abort(id, why)));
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
            if !fits(changes, &submission.reads, &consequences, &state) {
                consequences = transaction.suspension(changes);
            }
            worker.charge_for(&mut consequences, changes.len(), self.workspace.step());
            self.consequences = Some(crate::upkeep::attach(&mut submission, consequences));
        }
        // The leader drops every read of a row that it redoes, and an amendment answers only for those of
        // its own statements. A row that a recheck or the upkeep of a stored table went by must not change.
        let read_since = &submission.reads[read_by_statements..];
        submission.amendments.retain(|amendment| !is_read(amendment, read_since, &state.catalog));
        Ok(Readiness::Ready(submission))
    }

    /// The constraints that `latest` has and one of its snapshots lacked. One may have gone and come back.
    fn unmet(&self, latest: &Catalog) -> Vec<Constraint> {
        let mut unmet: Vec<Constraint> = Vec::new();
        for earlier in self.laxer.iter().chain([&self.known]) {
            let mut added = Constraint::added(earlier, latest);
            if self.draft.is_some() {
                // It may have dropped one itself, after it had moved on.
                let kept = Constraint::added(earlier, self.transaction().catalog());
                let kept = Constraint::requirements(&kept);
                added.retain(|constraint| kept.contains(&constraint.requirement()));
            }
            added.retain(|constraint| !unmet.contains(constraint));
            unmet.append(&mut added);
        }
        unmet
    }

    /// Has the writes meet the constraints of `latest` that they may not have known. Gives what that rests on.
    async fn meet_published(&mut self, latest: &Catalog) -> Result<Vec<Read>> {
        let added = self.unmet(latest);
        for constraint in added.iter().filter(|_| self.retry == Retry::Clients) {
            if let Constraint::ForeignKey(child, key) = constraint
                && (acts(key.on_delete) || acts(key.on_update))
            {
                let transaction = &mut self.workspace.transaction;
                let used = self.used.get_or_insert_with(|| transaction.tables_ever_used());
                transaction.act_late((*child, key), used, self.now).await?;
            }
        }
        let mut reads = Vec::new();
        for constraint in &added {
            match self.recheck(constraint).await? {
                Recheck::Holds(more) => reads.extend(more),
                // Run again, it may take another course, as by `ON CONFLICT` or a cascade.
                Recheck::Broken(_) if self.retry == Retry::Ours => return Err(concurrent_change()),
                Recheck::Broken(error) => return Err(error),
            }
        }
        Ok(reads)
    }

    /// Fails if the writes cannot follow the migrations that led to `state`.
    fn check_premises(&self, state: &ClusterState) -> Result<()> {
        let (transaction, known) = (self.transaction(), &self.known);
        let premises = Premises { version: known.version(), used: transaction.premises() };
        let mut written = transaction.tables_written().filter_map(|table| known.table(table));
        if state.rivals.forbid(&premises, |rows| transaction.changes(rows))
            || !self.held_where(|it| it.is_superseded(known, &state.catalog)).is_empty()
            || self.has_outlived_a_later_default(&state.catalog)
            || written
                .any(|it| !renamed_destinations(it, &state.catalog).is_disjoint(&premises.used))
        {
            return Err(concurrent_change());
        }
        Ok(())
    }

    /// Whether its rows take the default of a column that it does not know, and a [change](crate::schema::defaults) of that has missed it.
    fn has_outlived_a_later_default(&self, latest: &Catalog) -> bool {
        let (transaction, gateway) = (self.transaction(), self.workspace.worker());
        let written = transaction.tables_written().filter_map(|table| self.known.table(table));
        let inserted = written.filter(|it| self.holds(&later_columns(it.id)));
        let later = inserted.flat_map(|it| Premise::of_later_columns(it, latest));
        // One that can be run again holds everything, so only its rows tell whether it has inserted.
        let mut taken =
            later.filter(|it| self.held.is_some() || transaction.premises().contains(it));
        taken.any(|it| {
            let is_changed = gateway.default_changes().is_changed_after(&it, self.wrote_at);
            // It may have been changed back.
            is_changed && Premise::altered(&self.known, latest).contains(&it)
        })
    }

    /// The premises that it [holds](Self::held) and that are `wanted`.
    fn held_where(&self, wanted: impl Fn(&Premise) -> bool) -> Vec<Premise> {
        self.transaction().premises_where(|premise| self.holds(premise) && wanted(premise))
    }

    fn holds(&self, premise: &Premise) -> bool {
        self.held.as_ref().is_none_or(|it| it.contains(premise))
    }

    /// Fails if a column has been copied without its writes, even if it has moved on since.
    fn check_copies(&self, state: &ClusterState) -> Result<()> {
        let (transaction, mut used) = (self.transaction(), self.transaction().premises());
        used.retain(|premise| matches!(premise, Premise::Uncopied(..)));
        // What was copied to may have been dropped again, so the latest catalog is no guide.
        used.extend(state.rivals.altered_since(self.first_version).filter(|premise| {
            let Premise::Uncopied(table, novelty) = *premise else { return false };
            let known = self.written_by.get(&table).unwrap_or(&self.known);
            transaction.has_written(table)
                && is_older((table, novelty), (known, self.member), state)
        }));
        let premises = Premises { version: self.first_version, used };
        let is_missed = !premises.used.is_empty()
            && state.rivals.forbid(&premises, |rows| transaction.changes(rows));
        if is_missed { Err(concurrent_change()) } else { Ok(()) }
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

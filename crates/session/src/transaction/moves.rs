//! Moving an open transaction's snapshot on, past the migrations that its next statement could not follow.
//!
//! That is right whenever the transaction would have done and seen the same there so far: its statements
//! mean the same, and the rows that it has read are unchanged. If those have changed it could not commit a
//! write anyway. Its savepoints, cursors, deferred checks and own DDL come along. As in PostgreSQL, the system
//! tables go on showing what they have shown.
//!
//! A new query or default does not wait for a writer that has not used the old one. So such a writer must move on
//! when it comes to it, if only as far as its [waypoint](weir_txn::schema::writers::Writer::waypoint). If it cannot, it does not commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_log::{Refusal, Step};
use weir_plan::{Amendment, Catalog, Constraint, ObjectId, OutputColumn, Premise, Read, Timing};
use weir_txn::follow::concurrent_change;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::drift::Drift;
use weir_txn::schema::writers::{Usage, acts};
use weir_txn::statement::{Binding, Source};
use weir_types::{Error, Result, SqlState, TableId};

use super::{Data, Session, Transaction, expired};

/// The drafts of a transaction's savepoints at a later step, and last its own.
type Drafts = Vec<Option<Draft>>;

impl Session {
    /// Whether the session is in a transaction that may write, and the catalog has changed since its snapshot.
    pub(crate) fn is_behind(&self) -> bool {
        let Some(open) = self.transaction.as_ref().filter(|open| !open.failed) else {
            return false;
        };
        open.data.as_ref().is_some_and(|data| {
            let latest = self.worker.stream().head().state.catalog.version();
            (!open.read_only || data.has_written())
                && data.workspace.step().state.catalog.version() < latest
        })
    }

    /// What has changed since the transaction's snapshot.
    pub(super) fn drift(&mut self) -> Option<Arc<Drift>> {
        let known = self.data().workspace.step().state.catalog.clone();
        self.worker.migrations().drift(&known)
    }

    /// Moves on if a statement with this `binding` calls for that, and says whether it has. A statement that could
    /// do without must still make sense there, with the `columns` that its client may have been told.
    pub(crate) async fn keep_up(
        &mut self,
        source: &Arc<Source>,
        binding: &Binding,
        columns: Option<Option<&[OutputColumn]>>,
    ) -> Result<bool> {
        let Some(drift) = self.drift() else { return Ok(false) };
        let usage = self.with_grants(Usage::of(binding));
        let data = self.data();
        let must_move = drift.refuses(&usage, &data.workspace.transaction);
        if !must_move && !data.is_left_behind(&usage, &drift) {
            let latest = self.worker.stream().head().state.catalog.clone();
            // One that has read the system tables and only goes on reading must find the tables as those have shown them.
            let data = self.data();
            let only_reads = !data.has_written() && usage.written.is_empty();
            if only_reads && data.workspace.has_read_schema() {
                return Ok(false);
            }
            let is_wary = self.must_not_fail_behind(source);
            if !(drift.outdates(&usage, &self.data().workspace.transaction) || is_wary)
                || self.data().stuck_before == Some(latest.version())
            {
                return Ok(false);
            }
            let fits = |anew: Arc<Binding>| {
                columns.is_none_or(|it| {
                    anew.statement.columns() == it && anew.params == binding.params
                })
            };
            // A writer must not go by a view that is gone. It gets the error that it would in PostgreSQL.
            let is_gone = |it: &Premise| matches!(it, Premise::View(_)) && drift.supersedes(it);
            let is_invalid = !only_reads && usage.premises.iter().any(is_gone);
            // One that is stranded gets no further than its waypoint, which may lie between a drop and its undoing.
            let goal = match self.data().waypoint() {
                Some(waypoint)
                    if self.is_stranded(&drift)
                        || drift.changes_rows_of(&self.data().workspace.transaction, &latest) =>
                {
                    let workspace = &self.data().workspace;
                    let drift = Drift::between(&workspace.step().state.catalog, &waypoint.state);
                    if !is_wary && !drift.outdates(&usage, &workspace.transaction) {
                        return Ok(false);
                    }
                    waypoint.state.catalog.clone()
                }
                _ => latest,
            };
            // What its own DDL has made is not in that catalog.
            if !self.has_changed_catalog() {
                let anew = self.bind_source(source, &goal).await;
                if !anew.clone().map_or(is_invalid, fits) {
                    anew.err().into_iter().for_each(|error| self.note_missing_name(error, &drift));
                    return Ok(false);
                }
            }
        }
        let has_moved = self.move_to_latest().await?;
        let is_doomed = must_move && !has_moved && !usage.written.is_empty();
        self.data().missing_name.clone().filter(|_| is_doomed).map_or(Ok(has_moved), Err)
    }

    /// Notes the `error` that a statement is spared by keeping to its block's schema. If that had used nothing which
    /// has changed, no migration should have waited for it, and PostgreSQL would have given the error.
    fn note_missing_name(&mut self, error: Error, drift: &Drift) {
        let is_name = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN].contains(&error.code);
        if is_name && self.in_block() && !self.is_stranded(drift) {
            let detail = "It was dropped or renamed before this transaction came to it.";
            self.data().missing_name = Some(error.with_detail(detail));
        }
    }

    /// Whether its statements so far would have meant something else after `drift`.
    fn is_stranded(&mut self, drift: &Drift) -> bool {
        let premises = self.data().view_reads.premises().copied().collect();
        drift.strands(&self.with_earlier(Usage { premises, ..Usage::default() }))
    }

    /// Whether a writer should move on in case this statement fails. It could go on from a savepoint, and the
    /// error would keep it from a new query or default, or from coming after a rival. With an open cursor the move
    /// is the greater risk, since it would then conflict with every write of that cursor's tables.
    pub(crate) fn must_not_fail_behind(&mut self, source: &Source) -> bool {
        self.transaction.as_ref().is_some_and(|open| open.depth() > 0)
            && !source.parsed.ends_failed_transaction()
            && self.data().writes > 0
            && !self.data().workspace.transaction.has_open_query()
            && self.drift().is_some_and(|drift| {
                drift.supersedes_any() || drift.has_rival_of(&self.data().workspace.transaction)
            })
    }

    /// Notes that a statement with this `binding` is run by the transaction's schema, though there is a newer one.
    pub(super) fn note_staying(&mut self, binding: &Binding) {
        let (Some(drift), is_block) = (self.drift(), self.in_block()) else { return };
        let data = self.data();
        if data.writes == 0 {
            data.drift_as_reader = Some(drift);
        } else if data.is_left_behind(&Usage::of(binding), &drift) {
            // A batch is run again.
            let obstacle = data.obstacle.clone().filter(|_| is_block).or(data.conflict.clone());
            data.left_behind.get_or_insert(obstacle.unwrap_or_else(concurrent_change));
        }
    }

    /// Fails if a transaction that writes has come to a view only after that was dropped or renamed, since the change
    /// has not waited for it. Its next statement has this `binding`. One that only reads keeps its snapshot.
    pub(super) async fn check_views_remain(&mut self, binding: &Binding) -> Result<()> {
        let mut gone = None;
        if self.missing_view(binding).is_some() {
            // It may have been made again, and this worker not know yet.
            self.guard.run(self.worker.latest()).await?;
            gone = self.missing_view(binding);
        }
        let data = self.data();
        // After DDL, a read of something else is not the one to fail. The commit is.
        if (data.has_written() && gone.is_some()) || !Usage::of(binding).written.is_empty() {
            return gone.or(data.missing_view.clone()).map_or(Ok(()), Err);
        }
        data.missing_view = data.missing_view.take().or(gone);
        Ok(())
    }

    /// The error for a view that `binding` names and that has gone, unless the transaction has read it already.
    fn missing_view(&mut self, binding: &Binding) -> Option<Error> {
        let (drift, data) = (self.drift()?, self.data());
        let mut gone = drift.gone(&binding.premises);
        let (_, name) = gone.find(|it| !data.has_used(Premise::View(it.0)))?;
        let error =
            Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        Some(error.with_detail("It was dropped or renamed before this transaction came to it."))
    }

    /// Moves on to the latest step, or else to its waypoint. Says whether it has moved at all.
    pub(crate) async fn move_to_latest(&mut self) -> Result<bool> {
        let guard = self.guard.clone();
        let step = guard.run(self.worker.latest()).await?;
        let version = step.state.catalog.version();
        (self.data().obstacle, self.data().conflict) = (None, None);
        let has_moved = guard.run(self.move_on(step)).await?;
        let data = self.data();
        data.stuck_before = (!has_moved).then_some(version);
        if has_moved {
            data.drift_as_reader = None;
            return Ok(true);
        }
        match data.waypoint().filter(|it| it.state.catalog.version() < version) {
            Some(waypoint) => guard.run(self.move_on(waypoint)).await,
            None => Ok(false),
        }
    }

    /// Moves the snapshot on to `step`, if the transaction would have done and seen the same there so far.
    pub(super) async fn move_on(&mut self, step: Arc<Step>) -> Result<bool> {
        let now = self.now();
        self.data().account_for_view_reads(now).await.map_err(expired)?;
        let usage = self.with_earlier(Usage::default());
        let drift = Drift::between(&self.data().workspace.step().state.catalog, &step.state);
        let open = self.transaction.as_mut().expect("a transaction is open");
        let has_skipped =
            open.data.as_ref().and_then(|it| it.draft.as_ref()).is_some_and(Draft::has_skipped);
        let drafts = || open.drafts_at(&step, &drift, &usage);
        let drafts =
            if has_skipped { self.guard.run_aside(|| Ok(drafts())).await? } else { drafts() };
        let Some(drafts) = drafts else { return Ok(false) };
        let data = open.data.as_mut().expect("it has a snapshot");
        let (transaction, known) =
            (&data.workspace.transaction, &data.workspace.step().state.catalog);

        let mut amendments = transaction.amendments_valid_in(&step.state.catalog);
        // A rollback could bring back a version of the row that was made from the older one.
        amendments.retain(|it| open.savepoints.is_empty() || it.revisions.len() == 1);
        amendments.retain(|_| data.draft.is_none());

        // Its next statements would be planned as if every constraint held. It may yet mend its rows, so that is for its commit to judge.
        // A rollback does not take it back to this snapshot, so the same goes for whatever a savepoint can bring back.
        let present = transaction.savepoint();
        let states = open.savepoints.iter().map(|it| it.rows.as_ref()).chain([Some(&present)]);
        let states = Vec::from_iter(states.zip(&drafts).filter_map(|(rows, draft)| {
            Some((rows?, draft.as_ref().map_or(&step.state.catalog, Draft::catalog)))
        }));
        if !states.iter().all(|(rows, catalog)| transaction.keeps_deferred_in(rows, catalog)) {
            return Ok(false);
        }
        let misfit = data.workspace.misfit(&step, &states, &data.laxer, &amendments, now);
        if let Some((constraint, error)) = misfit.await.map_err(expired)? {
            data.obstacle = fails_at_once(&constraint).then_some(error);
            return Ok(false);
        }

        // A cursor stays on its snapshot, so all that it may yet read must be the same on both.
        let cursors = self.portals.started().filter(|_| transaction.has_open_query());
        let unread = cursors.flat_map(tables_of).filter(|&table| known.table(table).is_some());
        let unread = BTreeSet::from_iter(unread);
        let checked = data.provisional.tables().filter(|&table| known.table(table).is_some());
        let whole = BTreeSet::from_iter(checked.chain(unread.iter().copied()));
        amendments.retain(|it| !whole.contains(&it.table));
        let mut validation = data.workspace.validation_besides(&amendments);
        validation.reads.extend(whole.into_iter().map(Read::Table));
        // The verdict is from after `step`, which is committed.
        if !validation.reads.is_empty()
            && let Err(refusal) = self.worker.submit(validation).await
        {
            data.conflict = matches!(refusal, Refusal::Conflict { .. }).then(|| refusal.into());
            return Ok(false);
        }

        unread.into_iter().for_each(|table| transaction.assume_read(table));
        self.floor = self.floor.max(step.position);
        let shown = data.workspace.shown(drift.is_visible());
        open.move_to(step, (drafts, shown), amendments).await.map_err(expired)?;
        self.note_usage(Usage::default());
        Ok(true)
    }
}

impl Data {
    /// Its waypoint, unless it has come that far.
    fn waypoint(&self) -> Option<Arc<Step>> {
        let known = self.workspace.step().state.catalog.version();
        self.writer.waypoint().filter(|it| known < it.state.catalog.version())
    }

    fn has_used(&self, premise: Premise) -> bool {
        self.view_reads.premises().any(|it| *it == premise)
            || !self.workspace.transaction.premises_where(|it| *it == premise).is_empty()
    }

    /// Whether a statement with this `usage` is its first to use a query or a default that was replaced after it had written.
    fn is_left_behind(&self, usage: &Usage, drift: &Drift) -> bool {
        let is_new = |&premise: &Premise| match premise {
            Premise::Name(ObjectId::View(id)) => !self.has_used(Premise::View(id)),
            _ => !self.has_used(premise),
        };
        let is_late = |it| self.drift_as_reader.as_ref().is_some_and(|early| early.replaces(it));
        let is_replaced = |it| drift.replaces(it) && !is_late(it) && is_new(it);
        // Of a column that it does not know, nothing tells when the default was changed. But its rows are invalid anyway.
        let is_invalid = self.obstacle.is_some() && drift.changes_defaults_of(usage);
        self.writes > 0 && (is_invalid || usage.premises.iter().any(is_replaced))
    }
}

/// Whether a statement fails whose rows break `constraint`. A foreign key may act instead, or be checked later.
fn fails_at_once(constraint: &Constraint) -> bool {
    let Constraint::ForeignKey(_, key) = constraint else { return true };
    key.timing == Timing::NotDeferrable && !acts(key.on_delete) && !acts(key.on_update)
}

impl Transaction {
    /// Its drafts at `step`, unless its statements, which have this `usage`, would have meant something else there.
    fn drafts_at(&self, step: &Arc<Step>, drift: &Drift, usage: &Usage) -> Option<Drafts> {
        let Data { workspace, draft, load, seen_later, is_torn, .. } = self.data.as_ref()?;
        let (transaction, latest) = (&workspace.transaction, &step.state.catalog);
        // A cursor that stays behind would draw the same values from a sequence that only this transaction has.
        let may_draw =
            transaction.has_open_query() && draft.as_ref().is_some_and(Draft::makes_a_sequence);
        let is_busy = *is_torn || load.is_some() || !seen_later.is_empty();
        if is_busy || may_draw || drift.strands(usage) || drift.changes_rows_of(transaction, latest)
        {
            return None;
        }
        let drafts = self.savepoints.iter().map(|savepoint| &savepoint.draft).chain([draft]);
        let (mut moved, mut last): (Drafts, Option<&Draft>) = (Vec::new(), None);
        for draft in drafts {
            moved.push(match (draft, last) {
                (None, _) => None,
                // A rollback tells by the address whether it undoes any DDL.
                (Some(it), Some(last)) if Arc::ptr_eq(it.catalog(), last.catalog()) => {
                    moved.last()?.clone()
                }
                (Some(it), _) => Some(it.moved_to(step)?),
            });
            last = draft.as_ref();
        }
        Some(moved)
    }

    async fn move_to(
        &mut self,
        step: Arc<Step>,
        (mut drafts, shown): (Drafts, Option<Arc<Catalog>>),
        amendments: Vec<Amendment>,
    ) -> Result<()> {
        let data = self.data.as_mut().expect("it has a snapshot");
        let catalog_of = |draft: &Option<Draft>| {
            draft.as_ref().map_or(&step.state.catalog, Draft::catalog).clone()
        };
        let known = &data.workspace.step().state.catalog;
        if data.has_written() && !Constraint::added(known, &step.state.catalog).is_empty() {
            data.laxer.push(known.clone());
        }
        for table in data.workspace.transaction.tables_written() {
            data.written_by.entry(table).or_insert_with(|| known.clone());
        }
        let transaction = &data.workspace.transaction;
        let written = transaction.tables_written().filter_map(|table| known.table(table));
        transaction.rely_on(data.writer.hold_later(written, &step.state.catalog));
        data.is_torn = true;
        data.missing_name = None;
        data.draft = drafts.pop().expect("the last is its own");
        data.origin.move_to(catalog_of(&None));
        for (savepoint, draft) in self.savepoints.iter_mut().zip(drafts) {
            savepoint.rows.iter_mut().for_each(|rows| rows.move_to(catalog_of(&draft)));
            savepoint.draft = draft;
        }
        data.workspace.move_to(step.clone(), catalog_of(&data.draft), amendments).await?;
        shown.into_iter().for_each(|shown| data.workspace.keep_showing(shown));
        data.is_torn = false;
        Ok(())
    }
}

/// The tables that a statement can read. Its views may be its transaction's own.
pub(super) fn tables_of(
    Binding { premises, catalog, .. }: &Binding,
) -> impl Iterator<Item = TableId> {
    let objects = premises.iter().flat_map(|premise| match *premise {
        Premise::View(id) => catalog.view(id).map_or_else(Vec::new, |view| view.uses.clone()),
        premise => Vec::from_iter(premise.named()),
    });
    objects.filter_map(|object| match object {
        ObjectId::Table(table) => Some(table),
        _ => None,
    })
}

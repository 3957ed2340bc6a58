//! Reads outside a transaction, and the position that each may come from.
//!
//! An answer serves if it is true at or after the read's [floor](super::floor), and its catalog is in force there. It is
//! taken to be read at the first such position, so that the session's floor rises no further than it must and the next read
//! seldom has to wait. If the answer depends on the [time](super::time), that has a floor too.
//!
//! Under `auto`, a read of a materialized view is fresh within the staleness bound, by a proof that is at hand. Any
//! other read asks for a new proof, which all that wait at this worker share.
//!
//! The reads at the start of a [batch](super::batch) come this way too, and must then share a position.

use std::borrow::Cow;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::MutexGuard;
use tokio::time::Instant;
use weir_expr::Context;
use weir_log::Step;
use weir_sql::Statement;
use weir_txn::memory::Admission;
use weir_txn::outcome::Rows;
use weir_txn::statement::{Binding, LastBinding, Outline, Prepared};
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::{Position, Result, Value, blocking};
use weir_views::{Answer, ReadError, ViewQuery};

use super::{Company, Session};
use crate::floor::{Horizon, Proof};
use crate::settings::Consistency;

/// How often a read is planned again because the catalog has changed, before it is computed from a snapshot.
const MAX_REPLANS: u32 = 8;

impl Session {
    /// Runs a read of a view whose answer is in this worker's memory, or can be computed from what is. This is the
    /// path that most statements take: it never waits. A read that must is left [under way](Self::is_read_waiting).
    /// Anything else, errors included, is left to [`execute`](Self::execute).
    pub fn try_execute(
        &mut self,
        statement: &Prepared,
        params: &[Value],
        company: Company,
    ) -> Option<Rows> {
        let bound = self.binding_at_hand(statement);
        let binding = bound.whole()?.form(self.is_alone(company));
        if company == Company::Batch || !self.batch_admits(binding, company) {
            return None;
        }
        if binding.constant.is_some() {
            (self.is_alone(company) && self.ahead.is_empty()).then_some(())?;
            self.find_horizon()?;
            let admitted =
                self.admit_at_hand(&**binding, self.proofs.horizon.as_ref()?.catalog())?;
            return Some(Rows::cached(admitted.binding().constant.clone()?, None));
        }
        let ((read, floor), ceiling) = (self.wanted(binding)?, self.ceiling());
        let began = self.start_of_sample();
        let answer = self.answer_now((read, params), (floor, ceiling), self.is_alone(company))?;
        let (position, room) = (floor.max(answer.since), self.room_for(&answer, None).ok()?);
        if position > ceiling || !self.accept(binding, position) {
            return None;
        }
        let rows = Rows::cached(answer.rows.ok()?, room);
        if company == Company::Pipeline {
            self.note_view_read((binding, params), (position, answer.upto)).then_some(())?;
        }
        self.uncounted_reads += 1;
        self.sampler.note(self.worker.views().meter(), read.reader, || read.key(params));
        self.note_hit(statement, binding, began);
        Some(rows)
    }

    /// The statement's binding. After a change of the schema it is bound again here, unless that is long work or fails.
    #[inline]
    pub(super) fn binding_at_hand<'a>(
        &mut self,
        statement: &'a Prepared,
    ) -> MutexGuard<'a, LastBinding> {
        let bound = statement.binding.lock();
        if !bound.reads_data || self.find_horizon().is_none() {
            return bound;
        }
        let catalog = self.proofs.horizon.as_ref().expect("it was found").catalog();
        // Nothing yields on this path, and a pipeline may have hundreds of different statements.
        if bound.whole().is_some_and(|it| Arc::ptr_eq(&it.catalog, catalog))
            || blocking::is_slice_spent()
            || !Arc::ptr_eq(catalog, &self.catalog())
        {
            return bound;
        }
        let catalog = catalog.clone();
        drop(bound);
        Box::pin(self.rebind(statement, &catalog)).now_or_never();
        statement.binding.lock()
    }

    /// Whether all that keeps [`try_execute`](Self::try_execute) from running `statement` may be that it is strict.
    pub fn lacks_proof(&self, statement: &Prepared) -> bool {
        let binding = statement.binding.lock();
        let is_strict = match &self.proofs.horizon {
            Some(horizon) => !horizon.proof.is_latest && self.is_strict(&binding),
            None => self.settings.current.consistency == Consistency::Strict,
        };
        is_strict
            && self.transaction.is_none()
            && self.batch.is_none()
            && self.ahead.is_empty()
            && self.past().is_none()
            && binding.whole().is_some_and(|it| it.view_read.is_some())
            && !binding.is_locking()
    }

    /// Makes the reads that have arrived so far strict, by a new proof.
    pub async fn await_proof(&mut self) -> Result<()> {
        self.start_clock();
        let (guard, began) = (self.guard.clone(), Instant::now());
        let prove = async {
            let proof = self.prove(true).await?;
            let step = self.worker.reach(self.floor_for(proof.position)).await?.outline();
            Ok(Horizon { proof, step })
        };
        self.proofs.horizon = Some(guard.run(prove).await?);
        self.waited = began.elapsed();
        Ok(())
    }

    /// Whether the statement that is about to run in this `company` is a transaction of its own.
    pub fn is_alone(&self, company: Company) -> bool {
        company == Company::Alone && self.batch.is_none() && self.transaction.is_none()
    }

    /// What a statement asks of the views, and its floor, if that can be told without waiting.
    pub(super) fn wanted<'a>(
        &mut self,
        binding: &'a Binding,
    ) -> Option<(&'a Arc<ViewQuery>, Position)> {
        if binding.view_read.is_none()
            || !matches!(binding.statement, Statement::Query { locking: false, .. })
        {
            return None;
        }
        self.find_horizon()?;
        let horizon = self.proofs.horizon.as_ref()?;
        let read = self.admit_at_hand(binding, horizon.catalog())?.binding().view_read.as_ref()?;
        let mut floor = self.floor_at_hand(binding)?.max(binding.since);
        if let Some(tables) = &binding.followed {
            floor = self.raise_for_upstream((binding, tables), floor, self.worker.now())?;
        }
        Some((read, self.raise_for_time(read, floor)?))
    }

    /// Takes a read to have happened at `position`, if its catalog is known to be in force there, and its tables to be readable.
    fn accept(&mut self, binding: &Binding, position: Position) -> bool {
        let Some(horizon) = &mut self.proofs.horizon else { return false };
        if position > horizon.step.position {
            let stream = self.worker.stream();
            let head = stream.head();
            // A change of the schema since `position` is nothing to this read.
            let is_changed = !Arc::ptr_eq(&binding.catalog, &head.state.catalog);
            horizon.step =
                is_changed.then(|| stream.at(position)).flatten().unwrap_or(head).outline();
        }
        let step = &horizon.step;
        let known = position <= step.position
            && Arc::ptr_eq(&binding.catalog, &step.state.catalog)
            && binding.followed.as_ref().is_none_or(|it| self.are_readable_at(it, position));
        if known {
            self.floor = self.floor.max(position);
            binding.view_read.iter().for_each(|read| self.note_time_of(read, position));
        }
        known
    }

    pub(super) async fn query(
        &mut self,
        statement: &Prepared,
        params: &[Value],
        locking: bool,
        company: Company,
    ) -> Result<Rows> {
        // That of a cursor, or of a function's arguments, can lock rows.
        if matches!(statement.binding.lock().statement, Statement::Chain { .. }) {
            let input = crate::Input::Params(params.into());
            let crate::Outcome::Rows(rows) = Box::pin(self.write(statement, &input)).await? else {
                unreachable!("a query has rows")
            };
            return Ok(rows);
        }
        if may_draw(&statement.binding.lock()) && !self.is_read_only() {
            // An error is left to the binding that is run, which may find a newer schema.
            let binding = self.current_binding(statement).await;
            let binding = binding.map_or_else(|_| statement.last_binding(), LastBinding::Whole);
            Box::pin(self.lock_sequences(&binding.relations)).await?;
        }
        let stoppable = match self.first_part.is_some() {
            true => Box::pin(self.stoppable(statement)).await?,
            false => None,
        };
        let (statement, guard) = (stoppable.as_deref().unwrap_or(statement), self.guard.clone());
        // A sequence may exist only in the transaction.
        if !statement.binding.lock().reads_data && !self.has_changed_catalog() {
            // No read of rows will show that this worker has missed no migration.
            let old = statement.last_binding();
            if old.needs.names_schema() && self.pinned_catalog().is_none() {
                self.await_news_for_read().await?;
            } else if may_draw(&old) {
                self.await_news_of_role().await?;
            }
            if let Some(open) = &mut self.transaction {
                open.has_queried = true;
                Box::pin(self.renew_schema(&statement.last_binding())).await?;
            }
            let binding = self.current_binding(statement).await?;
            self.check_only_reads(&binding)?;
            self.note_schema_read(Some((&statement.source, &binding)));
            let context = Context::new(params, self.now());
            self.note_present_of(&binding);
            self.note_replay_shown(&binding);
            return guard.run(self.scratch().query(&binding, &context)).await.map(Rows::streamed);
        }
        self.uncounted_reads += 1;
        if self.past().is_some() {
            return guard.run(Box::pin(self.query_past(statement, params))).await;
        } else if self.transaction.is_some() {
            return guard.run(self.query_in_transaction(statement, params)).await;
        }
        guard.run(self.query_alone(statement, params, locking, company)).await
    }

    async fn query_alone(
        &mut self,
        statement: &Prepared,
        params: &[Value],
        locking: bool,
        company: Company,
    ) -> Result<Rows> {
        // A serializable batch has its position already.
        let may_choose = !locking && self.serial_batch().is_none();
        let mut proof = match locking {
            true => Proof { position: self.worker.stream().latest().await?, is_latest: true },
            false => self.prove(may_choose && self.is_strict(&statement.last_binding())).await?,
        };
        let (mut replans, mut upstream, mut schema) = (0, None, Position(0));
        // Each pass but the last follows a change of the catalog, or a wait for an upstream.
        loop {
            let floor = self.floor_for(proof.position).max(upstream.unwrap_or(schema));
            let step = self.worker.reach(floor).await?;
            let catalog = &step.state.catalog;
            // Only an ordinary transaction can go on in a catalog that is no longer the latest.
            if self.batch.as_ref().is_some_and(|batch| !Arc::ptr_eq(batch.catalog(), catalog)) {
                self.promote_batch();
                return Box::pin(self.query_in_transaction(statement, params)).await;
            }
            self.renew_batch(floor, &step);
            let is_alone = self.is_alone(company);
            let binding = match self.rebind(statement, catalog).await {
                Ok(binding) => binding.form(is_alone).clone(),
                Err(error) => {
                    let later = self.await_schemas_in(statement.text(), catalog);
                    (schema, upstream) = (Box::pin(later).await?.ok_or(error)?, None);
                    continue;
                }
            };
            self.check_only_reads(&binding)?;
            // Its names may have come to mean other relations.
            if may_choose && !proof.is_latest && self.is_strict(&binding) {
                proof = self.prove(true).await?;
                continue;
            }
            if let Some(tables) = &binding.followed
                && !(upstream.is_some() && self.are_readable_from(tables, floor))
            {
                let raised = self.await_upstream((&binding, tables), floor, upstream.is_some());
                upstream = Some(Box::pin(raised).await?);
                continue;
            }
            // It is read after the step, so it is no earlier than that of any write there.
            let now = self.worker.now();
            self.proofs.horizon = Some(Horizon { proof, step: step.outline() });
            let floor = floor.max(binding.since);
            let asked = match (&binding.view_read, &binding.timed_read) {
                (Some(read), _) if self.batch_admits(&binding, company) => {
                    self.await_time(read, floor).await.map(|floor| (read, params.into(), floor))
                }
                (_, Some(read)) if is_alone => {
                    self.note_present();
                    Some((read, Cow::Owned([params, &[Value::Timestamp(now)]].concat()), floor))
                }
                _ => None,
            };
            if let Some((read, given, floor)) = asked.filter(|_| replans <= MAX_REPLANS) {
                let (outcome, room) = self.ask_with_room(read, &given, floor).await;
                // Were each reader to compute it alone, a migration would multiply the work of a costly key.
                if outcome == Err(ReadError::Outdated) && self.batch.is_none() {
                    replans += 1;
                    continue;
                }
                match answer_of(outcome)? {
                    // It is too new to go with the earlier answers of its batch.
                    Some(answer)
                        if floor.max(answer.since) > self.ceiling()
                            && !Box::pin(self.extend_batch(floor.max(answer.since))).await => {}
                    Some(answer) => {
                        let position = floor.max(answer.since);
                        self.worker.reach(position).await?;
                        if !self.accept(&binding, position) {
                            replans += 1;
                            continue;
                        }
                        let range = (position, answer.upto);
                        if company != Company::Pipeline
                            || self.note_view_read((&binding, params), range)
                        {
                            return answer.rows.map(|rows| Rows::cached(rows, room));
                        }
                    }
                    None => {}
                }
            }
            return self.query_snapshot((&binding, params), (step, floor, now), company).await;
        }
    }

    /// Computes a read from the tables: at `step`, which meets its `floor`, or at the position of its batch.
    async fn query_snapshot(
        &mut self,
        (binding, params): (&Binding, &[Value]),
        (step, floor, now): (Arc<Step>, Position, i64),
        company: Company,
    ) -> Result<Rows> {
        self.worker.metrics().one_off_reads.inc();
        self.note_present_of(binding);
        let rows = if company == Company::Pipeline || self.batch.is_some() {
            self.open_batch(&step, step.position, now);
            if let Some(tables) = &binding.followed {
                self.check_upstream_of_batch((binding, tables), floor)?;
            }
            let (workspace, now) = self.batch_workspace();
            workspace.query(binding, &Context::new(params, now)).await?
        } else {
            self.floor = self.floor.max(step.position);
            let mut workspace = self.workspace(step, Purpose::Reading);
            workspace.transaction.will_not_write();
            workspace.query(binding, &Context::new(params, now)).await?
        };
        Ok(Rows::streamed(rows))
    }

    /// Fails if the transaction is read-only, and the query that is about to run does more than read.
    pub(super) fn check_only_reads(&self, binding: &Binding) -> Result<()> {
        if !self.is_read_only() {
            Ok(())
        } else if binding.effects.draws {
            self.check_writable("nextval()")
        } else if binding.reads_data && binding.is_locking() {
            self.check_writable("SELECT FOR UPDATE")
        } else {
            Ok(())
        }
    }

    /// The answer to a read, with the room to send it, unless it must be computed from a snapshot instead.
    pub(super) async fn read_view(
        &mut self,
        read: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> Result<Option<(Answer, Option<Arc<Admission>>)>> {
        let (outcome, room) = self.ask_with_room(read, params, floor).await;
        Ok(answer_of(outcome)?.map(|answer| (answer, room)))
    }

    /// Asks the views until there is room for their answer.
    async fn ask_with_room(
        &mut self,
        read: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> (Result<Answer, ReadError>, Option<Arc<Admission>>) {
        let (mut outcome, mut awaited) = (self.ask_views(read, params, floor).await, None);
        // Each turn but the first follows a growth of the answer, which has a limit.
        loop {
            let Ok(answer) = &outcome else { return (outcome, None) };
            match self.room_for(answer, awaited) {
                Ok(room) => return (outcome, room),
                Err(no_room) => {
                    drop(outcome);
                    awaited = self.await_room(no_room).await;
                    if awaited.is_none() {
                        return (Err(ReadError::TooLarge), None);
                    }
                    outcome = Box::pin(self.worker.views().read(read, params, floor)).await;
                }
            }
        }
    }

    async fn ask_views(
        &mut self,
        read: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let views = self.worker.views();
        self.sampler.note(views.meter(), read.reader, || read.key(params));
        match self.ahead.take(views, read, params, floor).await {
            Some(result) => result,
            None => views.read(read, params, floor).await,
        }
    }

    /// A workspace for a query that reads no table.
    pub(super) fn scratch(&self) -> Workspace {
        self.workspace(self.worker.stream().head(), Purpose::Reading)
    }

    pub(super) fn workspace(&self, step: Arc<Step>, purpose: Purpose) -> Workspace {
        let locks = self.statement_locks(step.position);
        let mut workspace = Workspace::within(self.grant.clone(), &self.worker, step, purpose);
        workspace.transaction.draw_for(&self.last_values);
        workspace.transaction.lock_by(locks);
        workspace.locker = Some(self.locks.locker.clone());
        workspace
    }
}

/// The answer, unless it is to be computed from a snapshot. If the catalog has changed, it was still the
/// query's at the step that the caller holds.
fn answer_of(outcome: Result<Answer, ReadError>) -> Result<Option<Answer>> {
    outcome.map(Some).or_else(|error| error.refusal().map_or(Ok(None), Err))
}

/// Whether it names a sequence, if only through a view.
fn may_draw(binding: &Outline) -> bool {
    binding.relations.ids().any(|id| matches!(id, weir_plan::ObjectId::Sequence(_)))
}

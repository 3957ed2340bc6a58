//! A query that is ready to run in one transaction, and how it is planned for its very parameters.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, StreamExt, stream};
use weir_expr::Context;
use weir_plan::Plan;
use weir_types::{Lease, Result, Row, Value, fuel};

use crate::RowStream;
use crate::cursor::Evaluation;
use crate::planner::{Compiled, Constant, Planner, bound, check_argument, foresee};
use crate::sample::Samples;
use crate::scope::Scope;

/// A query with its parameters and its snapshot. Every run sees its transaction as it was at first.
pub struct Planned {
    pub(crate) compiled: Arc<Compiled>,
    params: Row,
    now: i64,
    /// The memory of the constants among its parameters, and of those that were written into its plan.
    _constants: Lease,
    _folded: Option<Lease>,
    /// That of the rows which were computed for it beforehand.
    _shared: Option<Lease>,
    pub(crate) scope: Scope,
    /// Whether a run has computed its last row.
    pub(crate) has_ended: AtomicBool,
    /// How many of its columns are visible.
    width: usize,
    /// How many calls of locks its statement had made before its first run.
    earlier_calls: std::sync::OnceLock<usize>,
    /// The most rows that any run has given.
    rows_given: AtomicUsize,
}

impl Compiled {
    /// The statement's parameters, and then the constants of its plan.
    pub(crate) fn arguments(&self, context: &Context) -> Result<Row> {
        let given = &context.params[..self.params];
        given.iter().try_for_each(check_argument)?;
        let mut failure = None;
        let compute = |constant: &Constant| {
            let value = constant.expr.eval(&[], context)?;
            check_argument(&value)?;
            // A literal is shared with the plan, which is counted already.
            let bytes = if constant.expr.as_literal().is_some() { 0 } else { value.heap_size() };
            fuel::keep(bytes).map(|()| value)
        };
        // Collecting from an iterator of known length allocates once, which `Result<Row>` would not.
        let constants = self.constants.iter().map(|constant| match failure {
            Some(_) => Value::Null,
            None => compute(constant).map_err(|error| failure = Some(error)).unwrap_or_default(),
        });
        let row = fuel::for_row(|| given.iter().cloned().chain(constants).collect());
        failure.map_or(Ok(row), Err)
    }
}

/// How a statement is planned again, when the usual way has not done.
#[derive(Clone, Copy, Default)]
pub(crate) struct Options {
    /// Whether a constant that might fail is computed only when a row reaches it.
    defers_constants: bool,
    /// Whether its tables are sampled even if it seems to scan none.
    takes_samples: bool,
}

impl Scope {
    /// The [arguments](Compiled::arguments) of a plan, and a lease for its constants.
    pub(crate) async fn arguments(
        &self,
        compiled: &Compiled,
        context: &Context<'_>,
    ) -> Result<(Row, Lease)> {
        match compiled.constants.is_empty() {
            true => Ok((compiled.arguments(context)?, self.shared.budget.lease())),
            false => self.shared.compute(|| compiled.arguments(context)).await,
        }
    }

    /// Plans `plan` for the parameters and the time of `context`. Its constants share the fuel of one
    /// row. Those that there is none left for are computed with each row instead.
    pub(crate) async fn plan(
        &self,
        plan: &Plan,
        order: &[weir_expr::SortKey],
        context: &Context<'_>,
    ) -> Result<Planned> {
        let Some(subplans) = crate::subplans::Subplans::of(plan, self, context) else {
            return self.plan_after(false, (plan, order), context).await;
        };
        self.drop_spare_draws();
        Box::pin(self.calling(subplans).plan_after(false, (plan, order), context)).await
    }

    /// Likewise, and by samples if guesses `have_failed`.
    pub(crate) async fn plan_after(
        &self,
        have_failed: bool,
        query @ (plan, _): (&Plan, &[weir_expr::SortKey]),
        context: &Context<'_>,
    ) -> Result<Planned> {
        let options = Options { takes_samples: have_failed, ..Options::default() };
        let (mut compiled, mut lease, _) = self.compile(query, context, options).await?;
        let mut planned = self.instance(compiled, plan.width(), context).await;
        // A view's constant that fails, as `now() + interval '300000 years'` does, may be one that no row reaches.
        if planned.is_err() {
            let options = Options { defers_constants: true, ..options };
            (compiled, lease, _) = self.compile(query, context, options).await?;
            planned = self.instance(compiled, plan.width(), context).await;
        }
        Ok(Planned { _folded: Some(lease), ..planned? })
    }

    /// Plans by guesses, and then again by samples if those could help. Also says whether it did.
    pub(crate) async fn compile(
        &self,
        (plan, order): (&Plan, &[weir_expr::SortKey]),
        context: &Context<'_>,
        options: Options,
    ) -> Result<(Arc<Compiled>, Lease, bool)> {
        let compile = |samples: Option<&Samples>| {
            foresee(plan)?;
            let bound = fuel::for_row(|| bound(plan, context));
            let mut planner = Planner::new(&self.catalog, Some(self));
            (planner.computes_constants, planner.samples) = (!options.defers_constants, samples);
            Ok((Arc::new(planner.compile(bound, order)?), planner.is_keyed))
        };
        let ((guessed, is_keyed), lease) = self.shared.compute(|| compile(None)).await?;
        // Its own parameters are written in, and the plan's are not theirs.
        let bare = Context::new(&[], context.now);
        if (options.takes_samples
            || guessed.joins_whole_tables(is_keyed)
                && !Box::pin(self.is_led_by_short_range(&guessed.step, &bare)).await)
            && let Some(samples) = Box::pin(self.sample(&guessed.step)).await?
        {
            drop((guessed, lease));
            let ((compiled, _), lease) = self.shared.compute(|| compile(Some(&samples))).await?;
            return Ok((compiled, lease, true));
        }
        Ok((guessed, lease, false))
    }

    pub(crate) async fn instance(
        &self,
        mut compiled: Arc<Compiled>,
        width: usize,
        context: &Context<'_>,
    ) -> Result<Planned> {
        // A subplan goes on with the draws of its statement.
        if self.subplans.is_none() {
            self.drop_spare_draws();
        }
        let (params, mut lease) = self.arguments(&compiled, context).await?;
        let scope = self.for_reading(&compiled.step).with_own_calls();
        if compiled.plain.is_some() {
            let settled = scope.settle(&compiled, (&params, context.now), &mut lease);
            compiled = Arc::new(Box::pin(settled).await?);
        }
        Ok(Planned {
            compiled,
            params,
            now: context.now,
            _constants: lease,
            _folded: None,
            _shared: None,
            scope,
            has_ended: AtomicBool::new(false),
            width,
            earlier_calls: Default::default(),
            rows_given: AtomicUsize::new(0),
        })
    }
}

impl Planned {
    pub(crate) fn holding(self, shared: Lease) -> Planned {
        Planned { _shared: Some(shared), ..self }
    }

    pub(crate) fn with_width(self, width: usize) -> Arc<Planned> {
        Arc::new(Planned { width, ..self })
    }

    /// Begins to compute its rows, with all their columns.
    pub(crate) fn evaluate(&self) -> Evaluation<'_> {
        Evaluation::new(&self.compiled.step, &self.scope, &self.params, self.now)
    }

    /// Its rows, from the first.
    pub fn run(self: Arc<Self>) -> RowStream {
        if self.earlier_calls.get().is_some() {
            self.scope.subplans.iter().for_each(|subplans| subplans.forget_values());
        }
        self.scope.locks.iter().for_each(|locks| locks.begin_run(&self.earlier_calls));
        // The cursors borrow from the plan, so a future owns it and hands batches over.
        let (mut sender, mut receiver) = mpsc::channel(0);
        let produce = async move {
            let (mut evaluation, width) = (self.evaluate().counting_batches(), self.width);
            let visible =
                move |row: Row| if row.len() == width { row } else { row[..width].into() };
            let mut given = 0;
            loop {
                let batch = evaluation.next_batch().await.and_then(|batch| {
                    given += batch.as_ref().map_or(0, Vec::len);
                    // A batch makes its calls before its first row, so only rows that are repeated may precede any.
                    if batch.is_none() || self.rows_given.fetch_max(given, Relaxed) < given {
                        self.scope.locks.iter().try_for_each(|locks| locks.check_all_repeated())?;
                    }
                    Ok(batch)
                });
                let Some(batch) = batch.transpose() else { break };
                let failed = batch.is_err();
                self.has_ended.store(!failed && evaluation.has_ended(), Relaxed);
                let batch = batch.map(|rows| rows.into_iter().map(visible).collect());
                if sender.send(batch).await.is_err() || failed {
                    break;
                }
            }
        };
        // It runs only when a batch is wanted. So each cursor's lease on its latest batch lasts for as
        // long as the reader has that batch, and a portal that is left open computes nothing more.
        let mut produce = Box::pin(produce).fuse();
        let batches = stream::poll_fn(move |context| {
            let _ = produce.poll_unpin(context);
            receiver.poll_next_unpin(context)
        });
        batches.boxed()
    }
}

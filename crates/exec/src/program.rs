//! A query that is planned once, and can be run on any snapshot.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sha2::{Digest, Sha256};
use weir_expr::{Context, Expr};
use weir_plan::{Catalog, Plan, Query, is_system_table};
use weir_types::{
    Budget, Error, IndexId, PackedRow, PackedRows, Packer, Result, SqlState, TableId, Value, fuel,
};

use crate::Snapshot;
use crate::basis::Basis;
use crate::cursor::{Evaluation, Run, Tuple};
use crate::limits::{
    CHEAP_FUEL, LONG_WALK_ROWS, MAX_GUESSED_FUEL, MIN_WASTEFUL_LOOKUPS, MIN_WASTEFUL_ROWS,
    TYPICAL_ANSWER_BYTES, UNCHARGED_BYTES, WASTE_FACTOR,
};
use crate::planned::Planned;
use crate::planner::query::{QueryPlans, materializations_read, tables_of};
use crate::planner::{Compiled, Planner, Switches, foresee};
use crate::scope::{Scope, Shared};
use crate::step::Step;

/// A query, planned once for all values of its parameters. Its rows depend only on those, on
/// the snapshot and on the time.
#[derive(Clone)]
pub struct Program {
    pub(crate) compiled: Arc<Compiled>,
    /// Present if it names no view. `compiled` is then the general one of these.
    pub(crate) plans: Option<Arc<QueryPlans>>,
    switches: Switches,
    /// Where that is in memory. Of hundreds of programs, each has left the processor's cache before it is run again.
    footprint: Arc<[usize]>,
    catalog: Arc<Catalog>,
    basis: Arc<Basis>,
    /// How many of its columns are visible.
    pub(crate) width: usize,
    fingerprint: [u8; 16],
    /// How many parameters its statement has.
    params: usize,
    reads_windows: bool,
    reads_clock: bool,
    calls_now: bool,
    /// How many rows it must read for each that it gives.
    reads_per_row: usize,
    /// Whether it looks rows up for columns that an index lacks.
    lacks_columns: bool,
    /// Whether it is a query of tables that samples might plan far better.
    is_guessed: bool,
}

impl Program {
    /// Plans `query` for snapshots that have `catalog`, unless it reads no relation, or its rows depend on more.
    pub fn of(query: &Query, catalog: &Arc<Catalog>) -> Option<Program> {
        let is_repeatable = |plan: &Plan| {
            !matches!(plan, Plan::Table { id, .. } if is_system_table(*id))
                && !plan.exprs().iter().any(|expr| expr.is_volatile())
        };
        let reads_view = query.plan.operators().any(|plan| matches!(plan, Plan::View { .. }));
        let reads_data = reads_view || !tables_of(&query.plan).is_empty();
        (reads_data && query.plan.operators().all(is_repeatable)).then_some(())?;
        foresee(&query.plan).ok()?;
        let plans = (!reads_view).then(|| QueryPlans::of(query, catalog).map(Arc::new));
        let plans = plans.transpose().ok()?;
        let compiled = match &plans {
            Some(plans) => plans.general.clone(),
            None => Arc::new(
                Planner::new(catalog, None).compile(query.plan.clone(), &query.order).ok()?,
            ),
        };
        let (width, mut hasher) = (query.columns.len(), Fingerprinter(Sha256::new()));
        (&compiled, width, plans.as_ref().map(|plans| &plans.keyed)).hash(&mut hasher);
        // A scan is planned anew for each fill, and may read any of these. An answer learns nothing of one that has gone.
        let tables = plans.iter().flat_map(|plans| tables_of(&plans.query.plan));
        let indexes = tables.flat_map(|table| catalog.indexes_fed_by(table));
        indexes.filter(|index| index.ready).for_each(|index| index.id.hash(&mut hasher));
        let accesses = all_accesses(&compiled, plans.as_deref());
        // Likewise for the indexes that its upqueries read, on whose cells it may depend.
        for access in accesses.iter().filter(|it| it.is_virtual) {
            let index = catalog.index(access.index)?;
            weir_plan::Route::indexes_beneath(index, access.key.len(), catalog).hash(&mut hasher);
        }
        let fingerprint = *hasher.0.finalize().first_chunk().expect("a digest is longer");
        let reads_windows = accesses.iter().any(|a| catalog.is_windowed(a.table));
        // Each row that it gives may take one from each of its tables, but a sort can always be spared.
        let reads_per_row = match compiled.step.all().any(crate::caveat::sorts_for_limit) {
            true => 1,
            false => compiled.step.all().filter(|step| step.access().is_some()).count(),
        };
        let basis = Arc::new(Basis::of(&query.plan, &accesses, catalog));
        let catalog = catalog.clone();
        let calls_now = query.plan.operators().flat_map(Plan::exprs).any(Expr::uses_now);
        let lacks_columns =
            compiled.step.all().any(|it| matches!(it, Step::Scan(scan) if scan.is_too_narrow));
        let is_guessed =
            plans.iter().any(|plans| plans.keyed.iter().all(|it| it.compiled.joins_lists()));
        Some(Program {
            lacks_columns,
            is_guessed,
            switches: Switches::of(&query.plan, &compiled, &catalog),
            footprint: compiled.step.footprint().into(),
            params: compiled.params,
            reads_clock: compiled.constants.iter().any(|constant| constant.is_of_view),
            compiled,
            plans,
            catalog,
            basis,
            width,
            fingerprint,
            reads_windows,
            calls_now,
            reads_per_row,
        })
    }

    /// The same for another `catalog`, unless its query might be planned differently there.
    pub fn carried_to(&self, catalog: &Arc<Catalog>) -> Option<Program> {
        let holds = self.basis.holds(&self.catalog, catalog);
        holds.then(|| Program { catalog: catalog.clone(), ..self.clone() })
    }

    /// Its plan for these parameters. A query of tables that would scan has none, and is planned with their values.
    /// So is any whose keys they decide.
    pub(crate) fn compiled_for(&self, params: &[Value]) -> Option<&Arc<Compiled>> {
        self.switches.are_off(params).then_some(())?;
        self.plans.as_ref().map_or(Some(&self.compiled), |plans| plans.keyed_for(params))
    }

    /// The catalog that it was planned for.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Appends bytes that are the same for two runs only if those give the same rows on one snapshot.
    /// They name indexes and not views, so they outlast any change of the schema that leaves the plan alone.
    pub fn name(&self, params: &[Value], out: &mut Vec<u8>) {
        out.extend_from_slice(&self.fingerprint);
        PackedRow::append(&params[..self.params], out);
    }

    /// Whether its runs have the same [names](Self::name) as those of `other`.
    pub fn has_answers_of(&self, other: &Program) -> bool {
        self.fingerprint == other.fingerprint
    }

    /// Whether `other` gives its runs the same [names](Self::name).
    pub fn is_named_like(&self, other: &Program) -> bool {
        self.fingerprint == other.fingerprint
    }

    /// What the [names](Self::name) of its runs begin with.
    pub fn fingerprint(&self) -> [u8; 16] {
        self.fingerprint
    }

    /// The plan that it would rather run by.
    fn best_plan(&self) -> &Compiled {
        let keyed = self.plans.as_ref().and_then(|plans| plans.keyed.first());
        keyed.map_or(&self.compiled, |it| &it.compiled)
    }

    /// The materializations that it reads, and those beneath them.
    pub fn materializations(&self) -> BTreeSet<TableId> {
        materializations_read(self.best_plan(), &self.catalog)
    }

    /// The indexes that it reads itself, each once.
    pub fn indexes(&self) -> BTreeSet<IndexId> {
        self.best_plan().step.accesses().into_iter().map(|access| access.index).collect()
    }

    /// The value that chooses the shard of its first lookup by a parameter or a literal, if it makes any.
    pub fn first_key(&self) -> Option<Expr> {
        let Compiled { step, params, constants, .. } = self.best_plan();
        step.all().find_map(|step| match &step.access()?.key.first()?.0 {
            &Expr::Param(number) if number < *params => Some(Expr::Param(number)),
            Expr::Param(number) => Some(constants.get(number - params)?.expr.clone()),
            value => value.as_literal().map(|_| value.clone()),
        })
    }

    /// Whether it reads a stored window of time. It must then be run with the window time as its `now()`.
    pub fn reads_windows(&self) -> bool {
        self.reads_windows
    }

    /// Whether the statement itself reads the time, which is then that of its views too.
    pub fn calls_now(&self) -> bool {
        self.calls_now
    }

    /// Whether one of its views reads the time, other than through a stored window.
    pub fn reads_clock(&self) -> bool {
        self.reads_clock
    }

    /// The tables of SQL that its rows come from.
    pub fn tables(&self) -> BTreeSet<TableId> {
        let read = all_accesses(&self.compiled, self.plans.as_deref())
            .into_iter()
            .map(|access| access.table);
        let beneath = read.flat_map(|table| self.catalog.beneath(table));
        beneath
            .filter(|&id| self.catalog.table(id).is_some_and(|t| t.derivation.is_none()))
            .collect()
    }

    /// Whether it may give far fewer rows than it reads, by a limit or an aggregate.
    pub fn reduces(&self) -> bool {
        self.compiled.step.all().any(|step| match step {
            Step::Limit { limit, .. } => limit.count.is_some(),
            Step::Aggregate(grouping) => !grouping.aggregates.is_empty(),
            _ => false,
        })
    }

    /// Notes that a run has `read` so many rows. A query of tables that walks one, in the hope of soon finding enough with
    /// partners, is planned by samples from then on if that was far.
    pub fn note_run(&self, read: usize) {
        if read >= LONG_WALK_ROWS
            && let Some(plans) = &self.plans
            && plans.general.joins_whole_tables(true)
        {
            plans.has_walked_far.store(true, Relaxed);
        }
    }

    /// Whether a run that has `read` so many rows, to give those that it `kept`, calls for a better plan.
    pub fn is_wasteful(&self, read: usize, kept: usize) -> bool {
        read >= MIN_WASTEFUL_ROWS && read >= WASTE_FACTOR * kept * self.reads_per_row
            || self.lacks_columns && read >= MIN_WASTEFUL_LOOKUPS
    }

    /// Its rows on `snapshot`, or `None` if they take more than `max_bytes`, or if the query must be
    /// planned for these very parameters.
    pub async fn run(
        &self,
        snapshot: Arc<dyn Snapshot>,
        (budget, max_bytes): (&Budget, usize),
        context: &Context<'_>,
    ) -> Result<Option<PackedRows>> {
        self.footprint.iter().copied().for_each(weir_types::prefetch);
        let Some(compiled) = self.compiled_for(context.params) else {
            return Box::pin(self.run_anew(false, &snapshot, (budget, max_bytes), context)).await;
        };
        let patience = if self.is_guessed { MAX_GUESSED_FUEL } else { u64::MAX };
        let ran = self.run_step(
            (compiled, &compiled.step, patience),
            &snapshot,
            (budget, max_bytes),
            context,
        );
        match ran.await {
            Ok(Ran::TooLong) => {
                Box::pin(self.run_anew(true, &snapshot, (budget, max_bytes), context)).await
            }
            Ok(Ran::Rows(rows)) => Ok(rows),
            Err(error) => {
                Box::pin(self.run_plainly(
                    (compiled, error),
                    &snapshot,
                    (budget, max_bytes),
                    context,
                ))
                .await
            }
        }
    }

    /// Plans a query of tables for these very parameters, and runs it. It takes samples if guesses `have_failed`.
    async fn run_anew(
        &self,
        have_failed: bool,
        snapshot: &Arc<dyn Snapshot>,
        room @ (budget, _): (&Budget, usize),
        context: &Context<'_>,
    ) -> Result<Option<PackedRows>> {
        let Some(plans) = &self.plans else { return Ok(None) };
        let Query { plan, order, .. } = &plans.query;
        let scope =
            Scope::new(Shared::new(snapshot.clone(), self.catalog.clone(), budget.clone(), false));
        let Planned { compiled, .. } =
            &scope.plan_after(have_failed, (plan, order), context).await?;
        match self.run_step((compiled, &compiled.step, u64::MAX), snapshot, room, context).await {
            Ok(ran) => Ok(ran.rows()),
            Err(error) => self.run_plainly((compiled, error), snapshot, room, context).await,
        }
    }

    /// Runs `compiled` without its materializations, if that could spare it this `error`.
    async fn run_plainly(
        &self,
        (compiled, error): (&Compiled, Error),
        snapshot: &Arc<dyn Snapshot>,
        room: (&Budget, usize),
        context: &Context<'_>,
    ) -> Result<Option<PackedRows>> {
        match compiled.plain.as_ref().filter(|_| error.code == SqlState::UNFIT) {
            None => Err(error),
            // Without its windows, nothing would end the answer when they moved.
            Some(_) if self.reads_windows => Ok(None),
            Some(plain) => self
                .run_step((compiled, plain, u64::MAX), snapshot, room, context)
                .await
                .map(Ran::rows),
        }
    }

    /// Runs `step`, and gives up once that has cost more fuel than its `patience`.
    async fn run_step(
        &self,
        (compiled, step, patience): (&Compiled, &Step, u64),
        snapshot: &Arc<dyn Snapshot>,
        (budget, max_bytes): (&Budget, usize),
        context: &Context<'_>,
    ) -> Result<Ran> {
        // Most constants take next to nothing. One that fails may be one that no row reaches, as in `$1 = '' OR id = $1::int`.
        let (params, mut lease) = match fuel::attempt(CHEAP_FUEL, || compiled.arguments(context)) {
            Some(Ok(params)) => (params, None),
            Some(Err(_)) => return Ok(Ran::Rows(None)),
            None => {
                let shared =
                    Shared::new(snapshot.clone(), self.catalog.clone(), budget.clone(), false);
                let costly = async { Scope::new(shared).arguments(compiled, context).await };
                let Ok((params, lease)) = Box::pin(costly).await else {
                    return Ok(Ran::Rows(None));
                };
                (params, Some(lease))
            }
        };
        let mut evaluation = Evaluation::pure(step, (&**snapshot, budget), &params, context.now);
        let (mut packer, mut leased) = (Packer::with_capacity(TYPICAL_ANSWER_BYTES), 0);
        loop {
            let pack = |row: Tuple, _: &Run| {
                row.pack(self.width, &mut packer);
                packer.size().1 <= max_bytes
            };
            evaluation.advance(pack).await?;
            let bytes = packer.size().1;
            if bytes > max_bytes {
                return Ok(Ran::Rows(None));
            } else if bytes > UNCHARGED_BYTES {
                let lease = lease.get_or_insert_with(|| budget.lease());
                lease.grow(bytes - std::mem::replace(&mut leased, bytes))?;
            }
            if evaluation.has_ended() {
                return Ok(Ran::Rows(Some(packer.finish())));
            } else if evaluation.work() > patience {
                return Ok(Ran::TooLong);
            }
            snapshot.note_given(packer.size().0);
        }
    }
}

/// What a program can read, by its `general` plan or by any of its other `plans`.
fn all_accesses<'a>(
    general: &'a Compiled,
    plans: Option<&'a QueryPlans>,
) -> Vec<&'a crate::step::Access> {
    let keyed = plans.into_iter().flat_map(|plans| &plans.keyed).map(|plan| &*plan.compiled);
    keyed.chain([general]).flat_map(|plan| plan.step.accesses()).collect()
}

/// What a run of a step has come to.
enum Ran {
    /// As [`Program::run`] gives them.
    Rows(Option<PackedRows>),
    TooLong,
}

impl Ran {
    fn rows(self) -> Option<PackedRows> {
        if let Ran::Rows(rows) = self { rows } else { None }
    }
}

struct Fingerprinter(Sha256);

impl Hasher for Fingerprinter {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("the whole digest is taken")
    }
}

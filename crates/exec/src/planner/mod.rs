//! Chooses how to run a plan.
//!
//! Two things are carried down from the top: the *tests* that rows must pass, which tell a table which
//! key to read, and the order in which the first few rows are [wanted](Want), which tells it which index
//! to walk. A query then reads about what it returns. That goes by [guesses](estimate), and only a
//! query that joins whole tables by [samples](sampled). To be wrong about either can only cost time.
//!
//! A test is carried down only if it cannot fail. Any other stays above all that it was written above,
//! so no error can tell of a row that a view hides. For the same reason, a view that is joined to something
//! which can fail is planned on its own, behind a [barrier](Plan::raise_barriers).

mod access;
mod advice;
mod aggregate;
mod block;
mod demand;
mod estimate;
mod facts;
mod held;
mod indexed;
mod join;
mod keys_read;
mod long_lists;
mod materialize;
mod narrow;
mod needs;
mod order;
mod own_groups;
mod pages;
mod pattern;
mod prefix;
pub(crate) mod query;
mod recursion;
mod rivals;
mod sampled;
mod seek;
mod sequence;
mod simplify;
mod switches;
mod top;
mod variants;
mod views;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use weir_expr::{Context, Expr, SortKey};
use weir_plan::{Catalog, Index, JoinKind, Plan, Table, TableFunctionKind, Top, is_system_table};
use weir_types::{Error, HashMap, Result, SqlState, TableId, Value, fuel, panics};

use self::advice::Advisor;
pub use self::advice::advise;
pub(crate) use self::advice::{advised, read_of};
use self::block::Block;
use self::estimate::{FILTER_SHARE, KEY_ROWS, LIST_ROWS, MOST, Planned, Want};
pub use self::keys_read::{KeysRead, keys_read};
pub use self::pattern::pattern_of;
pub(crate) use self::switches::Switches;
use crate::limits::{
    MAX_AGGREGATES_TRIED, MAX_ARGUMENT_FUEL, MAX_ESTIMATES, MAX_OPERATORS_TRIED, MAX_RESCUES,
    MAX_SENT_BYTES, MAX_TEST_CONSTANTS, PLANNED_NODE_FUEL, PLANNED_OPERATOR_FUEL, TESTS_PER_TRY,
};
use crate::sample::Samples;
use crate::scope::Scope;
use crate::step::{Join, Limit, Method, Pushdown, Sort, Step};

pub(crate) struct Planner<'a> {
    catalog: Catalog,
    /// The transaction, if there is one. Its writes put some ways of reading out of reach.
    scope: Option<&'a Scope>,
    /// Present if indexes and materializations may be made.
    advisor: Option<Advisor<'a>>,
    /// Whether the statement reads a view, and whether it may read materializations for that.
    reads_views: bool,
    uses_materialized: bool,
    /// Whether it is a [query] of tables that is planned as a view would be.
    is_query: bool,
    /// The expressions of such a one whose constants must stay, since a materialization has them.
    kept: Vec<Expr>,
    /// Whether the cost of what was last compiled is thought not to grow with the size of a table.
    pub is_keyed: bool,
    /// Whether those may be windows of time. Only a cached answer can go by their clock.
    uses_windows: bool,
    has_volatile: bool,
    /// Whether the statement [filters a sequence](sequence::filters_sequence).
    filters_sequence: bool,
    /// The parameters in scope: the statement's, then `constants`, then those of the joins above.
    params: usize,
    first_constant: usize,
    constants: Vec<Constant>,
    /// The parameter of each constant, by the column that it is compared with, and whether it is a view's.
    hoisted: HashMap<(Expr, Option<usize>, bool), usize>,
    /// Whether a constant that might fail may be computed before any row has reached it.
    pub computes_constants: bool,
    /// For each parameter that a view is filtered by but that is not a whole key, how many rows are taken to have it.
    param_rows: BTreeMap<usize, f64>,
    /// The recursions whose steps are being planned, each with the parameter that has its working table.
    working_tables: Vec<(usize, usize)>,
    /// While a [rival](rivals) is planned, the columns that are taken to have few values, each with its table.
    distrusted: Vec<(TableId, usize)>,
    tries_left: usize,
    /// How many more subqueries may be planned a second time after those, to spare a scan for each row.
    rescues_left: usize,
    aggregates_left: usize,
    /// Present if its tables have been sampled.
    pub samples: Option<&'a Samples>,
    estimates_left: usize,
}

/// A value that is computed before a statement runs, and becomes one more parameter.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Constant {
    pub expr: Expr,
    /// Whether a view uses it, and so it reads the view's clock rather than the statement's.
    pub is_of_view: bool,
}

/// A whole statement, planned.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Compiled {
    pub step: Step,
    /// The same without materializations, if one of those could prove [unfit](weir_plan::unfit).
    pub plain: Option<Step>,
    /// How many of the statement's parameters come before the constants.
    pub params: usize,
    pub constants: Vec<Constant>,
}

impl Compiled {
    /// Whether it reads only tables, and a list for each row of a join. Its cost is then the product of two guesses.
    pub fn joins_lists(&self) -> bool {
        let is_list = |step: &Step| {
            step.access().is_some() && !matches!(step, Step::Scan(it) if it.is_single)
        };
        let joins_list = |step: &Step| {
            matches!(step, Step::Join(_))
                && step.inputs().iter().all(|side| side.all().any(is_list))
        };
        self.step.all().any(joins_list) && !self.step.accesses().iter().any(|it| it.is_virtual)
    }

    /// Whether it joins something to all the rows of a table, so that samples might lead to a better plan. One that
    /// `is_keyed` expects to stop after a few of those, and will unless their partners are tested.
    pub fn joins_whole_tables(&self, is_keyed: bool) -> bool {
        let may_be_long = |step: &Step| {
            let Step::Join(join) = step else { return false };
            let is_tested = !(join.kind.keeps_right() && join.residual.is_empty())
                || join.right.all().any(|step| matches!(step, Step::Filter { .. }));
            (!is_keyed || is_tested && join.kind != JoinKind::Left)
                && !join.left.is_single()
                && step.inputs().iter().all(|it| !it.accesses().is_empty())
        };
        seek::whole_reads(&self.step) > 0 && self.step.all().any(may_be_long)
    }
}

impl<'a> Planner<'a> {
    pub fn new(catalog: &Catalog, scope: Option<&'a Scope>) -> Self {
        Planner {
            catalog: catalog.clone(),
            scope,
            advisor: None,
            reads_views: false,
            uses_materialized: true,
            is_query: false,
            kept: Vec::new(),
            is_keyed: false,
            uses_windows: scope.is_none(),
            has_volatile: false,
            filters_sequence: false,
            params: 0,
            first_constant: 0,
            constants: Vec::new(),
            hoisted: HashMap::default(),
            computes_constants: true,
            param_rows: BTreeMap::new(),
            working_tables: Vec::new(),
            distrusted: Vec::new(),
            tries_left: MAX_OPERATORS_TRIED,
            rescues_left: MAX_RESCUES,
            aggregates_left: MAX_AGGREGATES_TRIED,
            samples: None,
            estimates_left: MAX_ESTIMATES,
        }
    }

    /// Plans a statement, whose rows are to come in `order`. If that fails, the planner is of no further use.
    pub fn compile(&mut self, plan: Plan, order: &[SortKey]) -> Result<Compiled> {
        panics::contain(|| {
            let (compiled, is_keyed) = self.statement(plan.clone(), order)?;
            self.is_keyed = is_keyed;
            let read = compiled.step.accesses().into_iter().map(|access| access.table);
            let is_materialized =
                |&id: &TableId| self.table(id).is_ok_and(|it| it.derivation.is_some());
            let materialized = BTreeSet::from_iter(read.filter(is_materialized));
            // What is volatile cannot be run again, and reads no materialization that can raise an error.
            let can_be_unfit = materialized.iter().any(|&table| match self.has_volatile {
                true => self.catalog.can_raise(table),
                false => self.catalog.can_be_unfit(table),
            });
            if is_keyed && !can_be_unfit || self.advisor.is_some() || materialized.is_empty() {
                return Ok(compiled);
            }
            self.uses_materialized = false;
            let (plain, is_plain_keyed) = self.statement(plan, order)?;
            let values =
                |it: &Compiled| Vec::from_iter(it.constants.iter().map(|it| it.expr.clone()));
            // A materialization may be there only to feed another. It then has no index for the read's key, and
            // its sources do.
            if is_plain_keyed && !is_keyed || can_be_unfit && values(&plain) != values(&compiled) {
                self.is_keyed = is_plain_keyed;
                return Ok(plain);
            }
            Ok(Compiled { plain: can_be_unfit.then_some(plain.step), ..compiled })
        })
    }

    /// Likewise, but gives none whose cost is thought to grow with the size of a table, or to depend on a [switch](switches).
    pub fn compile_if_keyed(&mut self, plan: Plan, order: &[SortKey]) -> Option<Compiled> {
        let (compiled, is_keyed) = panics::contain(|| self.statement(plan.clone(), order)).ok()?;
        (is_keyed && !Switches::of(&plan, &compiled, &self.catalog).may_give_keys())
            .then_some(compiled)
    }

    /// Also says whether its cost is thought not to grow with the size of a table.
    fn statement(&mut self, mut plan: Plan, order: &[SortKey]) -> Result<(Compiled, bool)> {
        (self.params, self.tries_left) = (0, MAX_OPERATORS_TRIED);
        (self.rescues_left, self.aggregates_left) = (MAX_RESCUES, MAX_AGGREGATES_TRIED);
        self.param_rows.clear();
        self.hoisted.clear();
        for operator in plan.operators() {
            self.reads_views |= self.is_query || matches!(operator, Plan::View { .. });
            for expr in operator.exprs() {
                self.has_volatile |= expr.is_volatile();
                self.uses_windows &= !self.is_query && !self.has_volatile && !expr.uses_now();
                expr.visit(&mut |node| {
                    if let Expr::Param(number) = node {
                        self.params = self.params.max(number + 1);
                    }
                });
            }
        }
        self.first_constant = self.params;
        self.filters_sequence = order.is_empty() && sequence::filters_sequence(&plan);
        self.prepare(&mut plan, order.is_empty())?;
        let want = Want { order: order.to_vec(), ..Want::default() };
        let planned = self.in_best_form(plan, &want)?;
        let is_keyed = planned.is_keyed();
        let mut step = sorted(planned, Limit { order: want.order, ..Limit::default() }).step;
        if self.has_volatile {
            demand::keep_to_demand(&mut step, false)?;
        }
        let constants = std::mem::take(&mut self.constants);
        Ok((Compiled { step, plain: None, params: self.first_constant, constants }, is_keyed))
    }

    /// The rows of `plan` that pass `tests`, none of which can fail.
    fn plan(&mut self, plan: &Plan, tests: Vec<Expr>, want: &Want) -> Result<Planned> {
        fuel::foresee(PLANNED_OPERATOR_FUEL)?;
        match Block::of(plan, &tests, &want.order, &self.catalog)? {
            Some(mut block) => {
                let (gates, width) = (block.take_constant_tests(), block.outputs.len());
                if gates.iter().any(facts::is_never_true) {
                    return Ok(Planned::leaf(Step::Values(Vec::new()), 0.0));
                }
                Ok(self.with_rivals(block, want)?.wrap(|step| step.only_if(gates, width)))
            }
            None => self.source(plan, tests, want),
        }
    }

    /// Likewise, for an operator that is no table and is not part of a [`Block`].
    fn source(&mut self, plan: &Plan, tests: Vec<Expr>, want: &Want) -> Result<Planned> {
        self.count_try(tests.len())?;
        match plan {
            Plan::Table { id, width } if is_system_table(*id) => {
                let read = weir_plan::SystemRead::new(*id, *width, &tests);
                Ok(Planned::leaf(Step::System(read), KEY_ROWS).filter(tests))
            }
            Plan::Constant { rows, .. } => {
                let values = Planned::leaf(Step::Values(rows.clone()), rows.len() as f64);
                Ok(Planned { is_single: rows.len() <= 1, ..values }.filter(tests))
            }
            Plan::Aggregate { input, group, aggregates } => {
                self.aggregate((input, group, aggregates), tests, want, false)
            }
            // A fence keeps the order of its rows, so that nothing need sort them after their effects.
            Plan::TopK { input, top } if *top == Top::fence() && self.has_effect(input) => {
                let want = Want { order: want.order.clone(), is_reduced: false, ..*want };
                Ok(self.plan(input, Vec::new(), &want)?.filter(tests))
            }
            Plan::TopK { input, top } => self.top(input, top, tests, want),
            Plan::Window { input, over } => self.window(input, over, tests, want),
            Plan::Recursive { seed, step, recursion } => {
                self.recursive((seed, step, recursion), tests, want)
            }
            &Plan::WorkingTable { id, width } => Ok(self.working_table(id, width)?.filter(tests)),
            Plan::WithSubplans { input, .. } => self.plan(input, tests, want),
            Plan::Union(_) if let Some(view) = plan.as_barrier() => self.plan(view, tests, want),
            Plan::Union(inputs) => {
                let branches = inputs.iter().map(|input| self.plan(input, tests.clone(), want));
                let branches = branches.collect::<Result<_>>()?;
                // A merge reads the first row of every branch.
                let rows = want.rows.filter(|_| !self.has_effect(plan));
                Ok(union(branches, &Want { order: want.order.clone(), rows, ..*want }))
            }
            Plan::Project { input, exprs } => {
                let (planned, above) =
                    self.beneath(input, |c| exprs[c].as_column(), tests, want)?;
                Ok(self.project(planned, input.width(), exprs.clone()).filter(above))
            }
            Plan::FlatMap { input, function } => {
                let width = input.width();
                let (mut planned, above) =
                    self.beneath(input, |c| (c < width).then_some(c), tests, want)?;
                let each = match (function.kind, function.args[0].as_literal()) {
                    (TableFunctionKind::Unnest, Some(array)) => {
                        array.as_array().map_or(0, <[_]>::len) as f64
                    }
                    _ => LIST_ROWS,
                };
                // What the function yields for one row comes in the order of its numbers, which never tie.
                let number = SortKey::ascending(width + function.width() - 1);
                if planned.is_single && function.ordinality && want.order.first() == Some(&number) {
                    planned.ordered = want.order.len();
                }
                // A sort would read the next input row to see that this one's have ended, and that may have an effect.
                let (met, rest) = want.order.split_at(planned.ordered.min(want.order.len()));
                if function.ordinality
                    && rest.first() == Some(&number)
                    && self.is_volatile(plan)
                    && weir_plan::is_unique(
                        input,
                        &Vec::from_iter(met.iter().map(|key| key.column)),
                        &self.catalog,
                    )
                {
                    planned.ordered = want.order.len();
                }
                planned.rows *= each;
                (planned.cost, planned.is_single) = (planned.cost + planned.rows, false);
                let function = function.clone();
                Ok(planned.wrap(|input| Step::FlatMap { input, function }).filter(above))
            }
            Plan::Filter { input, predicate } if block::is_filter_with_effect(plan) => {
                let (effects, others): (Vec<_>, _) =
                    predicate.clone().into_conjuncts().into_iter().partition(Expr::has_effect);
                let rows = Plan::clone(input).filter(Expr::and(others));
                let want = Want { order: want.order.clone(), is_reduced: false, ..*want };
                Ok(self.plan(&rows, tests, &want)?.filter(effects))
            }
            Plan::View { .. } => unreachable!("views have been expanded"),
            Plan::Table { .. } | Plan::Filter { .. } | Plan::Join { .. } => {
                self.plan(plan, tests, want)
            }
        }
    }

    /// Plans the `input` of an operator that keeps its order, and copies the columns that have an
    /// `origin`. Gives back the tests that must be left above the operator.
    fn beneath(
        &mut self,
        input: &Plan,
        origin: impl Fn(usize) -> Option<usize>,
        tests: Vec<Expr>,
        want: &Want,
    ) -> Result<(Planned, Vec<Expr>)> {
        let (below, above) = facts::carry(tests, &origin);
        let carried = |key: &SortKey| Some(SortKey { column: origin(key.column)?, ..*key });
        let order = Vec::from_iter(want.order.iter().map_while(carried));
        let rows = want.rows.filter(|_| !order.is_empty() || want.order.is_empty());
        Ok((self.plan(input, below, &Want { order, rows, ..*want })?, above))
    }

    /// `exprs` of each row, which has `width` columns. The store computes them if that sends less.
    fn project(&self, planned: Planned, width: usize, exprs: Vec<Expr>) -> Planned {
        let only_copies = |step: &Step| {
            self.as_reducible(step)
                .is_some_and(|it| it.project.iter().all(|expr| expr.as_column().is_some()))
        };
        let is_sent = planned.step.plans().iter().any(only_copies)
            && exprs.len() <= width.max(1) + 1
            && exprs.iter().all(can_send);
        if !is_sent {
            return planned.wrap(|input| input.project(width, exprs));
        }
        let send = |mut step| {
            let (true, Step::Pushdown(pushdown)) = (only_copies(&step), &mut step) else {
                return step.project(width, exprs.clone());
            };
            pushdown.project = exprs.iter().map(|it| it.substitute(&pushdown.project)).collect();
            step
        };
        planned.wrap(|step| step.map_plans(send))
    }

    /// `step`, if the store gives all its rows, and so could do more with them.
    fn as_reducible<'s>(&self, step: &'s Step) -> Option<&'s Pushdown> {
        let Step::Pushdown(pushdown) = step else { return None };
        (pushdown.first.is_none() && self.is_pristine(pushdown.access.table)).then_some(pushdown)
    }

    /// Whether it plans a statement of tables as they are. Nothing will be built for that, and no view's reads go by its plan.
    fn is_ad_hoc(&self) -> bool {
        self.advisor.is_none() && (self.is_query || !self.reads_views)
    }

    /// Whether what is being planned is run once, and not for each row of a join.
    fn is_run_once(&self) -> bool {
        self.params == self.first_constant + self.constants.len()
    }

    /// Counts one way of planning an operator that has so many `tests`. Each is compared with the others, so
    /// a great many count as further tries.
    fn count_try(&mut self, tests: usize) -> Result<()> {
        let further = (tests / TESTS_PER_TRY).pow(2);
        self.tries_left = self.tries_left.saturating_sub(1 + further);
        fuel::foresee(further as u64 * PLANNED_OPERATOR_FUEL)
    }

    /// Plans with `count` more parameters in scope.
    fn with_params<T>(&mut self, count: usize, plan: impl FnOnce(&mut Self) -> T) -> T {
        self.params += count;
        let planned = plan(self);
        self.params -= count;
        planned
    }

    fn table(&self, id: TableId) -> Result<&std::sync::Arc<Table>> {
        let gone = || Error::new(SqlState::UNDEFINED_TABLE, "the table has been dropped");
        self.catalog.table(id).ok_or_else(gone)
    }

    /// Whether the store's rows of a table are all that there is to it.
    fn is_pristine(&self, table: TableId) -> bool {
        let is_pristine = |scope: &Scope| scope.table(table).is_ok_and(|t| scope.is_pristine(t));
        self.scope.is_none_or(is_pristine)
    }

    /// Whether `index` is sure to find every row, or will be once the advice has been taken.
    fn is_complete(&self, index: &Index) -> bool {
        self.advisor.is_some() || self.scope.map_or(index.ready, |scope| scope.is_complete(index))
    }

    /// Whether to look for what only a read that has proved wasteful is given.
    fn is_thorough(&self) -> bool {
        self.advisor.as_ref().is_none_or(|advisor| advisor.is_thorough)
    }

    /// Likewise for what only a read whose usual miss is very long is given, since one write can change many keys of it.
    fn may_fan_out(&self) -> bool {
        self.advisor.as_ref().is_none_or(|advisor| advisor.is_thorough && advisor.may_fan_out)
    }

    /// The cost of the rows of `planned` that a limit takes. If that is run for each row of a join, and must search a table
    /// for them, it is that of all.
    fn cost_within_limit(&self, planned: &Planned, want: &Want) -> f64 {
        let first = self.first_constant + self.constants.len();
        let is_search =
            self.params > first && !planned.is_keyed() && seek::searches(&planned.step, first);
        if is_search { planned.cost } else { planned.effort(want) }
    }

    fn is_volatile(&self, plan: &Plan) -> bool {
        self.has_volatile && plan.operators().flat_map(Plan::exprs).any(Expr::is_volatile)
    }

    fn has_effect(&self, plan: &Plan) -> bool {
        self.has_volatile && plan.has_effect()
    }
}

/// `planned`, with its partitions together and in order. Only the rows within the limit need be right.
fn sorted(planned: Planned, limit: Limit) -> Planned {
    let ordered = limit.order.len();
    let presorted = if limit.partition.is_empty() { planned.ordered } else { 0 };
    if planned.is_single || limit.partition.is_empty() && presorted >= ordered {
        return Planned { ordered, ..planned };
    }
    let cost = planned.cost + planned.rows;
    let startup = if presorted == 0 { cost } else { planned.startup + 1.0 };
    let step = Step::Sort(Box::new(Sort { input: planned.step, limit, presorted }));
    Planned { step, cost, startup, ordered, ..planned }
}

/// The rows of all `branches`, merged if the first few are wanted and that spares reading the rest.
fn union(mut branches: Vec<Planned>, want: &Want) -> Planned {
    let is_merged = want.rows.is_some()
        && !want.order.is_empty()
        && branches.iter().all(|branch| branch.ordered > 0 || branch.is_keyed());
    let order = if is_merged { want.order.clone() } else { Vec::new() };
    if is_merged {
        let sort = |branch| sorted(branch, Limit { order: order.clone(), ..Limit::default() });
        branches = branches.into_iter().map(sort).collect();
    }
    let sum = |of: fn(&Planned) -> f64| branches.iter().map(of).sum();
    let (rows, cost, startup) = (sum(|b| b.rows), sum(|b| b.cost), sum(|b| b.startup));
    let (inputs, ordered) = (branches.into_iter().map(|branch| branch.step).collect(), order.len());
    Planned { step: Step::Union { inputs, order }, rows, cost, startup, ordered, is_single: false }
}

impl Planned {
    /// The rows of `each`, which has `width` columns, for each of these rows, whose `count` columns are its last parameters.
    fn for_each(self, count: usize, each: Planned, width: usize) -> Planned {
        let (rows, cost) = (self.rows * each.rows, (self.cost + self.rows * each.cost).min(MOST));
        let method = Method::Probe((0..count).map(Expr::Column).collect());
        let (kind, left, right, residual) = (JoinKind::Inner, self.step, each.step, Vec::new());
        let step = Step::Join(Box::new(Join {
            kind,
            left,
            right,
            right_width: width,
            method,
            residual,
            is_in_turn: false,
        }));
        let step = step.project(count + width, (count..count + width).map(Expr::Column).collect());
        Planned {
            step,
            rows,
            cost,
            startup: self.startup + each.startup,
            ordered: self.ordered,
            is_single: false,
        }
    }

    fn filter(mut self, tests: Vec<Expr>) -> Planned {
        self.rows *= if tests.is_empty() { 1.0 } else { FILTER_SHARE };
        self.wrap(|input| input.filter(long_lists::halved(tests)))
    }
}

/// Refuses tests whose constants alone could be too much for a row. Which rows they failed on would
/// depend on their values, and they may be tried on rows that a view hides.
fn check_constants<'e>(tests: impl Iterator<Item = &'e Expr>) -> Result<()> {
    let mut size = 0;
    for test in tests {
        test.visit(&mut |node| {
            size += node.as_literal().map_or(0, |value| value.fuel().max(value.heap_size() as u64));
        });
    }
    if size > MAX_TEST_CONSTANTS { Err(constants_too_large()) } else { Ok(()) }
}

/// Likewise for a value that was unknown when the tests were planned. Any of them may compare it, and an
/// array or a document of long numbers costs more the further a hidden row agrees with it. A statement
/// whose parameter is refused here is planned again with that written in.
pub(crate) fn check_argument(value: &Value) -> Result<()> {
    match value {
        Value::Array(_) | Value::Json(_) if value.fuel() > MAX_ARGUMENT_FUEL => {
            Err(constants_too_large())
        }
        _ => Ok(()),
    }
}

fn constants_too_large() -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the constants of a condition are too large")
}

/// Whether the store may evaluate `expr`. It would be sent a copy with the request for every page.
fn can_send(expr: &Expr) -> bool {
    let mut bytes = 0;
    expr.visit(&mut |node| bytes += node.as_literal().map_or(0, |value| value.heap_size()));
    bytes <= MAX_SENT_BYTES && !expr.is_volatile()
}

/// Pays for planning `plan` once, before that is begun. So an attempt at a large one ends at once.
pub(crate) fn foresee(plan: &Plan) -> Result<()> {
    plan.operators().try_for_each(|operator| {
        fuel::foresee(PLANNED_OPERATOR_FUEL)?;
        operator.exprs().into_iter().try_for_each(|expr| {
            let mut nodes = 0;
            expr.visit(&mut |_| nodes += 1);
            fuel::foresee(nodes * PLANNED_NODE_FUEL)
        })
    })
}

/// `plan` with the parameters and the time of `context` written in, and its constants computed.
pub(crate) fn bound(plan: &Plan, context: &Context) -> Plan {
    fn bind(plan: &mut Plan, context: &Context) {
        // A subplan is planned when it is called.
        if let Plan::WithSubplans { input, .. } = plan {
            *plan = std::mem::replace(input, Plan::unit());
        }
        let open = plan.exprs_mut().into_iter();
        let open = open.filter(|expr| !matches!(expr, Expr::Column(_) | Expr::Literal(_)));
        open.for_each(|expr| *expr = expr.bind(context));
        plan.children_mut().into_iter().for_each(|input| bind(input, context));
    }
    let mut plan = plan.clone();
    bind(&mut plan, context);
    plan
}

//! The plans of one bound statement on tables, compiled once for all values of its parameters.
//!
//! Planning a small write takes longer than running it. So from its second run on, a statement is planned with its
//! parameters left open. That plan is kept only if it looks its rows up by keys: any other might be much better with the
//! values written in. It suits the transactions that have written the same of its tables as the one it was made in.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;
use weir_expr::{Context, Expr, SortKey};
use weir_plan::{Catalog, Plan, is_system_table};
use weir_types::{Budget, Lease, Result, TableId, fuel};

use crate::Planned;
use crate::planner::{Compiled, Constant, Planner, foresee};
use crate::scope::Scope;

/// A statement has a plan for each of its steps, and for each set of its tables that has been written before.
const MAX_PLANS: usize = 6;
/// None is added once this part of the budget is in use. A plan may outlast its sessions, and must not keep new ones out.
const BUDGET_DIVISOR: usize = 4;

/// The plans of one statement, for one catalog.
pub struct PlanCache {
    catalog: Arc<Catalog>,
    /// Where each plan is charged, and about what it takes.
    memory: (Budget, usize),
    has_run: AtomicBool,
    plans: RwLock<Vec<Cached>>,
}

struct Cached {
    plan: Plan,
    order: Vec<SortKey>,
    /// Absent if it is to be planned for each run.
    compiled: Option<Arc<Compiled>>,
    /// The tables that it reads, each with whether the transaction had written it.
    tables: Vec<(TableId, bool)>,
    _memory: Lease,
}

impl PlanCache {
    /// An empty one, for a statement of so many `bytes` that is bound to `catalog`. Its plans are charged to `budget`.
    pub fn new(catalog: &Arc<Catalog>, budget: &Budget, bytes: usize) -> Arc<PlanCache> {
        let (memory, (has_run, plans)) = ((budget.clone(), 2 * bytes), Default::default());
        Arc::new(PlanCache { catalog: catalog.clone(), memory, has_run, plans })
    }

    fn get(&self, scope: &Scope, plan: &Plan, order: &[SortKey]) -> Option<Arc<Compiled>> {
        let is_ours = |catalog| Arc::ptr_eq(catalog, &self.catalog);
        if !is_ours(&scope.catalog) || !is_ours(&scope.shared.stored) {
            return None;
        }
        let suits = |it: &&Cached| {
            it.tables.iter().all(|&(table, is_written)| scope.overlay.touches(table) == is_written)
                && it.plan == *plan
                && it.order == order
        };
        let plans = self.plans.read();
        if let Some(cached) = plans.iter().find(suits) {
            return cached.compiled.clone();
        }
        if plans.len() >= MAX_PLANS || !self.has_run.swap(true, Relaxed) {
            return None;
        }
        drop(plans);
        let (budget, bytes) = &self.memory;
        (budget.leased() + bytes <= budget.limit() / BUDGET_DIVISOR).then_some(())?;
        let cached = Cached::compile(scope, plan, order, budget.charge(*bytes).ok()?);
        let (compiled, mut plans) = (cached.compiled.clone(), self.plans.write());
        if plans.len() < MAX_PLANS && !plans.iter().any(|it| suits(&it)) {
            plans.push(cached);
        }
        compiled
    }
}

impl Cached {
    fn compile(scope: &Scope, plan: &Plan, order: &[SortKey], _memory: Lease) -> Cached {
        let is_plain = |operator: &Plan| match operator {
            Plan::Table { id, .. } => !is_system_table(*id),
            other => !matches!(other, Plan::View { .. } | Plan::WithSubplans { .. }),
        };
        let compile = || {
            foresee(plan).ok()?;
            let (open, params, constants) = with_constants_as_params(plan);
            let planner = &mut Planner::new(&scope.catalog, Some(scope));
            let compiled = planner.compile_if_keyed(open, order)?;
            let is_base =
                |table| scope.catalog.table(table).is_some_and(|it| it.derivation.is_none());
            let reads_base = compiled.step.accesses().iter().all(|access| is_base(access.table));
            (reads_base && compiled.constants.is_empty()).then_some(Compiled {
                params,
                constants,
                ..compiled
            })
        };
        let may_keep = plan.operators().all(is_plain);
        let compiled = may_keep.then(|| fuel::attempt(fuel::SLICE, compile)).flatten().flatten();
        let read = compiled.iter().flat_map(|compiled| compiled.step.accesses());
        let tables =
            read.map(|access| (access.table, scope.overlay.touches(access.table))).collect();
        Cached {
            plan: plan.clone(),
            order: order.to_vec(),
            compiled: compiled.map(Arc::new),
            tables,
            _memory,
        }
    }
}

/// `plan` with a further parameter for each expression that would be computed if its own were written in. Also gives how
/// many those are, and the expressions.
fn with_constants_as_params(plan: &Plan) -> (Plan, usize, Vec<Constant>) {
    fn replace(expr: &mut Expr, first: usize, constants: &mut Vec<Constant>) {
        match expr {
            Expr::Param(_) | Expr::Literal(_) => {}
            _ if expr.is_constant() => {
                let known = constants.iter().position(|it| it.expr == *expr);
                let param = Expr::Param(first + known.unwrap_or(constants.len()));
                let constant = Constant { expr: std::mem::replace(expr, param), is_of_view: false };
                constants.extend(known.is_none().then_some(constant));
            }
            _ => expr.children_mut().for_each(|it| replace(it, first, constants)),
        }
    }
    let mut params = 0;
    for expr in plan.operators().flat_map(Plan::exprs) {
        expr.visit(&mut |node| {
            if let Expr::Param(number) = node {
                params = params.max(number + 1);
            }
        });
    }
    let (mut plan, mut constants) = (plan.clone(), Vec::new());
    let mut unvisited = vec![&mut plan];
    while let Some(operator) = unvisited.pop() {
        operator.exprs_mut().into_iter().for_each(|expr| replace(expr, params, &mut constants));
        unvisited.extend(operator.children_mut());
    }
    (plan, params, constants)
}

impl Scope {
    /// Like [`plan`](Self::plan), for a part of the statement whose plans are in `cache`.
    pub(crate) async fn plan_cached(
        &self,
        cache: Option<&PlanCache>,
        (plan, order): (&Plan, &[SortKey]),
        context: &Context<'_>,
    ) -> Result<Planned> {
        // A constant that fails may be one that no row reaches.
        if let Some(compiled) = cache.and_then(|cache| cache.get(self, plan, order))
            && let Ok(planned) = self.instance(compiled, plan.width(), context).await
        {
            return Ok(planned);
        }
        self.plan(plan, order, context).await
    }
}

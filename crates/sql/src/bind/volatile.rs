//! Has a volatile subquery run as often as in PostgreSQL: once for each outer row that reaches it, if it is correlated.
//!
//! A subquery is computed as a join, once for each distinct value that it takes from the outer rows. So a volatile one is
//! made to take what identifies a row. One that is run too often shows that only if it draws from a sequence or takes a
//! lock, and that is a [subplan](super::subplan) instead.

use weir_expr::Expr;
use weir_plan::{Plan, Top};
use weir_types::Result;

use super::Binder;
use super::deferred::{Kind, Stage};
use super::subquery::Subquery;
use crate::symbol::{Level, Symbol};

impl Binder<'_> {
    /// Does that for `subquery`. `args` are what it takes from the rows of `stage`, and may gain some.
    pub(super) fn run_for_each_row(
        &mut self,
        stage: &mut Stage,
        subquery: &mut Subquery,
        args: &mut Vec<Expr>,
    ) -> Result<()> {
        if !subquery.is_run_for_each_row() {
            return Ok(());
        }
        if !stage.is_numbered && self.number_equal_rows(&mut stage.plan, &mut stage.order) {
            (stage.is_numbered, stage.base) = (true, None);
        }
        self.volatile_calls += 1;
        let first = args.len();
        args.extend(stage.order.all().iter().map(|key| Expr::Column(key.column)));
        let reached = depending_on((first..args.len()).map(|at| subquery.level.value(at)));
        self.call_only_if(&mut subquery.plan, &reached)
    }

    /// A test that is true, and takes from outer queries all that `args` do. A query that gives an outer value to a
    /// volatile routine is run for each outer row, even if the body ignores that value.
    pub(super) fn tie_to_outer_rows(&self, args: &[Expr]) -> Expr {
        let parts = args.iter().flat_map(|arg| self.deferred_in(arg, |_| true));
        let within = parts.flat_map(|part| {
            let plan = match &self.deferred[part].kind {
                Kind::Subquery(subquery) => Some(&subquery.plan),
                _ => None,
            };
            plan.into_iter()
                .flat_map(Plan::operators)
                .flat_map(Plan::exprs)
                .chain(&self.deferred[part].args)
        });
        let mut outer = Vec::new();
        for expr in args.iter().chain(within) {
            expr.visit(&mut |node| {
                if matches!(Symbol::of(node), Some(Symbol::Outer { level, .. }) if level < self.level().0) {
                    outer.push(node.clone());
                }
            });
        }
        depending_on(outer)
    }

    /// Has each volatile function of `plan` called only if `reached` is true, and so anew for each outer value that it takes.
    pub(super) fn call_only_if(&mut self, plan: &mut Plan, reached: &Expr) -> Result<()> {
        let (mut waiting, mut outer) = (vec![&mut *plan], Vec::new());
        reached.visit(&mut |node| outer.extend(Symbol::of(node).map(Symbol::expr)));
        outer.dedup();
        while let Some(plan) = waiting.pop() {
            if let Plan::View { id, .. } = *plan
                && self.budget.is_volatile(plan)
            {
                // No test is carried beneath a top-k, so the rows that the view hides stay hidden.
                *plan = self.budget.copy(&self.plain_views[&id].0.plan)?.top_k(Top::fence());
            }
            for expr in plan.exprs_mut().into_iter().filter(|expr| expr.is_volatile()) {
                expr.visit_mut(&mut |node| {
                    node.mark_subplan(&outer);
                    if node.is_volatile() && !node.children().any(Expr::is_volatile) {
                        *node = Expr::when(reached.clone(), node.clone(), Expr::NULL);
                    }
                });
            }
            waiting.extend(plan.children_mut());
        }
        crate::limits::check(plan)
    }
}

/// Whether `plan` takes values of `level` only to filter, join and project, and calls nothing volatile to do so.
/// PostgreSQL makes a join of such an `EXISTS` or `LATERAL` subquery, so a sample that it reads is drawn once.
pub(super) fn is_plain_join(plan: &Plan, level: Level) -> bool {
    !level.is_in_plan(plan)
        || matches!(plan, Plan::Filter { .. } | Plan::Project { .. } | Plan::Join { .. })
            && !plan.exprs().into_iter().any(Expr::is_volatile)
            && plan.children().into_iter().all(|input| is_plain_join(input, level))
}

/// A test that is true, but is not known to be before these `values` are.
pub(super) fn depending_on(values: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::and(values.into_iter().map(|value| value.clone().not_distinct(value)))
}

//! Keeps a subquery from failing on rows that PostgreSQL would not have shown it.
//!
//! A subquery is computed as a join, for all outer rows at once. So `1 / y` in it could fail behind
//! a `CASE` that is not taken, or for an inner row that no outer row asks about. The cure is to make
//! each such expression depend on the outer row, as `CASE WHEN reached THEN 1 / y END`. It is then
//! correlated, and decorrelation computes it only where an outer row and an inner row have met.

use weir_expr::{AggregateFunction, Comparison, Expr};
use weir_plan::Plan;
use weir_types::Result;

use super::Binder;
use super::deferred::Stage;
use super::subquery::Subquery;
use crate::symbol::{Level, Symbol};

/// A guarded subquery may copy the plan of the outer rows a few times, and that plan may have
/// guarded subqueries itself. Beyond this size they go unguarded, rather than be too complex to run.
const MAX_OUTER_OPERATORS: usize = 128;

/// Common functions that no data can make fail, and which so need no guard.
const HARMLESS: [&str; 12] =
    ["lower", "upper", "length", "||", "->", "->>", "#>", "#>>", "@>", "<@", "?", "nullif"];

impl Binder<'_> {
    /// Guards `subquery`, which is reached only if each of `conditions` in turn is true. `args`
    /// are what it takes from the rows of `stage`, and may gain one.
    pub(super) fn guard(
        &mut self,
        stage: &Stage,
        subquery: &mut Subquery,
        args: &mut Vec<Expr>,
        conditions: &[Expr],
    ) -> Result<()> {
        let Subquery { plan, level, .. } = subquery;
        let is_one_off = self.environment.is_some();
        let is_correlated = level.is_in_plan(plan);
        if is_correlated && self.budget.is_volatile(plan) {
            let keys = stage.order.all();
            for_each_row(plan, (args.len()..).take(keys.len()).map(|index| level.value(index)));
            args.extend(keys.iter().map(|key| Expr::Column(key.column)));
            return Ok(());
        }
        let outer = stage.base.as_ref().filter(|_| conditions.is_empty()).unwrap_or(&stage.plan);
        // What is volatile cannot be computed a second time.
        if conditions.is_empty() && !(is_correlated && is_one_off)
            || conditions.iter().any(Expr::is_volatile)
            || outer.operators().count() > MAX_OUTER_OPERATORS
            || self.budget.is_volatile(outer)
            || self.budget.is_volatile(plan)
        {
            return Ok(());
        }
        let mut guard =
            Guard { level: *level, reached: Expr::TRUE, is_correlated, is_one_off, is_used: false };
        if conditions.is_empty() {
            // True of every outer row, and of nothing else.
            let value = level.value(level.used_by(plan)[0]);
            guard.reached = value.clone().not_distinct(value);
            guard.plan(plan, true);
            return Ok(());
        }
        guard.reached = level.value(args.len());
        guard.plan(plan, true);
        let unmet = conditions.iter().map(|test| (!test.clone().is_true(), Expr::FALSE));
        let reached = Expr::Case { branches: unmet.collect(), otherwise: Box::new(Expr::TRUE) };
        for arg in args.iter_mut().filter(|arg| may_fail(arg)) {
            *arg = Expr::when(self.budget.repeat_expr(&reached)?, arg.clone(), Expr::NULL);
        }
        if guard.is_used {
            args.push(self.budget.repeat_expr(&reached)?);
        }
        Ok(())
    }
}

/// Has the volatile functions of a correlated `plan` called anew for each outer row, by making them
/// depend on the values that `identify` it. Otherwise rows that ask the same would share one answer.
pub(super) fn for_each_row(plan: &mut Plan, identify: impl Iterator<Item = Expr>) {
    let always = Expr::and(identify.map(|value| value.clone().not_distinct(value)));
    let mut waiting = vec![plan];
    while let Some(plan) = waiting.pop() {
        for expr in plan.exprs_mut().into_iter().filter(|expr| expr.is_volatile()) {
            expr.visit_mut(&mut |node| {
                if node.is_volatile() && !node.children().any(Expr::is_volatile) {
                    *node = Expr::when(always.clone(), node.clone(), Expr::NULL);
                }
            });
        }
        waiting.extend(plan.children_mut());
    }
}

struct Guard {
    level: Level,
    /// Whether the outer row reaches the subquery, as the subquery sees it.
    reached: Expr,
    is_correlated: bool,
    is_one_off: bool,
    is_used: bool,
}

impl Guard {
    /// `is_last` says that only projections follow `plan`.
    fn plan(&mut self, plan: &mut Plan, is_last: bool) {
        // What is read without regard to the outer row would be computed anew for each.
        if self.is_correlated && !self.level.is_in_plan(plan) {
            return;
        }
        let is_last = is_last && matches!(plan, Plan::Project { .. });
        plan.children_mut().into_iter().for_each(|input| self.plan(input, is_last));
        if matches!(plan, Plan::TopK { .. }) {
            return;
        }
        // A view would have to hold an aggregate's rows in order to guard its arguments.
        let even_uncorrelated = self.is_one_off || is_last;
        plan.exprs_mut().into_iter().for_each(|expr| self.expr(expr, even_uncorrelated));
        if let Plan::Aggregate { aggregates, .. } = plan {
            // A guard yields NULL, which this one refuses as a name.
            let refuses_null = AggregateFunction::JsonbObjectAgg;
            for call in
                aggregates.iter_mut().filter(|call| self.is_used && call.function == refuses_null)
            {
                call.filter =
                    Some(Expr::and(call.filter.take().into_iter().chain([self.reached.clone()])));
            }
        }
    }

    fn expr(&mut self, expr: &mut Expr, even_uncorrelated: bool) {
        match expr {
            // A join must keep its keys, so a side that reads the inner row stays as it is.
            Expr::Compare(Comparison::Eq, a, b) | Expr::NotDistinct(a, b)
                if !is_fixed(a) && !is_fixed(b) =>
            {
                for side in [a, b].into_iter().filter(|side| side.is_constant()) {
                    self.expr(side, even_uncorrelated);
                }
            }
            Expr::And(_)
            | Expr::Or(_)
            | Expr::Not(_)
            | Expr::Compare(..)
            | Expr::NotDistinct(..) => {
                expr.children_mut().for_each(|operand| self.expr(operand, even_uncorrelated));
            }
            _ if may_fail(expr)
                && !is_fixed(expr)
                && (even_uncorrelated || self.level.is_in(expr)) =>
            {
                *expr = Expr::when(self.reached.clone(), expr.clone(), Expr::NULL);
                self.is_used = true;
            }
            _ => {}
        }
    }
}

/// Whether it has one value for the whole statement. PostgreSQL computes those in advance.
fn is_fixed(expr: &Expr) -> bool {
    expr.is_constant() && !expr.contains(&|node| Symbol::of(node).is_some())
}

fn may_fail(expr: &Expr) -> bool {
    expr.contains(&|node| match node {
        Expr::Call(function, _) => !HARMLESS.contains(&function.name()),
        Expr::Cast(cast, _) => {
            !cast.from.is_integer() || cast.to != weir_types::Type::Numeric(None)
        }
        _ => matches!(node, Expr::Fail(_)),
    })
}

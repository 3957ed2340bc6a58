//! Keeps a subquery from failing on rows that PostgreSQL would not have shown it.
//!
//! A subquery is computed as a join, for all outer rows at once. So `1 / y` in it could fail behind
//! a `CASE` that is not taken, or for an inner row that no outer row asks about. The cure is to make
//! each such expression depend on the outer row, as `CASE WHEN reached THEN 1 / y END`. It is then
//! correlated, and decorrelation computes it only where an outer row and an inner row have met.

use weir_expr::{Aggregate, Cast, Comparison, Expr};
use weir_plan::Plan;
use weir_types::Result;

use super::Binder;
use super::deferred::Stage;
use super::subquery::{Question, Subquery};
use crate::decorrelate::is_shared_domain;
use crate::symbol::{Level, Symbol};

/// A guarded subquery may copy the plan of the outer rows a few times, and that plan may have
/// guarded subqueries itself. Beyond this size they go unguarded, rather than be too complex to run.
const MAX_OUTER_OPERATORS: usize = 128;

/// Common functions that no data can make fail, and which so need no guard.
const HARMLESS: [&str; 13] = [
    "lower",
    "upper",
    "older upper",
    "length",
    "||",
    "->",
    "->>",
    "#>",
    "#>>",
    "@>",
    "<@",
    "?",
    "nullif",
];

impl Binder<'_> {
    /// Guards `subquery`, which is reached only if each of `conditions` in turn is true. `args`
    /// are what it takes from the rows of `stage`, and may gain one.
    pub(super) fn guard(
        &mut self,
        stage: &mut Stage,
        subquery: &mut Subquery,
        args: &mut Vec<Expr>,
        conditions: &[Expr],
    ) -> Result<()> {
        if self.budget.is_volatile(&subquery.plan) {
            return self.run_for_each_row(stage, subquery, args);
        }
        let (plan, level) = (&mut subquery.plan, subquery.level);
        if conditions.is_empty() {
            self.guard_inner_rows(stage.base.as_ref().unwrap_or(&stage.plan), level, plan);
            return Ok(());
        }
        if conditions.iter().any(Expr::is_volatile) || !self.can_guard(&stage.plan, plan) {
            return if args.iter().any(Expr::has_effect) {
                Err(crate::limits::volatile_twice())
            } else {
                Ok(())
            };
        }
        let reached = all_in_turn(conditions);
        for arg in args.iter_mut().filter(|arg| may_fail(arg) || arg.has_effect()) {
            *arg = Expr::when(self.budget.repeat_expr(&reached)?, arg.clone(), Expr::NULL);
        }
        let reach = if self.environment.is_some() { Reach::All } else { Reach::Cheap };
        let is_uncorrelated = !level.is_in_plan(plan);
        if Guard::apply(plan, level, level.value(args.len()), reach) {
            subquery.shares_domain = is_uncorrelated && self.may_share_domains;
            self.has_shared_domain |= subquery.shares_domain;
            // A guard yields NULLs, and in `(a, b) IN (...)` a row with a NULL is compared with every outer row.
            if subquery.shares_domain
                && matches!(&subquery.question, Question::Any(test) if test.conjuncts().len() > 1)
            {
                *plan = std::mem::replace(plan, Plan::unit()).filter(level.value(args.len()));
            }
            args.push(self.budget.repeat_expr(&reached)?);
        }
        Ok(())
    }

    /// Guards a subquery that every row of `outer` reaches. A view does without, since a key that
    /// is read asks for its own inner rows only, and the guard would cost it state.
    pub(super) fn guard_inner_rows(&self, outer: &Plan, level: Level, plan: &mut Plan) {
        if let Some(&index) = level.used_by(plan).first()
            && self.environment.is_some()
            && self.can_guard(outer, plan)
        {
            // True of every outer row, but not known before there is one.
            let reached = level.value(index).not_distinct(level.value(index));
            Guard::apply(plan, level, reached, Reach::Uncorrelated);
        }
    }

    /// Keeps the `args` of an aggregate from failing on rows that its `FILTER` drops. It evaluates its operands only
    /// after that, but its sort keys are columns that are computed beforehand, and so is all that a window is given.
    pub(super) fn guard_by_filter(
        &mut self,
        aggregate: &Aggregate,
        args: &mut [Expr],
        is_window: bool,
    ) -> Result<()> {
        let filter = aggregate.filter.as_ref().map(|filter| filter.substitute(args));
        let Some(filter) = filter.filter(|filter| !filter.is_volatile()) else { return Ok(()) };
        let operands = aggregate.args.iter().filter_map(Expr::as_column).filter(|_| is_window);
        for at in operands.chain(aggregate.order.iter().map(|key| key.column)) {
            if may_fail(&args[at]) {
                args[at] =
                    Expr::when(self.budget.repeat_expr(&filter)?, args[at].clone(), Expr::NULL);
            }
        }
        Ok(())
    }

    /// A guard may need the outer rows a second time, and what is volatile cannot be repeated.
    fn can_guard(&self, outer: &Plan, inner: &Plan) -> bool {
        outer.operators().count() <= MAX_OUTER_OPERATORS
            && !self.budget.is_volatile(outer)
            && !self.budget.is_volatile(inner)
    }
}

/// Whether each of `conditions` in turn is true.
fn all_in_turn(conditions: &[Expr]) -> Expr {
    let unmet = conditions.iter().map(|test| (!test.clone().is_true(), Expr::FALSE));
    Expr::Case { branches: unmet.collect(), otherwise: Box::new(Expr::TRUE) }
}

/// Which of the expressions that may fail get a guard.
#[derive(Clone, Copy)]
enum Reach {
    All,
    /// Those that do not depend on the outer row already.
    Uncorrelated,
    /// All but those that could only overflow, use nothing of the outer row, and are not in the select list.
    /// A guard on one of those, as in `sum(price * count)`, would keep a view's aggregate from being stored.
    Cheap,
}

struct Guard {
    level: Level,
    /// Whether the outer row reaches the subquery, as the subquery sees it.
    reached: Expr,
    is_correlated: bool,
    reach: Reach,
    is_used: bool,
}

impl Guard {
    /// Returns whether anything needed a guard.
    fn apply(plan: &mut Plan, level: Level, reached: Expr, reach: Reach) -> bool {
        let is_correlated = level.is_in_plan(plan);
        let mut guard = Guard { level, reached, is_correlated, reach, is_used: false };
        guard.plan(plan, true);
        guard.is_used
    }

    /// `is_last` says that only projections follow `plan`.
    fn plan(&mut self, plan: &mut Plan, is_last: bool) {
        // What is read without regard to the outer row would be computed anew for each.
        if self.is_correlated && !self.level.is_in_plan(plan) {
            return;
        }
        let is_last = is_last && matches!(plan, Plan::Project { .. });
        plan.children_mut().into_iter().for_each(|input| self.plan(input, is_last));
        if matches!(self.reach, Reach::All)
            && self.is_correlated
            && is_shared_domain(plan)
            && let Plan::Filter { input, .. } = plan
        {
            **input = std::mem::replace(&mut **input, Plan::unit()).filter(self.reached.clone());
            self.is_used = true;
        }
        if matches!(plan, Plan::TopK { .. }) || self.is_correlated && !self.is_for_each_row(plan) {
            return;
        }
        plan.exprs_mut().into_iter().for_each(|expr| self.expr(expr, is_last));
        if let Plan::Aggregate { aggregates, .. } = plan {
            // A guard yields NULL, which these refuse.
            for call in
                aggregates.iter_mut().filter(|call| self.is_used && call.function.refuses_null())
            {
                call.filter =
                    Some(Expr::and(call.filter.take().into_iter().chain([self.reached.clone()])));
            }
        }
    }

    /// Whether `plan` takes from the outer row otherwise than through a shared domain, which has only what some row reaches.
    fn is_for_each_row(&self, plan: &Plan) -> bool {
        !is_shared_domain(plan)
            && (plan.exprs().into_iter().any(|expr| self.level.is_in(expr))
                || plan.children().into_iter().any(|input| self.is_for_each_row(input)))
    }

    fn reaches(&self, expr: &Expr, is_last: bool) -> bool {
        match self.reach {
            Reach::All => true,
            Reach::Uncorrelated => !self.level.is_in(expr),
            Reach::Cheap => is_last || self.level.is_in(expr) || may_refuse(expr),
        }
    }

    fn expr(&mut self, expr: &mut Expr, is_last: bool) {
        match expr {
            // A join must keep its keys, so a side that reads the inner row stays as it is.
            Expr::Compare(Comparison::Eq, a, b) | Expr::NotDistinct(a, b)
                if !is_fixed(a) && !is_fixed(b) =>
            {
                for side in [a, b].into_iter().filter(|side| side.is_constant()) {
                    self.expr(side, is_last);
                }
            }
            Expr::And(_)
            | Expr::Or(_)
            | Expr::Not(_)
            | Expr::Compare(..)
            | Expr::NotDistinct(..) => {
                expr.children_mut().for_each(|operand| self.expr(operand, is_last));
            }
            _ if may_fail(expr) && !is_fixed(expr) && self.reaches(expr, is_last) => {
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
        Expr::Cast(cast, _) if is_spelling(cast) => false,
        Expr::Cast(cast, _) => {
            !cast.from.is_integer() || cast.to != weir_types::Type::Numeric(None)
        }
        _ => matches!(node, Expr::Fail(_)),
    })
}

/// Whether it may fail on ordinary values, as a division or a cast of text may.
fn may_refuse(expr: &Expr) -> bool {
    expr.contains(&|node| match node {
        Expr::Call(function, _) => {
            !HARMLESS.contains(&function.name()) && !matches!(function.name(), "+" | "-" | "*")
        }
        Expr::Cast(cast, _) if is_spelling(cast) => false,
        Expr::Cast(cast, _) => !cast.from.is_integer() || cast.to == weir_types::Type::Int2,
        _ => matches!(node, Expr::Fail(_)),
    })
}

/// Whether it only writes out a value, as the order of a materialized view's rows may.
fn is_spelling(cast: &Cast) -> bool {
    cast.from.has_spellings() && cast.to == weir_types::Type::Text
}

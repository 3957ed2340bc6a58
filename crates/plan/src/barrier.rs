//! Keeps what a statement joins to a view from meeting the rows that the view hides.
//!
//! The planner mixes a view's tables with the statement's own, and joins them in any order. So a hidden row can
//! be joined to one of the statement's before the table that hides it. If anything could fail on the statement's
//! row, the error would tell of the hidden one. The view is then put behind a *barrier*, and planned on its own.
//!
//! A barrier is a union of one input. Tests that cannot fail pass through it, as does the wanted order.
//! The binder also puts one around an uncorrelated subquery that is `MATERIALIZED`, has `OFFSET 0` or is an `EXCEPT`.

use weir_expr::{Aggregate, Expr};
use weir_types::{Value, ViewId};

use crate::{Catalog, Plan, View};

impl Plan {
    /// The same rows, behind a barrier.
    pub fn behind_barrier(self) -> Plan {
        Plan::Union(vec![self])
    }

    /// What is behind it, if it is a barrier.
    pub fn as_barrier(&self) -> Option<&Plan> {
        match self {
            Plan::Union(inputs) if let [only] = &inputs[..] => Some(only),
            _ => None,
        }
    }

    /// Puts a barrier around each view that `is_meant`, if an operator that is not above one of them might fail.
    /// One that is above a view meets only its rows in any case.
    pub fn raise_barriers(&mut self, catalog: &Catalog, is_meant: &dyn Fn(ViewId) -> bool) {
        let is_view = |plan: &Plan| matches!(plan, Plan::View { id, .. } if is_meant(*id));
        let has_branches = self.operators().any(|plan| plan.children().len() > 1);
        if !(has_branches && self.operators().any(is_view)) {
            return;
        }
        // Comparisons cannot fail, unless they are so many that they could use up a row's fuel.
        let exprs = self.operators().flat_map(Plan::exprs);
        let compared = exprs.filter(|expr| is_computed(expr) && !expr.can_fail());
        let is_crowded = !Expr::keep_leakproof(&mut compared.cloned().collect()).is_empty();
        // A reader can choose a row on which another view fails, and so use that as well as an expression of their own.
        let might_fail = |plan: &Plan| match plan {
            Plan::View { id, .. } => catalog
                .view(*id)
                .is_some_and(|view| view.query.plan.operators().any(|part| part.might_fail(false))),
            _ => plan.might_fail(is_crowded),
        };
        let risks = self.operators().filter(|plan| might_fail(plan)).count();

        // Each operator, with how many of those that might fail are not above it.
        let (mut unvisited, mut is_needed) = (vec![(&*self, risks)], false);
        while let Some((plan, risks)) = unvisited.pop() {
            let others = risks - usize::from(might_fail(plan));
            is_needed |= others > 0 && is_view(plan);
            unvisited.extend(plan.children().into_iter().map(|input| (input, others)));
        }
        // All get one, so that copies of a subquery stay alike.
        let mut unvisited = Vec::from_iter(is_needed.then_some(self));
        while let Some(plan) = unvisited.pop() {
            if is_view(plan) {
                *plan = plan.clone().behind_barrier();
            } else {
                unvisited.extend(plan.children_mut());
            }
        }
    }

    /// Gives the query of a materialized `view` the barriers that it needs. It needs none if its owner owns every view
    /// beneath it, and so has nothing hidden by them. Those of plain views were raised when the binder inlined them.
    pub fn settle_barriers(&mut self, view: &View, catalog: &Catalog) {
        if catalog.views_from(view).any(|it| it.belongs.owner != view.belongs.owner) {
            return self.raise_barriers(catalog, &|_| true);
        }
        let mut unvisited = vec![self];
        while let Some(plan) = unvisited.pop() {
            while let Plan::Union(inputs) = plan
                && inputs.len() == 1
            {
                *plan = inputs.remove(0);
            }
            unvisited.extend(plan.children_mut());
        }
    }

    /// Whether computing it may give an error that depends on the values in some row.
    ///
    /// On the right of an outer join, such a plan is computed only for the left rows that remain. So no test of a
    /// view's reader makes that an inner join, which could start from the right and fail on a row that the view hides.
    pub fn can_fail_on_a_row(&self) -> bool {
        let fails = |expr: &Expr| !expr.takes_any_value() && !expr.columns().is_empty();
        self.operators().flat_map(Plan::exprs).any(fails)
    }

    /// Whether this operator itself might fail. If the statement `is_crowded`, any of its expressions might.
    fn might_fail(&self, is_crowded: bool) -> bool {
        let is_count = |count: &Expr| matches!(count, Expr::Literal(Value::Int(0..) | Value::Null));
        let is_risky = |expr: &Expr| expr.can_fail() || is_crowded && is_computed(expr);
        match self {
            Plan::View { .. }
            | Plan::FlatMap { .. }
            | Plan::Window { .. }
            | Plan::Recursive { .. } => true,
            Plan::TopK { .. } => !self.exprs().into_iter().all(is_count),
            // A reader can choose its rows as well as its expressions.
            Plan::Aggregate { aggregates, .. } => {
                !Aggregate::are_leakproof(aggregates)
                    || aggregates.iter().any(|of| of.function.can_overflow())
                    || self.exprs().into_iter().any(is_risky)
            }
            _ => self.exprs().into_iter().any(is_risky),
        }
    }
}

fn is_computed(expr: &Expr) -> bool {
    !matches!(expr, Expr::Column(_) | Expr::Literal(_))
}

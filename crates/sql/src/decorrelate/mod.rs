//! Turns "for each outer row, run this subquery" into joins.
//!
//! The subquery is first [detached](Detached) from the outer row: split into a plan that does not
//! depend on it, and predicates and expressions that do. Those become a join's condition and a
//! projection above it. There are two ways to detach. [`lift`] gives the plain joins that a view can
//! trace its key through, but handles only the usual shapes; [`domain`] handles everything.

mod domain;
mod lift;

use weir_expr::{Aggregate, AggregateFunction, Expr};
use weir_plan::{JoinKind, Plan};
use weir_types::Result;

pub(crate) use self::domain::is_shared_domain;
use crate::algebra::{columns, conjunction, extend, product};
use crate::limits::Budget;
use crate::symbol::Level;

/// A subquery as `SELECT exprs FROM plan WHERE predicates`, where `plan` is not correlated.
struct Detached {
    plan: Plan,
    predicates: Vec<Expr>,
    exprs: Vec<Expr>,
}

/// The exact text of an outer value. `1.0` equals `1.00`, and `1 mon` equals `30 days`, but a
/// subquery need not give the same answer for both.
#[derive(Clone, PartialEq)]
pub(crate) struct Spelling {
    /// Which of the level's values.
    pub index: usize,
    /// Its text, if the value is in column zero.
    pub text: Expr,
}

/// How a subquery depends on the outer row.
pub(crate) struct Correlation<'a> {
    /// The level that the subquery knows the outer row by.
    pub level: Level,
    /// The outer row's column for each of that level's values.
    pub columns: &'a [usize],
    /// For those of the values that can be equal and yet differ, what tells them apart.
    pub spellings: &'a [Spelling],
    /// The outer rows before any subquery was joined to them, if one has been. Taking a domain from
    /// these keeps each subquery from doubling all the earlier ones.
    pub base: Option<&'a Plan>,
    /// Whether the domain may be [shared](domain). A view could not trace its key through that.
    pub shares_domain: bool,
    pub budget: &'a mut Budget,
}

impl Correlation<'_> {
    /// What a join of this kind would give if `inner` were computed anew for each row of `outer`.
    pub fn apply(&mut self, kind: JoinKind, outer: Plan, inner: Plan) -> Result<Plan> {
        if kind == JoinKind::Inner || kind == JoinKind::Left && is_one_row(&inner) {
            self.cross(outer, inner)
        } else {
            self.join(kind, outer, inner)
        }
    }

    /// An inner join keeps no unmatched rows, so the subquery's last steps can run after it.
    fn cross(&mut self, outer: Plan, inner: Plan) -> Result<Plan> {
        let width = outer.width();
        if inner == Plan::unit() {
            return Ok(outer);
        }
        if !self.level.is_in_plan(&inner) {
            return Ok(product(outer, inner));
        }
        Ok(match inner {
            Plan::Project { input, exprs } => {
                let exprs = exprs.iter().map(|expr| self.joined(expr, width));
                let exprs = columns(0..width).into_iter().chain(exprs).collect();
                self.cross(outer, *input)?.project(exprs)
            }
            Plan::Filter { input, predicate } => {
                self.cross(outer, *input)?.filter(self.joined(&predicate, width))
            }
            Plan::FlatMap { input, mut function } => {
                function.args.iter_mut().for_each(|arg| *arg = self.joined(arg, width));
                Plan::FlatMap { input: Box::new(self.cross(outer, *input)?), function }
            }
            Plan::Constant { rows, .. } if rows.len() > 1 => {
                let mut branches = Vec::new();
                for row in rows {
                    let values = row.iter().map(|expr| self.joined(expr, width));
                    let exprs = columns(0..width).into_iter().chain(values).collect();
                    branches.push(self.budget.repeat(&outer)?.project(exprs));
                }
                Plan::Union(branches)
            }
            Plan::Aggregate { ref input, ref group, ref aggregates }
                if group.is_empty()
                    && let Some(groups) = lift::groups(self.level, input, group, aggregates) =>
            {
                let joined = self.attach(JoinKind::Left, outer, groups);
                fill_empty_groups(joined, width, aggregates)
            }
            inner => self.join(JoinKind::Inner, outer, inner)?,
        })
    }

    fn join(&mut self, kind: JoinKind, outer: Plan, inner: Plan) -> Result<Plan> {
        let detached = match lift::lift(self.level, &inner) {
            Some(detached) => detached,
            None => domain::detach(self, &outer, inner)?,
        };
        Ok(self.attach(kind, outer, detached))
    }

    fn attach(&self, kind: JoinKind, outer: Plan, detached: Detached) -> Plan {
        let Detached { mut plan, predicates, mut exprs } = detached;
        let width = outer.width();
        let condition = conjunction(predicates.iter().map(|test| self.joined(test, width)));
        if kind == JoinKind::Left && exprs.iter().any(|expr| expr.as_column().is_none()) {
            // An expression need not be NULL over NULL padding, so a marker says which rows matched.
            let marker;
            (plan, marker) = extend(plan, [Expr::TRUE]);
            for expr in exprs.iter_mut().filter(|expr| expr.as_column().is_none()) {
                *expr = Expr::when(Expr::Column(marker[0]), expr.clone(), Expr::NULL);
            }
        }
        let joined = outer.join(kind, plan, Vec::new(), condition);
        if !kind.keeps_right() {
            return joined;
        }
        let exprs = exprs.iter().map(|expr| self.joined(expr, width));
        joined.project(columns(0..width).into_iter().chain(exprs).collect())
    }

    /// One of the subquery's expressions, over `outer ++ inner`.
    fn joined(&self, expr: &Expr, outer_width: usize) -> Expr {
        let mut expr = expr.map_columns(|column| outer_width + column);
        self.level.replace(&mut expr, &|index| Expr::Column(self.columns[index]));
        expr
    }
}

/// Whether all that `plan` does with the outer row is to equate its values with its own.
pub(crate) fn is_matched_by_equality(level: Level, plan: &Plan) -> bool {
    lift::groups(level, plan, &[], &[]).is_some()
}

/// Whether `plan` has exactly one row, whatever the data.
fn is_one_row(plan: &Plan) -> bool {
    match plan {
        Plan::Project { input, .. } => is_one_row(input),
        Plan::Aggregate { group, .. } => group.is_empty(),
        Plan::Constant { rows, .. } => rows.len() == 1,
        _ => false,
    }
}

/// A left join to groups leaves NULLs where a group is empty, but a count of nothing is zero.
/// `plan` is `kept` columns followed by the aggregates.
fn fill_empty_groups(plan: Plan, kept: usize, aggregates: &[Aggregate]) -> Plan {
    let values = aggregates.iter().zip(kept..).map(|(aggregate, column)| {
        if aggregate.function == AggregateFunction::Count {
            Expr::Coalesce(vec![Expr::Column(column), Expr::literal(0)])
        } else {
            Expr::Column(column)
        }
    });
    plan.project(columns(0..kept).into_iter().chain(values).collect())
}

//! Counts the rows of a join that lack a partner as all its rows, less those that have one.
//!
//! The unread stories of the authors whom a reader follows are those authors' counts of stories, less the reader's
//! markers on them. That reads a row for each author and each marker, and none for a story that was never opened.

use weir_expr::{Aggregate, AggregateFunction, Comparison, Context, Expr};
use weir_plan::{JoinKey, JoinKind, Plan};
use weir_types::Value;

use super::groups::through;
use super::{columns, or_of_no_rows};
use crate::planner::Planner;
use crate::planner::facts::{has_params, is_unique};

impl Planner<'_> {
    /// A plan for this aggregate, if it is such a count, and `all` gives a materialized plan for the count of all the rows.
    pub(super) fn by_complement(
        &mut self,
        (input, group, aggregates): (&Plan, &[usize], &[Aggregate]),
        all: fn(&mut Self, &Plan, &[usize], &[Aggregate]) -> Option<Plan>,
    ) -> Option<Plan> {
        if let Plan::Project { input, exprs } = input {
            let (group, aggregates) = through(exprs, group, aggregates)?;
            return self.by_complement((input, &group, &aggregates), all);
        }
        let count = [Aggregate::new(AggregateFunction::Count, Vec::new())];
        let (join, test) = match input {
            Plan::Filter { input, predicate } => (&**input, Some(predicate)),
            _ => (input, None),
        };
        let Plan::Join { kind, left, right, on, residual: None } = join else { return None };
        let partner_key = Vec::from_iter(on.iter().map(|key| key.right));
        // A group's partners must be found by its key, and its other rows must be dearer to list than to count.
        let is_fit = aggregates == count
            && group.iter().all(|&column| column < left.width())
            && on.iter().any(|key| group.contains(&key.left))
            && left.operators().any(|plan| matches!(plan, Plan::Join { .. }))
            && is_unique(right, &partner_key, &self.catalog)
            && self.may_copy(left, 2);
        is_fit.then_some(())?;
        let matched = Plan::clone(left).join(JoinKind::Inner, Plan::clone(right), on.clone(), None);
        let dropped = match (kind, test) {
            (JoinKind::Anti, None) => matched,
            (JoinKind::Left, Some(test)) if passes_padding(test, left.width()) => {
                matched.filter(!test.clone().is_true())
            }
            _ => return None,
        };
        let (total, width) = (all(self, left, group, &count)?, group.len());
        let same = (0..width).map(|c| JoinKey { left: c, right: c, null_safe: true }).collect();
        let dropped = dropped.aggregate(group.to_vec(), count.to_vec());
        let (whole, part) = (Expr::Column(width), or_of_no_rows(2 * width + 1, &count[0]));
        let both = total.join(JoinKind::Left, dropped, same, None);
        let remaining = both.filter(whole.clone().compare(Comparison::Gt, part.clone()));
        Some(remaining.project([columns(0..width), vec![whole.minus(part)]].concat()))
    }
}

/// Whether `test` reads only the columns from `start` on, and is true if those are NULL.
fn passes_padding(test: &Expr, start: usize) -> bool {
    test.columns().iter().all(|&column| column >= start)
        && !(test.can_fail() || has_params(test))
        && test.replace_columns(|_| Expr::NULL).eval(&[], &Context::default())
            == Ok(Value::Bool(true))
}

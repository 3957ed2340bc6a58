//! What is true of a plan's rows whatever the data. "No" may mean "cannot tell".
//!
//! A view's plan outlives the catalog that it was bound against, so of all constraints only primary
//! keys are trusted: the others can be dropped.

use weir_expr::{Comparison, Expr};
use weir_plan::{Catalog, JoinKind, Plan, is_system_table};
use weir_types::{TableId, ViewId};

use super::pushdown::{self, Movable};
use crate::algebra::is_trivial;

/// If `predicate` holds `column` to a given value, or to a given list, the predicate itself.
pub(super) fn as_restriction(predicate: &Expr, column: usize) -> Option<Expr> {
    let subject = Expr::Column(column);
    let given = |expr: &Expr| expr.is_constant() && (is_trivial(expr) || !expr.can_fail());
    match predicate {
        Expr::Compare(Comparison::Eq, a, b) if **b == subject && given(a) => {
            Some(predicate.clone())
        }
        Expr::Compare(Comparison::Eq, a, b) | Expr::Any(Comparison::Eq, a, b) => {
            (**a == subject && given(b)).then(|| predicate.clone())
        }
        _ => None,
    }
}

/// A restriction that every row of `plan` meets in `column`. The one column that it names is
/// numbered arbitrarily.
pub(super) fn restriction(plan: &Plan, column: usize) -> Option<Expr> {
    if let Plan::Filter { predicate, .. } = plan
        && let Some(found) = predicate.conjuncts().iter().find_map(|c| as_restriction(c, column))
    {
        return Some(found);
    }
    let (input, column) = origin(plan, column)?;
    restriction(input, column)
}

/// The input and column whose values `column` of `plan` only ever repeats.
fn origin(plan: &Plan, column: usize) -> Option<(&Plan, usize)> {
    match plan {
        Plan::Project { input, exprs } => Some((input, exprs[column].as_column()?)),
        Plan::Aggregate { input, group, .. } => Some((input, *group.get(column)?)),
        Plan::Join { kind: JoinKind::Inner, left, right, .. } if column >= left.width() => {
            Some((right, column - left.width()))
        }
        Plan::Filter { input, .. }
        | Plan::TopK { input, .. }
        | Plan::Window { input, .. }
        | Plan::FlatMap { input, .. }
        | Plan::Join { left: input, .. } => (column < input.width()).then_some((input, column)),
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::Constant { .. }
        | Plan::Union(_)
        | Plan::Recursive { .. }
        | Plan::WorkingTable { .. }
        | Plan::WithSubplans { .. } => None,
    }
}

pub(crate) fn is_never_null(plan: &Plan, column: usize, catalog: &Catalog) -> bool {
    match plan {
        Plan::Table { id, .. } if is_system_table(*id) => false,
        Plan::Table { id, .. } => primary_key(*id, catalog).contains(&column),
        Plan::View { id, .. } => {
            plain_view(*id, catalog).is_some_and(|plan| is_never_null(plan, column, catalog))
        }
        Plan::Filter { predicate, .. } if predicate.is_null_rejecting(&|c| c == column) => true,
        _ => origin(plan, column).is_some_and(|(input, c)| is_never_null(input, c, catalog)),
    }
}

pub(crate) fn has_at_most_one_row(plan: &Plan, catalog: &Catalog) -> bool {
    is_unique(&with_join_keys(plan), Vec::new(), catalog)
}

/// The same rows and columns as a plan fresh from the binder, in a form that shows what its joins match.
pub(crate) fn with_join_keys(plan: &Plan) -> Plan {
    pushdown::push(plan.clone(), Vec::new(), Movable::All)
}

/// Whether at most one row has any given values in the `fixed` columns.
fn is_unique(plan: &Plan, mut fixed: Vec<usize>, catalog: &Catalog) -> bool {
    match plan {
        Plan::Table { id, .. } if is_system_table(*id) => false,
        Plan::Table { id, .. } => primary_key(*id, catalog).iter().all(|c| fixed.contains(c)),
        Plan::Constant { rows, .. } => rows.len() <= 1,
        Plan::Filter { input, predicate } => {
            for (a, b) in predicate.conjuncts().into_iter().filter_map(Expr::as_equality) {
                fixed.extend(a.as_column().filter(|_| b.is_constant()));
                fixed.extend(b.as_column().filter(|_| a.is_constant()));
            }
            is_unique(input, fixed, catalog)
        }
        Plan::Project { input, exprs } => {
            is_unique(input, fixed.iter().filter_map(|&c| exprs[c].as_column()).collect(), catalog)
        }
        Plan::WithSubplans { input, .. } => is_unique(input, fixed, catalog),
        Plan::Aggregate { group, .. } => (0..group.len()).all(|c| fixed.contains(&c)),
        Plan::TopK { input, top } => {
            fixed.retain(|&column| column < input.width());
            let first_only = top.limit == Some(Expr::literal(1)) && !top.with_ties;
            first_only && top.partition.iter().all(|c| fixed.contains(c))
                || is_unique(input, fixed, catalog)
        }
        Plan::Join { kind, left, right, on, .. } => {
            let width = left.width();
            let of_right = fixed.extract_if(.., |column| *column >= width).map(|c| c - width);
            let of_right = of_right.chain(on.iter().map(|key| key.right)).collect();
            is_unique(left, fixed, catalog)
                && (!kind.keeps_right() || is_unique(right, of_right, catalog))
        }
        Plan::View { id, .. } => {
            plain_view(*id, catalog).is_some_and(|plan| is_unique(plan, fixed, catalog))
        }
        Plan::Window { input, .. } => {
            fixed.retain(|&column| column < input.width());
            is_unique(input, fixed, catalog)
        }
        Plan::Union(_)
        | Plan::FlatMap { .. }
        | Plan::Recursive { .. }
        | Plan::WorkingTable { .. } => false,
    }
}

/// The plan that will be put in a view's place, if it is plain and the same in every session.
fn plain_view(id: ViewId, catalog: &Catalog) -> Option<&Plan> {
    let view = catalog.view(id)?;
    (!view.materialized
        && !view.definition.uses_zone
        && !view.definition.uses_session
        && !catalog.goes_by_path(view))
    .then_some(&view.query.plan)
}

fn primary_key(table: TableId, catalog: &Catalog) -> &[usize] {
    let table = catalog.table(table).expect("the plan was bound against this catalog");
    &catalog.primary_key(table).columns
}

//! Puts operators that can be spelled in several ways into the one form that the other rules know.

use weir_expr::Expr;
use weir_plan::{Catalog, JoinKind, Plan};

use super::facts::{is_never_null, is_unique};
use super::materialize::{columns, place};

/// The top operator of `plan` in a simpler form, if it has one.
pub(super) fn simplified(plan: &Plan, catalog: &Catalog) -> Option<Plan> {
    match plan {
        Plan::Filter { input, predicate } => {
            as_anti_join(input, predicate, catalog).or_else(|| with_keys_of_full_join(plan, input))
        }
        Plan::Project { input, .. } => with_keys_of_full_join(plan, input),
        // As for the left side of an `EXCEPT`, whose rows are often distinct already.
        Plan::Aggregate { input, group, aggregates }
            if aggregates.is_empty() && !group.is_empty() =>
        {
            let is_one_table = input.operators().all(|it| {
                matches!(it, Plan::Table { .. } | Plan::Filter { .. } | Plan::Project { .. })
                    && !it.exprs().iter().any(|expr| expr.is_volatile())
            });
            (is_one_table && is_unique(input, group, catalog))
                .then(|| Plan::clone(input).select(group.iter().copied()))
        }
        _ => None,
    }
}

/// An outer join of which only the padded rows pass, as in `LEFT JOIN tags t ... WHERE t.id IS NULL`.
fn as_anti_join(join: &Plan, predicate: &Expr, catalog: &Catalog) -> Option<Plan> {
    let Plan::Join { kind: JoinKind::Left, left, right, on, residual } = join else { return None };
    let width = left.width();
    let finds_padding = |test: &&Expr| {
        let Expr::IsNull(value) = test else { return false };
        value.as_column().and_then(|column| column.checked_sub(width)).is_some_and(|column| {
            on.iter().any(|key| key.right == column && !key.null_safe)
                || is_never_null(right, column, catalog)
        })
    };
    let (found, others): (Vec<_>, Vec<_>) =
        predicate.conjuncts().into_iter().partition(finds_padding);
    (!found.is_empty() && !predicate.is_volatile()).then_some(())?;
    let unmatched =
        Plan::clone(left).join(JoinKind::Anti, Plan::clone(right), on.clone(), residual.clone());
    let padded = unmatched.project([columns(0..width), vec![Expr::NULL; right.width()]].concat());
    Some(if others.is_empty() {
        padded
    } else {
        padded.filter(Expr::and(others.into_iter().cloned()))
    })
}

/// A full join is a union, in each branch of which `coalesce(a.id, b.id)` is a plain column. Once the union has that
/// as a column of its own, a test of it or an order by it can reach an index.
fn with_keys_of_full_join(plan: &Plan, input: &Plan) -> Option<Plan> {
    let Plan::Union(branches) = input else { return None };
    let key_of = |expr: &Expr| {
        let Expr::Coalesce(values) = expr else { return None };
        let values = values.iter().map(Expr::as_column).collect::<Option<Vec<_>>>()?;
        branches.iter().map(|branch| first_value(branch, &values)).collect::<Option<Vec<_>>>()
    };
    let has_key = |expr: &Expr| expr.contains(&|node| key_of(node).is_some());
    (branches.len() > 1 && plan.exprs().into_iter().any(has_key)).then_some(())?;
    let (mut rewritten, mut keys, width) = (plan.clone(), Vec::new(), input.width());
    for expr in rewritten.exprs_mut() {
        expr.visit_mut(&mut |node| {
            if let Some(key) = key_of(node) {
                *node = Expr::Column(width + place(&mut keys, key));
            }
        });
    }
    let widened = branches.iter().enumerate().map(|(nth, branch)| {
        branch.clone().select((0..width).chain(keys.iter().map(|key| key[nth])))
    });
    *rewritten.children_mut()[0] = Plan::Union(widened.collect());
    Some(rewritten.select(0..plan.width()))
}

/// The column of `plan` that always equals the `coalesce` of these `values`, if there is one.
fn first_value(plan: &Plan, values: &[usize]) -> Option<usize> {
    match (plan, values) {
        (_, &[only]) => Some(only),
        (Plan::Filter { input, .. }, _) => first_value(input, values),
        (Plan::Project { input, exprs }, _) => {
            let present =
                Vec::from_iter(values.iter().copied().filter(|&it| exprs[it] != Expr::NULL));
            let below =
                present.iter().map(|&it| exprs[it].as_column()).collect::<Option<Vec<_>>>()?;
            let first = first_value(input, &below)?;
            Some(present[below.iter().position(|&it| it == first)?])
        }
        (Plan::Join { left, on, .. }, &[first, second]) => on
            .iter()
            .any(|key| (key.left, left.width() + key.right) == (first, second))
            .then_some(first),
        _ => None,
    }
}

//! Puts operators that can be spelled in several ways into the one form that the other rules know.

use weir_expr::{Comparison, Expr};
use weir_plan::{Catalog, JoinKey, JoinKind, Plan, TableFunction, TableFunctionKind};
use weir_types::Type;

use super::facts::{comes_from, is_never_null, is_unique};
use super::materialize::{columns, place};
use crate::limits::{MAX_JOINED_BRANCHES, MAX_REPEATED_OPERATORS};

/// The top operator of `plan` in a simpler form, if it has one. If it `is_in_sequence`, its rows stay so.
pub(super) fn simplified(plan: &Plan, is_in_sequence: bool, catalog: &Catalog) -> Option<Plan> {
    match plan {
        Plan::Filter { input, predicate } => {
            as_anti_join(input, predicate, catalog).or_else(|| with_keys_of_full_join(plan, input))
        }
        Plan::Join { .. } => with_one_key(plan, catalog),
        Plan::FlatMap { input, function } if !is_in_sequence => as_union(input, function, catalog),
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

/// A join of one column to any of several, as in `a.id IN (t.from_id, t.to_id)`. The side with those gets a row for each of
/// its different values, so that the join has a plain key.
fn with_one_key(join: &Plan, catalog: &Catalog) -> Option<Plan> {
    let Plan::Join { kind, left, right, on, residual: Some(residual) } = join else { return None };
    let (width, mut tests) = (left.width(), residual.conjuncts());
    let (at, (shared, others)) =
        tests.iter().enumerate().find_map(|(at, it)| Some((at, as_choice(it)?)))?;
    let (is_left, is_apart) = (shared >= width, |it: &usize| (*it < width) != (shared < width));
    let (side, start) = if is_left { (left, 0) } else { (right, width) };
    let is_fit =
        on.is_empty() && others.iter().all(is_apart) && (!is_left || *kind == JoinKind::Inner);
    (is_fit && may_repeat(side, others.len()) && !residual.is_volatile()).then_some(())?;
    others.iter().all(|column| is_scalar(side, column - start, catalog)).then_some(())?;
    let values = columns(others.iter().map(|column| column - start));
    let branch = |(nth, value): (usize, &Expr)| {
        let is_new =
            values[..nth].iter().map(|earlier| !value.clone().not_distinct(earlier.clone()));
        let rows = is_new.fold(Plan::clone(side), Plan::filter);
        rows.project([columns(0..side.width()), vec![value.clone()]].concat())
    };
    let (keyed, added) =
        (Plan::Union(values.iter().enumerate().map(branch).collect()), start + side.width());
    let moved = |column: usize| column + usize::from(column >= added);
    tests.remove(at);
    let residual =
        (!tests.is_empty()).then(|| Expr::and(tests.iter().map(|it| it.map_columns(moved))));
    let key = |left, right| vec![JoinKey { left, right, null_safe: false }];
    let joined = match is_left {
        true => keyed.join(*kind, Plan::clone(right), key(width, shared - width), residual),
        false => Plan::clone(left).join(*kind, keyed, key(shared, right.width()), residual),
    };
    Some(joined.select((0..join.width()).map(moved)))
}

/// One column and some others, if `test` says that it equals any of those.
fn as_choice(test: &Expr) -> Option<(usize, Vec<usize>)> {
    match test {
        Expr::Any(Comparison::Eq, value, array) if let Expr::Array(items) = &**array => {
            value.as_column().zip(items.iter().map(Expr::as_column).collect())
        }
        Expr::Or(branches) => branches.first()?.columns().into_iter().find_map(|shared| {
            let other = |branch: &Expr| {
                let Expr::Compare(Comparison::Eq, a, b) = branch else { return None };
                let (a, b) = (a.as_column()?, b.as_column()?);
                (a == shared).then_some(b).or((b == shared).then_some(a))
            };
            Some((shared, branches.iter().map(other).collect::<Option<_>>()?))
        }),
        _ => None,
    }
}

/// `unnest(ARRAY[a, b])`, as a branch for each column.
fn as_union(input: &Plan, function: &TableFunction, catalog: &Catalog) -> Option<Plan> {
    let (TableFunctionKind::Unnest, [Expr::Array(items)]) = (function.kind, &function.args[..])
    else {
        return None;
    };
    let branch = |(item, number): (&Expr, i64)| {
        is_scalar(input, item.as_column()?, catalog).then_some(())?;
        let added =
            [item.clone()].into_iter().chain(function.ordinality.then(|| Expr::literal(number)));
        Some(input.clone().project(columns(0..input.width()).into_iter().chain(added).collect()))
    };
    may_repeat(input, items.len()).then_some(())?;
    items.iter().zip(1..).map(branch).collect::<Option<_>>().map(Plan::Union)
}

/// Whether `column` of `plan` is known to be neither an array nor a row. `ARRAY[...]` or `unnest` would take those apart.
fn is_scalar(plan: &Plan, column: usize, catalog: &Catalog) -> bool {
    comes_from(plan, column, catalog, |it| {
        !matches!(it.ty, Type::Array(_) | Type::Record(_) | Type::Unknown)
    })
}

/// Whether `plan` may be written out in so many branches.
fn may_repeat(plan: &Plan, branches: usize) -> bool {
    (2..=MAX_JOINED_BRANCHES).contains(&branches)
        && plan.operators().count() <= MAX_REPEATED_OPERATORS
        && !plan.operators().flat_map(Plan::exprs).any(Expr::is_volatile)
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

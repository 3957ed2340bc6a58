//! Uses the fact that no read asks for a key with a NULL in it.
//!
//! So the rows that an outer join pads are of no use to a key from its padded side. Without them a
//! left join is an inner one, which either side can lead, and a full join is one of its halves.

use weir_expr::Expr;
use weir_plan::{JoinKey, JoinKind, Plan};

use super::trace::source;

/// Simplifies `plan`, which may then lack any of its rows that have NULL in one of `columns`.
pub(super) fn require(plan: &mut Plan, columns: &[usize]) {
    resolve_full_join(plan, columns);
    match plan {
        Plan::Union(inputs) => {
            let is_useful = |input: &Plan| !columns.iter().any(|&column| is_null(input, column));
            if inputs.iter().any(is_useful) {
                inputs.retain(is_useful);
            }
            inputs.iter_mut().for_each(|input| require(input, columns));
            if inputs.len() == 1 {
                *plan = inputs.remove(0);
            }
        }
        Plan::Join { kind, left, right, on, .. } => {
            let width = left.width();
            let mut of_left: Vec<_> = columns.iter().copied().filter(|&c| c < width).collect();
            let mut of_right: Vec<_> =
                columns.iter().filter_map(|c| c.checked_sub(width)).collect();
            if !of_right.is_empty() {
                *kind = JoinKind::Inner;
            }
            for key in on.iter().filter(|key| !key.null_safe) {
                of_left
                    .extend(matches!(kind, JoinKind::Inner | JoinKind::Semi).then_some(key.left));
                of_right.push(key.right);
            }
            require(left, &of_left);
            require(right, &of_right);
        }
        _ => {
            let sources: Vec<_> = columns.iter().filter_map(|&c| source(plan, c)).collect();
            plan.children_mut().into_iter().for_each(|input| require(input, &sources));
        }
    }
}

/// A full join's `USING` column is `coalesce(left, right)` over the union of its two halves. In
/// each half that is just one of the two, which can be traced.
fn resolve_full_join(plan: &mut Plan, columns: &[usize]) {
    let Plan::Project { input, exprs } = plan else { return };
    let Plan::Union(halves) = &**input else { return };
    let resolved = |half: &Plan| {
        let mut exprs = exprs.clone();
        for &column in columns {
            if let Expr::Coalesce(operands) = &exprs[column] {
                let &[Expr::Column(first), Expr::Column(second)] = &operands[..] else {
                    return None;
                };
                exprs[column] = Expr::Column(match is_null(half, first) {
                    true => second,
                    false => is_padded_with(half, second, first).then_some(first)?,
                });
            }
        }
        Some(half.clone().project(exprs))
    };
    if halves.len() == 2
        && columns.iter().any(|&column| matches!(exprs[column], Expr::Coalesce(_)))
        && let Some(halves) = halves.iter().map(resolved).collect()
    {
        *plan = Plan::Union(halves);
    }
}

/// Whether `column` is sure to be NULL in every row.
fn is_null(plan: &Plan, column: usize) -> bool {
    match plan {
        Plan::Project { exprs, .. } if exprs[column] == Expr::NULL => true,
        Plan::Union(inputs) => inputs.iter().all(|input| is_null(input, column)),
        _ => source(plan, column).is_some_and(|column| is_null(plan.children()[0], column)),
    }
}

/// Whether `column` is sure to be NULL wherever `other` is.
fn is_padded_with(plan: &Plan, column: usize, other: usize) -> bool {
    match plan {
        Plan::Union(inputs) => inputs.iter().all(|input| is_padded_with(input, column, other)),
        Plan::Join { left, on, .. } => column
            .checked_sub(left.width())
            .is_some_and(|right| on.contains(&JoinKey { left: other, right, null_safe: false })),
        _ => source(plan, column)
            .zip(source(plan, other))
            .is_some_and(|(column, other)| is_padded_with(plan.children()[0], column, other)),
    }
}

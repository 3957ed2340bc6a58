//! What aggregates make of the NULLs with which an outer join pads a row that has no partner.

use itertools::Itertools;
use weir_expr::{Aggregate, AggregateFunction, Expr};
use weir_plan::{Group, JoinKind, Plan};
use weir_types::{Row, Value, fuel};

use super::columns;
use crate::limits::MAX_PADDING_FUEL;
use crate::planner::facts::has_params;

/// `plan` without the outer joins that give none of the columns `read`, and so at most repeat rows.
/// `may_go` is asked of each, with its right side and the columns on which that is joined.
pub(in crate::planner) fn without_padding(
    plan: &Plan,
    read: &[usize],
    may_go: &dyn Fn(&Plan, &[usize]) -> bool,
) -> Plan {
    let also = |exprs: Vec<&Expr>| {
        read.iter().copied().chain(exprs.into_iter().flat_map(Expr::columns)).collect_vec()
    };
    match plan {
        Plan::Project { input, exprs } => {
            let exprs = exprs
                .iter()
                .enumerate()
                .map(|(c, expr)| if read.contains(&c) { expr.clone() } else { Expr::NULL });
            let exprs = exprs.collect_vec();
            without_padding(input, &exprs.iter().flat_map(Expr::columns).collect_vec(), may_go)
                .project(exprs)
        }
        Plan::Filter { input, predicate } => {
            without_padding(input, &also(vec![predicate]), may_go).filter(predicate.clone())
        }
        Plan::Join { kind: JoinKind::Left, left, right, on, .. }
            if read.iter().all(|&c| c < left.width())
                && may_go(right, &on.iter().map(|key| key.right).collect_vec()) =>
        {
            let exprs = [columns(0..left.width()), vec![Expr::NULL; right.width()]].concat();
            without_padding(left, read, may_go).project(exprs)
        }
        Plan::Join { kind, left, right, on, residual } => {
            let mut read = also(residual.iter().collect());
            read.retain(|&column| column < left.width());
            read.extend(on.iter().map(|key| key.left));
            without_padding(left, &read, may_go).join(
                *kind,
                Plan::clone(right),
                on.clone(),
                residual.clone(),
            )
        }
        _ if let Some(view) = plan.as_barrier() => {
            without_padding(view, read, may_go).behind_barrier()
        }
        _ => plan.clone(),
    }
}

/// `value`, or for an unmatched left row, what `aggregate` would have made of one row of NULLs. The `marker` is
/// NULL in just those rows.
pub(super) fn or_over_padding(
    value: Expr,
    aggregate: &Aggregate,
    width: usize,
    marker: Option<Expr>,
) -> Option<Expr> {
    Some(match (over_nulls(aggregate, width)?, &aggregate.function) {
        (Value::Null, _) => value,
        (count, AggregateFunction::Count) => Expr::Coalesce(vec![value, Expr::Literal(count)]),
        (other, _) => Expr::when(marker?.is_null(), Expr::Literal(other), value),
    })
}

/// What `aggregate` makes of one row of `width` NULLs, unless that depends on the time or a parameter,
/// or is costly.
pub(super) fn over_nulls(aggregate: &Aggregate, width: usize) -> Option<Value> {
    let mut aggregates = [aggregate.clone()];
    for expr in aggregates[0].exprs_mut() {
        expr.visit_mut(&mut |node| {
            if matches!(node, Expr::Compare(..)) && node.propagates_null(&|_| true) {
                *node = Expr::NULL;
            }
        });
        (!has_params(expr)).then_some(())?;
    }
    let mut group = Group::new(Row::default(), &aggregates);
    // A reader may have written the aggregate, and planning can be neither cancelled nor refused memory.
    let values = fuel::attempt(MAX_PADDING_FUEL, || {
        group.update(&[], &aggregates, &vec![Value::Null; width], 1)?;
        group.finish(&aggregates)
    });
    Some(values?.ok()?[0].clone())
}

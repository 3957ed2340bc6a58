//! Small combinations of operators that the binder and the optimizer both build.

use std::ops::Range;

use weir_expr::Expr;
use weir_plan::{JoinKey, JoinKind, Plan, Top};

use crate::limits::{SMALL_EXPR_NODES, size};

pub(crate) fn columns(range: Range<usize>) -> Vec<Expr> {
    range.map(Expr::Column).collect()
}

/// `plan` with columns appended as needed, and the column that holds each of `exprs`.
pub(crate) fn extend(plan: Plan, exprs: impl IntoIterator<Item = Expr>) -> (Plan, Vec<usize>) {
    let width = plan.width();
    let mut computed = Vec::new();
    let place = |expr: Expr| {
        expr.as_column().unwrap_or_else(|| {
            computed.push(expr);
            width + computed.len() - 1
        })
    };
    let places = exprs.into_iter().map(place).collect();
    if computed.is_empty() {
        return (plan, places);
    }
    (plan.project(columns(0..width).into_iter().chain(computed).collect()), places)
}

/// The first `width` columns of `plan`.
pub(crate) fn truncate(plan: Plan, width: usize) -> Plan {
    if plan.width() == width { plan } else { plan.select(0..width) }
}

/// The rows of `plan` that pass all of `predicates`.
pub(crate) fn filter(plan: Plan, predicates: impl IntoIterator<Item = Expr>) -> Plan {
    match conjunction(predicates) {
        Some(predicate) => plan.filter(predicate),
        None => plan,
    }
}

/// The conjunction of `predicates`, unless it is plainly true.
pub(crate) fn conjunction(predicates: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    Some(Expr::and(predicates)).filter(|all| *all != Expr::TRUE)
}

pub(crate) fn product(left: Plan, right: Plan) -> Plan {
    if left == Plan::unit() { right } else { left.join(JoinKind::Inner, right, Vec::new(), None) }
}

/// One of each different row.
pub(crate) fn distinct(plan: Plan) -> Plan {
    match plan.width() {
        // Grouping by nothing would make a row out of none.
        0 => plan.top_k(Top { limit: Some(Expr::literal(1)), ..Top::default() }),
        width => plan.aggregate((0..width).collect(), Vec::new()),
    }
}

/// Keys that match rows whose first `count` columns are not distinct.
pub(crate) fn same_prefix(count: usize) -> Vec<JoinKey> {
    (0..count).map(|column| JoinKey { left: column, right: column, null_safe: true }).collect()
}

/// Whether computing `expr` twice costs nothing.
pub(crate) fn is_trivial(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(_) | Expr::Literal(_) | Expr::Param(_) | Expr::Now)
}

/// `expr` over the input of a projection, unless that would repeat a volatile expression or, layer
/// upon layer, grow without bound.
pub(crate) fn compose(expr: &Expr, projection: &[Expr]) -> Option<Expr> {
    let (mut added, mut volatile) = (0, false);
    expr.visit(&mut |node| {
        if let Some(source) = node.as_column().map(|column| &projection[column])
            && !is_trivial(source)
            && added <= SMALL_EXPR_NODES
        {
            added += size(source);
            volatile |= source.is_volatile();
        }
    });
    let small = added == 0 || added + size(expr) <= SMALL_EXPR_NODES;
    (small && !volatile).then(|| expr.substitute(projection))
}

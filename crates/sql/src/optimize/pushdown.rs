//! Moves each predicate as close to the tables as it can go.
//!
//! Every operator keeps its columns and their order, so nothing above it needs to change.

use weir_expr::{Comparison, Expr};
use weir_plan::{Numbering, Plan, Top};
use weir_types::{HashSet, Value};

use super::join;
use crate::algebra::{compose, filter};
use crate::limits::{SMALL_EXPR_NODES, size};

/// How many predicates are copied into each branch of a union.
const MAX_COPIED_PREDICATES: usize = 16;

/// Which predicates may move beneath an operator that drops rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Movable {
    /// All of them, since the plan's author may see every row of its leaves.
    All,
    /// Only those that cannot fail, since the operator may be what keeps a row out of a view.
    Leakproof,
}

/// The rows of `plan` that pass all of `predicates`.
pub(super) fn push(plan: Plan, predicates: Vec<Expr>, movable: Movable) -> Plan {
    let Some(predicates) = normalize(predicates) else {
        return Plan::Constant { rows: Vec::new(), width: plan.width() };
    };
    let drops_rows = matches!(
        plan,
        Plan::Filter { .. } | Plan::Join { .. } | Plan::TopK { .. } | Plan::FlatMap { .. }
    );
    // This is asked at every operator, since a projection can turn a column into a cast that fails.
    let is_barrier = drops_rows && movable == Movable::Leakproof;
    // A volatile predicate must see each row once, where it was written.
    let (mut staying, mut predicates) = split(predicates, Expr::is_volatile);
    if is_barrier {
        staying.extend(Expr::keep_leakproof(&mut predicates));
    }
    let push = |input, predicates| push(input, predicates, movable);
    let (plan, above) = match plan {
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::Constant { .. }
        | Plan::WorkingTable { .. }
        | Plan::WithSubplans { .. } => (plan, predicates),
        Plan::Filter { input, predicate } => {
            (push(*input, [predicate].into_iter().chain(predicates).collect()), Vec::new())
        }
        Plan::Project { input, exprs } => {
            let (mut below, mut above) = (Vec::new(), Vec::new());
            for predicate in predicates {
                match compose(&predicate, &exprs) {
                    Some(composed) => below.push(composed),
                    None => above.push(predicate),
                }
            }
            (push(*input, below).project(exprs), above)
        }
        Plan::Join { .. } => (join::push(plan, predicates, movable), Vec::new()),
        Plan::Aggregate { input, group, aggregates } => {
            let (below, above) =
                split(predicates, |p| !group.is_empty() && keeps_whole(p, |c| c < group.len()));
            let below = below.iter().map(|predicate| predicate.map_columns(|c| group[c])).collect();
            (push(*input, below).aggregate(group, aggregates), above)
        }
        Plan::TopK { input, mut top } => {
            let (below, mut above) =
                split(predicates, |p| keeps_whole(p, |c| top.partition.contains(&c)));
            above.retain(|predicate| !limit_by_number(&mut top, input.width(), predicate));
            (push(*input, below).top_k(top), above)
        }
        Plan::Window { input, over } => {
            let (below, above) =
                split(predicates, |p| keeps_whole(p, |c| over.partition.contains(&c)));
            (push(*input, below).window(over), above)
        }
        Plan::Recursive { seed, step, recursion } => {
            let (below, above) =
                split(predicates, |p| keeps_whole(p, |c| recursion.partition.contains(&c)));
            (push(*seed, below).recursive(push(*step, Vec::new()), recursion), above)
        }
        // A barrier of the binder's, as for `MATERIALIZED`. Later passes move only what cannot
        // fail, so it is needed no further.
        Plan::Union(mut inputs) if inputs.len() == 1 && movable == Movable::All => {
            let input = push(inputs.remove(0), Vec::new());
            (self::push(input, predicates, Movable::Leakproof), Vec::new())
        }
        Plan::Union(inputs) => {
            let (mut below, mut above) = split(predicates, |p| size(p) <= SMALL_EXPR_NODES);
            above.extend(below.drain(below.len().min(MAX_COPIED_PREDICATES)..));
            (union(inputs.into_iter().map(|input| push(input, below.clone()))), above)
        }
        Plan::FlatMap { input, function } => {
            let width = input.width();
            let (below, above) = split(predicates, |p| reads_only(p, |c| c < width));
            (Plan::FlatMap { input: Box::new(push(*input, below)), function }, above)
        }
    };
    filter(plan, above.into_iter().chain(staying))
}

/// Folded conjuncts without repeats, or `None` if no row can pass.
fn normalize(predicates: Vec<Expr>) -> Option<Vec<Expr>> {
    let mut seen = HashSet::default();
    let mut conjuncts = Vec::new();
    for mut predicate in predicates {
        predicate.fold();
        for conjunct in predicate.into_conjuncts() {
            if conjunct.as_literal().is_some() {
                return None;
            }
            if conjunct.is_volatile() || seen.insert(conjunct.clone()) {
                conjuncts.push(conjunct);
            }
        }
    }
    Some(conjuncts)
}

pub(super) fn split(exprs: Vec<Expr>, test: impl Fn(&Expr) -> bool) -> (Vec<Expr>, Vec<Expr>) {
    exprs.into_iter().partition(test)
}

pub(super) fn reads_only(expr: &Expr, allowed: impl Fn(usize) -> bool) -> bool {
    !expr.contains(&|node| node.as_column().is_some_and(|column| !allowed(column)))
}

/// Whether `test` passes or drops together all rows that have equal keys. Only such a test leaves
/// the rest of the groups or partitions as they were.
fn keeps_whole(test: &Expr, is_key: impl Fn(usize) -> bool) -> bool {
    reads_only(test, is_key) && !test.tells_equals_apart()
}

/// The union of `inputs`, with the unions among those flattened. Barriers stay as they are.
fn union(inputs: impl ExactSizeIterator<Item = Plan>) -> Plan {
    let is_barrier = inputs.len() == 1;
    let branches = |input| match input {
        Plan::Union(branches) if branches.len() > 1 && !is_barrier => branches,
        input => vec![input],
    };
    Plan::Union(inputs.flat_map(branches).collect())
}

/// Turns a bound on the column that `top` numbers into its limit. Returns whether the limit then
/// says all that the predicate did.
fn limit_by_number(top: &mut Top, number: usize, predicate: &Expr) -> bool {
    let Expr::Compare(comparison, a, b) = predicate else { return false };
    let (comparison, bound) = match (&**a, &**b) {
        (&Expr::Column(c), &Expr::Literal(Value::Int(n))) if c == number => (*comparison, n),
        (&Expr::Literal(Value::Int(n)), &Expr::Column(c)) if c == number => {
            (comparison.flipped(), n)
        }
        _ => return false,
    };
    let (limit, exact) = match comparison {
        Comparison::Le => (bound, true),
        Comparison::Lt => (bound.saturating_sub(1), true),
        Comparison::Eq => (bound, bound <= 1),
        _ => return false,
    };
    if top.limit.is_some() || top.offset.is_some() || top.numbering == Some(Numbering::DenseRank) {
        return false;
    }
    top.limit = Some(Expr::literal(limit.max(0)));
    top.with_ties = top.numbering == Some(Numbering::Rank);
    exact
}

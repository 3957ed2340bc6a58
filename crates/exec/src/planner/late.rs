//! Moves the sort for a limit beneath the joins that give it no key. Those keep the order, so they need then look up partners
//! only for the rows within the limit: *late materialization*.

use weir_expr::{Expr, SortKey};
use weir_plan::JoinKind;

use super::seek::whole_reads;
use crate::step::{Limit, Method, Sort, Step};

/// `step`, with its sort as early as it can be, if it is one.
pub(super) fn sorted_early(step: Step) -> Step {
    let Step::Sort(sort) = step else { return step };
    let Sort { input, limit, presorted } = *sort;
    input.map_plans(|input| {
        let sort = Sort { input, limit: limit.clone(), presorted };
        // Beneath a step that drops rows, a sort must keep all. That is tried for the rows of a key, but not of a table.
        let depths = [false, true].map(|may_drop| depth_for(&sort.input, &limit.order, may_drop));
        if depths[0] == depths[1] || presorted > 0 || whole_reads(&sort.input) > 0 {
            return lowered(sort, depths[0]);
        }
        let of_all = Limit { count: Some(Expr::NULL), ..limit.clone() };
        let eager = Box::new(lowered(Sort { limit: of_all, ..sort.clone() }, depths[1]));
        Step::Fallback { eager, lazy: Box::new(lowered(sort, depths[0])) }
    })
}

/// How many steps a sort of `step` should pass, so as to be beneath all the joins that it can. They drop no row unless they
/// `may_drop`.
fn depth_for(step: &Step, order: &[SortKey], may_drop: bool) -> usize {
    let Some(order) = order_beneath(step, order) else { return 0 };
    let below = || depth_for(step.inputs()[0], &order, may_drop);
    match step {
        Step::Join(join) if join.kind == JoinKind::Left => 1 + below(),
        Step::Join(join)
            if may_drop && matches!(&join.method, Method::Probe(by) if !by.is_empty()) =>
        {
            1 + below()
        }
        Step::Join(_) => 0,
        Step::Filter { .. } if !may_drop => 0,
        _ => Some(below()).filter(|&depth| depth > 0).map_or(0, |depth| depth + 1),
    }
}

/// The same `order` for the first input of `step`, if that has its columns and `step` keeps it.
fn order_beneath(step: &Step, order: &[SortKey]) -> Option<Vec<SortKey>> {
    let origin = |column: usize| match step {
        Step::Project { exprs, .. } => exprs[column].as_column(),
        Step::Filter { .. } => Some(column),
        Step::Join(join) if !matches!(join.method, Method::Merge(..)) => {
            (column < join.left.width()).then_some(column)
        }
        _ => None,
    };
    let carried = order.iter().map(|key| Some(SortKey { column: origin(key.column)?, ..*key }));
    carried.collect::<Option<Vec<_>>>().filter(|order| !order.is_empty())
}

/// `sort`, beneath so many steps of its input.
fn lowered(sort: Sort, depth: usize) -> Step {
    if depth == 0 {
        return Step::Sort(Box::new(sort));
    }
    let Sort { input: mut above, limit, presorted } = sort;
    let order = order_beneath(&above, &limit.order).expect("it can pass so many");
    let below = match &mut above {
        Step::Project { input, .. } | Step::Filter { input, .. } => &mut **input,
        Step::Join(join) => &mut join.left,
        _ => unreachable!("a sort passes no other step"),
    };
    let input = std::mem::replace(below, Step::Values(Vec::new()));
    *below = lowered(Sort { input, limit: Limit { order, ..limit }, presorted }, depth - 1);
    above
}

//! The sequence that rows keep when a statement asks for no order.
//!
//! The binder asks for none if the rows of an array, a series, `VALUES` or `UNION ALL` reach the top through filters,
//! projections and limits alone, since a sort would hold them all. So no rewrite of those operators may shuffle their rows.

use weir_plan::Plan;

/// Whether `plan` passes on the rows of its inputs in sequence.
pub(super) fn keeps_sequence(plan: &Plan) -> bool {
    match plan {
        Plan::Filter { .. } | Plan::Project { .. } | Plan::Union(_) | Plan::FlatMap { .. } => true,
        Plan::TopK { top, .. } => top.order.is_empty() && top.partition.is_empty(),
        _ => false,
    }
}

/// Whether `plan` has a filter of rows that have a sequence, and that reach its top in it. Such a filter must stay one,
/// and not become a join to its list or a union of its branches.
pub(super) fn filters_sequence(plan: &Plan) -> bool {
    let mut unvisited = vec![(plan, false)];
    while let Some((plan, is_filtered)) = unvisited.pop() {
        let has_sequence =
            matches!(plan, Plan::Constant { .. } | Plan::Union(_) | Plan::FlatMap { .. });
        if is_filtered && has_sequence && plan.as_barrier().is_none() {
            return true;
        }
        let is_filtered = is_filtered || matches!(plan, Plan::Filter { .. });
        let inputs = plan.children().into_iter().filter(|_| keeps_sequence(plan));
        unvisited.extend(inputs.map(|input| (input, is_filtered)));
    }
    false
}

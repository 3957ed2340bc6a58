//! Leaves out of a view what the view above it does not read.
//!
//! That view then reads materializations that have only what it needs. So its plan, its rankings and what is cached for
//! it all stay when the view beneath is given another aggregate.

use std::collections::BTreeSet;

use weir_expr::{Aggregate, Expr};
use weir_plan::Plan;

pub(super) type Columns = BTreeSet<usize>;

/// Has the top operator of `plan` give NULL for what it would compute and is not `read`. Says which columns of each
/// of its inputs it then reads. Its ties must have been settled.
pub(super) fn narrow(plan: &mut Plan, read: &Columns) -> Vec<Columns> {
    let within =
        |columns: &Columns, width: usize| Columns::from_iter(columns.range(..width).copied());
    drop_unread_aggregates(plan, read);
    match plan {
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::Constant { .. }
        | Plan::WorkingTable { .. }
        | Plan::WithSubplans { .. } => Vec::new(),
        Plan::Window { input, over } => vec![&within(read, input.width()) | &over.columns()],
        Plan::Recursive { seed, .. } => vec![(0..seed.width()).collect(); 2],
        Plan::Filter { predicate, .. } => vec![read | &predicate.columns()],
        Plan::Project { exprs, .. } => {
            // An expression could fail on the NULL that stands for an aggregate.
            let unread = exprs.iter_mut().enumerate().filter(|(at, _)| !read.contains(at));
            let computed =
                unread.filter(|(_, it)| !matches!(it, Expr::Column(_) | Expr::Literal(_)));
            computed.for_each(|(_, expr)| *expr = Expr::NULL);
            vec![read.iter().flat_map(|&column| exprs[column].columns()).collect()]
        }
        Plan::Join { left, on, residual, .. } => {
            let (mut both, width) = (read.clone(), left.width());
            both.extend(residual.iter().flat_map(Expr::columns));
            both.extend(on.iter().flat_map(|key| [key.left, width + key.right]));
            vec![within(&both, width), both.range(width..).map(|column| column - width).collect()]
        }
        Plan::Aggregate { group, aggregates, .. } => {
            vec![
                aggregates
                    .iter()
                    .flat_map(Aggregate::columns)
                    .chain(group.iter().copied())
                    .collect(),
            ]
        }
        Plan::TopK { input, top } => {
            let mut read = within(read, input.width());
            read.extend(top.partition.iter().chain(top.order.iter().map(|key| &key.column)));
            vec![read]
        }
        Plan::Union(inputs) => vec![read.clone(); inputs.len()],
        Plan::FlatMap { input, function } => {
            let mut read = within(read, input.width());
            read.extend(function.args.iter().flat_map(Expr::columns));
            vec![read]
        }
    }
}

/// Groups with no aggregates are planned in other ways, so the first stays if none is `read`.
fn drop_unread_aggregates(plan: &mut Plan, read: &Columns) {
    let Plan::Aggregate { group, aggregates, .. } = plan else { return };
    let is_any_read = read.range(group.len()..).next().is_some();
    let is_kept = |nth: usize| read.contains(&(group.len() + nth)) || !is_any_read && nth == 0;
    if (0..aggregates.len()).all(is_kept) {
        return;
    }
    let mut outputs = Vec::from_iter((0..group.len()).map(Expr::Column));
    for (nth, aggregate) in std::mem::take(aggregates).into_iter().enumerate() {
        let place = Expr::Column(group.len() + aggregates.len());
        outputs.push(if is_kept(nth) { place } else { Expr::NULL });
        aggregates.extend(is_kept(nth).then_some(aggregate));
    }
    *plan = std::mem::replace(plan, Plan::unit()).project(outputs);
}

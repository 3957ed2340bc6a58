//! Which columns of tables a plan reads. A view depends on just those.

use std::collections::BTreeSet;

use weir_expr::Expr;
use weir_plan::Plan;
use weir_types::TableId;

/// A column of a table.
type Source = (TableId, usize);

/// The columns of tables that `plan` computes with or returns.
pub(crate) fn columns_read(plan: &Plan) -> BTreeSet<Source> {
    let mut read = BTreeSet::new();
    let returned = trace(plan, &mut read);
    read.extend(returned.into_iter().flatten());
    read
}

/// For each output column, the table's column that it merely passes on. Any other use is `read`.
fn trace(plan: &Plan, read: &mut BTreeSet<Source>) -> Vec<Option<Source>> {
    let mut inputs: Vec<_> = plan.children().into_iter().flat_map(|c| trace(c, read)).collect();
    let passed = |expr: &Expr| if let Expr::Column(column) = expr { inputs[*column] } else { None };
    let computed = plan
        .exprs()
        .into_iter()
        .filter(|expr| !matches!((plan, expr), (Plan::Project { .. }, Expr::Column(_))));
    let mut used: Vec<usize> = computed.flat_map(Expr::columns).collect();
    match plan {
        Plan::Join { left, on, .. } => {
            used.extend(on.iter().flat_map(|key| [key.left, left.width() + key.right]));
        }
        Plan::Aggregate { group, .. } => used.extend(group),
        Plan::TopK { top, .. } => {
            used.extend(top.order.iter().map(|key| key.column).chain(top.partition.clone()));
        }
        Plan::Window { over, .. } => used.extend(over.columns()),
        Plan::Union(_) | Plan::Recursive { .. } => used.extend(0..inputs.len()),
        _ => {}
    }
    read.extend(used.into_iter().filter_map(|column| inputs[column]));
    match plan {
        Plan::Table { id, width } => (0..*width).map(|column| Some((*id, column))).collect(),
        Plan::Project { exprs, .. } => exprs.iter().map(passed).collect(),
        Plan::Aggregate { .. } => vec![None; plan.width()],
        _ => {
            inputs.resize(plan.width(), None);
            inputs
        }
    }
}

//! Which views rest on a relation, or on one column of a table.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Catalog, ObjectId, Plan, View};
use weir_types::TableId;

/// A column of a table.
type Source = (TableId, usize);

/// The views that use `id`, directly or not. Each comes after all that it uses.
pub(super) fn views_above(catalog: &Catalog, id: ObjectId) -> Vec<Arc<View>> {
    fn visit(catalog: &Catalog, id: ObjectId, highest_first: &mut Vec<Arc<View>>) {
        for view in catalog.views().filter(|view| view.uses.contains(&id)) {
            if highest_first.iter().all(|seen| seen.id != view.id) {
                visit(catalog, ObjectId::View(view.id), highest_first);
                highest_first.push(view.clone());
            }
        }
    }
    let mut views = Vec::new();
    visit(catalog, id, &mut views);
    views.reverse();
    views
}

/// The views that read a column, and those above them. Each comes after all that it uses.
pub(super) fn views_on_column(catalog: &Catalog, table: TableId, column: usize) -> Vec<Arc<View>> {
    let mut found = BTreeSet::new();
    let mut views = views_above(catalog, ObjectId::Table(table));
    views.retain(|view| {
        let affected = view.uses.iter().any(|used| found.contains(used))
            || columns_read(&view.query.plan).contains(&(table, column));
        affected && found.insert(ObjectId::View(view.id))
    });
    views
}

/// The columns of tables that `plan` computes with or returns.
pub(super) fn columns_read(plan: &Plan) -> BTreeSet<Source> {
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
        Plan::Union(_) => used.extend(0..inputs.len()),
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

//! Makes the copies of a top-k keep the same rows, however each is pruned.
//!
//! A top-k breaks ties by its whole row, and two copies may be left with different columns. So each is
//! sorted by all the columns that any copy could need, and by primary keys, which let an index give
//! the order. Rows that still tie differ only in what the statement never reads. To sort by that too
//! would make a view depend on columns that it does not name.

use std::collections::BTreeSet;

use weir_expr::{Expr, SortKey};
use weir_plan::{Catalog, Numbering, Plan};
use weir_types::HashSet;

use super::prune::{Ties, prune};
use super::sources::{Source, columns_read};

pub(super) fn spell_out(plan: &mut Plan, catalog: &Catalog) {
    let mut read = columns_read(&prune(plan.clone(), Ties::Open));
    for operator in plan.operators() {
        if let Plan::Table { id, .. } = *operator
            && let Some(table) = catalog.table(id)
        {
            read.extend(catalog.primary_key(table).columns.iter().map(|&column| (id, column)));
        }
    }
    extend_orders(plan, &read);
}

/// Returns, for each column of `plan`, whether it follows from the columns in `read` alone.
fn extend_orders(plan: &mut Plan, read: &BTreeSet<Source>) -> Vec<bool> {
    let width = plan.width();
    let inputs = plan.children_mut().into_iter();
    let mut usable: Vec<bool> = inputs.flat_map(|input| extend_orders(input, read)).collect();
    match plan {
        Plan::Table { id, .. } => return (0..width).map(|c| read.contains(&(*id, c))).collect(),
        Plan::Project { exprs, .. } => {
            let is_usable = |expr: &Expr| expr.columns().into_iter().all(|column| usable[column]);
            return exprs.iter().map(is_usable).collect();
        }
        Plan::Union(_) => {
            let in_all_branches = |column| usable.iter().skip(column).step_by(width).all(|&is| is);
            return (0..width).map(in_all_branches).collect();
        }
        // An aggregate takes only columns that the statement names.
        Plan::Aggregate { .. } => usable.clear(),
        Plan::TopK { top, .. }
            if !top.with_ties && matches!(top.numbering, None | Some(Numbering::RowNumber)) =>
        {
            let decided: HashSet<usize> =
                top.order.iter().map(|key| key.column).chain(top.partition.clone()).collect();
            let rest = (0..usable.len()).filter(|c| usable[*c] && !decided.contains(c));
            top.order.extend(rest.map(SortKey::ascending));
        }
        _ => {}
    }
    usable.resize(width, true);
    usable
}

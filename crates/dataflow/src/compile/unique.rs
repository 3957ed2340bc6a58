//! Which columns tell a plan's rows apart.
//!
//! Of a table's constraints only the primary key is trusted: any other can be dropped under a view.

use weir_expr::Expr;
use weir_plan::{Catalog, JoinKey, JoinKind, Plan};
use weir_types::Value;

/// Whether no two rows of `plan` can agree on all of `columns`. A "no" may be too cautious.
pub(super) fn is_unique(plan: &Plan, columns: &[usize], catalog: &Catalog) -> bool {
    let covers = |needed: &[usize]| needed.iter().all(|column| columns.contains(column));
    match plan {
        Plan::Table { id, .. } => {
            catalog.table(*id).is_some_and(|table| covers(&catalog.primary_key(table).columns))
        }
        Plan::Constant { rows, .. } => rows.len() <= 1,
        Plan::Filter { input, .. } => is_unique(input, columns, catalog),
        Plan::Project { input, exprs } => {
            let sources: Vec<_> = columns.iter().filter_map(|&c| exprs[c].as_column()).collect();
            is_unique(input, &sources, catalog)
        }
        Plan::Aggregate { input, group, .. } => {
            let sources: Vec<_> = columns.iter().filter_map(|&c| group.get(c).copied()).collect();
            (0..group.len()).all(|column| columns.contains(&column))
                || is_unique(input, &sources, catalog)
        }
        Plan::TopK { input, top } => {
            let keeps_one = top.limit == Some(Expr::Literal(Value::Int(1))) && !top.with_ties;
            keeps_one && covers(&top.partition)
                || is_unique(input, &split(columns, input).0, catalog)
        }
        Plan::Join { kind: JoinKind::Semi | JoinKind::Anti, left, .. } => {
            is_unique(left, columns, catalog)
        }
        Plan::Join { kind, left, right, on, .. } => {
            let (of_left, of_right) = split(columns, left);
            // Once one side's row is known, so are the columns that the other is joined on.
            let joined = |known: &[usize], side: fn(&JoinKey) -> usize| -> Vec<usize> {
                known.iter().copied().chain(on.iter().map(side)).collect()
            };
            if *kind == JoinKind::Inner && is_unique(right, &of_right, catalog) {
                return is_unique(left, &joined(&of_left, |key| key.left), catalog);
            }
            is_unique(right, &joined(&of_right, |key| key.right), catalog)
                && is_unique(left, &of_left, catalog)
        }
        Plan::View { .. } | Plan::Union(_) | Plan::FlatMap { .. } => false,
    }
}

/// The columns that belong to `first`, and the rest, counted from where `first` ends.
fn split(columns: &[usize], first: &Plan) -> (Vec<usize>, Vec<usize>) {
    let width = first.width();
    let (own, rest): (Vec<_>, Vec<_>) = columns.iter().partition(|&&column| column < width);
    (own, rest.into_iter().map(|column| column - width).collect())
}

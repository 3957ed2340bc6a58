//! What the groups above a join can see of one of its parts.
//!
//! A view may count the votes of accounts `WHERE reputation < 100`. The join has the reputation, so each change to that
//! would change a row for each of the account's votes. But the groups see only the outcome of the test, which seldom changes.

use weir_expr::{Aggregate, Expr};
use weir_plan::{Catalog, StoredJoin};
use weir_types::TableId;

/// Expressions over the columns of part `nth` of the `join` that is `table`. While they keep their values, so does each
/// row's share in all that is derived from the join. There are none if that takes all the columns as they are.
pub(super) fn visible(
    join: &StoredJoin,
    nth: usize,
    table: TableId,
    catalog: &Catalog,
) -> Option<Vec<Expr>> {
    let (ours, mut found) = (join.start_of(nth)..join.start_of(nth + 1), Vec::new());
    let keys = join.parts.iter().flat_map(|part| &part.key).copied().map(Expr::Column);
    let mut unvisited = Vec::from_iter(keys.chain(join.computed.iter().cloned()));
    for &above in catalog.derived_from(table) {
        let groups = catalog.table(above)?.derivation.as_deref()?.as_groups()?;
        let arguments = groups.aggregates.iter().flat_map(Aggregate::exprs);
        unvisited.extend(groups.filter.iter().chain(&groups.key).chain(arguments).cloned());
        unvisited.extend(groups.window.iter().map(|window| Expr::Column(window.column)));
    }
    while let Some(mut expr) = unvisited.pop() {
        let columns = expr.columns();
        match columns.iter().filter(|column| ours.contains(column)).count() {
            0 => {}
            count if count < columns.len() => {
                unvisited.extend(expr.children_mut().map(|it| it.clone()))
            }
            _ => {
                let expr = expr.map_columns(|column| column - ours.start);
                found.extend((!found.contains(&expr)).then_some(expr));
            }
        }
    }
    (0..ours.len()).any(|column| !found.contains(&Expr::Column(column))).then_some(found)
}

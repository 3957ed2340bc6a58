//! Which column of which relation each column of a result shows. Drivers look that up to learn whether it can be NULL.
//!
//! A column that an outer join may pad is given no source, so whoever asks takes it to be nullable.

use weir_plan::{Catalog, Delete, Insert, JoinKind, OutputColumn, Plan, SourceColumn, Update};
use weir_types::TableId;

use crate::Statement;

/// Leaves `column` with what a client is told of it. A prepared statement then outlives a change of its collation.
fn describe(column: &mut OutputColumn, source: Option<SourceColumn>) {
    (column.source, column.is_ascii, column.foreign) = (source.unwrap_or_default(), false, None);
}

/// Gives the columns that `statement` returns their sources.
pub(super) fn trace(statement: &mut Statement, catalog: &Catalog) {
    // The list of an `UPDATE` is over the old row and then the new one.
    let rows_before = usize::from(matches!(statement, Statement::Update(_)));
    match statement {
        Statement::Chain { steps, main, .. } => trace(&mut steps[*main], catalog),
        Statement::Query { query, .. } => {
            for (place, column) in query.columns.iter_mut().enumerate() {
                describe(column, of_plan(&query.plan, place, catalog));
            }
        }
        Statement::Insert(Insert { table, returning: Some(list), .. })
        | Statement::Update(Update { table, returning: Some(list), .. })
        | Statement::Delete(Delete { table, returning: Some(list), .. }) => {
            let first = rows_before * catalog.table(*table).map_or(0, |it| it.columns.len());
            for (expr, column) in list.exprs.iter().zip(&mut list.columns) {
                let place = shown(expr).and_then(|it| it.checked_sub(first));
                describe(column, place.and_then(|it| of_table(*table, it, catalog)));
            }
        }
        _ => {}
    }
}

/// The column that `expr` is, or whose labels it is.
fn shown(expr: &weir_expr::Expr) -> Option<usize> {
    match expr {
        weir_expr::Expr::Cast(cast, operand) if cast.from.oid() == cast.to.oid() => {
            operand.as_column()
        }
        _ => expr.as_column(),
    }
}

fn of_table(id: TableId, column: usize, catalog: &Catalog) -> Option<SourceColumn> {
    let table = catalog.table(id).filter(|it| column < it.columns.len())?;
    Some(SourceColumn { relation: table.oid(), number: table.attnum(column) as i16 })
}

fn of_plan(plan: &Plan, column: usize, catalog: &Catalog) -> Option<SourceColumn> {
    let (input, column) = match plan {
        Plan::Table { id, .. } => return of_table(*id, column, catalog),
        Plan::View { id, .. } => {
            return Some(SourceColumn { relation: id.0, number: column as i16 + 1 });
        }
        Plan::Project { input, exprs } => (input, shown(&exprs[column])?),
        Plan::Aggregate { input, group, .. } => (input, *group.get(column)?),
        Plan::Join { kind: JoinKind::Inner, left, right, .. }
            if let Some(own) = column.checked_sub(left.width()) =>
        {
            (right, own)
        }
        Plan::Filter { input, .. }
        | Plan::Join { left: input, .. }
        | Plan::TopK { input, .. }
        | Plan::FlatMap { input, .. }
        | Plan::Window { input, .. }
        | Plan::WithSubplans { input, .. }
            if column < input.width() =>
        {
            (input, column)
        }
        _ => return None,
    };
    of_plan(input, column, catalog)
}

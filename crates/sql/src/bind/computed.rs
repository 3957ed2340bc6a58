//! Values that are computed from one row of a table: generated columns, the expressions of indexes,
//! and the conversions of `ALTER COLUMN ... TYPE`.

use pg_query::Node;
use weir_expr::{Expr, Typed};
use weir_plan::{Catalog, Column, Definition, Generated, Table};
use weir_types::datetime::Zone;
use weir_types::{Result, Type};

use super::definition::expression;
use super::{Binder, Headings, Text};
use crate::ast::bail;

/// The expression of the generated `column` of `table`.
pub(crate) fn generated(
    text: Text,
    (table, column): (&Table, &Column),
    catalog: &Catalog,
) -> Result<Generated> {
    let (mut expr, definition) = Binder::for_text(text, catalog).define(text, |binder, node| {
        let value = binder.row_value(node, table, "column generation expressions")?;
        binder.assign(value, column)
    })?;
    let mut read = expr.columns().into_iter().map(|number| &table.columns[number]);
    if let Some(Column { name, .. }) = read.find(|it| it.generated.is_some()) {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"{name}\" in column generation expression"
        );
    }
    if !is_immutable(&expr, &definition) {
        bail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    // Its values must be the upstream's, which has them from a C library.
    if table.followed.is_some() {
        expr.use_host_math();
    }
    Ok(Generated { expr, definition })
}

/// An expression in an index of `table`, and its type.
pub(crate) fn indexed(text: Text, table: &Table, catalog: &Catalog) -> Result<(Generated, Type)> {
    let ((expr, ty), definition) =
        Binder::for_text(text, catalog).define(text, |binder, node| {
            let value = binder.row_value(node, table, "index expressions")?;
            binder.resolver.settle(value)
        })?;
    if !is_immutable(&expr, &definition) {
        bail!(INVALID_OBJECT_DEFINITION, "functions in index expression must be marked IMMUTABLE");
    }
    Ok((Generated { expr, definition }, ty))
}

/// What an index on `expr` is named after.
pub(crate) fn indexed_name(expr: &Node) -> String {
    match Headings::default().of(expr) {
        "?column?" => "expr".to_owned(),
        name => name.to_owned(),
    }
}

/// The value that `USING` gives to `column`, from a row of `table`.
pub(crate) fn conversion(
    text: Text,
    (table, column): (&Table, &Column),
    catalog: &Catalog,
) -> Result<Expr> {
    let bound = Binder::for_text(text, catalog).define(text, |binder, node| {
        let value = binder.row_value(node, table, "transform expressions")?;
        binder.assign(value, column)
    });
    Ok(bound?.0)
}

/// `value`, as a session in `zone` would store it in `column`.
pub(crate) fn assigned(
    value: Typed,
    column: &Column,
    zone: &Zone,
    catalog: &Catalog,
) -> Result<Expr> {
    let mut binder = Binder::new(catalog, None);
    binder.resolver.zone = zone.clone();
    binder.assign(value, column)
}

pub(super) fn is_immutable(expr: &Expr, definition: &Definition) -> bool {
    !(expr.uses_now() || expr.is_volatile() || definition.uses_zone)
}

impl Binder<'_> {
    /// A value of one row of `table`. Errors call it one of `kind`.
    fn row_value(&mut self, node: &Node, table: &Table, kind: &str) -> Result<Typed> {
        let (node, scope) = (expression(node)?, self.scope_of_row(table));
        let value = self.within(scope, |binder| binder.expr(node))?;
        self.require_simple(&value.0, kind)?;
        Ok(value)
    }
}

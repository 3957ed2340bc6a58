//! Reads the expressions of indexes from the hidden columns that hold them.
//!
//! A test of `lower(email)` is then a test of a column, and finds its index as any other does.

use weir_expr::Expr;
use weir_plan::{Catalog, JoinKind, Plan};

use super::block::Block;

impl Block<'_> {
    /// `expr`, with each part that a table's hidden column holds replaced by that. It is a condition on which the
    /// source `owner` is joined, if there is one.
    pub fn with_held(&self, mut expr: Expr, owner: Option<usize>, catalog: &Catalog) -> Expr {
        let mut held = Vec::new();
        for (nth, source) in self.sources.iter().enumerate() {
            let Plan::Table { id, width } = *source.plan else { continue };
            let Some(table) = catalog.table(id) else { continue };
            for (column, value) in table.generated_columns() {
                // An outer join pads the column with NULL, which the expression need not be.
                let is_padded = source.kind != JoinKind::Inner && owner != Some(nth);
                if table.columns[column].hidden
                    && column < width
                    && (!is_padded || value.propagates_null(&|_| true))
                {
                    let start = source.columns.start;
                    held.push((value.map_columns(|it| start + it), start + column));
                }
            }
        }
        // A constant belongs to no one source.
        held.retain(|(value, _)| !value.is_constant());
        if !held.is_empty() {
            replace(&mut expr, &held);
        }
        expr
    }
}

fn replace(expr: &mut Expr, held: &[(Expr, usize)]) {
    match held.iter().find(|(value, _)| value == expr) {
        Some(&(_, column)) => *expr = Expr::Column(column),
        None => expr.children_mut().for_each(|child| replace(child, held)),
    }
}

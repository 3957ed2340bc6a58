//! Guesses how much memory a bound statement takes.
//!
//! Its text is no guide: a `*` can stand for a thousand columns, and a view for a hundred joins.

use weir_expr::Expr;
use weir_plan::{Catalog, Plan};
use weir_sql::Statement;

use crate::statement::plan_of;

const OPERATOR_BYTES: usize = 2 * size_of::<Plan>();
/// A node is in the plan, and again in what is derived from it for reading a view.
const NODE_BYTES: usize = 2 * size_of::<Expr>();
/// About what the description of a result's column takes.
pub const COLUMN_BYTES: usize = 64;
/// More operators than this are refused when views are inlined.
const MAX_OPERATORS: usize = 10_000;

/// Includes the definitions of its views, which its physical plan has written out.
pub(crate) fn of_statement(statement: &Statement, catalog: &Catalog) -> usize {
    let steps = match statement {
        Statement::Chain { steps, .. } => steps,
        Statement::Explain(subject, ..) => return of_statement(subject, catalog),
        only => std::slice::from_ref(only),
    };
    let mut bytes = COLUMN_BYTES * statement.columns().map_or(0, <[_]>::len);
    let mut unseen = Vec::from_iter(steps.iter().filter_map(plan_of));
    unseen.extend(statement.shared().iter().map(|query| &query.plan));
    for _ in 0..MAX_OPERATORS {
        let Some(plan) = unseen.pop() else { break };
        unseen.extend(plan.children());
        if let Plan::View { id, .. } = plan {
            unseen.extend(catalog.view(*id).map(|view| &view.query.plan));
        }
        bytes += OPERATOR_BYTES;
        for expr in plan.exprs() {
            expr.visit(&mut |node| {
                bytes += NODE_BYTES + node.as_literal().map_or(0, |value| value.heap_size());
            });
        }
    }
    bytes
}

//! Updates that the log can redo on a newer version of their row, in place of refusing them.
//!
//! `UPDATE t SET n = n + 1 WHERE id = 1` tells its client only that it matched. If it matches the
//! newer row too, and breaks no constraint there, then running it again would have said the same, so
//! the new result may be committed without asking. In any other case it is an ordinary conflict.

use serde::{Deserialize, Serialize};
use weir_expr::{Context, Expr};
use weir_types::{Key, Row, TableId, Value, fuel};

use crate::Table;

/// The leader is the one node that cannot be multiplied, so it evaluates only small expressions of
/// these functions, on small values.
const CHEAP_FUNCTIONS: [&str; 9] = ["+", "-", "*", "/", "%", "abs", "greatest", "least", "length"];
const MAX_NODES: usize = 64;
const MAX_VALUE_BYTES: usize = 256;
/// The row itself may hold anything, so the work of a revision is bounded too.
const REVISION_FUEL: u64 = 1 << 16;

/// All that a transaction did to one row, and all that it learned of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Redo {
    /// The row's table.
    pub table: TableId,
    /// Its primary key.
    pub key: Key,
    /// What was done to it, in order.
    pub revisions: Vec<Revision>,
}

/// What one statement did to the row. Its expressions see the row and nothing else.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    /// The condition for changing the row.
    pub filter: Expr,
    /// The new value of each column that was set, or `None` if the row did not match.
    pub assignments: Option<Vec<(usize, Expr)>>,
}

impl Revision {
    /// Whether the leader may be asked to redo it on a row of `table`.
    pub fn is_cheap(&self, table: &Table) -> bool {
        let assigned = self.assignments.iter().flatten().map(|(_, expr)| expr);
        assigned
            .chain(table.checks.iter().map(|check| &check.expr))
            .chain([&self.filter])
            .all(is_cheap)
    }
}

fn is_cheap(expr: &Expr) -> bool {
    let (mut nodes, mut is_cheap) = (0, true);
    expr.visit(&mut |node| {
        nodes += 1;
        is_cheap &= match node {
            Expr::Literal(value) => value.heap_size() <= MAX_VALUE_BYTES,
            Expr::Call(function, _) => CHEAP_FUNCTIONS.contains(&function.name()),
            Expr::Param(_) | Expr::Now | Expr::NextValue(_) => false,
            _ => true,
        };
    });
    is_cheap && nodes <= MAX_NODES
}

impl Redo {
    /// What `row` becomes, provided that each statement ends as its client was told.
    pub fn redo(&self, table: &Table, row: &[Value]) -> Option<Row> {
        fuel::attempt(REVISION_FUEL * self.revisions.len() as u64, || self.revise(table, row))?
    }

    fn revise(&self, table: &Table, row: &[Value]) -> Option<Row> {
        let (context, mut row) = (Context::default(), row.to_vec());
        for Revision { filter, assignments } in &self.revisions {
            if filter.holds(&row, &context).ok()? != assignments.is_some() {
                return None;
            }
            let Some(assignments) = assignments else { continue };
            let old = row.clone();
            for (column, expr) in assignments {
                let value = expr.eval(&old, &context).ok()?;
                if value.heap_size() > MAX_VALUE_BYTES
                    || (value.is_null() && table.columns[*column].not_null)
                {
                    return None;
                }
                row[*column] = value;
            }
            for check in &table.checks {
                check
                    .expr
                    .eval(&row, &context)
                    .ok()
                    .filter(|holds| *holds != Value::Bool(false))?;
            }
        }
        Some(row.into_iter().collect())
    }
}

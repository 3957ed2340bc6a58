//! Queries and writes, with the writes of their `WITH` clause.
//!
//! To the statements after it, what a write returns is parameters: one array for each column. So a
//! plan needs no operator for it. Their numbers follow the client's own, which are known only at the end.

use std::sync::Arc;

use pg_query::{Node, NodeEnum};
use weir_expr::Expr;
use weir_plan::{Plan, TableFunction, TableFunctionKind};
use weir_types::{Error, Result};

use super::Binder;
use super::expr::MAX_PARAMS;
use super::order::Order;
use super::query::Rows;
use crate::{Statement, ast};

impl Binder<'_> {
    pub(super) fn chain(&mut self, node: &NodeEnum, later_rows: &[Arc<str>]) -> Result<Statement> {
        self.is_outermost = true;
        let main = self.step(node, later_rows)?;
        if self.writes.is_empty() {
            return Ok(main);
        }
        self.writes.push(main);
        let mut chain = Statement::Chain(std::mem::take(&mut self.writes));
        chain.plans_mut().into_iter().for_each(|plan| renumber(plan, self.resolver.params.len()));
        Ok(chain)
    }

    fn step(&mut self, node: &NodeEnum, later_rows: &[Arc<str>]) -> Result<Statement> {
        Ok(match node {
            NodeEnum::SelectStmt(select) => {
                let rows = self.query(select)?;
                let rows = self.with_names_for_oids(rows)?;
                Statement::Query { query: self.finish(rows)?, locking: self.locking }
            }
            NodeEnum::InsertStmt(insert) => {
                let bind = |binder: &mut Self| binder.insert(insert, later_rows);
                Statement::Insert(self.with(&insert.with_clause, bind)?)
            }
            NodeEnum::UpdateStmt(update) => {
                Statement::Update(self.with(&update.with_clause, |binder| binder.update(update))?)
            }
            NodeEnum::DeleteStmt(delete) => {
                Statement::Delete(self.with(&delete.with_clause, |binder| binder.delete(delete))?)
            }
            _ => return Err(Error::unsupported("MERGE")),
        })
    }

    /// Adds a write to the statement, and gives the rows of its `RETURNING`.
    pub(super) fn write_in_with(&mut self, node: &Node) -> Result<Option<Rows>> {
        let write = self.step(ast::node(node)?, &[])?;
        let earlier: usize =
            self.writes.iter().filter_map(Statement::columns).map(<[_]>::len).sum();
        let rows = write.columns().map(|columns| {
            let args = (MAX_PARAMS + earlier..).take(columns.len()).map(Expr::Param).collect();
            let function =
                TableFunction { kind: TableFunctionKind::Unnest, args, ordinality: true };
            let plan = Plan::FlatMap { input: Box::new(Plan::unit()), function };
            let outputs = columns.iter().map(|column| (&*column.name, column.ty.clone()));
            Rows { order: Order::position(columns.len()), ..Rows::new(plan, outputs) }
        });
        self.writes.push(write);
        Ok(rows)
    }
}

/// Has the parameters for returned columns start at `first`.
fn renumber(plan: &mut Plan, first: usize) {
    for expr in plan.exprs_mut() {
        expr.visit_mut(&mut |node| {
            if let Expr::Param(number @ MAX_PARAMS..) = node {
                *number -= MAX_PARAMS - first;
            }
        });
    }
    plan.children_mut().into_iter().for_each(|input| renumber(input, first));
}

//! Queries and writes, with the writes of their `WITH` clause.
//!
//! To the statements after it, what a write returns is parameters: one array for each column. So a
//! plan needs no operator for it. Their numbers follow the client's own, which are known only at the end.

use std::collections::BTreeSet;
use std::iter::repeat_n;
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
        Ok(schedule(std::mem::take(&mut self.writes), self.resolver.params.len()))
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

/// Puts `steps`, of which the main statement is the last, in the order in which PostgreSQL runs
/// them: the writes that it reads, then itself, then the rest from last to first. The parameters for
/// what they return are numbered to match, from `first_param`.
fn schedule(mut steps: Vec<Statement>, first_param: usize) -> Statement {
    let widths = steps.iter().map(|step| step.columns().map_or(0, <[_]>::len));
    // The step that returns each parameter.
    let sources: Vec<usize> = widths.enumerate().flat_map(|(step, n)| repeat_n(step, n)).collect();
    let mut order = Vec::new();
    let mut main = 0;
    for step in (0..steps.len()).rev() {
        // A step reads only earlier ones, which must run before it.
        let (mut needed, mut waiting) = (BTreeSet::new(), vec![step]);
        while let Some(next) = waiting.pop() {
            if !order.contains(&next) && needed.insert(next) {
                visit_returned(&mut steps[next], &mut |p| waiting.push(sources[*p - MAX_PARAMS]));
            }
        }
        order.extend(needed);
        if step + 1 == steps.len() {
            main = order.len() - 1;
        }
    }
    let mut rank = vec![0; steps.len()];
    order.iter().enumerate().for_each(|(at, &step)| rank[step] = at);
    let mut params: Vec<usize> = (0..sources.len()).collect();
    params.sort_by_key(|&param| rank[sources[param]]);
    let mut numbers = vec![0; params.len()];
    params.iter().enumerate().for_each(|(at, &param)| numbers[param] = first_param + at);
    for step in &mut steps {
        visit_returned(step, &mut |param| *param = numbers[*param - MAX_PARAMS]);
    }
    let mut ranked: Vec<(usize, Statement)> = rank.into_iter().zip(steps).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    Statement::Chain { steps: ranked.into_iter().map(|(_, step)| step).collect(), main }
}

/// Visits the number of each parameter in `step` that stands for a returned column.
fn visit_returned(step: &mut Statement, visit: &mut impl FnMut(&mut usize)) {
    let mut plans = step.plans_mut();
    while let Some(plan) = plans.pop() {
        for expr in plan.exprs_mut() {
            expr.visit_mut(&mut |node| {
                if let Expr::Param(number @ MAX_PARAMS..) = node {
                    visit(number);
                }
            });
        }
        plans.extend(plan.children_mut());
    }
}

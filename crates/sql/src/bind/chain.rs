//! Queries and writes, with their *steps*: the writes of their `WITH` clause, and [shared](super::share) subqueries.
//!
//! To the steps after it, what one returns is parameters: one array for each column. So a
//! plan needs no operator for it. Their numbers follow the client's own, which are known only at the end.

mod full_reads;
mod gates;
mod last_draws;
mod lock_demand;

use std::iter::repeat_n;
use std::sync::Arc;

use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, FIRST_SUBPLAN_ARGUMENT};
use weir_plan::{Plan, TableFunction, TableFunctionKind, Top};
use weir_types::{Error, HashMap, HashSet, Result};

use super::Binder;
use super::deferred::{Deferred, Kind, Stage};
use super::expr::MAX_PARAMS;
use super::order::Order;
use super::query::{Rows, Ties};
use crate::{ChainKind, Statement, ast};

pub(super) struct Step {
    statement: Statement,
    /// The earlier steps that it names, in the order in which it reads them. They run before it, even if its
    /// optimized plan takes nothing from them: a count of deleted rows may be there only to wait for the delete.
    reads: Vec<usize>,
    /// Whether its reader's conditions must stay out of it, as for a `WITH` query or after `OFFSET 0`.
    pub is_fenced: bool,
    narrowing: Narrowing,
}

/// What a step that locks rows has [taken over](lock_demand) from its reader.
#[derive(Clone, Copy, PartialEq)]
enum Narrowing {
    None,
    /// The first limit above it.
    Limit,
    /// That, within an `EXISTS`.
    Exists,
}

impl Step {
    fn new(statement: Statement, reads: Vec<usize>) -> Step {
        Step { statement, reads, is_fenced: false, narrowing: Narrowing::None }
    }

    fn width(&self) -> usize {
        self.statement.columns().map_or(0, <[_]>::len)
    }
}

impl Binder<'_> {
    pub(super) fn chain(&mut self, node: &NodeEnum, later_rows: &[Arc<str>]) -> Result<Statement> {
        self.is_outermost = true;
        let mut main = match self.step(node, later_rows) {
            Err(error)
                if error.message.starts_with("a subquery in RETURNING")
                    && later_rows.is_empty()
                    && let Some(query) = super::returning::as_query(node) =>
            {
                (self.steps, self.steps_read) = Default::default();
                let mut chain = self.chain(&query, &[]).map_err(|other| {
                    if other.code.as_str().starts_with("42") { error } else { other }
                })?;
                if let Statement::Chain { kind, .. } = &mut chain {
                    *kind = ChainKind::Returning;
                }
                return Ok(chain);
            }
            main => main?,
        };
        if let Statement::Insert(weir_plan::Insert { returning: Some(list), .. })
        | Statement::Update(weir_plan::Update { returning: Some(list), .. })
        | Statement::Delete(weir_plan::Delete { returning: Some(list), .. }) = &mut main
        {
            for (expr, column) in list.exprs.iter_mut().zip(&mut list.columns) {
                let value = (std::mem::replace(expr, Expr::NULL), column.ty.clone());
                (*expr, column.ty) = self.as_sent(value)?;
            }
        }
        self.guard_last_draws(&mut main);
        self.with_steps(main)
    }

    /// The whole statement that `main` is the last part of.
    pub(super) fn with_steps(&mut self, mut main: Statement) -> Result<Statement> {
        if self.steps.is_empty() {
            self.attach_subplans(&mut main);
            return Ok(main);
        }
        let (mut steps, main) = self.scheduled(main)?;
        if steps.iter().any(|step| step.writes() || matches!(step, Statement::LockRows(_))) {
            return Ok(Statement::Chain { steps, main, kind: ChainKind::Written });
        }
        let mut main = steps.remove(main);
        if let Statement::Query { shared, .. } | Statement::CopyOut { shared, .. } = &mut main {
            shared.extend(steps.into_iter().map(|step| match step {
                Statement::Query { query, .. } => query,
                other => unreachable!("{other:?} is neither a write nor a subquery"),
            }));
        }
        Ok(main)
    }

    /// All the steps and `main`, in the order in which they run, and the place of `main` among them.
    pub(super) fn scheduled(&mut self, mut main: Statement) -> Result<(Vec<Statement>, usize)> {
        self.attach_subplans(&mut main);
        let reads = std::mem::take(&mut self.steps_read);
        self.steps.push(Step::new(main, reads));
        let main = self.steps.len() - 1;
        self.narrow_locks(0, None);
        self.keep_steps_to_demand()?;
        Ok(schedule(std::mem::take(&mut self.steps), main, self.resolver.params.len()))
    }

    /// Has the steps from `first` on [lock no more](lock_demand) than the later ones read. They may be those of a
    /// subquery that is only tested for whether a row `exists`.
    pub(super) fn narrow_locks(&mut self, first: usize, exists: Option<&Plan>) {
        let mut end = MAX_PARAMS + self.steps.iter().map(Step::width).sum::<usize>();
        let one = || Top { limit: Some(Expr::literal(1_i64)), ..Top::default() };
        for at in (first..self.steps.len()).rev() {
            let (step, later) = self.steps[at..].split_first_mut().expect("it is in range");
            let params = end - step.width()..end;
            end = params.start;
            if let Statement::LockRows(locking) = &mut step.statement {
                let probe = exists.map(|plan| plan.clone().top_k(one()));
                let plans = later.iter_mut().flat_map(|it| it.statement.plans_mut()).map(|it| &*it);
                let plans = Vec::from_iter(plans.chain(&probe));
                let is_fenced = step.is_fenced || exists.is_some();
                if lock_demand::narrow(locking, params, is_fenced, &plans)
                    && step.narrowing == Narrowing::None
                {
                    step.narrowing = exists.map_or(Narrowing::Limit, |_| Narrowing::Exists);
                }
            }
        }
    }

    /// Whether `operator` gives the rows of a step that locks them.
    pub(super) fn reads_locked_rows(&self, operator: &Plan) -> bool {
        let mut end = MAX_PARAMS;
        self.steps.iter().any(|step| {
            end += step.width();
            matches!(step.statement, Statement::LockRows(_))
                && full_reads::reads(operator, &(end - step.width()..end))
        })
    }

    /// Runs `bind`, and gives the steps that it names instead of adding them to those that are read.
    pub(super) fn reading<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<usize>)> {
        let earlier = std::mem::take(&mut self.steps_read);
        let bound = bind(self);
        let (mut read, mut seen) =
            (std::mem::replace(&mut self.steps_read, earlier), HashSet::default());
        read.retain(|&step| seen.insert(step));
        Ok((bound?, read))
    }

    fn step(&mut self, node: &NodeEnum, later_rows: &[Arc<str>]) -> Result<Statement> {
        Ok(match node {
            NodeEnum::SelectStmt(select) => {
                let rows = self.query_with(select, Ties::Last)?;
                let rows = self.with_names_for_oids(rows)?;
                let query = self.finish(rows)?;
                Statement::Query { query, shared: Vec::new(), locking: self.locking }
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
            _ => return Err(Error::unsupported("MERGE within another statement")),
        })
    }

    /// Adds a write to the statement, and gives the rows of its `RETURNING`.
    pub(super) fn write_in_with(&mut self, node: &Node) -> Result<Option<Rows>> {
        let (write, reads) = self.reading(|binder| binder.step(ast::node(node)?, &[]))?;
        Ok(self.add_step(write, reads))
    }

    /// Makes a subplan of each volatile subquery in `expr`, and a step of each other that takes nothing from the row.
    /// `known` has what has been made of those that were met before.
    pub(super) fn compute_apart(
        &mut self,
        expr: &mut Expr,
        known: &mut HashMap<usize, Expr>,
    ) -> Result<()> {
        let Some(part) = crate::symbol::as_deferred(expr) else {
            return expr.children_mut().try_for_each(|operand| self.compute_apart(operand, known));
        };
        if let Some(value) = known.get(&part) {
            return self.budget.charge_made(value).map(|()| *expr = value.clone());
        }
        let parts = self.deferred_in(expr, |_| true);
        let is_volatile = |&part: &usize| matches!(&self.deferred[part].kind, Kind::Subquery(it) if self.budget.is_volatile(&it.plan));
        if parts.iter().any(is_volatile) {
            let Deferred { mut args, kind } = self.deferred[part].clone();
            args.iter_mut().try_for_each(|arg| self.compute_apart(arg, known))?;
            *expr = match kind {
                Kind::Subquery(subquery) => self.subplan_value(subquery, args)?,
                Kind::Field(at) => weir_expr::Resolver::field(args.swap_remove(0), at),
                Kind::First => args.swap_remove(0),
                _ => return Ok(()),
            };
            known.insert(part, expr.clone());
        } else if parts.iter().flat_map(|&part| &self.deferred[part].args).all(Expr::is_constant) {
            let mut stage = Stage::new(Plan::unit());
            let value = self.realize(&mut stage, expr.clone())?;
            let query = self.finish(Rows::new(
                stage.plan.project(vec![value]),
                [("", weir_types::Type::Text)],
            ))?;
            let param = MAX_PARAMS + self.steps.iter().map(Step::width).sum::<usize>();
            self.add_step(
                Statement::Query { query, shared: Vec::new(), locking: false },
                self.steps_read.clone(),
            );
            *expr = weir_expr::Resolver::field(Expr::Param(param), 0);
        }
        Ok(())
    }

    /// Adds a step and takes it as read. Gives its rows, if it has any.
    pub(super) fn add_step(&mut self, mut statement: Statement, reads: Vec<usize>) -> Option<Rows> {
        self.attach_subplans(&mut statement);
        let earlier: usize = self.steps.iter().map(Step::width).sum();
        let rows = statement.columns().map(|columns| {
            let args = (MAX_PARAMS + earlier..).take(columns.len()).map(Expr::Param).collect();
            let function =
                TableFunction { kind: TableFunctionKind::Columns, args, ordinality: true };
            let plan = Plan::FlatMap { input: Box::new(Plan::unit()), function };
            let outputs = columns.iter().map(|column| (&*column.name, column.ty.clone()));
            Rows { order: Order::position(columns.len()), ..Rows::new(plan, outputs) }
                .collated(columns.iter().map(super::collation::Collation::of_output))
        });
        self.steps_read.push(self.steps.len());
        self.steps.push(Step::new(statement, reads));
        rows
    }
}

/// Puts `steps`, of which one is the `main` statement, in the order in which PostgreSQL runs
/// them: those that it reads, then itself, then the other writes from last to first. The parameters for
/// what they return are numbered to match, from `first_param`. Also gives the main statement's place.
fn schedule(steps: Vec<Step>, main: usize, first_param: usize) -> (Vec<Statement>, usize) {
    fn visit(step: usize, steps: &[Step], rank: &mut [Option<usize>], next: &mut usize) {
        if rank[step].is_none() {
            steps[step].reads.iter().for_each(|&earlier| visit(earlier, steps, rank, next));
            rank[step] = Some(*next);
            *next += 1;
        }
    }
    let (mut rank, mut next) = (vec![None; steps.len()], 0);
    for step in (0..=main).rev().filter(|&step| step == main || steps[step].statement.writes()) {
        visit(step, &steps, &mut rank, &mut next);
    }
    // The rank of the step that returns each parameter.
    let sources = steps.iter().zip(&rank).flat_map(|(step, &rank)| repeat_n(rank, step.width()));
    let mut params = Vec::from_iter(sources.zip(0..));
    let mut numbers = vec![None; params.len()];
    params.retain(|(rank, _)| rank.is_some());
    params.sort_unstable();
    params.iter().zip(first_param..).for_each(|(&(_, param), new)| numbers[param] = Some(new));

    let main = rank[main].expect("it was visited first");
    let ranked = rank.into_iter().zip(steps).filter_map(|(at, step)| Some((at?, step.statement)));
    let mut ranked = Vec::from_iter(ranked);
    ranked.sort_by_key(|(rank, _)| *rank);
    for (_, step) in &mut ranked {
        step.visit_exprs_mut(&mut |node| {
            if let Expr::Param(param @ MAX_PARAMS..FIRST_SUBPLAN_ARGUMENT) = node {
                *param = numbers[*param - MAX_PARAMS].expect("a step that is named is run");
            }
        });
    }
    (ranked.into_iter().map(|(_, step)| step).collect(), main)
}
